//! The syncs that end a write-back, and what their success or failure says about the files.

use std::{collections::BTreeMap, mem};

use qvol_core::ReplicaId;

use super::write_back_plan::ExtentPlan;
use crate::{
    FileId, Request, Response, Side,
    replica::Replica,
    table::{Summary, WriteBackId},
};

#[derive(Default)]
struct TableChanges {
    last_page: Option<u64>,
    /// The index, stored pages and data block count that each extent had before it gained pages.
    grown_extents: Vec<(u64, u64, u32)>,
}

#[derive(Default)]
pub struct UnsyncedFiles {
    /// With whether it is a block file that got new data, perhaps by a write that bypassed the WAL.
    files: BTreeMap<FileId, bool>,
    tables: BTreeMap<ReplicaId, TableChanges>,
}

impl UnsyncedFiles {
    pub fn record_write(&mut self, file: FileId) {
        self.files.entry(file).or_default();
    }

    /// Records that `plan` was written, up to `last_page` of the table. `summary` is the old one.
    pub fn record_extent(
        &mut self,
        id: ReplicaId,
        summary: &Summary,
        plan: &ExtentPlan,
        last_page: Option<u64>,
    ) {
        for side in Side::BOTH.into_iter().filter(|&side| plan.uses_side[side as usize]) {
            self.files.insert(FileId::Blocks(id, side), true);
        }
        let table = self.tables.entry(id).or_default();
        table.last_page = last_page.or(table.last_page);
        let old = summary.extents.get(&plan.index).cloned().unwrap_or_default();
        if plan.summary.stored_pages & !old.stored_pages != 0 {
            table.grown_extents.push((plan.index, old.stored_pages, old.data_block_count));
        }
    }

    pub fn take_requests(&mut self) -> impl Iterator<Item = (FileId, Request)> + use<> {
        mem::take(&mut self.files).into_iter().map(|(file, has_new_data)| {
            (
                file,
                if has_new_data { Request::GrowAndSync { file } } else { Request::Sync { file } },
            )
        })
    }

    pub fn finish_sync(
        &mut self,
        replica: &mut Replica,
        file: FileId,
        response: &Response,
        id: WriteBackId,
    ) {
        let synced = &mut replica.synced_files;
        match (file, response) {
            (FileId::Blocks(_, side), Response::Length(length)) => {
                synced.require_length(side, *length)
            }
            (FileId::Table(_), _) => {
                let page = self.tables.remove(&replica.id).and_then(|table| table.last_page);
                synced.table_page = page.map(|page| (page, id)).or(synced.table_page);
            }
            _ => {}
        }
    }

    /// A failed sync may have lost any write, as a crash does. The next write-back writes them all again,
    /// but must not take a page that was new to the table for stored.
    pub fn undo_writes(&mut self, replica: &mut Replica, file: FileId) {
        let FileId::Table(id) = file else { return };
        for (index, stored_pages, data_block_count) in
            self.tables.remove(&id).unwrap_or_default().grown_extents
        {
            let Some(mut extent) = replica.summary.extents.get(&index).cloned() else { continue };
            extent.stored_pages &= stored_pages;
            extent.data_block_count = data_block_count;
            replica.summary.replace_extent(index, extent);
        }
    }
}
