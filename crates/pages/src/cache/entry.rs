//! The format of redo. A record is a sequence of entries, with nothing between them:
//!
//! ```text
//! note:    0, length, bytes
//! image:   1, page + 2, version, length, the whole body as an image
//! change:  page + 2, version after the change, length, bytes
//! ```
//!
//! Numbers are LEB128. The log checksums records, so one that does not parse is a bug.

use crate::cache::image;
use crate::page::{PageId, Version};

/// The version of this format and of images. Backups hold both.
pub const FORMAT: u32 = 1;

/// The most that an entry takes beyond its own bytes.
pub(crate) const OVERHEAD_MAX: usize = 1 + 10 + 10 + 4;

const NOTE: u64 = 0;
const IMAGE: u64 = 1;
const FIRST_PAGE: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Entry<'a> {
    Change(Change<'a>),
    Note(&'a [u8]),
}

/// An entry that brings a page to a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub page: PageId,
    pub version: Version,
    /// Whether the bytes are all of the page at that version, rather than a step from the last.
    pub is_image: bool,
    pub bytes: &'a [u8],
    /// The whole entry, for passing it on as it is.
    pub encoded: &'a [u8],
}

pub(crate) fn append_change(record: &mut Vec<u8>, page: PageId, version: Version, bytes: &[u8]) {
    append_number(record, FIRST_PAGE + page.0);
    append_number(record, version.0);
    append_bytes(record, bytes);
}

pub(crate) fn append_image(record: &mut Vec<u8>, page: PageId, version: Version, image: &[u8]) {
    append_number(record, IMAGE);
    append_change(record, page, version, image);
}

pub(crate) fn append_note(record: &mut Vec<u8>, bytes: &[u8]) {
    append_number(record, NOTE);
    append_bytes(record, bytes);
}

pub(crate) fn entries(mut rest: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        (!rest.is_empty())
            .then(|| take_entry(&mut rest).expect("a record that passed its checksum is malformed"))
    })
}

/// The changes among some entries.
pub fn changes(record: &[u8]) -> impl Iterator<Item = Change<'_>> {
    entries(record).filter_map(|entry| match entry {
        Entry::Change(change) => Some(change),
        Entry::Note(_) => None,
    })
}

#[inline]
fn take_entry<'a>(rest: &mut &'a [u8]) -> Option<Entry<'a>> {
    let start = *rest;
    let (page, is_image) = match try_take_number(rest)? {
        NOTE => return try_take_bytes(rest).map(Entry::Note),
        IMAGE => (try_take_number(rest)?, true),
        page => (page, false),
    };
    let (page, version) = (PageId(page.checked_sub(FIRST_PAGE)?), Version(try_take_number(rest)?));
    let bytes = try_take_bytes(rest).filter(|bytes| !is_image || image::is_whole(bytes))?;
    let encoded = &start[..start.len() - rest.len()];
    Some(Entry::Change(Change { page, version, is_image, bytes, encoded }))
}

pub(crate) fn append_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    append_number(buffer, bytes.len() as u64);
    buffer.extend_from_slice(bytes);
}

pub(crate) fn take_bytes<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    try_take_bytes(rest).expect("the bytes lie within their message")
}

fn try_take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = try_take_number(rest)?.try_into().ok()?;
    rest.split_off(..length)
}

pub(crate) fn append_number(buffer: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        buffer.push(number as u8 | 0x80);
        number >>= 7;
    }
    buffer.push(number as u8);
}

pub(crate) fn take_number(rest: &mut &[u8]) -> u64 {
    try_take_number(rest).expect("a number lies within its message")
}

#[inline]
fn try_take_number(rest: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *rest.split_off_first()?;
        number |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::page::BLANK;

    fn image_of(body: &crate::Body) -> Vec<u8> {
        let mut bytes = Vec::new();
        image::append(&mut bytes, body);
        bytes
    }

    /// What parses must mean the same when it is written again, and its images must unpack.
    #[test]
    fn fuzz_redo_entries() {
        let (mut sound, mut body) = (Vec::new(), BLANK);
        body[700] = 7;
        append_change(&mut sound, PageId(300), Version(1 << 40), b"change");
        append_note(&mut sound, b"note");
        append_image(&mut sound, PageId(0), Version(2), &image_of(&body));
        conclave_simulator::fuzz("redo entries", &[&sound], |mut input| {
            let mut again = Vec::new();
            while !input.is_empty() {
                let (entry, start) = (take_entry(&mut input)?, again.len());
                match entry {
                    Entry::Note(bytes) => append_note(&mut again, bytes),
                    Entry::Change(Change { page, version, is_image: false, bytes, .. }) => {
                        append_change(&mut again, page, version, bytes);
                    }
                    Entry::Change(Change { page, version, bytes, .. }) => {
                        image::unpack(bytes, &mut body);
                        append_image(&mut again, page, version, bytes);
                    }
                }
                match (entry, take_entry(&mut &again[start..]).unwrap()) {
                    (Entry::Change(old), Entry::Change(new)) => {
                        assert_eq!(old, Change { encoded: old.encoded, ..new });
                    }
                    (old, new) => assert_eq!(old, new),
                }
            }
            Some(again)
        });
    }

    #[test]
    fn entries_come_back_as_written() {
        let mut record = Vec::new();
        append_change(&mut record, PageId(0), Version(1), b"");
        append_note(&mut record, b"note");
        let before_last = record.len();
        let image = image_of(&[9; crate::BODY_SIZE]);
        append_image(&mut record, PageId(u64::MAX - 2), Version(u64::MAX), &image);
        assert!(record.len() - before_last <= image.len() + OVERHEAD_MAX);

        let (page, version, is_image) = (PageId(0), Version(1), false);
        let first = Change { page, version, is_image, bytes: b"", encoded: &[2, 1, 0] };
        let (page, version, is_image) = (PageId(u64::MAX - 2), Version(u64::MAX), true);
        let last =
            Change { page, version, is_image, bytes: &image, encoded: &record[before_last..] };
        let expected = [Entry::Change(first), Entry::Note(b"note"), Entry::Change(last)];
        assert_eq!(entries(&record).collect::<Vec<_>>(), expected);
    }
}
