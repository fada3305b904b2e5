//! NBD clients that behave as QEMU does: when a connection breaks, they reconnect and resend.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use qvol_core::{
    ClientCheck, ClientId, CloseKind, ConnectionId, IoError, IoReply, MAX_ENTRY_BLOCKS, OpenError,
};

use super::{NodeIndex, Task, VolumeIndex, World};
use crate::{
    Access, Outcome, Request, RequestIndex, SECTOR_SIZE, SECTORS_PER_BLOCK, from_millis,
    input::Input, random::Draw,
};

const MAX_RECONNECT_DELAY: Duration = from_millis(100);

pub type ClientIndex = usize;

/// Random requests, in a closed loop.
#[derive(Clone, Debug)]
pub struct Workload {
    pub queue_depth: usize,
    /// Each request follows the previous one of its slot after up to this long.
    pub max_think_time: Duration,
    pub write_percent: u32,
    /// Of the writes, those that zero; of the reads, those that ask for the block status.
    pub sparse_percent: u32,
    pub unaligned_percent: u32,
    /// Requests of more blocks than one entry holds.
    pub large_percent: u32,
    /// Other requests start in this many blocks at the start of the volume.
    pub hot_block_count: u64,
}

impl Default for Workload {
    fn default() -> Self {
        Self {
            queue_depth: 4,
            max_think_time: from_millis(20),
            write_percent: 50,
            sparse_percent: 10,
            unaligned_percent: 20,
            large_percent: 0,
            hot_block_count: 8,
        }
    }
}

impl Workload {
    fn draw_request(&self, rng: &mut fastrand::Rng, sector_count: u64) -> (Access, Range<u64>) {
        let access =
            match (rng.draw_percent(self.write_percent), rng.draw_percent(self.sparse_percent)) {
                (true, false) => Access::Write,
                (true, true) => Access::Zero,
                (false, false) => Access::Read,
                (false, true) => Access::Extents,
            };
        let block_count = match rng.draw_percent(self.large_percent) {
            true => rng.u64(MAX_ENTRY_BLOCKS..2 * MAX_ENTRY_BLOCKS),
            false => rng.draw_item(&[1, 1, 1, 2, 3]),
        };
        let mut start = rng.u64(..self.hot_block_count) * SECTORS_PER_BLOCK;
        let mut length = block_count * SECTORS_PER_BLOCK;
        if rng.draw_percent(self.unaligned_percent) {
            start += rng.u64(..SECTORS_PER_BLOCK);
            length -= rng.u64(..SECTORS_PER_BLOCK);
        }
        let start = start % sector_count;
        (access, start..sector_count.min(start + length))
    }
}

pub(super) struct Client {
    node: NodeIndex,
    volume: VolumeIndex,
    connection: Option<ConnectionId>,
    /// In sectors, once the handshake of `connection` has ended.
    sector_count: Option<u64>,
    /// Sent if the handshake has ended, and waiting for it otherwise.
    pending: BTreeSet<RequestIndex>,
    workload: Option<Workload>,
    /// The scheduled [`Task::Generate`]s.
    thinking_count: usize,
    has_exited: bool,
}

impl World {
    /// Starts a client process, which connects to `node`.
    pub fn add_client(&mut self, node: NodeIndex, volume: VolumeIndex) -> ClientIndex {
        let client = self.clients.len();
        self.clients.push(Client {
            node,
            volume,
            connection: None,
            sector_count: None,
            pending: BTreeSet::new(),
            workload: None,
            thinking_count: 0,
            has_exited: false,
        });
        self.machines[node].clients.push(client);
        self.connect_client(client);
        client
    }

    pub fn get_client_node(&self, client: ClientIndex) -> NodeIndex {
        self.clients[client].node
    }

    pub fn get_client_id(&self, client: ClientIndex) -> ClientId {
        ClientId::Process { boot_id: String::new(), pid: client as u32 + 1, start_time: 0 }
    }

    pub fn is_connected(&self, client: ClientIndex) -> bool {
        self.clients[client].sector_count.is_some()
    }

    /// Returns the size in bytes that the handshake announced.
    pub fn get_size(&self, client: ClientIndex) -> Option<u64> {
        Some(self.clients[client].sector_count? * SECTOR_SIZE)
    }

    pub fn get_pending_count(&self, client: ClientIndex) -> usize {
        self.clients[client].pending.len()
    }

    pub fn set_workload(&mut self, client: ClientIndex, workload: Option<Workload>) {
        self.clients[client].workload = workload;
        self.schedule_requests(client);
    }

    /// Closes the client's connection without waiting for its requests, and ends its process.
    pub fn remove_client(&mut self, client: ClientIndex) {
        self.clients[client].has_exited = true;
        self.hang_up(client);
        self.machines[self.clients[client].node].clients.retain(|other| *other != client);
    }

    /// Closes the client's connection without waiting for its requests, and resends them via `node`.
    pub fn reconnect_client(&mut self, client: ClientIndex, node: NodeIndex) {
        self.hang_up(client);
        let old_node = std::mem::replace(&mut self.clients[client].node, node);
        self.machines[old_node].clients.retain(|other| *other != client);
        self.machines[node].clients.push(client);
        self.connect_client(client);
    }

    /// Sends the request as soon as the client is connected.
    pub fn submit(
        &mut self,
        client: ClientIndex,
        access: Access,
        sectors: Range<u64>,
    ) -> RequestIndex {
        let volume = self.volumes[self.clients[client].volume].id;
        let request = self.history.add_request(volume, client, access, sectors, self.get_time());
        self.clients[client].pending.insert(request);
        self.send_request(client, request);
        request
    }

    pub fn get_request(&self, request: RequestIndex) -> &Request {
        &self.history.requests[request]
    }

    pub fn list_requests(&self) -> &[Request] {
        &self.history.requests
    }

    /// Whether any replica has applied data of the write.
    pub fn is_applied(&self, request: RequestIndex) -> bool {
        let request = self.get_request(request);
        self.ledger.is_applied(request.volume, request.value)
    }

    /// Panics unless what the clients saw is linearizable.
    pub fn check_history(&self) {
        if let Err(reason) = self.history.check_linearizability() {
            panic!("not linearizable: {reason}");
        }
    }

    fn send_request(&mut self, client: ClientIndex, index: RequestIndex) {
        if let Client { node, connection: Some(connection), sector_count: Some(_), .. } =
            self.clients[client]
        {
            let io_request = self.history.start_request(index, connection);
            let Request { access, sectors, value, .. } = self.get_request(index);
            self.trace(format_args!(
                "client{client} request {index}: {access:?} {sectors:?} value {value}"
            ));
            self.push_input(node, Input::Request(connection, index as u64, io_request));
        }
    }

    pub(super) fn schedule_connection(&mut self, client: ClientIndex) {
        let delay = self.rng.draw_duration(MAX_RECONNECT_DELAY);
        self.schedule_after(delay, Task::Connect(client));
    }

    pub(super) fn connect_client(&mut self, client: ClientIndex) {
        let Client { node, volume, connection: None, has_exited: false, .. } = self.clients[client]
        else {
            return;
        };
        if self.is_running(node) {
            let connection = self.history.add_connection(client, node);
            self.trace(format_args!(
                "client{client} opens {connection:?} to volume{volume} on n{node}"
            ));
            self.clients[client].connection = Some(connection);
            let name = self.volumes[volume].name.clone();
            self.push_input(
                node,
                Input::Open(connection, name.as_str().into(), self.get_client_id(client)),
            );
        }
    }

    /// The node reads no more requests from a connection that its client has closed.
    fn hang_up(&mut self, client: ClientIndex) {
        let Client { node, connection: Some(closed), .. } = self.clients[client] else { return };
        if let Some(process) = &mut self.machines[node].process {
            process.inbox.retain(
                |input| !matches!(input, Input::Request(connection, ..) if *connection == closed),
            );
        }
        self.push_input(node, Input::Close(closed, CloseKind::ProvenClosed));
        self.abandon_connection(client);
    }

    /// A resent write gets a new value, so that the history tells the two attempts apart.
    pub(super) fn abandon_connection(&mut self, client: ClientIndex) {
        let Some(connection) = self.clients[client].connection.take() else { return };
        self.trace(format_args!("client{client} loses {connection:?}"));
        if self.clients[client].sector_count.take().is_none() {
            return;
        }
        for index in std::mem::take(&mut self.clients[client].pending) {
            self.history.finish_request(index, Outcome::Abandoned, self.get_time());
            if !self.clients[client].has_exited {
                let Request { access, sectors, .. } = self.get_request(index);
                self.submit(client, *access, sectors.clone());
            }
        }
    }

    /// Returns `None` if the client has closed `connection`, and the node has yet to see that.
    fn find_client(&self, connection: ConnectionId) -> Option<ClientIndex> {
        let client = self.history.get_connection(connection).client;
        (self.clients[client].connection == Some(connection)).then_some(client)
    }

    pub(super) fn handle_close(&mut self, node: NodeIndex, connection: ConnectionId) {
        let Some(client) = self.find_client(connection) else { return };
        self.push_input(node, Input::Close(connection, CloseKind::Lost));
        self.abandon_connection(client);
        self.schedule_connection(client);
    }

    pub(super) fn handle_probe(&mut self, node: NodeIndex, connection: ConnectionId) {
        if self.find_client(connection).is_some() {
            self.push_input(node, Input::FinishProbe(connection));
        }
    }

    pub(super) fn handle_client_check(&mut self, node: NodeIndex, check: ClientCheck) {
        let exited = (0..self.clients.len()).filter(|client| {
            self.clients[*client].has_exited && self.clients[*client].node == node
        });
        let dead_clients = exited.map(|client| self.get_client_id(client)).collect();
        self.push_input(node, Input::AnswerCheck(check, dead_clients));
    }

    pub(super) fn handle_opened(
        &mut self,
        connection: ConnectionId,
        result: Result<u64, OpenError>,
    ) {
        let Some(client) = self.find_client(connection) else { return };
        self.trace(format_args!("client{client} handshake returns {result:?}"));
        let Ok(size_bytes) = result else {
            self.hang_up(client);
            return self.schedule_after(from_millis(500), Task::Connect(client));
        };
        assert!(
            size_bytes >= self.volumes[self.clients[client].volume].size_bytes,
            "the volume shrank"
        );
        self.clients[client].sector_count = Some(size_bytes / SECTOR_SIZE);
        for request in self.clients[client].pending.clone() {
            self.send_request(client, request);
        }
        self.schedule_requests(client);
    }

    pub(super) fn handle_completed(
        &mut self,
        connection: ConnectionId,
        index: RequestIndex,
        result: Result<IoReply, IoError>,
    ) {
        let Some(client) = self.find_client(connection) else { return };
        assert!(self.clients[client].pending.remove(&index), "request {index} was answered twice");
        let request = self.get_request(index);
        let outcome = request.decode_result(result);
        self.trace(format_args!("client{client} request {index} returns {outcome:?}"));
        if outcome == Outcome::Written && request.access != Access::Zero {
            for block in request.get_blocks() {
                assert!(
                    self.ledger.is_durable(request.volume, request.value, block)
                        || self.history.is_superseded(index, block),
                    "request {index} was acknowledged before block {block} was durable on a majority"
                );
            }
        }
        self.history.finish_request(index, outcome, self.get_time());
        self.schedule_requests(client);
    }

    fn schedule_requests(&mut self, index: ClientIndex) {
        let client = &mut self.clients[index];
        let Some(workload) = &client.workload else { return };
        while client.pending.len() + client.thinking_count < workload.queue_depth {
            client.thinking_count += 1;
            let think_time = self.rng.draw_duration(workload.max_think_time);
            self.queue.schedule(self.queue.get_time() + think_time, Task::Generate(index));
        }
    }

    pub(super) fn generate_request(&mut self, index: ClientIndex) {
        let client = &mut self.clients[index];
        client.thinking_count -= 1;
        if let (Some(workload), Some(sector_count)) = (&client.workload, client.sector_count) {
            let (access, sectors) = workload.draw_request(&mut self.rng, sector_count);
            self.submit(index, access, sectors);
        }
    }
}
