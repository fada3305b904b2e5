//! Completes a clone's reads from its image. A block of version 0 has the image's content, and keeps
//! that version, so any write or discard wins a merge against it. Resyncs and scrubs never see the image.

use std::{ops::Range, sync::Arc};

use super::{
    acceptor::Replica,
    context::Context,
    disk::{Disk, QueryOwner},
    images::ReadableTree,
};
use crate::{
    BLOCK_BYTES, BlockContent, BlockRun, Difference, Extent, Image, Query, QueryResult, Storage,
    StorageError, Weight,
};

type QueryOutcome = Result<QueryResult, StorageError>;

/// A query of the clone's tree, and then one of the image's.
#[derive(Clone, Debug, Hash)]
pub(super) struct CloneRead {
    pub owner: QueryOwner,
    image: Arc<Image>,
    weight: Weight,
    first_block: u64,
    /// The clone's result, with the image's tree that is being read.
    partial: Option<(QueryResult, ReadableTree)>,
}

impl Replica {
    /// Starts `query`. For a clone, its blocks and extents include the image.
    pub fn start_read(
        &self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        query: Query,
        owner: QueryOwner,
    ) {
        let weight = self.get_weight();
        let (query, owner) = match self.record.get_image() {
            Some(image) => wrap_query(image, weight, query, owner),
            None => (query, owner),
        };
        disk.start_query(context, self.id, weight, query, owner);
    }

    /// Whether this is a clone's replica, and its disk has no whole copy of the image.
    pub fn lacks_image(&self, disk: &Disk<impl Storage>) -> bool {
        self.record.get_image().is_some_and(|image| disk.images.find_tree(image).is_none())
    }
}

fn wrap_query(
    image: &Arc<Image>,
    weight: Weight,
    query: Query,
    owner: QueryOwner,
) -> (Query, QueryOwner) {
    let (blocks, cut) = (query.get_blocks(), query.get_cut());
    let first_block = blocks.start;
    let query = match query {
        _ if first_block >= get_block_count(image) => return (query, owner),
        Query::Blocks(_) | Query::BlocksAt { .. } => query,
        // Extents do not tell a discard, which hides the image, from a block that was never written.
        Query::Extents(_) | Query::ExtentsAt { .. } => {
            Query::Differences { blocks, base_cut: 0, cut }
        }
        _ => return (query, owner),
    };
    let read = CloneRead { owner, image: image.clone(), weight, first_block, partial: None };
    (query, QueryOwner::Clone(Box::new(read)))
}

fn get_block_count(image: &Image) -> u64 {
    image.origin.size_bytes.div_ceil(BLOCK_BYTES)
}

impl CloneRead {
    /// Takes the outcome of either query. Returns that of the whole read, unless the image is read next.
    pub fn advance(
        mut self: Box<Self>,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        outcome: QueryOutcome,
    ) -> Option<(QueryOwner, QueryOutcome)> {
        let current_tree = disk.images.find_readable_tree(&self.image);
        let (own, base) = match (self.partial.take(), outcome) {
            (Some((own, tree)), _) if current_tree != Some(tree) => (own, None),
            (Some((own, _)), Err(StorageError::Unavailable)) => (own, None),
            (_, Err(error)) => return Some((self.owner, Err(error))),
            (Some((own, tree)), Ok(base)) if tree.is_whole => (own, Some(base)),
            // A damaged tree may show a lost block as a hole. Its data has passed the checksums.
            (Some((own, _)), Ok(QueryResult::Blocks(mut runs))) => {
                runs.retain(|run| run.get_data().is_some());
                (own, Some(QueryResult::Blocks(runs)))
            }
            (Some((own, _)), Ok(_)) => (own, None),
            (None, Ok(own)) => match current_tree.zip(self.build_image_query(&own)) {
                Some((tree, query)) => {
                    let weight = self.weight;
                    self.partial = Some((own, tree));
                    disk.start_query(context, tree.id, weight, query, QueryOwner::Clone(self));
                    return None;
                }
                None => (own, None),
            },
        };
        let image_block_count = get_block_count(&self.image);
        let result = match (own, base) {
            (QueryResult::Blocks(own), Some(QueryResult::Blocks(base))) => {
                for run in base.iter().filter(|run| run.is_corrupt()) {
                    disk.images.report_corrupt_blocks(self.image.get_id(), run.get_blocks());
                }
                QueryResult::Blocks(fill_runs(own, &base, image_block_count))
            }
            (QueryResult::Blocks(own), _) => {
                QueryResult::Blocks(fill_runs(own, &[], image_block_count))
            }
            (QueryResult::Differences { differences, next_block }, base) => {
                let blocks = self.first_block..next_block;
                let base = match base {
                    Some(QueryResult::Extents(extents)) => extents,
                    _ => vec![build_extent(blocks.end - blocks.start, false)],
                };
                QueryResult::Extents(overlay_extents(blocks, &differences, &base))
            }
            (other, _) => other,
        };
        Some((self.owner, Ok(result)))
    }

    /// Returns `None` if the clone's own result needs nothing from the image.
    fn build_image_query(&self, own: &QueryResult) -> Option<Query> {
        match own {
            QueryResult::Blocks(runs) => {
                let mut unwritten = runs.iter().filter(|run| is_unwritten(run));
                let first = unwritten.next()?;
                let end = unwritten.next_back().unwrap_or(first).get_blocks().end;
                let blocks = first.first_block..end.min(get_block_count(&self.image));
                (!blocks.is_empty()).then_some(Query::Blocks(blocks))
            }
            QueryResult::Differences { next_block, .. } => {
                Some(Query::Extents(self.first_block..*next_block))
            }
            _ => None,
        }
    }
}

fn is_unwritten(run: &BlockRun) -> bool {
    run.version == 0 && run.content == BlockContent::Zero
}

/// Gives the unwritten blocks of `own` the content of `base`. One of the image's blocks that `base`
/// lacks is unreadable, so that the controller asks another replica.
fn fill_runs(own: Vec<BlockRun>, base: &[BlockRun], image_block_count: u64) -> Vec<BlockRun> {
    let mut runs = Vec::with_capacity(own.len().max(base.len()));
    for run in own {
        let Range { mut start, end } = run.get_blocks();
        if !is_unwritten(&run) {
            runs.push(run);
            continue;
        }
        while start < end {
            let source = base.get(base.partition_point(|it| it.get_blocks().end <= start));
            let part = match source.filter(|it| it.first_block <= start) {
                Some(source) => source.slice(start..end.min(source.get_blocks().end)),
                None if start < image_block_count => BlockRun {
                    content: BlockContent::Unreadable,
                    ..run.slice(start..end.min(image_block_count))
                },
                None => run.slice(start..end),
            };
            start = part.get_blocks().end;
            runs.push(BlockRun { version: 0, ..part });
        }
    }
    runs
}

fn build_extent(block_count: u64, is_zero: bool) -> Extent {
    Extent { length: block_count * BLOCK_BYTES, is_zero }
}

/// Returns the extents of the prefix of `blocks` that `base` covers, with `written` in its place.
fn overlay_extents(blocks: Range<u64>, written: &[Difference], base: &[Extent]) -> Vec<Extent> {
    let (mut written, mut extents) = (written.iter().peekable(), Vec::<Extent>::new());
    let mut start = blocks.start;
    for extent in base {
        let base_end = blocks.end.min(start.saturating_add(extent.length / BLOCK_BYTES));
        while start < base_end {
            while written.next_if(|it| it.blocks.end <= start).is_some() {}
            let (end, is_zero) = match written.peek() {
                Some(next) if next.blocks.start <= start => (next.blocks.end, next.is_zero),
                Some(next) => (next.blocks.start, extent.is_zero),
                None => (base_end, extent.is_zero),
            };
            let part = build_extent(end.min(base_end) - start, is_zero);
            start = end.min(base_end);
            match extents.last_mut() {
                Some(last) if last.is_zero == is_zero => last.length += part.length,
                _ => extents.push(part),
            }
        }
    }
    extents
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_run(blocks: Range<u64>, version: u64, content: BlockContent) -> BlockRun {
        let block_count = blocks.end - blocks.start;
        BlockRun { first_block: blocks.start, block_count, version, content }
    }

    #[test]
    fn only_unwritten_blocks_within_the_image_take_its_content() {
        use BlockContent::*;
        let own =
            [(0..2, 0), (2..3, 7), (3..8, 0)].map(|(it, version)| build_run(it, version, Zero));
        let base = [build_run(0..1, 0, Zero), build_run(1..5, 1, Corrupt)];
        let expected = [(0..1, 0, Zero), (1..2, 0, Corrupt), (2..3, 7, Zero), (3..5, 0, Corrupt)];
        let runs = fill_runs(own.to_vec(), &base, 5);
        assert_eq!(runs[..4], expected.map(|(blocks, version, it)| build_run(blocks, version, it)));
        assert_eq!(runs[4..], [build_run(5..8, 0, Zero)]);

        let contents =
            Vec::from_iter(fill_runs(own.to_vec(), &[], 5).into_iter().map(|it| it.content));
        assert_eq!(contents, [Unreadable, Zero, Unreadable, Zero]);
    }

    #[test]
    fn extents_show_a_write_or_discard_and_else_the_image() {
        let written = [(11..13, true), (15..17, false), (19..30, false)];
        let written = written.map(|(blocks, is_zero)| Difference { blocks, is_zero });
        let base = [build_extent(4, false), build_extent(6, true)];
        let expected =
            [(1, false), (2, true), (1, false), (1, true), (2, false), (2, true), (1, false)];
        let expected = expected.map(|(block_count, is_zero)| build_extent(block_count, is_zero));
        assert_eq!(overlay_extents(10..30, &written, &base), expected);
    }
}
