//! One module for each subcommand.

pub mod admin;
pub mod attach;
pub mod cert;
pub mod config;
pub mod demo;
pub mod dev;
pub mod df;
pub mod disk;
pub mod endpoint;
pub mod format;
pub mod host;
pub mod image;
pub mod init;
pub mod join;
pub mod node;
pub mod pin;
pub mod rebalance;
pub mod reload;
mod rotation;
pub mod snapshot;
pub mod status;
pub mod tenant;
pub mod top;
pub mod upgrade;
pub mod volume;

use std::io::{self, Write};

use anyhow::Context;

/// Prints `text` and one newline to standard output. Unlike `println!`, it never panics.
pub fn print_text(text: impl AsRef<str>) -> anyhow::Result<()> {
    match writeln!(io::stdout(), "{}", text.as_ref().trim_end()) {
        // The reader, such as `head`, has all that it needs.
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}
