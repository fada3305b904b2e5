//! The receiving half of a stream after its handshake: from the socket's bytes to frames.

use std::io::{self, Read};

use mio::net::TcpStream;

use crate::{
    error::ConnectionError,
    record::{Record, RecordReceiver, find_record},
    wire::{Frame, FrameDecoder, Hello},
};

pub enum Received {
    Hello(Box<Hello>),
    /// `None` for a frame that only a later release knows.
    Frame(Option<Frame>),
    KeyUpdateRequest,
    CloseNotify,
}

pub struct FrameReader {
    records: RecordReceiver,
    frames: FrameDecoder,
    has_received_hello: bool,
}

impl FrameReader {
    pub fn new(records: RecordReceiver) -> Self {
        Self { records, frames: FrameDecoder::default(), has_received_hello: false }
    }

    pub fn process_record(
        &mut self,
        record: &mut [u8],
        mut handle_item: impl FnMut(Received) -> Result<(), ConnectionError>,
    ) -> Result<(), ConnectionError> {
        match self.records.open(record)? {
            Record::Data(plaintext) => self.frames.decode(plaintext, |payload| {
                handle_item(match std::mem::replace(&mut self.has_received_hello, true) {
                    false => Received::Hello(Box::new(Hello::decode(payload)?)),
                    true => Received::Frame(Frame::decode(payload)?),
                })
            }),
            Record::KeyUpdate { is_request: true } => handle_item(Received::KeyUpdateRequest),
            Record::KeyUpdate { is_request: false } => Ok(()),
            Record::CloseNotify => handle_item(Received::CloseNotify),
        }
    }
}

/// Reads once into `buffer`, after `partial_record`. Returns the bytes read, and all bytes to process.
pub fn read_ciphertext<'a>(
    mut socket: &TcpStream,
    partial_record: &[u8],
    buffer: &'a mut [u8],
) -> Result<(usize, &'a mut [u8]), ConnectionError> {
    let start = partial_record.len();
    let read_bytes = match socket.read(&mut buffer[start..]) {
        Ok(0) => return Err(ConnectionError::Closed),
        Ok(read_bytes) => read_bytes,
        Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
        Err(error) => return Err(error.into()),
    };
    buffer[..start].copy_from_slice(partial_record);
    Ok((read_bytes, &mut buffer[..start + read_bytes]))
}

/// Calls `process_record` for each whole record in `ciphertext`, and returns the rest.
pub fn split_records(
    mut ciphertext: &mut [u8],
    mut process_record: impl FnMut(&mut [u8]) -> Result<(), ConnectionError>,
) -> Result<Vec<u8>, ConnectionError> {
    while let Some(size) = find_record(ciphertext)? {
        let (record, rest) = ciphertext.split_at_mut(size);
        process_record(record)?;
        ciphertext = rest;
    }
    Ok(ciphertext.to_vec())
}
