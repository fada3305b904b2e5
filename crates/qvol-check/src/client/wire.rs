//! The client's side of the fixed newstyle handshake and of transmission with simple replies.

use anyhow::{Result, bail, ensure};

const GREETING_MAGIC: &[u8] = b"NBDMAGICIHAVEOPT";
const OPTION_REPLY_MAGIC: u64 = 0x3_e889_0455_65a9;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const FLAG_FIXED_NEWSTYLE: u8 = 1;
pub(super) const OPTION_INFO: u32 = 6;
pub(super) const OPTION_GO: u32 = 7;
const FLAG_READ_ONLY: u16 = 1 << 1;
const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;
const REPLY_ERROR_BIT: u32 = 1 << 31;
const MAX_HANDSHAKE_BYTES: usize = 64 << 10;

pub(super) const GREETING_BYTES: usize = 18;
pub(super) const REPLY_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub(super) enum Command {
    Read = 0,
    Write = 1,
    Disconnect = 2,
}

fn read_bytes<const N: usize>(input: &[u8], offset: usize) -> [u8; N] {
    *input[offset..].first_chunk().expect("the caller checked the length")
}

/// Checks the server's greeting, and returns the client's flags followed by `option`.
pub(super) fn answer_greeting(greeting: &[u8], option: u32, export_name: &str) -> Result<Vec<u8>> {
    ensure!(
        greeting.starts_with(GREETING_MAGIC) && greeting[17] & FLAG_FIXED_NEWSTYLE != 0,
        "the server does not speak fixed newstyle NBD"
    );
    let name_length = export_name.len() as u32;
    Ok([
        &u32::from(FLAG_FIXED_NEWSTYLE).to_be_bytes()[..],
        b"IHAVEOPT",
        &option.to_be_bytes(),
        &(name_length + 6).to_be_bytes(),
        &name_length.to_be_bytes(),
        export_name.as_bytes(),
        &0u16.to_be_bytes(),
    ]
    .concat())
}

pub struct ExportInfo {
    pub size: u64,
    pub is_read_only: bool,
}

/// Returns `Some` once `input` holds every reply to the option.
pub(super) fn parse_option_replies(mut input: &[u8]) -> Result<Option<ExportInfo>> {
    ensure!(input.len() <= MAX_HANDSHAKE_BYTES, "the server's handshake exceeds 64 KiB");
    let mut info = None;
    while let Some((header, rest)) = input.split_at_checked(20) {
        let magic = u64::from_be_bytes(read_bytes(header, 0));
        ensure!(magic == OPTION_REPLY_MAGIC, "an option reply has the magic {magic:#x}");
        let kind = u32::from_be_bytes(read_bytes(header, 12));
        let length = u32::from_be_bytes(read_bytes(header, 16));
        let Some((payload, rest)) = rest.split_at_checked(length as usize) else { break };
        match kind {
            REPLY_ACK if info.is_some() => return Ok(info),
            REPLY_ACK => bail!("the server did not send the export's size"),
            REPLY_INFO if payload.len() == 12 && payload[..2] == [0, 0] => {
                info = Some(ExportInfo {
                    size: u64::from_be_bytes(read_bytes(payload, 2)),
                    is_read_only: u16::from_be_bytes(read_bytes(payload, 10)) & FLAG_READ_ONLY != 0,
                });
            }
            _ if kind & REPLY_ERROR_BIT != 0 => bail!(
                "the server refused the export (NBD option error {}): {}",
                kind - REPLY_ERROR_BIT,
                String::from_utf8_lossy(payload).escape_debug()
            ),
            _ => {}
        }
        input = rest;
    }
    Ok(None)
}

pub(super) fn encode_request(command: Command, cookie: u64, offset: u64, length: u32) -> [u8; 28] {
    let mut request = [0; 28];
    request[..4].copy_from_slice(&REQUEST_MAGIC.to_be_bytes());
    request[7] = command as u8;
    request[8..16].copy_from_slice(&cookie.to_be_bytes());
    request[16..24].copy_from_slice(&offset.to_be_bytes());
    request[24..].copy_from_slice(&length.to_be_bytes());
    request
}

/// Returns the reply's error number and cookie.
pub(super) fn parse_reply(header: &[u8]) -> Result<(u32, u64)> {
    let magic = u32::from_be_bytes(read_bytes(header, 0));
    ensure!(magic == SIMPLE_REPLY_MAGIC, "a reply has the magic {magic:#x}");
    Ok((u32::from_be_bytes(read_bytes(header, 4)), u64::from_be_bytes(read_bytes(header, 8))))
}
