//! Looking at where a sequence stands, and putting it somewhere else.
//!
//! A sequence that a transaction has created or restarted is its *own*: it counts in the run's memory, so a
//! lost run leaves nothing behind, and its place is stored by the commit.
//!
//! A `setval` of any other is *pending* at first ([`Move`]): it too is only in memory, and is stored by the commit,
//! or apart after a confirmed rollback or a loss (`promise`). But **no answer leaves before the commit while values rest on a pending
//! `setval`**, since the transaction may yet be lost. It is *carried out* first: that is a change of schema, so that
//! every instance drops its stock, and the transaction runs again and draws like any other. Every later run has to
//! call it again just so. **Nor does the answer of a `setval` leave before others can see it.** If nothing rests on
//! it, a draft goes on without the sequence, and runs again only to use that or to commit. So many cost it one run.
//! A transaction that cannot run again would not survive the change of schema. It moves the sequence's row instead,
//! and asks every member to end its stock. **A row goes back only if no range has been taken from it since all stocks
//! were ended,** so whoever dies in between, no stock holds values that the row will give again.
//! Its commit ends what open transactions have drawn (`renewal`).
//!
//! Others go on drawing meanwhile. Where a new place rests on what they have not drawn, a [`Guard`] has
//! the commit check that. A `setval` that goes on from a value which the run has seen may be reserving the
//! values that it skips, so others must not have drawn those either. **One that goes onwards from what its client
//! has seen never goes back,** although a value from the stock is not the latest, and no lock stops all draws.
//! A transaction that keeps losing to them has them wait (`contest`).

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Object, Sequence, SequenceId, Table};
use conclave_plan::configuration::Configuration;
use conclave_plan::stop::{Flow, Stop, fail, not_serializable, unsupported};
use conclave_runtime::Bug;
use conclave_syntax::ast::Privilege;
use conclave_transaction::{Allowance, Intent, Transaction, TreeId};
use conclave_value::Value;
use serde::{Deserialize, Serialize};

use super::contest::Contests;
use super::surplus::Turns;
use super::{ROW_KEY, await_ranges_ahead, commit_row, decode_last, give_back, within_limits};
use crate::Engine;
use crate::activity::end_stocks;
use crate::executor::{Executor, Origin};
use crate::replay::tape::{Position, Source};
use crate::work::Work;

/// After so many sequences have each cost a transaction a run, it becomes a draft.
const SETTINGS_OF_SMALL_WORK: usize = 8;
/// How often a sequence's row is to be put back while others keep drawing from it.
const TRIES_TO_GO_BACK: usize = 8;
const NOT_CALLED: u8 = 0;

/// Where a sequence stands.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Place {
    id: SequenceId,
    pub last: i64,
    /// Otherwise `last` is yet to be given.
    pub is_called: bool,
}

/// What one run has seen of sequences that are not its own, and what it relies on.
#[derive(Default)]
pub struct Places {
    /// The latest look at each, unless that was a draw for a row.
    looks: Vec<Look>,
    guards: Vec<Guard>,
    pub(crate) pending: Pending,
    /// The trees that sequences have left by its own `setval`s, although its catalog still has them.
    left: BTreeSet<TreeId>,
}

/// By the sequences' trees. One that has been drawn from since is also among the run's own.
pub(crate) type Pending = BTreeMap<TreeId, Move>;

/// A new place for a sequence that others can see, which they do not see yet.
#[derive(Clone)]
pub(crate) struct Move {
    sequence: Arc<Sequence>,
    /// Where they had brought it.
    from: Place,
    to: Place,
    /// It goes on from a value that the run has seen, so the values in between may be meant to be the client's.
    reserves: bool,
    /// Its client may know of it, so that no later run could do otherwise.
    is_answered: bool,
    /// Where its call ends on the tape.
    position: Position,
}

#[derive(Clone)]
struct Look {
    sequence: Arc<Sequence>,
    last: Option<i64>,
    statement: u32,
    /// Where it is on the tape.
    track: (Source, Position),
    /// In PostgreSQL the transaction would have been keeping writers out of a table.
    is_under_lock: bool,
}

/// Where the client takes a sequence to stand.
struct Sighting {
    last: Option<i64>,
    is_draw: bool,
    /// Its place on the tape and its statement, unless it was in an earlier transaction.
    origin: Option<((Source, Position), u32)>,
}

enum Guard {
    /// The sequence still stands where it was seen.
    Still(Look),
    /// Or else it has not reached this value, with which another sequence is to go on.
    Short(Look, i128),
    /// Nobody has got as far as the first value that the move takes to be unused.
    Before(Move),
}

/// By the sequence that was looked at and the name of one that was then placed: what an earlier run saw, and with
/// which value the other was to go on.
#[derive(Default)]
pub(crate) struct Handovers(BTreeMap<(TreeId, String), (Option<i64>, i128)>);

enum Stored {
    Done,
    /// The sequence has left the tree that was meant.
    Replaced,
    Overtaken,
}

impl Move {
    fn goes_back(&self) -> bool {
        self.from.has_given(&self.sequence, self.to.next(&self.sequence))
    }

    /// The first value that it takes to be unused. Those that it goes back over were asked for again.
    fn limit(&self) -> i128 {
        if self.reserves || self.goes_back() { self.from } else { self.to }.next(&self.sequence)
    }

    /// The same, unless the sequence is to stand before that.
    fn limit_for(&self, place: Place) -> Option<i128> {
        (!self.from.has_given(&self.sequence, place.next(&self.sequence))).then(|| self.limit())
    }

    /// Whether values are the client's by it, now that the sequence stands at `place`.
    fn is_relied_on(&self, place: Place) -> bool {
        place != self.to || (self.reserves && place.has_given(&self.sequence, self.limit()))
    }

    fn overtaken(&self, contests: &mut Contests) -> Stop {
        if self.reserves {
            contests.note_loss(self.sequence.id);
        }
        let passed = "Others have meanwhile drawn from a sequence that it has moved.";
        if self.is_answered { Stop::Lost(not_serializable(passed)) } else { Stop::Conflict }
    }
}

impl Place {
    fn stored(sequence: &Sequence, last: Option<i64>) -> Self {
        let fits = |value: i64| (sequence.minimum..=sequence.maximum).contains(&value);
        let (last, is_called) = match (last, i64::try_from(sequence.first)) {
            // A row that was put back to the very start.
            (Some(last), _) if !fits(last) && fits(last.saturating_add(sequence.increment)) => {
                (last.saturating_add(sequence.increment), false)
            }
            (Some(last), _) => (last, true),
            (None, Ok(first)) if fits(first) => (first, false),
            (None, _) => ((sequence.first - i128::from(sequence.increment)) as i64, true),
        };
        Self { id: sequence.id, last, is_called }
    }

    /// A row has the last value, and one more byte if that is yet to be given.
    pub(crate) fn decode(sequence: &Sequence, row: Option<&[u8]>) -> Flow<Self> {
        match row.map(<[u8]>::split_first_chunk) {
            None => Ok(Self::stored(sequence, None)),
            Some(Some((last, []))) => Ok(Self::stored(sequence, Some(i64::from_le_bytes(*last)))),
            Some(Some((last, [NOT_CALLED]))) => {
                Ok(Self { id: sequence.id, last: i64::from_le_bytes(*last), is_called: false })
            }
            Some(_) => fail!(DATA_CORRUPTED, "sequence \"{}\" is damaged", sequence.name),
        }
    }

    fn encode(self) -> Vec<u8> {
        self.last.to_le_bytes().into_iter().chain((!self.is_called).then_some(NOT_CALLED)).collect()
    }

    pub(crate) fn next(self, sequence: &Sequence) -> i128 {
        i128::from(self.last) + i128::from(if self.is_called { sequence.increment } else { 0 })
    }

    /// The last value, as if it had been given, after which the same one is next.
    pub(crate) fn in_row(self, sequence: &Sequence) -> i64 {
        i64::try_from(self.next(sequence) - i128::from(sequence.increment)).unwrap_or(self.last)
    }

    fn has_given(self, sequence: &Sequence, value: i128) -> bool {
        (self.next(sequence) - value).signum() == i128::from(sequence.increment.signum())
    }

    pub(crate) fn draw(&mut self, sequence: &Sequence) -> Flow<i64> {
        (self.last, self.is_called) = (within_limits(sequence, self.next(sequence))?, true);
        Ok(self.last)
    }
}

impl Look {
    fn is_draw(&self) -> bool {
        matches!(self.track.0, Source::Sequence(_))
    }

    /// How far `value` is beyond what the sequence has given, if its row says `last`.
    fn lead(&self, last: Option<i64>, value: i128) -> i128 {
        let step = i128::from(self.sequence.increment);
        (value - last.map_or(self.sequence.first - step, i128::from)) * step.signum()
    }
}

impl Guard {
    fn look(&self) -> Option<&Look> {
        if let Self::Still(look) | Self::Short(look, _) = self { Some(look) } else { None }
    }

    /// Given what the row of the sequence that was looked at says now.
    fn is_broken_by(&self, last: Option<i64>) -> bool {
        let has_moved = self.look().is_some_and(|it| it.last != last);
        match self {
            Self::Short(look, next) => has_moved && look.lead(last, *next) <= 0,
            _ => has_moved,
        }
    }
}

impl Handovers {
    /// Returns whether an earlier run has come to the same place from another look.
    fn note(&mut self, look: &Look, placed: &Sequence, next: i128) -> bool {
        let first =
            self.0.entry((look.sequence.tree, placed.name.clone())).or_insert((look.last, next));
        let is_independent = first.0 != look.last && first.1 == next;
        if !is_independent {
            *first = (look.last, next);
        }
        is_independent
    }
}

impl Places {
    pub(crate) fn note_row(&mut self, row: &[Value]) {
        let is_in_row = |look: &Look| row.iter().any(|value| value.as_int() == look.last);
        self.looks.retain(|look| !(look.is_draw() && is_in_row(look)));
    }

    /// Whoever goes on drawing from a sequence is not handing its place to another.
    pub(crate) fn note_draw(&mut self, tree: TreeId) {
        let earlier = self.looks.iter_mut().filter(|it| it.sequence.tree == tree);
        earlier.for_each(|look| look.is_under_lock = false);
        self.guards.retain(|it| it.look().is_none_or(|look| look.sequence.tree != tree));
    }

    pub(crate) fn note_bulk(&mut self) {
        self.looks.retain(|look| !look.is_draw());
    }
}

impl Work {
    pub(crate) fn note_look(
        &mut self,
        sequence: &Arc<Sequence>,
        last: Option<i64>,
        track: (Source, Position),
    ) {
        let is_under_lock = self.catalog.is_private || self.holds_tables();
        let (looks, statement) = (&mut self.effects.places.looks, self.statement);
        looks.retain(|look| look.track.0 != track.0);
        looks.push(Look { sequence: sequence.clone(), last, statement, track, is_under_lock });
    }

    /// Whether it has called `setval` for a sequence that others can see, and they do not see that yet.
    pub fn has_pending_setval(&self) -> bool {
        !self.effects.places.pending.is_empty()
    }

    /// Whether it has carried out a `setval` that only its next run will see, so that this one cannot commit.
    pub fn is_behind_its_setvals(&self) -> bool {
        !self.effects.places.left.is_empty()
    }

    /// Must precede any use of a sequence.
    pub(crate) fn require_sequence(&self, sequence: &Sequence) -> Flow<()> {
        if self.effects.places.left.contains(&sequence.tree) { Err(Stop::Again) } else { Ok(()) }
    }

    /// Where the sequence stands for this run, if not where it does for others.
    fn own_place(&self, tree: TreeId) -> Option<Place> {
        let pending = || self.effects.places.pending.get(&tree).map(|it| it.to);
        self.drawn.own.get(&tree).copied().or_else(pending)
    }

    /// The pending moves, each with where its sequence now stands.
    fn moves(&self) -> impl Iterator<Item = (&Move, Place)> {
        let pending = self.effects.places.pending.iter();
        pending.map(|(tree, it)| (it, self.drawn.own.get(tree).copied().unwrap_or(it.to)))
    }

    pub(crate) fn pending_places(&self) -> Vec<(TreeId, Place)> {
        self.moves().map(|(it, place)| (it.sequence.tree, place)).collect()
    }

    /// For a transaction that is lost: `currval` must not show what others will be given.
    pub fn forget_unreserved_values(&mut self) {
        let pending =
            self.effects.places.pending.values().filter(|it| it.reserves).map(|it| &it.to);
        for id in Vec::from_iter(self.drawn.own.values().chain(pending).map(|place| place.id)) {
            self.drawn.forget(id);
        }
    }

    /// For a session that keeps an advisory lock: its next transaction may go on from this one's last draws.
    pub fn note_draw_under_lock(&mut self) {
        let draws = self.effects.places.looks.iter().filter(|it| it.is_draw());
        self.drawn.locked = draws.filter_map(|it| Some((it.sequence.id, it.last?))).collect();
    }

    /// Hands the pending moves to the commit.
    pub(crate) fn adopt_moves(&mut self) {
        for (tree, moved) in take(&mut self.effects.places.pending) {
            let place = *self.drawn.own.entry(tree).or_insert(moved.to);
            self.effects.places.guards.extend(moved.limit_for(place).map(|_| Guard::Before(moved)));
        }
    }
}

impl Executor<'_> {
    /// What `last_value` and `is_called` show: the last value that any instance has taken.
    pub(crate) async fn place_of(&mut self, sequence: &Arc<Sequence>) -> Flow<Place> {
        self.work.require_sequence(sequence)?;
        self.work.note_sequence_in_draft(sequence.tree);
        self.go_on_from_setval(sequence.tree).await?;
        if let Some(own) = self.work.own_place(sequence.tree) {
            return Ok(own);
        }
        self.work.transaction.make_way_in(sequence.tree);
        // A range that the run's own draws have called for must not pass for another's later on.
        await_ranges_ahead(self.engine, sequence).await;
        loop {
            let latest = self.follow(sequence).await?;
            let settled = Box::pin(self.take_back_surplus(&latest)).await;
            match self.look_at(&latest, settled).await {
                Err(Stop::Conflict) if self.follow(sequence).await?.tree != latest.tree => {}
                look => {
                    let (place, has_row, track) = look?;
                    self.work.note_look(&latest, has_row.then(|| place.in_row(&latest)), track);
                    return Ok(place);
                }
            }
        }
    }

    /// A report does not fail because another has set a sequence, which is outside its snapshot. But a place
    /// must not be taken for that of rows which have been emptied out with it.
    async fn follow(&mut self, sequence: &Arc<Sequence>) -> Flow<Arc<Sequence>> {
        if !self.work.configuration.is_read_only || self.work.catalog.is_private {
            return Ok(sequence.clone());
        }
        let current = self.engine.current_catalog().await?;
        let rows_in = |catalog: &Catalog| {
            sequence.owner.as_ref().and_then(|(table, _)| Some(catalog.table(table).ok()?.tree))
        };
        let latest = current.sequence_by_id(sequence.id);
        Ok(latest
            .filter(|_| rows_in(&current) == rows_in(self.catalog()))
            .unwrap_or(sequence)
            .clone())
    }

    /// Draws from a sequence that is the run's own, or that has a pending `setval`.
    pub(crate) async fn draw_in_memory(&mut self, sequence: &Sequence) -> Flow<i64> {
        self.go_on_from_setval(sequence.tree).await?;
        let work = &mut *self.work;
        let pending = work.effects.places.pending.get(&sequence.tree);
        if work.is_interactive && pending.is_some_and(Move::goes_back) {
            // Its values may be in an instance's stock, and only another run could outlive the end of that.
            unsupported!(
                "nextval() after a setval() back, in a transaction that cannot be run again,"
            );
        }
        let mut place = work.own_place(sequence.tree).expect("it counts in memory");
        let value = place.draw(sequence)?;
        work.drawn.own.insert(sequence.tree, place);
        Ok(value)
    }

    pub(crate) fn counts_in_memory(&self, sequence: &Sequence) -> bool {
        self.work.own_place(sequence.tree).is_some()
    }

    async fn go_on_from_setval(&mut self, tree: TreeId) -> Flow<()> {
        match self.work.effects.places.pending.get(&tree) {
            Some(moved) if self.carries_out_setvals() => {
                let moved = moved.clone();
                Box::pin(self.carry_out(&moved)).await
            }
            _ => Ok(()),
        }
    }

    /// The place, and whether the sequence had a row. A replay sees what its client was shown, whatever has been
    /// drawn or set since. The row is not read if it has just been `settled` on a value.
    async fn look_at(
        &mut self,
        sequence: &Sequence,
        settled: Option<i64>,
    ) -> Flow<(Place, bool, (Source, Position))> {
        let source = Source::Place(self.work.tape.draws.tree_of(sequence));
        let (is_pinned, draws) = (self.work.is_pinned(), &mut self.work.tape.draws);
        let track = (source, draws.position(source));
        if is_pinned
            && let [Some(has_row), Some(last), Some(is_called)] =
                [(); 3].map(|()| draws.repeat(source))
        {
            return Ok((
                Place { id: sequence.id, last, is_called: is_called != 0 },
                has_row != 0,
                track,
            ));
        }
        let row = match settled {
            Some(last) => Some(last.to_le_bytes().to_vec()),
            None => self.read_apart(sequence.tree, ROW_KEY).await?,
        };
        let place = Place::decode(sequence, row.as_deref())?;
        for part in [row.is_some().into(), place.last, place.is_called.into()] {
            self.work.tape.record_anew(source, self.work.statement, part);
        }
        Ok((place, row.is_some(), track))
    }

    pub(crate) async fn last_taken(&mut self, sequence: &Sequence) -> Flow<Option<i64>> {
        decode_last(sequence, self.read_apart(sequence.tree, ROW_KEY).await?.as_deref())
    }

    pub(crate) async fn set_value(&mut self, name: &str, value: i64, is_called: bool) -> Flow<i64> {
        let sequence = self.sequence(name, &[Privilege::Update])?;
        self.refuse_if_read_only("setval()")?;
        let Sequence { name, minimum, maximum, id, .. } = &*sequence;
        if !(minimum..=maximum).contains(&&value) {
            fail!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "setval: value {value} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})"
            );
        }
        let place = Place { id: *id, last: value, is_called };
        match self.work.is_fresh(sequence.tree) {
            true => self.set_own(&sequence, place).await?,
            false => self.set_shared(&sequence, place).await?,
        }
        if is_called {
            self.work.drawn.note(*id, value);
        }
        Ok(value)
    }

    async fn set_own(&mut self, sequence: &Sequence, place: Place) -> Flow<()> {
        self.rely_on_looks(sequence, place).await?;
        self.work.note_sequence_in_draft(sequence.tree);
        if self.work.is_draft() {
            // A table that was filled from it and has yet to catch up must notice.
            return self.replace_tree(sequence, place).await.map(drop);
        }
        self.work.drawn.own.insert(sequence.tree, place);
        Ok(())
    }

    /// It leaves the same on the tape whether or not it has been carried out, so that kept loads fit either way.
    async fn set_shared(&mut self, sequence: &Sequence, place: Place) -> Flow<()> {
        let (source, has_seen) = (Source::Setting(place.id), self.has_seen(place.id));
        let is_owed = self.work.tape.draws.owes(source);
        if is_owed {
            self.work.effects.places.looks.retain(|it| it.sequence.id != place.id);
        } else {
            self.identity()?;
        }
        let sighting = self.last_sighting(sequence).filter(|_| !is_owed);
        // What is checked against a sighting now must still be so when the move is stored.
        let reserves = has_seen || sighting.is_some();
        // This may give back the stock, and only then can it be told which way the move goes.
        self.rely_on_looks(sequence, place).await?;
        let mut moved = self.plan_move(sequence, place, reserves).await?;
        if let Some(sighting) = sighting {
            self.keep_onwards(&mut moved, sighting).await?;
        }
        self.record_move(&mut moved)?;
        if is_owed {
            return Ok(());
        }
        self.work.note_sequence_in_draft(sequence.tree);
        let (is_carried_out, work) = (self.carries_out_setvals(), &mut *self.work);
        let is_replaying = work.answers.is_replaying();
        let is_small = !is_replaying && !work.is_draft() && !work.catalog.is_private;
        if is_carried_out && (is_small || moved.is_relied_on(moved.to)) {
            return self.carry_out(&Move { is_answered: is_replaying, ..moved }).await;
        }
        work.expect_writes();
        work.drawn.own.remove(&sequence.tree);
        work.effects.places.pending.insert(sequence.tree, moved);
        Ok(())
    }

    /// There is none if the session has drawn for a row since.
    fn last_sighting(&self, sequence: &Sequence) -> Option<Sighting> {
        let (work, session) = (&*self.work, self.origin.as_ref()?.identity);
        let (drawn, has_locks) = (work.drawn.value_of(sequence.id), !session.locks.is_empty());
        let Some(look) = work.effects.places.looks.iter().rfind(|it| it.sequence.id == sequence.id)
        else {
            let last =
                session.drawn.under_lock(sequence.id).filter(|_| has_locks && drawn.is_none());
            return last.map(|_| Sighting { last, is_draw: true, origin: None });
        };
        let seen = Place::stored(sequence, look.last);
        drawn.is_none_or(|value| seen.has_given(sequence, value.into())).then(|| Sighting {
            last: look.last,
            is_draw: look.is_draw(),
            origin: Some((look.track, look.statement)),
        })
    }

    /// For a move that its client takes to go onwards: the sequence must stand where it was seen, if the move
    /// would otherwise go back, or skip values that are meant to be the client's.
    async fn keep_onwards(&mut self, moved: &mut Move, sighting: Sighting) -> Flow<()> {
        let (sequence, to) = (&moved.sequence, moved.to);
        let seen = Place::stored(sequence, sighting.last);
        // Whatever keeps the others from drawing may be a row's lock, or outside the database.
        let is_block = sighting.is_draw && to.has_given(sequence, seen.next(sequence));
        let turns_back = moved.goes_back() && !seen.has_given(sequence, to.next(sequence));
        if seen == moved.from || !(is_block || turns_back) {
            return Ok(());
        }
        if sighting.is_draw && give_back(self.engine, sequence, seen.last).await? {
            moved.from = seen;
            return Ok(());
        }
        let Some((track, statement)) = sighting.origin else {
            let detail = "The sequence has given later values than the session's last. Draw again.";
            return Err(Stop::Lost(not_serializable(detail)));
        };
        self.work.tape.forget_from(track, statement);
        self.work.tape.contests.note_loss(sequence.id);
        Err(Stop::Conflict)
    }

    /// Puts the call on the tape, or finds it there.
    fn record_move(&mut self, moved: &mut Move) -> Flow<()> {
        let Work { tape, statement, .. } = &mut *self.work;
        let (source, goes_back) = (Source::Setting(moved.to.id), moved.goes_back());
        let arguments = [moved.to.last, moved.to.is_called.into()];
        if tape.draws.repeat_exactly(source, &arguments) {
            // What others have drawn since an earlier run came after the call, and was not asked for again.
            if tape.draws.repeat(source) == Some(false.into()) && goes_back {
                moved.to = moved.from;
            }
        } else if tape.draws.owes(source) {
            return Err(Stop::Diverged);
        } else {
            let values = arguments.into_iter().chain([goes_back.into()]);
            values.for_each(|value| _ = tape.record_anew(source, *statement, value));
        }
        moved.position = tape.draws.position(source);
        Ok(())
    }

    /// Whether the client may know where the sequence has stood.
    fn has_seen(&self, id: SequenceId) -> bool {
        let session = self.origin.as_ref().filter(|_| self.work.is_interactive);
        let mut drawn = session.iter().map(|it| &it.identity.drawn).chain([&self.work.drawn]);
        drawn.any(|drawn| drawn.value_of(id).is_some())
            || self.work.effects.places.looks.iter().any(|it| it.sequence.id == id)
    }

    /// Whether a pending `setval` is carried out as soon as the run goes on from it.
    fn carries_out_setvals(&self) -> bool {
        let work = &*self.work;
        work.is_replayable
            && (work.is_interactive || work.tape.answers_early)
            && !self.engine.runtime().planted(Bug::PendingSetvalsAreShown)
    }

    async fn plan_move(&mut self, sequence: &Sequence, to: Place, reserves: bool) -> Flow<Move> {
        let is_answered = self.work.is_interactive || self.work.answers.is_replaying();
        // A range that the run's own draws have called for must not pass for another's.
        await_ranges_ahead(self.engine, sequence).await;
        self.work.require_sequence(sequence)?;
        let latest = self.look_at(sequence, None).await?.0;
        let from =
            self.work.effects.places.pending.get(&sequence.tree).map_or(latest, |it| it.from);
        let sequence = Arc::new(sequence.clone());
        let position = Position::default();
        Ok(Move { sequence, from, to, reserves, is_answered, position })
    }

    /// Ends the run.
    async fn carry_out(&mut self, moved: &Move) -> Flow<()> {
        self.require_on_tape(moved)?;
        self.confirm_moves(std::slice::from_ref(moved)).await?;
        self.store_move(moved).await?;
        Err(Stop::Again)
    }

    fn require_on_tape(&self, moved: &Move) -> Flow<()> {
        if !self.is_on_tape(moved) {
            unsupported!("setval() after so many values were drawn in the same transaction");
        }
        Ok(())
    }

    /// Whether a later run could repeat all that has led up to it.
    fn is_on_tape(&self, Move { sequence, .. }: &Move) -> bool {
        let draws = &self.work.tape.draws;
        !draws.is_full(Source::Sequence(draws.tree_of(sequence)))
            && !draws.is_full(Source::Setting(sequence.id))
    }

    /// Whether they are called at all may rest on reads, and on rows that the client takes to be locked.
    async fn confirm_moves(&mut self, moves: &[Move]) -> Flow<()> {
        self.make_locks_real().await?;
        let back = || moves.iter().filter(|it| it.goes_back());
        let users = Vec::from_iter(back().flat_map(|it| self.changed_users(&it.sequence)));
        if !users.is_empty() && self.work.is_replayable {
            self.hold(&users).await?;
        }
        // A place that is worked out from an old snapshot would go back over all that others have drawn since.
        if back().next().is_some() && self.work.draft.as_ref().is_some_and(|it| !it.holds_first) {
            self.work.transaction.require_current_reads().await?;
        }
        Ok(self.work.transaction.confirm().await?)
    }

    /// The tables that draw from the sequence, as others know them, if the transaction has emptied or altered them.
    /// In PostgreSQL it would have locked them, so its client counts on nobody's inserting there.
    fn changed_users(&self, sequence: &Sequence) -> Vec<Arc<Table>> {
        let shared = self.engine.latest_catalog();
        let Some(sequence) = shared.sequence_by_id(sequence.id) else { return Vec::new() };
        let changed = BTreeSet::from_iter(self.catalog().names_changed_since(&shared));
        let users = shared.dependents(&sequence.name).filter_map(|user| match user {
            Object::Table(table) if changed.contains(&*table.name) => Some(table.clone()),
            _ => None,
        });
        users.collect()
    }

    /// No commit can check that a sequence has stood still once it has been set, so this is the last moment.
    async fn check_handovers(&mut self, sequence: &Sequence) -> Flow<()> {
        let is_meant = |it: &Guard| it.look().is_some_and(|it| it.sequence.tree == sequence.tree);
        if !self.work.effects.places.guards.iter().any(is_meant) {
            return Ok(());
        }
        let last = self.last_taken(sequence).await?;
        let Work { effects, tape, .. } = &mut *self.work;
        let broken = effects.places.guards.iter().find(|it| is_meant(it) && it.is_broken_by(last));
        if let Some(look) = broken.and_then(Guard::look) {
            tape.forget_from(look.track, look.statement);
            return Err(Stop::Conflict);
        }
        Ok(())
    }

    async fn store_move(&mut self, moved: &Move) -> Flow<()> {
        let sequence = &moved.sequence;
        self.check_handovers(sequence).await?;
        match self.store_apart(sequence.tree, moved.to, moved.limit_for(moved.to)).await? {
            Stored::Done => {}
            Stored::Replaced => return Err(Stop::Conflict),
            Stored::Overtaken => return Err(moved.overtaken(&mut self.work.tape.contests)),
        }
        self.engine.runtime().probe("sql: carried out a setval before its transaction ended");
        self.note_carried_out(moved);
        self.work.release_sequences(self.engine).await
    }

    /// No later run carries it out again.
    fn note_carried_out(&mut self, moved @ Move { sequence, .. }: &Move) {
        let Work { tape, statement, .. } = self.work;
        let tree = tape.draws.tree_of(sequence);
        tape.forget_since(&tape.draws.positions(), *statement, |it| it.is_of(tree));
        tape.draws.note_carried_out(sequence, moved.position);
        tape.contests.note_win(sequence.id);
        tape.redraws_from = None;
        tape.spending.note_progress();
    }

    /// Must precede any answers that leave without a commit. Unless it `goes_on`, the transaction is rolled back.
    pub async fn secure_values(&mut self, goes_on: bool) -> Flow<()> {
        if !self.work.has_pending_setval()
            || self.engine.runtime().planted(Bug::PendingSetvalsAreShown)
        {
            return Ok(());
        }
        let is_relied_on = self.work.moves().any(|(it, place)| it.is_relied_on(place));
        if self.work.is_replayable && (is_relied_on || (goes_on && !self.carries_out_setvals())) {
            let Work { tape, effects, .. } = &mut *self.work;
            let is_pending = |tree: &TreeId| effects.places.pending.contains_key(tree);
            tape.loads.retain(|load| !load.drawn.own.keys().any(is_pending));
            tape.answers_early = true;
            return Err(Stop::Again);
        }
        if goes_on && self.work.is_replayable && !self.work.has_outgrown_replay(self.engine) {
            self.publish_moves().await?;
        }
        self.reserve_moves(goes_on).await
    }

    /// A place beyond the limits that others know goes with the `ALTER SEQUENCE` which has widened them.
    fn fits_for_others(&self, place: Place) -> bool {
        let shared = self.engine.latest_catalog();
        shared
            .sequence_by_id(place.id)
            .is_some_and(|it| (it.minimum..=it.maximum).contains(&place.last))
    }

    /// Carries out the pending moves, on which no value rests.
    async fn publish_moves(&mut self) -> Flow<()> {
        let pending = self.work.effects.places.pending.values();
        let due = pending.filter(|it| self.fits_for_others(it.to) && self.is_on_tape(it));
        let moves = Vec::from_iter(due.map(|it| Move { is_answered: false, ..it.clone() }));
        if moves.is_empty() {
            return Ok(());
        }
        self.confirm_moves(&moves).await?;
        for moved in &moves {
            self.store_move(moved).await?;
            let Places { pending, left, looks, .. } = &mut self.work.effects.places;
            looks.retain(|it| it.sequence.id != moved.to.id);
            pending.remove(&moved.sequence.tree);
            left.insert(moved.sequence.tree);
        }
        match self.work.is_draft() {
            true => Ok(()),
            false if self.work.tape.draws.set_count() > SETTINGS_OF_SMALL_WORK => Err(Stop::Long),
            false => Err(Stop::Again),
        }
    }

    /// Has the sequences' rows stand for the pending moves that cannot be carried out.
    async fn reserve_moves(&mut self, goes_on: bool) -> Flow<()> {
        let is_due = |(it, place): &(&Move, Place)| {
            it.is_relied_on(*place) || (goes_on && self.fits_for_others(*place))
        };
        let due = self.work.moves().filter(is_due);
        for (moved, place) in Vec::from_iter(due.map(|(it, place)| (it.clone(), place))) {
            if self.fits_for_others(place) {
                self.move_row(moved, place).await?;
                continue;
            }
            self.work.transaction.confirm().await?;
            self.reserve(&moved, place).await?;
            let reserved = Move { from: place, to: place, ..moved };
            self.work.effects.places.pending.insert(reserved.sequence.tree, reserved);
        }
        Ok(())
    }

    /// Has everybody go on from `place`, with no change of schema.
    async fn move_row(&mut self, moved: Move, place: Place) -> Flow<()> {
        let (tree, goes_back) = (moved.sequence.tree, moved.goes_back());
        if goes_back && self.work.is_replayable {
            self.require_on_tape(&moved).map_err(|stop| Stop::Lost(stop.into_error()))?;
        }
        self.confirm_moves(std::slice::from_ref(&moved)).await?;
        self.check_handovers(&moved.sequence).await?;
        if goes_back && !moved.is_relied_on(place) {
            self.put_row_back(&moved.sequence, place).await?;
        } else {
            self.reserve(&moved, place).await?;
            end_stocks(self.engine, tree).await?;
        }
        self.engine.runtime().probe("sql: set a sequence by its row alone");
        let set = &mut self.work.tape.set_by_row;
        set.retain(|(id, _)| *id != place.id);
        set.push((place.id, tree));
        if self.work.is_replayable && self.is_on_tape(&moved) {
            self.note_carried_out(&moved);
        }
        self.work.drawn.own.remove(&tree);
        let places = &mut self.work.effects.places;
        places.note_draw(tree);
        places.looks.retain(|it| it.sequence.id != place.id);
        places.pending.remove(&tree);
        Ok(())
    }

    async fn put_row_back(&mut self, sequence: &Sequence, place: Place) -> Flow<()> {
        for _ in 0..TRIES_TO_GO_BACK {
            let stood = (self.turns_of(sequence).await?, self.last_taken(sequence).await?);
            end_stocks(self.engine, sequence.tree).await?;
            if write_row(self.engine, sequence, place, |turns, last| (turns, last) == stood).await?
            {
                return Ok(());
            }
        }
        let detail =
            "Others keep drawing from a sequence that it sets back, and it cannot be run again.";
        Err(Stop::Lost(not_serializable(detail)))
    }

    /// Others may have drawn on from a place that their row has had. The commit need only end their stocks.
    pub(crate) async fn follow_reserved_moves(&mut self) -> Flow<()> {
        let reserved = self.work.moves().filter(|(it, place)| it.from == it.to && it.to == *place);
        let reserved = Vec::from_iter(reserved.map(|(it, _)| it.clone()));
        for moved in reserved.into_iter().filter(|it| it.is_answered) {
            let sequence = moved.sequence.clone();
            let stands = Place::stored(&sequence, self.last_taken(&sequence).await?);
            if stands.has_given(&sequence, moved.to.next(&sequence)) {
                self.work.drawn.own.remove(&sequence.tree);
                let followed = Move { from: stands, to: stands, ..moved };
                self.work.effects.places.pending.insert(sequence.tree, followed);
            }
        }
        Ok(())
    }

    /// Takes the values up to `place` from the sequence's row, as one range.
    async fn reserve(&mut self, moved: &Move, place: Place) -> Flow<()> {
        let (engine, sequence) = (self.engine, &moved.sequence);
        if moved.goes_back() {
            let detail = "It has drawn values after a setval() back, and cannot be run again.";
            return Err(Stop::Lost(not_serializable(detail)));
        }
        let is_unused = |_, last| !Place::stored(sequence, last).has_given(sequence, moved.limit());
        let is_written = write_row(engine, sequence, place, is_unused).await?;
        is_written.then_some(()).ok_or_else(|| moved.overtaken(&mut self.work.tape.contests))
    }

    /// The place that `placed` is about to get may have been worked out from what the run has seen, as when
    /// a migration hands one sequence's place to another. That must then be the latest, and stay so.
    ///
    /// It is enough that the two do not come to overlap, if the place has proved not to follow from the look, or if
    /// PostgreSQL would keep nobody from drawing either.
    async fn rely_on_looks(&mut self, placed: &Sequence, place: Place) -> Flow<()> {
        let is_pinned = self.work.is_pinned();
        let Work { statement, tape, effects, .. } = &mut *self.work;
        let statement = *statement;
        // An earlier run has itself moved these since the look, for good.
        let is_moved = |it: &Look| {
            let drawn = Source::Sequence(tape.draws.tree_of(&it.sequence));
            tape.draws.owes(Source::Setting(it.sequence.id))
                || (is_pinned && tape.draws.has_more(drawn))
        };
        effects.places.looks.retain(|it| it.sequence.id == placed.id || !is_moved(it));
        let is_basis = |look: &mut Look| match look.sequence.id == placed.id {
            true => look.is_draw() && look.statement == statement,
            false => look.is_under_lock,
        };
        let looks = Vec::from_iter(self.work.effects.places.looks.extract_if(.., is_basis));
        let (next, may_lock) =
            (place.next(placed), !looks.is_empty() && self.may_keep_others_out());
        for look in looks {
            if look.sequence.id != placed.id
                && (!may_lock || self.work.tape.handovers.note(&look, placed, next))
            {
                self.keep_short_of(look, next).await?;
                continue;
            }
            if let (true, Some(drawn)) = (look.is_draw(), look.last)
                && !give_back(self.engine, &look.sequence, drawn).await?
            {
                self.work.tape.forget_from(look.track, look.statement);
                if look.sequence.id == placed.id {
                    self.work.tape.contests.note_loss(placed.id);
                }
                return Err(Stop::Conflict);
            }
            if look.sequence.id != placed.id {
                self.work.effects.places.guards.push(Guard::Still(look));
            }
        }
        Ok(())
    }

    /// Whether in PostgreSQL the transaction could have a lock on something that others know.
    fn may_keep_others_out(&self) -> bool {
        let shared = self.engine.latest_catalog();
        self.work.holds_tables()
            || self.catalog().names_changed_since(&shared).any(|it| shared.is_name_taken(it))
    }

    /// Has the commit check that the sequence of the `look` has not reached `next`, unless it had passed that already.
    /// The look is kept, for a later place may still follow from it.
    async fn keep_short_of(&mut self, look: Look, next: i128) -> Flow<()> {
        let Places { looks, guards, .. } = &mut self.work.effects.places;
        looks.push(look.clone());
        let is_stricter = |it: &Guard| {
            matches!(it, Guard::Short(own, limit)
                if own.track == look.track && look.lead(look.last, *limit) <= look.lead(look.last, next))
        };
        if look.lead(look.last, next) < 0 || guards.iter().any(is_stricter) {
            return Ok(());
        }
        guards.retain(|it| !matches!(it, Guard::Short(own, _) if own.track == look.track));
        guards.push(Guard::Short(look.clone(), next));
        if let (true, Some(drawn)) = (look.is_draw(), look.last) {
            // If others have drawn, the guard decides.
            give_back(self.engine, &look.sequence, drawn).await?;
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
        if !turns || self.counts_in_memory(old) {
            return self.work.put_object(Object::Sequence(Arc::new(new))).await;
        }
        let place = self.place_of(old).await?;
        let Places { looks, guards, .. } = &mut self.work.effects.places;
        guards.extend(looks.pop().map(Guard::Still));
        self.replace_tree(&new, place).await.map(drop)
    }

    pub(crate) async fn restart_sequence(&mut self, sequence: &Sequence, first: i64) -> Flow<()> {
        let place = Place { id: sequence.id, last: first, is_called: false };
        if first != sequence.start {
            self.rely_on_looks(sequence, place).await?;
            if !self.counts_in_memory(sequence) {
                let moved = self.plan_move(sequence, place, false).await?;
                let guard = moved.limit_for(place).map(|_| Guard::Before(moved));
                self.work.effects.places.guards.extend(guard);
            }
        }
        self.replace_tree(sequence, place).await.map(drop)
    }

    /// Puts a new sequence in the catalog.
    pub(crate) async fn create_sequence(&mut self, sequence: Sequence, first: i64) -> Flow<()> {
        let place = Place { id: sequence.id, last: first, is_called: false };
        if ![sequence.minimum, sequence.maximum].contains(&first) {
            self.rely_on_looks(&sequence, place).await?;
        }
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
    pub async fn store_places(&mut self) -> Flow<()> {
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
    pub(crate) async fn store_places_apart(&mut self) -> Flow<()> {
        for (moved, place) in Vec::from_iter(self.work.moves().map(|(it, at)| (it.clone(), at))) {
            // If another has set it meanwhile, or drawn past it, that came later and stands.
            let limit = moved.limit_for(place).map(|_| place.next(&moved.sequence));
            self.store_apart(moved.sequence.tree, place, limit).await?;
        }
        Ok(())
    }

    /// Stores a place in a transaction of its own, unless the sequence has given the value `limit`.
    async fn store_apart(
        &mut self,
        tree: TreeId,
        place: Place,
        limit: Option<i128>,
    ) -> Flow<Stored> {
        let (engine, configuration) = (self.engine, self.work.configuration.clone());
        let mut work =
            Work::new(engine.database().begin(), engine.latest_catalog(), configuration, 0);
        loop {
            let attempt = async {
                work.read_catalog(engine).await?;
                let current = work.catalog.sequence_by_id(place.id).filter(|it| it.tree == tree);
                let Some(sequence) = current.cloned() else { return Ok(Stored::Replaced) };
                if let Some(limit) = limit
                    && has_given(&mut work.transaction, &sequence, limit).await?
                {
                    return Ok(Stored::Overtaken);
                }
                work.drawn.own.insert(tree, place);
                let origin = self.origin.as_mut().map(Origin::reborrow);
                Executor::new(engine, &mut work, origin, self.caller).store_places().await?;
                Ok(work.transaction.commit().await.map(|()| Stored::Done)?)
            };
            match attempt.await {
                Err(Stop::Conflict) => work.restart(engine).await?,
                stored => return stored,
            }
        }
    }
}

/// Ends every stock, and moves the sequence on to `place` unless it is further. If it has left the `tree`, it has
/// been set since, and that stands.
pub(crate) async fn skip_to(
    engine: &Engine,
    configuration: Arc<Configuration>,
    tree: TreeId,
    place: Place,
) -> Flow<()> {
    let fresh = engine.database().create_tree_within(Allowance::Reserve).await?;
    let mut work = Work::new(engine.database().begin(), engine.latest_catalog(), configuration, 0);
    loop {
        let attempt = async {
            work.expect_writes();
            work.read_catalog(engine).await?;
            // Wider limits have been lost with the transaction.
            let fits = |it: &&Arc<Sequence>| {
                it.tree == tree && (it.minimum..=it.maximum).contains(&place.last)
            };
            let Some(old) = work.catalog.sequence_by_id(place.id).filter(fits).cloned() else {
                return Ok(());
            };
            let stands = Place::stored(&old, last_in(&mut work.transaction, &old).await?);
            let place = if stands.has_given(&old, place.next(&old)) { stands } else { place };
            work.transaction.drop_tree(tree)?;
            let tree = work.attach(fresh.clone())?;
            let new = Sequence { tree, first: place.last.into(), ..Sequence::clone(&old) };
            work.put_object(Object::Sequence(Arc::new(new))).await?;
            if place.is_called {
                work.transaction.put(tree, ROW_KEY, &place.last.to_le_bytes())?;
            }
            Ok(work.transaction.commit().await?)
        };
        match attempt.await {
            Err(Stop::Conflict) => work.restart(engine).await?,
            outcome => return outcome,
        }
    }
}

/// Has the sequence's row stand for `place`, if the sequence still has its tree and `admits` what the row says.
async fn write_row(
    engine: &Engine,
    sequence: &Sequence,
    place: Place,
    admits: impl Fn(Turns, Option<i64>) -> bool,
) -> Flow<bool> {
    let mut transaction = engine.database().begin();
    loop {
        let attempt = async {
            let catalog = engine.read_catalog(&mut transaction).await?;
            if catalog.sequence_by_id(place.id).is_none_or(|it| it.tree != sequence.tree) {
                return Ok(false);
            }
            let turns = Turns::read(&mut transaction, sequence).await?;
            if !admits(turns, last_in(&mut transaction, sequence).await?) {
                return Ok(false);
            }
            turns.count_another(&mut transaction, sequence)?;
            commit_row(&mut transaction, sequence, &place.encode()).await.map(|()| true)
        };
        match attempt.await {
            Err(Stop::Conflict) => transaction.restart().await?,
            is_written => return is_written,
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
    pub(crate) async fn check_guards(&mut self, committer: Option<&mut Transaction>) -> Flow<bool> {
        let transaction = committer.unwrap_or(&mut self.transaction);
        for guard in &self.effects.places.guards {
            match guard {
                Guard::Still(look) | Guard::Short(look, _)
                    if guard.is_broken_by(last_in(transaction, &look.sequence).await?) =>
                {
                    self.tape.forget_from(look.track, look.statement);
                    return Ok(false);
                }
                Guard::Before(moved)
                    if has_given(transaction, &moved.sequence, moved.limit()).await? =>
                {
                    let stop = moved.overtaken(&mut self.tape.contests);
                    return if moved.is_answered { Err(stop) } else { Ok(false) };
                }
                _ => {}
            }
        }
        Ok(true)
    }

    pub(crate) fn has_guards(&self) -> bool {
        !self.effects.places.guards.is_empty()
    }
}
