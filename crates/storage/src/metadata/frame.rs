//! The unit in which the metadata log is written: a header and a payload, padded to whole blocks.
//!
//! | bytes  | field, little-endian                                               |
//! |--------|--------------------------------------------------------------------|
//! | 0..4   | CRC-32C of the rest of the header, starting from the root's salt   |
//! | 4..12  | the epoch of the checkpoint that this frame is, or follows         |
//! | 12..20 | the number of that checkpoint                                      |
//! | 20..28 | the length of the payload                                          |
//! | 28..32 | CRC-32C of the payload                                             |
//!
//! The header has a checksum of its own so that a frame that was torn or damaged still tells its
//! length, and is told apart from space that was never written. A frame without a payload is a *filler*.

use bytes::{Buf, BufMut, Bytes};
use conclave_types::{BLOCK_SIZE, Epoch};

use crate::register::SECTOR_BYTES;

const HEADER_SIZE: usize = 32;

/// No two checkpoints have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CheckpointId {
    /// In which its writer took over.
    pub epoch: Epoch,
    pub number: u64,
}

impl CheckpointId {
    /// The half of the metadata that it begins.
    pub fn half(self) -> u64 {
        self.number % 2
    }

    pub fn next(self, epoch: Epoch) -> Self {
        Self { epoch, number: self.number + 1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub checkpoint: CheckpointId,
    payload_length: usize,
    payload_checksum: u32,
}

impl Header {
    /// The header at the start of `bytes`, if there is one.
    pub fn parse(salt: u32, bytes: &[u8]) -> Option<Self> {
        let mut fields = bytes.get(..HEADER_SIZE)?;
        if fields.get_u32_le() != crc32c::crc32c_append(salt, fields) {
            return None;
        }
        let (epoch, number) = (Epoch(fields.get_u64_le()), fields.get_u64_le());
        Some(Self {
            checkpoint: CheckpointId { epoch, number },
            payload_length: isize::try_from(fields.get_u64_le()).ok()?.unsigned_abs(),
            payload_checksum: fields.get_u32_le(),
        })
    }

    pub fn is_filler(&self) -> bool {
        self.payload_length == 0
    }

    pub fn can_tear(&self) -> bool {
        can_tear(self.payload_length)
    }

    /// The size of the whole frame.
    pub fn frame_size(&self) -> usize {
        (HEADER_SIZE + self.payload_length).next_multiple_of(BLOCK_SIZE)
    }

    /// The payload of `frame`, if it is whole and is the one that this header describes.
    fn payload<'a>(&self, frame: &'a [u8]) -> Option<&'a [u8]> {
        let payload = frame.get(HEADER_SIZE..HEADER_SIZE + self.payload_length)?;
        (crc32c::crc32c(payload) == self.payload_checksum).then_some(payload)
    }

    /// The payload from any of the `copies` of its frame. A large one may be damaged in each, so failing
    /// that it takes each block as most of them have it.
    pub fn piece_together(&self, copies: &[&[u8]]) -> Option<Vec<u8>> {
        if let Some(payload) = copies.iter().find_map(|copy| self.payload(copy)) {
            return Some(payload.to_vec());
        }
        let mut frame = Vec::new();
        for start in (0..copies.first()?.len()).step_by(BLOCK_SIZE) {
            let blocks = || copies.iter().map(|copy| &copy[start..][..BLOCK_SIZE]);
            frame.extend(blocks().max_by_key(|block| blocks().filter(|it| it == block).count())?);
        }
        self.payload(&frame).map(<[u8]>::to_vec)
    }

    /// The whole frame, given the payload that this describes.
    pub fn encode(&self, salt: u32, payload: &[u8]) -> Bytes {
        let mut frame = vec![0; 4];
        frame.put_u64_le(self.checkpoint.epoch.0);
        frame.put_u64_le(self.checkpoint.number);
        frame.put_u64_le(self.payload_length as u64);
        frame.put_u32_le(self.payload_checksum);
        let checksum = crc32c::crc32c_append(salt, &frame[4..]);
        frame[..4].copy_from_slice(&checksum.to_le_bytes());
        frame.extend_from_slice(payload);
        frame.resize(self.frame_size(), 0);
        frame.into()
    }
}

/// Whether a frame with so long a payload takes more than a sector.
pub(crate) fn can_tear(payload_length: usize) -> bool {
    HEADER_SIZE + payload_length > SECTOR_BYTES
}

pub(crate) fn filler(salt: u32, checkpoint: CheckpointId) -> Bytes {
    encode(salt, checkpoint, &[])
}

pub(crate) fn encode(salt: u32, checkpoint: CheckpointId, payload: &[u8]) -> Bytes {
    let (payload_length, payload_checksum) = (payload.len(), crc32c::crc32c(payload));
    Header { checkpoint, payload_length, payload_checksum }.encode(salt, payload)
}

#[cfg(test)]
mod tests {
    use super::*;

    const THIRD: CheckpointId = CheckpointId { epoch: Epoch(2), number: 3 };

    #[test]
    fn any_changed_bit_is_noticed() {
        let frame = encode(7, THIRD, b"payload");
        let payload_of = |frame: &[u8]| Some(Header::parse(7, frame)?.payload(frame)?.to_vec());
        assert_eq!(payload_of(&frame).unwrap(), b"payload");
        for bit in 0..8 * (HEADER_SIZE + 7) {
            let mut damaged = frame.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(payload_of(&damaged), None);
        }
    }

    #[test]
    fn a_frame_of_another_disk_group_is_no_frame() {
        assert_eq!(Header::parse(8, &encode(7, THIRD, b"payload")), None);
    }

    #[test]
    fn fuzz_frames() {
        let sound = encode(7, THIRD, b"payload");
        conclave_simulator::fuzz("metadata frames", &[&sound[..HEADER_SIZE + 16]], |input| {
            let header = Header::parse(7, input)?;
            assert_eq!((header.checkpoint.number, header.payload(input)?), (3, &b"payload"[..]));
            Some(input.to_vec())
        });
    }
}
