//! One module for each subcommand.

pub mod admin;
pub mod config;
pub mod host;
pub mod status;
pub mod volume;
