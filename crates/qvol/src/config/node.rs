//! The settings of one host: the `[node]` table, with that host's `[hosts.NAME]` table laid over it.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::ensure;
use bytesize::ByteSize;
use ipnet::IpNet;
use qvol_core::{ResyncLimits, Settings};
use serde::{Deserialize, Serialize};

pub const DEFAULT_PEER_PORT: u16 = 7400;
const DEFAULT_ADMIN_PORT: u16 = 7401;

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeConfig {
    pub rack: String,
    pub data_directory: PathBuf,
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
    pub wal_size: ByteSize,
    #[serde(with = "humantime_serde")]
    pub failure_timeout: Duration,
    #[serde(with = "humantime_serde")]
    pub writer_timeout: Duration,
    #[serde(with = "humantime_serde")]
    pub writer_wait: Duration,
    #[serde(with = "humantime_serde")]
    pub replace_delay: Duration,
    pub scrub_rate: ByteSize,
    pub resync_concurrency: u32,
    pub resync_max_rate: ByteSize,
    pub resync_min_rate: ByteSize,
    pub log_level: LogLevel,
    pub log_format: LogFormat,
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
        let settings = Settings::default();
        Self {
            rack: String::new(),
            data_directory: "/var/lib/qvol".into(),
            advertise_host: None,
            peer_listen: (Ipv4Addr::UNSPECIFIED, DEFAULT_PEER_PORT).into(),
            admin_listen: (Ipv4Addr::UNSPECIFIED, DEFAULT_ADMIN_PORT).into(),
            nbd_socket: "/run/qvol/nbd.sock".into(),
            status_listen: None,
            nbd_listen: None,
            nbd_allowed_networks: Vec::new(),
            wal_size: ByteSize::mib(256),
            failure_timeout: settings.failure_timeout,
            writer_timeout: settings.writer_timeout,
            writer_wait: settings.writer_wait,
            replace_delay: settings.replace_delay,
            scrub_rate: settings.scrub_rate,
            resync_concurrency: settings.resync.concurrency,
            resync_max_rate: settings.resync.max_rate,
            resync_min_rate: settings.resync.min_rate,
            log_level: LogLevel::Info,
            log_format: LogFormat::Text,
        }
    }
}

impl NodeConfig {
    /// Checks `table`, and resolves its relative paths against `directory`.
    pub fn from_table(table: toml::Table, directory: &Path) -> anyhow::Result<Self> {
        let mut config: Self = table.try_into()?;
        config.check_values()?;
        config.data_directory = directory.join(&config.data_directory);
        config.nbd_socket = directory.join(&config.nbd_socket);
        Ok(config)
    }

    fn check_values(&self) -> anyhow::Result<()> {
        const MIN_TIMEOUT: Duration = Duration::from_millis(100);
        const MAX_TIMEOUT: Duration = Duration::from_secs(3650 * 86_400);
        for (key, value) in [
            ("failure_timeout", self.failure_timeout),
            ("writer_timeout", self.writer_timeout),
            ("writer_wait", self.writer_wait),
            ("replace_delay", self.replace_delay),
        ] {
            ensure!(
                (MIN_TIMEOUT..=MAX_TIMEOUT).contains(&value),
                "`{key}` is {value:?}; it must be between 100ms and 3650days"
            );
        }
        for (key, path) in
            [("data_directory", &self.data_directory), ("nbd_socket", &self.nbd_socket)]
        {
            ensure!(!path.as_os_str().is_empty(), "`{key}` is empty; it must be a path");
        }
        if let Some(host) = &self.advertise_host {
            ensure!(
                super::is_valid_host(host),
                "`advertise_host` is {host:?}; it must be a DNS name, an IPv4 address or an IPv6 \
                 address in brackets, without a port"
            );
        }
        ensure!(self.resync_concurrency > 0, "`resync_concurrency` must be at least 1");
        ensure!(
            ByteSize(0) < self.resync_min_rate && self.resync_min_rate <= self.resync_max_rate,
            "`resync_min_rate` is {}; it must be above 0 and at most `resync_max_rate`, {}",
            self.resync_min_rate,
            self.resync_max_rate
        );
        Ok(())
    }

    pub fn get_settings(&self) -> Settings {
        Settings {
            failure_timeout: self.failure_timeout,
            writer_timeout: self.writer_timeout,
            writer_wait: self.writer_wait,
            replace_delay: self.replace_delay,
            scrub_rate: self.scrub_rate,
            resync: ResyncLimits {
                concurrency: self.resync_concurrency,
                max_rate: self.resync_max_rate,
                min_rate: self.resync_min_rate,
            },
        }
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

    /// Returns the `HOST:PORT` at which others reach `listener` on the host called `name`.
    fn get_advertised_address(&self, name: &str, listener: SocketAddr) -> String {
        match &self.advertise_host {
            Some(host) => format!("{host}:{}", listener.port()),
            None if IpAddr::is_unspecified(&listener.ip()) => format!("{name}:{}", listener.port()),
            None => listener.to_string(),
        }
    }
}
