//! Starts, moves, delays and ends the clients of a randomized run.

use std::time::Duration;

use super::{Fault, Repair, Run};
use crate::{
    Access, ClientIdentity, ClientIndex, NodeIndex, SECTORS_PER_BLOCK, VolumeIndex, from_millis,
    random::Draw,
};

/// More writers would mostly wait for the role.
const MAX_WRITER_COUNT: usize = 3;
/// A fault of several steps goes on after this long, even if the volume is unavailable.
const STEP_TIMEOUT: Duration = from_millis(300);

impl Run {
    /// Each TCP client gets an address of its own: two that have one identity share the role.
    fn draw_identity(&mut self, node: NodeIndex, label: Option<u32>) -> ClientIdentity {
        self.client_count += 1;
        let is_tcp = self.rng.draw_percent(self.plan.tcp_percent);
        let machine = if is_tcp { self.world.list_nodes().end + self.client_count } else { node };
        let is_guest = self.rng.draw_percent(self.plan.guest_percent);
        match label.or(is_guest.then_some(self.client_count as u32)) {
            Some(label) => ClientIdentity {
                is_pinned: self.rng.draw_percent(75),
                ..ClientIdentity::for_guest(label, machine, is_tcp)
            },
            None => ClientIdentity { is_tcp, machine: Some(machine), ..Default::default() },
        }
    }

    pub(super) fn add_writer(
        &mut self,
        node: NodeIndex,
        volume: VolumeIndex,
        label: Option<u32>,
    ) -> ClientIndex {
        if self.writers[volume].len() >= MAX_WRITER_COUNT {
            let oldest = self.writers[volume].remove(0);
            self.world.remove_client(oldest);
        }
        let identity = self.draw_identity(node, label);
        let client = self.world.add_client_as(node, volume, identity);
        self.world.set_workload(client, Some(self.plan.workload.clone()));
        self.writers[volume].push(client);
        client
    }

    /// Adds a client that reaches `volume`: a needless recovery makes a plain name ambiguous.
    pub(super) fn add_idle_client(&mut self, node: NodeIndex, volume: VolumeIndex) -> ClientIndex {
        let mut identity = self.draw_identity(node, None);
        identity.is_pinned |=
            self.plan.allows_overlapping_losses && self.plan.faults.contains(&Fault::Recover);
        self.world.add_client_as(node, volume, identity)
    }

    pub(super) fn add_reader(&mut self, volume: VolumeIndex) {
        let node = self.draw_node();
        let identity = self.draw_identity(node, None);
        let client = self.world.add_client_as(node, volume, identity);
        let workload = crate::Workload { write_percent: 0, queue_depth: 1, ..self.plan.workload };
        self.world.set_workload(client, Some(workload));
        self.readers.push(client);
    }

    pub(super) fn draw_writer(&mut self, volume: VolumeIndex) -> ClientIndex {
        self.rng.draw_item(&self.writers[volume])
    }

    /// Only a TCP client can reach another node.
    pub(super) fn reconnect_writer(&mut self, client: ClientIndex, node: NodeIndex) {
        let is_moving = self.world.get_identity(client).is_tcp && self.rng.bool();
        let node = if is_moving { node } else { self.world.get_client_node(client) };
        self.world.reconnect_client(client, node);
    }

    /// The writers exit or are killed. The next may have the same ID, as after a guest's restart.
    pub(super) fn replace_writers(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let last = self.draw_writer(volume);
        self.remove_writers(volume);
        let node = self.rng.draw_item(&[node, self.world.get_client_node(last)]);
        let label = self.world.get_identity(last).label.filter(|_| self.rng.bool());
        self.add_writer(node, volume, label);
    }

    fn remove_writers(&mut self, volume: VolumeIndex) {
        for client in std::mem::take(&mut self.writers[volume]) {
            if self.rng.bool() {
                self.stop_writer(client);
                self.world.disconnect_client(client);
            } else {
                self.world.remove_client(client);
            }
        }
    }

    /// Ends the client's workload, and waits a moment for its requests.
    fn stop_writer(&mut self, client: ClientIndex) {
        self.world.set_workload(client, None);
        self.run_until(STEP_TIMEOUT, |world| world.get_pending_count(client) == 0);
    }

    /// Often beside an earlier one, on its frontend.
    pub(super) fn add_second_writer(
        &mut self,
        node: NodeIndex,
        volume: VolumeIndex,
    ) -> ClientIndex {
        let first = self.draw_writer(volume);
        let node = self.rng.draw_item(&[node, node, self.world.get_client_node(first)]);
        self.add_writer(node, volume, None)
    }

    /// Starts a client with the same ID. The source then exits first (pre-copy), stays idle
    /// (post-copy), or resumes (a failed migration).
    pub(super) fn migrate_writer(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let source = self.draw_writer(volume);
        self.stop_writer(source);
        self.add_writer(node, volume, self.world.get_identity(source).label);
        match self.rng.u32(..3) {
            0 => {
                self.world.disconnect_client(source);
                self.writers[volume].retain(|client| *client != source);
            }
            1 => {}
            _ => {
                let pause = self.rng.draw_scale(from_millis(10), from_millis(2000));
                self.run_for(pause);
                self.world.set_workload(source, Some(self.plan.workload.clone()));
            }
        }
    }

    /// A new client's first writes are held. It resends them, perhaps through another node, and exits.
    /// They arrive when nobody has the writer role.
    pub(super) fn hold_first_writes(&mut self, node: NodeIndex, volume: VolumeIndex) {
        self.remove_writers(volume);
        let first_node = self.draw_node();
        let identity = ClientIdentity { is_tcp: true, ..self.draw_identity(first_node, None) };
        let machine = Some(self.world.list_nodes().end + self.client_count);
        let client =
            self.world.add_client_as(first_node, volume, ClientIdentity { machine, ..identity });
        self.run_until(STEP_TIMEOUT, |world| world.is_connected(client));
        let connection = self.world.hold_connection(client, false);
        let write = self.world.submit(client, Access::Write, 0..SECTORS_PER_BLOCK);
        self.world.reconnect_client(client, node);
        self.run_until(STEP_TIMEOUT, |world| {
            world.get_request(world.find_last_attempt(write)).outcome.is_some()
        });
        self.world.disconnect_client(client);
        if let Some(connection) = connection {
            let delay = self.rng.draw_scale(from_millis(1), STEP_TIMEOUT);
            self.run_for(delay);
            self.world.release_connection(connection, STEP_TIMEOUT);
            self.run_for(delay);
        }
        let successor = self.add_writer(node, volume, None);
        self.world.submit(successor, Access::Read, 0..SECTORS_PER_BLOCK);
    }

    /// Holds a TCP writer's traffic. Unless it is silent, the client soon gives the connection up, and
    /// its writes arrive after those that it resends.
    pub(super) fn hold_writer(&mut self, node: NodeIndex, volume: VolumeIndex, is_silent: bool) {
        let client = self.draw_writer(volume);
        if self.world.get_identity(client).is_tcp
            && let Some(connection) = self.world.hold_connection(client, is_silent)
        {
            if !is_silent {
                let depth = self.plan.workload.queue_depth;
                self.run_until(STEP_TIMEOUT, |world| world.get_pending_count(client) >= depth);
                self.reconnect_writer(client, node);
            } else if self.rng.bool() {
                self.add_second_writer(node, volume);
            }
            let delay = self.rng.draw_scale(from_millis(100), from_millis(10_000));
            self.repairs.push((self.world.get_time() + delay, Repair::Connection(connection)));
        }
    }
}
