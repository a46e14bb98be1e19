//! `CREATE TABLE (LIKE other)`.

use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_plan::system::formula_text;
use conclave_syntax::ast;
use conclave_syntax::ast::{Likeness, TypeName};

use super::Definer;
use super::table::{binder_for, formula, index_name};

impl Definer<'_, '_> {
    pub(super) async fn append_likeness(&mut self, table: &mut Table, like: &Likeness) -> Flow<()> {
        let includes = |part| like.included.contains(&part);
        let source = self.catalog().relation(&like.table)?.clone();
        if includes("comments")
            && source.oids().iter().any(|it| self.catalog().comments_on(*it).count() > 0)
        {
            unsupported!("INCLUDING COMMENTS");
        }
        let plain = |name: &str, declared| ast::ColumnDefinition {
            name: name.to_owned(),
            declared: TypeName::BuiltIn(declared),
            collation: None,
            not_null: false,
            default: None,
        };
        let Object::Table(source) = source else {
            let Some(fields) = source.own_type().and_then(|it| it.fields()) else {
                fail!(WRONG_OBJECT_TYPE, "relation \"{}\" is invalid in LIKE clause", like.table);
            };
            for (name, declared) in fields {
                self.append_column(table, &plain(name, *declared)).await?;
            }
            return Ok(());
        };
        for (_, column) in source.live_columns() {
            let mut definition = plain(&column.name, column.declared);
            definition.not_null = column.not_null;
            let mut default = None;
            match &column.default {
                Some(ColumnDefault::Identity { sequence, always }) if includes("identity") => {
                    let options = options_of(self.catalog().sequence(sequence)?);
                    definition.default =
                        Some(ast::ColumnDefault::Identity { always: *always, options });
                }
                Some(ColumnDefault::Generated(it)) if includes("generated") => {
                    let text = formula_text(&source, it)?;
                    default = Some(ColumnDefault::Generated(Formula { text, ..it.clone() }));
                }
                Some(ColumnDefault::Text(_) | ColumnDefault::Serial { .. })
                    if includes("defaults") =>
                {
                    default = conclave_plan::system::default_text(&source, column)?
                        .map(ColumnDefault::Text);
                }
                _ => {}
            }
            self.append_column(table, &definition).await?;
            let added = table.columns.last_mut().expect("it was just added");
            added.default = default.or(added.default.take());
        }
        if includes("constraints") {
            for check in &source.checks {
                let condition = self.copied(&source, &check.condition, table, true)?;
                table.checks.push(Check { oid: NEW_OID, condition, ..check.clone() });
            }
            table.checks.sort_by(|a, b| a.name.cmp(&b.name));
        }
        if includes("indexes") { self.copy_indexes(&source, table) } else { Ok(()) }
    }

    fn copied(
        &self,
        source: &Table,
        it: &Formula,
        table: &Table,
        is_condition: bool,
    ) -> Flow<Formula> {
        let (text, context) = (formula_text(source, it)?, &self.executor.work.context);
        Ok(formula(&mut binder_for(table), table, &text, is_condition, context)?)
    }

    fn copy_indexes(&self, source: &Table, table: &mut Table) -> Flow<()> {
        let names =
            |columns: &[usize]| Vec::from_iter(columns.iter().map(|it| &*source.columns[*it].name));
        let positions = |table: &Table, columns| {
            names(columns).into_iter().map(|name| table.column(name)).collect::<Result<_, _>>()
        };
        if !source.key.is_empty() {
            if !table.key.is_empty() {
                fail!(INVALID_TABLE_DEFINITION, "multiple primary keys are not allowed");
            }
            table.key_name = index_name(self.catalog(), table, None, &[], "pkey")?;
            table.key = positions(table, &source.key)?;
        }
        for index in &source.indexes {
            let mut words = names(&index.columns);
            words.resize(words.len() + index.expressions.len(), "expr");
            let suffix = if index.is_constraint { "key" } else { "idx" };
            let expressions =
                index.expressions.iter().map(|it| self.copied(source, it, table, false));
            let predicate = index.predicate.as_ref().map(|it| self.copied(source, it, table, true));
            let copy = Index {
                oid: NEW_OID,
                name: index_name(self.catalog(), table, None, &words, suffix)?,
                tree: Table::NO_TREE,
                columns: positions(table, &index.columns)?,
                included: positions(table, &index.included)?,
                expressions: expressions.collect::<Flow<_>>()?,
                predicate: predicate.transpose()?,
                ..index.clone()
            };
            table.indexes.push(copy);
        }
        Ok(())
    }
}

fn options_of(sequence: &Sequence) -> ast::SequenceOptions {
    ast::SequenceOptions {
        increment: Some(sequence.increment),
        minimum: Some(sequence.minimum),
        maximum: Some(sequence.maximum),
        start: Some(sequence.start),
        cache: Some(sequence.cache),
        cycle: Some(sequence.cycle),
        ..Default::default()
    }
}
