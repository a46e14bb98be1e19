//! The unit in which the metadata log is written: a header and a payload, padded to whole blocks.
//!
//! | bytes  | field, little-endian                                               |
//! |--------|--------------------------------------------------------------------|
//! | 0..4   | CRC-32C of the rest of the header, starting from the root's salt   |
//! | 4..12  | the number of the checkpoint that this frame is, or follows        |
//! | 12..16 | the length of the payload                                          |
//! | 16..20 | CRC-32C of the payload                                             |
//!
//! The header has a checksum of its own so that a frame that was torn or damaged still tells its
//! length, and is told apart from space that was never written. A frame without a payload is a *filler*.

use bytes::Bytes;
use conclave_types::{BLOCK_SIZE, number_type};

const HEADER_SIZE: usize = 20;

number_type! {
    /// Counts checkpoints. Even ones are in the first half of the metadata file, odd ones in the
    /// second.
    CheckpointNumber(u64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Header {
    pub checkpoint: CheckpointNumber,
    payload_length: u32,
    payload_checksum: u32,
}

impl Header {
    /// The header at the start of `bytes`, if there is one.
    pub fn parse(salt: u32, bytes: &[u8]) -> Option<Self> {
        let (checksum, fields) = bytes.get(..HEADER_SIZE)?.split_first_chunk()?;
        if u32::from_le_bytes(*checksum) != crc32c::crc32c_append(salt, fields) {
            return None;
        }
        let (checkpoint, fields) = fields.split_first_chunk()?;
        let (length, checksum) = fields.split_first_chunk()?;
        Some(Self {
            checkpoint: CheckpointNumber(u64::from_le_bytes(*checkpoint)),
            payload_length: u32::from_le_bytes(*length),
            payload_checksum: u32::from_le_bytes(*checksum.first_chunk()?),
        })
    }

    pub fn is_filler(&self) -> bool {
        self.payload_length == 0
    }

    /// The size of the whole frame.
    pub fn frame_size(&self) -> usize {
        frame_size(self.payload_length as usize)
    }

    /// The payload of `frame`, if it is whole and is the one that this header describes.
    pub fn payload<'a>(&self, frame: &'a [u8]) -> Option<&'a [u8]> {
        let payload = frame.get(HEADER_SIZE..HEADER_SIZE + self.payload_length as usize)?;
        (crc32c::crc32c(payload) == self.payload_checksum).then_some(payload)
    }
}

pub(crate) fn frame_size(payload_length: usize) -> usize {
    (HEADER_SIZE + payload_length).next_multiple_of(BLOCK_SIZE)
}

/// The checksum of a series of frames, given that of all but the last.
pub(crate) fn chain(so_far: u32, last: &[u8]) -> u32 {
    crc32c::crc32c_append(so_far, &last[4..HEADER_SIZE])
}

pub(crate) fn filler(salt: u32) -> Bytes {
    encode(salt, CheckpointNumber(0), &[])
}

pub(crate) fn encode(salt: u32, checkpoint: CheckpointNumber, payload: &[u8]) -> Bytes {
    let length = u32::try_from(payload.len()).expect("a payload fits in the metadata file");
    let mut frame = vec![0; frame_size(payload.len())];
    frame[4..12].copy_from_slice(&checkpoint.0.to_le_bytes());
    frame[12..16].copy_from_slice(&length.to_le_bytes());
    frame[16..20].copy_from_slice(&crc32c::crc32c(payload).to_le_bytes());
    let checksum = crc32c::crc32c_append(salt, &frame[4..HEADER_SIZE]);
    frame[..4].copy_from_slice(&checksum.to_le_bytes());
    frame[HEADER_SIZE..][..payload.len()].copy_from_slice(payload);
    frame.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_changed_bit_is_noticed() {
        let frame = encode(7, CheckpointNumber(3), b"payload");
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
        assert_eq!(Header::parse(8, &encode(7, CheckpointNumber(3), b"payload")), None);
    }

    #[test]
    fn fuzz_frames() {
        let sound = encode(7, CheckpointNumber(3), b"payload");
        conclave_simulator::fuzz("metadata frames", &[&sound[..HEADER_SIZE + 16]], |input| {
            let header = Header::parse(7, input)?;
            assert_eq!((header.checkpoint.0, header.payload(input)?), (3, &b"payload"[..]));
            Some(input.to_vec())
        });
    }
}
