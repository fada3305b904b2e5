//! Finds a volume that has two serving groups of replicas. That takes two rollbacks that nothing
//! showed, and the groups may never exchange a message.

use std::collections::BTreeMap;

use qvol_core::{Epoch, ReplicaId, VolumeConfig, VolumeId};

use crate::survey::Survey;

/// Returns the name of each such volume, and the hosts of each of its groups.
pub fn list_split_volumes(survey: &Survey) -> Vec<(String, Vec<String>)> {
    let mut groups: BTreeMap<(VolumeId, Epoch), (&VolumeConfig, Vec<ReplicaId>)> = BTreeMap::new();
    let replicas = survey.answers.values().flat_map(|host| &host.replicas);
    for replica in replicas.filter(|replica| replica.controller_absence.is_none()) {
        if let Some(config) = &replica.config {
            let group = groups.entry((config.volume, config.version.epoch));
            group.or_insert((config, Vec::new())).1.push(replica.replica);
        }
    }
    let mut serving = Vec::from_iter(groups.into_values());
    serving.retain(|(config, replicas)| config.has_quorum(|one| replicas.contains(&one.replica)));
    let list_hosts = |(config, replicas): &(&VolumeConfig, Vec<ReplicaId>)| {
        let members = config.get_members().filter(|member| replicas.contains(&member.replica));
        Vec::from_iter(members.map(|member| survey.get_name(member.node))).join(", ")
    };
    let volumes = serving.chunk_by(|(left, _), (right, _)| left.volume == right.volume);
    let split = volumes.filter(|groups| groups.len() > 1);
    split
        .map(|groups| (groups[0].0.name.clone(), groups.iter().map(list_hosts).collect()))
        .collect()
}
