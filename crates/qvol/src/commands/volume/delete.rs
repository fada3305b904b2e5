//! `qvol volume delete`.

use qvol_admin::{ApiError, Client, Outcome};

use super::SelectorArgs;
use crate::commands::admin::*;

#[derive(clap::Args)]
pub struct DeleteArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// Fence its writer, and delete it even if a client has it open
    #[arg(long)]
    force: bool,
    /// For a volume whose majority is gone for good: delete the copies that answer, and hide it. Its name stays reserved
    #[arg(long, requires = "id")]
    without_majority: bool,
}

impl DeleteArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let (name, selector) = (&self.volume.name, self.volume.to_selector());
        let mut report = serde_json::json!({ "name": name, "deleted": true });
        if !self.without_majority {
            client.delete_volume(&selector, self.force)?;
            return output.print_report(&report, |_| format!("deleted {name}"));
        }
        let plan = client.plan_abandonment(&selector)?;
        client.abandon_volume(name, &plan).map_err(|error| match error.outcome {
            Some(Outcome::Unknown) => ApiError { message: format!(
                "the outcome is unknown: {error}. A copy of {selector} may be deleted now or later, \
                 but only while it is unchanged and finds no majority. Repeating the command is safe"
            ), ..error },
            _ => error,
        })?;
        let hosts = Vec::from_iter(plan.copies.iter().map(|copy| &copy.node));
        let mut text = format!("deleted {selector}, and its copies on: {}", join_names(&hosts));
        if !plan.lost_nodes.is_empty() {
            text += &format!(
                "\nNo answer from {}. If a copy returns there, `qvol volume list` shows it again.",
                join_names(&plan.lost_nodes)
            );
        }
        text += "\nThe name stays reserved.";
        report["lost_nodes"] = plan.lost_nodes.into();
        output.print_report(&report, |_| text)
    }
}
