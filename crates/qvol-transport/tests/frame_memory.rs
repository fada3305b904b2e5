//! Fills each list of each golden frame with its smallest elements, and measures what decoding allocates.

use std::{
    alloc::{GlobalAlloc, Layout, System},
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use qvol_core::{MAX_DECODED_BYTES, MAX_MESSAGE_BYTES};
use qvol_testing::get_golden_path;
use qvol_transport::wire::Frame;

const CONTEXT_BYTES: usize = 24;
const LIST_BYTES: usize = 32 << 10;
/// `docs/wire.md` states both. A list reserves up to twice its length.
const MAX_BYTES_PER_FRAME_BYTE: usize = 45;
const MAX_PEAK_BYTES: usize = 2 * MAX_DECODED_BYTES + MAX_MESSAGE_BYTES;
/// So many of each encoding's most expensive lists are repeated at the size of a whole frame.
const FULL_LIST_COUNT: usize = 6;

static USED_BYTES: AtomicUsize = AtomicUsize::new(0);
static PEAK_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

// SAFETY: each call goes to `System` with its arguments unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PEAK_BYTES.fetch_max(USED_BYTES.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        USED_BYTES.fetch_sub(layout.size(), Relaxed);
        PEAK_BYTES.fetch_max(USED_BYTES.fetch_add(size, Relaxed) + size, Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.realloc(pointer, layout, size) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        USED_BYTES.fetch_sub(layout.size(), Relaxed);
        // SAFETY: `pointer` came from `System`, with this `layout`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

/// Returns the most memory that decoding `payload` holds at once.
fn measure_peak_bytes(payload: &[u8]) -> usize {
    let initial_bytes = USED_BYTES.load(Relaxed);
    PEAK_BYTES.store(initial_bytes, Relaxed);
    drop(Frame::decode(payload));
    PEAK_BYTES.load(Relaxed) - initial_bytes
}

/// Returns the list of `index` that may replace `suffix`, if that starts with a CBOR array or map.
fn build_cbor_list(suffix: &[u8], list_bytes: usize, index: usize) -> Option<Vec<u8>> {
    let is_map = match suffix[0] {
        0x80..0x98 => false,
        0xa0..0xb8 => true,
        _ => return None,
    };
    let mut decoder = minicbor::Decoder::new(&suffix[1..]);
    _ = decoder.skip();
    let first = &suffix[1..=decoder.position()];
    // Zero, null, and an empty string of bytes, text, array and map.
    let elements = [&[0][..], &[0xf6], &[0x40], &[0x60], &[0x80], &[0xa0], first];
    // One more list claims a huge length, and has no element.
    let element = if index == elements.len() { None } else { Some(elements.get(index)?) };
    let count =
        element.map_or(1 << 24, |it| list_bytes / (it.len() + 3 * usize::from(is_map)).max(1));
    let mut encoder = minicbor::Encoder::new(Vec::new());
    _ = if is_map { encoder.map(count as u64) } else { encoder.array(count as u64) };
    if let Some(element) = element.filter(|it| !it.is_empty()) {
        for index in 0..count {
            if is_map {
                encoder.u64(index as u64).unwrap();
            }
            encoder.writer_mut().extend_from_slice(element);
        }
    }
    Some(encoder.into_writer())
}

/// Any byte of postcard may be a list's length.
fn build_postcard_list(_: &[u8], list_bytes: usize, index: usize) -> Option<Vec<u8>> {
    let length = postcard::to_stdvec(&list_bytes).unwrap();
    (index < 3).then(|| [length, vec![index as u8; list_bytes]].concat())
}

/// The only test of this binary, because the counters cover all threads.
#[test]
fn decoding_allocates_a_bounded_multiple_of_the_frame() {
    type BuildList = fn(&[u8], usize, usize) -> Option<Vec<u8>>;
    let (mut worst, mut contexts) = ((0, String::new()), BTreeSet::new());
    for (path, build_list) in [
        (get_golden_path!("named-frames"), build_cbor_list as BuildList),
        (get_golden_path!("compact-frames"), build_postcard_list),
    ] {
        let mut lists_by_peak = BTreeMap::new();
        for line in fs::read_to_string(path).unwrap().lines() {
            let payload = hex::decode(line.split('\t').nth(1).unwrap()).unwrap();
            for offset in size_of::<u16>()..payload.len() {
                // Most fields occur in many frames. The names before a field tell it from a namesake.
                let mut context = payload[offset.saturating_sub(CONTEXT_BYTES)..offset].to_vec();
                context.retain(u8::is_ascii_lowercase);
                if payload.starts_with(&[0, 0]) && !contexts.insert((context, payload[offset])) {
                    continue;
                }
                let lists =
                    (0..).map_while(|index| build_list(&payload[offset..], LIST_BYTES, index));
                for (index, list) in lists.enumerate() {
                    let peak_bytes = measure_peak_bytes(&[&payload[..offset], &list].concat());
                    // Peaks within 4 KiB are of the same element type.
                    lists_by_peak
                        .entry(peak_bytes >> 12)
                        .or_insert_with(|| (payload.clone(), offset, index));
                    if peak_bytes > worst.0 {
                        worst = (peak_bytes, format!("offset {offset} of {line:.200}"));
                    }
                }
            }
        }
        for (payload, offset, index) in lists_by_peak.into_values().rev().take(FULL_LIST_COUNT) {
            let list = build_list(&payload[offset..], MAX_MESSAGE_BYTES, index).unwrap();
            let peak_bytes = measure_peak_bytes(&[&payload[..offset], &list].concat());
            assert!(
                peak_bytes <= MAX_PEAK_BYTES,
                "{peak_bytes} bytes at {offset} of {payload:02x?}"
            );
        }
    }
    let limit = MAX_BYTES_PER_FRAME_BYTE * LIST_BYTES;
    assert!((8 * LIST_BYTES..=limit).contains(&worst.0), "{limit} bytes are allowed: {worst:?}");
}
