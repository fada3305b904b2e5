//! Decides which images the disk keeps. Replicas are allocated on the same thread, so none can come
//! to name an image between that decision and the deletion.

use std::{collections::BTreeMap, time::Duration};

use super::{Images, StoredImage};
use crate::shard::{context::Context, totals::Totals};
use crate::{CallError, CallResult, ImageId, Storage};

/// An image outlives its snapshot by at least this much, so that a clone can be placed on it.
const MIN_UNUSED_TIME: Duration = Duration::from_secs(60);
const MAX_UNUSED_TIME: Duration = Duration::from_secs(24 * 3600);
/// An interrupted publication can resume within this time.
const MAX_PARTIAL_TIME: Duration = Duration::from_secs(3600);
/// An order that arrives within this time of an abandonment may have been sent before it.
const ORDER_DELAY: Duration = Duration::from_millis(500);
/// An abandoned copy waits this long for the order of another caller's publication.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The record's time of use lags by at most this much.
const USE_SAVE_INTERVAL: Duration = Duration::from_secs(600);
/// An unused image's snapshot is checked ever less often, up to this interval.
const MAX_CHECK_INTERVAL: Duration = Duration::from_secs(600);

impl Images {
    /// The disk that asks may need the last copy of a block.
    pub(super) fn record_use(
        &mut self,
        context: &Context,
        storage: &mut impl Storage,
        id: ImageId,
    ) {
        if let Some(stored) = self.by_id.get_mut(&id) {
            stored.record_use(context, storage);
        }
    }
}

impl StoredImage {
    pub(super) fn record_use(&mut self, context: &Context, storage: &mut impl Storage) {
        self.used_at = context.now;
        if context.unix_time.abs_diff(self.record.used_at) > USE_SAVE_INTERVAL.as_secs() {
            self.record.used_at = context.unix_time;
            self.save(storage);
        }
    }

    pub(super) fn record_order(&mut self, context: &Context, storage: &mut impl Storage) {
        self.abandoned_at.take_if(|at| context.get_elapsed(*at) > ORDER_DELAY);
        self.record_use(context, storage);
    }

    fn is_expired(&self, context: &Context) -> bool {
        let max_time = if self.is_partial() { MAX_PARTIAL_TIME } else { MAX_UNUSED_TIME };
        context.unix_time.saturating_sub(self.record.used_at)
            > (max_time + USE_SAVE_INTERVAL).as_secs()
    }
}

/// Asks whether the snapshot of an unused image still exists.
#[derive(Clone, Debug, Default)]
struct SnapshotCheck {
    token: u64,
    next_at: Duration,
    is_deleted: bool,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Retention {
    checks: BTreeMap<ImageId, SnapshotCheck>,
}

impl Retention {
    /// Creates the images that replicas name and the disk lacks, and frees the unused ones.
    pub fn tick(
        &mut self,
        context: &mut Context,
        images: &mut Images,
        storage: &mut impl Storage,
        totals: &Totals,
    ) {
        for (id, clones) in &totals.clones {
            let Some(image) = clones.images.values().next() else { continue };
            // Only a rollback of the snapshot's whole quorum gives one id another content.
            let is_other = |it: &StoredImage| {
                let is_unneeded = |own| clones.images.values().all(|it| it.content != own);
                it.record.content.is_some_and(is_unneeded)
            };
            if images.by_id.get(id).is_some_and(is_other) {
                images.delete_image(storage, *id);
            }
            match images.by_id.get_mut(id) {
                Some(stored) => _ = stored.record.content.get_or_insert(image.content),
                // The next tick tries again, and the replica reports that it lacks the image.
                None => {
                    _ = images.create_image(
                        context,
                        storage,
                        image.origin.clone(),
                        Some(image.content),
                    )
                }
            }
        }
        // An unused image is a cache, which must not keep out a learner or a guest's write.
        let lacks_space = storage.get_space().get_available_bytes(true) == 0;
        let mut freed = Vec::new();
        for (id, stored) in &mut images.by_id {
            stored.replica_count = totals.clones.get(id).map_or(0, |it| it.images.len());
            if stored.replica_count > 0 {
                stored.record_use(context, storage);
            }
            let abandoned_at =
                stored.abandoned_at.take_if(|at| context.get_elapsed(*at) > ABANDONMENT_TIMEOUT);
            if abandoned_at.is_some() && stored.is_partial() && stored.replica_count == 0 {
                freed.push(*id);
                continue;
            }
            let unused_time = context.get_elapsed(stored.used_at);
            if unused_time < MIN_UNUSED_TIME {
                self.checks.remove(id);
                continue;
            }
            let check = self.checks.entry(*id).or_default();
            if check.is_deleted || lacks_space || stored.is_expired(context) {
                freed.push(*id);
            } else if context.now >= check.next_at {
                let interval = unused_time.min(MAX_CHECK_INTERVAL) / 2;
                check.next_at = context.now + interval + context.draw_jitter(interval);
                check.token = context.allocate_token();
                stored.read_snapshot(context, check.token, &(0..1), true);
            }
        }
        for id in freed {
            tracing::info!(image = %id, "freeing an unused image");
            images.delete_image(storage, id);
        }
        self.checks.retain(|id, _| images.by_id.contains_key(id));
    }

    pub fn handle_call_reply(&mut self, token: u64, result: &CallResult) {
        if matches!(result, Err(CallError::NotFound | CallError::Deleted))
            && let Some(check) = self.checks.values_mut().find(|check| check.token == token)
        {
            check.is_deleted = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ImageOrigin, MemoryStorage, Settings};

    /// Returns for how many hours a disk keeps an image whose snapshot exists. It restarts each hour.
    fn count_kept_hours(is_whole: bool) -> u64 {
        let create_context = |hour: u64| {
            Context::new(
                Default::default(),
                Default::default(),
                Settings::default(),
                hour,
                hour * 3600,
            )
        };
        let (mut storage, mut images) = (MemoryStorage::default(), Images::default());
        let (volume, snapshot, volume_name, snapshot_name) = Default::default();
        let origin = ImageOrigin {
            volume,
            snapshot,
            volume_name,
            snapshot_name,
            size_bytes: 512,
            tenant: None,
        };
        images.create_image(&mut create_context(0), &mut storage, origin.clone(), None).unwrap();
        if is_whole {
            images.mark_whole(&mut storage, origin.get_id(), Default::default());
        }
        let is_freed = |hour: &u64| {
            let records = crate::shard::records::Records::load(&storage).unwrap().images;
            let (mut context, mut images) =
                (create_context(*hour), Images::open(&mut storage, records));
            context.now = MIN_UNUSED_TIME;
            Retention::default().tick(&mut context, &mut images, &mut storage, &Totals::default());
            storage.list_replicas().is_empty()
        };
        (1..100).find(is_freed).expect("the image is never freed") - 1
    }

    #[test]
    fn the_limit_on_publications_does_not_keep_out_the_image_of_a_learner() {
        let mut context = Context::new(<_>::default(), <_>::default(), Settings::default(), 0, 0);
        let (mut storage, mut images) = (MemoryStorage::default(), Images::default());
        for index in 0..=crate::MAX_IMAGE_COUNT as u64 {
            let (snapshot, volume_name, snapshot_name) = Default::default();
            let (volume, size_bytes, tenant) = (crate::VolumeId(index), 512, None);
            let origin =
                ImageOrigin { volume, snapshot, volume_name, snapshot_name, size_bytes, tenant };
            images.create_image(&mut context, &mut storage, origin, None).unwrap();
        }
    }

    #[test]
    fn an_unused_image_is_kept_for_a_day_and_a_partial_one_for_an_hour() {
        assert_eq!([true, false].map(count_kept_hours), [24, 1]);
    }
}
