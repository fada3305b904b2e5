//! The mechanisms that divide disks and links among volumes, and that decide when a peer is late.

mod backoff;
mod deadline_queue;
mod latency;
mod scheduler;
mod scheduling_delay;
mod sequence_map;
mod window;
mod work_budget;

pub use self::backoff::Backoff;
pub use self::scheduler::{Backlog, Scheduler};
pub use self::scheduling_delay::SchedulingDelay;
pub(crate) use self::window::DelayWindow;
pub use self::work_budget::{MAX_LIGHT_BYTES, WorkBudget};
pub(crate) use self::{
    deadline_queue::DeadlineQueue,
    latency::{Exchange, LatencyEstimator, PeerLatencies},
    sequence_map::SequenceMap,
};
