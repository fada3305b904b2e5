//! Each volume's limits and recent load, and the busiest volumes of the cluster.

use std::{cmp::Reverse, num::NonZeroU64};

use futures_util::future::join_all;
use qvol_core::{
    Call, HostCall, LimitsChange, NodeId, Reply, RequestMetrics, VolumeId, VolumeLimits,
    VolumeStatus, VolumeUsage,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{
    ApiError, ApiResult,
    cluster::{Cluster, STATUS_TIMEOUT},
    latency::summarize_interval,
};

/// A null or absent field keeps its value. 0 lifts a limit, or restores the default weight.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct LimitsRequest {
    /// Reads, writes and discards a second, together. At least 10.
    pub iops: Option<u64>,
    /// Bytes read and written a second, together. At least 1,000,000.
    pub bytes_per_second: Option<u64>,
    /// The share of a busy disk or link, from 1 to 10,000. The default is 100.
    pub weight: Option<u32>,
}

impl TryFrom<LimitsRequest> for LimitsChange {
    type Error = ApiError;

    fn try_from(
        LimitsRequest { iops, bytes_per_second, weight }: LimitsRequest,
    ) -> ApiResult<Self> {
        let change = Self { requests_per_second: iops, bytes_per_second, weight };
        if change == Self::default() {
            return Err(ApiError::invalid(
                "give at least one of iops, bytes_per_second and weight",
            ));
        }
        change.apply_to(VolumeLimits::default()).map(|_| change).map_err(ApiError::invalid)
    }
}

/// A rate is null if it has no limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct LimitsReport {
    pub iops: Option<u64>,
    pub bytes_per_second: Option<u64>,
    pub weight: u32,
}

impl From<VolumeLimits> for LimitsReport {
    fn from(limits: VolumeLimits) -> Self {
        Self {
            iops: limits.requests_per_second.map(NonZeroU64::get),
            bytes_per_second: limits.bytes_per_second.map(NonZeroU64::get),
            weight: limits.weight.get(),
        }
    }
}

impl From<LimitsReport> for VolumeLimits {
    fn from(report: LimitsReport) -> Self {
        Self {
            requests_per_second: report.iops.and_then(NonZeroU64::new),
            bytes_per_second: report.bytes_per_second.and_then(NonZeroU64::new),
            weight: report.weight.try_into().unwrap_or_default(),
        }
    }
}

/// A volume's successful requests through all frontends. The totals restart with its controller.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UsageReport {
    /// The rates and latencies cover this long, up to now.
    pub interval_seconds: f64,
    pub all: OperationUsage,
    pub read: OperationUsage,
    pub write: OperationUsage,
    /// These move no data, so their bytes are 0.
    pub discard: OperationUsage,
    /// The part of the interval, from 0 to 1, in which a request waited for a rate limit.
    pub throttled_fraction: f64,
    pub total_throttled_seconds: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct OperationUsage {
    pub requests_per_second: f64,
    pub bytes_per_second: f64,
    /// From the frontend's receipt to the controller's reply. Null without requests.
    pub mean_latency_seconds: Option<f64>,
    /// Estimated from histogram buckets.
    pub p99_latency_seconds: Option<f64>,
    pub total_requests: u64,
    pub total_bytes: u64,
}

impl From<&VolumeUsage> for UsageReport {
    fn from(VolumeUsage { totals, earlier, interval }: &VolumeUsage) -> Self {
        let summarize = |start: &RequestMetrics, end: &RequestMetrics| {
            let sample = summarize_interval(&start.latency, &end.latency, *interval);
            let count = end.latency.get_count().saturating_sub(start.latency.get_count());
            let latency_sum = end.latency.sum.saturating_sub(start.latency.sum).as_secs_f64();
            OperationUsage {
                requests_per_second: sample.requests_per_second,
                bytes_per_second: end.bytes.saturating_sub(start.bytes) as f64
                    / interval.as_secs_f64(),
                mean_latency_seconds: (count > 0).then(|| latency_sum / count as f64),
                p99_latency_seconds: sample.p99_seconds,
                total_requests: end.latency.get_count(),
                total_bytes: end.bytes,
            }
        };
        let throttled_time = totals.throttled_time.saturating_sub(earlier.throttled_time);
        Self {
            interval_seconds: interval.as_secs_f64(),
            all: summarize(&earlier.sum_operations(), &totals.sum_operations()),
            read: summarize(&earlier.reads, &totals.reads),
            write: summarize(&earlier.writes, &totals.writes),
            discard: summarize(&earlier.discards, &totals.discards),
            throttled_fraction: throttled_time.div_duration_f64(*interval).min(1.0),
            total_throttled_seconds: totals.throttled_time.as_secs_f64(),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TopOrder {
    #[default]
    Requests,
    Bytes,
    /// The mean.
    Latency,
    Throttled,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TopQuery {
    /// By default, `requests`.
    #[param(inline)]
    pub sort: Option<TopOrder>,
    /// The most volumes to return. By default, or if 0, all.
    pub count: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TopReport {
    /// The busiest first.
    pub volumes: Vec<BusyVolume>,
    /// All volumes with recent requests, including those beyond `count`.
    pub busy_volume_count: usize,
    pub host_count: usize,
    /// The volumes that these hosts control are missing.
    pub unreachable_hosts: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BusyVolume {
    pub name: String,
    pub id: String,
    pub controller: String,
    pub limits: LimitsReport,
    pub usage: UsageReport,
}

impl TopOrder {
    fn get_value(self, usage: &UsageReport) -> f64 {
        match self {
            Self::Requests => usage.all.requests_per_second,
            Self::Bytes => usage.all.bytes_per_second,
            Self::Latency => usage.all.mean_latency_seconds.unwrap_or(0.0),
            Self::Throttled => usage.throttled_fraction,
        }
    }
}

/// Asks every host for only its volumes with recent requests.
pub(crate) async fn build_top(
    cluster: &Cluster,
    scope: crate::tenant_access::Scope,
    query: TopQuery,
) -> ApiResult<TopReport> {
    let hosts = cluster.get_catalog().await?.hosts;
    let nodes = Vec::from_iter(hosts.keys().copied());
    let call = HostCall::ListBusyVolumes { first_volume: VolumeId::default() };
    let mut replies = cluster.ask_hosts(&nodes, call).await;
    let lists = nodes.iter().map(|node| read_busy_volumes(cluster, *node, replies.remove(node)));
    let (mut statuses, mut unreachable_hosts) = (Vec::new(), Vec::new());
    for (host, volumes) in hosts.values().zip(join_all(lists).await) {
        match volumes {
            Some(volumes) => statuses.extend(volumes.into_iter().map(|it| (&host.name, it))),
            None => unreachable_hosts.push(host.name.clone()),
        }
    }
    unreachable_hosts.sort();
    statuses.retain(|(_, status)| scope.includes(status.config.tenant));
    // A deposed controller may not know of its successor yet.
    statuses.sort_by_key(|(_, status)| (status.config.volume, Reverse(status.config.version)));
    statuses.dedup_by_key(|(_, status)| status.config.volume);
    let mut volumes = Vec::from_iter(statuses.into_iter().filter_map(describe_volume));
    let get_value = |volume: &BusyVolume| query.sort.unwrap_or_default().get_value(&volume.usage);
    volumes.sort_by(|left, right| {
        get_value(right).total_cmp(&get_value(left)).then_with(|| left.name.cmp(&right.name))
    });
    let busy_volume_count = volumes.len();
    volumes.truncate(query.count.filter(|count| *count > 0).unwrap_or(usize::MAX));
    Ok(TopReport { volumes, busy_volume_count, host_count: hosts.len(), unreachable_hosts })
}

/// Returns the volumes in `reply` and in the later pages of `node`, or `None` if one is missing.
async fn read_busy_volumes(
    cluster: &Cluster,
    node: NodeId,
    mut reply: Option<Reply>,
) -> Option<Vec<VolumeStatus>> {
    let mut volumes = Vec::new();
    while let Some(Reply::Volumes { statuses, next_volume }) = reply {
        volumes.extend(statuses);
        let Some(first_volume) = next_volume else { return Some(volumes) };
        let call = Call::Host(node, HostCall::ListBusyVolumes { first_volume });
        reply = cluster.call(call, STATUS_TIMEOUT).await.ok();
    }
    None
}

fn describe_volume((controller, status): (&String, VolumeStatus)) -> Option<BusyVolume> {
    let node = status.config.version.epoch.node;
    Some(BusyVolume {
        name: status.config.name.clone(),
        id: status.config.volume.to_string(),
        controller: if node.is_frontend() { node.to_string() } else { controller.clone() },
        limits: status.config.limits.into(),
        usage: status.usage.as_deref()?.into(),
    })
}
