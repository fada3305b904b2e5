//! Where a node keeps what it needs before any disk is open: the catalog, addresses and a machine id.

use std::{
    fs,
    hash::{BuildHasher, RandomState},
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
    time::Duration,
};

use qvol_core::{ClusterId, MachineId, compute_checksum};
use qvol_node::{ADDRESS_FILE, CATALOG_FILE, load_catalog};
use qvol_transport::{credentials::Identity, durable_files};
use rustix::fs::{Access, access};

use super::disk::read_cluster_id;
use crate::{config::NodeConfig, files};

const MACHINE_ID_FILE: &str = "machine-id";
/// Keeps a hung disk from stopping the first start. The seeds then supply the catalog.
const IMPORT_TIMEOUT: Duration = Duration::from_secs(2);

/// A state directory outlives the disks, so the host may have been in another cluster.
pub fn get_cache_directory(config: &NodeConfig, name: &str, cluster: ClusterId) -> PathBuf {
    config.state_directory.join(name).join(cluster.to_string())
}

/// Fails if this binary would refuse to start with the host's cached cluster version.
pub fn check_feature_level(config: &NodeConfig, identity: &Identity) -> anyhow::Result<()> {
    let directory = get_cache_directory(config, &identity.name, identity.cluster);
    let policy = load_catalog(&directory.join(CATALOG_FILE)).unwrap_or_default().policy;
    policy.check_feature_level(qvol_core::MAX_FEATURE_LEVEL).map_err(anyhow::Error::msg)
}

/// Returns a directory in the state directory or, if that is not writable, a formatted data directory.
pub fn prepare_cache_directory(config: &NodeConfig, identity: &Identity) -> Option<PathBuf> {
    let directory = get_cache_directory(config, &identity.name, identity.cluster);
    let result = durable_files::create_directory(&directory, 0o700);
    if let Err(error) = result.and_then(|()| Ok(access(&directory, Access::WRITE_OK)?)) {
        tracing::warn!(
            path = %directory.display(), %error,
            "keeping the catalog in the data directory, so a start waits for that disk; check \
             `state_directory`"
        );
        let is_own = config.data_directory.is_dir()
            && is_in_cluster(&config.data_directory, identity.cluster);
        return is_own.then(|| config.data_directory.clone());
    }
    if !directory.join(CATALOG_FILE).exists() {
        let (from, to, cluster) = (config.data_directory.clone(), &directory, identity.cluster);
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            sender.send(is_in_cluster(&from, cluster).then(|| read_files(&from)))
        });
        let files = receiver.recv_timeout(IMPORT_TIMEOUT).ok().flatten().unwrap_or_default();
        for (name, bytes) in files {
            if let Err(error) = durable_files::write_atomically(&to.join(name), &bytes, 0o600) {
                tracing::warn!(name, %error, "cannot copy a file to the state directory");
            }
        }
    }
    Some(directory)
}

fn is_in_cluster(data_directory: &Path, cluster: ClusterId) -> bool {
    read_cluster_id(data_directory).is_ok_and(|recorded| recorded == Some(cluster))
}

/// Returns the same id at each start, or else a random one, which only keeps the clients without an
/// ID from sharing a volume across a restart. Two nodes on one machine differ in `nbd_socket`.
pub fn load_machine_id(cache_directory: Option<&Path>, nbd_socket: &Path) -> MachineId {
    let path = cache_directory.map(|directory| directory.join(MACHINE_ID_FILE));
    let saved = path.as_deref().map_or(Ok(None), files::read_optional_value);
    let is_missing = matches!(saved, Ok(None));
    let id = saved.ok().flatten();
    let id = id.unwrap_or_else(|| MachineId(RandomState::new().hash_one(nbd_socket)));
    if let Some(path) = path.filter(|_| is_missing)
        && let Err(error) = durable_files::write_atomically(&path, format!("{id}\n"), 0o600)
    {
        tracing::warn!(path = %path.display(), %error, "cannot save the machine id");
    }
    MachineId(id.0 ^ u64::from(compute_checksum(nbd_socket.as_os_str().as_encoded_bytes())))
}

/// Returns the files that release 0.1.0 kept in `data_directory`. The catalog marks a whole import,
/// so it is last.
fn read_files(data_directory: &Path) -> Vec<(&'static str, Vec<u8>)> {
    let read_file = |name| Some((name, fs::read(data_directory.join(name)).ok()?));
    [ADDRESS_FILE, CATALOG_FILE].into_iter().filter_map(read_file).collect()
}
