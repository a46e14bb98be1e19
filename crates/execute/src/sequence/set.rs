//! Looking at where a sequence stands, and putting it somewhere else.
//!
//! Nothing undoes a `setval`. So the run first makes sure of its locks and its reads, and every later run
//! must come to the same call, which it then skips. If its client has not been told, it may come to another
//! place instead, as long as that gives no value again which was drawn in between.
//!
//! A `setval` that goes on from a value which the run has seen may be *reserving* the values that it skips,
//! as in `setval(s, nextval(s) + 99)`. The master refuses it if others have drawn those. The transaction then
//! runs again, and this time the draws of others pause between the two calls.
//!
//! Nothing shows which value a `setval` goes on from, unless its own text does. **So a call of `nextval` begins a block, and only
//! the next call or a `setval` ends it.** Neither a look nor a default's draw does. The block goes on through the
//! transaction's own draws, which the tape has, up to the first gap.

use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::{Sequence, SequenceId};
use conclave_plan::plan::ValueOrigin;
use conclave_plan::stop::{Abort, Flow, RetryCause, Stop, fail, not_serializable};
use conclave_runtime::{Bug, Instant};
use conclave_sequences::Place;
use conclave_syntax::ast::Privilege;
use smallvec::SmallVec;

use super::{definition_of, stop_for};
use crate::replay::outside::Grounds;
use crate::replay::tape::{Draws, Position, Source};
use crate::sequence::{Drawing, Drawn};
use crate::work::Work;

/// A pause may last this long, and twice what the lost run took between its two calls.
const PAUSE_ALLOWANCE: Duration = Duration::from_millis(50);

/// Of each shared sequence, one run's last call of `nextval`, and its last look if it has not drawn since.
#[derive(Default)]
pub(crate) struct Sightings(SmallVec<[Sighting; 1]>);

type Track = (Source, Position);

#[derive(Clone, Copy)]
struct Sighting {
    id: SequenceId,
    increment: i64,
    place: Place,
    /// Where it is on the tape.
    track: Track,
    statement: u32,
    /// The first of the draws that have led to it.
    at: Instant,
}

impl Sighting {
    fn is_draw(&self) -> bool {
        matches!(self.track.0, Source::Sequence(_))
    }

    /// A draw, with those that have followed it without a gap.
    fn extended(self, draws: &Draws) -> Self {
        let end = draws.end_of_series(self.track, self.place.last, self.increment);
        Self { place: end.filter(|_| self.is_draw()).map_or(self.place, Place::after), ..self }
    }

    /// The first value that a move to `place` takes to be unused, if it is not meant to go back.
    fn first_unused(&self, sequence: &Sequence, place: Place, statement: u32) -> Option<i128> {
        let definition = definition_of(sequence);
        let (seen_next, new_next) = (self.place.next(&definition), place.next(&definition));
        if self.is_draw()
            && (self.statement == statement || place.has_given(&definition, seen_next))
        {
            return Some(seen_next);
        }
        (!self.place.has_given(&definition, new_next)).then_some(new_next)
    }
}

impl Sightings {
    pub(super) fn forget_look(&mut self, id: SequenceId) {
        self.0.retain(|it| it.id != id || it.is_draw());
    }

    /// Forgets the sequence, and returns what a `setval` in this statement may go on from.
    fn take(&mut self, id: SequenceId, origin: ValueOrigin, statement: u32) -> Option<Sighting> {
        let find =
            |is_draw| self.0.iter().copied().find(|it| it.id == id && it.is_draw() == is_draw);
        let named =
            find(false).filter(|it| origin == ValueOrigin::Look && it.statement == statement);
        let found = named.or(find(true)).or(find(false));
        self.0.retain(|it| it.id != id);
        found
    }
}

fn repeat_place(draws: &mut Draws, source: Source) -> Option<Place> {
    Some(Place { last: draws.repeat(source)?, is_called: draws.repeat(source)? != 0 })
}

impl Work {
    /// For a session that keeps an advisory lock: its next transaction may go on from this one's last draws.
    pub fn note_draw_under_lock(&mut self) {
        let draws = self.attempt.effects.sightings.0.iter().filter(|it| it.is_draw());
        let ends = draws.map(|it| (it.id, it.extended(&self.tape.draws).place.last));
        self.attempt.drawn.locked.extend(ends);
    }

    /// The same at its origin, where the blocks that the `session` has begun earlier go on, or end with a `setval` or an `ALTER`.
    pub fn carry_blocks(&mut self, session: &mut Drawn) {
        session.locked.retain(|&id, last| {
            if let Some(sequence) = self.attempt.catalog.sequence_by_id(id) {
                *last = self.end_of_carried_block(sequence, *last);
            }
            self.tape.draws.position(Source::Setting(id)) == Position::default()
                && self.attempt.drawn.own.values().all(|(own, _)| *own != id)
        });
        self.note_draw_under_lock();
    }

    fn end_of_carried_block(&self, sequence: &Sequence, last: i64) -> i64 {
        let (start, step) =
            ((Source::Sequence(sequence.tree), Position::default()), sequence.increment);
        self.tape.draws.end_of_series(start, last.wrapping_add(step), step).unwrap_or(last)
    }
}

impl Drawing<'_, '_> {
    fn track_of(&self, source: Source) -> Track {
        (source, self.executor.work.tape.draws.position(source))
    }

    fn note_sighting(&mut self, sequence: &Sequence, place: Place, track: Track) {
        let (attempt, &Sequence { id, increment, .. }) =
            (&mut self.executor.work.attempt, sequence);
        let (statement, sightings) = (attempt.statement, &mut attempt.effects.sightings);
        sightings.forget_look(id);
        let is_draw = matches!(track.0, Source::Sequence(_));
        let earlier = sightings.0.iter().position(|it| it.id == id && is_draw);
        let earlier = earlier.map(|it| sightings.0.swap_remove(it));
        let at = earlier.map_or_else(|| self.executor.engine.runtime().now(), |it| it.at);
        sightings.0.push(Sighting { id, increment, place, track, statement, at });
    }

    /// Draws a value that a `setval` may go on from.
    pub(super) async fn draw_by_call(&mut self, sequence: &Arc<Sequence>) -> Flow<i64> {
        self.lock_what_was_altered(sequence).await?;
        let track = self.track_of(Source::Sequence(sequence.tree));
        let value = self.draw_shared(sequence).await?;
        self.note_sighting(sequence, Place::after(value), track);
        Ok(value)
    }

    /// What `last_value` and `is_called` show. A replay sees what its client was shown.
    pub(crate) async fn place_of(&mut self, sequence: &Arc<Sequence>) -> Flow<Place> {
        self.executor.work.note_sequence_in_bulk_transaction(sequence.tree);
        if let Some(&(_, place)) = self.executor.work.attempt.drawn.own.get(&sequence.tree) {
            return Ok(place);
        }
        self.lock_what_was_altered(sequence).await?;
        self.executor.locking().before_draw().await?;
        let track @ (source, _) = self.track_of(Source::Place(sequence.tree));
        let repeated = self
            .must_repeat(sequence)
            .then(|| repeat_place(&mut self.executor.work.tape.draws, source));
        let place = match repeated.flatten() {
            Some(place) => place,
            None => self.look_anew(sequence).await?,
        };
        self.note_sighting(sequence, place, track);
        Ok(place)
    }

    pub(super) async fn look_anew(&mut self, sequence: &Arc<Sequence>) -> Flow<Place> {
        let place = Box::pin(self.look_at_latest(sequence)).await?;
        // It may have drawn under wider limits, which were never committed.
        let last = place.last.clamp(sequence.minimum, sequence.maximum);
        let place = if last == place.last { place } else { Place::after(last) };
        for part in [place.last, place.is_called.into()] {
            self.executor.work.tape.record_anew(
                Source::Place(sequence.tree),
                self.executor.work.attempt.statement,
                part,
            );
        }
        Ok(place)
    }

    /// A report does not fail because a sequence has been altered since its snapshot. But a place must not be
    /// taken for that of rows which have been emptied out with it.
    async fn look_at_latest(&mut self, sequence: &Arc<Sequence>) -> Flow<Place> {
        let look = self.look_at(sequence).await;
        if !look.as_ref().is_err_and(Stop::is_conflict)
            || !self.executor.work.attempt.configuration.is_read_only
        {
            return look;
        }
        let current = self.executor.engine.current_catalog().await?;
        let [then, now] = [self.executor.catalog(), &current].map(|catalog| {
            sequence
                .owner
                .as_ref()
                .and_then(|(table, _)| Some(catalog.table(table).ok()?.storage_id()))
        });
        match current.sequence_by_id(sequence.id) {
            Some(latest) if then == now => self.look_at(latest).await,
            _ => Err(Stop::Retry(RetryCause::Conflict)),
        }
    }

    /// Asks the master.
    async fn look_at(&mut self, sequence: &Arc<Sequence>) -> Flow<Place> {
        self.end_block(sequence).await?;
        let (supplies, definition) =
            (&mut self.executor.work.tape.supplies, definition_of(sequence));
        let look = self
            .executor
            .engine
            .sequences()
            .look(&definition, supplies.pause_of(sequence.tree))
            .await;
        let (place, version) = look.map_err(|error| stop_for(sequence, error))?;
        supplies.note_look(sequence, version);
        self.executor.work.transaction.rely_on_reads();
        Ok(place)
    }

    pub(crate) async fn set_value(
        &mut self,
        name: &str,
        place: Place,
        origin: ValueOrigin,
    ) -> Flow<i64> {
        let Place { last: value, is_called } = place;
        let sequence = self.sequence(name, &[Privilege::Update])?;
        self.executor.refuse_change_if_read_only("setval()", &sequence.name)?;
        let Sequence { name, minimum, maximum, id, tree, .. } = &*sequence;
        let admits = |it: &Arc<Sequence>| (it.minimum..=it.maximum).contains(&value);
        if !admits(&sequence) {
            fail!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "setval: value {value} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})"
            );
        }
        self.executor.work.note_sequence_in_bulk_transaction(*tree);
        // A place beyond the limits that others know goes with the `ALTER SEQUENCE` which has widened them.
        let is_private = self.executor.work.attempt.drawn.own.contains_key(tree)
            || (self.executor.catalog().is_private
                && !self.executor.engine.latest_catalog().sequence_by_id(*id).is_some_and(admits));
        if is_private {
            self.set_privately(&sequence, place).await?;
        } else {
            self.set_shared(&sequence, place, origin).await?;
        }
        if is_called {
            self.executor.work.attempt.drawn.note(*id, value);
        }
        Ok(value)
    }

    async fn set_shared(
        &mut self,
        sequence: &Arc<Sequence>,
        place: Place,
        origin: ValueOrigin,
    ) -> Flow<()> {
        self.lock_what_was_altered(sequence).await?;
        let (source, arguments) =
            (Source::Setting(sequence.id), [place.last, place.is_called.into()]);
        let Work { attempt, tape, .. } = &mut *self.executor.work;
        let sighting = attempt.effects.sightings.take(sequence.id, origin, attempt.statement);
        // After a load, the greatest key of a table is not the value of a call that came before that.
        let is_outdated = |it: &Sighting| {
            it.is_draw() && attempt.drawn.value_of(sequence.id) != Some(it.place.last)
        };
        let sighting = sighting.filter(|it| !(origin == ValueOrigin::Rows && is_outdated(it)));
        let sighting = sighting.map(|it| it.extended(&tape.draws));
        if self.executor.work.tape.draws.repeat_exactly(source, &arguments) {
            self.executor
                .engine
                .runtime()
                .probe("sql: skipped a setval that an earlier run had made");
            let (engine, definition) = (self.executor.engine, definition_of(sequence));
            if engine.runtime().planted(Bug("RerunsRepeatSetvals")) {
                drop(engine.sequences().set(&definition, place, None, None).await);
            }
            return Ok(());
        }
        let (track, superseded) = (self.track_of(source), self.superseded_setting(source)?);
        // Only its origin knows of all the runs of a transaction.
        self.executor.identity()?;
        self.end_block(sequence).await?;
        let grounds = self.confirm_before_setting(sequence, place).await?;
        let definition = definition_of(sequence);
        let unused = match (superseded, sighting) {
            (Some(_), Some(seen)) if seen.is_draw() => {
                return Err(Stop::Retry(RetryCause::Diverged));
            }
            (Some(old), _) if old.has_given(&definition, place.next(&definition)) => {
                Some(old.next(&definition))
            }
            (Some(_), _) => Some(place.next(&definition)),
            (None, Some(seen)) => {
                seen.first_unused(sequence, place, self.executor.work.attempt.statement)
            }
            (None, None) => None,
        };
        let has_own_basis = origin == ValueOrigin::Rows
            || sighting.is_some_and(|it| it.is_draw() || origin == ValueOrigin::Look);
        let is_first = track.1 == Position::default();
        let carried = self.first_unused_by_session(sequence, place)?;
        let carried = carried.filter(|_| is_first && superseded.is_none() && !has_own_basis);
        let (unused, sighting) = (carried.or(unused), sighting.filter(|_| carried.is_none()));
        // A value beyond the limits is nobody's.
        let unused =
            unused.filter(|it| (sequence.minimum.into()..=sequence.maximum.into()).contains(it));
        self.executor.work.begin_outside_effect(grounds);
        let pause = self.executor.work.tape.supplies.pause_of(sequence.tree);
        let now = self.executor.engine.runtime().now();
        let is_set = self.executor.engine.sequences().set(&definition, place, unused, pause).await;
        match is_set.map_err(|error| stop_for(sequence, error))? {
            false if superseded.is_some() => return Err(Stop::Retry(RetryCause::Diverged)),
            false => return Err(self.lose_reservation(sequence, sighting, now)),
            true => {}
        }
        let tape = &mut self.executor.work.tape;
        tape.supplies.set_pause(sequence, None);
        tape.forget_from(track, self.executor.work.attempt.statement);
        arguments.into_iter().for_each(|value| _ = tape.draws.record(source, value));
        // An earlier run's values, and the loads made of them, are from before the call.
        let drawn = Source::Sequence(sequence.tree);
        tape.forget_from((drawn, tape.draws.position(drawn)), self.executor.work.attempt.statement);
        if superseded.is_none() {
            tape.spending.note_progress();
        }
        Ok(())
    }

    /// For a call that no earlier run has made just so: the place that such a run gave instead. A migration that
    /// sets a sequence by the rows of a busy table would never commit, if it could not repair that.
    fn superseded_setting(&mut self, source: Source) -> Flow<Option<Place>> {
        let draws = &mut self.executor.work.tape.draws;
        if draws.is_full(source) {
            fail!(PROGRAM_LIMIT_EXCEEDED, "too many calls of setval() in one transaction");
        }
        let old = repeat_place(draws, source);
        let is_out_of_turn =
            if old.is_some() { draws.has_more(source) } else { draws.owes_a_setting() };
        if is_out_of_turn || self.executor.work.answers.is_replaying() {
            Err(Stop::Retry(RetryCause::Diverged))
        } else {
            Ok(old)
        }
    }

    /// Whether it is called at all may rest on reads, and on rows that the client takes to be locked.
    async fn confirm_before_setting(
        &mut self,
        sequence: &Arc<Sequence>,
        place: Place,
    ) -> Flow<Grounds> {
        self.note_use_of(sequence);
        self.executor.locking().make_locks_real().await?;
        self.require_current(sequence).await?;
        // A place that is worked out from an old snapshot would go back over all that others have drawn since.
        let definition = definition_of(sequence);
        if self.executor.work.transaction.is_on_snapshot()
            && self.look_at(sequence).await?.has_given(&definition, place.next(&definition))
        {
            self.executor.leave_snapshot()?;
            self.require_latest_rows().await?;
        }
        self.executor.work.transaction.rely_on_reads();
        self.executor.ground().await
    }

    /// No run of a bulk transaction holds the tables that it only reads, so only the client can make those stand still.
    async fn require_latest_rows(&mut self) -> Flow<()> {
        let work = &mut *self.executor.work;
        work.rely_on_watched_rows();
        let outcome = work.transaction.require_current_reads().await;
        if outcome.is_err()
            && work.transaction.is_stale()
            && work.bulk_transaction().has_lost_often()
        {
            let detail = "It sets a sequence back, and reads tables that keep changing. LOCK them.";
            return Err(Stop::Abort(Abort::Lost(not_serializable(detail))));
        }
        Ok(outcome?)
    }

    /// For a session that reserves values in two transactions, under an advisory lock.
    fn first_unused_by_session(&self, sequence: &Sequence, place: Place) -> Flow<Option<i128>> {
        let (session, definition) = (self.executor.identity()?, definition_of(sequence));
        let last = session.drawn.locked.get(&sequence.id).filter(|_| !session.locks.is_empty());
        let seen =
            last.map(|&it| Place::after(self.executor.work.end_of_carried_block(sequence, it)));
        let goes_on = |seen: &Place| !seen.has_given(&definition, place.next(&definition));
        Ok(seen.filter(goes_on).map(|seen| seen.next(&definition)))
    }

    fn lose_reservation(
        &mut self,
        sequence: &Arc<Sequence>,
        sighting: Option<Sighting>,
        called_at: Instant,
    ) -> Stop {
        self.executor.engine.runtime().probe("sql: others drew what a setval was to reserve");
        let Some(sighting) = sighting else {
            let detail = "The sequence has given later values than the session's last. Draw again.";
            return Stop::Abort(Abort::Lost(not_serializable(detail)));
        };
        let length = PAUSE_ALLOWANCE + 2 * (called_at - sighting.at);
        let pause = self.executor.engine.sequences().pause(&definition_of(sequence), length);
        self.executor.work.tape.supplies.set_pause(sequence, Some(pause));
        self.executor.work.tape.forget_from(sighting.track, sighting.statement);
        Stop::Retry(RetryCause::Conflict)
    }
}
