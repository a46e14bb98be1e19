//! The format of redo. A record is a sequence of entries, with nothing between them:
//!
//! ```text
//! tagged:  0, length, tag, bytes
//! image:   1, page + 2, version, length, the whole body as an image
//! change:  page + 2, version after the change, length, bytes
//! ```
//!
//! A tagged entry changes no page, and a reader skips those that it has no use for. What follows a
//! [`CommitHeader`], up to the next or the record's end, belongs to that commit.
//!
//! Numbers are LEB128. The log checksums records, so one that does not parse is a bug.

use std::ops::RangeInclusive;

use conclave_types::Epoch;
use conclave_types::codec::{append_number, try_take_number};

use crate::cache::image;
use crate::clock::Position;
use crate::page::{PageId, Version};

/// The version of this format, of images, and of the changes within entries. Backups hold them.
pub const FORMAT: u32 = 2;

/// Each has only added to the one before.
pub const FORMATS_READ: RangeInclusive<u32> = 1..=FORMAT;

/// The most that an entry takes beyond its own bytes.
pub(crate) const OVERHEAD_MAX: usize = 1 + 10 + 10 + 4;

const TAGGED: u64 = 0;
const IMAGE: u64 = 1;
const FIRST_PAGE: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Entry<'a> {
    Change(Change<'a>),
    Tagged(Tag, &'a [u8]),
}

/// What a tagged entry holds. Beyond the header, the layers above give the bytes their meaning.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag(u8);

impl Tag {
    /// A [`CommitHeader`].
    pub const COMMIT: Self = Self(1);
    /// Rows that are part of no page's change.
    pub const ROWS: Self = Self(2);
    /// Rows that lie in files.
    pub const ATTACHMENT: Self = Self(3);
    /// For [`Pages::notes_of`](crate::Pages::notes_of).
    pub const NOTE: Self = Self(4);
    /// The rows that the commit has replaced, for snapshots. From level 6 on.
    pub const BEFORE_IMAGES: Self = Self(5);
}

/// Begins a commit. It is these numbers in order, and a reader skips any that follow.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommitHeader {
    pub position: Position,
    /// The time of day, or that of an earlier commit if that is later. See [`crate::Clock`].
    pub unix_micros: u64,
    /// The role that committed, or 0.
    pub role: u32,
    /// The replication origin from which it was copied, or 0.
    pub origin: u32,
}

impl CommitHeader {
    pub const SIZE_MAX: usize = 3 * 10 + 3 * 5;

    pub fn decode(mut bytes: &[u8]) -> Option<Self> {
        let mut next = || try_take_number(&mut bytes);
        let (generation, timestamp) = (Epoch(next()?), next()?);
        Some(Self {
            position: Position { generation, timestamp, index: next()?.try_into().ok()? },
            unix_micros: next()?,
            role: next()?.try_into().ok()?,
            origin: next()?.try_into().ok()?,
        })
    }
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

#[inline]
pub(crate) fn append_change(record: &mut Vec<u8>, page: PageId, version: Version, bytes: &[u8]) {
    append_change_by(record, page, version, |output| output.extend_from_slice(bytes));
}

/// The same for the bytes that `write` appends.
#[inline(always)]
pub(crate) fn append_change_by(
    record: &mut Vec<u8>,
    page: PageId,
    version: Version,
    write: impl FnOnce(&mut Vec<u8>),
) {
    append_number(record, FIRST_PAGE + page.0);
    append_number(record, version.0);
    let length_at = record.len();
    record.push(0);
    write(record);
    match record.len() - length_at - 1 {
        length @ ..0x80 => record[length_at] = length as u8,
        length => set_long_length(record, length_at, length),
    }
}

/// Replaces the one byte that was left for it.
#[inline(never)]
fn set_long_length(record: &mut Vec<u8>, at: usize, length: usize) {
    let end = record.len();
    record[at] = length as u8 | 0x80;
    append_number(record, length as u64 >> 7);
    let added = record.len() - end;
    record[at + 1..].rotate_right(added);
}

pub(crate) fn append_image(record: &mut Vec<u8>, page: PageId, version: Version, image: &[u8]) {
    append_number(record, IMAGE);
    append_change(record, page, version, image);
}

pub(crate) fn append_tagged(record: &mut Vec<u8>, tag: Tag, bytes: &[u8]) {
    append_number(record, TAGGED);
    append_number(record, 1 + bytes.len() as u64);
    record.push(tag.0);
    record.extend_from_slice(bytes);
}

pub(crate) fn append_header(record: &mut Vec<u8>, header: &CommitHeader) {
    const { assert!(CommitHeader::SIZE_MAX + 1 < 0x80, "its length takes one byte") };
    let Position { generation, timestamp, index } = header.position;
    let (length_at, role, origin) = (record.len() + 1, header.role.into(), header.origin.into());
    record.extend([TAGGED as u8, 0, Tag::COMMIT.0]);
    for number in [generation.0, timestamp, index.into(), header.unix_micros, role, origin] {
        append_number(record, number);
    }
    record[length_at] = (record.len() - length_at - 1) as u8;
}

/// The entries of a record.
pub fn entries(mut rest: &[u8]) -> impl Iterator<Item = Entry<'_>> {
    std::iter::from_fn(move || {
        (!rest.is_empty())
            .then(|| take_entry(&mut rest).expect("a record that passed its checksum is malformed"))
    })
}

/// The changes among some entries.
pub fn changes(record: &[u8]) -> impl Iterator<Item = Change<'_>> {
    entries(record).filter_map(|entry| match entry {
        Entry::Change(change) => Some(change),
        Entry::Tagged(..) => None,
    })
}

#[inline(always)]
fn take_entry<'a>(rest: &mut &'a [u8]) -> Option<Entry<'a>> {
    let start = *rest;
    let (page, is_image) = match try_take_number(rest)? {
        TAGGED => {
            let (&tag, bytes) = try_take_bytes(rest)?.split_first()?;
            return Some(Entry::Tagged(Tag(tag), bytes));
        }
        IMAGE => (try_take_number(rest)?, true),
        page => (page, false),
    };
    let (page, version) = (PageId(page.checked_sub(FIRST_PAGE)?), Version(try_take_number(rest)?));
    let bytes = try_take_bytes(rest).filter(|bytes| !is_image || image::is_whole(bytes))?;
    let encoded = &start[..start.len() - rest.len()];
    Some(Entry::Change(Change { page, version, is_image, bytes, encoded }))
}

#[inline]
pub(crate) fn append_bytes(buffer: &mut Vec<u8>, bytes: &[u8]) {
    append_number(buffer, bytes.len() as u64);
    buffer.extend_from_slice(bytes);
}

pub(crate) fn take_bytes<'a>(rest: &mut &'a [u8]) -> &'a [u8] {
    try_take_bytes(rest).expect("the bytes lie within their message")
}

#[inline(always)]
fn try_take_bytes<'a>(rest: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = try_take_number(rest)?.try_into().ok()?;
    rest.split_off(..length)
}

pub(crate) fn take_number(rest: &mut &[u8]) -> u64 {
    try_take_number(rest).expect("a number lies within its message")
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
        append_tagged(&mut sound, Tag::NOTE, b"note");
        append_image(&mut sound, PageId(0), Version(2), &image_of(&body));
        conclave_simulator::fuzz("redo entries", &[&sound], |mut input| {
            let mut again = Vec::new();
            while !input.is_empty() {
                let (entry, start) = (take_entry(&mut input)?, again.len());
                match entry {
                    Entry::Tagged(tag, bytes) => append_tagged(&mut again, tag, bytes),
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
    fn golden_bytes_of_a_record() {
        let position = Position { generation: Epoch(7), timestamp: 300, index: 2 };
        let header = CommitHeader { position, unix_micros: 1 << 50, role: 10, origin: 3 };
        let mut record = Vec::new();
        append_header(&mut record, &header);
        append_tagged(&mut record, Tag::ATTACHMENT, b"a");
        append_change(&mut record, PageId(126), Version(9), b"c");
        append_tagged(&mut record, Tag::ROWS, b"r");
        append_tagged(&mut record, Tag::NOTE, b"n");
        append_image(&mut record, PageId(0), Version(5), &image_of(&BLANK));
        let golden: [&[u8]; 6] = [
            b"\x00\x0f\x01\x07\xac\x02\x02\x80\x80\x80\x80\x80\x80\x80\x02\x0a\x03",
            b"\x00\x02\x03a",
            b"\x80\x01\x09\x01c",
            b"\x00\x02\x02r",
            b"\x00\x02\x04n",
            b"\x01\x02\x05\x08\0\0\0\0\0\0\0\0",
        ];
        assert_eq!(record, golden.concat());
        assert_eq!(CommitHeader::decode(&golden[0][3..]), Some(header));
        assert_eq!(CommitHeader::decode(&[&golden[0][3..], b"more"].concat()), Some(header));
        let with_unknown_tag = [b"\x00\x03\x63??", &record[..]].concat();
        assert!(changes(&with_unknown_tag).map(|it| it.encoded).eq([golden[2], golden[5]]));
    }

    #[test]
    fn entries_come_back_as_written() {
        let mut record = Vec::new();
        append_change(&mut record, PageId(0), Version(1), b"");
        append_tagged(&mut record, Tag::NOTE, b"note");
        let before_last = record.len();
        let image = image_of(&[9; crate::BODY_SIZE]);
        append_image(&mut record, PageId(u64::MAX - 2), Version(u64::MAX), &image);
        assert!(record.len() - before_last <= image.len() + OVERHEAD_MAX);

        let (page, version, is_image) = (PageId(0), Version(1), false);
        let first = Change { page, version, is_image, bytes: b"", encoded: &[2, 1, 0] };
        let (page, version, is_image) = (PageId(u64::MAX - 2), Version(u64::MAX), true);
        let last =
            Change { page, version, is_image, bytes: &image, encoded: &record[before_last..] };
        let expected =
            [Entry::Change(first), Entry::Tagged(Tag::NOTE, b"note"), Entry::Change(last)];
        assert_eq!(entries(&record).collect::<Vec<_>>(), expected);
    }
}
