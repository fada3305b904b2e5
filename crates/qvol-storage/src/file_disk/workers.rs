//! Threads that run blocking requests. They start on demand and exit when idle.

use std::{
    collections::VecDeque,
    os::fd::OwnedFd,
    sync::{Arc, Condvar, Mutex, PoisonError},
    thread,
    time::Duration,
};

use super::{lock, medium::Medium};
use crate::{DiskResult, Request};

/// Exceeds the write-back's queue depth, so that a slow write-back leaves threads for the WAL and for reads.
const MAX_THREAD_COUNT: usize = 128;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const STACK_BYTES: usize = 128 << 10;

#[derive(Default)]
struct Queue {
    requests: VecDeque<(usize, Request)>,
    thread_count: usize,
    idle_thread_count: usize,
    is_closed: bool,
}

struct Shared {
    files: Arc<dyn Medium>,
    event_fd: Arc<OwnedFd>,
    queue: Mutex<Queue>,
    queue_changed: Condvar,
    completions: Mutex<Vec<(usize, DiskResult)>>,
}

impl Shared {
    fn run_worker(&self) {
        while let Some((tag, request)) = self.wait_for_request() {
            let result = self.files.execute(request);
            let mut completions = lock(&self.completions);
            completions.push((tag, result));
            let is_first = completions.len() == 1;
            drop(completions);
            if is_first {
                _ = rustix::io::write(&self.event_fd, &1u64.to_ne_bytes());
            }
        }
    }

    /// Returns `None` if the thread has to exit.
    fn wait_for_request(&self) -> Option<(usize, Request)> {
        let mut queue = lock(&self.queue);
        queue.idle_thread_count += 1;
        let is_idle = |queue: &mut Queue| queue.requests.is_empty() && !queue.is_closed;
        (queue, _) = (self.queue_changed.wait_timeout_while(queue, IDLE_TIMEOUT, is_idle))
            .unwrap_or_else(PoisonError::into_inner);
        queue.idle_thread_count -= 1;
        let request = queue.requests.pop_front();
        queue.thread_count -= usize::from(request.is_none());
        request
    }
}

/// The threads hold the directory's lock until their last request has finished.
pub struct Workers(Arc<Shared>);

impl Workers {
    pub fn new(files: Arc<dyn Medium>, event_fd: Arc<OwnedFd>) -> Self {
        Self(Arc::new(Shared {
            files,
            event_fd,
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
            completions: Mutex::default(),
        }))
    }

    pub fn start(&self, tag: usize, request: Request) {
        let mut queue = lock(&self.0.queue);
        if matches!(request, Request::Write { is_durable: true, .. }) {
            // Every guest write waits for these.
            queue.requests.push_front((tag, request));
        } else {
            queue.requests.push_back((tag, request));
        }
        if queue.requests.len() > queue.idle_thread_count && queue.thread_count < MAX_THREAD_COUNT {
            let shared = self.0.clone();
            let builder = thread::Builder::new().name("qvol-disk".into()).stack_size(STACK_BYTES);
            match builder.spawn(move || shared.run_worker()) {
                Ok(_) => queue.thread_count += 1,
                // The request waits for another thread, or for the next attempt to start one.
                Err(error) => tracing::warn!(%error, "cannot start a disk worker thread"),
            }
        }
        drop(queue);
        self.0.queue_changed.notify_one();
    }

    pub fn collect_completions(&self, completions: &mut VecDeque<(usize, DiskResult)>) {
        completions.extend(lock(&self.0.completions).drain(..));
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        let mut queue = lock(&self.0.queue);
        queue.requests.clear();
        queue.is_closed = true;
        self.0.queue_changed.notify_all();
    }
}
