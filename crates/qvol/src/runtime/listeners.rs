//! Listening sockets: bound here, or inherited from systemd so that they outlive the process.

use std::{
    fs::{self, Permissions},
    io::ErrorKind,
    net::{SocketAddr, TcpListener},
    os::{
        fd::{FromRawFd, OwnedFd},
        unix::{
            fs::{FileTypeExt, PermissionsExt},
            net::UnixListener,
        },
    },
    path::Path,
    sync::{Mutex, PoisonError},
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use qvol_admin::FutureListener;
use qvol_node::Handle;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

/// Every peer or guest may connect at once after a power cut. Linux caps this at `somaxconn`.
const BACKLOG: i32 = 4096;
/// Whoever can connect to the socket can write every volume.
const SOCKET_MODE: u32 = 0o660;
/// How soon a node opens an optional listener once its address is free.
const REBIND_INTERVAL: Duration = Duration::from_secs(1);

/// The listeners of the process before a planned restart, until they are bound again.
static INHERITED: Mutex<Vec<OwnedFd>> = Mutex::new(Vec::new());

/// Closes the listeners of the previous call that have not been taken.
pub fn set_inherited(listeners: Vec<OwnedFd>) {
    *INHERITED.lock().unwrap_or_else(PoisonError::into_inner) = listeners;
}

fn take_inherited(is_match: impl Fn(&OwnedFd) -> bool) -> Option<OwnedFd> {
    let mut listeners = INHERITED.lock().unwrap_or_else(PoisonError::into_inner);
    listeners.extract_if(.., |listener| is_match(listener)).next()
}

fn get_address<T: TryFrom<net::SocketAddrAny>>(socket: &OwnedFd) -> Option<T> {
    net::getsockname(socket).ok()?.try_into().ok()
}

pub fn is_abstract(socket: &OwnedFd) -> bool {
    get_address(socket).is_some_and(|it: SocketAddrUnix| it.abstract_name().is_some())
}

#[derive(Default)]
pub struct NbdListeners {
    pub unix: Option<UnixListener>,
    pub tcp: Option<TcpListener>,
}

impl NbdListeners {
    /// Takes the sockets of systemd's socket activation, and binds the Unix socket unless it was
    /// passed. Call this once.
    pub fn open(socket_path: &Path) -> anyhow::Result<Self> {
        let mut listeners = Self::default();
        for descriptor in sd_notify::listen_fds()? {
            // SAFETY: LISTEN_FDS gives this process the descriptor, and only this loop claims it.
            let socket = unsafe { OwnedFd::from_raw_fd(descriptor) };
            listeners.insert_inherited(socket, socket_path).context("invalid socket activation")?;
        }
        if listeners.unix.is_none() {
            let listener = bind_unix(socket_path)
                .with_context(|| format!("cannot listen on {}", socket_path.display()))?;
            listeners.unix = Some(listener);
        }
        Ok(listeners)
    }

    fn insert_inherited(&mut self, socket: OwnedFd, socket_path: &Path) -> anyhow::Result<()> {
        ensure!(net::sockopt::socket_acceptconn(&socket)?, "use ListenStream= with Accept=no");
        rustix::io::ioctl_fionbio(&socket, true)?;
        let previous_exists = if net::sockopt::socket_domain(&socket)? == AddressFamily::UNIX {
            let listener = UnixListener::from(socket);
            let address = listener.local_addr()?;
            // `qvol volume uri` prints the configured path.
            ensure!(
                address.as_pathname().and_then(|path| path.canonicalize().ok())
                    == Some(socket_path.canonicalize().unwrap_or_default()),
                "ListenStream= is {address:?}, but the configured NBD socket is {}",
                socket_path.display()
            );
            self.unix.replace(listener).is_some()
        } else {
            self.tcp.replace(socket.into()).is_some()
        };
        ensure!(!previous_exists, "pass at most one Unix socket and one TCP socket");
        Ok(())
    }
}

/// Returns a non-blocking listener. `key` names the setting that `address` comes from.
pub fn bind_tcp(address: SocketAddr, key: &str) -> anyhow::Result<TcpListener> {
    if let Some(listener) = take_inherited(|it| get_address(it) == Some(address)) {
        return Ok(listener.into());
    }
    let has_port =
        |it: &OwnedFd| get_address(it).is_some_and(|it: SocketAddr| it.port() == address.port());
    drop(take_inherited(has_port));
    let listener = TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address} (`{key}` in the config)"))?;
    net::listen(&listener, BACKLOG)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Binds a listener without which `node` can still serve its guests. The first attempt is made at
/// once. After a failure, which the node's status reports, the future makes more.
pub fn bind_optional_tcp(address: SocketAddr, key: &'static str, node: &Handle) -> FutureListener {
    let node = node.clone();
    let try_bind = move || {
        let result = bind_tcp(address, key).map_err(|error| format!("{error:#}"));
        node.set_listener_error(key, result.as_ref().err().cloned());
        result
    };
    let mut result = try_bind().inspect_err(|error| tracing::error!("{error}; retrying"));
    Box::pin(async move {
        loop {
            match result {
                Ok(listener) => return listener,
                Err(_) => tokio::time::sleep(REBIND_INTERVAL).await,
            }
            result = try_bind().inspect(|_| tracing::info!(%address, "opened `{key}`"));
        }
    })
}

/// Replaces the socket file of an exited process, and nothing else.
fn bind_unix(path: &Path) -> anyhow::Result<UnixListener> {
    let address = SocketAddrUnix::new(path)
        .context("a Unix socket's path holds at most 107 bytes; choose a shorter one")?;
    if let Some(listener) = take_inherited(|it| get_address(it).as_ref() == Some(&address)) {
        return Ok(listener.into());
    }
    let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
    let create_socket = || net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None);
    match fs::symlink_metadata(path) {
        Ok(metadata) if !metadata.file_type().is_socket() => bail!("it exists and is not a socket"),
        Ok(_) => match net::connect(create_socket()?, &address) {
            Err(rustix::io::Errno::CONNREFUSED) => fs::remove_file(path)?,
            Ok(()) | Err(rustix::io::Errno::AGAIN) => {
                bail!("another process listens there; stop it, or choose another path")
            }
            Err(error) => return Err(error.into()),
        },
        Err(error) if error.kind() == ErrorKind::NotFound => {
            fs::create_dir_all(path.parent().unwrap_or(path))?;
        }
        Err(error) => return Err(error.into()),
    }
    let socket = create_socket()?;
    net::bind(&socket, &address)?;
    fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
    net::listen(&socket, BACKLOG)?;
    Ok(socket.into())
}
