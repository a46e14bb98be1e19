//! How often heartbeats go, and how much they carry.
//!
//! Every node calls every other, and a report speaks of them all, so at one pace the cost would grow with
//! the cube of their number. In a large cluster a node therefore
//!
//! - calls most peers less often. The wait for the next call is no silence, and of the many that call a
//!   peer one is always about to, so a failure is found as soon;
//! - hurries less after an alarm, and takes no lost packet for one. It has calls enough to count those;
//! - sends one report to all that ask within a moment, and once it is a member none with its own calls;
//! - reads and judges the reports less often while it hears everybody, unless it is among the first to act;
//! - reads the others' reports from one vote disk at a time. The rest only say who has beaten, and when.

use std::time::Duration;

use conclave_runtime::Instant;

use super::{Knowledge, Life};
use crate::record::Token;
use crate::report::Report;

/// Up to so many nodes, nothing is spared. With each as many more, calls are further apart.
const FEW_NODES: usize = 8;

/// At that, two calls still fit well into the time for which a peer counts as heard.
const STRETCH_MAX: u32 = 4;

/// So many members are always alert. The others would leave any verdict to them for a while anyway.
const LEADERS: usize = 4;

#[derive(Default)]
pub(super) struct Tempo {
    report: Option<(Instant, Report)>,
    slots_read_at: Instant,
}

impl Knowledge {
    /// How many times further apart the calls to an ordinary peer are.
    fn stretch(&self) -> u32 {
        let members = self.record.as_ref().map_or(0, |record| record.view.members.len());
        let nodes = members.max(self.configured_nodes.len());
        (nodes.div_ceil(FEW_NODES) as u32).clamp(1, STRETCH_MAX)
    }

    /// The least time between two steps that each go through all the nodes, however many alarms there are.
    pub fn least_gap(&self) -> Duration {
        self.settings.hurried_period * (self.stretch() - 1)
    }

    /// The same between two calls to one peer.
    pub fn least_gap_between_calls(&self) -> Duration {
        self.least_gap() * (self.stretch() + 1)
    }

    /// Between two looks at all the reports, while there is no alarm.
    pub fn judging_period(&self) -> Duration {
        let Some(record) = &self.record else { return self.settings.beat_period };
        let follows =
            record.admitted().skip(LEADERS).any(|member_info| member_info.token == self.token);
        let hears = |token| {
            token == self.token
                || self.lives[&token].link.quiet_for(self.now, self.awake_since)
                    < self.settings.suspicion / 4
        };
        let is_at_ease = follows && record.admitted().all(|member_info| hears(member_info.token));
        self.settings.beat_period * if is_at_ease { self.stretch() } else { 1 }
    }

    /// The answers to a peer's own calls bring it this node's reports too.
    pub fn reports_with_calls(&self) -> bool {
        self.stretch() == 1 || self.settled.is_none()
    }

    pub(super) fn is_alarmed_by_losses(&self) -> bool {
        self.stretch() <= STRETCH_MAX / 2
    }

    /// How long to wait before calling a peer again. In a small cluster that is the `usual` pause.
    pub fn plan_next_call(&mut self, peer: Option<Token>, usual: Duration) -> Duration {
        let Some((&token, life)) = peer.and_then(|it| self.lives.get_key_value(&it)) else {
            return usual * self.stretch();
        };
        let pause = if self.is_watched_closely(life) { usual } else { usual * self.stretch() };
        let link = &mut self.lives.get_mut(&token).expect("it was just found").link;
        link.slack = pause.saturating_sub(self.settings.beat_period);
        pause
    }

    /// If many seem slow then this node is, or its machine, and more calls would make that worse.
    fn is_watched_closely(&self, life: &Life) -> bool {
        let seems_slow = |life: &Life| {
            life.link
                .latency()
                .zip(self.settings.slow_limit)
                .is_some_and(|(it, limit)| it >= limit / 2)
        };
        life.report.as_ref().is_some_and(|report| report.pivotal)
            || seems_slow(life)
                && self.lives.values().filter(|it| seems_slow(it)).count() < FEW_NODES
    }

    /// The report to send now.
    pub fn heartbeat(&mut self) -> Option<Report> {
        let gap = self.least_gap();
        if self.tempo.report.as_ref().is_none_or(|&(made_at, _)| self.now - made_at >= gap) {
            self.tempo.report = self.report().map(|report| (self.now, report));
        }
        self.tempo.report.as_ref().map(|(_, report)| report.clone())
    }

    /// Whether there has been an alarm since the last call. The next heartbeat then tells its cause.
    pub fn take_alarm(&mut self) -> bool {
        self.tempo.report.take_if(|_| self.alarmed);
        std::mem::take(&mut self.alarmed)
    }

    /// Whether the heartbeat that is about to go to a vote disk is to bring back the others' reports.
    pub fn take_turn_at_slots(&mut self, is_hurried: bool) -> bool {
        let gap = self.least_gap();
        let period = if is_hurried || gap.is_zero() { gap } else { self.judging_period() };
        let is_due = self.now - self.tempo.slots_read_at >= period;
        if is_due {
            self.tempo.slots_read_at = self.now;
        }
        is_due
    }
}
