//! One node's ring and hedge logs, addressed by block number.

use std::ops::Range;

use bytes::Bytes;
use conclave_cluster::{Note, Receipt, Topic};
use conclave_storage::{BlockFormat, Copies, DiskGroup, File, Options, Priority};
use conclave_types::{BLOCK_SIZE, Incarnation, Member, NodeId};
use futures::future::{try_join, try_join_all};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::block::{self, Header, Kind};
use crate::{Error, Lsn};

const NAME_PREFIX: &str = "db/redo-";
const HEDGE_PREFIX: &str = "db/sidings-";
const BLOCK_BYTES: u64 = BLOCK_SIZE as u64;

/// The directory and the cut mark.
const LEADING_BLOCKS: u64 = 2;
const FEWEST_BLOCKS: u64 = 16;

/// See [`Ring::window`]. Changing this changes the format.
const WIDEST_WINDOW: u64 = 256;

/// Whose ring the file of this name is, if it is one.
pub fn node_of_file(name: &str) -> Option<NodeId> {
    name.strip_prefix(NAME_PREFIX)?.parse().ok().map(NodeId)
}

pub(crate) const HEDGE_LOGS: usize = 2;
/// Each hedge log is this many times shorter than the ring, and at most so many blocks long.
const HEDGE_LOG_RATIO: u64 = 16;
const LONGEST_HEDGE_LOG: u64 = 8192;

/// A stretch of a file round which log blocks go, each to its number modulo the length.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Track {
    Ring,
    /// Holds blocks only until the ring has them; see `hedge`.
    HedgeLog(usize),
}

/// A block at a fixed place, which has one writer at a time.
pub(crate) trait Register: Serialize + DeserializeOwned + Default {
    const KIND: Kind;
    const PLACE: u64;

    /// Rises with every write.
    fn order(&self) -> [u64; 2];
}

/// What the copies of a place show, where no copy has the block that belongs there.
pub(crate) struct Gap {
    pub(crate) track: Track,
    pub(crate) online_copies: usize,
    pub(crate) has_all_copies: bool,
    pub(crate) state: GapState,
    /// The server of some copy put that very block there, and none of them has it.
    pub(crate) is_dropped: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum GapState {
    /// Some copy holds what was there before the log came.
    Unwritten,
    /// So do all copies but one, but they are set aside: the block may have gone to that one alone.
    SetAside,
    /// The block may well have been written.
    Rotten,
}

/// What servers have receipts for, from some block on.
pub(crate) struct Taken {
    pub(crate) is_any: bool,
    /// Only such a block must be on its server's disk; see [`Topic::OwnLog`].
    pub(crate) last_at_first_hand: Option<u64>,
}

/// How far the node's latest life to cut its log has done so.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CutMark {
    pub(crate) incarnation: Incarnation,
    pub(crate) position: Lsn,
}

impl Register for CutMark {
    const KIND: Kind = Kind::CutMark;
    const PLACE: u64 = 1;

    fn order(&self) -> [u64; 2] {
        [self.incarnation.0, self.position.0]
    }
}

/// What lies where a block of some log belongs.
pub(crate) enum Found {
    Block(Header, Bytes),
    /// A block of a later lap.
    Overwritten,
    Nothing,
}

impl Found {
    /// A hedge log's places are reused without a cut, so a later block there says nothing.
    fn block_or_nothing(self) -> Self {
        if matches!(self, Self::Block(..)) { self } else { Self::Nothing }
    }
}

/// Takes from `more` where `found` has nothing. Returns whether that changed anything.
pub(crate) fn fill_gaps(found: &mut [Found], more: impl IntoIterator<Item = Found>) -> bool {
    let is_news = |(old, new): &(&mut Found, Found)| {
        matches!(old, Found::Nothing) && !matches!(new, Found::Nothing)
    };
    found.iter_mut().zip(more).filter(is_news).map(|(old, new)| *old = new).count() > 0
}

#[derive(Clone)]
pub(crate) struct Ring {
    pub(crate) node: NodeId,
    file: File,
    hedge_logs: File,
    /// How many log blocks it holds.
    pub(crate) blocks: u64,
    pub(crate) hedge_log_blocks: u64,
}

impl Ring {
    /// The nodes that have a ring.
    pub(crate) async fn list(group: &DiskGroup) -> Result<Vec<NodeId>, Error> {
        Ok(group.list().await?.iter().filter_map(|file| node_of_file(&file.name)).collect())
    }

    /// Opens the ring, or makes one with `directory`. Only one member at a time may do so.
    ///
    /// Zeros must never be a legal state, so a ring counts as made only once its first blocks are
    /// written: until then its file is one block short of an even number. The hedge logs are made
    /// first and deleted last, so that a ring always has them.
    pub(crate) async fn create(
        group: &DiskGroup,
        node: NodeId,
        capacity_bytes: u64,
        directory: &impl Register,
    ) -> Result<Self, Error> {
        if let Some(ring) = Self::find(group, node).await? {
            return Ok(ring);
        }
        let blocks = (capacity_bytes / BLOCK_BYTES / 2 * 2).max(LEADING_BLOCKS + FEWEST_BLOCKS);
        let hedge_log_blocks =
            HEDGE_LOGS as u64 * (blocks / HEDGE_LOG_RATIO).min(LONGEST_HEDGE_LOG);
        let create = async |name: &str, blocks: u64, format| match group
            .create(name, blocks * BLOCK_BYTES, Options { format, ..group.log_options() })
            .await
        {
            Err(conclave_storage::Error::AlreadyExists(_)) => group.open_file(name).await,
            created => created,
        };
        let ([name, hedge_logs], writer) = (names(node), node.0);
        let hedge_logs =
            create(&hedge_logs, hedge_log_blocks, BlockFormat::SparseLog { writer }).await?;
        let file = create(&name, blocks - 1, BlockFormat::Log { writer }).await?;
        let first =
            [encode(node, directory), encode(node, &CutMark::default()), block::filler(node)];
        file.write(0, first.concat().into(), Priority::Redo).await?;
        group.raise_stamp().await?;
        group.extend(&name, file.size() + BLOCK_BYTES).await?;
        Ok(Self::over(node, file, hedge_logs))
    }

    /// For a node that is known to have had a ring.
    pub(crate) async fn open(group: &DiskGroup, node: NodeId) -> Result<Self, Error> {
        let [name, _] = names(node);
        Ok(Self::find(group, node).await?.ok_or(conclave_storage::Error::NotFound(name))?)
    }

    /// `None` if it was never made, or has been deleted.
    pub(crate) async fn find(group: &DiskGroup, node: NodeId) -> Result<Option<Self>, Error> {
        let find = async |name: &str| match group.open_file(name).await {
            Err(conclave_storage::Error::NotFound(_)) => Ok(None),
            file => file.map(Some),
        };
        let [ring, hedge_logs] = names(node);
        match try_join(find(&ring), find(&hedge_logs)).await? {
            (Some(file), _) if file.size() == 0 || file.size() / BLOCK_BYTES % 2 == 1 => Ok(None),
            (Some(file), Some(hedge_logs)) => Ok(Some(Self::over(node, file, hedge_logs))),
            (Some(_), None) => {
                Err(Error::Corrupt { node, detail: format!("{hedge_logs} is gone") })
            }
            (None, _) => Ok(None),
        }
    }

    /// Also finishes a deletion that was cut short.
    pub(crate) async fn delete(group: &DiskGroup, node: NodeId) -> Result<(), Error> {
        for name in names(node) {
            match group.delete(&name).await {
                Ok(()) | Err(conclave_storage::Error::NotFound(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }

    fn over(node: NodeId, file: File, hedge_logs: File) -> Self {
        let blocks = file.size() / BLOCK_BYTES - LEADING_BLOCKS;
        let hedge_log_blocks = hedge_logs.size() / BLOCK_BYTES / HEDGE_LOGS as u64;
        Self { node, file, hedge_logs, blocks, hedge_log_blocks }
    }

    fn file_of(&self, track: Track) -> &File {
        if track == Track::Ring { &self.file } else { &self.hedge_logs }
    }

    /// No block is written until the one this many before it is durable. So a log, with its hedge logs,
    /// can have holes only among this many blocks at its end.
    pub(crate) fn window(&self) -> u64 {
        (self.blocks / 4).min(WIDEST_WINDOW)
    }

    pub(crate) fn damage(&self, detail: String) -> Error {
        tracing::error!(node = %self.node, "a redo log is damaged: {detail}");
        Error::Corrupt { node: self.node, detail }
    }

    /// The newest value on any copy, be that set aside, and whether all copies surely hold it. It must be
    /// of the `least` order.
    pub(crate) async fn read_register<R: Register>(
        &self,
        least: [u64; 2],
    ) -> Result<(R, bool), Error> {
        let copies =
            self.file.read_copies(R::PLACE * BLOCK_BYTES, BLOCK_SIZE, Priority::Redo).await?;
        let foreign = copies.current.iter().find_map(|copy| block::unknown_format(copy, R::KIND));
        if let Some(format) = foreign {
            return Err(Error::UnknownFormat { node: self.node, format });
        }
        let newest = |view: fn(&Bytes) -> Bytes| {
            let decode = |copy| block::decode::<R>(R::KIND, self.node, &view(copy));
            copies.current.iter().filter_map(decode).max_by_key(R::order)
        };
        if let Some(value) = newest(Bytes::clone).filter(|value| value.order() >= least) {
            return Ok((value, copies.agree()));
        }
        let advice = match newest(block::revived) {
            Some(value) if value.order() >= least => return Ok((value, false)),
            Some(_) => ", but for one that is old; see --give-up-damaged-log-ends",
            None => "",
        };
        Err(self.damage(format!("no copy of its {:?} block is sound{advice}", R::KIND)))
    }

    pub(crate) async fn write_register<R: Register>(&self, value: &R) -> Result<(), Error> {
        let block = encode(self.node, value);
        Ok(self.file.write(R::PLACE * BLOCK_BYTES, block.into(), Priority::Redo).await?)
    }

    /// Returns whether some copy was damaged. Only the register's writer may call this, with a value
    /// that it is right to write.
    pub(crate) async fn check_register<R: Register>(
        &self,
        value: &R,
        repair: bool,
    ) -> Result<bool, Error> {
        let offset = R::PLACE * BLOCK_BYTES;
        let copies = self.file.read_copies(offset, BLOCK_SIZE, Priority::Background).await?.current;
        let right = encode(self.node, value);
        let is_garbage = |copy: &Bytes| block::decode::<R>(R::KIND, self.node, copy).is_none();
        // Until this writer has written it, the copies may hold whatever the last one left.
        let is_damaged = match copies.iter().any(|copy| *copy == right) {
            true => copies.iter().any(|copy| *copy != right),
            false => copies.iter().any(is_garbage),
        };
        if is_damaged && repair {
            self.write_register(value).await?;
        }
        Ok(is_damaged)
    }

    /// The places for log blocks that lie in some `bytes` of the file.
    pub(crate) fn places_in(&self, bytes: Range<u64>) -> Range<u64> {
        let place =
            |offset: u64| (offset / BLOCK_BYTES).saturating_sub(LEADING_BLOCKS).min(self.blocks);
        place(bytes.start)..place(bytes.end)
    }

    pub(crate) async fn read_places(&self, places: Range<u64>) -> Result<Copies, Error> {
        let (offset, length) = self.pieces(Track::Ring, places).next().expect("there are some");
        Ok(self.file.read_copies(offset, length, Priority::Background).await?)
    }

    /// Writes log blocks durably, starting at block `first`.
    pub(crate) async fn write(
        &self,
        track: Track,
        first: u64,
        mut blocks: Bytes,
    ) -> Result<(), Error> {
        let pieces = self.pieces(track, first..first + (blocks.len() / BLOCK_SIZE) as u64);
        try_join_all(pieces.map(|(offset, length)| {
            self.file_of(track).write(offset, blocks.split_to(length), Priority::Redo)
        }))
        .await?;
        Ok(())
    }

    /// Like [`Ring::write`], for the log's writer. Each disk keeps a receipt for how far it was sent blocks.
    pub(crate) async fn append(
        &self,
        (member, track): (Member, Track),
        mut first: u64,
        mut blocks: Bytes,
    ) -> Result<(), Error> {
        let pieces = self.pieces(track, first..first + (blocks.len() / BLOCK_SIZE) as u64);
        try_join_all(pieces.map(|(offset, length)| {
            let number = first;
            first += (length / BLOCK_SIZE) as u64;
            let receipt =
                move |end| Some(receipt(member, track, number + (end - offset) / BLOCK_BYTES));
            let piece = blocks.split_to(length);
            self.file_of(track).write_with_receipts(offset, piece, receipt, Priority::Redo)
        }))
        .await?;
        Ok(())
    }

    /// What the disks that are online, and have the place of block `number`, have taken from there on.
    pub(crate) async fn taken_from(
        &self,
        (member, track): (Member, Track),
        number: u64,
    ) -> Result<Taken, Error> {
        let (offset, _) = self.pieces(track, number..number + 1).next().expect("a block");
        let (topic, before) = receipt(member, track, number);
        let receipts = self.file_of(track).receipts_at(offset).await?;
        let own @ Note([_, end, _]) = receipts.on(topic);
        Ok(Taken {
            is_any: receipts.at_second_hand().on(topic.at_second_hand()) > before,
            last_at_first_hand: (own > before).then(|| end - 1),
        })
    }

    /// Whether a block for which `track` has a receipt is on none of its copies, so that some device has
    /// dropped it. That another track has it does not speak for the blocks before it. `None` if a disk that is
    /// away may have it.
    pub(crate) async fn is_dropped(
        &self,
        (member, track): (Member, Track),
        number: u64,
    ) -> Result<Option<bool>, Error> {
        // The hedge logs share their receipts.
        let gaps = self.gaps(member, number).await?.into_iter();
        let mut is_dropped = Some(true);
        for gap in gaps.filter(|gap| (gap.track == Track::Ring) == (track == Track::Ring)) {
            let (found, _) = self.read_copies(gap.track, member, number..number + 1).await?;
            if matches!(found[0], Found::Block(..)) {
                return Ok(Some(false));
            }
            is_dropped = is_dropped.filter(|_| gap.has_all_copies);
        }
        Ok(is_dropped)
    }

    /// Looks for blocks of `member`'s log on whichever copy is handiest.
    pub(crate) async fn read(
        &self,
        member: Member,
        numbers: Range<u64>,
    ) -> Result<Vec<Found>, Error> {
        let reads = self
            .pieces(Track::Ring, numbers.clone())
            .map(|(offset, length)| self.file.read(offset, length, Priority::Read));
        let pieces = try_join_all(reads).await?;
        let blocks = pieces
            .iter()
            .flat_map(|piece| piece.chunks(BLOCK_SIZE).map(|block| piece.slice_ref(block)));
        Ok(numbers.zip(blocks).map(|(number, block)| identify(member, number, [block])).collect())
    }

    /// Looks for them on every current copy, and says whether all copies are surely equal there.
    pub(crate) async fn read_copies(
        &self,
        track: Track,
        member: Member,
        numbers: Range<u64>,
    ) -> Result<(Vec<Found>, bool), Error> {
        let read =
            |(offset, length)| self.file_of(track).read_copies(offset, length, Priority::Redo);
        let pieces = try_join_all(self.pieces(track, numbers.clone()).map(read)).await?;
        let places = pieces.iter().flat_map(|copies| {
            let starts = (0..copies.current[0].len()).step_by(BLOCK_SIZE);
            starts.map(|start| {
                copies.current.iter().map(move |copy| copy.slice(start..start + BLOCK_SIZE))
            })
        });
        let found =
            numbers.zip(places).map(|(number, copies)| identify(member, number, copies)).collect();
        Ok((found, pieces.iter().all(|copies| copies.agree())))
    }

    /// Fills the gaps in `found`, which begins with block `first`, from the hedge logs. Returns whether
    /// they had anything to add.
    pub(crate) async fn look_in_hedge_logs(
        &self,
        member: Member,
        first: u64,
        found: &mut [Found],
    ) -> Result<bool, Error> {
        let (length, mut has_added) = (self.hedge_log_blocks as usize, false);
        for (first, found) in (first..).step_by(length).zip(found.chunks_mut(length)) {
            let numbers = first..first + found.len() as u64;
            let read =
                |hedge_log| self.read_copies(Track::HedgeLog(hedge_log), member, numbers.clone());
            for (more, _) in try_join_all((0..HEDGE_LOGS).map(read)).await? {
                has_added |= fill_gaps(found, more.into_iter().map(Found::block_or_nothing));
            }
        }
        Ok(has_added)
    }

    /// Writes fillers durably.
    pub(crate) async fn fill(&self, numbers: Range<u64>) -> Result<(), Error> {
        let count = (numbers.end - numbers.start) as usize;
        self.write(Track::Ring, numbers.start, block::filler(self.node).repeat(count).into()).await
    }

    /// Looks at the place, in each track, of a block that no copy has.
    ///
    /// Blocks cannot tear, so a place that was not written holds a filler or a block of an earlier
    /// log, and in a hedge log perhaps zeros.
    pub(crate) async fn gaps(&self, member: Member, number: u64) -> Result<Vec<Gap>, Error> {
        let hedge_logs = (0..HEDGE_LOGS).map(Track::HedgeLog);
        let look = |track| async move {
            let is_intact = |copy: &Bytes| {
                block::is_filler(copy, self.node)
                    || Header::read(copy, self.node).is_some()
                    || track != Track::Ring && copy.iter().all(|&byte| byte == 0)
            };
            let (offset, length) = self.pieces(track, number..number + 1).next().expect("a block");
            let copies = self.file_of(track).read_copies(offset, length, Priority::Redo).await?;
            let was_taken = copies.was_taken(0, member.incarnation.0, number);
            let Copies { current, complete, .. } = copies;
            let found = identify(member, number, current.iter().cloned());
            let destroyed = current.iter().filter(|copy| !is_intact(&block::revived(copy)));
            let state = match current.iter().any(is_intact) {
                true => GapState::Unwritten,
                false if complete && destroyed.count() < 2 => GapState::SetAside,
                false => GapState::Rotten,
            };
            Ok::<_, Error>(Gap {
                track,
                online_copies: current.len(),
                has_all_copies: complete,
                state,
                is_dropped: was_taken && matches!(found, Found::Nothing),
            })
        };
        try_join_all(hedge_logs.chain([Track::Ring]).map(look)).await
    }

    /// The offset and length in the file of each stretch of these blocks: two if they wrap.
    fn pieces(
        &self,
        track: Track,
        numbers: Range<u64>,
    ) -> impl Iterator<Item = (u64, usize)> + use<> {
        let (base, length) = match track {
            Track::Ring => (LEADING_BLOCKS, self.blocks),
            Track::HedgeLog(index) => (index as u64 * self.hedge_log_blocks, self.hedge_log_blocks),
        };
        let (start, count) = (numbers.start % length, numbers.end - numbers.start);
        assert!(count <= length, "redo invariant 5: {numbers:?} lap a track of {length} blocks");
        let before_wrap = count.min(length - start);
        let pieces = [(start, before_wrap), (0, count - before_wrap)]
            .into_iter()
            .filter(|&(_, count)| count > 0);
        pieces
            .map(move |(start, count)| ((base + start) * BLOCK_BYTES, count as usize * BLOCK_SIZE))
    }
}

/// The files of a node's ring and of its hedge logs, which keep their first name on disk.
fn names(node: NodeId) -> [String; 2] {
    [format!("{NAME_PREFIX}{node}"), format!("{HEDGE_PREFIX}{node}")]
}

/// For a write that ends before block `end`.
fn receipt(member: Member, track: Track, end: u64) -> Receipt {
    let topic = if track == Track::Ring { Topic::OwnLog } else { Topic::OwnHedgeLogs };
    (topic(member.node), Note([member.incarnation.0, end, 0]))
}

fn encode<R: Register>(node: NodeId, value: &R) -> Vec<u8> {
    block::encode(R::KIND, node, value.order(), value)
}

pub fn is_hedge_file(name: &str) -> bool {
    name.starts_with(HEDGE_PREFIX)
}

fn identify(member: Member, number: u64, copies: impl IntoIterator<Item = Bytes>) -> Found {
    let mut found = Found::Nothing;
    for mut block in copies {
        let mut header = Header::read(&block, member.node);
        // It may not be the latest block in its place, but it is right if it is the one wanted.
        if header.is_none() && conclave_storage::is_set_aside(&block) {
            block = conclave_storage::invert_checksum(&block).into();
            header = Header::read(&block, member.node);
        }
        match header {
            Some(header) if (header.member, header.number) == (member, number) => {
                return Found::Block(header, block);
            }
            Some(header) if (header.member, header.number) > (member, number) => {
                found = Found::Overwritten
            }
            _ => {}
        }
    }
    found
}
