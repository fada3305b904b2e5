//! Who holds the writer role, who is fenced, and which connection's writes count.

use qvol_core::{ClientId, CommandAction, CommandOutcome, NodeId};

use crate::{cluster::*, commands::run_command};

/// Repeats the command if a takeover comes between its read and its compare-and-swap.
#[track_caller]
fn decide_command(cluster: &mut Cluster, action: &CommandAction) -> CommandOutcome {
    let mut outcomes = (0..3).map(|_| run_command(cluster, C, action.clone()));
    outcomes.find(|outcome| *outcome != CommandOutcome::Failed).expect("the config keeps changing")
}

#[track_caller]
pub fn hand_over(cluster: &mut Cluster, to: Option<NodeId>, client: Option<ClientId>) {
    assert_eq!(
        decide_command(cluster, &CommandAction::Handover { to, client }),
        CommandOutcome::Done
    );
}
