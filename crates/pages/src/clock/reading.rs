//! What a message carries of its sender's clock.
//!
//! It is encoded as its first three numbers. One that has a stamp begins with a generation that no cluster reaches,
//! [`STAMPED`] above its own, and ends with the stamp.

use conclave_types::Epoch;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const STAMPED: u64 = 1 << 55;

/// Work after its receipt is ordered after work before its sending.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reading {
    pub(super) generation: Epoch,
    pub(super) timestamp: u64,
    pub(super) unix_micros: u64,
    /// Zero if there is none.
    pub(super) stamp: u64,
}

impl Reading {
    pub fn steady_time(self) -> u64 {
        self.unix_micros
    }
}

impl Serialize for Reading {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { generation: Epoch(generation), timestamp, unix_micros, stamp } = *self;
        match stamp {
            0 => (generation, timestamp, unix_micros).serialize(serializer),
            _ => (generation | STAMPED, timestamp, unix_micros, stamp).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Reading {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(4, Numbers)
    }
}

struct Numbers;

impl<'de> Visitor<'de> for Numbers {
    type Value = Reading;

    fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("a reading of the clock")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut numbers: A) -> Result<Reading, A::Error> {
        let mut next =
            || numbers.next_element::<u64>()?.ok_or_else(|| A::Error::custom("it is short"));
        let (first, timestamp, unix_micros) = (next()?, next()?, next()?);
        let stamp = if first & STAMPED == 0 { 0 } else { next()? };
        Ok(Reading { generation: Epoch(first & !STAMPED), timestamp, unix_micros, stamp })
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;

    use super::*;

    #[test]
    fn golden_bytes_of_readings() {
        let plain = Reading { generation: Epoch(2), timestamp: 3, unix_micros: 4, stamp: 0 };
        let stamped = b"\x82\x80\x80\x80\x80\x80\x80\x40\x03\x04\x05";
        for (reading, bytes) in [(plain, &[2, 3, 4][..]), (Reading { stamp: 5, ..plain }, stamped)]
        {
            assert_eq!(
                (codec::encode(&reading), codec::decode(bytes)),
                (bytes.into(), Ok(reading))
            );
        }
    }
}
