//! Orders the success of a sync or a durable write after the results of the flushes that overlapped it.
//!
//! A failed flush may drop the device's cache, and a later sync then succeeds over the dropped writes.
//! Completions are unordered, so without this the engine could learn of the failure too late.
//! A durable write can be a write to that cache and then a sync, so such a failure fails it too.

use std::collections::VecDeque;

use crate::{DiskError, DiskResult, Request, Response};

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Sync,
    /// Durable only if no overlapping flush fails.
    CachedWrite {
        is_dropped: bool,
    },
    /// Its success depends on no other request.
    Other,
}

struct Flush {
    /// While it is held, this is `next_number` at its completion.
    number: u64,
    tag: usize,
    kind: Kind,
}

/// Both queues are in ascending order of number, and hold only unreported requests.
#[derive(Default)]
pub struct SyncBarrier {
    has_volatile_cache: bool,
    next_number: u64,
    running: VecDeque<Flush>,
    /// They have succeeded.
    held: VecDeque<Flush>,
}

impl SyncBarrier {
    /// See [`crate::Disk::has_volatile_cache`].
    pub fn new(has_volatile_cache: bool) -> Self {
        Self { has_volatile_cache, ..Self::default() }
    }

    pub fn record_start(&mut self, tag: usize, request: &Request) {
        let kind = match request {
            Request::Sync { .. } => Kind::Sync,
            Request::Write { is_durable: true, .. } if self.has_volatile_cache => {
                Kind::CachedWrite { is_dropped: false }
            }
            Request::Write { is_durable: true, .. }
            | Request::Punch { .. }
            | Request::Preallocate { .. }
            | Request::RemoveStep { .. } => Kind::Other,
            _ => return,
        };
        self.running.push_back(Flush { number: self.next_number, tag, kind });
        self.next_number += 1;
    }

    /// Returns whether the completion is held until [`Self::pop_completion`] returns `tag`.
    pub fn record_completion(&mut self, tag: usize, result: &DiskResult) -> bool {
        let index = self.running.iter().position(|flush| flush.tag == tag);
        let Some(flush) = index.and_then(|index| self.running.remove(index)) else { return false };
        let is_write = matches!(flush.kind, Kind::CachedWrite { .. });
        if result.as_ref().is_err_and(|error| error.may_be_failed_flush(is_write)) {
            let overlapping = self.held.iter_mut().filter(|held| held.number > flush.number);
            for other in overlapping.chain(&mut self.running) {
                if let Kind::CachedWrite { is_dropped } = &mut other.kind {
                    *is_dropped = true;
                }
            }
        }
        let is_held = result.is_ok() && flush.kind != Kind::Other;
        self.held.extend(is_held.then_some(Flush { number: self.next_number, ..flush }));
        is_held
    }

    /// Returns a held request whose overlapping flushes have all completed. It never waits for one
    /// that started after its own completion.
    pub fn pop_completion(&mut self) -> Option<(usize, DiskResult)> {
        let oldest_number = self.running.front().map_or(u64::MAX, |flush| flush.number);
        let flush = self.held.pop_front_if(|flush| flush.number <= oldest_number)?;
        let result = match flush.kind {
            Kind::CachedWrite { is_dropped: true } => {
                Err(DiskError::Failed("a failed flush may have dropped the write".into()))
            }
            _ => Ok(Response::Done),
        };
        Some((flush.tag, result))
    }
}
