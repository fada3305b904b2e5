//! Snapshots, and the steps that their scenarios share.

mod clones;
mod commands;
mod counterexamples;
mod faults;
mod images;
mod last_image_copies;

use qvol_core::{CommandAction, CommandOutcome, Snapshot};
use qvol_sim::CallToken;

use crate::{cluster::*, writer_role::decide_command};

const STORAGE_KINDS: [StorageKind; 2] = [StorageKind::Model, StorageKind::Engine];

fn build_create(name: &str) -> CommandAction {
    CommandAction::CreateSnapshot { name: name.to_owned(), id: None }
}

fn build_revert(snapshot: &Snapshot) -> CommandAction {
    CommandAction::RevertToSnapshot {
        snapshot: snapshot.id,
        deletes_newer: true,
        ignores_absent_readers: false,
    }
}

/// Sends the command through the controller's node, and does not wait for it.
fn start_command(cluster: &mut Cluster, action: CommandAction) -> CallToken {
    let (call, via) = (cluster.build_command(VOLUME, action), cluster.get_controller(VOLUME));
    cluster.start_call(via, call)
}

/// Repeats the command if another change comes between its read and its compare-and-swap.
#[track_caller]
fn run_command(cluster: &mut Cluster, action: CommandAction) -> CommandOutcome {
    for _ in 0..3 {
        let token = start_command(cluster, action.clone());
        match cluster.wait_for_call(token) {
            Ok(qvol_core::Reply::Outcome(CommandOutcome::Failed)) => {}
            Ok(qvol_core::Reply::Outcome(outcome)) => return outcome,
            other => panic!("{action:?} returned {other:?}"),
        }
    }
    panic!("the config keeps changing");
}

#[track_caller]
fn check_refusal(cluster: &mut Cluster, action: CommandAction, expected_text: &str) {
    match decide_command(cluster, &action) {
        CommandOutcome::Refused(reason) => assert!(reason.contains(expected_text), "{reason}"),
        outcome => panic!("{action:?} has the outcome {outcome:?}"),
    }
}

fn get_last_snapshot(cluster: &Cluster) -> Snapshot {
    cluster.get_config(VOLUME).snapshots.list_snapshots().next_back().unwrap().clone()
}

#[track_caller]
fn create_snapshot(cluster: &mut Cluster, name: &str) -> Snapshot {
    assert_eq!(run_command(cluster, build_create(name)), CommandOutcome::Done);
    get_last_snapshot(cluster)
}

#[track_caller]
fn delete_snapshot(cluster: &mut Cluster, snapshot: &Snapshot) {
    let action = CommandAction::DeleteSnapshot(snapshot.id);
    assert_eq!(run_command(cluster, action), CommandOutcome::Done);
}

#[track_caller]
fn revert_volume(cluster: &mut Cluster, snapshot: &Snapshot) {
    assert_eq!(run_command(cluster, build_revert(snapshot)), CommandOutcome::Done);
}

/// Returns once the config records no client.
#[track_caller]
fn detach_client(cluster: &mut Cluster, client: ClientIndex) {
    cluster.disconnect_client(client);
    cluster.run_until(TIMEOUT, |world| {
        world.get_config(VOLUME).writer.list_unfenced_records().next().is_none()
    });
    cluster.run_for(from_millis(10));
}

/// Reads `block` of `snapshot` through a new connection to the controller's node.
#[track_caller]
fn read_snapshot(cluster: &mut Cluster, snapshot: &Snapshot, block: u64) -> Value {
    let node = cluster.get_controller(VOLUME);
    let client = cluster.add_snapshot_client(node, VOLUME, snapshot);
    let value = cluster.read(client, block);
    cluster.disconnect_client(client);
    value
}

/// Returns the version of `block` that the replica on `node` shows at `cut`, and whether it is corrupt.
fn inspect_version(cluster: &mut Cluster, node: NodeIndex, block: u64, cut: u64) -> (u64, bool) {
    let member = cluster.get_member(node);
    let run = cluster.inspect_range_at(member, block..block + 1, cut).remove(0);
    (run.version, run.is_corrupt())
}
