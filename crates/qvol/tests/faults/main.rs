//! Faults on real processes with real etcd, under load, with the store down.
//!
//! Most tests end by checking the recorded history: no acknowledged write is lost, and each volume
//! is linearizable. On the way, they assert that volumes with a majority serve within 10 s and
//! without errors, and that those without one acknowledge nothing. Stall targets are measured by
//! `benches/stalls`.

mod attach_controllers;
#[path = "../common/mod.rs"]
mod common;
mod disks;
mod failover;
mod guest_fences;
mod guest_succession;
mod guests;
mod host_disk;
mod injection;
mod late_writes;
mod loop_disk;
mod membership;
mod partitions;
mod paths;
#[allow(dead_code, reason = "other tests use the rest")]
#[path = "../nbd_raw/client.rs"]
mod raw_client;
mod reconnection;
mod rollbacks;
mod scenario;
mod shared_identities;
mod silent_peers;
mod slow_hosts;
mod store;
mod writers;
mod zombie;
