//! `qvol volume delete`.

use qvol_admin::{ApiError, Client, ErrorKind, Outcome};
use qvol_core::{VolumeId, VolumeSelector};
use serde_json::json;

use crate::commands::admin::*;

#[derive(clap::Args)]
pub struct DeleteArgs {
    #[arg(value_name = "NAME", required = true)]
    names: Vec<String>,
    /// Delete the volume with this id or none, such as when several have the name
    #[arg(long, value_parser = super::parse_volume_id)]
    id: Option<VolumeId>,
    /// Succeed if there is no such volume
    #[arg(long, conflicts_with = "without_majority")]
    if_exists: bool,
    /// Fence its writer, and delete it even if a client has it open
    #[arg(long)]
    force: bool,
    /// For a volume whose majority is gone for good: delete the copies that answer, and hide it. Its name stays reserved
    #[arg(long, requires = "id")]
    without_majority: bool,
}

impl DeleteArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        for name in &self.names {
            qvol_core::validate_name(name).map_err(ApiError::invalid)?;
        }
        let [name] = &self.names[..] else { return self.delete_several(client, output) };
        let selector = VolumeSelector { name: name.clone(), id: self.id };
        let mut report = json!({ "name": name, "deleted": true });
        if !self.without_majority {
            let is_deleted = self.delete_volume(client, name)?;
            report["deleted"] = is_deleted.into();
            return output.print_report(&report, |_| format_outcome(name, is_deleted));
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
        if !plan.is_deleted {
            text += "\nThe name stays reserved.";
        }
        report["lost_nodes"] = plan.lost_nodes.into();
        output.print_report(&report, |_| text)
    }

    /// Returns false if there is no such volume, and `--if-exists` allows that.
    fn delete_volume(&self, client: &Client, name: &str) -> Result<bool, ApiError> {
        match client.delete_volume(&VolumeSelector { name: name.into(), id: self.id }, self.force) {
            Err(error) if self.if_exists && error.kind == ErrorKind::NotFound => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Tries every name, and fails with the first error.
    fn delete_several(&self, client: &Client, output: Output) -> anyhow::Result<()> {
        if self.id.is_some() {
            return Err(ApiError::invalid("--id takes only one NAME").into());
        }
        let results =
            Vec::from_iter(self.names.iter().map(|name| (name, self.delete_volume(client, name))));
        let report = Vec::from_iter(results.iter().map(|(name, result)| {
            json!({ "name": name, "deleted": matches!(result, Ok(true)), "error": result.as_ref().err() })
        }));
        output.print_report(&report, |_| {
            let lines = results.iter().map(|(name, result)| match result {
                Ok(is_deleted) => format_outcome(name, *is_deleted),
                Err(error) => format!("failed {name}: {error}"),
            });
            Vec::from_iter(lines).join("\n")
        })?;
        results.into_iter().try_for_each(|(_, result)| Ok(result.map(drop)?))
    }
}

fn format_outcome(name: &str, is_deleted: bool) -> String {
    format!("{} {name}", if is_deleted { "deleted" } else { "no volume" })
}
