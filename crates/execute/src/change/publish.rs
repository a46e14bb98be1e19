//! Logs the changes of published tables, for the feed (invariant 16).

use conclave_plan::catalog::{Object, Table};
use conclave_plan::replication::{Record, Relation};
use conclave_plan::stop::Flow;
use conclave_runtime::Bug;
use conclave_transaction::{ChangeSpiller, SpilledChanges};
use conclave_types::{Level, codec};
use conclave_value::Value;

use super::Changer;
use crate::work::Work;

/// What a transaction must know to log [`Record::UNPUBLISHED_CHANGE`] in its place.
#[derive(Clone, Copy, Default)]
pub(crate) struct Unlogged {
    /// Since it last changed a publication.
    has_changed_rows: bool,
    has_changed_publications: bool,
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
        if !table.is_published() || database.runtime().planted(Bug::BulkLogsNoChanges) {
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
        let unlogged = &mut self.attempt.unlogged;
        if !(unlogged.has_changed_rows || table.is_published() || table.is_temporary()) {
            unlogged.has_changed_rows = true;
            if unlogged.has_changed_publications {
                self.log_record(&Record::UNPUBLISHED_CHANGE)?;
            }
        }
        Ok(())
    }

    /// Must precede each statement that changes a publication.
    pub(crate) fn begin_changing_publications(&mut self) -> Flow<()> {
        let next = Unlogged { has_changed_rows: false, has_changed_publications: true };
        let before = std::mem::replace(&mut self.attempt.unlogged, next);
        if before.has_changed_rows && !before.has_changed_publications {
            self.log_record(&Record::UNPUBLISHED_CHANGE)?;
        }
        Ok(())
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
        let is_marked =
            tables.iter().any(|it| !it.is_temporary()) && self.transaction.level() >= Level::V0_4;
        match Vec::from_iter(tables.iter().filter(|it| it.is_published()).map(|it| it.oid)) {
            tables if tables.is_empty() && !is_marked => Ok(()),
            tables => self.log_record(&Record::Truncate { tables, cascades, restarts_identity }),
        }
    }

    /// Must follow each statement that changes a publication.
    pub(crate) fn publish_roster(&mut self) -> Flow<()> {
        let roster = Relation::roster(&self.attempt.catalog, self.transaction.level());
        roster.map_or(Ok(()), |it| self.log_record(&Record::Relation(it.into())))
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
        match (relation(old), relation(new)) {
            (_, Some(new)) => {
                self.attempt.catalog.note_oid_in_use(new.oid);
                self.log_record(&Record::Relation(new.into()))
            }
            (Some(old), None) => self.log_record(&Record::Unpublished(old.oid)),
            (None, None) => Ok(()),
        }
    }
}
