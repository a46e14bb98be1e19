//! The arithmetic of sequences.

use conclave_transaction::TreeId;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// How a sequence counts. Definitions that share a tree may differ only in their limits and their cache.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Definition {
    /// Names the sequence, and holds its ceiling.
    pub tree: TreeId,
    /// The value that is due while the tree is empty.
    pub first: i128,
    pub increment: i64,
    pub minimum: i64,
    pub maximum: i64,
    pub cycle: bool,
    /// Above 1 only from an instance of an earlier release, which keeps values for later draws.
    pub cache: i64,
}

/// Where a sequence stands.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub last: i64,
    /// Otherwise `last` is yet to be given.
    pub is_called: bool,
}

/// Changes whenever a sequence is looked at, or moved other than by a draw.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Version(pub(crate) u64);

/// Consecutive values that have been drawn together, and what is left of them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Block {
    pub last: i64,
    pub left: u64,
    pub(crate) increment: i64,
    /// The sequence's, when they were drawn.
    pub version: Version,
}

impl Definition {
    /// The one sequence that has no tree of its own, from level 6 on. Its ceiling is a row of the root tree, which every
    /// transaction reads. So that is raised seldom and far, and the values leap. None is below the `least` of a new master's first asker.
    pub const fn of_identifiers(least: i64) -> Self {
        let (tree, first) = (TreeId::ROOT, least as i128);
        Self { tree, first, increment: 1, minimum: 1, maximum: i64::MAX, cycle: false, cache: 1 }
    }

    /// How many values follow `value` within the limits.
    pub(crate) fn count_after(&self, value: i64) -> u64 {
        let end = if self.increment > 0 { self.maximum } else { self.minimum };
        let is_within = if self.increment > 0 { value <= end } else { value >= end };
        if is_within { end.abs_diff(value) / self.increment.unsigned_abs() } else { 0 }
    }

    /// The value so many steps after `value`, which must be within the limits.
    pub(crate) fn advance(&self, value: i64, steps: u64) -> i64 {
        value.wrapping_add(self.increment.wrapping_mul(steps.cast_signed()))
    }

    /// Where a cycle begins.
    pub(crate) fn start_of_cycle(&self) -> Place {
        let last = if self.increment > 0 { self.minimum } else { self.maximum };
        Place { last, is_called: false }
    }

    pub(crate) fn admit(&self, value: i128) -> Option<i64> {
        i64::try_from(value).ok().filter(|value| (self.minimum..=self.maximum).contains(value))
    }
}

impl Place {
    /// The place of a sequence that has just given `last`.
    pub fn after(last: i64) -> Self {
        Self { last, is_called: true }
    }

    /// The value that is due, whatever the limits.
    pub fn next(self, definition: &Definition) -> i128 {
        i128::from(self.last) + i128::from(if self.is_called { definition.increment } else { 0 })
    }

    /// Whether `value` comes before the one that is due.
    pub fn has_given(self, definition: &Definition, value: i128) -> bool {
        (self.next(definition) - value).signum() == i128::from(definition.increment.signum())
    }

    /// Draws from a sequence that nobody else can see.
    pub fn draw(&mut self, definition: &Definition) -> Result<i64> {
        let anew = definition.cycle.then(|| definition.start_of_cycle().last);
        *self =
            Self::after(definition.admit(self.next(definition)).or(anew).ok_or(Error::Exhausted)?);
        Ok(self.last)
    }
}

impl Version {
    /// The one that follows.
    #[must_use]
    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }
}

impl Block {
    /// The value before those that are left.
    pub fn last_taken(&self) -> i64 {
        self.last.wrapping_sub(self.increment.wrapping_mul(self.left.cast_signed()))
    }

    pub fn take_one(&mut self) -> Option<i64> {
        self.left = self.left.checked_sub(1)?;
        Some(self.last_taken())
    }

    /// Takes up to `count` of the values.
    pub(crate) fn take(&mut self, count: u64) -> Self {
        let left = count.min(self.left);
        self.left -= left;
        Self { last: self.last_taken(), left, ..*self }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn counting(increment: i64, minimum: i64, maximum: i64) -> Definition {
        let first = if increment > 0 { minimum } else { maximum }.into();
        Definition {
            // Any but the root, whose sequence is that of the identifiers.
            tree: TreeId::MANIFESTS,
            first,
            increment,
            minimum,
            maximum,
            cycle: false,
            cache: 1,
        }
    }

    #[test]
    fn a_block_may_span_the_whole_range() {
        let definition = counting(i64::MAX, i64::MIN, i64::MAX);
        assert_eq!(definition.count_after(i64::MIN), 2);
        let last = definition.advance(i64::MIN, 2);
        let mut block = Block { last, left: 3, increment: i64::MAX, version: Version(0) };
        let values = Vec::from_iter(std::iter::from_fn(|| block.take_one()));
        assert_eq!(values, [i64::MIN, -1, i64::MAX - 1]);
    }
}
