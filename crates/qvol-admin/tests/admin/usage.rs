//! The busiest volumes of a large cluster.

use std::time::Duration;

use qvol_admin::{TopOrder, TopQuery};
use qvol_core::VolumeUsage;

use crate::{fleet::Fleet, server::TestServer};

/// Returns the usage of a volume that has had these writes in the last 2 s, and none before.
pub fn build_usage(request_count: u32, request_bytes: u64) -> Box<VolumeUsage> {
    let mut usage = VolumeUsage { interval: Duration::from_secs(2), ..Default::default() };
    usage.totals.writes.latency.record_many(Duration::from_millis(2), request_count);
    usage.totals.writes.bytes = u64::from(request_count) * request_bytes;
    Box::new(usage)
}

#[test]
fn top_sorts_the_busy_volumes_and_names_the_silent_hosts() {
    let mut fleet = Fleet::new(600);
    fleet.add_volume("idle", [0, 1, 2]);
    for (host, name, request_count, request_bytes) in
        [(1, "large", 20, 1 << 20), (2, "small", 400, 4096), (3, "unseen", 9000, 1 << 20)]
    {
        fleet.add_volume(name, [host, 10, 11]);
        fleet.get_controller(name).usage = Some(build_usage(request_count, request_bytes));
    }
    let mut deposed = fleet.get_controller("large").clone();
    std::sync::Arc::make_mut(&mut deposed.config).version.epoch.number -= 1;
    deposed.usage = Some(build_usage(5000, 4096));
    fleet.get_host(4).volumes.push(deposed);
    fleet.silence_host(3);
    let server = TestServer::start(fleet);

    let top = server.client.get_top(TopQuery::default()).unwrap();
    let rates = top.volumes.iter().map(|it| (&*it.name, it.usage.all.requests_per_second));
    assert_eq!(Vec::from_iter(rates), [("small", 200.0), ("large", 10.0)]);
    assert_eq!((top.host_count, top.unreachable_hosts), (600, vec!["host3".to_owned()]));

    let query = TopQuery { sort: Some(TopOrder::Bytes), count: Some(1) };
    let top = server.client.get_top(query).unwrap();
    let rates = top.volumes.iter().map(|it| (&*it.controller, it.usage.write.bytes_per_second));
    assert_eq!(Vec::from_iter(rates), [("host1", f64::from(10 << 20))]);
    assert_eq!(top.busy_volume_count, 2);
}
