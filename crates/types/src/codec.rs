//! The one encoding of messages and metadata records: postcard, whose format is specified and
//! stable. Variants and fields are identified by position, so a new variant goes at the end of its
//! enum. A struct can never gain a field: old bytes would end early, or lend it those of its neighbour.

use serde::{Deserialize, Serialize};

/// Bytes that are not an encoding of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Malformed {
    #[error("malformed encoding: {0}")]
    Encoding(#[from] postcard::Error),
    #[error("{0} bytes follow the end of the encoding")]
    TrailingBytes(usize),
}

/// Encodes `value` into a new buffer.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::new();
    encode_into(value, &mut buffer);
    buffer
}

/// Appends the encoding of `value` to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(buffer))
        .expect("every type we encode has a known length");
}

/// The length of the encoding, unless that is over `limit`. It takes no memory, and stops at the limit.
pub fn length_within<T: Serialize + ?Sized>(value: &T, limit: usize) -> Option<usize> {
    postcard::serialize_with_flavor(value, Room(limit)).ok().map(|left| limit - left)
}

/// How many more bytes may come.
struct Room(usize);

impl postcard::ser_flavors::Flavor for Room {
    type Output = usize;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = self.0.checked_sub(bytes.len()).ok_or(postcard::Error::SerializeBufferFull)?;
        Ok(())
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.0)
    }
}

struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most numbers take one byte, for which a call of `memcpy` is dear.
    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends the encoding of a number, which is LEB128, more cheaply than [`encode_into`].
#[inline(always)]
pub fn append_number(buffer: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        buffer.push(number as u8 | 0x80);
        number >>= 7;
    }
    buffer.push(number as u8);
}

/// Decodes a number from the start of `rest`, and moves past it.
#[inline(always)]
pub fn try_take_number(rest: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *rest.split_off_first()?;
        number |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

/// Decodes a value that fills `bytes` exactly.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    match decode_prefix(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(Malformed::TrailingBytes(rest.len())),
    }
}

/// Decodes a value from the start of `bytes`, and returns what follows it.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), Malformed> {
    Ok(postcard::take_from_bytes(bytes)?)
}
