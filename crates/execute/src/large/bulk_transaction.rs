//! Large transactions, which are drafted on a snapshot and hold only what they write (journal 162).
//!
//! A transaction that writes becomes a bulk transaction when it turns out to read or to change too much. It runs
//! first with nothing held, and catches up at its commit (`change::commit`). If what it read has
//! changed by then, it runs again with what it writes held from before its snapshot (`extents`). No load of writers
//! can end that run. Only a death or another large change can, and after a few of those it fails, and
//! lets the writers in.

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, ForeignKey, NEW_OID, ObjectKey, Oid, Path, Rights, Table};
use conclave_plan::configuration::Configuration;
use conclave_plan::memory::size_of_values;
use conclave_plan::plan::{Builtin, Expression, Operation, Pairing, Slot, Task};
use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, not_serializable};
use conclave_transaction::{FreshTree, Purpose, TreeId};
use conclave_value::Value;

use super::extents::Extents;
use super::feed_order::FeedOrder;
use super::newcomers::Newcomers;
use crate::Engine;
use crate::executor::{Authority, Executor};
use crate::lifetimes::Attempt;
use crate::locks::late::LateLocks;
use crate::locks::oversight::Title;
use crate::retry::Space;
use crate::sequence::Drawn;
use crate::work::Work;

/// The run that made it a bulk transaction, and its first as one.
const ATTEMPTS_BESIDE_BULK_TRANSACTIONS: u32 = 2;
/// After so many runs a bulk transaction holds its tables from the start, whatever has ended them.
const ATTEMPTS_WITHOUT_TABLE_LOCKS: u32 = 4;
const ATTEMPTS_MAX: u32 = 256;
/// How many runs may be lost while writers wait, not counting those that ended to hold another table.
const ATTEMPTS_UNDER_TABLE_LOCKS_MAX: u32 = 8;

/// A writer that has scanned so many times as much as makes a reader long becomes a bulk transaction: at its first
/// conflict, or at once.
const LONG_AFTER_CONFLICT: usize = 2;
const LONG_AT_ONCE: usize = 32;

/// Each watch costs every round its own messages. Beyond these, a statement's reads go into the footprint.
const WATCHES_MAX: usize = 64;
const WATCHED_BYTES_MAX: usize = 1 << 20;

#[derive(Default)]
pub struct BulkTransaction {
    // What earlier runs have taught.
    attempts: Attempts,
    pub(crate) table_locks_first: bool,
    /// It has read tables that it does not write.
    pub(crate) reads_others: bool,
    pub newcomers: Newcomers,
    pub(crate) feed_order: FeedOrder,
    pub(crate) late_locks: LateLocks,
    pub(crate) extents: Extents,

    // The rest belongs to one run.
    /// The catalog of its first snapshot.
    pub base: Arc<Catalog>,
    /// The tables of `base` whose rows or definitions it changes, by the trees of their rows.
    pub targets: BTreeSet<TreeId>,
    /// Those of them for which some change has not been rolled back, each with the first such statement.
    lasting_targets: Vec<(TreeId, u32)>,
    /// The others, as far as its statements have named them.
    undone_targets: BTreeSet<TreeId>,
    /// Those that it only reads, and must hold all the same for its last round.
    pub guarded: Vec<TreeId>,
    pub watches: Vec<Watch>,
    /// The tables to whose rows it refers without having noted which.
    pub unlocked_parents: BTreeSet<TreeId>,
    /// It has met another's table lock before it had done anything.
    has_only_waited: bool,
    /// It has waited for its turn at its tables, and keeps other bulk transactions out of them until it has committed.
    pub(crate) has_had_turn: bool,
    pub has_ingested: bool,
    pub has_ingested_a_delete: bool,
    pub changed: BTreeSet<ObjectKey>,
}

/// Where the change log has the rows that are deleted from published tables.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LogOfDeletes {
    Inline,
    /// Some run has tried to put them on the disks.
    Spilled,
    /// Wherever they fit. The transaction also stores rows, so it does more than empty the disks.
    Indispensable,
}

/// Those that have been lost.
#[derive(Clone, Copy, Default)]
struct Attempts {
    all: u32,
    /// Those that held no more tables than one before them.
    in_vain: u32,
    under_table_locks: u32,
    /// The most tables that any has held at its snapshot.
    most_table_locks: usize,
    /// And the last.
    last_table_locks: usize,
}

impl BulkTransaction {
    /// Whether it has lost as many runs as it may under table locks.
    pub(crate) fn has_lost_often(&self) -> bool {
        self.attempts.in_vain >= ATTEMPTS_UNDER_TABLE_LOCKS_MAX
    }

    pub(crate) fn watched_bytes(&self) -> usize {
        let bytes = |watch: &Watch| match &watch.concern {
            Concern::Condition(condition) => condition.memory_bytes(),
            Concern::Partnership(it) => it.own.memory_bytes(),
            _ => size_of::<Watch>(),
        };
        self.watches.iter().map(bytes).sum()
    }

    pub(crate) fn add_target(&mut self, tree: TreeId, statement: u32) {
        if self.targets.insert(tree) | self.undone_targets.remove(&tree) {
            self.lasting_targets.push((tree, statement));
        }
    }

    /// For a rollback to a point within or after this statement.
    pub(crate) fn undo_targets_after(&mut self, statement: u32) {
        let undone = self.lasting_targets.extract_if(.., |it| it.1 > statement);
        self.undone_targets.extend(undone.map(|it| it.0));
    }

    /// The tables that its last run changed for good, if that was lost and writers are still let in.
    pub(crate) fn contested(&self) -> Vec<TreeId> {
        let is_again =
            self.attempts.all >= ATTEMPTS_BESIDE_BULK_TRANSACTIONS && !self.table_locks_first;
        self.targets.difference(&self.undone_targets).copied().filter(|_| is_again).collect()
    }
}

impl Attempts {
    /// Counts one that had so many `table_locks`, and says whether there may be another.
    fn lose(&mut self, table_locks: usize) -> bool {
        self.all += 1;
        self.in_vain += u32::from(table_locks <= self.most_table_locks);
        // One that has had to give up its table locks takes them again one by one. That is one loss.
        let before = std::mem::replace(&mut self.last_table_locks, table_locks);
        self.under_table_locks += u32::from(before > 0 && table_locks <= before);
        self.most_table_locks = self.most_table_locks.max(table_locks);
        self.in_vain < ATTEMPTS_MAX && self.under_table_locks < ATTEMPTS_UNDER_TABLE_LOCKS_MAX
    }
}

/// A table that was read without keeping its keys, and what to do when one of its rows changes.
pub struct Watch {
    pub table: Arc<Table>,
    pub concern: Concern,
    pub circumstances: Circumstances,
}

/// All of a session that the expressions of a watch can depend on, or change.
#[derive(Clone)]
pub struct Circumstances {
    configuration: Arc<Configuration>,
    authority: Authority,
    drawn: Drawn,
    is_called_with_name: bool,
}

pub enum Concern {
    /// No row that passes this, or used to, may change.
    Condition(Box<Condition>),
    /// No row that has a partner, or had one, may change.
    Partnership(Box<Partnership>),
    /// Rows must pass the table's checks.
    Checks,
    /// Rows must have a parent. If `is_new` is false, only the bulk transaction can have taken it away.
    Parent { key: ForeignKey, parent: Arc<Table>, is_new: bool },
    /// The entries of these private trees must follow.
    Trees(Arc<Rebuild>, Vec<FreshTree>),
}

/// How some of a table's trees are made from its rows, when it gets a new definition.
pub struct Rebuild {
    pub new: Arc<Table>,
    pub paths: Vec<Path>,
    pub filler: Option<Filler>,
    /// Those that the filler may draw from, by name and tree.
    pub sequences: BTreeSet<(String, TreeId)>,
}

/// Gives the values of some columns, all from the old row in its first slots.
pub struct Filler {
    pub values: Vec<(usize, Expression)>,
    pub slot_count: usize,
    pub calls_routines: bool,
}

impl Filler {
    pub(crate) fn is_volatile(&self) -> bool {
        self.values.iter().any(|(_, value)| value.is_volatile())
    }

    fn reads_clock(&self) -> bool {
        let is_clock = |part: &Expression| {
            matches!(&part.operation, Operation::Task(task)
                if matches!(**task, Task::Builtin(Builtin::Clock)))
        };
        self.values.iter().any(|(_, value)| value.any(&is_clock))
    }
}

/// A scan's, with all that it needs to be evaluated later.
pub struct Condition {
    pub path: Path,
    /// The encoded values that the first columns of the path may have, in order.
    pub prefixes: Vec<Vec<u8>>,
    pub filter: Vec<Expression>,
    pub slots: Vec<Value>,
    pub base: Slot,
}

pub struct Partnership {
    pub pairing: Pairing,
    /// What a row must meet whatever its partner.
    pub own: Condition,
    /// Otherwise each that is looked for counts as read.
    pub are_partners_watched: bool,
}

impl Condition {
    fn memory_bytes(&self) -> usize {
        let prefixes = self.prefixes.iter().map(|it| size_of_val(it) + it.len());
        size_of_values(&self.slots) + prefixes.sum::<usize>()
    }
}

impl Work {
    #[inline]
    pub fn is_bulk_transaction(&self) -> bool {
        self.bulk_transaction.is_some()
    }

    pub fn is_bulk_transaction_with_changes(&self) -> bool {
        self.is_bulk_transaction() && (self.transaction.has_writes())
    }

    pub fn bulk_transaction(&mut self) -> &mut BulkTransaction {
        self.bulk_transaction.as_deref_mut().expect("it is a draft")
    }

    fn has_scanned(&self, engine: &Engine, times: usize) -> bool {
        let long = engine.database().settings().long_read_leaves.saturating_mul(times);
        self.transaction.scanned_leaves() > long
            && self.history.expects_writes
            && self.history.is_replayable
    }

    /// Whether its next run, after a conflict, should be a bulk transaction. One that loads its own new tables scans
    /// nothing, but loses to any change of schema.
    pub fn is_long_writer(&self, engine: &Engine) -> bool {
        self.has_scanned(engine, LONG_AFTER_CONFLICT)
            || (self.tape.failures.has_been_in_bulk() && self.transaction.keeps_losing())
    }

    /// The same for a small change of schema that waits or sleeps in each run. No turn lasts through that, so it would lose to
    /// any other change of schema for ever.
    pub fn is_outrun_migration(&mut self, engine: &Engine) -> bool {
        let limit = engine.database().settings().blocked_limit / 2;
        self.attempt.catalog.is_private
            && self.tape.spending.has_kept_losing(engine.runtime().now(), limit)
    }

    /// Whether a replay may have differed only because it has left the snapshot on which its queries were planned
    /// by cost, so that their rows came in another order. A bulk transaction has one.
    pub(crate) fn may_need_its_plans(&self) -> bool {
        self.history.first_planned_by_cost.is_some()
            && self.history.is_replayable
            && self.history.expects_writes
            && self.answers.is_replaying()
            && !self.is_bulk_transaction()
    }

    /// The session's role, unless that may do anything.
    pub(crate) fn restricted_role(&self) -> Option<Oid> {
        match self.attempt.catalog.rights_of(self.attempt.configuration.role.as_ref()) {
            Rights::None => Some(NEW_OID),
            rights => rights.role().map(|role| role.oid),
        }
    }

    /// Whether the session's role may do so by its own grants.
    fn may_write(&self, table: &Table) -> bool {
        self.title_to(table) > Title::Lent
    }

    pub(crate) fn title_to(&self, table: &Table) -> Title {
        Title::of(self.attempt.catalog.rights_of(self.attempt.configuration.role.as_ref()), table)
    }

    /// Keeps the measures against its next conflict off the tables that its role may not write. Returns
    /// whether it has to become a bulk transaction instead.
    pub fn spare_other_tables(&mut self) -> bool {
        if !self.history.expects_writes || !self.transaction.keeps_losing() {
            return false;
        }
        if self.restricted_role().is_none() {
            return false;
        }
        // A routine may have lent it the right.
        let may_write = |table: &Table| {
            self.attempt.written.contains(&table.storage_id()) || self.may_write(table)
        };
        let others = self.attempt.catalog.tables().filter(|table| !may_write(table));
        let trees = others.flat_map(|table| table.trees()).collect();
        self.transaction.spare(trees)
    }

    /// The next run will be one. It is expected to read just these tables, and those related to them.
    pub(crate) fn start_bulk_transaction(
        &mut self,
        engine: &Engine,
        tables: Option<Vec<Arc<Table>>>,
    ) {
        let mut trees = Vec::new();
        for table in tables.iter().flatten() {
            let parents = table
                .foreign_keys
                .iter()
                .filter_map(|key| self.attempt.catalog.table(&key.parent).ok());
            let children =
                self.attempt.catalog.referrers(table).iter().map(|referrer| &referrer.child);
            trees.extend(parents.chain(children).chain([table]).flat_map(|it| it.trees()));
        }
        self.transaction.expect_bulk_transaction_of(tables.map(|_| &trees[..]));
        self.bulk_transaction = Some(Box::default());
        self.note_published_writes();
        if self.has_only_newcomers(engine) {
            self.bulk_transaction().newcomers.expect();
        }
    }

    /// For each row that is stored.
    #[inline]
    pub(crate) fn insist_on_change_log(&mut self) {
        self.history.log_of_deletes = LogOfDeletes::Indispensable;
    }

    /// For a spill of the change log, unless that is to be forgone.
    pub(crate) fn purpose_of_change_log(
        &mut self,
        is_delete: bool,
        is_bulk: bool,
    ) -> Option<Purpose> {
        if !is_delete {
            return Some(if is_bulk {
                self.purpose_of_ingested_run(false)
            } else {
                Purpose::Growth
            });
        } else if self.strategy.forgoes_log_of_deletes()
            && self.history.log_of_deletes != LogOfDeletes::Indispensable
        {
            return None;
        } else if self.history.log_of_deletes == LogOfDeletes::Inline {
            self.history.log_of_deletes = LogOfDeletes::Spilled;
        }
        let is_ingested_run =
            is_bulk && self.bulk_transaction.as_ref().is_some_and(|it| it.has_ingested_a_delete);
        Some(if is_ingested_run {
            self.purpose_of_ingested_run(true)
        } else {
            Purpose::FlushingDeletes
        })
    }

    /// A transaction that can run again first leaves the disks' slack to those that cannot wait.
    pub(crate) fn purpose_of_ingested_run(&self, is_delete: bool) -> Purpose {
        let can_run_again = self.history.is_replayable && !self.tape.spends_a_copy();
        match is_delete {
            _ if self.strategy.space() == Space::Ample && can_run_again => Purpose::Tidying,
            true => Purpose::FlushingDeletes,
            false => Purpose::Growth,
        }
    }

    /// For an attempt that is about to wait for another's table lock, and then to end.
    pub(crate) fn note_wait_for_table_lock(&mut self) {
        if !self.is_bulk_transaction() {
            return;
        }
        let is_idle = !self.transaction.has_writes() && self.tables_only_read().is_empty();
        let bulk_transaction = self.bulk_transaction();
        bulk_transaction.has_only_waited = is_idle && bulk_transaction.targets.is_empty();
    }

    /// Counts an attempt that is lost, and has the next hold its tables earlier if need be.
    pub(crate) fn lose_bulk_transaction(&mut self, engine: &Engine) -> Flow<()> {
        // Among many loads one is always committing. If that made the next keep the others out, they would go one by one.
        if std::mem::take(&mut self.bulk_transaction().has_only_waited) {
            engine.runtime().probe("sql: a draft waited for a table before it had begun");
            return Ok(());
        }
        let (is_stale, reads_others) =
            (self.transaction.is_stale(), !self.tables_only_read().is_empty());
        engine.runtime().probe("sql: a draft was begun again");
        self.note_published_writes();
        let base = self.bulk_transaction().base.clone();
        let table_locks =
            self.tape.table_locks.as_ref().map_or(0, |table_locks| table_locks.count_in(&base));
        if table_locks > self.bulk_transaction().attempts.most_table_locks {
            self.tape.spending.note_progress();
        }
        let bulk_transaction = self.bulk_transaction();
        if !bulk_transaction.attempts.lose(table_locks) {
            return Err(Stop::Abort(Abort::Lost(not_serializable(
                "It met conflicts for too long.",
            ))));
        }
        bulk_transaction.table_locks_first |=
            is_stale || bulk_transaction.attempts.all > ATTEMPTS_WITHOUT_TABLE_LOCKS;
        bulk_transaction.reads_others |= reads_others;
        if bulk_transaction.attempts.all == ATTEMPTS_WITHOUT_TABLE_LOCKS {
            self.transaction.expect_bulk_transaction_of(None);
        }
        Ok(())
    }

    pub(crate) async fn begin_bulk_transaction(&mut self) -> Flow<()> {
        let BulkTransaction { attempts, table_locks_first, reads_others, .. } =
            *self.bulk_transaction();
        let newcomers = std::mem::take(&mut self.bulk_transaction().newcomers);
        let feed_order = std::mem::take(&mut self.bulk_transaction().feed_order);
        let mut late_locks = std::mem::take(&mut self.bulk_transaction().late_locks);
        late_locks.begin_run();
        let mut extents = std::mem::take(&mut self.bulk_transaction().extents);
        extents.begin_run();
        *self.bulk_transaction() = BulkTransaction {
            late_locks,
            extents,
            attempts,
            table_locks_first,
            reads_others,
            newcomers,
            feed_order,
            ..BulkTransaction::default()
        };
        Ok(self.transaction.begin_bulk_transaction(!table_locks_first).await?)
    }

    pub(crate) fn watch_count(&self) -> usize {
        self.bulk_transaction.as_ref().map_or(0, |bulk_transaction| bulk_transaction.watches.len())
    }

    /// Counts every late row against the bulk transaction, in the tables whose watches could no longer judge one as
    /// their statements would have. Those before the `first` are left alone.
    fn give_up_watches(&mut self, first: usize, is_misled: impl Fn(&Concern) -> bool) {
        let watches = self
            .bulk_transaction
            .iter()
            .flat_map(|bulk_transaction| &bulk_transaction.watches)
            .skip(first);
        for watch in watches.filter(|watch| is_misled(&watch.concern)) {
            self.transaction.read_whole(watch.table.tree_of(Path::Primary));
        }
    }

    /// A late child would be judged by parents that came only after its watch's statement.
    pub(crate) fn note_new_rows_in_bulk_transaction(&mut self, table: &Table) {
        // By its oid, since a table whose rows have been written anew may keep the index that is referred to.
        let refers =
            |it: &Concern| matches!(it, Concern::Parent { parent, .. } if parent.oid == table.oid);
        self.give_up_watches(0, refers);
    }

    /// Or by parents that a rollback has brought back. The client has had the statement's answer all the same.
    pub(crate) fn note_rollback_in_bulk_transaction(&mut self, watches_before: usize) {
        self.give_up_watches(watches_before, |it| matches!(it, Concern::Parent { .. }));
    }

    /// A late row would be numbered after what is now done with the sequence, or seen of it.
    pub(crate) fn note_sequence_in_bulk_transaction(&mut self, tree: TreeId) {
        let may_draw = |it: &Rebuild| it.sequences.iter().any(|(_, own)| *own == tree);
        self.give_up_watches(0, |it| matches!(it, Concern::Trees(it, _) if may_draw(it)));
    }

    /// What nothing undoes is about to rest on the rows that its statements have found.
    pub(crate) fn rely_on_watched_rows(&mut self) {
        self.give_up_watches(0, |it| matches!(it, Concern::Condition(_) | Concern::Partnership(_)));
    }

    /// A late row would be stamped with a time after the one that is now read.
    pub(crate) fn note_clock_in_bulk_transaction(&mut self) {
        let stamps = |it: &Rebuild| it.filler.as_ref().is_some_and(Filler::reads_clock);
        self.give_up_watches(0, |it| matches!(it, Concern::Trees(it, _) if stamps(it)));
    }

    /// The tables that a bulk transaction has read and does not change, by the trees of their rows.
    pub(crate) fn tables_only_read(&self) -> Vec<TreeId> {
        let (Some(bulk_transaction), read) =
            (&self.bulk_transaction, self.transaction.trees_read())
        else {
            return Vec::new();
        };
        let is_read =
            |table: &&Arc<Table>| table.trees().any(|tree| read.binary_search(&tree).is_ok());
        let tables = bulk_transaction.base.tables().filter(is_read).map(|table| table.storage_id());
        tables.filter(|tree| !bulk_transaction.targets.contains(tree)).collect()
    }
}

impl Executor<'_> {
    /// Has the transaction run again as a bulk transaction, unless it is one. It will read at least `tables`.
    pub(crate) fn require_bulk_transaction(&mut self, tables: &[Arc<Table>]) -> Flow<()> {
        if self.work.is_bulk_transaction() {
            return Ok(());
        }
        self.identity()?;
        self.work.history.subjects.extend_from_slice(tables);
        Err(Stop::Retry(RetryCause::NeedsBulk))
    }

    /// Checking what it has read would take many leaves from those who write them.
    pub(crate) fn bulk_transaction_if_long(&mut self) -> Flow<()> {
        if self.work.has_scanned(self.engine, LONG_AT_ONCE) {
            self.require_bulk_transaction(&[])
        } else {
            Ok(())
        }
    }

    /// Ends reads that were excused from a bulk transaction's footprint. Only a statement that succeeded is watched.
    pub fn watch<T>(
        &mut self,
        table: &Arc<Table>,
        outcome: &Flow<T>,
        concern: impl FnOnce(&T) -> Concern,
    ) {
        self.work.transaction.excuse(&[]);
        let Ok(result) = outcome else {
            return self.work.transaction.read_whole(table.tree_of(Path::Primary));
        };
        let (concern, circumstances) = (concern(result), self.circumstances());
        self.work.bulk_transaction().watches.push(Watch {
            table: table.clone(),
            concern,
            circumstances,
        });
    }

    pub(crate) fn has_room_to_watch(&self, condition: &Condition) -> bool {
        let bulk_transaction = self.work.bulk_transaction.as_ref().expect("it is a draft");
        let has_room = bulk_transaction.watches.len() < WATCHES_MAX
            && bulk_transaction.watched_bytes() + condition.memory_bytes() <= WATCHED_BYTES_MAX;
        if !has_room {
            self.engine.runtime().probe("sql: a draft had no room for another watch");
        }
        has_room
    }

    pub(crate) fn circumstances(&self) -> Circumstances {
        let (configuration, drawn) =
            (self.work.attempt.configuration.clone(), self.work.attempt.drawn.clone());
        let is_called_with_name = self.work.context.is_called_with_name;
        Circumstances {
            configuration,
            authority: self.authority.clone(),
            drawn,
            is_called_with_name,
        }
    }

    /// Returns those that there were.
    pub(crate) fn adopt_circumstances(&mut self, new: Circumstances) -> Circumstances {
        let (old, lasting) = (self.circumstances(), self.work.attempt.lasting.take());
        self.work.configure(new.configuration, lasting);
        self.work.context.is_called_with_name = new.is_called_with_name;
        // Its own sequences never go back, or they would give values twice.
        let own = std::mem::take(&mut self.work.attempt.drawn.own);
        self.act_for(new.authority.principal.clone());
        (self.authority, self.work.attempt.drawn) = (new.authority, new.drawn);
        self.work.attempt.drawn.own = own;
        old
    }

    /// What is read from a tree that is being built cannot be told from the changes that it has yet to
    /// follow. So none may come.
    pub(crate) fn note_use_in_bulk_transaction(&mut self, table: &Table, may_use_indexes: bool) {
        let Work { bulk_transaction, transaction, attempt: Attempt { catalog, .. }, .. } =
            &mut *self.work;
        catalog.note_name(&table.name);
        for watch in bulk_transaction.iter().flat_map(|bulk_transaction| &bulk_transaction.watches)
        {
            if let Concern::Trees(_, trees) = &watch.concern
                && (trees.iter().any(|it| it.id() == table.storage_id())
                    || (may_use_indexes && watch.table.storage_id() == table.storage_id()))
            {
                transaction.read_whole(watch.table.tree_of(Path::Primary));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn taking_its_holds_again_costs_a_bulk_transaction_one_of_its_runs() {
        let survived = |table_locks: &[usize]| {
            let mut attempts = Attempts::default();
            table_locks.iter().cycle().take_while(|&&it| attempts.lose(it)).count()
                / table_locks.len()
        };
        for table_locks in [&[1][..], &[0, 1], &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]] {
            assert_eq!(
                survived(table_locks),
                ATTEMPTS_UNDER_TABLE_LOCKS_MAX as usize,
                "{table_locks:?}"
            );
        }
    }
}
