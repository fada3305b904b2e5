//! Rewrites fragmented ranges to contiguous space in the background, one chunk at a time.
//!
//! It reads a chunk, stages its data, and returns repairs at the blocks' own versions. So it needs no
//! state on the disk, and a chunk that changes meanwhile is left as it is.

use std::{mem, time::Duration};

use bytes::Bytes;
use qvol_core::{BLOCK_SIZE, BlockContent, BlockRun, Priority, Query, QueryResult, ReplicaId};

use super::{
    fragments::find_fragmented_blocks,
    placer::Placer,
    query::Queries,
    replica::Replica,
    run::{Content, Run},
    store::Store,
    view::View,
};
use crate::{flow::StagingKey, replica_log::Generation};

/// Bounds the time of one call.
const MAX_CHECKED_CHUNK_COUNT: usize = 16;
/// Beside a light guest, the pause after a chunk is this many times its duration. Otherwise it is as long.
const LIGHT_PAUSE_FACTOR: u32 = 7;
/// It leaves this fraction of the free space in empty regions, for first writes.
const MIN_CONTIGUOUS_SHARE: f64 = 0.25;

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Reading,
    Staging(StagingKey, Vec<BlockRun>),
}

#[derive(Default)]
pub struct Rewriter {
    stage: Stage,
    /// Of the running chunk. Absent once that is cancelled.
    replica: Option<ReplicaId>,
    start_time: Duration,
    resume_time: Duration,
    /// The last generation that holds an extent of it, until its checkpoint.
    holding_generation: Option<Generation>,
}

fn can_rewrite(store: &Store, id: ReplicaId) -> bool {
    store.state.get_healthy_replica(id).is_some_and(Replica::can_be_rewritten)
}

impl Rewriter {
    pub fn is_idle(&self) -> bool {
        matches!(self.stage, Stage::Idle)
    }

    /// Whether it holds an extent that it may never log.
    pub fn has_hold(&self) -> bool {
        self.holding_generation.is_some()
    }

    pub fn record_checkpoint(&mut self, generation: Generation) {
        if !matches!(self.stage, Stage::Staging(..)) {
            self.holding_generation.take_if(|holding| *holding <= generation);
        }
    }

    pub fn get_resume_time(&self) -> Duration {
        self.resume_time
    }

    pub fn pause_until(&mut self, time: Duration) {
        self.resume_time = self.resume_time.max(time);
    }

    /// Follows a change after which the versions that were read must not be stored again.
    pub fn cancel_chunk(&mut self, replica: ReplicaId) {
        self.replica.take_if(|it| *it == replica);
    }

    /// Starts reading the next chunk. Returns whether it should be called again at its resume time.
    pub fn start_chunk(&mut self, now: Duration, store: &mut Store, queries: &mut Queries) -> bool {
        let Store { space, allocator, .. } = store;
        if space.get_disk_space(allocator).is_full
            || space.get_contiguous_share(allocator) < MIN_CONTIGUOUS_SHARE
        {
            return false;
        }
        if now < self.resume_time {
            return true;
        }
        for _ in 0..MAX_CHECKED_CHUNK_COUNT {
            let Some((id, blocks)) = store.fragments.get_chunk() else { return false };
            let runs = match can_rewrite(store, id) {
                true => {
                    store.state.replicas[&id].resolve_blocks(&mut store.map, blocks, View::LIVE)
                }
                false => Ok(Vec::new()),
            };
            let Ok(runs) =
                runs.map_err(|page| queries.read_page(store, page, Priority::Background))
            else {
                return false;
            };
            store.fragments.remove_chunk();
            if runs.iter().all(Run::is_identified_by_checksums)
                && let Some(blocks) = find_fragmented_blocks(&runs)
            {
                (self.stage, self.replica, self.start_time) = (Stage::Reading, Some(id), now);
                queries.start(store, None, id, Query::Blocks(blocks), Priority::Background);
                return false;
            }
        }
        true
    }

    /// Returns the repairs of the running chunk, once their data is staged.
    pub fn advance_chunk(
        &mut self,
        now: Duration,
        has_light_guest: bool,
        store: &mut Store,
        (queries, placer): (&mut Queries, &mut Placer),
    ) -> Option<(ReplicaId, Vec<BlockRun>)> {
        let replica = self.replica.filter(|id| can_rewrite(store, *id));
        match &self.stage {
            Stage::Idle => return None,
            Stage::Reading => {
                if let (Ok(QueryResult::Blocks(mut runs)), Some(id)) =
                    (queries.take_own_result()?, replica)
                    && let Some(bytes) = join_data(&mut runs)
                {
                    let key = StagingKey::new(id, runs[0].first_block, &bytes);
                    placer.stage_payload(store, key, bytes, Priority::Background);
                    self.stage = Stage::Staging(key, runs);
                    self.holding_generation = Some(store.state.generation);
                    return None;
                }
            }
            Stage::Staging(key, _) if placer.get_stager().is_durable(*key) == Some(false) => {
                return None;
            }
            Stage::Staging(..) => self.holding_generation = Some(store.state.generation),
        }
        let factor = if has_light_guest { LIGHT_PAUSE_FACTOR } else { 1 };
        self.pause_until(now + (now - self.start_time) * factor);
        let Stage::Staging(key, runs) = mem::take(&mut self.stage) else { return None };
        let replica = replica.filter(|id| runs.iter().all(|run| is_current(store, *id, run)));
        if replica.is_none() {
            placer.drop_staged_payload(key);
        }
        placer.get_stager().is_durable(key).and(replica).map(|id| (id, runs))
    }
}

/// Whether the blocks of `run` still have its version and checksums. A repair replaces an equal version too.
fn is_current(store: &mut Store, id: ReplicaId, run: &BlockRun) -> bool {
    let BlockContent::Data(data) = &run.content else { return false };
    let has_same_value = |part: &Run| {
        let expected = &data.checksums[(part.blocks.start - run.first_block) as usize..];
        part.version == run.version
            && part.is_identified_by_checksums()
            && matches!(&part.content, Content::Data { checksums, .. } if expected.starts_with(checksums))
    };
    let parts =
        store.state.replicas[&id].resolve_blocks(&mut store.map, run.get_blocks(), View::LIVE);
    parts.is_ok_and(|parts| parts.iter().all(has_same_value))
}

/// Moves the data of `runs` to one buffer, and returns that. Returns `None` unless all have verified data.
fn join_data(runs: &mut [BlockRun]) -> Option<Bytes> {
    let parts = runs.iter().map(|run| match &run.content {
        BlockContent::Data(data) if !run.is_unconfirmed() => Some(&data.bytes[..]),
        _ => None,
    });
    let bytes = Bytes::from(parts.collect::<Option<Vec<_>>>()?.concat());
    let mut remainder = bytes.clone();
    for run in runs {
        if let BlockContent::Data(data) = &mut run.content {
            data.bytes = remainder.split_to(data.checksums.len() * BLOCK_SIZE);
        }
    }
    Some(bytes)
}
