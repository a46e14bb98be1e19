//! A mirrored file with the batch that is being applied: its segments, and then the slices of their attachments. Until
//! the first batch, it has the bookmark that the restore has left. Each of these is a record of whole blocks:
//!
//! ```text
//! length:u64 hash:u64 bytes
//! ```
//!
//! The numbers are little-endian, and the hash is XXH3.

use bytes::{Buf, Bytes};
use conclave_storage::{DiskGroup, Error, File, Options, Priority};
use conclave_types::BLOCK_SIZE;
use futures::{StreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Result, for_now, refused};

const NAME: &str = "db/stream/inbox";
const HEADER_BYTES: usize = 16;

/// Redo may have to wait behind the writes that are under way.
const PIECE_BYTES: usize = 256 << 10;
const PIECES_AT_ONCE: usize = 4;

/// The file doubles, but by no more than this. Between batches it is no larger.
const GROWTH_BYTES_MAX: u64 = 64 << 20;

pub(super) struct Inbox {
    group: DiskGroup,
    file: File,
}

fn seal(bytes: &[u8]) -> Bytes {
    let header = [bytes.len() as u64, xxh3_64(bytes)].map(u64::to_le_bytes);
    let padding = padded(bytes.len()) - HEADER_BYTES - bytes.len();
    [header.as_flattened(), bytes, &[0; BLOCK_SIZE][..padding]].concat().into()
}

fn unseal(mut record: Bytes) -> Option<Bytes> {
    let (length, hash) = (record.try_get_u64_le().ok()?, record.try_get_u64_le().ok()?);
    let bytes = record.slice_ref(record.get(..length.try_into().ok()?)?);
    (xxh3_64(&bytes) == hash).then_some(bytes)
}

fn padded(length: usize) -> usize {
    (HEADER_BYTES + length).next_multiple_of(BLOCK_SIZE)
}

impl Inbox {
    pub async fn open(group: &DiskGroup) -> Result<Self> {
        let file = match group.open_file(NAME).await {
            Err(Error::NotFound(_)) => {
                group.create(NAME, group.extent_size(), Options::database()).await
            }
            file => file,
        };
        Ok(Self { group: group.clone(), file: file.map_err(for_now)? })
    }

    /// Returns where the next record begins.
    pub async fn write(&mut self, offset: u64, bytes: &[u8]) -> Result<u64> {
        let record = seal(bytes);
        let (size, end) = (self.file.size(), offset + record.len() as u64);
        if end > size {
            let size = end.max(size + size.min(GROWTH_BYTES_MAX));
            let size = size.next_multiple_of(self.group.extent_size());
            self.group.extend(NAME, size).await.map_err(for_now)?;
            *self = Self::open(&self.group).await?;
        }
        let write = |start: usize| {
            let piece = record.slice(start..record.len().min(start + PIECE_BYTES));
            self.file.write(offset + start as u64, piece, Priority::Read)
        };
        // None may be left under way, to land on a later record.
        let writes = stream::iter((0..record.len()).step_by(PIECE_BYTES)).map(write);
        let outcomes: Vec<_> = writes.buffer_unordered(PIECES_AT_ONCE).collect().await;
        outcomes.into_iter().collect::<Result<(), _>>().map(|()| end).map_err(for_now)
    }

    /// Moves `offset` past the record.
    pub async fn read(&self, offset: &mut u64) -> Result<Bytes> {
        let (left, mut length) = ((self.file.size() - *offset) as usize, BLOCK_SIZE);
        while length <= left {
            let copies = self.file.read_copies(*offset, length, Priority::Read).await;
            let copies = copies.map_err(for_now)?.current;
            if let Some(bytes) = copies.iter().cloned().find_map(unseal) {
                *offset += padded(bytes.len()) as u64;
                return Ok(bytes);
            }
            let claims = copies.into_iter().map(|mut copy| copy.get_u64_le() as usize);
            let longest = claims.filter(|&it| it <= left - HEADER_BYTES).map(padded).max();
            let Some(longer) = longest.filter(|&it| it > length) else { break };
            length = longer;
        }
        Err(refused(format_args!("the file {NAME} is damaged at byte {offset}")))
    }

    pub async fn shrink(&mut self) -> Result<()> {
        if self.file.size() > GROWTH_BYTES_MAX {
            self.group.truncate(NAME, self.group.extent_size()).await.map_err(for_now)?;
            *self = Self::open(&self.group).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_a_record() {
        let record = seal(b"abc");
        assert_eq!(record[..20], *b"\x03\0\0\0\0\0\0\0\x50\x39\x2f\x89\x94\x5f\xaf\x78abc\0");
        assert_eq!((record.len(), unseal(record)), (BLOCK_SIZE, Some("abc".into())));
        assert_eq!(unseal(vec![0; BLOCK_SIZE].into()), None);
    }

    #[test]
    fn fuzz_records() {
        conclave_simulator::fuzz("records of the inbox", &[&seal(b"abc")[..24]], |input| {
            assert_eq!(unseal(input.to_vec().into())?, "abc");
            Some(input.to_vec())
        });
    }
}
