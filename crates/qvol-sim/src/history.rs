//! What the clients sent and got back.

use std::{ops::Range, time::Duration};

use qvol_core::{
    ConnectionId, IoError, IoReply, IoRequest, Refusal, Segment, SnapshotId, SnapshotSelector,
    VolumeId,
};

use crate::{
    ClientIdentity, ClientIndex, NodeIndex, SECTOR_SIZE, SECTORS_PER_BLOCK, Value,
    commands::CommandLog,
    pattern::{FILL_DATA, FILL_VALUE, decode_sectors, encode_sectors},
};

pub type RequestIndex = usize;

/// Orders the clients' actions, also those at one instant of virtual time.
pub(crate) type Tick = u64;

/// Returns the sectors of `blocks` in a volume of `sector_count`, whose last block may be partial.
pub(crate) fn get_sectors(blocks: &Range<u64>, sector_count: u64) -> Range<u64> {
    blocks.start * SECTORS_PER_BLOCK..sector_count.min(blocks.end * SECTORS_PER_BLOCK)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    /// Block status.
    Extents,
    Write,
    /// A write of a constant, for volumes that would not fit in memory otherwise. At most once for
    /// each sector, and at most [`crate::MAX_FILL_BYTES`] long.
    Fill,
    Zero,
}

impl Access {
    pub fn is_write(self) -> bool {
        !matches!(self, Self::Read | Self::Extents)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Written,
    /// By sector. Block status tells only which sectors are zero.
    Read(Vec<Option<Value>>),
    Failed(IoError),
    /// The connection closed first.
    Abandoned,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub volume: VolumeId,
    pub client: ClientIndex,
    /// `None` for the live volume.
    pub snapshot: Option<SnapshotId>,
    pub access: Access,
    pub sectors: Range<u64>,
    /// What a write stores.
    pub value: Value,
    pub outcome: Option<Outcome>,
    pub submitted_at: Duration,
    pub finished_at: Option<Duration>,
    /// The request that repeats this abandoned one.
    pub resent_as: Option<RequestIndex>,
    /// `None` until the request is sent.
    pub(crate) connection: Option<ConnectionId>,
    pub(crate) ticks: Range<Tick>,
}

impl Request {
    pub fn get_blocks(&self) -> Range<u64> {
        self.sectors.start / SECTORS_PER_BLOCK..self.sectors.end.div_ceil(SECTORS_PER_BLOCK)
    }

    /// Panics if `result` has the wrong kind or length, or data that no client wrote.
    pub(crate) fn decode_result(&self, result: Result<IoReply, IoError>) -> Outcome {
        let sector_count = (self.sectors.end - self.sectors.start) as usize;
        let mut values = Vec::new();
        let repeat =
            |value, length: u64| std::iter::repeat_n(value, (length / SECTOR_SIZE) as usize);
        match (result, self.access) {
            (Err(error), _) => return Outcome::Failed(error),
            (Ok(IoReply::Written), access) if access.is_write() => return Outcome::Written,
            (Ok(IoReply::Data(segments)), Access::Read) => {
                for segment in segments {
                    let sector = self.sectors.start + values.len() as u64;
                    match segment {
                        Segment::Data(bytes) => {
                            values.extend(decode_sectors(&bytes, sector).map(Some))
                        }
                        Segment::Zero(length) => values.extend(repeat(Some(0), length)),
                    }
                }
                assert_eq!(values.len(), sector_count, "a read returned the wrong length");
            }
            (Ok(IoReply::Extents(extents)), Access::Extents) => {
                values.extend(
                    extents
                        .iter()
                        .flat_map(|extent| repeat(extent.is_zero.then_some(0), extent.length)),
                );
                assert!((1..=sector_count).contains(&values.len()), "{extents:?} answers {self:?}");
            }
            (Ok(reply), _) => panic!("{reply:?} answers {self:?}"),
        }
        Outcome::Read(values)
    }
}

pub(crate) struct ClientRecord {
    pub identity: ClientIdentity,
    /// With its id.
    pub snapshot: Option<SnapshotSelector>,
    pub exited_at: Tick,
    /// The guest that migrates to this client.
    pub source: Option<ClientIndex>,
    /// Of its handshakes.
    pub refusals: Vec<(Tick, Refusal)>,
}

pub(crate) struct Connection {
    pub client: ClientIndex,
    pub node: NodeIndex,
    /// From the start of the handshake to its end.
    pub handshake: Range<Tick>,
    pub volume: VolumeId,
    /// Its requests and its hang-up may have reached the node late.
    pub was_held: bool,
}

#[derive(Default)]
pub(crate) struct History {
    pub requests: Vec<Request>,
    pub commands: CommandLog,
    clients: Vec<ClientRecord>,
    /// By id.
    connections: Vec<Connection>,
    pub acknowledged_write_count: u64,
    /// Whether some small [`Access::Zero`] requests are sent as ordinary writes.
    pub writes_zeroes_as_data: bool,
    tick: Tick,
}

impl History {
    pub fn advance_tick(&mut self) -> Tick {
        self.tick += 1;
        self.tick
    }

    pub fn add_client(&mut self, identity: ClientIdentity) -> ClientIndex {
        self.clients.push(ClientRecord {
            identity,
            snapshot: None,
            exited_at: Tick::MAX,
            source: None,
            refusals: Vec::new(),
        });
        self.clients.len() - 1
    }

    pub fn get_client(&self, client: ClientIndex) -> &ClientRecord {
        &self.clients[client]
    }

    pub fn record_exit(&mut self, client: ClientIndex) {
        self.clients[client].exited_at = self.advance_tick().min(self.clients[client].exited_at);
    }

    pub fn record_snapshot(&mut self, client: ClientIndex, snapshot: SnapshotSelector) {
        self.clients[client].snapshot = Some(snapshot);
    }

    pub fn record_source(&mut self, client: ClientIndex, source: ClientIndex) {
        self.clients[client].source = Some(source);
    }

    pub fn record_refusal(&mut self, client: ClientIndex, refusal: Refusal) {
        let tick = self.advance_tick();
        self.clients[client].refusals.push((tick, refusal));
    }

    pub fn list_exited_clients(&self) -> impl Iterator<Item = ClientIndex> {
        (0..self.clients.len()).filter(|client| self.has_exited(*client))
    }

    pub fn has_exited(&self, client: ClientIndex) -> bool {
        self.clients[client].exited_at != Tick::MAX
    }

    pub fn add_connection(&mut self, client: ClientIndex, node: NodeIndex) -> ConnectionId {
        let (handshake, volume) = (self.advance_tick()..Tick::MAX, VolumeId::default());
        self.connections.push(Connection { client, node, handshake, volume, was_held: false });
        ConnectionId(self.connections.len() as u64 - 1)
    }

    pub fn record_handshake(&mut self, id: ConnectionId, volume: VolumeId) {
        let tick = self.advance_tick();
        let connection = &mut self.connections[id.0 as usize];
        (connection.handshake.end, connection.volume) = (tick, volume);
    }

    pub fn record_hold(&mut self, id: ConnectionId) {
        self.connections[id.0 as usize].was_held = true;
    }

    pub fn get_connection(&self, id: ConnectionId) -> &Connection {
        &self.connections[id.0 as usize]
    }

    pub fn get_identity(&self, id: ConnectionId) -> ClientIdentity {
        self.clients[self.get_connection(id).client].identity
    }

    pub fn list_connections(&self, client: ClientIndex) -> impl Iterator<Item = &Connection> {
        self.connections.iter().filter(move |connection| connection.client == client)
    }

    pub fn add_request(
        &mut self,
        volume: VolumeId,
        client: ClientIndex,
        access: Access,
        sectors: Range<u64>,
        now: Duration,
    ) -> RequestIndex {
        let index = self.requests.len();
        let value = match access {
            Access::Write => index as Value + 1,
            Access::Fill => FILL_VALUE,
            Access::Read | Access::Extents | Access::Zero => 0,
        };
        self.requests.push(Request {
            volume,
            client,
            snapshot: self.clients[client].snapshot.as_ref().and_then(|it| it.id),
            access,
            sectors,
            value,
            outcome: None,
            submitted_at: now,
            finished_at: None,
            resent_as: None,
            connection: None,
            ticks: Tick::MAX..Tick::MAX,
        });
        index
    }

    pub fn start_request(&mut self, index: RequestIndex, connection: ConnectionId) -> IoRequest {
        let tick = self.advance_tick();
        let request = &mut self.requests[index];
        (request.connection, request.ticks.start) = (Some(connection), tick);
        request.volume = self.connections[connection.0 as usize].volume;
        let offset = request.sectors.start * SECTOR_SIZE;
        let length = request.sectors.end * SECTOR_SIZE - offset;
        match request.access {
            Access::Read => IoRequest::Read { offset, length },
            Access::Extents => IoRequest::Extents { offset, length },
            // Zeroes as data have checksums, which a discard has not.
            Access::Zero
                if index.is_multiple_of(4) && length <= 32 << 10 && self.writes_zeroes_as_data =>
            {
                IoRequest::Write { offset, data: encode_sectors(0, request.sectors.clone()) }
            }
            Access::Zero => IoRequest::Zero { offset, length },
            Access::Fill => IoRequest::Write { offset, data: FILL_DATA.slice(..length as usize) },
            Access::Write => IoRequest::Write {
                offset,
                data: encode_sectors(request.value, request.sectors.clone()),
            },
        }
    }

    pub fn finish_request(&mut self, index: RequestIndex, outcome: Outcome, now: Duration) {
        let tick = self.advance_tick();
        self.acknowledged_write_count += u64::from(outcome == Outcome::Written);
        let request = &mut self.requests[index];
        (request.outcome, request.finished_at, request.ticks.end) =
            (Some(outcome), Some(now), tick);
    }

    /// Whether the same connection has since sent another write to `block`, which the frontend may
    /// store instead.
    pub fn is_superseded(&self, index: RequestIndex, block: u64) -> bool {
        self.requests[index + 1..].iter().any(|later| {
            later.connection == self.requests[index].connection
                && later.access.is_write()
                && later.get_blocks().contains(&block)
        })
    }
}
