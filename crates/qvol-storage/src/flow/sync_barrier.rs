//! Orders the success of a sync after the results of the flushes that overlapped it.
//!
//! A failed flush may drop the device's cache, and a later sync then succeeds over the dropped writes.
//! Completions are unordered, so without this the engine could learn of the failure too late.

use std::collections::VecDeque;

use crate::Request;

struct Flush {
    number: u64,
    tag: usize,
    is_sync: bool,
}

/// Both queues are in ascending order of number, and hold only unreported requests.
#[derive(Default)]
pub struct SyncBarrier {
    next_number: u64,
    running: VecDeque<Flush>,
    /// The tags of successful syncs, each with `next_number` at its completion.
    held: VecDeque<(u64, usize)>,
}

impl SyncBarrier {
    pub fn record_start(&mut self, tag: usize, request: &Request) {
        let is_sync = matches!(request, Request::Sync { .. });
        let may_flush = matches!(
            request,
            Request::Write { is_durable: true, .. }
                | Request::Punch { .. }
                | Request::Preallocate { .. }
                | Request::RemoveStep { .. }
        );
        if is_sync || may_flush {
            self.running.push_back(Flush { number: self.next_number, tag, is_sync });
            self.next_number += 1;
        }
    }

    /// Returns whether the completion is held until [`Self::pop_sync`] returns `tag`.
    pub fn record_completion(&mut self, tag: usize, is_success: bool) -> bool {
        let index = self.running.iter().position(|flush| flush.tag == tag);
        let flush = index.and_then(|index| self.running.remove(index));
        let is_held = is_success && flush.is_some_and(|flush| flush.is_sync);
        self.held.extend(is_held.then_some((self.next_number, tag)));
        is_held
    }

    /// Returns a successful sync whose overlapping flushes have all completed. It never waits for one
    /// that started after its own completion.
    pub fn pop_sync(&mut self) -> Option<usize> {
        let oldest_number = self.running.front().map_or(u64::MAX, |flush| flush.number);
        self.held.pop_front_if(|(end_number, _)| *end_number <= oldest_number).map(|(_, tag)| tag)
    }
}
