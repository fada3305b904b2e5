//! Remembers the writer's possible TCP targets whose records have ended. A reset connection looks like
//! an exit, and its client can still receive the guest.

use std::{collections::VecDeque, time::Duration};

use crate::{Reader, VolumeConfig, protocol::writer::MAX_READER_COUNT};

/// How long a migration is assumed to continue after its target has lost its connection. An aborted
/// migration looks the same, and must not leave a fence when the writer fails much later.
pub(super) const RETENTION_TIME: Duration = Duration::from_secs(60);

/// Each record with the time of its end, oldest first.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct LostTargets(VecDeque<(Reader, Duration)>);

impl LostTargets {
    /// Call this when `draft` is proposed as the successor of `config`.
    pub(super) fn record_change(
        &mut self,
        now: Duration,
        config: &VolumeConfig,
        draft: &VolumeConfig,
    ) {
        let writers = config.list_writing_clients();
        if writers != draft.list_writing_clients() {
            return self.0.clear();
        }
        for reader @ Reader { client, .. } in &config.readers {
            if client.is_remote()
                && !reader.is_unseen
                && writers.iter().any(|it| client.may_be_target_of(it))
                && draft.readers.iter().all(|it| it.is_unseen || it.client != *client)
            {
                self.0.retain(|(other, _)| other.client != *client);
                if self.0.len() >= MAX_READER_COUNT {
                    self.0.pop_front();
                }
                self.0.push_back((reader.clone(), now));
            }
        }
    }

    pub(super) fn list_since(&self, time: Duration) -> impl Iterator<Item = &Reader> {
        self.0.iter().filter(move |(_, lost_at)| *lost_at >= time).map(|(reader, _)| reader)
    }
}
