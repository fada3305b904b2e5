//! The requests that read or change the cluster's policy: revocations and upgrades.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use axum::{Json, extract::State};
use qvol_catalog::Operation;
use qvol_core::{ClusterPolicy, FrontendStatus};
use qvol_transport::credentials::parse_serial;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ApiError, ApiResult, frontends::MAX_FRONTEND_SILENCE, service::Service, survey::Survey,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostVersion {
    /// Empty for a release before 0.3.0.
    pub release: String,
    pub feature_level: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct UpgradeReport {
    /// The highest feature level that nodes may use. A binary below it refuses to start.
    pub cluster_version: u32,
    /// The highest feature level of any host.
    pub target_version: u32,
    /// An upgrade has begun and is not finalized, so any host can return to the earlier release.
    pub can_roll_back: bool,
    /// By host name, as each host last announced it.
    pub hosts: BTreeMap<String, HostVersion>,
    /// The running `qvol attach` processes, by `HOSTNAME:SOCKET`.
    #[serde(default)]
    pub frontends: BTreeMap<String, HostVersion>,
}

impl From<&Survey> for UpgradeReport {
    fn from(survey: &Survey) -> Self {
        let catalog = &survey.catalog;
        let mut frontends = Vec::from_iter(survey.list_frontends().into_values());
        frontends.retain(|frontend| frontend.silence <= MAX_FRONTEND_SILENCE);
        // Of two with one name, the map keeps the last.
        frontends.sort_by_key(|frontend| Reverse(frontend.status.feature_level));
        let frontends = frontends.into_iter().map(|frontend| {
            let FrontendStatus { instance, release, feature_level, .. } = &*frontend.status;
            (
                instance.clone(),
                HostVersion { release: release.clone(), feature_level: *feature_level },
            )
        });
        let cluster_version = catalog.policy.get_cluster_version();
        let target_version =
            catalog.hosts.values().map(|it| it.feature_level).fold(cluster_version, u32::max);
        let hosts = catalog.hosts.values().map(|host| {
            (
                host.name.clone(),
                HostVersion { release: host.release.clone(), feature_level: host.feature_level },
            )
        });
        Self {
            cluster_version,
            target_version,
            can_roll_back: target_version > cluster_version,
            hosts: hosts.collect(),
            frontends: frontends.collect(),
        }
    }
}

/// This node's copy of the cluster's policy.
#[utoipa::path(get, path = "/v1/policy", responses((status = OK, description = "Success", body = Object)))]
pub async fn get_policy(
    State(service): State<Arc<Service>>,
) -> ApiResult<Json<Arc<ClusterPolicy>>> {
    Ok(Json(service.cluster.get_catalog().await?.policy))
}

/// The versions of the hosts, the frontends and the cluster.
#[utoipa::path(get, path = "/v1/upgrade", responses((status = OK, description = "Success", body = UpgradeReport)))]
pub async fn get_upgrade(State(service): State<Arc<Service>>) -> ApiResult<Json<UpgradeReport>> {
    Ok(Json((&service.cluster.survey_all().await?).into()))
}

/// Raises the cluster's version to that of its hosts, which ends rollbacks. Needs the store.
#[utoipa::path(post, path = "/v1/upgrade/finalization", responses((status = OK, description = "Success")))]
pub async fn finalize_upgrade(State(service): State<Arc<Service>>) -> ApiResult<()> {
    let report = UpgradeReport::from(&service.cluster.survey_all().await?);
    let mut outdated =
        report.frontends.iter().filter(|(_, it)| it.feature_level < report.target_version);
    if let Some((name, version)) = outdated.next().filter(|_| report.can_roll_back) {
        return Err(ApiError::refused(format!(
            "`qvol attach` on {name} has feature level {}, and the upgrade needs {}: upgrade or \
             stop it, or revoke its certificate",
            version.feature_level, report.target_version
        )));
    }
    service.execute_intent(Operation::FinalizeUpgrade(report.target_version)).await
}

/// The serial of the certificate that has sent a request.
#[derive(Clone)]
pub struct CallerSerial(pub Arc<str>);

pub async fn revoke_certificate(
    service: &Service,
    serial: &str,
    caller: &CallerSerial,
) -> ApiResult<()> {
    let serial = parse_serial(serial).map_err(ApiError::invalid)?;
    if serial == *caller.0 {
        return Err(ApiError::refused(format!(
            "{serial} is this request's own certificate, and may be the last of an admin: issue \
             another with `qvol cert issue admin --all-tenants`, and revoke it with that one"
        )));
    }
    service.execute_intent(Operation::RevokeCertificate(serial)).await
}
