//! Background processes that outlive the command which started them.

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A killed process exits only when its disk I/O has completed.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);
const TERMINATE_TIMEOUT: Duration = Duration::from_secs(10);

/// A named process of a local cluster, running or not.
#[derive(Clone, Debug)]
pub struct Daemon {
    pub name: String,
    pub log_path: PathBuf,
    pid_path: PathBuf,
}

impl Daemon {
    pub fn new(cluster_directory: &Path, name: &str) -> Self {
        Self {
            name: name.to_owned(),
            log_path: cluster_directory.join(format!("logs/{name}.log")),
            pid_path: cluster_directory.join(format!("run/{name}.pid")),
        }
    }

    /// Returns every process that was ever started in the cluster.
    pub fn list_all(cluster_directory: &Path) -> Vec<Self> {
        let entries = fs::read_dir(cluster_directory.join("run")).into_iter().flatten().flatten();
        let file_names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        file_names
            .filter_map(|name| Some(Self::new(cluster_directory, name.strip_suffix(".pid")?)))
            .collect()
    }

    /// Returns `None` if the process has exited, even if another process now has its pid.
    pub fn get_pid(&self) -> Option<Pid> {
        let recorded_identity = fs::read_to_string(&self.pid_path).ok()?;
        let pid = Pid::from_raw(recorded_identity.lines().next()?.parse().ok()?)?;
        (self.read_identity(pid)? == recorded_identity).then_some(pid)
    }

    /// Returns the pid file's content for a live process: its pid, start time and boot id, and the
    /// run directory's inode, so that a copy of a cluster does not act on the original's processes.
    fn read_identity(&self, pid: Pid) -> Option<String> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // The command name, field 2 in proc(5), may contain spaces and parentheses.
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let (state, thread_count, start_time) =
            (*fields.first()?, *fields.get(17)?, fields.get(19)?);
        // The main thread can be a zombie while other threads still hold the files and ports.
        if matches!(state, "Z" | "X") && matches!(thread_count, "0" | "1") {
            return None;
        }
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        let inode = rustix::fs::stat(self.pid_path.parent()?).ok()?.st_ino;
        Some(format!("{pid}\n{start_time}\n{inode}\n{boot_id}"))
    }

    /// Returns the pid of the child that holds a killed node's sockets until it has run.
    fn find_socket_closer(&self) -> Option<Pid> {
        let pid = self.get_pid()?;
        let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).ok()?;
        let mut pids = children.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?));
        pids.find(|pid| is_closer_with_sockets(*pid))
    }

    /// Starts `command` unless the process is running, and returns the pid of a new process.
    pub fn start(&self, command: &mut Command) -> anyhow::Result<Option<Pid>> {
        // The lock serializes concurrent starts. It is on a descriptor that the child never gets.
        let lock = File::options().create(true).append(true).open(&self.pid_path)?;
        lock.lock()?;
        if self.get_pid().is_some() {
            return Ok(None);
        }
        let log = File::options().create(true).append(true).open(&self.log_path)?;
        // Its own process group keeps the terminal's Ctrl-C from the process.
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| {
            format!("cannot run {}; is it installed and in PATH?", command.get_program().display())
        })?;
        let pid = Pid::from_child(&child);
        fs::write(&self.pid_path, self.read_identity(pid).unwrap_or_default())?;
        Ok(Some(pid))
    }

    /// Does nothing if the process is not running.
    pub fn send_signal(&self, signal: Signal) -> anyhow::Result<()> {
        match self.get_pid().map(|pid| kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(rustix::io::Errno::SRCH)) => Ok(()),
            Some(Err(error)) => Err(error).with_context(|| format!("cannot signal {}", self.name)),
        }
    }

    /// Fails with the end of the log if the process is not running.
    pub fn check_running(&self) -> anyhow::Result<()> {
        if self.get_pid().is_some() {
            return Ok(());
        }
        let log = String::from_utf8_lossy(&fs::read(&self.log_path)?).into_owned();
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(5)..].join("\n");
        bail!("{} exited; the end of {}:\n{tail}", self.name, self.log_path.display())
    }
}

fn is_closer_with_sockets(pid: Pid) -> bool {
    let descriptors = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
    let mut targets = descriptors.filter_map(|it| fs::read_link(it.path()).ok());
    fs::read_to_string(format!("/proc/{pid}/comm")).is_ok_and(|name| name == "socket-closer\n")
        && targets.any(|target| target.to_string_lossy().starts_with("socket:"))
}

pub fn signal_all(daemons: &[Daemon], signal: Signal) -> anyhow::Result<()> {
    daemons.iter().try_for_each(|daemon| daemon.send_signal(signal))
}

/// Sends SIGKILL to all of `daemons`, and waits until they have exited and their sockets are closed.
pub fn kill_all(daemons: &[Daemon]) -> anyhow::Result<()> {
    let closers = Vec::from_iter(daemons.iter().filter_map(Daemon::find_socket_closer));
    signal_all(daemons, Signal::KILL)?;
    if let Some(daemon) = wait_for_exit(daemons, KILL_TIMEOUT) {
        bail!("{} still runs {KILL_TIMEOUT:?} after SIGKILL", daemon.name);
    }
    let deadline = Instant::now() + KILL_TIMEOUT;
    while let Some(pid) = closers.iter().find(|pid| is_closer_with_sockets(**pid)) {
        ensure!(
            Instant::now() < deadline,
            "socket-closer {pid} still holds a killed node's sockets"
        );
        thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}

/// Sends SIGTERM to all of `daemons`, paused ones too, and kills those that do not exit.
pub fn terminate_all(daemons: &[Daemon]) -> anyhow::Result<()> {
    signal_all(daemons, Signal::TERM)?;
    signal_all(daemons, Signal::CONT)?;
    wait_for_exit(daemons, TERMINATE_TIMEOUT);
    kill_all(daemons)
}

/// Returns a process that still runs after `timeout`, if there is one.
fn wait_for_exit(daemons: &[Daemon], timeout: Duration) -> Option<&Daemon> {
    let deadline = Instant::now() + timeout;
    daemons.iter().find(|daemon| {
        while daemon.get_pid().is_some() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
        daemon.get_pid().is_some()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_a_process_that_reuses_the_pid() {
        let directory = tempfile::tempdir().unwrap();
        for name in ["run", "logs"] {
            fs::create_dir(directory.path().join(name)).unwrap();
        }
        let daemon = Daemon::new(directory.path(), "sleeper");
        let pid = daemon.start(Command::new("sleep").arg("60")).unwrap().unwrap();
        assert_eq!(daemon.start(Command::new("sleep").arg("60")).unwrap(), None);

        let identity = fs::read_to_string(&daemon.pid_path).unwrap();
        let other_start_time = identity.replacen('\n', "\n1", 1);
        fs::write(&daemon.pid_path, other_start_time).unwrap();
        assert_eq!(daemon.get_pid(), None);
        kill_all(std::slice::from_ref(&daemon)).unwrap();

        fs::write(&daemon.pid_path, identity).unwrap();
        assert_eq!(daemon.get_pid(), Some(pid));
        kill_all(std::slice::from_ref(&daemon)).unwrap();
        assert_eq!(daemon.get_pid(), None);
    }
}
