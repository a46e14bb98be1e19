//! The bytes on a link. Each transport frame is one batch; all numbers are little-endian.
//!
//! ```text
//! batch:   number:u64 acknowledged:u64 entry*
//! entry:   kind:u8 length:u32 [call:u32, if it is a request or a reply] payload
//! ```
//!
//! `acknowledged` counts the batches that the sender has had from the other end. A batch with no
//! entries only acknowledges, and has no number of its own.

use bytes::{Buf, BufMut, Bytes};

use crate::MESSAGE_BYTES_MAX;

const FRAME_LENGTH_BYTES: usize = size_of::<u32>();

/// What is left free at the start of an outgoing batch: the frame's length, and the two numbers.
pub(crate) const PREFIX_BYTES: usize = FRAME_LENGTH_BYTES + 2 * size_of::<u64>();

/// Tells apart the calls that are open on a link.
pub(crate) type CallNumber = u32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Message,
    Request(CallNumber),
    Reply(CallNumber),
    /// The start of the payload of the next entry that is no part.
    Part,
}

/// Appends an entry, whose payload `fill` appends, to a batch that may not have been begun. If the
/// payload is too long for one entry, this returns it, and leaves the batch as it was.
pub(crate) fn append(
    batch: &mut Vec<u8>,
    kind: Kind,
    fill: impl FnOnce(&mut Vec<u8>),
) -> Option<Vec<u8>> {
    let before = batch.len();
    batch.resize(batch.len().max(PREFIX_BYTES), 0);
    let (tag, call) = match kind {
        Kind::Message => (0, None),
        Kind::Request(call) => (1, Some(call)),
        Kind::Reply(call) => (2, Some(call)),
        Kind::Part => (3, None),
    };
    batch.put_u8(tag);
    let length_at = batch.len();
    batch.put_u32_le(0);
    if let Some(call) = call {
        batch.put_u32_le(call);
    }
    let start = batch.len();
    fill(batch);
    let length = batch.len() - start;
    if length > MESSAGE_BYTES_MAX {
        let payload = batch.split_off(start);
        batch.truncate(before);
        batch.shrink_to_fit();
        return Some(payload);
    }
    (&mut batch[length_at..]).put_u32_le(length as u32);
    None
}

/// Fills in the prefix, which makes the batch a whole frame.
pub(crate) fn finish(batch: &mut Vec<u8>, number: u64, acknowledged: u64) {
    batch.resize(batch.len().max(PREFIX_BYTES), 0);
    let length = (batch.len() - FRAME_LENGTH_BYTES) as u32;
    let mut prefix = &mut batch[..PREFIX_BYTES];
    prefix.put_u32_le(length);
    prefix.put_u64_le(number);
    prefix.put_u64_le(acknowledged);
}

/// A batch that has arrived, and is well formed.
pub(crate) struct Batch {
    pub(crate) number: u64,
    pub(crate) acknowledged: u64,
    pub(crate) body: Bytes,
}

impl Batch {
    /// Checks all of a frame first, so that a bad one delivers nothing.
    pub(crate) fn parse(mut frame: Bytes) -> Option<Self> {
        let number = frame.try_get_u64_le().ok()?;
        let acknowledged = frame.try_get_u64_le().ok()?;
        let mut rest = &frame[..];
        while !rest.is_empty() {
            next_entry(&mut rest)?;
        }
        Some(Self { number, acknowledged, body: frame })
    }

    /// Parses the output of [`finish`] without its having crossed a connection.
    pub(crate) fn from_own(finished: &[u8]) -> Self {
        Self::parse(Bytes::copy_from_slice(&finished[FRAME_LENGTH_BYTES..]))
            .expect("we made this batch")
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = (Kind, &[u8])> {
        let mut rest = &self.body[..];
        std::iter::from_fn(move || next_entry(&mut rest))
    }
}

fn next_entry<'a>(rest: &mut &'a [u8]) -> Option<(Kind, &'a [u8])> {
    let tag = rest.try_get_u8().ok()?;
    let length = rest.try_get_u32_le().ok()? as usize;
    let kind = match tag {
        0 => Kind::Message,
        1 => Kind::Request(rest.try_get_u32_le().ok()?),
        2 => Kind::Reply(rest.try_get_u32_le().ok()?),
        3 => Kind::Part,
        _ => return None,
    };
    Some((kind, rest.split_off(..length)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_cut_inside_an_entry_is_refused_whole() {
        let mut bytes = Vec::new();
        append(&mut bytes, Kind::Message, |_| {});
        let first_ends = bytes.len();
        append(&mut bytes, Kind::Reply(7), |buffer| buffer.extend(b"reply"));
        finish(&mut bytes, 3, 4);

        let batch = Batch::from_own(&bytes);
        assert_eq!((batch.number, batch.acknowledged), (3, 4));
        assert!(batch.entries().eq([(Kind::Message, &b""[..]), (Kind::Reply(7), b"reply")]));
        for end in first_ends + 1..bytes.len() {
            assert!(
                Batch::parse(Bytes::copy_from_slice(&bytes[FRAME_LENGTH_BYTES..end])).is_none()
            );
        }
    }

    #[test]
    fn fuzz_batches() {
        let mut sound = Vec::new();
        for kind in [Kind::Message, Kind::Request(1), Kind::Part, Kind::Reply(2)] {
            append(&mut sound, kind, |buffer| buffer.extend(b"abc"));
        }
        conclave_simulator::fuzz("mesh batches", &[&sound[FRAME_LENGTH_BYTES..]], |input| {
            let (batch, mut again) = (Batch::parse(Bytes::copy_from_slice(input))?, Vec::new());
            for (kind, payload) in batch.entries() {
                append(&mut again, kind, |buffer| buffer.extend_from_slice(payload));
            }
            finish(&mut again, batch.number, batch.acknowledged);
            assert_eq!(&again[FRAME_LENGTH_BYTES..], input);
            Some(input.to_vec())
        });
    }
}
