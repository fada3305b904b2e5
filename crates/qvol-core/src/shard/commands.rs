//! Recovers or discards one replica, if it is still as the command's caller saw it.

use std::sync::Arc;

use super::{
    acceptor::Replica, context::Context, disk::Disk, majority_probes::Finding,
    records::ReplicaRecord, replicas::Replicas,
};
use crate::{
    BlockContent, BlockRun, CommandOutcome, LogIndex, NameKind, RecoveryHints, ReplicaAction,
    ReplicaCommand, ReplicaCondition, ReplicaVersion, Storage, VolumeConfig, VolumeId,
};

/// The storage turns a damaged table page into this many corrupt blocks of version 1, which can reach
/// past the end of the volume.
const SALVAGED_BLOCK_COUNT: u64 = 256;

/// Returns the replica's config if `command` can still take effect, and otherwise its outcome,
/// which holds after the next sync.
pub(super) fn check_command(
    context: &Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    command: &ReplicaCommand,
) -> Result<Arc<VolumeConfig>, CommandOutcome> {
    let ReplicaCommand { expected, action, is_cancelled } = *command;
    let Some(replica) = replicas.get(&expected.replica) else {
        let is_done = action == ReplicaAction::Discard;
        return Err(if is_done { CommandOutcome::Done } else { CommandOutcome::Superseded });
    };
    let (volume, config) = (replica.record.volume, replica.record.config.clone());
    // Only the process that the caller saw can have obeyed, and nothing need show that the disk was
    // rolled back since. So a later process needs a record that the former left `expected` otherwise.
    let is_same_process = expected.incarnation == context.incarnation;
    let has_passed = replica.record.last_decided.is_some_and(|decided| {
        (decided.volume, decided.incarnation) == (expected.volume, expected.incarnation)
            && (volume != expected.volume || decided.refusal_count >= expected.refusal_count)
    });
    let mismatch_outcome = match is_same_process || has_passed {
        true => CommandOutcome::Failed,
        false => CommandOutcome::Superseded,
    };
    if volume != expected.volume {
        let origin = config.and_then(|config| config.recovered_from);
        return Err(match action {
            ReplicaAction::Recover { new_volume, .. } if new_volume == volume => {
                CommandOutcome::Done
            }
            ReplicaAction::Recover { .. } if origin != Some(expected.volume) => {
                CommandOutcome::Superseded
            }
            _ => mismatch_outcome,
        });
    }
    if replica.get_version(context, disk) != expected {
        return Err(mismatch_outcome);
    }
    config.filter(|_| !is_cancelled).ok_or_else(|| {
        count_refusal(disk, replicas, &expected);
        CommandOutcome::Failed
    })
}

/// Compares again, since the probe took time, and then obeys or refuses `command`.
pub(super) fn finish_command(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    command: &ReplicaCommand,
    finding: Finding,
) -> CommandOutcome {
    if let Err(outcome) = check_command(context, disk, replicas, command) {
        return outcome;
    }
    let id = command.expected.replica;
    let is_diverged = command.expected.is_diverged;
    match (finding, command.action) {
        (_, ReplicaAction::Recover { .. }) if disk.storage.get_progress(id).is_none() => {
            count_refusal(disk, replicas, &command.expected);
            return CommandOutcome::Refused("only the record of its replica is left".to_owned());
        }
        (Finding::NoMajority(_) | Finding::Deleted, ReplicaAction::Discard) => {
            tracing::warn!(replica = %id, "deleting a replica that has no majority");
            replicas.delete_replicas(disk, &[id]);
        }
        (Finding::NoMajority(config), ReplicaAction::Recover { new_volume, hints }) => {
            recover_replica(context, disk, replicas, &command.expected, &config, new_volume, hints);
        }
        // The majority lacks this replica's writes, so nothing else can bring them back.
        (Finding::Majority(config), ReplicaAction::Recover { new_volume, hints })
            if is_diverged =>
        {
            recover_replica(context, disk, replicas, &command.expected, &config, new_volume, hints);
        }
        (finding, _) => {
            count_refusal(disk, replicas, &command.expected);
            let reason = match finding {
                Finding::Deleted => "the volume was deleted",
                _ => "a majority of its replicas answers",
            };
            return CommandOutcome::Refused(reason.to_owned());
        }
    }
    CommandOutcome::Done
}

fn count_refusal(
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    expected: &ReplicaVersion,
) {
    if let Some(replica) = replicas.get_mut(&expected.replica) {
        replica.refusal_count += 1;
        replica.record.last_decided = Some(*expected);
        replica.save(disk);
    }
}

/// `old` is the newest config of the old volume.
fn recover_replica(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    source: &ReplicaVersion,
    old: &VolumeConfig,
    new_volume: VolumeId,
    hints: RecoveryHints,
) {
    let id = source.replica;
    let voters = vec![context.build_member(id)];
    let hinted_size = Some(hints.min_size_bytes).filter(|it| crate::validate_size(*it).is_ok());
    let size_bytes = old.size_bytes.max(hinted_size.unwrap_or(0));
    let name = NameKind::Recovered.format_name(&old.name, new_volume);
    let mut config = VolumeConfig::new(new_volume, name, size_bytes, voters);
    config.recovered_from = Some(old.volume);
    config.limits = old.limits;
    config.tenant = old.tenant;
    config.may_have_imports = old.may_have_imports;
    if let Some(replica) = replicas.get(&id)
        && let Some(own) = &replica.record.config
    {
        let complete_index =
            (!replica.doubt.is_damaged()).then(|| replica.find_recoverable_index(disk, old));
        config.image = own.image.clone();
        // A write follows only a committed revert. So does a config of the volume's history.
        let is_in_history = own.events.last().is_some_and(|event| old.events.contains(event));
        let revert_limit = if is_in_history { LogIndex::MAX } else { source.last_index };
        config.snapshots =
            old.snapshots.plan_recovery(&own.snapshots, complete_index, revert_limit);
    }
    config.min_write_voter_count = if hints.allows_single_copy { 1 } else { 2 };
    config.original_name = Some(old.original_name.as_ref().unwrap_or(&old.name).clone());
    config.record_event(
        context.unix_time,
        format!("recovered from volume {}:{}", old.name, old.volume),
    );
    let cohort = disk.choose_cohort(context, replicas);
    let history = &disk.record.history;
    let mut record = ReplicaRecord::new(new_volume, history, cohort, Some(Arc::new(config)));
    record.recovery_index = source.last_index + VolumeConfig::RECOVERY_INDEX_GAP;
    record.is_damaged_source = disk.storage.has_lasting_defects(id);
    record.last_decided = Some(*source);
    let replica = Replica::new(id, record, context.now);

    disk.writes.release_replica(id);
    disk.storage.clear_damage(id, replica.record.recovery_index);
    // If their metadata is lost, no client could overwrite these, and they would hold up each learner.
    let first_block = old.get_block_count();
    let block_count = first_block.next_multiple_of(SALVAGED_BLOCK_COUNT) - first_block;
    let run = BlockRun { first_block, block_count, version: 1, content: BlockContent::Zero };
    if run.is_well_formed() {
        _ = disk.storage.repair_blocks(id, vec![run]);
    }
    // This record is the whole change. After a crash, the start repeats what follows it.
    replica.save(disk);
    replica.apply_layers(disk);
    replica.complete_recovery(disk);
    replicas.insert(replica);
    context.needs_update = true;
}

impl Replica {
    pub fn get_version(&self, context: &Context, disk: &Disk<impl Storage>) -> ReplicaVersion {
        let tail_index = disk.storage.get_tail(self.id).last().map_or(0, |entry| entry.index);
        ReplicaVersion {
            volume: self.record.volume,
            replica: self.id,
            promised: self.record.promised,
            config_version: self
                .record
                .config
                .as_ref()
                .map(|config| config.version)
                .unwrap_or_default(),
            last_index: disk.get_indexes(self.id).0.max(tail_index),
            is_diverged: self.record.condition == ReplicaCondition::Diverged,
            incarnation: context.incarnation,
            refusal_count: self.refusal_count,
        }
    }

    /// Follows a query, which may have found a defect in a recovery's source.
    pub fn record_source_defects(&mut self, disk: &mut Disk<impl Storage>) {
        if self.record.recovery_index > 0
            && !self.record.is_damaged_source
            && disk.storage.has_lasting_defects(self.id)
        {
            self.record.is_damaged_source = true;
            self.save(disk);
        }
    }

    /// Returns the index through which the blocks and the tail hold every write in the history of `config`.
    fn find_recoverable_index(&self, disk: &Disk<impl Storage>, config: &VolumeConfig) -> LogIndex {
        let is_in_tail = |index: &LogIndex| {
            let epoch = disk.storage.get_tail_epoch(self.id, *index);
            epoch.is_some() && epoch == config.find_epoch(*index)
        };
        let complete_index = disk.get_indexes(self.id).1;
        (complete_index + 1..).take_while(is_in_tail).last().unwrap_or(complete_index)
    }

    /// Applies the whole tail of a recovered replica: any entry in it may have been acknowledged.
    pub fn complete_recovery(&self, disk: &mut Disk<impl Storage>) {
        let index = self.record.recovery_index;
        if disk.get_indexes(self.id).1 < index {
            disk.storage.commit_entries(self.id, index);
            disk.storage.mark_complete(self.id, index);
        }
    }
}
