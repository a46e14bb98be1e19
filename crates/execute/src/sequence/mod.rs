//! Sequences, as SQL sees them.
//!
//! | module | idea |
//! |---|---|
//! | `draw` | `nextval`, and what a later run does with the values of an earlier one |
//! | `set` | `last_value` and `setval` |
//! | `private` | a sequence that the transaction has created or altered, and that counts in its memory |
//!
//! All others count at their masters: see `conclave_sequences`.

mod draw;
mod private;
mod set;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_plan::catalog::{Object, Sequence, SequenceId, parse_name, spell_fully};
use conclave_plan::stop::{Flow, RetryCause, Stop, error};
use conclave_sequences::{Definition, Error as SequenceError, Place};
use conclave_syntax::ast::Privilege;
use conclave_transaction::{Error, LockMode, TreeId};
use conclave_value::Value;
use serde::{Deserialize, Serialize};

pub(crate) use self::draw::Supplies;
pub(crate) use self::set::Sightings;
use crate::executor::Executor;

/// What `currval` and `lastval` answer from.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Drawn {
    values: Vec<(SequenceId, i64)>,
    /// Of the last `nextval`.
    pub(crate) latest: Option<SequenceId>,
    /// Of each sequence, the last value of the block that a call has begun, for as long as the session has an advisory lock.
    locked: BTreeMap<SequenceId, i64>,
    /// There was a `DISCARD`.
    pub forgets_earlier: bool,
    /// The places of the run's private sequences, by their trees.
    pub(crate) own: BTreeMap<TreeId, (SequenceId, Place)>,
}

/// Who has named the sequence that is drawn from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Naming {
    Call,
    /// A default or a view.
    Stored,
    /// An identity column, which needs no grant.
    Identity,
}

#[derive(Clone, Copy)]
pub(crate) enum Name<'n> {
    /// As a client writes it.
    Text(&'n str),
    /// As the catalog keeps it.
    Key(&'n str),
}

impl Drawn {
    fn note(&mut self, id: SequenceId, value: i64) {
        match self.values.iter_mut().find(|(own, _)| *own == id) {
            Some((_, last)) => *last = value,
            None => self.values.push((id, value)),
        }
    }

    fn value_of(&self, id: SequenceId) -> Option<i64> {
        self.values.iter().find(|(own, _)| *own == id).map(|(_, value)| *value)
    }

    /// For a transaction that is lost: `currval` must not show what others will be given.
    pub fn forget_private_values(&mut self) {
        self.values.retain(|(id, _)| self.own.values().all(|(own, _)| own != id));
    }

    /// Whether a session would learn nothing from it.
    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
            && self.latest.is_none()
            && self.locked.is_empty()
            && !self.forgets_earlier
    }

    /// For a session that has no advisory lock.
    pub fn end_blocks(&mut self) {
        self.locked.clear();
    }

    /// Adds what a later transaction has drawn.
    pub fn absorb(&mut self, later: Self) {
        if later.forgets_earlier {
            *self = Self::default();
        }
        for (id, value) in later.values {
            self.note(id, value);
            // A hub tells only its last value. Nobody else's lies between two neighbours.
            let end = self.locked.get_mut(&id).filter(|end| end.abs_diff(value) == 1);
            end.into_iter().for_each(|end| *end = value);
        }
        self.latest = later.latest.or(self.latest);
        self.locked.extend(later.locked);
    }
}

/// `CACHE` is not heeded, since values that an instance kept would be given out of order.
fn definition_of(sequence: &Sequence) -> Definition {
    let Sequence { tree, first, increment, minimum, maximum, cycle, .. } = *sequence;
    Definition { tree, first, increment, minimum, maximum, cycle, cache: 1 }
}

fn stop_for(sequence: &Sequence, error: SequenceError) -> Stop {
    let Sequence { name, increment, minimum, maximum, .. } = sequence;
    match error {
        SequenceError::Exhausted => {
            let end = if *increment > 0 { maximum } else { minimum };
            Stop::from(error!(
                SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                "nextval: reached the limit of sequence \"{name}\" ({end})"
            ))
        }
        // The run's catalog is out of date.
        SequenceError::Dropped => Stop::Retry(RetryCause::Conflict),
        SequenceError::Unavailable => Error::Unavailable.into(),
        SequenceError::Unknown => Error::Unknown.into(),
        SequenceError::NoSpace => Error::NoSpace.into(),
        SequenceError::Corrupt(cause) => {
            Error::Corrupt(format!("sequence \"{name}\": {cause}")).into()
        }
    }
}

/// Uses sequences and the clock for an executor's transaction.
pub struct Drawing<'e, 'a> {
    pub(crate) executor: &'e mut Executor<'a>,
}

impl Drawing<'_, '_> {
    /// The role needs one of the `privileges`.
    pub(crate) fn sequence(&self, text: &str, privileges: &[Privilege]) -> Flow<Arc<Sequence>> {
        self.sequence_by_key(&self.executor.catalog().resolve_text(text), privileges)
    }

    fn sequence_by_key(&self, key: &str, privileges: &[Privilege]) -> Flow<Arc<Sequence>> {
        let catalog = self.executor.catalog();
        catalog.require_own(key)?;
        // All threads share the reference count, so the catalog's own object is the one to be checked.
        let object = catalog.relation(key)?;
        let sequence = match object {
            Object::Sequence(sequence) => sequence,
            _ => catalog.sequence(key)?,
        };
        self.authorize_any(object, privileges).map(|()| sequence.clone())
    }

    fn authorize_any(&self, sequence: &Object, privileges: &[Privilege]) -> Flow<()> {
        let allows = |&privilege| self.executor.authorize(sequence, privilege);
        privileges.iter().map(allows).reduce(Result::or).unwrap_or(Ok(()))
    }

    pub(crate) async fn next_value(&mut self, name: Name<'_>, naming: Naming) -> Flow<i64> {
        let privileges: &[_] =
            if naming == Naming::Identity { &[] } else { &[Privilege::Usage, Privilege::Update] };
        let sequence = match name {
            Name::Text(text) => self.sequence(text, privileges)?,
            Name::Key(key) => self.sequence_by_key(key, privileges)?,
        };
        self.executor.refuse_change_if_read_only("nextval()", &sequence.name)?;
        self.executor.work.note_sequence_in_bulk_transaction(sequence.tree);
        let value = match self.executor.work.attempt.drawn.own.get_mut(&sequence.tree) {
            Some((_, place)) => {
                place.draw(&definition_of(&sequence)).map_err(|it| stop_for(&sequence, it))?
            }
            None if naming == Naming::Call => Box::pin(self.draw_by_call(&sequence)).await?,
            None => {
                self.executor.work.attempt.effects.sightings.forget_look(sequence.id);
                self.draw_shared(&sequence).await?
            }
        };
        self.executor.work.attempt.drawn.note(sequence.id, value);
        self.executor.work.attempt.drawn.latest = Some(sequence.id);
        Ok(value)
    }

    /// Must precede a statement's own use of a shared sequence. In PostgreSQL a transaction has locked what
    /// it has altered. So its client may count on nobody's drawing, as when it hands the place to another sequence.
    async fn lock_what_was_altered(&mut self, sequence: &Sequence) -> Flow<()> {
        if !self.executor.catalog().is_private {
            return Ok(());
        }
        let shared = self.executor.engine.latest_catalog();
        let Some(known) = shared.sequence_by_id(sequence.id) else { return Ok(()) };
        let altered = BTreeSet::from_iter(self.executor.catalog().names_changed_since(&shared));
        let is_altered = altered.contains(&*known.name);
        let tables = Vec::from_iter(shared.dependents(&known.name).filter_map(|user| match user {
            Object::Table(table) if altered.contains(&*table.name) => Some(table.clone()),
            _ => None,
        }));
        for table in &tables {
            self.executor.locking().lock_table(table, LockMode::ShareRowExclusive).await?;
        }
        if !tables.is_empty() && self.executor.work.history.is_replayable {
            Box::pin(self.executor.holding().take_table_locks(&tables)).await?;
        }
        if is_altered {
            Box::pin(self.lock_sequence(sequence)).await?;
        }
        Ok(())
    }

    /// Looks at what this transaction has drawn, and then at what its session had.
    fn recall<T>(&self, find: impl Fn(&Drawn) -> Option<T>) -> Flow<Option<T>> {
        match find(&self.executor.work.attempt.drawn) {
            None if !self.executor.work.attempt.drawn.forgets_earlier => {
                Ok(find(&self.executor.identity()?.drawn))
            }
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
            Some(name) => self
                .executor
                .catalog()
                .sequence(&self.executor.catalog().resolve(&parse_name(name)))?,
            None => {
                let latest = self.recall(|drawn| drawn.latest)?;
                latest
                    .and_then(|id| self.executor.catalog().sequence_by_id(id))
                    .ok_or_else(undefined)?
            }
        };
        self.authorize_any(
            &Object::Sequence(sequence.clone()),
            &[Privilege::Usage, Privilege::Select],
        )?;
        let (id, tree) = (sequence.id, sequence.tree);
        self.executor.work.note_sequence_in_bulk_transaction(tree);
        Ok(self.recall(|drawn| drawn.value_of(id))?.ok_or_else(undefined)?)
    }
}

pub(crate) fn serial_sequence(executor: &Executor, table: &str, column: &str) -> Flow<Value> {
    let table = executor.catalog().table(&executor.catalog().resolve(&parse_name(table)))?;
    let owner = Some((table.name.clone(), table.column(column)?));
    let mut dependents = executor.catalog().dependents(&table.name);
    let owned = dependents.find(|it| matches!(it, Object::Sequence(it) if it.owner == owner));
    Ok(owned.map_or(Value::Null, |sequence| Value::text(spell_fully(sequence.name()))))
}
