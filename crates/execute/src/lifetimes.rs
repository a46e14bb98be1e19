//! The parts of a transaction's [`crate::work::Work`], by how long each lasts.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::{Catalog, Oid, Table};
use conclave_plan::configuration::{Configuration, Isolation};
use conclave_transaction::{FreshTree, TreeId};
use smallvec::SmallVec;

use crate::answers::Digest;
use crate::executor::{Deferred, HeldCursors, Portal};
use crate::large::bulk_transaction::LogOfDeletes;
use crate::replay::effects::Effects;
use crate::sequence::Drawn;

/// The steps that the client has sent last, and awaits answers to.
#[derive(Default)]
pub struct Request {
    /// It is a whole transaction that a hub could run, and has been routed only once. `Detour::Rerouted` has it routed again.
    pub may_be_rerouted: bool,
    /// Its client will see answers before it has said all that the transaction is to do. Until the last step that is a guess.
    pub is_interactive: bool,
    /// It will end its transaction, but some of its answers may leave before that.
    pub may_answer_early: bool,
    pub early_writes: crate::replay::writes::EarlyWrites,
    /// How long it may wait for a row, if it is another instance's.
    pub patience: Duration,
    /// Present if it is another instance's, unless it is a call of a chain.
    pub forwarded: Option<conclave_routing::Interruption>,
    /// If it is another instance's, that does not know how long it may wait in all.
    pub has_set_lock_timeout: bool,
    /// It is a call of a chain, so the answers of others may wait for it.
    pub is_chained: bool,
    /// Only its last step runs anything.
    pub is_one_statement: bool,
    /// It is a whole transaction of one statement, and is committed as soon as that has ended.
    pub ends_with_statement: bool,
    /// An attempt has had to take locks or passes before a draw, and so before it knew all that it would need.
    pub locks_for_draws: bool,
    /// It has many statements, or an attempt has drawn under many locks.
    pub is_wide: bool,
    pub answered_steps: usize,
    /// When it came, unless it began the transaction.
    pub arrived: Option<i64>,
    /// A later step has asked when it began, so each one begins only once it has the locks of those before it.
    pub times_its_steps: bool,
    /// Set before anything is done that a rollback would not undo: a change of a slot, a `setval` or a signal.
    pub has_outside_effect: bool,
}

/// What the attempts so far have shown of the transaction. What to do about it is for [`crate::retry`] to choose.
pub struct History {
    pub expects_writes: bool,
    /// Its own statements call for one snapshot, as `READ ONLY` does.
    pub has_asked_for_snapshot: bool,
    /// Its first attempt is likely to take microseconds. Repeating that after the rare change of schema costs less
    /// than noting what it uses.
    pub is_brief: bool,
    /// An attempt has done more work at a stretch than a hub would.
    pub is_dear: bool,
    /// The statements from this one on are planned by cost, if they are on a snapshot.
    pub first_planned_by_cost: Option<u32>,
    pub(crate) log_of_deletes: LogOfDeletes,
    /// It has waited for its role's turn to change the schema.
    pub(crate) has_queued_to_define: bool,
    /// The identifiers that it has drawn for its objects, in ascending order.
    pub(crate) oids: Vec<Oid>,
    /// Its earlier steps are dropped once they take too much memory.
    pub is_replayable: bool,
    /// Tables that a bulk transaction would read, and that its plans do not name.
    pub subjects: Vec<Arc<Table>>,
    /// The tables in which an attempt has used a key of another's narrow lock. It passes no lock on them any more.
    pub(crate) needs_locked_rows_of: Vec<TreeId>,
    /// The statements that an answered `ROLLBACK TO` has undone, in order.
    undone: Vec<RangeInclusive<u32>>,
    /// The latest time that any attempt has read from the clock.
    pub latest_time: i64,
    /// The answers that had left when the anchor was set.
    pub(crate) given_before_anchor: Option<Digest>,
}

/// One attempt at the transaction, from its first step. A retry replaces it.
pub struct Attempt {
    /// Only a guess, until `Work::read_catalog` has been called.
    pub catalog: Arc<Catalog>,
    pub(crate) is_catalog_read: bool,
    /// Counts the times that `catalog` was replaced, which makes plans void.
    pub catalog_changes: u32,
    /// Whose rights decide which schemas `catalog` searches.
    pub(crate) searcher: crate::executor::Principal,
    pub(crate) unlogged: crate::change::Unlogged,
    /// In `READ COMMITTED`, the committed one that has replaced those of its savepoints.
    pub(crate) renewed_catalog: Option<Arc<Catalog>>,
    pub configuration: Arc<Configuration>,
    /// The same without `SET LOCAL`, if they differ: what the session keeps after a commit.
    pub lasting: Option<Arc<Configuration>>,
    /// Which of the latest steps is running, and how many of them have been answered for good.
    pub step: usize,
    /// It has run a statement or set a savepoint, so it can no longer cease to be read-only, nor ask
    /// for another isolation level.
    pub is_mode_fixed: bool,
    pub(crate) isolation: Isolation,
    /// It was read-only when its mode was fixed, and so stays that.
    pub(crate) began_read_only: bool,
    /// It has run a statement for which PostgreSQL takes a snapshot.
    pub has_queried: bool,
    /// Counts the client's statements.
    pub statement: u32,
    /// The tables that have buffered writes, by the trees of their rows.
    pub written: SmallVec<[TreeId; 4]>,
    /// The trees that nobody else can see yet.
    pub fresh: Vec<FreshTree>,
    /// The tables whose definitions it has changed, as all others still have them.
    pub(crate) originals: Vec<Arc<Table>>,
    pub portals: Vec<Portal>,
    pub drawn: Drawn,
    pub effects: Effects,
    pub deferred: Deferred,
    /// A routine has ended the transaction, and has this left to do.
    pub continuation: Option<Arc<crate::routine::Continuation>>,
    /// The session's cursors that outlive transactions, if this one has changed them.
    pub held_cursors: Option<HeldCursors>,
}

impl Default for History {
    fn default() -> Self {
        Self {
            expects_writes: false,
            has_asked_for_snapshot: false,
            is_brief: false,
            is_dear: false,
            first_planned_by_cost: None,
            log_of_deletes: LogOfDeletes::Inline,
            has_queued_to_define: false,
            oids: Vec::new(),
            is_replayable: true,
            subjects: Vec::new(),
            needs_locked_rows_of: Vec::new(),
            undone: Vec::new(),
            latest_time: i64::MIN,
            given_before_anchor: None,
        }
    }
}

impl History {
    pub fn note_undone(&mut self, statements: RangeInclusive<u32>) {
        // A replay undoes the same ones again.
        if self.is_replayable && self.undone.last().is_none_or(|it| it.end() < statements.end()) {
            while self.undone.pop_if(|it| it.start() >= statements.start()).is_some() {}
            self.undone.push(statements);
        }
    }

    pub(crate) fn is_undone(&self, statement: u32) -> bool {
        let at = self.undone.partition_point(|it| *it.end() < statement);
        self.undone.get(at).is_some_and(|it| it.contains(&statement))
    }
}

impl Attempt {
    pub(crate) fn new(catalog: Arc<Catalog>, configuration: Arc<Configuration>) -> Self {
        Self {
            catalog,
            is_catalog_read: false,
            catalog_changes: 0,
            searcher: crate::executor::Principal::Session,
            unlogged: Default::default(),
            renewed_catalog: None,
            isolation: configuration.default_isolation,
            began_read_only: configuration.is_read_only,
            configuration,
            lasting: None,
            step: 0,
            is_mode_fixed: false,
            has_queried: false,
            statement: 0,
            written: SmallVec::new(),
            fresh: Vec::new(),
            originals: Vec::new(),
            portals: Vec::new(),
            drawn: Drawn::default(),
            effects: Effects::default(),
            deferred: Deferred::default(),
            held_cursors: None,
            continuation: None,
        }
    }
}
