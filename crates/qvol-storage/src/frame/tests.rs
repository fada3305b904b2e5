//! Property tests of the frame parser.

use proptest::{collection::vec, prelude::*, sample::Index, test_runner::RngSeed};
use qvol_core::{BlockData, Epoch, RecordKey, ReplicaId};

use super::*;
use crate::{
    FORMAT_VERSION,
    mutation::{ChangeContent, ReplicaMutation},
};

const REPLICA: ReplicaId = ReplicaId(1);

fn generate_mutations() -> impl Strategy<Value = Vec<Mutation>> {
    let content = prop_oneof![
        any::<u64>().prop_map(|block_count| ChangeContent::Zero { block_count }),
        (any::<u8>(), 1..3usize)
            .prop_map(|(byte, count)| BlockData::new(vec![byte; count * BLOCK_SIZE].into()).into()),
    ];
    let change = (any::<u64>(), any::<u64>(), content)
        .prop_map(|(first_block, version, content)| Change { first_block, version, content });
    let replica_mutation = prop_oneof![
        change.clone().prop_map(|change| ReplicaMutation::Append(Epoch::default(), change)),
        change.prop_map(ReplicaMutation::Repair),
        any::<u64>().prop_map(ReplicaMutation::Commit),
        any::<u64>().prop_map(ReplicaMutation::MarkComplete),
    ];
    let mutation = prop_oneof![
        4 => replica_mutation.prop_map(|mutation| Mutation::Replica(REPLICA, mutation)),
        1 => vec(any::<u8>(), 0..5000)
            .prop_map(|value| Mutation::PutRecord(RecordKey::Replica(REPLICA), value.into())),
    ];
    vec(mutation, 1..5)
}

fn encode_frame(mutations: &[Mutation]) -> Vec<u8> {
    let mut builder = FrameBuilder::default();
    mutations.iter().for_each(|mutation| _ = builder.push(mutation));
    builder.encode(FORMAT_VERSION, 7, &1u64, &mut Arena::new(0)).concat()
}

fn decode_frame(bytes: &[u8]) -> Option<Frame<(u64, u64)>> {
    VerifiedFrame::new(bytes, BLOCK_SIZE)?
        .decode(FORMAT_VERSION, &RangeSet::new(), &mut Arena::new(0))
        .ok()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn frame_round_trips(mutations in generate_mutations()) {
        let bytes = encode_frame(&mutations);
        let frame = decode_frame(&bytes).unwrap();
        prop_assert_eq!((frame.mutations, frame.length), (mutations, bytes.len()));
    }

    #[test]
    fn changed_or_truncated_frame_is_rejected_or_decodes_the_same(
        mutations in generate_mutations(), index: Index, is_truncated: bool,
    ) {
        let mut bytes = encode_frame(&mutations);
        let offset = index.index(bytes.len());
        if is_truncated { bytes.truncate(offset) } else { bytes[offset] ^= 4 }
        if let Some(frame) = decode_frame(&bytes) {
            prop_assert!(frame.mutations == mutations || frame.has_damaged_payload());
        }
    }

    #[test]
    fn malformed_metadata_with_a_valid_checksum_is_parsed_within_bounds(
        mutations in generate_mutations(), changes in vec((any::<Index>(), any::<u8>()), 1..8),
    ) {
        let mut bytes = encode_frame(&mutations);
        let length = Prefix::read_from_prefix(&bytes).unwrap().0.metadata_length.get() as usize;
        for (index, byte) in changes {
            bytes[PREFIX_BYTES + index.index(length - PREFIX_BYTES)] = byte;
        }
        let checksum = compute_checksum(&bytes[CHECKSUM_BYTES..length]);
        bytes[..CHECKSUM_BYTES].copy_from_slice(&checksum.to_le_bytes());
        if let Some(frame) = decode_frame(&bytes) {
            prop_assert!(frame.length <= bytes.len() || frame.has_damaged_payload());
        }
    }
}
