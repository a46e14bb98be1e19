//! In `READ COMMITTED`, a conflict has only the new steps run again.

use conclave_execute::Engine;
use conclave_execute::executor::Origin;
use conclave_plan::stop::Retry;
use conclave_plan::stop::{Flow, Stop};
use conclave_syntax::ast::TransactionControl::Rollback;
use conclave_transaction::AccessSet;

use crate::script::{Ended, Phase, Script};
use crate::step::Step;

impl Script {
    #[inline]
    pub(crate) async fn attempt_at_level(
        &mut self,
        engine: &Engine,
        origin: Option<&mut Origin<'_>>,
        start: usize,
        access_set: &AccessSet,
    ) -> Flow<Ended> {
        match start > 0 && self.work.is_read_committed() {
            true => Box::pin(self.attempt_new_steps(engine, origin, access_set)).await,
            false => self.attempt(engine, origin, start, access_set).await,
        }
    }

    /// Runs the new steps, and after a conflict only those again, as long as that can be done.
    async fn attempt_new_steps(
        &mut self,
        engine: &Engine,
        mut origin: Option<&mut Origin<'_>>,
        access_set: &AccessSet,
    ) -> Flow<Ended> {
        let mut start = None;
        let only_rolls_back = self.new_steps().iter().all(|it| it.control() == Some(&Rollback));
        if !self.block.is_failed && !only_rolls_back {
            start = self.work.forget_answered_reads(engine).await?;
        }
        let has_portals = !self.work.attempt.portals.is_empty();
        let can_be_undone = |it: &Step| it.can_be_undone() || (it.is_fetch() && !has_portals);
        start.take_if(|_| !self.new_steps().iter().all(can_be_undone));
        let savepoints = self.block.savepoint_count();
        loop {
            let outcome = self.attempt(engine, origin.as_deref_mut(), self.first, access_set).await;
            let (Err(stop), Some(start)) = (&outcome, &mut start) else { return outcome };
            if matches!(stop, Stop::Retry(Retry::Conflict)) {
                self.phase = Phase::Running;
            }
            if !self.work.retry_statements(engine, start, stop).await? {
                return outcome;
            }
            self.block.reopen(savepoints);
        }
    }
}
