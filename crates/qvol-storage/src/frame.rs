//! The container of a WAL batch and of a checkpoint: checksummed metadata, then data blocks.

use bytes::Bytes;
use qvol_core::{BLOCK_SIZE, compute_checksum};
use rangemap::RangeSet;
use serde::{Serialize, de::DeserializeOwned};
use twox_hash::XxHash3_64;
use zerocopy::{
    FromBytes, Immutable, IntoBytes,
    little_endian::{U32, U64},
};

use crate::{
    FileId, OpenError, SECTOR_SIZE,
    buffer::Arena,
    mutation::{Change, Mutation, Payload, Placement, invalidate_block},
};

const MAGIC: [u8; 4] = *b"qvol";

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Prefix {
    /// Covers the rest of the metadata. Data blocks have their own checksums in the mutations.
    checksum: U32,
    magic: [u8; 4],
    format_version: U32,
    /// Includes this prefix.
    metadata_length: U32,
    /// A secret of the disk, so that guest data in the WAL cannot pass for a frame.
    salt: U64,
}

const CHECKSUM_BYTES: usize = size_of::<U32>();
const PREFIX_BYTES: usize = size_of::<Prefix>();

/// Returns the salt of the frame that `bytes` may start with, without verifying the frame.
pub fn peek_salt(bytes: &[u8]) -> Option<u64> {
    let (prefix, _) = Prefix::read_from_prefix(bytes).ok()?;
    (prefix.magic == MAGIC).then(|| prefix.salt.get())
}

/// Whether `bytes` start with invalid metadata of `salt` that fits in one sector, which no crash tears.
pub fn is_damaged_within_sector(bytes: &[u8], salt: u64) -> bool {
    let is_short = |(prefix, _): (Prefix, _)| prefix.metadata_length.get() as usize <= SECTOR_SIZE;
    peek_salt(bytes) == Some(salt)
        && Prefix::read_from_prefix(bytes).is_ok_and(is_short)
        && VerifiedFrame::new(bytes, BLOCK_SIZE).is_none()
}

fn append_value(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, bytes).expect("writing to a vector cannot fail");
}

/// Writes the prefix at the start of `metadata`, and pads that to a multiple of `alignment`.
fn seal_metadata(metadata: &mut Vec<u8>, format_version: u32, salt: u64, alignment: usize) {
    let prefix = Prefix {
        checksum: U32::ZERO,
        magic: MAGIC,
        format_version: format_version.into(),
        metadata_length: u32::try_from(metadata.len()).expect("metadata is far below 4 GiB").into(),
        salt: salt.into(),
    };
    metadata[..PREFIX_BYTES].copy_from_slice(prefix.as_bytes());
    let checksum = compute_checksum(&metadata[CHECKSUM_BYTES..]);
    metadata[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
    metadata.resize(metadata.len().next_multiple_of(alignment), 0);
}

/// Guests do not know `salt`, so they cannot write payloads whose hashes collide.
fn hash_payloads<'a>(salt: u64, payloads: impl Iterator<Item = &'a Bytes>) -> u64 {
    payloads.fold(salt, |hash, bytes| XxHash3_64::oneshot_with_seed(hash, bytes))
}

#[derive(Default)]
pub struct FrameBuilder {
    encoded_mutations: Vec<u8>,
    /// For each payload, where it is, unless it is in the frame.
    placements: Vec<Option<Placement>>,
    payloads: Vec<Bytes>,
}

impl FrameBuilder {
    /// Adds `mutation`, and returns its metadata length. [`Self::encode`] needs an aligned payload.
    pub fn push(&mut self, mutation: &Mutation) -> usize {
        let old_length = self.encoded_mutations.len();
        append_value(&mut self.encoded_mutations, mutation);
        if let Some(payload) = mutation.get_change().and_then(Change::get_payload) {
            self.placements.push(payload.placement);
            self.payloads.push(payload.bytes.clone());
        }
        self.encoded_mutations.len() - old_length
    }

    /// Keeps the memory for the next frame.
    pub fn clear(&mut self) {
        self.encoded_mutations.clear();
        self.placements.clear();
        self.payloads.clear();
    }

    /// Keeps the last payload out of the frame for good, because it is durable at its placement.
    pub fn release_last_payload(&mut self) {
        self.payloads.last_mut().map(std::mem::take);
    }

    /// Makes the frame hold its payloads, even those that were placed elsewhere.
    pub fn embed_payloads(&mut self) {
        for (placement, bytes) in self.placements.iter_mut().zip(&self.payloads) {
            placement.take_if(|_| !bytes.is_empty());
        }
    }

    /// Replaces `metadata` with that of the frame. The payloads follow at a multiple of `alignment`.
    pub fn encode_metadata(
        &self,
        format_version: u32,
        salt: u64,
        header: &impl Serialize,
        alignment: usize,
        metadata: &mut Vec<u8>,
    ) {
        metadata.resize(PREFIX_BYTES, 0);
        append_value(metadata, &(header, &self.placements));
        metadata.extend_from_slice(&self.encoded_mutations);
        seal_metadata(metadata, format_version, salt, alignment);
    }

    /// Returns a frame without stamps as aligned buffers. Its header is `header` and the hash of the
    /// payloads, which shows whether the frame is torn.
    pub fn encode(
        &self,
        format_version: u32,
        salt: u64,
        header: &impl Serialize,
        arena: &mut Arena,
    ) -> Vec<Bytes> {
        let mut metadata = Vec::new();
        let header = (header, hash_payloads(salt, self.list_embedded_payloads()));
        self.encode_metadata(format_version, salt, &header, BLOCK_SIZE, &mut metadata);
        let metadata = arena.copy(&metadata).freeze();
        [metadata].into_iter().chain(self.list_embedded_payloads().cloned()).collect()
    }

    pub fn list_embedded_payloads(&self) -> impl Iterator<Item = &Bytes> {
        let payloads = self.payloads.iter().zip(&self.placements);
        payloads.filter_map(|(bytes, placement)| placement.is_none().then_some(bytes))
    }
}

/// Metadata with a valid checksum that this version cannot interpret. That is no damage: another
/// version, or a defect of this one, wrote it.
#[derive(Debug, thiserror::Error)]
pub enum DecodeError {
    #[error("its format version is {0}")]
    Version(u32),
    #[error("{0}")]
    Encoding(#[from] postcard::Error),
    #[error("{0}")]
    Extensions(#[from] serde_json::Error),
    #[error("it has more payloads than placements")]
    MissingPlacement,
    #[error("a counter in its header is out of range")]
    Counter,
}

impl DecodeError {
    pub fn for_file(self, file: FileId) -> OpenError {
        OpenError::Undecodable { file, reason: self.to_string() }
    }
}

/// A frame whose metadata has a valid checksum.
pub struct VerifiedFrame<'a> {
    pub format_version: u32,
    pub salt: u64,
    metadata: &'a [u8],
    /// The payloads, and whatever follows them.
    data: &'a [u8],
    data_offset: usize,
}

#[derive(Debug)]
pub struct Frame<H> {
    pub header: H,
    pub mutations: Vec<Mutation>,
    /// The length of the padded metadata and the payloads.
    pub length: usize,
}

impl<'a> VerifiedFrame<'a> {
    /// Verifies the frame at the start of `bytes`, whose payloads are at a multiple of `alignment`.
    pub fn new(bytes: &'a [u8], alignment: usize) -> Option<Self> {
        let salt = peek_salt(bytes)?;
        let (prefix, _) = Prefix::read_from_prefix(bytes).ok()?;
        let metadata = bytes.get(..prefix.metadata_length.get() as usize)?;
        if metadata.len() < PREFIX_BYTES
            || prefix.checksum != compute_checksum(&metadata[CHECKSUM_BYTES..])
        {
            return None;
        }
        let data_offset = metadata.len().next_multiple_of(alignment);
        let data = bytes.get(data_offset..).unwrap_or_default();
        Some(Self {
            format_version: prefix.format_version.get(),
            salt,
            metadata,
            data,
            data_offset,
        })
    }

    /// Decodes a frame of `format_version`. Copies its payloads to `arena`, and verifies them. A block
    /// that is cut off, or overlaps `unreadable_ranges` of the frame, is damaged whatever its checksum.
    pub fn decode<H: DeserializeOwned>(
        &self,
        format_version: u32,
        unreadable_ranges: &RangeSet<usize>,
        arena: &mut Arena,
    ) -> Result<Frame<H>, DecodeError> {
        if self.format_version != format_version {
            return Err(DecodeError::Version(self.format_version));
        }
        let ((header, placements), mut remainder): ((H, Vec<Option<Placement>>), _) =
            postcard::take_from_bytes(&self.metadata[PREFIX_BYTES..])?;
        let (mut placements, mut data) = (placements.into_iter(), self.data);
        let mut frame = Frame { header, mutations: Vec::new(), length: self.data_offset };
        while !remainder.is_empty() {
            let mut mutation: Mutation;
            (mutation, remainder) = postcard::take_from_bytes(remainder)?;
            if let Some(payload) = mutation.get_payload_mut() {
                payload.placement = placements.next().ok_or(DecodeError::MissingPlacement)?;
                if payload.placement.is_none() {
                    let mut buffer = arena.allocate(payload.get_length());
                    let (present, missing) =
                        buffer.split_at_mut(payload.get_length().min(data.len()));
                    present.copy_from_slice(&data[..present.len()]);
                    missing.fill(0);
                    data = &data[present.len()..];
                    for (block, &checksum) in buffer.chunks_mut(BLOCK_SIZE).zip(&payload.checksums)
                    {
                        let range = frame.length..frame.length + BLOCK_SIZE;
                        if range.end > self.data_offset + self.data.len()
                            || unreadable_ranges.overlaps(&range)
                        {
                            invalidate_block(block, checksum);
                        }
                        frame.length = range.end;
                    }
                    payload.bytes = buffer.freeze();
                    payload.is_damaged = !payload.is_intact();
                }
            }
            frame.mutations.push(mutation);
        }
        Ok(frame)
    }

    /// Returns the metadata of this page-aligned frame with more `mutations`, which have no payload.
    pub fn append_mutations(&self, mutations: &[Mutation]) -> Bytes {
        let mut bytes = self.metadata.to_vec();
        mutations.iter().for_each(|mutation| append_value(&mut bytes, mutation));
        seal_metadata(&mut bytes, self.format_version, self.salt, BLOCK_SIZE);
        Arena::new(0).copy(&bytes).freeze()
    }
}

impl<H> Frame<H> {
    pub fn list_embedded_payloads(&self) -> impl Iterator<Item = &Payload> {
        let payloads =
            self.mutations.iter().filter_map(|mutation| mutation.get_change()?.get_payload());
        payloads.filter(|payload| payload.placement.is_none())
    }

    /// See [`FrameBuilder::encode`].
    pub fn hash_payloads(&self, salt: u64) -> u64 {
        hash_payloads(salt, self.list_embedded_payloads().map(|payload| &payload.bytes))
    }

    pub fn has_damaged_payload(&self) -> bool {
        self.list_embedded_payloads().any(|payload| payload.is_damaged)
    }

    pub fn map_header<T>(self, convert: impl FnOnce(H) -> T) -> Frame<T> {
        Frame { header: convert(self.header), mutations: self.mutations, length: self.length }
    }
}

#[cfg(test)]
mod tests;
