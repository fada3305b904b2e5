//! Scripted traces that break plausible implementations of the protocol.
//!
//! The voters are A, B and C, and D replaces C. E is a host without a replica, and F a standalone
//! frontend. Set `QVOL_SIM_TRACE=1` to print every event.

#[macro_use]
mod cluster;
mod absent_clients;
mod attach_controllers;
mod backpressure;
mod bottlenecks;
mod commands;
mod departures;
mod disks;
mod divergence;
mod doubt;
mod durability;
mod early_failover;
mod feature_levels;
mod flow_faults;
mod full_disks;
mod full_member_stalls;
mod guests;
mod hung_shards;
mod idle;
mod isolation;
mod late_writes;
mod latency;
mod limits;
mod membership;
mod migrations;
mod names;
mod namesakes;
mod only_copies;
mod overload;
mod overloaded_hosts;
mod paths;
mod planned_restarts;
mod reads;
mod rebuilds;
mod retention;
mod rollback_evidence;
mod scrubs;
mod search;
mod shared_identities;
mod slow_disk;
mod slow_members;
mod snapshots;
mod stalls;
mod startup_elections;
mod takeover;
mod tenants;
mod third_copy;
mod tombstones;
mod unconfirmed;
mod unreadable_tables;
mod weaker_rules;
mod writer_role;
mod writes;
mod zombies;
