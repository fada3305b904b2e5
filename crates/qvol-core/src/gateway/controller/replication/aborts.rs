//! Aborts the uncommitted entries that need a full member which cannot store them.
//!
//! A takeover has to recover each entry that may be committed, and so waits for that member's space. Only
//! the entries' own controller knows that they are not. So it takes over itself, with a cut at its commit
//! index, and the frontend repeats the writes. See `journal/bugs/crash-beside-full-member-blocks-live-controller.md`.

use std::{collections::BTreeMap, time::Duration};

use super::Replication;
use crate::{
    LogIndex, Member, ReplicaReport,
    context::Context,
    gateway::{candidate::Takeover, controller::space_checks::is_available},
};

/// How much longer the controller claims progress, so that its takeover precedes any other.
const ABORT_TIMEOUT: Duration = Duration::from_secs(2);

/// What a write's check of space has relied on. A partial block gets its index only later.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Admission {
    /// The commit needed a full member, which was therefore asked.
    pub is_checked: bool,
    /// The full members that have not accepted the write, although a quorum has.
    pub excluded_members: Vec<Member>,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Aborts {
    /// The last entry with data that no full member was asked about. Aborting one that an available
    /// quorum has accepted could repeat forever, because its write would pass the check again.
    unchecked_index: LogIndex,
    /// For each set of full members, the last entry that was admitted without their acceptance.
    excluded_indexes: BTreeMap<Vec<Member>, LogIndex>,
    /// The last entry when a full member last refused one.
    refused_index: LogIndex,
}

impl Replication {
    /// Precedes the append of the entry `index`, which has data.
    pub(super) fn record_admission(&mut self, index: LogIndex, admission: Admission) {
        if !admission.is_checked {
            self.aborts.unchecked_index = index;
        }
        if !admission.excluded_members.is_empty() {
            let commit_index = self.log.get_commit_index();
            self.aborts.excluded_indexes.retain(|_, index| *index > commit_index);
            self.aborts.excluded_indexes.insert(admission.excluded_members, index);
        }
    }

    /// Whether the entry `index`, or a later one, was admitted without a full member's acceptance.
    pub(super) fn has_exclusion_from(&self, index: LogIndex) -> bool {
        self.aborts.excluded_indexes.values().any(|last_index| *last_index >= index)
    }

    /// Lists the excluded members of the uncommitted entries.
    fn list_excluded_members(&self) -> impl Iterator<Item = &Vec<Member>> {
        let indexes = self.aborts.excluded_indexes.iter();
        indexes.filter(|(_, index)| **index > self.log.get_commit_index()).map(|it| it.0)
    }

    pub(super) fn record_refusal(&mut self, report: &ReplicaReport) {
        if report.is_full && report.is_stalled {
            self.aborts.refused_index = self.log.get_last_index();
        }
    }

    fn has_unchecked_entries(&self) -> bool {
        self.log.get_commit_index() < self.aborts.unchecked_index
    }

    /// Whether an entry has lost the quorum that accepted it. Its repeated write needs another one.
    fn needs_excluded_member(&self, context: &Context) -> bool {
        self.list_excluded_members().any(|members| {
            !self
                .group
                .has_quorum(|it| is_available(context, it) && !members.contains(&it.get_member()))
        })
    }

    fn has_abortable_entries(&self) -> bool {
        self.has_unchecked_entries() || self.list_excluded_members().next().is_some()
    }

    fn has_refused_entries(&self) -> bool {
        self.has_abortable_entries() && self.log.get_commit_index() < self.aborts.refused_index
    }

    /// Whether this node should take over again, to abort the uncommitted entries.
    pub fn needs_abort(&self, context: &Context) -> bool {
        self.has_refused_entries()
            && (self.has_unchecked_entries() || self.needs_excluded_member(context))
            && self.group.is_space_short(context)
            && self.group.has_quorum(|follower| follower.is_reachable(context))
    }

    /// Returns how much later than usual a commit may be before the controller has no progress.
    pub(super) fn get_abort_delay(&self, context: &Context) -> Duration {
        let may_abort = self.has_abortable_entries() && self.group.is_space_short(context);
        if may_abort { ABORT_TIMEOUT } else { Duration::ZERO }
    }

    /// Ends the controller for its successor on this node, and removes the refused entries from `takeover`.
    pub fn abort_entries(self, takeover: &mut Takeover) {
        let (commit_index, config) = (self.log.get_commit_index(), &mut takeover.config);
        let cut = takeover.commit_index + takeover.recovered.len() as u64;
        // A controller of an epoch in between may have committed them.
        if self.has_refused_entries()
            && takeover.previous_epoch == self.group.get_epoch()
            && (takeover.commit_index..=cut).contains(&commit_index)
        {
            let entry_count = self.log.get_last_index() - commit_index;
            tracing::info!(volume = config.name, entry_count, "aborting entries that lack space");
            config.epoch_history.start_epoch(config.version.epoch, commit_index);
            (takeover.commit_index, takeover.recovered) = (commit_index, Vec::new());
        }
    }
}
