//! The event loop of `qvol node` and `qvol attach`.
//!
//! One thread joins the protocol, the disk, the peer links and the NBD clients, and takes each input
//! as far as it can go before it sleeps. This crate does not depend on the catalog's store, so I/O
//! cannot come to depend on it.
#![deny(unsafe_code)]

mod catalog_cache;
mod clients;
mod event_loop;
mod fallback;
mod handle;
mod idle_cores;
mod marker_files;
mod options;

pub use event_loop::EventLoop;
pub use handle::Handle;
pub use options::{MarkerOptions, NbdOptions, Options};
