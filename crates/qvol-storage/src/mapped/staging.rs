//! Writes staged payloads, and makes many of them durable with one sync.
//!
//! A durable write flushes the device by itself. All replicas share the data files, so payloads
//! that are written at the same time can share a flush instead.

use std::mem;

use super::purpose::{Purpose, Requests, StagingIo};
use crate::{
    FileId, Request,
    flow::{StagedWrite, Stager},
};

#[derive(Default)]
pub struct StagedWriter {
    /// Any failed request may have cost a file its unsynced writes.
    failure_count: u64,
    write_count: usize,
    /// Finished writes that wait for a sync, each with `failure_count` at its start.
    unsynced: Vec<(FileId, StagedWrite, u64)>,
    /// Those that the running sync covers.
    syncing: Vec<(FileId, StagedWrite, u64)>,
}

impl StagedWriter {
    pub fn record_failure(&mut self) {
        self.failure_count += 1;
    }

    /// Returns whether there was a write to start. See [`Stager::pop_write`].
    pub fn start_write(&mut self, stager: &mut Stager, requests: &mut Requests) -> bool {
        let Some((write, mut request)) = stager.pop_write() else { return false };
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
        if let Some(&(file, ..)) = self.unsynced.first().filter(|_| self.syncing.is_empty()) {
            self.syncing.extend(self.unsynced.extract_if(.., |(other, ..)| *other == file));
            requests.push((Purpose::Stage(StagingIo::Sync), Request::Sync { file }));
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
            StagingIo::Sync => {
                for (_, write, failure_count) in mem::take(&mut self.syncing) {
                    stager.finish_write(&write, is_success && failure_count == self.failure_count);
                }
            }
        }
    }
}
