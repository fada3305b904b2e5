//! The host-wide limit on the memory that NBD requests and unsent replies hold.
//!
//! A volume may hold a fraction of what is still free. Volumes without a quorum and clients that do
//! not read therefore get ever smaller shares, and leave room for the others. A few *oversized*
//! requests can still take nearly all of it. So such a request is admitted only while its volume
//! answers, and its connection is closed if it stalls while another is starved.

use std::{cell::Cell, rc::Rc};

const HOST_LIMIT_BYTES: usize = 256 << 20;
/// A volume's share is 16 MiB on an idle host: over 10 ms of a 10 Gb link.
const SHARE_DIVISOR: usize = 16;
/// Larger requests are oversized. They leave twice this much free.
pub const MAX_REGULAR_REQUEST_BYTES: usize = 5 << 20;

/// The bytes that a host or a volume holds. Clones share the count.
pub type Usage = Rc<Cell<usize>>;

/// One connection's part of the budget, returned when it is dropped.
#[derive(Debug)]
pub struct Account {
    host: Usage,
    volume: Usage,
    held_bytes: usize,
}

impl Account {
    pub fn new(host: Usage, volume: Usage) -> Self {
        Self { host, volume, held_bytes: 0 }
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

    pub fn can_admit(&self, bytes: usize) -> bool {
        let free_bytes = HOST_LIMIT_BYTES.saturating_sub(self.host.get());
        if self.held_bytes == 0 {
            // One request of any size, even beside stuck connections to the same volume. Its
            // volume takes at most half of the limit.
            let max_margin = 2 * MAX_REGULAR_REQUEST_BYTES + self.volume.get();
            self.volume.get() + bytes + bytes.min(max_margin) <= free_bytes
        } else {
            // The square makes `n` stuck volumes leave about 16/n of the limit, and not (15/16)^n.
            self.volume.get() + bytes <= free_bytes.pow(2) / HOST_LIMIT_BYTES / SHARE_DIVISOR
        }
    }

    pub fn set_held_bytes(&mut self, bytes: usize) {
        for usage in [&self.host, &self.volume] {
            usage.set(usage.get() + bytes - self.held_bytes);
        }
        self.held_bytes = bytes;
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
    fn fill_account(host: &Usage, volume: Usage, request_bytes: usize) -> Account {
        let mut account = Account::new(host.clone(), volume);
        while account.can_admit(request_bytes) {
            account.set_held_bytes(account.held_bytes + request_bytes);
        }
        account
    }

    #[test]
    fn stuck_volumes_leave_room_for_the_largest_request() {
        let host = Usage::default();
        let stuck: Vec<_> = (0..45).map(|_| fill_account(&host, <_>::default(), 65_536)).collect();
        assert!(Account::new(host.clone(), <_>::default()).can_admit(LARGEST_REQUEST_BYTES));
        drop(stuck);
        assert_eq!(host.get(), 0);
    }

    #[test]
    fn many_connections_to_one_volume_hold_at_most_half() {
        let (host, volume) = (Usage::default(), Usage::default());
        let _stuck: Vec<_> =
            (0..1000).map(|_| fill_account(&host, volume.clone(), LARGEST_REQUEST_BYTES)).collect();
        assert!(Account::new(host.clone(), volume).can_admit(8 << 20));
        assert!((LARGEST_REQUEST_BYTES..=HOST_LIMIT_BYTES / 2).contains(&host.get()));
        assert!(Account::new(host.clone(), <_>::default()).can_admit(LARGEST_REQUEST_BYTES));
    }

    #[test]
    fn largest_requests_on_many_volumes_stay_within_the_limit() {
        let host = Usage::default();
        let _stuck: Vec<_> =
            (0..1000).map(|_| fill_account(&host, <_>::default(), LARGEST_REQUEST_BYTES)).collect();
        assert!(host.get() <= HOST_LIMIT_BYTES);
        assert!(Account::new(host.clone(), <_>::default()).can_admit(8 << 20));
    }
}
