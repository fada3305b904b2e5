//! Merges the problems that have one cause, so that a dead host is not thousands of warnings.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, HashMap},
};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::*;

const MAX_SUBJECT_COUNT: usize = 3;

/// The problems that have one kind and one cause.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProblemGroup {
    pub problem_count: usize,
    /// Of its three oldest problems.
    pub subjects: Vec<String>,
    /// The oldest problem. In a group of several, its `cause` is the shared one.
    #[serde(flatten)]
    pub oldest: Problem,
}

/// Returns the most severe groups first, and within a kind the largest.
pub fn group_problems(problems: &[Problem]) -> Vec<ProblemGroup> {
    let mut members: BTreeMap<_, Vec<&Problem>> = BTreeMap::new();
    for problem in problems {
        let cause = problem.shared_cause.as_ref().unwrap_or(&problem.cause);
        members.entry((problem.severity, problem.kind, cause)).or_default().push(problem);
    }
    let mut groups = Vec::from_iter(members.into_iter().map(|((.., cause), mut members)| {
        members.sort_by_key(|problem| Reverse(problem.age_seconds));
        let mut oldest = members[0].clone();
        if members.len() > 1 {
            oldest.cause.clone_from(cause);
        }
        let subjects = members.iter().take(MAX_SUBJECT_COUNT).map(|it| it.subject.clone());
        ProblemGroup { problem_count: members.len(), subjects: subjects.collect(), oldest }
    }));
    groups.sort_by_key(|ProblemGroup { problem_count, oldest, .. }| {
        (oldest.severity, oldest.kind, Reverse((*problem_count, oldest.age_seconds)))
    });
    groups
}

/// The racks that are reported as one problem, by the names of their hosts.
pub(crate) type FailedRacks<'a> = HashMap<&'a str, &'a str>;

/// Returns the defects of `volume` that are not the repair of another defect, in a fixed order.
pub(crate) fn list_root_defects(volume: &VolumeReport, racks: &FailedRacks<'_>) -> Vec<String> {
    let describe_replica = |replica: &ReplicaReport| match racks.get(replica.node.as_str()) {
        Some(rack) => Some(format!("rack {rack} is unreachable")),
        None => diagnosis::describe_defect(replica),
    };
    let voters = || volume.replicas.iter().filter(|it| it.role == ReplicaRole::Voter);
    let is_failed =
        |it: &&ReplicaReport| it.state == ReplicaState::Unreachable || it.fault.is_some();
    let mut defects = BTreeSet::from_iter(voters().filter(is_failed).filter_map(describe_replica));
    if defects.is_empty() {
        defects.extend(voters().filter_map(describe_replica));
    }
    defects.into_iter().collect()
}
