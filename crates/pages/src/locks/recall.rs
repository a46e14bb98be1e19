//! Giving a page up to another instance.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use conclave_redo::Lsn;
use conclave_runtime::{Bug, Instant};
use conclave_types::NodeId;

use crate::age::Age;
use crate::cache::Round;
use crate::error::Error;
use crate::event::Event;
use crate::locks::Locks;
use crate::locks::holder::Visit;
use crate::locks::interest::Interests;
use crate::page::{Mode, PageId, Version};
use crate::peers::message::{Demand, Message, ToDirectory, ToHolder};
use crate::peers::roster::Partition;
use crate::queue::Queue;

/// How often recalls that were put off are looked at again. Most are served sooner, by the claim
/// that was in their way.
const RECONSIDER_INTERVAL: Duration = Duration::from_millis(1);

/// What the recalls of this instance are waiting for.
#[derive(Default)]
pub(super) struct Recalls {
    /// Those that claims have put off.
    deferred: Queue<PageId>,
    /// Those whose redo must first be durable up to here.
    undurable: Queue<(Lsn, PageId)>,
    /// Pages that are dirty from before this round must be written before they leave.
    closed: AtomicU64,
}

impl Recalls {
    fn is_closed(&self, dirty_since: Round) -> bool {
        dirty_since.0 < self.closed.load(Ordering::SeqCst)
    }

    pub fn reopen(&self) {
        self.closed.store(Round::BEFORE_ALL.0, Ordering::SeqCst);
    }
}

pub(crate) struct Recall {
    demand: Demand,
    age: Age,
    /// When a claim first put it off.
    deferred_at: Option<Instant>,
    /// Whether it is on the list to be reconsidered.
    is_listed: bool,
    /// Whether the claims have had their turn. From then on the page is closed to writers, or a hot
    /// page's redo would never be all durable.
    is_due: bool,
    /// Whether it has asked for the page to be written first.
    is_writing: bool,
}

impl Recall {
    pub fn new(demand: Demand, age: Age) -> Self {
        Self { demand, age, deferred_at: None, is_listed: false, is_due: false, is_writing: false }
    }

    pub fn urge(&mut self, age: Age) {
        self.age = self.age.min(age);
    }

    pub fn reconsider(&mut self) {
        self.is_listed = false;
    }

    /// Returns whether the recall has been answered. If not, something will advance the page later.
    pub fn serve(&mut self, visit: &mut Visit<'_>, interests: &mut Interests) -> bool {
        if visit.held.lock.is_none() {
            visit.locks.context.runtime.probe("pages: a recall crossed an eviction");
            visit.tell_directory(ToDirectory::Dropped);
            return true;
        }
        if !self.is_due && self.is_put_off(visit, interests) {
            return false;
        }
        self.is_due = true;
        match self.demand {
            Demand::Drop => {
                assert!(
                    !visit.held.is_owner,
                    "pages invariant 4: the owner of page {} must pass it on",
                    visit.page
                );
                visit.unlock(&mut visit.frame().contents.write());
                visit.tell_directory(ToDirectory::Dropped);
                true
            }
            Demand::Send(to, mode, warm_spare_copy) => {
                self.try_send(visit, to, mode, warm_spare_copy)
            }
        }
    }

    fn is_put_off(&mut self, visit: &Visit<'_>, interests: &mut Interests) -> bool {
        let locks = visit.locks;
        let stays_readable = matches!(self.demand, Demand::Send(_, Mode::Shared, _));
        let Some(limit) = interests.grace(self.age, stays_readable, &locks.context.settings) else {
            return false;
        };
        let now = locks.context.runtime.now();
        if now - *self.deferred_at.get_or_insert(now) >= limit {
            locks.context.runtime.probe("pages: a claim kept a page for too long");
            return false;
        }
        if !std::mem::replace(&mut self.is_listed, true) {
            locks.recalls.deferred.push(visit.page);
        }
        true
    }

    fn try_send(
        &mut self,
        visit: &mut Visit<'_>,
        to: NodeId,
        mode: Mode,
        warm_spare_copy: Option<Version>,
    ) -> bool {
        let (locks, page, frame) = (visit.locks, visit.page, visit.frame());
        let mut contents = frame.contents.write();
        if mode == Mode::Exclusive && frame.is_pinned() {
            // That may last for seconds, so the writers here go on meanwhile.
            locks.context.runtime.probe("pages: a recall waited for a straggler");
            visit.set_access(&mut contents, visit.held.lock);
            return false;
        }
        visit.set_access(&mut contents, Some(Mode::Shared));

        let durable = locks.redo.durable_position();
        if contents.logged_at > durable && !locks.context.runtime.planted(Bug("ShipBeforeRedo")) {
            locks.recalls.undurable.push((contents.logged_at, page));
            return false;
        }
        if mode == Mode::Exclusive && !self.may_pass_duty(visit) {
            return false;
        }

        let version = contents.version;
        locks.context.observe(|| Event::Left { page, version, durable });
        let dirty_since = if mode == Mode::Exclusive { frame.take_dirty() } else { None };
        if dirty_since.is_some() {
            locks.keep_past_image(page, &contents);
        }
        let transfer = Message::ToHolder(page, ToHolder::Transfer { mode, version, dirty_since });
        let (generation, to) = (visit.roster.generation, visit.roster.member(to));
        let body = (warm_spare_copy != Some(version)).then(|| contents.body());
        locks.post.send_to(generation, to, transfer, body);
        if body.is_none() {
            locks.context.runtime.probe("pages: a standby copy spared a page's transfer");
            locks.context.counters.lock_only_transfers_out.add(1);
        }
        locks.context.counters.transfers_out.add(1);
        if visit.held.has_just_arrived(locks.context.runtime.now()) {
            locks.context.counters.contended_transfers_out.add(1);
        }
        match mode {
            Mode::Shared => visit.held.lock = Some(Mode::Shared),
            Mode::Exclusive => visit.unlock(&mut contents),
        }
        true
    }

    /// Whether the duty to write the page can go to another instance now.
    fn may_pass_duty(&mut self, visit: &Visit<'_>) -> bool {
        let (locks, frame) = (visit.locks, visit.frame());
        // In this order: a page is pinned before its write ends.
        if (frame.is_writing() || frame.is_pinned())
            && !locks.context.runtime.planted(Bug("ShipWhileWriting"))
        {
            locks.context.runtime.probe("pages: a recall waited for a write");
            return false;
        }
        if frame.dirty_since().is_none_or(|since| !locks.recalls.is_closed(since)) {
            return true;
        }
        if !std::mem::replace(&mut self.is_writing, true) {
            locks.context.runtime.probe("pages: a page was written before it left");
            locks.disk_work.write_soon(visit.page);
        }
        false
    }
}

impl Locks {
    /// Once this has returned, no page that is dirty from before `round` is sent on unwritten.
    pub fn close_round(&self, round: Round) {
        self.recalls.closed.store(round.0, Ordering::SeqCst);
        // Whoever looked before the store sends under one of these locks.
        Partition::all().for_each(|partition| drop(self.holder_of(partition)));
    }

    /// Ends the deferrals whose time is up, or whose claims have begun to wait for something else.
    pub(super) async fn reconsider_recalls(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let pages = self.recalls.deferred.take().await;
            self.context.runtime.sleep(RECONSIDER_INTERVAL).await;
            pages.into_iter().for_each(|page| self.holder(page).reconsider(&self, page));
        }
    }

    /// Sends recalled pages on as their redo becomes durable.
    pub(super) async fn send_when_durable(self: Arc<Self>) -> Result<(), Error> {
        let mut waiting = Vec::new();
        loop {
            let earliest = waiting.iter().map(|&(position, _)| position).min();
            tokio::select! {
                biased;
                result = self.redo.durable(earliest.unwrap_or_default()), if earliest.is_some() => {
                    result?;
                }
                more = self.recalls.undurable.take() => waiting.extend(more),
            }
            let durable: Lsn = self.redo.durable_position();
            for (_, page) in waiting.extract_if(.., |(position, _)| *position <= durable) {
                self.holder(page).advance(&self, page);
            }
        }
    }
}
