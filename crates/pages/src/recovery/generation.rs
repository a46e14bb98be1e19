//! What an instance does at each change of membership.
//!
//! Every generation takes the same steps, and a newer one simply cancels them and begins again:
//!
//! 1. **Adopt.** Forget the recalls and queued requests of the last generation. Each directory partition
//!    notes what it is now unsure of, asks every member about that, and serves all else at once.
//! 2. **Begin.** Tell everyone `Begun`, and wait for theirs. The channel keeps order, so by then
//!    every page that was on its way between survivors has arrived, and no more will.
//! 3. **Reconfigure.** Repeat unanswered requests, answer the queries, and wait for everyone's answers.
//! 4. **Recover** the pages that nobody owns and that may have been lost; see the parent module.
//! 5. **Checkpoint** for as long as the generation lasts; see `checkpoint`.
//!
//! No step finishes without every member, so a generation that some member skipped decides nothing
//! about the pages in doubt. Doubt is only ever removed by a finished step, so it carries over.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use conclave_redo::LogSpan;
use conclave_runtime::Instant;

use crate::peers::inbox::Inbox;
use crate::peers::message::{Message, Selection, ToMember, ToPartition};
use crate::peers::roster::{Partition, Roster};
use crate::{Error, Event, Instance};

/// What the reconfiguration leaves for recovery.
pub(crate) struct Reconfiguration {
    pub started: Instant,
    /// The pages of this instance's partitions that may be lost.
    pub suspects: Vec<(Partition, Selection)>,
    /// Each member's log, as far as it can hold changes to pages that the member has passed on.
    pub live_logs: Vec<LogSpan>,
}

impl Instance {
    /// Runs until the instance is evicted. It has adopted `roster` already.
    pub(crate) async fn follow_membership(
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
        let mut view = self.membership.view();
        while view.duties_since == roster.generation {
            view = self.membership.view_after(view.epoch).await?;
        }
        if self.runtime.buggify("pages: hear of a generation late") {
            let delay = self.settings.patience.mul_f64(self.runtime.random_in(0..80) as f64 / 8.0);
            self.runtime.sleep(delay).await;
            view = self.membership.view();
        }
        if view.contains(self.me) { Ok(Roster::of(&view)) } else { Err(Error::Evicted) }
    }

    pub(crate) fn adopt(self: &Arc<Self>, roster: &Arc<Roster>) {
        let generation = roster.generation;
        tracing::debug!(%generation, "adopting a generation");
        self.observe(|| Event::Adopted { generation, members: roster.members.clone() });
        self.recovered_at.store(u64::MAX, Ordering::Relaxed);
        self.inbox.set(Inbox { generation, ..Inbox::default() });
        self.rounds.enter(generation);
        for partition in Partition::all() {
            self.directory(partition).adopt(roster.clone(), &mut &self.post);
            self.holder_of(partition).adopt(self, roster.clone());
        }
        self.loans.cancel_all();
        self.reclaim_deposits(roster);
        self.tell_all(roster, ToMember::Begun);
        self.open_gate(roster);
    }

    async fn run_generation(self: &Arc<Self>, roster: &Arc<Roster>) -> Result<(), Error> {
        let (reconfiguration, dead_logs) = tokio::try_join!(
            biased;
            self.reconfigure(roster),
            self.dead_logs(roster),
        )?;
        self.recover(roster, reconfiguration, &dead_logs).await?;
        self.run_checkpoints(roster, dead_logs).await
    }

    async fn reconfigure(self: &Arc<Self>, roster: &Roster) -> Result<Reconfiguration, Error> {
        let (started, everyone) = (self.runtime.now(), roster.nodes());
        self.await_inbox(|inbox| inbox.begun == everyone).await;
        Partition::all().for_each(|partition| self.holder_of(partition).renew_requests(self));

        for (master, partition, selection) in
            self.inbox.update(|it| std::mem::take(&mut it.queries))
        {
            // Sent under the lock, so that a later eviction cannot overtake the answer.
            let holder = self.holder_of(partition);
            let holdings = holder.holdings(selection);
            if !holdings.is_empty() {
                self.post.send(
                    roster,
                    master,
                    Message::ToPartition(partition, ToPartition::Holdings(holdings)),
                );
            }
        }
        let log = {
            let _all_finished = self.rounds.unfinished.write().await;
            self.redo.span()
        };
        self.tell_all(roster, ToMember::Answered(log));

        self.await_inbox(|inbox| inbox.answered == everyone).await;
        let end_reconfiguration = |partition| {
            Some((partition, self.directory(partition).end_reconfiguration(&mut &self.post)?))
        };
        let suspects = Partition::all().filter_map(end_reconfiguration).collect();
        Ok(Reconfiguration {
            started,
            suspects,
            live_logs: self.inbox.read(|inbox| inbox.live_logs.clone()),
        })
    }

    pub(crate) fn tell_all(&self, roster: &Roster, message: ToMember) {
        self.post.broadcast(roster, Message::ToMember(message));
    }

    pub(crate) async fn await_inbox(&self, mut condition: impl FnMut(&Inbox) -> bool) {
        self.inbox.wait_for(|inbox| condition(inbox).then_some(())).await;
    }
}
