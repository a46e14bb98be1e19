//! What members report to each other of their logs, their checkpoints and their warm spare copies.

use conclave_redo::{LogSpan, Lsn};
use conclave_types::{Member, number_type};
use serde::{Deserialize, Serialize};

use crate::cache::Round;

number_type! {
    /// How much of a round should be done, in ten-thousandths.
    Progress(u16)
}

impl Progress {
    pub const ALL: Self = Self(10_000);

    pub fn of(fraction: f64) -> Self {
        Self((fraction.clamp(0.0, 1.0) * f64::from(Self::ALL.0)) as u16)
    }
}

/// How far a member has got in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stage {
    /// It marks the pages that become dirty with this round.
    Begun,
    /// It has made its one pass over the pages, at the round's pace.
    Paced,
    /// It will send on no more pages that were dirty before the round.
    Closed,
    /// It has no such pages left.
    Written,
}

/// A member's report on its log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Usage {
    /// The last round for which it has cut its log.
    pub finished: Round,
    pub used: u64,
    pub capacity: u64,
    /// Whether it has logged anything since that round began.
    pub has_news: bool,
    /// Whether somebody is waiting for a checkpoint.
    pub is_urgent: bool,
}

/// A warm spare's word that its warm spare copies stand for a dead member's log up to a position.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cover {
    pub member: Member,
    pub until: Lsn,
    /// Members that died earlier, whose logs they stand for entirely.
    pub predecessors: Vec<Member>,
    /// It is to recover only if no other warm spare offers to.
    pub is_second: bool,
}

impl Cover {
    /// A warm spare copy stands for entries of `logs` only if it was seen after this; or, without it, any may.
    pub fn start_among(&self, logs: &[LogSpan]) -> Option<Lsn> {
        let own = logs.iter().find(|log| log.member == self.member);
        let has_predecessor = logs.iter().any(|log| self.predecessors.contains(&log.member));
        Some(own.expect("it was offered for these").start).filter(|_| !has_predecessor)
    }

    /// What is left to be read of `log`.
    pub fn rest_of(&self, log: LogSpan) -> LogSpan {
        if self.predecessors.contains(&log.member) {
            return LogSpan { start: log.end, ..log };
        }
        let is_covered = log.member == self.member;
        LogSpan { start: if is_covered { log.start.max(self.until) } else { log.start }, ..log }
    }
}

/// Where a primary's log stands.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LogStatus {
    pub durable: LogSpan,
    pub end: Lsn,
    pub is_leaving: bool,
}
