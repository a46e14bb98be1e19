//! Bulk transactions: transactions that write, though they read a snapshot.
//!
//! A bulk transaction keeps only the ranges that it has read (`footprint`). Its writes are in memory or in
//! ingested runs. It never commits itself: the layer above keeps everybody away from what it writes, shows by
//! `round`s that its reads still stand, and has an ordinary transaction [`Transaction::adopt`] its writes.

mod footprint;
mod merge;
mod overlay;
mod round;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_runtime::Bug;
use conclave_tree::TreeId;
use conclave_types::{KeyRange, codec};
use parking_lot::Mutex;

pub(crate) use self::footprint::Footprint;
pub use self::merge::{Merge, Merged};
pub use self::round::{Changed, Changes, Round};
use crate::fresh::reference_key;
use crate::ingested_run::{INGESTED_KEY, IngestedRun};
use crate::manifest::ManifestRows;
use crate::retention::HORIZON_PREFIX;
use crate::snapshot::{Coverage, Snapshot};
use crate::transaction::PieceCounts;
use crate::{Error, Intent, RESERVED, Result, Savepoint, Transaction};

/// Each is a layer that the bulk transaction's reads, and later everyone's, have to consider. It takes hundreds of
/// trees, or disks too full for merges, to make so many.
const LAYERS_MAX: usize = 1024;
/// With those that are kept for savepoints. Each has a file, and the disk group lists some 100,000.
const INGESTED_RUNS_MAX: usize = 1 << 15;
/// Beyond so many, all the range of an undone ingested run counts as read, in place of its keys.
const UNDONE_MAX: usize = 64;

#[derive(Default)]
pub(crate) struct BulkTransaction {
    /// Its forks add to these too.
    pub footprint: Arc<Mutex<Footprint>>,
    pub piece_counts: Arc<Mutex<PieceCounts>>,
    /// The trees whose keys this one reader does not note. A fork keeps those that it was made with, so
    /// that what its maker is excused from later cannot hide its reads.
    excused: Vec<TreeId>,
    /// Oldest first.
    ingested_runs: Vec<Applied>,
    /// How often each has been given out, and not released.
    savepoints: BTreeMap<Savepoint, usize>,
}

struct Applied {
    tree: TreeId,
    ingested_run: IngestedRun,
    /// The savepoints after this one come after the ingested run.
    after: Savepoint,
    /// Its keys had to be free, which counts as read even if it is undone.
    claims_keys: bool,
    is_undone: bool,
    /// How often its entries have been merged.
    tier: u32,
    /// What it was merged from, oldest first, if a savepoint lies between those.
    parts: Vec<Applied>,
}

impl Applied {
    /// The savepoints up to this one come before all of it.
    fn start(&self) -> Savepoint {
        self.parts.first().map_or(self.after, Self::start)
    }

    fn count(&self) -> usize {
        1 + self.parts.iter().map(Self::count).sum::<usize>()
    }

    /// Appends as much of it as was there at the savepoint.
    fn collect(&self, as_of: Option<Savepoint>, ingested_runs: &mut Vec<IngestedRun>) {
        match as_of.is_none_or(|point| self.after < point) {
            true => ingested_runs.push(self.ingested_run.clone()),
            false => self.parts.iter().for_each(|part| part.collect(as_of, ingested_runs)),
        }
    }

    /// Appends what is left of it after a rollback.
    fn roll_back(mut self, savepoint: Savepoint, left: &mut Vec<Self>) {
        if self.after < savepoint {
            left.push(self);
        } else if self.start() < savepoint {
            self.parts.into_iter().for_each(|part| part.roll_back(savepoint, left));
        } else if self.claims_keys {
            (self.is_undone, self.parts) = (true, Vec::new());
            left.push(self);
        }
    }
}

impl BulkTransaction {
    pub fn fork(&self) -> Self {
        let (footprint, piece_counts) = (self.footprint.clone(), self.piece_counts.clone());
        Self { footprint, piece_counts, excused: self.excused.clone(), ..Self::default() }
    }

    /// Returns false if there is no use in going on.
    fn note_read(&self, tree: TreeId, range: &KeyRange, has_changed: bool) -> bool {
        let mut footprint = self.footprint.lock();
        footprint.add_tree(tree);
        let is_excused = self.excused.contains(&tree) || footprint.overlooked.contains(&tree);
        is_excused || footprint.add(tree, range, has_changed)
    }

    pub fn has_ingested_runs(&self) -> bool {
        self.ingested_runs.iter().any(|it| !it.is_undone)
    }

    /// The ingested runs of `tree` that were in force at the savepoint, or are now. Oldest first.
    fn ingested_runs_of(&self, tree: TreeId, as_of: Option<Savepoint>) -> Vec<IngestedRun> {
        let mut ingested_runs = Vec::new();
        let own = self.ingested_runs.iter().filter(|it| it.tree == tree && !it.is_undone);
        own.for_each(|it| it.collect(as_of, &mut ingested_runs));
        ingested_runs
    }

    pub fn rollback_to(&mut self, savepoint: Savepoint) {
        for applied in std::mem::take(&mut self.ingested_runs) {
            applied.roll_back(savepoint, &mut self.ingested_runs);
        }
        if self.ingested_runs.iter().filter(|it| it.is_undone).count() > UNDONE_MAX {
            for Applied { tree, ingested_run, .. } in
                self.ingested_runs.extract_if(.., |it| it.is_undone)
            {
                ingested_run
                    .keys()
                    .inspect(|keys| _ = self.footprint.lock().add(tree, keys, false));
            }
        }
    }

    fn is_full(&self) -> bool {
        self.ingested_runs.len() >= LAYERS_MAX
            || self.ingested_runs.iter().map(Applied::count).sum::<usize>() >= INGESTED_RUNS_MAX
    }
}

impl Transaction {
    /// Says which trees a bulk transaction will read. Reading another costs a `Conflict`.
    pub fn expect_bulk_transaction_of(&mut self, trees: Option<&[TreeId]>) {
        self.coverage = trees.map_or(Coverage::All, Coverage::of);
    }

    /// Makes a bulk transaction of a transaction that has read nothing yet. If it `stops_early`, then reading
    /// something that has already changed is a `Conflict`.
    pub async fn begin_bulk_transaction(&mut self, stops_early: bool) -> Result<()> {
        self.move_onto(None).await?;
        self.attempt.snapshot = self.attempt.snapshot.as_ref().map(Snapshot::for_commit);
        let footprint = Arc::new(Mutex::new(Footprint::new(stops_early)));
        self.attempt.bulk_transaction =
            Some(Box::new(BulkTransaction { footprint, ..BulkTransaction::default() }));
        Ok(())
    }

    pub fn is_bulk_transaction(&self) -> bool {
        self.attempt.bulk_transaction.is_some()
    }

    fn bulk_transaction(&self) -> &BulkTransaction {
        self.attempt.bulk_transaction.as_deref().expect("it is a draft")
    }

    /// Whether something that the bulk transaction has read is known to have changed.
    pub fn is_stale(&self) -> bool {
        self.attempt
            .bulk_transaction
            .as_ref()
            .is_some_and(|bulk_transaction| bulk_transaction.footprint.lock().is_stale)
    }

    pub fn declare_stale(&mut self) -> Error {
        self.bulk_transaction().footprint.lock().is_stale = true;
        Error::Conflict
    }

    /// The trees that the bulk transaction has read, but for the root and its own fresh ones.
    pub fn trees_read(&self) -> Vec<TreeId> {
        self.attempt
            .bulk_transaction
            .as_ref()
            .map(|it| it.footprint.lock().trees())
            .unwrap_or_default()
    }

    /// Those of which it has kept a read since this was last asked.
    pub fn take_trees_read_lately(&mut self) -> BTreeSet<TreeId> {
        let lately = |it: &BulkTransaction| std::mem::take(&mut it.footprint.lock().recent);
        self.attempt.bulk_transaction.as_deref().map(lately).unwrap_or_default()
    }

    /// Begins the list for [`Self::do_further_reads_stand`], unless it has been begun.
    pub fn list_further_reads(&mut self) {
        self.bulk_transaction().footprint.lock().further.get_or_insert_default();
    }

    pub fn has_further_reads(&self) -> bool {
        self.bulk_transaction().footprint.lock().further.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Empties that list.
    pub fn forget_further_reads(&mut self) {
        self.bulk_transaction().footprint.lock().further.iter_mut().for_each(BTreeMap::clear);
    }

    /// From now on reads of these trees, and only of these, are not kept: the caller watches them.
    /// It does not apply to the forks that there are. Returns those that were excused until now.
    pub fn excuse(&mut self, trees: &[TreeId]) -> Vec<TreeId> {
        let bulk_transaction = self.attempt.bulk_transaction.as_mut().expect("it is a draft");
        if self.database.0.runtime.planted(Bug("ExcuseCoversWorkers")) {
            bulk_transaction.footprint.lock().overlooked = trees.to_vec();
        }
        std::mem::replace(&mut bulk_transaction.excused, trees.to_vec())
    }

    /// Counts every change of `tree` against the bulk transaction.
    pub fn read_whole(&mut self, tree: TreeId) {
        self.bulk_transaction().footprint.lock().add_whole(tree);
    }

    /// Counts it against the bulk transaction if the row `key` changes, comes or goes.
    pub fn rely_on_key(&mut self, tree: TreeId, key: &[u8]) {
        self.bulk_transaction().footprint.lock().add(tree, &KeyRange::only(key), false);
    }

    /// Counts it against the bulk transaction if any row of `tree` is deleted.
    pub fn rely_on_rows_of(&mut self, tree: TreeId) {
        self.bulk_transaction().footprint.lock().rely_on_rows_of(tree);
    }

    /// Writes all of `ingested_run`. A change of one of its keys makes the bulk transaction stale. If it `claims_keys`,
    /// then they were found free by [`Self::look_up_all`], and that holds even once it is undone.
    pub async fn apply_ingested_run(
        &mut self,
        tree: TreeId,
        ingested_run: &IngestedRun,
        claims_keys: bool,
    ) -> Result<()> {
        if self.bulk_transaction().is_full() {
            return Err(Error::TooLarge);
        }
        let after = self.attempt.proposal.writes.savepoint();
        self.supersede_writes(tree, ingested_run).await?;
        // It has writes now, and the next savepoint is a later one.
        self.write(TreeId::ROOT, INGESTED_KEY, Some(&[]))?;
        ingested_run.levels.put_in_use();
        self.attempt.read_ahead = Default::default();
        let (ingested_run, parts) = (ingested_run.clone(), Vec::new());
        let applied =
            Applied { tree, ingested_run, after, claims_keys, is_undone: false, tier: 0, parts };
        self.attempt.bulk_transaction.as_mut().expect("it is a draft").ingested_runs.push(applied);
        Ok(())
    }

    /// The ingested runs that are to be listed, oldest first.
    fn final_ingested_runs(&self) -> Vec<(TreeId, IngestedRun)> {
        let is_dropped = |tree| {
            self.attempt.proposal.writes.get(TreeId::ROOT, &reference_key(tree), None) == Some(None)
        };
        let kept = self
            .bulk_transaction()
            .ingested_runs
            .iter()
            .filter(|it| !it.is_undone && !is_dropped(it.tree));
        kept.map(|it| (it.tree, it.ingested_run.clone())).collect()
    }

    /// The trees to which the bulk transaction has writes or ingested runs, but for the fixed ones.
    pub fn changed_trees(&self) -> BTreeSet<TreeId> {
        let written = self.attempt.proposal.writes.iter().map(|write| write.tree);
        let ingested = self.final_ingested_runs().into_iter().map(|it| it.0);
        written.chain(ingested).filter(|tree| !TreeId::FIXED.contains(tree)).collect()
    }

    pub fn has_ingested_runs(&self) -> bool {
        !self.final_ingested_runs().is_empty()
    }

    /// How many commits have had ingested runs.
    pub async fn ingested_run_count(&mut self) -> Result<u64> {
        let count = self.get(TreeId::ROOT, INGESTED_KEY, Intent::Read).await?.map(codec::decode);
        count.unwrap_or(Ok(0)).map_err(|_| Error::Corrupt("a count is malformed".to_owned()))
    }

    /// Must precede the last round.
    pub fn flush_beneath_ingested_runs(&self) -> impl Future<Output = Result<()>> + use<> {
        let (database, ingested_runs) = (self.database.clone(), self.final_ingested_runs());
        async move {
            if database.0.runtime.planted(Bug("PatchOverUnflushedLeaves")) {
                return Ok(());
            }
            // A transaction may have hundreds, and each has a batch of keys in memory meanwhile.
            for wave in ingested_runs.chunks(8) {
                let flushes = wave
                    .iter()
                    .map(|(tree, ingested_run)| database.flush_beneath(*tree, ingested_run));
                futures::future::try_join_all(Vec::from_iter(flushes)).await?;
            }
            Ok(())
        }
    }

    /// Makes the writes of `bulk_transaction` its own, but for those that the caller has made to the root tree.
    pub async fn adopt(&mut self, bulk_transaction: &Self) -> Result<()> {
        self.will_write = true;
        let ingested_runs = bulk_transaction.final_ingested_runs();
        if !ingested_runs.is_empty() {
            self.database.0.runtime.probe("transaction: patches were listed");
            let count = self.ingested_run_count().await? + 1;
            for tree in BTreeSet::from_iter(ingested_runs.iter().map(|it| it.0)) {
                let own = ingested_runs.iter().filter(|it| it.0 == tree).map(|it| &it.1);
                ManifestRows(self).list_ingested_runs(tree, &own.collect::<Vec<_>>()).await?;
            }
            self.write(TreeId::ROOT, INGESTED_KEY, Some(&codec::encode(&count)))?;
            self.attempt.proposal.ingested = ingested_runs;
        }
        for write in bulk_transaction.attempt.proposal.writes.to_repeat() {
            let is_reference = write.key.starts_with(&[RESERVED, b't']);
            if write.tree != TreeId::ROOT || is_reference || write.key.starts_with(&HORIZON_PREFIX)
            {
                self.write(write.tree, write.key, write.value)?;
            }
        }
        self.attempt.proposal.adopt_change_log(&bulk_transaction.attempt.proposal);
        self.attempt.proposal.rekeyed.clone_from(&bulk_transaction.attempt.proposal.rekeyed);
        self.attempt.proposal.attached.clone_from(&bulk_transaction.attempt.proposal.attached);
        self.attempt.proposal.dropped_a_tree = bulk_transaction.attempt.proposal.dropped_a_tree;
        Ok(())
    }
}
