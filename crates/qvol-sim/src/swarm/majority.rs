//! The second phase of a run: with only a smallest quorum running, a write must succeed in time.

use std::time::Duration;

use super::{Run, WRITABLE_TIMEOUT};
use crate::{
    Access, NodeIndex, Outcome, SECTOR_SIZE, SECTORS_PER_BLOCK, VolumeIndex, World, random::Draw,
};

/// A volume that seeks its second voter may wait this long for each host that has just stopped.
const ALLOCATION_TIME: Duration = Duration::from_secs(3);

impl Run {
    pub(super) fn check_majority_is_writable(&mut self) {
        self.world.retire_namesake();
        let volume = self.draw_volume();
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
        let kept = self.writers[volume].last().copied().filter(|client| {
            nodes.contains(&self.world.get_client_node(*client))
                && self.world.is_connected(*client)
                && self.world.get_client_volume(*client) == volume
        });
        for other in self.world.list_volumes().take(self.writers.len()) {
            if self.has_same_name(other, volume) {
                let writers = std::mem::take(&mut self.writers[other]).into_iter();
                writers
                    .filter(|client| Some(*client) != kept)
                    .for_each(|client| self.world.remove_client(client));
            }
        }
        let config = self.world.get_config(volume).clone();
        let mut timeout = WRITABLE_TIMEOUT;
        if config.voters.len() < config.min_write_voter_count.into() {
            let stopped_count = self.world.list_hosts().filter(|it| !nodes.contains(it)).count();
            timeout += ALLOCATION_TIME * stopped_count as u32;
        }
        let node = self.rng.draw_item(&nodes);
        let mut client = kept.unwrap_or_else(|| self.add_idle_client(node, volume));
        let start_time = self.world.get_time();
        loop {
            let request = self.world.submit(client, Access::Write, 0..8);
            let get_remaining =
                |world: &World| timeout.saturating_sub(world.get_time() - start_time);
            let get_outcome =
                |world: &World| world.get_request(world.find_last_attempt(request)).outcome.clone();
            let id = self.world.get_client_id(client);
            let is_blocked = |world: &World| {
                let state = &world.get_config(volume).writer;
                (state.has_holder() && !state.is_holder(&id)) || world.get_refusal(client).is_some()
            };
            let remaining = get_remaining(&self.world);
            self.world.try_run_until(remaining, |world| {
                get_outcome(world).is_some() || is_blocked(world)
            });
            let remaining = get_remaining(&self.world);
            match get_outcome(&self.world) {
                Some(Outcome::Written) => {
                    self.summary.writable_after = Some(self.world.get_time() - start_time);
                    break;
                }
                Some(_) if self.world.get_config(volume).is_deleted => break,
                Some(_) => self.world.remove_client(client),
                // The operator's handover counts towards the time.
                None if !remaining.is_zero() => {
                    self.world.remove_client(client);
                    let via = *nodes.iter().min().expect("a quorum has a host");
                    let action = self.build_handover();
                    self.run_prompt_command(via, volume, action, remaining);
                }
                None => {
                    let is_trusted = |member| self.damage.is_trusted(&self.world, member);
                    break assert!(
                        !self.has_majority(volume, is_trusted)
                            || self.world.get_config(volume).is_deleted
                            || self.may_wait_for_intact_copy(volume),
                        "volume{volume} has a majority, and is not writable"
                    );
                }
            }
            client = self.add_idle_client(node, volume);
        }
        self.writers[volume].push(client);
    }

    /// Draws a smallest set of hosts that is a quorum of `volume`.
    fn draw_majority(&mut self, volume: VolumeIndex) -> Vec<NodeIndex> {
        let mut hosts: Vec<_> = self.world.list_hosts().collect();
        self.rng.shuffle(&mut hosts);
        let config = self.world.get_config(volume);
        let all_hosts = hosts.clone();
        for &host in &all_hosts {
            if config.has_quorum(|member| {
                let index = self.world.get_node_index(member.node);
                index != host
                    && hosts.contains(&index)
                    && self.damage.is_trusted(&self.world, member)
            }) {
                hosts.retain(|other| *other != host);
            }
        }
        // A recovered volume takes writes only once it has a second voter.
        if hosts.len() < config.min_write_voter_count.into() {
            let learners = config.get_members().map(|it| self.world.get_node_index(it.node));
            let second_host = learners.chain(all_hosts).find(|host| !hosts.contains(host));
            hosts.extend(second_host);
        }
        hosts
    }

    /// Whether an unanswered write changes part of a corrupt block. It blocks while the intact copy is
    /// unreachable, and so does the next writer.
    fn may_wait_for_intact_copy(&self, volume: VolumeIndex) -> bool {
        let sector_count = self.world.get_config(volume).size_bytes / SECTOR_SIZE;
        self.world.list_requests().iter().any(|request| {
            let is_partial_write_to_corrupt_block = |sector: u64| {
                !sector.is_multiple_of(SECTORS_PER_BLOCK)
                    && self.damage.may_have_corrupt_copy(
                        &self.world,
                        volume,
                        sector / SECTORS_PER_BLOCK,
                    )
            };
            request.volume == self.world.get_volume(volume).id
                && request.access.is_write()
                && matches!(request.outcome, None | Some(Outcome::Abandoned))
                && (is_partial_write_to_corrupt_block(request.sectors.start)
                    || (request.sectors.end < sector_count
                        && is_partial_write_to_corrupt_block(request.sectors.end)))
        })
    }
}
