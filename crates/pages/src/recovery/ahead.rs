//! Reading a log before its recovery, if no warm spare follows it.
//!
//! A writer whose pages do not fit a cache has no warm spare, nor has one that has just taken a dead member's place.
//! Each member then keeps the changes in its share of that log, and of the dead ones. What is durable in a log never
//! changes, so this is a mere cache: a recovery reads whatever it lacks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use conclave_redo::{Chunk, LogSpan, Lsn, Records};
use conclave_runtime::Bug;
use conclave_types::{HashMap, HashSet, Member};
use parking_lot::Mutex;

use crate::cache::entry::{self, Change};
use crate::error::Error;
use crate::peers::message::{Message, ToRecovery};
use crate::peers::roster::Roster;
use crate::recovery::Recovery;

/// A log with fewer chunks is read in a moment.
const CHUNKS_WORTH_READING: u64 = 16;
/// How often a log is announced and read on, in intervals of following.
const INTERVALS_PER_LOOK: u32 = 4;

/// A chunk takes a twentieth of this on a link that has room.
const READ_ON_A_FULL_LINK: Duration = Duration::from_millis(150);
const PIECE_BYTES: usize = 512 << 10;

type Key = (Member, Lsn, Lsn);

#[derive(Default)]
pub(super) struct ReadAhead {
    logs: Mutex<BTreeMap<Member, LogSpan>>,
    /// The entries of [`latest_first`].
    chunks: Mutex<HashMap<Key, Arc<[u8]>>>,
}

/// Reading backwards finds a hot page's last image before the changes that it replaces.
pub(super) fn latest_first(records: &Records) -> impl Iterator<Item = Change<'_>> {
    records.iter().rev().flat_map(|(_, record)| entry::changes(record))
}

impl ReadAhead {
    /// Replaces what was known of that writer's log.
    pub fn note(&self, log: LogSpan) {
        match log.bytes() {
            0 => self.logs.lock().remove(&log.member),
            _ => self.logs.lock().insert(log.member, log),
        };
    }
}

impl Recovery {
    /// Every span ends between two records, so a chunk's bounds alone say which it has.
    fn key_of(&self, chunk: Chunk) -> Key {
        let ignores_end = self.context.runtime.planted(Bug("KeepUnfinishedChunk"));
        (chunk.member(), chunk.start(), if ignores_end { Lsn::default() } else { chunk.end() })
    }

    /// Whether a log is known to be long whose writer is not in `roster`. Its sealing may take seconds on a full link.
    pub fn will_be_long(&self, roster: &Roster) -> bool {
        let logs = self.ahead.logs.lock();
        logs.values().any(|log| {
            !roster.contains(log.member) && self.context.settings.can_fill_a_narrow_link(&[*log])
        })
    }

    pub(super) fn changes_read_ahead(&self, chunk: Chunk) -> Option<Arc<[u8]>> {
        self.ahead.chunks.lock().get(&self.key_of(chunk)).cloned()
    }

    async fn rest_between_looks(&self) {
        self.context
            .runtime
            .sleep(self.context.settings.follow_interval * INTERVALS_PER_LOOK)
            .await;
    }

    fn is_worth_reading(&self, log: &LogSpan) -> bool {
        log.bytes() >= CHUNKS_WORTH_READING * self.context.settings.scan_chunk_bytes as u64
    }

    /// Tells the others how much of this member's log is worth reading, whenever that has changed by a chunk.
    pub(super) async fn announce_log(self: Arc<Self>) -> Result<(), Error> {
        let (membership, mut told) = (&self.context.membership, None);
        while !membership.is_evicted() {
            self.rest_between_looks().await;
            let (mut log, view) = (self.redo.span(), membership.view());
            let chunks = log.end.0 / self.context.settings.scan_chunk_bytes as u64;
            let is_wanted = self.is_worth_reading(&log) && !self.warm_spare.is_followed();
            let news = is_wanted.then_some((view.duties_since, log.start, chunks));
            if std::mem::replace(&mut told, news) != news {
                log.end = if is_wanted { log.end } else { log.start };
                for &member in view.members.iter().filter(|it| **it != self.context.me) {
                    let message = Message::ToRecovery(ToRecovery::Unfollowed(log));
                    self.post.send_to(view.duties_since, member, message, None);
                }
            }
        }
        Ok(())
    }

    pub(super) async fn read_ahead(self: Arc<Self>) -> Result<(), Error> {
        let (membership, ahead) = (&self.context.membership, &self.ahead);
        while !membership.is_evicted() {
            self.rest_between_looks().await;
            if self.locks.is_recovering() {
                continue;
            }
            let view = membership.view();
            if ahead.logs.lock().keys().any(|&writer| view.has_evicted(writer))
                && let Ok(sealed) = self.redo.sealed_logs().await
            {
                let is_retired = |writer| {
                    view.has_evicted(writer) && sealed.iter().all(|it| it.member != writer)
                };
                ahead
                    .logs
                    .lock()
                    .retain(|&writer, log| !is_retired(writer) && self.is_worth_reading(log));
            }
            let logs = ahead.logs.lock().clone().into_values();
            let share = Vec::from_iter(logs.flat_map(|log| self.share_of(log, &view.members)));
            self.keep_only(share).await;
        }
        Ok(())
    }

    /// One chunk at a time, as nobody is waiting for them yet.
    async fn keep_only(&self, share: Vec<Chunk>) {
        let (keys, chunks) =
            (HashSet::from_iter(share.iter().map(|&it| self.key_of(it))), &self.ahead.chunks);
        chunks.lock().retain(|key, _| keys.contains(key));
        let mut bytes: u64 = chunks.lock().values().map(|changes| changes.len() as u64).sum();
        for chunk in share.into_iter().filter(|&chunk| self.changes_read_ahead(chunk).is_none()) {
            if bytes >= self.context.settings.read_ahead_bytes || self.locks.is_recovering() {
                return;
            }
            let Some(changes) = self.read_gently(chunk).await else { return };
            bytes += changes.len() as u64;
            chunks.lock().insert(self.key_of(chunk), changes.into());
        }
    }

    async fn read_gently(&self, chunk: Chunk) -> Option<Vec<u8>> {
        let (runtime, mut changes) = (&self.context.runtime, Vec::new());
        let mut rested_at = runtime.now();
        for piece in Vec::from_iter(chunk.pieces(PIECE_BYTES)).into_iter().rev() {
            let records = self.redo.read(piece).await.ok()?;
            self.context.counters.read_ahead_bytes.add(records.buffer().len());
            latest_first(&records).for_each(|change| changes.extend_from_slice(change.encoded));
            if runtime.now() - rested_at >= READ_ON_A_FULL_LINK {
                // The heartbeats have queued behind it, and must be seen to be quick again.
                runtime.sleep(self.context.membership.settings().slow_patience * 3 / 2).await;
                rested_at = runtime.now();
            }
        }
        Some(changes)
    }
}
