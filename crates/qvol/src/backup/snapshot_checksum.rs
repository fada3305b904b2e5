//! Computes an export's checksum from the snapshot itself.
//!
//! `qemu-img compare` would ask the node about each 2 MiB of a hole, which takes minutes for a TiB.

use std::process::Command;

use indicatif::ProgressBar;
use serde::Deserialize;

use super::{
    chain::{BLOCK_BYTES, MAX_READ_BYTES, hash_size},
    proxy::Proxy,
    tools::Tools,
};

/// An entry of `qemu-img map`.
#[derive(Deserialize)]
struct Extent {
    start: u64,
    length: u64,
    zero: bool,
}

/// `arguments` name the snapshot to QEMU.
pub fn compute_snapshot_checksum(
    tools: &Tools,
    arguments: &[String],
    size_bytes: u64,
    bar: ProgressBar,
) -> anyhow::Result<u64> {
    let mut proxy = Proxy::connect(tools, &[&["--read-only".into()], arguments].concat())?;
    let mut command = Command::new("qemu-img");
    let mut process =
        tools.start_process(command.args(["map", "--output=json"]).args(arguments))?;
    let (block_bytes, mut end) = (BLOCK_BYTES as u64, 0);
    // The array can have millions of entries, none of which nests.
    tools.read_records(&mut process, b'}', |record| {
        let Some((_, fields)) = record.split_once('{') else { return Ok(()) };
        let extent: Extent = serde_json::from_str(&format!("{{{fields}}}"))?;
        if !extent.zero {
            let start = end.max(extent.start / block_bytes * block_bytes);
            end = size_bytes.min((extent.start + extent.length).next_multiple_of(block_bytes));
            for offset in (start..end).step_by(MAX_READ_BYTES) {
                bar.set_position(offset);
                proxy.submit_read(offset, (end - offset).min(MAX_READ_BYTES as u64) as u32)?;
            }
        }
        Ok(())
    })?;
    process.wait_for_exit(&[0], "")?;
    bar.finish_and_clear();
    Ok((proxy.finish()? + hash_size(size_bytes)).0)
}
