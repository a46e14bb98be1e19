//! From identifiers to objects and their names, and back.

use conclave_syntax::ast::{schema_of, unqualified};
use conclave_syntax::quote_identifier as quote;
use conclave_value::{DeclaredType, Result, Type, Value};

use super::deparse::Deparser;
use super::describe::{ARRAY_IN, DATABASE_OWNER, SYSTEM_SCHEMAS, schema_oid};
use super::parts::indexes;
use super::{ADMINISTRATOR_OID, RELATIONS};
use crate::catalog::{Catalog, Object, ObjectKey, Oid, Path, Routine, Table, beside, parse_name};
use crate::stop::{error, fail, unsupported};

pub(super) struct Lookup<'a> {
    pub catalog: &'a Catalog,
    pub administrator: &'a str,
}

impl<'a> Lookup<'a> {
    pub fn object(&self, oid: Oid) -> Option<&'a Object> {
        self.catalog.look_up_oid(oid).filter(|object| object.oid() == oid)
    }

    /// The table that has a part with this identifier.
    pub fn table(&self, oid: Oid) -> Option<&'a Table> {
        if let Object::Table(table) = self.catalog.look_up_oid(oid)? { Some(table) } else { None }
    }

    pub fn index(&self, oid: Oid) -> Option<(&'a Table, Path)> {
        let table = self.table(oid)?;
        Some((table, indexes(table).find(|&path| table.oid_of(path) == oid)?))
    }

    pub fn routine(&self, oid: Oid) -> Option<&'a Routine> {
        if let Object::Routine(routine) = self.object(oid)? { Some(routine) } else { None }
    }

    pub fn declared(&self, oid: Oid) -> Option<DeclaredType> {
        let own = match self.catalog.look_up_oid(oid) {
            None => return Type::from_oid(oid).filter(|_| oid != 0).map(Into::into),
            Some(Object::Domain(domain)) => return Some(domain.declared()),
            Some(object) => object.own_type()?,
        };
        [Some(own), own.array()]
            .into_iter()
            .flatten()
            .find(|base| base.oid() == oid)
            .map(Into::into)
    }

    pub fn comment(&self, oid: Oid, column: usize) -> Option<&'a str> {
        if let Some(extension) =
            crate::catalog::EXTENSIONS.iter().find(|it| (it.oid, 0) == (oid, column))
        {
            return self.catalog.schema_of_extension(extension).map(|_| extension.description);
        }
        match self.catalog.object(&ObjectKey::Comment(oid, column))? {
            Object::Comment(comment) => Some(&comment.text),
            _ => None,
        }
    }

    pub(crate) fn role_name(&self, oid: Oid) -> Option<&'a str> {
        let role = self.object(oid).filter(|it| matches!(it, Object::Role(_))).map(Object::name);
        let own = [(self.administrator, ADMINISTRATOR_OID), DATABASE_OWNER];
        role.or(own.into_iter().find(|it| it.1 == oid).map(|it| it.0))
    }

    /// Whether the bare name finds what has this identifier, if anything has.
    pub(crate) fn is_visible(&self, oid: Oid) -> Option<bool> {
        if let Some((table, path)) = self.index(oid) {
            return Some(self.catalog.is_visible(&beside(&table.name, table.name_of(path))));
        }
        let system = RELATIONS.iter().find(|it| it.oid == oid).map(|it| it.schema == "pg_catalog");
        let own = self.catalog.look_up_oid(oid).map(|it| self.catalog.is_visible(it.name()));
        own.or(system).or(Type::from_oid(oid).map(|_| true))
    }

    fn name(&self, kind: Type, oid: Oid) -> Option<String> {
        let deparser = Deparser { catalog: self.catalog, is_pretty: true };
        Some(match kind {
            Type::RegType => deparser.declared(self.declared(oid)?),
            Type::RegRole => quote(self.role_name(oid)?),
            Type::RegProc if oid == ARRAY_IN.1 => ARRAY_IN.0.to_owned(),
            Type::RegProc => self.catalog.spell(&self.routine(oid)?.name),
            Type::RegProcedure => {
                let routine = self.routine(oid)?;
                let types =
                    routine.input_types().into_iter().map(|it| deparser.declared(it.into()));
                format!(
                    "{}({})",
                    self.catalog.spell(&routine.name),
                    Vec::from_iter(types).join(",")
                )
            }
            Type::RegNamespace => match SYSTEM_SCHEMAS.iter().find(|it| it.1 == oid) {
                Some((name, _)) => (*name).to_owned(),
                None => quote(self.object(oid)?.name()),
            },
            _ if let Some((table, path)) = self.index(oid) => {
                self.catalog.spell(&beside(&table.name, table.name_of(path)))
            }
            _ => match RELATIONS.iter().find(|it| it.oid == oid) {
                Some(it) if it.schema == "pg_catalog" => it.name.to_owned(),
                Some(it) => format!("{}.{}", it.schema, it.name),
                None => self.catalog.spell(self.object(oid)?.name()),
            },
        })
    }

    /// A value of one of the `reg…` types.
    pub fn reference(&self, kind: Type, oid: Oid) -> Value {
        let nameless = || if oid == 0 { "-".to_owned() } else { oid.to_string() };
        Value::labeled(oid.into(), self.name(kind, oid).unwrap_or_else(nameless))
    }

    pub fn find(&self, kind: Type, text: &str) -> Result<Oid> {
        if let Some(oid) = text.parse().ok().or((text == "-").then_some(0)) {
            return Ok(oid);
        }
        self.find_by_name(kind, text)
    }

    /// Digits too are a name here.
    pub fn find_by_name(&self, kind: Type, text: &str) -> Result<Oid> {
        let (catalog, name) = (self.catalog, &*parse_name(text));
        if unqualified(name).is_empty() {
            fail!(SYNTAX_ERROR, "invalid name syntax");
        }
        Ok(match kind {
            Type::RegType => catalog.declared(&conclave_syntax::parse_type(text)?)?.oid(),
            Type::RegRole | Type::RegNamespace if schema_of(name).is_some() => {
                fail!(INVALID_NAME, "invalid name syntax")
            }
            Type::RegRole if name == self.administrator => ADMINISTRATOR_OID,
            Type::RegRole => {
                (catalog.object(&ObjectKey::Role(name.to_owned())).map(Object::oid))
                    .ok_or_else(|| error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist"))?
            }
            Type::RegNamespace => schema_oid(catalog, name)
                .ok_or_else(|| error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist"))?,
            Type::RegProc | Type::RegProcedure => self.find_routine(text)?,
            _ if let Some(it) =
                catalog.system_relation(schema_of(name), unqualified(name), false) =>
            {
                it.oid
            }
            _ => {
                let key = catalog.resolve(name);
                if unqualified(name).starts_with("pg_") && !catalog.is_name_taken(&key) {
                    unsupported!("the system catalog {name}");
                }
                let index = catalog.index(&key).and_then(|table| {
                    let is_it = |&path: &Path| table.name_of(path) == unqualified(&key);
                    indexes(table).find(is_it).map(|path| table.oid_of(path))
                });
                index.map_or_else(|| catalog.relation(&key).map(Object::oid), Ok)?
            }
        })
    }

    fn find_routine(&self, text: &str) -> Result<Oid> {
        match &*parse_name(text.split('(').next().unwrap_or(text)) {
            name if unqualified(name) == ARRAY_IN.0 => return Ok(ARRAY_IN.1),
            name if schema_of(name) == Some("pg_catalog") => {
                unsupported!("the identifier of a built-in function")
            }
            _ => {}
        }
        let wanted = conclave_syntax::parse_signature(text)?;
        let mut found = self.catalog.visible_routines(&wanted.name);
        if let Some(names) = &wanted.arguments {
            let types = names.iter().map(|name| Ok(self.catalog.declared(name)?.base));
            let types = types.collect::<Result<Vec<_>>>()?;
            found.retain(|routine| routine.input_types() == types);
        }
        match found[..] {
            [only] => Ok(only.oid),
            [] if conclave_value::is_built_in(&wanted.name) => {
                unsupported!("the identifier of a built-in function")
            }
            [] => fail!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist"),
            _ => fail!(AMBIGUOUS_FUNCTION, "more than one function named \"{text}\""),
        }
    }
}
