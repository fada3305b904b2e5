//! One module for each subcommand.

pub mod admin;
pub mod attach;
pub mod cert;
pub mod config;
pub mod demo;
pub mod dev;
pub mod format;
pub mod host;
pub mod init;
pub mod join;
pub mod node;
pub mod status;
pub mod volume;
