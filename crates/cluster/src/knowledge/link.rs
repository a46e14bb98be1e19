//! The record of one stream of requests and answers.

use std::time::Duration;

use conclave_runtime::Instant;

use super::pace::Delays;
use crate::Settings;
use crate::report::{Contact, Flow, PathHealth, SILENCE_MAX};

/// When a request was sent, and when it ended.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Exchange {
    pub asked: Instant,
    pub ended: Instant,
}

#[derive(Clone, Debug)]
pub(super) struct Link {
    /// Nothing is held against the other end for the time before this.
    pub watched_since: Instant,
    pub last_answer: Option<Exchange>,
    reached_since: Instant,
    closed: bool,
    pub delays: Delays,
    /// How late an answer may be before it is missed.
    pub allowance: Duration,
    /// For how much longer than a beat period nothing is asked after the last answer.
    pub slack: Duration,
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            watched_since: now,
            last_answer: None,
            reached_since: now,
            closed: false,
            delays: Delays::default(),
            allowance: Duration::ZERO,
            slack: Duration::ZERO,
        }
    }

    /// `held_up_at` is when this node last went on after being held up, which delays answers too.
    pub fn answered(&mut self, exchange: Exchange, held_up_at: Instant, settings: &Settings) {
        if !self.is_heard(exchange.ended, settings) {
            self.reached_since = exchange.ended;
        }
        let (now, delay) = (exchange.ended, exchange.ended - exchange.asked);
        let kept_running = exchange.asked >= held_up_at;
        if kept_running {
            self.delays.look_for_loss(now, delay);
        }
        self.delays.look_for_least(now, if kept_running { delay } else { Duration::ZERO });
        self.delays.add(now, delay);
        (self.last_answer, self.closed) = (Some(exchange), false);
    }

    /// Notes that an attempt to connect, begun at `asked`, found the other end gone. Returns
    /// whether that is news. An attempt from before the watch says nothing: it may not have started.
    pub fn refused(&mut self, asked: Instant) -> bool {
        asked >= self.watched_since && !std::mem::replace(&mut self.closed, true)
    }

    pub fn is_closed(&self) -> bool {
        self.closed
    }

    pub fn latency(&self) -> Option<Duration> {
        self.last_answer.map(|exchange| exchange.ended - exchange.asked)
    }

    /// Whether the last answer is recent, and came no later than was allowed.
    pub fn is_heard(&self, now: Instant, settings: &Settings) -> bool {
        self.last_answer.is_some_and(|Exchange { asked, ended }| {
            (now - ended).max(ended - asked) < settings.suspicion + self.allowance
        })
    }

    pub fn reached_for(&self, now: Instant, settings: &Settings) -> Duration {
        if self.is_heard(now, settings) { now - self.reached_since } else { Duration::ZERO }
    }

    /// Since the last answer and the slack after it, whatever the allowance.
    pub fn quiet_for(&self, now: Instant, awake_since: Instant) -> Duration {
        let heard = self.last_answer.map_or(self.watched_since, |it| it.ended + self.slack);
        (now - heard.max(awake_since).min(now)).min(SILENCE_MAX)
    }

    pub fn contact(&self, now: Instant, awake_since: Instant, settings: &Settings) -> Contact {
        let quiet_for = self.quiet_for(now, awake_since);
        let delay = self.delays.typical(now, quiet_for.saturating_sub(settings.beat_period));
        Contact {
            silence: if self.closed { quiet_for } else { quiet_for.saturating_sub(self.allowance) },
            delay: delay.min(SILENCE_MAX),
            least_delay_millis: self.delays.least().as_millis().try_into().unwrap_or(u16::MAX),
            lossy: self.delays.is_lossy(now),
            queued: false,
            path: PathHealth::Untried,
            flow: Flow::Untried,
            closed: self.closed,
            prompt: !self.closed && self.is_heard(now, settings),
        }
    }
}
