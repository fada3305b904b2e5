//! One thread's event loop, which drives a share of the volumes through the stages of a run.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    time::{Duration, Instant},
};

use anyhow::Result;

use super::{
    BenchArgs, log,
    model::{Layout, PREFILL_VERSION, Update, VolumeModel},
    report::{LoadMeasurements, VolumeMeasurements},
    workload::{Access, LoadGenerator, Workload},
};
use crate::{
    NbdUri,
    client::{Client, Event, Reconnect, RequestError},
};

/// How often a worker looks for volumes that have exceeded the timeout, and for `--stop-file`.
const TIMEOUT_INTERVAL: Duration = Duration::from_millis(250);
/// Prefill divides this many requests in flight among all volumes, down to one each.
const PREFILL_DEPTH: usize = 64;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stage {
    /// Connects, and writes the first block if `should_write`.
    Open {
        should_write: bool,
    },
    Prefill,
    Load {
        start: Instant,
        total_weight: f64,
    },
    ReadBack,
}

struct Request {
    access: Access,
    /// Unused for a read.
    version: u64,
    /// For a write, the minimum that its acknowledgement sets. For a read, the minimum that applies.
    min_version: u64,
}

pub(super) struct Volume {
    /// The index among all volumes of the run.
    pub index: usize,
    pub uri: NbdUri,
    pub measurements: VolumeMeasurements,
    model: VolumeModel,
    /// `None` until the first handshake.
    size: Option<u64>,
    last_version: u64,
    workload: Option<Workload>,
    depth: usize,
    pending_count: usize,
    /// When the volume last completed a request, or stopped being idle.
    progress_time: Instant,
    is_scheduled: bool,
    last_connection_error: Option<anyhow::Error>,
}

impl Volume {
    pub fn new(index: usize, uri: NbdUri, model: VolumeModel) -> Self {
        Self {
            index,
            uri,
            measurements: VolumeMeasurements::default(),
            model,
            size: None,
            last_version: PREFILL_VERSION,
            workload: None,
            depth: 1,
            pending_count: 0,
            progress_time: Instant::now(),
            is_scheduled: false,
            last_connection_error: None,
        }
    }

    /// Excludes the volume from the rest of the run.
    fn fail(&mut self, cause: String) {
        self.measurements.failure.get_or_insert(cause);
    }

    fn is_waiting(&self) -> bool {
        self.measurements.failure.is_none() && (self.size.is_none() || self.pending_count > 0)
    }

    fn is_busy(&self) -> bool {
        self.is_waiting() || self.measurements.failure.is_none() && self.workload.is_some()
    }
}

pub(super) struct Worker<'a> {
    args: &'a BenchArgs,
    layout: Layout,
    client: Client<Request>,
    /// Element `i` uses connection `i`.
    pub volumes: Vec<Volume>,
    pub load: LoadMeasurements,
    log: Option<log::LogSender>,
    log_batch: Vec<u8>,
    schedule: BinaryHeap<Reverse<(Instant, usize)>>,
}

impl<'a> Worker<'a> {
    pub fn new(
        args: &'a BenchArgs,
        layout: Layout,
        volumes: Vec<Volume>,
        log: Option<log::LogSender>,
    ) -> Result<Self> {
        let client = Client::new(volumes.iter().map(|volume| volume.uri.clone()), args.reconnect)?;
        let (load, log_batch, schedule) = Default::default();
        Ok(Self { args, layout, client, volumes, load, log, log_batch, schedule })
    }

    pub fn run_stage(&mut self, stage: Stage, volume_count: usize) -> Result<()> {
        let mut ready: Vec<usize> = (0..self.volumes.len()).collect();
        for &index in &ready {
            self.prepare_volume(index, stage, volume_count);
        }
        let mut timeout_check = Instant::now();
        // Volumes before this index have finished the stage.
        let mut first_busy = 0;
        loop {
            let now = Instant::now();
            while let Some(&Reverse((due, index))) = self.schedule.peek()
                && due <= now
            {
                self.schedule.pop();
                self.volumes[index].is_scheduled = false;
                ready.push(index);
            }
            for index in ready.drain(..) {
                self.submit_due_requests(index, stage);
            }
            if now >= timeout_check {
                timeout_check = now + TIMEOUT_INTERVAL;
                self.expire_volumes(stage, now);
                if matches!(stage, Stage::Load { .. }) && self.args.is_stopped() {
                    self.volumes.iter_mut().for_each(|volume| volume.workload = None);
                }
            }
            first_busy +=
                self.volumes[first_busy..].iter().take_while(|volume| !volume.is_busy()).count();
            if first_busy == self.volumes.len() {
                break;
            }
            let due = self.schedule.peek().map_or(timeout_check, |Reverse((due, _))| *due);
            self.poll(stage, due.min(timeout_check), &mut ready)?;
            self.flush_log()?;
        }
        self.schedule.clear();
        if stage == Stage::Prefill {
            for volume in self.volumes.iter_mut().filter(|v| v.measurements.failure.is_none()) {
                let update = Update::Prefilled { block_count: volume.measurements.block_count };
                volume.model.apply(update);
                log::encode_update(volume.index, update, &mut self.log_batch);
            }
        }
        self.flush_log()
    }

    fn prepare_volume(&mut self, index: usize, stage: Stage, volume_count: usize) {
        let (args, block_size) = (self.args, self.layout.block_size);
        let volume = &mut self.volumes[index];
        let block_count = volume.measurements.block_count;
        let (workload, depth) = match stage {
            _ if volume.measurements.failure.is_some() => return,
            Stage::Open { should_write: false } => return,
            Stage::Open { should_write: true } => (Workload::new_scan(true, block_size, 0..1), 1),
            Stage::Prefill => (
                Workload::new_scan(true, block_size, 0..block_count),
                (PREFILL_DEPTH / volume_count).min(8),
            ),
            Stage::ReadBack => {
                let blocks = volume.model.list_known_blocks();
                (Workload::new_scan(false, block_size, blocks), args.depth.into())
            }
            Stage::Load { start, total_weight } => {
                let weight = args.get_volume_weight(volume.index);
                let rate = args.rate.map(|rate| f64::from(rate) * weight / total_weight);
                let depth = f64::from(args.depth) * if rate.is_some() { 1.0 } else { weight };
                let generator = LoadGenerator::new(args, block_count, rate, start);
                (Workload::Load(Box::new(generator)), depth.round() as usize)
            }
        };
        (volume.workload, volume.depth, volume.is_scheduled) =
            (Some(workload), depth.max(1), false);
    }

    fn submit_due_requests(&mut self, index: usize, stage: Stage) {
        let now = Instant::now();
        loop {
            let volume = &mut self.volumes[index];
            let is_open = volume.size.is_some() && volume.measurements.failure.is_none();
            if !is_open || volume.pending_count >= volume.depth {
                return;
            }
            let Some(workload) = &mut volume.workload else { return };
            let Some(due) = workload.get_due_time(now) else { return volume.workload = None };
            if due > now {
                if !std::mem::replace(&mut volume.is_scheduled, true) {
                    self.schedule.push(Reverse((due, index)));
                }
                return;
            }
            let access = workload.take_access(due);
            let (version, min_version) = match (access.is_write, stage) {
                (true, Stage::Load { .. }) => {
                    volume.last_version += 1;
                    let concurrent = self.client.list_pending(index).filter(|other| {
                        other.access.is_write && other.access.first_block == access.first_block
                    });
                    let lowest = concurrent.map(|other| other.version).min();
                    (volume.last_version, lowest.unwrap_or(volume.last_version))
                }
                (true, _) => (PREFILL_VERSION, PREFILL_VERSION),
                (false, _) => (0, volume.model.get_min_version(access.first_block)),
            };
            if volume.pending_count == 0 {
                volume.progress_time = now;
            }
            volume.pending_count += 1;
            self.submit(index, Request { access, version, min_version });
        }
    }

    fn submit(&mut self, index: usize, request: Request) {
        let (Request { access, version, .. }, block_size) = (&request, self.layout.block_size);
        let (first_block, version) = (access.first_block, *version);
        let offset = self.layout.get_offset(first_block);
        let length = (access.block_count * block_size) as u32;
        if !access.is_write {
            return self.client.submit_read(index, offset, length, request);
        }
        let payload = self.client.submit_write(index, offset, length, request);
        for (data, block) in payload.chunks_mut(block_size as usize).zip(first_block..) {
            self.volumes[index].model.fill_block(block, version, data);
        }
    }

    fn poll(&mut self, stage: Stage, deadline: Instant, ready: &mut Vec<usize>) -> Result<()> {
        let Self { args, layout, client, volumes, load, log_batch, .. } = self;
        let will_reconnect = args.reconnect != Reconnect::Never;
        let mut retries = Vec::new();
        client.poll(deadline, |index, event| {
            let volume = &mut volumes[index];
            match event {
                _ if volume.measurements.failure.is_some() => {}
                Event::Connected { size } => {
                    volume.handle_handshake(size, args, *layout);
                    ready.push(index);
                }
                Event::Disconnected { error } if will_reconnect => {
                    volume.last_connection_error = Some(error);
                }
                Event::Disconnected { error } => volume.fail(error.to_string()),
                Event::Completed { tag, result: Err(RequestError::Disconnected) } => {
                    retries.push((index, tag));
                }
                Event::Completed { tag: request, result } => {
                    let now = Instant::now();
                    (volume.pending_count, volume.progress_time) = (volume.pending_count - 1, now);
                    if let Stage::Load { start, .. } = stage {
                        load.record(start, &request.access, now, result.is_ok());
                        volume.measurements.record(&request.access, now, result.is_ok());
                    }
                    if let Some(update) = volume.handle_reply(stage, *layout, &request, result) {
                        volume.model.apply(update);
                        log::encode_update(volume.index, update, log_batch);
                    }
                    if ready.last() != Some(&index) {
                        ready.push(index);
                    }
                }
            }
        })?;
        for (index, request) in retries {
            self.submit(index, request);
        }
        Ok(())
    }

    fn expire_volumes(&mut self, stage: Stage, now: Instant) {
        let timeout = self.args.timeout;
        for (index, volume) in self.volumes.iter_mut().enumerate() {
            if !volume.is_waiting() || now - volume.progress_time < timeout {
                continue;
            }
            let cause = volume.last_connection_error.take().map(|error| format!(": {error}"));
            volume.fail(format!("no reply for {timeout:?}{}", cause.unwrap_or_default()));
            if let Stage::Load { start, .. } = stage {
                for request in self.client.list_pending(index) {
                    self.load.record(start, &request.access, now, false);
                    volume.measurements.record(&request.access, now, false);
                }
            }
        }
    }

    fn flush_log(&mut self) -> Result<()> {
        match &self.log {
            Some(log) if !self.log_batch.is_empty() => {
                log.send(std::mem::take(&mut self.log_batch))?
            }
            _ => self.log_batch.clear(),
        }
        Ok(())
    }
}

impl Volume {
    fn handle_handshake(&mut self, size: u64, args: &BenchArgs, layout: Layout) {
        self.last_connection_error = None;
        if self.size.replace(size).is_some() {
            self.measurements.reconnection_count += 1;
            return;
        }
        let span = size.saturating_sub(layout.offset).min(args.span.unwrap_or(u64::MAX));
        self.measurements.block_count = span / layout.block_size;
        if self.measurements.block_count == 0 {
            self.fail(format!("its {size} bytes hold no request at --offset {}", layout.offset));
        }
    }

    fn handle_reply(
        &mut self,
        stage: Stage,
        layout: Layout,
        request: &Request,
        result: Result<&[u8], RequestError>,
    ) -> Option<Update> {
        let Request { access, version, min_version } = *request;
        let is_load = matches!(stage, Stage::Load { .. });
        match result {
            Err(error) if is_load => {
                self.measurements.first_error.get_or_insert(error);
                access.is_write.then_some(Update::Failed { version })
            }
            Err(error) => {
                self.fail(format!("offset {}: {error}", layout.get_offset(access.first_block)));
                None
            }
            Ok(_) if access.is_write => {
                self.measurements.first_write_time.get_or_insert_with(Instant::now);
                Some(Update::Acknowledged { block: access.first_block, min_version })
            }
            Ok(_) if min_version == 0 => None,
            Ok(data) => {
                for (data, block) in
                    data.chunks(layout.block_size as usize).zip(access.first_block..)
                {
                    // Only read-back has requests of several blocks, and no write runs beside it.
                    let min_version =
                        if is_load { min_version } else { self.model.get_min_version(block) };
                    self.measurements.verified_count += 1;
                    if let Err(cause) = self.model.verify_block(block, min_version, data) {
                        self.measurements.mismatch_count += 1;
                        self.measurements.first_mismatch.get_or_insert(cause);
                    }
                }
                None
            }
        }
    }
}
