//! Resets the TCP connections that this node has lost, and that their clients may still wait on.
//!
//! A client whose request was acknowledged sends nothing until its keepalive, two hours by default. So
//! it does not learn that the node timed the connection out, or lost power. A SYN between the same two
//! ports makes its kernel send an ACK, which this kernel answers with a valid reset (RFC 9293, 3.5.1).
//! A client that has acknowledged the close needs no reset, and its socket shows that it still runs.

use std::{
    collections::BTreeMap,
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

use qvol_core::{ClientId, ClientState, VolumeSelector};
use qvol_transport::{durable_files, read_drop_count, read_tcp_info};
use rustix::{
    io::Errno,
    net::{self, AddressFamily, SocketFlags, SocketType, sockopt},
};
use serde::{Deserialize, Serialize};

use super::half_closed::{FIN_WAIT_2, KernelConnections, TIME_WAIT, drop_bare_acks, drop_syns};

pub const CONNECTION_FILE: &str = "nbd-connections";

const ATTEMPT_INTERVAL: Duration = Duration::from_secs(1);
/// Each attempt holds a descriptor.
const MAX_ATTEMPT_COUNT: usize = 128;
const MAX_LOST_COUNT: usize = 8192;
/// By then the client's default keepalive has ended the connection.
const RESET_TIMEOUT: Duration = Duration::from_secs(3 * 3600);
/// A client that needs no reset is forgotten if none of this many first attempts is answered.
const MAX_UNANSWERED_COUNT: u8 = 10;
/// The client then no longer counts as running.
const SILENT_ATTEMPT_COUNT: u8 = 2;
const MIN_SAVE_INTERVAL: Duration = Duration::from_millis(100);

/// The local and the remote address of a connection.
pub type AddressPair = (SocketAddr, SocketAddr);

pub fn get_address_pair(socket: impl AsFd) -> Option<AddressPair> {
    let (local, remote) = (net::getsockname(&socket).ok()?, net::getpeername(&socket).ok()??);
    Some((local.try_into().ok()?, remote.try_into().ok()?))
}

/// What the next start needs to know of a connection.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Record {
    pair: AddressPair,
    /// Only for a client with an ID. Without an ID, it stands for every client at that address.
    owner: Option<(ClientId, VolumeSelector)>,
    /// The client's kernel has acknowledged the close.
    is_half_closed: bool,
    /// See [`ClientState::Reset`]. The client has no socket left that could show it again.
    #[serde(default)]
    was_reset: bool,
}

#[derive(Default)]
struct Table {
    open: BTreeMap<AddressPair, Record>,
    lost: BTreeMap<AddressPair, LostConnection>,
}

struct LostConnection {
    record: Record,
    lost_at: Instant,
    attempted_at: Option<Instant>,
    /// It has an owner, and this kernel may still have its end.
    is_in_kernel: bool,
    client_state: ClientState,
    unanswered_count: u8,
    /// Otherwise a firewall may drop the probes.
    has_answered: bool,
}

impl Table {
    fn add_lost(&mut self, record: Record) {
        if self.lost.len() < MAX_LOST_COUNT && !self.open.contains_key(&record.pair) {
            let lost = LostConnection {
                lost_at: Instant::now(),
                attempted_at: None,
                is_in_kernel: record.owner.is_some() && !record.was_reset,
                client_state: match record.was_reset {
                    true => ClientState::Reset,
                    false => ClientState::Unknown,
                },
                unanswered_count: 0,
                has_answered: false,
                record,
            };
            self.lost.insert(lost.record.pair, lost);
        }
    }

    fn apply_kernel_states(&mut self, connections: &KernelConnections) {
        for lost in self.lost.values_mut().filter(|lost| lost.is_in_kernel) {
            match connections.find_state(lost.record.pair) {
                Some(FIN_WAIT_2) => {
                    (lost.client_state, lost.record.is_half_closed) = (ClientState::Running, true);
                }
                // A client that closed while the node was down may be waiting to reconnect.
                Some(TIME_WAIT) if lost.client_state == ClientState::Running => {
                    lost.client_state = ClientState::Disconnected;
                }
                Some(_) => {}
                None => {
                    lost.is_in_kernel = false;
                    // The first answer takes a second, which the writer's timeout may not have left.
                    if lost.record.is_half_closed
                        && lost.client_state == ClientState::Unknown
                        && lost.attempted_at.is_none()
                    {
                        lost.client_state = ClientState::Running;
                    }
                }
            }
        }
    }

    fn finish_attempt(&mut self, pair: AddressPair, socket: OwnedFd) {
        let Some(lost) = self.lost.get_mut(&pair) else { return };
        let is_refused = sockopt::socket_error(&socket) == Ok(Err(Errno::CONNREFUSED));
        let has_dropped = read_drop_count(&socket).is_ok_and(|count| count > 0);
        let is_answered = is_refused || has_dropped;
        // A live socket sends an ACK and gets the reset. The retransmitted SYN is then refused.
        let was_reset = is_refused && read_tcp_info(&socket).is_ok_and(|it| it.tcpi_segs_in > 1);
        lost.has_answered |= is_answered;
        lost.unanswered_count = match is_answered || (lost.is_in_kernel && !lost.has_answered) {
            true => 0,
            false => lost.unanswered_count.saturating_add(1),
        };
        let is_finished = match (lost.is_in_kernel, lost.record.is_half_closed) {
            (true, _) => false,
            (false, true) if has_dropped && !is_refused => {
                lost.client_state = ClientState::Running;
                false
            }
            (false, true) => {
                is_refused || (!lost.has_answered && lost.unanswered_count >= MAX_UNANSWERED_COUNT)
            }
            (false, false) if was_reset && lost.record.owner.is_some() => {
                (lost.client_state, lost.record.was_reset) = (ClientState::Reset, true);
                false
            }
            // The client's kernel has no such connection, or has reused its port.
            (false, false) => is_answered,
        };
        if is_finished {
            self.lost.remove(&pair);
        }
    }

    /// Returns those that have waited longest for an attempt, each with its `is_in_kernel`.
    fn take_due_records(&mut self, now: Instant) -> Vec<(Record, bool)> {
        self.lost.retain(|_, lost| now < lost.lost_at + RESET_TIMEOUT);
        let mut due = Vec::from_iter(
            self.lost
                .values_mut()
                .filter(|lost| lost.client_state != ClientState::Reset)
                .filter(|lost| !lost.is_in_kernel || lost.client_state == ClientState::Running),
        );
        due.sort_by_key(|lost| lost.attempted_at);
        due.truncate(MAX_ATTEMPT_COUNT);
        due.iter_mut().for_each(|lost| lost.attempted_at = Some(now));
        due.into_iter().map(|lost| (lost.record.clone(), lost.is_in_kernel)).collect()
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

    pub fn record_open(&self, pair: AddressPair, client: &ClientId, volume: &VolumeSelector) {
        let owner = client.has_id().then(|| (client.clone(), volume.clone()));
        let mut table = lock_table(&self.table);
        table.lost.remove(&pair);
        table.open.insert(pair, Record { pair, owner, is_half_closed: false, was_reset: false });
        self.change_sender.try_send(()).ok();
    }

    /// `is_lost` holds if the client may not know of the close.
    pub fn record_close(&self, pair: AddressPair, is_lost: bool) {
        let mut table = lock_table(&self.table);
        if table.open.remove(&pair).is_some() && is_lost {
            table.add_lost(Record { pair, owner: None, is_half_closed: false, was_reset: false });
        }
        self.change_sender.try_send(()).ok();
    }

    /// Returns what the connections of an earlier start to the volume that `is_volume` selects show
    /// of `client`.
    pub fn get_state(
        &self,
        client: &ClientId,
        is_volume: impl Fn(&VolumeSelector) -> bool,
    ) -> ClientState {
        let is_own = |(owner, volume): &(ClientId, _)| match owner.has_id() {
            true => owner == client && is_volume(volume),
            false => owner.is_on_same_machine(client),
        };
        let table = lock_table(&self.table);
        let own = table.lost.values().filter(|lost| lost.record.owner.as_ref().is_some_and(is_own));
        let states = own
            .filter(|lost| lost.unanswered_count < SILENT_ATTEMPT_COUNT)
            .map(|lost| lost.client_state)
            .filter(|it| *it != ClientState::Unknown);
        states.max_by_key(|state| *state == ClientState::Running).unwrap_or(ClientState::Unknown)
    }
}

fn run_resets(
    listener: &TcpListener,
    path: Option<&Path>,
    table: &Mutex<Table>,
    changes: &Receiver<()>,
) {
    let mut saved_records = path.map(load_records).unwrap_or_default();
    let unsaved = (!path.is_some_and(Path::exists)).then(|| list_unsaved_records(listener));
    // The kernel's table lists every socket of the machine, so a later start must not read it again.
    if let Some(path) = path.filter(|_| unsaved.as_ref().is_some_and(Vec::is_empty)) {
        save_records(path, &[]);
    }
    for record in saved_records.iter().cloned().chain(unsaved.into_iter().flatten()) {
        lock_table(table).add_lost(record);
    }
    let (mut attempts, mut next_attempt_time) = (Vec::new(), Instant::now());
    loop {
        let now = Instant::now();
        if now >= next_attempt_time {
            next_attempt_time = now + ATTEMPT_INTERVAL;
            for (pair, socket) in attempts.drain(..) {
                lock_table(table).finish_attempt(pair, socket);
            }
            if lock_table(table).lost.values().any(|lost| lost.is_in_kernel) {
                let connections = KernelConnections::read_table();
                lock_table(table).apply_kernel_states(&connections);
            }
            let due_records = lock_table(table).take_due_records(now);
            for (record @ Record { pair, .. }, is_in_kernel) in &due_records {
                match if *is_in_kernel { probe_machine(*pair) } else { send_syn(listener, record) }
                {
                    Ok(socket) => attempts.push((*pair, socket)),
                    Err(error) => {
                        tracing::debug!(?pair, %error, "cannot reset an NBD connection");
                        if let Some(lost) = lock_table(table).lost.get_mut(pair) {
                            (lost.client_state, lost.is_in_kernel) =
                                (ClientState::Unknown, record.owner.is_some());
                        }
                    }
                }
            }
        }
        let (records, has_lost) = {
            let Table { open, lost } = &*lock_table(table);
            let records = open.values().chain(lost.values().map(|lost| &lost.record));
            (Vec::from_iter(records.cloned()), !lost.is_empty())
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

/// FIN-WAIT-2 outlasts the client's machine. A live one refuses a connection from another port.
fn probe_machine((mut local, remote): AddressPair) -> io::Result<OwnedFd> {
    local.set_port(0);
    let socket = create_socket(local)?;
    net::bind(&socket, &local)?;
    start_connection(socket, remote)
}

fn create_socket(local: SocketAddr) -> io::Result<OwnedFd> {
    let family = if local.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    Ok(net::socket_with(family, SocketType::STREAM, flags, None)?)
}

fn start_connection(socket: OwnedFd, remote: SocketAddr) -> io::Result<OwnedFd> {
    match net::connect(&socket, &remote) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket),
        Err(error) => Err(error.into()),
    }
}

/// Fails while the kernel still has the old connection, and delivers its close itself.
fn send_syn(listener: &TcpListener, record: &Record) -> io::Result<OwnedFd> {
    let (local, remote) = record.pair;
    let socket = create_socket(local)?;
    match record.is_half_closed {
        true => drop_bare_acks(&socket)?,
        false => drop_syns(&socket)?,
    }
    sockopt::set_socket_reuseaddr(&socket, true)?;
    sockopt::set_socket_reuseport(&socket, true)?;
    // The listener shares its port only for this call.
    sockopt::set_socket_reuseport(listener, true)?;
    let result = net::bind(&socket, &local);
    sockopt::set_socket_reuseport(listener, false)?;
    result?;
    start_connection(socket, remote)
}

/// Earlier releases saved no connections.
fn list_unsaved_records(listener: &TcpListener) -> Vec<Record> {
    let Ok(address) = listener.local_addr() else { return Vec::new() };
    let build_record = |pair: AddressPair| {
        let owner = ClientId::Remote { address: pair.1.ip().to_canonical(), label: None };
        Record {
            pair,
            owner: Some((owner, VolumeSelector::default())),
            is_half_closed: false,
            was_reset: false,
        }
    };
    KernelConnections::read_table().list_half_closed(address).map(build_record).collect()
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
    fn start_without_connections_saves_an_empty_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("nbd-connections");
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (_, changes) = mpsc::sync_channel(1);
        run_resets(&listener, Some(&path), &Mutex::default(), &changes);
        assert_eq!(fs::read_to_string(&path).unwrap(), "[]");
    }
}
