//! Follows the change logs of the stream's commits, and sends what the client's publications have of them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use conclave_plan::catalog::Oid;
use conclave_plan::replication::{Action, Chunk, FeedOptions, Record, Relation};
use conclave_plan::stop::not_serving;
use conclave_runtime::Runtime;
use conclave_stream::{Break, Commit, Flaw};
use conclave_transaction::{Attachment, ChangePart, TreeId, tree_kept_by};
use conclave_tree::Operation;
use conclave_types::{HashMap, codec};
use conclave_value::{Lsn, Result, SqlState, timestamp_of};
use tokio::sync::mpsc;

use crate::pgoutput::{Output, commit_position};
use crate::selection::{Selection, did_not_exist};
use crate::slot::Relations;
use crate::source::{Placed, Source};

const CHUNK_BYTES: usize = 256 << 10;

pub(crate) struct Decoder {
    runtime: Runtime,
    options: FeedOptions,
    pub relations: Relations,
    /// The relations are those after a bulk transaction that has yet to come in the stream, and to fill its new trees.
    pub is_ahead_of_stream: bool,
    selection: Selection,
    /// The relations have changed since the selection, and what the tables want, were worked out.
    is_selection_stale: bool,
    tables: HashMap<Oid, Table>,
    trees: HashMap<TreeId, Oid>,
    /// Those that were made while a publication has been missing, and that no table has yet.
    fresh_trees: BTreeSet<TreeId>,
    /// Those that the transaction has unpublished. A table that is renamed or moved between publications comes back.
    removed: HashMap<Oid, Table>,
    transaction: Transaction,
    output: Output,
    /// How much of that precedes the commit that is being read.
    whole_bytes: usize,
    chunks: mpsc::Sender<Result<Chunk>>,
    /// The end of the last commit that was read, and what the last chunk said of that.
    through: Lsn,
    told: Option<Lsn>,
}

struct Table {
    relation: Arc<Relation>,
    /// For each of [`Action::ALL`].
    is_wanted: [bool; 4],
    is_described: bool,
}

#[derive(Default)]
struct Transaction {
    positions: Range<Lsn>,
    time: i64,
    /// That of the next record.
    position: Lsn,
    /// The client has had it before.
    is_repeated: bool,
    has_begun: bool,
}

impl Transaction {
    /// One of which nothing is wanted is not sent at all.
    fn begin(&mut self, output: &mut Output) {
        if !std::mem::replace(&mut self.has_begun, true) {
            output.begin(&self.positions, self.time);
        }
    }

    /// Whether this change is to be sent. If so, all that must precede it has been.
    #[inline]
    fn admits(&mut self, table: &mut Table, action: Action, output: &mut Output) -> Result<bool> {
        if self.is_repeated || !table.is_wanted[action as usize] {
            return Ok(false);
        }
        self.begin(output);
        if !std::mem::replace(&mut table.is_described, true) {
            output.relation(&table.relation)?;
        }
        Ok(true)
    }
}

impl Decoder {
    pub fn new(
        runtime: Runtime,
        (options, selection): (FeedOptions, Selection),
        relations: Relations,
        chunks: mpsc::Sender<Result<Chunk>>,
    ) -> Self {
        let (output, through, (tables, trees, removed, transaction)) =
            (Output::new(&options), options.from, Default::default());
        let mut decoder = Self {
            runtime,
            options,
            relations: relations.clone(),
            is_ahead_of_stream: false,
            selection,
            is_selection_stale: true,
            tables,
            trees,
            fresh_trees: BTreeSet::new(),
            removed,
            transaction,
            output,
            whole_bytes: 0,
            chunks,
            through,
            told: None,
        };
        relations.values().for_each(|relation| decoder.enter(relation.clone()));
        decoder
    }

    fn enter(&mut self, relation: Arc<Relation>) {
        if relation.oid != Relation::ROSTER {
            self.trees.insert(relation.tree, relation.oid);
            let table = Table { relation, is_wanted: [false; 4], is_described: false };
            self.tables.insert(table.relation.oid, table);
        }
    }

    #[inline]
    fn select(&mut self) {
        if std::mem::take(&mut self.is_selection_stale) {
            self.selection.follow(&self.options, &self.relations);
            for table in self.tables.values_mut() {
                table.is_wanted = self.selection.wants(&table.relation);
            }
        }
    }

    fn remove(&mut self, table: Oid) {
        self.is_selection_stale = true;
        Arc::make_mut(&mut self.relations).remove(&table);
        if let Some(old) = self.tables.remove(&table) {
            self.trees.remove(&old.relation.tree);
            self.removed.insert(table, old);
        }
    }

    /// If that fails, the client is still sent all the transactions before it.
    pub async fn take_commit(&mut self, source: &Source<'_>, commit: &Placed<'_>) -> Result<()> {
        self.whole_bytes = self.output.bytes.len();
        let outcome = self.decode(source, commit).await;
        if outcome.is_err() {
            self.output.bytes.truncate(self.whole_bytes);
            self.flush().await?;
        }
        outcome
    }

    async fn decode(
        &mut self,
        source: &Source<'_>,
        (positions, commit): &Placed<'_>,
    ) -> Result<()> {
        self.select();
        if positions.is_empty() {
            if !self.is_ahead_of_stream {
                self.require_unpublished(source, commit)?;
            }
            if positions.start >= self.options.from {
                self.require_publications(source, commit, positions.start)?;
            }
            return self.follow_catalog(source, commit, true);
        }
        self.follow_catalog(source, commit, false)?;
        let was_missing = self.selection.missing.is_some();
        self.transaction = Transaction {
            positions: positions.clone(),
            time: timestamp_of(SystemTime::UNIX_EPOCH + Duration::from_micros(commit.time().0)),
            position: Lsn(positions.start.0 + 2),
            is_repeated: commit_position(positions) < self.options.from,
            has_begun: false,
        };
        for part in commit.change_log() {
            let left = match part.map_err(|flaw| source.damaged(flaw))? {
                ChangePart::Inline(log) => self.take_records(source, log).await?,
                ChangePart::Spilled { runs, .. } if runs.is_empty() => {
                    self.runtime.probe("feed: a slot met a change log that was forgone");
                    return Box::pin(source.lose(Break::NoRoom)).await;
                }
                ChangePart::Spilled { length, runs } => {
                    Box::pin(self.take_spill(source, length, &runs)).await?
                }
            };
            if left > 0 {
                return Err(source.damaged(Flaw::Malformed));
            }
        }
        self.follow_catalog(source, commit, true)?;
        if was_missing && !self.transaction.is_repeated {
            self.select();
            self.require_publications(source, commit, positions.start)?;
        }
        if self.transaction.has_begun {
            self.output.commit(positions, self.transaction.time);
        }
        self.removed.clear();
        self.through = self.through.max(positions.end);
        Ok(())
    }

    /// Invariant 5, for a commit that has no change log.
    fn require_unpublished(&self, source: &Source, commit: &Commit) -> Result<()> {
        match written_trees(source, commit)?.find_map(|tree| self.trees.get(&tree)) {
            Some(oid) => Err(source.damaged(format_args!(
                "changes table \"{}\" without telling how",
                self.relations[oid].name
            ))),
            None => Ok(()),
        }
    }

    /// Invariant 5, for a commit throughout which a publication may have been missing.
    fn require_publications(
        &mut self,
        source: &Source,
        commit: &Commit,
        position: Lsn,
    ) -> Result<()> {
        let Some(name) = &self.selection.missing else {
            self.fresh_trees.clear();
            return Ok(());
        };
        let (mut kept, has_roster) =
            (BTreeSet::new(), self.relations.contains_key(&Relation::ROSTER));
        for row in commit.rows().map_err(|flaw| source.damaged(flaw))? {
            match row.tree {
                TreeId::REGISTRY => match (codec::decode(row.key), row.operation) {
                    (Ok(tree), Operation::Delete) => _ = self.fresh_trees.remove(&tree),
                    (tree, _) => self.fresh_trees.extend(tree),
                },
                TreeId::ROOT => kept.extend(tree_kept_by(row.key)),
                _ => {}
            }
        }
        self.fresh_trees.retain(|tree| !kept.contains(tree));
        // Where there is a roster, the commit that gives a table a new tree logs any change of its rows.
        let is_copied =
            |tree| has_roster && (self.fresh_trees.contains(&tree) || kept.contains(&tree));
        // A published table has been judged by its records.
        match written_trees(source, commit)?
            .filter(|it| !(has_roster && self.trees.contains_key(it)))
            .any(|it| !is_copied(it) && self.selection.may_concern(it))
        {
            true => Err(did_not_exist(name, position)),
            false => Ok(()),
        }
    }

    fn follow_catalog(&mut self, source: &Source, commit: &Commit, has_ended: bool) -> Result<()> {
        if !self.relations.contains_key(&Relation::ROSTER) {
            let mut rows = commit.rows().map_err(|flaw| source.damaged(flaw))?;
            rows.retain(|row| row.tree == TreeId::ROOT);
            if !rows.is_empty() {
                let keeps = |key: &[u8]| {
                    rows.iter().rfind(|it| it.key == key).map(|it| !it.value.is_empty())
                };
                self.selection.follow_catalog(&self.options, has_ended, keeps);
                self.is_selection_stale = true;
            }
        }
        Ok(())
    }

    /// Returns how many of its bytes were missing, or no whole record.
    async fn take_spill(
        &mut self,
        source: &Source<'_>,
        length: u64,
        runs: &[conclave_transaction::RunMeta],
    ) -> Result<usize> {
        self.runtime.probe("feed: a spilled change log was read");
        let (mut log, mut left) = (Vec::new(), length as usize);
        for run in runs {
            let mut next = Some(Vec::new());
            while let Some(from) = next.filter(|_| left > 0) {
                next = source.read_spill(run, from, &mut log).await?;
                log.truncate(left);
                let taken = log.len() - self.take_records(source, &log).await?;
                left -= log.drain(..taken).len();
            }
        }
        Ok(left)
    }

    /// Returns how many bytes follow the last whole record.
    async fn take_records(&mut self, source: &Source<'_>, mut log: &[u8]) -> Result<usize> {
        while !log.is_empty()
            && let Ok((record, rest)) = codec::decode_prefix(log)
        {
            self.take_record(source, record)?;
            self.transaction.position.0 += (log.len() - rest.len()) as u64;
            log = rest;
            if self.output.bytes.len() >= CHUNK_BYTES {
                self.flush().await?;
            }
        }
        Ok(log.len())
    }

    fn take_record(&mut self, source: &Source, record: Record) -> Result<()> {
        if !matches!(record, Record::Relation(_) | Record::Unpublished(_)) {
            self.select();
        }
        let missing = match &record {
            &Record::Row { table, action, .. }
                if self.selection.missing.is_some() && self.wants(table, action) =>
            {
                None
            }
            &(Record::Row { table, .. } | Record::Unlogged(table)) => {
                self.selection.missing_for(table)
            }
            Record::Truncate { tables, .. } if tables.is_empty() => self.selection.missing.as_ref(),
            Record::Truncate { tables, .. } => {
                let mut unsent = tables.iter().filter(|&&it| !self.wants(it, Action::Truncate));
                unsent.find_map(|&it| self.selection.missing_for(it))
            }
            Record::Relation(new) if self.raises_horizon(new) => {
                self.select();
                let is_sent = Action::ALL.iter().any(|&it| self.wants(new.oid, it));
                self.selection.missing_for(new.oid).filter(|_| !is_sent)
            }
            Record::Relation(_) | Record::Unpublished(_) | Record::Place(_) => None,
        };
        if let (Some(name), false) = (missing, self.transaction.is_repeated) {
            return Err(did_not_exist(name, self.transaction.position));
        }
        let Self { transaction, output, .. } = self;
        let malformed = || source.damaged(Flaw::Malformed);
        match record {
            Record::Row { table, action, old, new } => {
                let table = self.tables.get_mut(&table).ok_or_else(malformed)?;
                if let Some(name) = self.selection.lacks(&self.options, &table.relation)
                    && !transaction.is_repeated
                {
                    return Err(did_not_exist(name, transaction.position));
                }
                if transaction.admits(table, action, output)? {
                    let sent =
                        output.row(transaction.position, &table.relation, action, [old, new]);
                    sent.map_err(|error| match error.state {
                        SqlState::UNTRANSLATABLE_CHARACTER | SqlState::FEATURE_NOT_SUPPORTED => {
                            error
                        }
                        _ => malformed(),
                    })?;
                }
            }
            Record::Truncate { tables, cascades, restarts_identity } => {
                let mut wanted = Vec::new();
                for oid in tables {
                    let table = self.tables.get_mut(&oid).ok_or_else(malformed)?;
                    wanted.extend(
                        transaction.admits(table, Action::Truncate, output)?.then_some(oid),
                    );
                }
                if !wanted.is_empty() {
                    output.truncate(transaction.position, &wanted, cascades, restarts_identity);
                }
            }
            Record::Relation(relation) => self.redefine(&relation),
            Record::Unpublished(table) => self.remove(table),
            Record::Unlogged(_) | Record::Place(_) => {}
        }
        Ok(())
    }

    fn wants(&self, table: Oid, action: Action) -> bool {
        self.tables.get(&table).is_some_and(|it| it.is_wanted[action as usize])
    }

    fn raises_horizon(&self, new: &Relation) -> bool {
        let old = self.tables.get(&new.oid).or(self.removed.get(&new.oid));
        new.retained_from.is_some()
            && old.is_some_and(|it| it.relation.retained_from != new.retained_from)
    }

    fn redefine(&mut self, new: &Arc<Relation>) {
        let has_risen = self.raises_horizon(new);
        self.remove(new.oid);
        self.enter(new.clone());
        Arc::make_mut(&mut self.relations).insert(new.oid, new.clone());
        if let Some(horizon) = &new.retained_from
            && has_risen
            && self.options.wants_messages
            && !self.transaction.is_repeated
        {
            self.select();
            if self.tables[&new.oid].is_wanted.contains(&true) {
                self.transaction.begin(&mut self.output);
                self.output.horizon(self.transaction.position, new, horizon);
            }
        }
    }

    /// All commits before this `position` have been taken.
    pub fn reach(&mut self, position: Lsn) {
        self.through = self.through.max(position);
    }

    /// Waits while the client is slow.
    pub async fn flush(&mut self) -> Result<()> {
        if self.told.replace(self.through) != Some(self.through) || !self.output.bytes.is_empty() {
            let next = Vec::with_capacity(self.output.bytes.len().min(CHUNK_BYTES) + 4096);
            let chunk = Chunk {
                bytes: std::mem::replace(&mut self.output.bytes, next),
                through: self.through,
            };
            self.whole_bytes = 0;
            self.chunks.send(Ok(chunk)).await.map_err(|_| not_serving())?;
        }
        self.output.now = timestamp_of(self.runtime.wall_clock());
        Ok(())
    }
}

/// One for each row, and for each set of runs.
fn written_trees(source: &Source, commit: &Commit) -> Result<impl Iterator<Item = TreeId>> {
    let rows = commit.rows().map_err(|flaw| source.damaged(flaw))?;
    let attached = commit.attachments.iter().map(|Attachment::Runs { tree, .. }| *tree);
    Ok(rows.into_iter().map(|row| row.tree).chain(attached))
}
