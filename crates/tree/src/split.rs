//! Works out the pieces into which a set of edits cuts one node, without touching it.

use conclave_pages::{BODY_SIZE, Body, PageId};

use crate::change;
use crate::edit::{self, Edit};
use crate::key::{Key, Place, common_prefix_length};
use crate::node::{self, HEADER_SIZE, Node, Shape, entry_size};
use crate::row::{Describe, Effect};

/// How full a run of ascending keys leaves its pages. The rest is for values that grow, and for
/// keys that arrive a little out of order.
const DENSE_SIZE: usize = BODY_SIZE * 15 / 16;

/// A node's entries after its edits, cut into pieces that each fit a page.
pub(crate) struct Split<'a> {
    node: Node<'a>,
    edits: &'a [Edit<'a>],
    rows: &'a dyn Describe,
    /// Suffixes (after the old node's prefix) and values.
    entries: Vec<(&'a [u8], &'a [u8])>,
    /// The size of the first so many entries.
    sums: Vec<usize>,
    longest_suffix: usize,
    /// The index at which each piece begins, and its low fence.
    pieces: Vec<(usize, Vec<u8>)>,
}

impl<'a> Split<'a> {
    /// Cuts the node as its size demands, and also before the entry at `first_cut`, if given.
    pub fn new(
        node: Node<'a>,
        edits: &'a [Edit<'a>],
        rows: &'a dyn Describe,
        first_cut: Option<usize>,
    ) -> Self {
        node.prefetch_all_cells();
        let (entries, run_end) = edited_entries(node, edits);
        let mut sum = 0;
        let add = |(suffix, value): &(&[u8], &[u8])| {
            sum += entry_size(suffix.len(), value.len());
            sum
        };
        let sums = Vec::from_iter([0].into_iter().chain(entries.iter().map(add)));
        let longest_suffix = entries.iter().map(|(suffix, _)| suffix.len()).max().unwrap_or(0);
        let mut split = Self {
            node,
            edits,
            rows,
            entries,
            sums,
            longest_suffix,
            pieces: vec![(0, node.low().to_vec())],
        };
        let (mut start, mut first_cut) =
            (0, first_cut.filter(|&cut| split.size(0, cut) <= BODY_SIZE));
        while first_cut.is_some() || split.size(start, split.entries.len()) > BODY_SIZE {
            start = match (first_cut.take(), run_end) {
                (Some(cut), _) => cut,
                (None, Some(run_end)) => split.cut_for_run(start, run_end),
                (None, None) => split.cut_evenly(start),
            };
            let fence = [node.prefix(), split.fence(start)].concat();
            assert!(
                split.low(split.piece_count() - 1) < &fence[..] && node.covers(Place::at(&fence)),
                "tree invariant 1: the pieces of a split must divide the node's range"
            );
            split.pieces.push((start, fence));
        }
        split
    }

    pub fn node(&self) -> Node<'a> {
        self.node
    }

    pub fn piece_count(&self) -> usize {
        self.pieces.len()
    }

    pub fn low(&self, piece: usize) -> &[u8] {
        &self.pieces[piece].1
    }

    /// Appends a change that makes any page hold `piece`. `pages` are the homes of all pieces.
    ///
    /// The image leaves out the rows that the edits change. They follow as steps, so none is logged twice.
    pub fn image(&self, piece: usize, pages: &[PageId], output: &mut Vec<u8>) {
        let end = self.pieces.get(piece + 1).map_or(self.entries.len(), |(start, _)| *start);
        let (node, shape, prefix) = (self.node, self.shape(piece, pages), self.node.prefix());
        let entries = &self.entries[self.pieces[piece].0..end];
        let edits_below = |fence| self.edits.partition_point(|edit| edit.key < fence);
        let last = shape.next.map_or(self.edits.len(), |(high, _)| edits_below(high));
        let steps =
            Vec::from_iter(self.edits[edits_below(shape.low)..last].iter().filter_map(|edit| {
                let old = edit.search(node).ok().map(|index| node.cell(index).value);
                let row = edit.row(shape.tree, edit.meaning(node, old, self.rows)?, || old);
                Some((
                    row,
                    entries.binary_search_by_key(&&edit.key[prefix.len()..], |it| it.0).ok(),
                ))
            }));
        let mut slots = steps.iter().filter_map(|&(_, slot)| slot).peekable();
        let mut moved = Vec::with_capacity(entries.len());
        moved.extend((0..entries.len()).filter(|at| slots.next_if_eq(at).is_none()));
        let entry = |&at: &usize| (Key { prefix, suffix: entries[at].0 }, entries[at].1);
        change::image(shape, moved.iter().map(entry), output);
        for (row, slot) in &steps {
            row.encode(slot.map_or(Effect::None, Effect::Insert), output);
        }
    }

    /// Appends a change that turns the old node into the first piece, as briefly as it can.
    pub fn shrink(&self, pages: &[PageId], output: &mut Vec<u8>) {
        let start = output.len();
        if self.truncate_and_edit(pages, output).is_none() {
            output.truncate(start);
            self.image(0, pages, output);
        }
    }

    fn truncate_and_edit(&self, pages: &[PageId], output: &mut Vec<u8>) -> Option<()> {
        let (_, high) = self.pieces.get(1)?;
        let (Ok(kept) | Err(kept)) = self.node.search(high);
        change::truncate(kept, high, pages[1], output);
        let staying = self.edits.partition_point(|edit| edit.key < &high[..]);
        if staying > 0 {
            let mut truncated = Body::try_from(self.node.body()).expect("it is a page");
            let mut staying = self.edits[..staying].to_vec();
            node::cut_off(&mut truncated, kept, (high, pages[1]))?;
            edit::plan(Node::new(&truncated), &mut staying, self.rows)?;
            edit::make(&mut truncated, &staying, output);
        }
        Some(())
    }

    fn shape(&self, piece: usize, pages: &[PageId]) -> Shape<'_> {
        let next = self.pieces.get(piece + 1).map(|(_, low)| (&low[..], pages[piece + 1]));
        Shape { low: self.low(piece), next: next.or(self.node.next()), ..self.node.shape() }
    }

    /// Leaves what is behind an ascending run full, and parts the run from what is ahead of it.
    fn cut_for_run(&self, start: usize, run_end: usize) -> usize {
        let full = self.fill(start, DENSE_SIZE);
        if run_end >= start + self.fewest_entries() { full.min(run_end) } else { full }
    }

    /// Cuts off an even share. Nearby it prefers a short fence, which keeps parents small and
    /// tends to keep keys with a common prefix together.
    fn cut_evenly(&self, start: usize) -> usize {
        let remaining = self.size(start, self.entries.len());
        let even = self.fill(start, remaining / remaining.div_ceil(DENSE_SIZE));
        let reach = (even - start) / 8;
        (even - reach..self.entries.len().min(even + reach + 1))
            .filter(|&end| end == even || self.size(start, end) <= DENSE_SIZE)
            .min_by_key(|&end| (self.fence(end).len(), end.abs_diff(even)))
            .expect("the even cut is a candidate")
    }

    /// Where a piece ends that begins at `start` and is filled up to `size`.
    fn fill(&self, start: usize, size: usize) -> usize {
        // No fence is longer than a key, so up to there it fits whatever its high fence is.
        let fences = 2 * (self.node.prefix().len() + self.longest_suffix) + self.node.low().len();
        let sure = (self.sums[start] + size).saturating_sub(HEADER_SIZE + fences);
        let sure = self.sums[1..self.entries.len()].partition_point(|&sum| sum <= sure);
        let mut end = sure.max(start + self.fewest_entries());
        while end + 1 < self.entries.len() && self.size(start, end + 1) <= size {
            end += 1;
        }
        end
    }

    /// So many entries fit any page, by the limits on their size. Two children keep a tree low.
    fn fewest_entries(&self) -> usize {
        if self.node.level() == 0 { 1 } else { 2 }
    }

    /// The size of a piece, or a little more.
    fn size(&self, start: usize, end: usize) -> usize {
        let prefix = self.node.prefix().len();
        let low = if start == 0 { &self.node.low()[prefix..] } else { self.fence(start) };
        let high = match self.node.high() {
            _ if end < self.entries.len() => self.fence(end),
            Some(high) => &high[prefix..],
            None => &[],
        };
        let saved = (end - start) * common_prefix_length(low, high);
        let fences = 2 * prefix + low.len() + high.len();
        HEADER_SIZE + fences + self.sums[end] - self.sums[start] - saved
    }

    /// The fence of a cut before the entry at `index`, without the old node's prefix. Between
    /// leaves it is the shortest that parts the two keys; between inner nodes, a child's own.
    fn fence(&self, index: usize) -> &'a [u8] {
        let (before, after) = (self.entries[index - 1].0, self.entries[index].0);
        if self.node.level() > 0 { after } else { &after[..=common_prefix_length(before, after)] }
    }
}

type Entries<'a> = Vec<(&'a [u8], &'a [u8])>;

/// The entries after `edits`. If the insertions among them look like part of an ascending run,
/// also the index at which that run now ends.
fn edited_entries<'a>(node: Node<'a>, edits: &[Edit<'a>]) -> (Entries<'a>, Option<usize>) {
    let mut old = node.entries().map(|(key, value)| (key.suffix, value));
    let mut entries = Vec::with_capacity(node.count() + edits.len());
    let (mut copied, mut run_end, mut ascending) = (0, None, true);
    for edit in edits {
        let found = edit.search(node);
        let (Ok(index) | Err(index)) = found;
        entries.extend(old.by_ref().take(index - copied));
        copied = index + old.by_ref().take(found.is_ok().into()).count();
        if let Some(value) = edit.value {
            entries.push((&edit.key[node.prefix().len()..], value));
            if found.is_err() {
                ascending &= index == node.count() || node.continues_run(index);
                run_end = Some(entries.len());
            }
        }
    }
    entries.extend(old);
    (entries, run_end.filter(|_| ascending))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::key::Place;
    use crate::row::{NoRows, PlainRows};
    use crate::{ENTRY_SIZE_MAX, KEY_SIZE_MAX, TreeId};

    type Batch = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

    /// Few letters and a long common start make repeats, shared prefixes and long fences common.
    fn key() -> impl Strategy<Value = Vec<u8>> {
        let padding = prop_oneof![6 => Just(0), 1 => Just(130), 1 => Just(KEY_SIZE_MAX - 5)];
        (vec(0..3u8, 0..2), padding, vec(0..3u8, 0..5))
            .prop_map(|(start, padding, end)| [start, vec![1; padding], end].concat())
    }

    fn batch() -> impl Strategy<Value = Batch> {
        let length = prop_oneof![4 => 0..40usize, 1 => 0..=ENTRY_SIZE_MAX - KEY_SIZE_MAX];
        let value = (length, 0..3u8).prop_map(|(length, byte)| vec![byte; length]);
        btree_map(key(), proptest::option::weighted(0.7, value), 1..30)
    }

    /// Returns the size after the edits, if they fit. Their change must give the very bytes that making them does.
    fn edit_in_place(
        old: &Body,
        edits: &[Edit],
        rows: &dyn Describe,
        change: &mut Vec<u8>,
    ) -> Option<usize> {
        let (mut made, mut replayed, mut edits) = (*old, *old, edits.to_vec());
        let plan = edit::plan(Node::new(old), &mut edits, rows)?;
        edit::make(&mut made, &edits, change);
        change::apply(&mut replayed, change);
        assert!(made == replayed && change.len() <= plan.log_bytes);
        Some(plan.node_size)
    }

    /// Applies a batch to a level of leaves, through the changes that the log would hold.
    fn apply_batch(leaves: Vec<Body>, batch: &Batch) -> Vec<Body> {
        let mut after = Vec::new();
        for old in leaves {
            let node = Node::new(&old);
            let edits = batch.iter().map(|(key, value)| Edit::new(0, key, value.as_deref(), None));
            let edits: Vec<Edit> = edits.filter(|edit| node.covers(Place::at(edit.key))).collect();
            let mut changes = vec![Vec::new()];
            let size = edit_in_place(&old, &edits, &PlainRows, &mut changes[0]);
            assert_eq!(edit_in_place(&old, &edits, &NoRows, &mut Vec::new()), size);
            assert_eq!(edit_in_place(&old, &edits, &WithOldValues, &mut Vec::new()), size);
            if size.is_none() {
                let split = Split::new(node, &edits, &PlainRows, None);
                let pages = vec![PageId(9); split.piece_count()];
                changes.resize(pages.len(), Vec::new());
                split.shrink(&pages, &mut changes[0]);
                (1..pages.len()).for_each(|piece| split.image(piece, &pages, &mut changes[piece]));
            }
            let logged = changes.iter().flat_map(|change| change::rows(change).unwrap());
            let effective =
                edits.iter().filter(|it| it.value.is_some() || node.search(it.key).is_ok());
            let logged = logged.map(|row| {
                (row.key, (row.operation != crate::Operation::Delete).then_some(row.value))
            });
            assert!(logged.eq(effective.map(|it| (it.key, it.value))), "each row is logged once");
            for change in changes {
                let mut body = old;
                change::apply(&mut body, &change);
                assert!(size.is_none_or(|size| size == Node::new(&body).size()));
                after.push(body);
            }
        }
        after
    }

    fn empty_level() -> Vec<Body> {
        let mut body = [0; BODY_SIZE];
        node::format(&mut body, Shape::whole(TreeId::ROOT, 0));
        vec![body]
    }

    proptest! {
        #[test]
        fn leaves_hold_what_a_map_holds(batches in vec(batch(), 1..20)) {
            let (mut leaves, mut model) = (empty_level(), Batch::new());
            for batch in batches {
                leaves = apply_batch(leaves, &batch);
                model.extend(batch);
                model.retain(|_, value| value.is_some());
                let (mut held, mut low) = (Vec::new(), Some(&[][..]));
                for node in leaves.iter().map(|body| Node::new(body)) {
                    prop_assert_eq!(node.verify(), Ok(()));
                    prop_assert_eq!(Some(node.low()), low);
                    low = node.high();
                    held.extend(node.entries().map(|(key, value)| (key.to_vec(), Some(value.to_vec()))));
                }
                prop_assert_eq!(low, None);
                prop_assert_eq!(held, Vec::from_iter(model.clone()));
            }
        }
    }

    /// As the catalog's rows are logged.
    struct WithOldValues;

    impl Describe for WithOldValues {
        fn describe(&self, edited: &crate::Edited) -> Option<crate::Meaning> {
            PlainRows.describe(edited).map(|it| crate::Meaning { logs_old: true, ..it })
        }
    }

    proptest! {
        /// Release 0.3 replays these steps in the long way.
        #[test]
        fn resizing_and_cutting_off_leave_the_bytes_of_the_long_way(
            batches in vec(batch(), 1..6),
            length in prop_oneof![0..40usize, 120..136usize, 0..1000usize],
        ) {
            let value = vec![7; length];
            for old in batches.iter().fold(empty_level(), apply_batch) {
                let node = Node::new(&old);
                for index in 0..node.count() {
                    let (cell, mut short, mut long) = (node.cell(index), old, old);
                    node::remove(&mut long, index);
                    let fits = node::try_insert(&mut long, index, cell.suffix, &value);
                    prop_assert_eq!(node::replace(&mut short, index, &value), fits);
                    if fits.is_some() && length != cell.value.len() {
                        prop_assert!(short[HEADER_SIZE..] == long[HEADER_SIZE..]);
                        prop_assert_eq!(Node::new(&short).size(), Node::new(&long).size());
                    }

                    let high = node.entry(index).0.to_vec();
                    if index > 0 {
                        let (next, mut short, mut long) = ((&high[..], PageId(5)), old, [0; BODY_SIZE]);
                        let shape = Shape { next: Some(next), ..node.shape() };
                        let fits = shape.size(node.entries().take(index)) <= BODY_SIZE;
                        prop_assert_eq!(node::cut_off(&mut short, index, next).is_some(), fits);
                        if fits {
                            node::build(&mut long, shape, node.entries().take(index));
                            prop_assert!(short == long);
                        }
                    }
                }
            }
        }
    }

    #[test]
    fn interleaved_ascending_runs_leave_their_pages_full() {
        let mut leaves = empty_level();
        for number in 0..3000u16 {
            for account in 0..3 {
                let key = [&[account][..], &number.to_be_bytes()].concat();
                leaves = apply_batch(leaves, &Batch::from([(key, Some(vec![7; 24]))]));
            }
        }
        let used: usize = leaves.iter().map(|body| Node::new(body).size()).sum();
        assert!(used > leaves.len() * BODY_SIZE * 85 / 100, "{used} bytes in {}", leaves.len());
    }

    #[test]
    fn an_update_that_is_no_row_logs_only_the_bytes_that_changed() {
        let mut value = vec![5; 200];
        let leaves = apply_batch(empty_level(), &Batch::from([(vec![1], Some(value.clone()))]));
        value[100] = 6;
        let mut change = Vec::new();
        edit_in_place(&leaves[0], &[Edit::new(0, &[1], Some(&value), None)], &NoRows, &mut change);
        assert_eq!(change.len(), 6);
    }
}
