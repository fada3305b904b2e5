//! Conflicting reads and writes from a background thread, recorded in a history.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::{
        atomic::{AtomicU32, Ordering},
        mpsc::{self, Receiver, SyncSender, TryRecvError},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp1, Zipf};

use super::recorder::{Recorder, Request};
use crate::{
    NbdUri, Percentiles,
    client::{Client, Event, Reconnect, RequestError},
    statistics::DurationHistogram,
};

/// How often the load's thread looks for a command.
const COMMAND_INTERVAL: Duration = Duration::from_millis(10);
/// A connection pauses after an error reply, so that a refusing server cannot flood the history.
const ERROR_DELAY: Duration = Duration::from_millis(20);

static NEXT_CLIENT_ID: AtomicU32 = AtomicU32::new(0);

/// A way to reach a volume.
#[derive(Clone, Debug)]
pub struct Endpoint {
    /// The index of the volume's URI in [`Recorder::initialize`].
    pub volume: usize,
    pub uri: NbdUri,
    pub is_read_only: bool,
}

impl Endpoint {
    /// Element `i` of `uris` is volume `i`.
    pub fn list_writers(uris: &[NbdUri]) -> Vec<Self> {
        let create = |(volume, uri)| Self { volume, uri, is_read_only: false };
        uris.iter().cloned().enumerate().map(create).collect()
    }

    pub fn list_readers(uris: &[NbdUri]) -> Vec<Self> {
        let restrict = |endpoint| Self { is_read_only: true, ..endpoint };
        Self::list_writers(uris).into_iter().map(restrict).collect()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct LoadOptions {
    /// For each endpoint. One whose name allows only one connection gives it the depth and rate of all.
    pub connection_count: usize,
    /// The most requests in flight on each connection.
    pub depth: usize,
    pub read_percent: u32,
    pub max_request_blocks: u64,
    /// Each request follows its connection's previous one, and has `max_request_blocks`.
    pub is_sequential: bool,
    /// The zipf exponent of the choice of a block. 0 is uniform.
    pub block_skew: f64,
    /// The zipf exponent by which `rate` is divided among the volumes.
    pub volume_skew: f64,
    /// The most requests a second over all connections. `None` is as fast as the server replies.
    pub rate: Option<f64>,
    pub reconnect: Reconnect,
}

impl Default for LoadOptions {
    fn default() -> Self {
        Self {
            connection_count: 2,
            depth: 4,
            read_percent: 50,
            max_request_blocks: 2,
            is_sequential: false,
            block_skew: 0.9,
            volume_skew: 0.9,
            rate: None,
            reconnect: Reconnect::Fast,
        }
    }
}

/// The requests that completed during a phase.
#[derive(Clone, Debug)]
pub struct PhaseStatistics {
    pub duration: Duration,
    pub read_count: u64,
    pub write_count: u64,
    /// Failed requests. A request that is resent after a reconnection has not failed.
    pub errors: BTreeMap<RequestError, u64>,
    pub disconnection_count: u64,
    pub latency: Percentiles,
    /// The longest that a request waited, resends included, or has waited so far.
    pub longest_stall: Duration,
    /// Those that the load has an endpoint of, by index.
    pub volumes: Vec<VolumeStatistics>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct VolumeStatistics {
    pub read_count: u64,
    pub write_count: u64,
    pub longest_stall: Duration,
    /// When a write was first acknowledged in this phase.
    pub first_write_time: Option<Instant>,
    /// When the oldest request that is still unanswered was first sent.
    pub oldest_request_time: Option<Instant>,
}

enum Command {
    Report { ends_phase: bool, reply: SyncSender<PhaseStatistics> },
    Stop { timeout: Duration },
}

/// A running load. Dropping it abandons the requests in flight.
pub struct Load {
    commands: SyncSender<Command>,
    thread: JoinHandle<io::Result<PhaseStatistics>>,
    client_ids: std::ops::Range<u32>,
}

impl Load {
    pub(super) fn start(
        recorder: Recorder,
        endpoints: &[Endpoint],
        options: LoadOptions,
    ) -> Result<Self> {
        let generator = Generator::new(recorder, endpoints, options)?;
        let first_id = generator.first_client_id;
        let client_ids = first_id..first_id + generator.sessions.len() as u32;
        let (commands, receiver) = mpsc::sync_channel(1);
        let thread = thread::Builder::new().name("load".into());
        Ok(Self { commands, thread: thread.spawn(move || generator.run(&receiver))?, client_ids })
    }

    /// The `client` fields of this load's operations.
    pub fn get_client_ids(&self) -> std::ops::Range<u32> {
        self.client_ids.clone()
    }

    /// The current phase so far.
    pub fn get_statistics(&self) -> Result<PhaseStatistics> {
        self.request_report(false)
    }

    /// Returns the current phase, and starts the next.
    pub fn finish_phase(&self) -> Result<PhaseStatistics> {
        self.request_report(true)
    }

    fn request_report(&self, ends_phase: bool) -> Result<PhaseStatistics> {
        let (reply, receiver) = mpsc::sync_channel(1);
        self.commands.send(Command::Report { ends_phase, reply })?;
        Ok(receiver.recv()?)
    }

    /// Waits up to `timeout` for the requests in flight, disconnects, and returns the last phase.
    pub fn stop(self, timeout: Duration) -> Result<PhaseStatistics> {
        // If the thread has ended, joining it yields the cause.
        let _ = self.commands.send(Command::Stop { timeout });
        Ok(self.thread.join().expect("the load's thread panicked")?)
    }
}

/// A request, and when it was first sent.
type Tag = (Request, Instant);

struct Session {
    endpoint: Endpoint,
    depth: usize,
    /// The mean time between requests.
    interval: Duration,
    next_start: Instant,
    next_block: u64,
    is_closed: bool,
}

struct Phase {
    start: Instant,
    errors: BTreeMap<RequestError, u64>,
    disconnection_count: u64,
    latency: DurationHistogram,
    volumes: Vec<VolumeStatistics>,
}

impl Phase {
    fn new(volume_count: usize) -> Self {
        Self {
            start: Instant::now(),
            errors: BTreeMap::new(),
            disconnection_count: 0,
            latency: DurationHistogram::default(),
            volumes: vec![VolumeStatistics::default(); volume_count],
        }
    }

    fn record(&mut self, (request, first_start): &Tag, error: Option<RequestError>) {
        let (now, volume) = (Instant::now(), &mut self.volumes[request.volume]);
        volume.longest_stall = volume.longest_stall.max(now - *first_start);
        self.latency.record(now - *first_start);
        if let Some(error) = error {
            *self.errors.entry(error).or_default() += 1;
        } else if request.value.is_some() {
            volume.write_count += 1;
            volume.first_write_time.get_or_insert(now);
        } else {
            volume.read_count += 1;
        }
    }
}

struct Generator {
    recorder: Recorder,
    options: LoadOptions,
    client: Client<Tag>,
    /// One for each connection.
    sessions: Vec<Session>,
    first_client_id: u32,
    random: SmallRng,
    block_ranks: Zipf<f64>,
    phase: Phase,
}

impl Generator {
    fn new(recorder: Recorder, endpoints: &[Endpoint], options: LoadOptions) -> Result<Self> {
        let LoadOptions { connection_count, depth, max_request_blocks, rate, .. } = options;
        ensure!(
            connection_count > 0 && depth > 0 && max_request_blocks > 0,
            "the connection count, the depth and the blocks of a request must be at least 1"
        );
        ensure!(
            endpoints.iter().all(|endpoint| endpoint.volume < recorder.volume_count),
            "an endpoint's volume index is not below {}",
            recorder.volume_count
        );
        let get_weight =
            |endpoint: &Endpoint| (endpoint.volume as f64 + 1.0).powf(-options.volume_skew);
        let total_weight = endpoints.iter().map(get_weight).sum::<f64>();
        let mut sessions = Vec::new();
        for endpoint in endpoints {
            let Endpoint { uri, is_read_only, .. } = endpoint;
            let is_single =
                uri.is_guest() || !(*is_read_only || uri.has_shared_group(options.reconnect));
            let session_count = if is_single { 1 } else { connection_count };
            let share = get_weight(endpoint) / total_weight / session_count as f64;
            let seconds = rate.map_or(0.0, |rate| 1.0 / (share * rate));
            for _ in 0..session_count {
                sessions.push(Session {
                    endpoint: endpoint.clone(),
                    depth: depth * connection_count / session_count,
                    interval: Duration::try_from_secs_f64(seconds.min(3600.0))?,
                    next_start: Instant::now(),
                    next_block: 0,
                    is_closed: false,
                });
            }
        }
        let uris = sessions.iter().map(|session| session.endpoint.uri.clone());
        Ok(Self {
            options,
            client: Client::new(uris, options.reconnect)?,
            first_client_id: NEXT_CLIENT_ID.fetch_add(sessions.len() as u32, Ordering::Relaxed),
            sessions,
            random: SmallRng::from_os_rng(),
            block_ranks: Zipf::new(recorder.options.block_count as f64, options.block_skew)?,
            phase: Phase::new(recorder.volume_count),
            recorder,
        })
    }

    fn run(mut self, commands: &Receiver<Command>) -> io::Result<PhaseStatistics> {
        let timeout = loop {
            match commands.try_recv() {
                Ok(Command::Report { ends_phase, reply }) => {
                    reply.send(self.get_statistics()).map_err(io::Error::other)?;
                    if ends_phase {
                        self.phase = Phase::new(self.recorder.volume_count);
                    }
                }
                Ok(Command::Stop { timeout }) => break timeout,
                Err(TryRecvError::Disconnected) => break Duration::ZERO,
                Err(TryRecvError::Empty) => {}
            }
            let deadline = self.submit_due_requests();
            self.poll(deadline)?;
        };
        let deadline = Instant::now() + timeout;
        while self.list_pending().next().is_some() && Instant::now() < deadline {
            self.poll(deadline)?;
        }
        for (index, (request, _)) in self.list_pending() {
            self.recorder.record(self.first_client_id + index as u32, request, None);
        }
        Ok(self.get_statistics())
    }

    fn list_pending(&self) -> impl Iterator<Item = (usize, &Tag)> {
        (0..self.sessions.len())
            .flat_map(|index| self.client.list_pending(index).map(move |tag| (index, tag)))
    }

    /// Returns when the next request is due.
    fn submit_due_requests(&mut self) -> Instant {
        let now = Instant::now();
        let mut deadline = now + COMMAND_INTERVAL;
        for index in 0..self.sessions.len() {
            for _ in self.client.list_pending(index).count()..self.sessions[index].depth {
                let session = &mut self.sessions[index];
                if session.is_closed {
                    break;
                }
                if session.next_start > now {
                    deadline = deadline.min(session.next_start);
                    break;
                }
                // A session that has fallen behind does not make up for more than a moment.
                session.next_start = session.next_start.max(now - COMMAND_INTERVAL)
                    + session.interval.mul_f64(self.random.sample(Exp1));
                let request = self.generate_request(index);
                self.recorder.submit(&mut self.client, index, request, (request, request.start));
            }
        }
        deadline
    }

    fn generate_request(&mut self, index: usize) -> Request {
        let Endpoint { volume, is_read_only, .. } = self.sessions[index].endpoint;
        let total_blocks = self.recorder.options.block_count;
        let first_block = match self.options.is_sequential {
            true => self.sessions[index].next_block,
            false => (self.random.sample(self.block_ranks) as u64).clamp(1, total_blocks) - 1,
        };
        let max_blocks = self.options.max_request_blocks.min(total_blocks - first_block);
        let min_blocks = if self.options.is_sequential { max_blocks } else { 1 };
        self.sessions[index].next_block = (first_block + max_blocks) % total_blocks;
        let is_read = is_read_only || self.random.random_range(0..100) < self.options.read_percent;
        Request {
            volume,
            first_block,
            block_count: self.random.random_range(min_blocks..=max_blocks),
            value: (!is_read).then(|| self.recorder.allocate_value()),
            start: Instant::now(),
        }
    }

    fn poll(&mut self, deadline: Instant) -> io::Result<()> {
        let will_reconnect = self.options.reconnect != Reconnect::Never;
        let mut retries = Vec::new();
        self.client.poll(deadline, |index, event| match event {
            Event::Connected { .. } => {}
            Event::Disconnected { .. } => {
                self.phase.disconnection_count += 1;
                self.sessions[index].is_closed = !will_reconnect;
            }
            Event::Completed { tag, result } => {
                self.recorder.record(self.first_client_id + index as u32, &tag.0, result.ok());
                match result {
                    Err(RequestError::Disconnected) if will_reconnect => retries.push((index, tag)),
                    _ => self.phase.record(&tag, result.err()),
                }
                if let Err(RequestError::Server(_)) = result {
                    self.sessions[index].next_start = Instant::now() + ERROR_DELAY;
                }
            }
        })?;
        for (index, (request, first_start)) in retries {
            // Both copies of a resent write may take effect, so each has a value of its own.
            let value = request.value.map(|_| self.recorder.allocate_value());
            let request = Request { value, start: Instant::now(), ..request };
            self.recorder.submit(&mut self.client, index, request, (request, first_start));
        }
        Ok(())
    }

    fn get_statistics(&self) -> PhaseStatistics {
        let mut volumes = self.phase.volumes.clone();
        for (_, &(request, first_start)) in self.list_pending() {
            let volume = &mut volumes[request.volume];
            volume.longest_stall = volume.longest_stall.max(first_start.elapsed());
            let oldest = volume.oldest_request_time.get_or_insert(first_start);
            *oldest = first_start.min(*oldest);
        }
        let used: BTreeSet<usize> =
            self.sessions.iter().map(|session| session.endpoint.volume).collect();
        let volumes: Vec<_> = used.into_iter().map(|index| volumes[index]).collect();
        PhaseStatistics {
            duration: self.phase.start.elapsed(),
            read_count: volumes.iter().map(|volume| volume.read_count).sum(),
            write_count: volumes.iter().map(|volume| volume.write_count).sum(),
            errors: self.phase.errors.clone(),
            disconnection_count: self.phase.disconnection_count,
            latency: self.phase.latency.get_percentiles(),
            longest_stall: volumes
                .iter()
                .map(|volume| volume.longest_stall)
                .max()
                .unwrap_or_default(),
            volumes,
        }
    }
}
