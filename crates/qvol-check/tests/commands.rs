//! `bench` and `check` against nbdkit and against a server that misbehaves.

mod server;

use std::{
    fs,
    net::TcpListener,
    os::fd::OwnedFd,
    process::{Child, Command},
    thread,
    time::Duration,
};

use anyhow::Result;
use clap::Parser;
use qvol_check::{
    BenchArgs, CheckArgs, bench::BenchReport, check::CheckReport, history::ViolationKind,
};
use server::{Fault, STALL, Server};

#[derive(Parser)]
struct Cli<T: clap::Args> {
    #[command(flatten)]
    args: T,
}

fn parse_args<T: clap::Args>(arguments: &str) -> Result<T> {
    let words =
        ["qvol", "--duration=1s", "--overwrite"].into_iter().chain(arguments.split_whitespace());
    Ok(Cli::try_parse_from(words)?.args)
}

fn run_bench(uri: &str, options: &str) -> BenchReport {
    parse_args::<BenchArgs>(&format!("{uri} {options}")).unwrap().create_report().unwrap()
}

fn run_check(uri: &str, options: &str) -> CheckReport {
    parse_args::<CheckArgs>(&format!("{uri} {options}")).unwrap().create_report().unwrap()
}

/// An independent server, over TCP, that executes concurrent requests in any order.
struct Nbdkit {
    process: Child,
    uri: String,
}

impl Nbdkit {
    fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let uri = format!("nbd://{}/", listener.local_addr().unwrap());
        let script =
            "LISTEN_PID=$$ LISTEN_FDS=1 exec nbdkit --exit-with-parent memory 64M 3<&0 </dev/null";
        let process =
            Command::new("sh").args(["-c", script]).stdin(OwnedFd::from(listener)).spawn();
        Self { process: process.unwrap(), uri }
    }
}

impl Drop for Nbdkit {
    fn drop(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
    }
}

#[test]
fn bench_passes_on_nbdkit_with_any_size_and_alignment() {
    let nbdkit = Nbdkit::start();
    for options in [
        "--read-percent 50",
        "--read-percent 100 --prefill --block-skew 0",
        "--read-percent 50 --block-size 5003 --offset 4093 --prefill --span 1M",
        "--read-percent 50 --block-size 3 --rate 1000",
        "--block-size 32MiB --sequential --depth 2",
    ] {
        let report = run_bench(&nbdkit.uri, options);
        assert!(report.passed && report.verified_count > 0, "{options}: {:?}", report.volumes);
    }
}

#[test]
fn bench_detects_dropped_and_torn_writes() {
    for fault in [Fault::DropWrite, Fault::TearWrite] {
        for options in ["--read-percent 50 --no-read-back", "--block-skew 0"] {
            let report = run_bench(&Server::start(fault).get_uri(), options);
            assert!(!report.passed && report.mismatch_count > 0, "{fault:?} {options}: {report}");
        }
    }
}

#[test]
fn bench_fails_on_errors_without_reporting_wrong_data() {
    let report = run_bench(&Server::start(Fault::FailWrite).get_uri(), "--read-percent 50");
    assert!(!report.passed && report.counts.error_count > 0 && report.mismatch_count == 0);
}

#[test]
fn bench_survives_disconnections_only_if_it_may_reconnect() {
    let server = Server::start(Fault::Disconnect);
    assert!(!run_bench(&server.get_uri(), "").passed);
    let report = run_bench(&server.get_uri(), "--reconnect qemu --read-percent 50");
    assert!(report.passed && report.volumes[0].reconnection_count > 0, "{:?}", report.volumes);
}

#[test]
fn bench_charges_a_stall_to_every_request_that_was_due() {
    let report = run_bench(&Server::start(Fault::Stall).get_uri(), "--rate 1000 --depth 1");
    let stall_ms = STALL.as_millis() as f64;
    assert!(report.counts.longest_stall_ms >= stall_ms, "{report}");
    assert!(report.write_latency.p90_ms > stall_ms / 2.0, "{report}");
    assert!(report.timeline.iter().any(|second| second.counts.longest_stall_ms >= stall_ms));
}

#[test]
fn bench_divides_the_rate_by_the_volume_skew() {
    let servers = [Server::start(Fault::None), Server::start(Fault::None)];
    let uris = servers.each_ref().map(Server::get_uri).join(" ");
    let report = run_bench(&uris, "--rate 1000 --volume-skew 3");
    assert!(report.volumes[0].counts.write_count > 3 * report.volumes[1].counts.write_count);
    assert_eq!(report.time_to_first_write.count, 2);
}

#[test]
fn verify_accepts_every_prefix_of_the_log_and_detects_a_rollback() {
    let server = Server::start(Fault::FailWrite);
    let (log, prefix) = (server.get_path("log"), server.get_path("prefix"));
    let old_data = thread::scope(|scope| {
        scope.spawn(|| run_bench(&server.get_uri(), &format!("--save {}", log.display())));
        while server.lock_state().write_count < 10 {
            thread::sleep(Duration::from_millis(1));
        }
        server.lock_state().data.clone()
    });
    let bytes = fs::read(&log).unwrap();
    let verify = |bytes: &[u8]| {
        fs::write(&prefix, bytes).unwrap();
        run_bench("", &format!("--verify {}", prefix.display()))
    };
    let header_length = bytes.iter().position(|&byte| byte == b'\n').unwrap() + 1;
    for length in (header_length + 32..bytes.len()).step_by(bytes.len() / 20) {
        assert!(verify(&bytes[..length]).passed, "{length}");
        assert!(verify(&[&bytes[..length], &[0; 4096]].concat()).passed, "{length}");
    }
    assert!(!verify(&bytes[..header_length]).passed, "an empty log proves nothing");
    server.lock_state().data = old_data;
    assert!(verify(&bytes).mismatch_count > 0);
}

#[test]
fn check_passes_on_nbdkit_and_on_its_saved_history() {
    let (nbdkit, directory) = (Nbdkit::start(), tempfile::tempdir().unwrap());
    let path = directory.path().join("history");
    let report =
        run_check(&nbdkit.uri, &format!("--reader {} --save {}", nbdkit.uri, path.display()));
    assert!(report.passed, "{}", report.verdict);
    let loaded = run_check("", &format!("--load {}", path.display()));
    assert_eq!(loaded.verdict.to_string(), report.verdict.to_string());
}

#[test]
fn check_detects_dropped_and_torn_writes() {
    for (fault, expected) in
        [(Fault::DropWrite, ViolationKind::LostWrite), (Fault::TearWrite, ViolationKind::TornBlock)]
    {
        let report = run_check(&Server::start(fault).get_uri(), "");
        assert!(!report.passed);
        assert!(report.verdict.violations.iter().any(|violation| violation.kind == expected));
    }
}

#[test]
fn check_detects_a_reader_that_serves_other_data() {
    let (writer, reader) = (Server::start(Fault::None), Server::start(Fault::None));
    let report = run_check(&writer.get_uri(), &format!("--reader {}", reader.get_uri()));
    assert!(!report.verdict.violations.is_empty());
}

#[test]
fn check_tolerates_indeterminate_writes() {
    for fault in [Fault::FailWrite, Fault::Disconnect] {
        let report = run_check(&Server::start(fault).get_uri(), "");
        assert!(
            report.passed && report.verdict.indeterminate_write_count > 0,
            "{}",
            report.verdict
        );
    }
}

#[test]
fn runs_without_an_acknowledged_write_fail() {
    for fault in [Fault::FailAllWrites, Fault::IgnoreAllWrites] {
        let server = Server::start(fault);
        assert!(!run_check(&server.get_uri(), "--timeout 2s").passed, "{fault:?}");
        assert!(!run_bench(&server.get_uri(), "--timeout 1s").passed, "{fault:?}");
    }
}

#[test]
fn bad_input_is_refused_before_any_write() {
    let server = Server::start(Fault::None);
    let (uri, existing) = (server.get_uri(), server.get_path("existing"));
    fs::write(&existing, "text\n").unwrap();
    let existing = existing.display();
    let bench = |arguments: String| parse_args::<BenchArgs>(&arguments).and_then(BenchArgs::run);
    let check = |arguments: String| parse_args::<CheckArgs>(&arguments).and_then(CheckArgs::run);
    for (result, expected) in [
        (bench(String::new()), "no volume"),
        (bench(format!("{uri} {uri}")), "given twice"),
        (bench(format!("{uri}x")), "No such file"),
        (bench(format!("{uri} --block-size 33M")), "block size"),
        (bench(format!("{uri} --offset 1G")), "hold no request"),
        (bench(format!("{uri} --block-skew NaN")), "zipf exponent"),
        (bench(format!("{uri} --save {existing}")), "exists"),
        (bench(format!("--verify {existing}")), "did not write it"),
        (check(format!("{uri}x")), "No such file"),
        (check(format!("{uri} --blocks 100000")), "use fewer blocks"),
        (check(format!("{uri} --depth 0")), "--depth"),
        (check(format!("{uri} --request-blocks 100000")), "exceeds 32 MiB"),
        (check(format!("{uri} --save {existing}")), "exists"),
        (check(format!("--load {existing}")), "line 1"),
    ] {
        let message = format!("{:#}", result.unwrap_err());
        assert!(message.contains(expected), "expected {expected:?} in {message:?}");
    }
    assert_eq!(server.lock_state().write_count, 0);
}

#[test]
fn nothing_is_written_without_the_overwrite_option() {
    let server = Server::start(Fault::None);
    let uri = server.get_uri();
    let words = ["qvol", &uri, "--duration=100ms"];
    let run_bench = |options: &[&str]| {
        Cli::<BenchArgs>::parse_from([&words, options].concat()).args.create_report().map(drop)
    };
    for result in [
        run_bench(&[]),
        run_bench(&["--read-percent=99"]),
        run_bench(&["--read-percent=100", "--prefill"]),
        Cli::<CheckArgs>::parse_from(words).args.run(),
    ] {
        assert!(result.unwrap_err().to_string().contains("--overwrite"));
    }
    run_bench(&["--read-percent=100"]).unwrap();
    assert_eq!(server.lock_state().write_count, 0);
}

#[test]
fn stop_file_ends_the_load_before_its_duration() {
    let nbdkit = Nbdkit::start();
    let stop_file = tempfile::NamedTempFile::new().unwrap();
    let stop_path = stop_file.path().to_str().unwrap();
    let words = ["qvol", &nbdkit.uri, "--overwrite", "--duration=1h", "--stop-file", stop_path];
    let report = Cli::<BenchArgs>::parse_from(words).args.create_report().unwrap();
    assert!(report.passed && report.duration_s < 3600.0, "{report}");
}
