//! Prefix ends: the last key of each group of keys with a common prefix, and that prefix's length.
//!
//! Between the end of one group and the prefix of the next there is no key. So a key that continues
//! a group, such as an account's next entry, is known to be absent without I/O, and even before all of
//! it is known. How keys are grouped affects only how often that helps.

use std::sync::Arc;

use conclave_types::{Direction, KeyBuffer, KeyRange, compare_keys, key_after};
use prefetch_index::prefetch_index;

use crate::heads::Heads;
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

/// The lists of all a run's segments, in memory and joined into one.
pub(crate) struct Ends {
    entries: Box<[u8]>,
    /// Where each entry with a whole key begins.
    offsets: Box<[u32]>,
    restarts: Heads,
}

impl Ends {
    /// A range with more ends than this is searched from its other side.
    const STEPS_MAX: usize = 4;

    /// If any of `lists` makes no sense, every question is answered with [`Malformed`].
    pub fn new(lists: &[Box<[u8]>]) -> Self {
        Self::join(lists).or_else(|_| Self::join(&[])).expect("no list is malformed")
    }

    fn join(lists: &[Box<[u8]>]) -> Result<Self, Malformed> {
        let mut entries = Vec::with_capacity(lists.iter().map(|list| list.len()).sum());
        let (mut offsets, mut keys) = (Vec::new(), Vec::new());
        for list in lists {
            let list = List::of_keys(list)?;
            let (bytes, restarts) = list.parts();
            for (restart, offset) in restarts.enumerate() {
                offsets.push(u32::try_from(entries.len() + offset as usize).or(Err(Malformed))?);
                keys.push(list.key_at_restart(restart)?);
            }
            entries.extend_from_slice(bytes);
        }
        let restarts = Heads::of(keys.into_iter());
        Ok(Self { entries: entries.into(), offsets: offsets.into(), restarts })
    }

    #[inline]
    fn entries_from(&self, restart: usize) -> &[u8] {
        self.offsets.get(restart).map_or(&[], |&offset| &self.entries[offset as usize..])
    }

    #[inline]
    fn list_from(&self, restart: usize) -> List<'_> {
        List::of_entries(self.entries_from(restart))
    }

    /// The first step towards `key`. The processor is told to load what [`Self::approach`] will read.
    #[inline]
    pub fn prefetch_near(&self, key: &[u8]) -> usize {
        let near = self.restarts.approach(key);
        [near.saturating_sub(1), near + 14]
            .into_iter()
            .for_each(|at| prefetch_index(&self.offsets, at));
        near
    }

    /// Where the search for `key` begins, given the first step. The processor is told to load that.
    #[inline]
    pub fn approach(&self, near: usize, key: &[u8]) -> usize {
        let is_reached = |at| self.list_from(at).key_at_restart(0).is_ok_and(|it| it <= key);
        let restart = self.restarts.rank_from(near, key, is_reached).saturating_sub(1);
        [0, 64, 128].into_iter().for_each(|at| prefetch_index(self.entries_from(restart), at));
        restart
    }

    /// `key` must not be above the run's last.
    pub fn may_contain(&self, key: &[u8]) -> Result<bool, Malformed> {
        let restart = self.approach(self.prefetch_near(key), key);
        let end = self.list_from(restart).seek(0, key)?.ok_or(Malformed)?;
        Ok(key.starts_with(prefix_of(&end)?))
    }

    /// Moves the start of `tail` past every key that the run may have in it. Its end must lie between the
    /// run's first and last key, and `restart` be the [approach](Self::approach) to `from`, which is not above its start.
    #[inline]
    pub fn skip_keys(
        &self,
        (restart, from): (usize, &[u8]),
        tail: &mut KeyRange,
        ignores_open_group: bool,
    ) -> Result<(), Malformed> {
        let mut end = self.list_from(restart).seek(0, from)?.ok_or(Malformed)?;
        for _ in 0..Self::STEPS_MAX {
            if compare_keys(&end.key, &tail.high).is_ge() {
                if compare_keys(prefix_of(&end)?, &tail.high).is_lt() && !ignores_open_group {
                    tail.exhaust(Direction::Forward);
                }
                return Ok(());
            }
            tail.advance_past(&end.key, Direction::Forward);
            end.advance()?.then_some(()).ok_or(Malformed)?;
        }
        let mut rest = tail.clone();
        self.skip_gap(&mut rest, Direction::Backward)?;
        tail.advance_to(&rest.high, Direction::Forward);
        Ok(())
    }

    /// Moves the start of `rest` over the gap in which it lies, if it lies in one. It must lie between
    /// the run's first and last key.
    pub fn skip_gap(&self, rest: &mut KeyRange, direction: Direction) -> Result<(), Malformed> {
        let start = rest.start(direction);
        let is_below = |at| self.list_from(at).key_at_restart(0).is_ok_and(|it| it < start);
        let restart = self.restarts.rank(start, is_below).saturating_sub(1);
        let (mut cursor, mut last_below) = (self.list_from(restart).cursor(), None);
        while cursor.advance()? && compare_keys(&cursor.key, start).is_lt() {
            last_below = Some(KeyBuffer::from_slice(&cursor.key));
        }
        let gap_end = prefix_of(&cursor)?;
        match (direction, last_below) {
            (Direction::Forward, _) => rest.advance_to(gap_end, direction),
            (Direction::Backward, Some(last)) if &rest.high[..] <= gap_end => {
                rest.advance_to(&key_after(&last), direction);
            }
            (Direction::Backward, _) => {}
        }
        Ok(())
    }
}

/// What the keys of the group that ends here begin with.
#[inline]
fn prefix_of<'a>(end: &'a Cursor) -> Result<&'a [u8], Malformed> {
    end.key.get(..end.number).ok_or(Malformed)
}

/// Like [`Ends::may_contain`] for keys that come in ascending order. `ends` begins at its first entry.
pub(crate) fn is_next_in(ends: &mut Cursor, key: &[u8]) -> Result<bool, Malformed> {
    while &ends.key[..] < key {
        if !ends.advance()? {
            return Ok(false);
        }
    }
    Ok(key.starts_with(prefix_of(ends)?))
}
