//! The frames of the I/O path and the broadcasts, which are too frequent for field names. Each has a kind of its own, and
//! its body is postcard: the fields in the order of the table below.
//!
//! A row grows only at its end. A reader ignores bytes after the fields that it knows, and reads the
//! fields that the writer did not know as zero, false, `None` or empty. An enum also grows at its end,
//! and a reader skips a frame with a variant that it does not know. Any other change, also inside a
//! field's type, needs a new kind.

use std::io::Write;

use postcard::{Error, de_flavors::Flavor, ser_flavors::Size};
use qvol_core::{
    ControllerMessage, DecodeBudget, FrontendMessage,
    Message::{Broadcasts, FromReplica, ToController, ToFrontend, ToReplica},
    ReplicaReply, ReplicaRequest, Weight,
};
use serde::{Serialize, de::DeserializeOwned};

use super::{Envelope, Frame, broadcasts, write_header};
use crate::error::ConnectionError;

/// Bounds the fields that a body may lack, so that a short frame cannot claim a long list.
const MAX_MISSING_BYTES: usize = 64;

/// Each row has a kind, the order of its fields, and the message that is made of them.
macro_rules! define_message_kinds {
    ($($kind:literal ($($field:ident),+): [$($message:tt)+])+) => {
        fn write_message(
            Envelope { from, to, message, .. }: &Envelope,
            output: &mut impl Write,
        ) -> Option<Result<(), ConnectionError>> {
            match message {
                $($($message)+ => Some(write_fields($kind, &(from, to, $($field),+), output)),)+
                _ => None,
            }
        }

        fn decode_message(
            kind: u16,
            body: &[u8],
            budget: &DecodeBudget,
        ) -> Result<Option<Envelope>, Error> {
            Ok(match kind {
                $($kind => {
                    let (from, to, $($field),+) = decode_fields(body, budget)?;
                    Some(Envelope { from, to, message: $($message)+, weight: Weight::default() })
                })+
                _ => None,
            })
        }
    };
}

const PING_KIND: u16 = 1;
const PONG_KIND: u16 = 2;
/// [`broadcasts`] has faster code for this row.
const BROADCASTS_KIND: u16 = 48;

define_message_kinds! {
    16 (address, entry, commit_index, snapshot_sequence, is_space_short):
        [ToReplica(address, ReplicaRequest::Append { entry, commit_index, is_space_short, snapshot_sequence })]
    17 (address, version, indexes, stamp, credit):
        [FromReplica(address, ReplicaReply::Ack { version, indexes, stamp, credit })]
    18 (address, lease): [ToReplica(address, ReplicaRequest::Lease(lease))]
    19 (address, report): [FromReplica(address, ReplicaReply::Report(report))]
    20 (address, round): [ToReplica(address, ReplicaRequest::Confirm { round })]
    21 (address, round): [FromReplica(address, ReplicaReply::Confirmed { round })]
    22 (address, token, commit_index, query, snapshot_sequence):
        [ToReplica(address, ReplicaRequest::Query { token, commit_index, query, snapshot_sequence })]
    23 (address, token, is_complete, result, snapshot_sequence):
        [FromReplica(address, ReplicaReply::QueryResult { token, is_complete, result, snapshot_sequence })]
    24 (address, token, versions, reference):
        [FromReplica(address, ReplicaReply::Versions { token, versions, reference })]
    32 (address, number, kind, offset, length, is_retry, flow, share, snapshot):
        [ToController(
            address,
            FrontendMessage::Read { number, kind, offset, length, is_retry, flow, share, snapshot }
        )]
    33 (address, number, watermark, write, share):
        [ToController(address, FrontendMessage::Write { number, watermark, write, share })]
    34 (address, number, result):
        [ToFrontend(address, ControllerMessage::Reply { number, result })]
    48 (batch): [Broadcasts(batch)]
}

/// Returns `None` if `frame` has no compact form.
pub(super) fn write_frame(
    frame: &Frame,
    output: &mut impl Write,
) -> Option<Result<(), ConnectionError>> {
    match frame {
        Frame::Message(Envelope { from, to, message: Broadcasts(batch), .. }) => {
            Some(broadcasts::write_batch(BROADCASTS_KIND, (*from, *to), batch, output))
        }
        Frame::Message(envelope) => write_message(envelope, output),
        Frame::Ping => Some(write_fields(PING_KIND, &(), output)),
        Frame::Pong { ping_count } => Some(write_fields(PONG_KIND, ping_count, output)),
        Frame::EchoRequest(_)
        | Frame::EchoReply { .. }
        | Frame::PrecheckRequest(_)
        | Frame::PrecheckReply(_) => None,
    }
}

/// Returns `None` if `kind` or a variant in `body` is unknown.
pub(super) fn decode_frame(
    kind: u16,
    body: &[u8],
    budget: &DecodeBudget,
) -> Result<Option<Frame>, ConnectionError> {
    Ok(match kind {
        PING_KIND => Some(Frame::Ping),
        PONG_KIND => Some(Frame::Pong { ping_count: decode_fields(body, budget)? }),
        BROADCASTS_KIND if let Ok(envelope) = broadcasts::decode_batch(body, budget) => {
            Some(Frame::Message(envelope))
        }
        _ => match decode_message(kind, body, budget) {
            // Postcard reports a variant of a later release in this way.
            Err(Error::SerdeDeCustom) => None,
            result => result?.map(Frame::Message),
        },
    })
}

fn write_fields(
    kind: u16,
    fields: &impl Serialize,
    output: &mut impl Write,
) -> Result<(), ConnectionError> {
    write_header(kind, postcard::serialize_with_flavor(fields, Size::default())?, output)?;
    postcard::to_io(fields, output)?;
    Ok(())
}

pub(super) fn decode_fields<T: DeserializeOwned>(
    body: &[u8],
    budget: &DecodeBudget,
) -> Result<T, Error> {
    let input = ZeroExtendedInput { rest: body, missing_bytes: 0 };
    budget.deserialize(&mut postcard::Deserializer::from_flavor(input))
}

struct ZeroExtendedInput<'a> {
    rest: &'a [u8],
    missing_bytes: usize,
}

impl<'a> Flavor<'a> for ZeroExtendedInput<'a> {
    type Remainder = ();
    type Source = &'a [u8];

    #[inline]
    fn pop(&mut self) -> Result<u8, Error> {
        if let Some(byte) = self.rest.split_off_first() {
            return Ok(*byte);
        }
        self.missing_bytes += 1;
        (self.missing_bytes <= MAX_MISSING_BYTES)
            .then_some(0)
            .ok_or(Error::DeserializeUnexpectedEnd)
    }

    /// Bounds the memory that a list reserves.
    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.rest.len())
    }

    /// Bytes and strings are never extended, so no zero stands in for a guest's data.
    #[inline]
    fn try_take_n(&mut self, length: usize) -> Result<&'a [u8], Error> {
        self.rest.split_off(..length).ok_or(Error::DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> Result<(), Error> {
        Ok(())
    }
}
