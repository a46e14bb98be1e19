//! Giving a page up to another instance.

use std::sync::Arc;
use std::time::Duration;

use conclave_redo::Lsn;
use conclave_runtime::{Bug, Instant};
use conclave_types::NodeId;

use crate::locks::age::Age;
use crate::locks::holder::Visit;
use crate::locks::interest::Interests;
use crate::page::{Mode, Version};
use crate::peers::message::{Demand, Message, ToDirectory, ToHolder};
use crate::{Error, Event, Instance};

/// How often recalls that were put off are looked at again. Most are served sooner, by the claim
/// that was in their way.
const RECONSIDER_INTERVAL: Duration = Duration::from_millis(1);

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
            visit.instance.runtime.probe("pages: a recall crossed an eviction");
            visit.tell_directory(ToDirectory::Dropped);
            return true;
        }
        if !self.is_due && self.is_put_off(visit, interests) {
            return false;
        }
        self.is_due = true;
        match self.demand {
            Demand::Drop => {
                assert!(!visit.held.is_owner, "the owner of page {} must pass it on", visit.page);
                visit.unlock(&mut visit.frame().contents.write());
                visit.tell_directory(ToDirectory::Dropped);
                true
            }
            Demand::Send(to, mode, standby_copy) => self.try_send(visit, to, mode, standby_copy),
        }
    }

    fn is_put_off(&mut self, visit: &Visit<'_>, interests: &mut Interests) -> bool {
        let instance = visit.instance;
        let stays_readable = matches!(self.demand, Demand::Send(_, Mode::Shared, _));
        let Some(limit) = interests.grace(self.age, stays_readable, &instance.settings) else {
            return false;
        };
        let now = instance.runtime.now();
        if now - *self.deferred_at.get_or_insert(now) >= limit {
            instance.runtime.probe("pages: a claim kept a page for too long");
            return false;
        }
        if !std::mem::replace(&mut self.is_listed, true) {
            instance.deferred_recalls.push(visit.page);
        }
        true
    }

    fn try_send(
        &mut self,
        visit: &mut Visit<'_>,
        to: NodeId,
        mode: Mode,
        standby_copy: Option<Version>,
    ) -> bool {
        let (instance, page, frame) = (visit.instance, visit.page, visit.frame());
        let mut contents = frame.contents.write();
        visit.set_access(&mut contents, Some(Mode::Shared));

        let durable = instance.redo.durable_position();
        if contents.logged_at > durable && !instance.runtime.planted(Bug::ShipBeforeRedo) {
            instance.undurable_recalls.push((contents.logged_at, page));
            return false;
        }
        if mode == Mode::Exclusive && !self.may_pass_duty(visit) {
            return false;
        }

        let version = contents.version;
        instance.observe(|| Event::Left { page, version, durable });
        let dirty_since = if mode == Mode::Exclusive { frame.take_dirty() } else { None };
        let transfer = Message::ToHolder(page, ToHolder::Transfer { mode, version, dirty_since });
        let (generation, to) = (visit.roster.generation, visit.roster.member(to));
        let body = (standby_copy != Some(version)).then(|| contents.body());
        instance.post.send_to(generation, to, transfer, body);
        if body.is_none() {
            instance.runtime.probe("pages: a standby copy spared a page's transfer");
            instance.counters.lock_only_transfers_out.add(1);
        }
        instance.counters.transfers_out.add(1);
        match mode {
            Mode::Shared => visit.held.lock = Some(Mode::Shared),
            Mode::Exclusive => visit.unlock(&mut contents),
        }
        true
    }

    /// Whether the duty to write the page can go to another instance now.
    fn may_pass_duty(&mut self, visit: &Visit<'_>) -> bool {
        let (instance, frame) = (visit.instance, visit.frame());
        if frame.is_writing() && !instance.runtime.planted(Bug::ShipWhileWriting) {
            instance.runtime.probe("pages: a recall waited for a write");
            return false;
        }
        if frame.dirty_since().is_none_or(|since| !instance.rounds.is_closed(since)) {
            return true;
        }
        if !std::mem::replace(&mut self.is_writing, true) {
            instance.runtime.probe("pages: a page was written before it left");
            instance.overdue_writes.push(visit.page);
        }
        false
    }
}

impl Instance {
    /// Ends the deferrals whose time is up, or whose claims have begun to wait for something else.
    pub(crate) async fn reconsider_recalls(self: Arc<Self>) -> Result<(), Error> {
        loop {
            let pages = self.deferred_recalls.take().await;
            self.runtime.sleep(RECONSIDER_INTERVAL).await;
            pages.into_iter().for_each(|page| self.holder(page).reconsider(&self, page));
        }
    }

    /// Sends recalled pages on as their redo becomes durable.
    pub(crate) async fn send_when_durable(self: Arc<Self>) -> Result<(), Error> {
        let mut waiting = Vec::new();
        loop {
            let earliest = waiting.iter().map(|&(position, _)| position).min();
            tokio::select! {
                biased;
                result = self.redo.durable(earliest.unwrap_or_default()), if earliest.is_some() => {
                    result?;
                }
                more = self.undurable_recalls.take() => waiting.extend(more),
            }
            let durable: Lsn = self.redo.durable_position();
            for (_, page) in waiting.extract_if(.., |(position, _)| *position <= durable) {
                self.holder(page).advance(&self, page);
            }
        }
    }
}
