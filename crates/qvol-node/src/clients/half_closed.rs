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
    BPF_ABS, BPF_ALU, BPF_B, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_LEN, BPF_LSH, BPF_MISC,
    BPF_RET, BPF_RSH, BPF_TAX, BPF_X,
};
use socket2::{SockFilter, SockRef};

use super::resets::AddressPair;

/// Values of the column `st` in `/proc/net/tcp`.
const FIN_WAIT_1: u8 = 4;
pub const FIN_WAIT_2: u8 = 5;
pub const TIME_WAIT: u8 = 6;

/// An opcode, the instructions to skip if a comparison fails, and an operand.
type Instruction = (u32, u8, u32);
const LOAD_FLAGS: Instruction = (BPF_LD | BPF_B | BPF_ABS, 0, 13);
const DROP: Instruction = (BPF_RET, 0, 0);
const ACCEPT: Instruction = (BPF_RET, 0, u32::MAX);

/// This kernel's TCP connections.
pub struct KernelConnections {
    states: BTreeMap<AddressPair, u8>,
}

impl KernelConnections {
    pub fn read_table() -> Self {
        let read_file = |name| fs::read_to_string(format!("/proc/self/net/{name}"));
        let text = String::from_iter(["tcp", "tcp6"].map(read_file).into_iter().flatten());
        let parse_line = |line: &str| {
            let mut fields = line.split_whitespace().skip(1);
            let addresses = (parse_address(fields.next()?)?, parse_address(fields.next()?)?);
            Some((addresses, u8::from_str_radix(fields.next()?, 16).ok()?))
        };
        Self { states: text.lines().filter_map(parse_line).collect() }
    }

    pub fn find_state(&self, pair: AddressPair) -> Option<u8> {
        let remove_scope = |address: SocketAddr| SocketAddr::new(address.ip(), address.port());
        self.states.get(&(remove_scope(pair.0), remove_scope(pair.1))).copied()
    }

    /// Returns the connections to `listener` that only this side has closed.
    pub fn list_half_closed(&self, listener: SocketAddr) -> impl Iterator<Item = AddressPair> {
        let is_own = move |local: SocketAddr| {
            local.port() == listener.port()
                && (listener.ip().is_unspecified() || local.ip() == listener.ip())
        };
        let own = self.states.iter().filter(move |((local, _), state)| {
            is_own(*local) && [FIN_WAIT_1, FIN_WAIT_2].contains(state)
        });
        own.map(|(pair, _)| *pair)
    }
}

/// `text` has the address as hexadecimal words in this machine's byte order, a colon and the port.
fn parse_address(text: &str) -> Option<SocketAddr> {
    let (words, port) = text.split_once(':')?;
    let value = u128::from_str_radix(words, 16).ok()?;
    let get_word = |index: usize| ((value >> (32 * index)) as u32).to_ne_bytes();
    let ip = match words.len() {
        8 => IpAddr::from(get_word(0)),
        _ => IpAddr::from(<[u8; 16]>::try_from([3, 2, 1, 0].map(get_word).as_flattened()).ok()?),
    };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}

/// Makes `socket` drop and count each SYN. It would otherwise take a new connection from the listener.
pub fn drop_syns(socket: &OwnedFd) -> io::Result<()> {
    attach_filter(socket, &[LOAD_FLAGS, (BPF_JMP | BPF_JSET, 1, 0x02), DROP, ACCEPT])
}

/// Makes `socket` drop and count each ACK without data, which it would answer with a reset. A request
/// or a FIN still gets its reset.
pub fn drop_bare_acks(socket: &OwnedFd) -> io::Result<()> {
    let instructions = [
        LOAD_FLAGS,
        (BPF_JMP | BPF_JEQ, 7, 0x10),
        (BPF_LD | BPF_B | BPF_ABS, 0, 12), // The header's length.
        (BPF_ALU | BPF_RSH, 0, 4),
        (BPF_ALU | BPF_LSH, 0, 2),
        (BPF_MISC | BPF_TAX, 0, 0),
        (BPF_LD | BPF_LEN, 0, 0),
        (BPF_JMP | BPF_JEQ | BPF_X, 1, 0),
        DROP,
        ACCEPT,
    ];
    attach_filter(socket, &instructions)
}

fn attach_filter(socket: &OwnedFd, instructions: &[Instruction]) -> io::Result<()> {
    let build = |&(code, skip, value): &Instruction| SockFilter::new(code as u16, 0, skip, value);
    SockRef::from(socket).attach_filter(&Vec::from_iter(instructions.iter().map(build)))
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    #[cfg(target_endian = "little")]
    fn addresses_of_both_families_parse() {
        for (text, expected) in [
            ("0100007F:2A39", "127.0.0.1:10809"),
            ("B80D0120000000000000000001000000:0050", "[2001:db8::1]:80"),
        ] {
            assert_eq!(parse_address(text), expected.parse().ok());
        }
    }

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
