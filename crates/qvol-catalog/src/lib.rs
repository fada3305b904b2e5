//! The catalog: names, placement and status in a coordination store that no I/O path depends on.
//!
//! [`Agent`] holds all logic and does no I/O. [`Catalog`] runs one on its own thread against a real
//! [`Store`]. `docs/catalog.md` describes the keys and the behaviour.
#![forbid(unsafe_code)]

mod agent;
mod driver;
mod health;
mod operation;
pub mod records;
mod store;

pub use agent::{Agent, AgentEvent, MAX_STORED_TOMBSTONE_COUNT, moves};
pub use driver::Catalog;
pub use health::{StoreHealth, StoreState};
pub use operation::*;
pub use store::*;
