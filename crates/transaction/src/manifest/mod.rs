//! Which runs each tree has.
//!
//! A tree's manifest is ordinary rows of [`TreeId::MANIFESTS`], so redo and fencing cover it, and no
//! commit but its own edits touches its pages. Each member keeps a copy, which may be stale: a leaf says
//! when a newer one is needed, and so does a run that has been deleted. Notices of edits only spare
//! that delay.

mod format;
mod rivals;
mod rows;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwap;
use conclave_mesh::Channel;
use conclave_runs::{Edit, Excision, Levels, Listed, NewRun, Rank, RunId, Store};
use conclave_tree::{Generation, TreeId};
use conclave_types::{HashMap, KeyRange, codec, number_type};
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, select};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

pub use self::rivals::Coverage;
pub(crate) use self::rows::ManifestRows;
use crate::{Database, Error, IngestedRun, Result};

/// Runs `$body` in a transaction until that commits. It stays off snapshots, which cost every writer.
macro_rules! transact {
    ($database:expr, |$transaction:ident| $body:expr) => {{
        let mut $transaction = $database.begin_for_system();
        $transaction.expect_writes();
        loop {
            let attempt = async {
                let result: Result<_> = $body;
                let result = result?;
                $transaction.commit().await.map(|()| result)
            };
            match attempt.await {
                Err(Error::Conflict) => $transaction.restart().await?,
                outcome => break outcome?,
            }
        }
    }};
}

number_type! {
    /// Counts the edits of one manifest: flushes and compactions.
    Revision(u64)
}

/// One tree's runs at one time. Its publication is durable.
pub struct Manifest {
    header: Header,
    pub levels: Arc<Levels>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Header {
    revision: Revision,
    generation: Generation,
    /// That of the last ingested run. Earlier generations give other answers.
    floor: Generation,
}

/// What members tell each other. Whoever misses it finds out later by itself.
#[derive(Serialize, Deserialize)]
enum News {
    Edited(Notice),
    /// Trees have been dropped or destroyed, whose pages or runs are for their makers to free.
    Reclaimable,
    /// From level 6 on: the leaves of these keys of the root tree should be fetched.
    RootChanged(Vec<crate::KeyBuffer>),
}

/// An edit, and the header that it led to.
#[derive(Clone, Serialize, Deserialize)]
struct Notice {
    tree: TreeId,
    header: Header,
    edit: Edit,
}

impl Manifest {
    pub fn generation(&self) -> Generation {
        self.header.generation
    }

    pub(crate) fn floor(&self) -> Generation {
        self.header.floor
    }
}

/// This member's copies.
pub(crate) struct Manifests {
    store: Store,
    known: ArcSwap<HashMap<TreeId, Arc<Manifest>>>,
    /// Held to change `known`.
    changing: Mutex<()>,
    /// Those who find their copy too old come in crowds, and one read serves them all.
    reading: tokio::sync::Mutex<()>,
}

impl Manifests {
    pub fn new(store: Store) -> Self {
        let (known, changing, reading) = Default::default();
        Self { store, known, changing, reading }
    }

    pub fn is_empty(&self) -> bool {
        self.known.load().is_empty()
    }

    pub fn known(&self, tree: TreeId) -> Option<Arc<Manifest>> {
        self.known.load().get(&tree).cloned()
    }

    /// Like [`Self::known`], without touching a count that all threads share.
    pub fn with_known<R>(&self, tree: TreeId, look: impl FnOnce(&Manifest) -> R) -> Option<R> {
        self.known.load().get(&tree).map(|manifest| look(manifest))
    }

    fn known_or_empty(&self, tree: TreeId) -> Arc<Manifest> {
        let empty = || Manifest { header: Header::default(), levels: self.store.no_runs() };
        self.known(tree).unwrap_or_else(|| empty().into())
    }

    /// Keeps `manifest`, unless a later one is known.
    fn install(&self, tree: TreeId, manifest: &Arc<Manifest>) {
        let _changing = self.changing.lock();
        let known = self.known(tree).map(|it| it.header).unwrap_or_default();
        if known.revision < manifest.header.revision {
            assert!(known.generation <= manifest.generation(), "invariant 5: generations rise");
            manifest.levels.put_in_use();
            let mut known = HashMap::clone(&self.known.load());
            known.insert(tree, manifest.clone());
            self.known.store(known.into());
        }
    }

    fn forget(&self, is_gone: impl Fn(TreeId) -> bool) {
        let _changing = self.changing.lock();
        let mut known = HashMap::clone(&self.known.load());
        known.retain(|&tree, _| !is_gone(tree));
        self.known.store(known.into());
    }
}

impl Database {
    pub fn runs(&self) -> &Store {
        &self.0.manifests.store
    }

    pub fn has_runs_of(&self, tree: TreeId) -> bool {
        self.0.manifests.with_known(tree, |_| ()).is_some()
    }

    pub fn has_runs(&self) -> bool {
        !self.0.manifests.is_empty()
    }

    /// This member's copies of all manifests.
    pub fn known_manifests(&self) -> BTreeMap<TreeId, Arc<Manifest>> {
        self.0.manifests.known.load().iter().map(|(&tree, it)| (tree, it.clone())).collect()
    }

    /// The tree's manifest at some instant during the call.
    pub fn read_manifest(&self, tree: TreeId) -> BoxFuture<'_, Result<Arc<Manifest>>> {
        // Boxed, since reading any tree may come to this.
        Box::pin(async move {
            let manifest =
                transact!(self, |transaction| ManifestRows(&mut transaction).read(tree).await);
            self.0.manifests.install(tree, &manifest);
            Ok(manifest)
        })
    }

    /// Every manifest at some instant during the call.
    pub async fn read_manifests(&self) -> Result<BTreeMap<TreeId, Arc<Manifest>>> {
        let before = self.known_manifests();
        let all = transact!(self, |transaction| ManifestRows(&mut transaction).read_all().await);
        all.iter().for_each(|(&tree, manifest)| self.0.manifests.install(tree, manifest));
        self.0.manifests.forget(|tree| before.contains_key(&tree) && !all.contains_key(&tree));
        Ok(all)
    }

    /// A manifest that has all that a leaf has given up, and does not list the run that is `deleted`.
    pub(crate) async fn manifest_for(
        &self,
        tree: TreeId,
        trimmed: Generation,
        deleted: Option<RunId>,
    ) -> Result<Arc<Manifest>> {
        let lists = |it: &Manifest, id| it.levels.runs().any(|(_, run)| run.meta().id == id);
        let is_stale = |it: &Manifest| deleted.is_some_and(|id| lists(it, id));
        let will_do = |it: &Arc<Manifest>| it.generation() >= trimmed && !is_stale(it);
        let manifests = &self.0.manifests;
        if let Some(manifest) = manifests.known(tree).filter(will_do) {
            return Ok(manifest);
        }
        let read = async {
            let _reading = manifests.reading.lock().await;
            if let Some(manifest) = manifests.known(tree).filter(will_do) {
                return Ok(manifest);
            }
            self.0.runtime.probe("transaction: a manifest was too old");
            self.read_manifest(tree).await
        };
        match (self.unless_blocked(read).await?, deleted) {
            (manifest, _) if will_do(&manifest) => Ok(manifest),
            // Whatever told the transaction of this tree has changed since.
            (manifest, _) if manifest.header == Header::default() => Err(Error::Conflict),
            (_, Some(run)) => Err(Error::Corrupt(format!("run {run} is listed, and has no file"))),
            (_, None) => Err(Error::Corrupt(format!("tree {tree} lacks its flush {trimmed}"))),
        }
    }

    /// Lists `runs` above all others as the next generation, and returns that, unless a rival came first. Their
    /// rows must have been copied from leaves that were durably marked with a later one than `coverage` is after.
    pub async fn publish_flush(
        &self,
        tree: TreeId,
        coverage: &Coverage,
        runs: &[NewRun],
    ) -> Result<Option<Generation>> {
        let is_covered = |run: &NewRun| coverage.keys.joined_with(&run.meta.keys) == coverage.keys;
        assert!(runs.iter().all(is_covered), "invariant 5: rivals must know all its keys");
        self.publish((tree, Some(coverage)), None, |manifest| {
            let rank = manifest.levels.next_rank();
            let added = runs.iter().map(|run| Listed { rank, meta: run.meta.clone() }).collect();
            Some(Edit { added, ..Edit::default() })
        })
        .await
    }

    /// Swaps a compaction's inputs for its outputs, which the caller holds meanwhile. Returns false if
    /// the runs have changed so that it may not.
    pub async fn publish_compaction(
        &self,
        tree: TreeId,
        edit: &Edit,
        target: Rank,
    ) -> Result<bool> {
        // Only its maker's hold keeps a new run from the sweep until it is listed.
        let is_moved = |run: RunId| edit.removed.iter().any(|&(_, removed)| removed == run);
        let is_safe = |run: RunId| run.maker == self.me() || is_moved(run);
        assert!(edit.added.iter().all(|it| is_safe(it.meta.id)), "only its maker lists a new run");
        let decide = |it: &Manifest| it.levels.admits(edit, target).then(|| edit.clone());
        Ok(self.publish((tree, None), None, decide).await?.is_some())
    }

    /// Lists the first runs of a tree, as generation 1.
    pub(crate) async fn publish_first(
        &self,
        tree: TreeId,
        ingested_run: &IngestedRun,
    ) -> Result<bool> {
        let edit =
            Edit { added: ingested_run.listed_at(Rank::BOTTOM).collect(), ..Edit::default() };
        let is_first = |manifest: &Manifest| manifest.header == Header::default();
        let attachment = Some(ingested_run.attachment(tree, Some(Vec::new())));
        let all = Coverage { after: Generation::NONE, keys: KeyRange::all() };
        let decide = |it: &Manifest| is_first(it).then(|| edit.clone());
        Ok(self.publish((tree, Some(&all)), attachment, decide).await?.is_some())
    }

    /// Cuts a range out of the runs as the next generation, and returns that, unless a rival came first. Its
    /// leaves must have been marked as for a flush, and then been given an entry for each of its rows.
    pub async fn publish_retrieval(
        &self,
        tree: TreeId,
        coverage: &Coverage,
        excision: &Excision,
    ) -> Result<Option<Generation>> {
        let is_covered = coverage.keys.joined_with(&excision.range) == coverage.keys;
        assert!(is_covered, "invariant 5: rivals must know all its keys");
        self.publish((tree, Some(coverage)), None, |manifest| {
            manifest.levels.admits_excision(excision).then(|| excision.edit.clone())
        })
        .await
    }

    /// Whether anything may have been published for the keys of `coverage` since it began.
    pub async fn may_be_rivalled(&self, tree: TreeId, coverage: &Coverage) -> Result<bool> {
        let generation =
            transact!(self, |it| ManifestRows(&mut it).unless_rivalled(tree, coverage).await);
        Ok(generation.is_none())
    }

    /// Commits the edit that `decide` makes of the current manifest, and tells the members. Returns the
    /// generation after it.
    async fn publish(
        &self,
        (tree, coverage): (TreeId, Option<&Coverage>),
        attachment: Option<Vec<u8>>,
        decide: impl Fn(&Manifest) -> Option<Edit>,
    ) -> Result<Option<Generation>> {
        let notice = transact!(self, |transaction| {
            transaction.attempt.proposal.attachments.extend(attachment.clone());
            ManifestRows(&mut transaction).edit(tree, coverage, &decide).await
        });
        let Some(notice) = notice else { return Ok(None) };
        let generation = notice.header.generation;
        self.0.runtime.probe("transaction: an edit of a manifest was committed");
        self.announce(News::Edited(notice)).await;
        Ok(Some(generation))
    }

    pub(crate) async fn announce_reclaimable(&self) {
        self.announce(News::Reclaimable).await;
    }

    pub(crate) async fn announce_root_change(&self, keys: Vec<crate::KeyBuffer>) {
        self.announce(News::RootChanged(keys)).await;
    }

    async fn announce(&self, news: News) {
        let (membership, message) = (&self.0.membership, codec::encode(&news));
        let (view, mesh) = (membership.view(), membership.mesh());
        let is_heeded_here = conclave_runtime::Watched::new(false);
        let calls = view.members.iter().map(|&member| {
            let (call, is_heeded_here) =
                (mesh.call(member, Channel::Runs, &message), &is_heeded_here);
            call.map(move |_| is_heeded_here.update(|it| *it |= member == membership.me()))
        });
        let mut all = join_all(calls);
        if self.0.runtime.timeout(self.0.settings.notice_patience, &mut all).await.is_err() {
            // Rows must not leave their leaves for a run that this member cannot open yet.
            let own = std::pin::pin!(is_heeded_here.wait_until(|&it| it));
            _ = self.0.runtime.timeout(self.0.settings.blocked_limit, select(all, own)).await;
        }
    }

    /// Has the members' notices heeded. Each is answered once the new runs' filters are here.
    pub(crate) fn serve_notices(&self) {
        let weak = Arc::downgrade(&self.0);
        self.0.membership.mesh().serve_calls(Channel::Runs, move |_, message| {
            let news = codec::decode(&message).expect("a member sends only news");
            let database = weak.upgrade().map(Database);
            async move {
                match (database, news) {
                    (None, _) => {}
                    (Some(database), News::Reclaimable) => database.0.fresh.reclaim_soon(),
                    (Some(database), News::RootChanged(keys)) => database.fetch_root(&keys).await,
                    (Some(database), News::Edited(notice)) => {
                        if let Err(error) = database.heed(notice).await {
                            tracing::debug!(%error, "a manifest was left as it was");
                        }
                    }
                }
                Vec::new()
            }
        });
    }

    async fn heed(&self, Notice { tree, header, edit }: Notice) -> Result<()> {
        let known = self.0.manifests.known_or_empty(tree);
        let is_lost = self.0.runtime.buggify("transaction: a notice of an edit is lost");
        if known.header.revision >= header.revision || is_lost {
            return Ok(());
        }
        let manifest = match known.header.revision.next() == header.revision {
            true => Arc::new(Manifest { header, levels: known.levels.edited(&edit) }),
            false => transact!(self, |transaction| ManifestRows(&mut transaction).read(tree).await),
        };
        manifest.levels.warm(&known.levels).await;
        self.0.manifests.install(tree, &manifest);
        Ok(())
    }

    /// Removes the manifests of trees that have been destroyed. Returns the runs that stay listed.
    pub async fn remove_dead_manifests(&self) -> Result<BTreeSet<RunId>> {
        let mut manifests = self.read_manifests().await?;
        if !manifests.is_empty() {
            // Listed second: each of those trees was registered before its manifest was read.
            let trees = BTreeSet::from_iter(self.0.forest.trees().await?.iter().map(|it| it.id));
            for (tree, _) in manifests.extract_if(.., |tree, _| !trees.contains(tree)) {
                while !transact!(self, |it| ManifestRows(&mut it).remove_some(tree).await) {}
                self.0.manifests.forget(|other| other == tree);
            }
        }
        let runs = manifests.values().flat_map(|manifest| manifest.levels.runs());
        Ok(runs.map(|(_, run)| run.meta().id).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn news_of_the_root_tree_keep_their_bytes() {
        assert_eq!(codec::encode(&News::RootChanged(vec![b"k"[..].into()])), b"\x02\x01\x01k");
    }

    #[test]
    fn fuzz_notices() {
        conclave_simulator::fuzz_codec!(News);
    }
}
