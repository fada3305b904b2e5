//! Nodes survive edited copies of their own traffic: well-formed messages with absurd values.
#![no_main]

use arbitrary::{Result, Unstructured};
use qvol_fuzz::cluster::{Cluster, Packet, record_snapshots};

thread_local! {
    static SNAPSHOTS: Vec<(Cluster, Vec<Packet>)> = record_snapshots();
}

fn run_input(snapshots: &[(Cluster, Vec<Packet>)], input: &mut Unstructured<'_>) -> Result<()> {
    let (cluster, packets) = input.choose(snapshots)?;
    let packets = if input.arbitrary()? { &input.choose(snapshots)?.1 } else { packets };
    let packet = input.choose(packets)?;
    let step_count = input.int_in_range(2..=30)?;
    let mut bytes = postcard::to_stdvec(&packet.2).unwrap();
    for _ in 0..input.int_in_range(1..=5)? {
        qvol_fuzz::edit_encoding(&mut bytes, input)?;
    }
    cluster.run_with_edit(packet, &bytes, step_count);
    Ok(())
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let _ = SNAPSHOTS.with(|snapshots| run_input(snapshots, &mut Unstructured::new(data)));
});
