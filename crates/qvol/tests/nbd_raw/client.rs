//! A blocking NBD client that sends whatever it is told to, with simple replies.

use std::{
    fs::File,
    io::{Read, Write},
    net::{SocketAddr, TcpStream},
    os::{fd::OwnedFd, unix::net::UnixStream},
};

use qvol_nbd::wire::*;
use rustix::net::sockopt::{Timeout, set_socket_timeout};

use crate::common::{NodeInfo, WAIT_TIMEOUT};

#[derive(Clone, Copy, Debug)]
pub enum Transport {
    Unix,
    Tcp,
}

pub struct RawClient {
    pub socket: File,
}

impl RawClient {
    /// Connects, and neither reads nor sends anything.
    pub fn connect(node: &NodeInfo, transport: Transport) -> Self {
        Self::from_socket(match transport {
            Transport::Unix => UnixStream::connect(&node.nbd_socket).unwrap().into(),
            Transport::Tcp => TcpStream::connect(&node.nbd_address).unwrap().into(),
        })
    }

    pub fn from_socket(socket: OwnedFd) -> Self {
        for direction in [Timeout::Recv, Timeout::Send] {
            set_socket_timeout(&socket, direction, Some(WAIT_TIMEOUT)).unwrap();
        }
        Self { socket: socket.into() }
    }

    pub fn open(node: &NodeInfo, transport: Transport, volume: &str) -> Self {
        let mut client = Self::connect(node, transport);
        client.start_handshake(volume);
        client.finish_handshake();
        client
    }

    pub fn start_handshake(&mut self, volume: &str) {
        assert_eq!(self.receive_bytes(18), b"NBDMAGICIHAVEOPT\0\x03");
        let length = (volume.len() as u32).to_be_bytes();
        let option = OPT_EXPORT_NAME.to_be_bytes();
        self.send_bytes(
            &[&b"\0\0\0\x03IHAVEOPT"[..], &option, &length, volume.as_bytes()].concat(),
        );
    }

    pub fn finish_handshake(&mut self) {
        self.receive_bytes(10);
    }

    pub fn send_bytes(&mut self, bytes: &[u8]) {
        self.socket.write_all(bytes).unwrap();
    }

    pub fn receive_bytes(&mut self, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        self.socket.read_exact(&mut bytes).unwrap();
        bytes
    }

    /// Sends one request, and returns the error of its reply.
    pub fn run_request(&mut self, request: &[u8]) -> u32 {
        self.send_bytes(request);
        let reply = self.receive_bytes(16);
        assert_eq!(
            (&reply[..4], &reply[8..]),
            (&SIMPLE_REPLY_MAGIC.to_be_bytes()[..], &request[8..16])
        );
        u32::from_be_bytes(reply[4..8].try_into().unwrap())
    }

    #[track_caller]
    pub fn write_block(&mut self, offset: u64, value: u8) {
        assert_eq!(self.run_request(&encode_write(offset, value, 4096)), 0);
    }

    /// Returns the value of every byte of the block at `offset`.
    #[track_caller]
    pub fn read_block(&mut self, offset: u64) -> u8 {
        assert_eq!(self.run_request(&encode_header(CMD_READ, offset, 4096)), 0);
        let data = self.receive_bytes(4096);
        assert!(data.iter().all(|byte| *byte == data[0]), "the block at {offset} is torn");
        data[0]
    }

    pub fn get_local_port(&self) -> u16 {
        SocketAddr::try_from(rustix::net::getsockname(&self.socket).unwrap()).unwrap().port()
    }

    /// Sends NBD_CMD_DISC, and waits until the server has handled it.
    pub fn disconnect(&mut self) {
        self.send_bytes(&encode_header(CMD_DISC, 0, 0));
        assert!(self.is_closed_without_reply());
    }

    /// Waits for the close or for a whole reply.
    pub fn is_closed_without_reply(&mut self) -> bool {
        use std::io::ErrorKind::{ConnectionReset, UnexpectedEof};
        let result = self.socket.read_exact(&mut [0; 16]);
        result.is_err_and(|error| matches!(error.kind(), UnexpectedEof | ConnectionReset))
    }

    /// Asserts that the server closes the connection, after any output.
    #[track_caller]
    pub fn wait_until_closed(mut self) {
        if let Err(error) = self.socket.read_to_end(&mut Vec::new()) {
            assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        }
    }
}

pub fn encode_header(command_type: u16, offset: u64, length: u32) -> Vec<u8> {
    let cookie = !offset;
    [
        &REQUEST_MAGIC.to_be_bytes()[..],
        &u32::from(command_type).to_be_bytes(),
        &cookie.to_be_bytes(),
        &offset.to_be_bytes(),
        &length.to_be_bytes(),
    ]
    .concat()
}

pub fn encode_write(offset: u64, value: u8, length: u32) -> Vec<u8> {
    [encode_header(CMD_WRITE, offset, length), vec![value; length as usize]].concat()
}
