//! Views, defaults and triggers' conditions are kept as text, and bound at each use. So after each
//! change of schema, those that name something that it touched are bound as before it and as after it.
//! If that differs, a view's text is made more exact; failing that, the text goes, or the change fails.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_plan::bind::{Meaning, Use, trace_condition, trace_default, trace_view};
use conclave_plan::catalog::*;
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_syntax::ast::{schema_of, unqualified};
use conclave_syntax::{Referent, quote_identifier};
use conclave_value::{Result, Type};

use super::Definer;
use super::drop::depended_on;
use super::views::restated;

/// What becomes of a text whose meaning cannot be kept.
#[derive(Clone, Copy)]
pub(super) enum Fate<'s> {
    Refuse,
    /// The statement drops `what`.
    Drop {
        what: &'s str,
        cascade: bool,
    },
}

/// Where an object has a text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Place {
    Query,
    /// Of the column or the parameter at this position, or of the domain.
    Default(usize),
    Condition(Oid),
    /// Of a check or an index, which can name only types.
    Formula(Oid),
}

/// The texts that name other objects, each with the type that a default is to have.
fn texts_of(object: &Object) -> BTreeMap<Place, (String, Type)> {
    let mut texts = BTreeMap::new();
    let mut add = |place, text: &str, base: Type| {
        let is_row = base.element().unwrap_or(base).is_row();
        if matches!(place, Place::Query | Place::Condition(_)) || is_row || text.contains('.') {
            texts.insert(place, (text.to_owned(), base));
        }
    };
    match object {
        Object::View(view) => add(Place::Query, &view.text, Type::Void),
        Object::Domain(it) => {
            it.default.iter().for_each(|text| add(Place::Default(0), text, it.over.base))
        }
        Object::Routine(routine) => {
            for (at, it) in routine.parameters.iter().enumerate() {
                it.default.iter().for_each(|text| add(Place::Default(at), text, it.base));
            }
        }
        Object::Table(table) => {
            for (at, column) in table.live_columns() {
                if let Some(ColumnDefault::Text(text)) = &column.default {
                    add(Place::Default(at), text, column.declared.base);
                } else if let Some(sequence) = column.sequence() {
                    add(Place::Default(at), &regclass(&spell_fully(sequence)), Type::RegClass);
                }
            }
            for it in &table.triggers {
                it.condition
                    .iter()
                    .for_each(|text| add(Place::Condition(it.oid), text, Type::Bool));
            }
            for check in &table.checks {
                add(Place::Formula(check.oid), &check.condition.text, Type::Void);
            }
            for index in &table.indexes {
                let parts = index.expressions.iter().chain(&index.predicate);
                let parts = Vec::from_iter(parts.map(|it| format!("({})", it.text)));
                add(Place::Formula(index.oid), &parts.join(" AND "), Type::Void);
            }
        }
        _ => {}
    }
    texts
}

/// Fails if the text needs something that is not there.
fn meaning_of(
    catalog: &Catalog,
    object: &Object,
    place: Place,
    (text, base): &(String, Type),
) -> Result<Meaning> {
    let mut trace = match (object, place) {
        (Object::View(view), _) => trace_view(catalog, view)?,
        (Object::Table(table), Place::Condition(_)) => trace_condition(catalog, table, text)?,
        (_, Place::Default(_)) => trace_default(catalog, text, *base)?,
        _ => Default::default(),
    };
    // A default is converted to its type only as it is used.
    trace.note_fields(*base, |_| !text.eq_ignore_ascii_case("null"));
    // Binding does not look these up. A name without a schema is one of the system's.
    for (referent, name) in conclave_syntax::references(text)? {
        if let Referent::Object(kind) = referent {
            trace
                .meaning
                .uses
                .push(Use::Object(conclave_plan::system::identify(catalog, kind, &name)?));
        }
        let is_users = match referent {
            Referent::Sequence => {
                name.contains('.')
                    && !name.starts_with("pg_catalog.")
                    && !name.starts_with("information_schema.")
            }
            _ => referent == Referent::Type,
        };
        if is_users && stored_key(referent, &name).is_some_and(|it| !catalog.is_name_taken(&it)) {
            fail!(UNDEFINED_OBJECT, "\"{name}\" does not exist");
        }
    }
    Ok(trace.meaning)
}

/// The first text of `object` that does not mean what it did.
fn lost_text(before: &Catalog, after: &Catalog, object: &Object) -> Option<Place> {
    let old = before.owner_of(object.oid());
    let old_texts = old.map(texts_of).unwrap_or_default();
    let is_lost = |(place, text): &(Place, (String, Type))| {
        let meaning = meaning_of(after, object, *place, text);
        match old.filter(|_| old_texts.get(place) == Some(text)) {
            // The statement has written it.
            None => meaning.is_err(),
            Some(old) => meaning_of(before, old, *place, &old_texts[place])
                .is_ok_and(|was| !meaning.is_ok_and(|is| was.is_same(&is))),
        }
    };
    texts_of(object).into_iter().find(is_lost).map(|(place, _)| place)
}

/// Whether the text spells out a value of a type that has lost a field. PostgreSQL keeps such a text,
/// so no `CASCADE` may take it along.
fn has_lost_literal(catalog: &Catalog, object: &Object, place: Place) -> bool {
    const DATA_EXCEPTION: &str = "22";
    meaning_of(catalog, object, place, &texts_of(object)[&place])
        .is_err_and(|error| error.state.as_str().starts_with(DATA_EXCEPTION))
}

/// All that has changed, and what names that, directly or through views and routines.
fn concerned<'c>(before: &Catalog, after: &'c Catalog) -> Vec<&'c Object> {
    let mut unvisited = Vec::from_iter(after.names_changed_since(before));
    unvisited.sort_unstable();
    unvisited.dedup();
    let changed = unvisited.iter().filter_map(|name| after.relation(name).ok());
    let mut found = BTreeMap::from_iter(changed.map(|object| (object.key(), object)));
    while let Some(name) = unvisited.pop() {
        for dependent in after.dependents(name) {
            if found.insert(dependent.key(), dependent).is_none()
                && matches!(dependent, Object::View(_) | Object::Routine(_))
            {
                unvisited.push(dependent.name());
            }
        }
    }
    found.into_values().collect()
}

fn title(object: &Object, place: Place) -> String {
    let part = match (object, place) {
        (Object::Table(table), Place::Default(at)) => {
            format!("default value for column {}", table.columns[at].name)
        }
        (_, Place::Condition(_)) => "the condition of a trigger".to_owned(),
        (_, Place::Formula(_)) => "a check or an index".to_owned(),
        _ => return object.title(),
    };
    format!("{part} of {}", object.title())
}

impl Definer<'_, '_> {
    /// Deals with the texts whose meaning the changes since `before` would alter.
    pub(super) async fn keep_meanings(&mut self, before: &Catalog, fate: Fate<'_>) -> Flow<()> {
        loop {
            let after = self.executor.work.attempt.catalog.clone();
            let mut lost = Vec::new();
            for object in concerned(before, &after) {
                self.executor.tick().await?;
                lost.extend(lost_text(before, &after, object).map(|place| (object, place)));
            }
            if lost.is_empty() {
                return Ok(());
            }
            // A view may seem lost only because one that it reads has yet to be restated.
            let views = Vec::from_iter(lost.iter().filter_map(|it| restated(before, &after, it.0)));
            if views.is_empty() {
                for (object, place) in lost {
                    let fate =
                        if has_lost_literal(&after, object, place) { Fate::Refuse } else { fate };
                    self.give_up(object, place, fate).await?;
                }
            }
            for view in views {
                self.put_view(view, &Default::default()).await?;
            }
        }
    }

    async fn give_up(&mut self, object: &Object, place: Place, fate: Fate<'_>) -> Flow<()> {
        let dependent = title(object, place);
        let what = match fate {
            Fate::Refuse => unsupported!("a change that would alter the meaning of {dependent}"),
            Fate::Drop { what, cascade: false } => return Err(depended_on(what, &dependent).into()),
            Fate::Drop { what, cascade: true } => what,
        };
        // What was dropped before it may have changed it, or taken it along.
        let Some(object) = self.catalog().owner_of(object.oid()).cloned() else { return Ok(()) };
        match (&object, place) {
            (Object::Table(table), Place::Condition(oid)) => {
                self.drop_triggers(table, |trigger| trigger.oid == oid).await
            }
            (Object::Table(table), Place::Formula(oid)) => {
                self.drop_part(&table.name, oid, true).await
            }
            (Object::Table(table), Place::Default(at)) => {
                let mut table = Table::clone(table);
                if let Some(ColumnDefault::Identity { .. }) = table.columns[at].default.take() {
                    return Err(depended_on(what, &dependent).into());
                }
                self.executor.await_access(&table).await?;
                self.put_table(table).await
            }
            _ => {
                self.remove(&object).await?;
                Box::pin(self.drop_dependents(&object, true)).await
            }
        }
    }

    /// Has the stored texts that named a relation or an index in `before` name it by its new key. A view goes on
    /// knowing it by the old name, as an alias.
    pub(super) async fn follow_rename(
        &mut self,
        before: &Catalog,
        from: &str,
        to: &str,
    ) -> Flow<()> {
        let keys = Vec::from_iter(self.catalog().dependents(from).map(Object::key));
        for key in &keys {
            let mut object = self.catalog().object(key).expect("nothing is dropped here").clone();
            let unaliased = match &object {
                Object::View(view) if unqualified(from) != unqualified(to) => {
                    let items =
                        trace_view(before, view).map(|it| it.meaning.items).unwrap_or_default();
                    let items = items.into_iter().filter(|it| it.alias == unqualified(from));
                    items
                        .filter_map(|it| it.relation)
                        .filter(|it| it.1 == from)
                        .map(|it| it.0)
                        .collect()
                }
                _ => Vec::new(),
            };
            let respell = |referent, name: &str, position| {
                let is_it = stored_key(referent, name).is_some_and(|it| it == from);
                match referent {
                    Referent::Sequence if is_it => Some(regclass(&spell_fully(to))),
                    Referent::Relation if is_it && schema_of(name).is_some() => {
                        Some(spell_fully(to))
                    }
                    Referent::Alias if unaliased.contains(&position) => {
                        Some(format!(" {}", quote_identifier(unqualified(from))))
                    }
                    _ => None,
                }
            };
            let mut is_changed = false;
            for text in object.texts_mut() {
                let new = conclave_syntax::rewrite_at(text, respell)?;
                is_changed |= std::mem::replace(text, new) != *text;
            }
            if let Object::Table(table) = &mut object {
                is_changed |= Arc::make_mut(table).follow_sequence(from, to);
            }
            if is_changed {
                self.put_user(object).await?;
            }
        }
        self.list_uses_anew(&keys).await
    }

    /// For the views among these, once all their texts are as they will stay. One that fails is refused afterwards.
    pub(super) async fn list_uses_anew(&mut self, keys: &[ObjectKey]) -> Flow<()> {
        for key in keys {
            if let Some(Object::View(view)) = self.catalog().object(key).cloned()
                && trace_view(self.catalog(), &view).is_ok()
            {
                self.put_view(View::clone(&view), &Default::default()).await?;
            }
        }
        Ok(())
    }

    /// Stores an object whose texts have followed a change of something else.
    pub(super) async fn put_user(&mut self, object: Object) -> Flow<()> {
        let Object::Table(table) = object else {
            return self.executor.put_object(object).await;
        };
        self.executor.await_access(&table).await?;
        self.put_table(Table::clone(&table)).await
    }
}
