//! The cluster's config file, which all hosts can share. `docs/configuration.md` is its reference.

mod duration;
mod node;
mod size;

use std::{
    collections::BTreeMap,
    env,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, bail, ensure};
use qvol_transport::credentials::{Credentials, Role};
use serde::{Deserialize, Serialize};

pub use self::{node::*, size::*};

pub const FILE_NAME: &str = "qvol.toml";
pub const SYSTEM_DIRECTORY: &str = "/etc/qvol";

#[derive(Clone, Debug)]
pub struct Config {
    pub path: PathBuf,
    /// `HOST:PORT` peer addresses that a node dials to find the other hosts.
    pub seeds: Vec<String>,
    /// Holds one subdirectory for each of this machine's certificates, named after its role.
    pub credentials_directory: PathBuf,
    pub store: StoreConfig,
    /// The `[node]` table.
    pub node: NodeConfig,
    /// The `[node]` table with each `[hosts.NAME]` table applied.
    pub hosts: BTreeMap<String, NodeConfig>,
}

#[derive(Clone, Debug, PartialEq, Deserialize, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum StoreConfig {
    Sqlite {
        path: PathBuf,
    },
    Etcd {
        endpoints: Vec<String>,
        ca_file: Option<PathBuf>,
        certificate_file: Option<PathBuf>,
        key_file: Option<PathBuf>,
    },
}

/// The file as written. `node` stays a table so that each host's table can be laid over it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ConfigFile {
    seeds: Vec<String>,
    credentials_directory: Option<PathBuf>,
    store: StoreConfig,
    #[serde(default)]
    node: toml::Table,
    #[serde(default)]
    hosts: BTreeMap<String, toml::Table>,
}

impl Config {
    /// Loads `explicit_path`, or else the system's config, or else the default local cluster's.
    pub fn find_and_load(explicit_path: Option<&Path>) -> anyhow::Result<Self> {
        match explicit_path {
            Some(path) => Self::load(path),
            None => Self::load(&find_default_path()?),
        }
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::parse(&crate::files::read_text(path)?, path)
    }

    /// Parses `text`, and resolves relative paths against the directory of `path`.
    pub fn parse(text: &str, path: &Path) -> anyhow::Result<Self> {
        Self::parse_absolute(text, std::path::absolute(path)?)
            .with_context(|| format!("invalid config {}", path.display()))
    }

    fn parse_absolute(text: &str, path: PathBuf) -> anyhow::Result<Self> {
        let file: ConfigFile = toml::from_str(text)?;
        let directory = path.parent().unwrap_or(&path);
        ensure!(!file.seeds.is_empty(), "`seeds` is empty; list a few hosts as \"HOST:PORT\"");
        for seed in &file.seeds {
            split_address(seed).context("in `seeds`")?;
        }
        let node = NodeConfig::from_table(file.node.clone(), directory).context("in [node]")?;
        let mut hosts = BTreeMap::new();
        for (name, overrides) in file.hosts {
            qvol_core::validate_name(&name).map_err(anyhow::Error::msg).context("in [hosts]")?;
            ensure!(
                !overrides.values().any(toml::Value::is_table),
                "[hosts.{name}] contains a table; quote a name with dots, as in [hosts.\"{name}.example\"]"
            );
            let mut table = file.node.clone();
            // Each of the two keys replaces the other.
            let keys = ["data_directory", "data_directories"];
            if keys.iter().any(|key| overrides.contains_key(*key)) {
                table.retain(|key, _| !keys.contains(&key));
            }
            table.extend(overrides);
            let host = NodeConfig::from_table(table, directory)
                .with_context(|| format!("in [hosts.{name}]"))?;
            hosts.insert(name, host);
        }
        Ok(Self {
            seeds: file.seeds,
            credentials_directory: directory
                .join(file.credentials_directory.unwrap_or_else(|| "credentials".into())),
            store: file.store.resolve_paths(directory).context("in [store]")?,
            node,
            hosts,
            path,
        })
    }

    /// Returns the settings of the host called `name`.
    pub fn get_node(&self, name: &str) -> &NodeConfig {
        self.hosts.get(name).unwrap_or(&self.node)
    }

    pub fn get_ca_directory(&self) -> PathBuf {
        self.credentials_directory.join("ca")
    }

    pub fn get_credentials_directory(&self, role: Role) -> PathBuf {
        self.credentials_directory.join(role.as_str())
    }

    /// Loads this machine's certificate and key for `role`.
    pub fn load_credentials(&self, role: Role) -> anyhow::Result<Credentials> {
        Credentials::load(&self.get_credentials_directory(role)).with_context(|| match role {
            Role::Host => "no usable host certificate (see `qvol invite` and `qvol join`)".into(),
            _ => format!("no usable {role} certificate (see `qvol cert issue`)"),
        })
    }

    /// Returns the seeds and a few other hosts, for a frontend, which has no cached host list.
    pub fn list_peer_addresses(&self) -> Vec<String> {
        const OTHER_HOST_COUNT: usize = 8;
        let hosts = self.hosts.iter().map(|(name, host)| host.get_peer_address(name));
        let other_hosts = hosts.filter(|address| !self.seeds.contains(address));
        [self.seeds.clone(), fastrand::choose_multiple(other_hosts, OTHER_HOST_COUNT)].concat()
    }

    pub fn list_seeds(&self) -> Vec<qvol_admin::Seed> {
        let build_seed = |address: &String| {
            let host = self.hosts.iter().find(|(name, it)| it.get_peer_address(name) == *address);
            let name = host.map(|(name, _)| name.as_str());
            let name = name.or_else(|| Some(split_address(address).ok()?.0)).unwrap_or_default();
            qvol_admin::Seed { address: address.clone(), node: qvol_core::NodeId::from_name(name) }
        };
        self.seeds.iter().map(build_seed).collect()
    }

    /// Returns the `HOST:PORT` of admin APIs, in the order in which a client should try them.
    pub fn list_admin_addresses(&self) -> Vec<String> {
        let port = self.node.admin_listen.port();
        let mut addresses = Vec::new();
        for seed in &self.seeds {
            let host = self.hosts.iter().find(|(name, host)| host.get_peer_address(name) == *seed);
            match (host, split_address(seed)) {
                (Some((name, host)), _) => addresses.push(host.get_admin_address(name)),
                (None, Ok((seed_host, _))) => addresses.push(format!("{seed_host}:{port}")),
                (None, Err(_)) => {}
            }
        }
        for (name, host) in &self.hosts {
            let address = host.get_admin_address(name);
            if !addresses.contains(&address) {
                addresses.push(address);
            }
        }
        if self.node.data_directory.exists() && self.node.admin_listen.ip().is_unspecified() {
            addresses.insert(0, SocketAddr::from((Ipv4Addr::LOCALHOST, port)).to_string());
        }
        addresses
    }
}

impl StoreConfig {
    pub fn to_catalog_config(&self) -> qvol_catalog::StoreConfig {
        match self.clone() {
            Self::Sqlite { path } => qvol_catalog::StoreConfig::Sqlite { path },
            Self::Etcd { endpoints, ca_file, certificate_file, key_file } => {
                let identity_files = certificate_file.zip(key_file);
                let tls = ca_file.map(|ca_file| qvol_catalog::EtcdTls { ca_file, identity_files });
                qvol_catalog::StoreConfig::Etcd { endpoints, tls }
            }
        }
    }

    /// Returns those of the CA, certificate and key files that are set, in this order.
    pub fn list_tls_files(&self) -> Vec<&Path> {
        let Self::Etcd { ca_file, certificate_file, key_file, .. } = self else {
            return Vec::new();
        };
        [ca_file, certificate_file, key_file].into_iter().filter_map(Option::as_deref).collect()
    }

    fn resolve_paths(mut self, directory: &Path) -> anyhow::Result<Self> {
        match &mut self {
            Self::Sqlite { path } => *path = directory.join(&path),
            Self::Etcd { endpoints, ca_file, certificate_file, key_file } => {
                ensure!(!endpoints.is_empty(), "`endpoints` is empty; list the etcd client URLs");
                ensure!(
                    certificate_file.is_some() == key_file.is_some(),
                    "set both `certificate_file` and `key_file`, or neither"
                );
                let uses_tls = ca_file.is_some() || certificate_file.is_some();
                for endpoint in endpoints {
                    match endpoint.split_once("://") {
                        Some(("https", _)) if ca_file.is_some() => {}
                        Some(("https", _)) => bail!("the endpoint {endpoint:?} needs `ca_file`"),
                        Some(("http", _)) if !uses_tls => {}
                        Some(("http", _)) => {
                            bail!("TLS files are set, so the endpoint {endpoint:?} must be https")
                        }
                        _ => bail!("the endpoint {endpoint:?} must start with https:// or http://"),
                    }
                }
                for path in [ca_file, certificate_file, key_file].into_iter().flatten() {
                    *path = directory.join(&path);
                }
            }
        }
        Ok(self)
    }
}

/// Splits `HOST:PORT`. An IPv6 host keeps its brackets.
pub fn split_address(address: &str) -> anyhow::Result<(&str, u16)> {
    address
        .rsplit_once(':')
        .and_then(|(host, port)| Some((host, port.parse().ok()?)))
        .filter(|&(host, port)| port != 0 && is_valid_host(host))
        .with_context(|| format!("{address:?} is not HOST:PORT, such as \"host1:7400\""))
}

/// Returns whether `host` is a DNS name, an IPv4 address or a bracketed IPv6 address.
fn is_valid_host(host: &str) -> bool {
    let is_name_character = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    format!("{host}:1").parse::<SocketAddr>().is_ok()
        || (!host.is_empty() && host.chars().all(is_name_character))
}

/// Returns the path of the system's config, or else of the default local cluster's.
pub fn find_default_path() -> anyhow::Result<PathBuf> {
    let system_path = Path::new(SYSTEM_DIRECTORY).join(FILE_NAME);
    // An unreadable system config is an error, not a reason to act on another cluster.
    if system_path.try_exists().unwrap_or(true) {
        return Ok(system_path);
    }
    let local_path = get_default_dev_directory()?.join(FILE_NAME);
    ensure!(
        local_path.exists(),
        "no config at {} or {}; pass --config, set QVOL_CONFIG, or start a local cluster with \
         `qvol dev up`",
        system_path.display(),
        local_path.display()
    );
    Ok(local_path)
}

/// Returns where `qvol init` and `qvol join` write the config.
pub fn get_install_path(directory: Option<&Path>, config_path: Option<&Path>) -> PathBuf {
    match (directory, config_path) {
        (None, Some(path)) => path.to_owned(),
        _ => directory.unwrap_or(Path::new(SYSTEM_DIRECTORY)).join(FILE_NAME),
    }
}

/// Returns the directory that `qvol dev` uses without `--dir`.
pub fn get_default_dev_directory() -> anyhow::Result<PathBuf> {
    let state_directory = env::var_os("XDG_STATE_HOME")
        .map(PathBuf::from)
        .filter(|path| path.is_absolute())
        .or_else(|| Some(env::home_dir()?.join(".local/state")))
        .context("cannot find the home directory; set HOME, or pass --dir or --config")?;
    Ok(state_directory.join("qvol/dev"))
}
