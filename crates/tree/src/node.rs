//! The layout of a tree's pages. Numbers are little-endian.
//!
//! ```text
//! header | low fence | high fence | slots ->      free      <- cells, with gaps
//!
//! header  kind u8, level u8, then u16 each: count, start of the cells, live bytes in cells,
//!         slot after the latest insertion, prefix length, low length, high length (0 = no bound);
//!         then u64 each: the tree's root, the tree's birth, the right sibling;
//!         then u32 each: a leaf's marks, copied and trimmed
//! slot    offset of the cell u16, first two bytes of the suffix (padded with zeros)
//! cell    suffix length, value length (one byte below 128, else two), suffix, value
//! ```
//!
//! A node holds the keys from its low fence up to, but not including, its high fence. They all
//! begin with what the two fences share, so cells hold only the rest. The two bytes in each slot
//! let a search of a page that is not in the processor's cache touch few cells.
//!
//! In an inner node each value is a child's page number, and each key that child's low fence. The
//! first key would repeat the node's own low fence, and is stored empty.
//!
//! Nothing here depends on the body's length, so that cached nodes can use a roomier one.

use std::cmp::Ordering;
use std::num::NonZeroUsize;
use std::ptr::NonNull;

use conclave_pages::{Body, PageId};
use conclave_types::KeyBuffer;
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

use crate::key::{Key, Place, Side, common_prefix_length, compare};
use crate::{Generation, Marks, TreeId};

pub(crate) const HEADER_SIZE: usize = 48;
pub(crate) const SLOT_SIZE: usize = 4;

const CACHE_LINE_BYTES: usize = 64;
const PREFETCHED_LINES: usize = 9;
/// Where more keys than this begin alike, a search touches too few of them.
const PREFETCHED_CELLS_MAX: usize = 8;

const LEVEL: usize = 1;
const COUNT: usize = 2;
const CELLS_START: usize = 4;
const CELLS_LIVE: usize = 6;
const AFTER_INSERTION: usize = 8;
const PREFIX_LENGTH: usize = 10;
const LOW_LENGTH: usize = 12;
const HIGH_LENGTH: usize = 14;
const TREE_ROOT: usize = 16;
const TREE_BIRTH: usize = 24;
const RIGHT: usize = 32;
const MARKS: usize = 40;

/// The first byte of every page.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub(crate) enum Kind {
    Free = 0,
    Node = 1,
    Space = 2,
    Ledger = 3,
    Trunk = 4,
    Condemned = 5,
}

impl Kind {
    #[inline]
    pub fn is(self, body: &[u8]) -> bool {
        body[0] == self as u8
    }
}

/// Everything about a node but its entries. Leaves are on level 0.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shape<'a> {
    pub tree: TreeId,
    pub level: u8,
    pub low: &'a [u8],
    /// The high fence, and the right sibling, whose low fence it is.
    pub next: Option<(&'a [u8], PageId)>,
    pub marks: Marks,
}

impl<'a> Shape<'a> {
    /// The only node of its level.
    pub fn whole(tree: TreeId, level: u8) -> Self {
        Self { tree, level, low: &[], next: None, marks: Marks::default() }
    }

    /// The high fence as it is stored: empty if there is none.
    #[inline]
    pub fn high(&self) -> &'a [u8] {
        self.next.map_or(&[], |(high, _)| high)
    }

    pub fn prefix_length(&self) -> usize {
        common_prefix_length(self.low, self.high())
    }

    /// What a node of this shape stores of `entries`.
    #[inline]
    pub fn cells<'e, Entries: Iterator<Item = (Key<'e>, &'e [u8])>>(
        &self,
        entries: Entries,
    ) -> impl Iterator<Item = (Key<'e>, &'e [u8])> + use<'e, Entries> {
        let prefix_length = self.prefix_length();
        let mut omitted = if self.level > 0 { usize::MAX } else { prefix_length };
        entries.map(move |(key, value)| {
            (key.skip(key.len().min(std::mem::replace(&mut omitted, prefix_length))), value)
        })
    }

    /// The bytes that a node of this shape needs for `entries`.
    #[inline]
    pub fn size<'e>(&self, entries: impl Iterator<Item = (Key<'e>, &'e [u8])>) -> usize {
        let cells = self.cells(entries);
        let entries: usize =
            cells.map(|(suffix, value)| entry_size(suffix.len(), value.len())).sum();
        HEADER_SIZE + self.low.len() + self.high().len() + entries
    }
}

/// Where a place lies, seen from some page that was thought to cover it.
#[derive(Clone, Copy)]
pub(crate) enum Bearing<'a> {
    Here(Node<'a>),
    /// The node has split: go on to the sibling that begins at this fence.
    Right(&'a [u8], PageId),
    /// The page is no node on the way there.
    Stray,
}

impl<'a> Bearing<'a> {
    #[inline]
    pub fn of(body: &'a [u8], tree: TreeId, level: u8, place: Place) -> Self {
        let Some(node) = Node::of(body, tree).filter(|node| node.level() == level) else {
            return Self::Stray;
        };
        match node.next() {
            Some((high, right)) if place.reaches(high) => Self::Right(high, right),
            _ if place.reaches(node.low()) => Self::Here(node),
            _ => Self::Stray,
        }
    }
}

/// A view of a page that holds a node.
#[derive(Clone, Copy)]
pub(crate) struct Node<'a> {
    body: &'a [u8],
    slots: &'a [[u8; SLOT_SIZE]],
}

impl<'a> Node<'a> {
    #[inline(always)]
    pub fn new(body: &'a [u8]) -> Self {
        Self::any(body).unwrap_or_else(|| panic!("a page of kind {} was taken for a node", body[0]))
    }

    #[inline(always)]
    pub fn any(body: &'a [u8]) -> Option<Self> {
        let body = Some(body).filter(|body| Kind::Node.is(body))?;
        let slots = body.get(slots_start(body)..)?.get(..get(body, COUNT) * SLOT_SIZE)?;
        Some(Self { body, slots: slots.as_chunks().0 })
    }

    /// The node in `body`, if there is one and it belongs to `tree`.
    #[inline(always)]
    pub fn of(body: &'a [u8], tree: TreeId) -> Option<Self> {
        Self::any(body).filter(|node| node.tree() == tree)
    }

    pub fn body(self) -> &'a [u8] {
        self.body
    }

    #[inline]
    pub fn tree(self) -> TreeId {
        let root = PageId(get_wide(self.body, TREE_ROOT));
        TreeId { root, birth: get_wide(self.body, TREE_BIRTH) }
    }

    #[inline]
    pub fn level(self) -> u8 {
        self.body[LEVEL]
    }

    #[inline]
    pub fn count(self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn low(self) -> &'a [u8] {
        &self.body[HEADER_SIZE..][..get(self.body, LOW_LENGTH)]
    }

    /// The high fence and the right sibling.
    #[inline]
    pub fn next(self) -> Option<(&'a [u8], PageId)> {
        let high = &self.body[HEADER_SIZE + get(self.body, LOW_LENGTH)..slots_start(self.body)];
        (!high.is_empty()).then(|| (high, PageId(get_wide(self.body, RIGHT))))
    }

    #[inline]
    pub fn high(self) -> Option<&'a [u8]> {
        self.next().map(|(high, _)| high)
    }

    pub fn shape(self) -> Shape<'a> {
        let (low, next, marks) = (self.low(), self.next(), self.marks());
        Shape { tree: self.tree(), level: self.level(), low, next, marks }
    }

    #[inline]
    pub fn marks(self) -> Marks {
        let both = get_wide(self.body, MARKS);
        Marks { copied: Generation(both as u32), trimmed: Generation((both >> 32) as u32) }
    }

    #[inline]
    pub fn prefix(self) -> &'a [u8] {
        &self.body[HEADER_SIZE..][..get(self.body, PREFIX_LENGTH)]
    }

    /// The bytes in use, not counting gaps between cells.
    #[inline]
    pub fn size(self) -> usize {
        slots_start(self.body) + self.count() * SLOT_SIZE + get(self.body, CELLS_LIVE)
    }

    /// Whether an insertion at `index` would directly follow the one before.
    pub fn continues_run(self, index: usize) -> bool {
        index > 0 && index == get(self.body, AFTER_INSERTION)
    }

    pub fn covers(self, place: Place) -> bool {
        place.reaches(self.low()) && !self.high().is_some_and(|high| place.reaches(high))
    }

    /// The same for a key that a search has `found` so. Only beyond the first or last entry does it take a fence to tell.
    #[inline(always)]
    pub fn covers_searched(self, key: &[u8], found: Result<usize, usize>) -> bool {
        let Err(index) = found else { return true };
        (index > 0 || compare(key, self.low()).is_ge())
            && (index < self.count() || self.high().is_none_or(|high| compare(key, high).is_lt()))
    }

    #[inline(always)]
    pub fn cell(self, index: usize) -> Cell<'a> {
        Cell::parse(&self.body[self.offset(index)..])
    }

    /// All that a search needs of a cell.
    #[inline(always)]
    fn suffix(self, index: usize) -> &'a [u8] {
        match &self.body[self.offset(index)..] {
            [length @ ..0x80, ..0x80, rest @ ..] => &rest[..usize::from(*length)],
            cell => Cell::parse(cell).suffix,
        }
    }

    #[inline]
    fn offset(self, index: usize) -> usize {
        get(&self.slots[index], 0)
    }

    #[inline(always)]
    pub fn entry(self, index: usize) -> (Key<'a>, &'a [u8]) {
        let (prefix, cell) = (self.prefix(), self.cell(index));
        let is_low = index == 0 && self.level() > 0;
        let suffix = if is_low { &self.low()[prefix.len()..] } else { cell.suffix };
        (Key { prefix, suffix }, cell.value)
    }

    pub fn entries(self) -> impl ExactSizeIterator<Item = (Key<'a>, &'a [u8])> + Clone {
        let (prefix, lows) = (self.prefix(), usize::from(self.level() > 0));
        (0..self.count()).map(
            #[inline(always)]
            move |index| {
                let Cell { suffix, value, .. } = self.cell(index);
                (
                    Key {
                        prefix,
                        suffix: if index < lows { &self.low()[prefix.len()..] } else { suffix },
                    },
                    value,
                )
            },
        )
    }

    /// The index of `key`, or else where it would go. It may lie outside the node's range.
    pub fn search(self, key: &[u8]) -> Result<usize, usize> {
        let prefix = self.prefix();
        let parts = key.split_at_checked(prefix.len());
        let Some((_, suffix)) = parts.filter(|(start, _)| compare(start, prefix).is_eq()) else {
            return Err(if key < prefix { 0 } else { self.count() });
        };
        let wanted = u16::from_be_bytes(head(suffix));
        let below = &self.slots[..self.slots.partition_point(|slot| head_in(slot) <= wanted)];
        let Some((_, others)) = below.split_last().filter(|(last, _)| head_in(last) == wanted)
        else {
            return Err(below.len());
        };
        // The last that begins alike comes first. It is often the only one, and new keys tend to follow it.
        let mut end = others.len();
        match compare(self.suffix(end), suffix) {
            Ordering::Less => return Err(below.len()),
            Ordering::Equal => return Ok(end),
            Ordering::Greater if others.last().is_none_or(|it| head_in(it) != wanted) => {
                return Err(end);
            }
            Ordering::Greater => {}
        }
        let mut start = others.partition_point(|slot| head_in(slot) < wanted);
        while start < end {
            let middle = start.midpoint(end);
            match compare(self.suffix(middle), suffix) {
                Ordering::Less => start = middle + 1,
                Ordering::Greater => end = middle,
                Ordering::Equal => return Ok(middle),
            }
        }
        Err(start)
    }

    /// Has the processor load the cells that a search for `key` may read, and the room for a new one.
    #[inline]
    pub fn prefetch_cells(self, Place { key, side }: Place) {
        let suffix = key.get(get(self.body, PREFIX_LENGTH)..).unwrap_or_default();
        // The keys just below a short suffix have lower heads.
        let is_lower = side == Side::Below && suffix.len() <= size_of::<u16>();
        let wanted = u16::from_be_bytes(head(suffix)).wrapping_sub(is_lower.into());
        let below = &self.slots[..self.slots.partition_point(|slot| head_in(slot) <= wanted)];
        if let Some(last) = below.last().map(head_in) {
            let alike = below.iter().rev().take_while(|slot| head_in(slot) == last);
            alike.take(PREFETCHED_CELLS_MAX).for_each(|it| prefetch_index(self.body, get(it, 0)));
        }
        self.prefetch_room();
    }

    /// Cells lie in the order of their arrival, so the processor cannot foresee a pass over the entries.
    pub fn prefetch_all_cells(self) {
        let lines = (get(self.body, CELLS_START)..self.body.len()).step_by(CACHE_LINE_BYTES);
        lines.for_each(|offset| prefetch_index(self.body, offset));
    }

    #[inline]
    pub fn prefetch_cell(self, index: usize) {
        self.slots.get(index).inspect(|slot| prefetch_index(self.body, get(*slot, 0)));
    }

    #[inline]
    pub fn prefetch_room(self) {
        prefetch_index(self.body, get(self.body, CELLS_START).saturating_sub(CACHE_LINE_BYTES / 2));
    }

    /// The index of the child that leads to `place`, which this inner node must cover.
    pub fn child_index(self, place: Place) -> usize {
        match place.side {
            Side::Last => self.count() - 1,
            Side::At => self.search(place.key).unwrap_or_else(|index| index - 1),
            Side::Below => self.search(place.key).unwrap_or_else(|index| index) - 1,
        }
    }

    pub fn child(self, index: usize) -> PageId {
        let bytes = self.cell(index).value.iter().rev();
        PageId(bytes.fold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    /// Checks everything that can be checked of a node on its own, whatever its bytes are.
    pub fn verify(self) -> Result<(), &'static str> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        require(self.high().is_none_or(|high| self.low() < high), "its fences are out of order")?;
        require(
            get(self.body, PREFIX_LENGTH) == self.shape().prefix_length(),
            "its prefix is wrong",
        )?;
        require(self.marks().trimmed <= self.marks().copied, "it was trimmed and not copied")?;
        require(self.level() == 0 || self.count() > 0, "it has no child")?;
        let cells_start = get(self.body, CELLS_START);
        let slots_end = slots_start(self.body) + self.count() * SLOT_SIZE;
        require(slots_end <= cells_start, "its slots run into its cells")?;
        require(cells_start <= self.body.len(), "its cells begin beyond its end")?;
        require(
            get(self.body, AFTER_INSERTION) <= self.count(),
            "its latest insertion is not there",
        )?;
        let mut cells = Vec::with_capacity(self.count());
        let mut previous: Option<Vec<u8>> = None;
        let mut live = 0;
        for index in 0..self.count() {
            let inside = (cells_start..self.body.len()).contains(&self.offset(index));
            require(inside, "a slot points outside the cells")?;
            let cell =
                Cell::try_parse(&self.body[self.offset(index)..]).ok_or("a cell is cut short")?;
            let key = self.entry(index).0.to_vec();
            require(
                self.level() == 0 || index > 0 || cell.suffix.is_empty(),
                "its first key is stored",
            )?;
            require(self.level() == 0 || cell.value.len() <= 8, "a child's number is too long")?;
            cells.push(self.offset(index)..self.offset(index) + cell.bytes.len());
            require(self.slots[index][2..] == head(cell.suffix), "a slot differs from its key")?;
            require(self.covers(Place::at(&key)), "a key lies outside its fences")?;
            require(previous.is_none_or(|previous| previous < key), "its keys are out of order")?;
            previous = Some(key);
            live += cell.bytes.len();
        }
        cells.sort_unstable_by_key(|cell| cell.start);
        require(cells.is_sorted_by(|a, b| a.end <= b.start), "its cells overlap")?;
        require(live == get(self.body, CELLS_LIVE), "its count of live bytes is wrong")
    }
}

/// One entry as it is stored.
#[derive(Clone, Copy)]
pub(crate) struct Cell<'a> {
    pub bytes: &'a [u8],
    pub suffix: &'a [u8],
    pub value: &'a [u8],
}

impl<'a> Cell<'a> {
    /// The cell at the start of `bytes`.
    #[inline(always)]
    pub fn parse(bytes: &'a [u8]) -> Self {
        Self::try_parse(bytes).expect("a cell is cut short")
    }

    #[inline(always)]
    pub fn try_parse(bytes: &'a [u8]) -> Option<Self> {
        let (start, suffix_length, value_length) = match *bytes {
            [suffix @ ..0x80, value @ ..0x80, ..] => (2, suffix.into(), value.into()),
            _ => Self::long_lengths(bytes)?,
        };
        let [start, suffix_length, value_length] =
            [start, suffix_length, value_length].map(usize::from);
        let bytes = bytes.get(..start + suffix_length + value_length)?;
        let (suffix, value) = bytes[start..].split_at(suffix_length);
        Some(Self { bytes, suffix, value })
    }

    /// The length of its suffix, and that with the value, once a longer prefix has taken `dropped` bytes.
    #[inline(always)]
    pub fn parts(self, dropped: usize) -> (usize, [&'a [u8]; 1]) {
        let length = self.suffix.len().saturating_sub(dropped);
        (length, [&self.bytes[self.bytes.len() - self.value.len() - length..]])
    }

    /// Where the suffix begins, its length, and that of the value.
    #[cold]
    fn long_lengths(bytes: &[u8]) -> Option<(u16, u16, u16)> {
        let mut rest = bytes;
        let (suffix_length, value_length) = (take_length(&mut rest)?, take_length(&mut rest)?);
        Some(((bytes.len() - rest.len()) as u16, suffix_length as u16, value_length as u16))
    }

    #[inline]
    pub fn encode(suffix: Key, value: &[u8], output: &mut Vec<u8>) {
        put_length(suffix.len(), output);
        put_length(value.len(), output);
        suffix.append_to(output);
        output.extend_from_slice(value);
    }
}

/// Where a page's body has been in memory. It is good only for prefetching, which reads nothing and cannot fail.
#[derive(Clone, Copy)]
pub(crate) struct Address(NonZeroUsize);

impl Address {
    #[inline]
    pub fn of(body: &Body) -> Self {
        Self(NonNull::from(body).addr())
    }

    #[inline(always)]
    pub fn prefetch(self, line: usize) {
        let (base, address) =
            (<&[u8]>::default(), self.0.get().wrapping_add(line * CACHE_LINE_BYTES));
        prefetch_index(base, address.wrapping_sub(base.as_ptr().addr()));
    }

    /// Has the processor load a typical leaf's header, fences and slots.
    #[inline(always)]
    pub fn prefetch_slots(self) {
        (0..PREFETCHED_LINES).for_each(|line| self.prefetch(line));
    }
}

/// The room that an entry takes in a node, with its slot.
#[inline(always)]
pub(crate) const fn entry_size(suffix_length: usize, value_length: usize) -> usize {
    let lengths = 2 + (suffix_length >= 0x80) as usize + (value_length >= 0x80) as usize;
    SLOT_SIZE + lengths + suffix_length + value_length
}

/// The value that names `child` in an inner node.
pub(crate) fn child_value(child: PageId) -> SmallVec<[u8; 8]> {
    let length = 8 - child.0.leading_zeros() as usize / 8;
    SmallVec::from_slice(&child.0.to_le_bytes()[..length])
}

/// Makes `body` an empty node.
#[cfg(test)]
pub(crate) fn format(body: &mut [u8], shape: Shape) {
    build(body, shape, std::iter::empty());
}

fn set_shape(body: &mut [u8], shape: Shape) {
    body[0] = Kind::Node as u8;
    body[LEVEL] = shape.level;
    set(body, PREFIX_LENGTH, shape.prefix_length());
    set(body, LOW_LENGTH, shape.low.len());
    set(body, HIGH_LENGTH, shape.high().len());
    let right = shape.next.map_or(0, |(_, right)| right.0);
    for (at, number) in
        [(TREE_ROOT, shape.tree.root.0), (TREE_BIRTH, shape.tree.birth), (RIGHT, right)]
    {
        body[at..at + 8].copy_from_slice(&number.to_le_bytes());
    }
    set_marks(body, shape.marks);
    let (low, high) = body[HEADER_SIZE..].split_at_mut(shape.low.len());
    low.copy_from_slice(shape.low);
    high[..shape.high().len()].copy_from_slice(shape.high());
}

pub(crate) fn set_marks(body: &mut [u8], marks: Marks) {
    let both = u64::from(marks.trimmed.0) << 32 | u64::from(marks.copied.0);
    body[MARKS..HEADER_SIZE].copy_from_slice(&both.to_le_bytes());
}

/// Makes `body` a node that holds `entries`, which must fit.
pub(crate) fn build<'e>(
    body: &mut [u8],
    shape: Shape,
    entries: impl Iterator<Item = (Key<'e>, &'e [u8])>,
) {
    let parts = |(key, value): (Key<'e>, _)| (key.len(), [key.prefix, key.suffix, value]);
    fill(body, shape, shape.cells(entries).map(parts)).expect("a node overflowed");
}

/// Keeps only so many entries, below a new high fence. `None` if they do not fit.
#[inline(never)] // It copies a page onto the stack.
pub(crate) fn cut_off(body: &mut Body, kept: usize, next: (&[u8], PageId)) -> Option<()> {
    let old = *body;
    let old = Node::any(&old)?;
    let shape = Shape { next: Some(next), ..old.shape() };
    let cells = (0..kept.min(old.count())).map(|index| old.cell(index));
    match shape.prefix_length().checked_sub(old.prefix().len()) {
        Some(dropped) => fill(body, shape, cells.map(|cell| cell.parts(dropped))),
        None => (shape.size(old.entries().take(kept)) <= body.len())
            .then(|| build(body, shape, old.entries().take(kept))),
    }
}

/// Makes `body` a node with these cells, just as inserting each at the end would. Each is the length of
/// its suffix, and the parts of that and of its value. `None` if they do not fit.
#[inline]
pub(crate) fn fill<'e, const PARTS: usize>(
    body: &mut [u8],
    shape: Shape,
    cells: impl Iterator<Item = (usize, [&'e [u8]; PARTS])>,
) -> Option<()> {
    let slots_start = shape.size(std::iter::empty());
    (slots_start <= body.len()).then(|| set_shape(body, shape))?;
    let (mut count, mut offset) = (0, body.len());
    let mut room = &mut body[slots_start..];
    for (suffix_length, parts) in cells {
        let value_length = parts.iter().map(|part| part.len()).sum::<usize>() - suffix_length;
        let length = entry_size(suffix_length, value_length) - SLOT_SIZE;
        let (slot, rest) = room.split_first_chunk_mut()?;
        let (rest, cell) = rest.split_at_mut(rest.len().checked_sub(length)?);
        (room, count, offset) = (rest, count + 1, offset - length);
        let bytes = write_cell(cell, (suffix_length, value_length), parts);
        *slot = slot_for(
            offset,
            parts[0].get(..suffix_length).unwrap_or_else(|| &bytes[..suffix_length]),
        );
    }
    room.fill(0);
    set(body, COUNT, count);
    set(body, CELLS_START, offset);
    set(body, CELLS_LIVE, body.len() - offset);
    set(body, AFTER_INSERTION, count);
    Some(())
}

/// Fills `cell` with the lengths of a suffix and a value, and the parts of these. Returns the parts joined.
#[inline(always)]
fn write_cell<'c, const PARTS: usize>(
    cell: &'c mut [u8],
    lengths: (usize, usize),
    parts: [&[u8]; PARTS],
) -> &'c [u8] {
    let bytes = write_length(lengths.1, write_length(lengths.0, cell));
    let mut rest = &mut *bytes;
    for part in parts {
        let room;
        (room, rest) = rest.split_at_mut(part.len());
        if !part.is_empty() {
            room.copy_from_slice(part);
        }
    }
    bytes
}

#[inline(always)]
fn slot_for(offset: usize, suffix: &[u8]) -> [u8; SLOT_SIZE] {
    let ([low, high], [first, second]) = ((offset as u16).to_le_bytes(), head(suffix));
    [low, high, first, second]
}

/// Adds a cell before the entry at `index`. `None` if that is beyond the entries, or it does not fit.
#[inline(always)]
pub(crate) fn try_insert(body: &mut [u8], index: usize, suffix: &[u8], value: &[u8]) -> Option<()> {
    let (count, length) = (get(body, COUNT), entry_size(suffix.len(), value.len()) - SLOT_SIZE);
    let (slots_end, live) =
        (slots_start(body) + (count + 1) * SLOT_SIZE, get(body, CELLS_LIVE) + length);
    (index <= count && slots_end + live <= body.len()).then_some(())?;
    let slot = slots_start(body) + index * SLOT_SIZE;
    if get(body, CELLS_START) < slots_end + length {
        close_gaps(body);
    }
    let offset = get(body, CELLS_START) - length;
    set(body, COUNT, count + 1);
    set(body, CELLS_START, offset);
    set(body, CELLS_LIVE, live);
    set(body, AFTER_INSERTION, index + 1);
    body.copy_within(slot..slots_end - SLOT_SIZE, slot + SLOT_SIZE);
    body[slot..][..SLOT_SIZE].copy_from_slice(&slot_for(offset, suffix));
    write_cell(&mut body[offset..][..length], (suffix.len(), value.len()), [suffix, value]);
    Some(())
}

pub(crate) fn insert(body: &mut [u8], index: usize, suffix: &[u8], value: &[u8]) {
    try_insert(body, index, suffix, value).expect("a node overflowed, or lacks the slot");
}

/// Gives the entry at `index` another value. `None` if there is no such entry, or it does not fit.
#[inline(always)]
pub(crate) fn replace(body: &mut [u8], index: usize, value: &[u8]) -> Option<()> {
    let node = Node::any(body).filter(|node| index < node.count())?;
    let old = node.cell(index);
    if old.value.len() != value.len() {
        return resize(body, index, value);
    }
    let end = node.offset(index) + old.bytes.len();
    body[end - value.len()..end].copy_from_slice(value);
    Some(())
}

/// Leaves the same bytes as a removal and an insertion, but for the mark of the latest insertion.
#[inline(never)]
fn resize(body: &mut [u8], index: usize, value: &[u8]) -> Option<()> {
    let node = Node::new(body);
    let (old, slots, start) = (node.cell(index), slots_start(body), get(body, CELLS_START));
    let (suffix, old_length) = (KeyBuffer::from_slice(old.suffix), old.bytes.len());
    let length = entry_size(suffix.len(), value.len()) - SLOT_SIZE;
    (node.size() + length - old_length <= body.len()).then_some(())?;
    if start < slots + node.count() * SLOT_SIZE + length {
        let after_insertion = get(body, AFTER_INSERTION);
        remove(body, index);
        insert(body, index, &suffix, value);
        set(body, AFTER_INSERTION, after_insertion);
    } else {
        write_cell(&mut body[start - length..start], (suffix.len(), value.len()), [&suffix, value]);
        set(body, slots + index * SLOT_SIZE, start - length);
        set(body, CELLS_START, start - length);
        set(body, CELLS_LIVE, get(body, CELLS_LIVE) + length - old_length);
    }
    Some(())
}

pub(crate) fn remove(body: &mut [u8], index: usize) {
    let node = Node::new(body);
    let (count, length) = (node.count(), node.cell(index).bytes.len());
    let slots = slots_start(body);
    let slot = slots + index * SLOT_SIZE;
    body.copy_within(slot + SLOT_SIZE..slots + count * SLOT_SIZE, slot);
    set(body, COUNT, count - 1);
    set(body, CELLS_LIVE, get(body, CELLS_LIVE) - length);
    let after_insertion = get(body, AFTER_INSERTION);
    set(body, AFTER_INSERTION, after_insertion - usize::from(index < after_insertion));
}

#[inline(never)]
fn close_gaps(body: &mut [u8]) {
    let old = body.to_vec();
    let node = Node::new(&old);
    let mut offset = body.len();
    for index in 0..node.count() {
        let cell = node.cell(index).bytes;
        offset -= cell.len();
        body[offset..offset + cell.len()].copy_from_slice(cell);
        set(body, slots_start(&old) + index * SLOT_SIZE, offset);
    }
    set(body, CELLS_START, offset);
}

/// Padding with zeros keeps the order: heads that differ sort as their suffixes do.
#[inline]
fn head(suffix: &[u8]) -> [u8; 2] {
    match *suffix {
        [] => [0, 0],
        [first] => [first, 0],
        [first, second, ..] => [first, second],
    }
}

#[inline]
fn head_in(slot: &[u8; SLOT_SIZE]) -> u16 {
    u16::from_be_bytes([slot[2], slot[3]])
}

#[inline(always)]
fn slots_start(body: &[u8]) -> usize {
    HEADER_SIZE + get(body, LOW_LENGTH) + get(body, HIGH_LENGTH)
}

#[inline(always)]
fn get(body: &[u8], at: usize) -> usize {
    usize::from(u16::from_le_bytes(body[at..at + 2].try_into().expect("two bytes")))
}

#[inline]
fn get_wide(body: &[u8], at: usize) -> u64 {
    u64::from_le_bytes(*body[at..].first_chunk().expect("a body is longer than its header"))
}

#[inline(always)]
fn set(body: &mut [u8], at: usize, number: usize) {
    let number = u16::try_from(number).expect("a body is shorter than 64 KiB");
    body[at..at + 2].copy_from_slice(&number.to_le_bytes());
}

/// Appends a number below 2^15, in one byte if it is below 128.
#[inline(always)]
pub(crate) fn put_length(length: usize, output: &mut Vec<u8>) {
    if length < 0x80 {
        output.push(length as u8);
    } else {
        output.extend_from_slice(&long_length(length));
    }
}

/// The same at the start of `room`. Returns what is left of that.
#[inline(always)]
fn write_length(length: usize, room: &mut [u8]) -> &mut [u8] {
    if length < 0x80 {
        room[0] = length as u8;
        return &mut room[1..];
    }
    room[..2].copy_from_slice(&long_length(length));
    &mut room[2..]
}

#[cold]
fn long_length(length: usize) -> [u8; 2] {
    assert!(length < 0x8000, "{length} is no length within a page");
    (length as u16 | 0x8000).to_be_bytes()
}

#[inline]
pub(crate) fn take_length(input: &mut &[u8]) -> Option<usize> {
    let (length, rest) = match *input {
        [first @ ..0x80, rest @ ..] => (usize::from(*first), rest),
        [first, second, rest @ ..] => (usize::from(first & 0x7F) << 8 | usize::from(*second), rest),
        _ => return None,
    };
    *input = rest;
    Some(length)
}
