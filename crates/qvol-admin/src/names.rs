//! Says which of several volumes has their name, as a handshake decides it, and what the others are.

use qvol_core::{VolumeConfig, VolumeState};

use crate::{survey::Survey, surveyed_volume::SurveyedVolume, *};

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
        // What a recovery left behind yields to the recovered volume, unless it serves again.
        indexes.retain(|index| {
            self.volumes[*index].is_serving() || !self.is_superseded(&self.volumes[*index])
        });
        indexes.sort_by_key(|index| {
            let volume = &self.volumes[*index];
            // The listed volume keeps its name while its hosts are down.
            let is_owner =
                self.is_listed(volume) && (volume.config.is_some() || volume.is_silent());
            (self.is_superseded(volume), !is_owner, !volume.is_serving(), volume.config.is_none())
        });
        indexes
    }

    /// Whether `volume` has no majority, and another is served under its name or recovered from it.
    pub fn is_leftover(&self, volume: &SurveyedVolume) -> bool {
        let has_successor = || self.volumes.iter().any(SurveyedVolume::is_serving);
        !volume.is_serving()
            && (self.is_superseded(volume) || (has_successor() && !self.is_in_conflict()))
    }

    fn is_listed(&self, volume: &SurveyedVolume) -> bool {
        let listed = self.survey.catalog.volumes.get(&volume.report.name);
        listed.is_some_and(|listed| listed.volume == volume.location.volume)
    }

    fn is_superseded(&self, volume: &SurveyedVolume) -> bool {
        let mut configs = self.volumes.iter().filter_map(|other| other.config.as_ref());
        configs.any(|config| config.recovered_from == Some(volume.location.volume))
    }

    /// Whether handshakes by the plain name are refused, or would be if all volumes served.
    fn is_in_conflict(&self) -> bool {
        let serving = Vec::from_iter(self.volumes.iter().filter(|volume| volume.is_serving()));
        match serving[..] {
            [] => {
                let reported = self.volumes.iter().filter(|volume| volume.config.is_some());
                reported.filter(|volume| !self.is_superseded(volume)).count() > 1
            }
            [sole] => {
                let has_lost_name = |volume: &SurveyedVolume| {
                    self.is_superseded(volume)
                        || self
                            .survey
                            .catalog
                            .has_lost_name(&volume.report.name, volume.location.volume)
                };
                let successor = self.survey.catalog.successors.get(&sole.location.volume);
                let may_be_owner = |other: &SurveyedVolume| match self.survey.is_catalog_current {
                    _ if successor.is_some_and(|it| it.volume == other.location.volume) => true,
                    true => !self.is_listed(sole),
                    // A volume that an outdated catalog does not know is newer than the listed one.
                    false => other.config.is_some() && !self.is_listed(other),
                };
                let has_other_owner = self.volumes.iter().any(|it| {
                    !it.is_serving() && !has_lost_name(it) && (it.is_silent() || may_be_owner(it))
                });
                // After several recoveries without the store, the store may list an earlier volume.
                let mut configs = self.volumes.iter().filter_map(|it| it.config.as_ref());
                let abandoned = &self.survey.catalog.abandoned_volumes;
                let has_descendant = sole.config.as_ref().is_some_and(|own| {
                    configs.any(|it| it.may_descend_from(own, abandoned.contains_key(&it.volume)))
                });
                self.volumes.len() > 1 && (has_other_owner || has_descendant || has_lost_name(sole))
            }
            _ => true,
        }
    }

    /// Returns the successor of a serving volume, if only the node's cache knows of it.
    pub fn find_unreported_successor(&self) -> Option<SurveyedVolume> {
        self.volumes.iter().filter(|volume| volume.is_serving()).find_map(|volume| {
            let successor = self.survey.catalog.successors.get(&volume.location.volume)?;
            let is_reported = self.survey.is_deleted(successor.volume)
                || self.volumes.iter().any(|it| it.location.volume == successor.volume);
            (!is_reported).then(|| self.survey.describe_unknown(&volume.report.name, successor))
        })
    }

    /// Reports a conflict, and each leftover.
    pub fn diagnose(&self) -> Vec<Problem> {
        let (leftovers, mut contenders): (Vec<_>, Vec<_>) =
            self.volumes.iter().partition(|volume| self.is_leftover(volume));
        let mut problems = Vec::from_iter(leftovers.into_iter().map(|volume| {
            let kind = if self.is_superseded(volume) { "the recovery kept" } else { "hosts hold" };
            Problem::new(
                ProblemKind::LeftoverVolume,
                format!("volume {}", volume.report.name),
                format!(
                    "{kind} copies of another volume of this name: {}",
                    describe_volume(volume)
                ),
                format!("if nothing in them is needed, run {}", format_delete_command(volume)),
            )
        }));
        let successor = self.find_unreported_successor();
        contenders.extend(&successor);
        if successor.is_some() || self.is_in_conflict() {
            let descriptions = Vec::from_iter(contenders.iter().map(|it| describe_volume(it)));
            let commands = Vec::from_iter(contenders.iter().map(|it| format_delete_command(it)));
            problems.push(Problem::new(
                ProblemKind::NameConflict,
                format!("volume {}", self.volumes[0].report.name),
                format!(
                    "several volumes have this name, so only clients that name an id are served: {}",
                    descriptions.join("; ")
                ),
                format!("back up the one that is not needed, and run {}", commands.join(" or ")),
            ));
        } else if let [volume] = contenders[..]
            && volume.is_serving()
            && self.survey.catalog.abandoned_volumes.contains_key(&volume.location.volume)
        {
            problems.push(Problem::new(
                ProblemKind::LeftoverVolume,
                format!("volume {}", volume.report.name),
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
        problems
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
