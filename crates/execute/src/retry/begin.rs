//! Between two attempts: what the policy is told, and carrying out what it has chosen.

use std::sync::Arc;

use conclave_plan::catalog::Table;
use conclave_plan::stop::{Abort, Flow, Stop, snapshot_too_old};
use conclave_value::SqlState;

use super::{Facts, IngestedRuns, Loss, Next, Reads, Start, Strategy};
use crate::Engine;
use crate::large::bulk_transaction::LogOfDeletes;
use crate::lifetimes::Attempt;
use crate::replay::read_committed::StatementStart;
use crate::work::Work;

/// What only the session knows, and the next attempt may need.
pub struct Groundwork<'a> {
    /// Where the new statements of `READ COMMITTED` began.
    pub statements: Option<&'a mut StatementStart>,
    /// For a transaction that becomes a bulk transaction: all that it will use, if that can be told.
    pub tables: Option<Vec<Arc<Table>>>,
    /// See [`Facts::was_snapshot_too_old`].
    pub was_snapshot_too_old: bool,
}

impl Work {
    /// Those that need no knowledge of the session or of the steps.
    pub fn facts(&self) -> Facts {
        Facts {
            is_replayable: self.history.is_replayable,
            spends_a_copy: self.tape.spends_a_copy(),
            expects_writes: self.history.expects_writes,
            has_anchor: self.transaction.has_anchor(),
            was_snapshot_too_old: self.transaction.is_snapshot_too_old()
                && !self.is_bulk_transaction(),
            may_need_its_plans: self.may_need_its_plans(),
            ingested_runs: match self.bulk_transaction.as_deref() {
                Some(bulk_transaction) if bulk_transaction.has_ingested_a_delete => {
                    IngestedRuns::WithDeletes
                }
                Some(bulk_transaction) if bulk_transaction.has_ingested => {
                    IngestedRuns::WithoutDeletes
                }
                _ => IngestedRuns::None,
            },
            has_spilled_log_of_deletes: self.history.log_of_deletes == LogOfDeletes::Spilled,
            ..Facts::default()
        }
    }

    /// That of the attempt which is under way or has just ended.
    pub fn strategy(&self) -> Strategy {
        self.strategy
    }

    /// The one way to start again. The caller has waited as `next` says, and has found that the attempt is to run here.
    pub async fn begin_attempt(
        &mut self,
        engine: &Engine,
        next: &Next,
        groundwork: Groundwork<'_>,
    ) -> Flow<()> {
        let (was_bulk, was_on_snapshot) =
            (self.is_bulk_transaction(), self.transaction.is_on_snapshot());
        self.note_use_of_locked_rows(engine);
        if next.strategy.space() > self.strategy.space() {
            self.tape.loads.clear();
        }
        self.strategy = next.strategy;
        if next.strategy.reads() == Reads::Bulk && !was_bulk {
            engine.runtime().probe("sql: a transaction became a draft");
            self.start_bulk_transaction(engine, groundwork.tables);
        }
        if next.forgives_other_steps {
            self.tape.spending.forgive_other_steps();
        }
        if next.loss != Loss::Free {
            self.tape.spending.lose_attempt()?;
        }
        match (next.from, next.loss) {
            (Start::NewStatements, loss) => {
                let start = groundwork.statements.expect("they can be repeated");
                self.repeat_statements(engine, start, loss).await?;
            }
            (Start::TransactionOnItsSnapshot, _) => {
                let old_reads = self.attempt.effects.old_reads.take();
                self.replace_attempt(engine);
                self.attempt.effects.old_reads = old_reads;
                self.transaction.rewind_on_snapshot();
            }
            (Start::Transaction, Loss::Free | Loss::Counted) => {
                self.replace_attempt(engine);
                self.transaction.rewind();
            }
            (Start::Transaction, Loss::Defeat) => {
                let outcome = self.restart_after_defeat(engine).await;
                if groundwork.was_snapshot_too_old && outcome.as_ref().is_err_and(is_starved) {
                    return Err(Stop::Abort(Abort::Lost(snapshot_too_old())));
                }
                outcome?;
                // A long query has asked for a snapshot or for a wider one, or a write to leave it.
                if !was_bulk && (was_on_snapshot || self.will_read_snapshot()) {
                    self.tape.spending.forgive_other_steps();
                }
            }
        }
        Ok(())
    }

    async fn restart_after_defeat(&mut self, engine: &Engine) -> Flow<()> {
        if self.answers.given().is_some() {
            engine.runtime().probe("sql: replayed an interactive transaction");
        }
        if self.is_bulk_transaction() {
            // A bulk transaction has no pages to take measures on.
            Box::pin(self.learn_extents(engine)).await?;
            self.lose_bulk_transaction(engine)?;
            self.replace_attempt(engine);
            self.transaction.rewind();
        } else {
            self.replace_attempt(engine);
            self.transaction.restart().await?;
        }
        if self.history.expects_writes {
            self.transaction.expect_writes();
        }
        Ok(())
    }

    fn replace_attempt(&mut self, engine: &Engine) {
        self.review_anchor();
        self.answers.restart();
        self.tape.rewind();
        self.attempt = Attempt::new(engine.latest_catalog(), self.initial_configuration().clone());
        self.follow_configuration();
    }
}

fn is_starved(stop: &Stop) -> bool {
    matches!(stop, Stop::Abort(Abort::Lost(error)) if error.state == SqlState::SERIALIZATION_FAILURE)
}
