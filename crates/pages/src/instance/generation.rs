//! What an instance does at each change of membership.
//!
//! Every generation takes the same steps, and a newer one simply cancels them and begins again:
//!
//! 1. **Adopt.** Forget the recalls and queued requests of the last generation. Each directory partition
//!    notes what it is now unsure of, asks every member about that, and serves all else at once.
//! 2. **Begin.** Tell everyone `Begun`, and wait for theirs. The channel keeps order, so by then
//!    every page that was on its way between survivors has arrived, and no more will.
//! 3. **Reconfigure.** Repeat unanswered requests, answer the queries, and wait for everyone's answers.
//! 4. **Recover** the pages that nobody owns and that may have been lost; see `recovery`.
//! 5. **Checkpoint** for as long as the generation lasts; see `checkpoint`.
//!
//! No step finishes without every member, so a generation that some member skipped decides nothing
//! about the pages in doubt. Doubt is only ever removed by a finished step, so it carries over.

use std::sync::Arc;

use conclave_cluster::{JobKind, Stage};
use futures::{FutureExt, TryFutureExt};

use crate::error::Error;
use crate::event::Event;
use crate::instance::Instance;
use crate::peers::roster::Roster;

impl Instance {
    /// Runs until the instance is evicted. It has adopted `roster` already.
    pub(super) async fn follow_membership(
        self: Arc<Self>,
        mut roster: Arc<Roster>,
    ) -> Result<(), Error> {
        loop {
            let next = tokio::select! {
                biased;
                next = self.roster_after(&roster) => next?,
                result = self.run_generation(&roster) => return result,
            };
            roster = Arc::new(next);
            self.adopt(&roster);
        }
    }

    async fn roster_after(&self, roster: &Roster) -> Result<Roster, Error> {
        let mut view = self.context.membership.view();
        while view.duties_since == roster.generation {
            view = self.context.membership.view_after(view.epoch).await?;
        }
        if self.context.runtime.buggify("pages: hear of a generation late") {
            let delay = self
                .context
                .settings
                .patience
                .mul_f64(self.context.runtime.random_in(0..80) as f64 / 8.0);
            self.context.runtime.sleep(delay).await;
            view = self.context.membership.view();
        }
        if view.contains(self.context.me) { Ok(Roster::of(&view)) } else { Err(Error::Evicted) }
    }

    pub(super) fn adopt(self: &Arc<Self>, roster: &Arc<Roster>) {
        let generation = roster.generation;
        // Before any lock moves: see `clock`.
        self.post.clock.enter(generation);
        self.post.clock.leap(generation);
        tracing::debug!(%generation, "adopting a generation");
        self.context.observe(|| Event::Adopted { generation, members: roster.members.clone() });
        self.recovery.adopt(generation);
        self.checkpointer.adopt(generation, self.recovery.will_be_long(roster));
        self.locks.adopt(roster);
        self.recovery.say_begun(roster);
        self.open_gate(roster);
    }

    async fn run_generation(&self, roster: &Arc<Roster>) -> Result<(), Error> {
        let watch = self.context.membership.watch_job(JobKind::Recovery, &self.context.recovery);
        let reconfiguration = self.recovery.reconfigure(roster, self.checkpointer.settled_log());
        let reach = |stage| self.context.membership.reach(roster.generation, stage);
        let (reconfiguration, dead_logs) = tokio::try_join!(
            biased;
            reconfiguration.inspect(|_| reach(Stage::LocksRebuilt)).map(Ok),
            self.recovery.dead_logs(roster).inspect_ok(|_| reach(Stage::Sealed)),
        )?;
        self.checkpointer.note_dead_logs(&dead_logs);
        self.recovery.recover(roster, reconfiguration, &dead_logs).await?;
        reach(Stage::PagesRebuilt);
        drop(watch);
        self.checkpointer.run(roster, dead_logs).await
    }
}
