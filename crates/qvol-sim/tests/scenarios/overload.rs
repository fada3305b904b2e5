//! Links that are slower than the clients' demand, so that a request waits longer than any timer.

use std::{cell::Cell, rc::Rc};

use qvol_core::ControllerMessage;

use crate::cluster::*;

/// Leaves 5 MB/s, so a frontend's window takes 0.8 s.
const SLOWDOWN: u32 = 250;
const REQUEST_BYTES: u64 = 512 << 10;
const REQUEST_COUNT: u64 = 32;

/// Transfers a volume through a controller that has no replica, with `depth` requests at once,
/// while `slow_node` receives slowly. Returns the bytes that pass `filter` per byte of the volume.
fn measure_amplification(
    access: Access,
    slow_node: NodeIndex,
    depth: usize,
    filter: fn(&Message) -> bool,
) -> f64 {
    let mut options = build_options();
    // A simulated machine has one queue for all connections, so leases wait behind the data too.
    options.settings.failure_timeout = from_millis(2000);
    let mut cluster = Cluster::new(options, REQUEST_COUNT * REQUEST_BYTES);
    let client = cluster.attach_remote_writer();
    let transfer_volume = |cluster: &mut Cluster, access| {
        for index in 0..REQUEST_COUNT {
            let sector_count = REQUEST_BYTES / 512;
            cluster.submit(client, access, index * sector_count..(index + 1) * sector_count);
            cluster.run_until(TIMEOUT, |world| world.get_pending_count(client) < depth);
        }
        cluster.stop_workload(client);
    };
    transfer_volume(&mut cluster, Access::Write);
    cluster.wait_until_healthy(VOLUME);

    let epoch_count = cluster.count_epochs(VOLUME);
    let sent_bytes = Rc::new(Cell::new(0));
    let counter = sent_bytes.clone();
    cluster.intercept(Action::Watch, ANY, ANY, move |message| {
        counter.set(counter.get() + if filter(message) { message.estimate_bytes() } else { 0 });
        false
    });
    cluster.set_receive_slowdown(slow_node, SLOWDOWN);
    transfer_volume(&mut cluster, access);
    cluster.check_no_request_failed();
    let amplification = sent_bytes.get() as f64 / (REQUEST_COUNT * REQUEST_BYTES) as f64;
    println!("{access:?} at depth {depth} with n{slow_node} slow: {amplification:.2}");
    assert_eq!(cluster.count_epochs(VOLUME), epoch_count);
    amplification
}

#[test]
fn slow_links_do_not_multiply_the_data_of_reads() {
    for depth in [1, 32] {
        let from_replicas =
            measure_amplification(Access::Read, E, depth, match_reply!(QueryResult { .. }));
        let to_frontend = measure_amplification(Access::Read, F, depth, is_reply_to_frontend);
        assert!(from_replicas < 1.3 && to_frontend < 1.01, "{from_replicas} and {to_frontend}");
    }
}

#[test]
fn a_slow_link_does_not_multiply_the_data_of_writes() {
    let is_request = |message: &Message| matches!(message, Message::ToController(..));
    let amplification = measure_amplification(Access::Write, E, 32, is_request);
    assert!(amplification < 1.01, "{amplification}");
}

fn is_reply_to_frontend(message: &Message) -> bool {
    matches!(message, Message::ToFrontend(_, ControllerMessage::Reply { .. }))
}
