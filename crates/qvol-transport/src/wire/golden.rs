//! Pins wire version 5. `docs/wire.md` says what to do when one of these tests fails.

use qvol_core::{ClusterPolicy, HostInfo};
use qvol_testing::{
    get_golden_path,
    golden::{self, Layout, Sample, check_scalars, encode_cbor, generate_samples},
};

use super::{Frame, Hello, NAMED_KIND, WIRE_VERSIONS, tests::encode_frame};

const KIND_BYTES: usize = size_of::<u16>();

fn get_kind(payload: &[u8]) -> u16 {
    u16::from_le_bytes(*payload.first_chunk().unwrap())
}

/// Returns the frame, and its new encoding.
fn round_trip(payload: &[u8]) -> Result<(Frame, Vec<u8>), String> {
    let frame = Frame::decode(payload).map_err(|error| error.to_string())?;
    let frame = frame.ok_or("the frame is skipped as unknown")?;
    let actual = encode_frame(&frame);
    match get_kind(&actual) {
        kind if kind == get_kind(payload) => Ok((frame, actual)),
        kind => Err(format!("the frame now has kind {kind}")),
    }
}

#[test]
fn named_frames_match_their_golden_bytes() {
    let samples = generate_samples(Layout::Named).into_iter().filter_map(|sample| {
        let payload = encode_frame(&sample.value);
        (get_kind(&payload) == NAMED_KIND)
            .then(|| Sample { value: hex::encode(payload), elements: sample.elements })
    });
    golden::check_file(get_golden_path!("named-frames"), samples.collect(), |record| {
        let expected = hex::decode(record).unwrap();
        check_scalars(&expected[KIND_BYTES..], &round_trip(&expected)?.1[KIND_BYTES..])
    });
}

/// A record is a payload, and the same frame with field names, which says what each byte means.
#[test]
fn compact_frames_match_their_golden_bytes() {
    let samples = generate_samples(Layout::Positional).into_iter().filter_map(|sample| {
        let payload = encode_frame(&sample.value);
        let kind = get_kind(&payload);
        (kind != NAMED_KIND).then(|| Sample {
            value: [payload, encode_cbor(&sample.value)].map(hex::encode).join("\t"),
            elements: sample.elements.iter().map(|element| format!("{kind}/{element}")).collect(),
        })
    });
    golden::check_file(get_golden_path!("compact-frames"), samples.collect(), |record| {
        let (expected, named) = record.split_once('\t').unwrap();
        let expected = hex::decode(expected).unwrap();
        let (frame, actual) = round_trip(&expected)?;
        if !actual.starts_with(&expected) {
            return Err(format!("kind {} has changed before its end", get_kind(&actual)));
        }
        check_scalars(&hex::decode(named).unwrap(), &encode_cbor(&frame))
    });
}

#[test]
fn hello_matches_its_golden_bytes() {
    const HEADER_BYTES: usize = size_of::<u32>() + 2;
    let encode_hello = |hello: &Hello| {
        let mut frame = Vec::new();
        hello.write(WIRE_VERSIONS, &mut frame).unwrap();
        frame
    };
    let samples = (generate_samples(Layout::Named).into_iter())
        .map(|it| Sample { value: hex::encode(encode_hello(&it.value)), elements: it.elements });
    golden::check_file(get_golden_path!("hello"), samples.collect(), |record| {
        let expected = hex::decode(record).unwrap();
        let hello = Hello::decode(&expected[size_of::<u32>()..]).map_err(|it| it.to_string())?;
        check_scalars(&expected[HEADER_BYTES..], &encode_hello(&hello)[HEADER_BYTES..])
    });
}

/// A broadcast and the store carry a host as JSON, and the store also the policy.
#[test]
fn gossiped_records_match_their_golden_bytes() {
    golden::check_json::<HostInfo>(get_golden_path!("host"));
    golden::check_json::<ClusterPolicy>(get_golden_path!("policy"));
}
