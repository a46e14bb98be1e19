//! Prefix ends: the last key of each group of keys with a common prefix, and that prefix's length.
//!
//! Between the end of one group and the prefix of the next there is no key. So a key that continues
//! a group, such as an account's next entry, is known to be absent without I/O, and even before all of
//! it is known. How keys are grouped affects only how often that helps.

use std::sync::Arc;

use conclave_types::{Direction, KeyRange, compare_keys, key_after};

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

/// One segment's list, in memory.
pub(crate) struct Ends {
    list: Box<[u8]>,
    restarts: Heads,
}

impl Ends {
    /// A range with more ends than this is searched from its other side.
    const STEPS_MAX: usize = 4;

    /// If `list` makes no sense, every question is answered with [`Malformed`].
    pub fn new(list: Box<[u8]>) -> Self {
        let keys: Result<Vec<_>, _> = List::of_keys(&list)
            .and_then(|it| (0..it.restart_count()).map(|at| it.key_at_restart(at)).collect());
        match keys.map(|keys| Heads::of(keys.into_iter())) {
            Ok(restarts) => Self { list, restarts },
            Err(Malformed) => Self { list: Box::default(), restarts: Heads::default() },
        }
    }

    /// The first of two steps that have the processor load what [`Self::approach`] will read.
    #[inline]
    pub fn prefetch(&self) {
        self.restarts.prefetch_samples();
    }

    #[inline]
    pub fn prefetch_near(&self, key: &[u8]) {
        List::prefetch_offsets(&self.list, self.restarts.prefetch_block(key));
    }

    /// Where the search for `key` begins. The processor is told to load that.
    #[inline]
    pub fn approach(&self, key: &[u8]) -> usize {
        let Ok(list) = List::of_keys(&self.list) else { return 0 };
        let is_reached = |restart| list.key_at_restart(restart).is_ok_and(|it| it <= key);
        let restart = self.restarts.rank(key, is_reached).saturating_sub(1);
        list.prefetch_from(restart);
        restart
    }

    pub fn may_contain(&self, key: &[u8]) -> Result<bool, Malformed> {
        match List::of_keys(&self.list)?.seek(self.approach(key), key)? {
            Some(end) => Ok(key.starts_with(prefix_of(&end)?)),
            None => Ok(false),
        }
    }

    /// Moves the start of `tail` past every key that the segment may have in it. Its end must lie between the
    /// segment's first and last key, and `restart` be the [approach](Self::approach) to `from`, which is not above its start.
    #[inline]
    pub fn skip_keys(
        &self,
        (restart, from): (usize, &[u8]),
        tail: &mut KeyRange,
        ignores_open_group: bool,
    ) -> Result<(), Malformed> {
        let mut end = List::of_keys(&self.list)?.seek(restart, from)?.ok_or(Malformed)?;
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
    /// the segment's first and last key.
    pub fn skip_gap(&self, rest: &mut KeyRange, direction: Direction) -> Result<(), Malformed> {
        let ends = List::of_keys(&self.list)?;
        let (below, _) = ends.rank(rest.start(direction))?;
        let mut cursor = if below > 0 { ends.at(below - 1)? } else { ends.cursor() };
        let gap_start = key_after(&cursor.key);
        if !cursor.advance()? {
            return Ok(());
        }
        let gap_end = prefix_of(&cursor)?;
        match direction {
            Direction::Forward => rest.advance_to(gap_end, direction),
            Direction::Backward if below > 0 && &rest.high[..] <= gap_end => {
                rest.advance_to(&gap_start, direction);
            }
            Direction::Backward => {}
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
