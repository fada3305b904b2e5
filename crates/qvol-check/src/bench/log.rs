//! The acknowledgement log: what a run was promised, for a later run to verify.
//!
//! A JSON header line is followed by checksummed records of [`Update`]s. Updates only narrow what a
//! block may hold, and a failed write precedes the updates that supersede it. So every prefix of the
//! log is true, and a crash can cause no false alarm.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    path::Path,
    sync::mpsc::{self, SyncSender},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::model::{Layout, Update, VolumeModel};
use crate::{
    NbdUri,
    pattern::{Pattern, mix_bits},
};

const FORMAT_VERSION: u32 = 1;
const RECORD_BYTES: usize = 32;
/// Bounds the suffix that a power loss removes. A killed process loses only the queued batches.
const SYNC_INTERVAL: Duration = Duration::from_millis(100);
const QUEUE_BATCHES: usize = 1 << 16;

/// Takes batches of encoded updates.
pub(super) type LogSender = SyncSender<Vec<u8>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Run {
    format_version: u32,
    run_id: u64,
    pub layout: Layout,
    pub uris: Vec<NbdUri>,
}

impl Run {
    pub fn new(layout: Layout, uris: Vec<NbdUri>) -> Self {
        Self { format_version: FORMAT_VERSION, run_id: rand::random(), layout, uris }
    }

    pub fn create_models(&self) -> Vec<VolumeModel> {
        let create = |volume| VolumeModel::new(Pattern::new(self.run_id, volume), self.layout);
        (0..self.uris.len()).map(create).collect()
    }
}

fn compute_checksum(words: [u64; 3]) -> u64 {
    words.into_iter().fold(1, |checksum, word| mix_bits(checksum ^ word))
}

pub(super) fn encode_update(volume: usize, update: Update, batch: &mut Vec<u8>) {
    let (kind, first, second) = match update {
        Update::Acknowledged { block, min_version } => (0, block, min_version),
        Update::Failed { version } => (1, version, 0),
        Update::Prefilled { block_count } => (2, block_count, 0),
    };
    let words = [(volume as u64) << 8 | kind, first, second];
    batch.extend(words.into_iter().chain([compute_checksum(words)]).flat_map(u64::to_le_bytes));
}

fn decode_update(record: &[u8; RECORD_BYTES]) -> Option<(usize, Update)> {
    let [head, first, second, checksum] =
        std::array::from_fn(|index| u64::from_le_bytes(record.as_chunks().0[index]));
    let update = match head & 0xff {
        0 => Update::Acknowledged { block: first, min_version: second },
        1 => Update::Failed { version: first },
        2 => Update::Prefilled { block_count: first },
        _ => return None,
    };
    (checksum == compute_checksum([head, first, second])).then_some(((head >> 8) as usize, update))
}

/// Creates the log, and a thread that appends each batch until every sender is dropped.
pub(super) fn create_log(
    path: &Path,
    run: &Run,
) -> Result<(LogSender, JoinHandle<io::Result<()>>)> {
    let mut file = File::create_new(path)?;
    file.write_all(format!("{}\n", serde_json::to_string(run)?).as_bytes())?;
    file.sync_all()?;
    File::open(path.canonicalize()?.parent().context("it has no directory")?)?.sync_all()?;
    let (sender, receiver) = mpsc::sync_channel::<Vec<u8>>(QUEUE_BATCHES);
    let thread = thread::spawn(move || {
        let mut last_sync = Instant::now();
        loop {
            match receiver.recv_timeout(SYNC_INTERVAL) {
                Ok(mut batch) => {
                    batch.extend(receiver.try_iter().take(QUEUE_BATCHES).flatten());
                    file.write_all(&batch)?;
                }
                Err(mpsc::RecvTimeoutError::Timeout) => {}
                Err(mpsc::RecvTimeoutError::Disconnected) => return file.sync_data(),
            }
            if last_sync.elapsed() >= SYNC_INTERVAL {
                file.sync_data()?;
                last_sync = Instant::now();
            }
        }
    });
    Ok((sender, thread))
}

/// Also returns the number of bytes from the first damaged record on, which are ignored.
pub(super) fn load_log(path: &Path) -> Result<(Run, Vec<VolumeModel>, u64)> {
    let mut reader = BufReader::new(File::open(path)?);
    let mut header = Vec::new();
    reader.read_until(b'\n', &mut header)?;
    let run: Run =
        serde_json::from_slice(&header).context("`qvol bench --save` did not write it")?;
    ensure!(run.format_version == FORMAT_VERSION, "its format version is not {FORMAT_VERSION}");
    super::check_block_size(run.layout.block_size)?;
    let mut models = run.create_models();
    let mut remaining_bytes = reader.get_ref().metadata()?.len() - header.len() as u64;
    let mut record = [0; RECORD_BYTES];
    while remaining_bytes >= RECORD_BYTES as u64 {
        reader.read_exact(&mut record)?;
        let Some((volume, update)) = decode_update(&record) else { break };
        models.get_mut(volume).context("a record names an unknown volume")?.apply(update);
        remaining_bytes -= RECORD_BYTES as u64;
    }
    Ok((run, models, remaining_bytes))
}
