//! Checks that a volume works, and that it has fully recovered.

use std::{ops::Range, time::Duration};

use qvol_core::{BlockContent, LIVE_CUT, REPLICA_COUNT, Snapshot, VolumeConfig, VolumeState};

use crate::{
    Access, ClientIndex, Outcome, RequestIndex, SECTOR_SIZE, SECTORS_PER_BLOCK, VolumeIndex, World,
    from_millis, history::get_sectors, pattern::decode_sectors,
};

const REQUEST_TIMEOUT: Duration = from_millis(30_000);
pub(crate) const RECOVERY_TIMEOUT: Duration = from_millis(60_000);

impl World {
    /// Panics if the request is unanswered when a guest would give up.
    #[track_caller]
    pub fn wait_for_outcome(&mut self, request: RequestIndex) -> Outcome {
        self.try_run_until(REQUEST_TIMEOUT, |world| world.get_request(request).outcome.is_some());
        let outcome = self.get_request(request).outcome.clone();
        outcome
            .unwrap_or_else(|| panic!("request {request} has no answer after {REQUEST_TIMEOUT:?}"))
    }

    /// Runs one request, and panics unless it succeeds. A process on a Unix socket must not have
    /// to reconnect.
    #[track_caller]
    pub fn check_success(
        &mut self,
        client: ClientIndex,
        access: Access,
        sectors: Range<u64>,
    ) -> RequestIndex {
        let first = self.submit(client, access, sectors);
        self.try_run_until(REQUEST_TIMEOUT, |world| {
            world.get_request(world.find_last_attempt(first)).outcome.is_some()
        });
        let request = self.find_last_attempt(first);
        assert!(
            request == first || !self.get_identity(client).is_process(),
            "request {first} of a process on a Unix socket lost its connection"
        );
        let outcome = &self.get_request(request).outcome;
        assert!(
            matches!(outcome, Some(Outcome::Written | Outcome::Read(_))),
            "request {request} returned {outcome:?}"
        );
        request
    }

    /// Returns the number of epochs whose config any replica has stored.
    pub fn count_epochs(&self, volume: VolumeIndex) -> usize {
        let mut epochs: Vec<_> =
            self.list_configs(volume).map(|config| config.version.epoch).collect();
        epochs.dedup();
        epochs.iter().filter(|epoch| epoch.number > 0).count()
    }

    /// Waits until the controller reports three complete voters, and no change in progress.
    pub fn wait_until_healthy(&mut self, volume: VolumeIndex) {
        let deadline = self.get_time() + RECOVERY_TIMEOUT;
        loop {
            let status = self.get_volume_status(self.get_controller(volume), volume);
            if status.as_ref().is_some_and(|status| status.state == VolumeState::Healthy) {
                return;
            }
            assert!(
                self.get_time() < deadline,
                "volume{volume} does not become healthy: {status:?}"
            );
            self.run_for(from_millis(200));
        }
    }

    /// Waits until the running hosts store `expected_count` replicas of the volume that have a config.
    pub fn wait_until_replica_count(&mut self, volume: VolumeIndex, expected_count: usize) {
        let deadline = self.get_time() + RECOVERY_TIMEOUT;
        loop {
            let replicas = self.list_hosts().flat_map(|host| self.list_replicas(volume, host));
            let count = replicas.filter(|member| !self.is_pending(*member)).count();
            if count == expected_count {
                return;
            }
            assert!(
                self.get_time() < deadline,
                "volume{volume} keeps {count} replicas, not {expected_count}"
            );
            self.run_for(from_millis(200));
        }
    }

    /// Tells the running hosts that the store has recorded the volume's deletion, as their catalog agents would.
    pub fn record_deletion(&mut self, volume: VolumeIndex) {
        let call = qvol_core::HostCall::ConfirmRecordedDeletions(vec![self.get_volume(volume).id]);
        for host in self.list_hosts() {
            if self.is_running(host) {
                self.call_host(host, call.clone()).unwrap();
            }
        }
    }

    /// Waits until no host has the deleted volume's tombstone. All must run, and keep no settled one.
    pub fn wait_until_forgotten(&mut self, volume: VolumeIndex) {
        self.wait_until_replica_count(volume, 0);
        // The gateways learn of the tombstones.
        self.run_for(from_millis(500));
        // A shard that was silent for long is asked once a minute.
        let (deadline, id) = (self.get_time() + from_millis(65_000), self.get_volume(volume).id);
        while self.list_hosts().any(|host| self.get_host_status(host).deleted_volumes.contains(&id))
        {
            assert!(self.get_time() < deadline, "the deletion of volume{volume} does not settle");
            self.record_deletion(volume);
            self.run_for(from_millis(500));
        }
    }

    /// Checks that every voter of an idle volume becomes complete, and holds what a client reads.
    pub fn check_replicas_are_identical(&mut self, volume: VolumeIndex) {
        self.wait_until_healthy(volume);
        self.wait_until_replica_count(volume, REPLICA_COUNT);
        let status = self
            .get_volume_status(self.get_controller(volume), volume)
            .expect("the volume is healthy");
        let (config, commit_index) = (status.config, status.commit_index);
        let is_complete = self.try_run_until(RECOVERY_TIMEOUT, |world| {
            config.voters.iter().all(|voter| {
                world
                    .get_progress(*voter)
                    .is_some_and(|progress| progress.get_complete_index() == commit_index)
            })
        });
        assert!(is_complete, "a voter of volume{volume} is not complete through {commit_index}");
        self.wait_for_final_layers(volume);
        for region in self.list_regions(volume) {
            self.check_region_is_identical(volume, &config, region, None);
        }
        self.check_snapshots(volume);
    }

    pub(crate) fn check_region_is_identical(
        &mut self,
        volume: VolumeIndex,
        config: &VolumeConfig,
        region: Range<u64>,
        snapshot: Option<&Snapshot>,
    ) {
        let (cut, size_bytes) =
            snapshot.map_or((LIVE_CUT, config.size_bytes), |it| (it.cut, it.size_bytes));
        let blocks = self.inspect_with_image(config, config.voters[0], region.clone(), cut);
        for voter in &config.voters[1..] {
            for (expected, actual) in
                blocks.iter().zip(self.inspect_with_image(config, *voter, region.clone(), cut))
            {
                assert_eq!(*expected, actual, "the replicas of volume{volume} differ");
            }
        }

        let mut stored = Vec::new();
        for block in &blocks {
            match &block.content {
                BlockContent::Data(data) => {
                    let first_sector = block.first_block * SECTORS_PER_BLOCK;
                    stored.extend(decode_sectors(&data.bytes, first_sector).map(Some));
                }
                BlockContent::Zero => stored.extend([Some(0); SECTORS_PER_BLOCK as usize]),
                BlockContent::Corrupt | BlockContent::Unreadable => {
                    panic!("every copy of block {} is corrupt", block.first_block)
                }
            }
        }
        let sectors = get_sectors(&region, size_bytes / SECTOR_SIZE);
        let node = self.get_controller(volume);
        let client = match snapshot {
            Some(snapshot) => self.add_snapshot_client(node, volume, snapshot),
            None => self.add_pinned_client(node, volume),
        };
        let request = self.check_success(client, Access::Read, sectors.clone());
        self.remove_client(client);
        stored.truncate(sectors.count());
        assert_eq!(self.get_request(request).outcome, Some(Outcome::Read(stored)));
    }
}
