//! What a transaction took from the world, kept so that a second run can take the same again.
//!
//! A run that draws the same values is more likely to give the same answers, which are compared in any
//! case. When it may do so is decided by whoever draws (invariant 13). A kept load stands for the draws
//! that it was made of.

use std::collections::BTreeSet;

use conclave_plan::catalog::SequenceId;
use conclave_plan::plan::LockRequest;
use conclave_transaction::{FreshTree, IngestedRun, RowAge, TreeId};
use serde::{Deserialize, Serialize};

use super::sights::Sights;
use super::signal::Signals;
use super::spending::Spending;
use super::sums::RowSums;
use crate::answers::{Hash, Hasher};
use crate::executor::HeldCursors;
use crate::locks::exclusive_locks::VoidExclusiveLocks;
use crate::locks::oversight::Naps;
use crate::locks::table_lock::{LockStatements, TableLocks};
use crate::sequence::Drawn;
use crate::spill::Spool;

/// Of each source. Later draws are not repeated.
const SERIES_MAX: usize = 1 << 18;
/// But random numbers are: their last series is a secret seed, and counts those that were made from it.
const SEED: usize = SERIES_MAX - 1;

#[derive(Default)]
pub struct Tape {
    pub draws: Draws,
    /// Empty trees, each with its purpose and whether this run has taken it.
    trees: Vec<(String, FreshTree, bool)>,
    copies: Vec<CopyData>,
    pub loads: Vec<Load>,
    pub(crate) table_locks: Option<TableLocks>,
    /// The session's held cursors as the last answers have left them, if the transaction has touched them.
    pub cursors: Option<HeldCursors>,
    /// Of the cursors that the last answers have left unfinished.
    pub(crate) openings: Vec<super::cursors::Opening>,
    pub(crate) lock_statements: LockStatements,
    pub(crate) void_exclusive_locks: VoidExclusiveLocks,
    pub failures: Failures,
    pub naps: Naps,
    pub spending: Spending,
    pub signals: Signals,
    pub(crate) sights: Sights,
    pub(crate) feed_calls: crate::feed::Calls,
    pub(super) deeds: super::outside::Deeds,
    pub(crate) supplies: crate::sequence::Supplies,
}

/// The statements whose errors the client has seen. In bulk they might blame another row, so they are
/// run again as they were at first.
#[derive(Default)]
pub struct Failures {
    last_in_bulk: Option<u32>,
    row_by_row: BTreeSet<u32>,
}

impl Failures {
    pub(crate) fn note_bulk(&mut self, statement: u32) {
        self.last_in_bulk = Some(statement);
    }

    pub(crate) fn has_been_in_bulk(&self) -> bool {
        self.last_in_bulk.is_some()
    }

    pub fn note_failure(&mut self, statement: u32) {
        self.row_by_row.extend(Some(statement).filter(|&it| self.last_in_bulk != Some(it)));
    }

    pub(crate) fn allows_bulk(&self, statement: u32) -> bool {
        !self.row_by_row.contains(&statement)
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Source {
    Random,
    Clock,
    Sequence(TreeId),
    /// A sequence's `last_value` and `is_called`.
    Place(TreeId),
    /// The arguments of a `setval` that has been carried out.
    Setting(SequenceId),
    /// Whether an advisory lock was taken.
    Lock(LockRequest, [Option<i64>; 2]),
    /// The transaction's own, from level 6 on. No run moves along its track, and none forgets it.
    /// Its step is a [`Showing`].
    Identifier,
    /// When later requests came or later statements began, from level 6 on. Each series is a time, and as its step the first statement that asked for it.
    Arrival,
}

/// Whether a transaction's client has been shown its identifier (`outcomes`).
#[derive(Clone, Copy, PartialEq)]
pub enum Showing {
    No = 0,
    Shown = 1,
    /// And it has a row.
    Stored = 2,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Draws {
    tracks: Vec<Track>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Track {
    source: Source,
    series: Vec<Series>,
    #[serde(skip)]
    position: Position,
}

/// Values at equal distances, as a sequence gives them.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Series {
    first: i64,
    step: i64,
    count: i64,
}

/// The series of the last value that this run has taken, and how many it has taken of that.
pub type Position = (usize, i64);

/// How far a run has come on each track that it has drawn from.
#[derive(Clone, Serialize)]
pub struct Positions(Vec<(usize, Position)>);

/// What the client sent for one `COPY FROM`.
#[derive(Default)]
pub struct CopyData {
    statement: u32,
    /// What came before `bytes`, if that was too much for memory.
    pub spilled: Spool,
    pub bytes: Vec<u8>,
    pub is_complete: bool,
    /// Its load will stand for it in a later run.
    pub may_be_spent: bool,
    /// The data went into a bulk load and was not kept.
    pub is_spent: bool,
}

/// One for each path of a table.
#[derive(Clone)]
pub enum Built {
    Trees(Vec<FreshTree>),
    IngestedRuns(Vec<IngestedRun>),
}

/// What is known of the rows that a statement has changed in bulk.
#[derive(Clone, Copy, Default)]
pub struct Summary {
    pub changes: RowSums,
    /// Of the new ones, if their table is aged.
    pub least_age: Option<RowAge>,
}

/// What a later run may take as it is, if it would build it from the same.
#[derive(Clone)]
pub struct Load {
    pub statement: u32,
    /// Its oid.
    pub table: u32,
    pub recipe: Hash,
    pub built: Built,
    /// Its rows as the feed gets them, if the table is published.
    pub logged: Option<conclave_transaction::SpilledChanges>,
    pub count: u64,
    pub summary: Summary,
    /// As they were after it.
    pub positions: Positions,
    pub drawn: Drawn,
}

impl Tape {
    pub fn rewind(&mut self) {
        self.naps.rewind();
        self.draws.tracks.iter_mut().for_each(|track| track.position = (0, 0));
        self.signals.rewind();
        self.sights.rewind();
        self.deeds.rewind();
        self.trees.iter_mut().for_each(|(.., is_taken)| *is_taken = false);
    }

    /// Whether the transaction has done nothing outside itself that a rollback would leave.
    pub(crate) fn has_only_draws(&self) -> bool {
        let is_setting = |track: &Track| matches!(track.source, Source::Setting(_));
        self.trees.is_empty()
            && self.table_locks.is_none()
            && self.signals.is_empty()
            && self.deeds.is_empty()
            && !self.draws.tracks.iter().any(is_setting)
    }

    /// Whether it has values, from a sequence or the clock, that place it in time.
    pub(crate) fn has_ordered_draws(&self) -> bool {
        self.draws.tracks.iter().any(|it| matches!(it.source, Source::Clock | Source::Sequence(_)))
    }

    /// Whether another instance could run the transaction from its draws alone.
    pub fn is_portable(&self) -> bool {
        self.trees.is_empty()
            && self.table_locks.is_none()
            && self.signals.is_empty()
            && self.deeds.is_empty()
            && self.sights.memory_bytes() == 0
            && self.draws.tracks.iter().all(|track| track.series.len() <= 128)
    }

    pub fn has_table_locks(&self) -> bool {
        self.table_locks.is_some()
    }

    /// What is on its way to the disks has a lease of its own, and does not count.
    pub(crate) fn copied_bytes(&self) -> usize {
        self.copies.iter().map(|copy| copy.bytes.len()).sum()
    }

    pub fn memory_bytes(&self) -> usize {
        let draws = self.draws.tracks.iter().map(|track| size_of_val(&track.series[..]));
        let rest = self.signals.memory_bytes();
        self.copied_bytes() + draws.sum::<usize>() + self.sights.memory_bytes() + rest
    }

    /// Records a value in place of all that earlier runs drew from here on.
    pub(crate) fn record_anew(&mut self, source: Source, statement: u32, value: i64) -> i64 {
        self.forget_from((source, self.draws.position(source)), statement);
        self.draws.record(source, value)
    }

    /// Drops the values from a position on, which this statement had reached, and the loads made of them.
    pub(crate) fn forget_from(&mut self, (source, position): (Source, Position), statement: u32) {
        let Some(index) = self.draws.tracks.iter().position(|it| it.source == source) else {
            return;
        };
        if self.draws.tracks[index].cut_at(position) {
            let is_cut = |&(track, until): &(usize, Position)| track == index && until > position;
            self.loads.retain(|it| it.statement < statement || !it.positions.0.iter().any(is_cut));
        }
    }

    /// The same for all sources.
    pub(crate) fn forget_since(&mut self, start: &Positions, statement: u32) {
        for index in 0..self.draws.tracks.len() {
            let source = self.draws.tracks[index].source;
            if matches!(source, Source::Identifier | Source::Arrival) {
                continue;
            }
            let found = start.0.binary_search_by_key(&index, |&(track, _)| track);
            self.forget_from((source, found.map_or((0, 0), |at| start.0[at].1)), statement);
        }
    }

    /// They are built again, and summed. One that stands for the data of a `COPY` cannot be, and never differs.
    pub(super) fn forget_unsummed_loads(&mut self) {
        let is_spent = |load: &Load| {
            self.copies.iter().any(|it| it.is_spent && it.statement == load.statement)
        };
        self.loads.retain(|it| !it.summary.changes.is_empty() || is_spent(it));
    }

    pub fn forget_copies(&mut self) {
        self.copies.clear();
    }

    pub(crate) fn take_tree(&mut self, purpose: &str) -> Option<FreshTree> {
        let (_, tree, is_taken) =
            self.trees.iter_mut().find(|(own, _, taken)| !taken && own == purpose)?;
        *is_taken = true;
        Some(tree.clone())
    }

    pub(crate) fn record_tree(&mut self, purpose: &str, tree: FreshTree) {
        self.trees.push((purpose.to_owned(), tree, true));
    }

    /// Whether some client's data has not been kept, or will not be, so that only its load can stand for it.
    pub(crate) fn spends_a_copy(&self) -> bool {
        self.copies.iter().any(|copy| copy.may_be_spent || copy.is_spent)
    }

    pub fn copy_data(&mut self, statement: u32) -> &mut CopyData {
        let position = self.copies.iter().position(|copy| copy.statement == statement);
        let position = position.unwrap_or_else(|| {
            self.copies.push(CopyData { statement, ..CopyData::default() });
            self.copies.len() - 1
        });
        &mut self.copies[position]
    }
}

impl Series {
    fn value(&self, index: i64) -> i64 {
        self.first.wrapping_add(self.step.wrapping_mul(index))
    }

    /// A random number of which this is the [`SEED`]. It tells nothing of the others.
    fn derive(&self, index: i64) -> i64 {
        let mut hasher = Hasher::default();
        hasher.add([self.first, self.step, index].map(i64::to_le_bytes).as_flattened());
        i128::from_le_bytes(hasher.finish()) as i64
    }
}

impl Track {
    fn has_values_after(&self, (at, taken): Position) -> bool {
        self.series.get(at).is_some_and(|it| taken < it.count) || at + 1 < self.series.len()
    }

    /// Returns whether there were values after `position`.
    fn cut_at(&mut self, position @ (at, taken): Position) -> bool {
        let had_more = self.has_values_after(position);
        if had_more {
            self.series.truncate(at + usize::from(taken > 0));
            self.series.get_mut(at).into_iter().for_each(|last| last.count = taken);
            self.position = self.position.min(position);
        }
        had_more
    }

    fn next(&mut self) -> Option<i64> {
        let (at, taken) = self.position;
        let (at, taken) =
            if taken < self.series.get(at)?.count { (at, taken) } else { (at + 1, 0) };
        let value = self.series.get(at)?.value(taken);
        self.position = (at, taken + 1);
        Some(value)
    }

    fn push(&mut self, value: i64) {
        match self.series.last_mut() {
            Some(last) if last.count == 1 => {
                (last.step, last.count) = (value.wrapping_sub(last.first), 2)
            }
            Some(last) if last.value(last.count) == value => last.count += 1,
            _ => self.series.push(Series { first: value, step: 0, count: 1 }),
        }
        self.next();
    }
}

impl Draws {
    fn track(&mut self, source: Source) -> Option<&mut Track> {
        self.tracks.iter_mut().find(|track| track.source == source)
    }

    pub fn identifier(&self) -> Option<i64> {
        Some(self.tracks.iter().find(|it| it.source == Source::Identifier)?.series.first()?.first)
    }

    pub(crate) fn showing(&self) -> Showing {
        let track = self.tracks.iter().find(|it| it.source == Source::Identifier);
        match track.and_then(|it| it.series.first()).map_or(0, |it| it.step) {
            0 => Showing::No,
            1 => Showing::Shown,
            _ => Showing::Stored,
        }
    }

    /// It never goes back.
    pub fn note_showing(&mut self, showing: Showing) {
        let tracks = self.tracks.iter_mut().filter(|it| it.source == Source::Identifier);
        tracks.flat_map(|it| &mut it.series).for_each(|it| it.step = it.step.max(showing as i64));
    }

    pub(crate) fn keep_identifier(&mut self, first: i64) {
        if self.identifier().is_none() {
            let series = vec![Series { first, step: 0, count: 1 }];
            self.tracks.push(Track { source: Source::Identifier, series, position: (0, 0) });
        }
    }

    pub fn position(&self, source: Source) -> Position {
        self.tracks.iter().find(|track| track.source == source).map_or((0, 0), |it| it.position)
    }

    /// The last of the values `first`, `first + step`, … that this run has taken one after another, from `start` on.
    pub(crate) fn end_of_series(
        &self,
        (source, start): (Source, Position),
        first: i64,
        step: i64,
    ) -> Option<i64> {
        let track = self.tracks.iter().find(|it| it.source == source)?;
        let mut last = None;
        for (at, series) in track.series.iter().enumerate().take(track.position.0 + 1).skip(start.0)
        {
            let begin = if at == start.0 { start.1 } else { 0 };
            let end = if at == track.position.0 { track.position.1 } else { series.count };
            if begin >= end {
                continue;
            } else if series.value(begin) != last.map_or(first, |it: i64| it.wrapping_add(step)) {
                break;
            } else if series.step != step && end - begin > 1 {
                return Some(series.value(begin));
            }
            last = Some(series.value(end - 1));
        }
        last
    }

    /// Whether it has values of which a later one tells of a later moment.
    pub fn has_ordered_values(&self) -> bool {
        self.tracks.iter().any(|it| matches!(it.source, Source::Clock | Source::Sequence(_)))
    }

    /// Whether an earlier run has taken values that this one has yet to come to.
    pub(crate) fn has_more(&self, source: Source) -> bool {
        self.tracks.iter().any(|it| it.source == source && it.has_values_after(it.position))
    }

    /// Whether an earlier run has carried out a `setval` that this one has yet to come to.
    pub(crate) fn owes_a_setting(&self) -> bool {
        let mut settings = self.tracks.iter().filter(|it| matches!(it.source, Source::Setting(_)));
        settings.any(|it| it.has_values_after(it.position))
    }

    /// The value that an earlier run drew at this point.
    pub fn repeat(&mut self, source: Source) -> Option<i64> {
        self.track(source)?.next()
    }

    /// Takes the values that an earlier run drew at this point, if they are these.
    pub(crate) fn repeat_exactly(&mut self, source: Source, values: &[i64]) -> bool {
        let Some(track) = self.track(source) else { return false };
        let start = track.position;
        let is_same = values.iter().all(|&value| track.next() == Some(value));
        if !is_same {
            track.position = start;
        }
        is_same
    }

    /// The random number that an earlier run drew at this point, or else a new one.
    pub fn random(&mut self, fresh: impl Fn() -> i64) -> i64 {
        let Some(track) = self.track(Source::Random).filter(|it| it.series.len() >= SEED) else {
            let repeated = self.repeat(Source::Random);
            return repeated.unwrap_or_else(|| self.record(Source::Random, fresh()));
        };
        if !track.has_values_after(track.position) {
            match track.series.get_mut(SEED) {
                Some(seed) => seed.count += 1,
                None => track.series.push(Series { first: fresh(), step: fresh(), count: 1 }),
            }
        }
        let kept = track.next().expect("it has one more");
        if let (SEED, index) = track.position { track.series[SEED].derive(index) } else { kept }
    }

    pub fn record(&mut self, source: Source, value: i64) -> i64 {
        if self.track(source).is_none() {
            self.tracks.push(Track { source, series: Vec::new(), position: (0, 0) });
        }
        if !self.is_full(source) {
            self.track(source).expect("it is there").push(value);
        }
        value
    }

    /// An earlier run of the statement may have noted its own, which stands unless this one is noted `anew`.
    pub(crate) fn note_arrival(&mut self, statement: u32, time: i64, anew: bool) {
        if self.track(Source::Arrival).is_none() {
            let (source, series) = (Source::Arrival, Vec::new());
            self.tracks.push(Track { source, series, position: (0, 0) });
        }
        let series = &mut self.track(Source::Arrival).expect("it is there").series;
        let arrival = Series { first: time, step: statement.into(), count: 0 };
        series.truncate(series.partition_point(|it| it.step < arrival.step + i64::from(!anew)));
        let is_later = |it: &Series| it.step < arrival.step && it.first < time;
        series.extend(series.last().is_none_or(is_later).then_some(arrival));
    }

    pub(crate) fn arrival_of(&mut self, statement: u32) -> Option<i64> {
        let series = &self.track(Source::Arrival)?.series;
        series[..series.partition_point(|it| it.step <= statement.into())].last().map(|it| it.first)
    }

    /// Whether there may have been draws that a later run cannot repeat.
    pub fn is_full(&self, source: Source) -> bool {
        self.tracks.iter().any(|track| track.source == source && track.series.len() == SERIES_MAX)
    }

    pub fn positions(&self) -> Positions {
        let positions = self.tracks.iter().map(|track| track.position).enumerate();
        Positions(positions.filter(|(_, position)| *position != (0, 0)).collect())
    }

    /// The trees of the sequences that an earlier run drew from between here and `later`.
    pub(crate) fn sequences_until(&self, later: &Positions) -> impl Iterator<Item = TreeId> {
        later.0.iter().filter_map(|&(track, until)| match self.tracks[track] {
            Track { source: Source::Sequence(tree), position, .. } if position != until => {
                Some(tree)
            }
            _ => None,
        })
    }

    pub(crate) fn skip_to(&mut self, later: &Positions) {
        later.0.iter().for_each(|&(track, position)| self.tracks[track].position = position);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_series_ends_at_the_first_gap_wherever_it_starts() {
        let values = [5, 9, 10, 11, 12, 14, 16, 17, 30, 31];
        let mut draws = Draws::default();
        let starts = values.map(|value| {
            let start = draws.position(Source::Clock);
            draws.record(Source::Clock, value);
            (start, value)
        });
        let ends = starts.map(|(at, first)| draws.end_of_series((Source::Clock, at), first, 1));
        assert_eq!(ends, [5, 12, 12, 12, 12, 14, 17, 17, 31, 31].map(Some));
        assert_eq!(draws.end_of_series((Source::Clock, (0, 0)), 4, 1), None);
    }

    #[test]
    fn draws_are_repeated_up_to_wherever_the_rest_was_forgotten() {
        let values = [5, 6, 7, 20, 22, i64::MAX, i64::MIN, 0, 0, 0, 9];
        for kept in 0..=values.len() {
            let mut tape = Tape::default();
            values.iter().for_each(|&value| _ = tape.draws.record(Source::Random, value));
            tape.rewind();
            assert!(tape.draws.repeat_exactly(Source::Random, &values[..kept]));
            tape.record_anew(Source::Random, 0, 8);
            tape.rewind();
            let repeated: Vec<_> =
                std::iter::from_fn(|| tape.draws.repeat(Source::Random)).collect();
            assert_eq!(repeated, [&values[..kept], &[8]].concat());
        }
    }

    #[test]
    fn arrivals_keep_their_bytes_and_their_statements() {
        let mut draws = Draws::default();
        for (statement, time) in [(2, 5), (3, 5), (4, 9), (4, 11)] {
            draws.note_arrival(statement, time, false);
        }
        let times = [1, 2, 3, 4, 5].map(|statement| draws.arrival_of(statement));
        assert_eq!(times, [None, Some(5), Some(5), Some(9), Some(9)]);
        assert_eq!(conclave_types::codec::encode(&draws), [1, 7, 2, 10, 4, 0, 18, 8, 0]);
    }

    /// More than the tape has room for, and no three at equal distances.
    fn squares() -> impl Iterator<Item = i64> {
        (0..2 * SERIES_MAX as i64 + 1000).map(|it| it * it)
    }

    #[test]
    fn random_numbers_beyond_the_tape_are_distinct_and_repeated() {
        let mut tape = Tape::default();
        let drawn = Vec::from_iter(squares().map(|it| tape.draws.random(|| it)));
        assert!(drawn.iter().rev().take(2000).collect::<BTreeSet<_>>().len() == 2000);
        tape.rewind();
        assert!(drawn.iter().all(|&it| tape.draws.random(|| -1) == it));
        assert!(!drawn.contains(&tape.draws.random(|| -1)));
    }

    /// No seed can stand for them, and the tape is bounded.
    #[test]
    #[should_panic(expected = "a replay differs")]
    fn known_issue_any_number_of_readings_of_the_clock_can_be_repeated() {
        let mut tape = Tape::default();
        squares().for_each(|it| _ = tape.record_anew(Source::Clock, 0, it));
        tape.rewind();
        assert!(
            squares().all(|it| tape.draws.repeat(Source::Clock) == Some(it)),
            "a replay differs"
        );
    }
}
