//! A dense index to sorted keys that lie elsewhere, so that a search touches few of them or none.

use std::cmp::Ordering;

use conclave_types::{common_prefix_length, compare_keys, key_head};

/// Keys that share less than this are told apart well enough with it.
const SHARED_BYTES_MIN: usize = 3;

#[derive(Default)]
pub(crate) struct Heads {
    /// How all the keys begin.
    shared: Box<[u8]>,
    /// The head of what follows that in each.
    heads: Box<[u64]>,
}

impl Heads {
    pub fn of<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Self {
        let keys = Vec::from_iter(keys);
        let Some(first) = keys.first() else { return Self::default() };
        let shared = keys.iter().map(|key| common_prefix_length(first, key)).min();
        let shared = shared.filter(|&it| it >= SHARED_BYTES_MIN).unwrap_or(0);
        let heads = keys.iter().map(|key| key_head(&key[shared..])).collect();
        Self { shared: first[..shared].into(), heads }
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
        let mut low = self.heads.partition_point(|&it| it < head);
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
