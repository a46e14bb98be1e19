//! Ending a run of generations that get nothing done.
//!
//! Each change of members begins recovery again, and each departure the checkpoint. After a few such
//! setbacks in a row nobody is admitted until both have ended, the checkpoint at full speed. Members can
//! then leave only so often.

use std::time::Duration;

use crate::context::Context;

/// Fewer are what one failure during the recovery of another makes, with the return of both members.
const SETBACKS_MAX: u32 = 4;

/// For how long after a setback newcomers wait at most. The checkpoint may be waiting for a disk.
const HOLD_MAX: Duration = Duration::from_secs(30);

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

    pub fn recovery_ended(&mut self) {
        self.is_recovering = false;
    }

    pub fn round_ended(&mut self, context: &Context) {
        if self.keeps_newcomers_out() {
            context.membership.hold_newcomers(Duration::ZERO);
        }
        self.count = 0;
    }

    pub fn keeps_newcomers_out(&self) -> bool {
        self.count >= SETBACKS_MAX
    }
}
