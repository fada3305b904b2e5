//! Certificates, TLS and the connections between nodes.
//!
//! From the bottom up: `handshake` and `record` are TLS 1.3, `wire` is the format inside it, `stream`
//! puts them on one socket, and [`Links`] keeps one thread's streams to all peers.

pub mod credentials;
pub mod durable_files;
mod error;
mod handshake;
mod io_threads;
mod keepalive;
mod links;
mod mailbox;
mod path_monitor;
mod pending;
mod record;
mod send_window;
mod socket;
mod stream;
mod tcp_info;
mod tunnel;
pub mod wire;

pub use error::ConnectionError;
pub use io_threads::{IoThreads, Pool, Task};
pub use keepalive::set_silence_timeout;
pub use links::{LinkEvent, LinkMetrics, LinkOptions, Links, Router};
pub use pending::PendingConnections;
pub use tcp_info::{limit_retransmit_interval, read_drop_count, read_tcp_info};
