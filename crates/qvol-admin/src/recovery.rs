//! `qvol volume recover`: makes one surviving replica a new volume when a majority is gone for good.

use std::time::Duration;

use qvol_core::{
    Call, HostCall, NodeId, ReplicaCondition, ReplicaId, ReplicaStatus, VolumeId, VolumeState,
};

use crate::{cluster::Cluster, survey::Survey, *};

const RECOVER_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Recovery {
    pub plan: RecoveryPlan,
    volume: VolumeId,
    survivor: (NodeId, ReplicaId),
}

/// Picks the best survivor. `survey` must cover all hosts, so that a stale catalog hides no replica.
pub fn plan_recovery(survey: &Survey, name: &str) -> ApiResult<Recovery> {
    let volume = survey.find_volume(name)?;
    let id = volume.location.volume;
    let replicas: Vec<(NodeId, &ReplicaStatus)> = (survey.answers.iter())
        .flat_map(|(node, host)| host.replicas.iter().map(|replica| (*node, replica)))
        .filter(|(_, replica)| replica.volume == id && replica.config.is_some())
        .collect();
    let is_intact = |replica: &ReplicaStatus| replica.condition == ReplicaCondition::Intact;
    let refuse = |cause: &str| Err(ApiError::refused(format!("cannot recover {name}: {cause}")));

    // A complete prefix is what a guest's file system can use; a lost replica's is not trustworthy.
    let best = replicas.iter().max_by_key(|(_, replica)| {
        let has_data = replica.complete_index > 0;
        (has_data, is_intact(replica), replica.complete_index, replica.commit_index)
    });
    let (Some(config), Some(&(survivor_node, survivor))) = (&volume.config, best) else {
        return refuse("no host that answers has a replica of it; start one of its hosts");
    };
    let has_majority = config.has_quorum(|member| {
        replicas.iter().any(|(_, replica)| replica.replica == member.replica && is_intact(replica))
    });
    if has_majority {
        return refuse(
            "a majority of its replicas answers, so it heals without losing data; replace a \
             replica with `qvol volume move`",
        );
    }
    if volume.report.state != VolumeState::Unavailable {
        return refuse(
            "its replicas still hear from a controller, so its other hosts may only be cut off \
             from this node; check `qvol status` and retry",
        );
    }

    let known_commit_index = replicas.iter().map(|(_, replica)| replica.commit_index).max();
    let other_replicas = replicas.iter().filter(|(_, other)| other.replica != survivor.replica);
    let lost_nodes = volume.location.nodes.iter().filter(|node| !survey.answers.contains_key(node));
    let plan = RecoveryPlan {
        volume_id: id.to_string(),
        survivor: survey.get_name(survivor_node),
        complete_index: survivor.complete_index,
        doubtful_write_count: known_commit_index
            .unwrap_or(0)
            .saturating_sub(survivor.complete_index),
        survivor_damage: match &survivor.condition {
            ReplicaCondition::Intact => None,
            ReplicaCondition::Lost(reason) => Some(reason.clone()),
            ReplicaCondition::Copied => Some("it was copied without a clean stop".into()),
            ReplicaCondition::Diverged => Some("it diverged from the other replicas".into()),
        },
        discarded_nodes: other_replicas.map(|(node, _)| survey.get_name(*node)).collect(),
        lost_nodes: lost_nodes.map(|node| survey.get_name(*node)).collect(),
    };
    Ok(Recovery { plan, volume: id, survivor: (survivor_node, survivor.replica) })
}

/// Carries out `confirmed_plan`, if a new survey still leads to it.
pub async fn recover_volume(
    cluster: &Cluster,
    name: &str,
    confirmed_plan: RecoveryPlan,
) -> ApiResult<RecoveryReport> {
    let survey = cluster.survey_all().await?;
    let Recovery { plan, volume, survivor: (node, replica) } = plan_recovery(&survey, name)?;
    if plan != confirmed_plan {
        return Err(ApiError::refused(format!(
            "the replicas of {name} changed after the plan was made; run the recovery again"
        )));
    }
    tracing::warn!(volume = name, ?plan, "recovering a volume from one replica");
    let new_volume = VolumeId(fastrand::u64(1..));
    let call = Call::Host(node, HostCall::RecoverReplica { replica, new_volume });
    (cluster.call(call, RECOVER_TIMEOUT).await)
        .map_err(|error| ApiError::from_call(&format!("recover {name}"), &error))?;
    let calls = survey.answers.keys().map(|node| (*node, HostCall::TombstoneVolume(volume)));
    let tombstones = cluster.broadcast(&survey, calls).await;
    Ok(RecoveryReport { plan, new_volume_id: new_volume.to_string(), tombstones })
}
