//! Answers other nodes' questions about a name: from this host's replicas, or from the store.

use std::collections::BTreeSet;

use super::Node;
use crate::{Event, Message, NameQuery, NodeId, Reply, Storage, StoredName};

/// Further queries are dropped, and their senders repeat them.
const MAX_QUEUED_QUERY_COUNT: usize = 256;

/// The queries that wait for the catalog's agent, which alone talks to the store.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct StoreQueries {
    queue: BTreeSet<NameQuery>,
    /// The token of the pending [`crate::Call::TakeNameQueries`].
    caller_token: Option<u64>,
}

impl<S: Storage> Node<S> {
    pub(super) fn answer_name_query(&mut self, from: NodeId, name: String, token: u64) {
        let controlled = self.controllers.values().map(|controller| controller.get_config());
        let configs =
            controlled.chain(self.replicas.get_configs()).filter(|config| config.name == name);
        let volumes: BTreeSet<_> = configs.map(|config| config.volume).collect();
        let locations = volumes.iter().filter_map(|volume| self.get_location(*volume)).collect();
        let host_count = self.context.directory.get_catalog().hosts.len();
        self.context.send(from, Message::NameFound { name, token, locations, host_count });
    }

    pub(super) fn enqueue_store_query(&mut self, query: NameQuery) {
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
        let StoreQueries { queue, caller_token } = &mut self.store_queries;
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
