//! Taking a stretch apart.

use bytes::BufMut;
use zstd::bulk::Compressor;

use super::layout::{self, Field, Row, Shape, put_low_bytes, take_number, width};
use super::*;

/// The records of `stretch` begin at `first_record`, and the last may be cut short.
pub(crate) fn pack(stretch: &[u8], first_record: usize, zstd: &mut Compressor) -> Option<Vec<u8>> {
    let mut packer =
        Packer { kinds: Kind::fixed(), last: END_OF_RECORD, output: Output::new(stretch.len()) };
    let (start, mut records) = stretch.split_at_checked(first_record)?;
    packer.output.opaque(&mut Place::default(), start);
    while let Some((length, rest)) = records.split_first_chunk()
        && let Some((record, rest)) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)
    {
        packer.record(record);
        records = rest;
    }
    packer.begin(END_OF_RECORDS);
    packer.output.rest.extend_from_slice(records);
    packer.output.finish(crc32c::crc32c(stretch), zstd)
}

struct Packer {
    kinds: Vec<Kind>,
    /// The code of the last entry.
    last: u8,
    output: Output,
}

impl Packer {
    fn record(&mut self, mut record: &[u8]) {
        while !record.is_empty() {
            let start = record;
            let taken = self.entry(&mut record).unwrap_or_else(|| {
                record = &[];
                false
            });
            if !taken {
                self.begin(OPAQUE);
                let place = &mut self.kinds[usize::from(OPAQUE)].places[0];
                self.output.opaque(place, &start[..start.len() - record.len()]);
            }
        }
        self.begin(END_OF_RECORD);
    }

    /// Passes over one entry, if there is one, and says whether it was taken apart. If not, it has put out nothing.
    #[inline(always)]
    fn entry(&mut self, record: &mut &[u8]) -> Option<bool> {
        let page = take_number(record)?;
        if page == layout::IMAGE {
            take_number(record)?;
        }
        let version = if page == layout::TAGGED { 0 } else { take_number(record)? };
        let length = take_number(record)?.try_into().ok()?;
        let bytes = record.split_off(..length)?;
        Some(match page {
            layout::TAGGED => self.commit_header(bytes).is_some(),
            layout::IMAGE => false,
            _ => self.rows((page, version), bytes).is_some(),
        })
    }

    #[inline(always)]
    fn commit_header(&mut self, mut bytes: &[u8]) -> Option<()> {
        bytes.split_off_first().filter(|&&tag| tag == layout::COMMIT_TAG)?;
        let mut numbers = [0; layout::COMMIT_NUMBERS];
        for number in &mut numbers {
            *number = take_number(&mut bytes)?;
        }
        bytes.is_empty().then_some(())?;
        self.begin(COMMIT_HEADER);
        for (place, number) in self.kinds[usize::from(COMMIT_HEADER)].places.iter_mut().zip(numbers)
        {
            self.output.integer(place, number);
        }
        Some(())
    }

    #[inline(always)]
    fn rows(&mut self, (page, version): (u64, u64), mut bytes: &[u8]) -> Option<()> {
        let mut row = Row::take(&mut bytes)?;
        let mut others = bytes;
        while !others.is_empty() {
            Row::take(&mut others).filter(|other| other.shape == row.shape)?;
        }
        let kind = self.begin_rows(row.shape)?;
        let (places, output) = (&mut self.kinds[kind].places, &mut self.output);
        output.integer(&mut places[0], page);
        output.integer(&mut places[1], version);
        loop {
            output.integer(&mut places[2], row.slot as u64);
            output.key(places, row.key);
            let next = output.value(places, VALUE_PLACE, row.value);
            if row.shape.has_old_value() {
                output.value(places, next, row.old_value);
            }
            output.code(&mut places[MORE_ROWS_PLACE].code, (!bytes.is_empty()).into());
            if bytes.is_empty() {
                return Some(());
            }
            row = Row::take(&mut bytes).expect("it was looked at before");
        }
    }

    #[inline(always)]
    fn begin(&mut self, code: u8) {
        self.output.code(&mut self.kinds[usize::from(self.last)].next, code);
        self.last = code;
    }

    /// The first code that has no kind yet makes one, whose shape follows.
    #[inline(always)]
    fn begin_rows(&mut self, shape: Shape) -> Option<usize> {
        let last = &self.kinds[usize::from(self.last)];
        let (expected, is_repeat) = (usize::from(last.next), last.shape == shape);
        let fits = |kind: &Kind| kind.shape == shape && kind.is_repeat == is_repeat;
        let kind = match fits(&self.kinds[expected]) {
            true => expected,
            false => self.kinds.iter().position(fits).unwrap_or(self.kinds.len()),
        };
        (kind < KINDS_MAX).then(|| self.begin(kind as u8))?;
        if kind == self.kinds.len() {
            self.kinds.push(Kind::new(shape, is_repeat));
            self.output.literals.put_u64_le(shape.0);
        }
        Some(kind)
    }
}

struct Output {
    hits: Vec<u8>,
    /// The next word of those, and how many bits it has.
    word: u64,
    bits: u32,
    misses: Vec<u8>,
    literals: Vec<u8>,
    rest: Vec<u8>,
    recent: Recent,
    /// By an integer's hash, where among those it may be.
    index: [u8; 256],
}

impl Output {
    fn new(stretch_bytes: usize) -> Self {
        let [hits, misses, literals, rest] =
            [16, 8, 3, 4].map(|part| Vec::with_capacity(stretch_bytes / part));
        let (recent, index) = (Recent::new(), [0; 256]);
        Self { hits, word: 0, bits: 0, misses, literals, rest, recent, index }
    }

    #[inline(always)]
    fn code(&mut self, expected: &mut u8, code: u8) {
        // Without a branch, since misses come at random.
        let (is_hit, end) = (*expected == code, self.misses.len());
        self.misses.push(code);
        self.misses.truncate(end + usize::from(!is_hit));
        *expected = code;
        self.word |= u64::from(is_hit) << self.bits;
        self.bits += 1;
        if self.bits == u64::BITS {
            self.hits.extend_from_slice(&self.word.to_le_bytes());
            (self.word, self.bits) = (0, 0);
        }
    }

    #[inline(always)]
    fn integer(&mut self, place: &mut Place, integer: u64) {
        let difference = integer ^ place.integer;
        let sign = (difference as i64 >> 63) as u64;
        let (difference, first) = (difference ^ sign, COMPLEMENT & sign as u8);
        let needed = width(difference) as u8;
        // One byte too many is cheaper than two misses, but only once in a row.
        place.is_loose = !place.is_loose & (needed < 8) & (place.code == first + needed + 1);
        let count = needed + u8::from(place.is_loose);
        self.code(&mut place.code, first + count);
        put_low_bytes(difference, count.into(), &mut self.literals);
        place.integer = integer;
    }

    /// The same for one that may repeat another.
    #[inline(always)]
    fn column(&mut self, place: &mut Place, integer: u64) {
        let hash = (integer.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 56) as usize;
        let is_at = |distance| distance < COPY_DISTANCES && self.recent.behind(distance) == integer;
        let (as_before, latest) = (
            place.code.wrapping_sub(COPY),
            self.recent.next.wrapping_sub(1).wrapping_sub(self.index[hash]),
        );
        let distance = match is_at(as_before) {
            true => Some(as_before),
            false => ((integer ^ place.integer) > 0xFF && is_at(latest)).then_some(latest),
        };
        match distance {
            Some(distance) => self.code(&mut place.code, COPY + distance),
            None => self.integer(place, integer),
        }
        place.integer = integer;
        self.index[hash] = self.recent.next;
        self.recent.push(integer);
    }

    #[inline(always)]
    fn key(&mut self, places: &mut [Place; PLACES], key: &[u8]) {
        let (mut integers, mut count, mut rest) = ([0; layout::KEY_INTEGERS_MAX], 0, key);
        while !rest.is_empty() {
            match (integers.get_mut(count), layout::take_key_integer(&mut rest)) {
                (Some(slot), Some(integer)) => (*slot, count) = (integer, count + 1),
                _ => {
                    self.remainder(places, KEY_PLACE, key);
                    return;
                }
            }
        }
        for (place, &integer) in places[KEY_PLACE..].iter_mut().zip(&integers[..count]) {
            self.column(place, integer);
        }
        self.code(&mut places[KEY_PLACE + count].code, END_OF_FIELDS);
    }

    /// Returns the first place that it has not used.
    #[inline(always)]
    fn value(&mut self, places: &mut [Place; PLACES], mut at: usize, mut value: &[u8]) -> usize {
        while let Some(field) = Field::take(&mut value) {
            let place = &mut places[at % PLACES];
            match field {
                Field::Integer(integer) => self.column(place, integer),
                Field::Tag(tag) => self.code(&mut place.code, tag),
                Field::Piece(piece) => {
                    self.code(&mut place.code, PIECE);
                    self.rest.extend_from_slice(piece);
                }
            }
            at += 1;
        }
        if !value.is_empty() {
            return self.remainder(places, at, value);
        }
        self.code(&mut places[at % PLACES].code, END_OF_FIELDS);
        at + 1
    }

    fn remainder(&mut self, places: &mut [Place; PLACES], at: usize, bytes: &[u8]) -> usize {
        self.code(&mut places[at % PLACES].code, REMAINDER);
        self.opaque(&mut places[(at + 1) % PLACES], bytes);
        at + 2
    }

    fn opaque(&mut self, place: &mut Place, bytes: &[u8]) {
        self.integer(place, bytes.len() as u64);
        self.rest.extend_from_slice(bytes);
    }

    fn finish(mut self, checksum: u32, zstd: &mut Compressor) -> Option<Vec<u8>> {
        self.hits.put_u64_le(self.word);
        let (misses, rest) = (zstd.compress(&self.misses).ok()?, zstd.compress(&self.rest).ok()?);
        let parts = [self.hits, self.literals, misses, rest];
        let mut payload =
            Vec::with_capacity(HEADER_BYTES + parts.iter().map(Vec::len).sum::<usize>());
        payload.put_u32_le(checksum);
        parts[..3].iter().for_each(|part| payload.put_u32_le(part.len() as u32));
        parts.iter().for_each(|part| payload.put_slice(part));
        Some(payload)
    }
}
