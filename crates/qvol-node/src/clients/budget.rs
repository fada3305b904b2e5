//! The host-wide limit on the memory that NBD requests and unsent replies hold.
//!
//! A volume may hold a fraction of what is still free. Volumes without a quorum and clients that do
//! not read therefore get ever smaller shares, and leave room for the others. Only the first request
//! of a connection can exceed that share. So the last part of the budget is a *reserve*, which admits
//! one large request at a time, and only of a volume that has just answered. An outage therefore
//! strands at most one there. If slow requests use it up all the same, an *oversized* one that has
//! stalled loses its connection.

use std::{
    cell::{Cell, RefCell},
    rc::{Rc, Weak},
};

use qvol_core::flow::MAX_LIGHT_BYTES;

const HOST_LIMIT_BYTES: usize = 256 << 20;
/// A volume's share is 16 MiB on an idle host: over 10 ms of a 10 Gb link.
const SHARE_DIVISOR: usize = 16;
/// Has room for a largest request beside a stranded one.
const RESERVE_BYTES: usize = 80 << 20;
/// Larger requests are oversized. They leave twice this much free.
pub const MAX_REGULAR_REQUEST_BYTES: usize = 5 << 20;

/// The bytes that a volume holds. Clones share the count.
pub type Usage = Rc<Cell<usize>>;

#[derive(Debug, Default)]
pub struct HostUsage {
    bytes: Cell<usize>,
    /// Alive while the last request that entered the reserve keeps out the next.
    reserve_lock: RefCell<Weak<()>>,
}

impl HostUsage {
    pub fn get_bytes(&self) -> usize {
        self.bytes.get()
    }

    /// Lets another request into the reserve, although the last has not finished.
    pub fn unlock_reserve(&self) {
        self.reserve_lock.take();
    }
}

/// One connection's part of the budget, returned when it is dropped.
#[derive(Debug)]
pub struct Account {
    host: Rc<HostUsage>,
    volume: Usage,
    held_bytes: usize,
    reserve_lock: Option<Rc<()>>,
}

impl Account {
    pub fn new(host: Rc<HostUsage>, volume: Usage) -> Self {
        Self { host, volume, held_bytes: 0, reserve_lock: None }
    }

    pub fn get_volume_usage(&self) -> Usage {
        self.volume.clone()
    }

    /// Returns a number that the connections of this volume share, while any is open.
    pub fn get_volume_key(&self) -> usize {
        Rc::as_ptr(&self.volume).addr()
    }

    pub fn get_volume_bytes(&self) -> usize {
        self.volume.get()
    }

    pub fn get_held_bytes(&self) -> usize {
        self.held_bytes
    }

    fn get_free_bytes(&self) -> usize {
        HOST_LIMIT_BYTES.saturating_sub(self.host.bytes.get())
    }

    /// Whether `bytes` more are within the volume's share.
    pub fn has_share(&self, bytes: usize) -> bool {
        // The square makes `n` stuck volumes leave about 16/n of the limit, and not (15/16)^n.
        let share = self.get_free_bytes().pow(2) / HOST_LIMIT_BYTES / SHARE_DIVISOR;
        let is_short = self.get_free_bytes() < RESERVE_BYTES + bytes;
        self.volume.get() + bytes <= if is_short { share.min(4 * MAX_LIGHT_BYTES) } else { share }
    }

    /// Whether a connection's first request fits, beside `volume_bytes` of its volume.
    fn has_room(&self, volume_bytes: usize, bytes: usize) -> bool {
        // One request of any size, even beside stuck connections to the same volume. Its
        // volume takes at most half of the limit.
        let max_margin = 2 * MAX_REGULAR_REQUEST_BYTES + volume_bytes;
        volume_bytes + bytes + bytes.min(max_margin) <= self.get_free_bytes()
    }

    pub fn can_admit(&self, bytes: usize) -> bool {
        match self.held_bytes {
            0 => self.has_room(self.volume.get(), bytes),
            _ => self.has_share(bytes),
        }
    }

    /// Whether a request of `bytes` would not fit even if it were the only one of its volume.
    pub fn is_host_full(&self, bytes: usize) -> bool {
        !self.has_room(0, bytes)
    }

    pub fn needs_reserve(&self, bytes: usize) -> bool {
        bytes > MAX_LIGHT_BYTES && self.get_free_bytes() < RESERVE_BYTES + bytes
    }

    pub fn is_reserve_locked(&self) -> bool {
        self.host.reserve_lock.borrow().strong_count() > 0
    }

    /// Call this for each admitted request, before its bytes are held.
    pub fn record_admission(&mut self, bytes: usize) {
        if self.needs_reserve(bytes) {
            self.host.reserve_lock.replace(Rc::downgrade(self.reserve_lock.insert(Rc::new(()))));
        }
    }

    pub fn set_held_bytes(&mut self, bytes: usize) {
        for usage in [&self.host.bytes, &self.volume] {
            usage.set(usage.get() + bytes - self.held_bytes);
        }
        self.held_bytes = bytes;
        self.reserve_lock.take_if(|_| bytes == 0);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set_held_bytes(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGEST_REQUEST_BYTES: usize = 33 << 20;

    /// Returns a connection that has taken all that it can, in requests of `request_bytes`.
    fn fill_account(host: &Rc<HostUsage>, volume: Usage, request_bytes: usize) -> Account {
        let mut account = Account::new(host.clone(), volume);
        while account.can_admit(request_bytes) {
            account.set_held_bytes(account.held_bytes + request_bytes);
        }
        account
    }

    #[test]
    fn stuck_volumes_leave_room_for_the_largest_request() {
        let host = Rc::default();
        let stuck: Vec<_> = (0..45).map(|_| fill_account(&host, <_>::default(), 65_536)).collect();
        assert!(Account::new(host.clone(), <_>::default()).can_admit(LARGEST_REQUEST_BYTES));
        drop(stuck);
        assert_eq!(host.get_bytes(), 0);
    }

    #[test]
    fn many_connections_to_one_volume_hold_at_most_half() {
        let (host, volume) = (Rc::default(), Usage::default());
        let _stuck: Vec<_> =
            (0..1000).map(|_| fill_account(&host, volume.clone(), LARGEST_REQUEST_BYTES)).collect();
        assert!(Account::new(host.clone(), volume).can_admit(8 << 20));
        assert!((LARGEST_REQUEST_BYTES..=HOST_LIMIT_BYTES / 2).contains(&host.get_bytes()));
        assert!(Account::new(host.clone(), <_>::default()).can_admit(LARGEST_REQUEST_BYTES));
    }

    #[test]
    fn largest_requests_on_many_volumes_stay_within_the_limit() {
        let host = Rc::default();
        let _stuck: Vec<_> =
            (0..1000).map(|_| fill_account(&host, <_>::default(), LARGEST_REQUEST_BYTES)).collect();
        assert!(host.get_bytes() <= HOST_LIMIT_BYTES);
        assert!(Account::new(host.clone(), <_>::default()).can_admit(8 << 20));
    }
}
