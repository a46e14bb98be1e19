//! A dense index to sorted keys that lie elsewhere, so that a search touches few of them or none.

use std::cmp::Ordering;

use conclave_types::{common_prefix_length, compare_keys, key_head};
use prefetch_index::prefetch_index;
use smallvec::SmallVec;

/// Keys that share less than this are told apart well enough with it.
const SHARED_BYTES_MIN: usize = 3;

const BLOCK_KEYS: usize = 16;

/// Two lines of the processor's cache. The last block of a level is filled up with the greatest head.
#[repr(align(128))]
struct Block([u64; BLOCK_KEYS]);

/// A static search tree, of which only the lowest levels are too large for the processor's caches.
pub(crate) struct Heads {
    /// How all the keys begin.
    shared: Box<[u8]>,
    count: usize,
    /// First come the heads of what follows that in each key. Each further level has the last head of every block before.
    blocks: Box<[Block]>,
    /// Where those further levels begin, the highest first.
    upper_levels: SmallVec<[u32; 4]>,
}

impl Heads {
    pub fn of<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let keys = Vec::from_iter(keys);
        let first = keys.first().copied().unwrap_or_default();
        let shared = keys.iter().map(|key| common_prefix_length(first, key)).min();
        let shared = shared.filter(|&it| it >= SHARED_BYTES_MIN).unwrap_or(0);
        let mut level = Vec::from_iter(keys.iter().map(|key| key_head(&key[shared..])));
        level.push(u64::MAX);
        let (mut blocks, mut upper_levels) = (Vec::new(), SmallVec::new());
        loop {
            level.resize(level.len().next_multiple_of(BLOCK_KEYS), u64::MAX);
            let whole = level.as_chunks().0;
            blocks.extend(whole.iter().copied().map(Block));
            if whole.len() == 1 {
                let (shared, blocks) = (first[..shared].into(), blocks.into());
                return Self { shared, count: keys.len(), blocks, upper_levels };
            }
            level = whole.iter().map(|heads| heads[BLOCK_KEYS - 1]).collect();
            upper_levels.insert(0, blocks.len() as u32);
        }
    }

    /// The rank of `key`, rounded down to a whole block. The processor is told to load that block.
    #[inline]
    pub fn approach(&self, key: &[u8]) -> usize {
        let (head, mut block) = (key_head(key.get(self.shared.len()..).unwrap_or_default()), 0);
        for &level in &self.upper_levels {
            block = block * BLOCK_KEYS + self.blocks[level as usize + block].count_below(head);
        }
        [0, BLOCK_KEYS / 2]
            .into_iter()
            .for_each(|at| prefetch_index(&self.blocks[block].0[..], at));
        block * BLOCK_KEYS
    }

    /// How many keys come before `key`. `comes_before` is asked of those that begin just like it, by their
    /// indexes, and so decides on an equal one.
    #[inline]
    pub fn rank(&self, key: &[u8], comes_before: impl Fn(usize) -> bool) -> usize {
        let start = if self.upper_levels.is_empty() { 0 } else { self.approach(key) };
        self.rank_from(start, key, comes_before)
    }

    /// The same, after the [approach](Self::approach) to this very key.
    #[inline]
    pub fn rank_from(
        &self,
        approach: usize,
        key: &[u8],
        comes_before: impl Fn(usize) -> bool,
    ) -> usize {
        let (start, rest) = key.split_at(key.len().min(self.shared.len()));
        if !self.shared.is_empty() {
            match compare_keys(start, &self.shared) {
                Ordering::Less => return 0,
                Ordering::Greater => return self.count,
                Ordering::Equal => {}
            }
        }
        let head = key_head(rest);
        let is_tie = |at: usize| self.blocks[at / BLOCK_KEYS].0[at % BLOCK_KEYS] == head;
        let mut low = approach + self.blocks[approach / BLOCK_KEYS].count_below(head);
        let mut high = if is_tie(low) { self.count } else { low };
        while low < high {
            let middle = if is_tie(low + 1) { low.midpoint(high) } else { low };
            if is_tie(middle) && comes_before(middle) { low = middle + 1 } else { high = middle }
        }
        low
    }
}

impl Block {
    /// `head` must not be above the last.
    #[inline(always)]
    fn count_below(&self, head: u64) -> usize {
        [8, 4, 2, 1]
            .iter()
            .fold(0, |at, step| at + step * usize::from(self.0[at + step - 1] < head))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_count_of_levels_and_the_greatest_head_are_searched_aright() {
        for count in [0, 1, 15, 16, 17, 255, 256, 257, 5000] {
            let key = |at: u64| {
                [u64::MAX.saturating_sub(((count - at) / 3) << 50), at].map(u64::to_be_bytes)
            };
            let keys = Vec::from_iter((0..=count).map(|at| key(at).concat()));
            let heads = Heads::of(keys[..count as usize].iter().map(|it| &it[..]));
            for (rank, key) in keys.iter().enumerate() {
                assert_eq!(heads.rank(key, |at| keys[at] < *key), rank);
            }
        }
    }

    #[test]
    fn ranks_are_those_of_a_plain_search() {
        let key = |number: usize| {
            let digits = (0..number % 4).map(move |place| ((number / 4) >> place & 1) as u8);
            Vec::from_iter(std::iter::repeat_n(1, number / 32 * 3).chain(digits))
        };
        let all = Vec::from_iter(std::collections::BTreeSet::from_iter((0..200).map(key)));
        for keys in [1, 2, 7, 30].into_iter().flat_map(|count| all.windows(count)) {
            let heads = Heads::of(keys.iter().map(|it| &it[..]));
            for key in &all {
                assert_eq!(
                    heads.rank(key, |at| keys[at] < *key),
                    keys.partition_point(|it| it < key)
                );
            }
        }
    }
}
