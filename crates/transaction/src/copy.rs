//! A database that is a copy of another cluster's, because this cluster is not the primary.
//!
//! Its rows change only by [`Transaction::replay`], many commits' at a time and in no useful order. Meanwhile the root
//! tree has the row [`UNFINISHED_KEY`]. **No reader is answered from a state that has that row:** one that validates its reads
//! has read the row's absence too, and a snapshot that has it is not used. Replaying pauses so that snapshots can open.

use std::time::Duration;

use conclave_runtime::Bug;
use conclave_tree::{Fetch, TreeId};
use conclave_types::codec;
use futures::future::{BoxFuture, OptionFuture};

use crate::commit::Proposal;
use crate::fresh::REFERENCE_PREFIX;
use crate::retention::{HORIZON_PREFIX, decode_horizon};
use crate::snapshot::{Coverage, Snapshot};
use crate::{Committer, Cursor, Database, Direction, Error, Intent, KeyRange, RESERVED};
use crate::{Result, RowAge, Transaction};

pub const UNFINISHED_KEY: &[u8] = &[RESERVED, b'u'];

/// It is there as well while the root tree itself is written in several transactions.
pub const UNFINISHED_ROOT_KEY: &[u8] = &[RESERVED, b'r'];

const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// Asks that nothing be replayed until the result is dropped. No invariant rests on that.
pub type ReplayPause = Box<dyn Fn() -> BoxFuture<'static, Box<dyn Send>> + Send + Sync>;

/// The tree that this row of the root tree keeps, if it is such a row.
pub fn tree_kept_by(key: &[u8]) -> Option<TreeId> {
    codec::decode(key.strip_prefix(&REFERENCE_PREFIX)?).ok()
}

impl Database {
    /// Whether this cluster commits by itself.
    #[inline]
    pub fn is_primary(&self) -> bool {
        self.0.membership.is_primary()
    }

    /// May be called once. `pause` must not keep the database.
    pub fn set_replay_pause(&self, pause: ReplayPause) {
        assert!(self.0.replay_pause.set(pause).is_ok(), "a database has one follower");
    }

    /// Waits for this member's commits that a copy would take long to apply, and puts others off until the result is dropped.
    pub async fn hold_large_commits(&self) -> impl Send + use<> {
        self.0.large_commits.clone().write_owned().await
    }

    /// A snapshot of some instant during the call.
    pub(crate) async fn open_snapshot(
        &self,
        coverage: Coverage,
    ) -> Result<std::sync::Arc<Snapshot>> {
        let shared = &self.0;
        while !self.is_primary() && !shared.runtime.planted(Bug("SnapshotOpensWithinBatch")) {
            let pause = OptionFuture::from(shared.replay_pause.get().map(|it| it())).await;
            let snapshot = shared.snapshots.open_even_within_batch(coverage.clone()).await?;
            drop(pause);
            let source = (TreeId::ROOT, Fetch::Borrow);
            match Box::pin(snapshot.look_up_all(self, source, &[UNFINISHED_KEY])).await {
                Ok(rows) if rows.is_empty() => return Ok(snapshot),
                Ok(_) | Err(Error::Conflict) => shared.runtime.sleep(RETRY_PAUSE).await,
                Err(error) => return Err(error),
            }
        }
        shared.snapshots.open_even_within_batch(coverage).await
    }

    /// The trees that are kept, with their horizons. Each was so at some instant during the call.
    pub async fn kept_trees(&self) -> Result<Vec<(TreeId, Option<RowAge>)>> {
        let range = KeyRange::new(&[RESERVED], KeyRange::END);
        let mut cursor = Cursor::over(TreeId::ROOT, range, Direction::Forward, Intent::Read);
        let (mut trees, mut horizons) = (Vec::new(), std::collections::BTreeMap::new());
        while !cursor.rest.is_empty() {
            for (key, value) in self.scan_still_stored(&mut cursor, None).await?.iter() {
                trees.extend(tree_kept_by(key));
                if key.starts_with(&HORIZON_PREFIX) {
                    horizons.extend([decode_horizon(key, value)?]);
                }
            }
        }
        Ok(trees.into_iter().map(|tree| (tree, horizons.get(&tree).copied())).collect())
    }
}

impl Committer<'_> {
    /// Must be asked under the latches. Whoever has seen a demotion, and then waited for all latches, has seen the
    /// last commit of this member that changes the database.
    #[inline]
    pub(crate) fn may_apply(self, proposal: &Proposal) -> bool {
        self.0.is_primary()
            || proposal.request.is_local
            || proposal.retrieves.is_some()
            || proposal.writes.touches_only(TreeId::MANIFESTS)
            || self.0.runtime().planted(Bug("DemotedClusterCommits"))
    }
}

impl Transaction {
    /// Says that this attempt's writes are the cluster's own affair, so that it may commit in a copy too.
    pub fn stay_local(&mut self) {
        self.attempt.proposal.request.is_local = true;
    }

    /// Must precede a validation in a copy.
    pub(crate) async fn require_whole_copy(&mut self) -> Result<()> {
        let is_exempt = self.memory.is_of_system()
            || self.attempt.proposal.reads.wants().next().is_none()
            || self.database.runtime().planted(Bug("ReadsPassWithinBatch"));
        if is_exempt {
            return Ok(());
        }
        let is_of_root =
            self.attempt.proposal.reads.wants().all(|it| TreeId::FIXED.contains(&it.tree));
        let key = if is_of_root { UNFINISHED_ROOT_KEY } else { UNFINISHED_KEY };
        self.read_stored(TreeId::ROOT, key, Intent::Read).await?;
        if self.attempt.proposal.reads.last_value().is_none() {
            return Ok(());
        }
        self.database.runtime().probe("standby: a reader met an unfinished batch");
        if self.will_write {
            // It can use no snapshot, and so tries its luck between two batches.
            self.let_go();
            OptionFuture::from(self.database.0.replay_pause.get().map(|it| it())).await;
        } else {
            self.attempt.leaves_scanned =
                self.database.settings().long_read_leaves.saturating_add(1);
        }
        Err(Error::Conflict)
    }
}
