//! `qvol bench`: throughput, latency and stalls over many volumes, with the data verified.

mod log;
mod model;
mod report;
mod worker;
mod workload;

use std::{
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;

pub use self::report::{BenchReport, RequestCounts, SecondReport, VolumeReport};
use self::{
    log::Run,
    model::{Layout, VolumeModel},
    report::LoadMeasurements,
    worker::{Stage, Volume, Worker},
};
use crate::{
    client::{MAX_REQUEST_BYTES, Reconnect, raise_open_file_limit},
    parse_size, parse_skew, require_overwrite,
    uri::UriArgs,
};

/// Measure throughput, latency and stalls
///
/// Every write carries new data. Reads of written blocks are verified, and every written block is
/// read back at the end. No FLUSH or FUA is sent: qvol acknowledges only durable writes.
#[derive(Clone, Debug, clap::Args)]
pub struct BenchArgs {
    #[command(flatten)]
    uris: UriArgs,
    /// Destroy the volumes' data. Required, except with --verify, or --read-percent 100 and no --prefill
    #[arg(long)]
    overwrite: bool,
    #[arg(long, default_value = "10s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// End the load before --duration once this file exists
    #[arg(long, value_name = "FILE")]
    stop_file: Option<PathBuf>,
    /// The most requests in flight on each volume
    #[arg(long, default_value_t = 16, value_parser = value_parser!(u16).range(1..=1024))]
    depth: u16,
    /// Requests a second over all volumes, at random intervals. Latency counts from when a request
    /// was due. Without it, each reply triggers the next request
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    rate: Option<u32>,
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(0..=100))]
    read_percent: u32,
    /// The size of each request, from 1 byte to 32MiB
    #[arg(long, default_value = "4KiB", value_parser = parse_size)]
    block_size: u64,
    /// Requests start at this offset plus a multiple of --block-size
    #[arg(long, default_value = "0", value_parser = parse_size)]
    offset: u64,
    /// Use only this many bytes of each volume, from --offset on
    #[arg(long, value_parser = parse_size)]
    span: Option<u64>,
    /// The zipf exponent across blocks. 0 is uniform
    #[arg(long, default_value_t = 1.1, value_parser = parse_skew)]
    block_skew: f64,
    /// The zipf exponent across volumes, in the order given. It divides --rate, or else reduces --depth
    #[arg(long, default_value_t = 0.0, value_parser = parse_skew)]
    volume_skew: f64,
    /// Access each volume's blocks in order
    #[arg(long, conflicts_with = "block_skew")]
    sequential: bool,
    /// Write every block before the load, so that every read is verified
    #[arg(long)]
    prefill: bool,
    /// Skip the final read-back
    #[arg(long)]
    no_read_back: bool,
    /// Event loops. Each volume has one connection, on one of them
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u16).range(1..))]
    threads: u16,
    #[arg(long, value_enum, default_value = "never")]
    reconnect: Reconnect,
    /// Give up on a volume that does not reply for this long
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
    /// Log the acknowledged writes to this new file. A power loss removes about 100 ms of it
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Only read back what --save logged. URIs, if given, replace the logged ones in order
    #[arg(long, value_name = "FILE", conflicts_with_all = ["save", "prefill", "no_read_back"])]
    verify: Option<PathBuf>,
    /// Print the report as JSON, with each volume and each second
    #[arg(long)]
    json: bool,
}

fn check_block_size(block_size: u64) -> Result<()> {
    ensure!(
        (1..=MAX_REQUEST_BYTES).contains(&block_size),
        "the block size must be from 1 byte to 32 MiB"
    );
    Ok(())
}

impl BenchArgs {
    /// Prints the report. Returns an error unless the run passed.
    pub fn run(self) -> Result<()> {
        let report = self.create_report()?;
        if self.json {
            println!("{}", serde_json::to_string(&report)?);
        } else {
            println!("{report}");
        }
        let mut failed = report.volumes.iter().filter(|volume| volume.problem.is_some());
        if let Some(VolumeReport { uri, problem: Some(problem), .. }) = failed.next() {
            bail!(
                "{} of {} volumes failed; {uri}: {problem}",
                failed.count() + 1,
                report.volumes.len()
            );
        }
        ensure!(report.passed, "no request completed, so the run proves nothing");
        Ok(())
    }

    pub fn create_report(&self) -> Result<BenchReport> {
        raise_open_file_limit()?;
        let uris = self.uris.load_uris()?;
        if let Some(path) = &self.verify {
            let (mut run, models, ignored_bytes) = log::load_log(path)
                .with_context(|| format!("cannot load --verify {}", path.display()))?;
            if ignored_bytes > 0 {
                eprintln!("ignoring {ignored_bytes} torn bytes at the end of {}", path.display());
            }
            if !uris.is_empty() {
                ensure!(uris.len() == run.uris.len(), "give {} URIs, or none", run.uris.len());
                run.uris = uris;
            }
            return self.run_stages(&run, models, None);
        }
        ensure!(!uris.is_empty(), "no volume is given; pass NBD URIs or --uri-file");
        check_block_size(self.block_size)?;
        if self.prefill || self.read_percent < 100 {
            require_overwrite(self.overwrite)?;
        }
        let run = Run::new(Layout { offset: self.offset, block_size: self.block_size }, uris);
        let Some(path) = &self.save else {
            return self.run_stages(&run, run.create_models(), None);
        };
        let context = || format!("cannot write --save {}", path.display());
        let (sender, writer) = log::create_log(path, &run).with_context(context)?;
        let report = self.run_stages(&run, run.create_models(), Some(sender));
        writer.join().expect("the log's thread panicked").with_context(context)?;
        report
    }

    fn is_stopped(&self) -> bool {
        self.stop_file.as_ref().is_some_and(|path| path.exists())
    }

    fn get_volume_weight(&self, index: usize) -> f64 {
        (index as f64 + 1.0).powf(-self.volume_skew)
    }

    fn run_stages(
        &self,
        run: &Run,
        models: Vec<VolumeModel>,
        log: Option<log::LogSender>,
    ) -> Result<BenchReport> {
        let (start, volume_count) = (Instant::now(), run.uris.len());
        let mut shares: Vec<Vec<Volume>> = Vec::new();
        shares.resize_with(volume_count.min(self.threads.into()), Vec::new);
        for (index, model) in models.into_iter().enumerate() {
            shares[index % usize::from(self.threads)].push(Volume::new(
                index,
                run.uris[index].clone(),
                model,
            ));
        }
        let workers =
            shares.into_iter().map(|share| Worker::new(self, run.layout, share, log.clone()));
        let mut workers = workers.collect::<Result<Vec<_>>>()?;
        let mut run_stage = |stage| {
            thread::scope(|scope| {
                let workers = workers.iter_mut();
                let threads: Vec<_> = workers
                    .map(|worker| scope.spawn(move || worker.run_stage(stage, volume_count)))
                    .collect();
                threads.into_iter().try_for_each(|thread| thread.join().expect("a worker panicked"))
            })
        };

        let has_load = self.verify.is_none();
        run_stage(Stage::Open { should_write: has_load && self.read_percent < 100 })?;
        if self.prefill {
            run_stage(Stage::Prefill)?;
        }
        let mut load_period = None;
        if has_load {
            let total_weight = (0..volume_count).map(|index| self.get_volume_weight(index)).sum();
            let start = Instant::now();
            run_stage(Stage::Load { start, total_weight })?;
            let min_duration = if self.is_stopped() { Duration::ZERO } else { self.duration };
            load_period = Some((start, start.elapsed().max(min_duration)));
        }
        if !self.no_read_back {
            run_stage(Stage::ReadBack)?;
        }

        let (mut load, mut volumes) = (LoadMeasurements::default(), Vec::new());
        for worker in workers {
            load.merge(&worker.load);
            volumes.extend(worker.volumes);
        }
        volumes.sort_by_key(|volume| volume.index);
        let volumes = volumes.into_iter().map(|volume| (volume.uri, volume.measurements)).collect();
        Ok(BenchReport::new(start, load_period, run.layout.block_size, &load, volumes))
    }
}
