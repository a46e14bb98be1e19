//! One node's ring: a file with a copy on each vote disk, which is read and written vote slot by vote slot.
//!
//! ```text
//! ring: directory directory cut-mark cut-mark reach (log-block | filler)*
//! ```
//!
//! A log block lies at its number modulo the size of the ring.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use conclave_cluster::VoteSlot;
use conclave_runtime::{Bug, Runtime};
use conclave_storage::{DiskGroup, File, Options, Priority, is_untouched};
use conclave_types::{BLOCK_SIZE, DiskId, Epoch, Incarnation, NodeId};
use futures::TryFutureExt;
use futures::future::try_join_all;

use crate::Error;
use crate::block::{Format, Label, Testimony};
use crate::directory::Directory;
use crate::quorum::{Quorum, VoteLayout, VoteSlotSet, vote_slot_set};
use crate::register::{CutMark, Register};

const NAME_PREFIX: &str = "db/redo-";
const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// The directory and the cut mark, twice each, and the reach.
pub(crate) const LEADING_BLOCKS: u64 = conclave_storage::RING_HEAD_BLOCKS;
const FEWEST_BLOCKS: u64 = 17;

/// Each vote slot has its own; see `ahead`.
pub(crate) const REACH: Places = Places::Leading(4..5);

/// A disk that fails soon leaves its vote slot. One that cannot be spared is tried again so often.
pub(crate) const RETRY_PAUSE: Duration = Duration::from_millis(250);

/// Whose ring the file of this name is, if it is one.
pub fn node_of_file(name: &str) -> Option<NodeId> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok().map(NodeId)
}

/// Some blocks of a ring.
#[derive(Clone, Debug)]
pub(crate) enum Places {
    /// Of the file, before the log's.
    Leading(Range<u64>),
    /// Those of the log blocks with these numbers.
    Log(Range<u64>),
}

#[derive(Clone)]
pub(crate) struct Ring {
    pub(crate) runtime: Runtime,
    pub(crate) group: DiskGroup,
    pub(crate) format: Format,
    file: File,
    /// How many log blocks it holds.
    pub(crate) blocks: u64,
}

impl Ring {
    /// The nodes that have a ring.
    pub(crate) async fn list(group: &DiskGroup) -> Result<Vec<NodeId>, Error> {
        Ok(group.names(NAME_PREFIX).await?.iter().filter_map(|name| node_of_file(name)).collect())
    }

    pub(crate) fn testimony(&self, copy: &[u8], wanted: Label) -> Testimony {
        self.format.testimony(copy, wanted, self.blocks)
    }

    /// Opens the ring, or makes an empty one. Only one member at a time may do so.
    ///
    /// Zeros must never be a legal state, so a ring counts as made only once its first blocks are
    /// written: until then its file is one block short of an even number.
    pub(crate) async fn create(
        group: &DiskGroup,
        node: NodeId,
        capacity_bytes: u64,
    ) -> Result<Self, Error> {
        if let Some(ring) = Self::find(group, node).await? {
            return Ok(ring);
        }
        let blocks = file_blocks(capacity_bytes);
        let name = name(node);
        let file = match group.create(&name, (blocks - 1) * BLOCK_BYTES, Options::ring()).await {
            Err(conclave_storage::Error::AlreadyExists(_)) => group.open_file(&name).await,
            created => created,
        }?;
        let unfinished = Self::over(group, node, file.clone());
        let mut directory = Directory::default();
        // A vote slot that returns meanwhile must have them too.
        while unfinished.quorum()?.has_changed_since(directory.version().vote_layout) {
            tokio::try_join!(biased; unfinished.write_register(&mut directory), unfinished.clear_marks())?;
            group.raise_stamp().await?;
        }
        group.extend(&name, file.size() + BLOCK_BYTES).await?;
        Ok(Self::over(group, node, file))
    }

    /// Gives every online vote slot the cut mark and the reach of a log that has yet to be written. The stored directory must
    /// have no open log. The last writer has been evicted, so this epoch outranks its cut marks.
    pub(crate) async fn clear_marks(&self) -> Result<(), Error> {
        let mut cut_mark = CutMark::default();
        let reaches = self.on_all_vote_slots(|it| self.write_reach(it, Incarnation(0), 0));
        tokio::try_join!(biased; self.write_register(&mut cut_mark), reaches).map(drop)
    }

    /// For a node that is known to have had a ring.
    pub(crate) async fn open(group: &DiskGroup, node: NodeId) -> Result<Self, Error> {
        Ok(Self::find(group, node).await?.ok_or(conclave_storage::Error::NotFound(name(node)))?)
    }

    /// `None` if it was never made, or has been deleted.
    pub(crate) async fn find(group: &DiskGroup, node: NodeId) -> Result<Option<Self>, Error> {
        match group.open_file(&name(node)).await {
            Err(conclave_storage::Error::NotFound(_)) => Ok(None),
            Ok(file) if file.size() == 0 || file.size() / BLOCK_BYTES % 2 == 1 => Ok(None),
            file => Ok(Some(Self::over(group, node, file?))),
        }
    }

    /// As far as this member has heard.
    pub(crate) fn is_deleted(&self) -> bool {
        self.file.map().is_none()
    }

    /// Asks the control node.
    pub(crate) async fn exists(&self) -> Result<bool, Error> {
        match self.file.refresh().await {
            Err(conclave_storage::Error::NotFound(_)) => Ok(false),
            size => Ok(size.map(|_| true)?),
        }
    }

    pub(crate) async fn delete(group: &DiskGroup, node: NodeId) -> Result<(), Error> {
        match group.delete(&name(node)).await {
            Ok(()) | Err(conclave_storage::Error::NotFound(_)) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn over(group: &DiskGroup, node: NodeId, file: File) -> Self {
        let blocks = file.size() / BLOCK_BYTES - LEADING_BLOCKS;
        let format = Format { salt: file.identity(), node };
        Self { runtime: group.runtime().clone(), group: group.clone(), format, file, blocks }
    }

    pub(crate) fn damage(&self, detail: String) -> Error {
        tracing::error!(node = %self.format.node, "a redo log is damaged: {detail}");
        self.runtime.probe("redo: a log is damaged");
        self.flaw(detail)
    }

    /// The same without a word in the log, for a caller that may yet do without those blocks.
    pub(crate) fn flaw(&self, detail: String) -> Error {
        Error::Corrupt { node: self.format.node, detail }
    }

    /// By the view that this member's I/O goes by.
    pub(crate) fn quorum(&self) -> Result<Quorum, Error> {
        Ok(Quorum::of(&*self.group.view()?, &self.runtime))
    }

    pub(crate) async fn quorum_after(&self, epoch: Epoch) -> Result<Quorum, Error> {
        Ok(Quorum::of(&*self.group.view_after(epoch).await?, &self.runtime))
    }

    /// Waits for a view after `epoch`, or until it is time to try a disk again.
    pub(crate) async fn before_retry(&self, epoch: Epoch) -> Result<(), Error> {
        self.runtime.timeout(RETRY_PAUSE, self.quorum_after(epoch)).await.ok().transpose().map(drop)
    }

    /// The places for log blocks that lie in some `bytes` of the file.
    pub(crate) fn places_in(&self, bytes: Range<u64>) -> Range<u64> {
        let place =
            |offset: u64| (offset / BLOCK_BYTES).saturating_sub(LEADING_BLOCKS).min(self.blocks);
        place(bytes.start)..place(bytes.end)
    }

    pub(crate) fn filler(&self) -> Bytes {
        self.format.encode(Label::FILLER, &[]).into()
    }

    /// One copy, unless its disk is away or has failed.
    pub(crate) async fn read(
        &self,
        disk: DiskId,
        places: Places,
        priority: Priority,
    ) -> Result<Option<Bytes>, Error> {
        let read = |(offset, length)| self.file.read_vote_slot(disk, offset, length, priority);
        Ok(joined(try_join_all(self.pieces(places).map(read)).await?))
    }

    /// The copy of each vote slot of a quorum that did not change meanwhile.
    pub(crate) async fn read_all(
        &self,
        places: Places,
        priority: Priority,
    ) -> Result<(Quorum, Vec<Option<Bytes>>), Error> {
        self.ask_all(|disk| self.read(disk, places.clone(), priority)).await
    }

    /// The same, but only the heads of the sectors, which are a twentieth.
    pub(crate) async fn read_all_heads(
        &self,
        numbers: Range<u64>,
    ) -> Result<(Quorum, Vec<Option<Bytes>>), Error> {
        let read_heads = |disk| {
            let read = move |(offset, length)| {
                self.file.read_vote_slot_heads(disk, offset, length, Priority::Redo)
            };
            try_join_all(self.pieces(Places::Log(numbers.clone())).map(read)).map_ok(joined)
        };
        self.ask_all(|disk| read_heads(disk).err_into()).await
    }

    async fn ask_all<F: Future<Output = Result<Option<Bytes>, Error>>>(
        &self,
        read: impl Fn(DiskId) -> F,
    ) -> Result<(Quorum, Vec<Option<Bytes>>), Error> {
        loop {
            let quorum = self.quorum()?;
            let copies = try_join_all(quorum.vote_slots.iter().map(|it| read(it.disk))).await?;
            if !self.quorum()?.has_changed_since(quorum.vote_layout()) {
                return Ok((quorum, copies));
            }
        }
    }

    pub(crate) fn has_vacated_disks(&self) -> Result<bool, Error> {
        Ok(!self.file.vacated_disks()?.is_empty())
    }

    /// The copies on the disks that have no vote slot, which are kept until the log is whole without them. They can have a
    /// block, but deny none alone. Call it after reading the vote slots, so that one which moves in between is not left out.
    pub(crate) async fn read_vacated(
        &self,
        places: Places,
        priority: Priority,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        let read = |disk| self.read(disk, places.clone(), priority);
        try_join_all(self.file.vacated_disks()?.into_iter().map(read)).await
    }

    /// The vote slots of `quorum` that have moved or been added `since`, and all of whose disks deny a write to some `places`. A new
    /// one does if it has yet to be written at the `first` places, where any such write begins. An old one does if its copy `denies` it.
    pub(crate) async fn denials_of_new_vote_slots(
        &self,
        (quorum, since): (&Quorum, VoteLayout),
        (first, places): (Places, Places),
        denies: impl Fn(&Bytes) -> bool,
    ) -> Result<VoteSlotSet, Error> {
        let (view, mut so_far) = (self.group.view()?, quorum.added_since(since));
        if let [former] = self.file.vacated_disks()?[..]
            && view.disks.contains_key(&former)
            && let Some(index) = quorum.last_moved_since(since, view.vote_slot_group_of(former))
        {
            let old = self.read(former, places, Priority::Redo).await?;
            so_far |= VoteSlotSet::from(old.as_ref().is_some_and(denies)) << index;
        }
        let mut deny = 0;
        for (index, vote_slot) in
            quorum.vote_slots.iter().enumerate().filter(|it| so_far >> it.0 & 1 == 1)
        {
            let new = self.read(vote_slot.disk, first.clone(), Priority::Redo).await?;
            deny |= VoteSlotSet::from(new.is_some_and(|it| is_untouched(&it))) << index;
        }
        Ok(if self.quorum()?.vote_slots == quorum.vote_slots { deny } else { 0 })
    }

    /// The vote slots that have had one disk `since`, and whose `copies` of some leading blocks are as they were before it got
    /// its vote. Any write by that vote layout or a later one has gone to that disk, so it denies them all.
    pub(crate) fn untouched_vote_slots(
        &self,
        (quorum, since): (&Quorum, VoteLayout),
        copies: &[Option<Bytes>],
    ) -> VoteSlotSet {
        let untouched =
            vote_slot_set(copies.iter().map(|it| it.as_deref().is_some_and(is_untouched)));
        let deny = untouched & quorum.those(|vote_slot| vote_slot.moved <= since.epoch);
        if deny != 0 {
            self.runtime.probe("redo: a seat is untouched since before a log's opening");
        }
        if self.runtime.planted(Bug("UntouchedSeatDeniesNothing")) { 0 } else { deny }
    }

    /// Writes one copy durably. Returns false, and perhaps does not, if the vote slot changes first.
    pub(crate) async fn write(
        &self,
        vote_slot: VoteSlot,
        places: Places,
        blocks: Bytes,
        priority: Priority,
    ) -> Result<bool, Error> {
        self.persist_on(vote_slot, || {
            let mut rest = blocks.clone();
            try_join_all(self.pieces(places.clone()).map(move |(offset, length)| {
                self.file.write_vote_slot(vote_slot.disk, offset, rest.split_to(length), priority)
            }))
        })
        .await
    }

    /// The same for a filler in the place of each log block with these `numbers`.
    pub(crate) async fn write_fillers(
        &self,
        vote_slot: VoteSlot,
        numbers: Range<u64>,
        priority: Priority,
    ) -> Result<bool, Error> {
        let filler = self.filler();
        let fill =
            |piece| self.file.fill_vote_slot(vote_slot.disk, piece, filler.clone(), priority);
        let pieces = || self.pieces(Places::Log(numbers.clone()));
        self.persist_on(vote_slot, || try_join_all(pieces().map(fill))).await
    }

    /// Repeats some `writes` until all have succeeded, or the vote slot has changed.
    async fn persist_on<F: Future<Output = Result<Vec<bool>, conclave_storage::Error>>>(
        &self,
        vote_slot: VoteSlot,
        writes: impl Fn() -> F,
    ) -> Result<bool, Error> {
        loop {
            let epoch = self.group.view()?.epoch;
            if !writes().await?.contains(&false) {
                return Ok(true);
            }
            if self.quorum()?.vote_slots.contains(&vote_slot) {
                self.runtime.probe("redo: a write has failed on a disk that is online");
                self.before_retry(epoch).await?;
            }
            if !self.quorum()?.vote_slots.contains(&vote_slot) {
                return Ok(false);
            }
        }
    }

    /// Lets one vote slot be sent the blocks of `life` before number `end`.
    pub(crate) async fn write_reach(
        &self,
        vote_slot: VoteSlot,
        life: Incarnation,
        end: u64,
    ) -> Result<bool, Error> {
        let block = self.format.encode(Label::of_reach(life, end), &[]);
        self.write(vote_slot, REACH, block.into(), Priority::Redo).await
    }

    /// Writes log blocks, which come in order of number, to one copy. Neighbours go together.
    pub(crate) async fn write_each(
        &self,
        vote_slot: VoteSlot,
        blocks: &[(u64, Bytes)],
        priority: Priority,
    ) -> Result<bool, Error> {
        let write = |run: &[(u64, Bytes)]| {
            let bytes = Vec::from_iter(run.iter().map(|(_, block)| &block[..])).concat();
            let numbers = run[0].0..run[0].0 + run.len() as u64;
            self.write(vote_slot, Places::Log(numbers), bytes.into(), priority)
        };
        let writes = Vec::from_iter(blocks.chunk_by(|a, b| a.0 + 1 == b.0).map(write));
        Ok(!try_join_all(writes).await?.contains(&false))
    }

    /// Repeats `write` until it has succeeded on all online vote slots of one view, and those are enough.
    pub(crate) async fn on_all_vote_slots<F: Future<Output = Result<bool, Error>>>(
        &self,
        write: impl Fn(VoteSlot) -> F,
    ) -> Result<(), Error> {
        loop {
            let quorum = self.quorum()?;
            if !quorum.may_write() {
                self.quorum_after(quorum.epoch).await?;
            } else if !try_join_all(quorum.online_vote_slots().map(&write)).await?.contains(&false)
            {
                return Ok(());
            }
        }
    }

    /// The offset and length in the file of each stretch of these places: two if they wrap.
    fn pieces(&self, places: Places) -> impl Iterator<Item = (u64, usize)> + use<> {
        let (base, length, numbers) = match places {
            Places::Leading(numbers) => (0, LEADING_BLOCKS, numbers),
            Places::Log(numbers) => (LEADING_BLOCKS, self.blocks, numbers),
        };
        let (start, count) = (numbers.start % length, numbers.end - numbers.start);
        assert!(count <= length, "redo invariant 5: {numbers:?} lap a ring of {length} blocks");
        let before_wrap = count.min(length - start);
        let pieces = [(start, before_wrap), (0, count - before_wrap)]
            .into_iter()
            .filter(|&(_, count)| count > 0);
        pieces
            .map(move |(start, count)| ((base + start) * BLOCK_BYTES, count as usize * BLOCK_SIZE))
    }
}

fn joined(pieces: Vec<Option<Bytes>>) -> Option<Bytes> {
    let mut pieces: Vec<Bytes> = pieces.into_iter().collect::<Option<_>>()?;
    Some(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
}

/// The block at `index` among `blocks`.
pub(crate) fn block_at(blocks: &Bytes, index: u64) -> Bytes {
    blocks.slice(index as usize * BLOCK_SIZE..(index as usize + 1) * BLOCK_SIZE)
}

pub(crate) fn file_blocks(capacity_bytes: u64) -> u64 {
    (capacity_bytes / BLOCK_BYTES / 2 * 2).max(LEADING_BLOCKS + FEWEST_BLOCKS)
}

pub(crate) fn name(node: NodeId) -> String {
    format!("{NAME_PREFIX}{node}")
}
