//! The operator clones snapshots during a randomized run, and a block of an image rots.

use qvol_core::{CommandAction, ImageId, REPLICA_COUNT};

use super::{Run, damage::Extent};
use crate::{VolumeIndex, from_millis, random::Draw};

const MAX_CLONE_COUNT: usize = 4;

impl Run {
    /// Gives the faults a clone from their start, of a volume that has data.
    pub(super) fn create_first_clone(&mut self) {
        self.run_for(from_millis(500));
        let (via, action) = (
            self.draw_host(),
            CommandAction::CreateSnapshot { name: "golden".to_owned(), id: None },
        );
        (0..3).any(|_| self.run_prompt_command(via, 0, action.clone(), from_millis(2000)));
        self.clone_snapshot(0);
    }

    pub(super) fn inject_clone_operation(&mut self) {
        let volume = self.draw_volume();
        if let Some(image) = self.world.get_volume(volume).image.clone().filter(|_| self.rng.bool())
        {
            self.corrupt_image(volume, image.get_id());
        } else if self.summary.clone_count < MAX_CLONE_COUNT as u64 {
            self.clone_snapshot(volume);
        }
    }

    /// The publication runs under the faults, and is given up if it takes long.
    fn clone_snapshot(&mut self, volume: VolumeIndex) {
        let Some(snapshot) = self.draw_snapshot(volume).filter(|it| !it.is_incomplete) else {
            return;
        };
        let mut hosts = Vec::from_iter(self.world.list_hosts());
        self.rng.shuffle(&mut hosts);
        hosts.truncate(REPLICA_COUNT);
        let timeout = self.rng.draw_scale(from_millis(1000), from_millis(3000));
        if self.world.try_publish_image(hosts[0], volume, &snapshot, &hosts, timeout).is_none() {
            return;
        }
        self.restore_for_creation(&hosts);
        // A host may have lost its copy since it reported it.
        let Some(image) =
            self.world.try_publish_image(hosts[0], volume, &snapshot, &hosts, timeout)
        else {
            return;
        };
        if hosts.iter().all(|host| self.world.has_image(*host, &image)) {
            let added_bytes = self.rng.draw_item(&[0, 0, 512, 8192]);
            let size_bytes = (snapshot.size_bytes + added_bytes).min(qvol_core::MAX_VOLUME_BYTES);
            self.world.create_clone(&image, size_bytes, &hosts);
            self.summary.clone_count += 1;
            self.add_clients_to_new_volumes();
        }
    }

    /// Whether `volume` is a clone, and no host has or can fetch its image.
    pub(super) fn has_lost_image(&mut self, volume: VolumeIndex) -> bool {
        let Some(image) = self.world.get_volume(volume).image.clone() else { return false };
        let is_lost = !self.world.try_run_until(from_millis(60_000), |world| {
            world.get_config(volume).is_deleted
                || world.list_hosts().any(|host| world.has_image(host, &image))
        });
        let is_expected = self.damage.may_lack_image(&self.world, volume);
        assert!(!is_lost || is_expected, "volume{volume} has lost its image");
        is_lost
    }

    fn corrupt_image(&mut self, clone: VolumeIndex, image: ImageId) {
        let member = self.rng.draw_item(&self.world.get_config(clone).voters);
        let (host, block) = (self.world.get_node_index(member.node), self.draw_hot_block());
        if let Some(tree) = self.world.find_image_tree(host, image)
            && !self.damage.has_loss(Extent::Block(block))
        {
            self.damage.record_loss(&self.world, host, Extent::Block(block));
            self.world.corrupt_block(tree, block);
        }
    }
}
