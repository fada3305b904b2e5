//! Evaluates queries against a replica's overlays and the cached pages of its map.

use std::ops::{ControlFlow, Range};

use qvol_core::{BLOCK_BYTES, Extent, LogIndex, MAX_ENTRY_BLOCKS, Query};
use rangemap::RangeSet;

use super::{
    map::{Map, MissingPage},
    replica::{Detail, Replica},
    run::{Content, Run, push_run},
};

/// Bounds the time of one scan, in runs. That is under a millisecond.
const MAX_SCAN_COST: usize = 8192;
const LOOKUP_COST: usize = 4;
/// Bounds the size of a result that holds little data.
const MAX_RESULT_COUNT: usize = 4096;

pub enum Scan {
    /// With the end of the scanned prefix.
    Runs(Vec<Run>, u64),
    Extents(Vec<Extent>),
}

/// Returns the blocks that `query` covers at most, and what it needs to know of them.
pub fn get_scope(query: &Query) -> (Range<u64>, Detail) {
    let clip = |blocks: &Range<u64>, end: u64| blocks.start..blocks.end.min(end).max(blocks.start);
    match query {
        Query::Blocks(blocks) | Query::BlocksAt { blocks, .. } => {
            (clip(blocks, blocks.start.saturating_add(MAX_ENTRY_BLOCKS)), Detail::Values)
        }
        Query::Extents(blocks)
        | Query::ExtentsAt { blocks, .. }
        | Query::LiveLayerExtents(blocks)
        | Query::Differences { blocks, .. } => {
            (clip(blocks, u64::MAX / BLOCK_BYTES), Detail::Allocation)
        }
        Query::Changes { blocks, excluded_versions, .. } => {
            let version = excluded_versions.get(&1).map_or(0, |versions| versions.end - 1);
            (clip(blocks, u64::MAX), Detail::NewerThan(version))
        }
    }
}

pub fn scan_query(replica: &Replica, map: &mut Map, query: &Query) -> Result<Scan, MissingPage> {
    let (blocks, detail) = get_scope(query);
    match query {
        Query::Blocks(_) | Query::BlocksAt { .. } => {
            Ok(Scan::Runs(replica.resolve_blocks(map, blocks.clone())?, blocks.end))
        }
        Query::Extents(_)
        | Query::ExtentsAt { .. }
        | Query::LiveLayerExtents(_)
        | Query::Differences { .. } => scan_extents(replica, map, blocks),
        Query::Changes { excluded_versions, max_bytes, omits_data, .. } => {
            scan_changes(replica, map, (blocks, detail), excluded_versions, *max_bytes, *omits_data)
        }
    }
}

/// Returns the first pages that a scan of `blocks` lacks, up to `max_count`.
pub fn list_missing_pages(
    replica: &Replica,
    map: &mut Map,
    (mut blocks, detail): (Range<u64>, Detail),
    max_count: usize,
) -> Vec<MissingPage> {
    let mut pages = Vec::new();
    for _ in 0..4 * max_count {
        if blocks.is_empty() || pages.len() == max_count {
            break;
        }
        blocks.start = match replica.resolve_prefix(map, blocks.clone(), detail) {
            Ok((_, end)) => end,
            Err(page) => {
                pages.push(page);
                page.end_block
            }
        };
    }
    pages
}

fn scan_changes(
    replica: &Replica,
    map: &mut Map,
    scope: (Range<u64>, Detail),
    excluded_versions: &RangeSet<LogIndex>,
    max_bytes: u32,
    omits_data: bool,
) -> Result<Scan, MissingPage> {
    let mut runs = Vec::new();
    let mut remaining_count = u64::from(max_bytes).div_ceil(BLOCK_BYTES).max(1);
    let end = visit_runs(replica, map, scope, |mut run| {
        if excluded_versions.contains(&run.version)
            || (omits_data && run.get_data_block_count() > 0)
        {
            return ControlFlow::Continue(());
        }
        if run.get_data_block_count() > remaining_count {
            run = run.slice(&(0..run.blocks.start + remaining_count));
        }
        remaining_count -= run.get_data_block_count();
        let end = run.blocks.end;
        push_run(&mut runs, run);
        let is_full = remaining_count == 0 || runs.len() >= MAX_RESULT_COUNT;
        if is_full { ControlFlow::Break(end) } else { ControlFlow::Continue(()) }
    })?;
    Ok(Scan::Runs(runs, end))
}

fn scan_extents(replica: &Replica, map: &mut Map, blocks: Range<u64>) -> Result<Scan, MissingPage> {
    let (mut extents, mut next_block) = (Vec::<Extent>::new(), blocks.start);
    let mut extend_to = |end: u64, is_zero: bool| {
        let length = (end - std::mem::replace(&mut next_block, end)) * BLOCK_BYTES;
        match extents.last_mut() {
            _ if length == 0 => {}
            Some(last) if last.is_zero == is_zero => last.length += length,
            _ => extents.push(Extent { length, is_zero }),
        }
        extents.len()
    };
    let end = visit_runs(replica, map, (blocks, Detail::Allocation), |run| {
        extend_to(run.blocks.start, true);
        let is_full =
            extend_to(run.blocks.end, run.content == Content::Zero) >= MAX_RESULT_COUNT - 2;
        if is_full { ControlFlow::Break(run.blocks.end) } else { ControlFlow::Continue(()) }
    })?;
    extend_to(end, true);
    Ok(Scan::Extents(extents))
}

/// Visits the runs of a non-empty prefix of `blocks` in order, and returns its end. `visit` can end
/// the prefix early.
fn visit_runs(
    replica: &Replica,
    map: &mut Map,
    (blocks, detail): (Range<u64>, Detail),
    mut visit: impl FnMut(Run) -> ControlFlow<u64>,
) -> Result<u64, MissingPage> {
    let (mut start, mut cost) = (blocks.start, 0);
    while start < blocks.end && cost < MAX_SCAN_COST {
        let (runs, end) = match replica.resolve_prefix(map, start..blocks.end, detail) {
            Err(_) if start > blocks.start => break,
            result => result?,
        };
        cost += LOOKUP_COST + runs.len();
        if let ControlFlow::Break(end) = runs.into_iter().try_for_each(&mut visit) {
            return Ok(end);
        }
        start = end;
    }
    Ok(start)
}
