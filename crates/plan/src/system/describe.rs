//! The rows of the system tables. One walk of the catalog serves for any of them.

use std::sync::LazyLock;

use conclave_syntax::ast::{ReferentialAction, schema_of, unqualified};
use conclave_value::{Collation, Context, DeclaredType, Result, Shape, Type, UserType, Value};

use super::parts::{Constraint, Kind, constraints, indexes};
use super::{ADMINISTRATOR_OID, Definition, PUBLIC_OID, RELATIONS, Rows, deparse, oid_of};
use crate::catalog::{
    Audience, Catalog, Class, ColumnDefault, Defaults, Domain, EXTENSIONS, KnownExtension, Object,
    Oid, PLPGSQL, Path, Routine, STATEMENT_STATISTICS, Sequence, Table, Trigger, View,
    is_temporary, names_in, schema_name, spell_fully,
};
use crate::configuration::Configuration;

pub(super) const SYSTEM_SCHEMAS: [(&str, Oid); 3] =
    [("pg_catalog", 11), ("information_schema", 13000), ("public", PUBLIC_OID)];
pub(super) const ARRAY_IN: (&str, Oid) = ("array_in", 750);
pub(super) const DATABASE_OWNER: (&str, Oid) = ("pg_database_owner", 6171);
const LANGUAGES: [(&str, Oid); 2] = [("plpgsql", 13001), ("sql", 14)];
const HEAP: Oid = 2;
const BTREE: Oid = 403;
const GIN: Oid = 2742;
const DEFAULT_COLLATION: Oid = 100;
const C_COLLATION: Oid = 950;

/// Stands for the type of any table's rows.
static ANY_ROW: LazyLock<Type> =
    LazyLock::new(|| UserType::new(1, "", Shape::Row(Vec::new())).intern());

/// Adds a row to a table, if that is the one being made.
macro_rules! put {
    ($describer:expr, $table:ident, $($columns:tt)*) => {
        if $describer.rows.table.name == stringify!($table) {
            super::add!($describer.rows, $($columns)*);
        }
    };
}
pub(super) use put;

pub(super) fn schema_oid(catalog: &Catalog, name: &str) -> Option<Oid> {
    let own = SYSTEM_SCHEMAS.iter().find(|(own, _)| *own == name).map(|(_, oid)| *oid);
    own.or_else(|| Some(catalog.schema(name)?.oid))
}

fn vector(base: Type, numbers: impl Iterator<Item = usize>) -> Result<Value> {
    let numbers: Vec<_> = numbers.map(|number| number.to_string()).collect();
    Value::from_text(base, &numbers.join(" "), &Context::default())
}

fn numbered(columns: &[usize]) -> Vec<usize> {
    columns.iter().map(|column| column + 1).collect()
}

/// Each type has one, which is its default. The others' identifiers follow that for enums.
fn operator_class(base: Type) -> Oid {
    let base = if base == Type::Varchar { Type::Text } else { base };
    10000 + Type::BUILT_IN.iter().position(|it| *it == base).unwrap_or(0) as Oid
}

fn collation(declared: impl Into<DeclaredType>) -> Oid {
    let declared = declared.into();
    match declared.base.element().unwrap_or(declared.base) {
        base if base == Type::Name || declared.collation() == Collation::Ascii => C_COLLATION,
        base if base.is_string() => DEFAULT_COLLATION,
        _ => 0,
    }
}

fn storage(base: Type) -> &'static str {
    match base {
        Type::Numeric => "m",
        _ if base.size() == -1 => "x",
        _ => "p",
    }
}

/// Like any name, it is cut to the greatest length.
fn array_name(element: &str) -> String {
    format!("_{}", &element[..element.floor_char_boundary(conclave_syntax::NAME_LENGTH_MAX - 1)])
}

fn category(base: Type) -> &'static str {
    match base {
        Type::Bool => "B",
        Type::Array(_) | Type::Int2Vector | Type::OidVector => "A",
        Type::Date | Type::Time | Type::Timestamp | Type::TimestampTz => "D",
        Type::Interval => "T",
        Type::Inet => "I",
        Type::Bit | Type::VarBit => "V",
        Type::Numeric | Type::Float4 | Type::Float8 | Type::Oid => "N",
        Type::Unknown => "X",
        Type::Record | Type::Void => "P",
        Type::User(_) => base.labels().map_or("C", |_| "E"),
        _ if base.is_integer() || base.is_reference() => "N",
        _ if base.is_string() => "S",
        _ if base.is_pseudo() => "P",
        _ => "U",
    }
}

fn assignments(defaults: &Defaults) -> Vec<String> {
    let assign = |(name, value): &(String, _)| format!("{}={value}", Configuration::spelling(name));
    defaults.settings.iter().map(assign).collect()
}

fn persistence(key: &str) -> &'static str {
    if is_temporary(schema_name(key)) { "t" } else { "p" }
}

fn action_letter(action: ReferentialAction) -> &'static str {
    match action {
        ReferentialAction::NoAction => "a",
        ReferentialAction::Restrict => "r",
        ReferentialAction::Cascade => "c",
        ReferentialAction::SetNull => "n",
        ReferentialAction::SetDefault => "d",
    }
}

/// The system table that lists an object, and its identifier there.
fn address(object: &Object) -> (Oid, Oid) {
    match object {
        Object::Type(base) => (oid_of("pg_type"), base.oid()),
        Object::Domain(domain) => (oid_of("pg_type"), domain.declared().oid()),
        Object::Routine(routine) => (oid_of("pg_proc"), routine.oid),
        _ => (oid_of("pg_class"), object.oid()),
    }
}

pub(super) struct Describer<'a> {
    pub catalog: &'a Catalog,
    pub administrator: &'a str,
    pub rows: Rows<'a>,
}

impl Describer<'_> {
    /// After each object, `pay` is told how many bytes the rows take.
    pub(crate) fn walk(&mut self, pay: &mut dyn FnMut(usize) -> Result<()>) -> Result<()> {
        self.built_in();
        self.public_schema();
        self.catalog
            .objects()
            .try_for_each(|it| self.object(it).and_then(|()| pay(self.rows.bytes)))
    }

    /// For a table with keys, whose built-in rows are the same in every catalog.
    pub(super) fn rows_of_built_in(mut self) -> Value {
        self.built_in();
        self.rows.into_value()
    }

    pub(super) fn rows_of_public_schema(mut self) -> Value {
        self.public_schema();
        self.rows.into_value()
    }

    pub(super) fn rows_of(mut self, object: &Object) -> Result<Value> {
        self.object(object).map(|()| self.rows.into_value())
    }

    fn stored_settings(&mut self, defaults: &Defaults) {
        let Audience { role, is_in_database } = defaults.audience;
        let database = if is_in_database { super::DATABASE_OID } else { 0 };
        put!(self, pg_db_role_setting, setdatabase: database, setrole: role.unwrap_or(0),
            setconfig: assignments(defaults));
    }

    fn publication(&mut self, it: &crate::catalog::Publication) {
        let [inserts, updates, deletes, truncates] =
            crate::replication::Action::ALL.map(|action| it.actions.contains(&action));
        put!(self, pg_publication, oid: it.oid, pubname: &it.name, puballtables: it.is_for_all_tables,
            pubinsert: inserts, pubupdate: updates, pubdelete: deletes, pubtruncate: truncates);
    }

    fn extension(&mut self, it: &KnownExtension) {
        let (schema, is_language) = (self.catalog.schema_of_extension(it), it.name == PLPGSQL);
        put!(self, pg_available_extension_versions, name: it.name, version: it.version, installed: schema.is_some(),
            trusted: it.name != STATEMENT_STATISTICS, relocatable: !is_language, schema: is_language.then_some("pg_catalog"),
            comment: it.description);
        let Some(schema) = schema else { return };
        put!(self, pg_extension, oid: it.oid, extname: it.name, extversion: it.version,
            extnamespace: schema_oid(self.catalog, &schema), extrelocatable: it.name != PLPGSQL);
        put!(self, pg_description, objoid: it.oid, classoid: oid_of("pg_extension"), description: it.description);
    }

    pub(super) fn defaults(&self, role: Oid) -> Option<Vec<String>> {
        let audience = Audience { role: Some(role), is_in_database: false };
        self.catalog.defaults(audience).map(|it| assignments(it))
    }

    fn built_in(&mut self) {
        for (name, oid) in &SYSTEM_SCHEMAS[..2] {
            put!(self, pg_namespace, oid: *oid, nspname: *name);
        }
        let (role, owner) = DATABASE_OWNER;
        put!(self, pg_roles, oid: owner, rolname: role, rolsuper: false, rolcanlogin: false, rolconnlimit: -1);
        put!(self, pg_authid, oid: owner, rolname: role, rolsuper: false, rolcanlogin: false, rolconnlimit: -1);
        put!(self, pg_authid, oid: ADMINISTRATOR_OID, rolname: self.administrator, rolsuper: true,
            rolcanlogin: true, rolconnlimit: -1, rolcreaterole: true, rolreplication: true);
        for (name, oid) in LANGUAGES {
            put!(self, pg_language, oid: oid, lanname: name, lanispl: name != "sql", lanpltrusted: true);
        }
        put!(self, pg_collation, oid: DEFAULT_COLLATION, collname: "default", collprovider: "d");
        put!(self, pg_collation, oid: C_COLLATION, collname: "C", collprovider: "c", collcollate: "C", collctype: "C");
        put!(self, pg_am, oid: HEAP, amname: "heap", amtype: "t");
        put!(self, pg_am, oid: GIN, amname: "gin", amtype: "i");
        put!(self, pg_am, oid: BTREE, amname: "btree", amtype: "i");
        for &base in Type::BUILT_IN.iter().filter(|it| **it != Type::Varchar) {
            let name = if base == Type::Unknown { "enum" } else { base.internal_name() };
            put!(self, pg_opclass, oid: operator_class(base), opcname: format!("{name}_ops"), opcintype: base.oid());
        }
        put!(self, pg_tablespace, oid: 1663, spcname: "pg_default");
        if matches!(
            self.rows.table.name,
            "pg_extension" | "pg_description" | "pg_available_extension_versions"
        ) {
            EXTENSIONS.iter().for_each(|it| self.extension(it));
        }
        put!(self, pg_description, objoid: PUBLIC_OID, classoid: oid_of("pg_namespace"),
            description: "standard public schema");
        put!(self, pg_roles, oid: ADMINISTRATOR_OID, rolname: self.administrator, rolsuper: true,
            rolcanlogin: true, rolconnlimit: -1, rolcreaterole: true, rolreplication: true,
            rolconfig: self.defaults(ADMINISTRATOR_OID));
        Type::BUILT_IN
            .iter()
            .for_each(|&base| self.type_and_array(base, SYSTEM_SCHEMAS[0].1, ADMINISTRATOR_OID));
        for relation in RELATIONS.iter() {
            let columns = match &relation.definition {
                Definition::Table(table) => &table.columns[..],
                Definition::View(_) => &[],
            };
            put!(self, pg_class, oid: relation.oid, relname: relation.name, relnatts: columns.len(),
                relnamespace: schema_oid(self.catalog, relation.schema),
                relkind: if columns.is_empty() { "v" } else { "r" });
            self.attributes(relation.oid, columns.iter().map(|it| (it.name, it.base.into())));
        }
    }

    fn namespace(&self, key: &str) -> Oid {
        schema_oid(self.catalog, schema_name(key)).unwrap_or_default()
    }

    fn depend(&mut self, (class, oid): (Oid, Oid), on: &Object, column: usize, kind: &str) {
        put!(self, pg_depend, classid: class, objid: oid, refclassid: address(on).0,
            refobjid: address(on).1, refobjsubid: column, deptype: kind);
    }

    fn depend_on_name(&mut self, dependent: (Oid, Oid), name: &str) {
        let routines = self.catalog.overloads(name).iter().cloned().map(Object::Routine);
        let all = routines.chain(self.catalog.relation(name).ok().cloned());
        for used in all.filter(|used| address(used) != dependent) {
            self.depend(dependent, &used, 0, "n");
        }
    }

    fn depend_on_text(&mut self, dependent: (Oid, Oid), text: &str) {
        names_in(text).iter().for_each(|name| self.depend_on_name(dependent, name));
    }

    /// A dump makes a view that needs a primary key in two steps, if it has a rule that needs the key.
    fn rule(&mut self, object: &Object, view: &View) {
        let Ok(trace) = crate::bind::trace_view(self.catalog, view) else { return };
        let items =
            trace.meaning.items.iter().filter(|it| trace.grouped_by_key.contains(&it.alias));
        let tables = items.filter_map(|it| self.catalog.table(&it.relation.as_ref()?.1).ok());
        let keys = Vec::from_iter(tables.filter(|it| !it.key.is_empty()).map(|it| it.key_oid + 1));
        if keys.is_empty() {
            return;
        }
        let (class, oid) = (oid_of("pg_rewrite"), view.oid + 3);
        put!(self, pg_rewrite, oid: oid, rulename: "_RETURN", ev_class: view.oid, ev_type: "1",
            ev_enabled: "O", is_instead: true);
        self.depend((class, oid), object, 0, "i");
        for key in keys {
            put!(self, pg_depend, classid: class, objid: oid, refclassid: oid_of("pg_constraint"), refobjid: key);
        }
    }

    fn object(&mut self, object: &Object) -> Result<()> {
        let (oid, key) = (object.oid(), object.name());
        if self.rows.table.name == "pg_depend" && !matches!(object, Object::Sequence(_)) {
            for domain in
                object.declarations().into_iter().filter_map(|it| self.catalog.domain_of(it))
            {
                self.depend_on_name(address(object), &domain.name);
            }
            let is_table = matches!(object, Object::Table(_));
            if !is_table {
                for text in object.clone().texts_mut() {
                    self.depend_on_text(address(object), text);
                }
            }
            for name in object.prerequisites() {
                // A trigger's function is needed by the trigger, not by its table.
                if !is_table || self.catalog.is_name_taken(name) {
                    self.depend_on_name(address(object), name);
                }
            }
        }
        if self.rows.table.name == "pg_type" {
            self.own_type(object);
        }
        match object {
            Object::Table(table) => self.table(object, table)?,
            Object::View(view) => {
                if matches!(self.rows.table.name, "pg_depend" | "pg_rewrite") {
                    self.rule(object, view);
                }
                put!(self, pg_class, oid: oid, relname: unqualified(key), relpersistence: persistence(key),
            relkind: "v", reltype: oid + 1,
                    relnamespace: self.namespace(key), relnatts: view.columns.len(),
                    relowner: self.owner(&view.grants), relacl: self.access(Class::Relation, &view.grants));
                self.attributes(oid, view.columns.iter().map(|it| (&*it.name, it.declared)));
            }
            Object::Type(base) if let Some(fields) = base.fields() => {
                put!(self, pg_class, oid: oid, relname: unqualified(key), relkind: "c", reltype: oid + 1, relowner: self.owner_of(object),
                    relnamespace: self.namespace(key), relnatts: fields.len());
                self.attributes(oid, fields.iter().map(|(name, declared)| (&**name, *declared)));
            }
            Object::Type(base) => {
                for (at, label) in base.labels().into_iter().flatten().enumerate() {
                    put!(self, pg_enum, oid: base.oid(), enumtypid: base.oid(), enumlabel: &*label.label,
                        enumsortorder: Value::from_text(Type::Float4, &(at + 1).to_string(), &Context::default())?);
                }
            }
            Object::Domain(domain) => self.domain(domain, self.owner_of(object)),
            Object::Acl(acl) => self.default_privileges(acl),
            Object::Sequence(sequence) => self.sequence(object, sequence)?,
            Object::Routine(routine) => self.routine(routine)?,
            Object::Schema(schema) => {
                put!(self, pg_namespace, oid: oid, nspname: key, nspowner: self.owner(&schema.grants),
                    nspacl: self.access(Class::Schema, &schema.grants));
            }
            Object::Role(role) if role.name != self.administrator => self.role(role),
            Object::Publication(it) => self.publication(it),
            Object::Defaults(defaults) => self.stored_settings(defaults),
            Object::Comment(it) => {
                put!(self, pg_description, objoid: it.oid, classoid: it.class, objsubid: it.column,
                    description: &it.text);
            }
            _ => {}
        }
        Ok(())
    }

    fn own_type(&mut self, object: &Object) {
        let (like, oid) = match object {
            Object::Type(base) => (*base, None),
            // A row's own type would be interned for good, and temporary tables never stop coming.
            Object::Table(_) | Object::View(_) => (*ANY_ROW, Some(object.oid() + 1)),
            _ => return,
        };
        let (namespace, owner) = (self.namespace(object.name()), self.owner_of(object));
        self.named_type(like, (unqualified(object.name()), oid), namespace, owner);
    }

    fn type_and_array(&mut self, element: Type, namespace: Oid, owner: Oid) {
        self.named_type(element, (unqualified(element.internal_name()), None), namespace, owner)
    }

    /// One that is like `element`, but has this name. If it has an identifier of its own, its array has the next.
    fn named_type(
        &mut self,
        element: Type,
        (name, own): (&str, Option<Oid>),
        namespace: Oid,
        owner: Oid,
    ) {
        let oid_of = |base: Type| own.map_or(base.oid(), |own| own + Oid::from(base != element));
        for base in [element].into_iter().chain(element.array()) {
            let (is_array, category) = (base != element, category(base));
            let (input, oid) = if is_array { ARRAY_IN } else { ("-", 0) };
            put!(self, pg_type, oid: oid_of(base), typnamespace: namespace, typowner: owner, typlen: i32::from(base.size()),
                typname: if is_array { array_name(name) } else { name.to_owned() },
                typtype: if "CEP".contains(category) { category.to_lowercase() } else { "b".to_owned() },
                typcategory: category, typbyval: (1..=8).contains(&base.size()), typdelim: ",",
                typrelid: if category == "C" { oid_of(base) - 1 } else { 0 },
                typelem: base.element().map_or(0, oid_of), typarray: base.array().map_or(0, oid_of),
                typinput: Value::labeled(oid.into(), input), typstorage: storage(base),
                typcollation: collation(base));
        }
    }

    fn domain(&mut self, it: &Domain, owner: Oid) {
        let (oid, base, namespace) = (it.declared().oid(), it.over.base, self.namespace(&it.name));
        let default = it.default.as_deref().map(deparse::enclosed);
        put!(self, pg_type, oid: oid, typname: unqualified(&it.name), typnamespace: namespace, typtype: "d", typowner: owner,
            typlen: i32::from(base.size()), typbyval: (1..=8).contains(&base.size()), typcategory: category(base),
            typdelim: ",", typstorage: storage(base), typcollation: collation(base), typnotnull: it.not_null,
            typbasetype: it.over.oid(), typtypmod: it.over.wire_modifier(), typndims: i32::from(base.element().is_some()),
            typdefault: default.as_ref(), typdefaultbin: default.as_ref());
        for check in &it.checks {
            put!(self, pg_constraint, oid: check.oid, conname: &check.name, contype: "c", connamespace: namespace,
                contypid: oid, convalidated: !check.is_unproven, conbin: format!("({})", deparse::bare(&check.condition.text)),
                confupdtype: " ", confdeltype: " ", confmatchtype: " ");
        }
    }

    fn attributes<'n>(
        &mut self,
        relation: Oid,
        columns: impl Iterator<Item = (&'n str, DeclaredType)>,
    ) {
        for (at, (name, declared)) in columns.enumerate() {
            self.attribute((relation, at), name, declared, (false, None), None);
        }
    }

    fn attribute(
        &mut self,
        (relation, at): (Oid, usize),
        name: &str,
        declared: DeclaredType,
        (not_null, default): (bool, Option<&ColumnDefault>),
        access: Option<Vec<String>>,
    ) {
        let identity = match default {
            Some(ColumnDefault::Identity { always, .. }) => {
                if *always {
                    "a"
                } else {
                    "d"
                }
            }
            _ => "",
        };
        let base = declared.base;
        put!(self, pg_attribute, attrelid: relation, attname: name, attnum: at + 1, atttypid: declared.oid(),
            attlen: i32::from(base.size()), atttypmod: declared.wire_modifier(), attnotnull: not_null,
            attndims: i32::from(base.element().is_some()), attstorage: storage(base), attalign: "i",
            atthasdef: default.is_some() && identity.is_empty(), attidentity: identity,
            attgenerated: if matches!(default, Some(ColumnDefault::Generated(_))) { "s" } else { "" },
            attcollation: collation(declared), attacl: access);
    }

    fn table(&mut self, object: &Object, table: &Table) -> Result<()> {
        let has_triggers = !(table.triggers.is_empty()
            && table.foreign_keys.is_empty()
            && self.catalog.referrers(table).is_empty());
        put!(self, pg_class, oid: table.oid, relname: unqualified(&table.name), relpersistence: persistence(&table.name),
            relkind: "r", relam: HEAP, relowner: self.owner(&table.grants),
            relnamespace: self.namespace(&table.name), reltype: table.oid + 1,
            relreplident: if table.logs_old_rows() { "f" } else { "d" },
            relhasindex: indexes(table).next().is_some(), relnatts: table.columns.len(), reloptions: table.options(),
            relrowsecurity: table.has_row_security,
            relchecks: table.checks.len(), relhastriggers: has_triggers, relacl: self.access(Class::Relation, &table.grants));
        for publication in table.publishing.publications.iter().filter(|it| !it.is_for_all_tables) {
            // No object has so great an identifier.
            let oid = Oid::MAX - self.rows.rows.len() as Oid;
            put!(self, pg_publication_rel, oid: oid, prpubid: publication.oid, prrelid: table.oid);
        }
        for (at, column) in table.columns.iter().enumerate() {
            if column.is_dropped {
                put!(self, pg_attribute, attrelid: table.oid, attnum: at + 1, attisdropped: true, attlen: 4,
                    attname: format!("........pg.dropped.{}........", at + 1), attstorage: "p", attalign: "i");
                continue;
            }
            let default = column.default.as_ref().filter(|_| !column.has_idle_default());
            self.attribute(
                (table.oid, at),
                &column.name,
                column.declared,
                (column.not_null, default),
                self.access_to_column(table, at),
            );
            let Some(text) = deparse::default(table, column)? else { continue };
            put!(self, pg_attrdef, oid: column.oid, adrelid: table.oid, adnum: at + 1, adbin: &text);
            if self.rows.table.name == "pg_depend" {
                let own = (oid_of("pg_attrdef"), column.oid);
                self.depend_on_text(own, &text);
                self.depend(own, object, at + 1, "a");
            }
        }
        indexes(table).try_for_each(|path| self.index(table, path))?;
        constraints(table).try_for_each(|constraint| self.constraint(table, &constraint))?;
        table.triggers.iter().try_for_each(|trigger| self.trigger(table, trigger))
    }

    fn index(&mut self, table: &Table, path: Path) -> Result<()> {
        let (oid, index) = (table.oid_of(path), table.index(path));
        let parts = deparse::index_parts(table, path)?;
        put!(self, pg_class, oid: oid, relname: table.name_of(path), relpersistence: persistence(&table.name),
            relkind: "i", relowner: self.owner(&table.grants),
            relam: if index.is_some_and(|it| it.is_inverted()) { GIN } else { BTREE },
            relnamespace: self.namespace(&table.name), relnatts: parts.len());
        self.attributes(
            oid,
            parts.iter().map(|part| match part.column {
                Some(column) => (&*table.columns[column].name, table.columns[column].declared),
                None => ("expr", part.base.into()),
            }),
        );
        let expressions: Vec<_> =
            parts.iter().filter(|it| it.column.is_none()).map(|it| &*it.text).collect();
        let predicate = index.and_then(|index| index.predicate.as_ref());
        let option = |remark: &str| {
            let is_descending = remark.contains("DESC");
            let has_nulls_first =
                remark.contains("FIRST") || is_descending && !remark.contains("LAST");
            usize::from(is_descending) + 2 * usize::from(has_nulls_first)
        };
        put!(self, pg_index, indexrelid: oid, indrelid: table.oid, indnatts: parts.len(),
            indnkeyatts: parts.len(), indisunique: table.is_unique(path), indisprimary: index.is_none(),
            indnullsnotdistinct: index.is_some_and(|it| it.has_equal_nulls),
            indkey: vector(Type::Int2Vector, parts.iter().map(|it| it.column.map_or(0, |at| at + 1)))?,
            indcollation: vector(Type::OidVector, parts.iter().map(|it| collation(it.base) as usize))?,
            indclass: vector(Type::OidVector, parts.iter().map(|it| operator_class(it.base) as usize))?,
            indoption: vector(Type::Int2Vector, parts.iter().map(|it| option(it.remark)))?,
            indexprs: (!expressions.is_empty()).then(|| expressions.join(", ")),
            indpred: predicate.map(|it| deparse::formula(table, it)).transpose()?.map(|it| format!("({it})")));
        Ok(())
    }

    fn constraint(&mut self, table: &Table, constraint: &Constraint) -> Result<()> {
        if self.rows.table.name != "pg_constraint" {
            return Ok(());
        }
        let (mut index, mut parent, mut foreign, mut check) = (0, 0, None, None);
        let (letter, columns, deferral, is_unproven) = match constraint.kind {
            Kind::Key(path) => {
                index = table.oid_of(path);
                let letter = if path == Path::Primary { "p" } else { "u" };
                (letter, numbered(table.columns_of(path)), Default::default(), false)
            }
            Kind::Check(it) => {
                check = Some(format!("({})", deparse::formula(table, &it.condition)?));
                let columns = it.condition.columns.iter().map(|(_, at)| at + 1).collect();
                ("c", columns, Default::default(), it.is_unproven)
            }
            Kind::Foreign(key) => {
                let other = self.catalog.table(&key.parent)?;
                index = other.unique_path_on(&key.parent_columns).map_or(0, |it| other.oid_of(it));
                (parent, foreign) = (other.oid, Some(key));
                ("f", numbered(&key.columns), key.deferral, key.is_unproven)
            }
            Kind::Trigger(trigger) => ("t", Vec::new(), trigger.deferral, false),
        };
        put!(self, pg_constraint, oid: constraint.oid, conname: constraint.name, contype: letter,
            connamespace: self.namespace(&table.name), conrelid: table.oid, conindid: index, confrelid: parent,
            condeferrable: deferral.is_deferrable, condeferred: deferral.is_initially_deferred,
            convalidated: !is_unproven, connoinherit: check.is_none(), conbin: check,
            conkey: (!columns.is_empty()).then_some(columns), confkey: foreign.map(|it| numbered(&it.parent_columns)),
            confupdtype: foreign.map_or(" ", |it| action_letter(it.on_update)),
            confdeltype: foreign.map_or(" ", |it| action_letter(it.on_delete)),
            confmatchtype: foreign.map_or(" ", |_| "s"));
        Ok(())
    }

    fn trigger(&mut self, table: &Table, trigger: &Trigger) -> Result<()> {
        let events =
            deparse::EVENTS.iter().map(|event| trigger.events.iter().any(|it| it == event));
        let bits = [trigger.is_for_each_row, trigger.is_before].into_iter().chain(events);
        if let (Some(text), "pg_depend") = (&trigger.condition, self.rows.table.name) {
            self.depend_on_text((oid_of("pg_trigger"), trigger.oid), text);
        }
        put!(self, pg_trigger, oid: trigger.oid, tgrelid: table.oid, tgname: &trigger.name,
            tgfoid: self.catalog.trigger_function(&trigger.function).map(|it| it.oid),
            tgtype: bits.rev().fold(0, |all, bit| 2 * all + i32::from(bit)),
            tgenabled: if trigger.is_enabled { "O" } else { "D" }, tgnargs: trigger.arguments.len(),
            tgconstraint: if trigger.is_constraint { trigger.oid + 1 } else { 0 },
            tgdeferrable: trigger.deferral.is_deferrable, tginitdeferred: trigger.deferral.is_initially_deferred,
            tgattr: vector(Type::Int2Vector, numbered(&trigger.columns).into_iter())?,
            tgqual: trigger.condition.as_ref());
        Ok(())
    }

    fn sequence(&mut self, object: &Object, it: &Sequence) -> Result<()> {
        let table = it.owner.as_ref().map(|(table, _)| self.catalog.table(table)).transpose()?;
        let grants = it.grants.under(table.and_then(|table| table.grants.owner()));
        put!(self, pg_class, oid: it.oid, relname: unqualified(&it.name), relpersistence: persistence(&it.name),
            relkind: "S", relnatts: 3, relowner: self.owner(&grants),
            relnamespace: self.namespace(&it.name), relacl: self.access(Class::Sequence, &grants));
        for (at, (name, base)) in Sequence::COLUMNS.into_iter().enumerate() {
            self.attribute((it.oid, at), name, base.into(), (true, None), None);
        }
        put!(self, pg_sequence, seqrelid: it.oid, seqtypid: it.base.oid(), seqstart: it.start, seqcycle: it.cycle,
            seqincrement: it.increment, seqmax: it.maximum, seqmin: it.minimum, seqcache: it.cache);
        if let Some((table, column)) = &it.owner {
            let default = &self.catalog.table(table)?.columns[*column].default;
            let is_identity = matches!(default, Some(ColumnDefault::Identity { sequence, .. }) if *sequence == it.name);
            let kind = if is_identity { "i" } else { "a" };
            self.depend(address(object), self.catalog.relation(table)?, column + 1, kind);
        }
        Ok(())
    }

    fn routine(&mut self, it: &Routine) -> Result<()> {
        let all = || it.parameters.iter();
        let modes = Vec::from_iter(all().map(|it| match (it.is_input, it.is_output) {
            _ if it.is_variadic => "v",
            _ if it.is_column => "t",
            (true, true) => "b",
            (true, false) => "i",
            (false, _) => "o",
        }));
        let (inputs, has_modes) = (it.input_types(), modes.iter().any(|mode| *mode != "i"));
        let names = Vec::from_iter(all().map(|it| it.name.as_deref().unwrap_or_default()));
        put!(self, pg_proc, oid: it.oid, proname: unqualified(&it.name), pronamespace: self.namespace(&it.name),
            prolang: LANGUAGES[usize::from(it.is_sql)].1, prokind: if it.is_procedure { "p" } else if it.aggregate.is_some() { "a" } else { "f" },
            prosecdef: it.security_definer, proisstrict: it.strict, proretset: it.returns_set,
            provolatile: if it.immutable { "i" } else if it.volatile { "v" } else { "s" },
            prorows: Value::from_text(Type::Float4, if it.returns_set { "1000" } else { "0" }, &Context::default())?,
            provariadic: all().find(|it| it.is_variadic).and_then(|it| it.base.element()).map_or(0, Type::oid),
            pronargs: inputs.len(), pronargdefaults: all().filter(|it| it.default.is_some()).count(),
            prorettype: deparse::result_type(it).oid(),
            proargtypes: vector(Type::OidVector, it.declared_parameters().filter(|it| it.0.is_input).map(|it| it.1.oid() as usize))?,
            proallargtypes: has_modes.then(|| Vec::from_iter(it.declared_parameters().map(|it| it.1.oid()))),
            proargmodes: has_modes.then_some(modes), proargnames: names.iter().any(|it| !it.is_empty()).then_some(names),
            prosrc: &it.body, proowner: self.owner(&it.grants), proacl: self.access(Class::Routine, &it.grants),
            proconfig: it.search_path.as_ref().map(|path| vec![format!("search_path={path}")]));
        if let Some(aggregate) = &it.aggregate {
            let function_name =
                |it: &str| if schema_of(it).is_some() { spell_fully(it) } else { it.to_owned() };
            put!(self, pg_aggregate, aggfnoid: it.oid, aggtransfn: function_name(&aggregate.step),
                aggfinalfn: aggregate.finish.as_deref().map_or("-".to_owned(), function_name),
                aggtranstype: aggregate.state.oid(), agginitval: aggregate.initial.as_deref());
        }
        Ok(())
    }
}
