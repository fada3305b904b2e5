//! Admits the writer's requests: each at most once per epoch, and never below its watermark.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
};

use super::{Controller, reads::Purpose};
use crate::{
    AttachmentId, BlockContent, BlockRun, ControllerMessage, IoError, IoReply, Patch, Query,
    SessionAddress, Write, context::Context, gateway::frontend::MAX_WRITE_NUMBER_SPAN,
    incident::check_invariant, is_overlapping,
};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct WriteQueue {
    /// The writer has had an answer for every lower number, so such a request is a stale copy.
    watermark: u64,
    /// Every number seen from the watermark on, with its result once there is one.
    results: BTreeMap<u64, Option<Result<IoReply, IoError>>>,
    queued: VecDeque<(u64, Write)>,
}

impl WriteQueue {
    pub fn has_queued(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn requeue(&mut self, number: u64, write: Write) {
        self.queued.push_back((number, write));
    }
}

impl Controller {
    /// Whether the proposed config admits other writes than the committed one.
    pub(super) fn is_grant_changing(&self) -> bool {
        let committed = self.committed_config.as_ref();
        committed.is_some_and(|committed| committed.get_grant() != self.config.get_grant())
    }

    /// Returns the attachment whose writes are admitted, and the `writer_generation` from which they
    /// are. There is none while the writer changes.
    fn get_admitted_writer(&self) -> Option<(AttachmentId, u64)> {
        let grant = self.committed_config.as_ref()?.get_grant();
        grant.filter(|_| !self.is_grant_changing() && !self.config.is_deleted)
    }

    /// Whether a write is queued or uncommitted.
    pub(super) fn is_writing(&self) -> bool {
        !self.log.is_empty() || self.writes.has_queued()
    }

    pub(super) fn is_write_pending(&self, attachment: AttachmentId, number: u64) -> bool {
        self.get_admitted_writer().is_some_and(|(admitted, _)| admitted == attachment)
            && matches!(self.writes.results.get(&number), Some(None))
    }

    pub(super) fn handle_write(
        &mut self,
        context: &mut Context,
        address: SessionAddress,
        number: u64,
        watermark: u64,
        write: Write,
    ) {
        let is_admitted = self.get_admitted_writer().is_some_and(|(attachment, grant)| {
            attachment == address.attachment && address.writer_generation >= grant
        });
        if !is_admitted || number < self.writes.watermark {
            context.counters.stale_requests_rejected += 1;
            return;
        }
        self.writes.watermark = self.writes.watermark.max(watermark);
        while let Some(first) =
            self.writes.results.first_entry().filter(|first| *first.key() < watermark)
        {
            first.remove();
        }
        if number.wrapping_sub(self.writes.watermark) >= MAX_WRITE_NUMBER_SPAN {
            return;
        }
        match self.writes.results.get(&number) {
            Some(Some(result)) => self.finish_write(context, number, result.clone()),
            Some(None) => {}
            None => {
                self.writes.results.insert(number, None);
                self.writes.queued.push_back((number, write));
            }
        }
    }

    pub(super) fn finish_write(
        &mut self,
        context: &mut Context,
        number: u64,
        result: Result<IoReply, IoError>,
    ) {
        if let Some(stored) = self.writes.results.get_mut(&number) {
            *stored = Some(result.clone());
        }
        self.role.presence.record_write(context.now);
        if let Some(writer) =
            self.committed_config.as_ref().and_then(|config| config.writer.as_ref())
        {
            self.send_to_frontend(
                context,
                writer.attachment,
                ControllerMessage::Reply { number, result },
            );
        }
    }

    fn is_valid_write(&self, write: &Write) -> bool {
        let blocks = write.get_blocks();
        blocks.end <= self.config.get_block_count()
            && match write {
                Write::Blocks(operation) => operation.is_well_formed(),
                Write::Patch(patch) => patch.is_well_formed(),
            }
    }

    /// Gives indexes to the queued writes that can go now. The others stay queued, in order.
    pub(super) fn admit_writes(&mut self, context: &mut Context) {
        if !self.writes.has_queued() || !self.is_serving() || self.get_admitted_writer().is_none() {
            return;
        }
        let is_any_full = self.followers.iter().any(|follower| follower.is_full());
        let is_out_of_space = is_any_full && !self.has_quorum(|follower| !follower.is_full());
        // The member with room may come back, so this blocks and is no error.
        let must_wait_for_space = is_any_full
            && !self.has_quorum(|follower| !follower.is_full() && follower.is_reachable(context));
        let mut waiting = Vec::new();
        while self.can_append()
            && let Some((number, write)) = self.writes.queued.pop_front()
        {
            let blocks = write.get_blocks();
            if number < self.writes.watermark {
                context.counters.stale_requests_rejected += 1;
            } else if !self.is_valid_write(&write) {
                self.finish_write(context, number, Err(IoError::OutOfRange));
            } else if write.is_allocating() && is_out_of_space {
                self.finish_write(context, number, Err(IoError::NoSpace));
            } else if write.is_allocating() && must_wait_for_space {
                waiting.push((number, write));
            } else {
                match write {
                    Write::Blocks(operation) => self.append_operation(context, number, operation),
                    // Otherwise a short last block could never be overwritten once it is corrupt.
                    Write::Patch(patch) if patch.covers_block(self.config.size_bytes) => {
                        self.append_operation(context, number, patch.apply_to(None))
                    }
                    // The base of a patch is read from the committed blocks, so none may be pending.
                    patch if self.has_uncommitted_write(&blocks) => waiting.push((number, patch)),
                    Write::Patch(patch) => {
                        self.start_read(
                            context,
                            Query::Blocks(blocks),
                            Purpose::Patch { number, patch },
                        );
                    }
                }
            }
        }
        waiting.into_iter().rev().for_each(|write| self.writes.queued.push_front(write));
    }

    fn has_uncommitted_write(&self, blocks: &Range<u64>) -> bool {
        self.log.iter().any(|pending| is_overlapping(&pending.entry.operation.get_blocks(), blocks))
    }

    /// Appends the block `base` with `patch` applied. An entry appended to that block
    /// since the read began would have restarted the patch.
    pub(super) fn finish_patch(
        &mut self,
        context: &mut Context,
        number: u64,
        patch: &Patch,
        base: &BlockRun,
    ) {
        if number < self.writes.watermark || self.get_admitted_writer().is_none() {
            context.counters.stale_requests_rejected += 1;
            return;
        }
        let base = match &base.content {
            BlockContent::Data(data) => Some(data),
            BlockContent::Zero | BlockContent::Corrupt => None,
        };
        self.append_operation(context, number, patch.apply_to(base));
    }

    /// Drops the old writer's requests. None of them has an index that is not committed.
    pub(super) fn reset_writes(&mut self, context: &mut Context) {
        let entry_count = self.log.len();
        check_invariant!(
            context,
            self.config.volume,
            entry_count == 0,
            "the writer changed with {entry_count} entries uncommitted"
        );
        self.restart_overlapping_patches(&(0..u64::MAX));
        self.writes = WriteQueue::default();
    }
}
