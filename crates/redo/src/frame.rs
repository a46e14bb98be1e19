//! A *frame* is what one group commit writes: a stretch of the log, packed into blocks of its own.
//!
//! ```text
//! log:       (length:u32 record)*, of which an `Lsn` counts the bytes
//! log block: epoch:u64 first_lsn:u64 length:u32 packed_length:u32 first_record:u32
//!            index:u16 lag:u16 codec:u8 vote slots:u8 payload
//! ```
//!
//! That is the body of a `block`. Every block of a frame describes all of it, so any one tells a reader or a
//! sealer where it is. The payloads, joined, are the stretch as the codec has packed it.

use bytes::{Buf, BufMut, Bytes};
use conclave_types::{BLOCK_SIZE, Epoch, Level, Member};
use serde::{Deserialize, Serialize};

use crate::block::{self, BODY_BYTES, Format, Label};
use crate::quorum::{VOTE_SLOTS_MAX, VoteLayout};
use crate::{Lsn, dense};

const HEADER_BYTES: usize = 34;
pub(crate) const PAYLOAD_BYTES: usize = BODY_BYTES - HEADER_BYTES;
pub(crate) const LENGTH_BYTES: usize = size_of::<u32>();

/// The most blocks in a frame, even if it were not packed.
pub(crate) const FRAME_BLOCKS_MAX: usize = 256;

const ZSTD_LEVEL: i32 = 1;
/// One stretch in so many is packed in both ways, and the better way is kept until the next.
const STRETCHES_PER_TRIAL: u32 = 48;

/// A point between two frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Boundary {
    pub(crate) lsn: Lsn,
    /// The number of the block that follows it.
    pub(crate) block: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Codec {
    Plain = 0,
    Zstd = 1,
    /// Only from level 6 on.
    Dense = 2,
}

/// What each block of a frame says of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Frame {
    pub(crate) start: Boundary,
    pub(crate) vote_layout: VoteLayout,
    /// The blocks before this one were durable when the frame was made.
    pub(crate) durable: u64,
    length: u32,
    packed_length: u32,
    /// Where the first record to start in it does, or else its length.
    first_record: u32,
    codec: Codec,
}

/// Some bytes of a log, on their way into a frame.
pub(crate) struct Stretch {
    pub(crate) start: Lsn,
    pub(crate) bytes: Bytes,
    /// Where the first record to start in them does, or else their length.
    pub(crate) first_record: usize,
    /// Where the last record to end in them does.
    pub(crate) last_end: Option<Lsn>,
}

/// How many blocks a frame takes if it packs to so many `bytes`.
pub(crate) fn blocks_of(bytes: usize) -> u64 {
    bytes.div_ceil(PAYLOAD_BYTES).max(1) as u64
}

impl Frame {
    pub(crate) fn end(&self) -> Boundary {
        Boundary {
            lsn: Lsn(self.start.lsn.0 + u64::from(self.length)),
            block: self.start.block + blocks_of(self.packed_length as usize),
        }
    }

    /// How many blocks it would take if it were not packed.
    pub(crate) fn unpacked_blocks(&self) -> u64 {
        blocks_of(self.length as usize)
    }

    pub(crate) fn first_record(&self) -> Option<Lsn> {
        let position = Lsn(self.start.lsn.0 + u64::from(self.first_record));
        (self.first_record < self.length).then_some(position)
    }

    /// Reads the header of a sound log block that has this `number`.
    pub(crate) fn of(number: u64, block: &[u8]) -> Option<Self> {
        let mut fields = block::body(block).next()?;
        let (epoch, lsn) = (Epoch(fields.get_u64_le()), Lsn(fields.get_u64_le()));
        let [length, packed_length, first_record] = [(); 3].map(|()| fields.get_u32_le());
        let start = Boundary { lsn, block: number.checked_sub(fields.get_u16_le().into())? };
        let durable = start.block.checked_sub(fields.get_u16_le().into())?;
        let codec = *[Codec::Plain, Codec::Zstd, Codec::Dense].get(usize::from(fields.get_u8()))?;
        let vote_layout = VoteLayout { epoch, vote_slots: fields.get_u8() };
        lsn.0.checked_add(length.into())?;
        let frame =
            Self { start, vote_layout, durable, length, packed_length, first_record, codec };
        let is_in_bounds = length as usize <= FRAME_BLOCKS_MAX * PAYLOAD_BYTES
            && packed_length.max(first_record) <= length
            && number < frame.end().block
            && vote_layout.vote_slots <= VOTE_SLOTS_MAX;
        is_in_bounds.then_some(frame)
    }

    fn put_header(&self, number: u64, body: &mut Vec<u8>) {
        body.put_u64_le(self.vote_layout.epoch.0);
        body.put_u64_le(self.start.lsn.0);
        for field in [self.length, self.packed_length, self.first_record] {
            body.put_u32_le(field);
        }
        for distance in [number - self.start.block, self.start.block - self.durable] {
            body.put_u16_le(distance.try_into().expect("few blocks are in flight"));
        }
        body.put_slice(&[self.codec as u8, self.vote_layout.vote_slots]);
    }
}

pub(crate) struct Packer {
    zstd: zstd::bulk::Compressor<'static>,
    /// The better in the last trial, and how many stretches it has packed since.
    favourite: (Codec, u32),
}

impl Default for Packer {
    fn default() -> Self {
        let zstd = zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("zstd knows that level");
        Self { zstd, favourite: (Codec::Zstd, STRETCHES_PER_TRIAL) }
    }
}

impl Packer {
    /// For the readers of a cluster at this `level`.
    pub(crate) fn pack(&mut self, stretch: Stretch, level: Level) -> Packed {
        let plain_blocks = blocks_of(stretch.bytes.len());
        let packed = match self.favourite {
            _ if plain_blocks == 1 => None,
            _ if level < Level::V0_6 => self.pack_by(Codec::Zstd, &stretch),
            (codec, count @ ..STRETCHES_PER_TRIAL) => {
                self.favourite.1 = count + 1;
                self.pack_by(codec, &stretch)
            }
            _ => {
                let both = [Codec::Dense, Codec::Zstd].map(|it| self.pack_by(it, &stretch));
                let best = both.into_iter().flatten().min_by_key(|(_, payload)| payload.len());
                self.favourite = (best.as_ref().map_or(Codec::Zstd, |it| it.0), 0);
                best
            }
        };
        Packed { packed: packed.filter(|it| blocks_of(it.1.len()) < plain_blocks), stretch }
    }

    fn pack_by(&mut self, codec: Codec, stretch: &Stretch) -> Option<(Codec, Vec<u8>)> {
        let payload = match codec {
            Codec::Dense => dense::pack(&stretch.bytes, stretch.first_record, &mut self.zstd)?,
            _ => return Some((Codec::Zstd, self.zstd.compress(&stretch.bytes).ok()?)),
        };
        if cfg!(debug_assertions) {
            let (mut zstd, mut again) = Default::default();
            dense::unpack(&payload, stretch.bytes.len(), &mut zstd, &mut again);
            assert!(again == stretch.bytes, "a dense frame does not give back its stretch");
        }
        Some((codec, payload))
    }
}

/// A stretch that lacks only its place in the ring. It takes no more blocks than it would unpacked.
pub(crate) struct Packed {
    pub(crate) stretch: Stretch,
    packed: Option<(Codec, Vec<u8>)>,
}

impl Packed {
    /// The frame and its blocks, from block `first` on.
    pub(crate) fn frame(
        &self,
        (format, member): (Format, Member),
        first: u64,
        vote_layout: VoteLayout,
        durable: u64,
    ) -> (Frame, Bytes) {
        let (stretch, plain) = (&self.stretch, &self.stretch.bytes[..]);
        let (codec, payload) =
            self.packed.as_ref().map_or((Codec::Plain, plain), |(codec, it)| (*codec, it));
        let frame = Frame {
            start: Boundary { lsn: stretch.start, block: first },
            vote_layout,
            durable,
            length: plain.len() as u32,
            packed_length: payload.len() as u32,
            first_record: stretch.first_record as u32,
            codec,
        };
        let mut blocks = Vec::with_capacity(blocks_of(payload.len()) as usize * BLOCK_SIZE);
        let (mut payloads, mut body) = (payload.chunks(PAYLOAD_BYTES), Vec::new());
        for number in first..frame.end().block {
            body.clear();
            frame.put_header(number, &mut body);
            body.put_slice(payloads.next().unwrap_or_default());
            format.put(Label::of_log(member, number), &body, &mut blocks);
        }
        (frame, blocks.into())
    }
}

#[derive(Default)]
pub(crate) struct Unpacker {
    /// Made when it is first needed.
    zstd: Option<zstd::bulk::Decompressor<'static>>,
    packed: Vec<u8>,
}

impl Unpacker {
    /// Adds the frame's stretch to `log`, given all its blocks. `None` if they do not hold what they say.
    pub(crate) fn unpack(
        &mut self,
        frame: &Frame,
        blocks: impl IntoIterator<Item = impl AsRef<[u8]>>,
        log: &mut Vec<u8>,
    ) -> Option<()> {
        self.packed.clear();
        for block in blocks {
            let mut parts = block::body(block.as_ref());
            self.packed.put_slice(&parts.next()?[HEADER_BYTES..]);
            parts.for_each(|part| self.packed.put_slice(part));
        }
        let (packed, start) = (self.packed.get(..frame.packed_length as usize)?, log.len());
        let length = match frame.codec {
            Codec::Plain => {
                log.put_slice(packed);
                packed.len()
            }
            Codec::Zstd => {
                log.resize(start + frame.length as usize, 0);
                let zstd = self.zstd.get_or_insert_default();
                zstd.decompress_to_buffer(packed, &mut log[start..]).ok()?
            }
            Codec::Dense => {
                let zstd = self.zstd.get_or_insert_default();
                dense::unpack(packed, frame.length as usize, zstd, log)?;
                log.len() - start
            }
        };
        (length == frame.length as usize).then_some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::tests::{FORMAT, MEMBER, hex};

    fn pack(bytes: &[u8]) -> (Frame, Bytes) {
        let (bytes, first_record) = (Bytes::copy_from_slice(bytes), bytes.len().min(2));
        let stretch = Stretch { start: Lsn(0x1234), bytes, first_record, last_end: None };
        Packer::default().pack(stretch, Level::V0_5).frame(
            (FORMAT, MEMBER),
            50,
            VoteLayout { epoch: Epoch(7), vote_slots: 5 },
            45,
        )
    }

    fn unpack(blocks: &[u8]) -> Option<Vec<u8>> {
        let mut log = Vec::new();
        Unpacker::default().unpack(&Frame::of(50, blocks)?, blocks.chunks(BLOCK_SIZE), &mut log)?;
        Some(log)
    }

    #[test]
    fn a_frame_reads_back_and_never_grows_by_packing() {
        let noise = |index: u32| crc32c::crc32c(&index.wrapping_mul(index).to_le_bytes()) as u8;
        let most = FRAME_BLOCKS_MAX * PAYLOAD_BYTES;
        for length in [0, 1, PAYLOAD_BYTES, PAYLOAD_BYTES + 1, 3 * PAYLOAD_BYTES, most] {
            for mask in [0, 0x0f, 0xff] {
                let bytes = Vec::from_iter((0..length as u32).map(|index| noise(index) & mask));
                let (frame, blocks) = pack(&bytes);
                let count = (blocks.len() / BLOCK_SIZE) as u64;
                assert!(count <= frame.unpacked_blocks() && (mask > 0 || count == 1));
                assert_eq!(frame.end().block, 50 + count);
                for (number, block) in (50..).zip(blocks.chunks(BLOCK_SIZE)) {
                    assert_eq!(FORMAT.label(block), Some(Label::of_log(MEMBER, number)));
                    assert_eq!(Frame::of(number, block), Some(frame));
                }
                assert!(unpack(&blocks) == Some(bytes));
            }
        }
    }

    #[test]
    fn rows_are_packed_densely_only_from_level_6_on_and_only_while_that_is_better() {
        let (rows, text) = (Bytes::from(dense::tests::payments(200)), b"redo".repeat(9000).into());
        let mut packer = Packer::default();
        let mut codec_of = |bytes: &Bytes, level| {
            let stretch =
                Stretch { start: Lsn(0), bytes: bytes.clone(), first_record: 0, last_end: None };
            let layout = VoteLayout { epoch: Epoch(7), vote_slots: 5 };
            let (frame, blocks) =
                packer.pack(stretch, level).frame((FORMAT, MEMBER), 50, layout, 45);
            assert!(unpack(&blocks).unwrap() == *bytes);
            frame.codec
        };
        assert_eq!(codec_of(&rows, Level::V0_5), Codec::Zstd);
        for (bytes, better) in [(&rows, Codec::Dense), (&text, Codec::Zstd), (&rows, Codec::Dense)]
        {
            let codecs = (0..=STRETCHES_PER_TRIAL).map(|_| codec_of(bytes, Level::V0_6));
            assert_eq!(Vec::from_iter(codecs).pop(), Some(better));
        }
        assert_eq!(codec_of(&rows, Level::V0_5), Codec::Zstd);
    }

    #[test]
    fn golden_bytes_of_log_blocks() {
        assert_eq!(
            hex(&pack(b"redo").1[..64]),
            concat!(
                "32f2d8fb4c06030009000000000000003200000000000000",
                "07000000000000003412000000000000040000000400000002000000000005000005",
                "7265646f0000"
            )
        );
        // Another version of zstd may pack it otherwise, and must still read this.
        let body = concat!(
            "07000000000000003412000000000000401f00001500000002000000000005000105",
            "28b52ffd60401e5d0000207265646f0100397fef88"
        );
        let byte = |at| u8::from_str_radix(&body[at..at + 2], 16).unwrap();
        let body = Vec::from_iter((0..body.len()).step_by(2).map(byte));
        let block = FORMAT.encode(Label::of_log(MEMBER, 50), &body);
        assert!(unpack(&block) == Some(b"redo".repeat(2000)));
    }

    #[test]
    fn fuzz_log_blocks() {
        let body = |log: &[u8]| block::body(&pack(log).1).next().unwrap()[..80].to_vec();
        let sound = [body(b"redo"), body(&b"redo".repeat(2000))];
        conclave_simulator::fuzz("log blocks", &[&sound[0], &sound[1]], |input| {
            let body = &input[..input.len().min(BODY_BYTES)];
            let block = FORMAT.encode(Label::of_log(MEMBER, 50), body);
            let (frame, log) = (Frame::of(50, &block)?, unpack(&block)?);
            assert_eq!(frame.end().lsn.0 - frame.start.lsn.0, log.len() as u64);
            assert!(frame.first_record() < Some(frame.end().lsn));
            Some(body.to_vec())
        });
    }
}
