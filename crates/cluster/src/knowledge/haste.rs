//! When a member that all others wait for may be evicted early, and when it may then return.
//!
//! If the load silenced it after all, its heir will fall silent too. So only a few such evictions
//! may follow each other, and the next get the ordinary time.

use std::time::Duration;

use conclave_runtime::Instant;
use conclave_types::{Member, NodeId};

use crate::evidence::{Limp, NodeEvidence};
use crate::record::{Record, Token};
use crate::{EpochSummary, Settings, Slowness};

const EVICTIONS_MAX: usize = 3;
const MEMORY: Duration = Duration::from_secs(60);

pub(super) struct Haste {
    /// No silence counts from before this.
    alert_since: Instant,
    barred_until: Instant,
    doubted: Option<Doubted>,
}

/// A node that was evicted early. It may run in fits and starts, which takes a while to see.
struct Doubted {
    node: NodeId,
    /// Its next life, and when that was first heard.
    met: Option<(Token, Instant)>,
}

impl Haste {
    pub fn new(now: Instant) -> Self {
        Self { alert_since: now, barred_until: now, doubted: None }
    }

    /// A judge that was itself held up for a part of the limit may have shared the cause.
    pub fn advance(&mut self, from: Instant, to: Instant, settings: &Settings) {
        if settings.pivot_timeout.is_some_and(|limit| to - from >= limit / 2) {
            self.alert_since = to;
        }
    }

    /// Takes a record that has just been decided. Its history is the only memory that all share.
    pub fn learn(&mut self, record: &Record, now: Instant, settings: &Settings) {
        let Some(latest) = record.history.last().map(EpochSummary::proposed_at) else { return };
        let evictions = record.history.iter().rev().filter_map(|summary| {
            let age = latest.duration_since(summary.proposed_at()).unwrap_or_default();
            Some((summary.early_eviction(settings.node_timeout)?, age))
        });
        let evictions = Vec::from_iter(evictions.filter(|&(_, age)| age < MEMORY));
        if let Some(&(_, age)) = evictions.get(EVICTIONS_MAX - 1) {
            self.barred_until = now + (MEMORY - age);
        }
        let is_next =
            |member: Member| record.next_life(member.node).incarnation == member.incarnation.next();
        let node = evictions.first().map(|it| it.0).filter(|&it| is_next(it)).map(|it| it.node);
        if node != self.doubted.as_ref().map(|it| it.node) {
            self.doubted = node.map(|node| Doubted { node, met: None });
        }
    }

    /// The longest silence that may count towards an early eviction.
    pub fn alert_for(&self, now: Instant) -> Duration {
        if now < self.barred_until { Duration::ZERO } else { now - self.alert_since }
    }

    /// Keeps the doubted node out until it could have been found slow.
    pub fn review(&mut self, nodes: &mut [NodeEvidence], now: Instant, settings: &Settings) {
        let Some(Doubted { node, met }) = &mut self.doubted else { return };
        for life in nodes.iter_mut().filter(|it| it.member_info.member.node == *node) {
            met.take_if(|(token, _)| *token != life.member_info.token);
            let (_, since) = *met.get_or_insert((life.member_info.token, now));
            if now - since < 2 * settings.slow_patience {
                life.limp.get_or_insert(Limp { slowness: Slowness::Late, lasted: Duration::ZERO });
            }
        }
    }
}
