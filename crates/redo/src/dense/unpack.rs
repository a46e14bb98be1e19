//! Putting a stretch together.

use bytes::Buf;
use zstd::bulk::Decompressor;

use super::layout::{self, Shape, close, put_length, put_number};
use super::*;
use crate::frame::LENGTH_BYTES;

/// No byte of a stretch makes more codes, but for the few at its two ends.
const CODES_PER_BYTE: usize = 2;
const CODES_OF_ENDS: usize = 4;

/// Appends a stretch of `length` bytes to `log`. `None` if `payload` is no such stretch.
pub(crate) fn unpack(
    mut payload: &[u8],
    length: usize,
    zstd: &mut Decompressor,
    log: &mut Vec<u8>,
) -> Option<()> {
    let mut header = payload.split_off(..HEADER_BYTES)?;
    let checksum = header.get_u32_le();
    let [hits, literals, misses] =
        [(); 3].map(|()| payload.split_off(..header.get_u32_le() as usize));
    let misses = zstd.decompress(misses?, CODES_PER_BYTE * length + CODES_OF_ENDS).ok()?;
    let rest = zstd.decompress(payload, length).ok()?;
    let (hits, literals, recent) = (hits?, literals?, Recent::new());
    let mut input = Input { hits, bit: 0, misses: &misses, literals, rest: &rest, recent };
    let start = log.len();
    log.reserve(length + size_of::<u64>());
    input.records(log, start + length)?;
    (log.len() - start == length && crc32c::crc32c(&log[start..]) == checksum).then_some(())
}

struct Input<'a> {
    hits: &'a [u8],
    /// The next among those.
    bit: usize,
    misses: &'a [u8],
    literals: &'a [u8],
    rest: &'a [u8],
    recent: Recent,
}

impl Input<'_> {
    fn records(&mut self, log: &mut Vec<u8>, end: usize) -> Option<()> {
        self.opaque(&mut Place::default(), log)?;
        let (mut kinds, mut last, mut record) = (Kind::fixed(), END_OF_RECORD, log.len());
        while log.len() <= end {
            let code = self.code(&mut kinds[usize::from(last)].next)?;
            if code == END_OF_RECORDS {
                log.extend_from_slice(self.rest);
                return Some(());
            }
            if last == END_OF_RECORD {
                record = log.len();
                log.extend_from_slice(&[0; LENGTH_BYTES]);
            }
            if usize::from(code) == kinds.len() {
                kinds.push(Kind::new(Shape(self.literal(8)?), false));
            }
            let kind = kinds.get_mut(usize::from(code))?;
            match code {
                END_OF_RECORD => {
                    let (length, contents) = log[record..].split_first_chunk_mut()?;
                    *length = (contents.len() as u32).to_le_bytes();
                }
                OPAQUE => self.opaque(&mut kind.places[0], log)?,
                COMMIT_HEADER => self.commit_header(kind, log)?,
                _ => self.rows(kind, log)?,
            }
            last = code;
        }
        None
    }

    #[inline(always)]
    fn commit_header(&mut self, kind: &mut Kind, log: &mut Vec<u8>) -> Option<()> {
        let start = log.len() + 2;
        log.extend_from_slice(&[layout::TAGGED as u8, 0, layout::COMMIT_TAG]);
        for place in &mut kind.places[..layout::COMMIT_NUMBERS] {
            put_number(self.integer(place)?, log);
        }
        close(start, log, |length, output| put_number(length as u64, output));
        Some(())
    }

    #[inline(always)]
    fn rows(&mut self, Kind { shape, places, .. }: &mut Kind, log: &mut Vec<u8>) -> Option<()> {
        put_number(self.integer(&mut places[0])?, log);
        put_number(self.integer(&mut places[1])?, log);
        log.push(0);
        let start = log.len();
        loop {
            shape.put(log);
            let slot = self.integer(&mut places[2])?;
            if shape.has_slot() {
                put_length(slot as usize, log);
            }
            self.fields(places, KEY_PLACE, layout::put_key_integer, log)?;
            let next = self.fields(places, VALUE_PLACE, layout::put_value_integer, log)?;
            if shape.has_old_value() {
                self.fields(places, next, layout::put_value_integer, log)?;
            }
            if self.code(&mut places[MORE_ROWS_PLACE].code)? == 0 {
                close(start, log, |length, output| put_number(length as u64, output));
                return Some(());
            }
        }
    }

    /// A key or a value, with its length. Returns the first place that it has not used.
    #[inline(always)]
    fn fields(
        &mut self,
        places: &mut [Place; PLACES],
        mut at: usize,
        put_integer: impl Fn(u64, &mut Vec<u8>),
        log: &mut Vec<u8>,
    ) -> Option<usize> {
        log.push(0);
        let start = log.len();
        loop {
            let place = &mut places[at % PLACES];
            at += 1;
            place.integer = match self.code(&mut place.code)? {
                ..END_OF_FIELDS => self.difference(place)?,
                code @ COPY..FIRST_TAG => self.recent.behind(code - COPY),
                END_OF_FIELDS => break,
                REMAINDER => {
                    self.opaque(&mut places[at % PLACES], log)?;
                    at += 1;
                    break;
                }
                PIECE => {
                    let length = layout::piece_length(*self.rest.first()?);
                    log.extend_from_slice(self.rest.split_off(..length)?);
                    continue;
                }
                tag => {
                    log.push(tag);
                    continue;
                }
            };
            self.recent.push(place.integer);
            put_integer(place.integer, log);
        }
        close(start, log, put_length);
        Some(at)
    }

    #[inline(always)]
    fn code(&mut self, expected: &mut u8) -> Option<u8> {
        if self.hits.get(self.bit / 8)? >> (self.bit % 8) & 1 == 0 {
            *expected = *self.misses.split_off_first()?;
        }
        self.bit += 1;
        Some(*expected)
    }

    #[inline(always)]
    fn integer(&mut self, place: &mut Place) -> Option<u64> {
        self.code(&mut place.code).filter(|&code| code < END_OF_FIELDS)?;
        place.integer = self.difference(place)?;
        Some(place.integer)
    }

    /// The integer for which `place` has just been given its code.
    #[inline(always)]
    fn difference(&mut self, place: &Place) -> Option<u64> {
        let (count, last) = match place.code.checked_sub(COMPLEMENT) {
            Some(count) => (count, !place.integer),
            None => (place.code, place.integer),
        };
        Some(last ^ self.literal(count.into())?)
    }

    #[inline(always)]
    fn literal(&mut self, count: usize) -> Option<u64> {
        let bytes = self.literals;
        self.literals = bytes.get(count..)?;
        Some(layout::low_bytes(bytes, count))
    }

    fn opaque(&mut self, place: &mut Place, log: &mut Vec<u8>) -> Option<()> {
        let length = self.integer(place)?.try_into().ok()?;
        log.extend_from_slice(self.rest.split_off(..length)?);
        Some(())
    }
}
