//! A sorted list of keys, each with a number and perhaps some bytes. Blocks of rows, block indexes and
//! prefix ends are all such lists.
//!
//! ```text
//! count u32 | offset u32 of every 32nd entry | entries
//!
//! entry   one byte: how much of the key is the previous one's, and how much follows (15: a varint
//!         follows); the number, a varint; the rest of the key; in a list of rows, the value
//! ```
//!
//! Every 32nd entry has its whole key, so a search can begin there. The number of a row is zero for a
//! tombstone, and otherwise one more than the length of its value.

use std::cmp::Ordering;

use conclave_types::{KeyBuffer, common_prefix_length, compare_keys};

const RESTART_INTERVAL: usize = 32;
const ESCAPE: usize = 15;

/// The most that an entry adds to a list beyond its key and value.
pub(crate) const ENTRY_OVERHEAD_MAX: usize = 4 + 1 + 3 * 2;

/// The bytes are not a list. Their checksum was right, so whoever wrote them was wrong.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Malformed;

#[derive(Default)]
pub(crate) struct ListBuilder {
    entries: Vec<u8>,
    restarts: Vec<u32>,
    last_key: Vec<u8>,
    count: usize,
}

impl ListBuilder {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn size(&self) -> usize {
        4 + 4 * self.restarts.len() + self.entries.len()
    }

    pub fn push_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.push(key, value.map_or(0, |value| value.len() + 1));
        self.entries.extend_from_slice(value.unwrap_or_default());
    }

    pub fn push(&mut self, key: &[u8], number: usize) {
        let mut shared = 0;
        if self.count.is_multiple_of(RESTART_INTERVAL) {
            self.restarts.push(self.entries.len().try_into().expect("a list is far below 4 GiB"));
        } else {
            shared = common_prefix_length(&self.last_key, key);
        }
        let lengths = [shared, key.len() - shared];
        self.entries.push((lengths[0].min(ESCAPE) << 4 | lengths[1].min(ESCAPE)) as u8);
        for length in lengths.into_iter().filter(|&length| length >= ESCAPE) {
            put_varint(length - ESCAPE, &mut self.entries);
        }
        put_varint(number, &mut self.entries);
        self.entries.extend_from_slice(&key[shared..]);
        self.last_key.truncate(shared);
        self.last_key.extend_from_slice(&key[shared..]);
        self.count += 1;
    }

    /// Appends the list to `output`, and begins a new one.
    pub fn finish(&mut self, output: &mut Vec<u8>) {
        output.extend_from_slice(&(self.count as u32).to_le_bytes());
        output.extend(self.restarts.drain(..).flat_map(u32::to_le_bytes));
        output.append(&mut self.entries);
        self.count = 0;
    }
}

fn put_varint(mut number: usize, output: &mut Vec<u8>) {
    while number >= 0x80 {
        output.push(number as u8 | 0x80);
        number >>= 7;
    }
    output.push(number as u8);
}

#[inline(always)]
fn take_varint(input: &mut &[u8]) -> Option<usize> {
    let mut number = 0;
    for shift in [0, 7, 14] {
        let byte = *input.split_off_first()?;
        number |= usize::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[derive(Clone, Copy)]
pub(crate) struct List<'a> {
    count: usize,
    restarts: &'a [[u8; 4]],
    entries: &'a [u8],
    has_values: bool,
}

/// One entry as it is stored.
struct Stored<'a> {
    shared: usize,
    suffix: &'a [u8],
    number: usize,
    value: &'a [u8],
}

/// The first entry that is not below some key. It shares no more with the one before than with that key.
struct Found<'a> {
    index: usize,
    stored: Stored<'a>,
    /// The entries after it.
    rest: &'a [u8],
    is_equal: bool,
}

impl<'a> List<'a> {
    pub fn of_rows(bytes: &'a [u8]) -> Result<Self, Malformed> {
        Ok(Self { has_values: true, ..Self::of_keys(bytes)? })
    }

    #[inline]
    pub fn of_keys(bytes: &'a [u8]) -> Result<Self, Malformed> {
        let (count, rest) = bytes.split_first_chunk().ok_or(Malformed)?;
        let count = u32::from_le_bytes(*count) as usize;
        let length = 4 * count.div_ceil(RESTART_INTERVAL);
        let (restarts, entries) = rest.split_at_checked(length).ok_or(Malformed)?;
        Ok(Self { count, restarts: restarts.as_chunks().0, entries, has_values: false })
    }

    /// The keys in `entries`, which begin with a whole one. To pass their end is [`Malformed`].
    #[inline]
    pub fn of_entries(entries: &'a [u8]) -> Self {
        Self { count: usize::MAX, restarts: &[[0; 4]], entries, has_values: false }
    }

    pub fn count(self) -> usize {
        self.count
    }

    /// A cursor before the first entry.
    pub fn cursor(self) -> Cursor<'a> {
        let key = KeyBuffer::new();
        Cursor { list: self, rest: self.entries, passed: 0, key, number: 0, value: &[] }
    }

    /// A cursor at the entry with this index.
    pub fn at(self, index: usize) -> Result<Cursor<'a>, Malformed> {
        let mut cursor = self.before_restart(index / RESTART_INTERVAL)?;
        while cursor.passed <= index {
            cursor.advance()?.then_some(()).ok_or(Malformed)?;
        }
        Ok(cursor)
    }

    /// How many keys are below `key`, and whether the next is `key` itself. It copies no key.
    pub fn rank(self, key: &[u8]) -> Result<(usize, bool), Malformed> {
        let found = self.search(self.restart_for(key)?, key)?;
        Ok(found.map_or((self.count, false), |it| (it.index, it.is_equal)))
    }

    /// The row with this key, which is `None` for a tombstone.
    pub fn row(self, key: &[u8]) -> Result<Option<Option<&'a [u8]>>, Malformed> {
        let found = self.search(self.restart_for(key)?, key)?.filter(|it| it.is_equal);
        Ok(found.map(|Found { stored, .. }| (stored.number > 0).then_some(stored.value)))
    }

    /// A cursor at the first key that is not below `key`. `restart` must be [that for this very key](Self::restart_for):
    /// the next one shares nothing with the entry before it, and so would be taken for a greater key.
    #[inline]
    pub fn seek(self, restart: usize, key: &[u8]) -> Result<Option<Cursor<'a>>, Malformed> {
        Ok(self.search(restart, key)?.map(|Found { index, stored, rest, .. }| {
            let mut key = KeyBuffer::from_slice(&key[..stored.shared]);
            key.extend_from_slice(stored.suffix);
            let Stored { number, value, .. } = stored;
            Cursor { list: self, rest, passed: index + 1, key, number, value }
        }))
    }

    #[inline(always)]
    fn search(self, restart: usize, key: &[u8]) -> Result<Option<Found<'a>>, Malformed> {
        let mut rest = self.entries_from(restart)?;
        // How much of `key` the previous entry matched, and the remainder. That entry was below `key`.
        let (mut matched, mut wanted) = (0, key);
        for index in restart * RESTART_INTERVAL..self.count {
            let stored = self.take(&mut rest).ok_or(Malformed)?;
            let order = match (stored.shared.cmp(&matched), stored.suffix, wanted) {
                (Ordering::Greater, ..) => continue,
                (Ordering::Less, ..) => Ordering::Greater,
                (_, [first, ..], [other, ..]) if first < other => continue,
                (_, suffix, _) => compare_keys(suffix, wanted),
            };
            if order.is_ge() {
                return Ok(Some(Found { index, stored, rest, is_equal: order.is_eq() }));
            }
            matched += common_prefix_length(stored.suffix, wanted);
            wanted = &key[matched..];
        }
        Ok(None)
    }

    /// The last whole key that is not above `key`, or else the first.
    fn restart_for(self, key: &[u8]) -> Result<usize, Malformed> {
        let (mut low, mut high) = (0, self.restarts.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            let is_reached = compare_keys(self.key_at_restart(middle)?, key).is_le();
            *(if is_reached { &mut low } else { &mut high }) = middle;
        }
        Ok(low)
    }

    /// The bytes of all entries, and where among them each one with a whole key begins.
    pub fn parts(self) -> (&'a [u8], impl Iterator<Item = u32>) {
        (self.entries, self.restarts.iter().map(|&offset| u32::from_le_bytes(offset)))
    }

    pub fn key_at_restart(self, restart: usize) -> Result<&'a [u8], Malformed> {
        Ok(self.take(&mut self.entries_from(restart)?).ok_or(Malformed)?.suffix)
    }

    #[inline]
    fn entries_from(self, restart: usize) -> Result<&'a [u8], Malformed> {
        let offset = self.restarts.get(restart).map(|&offset| u32::from_le_bytes(offset));
        offset.map_or(Some(&[][..]), |at| self.entries.get(at as usize..)).ok_or(Malformed)
    }

    fn before_restart(self, restart: usize) -> Result<Cursor<'a>, Malformed> {
        let (rest, passed) = (self.entries_from(restart)?, restart * RESTART_INTERVAL);
        Ok(Cursor { rest, passed, ..self.cursor() })
    }

    #[inline(always)]
    fn take(self, input: &mut &'a [u8]) -> Option<Stored<'a>> {
        let lengths = usize::from(*input.split_off_first()?);
        let (mut shared, mut suffix_length) = (lengths >> 4, lengths & ESCAPE);
        if shared == ESCAPE {
            shared += take_varint(input)?;
        }
        if suffix_length == ESCAPE {
            suffix_length += take_varint(input)?;
        }
        let number = take_varint(input)?;
        let suffix = input.split_off(..suffix_length)?;
        let value_length = if self.has_values { number.saturating_sub(1) } else { 0 };
        Some(Stored { shared, suffix, number, value: input.split_off(..value_length)? })
    }
}

/// Walks a list forwards.
pub(crate) struct Cursor<'a> {
    list: List<'a>,
    rest: &'a [u8],
    passed: usize,
    pub key: KeyBuffer,
    pub number: usize,
    value: &'a [u8],
}

impl<'a> Cursor<'a> {
    /// Moves to the next entry, if there is one.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, Malformed> {
        if self.passed >= self.list.count {
            return Ok(false);
        }
        let stored = self.list.take(&mut self.rest).ok_or(Malformed)?;
        (stored.shared <= self.key.len()).then_some(()).ok_or(Malformed)?;
        self.key.truncate(stored.shared);
        self.key.extend_from_slice(stored.suffix);
        (self.number, self.value, self.passed) = (stored.number, stored.value, self.passed + 1);
        Ok(true)
    }

    /// `None` for a tombstone.
    pub fn value(&self) -> Option<&'a [u8]> {
        (self.number > 0).then_some(self.value)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    /// Keys of few letters share much, and the long ones need the escapes.
    fn rows() -> BTreeMap<Vec<u8>, Option<Vec<u8>>> {
        let key = |number: usize| {
            let digits = (0..number % 7).map(move |place| (number >> (2 * place) & 3) as u8);
            std::iter::repeat_n(1, number % 3 * 70).chain(digits).collect()
        };
        (0..900).map(|at| (key(at * 7), (at % 5 > 0).then(|| vec![at as u8; at % 200]))).collect()
    }

    fn encode<'a>(rows: impl Iterator<Item = (&'a Vec<u8>, &'a Option<Vec<u8>>)>) -> Vec<u8> {
        let (mut builder, mut bytes) = (ListBuilder::default(), Vec::new());
        rows.for_each(|(key, value)| builder.push_row(key, value.as_deref()));
        let size = builder.size();
        builder.finish(&mut bytes);
        assert_eq!(bytes.len(), size);
        bytes
    }

    #[test]
    fn a_list_finds_what_a_map_finds() {
        let all = rows();
        let held = BTreeMap::from_iter(all.iter().step_by(2));
        let bytes = encode(all.iter().step_by(2));
        let list = List::of_rows(&bytes).unwrap();
        for key in all.keys() {
            let below = held.range::<&Vec<u8>, _>(..key).count();
            assert_eq!(list.rank(key), Ok((below, held.contains_key(key))));
            assert_eq!(list.row(key), Ok(held.get(key).map(|value| value.as_deref())));
        }
        for (index, (key, value)) in held.into_iter().enumerate() {
            let cursor = list.at(index).unwrap();
            assert_eq!((&cursor.key[..], cursor.value()), (&key[..], value.as_deref()));
        }
    }

    #[test]
    fn fuzz_lists() {
        conclave_simulator::fuzz("lists in runs", &[&encode(rows().iter().take(40))], |input| {
            let list = List::of_rows(input).ok()?;
            let mut cursor = list.cursor();
            while cursor.advance().ok()? {
                list.at(list.rank(&cursor.key).ok()?.0).ok()?;
            }
            Some(input.to_vec())
        });
    }
}
