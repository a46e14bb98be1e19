//! Enums, composite types and schemas.

use std::sync::Arc;

use conclave_plan::catalog::{Catalog, *};
use conclave_plan::plan::{Expression, Operation};
use conclave_plan::stop::{Flow, error, fail, unsupported};
use conclave_syntax::ast;
use conclave_syntax::ast::TypeDefinition;
use conclave_value::{Labeled, Shape, Type, UserType, Value};

use super::alter_type::has_within;
use super::drop::{depended_on, refuse_to_drop};
use super::{Definer, TypeDefiner};
use crate::large::bulk_transaction::Filler;

/// Rows hold an enum's rank, so room is left between ranks for the labels that may be added.
const RANK_GAP: i64 = 1 << 32;

pub(super) fn labeled(number: i64, label: &str) -> Flow<Arc<Labeled>> {
    if label.len() > 63 {
        fail!(INVALID_NAME, "invalid enum label \"{label}\"");
    }
    Ok(Arc::new(Labeled { number, label: label.into() }))
}

impl TypeDefiner<'_, '_> {
    pub(super) async fn create_type(
        &mut self,
        name: &str,
        definition: &TypeDefinition,
    ) -> Flow<&'static str> {
        if self.executor.catalog().is_name_taken(name) {
            fail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        let (names, shape): (Vec<_>, _) = match definition {
            TypeDefinition::Domain(over, actions) => {
                self.create_domain(name, over, actions).await?;
                return Definer::new(self.executor)
                    .claim_type(name)
                    .await
                    .map(|()| "CREATE DOMAIN");
            }
            TypeDefinition::Enum(labels) => {
                let ranked =
                    labels.iter().zip(1..).map(|(label, rank)| labeled(rank * RANK_GAP, label));
                (labels.iter().collect(), Shape::Enum(ranked.collect::<Flow<_>>()?))
            }
            TypeDefinition::Composite(fields) => {
                let typed = fields.iter().map(|(name, it)| {
                    Ok((name.as_str().into(), Definer::new(self.executor).column_type(name, it)?))
                });
                (
                    fields.iter().map(|(name, _)| name).collect(),
                    Shape::Row(typed.collect::<Flow<_>>()?),
                )
            }
        };
        let mut seen = std::collections::BTreeSet::new();
        if let Some(twice) = names.into_iter().find(|name| !seen.insert(*name)) {
            fail!(DUPLICATE_COLUMN, "\"{twice}\" specified more than once");
        }
        let oid = self.executor.next_oid(name).await?;
        let defined = self.intern(oid + 1, name, shape)?;
        // Its text could bring in any value.
        if Object::Type(defined).declarations().iter().any(|it| it.domain().is_some()) {
            unsupported!("a domain in a composite type");
        }
        self.executor.put_object(Object::Type(defined)).await?;
        Definer::new(self.executor).claim_type(name).await.map(|()| "CREATE TYPE")
    }

    pub(super) async fn add_label(&mut self, add: &ast::AddLabel) -> Flow<()> {
        let ast::AddLabel { name, label, if_not_exists, beside } = add;
        let (oid, mut labels) = match self.executor.catalog().relation(name) {
            Ok(Object::Type(old)) if let Some(labels) = old.labels() => {
                (old.oid(), labels.to_vec())
            }
            Ok(_) => fail!(WRONG_OBJECT_TYPE, "{name} is not an enum"),
            Err(_) => fail!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"),
        };
        if labels.iter().any(|it| it.label == **label) {
            return Definer::new(self.executor).excuse(
                error!(DUPLICATE_OBJECT, "enum label \"{label}\" already exists"),
                *if_not_exists,
            );
        }
        let position = match beside {
            None => labels.len(),
            Some((other, is_after)) => match labels.iter().position(|it| it.label == **other) {
                Some(position) => position + usize::from(*is_after),
                None => fail!(INVALID_PARAMETER_VALUE, "\"{other}\" is not an existing enum label"),
            },
        };
        let below = labels[..position].last().map_or(0, |it| it.number);
        let rank =
            labels.get(position).map_or(below + RANK_GAP, |above| below.midpoint(above.number));
        if rank == below {
            unsupported!("adding yet another label at this place");
        }
        labels.insert(position, labeled(rank, label)?);
        let new = self.intern(oid, name, Shape::Enum(labels))?;
        self.executor.put_object(Object::Type(new)).await
    }

    pub(super) async fn rename_type(&mut self, old: Type, name: &str) -> Flow<()> {
        let (UserType { oid, name: from, shape, .. }, before) =
            (old.user().expect("it is a user's"), self.executor.work.attempt.catalog.clone());
        if before.is_name_taken(name) {
            fail!(DUPLICATE_OBJECT, "type \"{name}\" already exists");
        }
        let new = UserType::new(*oid, name, shape.clone()).intern();
        self.executor.work.remove_object(&Object::Type(old)).await?;
        self.executor.put_object(Object::Type(new)).await?;
        let respell = |text: &mut String| {
            let spell = |key: &str| spell_fully(if key == from { name } else { key });
            before.respell(text, spell).map(|respelt| *text = respelt)
        };
        let has_it = |text: &String| text.contains(&spell_fully(from));
        let (own, spelt) = (*oid, spell_fully(from));
        let may_use_it = move |it: &Object| {
            it.oid() + 1 != own
                && (it.prerequisites().contains(&&**from)
                    || it.clone().texts_mut().iter().any(|text| text.contains(&spelt)))
        };
        for object in before.search(may_use_it) {
            // An earlier one may have changed it.
            let Some(object) = self.executor.catalog().object(&object.key()) else { continue };
            let (is_user, mut renewed) =
                (object.prerequisites().contains(&&**from), object.retyped(new));
            let mut texts = renewed.texts_mut();
            texts.retain(|text| has_it(text));
            if is_user || !texts.is_empty() {
                texts.into_iter().try_for_each(respell)?;
                match &mut renewed {
                    Object::Table(table) => self.executor.await_access(table).await?,
                    Object::View(view) => Arc::make_mut(view).uses.push(name.to_owned()),
                    _ => {}
                }
                self.executor.put_object(renewed).await?;
            }
        }
        Ok(())
    }

    /// Drops the routines and the columns that have the type of `gone`.
    pub(super) async fn drop_users_of_type(&mut self, gone: &Object, cascade: bool) -> Flow<()> {
        let is_it = |base: Type| base.user().is_some_and(|it| it.oid == gone.oid() + 1);
        let users: Vec<_> = self.executor.catalog().dependents(gone.name()).cloned().collect();
        for user in users.iter().filter(|user| user.types().into_iter().any(is_it)) {
            match user {
                _ if !cascade => return Err(depended_on(&gone.title(), &user.title()).into()),
                Object::Table(table) => {
                    let has_it = |table: &&Arc<Table>| {
                        table.live_columns().any(|it| is_it(it.1.declared.base))
                    };
                    while let Some(table) =
                        self.executor.catalog().table(&table.name).ok().filter(has_it).cloned()
                    {
                        let found = table.live_columns().find(|it| is_it(it.1.declared.base));
                        Box::pin(Definer::new(self.executor).drop_column(
                            &table,
                            found.expect("it has one").0,
                            cascade,
                        ))
                        .await?;
                    }
                }
                _ if self.executor.catalog().object(&user.key()).is_none() => {}
                Object::Type(_) => self.drop_fields(user, gone).await?,
                _ => {
                    Definer::new(self.executor).remove(user).await?;
                    Box::pin(Definer::new(self.executor).drop_dependents(user, cascade)).await?;
                }
            }
        }
        Ok(())
    }

    /// Takes the fields that have the type of `gone` out of a composite type, which keeps the others.
    async fn drop_fields(&mut self, composite: &Object, gone: &Object) -> Flow<()> {
        let Object::Type(old) = self.executor.catalog().relation(composite.name())? else {
            return Ok(());
        };
        let mut fields = old.fields().unwrap_or_default().to_vec();
        fields.retain(|(_, it)| it.base.user().is_none_or(|it| it.oid != gone.oid() + 1));
        let new = UserType::new(old.oid(), composite.name(), Shape::Row(fields)).intern();
        // The rows first, while their tables still say how to read them.
        let has_it = move |it: &Object| it.types().into_iter().any(|it| has_within(it, new));
        for user in self.executor.catalog().search(has_it) {
            let Object::Table(table) = user else { continue };
            Box::pin(self.drop_stored_fields(&table, new, gone)).await?;
        }
        self.executor.put_object(Object::Type(new)).await
    }

    /// Writes the table anew if it has values of an earlier version of `composite`, at any depth.
    async fn drop_stored_fields(
        &mut self,
        old: &Arc<Table>,
        composite: Type,
        gone: &Object,
    ) -> Flow<()> {
        let (mut new, mut values) = (Table::clone(old), Vec::new());
        for (at, column) in old.live_columns() {
            let base = with_version(column.declared.base, composite);
            if base.is_same_version(column.declared.base) {
                continue;
            }
            // Their texts may spell out a value with the field.
            if column.default.is_some()
                || old.generated_from(at).is_some()
                || old.checks.iter().any(|check| check.condition.reads(at))
                || old.indexes.iter().any(|index| index.reads(at))
            {
                let dependent = format!(
                    "a field of column {}, which has a default or a constraint,",
                    column.name
                );
                return Err(refuse_to_drop(&gone.title(), &dependent, true).into());
            }
            (new.columns[at].declared.base, new.columns[at].missing) = (base, Value::Null);
            let operands = vec![Expression::slot(at, column.declared)];
            values.push((at, Expression::new(Operation::ToVersion, operands, base)));
        }
        if values.is_empty() {
            return Ok(());
        }
        self.write_anew(old, new, values).await
    }

    /// With these `values` for some columns, which read the old row.
    pub(super) async fn write_anew(
        &mut self,
        old: &Arc<Table>,
        mut new: Table,
        values: Vec<(usize, Expression)>,
    ) -> Flow<()> {
        self.executor.await_access(old).await?;
        Definer::new(self.executor).changer().refuse_if_pending(old)?;
        new.lay_out();
        new.bind_formulas()?;
        let filler = Filler { values, slot_count: old.width(), calls_routines: false };
        Definer::new(self.executor)
            .changer()
            .rebuild(old, new, &Vec::from_iter(old.paths()), Some(filler))
            .await
    }

    /// `public` is never gone, so creating it is allowed while it is empty.
    pub(super) async fn create_schema(
        &mut self,
        name: &str,
        owner: Option<&str>,
        if_not_exists: bool,
    ) -> Flow<()> {
        if name.starts_with("pg_") || matches!(name, "information_schema" | "conclave") {
            fail!(RESERVED_NAME, "unacceptable schema name \"{name}\"");
        } else if name == PUBLIC && contents_of(self.executor.catalog(), name).is_empty() {
            return Ok(());
        } else if name == PUBLIC || self.executor.catalog().schema(name).is_some() {
            return Definer::new(self.executor).excuse(
                error!(DUPLICATE_SCHEMA, "schema \"{name}\" already exists"),
                if_not_exists,
            );
        }
        let grants = Definer::new(self.executor).new_grants_of(owner, Class::Schema, None);
        let schema = Schema { oid: NEW_OID, name: name.to_owned(), grants, host: None };
        self.executor.put_object(Object::Schema(Arc::new(schema))).await
    }
}

/// The type, with `new` in place of every other version of that.
fn with_version(base: Type, new: Type) -> Type {
    if let (Some(element), Some(_)) = (base.element(), base.user()) {
        return with_version(element, new).array().unwrap_or(base);
    }
    let Some((user, fields)) = base.user().zip(base.fields()) else { return base };
    if base == new {
        return new;
    }
    let mut fields = fields.to_vec();
    fields.iter_mut().for_each(|(_, it)| it.base = with_version(it.base, new));
    UserType::new(user.oid, &user.name, Shape::Row(fields)).intern()
}

pub(super) fn contents_of(catalog: &Catalog, schema: &str) -> Vec<Object> {
    if !is_temporary(schema) {
        catalog.note_any_absent();
    }
    let schema = schema.to_owned();
    catalog.search(move |object| {
        matches!(
            object,
            Object::Table(_)
                | Object::View(_)
                | Object::Sequence(_)
                | Object::Routine(_)
                | Object::Type(_)
                | Object::Domain(_)
        ) && schema_name(object.name()) == schema
    })
}
