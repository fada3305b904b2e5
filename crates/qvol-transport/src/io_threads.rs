//! Threads that encrypt and write for an event loop while it is saturated.
//!
//! A task owns what it works on, and returns it. So all state and every decision stay with the loop, and
//! an unsaturated loop runs the same code itself, without a wake-up. See `journal/io-threads.md`.

use std::{
    sync::{
        Arc, OnceLock,
        mpsc::{self, Receiver, TryRecvError},
    },
    time::{Duration, Instant},
};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The fraction of its time that a loop must be busy for to start using the threads.
const START_UTILIZATION: f64 = 0.7;
/// The threads take about half of the loop's work, so this is less than half of the above.
const STOP_UTILIZATION: f64 = 0.3;

/// The threads of a process. They start when a loop is first saturated.
pub(crate) struct Pool {
    thread_count: usize,
    /// `None` if the threads could not be started.
    threads: OnceLock<Option<ThreadPool>>,
}

impl Pool {
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, threads: OnceLock::new() }
    }

    fn get_threads(&self) -> Option<&ThreadPool> {
        let start_threads = || {
            let builder = ThreadPoolBuilder::new().num_threads(self.thread_count);
            (builder.thread_name(|index| format!("io-{index}")).build())
                .inspect_err(|error| tracing::warn!(%error, "cannot start the I/O threads"))
                .ok()
        };
        // Rayon would take 0 for the number of cores.
        (self.thread_count > 0).then(|| self.threads.get_or_init(start_threads).as_ref())?
    }
}

/// One loop's use of the process's threads.
pub struct IoThreads {
    pool: Arc<Pool>,
    wake_loop: Arc<dyn Fn() + Send + Sync>,
    is_saturated: bool,
    sample_start: Instant,
    busy_time: Duration,
}

impl IoThreads {
    pub(crate) fn new(pool: Arc<Pool>, wake_loop: impl Fn() + Send + Sync + 'static) -> Self {
        Self {
            pool,
            wake_loop: Arc::new(wake_loop),
            is_saturated: false,
            sample_start: Instant::now(),
            busy_time: Duration::ZERO,
        }
    }

    /// The loop worked from `start` to `end`, and neither slept nor polled.
    pub fn record_iteration(&mut self, start: Instant, end: Instant) {
        self.busy_time += end - start;
        let elapsed = end - self.sample_start;
        if elapsed >= SAMPLE_INTERVAL {
            let threshold = if self.is_saturated { STOP_UTILIZATION } else { START_UTILIZATION };
            self.is_saturated = self.busy_time.div_duration_f64(elapsed) >= threshold;
            (self.sample_start, self.busy_time) = (end, Duration::ZERO);
        }
    }

    /// Returns `None` if the loop should do its work itself.
    pub(crate) fn get_spawner(&self) -> Option<Spawner<'_>> {
        let threads = self.is_saturated.then(|| self.pool.get_threads())??;
        Some(Spawner { threads, wake_loop: &self.wake_loop })
    }
}

#[derive(Clone, Copy)]
pub struct Spawner<'a> {
    threads: &'a ThreadPool,
    wake_loop: &'a Arc<dyn Fn() + Send + Sync>,
}

impl Spawner<'_> {
    /// `work` must not block. The loop runs an iteration after it. A panic ends the process.
    pub fn start_task<T: Send + 'static>(
        self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Task<T> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let wake_loop = self.wake_loop.clone();
        self.threads.spawn(move || {
            if sender.send(work()).is_ok() {
                wake_loop();
            }
        });
        Task(receiver)
    }
}

/// Dropping it discards the result, and does not stop the work.
pub struct Task<T>(Receiver<T>);

impl<T> Task<T> {
    /// Empties `task` if it has finished, and returns its result.
    pub fn take_result(task: &mut Option<Self>) -> Option<T> {
        match task.as_ref()?.0.try_recv() {
            Err(TryRecvError::Empty) => None,
            result => task.take().and(result.ok()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a loop for 100 ms at each of `percents`, and returns whether it then uses the threads.
    fn list_decisions<const N: usize>(thread_count: usize, percents: [u32; N]) -> [bool; N] {
        let mut threads = IoThreads::new(Arc::new(Pool::new(thread_count)), || {});
        let (mut now, period) = (threads.sample_start, Duration::from_millis(1));
        percents.map(|percent| {
            for _ in 0..100 {
                threads.record_iteration(now, now + period * percent / 100);
                now += period;
            }
            threads.get_spawner().is_some()
        })
    }

    #[test]
    fn only_a_saturated_loop_uses_the_threads() {
        assert_eq!(list_decisions(1, [50, 90, 50, 10, 50]), [false, true, true, false, false]);
        assert_eq!(list_decisions(0, [90]), [false]);
    }
}
