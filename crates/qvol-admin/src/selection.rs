//! Decides which volume a command means. Unlike a report, it does not guess among several.

use std::time::Duration;

use qvol_core::{
    Call, CallError, HostCall, NodeId, ReplicaStatus, Reply, VolumeId, VolumeSelector,
};

use crate::{
    cluster::Cluster, names::NameGroup, survey::Survey, surveyed_volume::SurveyedVolume, *,
};

/// Covers the time after which a lookup refuses a name that several volumes have.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(5);

impl Cluster {
    /// Returns the volume that a report on `name` describes. Unlike [`Self::select_volume`], it
    /// accepts other volumes of that name if they are known to have lost it.
    pub async fn find_owner(&self, name: &str) -> ApiResult<SurveyedVolume> {
        let (survey, volume) = self.find_volume(name).await?;
        let id = volume.location.volume;
        let mut others = survey.find_volumes(name);
        if !others.iter().any(SurveyedVolume::is_serving) {
            return Ok(volume);
        }
        others.retain(|other| other.location.volume != id);
        match self.resolve_name(name).await {
            Ok(Some(resolved)) if resolved != id => {
                let selector = VolumeSelector { name: name.into(), id: Some(resolved) };
                Ok(self.select_volume(&selector).await?.1)
            }
            Ok(_) => Ok(volume),
            Err(error) => {
                let catalog = self.get_catalog().await?;
                let is_predecessor = |other: &SurveyedVolume| {
                    volume.get_origin() == Some(other.location.volume)
                        || catalog
                            .find_successor(name, other.location.volume)
                            .is_some_and(|it| it.volume == id)
                };
                let is_newest = !others.is_empty()
                    && others.iter().all(is_predecessor)
                    && catalog.find_successor(name, id).is_none();
                if is_newest { Ok(volume) } else { Err(error) }
            }
        }
    }

    /// Returns the volume that a handshake by `name` opens, if one serves. That consults the store and
    /// other hosts, which may know of a newer volume than the cached catalog does.
    async fn resolve_name(&self, name: &str) -> ApiResult<Option<VolumeId>> {
        match self.call(Call::FindVolume(name.into()), RESOLUTION_TIMEOUT).await {
            Ok(Reply::Location(location)) => Ok(Some(location.volume)),
            Err(CallError::Refused(_)) => Err(ApiError::refused(format!(
                "several volumes have the name {name}; see `qvol volume list`, and pass --id"
            ))),
            _ => Ok(None),
        }
    }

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
        match self.find_volume(&selector.name).await {
            Ok((survey, volume)) => {
                let is_sole = volume.report.controller.is_some()
                    && volume.get_origin().is_none()
                    && survey.list_candidates(&selector.name).len() == 1;
                let id = match selector.id {
                    None if volume.is_serving() => match self.resolve_name(&selector.name).await {
                        Ok(id) => id,
                        // The survey's own refusal lists the ids.
                        Err(error) => {
                            return self
                                .survey_all()
                                .await?
                                .select_volume(selector)
                                .and(Err(error));
                        }
                    },
                    id => id,
                };
                if (is_sole || selector.id.is_some())
                    && id.is_none_or(|id| id == volume.location.volume)
                {
                    return Ok((survey, volume));
                }
            }
            Err(error) if selector.id.is_none() || error.kind == ErrorKind::Invalid => {
                return Err(error);
            }
            Err(_) => {}
        }
        let survey = self.survey_all().await?;
        let volume = survey.select_volume(selector)?;
        Ok((survey, volume))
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

    /// Includes the listed volume and a cached successor, even if another serves: their hosts may only be down.
    fn list_candidates(&self, name: &str) -> Vec<SurveyedVolume> {
        let mut volumes = self.find_volumes(name);
        if let Some(listed) = self.catalog.volumes.get(name)
            && !self.is_deleted(listed.volume)
            && volumes.iter().all(|volume| volume.location.volume != listed.volume)
        {
            volumes.push(self.describe_unknown(name, listed));
        }
        volumes.extend(NameGroup { volumes: &volumes, survey: self }.find_unreported_successor());
        volumes
    }

    /// Whether a host that answered has the volume's tombstone.
    pub fn is_deleted(&self, volume: VolumeId) -> bool {
        self.answers.values().any(|host| host.deleted_volumes.contains(&volume))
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
