use super::*;
use crate::{
    CatalogCopy, Epoch, IncidentKind, NodeId, ReplicaId, Settings, VolumeId,
    discovery::directory::Directory,
};

pub const DISCARD: Operation = Operation::Zero { first_block: 0, block_count: 1 };

fn build_member(id: u64) -> Member {
    Member::new(ReplicaId(id), NodeId(id))
}

/// Makes the followers at `follower_indexes` acknowledge the proposed config and every entry.
fn acknowledge_all(
    context: &mut Context,
    replication: &mut Replication,
    follower_indexes: &[usize],
) {
    for index in follower_indexes {
        let version = replication.get_config().version;
        replication.handle_ack(
            context,
            *index,
            version,
            Vec::from_iter(Some(1..u64::MAX)),
            Credit::default(),
        );
    }
}

/// Returns a serving group of the voters 0 to 2.
pub fn start_replication() -> (Context, Replication) {
    let directory = Directory::new(CatalogCopy::default());
    let mut context = Context::new(NodeId(9), Settings::default(), 1, directory);
    let voters = (0..3).map(build_member).collect();
    let mut config = VolumeConfig::new(VolumeId(1), "disk".to_owned(), 1 << 20, voters);
    config.version.epoch = Epoch { number: 1, ..Epoch::default() };
    config.epoch_history.start_epoch(config.version.epoch, 0);
    let mut replication = Replication::new(&mut context, config, 0, Vec::new());
    acknowledge_all(&mut context, &mut replication, &[0, 1, 2]);
    assert!(replication.commit_config(&mut context).is_some());
    (context, replication)
}

pub fn assert_violation(context: &Context, expected: &str) {
    let [incident] = &context.incidents.list_all()[..] else { panic!("expected one incident") };
    assert_eq!(incident.kind, IncidentKind::InvariantViolated);
    assert!(incident.description.contains(expected), "{incident:?}");
}

#[test]
fn a_proposal_before_the_last_is_committed_stops_the_volume() {
    let (mut context, mut replication) = start_replication();
    replication.propose_config(&mut context, None, |config| config.size_bytes = 2 << 20);
    assert_eq!(context.incidents.list_all(), []);
    replication.propose_config(&mut context, None, |config| config.size_bytes = 3 << 20);
    assert_violation(&context, "was proposed before");
    assert_eq!(replication.get_config().size_bytes, 2 << 20);
}

#[test]
fn a_proposal_of_an_invalid_step_stops_the_volume() {
    let changes: [fn(&mut VolumeConfig); 4] = [
        |config| config.voters[0] = build_member(3),
        |config| config.size_bytes /= 2,
        |config| config.epoch_history.start_epoch(Epoch { number: 2, ..Epoch::default() }, 5),
        |config| config.version.generation -= 1,
    ];
    for change in changes {
        let (mut context, mut replication) = start_replication();
        let expected = replication.get_config().clone();
        replication.propose_config(&mut context, None, change);
        assert_violation(&context, "skips the joint step");
        assert_eq!(*replication.get_config(), expected);
    }
}

#[test]
fn a_joint_step_commits_entries_only_on_a_majority_of_both_voter_lists() {
    let (mut context, mut replication) = start_replication();
    replication.propose_config(&mut context, None, |config| {
        config.next_voters = (1..4).map(build_member).collect();
    });
    replication.append_operation(&mut context, 7, DISCARD, Admission::default());
    acknowledge_all(&mut context, &mut replication, &[0, 1]);
    assert!(!replication.commit_entries(&mut context, |_| {}));
    acknowledge_all(&mut context, &mut replication, &[3]);
    assert!(replication.commit_entries(&mut context, |number| assert_eq!(number, 7)));
}

#[test]
fn a_verified_quorum_vouches_for_no_other_set_or_config() {
    let (mut context, mut replication) = start_replication();
    let select_below = |id| replication.group.select_followers(|it| it.get_member().node.0 < id);
    let (minority, majority) = (select_below(1), select_below(2));
    assert!(replication.group.verify_quorum(majority));
    assert!(!replication.group.verify_quorum(minority));
    assert!(replication.group.verify_quorum(majority));
    replication.propose_config(&mut context, None, |config| {
        config.next_voters = (1..4).map(build_member).collect();
    });
    assert!(!replication.group.verify_quorum(majority));
}
