//! Keys, which are byte strings in their natural order, and ranges of them.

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
pub fn key_after(key: &[u8]) -> KeyBuffer {
    let mut next = KeyBuffer::from_slice(key);
    next.push(0);
    next
}

pub fn common_prefix_length(left: &[u8], right: &[u8]) -> usize {
    left.iter().zip(right).take_while(|(left, right)| left == right).count()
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

    pub fn is_empty(&self) -> bool {
        self.low >= self.high
    }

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
    pub fn start(&self, direction: Direction) -> &[u8] {
        match direction {
            Direction::Forward => &self.low,
            Direction::Backward => &self.high,
        }
    }

    /// The edge at which a walk in `direction` ends.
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
