//! Changes of the root tree, which another member had better commit.
//!
//! Every transaction reads that tree. A member that fell silent with one of its leaves to itself would hold all others up
//! until its eviction. So a small change is exported like a batch, to the member that busy work waits for anyway.
//! And whoever has committed it, all members fetch its leaves at once, and not only when they next need them.

use std::collections::BTreeSet;
use std::time::Duration;

use conclave_pages::Mode;
use conclave_runtime::Instant;
use conclave_tree::{Side, TreeId, Want};
use conclave_types::{Level, Member};

use crate::commit::Proposal;
use crate::fresh::{Doubt, TreesInDoubt, reference_key};
use crate::writes::Pending;
use crate::{ChangePart, Database, FreshTree, KeyBuffer, RESERVED, Result, Transaction};

/// Of its reads and writes together. A larger one would take the time of that member's own work.
const EXPORTED_BYTES_MAX: usize = 1 << 20;

const SHARED_KEYS_MAX: usize = 64;
/// Only a failure makes the members take longer to fetch a few leaves.
const SHARING_PATIENCE: Duration = Duration::from_millis(50);

/// Where a step takes longer, the further ones of exporting and sharing might make a request overdue.
const SLOW_STEP: Duration = Duration::from_millis(250);

/// Some keys that a commit has written in the root tree, and when it began.
#[must_use]
pub struct RootChange(Vec<KeyBuffer>, Instant);

/// The writes of a transaction that no other can use yet, for another to commit in its place.
pub struct PrivateWrites {
    writes: Vec<(TreeId, KeyBuffer, Option<Vec<u8>>)>,
    attached: Vec<FreshTree>,
    dropped_a_tree: bool,
    pub bytes: usize,
}

impl Database {
    /// Has every member fetch its leaves, so that none needs the committer for that.
    pub async fn share(&self, RootChange(keys, began): RootChange) {
        if !keys.is_empty() && self.0.runtime.now() - began < SLOW_STEP {
            _ = self.0.runtime.timeout(SHARING_PATIENCE, self.announce_root_change(keys)).await;
        }
    }

    pub(crate) async fn fetch_root(&self, keys: &[KeyBuffer]) {
        let want = |key| Want::new(TreeId::ROOT, key, Side::At, Mode::Shared);
        let mut wants = Vec::from_iter(keys.iter().map(|key| want(key)));
        let mut claim = self.0.pages.claim(self.0.pages.age_now());
        // Whoever needs them will try again.
        _ = self.0.forest.acquire(&mut claim, &mut wants).await;
        self.0.root_changes.update(|count| *count += 1);
    }

    /// It rises when a member has shared a change. Some changes are not shared, so only speed may rest on this.
    pub fn root_changes(&self) -> &conclave_runtime::Watched<u64> {
        &self.0.root_changes
    }
}

impl Transaction {
    /// For [`Database::share`], once it has committed.
    pub fn root_change(&self) -> RootChange {
        let writes = self.attempt.proposal.writes.iter();
        let own = writes.filter(|it| it.tree == TreeId::ROOT && self.level() >= Level::V0_6);
        let keys = own.take(SHARED_KEYS_MAX).map(|it| it.key.into());
        RootChange(keys.collect(), self.database.0.runtime.now())
    }

    /// Takes back its writes of some keys of the root tree, as it commits. No savepoint can be used afterwards.
    pub fn unwrite_root(&mut self, is_meant: impl Fn(&[u8]) -> bool) {
        self.attempt.proposal.writes.forget(|it| it.tree == TreeId::ROOT && is_meant(it.key));
        self.attempt.proposal.withdraw();
    }

    /// The same for all that it has written in vain: the trees that it has both attached and dropped, and the keys of the
    /// root tree that were `absent` and are so again. Returns false, and does nothing, if the log must tell of them.
    pub fn unwrite_fleeting(&mut self, absent: &BTreeSet<Vec<u8>>) -> bool {
        let proposal = &mut self.attempt.proposal;
        if !proposal.attachments.is_empty() || proposal.writes.touches(TreeId::MANIFESTS) {
            return false;
        }
        let is_dropped = |&tree: &TreeId| {
            proposal.writes.get(TreeId::ROOT, &reference_key(tree), None) == Some(None)
        };
        let trees =
            BTreeSet::from_iter(proposal.attached.iter().map(FreshTree::id).filter(is_dropped));
        let references = BTreeSet::from_iter(trees.iter().map(|&it| reference_key(it).to_vec()));
        proposal.writes.forget(|it| match it.tree {
            TreeId::ROOT => absent.contains(it.key) || references.contains(it.key),
            tree => trees.contains(&tree),
        });
        proposal.rekeyed.retain(|tree| !trees.contains(tree));
        proposal.dropped_a_tree &= proposal.writes.touches(TreeId::ROOT);
        proposal.withdraw();
        // Its reads must still stand now, as if it wrote.
        self.attempt.unconfirmed = true;
        true
    }

    /// Its writes, if each is in a tree that it attaches or drops, or has a key of the root tree that `is_own`.
    pub fn private_writes(&self, is_own: impl Fn(&[u8]) -> bool) -> Option<PrivateWrites> {
        let Proposal { writes, attached, attachments, dropped_a_tree, .. } = &self.attempt.proposal;
        let is_private = |it: Pending| match it.tree {
            TreeId::ROOT => is_own(it.key) || it.key.first() == Some(&RESERVED),
            tree => self.has_written(TreeId::ROOT, &reference_key(tree)),
        };
        let bytes = writes.memory_bytes();
        let is_portable = bytes <= EXPORTED_BYTES_MAX / 4 && self.is_portable_root_change();
        (is_portable && attachments.is_empty() && writes.iter().all(is_private)).then(|| {
            let copy = |it: Pending| (it.tree, it.key.into(), it.value.map(<[u8]>::to_vec));
            let (writes, attached) = (writes.iter().map(copy).collect(), attached.clone());
            PrivateWrites { writes, attached, dropped_a_tree: *dropped_a_tree, bytes }
        })
    }

    pub fn adopt_private_writes(&mut self, private: &PrivateWrites) -> Result<()> {
        self.attempt.proposal.attached.extend_from_slice(&private.attached);
        self.attempt.proposal.dropped_a_tree |= private.dropped_a_tree;
        let mut writes = private.writes.iter();
        writes.try_for_each(|(tree, key, value)| self.write(*tree, key, value.as_deref()))
    }

    /// Calls the roll, as its committer would. But whoever gives up here knows that nothing has happened. If that
    /// has taken long, it had better commit here.
    pub async fn are_members_prompt(&mut self) -> Result<bool> {
        self.let_go();
        let (shared, began) = (&self.database.0, self.database.0.runtime.now());
        shared.pages.call_roll().await?;
        let are_prompt = shared.runtime.now() - began < SLOW_STEP;
        self.attempt.has_called_roll = !are_prompt;
        Ok(are_prompt)
    }

    /// Whether it changes the root tree, and all that its commit needs can be exported.
    pub fn is_portable_root_change(&self) -> bool {
        let proposal = &self.attempt.proposal;
        let is_only_rows = proposal.ingested.is_empty()
            && proposal.attachments.iter().all(|it| ChangePart::is_one(it))
            && !proposal.change_log.has_spilled()
            && proposal.rekeyed.is_empty()
            && !proposal.writes.touches(TreeId::MANIFESTS);
        let needs_this_member = self.origin.is_some()
            || !proposal.locks.watches.is_empty()
            || proposal.when_durable.is_some()
            || proposal.request.is_local
            || self.may_have_insisted();
        proposal.writes.touches(TreeId::ROOT)
            && is_only_rows
            && !needs_this_member
            && !self.is_on_snapshot()
            && proposal.memory_bytes() <= EXPORTED_BYTES_MAX
            && self.database.is_primary()
            && self.level() >= Level::V0_6
    }

    /// Must precede sending it to `committer`, which may attach its new trees even after this member has stopped waiting.
    /// It has read the row `version_key` of the root tree, which never has the same value twice.
    pub fn keep_trees_for(&self, committer: Member, version_key: &'static [u8]) -> TreesInDoubt {
        let proposal = &self.attempt.proposal;
        let read = self.value_read(TreeId::ROOT, version_key);
        let read = read.expect("invariant 4: a late commit rests on a version");
        let version = (version_key, read.map(<[u8]>::to_vec));
        TreesInDoubt::new(
            &self.database,
            Doubt { committer, version, trees: proposal.attached.clone() },
        )
    }
}
