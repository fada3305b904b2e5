//! A candidate gains a volume's epoch from a quorum, and recovers the writes that were in flight.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use crate::{
    ConfigVersion, Endpoint, Entry, Epoch, Location, LogIndex, Member, Message, NodeId, Promise,
    ReplicaAddress, ReplicaId, ReplicaReply, ReplicaRequest, RollbackEvidence, VolumeConfig,
    WitnessReport, WitnessedStamp,
    context::{Context, Timer},
    flow::Backoff,
    incident::check_invariant,
    protocol::elapsed::ElapsedTimes,
    timing::{LEASE_INTERVAL, QUERY_LIFETIME, RETRANSMIT_INTERVAL},
};

/// Far longer than an fsync in a reboot storm, because giving up costs a new epoch.
const PREPARE_TIMEOUT: Duration = Duration::from_secs(10);
/// Failovers further apart than this, in seconds, are unrelated.
const FAILOVER_STREAK_SECONDS: u64 = 120;

#[derive(Clone, Debug, Hash)]
enum Phase {
    PreVote {
        granted_at: BTreeMap<ReplicaId, Duration>,
    },
    /// `diverged` has the promises of replicas whose commits are not in the config's history.
    Prepare {
        promises: Promises,
        diverged: Promises,
    },
}

type Promises = BTreeMap<ReplicaId, (Endpoint, Promise)>;

#[derive(Clone, Debug, Hash)]
pub(crate) struct Candidate {
    /// The config with the highest version so far.
    config: Arc<VolumeConfig>,
    /// The config that the candidacy started from, which no replica may have shown yet.
    initial_config: Arc<VolumeConfig>,
    /// Its number is 0 until the pre-vote has succeeded.
    epoch: Epoch,
    highest_number: u64,
    /// The controller whose lease does not count, because it consents or its frontend finds it late.
    handover_from: Option<Epoch>,
    is_failover: bool,
    phase: Phase,
    phase_started_at: Duration,
    backoff: Backoff,
    is_refused: bool,
    /// A pre-vote of a new volume can overtake a member's activation, and is then repeated at once.
    may_repeat_early: bool,
    /// When another node last asked this one for the volume, for a client or a command.
    queried_at: Option<Duration>,
    /// When each replica that answers has last refused a pre-vote.
    refused_at: BTreeMap<ReplicaId, Duration>,
}

/// What a quorum of promises determines. None of it is committed until a quorum has stored it.
pub(crate) struct Takeover {
    /// Stamped with the new epoch, whose entries start after the cut.
    pub config: VolumeConfig,
    pub previous_epoch: Epoch,
    pub commit_index: LogIndex,
    /// The entries from `commit_index + 1` through the cut.
    pub recovered: Vec<Entry>,
    pub elapsed_times: ElapsedTimes,
}

impl Candidate {
    pub fn new(
        context: &Context,
        config: &VolumeConfig,
        handover_from: Option<Epoch>,
        is_failover: bool,
    ) -> Self {
        Self {
            // `config` only says whom to ask. Without its version, any replica's own replaces it.
            config: Arc::new(VolumeConfig { version: ConfigVersion::default(), ..config.clone() }),
            initial_config: Arc::new(config.clone()),
            epoch: Epoch { number: 0, node: context.id, incarnation: context.incarnation },
            highest_number: 0,
            handover_from,
            is_failover,
            phase: Phase::PreVote { granted_at: BTreeMap::new() },
            phase_started_at: context.now,
            backoff: Backoff::default(),
            is_refused: !context.settings.supports_config(config),
            may_repeat_early: config.version == ConfigVersion::default(),
            queried_at: None,
            refused_at: BTreeMap::new(),
        }
    }

    /// Whether a quorum answers, and this host has a voter in its newest config. A query for the
    /// volume would then find nothing new.
    pub fn is_heard_by_quorum(&self, context: &Context) -> bool {
        let Phase::PreVote { granted_at } = &self.phase else { return false };
        let has_answered = |member: Member| {
            let answered_at =
                granted_at.get(&member.replica).max(self.refused_at.get(&member.replica));
            answered_at.is_some_and(|at| context.get_elapsed(*at) < QUERY_LIFETIME)
        };
        self.config.has_quorum(has_answered)
            && self.config.voters.iter().any(|it| it.node == context.id && has_answered(*it))
    }

    /// Whether to keep trying. `is_election_due` says that a local replica still lacks a controller.
    pub fn is_viable(&self, context: &Context, is_election_due: bool) -> bool {
        let elapsed = context.get_elapsed(self.phase_started_at);
        !self.is_refused
            && match self.phase {
                Phase::PreVote { .. } => {
                    // An invited node that finds no quorum this quickly would be a poor controller.
                    let timeout = match context.is_in_restart_storm() {
                        true => PREPARE_TIMEOUT / 2,
                        false => context.settings.failure_timeout,
                    };
                    is_election_due || (self.handover_from.is_some() && elapsed < timeout)
                }
                // A quorum that lacks a write or its data would lack it under a new epoch too, and
                // each new promise fails a `qvol volume recover` that is being confirmed.
                Phase::Prepare { .. } => {
                    elapsed < PREPARE_TIMEOUT
                        || (is_election_due
                            && self.config.has_quorum(|it| self.get_promise(it).is_some()))
                }
            }
    }

    /// Sends the current phase's request, under the same epoch, to the members that still owe a reply.
    pub fn retransmit(&mut self, context: &mut Context) {
        let (request, max_interval) = match self.phase {
            Phase::PreVote { .. } => {
                let is_invited = self.handover_from.is_some_and(|it| it.node != context.id);
                let awaited_at =
                    context.routes.get(self.config.volume).and_then(|it| it.awaited_at);
                let is_idle = self
                    .queried_at
                    .max(awaited_at)
                    .is_none_or(|at| context.get_elapsed(at) > QUERY_LIFETIME)
                    && !is_invited;
                (
                    ReplicaRequest::PreVote { handover_from: self.handover_from, is_idle },
                    LEASE_INTERVAL,
                )
            }
            Phase::Prepare { .. } => (ReplicaRequest::Prepare, RETRANSMIT_INTERVAL),
        };
        if self.is_refused || !context.try_request(&mut self.backoff, max_interval) {
            return;
        }
        // In a long outage, the ticks retransmit for all volumes at once.
        if context.get_elapsed(self.phase_started_at) < LEASE_INTERVAL {
            context
                .deadlines
                .set_deadline(Timer::Candidate(self.config.volume), self.backoff.get_due_time());
        }
        // A stale replica can answer first, with a config that omits the holders of the newer one.
        let is_stale = self.config.version < self.initial_config.version;
        let omitted = (self.initial_config.get_members())
            .filter(|member| is_stale && !self.config.has_member(member.replica));
        let members = self.config.get_members().chain(omitted);
        for member in members.filter(|member| self.get_promise(*member).is_none()) {
            context.send_to_replica(self.config.volume, self.epoch, member, request.clone());
        }
    }

    /// Another node needs the volume for a client or a command.
    pub fn record_query(&mut self, now: Duration) {
        self.queried_at = Some(now);
    }

    /// Call this after answering a [`Message::Locate`], with which a pending replica answers a pre-vote.
    pub fn repeat_first_pre_vote(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.may_repeat_early) && self.epoch.number == 0 {
            self.backoff.reset();
            self.retransmit(context);
        }
    }

    fn get_promise(&self, member: Member) -> Option<&Promise> {
        let Phase::Prepare { promises, .. } = &self.phase else { return None };
        promises.get(&member.replica).map(|(_, promise)| promise)
    }

    /// `witnessed` holds what this node has seen of the disk of `from`.
    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        from: Endpoint,
        address: ReplicaAddress,
        reply: ReplicaReply,
        witnessed: &[WitnessedStamp],
    ) -> Option<Takeover> {
        match (reply, &mut self.phase) {
            (
                ReplicaReply::PreVote { is_granted, promised, config },
                Phase::PreVote { granted_at },
            ) => {
                self.highest_number = self.highest_number.max(promised.number);
                if is_granted {
                    granted_at.insert(address.replica, context.now);
                } else {
                    granted_at.remove(&address.replica);
                    self.refused_at.insert(address.replica, context.now);
                }
                self.adopt_config(config);
                self.is_refused |= !context.settings.supports_config(&self.config);
                self.start_prepare_if_granted(context);
            }
            (ReplicaReply::Promise(promise), Phase::Prepare { promises, .. }) => {
                if witnessed.iter().any(|it| promise.cohort_history.is_contradicted_by(&it.stamp)) {
                    send_evidence(context, from, witnessed.to_vec());
                    return None;
                }
                let config = promise.config.clone();
                promises.insert(address.replica, (from, *promise));
                self.adopt_config(config);
                self.drop_contradicted_promises(context);
                self.resolve_divergence(context);
                if !context.settings.supports_config(&self.config) {
                    self.is_refused = true;
                    return None;
                }
                if let Some(takeover) = self.build_takeover(context) {
                    return Some(takeover);
                }
            }
            (ReplicaReply::PromiseSent { sent_count }, Phase::Prepare { promises, .. })
                if !promises.contains_key(&address.replica) =>
            {
                let request = ReplicaRequest::RepeatPromise { sent_count };
                context.send(from, Message::ToReplica(address, request));
            }
            (ReplicaReply::Refused { .. }, Phase::Prepare { .. }) => self.is_refused = true,
            _ => {}
        }
        self.retransmit(context);
        None
    }

    /// Whether this still asks for pre-votes against another controller than that of `epoch`.
    pub fn is_outdated_by(&self, epoch: Epoch) -> bool {
        matches!(self.phase, Phase::PreVote { .. })
            && self.handover_from.is_some_and(|it| it != epoch)
    }

    /// Lets an election that still asks for pre-votes ignore the lease of the controller of `epoch`.
    pub fn accept_handover(&mut self, epoch: Epoch, is_failover: bool) {
        if matches!(self.phase, Phase::PreVote { .. }) && self.handover_from.is_none() {
            (self.handover_from, self.is_failover) = (Some(epoch), is_failover);
            self.backoff.reset();
        }
    }

    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    fn adopt_config(&mut self, config: Arc<VolumeConfig>) {
        if config.volume == self.config.volume && config.version >= self.config.version {
            // Only a higher version hurries the next request, or replies could feed a loop.
            if config.version > self.config.version
                && config.get_members().any(|member| !self.config.has_member(member.replica))
            {
                self.backoff.reset();
            }
            self.config = config;
        }
    }

    fn start_prepare_if_granted(&mut self, context: &mut Context) {
        let Phase::PreVote { granted_at } = &self.phase else { return };
        // A pre-vote describes the moment, so an old one does not count.
        if self.config.has_quorum(|member| {
            granted_at
                .get(&member.replica)
                .is_some_and(|at| context.get_elapsed(*at) < context.settings.failure_timeout)
        }) {
            self.epoch = context.allocate_epoch(self.highest_number);
            self.phase = Phase::Prepare { promises: Promises::new(), diverged: Promises::new() };
            self.phase_started_at = context.now;
            self.backoff.reset();
        }
    }

    /// Drops each promise that comes from a disk which another member saw in a later state.
    fn drop_contradicted_promises(&mut self, context: &mut Context) {
        let Phase::Prepare { promises, .. } = &mut self.phase else { return };
        let witnessed: Vec<(NodeId, WitnessedStamp)> =
            promises.values().flat_map(|(_, promise)| promise.witnessed.iter().copied()).collect();
        promises.retain(|_, (node, promise)| {
            let evidence: Vec<WitnessedStamp> = witnessed
                .iter()
                .filter(|(subject, at)| {
                    *subject == node.node && promise.cohort_history.is_contradicted_by(&at.stamp)
                })
                .map(|(_, stamp)| *stamp)
                .collect();
            let is_valid = evidence.is_empty();
            if !is_valid {
                send_evidence(context, *node, evidence);
            }
            is_valid
        });
    }

    /// Excludes each promise whose commits are not in the config's history. If those promises are a
    /// quorum of a history of their own, that history continues instead.
    fn resolve_divergence(&mut self, context: &mut Context) {
        let Phase::Prepare { promises, diverged } = &mut self.phase else { return };
        let is_diverged = |promise: &Promise, config: &VolumeConfig| {
            promise.config.is_diverged_from(config, promise.commit_index)
        };
        for (replica, (node, promise)) in
            promises.extract_if(.., |_, (_, promise)| is_diverged(promise, &self.config))
        {
            // Its status then says why the volume may be waiting.
            let config = self.config.clone();
            let location = Location { config, is_committed: false, has_controller: false };
            context.send(node.node, Message::Location(location));
            diverged.insert(replica, (node, promise));
        }
        let configs = diverged.values().map(|(_, promise)| &promise.config);
        let Some(config) = configs.max_by_key(|config| config.version).cloned() else { return };
        diverged.retain(|_, (_, promise)| !is_diverged(promise, &config));
        if config.has_quorum(|member| diverged.contains_key(&member.replica)) {
            *promises = std::mem::take(diverged);
            self.config = config;
        }
    }

    /// Returns the takeover of a quorum whose wait for the other voters has timed out.
    pub fn poll_takeover(&self, context: &mut Context) -> Option<Takeover> {
        (!self.is_refused && self.needs_all_voters()).then(|| self.build_takeover(context))?
    }

    fn needs_all_voters(&self) -> bool {
        let Phase::Prepare { promises, .. } = &self.phase else { return false };
        promises.values().any(|(_, promise)| promise.needs_all_voters)
    }

    fn has_all_voters(&self) -> bool {
        let mut voters = self.config.voters.iter().chain(&self.config.next_voters);
        voters.all(|voter| self.get_promise(*voter).is_some())
    }

    /// Whether a quorum has promised, and lacks a committed write that another voter may supply. One
    /// of its disks was rolled back, though no stamp shows which.
    pub fn lacks_write_of_other_voter(&self) -> bool {
        let Phase::Prepare { promises, .. } = &self.phase else { return false };
        let promises = || promises.values().map(|(_, promise)| promise);
        let commit_index = promises().map(|promise| promise.commit_index).fold(0, u64::max);
        let is_valid = |entry: &Entry| self.config.epoch_history.is_valid(entry.epoch, entry.index);
        self.config.has_quorum(|member| self.get_promise(member).is_some())
            && !self.has_all_voters()
            && RollbackEvidence::lacks_commit(promises(), commit_index, is_valid)
    }

    /// Returns `None` until a quorum has promised.
    fn build_takeover(&self, context: &mut Context) -> Option<Takeover> {
        let Phase::Prepare { promises: promises_by_replica, .. } = &self.phase else { return None };
        let promises = || promises_by_replica.values().map(|(_, promise)| promise);
        let commit_index = promises().map(|promise| promise.commit_index).max()?;
        let is_valid = |entry: &Entry| self.config.epoch_history.is_valid(entry.epoch, entry.index);
        let copies = EntryCopies::new(promises().flat_map(|it| &it.tail).filter(|it| is_valid(it)));
        let has_all_voters = self.has_all_voters();
        // The wait ends before the promises' grace period, after which a rival would start.
        if !has_all_voters
            && self.needs_all_voters()
            && context.get_elapsed(self.phase_started_at) < context.settings.failure_timeout * 3 / 4
        {
            return None;
        }
        let mut valid = copies.list_intact(has_all_voters, self.config.voters.len());
        // An unreadable entry may have been acknowledged, so its holder counts only beside a copy.
        let is_known = |entry: &Entry| {
            !is_valid(entry)
                || entry.index <= commit_index
                || valid.contains_key(&entry.index)
                || (has_all_voters && copies.are_all_unconfirmed(entry.index))
        };
        let is_usable = |member| {
            self.get_promise(member).is_some_and(|promise| promise.tail.iter().all(is_known))
        };
        if !self.config.has_quorum(is_usable) || self.lacks_write_of_other_voter() {
            return None;
        }
        // Commits are in index order, so nothing past the first hole was acknowledged.
        let recovered: Vec<Entry> = (commit_index + 1..)
            .map_while(|index| valid.remove(&index).map(Entry::to_confirmed))
            .collect();
        let cut = commit_index + recovered.len() as u64;

        // A promise is sent after a sync, so the completeness that it reports is durable.
        let is_quorum_complete = |index: &LogIndex| {
            self.config.has_quorum(|member| {
                self.get_promise(member).is_some_and(|promise| promise.complete_index >= *index)
            })
        };
        let complete_index =
            promises().map(|promise| promise.complete_index).filter(is_quorum_complete).max();
        let (epoch, version) = (self.epoch, self.config.version);
        if !check_invariant!(
            context,
            self.config.volume,
            epoch > version.epoch,
            "{epoch:?} would take over from the config {version:?}, which is not older"
        ) {
            return None;
        }
        let mut config = VolumeConfig::clone(&self.config);
        config.rollbacks.record_takeover(promises_by_replica.values(), commit_index, is_valid);
        config.epoch_history.start_epoch(self.epoch, cut);
        config.prune_history(complete_index.unwrap_or(0), |replica| {
            Some(promises_by_replica.get(&replica)?.1.commit_index)
        });

        let previous_epoch = std::mem::replace(&mut config.version.epoch, self.epoch);
        config.version.generation += 1;
        let is_recent = config.events.last().is_some_and(|event| {
            context.unix_time.abs_diff(event.unix_time) < FAILOVER_STREAK_SECONDS
        });
        if !is_recent {
            config.failover_streak = 0;
        }
        let reason = if previous_epoch == Epoch::default() {
            "first controller"
        } else if !self.is_failover {
            "handover"
        } else {
            // The streak delays the return of a displaced controller, and a restart in place displaces none.
            let is_restart = previous_epoch.node == self.epoch.node
                && previous_epoch.incarnation != self.epoch.incarnation;
            config.failover_streak = config.failover_streak.saturating_add((!is_restart).into());
            "failover"
        };
        let host = context.directory.get_host_name(context.id);
        config.record_event(context.unix_time, format!("controller on {host} ({reason})"));
        let leases = promises().filter_map(|promise| promise.elapsed_times.clone());
        let (_, elapsed_times) = leases.min_by_key(|(age, _)| *age).unwrap_or_default();
        Some(Takeover { config, previous_epoch, commit_index, recovered, elapsed_times })
    }
}

/// The copies of each valid entry that the promises hold.
struct EntryCopies<'a>(BTreeMap<LogIndex, Vec<&'a Entry>>);

impl<'a> EntryCopies<'a> {
    fn new(entries: impl Iterator<Item = &'a Entry>) -> Self {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        entries.for_each(|entry| copies.entry(entry.index).or_default().push(entry));
        Self(copies)
    }

    /// An unconfirmed copy is intact beside an equal one, or as the only voter's. So it is if all other
    /// holders' copies are unreadable: it is then the last copy of a write that may be acknowledged.
    fn list_intact(
        &self,
        has_all_voters: bool,
        voter_count: usize,
    ) -> BTreeMap<LogIndex, &'a Entry> {
        let find_intact = |copies: &Vec<&'a Entry>| {
            let readable = || copies.iter().copied().filter(|it| it.operation.is_well_formed());
            readable().rfind(|entry| {
                !entry.operation.is_unconfirmed()
                    || readable().filter(|other| other == entry).count() >= voter_count.min(2)
                    || (has_all_voters && copies.len() > 1 && readable().count() == 1)
            })
        };
        self.0.values().filter_map(find_intact).map(|entry| (entry.index, entry)).collect()
    }

    /// If so, and no voter's copy is intact, a power cut tore the entry before a quorum had it.
    fn are_all_unconfirmed(&self, index: LogIndex) -> bool {
        self.0.get(&index).into_iter().flatten().all(|entry| entry.operation.is_unconfirmed())
    }
}

/// Lets `shard` check `stamps` itself, since it may not reach the host that witnessed them.
pub(super) fn send_evidence(context: &mut Context, shard: Endpoint, stamps: Vec<WitnessedStamp>) {
    context.send(shard, Message::WitnessReport(WitnessReport { stamps, ..Default::default() }));
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BLOCK_SIZE, BlockChecksum, BlockData, Operation};

    /// Returns a copy of entry 1 that is filled with `byte`, or has no data. All have one checksum.
    fn build_unconfirmed(byte: Option<u8>) -> Entry {
        let bytes = byte.map_or_else(Vec::new, |byte| vec![byte; BLOCK_SIZE]).into();
        let checksums = vec![BlockChecksum::compute_legacy(&[]).to_unconfirmed()].into();
        let operation = Operation::Write { first_block: 0, data: BlockData { bytes, checksums } };
        Entry { epoch: Epoch::default(), index: 1, operation }
    }

    #[test]
    fn unconfirmed_copy_is_intact_only_if_a_quorum_may_have_had_it() {
        let [whole, torn, unreadable] = [Some(1), Some(2), None].map(build_unconfirmed);
        let find_intact = |copies: &[&Entry], voter_count| {
            EntryCopies::new(copies.iter().copied())
                .list_intact(true, voter_count)
                .remove(&1)
                .cloned()
        };
        assert_eq!(find_intact(&[&torn], 3), None);
        assert_eq!(find_intact(&[&whole, &torn, &unreadable], 3), None);
        assert_eq!(find_intact(&[&unreadable, &unreadable], 3), None);
        assert_eq!(find_intact(&[&whole, &whole, &torn], 3), Some(whole.clone()));
        assert_eq!(find_intact(&[&whole.to_confirmed(), &torn], 3), Some(whole.to_confirmed()));
        assert_eq!(find_intact(&[&whole, &unreadable], 3), Some(whole.clone()));
        assert_eq!(find_intact(&[&whole], 1), Some(whole.clone()));
    }
}
