//! Certificates, TLS and the connections between nodes.
#![forbid(unsafe_code)]

pub mod credentials;
mod links;

pub use links::{LinkEvent, LinkMetrics, LinkOptions, Links};
