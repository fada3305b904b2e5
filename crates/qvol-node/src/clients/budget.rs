//! The host-wide limit on the memory that NBD requests and unsent replies hold.
//!
//! Each volume counts twice here: once for its guest and its writers, and once for its other clients.
//! A volume may hold a fraction of what is still free. Volumes without a quorum and clients that do
//! not read therefore get ever smaller shares, and leave room for the others. Only the first request
//! of a connection can exceed that share. So the last part of the budget is a *reserve*, which admits
//! one large request at a time, and only of a volume that has just answered. Slow volumes take turns
//! among themselves, so an outage strands at most two there. If slow requests use it up all the same, an *oversized* one that has
//! stalled loses its connection. Small requests enter the reserve concurrently, but also only if their
//! volume answers.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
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

type Usage = Rc<VolumeUsage>;

/// Shared by the connections of a volume.
#[derive(Clone, Debug, Default)]
pub struct VolumeShares {
    readers: Usage,
    writers: Usage,
}

#[derive(Debug, Default)]
pub struct VolumeUsage {
    bytes: Cell<usize>,
    is_slow: Cell<bool>,
    /// The charges of the large first requests that wait, by ticket. The index is `is_write`. Without
    /// an order, smaller requests would take each freed byte.
    queues: [RefCell<BTreeMap<u64, usize>>; 2],
    next_ticket: Cell<u64>,
    /// The part of `bytes` that has overtaken a waiting read. The index is `is_write`.
    overtaking_bytes: [Cell<usize>; 2],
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

/// Whether a connection's first request of `bytes` fits, beside `volume_bytes` of its volume.
fn has_room(free_bytes: usize, volume_bytes: usize, bytes: usize) -> bool {
    // One request of any size, even beside stuck connections to the same volume. Its
    // volume takes at most half of the limit.
    let max_margin = 2 * MAX_REGULAR_REQUEST_BYTES + volume_bytes;
    volume_bytes + bytes + bytes.min(max_margin) <= free_bytes
}

/// One connection's part of the budget, returned when it is dropped.
#[derive(Debug)]
pub struct Account {
    host: Rc<HostUsage>,
    shares: VolumeShares,
    /// One of `shares`.
    volume: Usage,
    held_bytes: usize,
    reserve_lock: Option<Rc<()>>,
    ticket: Option<u64>,
    is_write_next: bool,
    overtaking_bytes: usize,
    is_overtaking_write: bool,
    /// The volume has answered in this second, and since the budget became short. An earlier answer
    /// would also admit all volumes of an outage that has just begun.
    has_answered: bool,
}

impl Account {
    pub fn new(host: Rc<HostUsage>, shares: VolumeShares) -> Self {
        Self {
            host,
            volume: shares.readers.clone(),
            shares,
            held_bytes: 0,
            reserve_lock: None,
            ticket: None,
            is_write_next: false,
            overtaking_bytes: 0,
            is_overtaking_write: false,
            has_answered: false,
        }
    }

    pub fn get_shares(&self) -> VolumeShares {
        self.shares.clone()
    }

    /// Moves the connection to the share of its volume's writers, for good.
    pub fn join_writers(&mut self) {
        if !Rc::ptr_eq(&self.volume, &self.shares.writers) {
            let held_bytes = self.held_bytes;
            self.set_waiting_request(None);
            self.set_held_bytes(0);
            self.volume = self.shares.writers.clone();
            self.set_held_bytes(held_bytes);
        }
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

    fn is_short(&self, bytes: usize) -> bool {
        self.get_free_bytes() < RESERVE_BYTES + bytes
    }

    /// Whether `bytes` more are within the volume's share.
    pub fn has_share(&self, bytes: usize) -> bool {
        // The square makes `n` stuck volumes leave about 16/n of the limit, and not (15/16)^n.
        let share = self.get_free_bytes().pow(2) / HOST_LIMIT_BYTES / SHARE_DIVISOR;
        self.volume.bytes.get() + bytes
            <= if self.is_short(bytes) { share.min(4 * MAX_LIGHT_BYTES) } else { share }
    }

    pub fn can_admit(&self, bytes: usize) -> bool {
        match self.held_bytes {
            0 => has_room(self.get_free_bytes(), self.volume.bytes.get(), bytes),
            _ => self.has_share(bytes),
        }
    }

    /// Whether a request of `bytes` would not fit even if it were the only one of its volume.
    pub fn is_host_full(&self, bytes: usize) -> bool {
        !has_room(self.get_free_bytes(), 0, bytes)
    }

    pub fn needs_reserve(&self, bytes: usize) -> bool {
        bytes > MAX_LIGHT_BYTES && self.is_short(bytes)
    }

    /// Whether the volume must answer a query before a request of `bytes` takes memory.
    pub fn needs_liveness_check(&self, bytes: usize) -> bool {
        bytes > MAX_REGULAR_REQUEST_BYTES
            || (self.is_short(bytes) && (bytes > MAX_LIGHT_BYTES || !self.has_answered))
    }

    pub fn record_answer(&mut self) {
        self.has_answered = self.is_short(MAX_LIGHT_BYTES);
    }

    pub fn expire_answer(&mut self) {
        self.has_answered = false;
    }

    /// Call this before the admission of each request.
    pub fn set_next_request_kind(&mut self, is_write: bool) {
        if is_write != self.is_write_next {
            self.set_waiting_request(None);
            self.is_write_next = is_write;
        }
    }

    fn is_large_first_request(&self, bytes: usize) -> bool {
        self.held_bytes == 0 && bytes > MAX_LIGHT_BYTES
    }

    /// `bytes` is the charge of the request that waits for the budget, if one does.
    pub fn set_waiting_request(&mut self, bytes: Option<usize>) {
        let bytes = bytes.filter(|it| self.is_large_first_request(*it) && !self.is_host_full(*it));
        let queue = &self.volume.queues[usize::from(self.is_write_next)];
        if let Some(ticket) = self.ticket.take_if(|_| bytes.is_none()) {
            queue.borrow_mut().remove(&ticket);
        } else if let (Some(bytes), None) = (bytes, self.ticket) {
            let ticket = self.volume.next_ticket.replace(self.volume.next_ticket.get() + 1);
            queue.borrow_mut().insert(*self.ticket.insert(ticket), bytes);
        }
    }

    /// Returns the charge of the volume's first waiting write or read, if that precedes the next request.
    fn find_earlier_request(&self, is_write: bool) -> Option<usize> {
        let queue = self.volume.queues[usize::from(is_write)].borrow();
        queue.range(..self.ticket.unwrap_or(u64::MAX)).next().map(|(_, bytes)| *bytes)
    }

    /// Whether a request of `bytes` must let an earlier one of its volume go first.
    ///
    /// In a strict order, each request of a guest would wait for all queued reads. So writes and smaller
    /// reads overtake a read, while it would fit beside twice their memory. It therefore starts before
    /// all earlier requests have ended, whatever other volumes hold.
    pub fn has_predecessor(&self, bytes: usize) -> bool {
        let [read_bytes, write_bytes] = self.volume.overtaking_bytes.each_ref().map(Cell::get);
        // Reads must not use up the allowance of writes. The factor has room for both kinds.
        let volume_bytes =
            2 * (write_bytes + if self.is_write_next { 0 } else { read_bytes }) + bytes;
        let free_bytes =
            (self.get_free_bytes() + self.volume.bytes.get()).saturating_sub(volume_bytes);
        let may_overtake = |read_bytes| {
            (self.is_write_next || bytes < read_bytes)
                && has_room(free_bytes, volume_bytes, read_bytes)
        };
        self.is_large_first_request(bytes)
            && (self.find_earlier_request(true).is_some()
                || !self.find_earlier_request(false).is_none_or(may_overtake))
    }

    fn set_overtaking_bytes(&mut self, bytes: usize) {
        self.volume.overtaking_bytes[usize::from(self.is_overtaking_write)]
            .update(|total| total + bytes - self.overtaking_bytes);
        self.overtaking_bytes = bytes;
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
        if self.is_large_first_request(bytes) && self.find_earlier_request(false).is_some() {
            self.set_overtaking_bytes(0);
            self.is_overtaking_write = self.is_write_next;
            self.set_overtaking_bytes(bytes);
        }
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
        self.set_overtaking_bytes(self.overtaking_bytes.min(bytes));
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
    use crate::clients::requests::REQUEST_OVERHEAD_BYTES;

    const LARGEST_REQUEST_BYTES: usize = 33 << 20;

    /// Returns a connection that has taken all that it can, in requests of `request_bytes`.
    fn fill_account(host: &Rc<HostUsage>, volume: VolumeShares, request_bytes: usize) -> Account {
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
    fn small_requests_enter_the_reserve_only_after_an_answer_during_the_shortage() {
        let host = Rc::<HostUsage>::default();
        let [mut filler, mut account] =
            [(); 2].map(|()| Account::new(host.clone(), <_>::default()));
        account.record_answer();
        assert!(!account.needs_liveness_check(4096));
        filler.set_held_bytes(HOST_LIMIT_BYTES - RESERVE_BYTES);
        assert!(account.needs_liveness_check(4096));
        account.record_answer();
        assert!(!account.needs_liveness_check(4096) && account.needs_liveness_check(1 << 20));
        account.expire_answer();
        assert!(account.needs_liveness_check(4096));
    }

    #[test]
    fn many_connections_to_one_volume_hold_at_most_half() {
        let (host, volume) = (Rc::default(), VolumeShares::default());
        let _stuck: Vec<_> =
            (0..1000).map(|_| fill_account(&host, volume.clone(), LARGEST_REQUEST_BYTES)).collect();
        assert!(Account::new(host.clone(), volume).can_admit(8 << 20));
        assert!((LARGEST_REQUEST_BYTES..=HOST_LIMIT_BYTES / 2).contains(&host.get_bytes()));
        assert!(Account::new(host.clone(), <_>::default()).can_admit(LARGEST_REQUEST_BYTES));
    }

    #[test]
    fn a_writer_waits_for_no_reader_of_its_volume() {
        let (host, volume) = (Rc::<HostUsage>::default(), VolumeShares::default());
        let mut readers =
            Vec::from_iter((0..64).map(|_| fill_account(&host, volume.clone(), 4 << 20)));
        readers.iter_mut().for_each(|reader| reader.set_waiting_request(Some(4 << 20)));
        let mut writer = Account::new(host.clone(), volume);
        assert!(!writer.can_admit(4 << 20) && writer.has_predecessor(4 << 20));
        writer.set_held_bytes(4096);
        writer.join_writers();
        assert_eq!(writer.get_volume_bytes(), 4096);
        writer.set_held_bytes(0);
        assert!(writer.can_admit(LARGEST_REQUEST_BYTES) && !writer.has_predecessor(4 << 20));
    }

    #[test]
    fn large_first_requests_of_a_volume_start_in_order() {
        let (host, volume) = (Rc::<HostUsage>::default(), VolumeShares::default());
        let [mut first, mut second] = [(); 2].map(|()| Account::new(host.clone(), volume.clone()));
        first.set_next_request_kind(true);
        first.set_waiting_request(Some(4 << 20));
        second.set_waiting_request(Some(1 << 20));
        assert!(!first.has_predecessor(4 << 20) && second.has_predecessor(1 << 20));
        assert!(!second.has_predecessor(4096));
        drop(first);
        assert!(!second.has_predecessor(1 << 20));
    }

    /// Each load has a connection count, a request size and `is_write`. Each connection repeats its
    /// request, and the volume serves all at the same rate. Returns each load's longest wait for
    /// admission, in bytes that the volume served meanwhile. Other volumes hold `other_bytes`.
    fn measure_waits<const N: usize>(
        other_bytes: usize,
        loads: [(usize, usize, bool); N],
    ) -> [usize; N] {
        const PIECE_BYTES: usize = 64 << 10;
        let (host, volume) = (Rc::<HostUsage>::default(), VolumeShares::default());
        host.bytes.set(other_bytes);
        let indexes = (0..N).flat_map(|index| std::iter::repeat_n(index, loads[index].0));
        let mut connections = Vec::from_iter(
            indexes.map(|index| (index, Account::new(host.clone(), volume.clone()), 0, 0)),
        );
        let (mut served_bytes, mut waits) = (0, [0; N]);
        for step in 0..20_000 {
            for (index, account, remaining_bytes, wait_start) in &mut connections {
                let (_, data_bytes, is_write) = loads[*index];
                let bytes = data_bytes + REQUEST_OVERHEAD_BYTES;
                if account.held_bytes == 0 {
                    waits[*index] = waits[*index].max(served_bytes - *wait_start);
                    account.set_next_request_kind(is_write);
                    if account.can_admit(bytes) && !account.has_predecessor(bytes) {
                        account.record_admission(bytes);
                        account.set_held_bytes(bytes);
                        *remaining_bytes = data_bytes;
                    }
                    account.set_waiting_request(Some(bytes));
                }
            }
            let position = step % connections.len();
            if let (_, account, remaining_bytes @ 1.., wait_start) = &mut connections[position] {
                *remaining_bytes -= PIECE_BYTES;
                served_bytes += PIECE_BYTES;
                if *remaining_bytes == 0 {
                    account.set_held_bytes(0);
                    *wait_start = served_bytes;
                }
            }
        }
        assert!(served_bytes > HOST_LIMIT_BYTES, "served_bytes={served_bytes}");
        drop(connections);
        assert_eq!(volume.readers.overtaking_bytes.each_ref().map(Cell::get), [0, 0]);
        waits
    }

    #[test]
    fn smaller_requests_starve_no_large_read() {
        for (is_write, other_mib) in
            [0, 80, 140].into_iter().flat_map(|it| [(false, it), (true, it)])
        {
            for (count, bytes, read_bytes) in [(160, 1 << 20, 4 << 20), (48, 4 << 20, 32 << 20)] {
                let waits = measure_waits(
                    other_mib << 20,
                    [(count, bytes, is_write), (1, read_bytes, false)],
                );
                assert!(
                    waits.iter().all(|wait| *wait <= HOST_LIMIT_BYTES),
                    "is_write={is_write}, other_mib={other_mib}, count={count}, waits={waits:?}"
                );
            }
        }
    }

    #[test]
    fn smaller_reads_and_writes_together_starve_no_large_read() {
        for other_mib in [0, 80, 140] {
            for (count, bytes, read_bytes) in [(80, 1 << 20, 4 << 20), (24, 4 << 20, 32 << 20)] {
                // As the first load, the large read would start without a wait.
                let loads = [(count, bytes, false), (count, bytes, true), (1, read_bytes, false)];
                let [.., wait] = measure_waits(other_mib << 20, loads);
                assert!(
                    wait <= HOST_LIMIT_BYTES,
                    "other_mib={other_mib}, bytes={bytes}, wait={wait}"
                );
            }
        }
    }

    #[test]
    fn a_guest_overtakes_larger_reads() {
        for guest in [(1, 64 << 10, false), (1, 4 << 20, true)] {
            assert_eq!(measure_waits(0, [(8, 32 << 20, false), guest])[1], 0, "guest={guest:?}");
        }
        for bytes in [2 << 20, 3 << 20] {
            let [wait, _] = measure_waits(0, [(1, bytes, false), (64, 4 << 20, false)]);
            assert!(wait <= 8 << 20, "bytes={bytes}, wait={wait}");
        }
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
