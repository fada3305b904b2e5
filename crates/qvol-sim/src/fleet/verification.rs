//! Checks the fleet's data at the end of a scenario.

use std::time::Duration;

use qvol_core::{BLOCK_BYTES, BlockContent, Member, MemberState, VolumeStatus};

use super::{
    cluster::Fleet,
    guests::{FIRST_GUEST_BLOCK, Guest, VOLUME_BYTES, get_write_data},
};
use crate::from_millis;

impl Fleet {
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
        // A controller that has just moved counts no member as complete until it has a report.
        self.wait_until(from_millis(10), from_millis(500), |fleet| {
            let mut statuses = fleet.list_volume_statuses().into_iter();
            statuses.all(|status| {
                status
                    .is_some_and(|it| it.members.iter().any(|it| it.state == MemberState::Complete))
            })
        });
        let statuses = self.list_volume_statuses().into_iter().enumerate();
        statuses.map(|(volume, it)| self.verify_volume(volume, it.expect("a controller"))).sum()
    }

    fn verify_volume(&mut self, volume: usize, status: VolumeStatus) -> usize {
        let complete = status.members.iter().filter(|it| it.state == MemberState::Complete);
        let mut copies = Vec::from_iter(complete.map(|status| {
            let Member { replica, node, .. } = status.member;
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
