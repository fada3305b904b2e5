//! The host-wide limit on the memory that NBD requests and unsent replies hold.
//!
//! A volume may hold a fraction of what is still free. Volumes without a quorum and clients that do
//! not read therefore get ever smaller shares, and leave room for the others. Only the first request
//! of a connection can exceed that share. So the last part of the budget is a *reserve*, which admits
//! one large request at a time, and only of a volume that has just answered. Slow volumes take turns
//! among themselves, so an outage strands at most two there. If slow requests use it up all the same, an *oversized* one that has
//! stalled loses its connection.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::{Rc, Weak},
    time::Duration,
};

use qvol_core::flow::MAX_LIGHT_BYTES;

const HOST_LIMIT_BYTES: usize = 256 << 20;
/// A volume's share is 16 MiB on an idle host: over 10 ms of a 10 Gb link.
const SHARE_DIVISOR: usize = 16;
/// Has room for a largest request beside a stranded one.
const RESERVE_BYTES: usize = 80 << 20;
/// Larger requests are oversized. They leave twice this much free.
pub const MAX_REGULAR_REQUEST_BYTES: usize = 5 << 20;

/// A volume whose last large request took longer, as under a rate limit, is slow.
const SLOW_LATENCY: Duration = Duration::from_millis(500);

/// Shared by the connections of a volume.
pub type Usage = Rc<VolumeUsage>;

#[derive(Debug, Default)]
pub struct VolumeUsage {
    bytes: Cell<usize>,
    is_slow: Cell<bool>,
    /// The large first writes that wait. They go first and in order, or smaller requests would take each freed byte.
    tickets: RefCell<BTreeSet<u64>>,
}

#[derive(Debug, Default)]
pub struct HostUsage {
    bytes: Cell<usize>,
    /// Alive while the last request that entered the reserve keeps out the next. The index is `is_slow`.
    reserve_locks: [RefCell<Weak<()>>; 2],
}

impl HostUsage {
    pub fn get_bytes(&self) -> usize {
        self.bytes.get()
    }

    /// Lets another request into the reserve, although the last has not finished.
    pub fn unlock_reserve(&self) {
        self.reserve_locks.iter().for_each(|lock| _ = lock.take());
    }
}

/// One connection's part of the budget, returned when it is dropped.
#[derive(Debug)]
pub struct Account {
    host: Rc<HostUsage>,
    volume: Usage,
    held_bytes: usize,
    reserve_lock: Option<Rc<()>>,
    ticket: Option<u64>,
}

impl Account {
    pub fn new(host: Rc<HostUsage>, volume: Usage) -> Self {
        Self { host, volume, held_bytes: 0, reserve_lock: None, ticket: None }
    }

    pub fn get_volume_usage(&self) -> Usage {
        self.volume.clone()
    }

    /// Returns a number that the connections of this volume share, while any is open.
    pub fn get_volume_key(&self) -> usize {
        Rc::as_ptr(&self.volume).addr()
    }

    pub fn get_volume_bytes(&self) -> usize {
        self.volume.bytes.get()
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
        self.volume.bytes.get() + bytes
            <= if is_short { share.min(4 * MAX_LIGHT_BYTES) } else { share }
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
            0 => self.has_room(self.volume.bytes.get(), bytes),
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

    /// `bytes` is the charge of the write that waits for the budget, if one does.
    pub fn set_waiting_request(&mut self, bytes: Option<usize>) {
        let is_queued =
            |bytes| self.held_bytes == 0 && bytes > MAX_LIGHT_BYTES && !self.is_host_full(bytes);
        let is_queued = bytes.is_some_and(is_queued);
        let tickets = &self.volume.tickets;
        if let Some(ticket) = self.ticket.take_if(|_| !is_queued) {
            tickets.borrow_mut().remove(&ticket);
        } else if is_queued && self.ticket.is_none() {
            let ticket = tickets.borrow().last().map_or(0, |last| last + 1);
            tickets.borrow_mut().insert(*self.ticket.insert(ticket));
        }
    }

    /// Whether a request of `bytes` must let an earlier one of its volume go first.
    pub fn has_predecessor(&self, bytes: usize) -> bool {
        self.held_bytes == 0
            && bytes > MAX_LIGHT_BYTES
            && self.volume.tickets.borrow().first().is_some_and(|first| Some(*first) != self.ticket)
    }

    pub fn record_latency(&self, bytes: usize, latency: Duration) {
        if bytes > MAX_LIGHT_BYTES {
            self.volume.is_slow.set(latency > SLOW_LATENCY);
        }
    }

    fn get_reserve_lock(&self) -> &RefCell<Weak<()>> {
        &self.host.reserve_locks[usize::from(self.volume.is_slow.get())]
    }

    pub fn is_reserve_locked(&self) -> bool {
        self.get_reserve_lock().borrow().strong_count() > 0
    }

    /// Call this for each admitted request, before its bytes are held.
    pub fn record_admission(&mut self, bytes: usize) {
        if self.needs_reserve(bytes) {
            let lock = Rc::downgrade(self.reserve_lock.insert(Rc::new(())));
            self.get_reserve_lock().replace(lock);
        }
    }

    pub fn set_held_bytes(&mut self, bytes: usize) {
        for usage in [&self.host.bytes, &self.volume.bytes] {
            usage.set(usage.get() + bytes - self.held_bytes);
        }
        self.held_bytes = bytes;
        self.reserve_lock.take_if(|_| bytes == 0);
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        self.set_held_bytes(0);
        self.set_waiting_request(None);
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
    fn large_first_requests_of_a_volume_start_in_order() {
        let (host, volume) = (Rc::<HostUsage>::default(), Usage::default());
        let [mut first, mut second] = [(); 2].map(|()| Account::new(host.clone(), volume.clone()));
        first.set_waiting_request(Some(4 << 20));
        second.set_waiting_request(Some(1 << 20));
        assert!(!first.has_predecessor(4 << 20) && second.has_predecessor(1 << 20));
        assert!(!second.has_predecessor(4096));
        drop(first);
        assert!(!second.has_predecessor(1 << 20));
    }

    #[test]
    fn a_slow_volume_locks_only_slow_volumes_out_of_the_reserve() {
        let host = Rc::<HostUsage>::default();
        let [mut filler, mut slow, other_slow, fast] =
            [(); 4].map(|()| Account::new(host.clone(), <_>::default()));
        filler.set_held_bytes(HOST_LIMIT_BYTES - RESERVE_BYTES);
        [&slow, &other_slow]
            .iter()
            .for_each(|it| it.record_latency(4 << 20, Duration::from_secs(2)));
        slow.record_admission(4 << 20);
        assert!(other_slow.is_reserve_locked() && !fast.is_reserve_locked());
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
