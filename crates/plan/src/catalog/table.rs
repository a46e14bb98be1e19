//! A table's definition.

mod layout;

use conclave_syntax::ast::{Deferral, OnCommit, ReferentialAction, unqualified};
use conclave_transaction::TreeId;
use conclave_types::codec;
use conclave_value::{Context, DeclaredType, Reading, Result, SqlError, Value, key};
use serde::{Deserialize, Serialize};

pub use self::layout::{TypedRow, encode_columns};
use super::{Catalog, Grants, Index, NEW_OID, Oid, Retention, RoutineId, beside};
use crate::bind::{Binder, FormulaBinder};
use crate::plan::Expression;
use crate::stop::{error, fail};

#[derive(Clone, Serialize, Deserialize)]
pub struct Table {
    pub oid: Oid,
    pub name: String,
    tree: TreeId,
    /// A column keeps its position for ever, even once dropped.
    pub columns: Vec<Column>,
    /// The primary key's columns, and its name. Both are empty if there is none.
    pub key: Vec<usize>,
    pub key_name: String,
    pub key_oid: Oid,
    /// The columns in a row's value. A row written before a column was added ends early.
    pub stored: Vec<usize>,
    pub indexes: Vec<Index>,
    pub checks: Vec<Check>,
    pub foreign_keys: Vec<ForeignKey>,
    /// In the order of their names, which is that in which they fire.
    pub triggers: Vec<Trigger>,
    pub grants: Grants,
    #[serde(with = "StoredOnCommit")]
    pub on_commit: OnCommit,
    /// It is stored after all the rest (`store`).
    #[serde(skip)]
    pub retention: Option<Retention>,
    /// Likewise.
    #[serde(skip)]
    pub publishing: super::Publishing,
    /// There are no policies, so only its owner and administrators may use its rows. It is stored after all the rest too.
    #[serde(skip)]
    pub has_row_security: bool,
    /// The generated columns, with their formulas converted to their types.
    #[serde(skip)]
    pub generated: Vec<(usize, Expression)>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "OnCommit")]
enum StoredOnCommit {
    PreserveRows,
    DeleteRows,
    Drop,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Column {
    /// That of its default.
    pub oid: Oid,
    pub name: String,
    pub declared: DeclaredType,
    pub not_null: bool,
    pub default: Option<ColumnDefault>,
    /// Its value in the rows that are older than it.
    pub missing: Value,
    pub is_dropped: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum ColumnDefault {
    Text(String),
    Serial {
        sequence: String,
    },
    Identity {
        sequence: String,
        always: bool,
    },
    /// The column always has this value, which reads no other such column.
    Generated(Formula),
}

impl Column {
    /// That of a serial or identity column.
    pub fn sequence(&self) -> Option<&str> {
        match self.default.as_ref()? {
            ColumnDefault::Serial { sequence } | ColumnDefault::Identity { sequence, .. } => {
                Some(sequence)
            }
            _ => None,
        }
    }

    /// Fails unless the value has the column's type, and is in its range.
    #[inline(always)]
    pub fn admit(&self, value: &Value) -> Result<()> {
        value.conform_to(&self.declared).map_err(|state| self.refusal(state))
    }

    #[cold]
    fn refusal(&self, state: conclave_value::SqlState) -> SqlError {
        let Self { name, declared, .. } = self;
        SqlError::new(state, format!("a value for column \"{name}\" is not one of type {declared}"))
    }

    pub fn formula(&self) -> Option<&Formula> {
        if let Some(ColumnDefault::Generated(formula)) = &self.default {
            Some(formula)
        } else {
            None
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Check {
    pub oid: Oid,
    pub name: String,
    pub condition: Formula,
    /// Rows that are older than it may not meet it.
    pub is_unproven: bool,
}

/// An expression of one row.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Formula {
    pub text: String,
    /// The columns that the text names, by the names they had then.
    pub columns: Vec<(String, usize)>,
    /// Over a frame that is just the row.
    #[serde(skip)]
    pub bound: Expression,
    /// That of the level at which it was loaded. A new one means the same under all.
    #[serde(skip)]
    pub reading: Reading,
    /// What it costs an instance to bind and keep, in bytes.
    #[serde(skip)]
    pub weight: usize,
}

impl PartialEq for Formula {
    fn eq(&self, other: &Self) -> bool {
        (&self.text, &self.columns, &self.bound, self.reading)
            == (&other.text, &other.columns, &other.bound, other.reading)
    }
}

impl Formula {
    pub fn reads(&self, column: usize) -> bool {
        self.columns.iter().any(|(_, position)| *position == column)
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Trigger {
    pub oid: Oid,
    pub name: String,
    pub is_before: bool,
    /// Each is `INSERT`, `DELETE`, `UPDATE` or `TRUNCATE`.
    pub events: Vec<String>,
    /// If there are any, an update fires it only by assigning to one.
    pub columns: Vec<usize>,
    pub is_for_each_row: bool,
    pub condition: Option<String>,
    pub function: String,
    pub arguments: Vec<String>,
    pub is_constraint: bool,
    #[serde(with = "StoredDeferral")]
    pub deferral: Deferral,
    pub is_enabled: bool,
}

impl Trigger {
    /// Names its function as compiled for it. No schema version comes near these numbers.
    pub fn routine(&self) -> RoutineId {
        RoutineId(1 << 63 | u64::from(self.oid))
    }

    /// Names its `WHEN`, if it has one, as a routine that gives a truth.
    pub fn condition_routine(&self) -> Option<RoutineId> {
        self.condition.as_ref().map(|_| RoutineId(self.routine().0 + 1))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Deferral")]
struct StoredDeferral {
    is_deferrable: bool,
    is_initially_deferred: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ForeignKey {
    pub oid: Oid,
    pub name: String,
    /// Both lists are in the order of the parent's key.
    pub columns: Vec<usize>,
    pub parent: String,
    pub parent_columns: Vec<usize>,
    #[serde(with = "StoredAction")]
    pub on_delete: ReferentialAction,
    #[serde(with = "StoredAction")]
    pub on_update: ReferentialAction,
    #[serde(with = "StoredDeferral")]
    pub deferral: Deferral,
    pub is_unproven: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ReferentialAction")]
enum StoredAction {
    NoAction,
    Restrict,
    Cascade,
    SetNull,
    SetDefault,
}

/// The primary key, or one of the indexes.
#[derive(Clone, Copy, PartialEq, Serialize)]
pub enum Path {
    Primary,
    Index(usize),
}

#[inline]
pub fn has_null(columns: &[usize], row: &[Value]) -> bool {
    columns.iter().any(|&column| row[column].is_null())
}

impl Table {
    /// One that has no columns and no tree yet.
    pub fn new(name: String, on_commit: OnCommit) -> Self {
        Self {
            on_commit,
            retention: None,
            has_row_security: false,
            publishing: Default::default(),
            oid: NEW_OID,
            key_oid: NEW_OID,
            triggers: Vec::new(),
            generated: Vec::new(),
            name,
            tree: Self::NO_TREE,
            columns: Vec::new(),
            key: Vec::new(),
            key_name: String::new(),
            stored: Vec::new(),
            indexes: Vec::new(),
            checks: Vec::new(),
            foreign_keys: Vec::new(),
            grants: Grants::default(),
        }
    }

    pub fn has_enabled_triggers(&self) -> bool {
        self.triggers.iter().any(|trigger| trigger.is_enabled)
    }

    /// Stands for a tree that is yet to be built.
    pub const NO_TREE: TreeId = TreeId::ROOT;

    /// How many values a row has in memory.
    #[inline]
    pub fn width(&self) -> usize {
        self.columns.len() + usize::from(self.key.is_empty())
    }

    pub fn live_columns(&self) -> impl Iterator<Item = (usize, &Column)> + Clone {
        self.columns.iter().enumerate().filter(|(_, column)| !column.is_dropped)
    }

    pub fn find_column(&self, name: &str) -> Option<usize> {
        self.live_columns().find(|(_, column)| column.name == name).map(|(position, _)| position)
    }

    pub fn column(&self, name: &str) -> Result<usize> {
        let table = &self.name;
        self.find_column(name).ok_or_else(|| {
            error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{table}\" does not exist")
        })
    }

    pub fn refuse_taken(&self, name: &str) -> Result<()> {
        if self.find_column(name).is_some() {
            fail!(
                DUPLICATE_COLUMN,
                "column \"{name}\" of relation \"{}\" already exists",
                self.name
            );
        }
        Ok(())
    }

    /// The positions of the columns named, each of which may be named once.
    pub fn distinct_columns(&self, names: &[String]) -> Result<Vec<usize>> {
        let mut positions = Vec::new();
        for name in names {
            let position = self.column(name)?;
            if positions.contains(&position) {
                fail!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once");
            }
            positions.push(position);
        }
        Ok(positions)
    }

    pub fn has_index(&self, name: &str) -> bool {
        self.find_index(name).is_some()
    }

    pub fn has_constraint(&self, name: &str) -> bool {
        self.find_constraint(name).is_some()
    }

    /// The name of each, and the oid of the part that it is. An index that is no constraint may have
    /// one of these names too.
    pub fn constraints(&self) -> impl Iterator<Item = (&str, Oid)> {
        let key = (!self.key.is_empty()).then_some((&*self.key_name, self.key_oid));
        let indexes = self.indexes.iter().filter(|index| index.is_constraint);
        (key.into_iter().chain(indexes.map(|it| (&*it.name, it.oid))))
            .chain(self.checks.iter().map(|it| (&*it.name, it.oid)))
            .chain(self.foreign_keys.iter().map(|it| (&*it.name, it.oid)))
    }

    pub fn find_constraint(&self, name: &str) -> Option<Oid> {
        self.constraints().find(|(own, _)| *own == name).map(|(_, oid)| oid)
    }

    /// An index, or the primary key.
    pub fn find_index(&self, name: &str) -> Option<Oid> {
        self.paths().find(|&path| self.name_of(path) == name).map(|path| self.oid_of(path))
    }

    pub fn path_of(&self, part: Oid) -> Option<Path> {
        self.paths().find(|&path| self.oid_of(path) == part)
    }

    /// A default or a key that comes later is another part, and must get an oid of its own.
    pub(super) fn forget_dropped_parts(&mut self) {
        self.columns.iter_mut().filter(|it| it.default.is_none()).for_each(|it| it.oid = NEW_OID);
        if self.key.is_empty() {
            self.key_oid = NEW_OID;
        }
    }

    pub fn paths(&self) -> impl Iterator<Item = Path> + use<> {
        [Path::Primary].into_iter().chain((0..self.indexes.len()).map(Path::Index))
    }

    /// Those that lead to every row, by the values of columns.
    pub fn plain_paths(&self) -> impl Iterator<Item = Path> {
        self.paths().filter(|&path| self.index(path).is_none_or(Index::is_plain))
    }

    pub fn index(&self, path: Path) -> Option<&Index> {
        if let Path::Index(index) = path { Some(&self.indexes[index]) } else { None }
    }

    /// The names that its indexes and its primary key take in the catalog.
    pub fn index_keys(&self) -> impl Iterator<Item = String> {
        let names = self.paths().map(|path| self.name_of(path)).filter(|name| !name.is_empty());
        names.map(|name| beside(&self.name, name).into_owned())
    }

    pub fn oid_of(&self, path: Path) -> Oid {
        self.index(path).map_or(self.key_oid, |index| index.oid)
    }

    pub(super) fn oids_mut(&mut self) -> impl Iterator<Item = &mut Oid> {
        let key = (!self.key.is_empty()).then_some(&mut self.key_oid);
        let defaults = self.columns.iter_mut().filter(|it| it.default.is_some());
        ([&mut self.oid].into_iter().chain(key).chain(defaults.map(|it| &mut it.oid)))
            .chain(self.indexes.iter_mut().map(|it| &mut it.oid))
            .chain(self.checks.iter_mut().map(|it| &mut it.oid))
            .chain(self.foreign_keys.iter_mut().map(|it| &mut it.oid))
            .chain(self.triggers.iter_mut().map(|it| &mut it.oid))
    }

    pub fn texts_mut(&mut self) -> impl Iterator<Item = &mut String> {
        let defaults = self.columns.iter_mut().filter_map(|it| match it.default.as_mut()? {
            ColumnDefault::Text(text) | ColumnDefault::Generated(Formula { text, .. }) => {
                Some(text)
            }
            _ => None,
        });
        let parts = self
            .indexes
            .iter_mut()
            .flat_map(|it| it.expressions.iter_mut().chain(&mut it.predicate));
        let formulas = self.checks.iter_mut().map(|it| &mut it.condition).chain(parts);
        let conditions = self.triggers.iter_mut().flat_map(|it| &mut it.condition);
        defaults.chain(formulas.map(|it| &mut it.text)).chain(conditions)
    }

    /// Has its serial and identity columns draw from a sequence by its new name, if any did.
    pub fn follow_sequence(&mut self, from: &str, to: &str) -> bool {
        let mut has_followed = false;
        for default in self.columns.iter_mut().flat_map(|column| &mut column.default) {
            if let ColumnDefault::Serial { sequence } | ColumnDefault::Identity { sequence, .. } =
                default
                && sequence == from
            {
                (*sequence, has_followed) = (to.to_owned(), true);
            }
        }
        has_followed
    }

    /// The definition without what its old rows need not meet.
    pub fn as_proven(&self) -> Self {
        let mut proven = self.clone();
        proven.checks.retain(|check| !check.is_unproven);
        proven
    }

    /// The same, also without the checks that the rows of `old` met when they were written, unless their
    /// columns are `filled` anew or retyped. One that reads the clock or the time zone need not hold now.
    pub fn as_verified_after(&self, old: &Self, filled: &[usize]) -> Self {
        let is_changed = |&(_, at): &(String, usize)| {
            filled.contains(&at) || old.columns[at].declared != self.columns[at].declared
        };
        let is_known = |check: &Check| {
            old.checks.iter().any(|it| it.oid == check.oid && !it.is_unproven)
                && !check.condition.columns.iter().any(is_changed)
        };
        let mut verified = self.as_proven();
        verified.checks.retain(|check| check.condition.bound.is_immutable() || !is_known(check));
        verified
    }

    pub fn unique_paths(&self) -> impl Iterator<Item = Path> {
        self.plain_paths().filter(|&path| self.is_unique(path))
    }

    /// The unique path whose columns are exactly these, in this order.
    pub fn unique_path_on(&self, columns: &[usize]) -> Option<Path> {
        self.unique_paths().find(|&path| self.columns_of(path) == columns)
    }

    #[inline]
    pub fn is_unique(&self, path: Path) -> bool {
        match path {
            Path::Primary => !self.key.is_empty(),
            Path::Index(index) => self.indexes[index].is_unique,
        }
    }

    /// Names the table together with its present rows, for table locks, locks and statistics. Emptying or rewriting the
    /// table gives it another. Rows are found by [`Self::tree_for`] or [`Self::tree_of`] instead.
    #[inline]
    pub fn storage_id(&self) -> TreeId {
        self.tree
    }

    /// Where the row with this primary key belongs. All the rows of a table share one tree.
    #[inline]
    pub fn tree_for(&self, _key: &[u8]) -> TreeId {
        self.tree
    }

    /// For a scan, or for many keys at once.
    #[inline]
    pub fn tree_of(&self, path: Path) -> TreeId {
        match path {
            Path::Primary => self.tree,
            Path::Index(index) => self.indexes[index].tree,
        }
    }

    #[inline]
    pub fn columns_of(&self, path: Path) -> &[usize] {
        match path {
            Path::Primary => &self.key,
            Path::Index(index) => &self.indexes[index].columns,
        }
    }

    /// How many columns or expressions its keys have.
    #[inline]
    pub fn key_length(&self, path: Path) -> usize {
        self.index(path).map_or(self.key.len(), |it| it.columns.len() + it.expressions.len())
    }

    pub fn name_of(&self, path: Path) -> &str {
        match path {
            Path::Primary => &self.key_name,
            Path::Index(index) => &self.indexes[index].name,
        }
    }

    pub fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.paths().map(|path| self.tree_of(path))
    }

    /// All of it but its trees, in some encoding. Its own encoding skips fields, and must not be used to compare tables.
    pub fn definition(&self) -> Vec<u8> {
        // No pattern has `..`, so that a new field cannot be forgotten.
        let Self {
            oid,
            name,
            tree: _,
            columns,
            key,
            key_name,
            key_oid,
            stored,
            indexes,
            checks,
            foreign_keys,
            triggers,
            grants,
            on_commit,
            retention,
            publishing,
            has_row_security,
            // They are bound from the columns' formulas.
            generated: _,
        } = self;
        let mut bytes = codec::encode(&(
            (oid, name, columns, key, key_name, key_oid, stored, checks, foreign_keys, triggers),
            (grants, *on_commit as u8, retention, publishing, has_row_security),
        ));
        for index in indexes {
            let Index {
                oid,
                name,
                tree: _,
                columns,
                expressions,
                included,
                predicate,
                remarks,
                is_unique,
                has_equal_nulls,
                is_constraint,
            } = index;
            let parts = (columns, expressions, included, predicate, remarks, has_equal_nulls);
            codec::encode_into(&(oid, name, parts, is_unique, is_constraint), &mut bytes);
        }
        bytes
    }

    pub fn set_tree(&mut self, path: Path, tree: TreeId) {
        match path {
            Path::Primary => self.tree = tree,
            Path::Index(index) => self.indexes[index].tree = tree,
        }
    }

    /// That of its checks, indexes and generated columns.
    pub fn weight_of_formulas(&self) -> usize {
        let parts = self.indexes.iter().flat_map(|it| it.expressions.iter().chain(&it.predicate));
        let generated = self.columns.iter().filter_map(Column::formula);
        let all = self.checks.iter().map(|it| &it.condition).chain(parts).chain(generated);
        all.map(|it| it.weight).sum()
    }

    pub fn bind_formulas(&mut self) -> Result<()> {
        let columns = self.columns.clone();
        let mut binder = FormulaBinder::of_stored(&columns);
        let mut bind = |formula: &mut Formula, is_condition| -> Result<()> {
            let (text, names) = (&formula.text, formula.columns.clone());
            *formula = binder.bind(text, names, is_condition, &formula.reading.context())?.0;
            Ok(())
        };
        self.checks.iter_mut().try_for_each(|check| bind(&mut check.condition, true))?;
        self.generated.clear();
        for (position, column) in self.columns.iter_mut().enumerate() {
            if let Some(ColumnDefault::Generated(formula)) = &mut column.default {
                bind(formula, false)?;
                let (value, catalog) = (formula.bound.clone(), Catalog::default());
                let value = Binder::new(&catalog, Vec::new()).assigned(value, column)?;
                self.generated.push((position, value));
            }
        }
        for index in &mut self.indexes {
            index.predicate.iter_mut().try_for_each(|predicate| bind(predicate, true))?;
            index.expressions.iter_mut().try_for_each(|part| bind(part, false))?;
        }
        Ok(())
    }

    /// The first generated column that reads this one.
    pub fn generated_from(&self, column: usize) -> Option<(usize, &Column)> {
        self.live_columns().find(|(_, it)| it.formula().is_some_and(|it| it.reads(column)))
    }

    /// Gives the generated columns their values.
    #[inline]
    pub fn generate(&self, row: &mut [Value]) -> Result<()> {
        for (column, value) in &self.generated {
            // The formulas are immutable, so no context can matter.
            row[*column] = value.evaluate(row, &Context::default())?;
        }
        Ok(())
    }

    /// `(a, b)=(1, 2)`, for the detail of an error.
    pub fn describe_key<'a>(
        &self,
        columns: &[usize],
        values: impl IntoIterator<Item = &'a Value>,
        context: &Context,
    ) -> String {
        let names: Vec<_> = columns.iter().map(|&column| &*self.columns[column].name).collect();
        let values: Vec<_> = values.into_iter().map(|value| value.to_text(context)).collect();
        format!("({})=({})", names.join(", "), values.join(", "))
    }

    /// Names this table in the fields of an error.
    pub fn named_in(&self, mut error: SqlError) -> SqlError {
        error.table = Some(unqualified(&self.name).to_owned());
        error.table_oid = Some(self.oid);
        error
    }

    /// The same, with one of its constraints.
    pub fn blame(&self, constraint: &str, mut error: SqlError) -> SqlError {
        error.constraint = Some(constraint.to_owned());
        self.named_in(error)
    }

    #[inline]
    pub fn is_temporary(&self) -> bool {
        // A name begins with its schema, so the first test spares nearly all the second.
        super::is_temporary(&self.name) && super::is_temporary(super::schema_name(&self.name))
    }

    pub fn describe_stored_key(&self, path: Path, mut key: &[u8], context: &Context) -> String {
        let columns = self.columns_of(path);
        let decode = |&column: &usize| key::decode(self.columns[column].declared.base, &mut key);
        let values: Vec<_> = columns.iter().map(decode).map_while(Result::ok).collect();
        self.describe_key(columns, &values, context)
    }

    pub fn duplicate_key(&self, path: Path, key: &[u8], context: &Context) -> SqlError {
        let (name, columns) = (self.name_of(path), self.columns_of(path));
        let detail =
            format!("Key {} already exists.", self.describe_stored_key(path, key, context));
        let error =
            error!(UNIQUE_VIOLATION, "duplicate key value violates unique constraint \"{name}\"");
        self.blame(name, if columns.is_empty() { error } else { error.with_detail(detail) })
    }
}
