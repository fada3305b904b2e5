//! Reads the stamps and frames of a ring, and tells a torn batch from a damaged one.

use std::{collections::BTreeMap, mem, ops::Range};

use qvol_core::{BLOCK_BYTES, BLOCK_SIZE};
use rangemap::RangeSet;

use super::{
    BatchHeader, MAX_STARTED_BATCH_COUNT, Ring, WalPoint,
    replay::Replay,
    stamp::{BODY_SIZE, PageStamps, Stamp, append_bodies, get_stamped_length},
};
use crate::{
    FORMAT_VERSION, LEGACY_FORMAT_VERSION,
    buffer::Arena,
    frame::{DecodeError, Frame, VerifiedFrame, peek_salt},
    replica_log::ReplicaState,
};

/// What one location holds of the batch that is expected next. A later variant outranks an earlier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    /// It was never written completely, if at all.
    Torn,
    /// Its metadata is intact, but an invalid stamp may hide that it is torn.
    Readable,
    /// It may have been acknowledged, and its metadata is lost.
    Damaged,
    /// Both of its possible locations are `Readable` or `Damaged`.
    Ambiguous,
    /// Its metadata and all its stamps are intact. Its payloads may not be.
    Intact,
}

/// The content of a ring that is newer than a checkpoint.
pub struct RingScan {
    ring: Ring,
    checkpointed: WalPoint,
    /// A page that was not read counts as filler.
    pages: Vec<PageStamps>,
    /// The bytes at the end of what was read that no batch since the checkpoint can have touched.
    old_length: u64,
    /// By sequence and offset. Earlier starts may have left several of one sequence.
    frames: BTreeMap<(u64, u64), Frame<BatchHeader>>,
    /// By start id: all batches below this sequence were durable when that start wrote a frame.
    durable_sequences: BTreeMap<u64, u64>,
    /// The bytes of the ring that the frame being read may take, and its content so far.
    frame_range: Range<u64>,
    frame_bytes: Vec<u8>,
    /// The parts of `frame_bytes` that come from sectors without a valid stamp.
    invalid_ranges: RangeSet<usize>,
    arena: Arena,
}

impl RingScan {
    pub fn new(ring: Ring, checkpointed: WalPoint) -> Self {
        Self {
            ring,
            checkpointed,
            pages: vec![PageStamps::FILLER; (ring.capacity / BLOCK_BYTES) as usize],
            old_length: 0,
            frames: BTreeMap::new(),
            durable_sequences: BTreeMap::new(),
            frame_range: 0..0,
            frame_bytes: Vec::new(),
            invalid_ranges: RangeSet::new(),
            arena: Arena::for_wal(ring.capacity),
        }
    }

    /// Whether the rest of the ring cannot matter. Only the batches in flight at a crash can be
    /// missing, with the gap at the ring's end, and damage never looks like old pages.
    pub fn is_past_live_part(&self) -> bool {
        self.old_length >= MAX_STARTED_BATCH_COUNT as u64 * self.ring.get_max_batch_length()
    }

    /// Takes only the stamps of the page at `offset` of the file.
    pub fn record_stamps(&mut self, offset: u64, page: &[u8]) -> PageStamps {
        let stamps = PageStamps::read(page, offset, self.ring.salt);
        self.pages[(offset / BLOCK_BYTES) as usize] = stamps;
        stamps
    }

    /// Takes the next pages, from the checkpoint's point on, which are at `start` of the file.
    pub fn append(&mut self, start: u64, pages: &[u8]) -> Result<(), DecodeError> {
        for (page, offset) in pages.chunks(BLOCK_SIZE).zip((start..).step_by(BLOCK_SIZE)) {
            let stamps = self.record_stamps(offset, page);
            self.old_length = if self.is_old(stamps) { self.old_length + BLOCK_BYTES } else { 0 };
            if peek_salt(page) == Some(self.ring.salt)
                && let Some(length) = self.get_live_length(stamps, offset)
            {
                self.finish_frame()?;
                self.frame_range = offset..(offset + length).min(self.ring.capacity);
            }
            if self.frame_range.contains(&offset) {
                self.invalid_ranges.extend(stamps.list_invalid_ranges(self.frame_bytes.len()));
                append_bodies(&mut self.frame_bytes, page);
            }
            if self.frame_range.end == offset + BLOCK_BYTES {
                self.finish_frame()?;
            }
        }
        Ok(())
    }

    /// Whether a page is all filler, or all of one batch from the two laps before the checkpoint.
    fn is_old(&self, stamps: PageStamps) -> bool {
        let distances = 1..=2 * self.ring.capacity.cast_signed();
        let is_old = |stamp: Stamp| {
            stamp.is_filler()
                || distances.contains(&stamp.get_distance_to(self.checkpointed.offset))
        };
        !stamps.is_mixed && !stamps.has_invalid() && stamps.first.is_some_and(is_old)
    }

    /// Returns the most that a frame at `file_offset` takes, unless `stamps` show that none starts
    /// there or that the checkpoint covers it. Copying those would be most of a restart's time.
    fn get_live_length(&self, stamps: PageStamps, file_offset: u64) -> Option<u64> {
        let Some(stamp) = stamps.first.filter(|_| !stamps.is_mixed) else {
            return Some(self.ring.get_max_batch_length());
        };
        let offset = self.checkpointed.offset;
        let (distance, capacity) =
            (stamp.get_distance_to(offset), self.ring.capacity.cast_signed());
        if distance.abs() > 2 * capacity {
            // The distance may have wrapped, if the checkpoint was restored from a backup.
            return Some(stamp.get_length());
        }
        let is_first_page = (offset + distance.unsigned_abs()) % self.ring.capacity == file_offset;
        (distance <= 0 && is_first_page).then(|| stamp.get_length())
    }

    /// Decodes what has been appended of the current frame.
    pub fn finish_frame(&mut self) -> Result<(), DecodeError> {
        let file_offset = mem::take(&mut self.frame_range).start;
        if let Some(frame) = VerifiedFrame::new(&self.frame_bytes, BODY_SIZE) {
            let is_legacy = frame.format_version == LEGACY_FORMAT_VERSION;
            let version = if is_legacy { LEGACY_FORMAT_VERSION } else { FORMAT_VERSION };
            let frame: Frame<BatchHeader> =
                frame.decode(version, &self.invalid_ranges, &mut self.arena)?;
            let header = &frame.header;
            header.check_counters()?;
            if header.offset % self.ring.capacity == file_offset
                && header.sequence >= self.checkpointed.sequence
            {
                let durable_sequence = self.durable_sequences.entry(header.start_id).or_default();
                *durable_sequence = header.durable_sequence.max(*durable_sequence);
                self.frames.insert((header.sequence, header.offset), frame);
            }
        }
        self.frame_bytes.clear();
        self.invalid_ranges.clear();
        Ok(())
    }

    /// Returns the frames since the checkpoint, torn ones included.
    pub fn into_frames(self) -> Vec<Frame<BatchHeader>> {
        self.frames.into_values().collect()
    }

    /// Applies each batch that may have been acknowledged, and records those that are lost.
    pub fn replay(&mut self, replay: &mut Replay<impl ReplicaState>) {
        if self.is_older_than_checkpoint() {
            return replay.record_final_loss("the WAL is older than the checkpoint");
        }
        let proven_sequence = self.durable_sequences.values().copied().max().unwrap_or(0);
        loop {
            let point = replay.get_head();
            let (verdict, offset) = self.find_batch(point);
            if matches!(verdict, Verdict::Intact | Verdict::Readable) {
                let frame = self.frames.remove(&(point.sequence, offset));
                let frame = frame.expect("the verdict is based on the frame");
                let length = get_stamped_length(frame.length);
                replay.apply_batch(frame, length);
            } else if verdict == Verdict::Torn && point.sequence >= proven_sequence {
                return;
            } else if let Some(frame) = self.find_successor(point, offset, verdict) {
                replay.skip_to(frame);
            } else {
                return replay
                    .record_final_loss(&format!("WAL batch {} is unreadable", point.sequence));
            }
        }
    }

    /// Returns the free byte ranges of the file that have invalid stamps, or those of discarded
    /// batches. Left as they are, they could make a later torn batch look damaged.
    pub fn list_defective_ranges(&self, head: WalPoint) -> RangeSet<u64> {
        let is_discarded =
            |stamp: Stamp| !stamp.is_filler() && stamp.get_distance_to(head.offset) <= 0;
        let is_defective = |page: &PageStamps| {
            page.has_invalid() || page.is_mixed || page.first.is_some_and(is_discarded)
        };
        // The page before the checkpoint's point shows that the file is current.
        let end = self.checkpointed.offset + self.ring.capacity - BLOCK_BYTES;
        (head.offset..end)
            .step_by(BLOCK_SIZE)
            .filter(|&offset| is_defective(self.get_page(offset)))
            .map(|offset| offset % self.ring.capacity)
            .map(|file_offset| file_offset..file_offset + BLOCK_BYTES)
            .collect()
    }

    fn get_page(&self, offset: u64) -> &PageStamps {
        &self.pages[(offset % self.ring.capacity / BLOCK_BYTES) as usize]
    }

    fn list_pages(&self, offset: u64, length: u64) -> impl Iterator<Item = &PageStamps> + Clone {
        let first_index = (offset % self.ring.capacity / BLOCK_BYTES) as usize;
        self.pages[first_index..].iter().take((length / BLOCK_BYTES) as usize)
    }

    /// Whether the last batch that the checkpoint covers is missing, with no later one over it.
    fn is_older_than_checkpoint(&self) -> bool {
        let WalPoint { offset, start_id, .. } = self.checkpointed;
        let Some(last_offset) = offset.checked_sub(BLOCK_BYTES).filter(|_| start_id != 0) else {
            return false;
        };
        self.get_page(last_offset).first.is_some_and(|stamp| {
            let distance = stamp.get_distance_to(offset);
            let is_last_batch =
                stamp.has_start_id(start_id) && distance == stamp.get_length().cast_signed();
            stamp.is_filler() || (distance > 0 && !is_last_batch)
        })
    }

    /// Returns the verdict on the batch after `point`, and the offset on which it is based.
    fn find_batch(&self, point: WalPoint) -> (Verdict, u64) {
        let at_end = (self.classify_batch(point, point.offset), point.offset);
        let next_lap = point.offset.next_multiple_of(self.ring.capacity);
        // A large record can make a batch exceed the maximum length.
        let is_stamped = self
            .get_page(next_lap)
            .first
            .is_some_and(|stamp| stamp.is_of_batch(point.sequence, next_lap));
        let distance = next_lap - point.offset;
        if distance == 0 || (distance >= self.ring.get_max_batch_length() && !is_stamped) {
            return at_end;
        }
        match (at_end, (self.classify_batch(point, next_lap), next_lap)) {
            (
                (Verdict::Readable | Verdict::Damaged, _),
                (Verdict::Readable | Verdict::Damaged, _),
            ) => (Verdict::Ambiguous, next_lap),
            (at_end, at_wrap) => at_end.max(at_wrap),
        }
    }

    fn classify_batch(&self, point: WalPoint, offset: u64) -> Verdict {
        let frame = self.frames.get(&(point.sequence, offset));
        let stamp = match (frame, self.get_page(offset).first) {
            // An earlier start wrote it after a torn batch.
            (Some(frame), _) if frame.header.previous_start_id != point.start_id => {
                return Verdict::Torn;
            }
            (Some(frame), _) => Stamp::new(&frame.header, get_stamped_length(frame.length)),
            (None, Some(stamp)) if stamp.is_of_batch(point.sequence, offset) => stamp,
            (None, Some(_)) => return Verdict::Torn,
            (None, None) => return Verdict::Damaged,
        };
        let mut pages = self.list_pages(offset, stamp.get_length());
        if pages.clone().any(|page| page.has_other_than(stamp)) {
            Verdict::Torn
        } else if frame.is_none() {
            Verdict::Damaged
        } else if pages.any(|page| page.has_invalid()) {
            Verdict::Readable
        } else {
            Verdict::Intact
        }
    }

    /// Returns the first frame after the lost batch at `point` that certainly belongs to the same
    /// log. One that an earlier start left behind could name the wrong replicas.
    fn find_successor(
        &self,
        point: WalPoint,
        offset: u64,
        verdict: Verdict,
    ) -> Option<&Frame<BatchHeader>> {
        let stamp = self.get_page(offset).first.filter(|_| verdict == Verdict::Damaged);
        let follows_stamp = |header: &BatchHeader| {
            header.sequence == point.sequence + 1
                && (header.previous_start_id == point.start_id
                    || header.durable_sequence == point.sequence)
                && stamp.is_some_and(|stamp| stamp.has_start_id(header.previous_start_id))
        };
        self.frames.range((point.sequence + 1, 0)..).map(|(_, frame)| frame).find(
            |Frame { header, .. }| {
                follows_stamp(header) || header.sequence <= self.durable_sequences[&header.start_id]
            },
        )
    }
}
