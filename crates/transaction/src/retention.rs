//! The stored forms of ages and horizons, by which rows can expire without SQL.
//!
//! Any bytes are a valid value, so a value cannot say whether it has an age. Its tree does. A tree is *aged* if the
//! commit that keeps it also writes its horizon, which is one row of the root tree. Every stored value
//! of an aged tree ends with its row's age, the pieces of long values too. Tombstones have none.
//!
//! Nothing makes an aged tree at this level of the cluster.

use conclave_tree::TreeId;
use conclave_types::codec;
use serde::{Deserialize, Serialize};

use crate::RESERVED;

/// A row's place in time, in whatever unit its table uses. The lesser is the older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowAge(pub i64);

/// The value of a tree's horizon row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RetentionHorizon {
    /// An older row counts as a tombstone. It only rises.
    KeepsFrom(RowAge),
}

impl RowAge {
    pub const SIZE: usize = size_of::<i64>();

    pub fn append_to(self, stored: &mut Vec<u8>) {
        stored.extend_from_slice(&self.0.to_le_bytes());
    }

    /// Parts an aged tree's stored value from its age. A tombstone is too short to have one.
    pub fn split(stored: &[u8]) -> Option<(&[u8], Self)> {
        stored.split_last_chunk().map(|(value, age)| (value, Self(i64::from_le_bytes(*age))))
    }
}

impl RetentionHorizon {
    /// Its key in the root tree.
    pub fn key(tree: TreeId) -> Vec<u8> {
        codec::encode(&(RESERVED, b'h', tree))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_ages_and_horizons() {
        let mut stored = b"row".to_vec();
        RowAge(258).append_to(&mut stored);
        assert_eq!(stored, b"row\x02\x01\0\0\0\0\0\0");
        assert_eq!(RowAge::split(&stored), Some((&b"row"[..], RowAge(258))));
        assert_eq!(RowAge::split(crate::cold::TOMBSTONE), None);
        assert_eq!(RetentionHorizon::key(codec::decode(b"\x09\x01").unwrap()), b"\xffh\x09\x01");
        assert_eq!(codec::encode(&RetentionHorizon::KeepsFrom(RowAge(258))), b"\0\x84\x04");
    }
}
