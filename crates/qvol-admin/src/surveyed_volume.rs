//! One volume as the hosts reported it.

use std::sync::Arc;

use qvol_core::{NodeId, VolumeConfig, VolumeLocation};

use crate::{EventReport, VolumeReport};

pub struct SurveyedVolume {
    pub location: VolumeLocation,
    /// Without a controller, the hosts that only the catalog names. `config` may be the older of the two.
    pub other_nodes: Vec<NodeId>,
    /// The newest config that a node reported.
    pub config: Option<Arc<VolumeConfig>>,
    /// Its `replicas` are in the order of `location.nodes`.
    pub report: VolumeReport,
    /// A host has its tombstone, which cannot remove its remaining copies.
    pub is_deleted: bool,
}

impl SurveyedVolume {
    pub fn list_possible_hosts(&self) -> impl Iterator<Item = NodeId> {
        self.location.nodes.iter().chain(&self.other_nodes).copied()
    }

    /// Returns the report with the volume's recent events.
    pub fn into_detailed_report(self) -> VolumeReport {
        let events =
            self.config.iter().flat_map(|config| &config.events).map(|event| EventReport {
                unix_time: event.unix_time,
                epoch: event.epoch,
                generation: event.generation,
                description: event.description.clone(),
            });
        VolumeReport { events: events.collect(), ..self.report }
    }
}
