//! Creates, deletes and reverts to snapshots, and finishes each deletion and revert with later configs.

use super::replication::{Follower, Replication};
use crate::{Snapshot, SnapshotId, VolumeConfig, context::Context};

/// Adds a snapshot at the commit index to `draft`. Returns false while it is too early to tell.
pub(super) fn add_snapshot(
    context: &Context,
    replication: &Replication,
    id: SnapshotId,
    name: &str,
    draft: &mut VolumeConfig,
) -> Result<bool, String> {
    let (group, log) = (replication.get_group(), replication.get_log());
    for follower in group.get_followers() {
        let host = context.directory.get_host_name(follower.get_member().node);
        match follower.get_report() {
            Some(report) if report.is_importing => {
                return Err(format!(
                    "its replica on {host} is importing the data of an earlier release; retry once \
                     qvol status shows no import"
                ));
            }
            None if follower.is_reachable(context) => return Ok(false),
            None if draft.may_have_imports => {
                return Err(format!(
                    "its replica on {host} does not answer, and may be importing the data of an \
                     earlier release; retry once the volume is healthy"
                ));
            }
            _ => {}
        }
    }
    if group.is_space_short(context) {
        return Err("no majority of its replicas has free disk space, which each write after a \
                    snapshot needs"
            .to_owned());
    }
    let mut config_version = draft.version;
    config_version.generation += 1;
    let snapshot = Snapshot {
        id,
        name: name.to_owned(),
        config_version,
        unix_time: context.unix_time,
        size_bytes: draft.size_bytes,
        cut: log.get_commit_index(),
        is_deleted: false,
        is_incomplete: false,
    };
    draft.snapshots.add_snapshot(snapshot, (group.get_epoch(), log.get_last_index()))?;
    draft.may_have_imports = false;
    Ok(true)
}

/// Proposes the next step of the deletions and reverts that the committed config records.
pub(super) fn finish_commands(context: &mut Context, replication: &mut Replication) {
    let (group, config) = (replication.get_group(), replication.get_config());
    if !config.snapshots.has_pending_work()
        || config.is_deleted
        || !group.is_settled()
        || !replication.is_responding(context)
        // A deletion may free the space for the recovered entries. A revert may cover them.
        || !(replication.is_serving() || config.snapshots.dead_ranges.is_empty())
    {
        return;
    }
    let has_purged = |follower: &Follower| {
        let report = follower.get_report().filter(|_| !follower.is_lost());
        report.is_some_and(|it| it.purged_sequence == config.snapshots.release_sequence)
    };
    if config.snapshots.needs_release() {
        replication.propose_config(context, None, |config| config.snapshots.release_marked());
    } else if config.retained.is_empty() && group.get_followers().iter().all(has_purged) {
        // A retained replica may yet adopt a config, and would take the versions of a forgotten range as live.
        replication.propose_config(context, None, |config| config.snapshots.forget_ranges());
    }
}

#[cfg(test)]
mod tests {
    use super::{super::replication::tests::start_replication, *};
    use crate::{ReplicaReply, ReplicaReport};

    #[test]
    fn a_member_that_imports_or_may_import_refuses_a_snapshot() {
        let (mut context, mut replication) = start_replication();
        let mut try_snapshot = |follower_index, is_importing, may_have_imports| {
            let report = ReplicaReport { is_importing, ..ReplicaReport::default() };
            replication.handle_reply(&mut context, follower_index, ReplicaReply::Report(report));
            let config = VolumeConfig::clone(replication.get_config());
            let mut draft = VolumeConfig { may_have_imports, ..config };
            add_snapshot(&context, &replication, SnapshotId(1), "first", &mut draft)
                .map(|is_added| is_added && !draft.may_have_imports)
        };
        assert_eq!(try_snapshot(0, false, false), Ok(true));
        assert!(try_snapshot(1, false, true).unwrap_err().contains("may be importing"));
        assert!(try_snapshot(2, true, true).unwrap_err().contains("is importing"));
        assert_eq!(try_snapshot(2, false, true), Ok(true));
    }
}
