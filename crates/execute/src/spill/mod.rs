//! Rows that an operator holds: compact, within its share of memory, and on disk beyond that.
//!
//! A *record* is a key whose bytes compare as its values do, and a payload that restores values
//! exactly. Records are kept in a [`Spool`], which is spilled to a fresh tree when the operator's
//! [`Pool`] is full. Such a tree is reclaimed when its last handle goes, or its instance does.

mod partition;
mod pool;
mod sort;
mod spool;
mod table;

use std::hash::BuildHasher;

use conclave_plan::plan::{Slot, SortKey};
use conclave_value::{Value, key, row};

pub use self::partition::{LEVEL_MAX, Partitioner, merge_partitions};
pub use self::pool::{Lease, Pool};
pub use self::sort::{Merger, Sorter};
pub use self::spool::{Reader, Spool, spill};
pub use self::table::{JoinTable, KeyTable};

#[derive(Clone, Copy)]
pub struct Record<'a> {
    pub key: &'a [u8],
    pub payload: &'a [u8],
}

/// A length that is not below this takes four more bytes.
const LONG: u8 = u8::MAX;
const HEADER_BYTES_MAX: usize = 10;

impl<'a> Record<'a> {
    fn size_max(self) -> usize {
        HEADER_BYTES_MAX + self.key.len() + self.payload.len()
    }

    #[inline]
    fn write(self, output: &mut Vec<u8>) {
        for length in [self.key.len(), self.payload.len()] {
            output.push(length.min(LONG.into()) as u8);
            if length >= LONG.into() {
                output.extend(u32::try_from(length).expect("memory bounds a row").to_le_bytes());
            }
        }
        output.extend_from_slice(self.key);
        output.extend_from_slice(self.payload);
    }

    /// The record at the start of `bytes` and its size, if all of it is there.
    #[inline]
    fn parse(bytes: &'a [u8]) -> Option<(Self, usize)> {
        let mut rest = bytes;
        let mut length = || match *rest.split_off_first()? {
            LONG => Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?) as usize),
            short => Some(short.into()),
        };
        let (key, payload) = (length()?, length()?);
        let record = Self { key: rest.split_off(..key)?, payload: rest.split_off(..payload)? };
        Some((record, bytes.len() - rest.len()))
    }

    fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (record, size) = Self::parse(bytes)?;
            bytes = &bytes[size..];
            Some(record)
        })
    }
}

/// Partitions take its high bits, and tables its low ones.
#[inline]
pub fn hash(key: &[u8]) -> u64 {
    let hash = rustc_hash::FxBuildHasher.hash_one(key);
    (hash ^ hash >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(26)
}

#[inline]
pub fn pack(slots: &[Slot], values: &[Value], payload: &mut Vec<u8>) {
    slots.iter().for_each(|&slot| row::encode(&values[slot], payload));
}

/// The reverse of [`pack`].
#[inline]
pub fn unpack(slots: &[Slot], mut payload: &[u8], values: &mut [Value]) {
    for &slot in slots {
        row::decode_into(&mut payload, &mut values[slot]).expect("we encoded it");
    }
}

#[inline]
pub fn take_value(payload: &mut &[u8]) -> Value {
    row::decode(payload).expect("we encoded it, and pages have checksums")
}

/// No value's key begins with the least or the greatest byte, so those can stand for null.
#[inline]
pub fn encode_sort_key(order: &SortKey, value: &Value, output: &mut Vec<u8>) {
    match value {
        Value::Null => output.push(if order.nulls_first { 0 } else { u8::MAX }),
        _ if order.descending => key::encode_descending(value, output),
        _ => key::encode(value, output),
    }
}
