//! Finds the target of a move when the hosts that the controller prefers are dead.

use std::time::Duration;

use qvol_core::{
    Call, CallError, INDEPENDENT_SAMPLE_COUNT, NodeId, PlacementCandidate, VolumeCall, choose_host,
};

use crate::{ApiResult, cluster::Cluster, surveyed_volume::SurveyedVolume};

/// Outlasts the time in which a controller rules out one host.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(4);
const MAX_TARGET_COUNT: usize = 8;

/// Returns whether the move of the replica on `from` has started. The controller chooses first. It needs
/// a timeout for each host of a lost rack, so after one this node names hosts that answer.
pub async fn try_answering_targets(
    cluster: &Cluster,
    volume: &SurveyedVolume,
    from: NodeId,
) -> ApiResult<bool> {
    if volume.report.controller.is_none() {
        return Ok(false);
    }
    tracing::info!(volume = volume.report.name, %from, "admin request: move a replica");
    let start_move = |to| {
        cluster.call(
            Call::Volume(volume.location.clone(), VolumeCall::Move { from, to }),
            ATTEMPT_TIMEOUT,
        )
    };
    match start_move(None).await {
        Err(CallError::Timeout) => {}
        result => return Ok(result.is_ok()),
    }
    let survey = cluster.survey_all().await?;
    let members = &volume.location.nodes;
    let staying = members.iter().filter(|node| **node != from);
    let racks =
        Vec::from_iter(staying.filter_map(|node| Some(&*survey.catalog.hosts.get(node)?.rack)));
    let usable = survey.answers.iter().filter(|(node, it)| {
        !members.contains(node)
            && (it.has_all_disks() || it.get_usable_bytes() > 0)
            && !survey.catalog.policy.is_draining(**node)
            && !it.space.is_full
    });
    let mut candidates = Vec::from_iter(usable.map(|(&node, it)| PlacementCandidate {
        node,
        rack: &it.host.rack,
        load: it.get_load(),
    }));
    for _ in 0..MAX_TARGET_COUNT {
        let Some(to) = choose_host(
            &candidates,
            &racks,
            volume.report.size_bytes,
            INDEPENDENT_SAMPLE_COUNT,
            &mut fastrand::Rng::new(),
        ) else {
            break;
        };
        match start_move(Some(to)).await {
            Err(CallError::Refused(_)) => candidates.retain(|candidate| candidate.node != to),
            result => return Ok(result.is_ok()),
        }
    }
    Ok(false)
}
