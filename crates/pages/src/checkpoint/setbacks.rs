//! Ending a run of generations that get nothing done.
//!
//! Each change of members begins recovery again, and each departure the checkpoint. After a few such
//! setbacks in a row nobody is admitted until both have ended, the checkpoint at full speed. Members can
//! then leave only so often. A long recovery is spared the first setback too, as far as that is a choice.

use std::time::Duration;

use crate::context::Context;

/// Fewer are what one failure during the recovery of another makes, with the return of both members.
const SETBACKS_MAX: u32 = 4;

/// For how long after a setback newcomers wait at most. The checkpoint may be waiting for a disk.
const HOLD_MAX: Duration = Duration::from_secs(30);

/// The same for a long recovery.
const HOLD_FOR_RECOVERY_MAX: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Setbacks {
    is_recovering: bool,
    /// How many generations in a row have ended before their recovery, or with the log full.
    count: u32,
}

impl Setbacks {
    pub fn generation_began(&mut self, context: &Context, is_log_full: bool) {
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
    }

    pub fn long_recovery_began(&self, context: &Context) {
        context.runtime.probe("pages: a long recovery began");
        context.membership.expect_full_links(HOLD_MAX + context.settings.checkpoint_duration);
        if !self.keeps_newcomers_out() {
            context.membership.hold_newcomers(HOLD_FOR_RECOVERY_MAX);
        }
    }

    pub fn recovery_ended(&mut self, context: &Context) {
        self.is_recovering = false;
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
