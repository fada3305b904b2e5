//! Shows whether a TCP client still holds the socket of a connection that an earlier start has closed.
//!
//! An idle QEMU leaves that socket in CLOSE-WAIT until its next request, and its exit closes it. For a
//! minute this kernel keeps the other end in FIN-WAIT-2. After that, the client's kernel answers a SYN
//! with an ACK (RFC 5961, 4.2).

use std::{
    collections::BTreeMap,
    fs, io,
    net::{IpAddr, SocketAddr},
    os::fd::OwnedFd,
};

use libc::{
    BPF_ABS, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LEN, BPF_LSH, BPF_MISC, BPF_RET,
    BPF_RSH, BPF_TAX, BPF_X,
};
use socket2::{SockFilter, SockRef};

use super::resets::AddressPair;

/// Values of the column `st` in `/proc/net/tcp`.
pub const FIN_WAIT_2: u8 = 5;
pub const TIME_WAIT: u8 = 6;

/// This kernel's TCP connections.
pub struct KernelConnections {
    states: BTreeMap<(String, String), u8>,
}

impl KernelConnections {
    pub fn read_table() -> Self {
        let read_file = |name| fs::read_to_string(format!("/proc/self/net/{name}"));
        let text = String::from_iter(["tcp", "tcp6"].map(read_file).into_iter().flatten());
        let parse_line = |line: &str| {
            let mut fields = line.split_whitespace().skip(1);
            let addresses = (fields.next()?.to_owned(), fields.next()?.to_owned());
            Some((addresses, u8::from_str_radix(fields.next()?, 16).ok()?))
        };
        Self { states: text.lines().filter_map(parse_line).collect() }
    }

    pub fn find_state(&self, (local, remote): AddressPair) -> Option<u8> {
        self.states.get(&(format_address(local), format_address(remote))).copied()
    }
}

fn format_address(address: SocketAddr) -> String {
    let octets = match address.ip() {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let words = octets.as_chunks().0.iter().map(|it| format!("{:08X}", u32::from_ne_bytes(*it)));
    format!("{}:{:04X}", String::from_iter(words), address.port())
}

/// Makes `socket` drop and count each ACK without data, which it would answer with a reset. A request
/// or a FIN still gets its reset.
pub fn drop_bare_acks(socket: &OwnedFd) -> io::Result<()> {
    // Each is an opcode, the instructions to skip if a comparison fails, and an operand.
    let instructions = [
        (BPF_LD | BPF_B | BPF_ABS, 0, 13), // The TCP flags.
        (BPF_JMP | BPF_JEQ, 7, 0x10),
        (BPF_LD | BPF_B | BPF_ABS, 0, 12), // The header's length.
        (BPF_ALU | BPF_RSH, 0, 4),
        (BPF_ALU | BPF_LSH, 0, 2),
        (BPF_MISC | BPF_TAX, 0, 0),
        (BPF_LD | BPF_LEN, 0, 0),
        (BPF_JMP | BPF_JEQ | BPF_X, 1, 0),
        (BPF_RET, 0, 0),
        (BPF_RET, 0, u32::MAX),
    ];
    let filter =
        instructions.map(|(code, skip, value)| SockFilter::new(code as u16, 0, skip, value));
    SockRef::from(socket).attach_filter(&filter)
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn the_kernel_shows_whether_a_client_has_closed_its_end() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let pair = (listener.local_addr().unwrap(), client.local_addr().unwrap());
        let wait_for_state = |expected| {
            let has_state = |_| {
                std::thread::sleep(std::time::Duration::from_millis(20));
                KernelConnections::read_table().find_state(pair) == Some(expected)
            };
            assert!((0..500).any(has_state), "{pair:?} is not in state {expected}");
        };
        drop(listener.accept().unwrap());
        wait_for_state(FIN_WAIT_2);
        drop(client);
        wait_for_state(TIME_WAIT);
    }
}
