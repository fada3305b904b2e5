//! Sends, answers and passes on the broadcasts of [`crate::search`].

use std::{collections::BTreeSet, sync::Arc};

use super::{Gateway, candidate::send_evidence};
use crate::{
    Broadcast, BroadcastBatch, Message, NodeId, SearchResult, SearchTarget, VolumeId,
    VolumeLocation, context::Context,
};

/// A standalone frontend asks this many connected hosts to search, and one other.
const CONNECTED_HOST_COUNT: usize = 2;
/// For each round. Each announcement of a successor scans the catalog.
const MAX_ANNOUNCEMENT_COUNT: usize = 32;

impl Gateway {
    pub(super) fn advance_broadcasts(&mut self) {
        let is_host = self.is_host();
        let context = &mut self.context;
        let (host, postponement) =
            (context.directory.get_own_host(), self.overlay.get_round_postponement());
        let round = context.searches.start_round(host, postponement, context.now);
        match round {
            Some((host, targets)) if is_host => {
                let token = context.allocate_token();
                let broadcast = Arc::new(Broadcast { origin: context.id, token, host, targets });
                self.overlay.enqueue_broadcast(&broadcast, 0);
            }
            Some((_, targets)) => {
                let connected = self.overlay.list_connected_hosts();
                let mut nodes = context.rng.choose_multiple(connected, CONNECTED_HOST_COUNT);
                nodes.extend(context.directory.choose_next_host(&mut context.rng));
                for node in nodes {
                    context.send(node, Message::StartSearch(targets.clone()));
                }
            }
            None => {}
        }
        if let Some(batch) = self.overlay.take_batch(context.now) {
            self.answer_broadcasts(&batch);
        }
        let context = &mut self.context;
        for (node, message) in
            self.overlay.build_messages(context.id, &context.directory, context.now)
        {
            context.send(node, message);
        }
    }

    pub(super) fn handle_broadcasts(&mut self, from: NodeId, batch: &BroadcastBatch) {
        let Context { id, ref directory, now, .. } = self.context;
        if let Some(reply) = self.overlay.acknowledge_batch(id, directory, from, batch, now) {
            self.context.send(from, reply);
        }
        for (broadcast, hop_count) in batch.iter() {
            if let Some(host) = &broadcast.host {
                self.context.directory.merge_host(broadcast.origin, host);
            }
            self.overlay.enqueue_broadcast(broadcast, *hop_count);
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

    /// Each answer may need a dial, so only the hosts of a serving or deleted volume answer, unless a
    /// volume has lost its name.
    fn answer_broadcasts(&mut self, batch: &BroadcastBatch) {
        let names =
            self.list_own_configs().map(|it| (SearchTarget::from_name(&it.name), it.volume));
        let names = BTreeSet::from_iter(names);
        let predecessors = self.list_unrecorded_predecessors();
        let predecessors =
            BTreeSet::from_iter(predecessors.map(|(it, name)| (SearchTarget::from_name(name), it)));
        for (broadcast, _) in batch.iter() {
            let mut volumes = BTreeSet::new();
            for &target in &broadcast.targets {
                let range = (target, VolumeId(0))..=(target, VolumeId(u64::MAX));
                volumes.extend(names.range(range.clone()).map(|(_, volume)| *volume));
                match target {
                    SearchTarget::Name(_) => predecessors
                        .range(range)
                        .for_each(|(_, volume)| self.send_successor(broadcast.origin, *volume)),
                    SearchTarget::Witnesses(restart) => {
                        let positions = self.witnesses.get(broadcast.origin);
                        if positions.iter().any(|position| restart.is_contradicted_by(position)) {
                            let shard = crate::Endpoint::shard(broadcast.origin, restart.slot);
                            send_evidence(&mut self.context, shard, positions.to_vec());
                        }
                    }
                    SearchTarget::Volume(volume) => _ = volumes.insert(volume),
                    SearchTarget::Successor(volume) => {
                        self.send_successor(broadcast.origin, volume)
                    }
                }
            }
            for volume in volumes {
                if let Some(result) = self.build_search_result(volume) {
                    self.context.send(broadcast.origin, Message::SearchResult(Box::new(result)));
                }
            }
        }
    }

    /// Tells the hosts of each replaced volume that is still listed. They may have searched for its name
    /// while this node was unreachable.
    pub(super) fn announce_successors(&mut self) {
        let catalog = self.context.directory.get_catalog();
        let listings = self.list_unrecorded_predecessors().filter_map(|(volume, name)| {
            catalog.volumes.get(name).filter(|listed| listed.volume == volume)
        });
        let receivers = listings.flat_map(|listed| {
            // After a second recovery, the successor's config does not name the listed volume.
            let locations = [listed].into_iter().chain(catalog.successors.get(&listed.volume));
            locations.flat_map(|it| &it.nodes).map(|node| (*node, listed.volume))
        });
        let receivers = BTreeSet::from_iter(receivers);
        for (node, volume) in self.context.rng.choose_multiple(receivers, MAX_ANNOUNCEMENT_COUNT) {
            self.send_successor(node, volume);
        }
    }

    /// Returns the replaced volumes that the store may still list, with their names. Their members must
    /// learn the successor before a handshake, because the store's answer ends the search of that.
    fn list_unrecorded_predecessors(&self) -> impl Iterator<Item = (VolumeId, &String)> {
        let catalog = self.context.directory.get_catalog();
        let unlisted = self.shards.get_configs().filter_map(|config| {
            let volume = config.recovered_from?;
            (!catalog.is_listed(&config.name, config.volume)).then_some((volume, &config.name))
        });
        unlisted.chain(catalog.list_outdated_owners())
    }

    fn build_search_result(&self, volume: VolumeId) -> Option<SearchResult> {
        let known = self.get_location(volume)?;
        if !(known.has_controller || (known.is_committed && known.config.is_deleted)) {
            return None;
        }
        let mut nodes = BTreeSet::from([self.context.id]);
        if known.has_controller {
            nodes.extend(known.config.get_members().map(|member| member.node));
            nodes.insert(known.config.version.epoch.node);
        }
        let location = VolumeLocation { volume, nodes: nodes.into_iter().collect() };
        let mut result = self.describe_location(&known.config.name, location);
        result.predecessors.extend(known.config.recovered_from);
        result.predecessors.retain(|_| !known.config.is_deleted);
        Some(result)
    }

    fn send_successor(&mut self, to: NodeId, volume: VolumeId) {
        let Some((name, successor)) = self.find_successor(volume) else { return };
        let mut result = self.describe_location(name, successor);
        if !result.predecessors.contains(&volume) {
            result.predecessors.push(volume);
        }
        self.context.send(to, Message::SearchResult(Box::new(result)));
    }

    /// Returns the name that `volume` has lost and its successor, which need not serve.
    fn find_successor(&self, volume: VolumeId) -> Option<(&String, VolumeLocation)> {
        let catalog = self.context.directory.get_catalog();
        let outdated =
            catalog.successors.contains_key(&volume).then(|| catalog.list_outdated_owners());
        let mut owners = catalog.list_former_owners().chain(outdated.into_iter().flatten());
        if let Some((_, name)) = owners.find(|(it, _)| *it == volume)
            && let Some(successor) = catalog.find_successor(name, volume)
        {
            return Some((name, successor.clone()));
        }
        // The catalog follows a recovery only with the next report.
        let config = self.shards.get_configs().find(|config| {
            config.recovered_from == Some(volume)
                && !catalog.has_lost_name(&config.name, config.volume)
        })?;
        Some((&config.name, VolumeLocation::from(&**config)))
    }

    fn describe_location(&self, name: &str, location: VolumeLocation) -> SearchResult {
        let catalog = self.context.directory.get_catalog();
        let predecessors = catalog.list_former_owners().filter(|(volume, former_name)| {
            *former_name == name
                && catalog
                    .find_successor(name, *volume)
                    .is_some_and(|it| it.volume == location.volume)
        });
        SearchResult {
            name: name.to_owned(),
            hosts: location.nodes.iter().filter_map(|it| catalog.hosts.get(it)).cloned().collect(),
            predecessors: predecessors.map(|(volume, _)| volume).collect(),
            location,
        }
    }

    pub(super) fn handle_search_result(&mut self, result: Box<SearchResult>) {
        let mut own_configs = self.shards.get_configs();
        if own_configs.any(|own| own.name == result.name && own.volume != result.location.volume) {
            self.rivals.insert(&result.name, &result.location);
        }
        let context = &mut self.context;
        result.hosts.iter().for_each(|host| context.directory.merge_host(host.get_id(), host));
        for volume in &result.predecessors {
            context.record_successor(&result.name, *volume, &result.location);
        }
        for frontend in context.searches.list_frontends(&result) {
            context.send(frontend, Message::SearchResult(result.clone()));
        }
        self.lookups.record_search_result(&result);
        context.follow_hint(&result.location);
    }
}
