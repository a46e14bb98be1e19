//! Which flushes defeat each other.
//!
//! A flush, or a retrieval, may be published if nothing has been published for any of its keys since it began. So
//! the homes of a tree's ranges flush side by side. A manifest keeps the keys of its last few generations, and
//! takes any other, such as an ingested run, for one of all keys.

use conclave_tree::Generation;
use conclave_types::KeyRange;
use serde::{Deserialize, Serialize};

/// Far more than all homes together publish while one writes a slice.
const GENERATIONS_MAX: usize = 128;
/// Each edit of the manifest writes them again. The longest keys leave room for four.
const KEY_BYTES_MAX: usize = 8 << 10;

/// What a flush or a retrieval works on.
#[derive(Clone, Debug)]
pub struct Coverage {
    /// A generation that had been published before it marked any leaf.
    pub after: Generation,
    pub keys: KeyRange,
}

/// The keys that each generation after `since` covered, in order. It may end before the manifest's generation.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct RecentFlushes {
    pub since: Generation,
    pub covered: Vec<KeyRange>,
}

impl RecentFlushes {
    fn last(&self) -> Generation {
        Generation(self.since.0.saturating_add(self.covered.len() as u32))
    }

    /// Whether it is sure that no generation up to the `present` one is a rival.
    pub fn admit(&self, coverage: &Coverage, present: Generation) -> bool {
        let skipped = coverage.after.0.checked_sub(self.since.0).filter(|_| self.last() == present);
        let later = skipped.and_then(|count| self.covered.get(count as usize..));
        coverage.after == present
            || later.is_some_and(|all| !all.iter().any(|keys| keys.overlaps(&coverage.keys)))
    }

    /// Adds the generation that follows the `present` one.
    pub fn add(&mut self, keys: &KeyRange, present: Generation) {
        if self.last() != present {
            *self = Self { since: present, covered: Vec::new() };
        }
        self.covered.push(keys.clone());
        let bytes = |all: &[KeyRange]| all.iter().map(|it| it.low.len() + it.high.len()).sum();
        while self.covered.len() > GENERATIONS_MAX || KEY_BYTES_MAX < bytes(&self.covered) {
            self.covered.remove(0);
            self.since = self.since.next();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flush_is_admitted_only_if_every_later_one_is_known_to_have_other_keys() {
        let (mut recent, keys) = (RecentFlushes::default(), |n: u8| KeyRange::new(&[n], &[n + 1]));
        (5..205).for_each(|n| recent.add(&keys(n + 1), Generation(n.into())));
        let admits = |after, n, present| {
            recent.admit(&Coverage { after: Generation(after), keys: keys(n) }, Generation(present))
        };
        assert!(admits(205, 205, 205) && admits(200, 200, 205) && admits(77, 0, 205));
        assert!(!admits(204, 205, 205) && !admits(200, 201, 205), "a rival");
        assert!(!admits(76, 0, 205), "one is forgotten");
        assert!(!admits(205, 0, 206) && admits(206, 0, 206), "a patch");
    }
}
