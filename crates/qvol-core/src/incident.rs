//! What a node has found wrong with a volume, and keeps for the operator until it restarts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Message, VolumeId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum IncidentKind {
    /// An invariant of the protocol does not hold, which is a bug. The node has stopped the volume's
    /// controller and replicas. Its frontend goes on, through the other hosts.
    InvariantViolated,
    /// A disk has lost state, and its replica counted in a quorum before that was found.
    StateLost,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incident {
    pub volume: VolumeId,
    pub kind: IncidentKind,
    pub description: String,
}

/// The first incident of each kind, for each volume.
#[derive(Clone, Debug, Default)]
pub(crate) struct Incidents {
    descriptions: BTreeMap<(VolumeId, IncidentKind), String>,
    /// The volumes that another part of this process has stopped.
    stopped_elsewhere: Vec<VolumeId>,
    has_new_stop: bool,
}

impl Incidents {
    /// Logs and keeps the incident, unless the volume has had one of this kind.
    pub fn record(&mut self, volume: VolumeId, kind: IncidentKind, description: String) {
        self.descriptions.entry((volume, kind)).or_insert_with(|| {
            tracing::error!(%volume, ?kind, "{description}");
            self.has_new_stop |= kind == IncidentKind::InvariantViolated;
            description
        });
    }

    /// Keeps an incident that a shard has logged.
    pub fn insert(&mut self, Incident { volume, kind, description }: Incident) {
        self.has_new_stop |= kind == IncidentKind::InvariantViolated;
        self.descriptions.entry((volume, kind)).or_insert(description);
    }

    /// Returns whether a volume has been stopped since the last call.
    pub fn take_new_stop(&mut self) -> bool {
        std::mem::take(&mut self.has_new_stop)
    }

    pub fn list_stopped_volumes(&self) -> Vec<VolumeId> {
        let stops =
            self.descriptions.keys().filter(|(_, it)| *it == IncidentKind::InvariantViolated);
        stops.map(|(volume, _)| *volume).collect()
    }

    pub fn set_stopped_elsewhere(&mut self, volumes: Vec<VolumeId>) {
        self.stopped_elsewhere = volumes;
    }

    pub fn remove_volume(&mut self, volume: VolumeId) {
        self.descriptions.retain(|(other, _), _| *other != volume);
    }

    pub fn is_stopped(&self, volume: VolumeId) -> bool {
        self.descriptions.contains_key(&(volume, IncidentKind::InvariantViolated))
            || self.stopped_elsewhere.contains(&volume)
    }

    /// Whether `message` is from or for a role that has been stopped.
    pub fn is_blocked(&self, message: &Message) -> bool {
        !(self.descriptions.is_empty() && self.stopped_elsewhere.is_empty())
            && match message {
                Message::ToReplica(address, _) | Message::FromReplica(address, _) => {
                    self.is_stopped(address.volume)
                }
                Message::AllocateReplica { volume, .. } => self.is_stopped(*volume),
                _ => false,
            }
    }

    pub fn list_all(&self) -> Vec<Incident> {
        let incidents = self.descriptions.iter().map(|(&(volume, kind), description)| Incident {
            volume,
            kind,
            description: description.clone(),
        });
        incidents.collect()
    }
}

/// Checks an invariant of the protocol, in release builds too, and returns whether it holds. If not,
/// the volume is stopped on this node, and the caller must return without acting on its state.
///
/// The arguments are the `Context`, the `VolumeId`, the condition, and a message as for `format!`.
macro_rules! check_invariant {
    ($context:expr, $volume:expr, $condition:expr, $($message:tt)+) => {{
        let is_valid: bool = $condition;
        if !is_valid {
            $context.stop_volume($volume, format!($($message)+));
        }
        is_valid
    }};
}
pub(crate) use check_invariant;
