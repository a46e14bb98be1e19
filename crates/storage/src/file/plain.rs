//! Writing plain files: any bytes, from any member, with mirrors that end up equal whatever happens.

use std::ops::Range;

use bytes::Bytes;
use conclave_disk::Priority;
use conclave_types::BLOCK_SIZE;

use super::{Access, BLOCK, File, blocks_of, unstoppable};
use crate::metadata::catalog::Intent;
use crate::mirror::{Payload, Put};
use crate::protocol::ControlRequest;
use crate::{Copies, Error};

/// How far to go in making the copies of a plain file equal. No checksum says which is right.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Repair {
    Never,
    ByMajority,
    /// Without a majority, to the first copy.
    Always,
}

/// How much of a dead writer's range is made equal at a time.
const REPAIR_STEP: usize = 4 << 20;

impl File {
    /// Like [`File::read`], but a copy of a plain file that has rotted is outvoted by two others,
    /// or else is an error. This reads every copy.
    pub async fn read_verified(
        &self,
        offset: u64,
        length: usize,
        priority: Priority,
    ) -> Result<Bytes, Error> {
        let file = self.clone();
        let read = async move {
            match file.read_by_vote(offset, length, false, priority).await {
                // It may be no more than a write under way.
                Err(Error::CopiesDiffer { .. }) => {
                    let blocks = blocks_of(&(offset..offset + length as u64));
                    file.in_turn(blocks, file.read_by_vote(offset, length, true, priority)).await
                }
                outcome => outcome,
            }
        };
        unstoppable(&self.node.runtime, read).await
    }

    /// A majority counts only if the blocks are at rest: a write reaches the first copy last.
    async fn read_by_vote(
        &self,
        offset: u64,
        length: usize,
        is_at_rest: bool,
        priority: Priority,
    ) -> Result<Bytes, Error> {
        let access = self.access_to(offset, length).await?;
        let blocks = blocks_of(&(offset..offset + length as u64));
        let mut data = Vec::with_capacity((blocks.end - blocks.start) as usize);
        for copies in self.node.disks.read_copies(&access.spans(blocks.clone()), priority).await? {
            for start in (0..copies.current[0].len()).step_by(BLOCK_SIZE) {
                let offset = blocks.start + data.len() as u64;
                let differ = || Error::CopiesDiffer { name: self.name().to_owned(), offset };
                let agreed = match vote(&copies, start) {
                    Vote::Unanimous(block) => block,
                    Vote::Majority(block) if is_at_rest => block,
                    Vote::Majority(_) | Vote::Split => return Err(differ()),
                };
                data.extend_from_slice(agreed);
            }
        }
        let skipped = (offset % BLOCK) as usize;
        Ok(Bytes::from(data).slice(skipped..skipped + length))
    }

    pub(super) async fn write_plain(
        self,
        offset: u64,
        data: Bytes,
        priority: Priority,
    ) -> Result<(), Error> {
        drop(self.access_to(offset, data.len()).await?);
        if data.is_empty() {
            return Ok(());
        }
        let blocks = blocks_of(&(offset..offset + data.len() as u64));
        self.in_turn(blocks, async {
            let access = self.access_to(offset, data.len()).await?;
            self.overwrite(&access, offset, data, priority).await
        })
        .await
    }

    /// Runs `work` while no other member writes `blocks`. If this member dies meanwhile, the control
    /// node makes their copies equal. This future must not be dropped, or the turn never ends.
    async fn in_turn<T>(
        &self,
        blocks: Range<u64>,
        work: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let node = &self.node;
        let _room = node.plain_writes.acquire().await.expect("it is never closed");
        let request = node.open_request();
        let intent = Intent { request: request.id, file: self.cached.id, bytes: blocks };
        node.ask_control::<()>(ControlRequest::BeginWrite(intent)).await?;
        let outcome = work.await;
        // There is no log to redo this write from, should a disk be rolled back to before it.
        node.stamps.raise().await?;
        node.ask_control::<()>(ControlRequest::EndWrite(request.id)).await?;
        outcome
    }

    /// Writes `data`, keeping the rest of its first and last block, to one copy after another. The
    /// copy that is read comes last, so whatever a reader has seen survives the loss of that copy.
    async fn overwrite(
        &self,
        access: &Access<'_>,
        offset: u64,
        mut data: Bytes,
        priority: Priority,
    ) -> Result<(), Error> {
        let bytes = offset..offset + data.len() as u64;
        let blocks = blocks_of(&bytes);
        if blocks != bytes {
            let first = self.read_blocks(access, blocks.start..blocks.start + BLOCK, priority);
            let last = self.read_blocks(access, blocks.end - BLOCK..blocks.end, priority);
            let (first, last) = futures::future::try_join(first, last).await?;
            let before = &first[..(bytes.start - blocks.start) as usize];
            let after = &last[(BLOCK - (blocks.end - bytes.end)) as usize..];
            data = [before, &data, after].concat().into();
        }
        let mut steps = vec![Vec::new(); 2 * usize::from(access.map.options.copies)];
        self.for_each_put(access, blocks.start, data, |place, put| steps[place].push(put));
        steps.retain(|step| !step.is_empty());
        steps.reverse();
        self.node.disks.write_in_steps(&steps, priority).await
    }

    /// Makes all copies of `blocks` equal to the one that is read. The turn must be a dead member's.
    pub(crate) async fn make_equal(&self, blocks: Range<u64>) -> Result<(), Error> {
        for start in blocks.clone().step_by(REPAIR_STEP) {
            let Some(access) = self.access().await else { break };
            let end = blocks.end.min(start + REPAIR_STEP as u64);
            let end = end.min(access.map.size.next_multiple_of(BLOCK));
            if start < end {
                let data = self.read_blocks(&access, start..end, Priority::Read).await?;
                self.overwrite(&access, start, data, Priority::Read).await?;
            }
        }
        Ok(())
    }

    /// Zeroes the last extent from the end of the file on, for when the file grows again.
    pub(crate) async fn clear_tail(&self) -> Result<(), Error> {
        let size = self.size();
        let last_block = blocks_of(&(size..size));
        if !last_block.is_empty() {
            let clear = async {
                let access = self.access_to(size, 0).await?;
                let zeros = vec![0; (last_block.end - size) as usize];
                self.overwrite(&access, size, zeros.into(), Priority::Read).await
            };
            self.in_turn(last_block.clone(), clear).await?;
        }
        let Some(access) = self.access().await else { return Ok(()) };
        let disks = &self.node.disks;
        let spans = access.spans(last_block.end..size.next_multiple_of(access.extent_size));
        let puts =
            spans.iter().flat_map(|span| disks.puts(span, Payload::Zeros(span.len() as u64)));
        disks.write(&puts.collect::<Vec<Put>>(), Priority::Read).await
    }

    /// `None` unless the online copies of some `blocks` of one span differ, and not just because a
    /// write is under way. Otherwise, whether `repair` allowed them to be made equal.
    pub(crate) async fn differs(
        &self,
        blocks: Range<u64>,
        repair: Repair,
    ) -> Result<Option<bool>, Error> {
        if self.verdict(&blocks).await?.is_none() {
            return Ok(None);
        }
        let file = self.clone();
        let look_again = async move {
            let look = async {
                let Some((right, needed)) = file.verdict(&blocks).await? else { return Ok(None) };
                if repair >= needed {
                    let access = file.access().await.ok_or_else(|| file.not_found())?;
                    // The file may have shrunk since the look.
                    let kept = access.map.size.next_multiple_of(BLOCK).saturating_sub(blocks.start);
                    let right = right.slice(..right.len().min(kept as usize));
                    file.overwrite(&access, blocks.start, right, Priority::Read).await?;
                }
                Ok(Some(repair >= needed))
            };
            file.in_turn(blocks.clone(), look).await
        };
        unstoppable(&self.node.runtime, look_again).await
    }

    /// What the copies of `blocks` should hold if they differ, and how sure that is.
    async fn verdict(&self, blocks: &Range<u64>) -> Result<Option<(Bytes, Repair)>, Error> {
        let Some(access) = self.access().await else { return Ok(None) };
        let end = blocks.end.min(access.map.size.next_multiple_of(BLOCK));
        let spans = access.spans(blocks.start..end);
        let copies = self.node.disks.read_copies(&spans, Priority::Background).await?;
        let differ = |copies: &&Copies| copies.current.iter().any(|it| *it != copies.current[0]);
        let Some(copies) = copies.first().filter(differ) else { return Ok(None) };
        let (mut right, mut needed) = (copies.current[0].to_vec(), Repair::ByMajority);
        for (start, block) in (0..).step_by(BLOCK_SIZE).zip(right.chunks_mut(BLOCK_SIZE)) {
            match vote(copies, start) {
                Vote::Unanimous(_) => {}
                Vote::Majority(agreed) => block.copy_from_slice(agreed),
                Vote::Split => needed = Repair::Always,
            }
        }
        Ok(Some((right.into(), needed)))
    }
}

enum Vote<'a> {
    Unanimous(&'a [u8]),
    Majority(&'a [u8]),
    Split,
}

/// What the copies say of the block at `start`.
fn vote(copies: &Copies, start: usize) -> Vote<'_> {
    let blocks = || copies.current.iter().map(|copy| &copy[start..start + BLOCK_SIZE]);
    let votes = |block: &[u8]| blocks().filter(|other| *other == block).count();
    match blocks().map(|block| (block, votes(block))).find(|it| 2 * it.1 > copies.current.len()) {
        Some((block, votes)) if votes == copies.current.len() => Vote::Unanimous(block),
        Some((block, _)) => Vote::Majority(block),
        None => Vote::Split,
    }
}
