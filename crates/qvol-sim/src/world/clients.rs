//! NBD clients that behave as QEMU does: when a connection breaks, they reconnect and resend.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use qvol_core::{
    ClientCheck, ClientId, ClientState, CloseKind, ConnectionId, IoError, IoReply, OpenError,
    OpenedVolume, Refusal, Snapshot, SnapshotSelector, VolumeSelector,
};

use super::{NodeIndex, Task, Volume, VolumeIndex, World};
use crate::{
    Access, ClientIdentity, Outcome, Request, RequestIndex, SECTOR_SIZE, Workload, from_millis,
    history::get_sectors, input::Input, random::Draw,
};

const MAX_RECONNECT_DELAY: Duration = from_millis(100);
const REFUSED_RECONNECT_DELAY: Duration = from_millis(500);

pub type ClientIndex = usize;

pub(super) struct Client {
    node: NodeIndex,
    /// Unless the client is pinned, this follows the name.
    volume: VolumeIndex,
    connection: Option<ConnectionId>,
    /// In sectors, once the handshake of `connection` has ended.
    sector_count: Option<u64>,
    /// Sent if the handshake has ended, and waiting for it otherwise.
    pending: BTreeSet<RequestIndex>,
    workload: Option<Workload>,
    /// The scheduled [`Task::Generate`]s.
    thinking_count: usize,
    /// It reconnects only for a request.
    is_lazy: bool,
    is_refused: bool,
    last_open_error: Option<OpenError>,
}

impl World {
    /// Starts a client process, which connects to `node` with a plain name.
    pub fn add_client(&mut self, node: NodeIndex, volume: VolumeIndex) -> ClientIndex {
        self.add_client_as(node, volume, ClientIdentity::default())
    }

    /// As [`Self::add_client`], with the volume's id in the export name.
    pub fn add_pinned_client(&mut self, node: NodeIndex, volume: VolumeIndex) -> ClientIndex {
        self.add_client_as(node, volume, ClientIdentity { is_pinned: true, ..Default::default() })
    }

    pub fn add_client_as(
        &mut self,
        node: NodeIndex,
        volume: VolumeIndex,
        identity: ClientIdentity,
    ) -> ClientIndex {
        let client = self.register_client(node, volume, identity);
        self.connect_client(client);
        client
    }

    /// Starts a client process that opens `snapshot` by its id.
    pub fn add_snapshot_client(
        &mut self,
        node: NodeIndex,
        volume: VolumeIndex,
        snapshot: &Snapshot,
    ) -> ClientIndex {
        let identity = ClientIdentity { is_pinned: true, ..Default::default() };
        let client = self.register_client(node, volume, identity);
        let selector = SnapshotSelector { name: snapshot.name.clone(), id: Some(snapshot.id) };
        self.history.record_snapshot(client, selector);
        self.connect_client(client);
        client
    }

    fn register_client(
        &mut self,
        node: NodeIndex,
        volume: VolumeIndex,
        identity: ClientIdentity,
    ) -> ClientIndex {
        let client = self.history.add_client(identity);
        self.trace(format_args!("client{client} is {identity:?}"));
        self.clients.push(Client {
            node,
            volume,
            connection: None,
            sector_count: None,
            pending: BTreeSet::new(),
            workload: None,
            thinking_count: 0,
            is_lazy: false,
            is_refused: false,
            last_open_error: None,
        });
        self.machines[node].clients.push(client);
        client
    }

    /// Starts the destination of a migration of `source`, which gets its memory at its first request.
    pub fn add_destination(
        &mut self,
        node: NodeIndex,
        source: ClientIndex,
        identity: ClientIdentity,
    ) -> ClientIndex {
        let client = self.add_client_as(node, self.clients[source].volume, identity);
        self.history.record_source(client, source);
        client
    }

    pub fn get_open_error(&self, client: ClientIndex) -> Option<&OpenError> {
        self.clients[client].last_open_error.as_ref()
    }

    /// Returns why the client's last handshake was refused, unless one has succeeded since.
    pub fn get_refusal(&self, client: ClientIndex) -> Option<&Refusal> {
        let last_refusal = self.history.get_client(client).refusals.last();
        last_refusal.filter(|_| self.clients[client].is_refused).map(|(_, refusal)| refusal)
    }

    pub fn get_client_node(&self, client: ClientIndex) -> NodeIndex {
        self.clients[client].node
    }

    pub fn get_client_volume(&self, client: ClientIndex) -> VolumeIndex {
        self.clients[client].volume
    }

    pub fn get_identity(&self, client: ClientIndex) -> ClientIdentity {
        self.history.get_client(client).identity
    }

    pub fn get_client_id(&self, client: ClientIndex) -> ClientId {
        self.get_identity(client).build_client_id(client)
    }

    /// Returns the client's connection, once its handshake has ended.
    pub(super) fn get_open_connection(&self, client: ClientIndex) -> Option<ConnectionId> {
        self.clients[client].connection.filter(|_| self.is_connected(client))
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

    /// Makes the client stay without a connection until its next request, as an idle QEMU does.
    pub fn set_lazy_reconnection(&mut self, client: ClientIndex) {
        self.clients[client].is_lazy = true;
    }

    pub fn set_workload(&mut self, client: ClientIndex, workload: Option<Workload>) {
        self.clients[client].workload = workload;
        self.schedule_requests(client);
    }

    /// Closes the client's connection without waiting for its requests, and ends its process.
    pub fn remove_client(&mut self, client: ClientIndex) {
        self.end_client(client, CloseKind::Closed);
    }

    /// As [`Self::remove_client`], with NBD_CMD_DISC if the client has no unanswered request.
    pub fn disconnect_client(&mut self, client: ClientIndex) {
        let is_idle = self.is_connected(client) && self.get_pending_count(client) == 0;
        self.end_client(client, if is_idle { CloseKind::Disconnected } else { CloseKind::Closed });
    }

    /// Tells the node that the client has closed its socket after NBD_CMD_DISC. Its requests go on, and
    /// their outcomes are recorded. Call [`Self::disconnect_client`] once they have ended.
    pub fn start_draining(&mut self, client: ClientIndex) {
        let connection = self.get_open_connection(client).expect("the client is not connected");
        self.send_to_node(connection, Input::Drain(connection));
    }

    fn end_client(&mut self, client: ClientIndex, kind: CloseKind) {
        self.trace(format_args!("client{client} exits: {kind:?}"));
        self.history.record_exit(client);
        self.hang_up(client, kind);
        self.machines[self.clients[client].node].clients.retain(|other| *other != client);
    }

    /// Resets the client's connection without waiting for its requests, and resends them via `node`.
    pub fn reconnect_client(&mut self, client: ClientIndex, node: NodeIndex) {
        self.hang_up(client, CloseKind::Closed);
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
        if self.clients[client].is_lazy {
            self.schedule_connection(client);
        }
        request
    }

    pub fn get_request(&self, request: RequestIndex) -> &Request {
        &self.history.requests[request]
    }

    /// Returns `request`, or the last one that repeats it.
    pub fn find_last_attempt(&self, request: RequestIndex) -> RequestIndex {
        self.get_request(request).resent_as.map_or(request, |next| self.find_last_attempt(next))
    }

    pub fn list_requests(&self) -> &[Request] {
        &self.history.requests
    }

    /// Whether any replica has applied data of the write.
    pub fn is_applied(&self, request: RequestIndex) -> bool {
        let request = self.get_request(request);
        self.ledger.is_applied(request.volume, request.value)
    }

    fn send_request(&mut self, client: ClientIndex, index: RequestIndex) {
        if let Some(connection) = self.get_open_connection(client) {
            let io_request = self.history.start_request(index, connection);
            let Request { access, sectors, value, .. } = self.get_request(index);
            self.trace(format_args!(
                "client{client} request {index}: {access:?} {sectors:?} value {value}"
            ));
            self.send_to_node(connection, Input::Request(connection, index as u64, io_request));
        }
    }

    pub(super) fn schedule_connection(&mut self, client: ClientIndex) {
        let delay = self.rng.draw_duration(MAX_RECONNECT_DELAY);
        self.schedule_after(delay, Task::Connect(client));
    }

    pub(super) fn connect_client(&mut self, client: ClientIndex) {
        let Client { node, volume, connection: None, .. } = self.clients[client] else {
            return;
        };
        let is_idle = self.clients[client].is_lazy && self.get_pending_count(client) == 0;
        if self.is_running(node) && !self.history.has_exited(client) && !is_idle {
            let connection = self.history.add_connection(client, node);
            self.trace(format_args!(
                "client{client} opens {connection:?} to volume{volume} on n{node}"
            ));
            self.clients[client].connection = Some(connection);
            let Volume { name, id, .. } = self.volumes[volume].clone();
            let selector =
                VolumeSelector { name, id: self.get_identity(client).is_pinned.then_some(id) };
            let observed =
                self.get_identity(client).observe_client(client, self.machines[node].start_count);
            let input = match self.history.get_client(client).snapshot.clone() {
                Some(snapshot) => {
                    Input::OpenSnapshot(connection, selector, snapshot, observed.peer)
                }
                None => {
                    Input::Open(connection, selector, observed, self.get_identity(client).get_tag())
                }
            };
            self.push_input(node, input);
        }
    }

    /// The node reads no more requests from a connection that its client has closed.
    fn hang_up(&mut self, client: ClientIndex, kind: CloseKind) {
        let Client { node, connection: Some(closed), .. } = self.clients[client] else { return };
        self.take_unread_requests(node, closed);
        self.send_to_node(closed, Input::Close(closed, kind));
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
            if !self.history.has_exited(client) {
                let Request { access, sectors, .. } = self.get_request(index);
                let resent = self.submit(client, *access, sectors.clone());
                self.history.requests[index].resent_as = Some(resent);
            }
        }
    }

    /// Returns `None` if the client has closed `connection`, and the node has yet to see that.
    fn find_client(&self, connection: ConnectionId) -> Option<ClientIndex> {
        let client = self.history.get_connection(connection).client;
        (self.clients[client].connection == Some(connection)).then_some(client)
    }

    /// A held connection loses what it holds, and its client learns of that at once.
    pub(super) fn handle_close(&mut self, node: NodeIndex, connection: ConnectionId) {
        self.held_traffic.remove(&connection);
        self.take_unread_requests(node, connection);
        self.push_input(node, Input::Close(connection, CloseKind::Lost));
        if let Some(client) = self.find_client(connection) {
            self.abandon_connection(client);
            self.schedule_connection(client);
        }
    }

    pub(super) fn handle_refusal(
        &mut self,
        node: NodeIndex,
        connection: ConnectionId,
        refusal: Refusal,
    ) {
        if let Some(client) = self.find_client(connection) {
            self.trace(format_args!("client{client} is refused: {refusal:?}"));
            self.history.record_refusal(client, refusal);
            self.clients[client].is_refused = true;
            self.push_input(node, Input::Close(connection, CloseKind::Lost));
            self.abandon_connection(client);
            self.schedule_after(REFUSED_RECONNECT_DELAY, Task::Connect(client));
        }
    }

    pub(super) fn handle_socket_check(&mut self, connection: ConnectionId) {
        if self.find_client(connection).is_some() {
            self.send_to_node(connection, Input::ConfirmSocket(connection));
        }
    }

    /// A node can prove the exit of a process on its own machine, and sees which boot is its own.
    pub(super) fn handle_client_check(&mut self, node: NodeIndex, check: ClientCheck) {
        let get_state = |client| match self.get_identity(client) {
            ClientIdentity { is_tcp: true, .. } => None,
            ClientIdentity { machine: Some(own), .. } if own != node => {
                Some(ClientState::OtherBoot)
            }
            identity => (identity.is_process() && self.history.has_exited(client))
                .then_some(ClientState::Exited),
        };
        let states = (0..self.clients.len()).filter_map(|client| {
            get_state(client).map(|state| (self.get_client_id(client), state))
        });
        self.push_input(node, Input::AnswerCheck(check, states.collect()));
    }

    pub(super) fn handle_opened(
        &mut self,
        connection: ConnectionId,
        result: Result<OpenedVolume, OpenError>,
    ) {
        let Some(client) = self.find_client(connection) else { return };
        self.trace(format_args!("client{client} handshake returns {result:?}"));
        let expected_snapshot =
            self.history.get_client(client).snapshot.as_ref().and_then(|it| it.id);
        let Ok(OpenedVolume { volume: id, size_bytes, snapshot }) = result else {
            let listed = &self.get_config(self.clients[client].volume).snapshots;
            assert!(
                result != Err(OpenError::UnknownSnapshot)
                    || expected_snapshot.is_some_and(|id| listed.find_by_id(id).is_none()),
                "client{client} was refused a snapshot that exists"
            );
            self.clients[client].last_open_error = result.err();
            self.hang_up(client, CloseKind::Closed);
            return self.schedule_after(REFUSED_RECONNECT_DELAY, Task::Connect(client));
        };
        let volume = self.find_volume(id).expect("a volume is durable before it opens");
        let (opened, requested) =
            (&self.volumes[volume], &self.volumes[self.clients[client].volume]);
        assert!(
            opened.name == requested.name
                && (id == requested.id || !self.get_identity(client).is_pinned),
            "client{client} asked for {requested:?}, and got {opened:?}"
        );
        assert_eq!(snapshot, expected_snapshot);
        assert!(size_bytes >= opened.size_bytes, "the volume shrank");
        (self.clients[client].volume, self.clients[client].is_refused) = (volume, false);
        self.history.record_handshake(connection, id);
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
            let region = self.rng.choice(&self.volumes[client.volume].regions);
            let sectors =
                region.map_or(0..sector_count, |blocks| get_sectors(blocks, sector_count));
            let (access, sectors) = workload.draw_request(&mut self.rng, sectors);
            self.submit(index, access, sectors);
        }
    }
}
