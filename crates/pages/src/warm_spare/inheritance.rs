//! Keeping the warm spare copies of a primary that has gone, for following its successor.
//!
//! Copying all the pages in use takes many seconds, and the dead log stays for longer still. A second
//! warm spare has both already. It absorbs what is left of the dead log, and from then on its warm spare
//! copies stand for all of that as well. So it is ready at once.

use std::sync::Arc;
use std::time::Duration;

use conclave_redo::{LogSpan, Lsn};
use conclave_runtime::Instant;
use conclave_types::Member;

use super::{Replica, WarmSpare};
use crate::peers::roster::Partition;

/// For how long warm spare copies are kept in the hope of being asked to follow somebody else.
const KEPT_FOR: Duration = Duration::from_secs(10);

const RETIRED_LOGS_MAX: usize = 8;

pub(super) struct Inheritance {
    pub replica: Arc<Replica>,
    /// What has not been followed of its primary's log, unless that is retired.
    rest: Option<LogSpan>,
    /// The dead logs that they will then stand for.
    covered: Vec<Member>,
    left_at: Instant,
}

impl Inheritance {
    /// Nothing, unless the warm spare copies stand for the dead log as far as it was followed.
    pub fn of(replica: Arc<Replica>, dead_logs: &[LogSpan], now: Instant) -> Option<Self> {
        let state = replica.state.lock();
        let rest = match dead_logs.iter().find(|log| log.member == replica.primary) {
            Some(&log) => Some(LogSpan { start: log.start.max(state.frozen_at?), ..log }),
            None => None,
        };
        // The first warm spare is the successor, and needs the memory for its cache.
        let is_kept = (state.is_ready || state.is_second) && !state.has_holes;
        // Another member may yet list a log that has just been retired, and must not read it again.
        let is_listed = |member: &Member| dead_logs.iter().any(|log| log.member == *member);
        let mut covered = state.predecessors.clone();
        // A recovery would wait for the rest. A long one is left to the following, which reads that log again.
        let is_short = state.has_caught_up || state.is_ready || rest.is_none();
        covered.extend(is_short.then_some(replica.primary));
        let rest = rest.filter(|_| is_short);
        if covered.len() > RETIRED_LOGS_MAX && !is_listed(&covered[0]) {
            covered.remove(0);
        }
        drop(state);
        is_kept.then_some(Self { replica, rest, covered, left_at: now })
    }

    pub fn has_lapsed(&self, now: Instant) -> bool {
        now - self.left_at > KEPT_FOR
    }
}

impl WarmSpare {
    /// Gives `heir`, which is empty, the warm spare copies of `inheritance`: all of them or none.
    pub(super) async fn inherit(self: &Arc<Self>, heir: &Replica, inheritance: Inheritance) {
        let Inheritance { replica, rest, covered, .. } = inheritance;
        // A recovery that begins meanwhile had better wait for this.
        let mut followed_to = heir.followed_to.lock().await;
        for chunk in rest.iter().flat_map(|rest| rest.chunks(self.follow_chunk_bytes())) {
            let Ok(records) = self.redo.read(chunk).await else { return };
            if self.absorb(&replica, &self.sort(records, true).await).await.is_none() {
                return;
            }
        }
        // If this is cancelled halfway, no position says what the warm spare copies hold.
        let Some(start) = followed_to.take() else { return };
        for partition in Partition::all() {
            let mut warm_spare_copies = std::mem::take(&mut *replica.partition(partition));
            warm_spare_copies.set_seen_at(Lsn::default()).for_each(|page| heir.unseeded.push(page));
            *heir.partition(partition) = warm_spare_copies;
            if partition.index() % 64 == 0 {
                self.context.runtime.yield_now().await;
            }
        }
        let is_ready = replica.state.lock().is_ready;
        let mut state = heir.state.lock();
        (state.predecessors, state.is_ready, *followed_to) = (covered, is_ready, Some(start));
        self.context.runtime.probe("pages: a standby kept its copies for the next primary");
    }
}
