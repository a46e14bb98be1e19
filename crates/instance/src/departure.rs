//! Leaving the cluster of one's own accord.
//!
//! No promise rests on any of this: an instance may die at any step, and is then recovered like any
//! other. A drain only spares the others that recovery, and its own clients an unknown outcome.

use std::time::Duration;

use conclave_cluster::ProposeError;
use conclave_runtime::{Instant, Runtime, Watched};
use conclave_transaction::Handover;
use futures::future::BoxFuture;

use crate::Stack;

/// Kept for ending the last connections, leaving the cluster and exiting.
const EXIT_ALLOWANCE: Duration = Duration::from_secs(10);
/// For handing back the unused values of sequences. Those that are left over are skipped, as after a crash.
const SEQUENCES_LIMIT: Duration = Duration::from_secs(1);

/// How an instance is to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stop {
    /// Lets open transactions finish, and hands its pages and roles to the instances that stay.
    Drain,
    /// Ends open transactions, and leaves after a checkpoint. For when all instances stop.
    Now,
}

/// How long each step of a departure may take.
#[derive(Clone, Debug)]
pub struct DepartureSettings {
    /// For the transactions that are open when a drain begins.
    pub grace: Duration,
    /// For the hub's standby to copy the pages that are in use.
    pub standby_limit: Duration,
    /// For the whole drain, up to the exit. The steps after the handing over have their time kept for them.
    pub drain_limit: Duration,
    /// For the checkpoint of an instance that has not drained.
    pub checkpoint_limit: Duration,
    /// For telling the others where it has written. It writes nothing meanwhile.
    pub handover_limit: Duration,
}

impl Default for DepartureSettings {
    fn default() -> Self {
        Self {
            grace: Duration::from_secs(10),
            standby_limit: Duration::from_secs(20),
            drain_limit: Duration::from_secs(120),
            checkpoint_limit: Duration::from_secs(15),
            handover_limit: Duration::from_millis(500),
        }
    }
}

/// Takes an instance that is being removed off duty. Returns false if it must stay, as all others are leaving too.
pub(crate) async fn may_be_removed(stack: &Stack, settings: &DepartureSettings) -> bool {
    let Stack { runtime, router, membership, .. } = stack;
    let _ = runtime.timeout(settings.standby_limit, router.await_warm_spare()).await;
    let is_last = matches!(membership.drain_unless_last().await, Err(ProposeError::Refused(_)));
    if is_last {
        tracing::warn!("this instance was asked to leave, and stays, as no other serves");
        router.stay();
    }
    !is_last
}

pub(crate) struct Departure<'a> {
    pub runtime: &'a Runtime,
    pub sql: &'a conclave_wire::Server,
    pub stop: &'a Watched<Option<Stop>>,
    pub settings: &'a DepartureSettings,
}

impl Departure<'_> {
    pub async fn leave(&self, stack: &Stack) {
        let DepartureSettings { drain_limit, checkpoint_limit, .. } = *self.settings;
        let deadline =
            self.runtime.now() + drain_limit.saturating_sub(checkpoint_limit + EXIT_ALLOWANCE);
        let is_drained = tokio::select! {
            biased;
            _ = self.stop.wait_until(|&stop| stop == Some(Stop::Now)) => false,
            () = self.out_of_contact(stack) => false,
            drained = self.runtime.timeout_at(deadline, self.drain(stack)) => {
                drained.unwrap_or(false)
            }
        };
        if !is_drained {
            self.runtime.probe("instance: left without draining");
            self.sql.drain(Duration::ZERO).await;
            self.hand_back_sequences(stack).await;
            self.take_last_checkpoint(stack).await;
        }
        let before_images = if is_drained {
            self.send_before_images(stack, deadline + checkpoint_limit).await
        } else {
            None
        };
        let hand_over = async {
            // From here on this instance writes to no disk.
            if let (Ok(()), Some(before_images)) = (stack.group.hand_over().await, before_images) {
                before_images.seal().await;
            }
        };
        let _ = self.runtime.timeout(self.settings.handover_limit, hand_over).await;
        stack.membership.leave().await;
    }

    /// So that long reports on other instances go on.
    async fn send_before_images(&self, stack: &Stack, deadline: Instant) -> Option<Handover> {
        let sending = stack.database.hand_over_before_images();
        tokio::select! {
            biased;
            _ = self.stop.wait_until(|&stop| stop == Some(Stop::Now)) => None,
            () = self.out_of_contact(stack) => None,
            sent = self.runtime.timeout_at(deadline, sending) => sent.ok()?,
        }
    }

    /// Returns whether other instances now have everything.
    async fn drain(&self, stack: &Stack) -> bool {
        let (membership, started) = (&stack.membership, self.runtime.now());
        let go_off_duty = async {
            let standby = stack.router.await_warm_spare();
            let _ = self.runtime.timeout(self.settings.standby_limit, standby).await;
            membership.drain().await
        };
        let files = self.runtime.timeout(self.settings.grace, stack.file_commands.write());
        let (clients_left, ..) =
            tokio::join!(biased; self.sql.drain(self.settings.grace), go_off_duty, files);
        self.hand_back_sequences(stack).await;
        let pages = stack.pages.statistics().cached_pages;
        tracing::info!(clients_left, pages, "handing over");
        self.runtime.probe("instance: step off duty");
        let is_drained = tokio::select! {
            biased;
            () = self.nobody_stays(stack) => false,
            outcome = stack.pages.hand_over(stack.router.heir_of(membership.me())) => outcome.is_ok(),
        };
        if is_drained {
            self.runtime.probe("instance: step drained");
            tracing::info!(elapsed = ?(self.runtime.now() - started), "drained");
        }
        is_drained
    }

    async fn hand_back_sequences(&self, stack: &Stack) {
        if stack.membership.in_contact() {
            let handing: BoxFuture<()> = Box::pin(stack.engine.hand_back_sequences());
            let _ = self.runtime.timeout(SEQUENCES_LIMIT, handing).await;
        }
    }

    /// Also returns on eviction.
    async fn nobody_stays(&self, Stack { membership, .. }: &Stack) {
        let mut view = Ok(membership.view());
        while let Some(current) = view.ok().filter(|view| !view.is_closing()) {
            view = membership.view_after(current.epoch).await;
        }
    }

    async fn out_of_contact(&self, Stack { membership, .. }: &Stack) {
        while membership.in_contact() {
            self.runtime.sleep(membership.settings().beat_period).await;
        }
    }

    /// This spares whoever recovers this instance's pages most of the reading.
    async fn take_last_checkpoint(&self, stack: &Stack) {
        let checkpoint =
            self.runtime.timeout(self.settings.checkpoint_limit, stack.pages.checkpoint());
        let is_done = tokio::select! {
            biased;
            () = self.out_of_contact(stack) => false,
            outcome = checkpoint => matches!(outcome, Ok(Ok(()))),
        };
        if !is_done {
            tracing::warn!("leaving without a last checkpoint");
        }
    }
}
