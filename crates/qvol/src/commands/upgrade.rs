//! `qvol upgrade`: shows and ends the time in which a host can return to the earlier release.

use qvol_admin::UpgradeReport;

use super::admin::*;
use crate::{config::Config, credentials::connect_client};

#[derive(clap::Args)]
pub struct UpgradeArgs {
    #[command(subcommand)]
    command: UpgradeCommand,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum UpgradeCommand {
    /// Show the versions of the hosts and of each `qvol attach`, and whether a rollback is possible
    Status,
    /// Allow the new release's formats once every process runs it. No host can roll back afterwards
    Finalize,
}

impl UpgradeArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let client = connect_client(config)?;
        if let UpgradeCommand::Finalize = self.command {
            client.finalize_upgrade()?;
        }
        self.output.print_report(&client.get_upgrade()?, format_report)
    }
}

fn format_report(report: &UpgradeReport) -> String {
    let UpgradeReport { cluster_version, target_version, can_roll_back, hosts, frontends } = report;
    let rows = hosts
        .iter()
        .chain(frontends)
        .map(|(name, host)| [name.clone(), host.release.clone(), host.feature_level.to_string()]);
    let table = format_table(["HOST OR ATTACH", "RELEASE", "FEATURE LEVEL"], rows);
    let state = match can_roll_back {
        true => format!(
            "Any host can roll back. Once all have level {target_version}, `qvol upgrade finalize` ends that."
        ),
        false => "That is finalized: no host can run a release of a lower level.".to_owned(),
    };
    format!("{}\nThe cluster uses feature level {cluster_version}. {state}", table.trim_end())
}
