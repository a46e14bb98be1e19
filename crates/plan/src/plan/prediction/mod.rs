//! Predicts, from a statement's parameters alone, which rows it will touch.
//!
//! That is what lets a transaction fetch all its pages in one wave, or be sent to the instance that
//! has them. The plan is walked once, through the routines and triggers that it calls, with each slot standing
//! for an expression of the parameters if it is known to be one. What remains for each execution is
//! to evaluate and encode a few keys. The result is only a hint, so a loop is walked once unless its rows
//! are listed, and what is not understood is left out.
//!
//! Where a key is unknown its tree is still noted, and so is each tree in which a run has had to fetch a leaf
//! unforeseen. So a hole in the walk costs a prefetch, and not the route.

mod known;
mod walk;

use conclave_transaction::{AccessSet, Direction, Indexed, Intent, KEY_LENGTH_MAX, RowAge, TreeId};
use conclave_value::fuel::Ration;
use conclave_value::{Context, Value, fuel, key};

use self::known::Known;
use self::walk::Walk;
use super::*;
use crate::catalog::{Rights, SchemaVersion};

const TOUCHES_MAX: usize = 64;
/// The most rows of a scan that are read ahead of it.
const ROWS_MAX: usize = 100;
/// Further conditions are taken to hold.
const GUARDS_MAX: usize = 32;
const LEARNT_MAX: usize = 16;
/// In microseconds. What has been learnt and is still so is learnt again, by one run that is stopped.
const LEARNT_FOR: i64 = 10_000_000;

#[derive(Clone)]
pub(super) struct Prediction {
    version: SchemaVersion,
    touches: Vec<Touch>,
    /// The trees that runs have needed unforeseen, each with the time at which that was learnt.
    learnt: Vec<(TreeId, Intent, i64)>,
    guards: Vec<Expression>,
    /// What several keys or guards need. These have the slots after the parameters'.
    common: Vec<Expression>,
    /// Those of the statement, and of the routines that run with its role's rights.
    needs: Vec<Need>,
}

#[derive(Clone, PartialEq)]
struct Touch {
    tree: TreeId,
    key: Vec<Expression>,
    manner: Manner,
    intent: Intent,
    /// It happens only if each of these guards has the truth that is given.
    guards: Vec<(usize, bool)>,
    leads_to: Option<Rows>,
}

/// The table whose rows are read through the index of a touch.
#[derive(Clone)]
struct Rows(Arc<Table>);

/// An index has only one table.
impl PartialEq for Rows {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Indexed for Table {
    fn row_of<'a>(
        &self,
        index: TreeId,
        (key, stored): (&'a [u8], &'a [u8]),
    ) -> Option<(TreeId, &'a [u8])> {
        let place = (0..self.indexes.len()).find(|&at| self.tree_of(Path::Index(at)) == index)?;
        let value = if self.retention.is_some() { RowAge::split(stored)?.0 } else { stored };
        let key = self.row_key_in(&self.indexes[place], key, value).ok()?;
        Some((self.tree_for(key), key))
    }
}

impl Prediction {
    #[inline]
    fn learnt_by(&self, now: i64) -> impl Iterator<Item = &(TreeId, Intent, i64)> {
        self.learnt.iter().filter(move |it| now.abs_diff(it.2) < LEARNT_FOR.unsigned_abs())
    }
}

impl Touch {
    /// The first so many bytes of its `key` are those of every row of a scan.
    #[inline(always)]
    fn add_to(
        &self,
        access_set: &mut AccessSet,
        (key, prefix_length): (&[u8], usize),
        evaluate: impl Fn(&Expression) -> Option<Value>,
    ) {
        if let Some(Rows(table)) = &self.leads_to {
            access_set.follow(self.tree, table.clone());
        }
        match &self.manner {
            Manner::LookUp => access_set.add_key(self.tree, key, self.intent),
            Manner::Append => access_set.add_append(self.tree, key),
            Manner::Blind => access_set.add_blind_write(self.tree, key),
            Manner::Anywhere => access_set.add_tree(self.tree, self.intent),
            Manner::Everywhere => access_set.add_report(),
            Manner::Scan { direction, limit, .. } => {
                let limit = match limit.as_ref().and_then(evaluate) {
                    Some(Value::Int(count)) => count.clamp(1, ROWS_MAX as i64) as usize,
                    _ => ROWS_MAX,
                };
                let (keys, manner) = ((&key[..prefix_length], key), (*direction, limit));
                access_set.add_scan(self.tree, keys, manner, self.intent);
            }
        }
    }

    fn has_key(&self) -> bool {
        !matches!(self.manner, Manner::Anywhere | Manner::Everywhere)
    }

    /// Whether it writes the row whenever the other, such as a foreign key's, reads it.
    fn covers(&self, other: &Self) -> bool {
        (self.intent, other.intent) == (Intent::Write, Intent::Read)
            && (self.tree, &self.manner, &self.key) == (other.tree, &other.manner, &other.key)
            && other.guards.starts_with(&self.guards)
    }
}

/// What is done at a touch's key.
#[derive(Clone, PartialEq)]
enum Manner {
    LookUp,
    /// An insert whose key begins so, and is checked for being free.
    Append,
    /// An insert that is not checked.
    Blind,
    /// Nothing is known of the key.
    Anywhere,
    /// All the rows are read.
    Everywhere,
    /// The first `equal` parts of the key are those of every row, and a further one is where it starts.
    Scan {
        equal: usize,
        direction: Direction,
        limit: Option<Expression>,
    },
}

impl Plan {
    fn prediction(&self, catalog: &Catalog) -> Prediction {
        let parameters = self.parameters.iter().enumerate();
        let mut known = Known::of(parameters.map(|(at, &base)| Expression::slot(at, base)));
        let mut walk = Walk::new(catalog);
        walk.plan(self, &mut known);
        let all = walk.touches.clone();
        walk.touches.retain(|touch| !all.iter().any(|other| other.covers(touch)));
        let keys = walk.touches.iter_mut().flat_map(|touch| &mut touch.key);
        let mut all = Vec::from_iter(keys.chain(&mut walk.conditions));
        Prediction {
            common: common::extract(&mut all, self.parameters.len()),
            version: catalog.version,
            touches: walk.touches,
            learnt: Vec::new(),
            guards: walk.conditions,
            needs: walk.needs,
        }
    }

    /// Has the statement's calls be routed by this tree too, for a while from `now`.
    pub fn learn_tree(&self, tree: TreeId, intent: Intent, now: i64) {
        let Some(known) = self.prediction.load_full() else { return };
        let mut learnt = Vec::from_iter(known.learnt_by(now).copied());
        if learnt.len() < LEARNT_MAX && !learnt.iter().any(|it| it.0 == tree && it.1 >= intent) {
            learnt.push((tree, intent, now));
            self.prediction.store(Some(Arc::new(Prediction { learnt, ..(*known).clone() })));
        }
    }

    /// Whether some arguments would give it one there, with this intent or a stronger one.
    pub fn predicts_a_key_in(&self, tree: TreeId, intent: Intent) -> bool {
        let is_one = |it: &Touch| it.tree == tree && it.intent >= intent && it.has_key();
        self.prediction.load().as_ref().is_some_and(|it| it.touches.iter().any(is_one))
    }

    /// Adds to `access_set`. `catalog` must be committed, and one that the plan is for. Returns false,
    /// having evaluated and added nothing, if the statement may need more than these `rights`, or if
    /// its routines take too long to look through.
    pub fn predict(
        &self,
        (catalog, rights): (&Catalog, Rights),
        arguments: &[Value],
        context: &Context,
        buffer: &mut Vec<u8>,
        access_set: &mut AccessSet,
    ) -> bool {
        let (kept, fresh);
        kept = self.prediction.load();
        let prediction @ Prediction { touches, guards, common, needs, .. } = match kept.as_deref() {
            Some(prediction) if prediction.version == catalog.version => prediction,
            _ => {
                let made = fuel::within(effort::COMPILING_FUEL, || self.prediction(catalog));
                let Some(made) = made else { return false };
                fresh = Arc::new(made);
                self.prediction.store(Some(fresh.clone()));
                &*fresh
            }
        };
        if !rights.cover_all(needs) || self.uses.rights.forbidden.is_some() {
            return false;
        }
        prediction.learnt_by(context.now).for_each(|it| access_set.add_tree(it.0, it.1));
        let ration = Ration::new(effort::PREDICTING_FUEL);
        let evaluate_in = |it: &Expression, slots: &[Value]| match it.integer(slots) {
            Some(integer) => Some(Value::Int(integer)),
            None => ration.run(|| it.evaluate(slots, context))?.ok(),
        };
        let arguments = &*common::extend(arguments, (self.parameters.len(), common), evaluate_in);
        let evaluate = |it: &Expression| evaluate_in(it, arguments);
        // Many touches share a few guards.
        let mut truths = [None; GUARDS_MAX];
        let mut holds = |&(guard, truth): &(usize, bool)| {
            let found = truths[guard]
                .get_or_insert_with(|| evaluate(&guards[guard]).map(|it| it.is_true()));
            *found == Some(truth)
        };
        'touches: for touch in touches.iter().filter(|touch| touch.guards.iter().all(&mut holds)) {
            buffer.clear();
            let mut prefix_length = 0;
            for (position, part) in touch.key.iter().enumerate() {
                match part.as_slot().map(|slot| &arguments[slot]) {
                    Some(Value::Null) if part.as_slot() >= Some(self.parameters.len()) => {
                        continue 'touches;
                    }
                    Some(value) if value.memory_size() <= KEY_LENGTH_MAX => {
                        key::encode(value, buffer)
                    }
                    _ if evaluate(part)
                        .and_then(|it| ration.run(|| key::encode(&it, buffer)))
                        .is_some() => {}
                    _ => continue 'touches,
                }
                if matches!(touch.manner, Manner::Scan { equal, .. } if position < equal) {
                    prefix_length = buffer.len();
                }
            }
            if buffer.len() > KEY_LENGTH_MAX {
                continue;
            }
            touch.add_to(access_set, (buffer, prefix_length), evaluate);
        }
        true
    }
}
