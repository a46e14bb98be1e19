//! The record of one stream of requests and answers.

use std::time::Duration;

use conclave_runtime::Instant;

use super::pace::Delays;
use crate::Settings;
use crate::report::Contact;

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
}

impl Link {
    pub fn new(now: Instant) -> Self {
        Self {
            watched_since: now,
            last_answer: None,
            reached_since: now,
            closed: false,
            delays: Delays::default(),
        }
    }

    pub fn answered(&mut self, exchange: Exchange, settings: &Settings) {
        if !self.is_heard(exchange.ended, settings) {
            self.reached_since = exchange.ended;
        }
        self.delays.add(exchange.ended, exchange.ended - exchange.asked);
        (self.last_answer, self.closed) = (Some(exchange), false);
    }

    /// Notes that an attempt to connect, begun at `asked`, found the other end gone. Returns
    /// whether that is news. An attempt from before the watch says nothing: it may not have started.
    pub fn refused(&mut self, asked: Instant) -> bool {
        asked >= self.watched_since && !std::mem::replace(&mut self.closed, true)
    }

    pub fn latency(&self) -> Option<Duration> {
        self.last_answer.map(|exchange| exchange.ended - exchange.asked)
    }

    /// Whether the last answer is recent, and came quickly.
    pub fn is_heard(&self, now: Instant, settings: &Settings) -> bool {
        self.last_answer.is_some_and(|Exchange { asked, ended }| {
            (now - ended).max(ended - asked) < settings.suspicion
        })
    }

    pub fn reached_for(&self, now: Instant, settings: &Settings) -> Duration {
        if self.is_heard(now, settings) { now - self.reached_since } else { Duration::ZERO }
    }

    pub fn contact(&self, now: Instant, awake_since: Instant, settings: &Settings) -> Contact {
        let heard = self.last_answer.map_or(self.watched_since, |exchange| exchange.ended);
        let silence = now - heard.max(awake_since);
        Contact {
            silence,
            delay: self.delays.typical(now, silence.saturating_sub(settings.beat_period)),
            closed: self.closed,
            prompt: !self.closed && self.is_heard(now, settings),
        }
    }
}
