//! A tree's node, in formats 2 and 4 of the trees. They differ only in the marks.
//!
//! ```text
//! header | low fence | high fence | slots ->      free      <- cells
//!
//! header  kind u8, level u8; u16 each: count, start of the cells, their bytes, a hint, prefix length,
//!         low length, high length; u64 each: the tree's root, its birth, the right sibling; the marks
//! slot    offset of the cell u16, first two bytes of the suffix
//! cell    suffix length, value length, suffix, value
//! ```

use conclave_pages::{BODY_SIZE, Body};

const KIND: u8 = 1;
const SLOT_BYTES: usize = 4;

/// Each is the size of its header.
#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    WithoutMarks = 40,
    /// Only nodes whose marks are zero are decoded or made.
    WithMarks = 48,
}

/// A key, or what a cell has of it, and a value.
pub type Entry = (Vec<u8>, Vec<u8>);

#[derive(Clone, Debug, Default, PartialEq, serde::Deserialize)]
pub struct Shape {
    /// Its root page, and its birth.
    pub tree: [u64; 2],
    pub level: u8,
    pub low: Vec<u8>,
    /// The high fence, and the right sibling.
    pub next: Option<(Vec<u8>, u64)>,
}

#[derive(Debug, PartialEq)]
pub struct Node {
    pub shape: Shape,
    /// Each key lacks what the fences share. The first of an inner node is the low fence, and is empty.
    pub cells: Vec<Entry>,
}

impl Shape {
    fn high(&self) -> &[u8] {
        self.next.as_ref().map_or(&[], |(high, _)| high)
    }

    fn prefix(&self) -> &[u8] {
        &self.low[..self.low.iter().zip(self.high()).take_while(|(a, b)| a == b).count()]
    }

    fn suffixes<'e>(&self, entries: &'e [Entry]) -> impl Iterator<Item = (&'e [u8], &'e [u8])> {
        let (shared, is_inner) = (self.prefix().len(), self.level > 0);
        entries.iter().enumerate().map(move |(index, (key, value))| {
            (&key[if is_inner && index == 0 { key.len() } else { shared }..], &value[..])
        })
    }

    fn has_room_for(&self, entries: &[Entry]) -> bool {
        let counted = |bytes: &[u8]| bytes.len() + if bytes.len() < 0x80 { 1 } else { 2 };
        let cells = self.suffixes(entries).map(|it| SLOT_BYTES + counted(it.0) + counted(it.1));
        let start = Format::WithMarks as usize + self.low.len() + self.high().len();
        start + cells.sum::<usize>() <= BODY_SIZE
    }
}

impl Node {
    pub fn new(shape: Shape, entries: &[Entry]) -> Self {
        let cells =
            shape.suffixes(entries).map(|(key, value)| (key.into(), value.into())).collect();
        Self { shape, cells }
    }

    /// With their whole keys.
    pub fn entries(&self) -> Vec<Entry> {
        let entry = |(index, (suffix, value)): (usize, &Entry)| {
            let is_low = self.shape.level > 0 && index == 0;
            let prefix = if is_low { &self.shape.low } else { self.shape.prefix() };
            ([prefix, if is_low { &[] } else { suffix }].concat(), value.clone())
        };
        self.cells.iter().enumerate().map(entry).collect()
    }

    /// `None` if the page holds no node.
    pub fn decode(body: &Body, format: Format) -> Option<Self> {
        let short =
            |at: usize| Some(usize::from(u16::from_le_bytes(*body.get(at..)?.first_chunk()?)));
        let wide = |at: usize| body[at..].first_chunk().copied().map(u64::from_le_bytes);
        let mut rest = Some(&body[format as usize..]).filter(|_| body[0] == KIND)?;
        let (low, high) = (rest.split_off(..short(12)?)?, rest.split_off(..short(14)?)?);
        let next = (!high.is_empty()).then_some((high.into(), wide(32)?));
        let cell = |index| {
            take_cell(&mut body.get(short(BODY_SIZE - rest.len() + index * SLOT_BYTES)?..)?)
        };
        let shape = Shape { tree: [wide(16)?, wide(24)?], level: body[1], low: low.into(), next };
        Some(Self { shape, cells: (0..short(2)?).map(cell).collect::<Option<_>>()? })
    }

    /// `None` if it does not fit.
    pub fn encode(&self, format: Format) -> Option<Body> {
        let (Self { shape, cells }, mut body) = (self, [0; BODY_SIZE]);
        let (mut slots, mut start) = (Vec::new(), BODY_SIZE);
        for (suffix, value) in cells {
            let cell = [&length(suffix.len())[..], &length(value.len()), suffix, value].concat();
            start = start.checked_sub(cell.len())?;
            body[start..][..cell.len()].copy_from_slice(&cell);
            slots.extend((start as u16).to_le_bytes());
            slots.extend(suffix.iter().chain(&[0, 0]).take(2));
        }
        let (low, high, mut front) = (&shape.low[..], shape.high(), vec![KIND, shape.level]);
        let shorts =
            [cells.len(), start, BODY_SIZE - start, 0, shape.prefix().len(), low.len(), high.len()];
        front.extend(shorts.into_iter().flat_map(|it| (it as u16).to_le_bytes()));
        let right = shape.next.as_ref().map_or(0, |(_, right)| *right);
        front.extend(shape.tree.into_iter().chain([right]).flat_map(u64::to_le_bytes));
        front.resize(format as usize, 0);
        front.extend([low, high, &slots].concat());
        body[..start].get_mut(..front.len())?.copy_from_slice(&front);
        Some(body)
    }
}

/// Spreads `entries` over as many nodes with marks as they need. The first node is to be at `page`, and
/// comes first. A root grows new levels. Any other node gets siblings that its parent does not list, as
/// after a split, and whoever first follows the link posts them.
pub fn spread(
    page: u64,
    mut shape: Shape,
    mut entries: Vec<Entry>,
    new_page: &mut impl FnMut() -> u64,
) -> Vec<(u64, Node)> {
    let mut lower = Vec::new();
    while page == shape.tree[0] && !shape.has_room_for(&entries) {
        let level = spread_over_level(new_page(), &shape, &entries, new_page);
        let child =
            |page: u64| page.to_le_bytes()[..8 - page.leading_zeros() as usize / 8].to_vec();
        entries = level.iter().map(|(page, node)| (node.shape.low.clone(), child(*page))).collect();
        shape.level += 1;
        lower.extend(level);
    }
    spread_over_level(page, &shape, &entries, new_page).into_iter().chain(lower).collect()
}

fn spread_over_level(
    mut page: u64,
    whole: &Shape,
    mut entries: &[Entry],
    new_page: &mut impl FnMut() -> u64,
) -> Vec<(u64, Node)> {
    let (mut nodes, mut rest) = (Vec::new(), whole.clone());
    while entries.len() > BODY_SIZE / SLOT_BYTES || !rest.has_room_for(entries) {
        let right = new_page();
        let left =
            |count: usize| Shape { next: Some((entries[count].0.clone(), right)), ..rest.clone() };
        // Any one entry fits between any two fences.
        let fitting = (2..entries.len()).take_while(|&it| left(it).has_room_for(&entries[..it]));
        let count = fitting.last().unwrap_or(1);
        nodes.push((page, Node::new(left(count), &entries[..count])));
        (page, entries) = (right, &entries[count..]);
        rest.low.clone_from(&entries[0].0);
    }
    nodes.push((page, Node::new(rest, entries)));
    nodes
}

/// One byte below 128, and otherwise two.
fn length(length: usize) -> Vec<u8> {
    if length < 0x80 { vec![length as u8] } else { (length as u16 | 0x8000).to_be_bytes().into() }
}

pub fn take_length(input: &mut &[u8]) -> Option<usize> {
    let first = usize::from(*input.split_off_first()?);
    if first < 0x80 {
        return Some(first);
    }
    Some((first & 0x7F) << 8 | usize::from(*input.split_off_first()?))
}

pub fn take_cell(input: &mut &[u8]) -> Option<Entry> {
    let (suffix, value) = (take_length(input)?, take_length(input)?);
    Some((input.split_off(..suffix)?.into(), input.split_off(..value)?.into()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;

    use super::*;

    fn rows_below(page: u64, nodes: &BTreeMap<u64, Node>) -> Vec<Entry> {
        if nodes[&page].shape.level == 0 {
            return nodes[&page].entries();
        }
        let below = |(low, mut child): Entry| {
            child.resize(8, 0);
            let child = u64::from_le_bytes(child.try_into().unwrap());
            assert_eq!(nodes[&child].shape.low, low);
            rows_below(child, nodes)
        };
        nodes[&page].entries().into_iter().flat_map(below).collect()
    }

    proptest! {
        #[test]
        fn entries_of_any_size_are_spread_over_nodes_that_fit(
            rows in btree_map(vec(0..2_u8, 1..=960), vec(any::<u8>(), 0..=1000), 0..40),
            page in 7..9_u64,
        ) {
            let (rows, mut pages) = (Vec::from_iter(rows), 300..);
            let shape = Shape { tree: [7, 1], ..Shape::default() };
            let nodes = spread(page, shape, rows.clone(), &mut || pages.next().unwrap());
            let nodes = BTreeMap::from_iter(nodes);
            for node in nodes.values() {
                let body = node.encode(Format::WithMarks).unwrap();
                prop_assert_eq!(&Node::decode(&body, Format::WithMarks).unwrap(), node);
                let is_linked = |(high, right): &(Vec<u8>, u64)| nodes[right].shape.low == *high;
                prop_assert!(node.shape.next.as_ref().is_none_or(is_linked));
            }
            let found = match page {
                7 => rows_below(page, &nodes),
                _ => nodes.values().flat_map(Node::entries).collect(),
            };
            prop_assert_eq!(found, rows);
        }
    }
}
