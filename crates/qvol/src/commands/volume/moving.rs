//! `qvol volume move`.

use anyhow::ensure;
use qvol_admin::{Client, MoveRequest, ReplicaRole, VolumeReport};
use qvol_core::VolumeSelector;

use crate::commands::{admin::*, status::format_resync};

#[derive(clap::Args)]
pub struct MoveArgs {
    #[command(flatten)]
    volume: super::SelectorArgs,
    /// The host that gives up its replica. It may be down
    #[arg(long, value_name = "HOST", required_unless_present = "abort")]
    from: Option<String>,
    /// The host that receives it [default: chosen by rack and free space]
    #[arg(long, value_name = "HOST")]
    to: Option<String>,
    /// Abandon the move in progress
    #[arg(long, conflicts_with_all = ["from", "to", "no_wait"])]
    abort: bool,
    /// Return once the move has started
    #[arg(long)]
    no_wait: bool,
}

impl MoveArgs {
    pub fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        let name = &self.volume.name;
        let selector = &client.pin_volume(&self.volume.to_selector())?;
        let Some(from) = &self.from else {
            client.abort_move(selector)?;
            return super::print_change(
                client,
                output,
                selector,
                format!("{name} is not moving now"),
            );
        };
        let find_slot = |volume: &VolumeReport| {
            let mut voters = volume.replicas.iter().filter(|it| it.role != ReplicaRole::Learner);
            voters.find(|it| it.node == *from).and_then(|it| it.slot)
        };
        let old_slot = match self.to.as_ref() == Some(from) {
            true => find_slot(&client.get_selected_volume(selector)?),
            false => None,
        };
        client.start_move(selector, &MoveRequest { from: from.clone(), to: self.to.clone() })?;
        if self.no_wait {
            let text = format!("moving {name} off {from}; see `qvol volume show {name}`");
            return super::print_change(client, output, selector, text);
        }
        let volume = wait_for_move(client, output, selector)?;
        let nodes: Vec<&String> = volume.replicas.iter().map(|replica| &replica.node).collect();
        let has_moved = match &self.to {
            Some(to) if to == from => find_slot(&volume).is_some_and(|it| Some(it) != old_slot),
            Some(to) => nodes.contains(&to) && !nodes.contains(&from),
            None => !nodes.contains(&from),
        };
        let placement = format!("its replicas are on {}", join_names(&nodes));
        ensure!(
            has_moved,
            "the move of {name} was aborted, and {placement}; see `qvol volume show {name}`"
        );
        output.print_report(&volume, |_| format!("moved {name}; {placement}"))
    }
}

fn wait_for_move(
    client: &Client,
    output: Output,
    selector: &VolumeSelector,
) -> anyhow::Result<VolumeReport> {
    let name = &selector.name;
    output.print_notice(format_args!(
        "Moving {name}. Interrupting this command does not end the move; --abort does."
    ));
    let bar = create_progress_bar(1, "{percent}%")?;
    let volume = poll_until(|| {
        let volume = client.get_selected_volume(selector)?;
        let learner = volume.replicas.iter().find(|replica| replica.role == ReplicaRole::Learner);
        if let Some((learner, progress)) =
            learner.and_then(|learner| Some((learner, learner.resync?)))
        {
            bar.set_length(volume.size_bytes);
            bar.set_position(progress.scanned_bytes);
            bar.set_message(format!(
                "{}: {}",
                learner.node,
                format_resync(progress, volume.size_bytes)
            ));
        } else {
            bar.set_message(format_variant(volume.state));
        }
        // Without a controller, the config may be an uncommitted one.
        Ok((volume.controller.is_some() && !volume.is_moving).then_some(volume))
    });
    bar.finish_and_clear();
    volume
}
