//! Coverage does not lead a fuzzer to an overflow, so this tries each integer of each message.

use std::panic::{AssertUnwindSafe, catch_unwind};

use qvol_fuzz::{EXTREME_VALUES, cluster::record_snapshots, replace_integer};

/// Enough for a failover.
const STEP_COUNT: usize = 30;

#[test]
fn no_extreme_integer_in_a_message_panics_or_hangs_a_node() {
    let (mut run_count, mut failures) = (0, Vec::new());
    for (cluster, packets) in record_snapshots() {
        for packet in &packets {
            let original = postcard::to_stdvec(&packet.2).unwrap();
            // A long run of one byte is block data.
            let is_data = |start: &usize| {
                original[*start..]
                    .get(..64)
                    .is_some_and(|run| run.iter().all(|byte| *byte == run[0]))
            };
            for start in (0..original.len()).filter(|start| !is_data(start)) {
                for value in EXTREME_VALUES {
                    let mut edited = original.clone();
                    replace_integer(&mut edited, start, value);
                    run_count += 1;
                    let run = || cluster.run_with_edit(packet, &edited, STEP_COUNT);
                    if catch_unwind(AssertUnwindSafe(run)).is_err() {
                        failures.push(format!("{value} at byte {start} of {:?}", packet.2));
                    }
                }
            }
        }
    }
    assert!(run_count > 10_000, "{run_count}");
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
