//! What the catalog holds, besides tables. All of it is stored by the position of its fields, and
//! `store` says how one is added.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_syntax::ast;
use conclave_transaction::TreeId;
use conclave_types::{Member, number_type};
use conclave_value::{DeclaredType, Modifier, Shape, Type, UserType};
use serde::{Deserialize, Serialize};

use super::{
    Acl, Announcement, Audience, Class, Column, Defaults, Domain, Grants, Role, Securable, Table,
    TableLock, TableLockTarget, names_in,
};

#[derive(Clone, Serialize, Deserialize)]
pub enum Object {
    Table(Arc<Table>),
    View(Arc<View>),
    Sequence(Arc<Sequence>),
    Routine(Arc<Routine>),
    Role(Arc<Role>),
    TableLock(TableLock),
    /// An enum or a composite type.
    Type(Type),
    Schema(Arc<Schema>),
    Comment(Arc<Comment>),
    Domain(Arc<Domain>),
    Announcement(Arc<Announcement>),
    /// Its name.
    Database(Arc<str>),
    Defaults(Arc<Defaults>),
    Publication(Arc<super::Publication>),
    Extension(Arc<super::CreatedExtension>),
    Acl(Arc<Acl>),
    LockedRows(super::LockedRows),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ObjectKey {
    Relation(String),
    Routine(RoutineId),
    Role(String),
    TableLock(TableLockTarget),
    Comment(Oid, usize),
    /// By its holder's token.
    Announcement(u64),
    Database,
    Defaults(Audience),
    Publication(String),
    Extension(String),
    Acl(Securable),
    /// By the tree of their table's rows.
    LockedRows(conclave_transaction::TreeId),
}

/// Names an object or a part of one for ever, as in PostgreSQL. Each is a multiple of
/// [`OID_STRIDE`], and those up to the next name what goes with it, such as a table's row type.
pub type Oid = u32;
pub const OID_STRIDE: Oid = 4;
/// Stands for one that is given when the object is put in the catalog.
pub const NEW_OID: Oid = 0;

/// Any schema but `public`, which is always there. It is kept under [`Schema::key`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Schema {
    pub oid: Oid,
    pub name: String,
    pub grants: Grants,
    /// The instance of the session whose temporary objects it holds.
    pub host: Option<Member>,
}

impl Schema {
    pub fn key(name: &str) -> String {
        ast::qualified(name, "")
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Comment {
    pub oid: Oid,
    /// Counted from 1, or zero for the whole object.
    pub column: usize,
    /// The system table that lists the object.
    pub class: Oid,
    pub text: String,
    /// The role against whose quota it counts. It is stored after all the rest (`store`).
    #[serde(skip)]
    pub author: Option<String>,
}

impl ObjectKey {
    /// Whether its object lasts only as long as some transaction, and so is no part of the schema.
    pub(super) fn is_transient(&self) -> bool {
        matches!(self, Self::TableLock(_) | Self::Announcement(_) | Self::LockedRows(_))
    }
}

impl Object {
    pub fn key(&self) -> ObjectKey {
        match self {
            Self::Table(table) => ObjectKey::Relation(table.name.clone()),
            Self::View(view) => ObjectKey::Relation(view.name.clone()),
            Self::Sequence(sequence) => ObjectKey::Relation(sequence.name.clone()),
            Self::Routine(routine) => ObjectKey::Routine(routine.id),
            Self::Role(role) => ObjectKey::Role(role.name.clone()),
            Self::TableLock(table_lock) => ObjectKey::TableLock(table_lock.target),
            Self::LockedRows(it) => ObjectKey::LockedRows(it.table),
            Self::Announcement(it) => ObjectKey::Announcement(it.holder.token),
            Self::Type(base) => ObjectKey::Relation(base.internal_name().to_owned()),
            Self::Domain(domain) => ObjectKey::Relation(domain.name.clone()),
            Self::Schema(schema) => ObjectKey::Relation(Schema::key(&schema.name)),
            Self::Comment(comment) => ObjectKey::Comment(comment.oid, comment.column),
            Self::Database(_) => ObjectKey::Database,
            Self::Defaults(defaults) => ObjectKey::Defaults(defaults.audience),
            Self::Publication(it) => ObjectKey::Publication(it.name.clone()),
            Self::Extension(it) => ObjectKey::Extension(it.name.clone()),
            Self::Acl(acl) => ObjectKey::Acl(acl.on),
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
            Self::Sequence(sequence) => &sequence.name,
            Self::Routine(routine) => &routine.name,
            Self::Role(role) => &role.name,
            Self::Type(base) => base.internal_name(),
            Self::Domain(domain) => &domain.name,
            Self::Schema(schema) => &schema.name,
            Self::Database(name) => name,
            Self::Publication(it) => &it.name,
            Self::Extension(it) => &it.name,
            Self::TableLock(_)
            | Self::LockedRows(_)
            | Self::Announcement(_)
            | Self::Comment(_)
            | Self::Defaults(_)
            | Self::Acl(_) => "",
        }
    }

    /// The names whose objects it cannot outlive, but for the parents of foreign keys.
    pub fn prerequisites(&self) -> Vec<&str> {
        let others = match self {
            Self::View(view) => view.uses.iter().map(String::as_str).collect(),
            Self::Sequence(sequence) => sequence.owner.iter().map(|(table, _)| &**table).collect(),
            Self::Table(table) => table.triggers.iter().map(|it| &*it.function).collect(),
            _ => Vec::new(),
        };
        let types = self.types().into_iter().filter_map(Type::user).map(|user| &*user.name);
        types.chain(others).collect()
    }

    /// Its prerequisites, and all that its texts and defaults name.
    pub(crate) fn used_names(&self) -> Vec<String> {
        let mut names = Vec::from_iter(self.prerequisites().into_iter().map(str::to_owned));
        if let Self::Table(table) = self {
            names.extend(table.columns.iter().filter_map(Column::sequence).map(str::to_owned));
        }
        names.extend(self.clone().texts_mut().into_iter().flat_map(|text| names_in(text)));
        names
    }

    /// The keys that its definer has written, as opposed to those that a view reaches through other views.
    pub fn written_names(&self) -> std::collections::BTreeSet<String> {
        let aggregate = if let Self::Routine(it) = self { it.aggregate.as_ref() } else { None };
        let functions = aggregate.into_iter().flat_map(|it| it.finish.iter().chain([&it.step]));
        let types = self.types().into_iter().filter_map(Type::user).map(|it| it.name.clone());
        let mut names = std::collections::BTreeSet::from_iter(functions.cloned());
        names.extend(types.filter(|_| !matches!(self, Self::View(_))));
        names.extend(self.clone().texts_mut().into_iter().flat_map(|text| names_in(text)));
        names
    }

    /// Those of itself and its parts, without their schema.
    pub(super) fn bare_names(&self) -> Vec<&str> {
        let mut names = vec![conclave_syntax::ast::unqualified(self.name())];
        match self {
            Self::Table(table) => {
                names.extend(table.paths().map(|it| table.name_of(it)));
                names.extend(table.constraints().map(|it| it.0));
                names.extend(table.triggers.iter().map(|it| &*it.name));
            }
            Self::Domain(domain) => names.extend(domain.checks.iter().map(|it| &*it.name)),
            _ => {}
        }
        names.retain(|it| !it.is_empty());
        names
    }

    /// The names of its constraints, in its schema.
    pub(super) fn constraint_keys(&self) -> Vec<String> {
        let key = |name: &str| super::beside(self.name(), name).into_owned();
        match self {
            Self::Table(table) => table.constraints().map(|(name, _)| key(name)).collect(),
            Self::Domain(domain) => domain.checks.iter().map(|check| key(&check.name)).collect(),
            _ => Vec::new(),
        }
    }

    /// Those of its columns, fields or parameters.
    pub fn declarations(&self) -> Vec<DeclaredType> {
        match self {
            Self::Table(table) => table.live_columns().map(|(_, it)| it.declared).collect(),
            Self::View(view) => view.columns.iter().map(|it| it.declared).collect(),
            Self::Routine(it) => {
                let state = it.aggregate.iter().map(|it| it.state.into());
                let parameters = it.declared_parameters().map(|it| it.1);
                parameters.chain(it.result_declarations()).chain(state).collect()
            }
            Self::Type(base) => base.fields().into_iter().flatten().map(|it| it.1).collect(),
            Self::Domain(domain) => vec![domain.over],
            _ => Vec::new(),
        }
    }

    pub fn types(&self) -> Vec<Type> {
        self.declarations().into_iter().map(|it| it.base).collect()
    }

    /// All of which it has a copy. A check may go on reading its literals by that of a dropped column.
    pub fn copied_types(&self) -> Vec<Type> {
        match self {
            Self::Table(table) => table.columns.iter().map(|it| it.declared.base).collect(),
            _ => self.types(),
        }
    }

    /// The type that has its name.
    pub fn own_type(&self) -> Option<Type> {
        let field = |name: &String, declared| (name.as_str().into(), declared);
        let fields = match self {
            Self::Type(base) => return Some(*base),
            Self::Table(table) => {
                table.live_columns().map(|(_, it)| field(&it.name, it.declared)).collect()
            }
            Self::View(view) => {
                view.columns.iter().map(|it| field(&it.name, it.declared)).collect()
            }
            _ => return None,
        };
        let owner = self.grants().and_then(|it| it.owner_in_charge());
        let pay = |bytes| owner.into_iter().for_each(|it| super::charge_for_type(it, bytes));
        Some(UserType::new(self.oid() + 1, self.name(), Shape::Row(fields)).intern_at_cost(pay))
    }

    /// The same, with `new` in place of every other version of that type.
    pub fn retyped(&self, new: Type) -> Self {
        let renew = |base: &mut Type| match *base {
            Type::Array(element) if *element == new => *base = new.array().unwrap_or(*base),
            old if old == new => *base = new,
            _ => {}
        };
        let mut object = self.clone();
        match &mut object {
            Self::Table(it) => {
                Arc::make_mut(it).columns.iter_mut().for_each(|it| renew(&mut it.declared.base))
            }
            Self::View(it) => {
                Arc::make_mut(it).columns.iter_mut().for_each(|it| renew(&mut it.declared.base))
            }
            Self::Domain(domain) => renew(&mut Arc::make_mut(domain).over.base),
            Self::Routine(routine) => {
                let Routine { parameters, returns, aggregate, .. } = Arc::make_mut(routine);
                aggregate.iter_mut().for_each(|it| renew(&mut it.state));
                parameters.iter_mut().map(|it| &mut it.base).chain(returns).for_each(renew);
            }
            Self::Type(base) if let (Some(user), Some(fields)) = (base.user(), base.fields()) => {
                let mut fields = fields.to_vec();
                fields.iter_mut().for_each(|(_, declared)| renew(&mut declared.base));
                *base = UserType::new(user.oid, &user.name, Shape::Row(fields)).intern();
            }
            _ => {}
        }
        object
    }

    /// The expressions and queries in it, whose names are spelt in full. A routine's body is not one.
    pub fn texts_mut(&mut self) -> Vec<&mut String> {
        match self {
            Self::Table(table) => Arc::make_mut(table).texts_mut().collect(),
            Self::View(view) => vec![&mut Arc::make_mut(view).text],
            Self::Routine(it) => {
                Arc::make_mut(it).parameters.iter_mut().flat_map(|it| &mut it.default).collect()
            }
            Self::Domain(domain) => {
                let Domain { default, checks, .. } = Arc::make_mut(domain);
                checks.iter_mut().map(|it| &mut it.condition.text).chain(default).collect()
            }
            _ => Vec::new(),
        }
    }

    /// A type's own identifier is the next, as it is for a table's row type.
    pub fn oid(&self) -> Oid {
        match self {
            Self::Table(table) => table.oid,
            Self::View(view) => view.oid,
            Self::Sequence(sequence) => sequence.oid,
            Self::Routine(routine) => routine.oid,
            Self::Role(role) => role.oid,
            Self::Domain(domain) => domain.oid,
            Self::Schema(schema) => schema.oid,
            Self::Publication(it) => it.oid,
            Self::Acl(acl) => acl.oid,
            Self::Type(base) => base.oid() - 1,
            Self::TableLock(_)
            | Self::LockedRows(_)
            | Self::Announcement(_)
            | Self::Comment(_)
            | Self::Database(_)
            | Self::Extension(_)
            | Self::Defaults(_) => NEW_OID,
        }
    }

    /// Its own, and those of its parts.
    pub fn oids(&self) -> Vec<Oid> {
        match self {
            Self::Table(table) => Table::clone(table).oids_mut().map(|oid| *oid).collect(),
            Self::Domain(it) => it.checks.iter().map(|check| check.oid).chain([it.oid]).collect(),
            Self::TableLock(_)
            | Self::LockedRows(_)
            | Self::Announcement(_)
            | Self::Comment(_)
            | Self::Database(_)
            | Self::Extension(_)
            | Self::Defaults(_) => Vec::new(),
            _ => vec![self.oid()],
        }
    }

    pub(super) fn oids_mut(&mut self) -> Vec<&mut Oid> {
        vec![match self {
            Self::Table(table) => return Arc::make_mut(table).oids_mut().collect(),
            Self::Domain(domain) => {
                let Domain { oid, checks, .. } = Arc::make_mut(domain);
                return [oid].into_iter().chain(checks.iter_mut().map(|it| &mut it.oid)).collect();
            }
            Self::View(view) => &mut Arc::make_mut(view).oid,
            Self::Sequence(sequence) => &mut Arc::make_mut(sequence).oid,
            Self::Routine(routine) => &mut Arc::make_mut(routine).oid,
            Self::Role(role) => &mut Arc::make_mut(role).oid,
            Self::Schema(schema) => &mut Arc::make_mut(schema).oid,
            Self::Publication(it) => &mut Arc::make_mut(it).oid,
            Self::Acl(acl) => &mut Arc::make_mut(acl).oid,
            Self::Type(_)
            | Self::TableLock(_)
            | Self::LockedRows(_)
            | Self::Announcement(_)
            | Self::Comment(_)
            | Self::Database(_)
            | Self::Extension(_)
            | Self::Defaults(_) => return Vec::new(),
        }]
    }

    /// Its kind and name, as a message gives them.
    pub fn title(&self) -> String {
        match self {
            Self::Table(table) => format!("table {}", table.name),
            Self::View(view) => format!("view {}", view.name),
            Self::Sequence(sequence) => format!("sequence {}", sequence.name),
            Self::Routine(routine) => format!("{} {}", routine.kind(), routine.name),
            Self::Role(role) => format!("role {}", role.name),
            Self::TableLock(table_lock) => format!("hold of instance {}", table_lock.holder.member),
            Self::LockedRows(it) => format!("locked rows of instance {}", it.holder.member),
            Self::Announcement(it) => format!("announcement of instance {}", it.holder.member),
            Self::Type(base) => format!("type {base}"),
            Self::Domain(domain) => format!("type {}", domain.name),
            Self::Schema(schema) => format!("schema {}", schema.name),
            Self::Publication(it) => format!("publication {}", it.name),
            Self::Extension(it) => format!("extension {}", it.name),
            Self::Comment(_) => "a comment".to_owned(),
            Self::Acl(acl) => acl.on.title().to_owned(),
            Self::Database(name) => format!("database {name}"),
            Self::Defaults(_) => "the defaults of settings".to_owned(),
        }
    }

    pub fn grants(&self) -> Option<&Grants> {
        match self {
            Self::Table(table) => Some(&table.grants),
            Self::View(view) => Some(&view.grants),
            Self::Sequence(sequence) => Some(&sequence.grants),
            Self::Routine(routine) => Some(&routine.grants),
            Self::Schema(schema) => Some(&schema.grants),
            Self::Acl(acl) => Some(&acl.grants),
            _ => None,
        }
    }

    /// Which privileges can be granted on it.
    pub fn class(&self) -> Class {
        match self {
            Self::Routine(_) => Class::Routine,
            Self::Sequence(_) => Class::Sequence,
            Self::Schema(_) => Class::Schema,
            Self::Acl(acl) => acl.on.class(),
            _ => Class::Relation,
        }
    }

    /// Absent for the administrator.
    pub fn owner(&self) -> Option<&str> {
        self.grants()?.owner()
    }

    pub fn give_to(&mut self, role: Option<&str>) {
        let class = self.class();
        self.grants_mut().expect("it can be granted").hand_over(role, class);
    }

    pub fn grants_mut(&mut self) -> Option<&mut Grants> {
        match self {
            Self::Table(table) => Some(&mut Arc::make_mut(table).grants),
            Self::View(view) => Some(&mut Arc::make_mut(view).grants),
            Self::Sequence(sequence) => Some(&mut Arc::make_mut(sequence).grants),
            Self::Routine(routine) => Some(&mut Arc::make_mut(routine).grants),
            Self::Schema(schema) => Some(&mut Arc::make_mut(schema).grants),
            Self::Acl(acl) => Some(&mut Arc::make_mut(acl).grants),
            _ => None,
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct View {
    pub oid: Oid,
    pub name: String,
    pub text: String,
    pub columns: Vec<ViewColumn>,
    /// The names that binding it looked up.
    pub uses: Vec<String>,
    pub grants: Grants,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ViewColumn {
    pub name: String,
    /// Its name in the query. In an old catalog, a `*` there may have come to mean more.
    pub source: String,
    pub declared: DeclaredType,
}

number_type! {
    /// Names a sequence through its restarts, and no later one of the same name. It is random.
    SequenceId(u64)
}

#[derive(Clone, Serialize, Deserialize)]
#[repr(align(64))] // Keeps the hot reference count off the fields' cache lines.
pub struct Sequence {
    pub oid: Oid,
    pub id: SequenceId,
    pub name: String,
    /// Holds its ceiling (`conclave_sequences`). While it is empty, `first` is next.
    pub tree: TreeId,
    pub base: Type,
    pub start: i64,
    /// `start`, unless it has been restarted or set. Wide, because in older catalogs it may lie just beyond the limits.
    pub first: i128,
    pub increment: i64,
    pub minimum: i64,
    pub maximum: i64,
    pub cache: i64,
    pub cycle: bool,
    /// The table and the position of the serial or identity column that it was made for.
    pub owner: Option<(String, usize)>,
    pub grants: Grants,
}

impl Sequence {
    /// Those that a query of it gives.
    pub(crate) const COLUMNS: [(&str, Type); 3] =
        [("last_value", Type::Int8), ("log_cnt", Type::Int8), ("is_called", Type::Bool)];
}

number_type! {
    /// Names a routine through `CREATE OR REPLACE`. It is made from the routine's oid.
    RoutineId(u64)
}

impl RoutineId {
    /// Older routines have schema versions for ids, and none of those comes near these numbers.
    pub fn of(oid: Oid) -> Self {
        Self(1 << 62 | u64::from(oid))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Routine {
    pub oid: Oid,
    pub id: RoutineId,
    pub name: String,
    pub is_procedure: bool,
    pub parameters: Vec<Parameter>,
    /// Absent if the output parameters are the result.
    pub returns: Option<Type>,
    pub returns_set: bool,
    /// The body is plain SQL, not PL/pgSQL.
    pub is_sql: bool,
    pub body: String,
    pub strict: bool,
    pub volatile: bool,
    pub immutable: bool,
    pub security_definer: bool,
    /// As `SET search_path` gave it.
    pub search_path: Option<String>,
    pub grants: Grants,
    /// Those of the parameters, by their positions. That of the result follows them.
    pub domains: BTreeMap<usize, Oid>,
    /// If it is an aggregate, it has this in place of a body. It is stored after all the rest (`store`).
    #[serde(skip)]
    pub aggregate: Option<AggregateDefinition>,
    /// It is stored likewise.
    #[serde(skip)]
    pub vintage: super::Vintage,
}

/// A function's name has a schema unless it is built in.
#[derive(Clone, Serialize, Deserialize)]
pub struct AggregateDefinition {
    pub step: String,
    pub finish: Option<String>,
    pub state: Type,
    pub initial: Option<String>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    pub name: Option<String>,
    pub base: Type,
    pub is_input: bool,
    pub is_output: bool,
    pub is_variadic: bool,
    /// It is a column of `RETURNS TABLE`.
    pub is_column: bool,
    pub default: Option<String>,
}

impl Routine {
    fn declared_at(&self, position: usize, base: Type) -> DeclaredType {
        DeclaredType { base, modifier: self.domains.get(&position).copied().map(Modifier::Domain) }
    }

    pub fn declared_parameters(&self) -> impl Iterator<Item = (&Parameter, DeclaredType)> {
        self.parameters.iter().enumerate().map(|(at, it)| (it, self.declared_at(at, it.base)))
    }

    /// For each of [`Routine::results`].
    pub fn result_declarations(&self) -> Vec<DeclaredType> {
        let outputs =
            Vec::from_iter(self.declared_parameters().filter(|it| it.0.is_output).map(|it| it.1));
        match self.returns {
            Some(base) if outputs.is_empty() => vec![self.declared_at(self.parameters.len(), base)],
            _ => outputs,
        }
    }

    pub fn kind(&self) -> &'static str {
        if self.is_procedure { "procedure" } else { "function" }
    }

    /// The parameters that a call gives arguments for, with their positions. For a procedure that
    /// includes those which are only outputs.
    pub fn arguments(&self) -> impl Iterator<Item = (usize, &Parameter)> {
        let all = self.parameters.iter().enumerate();
        all.filter(|(_, parameter)| parameter.is_input || self.is_procedure)
    }

    pub fn input_types(&self) -> Vec<Type> {
        let inputs = self.parameters.iter().filter(|parameter| parameter.is_input);
        inputs.map(|parameter| parameter.base).collect()
    }

    /// The names and types of a row of the result.
    pub fn results(&self) -> Vec<(String, Type)> {
        let outputs = self.parameters.iter().filter(|parameter| parameter.is_output).enumerate();
        let is_single = !self.is_procedure && outputs.clone().count() == 1;
        let mut results: Vec<_> = outputs
            .map(|(position, parameter)| {
                let fallback = || match is_single {
                    true => ast::unqualified(&self.name).to_owned(),
                    false => format!("column{}", position + 1),
                };
                (parameter.name.clone().unwrap_or_else(fallback), parameter.base)
            })
            .collect();
        if results.is_empty() {
            results
                .extend(self.returns.map(|base| (ast::unqualified(&self.name).to_owned(), base)));
        }
        results
    }

    pub(crate) fn names_its_result(&self) -> bool {
        self.parameters.iter().any(|parameter| parameter.is_output && parameter.name.is_some())
    }
}
