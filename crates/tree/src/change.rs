//! What the redo log says about one page: a sequence of steps, each a tag and its operands.
//!
//! A change is only ever applied to the very version of the page that it was made for. So it can
//! name entries by their index, and leave out whatever the page already holds.

use conclave_pages::{BODY_SIZE, Body, PageId};
use conclave_types::codec;

use crate::key::{Key, common_prefix_length};
use crate::node::{self, Cell, Kind, Node, SLOT_SIZE, Shape, entry_size, put_length, take_length};
use crate::{Marks, TreeId};

/// Index, cell.
const INSERT: u8 = 1;
/// Index.
const REMOVE: u8 = 2;
/// Index, bytes of the value kept in front, bytes kept at the back, the new bytes between them.
const SPLICE: u8 = 3;
/// Entries kept, the new high fence and right sibling.
const TRUNCATE: u8 = 4;
/// The node's shape, a count, that many cells.
const IMAGE: u8 = 5;
/// The start of the body. The rest becomes zero.
const STORE: u8 = 6;
/// The leaf's new marks.
const MARK: u8 = 7;

type EncodedShape<'a> = (TreeId, u8, &'a [u8], Option<(&'a [u8], u64)>, Marks);

/// Applies a logged change to a page, both when it is made and in recovery.
pub fn apply(body: &mut Body, change: &[u8]) {
    try_apply(body, change).expect("a change is malformed, or was made for another page");
}

fn try_apply(body: &mut Body, mut change: &[u8]) -> Option<()> {
    while let [tag, operands @ ..] = change {
        change = operands;
        step(body, *tag, &mut change)?;
    }
    Some(())
}

fn step(body: &mut Body, tag: u8, input: &mut &[u8]) -> Option<()> {
    let existing = |input: &mut &[u8]| {
        take_length(input).filter(|&index| Node::any(body).is_some_and(|node| index < node.count()))
    };
    match tag {
        INSERT => add(body, take_length(input)?, take_cell(input)?),
        REMOVE => existing(input).map(|index| node::remove(body, index)),
        SPLICE => {
            let (index, front, back) = (existing(input)?, take_length(input)?, take_length(input)?);
            let (middle, node) = (take_bytes(input)?, Node::new(body));
            let old = node.cell(index);
            let size = node.size() - old.bytes.len() - SLOT_SIZE
                + entry_size(old.suffix.len(), front + middle.len() + back);
            (front + back <= old.value.len() && size <= BODY_SIZE)
                .then(|| node::splice(body, index, front, back, middle))
        }
        TRUNCATE => {
            let (kept, (high, right)) = (take_length(input)?, take::<(&[u8], u64)>(input)?);
            let old = *body;
            let old = Node::any(&old)?;
            let shape = Shape { next: Some((high, PageId(right))), ..old.shape() };
            let entries = old.entries().take(kept);
            let is_within = entries.clone().all(|(key, _)| key.len() >= shape.prefix_length());
            (is_within && shape.size(entries.clone()) <= BODY_SIZE)
                .then(|| node::build(body, shape, entries))
        }
        IMAGE => {
            let (tree, level, low, next, marks): EncodedShape = take(input)?;
            let next = next.map(|(high, right)| (high, PageId(right)));
            let shape = Shape { tree, level, low, next, marks };
            (shape.size(std::iter::empty()) <= BODY_SIZE).then(|| node::format(body, shape))?;
            (0..take_length(input)?).try_for_each(|index| add(body, index, take_cell(input)?))
        }
        STORE => {
            let bytes =
                take_bytes(input).filter(|bytes| bytes.first() != Some(&(Kind::Node as u8)))?;
            body.fill(0);
            body.get_mut(..bytes.len()).map(|start| start.copy_from_slice(bytes))
        }
        MARK => Node::any(body).and(take(input)).map(|marks| node::set_marks(body, marks)),
        _ => None,
    }
}

fn add(body: &mut Body, index: usize, cell: Cell) -> Option<()> {
    let node = Node::any(body)?;
    (index <= node.count() && node.size() + SLOT_SIZE + cell.bytes.len() <= BODY_SIZE)
        .then(|| node::insert(body, index, cell))
}

pub(crate) fn insert(index: usize, suffix: &[u8], value: &[u8], output: &mut Vec<u8>) {
    output.push(INSERT);
    put_length(index, output);
    Cell::encode(Key { prefix: &[], suffix }, value, output);
}

pub(crate) fn remove(index: usize, output: &mut Vec<u8>) {
    output.push(REMOVE);
    put_length(index, output);
}

/// Logs only the span in which the two values differ.
pub(crate) fn update(index: usize, old: &[u8], new: &[u8], output: &mut Vec<u8>) {
    let front = common_prefix_length(old, new);
    let from_back = old[front..].iter().rev().zip(new[front..].iter().rev());
    let back = from_back.take_while(|(old, new)| old == new).count();
    output.push(SPLICE);
    for number in [index, front, back] {
        put_length(number, output);
    }
    put_bytes(&new[front..new.len() - back], output);
}

/// Moves the high fence, which costs the log nothing for the entries that stay.
pub(crate) fn truncate(kept: usize, high: &[u8], right: PageId, output: &mut Vec<u8>) {
    output.push(TRUNCATE);
    put_length(kept, output);
    codec::encode_into(&(high, right.0), output);
}

pub(crate) fn image<'e>(
    shape: Shape,
    entries: impl ExactSizeIterator<Item = (Key<'e>, &'e [u8])>,
    output: &mut Vec<u8>,
) {
    output.push(IMAGE);
    let next = shape.next.map(|(high, right)| (high, right.0));
    codec::encode_into::<EncodedShape>(
        &(shape.tree, shape.level, shape.low, next, shape.marks),
        output,
    );
    put_length(entries.len(), output);
    for (index, (key, value)) in entries.enumerate() {
        Cell::encode(shape.stored(index, key), value, output);
    }
}

pub(crate) fn mark(marks: Marks, output: &mut Vec<u8>) {
    output.push(MARK);
    codec::encode_into(&marks, output);
}

/// Replaces the whole body with `bytes` and zeros.
pub(crate) fn store(bytes: &[u8], output: &mut Vec<u8>) {
    output.push(STORE);
    put_bytes(bytes, output);
}

fn put_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    put_length(bytes.len(), output);
    output.extend_from_slice(bytes);
}

fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(input)?;
    input.split_off(..length)
}

fn take_cell<'a>(input: &mut &'a [u8]) -> Option<Cell<'a>> {
    let cell = Cell::try_parse(input)?;
    *input = &input[cell.bytes.len()..];
    Some(cell)
}

fn take<'a, T: serde::Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = codec::decode_prefix(input).ok()?;
    *input = rest;
    Some(value)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::Place;

    /// The change that makes a small node on this level.
    fn sample(level: u8) -> Vec<u8> {
        let shape = Shape {
            low: b"ka",
            next: Some((b"kz", PageId(9))),
            ..Shape::whole(TreeId::ROOT, level)
        };
        let keys: [&[u8]; 5] = [b"ka", b"kb", b"kbbb", b"kbbc", b"km"];
        let mut change = Vec::new();
        image(
            shape,
            keys.iter().map(|key| (Key { prefix: &[], suffix: key }, &b"value"[..])),
            &mut change,
        );
        change
    }

    /// Whatever passes for a node must find its own keys, and take a change.
    fn exercise(body: &[u8]) -> Option<()> {
        let node = Node::any(body).filter(|node| node.verify().is_ok())?;
        for (index, (key, _)) in node.entries().enumerate() {
            let key = key.to_vec();
            if node.level() == 0 {
                assert_eq!(node.search(&key), Ok(index));
            } else {
                assert_eq!(node.child_index(Place::at(&key)), index);
                node.child(index);
            }
        }
        if node.level() == 0 && node.count() > 0 {
            let mut changed = body.to_vec();
            node::remove(&mut changed, 0);
            node::insert(&mut changed, 0, node.cell(0));
            let changed = Node::new(&changed);
            assert_eq!(changed.verify(), Ok(()));
            assert!((0..node.count()).all(|at| changed.cell(at).bytes == node.cell(at).bytes));
        }
        Some(())
    }

    /// Nothing in a node depends on its length, so short ones let the mutations find its parts.
    #[test]
    fn fuzz_tree_pages() {
        const LENGTH: usize = 128;
        let samples = [0, 1].map(|level| {
            let (mut body, mut short) = ([0; BODY_SIZE], [0; LENGTH]);
            apply(&mut body, &sample(level));
            node::build(&mut short, Node::new(&body).shape(), Node::new(&body).entries());
            short
        });
        conclave_simulator::fuzz("tree pages", &[&samples[0], &samples[1]], |input| {
            let mut body = input.to_vec();
            body.resize(LENGTH, 0);
            exercise(&body).map(|()| body)
        });
    }

    #[test]
    fn fuzz_changes_of_tree_pages() {
        let (mut leaf, mut edits, mut stored) = ([0; BODY_SIZE], Vec::new(), Vec::new());
        apply(&mut leaf, &sample(0));
        insert(1, b"aa", b"new", &mut edits);
        update(2, b"value", b"vague, and longer", &mut edits);
        remove(3, &mut edits);
        truncate(3, b"kc", PageId(4), &mut edits);
        store(b"\x02space", &mut stored);
        conclave_simulator::fuzz(
            "changes of tree pages",
            &[&edits, &sample(1), &stored],
            |input| {
                let mut body = leaf;
                try_apply(&mut body, input)?;
                exercise(&body);
                Some(input.to_vec())
            },
        );
    }
}
