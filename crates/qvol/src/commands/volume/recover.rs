//! `qvol volume recover`.

use std::{
    io::{self, IsTerminal},
    time::{Duration, Instant},
};

use anyhow::ensure;
use qvol_admin::{Client, RecoveryPlan};
use qvol_core::VolumeState;

use crate::commands::admin::*;

const WRITABLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct RecoverArgs {
    name: String,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// Print the plan and change nothing
    #[arg(long, conflicts_with = "yes")]
    dry_run: bool,
}

impl RecoverArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let name = &self.name;
        let plan = client.plan_recovery(name)?;
        if self.dry_run {
            return output.print_report(&plan, |plan| format_plan(name, plan));
        }
        eprintln!("{}", format_plan(name, &plan));
        if !self.yes {
            confirm_recovery(name)?;
        }
        let report = client.recover_volume(name, &plan)?;
        for failure in &report.tombstones.failed {
            let (node, error) = (&failure.node, &failure.error);
            eprintln!("warning: {node} did not record that the old volume is superseded: {error}");
        }
        let start = Instant::now();
        poll_until(|| {
            ensure!(
                start.elapsed() < WRITABLE_TIMEOUT,
                "{name} was recovered, but is not writable yet; see `qvol volume show {name}`"
            );
            let state = client.get_volume(name).map(|volume| volume.state);
            Ok(state.is_ok_and(|state| state < VolumeState::Unavailable).then_some(()))
        })?;
        output.print_report(&report, |_| {
            format!(
                "recovered {name} from {}. It is writable, and regains its replicas by itself.\n\
                 Restart its guest, and check its file system.",
                plan.survivor
            )
        })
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
    let RecoveryPlan { survivor, complete_index, .. } = plan;
    let mut text = format!(
        "Recovery makes the replica on {survivor} the only copy of {name}.\n\
         - It is complete through write {complete_index}. Later acknowledged writes may be lost.\n"
    );
    if plan.doubtful_write_count > 0 {
        let count = plan.doubtful_write_count;
        text +=
            &format!("- It is stale: it may lack any of at least {count} acknowledged writes.\n");
    }
    if let Some(damage) = &plan.survivor_damage {
        text += &format!("- It is damaged, so earlier writes may be lost too: {damage}.\n");
    }
    if !plan.discarded_nodes.is_empty() {
        text += &format!("- The replicas on {} are deleted.\n", join_names(&plan.discarded_nodes));
    }
    if !plan.lost_nodes.is_empty() {
        text += &format!(
            "- {} must stay off or be wiped. If they can return with their disks, start them \
             instead: that loses nothing.\n",
            join_names(&plan.lost_nodes)
        );
    }
    text
}
