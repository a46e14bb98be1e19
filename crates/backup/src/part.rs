//! The files that hold a backup's data. Each is a series of changes in order of page and version,
//! where a copied page is an image, cut into frames:
//!
//! ```text
//! frame: length:u32 checksum:u32 whole changes
//! ```
//!
//! Numbers are little-endian. The checksum is CRC-32C of the file's salt, the frame's offset, and
//! the changes.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::{Buf, Bytes};
use conclave_pages::PageId;
use conclave_pages::export::{Change, changes};
use serde::{Deserialize, Serialize};

use crate::{Error, Result, Store};

const HEADER_BYTES: usize = 8;
/// A frame ends with the change that takes it past this.
const FRAME_BYTES: usize = 16 << 10;
/// Far above any frame, so that a damaged length cannot ask for much memory.
const FRAME_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Kind {
    Pages { layer: u32 },
    Redo,
}

/// What is recorded of one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Part {
    pub kind: Kind,
    /// Drawn at random, so that no other file can pass for this one, or be written over it.
    pub salt: u64,
    pub bytes: u64,
    pub last_page: PageId,
}

impl Part {
    pub fn name(&self) -> String {
        let kind = if self.kind == Kind::Redo { "redo" } else { "pages" };
        format!("{kind}-{:016x}", self.salt)
    }

    pub fn layer(&self) -> Option<u32> {
        match self.kind {
            Kind::Pages { layer } => Some(layer),
            Kind::Redo => None,
        }
    }

    /// Whether some part could have this name.
    pub fn is_name(name: &str) -> bool {
        let salt = name.strip_prefix("pages-").or(name.strip_prefix("redo-"));
        salt.is_some_and(|salt| salt.len() == 16 && u64::from_str_radix(salt, 16).is_ok())
    }

    /// Makes a file of the changes in `pieces`, unless there are none.
    pub fn encode(kind: Kind, salt: u64, pieces: &[Bytes]) -> Option<(Self, Bytes)> {
        let sorted = sort(pieces);
        let (total, mut rest) = (pieces.iter().map(Bytes::len).sum::<usize>(), sorted.iter());
        let mut file = Vec::with_capacity(total + (total / FRAME_BYTES + 1) * HEADER_BYTES);
        while rest.len() > 0 {
            let offset = file.len();
            file.extend([0; HEADER_BYTES]);
            while file.len() - offset < FRAME_BYTES
                && let Some(change) = rest.next()
            {
                file.extend_from_slice(change.encoded);
            }
            let (header, frame) = file[offset..].split_at_mut(HEADER_BYTES);
            assert!(frame.len() <= FRAME_BYTES_MAX, "a change is not much larger than a page");
            header[..4].copy_from_slice(&(frame.len() as u32).to_le_bytes());
            header[4..].copy_from_slice(&checksum(salt, offset as u64, frame).to_le_bytes());
        }
        let part = Self { kind, salt, bytes: file.len() as u64, last_page: sorted.last()?.page };
        Some((part, file.into()))
    }
}

/// Leaves out whatever a later image replaces, which is most of a busy page's changes.
fn sort(pieces: &[Bytes]) -> Vec<Change<'_>> {
    let mut all: Vec<_> = pieces.iter().flat_map(|piece| changes(piece)).collect();
    all.sort_unstable_by_key(|it| std::cmp::Reverse((it.page, it.version, it.is_image)));
    all.dedup_by(|earlier, kept| kept.is_image && kept.page == earlier.page);
    all.reverse();
    all
}

fn checksum(salt: u64, offset: u64, frame: &[u8]) -> u32 {
    let place = [salt.to_le_bytes(), offset.to_le_bytes()];
    crc32c::crc32c_append(crc32c::crc32c(place.as_flattened()), frame)
}

/// Reads the changes of some parts that continue one another.
pub(crate) struct Reader {
    store: Arc<dyn Store>,
    parts: VecDeque<Part>,
    read_bytes: usize,
    /// Where in the first part the next frame begins.
    offset: u64,
    /// What has been read from there on.
    buffer: Bytes,
    /// What is left of the last frame that was checked.
    frame: Bytes,
}

impl Reader {
    pub fn new(store: Arc<dyn Store>, parts: VecDeque<Part>, read_bytes: usize) -> Self {
        let (buffer, frame) = Default::default();
        Self { store, parts, read_bytes: read_bytes.max(2 * FRAME_BYTES), offset: 0, buffer, frame }
    }

    /// The next change. If there is none, [`Reader::fill`] may find more.
    pub fn peek(&self) -> Option<Change<'_>> {
        changes(&self.frame).next()
    }

    pub fn skip(&mut self, bytes: usize) {
        self.frame.advance(bytes);
    }

    /// Moves on to the next frame, if this one is used up and there is another.
    pub async fn fill(&mut self) -> Result<()> {
        while self.frame.is_empty()
            && let Some(&part) = self.parts.front()
        {
            if self.offset == part.bytes {
                self.parts.pop_front();
                self.offset = 0;
                continue;
            }
            self.buffer_at_least(&part, HEADER_BYTES).await?;
            let mut header = &self.buffer[..];
            let (length, expected) = (header.get_u32_le() as usize, header.get_u32_le());
            self.buffer_at_least(&part, HEADER_BYTES + length).await?;
            let frame = self.buffer.split_to(HEADER_BYTES + length).split_off(HEADER_BYTES);
            if checksum(part.salt, self.offset, &frame) != expected {
                return Err(self.damage(&part));
            }
            self.offset += (HEADER_BYTES + length) as u64;
            self.frame = frame;
        }
        Ok(())
    }

    async fn buffer_at_least(&mut self, part: &Part, bytes: usize) -> Result<()> {
        if bytes > HEADER_BYTES + FRAME_BYTES_MAX || self.offset + bytes as u64 > part.bytes {
            return Err(self.damage(part));
        }
        if self.buffer.len() < bytes {
            let end = part.bytes.min(self.offset + bytes.max(self.read_bytes) as u64);
            self.buffer = self.store.read(part.name(), self.offset..end).await?;
        }
        Ok(())
    }

    fn damage(&self, part: &Part) -> Error {
        Error::Damaged(format!("{} fails its checksum at byte {}", part.name(), self.offset))
    }
}
