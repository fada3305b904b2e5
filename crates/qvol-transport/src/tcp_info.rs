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
