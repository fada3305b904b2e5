//! The local cluster's store and its faults.

use std::{process::Command, thread, time::Duration};

use anyhow::bail;
use clap::ValueEnum;
use qvol_catalog::{STORE_TIMEOUT, SqliteLock, StoreRequest, Transaction};
use qvol_core::ClusterId;
use qvol_transport::credentials::{Authority, Role};
use rustix::process::Signal;

use super::{Daemon, LocalCluster, StoreKind, layout, process, readiness, wait_until};
use crate::{
    config::{self, StoreConfig},
    runtime::notify_ready,
};

/// Longer than a store request's timeout.
const FLAP_DOWN_TIME: Duration = Duration::from_secs(4);
/// Longer than an etcd election.
const FLAP_UP_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum StoreFault {
    /// Pause the etcd members, or hold SQLite's lock
    Stall,
    /// Flood etcd with conflicting transactions, or hold SQLite's lock in long bursts
    LockStorm,
    /// Take the store away and give it back every few seconds
    Flap,
    /// Kill the etcd members
    Kill,
    /// End the fault, and wait until the store accepts writes
    Restore,
}

/// Splits `SCHEME://HOST:PORT`.
fn split_url(url: &str) -> anyhow::Result<(&str, &str, u16)> {
    let (scheme, address) = url.split_once("://").unwrap_or(("http", url));
    let (host, port) = config::split_address(address)?;
    Ok((scheme, host, port))
}

impl LocalCluster {
    pub fn get_store_kind(&self) -> StoreKind {
        match self.config.store {
            StoreConfig::Sqlite { .. } => StoreKind::Sqlite,
            StoreConfig::Etcd { .. } => StoreKind::Etcd,
        }
    }

    fn list_etcd_endpoints(&self) -> &[String] {
        match &self.config.store {
            StoreConfig::Sqlite { .. } => &[],
            StoreConfig::Etcd { endpoints, .. } => endpoints,
        }
    }

    /// Every local user can connect to a loopback port, so etcd requires a certificate. Its members and
    /// the nodes share one. That has a CA of its own, because etcd accepts every certificate of its CA.
    pub(super) fn create_store_credentials(&self) -> anyhow::Result<()> {
        let Some(url) = self.list_etcd_endpoints().first() else { return Ok(()) };
        // A member checks a peer's certificate against its source address.
        let addresses = [split_url(url)?.1, "127.0.0.1"].map(str::to_owned);
        let authority_directory = tempfile::tempdir_in(&self.directory)?;
        let directory = self.directory.join(layout::ETCD_CREDENTIALS_DIRECTORY);
        let authority = Authority::create(authority_directory.path())?;
        Ok(authority.issue(Role::Host, "etcd", &addresses, &directory)?)
    }

    /// SQLite has no members.
    pub fn list_store_members(&self) -> Vec<Daemon> {
        let numbers = 1..=self.list_etcd_endpoints().len();
        numbers.map(|number| Daemon::new(&self.directory, &format!("etcd{number}"))).collect()
    }

    fn get_fault_injector(&self) -> [Daemon; 1] {
        [Daemon::new(&self.directory, "store-fault")]
    }

    /// Replaces the fault in force, except that only a restore starts killed members again.
    pub fn apply_store_fault(&self, fault: StoreFault) -> anyhow::Result<()> {
        let members = self.list_store_members();
        if fault == StoreFault::Kill && members.is_empty() {
            bail!(
                "a SQLite store has no process to kill; use `qvol dev store stall`, or a cluster \
                 started with `--store etcd`"
            );
        }
        process::kill_all(&self.get_fault_injector())?;
        match fault {
            StoreFault::Restore => self.restore_store(),
            StoreFault::Kill => process::kill_all(&members),
            StoreFault::Stall if !members.is_empty() => process::signal_all(&members, Signal::STOP),
            StoreFault::Stall | StoreFault::Flap | StoreFault::LockStorm => {
                process::signal_all(&members, Signal::CONT)?;
                readiness::start_all(&self.get_fault_injector(), |_| {
                    let name = fault.to_possible_value().expect("no variant is skipped");
                    let mut command = self.build_qvol_command()?;
                    command.args(["dev", "inject-store-fault", name.get_name(), "--dir"]);
                    command.arg(&self.directory);
                    Ok(command)
                })?;
                if fault == StoreFault::LockStorm {
                    wait_until("writes to the store still succeed", || {
                        self.get_fault_injector()[0].check_running()?;
                        Ok(!self.is_store_writable()?)
                    })?;
                }
                Ok(())
            }
        }
    }

    /// Keeps up `fault` until this process is killed.
    pub fn inject_store_fault(&self, fault: StoreFault) -> anyhow::Result<()> {
        if fault == StoreFault::LockStorm {
            notify_ready();
            let store = self.config.store.to_catalog_config();
            match qvol_catalog::run_lock_storm(&store, self.get_cluster_id()?)? {}
        }
        let members = self.list_store_members();
        let majority = members.get(1..).unwrap_or_default();
        for cycle_index in 0_u64.. {
            process::signal_all(majority, Signal::STOP)?;
            let lock = match &self.config.store {
                StoreConfig::Sqlite { path } => Some(SqliteLock::acquire(path)?),
                StoreConfig::Etcd { .. } => None,
            };
            if cycle_index == 0 {
                notify_ready();
            }
            thread::sleep(if fault == StoreFault::Flap { FLAP_DOWN_TIME } else { Duration::MAX });
            drop(lock);
            process::signal_all(majority, Signal::CONT)?;
            thread::sleep(FLAP_UP_TIME);
        }
        Ok(())
    }

    pub(super) fn restore_store(&self) -> anyhow::Result<()> {
        let members = self.list_store_members();
        process::signal_all(&members, Signal::CONT)?;
        for (index, member) in members.iter().enumerate() {
            member.start(&mut self.build_etcd_command(index)?)?;
        }
        wait_until("the store accepts no writes", || {
            members.iter().try_for_each(Daemon::check_running)?;
            self.is_store_writable()
        })
    }

    fn build_etcd_command(&self, member_index: usize) -> anyhow::Result<Command> {
        let members = self.list_store_members();
        let client_urls = self.list_etcd_endpoints();
        let mut peer_urls = Vec::new();
        for url in client_urls {
            let (scheme, host, port) = split_url(url)?;
            peer_urls.push(format!("{scheme}://{host}:{}", port.wrapping_add(1)));
        }
        let initial_cluster: Vec<_> = members
            .iter()
            .zip(&peer_urls)
            .map(|(member, url)| format!("{}={url}", member.name))
            .collect();
        let name = &members[member_index].name;
        let (client_url, peer_url) = (&client_urls[member_index], &peer_urls[member_index]);
        let mut command = Command::new("etcd");
        // etcd reads its options from ETCD_* variables too.
        command.env_clear().envs(std::env::var_os("PATH").map(|path| ("PATH", path)));
        command.current_dir(self.directory.join("store")).args([
            format!("--name={name}"),
            format!("--data-dir={name}"),
            format!("--listen-client-urls={client_url}"),
            format!("--advertise-client-urls={client_url}"),
            format!("--listen-peer-urls={peer_url}"),
            format!("--initial-advertise-peer-urls={peer_url}"),
            format!("--initial-cluster={}", initial_cluster.join(",")),
            format!("--initial-cluster-token={}", self.get_cluster_id()?),
        ]);
        if let [ca_file, certificate_file, key_file] = self.config.store.list_tls_files()[..] {
            for prefix in ["--", "--peer-"] {
                command.arg(format!("{prefix}client-cert-auth"));
                command.arg(format!("{prefix}trusted-ca-file")).arg(ca_file);
                command.arg(format!("{prefix}cert-file")).arg(certificate_file);
                command.arg(format!("{prefix}key-file")).arg(key_file);
            }
        }
        Ok(command)
    }

    /// Makes an ordinary write, which changes nothing, under a node's timeout.
    fn is_store_writable(&self) -> anyhow::Result<bool> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let store = self.config.store.to_catalog_config().open(self.get_cluster_id()?)?;
        let write = Transaction { guards: Vec::new(), writes: vec![("dev/probe".into(), None)] };
        let result = runtime.block_on(async {
            tokio::time::timeout(STORE_TIMEOUT, store.execute(StoreRequest::Commit(write))).await
        });
        runtime.shutdown_background();
        Ok(matches!(result, Ok(Ok(_))))
    }

    pub(super) fn get_cluster_id(&self) -> anyhow::Result<ClusterId> {
        Ok(self.config.load_credentials(Role::Admin)?.get_identity().cluster)
    }
}
