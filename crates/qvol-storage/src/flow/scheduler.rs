//! Decides when each request of an engine reaches the device.

use std::{collections::VecDeque, time::Duration};

use qvol_core::{Priority, REQUEST_COST, Weight, flow::Scheduler};

use super::{
    sync_barrier::SyncBarrier,
    window::{DeviceState, MAX_LATENCY, Window},
};
use crate::{Disk, DiskResult, Request};

/// A guest counts as active for this long after a request, so that its next one finds a short queue.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(1);
/// Guests get this many times the share of background work: of the window, and of the time in which
/// space is freed.
const GUEST_WEIGHT: u32 = 3;
/// Bounds how long a read of the same file waits for a step that frees space.
const IDLE_STEP_BYTES: u64 = 8 << 20;
const PACED_STEP_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum IoClass {
    /// A light guest's commit or read. It starts at once, and the window's classes pause for it.
    Light,
    /// Any other part of a WAL batch. It starts at once, because a light commit may follow it.
    Log,
    /// The reads of other guests. This and the later classes share the window.
    Bulk,
    /// Their staged payloads.
    Staged,
    /// What frees the WAL: the write-back and its checkpoint.
    WriteBack,
    Background,
}

impl From<Priority> for IoClass {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Light => Self::Light,
            Priority::Bulk => Self::Bulk,
            Priority::Background => Self::Background,
        }
    }
}

/// The guests for which the freeing of space pauses.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FreePacing {
    AllGuests,
    Unpaced,
}

/// Permits one request that frees space.
#[derive(Clone, Copy, Debug)]
pub struct FreeStep {
    pub max_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Read,
    Write {
        is_durable: bool,
    },
    Free,
    /// Its duration says nothing about the device's queue, so it takes no part of the window.
    Other,
}

struct Tracked {
    class: IoClass,
    kind: Kind,
    cost: u64,
    start_time: Duration,
    /// No request of the window was in flight at the start, or shortly before.
    is_quiet: bool,
}

impl Tracked {
    fn new(class: IoClass, request: &Request) -> Self {
        let (kind, byte_count) = match request {
            Request::Read { buffer, .. } => (Kind::Read, buffer.len()),
            Request::Write { buffers, is_durable, .. } => {
                let byte_count = buffers.iter().map(|buffer| buffer.len()).sum();
                (Kind::Write { is_durable: *is_durable }, byte_count)
            }
            Request::Punch { .. } | Request::RemoveStep { .. } => (Kind::Free, 0),
            _ => (Kind::Other, 0),
        };
        let cost = REQUEST_COST + byte_count as u64;
        Self { class, kind, cost, start_time: Duration::ZERO, is_quiet: false }
    }

    fn is_transfer(&self) -> bool {
        matches!(self.kind, Kind::Read | Kind::Write { .. })
    }

    fn uses_window(&self) -> bool {
        self.is_transfer() && self.class >= IoClass::Bulk
    }
}

/// Keeps the device's queue short, because the device serves it in no useful order.
///
/// The engine bounds the requests that wait here.
pub struct IoScheduler<D> {
    pub disk: D,
    now: Duration,
    /// By tag, which is an index into a slab.
    requests: Vec<Option<Tracked>>,
    queue: Scheduler<IoClass, (usize, Request)>,
    window: Window,
    sync_barrier: SyncBarrier,
    in_flight_cost: u64,
    /// The start time and tag of each light or log request in flight, oldest first.
    urgent_requests: VecDeque<(Duration, usize)>,
    light_request_count: usize,
    /// A light request has completed since the last submission. The window is then refilled even if
    /// another one runs, so that light requests cannot starve the others.
    has_turn: bool,
    /// Until then, other nodes on the same device may still run their copies of the same bulk work.
    quiet_time: Duration,
    light_end_time: Duration,
    guest_end_time: Duration,
    is_freeing: bool,
    /// The end and the duration of the last request that freed space.
    last_free_step: (Duration, Duration),
}

impl<D: Disk> IoScheduler<D> {
    pub fn new(disk: D) -> Self {
        Self {
            sync_barrier: SyncBarrier::new(disk.has_volatile_cache()),
            disk,
            now: Duration::ZERO,
            requests: Vec::new(),
            queue: Scheduler::default(),
            window: Window::default(),
            in_flight_cost: 0,
            urgent_requests: VecDeque::new(),
            light_request_count: 0,
            has_turn: false,
            quiet_time: Duration::ZERO,
            light_end_time: Duration::ZERO,
            guest_end_time: Duration::ZERO,
            is_freeing: false,
            last_free_step: <_>::default(),
        }
    }

    pub fn get_device_state(&self) -> DeviceState {
        self.window.get_device_state()
    }

    /// Returns the cost of bulk reads and writes at which no further one starts.
    fn get_window(&self) -> u64 {
        self.window.get_size(self.has_light_guest())
    }

    /// Returns the size of a write that a light request may have to wait for, beyond those in flight.
    /// A congested device may be short of operations, so its writes stay large.
    pub fn get_room(&self) -> u64 {
        let room = self.get_window().saturating_sub(self.in_flight_cost);
        let is_healthy = self.get_device_state() == DeviceState::Healthy;
        if self.has_light_guest() && is_healthy { room } else { u64::MAX }
    }

    /// Returns the part of the window that staged payloads may take.
    pub fn get_staging_window(&self) -> u64 {
        self.window.get_staging_size(self.has_light_guest())
    }

    pub fn has_light_guest(&self) -> bool {
        self.now < self.light_end_time
    }

    /// Whether a request of `class` would start at once, or would need to compete with other classes.
    /// Otherwise it gains nothing by being started now.
    pub fn is_ready_for(&self, class: IoClass) -> bool {
        if self.queue.is_empty() {
            self.has_room()
        } else {
            self.queue.get_backlog(class).item_count == 0
        }
    }

    /// Permits a [`Request::Punch`] or [`Request::RemoveStep`], or returns the time at which to ask
    /// again, if no completion comes first. Such a request can hold up the whole device and has no
    /// known cost, so one runs at a time and a pause follows.
    pub fn get_free_step(&self, pacing: FreePacing) -> Result<FreeStep, Option<Duration>> {
        let is_paced = match pacing {
            FreePacing::AllGuests => self.now < self.guest_end_time,
            FreePacing::Unpaced => false,
        };
        let (end_time, duration) = self.last_free_step;
        let resume_time = end_time + (duration * GUEST_WEIGHT).min(ACTIVITY_TIMEOUT);
        if self.is_freeing || self.is_paused() {
            Err(None)
        } else if !is_paced {
            Ok(FreeStep { max_bytes: IDLE_STEP_BYTES })
        } else if self.now < resume_time {
            Err(Some(resume_time))
        } else {
            Ok(FreeStep { max_bytes: PACED_STEP_BYTES })
        }
    }

    /// As [`Disk::start`]. Only reads and writes ever wait.
    pub fn start(&mut self, class: IoClass, tag: usize, request: Request) {
        let tracked = Tracked::new(class, &request);
        if tracked.is_transfer() && class <= IoClass::Staged {
            self.guest_end_time = self.now + ACTIVITY_TIMEOUT;
        }
        let (cost, must_wait) =
            (tracked.cost, tracked.uses_window() && !(self.queue.is_empty() && self.has_room()));
        self.requests.resize_with(self.requests.len().max(tag + 1), || None);
        self.requests[tag] = Some(tracked);
        if must_wait {
            let weight = if class == IoClass::Background { 1 } else { GUEST_WEIGHT };
            let weight = Weight::try_from(weight).expect("the weight is in range");
            self.queue.push(class, weight, cost, (tag, request));
        } else {
            self.dispatch_request(tag, request);
        }
    }

    /// As [`Disk::submit`], for the requests that may start now.
    pub fn submit(&mut self) {
        self.dispatch_queued();
        self.has_turn = false;
        self.disk.submit();
    }

    /// As [`Disk::poll`].
    pub fn poll(&mut self, now: Duration) {
        self.now = now;
        self.disk.poll(now);
        // This shows congestion long before a completion does, by when writers could fill the WAL.
        let oldest = self.urgent_requests.front();
        if oldest.is_some_and(|(start_time, _)| now >= *start_time + MAX_LATENCY) {
            self.window.record_stall();
        }
    }

    /// As [`Disk::wait_for_completion`].
    pub fn wait_for_completion(&mut self) {
        self.dispatch_queued();
        self.disk.wait_for_completion();
    }

    /// As [`Disk::pop_completion`], in the order that [`SyncBarrier`] requires.
    pub fn pop_completion(&mut self) -> Option<(usize, DiskResult)> {
        loop {
            if let Some(completion) = self.sync_barrier.pop_completion() {
                return Some(completion);
            }
            let (tag, result) = self.pop_disk_completion()?;
            if !self.sync_barrier.record_completion(tag, &result) {
                return Some((tag, result));
            }
        }
    }

    fn pop_disk_completion(&mut self) -> Option<(usize, DiskResult)> {
        let (tag, result) = self.disk.pop_completion()?;
        let request = self.requests[tag].take().expect("a completed request was started");
        let latency = self.now.saturating_sub(request.start_time);
        if request.kind == Kind::Free {
            (self.is_freeing, self.last_free_step) = (false, (self.now, latency));
        } else if request.is_transfer() {
            let is_durable = request.kind == Kind::Write { is_durable: true };
            self.window.record_latency(latency, request.cost, is_durable);
            if request.uses_window() {
                self.in_flight_cost -= request.cost;
                self.quiet_time = self.now + MAX_LATENCY;
            } else if let Some(index) = self.urgent_requests.iter().position(|it| it.1 == tag) {
                self.urgent_requests.remove(index);
            }
            if request.class == IoClass::Staged {
                self.window.record_staging_latency(latency, request.cost);
            } else if request.class == IoClass::Light {
                self.light_request_count -= 1;
                self.has_turn = true;
                self.window.record_light_latency(latency, is_durable, request.is_quiet);
            }
        }
        Some((tag, result))
    }

    /// A congested device has a short queue anyway, and a pause would leave it idle for long.
    fn is_paused(&self) -> bool {
        self.light_request_count > 0
            && !self.has_turn
            && self.get_device_state() == DeviceState::Healthy
    }

    fn has_room(&self) -> bool {
        self.in_flight_cost < self.get_window() && !self.is_paused()
    }

    fn dispatch_queued(&mut self) {
        while self.has_room()
            && let Some((_, (tag, request))) = self.queue.pop()
        {
            self.dispatch_request(tag, request);
        }
        if self.in_flight_cost >= self.get_window() {
            self.window.record_full();
        }
    }

    fn dispatch_request(&mut self, tag: usize, request: Request) {
        let tracked = self.requests[tag].as_mut().expect("the request was started");
        tracked.start_time = self.now;
        tracked.is_quiet = self.in_flight_cost == 0 && self.now >= self.quiet_time;
        if tracked.uses_window() {
            self.in_flight_cost += tracked.cost;
        } else if tracked.is_transfer() {
            self.urgent_requests.push_back((self.now, tag));
            if tracked.class == IoClass::Light {
                self.light_request_count += 1;
                self.light_end_time = self.now + ACTIVITY_TIMEOUT;
            }
        }
        self.is_freeing |= tracked.kind == Kind::Free;
        self.sync_barrier.record_start(tag, &request);
        self.disk.start(tag, request);
    }
}
