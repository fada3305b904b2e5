//! Resets the TCP connections that this node has lost, and that their clients may still wait on.
//!
//! A client whose request was acknowledged sends nothing until its keepalive, two hours by default. So
//! it does not learn that the node timed the connection out, or lost power. A SYN between the same two
//! ports makes its kernel send an ACK, which this kernel answers with a valid reset (RFC 9293, 3.5.1).

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    net::{SocketAddr, TcpListener},
    os::fd::{AsFd, OwnedFd},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use libc::{BPF_ABS, BPF_B, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET};
use qvol_transport::{durable_files, read_drop_count};
use rustix::{
    io::Errno,
    net::{self, AddressFamily, SocketFlags, SocketType, sockopt},
};
use serde::{Deserialize, Serialize};
use socket2::{SockFilter, SockRef};

pub const CONNECTION_FILE: &str = "nbd-connections";

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// Each attempt holds a descriptor.
const MAX_ATTEMPT_COUNT: usize = 128;
const MAX_LOST_COUNT: usize = 8192;
/// By then the client's default keepalive has ended the connection.
const RESET_TIMEOUT: Duration = Duration::from_secs(3 * 3600);
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(100);

/// The local and the remote address of a connection.
pub type AddressPair = (SocketAddr, SocketAddr);

pub fn get_address_pair(socket: impl AsFd) -> Option<AddressPair> {
    let (local, remote) = (net::getsockname(&socket).ok()?, net::getpeername(&socket).ok()??);
    Some((local.try_into().ok()?, remote.try_into().ok()?))
}

/// An entry of [`CONNECTION_FILE`].
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Record {
    pair: AddressPair,
}

#[derive(Default)]
struct Table {
    open: BTreeSet<AddressPair>,
    lost: BTreeMap<AddressPair, LostConnection>,
}

struct LostConnection {
    lost_at: Instant,
    attempted_at: Option<Instant>,
}

impl Table {
    fn add_lost(&mut self, pair: AddressPair) {
        if self.lost.len() < MAX_LOST_COUNT && !self.open.contains(&pair) {
            self.lost.insert(pair, LostConnection { lost_at: Instant::now(), attempted_at: None });
        }
    }

    /// Returns the connections that have waited longest for an attempt.
    fn take_due_pairs(&mut self, now: Instant) -> Vec<AddressPair> {
        self.lost.retain(|_, lost| now < lost.lost_at + RESET_TIMEOUT);
        let mut due = Vec::from_iter(&mut self.lost);
        due.sort_by_key(|(_, lost)| lost.attempted_at);
        due.truncate(MAX_ATTEMPT_COUNT);
        due.iter_mut().for_each(|(_, lost)| lost.attempted_at = Some(now));
        due.into_iter().map(|(pair, _)| *pair).collect()
    }

    fn list_records(&self) -> Vec<Record> {
        self.open.iter().chain(self.lost.keys()).map(|&pair| Record { pair }).collect()
    }
}

fn lock_table(table: &Mutex<Table>) -> MutexGuard<'_, Table> {
    table.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Works on its own thread, because it saves the open connections for the node's next start.
pub struct Resets {
    table: Arc<Mutex<Table>>,
    change_sender: SyncSender<()>,
}

impl Resets {
    pub fn start(listener: TcpListener, path: Option<PathBuf>) -> io::Result<Self> {
        let (table, (change_sender, changes)) = (Arc::default(), mpsc::sync_channel(1));
        let resets = Self { table: Arc::clone(&table), change_sender };
        let run_thread = move || run_resets(&listener, path.as_deref(), &table, &changes);
        thread::Builder::new().name("nbd-resets".into()).spawn(run_thread)?;
        Ok(resets)
    }

    pub fn record_open(&self, pair: AddressPair) {
        let mut table = lock_table(&self.table);
        table.lost.remove(&pair);
        table.open.insert(pair);
        self.change_sender.try_send(()).ok();
    }

    /// `is_lost` holds if the client may not know of the close.
    pub fn record_close(&self, pair: AddressPair, is_lost: bool) {
        let mut table = lock_table(&self.table);
        if table.open.remove(&pair) && is_lost {
            table.add_lost(pair);
        }
        self.change_sender.try_send(()).ok();
    }
}

fn run_resets(
    listener: &TcpListener,
    path: Option<&Path>,
    table: &Mutex<Table>,
    changes: &Receiver<()>,
) {
    let mut saved_records = path.map(load_records).unwrap_or_default();
    saved_records.iter().for_each(|record| lock_table(table).add_lost(record.pair));
    let (mut attempts, mut next_attempt_time) = (Vec::new(), Instant::now());
    loop {
        let now = Instant::now();
        if now >= next_attempt_time {
            next_attempt_time = now + ATTEMPT_INTERVAL;
            for (pair, _) in attempts.drain(..).filter(|(_, socket)| is_answered(socket)) {
                lock_table(table).lost.remove(&pair);
            }
            let due_pairs = lock_table(table).take_due_pairs(now);
            for pair in due_pairs {
                match send_syn(listener, pair) {
                    Ok(socket) => attempts.push((pair, socket)),
                    Err(error) => tracing::debug!(?pair, %error, "cannot reset an NBD connection"),
                }
            }
        }
        let (records, has_lost) = {
            let table = lock_table(table);
            (table.list_records(), !table.lost.is_empty())
        };
        if records != saved_records && path.is_none_or(|path| save_records(path, &records)) {
            saved_records.clone_from(&records);
        }
        thread::sleep(MIN_SAVE_INTERVAL);
        let timeout =
            if has_lost || records != saved_records { ATTEMPT_INTERVAL } else { RESET_TIMEOUT };
        if changes.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected) {
            return;
        }
    }
}

/// Whether the client's kernel no longer has the old connection, or has reused its port.
fn is_answered(socket: &OwnedFd) -> bool {
    sockopt::socket_error(socket) == Ok(Err(Errno::CONNREFUSED))
        || read_drop_count(socket).is_ok_and(|count| count > 0)
}

/// Fails while the kernel still has the old connection, and delivers its close itself.
fn send_syn(listener: &TcpListener, (local, remote): AddressPair) -> io::Result<OwnedFd> {
    let family = if local.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let socket = net::socket_with(family, SocketType::STREAM, flags, None)?;
    drop_syns(&socket)?;
    sockopt::set_socket_reuseaddr(&socket, true)?;
    sockopt::set_socket_reuseport(&socket, true)?;
    // The listener shares its port only for this call.
    sockopt::set_socket_reuseport(listener, true)?;
    let result = net::bind(&socket, &local);
    sockopt::set_socket_reuseport(listener, false)?;
    result?;
    match net::connect(&socket, &remote) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket),
        Err(error) => Err(error.into()),
    }
}

/// Makes `socket` drop and count each SYN. It would otherwise take a new connection from the listener.
fn drop_syns(socket: &OwnedFd) -> io::Result<()> {
    const TCP_FLAGS_OFFSET: u32 = 13;
    const SYN_FLAG: u32 = 0x02;
    SockRef::from(socket).attach_filter(&[
        SockFilter::new((BPF_LD | BPF_B | BPF_ABS) as u16, 0, 0, TCP_FLAGS_OFFSET),
        SockFilter::new((BPF_JMP | BPF_JSET) as u16, 0, 1, SYN_FLAG),
        SockFilter::new(BPF_RET as u16, 0, 0, 0),
        SockFilter::new(BPF_RET as u16, 0, 0, u32::MAX),
    ])
}

fn load_records(path: &Path) -> Vec<Record> {
    let result = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    if let Err(error) = &result
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "cannot read the last NBD connections");
    }
    result.unwrap_or_default()
}

/// Returns whether `records` are durable.
fn save_records(path: &Path, records: &[Record]) -> bool {
    let bytes = serde_json::to_vec(records).expect("a record has no map");
    let result = durable_files::write_atomically(path, bytes, 0o600);
    if let Err(error) = &result {
        tracing::warn!(path = %path.display(), %error, "cannot save the NBD connections");
    }
    result.is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_connections_saved_by_0_2_0_load() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(CONNECTION_FILE);
        let text = r#"[{"pair":["192.0.2.1:10809","192.0.2.2:40000"],"is_half_closed":true,
            "owner":[{"Remote":{"address":"192.0.2.2","label":"vm"}},{"name":"vm","id":null}]}]"#;
        fs::write(&path, text).unwrap();
        let ports = load_records(&path).into_iter().map(|it| (it.pair.0.port(), it.pair.1.port()));
        assert_eq!(Vec::from_iter(ports), [(10809, 40000)]);
    }
}
