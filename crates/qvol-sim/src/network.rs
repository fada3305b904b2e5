//! What happens to a message between two machines: delay, loss, duplication, and scripted rules.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use qvol_core::{Message, Part};

use crate::{NodeIndex, from_micros, random::Draw};

/// Stands for every node, as the senders or the receivers of a rule.
pub const ANY: &[NodeIndex] = &[];

#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: NodeIndex,
    pub to: NodeIndex,
    /// Of the sender and of the receiver.
    pub parts: [Part; 2],
    pub message: Message,
}

/// Applies to every link.
#[derive(Clone, Copy, Debug)]
pub struct LinkConditions {
    /// One way, by [`qvol_core::Channel`].
    pub latency: [Duration; 3],
    pub jitter: Duration,
    /// What each machine can send, and separately receive.
    pub bytes_per_second: u64,
    pub loss_percent: u32,
    pub duplicate_percent: u32,
    /// Messages that take up to `max_delay` longer, so that later ones pass them.
    pub delay_percent: u32,
    pub max_delay: Duration,
}

impl Default for LinkConditions {
    fn default() -> Self {
        Self {
            latency: [from_micros(50); 3],
            jitter: from_micros(20),
            bytes_per_second: 1_250_000_000,
            loss_percent: 0,
            duplicate_percent: 0,
            delay_percent: 0,
            max_delay: Duration::from_secs(1),
        }
    }
}

impl LinkConditions {
    pub(crate) fn get_transfer_time(&self, byte_count: usize) -> Duration {
        Duration::from_nanos(byte_count as u64 * 1_000_000_000 / self.bytes_per_second)
    }

    pub(crate) fn draw_delay(&self, rng: &mut fastrand::Rng) -> Duration {
        rng.draw_scale(from_micros(100), self.max_delay)
    }
}

/// What a rule does with the messages that it matches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Drop,
    /// Delivers them when the rule is removed, as TCP does after an outage.
    Hold,
    /// Delivers them now, and again when the rule is removed.
    Duplicate,
    /// Only records them.
    Watch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RuleId(u64);

pub(crate) type MessageFilter = Box<dyn FnMut(&Message) -> bool>;

struct Rule {
    action: Action,
    senders: BTreeSet<NodeIndex>,
    receivers: BTreeSet<NodeIndex>,
    /// Without one, the rule is a partition: it also stops connection resets.
    filter: Option<MessageFilter>,
    matches: Vec<Envelope>,
}

impl Rule {
    /// As a socket buffer does, this bounds what a long partition holds.
    const MAX_MATCH_COUNT: usize = 4096;

    fn covers(&self, from: NodeIndex, to: NodeIndex) -> bool {
        (self.senders.is_empty() || self.senders.contains(&from))
            && (self.receivers.is_empty() || self.receivers.contains(&to))
    }
}

/// Rules see each message as it is sent, oldest rule first.
#[derive(Default)]
pub(crate) struct Rules {
    rules: BTreeMap<RuleId, Rule>,
    last_id: u64,
}

impl Rules {
    pub fn add(
        &mut self,
        action: Action,
        senders: &[NodeIndex],
        receivers: &[NodeIndex],
        filter: Option<MessageFilter>,
    ) -> RuleId {
        let [senders, receivers] =
            [senders, receivers].map(|nodes| nodes.iter().copied().collect());
        self.last_id += 1;
        let rule = Rule { action, senders, receivers, filter, matches: Vec::new() };
        self.rules.insert(RuleId(self.last_id), rule);
        RuleId(self.last_id)
    }

    /// Returns the messages to deliver.
    pub fn remove(&mut self, id: RuleId) -> Vec<Envelope> {
        let rule = self.rules.remove(&id);
        let rule = rule.filter(|rule| matches!(rule.action, Action::Hold | Action::Duplicate));
        rule.map_or_else(Vec::new, |rule| rule.matches)
    }

    pub fn list_ids(&self) -> Vec<RuleId> {
        self.rules.keys().copied().collect()
    }

    pub fn get_matches(&self, id: RuleId) -> &[Envelope] {
        &self.rules[&id].matches
    }

    pub fn is_partitioned(&self, from: NodeIndex, to: NodeIndex) -> bool {
        self.rules.values().any(|rule| rule.filter.is_none() && rule.covers(from, to))
    }

    /// Returns whether `envelope` goes on to its receiver now.
    pub fn admit(&mut self, envelope: &Envelope) -> bool {
        for rule in self.rules.values_mut().filter(|rule| rule.covers(envelope.from, envelope.to)) {
            if rule.filter.as_mut().is_none_or(|filter| filter(&envelope.message)) {
                if rule.matches.len() < Rule::MAX_MATCH_COUNT {
                    rule.matches.push(envelope.clone());
                }
                if matches!(rule.action, Action::Drop | Action::Hold) {
                    return false;
                }
            }
        }
        true
    }
}
