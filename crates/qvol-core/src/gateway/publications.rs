//! Directs the copying of an image to enough hosts, for as long as a caller waits for that.
//! It keeps nothing durable: the disks' copies are all the state, so any gateway can resume.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use twox_hash::XxHash3_64;

use crate::{
    CallError, CallResult, Endpoint, Event, FetchOrder, HostCall, Image, ImageCall, ImageContent,
    ImageId, ImageReport, ImageSource, ImageStatus, Message, NodeId, PublishProgress,
    PublishRequest, REPLICA_COUNT, Reply, Slot, context::Context, timing::from_millis,
};

const MAX_PUBLICATION_COUNT: usize = 256;
const MAX_WAITER_COUNT: usize = 1 << 15;
/// A caller gets the progress after this long, and calls again.
const PROGRESS_INTERVAL: Duration = from_millis(500);
/// Each host is asked for its copies this often, and an unanswered call is repeated.
const SURVEY_INTERVAL: Duration = Duration::from_secs(2);
const REPEAT_INTERVAL: Duration = from_millis(500);
/// Up to so many copying hosts are asked at each tick, and more of them less often.
const ORDERS_PER_TICK: usize = 32;
/// How long the first survey waits for silent hosts.
const SURVEY_TIMEOUT: Duration = from_millis(400);
/// A host that has left a call unanswered for this long counts as down.
const HOST_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the age of what a new caller is told.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
const FAN_OUT: usize = 2;

#[derive(Clone, Copy, Debug)]
struct PendingCall {
    token: u64,
    /// [`ImageCall::Fetch`], and not [`ImageCall::Find`].
    is_order: bool,
    /// Since when the host has not answered.
    started_at: Duration,
}

#[derive(Clone, Debug, Default)]
struct Host {
    report: Option<ImageReport>,
    call: Option<PendingCall>,
    asked_at: Option<Duration>,
    refusal: Option<String>,
}

impl Host {
    fn is_silent(&self, now: Duration) -> bool {
        self.call.is_some_and(|call| now > call.started_at + HOST_TIMEOUT)
    }

    /// Returns its best copy.
    fn get_copy(&self) -> Option<&(Slot, ImageStatus)> {
        let ImageReport { copies, admitting_slots, .. } = self.report.as_ref()?;
        copies
            .iter()
            .filter(|(slot, _)| admitting_slots.contains(slot))
            .max_by_key(|(_, copy)| (copy.content.is_some(), copy.copied_bytes))
    }
}

#[derive(Clone, Debug)]
struct Waiter {
    token: u64,
    request: PublishRequest,
    deadline: Duration,
}

#[derive(Clone, Debug)]
struct Publication {
    id: ImageId,
    started_at: Duration,
    waited_at: Duration,
    waiters: Vec<Waiter>,
    hosts: BTreeMap<NodeId, Host>,
    /// The hosts that are copying. Each fetches from a holder or from an earlier one.
    targets: Vec<NodeId>,
    /// The snapshot cannot be read.
    failure: Option<CallError>,
}

/// The hosts with a whole copy, in the order of their rank.
struct Holders {
    content: Option<ImageContent>,
    disks: Vec<(NodeId, Slot)>,
    /// Those of `disks` that admit a replica, and their hosts. The others are only sources.
    admitting_disks: Vec<(NodeId, Slot)>,
    nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Publications(BTreeMap<ImageId, Publication>);

impl Publications {
    pub fn start_call(&mut self, context: &mut Context, token: u64, request: PublishRequest) {
        let (id, now) = (request.origin.get_id(), context.now);
        let waiter_count: usize = self.0.values().map(|it| it.waiters.len()).sum();
        if waiter_count >= MAX_WAITER_COUNT
            || (self.0.len() >= MAX_PUBLICATION_COUNT && !self.0.contains_key(&id))
        {
            let result = Err(CallError::Busy("the node is publishing too many images".to_owned()));
            return context.events.push_back(Event::CallCompleted { token, result });
        }
        let publication = self.0.entry(id).or_insert_with(|| Publication {
            id,
            started_at: now,
            waited_at: now,
            waiters: Vec::new(),
            hosts: BTreeMap::new(),
            targets: Vec::new(),
            failure: None,
        });
        publication.waiters.push(Waiter { token, request, deadline: now + PROGRESS_INTERVAL });
        // The others wait for the tick, so that a burst of calls costs one round.
        if publication.waiters.len() == 1 {
            publication.advance(context);
        }
    }

    /// Drops what the hosts have reported of an image that is about to be deleted.
    pub fn forget_holders(&mut self, id: ImageId, now: Duration) {
        if let Some(publication) = self.0.get_mut(&id) {
            (publication.hosts, publication.started_at) = (BTreeMap::new(), now);
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.0.retain(|_, publication| {
            publication.advance(context);
            context.get_elapsed(publication.waited_at) < IDLE_TIMEOUT
        });
    }

    pub fn handle_reply(
        &mut self,
        context: &mut Context,
        from: NodeId,
        token: u64,
        result: CallResult,
    ) {
        let is_awaited = |host: &Host| host.call.is_some_and(|call| call.token == token);
        let mut publications = self.0.values_mut();
        let Some(publication) = publications.find(|it| it.hosts.get(&from).is_some_and(is_awaited))
        else {
            return;
        };
        let host = publication.hosts.entry(from).or_default();
        let is_first = host.report.is_none();
        host.call = None;
        match result {
            Ok(Reply::Images(report)) => host.report = Some(report),
            Err(error @ (CallError::NotFound | CallError::Deleted | CallError::Busy(_))) => {
                publication.failure = Some(error)
            }
            Err(error) => (host.report, host.refusal) = (None, Some(error.to_string())),
            Ok(_) => {}
        }
        if is_first && publication.hosts.values().all(|host| host.call.is_none()) {
            publication.advance(context);
        }
    }
}

impl Publication {
    /// Gateways that publish the same image prefer the same hosts.
    fn compute_rank(&self, node: NodeId) -> u64 {
        XxHash3_64::oneshot([self.id.0, node.0].map(u64::to_le_bytes).as_flattened())
    }

    fn advance(&mut self, context: &mut Context) {
        let Some(request) = self.waiters.first().map(|it| it.request.clone()) else { return };
        self.waited_at = context.now;
        self.update_hosts(context);
        let holders = self.list_holders();
        let is_surveyed = context.get_elapsed(self.started_at) > SURVEY_TIMEOUT
            || (self.hosts.iter()).all(|(node, host)| {
                host.report.is_some() || context.peers.is_down(*node, context.now)
            });
        // A holder makes the snapshot dispensable.
        let is_fatal =
            |error: &CallError| holders.content.is_none() || matches!(error, CallError::Busy(_));
        if let Some(error) = self.failure.take().filter(is_fatal) {
            return self.abort(context, &error);
        }
        if is_surveyed {
            self.answer_waiters(context, &holders);
            self.choose_targets(context, &holders);
        }
        self.send_calls(context, &request, &holders);
    }

    fn update_hosts(&mut self, context: &Context) {
        let catalog = context.directory.get_catalog();
        for node in catalog.hosts.keys() {
            self.hosts.entry(*node).or_default();
        }
        self.hosts.retain(|node, _| catalog.hosts.contains_key(node) && !catalog.is_removed(*node));
        for host in self.hosts.values_mut().filter(|host| host.is_silent(context.now)) {
            host.report = None;
        }
    }

    /// If the copies differ, as after a rollback of the snapshot's quorum, the first in rank decides.
    fn list_holders(&self) -> Holders {
        let reports = self.hosts.iter().filter_map(|(node, it)| Some((*node, it.report.as_ref()?)));
        let mut copies = Vec::from_iter(reports.flat_map(|(node, report)| {
            report.copies.iter().filter_map(move |(slot, copy)| Some((node, *slot, copy.content?)))
        }));
        copies.sort_by_cached_key(|(node, ..)| self.compute_rank(*node));
        let content = copies.first().map(|(.., content)| *content);
        let copies = copies.into_iter().filter(|(.., own)| Some(*own) == content);
        let disks = Vec::from_iter(copies.map(|(node, slot, _)| (node, slot)));
        let mut admitting_disks = disks.clone();
        admitting_disks.retain(|(node, slot)| {
            self.hosts[node].report.as_ref().is_some_and(|it| it.admitting_slots.contains(slot))
        });
        let nodes = admitting_disks.iter().map(|(node, _)| *node).collect();
        Holders { content, disks, admitting_disks, nodes }
    }

    /// Frees the partial copies, and fails every call.
    fn abort(&mut self, context: &mut Context, error: &CallError) {
        for node in std::mem::take(&mut self.targets) {
            let (token, call) = (context.allocate_token(), ImageCall::Cancel(self.id));
            context.send(node, Message::CallHost { token, call: HostCall::Image(call) });
        }
        for Waiter { token, .. } in std::mem::take(&mut self.waiters) {
            context.events.push_back(Event::CallCompleted { token, result: Err(error.clone()) });
        }
        (self.hosts, self.started_at) = (BTreeMap::new(), context.now);
    }

    fn answer_waiters(&mut self, context: &mut Context, holders: &Holders) {
        let refusals = self.hosts.iter().filter(|(node, _)| !holders.nodes.contains(node));
        let refusals = BTreeMap::from_iter(
            refusals.filter_map(|(node, host)| Some((*node, host.refusal.clone()?))),
        );
        let copies = self.targets.iter().filter(|node| !holders.nodes.contains(node));
        let copies = copies.filter_map(|node| self.hosts.get(node)?.get_copy());
        let partial_bytes: u64 = copies.map(|(_, copy)| copy.copied_bytes).sum();
        let copies = self.hosts.values().flat_map(|host| &host.report).flat_map(|it| &it.copies);
        let replica_count =
            copies.map(|(_, copy)| copy.replica_count).fold(0, usize::saturating_add);
        let mut is_refused = false;
        let usable = self.hosts.iter().filter(|(node, host)| {
            let is_down = host.is_silent(context.now)
                || (host.report.is_none() && context.peers.is_down(**node, context.now));
            !is_down && !refusals.contains_key(node)
        });
        let usable_count = usable.count();
        for Waiter { token, mut request, deadline } in std::mem::take(&mut self.waiters) {
            if request.accepts_fewer_hosts {
                request.host_count = request.host_count.min(usable_count);
            }
            let lacking = request.hosts.iter().filter(|node| !holders.nodes.contains(node));
            let missing_count =
                request.host_count.max(1).saturating_sub(holders.nodes.len()).max(lacking.count());
            let result = match self.find_refusal(&request, &refusals).filter(|_| missing_count > 0)
            {
                Some(reason) => Err(CallError::Refused(reason)),
                None if missing_count > 0 && context.now < deadline => {
                    self.waiters.push(Waiter { token, request, deadline });
                    continue;
                }
                None => {
                    let size_bytes = request.origin.size_bytes;
                    let total_count =
                        request.host_count.max(request.hosts.len()).max(missing_count);
                    let whole_bytes =
                        size_bytes.saturating_mul((total_count - missing_count) as u64);
                    let content = holders.content.filter(|_| missing_count == 0);
                    Ok(Reply::Publication(PublishProgress {
                        image: content.map(|content| Image { origin: request.origin, content }),
                        holders: holders.admitting_disks.clone(),
                        replica_count,
                        copied_bytes: size_bytes.min(
                            whole_bytes.saturating_add(partial_bytes) / total_count.max(1) as u64,
                        ),
                    }))
                }
            };
            is_refused |= result.is_err();
            context.events.push_back(Event::CallCompleted { token, result });
        }
        if is_refused && self.waiters.is_empty() {
            self.abort(context, &CallError::Timeout);
        }
    }

    /// Returns why `request` cannot be satisfied. A silent host may still come back.
    fn find_refusal(
        &self,
        request: &PublishRequest,
        refusals: &BTreeMap<NodeId, String>,
    ) -> Option<String> {
        if let Some(unknown) = request.hosts.iter().find(|node| !self.hosts.contains_key(node)) {
            return Some(format!("no host has the id {unknown}"));
        }
        let possible_count = self.hosts.len() - refusals.len();
        let shortage = (possible_count < request.host_count.max(1)).then(|| {
            let example = refusals.values().next().map_or(String::new(), |it| format!(": {it}"));
            format!(
                "{} hosts must hold the image, and only {possible_count} can{example}",
                request.host_count
            )
        });
        request.hosts.iter().find_map(|node| refusals.get(node).cloned()).or(shortage)
    }

    /// Keeps the targets that answer, and adds as many as the waiters need.
    fn choose_targets(&mut self, context: &Context, holders: &Holders) {
        let Self { hosts, waiters, .. } = &*self;
        let is_candidate = |node: &NodeId| {
            !holders.nodes.contains(node)
                && hosts.get(node).is_some_and(|it| it.report.is_some() && it.refusal.is_none())
        };
        let mut targets = Vec::from_iter(self.targets.iter().copied().filter(is_candidate));
        let mut chosen = BTreeSet::from_iter(targets.iter().copied());
        let (kept_count, required) =
            (targets.len(), waiters.iter().flat_map(|it| &it.request.hosts));
        targets.extend(required.filter(|node| is_candidate(node) && chosen.insert(**node)));
        let host_count = waiters.iter().map(|it| it.request.host_count.max(1)).max().unwrap_or(0);
        let get_copied_bytes = |node: &NodeId| hosts[node].get_copy().map(|it| it.1.copied_bytes);
        let catalog = context.directory.get_catalog();
        let get_rack = |node: &NodeId| catalog.hosts[node].rack.as_str();
        let mut rack_counts = BTreeMap::<&str, usize>::new();
        for node in holders.nodes.iter().chain(&targets) {
            *rack_counts.entry(get_rack(node)).or_default() += 1;
        }
        let required_bytes = holders.content.map_or(1, |content| content.data_bytes);
        while holders.nodes.len() + targets.len() < host_count {
            let candidates =
                hosts.keys().filter(|node| is_candidate(node) && !chosen.contains(node));
            let best = candidates.min_by_key(|node| {
                let (rack, report) = (get_rack(node), hosts[node].report.as_ref());
                let has_room = get_copied_bytes(node).is_some()
                    || report.is_some_and(|it| it.available_bytes >= required_bytes);
                let neighbor_count = rack_counts.get(rack).filter(|_| !rack.is_empty()).copied();
                (
                    !has_room,
                    neighbor_count,
                    get_copied_bytes(node).is_none(),
                    self.compute_rank(**node),
                )
            });
            let Some(best) = best else { break };
            *rack_counts.entry(get_rack(best)).or_default() += 1;
            chosen.insert(*best);
            targets.push(*best);
        }
        if targets.len() > kept_count || kept_count < self.targets.len() {
            // No host waits for one that is behind it.
            targets.sort_by_cached_key(|node| {
                (std::cmp::Reverse(get_copied_bytes(node)), self.compute_rank(*node))
            });
        }
        self.targets = targets;
    }

    fn send_calls(&mut self, context: &mut Context, request: &PublishRequest, holders: &Holders) {
        let get_endpoint = |node: &NodeId| {
            self.hosts[node].get_copy().map(|(slot, _)| Endpoint::shard(*node, *slot))
        };
        self.targets.retain(|node| self.hosts.contains_key(node));
        let roots = holders.disks.iter().map(|(node, slot)| Some(Endpoint::shard(*node, *slot)));
        let endpoints = Vec::from_iter(roots.chain(self.targets.iter().map(get_endpoint)));
        let parents = plan_parents(holders.disks.len(), endpoints.len());
        let indexes = BTreeMap::from_iter(self.targets.iter().zip(holders.disks.len()..));
        let order_interval = (crate::timing::SLOW_TICK
            * (self.targets.len() / ORDERS_PER_TICK) as u32)
            .min(REPEAT_INTERVAL);
        for (node, host) in &mut self.hosts {
            let index = indexes.get(node).filter(|_| !self.waiters.is_empty());
            let is_order = index.is_some();
            let repeated = host.call.filter(|call| call.is_order == is_order);
            let interval = match repeated {
                Some(_) => REPEAT_INTERVAL,
                _ if is_order => order_interval,
                _ => SURVEY_INTERVAL,
            };
            if host.asked_at.is_some_and(|at| context.get_elapsed(at) < interval) {
                continue;
            }
            let call = index.map_or(ImageCall::Find(self.id), |index| {
                ImageCall::Fetch(Box::new(FetchOrder {
                    origin: request.origin.clone(),
                    content: holders.content,
                    volume_nodes: request.volume_nodes.clone(),
                    sources: list_sources(&endpoints, &parents, holders.disks.len(), *index),
                }))
            });
            let token = repeated.map_or_else(|| context.allocate_token(), |call| call.token);
            let started_at = host.call.map_or(context.now, |call| call.started_at);
            host.call = Some(PendingCall { token, is_order, started_at });
            host.asked_at = Some(context.now);
            context.send(*node, Message::CallHost { token, call: HostCall::Image(call) });
        }
    }
}

/// Returns the source of each of `count` disks, of which the first `holder_count` need none.
/// The first copies form a chain, which takes the time of one. Later ones form a binary tree.
fn plan_parents(holder_count: usize, count: usize) -> Vec<Option<usize>> {
    let (mut child_counts, mut first_free) = (vec![0; count], 0);
    let choose_parent = |index: usize| {
        let parent = match index.checked_sub(holder_count)? {
            target_index if target_index < holder_count => target_index,
            _ if index < REPLICA_COUNT => index.checked_sub(1)?,
            _ => {
                first_free += child_counts[first_free..].iter().position(|it| *it < FAN_OUT)?;
                first_free
            }
        };
        child_counts[parent] += 1;
        Some(parent)
    };
    (0..count).map(choose_parent).collect()
}

/// Returns the parent, the grandparent and some holders. A parent that has not yet said which of its
/// disks copies leaves its child without a source until the next order.
fn list_sources(
    endpoints: &[Option<Endpoint>],
    parents: &[Option<usize>],
    holder_count: usize,
    index: usize,
) -> Vec<ImageSource> {
    let Some(parent) = parents[index] else { return vec![ImageSource::Snapshot] };
    if endpoints[parent].is_none() {
        return Vec::new();
    }
    let holders = (0..holder_count.min(REPLICA_COUNT)).map(|it| (index + it) % holder_count);
    let holders = holders.filter(|it| *it != parent && Some(*it) != parents[parent]);
    let fallbacks = parents[parent].into_iter().chain(holders);
    let disks = [parent].into_iter().chain(fallbacks).filter_map(|it| endpoints[it]);
    // The snapshot may have a block that is corrupt on every holder.
    let snapshot = (index == holder_count).then_some(ImageSource::Snapshot);
    disks.map(ImageSource::Shard).chain(snapshot).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_copies_form_a_chain_and_no_disk_has_more_than_two_children() {
        assert_eq!(plan_parents(0, 3), [None, Some(0), Some(1)]);
        for holder_count in 0..8 {
            let parents = plan_parents(holder_count, 600);
            for index in holder_count.max(1)..600 {
                let ancestors = std::iter::successors(parents[index], |it| parents[*it]);
                assert!((1..=10).contains(&ancestors.take(600).count()));
                assert!(parents.iter().filter(|it| **it == Some(index)).count() <= FAN_OUT);
            }
        }
    }
}
