//! Ends the TCP connections of a machine that lost power or is cut off, which sends no reset.

use std::{io, os::fd::AsFd, time::Duration};

use socket2::{SockRef, TcpKeepalive};

/// Makes the connection fail once the peer's kernel has acknowledged nothing for `timeout`.
///
/// Keepalive covers a connection with nothing to send, and the user timeout one with unacknowledged
/// data, which Linux would retransmit for 15 minutes. Neither notices a paused process.
pub fn set_silence_timeout(socket: &impl AsFd, timeout: Duration) -> io::Result<()> {
    let socket = SockRef::from(socket);
    let probe_interval = (timeout / 6).max(Duration::from_secs(1));
    socket.set_tcp_user_timeout(Some(timeout))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(timeout / 2).with_interval(probe_interval),
    )
}
