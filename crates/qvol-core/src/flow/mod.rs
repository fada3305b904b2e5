//! The mechanisms that divide disks and links among volumes, and that decide when a peer is late.

mod scheduler;

pub use self::scheduler::{Backlog, Scheduler};
