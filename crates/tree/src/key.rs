//! Keys, and places between keys.

use std::cmp::Ordering;

pub(crate) use conclave_types::{common_prefix_length, compare_keys as compare};

/// A key as a node stores it: the part that the whole node shares, and the rest.
#[derive(Clone, Copy, Debug)]
pub struct Key<'a> {
    pub prefix: &'a [u8],
    pub suffix: &'a [u8],
}

impl<'a> Key<'a> {
    #[inline]
    pub fn len(&self) -> usize {
        self.prefix.len() + self.suffix.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline]
    pub fn append_to(&self, buffer: &mut Vec<u8>) {
        if !self.prefix.is_empty() {
            buffer.extend_from_slice(self.prefix);
        }
        buffer.extend_from_slice(self.suffix);
    }

    pub fn to_vec(&self) -> Vec<u8> {
        [self.prefix, self.suffix].concat()
    }

    /// How this key sorts against `other`.
    #[inline]
    pub fn compare(&self, other: &[u8]) -> Ordering {
        let (front, back) = other.split_at(self.prefix.len().min(other.len()));
        compare(self.prefix, front).then_with(|| compare(self.suffix, back))
    }

    /// This key without its first `length` bytes.
    #[inline]
    pub(crate) fn skip(self, length: usize) -> Key<'a> {
        match length.checked_sub(self.prefix.len()) {
            None => Key { prefix: &self.prefix[length..], suffix: self.suffix },
            Some(rest) => Key { prefix: &[], suffix: &self.suffix[rest..] },
        }
    }
}

/// Which leaf a key asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Side {
    /// The leaf whose range holds the key.
    At,
    /// The leaf whose range holds the keys just below it. For the empty key, the first leaf.
    Below,
    /// The last leaf. The key is ignored.
    Last,
}

/// A point in the key space. Exactly one node of each level covers it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Place<'a> {
    pub key: &'a [u8],
    pub side: Side,
}

impl<'a> Place<'a> {
    #[inline]
    pub fn new(key: &'a [u8], side: Side) -> Self {
        let side = if side == Side::Below && key.is_empty() { Side::At } else { side };
        Self { key, side }
    }

    pub fn at(key: &'a [u8]) -> Self {
        Self { key, side: Side::At }
    }

    /// Whether this place belongs to the right-hand side of the boundary `fence`.
    #[inline]
    pub fn reaches(self, fence: &[u8]) -> bool {
        match compare(self.key, fence) {
            Ordering::Greater => true,
            Ordering::Equal => self.side != Side::Below,
            Ordering::Less => self.side == Side::Last,
        }
    }
}
