//! TLS 1.3 record protection (RFC 8446, section 5) in the caller's buffers.
//!
//! rustls does the handshake and the key schedule, and hands over the traffic keys as it does for
//! kernel TLS. Its own record layer allocates and copies for each record; see
//! `journal/transport.md`.

use std::io::{self, Write};

use ring::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey};
use rustls::{
    ConnectionTrafficSecrets, Error, ExtractedSecrets, client::ClientConnectionData,
    kernel::KernelConnection, server::ServerConnectionData,
};

use crate::error::ConnectionError;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_CIPHERTEXT_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;
/// Half of AES-GCM's limit of 2^24 records. Unit tests use few, so that they update keys often.
const RECORDS_PER_KEY: u64 = if cfg!(test) { 5 } else { 1 << 23 };

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
const WARNING_LEVEL: u8 = 1;
const CLOSE_NOTIFY: u8 = 0;
/// A KeyUpdate message with `update_not_requested`.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: &[u8] = &[24, 0, 0, 1, 1];

/// Returns the size of the record at the start of `input`, if all of it is there.
pub fn find_record(input: &[u8]) -> Result<Option<usize>, ConnectionError> {
    let Some(&[content_type, _, _, high, low]) = input.first_chunk() else { return Ok(None) };
    let length = usize::from(u16::from_be_bytes([high, low]));
    if !(20..=APPLICATION_DATA).contains(&content_type) || length > MAX_CIPHERTEXT_BYTES {
        return Err(ConnectionError::Protocol("the peer sent bytes that are not a TLS record"));
    }
    Ok(Some(HEADER_BYTES + length).filter(|size| *size <= input.len()))
}

pub enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

/// The key of one direction. It is not `Clone`, so no nonce is used twice.
pub struct TrafficKey {
    key: LessSafeKey,
    iv: [u8; aead::NONCE_LEN],
    sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let unsupported = || Error::General("unsupported cipher suite".to_owned());
        // Every node prefers this suite, so links never negotiate another.
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(unsupported());
        };
        let key = UnboundKey::new(&aead::AES_128_GCM, key.as_ref()).map_err(|_| unsupported())?;
        let iv = iv.as_ref().try_into().map_err(|_| unsupported())?;
        Ok(Self { key: LessSafeKey::new(key), iv, sequence })
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        for (byte, sequence_byte) in nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()) {
            *byte ^= sequence_byte;
        }
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    /// Encrypts the record whose blank header is at `start` and whose plaintext ends `output`.
    fn seal(&mut self, content_type: u8, output: &mut Vec<u8>, start: usize) -> Result<(), Error> {
        output.push(content_type);
        let (header, body) = output[start..].split_at_mut(HEADER_BYTES);
        let [high, low] = ((body.len() + TAG_BYTES) as u16).to_be_bytes();
        header.copy_from_slice(&[APPLICATION_DATA, 3, 3, high, low]);
        let nonce = self.take_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        output.extend_from_slice(tag.map_err(|_| Error::EncryptError)?.as_ref());
        Ok(())
    }

    /// Decrypts `record` in place, and returns its content type and its plaintext without padding.
    fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<(u8, &'a [u8]), Error> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let nonce = self.take_nonce();
        let padded = self.key.open_in_place(nonce, Aad::from(header), body);
        let padded: &[u8] = padded.map_err(|_| Error::DecryptError)?;
        if padded.len() > MAX_PLAINTEXT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        let type_index = padded.iter().rposition(|byte| *byte != 0).ok_or(Error::DecryptError)?;
        Ok((padded[type_index], &padded[..type_index]))
    }

    /// Appends to `output` the records that hold what `write_plaintext` writes.
    pub fn write_data(
        &mut self,
        output: &mut Vec<u8>,
        write_plaintext: impl FnOnce(&mut RecordWriter<'_>) -> Result<(), ConnectionError>,
    ) -> Result<(), ConnectionError> {
        let mut writer = RecordWriter { key: self, start: output.len(), output };
        write_plaintext(&mut writer)?;
        Ok(writer.seal_record()?)
    }

    pub fn write_close_notify(&mut self, output: &mut Vec<u8>) -> Result<(), Error> {
        self.write_record(ALERT, &[WARNING_LEVEL, CLOSE_NOTIFY], output)
    }

    fn write_record(
        &mut self,
        content_type: u8,
        plaintext: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let start = output.len();
        output.extend_from_slice(&[0; HEADER_BYTES]);
        output.extend_from_slice(plaintext);
        self.seal(content_type, output, start)
    }
}

pub enum Record<'a> {
    Data(&'a [u8]),
    KeyUpdate,
    CloseNotify,
}

pub struct RecordLayer {
    schedule: KeySchedule,
    /// `None` while an I/O thread has it.
    pub send_key: Option<Box<TrafficKey>>,
    receive_key: TrafficKey,
    /// The peer has asked for a key update before the next data.
    is_update_requested: bool,
}

impl RecordLayer {
    pub fn new(secrets: ExtractedSecrets, schedule: KeySchedule) -> Result<Self, Error> {
        let (send_key, receive_key) = (TrafficKey::new(secrets.tx)?, TrafficKey::new(secrets.rx)?);
        Ok(Self {
            schedule,
            send_key: Some(Box::new(send_key)),
            receive_key,
            is_update_requested: false,
        })
    }

    /// Decrypts in place one whole `record`, as delimited by [`find_record`].
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Result<Record<'a>, ConnectionError> {
        match self.receive_key.open(record)? {
            (APPLICATION_DATA, plaintext) => Ok(Record::Data(plaintext)),
            (HANDSHAKE, message @ (KEY_UPDATE | KEY_UPDATE_REQUEST)) => {
                self.is_update_requested |= message == KEY_UPDATE_REQUEST;
                self.receive_key = TrafficKey::new(match &mut self.schedule {
                    KeySchedule::Client(schedule) => schedule.update_rx_secret()?,
                    KeySchedule::Server(schedule) => schedule.update_rx_secret()?,
                })?;
                Ok(Record::KeyUpdate)
            }
            (ALERT, &[_, CLOSE_NOTIFY]) => Ok(Record::CloseNotify),
            (ALERT, &[_, description]) => Err(Error::AlertReceived(description.into()).into()),
            _ => Err(ConnectionError::Protocol("the peer sent an unexpected TLS record")),
        }
    }

    /// Returns the key for the next data. If that is a new one, appends a KeyUpdate to `output`.
    pub fn prepare_send_key(&mut self, output: &mut Vec<u8>) -> Result<&mut TrafficKey, Error> {
        let key = self.send_key.as_deref_mut().ok_or(Error::EncryptError)?;
        if std::mem::take(&mut self.is_update_requested) || key.sequence >= RECORDS_PER_KEY {
            key.write_record(HANDSHAKE, KEY_UPDATE, output)?;
            *key = TrafficKey::new(match &mut self.schedule {
                KeySchedule::Client(schedule) => schedule.update_tx_secret()?,
                KeySchedule::Server(schedule) => schedule.update_tx_secret()?,
            })?;
        }
        Ok(key)
    }
}

/// Copies plaintext to its final position in the output, and seals each record as it fills.
pub struct RecordWriter<'a> {
    key: &'a mut TrafficKey,
    output: &'a mut Vec<u8>,
    /// Where the unsealed record starts. There is none if this is the length of `output`.
    start: usize,
}

impl RecordWriter<'_> {
    fn seal_record(&mut self) -> Result<(), Error> {
        if self.output.len() > self.start {
            self.key.seal(APPLICATION_DATA, self.output, self.start)?;
            self.start = self.output.len();
        }
        Ok(())
    }
}

impl Write for RecordWriter<'_> {
    fn write(&mut self, plaintext: &[u8]) -> io::Result<usize> {
        if self.output.len() == self.start {
            self.output.extend_from_slice(&[0; HEADER_BYTES]);
        }
        let free_bytes = self.start + HEADER_BYTES + MAX_PLAINTEXT_BYTES - self.output.len();
        let length = plaintext.len().min(free_bytes);
        self.output.extend_from_slice(&plaintext[..length]);
        if length == free_bytes {
            self.seal_record().map_err(io::Error::other)?;
        }
        Ok(length)
    }

    #[inline]
    fn write_all(&mut self, mut plaintext: &[u8]) -> io::Result<()> {
        // Postcard writes most fields a byte at a time, so the common case must inline.
        let used_bytes = self.output.len() - self.start;
        if used_bytes > 0 && used_bytes + plaintext.len() < HEADER_BYTES + MAX_PLAINTEXT_BYTES {
            self.output.extend_from_slice(plaintext);
            return Ok(());
        }
        while !plaintext.is_empty() {
            plaintext = &plaintext[self.write(plaintext)?..];
        }
        Ok(())
    }

    /// Does nothing: postcard flushes after each message, and messages should share a record.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key() -> TrafficKey {
        let key = LessSafeKey::new(UnboundKey::new(&aead::AES_128_GCM, &[1; 16]).unwrap());
        TrafficKey { key, iv: [2; aead::NONCE_LEN], sequence: 0 }
    }

    /// Returns a record whose plaintext, content type and padding are `inner`.
    fn build_record(inner: &[u8]) -> Vec<u8> {
        let (last, rest) = inner.split_last().unwrap();
        let mut record = Vec::new();
        build_key().write_record(*last, rest, &mut record).unwrap();
        record
    }

    #[test]
    fn padding_is_removed_and_a_record_of_only_padding_is_refused() {
        let mut record = build_record(&[7, 0, APPLICATION_DATA, 0, 0]);
        assert_eq!(build_key().open(&mut record), Ok((APPLICATION_DATA, &[7, 0][..])));
        assert!(build_key().open(&mut build_record(&[0; 9])).is_err());
    }

    #[test]
    fn oversized_plaintext_is_refused() {
        let inner = vec![APPLICATION_DATA; MAX_PLAINTEXT_BYTES + 2];
        assert!(build_key().open(&mut build_record(&inner[1..])).is_ok());
        assert_eq!(
            build_key().open(&mut build_record(&inner)),
            Err(Error::PeerSentOversizedRecord)
        );
    }

    #[test]
    fn replayed_or_changed_record_is_refused() {
        let (record, mut key) = (build_record(&[7, APPLICATION_DATA]), build_key());
        assert!(key.open(&mut record.clone()).is_ok());
        assert_eq!(key.open(&mut record.clone()), Err(Error::DecryptError));
        for index in 0..record.len() {
            let mut changed = record.clone();
            changed[index] ^= 1;
            assert_eq!(build_key().open(&mut changed), Err(Error::DecryptError));
        }
    }
}
