//! Sends, answers and passes on the broadcasts of [`crate::search`].

use std::{
    collections::{BTreeMap, BTreeSet},
    slice::from_ref,
    sync::Arc,
};

use super::{Gateway, candidate::send_evidence};
use crate::{
    Broadcast, BroadcastBatch, Message, NodeId, SearchResult, SearchTarget, VolumeId,
    VolumeLocation, context::Context, discovery::search::SearchRound,
};

/// A standalone frontend asks this many connected hosts to search, and one other.
const CONNECTED_HOST_COUNT: usize = 2;

impl Gateway {
    pub(super) fn advance_broadcasts(&mut self) {
        let is_host = self.is_host();
        let context = &mut self.context;
        context.is_connecting =
            is_host && context.is_starting() && self.broadcast_graph.is_connecting(context.now);
        let (host, postponement) =
            (context.directory.get_own_host(), self.broadcast_graph.get_round_postponement());
        let round = context.searches.start_round(host, postponement, context.now);
        match round {
            Some(SearchRound { host, targets, is_urgent }) if is_host => {
                let token = context.allocate_token();
                let broadcast = Arc::new(Broadcast {
                    origin: context.id,
                    token,
                    host,
                    targets,
                    checks: None,
                    is_urgent,
                });
                self.broadcast_graph.enqueue_broadcast(&broadcast, 0);
            }
            Some(SearchRound { targets, .. }) => {
                let connected = self.broadcast_graph.list_connected_hosts();
                let mut nodes = context.rng.choose_multiple(connected, CONNECTED_HOST_COUNT);
                nodes.extend(context.directory.choose_next_host(&mut context.rng));
                for node in nodes {
                    context.send(node, Message::StartSearch(targets.clone()));
                }
            }
            None => {}
        }
        if let Some(batch) = self.broadcast_graph.take_batch(context.now) {
            self.answer_broadcasts(&batch);
            self.answer_broadcast_checks(&batch);
        }
        let context = &mut self.context;
        for (node, message) in
            self.broadcast_graph.build_messages(context.id, &context.directory, context.now)
        {
            context.send(node, message);
        }
    }

    /// A disk that has just opened may hold a volume whose search or check has passed this host.
    pub(super) fn answer_retained_broadcasts(&mut self) {
        let broadcasts = self.broadcast_graph.list_retained();
        self.answer_broadcasts(&broadcasts);
        self.answer_broadcast_checks(&broadcasts);
    }

    pub(super) fn handle_broadcasts(&mut self, from: NodeId, batch: &BroadcastBatch) {
        let Context { id, ref directory, now, .. } = self.context;
        if let Some(reply) = self.broadcast_graph.acknowledge_batch(id, directory, from, batch, now)
        {
            self.context.send(from, reply);
        }
        for (broadcast, hop_count) in batch.iter() {
            if let Some(host) = &broadcast.host {
                self.context.directory.merge_host(broadcast.origin, host);
            }
            self.broadcast_graph.enqueue_broadcast(broadcast, *hop_count);
        }
    }

    pub(super) fn start_frontend_search(&mut self, frontend: NodeId, targets: &[SearchTarget]) {
        for target in targets {
            if let SearchTarget::Volume(volume) = *target
                && self.context.directory.get_catalog().abandoned_volumes.contains_key(&volume)
            {
                self.context.send(frontend, Message::VolumeAbandoned(volume));
            }
            self.context.searches.request_for_frontend(frontend, *target, self.context.now);
        }
    }

    fn answer_broadcasts(&mut self, batch: &[Arc<Broadcast>]) {
        for broadcast in batch {
            // Whether each volume was found by its name.
            let mut volumes = BTreeMap::new();
            for &target in &broadcast.targets {
                match target {
                    SearchTarget::Name(hash) => {
                        volumes.extend(self.find_configs_by_hash(hash).map(|it| (it.volume, true)))
                    }
                    SearchTarget::Witnesses(restart) => {
                        let stamps = self.witnesses.get(broadcast.origin);
                        let mut own = stamps.iter().filter(|it| it.slot == restart.slot);
                        if own.any(|it| restart.is_contradicted_by(&it.stamp)) {
                            let shard = crate::Endpoint::shard(broadcast.origin, restart.slot);
                            send_evidence(&mut self.context, shard, stamps.to_vec());
                        }
                    }
                    SearchTarget::Volume(volume) => _ = volumes.entry(volume).or_insert(false),
                }
            }
            for (volume, is_named) in volumes {
                if let Some(result) = self.build_search_result(volume, is_named) {
                    self.context.send(broadcast.origin, Message::SearchResult(Box::new(result)));
                }
            }
        }
    }

    fn answer_broadcast_checks(&mut self, batch: &[Arc<Broadcast>]) {
        if batch.iter().all(|broadcast| broadcast.checks.is_none()) {
            return;
        }
        let checks = batch.iter().flat_map(|broadcast| broadcast.list_checks());
        for conflict @ (check, ..) in &self.find_conflicts(checks) {
            for broadcast in batch.iter().filter(|it| it.list_checks().contains(check)) {
                let Some((requester, _)) = broadcast.checks else { continue };
                let answer = self.build_check_answer(requester, None, from_ref(conflict));
                self.context.send(broadcast.origin, answer);
            }
        }
    }

    /// An answer may need a dial, so a search by id only finds a serving or deleted volume. The origin of
    /// one by name may know no member yet, and the members may wait for it to stand for election.
    fn build_search_result(&self, volume: VolumeId, is_named: bool) -> Option<SearchResult> {
        let known = self.get_location(volume)?;
        let is_deleted = known.is_committed && known.config.is_deleted;
        if !(known.has_controller || is_deleted || is_named) {
            return None;
        }
        let mut nodes = BTreeSet::from([self.context.id]);
        if known.has_controller {
            nodes.extend(known.config.get_members().map(|member| member.node));
            nodes.insert(known.config.version.epoch.node);
        }
        let hosts = &self.context.directory.get_catalog().hosts;
        Some(SearchResult {
            name: known.config.name.clone(),
            hosts: nodes.iter().filter_map(|node| hosts.get(node)).cloned().collect(),
            location: VolumeLocation {
                nodes: nodes.into_iter().collect(),
                ..(&*known.config).into()
            },
        })
    }

    pub(super) fn handle_search_result(&mut self, result: Box<SearchResult>) {
        let context = &mut self.context;
        result.hosts.iter().for_each(|host| context.directory.merge_host(host.get_id(), host));
        for frontend in context.searches.list_frontends(&result) {
            context.send(frontend, Message::SearchResult(result.clone()));
        }
        self.lookups.record_search_result(&result);
        context.follow_hint(&result.location);
    }
}
