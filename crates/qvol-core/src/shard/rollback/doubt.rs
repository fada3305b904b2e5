//! What this process knows about whether one replica has lost state. The record holds the verdict.

use std::time::Duration;

use crate::{
    Epoch, Member,
    protocol::elapsed::{ElapsedTimes, MemberAbsence},
    shard::context::Context,
};

#[derive(Clone, Debug, Hash)]
enum Origin {
    /// This process created the replica, so no rollback of the disk has affected it.
    Created,
    /// The replica was on the disk at the start, with this promise.
    Recovered(Epoch),
    /// It has since become complete under a later epoch.
    Continued,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Doubt {
    origin: Origin,
    /// The whole machine may have been reverted before this start, see `Cohorts::reboot_number`.
    pub(super) may_be_reverted: bool,
    is_damaged: bool,
    contradicting_epoch: Option<Epoch>,
    needs_comparison: bool,
    /// When the first prepare arrived that followed the witness reports of all other voters.
    checked_prepare_at: Option<Duration>,
    /// The voters that had not reported since the start, at the last prepare.
    silent_voters: Vec<Member>,
}

impl Doubt {
    pub fn for_created_replica() -> Self {
        Self {
            origin: Origin::Created,
            may_be_reverted: false,
            is_damaged: false,
            contradicting_epoch: None,
            needs_comparison: false,
            checked_prepare_at: None,
            silent_voters: Vec::new(),
        }
    }

    pub fn for_recovered_replica(promised: Epoch) -> Self {
        Self { origin: Origin::Recovered(promised), ..Self::for_created_replica() }
    }

    pub fn may_be_rolled_back(&self) -> bool {
        !matches!(self.origin, Origin::Created)
    }

    pub fn record_prepare(&mut self, now: Duration, silent_voters: Vec<Member>) {
        if silent_voters.is_empty() {
            self.checked_prepare_at.get_or_insert(now);
        }
        self.silent_voters = silent_voters;
    }

    /// Returns [`crate::Promise::elapsed_times`] for a replica that has had no controller since its
    /// start, so that its wait for a voter counts towards `replace_delay`.
    pub fn build_elapsed_times(&self, now: Duration) -> Option<(Duration, ElapsedTimes)> {
        let to_absence =
            |&member| MemberAbsence { member, silence: now, length: now, pause: Duration::ZERO };
        let absences = Vec::from_iter(self.silent_voters.iter().map(to_absence));
        let has_waited = matches!(self.origin, Origin::Recovered(_)) && !absences.is_empty();
        has_waited.then_some((now, ElapsedTimes { absences }))
    }

    /// See [`crate::Promise::needs_all_voters`]. It lapses, so that candidates that wait for a voter
    /// cannot keep displacing each other.
    pub fn needs_all_voters(&self, context: &Context) -> bool {
        let is_recent = |at| context.get_elapsed(at) < context.settings.failure_timeout * 2;
        self.may_be_reverted
            && matches!(self.origin, Origin::Recovered(_))
            && self.checked_prepare_at.is_some_and(is_recent)
    }

    /// The replica is complete under `promised`. Returns whether the volume has thereby continued,
    /// for the first time, from what this process recovered.
    pub fn record_completeness(&mut self, promised: Epoch) -> bool {
        let has_continued = matches!(self.origin, Origin::Recovered(epoch) if epoch < promised);
        if has_continued {
            self.origin = Origin::Continued;
        }
        has_continued
    }

    /// Whether the storage has lost some of the replica's mutations.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    pub fn record_damage(&mut self) {
        self.is_damaged = true;
    }

    /// Whether a newer config's history lacks the replica's commits. That config may yet lose to a
    /// majority.
    pub fn is_contradicted(&self) -> bool {
        self.contradicting_epoch.is_some()
    }

    pub fn is_contradicted_by(&self, epoch: Epoch) -> bool {
        self.contradicting_epoch == Some(epoch)
    }

    pub fn record_contradiction(&mut self, epoch: Epoch) {
        self.contradicting_epoch = self.contradicting_epoch.max(Some(epoch));
    }

    /// The replica's own history goes on: its controller makes progress, or it adopts a config.
    pub fn clear_contradiction(&mut self) {
        self.contradicting_epoch = None;
    }

    /// A config has shown a rollback, so the replica may hold writes that the other voters lack.
    pub fn request_comparison(&mut self) {
        self.needs_comparison = true;
    }

    pub fn needs_comparison(&self) -> bool {
        self.needs_comparison
    }

    pub fn take_comparison_request(&mut self) -> bool {
        std::mem::take(&mut self.needs_comparison)
    }
}
