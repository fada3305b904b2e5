//! Virtual time, and the events that are due in it.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

/// Events of equal time come out in the order in which they were scheduled.
pub(crate) struct EventQueue<T> {
    now: Duration,
    sequence: u64,
    /// (nanoseconds, sequence, slot). The events stay in `slots`, so that the heap moves few bytes.
    heap: BinaryHeap<Reverse<(u64, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
}

impl<T> EventQueue<T> {
    pub fn new() -> Self {
        let (heap, slots, free_slots) = Default::default();
        Self { now: Duration::ZERO, sequence: 0, heap, slots, free_slots }
    }

    pub fn get_time(&self) -> Duration {
        self.now
    }

    /// A time in the past means now.
    pub fn schedule(&mut self, time: Duration, event: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.sequence += 1;
        self.heap.push(Reverse((time.max(self.now).as_nanos() as u64, self.sequence, slot)));
    }

    /// Advances to the next event and returns it, or advances to `deadline` if none is due by then.
    pub fn pop_until(&mut self, deadline: Duration) -> Option<T> {
        match self.heap.peek() {
            Some(&Reverse((nanoseconds, _, slot)))
                if nanoseconds as u128 <= deadline.as_nanos() =>
            {
                self.heap.pop();
                self.now = Duration::from_nanos(nanoseconds);
                self.free_slots.push(slot);
                self.slots[slot].take()
            }
            _ => {
                self.now = self.now.max(deadline);
                None
            }
        }
    }
}
