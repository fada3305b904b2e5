//! The fixed newstyle handshake.

use std::mem;

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};

use crate::{
    Bitmap, Input, MAX_PAYLOAD_BYTES, Output, ProtocolError, Session,
    contexts::{Queries, get_bitmap_context_id},
    wire::*,
};

/// Room for an export name and a few meta context queries, each of the longest legal length.
const MAX_OPTION_BYTES: usize = 4 * MAX_STRING_BYTES;
const PREFERRED_BLOCK_BYTES: u32 = 4096;
/// Precedes the snapshot in an export name.
pub const SNAPSHOT_SEPARATOR: char = '/';

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TlsPolicy {
    Unavailable,
    Optional,
    /// Nothing is revealed or served before NBD_OPT_STARTTLS.
    Required,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Export {
    pub size_bytes: u64,
    pub is_read_only: bool,
    /// Whether one client may write through several connections at once.
    pub allows_multi_connection: bool,
}

/// Why an export is not served, with a message for the user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    Unknown(String),
    Forbidden(String),
}

/// What the caller does before it calls [`Handshake::decode_option`] again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HandshakeEvent {
    /// Receive more bytes.
    NeedInput,
    /// Nothing: an option was answered.
    Answered,
    /// Send all of the output in plaintext, then start TLS.
    StartTls,
    /// Call [`Handshake::answer_list`].
    List,
    /// Look up the export of this name, and call [`Handshake::answer_open_with_bitmaps`].
    Open(String),
    /// Send the output, and close the connection.
    Abort,
}

/// A planned restart passes it to the next or the previous release, so a new field needs a default.
#[derive(Debug, Serialize, Deserialize)]
pub struct Handshake {
    tls_policy: TlsPolicy,
    is_encrypted: bool,
    client_flags: Option<u16>,
    /// The option being answered.
    option: u32,
    has_structured_replies: bool,
    /// The export for which the client selected `base:allocation`.
    allocation_export: Option<String>,
    /// The export for which the client selected dirty bitmaps, and their keys.
    #[serde(default)]
    bitmap_selection: Option<(String, Vec<u64>)>,
    /// Those of the option being answered.
    #[serde(default)]
    queries: Queries,
    requested_export: String,
}

impl Handshake {
    /// Queues the greeting.
    pub fn new(tls_policy: TlsPolicy, output: &mut Output) -> Self {
        output.tail.put_u64(INIT_MAGIC);
        output.tail.put_u64(OPTION_MAGIC);
        output.tail.put_u16(FLAG_FIXED_NEWSTYLE | FLAG_NO_ZEROES);
        Self {
            tls_policy,
            is_encrypted: false,
            client_flags: None,
            option: 0,
            has_structured_replies: false,
            allocation_export: None,
            bitmap_selection: None,
            queries: Queries::default(),
            requested_export: String::new(),
        }
    }

    /// Handles at most one option, so that the caller can bound the output.
    pub fn decode_option(
        &mut self,
        input: &mut Input,
        output: &mut Output,
    ) -> Result<HandshakeEvent, ProtocolError> {
        if !self.decode_client_flags(input)? || !input.finish_skip() {
            return Ok(HandshakeEvent::NeedInput);
        }
        let Some((mut header, rest)) = input.get_unread().split_at_checked(OPTION_HEADER_BYTES)
        else {
            return Ok(HandshakeEvent::NeedInput);
        };
        let magic = header.get_u64();
        if magic != OPTION_MAGIC {
            return Err(ProtocolError::OptionMagic(magic));
        }
        self.option = header.get_u32();
        let length = header.get_u32() as usize;
        let outcome = if length > MAX_OPTION_BYTES {
            self.handle_option(None, output)
        } else if let Some(data) = rest.get(..length) {
            self.handle_option(Some(data), output)
        } else {
            return Ok(HandshakeEvent::NeedInput);
        };
        input.consume(OPTION_HEADER_BYTES);
        input.skip_bytes = length as u64;
        input.finish_skip();
        match outcome {
            // Such bytes would otherwise pass for data that the authenticated client sent.
            Ok(HandshakeEvent::StartTls) if !input.get_unread().is_empty() => {
                Err(ProtocolError::PlaintextAfterStartTls)
            }
            Ok(event) => Ok(event),
            Err((reply, message)) => {
                self.put_error(reply, message, output).map(|()| HandshakeEvent::Answered)
            }
        }
    }

    pub fn requires_tls(&self) -> bool {
        self.tls_policy == TlsPolicy::Required
    }

    pub fn answer_list<'a>(&self, names: impl IntoIterator<Item = &'a str>, output: &mut Output) {
        for name in names {
            let length = (name.len() as u32).to_be_bytes();
            self.put_reply(REP_SERVER, &[&length, name.as_bytes()], output);
        }
        self.put_reply(REP_ACK, &[], output);
    }

    /// Whether the last [`HandshakeEvent::Open`] came from an option that starts no session.
    pub fn is_query(&self) -> bool {
        ![OPT_GO, OPT_EXPORT_NAME].contains(&self.option)
    }

    /// As [`Handshake::answer_open`], for an export that may have dirty bitmaps.
    pub fn answer_open_with_bitmaps(
        &mut self,
        result: Result<Export, Refusal>,
        bitmaps: &[Bitmap],
        output: &mut Output,
    ) -> Result<Option<Session>, ProtocolError> {
        if result.is_ok() && [OPT_LIST_META_CONTEXT, OPT_SET_META_CONTEXT].contains(&self.option) {
            self.answer_queries(bitmaps, output);
            return Ok(None);
        }
        self.answer_open(result, output)
    }

    /// Returns a session if the handshake is over, and `None` if more options follow.
    pub fn answer_open(
        &self,
        result: Result<Export, Refusal>,
        output: &mut Output,
    ) -> Result<Option<Session>, ProtocolError> {
        let export = match result {
            Ok(export) => export,
            Err(Refusal::Unknown(message)) => {
                return self.put_error(REP_ERR_UNKNOWN, &message, output).map(|()| None);
            }
            Err(Refusal::Forbidden(message)) => {
                return self.put_error(REP_ERR_POLICY, &message, output).map(|()| None);
            }
        };
        let size = export.size_bytes.to_be_bytes();
        let flags = self.get_transmission_flags(export).to_be_bytes();
        if self.option == OPT_EXPORT_NAME {
            output.tail.put_slice(&size);
            output.tail.put_slice(&flags);
            if self.client_flags.unwrap_or(0) & FLAG_NO_ZEROES == 0 {
                output.tail.put_bytes(0, 124);
            }
        } else {
            self.put_reply(REP_INFO, &[&INFO_EXPORT.to_be_bytes(), &size, &flags], output);
            let limits = [1, PREFERRED_BLOCK_BYTES, MAX_PAYLOAD_BYTES].map(u32::to_be_bytes);
            let parts = [&INFO_BLOCK_SIZE.to_be_bytes(), limits.as_flattened()];
            self.put_reply(REP_INFO, &parts, output);
            self.put_reply(REP_ACK, &[], output);
        }
        let has_allocation = self.allocation_export.as_ref() == Some(&self.requested_export);
        let mut session = Session::new(export, self.has_structured_replies, has_allocation);
        let selection = self.bitmap_selection.clone().filter(|it| it.0 == self.requested_export);
        session.bitmap_keys = selection.map(|(_, keys)| keys).unwrap_or_default();
        Ok((!self.is_query()).then_some(session))
    }

    fn get_transmission_flags(&self, export: Export) -> u16 {
        let write_flags = FLAG_SEND_TRIM | FLAG_SEND_WRITE_ZEROES | FLAG_SEND_FAST_ZERO;
        FLAG_HAS_FLAGS
            | FLAG_SEND_FLUSH
            | FLAG_SEND_FUA
            | if export.allows_multi_connection { FLAG_CAN_MULTI_CONN } else { 0 }
            | if export.is_read_only { FLAG_READ_ONLY } else { write_flags }
            | if self.has_structured_replies { FLAG_SEND_DF } else { 0 }
    }

    /// Returns whether the client's flags have arrived.
    fn decode_client_flags(&mut self, input: &mut Input) -> Result<bool, ProtocolError> {
        if self.client_flags.is_none()
            && let Ok(flags) = input.get_unread().try_get_u32()
        {
            if flags & !u32::from(FLAG_NO_ZEROES) != u32::from(FLAG_FIXED_NEWSTYLE) {
                return Err(ProtocolError::ClientFlags(flags));
            }
            input.consume(4);
            self.client_flags = Some(flags as u16);
        }
        Ok(self.client_flags.is_some())
    }

    /// `data` is `None` if it exceeds [`MAX_OPTION_BYTES`].
    fn handle_option(&mut self, data: Option<&[u8]>, output: &mut Output) -> OptionResult {
        let needs_tls = self.tls_policy == TlsPolicy::Required && !self.is_encrypted;
        if needs_tls && ![OPT_ABORT, OPT_STARTTLS].contains(&self.option) {
            return Err((
                REP_ERR_TLS_REQD,
                "use TLS with a client certificate of this cluster, or add the client's address \
                 to nbd_allowed_networks",
            ));
        }
        // A selection that fails still replaces the earlier one.
        if self.option == OPT_SET_META_CONTEXT {
            (self.allocation_export, self.bitmap_selection) = (None, None);
        }
        let data = data.ok_or((REP_ERR_TOO_BIG, "the option's data exceeds 16 KiB"))?;
        match self.option {
            OPT_ABORT => {
                self.put_reply(REP_ACK, &[], output);
                Ok(HandshakeEvent::Abort)
            }
            OPT_STARTTLS if data.is_empty() => self.start_tls(output),
            OPT_LIST if data.is_empty() => Ok(HandshakeEvent::List),
            OPT_STRUCTURED_REPLY if data.is_empty() => {
                self.has_structured_replies = true;
                self.put_reply(REP_ACK, &[], output);
                Ok(HandshakeEvent::Answered)
            }
            OPT_STARTTLS | OPT_LIST | OPT_STRUCTURED_REPLY => Err(MALFORMED),
            OPT_EXPORT_NAME => self.request_export(parse_name(data)),
            OPT_INFO | OPT_GO => self.request_export(parse_info_option(data)),
            OPT_LIST_META_CONTEXT | OPT_SET_META_CONTEXT => self.handle_meta_context(data, output),
            _ => Err((REP_ERR_UNSUP, "the option is not supported")),
        }
    }

    fn start_tls(&mut self, output: &mut Output) -> OptionResult {
        if self.is_encrypted {
            return Err((REP_ERR_INVALID, "TLS is already in use"));
        }
        if self.tls_policy == TlsPolicy::Unavailable {
            return Err((REP_ERR_POLICY, "this listener does not offer TLS"));
        }
        // What was negotiated in plaintext may have been forged.
        self.has_structured_replies = false;
        (self.allocation_export, self.bitmap_selection) = (None, None);
        self.is_encrypted = true;
        self.put_reply(REP_ACK, &[], output);
        Ok(HandshakeEvent::StartTls)
    }

    fn request_export(&mut self, name: Option<&str>) -> OptionResult {
        self.requested_export = name.ok_or(MALFORMED)?.to_owned();
        Ok(HandshakeEvent::Open(self.requested_export.clone()))
    }

    /// Only a snapshot has dirty bitmaps, so no other export is looked up.
    fn handle_meta_context(&mut self, data: &[u8], output: &mut Output) -> OptionResult {
        let is_selection = self.option == OPT_SET_META_CONTEXT;
        if is_selection && !self.has_structured_replies {
            return Err((REP_ERR_INVALID, "negotiate structured replies first"));
        }
        let (name, texts) = parse_meta_context_option(data).ok_or(MALFORMED)?;
        self.queries = Queries { is_selection, texts: texts.into_iter().map(Vec::from).collect() };
        let event = self.request_export(Some(name))?;
        if name.contains(SNAPSHOT_SEPARATOR) && self.queries.may_match_bitmap() {
            return Ok(event);
        }
        self.answer_queries(&[], output);
        Ok(HandshakeEvent::Answered)
    }

    fn answer_queries(&mut self, bitmaps: &[Bitmap], output: &mut Output) {
        let queries = mem::take(&mut self.queries);
        let put_context = |id: u32, name: &[u8], output: &mut Output| {
            let id = if queries.is_selection { id } else { 0 };
            self.put_reply(REP_META_CONTEXT, &[&id.to_be_bytes(), name], output);
        };
        if queries.matches_allocation() {
            put_context(ALLOCATION_CONTEXT_ID, ALLOCATION_CONTEXT, output);
        }
        let mut keys = Vec::new();
        for bitmap in bitmaps {
            if let Some(name) = queries.match_bitmap(bitmap) {
                put_context(get_bitmap_context_id(keys.len()), name.as_bytes(), output);
                keys.push(bitmap.key);
            }
        }
        self.put_reply(REP_ACK, &[], output);
        if queries.is_selection {
            let export = &self.requested_export;
            self.allocation_export = queries.matches_allocation().then(|| export.clone());
            self.bitmap_selection = Some((export.clone(), keys));
        }
    }

    fn put_error(&self, reply: u32, text: &str, output: &mut Output) -> Result<(), ProtocolError> {
        if self.option == OPT_EXPORT_NAME {
            return Err(ProtocolError::ExportNameRefused);
        }
        let text = &text[..text.floor_char_boundary(MAX_STRING_BYTES)];
        self.put_reply(reply, &[text.as_bytes()], output);
        Ok(())
    }

    fn put_reply(&self, reply: u32, parts: &[&[u8]], output: &mut Output) {
        output.tail.put_u64(OPTION_REPLY_MAGIC);
        output.tail.put_u32(self.option);
        output.tail.put_u32(reply);
        output.tail.put_u32(parts.iter().map(|part| part.len() as u32).sum());
        parts.iter().for_each(|part| output.tail.put_slice(part));
    }
}

/// The error is a reply type and its message.
type OptionResult = Result<HandshakeEvent, (u32, &'static str)>;

const MALFORMED: (u32, &str) = (REP_ERR_INVALID, "the option's data is malformed");

fn parse_name(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|name| name.len() <= MAX_STRING_BYTES)
}

/// Takes a string with a 32-bit length prefix.
fn take_string<'a>(data: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = data.try_get_u32().ok()?;
    data.split_off(..length as usize)
}

/// Returns the export name. The reply is the same whatever information the client requests.
fn parse_info_option(mut data: &[u8]) -> Option<&str> {
    let name = parse_name(take_string(&mut data)?)?;
    let request_count = data.try_get_u16().ok()?;
    (data.len() == 2 * usize::from(request_count)).then_some(name)
}

/// Returns the export name and the queries.
fn parse_meta_context_option(mut data: &[u8]) -> Option<(&str, Vec<&[u8]>)> {
    let name = parse_name(take_string(&mut data)?)?;
    let query_count = data.try_get_u32().ok()?;
    let queries = (0..query_count).map(|_| take_string(&mut data)).collect::<Option<_>>()?;
    data.is_empty().then_some((name, queries))
}
