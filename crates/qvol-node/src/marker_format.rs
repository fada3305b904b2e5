//! The file of a [`DiskMarker`]: a header, then one record for each cohort, padded to whole blocks.
//!
//! A record has its own checksum and lies within one sector, so an overwrite is atomic and needs no
//! new space. Format 1, of versions up to 0.2.0, is one sector of JSON.

use qvol_core::{
    CohortId, DiskId, DiskMarker, Incarnation, MarkerHeader, Stamp, WalPosition, compute_checksum,
};
use serde::{Deserialize, Serialize};

const RECORD_BYTES: usize = 64;
const CHECKED_BYTES: usize = RECORD_BYTES - 4;
const BLOCK_BYTES: usize = 4096;
/// Each has the format's version.
const HEADER_TAG: u64 = u64::from_le_bytes(*b"qvol2hdr");
const STAMP_TAG: u64 = u64::from_le_bytes(*b"qvol2stp");
const PADDING_TAG: u64 = u64::from_le_bytes(*b"qvol2pad");

type Record = [u8; RECORD_BYTES];
/// A tag and its values.
type Fields = [u64; 5];

fn encode_record(fields: Fields) -> Record {
    let mut record = [0; RECORD_BYTES];
    record.as_chunks_mut().0.iter_mut().zip(fields).for_each(|(to, it)| *to = it.to_le_bytes());
    let checksum = compute_checksum(&record[..CHECKED_BYTES]);
    record[CHECKED_BYTES..].copy_from_slice(&checksum.to_le_bytes());
    record
}

fn decode_record(record: &Record) -> Option<Fields> {
    let fields = std::array::from_fn(|index| u64::from_le_bytes(record.as_chunks().0[index]));
    (encode_record(fields) == *record).then_some(fields)
}

/// Returns the record of the stamp at `index` in [`DiskMarker::stamps`], and its offset in the file.
pub fn encode_stamp(index: usize, stamp: &Stamp) -> (Record, u64) {
    let Stamp { cohort, boot_number, incarnation, position } = *stamp;
    let record = encode_record([STAMP_TAG, cohort.0, boot_number, incarnation.0, position]);
    (record, ((1 + index) * RECORD_BYTES) as u64)
}

pub fn get_file_bytes(marker: &DiskMarker) -> usize {
    ((1 + marker.stamps.len()) * RECORD_BYTES).next_multiple_of(BLOCK_BYTES)
}

pub fn encode_marker(marker: &DiskMarker) -> Vec<u8> {
    let MarkerHeader { disk, boot_number, min_boot_number, is_clean_stop } = marker.header;
    let header = [HEADER_TAG, disk.0, boot_number, min_boot_number, is_clean_stop.into()];
    let mut records = vec![encode_record(header)];
    records.extend(marker.stamps.iter().enumerate().map(|(index, it)| encode_stamp(index, it).0));
    records.resize(get_file_bytes(marker) / RECORD_BYTES, encode_record([PADDING_TAG, 0, 0, 0, 0]));
    records.into_flattened()
}

/// Returns the marker of `disk`. If it is damaged, the error has the stamps that are intact.
pub fn decode_marker(disk: DiskId, bytes: &[u8]) -> Result<DiskMarker, DiskMarker> {
    if let Some(marker) = decode_format_1(bytes).filter(|marker| marker.header.disk == disk) {
        return Ok(marker);
    }
    let mut marker = DiskMarker::default();
    marker.header.disk = disk;
    let mut is_intact = !bytes.is_empty() && bytes.len().is_multiple_of(BLOCK_BYTES);
    for (index, record) in bytes.as_chunks().0.iter().enumerate() {
        match (index, decode_record(record)) {
            (0, Some([HEADER_TAG, id, boot_number, min_boot_number, clean_stop]))
                if id == disk.0 =>
            {
                let is_clean_stop = clean_stop != 0;
                marker.header = MarkerHeader { disk, boot_number, min_boot_number, is_clean_stop };
            }
            (1.., Some([STAMP_TAG, cohort, boot_number, incarnation, position])) => {
                let (cohort, incarnation) = (CohortId(cohort), Incarnation(incarnation));
                marker.stamps.push(Stamp { cohort, boot_number, incarnation, position });
            }
            (1.., Some([PADDING_TAG, ..])) => {}
            _ => is_intact = false,
        }
    }
    if is_intact { Ok(marker) } else { Err(marker) }
}

#[derive(Serialize, Deserialize)]
struct Format1Position {
    disk: DiskId,
    boot_number: u64,
    incarnation: Incarnation,
    position: WalPosition,
}

#[derive(Serialize, Deserialize)]
struct Format1Marker {
    position: Format1Position,
    is_clean_stop: bool,
    /// The CRC32C of the other fields as JSON. Builds with data directory version 2 or 3 wrote none.
    #[serde(skip_serializing)]
    checksum: Option<u32>,
}

/// The disk's position becomes the stamp of the cohort that has the disk's id.
fn decode_format_1(bytes: &[u8]) -> Option<DiskMarker> {
    let marker: Format1Marker = serde_json::from_slice(bytes).ok()?;
    let expected = compute_checksum(&serde_json::to_vec(&marker).ok()?);
    let Format1Marker { position, is_clean_stop, checksum } = marker;
    let Format1Position { disk, boot_number, incarnation, position } = position;
    checksum.is_none_or(|stored| stored == expected).then(|| DiskMarker {
        header: MarkerHeader { disk, boot_number, min_boot_number: 0, is_clean_stop },
        stamps: vec![Stamp { cohort: CohortId(disk.0), boot_number, incarnation, position }],
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const DISK: DiskId = DiskId(u64::MAX);

    fn build_marker(cohort_count: u64) -> DiskMarker {
        let header =
            MarkerHeader { disk: DISK, boot_number: 9, min_boot_number: 2, is_clean_stop: true };
        let build_stamp = |id| Stamp {
            cohort: CohortId(id),
            boot_number: 8,
            incarnation: Incarnation(7),
            position: 5678,
        };
        DiskMarker { header, stamps: (0..cohort_count).map(build_stamp).collect() }
    }

    #[test]
    fn a_marker_of_any_size_decodes() {
        for marker in [0, 1, 63, 64].map(build_marker) {
            assert_eq!(decode_marker(DISK, &encode_marker(&marker)), Ok(marker));
        }
    }

    #[test]
    fn every_flipped_bit_is_noticed_and_costs_one_stamp_at_most() {
        let marker = build_marker(3);
        let bytes = encode_marker(&marker);
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            let stamps = decode_marker(DISK, &damaged).unwrap_err().stamps;
            assert!(
                stamps.len() >= 2 && stamps.iter().all(|it| marker.stamps.contains(it)),
                "{bit}"
            );
        }
        for length in [0, 64, 512] {
            assert!(decode_marker(DISK, &bytes[..length]).is_err(), "{length}");
        }
    }

    #[test]
    fn no_flipped_bit_yields_another_marker_of_format_1() {
        let fields = r#"{"position":{"disk":"ffffffffffffffff","boot_number":1234,"incarnation":"0000000000000007","position":5678},"is_clean_stop":true"#;
        let unchecked = format!("{fields}}}");
        let marker = decode_marker(DISK, unchecked.as_bytes()).unwrap();
        let (cohort, incarnation) = (CohortId(DISK.0), Incarnation(7));
        assert_eq!(
            marker.stamps,
            [Stamp { cohort, boot_number: 1234, incarnation, position: 5678 }]
        );
        assert!(marker.header.is_clean_stop);
        let checksum = compute_checksum(unchecked.as_bytes());
        let bytes = format!("{fields},\"checksum\":{checksum}}}   \n").into_bytes();
        assert_eq!(decode_marker(DISK, &bytes).as_ref(), Ok(&marker));
        for bit in 0..8 * bytes.len() {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode_marker(DISK, &damaged).ok().is_none_or(|it| it == marker), "bit {bit}");
        }
    }
}
