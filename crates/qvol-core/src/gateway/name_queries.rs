//! Answers other nodes' questions about a name: from this host's replicas, or from the store.

use std::{collections::BTreeSet, sync::Arc};

use super::Gateway;
use crate::{
    Event, Message, NameAnswer, NameQuery, NodeId, Reply, StoredName, VolumeConfig, VolumeId,
    compute_name_hash,
};

/// Further queries are dropped, and their senders repeat them.
const MAX_QUEUED_QUERY_COUNT: usize = 256;

/// The queries that wait for the catalog's agent, which alone talks to the store.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct StoreQueries {
    queue: BTreeSet<NameQuery>,
    /// The token of the pending [`crate::Call::TakeNameQueries`].
    caller_token: Option<u64>,
    /// See [`Gateway::disable_store`].
    is_disabled: bool,
}

impl Gateway {
    /// Returns the configs of this node's controllers and replicas whose name has `name_hash`.
    pub(super) fn find_configs_by_hash(
        &self,
        name_hash: u32,
    ) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        let keys = (name_hash, VolumeId(0))..=(name_hash, VolumeId(u64::MAX));
        let controllers =
            self.controller_names.range(keys).filter_map(|(_, it)| self.controllers.get(it));
        let held = self.shards.find_by_name_hash(name_hash).filter_map(|it| it.config.as_ref());
        controllers.map(|controller| controller.get_config()).chain(held)
    }

    pub(super) fn find_own_configs(&self, name: &str) -> impl Iterator<Item = &Arc<VolumeConfig>> {
        self.find_configs_by_hash(compute_name_hash(name)).filter(move |config| config.name == name)
    }

    pub(super) fn answer_name_query(&mut self, from: NodeId, name: String, token: u64) {
        let volumes = BTreeSet::from_iter(self.find_own_configs(&name).map(|it| it.volume));
        // The asker would take this host's word that the name is unknown.
        if volumes.is_empty() && !self.shards.are_all_open() {
            return;
        }
        let answer = NameAnswer {
            name,
            token,
            locations: volumes.iter().filter_map(|volume| self.get_location(*volume)).collect(),
            host_count: self.context.directory.get_catalog().hosts.len(),
        };
        self.context.send(from, Message::NameFound(answer));
    }

    /// States that no agent runs beside this gateway. Lookups then treat the store as down.
    pub fn disable_store(&mut self) {
        self.store_queries.is_disabled = true;
    }

    pub(super) fn enqueue_store_query(&mut self, query: NameQuery) {
        if self.store_queries.is_disabled {
            return self.answer_store_queries(vec![(query, StoredName::Unknown)]);
        }
        let queue = &mut self.store_queries.queue;
        if queue.len() < MAX_QUEUED_QUERY_COUNT && crate::validate_name(&query.name).is_ok() {
            queue.insert(query);
            self.deliver_store_queries();
        }
    }

    pub(super) fn wait_for_store_queries(&mut self, token: u64) {
        // The agent has given up on any earlier call, which must still complete.
        if let Some(token) = self.store_queries.caller_token.replace(token) {
            let result = Ok(Reply::NameQueries(Vec::new()));
            self.context.events.push_back(Event::CallCompleted { token, result });
        }
        self.deliver_store_queries();
    }

    fn deliver_store_queries(&mut self) {
        let StoreQueries { queue, caller_token, .. } = &mut self.store_queries;
        if let Some(token) = caller_token.take_if(|_| !queue.is_empty()) {
            let result = Ok(Reply::NameQueries(std::mem::take(queue).into_iter().collect()));
            self.context.events.push_back(Event::CallCompleted { token, result });
        }
    }

    pub(super) fn answer_store_queries(&mut self, answers: Vec<(NameQuery, StoredName)>) {
        for (NameQuery { from, name, token }, stored) in answers {
            self.context.send(from, Message::StoredNameFound { name, token, stored });
        }
    }
}
