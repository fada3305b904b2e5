//! One volume as the hosts reported it.

use std::sync::Arc;

use qvol_core::{VolumeConfig, VolumeLocation};

use crate::{EventReport, VolumeReport};

pub struct SurveyedVolume {
    pub location: VolumeLocation,
    /// The newest config that a node reported.
    pub config: Option<Arc<VolumeConfig>>,
    /// Its `replicas` are in the order of `location.nodes`.
    pub report: VolumeReport,
}

impl SurveyedVolume {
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
