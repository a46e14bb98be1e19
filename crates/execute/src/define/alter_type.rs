//! Changes the labels of an enum, and the fields of a composite type or of a view.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, Object, View};
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast::TypeAction;
use conclave_value::{Shape, UserType};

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
                labels[at] = labeled(labels[at].number, to)?;
                Shape::Enum(labels)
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
        self.executor
            .work
            .put_object(Object::Type(UserType::new(old.oid(), name, shape).intern()))
            .await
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
        self.executor.work.put_object(Object::View(Arc::new(view))).await
    }
}

/// Stored rows and stored texts spell out a value's label or fields.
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
