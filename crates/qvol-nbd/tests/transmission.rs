//! Requests and replies, against the rules of the NBD specification.

mod common;

use bytes::{Buf, BufMut, Bytes};
use common::{build_config, drain_output, feed_input};
use proptest::{collection::vec, prelude::*};
use qvol_nbd::{
    Command, Decoded, Errno, Export, Extent, Input, MAX_PAYLOAD_BYTES, Output, ProtocolError,
    ReadSegment, Request, RequestHeader, Session, wire::*,
};

const SIZE: u64 = 1 << 30;
const EXPORT: Export =
    Export { size_bytes: SIZE, is_read_only: false, allows_multi_connection: true };

fn build_header(command_type: u16, flags: u16, offset: u64, length: u32) -> RequestHeader {
    RequestHeader { flags, command_type, cookie: offset ^ 0x55, offset, length }
}

fn build_payload(header: &RequestHeader) -> Vec<u8> {
    let length = if header.command_type == CMD_WRITE { header.length } else { 0 };
    (0..length).map(|index| (index % 251) as u8 ^ header.cookie as u8).collect()
}

fn encode_request(header: &RequestHeader) -> Vec<u8> {
    let mut bytes = Vec::new();
    bytes.put_u32(REQUEST_MAGIC);
    bytes.put_u16(header.flags);
    bytes.put_u16(header.command_type);
    bytes.put_u64(header.cookie);
    bytes.put_u64(header.offset);
    bytes.put_u32(header.length);
    bytes.extend(build_payload(header));
    bytes
}

fn decode_requests(session: &mut Session, input: &mut Input) -> Vec<Request> {
    std::iter::from_fn(|| match session.decode_request(input, |_| true) {
        Ok(Decoded::Request(request)) => Some(request),
        _ => None,
    })
    .collect()
}

/// Returns the error for `header`, having checked that the request behind it is still decoded.
fn get_errno(mut session: Session, header: RequestHeader) -> Option<Errno> {
    let mut input = Input::default();
    feed_input(&mut input, &encode_request(&header));
    feed_input(&mut input, &encode_request(&build_header(CMD_FLUSH, 0, 0, 0)));
    let requests = decode_requests(&mut session, &mut input);
    assert_eq!((requests.len(), &requests[1].command), (2, &Command::Flush));
    match requests[0].command {
        Command::Invalid(errno, _) => Some(errno),
        _ => None,
    }
}

#[test]
fn invalid_requests_get_the_specified_error() {
    let allocate_fast = CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO;
    for (command_type, flags, offset, length, expected) in [
        (CMD_READ, CMD_FLAG_FUA | CMD_FLAG_DF, SIZE - 1, 1, None),
        (CMD_WRITE, CMD_FLAG_FUA, 1, MAX_PAYLOAD_BYTES, None),
        (CMD_WRITE_ZEROES, CMD_FLAG_FAST_ZERO, 0, SIZE as u32, None),
        (CMD_BLOCK_STATUS, CMD_FLAG_REQ_ONE, 0, SIZE as u32, None),
        (CMD_READ, 0, SIZE - 1, 2, Some(Errno::Invalid)),
        (CMD_READ, 0, u64::MAX, 2, Some(Errno::Invalid)),
        (CMD_READ, 0, 0, 0, Some(Errno::Invalid)),
        (CMD_READ, 0, 0, MAX_PAYLOAD_BYTES + 1, Some(Errno::Invalid)),
        (CMD_TRIM, 0, SIZE, 1, Some(Errno::Invalid)),
        (CMD_BLOCK_STATUS, 0, SIZE, 1, Some(Errno::Invalid)),
        (CMD_WRITE, 0, SIZE - 1, 2, Some(Errno::NoSpace)),
        (CMD_WRITE, 0, 0, MAX_PAYLOAD_BYTES + 1, Some(Errno::Invalid)),
        (CMD_WRITE, CMD_FLAG_DF, 0, 512, Some(Errno::Invalid)),
        (CMD_WRITE_ZEROES, 0, SIZE, 1, Some(Errno::NoSpace)),
        (CMD_WRITE_ZEROES, allocate_fast, 0, 1, Some(Errno::NotSupported)),
        (5, 0, 0, 512, Some(Errno::Invalid)),
    ] {
        let header = build_header(command_type, flags, offset, length);
        assert_eq!(get_errno(Session::new(EXPORT, true, true), header), expected, "{header:?}");
    }
}

#[test]
fn session_refuses_what_was_not_negotiated() {
    for (command_type, flags, expected) in [
        (CMD_READ, 0, None),
        (CMD_READ, CMD_FLAG_DF, Some(Errno::Invalid)),
        (CMD_BLOCK_STATUS, 0, Some(Errno::Invalid)),
        (CMD_WRITE, 0, Some(Errno::Permission)),
        (CMD_TRIM, 0, Some(Errno::Permission)),
        (CMD_WRITE_ZEROES, 0, Some(Errno::Permission)),
    ] {
        let session = Session::new(Export { is_read_only: true, ..EXPORT }, false, false);
        assert_eq!(get_errno(session, build_header(command_type, flags, 0, 512)), expected);
    }
}

#[test]
fn wrong_magic_ends_the_connection() {
    let mut input = Input::default();
    feed_input(&mut input, &[0; REQUEST_HEADER_BYTES]);
    let result = Session::new(EXPORT, true, true).decode_request(&mut input, |_| true);
    assert_eq!(result, Err(ProtocolError::RequestMagic(0)));
}

#[test]
fn extents_are_merged_and_req_one_returns_the_first() {
    let extents = [(512, true), (0, false), (4096, true), (4096, false)]
        .map(|(length, is_hole)| Extent { length, is_hole });
    for (flags, expected) in [(0, &[1, 4608, 3, 4096, 0][..]), (CMD_FLAG_REQ_ONE, &[1, 4608, 3])] {
        let (header, mut output) = (build_header(CMD_BLOCK_STATUS, flags, 0, 9000), <_>::default());
        Session::new(EXPORT, true, true).put_extents(&header, extents, &mut output);
        let bytes = drain_output(&mut output, 5);
        let words: Vec<_> = bytes[16..].chunks(4).map(|mut word| word.get_u32()).collect();
        assert_eq!((words[0] as usize, &words[1..]), (4 * expected.len(), expected));
    }
}

/// Returns the data of a read's reply, and the number of its chunks.
fn decode_read_reply(mut bytes: &[u8], header: &RequestHeader) -> (Vec<u8>, usize) {
    if bytes.starts_with(&SIMPLE_REPLY_MAGIC.to_be_bytes()) {
        assert_eq!((bytes.get_u64() as u32, bytes.get_u64()), (0, header.cookie));
        return (bytes.to_vec(), 0);
    }
    let (mut data, mut chunk_count) = (Vec::new(), 0);
    while !bytes.is_empty() {
        assert_eq!(bytes.get_u32(), STRUCTURED_REPLY_MAGIC);
        let (flags, reply_type) = (bytes.get_u16(), bytes.get_u16());
        assert_eq!(bytes.get_u64(), header.cookie);
        let length = bytes.get_u32() as usize;
        let mut payload = bytes.split_off(..length).unwrap();
        assert_eq!(payload.get_u64(), header.offset + data.len() as u64);
        match reply_type {
            REPLY_TYPE_OFFSET_DATA => data.extend(payload),
            REPLY_TYPE_OFFSET_HOLE => data.put_bytes(0, payload.get_u32() as usize),
            _ => panic!("unexpected reply type {reply_type}"),
        }
        assert_eq!(flags == REPLY_FLAG_DONE, bytes.is_empty());
        chunk_count += 1;
    }
    (data, chunk_count)
}

fn generate_length() -> impl Strategy<Value = u32> {
    prop_oneof![4 => 1..5000_u32, 1 => 30_000..200_000_u32]
}

fn generate_header() -> impl Strategy<Value = RequestHeader> {
    let command_type = prop_oneof![Just(CMD_WRITE), 0..2_u16, 3..9_u16];
    let flags = prop_oneof![4 => 0..2_u16, 1 => any::<u16>()];
    let offset = prop_oneof![4 => 0..SIZE, 1 => SIZE - 5000..SIZE + 5000, 1 => any::<u64>()];
    (command_type, flags, offset, prop_oneof![9 => generate_length(), 1 => Just(0)]).prop_map(
        |(command_type, flags, offset, length)| build_header(command_type, flags, offset, length),
    )
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn every_request_is_decoded_once_under_any_split_and_backpressure(
        headers in vec(generate_header(), 1..10),
        piece_bytes in generate_length(),
        refusal_period in 2..5_usize,
    ) {
        let bytes: Vec<_> = headers.iter().flat_map(encode_request).collect();
        let (mut session, mut input) = (Session::new(EXPORT, true, true), Input::default());
        let (mut requests, mut admitted_bytes, mut attempt_count) = (Vec::new(), Vec::new(), 0);
        for piece in bytes.chunks(piece_bytes as usize) {
            feed_input(&mut input, piece);
            loop {
                let admit = |data_bytes| {
                    attempt_count += 1;
                    let is_admitted = attempt_count % refusal_period != 0;
                    admitted_bytes.extend(is_admitted.then_some(data_bytes));
                    is_admitted
                };
                match session.decode_request(&mut input, admit).unwrap() {
                    Decoded::Request(request) => requests.push(request),
                    Decoded::Blocked => {}
                    Decoded::NeedInput | Decoded::Disconnect => break,
                }
            }
        }
        prop_assert_eq!(requests.iter().map(|request| request.header).collect::<Vec<_>>(), headers);
        prop_assert!(requests.iter().map(|request| request.data_bytes).eq(admitted_bytes));
        for Request { header, command, .. } in requests {
            if let Command::Write(data) = &command {
                prop_assert!(*data == build_payload(&header));
            }
            if !matches!(command, Command::Invalid(..) | Command::Flush) {
                prop_assert!(header.length > 0 && header.offset + u64::from(header.length) <= SIZE);
            }
        }
    }

    #[test]
    fn copied_payloads_are_returned_and_change_no_request(
        headers in vec(generate_header(), 1..10),
        piece_bytes in generate_length(),
    ) {
        let bytes: Vec<_> = headers.iter().flat_map(encode_request).collect();
        let [(mut session, mut input), (mut plain_session, mut plain_input)] =
            [(); 2].map(|()| (Session::new(EXPORT, true, true), Input::default()));
        for piece in bytes.chunks(piece_bytes as usize) {
            feed_input(&mut input, piece);
            feed_input(&mut plain_input, piece);
            let mut copies = Vec::new();
            let payload_bytes = session.get_remaining_payload_bytes(&input);
            input.copy_payloads(payload_bytes, |header, copy| copies.push((*header, copy.clone())));
            let requests = decode_requests(&mut session, &mut input);
            prop_assert!(requests == decode_requests(&mut plain_session, &mut plain_input));
            for (header, copy) in copies {
                let is_copy = |request: &Request| request.header == header && match &request.command {
                    Command::Write(data) => data.as_ptr() == copy.as_ptr(),
                    command => matches!(command, Command::Invalid(..)),
                };
                prop_assert!(requests.iter().any(is_copy));
            }
        }
    }

    #[test]
    fn disconnect_is_found_from_any_position_only_if_it_arrived_whole(
        headers in vec(generate_header(), 0..6),
        decoded_part in any::<prop::sample::Index>(),
        missing_bytes in prop_oneof![Just(0), 1..=REQUEST_HEADER_BYTES],
    ) {
        let disconnect = build_header(CMD_DISC, 0, 0, 0);
        let mut bytes: Vec<_> = headers.iter().chain([&disconnect]).flat_map(encode_request).collect();
        bytes.truncate(bytes.len() - missing_bytes);
        let (decoded_bytes, unread_bytes) = bytes.split_at(decoded_part.index(bytes.len() + 1));
        let (mut session, mut input) = (Session::new(EXPORT, true, true), Input::default());
        feed_input(&mut input, decoded_bytes);
        decode_requests(&mut session, &mut input);
        feed_input(&mut input, unread_bytes);
        prop_assert_eq!(session.has_queued_disconnect(&input), missing_bytes == 0);
    }

    #[test]
    fn corrupted_streams_never_claim_more_than_the_payload_limit(
        headers in vec(generate_header(), 1..4),
        corruptions in vec((0..60_usize, any::<u8>()), 1..6),
    ) {
        let mut bytes: Vec<_> = headers.iter().flat_map(encode_request).collect();
        let length = bytes.len();
        corruptions.into_iter().for_each(|(index, value)| bytes[index % length] = value);
        let (mut session, mut input) = (Session::new(EXPORT, true, true), Input::default());
        feed_input(&mut input, &bytes);
        let has_disconnect = session.has_queued_disconnect(&input);
        let last_result = loop {
            let admit = |data_bytes| data_bytes <= MAX_PAYLOAD_BYTES as usize;
            match session.decode_request(&mut input, admit) {
                Ok(Decoded::Request(_)) => {}
                result => break result,
            }
        };
        prop_assert_ne!(&last_result, &Ok(Decoded::Blocked));
        prop_assert_eq!(last_result == Ok(Decoded::Disconnect), has_disconnect);
    }

    #[test]
    fn read_replies_carry_the_segments_in_every_format(
        parts in vec((any::<u8>(), any::<bool>(), generate_length()), 1..50),
        (is_structured, flags) in prop_oneof![Just((false, 0)), Just((true, 0)), Just((true, CMD_FLAG_DF))],
        piece_bytes in 100..300_000_usize,
    ) {
        let (mut expected, mut segments) = (Vec::new(), Vec::new());
        for &(value, is_hole, length) in &parts {
            let data = Bytes::from(vec![if is_hole { 0 } else { value }; length as usize]);
            expected.extend_from_slice(&data);
            segments.push(if is_hole { ReadSegment::Hole(length.into()) } else { ReadSegment::Data(data) });
        }
        let header = build_header(CMD_READ, flags, 77, expected.len() as u32);
        let mut output = Output::default();
        Session::new(EXPORT, is_structured, false).put_data(&header, segments, &mut output);
        let (data, chunk_count) = decode_read_reply(&drain_output(&mut output, piece_bytes), &header);
        prop_assert!(data == expected);
        let run_count = parts.chunk_by(|left, right| left.1 == right.1).count();
        let expected_count = if flags == CMD_FLAG_DF { 1 } else { run_count };
        prop_assert_eq!(chunk_count, if is_structured { expected_count } else { 0 });
    }
}

#[test]
fn probes_are_a_prefix_of_the_next_reply() {
    let header = build_header(CMD_WRITE, 0, 0, 0);
    for (is_structured, probe_count) in [(false, 1), (false, 9), (true, 1), (true, 9)] {
        let (session, mut output) = (Session::new(EXPORT, is_structured, false), Output::default());
        (0..probe_count).for_each(|_| session.put_probe(&mut output));
        assert_eq!(output.len(), probe_count.min(4));
        let (_, mut output) = qvol_nbd::SavedBuffers::new(Input::default(), output).restore();
        (0..2).for_each(|_| session.put_success(&header, &mut output));
        let cookie = header.cookie.to_be_bytes();
        let simple = [&SIMPLE_REPLY_MAGIC.to_be_bytes()[..], &[0; 4], &cookie].concat();
        let structured =
            [&STRUCTURED_REPLY_MAGIC.to_be_bytes()[..], &[0, 1, 0, 0], &cookie, &[0; 4]].concat();
        let first = if is_structured { &structured[..] } else { &simple[..] };
        assert_eq!(drain_output(&mut output, 64)[..], [first, &simple].concat()[..]);
    }
}
