//! What the catalog holds, besides tables. All of it is stored by the position of its fields.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_syntax::ast::Privilege;
use conclave_transaction::TreeId;
use conclave_types::{Member, number_type};
use conclave_value::{DeclaredType, Type};
use serde::{Deserialize, Serialize};

use super::Table;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Object {
    Table(Arc<Table>),
    View(Arc<View>),
    Sequence(Arc<Sequence>),
    Routine(Arc<Routine>),
    Role(Arc<Role>),
    Hold(Hold),
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum ObjectKey {
    Relation(String),
    Routine(RoutineId),
    Role(String),
    Hold(TreeId),
}

impl Object {
    pub fn key(&self) -> ObjectKey {
        match self {
            Self::Table(table) => ObjectKey::Relation(table.name.clone()),
            Self::View(view) => ObjectKey::Relation(view.name.clone()),
            Self::Sequence(sequence) => ObjectKey::Relation(sequence.name.clone()),
            Self::Routine(routine) => ObjectKey::Routine(routine.id),
            Self::Role(role) => ObjectKey::Role(role.name.clone()),
            Self::Hold(hold) => ObjectKey::Hold(hold.tree),
        }
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Table(table) => &table.name,
            Self::View(view) => &view.name,
            Self::Sequence(sequence) => &sequence.name,
            Self::Routine(routine) => &routine.name,
            Self::Role(role) => &role.name,
            Self::Hold(_) => "",
        }
    }

    /// The names whose objects a view or a sequence cannot outlive.
    pub fn prerequisites(&self) -> &[String] {
        match self {
            Self::View(view) => &view.uses,
            Self::Sequence(sequence) => {
                sequence.owner.as_ref().map_or(&[], |(table, _)| std::slice::from_ref(table))
            }
            _ => &[],
        }
    }

    /// Its kind and name, as a message gives them.
    pub fn title(&self) -> String {
        match self {
            Self::Table(table) => format!("table {}", table.name),
            Self::View(view) => format!("view {}", view.name),
            Self::Sequence(sequence) => format!("sequence {}", sequence.name),
            Self::Routine(routine) => format!("{} {}", routine.kind(), routine.name),
            Self::Role(role) => format!("role {}", role.name),
            Self::Hold(hold) => format!("hold of instance {}", hold.member),
        }
    }

    pub fn grants(&self) -> Option<&Grants> {
        match self {
            Self::Table(table) => Some(&table.grants),
            Self::View(view) => Some(&view.grants),
            Self::Sequence(sequence) => Some(&sequence.grants),
            Self::Routine(routine) => Some(&routine.grants),
            Self::Role(_) | Self::Hold(_) => None,
        }
    }

    pub fn grants_mut(&mut self) -> Option<&mut Grants> {
        match self {
            Self::Table(table) => Some(&mut Arc::make_mut(table).grants),
            Self::View(view) => Some(&mut Arc::make_mut(view).grants),
            Self::Sequence(sequence) => Some(&mut Arc::make_mut(sequence).grants),
            Self::Routine(routine) => Some(&mut Arc::make_mut(routine).grants),
            Self::Role(_) | Self::Hold(_) => None,
        }
    }
}

/// What each role may do with an object. Administrators own everything, and need no grant.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grants(BTreeMap<String, u16>);

impl Grants {
    pub const EVERYONE: &str = "public";

    fn bit(privilege: Privilege) -> u16 {
        match privilege {
            Privilege::Select => 1,
            Privilege::Insert => 1 << 1,
            Privilege::Update => 1 << 2,
            Privilege::Delete => 1 << 3,
            Privilege::Truncate => 1 << 4,
            Privilege::References => 1 << 5,
            Privilege::Usage => 1 << 6,
            Privilege::Execute => 1 << 7,
        }
    }

    pub fn allow(&self, role: &str, privilege: Privilege) -> bool {
        let has = |role| self.0.get(role).is_some_and(|bits| bits & Self::bit(privilege) != 0);
        has(role) || has(Self::EVERYONE)
    }

    pub fn mention(&self, role: &str) -> bool {
        self.0.contains_key(role)
    }

    pub fn set(&mut self, role: &str, privilege: Privilege, granted: bool) {
        let bits = self.0.entry(role.to_owned()).or_default();
        *bits = if granted { *bits | Self::bit(privilege) } else { *bits & !Self::bit(privilege) };
        self.0.retain(|_, bits| *bits != 0);
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct View {
    pub name: String,
    pub text: String,
    pub columns: Vec<ViewColumn>,
    /// The names that binding it looked up.
    pub uses: Vec<String>,
    pub grants: Grants,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ViewColumn {
    pub name: String,
    /// Its name in the query, which finds it again once a `*` there has come to mean more.
    pub source: String,
    pub declared: DeclaredType,
}

number_type! {
    /// Names a sequence through its restarts, and no later one of the same name. It is random.
    SequenceId(u64)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sequence {
    pub id: SequenceId,
    pub name: String,
    /// Holds one row, the last value handed to any instance; or none, and then `first` is next.
    pub tree: TreeId,
    pub start: i64,
    /// `start`, unless `setval` said otherwise. Wide, because it may lie just beyond the limits.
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

number_type! {
    /// Names a routine through `CREATE OR REPLACE`. It is the schema version that created it.
    RoutineId(u64)
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Routine {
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
    pub security_definer: bool,
    pub grants: Grants,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Parameter {
    pub name: Option<String>,
    pub base: Type,
    pub is_input: bool,
    pub is_output: bool,
    pub default: Option<String>,
}

impl Routine {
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
                    true => self.name.clone(),
                    false => format!("column{}", position + 1),
                };
                (parameter.name.clone().unwrap_or_else(fallback), parameter.base)
            })
            .collect();
        if results.is_empty() {
            results.extend(self.returns.map(|base| (self.name.clone(), base)));
        }
        results
    }

    pub fn names_its_result(&self) -> bool {
        self.parameters.iter().any(|parameter| parameter.is_output && parameter.name.is_some())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Role {
    pub name: String,
    pub can_log_in: bool,
    pub is_superuser: bool,
    pub verifier: Option<String>,
    /// For each instance.
    pub connection_limit: Option<u32>,
}

/// Keeps all writers but one transaction out of a table, for as long as its instance is a member.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct Hold {
    /// The tree of the table's rows.
    pub tree: TreeId,
    pub member: Member,
    /// Drawn at random by the transaction.
    pub token: u64,
}

/// The relation that a text such as `public."Orders"` names.
pub(crate) fn relation_name(text: &str) -> Cow<'_, str> {
    let name = text.strip_prefix("public.").unwrap_or(text);
    match name.strip_prefix('"').and_then(|name| name.strip_suffix('"')) {
        Some(quoted) => quoted.replace("\"\"", "\"").into(),
        None if name.bytes().any(|byte| byte.is_ascii_uppercase()) => {
            name.to_ascii_lowercase().into()
        }
        None => name.into(),
    }
}
