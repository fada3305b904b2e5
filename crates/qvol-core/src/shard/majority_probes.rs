//! Before a replica obeys a [`ReplicaCommand`], its own host looks for a majority of the volume. The
//! caller's survey may be old, or have missed hosts that this one reaches.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::{absence_checks::is_removed, context::Context};
use crate::{
    Copies, Endpoint, HostCall, Location, Message, NodeId, ReplicaAction, ReplicaCommand,
    ReplicaStatus, VolumeConfig, flow::Backoff, timing::LEASE_INTERVAL,
};

/// Covers the dial of a host that has just returned. A member that is later than this costs a needless
/// recovery, and no data.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// After a longer gap between two polls, the thread was paused and the answers are out of date.
const MAX_POLL_GAP: Duration = Duration::from_secs(1);
const MAX_PROBE_COUNT: usize = 1024;

/// The gateway that sent a command, and its token.
pub(super) type Caller = (Endpoint, u64);

#[derive(Clone, Debug, Hash)]
pub(super) enum Finding {
    /// With the newest config that a host has.
    NoMajority(Arc<VolumeConfig>),
    Majority(Arc<VolumeConfig>),
    Deleted,
}

#[derive(Clone, Debug, Hash)]
struct Probe {
    command: ReplicaCommand,
    config: Arc<VolumeConfig>,
    /// The token of the question to each member's host.
    tokens: BTreeMap<NodeId, u64>,
    answers: BTreeMap<NodeId, Copies>,
    started_at: Duration,
    backoff: Backoff,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct MajorityProbes {
    by_caller: BTreeMap<Caller, Probe>,
    polled_at: Duration,
}

impl MajorityProbes {
    /// Does nothing if the probe runs already, or too many do. The caller repeats its command.
    pub fn start_probe(
        &mut self,
        context: &Context,
        caller: Caller,
        command: ReplicaCommand,
        config: Arc<VolumeConfig>,
    ) {
        if self.by_caller.len() < MAX_PROBE_COUNT {
            self.by_caller.entry(caller).or_insert_with(|| Probe::new(context, command, config));
        }
    }

    pub fn handle_answer(&mut self, token: u64, copies: &Copies) {
        for probe in self.by_caller.values_mut() {
            let Some((node, _)) = probe.tokens.iter().find(|(_, other)| **other == token) else {
                continue;
            };
            probe.answers.insert(*node, copies.clone());
            if let Some(config) = copies.get_newest_config()
                && config.version > probe.config.version
            {
                probe.config = config.clone();
            }
        }
    }

    /// Returns the probes that have ended. `uptime` includes the pauses of the thread.
    pub fn poll_probes(
        &mut self,
        context: &mut Context,
        uptime: Duration,
    ) -> Vec<(Caller, ReplicaCommand, Finding)> {
        let gap = uptime - std::mem::replace(&mut self.polled_at, uptime);
        let mut findings = Vec::new();
        self.by_caller.retain(|caller, probe| {
            if gap > MAX_POLL_GAP {
                *probe = Probe::new(context, probe.command, probe.config.clone());
            }
            let Some(finding) = probe.advance(context) else { return true };
            findings.push((*caller, probe.command, finding));
            false
        });
        findings
    }
}

impl Probe {
    fn new(context: &Context, command: ReplicaCommand, config: Arc<VolumeConfig>) -> Self {
        Self {
            command,
            config,
            tokens: BTreeMap::new(),
            answers: BTreeMap::new(),
            started_at: context.now,
            backoff: Backoff::default(),
        }
    }

    fn advance(&mut self, context: &mut Context) -> Option<Finding> {
        let locations = || self.answers.values().filter_map(|copies| copies.location.as_ref());
        let copies = self.answers.values().flat_map(|copies| &copies.replicas);
        let is_deletion = |location: &Location| location.is_committed && location.config.is_deleted;
        // A silent voter does not confirm the deletion of a restored replica, which would stay for good.
        let may_be_restored = (copies.clone()).any(|it| {
            it.replica == self.command.expected.replica && it.condition.may_be_restored()
        });
        // A restore has then undone any deletion, and the other changes of its history.
        let undeleted_config = ReplicaStatus::find_undeleted_config(copies.clone(), |voter| {
            is_removed(context, &voter)
                || (self.answers.get(&voter.node)).map_or(may_be_restored, |copies| {
                    !copies.location.as_ref().is_some_and(is_deletion)
                })
        });
        let config = undeleted_config.filter(|_| self.config.is_deleted).unwrap_or(&self.config);
        let is_deleted = undeleted_config.is_none() && locations().any(is_deletion);
        if ReplicaStatus::has_majority(copies.clone())
            || locations().any(|location| location.has_controller)
        {
            return Some(Finding::Majority(config.clone()));
        }
        let configs = ReplicaStatus::find_takeover_config(copies).into_iter().chain([&self.config]);
        let members = configs.flat_map(|config| config.get_members()).map(|member| member.node);
        // The replica's own voters may be no members of a deletion that a restore has undone.
        let members = members.chain(self.tokens.keys().copied().filter(|_| self.config.is_deleted));
        let members = members.chain(match self.command.action {
            ReplicaAction::Recover { hints, .. } => hints.config_host,
            ReplicaAction::Discard => None,
        });
        let silent_nodes =
            BTreeSet::from_iter(members.filter(|node| !self.answers.contains_key(node)));
        if silent_nodes.iter().any(|node| !self.tokens.contains_key(node)) {
            self.started_at = context.now;
            self.backoff.reset();
        }
        if silent_nodes.is_empty() || context.get_elapsed(self.started_at) > PROBE_TIMEOUT {
            return Some(if is_deleted {
                Finding::Deleted
            } else {
                Finding::NoMajority(config.clone())
            });
        }
        if self.backoff.try_attempt(context.now, LEASE_INTERVAL) {
            for node in silent_nodes {
                let token = *self.tokens.entry(node).or_insert_with(|| context.allocate_token());
                let call = HostCall::ListCopies(self.config.volume);
                context.send(node, Message::CallHost { token, call });
            }
        }
        None
    }
}
