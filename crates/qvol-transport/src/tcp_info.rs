//! What the kernel knows of a TCP connection.

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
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
