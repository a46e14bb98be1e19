//! Files on the vote disks: rings, which their owners use vote slot by vote slot, and registers.

use std::ops::Range;

use bytes::Bytes;
use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, DiskId};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};

use super::{Access, BLOCK, File, unstoppable};
use crate::mirror::Payload;
use crate::register::{Answers, Register};
use crate::{Edition, Error, Heard};

fn joined(pieces: Vec<Option<Bytes>>) -> Option<Bytes> {
    let mut pieces: Vec<Bytes> = pieces.into_iter().collect::<Option<_>>()?;
    Some(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
}

impl File {
    /// Writes whole blocks of a ring to one vote disk, and returns whether they are durable there. It ends
    /// when the disk answers or leaves the group. Once polled, it runs to its end even if this future is dropped.
    pub async fn write_vote_slot(
        &self,
        disk: DiskId,
        offset: u64,
        mut data: Bytes,
        priority: Priority,
    ) -> Result<bool, Error> {
        let place = (disk, offset, data.len());
        self.put_on_vote_slot(place, move |length| Payload::Data(data.split_to(length)), priority)
            .await
    }

    /// The same for `length` bytes that are all copies of one `block`. They take no memory here, and stay off the network.
    pub async fn fill_vote_slot(
        &self,
        disk: DiskId,
        (offset, length): (u64, usize),
        block: Bytes,
        priority: Priority,
    ) -> Result<bool, Error> {
        assert_eq!(block.len(), BLOCK_SIZE);
        let copies = move |length: usize| {
            let times = (length / BLOCK_SIZE).try_into().expect("a span is one transfer");
            Payload::Repeated(block.clone(), times)
        };
        self.put_on_vote_slot((disk, offset, length), copies, priority).await
    }

    /// `next` gives the payload of each span in turn, from its length.
    async fn put_on_vote_slot(
        &self,
        (disk, offset, length): (DiskId, u64, usize),
        mut next: impl FnMut(usize) -> Payload + Send + 'static,
        priority: Priority,
    ) -> Result<bool, Error> {
        let file = self.clone();
        let write = async move {
            let (disks, access) = (&file.node.disks, file.access_to(offset, length).await?);
            assert!(access.map.is_ring(), "storage invariant 3: a write leaves copies out");
            let mut writes = Vec::new();
            for span in access.spans(offset..offset + length as u64) {
                let put = disks.puts(&span, next(span.len())).find(|put| put.disk == disk);
                let Some(put) = put else { return Ok(false) };
                writes.push(disks.write_vote_slot(put, priority));
            }
            join_all(writes).await.into_iter().try_fold(true, |all, one| Ok(all & one?))
        };
        unstoppable(&self.node.runtime, write).await
    }

    /// Reads whole blocks from one vote disk, even if it is catching up. `None` if it cannot tell.
    /// A block that the disk cannot read comes as garbage.
    pub async fn read_vote_slot(
        &self,
        disk: DiskId,
        offset: u64,
        length: usize,
        priority: Priority,
    ) -> Result<Option<Bytes>, Error> {
        let access = self.access_to(offset, length).await?;
        let spans = access.spans(offset..offset + length as u64);
        let reads = spans.iter().map(|span| self.node.disks.read_vote_slot(disk, span, priority));
        Ok(joined(try_join_all(reads).await?))
    }

    /// The same, but only the first [`HEAD_BYTES`](crate::HEAD_BYTES) of each sector.
    pub async fn read_vote_slot_heads(
        &self,
        disk: DiskId,
        offset: u64,
        length: usize,
        priority: Priority,
    ) -> Result<Option<Bytes>, Error> {
        let access = self.access_to(offset, length).await?;
        let spans = access.spans(offset..offset + length as u64);
        let reads = spans.iter().map(|it| self.node.disks.read_vote_slot_heads(disk, it, priority));
        Ok(joined(try_join_all(reads).await?))
    }

    /// The disks that have a copy and no vote. One that has just lost its vote may have a block that no vote slot has.
    pub fn vacated_disks(&self) -> Result<Vec<DiskId>, Error> {
        let view = self.node.disks.view()?;
        let holders = self.cached.map().map(|map| map.extents.disks()).unwrap_or_default();
        let has_no_vote = |disk: &DiskId| view.disks.get(disk).is_some_and(|it| !it.vote);
        Ok(holders.into_iter().filter(has_no_vote).collect())
    }

    /// Reads some `blocks` of a register from every vote disk that is online.
    pub async fn read_editions(
        &self,
        blocks: Range<u64>,
        priority: Priority,
    ) -> Result<Vec<Heard>, Error> {
        self.hear(blocks, false, priority).await
    }

    /// The same, but it does without the slowest failure group if the others leave no doubt. So it may
    /// overlook a flaw.
    pub async fn read_editions_soonest(
        &self,
        blocks: Range<u64>,
        priority: Priority,
    ) -> Result<Vec<Heard>, Error> {
        self.hear(blocks, true, priority).await
    }

    async fn hear(
        &self,
        blocks: Range<u64>,
        may_hurry: bool,
        priority: Priority,
    ) -> Result<Vec<Heard>, Error> {
        let bytes = blocks.start * BLOCK..blocks.end * BLOCK;
        let access = self.access_to(bytes.start, (bytes.end - bytes.start) as usize).await?;
        let (register, mut next, mut reads) = (self.register(&access), blocks.start, Vec::new());
        for span in access.spans(bytes) {
            let (first, count) = (next, span.len() / BLOCK_SIZE);
            next += count as u64;
            let judge = move |answers: &Answers| register.judge_all(first, count, answers);
            let is_certain = |heard: Vec<Heard>| heard.iter().all(|it| it.is_certain);
            let suffice = move |it: &Answers| may_hurry && judge(it).is_ok_and(is_certain);
            reads.push(async move {
                self.node
                    .disks
                    .read_vote_slots((&span, register), suffice, priority)
                    .boxed()
                    .await
                    .and_then(|it| judge(&it))
            });
        }
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    /// Writes some blocks of a register, each with its number, to every vote disk that is not offline.
    /// It waits until those are a quorum. Once polled, it runs to its end even if this future is dropped.
    pub async fn write_editions(
        &self,
        blocks: &[(u64, &Edition)],
        priority: Priority,
    ) -> Result<(), Error> {
        let mut writes = Vec::new();
        let access = self.access().await.ok_or_else(|| self.not_found())?;
        for run in blocks.chunk_by(|one, next| one.0 + 1 == next.0) {
            let (register, mut data) = (self.register(&access), Vec::new());
            run.iter().for_each(|(number, edition)| register.encode(*number, edition, &mut data));
            writes.push((run[0].0 * BLOCK, Bytes::from(data)));
        }
        if self.node.runtime.planted(Bug("RegisterSkipsAVoteDisk")) {
            let (mut puts, skipped) = (Vec::new(), self.node.disks.view()?.vote_disks().last());
            for (offset, data) in writes {
                self.for_each_put(&access, (offset, data), false, |_, put| puts.push(put));
            }
            puts.retain(|put| Some(put.disk) != skipped);
            return self.node.disks.write_many(&puts, priority).await.map(drop);
        }
        drop(access);
        self.write_many(writes, priority).await
    }

    fn register<'a>(&self, access: &'a Access) -> Register<'a> {
        Register::of(&access.map, self.node.root.salt).expect("only a register has editions")
    }
}
