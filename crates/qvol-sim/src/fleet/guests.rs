//! The guests: one for each volume, with their writes and what they observe.

use std::{collections::BTreeMap, sync::LazyLock, time::Duration};

use bytes::Bytes;
use hdrhistogram::Histogram;
use qvol_core::*;

use super::cluster::{Fleet, HostIndex, Task};
use crate::input::Input;

pub(super) const VOLUME_BYTES: u64 = 201 * GB;
pub(super) const GB: u64 = 1_000_000_000;
/// Bulk writes stay below this block. A guest's write number `n` goes `n` blocks above it.
pub(super) const FIRST_GUEST_BLOCK: u64 = 200 * GB / BLOCK_BYTES;
/// QEMU's limit.
const MAX_REQUEST_COUNT: usize = 16;

/// Every write's data is a slice of this, so the disks store no copy.
static RANDOM_BYTES: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut bytes = vec![0; 1 << 18];
    fastrand::Rng::with_seed(0).fill(&mut bytes);
    bytes
});

pub(super) fn get_write_data(volume: usize, number: usize) -> Bytes {
    let start = (volume * 7919 + number) % (RANDOM_BYTES.len() - BLOCK_SIZE);
    Bytes::from_static(&RANDOM_BYTES[start..start + BLOCK_SIZE])
}

#[derive(Clone, Copy)]
enum Request {
    Write(usize),
    /// Of an acknowledged write.
    Read(usize),
    Fill(u64),
}

#[derive(Default)]
pub(super) struct Guest {
    /// The hosts that the volume was created on.
    pub replica_hosts: Vec<HostIndex>,
    /// By write number.
    pub acknowledged: Vec<bool>,
    /// The longest acknowledged bulk write. Each starts at block 0.
    pub filled_bytes: u64,
    /// When a write was first acknowledged after the guest booted, or after this was cleared.
    pub writable_at: Option<Duration>,
    /// Whether [`Fleet::latencies`] leaves this guest out.
    pub is_unobserved: bool,
    is_open: bool,
    /// By cookie, with their start times.
    requests: BTreeMap<u64, (Request, Duration)>,
    last_cookie: u64,
}

impl Guest {
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }
}

pub(super) struct Latencies(Histogram<u64>);

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(3).expect("three digits are a valid precision"))
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows");
    }

    pub fn get_count(&self) -> u64 {
        self.0.len()
    }

    pub fn get_milliseconds(&self, quantile: f64) -> f64 {
        assert!(!self.0.is_empty(), "no latency was recorded");
        self.0.value_at_quantile(quantile) as f64 / 1000.0
    }
}

impl Fleet {
    pub fn get_guest_host(&self, volume: usize) -> HostIndex {
        volume % self.hosts.len()
    }

    fn list_guests(&self, host: HostIndex) -> impl Iterator<Item = usize> + use<> {
        (host..self.guests.len()).step_by(self.hosts.len())
    }

    pub fn get_boot_id(&self, host: HostIndex) -> String {
        format!("{host}-{}", self.hosts[host].boot_count)
    }

    pub fn boot_guests(&mut self, host: HostIndex) {
        for volume in self.list_guests(host) {
            let boot_id = self.get_boot_id(host);
            let process =
                ProcessId { boot_id, pidfs_inode: Some(volume as u64), ..Default::default() };
            let client = ClientId { name: ClientName::Plain, peer: Peer::Process(process) };
            let input = Input::Open(
                ConnectionId(volume as u64),
                format!("volume{volume}").as_str().into(),
                client,
                None,
            );
            self.schedule_input(self.get_time(), host, input);
        }
    }

    pub fn stop_guests(&mut self, host: HostIndex) {
        for volume in self.list_guests(host) {
            let guest = &mut self.guests[volume];
            (guest.is_open, guest.writable_at) = (false, None);
            guest.requests.clear();
        }
    }

    /// A guest boots with a read and a write.
    pub fn handle_opened(&mut self, connection: ConnectionId, result: Result<u64, OpenError>) {
        let volume = connection.0 as usize;
        assert_eq!(result, Ok(VOLUME_BYTES), "opening volume{volume}");
        self.guests[volume].is_open = true;
        self.read_last_write(volume);
        self.write_block(volume);
    }

    pub fn start_load(&mut self) {
        self.is_loaded = true;
        (0..self.hosts.len()).for_each(|host| self.schedule_write(host));
    }

    /// Arrivals are a Poisson process that does not wait for replies.
    fn schedule_write(&mut self, host: HostIndex) {
        let seconds = -(1.0 - self.rng.f64()).ln() / f64::from(self.options.write_rate);
        self.queue.schedule(self.get_time() + Duration::from_secs_f64(seconds), Task::Write(host));
    }

    /// A host's busiest guest gets a quarter of its writes, and the least busy a thirtieth.
    pub fn generate_write(&mut self, host: HostIndex) {
        if !self.is_loaded {
            return;
        }
        self.schedule_write(host);
        let rank = (self.rng.f64().powi(2) * super::VOLUMES_PER_HOST as f64) as usize;
        let volume = host + rank * self.hosts.len();
        if self.guests[volume].requests.len() < MAX_REQUEST_COUNT {
            self.write_block(volume);
        }
    }

    pub fn write_block(&mut self, volume: usize) {
        let guest = &mut self.guests[volume];
        if guest.is_open {
            guest.acknowledged.push(false);
            let number = guest.acknowledged.len() - 1;
            self.submit_request(volume, Request::Write(number));
        }
    }

    pub fn read_last_write(&mut self, volume: usize) {
        if let Some(number) = self.guests[volume].acknowledged.iter().rposition(|is_set| *is_set) {
            self.submit_request(volume, Request::Read(number));
        }
    }

    /// Overwrites the first `bytes` of the volume. See [`super::disk`].
    pub fn fill_volume(&mut self, volume: usize, bytes: u64) {
        self.submit_request(volume, Request::Fill(bytes / BLOCK_BYTES * BLOCK_BYTES));
    }

    fn submit_request(&mut self, volume: usize, request: Request) {
        let now = self.get_time();
        let guest = &mut self.guests[volume];
        if !guest.is_open {
            return;
        }
        guest.last_cookie += 1;
        guest.requests.insert(guest.last_cookie, (request, now));
        let get_offset = |number| (FIRST_GUEST_BLOCK + number as u64) * BLOCK_BYTES;
        let request = match request {
            Request::Write(number) => IoRequest::Write {
                offset: get_offset(number),
                data: get_write_data(volume, number),
            },
            Request::Read(number) => {
                IoRequest::Read { offset: get_offset(number), length: BLOCK_BYTES }
            }
            Request::Fill(length) => IoRequest::Zero { offset: 0, length },
        };
        let input = Input::Request(ConnectionId(volume as u64), guest.last_cookie, request);
        self.schedule_input(now, self.get_guest_host(volume), input);
    }

    pub fn handle_completed(
        &mut self,
        now: Duration,
        connection: ConnectionId,
        cookie: u64,
        result: Result<IoReply, IoError>,
    ) {
        let volume = connection.0 as usize;
        let guest = &mut self.guests[volume];
        let (request, started_at) = guest.requests.remove(&cookie).expect("one reply a request");
        let expected = match request {
            Request::Write(number) => {
                guest.acknowledged[number] = true;
                // What a guest submits before its volume is writable counts as time to writable.
                if started_at >= *guest.writable_at.get_or_insert(now) && !guest.is_unobserved {
                    self.latencies.record(now - started_at);
                }
                IoReply::Written
            }
            Request::Read(number) => {
                IoReply::Data(vec![Segment::Data(get_write_data(volume, number))])
            }
            Request::Fill(length) => {
                guest.filled_bytes = guest.filled_bytes.max(length);
                IoReply::Written
            }
        };
        assert!(result == Ok(expected), "volume{volume} returned a wrong result: {result:.200?}");
    }
}
