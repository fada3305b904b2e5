//! Runs QEMU's tools, and ends them when the command is interrupted.

use std::{
    ffi::OsStr,
    fs::File,
    io::{BufRead, BufReader, Read, Seek},
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::commands::admin::create_progress_bar;

const INTERRUPTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_ERROR_BYTES: u64 = 1000;

pub struct Tools {
    is_interrupted: Arc<AtomicBool>,
    /// Stops the other step of [`Self::run_concurrently`].
    is_cancelled: AtomicBool,
}

/// Under `nohup`, the command must outlive its terminal.
fn list_signals() -> impl Iterator<Item = i32> {
    [SIGINT, SIGTERM].into_iter().chain((!is_ignored(SIGHUP)).then_some(SIGHUP))
}

impl Tools {
    /// From now on a signal only fails the current step, so that the caller can clean up. A second
    /// SIGINT ends the process.
    pub fn new() -> anyhow::Result<Self> {
        let is_interrupted = Arc::<AtomicBool>::default();
        signal_hook::flag::register_conditional_default(SIGINT, is_interrupted.clone())?;
        for signal in list_signals() {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        Ok(Self { is_interrupted, is_cancelled: false.into() })
    }

    /// Lets each signal end the process again. Fails if one has come.
    pub fn restore_signals(self) -> anyhow::Result<()> {
        for signal in list_signals() {
            signal_hook::flag::register_conditional_default(signal, Arc::new(true.into()))?;
        }
        self.check_interruption()
    }

    pub fn check_interruption(&self) -> anyhow::Result<()> {
        ensure!(!self.is_interrupted.load(Ordering::Relaxed), "interrupted by a signal");
        ensure!(!self.is_cancelled.load(Ordering::Relaxed), "a concurrent step has failed");
        Ok(())
    }

    /// Returns the result of `main_step`, or the first error, which interrupts the other step.
    pub fn run_concurrently<T>(
        &self,
        side_step: impl FnOnce() -> anyhow::Result<()> + Send,
        main_step: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let first_error = OnceLock::new();
        let record_error = |error| {
            _ = first_error.set(error);
            self.is_cancelled.store(true, Ordering::Relaxed);
        };
        let result = thread::scope(|scope| {
            scope.spawn(|| side_step().map_err(record_error));
            main_step().map_err(record_error)
        });
        self.is_cancelled.store(false, Ordering::Relaxed);
        first_error.into_inner().map_or_else(|| Ok(result.expect("no step has failed")), Err)
    }

    /// Returns the standard output.
    pub fn run_qemu_img(&self, arguments: &[&dyn AsRef<OsStr>]) -> anyhow::Result<String> {
        self.run_command(Command::new("qemu-img").args(arguments), |_| {})
    }

    /// Runs `qemu-img convert` from an image of `size_bytes` into one that exists and reads as zeroes.
    pub fn convert_image(
        &self,
        arguments: &[&dyn AsRef<OsStr>],
        size_bytes: u64,
    ) -> anyhow::Result<()> {
        let bar = create_progress_bar(size_bytes, "{percent}%")?;
        let mut command = Command::new("qemu-img");
        command.args(["convert", "-p", "-n", "--target-is-zero", "-m16"]).args(arguments);
        let result = self.run_command(&mut command, |record| {
            // Such as `    (12.50/100%)`.
            let percentage = record.split(['(', '/']).nth(1).and_then(|it| it.parse::<f64>().ok());
            percentage.inspect(|it| bar.set_position((size_bytes as f64 * it / 100.0) as u64));
        });
        bar.finish_and_clear();
        result.map(drop)
    }

    /// Returns the standard output, and passes each part that ends in `\r` to `on_record`.
    pub fn run_command(
        &self,
        command: &mut Command,
        on_record: impl FnMut(&str),
    ) -> anyhow::Result<String> {
        self.run_command_with_codes(command, &[0], on_record)
    }

    /// Like [`Self::run_command`], for a command that succeeds with any of `success_codes`.
    pub fn run_command_with_codes(
        &self,
        command: &mut Command,
        success_codes: &[i32],
        mut on_record: impl FnMut(&str),
    ) -> anyhow::Result<String> {
        let (mut process, mut output) = (self.start_process(command)?, String::new());
        self.read_records(&mut process, b'\r', |record| {
            on_record(record);
            output += record;
            Ok(())
        })?;
        let result = process.wait_for_exit(success_codes, &output);
        self.check_interruption()?;
        result.map(|()| output)
    }

    /// Passes each part of the standard output that ends in `delimiter` to `on_record`.
    pub fn read_records(
        &self,
        process: &mut Process,
        delimiter: u8,
        mut on_record: impl FnMut(&str) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let output = process.child.stdout.take().context("no pipe")?;
        let records = BufReader::new(output).split(delimiter);
        let (sender, receiver) = mpsc::sync_channel(1);
        thread::spawn(move || records.map_while(Result::ok).try_for_each(|it| sender.send(it)));
        loop {
            self.check_interruption()?;
            match receiver.recv_timeout(INTERRUPTION_POLL_INTERVAL) {
                Ok(record) => on_record(&String::from_utf8_lossy(&record))?,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return Ok(()),
            }
        }
    }

    pub fn start_process(&self, command: &mut Command) -> anyhow::Result<Process> {
        self.check_interruption()?;
        let program = command.get_program().display().to_string();
        let error_file =
            File::from(rustix::fs::memfd_create("stderr", rustix::fs::MemfdFlags::CLOEXEC)?);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(error_file.try_clone()?);
        // SAFETY: the closure makes one system call, and allocates nothing.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let child = (command.spawn())
            .with_context(|| format!("cannot run {program}; install QEMU's tools (qemu-utils)"))?;
        Ok(Process { program, child, error_file })
    }
}

/// Dropping it kills the process.
pub struct Process {
    program: String,
    child: Child,
    error_file: File,
}

impl Process {
    pub fn has_exited(&mut self) -> anyhow::Result<bool> {
        Ok(self.child.try_wait()?.is_some())
    }

    /// The error quotes the standard error, or else the first line of `output`.
    pub fn wait_for_exit(&mut self, success_codes: &[i32], output: &str) -> anyhow::Result<()> {
        let status = self.child.wait()?;
        let mut error = Vec::new();
        self.error_file.rewind()?;
        (&self.error_file).take(MAX_ERROR_BYTES).read_to_end(&mut error)?;
        let error = String::from_utf8_lossy(&error);
        let error =
            if error.is_empty() { output.lines().next().unwrap_or_default() } else { &error };
        let is_success = status.code().is_some_and(|code| success_codes.contains(&code));
        ensure!(is_success, "{} failed ({status}): {}", self.program, error.trim());
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn is_ignored(signal: i32) -> bool {
    // SAFETY: zeroes are a valid `sigaction`, and a null new action only reads the current one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}
