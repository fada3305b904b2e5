//! `qvol check`: records a history under load, and checks it.
//!
//! As a library: [`Recorder::initialize`], [`Recorder::start_load`], [`Load::finish_phase`] after each
//! fault, [`Load::stop`], [`Recorder::read_back`], and `recorder.lock_history().check()`.

mod load;
mod recorder;

use std::{fs::File, path::PathBuf, thread, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;

pub use self::{
    load::{Endpoint, Load, LoadOptions, PhaseStatistics, VolumeStatistics},
    recorder::{Recorder, RecorderOptions},
};
use crate::{
    NbdUri,
    client::{MAX_REQUEST_BYTES, Reconnect, raise_open_file_limit},
    history::{History, Verdict},
    statistics::to_milliseconds,
    uri::UriArgs,
};

/// Check linearizability under load
///
/// Records what several connections to each volume send and receive, reads every block back, and
/// checks that record for linearizability, lost writes and torn blocks. Inject faults while it runs.
#[derive(Clone, Debug, clap::Args)]
pub struct CheckArgs {
    #[command(flatten)]
    uris: UriArgs,
    /// Destroy the data at the start of each volume. Required, except with --load
    #[arg(long)]
    overwrite: bool,
    /// Also read through this URI, such as another node's. Its export name selects the volume
    #[arg(long = "reader", value_name = "URI")]
    readers: Vec<NbdUri>,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Connections to each URI. A writer has one, with the depth of all, if it has an @ID, or uses TCP
    /// without both a +TAG and --reconnect never
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..))]
    connections: u8,
    /// Requests in flight on each connection
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    depth: u8,
    /// The most requests a second, over all volumes. The history takes 48 bytes for each block of each
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(0..100))]
    read_percent: u32,
    /// Blocks in use at the start of each volume
    #[arg(long, default_value_t = RecorderOptions::default().block_count)]
    blocks: u64,
    /// The unit that must be atomic. Below 4KiB, it exercises read-modify-write
    #[arg(long, default_value = "4KiB", value_parser = crate::parse_size)]
    block_size: u64,
    /// The most blocks in one request
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    request_blocks: u32,
    /// The zipf exponent across blocks, and across volumes. 0 is uniform
    #[arg(long, default_value_t = 0.9, value_parser = crate::parse_skew)]
    skew: f64,
    #[arg(long, value_enum, default_value = "fast")]
    reconnect: Reconnect,
    /// Fail if the volumes do not reply for this long before or after the load
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Save the history to this new file, as JSON lines
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Check a saved history, without connecting to anything
    #[arg(long, value_name = "FILE", conflicts_with_all = ["uris", "uri_file", "readers", "save"])]
    load: Option<PathBuf>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Debug, Serialize)]
pub struct CheckReport {
    pub passed: bool,
    #[serde(flatten)]
    pub verdict: Verdict,
    /// Absent for a saved history.
    pub load: Option<LoadReport>,
}

#[derive(Debug, Serialize)]
pub struct LoadReport {
    pub request_count: u64,
    /// Requests that failed explicitly. They do not fail the check.
    pub error_count: u64,
    pub disconnection_count: u64,
    pub longest_stall_ms: f64,
    /// Why the history does not cover every volume.
    pub failure: Option<String>,
}

impl CheckArgs {
    /// Prints the report. Returns an error unless the check passed.
    pub fn run(self) -> Result<()> {
        let report = self.create_report()?;
        if self.json {
            println!("{}", serde_json::to_string_pretty(&report)?);
        } else {
            if let Some(load) = &report.load {
                println!(
                    "{} requests, {} errors, {} failed connections, longest stall {:.1} ms",
                    load.request_count,
                    load.error_count,
                    load.disconnection_count,
                    load.longest_stall_ms
                );
            }
            println!("{}", report.verdict);
        }
        if let Some(failure) = report.load.and_then(|load| load.failure) {
            bail!("the check failed: {failure}");
        }
        ensure!(report.passed, "the check failed; see the report");
        Ok(())
    }

    pub fn create_report(&self) -> Result<CheckReport> {
        let (history, load) = match &self.load {
            Some(path) => {
                let context = || format!("cannot load the history {}", path.display());
                (History::load(path).with_context(context)?, None)
            }
            None => self.record_history().map(|(history, load)| (history, Some(load)))?,
        };
        let verdict = history.check();
        let is_complete = load.as_ref().is_none_or(|load| load.failure.is_none());
        Ok(CheckReport { passed: verdict.has_passed() && is_complete, verdict, load })
    }

    fn list_endpoints(&self, uris: &[NbdUri]) -> Result<Vec<Endpoint>> {
        let mut endpoints = Endpoint::list_writers(uris);
        for reader in &self.readers {
            let name = reader.get_volume_name();
            let mut volumes =
                (0..uris.len()).filter(|&index| uris[index].get_volume_name() == name);
            let (Some(volume), None) = (volumes.next(), volumes.next()) else {
                bail!("--reader {reader} needs exactly one URI with the export name {name:?}");
            };
            endpoints.push(Endpoint { volume, uri: reader.clone(), is_read_only: true });
        }
        Ok(endpoints)
    }

    fn record_history(&self) -> Result<(History, LoadReport)> {
        crate::require_overwrite(self.overwrite)?;
        raise_open_file_limit()?;
        let uris = self.uris.load_uris()?;
        let endpoints = self.list_endpoints(&uris)?;
        let request_bytes = self.block_size.saturating_mul(self.request_blocks.into());
        ensure!(
            request_bytes <= MAX_REQUEST_BYTES,
            "--request-blocks times --block-size exceeds 32 MiB"
        );
        let file = self.save.as_ref().map(|path| {
            File::create_new(path).with_context(|| format!("cannot create {}", path.display()))
        });
        let file = file.transpose()?;
        let options = RecorderOptions {
            block_count: self.blocks,
            block_size: self.block_size.try_into().unwrap_or(u32::MAX),
            timeout: self.timeout,
            reconnect: Reconnect::Never,
        };
        // A mistyped URI fails at once. Faults are expected only from here on.
        let mut recorder = Recorder::initialize(&uris, options)?;
        recorder.options.reconnect = self.reconnect;
        let options = LoadOptions {
            connection_count: self.connections.into(),
            depth: self.depth.into(),
            read_percent: self.read_percent,
            max_request_blocks: self.request_blocks.into(),
            is_sequential: false,
            block_skew: self.skew,
            volume_skew: self.skew,
            rate: Some(self.rate.into()),
            reconnect: self.reconnect,
        };
        let load = recorder.start_load(&endpoints, options)?;
        thread::sleep(self.duration);
        let statistics = load.stop(self.timeout)?;
        let failure = check_progress(&uris, &statistics).and(recorder.read_back(&uris)).err();
        let history = std::mem::take(&mut *recorder.lock_history());
        if let Some(file) = file {
            history.save(file).context("cannot save the history")?;
        }
        let report = LoadReport {
            request_count: statistics.read_count + statistics.write_count,
            error_count: statistics.errors.values().sum(),
            disconnection_count: statistics.disconnection_count,
            longest_stall_ms: to_milliseconds(statistics.longest_stall),
            failure: failure.map(|error| error.to_string()),
        };
        Ok((history, report))
    }
}

fn check_progress(uris: &[NbdUri], statistics: &PhaseStatistics) -> Result<()> {
    for (uri, volume) in uris.iter().zip(&statistics.volumes) {
        ensure!(volume.write_count > 0, "{uri} acknowledged no write under load");
        ensure!(volume.oldest_request_time.is_none(), "a request to {uri} exceeded --timeout");
    }
    Ok(())
}
