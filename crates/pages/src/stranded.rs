//! The redo of *stranded* pages: those for which a recovery has found no copy to apply it to.
//!
//! Such a copy may yet turn up, as a disk returns or a sector heals. To wait for that would stop every
//! checkpoint, and to drop the redo would lose the page. So it moves from the logs to a file, with as many
//! copies as a log. Each incarnation appends to one of its own, and any member reads them all.
//!
//! A file is a row of *parcels*, each of whole blocks. The last may be torn, but then its redo is still in the logs.
//!
//! | bytes | field                                 |
//! |-------|---------------------------------------|
//! | 0..4  | how many blocks of its parcel follow  |
//! | 4..8  | how many precede                      |
//! | 8..   | part of a list of [`Stranded`]        |
//! | last 4| see [`write_once_checksum`]           |

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_storage::{
    BlockFormat, DiskGroup, Error, File, Options, Priority, Purpose, write_once_checksum,
};
use conclave_types::{BLOCK_SIZE, Incarnation, Member, NodeId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::context::Context;
use crate::file::DataFile;
use crate::page::{Block, PageId, Version};
use crate::queue::Queue;
use crate::witness::Mark;

/// Begins the name of each such file. The number is the version of the format.
pub const STRANDED_PREFIX: &str = "db/stranded1-";

const BLOCK: u64 = BLOCK_SIZE as u64;
const HEADER_BYTES: usize = 8;
const CHECKSUM_BYTES: usize = 4;
const PART_BYTES: usize = BLOCK_SIZE - HEADER_BYTES - CHECKSUM_BYTES;
const READ_BLOCKS: u64 = 256;

/// What one recovery knew of one page.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Stranded {
    pub page: PageId,
    /// It is about to be raised, and may be all that vouches for a copy which is set aside.
    pub mark: Mark,
    pub last_version: Version,
    pub entries: Vec<u8>,
}

type Reply<T> = oneshot::Sender<Result<T, Error>>;

/// A page that waits here has a frame, which bounds the queues.
pub(crate) struct StrandedRedo {
    context: Context,
    group: DiskGroup,
    to_keep: Queue<(Stranded, Reply<()>)>,
    to_find: Queue<(PageId, Reply<Vec<Stranded>>)>,
}

impl StrandedRedo {
    pub fn start(context: &Context, group: &DiskGroup) -> Arc<Self> {
        // Without this space no log could be cut, so nothing has a better claim to it.
        let group = group.for_purpose(Purpose::Rescuing);
        let (to_keep, to_find) = Default::default();
        let redo = Arc::new(Self { context: context.clone(), group, to_keep, to_find });
        context.runtime.spawn(redo.clone().keep_in_batches());
        context.runtime.spawn(redo.clone().find_in_batches());
        redo
    }

    /// Returns once it is as safe as it was in the logs.
    pub async fn keep(&self, stranded: Stranded) -> Result<(), Error> {
        let (reply, outcome) = oneshot::channel();
        self.to_keep.push((stranded, reply));
        outcome.await.unwrap_or(Err(Error::Evicted))
    }

    /// All that anybody has kept of `page`, as far as it can be read now.
    pub async fn find(&self, page: PageId) -> Result<Vec<Stranded>, Error> {
        let (reply, outcome) = oneshot::channel();
        self.to_find.push((page, reply));
        outcome.await.unwrap_or(Err(Error::Evicted))
    }

    async fn keep_in_batches(self: Arc<Self>) {
        loop {
            let (parcel, replies): (Vec<_>, Vec<_>) = self.to_keep.take().await.into_iter().unzip();
            let outcome = self.append(&parcel).await;
            replies.into_iter().for_each(|reply| drop(reply.send(outcome.clone())));
        }
    }

    async fn find_in_batches(self: Arc<Self>) {
        loop {
            let requests = self.to_find.take().await;
            let found = self.find_all(requests.iter().map(|(page, _)| *page).collect()).await;
            for (page, reply) in requests {
                let of_page = |all: &Vec<Stranded>| {
                    all.iter().filter(|it| it.page == page).cloned().collect()
                };
                reply.send(found.as_ref().map(of_page).map_err(Error::clone)).ok();
            }
        }
    }

    async fn find_all(&self, pages: BTreeSet<PageId>) -> Result<Vec<Stranded>, Error> {
        let mut found = Vec::new();
        for name in self.group.names(STRANDED_PREFIX).await? {
            self.read(&name, |it| found.extend(pages.contains(&it.page).then_some(it))).await?;
        }
        Ok(found)
    }

    /// No other file that has lain on these disks has the same.
    fn seed_of(&self, name: &str) -> u32 {
        crc32c::crc32c_append(self.group.identity(), name.as_bytes())
    }

    async fn append(&self, parcel: &[Stranded]) -> Result<(), Error> {
        let (name, payloads) = (name_of(self.context.me), payloads_of(&codec::encode(&parcel)));
        let (file, first) = self.make_room(&name, payloads.len() as u64).await?;
        let (seed, mut blocks) = (self.seed_of(&name), Vec::new());
        for (place, payload) in (first..).zip(payloads) {
            blocks.extend_from_slice(&payload);
            blocks.extend(write_once_checksum(seed, place, &payload));
        }
        file.write(first * BLOCK, blocks.into(), Priority::Read).await?;
        self.group.raise_stamp().await
    }

    /// Adds `count` blocks to this member's file, and returns the place of the first.
    async fn make_room(&self, name: &str, count: u64) -> Result<(File, u64), Error> {
        match self.group.open_file(name).await {
            Err(Error::NotFound(_)) => {
                let format = BlockFormat::WriteOnce { seed: self.seed_of(name) };
                let options = Options::on_vote_disks(format);
                Ok((self.group.create(name, count * BLOCK, options).await?, 0))
            }
            file => {
                let file = file?;
                let size = file.size();
                self.group.extend(name, size + count * BLOCK).await?;
                Ok((file, size / BLOCK))
            }
        }
    }

    /// Visits what the whole parcels of a file hold. Returns false if damage may hide more.
    async fn read(&self, name: &str, mut visit: impl FnMut(Stranded)) -> Result<bool, Error> {
        let mut parcels = Parcels { is_whole: true, ..Parcels::default() };
        let read = async {
            let (file, seed) = (self.group.open_file(name).await?, self.seed_of(name));
            let end = file.size() / BLOCK;
            for first in (0..end).step_by(READ_BLOCKS as usize) {
                let count = READ_BLOCKS.min(end - first) as usize;
                let copies =
                    file.read_copies(first * BLOCK, count * BLOCK_SIZE, Priority::Read).await?;
                for (index, place) in (0..count).zip(first..) {
                    let sound = copies.of_block(index).find_map(|it| payload(seed, place, it));
                    let is_unwritten = || copies.of_block(index).flatten().all(|byte| *byte == 0);
                    parcels.is_whole &= sound.is_some() || copies.complete && is_unwritten();
                    parcels.push(sound).into_iter().for_each(&mut visit);
                }
            }
            Ok(())
        };
        match read.await {
            Ok(()) => Ok(parcels.is_whole),
            // It is deleted only once nothing in it is needed.
            Err(Error::NotFound(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Deletes the files of former members, if every page in them is on all its mirrors again.
    pub async fn tidy(&self, pages: &DataFile) -> Result<(), Error> {
        for name in self.group.names(STRANDED_PREFIX).await? {
            if !self.may_grow(&name) && self.is_needless(&name, pages).await? {
                self.group.raise_stamp().await?;
                match self.group.delete(&name).await {
                    Ok(()) | Err(Error::NotFound(_)) => {}
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Not once its writer is known to have been fenced.
    fn may_grow(&self, name: &str) -> bool {
        let view = self.context.membership.view();
        let Some(writer) = writer_of(name) else { return true };
        let has_joined = view.latest_lives.get(&writer.node) >= Some(&writer.incarnation);
        !has_joined || view.contains(writer)
    }

    async fn is_needless(&self, name: &str, pages: &DataFile) -> Result<bool, Error> {
        let mut last_versions: BTreeMap<PageId, Version> = BTreeMap::new();
        let note = |it: Stranded| {
            let last = last_versions.entry(it.page).or_default();
            *last = it.last_version.max(*last);
        };
        if !self.read(name, note).await? {
            return Ok(false);
        }
        for (page, last) in last_versions {
            let stored = pages.read_page(page).await?;
            let stored = stored.page(page);
            let has_all =
                matches!(stored.blocks[..], [Block::Sound(version, _)] if version >= last);
            if !(has_all && stored.is_complete) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

fn name_of(writer: Member) -> String {
    format!("{STRANDED_PREFIX}{}-{}", writer.node.0, writer.incarnation.0)
}

fn writer_of(name: &str) -> Option<Member> {
    let (node, incarnation) = name.strip_prefix(STRANDED_PREFIX)?.split_once('-')?;
    let (node, incarnation) = (NodeId(node.parse().ok()?), Incarnation(incarnation.parse().ok()?));
    Some(Member { node, incarnation })
}

/// The blocks of a parcel, but for their checksums.
fn payloads_of(parcel: &[u8]) -> Vec<Vec<u8>> {
    let last = parcel.len().div_ceil(PART_BYTES) - 1;
    let payload = |(before, part): (usize, &[u8])| {
        let counts = [last - before, before].map(|it| (it as u32).to_le_bytes());
        let mut payload = [counts.as_flattened(), part].concat();
        payload.resize(BLOCK_SIZE - CHECKSUM_BYTES, 0);
        payload
    };
    parcel.chunks(PART_BYTES).enumerate().map(payload).collect()
}

/// All of a block but its checksum, if that is right.
fn payload(seed: u32, place: u64, block: &[u8]) -> Option<&[u8]> {
    let (payload, checksum) = block.split_at(BLOCK_SIZE - CHECKSUM_BYTES);
    (checksum == write_once_checksum(seed, place, payload)).then_some(payload)
}

/// Puts parcels together from a file's blocks, in order. A block that is bad costs only its own.
#[derive(Default)]
struct Parcels {
    bytes: Vec<u8>,
    is_whole: bool,
}

impl Parcels {
    /// Returns the parcel that this block ends, if any.
    fn push(&mut self, payload: Option<&[u8]>) -> Vec<Stranded> {
        let Some(payload) = payload else {
            self.bytes.clear();
            return Vec::new();
        };
        let number = |at: usize| u32::from_le_bytes(*payload[at..].first_chunk().expect("a block"));
        let (after, before) = (number(0), number(4) as usize);
        if self.bytes.len() != before * PART_BYTES {
            self.bytes.clear();
            return Vec::new();
        }
        self.bytes.extend_from_slice(&payload[HEADER_BYTES..]);
        if after > 0 {
            return Vec::new();
        }
        let bytes = std::mem::take(&mut self.bytes);
        codec::decode_prefix(&bytes).expect("a parcel that passed its checksums is malformed").0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_block_costs_only_its_parcel() {
        let blocks_of = |page: u64| {
            let (page, entries) = (PageId(page), vec![7; 2 * PART_BYTES]);
            let stranded =
                Stranded { page, mark: Mark::default(), last_version: Version(1), entries };
            payloads_of(&codec::encode(&vec![stranded]))
        };
        let blocks = [1, 2, 3].map(blocks_of).concat();
        for bad in 0..blocks.len() {
            let mut parcels = Parcels::default();
            let sound = blocks.iter().enumerate().map(|(at, it)| (at != bad).then_some(&it[..]));
            let found = sound.flat_map(|it| parcels.push(it)).map(|it| it.page.0);
            assert!(found.eq((1..=3).filter(|page| *page != bad as u64 / 3 + 1)));
        }
    }
}
