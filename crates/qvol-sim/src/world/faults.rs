//! Faults of processes, machines and disks.

use std::time::Duration;

use qvol_core::{BlockChecksum, BlockContent, LIVE_CUT, LogIndex, Member, Role};

use super::{NodeIndex, World, machine::DEFAULT_POLL_TIME};
use crate::{DiskConditions, from_millis, input::Input};

/// How long the event loop keeps polling after it has asked the node to stop.
const SHUTDOWN_TIMEOUT: Duration = from_millis(2000);

impl World {
    /// Kills the process. Its peers and clients see their connections close.
    pub fn crash(&mut self, node: NodeIndex) {
        let was_running = self.is_running(node);
        self.drop_held_traffic(node);
        self.stop_process(node);
        if was_running {
            for client in self.machines[node].clients.clone() {
                self.abandon_connection(client);
            }
        }
    }

    pub(super) fn stop_process(&mut self, node: NodeIndex) {
        self.reset_links(node);
        let machine = &mut self.machines[node];
        machine.unanswered_calls.clear();
        if let Some(process) = machine.process.take() {
            machine.disks.close_shards(process.further_shards);
            machine.image = Some(process.shard.into_storage().backend.into_image());
            self.trace(format_args!("n{node} stops"));
        }
    }

    /// Silences the machine, and loses or tears its unsynced writes.
    pub fn cut_power(&mut self, node: NodeIndex) {
        self.trace(format_args!("n{node} loses power"));
        self.machines[node].has_power = false;
        self.crash(node);
        self.get_image_mut(node).lose_power();
        self.machines[node].markers.lose_power();
        self.machines[node].disks.lose_power();
    }

    /// Stops the process as SIGTERM does. Returns whether it has recorded a clean stop.
    pub fn shut_down(&mut self, node: NodeIndex) -> bool {
        self.trace(format_args!("n{node} shuts down"));
        self.push_input(node, Input::Shutdown);
        self.try_run_until(SHUTDOWN_TIMEOUT, |world| {
            let process = world.machines[node].process.as_ref();
            process.is_none_or(|process| {
                process.gateway_thread.inbox.is_empty() && process.gateway.is_stopped()
            })
        });
        let now = self.get_time();
        let machine = &mut self.machines[node];
        let process =
            machine.process.as_ref().filter(|it| !it.is_paused && !it.shard_thread.is_hung);
        let mut marker = process.and_then(|process| process.shard.get_marker().cloned());
        if let Some(marker) = &mut marker {
            marker.header.is_clean_stop = true;
            machine.markers.save(marker, now);
        }
        self.crash(node);
        marker.is_some()
    }

    /// Whether `node` is a host, or a standalone frontend that runs its own controllers.
    pub fn has_host_certificate(&self, node: NodeIndex) -> bool {
        match self.machines[node].role {
            Role::Host(_) => true,
            Role::Frontend { id, preferred_controller } => preferred_controller == Some(id),
        }
    }

    /// Restarts a standalone frontend, which then asks for its controllers to run on `host`. If that is
    /// `frontend` itself, it has a host certificate.
    pub fn set_preferred_controller(&mut self, frontend: NodeIndex, host: NodeIndex) {
        let (id, preferred_controller) = (self.get_node_id(frontend), Some(self.get_node_id(host)));
        self.machines[frontend].role = Role::Frontend { id, preferred_controller };
        self.crash(frontend);
        self.start_node(frontend);
    }

    /// While a process is paused, its messages and client requests wait unread.
    pub fn set_paused(&mut self, node: NodeIndex, is_paused: bool) {
        if let Some(process) = &mut self.machines[node].process
            && std::mem::replace(&mut process.is_paused, is_paused) != is_paused
        {
            self.trace(format_args!("n{node} is_paused={is_paused}"));
            self.wake_threads(node);
        }
    }

    /// Makes each iteration of the node's loop take `poll_time`, as CPU starvation does.
    pub fn set_poll_time(&mut self, node: NodeIndex, poll_time: Option<Duration>) {
        self.trace(format_args!("n{node} poll_time={poll_time:?}"));
        self.machines[node].poll_time = poll_time.unwrap_or(DEFAULT_POLL_TIME);
    }

    pub fn set_disk_conditions(&mut self, node: NodeIndex, conditions: DiskConditions) {
        self.trace(format_args!("n{node} has {conditions:?}"));
        self.machines[node].disk_conditions = conditions;
        if let Some(storage) = self.get_storage_mut(node) {
            storage.backend.set_conditions(conditions);
        }
    }

    pub fn set_disk_stalled(&mut self, node: NodeIndex, is_stalled: bool) {
        self.set_disk_conditions(
            node,
            DiskConditions { is_stalled, ..self.machines[node].disk_conditions },
        );
    }

    /// Has no effect if the replica's node is stopped, or its disk holds no data for the block.
    pub fn corrupt_block(&mut self, member: Member, block: u64) {
        self.corrupt_block_at(member, block, LIVE_CUT);
    }

    /// As [`Self::corrupt_block`], for the version that is visible at `cut`.
    pub fn corrupt_block_at(&mut self, member: Member, block: u64, cut: LogIndex) {
        self.trace(format_args!("block {block} of {member:?} rots at the cut {cut}"));
        if let Some(storage) = self.get_storage_mut(self.get_node_index(member.node)) {
            storage.backend.corrupt_block_at(member.replica, block, cut);
        }
    }

    /// Ends a resync without its data, as one from a rolled-back quorum did in earlier releases.
    pub fn mark_complete(&mut self, member: Member) {
        let commit_index = self.get_progress(member).expect("the node runs").commit_index;
        let storage =
            self.get_storage_mut(self.get_node_index(member.node)).expect("the node runs");
        storage.backend.mark_complete(member.replica, commit_index);
        storage.backend.request_sync();
    }

    /// Zeroes `block` unnoticed, as a device can if 0.1.0 stored it and it has the CRC32C of zeroes.
    pub fn zero_legacy_block(&mut self, member: Member, block: u64) {
        let mut run = self.inspect_blocks(member, block + 1).remove(block as usize);
        let BlockContent::Data(data) = &mut run.content else { panic!("{run:?} has no data") };
        data.bytes = vec![0; data.bytes.len()].into();
        data.checksums[0] = BlockChecksum::compute_legacy(&data.bytes);
        let storage =
            self.get_storage_mut(self.get_node_index(member.node)).expect("the node runs");
        storage.backend.repair_blocks(member.replica, vec![run]).expect("the disk has room");
        storage.backend.request_sync();
    }

    /// Has no effect if the replica's node is stopped, or does not run the engine.
    pub fn make_table_unreadable(&mut self, member: Member) {
        self.trace(format_args!("the table of {member:?} becomes unreadable"));
        if let Some(storage) = self.get_storage_mut(self.get_node_index(member.node)) {
            storage.backend.make_table_unreadable(member.replica);
        }
    }

    /// Has no effect if the replica's node is stopped, or does not run the engine.
    pub fn corrupt_map_leaf(&mut self, member: Member) {
        self.trace(format_args!("the first leaf of the map of {member:?} becomes corrupt"));
        if let Some(storage) = self.get_storage_mut(self.get_node_index(member.node)) {
            storage.backend.corrupt_map_leaf(member.replica);
        }
    }

    /// Makes the node's next sync fail, or cancels that.
    pub fn set_sync_failing(&mut self, node: NodeIndex, is_failing: bool) {
        self.trace(format_args!("n{node} is_sync_failing={is_failing}"));
        if let Some(storage) = self.get_storage_mut(node) {
            storage.backend.set_sync_failing(is_failing);
        }
    }

    /// Ends every fault of the node that can end, and starts it.
    pub fn restore_node(&mut self, node: NodeIndex) {
        self.set_disk_conditions(node, DiskConditions::default());
        self.set_poll_time(node, None);
        self.set_paused(node, false);
        self.set_shard_hung(node, false);
        self.start_node(node);
    }
}
