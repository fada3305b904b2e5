//! Names the paths and hosts that do not complete data.

use std::collections::{BTreeMap, BTreeSet};

use qvol_core::NodeId;

use crate::{Problem, ProblemKind, survey::Survey};

const MAX_NAME_COUNT: usize = 6;

/// The relay of each faulty pair, or `None` if either end knows of no route that works.
pub struct PathFaults(BTreeMap<[NodeId; 2], Option<NodeId>>);

impl PathFaults {
    /// Leaves out a host without a relay that has not answered, which is reported as unreachable.
    pub fn new(survey: &Survey) -> Self {
        let mut pairs = BTreeMap::new();
        for (node, status) in &survey.answers {
            for fault in &status.path_faults {
                if fault.relay.is_some() || survey.answers.contains_key(&fault.peer) {
                    let relay = pairs.entry(sort_pair(*node, fault.peer)).or_insert(fault.relay);
                    *relay = fault.relay.min(*relay);
                }
            }
        }
        Self(pairs)
    }

    /// Whether data gets from `left` to `right` without the hosts `stopping`.
    pub fn has_route(&self, left: NodeId, right: NodeId, stopping: &[NodeId]) -> bool {
        (self.0.get(&sort_pair(left, right)))
            .is_none_or(|relay| relay.is_some_and(|relay| !stopping.contains(&relay)))
    }

    /// The faults that share an end are one problem of that host.
    pub fn diagnose(mut self, survey: &Survey) -> Vec<Problem> {
        let mut problems = Vec::new();
        while let Some(node) = self.find_most_frequent_end() {
            let faults = Vec::from_iter(self.0.extract_if(.., |pair, _| pair.contains(&node)));
            let list_names = |nodes: BTreeSet<NodeId>| {
                let names = BTreeSet::from_iter(nodes.iter().map(|node| survey.get_name(*node)));
                let mut names = Vec::from_iter(names);
                if names.len() > MAX_NAME_COUNT {
                    let count = names.split_off(MAX_NAME_COUNT - 1).len();
                    names.push(format!("and {count} more hosts"));
                }
                names
            };
            let ends: BTreeSet<NodeId> = faults.iter().flat_map(|(pair, _)| *pair).collect();
            let (subject, paths) = if faults.len() == 1 {
                (format!("path {}", list_names(ends).join(" to ")), "it loses or delays".into())
            } else {
                let peers = list_names(&ends - &BTreeSet::from([node])).join(", ");
                let subject = format!("host {}", survey.get_name(node));
                (subject, format!("its paths to {peers} lose or delay"))
            };
            let relays: Option<BTreeSet<NodeId>> = faults.iter().map(|(_, relay)| *relay).collect();
            let effect = relays.map_or("and no relay avoids that".into(), |relays| {
                format!("which now goes through {}", list_names(relays).join(", "))
            });
            problems.push(Problem::new(
                ProblemKind::PathFailing,
                subject,
                format!("{paths} data, {effect}"),
                "check the MTU, packet loss and firewall rules there".into(),
            ));
        }
        problems
    }

    fn find_most_frequent_end(&self) -> Option<NodeId> {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        self.0.keys().flatten().for_each(|node| *counts.entry(*node).or_default() += 1);
        counts.into_iter().max_by_key(|(_, count)| *count).map(|(node, _)| node)
    }
}

fn sort_pair(left: NodeId, right: NodeId) -> [NodeId; 2] {
    [left.min(right), left.max(right)]
}
