//! A bounded queue to a thread that sleeps in `epoll`.

use std::{
    io, mem,
    os::fd::{AsRawFd, OwnedFd},
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
};

use mio::{Interest, Registry, Token, unix::SourceFd};
use rustix::event::{EventfdFlags, eventfd};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PushError {
    /// The receiver is not running.
    Full,
    /// Not even an empty mailbox has room, so a retransmission would fail too.
    Oversized,
}

/// Any thread may push. Only a sleeping receiver costs the sender a system call.
pub struct Mailbox<T> {
    items: Mutex<Vec<T>>,
    /// Changes only under the lock of `items`, and is zero only if they are empty.
    queued_bytes: AtomicUsize,
    max_bytes: usize,
    is_receiver_sleeping: AtomicBool,
    /// Edge-triggered, so the receiver never reads it.
    event_fd: OwnedFd,
}

impl<T> Mailbox<T> {
    /// A wake-up is an event of `token` in the receiver's `registry`.
    pub fn new(max_bytes: usize, registry: &Registry, token: Token) -> io::Result<Self> {
        let event_fd = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        registry.register(&mut SourceFd(&event_fd.as_raw_fd()), token, Interest::READABLE)?;
        let (items, queued_bytes, is_receiver_sleeping) = Default::default();
        Ok(Self { items, queued_bytes, max_bytes, is_receiver_sleeping, event_fd })
    }

    /// Drops `item` if it does not fit. Call [`Self::wake_receiver`] after a batch.
    pub fn push(&self, item: T, item_bytes: usize) -> Result<(), PushError> {
        let item_bytes = item_bytes.max(size_of::<T>());
        if item_bytes > self.max_bytes {
            return Err(PushError::Oversized);
        }
        let mut items = self.lock_items();
        if self.get_queued_bytes() + item_bytes > self.max_bytes {
            return Err(PushError::Full);
        }
        items.push(item);
        self.queued_bytes.fetch_add(item_bytes, SeqCst);
        Ok(())
    }

    pub fn wake_receiver(&self) {
        if self.is_receiver_sleeping.swap(false, SeqCst) {
            // It fails only once the counter has reached 2^64.
            _ = rustix::io::write(&self.event_fd, &1u64.to_ne_bytes());
        }
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.queued_bytes.load(SeqCst)
    }

    /// Returns whether the receiver may sleep. It sets its flag and then reads the queue, and a sender
    /// does the reverse, so one of the two sees the other.
    pub fn prepare_sleep(&self) -> bool {
        self.is_receiver_sleeping.store(true, SeqCst);
        self.get_queued_bytes() == 0
    }

    pub fn finish_sleep(&self) {
        self.is_receiver_sleeping.store(false, SeqCst);
    }

    /// Exchanges the queued items for the empty `buffer`.
    pub fn take_items(&self, buffer: &mut Vec<T>) {
        if self.get_queued_bytes() > 0 {
            let mut items = self.lock_items();
            mem::swap(&mut *items, buffer);
            self.queued_bytes.store(0, SeqCst);
        }
    }

    fn lock_items(&self) -> MutexGuard<'_, Vec<T>> {
        self.items.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use std::{thread, time::Duration};

    use mio::{Events, Poll};

    use super::*;

    fn wait_for_wakeup(poll: &mut Poll, timeout: Duration) -> bool {
        let mut events = Events::with_capacity(1);
        poll.poll(&mut events, Some(timeout)).unwrap();
        !events.is_empty()
    }

    #[test]
    fn only_a_sleeping_receiver_is_woken_and_a_full_queue_refuses() {
        let mut poll = Poll::new().unwrap();
        let mailbox = Mailbox::new(100, poll.registry(), Token(0)).unwrap();
        assert_eq!(
            [(1u8, 60), (2, 60), (3, 40), (4, 101)].map(|(item, bytes)| mailbox.push(item, bytes)),
            [Ok(()), Err(PushError::Full), Ok(()), Err(PushError::Oversized)]
        );
        mailbox.wake_receiver();
        assert!(!wait_for_wakeup(&mut poll, Duration::ZERO));
        assert!(!mailbox.prepare_sleep());
        let mut items = Vec::new();
        mailbox.take_items(&mut items);
        assert_eq!(items, [1, 3]);

        assert!(mailbox.prepare_sleep());
        for is_woken in [true, false] {
            mailbox.push(4, 0).unwrap();
            mailbox.wake_receiver();
            assert_eq!(wait_for_wakeup(&mut poll, Duration::ZERO), is_woken);
        }
    }

    #[test]
    fn no_wakeup_is_lost_between_two_threads() {
        const ROUND_COUNT: u32 = 20_000;
        let polls = [(); 2].map(|()| Poll::new().unwrap());
        let mailboxes =
            polls.each_ref().map(|poll| Mailbox::new(100, poll.registry(), Token(0)).unwrap());
        thread::scope(|scope| {
            for (index, mut poll) in polls.into_iter().enumerate() {
                let (own, other) = (&mailboxes[index], &mailboxes[1 - index]);
                scope.spawn(move || {
                    let mut items = Vec::new();
                    for round in 0..ROUND_COUNT {
                        other.push(round, 0).unwrap();
                        other.wake_receiver();
                        while items.is_empty() {
                            let timeout = Duration::from_secs(60);
                            assert!(!own.prepare_sleep() || wait_for_wakeup(&mut poll, timeout));
                            own.finish_sleep();
                            own.take_items(&mut items);
                        }
                        assert_eq!(items.remove(0), round);
                    }
                });
            }
        });
    }
}
