//! Speculative reads: how attempts on one hot row run side by side, and all commit.
//!
//! By itself an attempt loses if another commits the row between its read and its own commit. So a hot row would let
//! only one through in the time that a whole transaction takes. Instead, attempts queue at the row, and each is given
//! what the one before it has *written*, as soon as that has. It then commits after that one.
//!
//! Such a read is a guess. It is compared with the leaf at the commit like any other (invariant 1), and nothing
//! leaves a transaction before its reads have been compared (invariant 2). What takes effect at once, like a draw or
//! a line in the log, first has [the guesses](crate::Transaction::require_committed_reads) compared. So all here is
//! only for speed: anybody may pass the queues by, and any wait may be given up.
//!
//! An attempt that uses only some [`Columns`] of a row needs only those to stand. It does not queue for a row of
//! which others change.
//!
//! | module | idea |
//! |---|---|
//! | `hot_rows` | which rows have queues, and the queues |
//! | `participants` | naming attempts, waiting for them, and ending them |

mod hot_rows;
mod participants;

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use conclave_pages::PageId;
use conclave_runtime::{Instant, Runtime};
use conclave_tree::TreeId;
use crossbeam_utils::CachePadded;
use smallvec::SmallVec;

use self::hot_rows::{Digest, Entry, HotRows};
pub use self::participants::Admission;
use self::participants::{PLACES, Participants, Ticket};

/// Attempts *meet* if one loses to the other, waits for it or reads its write. After so many meetings it is reviewed
const MEETINGS_PER_REVIEW: u64 = 512;
/// whether there were more commits than this for each. Then nobody queues, since a few lost runs cost less than the waits.
const COMMITS_PER_MEETING_MAX: u64 = 5;
/// An attempt that meets more hot rows passes the queues of the others by.
const ROWS_MAX: usize = 16;
/// A lost attempt that has read others' writes adds so much to the distrust, and each other takes one away.
const DISTRUST_OF_LOSS: u32 = 3;
/// From there on, so many attempts wait for the commits before them, and read nobody's writes.
const DISTRUST_MAX: u32 = 96;
const CAUTIOUS_ATTEMPTS: u32 = 1024;
/// Waits are counted in such parts of a run, and one attempt's as so many runs at most.
const PARTS_OF_RUN: u32 = 64;
const WAITED_RUNS_MAX: f64 = 4.0;

/// Some of the values in a stored row, by their positions. All from the last bit's on count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Columns(u32);

impl Columns {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u32::MAX);

    #[inline]
    pub fn with(self, position: usize) -> Self {
        Self(self.0 | 1 << position.min(u32::BITS as usize - 1))
    }

    #[inline]
    pub(crate) fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

/// Gives at least the columns in which two stored rows differ.
pub type CompareRows = fn(&[u8], &[u8]) -> Columns;

/// What all of an instance's attempts share.
#[derive(Default)]
pub(crate) struct Speculations {
    participants: Participants,
    /// From the first conflict on.
    rows: OnceLock<HotRows>,
    are_meetings_rare: AtomicBool,
    meetings: CachePadded<AtomicU64>,
    commits_at_review: CachePadded<AtomicU64>,
    waited_parts: CachePadded<AtomicU64>,
}

impl Speculations {
    pub fn note_conflict(&self, tree: TreeId, key: &[u8], changed: Columns) {
        self.rows.get_or_init(HotRows::default).note_conflict(tree, key, changed);
    }

    /// `commits` counts those of this instance.
    pub fn note_meeting(&self, commits: impl FnOnce() -> u64) {
        if (self.meetings.fetch_add(1, Relaxed) + 1).is_multiple_of(MEETINGS_PER_REVIEW) {
            let commits = commits();
            let since = commits.saturating_sub(self.commits_at_review.swap(commits, Relaxed));
            let are_rare = since > MEETINGS_PER_REVIEW * COMMITS_PER_MEETING_MAX;
            self.are_meetings_rare.store(are_rare, Relaxed);
        }
    }

    #[inline]
    fn rows_with_queues(&self) -> Option<&HotRows> {
        self.rows.get().filter(|_| !self.are_meetings_rare.load(Relaxed))
    }

    #[inline]
    pub fn dismiss(&self, admission: Admission) {
        self.participants.dismiss(admission);
    }

    /// How many runs could have been made in the time that attempts have waited for each other.
    pub fn waited_runs(&self) -> u64 {
        self.waited_parts.load(Relaxed) / u64::from(PARTS_OF_RUN)
    }
}

/// One transaction's part. What it has learnt outlasts the transaction, since the next is likely to be similar.
#[derive(Default)]
pub(crate) struct Speculation {
    admission: Option<Admission>,
    usual_place: usize,
    /// How many writes the attempt has made.
    progress: u32,
    attempt: Option<Attempt>,
    /// The writes, by their numbers, after which the same hot row was written again. Others are not given those.
    interim_writes: u64,
    distrust: u32,
    cautious_attempts: u32,
}

/// One that has come to a hot row.
struct Attempt {
    ticket: Ticket,
    rows: SmallVec<[QueuedRow; 4]>,
    /// Those whose writes it has read.
    predecessors: SmallVec<[Ticket; 4]>,
    began: Instant,
    waited: Duration,
}

struct QueuedRow {
    digest: Digest,
    /// The bit of its last write among the `interim_writes`.
    last_write: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum End {
    Committed,
    Lost,
    Otherwise,
}

impl Speculation {
    #[inline]
    pub fn admit(&mut self, all: &Speculations) -> Option<Admission> {
        self.admission = all.participants.admit(self.usual_place);
        self.admission.inspect(|it| self.usual_place = it.place)
    }

    /// If the row is hot in these columns, joins its queue. Returns whether it has given the last write before its own
    /// to `take`. Otherwise the leaf is to be read.
    #[inline]
    pub fn read(
        &mut self,
        (all, runtime): (&Speculations, &Runtime),
        (tree, key): (TreeId, &[u8]),
        columns: Columns,
        take: impl FnOnce(&[u8], PageId),
    ) -> bool {
        let (Some(rows), Some(admission)) = (all.rows_with_queues(), self.admission) else {
            return false;
        };
        let (digest, participants) = (Digest::of(tree, key), &all.participants);
        if !rows.changing_columns(digest).meets(columns) {
            return false;
        }
        if self.attempt.is_none() {
            self.attempt = participants.begin(admission, self.progress).map(|ticket| {
                let (rows, predecessors, waited) = Default::default();
                Attempt { ticket, rows, predecessors, began: runtime.now(), waited }
            });
        }
        let Some(attempt) = &mut self.attempt else { return false };
        let (own, is_new) = (attempt.ticket, attempt.rows.iter().all(|it| it.digest != digest));
        if is_new && attempt.rows.len() == ROWS_MAX {
            return false;
        }
        // They probably run the same code. If it overtook one, each might have to commit after the other.
        for &other in attempt.predecessors.iter().filter(|_| is_new) {
            attempt.waited += participants.wait(runtime, own, other, self.progress);
        }
        let is_cautious = self.cautious_attempts > 0;
        for _ in 0..PLACES {
            let mut queue = rows.queue(digest, participants);
            if !queue.is_of(tree, key) || !participants.is_running(own) {
                return false;
            }
            let place = queue.place_of(own);
            let before = queue.entries[..place.unwrap_or(queue.entries.len())].last();
            if let Some(&Entry { ticket, .. }) =
                before.filter(|it| is_cautious || it.write.is_none())
            {
                let beyond = if is_cautious { u32::MAX } else { participants.progress(ticket) };
                drop(queue);
                attempt.waited += participants.wait(runtime, own, ticket, beyond);
                continue;
            }
            let write = before.and_then(|it| Some((it.ticket, it.write.as_ref()?)));
            let is_given = write.is_some();
            if let Some((other, (stored, page))) = write {
                runtime.probe("transaction: read a write that was not committed");
                take(stored, *page);
                if !attempt.predecessors.contains(&other) {
                    attempt.predecessors.push(other);
                }
            }
            if place.is_none() {
                queue.entries.push(Entry { ticket: own, write: None });
            }
            if is_new {
                attempt.rows.push(QueuedRow { digest, last_write: None });
            }
            return is_given;
        }
        false
    }

    /// For each write. Others may be given the row if it is `shown`, with the page of its leaf.
    #[inline]
    pub fn write<'a>(
        &mut self,
        all: &Speculations,
        row: (TreeId, &[u8]),
        shown: impl FnOnce() -> Option<(&'a [u8], PageId)>,
    ) {
        self.progress = self.progress.saturating_add(1);
        if self.attempt.is_some() {
            self.pass_on(all, row, shown());
        }
    }

    fn pass_on(
        &mut self,
        all: &Speculations,
        (tree, key): (TreeId, &[u8]),
        shown: Option<(&[u8], PageId)>,
    ) {
        let (Some(attempt), Some(rows)) = (&mut self.attempt, all.rows.get()) else { return };
        let (digest, participants) = (Digest::of(tree, key), &all.participants);
        if let Some(row) = attempt.rows.iter_mut().find(|it| it.digest == digest) {
            let bit = 1_u64.rotate_left(self.progress);
            self.interim_writes |= row.last_write.replace(bit).unwrap_or(0);
            let mut queue = rows.queue(digest, participants);
            if let Some(place) = queue.place_of(attempt.ticket).filter(|_| queue.is_of(tree, key)) {
                queue.end_from(place + 1, participants);
                queue.entries[place].write = (shown.filter(|_| self.interim_writes & bit == 0))
                    .map(|(stored, page)| (SmallVec::from_slice(stored), page));
            }
        }
        participants.set_progress(attempt.ticket, self.progress);
    }

    /// Waits for the commits of those whose writes it has read. If it `is_done`, it will come to no further row.
    #[inline]
    pub fn await_predecessors(&mut self, (all, runtime): (&Speculations, &Runtime), is_done: bool) {
        let Some(attempt) = &mut self.attempt else { return };
        if is_done {
            all.participants.set_progress(attempt.ticket, u32::MAX);
        }
        for &other in &attempt.predecessors {
            attempt.waited += all.participants.wait(runtime, attempt.ticket, other, u32::MAX);
        }
    }

    /// Takes back what others may have been given. The attempt passes all queues by from now on.
    #[inline]
    pub fn withdraw(&mut self, all: &Speculations) {
        self.attempt.as_ref().inspect(|it| all.participants.end(it.ticket));
    }

    #[inline]
    pub fn has_met_another(&self) -> bool {
        self.attempt.as_ref().is_some_and(|it| !it.predecessors.is_empty() || !it.waited.is_zero())
    }

    #[inline]
    pub fn end_attempt(&mut self, context: (&Speculations, &Runtime), end: End) {
        self.progress = 0;
        if self.attempt.is_some() {
            self.leave_queues(context, end);
        }
    }

    fn leave_queues(&mut self, (all, runtime): (&Speculations, &Runtime), end: End) {
        let (Some(attempt), Some(rows)) = (self.attempt.take(), all.rows.get()) else { return };
        for row in attempt.rows.iter().filter(|_| end == End::Committed) {
            rows.leave(row.digest, attempt.ticket, row.last_write.is_some());
            self.interim_writes &= !row.last_write.unwrap_or(0);
        }
        all.participants.end(attempt.ticket);
        // Those behind it end now, before others can build on their writes in turn.
        for row in attempt.rows.iter().filter(|_| end != End::Committed) {
            drop(rows.queue(row.digest, &all.participants));
        }
        self.cautious_attempts = self.cautious_attempts.saturating_sub(1);
        if !attempt.predecessors.is_empty() {
            self.distrust = match end {
                End::Lost => self.distrust + DISTRUST_OF_LOSS,
                _ => self.distrust.saturating_sub(1),
            };
            if self.distrust >= DISTRUST_MAX {
                runtime.probe("transaction: speculative reads were mostly wrong");
                (self.distrust, self.cautious_attempts) = (0, CAUTIOUS_ATTEMPTS);
            }
        }
        if !attempt.waited.is_zero() {
            let worked = (runtime.now() - attempt.began).saturating_sub(attempt.waited);
            let runs = attempt.waited.div_duration_f64(worked).min(WAITED_RUNS_MAX);
            all.waited_parts.fetch_add((runs * f64::from(PARTS_OF_RUN)) as u64, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_have_queues_only_while_attempts_often_meet() {
        let (all, mut commits) = (Speculations::default(), 0);
        all.note_conflict(TreeId::ROOT, b"row", Columns::ALL);
        for (commits_per_meeting, has_queues) in [(2, true), (10, false), (6, false), (4, true)] {
            for _ in 0..MEETINGS_PER_REVIEW {
                commits += commits_per_meeting;
                all.note_meeting(|| commits);
            }
            assert_eq!(all.rows_with_queues().is_some(), has_queues);
        }
    }
}
