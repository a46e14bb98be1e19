//! The redo of a page in format 2 of the trees: a series of steps, each a tag and its operands.

use conclave_pages::Body;
use conclave_types::codec;
use serde::de::DeserializeOwned;

use super::node::{Format, Node, Shape, take_cell, take_length};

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

pub fn apply(body: &mut Body, mut change: &[u8]) {
    while let Some(&tag) = change.split_off_first() {
        step(body, tag, &mut change).expect("a change that passed its checksum fits its page");
    }
}

fn step(body: &mut Body, tag: u8, input: &mut &[u8]) -> Option<()> {
    let node = match tag {
        STORE => {
            let bytes = take_bytes(input)?;
            body.fill(0);
            return body.get_mut(..bytes.len()).map(|start| start.copy_from_slice(bytes));
        }
        IMAGE => {
            let (shape, count) = (take(input)?, take_length(input)?);
            Node { shape, cells: (0..count).map(|_| take_cell(input)).collect::<Option<_>>()? }
        }
        _ => edit(Node::decode(body, Format::WithoutMarks)?, tag, input)?,
    };
    node.encode(Format::WithoutMarks).map(|new| *body = new)
}

fn edit(mut node: Node, tag: u8, input: &mut &[u8]) -> Option<Node> {
    let index = take_length(input)?;
    match tag {
        INSERT if index <= node.cells.len() => node.cells.insert(index, take_cell(input)?),
        REMOVE if index < node.cells.len() => drop(node.cells.remove(index)),
        SPLICE => {
            let (front, back, middle) =
                (take_length(input)?, take_length(input)?, take_bytes(input)?);
            let (_, value) = node.cells.get_mut(index)?;
            *value =
                [value.get(..front)?, middle, &value[value.len().checked_sub(back)?..]].concat();
        }
        TRUNCATE => {
            let entries = Vec::from_iter(node.entries().into_iter().take(index));
            node = Node::new(Shape { next: Some(take(input)?), ..node.shape }, &entries);
        }
        _ => return None,
    }
    Some(node)
}

fn take<T: DeserializeOwned>(input: &mut &[u8]) -> Option<T> {
    let (value, rest) = codec::decode_prefix(input).ok()?;
    *input = rest;
    Some(value)
}

fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(input)?;
    input.split_off(..length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_changes_and_nodes() {
        let (mut leaf, image) =
            ([0; conclave_pages::BODY_SIZE], b"\x05\x03\x01\0\0\0\x02\x01\x02avv\x01\x01bw");
        apply(&mut leaf, image);
        let samples: [&[u8]; _] =
            [image, b"\x01\x02\x01\x01cx", b"\x02\0", b"\x03\0\x01\x01\x01m", b"\x04\x01\x01b\x09"];
        conclave_simulator::fuzz("old changes", &samples, |input| {
            let (&tag, mut operands) = input.split_first()?;
            step(&mut leaf.clone(), tag, &mut operands).map(|()| input.to_vec())
        });
        conclave_simulator::fuzz("old nodes", &[&leaf], |input| {
            let body = input.try_into().ok()?;
            _ = Node::decode(body, Format::WithMarks).map(|node| node.entries());
            Node::decode(body, Format::WithoutMarks).map(|_| input.to_vec())
        });
    }
}
