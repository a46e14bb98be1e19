//! What the redo log says about one page: a sequence of steps, each a tag and its operands.
//!
//! A change is only ever applied to the very version of the page that it was made for. So it can
//! name entries by their index, and leave out whatever the page already holds. The steps that change
//! a row say more than that: see `row`.

use conclave_pages::{Body, PageId, Prefetch};
use conclave_types::codec;

use crate::key::{Key, common_prefix_length};
use crate::node::{self, Cell, Kind, Node, Shape, put_length, take_length};
use crate::row::{self, Effect, Row};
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

/// Goes by a change's first step, if that is a row.
pub(crate) const PREFETCH: Prefetch = &[
    |body, _| node::Address::of(body).prefetch_slots(),
    |body, change| match (Node::any(body), Effect::of_step(change)) {
        (Some(node), Some(Effect::Insert(_))) => node.prefetch_room(),
        (Some(node), Some(Effect::Replace(slot) | Effect::Remove(slot))) => {
            node.prefetch_cell(slot)
        }
        _ => {}
    },
];

fn try_apply(body: &mut Body, mut change: &[u8]) -> Option<()> {
    while !change.is_empty() {
        Step::take(&mut change)?.apply(body)?;
    }
    Some(())
}

/// The rows among the steps of a change, or `None` if it is malformed.
pub fn rows(change: &[u8]) -> Option<Vec<Row<'_>>> {
    let mut rows = Vec::new();
    append_rows(change, &mut rows).map(|()| rows)
}

pub fn append_rows<'a>(mut change: &'a [u8], rows: &mut Vec<Row<'a>>) -> Option<()> {
    while !change.is_empty() {
        if let Step::Row(row, _) = Step::take(&mut change)? {
            rows.push(row);
        }
    }
    Some(())
}

enum Step<'a> {
    Insert(usize, Cell<'a>),
    Remove(usize),
    Splice { index: usize, front: usize, back: usize, middle: &'a [u8] },
    Truncate { kept: usize, next: (&'a [u8], u64) },
    Image { shape: EncodedShape<'a>, count: usize, cells: &'a [u8] },
    Store(&'a [u8]),
    Mark(Marks),
    Row(Row<'a>, Effect),
}

impl<'a> Step<'a> {
    #[inline(always)]
    fn take(input: &mut &'a [u8]) -> Option<Self> {
        Some(match *input.split_off_first()? {
            INSERT => Self::Insert(take_length(input)?, take_cell(input)?),
            REMOVE => Self::Remove(take_length(input)?),
            SPLICE => Self::Splice {
                index: take_length(input)?,
                front: take_length(input)?,
                back: take_length(input)?,
                middle: take_bytes(input)?,
            },
            TRUNCATE => Self::Truncate { kept: take_length(input)?, next: take(input)? },
            IMAGE => {
                let (shape, count, cells) = (take(input)?, take_length(input)?, *input);
                (0..count).try_for_each(|_| take_cell(input).map(drop))?;
                Self::Image { shape, count, cells }
            }
            STORE => Self::Store(take_bytes(input)?),
            MARK => Self::Mark(take(input)?),
            tag if row::TAGS.contains(&tag) => {
                Row::decode(tag, input).map(|(row, effect)| Self::Row(row, effect))?
            }
            _ => return None,
        })
    }

    #[inline]
    fn apply(self, body: &mut Body) -> Option<()> {
        match self {
            Self::Insert(index, cell) => {
                Node::any(body)?;
                node::try_insert(body, index, cell.suffix, cell.value)
            }
            Self::Remove(index) => remove_at(body, index),
            Self::Splice { index, front, back, middle } => {
                splice(body, index, (front, back), middle)
            }
            Self::Truncate { kept, next: (high, right) } => {
                node::cut_off(body, kept, (high, PageId(right)))
            }
            Self::Image { shape: (tree, level, low, next, marks), count, mut cells } => {
                let next = next.map(|(high, right)| (high, PageId(right)));
                let shape = Shape { tree, level, low, next, marks };
                let cells = (0..count).map_while(|_| take_cell(&mut cells));
                node::fill(body, shape, cells.map(|cell| cell.parts(0)))
            }
            Self::Store(bytes) if bytes.first() == Some(&(Kind::Node as u8)) => None,
            Self::Store(bytes) => {
                body.fill(0);
                body.get_mut(..bytes.len()).map(|start| start.copy_from_slice(bytes))
            }
            Self::Mark(marks) => Node::any(body).is_some().then(|| node::set_marks(body, marks)),
            Self::Row(row, effect) => {
                let leaf = Node::of(body, row.tree).filter(|node| node.level() == 0)?;
                effect.apply(body, row.key.get(leaf.prefix().len()..)?, row.value)
            }
        }
    }
}

fn remove_at(body: &mut Body, index: usize) -> Option<()> {
    (index < Node::any(body)?.count()).then(|| node::remove(body, index))
}

/// Replaces all of a value but its first `front` and last `back` bytes with `middle`.
fn splice(
    body: &mut Body,
    index: usize,
    (front, back): (usize, usize),
    middle: &[u8],
) -> Option<()> {
    let old = Node::any(body).filter(|node| index < node.count())?.cell(index).value;
    let (front, rest) = old.split_at_checked(front)?;
    let value = [front, middle, &rest[rest.len().checked_sub(back)?..]].concat();
    node::replace(body, index, &value)
}

impl Effect {
    /// Both a commit and a replay of its rows change the node so.
    #[inline(always)]
    pub(crate) fn apply(self, body: &mut Body, suffix: &[u8], value: &[u8]) -> Option<()> {
        match self {
            Self::None => Some(()),
            Self::Insert(slot) => node::try_insert(body, slot, suffix, value),
            Self::Replace(slot) => node::replace(body, slot, value),
            Self::Remove(slot) => remove_at(body, slot),
        }
    }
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
    shape.cells(entries).for_each(|(suffix, value)| Cell::encode(suffix, value, output));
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

#[inline(always)]
pub(crate) fn put_bytes(bytes: &[u8], output: &mut Vec<u8>) {
    put_length(bytes.len(), output);
    output.extend_from_slice(bytes);
}

#[inline]
pub(crate) fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(input)?;
    input.split_off(..length)
}

#[inline]
fn take_cell<'a>(input: &mut &'a [u8]) -> Option<Cell<'a>> {
    let cell = Cell::try_parse(input)?;
    *input = &input[cell.bytes.len()..];
    Some(cell)
}

pub(crate) fn take<'a, T: serde::Deserialize<'a>>(input: &mut &'a [u8]) -> Option<T> {
    let (value, rest) = codec::decode_prefix(input).ok()?;
    *input = rest;
    Some(value)
}

#[cfg(test)]
mod tests {
    use conclave_pages::BODY_SIZE;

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

    /// They fit `sample(0)`.
    fn sample_rows() -> [(Row<'static>, Effect); 4] {
        use crate::Operation::{Delete, Insert, Put, Update};
        let row = |operation, key: &'static [u8], value: &'static [u8], old| Row {
            operation,
            tree: TreeId::ROOT,
            key,
            value,
            old,
        };
        [
            (row(Insert, b"kaa", b"new", None), Effect::Insert(1)),
            (row(Update, b"kb", b"v", Some(&b"value"[..])), Effect::Replace(2)),
            (row(Delete, b"kbbb", b"", None), Effect::Remove(3)),
            (row(Put, b"km", b"value", None), Effect::None),
        ]
    }

    fn contents_after(change: &[u8]) -> String {
        let mut leaf = [0; BODY_SIZE];
        apply(&mut leaf, &[&sample(0), change].concat());
        let entries = Node::new(&leaf).entries();
        let entries =
            entries.flat_map(|(key, value)| [&key.to_vec(), &b"="[..], value, b" "].concat());
        String::from_utf8(entries.collect()).unwrap()
    }

    #[test]
    fn golden_bytes_of_rows() {
        let golden = b"\x41\x03\x00\x01\x03kaa\x03new\x56\x03\x00\x02\x02kb\x01v\x05value\
                       \x4b\x03\x00\x03\x04kbbb\x00\x4c\x03\x00\x02km\x05value";
        let mut change = Vec::new();
        sample_rows().iter().for_each(|(row, effect)| row.encode(*effect, &mut change));
        assert_eq!(change, golden);
        assert_eq!(
            rows(&[&sample(0), &golden[..]].concat()).unwrap(),
            sample_rows().map(|it| it.0)
        );
        assert_eq!(contents_after(golden), "ka=value kaa=new kb=v kbbc=value km=value ");
    }

    /// The redo of format 1 has only these.
    #[test]
    fn golden_bytes_of_steps_without_rows() {
        let golden =
            b"\x01\x01\x02\x03aanew\x03\x02\x02\x02\x01g\x02\x03\x04\x04\x02kc\x04\x07\x02\x01";
        let mut change = Vec::new();
        insert(1, b"aa", b"new", &mut change);
        update(2, b"value", b"vague", &mut change);
        remove(3, &mut change);
        truncate(4, b"kc", PageId(4), &mut change);
        mark(Marks { copied: crate::Generation(2), trimmed: crate::Generation(1) }, &mut change);
        assert_eq!(change, golden);
        assert_eq!(rows(golden), Some(Vec::new()));
        assert_eq!(contents_after(golden), "ka=value kaa=new kb=vague kbbc=value ");
        assert!(sample(0).starts_with(b"\x05\x03\0\0\x02ka\x01\x02kz\x09\0\0\x05\x01\x05avalue"));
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
            node::insert(&mut changed, 0, node.cell(0).suffix, node.cell(0).value);
            let changed = Node::new(&changed);
            assert_eq!(changed.verify(), Ok(()));
            assert!((0..node.count()).all(|at| changed.cell(at).suffix == node.cell(at).suffix
                && changed.cell(at).value == node.cell(at).value));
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
        let mut logged = Vec::new();
        apply(&mut leaf, &sample(0));
        insert(1, b"aa", b"new", &mut edits);
        update(2, b"value", b"vague, and longer", &mut edits);
        remove(3, &mut edits);
        truncate(3, b"kc", PageId(4), &mut edits);
        sample_rows().iter().for_each(|(row, effect)| row.encode(*effect, &mut logged));
        store(b"\x02space", &mut stored);
        conclave_simulator::fuzz(
            "changes of tree pages",
            &[&edits, &sample(1), &stored, &logged],
            |input| {
                let mut body = leaf;
                let is_well_formed = rows(input).is_some();
                try_apply(&mut body, input)?;
                assert!(is_well_formed);
                exercise(&body);
                Some(input.to_vec())
            },
        );
    }
}
