//! Lets a transaction reserve a block of a sequence, as by `setval(s, nextval(s) + n)`, although others keep drawing.
//!
//! Each of their draws before its commit costs it a run (`place`). So in the end it runs under a hold on the sequence's
//! tree, and they wait. **No value rests on that hold:** the commit checks the sequence just as it does without one.
//! It may thus end at any time, and does once the `setval` is carried out, when its transaction falls idle, or when a waiter
//! finds itself in a cycle.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Exclusion, Object, Sequence, SequenceId};
use conclave_plan::stop::Flow;
use conclave_syntax::ast::Privilege;
use conclave_transaction::TreeId;

use crate::Engine;
use crate::executor::Executor;
use crate::locks::hold::{change_holds, removal};
use crate::locks::oversight::Title;
use crate::work::Work;

/// One draw may have come by chance.
const LOSSES_BEFORE_HOLDING: u32 = 2;

#[derive(Default)]
pub struct Contests {
    /// How many runs the draws from each sequence have cost it, since its `setval` was last carried out.
    losses: BTreeMap<SequenceId, u32>,
    /// The sequences' trees for which it has asked for holds.
    held: Vec<TreeId>,
}

impl Contests {
    pub(crate) fn note_loss(&mut self, sequence: SequenceId) {
        *self.losses.entry(sequence).or_default() += 1;
    }

    pub(crate) fn note_win(&mut self, sequence: SequenceId) {
        self.losses.remove(&sequence);
    }

    pub(crate) fn may_hold(&self, tree: TreeId) -> bool {
        self.held.contains(&tree)
    }

    pub fn is_open(&self) -> bool {
        !self.losses.is_empty() || !self.held.is_empty()
    }
}

impl Work {
    /// Whether it has holds other than on sequences.
    pub(crate) fn holds_tables(&self) -> bool {
        let (Some(holds), contests) = (&self.tape.holds, &self.tape.contests) else { return false };
        contests.held.is_empty()
            || self.catalog.holds().any(|it| {
                holds.includes(it) && !it.target.table().is_some_and(|it| contests.may_hold(it))
            })
    }

    /// For a transaction that is about to wait for its client.
    pub async fn end_contests(&mut self, engine: &Engine) -> Flow<()> {
        self.tape.contests.losses.clear();
        self.release_sequences(engine).await
    }

    pub async fn release_sequences(&mut self, engine: &Engine) -> Flow<()> {
        let trees = self.tape.contests.held.clone();
        if let Some(holds) = self.tape.holds.as_ref().filter(|_| !trees.is_empty()) {
            let release = |catalog: &Catalog| {
                removal(catalog, |it| holds.includes(it) && it.is_on_one_of(&trees))
            };
            if !change_holds(engine, release).await?.holds().any(|it| holds.includes(it)) {
                self.tape.holds = None;
            }
        }
        self.tape.contests.held.clear();
        Ok(())
    }

    /// The writers of the tables that draw from it will wait, so a role must have the right to lock those. Large work
    /// keeps nobody out of a table that it only reads.
    fn may_stop_draws(&self, catalog: &Catalog, sequence: &Arc<Sequence>) -> bool {
        let (rights, read) =
            (catalog.rights_of(self.configuration.role.as_ref()), self.tables_only_read());
        let may_stop = |user: &Object| match user {
            Object::Table(it) => Title::of(rights, it) == Title::Full && !read.contains(&it.tree),
            _ => true,
        };
        rights.cover(&Object::Sequence(sequence.clone()), Privilege::Update)
            && catalog.dependents(&sequence.name).all(may_stop)
    }
}

impl Executor<'_> {
    /// After a conflict, holds the sequences whose draws keep ending its runs, and forgets the run. Returns false, and
    /// does nothing, if there are no more of those. One that `is_starving` does not wait for a second loss.
    pub async fn hold_contested_sequences(&mut self, is_starving: bool) -> Flow<bool> {
        let catalog = self.engine.latest_catalog();
        let losses = self.work.tape.contests.losses.iter();
        let due = losses.filter(|&(_, &count)| is_starving || count >= LOSSES_BEFORE_HOLDING);
        let sequences = due.filter_map(|(&id, _)| catalog.sequence_by_id(id));
        let trees = Vec::from_iter(
            sequences
                .filter(|it| catalog.hold_on(it.tree).is_none_or(|hold| !self.is_mine(hold)))
                .filter(|it| self.work.may_stop_draws(&catalog, it))
                .map(|it| it.tree),
        );
        if trees.is_empty() {
            return Ok(false);
        }
        self.engine.runtime().probe("sql: a starving transaction held a sequence");
        // The run may have pages that the hold's commit needs. A draft has none, and has yet to ask why it lost.
        if !self.work.is_draft() {
            self.work.transaction.rewind();
        }
        let held = &mut self.work.tape.contests.held;
        held.retain(|it| !trees.contains(it));
        held.extend(&trees);
        // If another has one of them, the next run waits for that.
        self.try_hold(&trees, Exclusion::Writers).await.map(|_| true)
    }

    /// Must precede a draw. Ends the run once another's hold is gone.
    pub(crate) async fn await_draws(&mut self, sequence: &Sequence) -> Flow<()> {
        match self.catalog().hold_on(sequence.tree) {
            Some(hold) if !self.is_mine(hold) => Box::pin(self.wait_out(hold)).await,
            _ => Ok(()),
        }
    }

    /// For a waiter in a cycle, which PostgreSQL would not have if it goes through a sequence. Returns whether it did.
    pub(crate) async fn break_hold_on_sequence(&mut self, tree: Option<TreeId>) -> Flow<bool> {
        let Some(tree) = tree else { return Ok(false) };
        if self.catalog().sequences().all(|it| it.tree != tree) {
            return Ok(false);
        }
        self.engine.runtime().probe("sql: a draw broke a hold to end a cycle");
        change_holds(self.engine, |catalog| removal(catalog, |it| it.target == tree.into()))
            .await?;
        Ok(true)
    }
}
