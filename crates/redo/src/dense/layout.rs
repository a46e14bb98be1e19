//! What records usually look like. Each `take` accepts only what its `put` writes, byte for byte.

/// A key of more is probably a text or an identifier.
pub(super) const KEY_INTEGERS_MAX: usize = 4;

/// An entry begins with one of these, or else with a page.
pub(super) const TAGGED: u64 = 0;
pub(super) const IMAGE: u64 = 1;
pub(super) const COMMIT_TAG: u8 = 1;
pub(super) const COMMIT_NUMBERS: usize = 6;

const ROW_TAGS: std::ops::Range<u8> = 0x40..0x60;
const HAS_OLD_VALUE: u64 = 0x10;
const EFFECT: u64 = 3;

const KEY_ZERO: u8 = 9;
const KEY_LONG: u8 = 0xF6;
const KEY_SHORT_MAX: u64 = (KEY_LONG - 1 - KEY_ZERO) as u64;

const SHORT_TEXT: u8 = 0x80;
const INTEGER: u8 = 0xC0;
const UUID: u8 = 0xD6;

/// A row's tag and tree, in at most seven bytes. The eighth is their count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Shape(pub u64);

impl Shape {
    pub const NONE: Self = Self(0);

    #[inline(always)]
    fn take(input: &mut &[u8]) -> Option<Self> {
        let start = *input;
        input.split_off_first().filter(|tag| ROW_TAGS.contains(tag))?;
        take_number(input).and(take_number(input))?;
        let length = Some(start.len() - input.len()).filter(|&it| it < 8)?;
        Some(Self(low_bytes(start, length) | (length as u64) << 56))
    }

    #[inline(always)]
    pub fn put(self, output: &mut Vec<u8>) {
        put_low_bytes(self.0, (self.0 >> 56) as usize & 7, output);
    }

    pub fn has_slot(self) -> bool {
        self.0 & EFFECT != 0
    }

    pub fn has_old_value(self) -> bool {
        self.0 & HAS_OLD_VALUE != 0
    }
}

pub(super) struct Row<'a> {
    pub shape: Shape,
    pub slot: usize,
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub old_value: &'a [u8],
}

impl<'a> Row<'a> {
    #[inline(always)]
    pub fn take(input: &mut &'a [u8]) -> Option<Self> {
        let shape = Shape::take(input)?;
        let slot = if shape.has_slot() { take_length(input)? } else { 0 };
        let (key, value) = (take_bytes(input)?, take_bytes(input)?);
        let old_value = if shape.has_old_value() { take_bytes(input)? } else { &[] };
        Some(Self { shape, slot, key, value, old_value })
    }
}

/// The first `count` of `bytes`, which has so many, as a little-endian number. There are eight at most.
#[inline(always)]
pub(super) fn low_bytes(bytes: &[u8], count: usize) -> u64 {
    match bytes.first_chunk() {
        Some(word) => u64::from_le_bytes(*word) & ((1u128 << (8 * count)) - 1) as u64,
        None => bytes[..count].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

#[inline(always)]
pub(super) fn put_low_bytes(word: u64, count: usize, output: &mut Vec<u8>) {
    let end = output.len() + count;
    output.extend_from_slice(&word.to_le_bytes());
    output.truncate(end);
}

/// How many bytes it takes without its leading zeros.
#[inline(always)]
pub(super) fn width(word: u64) -> usize {
    (71 - word.leading_zeros() as usize) / 8
}

/// LEB128, of up to nine bytes.
#[inline(always)]
pub(super) fn take_number(input: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for (index, &byte) in input.iter().take(9).enumerate() {
        number |= u64::from(byte & 0x7F) << (7 * index);
        if byte < 0x80 {
            *input = &input[index + 1..];
            return (byte > 0 || index == 0).then_some(number);
        }
    }
    None
}

#[inline(always)]
pub(super) fn put_number(mut number: u64, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

#[inline(always)]
fn take_length(input: &mut &[u8]) -> Option<usize> {
    match *input.split_off_first()? {
        short @ ..0x80 => Some(short.into()),
        first => Some(usize::from(first & 0x7F) << 8 | usize::from(*input.split_off_first()?))
            .filter(|&it| it >= 0x80),
    }
}

#[inline(always)]
pub(super) fn put_length(length: usize, output: &mut Vec<u8>) {
    if length >= 0x80 {
        output.push((length >> 8) as u8 | 0x80);
    }
    output.push(length as u8);
}

#[inline(always)]
fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_length(input)?;
    input.split_off(..length)
}

/// Puts before the bytes from `start` on their length, as `put` writes it. One byte has been left for that.
#[inline(always)]
pub(super) fn close(start: usize, output: &mut Vec<u8>, put: impl Fn(usize, &mut Vec<u8>)) {
    match output.len() - start {
        short @ ..0x80 => output[start - 1] = short as u8,
        long => {
            let mut length = Vec::new();
            put(long, &mut length);
            output.splice(start - 1..start, length);
        }
    }
}

/// Only one that is not negative.
#[inline(always)]
pub(super) fn take_key_integer(input: &mut &[u8]) -> Option<u64> {
    let tag = *input.split_off_first()?;
    if tag < KEY_LONG {
        return tag.checked_sub(KEY_ZERO).map(u64::from);
    }
    let count = Some(usize::from(tag - KEY_LONG) + 1).filter(|&it| it <= input.len().min(8))?;
    let integer = low_bytes(input, count).swap_bytes() >> (64 - 8 * count);
    *input = &input[count..];
    (integer > KEY_SHORT_MAX && width(integer) == count).then_some(integer)
}

#[inline(always)]
pub(super) fn put_key_integer(integer: u64, output: &mut Vec<u8>) {
    if integer <= KEY_SHORT_MAX {
        return output.push(KEY_ZERO + integer as u8);
    }
    let count = width(integer);
    output.push(KEY_LONG + count as u8 - 1);
    put_low_bytes((integer << (64 - 8 * count)).swap_bytes(), count, output);
}

/// A part of a row's value.
pub(super) enum Field<'a> {
    Integer(u64),
    /// It stands alone, or before integers.
    Tag(u8),
    Piece(&'a [u8]),
}

impl<'a> Field<'a> {
    /// It takes nothing unless it succeeds.
    #[inline(always)]
    pub fn take(input: &mut &'a [u8]) -> Option<Self> {
        let (&tag, rest) = input.split_first()?;
        let (field, length) = match tag {
            ..SHORT_TEXT => (Self::Integer(tag.into()), 0),
            SHORT_TEXT..INTEGER | UUID => {
                return input.split_off(..piece_length(tag)).map(Self::Piece);
            }
            INTEGER..super::FIRST_TAG => {
                let count = Some(usize::from(tag - INTEGER) + 1).filter(|&it| it <= rest.len())?;
                let unused = 64 - 8 * count;
                let integer = ((low_bytes(rest, count) << unused) as i64 >> unused) as u64;
                let is_shortest = integer >= SHORT_TEXT.into() && signed_width(integer) == count;
                (is_shortest.then_some(Self::Integer(integer))?, count)
            }
            // Bytes of some length follow these.
            0xCC..=0xCE | 0xD4 | 0xD9..=0xDE => return None,
            _ => (Self::Tag(tag), 0),
        };
        *input = &rest[length..];
        Some(field)
    }
}

/// With its first byte, which is this.
#[inline(always)]
pub(super) fn piece_length(tag: u8) -> usize {
    1 + if tag == UUID { 16 } else { usize::from(tag & 0x3F) }
}

#[inline(always)]
fn signed_width(integer: u64) -> usize {
    width((integer ^ (integer as i64 >> 63) as u64) << 1 | 1)
}

#[inline(always)]
pub(super) fn put_value_integer(integer: u64, output: &mut Vec<u8>) {
    if integer < SHORT_TEXT.into() {
        return output.push(integer as u8);
    }
    let count = signed_width(integer);
    output.push(INTEGER + count as u8 - 1);
    put_low_bytes(integer, count, output);
}
