//! Threads that encrypt and write for an event loop while it is saturated.
//!
//! A task owns what it works on, and returns it. So all state and every decision stay with the loop, and
//! an unsaturated loop runs the same code itself, without a wake-up. See `journal/io-threads.md`.

use std::sync::{
    Arc, OnceLock,
    mpsc::{self, Receiver, TryRecvError},
};

use rayon_core::{ThreadPool, ThreadPoolBuilder};

/// The threads of a process. They start when a loop is first saturated.
pub struct Pool {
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
    pub is_saturated: bool,
}

impl IoThreads {
    pub fn new(pool: Arc<Pool>, wake_loop: impl Fn() + Send + Sync + 'static) -> Self {
        Self { pool, wake_loop: Arc::new(wake_loop), is_saturated: false }
    }

    /// Returns `None` if the loop should do its work itself.
    pub fn get_spawner(&self) -> Option<Spawner<'_>> {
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
