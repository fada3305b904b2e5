//! The planned restart, in which the next process continues the clients' connections.

use qvol_core::Gateway;

use super::{NodeIndex, World, machine::Process};
use crate::from_millis;

impl World {
    /// Returns false if the restart was cancelled, or the node does not run.
    pub fn restart_in_place(&mut self, node: NodeIndex) -> bool {
        let Some(process) = &mut self.machines[node].process else { return false };
        let token = process.gateway.start_restart();
        self.trace(format_args!("n{node} starts a planned restart"));
        self.wake_threads(node);
        let is_ready = self.wait_for_gateway(node, Gateway::has_handed_over) && {
            self.machines[node].unread_requests = Some(Vec::new());
            self.wait_for_gateway(node, Gateway::is_quiescent)
        };
        let requests = self.machines[node].unread_requests.take().unwrap_or_default();
        let Some(process) = &mut self.machines[node].process else { return false };
        if is_ready {
            let saved = process.gateway.save_frontend();
            self.stop_process(node);
            // The simulator opens a handshake again by reconnecting.
            for client in self.machines[node].clients.clone() {
                if !self.is_connected(client) {
                    self.abandon_connection(client);
                }
            }
            self.start_node(node);
            let process = self.machines[node].process.as_mut().expect("the node has started");
            process.gateway.restore_frontend(saved);
        } else {
            process.gateway.cancel_restart(token);
        }
        requests.into_iter().for_each(|request| self.push_input(node, request));
        is_ready
    }

    fn wait_for_gateway(&mut self, node: NodeIndex, condition: fn(&Gateway) -> bool) -> bool {
        let is_met = |it: &Process| {
            !it.is_paused && it.gateway_thread.inbox.is_empty() && condition(&it.gateway)
        };
        self.try_run_until(from_millis(2000), |world| {
            world.machines[node].process.as_deref().is_some_and(is_met)
        })
    }
}
