//! Encodes and decodes each broadcast once, although it arrives from and leaves for about 16 neighbors.
//! See `journal/name-checks-in-a-restart.md`.
//!
//! The bytes are those of the row in [`super::compact`].

use std::{
    collections::HashMap,
    io::Write,
    sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError, Weak},
};

use postcard::{Error, take_from_bytes};
use qvol_core::{Broadcast, BroadcastBatch, DecodeBudget, Message, NodeId, Part, Weight};

use super::{Envelope, write_header};
use crate::error::ConnectionError;

/// The cache is cleared at this size. A restart of 9,000 volumes takes about a quarter of it.
const MAX_CACHED_BYTES: usize = 4 << 20;
/// What an entry takes besides its encoding.
const ENTRY_BYTES: usize = 256;

/// Shared by the I/O threads. An entry is used only for the same bytes or the same allocation, so a
/// collision of keys costs time and nothing else.
static CACHE: LazyLock<Mutex<Cache>> = LazyLock::new(Mutex::default);

/// A broadcast and its encoding.
type Entry = (Weak<Broadcast>, Box<[u8]>);

#[derive(Default)]
struct Cache {
    /// By origin and token, with which the encoding starts.
    entries: HashMap<(NodeId, u64), Entry>,
    size_bytes: usize,
}

impl Cache {
    fn lock() -> MutexGuard<'static, Self> {
        CACHE.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn insert(&mut self, broadcast: &Arc<Broadcast>, encoding: &[u8]) {
        self.size_bytes += ENTRY_BYTES + encoding.len();
        if self.size_bytes > MAX_CACHED_BYTES {
            *self = Self::default();
            return;
        }
        let key = (broadcast.origin, broadcast.token);
        let entry = (Arc::downgrade(broadcast), encoding.into());
        if let Some((_, replaced)) = self.entries.insert(key, entry) {
            self.size_bytes -= ENTRY_BYTES + replaced.len();
        }
    }

    fn append_encoding(
        &mut self,
        broadcast: &Arc<Broadcast>,
        body: &mut Vec<u8>,
    ) -> Result<(), Error> {
        let entry = self.entries.get(&(broadcast.origin, broadcast.token));
        match entry.filter(|(cached, _)| cached.as_ptr() == Arc::as_ptr(broadcast)) {
            Some((_, encoding)) => body.extend_from_slice(encoding),
            None => {
                let start = body.len();
                postcard::to_io(broadcast, &mut *body)?;
                self.insert(broadcast, &body[start..]);
            }
        }
        Ok(())
    }

    /// Returns the broadcast at the start of `input`, and the bytes after it.
    fn take_broadcast<'a>(
        &mut self,
        input: &'a [u8],
        budget: &DecodeBudget,
    ) -> Result<(Arc<Broadcast>, &'a [u8]), Error> {
        let (key, _) = take_from_bytes::<(NodeId, u64)>(input)?;
        if let Some((cached, encoding)) = self.entries.get(&key)
            && let Some(rest) = input.strip_prefix(&**encoding)
            && let Some(broadcast) = cached.upgrade()
        {
            return Ok((broadcast, rest));
        }
        let mut deserializer = postcard::Deserializer::from_bytes(input);
        let broadcast = budget.deserialize(&mut deserializer)?;
        let rest = deserializer.finalize()?;
        self.insert(&broadcast, &input[..input.len() - rest.len()]);
        Ok((broadcast, rest))
    }
}

pub(super) fn write_batch(
    kind: u16,
    (from, to): (Part, Part),
    batch: &BroadcastBatch,
    output: &mut impl Write,
) -> Result<(), ConnectionError> {
    let mut body = postcard::to_stdvec(&(from, to, batch.len()))?;
    let mut cache = Cache::lock();
    for (broadcast, hop_count) in batch.iter() {
        cache.append_encoding(broadcast, &mut body)?;
        body.push(*hop_count);
    }
    drop(cache);
    write_header(kind, body.len(), output)?;
    Ok(output.write_all(&body)?)
}

/// After an error, the general decoder decides what `body` is.
pub(super) fn decode_batch(body: &[u8], budget: &DecodeBudget) -> Result<Envelope, Error> {
    let ((from, to, count), mut rest) = take_from_bytes::<(Part, Part, usize)>(body)?;
    // The list is built here, and then copied into its `Arc`.
    budget.charge_bytes(count.saturating_mul(2 * size_of::<(Arc<Broadcast>, u8)>()))?;
    let (mut cache, mut batch) = (Cache::lock(), Vec::new());
    for _ in 0..count {
        let broadcast;
        (broadcast, rest) = cache.take_broadcast(rest, budget)?;
        batch.push((broadcast, *rest.split_off_first().ok_or(Error::DeserializeUnexpectedEnd)?));
    }
    Ok(Envelope { from, to, message: Message::Broadcasts(batch.into()), weight: Weight::default() })
}

#[cfg(test)]
mod tests {
    use qvol_core::SearchTarget;

    use super::*;

    fn build_batch(name_hash: u32) -> BroadcastBatch {
        let build_broadcast = |token| Broadcast {
            origin: NodeId(0x0123_4567_89ab_cdef),
            token,
            host: None,
            targets: vec![SearchTarget::Name(name_hash)],
            checks: None,
            is_urgent: true,
        };
        (0..3).map(|token| (Arc::new(build_broadcast(token)), token as u8)).collect()
    }

    fn decode_body(body: &[u8]) -> BroadcastBatch {
        let Message::Broadcasts(batch) =
            decode_batch(body, &DecodeBudget::default()).unwrap().message
        else {
            unreachable!()
        };
        batch
    }

    /// Other tests may clear the shared cache.
    #[test]
    fn duplicate_is_not_decoded_again() {
        let (mut cache, encoding) =
            (Cache::default(), postcard::to_stdvec(&build_batch(1)[0].0).unwrap());
        let [first, second] =
            [(); 2].map(|()| cache.take_broadcast(&encoding, &DecodeBudget::default()).unwrap().0);
        assert!(Arc::ptr_eq(&first, &second));
    }

    #[test]
    fn broadcasts_of_one_key_keep_their_own_bytes() {
        let parts = (Part::Gateway, Part::Gateway);
        let batches = [build_batch(1), build_batch(2)];
        for batch in batches.iter().cycle().take(4) {
            let expected_body = postcard::to_stdvec(&(parts, batch)).unwrap();
            let decoded = decode_body(&expected_body);
            assert_eq!(decoded, *batch);
            for batch in [&decoded, batch] {
                let mut frame = Vec::new();
                write_batch(0, parts, batch, &mut frame).unwrap();
                assert!(frame.ends_with(&expected_body));
            }
        }
    }
}
