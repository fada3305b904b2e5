//! Processes that run beside a test.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Child, Command, ExitStatus},
};

use rustix::process::{Pid, Signal, kill_process};

use super::wait_until;

/// A child process that is killed when dropped.
pub struct TestProcess {
    child: Child,
    log_path: PathBuf,
}

impl TestProcess {
    /// Starts `command` with its standard output and error appended to `log_path`.
    pub fn spawn(command: &mut Command, log_path: &Path) -> Self {
        let log = File::options().create(true).append(true).open(log_path).unwrap();
        let child = command.stdout(log.try_clone().unwrap()).stderr(log).spawn();
        let child = child.unwrap_or_else(|error| panic!("cannot run {command:?}: {error}"));
        Self { child, log_path: log_path.to_owned() }
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn is_running(&mut self) -> bool {
        self.child.try_wait().unwrap().is_none()
    }

    #[track_caller]
    pub fn send_signal(&mut self, signal: Signal) {
        assert!(self.is_running(), "the process has exited:\n{}", self.read_log());
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    #[track_caller]
    pub fn wait_for_exit(&mut self) -> ExitStatus {
        wait_until("the process exits", || !self.is_running());
        self.child.wait().unwrap()
    }

    /// Waits for the exit, asserts success, and returns the output.
    #[track_caller]
    pub fn wait_for_success(&mut self) -> String {
        let status = self.wait_for_exit();
        assert!(status.success(), "{status}:\n{}", self.read_log());
        self.read_log()
    }

    pub fn read_log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log_path).unwrap()).into_owned()
    }
}

impl Drop for TestProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
