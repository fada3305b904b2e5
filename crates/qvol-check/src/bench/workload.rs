//! The requests that one volume receives in each stage of a run.

use std::{
    iter::Peekable,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rand_distr::{Exp1, Zipf};

use super::BenchArgs;

/// Prefill and read-back merge adjacent blocks into requests of up to this size.
const SCAN_REQUEST_BYTES: u64 = 1 << 20;
/// A prime, so that multiplying by it scatters the popular blocks without merging any two.
const SCATTER_FACTOR: u128 = 11_400_714_819_323_198_549;

#[derive(Clone, Copy, Debug)]
pub(super) struct Access {
    pub is_write: bool,
    pub first_block: u64,
    pub block_count: u64,
    /// When the request was due.
    pub start: Instant,
}

pub(super) enum Workload {
    Scan { is_write: bool, max_blocks: u64, blocks: Peekable<Box<dyn Iterator<Item = u64> + Send>> },
    Load(Box<LoadGenerator>),
}

impl Workload {
    pub fn new_scan(
        is_write: bool,
        block_size: u64,
        blocks: impl Iterator<Item = u64> + Send + 'static,
    ) -> Self {
        let blocks: Box<dyn Iterator<Item = u64> + Send> = Box::new(blocks);
        let max_blocks = (SCAN_REQUEST_BYTES / block_size).max(1);
        Self::Scan { is_write, max_blocks, blocks: blocks.peekable() }
    }

    /// When the next request is due, or `None` if there is none.
    pub fn get_due_time(&mut self, now: Instant) -> Option<Instant> {
        match self {
            Self::Scan { blocks, .. } => blocks.peek().map(|_| now),
            Self::Load(load) if now >= load.end => None,
            Self::Load(load) => Some(load.next_start.unwrap_or(now)).filter(|due| *due < load.end),
        }
    }

    /// Takes the request that [`Self::get_due_time`] announced for `start`.
    pub fn take_access(&mut self, start: Instant) -> Access {
        match self {
            Self::Scan { is_write, max_blocks, blocks } => {
                let (first_block, mut block_count) = (blocks.next().expect("a block is due"), 1);
                while block_count < *max_blocks
                    && blocks.next_if_eq(&(first_block + block_count)).is_some()
                {
                    block_count += 1;
                }
                Access { is_write: *is_write, first_block, block_count, start }
            }
            Self::Load(load) => load.generate_access(start),
        }
    }
}

pub(super) struct LoadGenerator {
    random: SmallRng,
    block_count: u64,
    /// `None` for sequential access.
    ranks: Option<Zipf<f64>>,
    /// The last block of sequential access, or the most popular one.
    position: u64,
    read_percent: u32,
    /// The mean time between requests, in seconds.
    interval: f64,
    /// At a fixed rate, a volume at its depth limit falls behind this Poisson schedule. The backlog
    /// takes no memory, and its wait counts as latency.
    next_start: Option<Instant>,
    end: Instant,
}

impl LoadGenerator {
    /// `rate` is this volume's share, in requests a second.
    pub fn new(args: &BenchArgs, block_count: u64, rate: Option<f64>, start: Instant) -> Self {
        let mut random = SmallRng::from_os_rng();
        let ranks = Zipf::new(block_count as f64, args.block_skew).expect("the skew is in range");
        let mut generator = Self {
            position: if args.sequential {
                block_count - 1
            } else {
                random.random_range(0..block_count)
            },
            random,
            block_count,
            ranks: (!args.sequential).then_some(ranks),
            read_percent: args.read_percent,
            interval: rate.map_or(0.0, f64::recip),
            next_start: rate.map(|_| start),
            end: start + args.duration,
        };
        generator.advance_schedule();
        generator
    }

    fn advance_schedule(&mut self) {
        if let Some(next_start) = &mut self.next_start {
            let seconds = self.interval * self.random.sample::<f64, _>(Exp1);
            *next_start += Duration::from_secs_f64(seconds.min(1e9));
        }
    }

    fn generate_access(&mut self, start: Instant) -> Access {
        self.advance_schedule();
        let first_block = if let Some(ranks) = self.ranks {
            let rank = self.random.sample(ranks) as u128 - 1;
            ((rank * SCATTER_FACTOR + u128::from(self.position)) % u128::from(self.block_count))
                as u64
        } else {
            self.position = (self.position + 1) % self.block_count;
            self.position
        };
        let is_write = self.random.random_range(0..100) >= self.read_percent;
        Access { is_write, first_block, block_count: 1, start }
    }
}
