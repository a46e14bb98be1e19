//! Group commit: the task that turns appended blocks into writes, and writes into acknowledgements.

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use conclave_cluster::Membership;
use conclave_runtime::{Bug, Instant};
use conclave_types::BLOCK_SIZE;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::ahead::Ahead;
use crate::backlog::Backlog;
use crate::hedge::Hedge;
use crate::log::{Counted, Log};
use crate::pacing::Pacer;
use crate::ring::Track;
use crate::tail::Batch;
use crate::witness::{Progress, Witness};
use crate::{Error, Lsn};

/// Writes until the member is evicted. The log closes when this ends, or is dropped.
pub(crate) fn run(log: Arc<Log>, membership: Membership) -> impl Future<Output = ()> {
    let (first, lead) = (log.durable_position().block(), log.settings.fillers_ahead_bytes);
    let mut writer = Writer {
        pacer: Pacer::new(log.settings.write_interval),
        ahead: Ahead::new(first, log.ring.blocks, lead / BLOCK_SIZE as u64),
        backlog: Backlog::new(first),
        hedge: Hedge::new(log.ring.hedge_log_blocks, log.settings.hedge_after),
        witness: Witness::default(),
        membership: membership.clone(),
        sent: first,
        in_flight: 0,
        log,
    };
    async move {
        tokio::select! {
            biased;
            Err(error) = writer.write_for_ever() => {
                assert_eq!(error, Error::Evicted, "the redo log cannot be written");
            }
            _ = membership.evicted() => {}
        }
    }
}

struct Writer {
    log: Arc<Log>,
    pacer: Pacer,
    ahead: Ahead,
    backlog: Backlog,
    hedge: Hedge,
    witness: Witness,
    membership: Membership,
    /// The blocks before this one have been sent to the ring, and so many writes have yet to end.
    sent: u64,
    in_flight: usize,
}

enum Next {
    Take(Batch),
    /// Something is waiting, and will be due then.
    WaitUntil(Instant),
    /// For an append, or for a write to end.
    Wait,
}

struct Write {
    track: Track,
    blocks: Range<u64>,
    begun_at: Instant,
}

impl Writer {
    async fn write_for_ever(&mut self) -> Result<Infallible, Error> {
        let log = self.log.clone();
        let (mut writes, mut filling) = (FuturesUnordered::new(), FuturesUnordered::new());
        let (membership, mut noting) = (self.membership.clone(), FuturesUnordered::new());
        let mut next_view = Box::pin(membership.view_after(membership.view().epoch));
        let mut timer_fired = false;
        loop {
            if log.runtime.planted(Bug::WriterSleeps) && writes.is_empty() && filling.is_empty() {
                return pending().await;
            }
            self.acknowledge(None);
            let progress =
                self.witness.begin(self.backlog.durable, self.ahead.covers(self.backlog.end()));
            noting.extend(progress.map(|progress| note(&log, &membership, progress)));
            let now = log.runtime.now();
            let take_at = self.take_from_tail(now, std::mem::take(&mut timer_fired));
            let turn_at = self.watch_the_time(now);
            while let Some((write, bytes)) = self.next_write(now) {
                writes.push(perform(&log, write, bytes));
            }
            filling.extend(self.ahead.begin(self.backlog.end()).map(|blocks| fill(&log, blocks)));
            let timer = async {
                match take_at.into_iter().chain(turn_at).min() {
                    Some(due) => log.runtime.sleep_until(due).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                Some(write) = writes.next() => self.end_write(write?),
                Some(filled) = filling.next() => filled.map(|()| self.ahead.finish())?,
                Some(noted) = noting.next() => {
                    noted?;
                    self.witness.finish().inspect(|&position| log.acknowledge(position));
                }
                view = &mut next_view => next_view.set(membership.view_after(view?.epoch)),
                () = log.work.notified() => {}
                () = timer => timer_fired = true,
            }
        }
    }

    /// Moves what is due to the backlog. Returns when more will be, if only time is wanting.
    fn take_from_tail(&mut self, now: Instant, timer_fired: bool) -> Option<Instant> {
        loop {
            let batch = match self.next(now) {
                Next::Take(batch) => batch,
                Next::WaitUntil(due) => return Some(due),
                Next::Wait => return None,
            };
            self.pacer.begin(now, timer_fired && self.backlog.awaited() == 0);
            let (next, last_end) = (batch.next(), batch.last_end());
            if self.log.runtime.planted(Bug::AcknowledgeBeforeDurable) {
                self.log.acknowledge(last_end.unwrap_or_default());
            }
            self.backlog.push(next, batch.finish(self.log.me, self.backlog.settled), last_end, now);
        }
    }

    fn next(&self, now: Instant) -> Next {
        let (log, awaited) = (&self.log, self.backlog.awaited());
        let mut appended = log.appended.lock();
        let limit = self.limit().min(appended.held_at.unwrap_or(u64::MAX));
        let room = limit.saturating_sub(appended.tail.first()) as usize;
        if room == 0 || awaited >= self.writes_max() {
            appended.wake_from = None;
            return Next::Wait;
        }
        let (due, blocks) = (self.pacer.due(awaited), appended.tail.blocks());
        if blocks > log.write_blocks() || (blocks > 0 && (now >= due || appended.is_hurried)) {
            appended.is_hurried = false;
            return Next::Take(appended.tail.take(room.min(log.write_blocks())));
        }
        // With nothing waiting there is no timer, so even an early append must wake this task.
        appended.wake_from = Some(if blocks == 0 { Instant::default() } else { due });
        if blocks == 0 { Next::Wait } else { Next::WaitUntil(due) }
    }

    /// The blocks before this one may leave the tail.
    fn limit(&self) -> u64 {
        let (ring, Backlog { settled, durable, .. }) = (&self.log.ring, &self.backlog);
        let unsettled_max = ring.window().max(ring.hedge_log_blocks);
        self.ahead.limit().min(durable + ring.window()).min(settled + unsettled_max)
    }

    fn writes_max(&self) -> usize {
        self.log.settings.writes_in_flight.max(1)
    }

    /// Turns to a hedge log if what commits wait for is late. Returns when to look again.
    fn watch_the_time(&mut self, now: Instant) -> Option<Instant> {
        let since = self.backlog.awaited_since().filter(|_| self.log.settings.hedged_writes)?;
        if now >= self.hedge.due(since)
            || self.log.runtime.buggify("redo: turn to a hedge log early")
        {
            self.hedge.turn(now);
        }
        Some(self.hedge.due(since))
    }

    fn next_write(&mut self, begun_at: Instant) -> Option<(Write, Bytes)> {
        let most = self.log.write_blocks();
        if self.in_flight < self.writes_max()
            && let Some((blocks, bytes)) = self.backlog.batch(self.sent, most)
        {
            assert_eq!(
                blocks.start, self.sent,
                "redo invariant 2: blocks go to the ring once, in order"
            );
            assert!(
                blocks.end <= self.log.ring_limit(),
                "redo invariant 5: {blocks:?} are not free"
            );
            (self.sent, self.in_flight) = (blocks.end, self.in_flight + 1);
            return Some((Write { track: Track::Ring, blocks, begun_at }, bytes));
        }
        let first = self.hedge.wanted(self.backlog.durable, self.writes_max())?;
        let (blocks, bytes) = self.backlog.batch(first, most)?;
        self.hedge.may_write(blocks.end, self.backlog.settled).then(|| {
            let track = Track::HedgeLog(self.hedge.begin_write(&blocks));
            (Write { track, blocks, begun_at }, bytes)
        })
    }

    /// Reports what is durable, perhaps up to a new `last_end`, unless that has to be noted first.
    fn acknowledge(&mut self, last_end: Option<Lsn>) {
        if self.witness.look(&self.membership.view(), self.backlog.end()) {
            self.ahead.doubt();
        }
        let released = self.witness.release(self.backlog.durable, last_end);
        released.inspect(|&position| self.log.acknowledge(position));
    }

    fn end_write(&mut self, Write { track, blocks, begun_at }: Write) {
        let acknowledged = self.backlog.note_written(track, &blocks);
        self.acknowledge(acknowledged);
        match track {
            Track::Ring => {
                self.in_flight -= 1;
                let has_caught_up = self.backlog.settled == self.backlog.durable;
                self.hedge.ring_written(self.log.runtime.now() - begun_at, has_caught_up);
                self.log.note_settled(self.backlog.settled);
            }
            Track::HedgeLog(hedge_log) => {
                acknowledged
                    .inspect(|_| self.log.runtime.probe("redo: a hedge log overtook the ring"));
                self.hedge.end_write(hedge_log, &blocks, acknowledged.is_some());
            }
        }
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.log.close();
    }
}

async fn perform(log: &Log, write: Write, bytes: Bytes) -> Result<Write, Error> {
    let _counted = Counted::new(&log.writes_under_way);
    log.ring.append((log.me, write.track), write.blocks.start, bytes).await.map(|()| write)
}

async fn note(log: &Log, membership: &Membership, progress: Progress) -> Result<(), Error> {
    log.runtime.probe("redo: the end of a log is noted on every disk");
    let _counted = Counted::new(&log.writes_under_way);
    Ok(membership.raise_notes(&progress.as_notes(log.me)).await?)
}

async fn fill(log: &Log, blocks: Range<u64>) -> Result<(), Error> {
    log.runtime.probe("redo: fillers are written ahead of the first lap");
    let _counted = Counted::new(&log.writes_under_way);
    log.ring.fill(blocks).await
}
