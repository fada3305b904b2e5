//! What a start reads from the sparse files.

use std::collections::BTreeMap;

use qvol_core::{BLOCK_BYTES, BLOCK_SIZE, ReplicaId};

use super::{SparseSource, get_block_address, locate_address, table::TablePage};
use crate::{
    Buffer, Disk, DiskError, FileId, Side,
    blocking::{SectorReader, read_sectors},
    mapped::{
        replica::Replica,
        run::{Address, Content, Run},
        store::Store,
    },
    mutation::{Change, ChangeContent, Payload, Placement, invalidate_block},
    state::State,
};

/// Returns `change` with an address instead of its side, if the sparse engine placed it.
pub fn assign_sparse_address(change: &Change) -> Option<Change> {
    let address = get_block_address(change.get_placement()?.get_side()?, change.first_block);
    let mut change = change.clone();
    change.get_payload_mut()?.placement = Some(Placement::Address(address));
    Some(change)
}

/// Reads the payloads that the WAL and the tails have in sparse files, so that the first checkpoint
/// stores them like any other. They are at most the WAL's backlog.
pub fn load_sparse_payloads(
    disk: &mut impl Disk,
    state: &mut State<Replica>,
) -> Result<(), DiskError> {
    for (&id, replica) in &mut state.replicas {
        let mut reader = SectorReader::default();
        let mut load = |payload: &mut Payload, address| {
            read_payload(disk, &mut reader, (id, address), payload)
        };
        for (_, change) in replica.tail.values_mut() {
            let first_block = change.first_block;
            if let Some(payload) = change.get_payload_mut()
                && let Some(side) = payload.placement.and_then(Placement::get_side)
            {
                load(payload, get_block_address(side, first_block))?;
            }
        }
        for overlay in replica.list_overlays_mut() {
            for Run { blocks, version, content } in overlay.extract_runs(Run::is_in_sparse_file) {
                let Content::Data { address: Some(address), checksums, bytes } = content else {
                    continue;
                };
                let mut payload = Payload { checksums, bytes, placement: None, is_damaged: false };
                // A later write in the WAL has its own data, and has only inherited the address.
                if payload.bytes.is_empty() {
                    load(&mut payload, address)?;
                }
                let content = ChangeContent::Data(payload);
                overlay.insert_change(Change { first_block: blocks.start, version, content });
            }
        }
    }
    Ok(())
}

fn read_payload(
    disk: &mut impl Disk,
    reader: &mut SectorReader,
    (replica, address): (ReplicaId, Address),
    payload: &mut Payload,
) -> Result<(), DiskError> {
    let (file, first_block) = locate_address(replica, address);
    let (offset, buffer) = (first_block * BLOCK_BYTES, Buffer::new(payload.get_length()));
    let (mut buffer, unreadable_ranges) = reader.read_sectors(disk, file, offset, buffer)?;
    for (index, block) in buffer.chunks_mut(BLOCK_SIZE).enumerate() {
        if unreadable_ranges.overlaps(&(index * BLOCK_SIZE..(index + 1) * BLOCK_SIZE)) {
            invalidate_block(block, payload.checksums[index]);
        }
    }
    (payload.bytes, payload.placement) = (buffer.freeze(), None);
    payload.is_damaged = !payload.is_intact();
    Ok(())
}

/// Damages each replica with a sparse file that is missing, truncated or older than the checkpoint.
pub fn verify_sparse_files(
    disk: &mut impl Disk,
    store: &mut Store,
    file_lengths: &BTreeMap<FileId, u64>,
) -> Result<(), DiskError> {
    for id in store.state.list_replicas() {
        if let Some(source) = store.state.get_healthy_replica(id).and_then(|it| it.source.as_ref())
            && let Some(reason) = find_defect(disk, id, source, file_lengths)?
        {
            store.defects.push((id, reason));
        }
    }
    Ok(())
}

fn find_defect(
    disk: &mut impl Disk,
    id: ReplicaId,
    SparseSource { summary, synced_files, .. }: &SparseSource,
    file_lengths: &BTreeMap<FileId, u64>,
) -> Result<Option<String>, DiskError> {
    let table = FileId::Table(id);
    let page_count = summary.find_end_page(|extent| extent.stored_pages & !extent.salvaged_pages);
    let block_files = Side::BOTH.map(|side| {
        let min_length = summary.has_block_file[side as usize].into();
        (FileId::Blocks(id, side), synced_files.block_file_lengths[side as usize].max(min_length))
    });
    for (file, min_length) in [(table, page_count * BLOCK_BYTES)].into_iter().chain(block_files) {
        match file_lengths.get(&file) {
            None if min_length > 0 => return Ok(Some(format!("{file} is missing"))),
            Some(&length) if length < min_length => {
                return Ok(Some(format!(
                    "{file} is truncated or is an older copy: it has {length} of {min_length} bytes"
                )));
            }
            _ => {}
        }
    }
    let Some((page, write_back)) = synced_files.table_page else { return Ok(None) };
    let (bytes, _) = read_sectors(disk, table, page * BLOCK_BYTES, Buffer::new(BLOCK_SIZE))?;
    let is_current = TablePage::view(&bytes).is_written_since(id, page, write_back);
    Ok((!is_current).then(|| format!("{table} is an older copy, or its page {page} is unreadable")))
}
