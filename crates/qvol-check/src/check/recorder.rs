//! One history, shared by every load on a set of volumes.

use std::{
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};

use super::{Endpoint, Load, LoadOptions};
use crate::{
    NbdUri,
    client::{Client, Event, Reconnect, RequestError},
    history::{Action, History, INITIAL_VALUE, Operation, UNBOUNDED},
    pattern::Pattern,
};

/// The `client` of the operations that [`Recorder::read_back`] records.
const READ_BACK_CLIENT: u32 = u32::MAX;
const SCAN_REQUEST_BYTES: u64 = 256 << 10;
const SCAN_DEPTH: usize = 8;

#[derive(Clone, Copy, Debug)]
pub struct RecorderOptions {
    /// The blocks in use, from the start of each volume. Few blocks give many conflicts.
    pub block_count: u64,
    /// The unit that must be atomic. Below 4,096, it exercises the server's read-modify-write.
    pub block_size: u32,
    /// Initialization and read-back fail when no request completes for this long.
    pub timeout: Duration,
    /// Applies to initialization and read-back.
    pub reconnect: Reconnect,
}

impl Default for RecorderOptions {
    fn default() -> Self {
        let timeout = Duration::from_secs(60);
        Self { block_count: 256, block_size: 4096, timeout, reconnect: Reconnect::Fast }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Request {
    pub volume: usize,
    pub first_block: u64,
    pub block_count: u64,
    /// `None` for a read.
    pub value: Option<u64>,
    pub start: Instant,
}

#[derive(Clone)]
pub struct Recorder {
    pub(super) options: RecorderOptions,
    pub(super) volume_count: usize,
    run_id: u64,
    origin: Instant,
    last_value: Arc<AtomicU64>,
    history: Arc<Mutex<History>>,
}

impl Recorder {
    /// Overwrites the blocks in use with their initial value. `uris` has one element for each volume.
    pub fn initialize(uris: &[NbdUri], options: RecorderOptions) -> Result<Self> {
        ensure!(!uris.is_empty(), "no volume is given; pass at least one NBD URI");
        ensure!(options.block_count > 0, "the block count must be at least 1");
        ensure!(
            (16..=SCAN_REQUEST_BYTES).contains(&options.block_size.into()),
            "the block size must be from 16 bytes to 256 KiB"
        );
        let recorder = Self {
            options,
            volume_count: uris.len(),
            run_id: rand::random(),
            origin: Instant::now(),
            last_value: Arc::new(INITIAL_VALUE.into()),
            history: Arc::default(),
        };
        recorder.scan_volumes(uris, Some(INITIAL_VALUE))?;
        Ok(recorder)
    }

    /// Starts a load on its own thread. Several loads may run at once.
    pub fn start_load(&self, endpoints: &[Endpoint], options: LoadOptions) -> Result<Load> {
        Load::start(self.clone(), endpoints, options)
    }

    /// Reads and records every block in use, so that the history shows any lost write.
    pub fn read_back(&self, uris: &[NbdUri]) -> Result<()> {
        ensure!(uris.len() == self.volume_count, "expected {} URIs", self.volume_count);
        self.scan_volumes(uris, None)
    }

    /// Stop every load before checking the history: it lacks their writes in flight.
    pub fn lock_history(&self) -> MutexGuard<'_, History> {
        self.history.lock().expect("a thread panicked while it held the history")
    }

    /// Converts `time` to the history's clock.
    pub fn get_timestamp(&self, time: Instant) -> u64 {
        (time - self.origin).as_nanos() as u64
    }

    pub(super) fn allocate_value(&self) -> u64 {
        self.last_value.fetch_add(1, Ordering::Relaxed) + 1
    }

    fn list_offsets(&self, request: &Request) -> impl Iterator<Item = u64> {
        let blocks = request.first_block..request.first_block + request.block_count;
        blocks.map(|block| block * u64::from(self.options.block_size))
    }

    pub(super) fn submit<T>(&self, client: &mut Client<T>, index: usize, request: Request, tag: T) {
        let block_size = self.options.block_size;
        let offset = request.first_block * u64::from(block_size);
        let length = request.block_count as u32 * block_size;
        let Some(value) = request.value else {
            return client.submit_read(index, offset, length, tag);
        };
        let pattern = Pattern::new(self.run_id, request.volume);
        let blocks =
            client.submit_write(index, offset, length, tag).chunks_mut(block_size as usize);
        for (block, offset) in blocks.zip(self.list_offsets(&request)) {
            pattern.fill_colliding(offset, value, block);
        }
    }

    /// Records a request that ended now. `data` is `None` if it failed or was abandoned.
    pub(super) fn record(&self, client: u32, request: &Request, data: Option<&[u8]>) {
        let pattern = Pattern::new(self.run_id, request.volume);
        let block_size = self.options.block_size as usize;
        let (start, now) = (self.get_timestamp(request.start), self.get_timestamp(Instant::now()));
        let operations = self.list_offsets(request).enumerate().filter_map(|(index, offset)| {
            let (action, end) = match (request.value, data) {
                (Some(value), Some(_)) => (Action::Write(value), now),
                (Some(value), None) => (Action::IndeterminateWrite(value), UNBOUNDED),
                (None, Some(data)) => {
                    let value =
                        pattern.decode_colliding(offset, &data[index * block_size..][..block_size]);
                    (value.map_or(Action::TornRead, Action::Read), now)
                }
                (None, None) => return None,
            };
            let (volume, block) = (request.volume as u32, request.first_block + index as u64);
            Some(Operation { client, volume, block, action, start, end })
        });
        self.lock_history().operations.extend(operations);
    }

    /// Writes `value` to every block in use without recording it, or reads and records them.
    fn scan_volumes(&self, uris: &[NbdUri], value: Option<u64>) -> Result<()> {
        let RecorderOptions { block_count, block_size, timeout, reconnect } = self.options;
        let required_size = block_count.saturating_mul(block_size.into());
        let step = SCAN_REQUEST_BYTES / u64::from(block_size);
        let mut client = Client::new(uris.iter().cloned(), reconnect)?;
        // `None` until the volume is known to be large enough.
        let mut next_blocks: Vec<Option<u64>> = vec![None; uris.len()];
        let mut retries: Vec<Request> = Vec::new();
        let mut last_errors: Vec<Option<String>> = vec![None; uris.len()];
        let mut deadline = Instant::now() + timeout;
        loop {
            for request in retries.drain(..) {
                self.submit(&mut client, request.volume, request, request);
            }
            for (volume, next_block) in next_blocks.iter_mut().enumerate() {
                while let Some(first_block) = next_block.filter(|block| *block < block_count)
                    && client.list_pending(volume).count() < SCAN_DEPTH
                {
                    let (block_count, start) =
                        (step.min(block_count - first_block), Instant::now());
                    let request = Request { volume, first_block, block_count, value, start };
                    self.submit(&mut client, volume, request, request);
                    *next_block = Some(first_block + block_count);
                }
            }
            let is_busy = |&volume: &usize| {
                next_blocks[volume].is_none() || client.list_pending(volume).next().is_some()
            };
            let Some(volume) = (0..uris.len()).find(is_busy) else { return Ok(()) };
            if Instant::now() >= deadline {
                let cause = last_errors[volume].take().unwrap_or("no reply".into());
                bail!("{}: timed out after {timeout:?}: {cause}", uris[volume]);
            }
            let mut failure = None;
            client.poll(deadline, |volume, event| {
                let mut fail = |cause: String| failure = failure.take().or(Some((volume, cause)));
                match event {
                    Event::Connected { size } if size < required_size => fail(format!(
                        "it has {size} bytes and the check needs {required_size}; use fewer blocks"
                    )),
                    Event::Connected { .. } => {
                        next_blocks[volume] = next_blocks[volume].or(Some(0))
                    }
                    Event::Disconnected { error } if reconnect == Reconnect::Never => {
                        fail(error.to_string());
                    }
                    Event::Disconnected { error } => last_errors[volume] = Some(error.to_string()),
                    Event::Completed { tag, result: Err(RequestError::Disconnected) } => {
                        retries.push(tag);
                    }
                    Event::Completed { result: Err(error), .. } => fail(error.to_string()),
                    Event::Completed { tag, result: Ok(data) } => {
                        deadline = Instant::now() + timeout;
                        if value.is_none() {
                            self.record(READ_BACK_CLIENT, &tag, Some(data));
                        }
                    }
                }
            })?;
            if let Some((volume, cause)) = failure {
                bail!("{}: {cause}", uris[volume]);
            }
        }
    }
}
