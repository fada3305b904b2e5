//! Non-blocking TCP sockets between nodes.

use std::{
    io::{self, Write},
    net::SocketAddr,
    time::Duration,
};

use mio::net::TcpStream;
use socket2::{Domain, Socket, Type};

/// How long a SYN or data may go without any acknowledgement. TCP retransmits data after 0.2, 0.6
/// and 1.4 s and a SYN after 1 s, so giving up here and redialing probes a partition at least once
/// a second. A slow link is safe, because each acknowledgement restarts the timeout.
const USER_TIMEOUT: Duration = Duration::from_secs(2);

pub fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    // Otherwise this socket's ephemeral port could keep a local node from binding its own.
    socket.set_reuse_address(true)?;
    configure_socket(&socket)?;
    if let Err(error) = socket.connect(&address.into())
        && error.raw_os_error() != Some(libc::EINPROGRESS)
    {
        return Err(error);
    }
    Ok(TcpStream::from_std(socket.into()))
}

pub fn configure_socket(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    // BBR paces packets with timers, which take an eighth of a controller's CPU in large writes. Any
    // other choice of the host stays. Reno needs no privilege. See `journal/storage-large-writes.md`.
    if socket.tcp_congestion().is_ok_and(|name| name.starts_with(b"bbr")) {
        _ = socket.set_tcp_congestion(b"cubic").or_else(|_| socket.set_tcp_congestion(b"reno"));
    }
    // A side that waits for the peer's next handshake flight has nothing to retransmit, and would
    // not notice that the peer gave up during a partition.
    crate::set_silence_timeout(socket, USER_TIMEOUT)
}

/// Returns how many bytes the socket took. After a short write, it reports when it is writable.
pub fn write_available(mut socket: &TcpStream, bytes: &[u8]) -> io::Result<usize> {
    if bytes.is_empty() {
        return Ok(0);
    }
    match socket.write(bytes) {
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(0),
        result => result,
    }
}
