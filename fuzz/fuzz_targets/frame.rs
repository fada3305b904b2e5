//! A peer's byte stream decodes alike in any split, and each message in it round-trips.
#![no_main]

use qvol_core::Message;
use qvol_transport::frame::{FrameDecoder, Hello, decode_payload};

fn split_frames(stream: &[u8], chunk_bytes: usize) -> (Vec<Vec<u8>>, bool) {
    let (mut decoder, mut payloads) = (FrameDecoder::default(), Vec::new());
    let result = stream.chunks(chunk_bytes).try_for_each(|chunk| {
        decoder.decode(chunk, |payload| {
            payloads.push(payload.to_vec());
            Ok(())
        })
    });
    (payloads, result.is_ok())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let Some((chunk_bytes, stream)) = data.split_first() else { return };
    let whole = split_frames(stream, usize::MAX);
    assert_eq!(split_frames(stream, usize::from(*chunk_bytes) + 1), whole);
    for payload in whole.0.iter().map(Vec::as_slice).chain([stream]) {
        let _ = Hello::decode(payload);
        if let Ok((message, _)) = postcard::take_from_bytes::<Message>(payload) {
            let encoded = postcard::to_stdvec(&message).unwrap();
            assert_eq!(decode_payload::<Message>(&encoded).unwrap(), message);
        }
    }
});
