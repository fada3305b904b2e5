//! The faults that the fleet goes through, and what is measured in each.

use std::{mem::take, time::Duration};

use bytesize::ByteSize;
use qvol_core::{BLOCK_BYTES, REPLICA_COUNT, ResyncLimits, Settings, VolumeState};

use super::{
    FleetOptions, Report,
    cluster::{Fleet, HostIndex},
    guests::{GB, Latencies},
    store::{FleetStore, StoreCondition},
};
use crate::from_millis;

const SECOND: Duration = from_millis(1000);
const TIMEOUT: Duration = Duration::from_secs(600);
/// Hosts that get power together start their processes within this time.
const START_SPREAD: Duration = Duration::from_secs(3);
/// Nothing happens during the delay, so the scenarios shorten it.
const REPLACE_DELAY: Duration = Duration::from_secs(8);
/// What a replica misses in two minutes at peak load.
const HERD_STALE_BYTES: u64 = 64 << 20;
const MAX_WRITABLE_MILLIS: f64 = 5000.0;
const MAX_STALL_MILLIS: f64 = 100.0;
const MAX_STEADY_P99_MILLIS: f64 = 10.0;
/// The target for bystanders, which the control must miss.
const MAX_P99_RATIO: f64 = 2.0;

/// Returns a fleet under load whose store is down.
fn start_fleet(options: &FleetOptions, settings: Settings) -> Fleet {
    let mut fleet = Fleet::new(options, settings, StoreCondition::Down);
    fleet.create_volumes_directly();
    fleet.start_load();
    fleet
}

impl Fleet {
    /// Returns the hosts of the first `rack_count` racks.
    fn list_rack_hosts(&self, rack_count: usize) -> Vec<HostIndex> {
        (0..self.hosts.len()).filter(|host| host % self.options.rack_count < rack_count).collect()
    }

    fn count_stopped_replicas(&self, volume: usize) -> usize {
        self.guests[volume].replica_hosts.iter().filter(|host| !self.is_running(**host)).count()
    }

    fn measure_latencies(&mut self, duration: Duration) -> Latencies {
        take(&mut self.latencies);
        self.run_for(duration);
        take(&mut self.latencies)
    }

    fn fill_volumes(&mut self, volumes: impl IntoIterator<Item = usize>, bytes: u64) {
        let volumes = Vec::from_iter(volumes);
        volumes.iter().for_each(|volume| self.fill_volume(*volume, bytes));
        self.wait_until(from_millis(100), TIMEOUT, |fleet| {
            volumes.iter().all(|volume| fleet.guests[*volume].filled_bytes + BLOCK_BYTES > bytes)
        });
    }

    /// Waits for every guest that was blocked or stopped. Its time counts from the start of the
    /// last process that it needs: its own host's, or one of a majority of its replicas.
    fn measure_time_to_writable(&mut self) -> Latencies {
        let blocked = (0..self.guests.len()).filter(|it| self.guests[*it].writable_at.is_none());
        let blocked = Vec::from_iter(blocked);
        self.wait_until(from_millis(100), TIMEOUT, |fleet| {
            fleet.guests.iter().all(|guest| guest.writable_at.is_some())
        });
        let mut delays = Latencies::default();
        for volume in blocked {
            let guest = &self.guests[volume];
            let hosts = guest.replica_hosts.iter().filter(|host| self.is_running(**host));
            let mut start_times = Vec::from_iter(hosts.map(|host| self.hosts[*host].started_at));
            start_times.sort();
            let start_time = start_times[1].max(self.hosts[self.get_guest_host(volume)].started_at);
            delays.record(guest.writable_at.expect("waited for") - start_time);
        }
        delays
    }

    /// Each has cost both of its hosts a TLS handshake.
    fn report_connections(&self, report: &mut Report) {
        let link_counts = (0..self.hosts.len()).map(|host| self.count_links(host) as f64);
        let mean_count = link_counts.clone().sum::<f64>() / self.hosts.len() as f64;
        report.add("connections of a host, mean", mean_count);
        report.add("connections of a host, maximum", link_counts.fold(0.0, f64::max));
    }

    fn count_replacements(&mut self) -> f64 {
        let statuses = self.list_host_statuses();
        statuses.iter().map(|status| status.counters.replacements_started as f64).sum()
    }
}

pub(super) fn run_steady(options: &FleetOptions, report: &mut Report) -> Fleet {
    let mut fleet = start_fleet(options, Settings::default());
    fleet.run_for(from_millis(250));
    take(&mut fleet.traffic);
    let latencies = fleet.measure_latencies(SECOND);
    report.add_distribution("write latency", &latencies, MAX_STALL_MILLIS);
    report.set_maximum("write latency, p99 (ms)", MAX_STEADY_P99_MILLIS);
    let host_count = options.host_count as f64;
    report.add("messages a second and host", fleet.traffic.message_count as f64 / host_count);
    report.add("iterations a second and host", fleet.traffic.poll_count as f64 / host_count);
    fleet.report_connections(report);
    fleet
}

pub(super) fn run_power_loss(options: &FleetOptions, report: &mut Report) -> Fleet {
    let mut fleet = Fleet::new(options, Settings::default(), StoreCondition::Healthy);
    fleet.wait_until(SECOND, TIMEOUT, |fleet| fleet.count_outdated_reports() == 0);
    let create_time = fleet.create_volumes_through_store();
    report.add_at_most("time to create all volumes (s)", create_time.as_secs_f64(), 60.0);
    fleet.wait_until(SECOND, TIMEOUT, |fleet| fleet.count_outdated_reports() == 0);

    // The disks fill while the store is down, so every host has something to report.
    fleet.store.condition = StoreCondition::Down;
    fleet.fill_volumes(0..fleet.guests.len(), 200 * GB);
    fleet.start_load();
    fleet.run_for(SECOND);
    fleet.cut_power(0..options.host_count);
    take(&mut fleet.latencies);
    fleet.start_hosts(0..options.host_count, START_SPREAD);
    let delays = fleet.measure_time_to_writable();
    report.add_distribution("time to writable", &delays, MAX_WRITABLE_MILLIS);
    fleet.report_connections(report);
    fleet.wait_until(SECOND, TIMEOUT, Fleet::is_healthy);
    report.add_distribution("write latency after that", &take(&mut fleet.latencies), 30_000.0);

    let host_count = options.host_count as f64;
    report.add_at_least("outdated host records", fleet.count_outdated_reports() as f64, host_count);
    fleet.store.condition = StoreCondition::Contended;
    (fleet.store.listed_key_count, fleet.store.late_write_count) = (0, 0);
    fleet.hosts.iter_mut().for_each(|host| host.store_write_count = 0);
    let duration = fleet.wait_until(SECOND, TIMEOUT, |fleet| fleet.count_outdated_reports() == 0);
    report.add_at_most("contended store: all status true after (s)", duration.as_secs_f64(), 30.0);
    fleet.run_for((30 * SECOND).saturating_sub(duration));
    let write_counts = fleet.hosts.iter().map(|host| host.store_write_count as f64);
    report.add("store writes of a host, mean", write_counts.clone().sum::<f64>() / host_count);
    report.add_at_most("store writes of a host, maximum", write_counts.fold(0.0, f64::max), 5.0);
    report.add("store writes that timed out", fleet.store.late_write_count as f64);
    report.add("keys read by a host, mean", fleet.store.listed_key_count as f64 / host_count);
    report.add_distribution("write latency meanwhile", &fleet.latencies, MAX_STALL_MILLIS);
    let unhealthy_count = fleet.guests.len() - fleet.count_volumes(&[VolumeState::Healthy]);
    report.add_at_most("volumes not healthy", unhealthy_count as f64, 0.0);

    let failure_count = count_one_shot_failures(fleet.guests.len() * REPLICA_COUNT);
    report.add_at_least("control: one-shot replica reports that time out", failure_count, 1.0);
    fleet
}

/// A model of the design that qvol avoids: each replica writes its status once, as its host starts.
fn count_one_shot_failures(replica_count: usize) -> f64 {
    let mut store = FleetStore::new(StoreCondition::Contended);
    for replica in 0..replica_count as u32 {
        store.queue_write(START_SPREAD * replica / replica_count as u32);
    }
    store.late_write_count as f64
}

pub(super) fn run_herd(options: &FleetOptions, report: &mut Report, has_limits: bool) -> Fleet {
    let rate = ByteSize::tib(1);
    let unlimited = ResyncLimits { concurrency: 1024, max_rate: rate, min_rate: rate };
    let resync = if has_limits { ResyncLimits::default() } else { unlimited };
    let mut fleet = start_fleet(options, Settings { resync, ..Settings::default() });
    let quiet = fleet.measure_latencies(SECOND);
    report.add("quiet p99 (ms)", quiet.get_milliseconds(0.99));

    let hosts = fleet.list_rack_hosts(options.rack_count / 3);
    fleet.cut_power(hosts.clone());
    let mut stale_volumes = Vec::new();
    for volume in 0..fleet.guests.len() {
        let stopped_count = fleet.count_stopped_replicas(volume);
        fleet.guests[volume].is_unobserved = stopped_count > 0;
        if stopped_count == 1 && fleet.is_running(fleet.get_guest_host(volume)) {
            stale_volumes.push(volume);
        }
    }
    // Acknowledgements that were already on their way do not show that a volume is writable.
    fleet.run_for(from_millis(10));
    for volume in 0..fleet.guests.len() {
        if fleet.count_stopped_replicas(volume) > 1 {
            fleet.guests[volume].writable_at = None;
            fleet.write_block(volume);
        }
    }
    let count_writes = |fleet: &Fleet| -> usize {
        stale_volumes.iter().map(|volume| fleet.guests[*volume].acknowledged.len()).sum()
    };
    let earlier_write_count = count_writes(&fleet);
    // Twice, so that a replay of the missed writes would send twice the distinct bytes.
    fleet.fill_volumes(stale_volumes.clone(), HERD_STALE_BYTES - BLOCK_BYTES);
    fleet.fill_volumes(stale_volumes.clone(), HERD_STALE_BYTES);
    fleet.start_hosts(hosts.clone(), SECOND / 2);
    fleet.wait_until(from_millis(1), TIMEOUT, |it| hosts.iter().any(|host| it.is_running(*host)));
    let missed_bytes = stale_volumes.len() as u64 * HERD_STALE_BYTES
        + (count_writes(&fleet) - earlier_write_count) as u64 * BLOCK_BYTES;

    take(&mut fleet.latencies);
    take(&mut fleet.traffic);
    let start_time = fleet.get_time();
    let delays = fleet.measure_time_to_writable();
    // The slowest tenth would dilute the latencies with a time in which most hosts are quiet.
    fleet
        .wait_until(from_millis(50), TIMEOUT, |it| it.traffic.resync_bytes > missed_bytes / 10 * 9);
    let herd = take(&mut fleet.latencies);
    fleet.wait_until(SECOND / 2, TIMEOUT, Fleet::is_healthy);
    report.add_distribution("time to writable", &delays, MAX_WRITABLE_MILLIS);
    report.add("stale replicas", stale_volumes.len() as f64);
    report.add("all healthy after (s)", (fleet.get_time() - start_time).as_secs_f64());
    let byte_ratio = fleet.traffic.resync_bytes as f64 / missed_bytes as f64;
    report.add_at_most("resync bytes over distinct bytes missed", byte_ratio, 1.2);
    let ratio = herd.get_milliseconds(0.99) / quiet.get_milliseconds(0.99);
    if has_limits {
        report.add_distribution("bystander latency", &herd, MAX_STALL_MILLIS);
        report.add_at_most("bystander p99 over quiet p99", ratio, MAX_P99_RATIO);
    } else {
        report.add_distribution("bystander latency", &herd, f64::INFINITY);
        report.add_at_least("control: bystander p99 over quiet p99", ratio, MAX_P99_RATIO);
    }
    fleet
}

pub(super) fn run_outage(options: &FleetOptions, report: &mut Report) -> Fleet {
    let settings = Settings { replace_delay: REPLACE_DELAY, ..Settings::default() };
    let mut fleet = start_fleet(options, settings);
    fleet.run_for(SECOND);
    fleet.cut_power(fleet.list_rack_hosts(1));
    let latencies = fleet.measure_latencies(4 * SECOND);
    report.add_distribution("one rack lost: write latency", &latencies, MAX_STALL_MILLIS);
    let writable_states = [VolumeState::Healthy, VolumeState::Rebuilding, VolumeState::Degraded];
    let unavailable_count = fleet.guests.len() - fleet.count_volumes(&writable_states);
    report.add_at_most("one rack lost: volumes without a majority", unavailable_count as f64, 0.0);

    let hosts = fleet.list_rack_hosts(options.rack_count / 2);
    fleet.cut_power(hosts.clone());
    take(&mut fleet.traffic);
    fleet.run_for(2 * REPLACE_DELAY);
    let host_seconds =
        (options.host_count - hosts.len()) as f64 * 2.0 * REPLACE_DELAY.as_secs_f64();
    let message_rate = fleet.traffic.message_count as f64 / host_seconds;
    report.add("half the racks lost: messages a second and host", message_rate);
    report.add_at_most("half the racks lost: replacements", fleet.count_replacements(), 0.0);
    fleet.start_hosts(hosts, START_SPREAD);
    let delays = fleet.measure_time_to_writable();
    report.add_distribution("time to writable", &delays, MAX_WRITABLE_MILLIS);
    fleet.report_connections(report);
    fleet.wait_until(SECOND, TIMEOUT, Fleet::is_healthy);
    report.add_at_most("replacements as the racks return", fleet.count_replacements(), 0.0);
    fleet
}

pub(super) fn run_lost_host(options: &FleetOptions, report: &mut Report) -> Fleet {
    let settings = Settings { replace_delay: REPLACE_DELAY, ..Settings::default() };
    let mut fleet = start_fleet(options, settings);
    let volumes = (0..fleet.guests.len()).filter(|it| fleet.guests[*it].replica_hosts.contains(&0));
    let volumes = Vec::from_iter(volumes);
    let volume_bytes = options.rebuild_mb * GB / 1000;
    fleet.fill_volumes(volumes.clone(), volume_bytes);
    fleet.cut_power([0]);
    let quiet = fleet.measure_latencies(REPLACE_DELAY);
    report.add_distribution("write latency until replace_delay", &quiet, MAX_STALL_MILLIS);
    // The controllers start the delay when they notice the loss.
    fleet.wait_until(from_millis(250), TIMEOUT, |fleet| fleet.count_replacements() > 0.0);
    let duration = fleet.wait_until(SECOND / 2, 20 * TIMEOUT, Fleet::is_healthy).as_secs_f64();
    report.add_distribution("write latency in the rebuild", &fleet.latencies, MAX_STALL_MILLIS);
    report.add("replicas rebuilt", volumes.len() as f64);
    let statuses = fleet.list_host_statuses();
    let count_copies = |bytes: u64| (bytes + volume_bytes / 2) / volume_bytes;
    let sent_counts = statuses.iter().map(|it| count_copies(it.counters.resync_bytes_sent));
    let received_counts = statuses.iter().map(|it| count_copies(it.counters.resync_bytes_received));
    report.add("source hosts", sent_counts.filter(|count| *count > 0).count() as f64);
    report.add("target hosts", received_counts.clone().filter(|count| *count > 0).count() as f64);
    // Unlike the extrapolation below, this bound does not grow as the volumes shrink.
    let busiest_bytes = received_counts.max().unwrap_or(0) * 200 * GB;
    let seconds = busiest_bytes as f64 / ResyncLimits::default().max_rate.as_u64() as f64;
    report.add("busiest target at the highest rate, 200 GB a volume (min)", seconds / 60.0);
    report.add("all redundant after (s)", duration);
    let minutes = duration / 60.0 * (200 * GB) as f64 / volume_bytes as f64;
    // A smaller fleet has too few hosts to spread 9 TB over.
    let max_minutes = if options.host_count < 600 { f64::INFINITY } else { 30.0 };
    report.add_at_most("the same for 200 GB a volume (min)", minutes, max_minutes);
    fleet
}

pub(super) fn run_stale_majority(options: &FleetOptions, report: &mut Report) -> Fleet {
    let mut fleet = start_fleet(options, Settings::default());
    let is_remote = |volume: &usize| {
        !fleet.guests[*volume].replica_hosts.contains(&fleet.get_guest_host(*volume))
    };
    let volume = (0..fleet.guests.len()).find(is_remote).expect("a guest without a local replica");
    let [stale, fresh, lost] = fleet.guests[volume].replica_hosts[..] else { unreachable!() };
    fleet.cut_power([stale]);
    fleet.fill_volumes([volume], 100 * GB);
    fleet.run_for(SECOND);
    fleet.cut_power([fresh, lost]);
    fleet.run_for(3 * SECOND);
    fleet.guests[volume].writable_at = None;
    fleet.write_block(volume);
    fleet.start_hosts([stale, fresh], Duration::ZERO);
    let duration = fleet
        .wait_until(from_millis(10), TIMEOUT, |fleet| fleet.guests[volume].writable_at.is_some());
    report.add_at_most("time to writable (ms)", duration.as_secs_f64() * 1e3, MAX_WRITABLE_MILLIS);
    for (index, guest) in fleet.guests.iter_mut().enumerate() {
        guest.is_unobserved = index != volume;
    }
    take(&mut fleet.traffic);
    let latencies = fleet.measure_latencies(5 * SECOND);
    report.add_distribution("its write latency during the resync", &latencies, MAX_STALL_MILLIS);
    report.add_at_least("resync rate (MB/s)", fleet.traffic.resync_bytes as f64 / 5e6, 16.0);
    fleet
}
