//! A peer's byte stream decodes in any split as a plain parser reads it, and each message in it round-trips.
#![no_main]

use qvol_core::MAX_MESSAGE_BYTES;
use qvol_transport::wire::{Frame, FrameDecoder, Hello};

/// Returns the complete payloads in `stream`, and whether no header exceeds the limit.
fn parse_frames(mut stream: &[u8]) -> (Vec<&[u8]>, bool) {
    let mut payloads = Vec::new();
    while let Some((header, body)) = stream.split_first_chunk() {
        let length = u32::from_le_bytes(*header) as usize;
        let Some((payload, rest)) = body.split_at_checked(length) else {
            return (payloads, length <= MAX_MESSAGE_BYTES);
        };
        payloads.push(payload);
        stream = rest;
    }
    (payloads, true)
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((chunk_bytes, stream)) = data.split_first() else { return };
    let (payloads, is_valid) = parse_frames(stream);
    let (mut decoder, mut expected) = (FrameDecoder::default(), payloads.iter().copied());
    let mut check_payload = |payload: &[u8]| {
        assert_eq!(Some(payload), expected.next());
        Ok(())
    };
    let mut chunks = stream.chunks(usize::from(*chunk_bytes) + 1);
    let result = chunks.try_for_each(|chunk| decoder.decode(chunk, &mut check_payload));
    assert_eq!((result.is_ok(), expected.next()), (is_valid, None));
    for payload in payloads.into_iter().chain([stream]) {
        let _ = Hello::decode(payload);
        if let Ok(Some(frame)) = Frame::decode(payload) {
            let mut encoded = Vec::new();
            frame.write(&mut encoded).unwrap();
            assert_eq!(Frame::decode(&encoded[size_of::<u32>()..]).unwrap(), Some(frame));
        }
    }
});
