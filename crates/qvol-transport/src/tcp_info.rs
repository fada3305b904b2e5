//! What the kernel knows of a TCP connection.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
    time::Duration,
};

#[expect(unsafe_code)]
pub fn read_tcp_info(socket: impl AsFd) -> io::Result<libc::tcp_info> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` holds only integers, so zeroes are valid, and the kernel writes at most
    // `length` bytes of it.
    let (result, info) = unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (descriptor, value) = (socket.as_fd().as_raw_fd(), (&raw mut info).cast());
        (libc::getsockopt(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut length), info)
    };
    if result == 0 { Ok(info) } else { Err(io::Error::last_os_error()) }
}

/// Returns how many received packets `socket` has dropped.
#[expect(unsafe_code)]
pub fn read_drop_count(socket: impl AsFd) -> io::Result<u32> {
    let mut counters = [0_u32; libc::SK_MEMINFO_DROPS as usize + 1];
    let mut length = size_of_val(&counters) as libc::socklen_t;
    let (descriptor, value) = (socket.as_fd().as_raw_fd(), counters.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `length` bytes of `counters`.
    match unsafe {
        libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_MEMINFO, value, &mut length)
    } {
        0 => Ok(counters[libc::SK_MEMINFO_DROPS as usize]),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Limits the backoff of retransmissions and of window probes. Fails before Linux 6.15.
#[expect(unsafe_code)]
pub fn limit_retransmit_interval(socket: impl AsFd, interval: Duration) -> io::Result<()> {
    const TCP_RTO_MAX_MS: libc::c_int = 44;
    let millis = interval.as_millis() as libc::c_int;
    let (descriptor, value) = (socket.as_fd().as_raw_fd(), (&raw const millis).cast());
    let length = size_of_val(&millis) as libc::socklen_t;
    // SAFETY: the kernel reads `length` bytes of `millis`.
    match unsafe { libc::setsockopt(descriptor, libc::IPPROTO_TCP, TCP_RTO_MAX_MS, value, length) }
    {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
