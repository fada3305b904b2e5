//! Copies the blocks that are still in an earlier release's files, one replica of the disk at a time.
//!
//! A volume's replicas take turns, in the order of their ids, and each is compared with another before
//! the next one starts. Others may overlap, but the last always waits, and no comparison counts against
//! an unverified copy. So a defect of the import cannot destroy all copies. See `docs/import.md`.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use bytes::Bytes;

use crate::{
    BLOCK_BYTES, BlockContent, BlockData, BlockRun, IMPORT_CHUNK_BYTES, ImportReference,
    ImportState, ImportStatus, LogIndex, MAX_ENTRY_BLOCKS, MAX_VOLUME_BLOCKS, Member, QueryResult,
    ReplicaAddress, ReplicaId, ReplicaRequest, Storage, StorageError,
    shard::{
        VersionList,
        acceptor::Replica,
        context::Context,
        disk::{Disk, QueryOwner},
        repair::{
            peer_comparison::PeerComparison,
            scrub::build_query,
            throttle::{Direction, Throttle},
        },
        replicas::Replicas,
    },
};

/// The time that a repair, or a silent peer, gets before a chunk is read again.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A chunk holds what the rate allows in this time, so it shrinks when guests' latency cuts the rate.
const CHUNK_TIME: Duration = Duration::from_millis(4);

/// One replica's part. The storage has its cursor, and its record says whether a comparison is due.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct ReplicaImport {
    /// The members that have said that they no longer hold the turn.
    finished_peers: BTreeSet<ReplicaId>,
    /// When each other predecessor got its oldest unanswered request, while the volume had a controller.
    asked_at: BTreeMap<ReplicaId, Duration>,
    /// The later voter whose last answer was that it still has its old files.
    waiting_successor: Option<ReplicaId>,
    /// The peers whose last answer was [`ImportReference::Unverified`].
    unverified_peers: BTreeSet<ReplicaId>,
    retry_at: Duration,
    /// The block at which the last chunk failed, for a reason that the next attempt may find again.
    failed_block: Option<u64>,
    /// `failed_block` is corrupt, and is imported once this replica has the turn.
    is_waiting_for_turn: bool,
    compared_block: u64,
    /// A peer that is not complete through this index may lack any block, so it proves nothing.
    required_index: Option<LogIndex>,
    /// Each failed comparison moves on to the next peer.
    failure_count: usize,
}

/// Blocks on their way to the storage.
#[derive(Clone, Debug, Hash)]
pub struct ImportChunk {
    pub replica: ReplicaId,
    pub blocks: Range<u64>,
    pub runs: Vec<BlockRun>,
    /// The data of adjacent runs with its first block. The runs hold slices of it, so they are stored
    /// contiguously whatever their versions.
    payloads: Vec<(u64, BlockData)>,
}

impl ImportChunk {
    /// `runs` are the [`crate::Query::Changes`] of `blocks`. The chunk may have only a prefix of them.
    pub fn new(replica: ReplicaId, blocks: Range<u64>, runs: Vec<BlockRun>) -> Self {
        // An extent that two chunks shared would be stored in two parts.
        let aligned_end = blocks.end - blocks.end % MAX_ENTRY_BLOCKS;
        let blocks = if aligned_end > blocks.start { blocks.start..aligned_end } else { blocks };
        let runs = (runs.into_iter().filter(|run| run.first_block < blocks.end))
            .map(|run| run.slice(run.first_block..run.get_blocks().end.min(blocks.end)));
        let split_run = |run: BlockRun| {
            let Range { start, end } = run.get_blocks();
            let boundary = (start + 1).next_multiple_of(MAX_ENTRY_BLOCKS);
            match run.get_data().is_some() && boundary < end {
                true => vec![run.slice(start..boundary), run.slice(boundary..end)],
                false => vec![run],
            }
        };
        let runs = runs.flat_map(BlockRun::renew_confirmed_checksums);
        let (mut runs, mut payloads) = (Vec::from_iter(runs.flat_map(split_run)), Vec::new());
        let is_joined = |left: &BlockRun, right: &BlockRun| {
            left.get_data().and(right.get_data()).is_some()
                && left.get_blocks().end == right.first_block
                && !right.first_block.is_multiple_of(MAX_ENTRY_BLOCKS)
        };
        for group in runs.chunk_by_mut(is_joined).filter(|group| group[0].get_data().is_some()) {
            let parts = || group.iter().filter_map(BlockRun::get_data);
            let mut bytes = Bytes::from(Vec::from_iter(parts().map(|it| &it.bytes[..])).concat());
            let checksums = parts().flat_map(|data| data.checksums.iter().copied()).collect();
            payloads.push((group[0].first_block, BlockData { bytes: bytes.clone(), checksums }));
            for run in group {
                if let BlockContent::Data(data) = &mut run.content {
                    data.bytes = bytes.split_to(data.bytes.len());
                }
            }
        }
        Self { replica, blocks, runs, payloads }
    }

    /// Returns whether [`Storage::stage_data`] has finished for all payloads.
    pub fn stage_data(&self, storage: &mut impl Storage) -> bool {
        let results = self.payloads.iter().map(|it| storage.stage_data(self.replica, it.0, &it.1));
        results.filter(|is_ready| !is_ready).count() == 0
    }
}

/// The first one goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    /// Guests would soon get `ENOSPC`, so it waits for no resync and no throttle.
    SpaceIsShort,
    Comparison,
    Started,
    NotStarted,
}

/// A replica's next query.
struct Plan {
    rank: Rank,
    blocks: Range<u64>,
    max_bytes: u32,
}

impl Replica {
    pub fn get_import_status(&self, disk: &Disk<impl Storage>) -> Option<ImportStatus> {
        let progress = disk.storage.get_import_progress(self.id);
        let state = match &progress {
            None if !self.record.needs_import_comparison => {
                (!self.record.unconfirmed_blocks.is_empty()).then_some(ImportState::Confirming)?
            }
            _ if self.import.failed_block.is_some() => ImportState::Blocked,
            None => ImportState::Comparing,
            Some(progress) if progress.blocks.start > 0 => ImportState::Copying,
            Some(_) => ImportState::Waiting,
        };
        Some(ImportStatus {
            state,
            is_waiting_for_space: (progress.as_ref())
                .is_some_and(|it| it.is_space_short && it.max_chunk_bytes == 0),
            unconfirmed_offset: (self.record.unconfirmed_blocks.iter().next())
                .map(|blocks| blocks.start * BLOCK_BYTES),
            remaining_bytes: progress.map_or(0, |it| it.remaining_bytes),
            blocked_offset: self.import.failed_block.map(|block| block * BLOCK_BYTES),
        })
    }

    /// Whether the volume's later replicas wait for this one. One that cannot read a block lets them pass.
    pub fn holds_import_turn(&self, disk: &Disk<impl Storage>) -> bool {
        self.is_intact()
            && match disk.storage.get_import_progress(self.id) {
                Some(_) => self.import.failed_block.is_none() || self.import.is_waiting_for_turn,
                None => self.record.needs_import_comparison,
            }
    }

    pub fn get_import_reference(&self, disk: &Disk<impl Storage>) -> ImportReference {
        if self.record.needs_import_comparison {
            ImportReference::Unverified
        } else if disk.storage.get_space().is_full {
            ImportReference::Full
        } else {
            ImportReference::Verified
        }
    }

    /// Returns the voter whose turn is the last, unless that is this replica.
    fn find_last_importer(&self) -> Option<Member> {
        self.list_peer_voters().max_by_key(|it| it.replica).filter(|it| it.replica > self.id)
    }

    /// Whether another copy stays in its old files until this one has been compared.
    fn has_waiting_successor(&self) -> bool {
        (self.find_last_importer())
            .is_some_and(|it| Some(it.replica) == self.import.waiting_successor)
    }

    fn list_import_predecessors(&self) -> impl Iterator<Item = Member> {
        let members = self.record.config.iter().flat_map(|config| config.get_members());
        members
            .filter(|it| it.replica < self.id && !self.import.finished_peers.contains(&it.replica))
    }

    /// A member that is silent for `replace_delay` may have no host to replace it, so it loses its turn.
    /// Only a minority can, so that the last replica still follows one that has passed.
    fn has_import_turn(&self, context: &Context) -> bool {
        let is_absent = |member: Member| {
            let asked_at = self.import.asked_at.get(&member.replica);
            asked_at.is_some_and(|at| context.now - *at >= context.settings.replace_delay)
        };
        self.has_controller(context.now)
            && self.list_import_predecessors().all(is_absent)
            && self.record.config.iter().all(|config| config.has_quorum(|it| !is_absent(it)))
    }

    fn plan_import(&self, context: &Context, disk: &Disk<impl Storage>) -> Option<Plan> {
        let now = context.now;
        if !self.is_intact() || now < self.import.retry_at {
            return None;
        }
        let Some(progress) = disk.storage.get_import_progress(self.id) else {
            let blocks = self.import.compared_block..MAX_VOLUME_BLOCKS;
            let plan = Plan { rank: Rank::Comparison, blocks, max_bytes: IMPORT_CHUNK_BYTES };
            return (self.record.needs_import_comparison && self.has_controller(now))
                .then_some(plan);
        };
        let is_started = progress.blocks.start > 0;
        let may_copy = is_started
            || self.has_import_turn(context)
            || (progress.is_space_short && self.has_waiting_successor());
        let rank = match (progress.is_space_short, is_started) {
            (true, _) => Rank::SpaceIsShort,
            (false, true) => Rank::Started,
            (false, false) => Rank::NotStarted,
        };
        let plan = Plan { rank, blocks: progress.blocks, max_bytes: progress.max_chunk_bytes };
        (may_copy && plan.max_bytes > 0).then_some(plan)
    }

    fn postpone_import(&mut self, context: &Context, failed_block: Option<u64>) {
        (self.import.retry_at, self.import.failed_block) =
            (context.now + RETRY_DELAY, failed_block);
        self.import.is_waiting_for_turn = false;
    }

    fn set_import_comparison(&mut self, disk: &mut Disk<impl Storage>, is_needed: bool) {
        if std::mem::replace(&mut self.record.needs_import_comparison, is_needed) != is_needed {
            self.save(disk);
        }
    }

    fn finish_import(&mut self, disk: &mut Disk<impl Storage>) {
        self.set_import_comparison(disk, false);
        disk.storage.request_sync();
        let volume = self.record.config.as_ref().map(|config| config.name.as_str());
        tracing::info!(volume, "import finished");
    }
}

#[derive(Clone, Debug, Hash)]
enum Step {
    ReadingSource {
        first_block: u64,
    },
    Writing,
    /// `complete_index` is that of the start of the query.
    ReadingCopy {
        first_block: u64,
        complete_index: LogIndex,
    },
    /// The last field is that of the peer's answer.
    Comparing(VersionList, PeerComparison, ImportReference),
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Importer {
    running: Option<(ReplicaId, Step)>,
    /// Cleared until the next tick once no replica has work.
    may_have_work: bool,
    /// The last chunk had [`Rank::SpaceIsShort`].
    is_unthrottled: bool,
    /// No replica has anything left to import, which is final.
    is_finished: bool,
}

impl Importer {
    pub fn tick(&mut self) {
        self.may_have_work = !self.is_finished;
    }

    pub fn get_deadline(&self, throttle: &Throttle) -> Option<Duration> {
        let time = throttle.get_available_time(Direction::Inbound);
        let time = if self.is_unthrottled { Duration::ZERO } else { time };
        (self.may_have_work && self.running.is_none()).then_some(time)
    }

    /// Asks the replicas that come first, and the last one, whether they are done.
    pub fn request_turns(
        &mut self,
        context: &mut Context,
        disk: &Disk<impl Storage>,
        replicas: &mut Replicas,
    ) {
        self.is_finished =
            self.is_finished || replicas.values().all(|it| it.get_import_status(disk).is_none());
        if self.is_finished {
            return;
        }
        for replica in replicas.values_mut() {
            let state = replica.get_import_status(disk).map(|it| it.state);
            if !matches!(state, Some(ImportState::Waiting | ImportState::Blocked)) {
                continue;
            }
            let ReplicaAddress { volume, epoch, .. } = replica.get_address();
            for peer in Vec::from_iter(replica.list_import_predecessors()) {
                context.send_to_replica(volume, epoch, peer, ReplicaRequest::AskImportTurn);
                replica.import.asked_at.entry(peer.replica).or_insert(context.now);
            }
            if let Some(peer) = replica.find_last_importer() {
                context.send_to_replica(volume, epoch, peer, ReplicaRequest::AskImportTurn);
            }
            if !replica.has_controller(context.now) {
                replica.import.asked_at.clear();
            }
        }
    }

    /// Takes a [`crate::ReplicaReply::ImportTurn`] from `peer`.
    pub fn handle_turn(&mut self, replicas: &mut Replicas, peer: ReplicaAddress, has_passed: bool) {
        replicas.update_volume(peer.volume, |replica| {
            if replica.list_import_predecessors().any(|it| it.replica == peer.replica) {
                replica.import.asked_at.remove(&peer.replica);
                replica.import.finished_peers.extend(has_passed.then_some(peer.replica));
            } else if replica.find_last_importer().is_some_and(|it| it.replica == peer.replica) {
                replica.import.waiting_successor = (!has_passed).then_some(peer.replica);
            }
        });
        self.may_have_work |= has_passed && !self.is_finished;
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        throttle: &Throttle,
    ) {
        let now = context.now;
        let is_compared = |(_, step): &mut (_, Step)| matches!(step, Step::Comparing(_, it, _) if it.is_finished(now));
        if let Some((id, Step::Comparing(versions, comparison, reference))) =
            self.running.take_if(is_compared)
            && let Some(replica) = replicas.get_mut(&id)
        {
            finish_comparison(context, disk, replica, &versions, &comparison, reference);
        }
        if self.get_deadline(throttle).is_none_or(|deadline| now < deadline) {
            return;
        }
        self.may_have_work = false;
        let plans = replicas.values().filter_map(|it| Some((it.plan_import(context, disk)?, it)));
        let Some((Plan { rank, blocks, mut max_bytes }, replica)) =
            plans.min_by_key(|(plan, _)| plan.rank)
        else {
            return;
        };
        self.is_unthrottled = rank == Rank::SpaceIsShort;
        if !self.is_unthrottled {
            // A resync restores redundancy, and shares the rate. On a full disk it may never end.
            let mut resyncs = replicas.values().filter_map(|replica| replica.resync.as_ref());
            if resyncs.any(|resync| resync.get_status(now).is_running)
                && !disk.storage.get_space().is_full
            {
                return;
            }
            let allowed_bytes = throttle.get_allowed_bytes(CHUNK_TIME);
            max_bytes =
                allowed_bytes.max(MAX_ENTRY_BLOCKS * BLOCK_BYTES).min(max_bytes.into()) as u32;
        }
        let (id, first_block) = (replica.id, blocks.start);
        let step = match disk.storage.get_import_progress(id) {
            Some(_) => Step::ReadingSource { first_block },
            None => Step::ReadingCopy { first_block, complete_index: disk.get_indexes(id).1 },
        };
        let query = build_query(blocks, max_bytes);
        if disk.start_query(context, id, replica.get_weight(), query, QueryOwner::Importer) {
            (self.running, self.may_have_work) = (Some((id, step)), true);
        }
    }

    pub fn finish_query(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        throttle: &mut Throttle,
        result: Result<QueryResult, StorageError>,
    ) {
        let Some((id, step)) = self.running.take() else { return };
        let Some(replica) = replicas.get_mut(&id) else { return };
        let Ok(QueryResult::Changes { mut runs, mut next_block }) = result else {
            return replica.postpone_import(context, None);
        };
        let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>() as u64;
        if !self.is_unthrottled {
            throttle.charge_local_copy(context.now, bytes.max(BLOCK_BYTES));
        }
        replica.report_corrupt_blocks(context, &runs, BlockRun::is_corrupt);
        replica.record_repairs(disk, 0..0, &runs);
        match step {
            Step::ReadingSource { first_block } => {
                // Its data may be intact, and may be the last copy. A repair or an overwrite replaces it.
                // Out of turn, the same holds for a corrupt block: the earlier replica may have the same defect.
                let has_turn = replica.has_import_turn(context);
                let must_wait =
                    |run: &BlockRun| run.is_unreadable() || (run.is_corrupt() && !has_turn);
                let mut is_waiting_for_turn = false;
                if let Some(index) = runs.iter().position(must_wait) {
                    is_waiting_for_turn = !runs[index].is_unreadable();
                    next_block = runs[index].first_block;
                    runs.truncate(index);
                }
                if next_block == first_block {
                    replica.postpone_import(context, Some(first_block));
                    replica.import.is_waiting_for_turn = is_waiting_for_turn;
                    return;
                }
                replica.record_unconfirmed_blocks(disk, &runs);
                replica.set_import_comparison(disk, true);
                disk.writes
                    .push_import(ImportChunk::new(id, first_block..next_block, runs), context.now);
                self.running = Some((id, Step::Writing));
            }
            Step::ReadingCopy { first_block, complete_index } => {
                let peers = Vec::from_iter(replica.list_peer_voters());
                let Some(index) = replica.import.failure_count.checked_rem(peers.len()) else {
                    return replica.finish_import(disk);
                };
                replica.import.required_index.get_or_insert(complete_index);
                let blocks = first_block..next_block;
                let versions = VersionList::new(blocks.clone(), complete_index, &runs);
                let comparison = PeerComparison::start(context, replica, [peers[index]], blocks);
                self.running =
                    Some((id, Step::Comparing(versions, comparison, ImportReference::Unverified)));
            }
            Step::Writing | Step::Comparing(..) => {}
        }
    }

    /// Stores `chunk`, whose turn at the disk has come.
    pub fn store_chunk(
        &mut self,
        context: &Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        ImportChunk { replica: id, blocks, runs, .. }: ImportChunk,
    ) {
        self.running = None;
        let Some(replica) = replicas.get_mut(&id) else { return };
        let first_block = blocks.start;
        match disk.storage.import_blocks(id, blocks, runs) {
            Ok(()) => replica.import.failed_block = None,
            Err(StorageError::Busy) => self.may_have_work = false,
            Err(StorageError::Unavailable) => replica.postpone_import(context, Some(first_block)),
            Err(_) => replica.postpone_import(context, None),
        }
    }

    pub fn handle_versions(
        &mut self,
        token: u64,
        versions: &VersionList,
        reference: ImportReference,
    ) {
        if let Some((_, Step::Comparing(_, comparison, slot))) = &mut self.running
            && comparison.pending.contains_key(&token)
        {
            *slot = reference;
            comparison.handle_versions(token, versions);
        }
    }
}

/// Passes the blocks of `versions` only if they are intact, and a usable peer has the same.
/// Otherwise they are repeated.
fn finish_comparison(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replica: &mut Replica,
    versions: &VersionList,
    comparison: &PeerComparison,
    reference: ImportReference,
) {
    let answer = comparison.answers.first().filter(|(peer, peer_versions)| {
        match reference {
            ImportReference::Unverified => replica.import.unverified_peers.insert(peer.replica),
            _ => replica.import.unverified_peers.remove(&peer.replica),
        };
        let is_complete = Some(peer_versions.get_complete_index()) >= replica.import.required_index;
        match reference {
            ImportReference::Verified => is_complete,
            ImportReference::Full => true,
            // If no other copy is left, waiting protects nothing.
            ImportReference::Unverified => {
                (is_complete || disk.storage.get_space().is_full)
                    && (replica.list_peer_voters())
                        .all(|it| replica.import.unverified_peers.contains(&it.replica))
            }
        }
    });
    let Some((peer, peer_versions)) = answer.filter(|_| replica.is_intact()) else {
        replica.import.failure_count += 1;
        return replica.postpone_import(context, None);
    };
    let differences = versions.find_differences(peer_versions);
    // The peer's copy goes through the same code, so a defect of the import makes both corrupt.
    let failed_block = versions.find_corrupt_block().or(differences.find_first_block());
    if failed_block.is_some() {
        replica.report_differences(context, *peer, &differences);
        replica.import.failure_count += 1;
        return replica.postpone_import(context, failed_block);
    }
    replica.import.failed_block = None;
    replica.import.compared_block = versions.get_blocks().end.min(peer_versions.get_blocks().end);
    if replica.import.compared_block >= MAX_VOLUME_BLOCKS {
        replica.finish_import(disk);
    }
}
