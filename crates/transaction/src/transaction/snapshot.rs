//! A transaction on a snapshot, and the readers that share that with it.

use std::sync::Arc;

use conclave_profile::Wait;
use conclave_tree::TreeId;
use parking_lot::Mutex;

use crate::bulk_transaction::Footprint;
use crate::snapshot::{Coverage, Departure, Snapshot};
use crate::{KEY_LENGTH_MAX, Result, Transaction};

/// Keeps a snapshot for a reader that its transaction has left behind there.
#[derive(Clone)]
pub struct KeptSnapshot(pub(super) Arc<Snapshot>);

impl PartialEq for KeptSnapshot {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl KeptSnapshot {
    /// The same, for a reader that no later one would do for. It is lost only if it asks for before-images that have died.
    pub fn outlasting_deaths(&self) -> Self {
        Self(self.0.outlasting_deaths())
    }

    /// Those of the keys that a row has left since its cut, whether or not another has come there.
    pub async fn departures_among(
        &self,
        tree: TreeId,
        mut keys: Vec<Vec<u8>>,
    ) -> Result<Vec<(Vec<u8>, Departure)>> {
        keys.sort_unstable();
        keys.dedup();
        match self.0.covers(tree) {
            true => self.0.departures_among(tree, keys).await,
            false => Ok(keys.into_iter().map(|key| (key, Departure::MayHaveMoved)).collect()),
        }
    }

    /// False only if no row of the tree has been given another key since its cut.
    pub async fn may_any_have_moved(&self, tree: TreeId) -> Result<bool> {
        Ok(!self.0.covers(tree) || self.0.may_any_have_moved(tree).await?)
    }

    /// False only if nobody has committed to any of the trees since its cut.
    pub async fn is_any_written(&self, trees: &[TreeId]) -> Result<bool> {
        for &tree in trees {
            if !self.0.covers(tree) || self.0.has_seen_change(tree) {
                return Ok(true);
            } else if self.0.has_before_images(tree).await? {
                self.0.note_change(tree);
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// What a transaction has left, to read another snapshot for a moment.
pub struct Aside(Option<Arc<Snapshot>>, Option<Arc<Mutex<Footprint>>>);

impl Transaction {
    /// Says that only these trees and the root will be read, which makes a snapshot much cheaper
    /// for writers. Reading another then costs a `Conflict`.
    pub fn expect_trees(&mut self, trees: &[TreeId]) {
        if self.conflicts == 0 {
            self.coverage = Coverage::of(trees);
        }
    }

    /// Moves a transaction that has read nothing yet onto a snapshot: its anchor, if it has one.
    pub async fn use_snapshot(&mut self) -> Result<()> {
        let runtime = &self.database.0.runtime;
        let anchor =
            self.anchor.as_mut().map_or(Ok(None), |it| it.snapshot_for_attempt(runtime))?;
        self.move_onto(anchor).await?;
        self.attempt.snapshot = self.attempt.snapshot.as_ref().map(Snapshot::for_report);
        Ok(())
    }

    /// Onto a new snapshot, unless one is `given`.
    pub(crate) async fn move_onto(&mut self, given: Option<Arc<Snapshot>>) -> Result<()> {
        assert!(
            self.attempt.proposal.reads.len() == 0 && !self.has_writes(),
            "too late for a snapshot"
        );
        self.claim.release();
        let _waiting = self.stopwatch.wait(Wait::Snapshot);
        self.shortfall.apply_to(&mut self.coverage);
        if given.is_some() {
            (self.attempt.snapshot, self.attempt.unconfirmed) = (given, true);
            return Ok(());
        }
        let opening = self.database.open_snapshot(self.coverage.clone());
        self.attempt.snapshot = Some(self.database.unless_blocked(opening).await?);
        Ok(())
    }

    pub fn keep_snapshot(&self) -> Option<KeptSnapshot> {
        self.attempt.snapshot.clone().map(KeptSnapshot)
    }

    /// Reads this snapshot from now on, or else the latest rows. Returns what it must be given back before it commits.
    pub fn exchange_snapshot(&mut self, other: Option<KeptSnapshot>) -> Option<KeptSnapshot> {
        assert!(!self.is_bulk_transaction(), "invariant 3: a draft's reads are of one snapshot");
        self.attempt.read_ahead = Default::default();
        std::mem::replace(&mut self.attempt.snapshot, other.map(|it| it.0)).map(KeptSnapshot)
    }

    /// Its own, or else one with which its reads so far agree if the next `confirm` succeeds.
    pub async fn snapshot_of_reads(&mut self) -> Result<KeptSnapshot> {
        if let Some(own) = self.keep_snapshot() {
            return Ok(own);
        }
        self.rely_on_reads();
        let _waiting = self.stopwatch.wait(Wait::Snapshot);
        let opening = self.database.open_snapshot(Coverage::All);
        self.database.unless_blocked(opening).await.map(|it| KeptSnapshot(it.outlasting_deaths()))
    }

    /// Until [`Self::step_back`] it reads this snapshot beneath its own writes, and nothing rests on what it finds.
    pub fn step_aside(&mut self, other: &KeptSnapshot) -> Aside {
        self.attempt.read_ahead = Default::default();
        let unheeded = Arc::new(Mutex::new(Footprint::new(false)));
        let footprint = self
            .attempt
            .bulk_transaction
            .as_mut()
            .map(|it| std::mem::replace(&mut it.footprint, unheeded));
        Aside(self.attempt.snapshot.replace(other.0.clone()), footprint)
    }

    pub fn step_back(&mut self, Aside(snapshot, footprint): Aside) {
        (self.attempt.snapshot, self.attempt.read_ahead) = (snapshot, Default::default());
        self.attempt
            .bulk_transaction
            .iter_mut()
            .zip(footprint)
            .for_each(|(it, own)| it.footprint = own);
    }

    /// Whether its snapshot has been given up for lack of room.
    pub fn is_snapshot_too_old(&self) -> bool {
        self.attempt.snapshot.as_ref().is_some_and(|it| it.is_too_old())
    }

    pub fn is_on_snapshot(&self) -> bool {
        self.attempt.snapshot.is_some()
    }

    /// Whether all that it sees, but for the root tree, is a snapshot, which others can read for it.
    pub fn can_fork(&self) -> bool {
        let has_ingested_runs = self
            .attempt
            .bulk_transaction
            .as_ref()
            .is_some_and(|bulk_transaction| bulk_transaction.has_ingested_runs());
        self.is_on_snapshot()
            && self.attempt.proposal.writes.touches_only(TreeId::ROOT)
            && !has_ingested_runs
    }

    /// Another reader of the same snapshot. See [`Self::adopt_reads`].
    pub fn fork(&self) -> Self {
        assert!(self.can_fork(), "invariant 3: only a snapshot can be shared");
        let mut reader = self.database.begin();
        reader.attempt.snapshot.clone_from(&self.attempt.snapshot);
        reader.heed_horizons(&self.horizons);
        reader.shortfall = self.shortfall.clone();
        reader.attempt.proposal.attached.clone_from(&self.attempt.proposal.attached);
        reader.attempt.bulk_transaction = self
            .attempt
            .bulk_transaction
            .as_ref()
            .map(|bulk_transaction| bulk_transaction.fork().into());
        reader
    }

    /// Makes the next `confirm` cover what its forks have read so far.
    pub fn adopt_reads(&mut self) {
        self.attempt.unconfirmed = true;
    }

    /// Says that these keys will be looked up next. Only a snapshot makes use of that.
    pub async fn read_ahead(&mut self, tree: TreeId, keys: &[&[u8]]) -> Result<()> {
        if !self.is_on_snapshot() {
            return Ok(());
        }
        let mut keys = keys.to_vec();
        keys.retain(|key| key.len() <= KEY_LENGTH_MAX);
        keys.sort_unstable();
        keys.dedup();
        let rows = self.look_up_all(tree, &keys).await?;
        let found = keys.iter().map(|&key| (key.into(), rows.find(key).map(<[u8]>::to_vec)));
        self.attempt.read_ahead.0.insert(tree, found.collect());
        Ok(())
    }
}
