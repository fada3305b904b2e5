//! Creates the fleet's volumes, reads its status and checks its data.

use std::{collections::BTreeMap, time::Duration};

use qvol_catalog::{Operation, OperationReply, VolumeSpec, records::*};
use qvol_core::{
    BLOCK_BYTES, BlockContent, Call, CatalogSnapshot, HostCall, HostStatus, Member, MemberState,
    PlacementCandidate, REPLICA_COUNT, Reply, VolumeConfig, VolumeId, VolumeLocation, VolumeState,
    VolumeStatus, choose_host,
};

use super::{
    VOLUMES_PER_HOST,
    cluster::{Delivery, Fleet, HostIndex, OWN_CALL_BIT},
    guests::{FIRST_GUEST_BLOCK, Guest, VOLUME_BYTES, get_write_data},
};
use crate::{from_millis, input::Input};

/// The hosts that each placement chooses from, so that 6,000 hosts take no quadratic time.
const CANDIDATE_COUNT: usize = 32;

impl Fleet {
    /// Checks `condition` every `interval`, and returns how long it took to hold.
    #[track_caller]
    pub fn wait_until(
        &mut self,
        interval: Duration,
        timeout: Duration,
        mut condition: impl FnMut(&mut Self) -> bool,
    ) -> Duration {
        let start_time = self.get_time();
        while !condition(self) {
            assert!(self.get_time() - start_time < timeout, "timeout after {timeout:?}");
            self.run_for(interval);
        }
        self.get_time() - start_time
    }

    fn run_calls(&mut self, calls: Vec<(HostIndex, Call)>) -> Vec<Reply> {
        let call_count = calls.len();
        for (token, (host, call)) in (OWN_CALL_BIT..).zip(calls) {
            self.schedule_input(
                self.get_time(),
                host,
                Input::Call(token, call, Duration::from_secs(60)),
            );
        }
        let timeout = Duration::from_secs(60);
        self.wait_until(from_millis(1), timeout, |fleet| fleet.call_results.len() == call_count);
        let results = std::mem::take(&mut self.call_results).into_values();
        results.map(|result| result.expect("a local call succeeds")).collect()
    }

    fn run_host_calls(&mut self, calls: impl Iterator<Item = (HostIndex, HostCall)>) -> Vec<Reply> {
        let calls = calls.map(|(host, call)| (host, Call::Host(self.hosts[host].id, call)));
        self.run_calls(calls.collect())
    }

    /// Creates the volumes as `qvol volume create` does, and returns how long that took.
    pub fn create_volumes_through_store(&mut self) -> Duration {
        let build_spec = |volume| VolumeSpec {
            name: format!("volume{volume}"),
            size_bytes: VOLUME_BYTES,
            nodes: Vec::new(),
        };
        let specs = (0..self.hosts.len() * VOLUMES_PER_HOST).map(build_spec).collect();
        self.schedule_input(
            self.get_time(),
            0,
            Delivery::Operation(Operation::CreateVolumes(specs)),
        );
        let duration = self.wait_until(from_millis(100), Duration::from_secs(700), |fleet| {
            fleet.operation_result.is_some()
        });
        let Some(Ok(OperationReply::Created(results))) = self.operation_result.take() else {
            panic!("creating the volumes failed");
        };
        // Until every host has polled the store.
        self.run_for(Duration::from_secs(6));
        self.attach_guests(results.into_iter().map(|result| result.expect("a volume is created")));
        duration
    }

    /// Creates the volumes by host calls. All hosts share one copy of the catalog.
    pub fn create_volumes_directly(&mut self) {
        let volume_count = self.hosts.len() * VOLUMES_PER_HOST;
        let placements: Vec<_> = (0..volume_count).map(|_| self.choose_hosts()).collect();
        let get_id = |volume: usize| VolumeId(volume as u64 + 1);
        let list_replicas = || {
            let placements = placements.iter().enumerate();
            placements.flat_map(|(volume, hosts)| hosts.iter().map(move |host| (volume, *host)))
        };
        let replies = self.run_host_calls(list_replicas().map(|(volume, host)| {
            (host, HostCall::CreateReplica { volume: get_id(volume), required_bytes: 0 })
        }));
        let to_member = |((_, host), reply): ((usize, HostIndex), Reply)| match reply {
            Reply::Replica(replica) => Member { replica, node: self.hosts[host].id },
            other => panic!("CreateReplica returned {other:?}"),
        };
        let members: Vec<Member> = list_replicas().zip(replies).map(to_member).collect();
        let to_config = |(volume, voters): (usize, &[Member])| {
            VolumeConfig::new(
                get_id(volume),
                format!("volume{volume}"),
                VOLUME_BYTES,
                voters.into(),
            )
        };
        let configs: Vec<_> = members.chunks(REPLICA_COUNT).enumerate().map(to_config).collect();
        self.run_host_calls(list_replicas().map(|(volume, host)| {
            (host, HostCall::ActivateVolume(Box::new(configs[volume].clone())))
        }));
        let volumes = configs.iter().map(|config| (config.name.clone(), config.into()));
        let volumes = BTreeMap::from_iter(volumes).into();
        let call = Call::SetCatalog(CatalogSnapshot { volumes, ..CatalogSnapshot::default() });
        self.run_calls((0..self.hosts.len()).map(|host| (host, call.clone())).collect());
        self.attach_guests(configs.iter().map(VolumeLocation::from));
    }

    fn choose_hosts(&mut self) -> Vec<HostIndex> {
        let mut chosen: Vec<HostIndex> = Vec::new();
        while chosen.len() < REPLICA_COUNT {
            let sample = (0..CANDIDATE_COUNT).map(|_| self.rng.usize(..self.hosts.len()));
            let candidates = sample.filter(|host| !chosen.contains(host)).map(|host| {
                let host = &self.hosts[host];
                PlacementCandidate { node: host.id, rack: &host.info.rack, weight: 1 }
            });
            let candidates = Vec::from_iter(candidates);
            let racks = Vec::from_iter(chosen.iter().map(|host| &*self.hosts[*host].info.rack));
            let node = choose_host(&candidates, &racks, &mut self.rng);
            chosen.extend(node.map(|node| self.host_indexes[&node]));
        }
        chosen
    }

    /// Returns once every guest has written, and each controller runs on its guest's host.
    fn attach_guests(&mut self, locations: impl Iterator<Item = VolumeLocation>) {
        for location in locations {
            let mut guest = Guest::default();
            guest.replica_hosts =
                location.nodes.iter().map(|node| self.host_indexes[node]).collect();
            self.guests.push(guest);
        }
        (0..self.hosts.len()).for_each(|host| self.boot_guests(host));
        self.wait_until(from_millis(500), Duration::from_secs(60), |fleet| {
            fleet.guests.iter().all(|guest| guest.writable_at.is_some())
                && fleet.list_volume_statuses().iter().enumerate().all(|(volume, status)| {
                    let guest_node = fleet.hosts[fleet.get_guest_host(volume)].id;
                    status.as_ref().is_some_and(|it| it.config.stamp.epoch.node == guest_node)
                })
        });
    }

    /// Returns the status of each running host.
    pub fn list_host_statuses(&mut self) -> Vec<HostStatus> {
        let hosts = Vec::from_iter((0..self.hosts.len()).filter(|host| self.is_running(*host)));
        let replies =
            self.run_host_calls(hosts.into_iter().map(|host| (host, HostCall::GetStatus)));
        let to_status = |reply| match reply {
            Reply::Host(status) => *status,
            other => panic!("GetStatus returned {other:?}"),
        };
        replies.into_iter().map(to_status).collect()
    }

    /// By volume index. `None` if the volume has no controller.
    pub fn list_volume_statuses(&mut self) -> Vec<Option<VolumeStatus>> {
        let mut newest: Vec<Option<VolumeStatus>> = vec![None; self.guests.len()];
        for status in self.list_host_statuses().into_iter().flat_map(|host| host.volumes) {
            let volume: usize = status.config.name["volume".len()..].parse().expect("an index");
            if newest[volume].as_ref().is_none_or(|old| old.config.stamp < status.config.stamp) {
                newest[volume] = Some(status);
            }
        }
        newest
    }

    pub fn count_volumes(&mut self, states: &[VolumeState]) -> usize {
        let statuses = self.list_volume_statuses();
        statuses.iter().flatten().filter(|status| states.contains(&status.state)).count()
    }

    pub fn is_healthy(&mut self) -> bool {
        self.count_volumes(&[VolumeState::Healthy]) == self.guests.len()
    }

    /// Counts the running hosts whose record in the store differs from their status.
    pub fn count_untrue_reports(&mut self) -> usize {
        let statuses = self.list_host_statuses();
        let stored = BTreeMap::from_iter(self.store.memory.list_values(STATUS_PREFIX));
        let is_true = |status: &HostStatus| {
            let value = stored.get(&*format!("{STATUS_PREFIX}{}", status.host.name));
            let report = value.and_then(|value| serde_json::from_str::<HostReport>(value).ok());
            report.is_some_and(|report| report.is_equivalent(&status.into()))
        };
        statuses.iter().filter(|status| !is_true(status)).count()
    }

    /// Stops the load, and reads each running guest's last write through its node. Then checks that
    /// each volume's complete replicas are identical, and hold every acknowledged write. Returns the
    /// number of those writes.
    pub fn verify_data(&mut self) -> usize {
        self.is_loaded = false;
        (0..self.guests.len()).for_each(|volume| self.read_last_write(volume));
        self.wait_until(from_millis(100), Duration::from_secs(30), |fleet| {
            fleet.guests.iter().all(Guest::is_idle)
        });
        // Until a lease has carried the last commit index to every replica.
        self.run_for(from_millis(600));
        let statuses = self.list_volume_statuses().into_iter().enumerate();
        statuses.map(|(volume, it)| self.verify_volume(volume, it.expect("a controller"))).sum()
    }

    fn verify_volume(&mut self, volume: usize, status: VolumeStatus) -> usize {
        let complete = status.members.iter().filter(|it| it.state == MemberState::Complete);
        let mut copies = Vec::from_iter(complete.map(|status| {
            let Member { replica, node } = status.member;
            self.get_disk(self.host_indexes[&node])
                .read_runs(replica, 0..VOLUME_BYTES / BLOCK_BYTES)
        }));
        copies.dedup();
        assert_eq!(copies.len(), 1, "the distinct complete replicas of volume{volume}");
        let (runs, guest) = (&copies[0], &self.guests[volume]);
        let first_hole = runs.iter().find(|run| run.version == 0).map(|run| run.first_block);
        assert!(first_hole >= Some(guest.filled_bytes / BLOCK_BYTES), "volume{volume} has a hole");
        let numbers = (0..guest.acknowledged.len()).filter(|number| guest.acknowledged[*number]);
        let verify_write = |number: &usize| {
            let block = FIRST_GUEST_BLOCK + *number as u64;
            let run = &runs[runs.partition_point(|run| run.get_blocks().end <= block)];
            let expected = get_write_data(volume, *number);
            assert!(
                matches!(&run.content, BlockContent::Data(data) if data.bytes == expected),
                "volume{volume} has lost the acknowledged write to block {block}"
            );
        };
        numbers.inspect(verify_write).count()
    }
}
