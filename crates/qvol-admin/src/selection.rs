//! Decides which volume a command means. Unlike a report, it does not guess among several.

use std::time::Duration;

use qvol_core::{
    Call, CallError, HostCall, NodeId, ReplicaStatus, Reply, VolumeId, VolumeSelector,
};

use crate::{
    cluster::{Cluster, Coverage},
    liveness::Witnesses,
    names::NameGroup,
    survey::{Survey, is_restored},
    surveyed_volume::SurveyedVolume,
    *,
};

/// A lookup refuses a name 3 s after it has found a second volume.
const NAME_CHECK_TIMEOUT: Duration = Duration::from_millis(4500);

impl Cluster {
    /// Fails unless `volume`, which a request's body names, is one that `selector` allows.
    pub async fn check_selector(
        &self,
        selector: &VolumeSelector,
        volume: VolumeId,
    ) -> ApiResult<()> {
        let mismatch = ApiError::invalid(format!(
            "the request's body is for volume {volume}, which is not {selector}"
        ));
        if !selector.allows_id(volume) {
            return Err(mismatch);
        }
        let catalog = self.get_catalog().await?;
        if catalog.volumes.get(&selector.name).is_some_and(|listed| listed.volume == volume) {
            return Ok(());
        }
        let nodes = Vec::from_iter(catalog.hosts.keys().copied());
        let mut error = ApiError::unavailable(format!(
            "cannot determine whether volume {volume} is {selector}, because no host that answered knows it"
        ));
        for reply in self.ask_hosts(&nodes, HostCall::ListCopies(volume)).await.values() {
            if let Reply::Copies(copies) = reply
                && let Some(config) = copies.get_newest_config()
            {
                // A tombstone that came from the store has no name.
                if !config.name.is_empty() {
                    return (config.name == selector.name).then_some(()).ok_or(mismatch);
                }
                error = ApiError::volume_not_found(&selector.to_string());
            }
        }
        Err(error)
    }

    /// Asks all hosts only if the volume's own leave a doubt.
    pub async fn select_volume(
        &self,
        selector: &VolumeSelector,
    ) -> ApiResult<(Survey, SurveyedVolume)> {
        self.select_volume_with(selector, Coverage::AllHosts).await
    }

    pub async fn select_volume_with(
        &self,
        selector: &VolumeSelector,
        coverage: Coverage,
    ) -> ApiResult<(Survey, SurveyedVolume)> {
        let (survey, volume) = match self.find_volume(&selector.name, coverage).await {
            Ok((survey, volume)) => {
                let is_sole = volume.report.controller.is_some()
                    && survey.list_candidates(&selector.name).len() == 1;
                match selector.id.map_or(is_sole, |id| id == volume.location.volume) {
                    true => (survey, volume),
                    false => self.select_among_all(selector).await?,
                }
            }
            Err(error) if selector.id.is_none() || error.kind == ErrorKind::Invalid => {
                return Err(error);
            }
            Err(_) => self.select_among_all(selector).await?,
        };
        if selector.id.is_none() && volume.is_serving() && !self.check_name(&volume).await? {
            return self.select_among_all(selector).await;
        }
        Ok((survey, volume))
    }

    async fn select_among_all(
        &self,
        selector: &VolumeSelector,
    ) -> ApiResult<(Survey, SurveyedVolume)> {
        let survey = self.survey_all().await?;
        let volume = survey.select_volume(selector)?;
        Ok((survey, volume))
    }

    /// Whether a handshake with the plain name would open `volume`. Fails if it would be refused,
    /// because this node's catalog and the volume's own hosts may not know another volume of that name.
    async fn check_name(&self, volume: &SurveyedVolume) -> ApiResult<bool> {
        let name = &volume.report.name;
        match self.call_once(Call::FindVolume(name.as_str().into()), NAME_CHECK_TIMEOUT).await {
            Ok(Reply::Location(location)) => Ok(location.volume == volume.location.volume),
            Err(CallError::Refused(_)) => Err(ApiError::refused(format!(
                "several volumes have the name {name}; see `qvol status`, and pass --id"
            ))),
            _ => Ok(false),
        }
    }
}

impl Survey {
    /// The survey must cover all hosts.
    pub fn select_volume(&self, selector: &VolumeSelector) -> ApiResult<SurveyedVolume> {
        let name = &selector.name;
        let mut volumes = self.list_candidates(name);
        volumes.retain(|volume| selector.allows_id(volume.location.volume));
        let contenders = NameGroup { volumes: &volumes, survey: self }.list_contenders();
        if contenders.len() > 1 {
            let ids = Vec::from_iter(contenders.iter().map(|it| volumes[*it].report.id.as_str()));
            return Err(ApiError::refused(format!(
                "the volumes {} all have the name {name}, and one may be a leftover of a deleted \
                 volume; see `qvol volume list`, and pass --id",
                ids.join(", ")
            )));
        }
        contenders.first().map(|index| volumes.swap_remove(*index)).ok_or_else(|| {
            match selector.id {
                Some(id) if self.is_deleted(id) => {
                    ApiError::volume_not_found(&selector.to_string())
                }
                _ => self.build_lookup_error(&selector.to_string()),
            }
        })
    }

    /// Includes the listed volume and a recorded owner, even if another serves: their hosts may only be down.
    fn list_candidates(&self, name: &str) -> Vec<SurveyedVolume> {
        let mut volumes = self.find_volumes(name);
        let owners = volumes.iter().filter_map(|it| it.config.as_ref()?.name_owner.clone());
        for known in Vec::from_iter(owners.chain(self.catalog.volumes.get(name).cloned())) {
            if !self.is_deleted(known.volume)
                && volumes.iter().all(|volume| volume.location.volume != known.volume)
            {
                volumes.push(self.describe_unknown(name, &known, &Witnesses::new(&self.answers)));
            }
        }
        volumes
    }

    /// Whether a host that answered has the volume's tombstone, and no restore has undone that deletion.
    pub fn is_deleted(&self, volume: VolumeId) -> bool {
        self.answers.values().any(|host| host.deleted_volumes.contains(&volume))
            && !is_restored(self.list_copies(volume).into_iter().map(|(_, copy)| copy))
    }

    /// Returns the volume's replicas that are not pending, whether or not they are members.
    pub fn list_copies(&self, volume: VolumeId) -> Vec<(NodeId, &ReplicaStatus)> {
        (self.answers.iter())
            .flat_map(|(node, host)| host.list_running_replicas().map(|replica| (*node, replica)))
            .filter(|(_, replica)| replica.volume == volume && replica.config.is_some())
            .collect()
    }
}

impl SurveyedVolume {
    /// Returns the volume that this one was recovered from.
    pub fn get_origin(&self) -> Option<VolumeId> {
        self.config.as_ref()?.recovered_from
    }
}
