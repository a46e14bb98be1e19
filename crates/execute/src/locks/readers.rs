//! Open transactions that have only read a table, and the `LOCK` that must wait for them.
//!
//! A lock for each such read would cost a round trip, and make every commit to the table look at its master. So a
//! reader only lists itself on its instance. A `LOCK` in `ACCESS EXCLUSIVE` mode first gives *notice* to all members.
//! They take the lock for the readers that are listed, and new readers take it themselves. Once the table is held,
//! which has the same effect, it asks again, since a member may have joined meanwhile.
//!
//! A change of schema passes readers, which then run again as if they had begun after it. That is not so for one that
//! keeps a value which it has drawn. So it locks the *definitions* of the tables, unless it is `READ ONLY`.

use std::sync::{Arc, Weak};

use conclave_locks::{Claim, Locker, Manner, Release};
use conclave_plan::catalog::Table;
use conclave_plan::stop::Flow;
use conclave_transaction::{Lock, LockMode, SessionId, TreeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::Engine;
use crate::activity::{give_notice, withdraw_notice};
use crate::locks::taking::Locking;
use crate::work::Work;

/// Those of one instance.
#[derive(Default)]
pub(crate) struct Readers(Mutex<Lists>);

#[derive(Default)]
struct Lists {
    readers: Vec<Weak<Reader>>,
    notices: Vec<Notice>,
}

/// That a session is about to lock these tables.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Notice {
    number: u64,
    session: SessionId,
    tables: Vec<TreeId>,
}

/// Dropping it withdraws the notice of this number.
pub(super) struct GivenNotice(Engine, u64);

impl Drop for GivenNotice {
    fn drop(&mut self) {
        withdraw_notice(&self.0, self.1);
    }
}

pub(super) struct Reader {
    session: SessionId,
    /// Each with the lock that has been taken for it, if any.
    tables: Mutex<Vec<(TreeId, Option<Locker>)>>,
}

impl Reader {
    /// Leaves it with just these tables.
    pub fn set_tables(&self, trees: impl Iterator<Item = TreeId> + Clone) -> Release {
        let mut tables = self.tables.lock();
        for tree in trees.clone() {
            if tables.iter().all(|it| it.0 != tree) {
                tables.push((tree, None));
            }
        }
        let left = tables.extract_if(.., |it| trees.clone().all(|tree| tree != it.0));
        left.filter_map(|it| it.1).map(|it| it.release_all()).fold(Release::default(), Release::and)
    }

    /// Returns false if it has read the table, and cannot have the lock.
    async fn lock(&self, engine: &Engine, tree: TreeId) -> bool {
        let is_unlocked = |it: &(TreeId, Option<Locker>)| it.0 == tree && it.1.is_none();
        if !self.tables.lock().iter().any(is_unlocked) {
            return true;
        }
        engine.runtime().probe("sql: took a lock for an open reader");
        let locker = engine.locks().for_transaction(self.session);
        let claim = Claim::real(Lock::table(tree), LockMode::AccessShare);
        let manner = Manner { only_tries: true, jumps_queue: true, may_yield: false };
        let is_taken = locker.take(&[claim], manner).await.is_ok();
        let mut tables = self.tables.lock();
        let Some(entry) = tables.iter_mut().find(|it| is_unlocked(it)) else { return true };
        entry.1 = is_taken.then_some(locker);
        is_taken
    }
}

impl Readers {
    pub(super) fn add(&self, session: SessionId) -> Arc<Reader> {
        let reader = Arc::new(Reader { session, tables: Mutex::default() });
        let readers = &mut self.0.lock().readers;
        if readers.len() == readers.capacity() {
            readers.retain(|it| it.strong_count() > 0);
            readers.reserve(readers.len());
        }
        readers.push(Arc::downgrade(&reader));
        reader
    }

    /// Returns whether all other sessions that have read its tables have their locks.
    pub async fn heed(&self, engine: &Engine, notice: &Notice) -> bool {
        let readers = {
            let Lists { readers, notices } = &mut *self.0.lock();
            notices.retain(|it| it.number != notice.number);
            notices.push(notice.clone());
            Vec::from_iter(readers.iter().filter_map(Weak::upgrade))
        };
        let mut are_locked = true;
        for reader in readers.into_iter().filter(|it| it.session != notice.session) {
            for &tree in &notice.tables {
                are_locked &= reader.lock(engine, tree).await;
            }
        }
        are_locked
    }

    pub fn forget(&self, number: u64) {
        self.0.lock().notices.retain(|it| it.number != number);
    }

    fn has_notice_for(&self, engine: &Engine, tree: TreeId) -> bool {
        let notices = &mut self.0.lock().notices;
        notices.retain(|it| !engine.database().has_evicted(it.session.origin));
        notices.iter().any(|it| it.tables.contains(&tree))
    }
}

impl Work {
    /// A replay commits only if it answers the same `ROLLBACK TO` again, so nothing will rest on what this one does.
    pub(super) fn repeats_undone_statement(&self) -> bool {
        self.answers.is_replaying() && self.history.is_undone(self.attempt.statement)
    }

    /// Must precede each answer of a transaction that stays open.
    pub(super) fn share_definitions(&mut self) {
        let notes = self.transaction.notes_mut();
        if !self.attempt.configuration.is_read_only && self.tape.has_ordered_draws() {
            self.locks.choices.read.iter().for_each(|&(_, tree)| notes.add_definition(tree));
        }
    }
}

impl Locking<'_, '_> {
    /// Must precede an open transaction's reading of the table.
    pub(crate) fn note_reading(&mut self, table: &Table) {
        let (engine, work) = (self.executor.engine, &mut *self.executor.work);
        let Some(tree) = work.tree_to_lock(table) else { return };
        if work.is_read_committed() {
            work.transaction.expect_to_forget_reads_of(tree);
        }
        if work.repeats_undone_statement() {
            return;
        }
        // It is listed before it looks, so that it sees every notice that has not seen it.
        let is_new = work.locks.choices.read.iter().all(|it| it.1 != tree);
        if is_new && !engine.readers().has_notice_for(engine, tree) {
            work.locks.choices.read.push((work.attempt.statement, tree));
            work.locks.list_as_reader(engine);
        }
        if engine.readers().has_notice_for(engine, tree) {
            self.note_lock(Lock::table(tree), LockMode::AccessShare);
        }
    }

    /// Returns whether all open readers of the tables now have locks on them.
    pub(super) async fn have_readers_lock(&mut self, tables: &[TreeId]) -> Flow<bool> {
        let (engine, locks) = (self.executor.engine, &mut self.executor.work.locks);
        let new = || GivenNotice(engine.clone(), engine.runtime().random());
        let number = locks.notice.get_or_insert_with(new).1;
        let notice = Notice { number, session: locks.session(), tables: tables.to_vec() };
        Box::pin(give_notice(self.executor, notice)).await
    }
}
