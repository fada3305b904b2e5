//! Visits every reachable state once, and checks the invariants in each.
#![expect(clippy::disallowed_types, reason = "the maps are only looked up, never iterated")]

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
    rc::Rc,
};

use rustc_hash::FxBuildHasher;

use super::actors::{HOST_COUNT, Host, Proposer, Request, create_config};
use crate::{Entry, LogIndex, Member, Message, NodeId, ReplicaReply, ReplicaRequest, VolumeConfig};

type FastMap<K, V> = HashMap<K, V, FxBuildHasher>;

const MAX_PROPOSER_COUNT: usize = 3;

pub fn compute_hash(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Bounds {
    /// The number of writes that each epoch may submit. The first epoch is serving at the start.
    pub write_counts: &'static [u8],
    /// The first epoch moves the third voter to the fourth host.
    pub has_move: bool,
    /// Any epoch may abort the move.
    pub has_abort: bool,
    /// An epoch starts only after the one before has crashed, which makes far fewer states.
    pub is_sequential: bool,
    /// At any time, one of these hosts may lose everything since the initial state.
    pub rollback_hosts: &'static [usize],
    /// Leaves out the rule under test: the rolled-back replica is not in doubt, and goes on voting.
    pub is_rollback_unnoticed: bool,
}

/// How many states there are, and how many show what the test is about.
#[derive(Debug, Default)]
pub struct Coverage {
    pub state_count: usize,
    /// The last epoch serves, and an earlier one has acknowledged a write.
    pub takeover_count: usize,
    /// The last epoch serves with the fourth host as a plain voter.
    pub moved_count: usize,
    /// The last epoch serves, and a write is acknowledged that only one host still holds.
    pub single_copy_count: usize,
    /// The last epoch serves without a voter that lost its state, and a write is acknowledged.
    pub replaced_count: usize,
}

/// Stores each distinct value once, so that a state is a few small numbers.
struct Interner<T> {
    ids: FastMap<u64, u32>,
    values: Vec<Rc<T>>,
}

impl<T: Hash> Interner<T> {
    fn new() -> Self {
        Self { ids: FastMap::default(), values: Vec::new() }
    }

    fn intern(&mut self, value: T) -> u32 {
        *self.ids.entry(compute_hash(&value)).or_insert_with(|| {
            self.values.push(Rc::new(value));
            self.values.len() as u32 - 1
        })
    }

    fn get(&self, id: u32) -> Rc<T> {
        self.values[id as usize].clone()
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    hosts: [u32; HOST_COUNT],
    proposers: [u32; MAX_PROPOSER_COUNT],
    write_counts: [u8; MAX_PROPOSER_COUNT],
}

/// What the invariants need of a host: its applied blocks with their versions, and its tail.
type Holdings = (Vec<(u64, LogIndex)>, Vec<Entry>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Action {
    Write { block: u64 },
    Move { to: Member },
    Abort,
    ForgetRequests,
    Crash,
}

/// Each transition is computed once for the states of the actors that take part in it.
struct Search {
    bounds: Bounds,
    hosts: Interner<Host>,
    proposers: Interner<Proposer>,
    /// By host state, proposer state and request index: the host and the proposer afterwards.
    deliveries: FastMap<(u32, u32, usize), (u32, u32)>,
    /// By proposer state, the index of the leased host and the host states that can take part.
    leases: FastMap<(u32, usize, [u32; HOST_COUNT]), (u32, u32)>,
    actions: FastMap<(u32, Action), u32>,
    holdings: FastMap<u32, Rc<Holdings>>,
    /// The index of each host that may be rolled back, and its state afterwards.
    rollbacks: Vec<(usize, u32)>,
}

impl Search {
    /// Returns the ids of the host after the request, and of the proposer after the reply. A refusal
    /// is never delivered: it would only stop a proposer, and a stopped one does no harm.
    fn deliver(
        &mut self,
        hosts: [u32; HOST_COUNT],
        host_index: usize,
        proposer: u32,
        message: Message,
    ) -> (u32, u32) {
        let mut host = Host::clone(&self.hosts.get(hosts[host_index]));
        let mut proposer = Proposer::clone(&self.proposers.get(proposer));
        let mut output = host.handle_message(proposer.get_node().into(), message);
        while !output.is_empty() {
            match output.remove(0) {
                (NodeId(source), scan @ Message::ToReplica(..)) => {
                    // The source only applies committed entries, as a lease to it could.
                    let mut source = Host::clone(&self.hosts.get(hosts[source as usize]));
                    for (_, reply) in source.handle_message(host.member.into(), scan) {
                        output.extend(host.handle_message(source.member.into(), reply));
                    }
                }
                (
                    _,
                    Message::FromReplica(
                        _,
                        ReplicaReply::Refused { .. } | ReplicaReply::NeedsConfig,
                    ),
                ) => {}
                (_, Message::FromReplica(_, reply)) => proposer.handle_reply(host.member, reply),
                (_, other) => panic!("unexpected message {other:?}"),
            }
        }
        (self.hosts.intern(host), self.proposers.intern(proposer))
    }

    fn run_action(&mut self, mut state: State, index: usize, action: Action) -> State {
        let id = state.proposers[index];
        state.proposers[index] = *self.actions.entry((id, action)).or_insert_with(|| {
            let mut proposer = Proposer::clone(&self.proposers.get(id));
            match action {
                Action::Write { block } => proposer.submit_write(block),
                Action::Move { to } => proposer.start_move(NodeId(2), to),
                Action::Abort => proposer.abort_move(),
                Action::ForgetRequests => proposer.requests.clear(),
                Action::Crash => proposer.crash(),
            }
            self.proposers.intern(proposer)
        });
        state
    }

    fn list_successors(&mut self, state: State) -> Vec<State> {
        let mut successors = Vec::new();
        if !state.hosts.iter().any(|id| self.hosts.get(*id).has_lost_state) {
            for (host_index, host) in &self.rollbacks {
                let mut next = state;
                next.hosts[*host_index] = *host;
                successors.push(next);
            }
        }
        for (index, max_write_count) in self.bounds.write_counts.iter().enumerate() {
            let id = state.proposers[index];
            let proposer = self.proposers.get(id);
            if proposer.has_crashed() {
                continue;
            }
            let mut outcomes = Vec::new();
            for (request_index, (host_index, (address, request))) in
                proposer.requests.iter().enumerate()
            {
                let key = (state.hosts[*host_index], id, request_index);
                let outcome = self.deliveries.get(&key).copied().unwrap_or_else(|| {
                    self.deliver(
                        state.hosts,
                        *host_index,
                        id,
                        Message::ToReplica(*address, request.clone()),
                    )
                });
                self.deliveries.insert(key, outcome);
                outcomes.push((*host_index, outcome));
            }
            for (host_index, lease) in &proposer.leases {
                let involved = std::array::from_fn(|other| {
                    if lease.1.resync.is_some() || other == *host_index {
                        state.hosts[other]
                    } else {
                        0
                    }
                });
                let key = (id, *host_index, involved);
                let outcome = self.leases.get(&key).copied().unwrap_or_else(|| {
                    let request = ReplicaRequest::Lease(lease.1.clone());
                    self.deliver(state.hosts, *host_index, id, Message::ToReplica(lease.0, request))
                });
                self.leases.insert(key, outcome);
                outcomes.push((*host_index, outcome));
            }
            for (host_index, (host, proposer)) in outcomes {
                let mut reply_lost = state;
                reply_lost.hosts[host_index] = host;
                let mut reply_delivered = reply_lost;
                reply_delivered.proposers[index] = proposer;
                successors.extend([reply_lost, reply_delivered]);
            }
            let Some(config) = &proposer.committed_config else { continue };
            if state.write_counts[index] < *max_write_count {
                let block = (index * 2) as u64 + u64::from(state.write_counts[index]);
                let mut next = self.run_action(state, index, Action::Write { block });
                next.write_counts[index] += 1;
                successors.push(next);
            }
            if self.bounds.has_abort && config.is_joint() {
                successors.push(self.run_action(state, index, Action::Abort));
            }
            if self.bounds.is_sequential && index + 1 < self.bounds.write_counts.len() {
                successors.push(self.run_action(state, index, Action::Crash));
                break;
            }
        }
        successors
    }

    fn get_holdings(&mut self, id: u32) -> Rc<Holdings> {
        let host = self.hosts.get(id);
        let inspect = || {
            assert!(
                host.has_expected_condition(),
                "a replica has diverged, or is in doubt without a rollback"
            );
            Rc::new((host.list_applied(MAX_PROPOSER_COUNT as u64 * 2), host.get_tail()))
        };
        self.holdings.entry(id).or_insert_with(inspect).clone()
    }

    fn check_invariants(&mut self, state: State, coverage: &mut Coverage) {
        let holdings = state.hosts.map(|id| self.get_holdings(id));
        let proposers: Vec<_> = state.proposers[..self.bounds.write_counts.len()]
            .iter()
            .map(|id| self.proposers.get(*id))
            .collect();
        let acknowledged: Vec<&Entry> =
            proposers.iter().flat_map(|proposer| &proposer.acknowledged).collect();
        let get_version = |entry: &Entry| (entry.operation.get_blocks().start, entry.index);

        let applied = holdings.iter().flat_map(|holdings| holdings.0.iter().copied());
        let committed: BTreeSet<(u64, LogIndex)> =
            applied.chain(acknowledged.iter().map(|entry| get_version(entry))).collect();
        let indexes: BTreeSet<LogIndex> = committed.iter().map(|(_, index)| *index).collect();
        assert_eq!(
            indexes.len(),
            committed.len(),
            "two writes are committed at one index: {committed:?}"
        );

        let lost_host = state.hosts.iter().position(|id| self.hosts.get(*id).has_lost_state);
        let is_lost = |member: &Member| Some(member.node.0 as usize) == lost_host;
        let mut has_single_copy = false;
        let newest =
            proposers.iter().rev().find_map(|proposer| proposer.committed_config.as_ref()).unwrap();
        for entry in &acknowledged {
            assert!(
                newest.epoch_history.is_valid(entry.epoch, entry.index),
                "{newest:?} cut off the acknowledged {entry:?}"
            );
            let lacks_entry = |member: Member| {
                let (applied, tail) = &*holdings[member.node.0 as usize];
                !applied.contains(&get_version(entry)) && !tail.contains(entry)
            };
            has_single_copy |=
                newest.get_members().filter(|member| !lacks_entry(*member)).count() == 1;
            // That no quorum relies on the lost replica is left to the assertions above.
            assert!(
                !newest.has_quorum(|member| lacks_entry(member) && !is_lost(&member)),
                "a quorum of {newest:?} lacks the acknowledged {entry:?}"
            );
        }

        let is_last = newest.version.epoch.number == proposers.len() as u64;
        coverage.takeover_count += usize::from(
            is_last && acknowledged.iter().any(|entry| entry.epoch < newest.version.epoch),
        );
        coverage.single_copy_count += usize::from(is_last && has_single_copy);
        let is_replaced =
            lost_host.is_some_and(|index| index < 3) && !newest.voters.iter().any(is_lost);
        coverage.replaced_count += usize::from(is_last && is_replaced && !acknowledged.is_empty());
        coverage.moved_count +=
            usize::from(is_last && newest.voters.iter().any(|member| member.node == NodeId(3)));
    }

    /// Returns the state in which the first epoch serves, and every member has adopted its config. A
    /// move is at the point where the learner's first report makes the config joint.
    fn create_initial_state(&mut self) -> State {
        let mut hosts: [Host; HOST_COUNT] = std::array::from_fn(|node| Host::new(node as u64));
        let config: VolumeConfig = create_config(&hosts[..3]);
        hosts[..3].iter_mut().for_each(|host| host.activate(&config));
        let learner = hosts[3].member;
        let mut state =
            State { hosts: hosts.map(|host| self.hosts.intern(host)), ..State::default() };
        for index in 0..self.bounds.write_counts.len() {
            state.proposers[index] =
                self.proposers.intern(Proposer::new(index as u64 + 1, &config));
        }
        // The prepares, then the config.
        for _ in 0..2 {
            self.deliver_all(&mut state);
        }
        if self.bounds.has_move {
            state = self.run_action(state, 0, Action::Move { to: learner });
            self.deliver_all(&mut state);
            for (host_index, (address, lease)) in
                self.proposers.get(state.proposers[0]).leases.clone().into_iter().take(3)
            {
                self.deliver_to_first(
                    &mut state,
                    host_index,
                    (address, ReplicaRequest::Lease(lease)),
                );
            }
        }
        for index in self.bounds.rollback_hosts {
            let host =
                self.hosts.get(state.hosts[*index]).roll_back(!self.bounds.is_rollback_unnoticed);
            self.rollbacks.push((*index, self.hosts.intern(host)));
        }
        self.run_action(state, 0, Action::ForgetRequests)
    }

    fn deliver_all(&mut self, state: &mut State) {
        for (host_index, request) in self.proposers.get(state.proposers[0]).requests.clone() {
            self.deliver_to_first(state, host_index, request);
        }
    }

    fn deliver_to_first(
        &mut self,
        state: &mut State,
        host_index: usize,
        (address, request): Request,
    ) {
        let message = Message::ToReplica(address, request);
        (state.hosts[host_index], state.proposers[0]) =
            self.deliver(state.hosts, host_index, state.proposers[0], message);
    }
}

pub fn explore_states(bounds: Bounds) -> Coverage {
    let mut search = Search {
        bounds,
        hosts: Interner::new(),
        proposers: Interner::new(),
        deliveries: FastMap::default(),
        leases: FastMap::default(),
        actions: FastMap::default(),
        holdings: FastMap::default(),
        rollbacks: Vec::new(),
    };
    let mut unexplored = vec![search.create_initial_state()];
    let mut visited = HashSet::<State, FxBuildHasher>::from_iter([unexplored[0]]);
    let mut coverage = Coverage::default();
    while let Some(state) = unexplored.pop() {
        search.check_invariants(state, &mut coverage);
        coverage.state_count += 1;
        unexplored.extend(
            search
                .list_successors(state)
                .into_iter()
                .filter(|next| *next != state && visited.insert(*next)),
        );
    }
    println!("{bounds:?}: {coverage:?}");
    coverage
}
