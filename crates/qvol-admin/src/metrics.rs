//! This node's Prometheus metrics, read at each scrape. `docs/metrics.md` lists them.
//!
//! Only volumes that are in use or have a fault carry a `volume` label, so that a node's series do
//! not grow with its idle volumes.

use std::{collections::BTreeMap, fmt, time::SystemTime};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeCounterValue, EncodeLabelSet, NoLabelSet, text},
    metrics::MetricType,
    registry::Registry,
};
use qvol_catalog::{StoreHealth, StoreState};
use qvol_core::{
    CatalogCopy, HostStatus, LATENCY_BOUNDS_MICROS, LatencyHistogram, LoopMetrics, MemberState,
    ReplicaCondition, VolumeState,
};
use qvol_transport::credentials::Role;

use crate::{
    name_mask::NameMask,
    tenant_access::{Scope, restrict_host_status},
};

#[derive(Debug)]
pub struct Scrape {
    /// Limits the metrics to those of this tenant's volumes.
    pub tenant: Option<qvol_core::TenantId>,
    pub mask: NameMask,
    /// `None` if the event loop did not answer.
    pub host: Option<HostStatus>,
    pub catalog: CatalogCopy,
    pub volumes_without_voters: Vec<String>,
    pub event_loop: LoopMetrics,
    pub store: StoreHealth,
    pub certificate_expiry: SystemTime,
}

impl Scrape {
    pub fn encode_text(self) -> Result<String, fmt::Error> {
        let mut registry = Registry::with_prefix("qvol");
        registry.register_collector(Box::new(self));
        let mut output = String::new();
        text::encode(&mut output, &registry)?;
        Ok(output)
    }
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let mut writer = MetricWriter(encoder);
        let version = [(env!("CARGO_PKG_VERSION"), 1.0)];
        writer.write_gauges("build_info", "Always 1.", "version", version)?;
        let is_loop_up = self.host.is_some().into();
        writer.write_gauge(
            "event_loop_up",
            "1 if the event loop answered this scrape.",
            is_loop_up,
        )?;
        let mut host = self.host.clone();
        if let Some(host) = &mut host {
            let id = host.host.get_id();
            host.volumes.retain(|status| status.is_counted_by(id));
            if let Some(tenant) = self.tenant {
                restrict_host_status(host, &self.catalog, tenant);
            }
            // The label is the name, which a leftover may share with another volume.
            for replica in &mut host.replicas {
                let name = replica.config.as_ref().map_or("", |config| &config.name);
                replica
                    .controller_absence
                    .take_if(|_| self.catalog.is_leftover(name, replica.volume));
            }
            self.mask.mask_host(host);
            write_volumes(&mut writer, host)?;
            let is_visible = |name: &&String| {
                Scope(self.tenant)
                    .includes(self.catalog.volumes.get(*name).and_then(|it| it.tenant))
            };
            let mut names =
                Vec::from_iter(self.volumes_without_voters.iter().filter(is_visible).cloned());
            names.iter_mut().for_each(|name| self.mask.mask_name(name));
            writer.write_gauges(
                "volume_without_voters",
                "1 while no intact voter of the volume answers this node.",
                "volume",
                names.iter().map(|name| (name.as_str(), 1.0)),
            )?;
            write_clients(&mut writer, host)?;
            write_usage(&mut writer, host)?;
        }
        if self.tenant.is_some() {
            return Ok(());
        }
        let expiry = self.certificate_expiry.duration_since(SystemTime::UNIX_EPOCH);
        writer.write_gauge(
            "certificate_expiry_timestamp_seconds",
            "When this host's certificate expires, in seconds since 1970.",
            expiry.unwrap_or_default().as_secs(),
        )?;
        write_store(&mut writer, &self.store)?;
        write_requests(&mut writer, &self.event_loop)?;
        write_connections(&mut writer, &self.event_loop)?;
        if let Some(host) = &host {
            let id = host.host.get_id();
            write_host(&mut writer, host)?;
            let is_draining = self.catalog.policy.is_draining(id).into();
            writer.write_gauge("draining", "1 if the host admits no new replica.", is_draining)?;
            write_disks(&mut writer, host)?;
            write_counters(&mut writer, host)?;
        }
        Ok(())
    }
}

struct MetricWriter<'a>(DescriptorEncoder<'a>);

impl MetricWriter<'_> {
    fn write_gauge(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    fn write_counter(&mut self, name: &str, help: &str, value: u64) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        metric.encode_counter::<NoLabelSet, _, u64>(&value, None)
    }

    /// Writes one series for each value of `label`. The values are validated names or constants.
    fn write_gauges<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        series: impl IntoIterator<Item = (&'a str, f64)>,
    ) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        // Two attachments or replicas here may share a name, and a series may appear only once.
        let mut maxima = BTreeMap::new();
        for (label_value, value) in series {
            maxima.entry(label_value).and_modify(|max| *max = value.max(*max)).or_insert(value);
        }
        maxima.into_iter().try_for_each(|(label_value, value)| {
            metric.encode_family(&[(label, label_value)])?.encode_gauge(&value)
        })
    }

    fn write_histograms<'a>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (impl EncodeLabelSet, &'a LatencyHistogram)>,
    ) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        series.into_iter().try_for_each(|(labels, latency)| {
            let bounds = LATENCY_BOUNDS_MICROS.iter().map(|micros| *micros as f64 / 1e6);
            let buckets = Vec::from_iter(bounds.chain([f64::INFINITY]).zip(latency.bucket_counts));
            let (sum, count) = (latency.sum.as_secs_f64(), latency.get_count());
            metric
                .encode_family(&labels)?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
        })
    }

    fn write_counters(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (impl EncodeLabelSet, impl EncodeCounterValue)>,
    ) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        series.into_iter().try_for_each(|(labels, value)| {
            metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&value, None)
        })
    }
}

#[rustfmt::skip]
fn write_store(writer: &mut MetricWriter<'_>, store: &StoreHealth) -> fmt::Result {
    writer.write_gauge("store_up", "1 if the coordination store answers this node.", (store.state == StoreState::Available).into())?;
    writer.write_counter("store_writes", "Transactions that this node sent to the store.", store.write_count)?;
    writer.write_counter("store_failed_writes", "Transactions that failed or timed out.", store.failed_write_count)
}

fn write_requests(writer: &mut MetricWriter<'_>, metrics: &LoopMetrics) -> fmt::Result {
    let operations =
        [("read", &metrics.reads), ("write", &metrics.writes), ("discard", &metrics.discards)];
    let operations = operations.map(|(operation, totals)| ([("operation", operation)], totals));
    let bytes = operations.map(|(labels, totals)| (labels, totals.bytes));
    writer.write_counters("nbd_bytes", "Bytes in successful NBD requests.", bytes)?;
    let errors = operations.map(|(labels, totals)| (labels, totals.error_count));
    writer.write_counters("nbd_errors", "NBD requests answered with an error.", errors)?;
    let latencies = operations.map(|(labels, totals)| (labels, &totals.latency));
    writer.write_histograms("nbd_latency_seconds", "Latency of successful NBD requests.", latencies)
}

#[rustfmt::skip]
fn write_usage(writer: &mut MetricWriter<'_>, host: &HostStatus) -> fmt::Result {
    // Two volumes here may share a name, and a series may appear only once.
    let volumes = BTreeMap::from_iter(host.volumes.iter().filter_map(|volume| {
        Some((&*volume.config.name, &volume.usage.as_ref()?.totals))
    }));
    let operations = volumes.iter().flat_map(|(name, totals)| {
        [("read", &totals.reads), ("write", &totals.writes), ("discard", &totals.discards)]
            .map(|(operation, totals)| ([("volume", *name), ("operation", operation)], totals))
    });
    writer.write_counters("volume_requests", "Successful requests to a volume controlled here.", operations.clone().map(|(labels, totals)| (labels, totals.latency.get_count())))?;
    writer.write_counters("volume_bytes", "Bytes that those requests read or wrote.", operations.clone().map(|(labels, totals)| (labels, totals.bytes)))?;
    writer.write_histograms("volume_latency_seconds", "Latency of those requests.", operations.map(|(labels, totals)| (labels, &totals.latency)))?;
    let throttled_times = volumes.iter().map(|(name, totals)| ([("volume", *name)], totals.throttled_time.as_secs_f64()));
    writer.write_counters("volume_throttled_seconds", "Time in which a request waited for a rate limit.", throttled_times)
}

#[rustfmt::skip]
fn write_connections(writer: &mut MetricWriter<'_>, metrics: &LoopMetrics) -> fmt::Result {
    writer.write_gauge("nbd_connections", "Open NBD connections.", metrics.connection_count)?;
    writer.write_counter("nbd_rejected_connections", "NBD connections closed for a protocol error, a limit or a lack of authorization.", metrics.rejected_connection_count)?;
    writer.write_gauge("nbd_request_memory_bytes", "Memory held by unanswered requests and unsent replies.", metrics.request_memory_bytes)?;
    writer.write_gauge("peer_links", "Established peer connections.", metrics.link_count)?;
    writer.write_counter("peer_link_failures", "Peer connections that broke or were refused.", metrics.link_failure_count)?;
    writer.write_counter("peer_unknown_frames", "Frames skipped because only a later release knows them.", metrics.unknown_frame_count)?;
    writer.write_counter("peer_dropped_messages", "Messages dropped because a queue was full or a dial failed.", metrics.dropped_message_count)?;
    writer.write_counter("mailbox_overflows", "Messages between threads dropped because the receiver's mailbox was full.", metrics.mailbox_overflow_count)?;
    writer.write_counter("oversized_messages", "Messages dropped because no queue can hold them. Each is a bug.", metrics.oversized_message_count)?;
    writer.write_counter("event_loop_iterations", "Iterations of the event loop.", metrics.iteration_count)
}

fn write_host(writer: &mut MetricWriter<'_>, host: &HostStatus) -> fmt::Result {
    let list_imports = || host.replicas.iter().filter_map(|replica| replica.import);
    let count_resyncs = |is_running: bool| {
        let resyncs = host.replicas.iter().filter_map(|replica| replica.resync);
        resyncs.filter(|resync| resync.is_running == is_running).count() as u64
    };
    let count_replicas = |is_selected: fn(&ReplicaCondition) -> bool| {
        host.replicas.iter().filter(|replica| is_selected(&replica.condition)).count() as f64
    };
    let conditions = [
        ("intact", count_replicas(|condition| *condition == ReplicaCondition::Intact)),
        (
            "lost",
            count_replicas(|condition| {
                matches!(condition, ReplicaCondition::Lost(_) | ReplicaCondition::Copied)
            }),
        ),
        ("diverged", count_replicas(|condition| *condition == ReplicaCondition::Diverged)),
    ];
    let clients = host.certificate_expiries.iter().filter(|it| it.role != Role::Host.as_str());
    writer.write_gauges(
        "client_certificate_expiry_timestamp_seconds",
        "When the certificate for etcd, or the first of a role's connected clients, expires.",
        "role",
        clients.map(|it| (&*it.role, it.unix_time as f64)),
    )?;
    let counts = host.tombstone_counts;
    let tombstones = [("unsettled", counts.unsettled as f64), ("settled", counts.settled as f64)];
    writer.write_gauges(
        "tombstones",
        "Tombstones of deleted and moved volumes on this host.",
        "state",
        tombstones,
    )?;
    writer.write_gauges("replicas", "Replicas on this host.", "condition", conditions)?;
    #[rustfmt::skip]
    let gauges = [
        ("uptime_seconds", "Time since the node started.", host.uptime.as_secs()),
        ("disk_capacity_bytes", "Size of the data directory's file system.", host.space.capacity_bytes),
        ("disk_free_bytes", "Free space for replicas.", host.space.free_bytes),
        ("disk_full", "1 if only the reserve is left.", host.space.is_full.into()),
        ("disk_unavailable", "1 if a disk is not open or hangs.", (!host.has_all_disks()).into()),
        ("replacement_suspended", "1 if so many peers are down that absence starts no replacement.", host.is_replacement_suspended.into()),
        ("incidents", "Violated invariants and losses of state that this node has found since its start.", host.incidents.len() as u64),
        ("resyncs_running", "Resyncs into this host that are copying.", count_resyncs(true)),
        ("resyncs_waiting", "Resyncs into this host that wait for admission.", count_resyncs(false)),
        ("imports", "Replicas of an earlier release that are not fully converted.", list_imports().count() as u64),
        ("import_remaining_bytes", "Data that is still in an earlier release's files.", list_imports().map(|it| it.remaining_bytes).sum()),
    ];
    gauges.into_iter().try_for_each(|(name, help, value)| writer.write_gauge(name, help, value))
}

#[rustfmt::skip]
fn write_disks(writer: &mut MetricWriter<'_>, host: &HostStatus) -> fmt::Result {
    let disks = Vec::from_iter(host.disks.iter().map(|(slot, disk)| {
        (slot.to_string(), host.list_running_slots().any(|it| it == *slot), disk)
    }));
    let mut write_gauges = |name, help, get_value: fn(bool, &qvol_core::DiskStatus) -> u64| {
        let series = disks.iter().map(|(slot, is_up, disk)| (&**slot, get_value(*is_up, disk) as f64));
        writer.write_gauges(name, help, "slot", series)
    };
    write_gauges("slot_up", "1 if the disk is open and does not hang.", |is_up, _| is_up.into())?;
    write_gauges("slot_full", "1 if only the reserve is left on the disk.", |_, disk| disk.space.is_full.into())?;
    write_gauges("slot_draining", "1 if the disk is draining.", |_, disk| (disk.info.mode == qvol_core::DiskMode::Draining).into())?;
    write_gauges("slot_replicas", "Replicas on the disk.", |_, disk| disk.replica_count as u64)?;
    write_gauges("slot_capacity_bytes", "Size of the disk's file system.", |_, disk| disk.space.capacity_bytes)?;
    write_gauges("slot_used_bytes", "Space that the disk's replicas and images take.", |_, disk| disk.allocated_bytes)?;
    write_gauges("slot_provisioned_bytes", "Sum of the sizes of the disk's replicas.", |_, disk| disk.provisioned_bytes)?;
    write_gauges("slot_free_bytes", "Free space for replicas on the disk.", |_, disk| disk.space.free_bytes)
}

fn write_volumes(writer: &mut MetricWriter<'_>, host: &HostStatus) -> fmt::Result {
    let get_state = |volume: &qvol_core::VolumeStatus| match volume.config.lacks_write_voters() {
        true => VolumeState::Unavailable,
        false => volume.state,
    };
    let list_volumes = |state| host.volumes.iter().filter(move |volume| get_state(volume) == state);
    let states = [
        ("healthy", VolumeState::Healthy),
        ("rebuilding", VolumeState::Rebuilding),
        ("degraded", VolumeState::Degraded),
        ("unavailable", VolumeState::Unavailable),
    ];
    let counts = states.map(|(label, state)| (label, list_volumes(state).count() as f64));
    writer.write_gauges(
        "volumes",
        "Volumes whose controller runs here, or in a `qvol attach` that this host reports for.",
        "state",
        counts,
    )?;

    let list_ages = |state| {
        list_volumes(state).map(|volume| (&*volume.config.name, volume.state_age.as_secs_f64()))
    };
    let absences = host.replicas.iter().filter_map(|replica| {
        let config = replica.config.as_ref().filter(|config| config.has_voter(replica.replica))?;
        let absence = replica.controller_absence?.as_secs_f64();
        (replica.condition == ReplicaCondition::Intact).then_some((&*config.name, absence))
    });
    writer.write_gauges(
        "volume_unavailable_seconds",
        "How long a controller here has had too few voters for writes, or a voter here no controller.",
        "volume",
        list_ages(VolumeState::Unavailable).chain(absences),
    )?;
    let incomplete = list_volumes(VolumeState::Rebuilding).filter(|volume| {
        volume.members.iter().any(|it| it.is_voter && it.state != MemberState::Complete)
    });
    writer.write_gauges(
        "volume_degraded_seconds",
        "How long a volume controlled here has been degraded, or rebuilding a voter.",
        "volume",
        list_ages(VolumeState::Degraded)
            .chain(incomplete.map(|it| (&*it.config.name, it.state_age.as_secs_f64()))),
    )?;
    let corrupt_volumes = host.volumes.iter().filter(|volume| volume.failed_read_count > 0);
    writer.write_gauges(
        "volume_failed_reads",
        "Reads that failed under this controller because every copy was corrupt.",
        "volume",
        corrupt_volumes.map(|volume| (&*volume.config.name, volume.failed_read_count as f64)),
    )?;
    let stalls = host.attachments.iter().filter_map(|attachment| {
        let age = attachment.oldest_request_age?.as_secs_f64();
        (age >= 1.0).then_some((&*attachment.name, age))
    });
    let help = "Age of the oldest unanswered request of a client here, from 1 s.";
    writer.write_gauges("volume_stall_seconds", help, "volume", stalls)?;
    let displaced = host.attachments.iter().filter(|attachment| attachment.is_displaced);
    writer.write_gauges(
        "volume_writer_displaced",
        "1 while a client here is fenced by a handover or a migration.",
        "volume",
        displaced.map(|attachment| (&*attachment.name, 1.0)),
    )
}

/// A volume whose value is 0 has no sample.
fn write_clients(writer: &mut MetricWriter<'_>, host: &HostStatus) -> fmt::Result {
    let mut write_gauges = |name, help, get_value: fn(&qvol_core::VolumeStatus) -> usize| {
        let values = host.volumes.iter().map(|it| (&*it.config.name, get_value(it) as f64));
        writer.write_gauges(name, help, "volume", values.filter(|(_, value)| *value > 0.0))
    };
    write_gauges("volume_snapshots", "Snapshots of a volume controlled here.", |volume| {
        volume.config.snapshots.list_snapshots().count()
    })?;
    write_gauges("volume_fences", "Fenced clients of a volume controlled here.", |volume| {
        volume.config.writer.fences.len()
    })?;
    write_gauges("volume_migration_declared", "1 while its guest has a successor.", |volume| {
        volume.config.writer.successor.is_some().into()
    })?;
    write_gauges("volume_migration_blockers", "Fences with its guest's name.", |volume| {
        crate::writer_reports::list_migration_blockers(&volume.config.writer).count()
    })?;
    write_gauges("volume_untagged_writer", "1 after its TCP writers lacked a +TAG.", |volume| {
        volume.untagged_writer.is_some().into()
    })
}

fn write_counters(writer: &mut MetricWriter<'_>, host: &HostStatus) -> fmt::Result {
    let totals = &host.counters;
    #[rustfmt::skip]
    let counters = [
        ("takeovers", "Takeovers that this node completed.", totals.takeovers),
        ("stale_entries_rejected", "Entries rejected here because their epoch was superseded.", totals.stale_entries_rejected),
        ("stale_requests_rejected", "Writes rejected here for their epoch, attachment or number.", totals.stale_requests_rejected),
        ("entries_committed", "Entries that controllers here committed.", totals.entries_committed),
        ("entries_stored", "Entries that replicas here stored.", totals.entries_stored),
        ("members_skipped", "Times that a controller here skipped a slow or full member.", totals.members_skipped),
        ("reads_hedged", "Slow reads that were repeated on another replica.", totals.reads_hedged),
        ("writes_hedged", "Late commits for which the third copy was sent early.", totals.writes_hedged),
        ("resyncs_completed", "Resyncs that finished.", totals.resyncs_completed),
        ("resync_sent_bytes", "Bytes sent for resyncs.", totals.resync_bytes_sent),
        ("resync_received_bytes", "Bytes received for resyncs.", totals.resync_bytes_received),
        ("scrubbed_bytes", "Bytes that the scrubber verified.", totals.scrubbed_bytes),
        ("corrupt_blocks", "Blocks that failed their checksum.", totals.corrupt_blocks_found),
        ("repaired_blocks", "Corrupt blocks rewritten from another replica.", totals.blocks_repaired),
        ("replicas_lost", "Replicas found wiped, rolled back or damaged.", totals.replicas_lost),
        ("replacements_started", "Replica replacements that controllers here started.", totals.replacements_started),
        ("invariant_violations", "Failed checks of the protocol's invariants. Each stops one volume on this node.", totals.invariant_violations),
    ];
    counters.into_iter().try_for_each(|(name, help, value)| writer.write_counter(name, help, value))
}
