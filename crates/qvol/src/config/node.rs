//! The settings of one host: the `[node]` table, with that host's `[hosts.NAME]` table laid over it.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use bytesize::ByteSize;
use ipnet::IpNet;
use qvol_core::{ClusterId, MAX_DISK_COUNT, ResyncLimits, Settings};
use qvol_storage::{Backend, EngineOptions, FileDiskOptions, MIN_NODE_WAL_BYTES, MIN_WAL_BYTES};
use serde::{Deserialize, Serialize};

use super::Size;

pub const DEFAULT_PEER_PORT: u16 = 7400;
const DEFAULT_ADMIN_PORT: u16 = 7401;
/// The default for the system's config, since the service cannot write beside that.
const SYSTEM_STATE_DIRECTORY: &str = "/var/lib/qvol-state";
/// `RuntimeDirectory=` of the service.
const SYSTEM_RUNTIME_DIRECTORY: &str = "/run/qvol-state";

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub rack: String,
    pub data_directory: PathBuf,
    /// One for each disk, in place of `data_directory`. See [`Self::list_data_directories`].
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub data_directories: Vec<PathBuf>,
    /// Holds the markers that reveal a restored `data_directory`, so it belongs on another disk.
    pub state_directory: PathBuf,
    /// Holds a second copy of the markers. It belongs in memory, where no restore reaches it.
    pub runtime_directory: PathBuf,
    /// The name or address at which other machines reach this host. The default is the listener's
    /// address or, if that is a wildcard, the node's name.
    pub advertise_host: Option<String>,
    pub peer_listen: SocketAddr,
    pub admin_listen: SocketAddr,
    /// Serves the status page and the metrics over plain HTTP, without authentication.
    pub status_listen: Option<SocketAddr>,
    pub nbd_socket: PathBuf,
    pub nbd_listen: Option<SocketAddr>,
    /// TCP clients in these networks need no certificate.
    pub nbd_allowed_networks: Vec<IpNet>,
    /// A setting of 0.2.0, which is accepted and has no effect.
    #[serde(skip_serializing)]
    pub storage_layout: Option<String>,
    pub wal_size: Size,
    pub table_cache_size: Size,
    pub block_cache_size: Size,
    /// The node treats its disk as full when its files reach this size.
    pub capacity: Option<Size>,
    pub io_backend: IoBackend,
    #[serde(with = "super::duration")]
    pub failure_timeout: Duration,
    #[serde(with = "super::duration")]
    pub writer_wait: Duration,
    #[serde(with = "super::duration")]
    pub replace_delay: Duration,
    #[serde(with = "super::duration")]
    pub third_copy_delay: Duration,
    pub busy_poll: bool,
    pub shared_thread: bool,
    pub io_threads: Option<u8>,
    pub scrub_rate: Size,
    pub resync_concurrency: u32,
    pub resync_max_rate: Size,
    pub resync_min_rate: Size,
    pub log_level: LogLevel,
    pub log_format: LogFormat,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum IoBackend {
    Auto,
    IoUring,
    Threads,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    Info,
    Debug,
    Trace,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// One line for each event, with `key=value` fields.
    Text,
    Json,
}

impl Default for NodeConfig {
    fn default() -> Self {
        let (settings, engine) = (Settings::default(), EngineOptions::default());
        Self {
            rack: String::new(),
            data_directory: "/var/lib/qvol".into(),
            data_directories: Vec::new(),
            state_directory: "state".into(),
            // Unlike XDG_RUNTIME_DIR, this is the same whatever starts the node.
            runtime_directory: format!("/dev/shm/qvol-{}", rustix::process::geteuid().as_raw())
                .into(),
            advertise_host: None,
            peer_listen: (Ipv4Addr::UNSPECIFIED, DEFAULT_PEER_PORT).into(),
            admin_listen: (Ipv4Addr::UNSPECIFIED, DEFAULT_ADMIN_PORT).into(),
            nbd_socket: "/run/qvol/nbd.sock".into(),
            status_listen: None,
            nbd_listen: None,
            nbd_allowed_networks: Vec::new(),
            storage_layout: None,
            wal_size: Size(engine.wal_bytes),
            table_cache_size: Size(engine.table_cache_bytes),
            block_cache_size: Size(engine.block_cache_bytes),
            capacity: None,
            io_backend: IoBackend::Auto,
            failure_timeout: settings.failure_timeout,
            writer_wait: settings.writer_wait,
            replace_delay: settings.replace_delay,
            third_copy_delay: settings.third_copy_delay,
            busy_poll: settings.busy_poll,
            shared_thread: settings.shared_thread,
            io_threads: None,
            scrub_rate: Size(settings.scrub_rate.0),
            resync_concurrency: settings.resync.concurrency,
            resync_max_rate: Size(settings.resync.max_rate.0),
            resync_min_rate: Size(settings.resync.min_rate.0),
            log_level: LogLevel::Info,
            log_format: LogFormat::Text,
        }
    }
}

impl NodeConfig {
    /// Checks `table`, and resolves its relative paths against `directory`.
    pub fn from_table(mut table: toml::Table, directory: &Path) -> anyhow::Result<Self> {
        // A node must start with the config of an earlier release. Logging needs the config.
        if table.remove("writer_timeout").is_some() {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING.call_once(|| {
                eprintln!(
                    "warning: `writer_timeout` has no effect, because silence no longer moves the \
                     writer role; delete it from the config, and run `qvol volume handover` after a \
                     writer's host has failed"
                )
            });
        }
        if directory == Path::new(super::SYSTEM_DIRECTORY) {
            table.entry("state_directory").or_insert(SYSTEM_STATE_DIRECTORY.into());
            table.entry("runtime_directory").or_insert(SYSTEM_RUNTIME_DIRECTORY.into());
        }
        let has_single_directory = table.contains_key("data_directory");
        let has_list = table.contains_key("data_directories");
        let mut config: Self = table.try_into()?;
        if has_list {
            let first = config.data_directories.first();
            let first =
                first.context("`data_directories` is empty; list one directory for each disk")?;
            ensure!(
                !has_single_directory || config.data_directories.contains(&config.data_directory),
                "`data_directories` replaces `data_directory`; list {:?} there too, or delete that key",
                config.data_directory
            );
            config.data_directory = first.clone();
        }
        config.check_values()?;
        config.data_directory = directory.join(&config.data_directory);
        config.state_directory = directory.join(&config.state_directory);
        config.runtime_directory = directory.join(&config.runtime_directory);
        config.nbd_socket = directory.join(&config.nbd_socket);
        config.data_directories.iter_mut().for_each(|path| *path = directory.join(&path));
        let paths = config.list_data_directories();
        ensure!(
            paths.len() <= MAX_DISK_COUNT,
            "`data_directories` has {} entries; a host has at most {MAX_DISK_COUNT} disks",
            paths.len()
        );
        for (index, path) in paths.iter().enumerate() {
            config.check_data_directory(path)?;
            if let Some(other) =
                paths[..index].iter().find(|it| it.starts_with(path) || path.starts_with(it))
            {
                bail!(
                    "`data_directories` has {other:?} and {path:?}, which are the same or nested; list each disk once"
                );
            }
        }
        Ok(config)
    }

    pub fn check_data_directory(&self, directory: &Path) -> anyhow::Result<()> {
        for (key, path) in [
            ("state_directory", &self.state_directory),
            ("runtime_directory", &self.runtime_directory),
        ] {
            ensure!(
                !path.starts_with(directory),
                "`{key}` is {path:?}, inside `data_directory`; put it on another file system"
            );
        }
        Ok(())
    }

    /// Returns the directories that the config names. `qvol disk add` gives a host more.
    pub fn list_data_directories(&self) -> Vec<PathBuf> {
        match self.data_directories.is_empty() {
            true => vec![self.data_directory.clone()],
            false => self.data_directories.clone(),
        }
    }

    /// Returns the settings of the disk at `path`. Each disk after the first adds a third to the host's
    /// memory. The `start_count` disks of the start share that equally, and a later one gets its third.
    pub fn for_disk(&self, path: &Path, start_count: Option<usize>) -> Self {
        let (numerator, denominator) =
            start_count.map_or((1, 3), |it| (it as u64 + 2, 3 * it as u64));
        let scale_size = |Size(bytes)| match numerator == denominator {
            true => Size(bytes),
            false => Size(bytes / denominator * numerator / MIN_WAL_BYTES * MIN_WAL_BYTES),
        };
        Self {
            data_directory: path.into(),
            data_directories: Vec::new(),
            wal_size: Size(scale_size(self.wal_size).0.max(MIN_NODE_WAL_BYTES)),
            table_cache_size: scale_size(self.table_cache_size),
            block_cache_size: scale_size(self.block_cache_size),
            ..self.clone()
        }
    }

    fn check_values(&self) -> anyhow::Result<()> {
        const MIN_TIMEOUT: Duration = Duration::from_millis(100);
        const MAX_TIMEOUT: Duration = Duration::from_secs(3650 * 86_400);
        for (key, value) in [
            ("failure_timeout", self.failure_timeout),
            ("writer_wait", self.writer_wait),
            ("replace_delay", self.replace_delay),
        ] {
            ensure!(
                (MIN_TIMEOUT..=MAX_TIMEOUT).contains(&value),
                "`{key}` is {value:?}; it must be between 100ms and 3650days"
            );
        }
        // Leases are renewed every 250 ms, and one may be late.
        ensure!(
            self.failure_timeout >= Duration::from_millis(500),
            "`failure_timeout` is {:?}; it must be at least 500ms",
            self.failure_timeout
        );
        // A member whose entries wait for `failure_timeout` is skipped.
        let max_delay = (self.failure_timeout / 2).min(Duration::from_millis(100));
        ensure!(
            self.third_copy_delay <= max_delay,
            "`third_copy_delay` is {:?}; it must be at most 100ms and half of `failure_timeout`",
            self.third_copy_delay
        );
        for (key, path) in [
            ("data_directory", &self.data_directory),
            ("state_directory", &self.state_directory),
            ("runtime_directory", &self.runtime_directory),
            ("nbd_socket", &self.nbd_socket),
        ]
        .into_iter()
        .chain(self.data_directories.iter().map(|path| ("data_directories", path)))
        {
            ensure!(!path.as_os_str().is_empty(), "`{key}` is empty; it must be a path");
            ensure!(
                !path.starts_with("~"),
                "`{key}` is {path:?}; `~` is not expanded, so write the full path"
            );
        }
        // Two labels that only look the same would put two replicas in one rack.
        ensure!(
            self.rack.is_ascii()
                && self.rack.split_whitespace().collect::<Vec<_>>().join(" ") == self.rack,
            "`rack` is {:?}; use ASCII, with single spaces and none at either end",
            self.rack
        );
        ensure!(
            self.capacity != Some(Size(0)),
            "`capacity` is 0; remove the key to use the whole file system"
        );
        if let Some(host) = &self.advertise_host {
            ensure!(
                super::is_valid_host(host),
                "`advertise_host` is {host:?}; it must be a DNS name, an IPv4 address or an IPv6 \
                 address in brackets, without a port"
            );
        }
        ensure!(
            self.wal_size.0 >= MIN_WAL_BYTES,
            "`wal_size` is {}; it must be at least {}",
            String::from(self.wal_size),
            String::from(Size(MIN_WAL_BYTES))
        );
        self.get_settings().resync.validate().map_err(|reason| {
            anyhow!("check `resync_concurrency`, `resync_min_rate` and `resync_max_rate`: {reason}")
        })
    }

    /// Depends on no other setting, so a restore is noticed even if the config changes with it.
    pub fn get_runtime_marker_directory(&self, cluster: ClusterId, name: &str) -> PathBuf {
        self.runtime_directory.join(format!("{name}-{cluster}"))
    }

    pub fn get_io_thread_count(&self) -> usize {
        let get_core_count = || std::thread::available_parallelism().map_or(1, usize::from);
        self.io_threads.map_or_else(|| (get_core_count() / 8).min(4), usize::from)
    }

    pub fn get_settings(&self) -> Settings {
        Settings {
            failure_timeout: self.failure_timeout,
            writer_wait: self.writer_wait,
            replace_delay: self.replace_delay,
            third_copy_delay: self.third_copy_delay,
            busy_poll: self.busy_poll,
            shared_thread: self.shared_thread,
            scrub_rate: ByteSize(self.scrub_rate.0),
            resync: ResyncLimits {
                concurrency: self.resync_concurrency,
                max_rate: ByteSize(self.resync_max_rate.0),
                min_rate: ByteSize(self.resync_min_rate.0),
            },
            ..Settings::default()
        }
    }

    pub fn get_engine_options(&self) -> EngineOptions {
        EngineOptions {
            wal_bytes: self.wal_size.0,
            table_cache_bytes: self.table_cache_size.0,
            block_cache_bytes: self.block_cache_size.0,
            ..EngineOptions::default()
        }
    }

    pub fn get_disk_options(&self, may_format: bool) -> FileDiskOptions {
        let backend = match self.io_backend {
            IoBackend::Auto => Backend::Auto,
            IoBackend::IoUring => Backend::IoUring,
            IoBackend::Threads => Backend::Threads,
        };
        FileDiskOptions { may_format, backend, capacity_limit: self.capacity.map(|size| size.0) }
    }

    pub fn get_peer_address(&self, name: &str) -> String {
        self.get_advertised_address(name, self.peer_listen)
    }

    pub fn get_admin_address(&self, name: &str) -> String {
        self.get_advertised_address(name, self.admin_listen)
    }

    pub fn get_nbd_address(&self, name: &str) -> Option<String> {
        Some(self.get_advertised_address(name, self.nbd_listen?))
    }

    /// Returns what the host's certificate must name, besides the node's name, for TLS clients.
    pub fn list_host_names(&self) -> Vec<String> {
        let addresses = [Some(self.admin_listen), self.nbd_listen].into_iter().flatten();
        let ips = addresses.map(|address| address.ip()).filter(|ip| !ip.is_unspecified());
        ips.map(|ip| ip.to_string()).chain(self.advertise_host.clone()).collect()
    }

    /// Returns the `HOST:PORT` at which others reach `listener` on the host called `name`.
    fn get_advertised_address(&self, name: &str, listener: SocketAddr) -> String {
        match &self.advertise_host {
            Some(host) => format!("{host}:{}", listener.port()),
            None if IpAddr::is_unspecified(&listener.ip()) => format!("{name}:{}", listener.port()),
            None => listener.to_string(),
        }
    }
}
