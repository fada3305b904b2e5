//! `qvol volume recover`.

use std::{
    io::{self, IsTerminal},
    time::{Duration, Instant},
};

use anyhow::ensure;
use qvol_admin::{ApiError, Client, HostReport, HostState, Outcome, RecoveryPlan, ReplicaRole};
use qvol_core::{REPLICA_COUNT, VolumeSelector};

use super::SelectorArgs;
use crate::commands::admin::*;

const CONTROLLER_TIMEOUT: Duration = Duration::from_secs(60);
/// A host that is up can still refuse a replica, or never complete it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(clap::Args)]
pub struct RecoverArgs {
    #[command(flatten)]
    volume: SelectorArgs,
    /// The host, or the replica id, of the copy that becomes the new volume [default: the most complete copy]
    #[arg(long, value_name = "HOST")]
    from: Option<String>,
    /// Recover although the store does not answer. That can revive a deleted volume
    #[arg(long)]
    without_store: bool,
    /// Acknowledge writes while the new volume has one replica. Losing that one then loses them
    #[arg(long)]
    allow_single_copy: bool,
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
        let mut plan = client.plan_recovery(
            &self.volume.to_selector(),
            self.from.as_deref(),
            self.without_store,
        )?;
        plan.allows_single_copy = self.allow_single_copy;
        if self.dry_run {
            return output.print_report(&plan, |plan| format_plan(name, plan));
        }
        // The operator must see what they confirm.
        if !self.yes && io::stdin().is_terminal() {
            eprintln!("{}", format_plan(name, &plan));
        } else {
            output.print_notice(format_plan(name, &plan));
        }
        let cause = "nothing was changed; choose a copy with --from HOST";
        ensure!(!plan.needs_choice, ApiError::refused(cause));
        if !self.yes {
            confirm_recovery(name)?;
        }
        let report =
            client.recover_volume(name, &plan).map_err(|error| describe_failure(name, error))?;
        let selector = VolumeSelector { name: plan.new_name.clone(), id: Some(plan.new_volume_id) };
        output.print_notice(format_args!(
            "Copying {} to other hosts. Interrupting this command does not end that.",
            plan.new_name
        ));
        let next_step = match wait_for_voters(client, &selector, self.allow_single_copy)? {
            None => {
                "No replica has its image, so reads of unwritten blocks fail: start every host \
                 that had it.\nWhen it is healthy, start"
            }
            Some(REPLICA_COUNT..) => "It has three replicas.\nStart",
            Some(1) if !self.allow_single_copy => {
                "Its writes block until another host takes a replica.\nWhen it is healthy, start"
            }
            _ => {
                "It is writable, but one more failure stops it until it has three replicas.\nStart"
            }
        };
        output.print_report(&report, |_| {
            format!(
                "recovered {name} from {} as {selector}. {next_step} its guest with the options \
                 from `qvol volume uri {}`, and check its file system.\n{name} stays unavailable, \
                 with its other copies, until `qvol volume delete {name} --id {} --without-majority`.",
                plan.survivor, plan.new_name, plan.volume_id
            )
        })
    }
}

/// Waits until the recovered volume serves and, unless `allows_single_copy`, until it has three voters,
/// no host is left that could take one, or no copy advances. Returns the number of voters, or `None`
/// for a clone whose image none of them has.
fn wait_for_voters(
    client: &Client,
    selector: &VolumeSelector,
    allows_single_copy: bool,
) -> anyhow::Result<Option<usize>> {
    let name = &selector.name;
    let mut served_at = Instant::now();
    let (mut last_progress, mut advanced_at) = ((0, 0), served_at);
    poll_until(|| {
        let volume = client.get_selected_volume(selector).ok();
        let Some(volume) = volume.filter(|volume| volume.controller.is_some()) else {
            ensure!(
                served_at.elapsed() < CONTROLLER_TIMEOUT,
                "{name} was created, but does not serve; see `qvol volume show {name}`"
            );
            return Ok(None);
        };
        served_at = Instant::now();
        let voters = volume.replicas.iter().filter(|it| it.role == ReplicaRole::Voter);
        let (voter_count, image_count) =
            (voters.clone().count(), voters.filter(|it| !it.lacks_image).count());
        let resyncs = volume.replicas.iter().filter_map(|replica| replica.resync);
        let progress =
            (voter_count, resyncs.map(|it| it.scanned_bytes + it.copied_bytes).sum::<u64>());
        // The sum falls when one of several copies ends.
        if progress > std::mem::replace(&mut last_progress, progress) {
            advanced_at = served_at;
        }
        let is_candidate = |host: &HostReport| {
            host.state == HostState::Up && volume.replicas.iter().all(|it| it.node != host.name)
        };
        let is_final = (allows_single_copy && image_count > 0)
            || advanced_at.elapsed() > PROGRESS_TIMEOUT
            || (!volume.is_moving
                && image_count == voter_count
                && (voter_count >= REPLICA_COUNT
                    || client.list_hosts().is_ok_and(|hosts| !hosts.iter().any(is_candidate))));
        Ok(is_final.then_some((image_count > 0).then_some(voter_count)))
    })
}

fn describe_failure(name: &str, error: ApiError) -> ApiError {
    let message = match error.outcome {
        Some(Outcome::Unknown) => format!(
            "the outcome is unknown: {error}. {name} may be recovered now or later, but only while \
             that copy is unchanged, and is diverged or finds no majority. Repeating the command is \
             safe"
        ),
        Some(Outcome::Superseded) => format!("the recovery of {name} was superseded: {error}"),
        _ => format!("cannot recover {name}, and nothing was changed: {error}"),
    };
    ApiError { message, ..error }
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
    let RecoveryPlan { survivor, complete_index, volume_id, new_name, .. } = plan;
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
         Recovery makes the replica on {survivor} a new volume called {new_name}, and deletes nothing.\n\
         - It is complete through write {complete_index}. Later acknowledged writes may be lost.\n",
        format_table(["HOST", "PROMISE", "COMPLETE", "COMMITTED", "LAST", "CONDITION"], rows)
    );
    text += &format!(
        "- It gets {}, and the limits that {} knows. It has no writer, and its guest needs new options.\n",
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
             loses nothing. If they return later, {name} serves again beside the new volume.\n",
            join_names(&plan.lost_nodes)
        );
    }
    text
}
