//! Threads that read, encrypt and write for an event loop while it is saturated.
//!
//! A task owns what it works on, and returns it. So all state and every decision stay with the loop, and
//! an unsaturated loop runs the same code itself, without a wake-up. A wake-up costs about as much as a
//! task, so a general pool, which wakes a thread for each, does worse. See `journal/io-threads.md`.

use std::{
    collections::VecDeque,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc, Condvar, Mutex, MutexGuard, PoisonError,
        mpsc::{self, Receiver, TryRecvError},
    },
    thread,
    time::Duration,
};

/// Another thread is woken while more than this waits for each one that is awake.
const BACKLOG_BYTES_PER_THREAD: usize = 192 << 10;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

struct Job {
    bytes: usize,
    run: Box<dyn FnOnce() + Send>,
}

/// The threads of a process. They start on demand, and exit when idle.
pub struct Pool {
    max_thread_count: usize,
    queue: Mutex<Queue>,
    has_wakeup: Condvar,
}

#[derive(Default)]
struct Queue {
    /// At most one for each connection, and the wake-ups that came with those.
    jobs: VecDeque<Job>,
    queued_bytes: usize,
    /// Includes the threads that have been woken and do not run yet. Is not 0 while a job waits.
    awake_count: usize,
    sleeping_count: usize,
    /// Those that no thread has taken yet.
    wakeup_count: usize,
}

impl Pool {
    pub fn new(max_thread_count: usize) -> Self {
        Self { max_thread_count, queue: Mutex::default(), has_wakeup: Condvar::new() }
    }

    /// Wakes or starts one thread, if the backlog needs it. That thread does the same in turn.
    fn add_thread_if_needed(self: &Arc<Self>, mut queue: MutexGuard<'_, Queue>) {
        if queue.jobs.is_empty()
            || queue.queued_bytes < queue.awake_count * BACKLOG_BYTES_PER_THREAD
            || queue.awake_count >= self.max_thread_count
        {
            return;
        }
        queue.awake_count += 1;
        if queue.sleeping_count > 0 {
            queue.sleeping_count -= 1;
            queue.wakeup_count += 1;
            drop(queue);
            return self.has_wakeup.notify_one();
        }
        drop(queue);
        let pool = self.clone();
        let run_thread = move || {
            // A connection would wait for its task for ever.
            if catch_unwind(AssertUnwindSafe(|| pool.run_thread())).is_err() {
                std::process::exit(101);
            }
        };
        if thread::Builder::new().name("io".into()).spawn(run_thread).is_err() {
            drop(self.run_jobs(|queue| drop(queue)));
        }
    }

    /// Runs jobs until none is left, and then stops counting this thread as awake.
    fn run_jobs(&self, release_queue: impl Fn(MutexGuard<'_, Queue>)) -> MutexGuard<'_, Queue> {
        loop {
            let mut queue = self.lock_queue();
            let Some(job) = queue.jobs.pop_front() else {
                queue.awake_count -= 1;
                return queue;
            };
            queue.queued_bytes -= job.bytes;
            release_queue(queue);
            (job.run)();
        }
    }

    fn run_thread(self: &Arc<Self>) {
        loop {
            let mut queue = self.run_jobs(|queue| self.add_thread_if_needed(queue));
            queue.sleeping_count += 1;
            (queue, _) = (self.has_wakeup)
                .wait_timeout_while(queue, IDLE_TIMEOUT, |queue| queue.wakeup_count == 0)
                .unwrap_or_else(PoisonError::into_inner);
            if queue.wakeup_count == 0 {
                queue.sleeping_count -= 1;
                return;
            }
            queue.wakeup_count -= 1;
        }
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One loop's use of the process's threads.
pub struct IoThreads {
    pool: Arc<Pool>,
    wake_loop: Arc<dyn Fn() + Send + Sync>,
    is_enabled: bool,
    unsubmitted: Vec<Job>,
}

impl IoThreads {
    pub fn new(pool: Arc<Pool>, wake_loop: impl Fn() + Send + Sync + 'static) -> Self {
        Self { pool, wake_loop: Arc::new(wake_loop), is_enabled: false, unsubmitted: Vec::new() }
    }

    pub fn set_saturated(&mut self, is_saturated: bool) {
        self.is_enabled = is_saturated && self.pool.max_thread_count > 0;
    }

    /// Returns `None` if the loop should do its work itself.
    pub fn get_if_enabled(&mut self) -> Option<&mut Self> {
        self.is_enabled.then_some(self)
    }

    /// `work` handles about `bytes`, and must not block. It starts after [`Self::submit_tasks`], and the
    /// loop runs an iteration after it.
    pub fn add_task<T: Send + 'static>(
        &mut self,
        bytes: usize,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Task<T> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let wake_loop = self.wake_loop.clone();
        let run = Box::new(move || {
            if sender.send(work()).is_ok() {
                wake_loop();
            }
        });
        self.unsubmitted.push(Job { bytes, run });
        Task(receiver)
    }

    pub fn has_unsubmitted_tasks(&self) -> bool {
        !self.unsubmitted.is_empty()
    }

    /// Costs this thread at most one wake-up. An I/O thread calls `wake_others` before the tasks.
    pub fn submit_tasks(&mut self, wake_others: impl FnOnce() + Send + 'static) {
        let mut queue = self.pool.lock_queue();
        queue.queued_bytes += self.unsubmitted.iter().map(|job| job.bytes).sum::<usize>();
        queue.jobs.push_front(Job { bytes: 0, run: Box::new(wake_others) });
        queue.jobs.extend(self.unsubmitted.drain(..));
        self.pool.add_thread_if_needed(queue);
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

    #[test]
    fn only_a_saturated_loop_with_a_pool_uses_the_threads() {
        for (thread_count, is_saturated, expected) in
            [(1, true, true), (1, false, false), (0, true, false)]
        {
            let mut threads = IoThreads::new(Arc::new(Pool::new(thread_count)), || {});
            threads.set_saturated(is_saturated);
            assert_eq!(threads.get_if_enabled().is_some(), expected);
        }
    }

    #[test]
    fn every_task_runs_within_the_limit_on_threads() {
        let (pool, (sender, wakeups)) = (Arc::new(Pool::new(3)), mpsc::channel());
        let mut threads = IoThreads::new(pool.clone(), move || sender.send(()).unwrap());
        for round in 0..2000 {
            let tasks = Vec::from_iter((0..=round % 7).map(|index| {
                Some(threads.add_task(round % 3 * BACKLOG_BYTES_PER_THREAD, move || index))
            }));
            threads.submit_tasks(|| {});
            tasks.iter().for_each(|_| wakeups.recv_timeout(Duration::from_secs(60)).unwrap());
            for (index, mut task) in tasks.into_iter().enumerate() {
                assert_eq!(Task::take_result(&mut task), Some(index));
            }
            let queue = pool.lock_queue();
            assert!(queue.awake_count + queue.sleeping_count <= 3);
        }
    }
}
