//! Group commit: the task that turns appended blocks into writes, and writes into acknowledgements.

use std::convert::Infallible;
use std::future::pending;
use std::ops::Range;
use std::sync::Arc;

use conclave_cluster::Membership;
use conclave_runtime::{Bug, Instant};
use conclave_types::BLOCK_SIZE;
use futures::StreamExt;
use futures::stream::FuturesOrdered;

use crate::ahead::Ahead;
use crate::log::Log;
use crate::pacing::Pacer;
use crate::tail::Batch;
use crate::{Error, LogPosition};

/// Writes until the member is evicted. The log closes when this ends, or is dropped.
pub(crate) fn run(log: Arc<Log>, membership: Membership) -> impl Future<Output = ()> {
    let pacer = Pacer::new(log.settings.write_interval);
    let (first, lead) = (log.durable_position().block(), log.settings.fillers_ahead_bytes);
    let ahead = Ahead::new(first, log.ring.blocks, lead / BLOCK_SIZE as u64);
    let mut writer = Writer { durable: first, log, pacer, ahead };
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
    /// The blocks before this one are durable.
    durable: u64,
}

enum Next {
    Write(Batch),
    /// Something is waiting, and will be due then.
    WaitUntil(Instant),
    /// For an append, or for a write to end.
    Wait,
}

/// What the end of a write means, once those before it have ended.
struct Written {
    next_block: u64,
    last_end: Option<LogPosition>,
}

impl Writer {
    async fn write_for_ever(&mut self) -> Result<Infallible, Error> {
        let log = self.log.clone();
        let (mut writes, mut filling) = (FuturesOrdered::new(), FuturesOrdered::new());
        let (mut timer_fired, mut untaken) = (false, self.durable);
        loop {
            filling.extend(self.ahead.begin(untaken).map(|blocks| fill(&log, blocks)));
            let now = log.runtime.now();
            let after_silence = std::mem::take(&mut timer_fired) && writes.is_empty();
            let due = match self.next(now, writes.len()) {
                Next::Write(batch) => {
                    self.pacer.begin(now, after_silence);
                    untaken = batch.next();
                    writes.push_back(write(&log, batch, self.durable));
                    continue;
                }
                Next::WaitUntil(due) => Some(due),
                Next::Wait => None,
            };
            let timer = async {
                match due {
                    Some(due) => log.runtime.sleep_until(due).await,
                    None => pending().await,
                }
            };
            tokio::select! {
                biased;
                Some(written) = writes.next() => self.acknowledge(written?),
                Some(filled) = filling.next() => filled.map(|()| self.ahead.finish())?,
                () = log.work.notified() => {}
                () = timer => timer_fired = true,
            }
        }
    }

    fn next(&self, now: Instant, in_flight: usize) -> Next {
        let log = &self.log;
        let mut appended = log.appended.lock();
        let limit = self.ahead.limit().min(self.durable + log.ring.window());
        let limit = appended.held_at.map_or(limit, |held_at| held_at.min(limit));
        let room = (limit - appended.tail.first()) as usize;
        if room == 0 || in_flight >= log.settings.writes_in_flight.max(1) {
            appended.wake_from = None;
            return Next::Wait;
        }
        let (due, blocks) = (self.pacer.due(in_flight), appended.tail.blocks());
        if blocks > log.write_blocks() || (blocks > 0 && now >= due) {
            return Next::Write(appended.tail.take(room.min(log.write_blocks())));
        }
        // With nothing waiting there is no timer, so even an early append must wake this task.
        appended.wake_from = Some(if blocks == 0 { Instant::default() } else { due });
        if blocks == 0 { Next::Wait } else { Next::WaitUntil(due) }
    }

    fn acknowledge(&mut self, Written { next_block, last_end }: Written) {
        self.durable = next_block;
        if let Some(position) = last_end {
            self.log.acknowledge(position);
        }
        self.log.written(next_block);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.log.close();
    }
}

async fn write(log: &Log, batch: Batch, durable: u64) -> Result<Written, Error> {
    let written = Written { next_block: batch.next(), last_end: batch.last_end() };
    if log.runtime.planted(Bug::AcknowledgeBeforeDurable) {
        log.acknowledge(written.last_end.unwrap_or_default());
    }
    log.ring.write(batch.first, batch.finish(log.me, durable)).await?;
    Ok(written)
}

async fn fill(log: &Log, blocks: Range<u64>) -> Result<(), Error> {
    log.runtime.probe("redo: fillers are written ahead of the first lap");
    log.ring.fill(blocks).await
}
