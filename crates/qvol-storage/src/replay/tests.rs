//! Property tests of the frame parser and of replay.

use bytes::Bytes;
use proptest::{collection::vec, prelude::*, sample::Index, test_runner::RngSeed};
use qvol_core::{BLOCK_SIZE, BlockData, Epoch, RecordKey, ReplicaId, compute_checksum};

use super::{WalImage, replay_frames};
use crate::{
    buffer::Arena,
    frame::{Frame, FrameBuilder, has_damaged_payload},
    mutation::{Change, ChangeContent, Mutation, ReplicaMutation},
    state::State,
    wal::{BatchHeader, Wal, WalPoint},
};

const SALT: u64 = 7;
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

/// Encodes batches that were each durable before the next was written.
fn encode_wal(batches: &[Vec<Mutation>], salt: u64) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (mutations, sequence) in batches.iter().zip(0..) {
        let mut builder = FrameBuilder::default();
        mutations.iter().for_each(|mutation| _ = builder.push(mutation));
        let header = BatchHeader {
            sequence,
            offset: bytes.len() as u64,
            durable_sequence: sequence,
            position: sequence + 1,
            previous_replicas: vec![REPLICA],
        };
        let frame = builder.encode(salt, &header, &mut Arena::new(0)).concat();
        assert!(frame.len() as u64 <= builder.get_length_bound(1));
        bytes.extend(frame);
    }
    bytes
}

/// Returns the recovered position, and whether the replica is damaged.
fn replay_bytes(bytes: Vec<u8>) -> (u64, bool) {
    let mut state = State::default();
    state.apply(Mutation::Replica(REPLICA, ReplicaMutation::Create), 0);
    let mut wal = Wal::new(bytes.len() as u64, SALT, WalPoint::default());
    replay_frames(&bytes.into(), &mut state, &mut wal);
    (wal.get_durable_position(), state.get_healthy_replica(REPLICA).is_none())
}

/// A checkpoint that was restored from an old backup leaves such a gap.
#[test]
fn gap_of_any_length_is_damage_and_takes_no_memory() {
    let sequence = 1 << 60;
    let header = BatchHeader {
        sequence,
        offset: 0,
        durable_sequence: sequence,
        position: sequence,
        previous_replicas: Vec::new(),
    };
    let bytes = FrameBuilder::default().encode(SALT, &header, &mut Arena::new(0)).concat();
    assert_eq!(replay_bytes(bytes), (sequence, true));
}

fn build_image(bytes: &[u8], sequence: u64) -> Bytes {
    let wal = Wal::new(bytes.len() as u64, SALT, WalPoint { sequence, ..WalPoint::default() });
    let mut image = WalImage::new(&wal);
    image.append(bytes);
    image.freeze()
}

#[test]
fn image_omits_an_obsolete_frame_after_a_live_one_but_not_inside_it() {
    let encode_frame = |sequence: u64, block_index: u64, data: Option<Vec<u8>>| {
        let mut builder = FrameBuilder::default();
        if let Some(data) = data {
            let content = BlockData::new(data.into()).into();
            let change = Change { first_block: 0, version: 1, content };
            builder.push(&Mutation::Replica(REPLICA, ReplicaMutation::Repair(change)));
        }
        let header = BatchHeader {
            sequence,
            offset: block_index * BLOCK_SIZE as u64,
            durable_sequence: sequence,
            position: sequence,
            previous_replicas: Vec::new(),
        };
        builder.encode(SALT, &header, &mut Arena::new(0)).concat()
    };
    let (live, obsolete) = (encode_frame(5, 0, None), encode_frame(1, 1, None));
    let expected = [live.clone(), vec![0; BLOCK_SIZE]].concat();
    assert!(build_image(&[live, obsolete.clone()].concat(), 5) == expected);

    // A guest stores a copy of the WAL.
    let live = encode_frame(5, 0, Some(obsolete));
    assert!(build_image(&live, 5) == live);
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn frame_round_trips(mutations in generate_mutations()) {
        let bytes = Bytes::from(encode_wal(std::slice::from_ref(&mutations), SALT));
        let frame = Frame::<BatchHeader>::decode(&bytes).unwrap();
        prop_assert_eq!((frame.mutations, frame.length), (mutations, bytes.len()));
    }

    #[test]
    fn changed_or_truncated_frame_is_rejected_or_decodes_the_same(
        mutations in generate_mutations(), index: Index, is_truncated: bool,
    ) {
        let mut bytes = encode_wal(std::slice::from_ref(&mutations), SALT);
        let offset = index.index(bytes.len());
        if is_truncated { bytes.truncate(offset) } else { bytes[offset] ^= 4 }
        if let Some(frame) = Frame::<BatchHeader>::decode(&bytes.into()) {
            prop_assert!(frame.mutations == mutations || frame.mutations.iter().any(has_damaged_payload));
        }
    }

    #[test]
    fn malformed_metadata_with_a_valid_checksum_is_parsed_within_bounds(
        mutations in generate_mutations(), changes in vec((any::<Index>(), any::<u8>()), 1..8),
    ) {
        let mut bytes = encode_wal(&[mutations], SALT);
        let length = u32::from_le_bytes(bytes[12..16].try_into().unwrap()) as usize;
        for (index, byte) in changes {
            bytes[24 + index.index(length - 24)] = byte;
        }
        let checksum = compute_checksum(&bytes[4..length]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        let bytes = Bytes::from(bytes);
        prop_assert!(Frame::<BatchHeader>::decode(&bytes).is_none_or(|frame| frame.length <= bytes.len()));
    }

    #[test]
    fn defect_loses_only_the_last_batch_silently(
        batches in vec(generate_mutations(), 2..6), index: Index,
    ) {
        let batch_count = batches.len() as u64;
        let mut bytes = encode_wal(&batches, SALT);
        prop_assert_eq!(replay_bytes(bytes.clone()), (batch_count, false));
        let batch_index = index.index(batches.len());
        bytes[encode_wal(&batches[..batch_index], SALT).len() + 25] ^= 1;
        let is_last = batch_index + 1 == batches.len();
        prop_assert_eq!(replay_bytes(bytes), (batch_count - u64::from(is_last), !is_last));
    }

    #[test]
    fn image_keeps_exactly_the_frames_after_the_checkpoint(
        batches in vec(generate_mutations(), 1..6), index: Index,
    ) {
        let (bytes, sequence) = (encode_wal(&batches, SALT), index.index(batches.len() + 1));
        let mut expected = bytes.clone();
        expected[..encode_wal(&batches[..sequence], SALT).len()].fill(0);
        prop_assert!(build_image(&bytes, sequence as u64) == expected);
    }

    #[test]
    fn frames_with_another_salt_are_ignored(batches in vec(generate_mutations(), 1..3)) {
        prop_assert_eq!(replay_bytes(encode_wal(&batches, SALT + 1)), (0, false));
    }
}
