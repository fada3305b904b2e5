//! Writes staged payloads, and makes many of them durable with one sync.
//!
//! A durable write flushes the device by itself. All replicas share the data files, so payloads
//! that are written at the same time can share a flush instead.

use super::purpose::{Purpose, Requests, StagingIo};
use crate::{
    FileId, Request,
    flow::{StagedWrite, Stager},
};

/// A finished sync is held until the flushes that overlap it end, and the next one need not wait for that.
const MAX_SYNC_COUNT: usize = 2;

/// A finished write that waits for a sync, with `failure_count` at its start.
pub type UnsyncedWrite = (FileId, StagedWrite, u64);

#[derive(Default)]
pub struct StagedWriter {
    /// Any failed request may have cost a file its unsynced writes.
    failure_count: u64,
    write_count: usize,
    sync_count: usize,
    unsynced: Vec<UnsyncedWrite>,
}

impl StagedWriter {
    pub fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    /// Returns whether there was a write to start. See [`Stager::pop_write`].
    pub fn start_write(&mut self, stager: &mut Stager, requests: &mut Requests, room: u64) -> bool {
        let Some((write, mut request)) = stager.pop_write(room) else { return false };
        let (mut unsynced_file, failure_count) = (None, self.failure_count);
        // A sole writer is spared the second request.
        if let Request::Write { file, is_durable, .. } = &mut request
            && self.write_count > 0
        {
            (*is_durable, unsynced_file) = (false, Some(*file));
        }
        self.write_count += 1;
        requests.push((
            Purpose::Stage(StagingIo::Write { write, unsynced_file, failure_count }),
            request,
        ));
        true
    }

    pub fn start_sync(&mut self, requests: &mut Requests) {
        if let Some(&(file, ..)) =
            self.unsynced.first().filter(|_| self.sync_count < MAX_SYNC_COUNT)
        {
            let writes = self.unsynced.extract_if(.., |(other, ..)| *other == file).collect();
            self.sync_count += 1;
            requests.push((Purpose::Stage(StagingIo::Sync(writes)), Request::Sync { file }));
        }
    }

    pub fn finish_io(&mut self, stager: &mut Stager, io: StagingIo, is_success: bool) {
        match io {
            StagingIo::Write { write, unsynced_file, failure_count } => {
                self.write_count -= 1;
                // A large durable write consists of unsynced pieces and a sync.
                let is_success = is_success && failure_count == self.failure_count;
                match unsynced_file.filter(|_| is_success) {
                    Some(file) => self.unsynced.push((file, write, failure_count)),
                    None => stager.finish_write(&write, is_success),
                }
            }
            StagingIo::Sync(writes) => {
                self.sync_count -= 1;
                for (_, write, failure_count) in writes {
                    stager.finish_write(&write, is_success && failure_count == self.failure_count);
                }
            }
        }
    }
}
