//! Manifests as rows of [`TreeId::MANIFESTS`].

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_runs::{Edit, Listed, Rank};
use conclave_runtime::Bug;
use conclave_tree::{Generation, TreeId};
use conclave_types::codec;

use super::format::{self, header_key, run_key};
use super::rivals::{Coverage, RecentFlushes};
use super::{Header, Manifest, News, Notice};
use crate::memory::Share;
use crate::rows::end_of_prefix;
use crate::{Cursor, Direction, Error, IngestedRun, Intent, KeyRange, Result, Transaction};

/// Each may have a leaf of pieces, and the smallest cache must hold them all.
const ROWS_REMOVED_AT_ONCE: usize = 16;

/// Reads and changes manifests within a transaction.
pub(crate) struct ManifestRows<'a>(pub &'a mut Transaction);

impl ManifestRows<'_> {
    pub async fn read(&mut self, tree: TreeId) -> Result<Arc<Manifest>> {
        let known = self.0.database.0.manifests.known_or_empty(tree);
        let header = self.header(tree).await?;
        if header == known.header {
            return Ok(known);
        }
        let runs = self.listed_runs(tree, header).await?;
        self.0.confirm().await?;
        let known = self.0.database.0.manifests.known_or_empty(tree);
        let newer = || Manifest { header, levels: known.levels.replaced_by(runs) }.into();
        Ok(if known.header == header { known.clone() } else { newer() })
    }

    async fn header(&mut self, tree: TreeId) -> Result<Header> {
        Ok(self.whole_header(tree).await?.0)
    }

    /// The tree's generation, unless `coverage` may have had a rival. The runs then say of its keys what they
    /// said when it began.
    pub async fn unless_rivalled(
        &mut self,
        tree: TreeId,
        coverage: &Coverage,
    ) -> Result<Option<Generation>> {
        let (Header { generation, .. }, recent) = self.whole_header(tree).await?;
        Ok(recent.admit(coverage, generation).then_some(generation))
    }

    async fn whole_header(&mut self, tree: TreeId) -> Result<(Header, RecentFlushes)> {
        let header = self.0.get(TreeId::MANIFESTS, &header_key(tree), Intent::Read).await?;
        Ok(header.map(format::header).transpose()?.unwrap_or_default())
    }

    /// The runs that are listed under `header`, which has just been read.
    ///
    /// Validating their rows would need all their leaves in the cache at once. It is needless too: every
    /// edit raises the revision, so they belong together if the header is the same after them.
    async fn listed_runs(&self, tree: TreeId, header: Header) -> Result<Vec<Listed>> {
        let (key, mut runs) = (header_key(tree), Vec::new());
        // Any rows without a header are being removed.
        if header == Header::default() {
            return Ok(runs);
        }
        let mut reader = self.unvalidated_reader();
        let mut cursor = Cursor::prefix(TreeId::MANIFESTS, &key, Direction::Forward, Intent::Read);
        loop {
            let rows = reader.scan(&mut cursor, usize::MAX).await?;
            if rows.is_empty() {
                break;
            }
            for (_, value) in rows.iter().filter(|(its_key, _)| *its_key != key) {
                runs.push(format::listed(value)?);
            }
        }
        reader.rewind();
        if ManifestRows(&mut reader).header(tree).await? == header {
            Ok(runs)
        } else {
            Err(Error::Conflict)
        }
    }

    /// It reads the runs only of those that have changed.
    ///
    /// A manifest that is removed leaves empty leaves, perhaps more than the cache holds. So the gaps
    /// between headers are not validated, but searched again afterwards.
    pub(super) async fn read_all(&mut self) -> Result<BTreeMap<TreeId, Arc<Manifest>>> {
        let (trees, mut all) = (self.listed_trees().await?, BTreeMap::new());
        for &tree in &trees {
            all.insert(tree, self.read(tree).await?);
        }
        // Even the answer that there is none must come from a member.
        self.header(TreeId::MANIFESTS).await?;
        self.0.confirm().await?;
        if self.listed_trees().await? == trees { Ok(all) } else { Err(Error::Conflict) }
    }

    /// It steps from header to header.
    async fn listed_trees(&self) -> Result<Vec<TreeId>> {
        let (mut trees, mut rest) = (Vec::new(), KeyRange::new(b"m", &end_of_prefix(b"m")));
        while let Some(key) = self.first_key(rest.clone()).await? {
            let tree = format::tree_of(&key)?;
            trees.push(tree);
            rest.low = end_of_prefix(&header_key(tree));
        }
        Ok(trees)
    }

    async fn first_key(&self, range: KeyRange) -> Result<Option<Vec<u8>>> {
        let mut cursor = Cursor::over(TreeId::MANIFESTS, range, Direction::Forward, Intent::Read);
        let rows = self.unvalidated_reader().scan(&mut cursor, 1).await?;
        Ok(rows.get(0).map(|(key, _)| key.to_vec()))
    }

    fn unvalidated_reader(&self) -> Transaction {
        let mut reader = self.0.database.begin_aged(self.0.age);
        reader.memory = Share::OF_SYSTEM;
        // Or a long scan would ask to be run again on a snapshot.
        reader.expect_writes();
        reader
    }

    /// With a `coverage` the edit is the next generation, and is made only if that has had no rival.
    pub(super) async fn edit(
        &mut self,
        tree: TreeId,
        coverage: Option<&Coverage>,
        decide: &impl Fn(&Manifest) -> Option<Edit>,
    ) -> Result<Option<Notice>> {
        // A tree's manifest is removed after the tree, and must not then begin again.
        let (registry, key) = tree.registration();
        if self.0.get(registry, &key, Intent::Read).await?.is_none() {
            return Ok(None);
        }
        let manifest = self.read(tree).await?;
        let (mut header, mut recent) = self.whole_header(tree).await?;
        if header != manifest.header {
            return Err(Error::Conflict);
        }
        if let Some(coverage) = coverage {
            let shared = &self.0.database.0;
            if !recent.admit(coverage, header.generation)
                && !shared.runtime.planted(Bug("FlushIgnoresRivals"))
            {
                return Ok(None);
            } else if coverage.after < header.generation {
                shared.runtime.probe("transaction: a flush followed one of other keys");
            }
            recent.add(&coverage.keys, header.generation);
            header.generation = header.generation.next();
        }
        let Some(edit) = decide(&manifest) else { return Ok(None) };
        header.revision = header.revision.next();
        let notice = Notice { tree, header, edit };
        self.write_edit(&notice, recent).await?;
        if self.0.database.0.runtime.planted(Bug("NoticeBeforeCommit")) {
            self.0.database.announce(News::Edited(notice.clone())).await;
        }
        self.0.database.0.runtime.probe("transaction: an edit of a manifest is about to commit");
        Ok(Some(notice))
    }

    /// Lists the ingested runs of `tree`, oldest first, above all its runs. A transaction does this once.
    pub async fn list_ingested_runs(
        &mut self,
        tree: TreeId,
        ingested_runs: &[&IngestedRun],
    ) -> Result<()> {
        let manifest = self.read(tree).await?;
        let attachments =
            ingested_runs.iter().map(|ingested_run| ingested_run.attachment(tree, None));
        self.0.attempt.proposal.attachments.extend(attachments);
        let ranks = (manifest.levels.next_rank().0..).map(Rank);
        let added = ingested_runs
            .iter()
            .zip(ranks)
            .flat_map(|(ingested_run, rank)| ingested_run.listed_at(rank));
        let edit = Edit { added: added.collect(), ..Edit::default() };
        let (revision, generation) =
            (manifest.header.revision.next(), manifest.generation().next());
        let header = Header { revision, generation, floor: generation };
        self.write_edit(&Notice { tree, header, edit }, RecentFlushes::default()).await
    }

    async fn write_edit(
        &mut self,
        Notice { tree, header, edit }: &Notice,
        recent: RecentFlushes,
    ) -> Result<()> {
        for &(_, run) in &edit.removed {
            // A row with long keys in it has pieces, which only a read of it finds.
            self.0.get(TreeId::MANIFESTS, &run_key(*tree, run), Intent::Write).await?;
            self.0.delete(TreeId::MANIFESTS, &run_key(*tree, run))?;
        }
        for listed in &edit.added {
            self.0.put(
                TreeId::MANIFESTS,
                &run_key(*tree, listed.meta.id),
                &codec::encode(listed),
            )?;
        }
        self.0.put(TreeId::MANIFESTS, &header_key(*tree), &format::encode_header(header, recent))
    }

    /// The header goes first, and with it the whole manifest. Returns whether nothing was left.
    pub(super) async fn remove_some(&mut self, tree: TreeId) -> Result<bool> {
        let key = header_key(tree);
        let end = end_of_prefix(&key);
        let Some(first) = self.first_key(KeyRange::new(&key, &end)).await? else { return Ok(true) };
        let rest = KeyRange::new(&first, &end);
        let mut cursor = Cursor::over(TreeId::MANIFESTS, rest, Direction::Forward, Intent::Write);
        let rows = self.0.scan(&mut cursor, ROWS_REMOVED_AT_ONCE).await?;
        for (key, _) in rows.iter() {
            self.0.delete(TreeId::MANIFESTS, key)?;
        }
        Ok(rows.is_empty())
    }
}
