//! The parameters `retention_column`, `retain_from` and `retire_silently` of a table.

use std::sync::Arc;

use conclave_plan::catalog::{Referrer, Retention, Table, age_of_value};
use conclave_plan::stop::{Flow, fail};
use conclave_syntax::ast::RetentionOptions;
use conclave_transaction::RowAge;
use conclave_value::{Context, Value};

use super::Definer;

fn retention_by(table: &Table, column: &str) -> Flow<Retention> {
    Ok(Retention { column: table.column(column)?, horizon: RowAge::OLDEST })
}

fn raise_horizon(table: &mut Table, text: &str, context: &Context) -> Flow<()> {
    let Some(Retention { column, horizon: old }) = table.retention else {
        fail!(OBJECT_NOT_IN_PREREQUISITE_STATE, "table \"{}\" has no retention_column", table.name);
    };
    let value = Value::from_text(table.columns[column].declared.base, text, context)?;
    let horizon = age_of_value(&value).unwrap_or(RowAge::OLDEST);
    if let Some(from) = table.retained_from().filter(|_| horizon < old) {
        let from = from.to_text(context);
        fail!(INVALID_PARAMETER_VALUE, "retain_from can only rise, and is {from}");
    }
    table.retention = Some(Retention { column, horizon });
    Ok(())
}

/// For a table that has no rows yet.
pub(super) fn give_retention(
    table: &mut Table,
    options: &RetentionOptions,
    context: &Context,
) -> Flow<()> {
    table.retention = options.column.as_ref().map(|it| retention_by(table, it)).transpose()?;
    table.publishing.retires_silently = options.is_silent.unwrap_or(false);
    options.from.iter().try_for_each(|text| raise_horizon(table, text, context))
}

impl Definer<'_, '_> {
    pub(super) async fn set_retention(
        &mut self,
        old: &Arc<Table>,
        options: &RetentionOptions,
    ) -> Flow<()> {
        let old = &self.set_silence(old, options.is_silent).await?;
        if let Some(column) = &options.column {
            self.age_rows_by(old, Some(retention_by(old, column)?)).await?;
        }
        let Some(text) = &options.from else { return Ok(()) };
        let mut new = Table::clone(self.catalog().table(&old.name)?);
        raise_horizon(&mut new, text, &self.executor.work.context)?;
        self.put_table(new).await
    }

    /// The other parameters end with the column.
    pub(super) async fn reset_retention(&mut self, old: &Arc<Table>) -> Flow<()> {
        self.age_rows_by(old, None).await?;
        let ageless = self.catalog().table(&old.name)?.clone();
        self.set_silence(&ageless, Some(false)).await.map(drop)
    }

    async fn set_silence(&mut self, old: &Arc<Table>, is_silent: Option<bool>) -> Flow<Arc<Table>> {
        let Some(is_silent) = is_silent.filter(|&it| it != old.publishing.retires_silently) else {
            return Ok(old.clone());
        };
        let mut new = Table::clone(old);
        new.publishing.retires_silently = is_silent;
        self.put_table(new).await?;
        Ok(self.catalog().table(&old.name)?.clone())
    }

    /// Every value of the table's trees holds its age, so they are written anew. Retired rows are left behind.
    async fn age_rows_by(&mut self, old: &Arc<Table>, retention: Option<Retention>) -> Flow<()> {
        if old.retention.map(|it| it.column) == retention.map(|it| it.column) {
            return Ok(());
        }
        let mut new = Table::clone(old);
        new.retention = retention;
        self.catalog().admit_retention(&new)?;
        self.changer().rebuild(old, new, &Vec::from_iter(old.paths()), None).await?;
        // It may now be the older side of a reference, or the newer. A key that is not valid holds for some rows too.
        let own = (0..old.foreign_keys.len()).filter(|&at| old.foreign_keys[at].parent != old.name);
        let mut references =
            Vec::from_iter(own.map(|position| Referrer { child: old.clone(), position }));
        references.extend_from_slice(self.catalog().referrers(old));
        for referrer in references {
            if self.catalog().table(&referrer.key().parent)?.retention.is_none() {
                continue;
            }
            let child = self.catalog().table(&referrer.child.name)?.clone();
            self.put_with_verified_key(&child, Table::clone(&child), referrer.position).await?;
        }
        Ok(())
    }
}
