//! The format of redo. A record is a sequence of entries, with nothing between them:
//!
//! ```text
//! change:  page + 1, version after the change, length, bytes
//! note:    0, length, bytes
//! ```
//!
//! Numbers are LEB128. The log checksums records, so one that does not parse is a bug.

use crate::page::{PageId, Version};

/// The most that an entry takes beyond its own bytes.
pub(crate) const OVERHEAD_MAX: usize = 10 + 10 + 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Entry<'a> {
    Change(Change<'a>),
    Note(&'a [u8]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Change<'a> {
    pub page: PageId,
    pub version: Version,
    pub bytes: &'a [u8],
    /// The whole entry, for passing it on as it is.
    pub encoded: &'a [u8],
}

pub(crate) fn append_change(record: &mut Vec<u8>, page: PageId, version: Version, bytes: &[u8]) {
    append_number(record, page.0 + 1);
    append_number(record, version.0);
    append_bytes(record, bytes);
}

pub(crate) fn append_note(record: &mut Vec<u8>, bytes: &[u8]) {
    append_number(record, 0);
    append_bytes(record, bytes);
}

pub(crate) fn entries(mut rest: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || (!rest.is_empty()).then(|| take_entry(&mut rest)))
}

pub(crate) fn changes(record: &[u8]) -> impl Iterator<Item = Change<'_>> {
    entries(record).filter_map(|entry| match entry {
        Entry::Change(change) => Some(change),
        Entry::Note(_) => None,
    })
}

fn take_entry<'a>(rest: &mut &'a [u8]) -> Entry<'a> {
    let start = *rest;
    let Some(page) = take_number(rest).checked_sub(1) else {
        return Entry::Note(take_bytes(rest));
    };
    let version = Version(take_number(rest));
    let bytes = take_bytes(rest);
    let encoded = &start[..start.len() - rest.len()];
    Entry::Change(Change { page: PageId(page), version, bytes, encoded })
}

pub(crate) fn append_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    append_number(buffer, bytes.len() as u64);
    buffer.extend_from_slice(bytes);
}

pub(crate) fn take_bytes<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    let length = take_number(rest) as usize;
    rest.split_off(..length).expect("an entry lies within its record")
}

pub(crate) fn append_number(buffer: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        buffer.push(number as u8 | 0x80);
        number >>= 7;
    }
    buffer.push(number as u8);
}

#[inline]
pub(crate) fn take_number(rest: &mut &[u8]) -> u64 {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *rest.split_off_first().expect("a number lies within its record");
        number |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return number;
        }
    }
    panic!("a number in a record is too long");
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn entries_come_back_as_written() {
        let mut record = Vec::new();
        append_change(&mut record, PageId(0), Version(1), b"");
        append_note(&mut record, b"note");
        let before_last = record.len();
        append_change(&mut record, PageId(u64::MAX - 1), Version(u64::MAX), &[9; 5000]);
        assert!(record.len() - before_last <= 5000 + OVERHEAD_MAX);

        let first =
            Change { page: PageId(0), version: Version(1), bytes: b"", encoded: &[1, 1, 0] };
        let last = Change {
            page: PageId(u64::MAX - 1),
            version: Version(u64::MAX),
            bytes: &[9; 5000],
            encoded: &record[before_last..],
        };
        let expected = [Entry::Change(first), Entry::Note(b"note"), Entry::Change(last)];
        assert_eq!(entries(&record).collect::<Vec<_>>(), expected);
    }
}
