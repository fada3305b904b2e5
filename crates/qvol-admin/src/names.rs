//! Classifies the volumes of one name. There is one, unless a host has missed a deletion, the store
//! has lost the name, or a release before 0.3.0 has reused it.

use std::collections::{HashMap, HashSet};

use qvol_core::{VolumeConfig, VolumeId, VolumeState};

use crate::{liveness::MIN_OUTAGE_DURATION, survey::Survey, surveyed_volume::SurveyedVolume, *};

/// The volumes that have one name and are not known to be deleted.
pub struct NameGroup<'a> {
    pub volumes: &'a [SurveyedVolume],
    pub survey: &'a Survey,
}

impl SurveyedVolume {
    /// Whether the volume has a controller, or a member that hears one.
    pub fn is_serving(&self) -> bool {
        // A recovered volume whose writes wait for a second voter serves reads.
        let is_sole_voter =
            |it: &VolumeConfig| it.voters.len() == 1 && self.report.controller.is_some();
        self.config
            .as_deref()
            .is_some_and(|it| self.report.state != VolumeState::Unavailable || is_sole_voter(it))
    }

    /// Whether only the catalog mentions the volume, and one of its hosts has not answered.
    fn is_silent(&self) -> bool {
        self.config.is_none() && self.report.replicas.iter().any(|replica| replica.fault.is_none())
    }
}

impl NameGroup<'_> {
    /// Returns the indexes of the volumes that the name may mean, the most likely first. A report
    /// takes the first, and a command needs that there is no other.
    pub fn list_contenders(&self) -> Vec<usize> {
        let mut indexes = Vec::from_iter(0..self.volumes.len());
        indexes.retain(|index| {
            self.volumes[*index].is_serving() || !self.is_superseded(&self.volumes[*index])
        });
        indexes.sort_by_key(|index| {
            let volume = &self.volumes[*index];
            (self.is_leftover(volume), self.has_other_owner(volume), !self.is_listed(volume))
        });
        indexes
    }

    /// Whether `volume` has no majority, and was deleted or has lost its name. One that keeps the plain
    /// name from a serving volume is not.
    pub fn is_leftover(&self, volume: &SurveyedVolume) -> bool {
        let (catalog, id) = (&self.survey.catalog, volume.location.volume);
        let is_replaced_by = |it: &SurveyedVolume| it.is_serving() && !self.has_other_owner(it);
        let mut configs =
            self.volumes.iter().filter(|it| it.is_serving()).flat_map(|it| &it.config);
        let is_rival_of =
            |it: &VolumeConfig| it.recovered_from != Some(id) && catalog.is_rival(&it.into(), id);
        let is_only_cached =
            volume.config.is_none() && catalog.find_other_owner(&volume.report.name, id).is_none();
        !volume.is_serving()
            && (volume.is_deleted || is_only_cached || !configs.any(|it| is_rival_of(it)))
            && (volume.is_deleted
                || self.survey.catalog.is_leftover(&volume.report.name, volume.location.volume)
                || self.is_superseded(volume)
                || (!volume.is_silent() && self.volumes.iter().any(is_replaced_by)))
    }

    fn is_listed(&self, volume: &SurveyedVolume) -> bool {
        let listed = self.survey.catalog.volumes.get(&volume.report.name);
        listed.is_some_and(|listed| listed.volume == volume.location.volume)
    }

    /// Whether another volume of this name was recovered from `volume`, or created after its deletion.
    fn is_superseded(&self, volume: &SurveyedVolume) -> bool {
        let id = volume.location.volume;
        self.volumes.iter().any(|other| {
            other.config.as_ref().is_some_and(|it| it.predecessors.contains(&id))
                || (other.get_origin() == Some(id)
                    && !self.survey.catalog.is_leftover(&other.report.name, other.location.volume))
        })
    }

    /// Whether a handshake refuses the plain name if only `volume` serves.
    fn has_other_owner(&self, volume: &SurveyedVolume) -> bool {
        let Some(config) = &volume.config else { return false };
        let catalog = &self.survey.catalog;
        let listed = catalog.volumes.get(&config.name).filter(|_| self.survey.is_catalog_current);
        self.volumes.iter().any(|other| {
            let (stored_owner, id) = (listed.map(|it| it.volume), other.location.volume);
            catalog.is_name_owned_by(config, stored_owner, id, other.get_origin())
        })
    }

    /// Reports a conflict, and each leftover.
    pub fn diagnose(&self) -> Vec<Problem> {
        let build_problem = |kind, cause, action| {
            Problem::new(kind, format!("volume {}", self.volumes[0].report.name), cause, action)
        };
        let (leftovers, contenders): (Vec<_>, Vec<_>) =
            self.volumes.iter().partition(|volume| self.is_leftover(volume));
        let mut problems = Vec::from_iter(leftovers.into_iter().map(|volume| {
            let VolumeReport { name, id, .. } = &volume.report;
            let recovery = volume.is_deleted.then(|| {
                format!("; if a restore was to undo its deletion, run `qvol volume recover {name} --id {id}`")
            });
            build_problem(
                ProblemKind::LeftoverVolume,
                format!(
                    "hosts hold copies of an earlier volume of this name: {}",
                    describe_volume(volume)
                ),
                format!("if nothing in them is needed, run {}{}", format_delete_command(volume), recovery.unwrap_or_default()),
            )
        }));
        let abandoned_volumes = &self.survey.catalog.abandoned_volumes;
        match contenders[..] {
            [volume] if abandoned_volumes.contains_key(&volume.location.volume) => {
                problems.push(build_problem(
                    ProblemKind::LeftoverVolume,
                    format!(
                        "it was deleted without a majority, and serves again: {}",
                        describe_volume(volume)
                    ),
                    format!(
                        "copy what is needed to a new volume, and run {}",
                        format_delete_command(volume)
                    ),
                ));
            }
            [_, _, ..] => {
                let descriptions = Vec::from_iter(contenders.iter().map(|it| describe_volume(it)));
                let commands =
                    Vec::from_iter(contenders.iter().map(|it| format_delete_command(it)));
                problems.push(build_problem(
                    ProblemKind::NameConflict,
                    format!(
                        "several volumes have this name, so only clients that name an id are \
                         served: {}",
                        descriptions.join("; ")
                    ),
                    format!(
                        "back up the one that is not needed, and run {}",
                        commands.join(" or ")
                    ),
                ));
            }
            _ => {}
        }
        problems
    }
}

/// Reports each copy of a deleted volume that `volumes` lacks, and that has long waited for its voters.
pub(crate) fn diagnose_missed_deletions(
    survey: &Survey,
    volumes: &[SurveyedVolume],
) -> Vec<Problem> {
    let deleted = survey.answers.values().flat_map(|host| &host.deleted_volumes);
    let mut hidden: HashSet<&VolumeId> = deleted.collect();
    volumes.iter().for_each(|volume| _ = hidden.remove(&volume.location.volume));
    let copies = (survey.answers.values())
        .flat_map(|host| host.list_running_replicas().map(move |copy| (&host.host.name, copy)))
        .filter(|(_, it)| {
            it.controller_absence >= Some(MIN_OUTAGE_DURATION) && hidden.contains(&it.volume)
        });
    let problems = copies.filter_map(|(host, copy)| {
        let VolumeConfig { name, volume, voters, .. } = copy.config.as_deref()?;
        let deletion = format!(
            "if nothing in the copy is needed, run `qvol volume delete {name} --id {volume} --without-majority`"
        );
        let action = match voters.iter().find(|voter| !survey.has_shard_answered(**voter)) {
            None => format!("upgrade its other hosts or, {deletion}"),
            Some(voter) if copy.condition.may_be_restored() => format!(
                "start {} with its disk or, {deletion}. If a restore was to undo the deletion, run \
                 `qvol volume recover {name} --id {volume}`",
                survey.get_name(voter.node)
            ),
            Some(voter) => format!(
                "start {silent} with its disk or, {deletion}. If it is needed, and {silent} is gone for \
                 good, run `qvol host remove {silent}`, and `qvol volume recover {name} --id {volume}`",
                silent = survey.get_name(voter.node)
            ),
        };
        Some(Problem::new(
            ProblemKind::LeftoverVolume,
            format!("volume {name}"),
            format!("it was deleted, and its copy on {host} stays until its other hosts confirm that"),
            action,
        ))
    });
    problems.collect()
}

/// Returns the name of each recovered volume, by the id of its source.
pub(crate) fn list_recovered_names(volumes: &[SurveyedVolume]) -> HashMap<VolumeId, &str> {
    volumes.iter().filter_map(|it| Some((it.get_origin()?, it.report.name.as_str()))).collect()
}

/// Adds the command that ends the outage of `volume` if nobody needs that. Only the operator knows:
/// the source of a recovery may have served since, and a restored host may hold a deleted volume.
pub(crate) fn add_deletion_advice(
    problems: &mut [Problem],
    volume: &SurveyedVolume,
    recovered_names: &HashMap<VolumeId, &str>,
) {
    use ProblemKind::{VolumeUnavailable, VolumeUnknown};
    let outages =
        problems.iter_mut().filter(|it| matches!(it.kind, VolumeUnavailable | VolumeUnknown));
    let is_confirmed = || {
        !volume.is_serving()
            && !volume.report.has_intact_majority()
            && volume.report.is_outage_confirmed()
    };
    for Problem { action, .. } in outages.filter(|_| is_confirmed()) {
        let command = format_delete_command(volume);
        *action = match recovered_names.get(&volume.location.volume) {
            Some(name) => format!(
                "it was recovered as {name}; if it is not needed, run {command}; otherwise: {action}"
            ),
            None => format!("{action}; if it is not needed, run {command}"),
        };
    }
}

fn describe_volume(volume: &SurveyedVolume) -> String {
    let nodes = Vec::from_iter(volume.report.replicas.iter().map(|replica| replica.node.as_str()));
    let state = if volume.is_serving() { "serving" } else { "no majority" };
    format!("{} on {} ({state})", volume.report.id, nodes.join(", "))
}

fn format_delete_command(volume: &SurveyedVolume) -> String {
    let VolumeReport { name, id, .. } = &volume.report;
    let option = if volume.is_serving() { "" } else { " --without-majority" };
    format!("`qvol volume delete {name} --id {id}{option}`")
}
