//! Values that do not fit in a leaf.
//!
//! Such a value is cut into pieces, which are ordinary rows under reserved keys of the same tree.
//! They are thereby committed, recovered, seen by snapshots and dropped like all other rows. The
//! value's own row holds a header instead: `MARK`, the length, and a checksum. A short value is
//! stored as it is, unless it begins with `MARK` and so might be taken for a header or a tombstone.

use std::collections::BTreeMap;

use conclave_tree::{ENTRY_SIZE_MAX, TreeId};

use crate::cold::TOMBSTONE;
use crate::rows::{Cursor, Direction, KeyRange};
use crate::{Error, Intent, KeyBuffer, RESERVED, Result, RowAge};

/// Rare as the first byte of a row.
pub(crate) const MARK: u8 = 0xF7;
const HEADER_BYTES: usize = 9;

const PIECE_PREFIX: [u8; 2] = [RESERVED, b'v'];

/// Four of these fill a leaf.
const PIECE_BYTES: usize = 976;

/// What a piece's key adds to the row's key: two marks, the key's length and the piece's number.
pub(crate) const PIECE_KEY_OVERHEAD: usize = 8;

const _: () = assert!(conclave_tree::KEY_SIZE_MAX + PIECE_BYTES + RowAge::SIZE <= ENTRY_SIZE_MAX);

#[derive(Clone, Copy)]
pub(crate) struct Header {
    length: u32,
    checksum: u32,
}

impl Header {
    /// The header that stands for `value`, if it needs one.
    pub fn for_value(key: &[u8], value: &[u8], age: Option<RowAge>) -> Result<Option<Self>> {
        if !Self::is_needed(key, value, age) {
            return Ok(None);
        }
        let length = u32::try_from(value.len()).map_err(|_| Error::TooLarge)?;
        Ok(Some(Self { length, checksum: crc32c::crc32c(value) }))
    }

    #[inline]
    pub fn is_needed(key: &[u8], value: &[u8], age: Option<RowAge>) -> bool {
        let size = key.len() + value.len() + age.map_or(0, |_| RowAge::SIZE);
        size > ENTRY_SIZE_MAX || Self::is_one(value) || value == TOMBSTONE
    }

    #[inline]
    pub fn is_one(stored: &[u8]) -> bool {
        stored.len() == HEADER_BYTES && stored[0] == MARK
    }

    pub fn parse(stored: &[u8]) -> Option<Self> {
        let word = |at: usize| u32::from_le_bytes(stored[at..at + 4].try_into().expect("4 bytes"));
        Self::is_one(stored).then(|| Self { length: word(1), checksum: word(5) })
    }

    pub fn to_bytes(self) -> [u8; HEADER_BYTES] {
        let mut bytes = [MARK; HEADER_BYTES];
        bytes[1..5].copy_from_slice(&self.length.to_le_bytes());
        bytes[5..].copy_from_slice(&self.checksum.to_le_bytes());
        bytes
    }

    pub fn length(self) -> usize {
        self.length as usize
    }

    /// About the most leaves that the pieces lie on.
    pub fn leaf_count(self) -> usize {
        self.piece_count() as usize / 2 + 2
    }

    pub fn piece_count(self) -> u32 {
        self.length.div_ceil(PIECE_BYTES as u32)
    }

    /// A scan of the pieces of the row `key`.
    pub fn pieces(self, tree: TreeId, key: &[u8], intent: Intent) -> Cursor {
        let range = KeyRange { low: piece_key(key, 0), high: piece_key(key, self.piece_count()) };
        Cursor::over(tree, range, Direction::Forward, intent)
    }

    /// Nobody is handed bytes that nobody wrote. The error is true only if the header and the pieces
    /// are of one instant, which a reader that is not on a snapshot has yet to show.
    pub fn verify(self, mut value: Vec<u8>) -> Result<Vec<u8>> {
        value.truncate(self.length as usize);
        let sound = value.len() == self.length as usize && crc32c::crc32c(&value) == self.checksum;
        let damage = || Error::Corrupt("a long value does not match its pieces".to_owned());
        if sound { Ok(value) } else { Err(damage()) }
    }
}

/// The rows that hold `value`. A last piece that would pass for a tombstone gets a byte more.
pub(crate) fn cut<'a>(
    key: &'a [u8],
    value: &'a [u8],
) -> impl Iterator<Item = (KeyBuffer, &'a [u8])> {
    let padded = |piece| if piece == TOMBSTONE { &[MARK, 0][..] } else { piece };
    (0..)
        .zip(value.chunks(PIECE_BYTES).map(padded))
        .map(|(number, piece)| (piece_key(key, number), piece))
}

/// Appends a piece as it is stored. What follows the end of the last is left for [`Header::verify`].
pub(crate) fn append_piece(value: &mut Vec<u8>, stored: &[u8]) {
    value.extend_from_slice(&stored[..stored.len().min(PIECE_BYTES)]);
}

/// All rows of a tree, outside any database.
pub type RowMap = BTreeMap<Vec<u8>, Vec<u8>>;

/// From the entries of a tree that has no runs, makes the rows that a transaction would see.
pub fn join_long_values(entries: RowMap) -> Result<RowMap> {
    let (pieces, mut rows): (RowMap, RowMap) =
        entries.into_iter().partition(|(key, _)| key.starts_with(&PIECE_PREFIX));
    for (key, value) in &mut rows {
        if let Some(header) = Header::parse(value) {
            let [low, high] = [0, header.piece_count()].map(|it| piece_key(key, it).to_vec());
            *value =
                header.verify(pieces.range(low..high).flat_map(|it| it.1).copied().collect())?;
        }
    }
    Ok(rows)
}

/// The reverse of [`join_long_values`].
pub fn cut_long_values(rows: RowMap) -> Result<RowMap> {
    let mut entries = RowMap::new();
    for (key, mut value) in rows {
        if let Some(header) = Header::for_value(&key, &value, None)? {
            entries.extend(cut(&key, &value).map(|(key, piece)| (key.to_vec(), piece.to_vec())));
            value = header.to_bytes().into();
        }
        entries.insert(key, value);
    }
    Ok(entries)
}

/// The key's length comes first, so that no other row's pieces sort between those of one row.
pub(crate) fn piece_key(key: &[u8], number: u32) -> KeyBuffer {
    let mut piece_key = KeyBuffer::from_slice(&PIECE_PREFIX);
    piece_key.extend_from_slice(&(key.len() as u16).to_be_bytes());
    piece_key.extend_from_slice(key);
    piece_key.extend_from_slice(&number.to_be_bytes());
    piece_key
}
