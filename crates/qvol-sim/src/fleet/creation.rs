//! Creates the fleet's volumes, and attaches a guest to each.

use std::time::Duration;

use qvol_catalog::{Operation, OperationReply, VolumeSpec};
use qvol_core::{
    Call, CatalogCopy, HostCall, Member, REPLICA_COUNT, Reply, VolumeConfig, VolumeId,
    VolumeLocation,
};

use super::{
    VOLUMES_PER_HOST,
    cluster::{Delivery, Fleet, HostIndex},
    guests::{Guest, VOLUME_BYTES},
};
use crate::from_millis;

/// The hosts that each placement chooses from, so that 6,000 hosts take no quadratic time.
const CANDIDATE_COUNT: usize = 32;
/// Within the catalog's limit for one create.
const BATCH_SIZE: usize = 10_000;

impl Fleet {
    /// Creates the volumes as `qvol volume create` does, and returns how long that took.
    pub fn create_volumes_through_store(&mut self) -> Duration {
        let build_spec = |volume| VolumeSpec {
            name: format!("volume{volume}"),
            size_bytes: VOLUME_BYTES,
            nodes: Vec::new(),
            image: None,
            ..VolumeSpec::default()
        };
        let specs = Vec::from_iter((0..self.hosts.len() * VOLUMES_PER_HOST).map(build_spec));
        let (mut duration, mut results) = (Duration::ZERO, Vec::new());
        for batch in specs.chunks(BATCH_SIZE) {
            let operation = Operation::CreateVolumes(batch.to_vec());
            self.schedule_input(self.get_time(), 0, Delivery::Operation(operation));
            duration += self.wait_until(from_millis(100), Duration::from_secs(700), |fleet| {
                fleet.operation_result.is_some()
            });
            match self.operation_result.take() {
                Some(Ok(OperationReply::Created(created))) => results.extend(created),
                other => panic!(
                    "after {} volumes and {duration:?}, in which the store listed {} keys, a create returned {other:?}",
                    results.len(),
                    self.store.listed_key_count
                ),
            }
        }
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
            (
                host,
                HostCall::CreateReplica {
                    volume: get_id(volume),
                    required_bytes: 0,
                    is_learner: false,
                    image: None,
                },
            )
        }));
        let to_member = |reply| match reply {
            Reply::Replica(member) => member,
            other => panic!("CreateReplica returned {other:?}"),
        };
        let members: Vec<Member> = replies.into_iter().map(to_member).collect();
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
        let volumes = configs
            .iter()
            .map(|config| (config.name.clone(), qvol_core::VolumeLocation::from(config)));
        let volumes = volumes.collect();
        let call = Call::SetCatalog(CatalogCopy { volumes, ..CatalogCopy::default() });
        self.run_calls((0..self.hosts.len()).map(|host| (host, call.clone())).collect());
        self.attach_guests(configs.iter().map(VolumeLocation::from));
    }

    /// Independent of the product's placement, so that a change there does not change the scenarios' layouts.
    fn choose_hosts(&mut self) -> Vec<HostIndex> {
        let mut chosen: Vec<HostIndex> = Vec::new();
        while chosen.len() < REPLICA_COUNT {
            let sample = (0..CANDIDATE_COUNT).map(|_| self.rng.usize(..self.hosts.len()));
            let mut candidates = Vec::from_iter(sample.filter(|host| !chosen.contains(host)));
            let count_neighbors = |host: &HostIndex| {
                let rack = &self.hosts[*host].info.rack;
                chosen
                    .iter()
                    .filter(|it| !rack.is_empty() && self.hosts[**it].info.rack == *rack)
                    .count()
            };
            let fewest_neighbors = candidates.iter().map(count_neighbors).min();
            candidates.retain(|host| Some(count_neighbors(host)) == fewest_neighbors);
            let draws = (1..).zip(candidates).filter(|(count, _)| self.rng.u128(..*count) == 0);
            chosen.extend(draws.last().map(|(_, host)| host));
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
                    status.as_ref().is_some_and(|it| it.config.version.epoch.node == guest_node)
                })
        });
    }
}
