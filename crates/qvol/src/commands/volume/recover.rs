//! `qvol volume recover`.

use std::{
    io::{self, IsTerminal},
    time::{Duration, Instant},
};

use anyhow::{anyhow, ensure};
use qvol_admin::{ApiError, Client, Outcome, RecoveryPlan};
use qvol_core::{VolumeSelector, VolumeState};

use super::SelectorArgs;
use crate::commands::admin::*;

const WRITABLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct RecoverArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// The host whose copy becomes the new volume [default: the most complete copy]
    #[arg(long, value_name = "HOST")]
    from: Option<String>,
    /// Recover although the store does not answer. That can revive a deleted volume
    #[arg(long)]
    without_store: bool,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Print the copies and the plan, and change nothing
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
}

impl RecoverArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let name = &self.volume.name;
        let plan = client.plan_recovery(
            &self.volume.to_selector(),
            self.from.as_deref(),
            self.without_store,
        )?;
        if self.dry_run {
            return output.print_report(&plan, |plan| format_plan(name, plan));
        }
        eprintln!("{}", format_plan(name, &plan));
        ensure!(!plan.needs_choice, "nothing was changed; choose a copy with --from HOST");
        if !self.yes {
            confirm_recovery(name)?;
        }
        let report =
            client.recover_volume(name, &plan).map_err(|error| describe_failure(name, &error))?;
        let selector = VolumeSelector { name: name.clone(), id: Some(plan.new_volume_id) };
        let start = Instant::now();
        poll_until(|| {
            ensure!(
                start.elapsed() < WRITABLE_TIMEOUT,
                "{name} was recovered, but is not writable yet; see `qvol volume show {name}`"
            );
            let state = client.get_selected_volume(&selector).map(|volume| volume.state);
            Ok(state.is_ok_and(|state| state < VolumeState::Unavailable).then_some(()))
        })?;
        output.print_report(&report, |_| {
            format!(
                "recovered {name} from {} as volume {}. It is writable, and regains its replicas by \
                 itself.\nStart its guest with new options from `qvol volume uri`, and check its \
                 file system.\nThe old volume's other copies stay until `qvol volume delete {name} \
                 --id {} --without-majority`.",
                plan.survivor, plan.new_volume_id, plan.volume_id
            )
        })
    }
}

fn describe_failure(name: &str, error: &ApiError) -> anyhow::Error {
    match error.outcome {
        Some(Outcome::Unknown) => anyhow!(
            "the outcome is unknown: {error}. {name} may be recovered now or later, but only while \
             that copy is unchanged, and is diverged or finds no majority. Repeating the command is \
             safe"
        ),
        Some(Outcome::Superseded) => anyhow!("the recovery of {name} was superseded: {error}"),
        _ => anyhow!("cannot recover {name}, and nothing was changed: {error}"),
    }
}

fn confirm_recovery(name: &str) -> anyhow::Result<()> {
    ensure!(io::stdin().is_terminal(), "nothing was changed; pass --yes to confirm the recovery");
    eprint!("Type the volume's name to confirm: ");
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == name, "nothing was changed, because the answer is not {name:?}");
    Ok(())
}

fn format_plan(name: &str, plan: &RecoveryPlan) -> String {
    let RecoveryPlan { survivor, complete_index, volume_id, .. } = plan;
    let rows = plan.copies.iter().map(|copy| {
        [
            copy.node.clone(),
            copy.promised_epoch.to_string(),
            copy.complete_index.to_string(),
            copy.commit_index.to_string(),
            copy.last_index.to_string(),
            copy.damage.as_ref().map_or("intact".into(), |damage| format!("in doubt: {damage}")),
        ]
    });
    let mut text = format!(
        "The copies of {name} (id {volume_id}):\n{}\n\
         Recovery makes the replica on {survivor} a new volume called {name}, and deletes nothing.\n\
         - It is complete through write {complete_index}. Later acknowledged writes may be lost.\n",
        format_table(["HOST", "PROMISE", "COMPLETE", "COMMITTED", "LAST", "CONDITION"], rows)
    );
    text += &format!(
        "- It gets {}, and the limits and fences that {} knows. A later writer is not fenced.\n",
        format_size(plan.size_bytes),
        plan.config_node.as_ref().unwrap_or(survivor)
    );
    if plan.doubtful_write_count > 0 {
        let count = plan.doubtful_write_count;
        text +=
            &format!("- It is stale: it may lack any of at least {count} acknowledged writes.\n");
    }
    if let Some(damage) = &plan.survivor_damage {
        text += &format!("- It is in doubt, so earlier writes may be lost too: {damage}.\n");
    }
    if plan.needs_choice {
        text += "- Another copy may hold writes that it lacks, so choose one with --from HOST.\n";
    }
    if !plan.lost_nodes.is_empty() {
        text += &format!(
            "- No answer from {}. If they can return with their disks, start them instead: that \
             loses nothing. If they return later, two volumes have this name.\n",
            join_names(&plan.lost_nodes)
        );
    }
    text
}
