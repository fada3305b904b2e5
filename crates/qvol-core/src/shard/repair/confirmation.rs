//! Gives [unconfirmed](BlockRun::is_unconfirmed) blocks a new checksum once the other copies agree.
//!
//! Only checksums cross the network. Anything but agreement is left to the controller, which reads all
//! copies. Until then the replica reports a need for repair, so that no other copy is deleted.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use rangemap::RangeSet;

use crate::{
    BLOCK_BYTES, BlockRun, MAX_VOLUME_BLOCKS, Member, Message, QueryResult, ReplicaId,
    ReplicaReply, Storage, StorageError,
    block::limit_range_count,
    flow::Backoff,
    shard::{
        VersionList,
        acceptor::Replica,
        context::Context,
        disk::{Disk, QueryOwner},
        repair::{
            comparison::Testimony, peer_comparison::PeerComparison, scrub::build_query,
            throttle::ByteBudget,
        },
        replicas::Replicas,
    },
    timing::SLOW_TICK,
};

const CHUNK_BYTES: u32 = 1 << 20;
/// Keeps the replica's record within its size limit. Beyond this, the closest ranges merge.
const MAX_RANGE_COUNT: usize = 64;
const MAX_PASS_INTERVAL: Duration = Duration::from_secs(2);
/// The controller reads three copies, and writes them back.
const CONTROLLER_COST_FACTOR: u64 = 6;

/// Each block is checked as soon as it is found, so at the pace of the resync, import or scrub that finds
/// it. Passes then repeat what is left in the record, at the maximum resync rate.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct ConfirmationState {
    unchecked_blocks: RangeSet<u64>,
    /// Those that were found since the running check began to read, which it must not clear.
    added_blocks: RangeSet<u64>,
    /// Where the running pass continues.
    pass_block: Option<u64>,
    backoff: Backoff,
}

impl ConfirmationState {
    fn find_pass_block(&mut self, now: Duration, unconfirmed: &RangeSet<u64>) -> Option<u64> {
        let find_from = |start: u64| {
            let blocks = unconfirmed.overlapping(start..u64::MAX).next()?;
            Some(blocks.start.max(start))
        };
        let first_block = find_from(0)?;
        self.pass_block = self.pass_block.and_then(find_from);
        if self.pass_block.is_none() && self.backoff.try_attempt(now, MAX_PASS_INTERVAL) {
            self.pass_block = Some(first_block);
        }
        self.pass_block
    }
}

/// Returns the shortest range that has all blocks of `runs`.
fn find_span<'a>(runs: impl Iterator<Item = &'a BlockRun>) -> Option<Range<u64>> {
    runs.map(BlockRun::get_blocks).reduce(|all, it| all.start.min(it.start)..all.end.max(it.end))
}

impl Replica {
    /// Must be called before `runs` are stored, if they are new here.
    pub fn record_unconfirmed_blocks(&mut self, disk: &mut Disk<impl Storage>, runs: &[BlockRun]) {
        let unconfirmed = runs.iter().filter(|run| run.is_unconfirmed() && run.is_well_formed());
        let Some(blocks) = find_span(unconfirmed) else { return };
        let state = &mut self.repair.confirmation;
        let mut recorded = self.record.unconfirmed_blocks.clone();
        for set in [&mut state.unchecked_blocks, &mut state.added_blocks, &mut recorded] {
            set.insert(blocks.clone());
            limit_range_count(set, MAX_RANGE_COUNT);
        }
        self.save_unconfirmed_blocks(disk, recorded);
    }

    /// Follows a check that found no unconfirmed block in `blocks`, or has confirmed all.
    fn clear_unconfirmed_blocks(&mut self, disk: &mut Disk<impl Storage>, blocks: Range<u64>) {
        let mut recorded = self.record.unconfirmed_blocks.clone();
        self.repair.confirmation.added_blocks.gaps(&blocks).for_each(|gap| recorded.remove(gap));
        limit_range_count(&mut recorded, MAX_RANGE_COUNT);
        self.save_unconfirmed_blocks(disk, recorded);
        self.repair.repaired_position = disk.storage.request_sync();
    }

    fn save_unconfirmed_blocks(&mut self, disk: &mut Disk<impl Storage>, blocks: RangeSet<u64>) {
        if blocks != self.record.unconfirmed_blocks {
            self.record.unconfirmed_blocks = blocks;
            self.save(disk);
        }
    }
}

#[derive(Clone, Debug, Hash)]
struct Check {
    replica: ReplicaId,
    blocks: Range<u64>,
    is_pass: bool,
    /// Once they are read: the unconfirmed blocks, as one run each, and the requests for them.
    comparison: Option<(Vec<BlockRun>, PeerComparison)>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Confirmer {
    running: Option<Check>,
    /// The replicas take turns, from the one after this.
    last_replica: ReplicaId,
    /// Cleared until the next tick once no replica has work.
    may_have_work: bool,
    /// Of the passes.
    budget: ByteBudget,
    /// They have timed out, and not answered since. They are still asked, but no check waits for them.
    silent_voters: BTreeSet<ReplicaId>,
}

#[derive(Debug, PartialEq)]
enum Decision {
    Confirmed,
    /// A voter is silent, or could not read the block.
    Undecided,
    /// A voter has other data, which the controller repairs at once.
    Contradicted,
    /// Only the controller reads tails, and replicas that have no vote.
    NeedsController,
}

/// Decides on one block, given what each other voter has said about it.
fn decide_block(own: &BlockRun, testimonies: &[Testimony], has_retained: bool) -> Decision {
    let has = |testimony| testimonies.contains(&testimony);
    let independent_count = usize::from(!own.is_second_hand())
        + testimonies.iter().filter(|it| **it == Testimony::Independent).count();
    if has(Testimony::Contradiction) {
        Decision::Contradicted
    } else if has(Testimony::Confirmation) {
        Decision::Confirmed
    } else if has(Testimony::Unknown) {
        Decision::Undecided
    } else if has(Testimony::NoCopy) || (has_retained && independent_count < 2) {
        Decision::NeedsController
    } else {
        Decision::Confirmed
    }
}

impl Confirmer {
    pub fn tick(&mut self, has_unconfirmed_blocks: bool) {
        self.may_have_work = has_unconfirmed_blocks;
        if !has_unconfirmed_blocks && self.running.is_none() {
            self.silent_voters.clear();
        }
    }

    pub fn advance(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
    ) {
        let now = context.now;
        let is_compared = |check: &mut Check| {
            check.comparison.as_ref().is_some_and(|(_, comparison)| {
                let is_silent = |voter: &Member| self.silent_voters.contains(&voter.replica);
                comparison.is_finished(now) || comparison.pending.values().all(is_silent)
            })
        };
        if let Some(check) = self.running.take_if(is_compared) {
            self.finish_check(context, disk, replicas, check);
        }
        if self.running.is_some() || !std::mem::take(&mut self.may_have_work) {
            return;
        }
        let mut candidates = Vec::from_iter(replicas.select_mut(|replica| {
            !replica.record.unconfirmed_blocks.is_empty() && replica.has_controller(now)
        }));
        if candidates.is_empty() {
            return self.silent_voters.clear();
        }
        candidates.sort_by_key(|replica| {
            (
                replica.repair.confirmation.unchecked_blocks.is_empty(),
                replica.id <= self.last_replica,
                replica.id,
            )
        });
        let next = candidates.into_iter().find_map(|replica| {
            let state = &mut replica.repair.confirmation;
            let first_block = match state.unchecked_blocks.first() {
                Some(blocks) => blocks.start,
                None if !self.budget.is_available(now) => return None,
                None => state.find_pass_block(now, &replica.record.unconfirmed_blocks)?,
            };
            Some((first_block..MAX_VOLUME_BLOCKS, state.unchecked_blocks.is_empty(), replica))
        });
        let Some((blocks, is_pass, replica)) = next else { return };
        let query = build_query(blocks.clone(), CHUNK_BYTES);
        if disk.start_query(context, replica.id, replica.get_weight(), query, QueryOwner::Confirmer)
        {
            replica.repair.confirmation.added_blocks.clear();
            // A pass that waits for its budget resumes at a tick.
            self.budget.postpone(now.saturating_sub(SLOW_TICK));
            (self.last_replica, self.may_have_work) = (replica.id, true);
            self.running = Some(Check { replica: replica.id, blocks, is_pass, comparison: None });
        }
    }

    pub fn finish_query(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        result: Result<QueryResult, StorageError>,
    ) {
        let Some(mut check) = self.running.take() else { return };
        let (Some(replica), Ok(QueryResult::Changes { runs, next_block })) =
            (replicas.get_mut(&check.replica), result)
        else {
            self.may_have_work = false;
            return;
        };
        // The scrubber has these repaired. One that was unreadable may be unconfirmed too.
        replica.record_repairs(disk, 0..0, &runs);
        if check.is_pass {
            let bytes = runs.iter().map(BlockRun::get_payload_bytes).sum::<usize>();
            self.charge_bytes(context, disk, bytes as u64);
        }
        let blocks = runs.iter().filter(|run| run.is_unconfirmed()).flat_map(BlockRun::list_blocks);
        let blocks = Vec::from_iter(blocks.filter(BlockRun::is_unconfirmed));
        let span = find_span(blocks.iter());
        let peers = Vec::from_iter(replica.list_peer_voters().filter(|_| span.is_some()));
        let comparison = PeerComparison::start(context, replica, peers, span.unwrap_or_default());
        (check.blocks.end, check.comparison) = (next_block, Some((blocks, comparison)));
        self.running = Some(check);
    }

    pub fn handle_versions(&mut self, voter: ReplicaId, token: u64, versions: &VersionList) {
        self.silent_voters.remove(&voter);
        if let Some(Check { comparison: Some((_, comparison)), .. }) = &mut self.running {
            comparison.handle_versions(token, versions);
        }
    }

    fn charge_bytes(&mut self, context: &Context, disk: &Disk<impl Storage>, bytes: u64) {
        self.budget
            .charge(bytes.max(BLOCK_BYTES), disk.get_resync_limits(context).max_rate.as_u64());
    }

    fn finish_check(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        Check { replica, mut blocks, is_pass, comparison }: Check,
    ) {
        let replica = replicas.get_mut(&replica).filter(|replica| replica.is_intact());
        let (Some(replica), Some((mut own_blocks, comparison))) = (replica, comparison) else {
            return;
        };
        let last_end = own_blocks.last().map_or(0, |run| run.get_blocks().end);
        let answered_ends = comparison.answers.iter().map(|(_, it)| it.get_blocks().end);
        if let Some(end) = answered_ends.filter(|end| *end < last_end).min() {
            blocks.end = end.max(blocks.start + 1);
            own_blocks.retain(|run| run.first_block < blocks.end);
        }
        let voters = Vec::from_iter(replica.list_peer_voters());
        let has_retained = replica.record.config.as_ref().is_some_and(|it| !it.retained.is_empty());
        let (mut confirmed, mut disputed, mut is_clear) = (Vec::new(), None::<Range<u64>>, true);
        for own in own_blocks {
            let testimonies = Vec::from_iter(voters.iter().map(|voter| {
                let answer = comparison.answers.iter().find(|(peer, _)| peer == voter);
                answer.map_or(Testimony::Unknown, |(_, versions)| versions.get_testimony(&own))
            }));
            match decide_block(&own, &testimonies, has_retained) {
                Decision::Confirmed => confirmed.push(own.renew_checksums()),
                Decision::Undecided => is_clear = false,
                Decision::NeedsController if !is_pass => is_clear = false,
                Decision::NeedsController | Decision::Contradicted => {
                    disputed.get_or_insert(own.get_blocks()).end = own.get_blocks().end;
                }
            }
        }
        is_clear &=
            confirmed.is_empty() || disk.storage.repair_blocks(replica.id, confirmed).is_ok();
        if let Some(disputed) = disputed {
            let bytes = ((disputed.end - disputed.start) * BLOCK_BYTES).min(CHUNK_BYTES.into());
            self.charge_bytes(context, disk, bytes * CONTROLLER_COST_FACTOR);
            let address = replica.get_address();
            // The data of an earlier release precedes every snapshot.
            let reply = ReplicaReply::Corrupt { blocks: disputed, version: 1 };
            context.send(address.epoch, Message::FromReplica(address, reply));
        } else if is_clear {
            replica.clear_unconfirmed_blocks(disk, blocks.clone());
        }
        let state = &mut replica.repair.confirmation;
        state.added_blocks.gaps(&blocks).for_each(|gap| state.unchecked_blocks.remove(gap));
        self.silent_voters.extend(comparison.pending.values().map(|voter| voter.replica));
        if is_pass {
            // Without a voter, the rest of a pass could confirm little.
            state.pass_block = comparison.pending.is_empty().then_some(blocks.end);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BLOCK_SIZE, BlockChecksum, BlockContent, BlockData};

    #[test]
    fn block_is_confirmed_only_by_a_confirmed_copy_or_by_all_voters() {
        use Decision::*;
        use Testimony::*;
        let checksums = vec![BlockChecksum::compute_legacy(&[0; BLOCK_SIZE])].into();
        let content =
            BlockContent::Data(BlockData { bytes: vec![0; BLOCK_SIZE].into(), checksums });
        let original = BlockRun { first_block: 0, block_count: 1, version: 1, content };
        let copy = original.clone().into_copies().remove(0);
        for (own, testimonies, has_retained, expected) in [
            (&original, [Independent, Independent], false, Confirmed),
            (&original, [Independent, Unknown], false, Undecided),
            (&original, [Confirmation, Unknown], true, Confirmed),
            (&original, [Contradiction, Unknown], false, Contradicted),
            (&original, [Independent, NoCopy], false, NeedsController),
            (&original, [Independent, SecondHand], true, Confirmed),
            (&original, [SecondHand, SecondHand], true, NeedsController),
            (&copy, [Independent, SecondHand], true, NeedsController),
            (&copy, [Independent, SecondHand], false, Confirmed),
        ] {
            assert_eq!(decide_block(own, &testimonies, has_retained), expected, "{testimonies:?}");
        }
    }
}
