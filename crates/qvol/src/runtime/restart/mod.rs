//! The planned restart: an `execve` that keeps the clients' connections.

mod control;
mod inheritance;

use std::{
    fs,
    os::{
        fd::OwnedFd,
        unix::{fs::MetadataExt, net::UnixStream},
    },
    path::{Path, PathBuf},
    process::Stdio,
    sync::{Mutex, PoisonError, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use qvol_admin::{Client, HostSelection, StopBlocker};
use qvol_node::{Handle, Host, Options, RestartError, Shards, SuspendedHost, suspend_host};
use qvol_transport::credentials::Credentials;
use rustix::process::{Signal, getpid, kill_process};

pub use self::control::{Outcome, Request, request_restart};
use self::inheritance::{FORMAT_VERSION, Inheritance, build_command, copy_listeners};
use super::{cache_directory::check_feature_level, listeners};
use crate::config::{Config, NodeConfig};

/// `--check-restart` prints this line if the binary reads a connection's `probe_bytes`. 0.3.0 does not.
const PROBE_CAPABILITY: &str = "keeps probed connections";
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const BLOCKED_THREAD_TIMEOUT: Duration = Duration::from_secs(2);

/// Waits for this process to become ready, if it is a restarted one.
static REQUESTER: Mutex<Option<UnixStream>> = Mutex::new(None);

#[derive(clap::Args)]
pub struct RestartArgs {
    /// Only check that this program could continue a process whose state has this format
    #[arg(long, hide = true, value_name = "VERSION")]
    check_restart: Option<u32>,
}

impl RestartArgs {
    pub fn is_check(&self) -> bool {
        self.check_restart.is_some()
    }
}

/// Returns whether this is a restarted process.
pub fn report_restart() -> bool {
    let requester = REQUESTER.lock().unwrap_or_else(PoisonError::into_inner).take();
    requester.map(|stream| control::write_line(&stream, &Outcome::Restarted)).is_some()
}

pub struct Restarter {
    checks: Checks,
    predecessor: Option<SuspendedHost>,
}

/// What decides whether a request is carried out.
struct Checks {
    config_path: PathBuf,
    config_bytes: Option<Vec<u8>>,
    credentials: Credentials,
    fixed_settings: Vec<String>,
    /// The host's own comes first, but may be the setting that the restart corrects. `None` for a
    /// process without replicas, which needs no `ok-to-stop`.
    admin_addresses: Option<Vec<String>>,
    /// Fails if the next program would find another identity in its environment.
    check_identity: Box<dyn Fn() -> anyhow::Result<()> + Send>,
}

/// A request that has suspended the host.
struct Plan {
    binary: PathBuf,
    listeners: Vec<OwnedFd>,
    requester: UnixStream,
}

impl Restarter {
    /// Call this before any socket is opened. With `--check-restart`, it exits. `host` is `None`
    /// for a frontend.
    pub fn new(
        arguments: &RestartArgs,
        config: &Config,
        credentials: &Credentials,
        host: Option<&NodeConfig>,
    ) -> anyhow::Result<Self> {
        let fixed_settings = list_fixed_settings(credentials, host);
        if let Some(version) = arguments.check_restart {
            ensure!(version == FORMAT_VERSION, "cannot read a restart's state of format {version}");
            host.map(|host| check_feature_level(host, &credentials.get_identity())).transpose()?;
            println!("{}\n{PROBE_CAPABILITY}", fixed_settings.join("\n"));
            std::process::exit(0);
        }
        let predecessor = Inheritance::take()?.map(|inheritance| {
            listeners::set_inherited(inheritance.listeners);
            *REQUESTER.lock().unwrap_or_else(PoisonError::into_inner) = Some(inheritance.requester);
            inheritance.host
        });
        let checks = Checks {
            config_path: config.path.clone(),
            config_bytes: fs::read(&config.path).ok(),
            credentials: credentials.clone(),
            fixed_settings,
            admin_addresses: host.map(|it| {
                let own_address = it.get_admin_address(&credentials.get_identity().name);
                let mut addresses = config.list_admin_addresses();
                addresses.retain(|address| *address != own_address);
                [vec![own_address], addresses].concat()
            }),
            check_identity: Box::new(|| Ok(())),
        };
        Ok(Self { checks, predecessor })
    }

    /// Refuses each restart for which `check` fails.
    pub fn set_identity_check(&mut self, check: impl Fn() -> anyhow::Result<()> + Send + 'static) {
        self.checks.check_identity = Box::new(check);
    }

    pub fn create_host(&mut self, options: Options) -> anyhow::Result<Host> {
        Ok(Host::resume(options, self.predecessor.take())?)
    }

    /// Returns `guards` if `host` stops. Before a restart it passes them to `release`.
    pub fn run_host<T>(self, host: Host, guards: T, release: fn(T)) -> anyhow::Result<T> {
        listeners::set_inherited(Vec::new());
        let (gateway, shards) = (host.get_handle(), host.get_shards());
        let (plan_sender, plans) = mpsc::channel();
        let handle = gateway.clone();
        thread::Builder::new().name("restart".into()).spawn(move || {
            match self.checks.serve_requests(&gateway, &shards) {
                Ok(plan) => _ = plan_sender.send(plan),
                Err(error) => tracing::warn!("planned restarts are unavailable: {error:#}"),
            }
        })?;
        let Some(host) = host.run_until_suspended()? else { return Ok(guards) };
        let Plan { binary, listeners, requester } = plans.recv()?;
        // SAFETY: neither disposition runs code. `execve` would make SIGHUP fatal until the next program
        // handles it, and would lose a SIGTERM that this one has only queued.
        unsafe {
            libc::signal(libc::SIGHUP, libc::SIG_IGN);
            libc::signal(libc::SIGTERM, libc::SIG_DFL);
        }
        if handle.is_shutdown_requested() {
            return Ok(guards);
        }
        exit_if_disk_hangs(&requester)?;
        tracing::info!(connection_count = host.sockets.len(), "running the new program");
        release(guards);
        match (Inheritance { host, listeners, requester }).execute(&binary)? {}
    }
}

/// Returns what a restart must not change, because the new program could then exit or lose its
/// clients or its markers. The next and the previous release compare these lines.
fn list_fixed_settings(credentials: &Credentials, host: Option<&NodeConfig>) -> Vec<String> {
    let identity = credentials.get_identity();
    let mut lines = vec![format!("{} {} of {}", identity.role, identity.name, identity.cluster)];
    if let Some(host) = host {
        lines.extend([
            format!("peer_listen = {}", host.peer_listen),
            format!("nbd_socket = {:?}", host.nbd_socket),
            format!("state_directory = {:?}", host.state_directory),
        ]);
    }
    lines
}

/// The last check before `execve`, since the drain can take seconds. After the kill, `socket-closer`
/// closes the sockets.
fn exit_if_disk_hangs(requester: &UnixStream) -> anyhow::Result<()> {
    let deadline = Instant::now() + BLOCKED_THREAD_TIMEOUT;
    while has_blocked_thread() {
        if Instant::now() > deadline {
            control::write_line(requester, &Outcome::Exiting).ok();
            kill_process(getpid(), Signal::KILL)?;
        }
        thread::sleep(Duration::from_millis(1));
    }
    Ok(())
}

impl Checks {
    /// Returns once a request has suspended the host.
    fn serve_requests(&self, gateway: &Handle, shards: &Shards) -> anyhow::Result<Plan> {
        let socket = control::bind_socket()?;
        loop {
            let Ok((requester, _)) = socket.accept() else {
                thread::sleep(Duration::from_secs(1));
                continue;
            };
            let outcome = match self.handle_request(&requester, gateway, shards) {
                Ok(Some((binary, listeners))) => return Ok(Plan { binary, listeners, requester }),
                Ok(None) => Outcome::Unchanged,
                Err(error) if matches!(error.downcast_ref(), Some(RestartError::HungDisk)) => {
                    tracing::warn!("stopping instead of restarting: {error}");
                    control::write_line(&requester, &Outcome::Exiting).ok();
                    kill_process(getpid(), Signal::TERM)?;
                    return Err(error);
                }
                Err(error) => {
                    tracing::warn!("not restarting: {error:#}");
                    Outcome::Failed(format!("{error:#}"))
                }
            };
            control::write_line(&requester, &outcome).ok();
        }
    }

    /// Returns the binary and the listeners if the host is suspended.
    fn handle_request(
        &self,
        requester: &UnixStream,
        gateway: &Handle,
        shards: &Shards,
    ) -> anyhow::Result<Option<(PathBuf, Vec<OwnedFd>)>> {
        let Request { binary, is_forced } = control::receive_request(requester)?;
        if !is_forced && !self.has_changed(&binary) {
            return Ok(None);
        }
        (self.check_identity)()
            .context("the restart would lose the connections; use `systemctl restart`")?;
        let keeps_probes = self
            .check_binary(&binary)
            .with_context(|| format!("{} cannot continue this process", binary.display()))?;
        if !is_forced {
            self.check_stop()?;
        }
        let mut listeners = copy_listeners()?;
        // The next process binds this module's own socket again.
        listeners.retain(|listener| !listeners::is_abstract(listener));
        tracing::info!(binary = %binary.display(), "restarting");
        suspend_host(gateway, shards, keeps_probes, || !has_blocked_thread())?;
        Ok(Some((binary, listeners)))
    }

    fn has_changed(&self, binary: &Path) -> bool {
        let read_inode = |path: &Path| fs::metadata(path).ok().map(|it| (it.dev(), it.ino()));
        read_inode(binary) != read_inode(Path::new("/proc/self/exe"))
            || fs::read(&self.config_path).ok() != self.config_bytes
    }

    /// Returns whether `binary` has [`PROBE_CAPABILITY`].
    fn check_binary(&self, binary: &Path) -> anyhow::Result<bool> {
        let mut command = build_command(binary);
        command.arg(format!("--check-restart={FORMAT_VERSION}")).env_remove("NOTIFY_SOCKET");
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let deadline = Instant::now() + CHECK_TIMEOUT;
        while child.try_wait()?.is_none() {
            if Instant::now() > deadline {
                child.kill()?;
                thread::spawn(move || child.wait());
                bail!("its check did not end within {CHECK_TIMEOUT:?}");
            }
            thread::sleep(Duration::from_millis(5));
        }
        let output = child.wait_with_output()?;
        let [actual, errors] =
            [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
        ensure!(output.status.success(), "{} ({})", errors.trim(), output.status);
        for expected in &self.fixed_settings {
            ensure!(
                actual.lines().any(|line| line == expected),
                "it would not keep `{expected}`; such a change needs `systemctl restart`"
            );
        }
        Ok(actual.lines().any(|line| line == PROBE_CAPABILITY))
    }

    fn check_stop(&self) -> anyhow::Result<()> {
        let Some(addresses) = &self.admin_addresses else { return Ok(()) };
        let client = Client::new(addresses.clone(), self.credentials.build_client_config())?;
        let name = self.credentials.get_identity().name;
        let verdict =
            client.check_stop(&HostSelection { nodes: vec![name.clone()], rack: None })?;
        let Some(StopBlocker { volume, cause }) = verdict.blockers.first() else { return Ok(()) };
        let count = verdict.blockers.len();
        bail!(
            "volume {volume} needs this host ({cause}); `qvol host ok-to-stop {name}` lists all {count}"
        )
    }
}

/// Whether a thread is in uninterruptible I/O, for which `execve` would wait.
fn has_blocked_thread() -> bool {
    let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    tasks
        .filter_map(|task| fs::read_to_string(task.path().join("stat")).ok())
        .any(|stat| stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with('D')))
}
