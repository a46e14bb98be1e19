//! What the redo log says about one page: a sequence of steps, each a tag and its operands.
//!
//! A change is only ever applied to the very version of the page that it was made for. So it can
//! name entries by their index, and leave out whatever the page already holds.

use conclave_pages::{Body, PageId};
use conclave_types::codec;

use crate::TreeId;
use crate::key::{Key, common_prefix_length};
use crate::node::{self, Cell, Node, Shape, put_length, take_length};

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

type EncodedShape<'a> = (TreeId, u8, &'a [u8], Option<(&'a [u8], u64)>);

/// Applies a logged change to a page, both when it is made and in recovery.
pub fn apply(body: &mut Body, mut change: &[u8]) {
    while let [tag, operands @ ..] = change {
        change = operands;
        step(body, *tag, &mut change);
    }
}

fn step(body: &mut Body, tag: u8, input: &mut &[u8]) {
    match tag {
        INSERT => node::insert(body, take_length(input), take_cell(input)),
        REMOVE => node::remove(body, take_length(input)),
        SPLICE => {
            let [index, front, back] = [(); 3].map(|()| take_length(input));
            node::splice(body, index, front, back, take_bytes(input));
        }
        TRUNCATE => {
            let (kept, (high, right)) = (take_length(input), take::<(&[u8], u64)>(input));
            let old = *body;
            let old = Node::new(&old);
            let shape = Shape { next: Some((high, PageId(right))), ..old.shape() };
            node::build(body, shape, old.entries().take(kept));
        }
        IMAGE => {
            let (tree, level, low, next): EncodedShape = take(input);
            let next = next.map(|(high, right)| (high, PageId(right)));
            node::format(body, Shape { tree, level, low, next });
            for index in 0..take_length(input) {
                node::insert(body, index, take_cell(input));
            }
        }
        STORE => {
            let bytes = take_bytes(input);
            body.fill(0);
            body[..bytes.len()].copy_from_slice(bytes);
        }
        _ => panic!("the log holds a change of unknown kind {tag}"),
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

/// The left half of a split, which costs the log nothing for the entries that stay.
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
    codec::encode_into::<EncodedShape>(&(shape.tree, shape.level, shape.low, next), output);
    put_length(entries.len(), output);
    for (index, (key, value)) in entries.enumerate() {
        Cell::encode(shape.stored(index, key), value, output);
    }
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

fn take_bytes<'a>(input: &mut &'a [u8]) -> &'a [u8] {
    let length = take_length(input);
    input.split_off(..length).expect("a change is cut short")
}

fn take_cell<'a>(input: &mut &'a [u8]) -> Cell<'a> {
    let cell = Cell::parse(input);
    *input = &input[cell.bytes.len()..];
    cell
}

fn take<'a, T: serde::Deserialize<'a>>(input: &mut &'a [u8]) -> T {
    let (value, rest) = codec::decode_prefix(input).expect("a change is malformed");
    *input = rest;
    value
}
