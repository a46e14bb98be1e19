//! Ingested runs: changes of any size, sorted into private runs, that commit by being listed.
//!
//! That changes answers without touching a leaf, which takes four things (journal 162):
//!
//! 1. **Older entries of the delta must lose.** After the bulk transaction's snapshot, each key of the ingested run is
//!    either seen to be left to the runs by its leaf, or flushed. An entry that it has afterwards has been
//!    written since, and the bulk transaction's rounds show that there is none.
//! 2. **Transactions under way must notice.** The layer above changes a row that they have all read, and does not
//!    renew the [`crate::Premise`] of one that uses the tree.
//! 3. **No older manifest may be used afterwards.** Before that layer acts on the row's new value, it
//!    calls [`Database::heed_ingested_runs`], and so does whoever imports a batch. Findings from below a
//!    manifest's floor are ignored.
//! 4. **Older snapshots must not see it.** The commit leaves a before-image under a [`Mark`] of the
//!    ingested run's range, and a snapshot that asks about any of that range is given up.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use conclave_runs::{Levels, Listed, NewRun, Purpose, Rank, RunMeta, Scan};
use conclave_runtime::Bug;
use conclave_tree::{Generation, TreeId};
use conclave_types::{Direction, KeyBuffer, KeyRange, codec, key_after};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use crate::cold::TOMBSTONE;
use crate::scan::end_of_batch;
use crate::{Attachment, Database, Error, RESERVED, Result, RowAge, Rows};

/// In the root tree, it counts the commits with ingested runs. In another, it begins each [`Mark`].
pub(crate) const INGESTED_KEY: &[u8] = &[RESERVED, b'p'];

/// So much of each edge of an ingested run's range goes into its mark.
const EDGE_BYTES_MAX: usize = 128;

const READ_BYTES: usize = 128 << 10;
const READS_AT_ONCE: usize = 32;

/// Sorted entries and tombstones that no tree lists yet. Their files last while a clone does.
#[derive(Clone)]
pub struct IngestedRun {
    files: Arc<Files>,
    pub(crate) levels: Arc<Levels>,
}

/// They are freed at once, or a transaction that keeps running again would outrun the sweeps.
struct Files {
    database: Database,
    runs: Vec<NewRun>,
    purpose: Purpose,
    /// Only a sweep can then tell whether they are needed.
    may_be_listed: AtomicBool,
}

impl Drop for Files {
    fn drop(&mut self) {
        if *self.may_be_listed.get_mut() {
            return;
        }
        let (store, runs) = (self.database.runs().clone(), std::mem::take(&mut self.runs));
        self.database.0.runtime.spawn(async move {
            for run in runs {
                let _ = store.delete(run.meta.id).await;
            }
        });
    }
}

/// The key of a before-image that stands for all the rows that an ingested run has replaced. No row has it.
pub(crate) struct Mark;

impl Mark {
    pub fn of(ingested: &KeyRange) -> Vec<u8> {
        [INGESTED_KEY, &codec::encode(&Self::edges(ingested))].concat()
    }

    pub fn all() -> KeyRange {
        KeyRange::new(INGESTED_KEY, &[RESERVED, b'p' + 1])
    }

    /// Shortening keys keeps their order, so this can only err towards true.
    pub fn may_overlap(mark: &[u8], range: &KeyRange) -> bool {
        let edges = codec::decode::<(&[u8], &[u8])>(&mark[INGESTED_KEY.len()..]);
        let ((first, last), (low, high)) = (edges.expect("it is a mark"), Self::edges(range));
        first <= high && low <= last
    }

    fn edges(range: &KeyRange) -> (&[u8], &[u8]) {
        let [low, high] = [&range.low, &range.high].map(|it| &it[..it.len().min(EDGE_BYTES_MAX)]);
        (low, high)
    }
}

/// Goes through the entries of an ingested run, tombstones included.
pub struct IngestedRunReader {
    scan: Scan,
    /// They were read, and put back.
    untaken: Rows,
}

/// Asks for every entry that `range` has now to leave the delta, unless it changes meanwhile, and for
/// all its leaves to defer to the runs.
pub struct FlushRequest {
    pub tree: TreeId,
    pub range: KeyRange,
    pub purpose: Purpose,
    pub done: oneshot::Sender<Result<()>>,
}

#[derive(Default)]
pub(crate) struct Ingestion {
    flusher: Mutex<Option<mpsc::UnboundedSender<FlushRequest>>>,
    /// The manifests here have the ingested runs of so many commits.
    heeded: AtomicU64,
}

impl Ingestion {
    pub fn has_heeded(&self, count: u64) -> bool {
        self.heeded.load(Ordering::SeqCst) >= count
    }
}

impl IngestedRun {
    /// The runs ascend.
    pub(crate) fn new(database: &Database, runs: Vec<NewRun>, purpose: Purpose) -> Self {
        let listed = runs.iter().map(|run| Listed { rank: Rank::BOTTOM, meta: run.meta.clone() });
        let levels = database.runs().no_runs().replaced_by(listed);
        let files =
            Files { database: database.clone(), runs, purpose, may_be_listed: false.into() };
        Self { levels, files: files.into() }
    }

    pub(crate) fn runs(&self) -> &[NewRun] {
        &self.files.runs
    }

    /// A delete that has gone into the headroom for its ingested run needs some for the flush as well. Those rows stay
    /// there if the delete fails, so they must leave room for the tombstones of the deletes that follow.
    fn purpose_of_flush(&self) -> Purpose {
        match self.files.purpose {
            Purpose::FlushingDeletes => Purpose::Deleting,
            _ => Purpose::Growth,
        }
    }

    pub(crate) fn listed_at(&self, rank: Rank) -> impl Iterator<Item = Listed> {
        self.files.may_be_listed.store(true, Ordering::SeqCst);
        self.runs().iter().map(move |run| Listed { rank, meta: run.meta.clone() })
    }

    /// What the log says of listing it.
    pub(crate) fn attachment(&self, tree: TreeId, replaced: Option<Vec<RunMeta>>) -> Vec<u8> {
        let runs = self.runs().iter().map(|run| run.meta.clone()).collect();
        codec::encode(&Attachment::Runs { tree, runs, replaced })
    }

    /// All its keys lie in this, if it has any.
    pub fn keys(&self) -> Option<KeyRange> {
        Some(KeyRange::new(
            &self.runs().first()?.meta.keys.low,
            &self.runs().last()?.meta.keys.high,
        ))
    }

    pub fn reader(&self) -> IngestedRunReader {
        self.reader_of(KeyRange::all(), Direction::Forward)
    }

    pub(crate) fn reader_of(&self, range: KeyRange, direction: Direction) -> IngestedRunReader {
        IngestedRunReader { scan: self.levels.scan(range, direction), untaken: Rows::default() }
    }

    /// Whether it has an entry, a tombstone included, for one of the keys.
    pub(crate) async fn has_any(&self, database: &Database, keys: &[KeyBuffer]) -> Result<bool> {
        let doubtful = Vec::from_iter(keys.iter().filter(|key| !self.levels.excludes(key)));
        for wave in doubtful.chunks(READS_AT_ONCE) {
            let reads = try_join_all(Vec::from_iter(wave.iter().map(|key| self.levels.entry(key))));
            if database.unless_blocked(reads).await?.iter().any(Option::is_some) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl IngestedRunReader {
    /// The next entries as they are stored, and none only at the end.
    pub async fn next(&mut self, database: &Database) -> Result<Rows> {
        let mut rows = Rows::default();
        while !self.scan.rest().is_empty() && rows.memory_bytes() < READ_BYTES {
            database.unless_blocked(self.scan.read()).await?;
            self.scan.advance(|key, value| {
                rows.push(key, value.unwrap_or(TOMBSTONE));
                rows.memory_bytes() < READ_BYTES
            });
        }
        Ok(rows)
    }

    /// The next rows as they are stored, and none only at the end. If their long values `are_wanted`, it
    /// gives only as many as then fit a batch.
    pub(crate) async fn next_rows(
        &mut self,
        database: &Database,
        are_wanted: bool,
        horizon: Option<RowAge>,
    ) -> Result<Rows> {
        let mut rows = std::mem::take(&mut self.untaken);
        while rows.is_empty() && !self.rest().is_empty() && self.rest().low[..] < [RESERVED][..] {
            let is_row =
                |&(key, stored): &(&[u8], &[u8])| key < &[RESERVED][..] && stored != TOMBSTONE;
            rows = Rows::from_iter(self.next(database).await?.iter().filter(is_row))
                .kept_from(horizon)?;
        }
        if let Some(edge) = end_of_batch(&rows).filter(|_| are_wanted) {
            database.0.runtime.probe("transaction: long values cut a batch of a patch short");
            self.untaken = rows.split_off(&edge);
        }
        Ok(rows)
    }

    /// The keys that it has not passed.
    pub(crate) fn rest(&self) -> &KeyRange {
        self.scan.rest()
    }
}

impl Database {
    /// For whoever flushes this member's trees. Each bulk transaction has a few requests at most.
    pub fn flush_requests(&self) -> mpsc::UnboundedReceiver<FlushRequest> {
        let (sender, receiver) = mpsc::unbounded_channel();
        *self.0.ingestion.flusher.lock() = Some(sender);
        receiver
    }

    pub fn can_ingest(&self) -> bool {
        self.0.ingestion.flusher.lock().is_some()
    }

    pub(crate) async fn flush_beneath(
        &self,
        tree: TreeId,
        ingested_run: &IngestedRun,
    ) -> Result<()> {
        let Some(low) = self.first_hidden(tree, ingested_run, Direction::Forward).await? else {
            self.0.runtime.probe("transaction: a patch needed no flush");
            return Ok(());
        };
        let last = self.first_hidden(tree, ingested_run, Direction::Backward).await?;
        let range = KeyRange::new(&low, &key_after(last.as_ref().unwrap_or(&low).max(&low)));
        let (done, outcome) = oneshot::channel();
        let flusher = self.0.ingestion.flusher.lock().clone().expect("patches need a flusher");
        let purpose = ingested_run.purpose_of_flush();
        flusher
            .send(FlushRequest { tree, range, purpose, done })
            .map_err(|_| Error::Unavailable)?;
        outcome.await.map_err(|_| Error::Unavailable)?
    }

    /// The first key of the ingested run whose leaf has an entry for it, or does not defer to the runs.
    async fn first_hidden(
        &self,
        tree: TreeId,
        ingested_run: &IngestedRun,
        direction: Direction,
    ) -> Result<Option<KeyBuffer>> {
        let Some(all) = ingested_run.keys() else { return Ok(None) };
        let mut reader = ingested_run.reader_of(all, direction);
        while !reader.rest().is_empty() {
            let mut doubtful = reader.rest().clone();
            self.skip_left_to_runs(tree, &mut doubtful, direction).await?;
            if doubtful.is_empty() {
                break;
            }
            let entries = reader.next(self).await?.ordered(direction);
            let keys = entries.iter().map(|(key, _)| key);
            let keys = Vec::from_iter(keys.filter(|key| doubtful.contains(key)));
            // A leaf over runs may have millions of a load's keys between two of its own.
            if keys.is_empty() {
                doubtful.advance_to(reader.rest().start(direction), direction);
                reader = ingested_run.reader_of(doubtful, direction);
                continue;
            }
            let hidden = self.decided_by_leaves(tree, &keys).await?;
            let first =
                if direction == Direction::Forward { hidden.first() } else { hidden.last() };
            if let Some(&key) = first {
                return Ok(Some(key.into()));
            }
        }
        Ok(None)
    }

    /// Makes this member's manifests as new as the ingested runs that [`Transaction::ingested_run_count`] counted.
    pub async fn heed_ingested_runs(&self, count: u64) -> Result<()> {
        let heeded = &self.0.ingestion.heeded;
        if heeded.load(Ordering::SeqCst) < count && !self.0.runtime.planted(Bug("IgnorePatches")) {
            self.unless_blocked(self.read_manifests()).await?;
            heeded.fetch_max(count, Ordering::SeqCst);
        }
        Ok(())
    }

    /// Makes the runs the rows of a fresh and empty tree. Nobody else reads it.
    pub(crate) async fn list_first_runs(
        &self,
        tree: TreeId,
        ingested_run: &IngestedRun,
    ) -> Result<()> {
        if !self.publish_first(tree, ingested_run).await? {
            return Err(Error::Unavailable);
        }
        while self.0.runtime.buggify("bulk load: a tree defers to its first runs late") {
            self.0.runtime.sleep(std::time::Duration::from_millis(10)).await;
        }
        self.defer_to_first_runs(tree).await
    }

    /// A backup may have been taken between the two records of [`Self::list_first_runs`], and the change stream lacks
    /// the second. So whoever applies that must call this first, for each tree.
    pub async fn finish_first_listing(
        &self,
        tree: TreeId,
        leaf: &conclave_tree::LeafCopy,
    ) -> Result<()> {
        let is_untouched = {
            let leaf = leaf.leaf();
            leaf.high().is_none()
                && leaf.entries().next().is_none()
                && leaf.marks().trimmed == Generation::NONE
        };
        if is_untouched
            && !self.0.runtime.planted(Bug("FirstRunsStayHidden"))
            && !self.is_kept(tree).await?
            && self.read_manifest(tree).await?.levels.runs().next().is_some()
        {
            self.defer_to_first_runs(tree).await?;
        }
        Ok(())
    }

    async fn defer_to_first_runs(&self, tree: TreeId) -> Result<()> {
        let logged_at = self.0.forest.mark_as_filled(tree, Generation::NONE.next()).await?;
        self.unless_blocked(self.0.pages.durable(logged_at)).await?;
        self.read_manifest(tree).await.map(drop)
    }
}
