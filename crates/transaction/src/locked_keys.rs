//! The keys that a bulk transaction will write, and that others must keep off until it has.
//!
//! Its place in history is at its snapshot, so whoever comes later must not rely on those keys as they still are. The
//! layer above hands them to each transaction that has read its lock, and no validation passes one that has used them.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_runtime::Bug;
use conclave_tree::{Fetch, TreeId};
use serde::{Deserialize, Serialize};

use crate::{KeyBuffer, KeyRange, RESERVED, Result, Transaction};

/// Keys are few if they take no more than this, with `KEY_OVERHEAD` for each. Every instance keeps them in its catalog.
const BYTES_MAX: usize = 64 << 10;
const KEY_OVERHEAD: usize = 24;
const KEYS_PER_LOOK_UP: usize = 1024;

/// Of the trees of one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LockedKeys {
    /// Nobody else may read or write these.
    pub named: BTreeSet<(TreeId, KeyBuffer)>,
    /// In these trees the holder may insert any key. So others may rely on a key's absence only to commit it, and the
    /// holder must find at its commit that they have inserted none of its own.
    pub gaps: BTreeSet<TreeId>,
}

/// What a bulk transaction has written to some trees, beyond the keys that are named.
#[derive(Default)]
pub struct UnnamedKeys {
    /// Those that its snapshot has. The list ends once they are too many.
    pub replaced: LockedKeys,
    /// The first of the others, and the trees of all of those and of its ingested runs.
    pub added: LockedKeys,
    /// Not all of those are named there.
    pub has_more: bool,
}

impl LockedKeys {
    pub fn are_few(&self) -> bool {
        self.named.iter().map(|it| it.1.len() + KEY_OVERHEAD).sum::<usize>() <= BYTES_MAX
    }

    pub fn names(&self, tree: TreeId, key: &[u8]) -> bool {
        self.named.contains(&(tree, key.into()))
    }

    fn forbids_scan(&self, tree: TreeId, range: &KeyRange) -> bool {
        // The pieces of a long value are reached through its row.
        let first = || self.named.range((tree, range.low.clone())..).next();
        range.low.first() != Some(&RESERVED)
            && (self.gaps.contains(&tree)
                || first().is_some_and(|it| it.0 == tree && range.contains(&it.1)))
    }
}

impl Transaction {
    /// Until the attempt ends, having used these keys of the `table` is a conflict.
    pub fn keep_off(&mut self, table: TreeId, keys: Arc<LockedKeys>) {
        assert!(!self.is_on_snapshot(), "invariant 1: reads on a snapshot cannot be validated");
        self.attempt.locked_keys.push((table, keys));
    }

    pub fn keeps_off_keys_of(&self, table: TreeId) -> bool {
        !self.is_on_snapshot() && self.attempt.locked_keys.iter().any(|it| it.0 == table)
    }

    /// The one for whose locked keys the attempt has been refused.
    pub fn table_of_locked_key(&self) -> Option<TreeId> {
        self.attempt.kept_out_of
    }

    /// Must precede every validation and every answer. It `commits` if its writes are to be applied with that.
    #[inline]
    pub(crate) fn require_unlocked_keys(&mut self, commits: bool) -> Result<()> {
        let used = self.attempt.locked_keys.iter().find(|it| self.has_used(&it.1, commits));
        let Some(&(table, _)) = used else { return Ok(()) };
        self.attempt.kept_out_of = Some(table);
        Err(crate::Error::Conflict)
    }

    #[cold]
    fn has_used(&self, keys: &LockedKeys, commits: bool) -> bool {
        let proposal = &self.attempt.proposal;
        // The holder would never learn of an insert that is answered, and then rolled back.
        let is_inserted =
            |tree, key| commits && matches!(proposal.writes.get(tree, key, None), Some(Some(_)));
        let is_missed = |tree, key| keys.gaps.contains(&tree) && !is_inserted(tree, key);
        let assumed = proposal.assumptions.iter().map(|it| it.as_point());
        let mut points = proposal.reads.points().chain(assumed);
        let is_used =
            points.any(|(tree, key, is_there)| {
                keys.names(tree, key) || (!is_there && is_missed(tree, key))
            }) || proposal.reads.ranges().any(|(tree, range)| keys.forbids_scan(tree, range))
                || proposal.writes.iter().any(|it| keys.names(it.tree, it.key));
        is_used && !self.database.0.runtime.planted(Bug("LockedKeysAreIgnored"))
    }

    /// For a bulk transaction. It lists at most so many `added` keys.
    pub async fn unnamed_keys(
        &mut self,
        trees: &[TreeId],
        (known, added_max): (&LockedKeys, usize),
    ) -> Result<UnnamedKeys> {
        let (snapshot, mut found) =
            (self.attempt.snapshot.clone().expect("it is a draft"), UnnamedKeys::default());
        for &tree in trees {
            if self.has_ingested_runs_of(tree) {
                found.added.gaps.insert(tree);
                found.has_more = true;
            }
            let keys = self.written_keys(tree).filter(|key| !known.names(tree, key));
            let keys = Vec::from_iter(keys);
            for wave in keys.chunks(KEYS_PER_LOOK_UP) {
                if !snapshot.covers(tree) {
                    return Err(crate::Error::Conflict);
                }
                let rows =
                    snapshot.look_up_all(&self.database, (tree, Fetch::Borrow), wave).await?;
                for &key in wave {
                    if rows.find(key).is_some() {
                        found.replaced.named.insert((tree, key.into()));
                        continue;
                    }
                    found.added.gaps.insert(tree);
                    match found.added.named.len() < added_max {
                        true => _ = found.added.named.insert((tree, key.into())),
                        false => found.has_more = true,
                    }
                }
                if !found.replaced.are_few() {
                    return Ok(found);
                }
            }
        }
        Ok(found)
    }

    /// Of its buffered writes, in order.
    pub(crate) fn written_keys(&self, tree: TreeId) -> impl Iterator<Item = &[u8]> {
        let writes = self.attempt.proposal.writes.iter();
        writes
            .filter(move |it| it.tree == tree && it.key.first() != Some(&RESERVED))
            .map(|it| it.key)
    }
}
