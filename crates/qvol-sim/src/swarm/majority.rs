//! The second phase of a run: with only a smallest quorum running, a write must succeed in time.

use qvol_core::VolumeConfig;

use super::{Run, WRITABLE_TIMEOUT};
use crate::{Access, NodeIndex, Outcome, SECTORS_PER_BLOCK, VolumeIndex, random::Draw};

impl Run {
    pub(super) fn check_majority_is_writable(&mut self) {
        let volume = self.rng.draw_item(&self.list_live_volumes());
        let mut nodes = self.draw_majority(volume);
        nodes.extend(
            self.world.list_nodes().skip(self.plan.world.host_count).filter(|_| self.rng.bool()),
        );
        self.world.trace(format_args!("PHASE only {nodes:?} run, for volume{volume}"));
        for node in self.world.list_nodes().filter(|node| !nodes.contains(node)) {
            if self.rng.bool() { self.world.crash(node) } else { self.world.cut_power(node) }
        }
        self.restore_nodes(&nodes);

        // The latest writer goes on if it can. If it has lost its node or its role, a new one starts.
        let writers = std::mem::take(&mut self.writers[volume]);
        let kept = writers
            .last()
            .copied()
            .filter(|client| nodes.contains(&self.world.get_client_node(*client)));
        writers
            .iter()
            .filter(|client| Some(**client) != kept)
            .for_each(|client| self.world.remove_client(*client));
        let node = self.rng.draw_item(&nodes);
        let mut client = kept.unwrap_or_else(|| self.world.add_client(node, volume));
        let start_time = self.world.get_time();
        loop {
            let request = self.world.submit(client, Access::Write, 0..8);
            let remaining = WRITABLE_TIMEOUT.saturating_sub(self.world.get_time() - start_time);
            self.world
                .try_run_until(remaining, |world| world.get_request(request).outcome.is_some());
            match self.world.get_request(request).outcome {
                Some(Outcome::Written) => {
                    self.summary.writable_after = Some(self.world.get_time() - start_time);
                    break;
                }
                Some(_) => self.world.remove_client(client),
                None => {
                    break assert!(
                        !self.has_majority(volume) || self.may_wait_for_intact_copy(volume),
                        "volume{volume} has a majority, and is not writable"
                    );
                }
            }
            client = self.world.add_client(node, volume);
        }
        self.writers[volume].push(client);
    }

    /// Draws a smallest set of hosts that is a quorum of `volume`.
    fn draw_majority(&mut self, volume: VolumeIndex) -> Vec<NodeIndex> {
        let mut hosts: Vec<_> = self.world.list_hosts().collect();
        self.rng.shuffle(&mut hosts);
        let config = self.world.get_config(volume);
        for host in hosts.clone() {
            if config.has_quorum(|member| {
                let index = self.world.get_node_index(member.node);
                index != host
                    && hosts.contains(&index)
                    && !self.untrusted_replicas.contains(&member.replica)
            }) {
                hosts.retain(|other| *other != host);
            }
        }
        hosts
    }

    /// Whether the running replicas are a quorum of the newest config that any of them holds.
    fn has_majority(&self, volume: VolumeIndex) -> bool {
        let replicas =
            self.world.list_hosts().flat_map(|host| self.world.list_replicas(volume, host));
        let configs = replicas.filter_map(|member| self.world.get_adopted_config(member));
        let has_quorum = |config: &VolumeConfig| config.has_quorum(|member| self.is_voting(member));
        configs.max_by_key(|config| config.stamp).is_some_and(|config| has_quorum(config))
            && has_quorum(self.world.get_config(volume))
    }

    /// Whether an unanswered write changes part of a corrupt block. It blocks while the intact copy is
    /// unreachable, and so does the next writer.
    fn may_wait_for_intact_copy(&self, volume: VolumeIndex) -> bool {
        self.world.list_requests().iter().any(|request| {
            let is_partial_write_to_corrupt_block = |sector: u64| {
                !sector.is_multiple_of(SECTORS_PER_BLOCK)
                    && self.corrupt_blocks.contains(&(volume, sector / SECTORS_PER_BLOCK))
            };
            request.volume == self.world.get_volume(volume).id
                && request.access.is_write()
                && matches!(request.outcome, None | Some(Outcome::Abandoned))
                && (is_partial_write_to_corrupt_block(request.sectors.start)
                    || is_partial_write_to_corrupt_block(request.sectors.end))
        })
    }
}
