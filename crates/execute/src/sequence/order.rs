//! Keeps the values of sequences and of the clock in the order of the transactions that draw them.
//!
//! A later run may read rows that were committed after an earlier run's draws, so it cannot simply
//! take those again. A value that the client has not seen is drawn anew. One that it may have seen is
//! repeated, and the statement that drew it is then checked: the transaction must have written the same
//! rows so far, unless nobody has drawn since, and nobody may have locked their tables meanwhile.
//! Otherwise it is drawn anew as well,
//! which ends in 40001 if it was shown.

use std::sync::Arc;

use conclave_plan::catalog::{SchemaVersion, Sequence, Table};
use conclave_plan::stop::{Flow, Stop};
use conclave_runtime::Bug;
use conclave_transaction::{Error, Intent, TreeId};
use conclave_types::codec;
use conclave_value::{Value, timestamp_of};

use crate::answers::Hasher;
use crate::executor::Executor;
use crate::replay::tape::{Basis, Positions, Source};
use crate::work::Work;

/// In the root tree, beside the catalog's prefixes.
const LOCKED_PREFIX: u8 = 9;
/// Tables share so many notes of their last `LOCK`, so that none needs to be removed.
const LOCKED_NOTES: u64 = 4093;

/// What one run has written and drawn.
pub struct Order {
    /// The committed version that it has read.
    pub(crate) version: SchemaVersion,
    /// A digest of its rows, as long as it covers them all.
    pub(crate) writes: Option<u64>,
    /// Present once the running step has drawn.
    drawing: Option<Drawing>,
}

struct Drawing {
    start: Positions,
    earlier: Option<Basis>,
    repeated: Vec<Repeated>,
    was_pinned: bool,
    /// The sequences that the step has found not to be set since its snapshot.
    checked: Vec<TreeId>,
}

struct Repeated {
    source: Source,
    /// Absent for the clock.
    sequence: Option<Arc<Sequence>>,
    /// The transaction's last value of it, if there is no gap from the step's first to that.
    end: Option<i64>,
}

impl Default for Order {
    fn default() -> Self {
        Self { version: SchemaVersion::default(), writes: Some(0), drawing: None }
    }
}

impl Order {
    /// Returns whether it is the step's first check of this sequence.
    pub(crate) fn note_check(&mut self, sequence: TreeId) -> bool {
        let checked = &mut self.drawing.as_mut().expect("the draw was begun").checked;
        let is_first = !checked.contains(&sequence);
        checked.extend(is_first.then_some(sequence));
        is_first
    }

    pub(crate) fn has_repeated_in_step(&self, source: Source) -> bool {
        self.drawing
            .as_ref()
            .is_some_and(|drawing| drawing.repeated.iter().any(|it| it.source == source))
    }
}

fn locked_key(table: TreeId) -> Vec<u8> {
    let digest = codec::encode(&table)
        .iter()
        .fold(0, |sum, &byte| (sum * 257 + u64::from(byte)) % LOCKED_NOTES);
    [&[LOCKED_PREFIX][..], &(digest as u16).to_be_bytes()].concat()
}

impl Work {
    /// Whether this run is still repeating what has had an effect outside: an answer, or a `setval`.
    pub(crate) fn is_pinned(&self) -> bool {
        (self.answers.is_replaying() || self.tape.draws.owes_a_setting())
            && self.tape.redraws_from.is_none_or(|from| self.statement < from)
    }

    /// Must follow each row that is written, with its new values or else its old ones.
    pub(crate) fn note_row(&mut self, table: &Table, row: &[Value]) {
        self.effects.places.note_row(row);
        let may_be_checked = self.is_interactive || self.answers.is_replaying();
        let writes = &mut self.effects.order.writes;
        // How a change of schema writes its rows depends on whether the run is a draft.
        *writes = writes.filter(|_| may_be_checked && !self.catalog.is_private).map(|sum| {
            // An opaque key differs from run to run, and nothing depends on it.
            let values = row.iter().take(table.columns.len()).enumerate();
            let values = Vec::from_iter(values.filter(|(_, value)| !value.is_null()));
            let mut hasher = Hasher::default();
            hasher.add(&codec::encode(&values));
            sum.wrapping_add(u128::from_le_bytes(hasher.finish()) as u64)
        });
    }

    /// The same for rows that are written in bulk.
    pub(crate) fn note_bulk(&mut self) {
        self.effects.order.writes = None;
        self.effects.places.note_bulk();
    }

    /// The value that an earlier run drew here. It is asked for only if it is pinned, or as good as new.
    pub(crate) fn repeat_draw(
        &mut self,
        source: Source,
        sequence: Option<&Arc<Sequence>>,
    ) -> Option<i64> {
        let end = sequence.and_then(|it| self.tape.draws.end_of_rest(source, it.increment));
        let (is_pinned, value) = (self.is_pinned(), self.tape.draws.repeat(source)?);
        let is_first = !self.effects.order.has_repeated_in_step(source);
        let drawing = self.effects.order.drawing.as_mut().expect("the draw was begun");
        drawing.repeated.extend(is_first.then(|| Repeated {
            source,
            sequence: sequence.cloned(),
            end,
        }));
        drawing.was_pinned |= is_pinned;
        Some(value)
    }
}

impl Executor<'_> {
    /// Must precede each draw. As in PostgreSQL, it comes after the locks on the rows that were changed.
    pub(crate) async fn begin_draw(&mut self) -> Flow<()> {
        self.before_draw().await?;
        let Work { effects, tape, statement, .. } = &mut *self.work;
        if effects.order.drawing.is_none() {
            let earlier = tape.draws.basis(*statement);
            let new = Basis { statement: *statement, version: effects.order.version, writes: None };
            tape.draws.set_basis(earlier.unwrap_or(new));
            let start = tape.draws.positions();
            effects.order.drawing = Some(Drawing {
                start,
                earlier,
                repeated: Vec::new(),
                was_pinned: false,
                checked: Vec::new(),
            });
        }
        Ok(())
    }

    pub(crate) async fn read_clock(&mut self) -> Flow<i64> {
        self.begin_draw().await?;
        self.work.tape.naps.note_clock();
        self.work.note_clock_in_draft();
        let repeated = self.work.is_pinned().then(|| self.work.repeat_draw(Source::Clock, None));
        Ok(repeated.flatten().unwrap_or_else(|| {
            let now = timestamp_of(self.engine.runtime().wall_clock());
            self.work.tape.record_anew(Source::Clock, self.work.statement, now)
        }))
    }

    /// Must follow each step. Has the transaction run again if the step took values that are too old.
    pub async fn check_order(&mut self, has_succeeded: bool) -> Flow<()> {
        let drawing = self.work.effects.order.drawing.take();
        let Some(drawing) = drawing.filter(|_| has_succeeded) else { return Ok(()) };
        let (statement, writes) = (self.work.statement, self.work.effects.order.writes);
        let is_stale = match drawing.earlier {
            _ if drawing.repeated.is_empty() => false,
            None => true,
            Some(then) => {
                // The data of a kept load may be gone, so it has to stay with its draws.
                let is_compared = drawing.was_pinned && self.work.tape.loads.is_empty();
                let has_moved = is_compared && then.writes.zip(writes).is_some_and(|(a, b)| a != b);
                (has_moved && Box::pin(self.may_be_overtaken(&drawing.repeated)).await?)
                    || Box::pin(self.was_locked_since(then.version)).await?
            }
        };
        let (version, tape) = (self.work.effects.order.version, &mut self.work.tape);
        if is_stale && !self.engine.runtime().planted(Bug::RerunsKeepOldDraws) {
            self.engine.runtime().probe("sql: drew values anew that were too old");
            tape.forget_since(&drawing.start, statement, Source::is_ordered);
            tape.redraws_from = Some(statement);
            return Err(Stop::Again);
        }
        tape.draws.set_basis(Basis { statement, version, writes });
        Ok(())
    }

    /// Whether others may have drawn later values. A sequence that the transaction has set has no order.
    async fn may_be_overtaken(&mut self, repeated: &[Repeated]) -> Flow<bool> {
        for Repeated { sequence, end, .. } in repeated {
            let is_in_order = match (sequence, end) {
                (Some(it), _) if self.work.tape.draws.tree_of(it) != it.tree => true,
                (Some(sequence), Some(end)) => self.is_newest(sequence, *end).await?,
                _ => false,
            };
            if !is_in_order {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether another has locked a table that this run has written. It took all values that had been
    /// drawn by then to be settled, as in PostgreSQL it would have waited for their transactions.
    async fn was_locked_since(&mut self, version: SchemaVersion) -> Flow<bool> {
        if version == self.work.effects.order.version {
            return Ok(false);
        }
        for table in self.work.written.clone() {
            let note = self.read_apart(TreeId::ROOT, &locked_key(table)).await?;
            let note = note.and_then(|it| codec::decode::<(SchemaVersion, u64)>(&it).ok());
            if note.is_some_and(|(at, token)| at > version && Some(token) != self.hold_token()) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Leaves word that a `LOCK` holds these tables, which outlasts the holds.
    pub(crate) async fn note_locked(&mut self, tables: &[TreeId]) -> Flow<()> {
        let Some(token) = self.hold_token() else { return Ok(()) };
        let note = codec::encode(&(self.work.effects.order.version, token));
        let mut transaction = self.engine.database().begin();
        loop {
            let attempt = async {
                for key in tables.iter().copied().map(locked_key) {
                    transaction.get(TreeId::ROOT, &key, Intent::Write).await?;
                    transaction.put(TreeId::ROOT, &key, &note)?;
                }
                transaction.commit().await
            };
            match attempt.await {
                Err(Error::Conflict) => transaction.restart().await?,
                // Whatever became of the note, the client's transaction has had no effect.
                Err(Error::Unknown) => return Err(Error::Unavailable.into()),
                outcome => return Ok(outcome?),
            }
        }
    }

    /// The latest value of a row that is written outside the clients' transactions. It is a conflict if the tree is gone.
    pub(crate) async fn read_apart(&mut self, tree: TreeId, key: &[u8]) -> Flow<Option<Vec<u8>>> {
        let mut transaction = self.engine.database().begin();
        loop {
            let attempt = async {
                let row = transaction.get(tree, key, Intent::Read).await?.map(<[u8]>::to_vec);
                transaction.confirm().await.map(|()| row)
            };
            match attempt.await {
                Err(Error::Conflict) if self.is_dropped(tree).await? => return Err(Stop::Conflict),
                Err(Error::Conflict) => transaction.restart().await?,
                row => return Ok(row?),
            }
        }
    }

    async fn is_dropped(&mut self, tree: TreeId) -> Flow<bool> {
        if tree == TreeId::ROOT {
            return Ok(false);
        }
        let catalog = self.engine.current_catalog().await?;
        let of_tables = catalog.tables().flat_map(|table| table.trees());
        Ok(catalog.sequences().map(|it| it.tree).chain(of_tables).all(|own| own != tree))
    }
}
