//! Starts, migrates, delays and ends the clients of a randomized run.

use std::time::Duration;

use qvol_core::CommandAction;

use super::{Fault, Repair, Run};
use crate::{
    Access, ClientIdentity, ClientIndex, NodeIndex, SECTORS_PER_BLOCK, VolumeIndex, from_millis,
    identity::parse_guest_id, random::Draw,
};

/// More writers would mostly be refused.
const MAX_WRITER_COUNT: usize = 3;
/// A fault of several steps goes on after this long, even if the volume is unavailable.
const STEP_TIMEOUT: Duration = from_millis(300);

impl Run {
    pub(super) fn allocate_label(&mut self) -> u32 {
        self.client_count += 1;
        self.client_count as u32
    }

    /// Each TCP client gets an address of its own: two that have one identity are one client.
    fn draw_machine(&mut self, node: NodeIndex, is_tcp: bool) -> usize {
        if is_tcp { self.world.list_nodes().end + self.allocate_label() as usize } else { node }
    }

    /// A guest among these has an ID that no other client has.
    fn draw_identity(&mut self, node: NodeIndex) -> ClientIdentity {
        let is_tcp = self.rng.draw_percent(self.plan.tcp_percent);
        let machine = self.draw_machine(node, is_tcp);
        match self.rng.draw_percent(self.plan.guest_percent) {
            true => ClientIdentity {
                is_pinned: self.rng.draw_percent(75),
                ..ClientIdentity::for_guest(self.allocate_label(), machine, is_tcp)
            },
            false => ClientIdentity { is_tcp, machine: Some(machine), ..Default::default() },
        }
    }

    /// A guest gets the options that `qvol volume uri` prints.
    fn draw_writer_identity(&mut self, node: NodeIndex, volume: VolumeIndex) -> ClientIdentity {
        let identity = self.draw_identity(node);
        let guest_id = self.world.get_config(volume).writer.guest_id.as_deref();
        let label = guest_id.map_or(Some(0), parse_guest_id);
        if identity.is_guest() { ClientIdentity { label, ..identity } } else { identity }
    }

    fn register_writer(&mut self, volume: VolumeIndex, client: ClientIndex) {
        if self.writers[volume].len() >= MAX_WRITER_COUNT {
            let oldest = self.writers[volume].remove(0);
            self.world.remove_client(oldest);
        }
        self.world.set_workload(client, Some(self.plan.workload.clone()));
        self.writers[volume].push(client);
    }

    pub(super) fn add_writer(&mut self, node: NodeIndex, volume: VolumeIndex) -> ClientIndex {
        let identity = self.draw_writer_identity(node, volume);
        let client = self.world.add_client_as(node, volume, identity);
        self.register_writer(volume, client);
        client
    }

    /// Adds a client that reaches `volume`: a needless recovery makes a plain name ambiguous.
    pub(super) fn add_idle_client(&mut self, node: NodeIndex, volume: VolumeIndex) -> ClientIndex {
        let mut identity = self.draw_writer_identity(node, volume);
        if self.plan.allows_overlapping_losses && self.plan.faults.contains(&Fault::Recover) {
            identity.label.take_if(|_| !identity.is_pinned);
            identity.is_pinned = true;
        }
        self.world.add_client_as(node, volume, identity)
    }

    pub(super) fn add_reader(&mut self, volume: VolumeIndex) {
        let node = self.draw_node();
        let identity = self.draw_identity(node);
        let client = self.world.add_client_as(node, volume, identity);
        let workload = crate::Workload { write_percent: 0, queue_depth: 1, ..self.plan.workload };
        self.world.set_workload(client, Some(workload));
        self.readers.push(client);
    }

    /// Mostly draws a holder of the role, if there is one.
    pub(super) fn draw_writer(&mut self, volume: VolumeIndex) -> ClientIndex {
        let state = &self.world.get_config(volume).writer;
        let mut writers = self.writers[volume].iter().copied();
        let holder = writers.find(|client| state.is_holder(&self.world.get_client_id(*client)));
        holder
            .filter(|_| self.rng.draw_percent(70))
            .unwrap_or_else(|| self.rng.draw_item(&self.writers[volume]))
    }

    /// Only a TCP client can reach another node.
    pub(super) fn reconnect_writer(&mut self, client: ClientIndex, node: NodeIndex) {
        let is_moving = self.world.get_identity(client).is_tcp && self.rng.bool();
        let node = if is_moving { node } else { self.world.get_client_node(client) };
        self.world.reconnect_client(client, node);
    }

    /// The writers exit or are killed. The next may be a restart on the same machine, with any suffix.
    pub(super) fn replace_writers(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let last = self.draw_writer(volume);
        let identity = self.world.get_identity(last);
        self.remove_writers(volume);
        // Until it lapses, a declared name admits any client as the destination.
        if identity.has_id()
            && self.world.get_config(volume).writer.successor.is_none()
            && self.rng.bool()
        {
            let suffix = self.rng.draw_item(&[0, identity.suffix]);
            let node = self.world.get_client_node(last);
            let client =
                self.world.add_client_as(node, volume, ClientIdentity { suffix, ..identity });
            return self.register_writer(volume, client);
        }
        if !identity.is_process() {
            self.run_handover(volume);
        }
        self.add_writer(node, volume);
    }

    pub(super) fn remove_writers(&mut self, volume: VolumeIndex) {
        for client in std::mem::take(&mut self.writers[volume]) {
            if self.rng.bool() {
                self.stop_writer(client);
                self.world.disconnect_client(client);
            } else {
                self.world.remove_client(client);
            }
        }
    }

    /// Ends the client's workload, and waits a moment for its requests. Returns whether they have ended.
    fn stop_writer(&mut self, client: ClientIndex) -> bool {
        self.world.set_workload(client, None);
        self.run_until(STEP_TIMEOUT, |world| world.get_pending_count(client) == 0);
        self.world.get_pending_count(client) == 0
    }

    /// Often beside an earlier one, on its frontend. A guest is a second start.
    pub(super) fn add_second_writer(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let first = self.draw_writer(volume);
        let node = self.rng.draw_item(&[node, node, self.world.get_client_node(first)]);
        self.add_writer(node, volume);
    }

    /// Returns the destination of `source` on `node`, if `run_command` has declared it.
    pub(super) fn start_destination(
        &mut self,
        source: ClientIndex,
        node: NodeIndex,
        run_command: impl FnOnce(&mut Self, VolumeIndex, CommandAction) -> bool,
    ) -> Option<ClientIndex> {
        let (volume, identity) =
            (self.world.get_client_volume(source), self.world.get_identity(source));
        let name = identity.get_guest_name().filter(|_| self.world.is_connected(source))?;
        let declared = self.world.get_config(volume).writer.plan_migration(&name).ok()?;
        run_command(self, volume, CommandAction::Migrate { source: name }).then_some(())?;
        let is_tcp = self.rng.draw_percent(self.plan.tcp_percent);
        let machine = Some(self.draw_machine(node, is_tcp));
        let identity = ClientIdentity { suffix: declared.suffix, is_tcp, machine, ..identity };
        Some(self.world.add_destination(node, source, identity))
    }

    /// After the switchover, the source exits (pre-copy), stays paused (post-copy), or resumes once
    /// the destination is killed or fenced. A source that is itself fenced tries the same.
    pub(super) fn migrate_writer(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let source = self.draw_writer(volume);
        let Some(destination) = self.start_destination(source, node, Self::run_volume_command)
        else {
            return;
        };
        self.run_until(STEP_TIMEOUT, |world| world.is_connected(destination));
        if !(self.world.is_connected(destination)
            && self.rng.draw_percent(90)
            && self.stop_writer(source))
        {
            self.world.disconnect_client(destination);
            return self.world.set_workload(source, Some(self.plan.workload.clone()));
        }
        self.writers[volume].retain(|client| *client != source);
        self.world.submit(destination, Access::Read, 0..1);
        self.register_writer(volume, destination);
        let pause = self.rng.draw_scale(from_millis(1), from_millis(1000));
        self.run_for(pause);
        match self.rng.u32(..5) {
            0 | 1 => self.world.disconnect_client(source),
            2 => self.readers.push(source),
            choice => {
                if choice == 3 || !self.run_volume_command(volume, CommandAction::CancelMigration) {
                    self.writers[volume].retain(|client| *client != destination);
                    self.world.remove_client(destination);
                }
                self.register_writer(volume, source);
            }
        }
    }

    /// A new client's first writes are held. It resends them, perhaps through another node, and exits.
    /// They arrive when nobody has the writer role.
    pub(super) fn hold_first_writes(&mut self, node: NodeIndex, volume: VolumeIndex) {
        let last = self.draw_writer(volume);
        self.remove_writers(volume);
        if !self.world.get_identity(last).is_process() {
            self.run_handover(volume);
        }
        let first_node = self.draw_node();
        let machine = Some(self.draw_machine(first_node, true));
        let identity = self.draw_writer_identity(first_node, volume);
        let client = self.world.add_client_as(
            first_node,
            volume,
            ClientIdentity { is_tcp: true, machine, ..identity },
        );
        self.run_until(STEP_TIMEOUT, |world| world.is_connected(client));
        let connection = self.world.hold_connection(client);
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
        if self.world.get_config(volume).writer.has_holder() {
            self.run_handover(volume);
        }
        let successor = self.add_writer(node, volume);
        self.world.submit(successor, Access::Read, 0..SECTORS_PER_BLOCK);
    }

    /// Holds a TCP writer's traffic. Unless it is silent, the client soon gives the connection up, and
    /// its writes arrive after those that it resends.
    pub(super) fn hold_writer(&mut self, node: NodeIndex, volume: VolumeIndex, is_silent: bool) {
        let client = self.draw_writer(volume);
        if self.world.get_identity(client).is_tcp
            && let Some(connection) = self.world.hold_connection(client)
        {
            if !is_silent {
                let depth = self.plan.workload.queue_depth;
                self.run_until(STEP_TIMEOUT, |world| world.get_pending_count(client) >= depth);
                self.reconnect_writer(client, node);
            } else if self.rng.bool() {
                self.hand_over(node, volume);
            }
            let delay = self.rng.draw_scale(from_millis(100), from_millis(10_000));
            self.repairs.push((self.world.get_time() + delay, Repair::Connection(connection)));
        }
    }
}
