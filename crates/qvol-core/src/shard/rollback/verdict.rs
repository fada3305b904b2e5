//! What follows for a disk's replicas from a stamp that it lacks, or from the operator's word.

use std::collections::BTreeMap;

use crate::shard::{
    context::Context,
    disk::{AfterSync, Disk},
    replicas::Replicas,
};
use crate::{CallError, CohortId, DiskHistory, IncidentKind, ReplicaCondition, Stamp, Storage};

/// Returns, for each cohort of which `history` lacks one of `stamps`, the latest such boot.
pub(super) fn find_lost_cohorts(
    history: &DiskHistory,
    stamps: &[Stamp],
) -> BTreeMap<CohortId, u64> {
    let mut lost = BTreeMap::new();
    for stamp in stamps.iter().filter(|stamp| history.lacks_stamp(stamp)) {
        for cohort in history.list_aliases(stamp.cohort).chain([stamp.cohort]) {
            let boot_number = lost.entry(cohort).or_default();
            *boot_number = stamp.boot_number.max(*boot_number);
        }
    }
    lost
}

/// Disqualifies each cohort of which the disk lacks one of `stamps`, which `source` has shown.
/// Repeated evidence changes nothing.
///
/// A replica keeps its vote if its volume has already continued from the rolled-back state. Its
/// removal would restore no write, and the majority that agrees may need it. It stays in its cohort,
/// because another witness may yet show a later rollback.
pub(super) fn disqualify_lost_cohorts(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    stamps: &[Stamp],
    source: &str,
) {
    let lost_cohorts = find_lost_cohorts(&disk.record.history, stamps);
    let mut created = Vec::new();
    for replica in replicas.values_mut().filter(|replica| replica.may_vote_again()) {
        let Some(lost_boot_number) = lost_cohorts.get(&replica.record.cohort) else { continue };
        if *lost_boot_number < replica.record.first_boot_number {
            continue;
        }
        if !replica.doubt.may_be_rolled_back() {
            created.push(replica.id);
        } else if replica.record.continued_boot_number > *lost_boot_number {
            let host = context.get_host_name(context.id);
            let description = format!(
                "the disk of {host} was rolled back, and its replica counted in a majority before {source} showed that"
            );
            context.incidents.record(replica.record.volume, IncidentKind::StateLost, description);
            replica.doubt.request_comparison();
            if let Some(config) = &replica.record.config {
                replica.record.rollback_count = config.rollbacks.get_count().saturating_add(1);
            }
            replica.record.first_boot_number = lost_boot_number + 1;
            replica.save(disk);
            disk.verdict_position = disk.storage.request_sync();
            context.needs_update = true;
        } else {
            let reason = format!("the disk lacks writes that {source} saw");
            replica.set_condition(context, disk, ReplicaCondition::Lost(reason));
            disk.verdict_position = disk.storage.request_sync();
        }
    }
    // No rollback has affected a replica that this process created. It leaves its cohort, whose lost
    // stamp would otherwise disqualify it at the next start.
    for id in created {
        let cohort = disk.get_or_create_cohort(context, replicas);
        let replica = replicas.get_mut(&id).expect("no replica was deleted since the loop above");
        let old_cohort = std::mem::replace(&mut replica.record.cohort, cohort);
        replica.save(disk);
        // A snapshot from before this has the replica in the old cohort, and will lack its next votes.
        disk.run_after_vote(context, old_cohort, AfterSync::Publish);
        disk.verdict_position = disk.storage.request_sync();
        context.needs_update = true;
    }
    // A witness drops a checked stamp once the disk holds a later vote of its cohort. Only a new vote
    // then shows a restore that undoes the verdict.
    for (cohort, boot_number) in lost_cohorts {
        if disk.cohorts.has_later_vote(&disk.record.history, cohort, boot_number) {
            disk.run_after_vote(context, cohort, AfterSync::Publish);
            disk.verdict_position = disk.storage.request_sync();
        }
    }
}

/// Lets the replicas of a copy vote again. That counts as a vote of every cohort that the copy
/// holds, so it disqualifies the original and all other copies.
pub(crate) fn declare_copy_exact(
    context: &Context,
    disk: &mut Disk<impl Storage>,
    replicas: &mut Replicas,
    boot_number: u64,
) -> Result<(), CallError> {
    if boot_number != disk.record.history.get_boot_number() {
        let reason = "the node has restarted since the request was made; check it, and repeat";
        return Err(CallError::Refused(reason.to_owned()));
    }
    let mut has_copies = false;
    for replica in replicas.values_mut() {
        if replica.record.condition == ReplicaCondition::Copied {
            has_copies = true;
            replica.record.condition = ReplicaCondition::Intact;
            // A promise may always rise. This one follows the wall clock, so the volume's next config
            // outranks every config, and any deletion, of a history that a restore has undone.
            replica.record.promised.number = replica.record.promised.number.max(boot_number);
            replica.save(disk);
        }
    }
    if has_copies {
        for cohort in disk.cohorts.list_uncontradicted(&disk.record.history) {
            disk.run_after_vote(context, cohort, AfterSync::Publish);
        }
    }
    Ok(())
}
