//! Hosts that share no wire version with this one. They answer no survey, but may serve their volumes.

use std::collections::BTreeSet;

use qvol_core::{HostStatus, IncompatiblePeer, VolumeLocation};

use crate::{Problem, ProblemKind, survey::Survey, surveyed_volume::SurveyedVolume};

pub(crate) const UPGRADE_ACTION: &str =
    "run one release on all nodes and frontends, as the changelog's upgrade steps say";

impl Survey {
    fn list_incompatible_peers(&self) -> impl Iterator<Item = &IncompatiblePeer> {
        self.answers.values().flat_map(|status| &status.incompatible_peers)
    }

    /// A host that answers has been upgraded since, or only its `qvol attach` has not.
    fn is_silent_host(&self, peer: &IncompatiblePeer) -> bool {
        peer.is_host && self.answers.values().all(|status| status.host.name != peer.name)
    }

    /// Whether a host of `location` is silent, in a cluster in which silence may mean another release.
    /// That holds for every silent host, because another release is known only from a connection.
    pub(crate) fn may_have_incompatible_host(&self, location: &VolumeLocation) -> bool {
        location.nodes.iter().any(|node| !self.answers.contains_key(node))
            && self.list_incompatible_peers().any(|peer| self.is_silent_host(peer))
    }
}

/// Replaces the advice for `volume` if its state is unknown because of another release.
pub(crate) fn advise_upgrade(survey: &Survey, volume: &SurveyedVolume, problems: &mut [Problem]) {
    let outage = problems.iter_mut().find(|it| it.kind == ProblemKind::VolumeUnknown);
    if let Some(problem) = outage.filter(|_| survey.may_have_incompatible_host(&volume.location)) {
        problem.action = UPGRADE_ACTION.into();
    }
}

/// Reports each such peer, in place of the report that its host is unreachable.
pub(crate) fn diagnose_versions(survey: &Survey, problems: &mut Vec<Problem>) {
    for HostStatus { host, .. } in survey.answers.values() {
        if let Err(cause) = survey.catalog.policy.check_feature_level(host.feature_level) {
            let (kind, subject) = (ProblemKind::IncompatibleVersion, format!("host {}", host.name));
            let action = format!("{UPGRADE_ACTION}; until then it does not use the store");
            problems.push(Problem::new(kind, subject, cause, action));
        }
    }
    for peer in BTreeSet::from_iter(survey.list_incompatible_peers()) {
        let IncompatiblePeer { name, wire_version, .. } = peer;
        let wire_version = match wire_version {
            4 => "4 or earlier".to_owned(),
            version => version.to_string(),
        };
        let is_silent_host = survey.is_silent_host(peer);
        let subject = format!("{} {name}", if peer.is_host { "host" } else { "frontend" });
        problems.retain(|it| it.kind != ProblemKind::HostUnreachable || it.subject != subject);
        let cause = match is_silent_host {
            true => format!(
                "it speaks wire version {wire_version}, so its volumes' state is unknown here"
            ),
            false => format!(
                "a process with its certificate spoke wire version {wire_version} within the last 30 s"
            ),
        };
        let mut problem =
            Problem::new(ProblemKind::IncompatibleVersion, subject, cause, UPGRADE_ACTION.into());
        if !is_silent_host {
            problem.severity = crate::Severity::Warning;
        }
        problems.push(problem);
    }
}
