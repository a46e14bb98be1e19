//! Finds the rows of a system table by an identifier or a name, describing only the objects that can have them.
//!
//! **A look-up gives every row of the whole table that meets its condition.** It may give others too, since the
//! condition is still tested above it.

use std::collections::BTreeMap;

use conclave_value::{Function, Value, fuel};

use super::describe::Describer;
use super::{Rows, SessionView, SystemTable};
use crate::catalog::{Catalog, EXTENSIONS, Object, ObjectKey, Oid};
use crate::memory::Charge;
use crate::stop::Flow;

/// How the value of a column leads to the objects whose rows have it.
#[derive(Clone, Copy, PartialEq)]
pub enum KeyKind {
    /// The identifier of the object, or of a part of it.
    Own,
    /// The same, or 0 in the rows of any.
    OwnOrZero,
    /// That of a foreign key's parent, or 0.
    Parent,
    /// That of something which the object uses.
    Used,
    /// That of what has the comment.
    Commented,
    /// The name of the object or of a part, without its schema.
    Name,
}

const KEYS: &[(&str, &[(&str, KeyKind)])] = {
    use KeyKind::*;
    &[
        ("pg_attrdef", &[("oid", Own), ("adrelid", Own)]),
        ("pg_attribute", &[("attrelid", Own)]),
        ("pg_class", &[("oid", Own), ("relname", Name)]),
        (
            "pg_constraint",
            &[
                ("oid", Own),
                ("conrelid", OwnOrZero),
                ("contypid", OwnOrZero),
                ("confrelid", Parent),
                ("conname", Name),
            ],
        ),
        ("pg_depend", &[("objid", Own), ("refobjid", Used)]),
        ("pg_description", &[("objoid", Commented)]),
        ("pg_enum", &[("enumtypid", Own)]),
        ("pg_index", &[("indexrelid", Own), ("indrelid", Own)]),
        ("pg_namespace", &[("oid", Own), ("nspname", Name)]),
        ("pg_proc", &[("oid", Own), ("proname", Name)]),
        ("pg_sequence", &[("seqrelid", Own)]),
        ("pg_trigger", &[("oid", Own), ("tgrelid", Own), ("tgname", Name)]),
        ("pg_type", &[("oid", Own), ("typrelid", OwnOrZero), ("typname", Name)]),
    ]
};

pub(super) fn kind_of(table: &str, column: &str) -> Option<KeyKind> {
    let (_, keys) = KEYS.iter().find(|it| it.0 == table)?;
    keys.iter().find(|it| it.0 == column).map(|it| it.1)
}

/// The rows in which a column equals one of some values, or else is `LIKE` the one value.
pub struct Sought<'a> {
    pub column: usize,
    pub values: &'a [Value],
    pub like: Option<&'static Function>,
}

/// Where rows come from.
#[derive(Default)]
struct Sources<'c> {
    objects: BTreeMap<ObjectKey, &'c Object>,
    has_built_in: bool,
    is_everything: bool,
}

impl<'c> Sources<'c> {
    fn add(&mut self, objects: impl IntoIterator<Item = &'c Object>) {
        self.objects.extend(fuel::paced(objects, 64).map(|it| (it.key(), it)));
    }

    fn add_by_oid(&mut self, catalog: &'c Catalog, kind: KeyKind, oid: Oid) {
        let is_built_in = oid <= Catalog::LAST_SYSTEM_OID;
        match kind {
            KeyKind::OwnOrZero | KeyKind::Parent if oid == 0 => self.is_everything = true,
            KeyKind::Commented if is_built_in || EXTENSIONS.iter().any(|it| it.oid == oid) => {
                self.is_everything = true
            }
            KeyKind::Commented if catalog.owner_of(oid).is_some() => {
                self.add(catalog.comments_on(oid))
            }
            _ if is_built_in => self.has_built_in = true,
            _ => {
                let Some(owner) = catalog.owner_of(oid) else { return };
                self.add([owner]);
                match (kind, owner) {
                    (KeyKind::Parent, Object::Table(table)) => {
                        let children = catalog.referrers(table).iter();
                        self.add(children.filter_map(|it| catalog.owner_of(it.child.oid)))
                    }
                    // What uses a domain is not listed by its name.
                    (KeyKind::Used, Object::Domain(_)) => self.is_everything = true,
                    (KeyKind::Used, _) => self.add(catalog.dependents(owner.name())),
                    _ => {}
                }
            }
        }
    }
}

impl SystemTable {
    /// As [`Self::read`] gives them.
    pub fn look_up(
        &self,
        session: &dyn SessionView,
        earlier: Option<&Catalog>,
        Sought { column, values, like }: Sought,
        charge: &mut Charge,
    ) -> Flow<Value> {
        self.note_reading(session);
        let catalog = &earlier.unwrap_or(session.catalog()).ignoring_absences();
        let description = catalog.description();
        let kind = self.columns[column].key.expect("the planner takes only keys");
        let accepts = |own: &Value| match like {
            // What is wrong with a pattern is left to the condition.
            Some(like) => like
                .call(&[own.clone(), values[0].clone()], session.context())
                .map_or(true, |it| it.is_true()),
            None => fuel::note(values.len()) && values.contains(own),
        };
        let mut sources = Sources::default();
        for value in values {
            if let Value::Int(oid) = value {
                sources.add_by_oid(catalog, kind, *oid as Oid);
            } else if let Some(name) = value.as_str() {
                // An array's type has the name of its elements, after an underscore.
                let (has_arrays, is_prefix) = (self.name == "pg_type", like.is_some());
                let name = if is_prefix {
                    name.split(['%', '_', '\\']).next().unwrap_or(name)
                } else {
                    name
                };
                sources.has_built_in = true;
                sources.is_everything |= has_arrays && is_prefix && name.is_empty();
                let element = name.strip_prefix('_').filter(|_| has_arrays);
                let may_be_cut =
                    name.len() + char::MAX.len_utf8() > conclave_syntax::NAME_LENGTH_MAX;
                sources.add(
                    element.into_iter().flat_map(|it| catalog.namesakes(it, may_be_cut, |_| true)),
                );
                sources.add(catalog.namesakes(name, is_prefix, |it| accepts(&Value::text(it))));
            }
        }
        let mut lists = Vec::new();
        if sources.is_everything {
            lists.push(self.read(session, earlier, charge)?);
        } else {
            let describer = || Describer {
                catalog,
                administrator: session.administrator(),
                rows: Rows::of(self),
            };
            if sources.has_built_in {
                lists.push(self.built_in.get_or_init(|| describer().rows_of_built_in()).clone());
                lists.extend(
                    (self.name == "pg_namespace").then(|| describer().rows_of_public_schema()),
                );
            }
            for (key, object) in sources.objects {
                let (key, payer) = ((self.name, Some(key)), (session, &mut *charge));
                lists.push(description.rows(key, payer, |_| describer().rows_of(object))?);
            }
        }
        let rows = lists.iter().flat_map(|it| it.items().unwrap_or_default());
        let is_sought = |row: &&Value| row.items().is_some_and(|it| accepts(&it[column]));
        Ok(Value::list(rows.filter(is_sought).cloned()))
    }
}
