//! Ending a run of generations that get nothing done.
//!
//! Each change of members begins recovery again, and each departure the checkpoint. After a few such
//! setbacks in a row nobody is admitted until both have ended, the checkpoint at full speed. Members can
//! then leave only so often. A recovery that can fill the members' links is spared the first setback too, as
//! far as that is a choice: while it gets on, nobody is admitted, and only one that alone is slow is evicted.

use std::time::Duration;

use conclave_redo::LogSpan;

use crate::context::Context;

/// Fewer are what one failure during the recovery of another makes, with the return of both members.
const SETBACKS_MAX: u32 = 4;

/// For how long after a setback, or the last progress since, newcomers wait at most. The checkpoint may be waiting for a disk.
const HOLD_MAX: Duration = Duration::from_secs(30);

/// The same for a recovery that is spared.
const HOLD_FOR_RECOVERY_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Setbacks {
    is_recovering: bool,
    is_spared: bool,
    /// The work of all recoveries and rounds, at the last look.
    done: u64,
    /// How many generations in a row have ended before their recovery, or with the log full.
    count: u32,
}

impl Setbacks {
    pub fn generation_began(&mut self, context: &Context, is_log_full: bool, is_long: bool) {
        let was_recovering = std::mem::replace(&mut self.is_recovering, true);
        if was_recovering || is_log_full {
            self.count = self.count.saturating_add(1);
            if self.keeps_newcomers_out() {
                context.runtime.probe("pages: newcomers wait for a checkpoint");
                context.membership.hold_newcomers(HOLD_MAX);
            }
        } else if !self.keeps_newcomers_out() {
            self.count = 0;
        }
        self.is_spared |= is_long;
        self.work_got_on(context);
    }

    pub fn recovery_began(&mut self, context: &Context, dead_logs: &[LogSpan]) {
        if context.settings.is_long_recovery(dead_logs) {
            context.runtime.probe("pages: a long recovery began");
            context.membership.expect_full_links(HOLD_MAX + context.settings.checkpoint_duration);
        }
        self.is_spared = context.settings.can_fill_a_narrow_link(dead_logs);
        self.work_got_on(context);
    }

    pub fn look_at_progress(&mut self, context: &Context) {
        let done = context.recovery.done() + context.checkpoint.done();
        if std::mem::replace(&mut self.done, done) != done {
            self.work_got_on(context);
        }
    }

    fn work_got_on(&self, context: &Context) {
        if self.is_recovering && self.is_spared {
            context.membership.hold_newcomers(HOLD_FOR_RECOVERY_MAX);
            context.membership.bear_slow_members();
        }
        if self.keeps_newcomers_out() {
            context.membership.hold_newcomers(HOLD_MAX);
        }
    }

    pub fn recovery_ended(&mut self, context: &Context) {
        (self.is_recovering, self.is_spared) = (false, false);
        if !self.keeps_newcomers_out() {
            context.membership.hold_newcomers(Duration::ZERO);
        }
    }

    pub fn round_ended(&mut self, context: &Context) {
        context.membership.expect_full_links(Duration::ZERO);
        if self.keeps_newcomers_out() {
            context.membership.hold_newcomers(Duration::ZERO);
        }
        self.count = 0;
    }

    pub fn keeps_newcomers_out(&self) -> bool {
        self.count >= SETBACKS_MAX
    }
}
