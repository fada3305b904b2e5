//! Whether a host that has not answered a survey is down. Only its peers' lasting silence shows that.

use std::{
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use qvol_core::{HostStatus, MemberState, NodeId, ReplicaCondition, VolumeId};

use crate::{Liveness, ReplicaFault, ReplicaReport, ReplicaRole, ReplicaState, VolumeReport};

/// A shorter silence may be a pause or a restart. As in the alert rule QvolVolumeUnavailable.
pub(crate) const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(10);

/// What the hosts that have answered know of the others.
pub(crate) struct Witnesses<'a> {
    answers: &'a BTreeMap<NodeId, HostStatus>,
    /// The shortest that a witness reports. It is `None` if one still hears the node.
    silences: HashMap<NodeId, Option<Duration>>,
}

impl<'a> Witnesses<'a> {
    pub fn new(answers: &'a BTreeMap<NodeId, HostStatus>) -> Self {
        let mut witnesses = Self { answers, silences: HashMap::new() };
        for host in answers.values() {
            for volume in &host.volumes {
                for status in &volume.members {
                    let is_heard =
                        status.silence.is_zero() && status.state != MemberState::Unreachable;
                    witnesses
                        .add_silence(status.member.node, (!is_heard).then_some(status.silence));
                }
                volume.frontends.iter().for_each(|node| witnesses.add_silence(*node, None));
            }
            let served = host.replicas.iter().filter(|it| it.controller_absence.is_none());
            for config in served.filter_map(|replica| replica.config.as_ref()) {
                witnesses.add_silence(config.version.epoch.node, None);
            }
        }
        // An election's age says less than a controller, because another member's failure starts it.
        witnesses.silences.extend(witnesses.list_missing_electors());
        witnesses
    }

    fn add_silence(&mut self, node: NodeId, silence: Option<Duration>) {
        if !self.answers.contains_key(&node) {
            let shortest = self.silences.entry(node).or_insert(silence);
            *shortest = silence.min(*shortest);
        }
    }

    /// Returns the hosts without another witness that would complete the majority of a volume without
    /// a controller, and how long it has had none.
    fn list_missing_electors(&self) -> HashMap<NodeId, Option<Duration>> {
        let mut orphans: HashMap<VolumeId, Vec<_>> = HashMap::new();
        for replica in self.answers.values().flat_map(HostStatus::list_running_replicas) {
            if let Some((absence, config)) = replica.controller_absence.zip(replica.config.as_ref())
                && replica.condition == ReplicaCondition::Intact
            {
                orphans.entry(replica.volume).or_default().push((absence, config, replica.replica));
            }
        }
        let mut electors = Self { answers: self.answers, silences: HashMap::new() };
        for replicas in orphans.values() {
            let absence = replicas.iter().map(|(absence, ..)| *absence).min();
            let configs = replicas.iter().map(|(_, config, _)| config);
            let Some(config) = configs.max_by_key(|config| config.version) else { continue };
            for member in config.get_members().filter(|it| !self.silences.contains_key(&it.node)) {
                if config.has_quorum(|voter| {
                    voter == member || replicas.iter().any(|(.., id)| *id == voter.replica)
                }) {
                    electors.add_silence(member.node, absence);
                }
            }
        }
        electors.silences
    }

    pub fn has_witness(&self, node: NodeId) -> bool {
        self.answers.contains_key(&node) || self.silences.contains_key(&node)
    }

    pub fn get_liveness(&self, node: NodeId) -> Liveness {
        match self.silences.get(&node) {
            _ if self.answers.contains_key(&node) => Liveness::Alive,
            Some(None) => Liveness::Alive,
            Some(Some(silence)) if *silence >= MIN_OUTAGE_DURATION => Liveness::Down,
            _ => Liveness::Unknown,
        }
    }
}

impl ReplicaReport {
    /// Whether the only sign of a failure is that its host has missed this survey.
    pub(crate) fn may_be_late(&self) -> bool {
        self.state == ReplicaState::Unreachable
            && !self.is_disk_unavailable
            && self.fault.is_none()
            && self.silence_seconds.is_none()
            && self.liveness != Liveness::Down
    }
}

impl VolumeReport {
    pub(crate) fn has_lasting_state(&self) -> bool {
        self.state_age_seconds >= Some(MIN_OUTAGE_DURATION.as_secs())
    }

    /// Whether a host has missed this survey although a peer hears it. It may know of a majority.
    pub(crate) fn has_late_host(&self) -> bool {
        self.replicas.iter().any(|it| it.may_be_late() && it.liveness == Liveness::Alive)
    }

    /// For a volume that does not serve: whether a report may advise an irreversible command.
    pub(crate) fn is_outage_confirmed(&self) -> bool {
        let voters = self.replicas.iter().filter(|replica| replica.role == ReplicaRole::Voter);
        let failed = voters.clone().filter(|replica| {
            replica.liveness == Liveness::Down
                || matches!(replica.fault, Some(ReplicaFault::Lost | ReplicaFault::Diverged))
        });
        2 * failed.count() >= voters.count() || (self.has_lasting_state() && !self.has_late_host())
    }
}
