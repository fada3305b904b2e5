//! Flow control below the `Storage` trait. It depends on no engine's layout.
//!
//! [`IoScheduler`] divides the device, and [`WalCredit`] the WAL's space. [`Stager`] keeps large
//! payloads out of the WAL's order. See `journal/device-scheduler.md`.

mod credit;
mod scheduler;
mod split_write;
mod staging;
mod sync_barrier;
mod window;

pub use self::{
    credit::{WalCredit, WalUsage},
    scheduler::{FreePacing, FreeStep, IoClass, IoScheduler},
    split_write::SplitWrite,
    staging::{StagedWrite, Stager, StagingKey, split_payload},
    window::DeviceState,
};
