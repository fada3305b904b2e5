//! Threads that run blocking requests. They start on demand and exit when idle.

use std::{
    collections::VecDeque,
    os::fd::OwnedFd,
    sync::{Arc, Condvar, Mutex, PoisonError},
    thread,
    time::Duration,
};

use bytes::Bytes;
use rustix::io::Errno;

use super::{
    convert_error,
    files::{Files, lock},
    write_batch::{BatchWriter, MAX_BATCH_WRITE_COUNT},
};
use crate::{DiskResult, Request, Response};

/// Exceeds the sweep's queue depth, so that a slow sweep leaves threads for the WAL and for reads.
const MAX_THREAD_COUNT: usize = 128;
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const STACK_BYTES: usize = 128 << 10;

enum Task {
    Request(usize, Request),
    /// See [`BatchWriter`].
    Writes(Vec<(usize, Request)>),
}

#[derive(Default)]
struct Queue {
    tasks: VecDeque<Task>,
    thread_count: usize,
    idle_thread_count: usize,
    is_closed: bool,
}

struct Shared {
    files: Arc<Files>,
    event_fd: Arc<OwnedFd>,
    queue: Mutex<Queue>,
    queue_changed: Condvar,
    completions: Mutex<Vec<(usize, DiskResult)>>,
}

impl Shared {
    fn run_worker(self: Arc<Self>) {
        let mut writer = None;
        while let Some(task) = self.wait_for_task() {
            match task {
                Task::Request(tag, request) => {
                    self.push_completions([(tag, self.files.execute(request))]);
                }
                Task::Writes(writes) => {
                    writer = writer.or_else(|| BatchWriter::new().ok());
                    self.run_writes(writer.as_mut(), writes);
                }
            }
        }
    }

    /// A write that was not submitted, was short or lacked space is repeated by itself.
    fn run_writes(
        self: &Arc<Self>,
        writer: Option<&mut BatchWriter>,
        writes: Vec<(usize, Request)>,
    ) {
        let results = writer.map(|writer| writer.write_all(&self.files, &writes));
        let (mut results, mut completions) = (results.into_iter().flatten(), Vec::new());
        for (tag, request) in writes {
            match (results.next().flatten(), &request) {
                (Some(Ok(length)), Request::Write { buffers, .. })
                    if length == buffers.iter().map(Bytes::len).sum::<usize>() =>
                {
                    completions.push((tag, Ok(Response::Done)));
                }
                (Some(Err(error)), Request::Write { file, .. })
                    if ![Errno::AGAIN, Errno::INTR, Errno::NOSPC].contains(&error) =>
                {
                    completions.push((tag, Err(convert_error(file, error.into()))));
                }
                _ => self.push_task(Task::Request(tag, request)),
            }
        }
        self.push_completions(completions);
    }

    fn push_completions(&self, results: impl IntoIterator<Item = (usize, DiskResult)>) {
        let mut completions = lock(&self.completions);
        let is_first = completions.is_empty();
        completions.extend(results);
        drop(completions);
        if is_first {
            _ = rustix::io::write(&self.event_fd, &1u64.to_ne_bytes());
        }
    }

    fn push_task(self: &Arc<Self>, task: Task) {
        let mut queue = lock(&self.queue);
        if matches!(task, Task::Request(_, Request::Write { is_durable: true, .. })) {
            // Every guest write waits for these.
            queue.tasks.push_front(task);
        } else {
            queue.tasks.push_back(task);
        }
        if queue.tasks.len() > queue.idle_thread_count && queue.thread_count < MAX_THREAD_COUNT {
            let shared = self.clone();
            let builder = thread::Builder::new().name("qvol-disk".into()).stack_size(STACK_BYTES);
            match builder.spawn(move || shared.run_worker()) {
                Ok(_) => queue.thread_count += 1,
                // The task waits for another thread, or for the next attempt to start one.
                Err(error) => tracing::warn!(%error, "cannot start a disk worker thread"),
            }
        }
        drop(queue);
        self.queue_changed.notify_one();
    }

    /// Returns `None` if the thread has to exit.
    fn wait_for_task(&self) -> Option<Task> {
        let mut queue = lock(&self.queue);
        queue.idle_thread_count += 1;
        let is_idle = |queue: &mut Queue| queue.tasks.is_empty() && !queue.is_closed;
        (queue, _) = (self.queue_changed.wait_timeout_while(queue, IDLE_TIMEOUT, is_idle))
            .unwrap_or_else(PoisonError::into_inner);
        queue.idle_thread_count -= 1;
        let task = queue.tasks.pop_front();
        queue.thread_count -= usize::from(task.is_none());
        task
    }
}

/// The threads hold the directory's lock until their last request has finished.
pub struct Workers(Arc<Shared>);

impl Workers {
    pub fn new(files: Arc<Files>, event_fd: Arc<OwnedFd>) -> Self {
        Self(Arc::new(Shared {
            files,
            event_fd,
            queue: Mutex::default(),
            queue_changed: Condvar::new(),
            completions: Mutex::default(),
        }))
    }

    pub fn start(&self, tag: usize, request: Request) {
        self.0.push_task(Task::Request(tag, request));
    }

    /// Starts writes that are not durable, in batches.
    pub fn start_writes(&self, mut writes: Vec<(usize, Request)>) {
        while !writes.is_empty() {
            let batch = writes.drain(..writes.len().min(MAX_BATCH_WRITE_COUNT)).collect();
            self.0.push_task(Task::Writes(batch));
        }
    }

    pub fn collect_completions(&self, completions: &mut VecDeque<(usize, DiskResult)>) {
        completions.extend(lock(&self.0.completions).drain(..));
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        let mut queue = lock(&self.0.queue);
        queue.tasks.clear();
        queue.is_closed = true;
        self.0.queue_changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, ReplicaId};
    use rustix::event::{EventfdFlags, eventfd};

    use super::*;
    use crate::{Buffer, FileId, Side, file_disk::directory::Directory};

    #[test]
    fn batches_write_into_holes_and_past_the_end_of_open_and_missing_files() {
        // Not in `/tmp`, which may be a tmpfs without direct I/O.
        let directory = tempfile::tempdir_in("/var/tmp").unwrap();
        let files = Arc::new(Files::new(Directory::open(directory.path(), true).unwrap(), None));
        let event_fd = Arc::new(eventfd(0, EventfdFlags::CLOEXEC).unwrap());
        let workers = Workers::new(files.clone(), event_fd.clone());
        let locate = |index: usize| {
            let side = if index % 10 == 9 { Side::B } else { Side::A };
            (FileId::Blocks(ReplicaId(1), side), index as u64 * 3 * BLOCK_BYTES)
        };
        let build_write = |index: usize| {
            let buffers = [index as u8, !index as u8].map(|byte| {
                let mut buffer = Buffer::new(BLOCK_SIZE);
                buffer.fill(byte);
                buffer.freeze()
            });
            let (file, offset) = locate(index);
            Request::Write { file, offset, buffers: buffers.into(), is_durable: false }
        };
        files.execute(build_write(100)).unwrap();

        workers.start_writes((0..200).map(|index| (index, build_write(index))).collect());
        let mut completions = VecDeque::new();
        while completions.len() < 200 {
            rustix::io::read(&event_fd, &mut [0; size_of::<u64>()]).unwrap();
            workers.collect_completions(&mut completions);
        }
        completions.make_contiguous().sort_by_key(|(tag, _)| *tag);
        for (index, (tag, result)) in completions.into_iter().enumerate() {
            assert!(tag == index && result.is_ok(), "write {index}: tag {tag}, {result:?}");
            let ((file, offset), buffer) = (locate(index), Buffer::new(3 * BLOCK_SIZE));
            let Ok(Response::Data(data)) = files.execute(Request::Read { file, offset, buffer })
            else {
                panic!("write {index} cannot be read");
            };
            assert!(data[..] == [index as u8, !index as u8, 0].map(|b| [b; BLOCK_SIZE]).concat());
        }
    }
}
