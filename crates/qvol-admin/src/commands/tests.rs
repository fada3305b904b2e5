//! The caller's loop against scripted replies.

use std::{cell::RefCell, collections::VecDeque};

use super::*;

const VOLUME: VolumeId = VolumeId(7);

/// Each read finds a later version. A reply of [`Outcome::Unknown`] is a timeout.
#[derive(Default)]
struct ScriptedTarget {
    /// `has_writer` and `writer_generation` of each read.
    reads: RefCell<VecDeque<(bool, u64)>>,
    replies: RefCell<VecDeque<Outcome>>,
    requests: RefCell<Vec<CommandRequest>>,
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
        let (has_writer, writer_generation) = self.reads.borrow_mut().pop_front().unwrap();
        Ok(VolumeVersion {
            id: VOLUME,
            version: Some(ConfigVersion { generation, ..ConfigVersion::default() }),
            nodes: Vec::new(),
            has_writer,
            writer_generation,
            is_attached: false,
            tail: None,
            commit_index: 0,
        })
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
async fn handover_is_repeated_only_while_the_writer_is_unchanged() {
    for (second_generation, expected) in [(0, None), (1, Some(Outcome::Failed))] {
        let reads = [(true, 0), (true, second_generation)];
        let target = ScriptedTarget::new(&reads, &[Outcome::Failed, Outcome::Done]);
        let action = RequestedAction::Handover(HandoverRequest { to: None, client: None });
        let result = change_volume(&target, &"vm".into(), action).await;
        assert_eq!(result.err().and_then(|error| error.outcome), expected);
    }
}
