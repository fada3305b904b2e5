//! Frees the parts of the sparse files that no checkpoint refers to.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
};

use qvol_core::{BLOCK_BYTES, ReplicaId, WalPosition};

use super::table::PAGE_BLOCKS;
use crate::{
    DiskResult, FileId, Request, Response, Side,
    flow::FreeStep,
    mapped::{
        extensions::{Extensions, RootFields},
        replica::Replica,
    },
    replica_log::Generation,
    state::State,
};

const PAGE_BYTES: u64 = PAGE_BLOCKS * BLOCK_BYTES;

#[derive(Default)]
struct FileProgress {
    /// The file's parts for the table's pages before this one are punched.
    punched_page: u64,
    removal_offset: u64,
}

#[derive(Default)]
pub struct Reclaimer {
    /// The sparse files that exist.
    files: BTreeMap<FileId, FileProgress>,
    /// Those that may have something to free. Each checkpoint lists all again, which repeats what failed.
    queue: BTreeSet<FileId>,
    /// The file of the request in flight, and the end page if that is a punch.
    running: Option<(FileId, Option<u64>)>,
    /// Those of this start's last checkpoint. Until its first one, the WAL may refer to any file.
    roots: Option<BTreeMap<ReplicaId, RootFields>>,
    /// The punches of one range of discarded pages, one for each block file.
    discard_punches: Vec<(FileId, Range<u64>)>,
    /// The position of the last deletion of a replica, until it is durable.
    deletion_position: Option<WalPosition>,
    /// The bytes that each generation has copied, until it has a checkpoint.
    copied_bytes: VecDeque<(Generation, u64)>,
    /// Those of earlier generations, until the queue is empty.
    checkpointed_bytes: u64,
}

impl Reclaimer {
    pub fn new(files: impl Iterator<Item = FileId>) -> Self {
        let queue = BTreeSet::from_iter(files.filter(|file| file.get_replica().is_some()));
        let files = queue.iter().map(|file| (*file, FileProgress::default())).collect();
        Self { files, queue, ..Self::default() }
    }

    pub fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.deletion_position.is_none()
    }

    /// Returns the bytes that are both in the data files and in the sparse files.
    pub fn get_duplicated_bytes(&self) -> u64 {
        self.checkpointed_bytes + self.copied_bytes.iter().map(|(_, bytes)| bytes).sum::<u64>()
    }

    pub fn record_copy(&mut self, generation: Generation, bytes: u64) {
        match self.copied_bytes.back_mut() {
            Some((last, total_bytes)) if *last == generation => *total_bytes += bytes,
            _ => self.copied_bytes.push_back((generation, bytes)),
        }
    }

    /// A deleted replica's files wait for no checkpoint, which may need their space.
    pub fn record_deletion(&mut self, position: WalPosition) {
        self.deletion_position = self.has_files().then_some(position);
    }

    /// Follows the checkpoint of `generation`, which holds `extensions`.
    pub fn record_checkpoint(&mut self, generation: Generation, extensions: &Extensions) {
        while let Some((_, bytes)) = self.copied_bytes.pop_front_if(|it| it.0 <= generation) {
            self.checkpointed_bytes += bytes;
        }
        self.roots = Some(extensions.roots.clone());
        self.queue.extend(self.files.keys());
    }

    /// Returns whether [`Self::start_step`] may have a request.
    pub fn advance(&mut self, durable_position: WalPosition) -> bool {
        if self.deletion_position.take_if(|position| *position <= durable_position).is_some() {
            self.queue.extend(self.files.keys());
        }
        if self.queue.is_empty() {
            self.checkpointed_bytes = 0;
        }
        self.running.is_none() && !self.queue.is_empty()
    }

    pub fn start_step(
        &mut self,
        state: &mut State<Replica>,
        durable_position: WalPosition,
        step: FreeStep,
    ) -> Option<Request> {
        while let Some(&file) = self.queue.first() {
            if let Some((file, pages)) = self.discard_punches.pop() {
                let Some(progress) = self.files.get(&file) else { continue };
                self.running = Some((file, Some(progress.punched_page)));
                let ranges = Vec::from_iter(Some(pages.start * PAGE_BYTES..pages.end * PAGE_BYTES));
                return Some(Request::Punch { file, ranges });
            }
            let id = file.get_replica().expect("each sparse file belongs to a replica");
            let replica = state.replicas.get_mut(&id);
            let is_deleted = (replica.as_ref())
                .is_none_or(|it| it.deletion_position.is_some_and(|at| at <= durable_position));
            let root = self.roots.as_ref().map(|roots| roots.get(&id));
            let cursor = root.map_or(Some(0), |root| root?.import_cursor);
            let FileProgress { punched_page, removal_offset: offset } = self.files[&file];
            let Some(end_page) = cursor.filter(|_| !is_deleted).map(|it| it / PAGE_BLOCKS) else {
                self.running = Some((file, None));
                return Some(Request::RemoveStep { file, offset, length: step.max_bytes });
            };
            if let Some(source) = replica.and_then(|replica| replica.source.as_mut()) {
                // A discard frees its space once a checkpoint holds it, as the cursor does.
                let discarded_pages = (root.flatten())
                    .and_then(|it| it.discarded_pages.intersection(&source.discarded_pages).next());
                if let Some(Range { start, end }) = discarded_pages {
                    let pages = start..end.min(start + step.max_bytes.div_ceil(PAGE_BYTES));
                    source.discarded_pages.remove(pages.clone());
                    self.discard_punches =
                        Side::BOTH.map(|side| (FileId::Blocks(id, side), pages.clone())).into();
                    continue;
                }
                // On a full disk, the table's space is what the map grows into. A start reads the
                // page that was written last, so that one stays.
                let (page_bytes, kept_page) = match file {
                    FileId::Table(_) => {
                        (BLOCK_BYTES, source.synced_files.table_page.map(|it| it.0))
                    }
                    _ => (PAGE_BYTES, None),
                };
                let find_page =
                    |page| source.summary.find_stored_page(page).filter(|it| *it < end_page);
                let pages = std::iter::successors(find_page(punched_page), |it| find_page(it + 1));
                let pages = pages.filter(|page| Some(*page) != kept_page);
                let pages =
                    Vec::from_iter(pages.take(step.max_bytes.div_ceil(page_bytes) as usize));
                let is_before_kept_page = |page: &u64| Some(*page) < kept_page;
                let mut groups = pages.chunk_by(|left, right| {
                    is_before_kept_page(left) == is_before_kept_page(right)
                });
                if let Some((first, last)) = groups.next().and_then(|it| it.first().zip(it.last()))
                {
                    self.running = Some((file, Some(last + 1)));
                    let ranges = Vec::from_iter(Some(first * page_bytes..(last + 1) * page_bytes));
                    return Some(Request::Punch { file, ranges });
                }
                self.files.entry(file).and_modify(|it| it.punched_page = end_page);
                let files = FileId::list_replica_files(id).into_iter();
                let pages = files.filter_map(|file| Some(self.files.get(&file)?.punched_page));
                source.remove_pages(pages.fold(end_page, u64::min));
            }
            self.queue.pop_first();
        }
        None
    }

    pub fn finish_step(&mut self, result: DiskResult) {
        let (file, end_page) = self.running.take().expect("a request was started");
        let progress = self.files.get_mut(&file).expect("only a removal forgets a file");
        match (result, end_page) {
            (Err(error), _) => {
                tracing::warn!(%error, %file, "cannot free the space of an imported file");
                self.queue.remove(&file);
            }
            (Ok(_), Some(page)) => progress.punched_page = page,
            (Ok(Response::Length(offset)), None) => progress.removal_offset = offset,
            (Ok(_), None) => {
                self.files.remove(&file);
                self.queue.remove(&file);
            }
        }
    }
}
