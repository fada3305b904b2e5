//! A client's byte stream gets the same answers in any split, and yields only valid requests.
#![no_main]

use qvol_nbd::*;

const EXPORT: Export =
    Export { size_bytes: 1 << 33, is_read_only: false, allows_multi_connection: true };

struct Server {
    handshake: Handshake,
    session: Option<Session>,
    input: Input,
    output: Output,
}

impl Server {
    /// Returns whether the connection stays open.
    fn process_input(&mut self) -> Result<bool, ProtocolError> {
        let Self { handshake, session, input, output } = self;
        while session.is_none() {
            match handshake.decode_option(input, output)? {
                HandshakeEvent::NeedInput => return Ok(true),
                HandshakeEvent::Answered => {}
                HandshakeEvent::StartTls | HandshakeEvent::Abort => return Ok(false),
                HandshakeEvent::List => handshake.answer_list(["disk"], output),
                HandshakeEvent::Open(name) => {
                    let export =
                        if name.len() < 8 { Ok(EXPORT) } else { Err(Refusal::Unknown(name)) };
                    *session = handshake.answer_open(export, output)?;
                }
            }
        }
        let session = session.as_mut().unwrap();
        loop {
            match session.decode_request(input, |_| true)? {
                Decoded::Request(request) => answer_request(session, request, output),
                Decoded::Disconnect => return Ok(false),
                Decoded::NeedInput | Decoded::Blocked => return Ok(true),
            }
            session.has_queued_disconnect(input);
        }
    }
}

fn answer_request(session: &Session, request: Request, output: &mut Output) {
    let Request { header, command, data_bytes } = request;
    let length = u64::from(header.length);
    assert!(data_bytes <= MAX_PAYLOAD_BYTES as usize);
    if !matches!(command, Command::Flush | Command::Invalid(..)) {
        assert!(length > 0 && header.offset + length <= EXPORT.size_bytes);
    }
    match command {
        Command::Invalid(errno, text) => session.put_error(&header, errno, text, output),
        Command::Read if length > 1 << 16 => session.put_error(&header, Errno::Io, "", output),
        Command::Read => session.put_data(&header, [ReadSegment::Hole(length)], output),
        Command::BlockStatus => {
            session.put_extents(&header, [Extent { length, is_hole: true }], output)
        }
        Command::Write(data) => assert_eq!(data.len() as u64, length),
        _ => session.put_success(&header, output),
    }
}

fn serve_stream(stream: &[u8], tls_policy: TlsPolicy, chunk_bytes: usize) -> Vec<u8> {
    let mut output = Output::default();
    let handshake = Handshake::new(tls_policy, &mut output);
    let mut server = Server { handshake, session: None, input: Input::default(), output };
    let mut unsent = stream;
    while !unsent.is_empty() {
        let buffer = server.input.get_receive_buffer();
        let length = chunk_bytes.min(unsent.len()).min(buffer.capacity() - buffer.len());
        buffer.extend_from_slice(unsent.split_off(..length).unwrap());
        if server.process_input() != Ok(true) {
            break;
        }
    }
    let mut replies = Vec::new();
    while !server.output.is_empty() {
        server.output.write_to(&mut replies).unwrap();
    }
    replies
}

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [policy, chunk_bytes, stream @ ..] = data else { return };
    let policies = [TlsPolicy::Unavailable, TlsPolicy::Optional, TlsPolicy::Required];
    let serve = |chunk_bytes| serve_stream(stream, policies[usize::from(*policy) % 3], chunk_bytes);
    assert!(serve(usize::from(*chunk_bytes) + 1) == serve(usize::MAX));
});
