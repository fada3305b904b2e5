//! Reads or writes an NBD export through `qemu-nbd`, which has the TLS and the options of QEMU's other tools.

use std::{
    fs::Permissions,
    num::Wrapping,
    os::unix::fs::PermissionsExt,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail};
use qvol_check::{
    NbdUri,
    client::{Client, Event, Reconnect},
};

use super::{
    chain::hash_blocks,
    tools::{Process, Tools},
};

/// As many as `qemu-nbd` serves at once.
const QUEUE_DEPTH: usize = 16;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Proxy<'a> {
    tools: &'a Tools,
    /// Each request's tag is its offset.
    client: Client<u64>,
    process: Process,
    /// Of the blocks that have been read.
    hash_sum: Wrapping<u64>,
}

impl<'a> Proxy<'a> {
    /// `arguments` name the export to QEMU.
    pub fn connect(tools: &'a Tools, arguments: &[String]) -> anyhow::Result<Self> {
        let private = Permissions::from_mode(0o700);
        let directory = tempfile::Builder::new().permissions(private).tempdir()?;
        let (socket, pid_path) = (directory.path().join("s"), directory.path().join("pid"));
        let mut command = Command::new("qemu-nbd");
        command.arg("--socket").arg(&socket).arg("--pid-file").arg(&pid_path).args(arguments);
        let mut process = tools.start_process(&mut command)?;
        // It writes that file once it has opened the export.
        while !pid_path.exists() {
            tools.check_interruption()?;
            if process.has_exited()? {
                process.wait_for_exit(&[0], "")?;
                bail!("qemu-nbd has exited");
            }
            thread::sleep(POLL_INTERVAL);
        }
        let client = Client::new([NbdUri::from_socket(socket)], Reconnect::Never)?;
        let mut proxy = Self { tools, client, process, hash_sum: Wrapping(0) };
        while !proxy.poll_events()? {}
        Ok(proxy)
    }

    pub fn submit_write(&mut self, offset: u64, data: &[u8]) -> anyhow::Result<()> {
        self.wait_for_replies(QUEUE_DEPTH - 1)?;
        self.client.submit_write(0, offset, data.len().try_into()?, offset).copy_from_slice(data);
        Ok(())
    }

    /// `offset` is at a block's boundary.
    pub fn submit_read(&mut self, offset: u64, length: u32) -> anyhow::Result<()> {
        self.wait_for_replies(QUEUE_DEPTH - 1)?;
        self.client.submit_read(0, offset, length, offset);
        Ok(())
    }

    /// Returns the reads' sum of [`hash_blocks`], once every write is answered, and so durable.
    pub fn finish(mut self) -> anyhow::Result<Wrapping<u64>> {
        self.wait_for_replies(0)?;
        drop(self.client);
        while !self.process.has_exited()? {
            self.tools.check_interruption()?;
            thread::sleep(POLL_INTERVAL);
        }
        self.process.wait_for_exit(&[0], "").map(|()| self.hash_sum)
    }

    fn wait_for_replies(&mut self, max_pending_count: usize) -> anyhow::Result<()> {
        while self.client.list_pending(0).count() > max_pending_count {
            self.poll_events()?;
        }
        Ok(())
    }

    /// Returns whether the handshake has just ended.
    fn poll_events(&mut self) -> anyhow::Result<bool> {
        self.tools.check_interruption()?;
        let (mut has_connected, mut errors) = (false, Vec::new());
        self.client.poll(Instant::now() + POLL_INTERVAL, |_, event| match event {
            Event::Connected { .. } => has_connected = true,
            Event::Completed { tag, result: Ok(data) } => self.hash_sum += hash_blocks(tag, data),
            Event::Completed { tag, result: Err(error) } => {
                errors.push(anyhow!("the request at offset {tag} failed: {error}"));
            }
            Event::Disconnected { error } => errors.push(error),
        })?;
        errors.into_iter().next().map_or(Ok(has_connected), Err).context("the volume's I/O failed")
    }
}
