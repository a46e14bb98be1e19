//! Logs the changes of published tables, for the feed (invariant 16).

use conclave_plan::catalog::{Object, Oid, Table};
use conclave_plan::replication::{Record, Relation};
use conclave_plan::stop::Flow;
use conclave_runtime::Bug;
use conclave_transaction::{ChangeSpiller, SpilledChanges};
use conclave_types::codec;
use conclave_value::Value;

use super::Changer;
use crate::work::Work;

/// Any further ones are logged as [`Record::UNPUBLISHED_CHANGE`].
const UNLOGGED_TABLES_MAX: usize = 7;

/// What a transaction must know to log [`Record::Unlogged`] in its place.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unlogged {
    /// Those whose rows it has changed since it last changed a publication.
    tables: [Oid; UNLOGGED_TABLES_MAX],
    /// It goes one beyond their room.
    count: u8,
    /// It has changed a publication, or has given a table a new tree.
    is_marking: bool,
}

impl Changer<'_, '_> {
    /// For each row of a statement that is run in bulk.
    pub(super) async fn publish_in_bulk(
        &mut self,
        table: &Table,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Flow<()> {
        let (database, work) = (self.executor.engine.database(), &mut *self.executor.work);
        work.note_change(table)?;
        if !table.is_published() || database.runtime().planted(Bug("BulkLogsNoChanges")) {
            return Ok(());
        }
        let begin =
            || ChangeSpiller::new(database, work.purpose_of_change_log(new.is_none(), true)).into();
        let spiller = self.spiller.get_or_insert_with(begin);
        work.key.clear();
        table.log_row((old, new), &mut work.value, &mut work.key);
        Ok(spiller.write(&work.key).await?)
    }

    /// What [`Self::publish_in_bulk`] has written. It is to be logged when the rows are.
    pub(super) async fn end_bulk_publishing(&mut self) -> Flow<Option<SpilledChanges>> {
        let Some(spiller) = self.spiller.take() else { return Ok(None) };
        self.executor.engine.runtime().probe("sql: logged a large change for the feed");
        Ok(Some(self.executor.await_workers(Box::pin(spiller.finish())).await??))
    }
}

impl Work {
    /// Must follow the row's writes, if its table is published. Returns whether the log is due to be spilled.
    #[inline(never)]
    pub(super) fn publish(
        &mut self,
        table: &Table,
        old: Option<&[Value]>,
        new: Option<&[Value]>,
    ) -> Flow<bool> {
        let Work { transaction, value, .. } = self;
        transaction.log_change(|log| table.log_row((old, new), value, log))?;
        Ok(transaction.has_many_changes())
    }

    /// For each row that changes.
    #[inline]
    pub(super) fn note_change(&mut self, table: &Table) -> Flow<()> {
        let Unlogged { tables, count, is_marking } = &mut self.attempt.unlogged;
        let index = usize::from(*count);
        if index > UNLOGGED_TABLES_MAX
            || tables.contains(&table.oid)
            || table.is_published()
            || table.is_temporary()
        {
            return Ok(());
        } else if let Some(free) = tables.get_mut(index) {
            *free = table.oid;
        }
        *count += 1;
        let named = tables.get(index).copied();
        if *is_marking { self.log_unlogged(named) } else { Ok(()) }
    }

    /// Must precede each statement that changes a publication.
    pub(crate) fn begin_changing_publications(&mut self) -> Flow<()> {
        self.begin_marking()?;
        self.attempt.unlogged = Unlogged { is_marking: true, ..Unlogged::default() };
        Ok(())
    }

    fn begin_marking(&mut self) -> Flow<()> {
        let Unlogged { tables, count, is_marking } = self.attempt.unlogged;
        self.attempt.unlogged.is_marking = true;
        let mut due = 0..if is_marking { 0 } else { count.into() };
        due.try_for_each(|index: usize| self.log_unlogged(tables.get(index).copied()))
    }

    #[cold]
    fn log_unlogged(&mut self, table: Option<Oid>) -> Flow<()> {
        self.log_record(&table.map_or(Record::UNPUBLISHED_CHANGE, Record::Unlogged))
    }

    fn log_record(&mut self, record: &Record) -> Flow<()> {
        Ok(self.transaction.log_change(|log| codec::encode_into(record, log))?)
    }

    pub(crate) fn publish_truncation(
        &mut self,
        tables: &[std::sync::Arc<Table>],
        cascades: bool,
        restarts_identity: bool,
    ) -> Flow<()> {
        // It writes no row, by which the feed could tell that a table which is not published has changed.
        let mut unpublished = tables.iter().filter(|it| !it.is_temporary() && !it.is_published());
        unpublished.try_for_each(|it| self.log_unlogged(Some(it.oid)))?;
        match Vec::from_iter(tables.iter().filter(|it| it.is_published()).map(|it| it.oid)) {
            tables if tables.is_empty() => Ok(()),
            tables => self.log_record(&Record::Truncate { tables, cascades, restarts_identity }),
        }
    }

    /// Must follow each statement that changes a publication.
    pub(crate) fn publish_roster(&mut self) -> Flow<()> {
        self.log_record(&Record::Relation(Relation::roster(&self.attempt.catalog).into()))
    }

    /// Must follow each change of the catalog.
    pub(crate) fn publish_definition(
        &mut self,
        old: Option<&Object>,
        new: Option<&Object>,
    ) -> Flow<()> {
        let relation = |object: Option<&Object>| {
            if let Object::Table(it) = object? { it.relation() } else { None }
        };
        let tree = |object: Option<&Object>| match object? {
            Object::Table(it) if !it.is_temporary() => Some(it.storage_id()),
            _ => None,
        };
        // Its rows may only have been copied, so the feed passes over a new tree.
        if tree(new).is_some() && tree(new) != tree(old) {
            self.begin_marking()?;
        }
        match (relation(old), relation(new)) {
            (_, Some(new)) => self.log_record(&Record::Relation(new.into())),
            (Some(old), None) => self.log_record(&Record::Unpublished(old.oid)),
            // As with a truncation, no row is written.
            (None, None)
                if let (Some(Object::Table(old)), Some(Object::Table(new))) = (old, new)
                    && new.retained_from().is_some()
                    && old.horizon() != new.horizon()
                    && !new.is_temporary() =>
            {
                self.log_unlogged(Some(new.oid))
            }
            (None, None) => Ok(()),
        }
    }
}
