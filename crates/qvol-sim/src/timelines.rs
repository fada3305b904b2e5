//! The model of each snapshot's content. A snapshot, and the volume after each revert, is a register
//! history of its own, which starts with the writes that preceded the snapshot's creation.

use std::ops::Range;

use qvol_core::SnapshotId;

use crate::{
    Request, VolumeIndex, World, commands::CommandKind, fencing::BoundedWrite, history::Tick,
};

/// The time between two reverts of a volume.
struct Period {
    ticks: Range<Tick>,
    /// The target of the revert that starts it.
    base: Option<SnapshotId>,
}

/// Keeps the writes that may precede `ticks`' end. Only those that ended before its start are certain.
fn truncate_writes(writes: &mut Vec<BoundedWrite<'_>>, ticks: Range<Tick>) {
    writes.retain(|write| write.request.ticks.start < ticks.end);
    for write in writes {
        write.is_certain &= write.request.ticks.end < ticks.start;
        write.deadline = write.deadline.min(ticks.end);
    }
}

impl World {
    /// Panics unless the volume between any two reverts, and each of its snapshots, is linearizable.
    pub(crate) fn check_timelines(&self, volume: VolumeIndex) {
        let id = self.get_volume(volume).id;
        let requests = || self.history.requests.iter().filter(|request| request.volume == id);
        let check_reads = |name: String, writes: Vec<BoundedWrite>, reads: Vec<&Request>| {
            if let Err(reason) = crate::linearizability::check_requests(reads, &writes) {
                panic!("{name} is not linearizable: {reason}");
            }
        };
        for period in self.list_periods(volume) {
            let is_within = |it: &&Request| {
                period.ticks.contains(&it.ticks.start) && period.ticks.contains(&it.ticks.end)
            };
            let reads = requests().filter(|it| it.snapshot.is_none()).filter(is_within);
            let writes = self.list_period_writes(volume, &period);
            check_reads(format!("volume{volume}"), writes, reads.collect());
        }
        let snapshots = requests().filter_map(|request| request.snapshot);
        for snapshot in std::collections::BTreeSet::from_iter(snapshots) {
            let reads = requests().filter(|request| request.snapshot == Some(snapshot));
            let writes = self.list_snapshot_writes(volume, snapshot);
            check_reads(format!("snapshot {snapshot} of volume{volume}"), writes, reads.collect());
        }
    }

    fn list_periods(&self, volume: VolumeIndex) -> Vec<Period> {
        let commands = self.history.commands.list_effective(self.get_volume(volume).id);
        let mut reverts = Vec::from_iter(commands.filter_map(|command| {
            let CommandKind::Revert(target) = command.kind else { return None };
            Some((self.ledger.find_commit_tick(command.id)?, Some(target)))
        }));
        reverts.push((0, None));
        reverts.sort_unstable();
        let ends = reverts.iter().skip(1).map(|(tick, _)| *tick).chain([Tick::MAX]);
        let build_period = |(&(start, base), end)| Period { ticks: start..end, base };
        reverts.iter().zip(ends).map(build_period).collect()
    }

    /// A write that overlaps a revert may take effect on either side of it.
    fn list_period_writes(&self, volume: VolumeIndex, period: &Period) -> Vec<BoundedWrite<'_>> {
        let Period { ticks, base } = period;
        // The target of a revert has those of a clone's image.
        let mut writes =
            if base.is_some() { self.list_own_writes(volume) } else { self.list_writes(volume) };
        writes.retain(|write| write.request.ticks.end > ticks.start);
        if let Some(base) = base {
            writes.iter_mut().for_each(|it| it.is_certain &= it.request.ticks.start > ticks.start);
            writes.extend(self.list_snapshot_writes(volume, *base));
        }
        if ticks.end < Tick::MAX {
            truncate_writes(&mut writes, ticks.end..ticks.end);
        }
        writes
    }

    /// Returns the writes that `snapshot` may hold in `volume`, which may have inherited it.
    pub(crate) fn list_snapshot_writes(
        &self,
        volume: VolumeIndex,
        id: SnapshotId,
    ) -> Vec<BoundedWrite<'_>> {
        let create = self.history.commands.find_creation(id);
        let origin = self.get_volume(volume).origin;
        let is_incomplete = self.list_configs(volume).any(|config| {
            config.snapshots.find_by_id(id).is_some_and(|snapshot| snapshot.is_incomplete)
        });
        if let Some(origin) = origin.filter(|_| create.volume != self.get_volume(volume).id) {
            let mut writes = match is_incomplete {
                true => self.list_writes(origin.volume),
                false => self.list_snapshot_writes(origin.volume, id),
            };
            // As for the volume itself, a source in doubt promises nothing.
            let is_exact = !is_incomplete && !self.ledger.get_doubts().contains_key(&origin.source);
            truncate_writes(&mut writes, if is_exact { origin.tick } else { 0 }..origin.tick);
            return writes;
        }
        let mut periods = self.list_periods(volume).into_iter();
        let period = periods.find(|it| it.ticks.contains(&create.started_at));
        let mut writes = self.list_period_writes(volume, &period.expect("the periods have no gap"));
        let committed_at = self.ledger.find_commit_tick(create.id).unwrap_or(Tick::MAX);
        truncate_writes(&mut writes, create.started_at..committed_at);
        writes
    }
}
