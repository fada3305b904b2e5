//! The caller's loop against scripted replies.

use std::{cell::RefCell, collections::VecDeque};

use super::*;
use crate::{snapshot_commands::*, writer_commands::*};

const VOLUME: VolumeId = VolumeId(7);
/// In place of a count of handovers: the first request has taken effect.
const OWN_HANDOVER: u64 = u64::MAX;

/// Each read finds a later version. A reply of [`Outcome::Unknown`] is a timeout.
#[derive(Default)]
struct ScriptedTarget {
    /// `has_writer` and the count of other callers' handovers, for each read.
    reads: RefCell<VecDeque<(bool, u64)>>,
    replies: RefCell<VecDeque<Outcome>>,
    requests: RefCell<Vec<CommandRequest>>,
    snapshots: Vec<SnapshotReport>,
    /// Edits each version that is read after the first request.
    edit_later_version: Option<fn(&mut VolumeVersion)>,
}

impl ScriptedTarget {
    fn new(reads: &[(bool, u64)], replies: &[Outcome]) -> Self {
        let (reads, replies) = (reads.iter().copied(), replies.iter().copied());
        Self {
            reads: RefCell::new(reads.collect()),
            replies: RefCell::new(replies.collect()),
            ..Self::default()
        }
    }

    fn list_actions(&self) -> Vec<String> {
        self.requests.borrow().iter().map(|request| format!("{:?}", request.action)).collect()
    }
}

impl CommandTarget for ScriptedTarget {
    async fn read_version(&self, selector: &VolumeSelector) -> ApiResult<VolumeVersion> {
        let generation = self.requests.borrow().len() as u64;
        assert_eq!(selector.id, (generation > 0).then_some(VOLUME));
        let (has_writer, handover_count) = self.reads.borrow_mut().pop_front().unwrap();
        let guest_id = match handover_count {
            OWN_HANDOVER => derive_guest_id(&self.requests.borrow()[0]),
            _ => format_guest_id(handover_count),
        };
        let mut version = VolumeVersion {
            tenant_id: None,
            id: VOLUME,
            version: Some(ConfigVersion { generation, ..ConfigVersion::default() }),
            nodes: Vec::new(),
            has_writer,
            writer_generation: generation,
            guest_id: Some(guest_id),
            successor: None,
            is_attached: false,
            tail: None,
            snapshots: self.snapshots.clone(),
            commit_index: 0,
        };
        if let Some(edit_version) = self.edit_later_version.filter(|_| generation > 0) {
            edit_version(&mut version);
        }
        Ok(version)
    }

    async fn plan_migration(&self, source: &GuestExport) -> ApiResult<MigrationPlan> {
        let attempt_count = self.requests.borrow().len() as u64;
        let id = (attempt_count > 0).then_some(VOLUME);
        let expected = self.read_version(&VolumeSelector { id, ..source.to_selector() }).await?;
        let mut guest_export = source.clone();
        guest_export.guest.suffix = attempt_count + 1;
        Ok(MigrationPlan { expected, guest_export })
    }

    async fn send_command(&self, _: &str, request: &CommandRequest) -> ApiResult<CommandReport> {
        self.requests.borrow_mut().push(request.clone());
        match self.replies.borrow_mut().pop_front().unwrap() {
            Outcome::Unknown => {
                Err(ApiError::unavailable("timeout").with_outcome(Outcome::Unknown))
            }
            outcome => Ok(CommandReport { outcome, refusal: None }),
        }
    }

    async fn cancel_create(&self, _: &str) -> ApiResult<()> {
        unreachable!("every read finds the volume")
    }
}

#[tokio::test]
async fn forced_delete_fences_each_writer_that_it_finds() {
    use Outcome::*;
    let reads = [(true, 0), (false, 1), (true, 2), (false, 3)];
    let target = ScriptedTarget::new(&reads, &[Done, Failed, Done, Done]);
    delete_volume(&target, &"vm".into(), true).await.unwrap();
    assert_eq!(target.list_actions(), ["FenceWriter", "ForceDelete", "FenceWriter", "ForceDelete"]);
}

#[tokio::test]
async fn delete_that_times_out_is_cancelled_before_it_is_repeated() {
    use Outcome::*;
    let target = ScriptedTarget::new(&[(false, 0); 2], &[Unknown, Failed, Done]);
    delete_volume(&target, &"vm".into(), false).await.unwrap();
    assert_eq!(target.list_actions(), ["Delete", "Cancel", "Delete"]);
    let requests = target.requests.borrow();
    let get_key = |index: usize| (requests[index].id, requests[index].expected.version);
    assert_eq!(get_key(0), get_key(1));
    assert_ne!(get_key(0), get_key(2));
}

#[tokio::test]
async fn delete_whose_cancel_times_out_too_is_unknown() {
    let target = ScriptedTarget::new(&[(false, 0)], &[Outcome::Unknown; 2]);
    let error = delete_volume(&target, &"vm".into(), false).await.unwrap_err();
    assert_eq!(error.outcome, Some(Outcome::Unknown));
    assert!(error.message.contains(&format!("--id {VOLUME}")), "{error}");
}

#[tokio::test]
async fn handover_is_repeated_only_while_the_guest_id_is_unchanged() {
    use Outcome::*;
    for (first_reply, second_read, expected) in [
        (Failed, 0, Ok(1)),
        (Failed, 1, Err(Failed)),
        (Superseded, 0, Ok(1)),
        (Superseded, OWN_HANDOVER, Ok(0)),
        (Superseded, 1, Err(Superseded)),
    ] {
        let target = ScriptedTarget::new(&[(true, 0), (true, second_read)], &[first_reply, Done]);
        let result = hand_over_volume(&target, &"vm".into()).await;
        let requests = target.requests.borrow();
        assert_eq!(
            result.map(|export| export.guest.id).map_err(|error| error.outcome.unwrap()),
            expected.map(|index: usize| derive_guest_id(&requests[index])),
        );
    }
}

#[tokio::test]
async fn reused_command_id_derives_another_guest_id() {
    let target = ScriptedTarget::new(&[(true, 0); 2], &[Outcome::Failed, Outcome::Done]);
    hand_over_volume(&target, &"vm".into()).await.unwrap();
    let requests = target.requests.borrow();
    let reused = CommandRequest { id: requests[0].id, ..requests[1].clone() };
    assert_ne!(derive_guest_id(&requests[0]), derive_guest_id(&reused));
}

#[tokio::test]
async fn migration_returns_the_name_of_the_attempt_that_took_effect() {
    use Outcome::*;
    let target = ScriptedTarget::new(&[(true, 0); 3], &[Failed, Superseded, Done]);
    let source = "vm:0000000000000007@guest".parse().unwrap();
    let destination = declare_migration(&target, &source, async |_| Ok(())).await.unwrap();
    assert_eq!(destination.guest.to_string(), "guest+3");
}

fn build_snapshot(id: u64) -> SnapshotReport {
    SnapshotReport {
        volume: "vm".into(),
        volume_id: VOLUME,
        name: format!("s{id}"),
        id: SnapshotId(id),
        unix_time: 0,
        size_bytes: 4096,
        written_bytes: None,
        is_incomplete: false,
    }
}

fn build_snapshot_target(replies: &[Outcome], edit: fn(&mut VolumeVersion)) -> ScriptedTarget {
    ScriptedTarget {
        snapshots: vec![build_snapshot(1)],
        edit_later_version: Some(edit),
        ..ScriptedTarget::new(&[(false, 0); 2], replies)
    }
}

#[tokio::test]
async fn revert_is_not_repeated_after_a_newer_write_or_snapshot() {
    let try_revert = async |edit| {
        let target = build_snapshot_target(&[Outcome::Failed, Outcome::Done], edit);
        let options = RevertRequest { delete_newer: true, force: false };
        let snapshot = build_snapshot(1).to_selector();
        let result = revert_to_snapshot(&target, &"vm".into(), &snapshot, options).await;
        (result.is_ok(), target.list_actions().len())
    };
    assert_eq!(try_revert(|_| {}).await, (true, 2));
    assert_eq!(try_revert(|version| version.commit_index += 1).await, (false, 1));
    assert_eq!(try_revert(|version| version.snapshots.push(build_snapshot(2))).await, (false, 1));
}

#[tokio::test]
async fn snapshot_deletion_reports_its_outcome_if_the_next_read_fails() {
    for outcome in [Outcome::Failed, Outcome::Superseded] {
        let target = build_snapshot_target(&[outcome], |version| version.version = None);
        let result = delete_snapshot(&target, &"vm".into(), &build_snapshot(1).to_selector()).await;
        assert_eq!(result.unwrap_err().outcome, Some(outcome));
    }
}
