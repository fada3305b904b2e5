//! Option haggling, against the rules of the NBD specification.

mod common;

use bytes::{Buf, BufMut};
use common::{build_config, drain_output, feed_input};
use proptest::{collection::vec, prelude::*};
use qvol_nbd::{
    Export, Handshake, HandshakeEvent, Input, Output, ProtocolError, Refusal, TlsPolicy, wire::*,
};

const EXPORT: Export =
    Export { size_bytes: 1 << 30, is_read_only: false, allows_multi_connection: true };

struct Server {
    handshake: Handshake,
    input: Input,
    output: Output,
    is_serving: bool,
}

impl Server {
    fn start(tls_policy: TlsPolicy, client_flags: u32) -> Self {
        let (mut input, mut output) = (Input::default(), Output::default());
        let handshake = Handshake::new(tls_policy, &mut output);
        assert_eq!(drain_output(&mut output, 7), b"NBDMAGICIHAVEOPT\0\x03");
        feed_input(&mut input, &client_flags.to_be_bytes());
        Self { handshake, input, output, is_serving: false }
    }

    /// Serves one export, `disk`, and returns the output.
    fn exchange(&mut self, bytes: &[u8]) -> Result<Vec<u8>, ProtocolError> {
        feed_input(&mut self.input, bytes);
        while !self.is_serving {
            match self.handshake.decode_option(&mut self.input, &mut self.output)? {
                HandshakeEvent::NeedInput => break,
                HandshakeEvent::List => self.handshake.answer_list(["disk"], &mut self.output),
                HandshakeEvent::Open(name) => {
                    let result = (name == "disk").then_some(EXPORT).ok_or(Refusal::Unknown(name));
                    self.is_serving =
                        self.handshake.answer_open(result, &mut self.output)?.is_some();
                }
                HandshakeEvent::Answered | HandshakeEvent::StartTls | HandshakeEvent::Abort => {}
            }
        }
        Ok(drain_output(&mut self.output, 100))
    }

    /// Returns the types of the replies to one option.
    fn send_option(&mut self, option: u32, data: &[u8]) -> Vec<u32> {
        let bytes = self.exchange(&encode_option(option, data)).unwrap();
        let (mut bytes, mut replies) = (&bytes[..], Vec::new());
        while !bytes.is_empty() {
            assert_eq!((bytes.get_u64(), bytes.get_u32()), (OPTION_REPLY_MAGIC, option));
            replies.push(bytes.get_u32());
            let length = bytes.get_u32();
            bytes.advance(length as usize);
        }
        replies
    }
}

fn encode_string(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u32).to_be_bytes(), bytes].concat()
}

fn encode_option(option: u32, data: &[u8]) -> Vec<u8> {
    [&b"IHAVEOPT"[..], &option.to_be_bytes(), &encode_string(data)].concat()
}

fn encode_go(name: &[u8]) -> Vec<u8> {
    [encode_string(name), vec![0, 0]].concat()
}

fn encode_queries(queries: &[&str]) -> Vec<u8> {
    let mut bytes = encode_string(b"disk");
    bytes.put_u32(queries.len() as u32);
    queries.iter().for_each(|query| bytes.extend(encode_string(query.as_bytes())));
    bytes
}

#[test]
fn refused_options_leave_the_handshake_usable() {
    let mut server = Server::start(TlsPolicy::Unavailable, 3);
    for (option, data, expected_reply) in [
        (99, vec![1, 2, 3], REP_ERR_UNSUP),
        (OPT_STARTTLS, vec![], REP_ERR_POLICY),
        (OPT_LIST, vec![0], REP_ERR_INVALID),
        (OPT_STRUCTURED_REPLY, vec![0], REP_ERR_INVALID),
        (OPT_GO, vec![0; 1 << 20], REP_ERR_TOO_BIG),
        (OPT_GO, vec![0xff; 6], REP_ERR_INVALID),
        (OPT_GO, encode_go(b"\xff"), REP_ERR_INVALID),
        (OPT_GO, [encode_go(b"disk"), vec![0]].concat(), REP_ERR_INVALID),
        (OPT_GO, encode_go(b"other"), REP_ERR_UNKNOWN),
        (OPT_SET_META_CONTEXT, encode_queries(&["base:allocation"]), REP_ERR_INVALID),
    ] {
        assert_eq!(server.send_option(option, &data), [expected_reply], "option {option}");
    }
    assert_eq!(server.send_option(OPT_LIST, &[]), [REP_SERVER, REP_ACK]);
    assert_eq!(server.send_option(OPT_INFO, &encode_go(b"disk")), [REP_INFO, REP_INFO, REP_ACK]);
    assert!(!server.is_serving);
    assert_eq!(server.send_option(OPT_GO, &encode_go(b"disk")), [REP_INFO, REP_INFO, REP_ACK]);
    assert!(server.is_serving);
}

#[test]
fn export_name_is_padded_unless_the_client_declines() {
    for (client_flags, expected_length) in [(1, 134), (3, 10)] {
        let mut server = Server::start(TlsPolicy::Unavailable, client_flags);
        let reply = server.exchange(&encode_option(OPT_EXPORT_NAME, b"disk")).unwrap();
        assert_eq!((reply.len(), (&reply[..]).get_u64()), (expected_length, EXPORT.size_bytes));
    }
}

#[test]
fn violations_without_an_error_reply_end_the_connection() {
    let start_tls = encode_option(OPT_STARTTLS, &[]);
    for (client_flags, bytes, expected_error) in [
        (0, vec![], ProtocolError::ClientFlags(0)),
        (7, vec![], ProtocolError::ClientFlags(7)),
        (3, vec![0; 16], ProtocolError::OptionMagic(0)),
        (3, encode_option(OPT_EXPORT_NAME, b"other"), ProtocolError::ExportNameRefused),
        (3, [start_tls, vec![0]].concat(), ProtocolError::PlaintextAfterStartTls),
    ] {
        let mut server = Server::start(TlsPolicy::Optional, client_flags);
        assert_eq!(server.exchange(&bytes), Err(expected_error));
    }
}

#[test]
fn required_tls_hides_everything_until_it_starts() {
    let mut server = Server::start(TlsPolicy::Required, 3);
    for option in [OPT_LIST, OPT_INFO, OPT_GO, OPT_STRUCTURED_REPLY, OPT_LIST_META_CONTEXT, 99] {
        assert_eq!(server.send_option(option, &encode_go(b"disk")), [REP_ERR_TLS_REQD]);
    }
    assert_eq!(server.send_option(OPT_GO, &[0; 1 << 20]), [REP_ERR_TLS_REQD]);
    assert_eq!(server.send_option(OPT_STARTTLS, &[]), [REP_ACK]);
    assert_eq!(server.send_option(OPT_STARTTLS, &[]), [REP_ERR_INVALID]);
    assert_eq!(server.send_option(OPT_LIST, &[]), [REP_SERVER, REP_ACK]);

    let export_name = encode_option(OPT_EXPORT_NAME, b"disk");
    let result = Server::start(TlsPolicy::Required, 3).exchange(&export_name);
    assert_eq!(result, Err(ProtocolError::ExportNameRefused));
}

#[test]
fn tls_discards_what_was_negotiated_before_it() {
    let mut server = Server::start(TlsPolicy::Optional, 3);
    assert_eq!(server.send_option(OPT_STRUCTURED_REPLY, &[]), [REP_ACK]);
    assert_eq!(server.send_option(OPT_STARTTLS, &[]), [REP_ACK]);
    let queries = encode_queries(&["base:allocation"]);
    assert_eq!(server.send_option(OPT_SET_META_CONTEXT, &queries), [REP_ERR_INVALID]);
}

#[test]
fn wildcards_list_contexts_but_select_none() {
    let mut server = Server::start(TlsPolicy::Unavailable, 3);
    server.send_option(OPT_STRUCTURED_REPLY, &[]);
    for (option, queries, is_match) in [
        (OPT_LIST_META_CONTEXT, &[][..], true),
        (OPT_LIST_META_CONTEXT, &["base:"], true),
        (OPT_LIST_META_CONTEXT, &["qemu:"], false),
        (OPT_SET_META_CONTEXT, &[], false),
        (OPT_SET_META_CONTEXT, &["base:"], false),
        (OPT_SET_META_CONTEXT, &["qemu:allocation-depth", "base:allocation"], true),
    ] {
        let expected = if is_match { &[REP_META_CONTEXT, REP_ACK][..] } else { &[REP_ACK] };
        assert_eq!(server.send_option(option, &encode_queries(queries)), expected, "{queries:?}");
    }
}

fn generate_option() -> impl Strategy<Value = Vec<u8>> {
    let data = prop_oneof![
        Just(Vec::new()),
        Just(encode_go(b"disk")),
        Just(encode_queries(&["base:allocation"])),
        vec(prop_oneof![3 => Just(0), 1 => 0..5_u8, 1 => any::<u8>()], 0..24),
        (16_380..16_390_usize).prop_map(|length| vec![0; length]),
    ];
    // NBD_OPT_STARTTLS is left out, because what follows it must be sent separately.
    let option = (0..13_u32).prop_filter("not STARTTLS", |option| *option != OPT_STARTTLS);
    prop_oneof![
        20 => (option, data).prop_map(|(option, data)| encode_option(option, &data)),
        1 => vec(any::<u8>(), 0..40),
    ]
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn replies_do_not_depend_on_how_the_input_is_split(
        options in vec(generate_option(), 1..8),
        piece_bytes in 1..50_usize,
    ) {
        let bytes = options.concat();
        let whole = Server::start(TlsPolicy::Optional, 3).exchange(&bytes);
        let mut server = Server::start(TlsPolicy::Optional, 3);
        let pieces: Result<Vec<_>, _> =
            bytes.chunks(piece_bytes).map(|piece| server.exchange(piece)).collect();
        prop_assert_eq!(pieces.map(|replies| replies.concat()), whole);
    }

    #[test]
    fn nothing_is_served_without_required_tls(options in vec(generate_option(), 1..8)) {
        let mut server = Server::start(TlsPolicy::Required, 3);
        let replies = server.exchange(&options.concat()).unwrap_or_default();
        prop_assert!(!server.is_serving && !replies.windows(4).any(|bytes| bytes == b"disk"));
    }
}
