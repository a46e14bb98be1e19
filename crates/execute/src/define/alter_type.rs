//! Changes the labels of an enum, and the fields of a composite type or of a view.

use std::sync::Arc;

use conclave_plan::bind::{Literal, trace_condition, trace_default, trace_formula, trace_view};
use conclave_plan::catalog::{Catalog, ColumnDefault, Object, Table, View};
use conclave_plan::plan::{Expression, Operation};
use conclave_plan::stop::{Flow, Stop, error, fail, unsupported};
use conclave_syntax::ast::TypeAction;
use conclave_types::Level;
use conclave_value::{Result, Shape, SqlError, SqlState, Type, Value};

use super::literals::relabel;
use super::types::labeled;
use super::{Definer, TypeDefiner};

impl TypeDefiner<'_, '_> {
    pub(super) async fn alter_type(&mut self, name: &str, action: &TypeAction) -> Flow<()> {
        let Ok(&Object::Type(old)) = self.executor.catalog().relation(name) else {
            fail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist");
        };
        let shape = match (action, old.labels(), old.fields()) {
            (TypeAction::RenameLabel { from, to }, Some(labels), _) => {
                let mut labels = labels.to_vec();
                let [Some(at), None] =
                    [from, to].map(|label| labels.iter().position(|it| it.label == **label))
                else {
                    fail!(
                        INVALID_PARAMETER_VALUE,
                        "\"{from}\" is not an existing enum label, or \"{to}\" is one"
                    );
                };
                self.executor.in_use.former_labels.push(labels[at].clone());
                labels[at] = labeled(labels[at].number, to)?;
                let new = self.intern(old.oid(), name, Shape::Enum(labels))?;
                return Box::pin(self.rename_label(new, [from, to])).await;
            }
            (TypeAction::RenameLabel { .. }, ..) => {
                fail!(WRONG_OBJECT_TYPE, "{name} is not an enum")
            }
            (.., None) => fail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a composite type"),
            (.., Some(fields)) => {
                let find = |name: &str| fields.iter().position(|it| it.0 == name);
                let place = |name| {
                    find(name)
                        .ok_or_else(|| error!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"))
                };
                let (mut new, definer) = (fields.to_vec(), Definer::new(self.executor));
                match action {
                    TypeAction::AddField(name, _) | TypeAction::RenameField { to: name, .. }
                        if find(name).is_some() =>
                    {
                        fail!(DUPLICATE_COLUMN, "column \"{name}\" already exists")
                    }
                    TypeAction::AddField(name, it) => {
                        new.push((name.as_str().into(), definer.column_type(name, it)?))
                    }
                    TypeAction::RetypeField(name, it) => {
                        new[place(name)?].1 = definer.column_type(name, it)?
                    }
                    TypeAction::RenameField { from, to } => {
                        new[place(from)?].0 = to.as_str().into()
                    }
                    TypeAction::DropField(name) => drop(new.remove(place(name)?)),
                    TypeAction::RenameLabel { .. } => unreachable!("it is dealt with above"),
                }
                let mut added =
                    new.iter().map(|it| it.1).filter(|it| fields.iter().all(|old| old.1 != *it));
                if added.any(|it| {
                    it.domain().is_some() || it.base.element().unwrap_or(it.base).is_row()
                }) {
                    unsupported!(
                        "giving a composite type a field of a domain or of a composite type"
                    );
                }
                Shape::Row(new)
            }
        };
        require_no_values(self.executor.catalog(), name)?;
        let new = self.intern(old.oid(), name, shape)?;
        self.executor.put_object(Object::Type(new)).await
    }

    /// Stored texts spell out their labels, and so are written anew. So are the rows of a table whose formulas read a label,
    /// and before level 7 those of any table that has the type.
    async fn rename_label(&mut self, new: Type, labels: [&str; 2]) -> Flow<()> {
        let before = self.executor.work.attempt.catalog.clone();
        let is_it = |base: Type| base.element().unwrap_or(base) == new;
        let (mut users, level) = (Vec::new(), self.executor.work.transaction.level());
        let from = labels[0].to_owned();
        let may_be_user = move |it: &Object| {
            it.types().into_iter().any(|it| has_within(it, new))
                || it.clone().texts_mut().iter().any(|text| may_spell(text, &from))
        };
        let candidates = before.search(may_be_user);
        for user in &candidates {
            self.executor.tick().await?;
            let has_rows_to_write = matches!(user, Object::Table(table)
                if level < Level::V0_7 || reads_labels(table, new));
            // Within a row's type it is out of reach, and so is a literal of that.
            let hides_it = |base: Type| !is_it(base) && has_within(base, new);
            let spells_it = || user.clone().texts_mut().iter().any(|it| may_spell(it, labels[0]));
            if user.types().into_iter().any(hides_it) && (has_rows_to_write || spells_it()) {
                unsupported!("renaming a label that {} has within a composite value", user.title());
            }
            let mut renewed = user.retyped(new);
            let is_respelt = respell_label(&before, (user, &mut renewed), new, labels)?;
            let is_rewritten = has_rows_to_write && user.types().into_iter().any(is_it);
            users.extend((is_respelt || is_rewritten).then_some((user, renewed, is_rewritten)));
        }
        for (user, renewed, is_rewritten) in users {
            let (Object::Table(old), Object::Table(table)) = (user, &renewed) else {
                self.executor.put_object(renewed).await?;
                continue;
            };
            let (mut table, mut values) = (Table::clone(table), Vec::new());
            for (at, column) in
                old.live_columns().filter(|it| is_rewritten && is_it(it.1.declared.base))
            {
                let operands = vec![Expression::slot(at, column.declared)];
                values.push((
                    at,
                    Expression::new(Operation::ToVersion, operands, table.columns[at].declared),
                ));
                table.columns[at].missing = Value::Null;
            }
            match values.is_empty() {
                true => Definer::new(self.executor).put_user(renewed).await?,
                false => Box::pin(self.write_anew(old, table, values))
                    .await
                    .map_err(refuse_broken_check)?,
            }
        }
        self.executor.put_object(Object::Type(new)).await
    }

    pub(super) async fn rename_view_column(
        &mut self,
        mut view: View,
        from: &str,
        to: &str,
    ) -> Flow<()> {
        let name = &view.name;
        match [from, to].map(|name| view.columns.iter().position(|it| it.name == name)) {
            [None, _] => fail!(UNDEFINED_COLUMN, "column \"{from}\" does not exist"),
            [_, Some(_)] => {
                fail!(DUPLICATE_COLUMN, "column \"{to}\" of relation \"{name}\" already exists")
            }
            [Some(at), None] => to.clone_into(&mut view.columns[at].name),
        }
        self.executor.put_object(Object::View(Arc::new(view))).await
    }
}

/// PostgreSQL would keep rows that break a check on a label's text.
fn refuse_broken_check(stop: Stop) -> Stop {
    match stop {
        Stop::Error(error) if error.state == SqlState::CHECK_VIOLATION => {
            SqlError::unsupported("renaming a label whose text a check needs")
                .with_detail(error.message.to_string())
                .with_hint("Drop the check first, and add it again with the new label.")
                .into()
        }
        other => other,
    }
}

/// Whether it is `inner`, or has that as an element or a field at any depth.
pub(super) fn has_within(base: Type, inner: Type) -> bool {
    let base = base.element().unwrap_or(base);
    base == inner || base.fields().into_iter().flatten().any(|it| has_within(it.1.base, inner))
}

/// Its strings may be spelt with escapes.
fn may_spell(text: &str, label: &str) -> bool {
    text.contains(label) || text.contains('\\') || label.contains(['\'', '"'])
}

/// Whether a check, an index or a generated column does more with a value of the enum than to compare it.
fn reads_labels(table: &Table, base: Type) -> bool {
    let indexed = table.indexes.iter().flat_map(|it| it.expressions.iter().chain(&it.predicate));
    let formulas = table.checks.iter().map(|it| &it.condition).chain(indexed).map(|it| &it.bound);
    let reads_one = |part: &Expression| {
        let may = match part.operation {
            Operation::Function(function) => function.comparison().is_none(),
            Operation::Cast(_) => !has_within(part.base(), base),
            _ => false,
        };
        may && part.operands.iter().any(|it| has_within(it.base(), base))
    };
    formulas.chain(table.generated.iter().map(|it| &it.1)).any(|it| it.any(&reads_one))
}

/// Has the texts of `renewed`, which are those of `old`, spell the label of the enum `base` anew. Returns whether any did.
fn respell_label(
    catalog: &Catalog,
    (old, renewed): (&Object, &mut Object),
    base: Type,
    [from, to]: [&str; 2],
) -> Result<bool> {
    if !renewed.texts_mut().iter().any(|text| may_spell(text, from)) {
        return Ok(false);
    }
    let (all, mut is_respelt) = (literals_of(catalog, old)?, false);
    for (text, mut literals) in renewed.texts_mut().into_iter().zip(all) {
        literals.retain(|it| has_within(it.base, base));
        if literals
            .iter()
            .any(|it| it.base != base && (it.text.contains(from) || from.contains(['"', '\\'])))
        {
            unsupported!("renaming a label that {} has in an array or a row", old.title());
        }
        literals.retain(|it| it.base == base && it.text == from);
        if !literals.is_empty() {
            (*text, is_respelt) = (relabel(text, &literals, to)?, true);
        }
    }
    Ok(is_respelt)
}

/// For each of its [texts](Object::texts_mut), in that order.
fn literals_of(catalog: &Catalog, object: &Object) -> Result<Vec<Vec<Literal>>> {
    let mut traces = Vec::new();
    match object {
        Object::View(view) => traces.push(trace_view(catalog, view)),
        Object::Routine(routine) => {
            for it in &routine.parameters {
                traces.extend(it.default.iter().map(|text| trace_default(catalog, text, it.base)));
            }
        }
        Object::Domain(it) => {
            traces.extend(
                it.checks.iter().map(|check| trace_formula(&[it.column()], &check.condition)),
            );
            traces.extend(it.default.iter().map(|text| trace_default(catalog, text, it.over.base)));
        }
        Object::Table(table) => {
            let of_formula = |it| trace_formula(&table.columns, it);
            traces.extend(table.columns.iter().filter_map(|it| match it.default.as_ref()? {
                ColumnDefault::Text(text) => Some(trace_default(catalog, text, it.declared.base)),
                ColumnDefault::Generated(formula) => Some(of_formula(formula)),
                _ => None,
            }));
            let parts =
                table.indexes.iter().flat_map(|it| it.expressions.iter().chain(&it.predicate));
            traces.extend(table.checks.iter().map(|it| &it.condition).chain(parts).map(of_formula));
            let conditions = table.triggers.iter().flat_map(|it| &it.condition);
            traces.extend(conditions.map(|text| trace_condition(catalog, table, text)));
        }
        _ => {}
    }
    traces.into_iter().map(|it| Ok(it?.literals)).collect()
}

/// Stored rows and stored texts spell out a value's fields.
fn require_no_values(catalog: &Catalog, name: &str) -> Flow<()> {
    catalog.dependents(name).try_for_each(|user| match user {
        Object::Routine(it)
            if it.parameters.iter().all(|it| it.default.is_none() || it.base.user().is_none()) =>
        {
            Ok(())
        }
        Object::Type(_) => require_no_values(catalog, user.name()),
        _ => unsupported!("this change of a type that {} uses", user.title()),
    })
}
