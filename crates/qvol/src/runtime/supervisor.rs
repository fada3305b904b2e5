//! The control thread: signals, systemd's watchdog, certificate reloads, and the admin API.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use qvol_node::Handle;
use qvol_transport::credentials::{CA_CERTIFICATE_FILE, CERTIFICATE_FILE, Credentials, KEY_FILE};
use rustix::process;
use sd_notify::NotifyState;
use tokio::{
    signal::unix::{Signal, SignalKind, signal},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{heap::trim_heap_when_idle, logging::LogMonitor};

/// Each request for the rebalancing plan takes one. Tokio's default is 512.
const MAX_BLOCKING_THREAD_COUNT: usize = 8;
const CREDENTIALS_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// Under systemd, the time for the handovers and for closing the disks.
const STOP_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for `socket-closer`, before systemd kills it too.
const SOCKET_CLOSE_TIMEOUT: Duration = Duration::from_millis(250);
/// `systemctl daemon-reload` discards the extension of the stop timeout. systemd then reads notifications
/// before it runs timers, so one has to arrive during the reload.
const STOP_EXTENSION_INTERVAL: Duration = Duration::from_millis(5);

pub struct Supervisor {
    pub node: Handle,
    pub credentials: Credentials,
    pub log_monitor: LogMonitor,
}

impl Supervisor {
    /// Starts the thread, which also runs `service`. A task that panics there ends alone, and the
    /// event loop keeps serving I/O.
    pub fn spawn(self, service: impl Future<Output = ()> + Send + 'static) -> anyhow::Result<()> {
        spawn_shutdown_thread(self.node.clone())?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()?;
        {
            let _context = runtime.enter();
            let hangup = signal(SignalKind::hangup())?;
            runtime.spawn(reload_credentials(hangup, self.credentials));
        }
        if let Some(watchdog_timeout) = sd_notify::watchdog_enabled() {
            runtime.spawn(notify_watchdog(self.node, watchdog_timeout));
        }
        runtime.spawn(trim_heap_when_idle());
        runtime.spawn(service);
        let log_monitor = self.log_monitor;
        thread::Builder::new()
            .name("control".into())
            .spawn(move || runtime.block_on(log_monitor.run()))?;
        Ok(())
    }
}

/// Tells systemd, `qvol dev` or `qvol reload` that this process serves.
pub fn notify_ready() {
    if !super::restart::report_restart() {
        notify(&[NotifyState::Ready, NotifyState::MainPid(std::process::id())]);
    }
}

fn notify(states: &[NotifyState]) {
    if let Err(error) = sd_notify::notify(states) {
        tracing::warn!(%error, "cannot notify the service manager");
    }
}

/// An admin request can occupy the control thread for longer than the unit's `TimeoutStopSec`.
fn spawn_shutdown_thread(node: Handle) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
    let (mut terminate, mut interrupt) = {
        let _context = runtime.enter();
        (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?)
    };
    thread::Builder::new().name("shutdown".into()).spawn(move || {
        runtime.block_on(async {
            tokio::select! {
                _ = terminate.recv() => {}
                _ = interrupt.recv() => {}
            }
        });
        stop_node(&node);
    })?;
    Ok(())
}

fn extend_stop_timeout(remaining_time: Duration) {
    let extension = remaining_time + SOCKET_CLOSE_TIMEOUT;
    notify(&[NotifyState::ExtendTimeoutUsec(extension.as_micros() as u32)]);
}

fn stop_node(node: &Handle) {
    let start_time = Instant::now();
    extend_stop_timeout(STOP_TIMEOUT);
    tracing::info!("shutting down");
    node.request_shutdown();
    // systemd's own SIGKILL would also reach `socket-closer`.
    if sd_notify::watchdog_enabled().is_some() {
        while let Some(remaining_time) = STOP_TIMEOUT.checked_sub(start_time.elapsed()) {
            extend_stop_timeout(remaining_time);
            thread::sleep(STOP_EXTENSION_INTERVAL);
        }
        _ = process::kill_process(process::getpid(), process::Signal::KILL);
    }
}

async fn notify_watchdog(node: Handle, watchdog_timeout: Duration) {
    let mut previous_count = 0;
    loop {
        sleep(watchdog_timeout / 8).await;
        let count = node.get_iteration_count();
        if count != previous_count {
            notify(&[NotifyState::Watchdog]);
        }
        previous_count = count;
    }
}

/// Reloads on SIGHUP, and when the files differ from those last loaded. Another thread reads them, so
/// that a hung disk does not starve the watchdog.
async fn reload_credentials(mut hangup: Signal, credentials: Credentials) {
    let read_files = |credentials: &Credentials| {
        [CA_CERTIFICATE_FILE, CERTIFICATE_FILE, KEY_FILE]
            .map(|name| fs::read(credentials.get_directory().join(name)).ok())
    };
    let mut loaded_files = None;
    let mut is_requested = false;
    loop {
        let credentials = credentials.clone();
        let reload_if_changed = move || {
            let files = read_files(&credentials);
            if is_requested || loaded_files.as_ref().is_some_and(|loaded| *loaded != files) {
                if let Err(error) = credentials.reload() {
                    tracing::error!(%error, "keeping the previous certificates");
                    return loaded_files;
                }
                tracing::info!("reloaded the certificates");
            }
            Some(files)
        };
        loaded_files = spawn_blocking(reload_if_changed).await.unwrap_or_default();
        is_requested = timeout(CREDENTIALS_CHECK_INTERVAL, hangup.recv()).await.is_ok();
    }
}
