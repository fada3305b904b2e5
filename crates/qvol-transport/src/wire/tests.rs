use std::{collections::BTreeSet, ops::RangeInclusive};

use proptest::{collection::vec, prelude::*, test_runner::RngSeed};

use qvol_core::*;

use super::*;

/// Returns the payloads in `stream` when it arrives in chunks, and whether it was all valid.
fn decode_in_chunks(stream: &[u8], chunk_bytes: usize) -> (Vec<Vec<u8>>, bool) {
    let (mut decoder, mut payloads) = (FrameDecoder::default(), Vec::new());
    let result = stream.chunks(chunk_bytes).try_for_each(|chunk| {
        decoder.decode(chunk, |payload| {
            payloads.push(payload.to_vec());
            Ok(())
        })
    });
    (payloads, result.is_ok())
}

#[test]
fn oversized_frame_is_refused_at_its_header() {
    for chunk_bytes in 1..=4 {
        assert!(decode_in_chunks(&(MAX_MESSAGE_BYTES as u32).to_le_bytes(), chunk_bytes).1);
        assert!(!decode_in_chunks(&(MAX_MESSAGE_BYTES as u32 + 1).to_le_bytes(), chunk_bytes).1);
    }
}

pub(super) fn encode_frame(frame: &Frame) -> Vec<u8> {
    let mut output = Vec::new();
    frame.write(&mut output).unwrap();
    output.split_off(size_of::<u32>())
}

fn wrap_message(message: Message) -> Frame {
    let (from, to) = (Part::Gateway, Part::Shard(Slot(1)));
    Frame::Message(Envelope { from, to, message, weight: Weight::default() })
}

fn build_append(is_space_short: bool) -> Frame {
    let epoch = Epoch { number: 3, node: NodeId(4), incarnation: Incarnation(5) };
    let address = ReplicaAddress { volume: VolumeId(1), replica: ReplicaId(2), epoch };
    let data = BlockData::new(vec![7; BLOCK_SIZE].into());
    let entry = Entry { epoch, index: 9, operation: Operation::Write { first_block: 6, data } };
    let request =
        ReplicaRequest::Append { snapshot_sequence: 0, entry, commit_index: 8, is_space_short };
    wrap_message(Message::ToReplica(address, request))
}

#[test]
fn hello_is_accepted_if_the_versions_overlap() {
    let decode_versions = |versions| {
        let mut frame = Vec::new();
        Hello::for_test(None).write(versions, &mut frame).unwrap();
        match Hello::decode(&frame[size_of::<u32>()..]) {
            Err(ConnectionError::Version { peer_version }) => Err(peer_version),
            result => Ok(result.unwrap()),
        }
    };
    let (oldest, newest) = WIRE_VERSIONS.into_inner();
    assert_eq!(decode_versions(newest..=newest + 1), Ok(Hello::for_test(None)));
    assert_eq!(decode_versions(oldest - 1..=oldest), Ok(Hello::for_test(None)));
    assert_eq!(decode_versions(newest + 1..=newest + 2), Err(newest + 2));
    // The second byte of a hello of wire version 4 is no version.
    assert_eq!(decode_versions(RangeInclusive::new(0, 4)), Err(4));
}

#[test]
fn compact_frame_grows_at_its_end_in_both_directions() {
    let payload = encode_frame(&build_append(true));
    assert_ne!(payload[..2], NAMED_KIND.to_le_bytes());
    let with_later_fields = [&payload[..], &[1, 2, 3]].concat();
    assert_eq!(Frame::decode(&with_later_fields).unwrap(), Some(build_append(true)));
    let without_last_field = &payload[..payload.len() - 1];
    assert_eq!(Frame::decode(without_last_field).unwrap(), Some(build_append(false)));
}

#[test]
fn truncated_data_and_lists_are_not_extended() {
    assert!(Frame::decode(&encode_frame(&build_append(true))[..BLOCK_SIZE]).is_err());
    let list_length = postcard::to_stdvec(&u32::MAX).unwrap();
    assert!(compact::decode_fields::<Vec<u64>>(&list_length, &DecodeBudget::default()).is_err());
}

#[test]
fn later_release_may_add_kinds_variants_and_named_fields() {
    #[derive(Serialize)]
    enum LaterFrame {
        EchoReply { padding: Bytes, scheduling_delay: Duration, later_field: [u8; 2] },
        LaterVariant { later_field: u8 },
    }
    let decode_later = |frame: LaterFrame| {
        Frame::decode(&[&NAMED_KIND.to_le_bytes()[..], &encode_named(&frame).unwrap()].concat())
    };
    let (padding, scheduling_delay) = (Bytes::from("padding"), Duration::from_millis(3));
    let expected = Frame::EchoReply { padding: padding.clone(), scheduling_delay };
    let extended = LaterFrame::EchoReply { padding, scheduling_delay, later_field: [1, 2] };
    assert_eq!(decode_later(extended).unwrap(), Some(expected));
    assert_eq!(decode_later(LaterFrame::LaterVariant { later_field: 1 }).unwrap(), None);
    assert_eq!(Frame::decode(&[255, 255, 1, 2, 3]).unwrap(), None);
}

#[test]
fn compact_frame_with_a_later_variant_is_skipped() {
    let mut payload = encode_frame(&build_append(true));
    // The first field is the sender's `Part`.
    payload[size_of::<u16>()] = 100;
    assert_eq!(Frame::decode(&payload).unwrap(), None);
}

#[test]
fn malformed_named_frame_is_an_error() {
    let payload = encode_frame(&wrap_message(Message::Locate(VolumeId(1))));
    assert!(Frame::decode(&payload[..payload.len() - 1]).is_err());
    assert!(Frame::decode(&[&payload[..], &[0]].concat()).is_err());
}

/// The gateway bounds these messages by counts, which assume these sizes.
#[test]
fn largest_catalog_and_client_record_fit_their_bounds() {
    let members = (0..7).map(|index| Member {
        host_generation: u32::MAX,
        ..Member::new(ReplicaId(index), NodeId(!index))
    });
    let location = VolumeLocation::from_members(VolumeId(u64::MAX), members);
    // This covers a name's 16 duplicates, and the abandoned volume or the listed one.
    let duplicates = (0..MAX_PAGE_NAME_COUNT)
        .map(|index| (format!("{index:MAX_NAME_LENGTH$}"), vec![location.clone(); 20]));
    let catalog = CatalogCopy {
        duplicates: std::sync::Arc::new(duplicates.collect()),
        ..CatalogCopy::default()
    };
    let page = Message::Catalog(Box::new(CatalogPage::new(&catalog, String::new())));
    let payload = encode_frame(&wrap_message(page));
    assert!(Frame::decode(&payload).unwrap().is_some());
    let catalog_bytes = payload.len();
    assert!(catalog_bytes < MAX_MESSAGE_BYTES * 3 / 4, "{catalog_bytes}");

    let (text, number) = ("a".repeat(128), u64::MAX);
    let (node, incarnation) = (NodeId(number), Incarnation(number));
    let process = ProcessId {
        boot_id: text.clone(),
        pidfs_inode: Some(number),
        pid: Some(NamespacedPid { namespace: number, number: u32::MAX }),
        start_time: Some(number),
    };
    let name = ClientName::Guest(GuestName { id: text, suffix: number });
    let record = ClientRecord {
        client: ClientId { name, peer: Peer::Process(process) },
        session: SessionId { frontend: node, incarnation, counter: number },
        machine: MachineId(number),
        connection: ConnectionNumber {
            epoch: Epoch { number, node, incarnation },
            counter: number,
        },
    };
    let record_bytes = encode_named(&record).unwrap().len();
    assert!(record_bytes < 1 << 10, "{record_bytes}");
}

/// Postcard turns small random bytes into values of nearly every message type.
#[test]
fn random_messages_round_trip() {
    let (mut rng, mut kinds, mut variants) =
        (fastrand::Rng::with_seed(1), BTreeSet::new(), BTreeSet::new());
    for _ in 0..300_000 {
        let bytes = Vec::from_iter((0..300).map(|_| match rng.u8(..10) {
            0 => rng.u8(..20),
            1 | 2 => 1,
            _ => 0,
        }));
        let Ok(message) = postcard::from_bytes::<Message>(&bytes) else { continue };
        let frame = wrap_message(message);
        let payload = encode_frame(&frame);
        kinds.insert(payload[0]);
        variants.insert(bytes[0]);
        assert_eq!(Frame::decode(&payload).unwrap(), Some(frame));
    }
    assert!(kinds.len() > 10 && variants.len() > 15, "{kinds:?} {variants:?}");
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn frames_survive_any_split(values in vec(vec(any::<u8>(), 0..300), 0..10), chunk_bytes in 1..700usize) {
        let mut stream = Vec::new();
        let frames = Vec::from_iter(values.into_iter().map(|value| Frame::EchoRequest(value.into())));
        frames.iter().for_each(|frame| frame.write(&mut stream).unwrap());
        let (payloads, is_valid) = decode_in_chunks(&stream, chunk_bytes);
        prop_assert!(is_valid);
        let decoded = payloads.iter().map(|payload| Frame::decode(payload).unwrap().unwrap());
        prop_assert_eq!(Vec::from_iter(decoded), frames);
    }

    #[test]
    fn arbitrary_bytes_decode_alike_in_any_split(
        stream in vec(prop_oneof![8 => Just(0u8), 2 => 0..8u8, 1 => any::<u8>()], 1..200),
        chunk_bytes in 1..20usize,
    ) {
        prop_assert_eq!(decode_in_chunks(&stream, chunk_bytes), decode_in_chunks(&stream, stream.len()));
    }

    #[test]
    fn arbitrary_payload_is_refused_or_round_trips(
        kind in 0..40u8,
        body in vec(prop_oneof![3 => 0..4u8, 1 => any::<u8>()], 0..200),
    ) {
        if let Ok(Some(frame)) = Frame::decode(&[&[kind, 0], body.as_slice()].concat()) {
            prop_assert_eq!(Frame::decode(&encode_frame(&frame)).unwrap(), Some(frame));
        }
    }
}
