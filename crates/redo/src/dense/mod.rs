//! Packing a stretch of rows more densely than zstd can.
//!
//! A commit's rows are mostly short integers, each of which is either much like the same column's in the last such
//! row, or repeats one of the same commit. zstd pays more for such a match than it saves. So this codec takes records
//! apart, and predicts each integer. What it cannot take apart goes to zstd as before.
//!
//! **The layouts of records are only a guess here.** A piece is taken apart only if putting it together gives the very
//! same bytes, so any stretch comes back. The guesses are a part of the stored format, and never change.
//!
//! ```text
//! payload: checksum:u32 lengths:[u32; 3] hits literals zstd(misses) zstd(rest)
//! ```
//!
//! The checksum is the CRC-32C of the unpacked stretch. The stretch becomes a sequence of *codes*, each of which is
//! expected to be what it last was in its place. `hits` has a bit for each, and `misses` those that differ.
//! `literals` has the bytes of integers that could not be predicted, and `rest` all that was not taken apart.
//!
//! | module | idea |
//! |---|---|
//! | `layout` | the guesses: entries, rows, and the integers of keys and values |
//! | `pack`, `unpack` | the two directions |

mod layout;
mod pack;
#[cfg(test)]
pub(crate) mod tests;
mod unpack;

pub(crate) use pack::pack;
pub(crate) use unpack::unpack;

const HEADER_BYTES: usize = 16;

/// The codes of what comes next in a stretch. Those from [`FIRST_ROWS`] on are changes of pages by rows of one shape.
const END_OF_RECORD: u8 = 0;
/// All that is left in `rest` follows.
const END_OF_RECORDS: u8 = 1;
/// A length, and so many bytes of `rest`.
const OPAQUE: u8 = 2;
const COMMIT_HEADER: u8 = 3;
const FIRST_ROWS: u8 = 4;
/// With this many kinds of entry in a stretch, further ones are opaque.
const KINDS_MAX: usize = 64;

/// The codes of a field. Up to 8, an integer that differs from the last in its place only in so many low bytes.
/// From here on, the same for the last one's complement.
const COMPLEMENT: u8 = 9;
const END_OF_FIELDS: u8 = 18;
/// A short text or an identifier in `rest`, whose first byte tells its length.
const PIECE: u8 = 19;
/// A length, and so many bytes of `rest`, which end the fields.
const REMAINDER: u8 = 20;
/// Plus how many integers of rows lie between this one and its like.
const COPY: u8 = 0x40;
const COPY_DISTANCES: u8 = 0x40;
/// From here on, a value's tag that stands for itself.
const FIRST_TAG: u8 = 0xC8;

/// The places of one kind of entry. Further fields share them.
const PLACES: usize = 64;
/// Where a row's key and value begin among those, after its page, version and slot.
const MORE_ROWS_PLACE: usize = 3;
const KEY_PLACE: usize = 4;
const VALUE_PLACE: usize = KEY_PLACE + layout::KEY_INTEGERS_MAX + 1;

/// What was last in one field of one kind of entry.
#[derive(Clone, Copy, Default)]
struct Place {
    integer: u64,
    code: u8,
    /// The code was kept for an integer that needed less. Only the packer knows.
    is_loose: bool,
}

struct Kind {
    shape: layout::Shape,
    /// Whether it follows an entry of the same shape, as a commit's second row of a table does.
    is_repeat: bool,
    /// The code of the entry that last came after it.
    next: u8,
    places: [Place; PLACES],
}

impl Kind {
    fn new(shape: layout::Shape, is_repeat: bool) -> Self {
        Self { shape, is_repeat, next: END_OF_RECORD, places: [Place::default(); PLACES] }
    }

    fn fixed() -> Vec<Self> {
        let mut kinds = Vec::with_capacity(4 * usize::from(FIRST_ROWS));
        kinds.extend((0..FIRST_ROWS).map(|_| Self::new(layout::Shape::NONE, false)));
        kinds
    }
}

/// The latest integers of keys and values.
struct Recent {
    integers: [u64; 256],
    next: u8,
}

impl Recent {
    const fn new() -> Self {
        Self { integers: [0; 256], next: 0 }
    }

    #[inline(always)]
    fn push(&mut self, integer: u64) {
        self.integers[usize::from(self.next)] = integer;
        self.next = self.next.wrapping_add(1);
    }

    #[inline(always)]
    fn behind(&self, distance: u8) -> u64 {
        self.integers[usize::from(self.next.wrapping_sub(1).wrapping_sub(distance))]
    }
}
