//! What `qvol node` and `qvol attach` share: process limits, logs, sockets and supervision.

pub mod cache_directory;
pub mod disk;
mod disk_files;
pub mod disks;
mod heap;
pub mod listeners;
pub mod logging;
pub mod mounts;
pub mod restart;
pub mod socket_closer;
mod supervisor;

use std::{
    hash::{BuildHasher, RandomState},
    time::SystemTime,
};

use anyhow::ensure;
use qvol_core::{CatalogCopy, GatewayOptions, MachineId, Role};
use rustix::{
    io::fcntl_dupfd_cloexec,
    process::{Resource, Rlimit, getrlimit, setrlimit},
};

pub use self::supervisor::{Supervisor, notify_ready};
use crate::config::NodeConfig;

/// A host of 45 replicas in a fleet of 600 has 3 files for each replica, up to 3 connections for each
/// peer, and its clients.
pub const MIN_NODE_OPEN_FILES: u64 = 4096;
pub const MIN_FRONTEND_OPEN_FILES: u64 = 1024;
/// The descriptor table starts with room for this many, at 8 bytes each.
const INITIAL_DESCRIPTOR_COUNT: u64 = 16_384;

/// Raises the soft limit on open files to the hard one, which must be at least `minimum`.
/// Call this before any thread starts.
pub fn raise_open_files_limit(minimum: u64) -> anyhow::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = maximum.unwrap_or(u64::MAX);
    ensure!(
        limit >= minimum,
        "the hard limit on open files is {limit}, and qvol needs at least {minimum}; raise it with \
         LimitNOFILE= in the systemd unit, or with `ulimit -Hn`"
    );
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    // Once threads share the table, each doubling blocks them for an RCU grace period.
    _ = fcntl_dupfd_cloexec(std::io::stderr(), limit.min(INITIAL_DESCRIPTOR_COUNT) as i32 - 1);
    Ok(())
}

pub fn build_gateway_options(
    role: Role,
    machine: MachineId,
    config: &NodeConfig,
) -> GatewayOptions {
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    GatewayOptions {
        role,
        machine,
        settings: config.get_settings(),
        // The standard library keys this hasher from the kernel's random source.
        seed: RandomState::new().hash_one(start_time),
        start_time,
        catalog: CatalogCopy::default(),
        slots: Vec::new(),
    }
}
