//! Keeps a bulk transaction's new relations and definitions from being missed between its place in history and its commit.
//!
//! A bulk transaction that reads tables without holding them comes before their later writers. Whoever comes after those must not be
//! told that its new table does not exist, or be shown the old definition of one that it holds. So **no answer that rests
//! on such an [`Absence`] leaves unless every bulk transaction that may end it knows of that.**
//!
//! Such a bulk transaction *announces* itself before its snapshot. Whoever then misses a name, or lists them all, leaves it a
//! *remark*, and goes on. If none is about its own names, it keeps its place. Otherwise it catches up, and *exclusive locks* the names
//! for its last round; or, if what it has read has changed, for all of another run. Only those who miss a locked out name wait.
//!
//! That run is announced anew, for any further names. **A bulk transaction that waits for somebody keeps no names locked out against
//! others,** or else whoever has a lock that it needs could stop all listings.
//!
//! An exclusive lock is a table lock on a name, and remarks are kept in the announcement. A report whose remark comes after the commit, or
//! that has waited for an exclusive lock, finds a *note* of the commit instead, and runs again.

use std::collections::BTreeSet;

use conclave_plan::catalog::{
    Absence, Announcement, Catalog, Change, Edit, Exclusion, Holder, Object, SchemaVersion,
    TableLock, TableLockTarget, is_temporary, schema_name,
};
use conclave_plan::stop::{Flow, RetryCause, Stop};
use conclave_transaction::{Intent, Transaction, TreeId};
use conclave_types::codec;

use super::gaps::backup_in;
use crate::Engine;
use crate::activity::waiter_for;
use crate::locks::table_lock::{Holding, TableLocks, change_table_locks, removal, removal_of_all};
use crate::work::Work;

/// In the root tree, beside the catalog's prefixes.
const NOTE_PREFIX: u8 = 10;
/// Names share so many notes, so that none needs to be removed.
const NOTES: u64 = 65521;
/// The one note of all commits with locked out names.
const NOTE_OF_EXCLUSIVE_LOCKS: &[u8] = &[NOTE_PREFIX];

/// What a bulk transaction does about its new relations, before each run.
#[derive(Default)]
pub struct Newcomers {
    is_expected: bool,
    announcement: Option<TableLocks>,
    exclusive_locks: Vec<TableLockTarget>,
}

fn note_key(absence: Absence) -> Vec<u8> {
    [&[NOTE_PREFIX][..], &((absence.0 % NOTES) as u16).to_be_bytes()].concat()
}

fn note_key_of_exclusive_lock(target: TableLockTarget) -> Vec<u8> {
    let Some(tree) = target.table() else { return NOTE_OF_EXCLUSIVE_LOCKS.to_vec() };
    let add = |sum, &byte| (sum * 257 + u64::from(byte)) % NOTES;
    note_key(Absence(codec::encode(&tree).iter().fold(0, add)))
}

/// The names whose meanings the changes alter, with that of the listing which would show them.
pub fn altered_names(changes: &[Change]) -> Vec<Absence> {
    let is_seen = |change: &&Change| match (&change.old, &change.new) {
        (Some(Object::Table(old)), Some(Object::Table(new))) => {
            old.definition() != new.definition()
        }
        _ => true,
    };
    let objects = changes.iter().filter(is_seen).flat_map(|it| it.old.iter().chain(&it.new));
    let names = BTreeSet::from_iter(objects.flat_map(Absence::names_of));
    let listing = (!names.is_empty()).then_some(Absence::ALL);
    names.into_iter().chain(listing).collect()
}

/// For the commit, as of `version`, of a bulk transaction with these `locked_out` tables and names, and `let_in` names.
pub async fn note_names(
    transaction: &mut Transaction,
    locked_out: &[TableLockTarget],
    let_in: &[Absence],
    version: SchemaVersion,
) -> Flow<()> {
    let of_exclusive_locks = locked_out.iter().copied().map(note_key_of_exclusive_lock);
    for key in let_in.iter().copied().map(note_key).chain(of_exclusive_locks) {
        transaction.get(TreeId::ROOT, &key, Intent::Write).await?;
        transaction.put(TreeId::ROOT, &key, &codec::encode(&version))?;
    }
    Ok(())
}

async fn latest_note(engine: &Engine, key: &[u8]) -> Flow<Option<Vec<u8>>> {
    let mut transaction = engine.database().begin();
    loop {
        let attempt = async {
            let row = transaction.get(TreeId::ROOT, key, Intent::Read).await?.map(<[u8]>::to_vec);
            transaction.confirm().await.map(|()| row)
        };
        match attempt.await {
            Err(conclave_transaction::Error::Conflict) => transaction.restart().await?,
            row => return Ok(row?),
        }
    }
}

impl Newcomers {
    pub fn expect(&mut self) {
        self.is_expected = true;
    }

    pub(crate) fn is_announced(&self) -> bool {
        self.announcement.is_some()
    }

    pub(crate) fn is_announced_as(&self, holder: Holder) -> bool {
        self.announcement.as_ref().is_some_and(|own| own.holder == holder)
    }

    /// For the next run, after one in which these names may have been missed.
    pub(crate) fn escalate(&mut self, names: &[Absence]) {
        let exclusive_locks =
            names.iter().copied().map(TableLockTarget::Name).filter(|_| self.is_expected).collect();
        *self = Self { is_expected: true, announcement: None, exclusive_locks };
    }

    /// Whether the catalog has its announcement, and no remark about any of these names, or about all.
    pub(crate) fn are_unmissed(&self, catalog: &Catalog, names: &[Absence]) -> bool {
        let announced =
            self.announcement.as_ref().and_then(|own| catalog.announcement_of(own.holder));
        announced.is_some_and(|it| {
            !names.iter().chain([&Absence::ALL]).any(|&name| it.has_heard_of(name))
        })
    }
}

impl Work {
    /// Whether this run has only created and filled relations, so that as a bulk transaction it need not catch up. One that is
    /// open may yet go on from a temporary table to one that others can see.
    pub(crate) fn has_only_newcomers(&self, engine: &Engine) -> bool {
        let shared = engine.latest_catalog();
        let names = || self.attempt.catalog.names_changed_since(&shared);
        names().any(|it| self.request.is_interactive || !is_temporary(schema_name(it)))
            && names().all(|it| !shared.is_name_taken(it))
            && self.attempt.written.iter().all(|&tree| self.is_fresh(tree))
    }

    /// Whether the run has to note the names that it misses. A bulk transaction's place may be after announcements to come.
    #[inline]
    pub(crate) fn must_note_absences(&self) -> bool {
        self.is_bulk_transaction() || self.attempt.catalog.expects_newcomers()
    }
}

impl Holding<'_, '_> {
    /// Must precede a bulk transaction's snapshot.
    pub async fn prepare_for_newcomers(&mut self) -> Flow<()> {
        let exclusive_locks =
            self.executor.work.bulk_transaction().newcomers.exclusive_locks.clone();
        if !exclusive_locks.is_empty() {
            self.executor.engine.runtime().probe("sql: a draft barred its new names for a run");
            self.lock_in_turn(&exclusive_locks, Exclusion::Readers).await?;
        }
        if let Newcomers { is_expected: true, announcement: None, .. } =
            self.executor.work.bulk_transaction().newcomers
        {
            let own = TableLocks::new(self.executor.engine, self.executor.work.restricted_role());
            // Unannounced, it fares as if its names had been missed.
            let announce = |catalog: &Catalog| match backup_in(self.executor.engine, catalog) {
                Some(_) => Vec::new(),
                None => vec![Edit::Put(Object::Announcement(Announcement::new(own.holder).into()))],
            };
            change_table_locks(self.executor.engine, announce).await?;
            self.executor.work.bulk_transaction().newcomers.announcement = Some(own);
        }
        Ok(())
    }

    /// For one that waits for another. Its commit then finds that they are gone, and has it run again.
    pub(crate) async fn yield_exclusive_locks(&mut self) -> Flow<()> {
        let (engine, Some(token)) = (self.executor.engine, self.executor.table_lock_token()) else {
            return Ok(());
        };
        let is_exclusive_lock = |it: &TableLock| it.is_on_a_name() && it.holder.token == token;
        if engine.latest_catalog().table_locks().any(is_exclusive_lock)
            && waiter_for(engine, token).await.is_some()
        {
            engine.runtime().probe("sql: a draft that waits gave up its barred names");
            change_table_locks(engine, |catalog| removal(catalog, is_exclusive_lock)).await?;
            engine.current_catalog().await?;
        }
        Ok(())
    }

    /// Must precede any answers that leave, and the commit.
    #[inline]
    pub fn has_unsettled_absences(&self) -> bool {
        self.executor.catalog().notes_absences()
            && !self.executor.catalog().unsettled_absences().is_empty()
    }

    /// Has the bulk transactions of the run's catalog know what it has missed, or else waits for one.
    pub async fn settle_absences(&mut self) -> Flow<()> {
        let seen = self.executor.work.attempt.catalog.clone();
        let absences = seen.unsettled_absences();
        for &absence in &absences {
            if let Some(exclusive_lock) = self.exclusive_lock_in(&seen, &[absence]) {
                self.outlast_exclusive_lock(exclusive_lock).await?;
            }
        }
        let bulk_transactions = self.uninformed_in(&seen, &absences);
        // A copy can tell the primary nothing. There a relation appears when its bulk transaction commits.
        if !bulk_transactions.is_empty() && self.executor.engine.database().is_primary() {
            self.leave_remarks(&bulk_transactions, &absences).await?;
        }
        seen.settle_absences(&absences);
        Ok(())
    }

    /// A report goes on from its snapshot if the exclusive lock has ended without a commit, which would have left a note.
    pub(crate) async fn outlast_exclusive_lock(&mut self, exclusive_lock: TableLock) -> Flow<()> {
        let outcome = self.wait_out(exclusive_lock).await;
        let is_report = self.executor.work.transaction.is_on_snapshot()
            && !self.executor.work.is_bulk_transaction();
        if !is_report || !outcome.as_ref().is_err_and(Stop::is_conflict) {
            return outcome;
        }
        // The wait may have met a conflict of its own. And the note must be read after the exclusive lock's end.
        let has_ended =
            self.executor.engine.current_catalog().await?.table_lock_on(exclusive_lock.target)
                != Some(exclusive_lock);
        if has_ended
            && !self.is_noted_since(&note_key_of_exclusive_lock(exclusive_lock.target)).await?
        {
            Ok(())
        } else {
            outcome
        }
    }

    pub(crate) fn exclusive_lock_in(
        &self,
        catalog: &Catalog,
        absences: &[Absence],
    ) -> Option<TableLock> {
        absences
            .iter()
            .filter_map(|&it| catalog.table_lock_on(TableLockTarget::Name(it)))
            .find(|&table_lock| self.executor.exclusive_locks(table_lock))
    }

    /// The bulk transactions of others that have yet to hear of these names.
    pub(crate) fn uninformed_in(&self, catalog: &Catalog, absences: &[Absence]) -> Vec<Holder> {
        let is_own = |holder| {
            self.executor
                .work
                .bulk_transaction
                .as_ref()
                .is_some_and(|it| it.newcomers.is_announced_as(holder))
        };
        let uninformed = catalog
            .announcements()
            .filter(|it| !absences.iter().all(|&name| it.has_heard_of(name)));
        uninformed.map(|it| it.holder).filter(|&holder| !is_own(holder)).collect()
    }

    /// Only a run on a snapshot can go on afterwards.
    async fn leave_remarks(
        &mut self,
        bulk_transactions: &[Holder],
        absences: &[Absence],
    ) -> Flow<()> {
        self.executor.identity()?;
        self.executor.engine.runtime().probe("sql: told a draft of names that were missed");
        // This lets go of the page that the other transaction is about to change.
        self.executor.work.transaction.confirm().await?;
        let latest = change_table_locks(self.executor.engine, |catalog| {
            remarks(catalog, bulk_transactions, absences)
        })
        .await?;
        let has_ended =
            |&bulk_transaction: &Holder| latest.announcement_of(bulk_transaction).is_none();
        if !self.executor.work.transaction.is_on_snapshot()
            || (bulk_transactions.iter().any(has_ended)
                && self.has_missed_a_commit(absences).await?)
        {
            return Err(Stop::Retry(RetryCause::MissedName));
        }
        Ok(())
    }

    /// Whether a bulk transaction may have committed one of the names since the run's snapshot, with a place before that.
    async fn has_missed_a_commit(&mut self, absences: &[Absence]) -> Flow<bool> {
        for key in absences.iter().copied().map(note_key) {
            if self.is_noted_since(&key).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn is_noted_since(&mut self, key: &[u8]) -> Flow<bool> {
        let note = latest_note(self.executor.engine, key).await?;
        let noted = note.and_then(|it| codec::decode::<SchemaVersion>(&it).ok());
        Ok(noted > Some(self.executor.work.attempt.effects.order.version))
    }
}

/// Tells those of the `bulk_transactions` that are still announced of names that were missed.
pub(crate) fn remarks(
    catalog: &Catalog,
    bulk_transactions: &[Holder],
    absences: &[Absence],
) -> Vec<Edit> {
    let informed = bulk_transactions
        .iter()
        .filter_map(|&it| catalog.announcement_of(it)?.hearing_of(absences));
    informed.map(|it| Edit::Put(Object::Announcement(it.into()))).collect()
}

/// Nobody waits for an announcement, so nobody else would remove that of a dead instance.
pub async fn remove_void_announcements(engine: &Engine) {
    let void = |catalog: &Catalog| {
        let mut edits = removal_of_all(catalog, |it| engine.database().has_evicted(it.member));
        // Those that only writers wait for are left to them. A standby's readers can remove nothing.
        let is_left = |table_lock: &TableLock| {
            table_lock.target.table().is_some() && table_lock.excludes < Exclusion::Readers
        };
        edits.retain(
            |it| !matches!(it, Edit::Remove(Object::TableLock(table_lock)) if is_left(table_lock)),
        );
        edits
    };
    if !void(&engine.latest_catalog()).is_empty() {
        _ = change_table_locks(engine, void).await;
        _ = engine.current_catalog().await;
    }
}
