//! Reads every written block in the background, so that bit rot is repaired while good copies exist.
//! Each chunk's versions are then compared with those of another voter.

use std::{collections::VecDeque, ops::Range, time::Duration};

use rangemap::RangeSet;

use crate::shard::{
    acceptor::Replica,
    context::Context,
    disk::{Disk, QueryOwner},
    repair::comparison::{Differences, VersionList},
    repair::throttle::ByteBudget,
    replicas::Replicas,
};
use crate::{
    BLOCK_BYTES, BlockRun, Endpoint, IncidentKind, LIVE_CUT, LogIndex, MAX_ENTRY_BLOCKS, Member,
    Message, Query, QueryResult, REPLICA_COUNT, ReplicaAddress, ReplicaId, ReplicaReply,
    ReplicaRequest, Storage, StorageError, is_valid_range,
    protocol::snapshots::SnapshotStateVersion, timing::HOUSEKEEPING_INTERVAL,
};

/// No larger than a guest's read, for which a light guest may have to wait too.
pub(crate) const CHUNK_BYTES: u32 = (MAX_ENTRY_BLOCKS * BLOCK_BYTES) as u32;
/// A requested scrub's chunks grow up to this while it is below the minimum resync rate.
const MAX_CHUNK_BYTES: u32 = 4 * CHUNK_BYTES;
/// The pause before each pass. It keeps the scrubber out of a boot storm, and small hosts idle.
pub(crate) const PASS_DELAY: Duration = Duration::from_secs(300);
/// The time that repairs get before their chunk is scanned again.
const REPAIR_DELAY: Duration = Duration::from_millis(100);
/// A job stops comparing once its peer has let this many requests in a row time out.
const MAX_TIMEOUT_COUNT: u8 = 3;
const MAX_RETRY_COUNT: u64 = 100;
pub(crate) const COMPARISON_TIMEOUT: Duration = Duration::from_secs(1);
const ALL_BLOCKS: Range<u64> = 0..crate::MAX_VOLUME_BLOCKS;

#[derive(Clone, Debug, Hash)]
struct ScrubJob {
    replica: ReplicaId,
    /// What is left to scan, as far as it lies within the volume.
    blocks: Range<u64>,
    is_requested: bool,
    is_verification: bool,
    /// Compares with the voter that is this far after the replica in the config. With 1 on every
    /// voter, each pair of three is compared once.
    peer_offset: Option<usize>,
    timeout_count: u8,
    chunk_started_at: Option<Duration>,
    /// Queries in a row that the storage was too busy for.
    busy_count: u64,
    /// Comparisons in a row that found outdated blocks.
    retry_count: u64,
    /// The corrupt or outdated blocks that the last scan from `blocks.start` found, if it found any.
    defect_count: Option<u64>,
}

impl ScrubJob {
    fn new(replica: ReplicaId, is_requested: bool) -> Self {
        let (blocks, peer_offset) = (ALL_BLOCKS, Some(1));
        Self {
            replica,
            blocks,
            is_requested,
            is_verification: false,
            peer_offset,
            timeout_count: 0,
            chunk_started_at: None,
            busy_count: 0,
            retry_count: 0,
            defect_count: None,
        }
    }
}

#[derive(Clone, Debug, Hash)]
enum Step {
    /// The fields are the replica's values at the start of the query.
    Reading { copy_count: u64, complete_index: LogIndex, snapshots: SnapshotStateVersion },
    Comparing {
        token: u64,
        peer: Member,
        versions: VersionList,
        snapshots: SnapshotStateVersion,
        corrupt_count: u64,
        started_at: Duration,
    },
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Scrubber {
    jobs: VecDeque<ScrubJob>,
    running: Option<(ScrubJob, Step)>,
    budget: ByteBudget,
    /// The last chunk of a background pass.
    idle_since: Duration,
}

impl Scrubber {
    /// Scrubs `replica` next, at the resync rate.
    pub fn request_scrub(&mut self, replica: ReplicaId) {
        self.jobs.retain(|job| job.replica != replica);
        self.jobs.push_front(ScrubJob::new(replica, true));
        self.budget = ByteBudget::default();
    }

    /// Scrubs `replica`, and tells its controller if that ends with no corrupt block.
    pub fn request_verification(&mut self, replica: ReplicaId) {
        if !self.list_jobs().any(|job| job.is_verification && job.replica == replica) {
            self.jobs.push_front(ScrubJob {
                is_verification: true,
                peer_offset: None,
                ..ScrubJob::new(replica, true)
            });
        }
    }

    fn list_jobs(&self) -> impl Iterator<Item = &ScrubJob> {
        self.jobs.iter().chain(self.running.as_ref().map(|(job, _)| job))
    }

    /// As [`Self::request_scrub`], once for each other voter.
    fn request_full_comparison(&mut self, replica: ReplicaId) {
        self.request_scrub(replica);
        for peer_offset in (2..REPLICA_COUNT).map(Some) {
            self.jobs.push_front(ScrubJob { peer_offset, ..ScrubJob::new(replica, true) });
        }
    }

    /// Verifies the checksums of `blocks` of `replica` next, at the resync rate.
    fn request_blocks(&mut self, replica: ReplicaId, blocks: Range<u64>) {
        self.jobs.push_front(ScrubJob {
            blocks,
            peer_offset: None,
            ..ScrubJob::new(replica, true)
        });
    }

    /// Queues `job` again, after a scan up to `next_block` that found `defect_count` defective blocks.
    fn finish_chunk(
        &mut self,
        now: Duration,
        mut job: ScrubJob,
        next_block: u64,
        defect_count: u64,
    ) {
        // A busy controller or a full WAL drops repairs, so a chunk is scanned until it stops improving.
        if defect_count > 0 && job.defect_count.is_none_or(|old_count| defect_count < old_count) {
            job.defect_count = Some(defect_count);
            self.budget.postpone(now + REPAIR_DELAY);
        } else {
            (job.blocks.start, job.defect_count, job.retry_count) = (next_block, None, 0);
        }
        self.resume_job(job);
    }

    fn resume_job(&mut self, job: ScrubJob) {
        let requested_count = self.jobs.iter().take_while(|job| job.is_requested).count();
        self.jobs.insert(if job.is_requested { 0 } else { requested_count }, job);
    }

    /// Repeats a chunk that the storage was too busy for. A lasting failure lets the other jobs pass.
    fn retry_job(&mut self, context: &Context, mut job: ScrubJob) {
        self.budget.postpone(context.now + HOUSEKEEPING_INTERVAL);
        job.busy_count += 1;
        if job.busy_count < MAX_RETRY_COUNT {
            return self.resume_job(job);
        }
        tracing::warn!(replica = %job.replica, "the scrub cannot read a replica; the next pass retries");
    }

    /// Repeats a chunk whose peer does not answer.
    fn expire_comparison(&mut self, context: &Context) {
        let is_expired = |(_, step): &mut (ScrubJob, Step)| matches!(step, Step::Comparing { started_at, .. } if context.get_elapsed(*started_at) > COMPARISON_TIMEOUT);
        if let Some((mut job, _)) = self.running.take_if(is_expired) {
            job.timeout_count += 1;
            job.chunk_started_at = None;
            job.peer_offset.take_if(|_| job.timeout_count >= MAX_TIMEOUT_COUNT);
            self.resume_job(job);
        }
    }

    /// Returns when the next chunk is due, unless one is running.
    pub fn get_deadline(&self) -> Option<Duration> {
        (self.running.is_none() && !self.jobs.is_empty()).then(|| self.budget.get_available_time())
    }

    fn has_requested_job(&self, replica: ReplicaId) -> bool {
        self.list_jobs().any(|job| job.is_requested && job.replica == replica)
    }
}

/// A [`ReplicaRequest::ListVersions`] that the storage is reading, with the replica's state at its start.
#[derive(Clone, Debug, Hash)]
pub(crate) struct VersionQuery {
    node: Endpoint,
    address: ReplicaAddress,
    token: u64,
    first_block: u64,
    complete_index: LogIndex,
    snapshots: SnapshotStateVersion,
}

impl VersionQuery {
    pub fn send_reply(
        self,
        context: &mut Context,
        disk: &Disk<impl Storage>,
        replicas: &Replicas,
        runs: &[BlockRun],
        next_block: u64,
    ) {
        let Some(replica) = replicas.get(&self.address.replica).filter(|it| it.is_intact()) else {
            return;
        };
        let mut versions =
            VersionList::new(self.first_block..next_block, self.complete_index, runs);
        versions.snapshot_sequence = replica.find_result_sequence(self.snapshots);
        let reference = replica.get_import_reference(disk);
        let reply = ReplicaReply::Versions { token: self.token, versions, reference };
        context.send(self.node, Message::FromReplica(self.address, reply));
    }
}

pub(crate) fn build_query(blocks: Range<u64>, max_bytes: u32) -> Query {
    Query::Changes { blocks, excluded_versions: RangeSet::new(), max_bytes, omits_data: false }
}

impl Replica {
    /// Returns the voter that is `offset` after this one, if both can have the same config.
    fn find_scrub_peer(&self, context: &Context, offset: usize) -> Option<Member> {
        let voters = &self.record.config.as_ref()?.voters;
        let own_index = voters.iter().position(|voter| voter.replica == self.id)?;
        let peer = voters[(own_index + offset) % voters.len()];
        (peer.replica != self.id && self.has_controller(context.now)).then_some(peer)
    }

    /// Records an incident for each kind of loss, and has the controller repair what it can.
    pub fn report_differences(
        &self,
        context: &mut Context,
        peer: Member,
        differences: &Differences,
    ) {
        self.report_layer_differences(context, peer, differences, LIVE_CUT);
    }

    /// As [`Self::report_differences`], for the layer of `version`.
    fn report_layer_differences(
        &self,
        context: &mut Context,
        peer: Member,
        differences: &Differences,
        version: LogIndex,
    ) {
        let address = self.get_address();
        for (blocks, finding) in [
            (
                &differences.conflicting,
                "have different data under one version, until it is overwritten",
            ),
            (&differences.outdated, "have different versions, of which the newer is restored"),
        ] {
            if let Some(blocks) = blocks.first() {
                let [host, peer_host] =
                    [context.id, peer.node].map(|node| context.get_host_name(node));
                let offset = blocks.start * BLOCK_BYTES;
                let description =
                    format!("at byte {offset}, the replicas on {host} and {peer_host} {finding}");
                context.incidents.record(address.volume, IncidentKind::StateLost, description);
            }
        }
        // The controller reads whole pieces, so neighboring blocks share a message.
        let pieces =
            differences.outdated.iter().chain(differences.unconfirmed.iter()).map(|blocks| {
                blocks.start - blocks.start % MAX_ENTRY_BLOCKS
                    ..blocks.end.next_multiple_of(MAX_ENTRY_BLOCKS)
            });
        for blocks in RangeSet::from_iter(pieces) {
            let reply = ReplicaReply::Outdated { blocks, peer, version };
            context.send(address.epoch, Message::FromReplica(address, reply));
        }
    }

    /// Answers [`ReplicaRequest::ListVersions`].
    pub fn start_version_query(
        &self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        node: Endpoint,
        address: ReplicaAddress,
        token: u64,
        blocks: Range<u64>,
    ) {
        if is_valid_range(&blocks) {
            let owner = QueryOwner::Comparison(VersionQuery {
                node,
                address,
                token,
                first_block: blocks.start,
                complete_index: disk.get_indexes(self.id).1,
                snapshots: self.get_snapshot_state_version(),
            });
            // The read queue charges a query its `max_bytes`.
            let range_bytes = (blocks.end - blocks.start) * BLOCK_BYTES;
            let query = build_query(blocks, range_bytes.min(MAX_CHUNK_BYTES.into()) as u32);
            disk.start_query(context, self.id, self.get_weight(), query, owner);
        }
    }
}

impl Scrubber {
    pub fn advance(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &Replicas,
    ) {
        self.expire_comparison(context);
        if self.running.is_some() || !self.budget.is_available(context.now) {
            return;
        }
        let Some(mut job) = self.jobs.pop_front() else {
            if context.get_elapsed(self.idle_since) > PASS_DELAY
                && context.settings.scrub_rate.as_u64() > 0
            {
                self.idle_since = context.now;
                // In random order, so that frequent restarts do not leave the same replicas out.
                let mut ids = Vec::from_iter(replicas.values().map(|replica| replica.id));
                context.rng.shuffle(&mut ids);
                let to_job = |replica| ScrubJob::new(replica, false);
                self.jobs.extend(ids.into_iter().map(to_job));
            }
            return;
        };
        if !job.is_requested {
            self.idle_since = context.now;
        }
        let replica = replicas.get(&job.replica).filter(|replica| replica.is_intact());
        let Some(replica) = replica else { return };
        let block_count =
            replica.record.config.as_ref().map_or(0, |config| config.get_block_count());
        let blocks = job.blocks.start..job.blocks.end.min(block_count);
        if blocks.is_empty() {
            if job.is_verification && !replica.has_corrupt_blocks(disk) {
                let address = replica.get_address();
                context.send(address.epoch, Message::FromReplica(address, ReplicaReply::Verified));
            }
            return;
        }
        let (copy_count, complete_index) =
            (replica.repair.copy_count, disk.get_indexes(replica.id).1);
        let previous_start = job.chunk_started_at.replace(context.now).filter(|_| job.is_requested);
        let chunk_time = previous_start.map_or(Duration::ZERO, |at| context.get_elapsed(at));
        let min_rate = disk.get_resync_limits(context).min_rate.as_u64();
        let max_bytes = (min_rate as f64 * chunk_time.as_secs_f64()) as u32;
        if disk.start_query(
            context,
            job.replica,
            replica.get_weight(),
            build_query(blocks, max_bytes.clamp(CHUNK_BYTES, MAX_CHUNK_BYTES)),
            QueryOwner::Scrubber,
        ) {
            self.budget.postpone(context.now);
            let snapshots = replica.get_snapshot_state_version();
            self.running = Some((job, Step::Reading { copy_count, complete_index, snapshots }));
        } else {
            self.retry_job(context, job);
        }
    }

    pub fn finish_query(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        result: Result<QueryResult, StorageError>,
    ) {
        let Some((mut job, Step::Reading { copy_count, complete_index, snapshots })) =
            self.running.take()
        else {
            return;
        };
        if result == Err(StorageError::Busy) {
            return self.retry_job(context, job);
        }
        job.busy_count = 0;
        let Ok(QueryResult::Changes { runs, next_block }) = result else { return };
        let Some(replica) = replicas.get_mut(&job.replica) else { return };
        replica.report_corrupt_blocks(context, &runs, BlockRun::is_corrupt);
        replica.record_unconfirmed_blocks(disk, &runs);
        if replica.repair.copy_count == copy_count {
            replica.record_repairs(disk, job.blocks.start..next_block, &runs);
        }
        let address = replica.get_address();
        let renewed_runs = Vec::from_iter(runs.iter().filter_map(BlockRun::renew_weak_checksums));
        if !renewed_runs.is_empty()
            && !disk.storage.get_space().is_full
            && snapshots == replica.get_snapshot_state_version()
        {
            // A disk that refuses them gets them from the next scrub.
            _ = disk.storage.repair_blocks(job.replica, renewed_runs);
        }
        let peer = job.peer_offset.and_then(|offset| replica.find_scrub_peer(context, offset));
        let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>() as u64;
        context.counters.scrubbed_bytes += bytes;
        let rate = match job.is_requested {
            true => disk.get_resync_limits(context).max_rate,
            false => context.settings.scrub_rate,
        };
        self.budget.charge(bytes.max(BLOCK_BYTES), rate.as_u64());
        let corrupt_count: u64 =
            runs.iter().filter(|run| run.is_corrupt()).map(|run| run.block_count).sum();
        let Some(peer) = peer else {
            return self.finish_chunk(context.now, job, next_block, corrupt_count);
        };
        let (token, blocks) = (context.allocate_token(), job.blocks.start..next_block);
        let versions = VersionList::new(blocks.clone(), complete_index, &runs);
        let request = ReplicaRequest::ListVersions { token, blocks };
        context.send_to_replica(address.volume, address.epoch, peer, request);
        let step = Step::Comparing {
            token,
            peer,
            versions,
            snapshots,
            corrupt_count,
            started_at: context.now,
        };
        self.running = Some((job, step));
    }

    /// Takes a [`ReplicaReply::Versions`]. Reports any difference, and has outdated blocks repaired.
    pub fn finish_comparison(
        &mut self,
        context: &mut Context,
        replicas: &Replicas,
        reply_token: u64,
        peer_versions: &VersionList,
    ) {
        let is_awaited = |(_, step): &mut (ScrubJob, Step)| matches!(step, Step::Comparing { token, .. } if *token == reply_token);
        let Some((mut job, Step::Comparing { peer, versions, snapshots, corrupt_count, .. })) =
            self.running.take_if(is_awaited)
        else {
            return;
        };
        let Some(replica) = replicas.get(&job.replica).filter(|replica| replica.is_intact()) else {
            return;
        };
        let Some(state) = replica.record.config.as_ref().map(|config| &config.snapshots) else {
            return;
        };
        // Before a release, one replica may have merged under an earlier release that was never committed.
        let sequence = replica.find_result_sequence(snapshots).filter(|_| !state.needs_release());
        let is_comparable = sequence.is_some() && sequence == peer_versions.snapshot_sequence;
        if !is_comparable
            && peer_versions.get_complete_index() > 0
            && job.retry_count < MAX_RETRY_COUNT
        {
            job.retry_count += 1;
            self.budget.postpone(context.now + REPAIR_DELAY);
            return self.resume_job(job);
        }
        let (mut outdated_count, mut first_version) = (0, 1);
        for cut in state.list_cuts().chain([LIVE_CUT]).filter(|_| is_comparable) {
            let differences = versions.find_layer_differences(peer_versions, first_version..=cut);
            replica.report_layer_differences(context, peer, &differences, cut);
            outdated_count += differences.outdated.iter().map(|it| it.end - it.start).sum::<u64>();
            first_version = cut.saturating_add(1);
        }
        let next_block =
            peer_versions.get_blocks().end.min(versions.get_blocks().end).max(job.blocks.start + 1);
        job.timeout_count = 0;
        // No record lists outdated blocks, so their chunk gets more attempts than one without progress.
        job.retry_count = if outdated_count > 0 { job.retry_count + 1 } else { 0 };
        if (1..=MAX_RETRY_COUNT).contains(&job.retry_count) {
            job.defect_count = None;
        }
        self.finish_chunk(context.now, job, next_block, corrupt_count + outdated_count);
    }

    /// Scrubs the blocks that are known to be corrupt, which asks the controller to repair them, and
    /// compares each replica that may hold writes which a rollback took.
    pub fn request_rechecks(&mut self, context: &Context, replicas: &mut Replicas) {
        let has_work =
            |it: &Replica| !it.record.corrupt_blocks.is_empty() || it.doubt.needs_comparison();
        for replica in replicas.select_mut(|it| has_work(it) && it.has_controller(context.now)) {
            if !self.has_requested_job(replica.id) && replica.try_recheck(context.now) {
                for blocks in replica.record.corrupt_blocks.iter() {
                    self.request_blocks(replica.id, blocks.clone());
                }
            }
            if replica.doubt.take_comparison_request() {
                self.request_full_comparison(replica.id);
            }
        }
    }
}
