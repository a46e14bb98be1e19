//! The envelope of all that the stream stores.
//!
//! ```text
//! length:u32 hash:u64 format:u8 head body
//! ```
//!
//! The numbers are little-endian. The length and the hash, which is XXH3, are those of what follows them. The head
//! is in the common encoding. The body, if there is one, is packed with zstd. In format 2 an *appendix* follows the head.
//! Format 3 is format 1 with the longer head of a segment that leaps. The high four bits of a segment's format say by how
//! much its cluster's level was above 5, so that no earlier release applies commits which it may not understand.

use bytes::Bytes;
use conclave_types::{Level, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::Flaw;

const FORMAT: u8 = 1;
const FORMAT_WITH_APPENDIX: u8 = 2;
pub(crate) const FORMAT_WITH_LEAP: u8 = 3;
const FORMAT_BITS: u8 = 4;
const PREFIX_BYTES: usize = 12;
const ZSTD_LEVEL: i32 = 1;

/// One that has passed its checksum.
#[derive(Clone, Debug)]
pub(crate) struct Frame(Bytes);

impl Frame {
    pub fn seal(head: &impl Serialize, body: &[u8]) -> Self {
        Self::seal_with(head, &(), body)
    }

    /// An `appendix` that has its default value is left out.
    pub fn seal_with<Appendix: Serialize + Default + PartialEq>(
        head: &impl Serialize,
        appendix: &Appendix,
        body: &[u8],
    ) -> Self {
        match *appendix == Appendix::default() {
            true => Self::seal_as(FORMAT, head, body),
            false => Self::seal_as(FORMAT_WITH_APPENDIX, &(head, appendix), body),
        }
    }

    pub fn seal_as(format: u8, head: &impl Serialize, body: &[u8]) -> Self {
        let mut bytes = vec![0; PREFIX_BYTES];
        codec::encode_into(&(format, head), &mut bytes);
        if !body.is_empty() {
            bytes.extend(zstd::bulk::compress(body, ZSTD_LEVEL).expect("any bytes can be packed"));
        }
        Self::with_prefix(bytes)
    }

    /// The same frame, as one of a cluster at this `level`.
    pub fn at_level(self, level: Level) -> Self {
        let mut bytes = Vec::from(self.0);
        bytes[PREFIX_BYTES] |= ((level.0 - Level::V0_5.0) as u8) << FORMAT_BITS;
        Self::with_prefix(bytes)
    }

    fn with_prefix(mut bytes: Vec<u8>) -> Self {
        let (prefix, rest) = bytes.split_at_mut(PREFIX_BYTES);
        let length = u32::try_from(rest.len()).expect("a redo record is far below 4 GiB");
        prefix[..4].copy_from_slice(&length.to_le_bytes());
        prefix[4..].copy_from_slice(&xxh3_64(rest).to_le_bytes());
        Self(bytes.into())
    }

    /// The length that a frame at the start of `bytes` claims to have.
    pub fn claimed_length(bytes: &[u8]) -> usize {
        PREFIX_BYTES + bytes.first_chunk().map_or(0, |length| u32::from_le_bytes(*length) as usize)
    }

    /// The frame at the start of `bytes`.
    pub fn first_of(bytes: &Bytes) -> Result<Self, Flaw> {
        let length = Self::claimed_length(bytes);
        let frame = (length <= bytes.len()).then(|| Self(bytes.slice(..length)));
        frame.filter(|it| it.hash() == xxh3_64(&it.0[PREFIX_BYTES..])).ok_or(Flaw::Checksum)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    pub fn format(&self) -> Option<u8> {
        self.0.get(PREFIX_BYTES).map(|byte| byte % (1 << FORMAT_BITS))
    }

    /// Level 5 also stands for those before it.
    pub fn level(&self) -> Level {
        let above = self.0.get(PREFIX_BYTES).map_or(0, |byte| byte >> FORMAT_BITS);
        Level(Level::V0_5.0 + u16::from(above))
    }

    pub fn hash(&self) -> u64 {
        u64::from_le_bytes(self.0[4..PREFIX_BYTES].try_into().expect("eight bytes"))
    }

    pub fn open<Head: DeserializeOwned>(&self) -> Result<(Head, Packed), Flaw> {
        self.open_with().map(|(head, (), body)| (head, body))
    }

    pub fn open_with<Head: DeserializeOwned, Appendix: DeserializeOwned + Default>(
        &self,
    ) -> Result<(Head, Appendix, Packed), Flaw> {
        if self.level() > Level::CURRENT {
            return Err(Flaw::LaterLevel(self.level()));
        }
        let format = self.format().ok_or(Flaw::Malformed)?;
        let decoded = match (format, &self.0[PREFIX_BYTES + 1..]) {
            (FORMAT | FORMAT_WITH_LEAP, rest) => {
                codec::decode_prefix(rest).map(|(head, body)| ((head, Appendix::default()), body))
            }
            (FORMAT_WITH_APPENDIX, rest) => codec::decode_prefix(rest),
            (format, _) => return Err(Flaw::UnknownFormat(format)),
        };
        let ((head, appendix), body) = decoded.map_err(|_| Flaw::Malformed)?;
        Ok((head, appendix, Packed(self.0.slice_ref(body))))
    }

    /// The most that it takes of a file.
    pub fn room(&self) -> u64 {
        conclave_storage::room_for_record(self.0.len())
    }
}

/// A frame's body.
#[derive(Clone, Debug)]
pub(crate) struct Packed(Bytes);

impl Packed {
    pub fn unpacked_bytes(&self) -> u64 {
        zstd::zstd_safe::get_frame_content_size(&self.0).ok().flatten().unwrap_or(0)
    }

    pub fn unpack(&self) -> Result<Vec<u8>, Flaw> {
        match self.0.is_empty() {
            true => Ok(Vec::new()),
            false => zstd::decode_all(&self.0[..]).map_err(|_| Flaw::Malformed),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_frames() {
        let sound = Frame::seal(&"head", b"body");
        conclave_simulator::fuzz("frames of the stream", &[sound.bytes()], |input| {
            let (head, body) = Frame::first_of(&input.to_vec().into()).ok()?.open().unwrap();
            assert_eq!((head, body.unpack()), ("head".to_owned(), Ok(b"body".to_vec())));
            Some(input.to_vec())
        });
    }
}
