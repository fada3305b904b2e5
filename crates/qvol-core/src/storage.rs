//! What the protocol requires of a node's disk.
//!
//! # Crash contract
//!
//! The `&mut self` methods that change state are *mutations*. Each takes effect at once for every
//! getter and for reads started afterwards. After a crash the state is that of some prefix of the
//! mutations, in call order across all replicas and records, and that prefix includes every mutation
//! at or below a position that [`Storage::get_durable_position`] has returned. A replica for which
//! this cannot be guaranteed is reported with [`StorageEvent::ReplicaDamaged`]. A power loss alone
//! never causes that.
//!
//! No mutation has to start disk I/O by itself; [`Storage::request_sync`] does.

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::{
    BLOCK_BYTES, BlockData, BlockRun, Entry, Epoch, Extent, LIVE_CUT, Layers, LogIndex, NodeId,
    Operation, ReplicaId, VolumeId,
};

/// Grows with the mutations of one disk, and never goes back across restarts: right after opening,
/// the durable position is at least every durable position returned before, and it is below every
/// position of a lost mutation that a sync had covered (which only a rolled-back disk has), unless
/// each replica that the mutation changed is reported as damaged. Only a disk that has lost its
/// records too starts over at zero.
pub type WalPosition = u64;

/// Names a small opaque value (under 64 KiB) that the protocol keeps beside the blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecordKey {
    /// The disk's identity and history.
    Node,
    /// The stamps that a peer has reported.
    Witness(NodeId),
    /// A replica's promise and config. Losing an update of it damages that replica.
    Replica(ReplicaId),
    /// The last known config of a volume that left this node.
    Tombstone(VolumeId),
    /// Describes the image in this tree. Losing an update of it damages that tree.
    Image(ReplicaId),
}

/// Which committed writes a replica holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    /// The highest index known to be committed.
    pub commit_index: LogIndex,
    /// The indexes whose write, or a newer write to each of its blocks, is in the blocks.
    pub applied: RangeSet<LogIndex>,
}

impl Progress {
    /// Bounds `applied`. Forgetting a range is safe: a resync copies its blocks again.
    const MAX_RANGE_COUNT: usize = 256;

    /// Returns the highest index through which no write is missing.
    pub fn get_complete_index(&self) -> LogIndex {
        self.applied.get(&1).map_or(0, |indexes| indexes.end - 1)
    }

    /// Returns the index from which the `applied` ranges omit no write that the replica has. A range is
    /// forgotten only below twice as many others, and late entries join few of those.
    pub(crate) fn find_first_exact_index<'a>(
        mut applied: impl DoubleEndedIterator<Item = &'a Range<LogIndex>>,
    ) -> LogIndex {
        applied.nth_back(Self::MAX_RANGE_COUNT / 2).map_or(1, |indexes| indexes.start)
    }

    /// Returns the committed indexes that the replica is certain to lack, in order.
    pub(crate) fn list_gaps(&self) -> Box<[Range<LogIndex>]> {
        let exact = Self::find_first_exact_index(self.applied.iter())..self.commit_index + 1;
        if exact.is_empty() { Box::default() } else { self.applied.gaps(&exact).collect() }
    }

    /// Records that `indexes` are applied.
    pub fn insert_applied(&mut self, indexes: Range<LogIndex>) {
        if indexes.is_empty() {
            return;
        }
        self.applied.insert(indexes);
        if self.applied.len() > Self::MAX_RANGE_COUNT
            && let Some(second_range) = self.applied.iter().nth(1).cloned()
        {
            self.applied.remove(second_range);
        }
    }
}

/// A read of applied blocks. Tail entries are invisible to it.
///
/// Each block's result is a value that it had at some instant between the start and the completion,
/// under the [`Layers`] of that instant. If those lack a cut that the query names, the result is
/// [`StorageError::Busy`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Query {
    /// Returns [`QueryResult::Blocks`] that cover the range exactly, in order, with checksums
    /// verified. At most [`crate::MAX_ENTRY_BLOCKS`] blocks. This is the only query that a replica
    /// answers once it is known to be damaged. Any block may then have an outdated version.
    Blocks(Range<u64>),
    /// Returns [`QueryResult::Extents`] that cover a non-empty prefix of the range of blocks.
    Extents(Range<u64>),
    /// Returns [`QueryResult::Changes`]: in order, every block of a non-empty prefix of `blocks`
    /// whose version is neither 0 nor in `excluded_versions`, discarded and corrupt blocks included.
    /// The prefix ends at about `max_bytes` of data, or after a bounded amount of other work.
    /// With `omits_data`, the blocks that hold data are left out.
    ///
    /// The result has the prefix's blocks in every layer, dead versions included and released ones
    /// not. So runs of different layers may overlap. They are ordered by first block and then by
    /// version, and the data may exceed `max_bytes` by one block for each layer.
    Changes {
        blocks: Range<u64>,
        excluded_versions: RangeSet<LogIndex>,
        max_bytes: u32,
        omits_data: bool,
    },
    /// As [`Self::Blocks`], with the versions that are visible at `cut`.
    BlocksAt { blocks: Range<u64>, cut: LogIndex },
    /// As [`Self::Extents`], with the versions that are visible at `cut`.
    ExtentsAt { blocks: Range<u64>, cut: LogIndex },
    /// As [`Self::Extents`], but only data of the live layer, even if dead, is not zero. A write to any other block
    /// needs space.
    LiveLayerExtents(Range<u64>),
    /// Returns [`QueryResult::Differences`]: in order, the blocks of a non-empty prefix of `blocks`
    /// whose visible version at `cut` is above `base_cut`, and so differs from the one at `base_cut`.
    /// It reads no data. It may add corrupt blocks, because their true versions may be lost.
    Differences { blocks: Range<u64>, base_cut: LogIndex, cut: LogIndex },
}

impl Query {
    /// Returns the read of `blocks` at `cut`, which may be [`LIVE_CUT`].
    pub fn new_blocks(blocks: Range<u64>, cut: LogIndex) -> Self {
        if cut == LIVE_CUT { Self::Blocks(blocks) } else { Self::BlocksAt { blocks, cut } }
    }

    /// Returns the query for the extents of `blocks` at `cut`, which may be [`LIVE_CUT`].
    pub fn new_extents(blocks: Range<u64>, cut: LogIndex) -> Self {
        if cut == LIVE_CUT { Self::Extents(blocks) } else { Self::ExtentsAt { blocks, cut } }
    }

    pub fn get_blocks(&self) -> Range<u64> {
        let (Self::Blocks(blocks)
        | Self::Extents(blocks)
        | Self::Changes { blocks, .. }
        | Self::BlocksAt { blocks, .. }
        | Self::ExtentsAt { blocks, .. }
        | Self::LiveLayerExtents(blocks)
        | Self::Differences { blocks, .. }) = self;
        blocks.clone()
    }

    /// Returns [`LIVE_CUT`] if it names none.
    pub fn get_cut(&self) -> LogIndex {
        match self {
            Self::BlocksAt { cut, .. }
            | Self::ExtentsAt { cut, .. }
            | Self::Differences { cut, .. } => *cut,
            _ => LIVE_CUT,
        }
    }

    /// Whether its result is [`QueryResult::Blocks`].
    pub fn is_block_read(&self) -> bool {
        matches!(self, Self::Blocks(_) | Self::BlocksAt { .. })
    }

    /// Whether `layers` have each cut that it names.
    pub fn has_valid_cuts(&self, layers: &Layers) -> bool {
        layers.has_cut(self.get_cut())
            && !matches!(self, Self::Differences { base_cut, .. } if !layers.has_cut(*base_cut))
    }

    /// Whether this may be the first query of a scrub. The replica's cached metadata is then dropped,
    /// so that the scrub verifies what the disk holds.
    pub fn is_start_of_full_scan(&self) -> bool {
        matches!(self, Self::Changes { blocks, excluded_versions, .. } if blocks.start == 0 && excluded_versions.is_empty())
    }
}

/// The answer to the [`Query`] of the same name.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum QueryResult {
    Blocks(Vec<BlockRun>),
    Extents(Vec<Extent>),
    Changes { runs: Vec<BlockRun>, next_block: u64 },
    Differences { differences: Vec<Difference>, next_block: u64 },
}

/// Consecutive blocks that changed between two cuts.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Difference {
    pub blocks: Range<u64>,
    /// They are discarded at the later cut.
    pub is_zero: bool,
}

impl Difference {
    /// Appends it to `differences`, which precede it, and joins it to the last if it can.
    pub fn append_to(self, differences: &mut Vec<Self>) {
        match differences.last_mut() {
            Some(last) if last.blocks.end == self.blocks.start && last.is_zero == self.is_zero => {
                last.blocks.end = self.blocks.end;
            }
            _ => differences.push(self),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum StorageError {
    #[error("the disk has no space left")]
    NoSpace,
    #[error("the storage queue is full")]
    Busy,
    #[error("the replica is damaged or deleted")]
    Unavailable,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum StorageEvent {
    /// Exactly one follows each [`Storage::start_query`].
    QueryCompleted { token: u64, result: Result<QueryResult, StorageError> },
    /// The replica may have lost acknowledged state. Damage is remembered, and is reported again
    /// among the first events of every later start, before any I/O completes, until the replica is
    /// deleted or [`Storage::clear_damage`] is called. It precedes any durable position that the
    /// damage makes untrue.
    ReplicaDamaged { replica: ReplicaId, reason: String },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiskSpace {
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    /// The disk is full with fewer free bytes, or with more while many replicas write.
    #[serde(default)]
    pub reserve_bytes: u64,
    /// Only the reserve is left. Controllers stop filling holes; entries that they still send,
    /// discards, records and deletions are accepted out of the reserve.
    pub is_full: bool,
}

/// The most data that one call of [`Storage::import_blocks`] takes.
pub const IMPORT_CHUNK_BYTES: u32 = 1 << 20;

/// What a replica still has in the files of an earlier release. Queries see those blocks like any other.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ImportProgress {
    /// From the cursor to the last such block. It is not empty.
    pub blocks: Range<u64>,
    /// An estimate of the data in those files.
    pub remaining_bytes: u64,
    /// The data that the next chunk may have. Zero while it waits for space, or for earlier ones to be freed.
    pub max_chunk_bytes: u32,
    /// Each overwrite of such a block takes new space until it is imported, and little is left.
    pub is_space_short: bool,
}

/// Who waits for an entry, a repair or a query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// A guest with few and small requests outstanding. The device's queue is kept short for it.
    Light,
    /// Any other guest.
    #[default]
    Bulk,
    /// Resync and scrub.
    Background,
}

/// A *cost* is device time, in the bytes that the device would transfer in that time. This is the
/// cost of one request beyond its bytes.
pub const REQUEST_COST: u64 = 32 << 10;

/// One node's replicas and records. See the module documentation for the crash contract.
///
/// A method given an unknown replica does nothing or returns [`StorageError::Unavailable`].
pub trait Storage {
    fn list_records(&self) -> Vec<(RecordKey, Bytes)>;
    fn put_record(&mut self, key: RecordKey, value: Bytes);
    fn delete_record(&mut self, key: RecordKey);

    fn list_replicas(&self) -> Vec<ReplicaId>;
    /// Creates an empty replica. It has no fixed size, up to [`crate::MAX_VOLUME_BYTES`].
    fn create_replica(&mut self, replica: ReplicaId) -> Result<(), StorageError>;
    fn delete_replica(&mut self, replica: ReplicaId);
    /// Accepts what is left of a replica as its content, for `qvol volume recover`. That covers damage
    /// which has not been read yet.
    /// Its files may be of different ages, so all that is known of its versions is `max_version`.
    fn clear_damage(&mut self, replica: ReplicaId, max_version: LogIndex);
    /// Ends the effect of [`Self::clear_damage`]: lost metadata of any age damages the replica again.
    /// That waits until the pages which it has rewritten are on disk. Does nothing if there is no such effect.
    fn end_salvage(&mut self, _replica: ReplicaId) {}
    /// Whether the replica may have defective metadata that a salvage does not rewrite when all its
    /// blocks are read. A start or [`Self::clear_damage`] may forget that.
    fn has_lasting_defects(&self, _replica: ReplicaId) -> bool {
        false
    }

    /// Whether writes of the replica's mutations have failed for so long that it should be replaced.
    /// They are repeated and nothing is lost, so this ends when they succeed.
    fn is_unwritable(&self, _replica: ReplicaId) -> bool {
        false
    }

    /// Whether the disk has long failed to store what its WAL holds, although the WAL may still work.
    fn is_write_back_failing(&self) -> bool {
        false
    }

    /// Whether a start lost mutations of the replica and recovered later ones. Its state is then not
    /// even that of a prefix. This is as durable as the replica's damage, and is cleared with it.
    fn has_mutation_gap(&self, _replica: ReplicaId) -> bool {
        false
    }

    /// Returns the newest entry that a commit has applied. Only a storage that can have a mutation gap needs this.
    fn get_last_committed_entry(&self, _replica: ReplicaId) -> Option<(Epoch, LogIndex)> {
        None
    }

    /// Sets the priority of the entries, repairs, staged data and queries that follow.
    fn set_priority(&mut self, _priority: Priority) {}
    /// Returns the cost of `operation`, its deferred work included. See [`REQUEST_COST`].
    fn estimate_cost(&self, _replica: ReplicaId, operation: &Operation) -> u64 {
        REQUEST_COST + operation.get_payload_bytes() as u64
    }
    /// Returns the cost of `query`. See [`REQUEST_COST`].
    fn estimate_query_cost(&self, _replica: ReplicaId, query: &Query) -> u64 {
        REQUEST_COST
            + match query {
                Query::Blocks(blocks) | Query::BlocksAt { blocks, .. } => {
                    blocks.end.saturating_sub(blocks.start).saturating_mul(BLOCK_BYTES).min(1 << 30)
                }
                Query::Changes { max_bytes, .. } => u64::from(*max_bytes),
                _ => 0,
            }
    }
    /// Returns how many bytes of entries and repairs of `priority` the deferred work has room for.
    /// While it is above zero, one more of any size is not refused as busy. It rises with the
    /// progress of that work, in [`Self::complete`], and always leaves room for records.
    fn get_capacity(&self, _priority: Priority) -> u64 {
        u64::MAX
    }
    /// Returns each replica's share of the space for entries. If no replica has more in flight than
    /// that and one entry, the reserve of a full disk holds them all.
    fn get_max_credit_bytes(&self) -> u64 {
        u64::MAX
    }
    /// Starts writing a large payload to unused space, ahead of the mutation that names it, so that
    /// the mutations after that one do not wait for the payload. This is no mutation, and it may be
    /// repeated or left unused. The payload is identified by the address of its bytes. Consecutive
    /// mutations may each name a part of it, from its start on.
    ///
    /// Returns false while the write runs; ask again after [`Self::complete`].
    fn stage_data(&mut self, _replica: ReplicaId, _first_block: u64, _data: &BlockData) -> bool {
        true
    }
    /// Puts `entry` in the tail, replacing any entry at its index, which may be below the commit index.
    fn append_entry(&mut self, replica: ReplicaId, entry: Entry) -> Result<(), StorageError>;
    /// As [`Self::append_entry`], with all space that the disk can spare: a takeover serves no read and
    /// no discard until its recovered entries, a few MiB at most, are on a quorum.
    fn append_recovered_entry(
        &mut self,
        replica: ReplicaId,
        entry: Entry,
    ) -> Result<(), StorageError> {
        self.append_entry(replica, entry)
    }
    /// Removes the tail entry at `index` without applying it.
    fn drop_entry(&mut self, replica: ReplicaId, index: LogIndex);
    /// Raises the commit index to at least `commit_index`, then moves every tail entry at or below
    /// the commit index into the blocks and into [`Progress::applied`]. An entry never overwrites a
    /// block of a higher version or of another layer, and a released one changes no block. Called for most messages, so it is cheap when nothing changes.
    fn commit_entries(&mut self, replica: ReplicaId, commit_index: LogIndex);
    /// Stores each block of `runs` over a lower version, and, unless it is corrupt, over an equal one.
    /// That applies within the layer of each run, so runs of different layers may overlap. Released
    /// ones are ignored. A full disk refuses `runs` if they put data where their layer has none.
    fn repair_blocks(
        &mut self,
        replica: ReplicaId,
        runs: Vec<BlockRun>,
    ) -> Result<(), StorageError>;
    /// Adds the indexes `1..=index` to [`Progress::applied`]. `index` is at most the commit index.
    fn mark_complete(&mut self, replica: ReplicaId, index: LogIndex);

    /// Replaces the replica's layers, which are flat at first. It is no mutation if they are equal.
    /// Merged and released versions vanish at once, and their space is freed later, even on a full disk.
    ///
    /// There are at most [`crate::MAX_CUT_COUNT`] cuts, and a new one is at or above every applied
    /// version. New dead versions start right above a cut, or at 1. A released version stays dead until
    /// [`Self::get_purged_versions`] has included it, and is never stored again afterwards.
    /// A removed cut may return, and a release may be undone, but what they kept is then undefined.
    fn set_layers(&mut self, replica: ReplicaId, layers: Layers);
    fn get_layers(&self, replica: ReplicaId) -> Option<&Layers>;
    /// Returns released versions that no crash brings back. It gains each of them without further calls.
    fn get_purged_versions(&self, replica: ReplicaId) -> RangeSet<LogIndex>;
    /// Returns an estimate of the data in each layer, by its index. It may lag by some seconds.
    fn get_layer_bytes(&self, replica: ReplicaId) -> Vec<u64>;

    /// Returns `None` if the replica has nothing to import.
    fn get_import_progress(&self, _replica: ReplicaId) -> Option<ImportProgress> {
        None
    }
    /// Stores `runs` as [`Self::repair_blocks`] does, even on a full disk, and moves the cursor to the
    /// end of `blocks`. They start at the cursor, and `runs` are all their [`Query::Changes`].
    fn import_blocks(
        &mut self,
        _replica: ReplicaId,
        _blocks: Range<u64>,
        _runs: Vec<BlockRun>,
    ) -> Result<(), StorageError> {
        Err(StorageError::Unavailable)
    }

    fn get_progress(&self, replica: ReplicaId) -> Option<&Progress>;
    /// Returns the tail in index order. A write whose data has become unreadable has no bytes.
    fn get_tail(&self, replica: ReplicaId) -> Vec<Entry>;
    fn get_tail_epoch(&self, replica: ReplicaId, index: LogIndex) -> Option<Epoch>;
    /// Returns an estimate of the disk space that the replica's blocks take, in all layers.
    fn get_allocated_bytes(&self, replica: ReplicaId) -> u64;
    fn get_space(&self) -> DiskSpace;
    /// Whether a full disk keeps taking writes to blocks that hold data in the live layer. False if their write-back
    /// could lack space.
    fn accepts_overwrites(&self) -> bool {
        true
    }
    /// Whether a full disk has space for the version of a discard of `blocks`, if a commit needs it.
    /// `None` while metadata is being read for the answer; the caller must ask again.
    fn accepts_discard(&mut self, _replica: ReplicaId, _blocks: Range<u64>) -> Option<bool> {
        Some(true)
    }
    /// Returns how many more discards of over [`crate::MAX_ENTRY_BLOCKS`] the replica should get
    /// until it is asked again, or `None` for any number. It may refuse those far beyond that as busy.
    fn get_discard_credit(&self, _replica: ReplicaId) -> Option<u32> {
        None
    }

    fn start_query(&mut self, token: u64, replica: ReplicaId, query: Query);

    /// Returns a position that covers every mutation so far, and makes it durable without a batching
    /// delay, starting at the next [`Storage::submit`]. Cheap, and free if nothing is pending.
    fn request_sync(&mut self) -> WalPosition;
    fn get_durable_position(&self) -> WalPosition;

    /// Tells how much memory the rest of the node holds in buffers, so that caches can give way.
    fn report_buffer_bytes(&mut self, _bytes: usize) {}

    /// Processes finished disk I/O without blocking. `now` is monotonic. The node calls it at the
    /// start of each poll, and at least every 50 ms.
    fn complete(&mut self, now: Duration);
    /// Starts all disk I/O that is due, without blocking. The node calls it at the end of each poll.
    fn submit(&mut self);
    fn pop_event(&mut self) -> Option<StorageEvent>;
}
