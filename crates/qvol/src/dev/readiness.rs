//! Starts processes in parallel and waits for their sd_notify `READY=1`, as systemd does.

use std::{
    collections::BTreeMap,
    io::ErrorKind,
    os::unix::net::UnixDatagram,
    process::Command,
    time::{Duration, Instant},
};

use anyhow::bail;

use super::process::Daemon;

/// Restarts with each process that becomes ready, so a large cluster gets more time.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Starts those of `daemons` that are not running, and returns when each is ready.
pub fn start_all(
    daemons: &[Daemon],
    build_command: impl Fn(&Daemon) -> anyhow::Result<Command>,
) -> anyhow::Result<()> {
    // Not in the cluster's directory or in TMPDIR, which may be too long for a socket.
    let directory = tempfile::Builder::new().prefix("qvol-notify-").tempdir_in("/tmp")?;
    let socket_path = directory.path().join("socket");
    let socket = UnixDatagram::bind(&socket_path)?;
    socket.set_read_timeout(Some(EXIT_CHECK_INTERVAL))?;

    let mut pending = BTreeMap::new();
    for daemon in daemons {
        if let Some(pid) =
            daemon.start(build_command(daemon)?.env("NOTIFY_SOCKET", &socket_path))?
        {
            pending.insert(format!("READY=1\nMAINPID={pid}\n").into_bytes(), daemon);
        }
    }
    let mut deadline = Instant::now() + PROGRESS_TIMEOUT;
    let mut buffer = [0; 256];
    while let Some(&daemon) = pending.values().next() {
        match socket.recv(&mut buffer) {
            Ok(length) => {
                pending.remove(&buffer[..length]);
                deadline = Instant::now() + PROGRESS_TIMEOUT;
            }
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                pending.values().try_for_each(|daemon| daemon.check_running())?;
                if Instant::now() > deadline {
                    let (name, log) = (&daemon.name, daemon.log_path.display());
                    bail!("{name} is not ready after {PROGRESS_TIMEOUT:?}; see {log}");
                }
            }
            Err(error) => return Err(error.into()),
        }
    }
    Ok(())
}
