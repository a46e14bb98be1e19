//! Sequences.
//!
//! An instance takes a range of values in a transaction of its own, and hands them out from memory.
//! Ranges are one value long while a sequence is cold, so that its values are dense and in order
//! across the cluster, and they grow while it is hot.
//!
//! **A query that only shows its draws begins beyond all values that any instance has given,** unless the sequence
//! has a `CACHE`. Its client may take that for where the sequence stands, and reserve the next ones by `setval`.

pub mod contest;
pub mod order;
pub mod place;
pub mod promise;
pub mod renewal;
pub mod surplus;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use conclave_plan::catalog::{Catalog, Object, Sequence, SequenceId, parse_name, spell_fully};
use conclave_plan::stop::{Flow, Stop, error, fail};
use conclave_runtime::{Bug, Instant, Watched};
use conclave_syntax::ast::Privilege;
use conclave_transaction::{Error, Intent, Transaction, TreeId};
use conclave_types::{HashMap, HashSet};
use conclave_value::Value;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::place::Place;
use self::surplus::{RunEnd, Turns, shorten_run};
use crate::Engine;
use crate::executor::Executor;
use crate::replay::tape::Source;

pub(crate) const ROW_KEY: &[u8] = &[0];
const GIVEN_UP_MAX: usize = 16;
const RANGE_MAX: i64 = 1 << 14;
/// Once ranges are this long, the next is taken before it is needed.
const RANGE_TO_TAKE_AHEAD: i64 = 32;
/// A range that is used up sooner is followed by one twice as long.
const HOT_RANGE_TIME: Duration = Duration::from_millis(50);

/// The values that this instance has taken and not yet handed out, by the sequences' trees, steps and limits.
#[derive(Default)]
pub struct Stocks(Mutex<HashMap<(TreeId, [i64; 3]), Stock>>);

#[derive(Default)]
struct Stock {
    /// The next value of each range, how many are left of it, and the row's [`Turns`] when it was taken.
    ranges: VecDeque<(i128, i64, Turns)>,
    /// From when this many are left of the last range, another is taken.
    low_mark: i64,
    range_length: i64,
    last_given: Option<i64>,
    /// Those of its range. In another cycle the same value is another's.
    given_in: Option<Turns>,
    /// The end of the last range.
    last_taken: Option<i64>,
    taken_at: Option<Instant>,
    /// There while a range is being taken. Those who wait for it are all woken at once: a queue behind
    /// a lock that is handed from task to task would never end.
    refilled: Option<Watched<bool>>,
    /// Counts the tasks that are to take a range ahead of need, from before they begin.
    ahead: Watched<usize>,
    /// Counts the times that it has been ended. A range that was being taken meanwhile is not kept.
    endings: u64,
    /// The latest runs that it has dropped, for those who ask before the row has gone back: the end, the turns, and the
    /// value before them.
    given_up: VecDeque<(i64, Turns, i64)>,
    /// Until then no role that may not draw has a run taken back.
    spared_until: Instant,
}

impl Stock {
    /// Also says whether the next range is now due.
    fn take(&mut self, increment: i64) -> Option<(i64, bool)> {
        let is_last_range = self.ranges.len() == 1;
        let (next, left, turns) = self.ranges.front_mut()?;
        self.given_in = Some(*turns);
        let value = i64::try_from(*next).expect("a range lies within the sequence's limits");
        let is_low = is_last_range && *left == self.low_mark;
        (*next, *left) = (*next + i128::from(increment), *left - 1);
        self.ranges.pop_front_if(|(_, left, _)| *left == 0);
        self.last_given = Some(value);
        Some((value, is_low))
    }

    /// Drops the unbroken run of values that ends at `last`, and returns the value before them. That is `last` itself
    /// if it was the last to be given here, and absent if nothing is known of it.
    fn give_up(&mut self, increment: i64, last: i64, turns: Turns) -> Option<i64> {
        if let Some(&(.., kept)) = self.given_up.iter().find(|it| (it.0, it.1) == (last, turns)) {
            return Some(kept);
        }
        let increment = i128::from(increment);
        let end_of =
            |&(next, left, _): &(i128, i64, Turns)| next + i128::from(left - 1) * increment;
        let mut kept = i128::from(last);
        while let Some(at) = self.ranges.iter().position(|it| it.2 == turns && end_of(it) == kept) {
            kept = self.ranges.remove(at)?.0 - increment;
        }
        let kept = i64::try_from(kept).ok()?;
        if kept == last {
            return self.last_given.filter(|&it| it == last && self.given_in == Some(turns));
        }
        self.last_taken = self.ranges.back().map(|it| end_of(it) as i64).or(self.last_given);
        // What is given up may be lost, so the next range is short.
        self.range_length = 0;
        self.given_up.push_front((last, turns, kept));
        self.given_up.truncate(GIVEN_UP_MAX);
        Some(kept)
    }

    /// Drops the ranges after which another instance has taken one, given the `last` value that any has taken.
    fn drop_overtaken(&mut self, increment: i64, last: i64) {
        let (increment, mut later, mut kept) = (i128::from(increment), None, 0);
        for &(next, left, _) in self.ranges.iter().rev() {
            let end = next + i128::from(left) * increment;
            if (end - i128::from(last)).signum() != increment.signum() && later != Some(end) {
                break;
            }
            (later, kept) = (Some(next), kept + 1);
        }
        if kept < self.ranges.len() {
            self.ranges.drain(..self.ranges.len() - kept);
            // Instances that draw in turns would otherwise waste ever longer ranges.
            self.range_length /= 4;
        }
    }
}

/// What `currval` and `lastval` answer from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Drawn {
    values: Vec<(SequenceId, i64)>,
    /// Of the last `nextval`.
    latest: Option<SequenceId>,
    /// Of each sequence, the last that was not drawn for a row, if the session had an advisory lock.
    pub(crate) locked: BTreeMap<SequenceId, i64>,
    /// There was a `DISCARD`.
    pub forgets_earlier: bool,
    /// The places of the sequences that count in this run's memory, by their trees.
    pub(crate) own: BTreeMap<TreeId, Place>,
}

impl Drawn {
    pub(crate) fn note(&mut self, id: SequenceId, value: i64) {
        self.forget(id);
        self.values.push((id, value));
    }

    pub(crate) fn forget(&mut self, id: SequenceId) {
        self.values.retain(|(own, _)| *own != id);
    }

    pub(crate) fn value_of(&self, id: SequenceId) -> Option<i64> {
        self.values.iter().find(|(own, _)| *own == id).map(|(_, value)| *value)
    }

    /// The last value, if it was drawn under a lock and not for a row.
    pub(crate) fn under_lock(&self, id: SequenceId) -> Option<i64> {
        self.value_of(id).filter(|value| self.locked.get(&id) == Some(value))
    }

    /// Adds what a later transaction has drawn.
    pub fn absorb(&mut self, later: Self) {
        if later.forgets_earlier {
            *self = Self::default();
        }
        later.values.into_iter().for_each(|(id, value)| self.note(id, value));
        self.latest = later.latest.or(self.latest);
        self.locked.extend(later.locked);
    }
}

impl Stocks {
    /// For a sequence that is set while it keeps its tree.
    pub fn end(&self, sequence: TreeId) {
        for (_, stock) in self.0.lock().iter_mut().filter(|((tree, _), _)| *tree == sequence) {
            let Stock { refilled, ahead, endings, .. } = std::mem::take(stock);
            *stock = Stock { refilled, ahead, endings: endings + 1, ..Stock::default() };
        }
    }

    /// A range is in the row a moment before it is in the stock.
    pub(crate) async fn await_refill(&self, end: &RunEnd) {
        let refilled = self.0.lock().get(&(end.tree, end.steps)).and_then(|it| it.refilled.clone());
        if let Some(refilled) = refilled {
            refilled.wait_until(|&is_over| is_over).await;
        }
    }

    pub(crate) fn spared_until(&self, sequence: &Sequence) -> Instant {
        self.with(sequence, |stock| stock.spared_until)
    }

    pub(crate) fn spare_until(&self, sequence: &Sequence, until: Instant) {
        self.with(sequence, |stock| stock.spared_until = until);
    }

    pub(crate) fn has_values_of(&self, sequence: &Sequence) -> bool {
        let has_values = |it: &Stock| !it.ranges.is_empty() || it.refilled.is_some();
        self.0.lock().get(&(sequence.tree, steps_of(sequence))).is_some_and(has_values)
    }

    /// See [`Stock::give_up`].
    pub fn give_up(&self, end: &RunEnd) -> Option<i64> {
        self.0.lock().get_mut(&(end.tree, end.steps))?.give_up(end.steps[0], end.last, end.turns)
    }

    pub(crate) fn forget_dropped(&self, catalog: &Catalog) {
        let mut stocks = self.0.lock();
        if stocks.len() > 64 + 2 * catalog.sequence_count() {
            let live: HashSet<_> = catalog.sequences().map(|sequence| sequence.tree).collect();
            stocks.retain(|(tree, _), _| live.contains(tree));
        }
    }
}

impl Executor<'_> {
    pub(crate) fn sequence(&self, text: &str, privileges: &[Privilege]) -> Flow<Arc<Sequence>> {
        let sequence = self.catalog().sequence(&self.catalog().resolve(&parse_name(text)))?.clone();
        self.work.require_sequence(&sequence)?;
        self.authorize_any(&sequence, privileges).map(|()| sequence)
    }

    pub(crate) fn authorize_any(
        &self,
        sequence: &Arc<Sequence>,
        privileges: &[Privilege],
    ) -> Flow<()> {
        let allows = |&privilege| self.authorize(&Object::Sequence(sequence.clone()), privilege);
        privileges.iter().map(allows).reduce(Result::or).unwrap_or(Ok(()))
    }

    pub(crate) async fn next_value(&mut self, name: &str, needs_grant: bool) -> Flow<i64> {
        let sequence = self.sequence(
            name,
            if needs_grant { &[Privilege::Usage, Privilege::Update] } else { &[] },
        )?;
        self.refuse_if_read_only("nextval()")?;
        self.work.note_sequence_in_draft(sequence.tree);
        let value = match self.counts_in_memory(&sequence) {
            true => self.draw_in_memory(&sequence).await?,
            false => self.draw_shared(&sequence).await?,
        };
        self.work.drawn.note(sequence.id, value);
        self.work.drawn.latest = Some(sequence.id);
        Ok(value)
    }

    async fn draw_shared(&mut self, sequence: &Arc<Sequence>) -> Flow<i64> {
        self.begin_draw().await?;
        self.work.transaction.make_way_in(sequence.tree);
        let source = Source::Sequence(self.work.tape.draws.tree_of(sequence));
        let track = (source, self.work.tape.draws.position(source));
        let may_repeat = self.work.is_pinned()
            || self.engine.runtime().planted(Bug::RerunsKeepOldDraws)
            || self.is_rest_as_new(sequence).await?;
        let value =
            match may_repeat.then(|| self.work.repeat_draw(source, Some(sequence))).flatten() {
                Some(value) => value,
                None => {
                    if self.catalog().has_holds() {
                        self.await_draws(sequence).await?;
                    }
                    if self.work.transaction.is_on_snapshot() {
                        Box::pin(self.require_current(sequence)).await?;
                    }
                    if self.shown_draws.is_some() {
                        Box::pin(self.draw_level(sequence)).await?;
                    }
                    let value = Box::pin(draw(self.engine, sequence, self.hold_token())).await?;
                    // The value is good only while the schema is the same: nobody has set the sequence, or locked its table.
                    self.work.transaction.rely_on_reads();
                    self.work.tape.record_anew(source, self.work.statement, value)
                }
            };
        self.work.effects.places.note_draw(sequence.tree);
        self.work.note_look(sequence, Some(value), track);
        Ok(value)
    }

    /// Leaves nothing in the stock that is below a value which another instance may have given.
    async fn draw_level(&mut self, sequence: &Sequence) -> Flow<()> {
        let (engine, seen) = (self.engine, self.shown_draws.get_or_insert_default());
        if sequence.cache > 1 || seen.contains(&sequence.tree) {
            return Ok(());
        }
        seen.push(sequence.tree);
        if engine.stocks().with(sequence, |it| it.ranges.is_empty() && it.refilled.is_none()) {
            return Ok(());
        }
        if let Some(last) = self.last_taken(sequence).await? {
            await_refill(engine, sequence).await;
            engine.stocks().with(sequence, |it| it.drop_overtaken(sequence.increment, last));
        }
        Ok(())
    }

    /// The stock from before a `setval` overlaps the values after it. A commit would notice the change of
    /// schema, but nothing checks a run on a snapshot that only reads, or whose answers leave before it commits.
    async fn require_current(&mut self, sequence: &Sequence) -> Flow<()> {
        let is_left_to_commit = self.work.transaction.has_writes() && !self.work.is_interactive;
        if is_left_to_commit || !self.work.effects.order.note_check(sequence.tree) {
            return Ok(());
        }
        let catalog = self.engine.current_catalog().await?;
        let is_current =
            catalog.sequence_by_id(sequence.id).is_some_and(|it| it.tree == sequence.tree);
        if is_current { Ok(()) } else { Err(Stop::Conflict) }
    }

    /// Whether nobody has drawn since the values that a lost run has left. Taking them then leaves no gap.
    async fn is_rest_as_new(&mut self, sequence: &Sequence) -> Flow<bool> {
        let draws = &self.work.tape.draws;
        let source = Source::Sequence(draws.tree_of(sequence));
        let is_last =
            |end: &i64| self.engine.stocks().with(sequence, |it| it.last_given == Some(*end));
        let end = draws.end_of_rest(source, sequence.increment).filter(is_last);
        let Some(end) = end.filter(|_| !draws.owes_a_setting()) else {
            return Ok(false);
        };
        // Another instance that draws within the same statement makes it busy, and then there is no order.
        Ok(self.work.effects.order.has_repeated_in_step(source)
            || self.is_newest(sequence, end).await?)
    }

    /// Whether no value has been given since this one, as far as this instance can tell.
    pub(crate) async fn is_newest(&mut self, sequence: &Sequence, value: i64) -> Flow<bool> {
        let engine = self.engine;
        let stored = Box::pin(self.last_taken(sequence)).await?;
        await_refill(engine, sequence).await;
        let is_ours = |(stored, ours): (i64, i64)| match sequence.increment > 0 {
            true => stored <= ours,
            false => stored >= ours,
        };
        let is_newest = |it: &mut Stock| {
            it.last_given == Some(value) && stored.zip(it.last_taken).is_some_and(is_ours)
        };
        Ok(stored == Some(value) || engine.stocks().with(sequence, is_newest))
    }

    /// Looks at what this transaction has drawn, and then at what its session had.
    fn recall<T>(&self, find: impl Fn(&Drawn) -> Option<T>) -> Flow<Option<T>> {
        match find(&self.work.drawn) {
            None if !self.work.drawn.forgets_earlier => Ok(find(&self.identity()?.drawn)),
            found => Ok(found),
        }
    }

    /// The value that this session last drew from a sequence, or from any.
    pub(crate) fn current_value(&mut self, name: Option<&str>) -> Flow<i64> {
        let undefined = || {
            error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the sequence's value is not yet defined in this session"
            )
        };
        let sequence = match name {
            Some(name) => self.catalog().sequence(&self.catalog().resolve(&parse_name(name)))?,
            None => {
                let latest = self.recall(|drawn| drawn.latest)?;
                latest.and_then(|id| self.catalog().sequence_by_id(id)).ok_or_else(undefined)?
            }
        };
        self.authorize_any(sequence, &[Privilege::Usage, Privilege::Select])?;
        let (id, tree) = (sequence.id, sequence.tree);
        self.work.note_sequence_in_draft(tree);
        Ok(self.recall(|drawn| drawn.value_of(id))?.ok_or_else(undefined)?)
    }

    pub(crate) fn serial_sequence(&self, table: &str, column: &str) -> Flow<Value> {
        let table = self.catalog().table(&self.catalog().resolve(&parse_name(table)))?;
        let owner = Some((table.name.clone(), table.column(column)?));
        let mut dependents = self.catalog().dependents(&table.name);
        let owned = dependents.find(|it| matches!(it, Object::Sequence(it) if it.owner == owner));
        Ok(owned.map_or(Value::Null, |sequence| Value::text(spell_fully(sequence.name()))))
    }
}

impl Stocks {
    fn with<R>(&self, sequence: &Sequence, work: impl FnOnce(&mut Stock) -> R) -> R {
        work(self.0.lock().entry((sequence.tree, steps_of(sequence))).or_default())
    }
}

pub(crate) fn steps_of(sequence: &Sequence) -> [i64; 3] {
    [sequence.increment, sequence.minimum, sequence.maximum]
}

/// A value from the stock, if there is one.
fn draw_at_once(engine: &Engine, sequence: &Arc<Sequence>) -> Option<i64> {
    let (value, is_low) = engine.stocks().with(sequence, |stock| stock.take(sequence.increment))?;
    if is_low {
        let (own, sequence) = (engine.clone(), sequence.clone());
        engine.runtime().probe("sql: took a run of a sequence ahead of need");
        let ahead = engine.stocks().with(&sequence, |stock| stock.ahead.clone());
        ahead.update(|count| *count += 1);
        // If this fails, whoever finds the stock empty tries again, and hears why.
        engine.runtime().spawn(async move {
            drop(refill(&own, &sequence, None).await);
            ahead.update(|count| *count -= 1);
        });
    }
    Some(value)
}

/// The `token` is that of the drawer's holds.
async fn draw(engine: &Engine, sequence: &Arc<Sequence>, token: Option<u64>) -> Flow<i64> {
    loop {
        match draw_at_once(engine, sequence) {
            Some(value) => return Ok(value),
            None => refill(engine, sequence, token).await?,
        }
    }
}

/// Adds a range to the stock, or waits for whoever is already doing so.
async fn refill(engine: &Engine, sequence: &Sequence, token: Option<u64>) -> Flow<()> {
    let (is_first, refilled, range_length, taken_at) = engine.stocks().with(sequence, |stock| {
        let is_first = stock.refilled.is_none();
        (
            is_first,
            stock.refilled.get_or_insert_default().clone(),
            stock.range_length,
            stock.taken_at,
        )
    });
    if !is_first {
        refilled.wait_until(|&is_over| is_over).await;
        return Ok(());
    }
    scopeguard::defer! {
        engine.stocks().with(sequence, |stock| stock.refilled = None);
        refilled.set(true);
    }
    let is_hot = taken_at.is_some_and(|at| engine.runtime().now() - at < HOT_RANGE_TIME);
    let wanted =
        if is_hot { range_length.saturating_mul(2).min(RANGE_MAX) } else { range_length / 4 };
    let wanted = wanted.max(sequence.cache);
    let endings = engine.stocks().with(sequence, |stock| stock.endings);
    let mut transaction = engine.database().begin();
    let (first, length, turns) = loop {
        match take_range(engine, &mut transaction, sequence, wanted, token).await {
            Err(Stop::Conflict) => transaction.restart().await?,
            // It was dropped or held, so the transaction that has not seen that is out of date.
            taken => break taken?.ok_or(Stop::Conflict)?,
        }
    };
    engine.stocks().with(sequence, |stock| {
        if stock.endings != endings {
            return;
        }
        (stock.range_length, stock.taken_at) = (wanted, Some(engine.runtime().now()));
        stock.ranges.push_back((first, length, turns));
        stock.last_taken =
            Some((first + i128::from(length - 1) * i128::from(sequence.increment)) as i64);
        let is_long = length >= RANGE_TO_TAKE_AHEAD && wanted > sequence.cache;
        stock.low_mark = if is_long { length * 3 / 4 } else { 0 };
    });
    Ok(())
}

/// Returns the range's first value, its length and the row's turns, or nothing if the sequence is gone or held by another.
async fn take_range(
    engine: &Engine,
    transaction: &mut Transaction,
    sequence: &Sequence,
    wanted: i64,
    token: Option<u64>,
) -> Flow<Option<(i128, i64, Turns)>> {
    let catalog = engine.read_catalog(transaction).await?;
    if catalog.sequence_by_id(sequence.id).is_none_or(|it| it.tree != sequence.tree)
        || catalog.hold_on(sequence.tree).is_some_and(|it| Some(it.holder.token) != token)
    {
        return Ok(None);
    }
    let increment = i128::from(sequence.increment);
    let turns = Turns::read(transaction, sequence).await?;
    let row = transaction.get(sequence.tree, ROW_KEY, Intent::Write).await?;
    let stands = Place::decode(sequence, row)?;
    let next = if row.is_some() { stands.next(sequence) } else { sequence.first };
    let first = match within_limits(sequence, next) {
        Ok(first) => i128::from(first),
        Err(stop) => return transaction.confirm().await.map_err(Stop::from).and(Err(stop)),
    };
    // In a cycle the row will say the same again.
    let turns = if first == next { turns } else { turns.count_another(transaction, sequence)? };
    // Near the end ranges shrink, so that no instance hoards the last values.
    let end = i128::from(if increment > 0 { sequence.maximum } else { sequence.minimum });
    let length = ((end - first) / increment / 64).clamp(1, wanted.into());
    let last = i64::try_from(first + (length - 1) * increment).expect("it lies within the limits");
    commit_row(transaction, sequence, &last.to_le_bytes()).await?;
    Ok(Some((first, length as i64, turns)))
}

pub(crate) async fn commit_row(
    transaction: &mut Transaction,
    sequence: &Sequence,
    row: &[u8],
) -> Flow<()> {
    transaction.put(sequence.tree, ROW_KEY, row)?;
    Ok(transaction.commit().await.map_err(|error| match error {
        // At worst some values are skipped. The caller's transaction has had no effect.
        Error::Unknown => Error::Unavailable,
        other => other,
    })?)
}

/// Waits for the ranges that draws have called for, also if their tasks have yet to begin.
pub(crate) async fn await_ranges_ahead(engine: &Engine, sequence: &Sequence) {
    let ahead = engine.stocks().with(sequence, |stock| stock.ahead.clone());
    ahead.wait_until(|&count| count == 0).await;
}

async fn await_refill(engine: &Engine, sequence: &Sequence) {
    if let Some(refilled) = engine.stocks().with(sequence, |stock| stock.refilled.clone()) {
        refilled.wait_until(|&is_over| is_over).await;
    }
}

/// Empties the stock, and makes `drawn` the last value that any instance has taken. Returns false if
/// another has been given or taken since.
pub(crate) async fn give_back(engine: &Engine, sequence: &Sequence, drawn: i64) -> Flow<bool> {
    await_refill(engine, sequence).await;
    let unused_until = engine.stocks().with(sequence, |stock| {
        let run = stock.last_taken.zip(stock.ranges.back().map(|&(.., turns)| turns));
        // A reader of `last_value` may have had it drop them a moment ago.
        let run = run.or(stock.given_up.front().map(|&(last, turns, _)| (last, turns)));
        let kept = run.and_then(|(last, turns)| stock.give_up(sequence.increment, last, turns));
        stock.ranges.clear();
        stock.last_taken = None;
        run.filter(|_| kept == Some(drawn) && stock.last_given == Some(drawn))
    });
    shorten_run(engine, sequence, unused_until, drawn).await
}

pub(crate) fn decode_last(sequence: &Sequence, row: Option<&[u8]>) -> Flow<Option<i64>> {
    row.map(|_| Ok(Place::decode(sequence, row)?.in_row(sequence))).transpose()
}

/// The value that is given when `next` is due.
pub(crate) fn within_limits(sequence: &Sequence, next: i128) -> Flow<i64> {
    let Sequence { name, minimum, maximum, .. } = sequence;
    let (start, end) = if sequence.increment > 0 { (minimum, maximum) } else { (maximum, minimum) };
    match i64::try_from(next) {
        Ok(next) if (minimum..=maximum).contains(&&next) => Ok(next),
        _ if sequence.cycle => Ok(*start),
        _ => fail!(
            SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
            "nextval: reached the limit of sequence \"{name}\" ({end})"
        ),
    }
}
