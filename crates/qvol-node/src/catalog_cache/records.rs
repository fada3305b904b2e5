//! The records of the cache file: a whole catalog, and then its changes. Each is a CRC32C and a CBOR item.

use std::io;

use qvol_core::{CatalogCopy, VolumeLocation, compute_checksum, list_volume_changes};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

#[derive(Serialize, Deserialize)]
struct CatalogChange {
    /// `None` removes the name.
    volumes: Vec<(String, Option<VolumeLocation>)>,
    store_version: (u64, u64),
    /// The other fields, if any of them has changed.
    other_fields: Option<CatalogCopy>,
}

pub(super) fn encode_record(value: &impl Serialize) -> io::Result<Vec<u8>> {
    let body = minicbor_serde::to_vec(value).map_err(io::Error::other)?;
    Ok([&compute_checksum(&body).to_le_bytes()[..], &body].concat())
}

/// Returns the record that turns `old` into `new`.
pub(super) fn encode_change(old: &CatalogCopy, new: &CatalogCopy) -> io::Result<Vec<u8>> {
    let get_other_fields = |catalog: &CatalogCopy| CatalogCopy {
        volumes: Default::default(),
        store_version: Default::default(),
        ..catalog.clone()
    };
    let changes = list_volume_changes(&old.volumes, &new.volumes);
    encode_record(&CatalogChange {
        volumes: changes.map(|change| (change.name.clone(), change.new.cloned())).collect(),
        store_version: new.store_version,
        other_fields: Some(get_other_fields(new)).filter(|it| *it != get_other_fields(old)),
    })
}

fn take_record<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let (checksum, rest) = bytes.split_first_chunk()?;
    let mut decoder = minicbor::Decoder::new(rest);
    decoder.skip().ok()?;
    let (body, rest) = rest.split_at(decoder.position());
    *bytes = rest;
    let is_intact = u32::from_le_bytes(*checksum) == compute_checksum(body);
    is_intact.then(|| minicbor_serde::from_slice(body).ok())?
}

/// Stops at a torn or damaged change, which gives an earlier catalog.
pub(super) fn decode_records(mut bytes: &[u8]) -> Option<CatalogCopy> {
    let mut catalog: CatalogCopy = take_record(&mut bytes)?;
    while let Some(change) = take_record::<CatalogChange>(&mut bytes) {
        if let Some(other_fields) = change.other_fields {
            catalog = CatalogCopy { volumes: catalog.volumes, ..other_fields };
        }
        catalog.store_version = change.store_version;
        for (name, location) in change.volumes {
            match location {
                Some(location) => catalog.volumes.insert(name, location),
                None => catalog.volumes.remove(&name),
            };
        }
    }
    Some(catalog)
}

#[cfg(test)]
mod tests {
    use qvol_testing::{get_golden_path, golden::check_cbor};

    /// A change contains a whole catalog.
    #[test]
    fn cached_catalog_matches_its_golden_bytes() {
        check_cbor::<super::CatalogChange>(get_golden_path!("catalog-change"));
    }
}
