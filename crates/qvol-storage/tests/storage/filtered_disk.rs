//! A simulated disk on which a test chooses the requests that fail.

use std::{collections::VecDeque, time::Duration};

use qvol_storage::{Disk, DiskError, DiskResult, FileId, Request, SimulatedDisk};

use crate::harness::TestDisk;

/// A request for which `filter` returns an error fails with it, and has no effect.
pub struct FilteredDisk<'a, F> {
    disk: &'a mut SimulatedDisk,
    filter: F,
    failures: VecDeque<(usize, DiskResult)>,
}

impl<'a, F: FnMut(&Request) -> Result<(), DiskError>> FilteredDisk<'a, F> {
    pub fn new(disk: &'a mut SimulatedDisk, filter: F) -> Self {
        Self { disk, filter, failures: VecDeque::new() }
    }

    pub fn get_inner_disk(&self) -> &SimulatedDisk {
        self.disk
    }
}

impl<F: FnMut(&Request) -> Result<(), DiskError>> Disk for FilteredDisk<'_, F> {
    fn start(&mut self, tag: usize, request: Request) {
        match (self.filter)(&request) {
            Ok(()) => self.disk.start(tag, request),
            Err(error) => self.failures.push_back((tag, Err(error))),
        }
    }

    fn submit(&mut self) {
        self.disk.submit();
    }

    fn poll(&mut self, now: Duration) {
        self.disk.poll(now);
    }

    fn pop_completion(&mut self) -> Option<(usize, DiskResult)> {
        self.failures.pop_front().or_else(|| self.disk.pop_completion())
    }

    fn run_blocking(&mut self, request: Request) -> DiskResult {
        (self.filter)(&request)?;
        self.disk.run_blocking(request)
    }

    fn wait_for_completion(&mut self) {
        self.disk.wait_for_completion();
    }

    fn read_format(&mut self) -> Option<u32> {
        self.disk.read_format()
    }

    fn record_format(&mut self, version: u32) -> Result<(), DiskError> {
        self.disk.record_format(version)
    }

    fn list_files(&mut self) -> Result<Vec<(FileId, u64)>, DiskError> {
        self.disk.list_files()
    }

    fn generate_salt(&mut self) -> Result<u64, DiskError> {
        self.disk.generate_salt()
    }
}

impl<F: FnMut(&Request) -> Result<(), DiskError>> TestDisk for FilteredDisk<'_, F> {
    fn wait(&self, now: Duration) -> Duration {
        if self.failures.is_empty() { self.disk.wait(now) } else { now }
    }
}
