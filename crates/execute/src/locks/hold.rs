//! Keeps others out of a table that a large transaction changes.
//!
//! A hold is an entry of the catalog, committed by a transaction of its own. Committing it raises
//! the schema version, so every transaction that has not seen it fails its check and sees it next time;
//! and writers that see it wait. From then on the table stands still. A hold may make readers wait
//! too, or else only other drafts. A hold is void once its instance is no longer a member, because that instance can
//! never commit what it built.
//!
//! A role's holds on tables that it may not write itself are short, if anybody waits (`oversight`).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::{
    Catalog, Edit, Exclusion, Hold, HoldTarget, Holder, Object, Oid, Table, write_change,
};
use conclave_plan::stop::{Decline, Flow, RetryCause, Stop};
use conclave_profile::Wait;
use conclave_transaction::{Error, Transaction, TreeId};

use super::oversight::{Oversight, Terms, Title};
use crate::Engine;
use crate::activity::{Blockage, rest_of};
use crate::executor::Executor;
use crate::large::gaps::backup_in;
use crate::lifetimes::Attempt;
use crate::work::Work;

/// With its rest, this lets a role change its password once a second.
const OWN_CHANGE_SPAN: Duration = Duration::from_millis(200);
const POLL_INTERVAL_MAX: Duration = Duration::from_millis(250);
const WAIT_ON_HUB: Duration = Duration::from_secs(1);

/// The holds that one transaction has asked for. They are removed when this is dropped.
pub struct Holds {
    engine: Engine,
    pub(crate) holder: Holder,
    pub(crate) oversight: Option<Oversight>,
    /// Those against readers that a backup may weaken (`gaps`).
    pub(crate) revocable: Vec<TreeId>,
}

impl Holds {
    pub fn new(engine: &Engine, restricted_role: Option<Oid>) -> Self {
        let (member, token) = (engine.database().me(), engine.runtime().random());
        let holder = Holder { member, token, is_role: restricted_role.is_some() };
        Self { engine: engine.clone(), holder, oversight: None, revocable: Vec::new() }
    }

    pub fn includes(&self, hold: &Hold) -> bool {
        hold.holder == self.holder
    }

    pub fn count_in(&self, catalog: &Catalog) -> usize {
        catalog.holds().filter(|it| self.includes(it) && it.stops_writers()).count()
    }
}

impl Drop for Holds {
    fn drop(&mut self) {
        let (engine, holder) = (self.engine.clone(), self.holder);
        self.engine.runtime().spawn(async move {
            let (database, me) = (engine.database(), engine.database().me());
            let release = |catalog: &Catalog| removal_of_all(catalog, |it| it == holder);
            while change_holds(&engine, release).await.is_err()
                && database.is_member(me).await == Ok(true)
            {
                engine.runtime().sleep(POLL_INTERVAL_MAX).await;
            }
        });
    }
}

/// A table that a `LOCK` of this run has held.
pub(crate) struct Locked {
    pub statement: u32,
    oid: u32,
    tree: TreeId,
    pub is_undone: bool,
}

/// What has become of the `LOCK`s of earlier runs.
#[derive(Default)]
pub(crate) struct TableLocks {
    /// The statements that were rolled back, and whose tables were given up. They lock nothing any more.
    undone: BTreeSet<u32>,
}

impl Work {
    /// Ends the holds that only statements which are now rolled back have asked for. What has been loaded into
    /// a table rests on its hold, so that is kept, as is that of a table which has been emptied or written anew.
    pub async fn give_up_tables(&mut self, engine: &Engine) -> Flow<()> {
        let locked = &self.attempt.effects.locked;
        let is_kept = |one: &Locked| {
            locked.iter().any(|it| it.tree == one.tree && !it.is_undone)
                || self.tape.loads.iter().any(|load| load.table == one.oid)
                || !self
                    .attempt
                    .catalog
                    .tables()
                    .any(|it| it.storage_id() == one.tree && !self.is_fresh(it.storage_id()))
        };
        let undone = locked.iter().filter(|it| it.is_undone && !is_kept(it));
        let can_run_again = self.history.is_replayable && !self.has_outgrown_replay(engine);
        let (Some(holds), true) = (&self.tape.holds, can_run_again) else {
            return Ok(());
        };
        let (trees, statements): (Vec<_>, Vec<_>) =
            undone.map(|it| (it.tree, it.statement)).unzip();
        if statements.iter().all(|it| self.tape.table_locks.undone.contains(it)) {
            return Ok(());
        }
        let is_own = |hold: &Hold| holds.includes(hold);
        let release =
            |catalog: &Catalog| removal(catalog, |it| is_own(it) && it.is_on_one_of(&trees));
        if !change_holds(engine, release).await?.holds().any(is_own) {
            self.tape.holds = None;
        }
        self.tape.table_locks.undone.extend(statements);
        Ok(())
    }

    /// Whether this run takes tables to stand still that no longer do, so that it must not go on.
    pub fn has_given_up_tables(&self) -> bool {
        self.attempt
            .effects
            .locked
            .iter()
            .any(|it| self.tape.table_locks.undone.contains(&it.statement))
    }
}

pub(crate) fn removal(catalog: &Catalog, is_void: impl Fn(&Hold) -> bool) -> Vec<Edit> {
    catalog
        .holds()
        .filter(|hold| is_void(hold))
        .map(|&hold| Edit::Remove(Object::Hold(hold)))
        .collect()
}

/// Of all that some holders have: their announcements too.
pub(crate) fn removal_of_all(catalog: &Catalog, is_meant: impl Fn(Holder) -> bool) -> Vec<Edit> {
    let announced = catalog.announcements().filter(|it| is_meant(it.holder));
    let mut edits = removal(catalog, |hold| is_meant(hold.holder));
    edits.extend(announced.map(|it| Edit::Remove(Object::Announcement(it.clone()))));
    edits
}

/// Commits the changes that `decide` makes for the current catalog, and returns the result.
pub(crate) async fn change_holds(
    engine: &Engine,
    decide: impl Fn(&Catalog) -> Vec<Edit>,
) -> Flow<Arc<Catalog>> {
    async fn attempt(
        engine: &Engine,
        transaction: &mut Transaction,
        decide: &impl Fn(&Catalog) -> Vec<Edit>,
    ) -> Flow<Arc<Catalog>> {
        let mut catalog = engine.read_catalog(transaction).await?;
        for edit in decide(&catalog) {
            catalog = write_change(transaction, &catalog, edit).await?.into();
        }
        // Whatever became of the hold, the transaction that wants it has had no effect.
        match transaction.commit().await {
            Ok(()) => Ok(catalog),
            Err(Error::Unknown) => Err(Error::Unavailable.into()),
            Err(error) => Err(error.into()),
        }
    }
    let mut transaction = engine.database().begin();
    loop {
        match attempt(engine, &mut transaction, &decide).await {
            Err(stop) if stop.is_conflict() => transaction.restart().await?,
            other => return other,
        }
    }
}

/// Takes, awaits and gives up holds for an executor's transaction.
pub struct Holding<'e, 'a> {
    pub(crate) executor: &'e mut Executor<'a>,
}

impl Holding<'_, '_> {
    /// Waits until the hold is gone. That changes the schema version, so it ends in a conflict.
    pub(crate) async fn wait_out(&mut self, hold: Hold) -> Flow<()> {
        if self.executor.origin.is_none() {
            return self.wait_briefly(hold).await;
        }
        let _blocked = self.executor.identity()?.deadline.behind_another();
        let _shown = self.executor.identity()?.activity.wait(Blockage::Table(hold.holder.token));
        let (engine, runtime) = (self.executor.engine, self.executor.engine.runtime());
        runtime.probe("sql: waited for a held table");
        self.executor.work.transaction.confirm().await?;
        let _waiting = self.executor.work.transaction.stopwatch().wait(Wait::HeldTable);
        let mut wait = self.executor.locking().begin_waiting();
        self.executor.work.locks.note_awaited_hold(Some(hold.holder.token));
        let mut catalog = engine.current_catalog().await?;
        while catalog.hold_on(hold.target) == Some(hold) {
            // In a copy, only the primary knows whether the holder lives.
            let database = engine.database();
            if database.is_primary() && !database.is_member(hold.holder.member).await? {
                runtime.probe("sql: removed the hold of a dead instance");
                change_holds(engine, |catalog| {
                    removal_of_all(catalog, |other| other.member == hold.holder.member)
                })
                .await?;
                break;
            } else if !database.is_primary()
                && runtime.now() > wait.started + engine.settings().request_limit
            {
                // The primary may be gone.
                self.executor.work.locks.note_awaited_hold(None);
                return Err(Error::Unavailable.into());
            }
            let pause = poll_pause(runtime.now() - wait.started);
            self.executor.locking().go_on_waiting(&mut wait, pause).await?;
            catalog = engine.catalogs().poll(engine).await?;
        }
        self.executor.work.locks.note_awaited_hold(None);
        Err(Stop::Retry(RetryCause::TableLock))
    }

    /// Forwarded work that waited at its origin would then run there, and all of it at once.
    async fn wait_briefly(&mut self, hold: Hold) -> Flow<()> {
        let (engine, runtime) = (self.executor.engine, self.executor.engine.runtime());
        self.executor.work.transaction.abandon_prefetch();
        let (started, _waiting) =
            (runtime.now(), self.executor.work.transaction.stopwatch().wait(Wait::HeldTable));
        let limit = match &self.executor.work.request {
            request if request.is_interactive => Duration::ZERO,
            request if request.is_chained => request.patience,
            _ => WAIT_ON_HUB,
        };
        while runtime.now() - started < limit && !engine.database().has_evicted(hold.holder.member)
        {
            runtime.sleep(poll_pause(runtime.now() - started)).await;
            if engine.catalogs().poll(engine).await?.hold_on(hold.target) != Some(hold) {
                break;
            }
        }
        Err(Stop::declined(Decline::TableLock))
    }

    /// For a `LOCK` in a mode that keeps writers out.
    pub(crate) async fn hold_locked_tables(
        &mut self,
        tables: &[Arc<Table>],
        is_shared: bool,
    ) -> Flow<()> {
        let statement = self.executor.work.attempt.statement;
        if self.executor.work.tape.table_locks.undone.contains(&statement) {
            return Ok(());
        }
        self.executor.require_draft(tables)?;
        if is_shared { self.hold_beside_others(tables).await } else { self.hold(tables).await }?;
        let locked = |it: &Arc<Table>| Locked {
            statement,
            oid: it.oid,
            tree: it.storage_id(),
            is_undone: false,
        };
        self.executor.work.attempt.effects.locked.extend(tables.iter().map(locked));
        Ok(())
    }

    /// Keeps other writers out of the tables. The first time, that ends in a conflict.
    pub async fn hold(&mut self, tables: &[Arc<Table>]) -> Flow<()> {
        self.executor.identity()?;
        let mut trees = Vec::new();
        for table in tables {
            self.executor.await_access(table).await?;
            trees.extend(
                (!self.executor.is_held(table) && !trees.contains(&table.storage_id()))
                    .then_some(table.storage_id()),
            );
        }
        if trees.is_empty() { Ok(()) } else { self.hold_and_restart(&trees).await }
    }

    /// The same for one who waits for no other holder.
    async fn hold_beside_others(&mut self, tables: &[Arc<Table>]) -> Flow<()> {
        let (engine, role) = (self.executor.engine, self.executor.work.restricted_role());
        let mut targets = Vec::new();
        for table in tables {
            let shared = |token| HoldTarget::Shared(table.storage_id(), token);
            let own = self
                .executor
                .hold_token()
                .and_then(|token| self.executor.catalog().hold_on(shared(token)));
            if own.is_none() && self.executor.others_hold_on(table).is_none() {
                self.executor.await_access(table).await?;
                targets.extend(
                    (!self.executor.is_held(table))
                        .then_some(HoldTarget::Table(table.storage_id())),
                );
            } else if own.is_none() && !self.executor.is_held(table) {
                let holds =
                    self.executor.work.tape.holds.get_or_insert_with(|| Holds::new(engine, role));
                targets.push(shared(holds.holder.token));
            }
        }
        if targets.is_empty() {
            return Ok(());
        }
        self.executor.work.transaction.confirm().await?;
        // If another has come first to keep writers out, the next run sees that.
        if let Some(obstacle) = self.try_hold(&targets, Exclusion::Writers).await?
            && !obstacle.stops_writers()
        {
            return self.wait_out(obstacle).await;
        }
        self.executor.work.tape.spending.forgive_other_steps();
        Err(Stop::Retry(RetryCause::TableLock))
    }

    pub(crate) async fn hold_and_restart(&mut self, trees: &[TreeId]) -> Flow<()> {
        // This lets go of the page that the other transaction is about to change.
        self.executor.work.transaction.confirm().await?;
        let bars_readers =
            self.executor.work.draft.as_ref().is_some_and(|it| it.holds_first && it.reads_others);
        let excludes = if bars_readers { Exclusion::Readers } else { Exclusion::Writers };
        match self.try_hold(trees, excludes).await? {
            Some(obstacle) => self.wait_out(obstacle).await,
            None => {
                self.executor.work.tape.spending.forgive_other_steps();
                Err(Stop::Retry(RetryCause::TableLock))
            }
        }
    }

    /// For a slow transaction that keeps losing to the writers of a table that it writes too: all the tables that it
    /// has written and does not hold yet. There are none if holding them would not help.
    pub fn tables_of_rivals(&self) -> Vec<TreeId> {
        let Work { transaction, attempt: Attempt { catalog, written, .. }, .. } =
            &*self.executor.work;
        let is_shared = |table: &&Arc<Table>| {
            written.contains(&table.storage_id()) && !self.executor.is_held(table)
        };
        let tables = Vec::from_iter(catalog.tables().filter(is_shared));
        let is_contested = |tree| tables.iter().any(|it| it.trees().any(|own| own == tree));
        let helps = transaction.changed_tree().is_some_and(is_contested);
        tables.iter().filter(|_| helps).map(|table| table.storage_id()).collect()
    }

    /// Holds those tables, and forgets the attempt.
    pub async fn hold_against_rivals(&mut self) -> Flow<()> {
        let trees = self.tables_of_rivals();
        self.executor.engine.runtime().probe("sql: a starving transaction held its tables");
        self.executor.work.transaction.rewind();
        // If another has one of them, the next attempt waits for that.
        self.try_hold(&trees, Exclusion::Writers).await.map(drop)
    }

    /// For a run that has lost after so long. The next will have a turn, which is like a short hold.
    pub async fn rest_before_turn(&mut self, run_time: Duration) -> Flow<()> {
        let Work { transaction, tape, attempt: Attempt { catalog, written, .. }, .. } =
            &*self.executor.work;
        let is_lent = |it: &Arc<Table>| {
            written.contains(&it.storage_id()) && self.executor.work.title_to(it) < Title::Full
        };
        // A run that has only waited for a hold was not slow.
        let needs_rest = transaction.changed_tree().is_some()
            && !tape.has_holds()
            && catalog.tables().any(is_lent);
        let Some(role) = self.executor.work.restricted_role().filter(|_| needs_rest) else {
            return Ok(());
        };
        let (engine, limit) =
            (self.executor.engine, self.executor.engine.database().settings().turn_limit);
        engine.runtime().probe("sql: a role rested before a turn");
        self.executor.work.transaction.let_go();
        self.rest(role).await?;
        engine.rests().reserve(role, engine.runtime().now(), run_time.min(limit));
        Ok(())
    }

    /// Any role may change its own password, and each change of the catalog makes all transactions start again.
    pub(crate) async fn rest_before_own_change(&mut self) -> Flow<()> {
        let is_first =
            !self.executor.catalog().is_private && !self.executor.work.answers.is_replaying();
        let Some(role) = self.executor.work.restricted_role().filter(|_| is_first) else {
            return Ok(());
        };
        self.executor.work.transaction.confirm_midway().await?;
        self.rest(role).await?;
        self.executor.engine.rests().reserve(
            role,
            self.executor.engine.runtime().now(),
            OWN_CHANGE_SPAN,
        );
        Ok(())
    }

    /// Before a draft runs again, it keeps other drafts from spoiling it once more. Otherwise large work
    /// would soon have to keep all writers out, only to get past other large work.
    pub async fn keep_other_drafts_out(&mut self) -> Flow<()> {
        self.release_guarded_tables().await?;
        let trees = self.executor.work.draft().contested();
        self.hold_before_attempt(&trees, Exclusion::Drafts).await
    }

    pub(crate) async fn hold_before_attempt(
        &mut self,
        targets: &[impl Copy + Into<HoldTarget>],
        excludes: Exclusion,
    ) -> Flow<()> {
        while !targets.is_empty()
            && let Some(obstacle) = self.try_hold(targets, excludes).await?
        {
            self.executor.engine.runtime().probe("sql: a draft waited for another before its run");
            match self.wait_out(obstacle).await {
                Err(stop) if !stop.is_conflict() => return Err(stop),
                _ => {}
            }
        }
        Ok(())
    }

    /// Commits holds on all the targets, or else returns another's that is in the way. Those that the
    /// transaction has already come to exclude as much.
    pub(crate) async fn try_hold(
        &mut self,
        targets: &[impl Copy + Into<HoldTarget>],
        excludes: Exclusion,
    ) -> Flow<Option<Hold>> {
        let (engine, targets) =
            (self.executor.engine, Vec::from_iter(targets.iter().map(|&it| it.into())));
        let overseen = self.role_to_oversee(&targets, excludes);
        if let Some((role, _)) = overseen {
            Box::pin(self.rest(role)).await?;
        }
        let role = self.executor.work.restricted_role();
        let holder =
            self.executor.work.tape.holds.get_or_insert_with(|| Holds::new(engine, role)).holder;
        self.executor.identity()?.activity.note_hold(Some(holder.token));
        let is_mine = |hold: &Hold| hold.holder == holder;
        let obstacle = |catalog: &Catalog| {
            let backup = backup_in(engine, catalog).filter(|_| excludes == Exclusion::Readers);
            targets.iter().filter_map(|&it| catalog.hold_on(it)).find(|it| !is_mine(it)).or(backup)
        };
        let all_or_none = |catalog: &Catalog| {
            let own = catalog.holds().filter(|hold| is_mine(hold)).map(|hold| hold.target);
            let lacks = |&target: &HoldTarget| {
                catalog.hold_on(target).is_none_or(|it| it.excludes < excludes)
            };
            let wanted = targets
                .iter()
                .copied()
                .chain(own)
                .filter(|_| obstacle(catalog).is_none())
                .filter(lacks);
            wanted
                .map(|target| Edit::Put(Object::Hold(Hold { target, holder, excludes })))
                .collect()
        };
        let catalog = change_holds(engine, all_or_none).await?;
        let obstacle = obstacle(&catalog);
        if obstacle.is_none() && excludes == Exclusion::Readers {
            let own = catalog.holds().filter(|hold| is_mine(hold) && holder.is_role);
            let holds = self.executor.work.tape.holds.as_mut().expect("it has just held");
            holds.revocable = own.filter_map(|hold| hold.target.table()).collect();
        }
        if let Some(role) = overseen.filter(|_| obstacle.is_none()) {
            let oversight = Oversight::start(engine, role, holder.token, self.executor.identity()?);
            self.executor.work.tape.holds.as_mut().expect("it has just held").oversight =
                Some(oversight);
        }
        Ok(obstacle)
    }

    /// Another of the role's sessions may earn it a further rest meanwhile.
    ///
    /// It does not rest with locks that its client has yet to hear of. If it had any, it must run again.
    pub(super) async fn rest(&mut self, role: Oid) -> Flow<()> {
        let mut has_let_go = false;
        loop {
            let elsewhere = rest_of(self.executor.engine, role).await;
            // Another session of this instance may have begun its turn while the members were asked.
            match elsewhere.max(
                self.executor.engine.rests().left_of(role, self.executor.engine.runtime().now()),
            ) {
                Duration::ZERO => {
                    return if has_let_go {
                        Err(Stop::Retry(RetryCause::YieldedLocks))
                    } else {
                        Ok(())
                    };
                }
                left => {
                    let Work { transaction, locks, history, .. } = &mut *self.executor.work;
                    let has_real_locks = transaction.notes().real > transaction.notes().told;
                    has_let_go |=
                        history.is_replayable && locks.yield_untold(false) && has_real_locks;
                    self.executor.sleep(left).await?
                }
            }
        }
    }

    pub(crate) fn weakest_title(&self, targets: &[impl Copy + Into<HoldTarget>]) -> Option<Title> {
        let catalog =
            self.executor.work.draft.as_ref().map_or(self.executor.catalog(), |draft| &draft.base);
        let title_to = |target: HoldTarget| {
            let Some(tree) = target.table() else { return Title::Lent };
            let table = catalog.tables().find(|it| it.storage_id() == tree);
            match table {
                Some(table) => self.executor.work.title_to(table),
                None => Title::Lent,
            }
        };
        targets.iter().map(|&it| title_to(it.into())).min()
    }

    /// The transaction's role and the terms, if with these holds it would need oversight, or a stricter one.
    fn role_to_oversee(&self, targets: &[HoldTarget], excludes: Exclusion) -> Option<(Oid, Terms)> {
        let role = self.executor.work.restricted_role()?;
        let old =
            self.executor.terms().unwrap_or(Terms { title: Title::Full, stops_writers: false });
        let title = self.weakest_title(targets)?.min(old.title);
        let stops_writers = old.stops_writers || excludes > Exclusion::Drafts;
        let is_stricter =
            title < old.title || (title == Title::Inserter && stops_writers && !old.stops_writers);
        is_stricter.then_some((role, Terms { title, stops_writers }))
    }

    /// None of a role's statements may run while it holds a table that it only reads.
    async fn release_guarded_tables(&mut self) -> Flow<()> {
        let trees = self.executor.work.draft().guarded.clone();
        if let Some(holds) = self.executor.work.tape.holds.as_ref().filter(|_| !trees.is_empty()) {
            let is_meant = |it: &Hold| holds.includes(it) && it.is_on_one_of(&trees);
            change_holds(self.executor.engine, |catalog| removal(catalog, is_meant)).await?;
        }
        Ok(())
    }

    /// The same for a run that is to go on. What it has read of a table that was held from its start is
    /// not in its footprint, so now every change of that table counts against it.
    pub(crate) async fn release_guarded_tables_midway(&mut self) -> Flow<()> {
        let (base, guarded) =
            (self.executor.work.draft().base.clone(), self.executor.work.draft().guarded.clone());
        for tree in guarded {
            if base.hold_on(tree).is_some_and(|it| self.executor.is_mine(it) && it.stops_writers())
            {
                self.executor.work.transaction.read_whole(tree);
            }
        }
        self.release_guarded_tables().await
    }

    /// For one that waits for a lock, in a cycle: gives up its holds, if they only keep its rivals away. It must then
    /// run again.
    pub(super) fn yield_holds(&mut self) -> bool {
        let work = &mut *self.executor.work;
        let are_unasked =
            work.attempt.effects.locked.is_empty() && !work.attempt.catalog.is_private;
        let has_yielded =
            work.tape.holds.take_if(|_| are_unasked && work.history.is_replayable).is_some();
        self.executor
            .origin
            .iter()
            .filter(|_| has_yielded)
            .for_each(|it| it.identity.activity.note_hold(None));
        has_yielded
    }

    /// Gives up a draft's holds before it waits or runs again, unless it had some at its snapshot:
    /// it has kept nothing of what it read of those tables.
    pub(crate) fn release_late_holds(&mut self) {
        let base = self.executor.work.draft().base.clone();
        if !base.holds().any(|&hold| self.executor.is_mine(hold) && hold.stops_writers()) {
            self.executor.work.tape.holds = None;
            self.executor.origin.iter().for_each(|origin| origin.identity.activity.note_hold(None));
        }
    }
}

pub(crate) fn poll_pause(waited: Duration) -> Duration {
    (waited / 8).clamp(Duration::from_millis(1), POLL_INTERVAL_MAX)
}
