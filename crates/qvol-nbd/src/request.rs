//! Decoding and validation of the requests of the transmission phase.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::{
    Context, Errno, Export, Input, MAX_PAYLOAD_BYTES, ProtocolError, get_zeroes,
    reply::MAX_EXTENT_COUNT, wire::*,
};

/// A request as the client sent it, which the functions that reply take back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestHeader {
    pub flags: u16,
    pub command_type: u16,
    pub cookie: u64,
    pub offset: u64,
    pub length: u32,
}

impl RequestHeader {
    /// Whether the request may change the volume.
    pub fn is_write(&self) -> bool {
        matches!(self.command_type, CMD_WRITE | CMD_TRIM | CMD_WRITE_ZEROES)
    }

    /// Returns `None` if `bytes` is shorter than a header.
    fn parse(bytes: &[u8]) -> Result<Option<Self>, ProtocolError> {
        let Some(mut bytes) = bytes.get(..REQUEST_HEADER_BYTES) else { return Ok(None) };
        match bytes.get_u32() {
            REQUEST_MAGIC => Ok(Some(Self {
                flags: bytes.get_u16(),
                command_type: bytes.get_u16(),
                cookie: bytes.get_u64(),
                offset: bytes.get_u64(),
                length: bytes.get_u32(),
            })),
            magic => Err(ProtocolError::RequestMagic(magic)),
        }
    }

    fn get_payload_bytes(&self) -> u64 {
        if self.command_type == CMD_WRITE { self.length.into() } else { 0 }
    }
}

/// Returns the headers that follow `payload_bytes` in `unread`, each with all the bytes after it.
fn list_headers(
    mut unread: &[u8],
    mut payload_bytes: u64,
) -> impl Iterator<Item = (RequestHeader, &[u8])> {
    std::iter::from_fn(move || {
        let rest = unread.get(payload_bytes as usize..)?;
        let header = RequestHeader::parse(rest).ok()??;
        (unread, payload_bytes) = (&rest[REQUEST_HEADER_BYTES..], header.get_payload_bytes());
        Some((header, unread))
    })
}

impl Input {
    /// Copies the complete payloads after [`Session::get_remaining_payload_bytes`], and shows each to
    /// `inspect`. Until the next receive, [`Session::decode_request`] returns these instead of copying.
    pub fn copy_payloads(
        &mut self,
        remaining_payload_bytes: u64,
        mut inspect: impl FnMut(&RequestHeader, &Bytes),
    ) {
        let mut copies = std::mem::take(&mut self.copies);
        copies.clear();
        for (header, rest) in list_headers(self.get_unread(), remaining_payload_bytes) {
            if let Some(payload @ [_, ..]) = rest.get(..header.get_payload_bytes() as usize) {
                let copy = Bytes::copy_from_slice(payload);
                inspect(&header, &copy);
                copies.push_back((rest.len(), copy));
            }
        }
        self.copies = copies;
    }
}

/// The range of each command that has one is non-empty and inside the export.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Read,
    Write(Bytes),
    Flush,
    /// Trim, or write-zeroes that may leave a hole.
    Discard,
    /// Write-zeroes that must leave the range allocated.
    AllocateZeroes,
    BlockStatus,
    /// Answer with [`Session::put_error`]. Any payload is dropped as it arrives.
    Invalid(Errno, &'static str),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub header: RequestHeader,
    pub command: Command,
    /// The most bytes of data that the request or its reply holds.
    pub data_bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decoded {
    Request(Request),
    NeedInput,
    /// The next request was not admitted, and stays in the input.
    Blocked,
    /// NBD_CMD_DISC: answer the earlier requests, then close the connection.
    Disconnect,
}

/// The transmission phase of one connection. A planned restart passes it to the next or the previous
/// release, so a new field needs a default.
#[derive(Debug, Serialize, Deserialize)]
pub struct Session {
    export: Export,
    pub(crate) has_structured_replies: bool,
    pub(crate) has_allocation_context: bool,
    /// The selected dirty bitmaps.
    #[serde(default)]
    pub(crate) bitmap_keys: Vec<u64>,
    /// An admitted write whose payload is incomplete.
    partial_write: Option<RequestHeader>,
}

impl Session {
    pub fn new(export: Export, has_structured_replies: bool, has_allocation_context: bool) -> Self {
        Self {
            export,
            has_structured_replies,
            has_allocation_context,
            bitmap_keys: Vec::new(),
            partial_write: None,
        }
    }

    /// Returns the selected contexts, in the order in which a block status is answered.
    pub fn list_contexts(&self) -> impl Iterator<Item = Context> {
        let bitmaps = self.bitmap_keys.iter().map(|&key| Context::Bitmap { key });
        self.has_allocation_context.then_some(Context::Allocation).into_iter().chain(bitmaps)
    }

    /// Decodes the next request. Before it allocates anything for a request, it asks `admit`, with
    /// its [`Request::data_bytes`]. Each request is admitted once.
    pub fn decode_request(
        &mut self,
        input: &mut Input,
        admit: impl FnOnce(usize) -> bool,
    ) -> Result<Decoded, ProtocolError> {
        if let Some(header) = self.partial_write {
            return Ok(self.continue_write(header, input));
        }
        input.finish_skip();
        let Some(header) = RequestHeader::parse(input.get_unread())? else {
            return Ok(Decoded::NeedInput);
        };
        if header.command_type == CMD_DISC {
            return Ok(Decoded::Disconnect);
        }
        let command = self.validate(&header);
        let data_bytes = match command {
            Command::Read | Command::Write(_) => header.length as usize,
            Command::AllocateZeroes => get_zeroes(header.length.into()).len(),
            Command::BlockStatus => 8 * MAX_EXTENT_COUNT * self.list_contexts().count(),
            _ => 0,
        };
        if !admit(data_bytes) {
            return Ok(Decoded::Blocked);
        }
        input.consume(REQUEST_HEADER_BYTES);
        if let Command::Write(_) = command {
            return Ok(self.continue_write(header, input));
        }
        input.skip_bytes = header.get_payload_bytes();
        Ok(Decoded::Request(Request { header, command, data_bytes }))
    }

    /// Returns the length of the admitted write whose payload is incomplete.
    pub fn get_partial_write_bytes(&self) -> Option<usize> {
        self.partial_write.map(|header| header.length as usize)
    }

    /// Whether the undecoded part of `input` is complete requests followed by NBD_CMD_DISC.
    pub fn has_queued_disconnect(&self, input: &Input) -> bool {
        self.list_queued_headers(input).any(|header| header.command_type == CMD_DISC)
    }

    /// Whether `input` holds a write, or the rest of one, before any NBD_CMD_DISC.
    pub fn has_queued_write(&self, input: &Input) -> bool {
        let queued = self.list_queued_headers(input).take_while(|it| it.command_type != CMD_DISC);
        self.partial_write.into_iter().chain(queued).any(|header| header.is_write())
    }

    /// Whether the next request in `input` is a write.
    pub fn is_write_next(&self, input: &Input) -> bool {
        self.list_queued_headers(input).next().is_some_and(|header| header.is_write())
    }

    /// Returns how many bytes of a payload precede the next request, from the unread ones on.
    pub fn get_remaining_payload_bytes(&self, input: &Input) -> u64 {
        match self.partial_write {
            Some(header) => header.get_payload_bytes() - input.payload.len() as u64,
            None => input.skip_bytes,
        }
    }

    fn list_queued_headers<'a>(
        &self,
        input: &'a Input,
    ) -> impl Iterator<Item = RequestHeader> + 'a {
        list_headers(input.get_unread(), self.get_remaining_payload_bytes(input)).map(|it| it.0)
    }

    fn continue_write(&mut self, header: RequestHeader, input: &mut Input) -> Decoded {
        let payload = input.take_payload(header.length as usize);
        self.partial_write = payload.is_none().then_some(header);
        payload.map_or(Decoded::NeedInput, |data| {
            Decoded::Request(Request {
                header,
                data_bytes: data.len(),
                command: Command::Write(data),
            })
        })
    }

    /// Returns the command of `header`, with an empty payload if it is a write.
    fn validate(&self, header: &RequestHeader) -> Command {
        let has_flag = |flag: u16| header.flags & flag != 0;
        let zero_flags = CMD_FLAG_NO_HOLE | CMD_FLAG_FAST_ZERO;
        let (command, allowed_flags) = match header.command_type {
            CMD_READ if self.has_structured_replies => (Command::Read, CMD_FLAG_DF),
            CMD_READ => (Command::Read, 0),
            CMD_WRITE => (Command::Write(Bytes::new()), 0),
            CMD_FLUSH => (Command::Flush, 0),
            CMD_TRIM => (Command::Discard, 0),
            CMD_WRITE_ZEROES if has_flag(CMD_FLAG_NO_HOLE) => (Command::AllocateZeroes, zero_flags),
            CMD_WRITE_ZEROES => (Command::Discard, zero_flags),
            CMD_BLOCK_STATUS if self.list_contexts().next().is_some() => {
                (Command::BlockStatus, CMD_FLAG_REQ_ONE)
            }
            _ => return Command::Invalid(Errno::Invalid, "the command was not negotiated"),
        };
        let is_write = matches!(header.command_type, CMD_WRITE | CMD_WRITE_ZEROES);
        let end = header.offset.saturating_add(header.length.into());
        let (errno, message) = if has_flag(!(allowed_flags | CMD_FLAG_FUA)) {
            (Errno::Invalid, "a flag is not valid for this command")
        } else if command == Command::Flush {
            return command;
        } else if self.export.is_read_only && (is_write || header.command_type == CMD_TRIM) {
            (Errno::Permission, "the export is read-only")
        } else if header.length == 0 {
            (Errno::Invalid, "the length is 0")
        } else if header.length > MAX_PAYLOAD_BYTES
            && matches!(command, Command::Read | Command::Write(_))
        {
            (Errno::Invalid, "the length exceeds 32 MiB")
        } else if end > self.export.size_bytes {
            let errno = if is_write { Errno::NoSpace } else { Errno::Invalid };
            (errno, "the range extends past the end of the export")
        } else if command == Command::AllocateZeroes && has_flag(CMD_FLAG_FAST_ZERO) {
            (Errno::NotSupported, "allocating zeroes is no faster than writing them")
        } else {
            return command;
        };
        Command::Invalid(errno, message)
    }
}
