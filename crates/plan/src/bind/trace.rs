//! What the names and literals of a stored text come to, so that a change of schema can keep that
//! (`define::meanings`). The texts that it uses in turn, such as another view's, are left out.

use std::collections::BTreeMap;

use conclave_syntax::ast::FromItem;
use conclave_syntax::{ast, quote_identifier as quote};
use conclave_value::{DeclaredType, Modifier, Result, Text, Type, Value};

use super::Binder;
use super::operands::{Operand, Operands};
use super::scope::{Name, Names, Relation, Scope};
use crate::catalog::{Catalog, Column, Formula, Object, Oid, Table, View};
use crate::plan::{Expression, Grouping, Node};
use crate::stop::{fail, unsupported};

#[derive(Default)]
pub struct Trace {
    pub meaning: Meaning,
    pub literals: Vec<Literal>,
    /// The list that each star stands for, by its position.
    pub stars: BTreeMap<u32, String>,
    /// The aliases of the tables whose primary keys make other columns one for each group.
    pub grouped_by_key: Vec<String>,
    /// The names by which the user's functions are called with arguments of other types than their own.
    pub inexact_calls: Vec<String>,
    /// The positions of each cast to the type that its operand has anyway, and of that operand.
    pub idle_casts: Vec<[u32; 2]>,
    /// Whether a former meaning is an error (see `former`).
    pub(super) is_strict: bool,
    pub(super) has_former_xid8: bool,
    /// It calls a function that gives JSON. No operator or cast makes JSON of an `xid8`.
    pub(super) makes_json: bool,
    /// It calls or casts by what PostgreSQL allows in no index.
    pub(super) is_stable: bool,
    /// What it uses that release 0.5 lacks.
    pub(crate) novelties: Vec<String>,
    /// Present only if they are asked for.
    operands: Option<Operands>,
}

/// The lists are in the order in which they were bound.
#[derive(Default)]
pub struct Meaning {
    pub uses: Vec<Use>,
    pub items: Vec<Item>,
    /// Those that it selects from a value of a row type, or converts a value to.
    pub fields: Vec<RowField>,
}

pub struct RowField {
    row: Oid,
    name: Text,
    declared: DeclaredType,
}

#[derive(PartialEq)]
pub enum Use {
    /// `owner` is the level of query and the alias there.
    Column {
        owner: Option<(usize, String)>,
        name: String,
        declared: DeclaredType,
    },
    Row(String),
    Routine(Oid),
    /// One that a string names.
    Object(Oid),
}

/// One of a `FROM` clause.
pub struct Item {
    pub alias: String,
    /// Its position in the text and its key, if it may be a table or a view.
    pub relation: Option<(u32, String)>,
    /// Each by the name that the query knows it by.
    pub columns: Vec<(String, Origin)>,
}

#[derive(PartialEq)]
pub enum Origin {
    /// In a table.
    Position(usize),
    Name(String),
}

/// A quoted one, and the type as which it was read.
#[derive(PartialEq)]
pub struct Literal {
    /// Its own, or that of parentheses around it.
    pub position: u32,
    pub text: String,
    pub base: Type,
}

impl Meaning {
    /// Whether both use the same things by the same names. What neither uses may differ.
    pub fn is_same(&self, other: &Self) -> bool {
        let is_used = |name: &String| {
            self.uses.iter().any(|it| matches!(it, Use::Column { name: own, .. } if own == name))
        };
        let agree = |(own, other): (&Item, &Item)| {
            own.columns.iter().all(|(name, origin)| {
                let mut namesakes = other.columns.iter().filter(|it| it.0 == *name).peekable();
                namesakes.peek().is_none() || namesakes.any(|it| it.1 == *origin) || !is_used(name)
            })
        };
        let types =
            BTreeMap::from_iter(other.fields.iter().map(|it| ((it.row, &it.name), it.declared)));
        let keeps_type =
            |it: &RowField| types.get(&(it.row, &it.name)).is_none_or(|own| *own == it.declared);
        self.uses == other.uses
            && self.fields.iter().all(keeps_type)
            && self.items.len() == other.items.len()
            && self.items.iter().zip(&other.items).all(agree)
    }
}

impl Trace {
    pub(super) fn strict() -> Self {
        Self { is_strict: true, ..Self::default() }
    }

    /// Notes the fields of a row type, or of an array's, whose names are `wanted`.
    pub fn note_fields(&mut self, base: Type, is_wanted: impl Fn(&str) -> bool) {
        let row = base.element().unwrap_or(base);
        for (name, declared) in row.fields().into_iter().flatten().filter(|it| is_wanted(&it.0)) {
            let (row, name, declared) = (row.oid(), name.clone(), *declared);
            self.meaning.fields.push(RowField { row, name, declared });
        }
    }

    pub(super) fn note_conversion(&mut self, value: &Expression, base: Type) {
        if let (Type::Unknown, Some(Modifier::Length(position)), Some(Value::Text(text))) =
            (value.base(), value.declared.modifier, value.as_constant())
        {
            self.literals.push(Literal { position, text: text.to_string(), base });
        }
    }

    pub(super) fn note_use(&mut self, value: &Expression, base: Type) {
        self.operands.iter_mut().for_each(|it| it.note_use(value, base));
    }

    pub(super) fn note_grouping(&mut self, names: &Names, grouping: &Grouping) {
        let is_key = |slot| grouping.keys.iter().any(|(_, key)| key.as_slot() == Some(slot));
        let determined = grouping.carried.iter().filter(|&&slot| !is_key(slot));
        let owners = determined.filter_map(|&slot| names.owner_of(slot));
        self.grouped_by_key.extend(owners.map(|(relation, _)| relation.alias.clone()));
    }
}

impl Binder<'_> {
    #[inline]
    pub(super) fn trace(&mut self, note: impl FnOnce(&mut Trace)) {
        if let Some(trace) = &mut self.trace {
            note(trace);
        }
    }

    /// Must accompany the use of anything that release 0.6 has brought.
    pub(super) fn note_novelty(&mut self, what: impl FnOnce() -> String) {
        self.trace(|it| it.novelties.push(what()));
    }

    /// A literal is converted far from where it is met, so it takes its position along. It has no type
    /// yet, and so no use for a length.
    #[inline]
    pub(super) fn trace_position(
        &mut self,
        expr: &ast::Expr,
        bind: impl FnOnce(&mut Self) -> Result<Expression>,
    ) -> Result<Expression> {
        let first = self
            .trace
            .as_ref()
            .and_then(|it| it.operands.as_ref())
            .map_or(0, |it| it.pending.len());
        let mut bound = self.descend(1, bind)?;
        let Some(trace) = &mut self.trace else { return Ok(bound) };
        trace.makes_json |=
            bound.base().is_json() && matches!(expr.kind, ast::ExprKind::Function(_));
        if let Some(operands) = &mut trace.operands {
            operands.note_bound(expr, first, &mut bound);
        } else if matches!(expr.kind, ast::ExprKind::Literal(Value::Text(_), Type::Unknown)) {
            bound.declared.modifier = Some(Modifier::Length(expr.position));
        }
        Ok(bound)
    }

    pub(super) fn trace_read(&mut self, column: &Name) {
        let Some(trace) = &mut self.trace else { return };
        let owner = owner_of(&self.scopes, column).map(|(level, it)| (level, it.alias.clone()));
        let Name { name, declared, .. } = column.clone();
        trace.meaning.uses.push(Use::Column { owner, name, declared });
    }

    pub(super) fn trace_star(&mut self, position: u32, columns: &[Name]) {
        let Some(trace) = &mut self.trace else { return };
        let spell = |column: &Name| match owner_of(&self.scopes, column) {
            // A column of `USING` may be more than that of either side.
            Some((_, owner))
                if owner
                    .columns
                    .iter()
                    .any(|it| (it.slot, it.declared) == (column.slot, column.declared)) =>
            {
                format!("{}.{}", quote(&owner.alias), quote(&column.name))
            }
            _ => quote(&column.name),
        };
        let list = Vec::from_iter(columns.iter().filter(|it| it.is_shown()).map(spell));
        trace.stars.insert(position, list.join(", "));
    }

    /// `relation` has yet to be given its `alias`.
    pub(super) fn trace_item(
        &mut self,
        item: &FromItem,
        node: &Node,
        relation: &Relation,
        alias: Option<&ast::Alias>,
    ) {
        let Some(trace) = &mut self.trace else { return };
        let column = |(at, it): (usize, &Name)| {
            let name = alias.and_then(|alias| alias.columns.get(at)).unwrap_or(&it.name).clone();
            match node {
                Node::Scan(scan) => (name, Origin::Position(it.slot - scan.base)),
                _ => (name, Origin::Name(it.name.clone())),
            }
        };
        trace.meaning.items.push(Item {
            alias: alias.map_or(&relation.alias, |alias| &alias.name).clone(),
            relation: match item {
                FromItem::Table {
                    schema: Some(schema),
                    name,
                    position: ast::Position(position),
                    ..
                } => {
                    let key = self.catalog.resolve(&ast::qualified(schema, name)).into_owned();
                    Some((*position, key))
                }
                _ => None,
            },
            columns: relation.columns.iter().enumerate().map(column).collect(),
        });
    }

    fn traced<T>(
        mut self,
        trace: Trace,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<Trace> {
        self.trace = Some(Box::new(trace));
        bind(&mut self)?;
        Ok(*self.trace.expect("it was given one"))
    }

    fn for_stored_text(catalog: &Catalog) -> Binder<'_> {
        Binder { is_in_view: true, ..Binder::new(catalog, Vec::new()) }
    }
}

/// The columns that a full join has merged have none that a query could name.
fn owner_of<'s>(scopes: &'s [Scope], column: &Name) -> Option<(usize, &'s Relation)> {
    let mut levels = scopes.iter().enumerate().rev();
    let owner = levels.find_map(|(level, it)| Some((level, it.names.owner_of(column.slot)?.0)));
    owner.filter(|(_, relation)| !relation.alias.starts_with('\0'))
}

impl Trace {
    pub(super) fn of_formula(self, columns: &[Column], formula: &Formula) -> Result<Self> {
        let (catalog, expr) =
            (Catalog::of_columns(columns), conclave_syntax::parse_expression(&formula.text)?);
        Binder {
            reading: formula.reading,
            ..Binder::of_formula(&catalog, columns, &formula.columns)
        }
        .traced(self, |it| it.expression(&expr))
    }

    pub(super) fn of_default(self, catalog: &Catalog, text: &str, base: Type) -> Result<Self> {
        Binder::for_stored_text(catalog).traced(self, |it| it.default_expression(text, base))
    }

    pub(super) fn of_view_text(self, catalog: &Catalog, view: &View) -> Result<Self> {
        Binder::for_stored_text(catalog).traced(self, |it| it.view_query(view))
    }
}

pub fn trace_formula(columns: &[Column], formula: &Formula) -> Result<Trace> {
    Trace::default().of_formula(columns, formula)
}

pub fn operands_of(columns: &[Column], formula: &Formula) -> Result<Vec<Operand>> {
    let trace = Trace { operands: Some(Operands::default()), ..Trace::default() };
    Ok(trace.of_formula(columns, formula)?.operands.unwrap_or_default().all)
}

pub fn trace_default(catalog: &Catalog, text: &str, base: Type) -> Result<Trace> {
    Trace::default().of_default(catalog, text, base)
}

pub fn trace_view(catalog: &Catalog, view: &View) -> Result<Trace> {
    Binder::for_stored_text(catalog).traced(Trace::default(), |binder| {
        let (_, relation) = binder.view_query(view)?;
        if !relation
            .columns
            .iter()
            .map(|it| it.declared)
            .eq(view.columns.iter().map(|it| it.declared.without_collation()))
        {
            fail!(DATATYPE_MISMATCH, "the columns of view \"{}\" have other types", view.name);
        }
        Ok(())
    })
}

/// A client's text, whose names go by the search path.
pub fn trace_query(catalog: &Catalog, text: &str) -> Result<Trace> {
    let statements = conclave_syntax::parse(text)?;
    let Some(ast::Statement::Query(query)) = statements.first().map(|it| &it.tree) else {
        unsupported!("storing this statement");
    };
    Binder::new(catalog, Vec::new()).traced(Trace::default(), |binder| binder.query(query))
}

pub fn trace_condition(catalog: &Catalog, table: &Table, text: &str) -> Result<Trace> {
    bind_condition(Trace::default(), catalog, table, text)
}

/// A trigger's `WHEN`. Both `NEW` and `OLD` are a relation and a row.
pub(super) fn bind_condition(
    trace: Trace,
    catalog: &Catalog,
    table: &Table,
    text: &str,
) -> Result<Trace> {
    let expr = conclave_syntax::parse_expression(text)?;
    let row = Object::Table(table.clone().into()).own_type().expect("a table has a type");
    Binder::new(catalog, Vec::new()).traced(trace, |binder| {
        let mut names = Names::default();
        for alias in ["new", "old"] {
            let slots = binder.allocate(table.width() + 1);
            let mut own = Names::of_columns(table, alias, slots.start);
            own.columns.retain(|it| it.name != "new" && it.name != "old");
            own.columns.push(Name {
                name: alias.to_owned(),
                slot: slots.end - 1,
                declared: row.into(),
                collation: Default::default(),
            });
            names.add(own)?;
        }
        binder.within(Scope::new(names), "trigger WHEN conditions", |it| {
            it.condition(&expr, "WHEN")
        })?;
        if binder.uses.has_subqueries {
            unsupported!("a subquery in the condition of a trigger");
        }
        Ok(())
    })
}
