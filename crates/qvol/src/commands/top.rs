//! `qvol top`, and the text of a volume's limits and load.

use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use qvol_admin::{LimitsReport, OperationUsage, TopOrder, TopQuery, TopReport, UsageReport};

use super::admin::*;
use crate::{config::Config, credentials::connect_client};

#[derive(clap::Args)]
pub struct TopArgs {
    /// Put the volumes with the highest value of this first
    #[arg(long, default_value = "requests", value_parser = build_order_parser())]
    sort: TopOrder,
    /// Show at most this many volumes; 0 shows all
    #[arg(long, short = 'n', default_value_t = 20)]
    count: usize,
    #[command(flatten)]
    output: Output,
}

fn build_order_parser() -> impl TypedValueParser<Value = TopOrder> {
    PossibleValuesParser::new(["requests", "bytes", "latency", "throttled"])
        .try_map(|name| serde_json::from_value(name.into()))
}

impl TopArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let query = TopQuery { sort: Some(self.sort), count: Some(self.count) };
        self.output.print_report(&connect_client(config)?.get_top(query)?, format_top)
    }
}

fn format_top(report: &TopReport) -> String {
    let TopReport { volumes, busy_volume_count, host_count, unreachable_hosts } = report;
    let rows = volumes.iter().map(|volume| {
        let UsageReport { all, read, write, throttled_fraction, .. } = &volume.usage;
        [
            volume.name.clone(),
            volume.controller.clone(),
            format!("{:.0}", all.requests_per_second),
            format_size(read.bytes_per_second as u64),
            format_size(write.bytes_per_second as u64),
            format_optional(all.mean_latency_seconds, format_latency),
            format_optional(all.p99_latency_seconds, format_latency),
            format!("{:.0}%", throttled_fraction * 100.0),
            format_limits(volume.limits),
        ]
    });
    let header = [
        "NAME",
        "CONTROLLER",
        "IOPS",
        "READ/S",
        "WRITE/S",
        "LATENCY",
        "P99",
        "THROTTLED",
        "LIMITS",
    ];
    let mut text = match volumes.is_empty() {
        true => "No volume has completed a request in the last few seconds.\n".to_owned(),
        false => format_table(header, rows),
    };
    if let hidden_count @ 1.. = busy_volume_count - volumes.len() {
        text += &format!("\n{hidden_count} more with recent requests; pass --count 0 for all.\n");
    }
    if !unreachable_hosts.is_empty() {
        text += &format!(
            "\n{} of {host_count} hosts did not answer, and any volumes that they control are \
             missing: {}. See `qvol status`.\n",
            unreachable_hosts.len(),
            join_names(unreachable_hosts)
        );
    }
    text
}

fn format_latency(seconds: f64) -> String {
    format!("{:.1?}", Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX))
}

pub fn format_limits(limits: LimitsReport) -> String {
    qvol_core::VolumeLimits::from(limits).to_string()
}

pub fn format_usage(usage: &UsageReport) -> String {
    let format_row = |(name, operation): (&str, &OperationUsage)| {
        [
            name.to_owned(),
            format!("{:.0}", operation.requests_per_second),
            format_size(operation.bytes_per_second as u64),
            format_optional(operation.mean_latency_seconds, format_latency),
            format_optional(operation.p99_latency_seconds, format_latency),
            operation.total_requests.to_string(),
            format_size(operation.total_bytes),
        ]
    };
    let rows = [("read", &usage.read), ("write", &usage.write), ("discard", &usage.discard)];
    let header = ["OPERATION", "IOPS", "BYTES/S", "LATENCY", "P99", "REQUESTS", "BYTES"];
    format!(
        "{}Throttled for {:.0}% of the last {:.0}s, and for {} under this controller\n",
        format_table(header, rows.map(format_row)),
        usage.throttled_fraction * 100.0,
        usage.interval_seconds,
        format_age(usage.total_throttled_seconds.round() as u64)
    )
}
