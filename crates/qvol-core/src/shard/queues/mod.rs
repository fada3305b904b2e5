//! Orders the requests that wait for the disk, and bounds their memory.

pub(super) mod admission;
pub(super) mod credit_pool;
pub(super) mod disk_queue;
mod held_entries;
pub(super) mod read_queue;
pub(super) mod serial_writes;
pub(super) mod write_queue;
