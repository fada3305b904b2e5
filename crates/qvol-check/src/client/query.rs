//! Asks a server about an export with NBD_OPT_INFO, which opens no session.

use std::{
    io::{Read, Write},
    os::unix::net::UnixStream,
    path::Path,
    time::Duration,
};

use anyhow::{Result, ensure};

use super::wire::{self, ExportInfo};

/// `timeout` applies to each read.
pub fn query_export(
    socket_path: &Path,
    export_name: &str,
    timeout: Duration,
) -> Result<ExportInfo> {
    let mut socket = UnixStream::connect(socket_path)?;
    socket.set_read_timeout(Some(timeout))?;
    let mut greeting = [0; wire::GREETING_BYTES];
    socket.read_exact(&mut greeting)?;
    socket.write_all(&wire::answer_greeting(&greeting, wire::OPTION_INFO, export_name)?)?;
    let (mut input, mut buffer) = (Vec::new(), [0; 512]);
    loop {
        let count = socket.read(&mut buffer)?;
        ensure!(count > 0, "the server closed the connection");
        input.extend_from_slice(&buffer[..count]);
        if let Some(info) = wire::parse_option_replies(&input)? {
            return Ok(info);
        }
    }
}
