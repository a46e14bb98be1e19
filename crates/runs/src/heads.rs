//! A dense index to sorted keys that lie elsewhere, so that a search touches few of them or none.

use std::cmp::Ordering;

use conclave_types::{common_prefix_length, compare_keys, key_head};
use prefetch_index::prefetch_index;

/// Keys that share less than this are told apart well enough with it.
const SHARED_BYTES_MIN: usize = 3;

const BLOCK_KEYS: usize = 16;
const HEADS_PER_LINE: usize = 8;

#[derive(Default)]
pub(crate) struct Heads {
    /// How all the keys begin.
    shared: Box<[u8]>,
    /// The head of what follows that in each.
    heads: Box<[u64]>,
    /// The last head of each whole block. A search so waits for memory twice, and not at each step.
    samples: Box<[u64]>,
}

impl Heads {
    pub fn of<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let keys = Vec::from_iter(keys);
        let Some(first) = keys.first() else { return Self::default() };
        let shared = keys.iter().map(|key| common_prefix_length(first, key)).min();
        let shared = shared.filter(|&it| it >= SHARED_BYTES_MIN).unwrap_or(0);
        let heads = Box::<[u64]>::from_iter(keys.iter().map(|key| key_head(&key[shared..])));
        let samples = heads.chunks_exact(BLOCK_KEYS).map(|block| block[BLOCK_KEYS - 1]).collect();
        Self { shared: first[..shared].into(), heads, samples }
    }

    /// Has the processor load what [`Self::prefetch_block`] will read.
    #[inline]
    pub fn prefetch_samples(&self) {
        (0..self.samples.len())
            .step_by(HEADS_PER_LINE)
            .for_each(|at| prefetch_index(&self.samples, at));
    }

    /// Has it load the rest of what [`Self::rank`] will read, and returns about that rank.
    #[inline]
    pub fn prefetch_block(&self, key: &[u8]) -> usize {
        let start = self.block_of(key_head(key.get(self.shared.len()..).unwrap_or_default()));
        for at in [0, HEADS_PER_LINE, BLOCK_KEYS - 1] {
            prefetch_index(&self.heads, start + at);
        }
        start
    }

    #[inline]
    fn block_of(&self, head: u64) -> usize {
        self.samples.partition_point(|&it| it < head) * BLOCK_KEYS
    }

    /// How many keys come before `key`. `comes_before` is asked of those that begin just like it, by their
    /// indexes, and so decides on an equal one.
    #[inline]
    pub fn rank(&self, key: &[u8], comes_before: impl Fn(usize) -> bool) -> usize {
        let (start, rest) = key.split_at(key.len().min(self.shared.len()));
        if !self.shared.is_empty() {
            match compare_keys(start, &self.shared) {
                Ordering::Less => return 0,
                Ordering::Greater => return self.heads.len(),
                Ordering::Equal => {}
            }
        }
        let head = key_head(rest);
        let start = self.block_of(head);
        let block = &self.heads[start..self.heads.len().min(start + BLOCK_KEYS)];
        let mut low = start + block.partition_point(|&it| it < head);
        if self.heads.get(low) == Some(&head) {
            let mut high = self.heads.partition_point(|&it| it <= head);
            while low < high {
                let middle = low.midpoint(high);
                if comes_before(middle) { low = middle + 1 } else { high = middle }
            }
        }
        low
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
