//! `qvol rebalance`: shows, pauses and resumes the automatic moves of replicas.

use qvol_admin::{DiskAddress, MoveReport, RebalanceReport};

use super::admin::*;
use crate::{config::Config, credentials::connect_client};

#[derive(clap::Args)]
#[command(arg_required_else_help = true)]
pub struct RebalanceArgs {
    #[command(subcommand)]
    command: Option<RebalanceCommand>,
    /// List the moves that the rebalancer would make, and start none
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum RebalanceCommand {
    /// Show the moves in progress, and how many are planned
    Status,
    /// Start no more moves, even off disks that fill. Drains and replacements continue
    Pause,
    /// Start moves again
    Resume,
}

impl RebalanceArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let client = connect_client(config)?;
        match self.command {
            None | Some(RebalanceCommand::Status) => {}
            Some(_) if self.dry_run => anyhow::bail!("--dry-run does not apply to pause or resume"),
            Some(RebalanceCommand::Pause) => client.set_rebalancing_paused(true)?,
            Some(RebalanceCommand::Resume) => client.set_rebalancing_paused(false)?,
        }
        self.output.print_report(&client.get_rebalance()?, |it| format_report(it, self.dry_run))
    }
}

fn format_report(report: &RebalanceReport, lists_plan: bool) -> String {
    let RebalanceReport { is_paused, running, planned } = report;
    let summary = format!(
        "The rebalancer is {}. Moves in progress: {}. Planned: {} ({}).",
        if *is_paused { "paused" } else { "active" },
        running.len(),
        planned.len(),
        format_size(planned.iter().map(|it| it.bytes).sum())
    );
    let format_disk = |disk: &DiskAddress| format!("{} disk {}", disk.host, disk.slot);
    let format_row = |it: &MoveReport| {
        [
            it.volume.clone(),
            format_optional(it.from.as_ref(), format_disk),
            format_disk(&it.to),
            format_size(it.bytes),
            format_optional(it.reason, format_variant),
        ]
    };
    let moves = if lists_plan { planned } else { running };
    if moves.is_empty() {
        return summary;
    }
    let table =
        format_table(["VOLUME", "FROM", "TO", "DATA", "REASON"], moves.iter().map(format_row));
    format!("{summary}\n{table}")
}
