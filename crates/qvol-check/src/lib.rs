//! Load generation and verification for any NBD server.
//!
//! - [`bench`] measures throughput, latency and stalls, and verifies the data.
//! - [`check`] records what clients send and receive.
//! - [`history`] holds such a record and decides whether it is linearizable. It does no NBD I/O.

pub mod bench;
pub mod check;
pub mod client;
pub mod history;
mod linearizability;
mod pattern;
mod statistics;
mod uri;

pub use bench::BenchArgs;
pub use check::CheckArgs;
pub use pattern::add_crc_trailer;
pub use statistics::Percentiles;
pub use uri::NbdUri;

/// Parses a size whose unit is a power of 1,024 with or without the `i`, as in `4K` and `4KiB`.
fn parse_size(text: &str) -> Result<u64, String> {
    let is_abbreviated = text.ends_with(['K', 'M', 'G', 'T', 'k', 'm', 'g', 't']);
    let text = if is_abbreviated { format!("{text}iB") } else { text.to_owned() };
    text.parse().map(|bytesize::ByteSize(bytes)| bytes)
}

fn require_overwrite(may_overwrite: bool) -> anyhow::Result<()> {
    anyhow::ensure!(
        may_overwrite,
        "this run would destroy the data of the volumes; pass --overwrite if they are scratch volumes"
    );
    Ok(())
}

fn parse_skew(text: &str) -> Result<f64, &'static str> {
    let skew = text.parse().ok().filter(|skew| (0.0..=4.0).contains(skew));
    skew.ok_or("expected a zipf exponent from 0 to 4")
}
