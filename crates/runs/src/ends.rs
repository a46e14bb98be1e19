//! Prefix ends: the last key of each group of keys with a common prefix, and that prefix's length.
//!
//! Between the end of one group and the prefix of the next there is no key. So a key that continues
//! a group, such as an account's next entry, is known to be absent without I/O, and even before all of
//! it is known. How keys are grouped affects only how often that helps.

use std::sync::Arc;

use conclave_types::{Direction, KeyRange, key_after};

use crate::list::{Cursor, List, ListBuilder, Malformed};

/// Gives the length of the part of a key that its group shares.
pub type Prefixer = Arc<dyn Fn(&[u8]) -> usize + Send + Sync>;

#[derive(Default)]
pub(crate) struct EndsBuilder {
    list: ListBuilder,
    /// The length of the prefix of the group that is still growing.
    open_group: Option<usize>,
}

impl EndsBuilder {
    /// Adds `key`, which follows `previous` unless it is the first of the list.
    pub fn push(&mut self, prefixer: &Prefixer, previous: &[u8], key: &[u8]) {
        if let Some(length) = self.open_group {
            if key.starts_with(&previous[..length]) {
                return;
            }
            self.list.push(previous, length);
        }
        self.open_group = Some(prefixer(key).min(key.len()));
    }

    /// Appends the list, unless no key was added, and begins a new one.
    pub fn finish(&mut self, last_key: &[u8], output: &mut Vec<u8>) {
        if let Some(length) = self.open_group.take() {
            self.list.push(last_key, length);
            self.list.finish(output);
        }
    }
}

/// Whether `key` may be among those that `ends` describes.
pub(crate) fn may_contain(ends: &[u8], key: &[u8]) -> Result<bool, Malformed> {
    let ends = List::of_keys(ends)?;
    let (below, _) = ends.rank(key)?;
    if below == ends.count() {
        return Ok(false);
    }
    let end = ends.at(below)?;
    Ok(key.starts_with(end.key.get(..end.number).ok_or(Malformed)?))
}

/// Moves the start of `rest` over the gap in which it lies, if it lies in one. It must lie between
/// the first and the last key that `ends` describes.
pub(crate) fn skip_gap(
    ends: &[u8],
    rest: &mut KeyRange,
    direction: Direction,
) -> Result<(), Malformed> {
    let ends = List::of_keys(ends)?;
    let (below, _) = ends.rank(rest.start(direction))?;
    let mut cursor = if below > 0 { ends.at(below - 1)? } else { ends.cursor() };
    let gap_start = key_after(&cursor.key);
    if !cursor.advance()? {
        return Ok(());
    }
    let gap_end = cursor.key.get(..cursor.number).ok_or(Malformed)?;
    match direction {
        Direction::Forward => rest.advance_to(gap_end, direction),
        Direction::Backward if below > 0 && &rest.high[..] <= gap_end => {
            rest.advance_to(&gap_start, direction);
        }
        Direction::Backward => {}
    }
    Ok(())
}

/// Like [`may_contain`] for keys that come in ascending order. `ends` begins at its first entry.
pub(crate) fn is_next_in(ends: &mut Cursor, key: &[u8]) -> Result<bool, Malformed> {
    while &ends.key[..] < key {
        if !ends.advance()? {
            return Ok(false);
        }
    }
    Ok(key.starts_with(ends.key.get(..ends.number).ok_or(Malformed)?))
}
