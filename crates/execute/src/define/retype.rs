//! `ALTER COLUMN … TYPE`. All those of one statement are made together, from the old row.

use std::sync::Arc;

use conclave_plan::bind::{
    Authorized, NewValue, bind_new_values, require_immutable_formula, require_plain_formula,
    validate_default,
};
use conclave_plan::catalog::*;
use conclave_plan::plan::{Expression, Operation};
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_syntax::ast::{AlterAction, TypeName};
use conclave_syntax::{Referent, ast};
use conclave_value::{Cast, Coercion, Context, DeclaredType, Modifier, Result, Type, Value};

use super::Definer;
use super::literals::keep_types;
use super::table::{require_akin, require_indexable};
use crate::large::bulk_transaction::Filler;

pub(super) struct Retype<'s> {
    column: &'s str,
    declared: &'s TypeName,
    using: Option<&'s ast::Sourced<ast::Expr>>,
}

impl<'s> Retype<'s> {
    pub fn of(action: &'s AlterAction) -> Option<Self> {
        let AlterAction::SetType { column, declared, using } = action else { return None };
        Some(Self { column, declared, using: using.as_ref() })
    }

    /// Whether its `USING` names another column so.
    pub(crate) fn may_read(&self, column: &str) -> bool {
        let names =
            self.using.iter().flat_map(|it| conclave_syntax::references(&it.text)).flatten();
        column != self.column && { names }.any(|it| it.0 == Referent::Column && it.1 == column)
    }

    fn source(&self) -> ast::Expr {
        let kind = ast::ExprKind::Column { table: None, name: self.column.to_owned() };
        self.using.map_or(ast::Expr { kind, position: 0 }, |using| using.tree.clone())
    }
}

/// Whether every value of the one is a value of the other, and is stored the same.
fn only_widens(from: DeclaredType, to: DeclaredType) -> bool {
    let is_roomier = match (from.modifier, to.modifier) {
        // Its indexes and generated columns may come to have other values.
        (Some(Modifier::Collated { .. } | Modifier::CollatedDomain { .. }), _) => false,
        (_, None) => true,
        (Some(Modifier::Length(old)), Some(Modifier::Length(new))) => {
            old <= new && to.base == Type::Varchar
        }
        (
            Some(Modifier::Numeric { precision, scale }),
            Some(Modifier::Numeric { precision: new, scale: own }),
        ) => precision <= new && scale == own,
        (old, new) => old == new,
    };
    is_roomier
        && Cast::find(from.base, to.base, Coercion::Implicit).is_some_and(|cast| cast.is_noop())
}

/// Whether this is the integer in `slot`, as any type of integer. That is its value, or an error.
fn is_same_integer(value: &Expression, slot: usize) -> bool {
    value.base().is_integer()
        && match value.operation {
            Operation::Cast(_) => is_same_integer(&value.operands[0], slot),
            _ => value.as_slot() == Some(slot),
        }
}

/// How the rows of the old definition become those of the new.
struct Conversion {
    filler: Filler,
    /// Whether the rows can stay as they are stored.
    keeps_rows: bool,
    /// The columns that may get other values.
    altered: Vec<usize>,
}

impl Definer<'_, '_> {
    pub(super) async fn retype(&mut self, old: &Arc<Table>, retypes: &[Retype<'_>]) -> Flow<()> {
        let mut new = Table::clone(old);
        let Conversion { filler, keeps_rows, altered } = self.convert(old, &mut new, retypes)?;
        let columns = Vec::from_iter(filler.values.iter().map(|(column, _)| *column));
        keep_types(self.catalog(), old, &mut new)?;
        require_sound(self.catalog(), &mut new, &columns, &self.executor.work.context)?;
        let keys = self.keys_on(old, &new, &altered)?;
        for &column in &columns {
            if let Some(ColumnDefault::Identity { sequence, .. }) = &new.columns[column].default {
                let base = Some(new.columns[column].declared.base);
                let options = ast::SequenceOptions { base, ..Default::default() };
                self.alter_sequence(sequence, false, &options).await?;
            }
        }
        let is_indexed = |&at: &usize| old.indexes.iter().any(|it| !it.is_plain() && it.reads(at));
        let is_checked = |&at: &usize| old.checks.iter().any(|it| it.condition.reads(at));
        if !keeps_rows || columns.iter().any(is_indexed) {
            columns.iter().for_each(|&column| new.columns[column].missing = Value::Null);
            new.lay_out();
            self.changer().rebuild(old, new, &Vec::from_iter(old.paths()), Some(filler)).await?;
        } else if columns.iter().any(is_checked) {
            self.changer().put_verified(old, new).await?;
        } else {
            self.put_table(new).await?;
        }
        for key in keys.iter().filter(|it| !it.key().is_unproven) {
            let child = self.catalog().table(&key.child.name)?.clone();
            self.changer().verify_new_key(&child, key.key()).await?;
        }
        Ok(())
    }

    /// Gives the columns of `new` their types.
    fn convert(&self, old: &Table, new: &mut Table, retypes: &[Retype]) -> Flow<Conversion> {
        let mut sources = Vec::new();
        for retype in retypes {
            let (name, at) = (retype.column, old.column(retype.column)?);
            if sources.iter().any(|(column, _)| *column == at) {
                unsupported!("altering the type of column \"{name}\" twice");
            } else if old.columns[at].formula().is_some() || old.generated_from(at).is_some() {
                unsupported!("changing the type of a generated column, or of one that it uses,");
            } else if old.retention.is_some_and(|it| it.column == at) {
                unsupported!("changing the type of the retention column");
            }
            let declared = self.column_type(name, retype.declared)?;
            new.columns[at].declared = declared;
            if old.columns[at].has_idle_default() && declared.domain().is_some() {
                new.columns[at].default = None;
            }
            sources.push((at, retype.source()));
        }
        let bind = |catalog: &Catalog| {
            bind_new_values(catalog, old, sources.iter().map(|(at, it)| (it, &new.columns[*at])))
        };
        let Authorized { bound, slot_count, uses } =
            self.executor.without_impostors(None, bind, |_| &[])??.authorize(self.executor)?;
        let (mut values, mut keeps_rows, mut altered) = (Vec::new(), true, Vec::new());
        for (&(at, _), NewValue { value, source }) in sources.iter().zip(bound) {
            let is_kept = source == Some(at)
                && only_widens(old.columns[at].declared, new.columns[at].declared);
            keeps_rows &= is_kept;
            altered.extend((!is_kept && !is_same_integer(&value, at)).then_some(at));
            values.push((at, value));
        }
        let calls_routines = !uses.routines.is_empty() || !uses.tables.is_empty();
        Ok(Conversion {
            filler: Filler { values, slot_count, calls_routines },
            keeps_rows,
            altered,
        })
    }

    /// The foreign keys that have one of these columns on either side. Fails if any key's types would
    /// no longer agree.
    fn keys_on(&mut self, old: &Arc<Table>, new: &Table, columns: &[usize]) -> Flow<Vec<Referrer>> {
        let own =
            (0..old.foreign_keys.len()).map(|position| Referrer { child: old.clone(), position });
        let others = self.catalog().referrers(old).iter().filter(|it| it.child.oid != old.oid);
        let mut concerned = Vec::new();
        for referrer in Vec::from_iter(own.chain(others.cloned())) {
            let key = referrer.key();
            let own = key.columns.iter().filter(|_| referrer.child.oid == old.oid);
            let sides = Vec::from_iter(
                own.chain(key.parent_columns.iter().filter(|_| key.parent == old.name)),
            );
            for &&at in &sides {
                require_akin([&**old, new].map(|it| it.columns[at].declared.base))?;
            }
            if !sides.iter().any(|at| columns.contains(at)) {
                continue;
            }
            // What waits to be checked has the old values.
            self.changer().refuse_if_deferred(old, |part| part == key.oid)?;
            concerned.push(referrer);
        }
        Ok(concerned)
    }
}

/// What was required of its parts when they were made.
fn require_sound(
    catalog: &Catalog,
    table: &mut Table,
    retyped: &[usize],
    context: &Context,
) -> Result<()> {
    retyped.iter().try_for_each(|&at| validate_default(catalog, &table.columns[at], context))?;
    table.paths().try_for_each(|path| require_indexable(table, table.columns_of(path)))?;
    table.bind_formulas()?;
    let mut formulas = table.formulas().filter(|(_, it)| retyped.iter().any(|&at| it.reads(at)));
    formulas.try_for_each(|(_, it)| require_plain_formula(&table.columns, it))?;
    let mut kept = table.kept_formulas().filter(|(_, it)| retyped.iter().any(|&at| it.reads(at)));
    kept.try_for_each(|(_, it)| require_immutable_formula(&table.columns, it))?;
    for index in &table.indexes {
        if index.expressions.iter().any(|it| it.bound.base() == Type::Json) {
            fail!(UNDEFINED_OBJECT, "data type json has no default operator class");
        } else if !index
            .expressions
            .iter()
            .chain(&index.predicate)
            .all(|it| it.bound.is_immutable())
        {
            fail!(INVALID_OBJECT_DEFINITION, "functions in an index must be marked IMMUTABLE");
        }
    }
    Ok(())
}
