//! Reading and writing files through cached maps.

mod cache;
mod plain;
mod records;
mod unstoppable;
mod vote_slots;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use conclave_disk::Priority;
use conclave_runtime::Bug;
use conclave_types::{BLOCK_SIZE, DiskId};
use futures::FutureExt;
use futures::future::try_join_all;
use smallvec::SmallVec;
use tokio::sync::RwLockReadGuard;

use self::cache::CachedFile;
pub(crate) use self::cache::MapCache;
pub use self::records::{Flaws, Records, Verdict, room_for_record};
pub(crate) use self::unstoppable::unstoppable;
use crate::metadata::map::{FileId, FileMap, Kind};
use crate::mirror::{Misreads, Payload, Put, Skipped, Span, Verifier};
use crate::node::Node;
use crate::protocol::{ControlRequest, FileState};
use crate::register::Register;
use crate::{BlockFormat, Error, Location, Placement, SearchedSpace};

const BLOCK: u64 = BLOCK_SIZE as u64;

/// One member's handle to a file. Cheap to clone.
///
/// I/O rides out the failure of disks, waiting if it must. It fails only if the request is wrong,
/// if no copy can be read, or if this member has been evicted.
#[derive(Clone)]
pub struct File {
    node: Arc<Node>,
    cached: Arc<CachedFile>,
}

/// The same bytes, read from each of their copies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Copies {
    /// At least one. A block that its disk cannot read comes as garbage.
    pub current: Vec<Bytes>,
    /// Whether every copy could be read.
    pub complete: bool,
    /// Whether a move keeps further copies, which are never read.
    pub(crate) is_shadowed: bool,
}

impl Copies {
    /// Where the others have not been read.
    pub fn one(copy: Bytes) -> Self {
        Self { current: vec![copy], complete: false, is_shadowed: false }
    }

    /// Of consecutive pieces of a file.
    fn join(mut pieces: Vec<Self>) -> Self {
        if pieces.len() == 1 {
            return pieces.remove(0);
        }
        let joined = |index: usize| {
            let nearest = |piece: &Self| piece.current[index.min(piece.current.len() - 1)].clone();
            Bytes::from(pieces.iter().map(nearest).collect::<Vec<_>>().concat())
        };
        let count = pieces.iter().map(|piece| piece.current.len()).max().unwrap_or(1);
        let complete = pieces.iter().all(|piece| piece.complete);
        let is_shadowed = pieces.iter().any(|piece| piece.is_shadowed);
        Self { current: (0..count).map(joined).collect(), complete, is_shadowed }
    }

    /// The copies of the block at `index` among those that were read.
    pub fn of_block(&self, index: usize) -> impl DoubleEndedIterator<Item = &[u8]> + Clone {
        self.current.iter().map(move |copy| &copy[index * BLOCK_SIZE..][..BLOCK_SIZE])
    }

    /// Whether all copies are known to be equal. Whoever tidies up after a dead writer must write
    /// the bytes again unless they are: a copy that is away may hold what the others never got, and
    /// only a write tells its resync to look there. What a fenced writer left equal is also durable
    /// (disk invariant 8).
    pub fn agree(&self) -> bool {
        let is_all = self.complete && !self.is_shadowed;
        is_all && self.current.iter().all(|copy| *copy == self.current[0])
    }
}

/// A map whose extents cannot be given to another file while this lives.
pub(crate) struct Access<'a> {
    pub map: Arc<FileMap>,
    extent_size: u64,
    _gate: RwLockReadGuard<'a, ()>,
}

impl Access<'_> {
    /// Where some whole blocks of the file are.
    pub fn spans(&self, blocks: Range<u64>) -> SmallVec<[Span; 1]> {
        let span = |(index, bytes)| Span {
            mirrors: self.map.extents.mirrors(index),
            shadows: self.map.shadows(index),
            bytes,
        };
        Span::cut(blocks, self.extent_size).map(span).collect()
    }
}

/// The whole blocks that `bytes` touch.
pub(crate) fn blocks_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start - bytes.start % BLOCK..bytes.end.next_multiple_of(BLOCK)
}

impl File {
    pub(crate) async fn from_state(node: &Arc<Node>, mut state: FileState) -> Result<Self, Error> {
        loop {
            if let Some(cached) = node.maps.insert(&state) {
                return Ok(Self { node: node.clone(), cached });
            }
            node.runtime.probe("storage: a map arrived too late to be trusted");
            state = node.ask_control(ControlRequest::FindId(state.id)).await?;
        }
    }

    /// The file with its latest map. It may have been deleted.
    pub(crate) async fn from_id(node: &Arc<Node>, id: FileId) -> Result<Self, Error> {
        Self::from_state(node, node.ask_control(ControlRequest::FindId(id)).await?).await
    }

    pub fn name(&self) -> &str {
        &self.cached.name
    }

    pub(crate) fn id(&self) -> FileId {
        self.cached.id
    }

    /// For checksums to start from, so that nothing that another file has left in its extents passes for its own.
    pub fn identity(&self) -> u32 {
        self.cached.id.seed(self.node.root.salt)
    }

    /// `None` once the file is deleted.
    pub fn format(&self) -> Option<BlockFormat> {
        self.cached.map().map(|map| map.options.format)
    }

    /// Changes the tags of a labelled file, if it has the format `from`. Either way, on return no member reads, writes
    /// or copies by an older format than the one it then has. It needs level 6.
    pub async fn reformat(&self, from: BlockFormat, to: BlockFormat) -> Result<(), Error> {
        assert!(from.is_labelled() && to.is_labelled(), "only the tags of a file can change");
        self.node.ask_control(ControlRequest::Reformat { file: self.id(), from, to }).await
    }

    pub fn kind(&self) -> Kind {
        self.cached.kind
    }

    /// The size as this member last heard it, and zero once the file is deleted. News that another
    /// member has extended the file takes a moment to arrive; I/O does not depend on it.
    pub fn size(&self) -> u64 {
        self.cached.map().map_or(0, |map| map.size)
    }

    /// Fails unless two disks that are online have each extent. It is for a file that is to replace others.
    pub async fn require_whole_pairs(&self) -> Result<(), Error> {
        let view = self.node.disks.catch_up().await?;
        let map = self.cached.map().ok_or_else(|| self.not_found())?;
        let lone =
            map.extents().filter(|all| all.iter().filter(|it| view.is_online(it.disk)).count() < 2);
        match lone.count() as u64 * self.node.root.extent_size {
            0 => Ok(()),
            needed => Err(Error::NoSpace { needed, place: SearchedSpace::WholePairs, free: 0 }),
        }
    }

    /// Whether each extent has a disk that has not been online since before the file was made.
    pub fn is_unmirrored(&self) -> bool {
        let (Ok(view), Some(map)) = (self.node.disks.view(), self.cached.map()) else {
            return false;
        };
        let birth = match self.node.runtime.planted(Bug("TimerGivesUpLastCopy")) {
            true => Some(view.epoch),
            false => map.tenure.birth().filter(|birth| *birth <= view.epoch),
        };
        let has_missed_it = |copy: &Location| {
            let behind = view.disks.get(&copy.disk).and_then(|disk| disk.behind);
            behind.is_some_and(|behind| Some(behind.since) <= birth)
        };
        map.extents().all(|copies| copies.iter().any(has_missed_it))
    }

    /// The disks that have the byte at `offset`, as this member last heard.
    pub fn disks_at(&self, offset: u64) -> SmallVec<[DiskId; 3]> {
        let map = self.cached.map().filter(|map| offset < map.size);
        let mirrors = map.map(|map| map.extents.mirrors(offset / self.node.root.extent_size));
        mirrors.iter().flatten().map(|copy| copy.disk).collect()
    }

    /// Whether all of those that take writes have been found far slower than most disks.
    pub fn is_slow_at(&self, offset: u64) -> bool {
        self.node.disks.are_slow(self.disks_at(offset))
    }

    /// For monitoring: this member has found no sound copy of `block`. Only the first few are kept.
    pub fn note_loss(&self, block: u64) {
        const LOSSES_MAX: usize = 16;
        let mut losses = self.node.losses.lock();
        if losses.len() < LOSSES_MAX {
            losses.insert((self.name().to_owned(), block));
        }
    }

    /// As this member last heard it. `None` once the file is deleted.
    pub fn map(&self) -> Option<Arc<FileMap>> {
        self.cached.map()
    }

    /// Asks the control node for the size.
    pub async fn refresh(&self) -> Result<u64, Error> {
        let state = self.node.ask_control(ControlRequest::FindId(self.cached.id)).await?;
        self.node.maps.update(&state);
        self.cached.map().map(|map| map.size).ok_or_else(|| self.not_found())
    }

    /// Reads `length` bytes. They may share their memory with other reads, so copy what is kept.
    /// Those of a plain file are verified. Those of a database file are for its owner to verify.
    pub async fn read(
        &self,
        offset: u64,
        length: usize,
        priority: Priority,
    ) -> Result<Bytes, Error> {
        if self.cached.kind == Kind::Plain {
            return Box::pin(self.read_plain(offset, length, priority)).await;
        }
        let access = self.access_to(offset, length).await?;
        self.read_blocks(&access, offset..offset + length as u64, priority).await
    }

    /// Reads whole blocks from any copy, for a caller who knows that the copies are equal or does
    /// not mind which it gets. A slow disk then costs little.
    pub async fn read_soonest(
        &self,
        offset: u64,
        length: usize,
        priority: Priority,
    ) -> Result<Bytes, Error> {
        assert!(offset.is_multiple_of(BLOCK) && length.is_multiple_of(BLOCK_SIZE), "whole blocks");
        let access = self.access_to(offset, length).await?;
        let blocks = blocks_of(&(offset..offset + length as u64));
        match &access.spans(blocks.clone())[..] {
            [span] => self.node.disks.read_soonest(span.clone(), priority).await,
            _ => self.read_blocks(&access, blocks, priority).await,
        }
    }

    async fn read_blocks(
        &self,
        access: &Access<'_>,
        blocks: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, Error> {
        match &access.spans(blocks)[..] {
            [span] => self.node.disks.read(span, priority).await,
            spans => {
                let reads = spans.iter().map(|span| self.node.disks.read(span, priority));
                Ok(try_join_all(reads).await?.concat().into())
            }
        }
    }

    /// Reads `length` bytes, a whole number of blocks, from every copy that is online.
    ///
    /// Where the range spans extents, entry `i` joins the `i`-th online copy of each, or the last
    /// if it has fewer.
    pub async fn read_copies(
        &self,
        offset: u64,
        length: usize,
        priority: Priority,
    ) -> Result<Copies, Error> {
        self.require_blocks(offset, length)?;
        let access = self.access_to(offset, length).await?;
        let spans = access.spans(offset..offset + length as u64);
        Ok(Copies::join(self.node.disks.read_copies(&spans, priority).await?))
    }

    /// Writes `data` durably to every copy. Each block of a plain or [versioned](crate::BlockFormat::Versioned) file lands whole, and
    /// each sector of any other. Once polled, it runs to its end even if this future is dropped.
    pub async fn write(&self, offset: u64, data: Bytes, priority: Priority) -> Result<(), Error> {
        match self.cached.kind {
            Kind::Database => {
                unstoppable(&self.node.runtime, self.clone().write_blocks(offset, data, priority))
                    .await
            }
            Kind::Plain => {
                unstoppable(&self.node.runtime, self.clone().write_plain(offset, data, priority))
                    .await
            }
        }
    }

    /// Makes several writes to a database file, each an offset and its data, as [`File::write`] does
    /// one. It costs each disk one flush for many writes.
    ///
    /// If the writer dies first, copies may agree on data that is not durable. So whoever tidies up
    /// must write these blocks again, whatever [`Copies::agree`] says.
    pub async fn write_many(
        &self,
        writes: Vec<(u64, Bytes)>,
        priority: Priority,
    ) -> Result<(), Error> {
        self.write_pieces(writes, false, priority).await
    }

    /// The same, for a file that is given up if its writer dies. So its blocks may tear, which costs less.
    pub async fn fill(&self, writes: Vec<(u64, Bytes)>, priority: Priority) -> Result<(), Error> {
        self.write_pieces(writes, true, priority).await
    }

    /// Like [`File::write_many`], for a file on pairs, unless it is `given_up` first. It then returns false, once nothing more
    /// of it can land. Its copies may differ as after a writer's death, until their owner writes those blocks again.
    pub async fn write_many_unless(
        &self,
        writes: Vec<(u64, Bytes)>,
        priority: Priority,
        given_up: impl Future<Output = ()> + Send + 'static,
    ) -> Result<bool, Error> {
        let file = self.clone();
        let write = async move {
            let Some((access, puts)) = file.puts_for(writes, false).await? else { return Ok(true) };
            assert_eq!(access.map.options.placement, Placement::Pairs, "storage invariant 9");
            file.node.disks.write_many_unless(&puts, priority, given_up).await
        };
        unstoppable(&self.node.runtime, write).await
    }

    async fn write_pieces(
        &self,
        writes: Vec<(u64, Bytes)>,
        is_fresh: bool,
        priority: Priority,
    ) -> Result<(), Error> {
        let file = self.clone();
        let write = async move {
            let Some((access, puts)) = file.puts_for(writes, is_fresh).await? else {
                return Ok(());
            };
            let disks = &file.node.disks;
            if access.map.options.placement == Placement::Pairs {
                return disks.write_many(&puts, priority).await.map(drop);
            }
            let write = |puts: Vec<Put>| async move { disks.write_many(&puts, priority).await };
            file.on_enough_vote_disks((&access, &puts), write).await
        };
        unstoppable(&self.node.runtime, write).await
    }

    /// `None` if there are no `writes`.
    async fn puts_for(
        &self,
        writes: Vec<(u64, Bytes)>,
        is_fresh: bool,
    ) -> Result<Option<(Access<'_>, Vec<Put>)>, Error> {
        assert_eq!(self.cached.kind, Kind::Database, "storage invariant 5: a write has no intent");
        writes.iter().try_for_each(|(offset, data)| self.require_blocks(*offset, data.len()))?;
        let Some((offset, data)) =
            writes.iter().max_by_key(|(offset, data)| offset.saturating_add(data.len() as u64))
        else {
            return Ok(None);
        };
        let (access, mut puts) = (self.access_to(*offset, data.len()).await?, Vec::new());
        for (offset, data) in writes {
            self.for_each_put(&access, (offset, data), is_fresh, |_, put| puts.push(put));
        }
        Ok(Some((access, puts)))
    }

    async fn write_blocks(self, offset: u64, data: Bytes, priority: Priority) -> Result<(), Error> {
        let (access, mut puts) =
            (self.access_to(offset, data.len()).await?, SmallVec::<[Put; 3]>::new());
        self.for_each_put(&access, (offset, data), false, |_, put| puts.push(put));
        let disks = &self.node.disks;
        if access.map.options.placement == Placement::Pairs {
            return disks.write(&puts, priority).await;
        }
        let write = |puts: Vec<Put>| async move { disks.write_noting_skips(&puts, priority).await };
        self.on_enough_vote_disks((&access, &puts), write).await
    }

    /// Every write to all copies on the vote disks passes here (invariants 9 and 11).
    async fn on_enough_vote_disks<F>(
        &self,
        (access, puts): (&Access<'_>, &[Put]),
        write: impl Fn(Vec<Put>) -> F + Send + Sync,
    ) -> Result<(), Error>
    where
        F: Future<Output = Result<Skipped, Error>> + Send,
    {
        let note =
            |(absence, blocks)| self.node.ask_control::<()>(ControlRequest::Miss(absence, blocks));
        let write_and_list = |puts| async {
            let skipped = write(puts).await?;
            if access.map.is_register() {
                try_join_all(skipped.blocks().into_iter().map(note)).await?;
            }
            Ok(())
        };
        self.node.disks.on_a_quorum((puts, access.map.holds_marks()), write_and_list).boxed().await
    }

    /// Lists what writing some whole blocks takes, with the place of each copy among its mirrors.
    fn for_each_put(
        &self,
        access: &Access<'_>,
        (offset, mut data): (u64, Bytes),
        is_fresh: bool,
        mut each: impl FnMut(usize, Put),
    ) {
        let may_tear = is_fresh || !access.map.options.needs_whole_blocks();
        let payload = if may_tear { Payload::Data } else { Payload::Whole };
        for span in access.spans(offset..offset + data.len() as u64) {
            let puts = self.node.disks.puts(&span, payload(data.split_to(span.len())));
            puts.enumerate().for_each(|(place, put)| each(place, put));
        }
    }

    /// For some `bytes` of the file's extent `index`, which a resync or a move is about to copy.
    pub(crate) async fn verifier<'a>(
        &self,
        access: &'a Access<'_>,
        (index, bytes): (u64, &Range<u64>),
        priority: Priority,
    ) -> Result<Verifier<'a>, Error> {
        let [start, end] = [bytes.start, bytes.end].map(|it| index * access.extent_size + it);
        let sums = match self.cached.kind {
            Kind::Plain => Some(self.read_sums(access, &(start..end), priority).await?),
            Kind::Database => None,
        };
        let FileMap { name, options, .. } = &*access.map;
        Ok(Verifier {
            file: name,
            format: options.format,
            sums,
            first: start / BLOCK,
            end: access.map.size.div_ceil(BLOCK),
            foreign_from: u64::MAX,
            missed: None,
            liar: None,
            spares_contents: false,
            register: Register::of(&access.map, self.node.root.salt),
            is_last_write: self.node.last_writes.lock().as_ref().and_then(|it| it(name)),
            misreads: Misreads::KeepJunk,
        })
    }

    /// The cached map, unless the file has been deleted.
    pub(crate) async fn access(&self) -> Option<Access<'_>> {
        let gate = self.cached.enter().await;
        Some(Access {
            map: self.cached.map()?,
            extent_size: self.node.root.extent_size,
            _gate: gate,
        })
    }

    /// A map that has these bytes in it. The control node is asked only if the cached one has not.
    async fn access_to(&self, offset: u64, length: usize) -> Result<Access<'_>, Error> {
        if self.cached.kind == Kind::Database {
            self.require_blocks(offset, length)?;
        }
        let (length, mut refreshed) = (length as u64, false);
        loop {
            let access = self.access().await.ok_or_else(|| self.not_found())?;
            let size = access.map.size;
            if offset.checked_add(length).is_some_and(|end| end <= size) {
                return Ok(access);
            }
            if refreshed {
                return Err(Error::PastEnd { name: self.name().to_owned(), offset, length, size });
            }
            drop(access);
            self.refresh().await?;
            refreshed = true;
        }
    }

    fn require_blocks(&self, offset: u64, length: usize) -> Result<(), Error> {
        match offset.is_multiple_of(BLOCK) && length.is_multiple_of(BLOCK_SIZE) {
            true => Ok(()),
            false => Err(Error::Unaligned(self.name().to_owned())),
        }
    }

    fn not_found(&self) -> Error {
        Error::NotFound(self.name().to_owned())
    }
}

impl std::fmt::Debug for File {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("File").field(&self.name()).finish()
    }
}
