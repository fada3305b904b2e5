//! The read path. A query is evaluated in memory; whatever is missing is read, and it resumes.

use std::{mem, ops::Range};

use bytes::Bytes;
use qvol_core::{
    BLOCK_BYTES, BLOCK_SIZE, BlockChecksum, BlockContent, BlockData, BlockRun, Priority, Query,
    QueryResult, ReplicaId, StorageError, StorageEvent,
};

use super::{Engine, Purpose};
use crate::{
    Buffer, Disk, DiskError, DiskResult, FileId, PageErrors, Request, Response, Side,
    memory::{
        MAX_CACHED_READ_BLOCKS, MAX_COPIED_BYTES, MAX_PINNED_BYTES, MAX_QUERY_COUNT, MAX_READ_BYTES,
    },
    mutation::{Change, ChangeContent, ReplicaMutation},
    overlay::{Block, Content},
    replica::{MissingPage, Replica},
    scan::{self, Piece},
    state::State,
    table::{EXTENT_PAGES, ExtentSummary, PAGE_BLOCKS, TablePage, get_page_bit, get_pages},
};

/// Twice what a frontend reads at once.
const READAHEAD_PAGES: u64 = 8;

pub struct PendingQuery {
    /// Absent if the query only loads the table.
    token: Option<u64>,
    replica: ReplicaId,
    query: Query,
    priority: Priority,
    runs: Vec<BlockRun>,
    next_block: u64,
    read_count: usize,
    /// At the time of the lookup.
    write_back_count: u64,
    must_repeat: bool,
    /// The caller knew that the replica is damaged, and wants what is left of its blocks.
    accepts_damage: bool,
    /// A table read has failed, perhaps in a page that is not in use.
    skips_unused_pages: bool,
    /// This table page has failed all retries, but a concurrent write-back made the result obsolete.
    unreadable_page: Option<u64>,
    error: Option<StorageError>,
}

impl PendingQuery {
    fn get_replica<'a>(&self, state: &'a State) -> Option<&'a Replica> {
        state
            .get_replica(self.replica)
            .filter(|replica| self.accepts_damage || replica.damage.is_none())
    }

    /// A scrub has to see the disk, so [`Query::Changes`] never uses the block cache.
    fn uses_block_cache(&self) -> bool {
        matches!(&self.query, Query::Blocks(blocks) if blocks.end - blocks.start <= MAX_CACHED_READ_BLOCKS)
    }
}

/// A stored page of a table. Its entries that are lost or unreadable are corrupt in `buffer`.
pub struct VerifiedPage {
    pub page: u64,
    pub buffer: Buffer,
    /// It has a defect that `clear_damage` has accepted.
    pub is_salvaged: bool,
    pub is_unreadable: bool,
}

pub enum QueryRead {
    Table {
        query_key: usize,
        pages: Range<u64>,
        write_stamp: u64,
        has_unused_pages: bool,
        has_failed: bool,
    },
    Blocks {
        query_key: usize,
        pieces: Vec<Piece>,
    },
}

impl<D: Disk> Engine<D> {
    pub(super) fn admit_query(&mut self, token: u64, replica: ReplicaId, query: Query) {
        if self.queries.len() >= MAX_QUERY_COUNT || self.query_read_bytes >= MAX_READ_BYTES {
            let result = Err(StorageError::Busy);
            return self.events.push_back(StorageEvent::QueryCompleted { token, result });
        }
        if let Query::Blocks(blocks) = &query {
            self.budget.record_use(self.now);
            if blocks.end - blocks.start > MAX_CACHED_READ_BLOCKS {
                self.read_table_ahead(replica, blocks.start / PAGE_BLOCKS);
            }
        }
        if query.is_start_of_full_scan() {
            self.table_cache.remove_replicas(&[replica].into());
        }
        self.insert_query(Some(token), replica, query);
    }

    /// Keeps the table loaded ahead of a large read at `page`, if the cache shows it to be sequential.
    fn read_table_ahead(&mut self, id: ReplicaId, page: u64) {
        let is_cached = |page| self.table_cache.contains((id, page));
        let later_page = page + READAHEAD_PAGES;
        if is_cached(page.wrapping_sub(1))
            && !is_cached(later_page)
            && (self.state.get_replica(id))
                .is_some_and(|replica| replica.summary.get_stored_extent(later_page).is_some())
        {
            self.prefetch_table(id, later_page);
        }
    }

    /// Loads the table from `page` to the end of its extent, unless that is under way.
    pub(super) fn prefetch_table(&mut self, replica: ReplicaId, page: u64) {
        if self.prefetching_replicas.insert(replica) {
            let blocks = page * PAGE_BLOCKS..u64::MAX;
            self.insert_query(None, replica, Query::Extents(blocks));
        }
    }

    fn insert_query(&mut self, token: Option<u64>, replica: ReplicaId, query: Query) {
        let accepts_damage =
            matches!(query, Query::Blocks(_)) && self.state.get_healthy_replica(replica).is_none();
        let query_key = self.queries.insert(PendingQuery {
            accepts_damage,
            skips_unused_pages: false,
            unreadable_page: None,
            token,
            replica,
            query,
            // Nobody waits for a prefetch.
            priority: if token.is_some() {
                self.priority
            } else {
                self.priority.max(Priority::Bulk)
            },
            runs: Vec::new(),
            next_block: 0,
            read_count: 0,
            write_back_count: 0,
            must_repeat: false,
            error: None,
        });
        self.evaluate_query(query_key);
    }

    fn evaluate_query(&mut self, query_key: usize) {
        let pending = &mut self.queries[query_key];
        let Some(replica) = pending.get_replica(&self.state) else {
            return self.finish_query(query_key, Err(StorageError::Unavailable));
        };
        let cache = &mut self.table_cache;
        let (blocks, scanned) = match &pending.query {
            Query::Blocks(blocks) => (blocks, scan::scan_blocks(replica, blocks.clone(), cache)),
            Query::Changes { blocks, excluded_versions, max_bytes, omits_data } => (
                blocks,
                scan::scan_changes(
                    replica,
                    blocks.clone(),
                    excluded_versions,
                    *max_bytes,
                    *omits_data,
                    cache,
                ),
            ),
            Query::Extents(blocks) => match scan::scan_extents(replica, blocks.clone(), cache) {
                Ok(extents) => {
                    return self.finish_query(query_key, Ok(QueryResult::Extents(extents)));
                }
                Err(missing_page) => (blocks, Err(missing_page)),
            },
        };
        match scanned {
            Ok((pieces, next_block)) => {
                pending.runs.clear();
                pending.next_block = next_block;
                pending.write_back_count = self.checkpointer.write_back_count;
                self.collect_data(query_key, pieces);
            }
            Err(MissingPage(page)) => {
                let extent = &replica.summary.extents[&(page / EXTENT_PAGES)];
                let stored_pages = extent.stored_pages >> (page % EXTENT_PAGES);
                let run_end = page + u64::from(stored_pages.trailing_ones());
                let last_run_end = page + u64::from(u64::BITS - stored_pages.leading_zeros());
                let end_page = if pending.skips_unused_pages { run_end } else { last_run_end };
                let pages = page..end_page.min(get_pages(blocks).end);
                let has_unused_pages = pages.end > run_end;
                let has_failed =
                    pending.unreadable_page.take().is_some_and(|page| pages.contains(&page));
                let (file, write_stamp) = (FileId::Table(replica.id), extent.write_stamp);
                let read = QueryRead::Table {
                    query_key,
                    pages: pages.clone(),
                    write_stamp,
                    has_unused_pages,
                    has_failed,
                };
                self.start_read(read, file, pages);
            }
        }
    }

    /// Turns the pieces that are in memory into runs, and reads the others.
    fn collect_data(&mut self, query_key: usize, mut pieces: Vec<Piece>) {
        let pending = &self.queries[query_key];
        let replica = pending.replica;
        let mut copied_count = 0;
        if pending.uses_block_cache() {
            for Piece { blocks, block } in &mut pieces {
                if let Content::Data { checksum, bytes, .. } = &mut block.content
                    && bytes.is_empty()
                    && let Some(cached) =
                        self.block_cache.get((replica, blocks.start), (block.version, *checksum))
                {
                    *bytes = Bytes::copy_from_slice(cached);
                    copied_count += 1;
                }
            }
        }
        let is_single_copy = copied_count == 1 && pieces.len() == 1;
        let get_data = |run: &[Piece]| match &run[0].block.content {
            Content::Data { bytes, .. } if is_single_copy => bytes.clone(),
            _ => concatenate_data(run),
        };
        for group in pieces.chunk_by(|left, right| {
            left.blocks.end == right.blocks.start
                && get_side_to_read(left) == get_side_to_read(right)
        }) {
            if let Some(side) = get_side_to_read(&group[0]) {
                self.queries[query_key].read_count += 1;
                let blocks = group[0].blocks.start..group[group.len() - 1].blocks.end;
                let read = QueryRead::Blocks { query_key, pieces: group.to_vec() };
                self.start_read(read, FileId::Blocks(replica, side), blocks);
            } else {
                append_runs(&mut self.queries[query_key].runs, group, get_data);
            }
        }
        self.finish_query_if_read(query_key);
    }

    fn start_read(&mut self, read: QueryRead, file: FileId, blocks: Range<u64>) {
        let buffer = self.io_arena.allocate((blocks.end - blocks.start) as usize * BLOCK_SIZE);
        self.query_read_bytes += buffer.len();
        let request = Request::Read { file, offset: blocks.start * BLOCK_BYTES, buffer };
        let (QueryRead::Table { query_key, .. } | QueryRead::Blocks { query_key, .. }) = read;
        self.io.start(Purpose::Query(read, self.queries[query_key].priority), request);
    }

    pub(super) fn finish_query_read(&mut self, read: QueryRead, result: DiskResult) {
        match read {
            QueryRead::Table { query_key, pages, write_stamp, has_unused_pages, .. } => {
                self.query_read_bytes -= (pages.end - pages.start) as usize * BLOCK_SIZE;
                if has_unused_pages && result.is_err() {
                    self.queries[query_key].skips_unused_pages = true;
                    return self.evaluate_query(query_key);
                }
                self.finish_table_read(query_key, pages, write_stamp, result);
            }
            QueryRead::Blocks { query_key, pieces } => {
                self.query_read_bytes -= pieces.len() * BLOCK_SIZE;
                self.finish_block_read(query_key, pieces, result);
            }
        }
    }

    fn finish_table_read(
        &mut self,
        query_key: usize,
        pages: Range<u64>,
        write_stamp: u64,
        result: DiskResult,
    ) {
        if result.is_err() {
            return self.finish_query(query_key, Err(StorageError::Busy));
        }
        let id = self.queries[query_key].replica;
        let summary = self.state.get_replica(id).map(|replica| &replica.summary);
        let extent = summary.and_then(|summary| summary.get_stored_extent(pages.start));
        if write_stamp != ExtentSummary::WRITING
            && extent.is_some_and(|extent| extent.write_stamp == write_stamp)
        {
            for verified in self.verify_table_pages(id, pages, result) {
                self.table_cache.insert((id, verified.page), (), &verified.buffer);
                if verified.is_salvaged && !verified.is_unreadable {
                    self.rewrite_salvaged_page(id, verified.page);
                }
            }
        } else if let Ok(Response::PartialData(_, errors)) = result {
            let is_stored =
                |page: &u64| extent.is_some_and(|it| it.stored_pages & get_page_bit(*page) != 0);
            self.queries[query_key].unreadable_page =
                errors.keys().map(|index| pages.start + *index as u64).find(is_stored);
        }
        self.evaluate_query(query_key);
    }

    pub(super) fn finish_salvages(&mut self) {
        while let Some(replica) = self.state.pop_ended_salvage() {
            self.mutate_replica(replica, ReplicaMutation::EndSalvage);
            self.table_cache.remove_replicas(&[replica].into());
        }
    }

    /// Has the defective `page` rewritten, so that it causes no damage once the salvage ends.
    fn rewrite_salvaged_page(&mut self, id: ReplicaId, page: u64) {
        // At version 0 it changes no block.
        let content = ChangeContent::Zero { block_count: 1 };
        let change = Change { first_block: page * PAGE_BLOCKS, version: 0, content };
        self.log_change(id, change, ReplicaMutation::Repair);
    }

    /// Returns the stored ones of `pages`, which lie in one extent, from the `result` of reading
    /// them. A defect damages the replica.
    pub(super) fn verify_table_pages(
        &mut self,
        id: ReplicaId,
        pages: Range<u64>,
        result: DiskResult,
    ) -> Vec<VerifiedPage> {
        let summary = self.state.replicas.get(&id).map(|replica| &replica.summary);
        let extent = summary.and_then(|summary| summary.get_stored_extent(pages.start));
        let extent = extent.cloned().unwrap_or_default();
        let (mut remainder, errors) = take_data(result, (pages.end - pages.start) as usize);
        let mut verified_pages = Vec::new();
        for (index, page) in pages.enumerate() {
            let mut buffer = remainder.split_to(BLOCK_SIZE);
            if extent.stored_pages & get_page_bit(page) == 0 {
                continue;
            }
            let content = TablePage::view_mut(&mut buffer);
            let replica = &self.state.replicas[&id];
            let is_intact = content.verify(id, page, replica.write_counts.get_count(page));
            let is_salvaged = !is_intact && extent.salvaged_pages & get_page_bit(page) != 0;
            if is_salvaged {
                content.clear_damage(page, |index, side| replica.may_salvage_data(index, side));
            } else if !is_intact {
                let reason = format!("page {page} of {} is unreadable", FileId::Table(id));
                self.damage_replica_files(id, reason);
            }
            let is_unreadable = errors.get(&index).is_some_and(DiskError::is_device_failure);
            self.state.replicas.entry(id).and_modify(|it| it.has_lasting_io_error |= is_unreadable);
            verified_pages.push(VerifiedPage { page, buffer, is_salvaged, is_unreadable });
        }
        verified_pages
    }

    /// Whether a write-back may have overwritten `pieces` since the query at `query_key` looked them up.
    fn may_be_overwritten(&mut self, query_key: usize, pieces: &[Piece]) -> bool {
        let pending = &self.queries[query_key];
        if pending.write_back_count == self.checkpointer.write_back_count {
            return false;
        }
        let blocks = pieces[0].blocks.start..pieces[pieces.len() - 1].blocks.end;
        let replica = self.state.get_replica(pending.replica);
        let values =
            replica.and_then(|replica| replica.resolve_blocks(blocks, &mut self.table_cache).ok());
        values.is_none_or(|values| !values.iter().eq(pieces.iter().map(|piece| &piece.block)))
    }

    fn finish_block_read(&mut self, query_key: usize, mut pieces: Vec<Piece>, result: DiskResult) {
        let may_be_overwritten = self.may_be_overwritten(query_key, &pieces);
        let pending = &mut self.queries[query_key];
        pending.read_count -= 1;
        pending.must_repeat |= may_be_overwritten;
        if result.is_err() {
            pending.error = Some(StorageError::Busy);
        } else if !pending.must_repeat {
            let (data, errors) = take_data(result, pieces.len());
            for (index, bytes) in data.chunks(BLOCK_SIZE).enumerate() {
                let Piece { blocks, block } = &mut pieces[index];
                let checksum = get_checksum(block).expect("only blocks with data are read");
                if errors.contains_key(&index) || !checksum.is_matched_by(bytes) {
                    // A cached copy would hide the damage from the read that repairs it.
                    self.block_cache.remove((pending.replica, blocks.start));
                    block.content = Content::Corrupt;
                } else if pending.uses_block_cache() {
                    let key = (pending.replica, blocks.start);
                    self.block_cache.offer(key, (block.version, checksum), bytes);
                }
            }
            let must_copy =
                data.len() <= MAX_COPIED_BYTES || self.io_arena.get_size_bytes() > MAX_PINNED_BYTES;
            let data = if must_copy { Bytes::copy_from_slice(&data) } else { data.freeze() };
            append_runs(&mut pending.runs, &pieces, |run| {
                let start = (run[0].blocks.start - pieces[0].blocks.start) as usize * BLOCK_SIZE;
                data.slice(start..start + run.len() * BLOCK_SIZE)
            });
        }
        self.finish_query_if_read(query_key);
    }

    fn finish_query_if_read(&mut self, query_key: usize) {
        let pending = &mut self.queries[query_key];
        if pending.read_count > 0 {
            return;
        }
        if let Some(error) = pending.error {
            return self.finish_query(query_key, Err(error));
        }
        if mem::take(&mut pending.must_repeat) || pending.get_replica(&self.state).is_none() {
            return self.evaluate_query(query_key);
        }
        let mut runs = mem::take(&mut pending.runs);
        runs.sort_unstable_by_key(|run| run.first_block);
        let result = match pending.query {
            Query::Blocks(_) => QueryResult::Blocks(runs),
            _ => QueryResult::Changes { runs, next_block: pending.next_block },
        };
        self.finish_query(query_key, Ok(result));
    }

    fn finish_query(&mut self, query_key: usize, result: Result<QueryResult, StorageError>) {
        let pending = self.queries.remove(query_key);
        match pending.token {
            Some(token) => self.events.push_back(StorageEvent::QueryCompleted { token, result }),
            None => _ = self.prefetching_replicas.remove(&pending.replica),
        }
    }
}

/// Returns the data of a read of `page_count` pages. If it has none, each page has an error.
fn take_data(result: DiskResult, page_count: usize) -> (Buffer, PageErrors) {
    let error = match result.map(Response::into_data) {
        Ok(Some(data)) => return data,
        Ok(None) => DiskError::Failed("the read was cancelled".into()),
        Err(error) => error,
    };
    let errors = (0..page_count).map(|index| (index, error.clone()));
    (Buffer::new(page_count * BLOCK_SIZE), errors.collect())
}

fn get_side_to_read(piece: &Piece) -> Option<Side> {
    match &piece.block.content {
        Content::Data { side, bytes, .. } if bytes.is_empty() => *side,
        _ => None,
    }
}

fn get_checksum(block: &Block) -> Option<BlockChecksum> {
    match block.content {
        Content::Data { checksum, .. } => Some(checksum),
        _ => None,
    }
}

fn concatenate_data(pieces: &[Piece]) -> Bytes {
    let mut data = Vec::with_capacity(pieces.len() * BLOCK_SIZE);
    for piece in pieces {
        if let Content::Data { bytes, .. } = &piece.block.content {
            data.extend_from_slice(bytes);
        }
    }
    data.into()
}

/// Appends the consecutive `pieces` to `runs`, joining those of equal version and kind.
fn append_runs(runs: &mut Vec<BlockRun>, pieces: &[Piece], get_data: impl Fn(&[Piece]) -> Bytes) {
    // A map of the mapped layout stores one kind of checksum for each run.
    let get_key = |Piece { block, .. }: &Piece| {
        let checksum_kind = get_checksum(block).map(|checksum| checksum.to_parts().0);
        (block.version, mem::discriminant(&block.content), checksum_kind)
    };
    for run in pieces.chunk_by(|left, right| get_key(left) == get_key(right)) {
        let content = match run[0].block.content {
            Content::Zero => BlockContent::Zero,
            Content::Corrupt => BlockContent::Corrupt,
            Content::Data { .. } => BlockContent::Data(BlockData {
                bytes: get_data(run),
                checksums: run.iter().filter_map(|piece| get_checksum(&piece.block)).collect(),
            }),
        };
        let first_block = run[0].blocks.start;
        let block_count = run[run.len() - 1].blocks.end - first_block;
        runs.push(BlockRun { first_block, block_count, version: run[0].block.version, content });
    }
}
