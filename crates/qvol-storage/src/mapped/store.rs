//! The layers that the write path, the queries and the checkpoint work on.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use qvol_core::{MAX_ENTRY_BLOCKS, ReplicaId, VolumeId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::{
    allocator::{Allocator, group::StoredPage},
    archive::Archive,
    discard_backlog::has_discard_backlog,
    extensions::Extensions,
    fragments::Fragments,
    leaks::LeakCollector,
    map::{Map, MissingPage, PageLoss, Subtree},
    purpose::Requests,
    replica::Replica,
    run::Address,
    space::Space,
};
use crate::{
    DiskError, PageErrors, buffer::Arena, frame::DecodeError, mutation::Change, state::State,
};

/// What the trees hold beside the replicas' blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inventory {
    /// Subtrees that were discarded or deleted. Their blocks count as used until they are freed.
    pub garbage: Vec<Subtree>,
    /// Of all trees and of the garbage.
    pub page_count: u64,
    /// An estimate of the blocks that are used, but that damage has made unreachable.
    pub leaked_block_count: u64,
}

/// The part of a checkpoint that only this layout has.
#[derive(Default, Serialize, Deserialize)]
pub struct StoredLayout {
    pub roots: Vec<Subtree>,
    pub archive_root: Subtree,
    /// The tombstones that the checkpoint itself has, or has deleted.
    pub unarchived_ids: Vec<VolumeId>,
    pub salvaged_numbers: BTreeMap<ReplicaId, u32>,
    pub inventory: Inventory,
    pub sections: Vec<StoredPage>,
    pub group_count: u64,
    /// The data files are at least this long.
    pub region_count: u64,
    /// They follow the other fields, which are fixed. Add new fields there.
    #[serde(skip)]
    pub extensions: Extensions,
}

impl StoredLayout {
    pub fn encode(&self) -> Bytes {
        let mut bytes = postcard::to_stdvec(self).expect("writing to a vector cannot fail");
        self.extensions.append_to(&mut bytes);
        bytes.into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (layout, remainder): (Self, _) = postcard::take_from_bytes(bytes)?;
        Ok(Self { extensions: Extensions::decode(remainder)?, ..layout })
    }
}

pub struct Store {
    pub state: State<Replica>,
    pub archive: Archive,
    pub map: Map,
    pub allocator: Allocator,
    pub space: Space,
    pub inventory: Inventory,
    pub leaks: LeakCollector,
    pub fragments: Fragments,
    /// Held for the payloads that the last checkpoint has spilled.
    pub tail_addresses: Vec<Range<Address>>,
    /// The addresses of the payloads that the WAL is to write beside itself, or has failed to.
    pub unwritten_addresses: RangeSet<Address>,
    /// Holds short-lived I/O buffers.
    pub io_arena: Arena,
    /// The engine starts these, and damages these replicas, after each call.
    pub requests: Requests,
    pub defects: Vec<(ReplicaId, String)>,
    /// It also logs these repairs, which record the corrupt blocks of lost pages.
    pub loss_repairs: Vec<(ReplicaId, Change)>,
    /// Some replica needs a write-back for its layers, even if no block changes.
    pub has_layer_work: bool,
    /// Of all replicas.
    pub deferred_discard_count: usize,
    /// Writes or discards wait for the next checkpoint, or soon will.
    pub is_checkpoint_awaited: bool,
    /// A write-back has fallen behind in the current burst. Until then, appending would only add
    /// the files' growth and the rewriting.
    pub needs_faster_write_back: bool,
}

pub fn describe_lost_page(subtree: &Subtree) -> String {
    let block = subtree.pointer.first_block;
    format!("the page of its map at level {} from block {block} on is unreadable", subtree.level)
}

impl Store {
    /// Returns all replicas that have a tree: also the deleted ones, and the archive.
    pub fn list_trees(&self) -> impl Iterator<Item = &Replica> {
        self.state.replicas.values().chain([self.archive.get_replica()])
    }

    /// Handles a page of a replica's current tree with a copy that does not verify. If none does, it `is_lost`.
    pub fn report_bad_page(&mut self, page: MissingPage, errors: &PageErrors, is_lost: bool) {
        let MissingPage { subtree, id, .. } = page;
        let is_unreadable = errors.values().any(DiskError::is_device_failure);
        let mut loss = PageLoss::Final;
        if let Some(replica) = self.state.get_replica(subtree.replica) {
            let is_salvaged = replica.salvaged_number >= Some(id.number);
            if !is_salvaged {
                self.defects.push((subtree.replica, describe_lost_page(&subtree)));
                loss = if is_unreadable { PageLoss::Unreadable } else { loss };
            }
            if is_lost && loss == PageLoss::Final {
                // A replaced page causes no damage once the salvage ends.
                let must_replace = is_salvaged && !is_unreadable;
                let repairs = replica.list_loss_repairs(&subtree.pointer, must_replace);
                self.loss_repairs.extend(repairs.map(|change| (subtree.replica, change)));
            }
        }
        if is_lost {
            self.map.mark_lost(id, loss);
        }
        let replica = self.state.replicas.entry(subtree.replica);
        replica.and_modify(|replica| replica.has_lasting_io_error |= is_unreadable);
    }

    /// Damages all replicas.
    pub fn report_disk_defect(&mut self, reason: &str) {
        let replicas = self.state.replicas.iter().filter(|(_, replica)| replica.damage.is_none());
        self.defects.extend(replicas.map(|(id, _)| (*id, reason.into())));
    }

    pub fn update_layer_work(&mut self) {
        let replicas = || self.state.replicas.values();
        self.has_layer_work = replicas().any(Replica::has_layer_work);
        self.deferred_discard_count =
            replicas().map(|it| it.get_tree_layers().deferred_discards.len()).sum();
        self.is_checkpoint_awaited = replicas().any(|it| has_discard_backlog(self, it));
    }

    pub fn update_page_reserve(&mut self) {
        let replicas = self.state.replicas.values();
        let counts = replicas.map(|it| it.root.pointer.data_block_count.min(MAX_ENTRY_BLOCKS));
        self.space.size_reserves(self.inventory.page_count, counts.len() as u64, counts.sum());
    }
}
