//! Before-images that have been moved out of memory, into scratch space.
//!
//! They lie there as blocks of rows in order, each cut into pieces that fit a leaf. A question costs a block of
//! each spill, so spills are merged in tiers, and a scan's last block of each stays in memory.

use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use conclave_runs::Pace;
use conclave_tree::{ENTRY_SIZE_MAX, TreeId};
use conclave_types::{HashMap, codec};
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::Era;
use super::before_images::{Arrival, Eras, Key};
use super::images::{self, BeforeImage, Images, Page};
use crate::rows::{KeyRange, key_after};
use crate::{Database, Error, KeyBuffer, Result, Scratch, ScratchWriter};

/// The least that is read back of a spill, and so what one entry in memory stands for.
pub(super) const BLOCK_BYTES: usize = 16 << 10;

const PIECE_BYTES: usize = ENTRY_SIZE_MAX - size_of::<u64>();
const BLOCKS_AT_ONCE: usize = 16;
const SPILLS_AT_ONCE: usize = 16;
/// Several times what the busiest hub spills.
const MERGE_BYTES_PER_SECOND: u64 = 96 << 20;

/// All the before-images of some keys of one tree.
struct Block {
    tree: TreeId,
    first: Key,
    last: Key,
    last_era: Era,
    bytes: usize,
}

pub(super) struct Spill {
    /// No other of this member has it.
    pub number: u64,
    /// How often its rows have been merged.
    pub tier: usize,
    pub last_era: Era,
    place: Scratch,
    blocks: Vec<Block>,
}

fn key_of(block: usize, piece: usize) -> [u8; 8] {
    ((block as u64) << 32 | piece as u64).to_be_bytes()
}

/// Takes before-images by tree, key and time.
struct SpillWriter {
    scratch: ScratchWriter,
    block_bytes: usize,
    blocks: Vec<Block>,
    /// The last block, which has not been stored.
    bytes: Vec<u8>,
}

impl SpillWriter {
    async fn new(database: &Database, expected_bytes: usize, block_bytes: usize) -> Result<Self> {
        let scratch = database.scratch(expected_bytes).await?;
        Ok(Self { scratch, block_bytes, blocks: Vec::new(), bytes: Vec::new() })
    }

    async fn push(&mut self, tree: TreeId, image: BeforeImage<'_>) -> Result<()> {
        let is_full = self.bytes.len() >= self.block_bytes;
        let fits = |it: &Block| it.tree == tree && (!is_full || it.last[..] == *image.key);
        if !self.blocks.last().is_some_and(fits) {
            self.store_block().await?;
            let (first, last, last_era) = (image.key.into(), Key::new(), Era::default());
            self.blocks.push(Block { tree, first, last, last_era, bytes: 0 });
        }
        codec::encode_into(&image, &mut self.bytes);
        let block = self.blocks.last_mut().expect("one has been begun");
        block.last.clear();
        block.last.extend_from_slice(image.key);
        block.last_era = block.last_era.max(image.replaced_at.era());
        block.bytes = self.bytes.len();
        Ok(())
    }

    async fn store_block(&mut self) -> Result<()> {
        for (number, piece) in self.bytes.chunks(PIECE_BYTES).enumerate() {
            self.scratch.push(&key_of(self.blocks.len() - 1, number), piece).await?;
        }
        self.bytes.clear();
        Ok(())
    }

    async fn finish(mut self, number: u64, tier: usize) -> Result<Spill> {
        self.store_block().await?;
        let last_era = self.blocks.iter().map(|block| block.last_era).max().unwrap_or_default();
        let (place, blocks) = (self.scratch.finish().await?, self.blocks);
        Ok(Spill { number, tier, last_era, place, blocks })
    }
}

/// The eras at which a snapshot, open or yet to be opened, may cut.
pub(super) struct Cuts {
    /// Ascending.
    pub known: Vec<Era>,
    /// It, and any later one.
    pub any_from: Era,
}

impl Cuts {
    /// Whether a change in `era` is the first after some cut, if that row's last one was in `previous`.
    fn need(&self, previous: Option<Era>, era: Era) -> bool {
        let next_known =
            self.known[self.known.partition_point(|&it| Some(it) <= previous)..].first();
        previous < Some(era) && (self.any_from <= era || next_known.is_some_and(|&it| it <= era))
    }
}

impl Spill {
    pub async fn write(
        database: &Database,
        number: u64,
        eras: &Eras,
        block_bytes: usize,
    ) -> Result<Self> {
        let rows = database.0.runtime.aside(async { eras.sorted() }).await;
        let size = rows.iter().map(|(_, key, change)| key.len() + change.encoded().len()).sum();
        let mut writer = SpillWriter::new(database, size, block_bytes).await?;
        for (tree, key, change) in rows {
            writer.push(tree, change.image(key)).await?;
        }
        writer.finish(number, 0).await
    }

    /// One that answers for all `inputs` at each of the `cuts`. It gives up once `is_wanted` is false.
    pub async fn merge(
        database: &Database,
        (number, inputs): (u64, &[Arc<Self>]),
        cuts: &Cuts,
        block_bytes: usize,
        is_wanted: impl Fn() -> bool,
    ) -> Result<Option<Self>> {
        let blocks = || inputs.iter().flat_map(|spill| &spill.blocks);
        let size = blocks().map(|block| block.bytes).sum();
        let mut writer = SpillWriter::new(database, size, block_bytes).await?;
        let trees = std::collections::BTreeSet::from_iter(blocks().map(|block| block.tree));
        let cache = BlockCache::new(16 * inputs.len() * BLOCK_BYTES);
        let reader = Reader { spills: inputs.iter().map(|it| &**it).collect(), cache: &cache };
        let mut pace = Pace::new(MERGE_BYTES_PER_SECOND);
        for tree in trees {
            let mut low = Some(KeyBuffer::new());
            while let Some(from) = low {
                if !is_wanted() {
                    return Ok(None);
                }
                let (blocks, end) = reader.stretch((Era::default(), tree), &from, None).await?;
                let within = blocks.iter().flat_map(|block| block.between(&from, end.as_deref()));
                let mut all = Vec::from_iter(within);
                images::merge(&mut all);
                for changes in all.chunk_by(|one, other| one.key == other.key) {
                    let mut previous = None;
                    for &image in changes {
                        let era = image.replaced_at.era();
                        if cuts.need(previous.replace(era), era) {
                            writer.push(tree, image).await?;
                        }
                    }
                }
                let bytes = blocks.len().min(BLOCKS_AT_ONCE) * block_bytes;
                pace.spend(&database.0.runtime, bytes).await;
                low = end;
            }
        }
        let tier = inputs.iter().map(|spill| spill.tier + 1).max().unwrap_or_default();
        writer.finish(number, tier).await.map(Some)
    }

    /// A short block counts in full, so that a limit on this also bounds the memory of their list.
    pub fn charged_bytes(&self) -> u64 {
        (self.blocks.len() * BLOCK_BYTES) as u64
    }

    pub fn block_count(&self) -> usize {
        self.blocks.len()
    }

    /// Appends the rows of one block to `arrivals`.
    pub async fn export(&self, block: usize, arrivals: &mut Vec<u8>) -> Result<()> {
        let tree = self.blocks[block].tree;
        for image in self.read(block..block + 1).await?.iter().flat_map(Images::iter) {
            let arrival: Arrival = (image.replaced_at, tree, image.key, image.value);
            codec::encode_into(&arrival, arrivals);
        }
        Ok(())
    }

    /// The blocks that may have keys from `low` on, and below `high`.
    fn blocks_of(&self, tree: TreeId, low: &[u8], high: Option<&[u8]>) -> Range<usize> {
        let start = self.blocks.partition_point(|it| (it.tree, &it.last[..]) < (tree, low));
        let is_within =
            |it: &Block| it.tree == tree && high.is_none_or(|high| it.first[..] < *high);
        start..start + self.blocks[start..].partition_point(is_within)
    }

    async fn read(&self, numbers: Range<usize>) -> Result<Vec<Images>> {
        let blocks = &self.blocks[numbers.clone()];
        let expected = blocks.iter().map(|block| block.bytes).sum();
        let range = KeyRange::new(&key_of(numbers.start, 0), &key_of(numbers.end, 0));
        let mut bytes = Vec::with_capacity(expected);
        self.place.read(range, &mut bytes).await?;
        // Once this instance has been evicted, the others reclaim the space.
        if bytes.len() != expected {
            return Err(Error::Conflict);
        }
        let mut all = &bytes[..];
        let decode = |block: &Block| {
            let mut rest = all.split_off(..block.bytes).expect("all were read");
            let mut images = Images::default();
            while !rest.is_empty() {
                let image;
                (image, rest) = codec::decode_prefix(rest).expect("it was encoded here");
                images.push(image);
            }
            images
        };
        Ok(blocks.iter().map(decode).collect())
    }
}

/// The blocks at which the latest reads have begun and ended, since a scan goes on from there.
pub(super) struct BlockCache {
    capacity: usize,
    state: Mutex<Generations>,
}

#[derive(Default)]
struct Generations {
    young: HashMap<(u64, usize), Arc<Images>>,
    young_bytes: usize,
    old: HashMap<(u64, usize), Arc<Images>>,
}

impl BlockCache {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, state: Mutex::default() }
    }

    pub fn clear(&self) {
        *self.state.lock() = Generations::default();
    }

    fn get(&self, name: (u64, usize)) -> Option<Arc<Images>> {
        let state = self.state.lock();
        state.young.get(&name).or_else(|| state.old.get(&name)).cloned()
    }

    fn keep(&self, name: (u64, usize), block: &Arc<Images>) {
        let mut state = self.state.lock();
        if state.young.insert(name, block.clone()).is_none() {
            state.young_bytes += block.memory_bytes();
        }
        if state.young_bytes > self.capacity / 2 {
            (state.old, state.young_bytes) = (take(&mut state.young), 0);
        }
    }
}

/// Reads several spills as one.
pub(super) struct Reader<'a> {
    pub spills: Vec<&'a Spill>,
    pub cache: &'a BlockCache,
}

impl Reader<'_> {
    /// The first rows of `range` that were replaced from `cut` on.
    pub async fn since(&self, cut: Era, tree: TreeId, range: &KeyRange) -> Result<Page> {
        let mut low = range.low.clone();
        loop {
            let (blocks, end) = self.stretch((cut, tree), &low, Some(&range.high)).await?;
            let high = end.as_ref().unwrap_or(&range.high);
            let within = blocks.iter().flat_map(|block| block.between(&low, Some(high)));
            let rows = Vec::from_iter(within.filter(|image| image.replaced_at.era() >= cut));
            match end {
                Some(end) if rows.is_empty() => low = end,
                end => return Ok(Page::of(rows, end.is_some())),
            }
        }
    }

    /// The rows of these ascending keys that were replaced from `cut` on.
    pub async fn among(&self, cut: Era, tree: TreeId, keys: &[KeyBuffer]) -> Result<Page> {
        let mut wanted = Vec::new();
        for spill in &self.spills {
            let mut rest = keys;
            while let Some(key) = rest.first() {
                let number = spill.blocks_of(tree, key, None).start;
                let Some(block) = spill.blocks.get(number).filter(|it| it.tree == tree) else {
                    break;
                };
                let count = rest.partition_point(|key| key[..] <= block.last[..]);
                let near = rest.split_off(..count).expect("there are so many");
                if block.last_era >= cut && near[count - 1][..] >= block.first[..] {
                    wanted.push((*spill, number, near));
                }
            }
        }
        let mut found = Images::default();
        for wave in wanted.chunks(2 * BLOCKS_AT_ONCE) {
            let reads = wave.iter().map(|&(spill, number, _)| self.load(spill, number..number + 1));
            let blocks = try_join_all(Vec::from_iter(reads)).await?;
            for (block, (_, _, near)) in blocks.iter().flatten().zip(wave) {
                let first = |key| block.of_key(key).find(|it| it.replaced_at.era() >= cut);
                found.extend(near.iter().filter_map(|key| first(key)));
            }
        }
        Ok(Page::of(found.iter().collect(), false))
    }

    /// Blocks that have all that was replaced from `cut` on of the first keys between `low` and `high`, and
    /// where those keys end, unless it is at `high`. That is [`BLOCKS_AT_ONCE`] blocks, and at most one more of each spill.
    async fn stretch(
        &self,
        (cut, tree): (Era, TreeId),
        low: &[u8],
        high: Option<&[u8]>,
    ) -> Result<(Vec<Arc<Images>>, Option<KeyBuffer>)> {
        let mut lasts = Vec::new();
        for spill in &self.spills {
            let blocks = spill.blocks[spill.blocks_of(tree, low, high)].iter();
            lasts.extend(blocks.take(BLOCKS_AT_ONCE + 1).map(|block| &block.last[..]));
        }
        lasts.sort_unstable();
        let end = lasts.get(BLOCKS_AT_ONCE).map(|_| key_after(lasts[BLOCKS_AT_ONCE - 1]));
        let end = end.filter(|end| high.is_none_or(|high| end[..] < *high));
        let mut reads = Vec::new();
        for spill in &self.spills {
            let mut numbers = spill.blocks_of(tree, low, end.as_deref().or(high));
            let is_needed = |number: &usize| spill.blocks[*number].last_era >= cut;
            if let Some(first) = numbers.find(is_needed) {
                reads.push((*spill, first..numbers.rfind(is_needed).unwrap_or(first) + 1));
            }
        }
        let mut blocks = Vec::new();
        for wave in reads.chunks(SPILLS_AT_ONCE) {
            let loads = wave.iter().map(|(spill, numbers)| self.load(spill, numbers.clone()));
            blocks.extend(try_join_all(Vec::from_iter(loads)).await?.into_iter().flatten());
        }
        Ok((blocks, end))
    }

    async fn load(&self, spill: &Spill, numbers: Range<usize>) -> Result<Vec<Arc<Images>>> {
        let cached = |number| self.cache.get((spill.number, number));
        let mut blocks = Vec::from_iter(numbers.clone().map_while(cached));
        let start = numbers.start + blocks.len();
        let last = cached(numbers.end - 1).filter(|_| start < numbers.end);
        let end = numbers.end - usize::from(last.is_some());
        if start < end {
            blocks.extend(spill.read(start..end).await?.into_iter().map(Arc::new));
        }
        blocks.extend(last);
        self.cache.keep((spill.number, numbers.start), &blocks[0]);
        self.cache.keep((spill.number, numbers.end - 1), &blocks[blocks.len() - 1]);
        Ok(blocks)
    }
}
