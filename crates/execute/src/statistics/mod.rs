//! What `pg_stat_statements` counts, for each role and each shape of a statement.
//!
//! A call is counted at its origin, when its client is answered, so it is counted once however often and wherever it has
//! run. Failed attempts, declines and moved pages are counted where they happen, and `view` adds them up.
//!
//! Each thread has a table of its own, whose lock nobody else takes unless somebody is looking.

mod usage;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use conclave_plan::catalog::Oid;
use conclave_plan::stop::{Decline, RetryCause};
use conclave_plan::system::ADMINISTRATOR_OID;
use conclave_transaction::TreeId;
use conclave_types::HashMap;
use conclave_value::timestamp_of;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thread_local::ThreadLocal;

pub use self::usage::Usage;
pub(crate) use self::view::{list_evictions, list_statements, reset};
use crate::Engine;
use crate::answers::Hasher;
use crate::statement::Statement;

/// In one thread's table, and in one instance's answer.
const SHAPES_MAX: usize = 1000;
/// Many at once, so that a flood of new shapes does not search the table for each.
const SHAPES_EVICTED: usize = SHAPES_MAX / 10;

/// Of one statement. Those that name a tree are not counted beyond it.
const SETBACKS_MAX: usize = 128;
/// Stands for one that is gone, or that only its session knows.
const OTHER_RELATION: &str = "(other)";

/// What a [`Statement`] is counted as.
pub(crate) struct Shape {
    pub id: i64,
    text: Arc<str>,
}

impl Shape {
    pub fn of(source: &str) -> Self {
        let (shape, mut hasher) = (conclave_syntax::shape_of(source), Hasher::default());
        hasher.add(&shape.identity);
        let id = i64::from_le_bytes(*hasher.finish().first_chunk().expect("a hash is longer"));
        Self { id, text: shape.text.into() }
    }
}

/// Why a call was not in a chain.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Unchained {
    /// Its text or its messages are not of a form that a chain takes.
    #[default]
    Form,
    /// Its transaction did not arrive whole.
    OpenTransaction,
    /// Its session logs statements, listens, or has settings that a hub cannot borrow.
    Session,
    /// Its session has yet to see a few runs in a row that a hub would not have declined.
    OnTrial,
    /// A hub cannot run its plan.
    Statement,
    /// Its arguments could not be read, or its rows predicted.
    Unpredicted,
    /// This instance is behind with its work.
    Overload,
}

/// What has kept a statement from the fast path.
#[derive(Clone, Copy, PartialEq)]
pub enum Setback {
    FailedAttempt(RetryCause),
    Declined(Decline),
    Unchained(Unchained),
    /// An attempt at its origin has needed a leaf that was not there, in a tree in which no key was predicted.
    Unpredicted(TreeId),
    /// A leaf has come from another instance for it.
    MovedPage(TreeId),
}

/// A [`Setback`] as it is sent, by its name, so that another release may have other causes.
#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Named {
    FailedAttempt(String),
    Declined(String),
    Unchained(String),
    /// These two have the name of a table or an index.
    Unpredicted(String),
    MovedPage(String),
}

impl Setback {
    fn named(self, relations: &BTreeMap<TreeId, String>) -> Named {
        let name_of = |tree| relations.get(&tree).map_or(OTHER_RELATION, String::as_str).into();
        match self {
            Self::FailedAttempt(cause) => Named::FailedAttempt(snake_case(cause)),
            Self::Declined(reason) => Named::Declined(snake_case(reason)),
            Self::Unchained(reason) => Named::Unchained(snake_case(reason)),
            Self::Unpredicted(tree) => Named::Unpredicted(name_of(tree)),
            Self::MovedPage(tree) => Named::MovedPage(name_of(tree)),
        }
    }
}

/// An answer that a client has been given to a statement.
#[derive(Clone, Copy)]
pub struct Call {
    pub rows: u64,
    pub time: Duration,
    /// Its time is a share of what several statements have taken together.
    pub shares_time: bool,
    /// It only takes more rows from the portal of an earlier call.
    pub is_resumed: bool,
    /// Another instance has run it.
    pub is_at_home: bool,
    pub unchained: Option<Unchained>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Totals {
    calls: u64,
    rows: u64,
    home_calls: u64,
    chained_calls: u64,
    shared_time_calls: u64,
    total_ms: f64,
    /// It means nothing without `calls`.
    min_ms: f64,
    max_ms: f64,
}

impl Totals {
    #[inline]
    fn of(call: &Call) -> Self {
        let (calls, time) = (u64::from(!call.is_resumed), call.time.as_secs_f64() * 1000.0);
        Self {
            calls,
            rows: call.rows,
            home_calls: calls * u64::from(call.is_at_home),
            chained_calls: calls * u64::from(call.unchained.is_none()),
            shared_time_calls: calls * u64::from(call.shares_time),
            total_ms: time,
            min_ms: time,
            max_ms: time,
        }
    }

    #[inline]
    fn add(&mut self, other: &Self) {
        if other.calls > 0 && (self.calls == 0 || other.min_ms < self.min_ms) {
            self.min_ms = other.min_ms;
        }
        self.max_ms = self.max_ms.max(other.max_ms);
        self.total_ms += other.total_ms;
        self.calls += other.calls;
        self.rows += other.rows;
        self.home_calls += other.home_calls;
        self.chained_calls += other.chained_calls;
        self.shared_time_calls += other.shared_time_calls;
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Key {
    role: Oid,
    shape: i64,
}

struct Entry {
    text: Arc<str>,
    /// One for each use and for each millisecond, so that slow statements stay as well as frequent ones. It decays.
    weight: f64,
    totals: Totals,
    setbacks: Vec<(Setback, u64)>,
}

impl Entry {
    fn new(text: &Arc<str>) -> Self {
        Self { text: text.clone(), weight: 0.0, totals: Totals::default(), setbacks: Vec::new() }
    }

    fn add_setbacks(&mut self, setback: Setback, count: u64) {
        let names_a_tree = matches!(setback, Setback::Unpredicted(_) | Setback::MovedPage(_));
        let is_full = names_a_tree && self.setbacks.len() >= SETBACKS_MAX;
        match self.setbacks.iter_mut().find(|it| it.0 == setback) {
            Some((_, own)) => *own += count,
            None if is_full => {}
            None => self.setbacks.push((setback, count)),
        }
    }
}

#[derive(Default)]
#[repr(align(128))] // The tables of all threads lie side by side.
struct Table {
    entries: HashMap<Key, Entry>,
    evictions: u64,
}

impl Table {
    /// Evicts the lightest entries, if there are more than `count`.
    #[cold]
    fn keep(&mut self, count: usize) {
        /// As in PostgreSQL.
        const DECAY: f64 = 0.99;
        let mut weights = Vec::from_iter(self.entries.iter().map(|(key, it)| (it.weight, *key)));
        weights.sort_unstable_by(|a, b| b.0.total_cmp(&a.0).then(a.1.cmp(&b.1)));
        for (_, key) in weights.iter().skip(count) {
            self.entries.remove(key);
        }
        self.evictions += u64::from(weights.len() > count);
        self.entries.values_mut().for_each(|it| it.weight *= DECAY);
    }
}

/// One row of an instance.
#[derive(Serialize, Deserialize)]
struct Counted {
    text: Arc<str>,
    totals: Totals,
    setbacks: BTreeMap<Named, u64>,
}

/// All that an instance has counted.
#[derive(Default, Serialize, Deserialize)]
pub struct Counts {
    rows: BTreeMap<Key, Counted>,
    evictions: u64,
    /// The timestamp of its start or its last reset. Of several instances, the earliest.
    since: Option<i64>,
}

/// The tables of one incarnation.
pub(crate) struct Statistics {
    tables: ThreadLocal<Mutex<Table>>,
    since: Mutex<SystemTime>,
}

impl Statistics {
    pub fn new(now: SystemTime) -> Self {
        Self { tables: ThreadLocal::new(), since: Mutex::new(now) }
    }

    pub fn counts(&self, relations: &BTreeMap<TreeId, String>) -> Counts {
        let mut all = Table::default();
        for table in &self.tables {
            let table = table.lock();
            all.evictions += table.evictions;
            for (key, own) in &table.entries {
                let sum = all.entries.entry(*key).or_insert_with(|| Entry::new(&own.text));
                sum.weight += own.weight;
                sum.totals.add(&own.totals);
                own.setbacks.iter().for_each(|&(setback, count)| sum.add_setbacks(setback, count));
            }
        }
        all.keep(SHAPES_MAX);
        let row = |(key, Entry { text, totals, setbacks, .. })| {
            let mut named = BTreeMap::new();
            for (setback, count) in setbacks {
                *named.entry(Setback::named(setback, relations)).or_default() += count;
            }
            (key, Counted { text, totals, setbacks: named })
        };
        Counts {
            rows: all.entries.into_iter().map(row).collect(),
            evictions: all.evictions,
            since: Some(timestamp_of(*self.since.lock())),
        }
    }

    pub fn clear(&self, now: SystemTime) {
        *self.since.lock() = now;
        self.tables.iter().for_each(|table| *table.lock() = Table::default());
    }
}

impl Engine {
    /// Counts for the role whose handle this is.
    pub fn count_call(&self, statement: &Statement, call: &Call) {
        let totals = Totals::of(call);
        self.update_entry(statement, |entry| {
            entry.weight += totals.total_ms;
            entry.totals.add(&totals);
            if let Some(reason) = call.unchained.filter(|_| !call.is_resumed) {
                entry.add_setbacks(Setback::Unchained(reason), 1);
            }
        });
    }

    pub fn count_setback(&self, statement: &Statement, setback: Setback) {
        self.count_setbacks(statement, setback, 1);
    }

    pub fn count_setbacks(&self, statement: &Statement, setback: Setback, count: u64) {
        if count > 0 {
            self.update_entry(statement, |entry| entry.add_setbacks(setback, count));
        }
    }

    /// What this instance has counted.
    pub fn statement_counts(&self) -> Counts {
        self.statistics().counts(&self.names_of_trees())
    }

    #[inline]
    fn update_entry(&self, statement: &Statement, update: impl FnOnce(&mut Entry)) {
        let Some(shape) = statement.shape() else { return };
        let key = Key { role: self.role().unwrap_or(ADMINISTRATOR_OID), shape: shape.id };
        let mut table = self.statistics().tables.get_or_default().lock();
        if table.entries.len() == SHAPES_MAX && !table.entries.contains_key(&key) {
            table.keep(SHAPES_MAX - SHAPES_EVICTED);
        }
        let entry = table.entries.entry(key).or_insert_with(|| Entry::new(&shape.text));
        entry.weight += 1.0;
        update(entry);
    }
}

pub fn snake_case(variant: impl std::fmt::Debug) -> String {
    let mut name = String::new();
    for letter in format!("{variant:?}").chars() {
        name.extend((letter.is_uppercase() && !name.is_empty()).then_some('_'));
        name.push(letter.to_ascii_lowercase());
    }
    name
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;

    use super::*;

    #[test]
    fn counts_keep_their_bytes() {
        let totals =
            Totals { calls: 3, rows: 4, home_calls: 2, chained_calls: 1, ..Totals::default() };
        let setbacks = [(Setback::Unchained(Unchained::Form).named(&BTreeMap::new()), 2)].into();
        let row = Counted { text: "END".into(), totals, setbacks };
        let counts = Counts {
            rows: [(Key { role: 10, shape: 7 }, row)].into(),
            evictions: 5,
            since: Some(3),
        };
        let expected = [
            &b"\x01\x0a\x0e\x03END\x03\x04\x02\x01\x00"[..],
            &[0; 24],
            b"\x01\x02\x04form\x02\x05\x01\x06",
        ];
        assert_eq!(codec::encode(&counts), expected.concat());
    }
}
