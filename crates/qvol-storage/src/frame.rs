//! The container of a WAL batch and of a checkpoint: checksummed metadata, then aligned data blocks.

use bytes::Bytes;
use qvol_core::{BLOCK_SIZE, compute_checksum};
use serde::{Serialize, de::DeserializeOwned};
use zerocopy::{
    FromBytes, Immutable, IntoBytes,
    little_endian::{U32, U64},
};

use crate::{
    FORMAT_VERSION, Side,
    buffer::Arena,
    mutation::{Change, Mutation, Payload},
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
    (prefix.magic == MAGIC && prefix.format_version == FORMAT_VERSION).then(|| prefix.salt.get())
}

/// Returns the header of the frame that `bytes` may start with, without verifying the frame.
pub fn peek_header<H: DeserializeOwned>(bytes: &[u8]) -> Option<H> {
    postcard::from_bytes(bytes.get(PREFIX_BYTES..)?).ok()
}

fn append_value(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, bytes).expect("writing to a vector cannot fail");
}

#[derive(Default)]
pub struct FrameBuilder {
    encoded_mutations: Vec<u8>,
    /// For each payload, the block file that holds it instead of the frame.
    sides: Vec<Option<Side>>,
    payloads: Vec<Bytes>,
}

impl FrameBuilder {
    /// Adds `mutation`, whose payload is aligned for direct I/O. Returns its metadata length.
    pub fn push(&mut self, mutation: &Mutation) -> usize {
        let old_length = self.encoded_mutations.len();
        append_value(&mut self.encoded_mutations, mutation);
        if let Some(payload) = mutation.get_change().and_then(Change::get_payload) {
            self.sides.push(payload.side);
            self.payloads.push(payload.bytes.clone());
        }
        self.encoded_mutations.len() - old_length
    }

    /// Makes the frame hold all payloads, even those that were meant for block files.
    pub fn embed_payloads(&mut self) {
        self.sides.fill(None);
    }

    /// Bounds the frame's length, given a header of a few integers and `id_count` ids.
    pub fn get_length_bound(&self, id_count: usize) -> u64 {
        const HEADER_BYTES: usize = 64;
        let variable_bytes = 8 * id_count + 2 * self.sides.len() + self.encoded_mutations.len();
        let metadata_bytes = PREFIX_BYTES + HEADER_BYTES + variable_bytes;
        let payload_bytes: usize = self.list_embedded_payloads().map(Bytes::len).sum();
        (metadata_bytes.next_multiple_of(BLOCK_SIZE) + payload_bytes) as u64
    }

    /// Returns the frame as aligned buffers.
    pub fn encode(&self, salt: u64, header: &impl Serialize, arena: &mut Arena) -> Vec<Bytes> {
        let mut encoded_header = Vec::with_capacity(128);
        append_value(&mut encoded_header, &(header, &self.sides));
        let mutations_start = PREFIX_BYTES + encoded_header.len();
        let length = mutations_start + self.encoded_mutations.len();
        let prefix = Prefix {
            checksum: U32::ZERO,
            magic: MAGIC,
            format_version: FORMAT_VERSION.into(),
            metadata_length: u32::try_from(length).expect("metadata is far below 4 GiB").into(),
            salt: salt.into(),
        };
        let mut metadata = arena.allocate(length.next_multiple_of(BLOCK_SIZE));
        metadata[..PREFIX_BYTES].copy_from_slice(prefix.as_bytes());
        metadata[PREFIX_BYTES..mutations_start].copy_from_slice(&encoded_header);
        metadata[mutations_start..length].copy_from_slice(&self.encoded_mutations);
        metadata[length..].fill(0);
        let checksum = compute_checksum(&metadata[CHECKSUM_BYTES..length]);
        metadata[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        [metadata.freeze()].into_iter().chain(self.list_embedded_payloads().cloned()).collect()
    }

    fn list_embedded_payloads(&self) -> impl Iterator<Item = &Bytes> {
        let payloads = self.payloads.iter().zip(&self.sides);
        payloads.filter_map(|(bytes, side)| side.is_none().then_some(bytes))
    }
}

/// A frame with intact metadata. Its payloads are not verified yet.
#[derive(Debug)]
pub struct Frame<H> {
    pub header: H,
    pub mutations: Vec<Mutation>,
    /// The length on disk in bytes.
    pub length: usize,
}

impl<H: DeserializeOwned> Frame<H> {
    /// Decodes the frame at the start of `bytes`. Payloads are slices of `bytes`.
    pub fn decode(bytes: &Bytes) -> Option<Self> {
        peek_salt(bytes)?;
        let (prefix, _) = Prefix::read_from_prefix(bytes).ok()?;
        let metadata = bytes.get(..prefix.metadata_length.get() as usize)?;
        if prefix.checksum != compute_checksum(metadata.get(CHECKSUM_BYTES..)?) {
            return None;
        }
        let ((header, sides), mut remainder): ((H, Vec<Option<Side>>), _) =
            postcard::take_from_bytes(metadata.get(PREFIX_BYTES..)?).ok()?;
        let mut sides = sides.into_iter();
        let mut length = metadata.len().next_multiple_of(BLOCK_SIZE);
        let mut mutations = Vec::new();
        while !remainder.is_empty() {
            let mut mutation: Mutation;
            (mutation, remainder) = postcard::take_from_bytes(remainder).ok()?;
            if let Some(payload) = mutation.get_payload_mut() {
                payload.side = sides.next()?;
                if payload.side.is_none() {
                    payload.bytes =
                        bytes.slice_ref(bytes.get(length..length + payload.get_length())?);
                    length += payload.get_length();
                }
            }
            mutations.push(mutation);
        }
        Some(Self { header, mutations, length })
    }
}

/// Whether `mutation` was decoded with data that fails its checksums.
pub fn has_damaged_payload(mutation: &Mutation) -> bool {
    let is_damaged = |payload: &Payload| payload.side.is_none() && !payload.is_intact();
    mutation.get_change().and_then(Change::get_payload).is_some_and(is_damaged)
}
