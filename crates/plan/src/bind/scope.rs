//! What names mean at each level of a statement.

use std::rc::Rc;
use std::sync::Arc;

use conclave_syntax::ast;
use conclave_value::{Collation, DeclaredType, Result, SqlError};

use super::sources::Sources;
use super::spool::Sharing;
use super::{Binder, Use};
use crate::catalog::{Column, Object, Table, schema_name};
use crate::plan::{AggregateCall, Expression, Node, Operation, Slot, SortKey, Spooled, WindowCall};
use crate::protocol::Field;
use crate::stop::{error, fail, unsupported};

#[derive(Clone)]
pub(super) struct Name {
    pub name: String,
    pub slot: Slot,
    pub declared: DeclaredType,
    pub collation: Collation,
}

#[derive(Clone, Default)]
pub(super) struct Relation {
    /// If it is a table: the slots of its primary key, or of the hidden one.
    pub stored_key: Vec<Slot>,
    pub alias: String,
    /// That of a table or a view which goes by its own name.
    pub schema: Option<String>,
    /// That name is also written as its alias, as a view's text comes to have it.
    pub is_aliased: bool,
    pub columns: Vec<Name>,
    pub sources: Sources,
    /// The slots of its primary key, which determine all its other columns.
    pub key: Vec<Slot>,
    /// A slot that is null only where an outer join has found no row.
    pub witness: Option<Slot>,
    /// The names of a table's or a view's own columns, which its whole row keeps under any aliases.
    pub fields: Vec<String>,
    /// That table or view.
    pub object: Option<Object>,
    /// It is on that side of an outer join.
    pub is_optional: bool,
    /// It is of the catalog, and has fewer columns than PostgreSQL's.
    pub is_abridged: bool,
}

/// The names that a `FROM` clause, or a part of one, provides.
#[derive(Clone, Default)]
pub(super) struct Names {
    pub relations: Vec<Relation>,
    /// What a name without a qualifier can mean, in the order of `*`.
    pub columns: Vec<Name>,
}

/// One level of query.
#[derive(Default)]
pub(super) struct Scope {
    pub names: Names,
    /// The clause being bound, if it does not allow these.
    pub forbids_aggregates: Option<&'static str>,
    pub forbids_windows: Option<&'static str>,
    pub aggregates: Vec<AggregateCall>,
    /// For each `GROUPING`, where its value goes, and its arguments.
    pub groupings: Vec<(Slot, Vec<Expression>)>,
    pub named_windows: Vec<(String, ast::Window)>,
    pub windows: Vec<BoundWindow>,
    /// A function in the select list that returns a set.
    pub set_function: Option<Node>,
    /// How many calls that stands for.
    pub set_count: usize,
    /// That of the last.
    pub set_type: Option<DeclaredType>,
    /// One of them is only a part of its column.
    pub has_nested_set: bool,
    /// In `ORDER BY` and `DISTINCT ON`, which mean an output even if it is volatile.
    pub may_repeat_outputs: bool,
}

pub(super) struct BoundWindow {
    pub partition: Vec<Expression>,
    pub order: Vec<SortKey>,
    pub call: WindowCall,
}

/// An entry of a `WITH` clause.
#[derive(Clone)]
pub(super) struct CommonTable {
    pub name: String,
    pub columns: Vec<String>,
    pub source: CommonSource,
}

#[derive(Clone)]
pub(super) enum CommonSource {
    /// Bound where it is used, seeing only the scopes that it saw where it was written.
    Query {
        query: Rc<ast::Query>,
        scope_count: usize,
        is_recursive: bool,
        sharing: Sharing,
    },
    /// The same, once it has been bound for all its uses.
    Spooled {
        source: Arc<Spooled>,
        names: Vec<String>,
        sources: Sources,
        /// What it counts as, towards the limit on a statement's relations.
        relation_count: usize,
    },
    Prelude {
        position: usize,
        fields: Vec<Field>,
    },
    /// In a recursive term, the row that it is being run on. It may be read once.
    CurrentRow {
        row: Vec<Expression>,
        names: Vec<String>,
    },
    /// A recursive table, where it is not ready to be read.
    OutOfReach,
}

/// What a column is called that `*` leaves out. No client can write such a name.
pub(super) fn hidden(name: &str) -> String {
    format!("\0{name}")
}

pub(crate) fn is_system_column(name: &str) -> bool {
    matches!(name, "ctid" | "xmin" | "xmax" | "cmin" | "cmax" | "tableoid")
}

impl Name {
    pub fn is_shown(&self) -> bool {
        !self.name.starts_with('\0')
    }

    pub fn expression(&self) -> Expression {
        Expression::slot(self.slot, self.declared).collated(self.collation.implied())
    }
}

impl Relation {
    fn own_schema(&self) -> Option<&str> {
        self.schema.as_deref().filter(|_| !self.is_aliased)
    }
}

impl Names {
    pub fn of(relation: Relation) -> Self {
        Self { columns: relation.columns.clone(), relations: vec![relation] }
    }

    pub(crate) fn of_table(table: &Arc<Table>, alias: &str, base: Slot) -> Self {
        let mut names = Self::of_columns(table, alias, base);
        names.relations[0].object = Some(Object::Table(table.clone()));
        names
    }

    /// For a table that need not be in the catalog.
    pub(crate) fn of_columns(table: &Table, alias: &str, base: Slot) -> Self {
        let columns = table.live_columns().map(|(position, column)| Name {
            name: column.name.clone(),
            slot: base + position,
            declared: column.declared.without_collation(),
            collation: column.declared.collation(),
        });
        let key = table.key.iter().map(|column| base + column).collect();
        Self::of(Relation {
            alias: ast::unqualified(alias).to_owned(),
            schema: (ast::unqualified(alias) == ast::unqualified(&table.name))
                .then(|| schema_name(&table.name).to_owned()),
            is_aliased: false,
            columns: columns.collect(),
            sources: Sources::of(table.oid, table.live_columns().map(|(at, _)| at)),
            stored_key: table.key_positions().map(|at| base + at).collect(),
            key,
            witness: Some(base + table.key.first().unwrap_or(&table.columns.len())),
            fields: Vec::new(),
            object: None,
            is_optional: false,
            is_abridged: false,
        })
    }

    pub(crate) fn of_formula(table: &[Column], columns: &[(String, usize)]) -> Self {
        let name = |(name, slot): &(String, usize)| Name {
            name: name.clone(),
            slot: *slot,
            declared: table[*slot].declared.without_collation(),
            collation: table[*slot].declared.collation(),
        };
        Self { relations: Vec::new(), columns: columns.iter().map(name).collect() }
    }

    pub fn add(&mut self, other: Self) -> Result<()> {
        for relation in &other.relations {
            if let Some(own) = self.relation(&relation.alias) {
                let schemas = own.own_schema().zip(relation.own_schema());
                if schemas.is_some_and(|(own, other)| own != other) {
                    unsupported!("joining two tables of one name without an alias");
                }
                fail!(
                    DUPLICATE_ALIAS,
                    "table name \"{}\" specified more than once",
                    relation.alias
                );
            }
        }
        self.relations.extend(other.relations);
        self.columns.extend(other.columns);
        Ok(())
    }

    pub fn relation(&self, alias: &str) -> Option<&Relation> {
        self.relations.iter().find(|relation| relation.alias == alias)
    }

    /// The relation and the name of the column in `slot`.
    pub fn owner_of(&self, slot: Slot) -> Option<(&Relation, &str)> {
        self.relations.iter().find_map(|relation| {
            let column = relation.columns.iter().find(|it| it.slot == slot).map(|it| &*it.name);
            Some((relation, column.or(relation.stored_key.contains(&slot).then_some("ctid"))?))
        })
    }
}

pub(super) fn find_name<'n>(columns: &'n [Name], name: &str) -> Result<Option<&'n Name>> {
    let mut found = columns.iter().filter(|column| column.name == name);
    match (found.next(), found.next()) {
        (_, Some(_)) => fail!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous"),
        (first, None) => Ok(first),
    }
}

fn also_a_variable(name: &str) -> SqlError {
    error!(AMBIGUOUS_COLUMN, "column reference \"{name}\" is ambiguous")
        .with_detail("It could refer to either a PL/pgSQL variable or a table column.")
}

fn not_in_schema(table: &str) -> SqlError {
    error!(UNDEFINED_TABLE, "invalid reference to FROM-clause entry for table \"{table}\"")
}

impl Scope {
    pub fn new(names: Names) -> Self {
        Self { names, ..Self::default() }
    }
}

impl Binder<'_> {
    pub(super) fn scope(&mut self) -> &mut Scope {
        self.scopes.last_mut().expect("expressions are bound within a scope")
    }

    /// Runs `bind` in a scope of its own, for a `clause` that is evaluated row by row.
    pub(super) fn within<T>(
        &mut self,
        scope: Scope,
        clause: &'static str,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        self.scopes.push(scope);
        let bound = self.row_by_row(clause, bind)?;
        self.scopes.pop();
        Ok(bound)
    }

    /// Runs `bind` for a `clause` that allows neither aggregates nor window functions.
    pub(super) fn row_by_row<T>(
        &mut self,
        clause: &'static str,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let before = self.scope().forbids_aggregates.replace(clause);
        let bound = self.without_windows(clause, bind)?;
        self.scope().forbids_aggregates = before;
        Ok(bound)
    }

    pub(super) fn without_windows<T>(
        &mut self,
        clause: &'static str,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let before = self.scope().forbids_windows.replace(clause);
        let bound = bind(self)?;
        self.scope().forbids_windows = before;
        Ok(bound)
    }

    pub(super) fn read(&mut self, name: &Name) -> Expression {
        self.trace_read(name);
        self.need_to_read(name.slot);
        self.references.push(name.slot);
        name.expression()
    }

    /// A column of the innermost query that has it, or a variable of the routine.
    pub(super) fn column(&mut self, qualifier: Option<&str>, name: &str) -> Result<Expression> {
        let variable = self.variables.and_then(|variables| variables.read(qualifier, name));
        let columns_win = self.variables.is_none_or(|variables| variables.yield_to_columns);
        match (self.find_column(qualifier, name)?.cloned(), variable) {
            (Some(_), Some(_)) if !columns_win => Err(also_a_variable(name)),
            (Some(column), _) => Ok(self.read(&column)),
            (None, Some(_)) if qualifier.is_none() && self.find_relation(name).is_some() => {
                if columns_win {
                    self.row_named(name)
                } else {
                    Err(also_a_variable(name))
                }
            }
            (None, Some(variable)) => variable,
            (None, None) => match qualifier {
                None if let Some(relation) = self.find_relation(name) => {
                    self.value_of(&relation.clone())
                }
                _ if qualifier != Some(name)
                    && let Some(column) = self.find_column(qualifier, &hidden(name))?.cloned() =>
                {
                    Ok(self.read(&column))
                }
                _ if name == "ctid"
                    && let Some(identity) = self.row_identity(qualifier) =>
                {
                    identity
                }
                _ if is_system_column(name) => unsupported!("the system column {name}"),
                _ if self.may_be_left_out(qualifier) => {
                    unsupported!("the column {name} of the catalog")
                }
                Some(table) if self.find_relation(table).is_some() && self.takes_a_row(name) => {
                    unsupported!("calling the function {name} as if it were a column")
                }
                None => fail!(UNDEFINED_COLUMN, "column \"{name}\" does not exist"),
                Some(table) if self.find_relation(table).is_some() => {
                    fail!(UNDEFINED_COLUMN, "column {table}.{name} does not exist")
                }
                Some(table) => {
                    fail!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{table}\"")
                }
            },
        }
    }

    /// Whether a column that is missing may be one that PostgreSQL has.
    fn may_be_left_out(&self, qualifier: Option<&str>) -> bool {
        let mut relations = self.scopes.iter().flat_map(|scope| &scope.names.relations);
        relations.any(|it| it.is_abridged && qualifier.is_none_or(|own| own == it.alias))
    }

    fn takes_a_row(&self, function: &str) -> bool {
        let routines = self.catalog.visible_routines(function);
        routines.iter().any(|it| it.input_types().first().is_some_and(|it| it.is_row()))
    }

    /// The first name reaches past whatever has the second at an inner level, but another schema or label.
    pub(super) fn column_in(&mut self, [outer, table, name]: &[String; 3]) -> Result<Expression> {
        if let Some(relation) = self.find_relation_in(outer, table) {
            return match find_name(&relation.columns, name)?.cloned() {
                Some(column) => Ok(self.read(&column)),
                None => fail!(UNDEFINED_COLUMN, "column {table}.{name} does not exist"),
            };
        }
        let labeled = self.variables.and_then(|it| it.read_field(Some(outer), table, name));
        labeled.unwrap_or_else(|| Err(not_in_schema(table)))
    }

    fn find_relation_in(&self, schema: &str, table: &str) -> Option<&Relation> {
        let named = self.scopes.iter().rev().filter_map(|it| it.names.relation(table));
        let schema = Some(self.catalog.unaliased(schema));
        named.filter(|it| it.schema.as_deref() == schema).min_by_key(|it| it.is_aliased)
    }

    /// For `schema.table.*` and `label.record.*`: the second name, provided that it means the same alone.
    pub(super) fn without_schema<'n>(&self, name: &'n str) -> Result<&'n str> {
        let (Some(outer), own) = (ast::schema_of(name), ast::unqualified(name)) else {
            return Ok(name);
        };
        let is_same = match (self.find_relation_in(outer, own), self.find_relation(own)) {
            (Some(meant), found) => found.is_some_and(|found| std::ptr::eq(meant, found)),
            (None, found) => {
                let is_innermost = self.variables.and_then(|it| it.is_innermost(outer, own));
                is_innermost.ok_or_else(|| not_in_schema(own))? && found.is_none()
            }
        };
        if !is_same {
            unsupported!("{outer}.{own}.* where something else has that name");
        }
        Ok(own)
    }

    /// `name.*`, which no column of that name hides.
    pub(super) fn row_named(&mut self, name: &str) -> Result<Expression> {
        let name = self.without_schema(name)?;
        // The rows of a trigger's condition are columns that belong to no relation.
        let is_triggers =
            |it: &Name| self.scopes.iter().all(|own| own.names.owner_of(it.slot).is_none());
        let is_triggers = matches!(self.find_column(None, name), Ok(Some(it)) if is_triggers(it));
        match self.find_relation(name).filter(|_| !is_triggers).cloned() {
            Some(relation) => self.refuse_record(name).and_then(|()| self.value_of(&relation)),
            None => {
                let variable = self.variables.and_then(|variables| variables.read(None, name));
                if variable.is_none() && self.find_column(None, name)?.is_none() {
                    fail!(UNDEFINED_TABLE, "missing FROM-clause entry for table \"{name}\"");
                }
                variable.unwrap_or_else(|| self.column(None, name))
            }
        }
    }

    /// For `name.*`, if that is a relation's.
    pub(super) fn refuse_record(&self, name: &str) -> Result<()> {
        match self.variables.filter(|it| !it.yield_to_columns).and_then(|it| it.fields(name)) {
            Some(_) => Err(also_a_variable(&format!("{name}.*"))),
            None => Ok(()),
        }
    }

    /// The name of a function of one column stands for that column.
    fn value_of(&mut self, relation: &Relation) -> Result<Expression> {
        match find_name(&relation.columns, &hidden(&relation.alias))? {
            Some(only) => Ok(self.read(only)),
            None => self.whole_row(relation),
        }
    }

    fn whole_row(&mut self, relation: &Relation) -> Result<Expression> {
        let columns = relation.columns.iter().filter(|it| it.is_shown());
        // It has whatever columns its relation comes to have.
        self.trace(|trace| trace.meaning.uses.push(Use::Row(relation.alias.clone())));
        let trace = self.trace.take();
        let field = |(at, it): (usize, &Name)| {
            (self.read(it), relation.fields.get(at).unwrap_or(&it.name).as_str().into())
        };
        let (values, names) = columns.enumerate().map(field).unzip();
        self.trace = trace;
        let row = super::parts::row(values, names);
        if let (Operation::Row(names), Some(object)) = (&row.operation, &relation.object) {
            self.whole_rows.insert(names.as_ptr().addr(), (names.clone(), object.clone()));
        }
        match relation.witness {
            _ if !relation.is_optional => Ok(row),
            None => unsupported!("this whole row in an outer join"),
            Some(witness) => {
                self.references.push(witness);
                Ok(super::parts::optional_row(witness, row))
            }
        }
    }

    pub(super) fn find_relation(&self, alias: &str) -> Option<&Relation> {
        self.scopes.iter().rev().find_map(|scope| scope.names.relation(alias))
    }

    fn find_column(&self, qualifier: Option<&str>, name: &str) -> Result<Option<&Name>> {
        if let Some(alias) = qualifier {
            return self
                .find_relation(alias)
                .map_or(Ok(None), |found| find_name(&found.columns, name));
        }
        let mut scopes = self.scopes.iter().rev();
        scopes.find_map(|scope| find_name(&scope.names.columns, name).transpose()).transpose()
    }
}
