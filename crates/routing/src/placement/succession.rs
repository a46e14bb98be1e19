//! Who is to be the hub next.
//!
//! A hub that runs nearly all the work from its cache has nearly all the pages in use, and the redo.
//! So it names a standby, which keeps copies of them (see `conclave_pages`). If that is ready
//! when the hub dies or drains, the work stays together and merely goes to another address.

use std::sync::atomic::Ordering;
use std::time::Duration;

use conclave_cluster::View;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

use super::gathering::{LINGER, Load, has_all_work};
use super::{Hub, Judge, Placement, Routes};

/// A new hub has enough to do for this many intervals, without lending a standby its pages.
const INTERVALS_OF_SETTLING: u32 = 12;

/// A standby outlasts a lull this many times longer than work that is spread, or not cached.
const STRAIN_WEIGHT: u32 = 6;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Standby {
    pub member: Member,
    pub is_ready: bool,
}

/// What the hub remembers of its standby.
#[derive(Default)]
pub(super) struct Succession {
    intervals: u32,
    /// For how much longer the hub counts as running all the work, though it may gather none.
    has_all_work_for: Duration,
    standby: Option<Standby>,
}

impl Succession {
    pub fn hear(&mut self, from: Member, is_ready: bool) {
        if let Some(standby) = self.standby.as_mut().filter(|it| it.member == from) {
            standby.is_ready = is_ready;
        }
    }
}

/// The standby, or else the last member. The first is usually the control node, and one death
/// should not cost both.
pub(super) fn successor(view: &View, standby: Option<Standby>) -> Hub {
    let named = standby.map(|it| it.member).filter(|&it| view.is_on_duty(it));
    let member = named.or(view.on_duty().next_back()).expect("somebody is on duty");
    Hub { since: view.epoch, precedence: 0, member }
}

impl Placement {
    pub fn standby(&self) -> Option<Member> {
        self.routes.read().standby.filter(|it| it.is_ready).map(|it| it.member)
    }

    /// For an instance that is about to drain: waits until it is no hub, or can be done without.
    pub async fn await_standby(&self) {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.forest.pages().hurry_standby();
        loop {
            let (view, gathered_share) = (self.membership.view(), self.gathered_share());
            let is_needed = self.hub() == Some(self.membership.me())
                && self.calls_for_standby(gathered_share, &self.judge.lock().succession)
                && view.on_duty().any(|member| member != self.membership.me());
            if !is_needed || self.standby().is_some_and(|it| view.is_on_duty(it)) {
                return;
            }
            self.runtime.sleep(self.settings.placement_interval / 4).await;
        }
    }

    fn calls_for_standby(&self, gathered_share: f64, succession: &Succession) -> bool {
        let share = if succession.has_all_work_for.is_zero() { gathered_share } else { 1.0 };
        self.settings.standby_from_share.is_some_and(|least| share >= least)
    }

    pub(super) fn name_standby(
        &self,
        Judge { succession, .. }: &mut Judge,
        (own, all): (Load, &[Load]),
        gathered_share: f64,
        view: &View,
    ) -> Option<Standby> {
        let interval = self.settings.placement_interval;
        succession.has_all_work_for = match has_all_work(own, all, interval) {
            Some(true) => LINGER,
            Some(false) => succession.has_all_work_for.saturating_sub(STRAIN_WEIGHT * interval),
            None => succession.has_all_work_for.saturating_sub(interval),
        };
        succession.intervals = succession.intervals.saturating_add(1);
        let has_settled =
            succession.intervals > INTERVALS_OF_SETTLING || self.is_leaving.load(Ordering::Relaxed);
        let another = || {
            let member = view.on_duty().rfind(|&member| member != self.membership.me())?;
            Some(Standby { member, is_ready: false })
        };
        let standby = succession.standby.filter(|it| view.is_on_duty(it.member));
        let is_called_for = has_settled && self.calls_for_standby(gathered_share, succession);
        succession.standby = standby.or_else(another).filter(|_| is_called_for);
        succession.standby
    }

    /// Follows the hub if it has named this instance. Returns whether this is ready to replace it.
    pub(super) fn play_standby(&self) -> bool {
        let Routes { hub, standby, .. } = *self.routes.read();
        let is_named = standby.is_some_and(|it| it.member == self.membership.me());
        self.forest.pages().stand_by_for(hub.filter(|_| is_named).map(|hub| hub.member))
    }
}
