//! `qvol reload`: the planned restart of a node or a frontend on this machine.

use std::path::PathBuf;

use anyhow::Context;
use rustix::process::Pid;

use crate::runtime::restart::{Outcome, Request, request_restart};

#[derive(clap::Args)]
pub struct ReloadArgs {
    /// The process of `qvol node` or `qvol attach`
    #[arg(value_parser = clap::value_parser!(i32).range(1..))]
    pid: i32,
    /// The program that continues the process [default: this one]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// Restart although the binary and the config are unchanged, and without `ok-to-stop`
    #[arg(long)]
    force: bool,
}

pub fn resolve_binary(binary: Option<PathBuf>) -> std::io::Result<PathBuf> {
    binary.map_or_else(std::env::current_exe, std::path::absolute)
}

impl ReloadArgs {
    pub fn run(self) -> anyhow::Result<()> {
        let request = Request { binary: resolve_binary(self.binary)?, is_forced: self.force };
        let pid = Pid::from_raw(self.pid).context("the pid is 0")?;
        super::print_text(match request_restart(pid, &request)? {
            Outcome::Unchanged => "not restarted: the binary and the config are unchanged",
            Outcome::Exiting => "a disk hangs, so the process exits and its clients must reconnect",
            _ => "restarted",
        })
    }
}
