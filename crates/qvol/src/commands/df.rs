//! `qvol df`: capacity, and used and provisioned space.

use qvol_admin::{CapacityReport, SpaceReport};

use super::{admin::*, tenant::format_tenants};
use crate::{config::Config, credentials::connect_client};

#[derive(clap::Args)]
pub struct DfArgs {
    #[command(flatten)]
    output: Output,
}

impl DfArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        self.output.print_report(&connect_client(config)?.get_capacity()?, format_report)
    }
}

fn format_row(scope: String, space: &SpaceReport) -> [String; 6] {
    let format_share = |bytes: u64| {
        let percent = 100.0 * bytes as f64 / space.capacity_bytes.max(1) as f64;
        format!("{} ({percent:.0}%)", format_size(bytes))
    };
    [
        scope,
        format_size(space.capacity_bytes),
        format_share(space.used_bytes),
        format_share(space.free_bytes),
        format_share(space.provisioned_bytes),
        format_size(space.image_bytes),
    ]
}

fn format_report(report: &CapacityReport) -> String {
    // A tenant's certificate gets no host.
    if report.hosts.is_empty() && report.unreachable_hosts.is_empty() {
        return format_tenants(&report.tenants);
    }
    let racks = report.racks.iter().map(|(name, it)| format_row(format!("rack {name}"), it));
    let hosts = report.hosts.iter().map(|(name, it)| format_row(format!("host {name}"), it));
    let rows =
        [format_row("cluster".into(), &report.cluster)].into_iter().chain(racks).chain(hosts);
    let mut table =
        format_table(["SCOPE", "CAPACITY", "USED", "FREE", "PROVISIONED", "IMAGES"], rows);
    if !report.tenants.is_empty() {
        table = format!("{}\n\n{}", table.trim_end(), format_tenants(&report.tenants));
    }
    match report.unreachable_hosts.as_slice() {
        [] => table,
        names => {
            format!("{}\nUnreachable, and not counted: {}", table.trim_end(), join_names(names))
        }
    }
}
