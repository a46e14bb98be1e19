//! The rows of a routine's loop over a statement. They are all worked out before its first turn, unless
//! that could be told. Then they are read as a cursor's are, and as far ahead as in PostgreSQL.

use std::ops::Range;
use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Table};
use conclave_plan::memory::Charge;
use conclave_plan::plan::{Body, Plan, Uses};
use conclave_plan::protocol::Field;
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_transaction::{Intent, Savepoint};
use conclave_value::{Context, SqlError, Value};

use crate::executor::{Executor, Frame, RowStore};
use crate::query::Cursor;

const FIRST_BATCH: usize = 10;
const LATER_BATCH: usize = 50;

pub(crate) struct Loop {
    /// The positions of its instructions. Its end is known from its first turn on.
    pub turns: Range<usize>,
    pub shape: Vec<Field>,
    pub has_turned: bool,
    /// Its statement has changed rows.
    pub is_of_change: bool,
    rows: RowStore,
    /// These take their place once it has outlived a transaction.
    held: Option<Arc<RowStore>>,
    next: usize,
    /// That of the row after `rows`, and how many of those PostgreSQL gives before it reads so far.
    failure: Option<(usize, Box<SqlError>)>,
    /// See [`Plan::locked`]; and the point at which the rows were read.
    locked: Option<(Vec<Arc<Table>>, Savepoint)>,
    /// That in which its literals or all its rows were worked out, if another could give others.
    context: Option<Box<Context>>,
    rest: Option<Box<Unread>>,
}

/// A query that has yet to reach its end.
struct Unread {
    plan: Arc<Plan>,
    /// With the variables as they were when the loop began.
    frame: Frame,
    cursor: Cursor,
    /// Each row is worked out only when it is asked for.
    is_lazy: bool,
    /// The schema that it began in.
    catalog: Arc<Catalog>,
    _tables: Arc<Uses>,
    _charge: Charge,
}

/// The first of the rows that PostgreSQL reads together with this one.
fn batch_start(executor: &Executor, row: usize) -> usize {
    match row.checked_sub(FIRST_BATCH) {
        _ if executor.runs_alone => row,
        Some(later) => row - later % LATER_BATCH,
        None => 0,
    }
}

impl Loop {
    pub(crate) fn over_rows(
        executor: &mut Executor,
        start: usize,
        plan: &Plan,
        mut rows: RowStore,
        failure: Option<SqlError>,
    ) -> Self {
        rows.drop_unfinished();
        let failure = failure.map(|error| (batch_start(executor, rows.len()), Box::new(error)));
        let context = (plan.uses.reads_context && rows.len() > 1)
            .then(|| Box::new(executor.work.context.clone()));
        let locked = (!plan.locked.is_empty())
            .then(|| (plan.locked.clone(), executor.work.transaction.savepoint()));
        let shape = plan.fields.clone().unwrap_or_default();
        Self {
            turns: start..usize::MAX,
            shape,
            has_turned: false,
            is_of_change: plan.modifications().next().is_some(),
            rows,
            held: None,
            next: 0,
            failure,
            context,
            locked,
            rest: None,
        }
    }

    pub(crate) fn over_cursor(
        executor: &mut Executor,
        start: usize,
        plan: &Arc<Plan>,
        variables: &Frame,
        is_lazy: bool,
    ) -> Flow<Self> {
        let (mut charge, bytes) = (Charge::default(), plan.slot_count * size_of::<Value>());
        charge.resize_for_role(bytes, executor.engine)?;
        executor.note_copied(bytes);
        let mut frame = Frame::new(&variables.slots[..plan.parameters.len()], plan.slot_count);
        executor.enter_cursor(&plan.uses, &mut frame)?;
        let (plan, catalog) = (plan.clone(), executor.work.attempt.catalog.clone());
        let empty = Self::over_rows(executor, start, &plan, RowStore::default(), None);
        let _tables = executor.in_use.begin_loop(&plan.uses);
        let rest = Unread {
            plan,
            frame,
            cursor: Cursor::Fresh,
            is_lazy,
            catalog,
            _tables,
            _charge: charge,
        };
        let context = rest.plan.uses.has_moments().then(|| Box::new(executor.work.context.clone()));
        Ok(Self { rest: Some(Box::new(rest)), context, ..empty })
    }

    pub(crate) async fn next_row(&mut self, executor: &mut Executor<'_>) -> Flow<Option<&[Value]>> {
        if let Some((_, error)) = self.failure.take_if(|(given, _)| *given == self.next) {
            return Err((*error).into());
        }
        if self.held.is_some() {
            let row = self.held.as_ref().and_then(|it| it.get(self.next));
            self.next += 1;
            return Ok(row);
        }
        if self.next == self.rows.len() {
            (self.rows, self.next) = (RowStore::default(), 0);
            if let Some(rest) = self.rest.take() {
                Box::pin(self.read_on(executor, rest)).await?;
            }
            if self.rows.is_empty() {
                return Ok(None);
            }
        }
        if let (Some(then), now) = (&self.context, &executor.work.context)
            && !then.has_styles_of(now)
            && batch_start(executor, self.next) == self.next
        {
            unsupported!("going on with this loop under another time zone or style of times");
        }
        (self.next, self.has_turned) = (self.next + 1, true);
        if self.locked.is_some() {
            Box::pin(self.require_unchanged(executor)).await?;
        }
        Ok(self.rows.get(self.next - 1))
    }

    /// For a cursor, which PostgreSQL does not read ahead.
    pub(crate) fn fail_at_the_row(&mut self) {
        self.failure.iter_mut().for_each(|it| it.0 = self.rows.len());
    }

    /// Works out the rest of its rows, so that it can outlive its transaction.
    pub(crate) async fn hold(&mut self, executor: &mut Executor<'_>) -> Flow<()> {
        if self.is_of_change {
            fail!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot end a transaction in a loop over a statement that changes rows"
            );
        } else if let Some((_, error)) = self.failure.take() {
            return Err((*error).into());
        }
        if let Some(mut rest) = self.rest.take() {
            self.read_up_to(usize::MAX, executor, &mut rest).await?;
        }
        self.held.get_or_insert_with(|| std::mem::take(&mut self.rows).into());
        Ok(())
    }

    /// For one run of the next transaction, once it is held.
    pub(crate) fn duplicate(&self) -> Self {
        let (turns, shape, held) = (self.turns.clone(), self.shape.clone(), self.held.clone());
        Self {
            turns,
            shape,
            held,
            rows: RowStore::default(),
            failure: None,
            locked: None,
            context: None,
            rest: None,
            ..*self
        }
    }

    async fn read_up_to(
        &mut self,
        count: usize,
        executor: &mut Executor<'_>,
        rest: &mut Unread,
    ) -> Flow<()> {
        let Unread { plan, frame, cursor, catalog, .. } = rest;
        let Body::Query(query) = &plan.body else { unreachable!("a cursor is over a query") };
        executor.require_schema_of_cursor(&plan.uses, catalog)?;
        while self.rows.len() < count && cursor.next(&query.node, executor, frame).await? {
            executor.add_row(&query.outputs, frame, &mut self.rows).await?;
        }
        Ok(())
    }

    async fn read_on(&mut self, executor: &mut Executor<'_>, mut rest: Box<Unread>) -> Flow<()> {
        let count = match (executor.runs_alone || rest.is_lazy, self.has_turned) {
            (true, _) => 1,
            (false, false) => FIRST_BATCH,
            (false, true) => LATER_BATCH,
        };
        self.read_up_to(count, executor, &mut rest).await?;
        if let Some((_, read_at)) = &mut self.locked {
            *read_at = executor.work.transaction.savepoint();
        }
        self.rest = Some(rest).filter(|_| self.rows.len() == count);
        Ok(())
    }

    /// PostgreSQL skips a locked row that the loop has changed, or does not, as it has read ahead.
    async fn require_unchanged(&self, executor: &mut Executor<'_>) -> Flow<()> {
        let (Some((tables, opened)), Some(row)) = (&self.locked, self.rows.get(self.next - 1))
        else {
            return Ok(());
        };
        let (mut rest, mut key) = (&row[self.shape.len()..], Vec::new());
        for table in tables {
            let values = rest.split_off(..table.width()).expect("the plan gives them");
            // An outer join found no row.
            if values[*table.key.first().unwrap_or(&table.columns.len())].is_null() {
                continue;
            }
            table.encode_key(values, &mut key);
            let is_there = executor
                .catalog()
                .table(&table.name)
                .is_ok_and(|it| it.storage_id() == table.storage_id());
            let mut read = async |as_of| -> Flow<_> {
                executor.copy_of_row(table, &key, Intent::Read, as_of).await
            };
            if !is_there || read(None).await? != read(Some(*opened)).await? {
                unsupported!(
                    "changing a row that a loop with FOR UPDATE or FOR SHARE has yet to reach"
                );
            }
        }
        Ok(())
    }
}
