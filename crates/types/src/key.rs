//! Keys, which are byte strings in their natural order, and ranges of them.

use std::cmp::Ordering;
use std::ops::Bound;

use serde::{Deserialize, Serialize};

/// Most keys fit without an allocation.
pub type KeyBuffer = smallvec::SmallVec<[u8; 32]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    Forward,
    Backward,
}

/// The smallest key above `key`.
#[inline]
pub fn key_after(key: &[u8]) -> KeyBuffer {
    let mut next = KeyBuffer::from_slice(key);
    next.push(0);
    next
}

#[inline]
pub fn common_prefix_length(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
}

/// The same as `left.cmp(right)`. Keys are short, so calling `memcmp` costs more than comparing them.
#[inline(always)]
pub fn compare_keys(left: &[u8], right: &[u8]) -> Ordering {
    let length = left.len().min(right.len());
    let (a, b) = (&left[..length], &right[..length]);
    // Where two parts overlap, the second counts only if the first are equal.
    let long = |key: &[u8], at| u64::from_be_bytes(bytes_at(key, at));
    let short = |key: &[u8], at| u64::from(u32::from_be_bytes(bytes_at(key, at)));
    let medium = |key: &[u8]| short(key, 0) << 32 | short(key, length - 4);
    let tiny = |key: &[u8]| u32::from_be_bytes([0, key[0], key[length / 2], key[length - 1]]);
    let (a, b) = match length {
        8.. if long(a, 0) != long(b, 0) => (long(a, 0), long(b, 0)),
        17.. => return left[8..].cmp(&right[8..]),
        8.. => (long(a, length - 8), long(b, length - 8)),
        4.. => (medium(a), medium(b)),
        1.. => (tiny(a).into(), tiny(b).into()),
        0 => (0, 0),
    };
    if a == b { left.len().cmp(&right.len()) } else { a.cmp(&b) }
}

/// A key's first eight bytes, padded with zeros. Keys whose heads differ sort as those do.
#[inline]
pub fn key_head(key: &[u8]) -> u64 {
    let short = |at: usize| u64::from(u32::from_be_bytes(bytes_at(key, at))) << 32 >> (8 * at);
    let byte = |at: usize| u64::from(key[at]) << 56 >> (8 * at);
    match key.len() {
        8.. => u64::from_be_bytes(bytes_at(key, 0)),
        length @ 4.. => short(0) | short(length - 4),
        length @ 1.. => byte(0) | byte(length / 2) | byte(length - 1),
        0 => 0,
    }
}

#[inline(always)]
fn bytes_at<const N: usize>(key: &[u8], at: usize) -> [u8; N] {
    *key[at..].first_chunk().expect("the key is long enough")
}

/// The keys from `low`, included, to `high`, excluded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    pub low: KeyBuffer,
    pub high: KeyBuffer,
}

impl KeyRange {
    /// Above every key that is ever stored.
    pub const END: &[u8] = &[u8::MAX, u8::MAX];

    #[inline]
    pub fn new(low: &[u8], high: &[u8]) -> Self {
        Self { low: KeyBuffer::from_slice(low), high: KeyBuffer::from_slice(high) }
    }

    pub fn all() -> Self {
        Self::new(&[], Self::END)
    }

    /// The range that holds only `key`.
    pub fn only(key: &[u8]) -> Self {
        Self { low: KeyBuffer::from_slice(key), high: key_after(key) }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.low >= self.high
    }

    #[inline]
    pub fn contains(&self, key: &[u8]) -> bool {
        &self.low[..] <= key && key < &self.high[..]
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.low < other.high && other.low < self.high
    }

    /// The least range that holds both.
    pub fn joined_with(&self, other: &Self) -> Self {
        Self::new((&self.low).min(&other.low), (&self.high).max(&other.high))
    }

    pub fn bounds(&self) -> (Bound<&[u8]>, Bound<&[u8]>) {
        (Bound::Included(&self.low), Bound::Excluded(&self.high))
    }

    /// The edge at which a walk in `direction` begins.
    #[inline]
    pub fn start(&self, direction: Direction) -> &[u8] {
        match direction {
            Direction::Forward => &self.low,
            Direction::Backward => &self.high,
        }
    }

    /// The edge at which a walk in `direction` ends.
    #[inline]
    pub fn end(&self, direction: Direction) -> &[u8] {
        match direction {
            Direction::Forward => &self.high,
            Direction::Backward => &self.low,
        }
    }

    /// Drops the keys that a walk in `direction` meets before `edge`.
    pub fn advance_to(&mut self, edge: &[u8], direction: Direction) {
        match direction {
            Direction::Forward if edge > &self.low[..] => {
                self.low = KeyBuffer::from_slice(edge.min(&self.high));
            }
            Direction::Backward if edge < &self.high[..] => {
                self.high = KeyBuffer::from_slice(edge.max(&self.low));
            }
            _ => {}
        }
    }

    /// Drops `key` and the keys that a walk in `direction` meets before it.
    pub fn advance_past(&mut self, key: &[u8], direction: Direction) {
        match direction {
            Direction::Forward => self.advance_to(&key_after(key), direction),
            Direction::Backward => self.advance_to(key, direction),
        }
    }

    /// The keys that a walk in `direction` has passed when `rest` is left.
    pub fn before(&self, rest: &Self, direction: Direction) -> Self {
        match direction {
            Direction::Forward => Self::new(&self.low, &rest.low),
            Direction::Backward => Self::new(&rest.high, &self.high),
        }
    }

    /// Drops every key, as a walk in `direction` that has reached the end.
    pub fn exhaust(&mut self, direction: Direction) {
        let end = KeyBuffer::from_slice(self.end(direction));
        self.advance_to(&end, direction);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_and_their_heads_sort_as_slices_do() {
        let mut keys = vec![Vec::new()];
        for length in 1..20 {
            for (at, byte) in (0..length).flat_map(|at| [(at, 0), (at, 1), (at, 255)]) {
                keys.push(Vec::from_iter((0..length).map(|it| if it == at { byte } else { 1 })));
            }
        }
        for left in &keys {
            let padded = [&left[..], &[0; 8]].concat();
            assert_eq!(key_head(left).to_be_bytes(), padded[..8]);
            keys.iter().for_each(|right| assert_eq!(compare_keys(left, right), left.cmp(right)));
        }
    }
}
