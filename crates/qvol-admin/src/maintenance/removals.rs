//! The checks before a host or a disk is banned for good. A silent one may hold or serve anything.

use std::{collections::BTreeSet, sync::Arc};

use qvol_catalog::{Operation, OperationReply};
use qvol_core::{ClientName, ClientRecord, Member, NodeId, ReplicaStatus, VolumeLocation};
use qvol_transport::credentials::{Identity, Role};

use super::check_stop_with_discards;
use crate::{service::Service, survey::Survey, surveyed_volume::SurveyedVolume, *};

#[derive(serde::Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct RemovalQuery {
    /// Give up its replicas that do not answer, even one that may have the only intact copy of a block.
    pub discard_last_copies: Option<bool>,
}

impl Survey {
    /// As [`Self::list_volumes`], without the retained replicas that are `is_discarded` and do not answer.
    pub(crate) fn list_volumes_without_retained(
        &self,
        is_discarded: impl Fn(Member) -> bool,
    ) -> Vec<SurveyedVolume> {
        let mut volumes = self.list_volumes();
        let configs = volumes.iter_mut().flat_map(|volume| &mut volume.config);
        for config in configs.filter(|config| !config.retained.is_empty()) {
            let copies = self.list_copies(config.volume);
            Arc::make_mut(config).retained.retain(|it| {
                !is_discarded(it.member)
                    || copies.iter().any(|(_, copy)| copy.replica == it.member.replica)
            });
        }
        volumes
    }
}

pub async fn remove_host(
    service: &Service,
    name: String,
    discards_last_copies: bool,
) -> ApiResult<()> {
    let cluster = &service.cluster;
    let is_catalog_current = cluster.is_catalog_current();
    let catalog = cluster.get_catalog().await?;
    let node = NodeId::from_name(&name);
    if catalog.is_removed(node) && catalog.find_generation(node).is_none() {
        // An outdated catalog may lack the record with which the name has joined again.
        if !is_catalog_current {
            return Err(ApiError::unavailable(format!(
                "host {name} was removed, but may have joined again, and this node's catalog is not \
                 current: see `qvol status`, and retry"
            )));
        }
        let generation = catalog.policy.get_host(node).min_generation;
        return service.execute_intent(Operation::RevokeInvitations { name, generation }).await;
    }
    let is_running = catalog.hosts.contains_key(&node) && cluster.wait_for_any_host([node]).await;
    let selection = HostSelection { nodes: vec![name.clone()], rack: None };
    let verdict =
        check_stop_with_discards(service, &selection, |_, _| discards_last_copies).await?;
    if let Some(blocker) = verdict.blockers.first() {
        return Err(ApiError::refused(format!(
            "volume {} needs host {name} ({}); see `qvol host ok-to-stop {name}`, and drain the host. \
             If it is gone for good with the only intact copy of a block, pass --discard-last-copies",
            blocker.volume, blocker.cause
        )));
    }
    let survey = cluster.survey_all().await?;
    if is_running && !survey.answers.contains_key(&node) {
        return Err(ApiError::unavailable(format!(
            "host {name} runs, but did not report its clients and replicas in time; retry"
        )));
    }
    let volumes = survey.list_volumes();
    let (attached, diverged) = super::list_attached_and_diverged_volumes(&survey, &[node]);
    if let Some(volume) = diverged.first().or(attached.first()) {
        return Err(ApiError::refused(format!(
            "host {name} has a client or a diverged replica of volume {volume}; see `qvol host \
             ok-to-stop {name}`, and stop its node once you need neither"
        )));
    }
    let has_copy = |it: &&SurveyedVolume| {
        survey.list_copies(it.location.volume).iter().any(|(host, _)| *host == node)
    };
    if let Some(volume) = volumes.iter().filter(|it| it.is_deleted).find(has_copy) {
        return Err(ApiError::refused(format!(
            "host {name} has a copy of the deleted volume {}, which a restore may have brought back; \
             recover or delete it as `qvol status` says",
            volume.report.name
        )));
    }
    service.check_abandoned_copies(&survey, node, discards_last_copies).await?;
    let identity = Identity {
        role: Role::Host,
        name: name.clone(),
        tenant: None,
        ..service.credentials.get_identity()
    };
    let frontends = list_frontends_of(&survey, &identity);
    let is_own = |id: NodeId| id == node || frontends.contains(&id);
    let names = Vec::from_iter(frontends.iter().map(|id| survey.get_name(*id)));
    let has_session =
        |volume: &&SurveyedVolume| volume.report.frontends.iter().any(|it| names.contains(it));
    let guest = find_guest(&volumes, is_own).or_else(|| {
        let report = &volumes.iter().find(has_session)?.report;
        Some((&report.name, report.describe_writer_remedy()))
    });
    if let Some((volume, remedy)) = guest {
        return Err(ApiError::refused(format!(
            "a client uses volume {volume} through the node or the `qvol attach` of host {name}; \
             migrate or stop it or, if it is gone, {remedy}"
        )));
    }
    // Hosts forget a silent `qvol attach` when they restart, and its certificate is then unknown.
    let known = survey.list_frontends();
    let is_unknown = |id: NodeId| id.is_frontend() && !known.contains_key(&id);
    if let Some((volume, remedy)) = find_guest(&volumes, is_unknown) {
        return Err(ApiError::refused(format!(
            "a guest uses volume {volume} through a silent frontend, which may be a `qvol attach` \
             of host {name}; retry once it runs or, if the guest is gone, {remedy}"
        )));
    }
    if !survey.has_listed_replicas(node)
        && let Some(volume) =
            service.find_unlocated_volume(&survey, &volumes, node, StoreAccess::Required).await?
    {
        return Err(ApiError::refused(format!(
            "host {name} does not list all its replicas, and may hold a replica of {volume}"
        )));
    }
    if let Some(volume) = survey.find_image_dependent(&volumes, node, None) {
        return Err(ApiError::refused(format!(
            "host {name} may have the last copy of the image of {volume}; wait until \
             `qvol image list` shows another whole and intact copy, or delete that clone"
        )));
    }
    let removal_count = catalog.policy.count_removals();
    service.execute_intent(Operation::RemoveHost { name, removal_count }).await
}

/// Returns each `qvol attach` that has the certificate of `host`, and its node if that is silent.
fn list_frontends_of(survey: &Survey, host: &Identity) -> BTreeSet<NodeId> {
    let attaches = (survey.list_frontends().into_values())
        .filter(|it| host.get_node_id(Some(&it.status.instance)) == Ok(it.id));
    let node = NodeId::from_name(&host.name);
    let silent_node = Some(node).filter(|node| !survey.answers.contains_key(node));
    attaches.map(|it| it.id).chain(silent_node).collect()
}

/// Returns a volume with the record of a guest whose frontend `is_selected`, and the remedy that ends
/// that record. A guest needs no connection to count, because an idle one reconnects only at its next request.
fn find_guest(
    volumes: &[SurveyedVolume],
    is_selected: impl Fn(NodeId) -> bool,
) -> Option<(&String, String)> {
    volumes.iter().find_map(|volume| {
        let (name, writer) = (&volume.report.name, &volume.config.as_ref()?.writer);
        let is_selected = |record: &&ClientRecord| is_selected(record.session.frontend);
        if writer.get_successor_record().filter(is_selected).is_some() {
            return Some((name, format!("run `qvol volume migrate {name} --cancel`")));
        }
        let has_writer = (writer.holders.iter())
            .filter(is_selected)
            .any(|it| writer.guest_id.is_some() && it.client.name != ClientName::Plain);
        let reader = writer.readers.iter().filter(is_selected).find(|it| it.client.is_guest());
        if !has_writer
            && let client = &reader?.client
            && writer.is_revoked_reader(client)
        {
            return Some((name, format!("run `qvol volume unfence {name} '{client}'`")));
        }
        Some((name, volume.report.describe_writer_remedy()))
    })
}

/// Whether a check fails without an answer of the store.
#[derive(Clone, Copy)]
pub(crate) enum StoreAccess {
    Required,
    /// For the commands that work while the store is down.
    Optional,
}

impl Service {
    /// Describes a volume that may have a replica on a silent disk of `node`. Only a volume's majority
    /// knows its members: a single replica and the catalog can both have missed a replacement.
    /// `survey` must cover all hosts.
    pub(crate) async fn find_unlocated_volume(
        &self,
        survey: &Survey,
        volumes: &[SurveyedVolume],
        node: NodeId,
        store_access: StoreAccess,
    ) -> ApiResult<Option<String>> {
        let is_unlocated = |volume: &SurveyedVolume| {
            let copies = || survey.list_copies(volume.location.volume).into_iter();
            !volume.is_serving()
                && (volume.location.nodes.contains(&node)
                    || !ReplicaStatus::has_majority(copies().map(|(_, copy)| copy)))
        };
        for group in survey.group_by_name(volumes) {
            let mut current = group.volumes.iter().filter(|it| !group.is_leftover(it));
            if let Some(volume) = current.find(|it| is_unlocated(it)) {
                let name = &volume.report.name;
                return Ok(Some(format!("{name}, which has no controller; see `qvol status`")));
            }
        }
        let mut hidden = self.list_hidden_volumes(survey, vec![node], store_access).await?;
        let Some((name, location)) = hidden.pop() else { return Ok(None) };
        Ok(Some(format!(
            "{name}, which no other host reports; start one of its hosts or, if it is not needed, \
             run `qvol volume delete {name} --id {} --without-majority`",
            location.volume
        )))
    }

    /// Returns the volumes that only the stored reports of `nodes` show.
    pub(crate) async fn list_hidden_volumes(
        &self,
        survey: &Survey,
        nodes: Vec<NodeId>,
        store_access: StoreAccess,
    ) -> ApiResult<Vec<(String, VolumeLocation)>> {
        let hosts = nodes.into_iter().map(|node| survey.get_name(node)).collect();
        let operation = Operation::ListUnlistedVolumes(hosts);
        let reply = match store_access {
            StoreAccess::Required => Some(self.execute_operation(operation).await?),
            StoreAccess::Optional => self.query_store(operation).await,
        };
        let Some(OperationReply::Volumes(mut volumes)) = reply else { return Ok(Vec::new()) };
        // A member that answers either shows the volume, or proves the report to be outdated.
        volumes.retain(|(_, location)| {
            !survey.is_deleted(location.volume)
                && survey.list_copies(location.volume).is_empty()
                && !location.nodes.iter().any(|node| survey.has_listed_replicas(*node))
        });
        Ok(volumes)
    }
}
