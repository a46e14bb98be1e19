//! Looking at where a sequence stands, and putting it somewhere else.
//!
//! A sequence that a transaction has created, restarted or set is its *own*: it counts in the run's
//! memory, so a lost run leaves nothing behind, and its place is stored by the commit. No rollback undoes a
//! `setval`, so one that is confirmed stores that place in a transaction of its own.
//!
//! The exception is a `setval` in a small transaction that stays open. Others must see it before its
//! client does, so it is carried out at once, and every later run has to call it again just so.
//!
//! Others go on drawing meanwhile. Where a new place rests on what they have not drawn, a [`Guard`] has
//! the commit check that. A `setval` that goes on from a value which the run has seen may be reserving the
//! values that it skips, so others must not have drawn those either.

use std::mem::take;
use std::sync::Arc;

use conclave_syntax::ast::Privilege;
use conclave_transaction::{Allowance, Intent, Transaction, TreeId};
use conclave_value::Value;
use serde::{Deserialize, Serialize};

use super::sequence::{ROW_KEY, await_ranges_ahead, decode_last, give_back, within_limits};
use super::tape::{Position, Source};
use super::{Executor, Origin, Work};
use crate::catalog::{Object, Sequence, SequenceId};
use crate::stop::{Flow, Stop, fail, not_serializable, unsupported};

/// Where a sequence stands.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Place {
    id: SequenceId,
    pub last: i64,
    /// Otherwise `last` is yet to be given.
    pub is_called: bool,
}

/// What one run has seen of sequences that are not its own, and what it relies on.
#[derive(Default)]
pub(crate) struct Places {
    /// The latest look at each, unless that was a draw for a row.
    looks: Vec<Look>,
    guards: Vec<Guard>,
}

struct Look {
    sequence: Arc<Sequence>,
    last: Option<i64>,
    statement: u32,
    /// Where it is on the tape.
    track: (Source, Position),
    /// In PostgreSQL the transaction would have been keeping writers out of a table.
    is_under_lock: bool,
}

enum Guard {
    /// The sequence still stands where it was seen.
    Still(Look),
    /// Nobody has got as far as the value that a move has made the next, or the first that it reserves.
    Before { sequence: Arc<Sequence>, next: i128, is_answered: bool },
}

impl Place {
    fn stored(sequence: &Sequence, last: Option<i64>) -> Self {
        let (last, is_called) = match (last, i64::try_from(sequence.first)) {
            (Some(last), _) => (last, true),
            (None, Ok(first)) if (sequence.minimum..=sequence.maximum).contains(&first) => {
                (first, false)
            }
            (None, _) => ((sequence.first - i128::from(sequence.increment)) as i64, true),
        };
        Self { id: sequence.id, last, is_called }
    }

    fn next(self, sequence: &Sequence) -> i128 {
        i128::from(self.last) + i128::from(if self.is_called { sequence.increment } else { 0 })
    }

    fn has_given(self, sequence: &Sequence, value: i128) -> bool {
        (self.next(sequence) - value).signum() == i128::from(sequence.increment.signum())
    }

    pub(super) fn draw(&mut self, sequence: &Sequence) -> Flow<i64> {
        (self.last, self.is_called) = (within_limits(sequence, self.next(sequence))?, true);
        Ok(self.last)
    }
}

impl Look {
    fn is_draw(&self) -> bool {
        matches!(self.track.0, Source::Sequence(_))
    }
}

impl Places {
    pub(super) fn note_row(&mut self, row: &[Value]) {
        let is_in_row = |look: &Look| row.iter().any(|value| value.as_int() == look.last);
        self.looks.retain(|look| !(look.is_draw() && is_in_row(look)));
    }

    pub(super) fn note_bulk(&mut self) {
        self.looks.retain(|look| !look.is_draw());
    }
}

impl Work {
    pub(super) fn note_look(
        &mut self,
        sequence: &Arc<Sequence>,
        last: Option<i64>,
        track: (Source, Position),
    ) {
        let is_under_lock = self.catalog.is_private || self.tape.has_holds();
        let (looks, statement) = (&mut self.effects.places.looks, self.statement);
        looks.retain(|look| look.track.0 != track.0);
        looks.push(Look { sequence: sequence.clone(), last, statement, track, is_under_lock });
    }

    /// Whether it has called `setval` for a sequence that others can see, and they do not see that yet.
    pub fn has_pending_setval(&self) -> bool {
        self.drawn.own.keys().any(|&tree| !self.is_fresh(tree))
    }
}

impl Executor<'_> {
    /// What `last_value` and `is_called` show: the last value that any instance has taken.
    pub(crate) async fn place_of(&mut self, sequence: &Arc<Sequence>) -> Flow<Place> {
        self.work.note_sequence_in_draft(sequence.tree);
        if let Some(&own) = self.work.drawn.own.get(&sequence.tree) {
            return Ok(own);
        }
        let (last, track) = self.look_at(sequence).await?;
        self.work.note_look(sequence, last, track);
        Ok(Place::stored(sequence, last))
    }

    /// A replay sees what its client was shown, whatever has been drawn since.
    async fn look_at(&mut self, sequence: &Sequence) -> Flow<(Option<i64>, (Source, Position))> {
        let source = Source::Place(self.work.tape.draws.tree_of(sequence));
        let (is_pinned, draws) = (self.work.is_pinned(), &mut self.work.tape.draws);
        let track = (source, draws.position(source));
        if is_pinned && let Some((has_row, last)) = draws.repeat(source).zip(draws.repeat(source)) {
            return Ok(((has_row != 0).then_some(last), track));
        }
        let last = self.last_taken(sequence).await?;
        for part in [last.is_some().into(), last.unwrap_or(0)] {
            self.work.tape.record_anew(source, self.work.statement, part);
        }
        Ok((last, track))
    }

    pub(super) async fn last_taken(&mut self, sequence: &Sequence) -> Flow<Option<i64>> {
        decode_last(sequence, self.read_apart(sequence.tree, ROW_KEY).await?.as_deref())
    }

    pub(super) async fn set_value(&mut self, name: &str, value: i64, is_called: bool) -> Flow<i64> {
        let sequence = self.sequence(name, &[Privilege::Update])?;
        self.refuse_if_read_only("setval()")?;
        let Sequence { name, minimum, maximum, id, .. } = &*sequence;
        if !(minimum..=maximum).contains(&&value) {
            fail!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "setval: value {value} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})"
            );
        }
        let draws = &mut self.work.tape.draws;
        if !draws.repeat_exactly(Source::Setting(*id), &[value, is_called.into()]) {
            if draws.owes_a_setting() {
                return Err(Stop::Diverged);
            }
            self.identity()?;
            self.rely_on_looks(&sequence).await?;
            self.set_place(&sequence, Place { id: *id, last: value, is_called }).await?;
        }
        if is_called {
            self.work.drawn.note(*id, value);
        }
        Ok(value)
    }

    async fn set_place(&mut self, sequence: &Arc<Sequence>, place: Place) -> Flow<()> {
        self.work.note_sequence_in_draft(sequence.tree);
        let work = &*self.work;
        if work.is_draft() && work.is_fresh(sequence.tree) {
            // A table that was filled from it and has yet to catch up must notice.
            return self.replace_tree(sequence, place).await.map(drop);
        }
        // The run after one that is carried out could not repeat another that is still pending.
        let is_small = work.is_replayable
            && !work.is_draft()
            && !work.catalog.is_private
            && !work.has_pending_setval();
        if !work.drawn.own.contains_key(&sequence.tree) {
            if work.is_interactive && is_small && !work.answers.is_replaying() {
                return self.set_at_once(sequence, place).await;
            }
            let has_seen = work.drawn.value_of(sequence.id).is_some()
                || work.effects.places.looks.iter().any(|it| it.sequence.id == sequence.id);
            self.guard_move(sequence, place, has_seen).await?;
        }
        self.work.expect_writes();
        self.work.drawn.own.insert(sequence.tree, place);
        Ok(())
    }

    /// Sees to it that a move onwards, which others see only at the commit, has not become one back by then.
    async fn guard_move(&mut self, sequence: &Sequence, to: Place, reserves: bool) -> Flow<()> {
        let is_answered = self.work.is_interactive || self.work.answers.is_replaying();
        // A range that the run's own draws have called for must not pass for another's.
        await_ranges_ahead(self.engine, sequence).await;
        let from = Place::stored(sequence, self.look_at(sequence).await?.0);
        if !from.has_given(sequence, to.next(sequence)) {
            let next = if reserves { from } else { to }.next(sequence);
            let guard = Guard::Before { sequence: Arc::new(sequence.clone()), next, is_answered };
            self.work.effects.places.guards.push(guard);
        }
        Ok(())
    }

    /// It is a change of schema, so that every instance drops its stock, and this run ends with it.
    async fn set_at_once(&mut self, sequence: &Sequence, place: Place) -> Flow<()> {
        let tree = self.work.tape.draws.tree_of(sequence);
        if self.work.tape.draws.is_full(Source::Sequence(tree)) {
            unsupported!("setval() after so many values were drawn in the same transaction");
        }
        // Whether it is called at all may rest on reads, and on rows that the client takes to be locked.
        self.queue_for_changed_rows().await?;
        self.work.transaction.confirm().await?;
        if !self.store_apart(sequence.tree, place, None).await? {
            return Err(Stop::Conflict);
        }
        let Work { tape, statement, .. } = self.work;
        tape.forget_since(&tape.draws.positions(), *statement, |it| it.is_of(tree));
        tape.draws.note_setting(sequence, [place.last, place.is_called.into()]);
        tape.redraws_from = None;
        Err(Stop::Again)
    }

    /// The place that `placed` is about to get may have been worked out from what the run has seen, as when
    /// a migration hands one sequence's place to another. That must then be the latest, and stay so.
    async fn rely_on_looks(&mut self, placed: &Sequence) -> Flow<()> {
        let statement = self.work.statement;
        let is_basis = |look: &mut Look| match look.sequence.id == placed.id {
            true => look.is_draw() && look.statement == statement,
            false => look.is_under_lock,
        };
        for look in Vec::from_iter(self.work.effects.places.looks.extract_if(.., is_basis)) {
            if let (true, Some(drawn)) = (look.is_draw(), look.last)
                && !give_back(self.engine, &look.sequence, drawn).await?
            {
                self.work.tape.forget_from(look.track, look.statement);
                return Err(Stop::Conflict);
            }
            if look.sequence.id != placed.id {
                self.work.effects.places.guards.push(Guard::Still(look));
            }
        }
        Ok(())
    }

    /// Gives a sequence other steps or limits, and has it go on from where it stands.
    pub(crate) async fn redefine_sequence(
        &mut self,
        old: &Arc<Sequence>,
        new: Sequence,
    ) -> Flow<()> {
        self.work.note_sequence_in_draft(old.tree);
        // While it only goes onwards, the old and the new definition can share one row.
        let steps = |it: &Sequence| (it.increment, it.minimum, it.maximum, it.cycle);
        let turns = old.increment.signum() != new.increment.signum()
            || (new.cycle && steps(old) != steps(&new));
        if !turns || self.work.drawn.own.contains_key(&old.tree) {
            return self.work.put_object(Object::Sequence(Arc::new(new))).await;
        }
        let place = self.place_of(old).await?;
        let Places { looks, guards } = &mut self.work.effects.places;
        guards.extend(looks.pop().map(Guard::Still));
        self.replace_tree(&new, place).await.map(drop)
    }

    pub(crate) async fn restart_sequence(&mut self, sequence: &Sequence, first: i64) -> Flow<()> {
        let place = Place { id: sequence.id, last: first, is_called: false };
        if first != sequence.start {
            self.rely_on_looks(sequence).await?;
            if !self.work.drawn.own.contains_key(&sequence.tree) {
                self.guard_move(sequence, place, false).await?;
            }
        }
        self.replace_tree(sequence, place).await.map(drop)
    }

    /// Puts a new sequence in the catalog.
    pub(crate) async fn create_sequence(&mut self, sequence: Sequence, first: i64) -> Flow<()> {
        if ![sequence.minimum, sequence.maximum].contains(&first) {
            self.rely_on_looks(&sequence).await?;
        }
        let place = Place { id: sequence.id, last: first, is_called: false };
        self.put_sequence(sequence, place, Allowance::Ordinary).await.map(drop)
    }

    async fn replace_tree(&mut self, sequence: &Sequence, place: Place) -> Flow<TreeId> {
        self.work.expect_writes();
        self.work.transaction.drop_tree(sequence.tree)?;
        self.put_sequence(sequence.clone(), place, Allowance::Reserve).await
    }

    async fn put_sequence(
        &mut self,
        sequence: Sequence,
        place: Place,
        allowance: Allowance,
    ) -> Flow<TreeId> {
        // A kept load knows the sequence by its tree, so a later run may use that only for the same.
        let Sequence { name, increment, minimum, maximum, cycle, .. } = &sequence;
        let purpose = format!("sequence {name} {:?}", (increment, minimum, maximum, cycle));
        let tree = self.empty_tree(&purpose, allowance).await?;
        self.work.drawn.own.insert(tree, place);
        let sequence = Sequence { tree, first: place.last.into(), ..sequence };
        self.work.put_object(Object::Sequence(Arc::new(sequence))).await.map(|()| tree)
    }

    /// Writes the places of the run's own sequences, just before it commits.
    pub(crate) async fn store_places(&mut self) -> Flow<()> {
        for (tree, place) in take(&mut self.work.drawn.own) {
            let current = self.catalog().sequence_by_id(place.id).filter(|it| it.tree == tree);
            let Some(sequence) = current.cloned() else { continue };
            let fits = place.is_called || sequence.first == place.last.into();
            let tree = match self.work.is_fresh(tree) && fits {
                true => tree,
                false => self.replace_tree(&sequence, place).await?,
            };
            self.work.drawn.own.insert(tree, place);
            if place.is_called {
                self.work.transaction.put(tree, ROW_KEY, &place.last.to_le_bytes())?;
            }
        }
        Ok(())
    }

    /// Carries out the `setval`s of a run that is rolled back, once it has been confirmed.
    pub(super) async fn store_places_apart(&mut self) -> Flow<()> {
        for (tree, place) in take(&mut self.work.drawn.own) {
            let limit = self.work.effects.places.guards.iter().find_map(|guard| match guard {
                Guard::Before { sequence, next, .. } if sequence.tree == tree => {
                    let is_further = place.has_given(sequence, *next);
                    Some(if is_further { place.next(sequence) } else { *next })
                }
                _ => None,
            });
            // If another has set it meanwhile, or drawn past it, that came later and stands.
            if !self.work.is_fresh(tree) {
                self.store_apart(tree, place, limit).await?;
            }
        }
        Ok(())
    }

    /// Stores a place in a transaction of its own. Returns false if the sequence has left that tree, or
    /// has given the value `limit`.
    async fn store_apart(&mut self, tree: TreeId, place: Place, limit: Option<i128>) -> Flow<bool> {
        let (engine, configuration) = (self.engine, self.work.configuration.clone());
        let mut work =
            Work::new(engine.database().begin(), engine.latest_catalog(), configuration, 0);
        loop {
            let attempt = async {
                work.read_catalog(engine).await?;
                let current = work.catalog.sequence_by_id(place.id).filter(|it| it.tree == tree);
                let Some(sequence) = current.cloned() else { return Ok(false) };
                if let Some(limit) = limit
                    && has_given(&mut work.transaction, &sequence, limit).await?
                {
                    return Ok(false);
                }
                work.drawn.own.insert(tree, place);
                let origin = self.origin.as_mut().map(Origin::reborrow);
                Executor::new(engine, &mut work, origin, self.caller).store_places().await?;
                Ok(work.transaction.commit().await.map(|()| true)?)
            };
            match attempt.await {
                Err(Stop::Conflict) => work.restart(engine).await?,
                stored => return stored,
            }
        }
    }
}

async fn last_in(transaction: &mut Transaction, sequence: &Sequence) -> Flow<Option<i64>> {
    decode_last(sequence, transaction.get(sequence.tree, ROW_KEY, Intent::Read).await?)
}

async fn has_given(transaction: &mut Transaction, sequence: &Sequence, value: i128) -> Flow<bool> {
    Ok(Place::stored(sequence, last_in(transaction, sequence).await?).has_given(sequence, value))
}

impl Work {
    /// Checks the guards by reads of the transaction that commits: this one, unless another is given.
    /// Returns false if it has to run again.
    pub async fn check_guards(&mut self, committer: Option<&mut Transaction>) -> Flow<bool> {
        let transaction = committer.unwrap_or(&mut self.transaction);
        for guard in &self.effects.places.guards {
            match guard {
                Guard::Still(look) if last_in(transaction, &look.sequence).await? != look.last => {
                    self.tape.forget_from(look.track, look.statement);
                    return Ok(false);
                }
                Guard::Before { sequence, next, is_answered }
                    if has_given(transaction, sequence, *next).await? =>
                {
                    let passed = "Others have meanwhile drawn from a sequence that it has moved.";
                    return if *is_answered {
                        Err(Stop::Lost(not_serializable(passed)))
                    } else {
                        Ok(false)
                    };
                }
                _ => {}
            }
        }
        Ok(true)
    }

    pub fn has_guards(&self) -> bool {
        !self.effects.places.guards.is_empty()
    }
}
