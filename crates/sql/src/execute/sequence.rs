//! Sequences.
//!
//! An instance takes a range of values in a transaction of its own, and hands them out from memory.
//! Ranges are one value long while a sequence is cold, so that its values are dense and in order
//! across the cluster, and they grow while it is hot.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Instant, Watched};
use conclave_syntax::ast::Privilege;
use conclave_transaction::{Allowance, Intent, Transaction, TreeId};
use conclave_types::{HashMap, HashSet};
use conclave_value::Value;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::tape::Source;
use super::{Executor, Origin, Work};
use crate::Engine;
use crate::catalog::{Catalog, Object, Sequence, SequenceId, parse_name, spell_fully};
use crate::stop::{Flow, Stop, error, fail, unsupported};

const ROW_KEY: &[u8] = &[0];
const RANGE_MAX: i64 = 1 << 14;
/// Once ranges are this long, the next is taken before it is needed.
const RANGE_TO_TAKE_AHEAD: i64 = 32;
/// A range that is used up sooner is followed by one twice as long.
const HOT_RANGE_TIME: Duration = Duration::from_millis(50);

/// The values that this instance has taken and not yet handed out, by the sequences' trees.
#[derive(Default)]
pub(crate) struct Stocks(Mutex<HashMap<TreeId, Stock>>);

#[derive(Default)]
struct Stock {
    /// The next value of each range, and how many are left of it.
    ranges: VecDeque<(i128, i64)>,
    /// From when this many are left of the last range, another is taken.
    low_mark: i64,
    range_length: i64,
    taken_at: Option<Instant>,
    /// There while a range is being taken. Those who wait for it are all woken at once: a queue behind
    /// a lock that is handed from task to task would never end.
    refilled: Option<Watched<bool>>,
}

impl Stock {
    /// Also says whether the next range is now due.
    fn take(&mut self, increment: i64) -> Option<(i64, bool)> {
        let is_last_range = self.ranges.len() == 1;
        let (next, left) = self.ranges.front_mut()?;
        let value = i64::try_from(*next).expect("a range lies within the sequence's limits");
        let is_low = is_last_range && *left == self.low_mark;
        (*next, *left) = (*next + i128::from(increment), *left - 1);
        self.ranges.pop_front_if(|(_, left)| *left == 0);
        Some((value, is_low))
    }
}

/// What `currval` and `lastval` answer from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Drawn {
    values: Vec<(SequenceId, i64)>,
    /// Of the last `nextval`.
    latest: Option<SequenceId>,
    /// There was a `DISCARD`.
    pub forgets_earlier: bool,
}

impl Drawn {
    fn note(&mut self, id: SequenceId, value: i64) {
        self.values.retain(|(own, _)| *own != id);
        self.values.push((id, value));
    }

    fn value_of(&self, id: SequenceId) -> Option<i64> {
        self.values.iter().find(|(own, _)| *own == id).map(|(_, value)| *value)
    }

    /// Adds what a later transaction has drawn.
    pub fn absorb(&mut self, later: Self) {
        if later.forgets_earlier {
            *self = Self::default();
        }
        later.values.into_iter().for_each(|(id, value)| self.note(id, value));
        self.latest = later.latest.or(self.latest);
    }
}

impl Stocks {
    pub fn forget_dropped(&self, catalog: &Catalog) {
        let mut stocks = self.0.lock();
        if stocks.len() > 64 + 2 * catalog.sequence_count() {
            let live: HashSet<_> = catalog.sequences().map(|sequence| sequence.tree).collect();
            stocks.retain(|tree, _| live.contains(tree));
        }
    }
}

impl Executor<'_> {
    fn sequence(&self, text: &str, privileges: &[Privilege]) -> Flow<Arc<Sequence>> {
        let sequence = self.catalog().sequence(&self.catalog().resolve(&parse_name(text)))?.clone();
        self.authorize_any(&sequence, privileges).map(|()| sequence)
    }

    fn authorize_any(&self, sequence: &Arc<Sequence>, privileges: &[Privilege]) -> Flow<()> {
        let allows = |&privilege| self.authorize(&Object::Sequence(sequence.clone()), privilege);
        privileges.iter().map(allows).reduce(Result::or).unwrap_or(Ok(()))
    }

    pub(super) async fn next_value(&mut self, name: &str, needs_grant: bool) -> Flow<i64> {
        let sequence = self.sequence(
            name,
            if needs_grant { &[Privilege::Usage, Privilege::Update] } else { &[] },
        )?;
        self.refuse_if_read_only("nextval()")?;
        let source = Source::Sequence(sequence.tree);
        let value = match self.work.tape.draws.repeat(source) {
            Some(value) => value,
            None => {
                let is_fresh = self.work.is_fresh(sequence.tree);
                let value = Box::pin(draw(self.engine, &sequence, is_fresh)).await?;
                self.work.tape.draws.record(source, value)
            }
        };
        self.work.drawn.note(sequence.id, value);
        self.work.drawn.latest = Some(sequence.id);
        Ok(value)
    }

    /// Looks at what this transaction has drawn, and then at what its session had.
    fn recall<T>(&self, find: impl Fn(&Drawn) -> Option<T>) -> Flow<Option<T>> {
        match find(&self.work.drawn) {
            None if !self.work.drawn.forgets_earlier => Ok(find(&self.identity()?.drawn)),
            found => Ok(found),
        }
    }

    /// The value that this session last drew from a sequence, or from any.
    pub(super) fn current_value(&self, name: Option<&str>) -> Flow<i64> {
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
        Ok(self.recall(|drawn| drawn.value_of(sequence.id))?.ok_or_else(undefined)?)
    }

    /// A change of schema, so that every instance drops the values it has in stock. No rollback
    /// undoes it, so it is a transaction of its own, which a second run of this one repeats
    /// only with other arguments.
    pub(super) async fn set_value(&mut self, name: &str, value: i64, is_called: bool) -> Flow<i64> {
        let sequence = self.sequence(name, &[Privilege::Update])?;
        self.refuse_if_read_only("setval()")?;
        let Sequence { name, minimum, maximum, .. } = &*sequence;
        if !(minimum..=maximum).contains(&&value) {
            fail!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "setval: value {value} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})"
            );
        }
        let step = if is_called { sequence.increment } else { 0 };
        let first = i128::from(value) + i128::from(step);
        let (setting, arguments) = (Source::Setting(sequence.id), [value, is_called.into()]);
        if self.work.is_fresh(sequence.tree) {
            self.restart_sequence(&sequence, first).await?;
        } else if !self.work.tape.draws.repeat_exactly(setting, &arguments) {
            self.identity()?;
            let old = Source::Sequence(sequence.tree);
            if self.work.tape.draws.is_full(old) {
                unsupported!("setval() after so many values were drawn in the same transaction");
            }
            // The value may rest on reads, and the next transaction needs the catalog's page.
            self.work.transaction.confirm().await?;
            let tree = self.restart_apart(sequence.id, first).await?;
            let Work { tape, statement, .. } = self.work;
            tape.loads.retain(|load| load.statement < *statement);
            tape.draws.forget_rest(setting);
            arguments.into_iter().for_each(|argument| _ = tape.draws.record(setting, argument));
            tape.draws.forget_rest(old);
            tape.draws.rename(old, Source::Sequence(tree));
            return Err(Stop::Conflict);
        }
        if is_called {
            self.work.drawn.note(sequence.id, value);
        }
        Ok(value)
    }

    /// Restarts a sequence in a transaction of its own, and returns its new tree.
    async fn restart_apart(&mut self, id: SequenceId, first: i128) -> Flow<TreeId> {
        let find = |catalog: &Catalog| catalog.sequence_by_id(id).cloned();
        let (engine, configuration) = (self.engine, self.work.configuration.clone());
        let mut work =
            Work::new(engine.database().begin(), engine.latest_catalog(), configuration, 0);
        loop {
            let attempt = async {
                work.read_catalog(engine).await?;
                let Some(sequence) = find(&work.catalog) else { return Ok(None) };
                let origin = self.origin.as_mut().map(Origin::reborrow);
                Executor::new(engine, &mut work, origin, self.caller)
                    .restart_sequence(&sequence, first)
                    .await?;
                work.transaction.commit().await?;
                Ok(find(&work.catalog))
            };
            match attempt.await {
                Err(Stop::Conflict) => work.restart(engine).await?,
                // It was dropped, so the transaction that still sees it is out of date.
                restarted => return Ok(restarted?.ok_or(Stop::Conflict)?.tree),
            }
        }
    }

    pub(crate) async fn restart_sequence(&mut self, sequence: &Sequence, first: i128) -> Flow<()> {
        self.work.expect_writes();
        self.work.transaction.drop_tree(sequence.tree)?;
        self.put_sequence(Sequence { first, ..sequence.clone() }, Allowance::Reserve).await
    }

    /// Gives the sequence a new tree, and puts it in the catalog.
    pub(crate) async fn put_sequence(
        &mut self,
        mut sequence: Sequence,
        allowance: Allowance,
    ) -> Flow<()> {
        // Its tree is written outside this transaction, so a later run may use it only for the same.
        let Sequence { name, first, increment, minimum, maximum, cycle, .. } = &sequence;
        let purpose = format!("sequence {name} {:?}", (first, increment, minimum, maximum, cycle));
        sequence.tree = self.empty_tree(&purpose, allowance).await?;
        self.work.put_object(Object::Sequence(Arc::new(sequence))).await
    }

    pub(crate) fn serial_sequence(&self, table: &str, column: &str) -> Flow<Value> {
        let table = self.catalog().table(&self.catalog().resolve(&parse_name(table)))?;
        let owner = Some((table.name.clone(), table.column(column)?));
        let mut dependents = self.catalog().dependents(&table.name);
        let owned = dependents.find(|it| matches!(it, Object::Sequence(it) if it.owner == owner));
        Ok(owned.map_or(Value::Null, |sequence| Value::text(spell_fully(sequence.name()))))
    }

    /// Where a sequence goes on with another increment. The read is part of the transaction, so no
    /// instance takes more values before that commits.
    pub(crate) async fn value_after_last(
        &mut self,
        sequence: &Sequence,
        increment: i64,
    ) -> Flow<i128> {
        if self.work.is_fresh(sequence.tree) {
            let (last, is_called) = self.sequence_state(sequence).await?;
            return Ok(i128::from(last) + i128::from(if is_called { increment } else { 0 }));
        }
        let row = self.work.transaction.get(sequence.tree, ROW_KEY, Intent::Read).await?;
        let last = row.and_then(<[u8]>::first_chunk).map(|it| i64::from_le_bytes(*it));
        Ok(last.map_or(sequence.first, |last| i128::from(last) + i128::from(increment)))
    }

    /// The last value that any instance has taken, and whether one has been.
    pub(crate) async fn sequence_state(&mut self, sequence: &Sequence) -> Flow<(i64, bool)> {
        // The row is written outside transactions, so it is read outside this one.
        let mut transaction = self.engine.database().begin();
        let last = loop {
            let attempt = async {
                let row = transaction.get(sequence.tree, ROW_KEY, Intent::Read).await?;
                let last = row.and_then(<[u8]>::first_chunk).map(|it| i64::from_le_bytes(*it));
                transaction.confirm().await.map(|()| last)
            };
            match attempt.await {
                Err(conclave_transaction::Error::Conflict) => transaction.restart().await?,
                last => break last?,
            }
        };
        let before = sequence.first - i128::from(sequence.increment);
        let is_called = sequence.first != sequence.start.into()
            && (sequence.minimum.into()..=sequence.maximum.into()).contains(&before);
        let shown = if is_called { before } else { sequence.first } as i64;
        Ok(last.map_or((shown, is_called), |last| (last, true)))
    }
}

impl Stocks {
    fn with<R>(&self, sequence: &Sequence, work: impl FnOnce(&mut Stock) -> R) -> R {
        work(self.0.lock().entry(sequence.tree).or_default())
    }
}

/// A value from the stock, if there is one.
fn draw_at_once(engine: &Engine, sequence: &Arc<Sequence>, is_fresh: bool) -> Option<i64> {
    let (value, is_low) = engine.stocks().with(sequence, |stock| stock.take(sequence.increment))?;
    if is_low {
        let (own, sequence) = (engine.clone(), sequence.clone());
        engine.runtime().probe("sql: took a run of a sequence ahead of need");
        // If this fails, whoever finds the stock empty tries again, and hears why.
        engine.runtime().spawn(async move { drop(refill(&own, &sequence, is_fresh).await) });
    }
    Some(value)
}

async fn draw(engine: &Engine, sequence: &Arc<Sequence>, is_fresh: bool) -> Flow<i64> {
    loop {
        match draw_at_once(engine, sequence, is_fresh) {
            Some(value) => return Ok(value),
            None => refill(engine, sequence, is_fresh).await?,
        }
    }
}

/// Adds a range to the stock, or waits for whoever is already doing so.
async fn refill(engine: &Engine, sequence: &Sequence, is_fresh: bool) -> Flow<()> {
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
    let mut transaction = engine.database().begin();
    let (first, length) = loop {
        match take_range(engine, &mut transaction, sequence, wanted, is_fresh).await {
            Err(Stop::Conflict) => transaction.restart().await?,
            // It was dropped, so the transaction that still sees it is out of date.
            taken => break taken?.ok_or(Stop::Conflict)?,
        }
    };
    engine.stocks().with(sequence, |stock| {
        (stock.range_length, stock.taken_at) = (wanted, Some(engine.runtime().now()));
        stock.ranges.push_back((first, length));
        let is_long = length >= RANGE_TO_TAKE_AHEAD && wanted > sequence.cache;
        stock.low_mark = if is_long { length * 3 / 4 } else { 0 };
    });
    Ok(())
}

/// Returns the range's first value and its length, or nothing if the sequence no longer exists.
async fn take_range(
    engine: &Engine,
    transaction: &mut Transaction,
    sequence: &Sequence,
    wanted: i64,
    is_fresh: bool,
) -> Flow<Option<(i128, i64)>> {
    let catalog = engine.read_catalog(transaction).await?;
    if !is_fresh && catalog.sequence_by_id(sequence.id).is_none_or(|it| it.tree != sequence.tree) {
        return Ok(None);
    }
    let [increment, minimum, maximum] =
        [sequence.increment, sequence.minimum, sequence.maximum].map(i128::from);
    let (start, end) = if increment > 0 { (minimum, maximum) } else { (maximum, minimum) };
    let mut first = match transaction
        .get(sequence.tree, ROW_KEY, Intent::Write)
        .await?
        .map(<[u8; 8]>::try_from)
    {
        None => sequence.first,
        Some(Ok(last)) => i128::from(i64::from_le_bytes(last)) + increment,
        Some(Err(_)) => fail!(DATA_CORRUPTED, "sequence \"{}\" is damaged", sequence.name),
    };
    if !(minimum..=maximum).contains(&first) {
        if !sequence.cycle {
            transaction.confirm().await?;
            let name = &sequence.name;
            fail!(
                SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                "nextval: reached the limit of sequence \"{name}\" ({end})"
            );
        }
        first = start;
    }
    // Near the end ranges shrink, so that no instance hoards the last values.
    let length = ((end - first) / increment / 64).clamp(1, wanted.into());
    let last = i64::try_from(first + (length - 1) * increment).expect("it lies within the limits");
    transaction.put(sequence.tree, ROW_KEY, &last.to_le_bytes())?;
    transaction.commit().await.map_err(|error| match error {
        // At worst some values are skipped. The caller's transaction has had no effect.
        conclave_transaction::Error::Unknown => conclave_transaction::Error::Unavailable,
        other => other,
    })?;
    Ok(Some((first, length as i64)))
}
