//! Asks other shards whether they have deleted the replicas that a volume no longer has.
//!
//! A replica id is never reused, and an activation creates no replica. So an absent replica never
//! returns, whatever message is still on its way, and nothing need be remembered about it.

use std::{collections::BTreeMap, time::Duration};

use super::{
    context::Context,
    disk::{AfterSync, Disk},
    replicas::Replicas,
};
use crate::{
    DiskMode, Endpoint, Location, Member, Message, ReplicaId, Storage, VolumeId,
    flow::Backoff,
    protocol::message::TombstoneCheck,
    timing::{HOUSEKEEPING_INTERVAL, MAX_ABSENCE_CHECK_INTERVAL},
};

/// Bounds the tombstones of one tick, and the replicas of one message.
const MAX_PAGE_LENGTH: usize = 256;

#[derive(Clone, Debug, Default)]
struct AskedShard {
    /// Restarts when the shard confirms an absence.
    backoff: Backoff,
    /// Whether this pass asks it. `None` until the pass has a question for it.
    is_due: Option<bool>,
}

/// Each pass covers the former replicas of the live volumes, the voters that a missed deletion waits
/// for, and then the unsettled tombstones.
#[derive(Clone, Debug, Default)]
pub(super) struct AbsenceChecks {
    /// The next tombstone of the pass in progress.
    cursor: Option<VolumeId>,
    next_pass_at: Duration,
    shards: BTreeMap<Endpoint, AskedShard>,
}

impl AbsenceChecks {
    pub fn tick(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
    ) {
        let mut awaited: Vec<(VolumeId, &[Member])> = Vec::new();
        if self.cursor.is_none() && context.now >= self.next_pass_at {
            self.cursor = Some(VolumeId::default());
            self.shards.retain(|_, shard| shard.is_due.take().is_some());
            let records = replicas.values().filter(|it| it.is_intact()).map(|it| &it.record);
            awaited.extend(records.map(|record| (record.volume, &record.former_replicas[..])));
            self.send_tombstone_checks(context, replicas);
        }
        let Some(first_volume) = self.cursor else { return };
        let mut tombstones = replicas.tombstones.list_unsettled(first_volume);
        awaited.extend(tombstones.by_ref().take(MAX_PAGE_LENGTH));
        self.cursor = tombstones.next().map(|(volume, _)| volume);
        self.next_pass_at = context.now + HOUSEKEEPING_INTERVAL;

        let (mut questions, mut removed) = (BTreeMap::<Endpoint, Vec<_>>::new(), BTreeMap::new());
        for (volume, members) in awaited {
            for member in members {
                let group = if is_removed(context, member) { &mut removed } else { &mut questions };
                group.entry((*member).into()).or_default().push((volume, member.replica));
            }
        }
        drop(tombstones);
        for (from, absent) in removed {
            self.handle_absences(disk, replicas, from, &absent);
        }
        for (to, replicas) in questions {
            if self.is_due(to, context.now) {
                for page in replicas.chunks(MAX_PAGE_LENGTH) {
                    context.send(to, Message::CheckReplicas(page.to_vec()));
                }
            }
        }
    }

    /// Whether the pass in progress asks `shard`.
    fn is_due(&mut self, shard: Endpoint, now: Duration) -> bool {
        let AskedShard { backoff, is_due } = self.shards.entry(shard).or_default();
        *is_due.get_or_insert_with(|| backoff.try_attempt(now, MAX_ABSENCE_CHECK_INTERVAL))
    }

    fn send_tombstone_checks(&mut self, context: &mut Context, replicas: &Replicas) {
        let mut questions = BTreeMap::<Endpoint, Vec<_>>::new();
        for (voter, check) in replicas.values().flat_map(|it| it.list_tombstone_checks()) {
            questions.entry((*voter).into()).or_default().push(check);
        }
        questions.retain(|to, _| self.is_due(*to, context.now));
        let pass = context.allocate_token();
        for (to, checks) in questions {
            for page in checks.chunks(MAX_PAGE_LENGTH) {
                context.send(to, Message::CheckTombstones { pass, checks: page.to_vec() });
            }
        }
    }

    pub fn handle_absences(
        &mut self,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        from: Endpoint,
        absent: &[(VolumeId, ReplicaId)],
    ) {
        self.shards.entry(from).and_modify(|shard| shard.backoff.reset());
        for &(volume, id) in absent {
            replicas.tombstones.confirm_absence(&mut disk.storage, from, (volume, id));
            replicas.update_volume(volume, |replica| {
                let is_absent = |it: &mut Member| Endpoint::from(*it) == from && it.replica == id;
                if replica.is_intact()
                    && replica.record.former_replicas.extract_if(.., is_absent).count() > 0
                {
                    replica.save(disk);
                    disk.storage.request_sync();
                }
            });
        }
    }

    pub fn handle_tombstones(
        &mut self,
        context: &mut Context,
        disk: &mut Disk<impl Storage>,
        replicas: &mut Replicas,
        from: Endpoint,
        pass: u64,
        checks: &[TombstoneCheck],
    ) {
        // So this shard is asked in whichever pass asks a silent one again.
        self.shards.entry(from).and_modify(|shard| shard.backoff.reset());
        for check in checks {
            let mut deletion = None;
            replicas.update_volume(check.volume, |replica| {
                deletion = replica.record_retired_voter(from, pass, *check).or(deletion.take());
            });
            if let Some(config) = deletion {
                let location = Location { config, is_committed: true, has_controller: false };
                replicas.retire_replicas(context, disk, &location);
            }
        }
    }
}

/// A removed host returns only with empty disks. A removed disk that is added again may keep a leftover.
pub(super) fn is_removed(context: &Context, member: &Member) -> bool {
    // The record of an earlier generation says nothing about the disks of the member's.
    let host = context.hosts.get(&member.node).filter(|it| it.generation >= member.host_generation);
    context.policy.is_banned(member.node, member.host_generation)
        || host.is_some_and(|host| host.get_disk_mode(member.slot) == DiskMode::Removed)
}

pub(super) fn answer_tombstone_checks(
    context: &mut Context,
    replicas: &Replicas,
    from: Endpoint,
    pass: u64,
    mut checks: Vec<TombstoneCheck>,
) {
    // The lowest version needs no tombstone.
    checks.retain(|it| {
        replicas.get(&it.replica).is_none()
            && replicas.tombstones.get_version(it.volume).unwrap_or_default() >= it.min_version
    });
    if !checks.is_empty() {
        context.send(from, Message::TombstonesFound { pass, checks });
    }
}

/// Confirms those of `asked` that this disk lacks. For each other, asks `from` for the config that deletes it.
pub(super) fn answer_check(
    context: &mut Context,
    disk: &mut Disk<impl Storage>,
    replicas: &Replicas,
    from: Endpoint,
    asked: Vec<(VolumeId, ReplicaId)>,
) {
    let (present, absent): (Vec<_>, Vec<_>) = asked
        .into_iter()
        .partition(|(volume, id)| replicas.get(id).is_some_and(|it| it.record.volume == *volume));
    for (volume, _) in present {
        context.send(from.node, Message::Locate(volume));
    }
    if !absent.is_empty() {
        let message = Message::ReplicasAbsent(absent);
        disk.run_after_sync(context, AfterSync::Send { to: from, message });
    }
}
