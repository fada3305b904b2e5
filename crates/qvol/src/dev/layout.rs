//! Creates a local cluster's config: its addresses, paths and settings.

use std::{
    fs::{self, DirBuilder},
    net::{Ipv4Addr, SocketAddr, TcpListener},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
};

use anyhow::{Context, ensure};
use toml::{Table, Value, toml};

use super::StoreKind;

pub const ETCD_MEMBER_COUNT: usize = 3;
pub const ETCD_CREDENTIALS_DIRECTORY: &str = "credentials/etcd";
/// Peer, admin, status page and NBD.
const PORTS_PER_NODE: usize = 4;
const SEED_COUNT: usize = 3;
/// Below Linux's ephemeral range, so that no outgoing connection takes a stopped node's port.
const PORT_RANGE: std::ops::Range<usize> = 10_000..32_768;
pub const MAX_NODE_COUNT: i64 = 2000;
/// `sun_path` holds 108 bytes, the last of them NUL.
const MAX_SOCKET_PATH_BYTES: usize = 107;
const SHORT_SOCKET_DIRECTORY_PREFIX: &str = "/tmp/qvol-sockets-";

/// Returns the config of a new cluster in `directory`.
pub fn build_config(
    directory: &Path,
    node_count: usize,
    store_kind: StoreKind,
) -> anyhow::Result<Table> {
    let addresses = allocate_addresses(2 * ETCD_MEMBER_COUNT + PORTS_PER_NODE * node_count)?;
    let (etcd_addresses, node_addresses) = addresses.split_at(2 * ETCD_MEMBER_COUNT);
    let longest_socket = directory.join(format!("run/node{node_count}.sock"));
    let socket_directory = if longest_socket.as_os_str().len() <= MAX_SOCKET_PATH_BYTES {
        "run".to_owned()
    } else {
        format!("{SHORT_SOCKET_DIRECTORY_PREFIX}{:016x}", fastrand::u64(..))
    };

    let mut seeds = Vec::new();
    let mut hosts = Table::new();
    for (index, addresses) in node_addresses.chunks(PORTS_PER_NODE).enumerate() {
        let name = format!("node{}", index + 1);
        let [peer, admin, status, nbd] = std::array::from_fn(|index| addresses[index].to_string());
        if index < SEED_COUNT {
            seeds.push(peer.clone());
        }
        let host = toml! {
            data_directory = (format!("nodes/{name}/data"))
            nbd_socket = (format!("{socket_directory}/{name}.sock"))
            peer_listen = peer
            admin_listen = admin
            status_listen = status
            nbd_listen = nbd
        };
        hosts.insert(name, host.into());
    }

    // Each etcd member's peer port follows its client port.
    let endpoints: Vec<_> =
        etcd_addresses.iter().step_by(2).map(|address| format!("https://{address}")).collect();
    let store = match store_kind {
        StoreKind::Sqlite => toml! { kind = "sqlite" path = "store/catalog.db" },
        StoreKind::Etcd => toml! {
            kind = "etcd"
            endpoints = endpoints
            ca_file = (format!("{ETCD_CREDENTIALS_DIRECTORY}/ca-cert.pem"))
            certificate_file = (format!("{ETCD_CREDENTIALS_DIRECTORY}/cert.pem"))
            key_file = (format!("{ETCD_CREDENTIALS_DIRECTORY}/key.pem"))
        },
    };
    Ok(toml! {
        seeds = seeds
        store = store
        hosts = hosts
    })
}

/// Labels the nodes `rack1`, `rack2`, … in turn.
pub fn assign_racks(config: &mut Table, rack_count: u32) {
    let hosts = config.get_mut("hosts").and_then(Value::as_table_mut).into_iter().flatten();
    for (host, number) in
        hosts.filter_map(|(_, host)| host.as_table_mut()).zip((1..=rack_count).cycle())
    {
        host.insert("rack".into(), format!("rack{number}").into());
    }
}

/// Gives each node `disk_count` data directories.
pub fn assign_disks(config: &mut Table, disk_count: usize) {
    let hosts = config.get_mut("hosts").and_then(Value::as_table_mut).into_iter().flatten();
    for (name, host) in hosts.filter_map(|(name, host)| Some((name, host.as_table_mut()?))) {
        let paths = (0..disk_count).map(|slot| match slot {
            0 => format!("nodes/{name}/data"),
            _ => format!("nodes/{name}/data{slot}"),
        });
        host.remove("data_directory");
        host.insert("data_directories".into(), Vec::from_iter(paths).into());
    }
}

/// Applies `KEY=VALUE` to the `[node]` table, or `NAME.KEY=VALUE` to `[hosts.NAME]`.
pub fn apply_setting(config: &mut Table, setting: &str) -> anyhow::Result<()> {
    let (path, text) = setting
        .split_once('=')
        .with_context(|| format!("--set {setting:?} is not KEY=VALUE, such as replace_delay=5s"))?;
    // Durations, sizes and names need no quotes.
    let value = text.parse::<Value>().unwrap_or_else(|_| text.into());
    let (table, key) = match path.trim().split_once('.') {
        Some((name, key)) => (config.get_mut("hosts").and_then(|hosts| hosts.get_mut(name)), key),
        None => (Some(config.entry("node").or_insert(Table::new().into())), path.trim()),
    };
    let table = table
        .and_then(Value::as_table_mut)
        .with_context(|| format!("--set {setting:?} names no node of this cluster"))?;
    table.insert(key.to_owned(), value);
    Ok(())
}

/// Returns `count` free consecutive ports on a random loopback address.
///
/// A port is only known to be free while it is bound, and a stopped cluster binds none. Each cluster
/// therefore has its own address out of the 16 million in 127.0.0.0/8 (journal/local-cluster.md).
fn allocate_addresses(count: usize) -> anyhow::Result<Vec<SocketAddr>> {
    let ip = Ipv4Addr::new(127, fastrand::u8(1..255), fastrand::u8(..), fastrand::u8(1..255));
    let mut last_error = None;
    for _ in 0..100 {
        let first_port = fastrand::usize(PORT_RANGE.start..PORT_RANGE.end - count);
        let ports = first_port..first_port + count;
        match ports.map(|port| TcpListener::bind((ip, port as u16))?.local_addr()).collect() {
            Ok(addresses) => return Ok(addresses),
            Err(error) => last_error = Some(error),
        }
    }
    Err(anyhow::Error::from(last_error.unwrap()))
        .with_context(|| format!("cannot find {count} free ports on {ip}"))
}

/// Returns the directory of `socket` if it was put outside a cluster whose path is too long for it.
pub fn get_short_socket_directory(socket: &Path) -> Option<&Path> {
    let directory = socket.parent()?;
    let suffix = directory.to_str()?.strip_prefix(SHORT_SOCKET_DIRECTORY_PREFIX)?;
    u64::from_str_radix(suffix, 16).is_ok().then_some(directory)
}

/// Creates a private directory in /tmp, which another user may have created first.
pub fn create_short_socket_directory(directory: &Path) -> anyhow::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    let metadata = fs::symlink_metadata(directory)?;
    ensure!(
        metadata.is_dir() && metadata.uid() == rustix::process::geteuid().as_raw(),
        "the socket directory {} belongs to another user; change `nbd_socket` in the config",
        directory.display()
    );
    Ok(())
}
