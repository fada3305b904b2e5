//! `qvol volume set`.

use anyhow::Context;
use qvol_admin::{Client, LimitsRequest};

use super::SelectorArgs;
use crate::commands::{admin::*, top::format_limits};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limit").required(true).multiple(true))]
pub struct SetArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// The most reads, writes and discards a second, together: at least 10, or 0 for no limit
    #[arg(long, value_name = "N", group = "limit")]
    iops: Option<u64>,
    /// The most bytes read and written a second, such as 100MiB: at least 1MB, or 0 for no limit
    #[arg(long, value_name = "SIZE", group = "limit", value_parser = parse_bandwidth)]
    bandwidth: Option<u64>,
    /// The share of a busy disk or link: 1 to 10000, or 0 for the default of 100
    #[arg(long, value_name = "N", group = "limit")]
    weight: Option<u32>,
}

impl SetArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let Self { volume, iops, bandwidth, weight } = self;
        let selector = client.pin_volume(&volume.to_selector())?;
        client
            .set_limits(&selector, LimitsRequest { iops, bytes_per_second: bandwidth, weight })?;
        let report = client.get_selected_volume(&selector).with_context(|| {
            format!("the limits of {} are set, but cannot be shown", volume.name)
        })?;
        output.print_report(&report, |report| {
            format!("{}: {}", report.name, format_optional(report.limits, format_limits))
        })
    }
}

fn parse_bandwidth(text: &str) -> Result<u64, String> {
    if text == "0" { Ok(0) } else { parse_size(text.strip_suffix("/s").unwrap_or(text)) }
}
