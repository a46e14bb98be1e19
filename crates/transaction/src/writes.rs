//! A transaction's buffered writes.
//!
//! They are a list in the order in which they were made, so a savepoint is a length of it. An index has the
//! latest write of each key, in sorted chunks. An ordinary transaction has one chunk.

use std::cmp::Ordering;

use conclave_pages::{Mode, PageId};
use conclave_tree::{Seen, Side, Source, TreeId, Want};
use conclave_types::{compare_keys, key_head};

use crate::reads::Spot;
use crate::rows::KeyRange;

/// A chunk of the index that grows beyond this is halved.
const CHUNK_ENTRIES_MAX: usize = 128;

/// A point to which a transaction's writes can be rolled back, or as of which they can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Savepoint(usize);

struct Change {
    /// Where its key begins in `WriteSet::bytes`. The value follows.
    start: usize,
    key_length: u32,
    /// `None` to delete the row.
    value_length: Option<u32>,
    /// The place of its tree in `WriteSet::trees`.
    tree: u32,
    /// The write of the same key before it.
    replaced: Option<u32>,
    spot: Option<Spot>,
}

/// The latest write of a key, with enough of that for most comparisons.
#[derive(Clone, Copy)]
struct Latest {
    head: u64,
    tree: u32,
    change: u32,
}

/// One buffered write, as the commit sees it.
pub(crate) struct Pending<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    /// Where the key was looked up.
    pub spot: Option<Spot>,
    /// The write of the same key before it.
    replaced: Option<u32>,
}

impl<'a> Pending<'a> {
    pub fn want(&self) -> Want<'a> {
        let near = self.spot.map(|spot| spot.source.page);
        Want::new(self.tree, self.key, Side::At, Mode::Exclusive).near(near)
    }
}

#[derive(Default)]
pub(crate) struct WriteSet {
    /// In the order of their first writes, each with its number of written keys.
    trees: Vec<(TreeId, usize)>,
    changes: Vec<Change>,
    bytes: Vec<u8>,
    /// Only the first chunk may be empty.
    index: Vec<Vec<Latest>>,
    key_count: usize,
    /// Has the [`bit_of`] each key that was ever written.
    filter: u64,
    has_savepoints: bool,
}

/// The keys of one transaction tend to differ in their lengths or at their ends.
#[inline(always)]
fn bit_of(key: &[u8]) -> u64 {
    1_u64.rotate_left(u32::from(key.last().copied().unwrap_or(0)) + 8 * u32::from(key.len() as u8))
}

impl WriteSet {
    /// Forgets all, and keeps its buffers.
    pub fn clear(&mut self) {
        let Self { trees, changes, bytes, index, key_count, filter, has_savepoints } = self;
        trees.clear();
        changes.clear();
        bytes.clear();
        index.truncate(1);
        index.iter_mut().for_each(Vec::clear);
        (*key_count, *filter, *has_savepoints) = (0, 0, false);
    }

    pub fn capacity_bytes(&self) -> usize {
        self.bytes.capacity() + self.changes.capacity() * size_of::<Change>()
    }

    pub fn is_empty(&self) -> bool {
        self.key_count == 0
    }

    pub fn len(&self) -> usize {
        self.key_count
    }

    #[inline]
    pub fn touches(&self, tree: TreeId) -> bool {
        self.trees.iter().any(|&(other, count)| other == tree && count > 0)
    }

    pub fn touches_only(&self, tree: TreeId) -> bool {
        self.trees.iter().all(|&(other, count)| other == tree || count == 0)
    }

    /// Chunks may be half empty.
    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + self.changes.len() * (size_of::<Change>() + 2 * size_of::<Latest>())
    }

    /// `None` if the row has not been written; `Some(None)` if it has been deleted.
    #[inline(always)]
    pub fn get(&self, tree: TreeId, key: &[u8], as_of: Option<Savepoint>) -> Option<Option<&[u8]>> {
        if self.filter & bit_of(key) == 0 { None } else { self.find(tree, key, as_of) }
    }

    fn find(&self, tree: TreeId, key: &[u8], as_of: Option<Savepoint>) -> Option<Option<&[u8]>> {
        let mut change = self.latest(tree, key)?;
        while as_of.is_some_and(|savepoint| change as usize >= savepoint.0) {
            change = self.changes[change as usize].replaced?;
        }
        Some(self.row(change).1)
    }

    pub fn has_written_since(&self, tree: TreeId, key: &[u8], savepoint: Savepoint) -> bool {
        self.latest(tree, key).is_some_and(|change| change as usize >= savepoint.0)
    }

    #[inline(always)]
    pub fn set(&mut self, tree: TreeId, key: &[u8], value: Option<&[u8]>, spot: Option<Spot>) {
        if self.index.is_empty() {
            // Growing by doubling from nothing would cost a typical transaction many allocations.
            self.index.push(Vec::with_capacity(8));
            self.changes.reserve(8);
            self.bytes.reserve(256);
        }
        let tree = self.place_of(tree).unwrap_or_else(|| {
            self.trees.push((tree, 0));
            self.trees.len() as u32 - 1
        });
        let change = u32::try_from(self.changes.len()).expect("memory runs out sooner");
        let (number, found) = self.search(tree, key);
        let chunk = &mut self.index[number];
        let replaced = found.ok().map(|at| std::mem::replace(&mut chunk[at].change, change));
        if let Err(at) = found {
            chunk.insert(at, Latest { head: key_head(key), tree, change });
            if chunk.len() == CHUNK_ENTRIES_MAX {
                let upper = chunk.split_off(CHUNK_ENTRIES_MAX / 2);
                self.index.insert(number + 1, upper);
            }
            self.trees[tree as usize].1 += 1;
            self.key_count += 1;
            self.filter |= bit_of(key);
        }
        let (start, key_length) = (self.bytes.len(), key.len() as u32);
        let value_length = value.map(|value| value.len() as u32);
        self.changes.push(Change { start, key_length, value_length, tree, replaced, spot });
        self.bytes.extend_from_slice(key);
        self.bytes.extend_from_slice(value.unwrap_or_default());
    }

    /// Notes where a key was looked up, if it has been written.
    pub fn locate(&mut self, tree: TreeId, key: &[u8], spot: Option<Spot>) {
        if let Some(change) = self.latest(tree, key) {
            self.changes[change as usize].spot = spot;
        }
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.has_savepoints = true;
        Savepoint(self.changes.len())
    }

    /// The point after all writes so far, which is not for rolling back to.
    pub fn end(&self) -> Savepoint {
        Savepoint(self.changes.len())
    }

    pub fn has_savepoints(&self) -> bool {
        self.has_savepoints
    }

    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        for last in (savepoint.0..self.changes.len()).rev() {
            let Change { start, tree, replaced, .. } = self.changes[last];
            let (number, found) = self.search(tree, self.row(last as u32).0);
            let (chunk, at) = (&mut self.index[number], found.expect("each key is in the index"));
            match replaced {
                Some(change) => chunk[at].change = change,
                None => {
                    chunk.remove(at);
                    if chunk.is_empty() && number > 0 {
                        self.index.remove(number);
                    }
                    self.trees[tree as usize].1 -= 1;
                    self.key_count -= 1;
                }
            }
            self.changes.pop();
            self.bytes.truncate(start);
        }
    }

    /// Forgets all writes of the keys that are meant. No earlier savepoint can be used afterwards.
    pub fn forget(&mut self, is_meant: impl Fn(&Pending) -> bool) {
        let mut index = std::mem::take(&mut self.index);
        for chunk in &mut index {
            chunk.retain(|latest| {
                let goes = is_meant(&self.pending(latest));
                self.trees[latest.tree as usize].1 -= usize::from(goes);
                self.key_count -= usize::from(goes);
                !goes
            });
        }
        let mut is_first = true;
        index.retain(|chunk| std::mem::take(&mut is_first) || !chunk.is_empty());
        self.index = index;
    }

    /// The writes within `range`, in ascending order.
    pub fn within<'a>(
        &'a self,
        tree: TreeId,
        range: &'a KeyRange,
        as_of: Option<Savepoint>,
    ) -> impl DoubleEndedIterator<Item = (&'a [u8], Option<&'a [u8]>)> {
        let chunks =
            self.place_of(tree).filter(|_| !range.is_empty()).into_iter().flat_map(move |tree| {
                let (first, Ok(start) | Err(start)) = self.search(tree, &range.low);
                let (last, Ok(end) | Err(end)) = self.search(tree, &range.high);
                (first..=last).map(move |number| {
                    let chunk = &self.index[number];
                    let end = if number == last { end } else { chunk.len() };
                    &chunk[if number == first { start } else { 0 }..end]
                })
            });
        chunks.flatten().filter_map(move |latest| match self.row(latest.change) {
            (key, _) if as_of.is_some_and(|it| latest.change as usize >= it.0) => {
                Some((key, self.get(tree, key, as_of)?))
            }
            row => Some(row),
        })
    }

    /// All writes, tree by tree, in ascending order within each.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = Pending<'_>> {
        self.index.iter().flatten().map(|latest| self.pending(latest))
    }

    /// Whether the write gives its key a row after an earlier one has deleted that.
    pub fn is_reinsertion(&self, write: &Pending) -> bool {
        let at = |change: u32| &self.changes[change as usize];
        let mut earlier = std::iter::successors(write.replaced.map(at), |it| it.replaced.map(at));
        write.value.is_some() && earlier.any(|it| it.value_length.is_none())
    }

    /// For another transaction to repeat: each key's latest write, after the delete that a reinsertion follows.
    pub fn to_repeat(&self) -> impl Iterator<Item = Pending<'_>> {
        self.iter().flat_map(|write| {
            let delete = self.is_reinsertion(&write).then_some(Pending { value: None, ..write });
            delete.into_iter().chain([write])
        })
    }

    /// The same as `iter` in plain loops, which cost a commit less.
    #[inline(always)]
    pub fn for_each<'a>(&'a self, mut visit: impl FnMut(Pending<'a>)) {
        for chunk in &self.index {
            for latest in chunk {
                visit(self.pending(latest));
            }
        }
    }

    /// Adds the leaf of each write, in that order. If a key was not looked up, its leaf must be guessed.
    #[inline]
    pub fn add_leaves_to(
        &self,
        seen: &mut Vec<Seen>,
        guess: impl Fn(Want) -> Option<PageId>,
    ) -> Option<()> {
        for chunk in &self.index {
            for latest in chunk {
                let source = match self.changes[latest.change as usize].spot {
                    Some(spot) => spot.source,
                    None => Source::unseen(guess(self.pending(latest).want())?),
                };
                seen.push(Seen::new(source, Mode::Exclusive));
            }
        }
        Some(())
    }

    #[inline(always)]
    fn pending(&self, &Latest { tree, change, .. }: &Latest) -> Pending<'_> {
        let (key, value) = self.row(change);
        let Change { spot, replaced, .. } = self.changes[change as usize];
        Pending { tree: self.trees[tree as usize].0, key, value, spot, replaced }
    }

    #[inline(always)]
    fn row(&self, change: u32) -> (&[u8], Option<&[u8]>) {
        let Change { start, key_length, value_length, .. } = self.changes[change as usize];
        let (key, rest) = self.bytes[start..].split_at(key_length as usize);
        (key, value_length.map(|length| &rest[..length as usize]))
    }

    #[inline]
    fn place_of(&self, tree: TreeId) -> Option<u32> {
        self.trees.iter().position(|entry| entry.0 == tree).map(|place| place as u32)
    }

    #[inline]
    fn latest(&self, tree: TreeId, key: &[u8]) -> Option<u32> {
        let (number, found) = self.search(self.place_of(tree)?, key);
        Some(self.index[number][found.ok()?].change)
    }

    /// The chunk for a key, and its place there or else where it would go.
    #[inline(always)]
    fn search(&self, tree: u32, key: &[u8]) -> (usize, Result<usize, usize>) {
        let rank = |tree: u32, head: u64| u128::from(tree) << u64::BITS | u128::from(head);
        let wanted = rank(tree, key_head(key));
        let order = |it: &Latest| match rank(it.tree, it.head).cmp(&wanted) {
            Ordering::Equal => self.compare(it.change, key),
            order => order,
        };
        let number = match &self.index[1..] {
            [] => 0,
            later => later.partition_point(|chunk| order(&chunk[0]).is_le()),
        };
        let chunk = &self.index[number];
        match chunk.last().is_none_or(|last| rank(last.tree, last.head) < wanted) {
            true => (number, Err(chunk.len())),
            false => (number, chunk.binary_search_by(order)),
        }
    }

    #[inline(never)]
    fn compare(&self, change: u32, key: &[u8]) -> Ordering {
        compare_keys(self.row(change).0, key)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    type Model = BTreeMap<(TreeId, Vec<u8>), Option<Vec<u8>>>;

    fn assert_alike(writes: &WriteSet, as_of: Option<Savepoint>, model: &Model, range: &KeyRange) {
        for tree in TreeId::FIXED {
            let rows = model.iter().filter(|((it, key), _)| *it == tree && range.contains(key));
            let rows = rows.map(|((_, key), value)| (&key[..], value.as_deref()));
            assert!(writes.within(tree, range, as_of).eq(rows.clone()));
            assert!(writes.within(tree, range, as_of).rev().eq(rows.rev()));
            let expected = model.get(&(tree, range.low.to_vec())).map(Option::as_deref);
            assert_eq!(writes.get(tree, &range.low, as_of), expected);
        }
    }

    #[test]
    fn it_holds_what_a_map_holds_at_every_savepoint() {
        conclave_simulator::simulate(0..4, async |world| {
            let key = || {
                let start = std::iter::repeat_n(1, *world.choose(&[0, 7]));
                let end = (0..world.random_in(0..7)).map(|_| world.random_in(0..3) as u8);
                Vec::from_iter(start.chain(end))
            };
            let (mut writes, mut model) = (WriteSet::default(), Model::new());
            let (mut savepoints, mut most_chunks) = (Vec::new(), 0);
            for _ in 0..60 {
                savepoints.push((writes.savepoint(), model.clone()));
                for _ in 0..world.random_in(0..300) {
                    let (tree, value) =
                        (*world.choose(&TreeId::FIXED), world.chance(0.8).then(key));
                    let key = key();
                    writes.set(tree, &key, value.as_deref(), None);
                    model.insert((tree, key), value);
                }
                most_chunks = writes.index.len().max(most_chunks);
                let earlier = world.random_in(0..savepoints.len() as u64) as usize;
                let (savepoint, then) = savepoints[earlier].clone();
                assert_alike(&writes, Some(savepoint), &then, &KeyRange::new(&key(), &key()));
                if world.chance(0.3) {
                    writes.rollback_to(savepoint);
                    savepoints.truncate(earlier);
                    model = then;
                }
                assert_alike(&writes, None, &model, &KeyRange::all());
                assert_eq!((writes.len(), writes.iter().count()), (model.len(), model.len()));
            }
            assert!(most_chunks > 4);
        });
    }
}
