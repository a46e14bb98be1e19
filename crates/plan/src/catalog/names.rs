//! Schemas, and what a name means under a search path.
//!
//! An object is kept under its *key*: its bare name in `public`, and its qualified name elsewhere.
//! Every name that a client writes goes through [`Catalog::resolve`] or one of its relatives, and
//! all other lookups take keys.

use std::borrow::Cow;
use std::sync::Arc;

use conclave_syntax::ast::{TEMPORARY, TypeName, qualified, schema_of, unqualified};
use conclave_syntax::{NAME_LENGTH_MAX, Referent, quote_identifier};
use conclave_value::{DeclaredType, Result, SqlState, Type};

use super::{Catalog, Column, KnownExtension, Object, Routine, Schema, Seniority};
use crate::stop::{error, fail, unsupported};

pub const PUBLIC: &str = "public";
const SYSTEM: &str = "pg_catalog";
pub const TEMPORARY_PREFIX: &str = "pg_temp_";

/// The schemas in which names are looked for. Absent for just `public`.
pub type SearchPath = Option<Arc<[String]>>;

/// Splits `a, "B"` or `a."B"` into names.
fn split_names(text: &str, separator: char) -> Vec<String> {
    let (mut names, mut is_quoted, mut gap) = (vec![String::new()], false, false);
    let mut characters = text.chars().peekable();
    while let Some(next) = characters.next() {
        let name = names.last_mut().expect("it starts with one");
        let follows_gap = std::mem::take(&mut gap) && !name.is_empty();
        match next {
            '"' if is_quoted && characters.next_if_eq(&'"').is_some() => name.push(next),
            '"' if is_quoted || name.is_empty() => is_quoted = !is_quoted,
            _ if is_quoted => name.push(next),
            _ if next == separator => names.push(String::new()),
            _ if next.is_ascii_whitespace() => gap = true,
            // Two words are not the name that they would make together.
            _ => name
                .extend(follows_gap.then_some(' ').into_iter().chain([next.to_ascii_lowercase()])),
        }
    }
    names.iter_mut().for_each(|name| name.truncate(name.floor_char_boundary(NAME_LENGTH_MAX)));
    names
}

/// The session's `temporary` schema comes first, unless the text gives it a place.
/// `user` is the schema that `$user` stands for, if any.
pub fn parse_search_path(text: &str, temporary: Option<&str>, user: Option<&str>) -> SearchPath {
    let mut schemas = split_names(text, ',');
    for schema in schemas.iter_mut().filter(|schema| *schema == "$user") {
        user.unwrap_or_default().clone_into(schema);
    }
    schemas.retain(|it| !it.is_empty() && !is_temporary(it));
    // It comes first unless it is given a later place, and only built-in functions are in it.
    if let Some(place) = schemas.iter().position(|schema| schema != TEMPORARY)
        && schemas[place] == SYSTEM
    {
        schemas.retain(|schema| schema != SYSTEM);
    }
    let place = schemas.iter().position(|schema| schema == TEMPORARY);
    schemas.retain(|schema| schema != TEMPORARY);
    temporary.inspect(|own| schemas.insert(place.unwrap_or(0), (*own).to_owned()));
    (schemas != [PUBLIC]).then(|| schemas.into())
}

/// Whether this is the name of some session's temporary schema.
#[inline]
pub fn is_temporary(schema: &str) -> bool {
    schema.starts_with(TEMPORARY_PREFIX)
}

/// Whether a text spells just itself.
fn is_plain(text: &str) -> bool {
    text.len() <= NAME_LENGTH_MAX
        && text.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
}

fn plain_in_public(text: &str) -> Option<&str> {
    text.strip_prefix("public.").filter(|name| is_plain(name))
}

/// The name that a text such as `public."Orders"` spells.
pub fn parse_name(text: &str) -> Cow<'_, str> {
    if is_plain(text) {
        return text.into();
    } else if let Some(name) = plain_in_public(text) {
        return qualified(PUBLIC, name).into();
    }
    match &split_names(text, '.')[..] {
        [.., schema, name] => qualified(schema, name).into(),
        names => names.concat().into(),
    }
}

pub fn schema_name(key: &str) -> &str {
    schema_of(key).unwrap_or(PUBLIC)
}

pub fn key_in<'n>(schema: &str, name: &'n str) -> Cow<'n, str> {
    if schema == PUBLIC { name.into() } else { qualified(schema, name).into() }
}

/// The key of `name` in the schema that has `other`.
pub fn beside<'n>(other: &str, name: &'n str) -> Cow<'n, str> {
    key_in(schema_name(other), name)
}

/// With its schema, as SQL would have it.
pub fn spell_fully(key: &str) -> String {
    format!("{}.{}", quote_identifier(schema_name(key)), quote_identifier(unqualified(key)))
}

/// The key that a name in a stored text stands for, if it may be an object's.
pub fn stored_key(referent: Referent, name: &str) -> Option<String> {
    let name = match referent {
        Referent::Relation | Referent::Type | Referent::Function => name.into(),
        Referent::Sequence => parse_name(name),
        Referent::Object(Type::RegType) => match conclave_syntax::parse_type(name).ok()? {
            TypeName::Named { name, .. } => name.into(),
            TypeName::BuiltIn(_) => return None,
        },
        Referent::Object(_) => conclave_syntax::parse_signature(name).ok()?.name.into(),
        _ => return None,
    };
    Some(key_in(schema_name(&name), unqualified(&name)).into_owned())
}

/// The keys of all that a stored text may name.
pub fn names_in(text: &str) -> Vec<String> {
    // Each has its schema written before it.
    let references = text.contains('.').then(|| conclave_syntax::references(text).ok()).flatten();
    references.iter().flatten().filter_map(|(referent, name)| stored_key(*referent, name)).collect()
}

/// How a stored text names a relation in a string.
pub fn regclass(spelt: &str) -> String {
    format!("{}::regclass", quote_literal(spelt))
}

pub fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}

impl Catalog {
    /// The keys that a name could stand for, the likeliest first.
    pub fn candidates<'n>(&'n self, name: &'n str) -> impl Iterator<Item = Cow<'n, str>> {
        let searched = self.path.as_deref().filter(|_| schema_of(name).is_none());
        let schema = || self.unaliased(schema_name(name));
        let only = searched.is_none().then(|| key_in(schema(), unqualified(name)));
        let open = searched.into_iter().flatten().filter(|it| super::rights::is_open(it));
        open.map(|schema| key_in(schema, name)).chain(only)
    }

    /// A temporary routine is found only by its full name.
    fn lasting_candidates<'n>(&'n self, name: &'n str) -> impl Iterator<Item = Cow<'n, str>> {
        let is_lasting = |key: &Cow<str>| !is_temporary(schema_name(key));
        self.candidates(name).filter(move |key| schema_of(name).is_some() || is_lasting(key))
    }

    /// That of the session, if it has come to need one.
    pub fn temporary_schema(&self) -> Option<&str> {
        self.path.as_deref()?.iter().map(String::as_str).find(|schema| is_temporary(schema))
    }

    pub(crate) fn unaliased<'n>(&'n self, schema: &'n str) -> &'n str {
        self.temporary_schema().filter(|_| schema == TEMPORARY).unwrap_or(schema)
    }

    /// Only its own session may use a temporary object.
    #[inline]
    pub fn is_of_another_session(&self, key: &str) -> bool {
        is_temporary(key)
            && schema_of(key).is_some_and(|schema| self.temporary_schema() != Some(schema))
    }

    #[inline]
    pub fn require_own(&self, key: &str) -> Result<()> {
        if self.is_of_another_session(key) {
            fail!(FEATURE_NOT_SUPPORTED, "cannot access temporary tables of other sessions")
        }
        Ok(())
    }

    fn resolve_as<'n>(
        &'n self,
        name: &'n str,
        mut candidates: impl Iterator<Item = Cow<'n, str>>,
        is_meant: impl Fn(&str) -> bool,
    ) -> Cow<'n, str> {
        if self.path.is_none() && schema_of(name).is_none() {
            return name.into();
        }
        let found = candidates.find(|key| is_meant(key));
        found
            .or_else(|| self.lasting_candidates(name).next())
            .unwrap_or_else(|| qualified("pg_catalog", name).into())
    }

    /// The key of the relation, index or type that a client's name means; or, if there is none, a
    /// key that has nothing.
    pub fn resolve<'n>(&'n self, name: &'n str) -> Cow<'n, str> {
        self.resolve_as(name, self.candidates(name), |key| self.is_name_taken(key))
    }

    /// The same for a text that has yet to be parsed. The usual one of a default needs no allocation.
    pub fn resolve_text<'n>(&'n self, text: &'n str) -> Cow<'n, str> {
        match plain_in_public(text) {
            Some(name) => key_in(PUBLIC, name),
            None if is_plain(text) => self.resolve(text),
            None => self.resolve(&parse_name(text)).into_owned().into(),
        }
    }

    pub fn resolve_routine<'n>(&'n self, name: &'n str) -> Cow<'n, str> {
        self.resolve_as(name, self.lasting_candidates(name), |key| !self.overloads(key).is_empty())
    }

    /// All that a call could mean. One in an earlier schema hides those with the same arguments.
    pub fn visible_routines(&self, name: &str) -> Vec<&Arc<Routine>> {
        let mut visible: Vec<&Arc<Routine>> = Vec::new();
        for routine in self.lasting_candidates(name).flat_map(|key| self.overloads(&key)) {
            let hides = |it: &&Arc<Routine>| {
                it.name != routine.name && it.input_types() == routine.input_types()
            };
            if !visible.iter().any(hides) {
                visible.push(routine);
            }
        }
        visible
    }

    /// Whether a call by this name means a built-in function that has the routine's parameters.
    pub fn is_hidden(&self, routine: &Routine, name: &str) -> bool {
        self.comes_after_built_in(routine, name)
            && routine.seniority(name, &routine.input_types()) == Seniority::Younger
    }

    /// The same by PostgreSQL's rule alone, whichever of the two is older.
    pub(crate) fn comes_after_built_in(&self, routine: &Routine, name: &str) -> bool {
        let place = |schema| self.path.as_deref()?.iter().position(|it| it == schema);
        schema_of(name).is_none()
            && place(SYSTEM) <= place(schema_name(&routine.name))
            && crate::bind::is_built_in(name, &routine.input_types())
    }

    /// Whether the search path comes to this view of `information_schema` before any of the user's relations.
    pub(crate) fn may_mean_a_standard_view(&self, name: &str) -> bool {
        let is_standard =
            |key: &str| crate::system::relation(Some(schema_name(key)), name).is_some();
        let mut keys = self.candidates(name);
        self.path.is_some()
            && keys
                .find(|it| is_standard(it) || self.is_name_taken(it))
                .is_some_and(|it| is_standard(&it))
    }

    /// Whether the search path has one of the user's types before the built-in one of this name.
    fn hides_built_in(&self, base: Type) -> bool {
        let path = self.path.as_deref().unwrap_or_default();
        let Some(place) = path.iter().position(|schema| schema == SYSTEM) else { return false };
        let name = base.element().unwrap_or(base).internal_name();
        let is_type = |it: &Object| matches!(it, Object::Domain(_) | Object::Type(_));
        path[..place].iter().any(|schema| self.relation(&key_in(schema, name)).is_ok_and(is_type))
    }

    pub fn schema(&self, name: &str) -> Option<&Arc<Schema>> {
        if let Object::Schema(schema) = self.relation(&Schema::key(name)).ok()? {
            Some(schema)
        } else {
            None
        }
    }

    /// The same for `$user`. Every transaction asks for that, so its absence is not noted.
    pub fn schema_of_user(&self, name: &str) -> Option<&Arc<Schema>> {
        match &self.named(&Schema::key(name))?.relation {
            Some(Object::Schema(schema)) => Some(schema),
            _ => None,
        }
    }

    /// Those of the search path that exist, but for the temporary one.
    pub(crate) fn searched_schemas(&self) -> impl Iterator<Item = &str> {
        self.listed_schemas().filter(|schema| *schema != SYSTEM)
    }

    /// The same, with the catalog's own where the path's `text` names it.
    pub(crate) fn schemas_in(&self, text: &str) -> Vec<&str> {
        let is_named = split_names(text, ',').iter().any(|it| it == SYSTEM);
        let is_first = is_named && self.listed_schemas().all(|it| it != SYSTEM);
        is_first.then_some(SYSTEM).into_iter().chain(self.listed_schemas()).collect()
    }

    fn listed_schemas(&self) -> impl Iterator<Item = &str> {
        let listed = self.path.iter().flat_map(|path| path.iter().map(String::as_str));
        let all = listed.chain(self.path.is_none().then_some(PUBLIC));
        all.filter(|schema| {
            [PUBLIC, SYSTEM].contains(schema)
                || (!is_temporary(schema) && self.schema(schema).is_some())
        })
    }

    /// The key for a new object.
    pub fn place(&self, name: &str) -> Result<String> {
        self.require_own(name)?;
        match schema_of(name)
            .map(|it| self.unaliased(it))
            .or_else(|| self.searched_schemas().next())
        {
            None => fail!(INVALID_SCHEMA_NAME, "no schema has been selected to create in"),
            Some(schema) if schema != PUBLIC && self.schema(schema).is_none() => {
                fail!(INVALID_SCHEMA_NAME, "schema \"{schema}\" does not exist")
            }
            Some(schema) => Ok(key_in(schema, unqualified(name)).into_owned()),
        }
    }

    /// A catalog that has nothing but those types of these columns that users have defined.
    pub(crate) fn of_columns(columns: &[Column]) -> Self {
        let mut catalog = Self::default();
        // A dropped column's type may be gone, and another have its name. The later one is kept.
        let (dropped, live): (Vec<_>, Vec<_>) = columns.iter().partition(|it| it.is_dropped);
        let types = dropped.into_iter().chain(live).map(|column| column.declared.base);
        for object in types.filter_map(Type::user).map(|user| Object::Type(Type::User(user))) {
            Arc::make_mut(&mut catalog.contents).set(object.key(), Some(object));
        }
        catalog
    }

    /// An enum, a row's type, or an array of either.
    pub fn type_with_oid(&self, oid: u32) -> Option<Type> {
        let own = self.owner_of(oid)?.own_type()?;
        [Some(own), own.array()].into_iter().flatten().find(|it| it.oid() == oid)
    }

    /// The version of a type that this catalog has, if it has one.
    pub fn present_version(&self, base: Type) -> Type {
        let Some(user) = base.user() else { return base };
        let own = self.relation(&user.name).ok().and_then(Object::own_type);
        let own = if base.element().is_some() { own.and_then(Type::array) } else { own };
        own.filter(|it| *it == base).or_else(|| self.type_with_oid(base.oid())).unwrap_or(base)
    }

    pub fn declared(&self, name: &TypeName) -> Result<DeclaredType> {
        let (name, is_array) = match name {
            TypeName::BuiltIn(declared) if self.hides_built_in(declared.base) => {
                unsupported!("a search path that hides the built-in type {}", declared.base)
            }
            TypeName::BuiltIn(declared) => return Ok(*declared),
            TypeName::Named { name, is_array } => (name, *is_array),
        };
        let base = match self.relation(&self.resolve(name)) {
            Ok(Object::Domain(_)) if is_array => unsupported!("an array of a domain"),
            Ok(Object::Domain(domain)) => return Ok(domain.declared()),
            object => object.ok().and_then(Object::own_type),
        };
        if base.is_none() && self.names_array(name) {
            unsupported!("the name {} for the type of an array", unqualified(name));
        }
        let base = if is_array { base.and_then(Type::array) } else { base };
        Ok(base.ok_or_else(|| error!(UNDEFINED_OBJECT, "type \"{name}\" does not exist"))?.into())
    }

    /// PostgreSQL names the type of an array after that of its elements, with an underscore before it.
    fn names_array(&self, name: &str) -> bool {
        let (schema, bare) = name.split_at(name.len() - unqualified(name).len());
        bare.strip_prefix('_').is_some_and(|element| {
            let is_built_in = conclave_syntax::parse_type(&quote_identifier(element))
                .is_err_and(|it| it.state == SqlState::FEATURE_NOT_SUPPORTED);
            let is_type = |it: &Object| matches!(it, Object::Domain(_)) || it.own_type().is_some();
            is_built_in
                || self.relation(&self.resolve(&format!("{schema}{element}"))).is_ok_and(is_type)
        })
    }

    /// Whether the bare name finds it.
    pub(crate) fn is_visible(&self, key: &str) -> bool {
        let name = unqualified(key);
        match self.overloads(key) {
            [] => self.resolve(name) == key,
            _ => {
                self.resolve_routine(name) == key
                    && (!self.is_name_taken(key) || self.resolve(name) == key)
            }
        }
    }

    /// As SQL would have it, with its schema if that is needed.
    pub fn spell(&self, key: &str) -> String {
        if self.is_visible(key) { quote_identifier(unqualified(key)) } else { spell_fully(key) }
    }

    /// The text of a query or an expression, with the names of objects as `spell` gives their keys.
    pub fn respell(&self, text: &str, spell: impl Fn(&str) -> String) -> Result<String> {
        conclave_syntax::rewrite(text, |referent, name| self.respelt(referent, name, &spell))
    }

    /// For the text of a `regtype`, a `regproc` or a `regprocedure`, unless it means one of the system's.
    fn respelt_object(
        &self,
        kind: Type,
        text: &str,
        spell: &dyn Fn(&str) -> String,
    ) -> Option<String> {
        let brackets = |is_array| if is_array { "[]" } else { "" };
        let spell_type = |base: Type| match base.user() {
            Some(user) => spell(&user.name) + brackets(base.element().is_some()),
            None => base.to_string(),
        };
        let oid = crate::system::identify(self, kind, text).ok()?;
        Some(match (kind, self.owner_of(oid)?) {
            (Type::RegProcedure, Object::Routine(routine)) => {
                let types = Vec::from_iter(routine.input_types().into_iter().map(spell_type));
                format!("{}({})", spell(&routine.name), types.join(","))
            }
            (_, object) => spell(object.name()) + brackets(oid == object.oid() + 2),
        })
    }

    pub fn respelt(
        &self,
        referent: Referent,
        name: &str,
        spell: impl Fn(&str) -> String,
    ) -> Option<String> {
        let relation = |name: &str| {
            Some(self.resolve(name)).filter(|it| self.is_name_taken(it)).map(|it| spell(&it))
        };
        match referent {
            Referent::Relation | Referent::Type => relation(name),
            Referent::Sequence => relation(&parse_name(name)).map(|it| regclass(&it)),
            Referent::Object(kind) => {
                self.respelt_object(kind, name, &spell).map(|it| quote_literal(&it))
            }
            Referent::Function => match self.resolve_routine(name) {
                key if self.overloads(&key).iter().any(|it| self.is_hidden(it, name)) => None,
                key if !self.overloads(&key).is_empty() => Some(spell(&key)),
                _ if !conclave_value::is_built_in(name)
                    && let Ok(cast @ (Object::Type(_) | Object::Domain(_))) =
                        self.relation(&self.resolve(name)) =>
                {
                    Some(spell(cast.name()))
                }
                // PostgreSQL has these in extensions. They are built in here, and so are stored without a schema.
                key => match unqualified(&key) {
                    "uuid_generate_v4" => Some("gen_random_uuid".to_owned()),
                    own => ((own == "gen_random_uuid"
                        || KnownExtension::with_function(own).is_some())
                        && self.visible_routines(own).is_empty())
                    .then(|| own.to_owned()),
                },
            },
            _ => None,
        }
    }
}
