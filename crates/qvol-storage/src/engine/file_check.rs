//! Finds, at a start, the files of replicas that are missing, truncated or older than the checkpoint.

use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, ReplicaId};

use super::recovery::FileLengths;
use crate::{
    Buffer, Disk, DiskError, FileId, Side,
    blocking::{read_sectors, sync_file},
    replica::Replica,
    state::State,
    table::TablePage,
};

/// Returns each replica that is not damaged yet and has such a file, with the reason.
pub fn find_file_defects(
    disk: &mut impl Disk,
    state: &State,
    files: &FileLengths,
) -> Result<Vec<(ReplicaId, String)>, DiskError> {
    let mut defects = Vec::new();
    for replica in state.replicas.values().filter(|replica| replica.damage.is_none()) {
        defects.extend(find_defect(disk, replica, files)?.map(|reason| (replica.id, reason)));
    }
    Ok(defects)
}

fn find_defect(
    disk: &mut impl Disk,
    replica: &Replica,
    files: &FileLengths,
) -> Result<Option<String>, DiskError> {
    let (table, synced) = (FileId::Table(replica.id), &replica.synced_files);
    let page_count = replica
        .summary
        .get_required_page_count()
        .max(synced.table_page.map_or(0, |(page, _)| page + 1));
    let block_files = Side::BOTH.map(|side| {
        let must_exist = replica.summary.has_block_file[side as usize];
        (
            FileId::Blocks(replica.id, side),
            synced.block_file_lengths[side as usize].max(must_exist.into()),
        )
    });
    for (file, expected_length) in
        [(table, page_count * BLOCK_BYTES)].into_iter().chain(block_files)
    {
        match files.get(&file) {
            None if expected_length > 0 => return Ok(Some(format!("{file} is missing"))),
            Some(&length) if length < expected_length => {
                return Ok(Some(format!(
                    "{file} is truncated or is an older copy: it has {length} of {expected_length} bytes"
                )));
            }
            _ => {}
        }
    }
    let Some((page, write_back)) = synced.table_page else { return Ok(None) };
    let (bytes, _) = read_sectors(disk, table, page * BLOCK_BYTES, Buffer::new(BLOCK_SIZE))?;
    let is_current = TablePage::view(&bytes).is_written_since(replica.id, page, write_back);
    Ok((!is_current).then(|| format!("{table} is an older copy, or its page {page} is unreadable")))
}

/// Takes the block files as they are, since format version 1 recorded no lengths.
pub fn adopt_file_lengths(
    disk: &mut impl Disk,
    state: &mut State,
    files: &FileLengths,
) -> Result<(), DiskError> {
    for (&file, &length) in files {
        if let FileId::Blocks(id, side) = file
            && let Some(replica) = state.replicas.get_mut(&id)
        {
            sync_file(disk, file)?;
            replica.synced_files.require_length(side, length);
        }
    }
    Ok(())
}
