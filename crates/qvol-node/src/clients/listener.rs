//! Accepts NBD connections, and decides what each must prove.

use std::{
    io::{self, ErrorKind},
    net::TcpListener,
    os::{
        fd::{AsFd, AsRawFd, OwnedFd},
        unix::net::UnixListener,
    },
    sync::Arc,
    time::Duration,
};

use ipnet::IpNet;
use mio::{Interest, Registry, Token, unix::SourceFd};
use qvol_core::Peer;
use qvol_nbd::TlsPolicy;
use qvol_transport::limit_retransmit_interval;
use rustix::{io::ioctl_fionbio, net::sockopt};
use rustls::ServerConfig;

use super::identity::ProcessTable;

/// A client that has lost its connection answers with a reset, which its reconnection waits for.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_UNANSWERED_KEEPALIVE_COUNT: u32 = 50;
/// With the default `tcp_retries2` of 15, the kernel then gives up after 50 s of retransmissions, or
/// about as long of unanswered window probes.
const MAX_RETRANSMIT_INTERVAL: Duration = Duration::from_secs(4);

pub enum ListenerSocket {
    Unix(UnixListener),
    Tcp { socket: TcpListener, allowed_networks: Vec<IpNet>, tls: Option<Arc<ServerConfig>> },
}

pub struct Listener {
    socket: ListenerSocket,
    pub is_readable: bool,
}

pub struct Accepted {
    pub socket: OwnedFd,
    pub peer: Peer,
    pub tls_policy: TlsPolicy,
    pub tls_config: Option<Arc<ServerConfig>>,
}

impl Listener {
    pub fn register(socket: ListenerSocket, registry: &Registry, token: Token) -> io::Result<Self> {
        let descriptor = match &socket {
            ListenerSocket::Unix(socket) => socket.as_fd(),
            ListenerSocket::Tcp { socket, .. } => socket.as_fd(),
        };
        ioctl_fionbio(descriptor, true)?;
        registry.register(&mut SourceFd(&descriptor.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { socket, is_readable: true })
    }

    /// Returns the next connection, or why it was closed at once.
    ///
    /// After a failure such as EMFILE the listener counts as drained, so that the loop does not
    /// spin. The caller sets `is_readable` again later.
    pub fn accept(&mut self, processes: &mut ProcessTable) -> Option<io::Result<Accepted>> {
        let result = match &self.socket {
            ListenerSocket::Unix(listener) => listener.accept().map(|(socket, _)| {
                let peer = Peer::Process(processes.identify_peer(&socket)?);
                let tls_policy = TlsPolicy::Unavailable;
                Ok(Accepted { socket: socket.into(), peer, tls_policy, tls_config: None })
            }),
            ListenerSocket::Tcp { socket, allowed_networks, tls } => {
                socket.accept().map(|(socket, address)| {
                    let address = address.ip().to_canonical();
                    let is_allowed = allowed_networks.iter().any(|net| net.contains(&address));
                    let tls_policy = match (is_allowed, tls) {
                        (true, None) => TlsPolicy::Unavailable,
                        (true, Some(_)) => TlsPolicy::Optional,
                        (false, _) => TlsPolicy::Required,
                    };
                    configure_tcp(&socket)?;
                    Ok(Accepted {
                        socket: socket.into(),
                        peer: Peer::Address(address),
                        tls_policy,
                        tls_config: tls.clone(),
                    })
                })
            }
        };
        if let Err(error) = &result {
            self.is_readable = error.kind() == ErrorKind::ConnectionAborted;
            if error.kind() != ErrorKind::WouldBlock {
                tracing::warn!(%error, "cannot accept an NBD connection");
            }
        }
        result.ok()
    }
}

/// Lets the kernel close a connection whose client answers nothing, which only frees its resources.
/// `TCP_USER_TIMEOUT` would also close that of a paused client, whose kernel still answers.
fn configure_tcp(socket: &impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    sockopt::set_tcp_keepcnt(socket, MAX_UNANSWERED_KEEPALIVE_COUNT)?;
    // Before Linux 6.15 the interval grows to two minutes.
    limit_retransmit_interval(socket, MAX_RETRANSMIT_INTERVAL).ok();
    Ok(())
}
