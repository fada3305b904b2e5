//! Evaluates queries against a replica's overlays, summary and cached table pages.

use std::ops::{ControlFlow, Range};

use qvol_core::{BLOCK_BYTES, Extent, LogIndex, MAX_ENTRY_BLOCKS};
use rangemap::RangeSet;

use crate::{
    cache::PageCache,
    overlay::{Block, Content},
    replica::{MissingPage, Replica, Span},
    table::{EXTENT_BLOCKS, PAGE_BLOCKS},
};

/// Bounds the time of one scan, in blocks looked up. That is under a millisecond.
const MAX_SCAN_COST: u64 = EXTENT_BLOCKS;
const SPAN_COST: u64 = 8;
/// Bounds the size of a result that holds little data.
const MAX_PIECE_COUNT: usize = 4096;

/// Consecutive blocks with one value. Only zeroes span more than one block.
#[derive(Clone)]
pub struct Piece {
    pub blocks: Range<u64>,
    pub block: Block,
}

/// The pieces found, and the end of the scanned prefix.
type Scanned = Result<(Vec<Piece>, u64), MissingPage>;

pub fn scan_blocks(replica: &Replica, blocks: Range<u64>, cache: &mut PageCache<()>) -> Scanned {
    let end = blocks.end.clamp(blocks.start, blocks.start.saturating_add(MAX_ENTRY_BLOCKS));
    Ok((resolve_pieces(replica, blocks.start..end, cache)?.collect(), end))
}

pub fn scan_changes(
    replica: &Replica,
    blocks: Range<u64>,
    excluded_versions: &RangeSet<LogIndex>,
    max_bytes: u32,
    omits_data: bool,
    cache: &mut PageCache<()>,
) -> Scanned {
    let excluded_through = excluded_versions.get(&1).map_or(0, |versions| versions.end - 1);
    let (mut pieces, mut data_bytes) = (Vec::<Piece>::new(), 0);
    let end = visit_pieces(replica, blocks, excluded_through, cache, |piece| {
        let version = piece.block.version;
        let is_omitted = omits_data && matches!(piece.block.content, Content::Data { .. });
        if version <= excluded_through || excluded_versions.contains(&version) || is_omitted {
            return ControlFlow::Continue(());
        }
        match (pieces.last_mut(), &piece.block.content) {
            (Some(last), Content::Zero)
                if last.block == piece.block && last.blocks.end == piece.blocks.start =>
            {
                last.blocks.end = piece.blocks.end;
            }
            (_, content) => {
                data_bytes += if matches!(content, Content::Data { .. }) { BLOCK_BYTES } else { 0 };
                pieces.push(piece);
            }
        }
        let is_full = data_bytes >= u64::from(max_bytes) || pieces.len() >= MAX_PIECE_COUNT;
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok((pieces, end))
}

pub fn scan_extents(
    replica: &Replica,
    blocks: Range<u64>,
    cache: &mut PageCache<()>,
) -> Result<Vec<Extent>, MissingPage> {
    let mut extents = Vec::<Extent>::new();
    let blocks = blocks.start..blocks.end.min(u64::MAX / BLOCK_BYTES);
    visit_pieces(replica, blocks, 0, cache, |piece| {
        let length = (piece.blocks.end - piece.blocks.start) * BLOCK_BYTES;
        let is_zero = piece.block.content == Content::Zero;
        match extents.last_mut() {
            Some(last) if last.is_zero == is_zero => last.length += length,
            _ => extents.push(Extent { length, is_zero }),
        }
        let is_full = extents.len() >= MAX_PIECE_COUNT;
        if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok(extents)
}

/// Visits a non-empty prefix of `blocks` in order, and returns its end. Stored blocks that are
/// known to have a version of at most `skipped_version` are left out without reading the table.
fn visit_pieces(
    replica: &Replica,
    blocks: Range<u64>,
    skipped_version: LogIndex,
    cache: &mut PageCache<()>,
    mut visit: impl FnMut(Piece) -> ControlFlow<()>,
) -> Result<u64, MissingPage> {
    let (mut start, mut cost) = (blocks.start, 0);
    while start < blocks.end && cost < MAX_SCAN_COST {
        let (span, mut end) = replica.find_span(start..blocks.end);
        cost += SPAN_COST;
        match span {
            Span::Stored(max_version) if skipped_version > 0 && max_version <= skipped_version => {}
            Span::Zero(version) => {
                if visit(Piece { blocks: start..end, block: Block::new_zero(version) }).is_break() {
                    return Ok(end);
                }
            }
            Span::Stored(_) | Span::Mixed => {
                end = end.min((start + 1).next_multiple_of(PAGE_BLOCKS));
                cost += end - start;
                let pieces = match resolve_pieces(replica, start..end, cache) {
                    Err(_) if start > blocks.start => break,
                    result => result?,
                };
                for piece in pieces {
                    let end = piece.blocks.end;
                    if visit(piece).is_break() {
                        return Ok(end);
                    }
                }
            }
        }
        start = end;
    }
    Ok(start)
}

fn resolve_pieces(
    replica: &Replica,
    blocks: Range<u64>,
    cache: &mut PageCache<()>,
) -> Result<impl Iterator<Item = Piece> + use<>, MissingPage> {
    let values = replica.resolve_blocks(blocks.clone(), cache)?;
    Ok(blocks.zip(values).map(|(index, block)| Piece { blocks: index..index + 1, block }))
}
