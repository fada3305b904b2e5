//! Admits the writer's requests: each at most once per epoch, and never below its watermark.

use std::{collections::VecDeque, time::Duration};

use rangemap::RangeSet;

use super::{
    confirmations::Confirmations,
    meter::Receipt,
    reads::{FinishedPatch, Reads},
    replication::{Group, Replication},
    space_checks::{SpaceChecks, SpaceVerdict},
};
use crate::{
    IoError, IoReply, Operation, SessionAddress, SessionId, VolumeConfig, Write, context::Context,
    flow::SequenceMap, incident::check_invariant,
};

/// Beyond this, a write is dropped, and its frontend repeats it.
const MAX_RESULT_COUNT: usize = 4096;

type WriteResult = Result<IoReply, IoError>;

#[derive(Clone, Debug, Hash)]
enum WriteState {
    Pending(Receipt),
    Finished(WriteResult),
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Writes {
    /// The writer has had an answer for every lower number, so such a request is a stale copy.
    watermark: u64,
    /// Every number seen from the watermark on, with its result once there is one.
    results: SequenceMap<WriteState>,
    /// Half of each number that has succeeded and left `results`, because a write that waits for a
    /// corrupt block holds the watermark back. Writes have even numbers.
    written: RangeSet<u64>,
    /// The requests that have no index yet.
    queued: VecDeque<(u64, Write)>,
    /// Only a request's first reply has its receipt.
    replies: VecDeque<(u64, WriteResult, Option<Receipt>)>,
    pub space_checks: SpaceChecks,
    /// The space checks were made under this [`crate::SnapshotState::sequence`].
    snapshot_sequence: u64,
}

/// Returns the session whose writes are admitted, and the `writer_generation` from which they
/// are. There is none while the writer changes.
fn get_admitted_writer(group: &Group) -> Option<(SessionId, u64)> {
    let grant = group.get_committed_config()?.writer.get_grant();
    grant.filter(|_| !group.is_grant_changing() && !group.get_config().is_deleted)
}

fn is_valid_write(config: &VolumeConfig, write: &Write) -> bool {
    write.get_blocks().end <= config.get_block_count()
        && match write {
            Write::Blocks(operation) => operation.is_well_formed(),
            Write::Patch(patch) => patch.is_well_formed(),
        }
}

/// Returns how long ago the client submitted the write that has `state`.
fn get_write_age(context: &Context, state: Option<&WriteState>) -> Duration {
    let Some(WriteState::Pending(receipt)) = state else { return Duration::ZERO };
    context.get_elapsed(receipt.received_at)
        + Duration::from_micros(receipt.share.age_micros.into())
}

impl Writes {
    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    /// Returns when the first write that waits for an index arrived.
    pub fn find_first_queued_time(&self) -> Option<Duration> {
        match self.results.get(self.queued.front()?.0)? {
            WriteState::Pending(receipt) => Some(receipt.received_at),
            WriteState::Finished(_) => None,
        }
    }

    pub fn is_pending(&self, group: &Group, session: SessionId, number: u64) -> bool {
        get_admitted_writer(group).is_some_and(|(admitted, _)| admitted == session)
            && matches!(self.results.get(number), Some(WriteState::Pending(_)))
    }

    fn is_current(&self, group: &Group, address: SessionAddress, number: u64) -> bool {
        number >= self.watermark
            && get_admitted_writer(group).is_some_and(|(session, grant)| {
                session == address.session && address.writer_generation >= grant
            })
    }

    /// Whether write `number` is the writer's, and is neither stale nor a repetition.
    pub fn is_new(&self, group: &Group, address: SessionAddress, number: u64) -> bool {
        self.is_current(group, address, number)
            && !self.results.contains_key(number)
            && !self.is_compacted(number)
    }

    fn is_compacted(&self, number: u64) -> bool {
        number.is_multiple_of(2) && self.written.contains(&(number / 2))
    }

    /// Returns whether another result fits.
    fn make_room(&mut self) -> bool {
        if self.results.len() + self.written.len() >= MAX_RESULT_COUNT {
            let is_written = |number: u64, state: &WriteState| {
                number.is_multiple_of(2) && matches!(state, WriteState::Finished(Ok(_)))
            };
            let compact_result = |number, _| self.written.insert(number / 2..number / 2 + 1);
            self.results.remove_where(0..u64::MAX, is_written, compact_result);
        }
        self.results.len() + self.written.len() < MAX_RESULT_COUNT
    }

    /// Returns true if the write is new. [`Self::queue_write`] or [`Self::finish_write`] must follow.
    pub fn accept_write(
        &mut self,
        context: &mut Context,
        group: &Group,
        address: SessionAddress,
        number: u64,
        watermark: u64,
        receipt: Receipt,
    ) -> bool {
        if !self.is_current(group, address, number) {
            context.counters.stale_requests_rejected += 1;
            return false;
        }
        self.watermark = self.watermark.max(watermark);
        while self.results.get_first().is_some_and(|(first, _)| first < watermark) {
            self.results.pop_first();
        }
        if self.written.first().is_some_and(|first| first.start < watermark / 2) {
            self.written.remove(0..watermark / 2);
        }
        if self.is_compacted(number) {
            self.replies.push_back((number, Ok(IoReply::Written), None));
            return false;
        }
        let needs_room = number > self.watermark && !self.results.contains_key(number);
        if number < self.watermark || (needs_room && !self.make_room()) {
            return false;
        }
        match self.results.get(number) {
            Some(WriteState::Finished(result)) => {
                self.replies.push_back((number, result.clone(), None))
            }
            Some(WriteState::Pending(_)) => {}
            None => return self.results.insert(number, WriteState::Pending(receipt)),
        }
        false
    }

    pub fn queue_write(&mut self, number: u64, write: Write) {
        self.queued.push_back((number, write));
    }

    /// Fails the admitted writer's request `number`, if it still waits for an index.
    pub fn cancel_write(&mut self, number: u64) {
        if let Some(index) = self.queued.iter().position(|(other, _)| *other == number) {
            self.queued.remove(index);
            self.finish_write(number, Err(IoError::NotWriter));
        }
    }

    /// Drops the requests that have no index, as if they were lost. A live frontend repeats them.
    pub fn drop_unstarted_writes(&mut self, reads: &mut Reads) {
        reads.cancel_patches(&(0..u64::MAX), |number, _| _ = self.results.remove(number));
        self.queued.drain(..).for_each(|(number, _)| _ = self.results.remove(number));
    }

    pub fn finish_write(&mut self, number: u64, result: WriteResult) {
        let receipt = self.results.get_mut(number).and_then(|state| {
            match std::mem::replace(state, WriteState::Finished(result.clone())) {
                WriteState::Pending(receipt) => Some(receipt),
                WriteState::Finished(_) => None,
            }
        });
        self.replies.push_back((number, result, receipt));
    }

    /// Returns the next answer for the committed config's writer.
    pub fn pop_reply(&mut self) -> Option<(u64, WriteResult, Option<Receipt>)> {
        self.replies.pop_front()
    }

    /// Gives indexes to the queued writes that can go now. The others stay queued, in order.
    pub fn admit_writes(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        reads: &mut Reads,
        confirmations: &mut Confirmations,
    ) {
        self.restart_outdated_checks(replication, reads);
        let group = replication.get_group();
        self.space_checks.remove_obsolete(context, group, self.watermark);
        if !self.has_queued() || !replication.is_serving() || get_admitted_writer(group).is_none() {
            return;
        }
        if group.get_committed_config().is_some_and(|config| config.lacks_write_voters()) {
            return;
        }
        let mut waiting = Vec::new();
        while replication.can_append(context)
            && let Some((number, write)) = self.queued.pop_front()
        {
            let config = replication.get_config();
            if number < self.watermark {
                context.counters.stale_requests_rejected += 1;
            } else if !is_valid_write(config, &write) {
                self.finish_write(number, Err(IoError::OutOfRange));
            } else if matches!(&write, Write::Blocks(operation) if operation.is_large_discard())
                && !replication.get_group().has_discard_credit(context)
            {
                waiting.push((number, write));
            } else {
                let size_bytes = config.size_bytes;
                let verdict = self.space_checks.check_write(
                    context,
                    replication,
                    confirmations,
                    number,
                    &write,
                    |context| get_write_age(context, self.results.get(number)),
                );
                let operation = match write {
                    _ if verdict == SpaceVerdict::Wait => {
                        waiting.push((number, write));
                        continue;
                    }
                    _ if verdict == SpaceVerdict::Refuse => {
                        self.finish_write(number, Err(IoError::NoSpace));
                        continue;
                    }
                    _ if verdict == SpaceVerdict::Redundant => {
                        self.finish_write(number, Ok(IoReply::Written));
                        continue;
                    }
                    Write::Blocks(operation) => match verdict {
                        SpaceVerdict::AdmitPart { first_block, block_count } => {
                            Operation::Zero { first_block, block_count }
                        }
                        _ => operation,
                    },
                    // Otherwise a short last block could never be overwritten once it is corrupt.
                    Write::Patch(patch) if patch.covers_block(size_bytes) => patch.apply_to(None),
                    // The base of a patch is read from the committed blocks, so none may be pending.
                    patch if replication.get_log().has_write_to(&patch.get_blocks()) => {
                        waiting.push((number, patch));
                        continue;
                    }
                    Write::Patch(patch) => {
                        reads.start_patch(context, replication, number, patch);
                        continue;
                    }
                };
                self.append_operation(context, replication, reads, number, operation);
            }
        }
        waiting.into_iter().rev().for_each(|write| self.queued.push_front(write));
    }

    /// After a cut an overwrite needs space, so each write that has no index is checked again.
    fn restart_outdated_checks(&mut self, replication: &Replication, reads: &mut Reads) {
        let sequence = replication.get_config().snapshots.sequence;
        if std::mem::replace(&mut self.snapshot_sequence, sequence) != sequence {
            self.space_checks.clear_checks();
            reads.cancel_patches(&(0..u64::MAX), |number, patch| {
                self.queued.push_back((number, Write::Patch(patch)));
            });
        }
    }

    /// Fails write `number` if it waits for its base, which may take until a host returns.
    pub fn cancel_patch(&mut self, reads: &mut Reads, number: u64) {
        reads.cancel_patches(&(0..u64::MAX), |other, patch| match other == number {
            true => self.finish_write(number, Err(IoError::NotWriter)),
            false => self.queued.push_back((other, Write::Patch(patch))),
        });
    }

    /// Appends the patches whose base has been read.
    pub fn finish_patches(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        reads: &mut Reads,
    ) {
        self.restart_outdated_checks(replication, reads);
        while let Some(FinishedPatch { number, patch, base }) = reads.pop_finished_patch() {
            let is_admitted =
                number >= self.watermark && get_admitted_writer(replication.get_group()).is_some();
            match base {
                Err(error) => self.finish_write(number, Err(error)),
                Ok(_) if !is_admitted => context.counters.stale_requests_rejected += 1,
                Ok(base) => {
                    let operation = patch.apply_to(base.as_ref());
                    self.append_operation(context, replication, reads, number, operation);
                }
            }
        }
    }

    /// Queues the patches again whose base `operation` replaces.
    fn append_operation(
        &mut self,
        context: &mut Context,
        replication: &mut Replication,
        reads: &mut Reads,
        number: u64,
        operation: Operation,
    ) {
        reads.cancel_patches(&operation.get_blocks(), |number, patch| {
            self.queued.push_back((number, Write::Patch(patch)));
        });
        reads.record_readable_blocks(operation.get_blocks());
        let admission = self.space_checks.take_admission(number);
        replication.append_operation(context, number, operation, admission);
    }

    /// Drops the old writer's requests. None of them has an index that is not committed.
    pub fn reset_writes(
        &mut self,
        context: &mut Context,
        replication: &Replication,
        reads: &mut Reads,
    ) {
        let log = replication.get_log();
        let entry_count = log.get_last_index() - log.get_commit_index();
        check_invariant!(
            context,
            replication.get_config().volume,
            !replication.has_own_entries(),
            "the writer changed with {entry_count} entries uncommitted"
        );
        reads.cancel_patches(&(0..u64::MAX), |_, _| {});
        *self = Self::default();
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::replication::tests::{DISCARD, assert_violation, start_replication},
        *,
    };

    #[test]
    fn a_change_of_writer_with_an_uncommitted_entry_stops_the_volume() {
        let (mut context, mut replication) = start_replication();
        let (mut writes, mut reads) = (Writes::default(), Reads::default());
        writes.reset_writes(&mut context, &replication, &mut reads);
        assert_eq!(context.incidents.list_all(), []);
        replication.append_operation(&mut context, 1, DISCARD, Default::default());
        writes.reset_writes(&mut context, &replication, &mut reads);
        assert_violation(&context, "the writer changed with 1 entries uncommitted");
    }
}
