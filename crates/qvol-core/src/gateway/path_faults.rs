//! Moves controllers away from hosts that no route serves.

use std::sync::Arc;

use super::Gateway;
use crate::{Message, NodeId, VolumeConfig, context::Context, paths::PathFault};

impl Context {
    /// Whether neither the direct path to `node` nor a relay completes data.
    pub fn is_impaired(&self, node: NodeId) -> bool {
        self.path_faults.contains(&PathFault { peer: node, relay: None })
    }

    /// Whether a controller here could get data to a quorum of `config`.
    pub fn has_paths_to_quorum(&self, config: &VolumeConfig) -> bool {
        config.has_quorum(|member| !self.is_impaired(member.node))
    }
}

impl Gateway {
    /// `peer` is late on its own link, and has just answered another host. A route trial follows, so an
    /// early failover would only move its controllers away and back.
    pub fn handle_relayed_answer(&mut self, peer: NodeId) {
        self.context.suspicions.record_relayed_answer(peer, self.context.now);
    }

    /// Takes the current [`crate::paths::PathSelector::list_faults`].
    pub fn set_path_faults(&mut self, faults: &Arc<[PathFault]>) {
        let context = &mut self.context;
        if context.path_faults == *faults {
            return;
        }
        let controllers = self.controllers.values();
        let served =
            Vec::from_iter(controllers.filter(|it| context.has_paths_to_quorum(it.get_config())));
        for fault in faults.iter().filter(|it| it.relay.is_some()) {
            if !context.path_faults.contains(fault) {
                context.suspicions.record_relayed_answer(fault.peer, context.now);
            }
        }
        context.path_faults = faults.clone();
        for controller in served {
            let config = controller.get_config();
            // The members may be cut off, so the writer's node finds the successor. A writer on this
            // host has the same paths, wherever the controller is.
            let node = config.writer.get_holder_session().map_or(context.id, |it| it.frontend);
            if node != context.id && !context.has_paths_to_quorum(config) {
                context.send(node, Message::TakeOver(config.clone()));
            }
        }
        self.frontend.tick(context, true);
    }
}
