//! Guests that each keep a fixed number of equal requests in flight on a volume of their own.

use std::{ops::Range, time::Duration};

use qvol_sim::{Request, SECTOR_SIZE, VolumeIndex};

use crate::cluster::*;

#[derive(Clone, Copy, Debug)]
pub struct Load {
    pub access: Access,
    pub request_bytes: u64,
    /// From the start of one request to that of the next. `None` draws each offset at random.
    pub stride_bytes: Option<u64>,
    pub queue_depth: usize,
    /// The least time between two submissions.
    pub interval: Duration,
}

impl Load {
    pub const fn sequential(access: Access, request_bytes: u64, queue_depth: usize) -> Self {
        let stride_bytes = Some(request_bytes);
        Self { access, request_bytes, stride_bytes, queue_depth, interval: Duration::ZERO }
    }

    pub const fn random(access: Access, request_bytes: u64, queue_depth: usize) -> Self {
        Self { stride_bytes: None, ..Self::sequential(access, request_bytes, queue_depth) }
    }
}

pub struct Guest {
    pub volume: VolumeIndex,
    pub client: ClientIndex,
    pub load: Option<Load>,
    next_offset: u64,
    due_at: Duration,
    rng: fastrand::Rng,
}

impl Guest {
    /// Creates a volume on A, B and C for each of `nodes`, with its writer and its controller there.
    pub fn start_all(cluster: &mut Cluster, size_bytes: u64, nodes: &[NodeIndex]) -> Vec<Self> {
        let volumes = cluster.create_volumes(size_bytes, &vec![vec![A, B, C]; nodes.len()]);
        let start_guest = |(&node, &volume): (&NodeIndex, &VolumeIndex)| {
            let client = cluster.add_client(node, volume);
            cluster.write(client, X);
            let rng = fastrand::Rng::with_seed(volume as u64);
            Self { volume, client, load: None, next_offset: 0, due_at: Duration::ZERO, rng }
        };
        let guests = Vec::from_iter(nodes.iter().zip(&volumes).map(start_guest));
        for (node, volume) in nodes.iter().zip(volumes) {
            cluster.run_until(TIMEOUT, |world| world.get_controller(volume) == *node);
        }
        cluster.run_for(from_millis(500));
        guests
    }

    /// Returns when the next request is due, if the queue has room for one.
    fn find_due_time(&self, world: &World) -> Option<Duration> {
        let load = self.load.as_ref()?;
        (world.get_pending_count(self.client) < load.queue_depth).then_some(self.due_at)
    }

    fn submit_due_requests(&mut self, world: &mut World) {
        let Some(load) = self.load else { return };
        let size_bytes = world.get_volume(self.volume).size_bytes;
        while self.find_due_time(world).is_some_and(|due_at| due_at <= world.get_time()) {
            let offset = match load.stride_bytes {
                Some(_) => self.next_offset % size_bytes,
                None => self.rng.u64(..size_bytes / load.request_bytes) * load.request_bytes,
            };
            self.next_offset += load.stride_bytes.unwrap_or(0);
            self.due_at = world.get_time() + load.interval;
            let end = size_bytes.min(offset + load.request_bytes);
            world.submit(self.client, load.access, offset / SECTOR_SIZE..end / SECTOR_SIZE);
        }
    }

    /// Writes every block of the volume.
    pub fn fill_volume(&self, cluster: &mut Cluster) {
        let (size_bytes, sector_count) = (cluster.get_volume(self.volume).size_bytes, 2048);
        for start in (0..size_bytes / SECTOR_SIZE).step_by(sector_count as usize) {
            let request = cluster.submit(self.client, Access::Fill, start..start + sector_count);
            cluster.finish_write(request);
        }
    }

    /// Returns the requests that were pending at some time in `period`.
    fn list_requests<'a>(
        &self,
        world: &'a World,
        period: &Range<Duration>,
    ) -> impl Iterator<Item = &'a Request> {
        let (client, Range { start, end }) = (self.client, period.clone());
        world.list_requests().iter().filter(move |request| {
            request.client == client
                && request.submitted_at < end
                && request.finished_at.is_none_or(|finished_at| finished_at >= start)
        })
    }

    /// Returns how long each request of `period` took, or has waited so far.
    pub fn list_latencies(&self, world: &World, period: &Range<Duration>) -> Vec<Duration> {
        let get_latency = |request: &Request| {
            request.finished_at.unwrap_or(world.get_time()) - request.submitted_at
        };
        self.list_requests(world, period).map(get_latency).collect()
    }

    /// Returns the MiB a second of the requests that finished in `period`.
    pub fn measure_rate(&self, world: &World, period: &Range<Duration>) -> f64 {
        let sector_count: u64 = (self.list_requests(world, period))
            .filter(|request| request.finished_at.is_some_and(|at| period.contains(&at)))
            .map(|request| request.sectors.end - request.sectors.start)
            .sum();
        (sector_count * SECTOR_SIZE) as f64
            / f64::from(1 << 20)
            / (period.end - period.start).as_secs_f64()
    }
}

/// Runs the loads of `guests` for `duration`, and returns that period.
pub fn run_guests(world: &mut World, guests: &mut [Guest], duration: Duration) -> Range<Duration> {
    let period = world.get_time()..world.get_time() + duration;
    while world.get_time() < period.end {
        guests.iter_mut().for_each(|guest| guest.submit_due_requests(world));
        let find_due_time =
            |world: &World| guests.iter().filter_map(|guest| guest.find_due_time(world)).min();
        let due_time = find_due_time(world);
        let timeout = due_time.unwrap_or(period.end).min(period.end) - world.get_time();
        world.try_run_until(timeout, |world| find_due_time(world) != due_time);
    }
    period
}
