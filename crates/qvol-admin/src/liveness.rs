//! Whether a host that has not answered a survey is down. Only its peers' lasting silence shows that.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, HashMap},
    time::Duration,
};

use qvol_core::{HostStatus, MemberState, MemberStatus, NodeId, ReplicaCondition, VolumeId};

use crate::{Liveness, ReplicaFault, ReplicaReport, ReplicaRole, ReplicaState, VolumeReport};

/// A shorter silence may be a pause or a restart. As in the alert rule QvolVolumeUnavailable.
pub(crate) const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(10);

/// For each node without an answer, the shortest silence that a witness reports. It is `None` if one
/// still hears the node.
type Silences = HashMap<NodeId, Option<Duration>>;

/// What the hosts that have answered know of the others.
pub(crate) struct Witnesses<'a> {
    answers: &'a BTreeMap<NodeId, HostStatus>,
    /// Takes a pass over all replicas, which a survey without a missing answer does not need.
    silences: OnceCell<Silences>,
}

impl<'a> Witnesses<'a> {
    pub fn new(answers: &'a BTreeMap<NodeId, HostStatus>) -> Self {
        Self { answers, silences: OnceCell::new() }
    }

    pub fn has_witness(&self, node: NodeId) -> bool {
        self.answers.contains_key(&node) || self.get_silences().contains_key(&node)
    }

    pub fn get_liveness(&self, node: NodeId) -> Liveness {
        if self.answers.contains_key(&node) {
            return Liveness::Alive;
        }
        match self.get_silences().get(&node) {
            Some(None) => Liveness::Alive,
            Some(Some(silence)) if *silence >= MIN_OUTAGE_DURATION => Liveness::Down,
            _ => Liveness::Unknown,
        }
    }

    fn get_silences(&self) -> &Silences {
        self.silences.get_or_init(|| {
            // An election's age says less than a controller, because another member's failure starts it.
            let mut silences = self.list_missing_electors();
            silences.extend(self.list_peer_silences());
            silences
        })
    }

    fn add_silence(&self, silences: &mut Silences, node: NodeId, silence: Option<Duration>) {
        if !self.answers.contains_key(&node) {
            let shortest = silences.entry(node).or_insert(silence);
            *shortest = silence.min(*shortest);
        }
    }

    /// Controllers hear their members and frontends, and replicas their controllers.
    fn list_peer_silences(&self) -> Silences {
        let mut silences = Silences::new();
        for host in self.answers.values() {
            for volume in &host.volumes {
                for MemberStatus { member, state, silence, .. } in &volume.members {
                    let is_heard = silence.is_zero() && *state != MemberState::Unreachable;
                    self.add_silence(&mut silences, member.node, (!is_heard).then_some(*silence));
                }
                for node in &volume.frontends {
                    self.add_silence(&mut silences, *node, None);
                }
            }
            let served = host.replicas.iter().filter(|it| it.controller_absence.is_none());
            for config in served.filter_map(|replica| replica.config.as_ref()) {
                self.add_silence(&mut silences, config.version.epoch.node, None);
            }
        }
        silences
    }

    /// Returns the hosts that would complete the majority of a volume without a controller, and how
    /// long it has had none.
    fn list_missing_electors(&self) -> Silences {
        let mut orphans: HashMap<VolumeId, Vec<_>> = HashMap::new();
        for replica in self.answers.values().flat_map(HostStatus::list_running_replicas) {
            if let Some((absence, config)) = replica.controller_absence.zip(replica.config.as_ref())
                && replica.condition == ReplicaCondition::Intact
            {
                orphans.entry(replica.volume).or_default().push((absence, config, replica.replica));
            }
        }
        let mut silences = Silences::new();
        for replicas in orphans.values() {
            let absence = replicas.iter().map(|(absence, ..)| *absence).min();
            let configs = replicas.iter().map(|(_, config, _)| config);
            let Some(config) = configs.max_by_key(|config| config.version) else { continue };
            for member in config.get_members() {
                if config.has_quorum(|voter| {
                    voter == member || replicas.iter().any(|(.., id)| *id == voter.replica)
                }) {
                    self.add_silence(&mut silences, member.node, absence);
                }
            }
        }
        silences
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

    /// Whether a majority of the voters answers without a fault.
    pub(crate) fn has_intact_majority(&self) -> bool {
        let voters = self.replicas.iter().filter(|replica| replica.role == ReplicaRole::Voter);
        let is_intact =
            |it: &&ReplicaReport| it.state != ReplicaState::Unreachable && it.fault.is_none();
        2 * voters.clone().filter(is_intact).count() > voters.count()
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
