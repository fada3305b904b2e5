//! Bounds the bulk work in one iteration of a thread's loop.

/// A few small requests. A volume or connection with no more than this is never made to wait.
pub const MAX_LIGHT_BYTES: usize = 32 << 10;

/// A light guest's request passes through several iterations of two threads, and each ends only after
/// the bulk work in it. So each phase of an iteration leaves what exceeds its budget to the next.
#[derive(Debug)]
pub struct WorkBudget {
    remaining_bytes: usize,
}

impl WorkBudget {
    /// About 0.2 ms of copying and encryption.
    const TOTAL_BYTES: usize = 256 << 10;
    /// A system call costs as much as copying this.
    pub const CALL_BYTES: usize = 8 << 10;

    pub fn new_exhausted() -> Self {
        Self { remaining_bytes: 0 }
    }

    pub fn has_room(&self) -> bool {
        self.remaining_bytes > 0
    }

    pub fn charge_call(&mut self, bytes: usize) {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(Self::CALL_BYTES + bytes);
    }
}

impl Default for WorkBudget {
    fn default() -> Self {
        Self { remaining_bytes: Self::TOTAL_BYTES }
    }
}
