//! Reads the sparse files of earlier releases until their blocks are copied, and then frees them.
//!
//! A sparse checkpoint opens as a mapped one whose trees are empty. Each replica's files are then its
//! [`SparseSource`], which lies below its tree. Nothing is written to them. See `docs/import.md`.

pub mod format_1;
pub mod legacy_checkpoints;
mod reclaim;
mod source;
mod start;
pub mod table;

use qvol_core::ReplicaId;

pub use self::{
    reclaim::Reclaimer,
    source::{SparseSource, accept_table_page, merge_source_runs},
    start::{assign_sparse_address, load_sparse_payloads, verify_sparse_files},
};
use crate::{FileId, Side, mapped::run::Address};

/// Each of a replica's three sparse files has this many addresses, above all of the data files'.
/// They occur in lookups and during a replay. No tree and no frame holds one.
const FILE_ADDRESS_COUNT: u64 = 1 << 48;
const TABLE_ADDRESS: Address = FILE_ADDRESS_COUNT;

fn get_block_address(side: Side, block: u64) -> Address {
    TABLE_ADDRESS + (1 + side as u64) * FILE_ADDRESS_COUNT + block
}

pub fn is_sparse_address(address: Address) -> bool {
    address >= TABLE_ADDRESS
}

/// As [`FileId::locate_address`], for an address that may be in a sparse file of `replica`.
pub fn locate_address(replica: ReplicaId, address: Address) -> (FileId, u64) {
    match (address / FILE_ADDRESS_COUNT).checked_sub(1) {
        Some(index) => {
            (FileId::list_replica_files(replica)[index as usize], address % FILE_ADDRESS_COUNT)
        }
        None => FileId::locate_address(address),
    }
}
