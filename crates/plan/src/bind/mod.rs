//! Resolves the names and types of a statement against a catalog, and makes its [`Plan`].
//!
//! **Whatever a statement says is heeded or refused.** A qualifier, a clause or an argument's name that
//! matches nothing is an error, and never dropped: what is left would mean other rows.

mod call;
mod comparison;
mod convert;
mod domains;
mod feed;
mod former;
mod formulas;
mod from;
mod grouping;
mod grouping_sets;
mod inline;
mod locks;
mod modify;
mod needs;
mod oids;
mod operands;
mod overloads;
mod parts;
mod query;
mod readings;
mod scalar;
mod scope;
mod sources;
mod spool;
mod standalone;
mod trace;
mod xmax;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use conclave_syntax::ast;
use conclave_syntax::ast::{CopyDirection, Statement};
use conclave_types::HashSet;
use conclave_value::fuel::Ration;
use conclave_value::{Coercion, Context, DeclaredType, Result, SqlError, Type, fuel};

#[cfg(test)]
pub(crate) use self::call::BUILTINS;
pub use self::call::is_built_in;
pub use self::former::{
    require_immutable_formula, require_plain_condition, require_plain_default,
    require_plain_formula, require_plain_view,
};
pub use self::formulas::FormulaBinder;
use self::locks::Locks;
use self::needs::Lender;
pub use self::operands::Operand;
pub use self::parts::{field, fields, row};
pub use self::readings::bind_dynamic;
pub(crate) use self::scope::is_system_column;
use self::scope::{CommonTable, Names, Scope};
use self::sources::Sources;
pub use self::standalone::*;
pub use self::trace::*;
use crate::catalog::{Catalog, Column, Need, Object, Part, Table, View, permission_denied};
use crate::plan::{
    Body, Expression, Modify, Moment, Node, Plan, Query, Slot, Uses, effort, optimize, prune,
};
use crate::protocol::Field;
use crate::routine::{Source, Variables};
use crate::stop::{fail, unsupported};

/// Binding, optimizing and executing all recurse, on a stack of fixed size.
const DEPTH_MAX: usize = 256;
/// Views and `WITH` tables are expanded at each use, so a short text can mean a huge plan.
const RELATIONS_MAX: usize = 256;
const PARTS_MAX: usize = 1 << 20;
/// Lists grow by doubling, and a query may be kept as it was bound too.
const PART_BYTES: usize = 4 * size_of::<Expression>();
const PARAMETERS_MAX: usize = u16::MAX as usize;

/// It is private to this crate, so that what it notes of privileges cannot be dropped elsewhere (`standalone`).
pub(crate) struct Binder<'a> {
    catalog: &'a Catalog,
    /// Those of the routine that the statement is part of.
    variables: Option<&'a Variables>,
    /// Within the body of a function that is bound in place of its call: the arguments.
    inlined: Option<Vec<scope::Name>>,
    /// The types of the first slots. Those that are unknown are inferred from their use.
    parameters: Vec<Type>,
    /// Those that have been.
    inferred: HashSet<Slot>,
    slot_count: usize,
    /// From the outermost query inwards.
    scopes: Vec<Scope>,
    common_tables: Vec<CommonTable>,
    /// The column slots that expressions read, in the order in which they were bound.
    references: Vec<Slot>,
    /// Of the slots that hold rows, or a `ctid`.
    shapes: BTreeMap<Slot, comparison::Shape>,
    /// Those of them whose rows are not alike, and may have an oid.
    mixed_with_oids: BTreeSet<Slot>,
    /// The slots whose values are made from the transaction's identifier.
    identifier_slots: BTreeSet<Slot>,
    /// How many rows have been compared on the word of their shapes.
    compared_row_count: std::cell::Cell<usize>,
    /// Of the slots that hold a domain's values, or an array of them.
    domains: BTreeMap<Slot, DeclaredType>,
    /// The slots whose values may have a domain in PostgreSQL, which is not followed here.
    hidden_domains: BTreeSet<Slot>,
    /// The tables and views of whole rows. The copies of such a row share its list of names, whose address is the key.
    whole_rows: BTreeMap<usize, (Arc<[conclave_value::Text]>, Object)>,
    /// How many expressions bound so far are volatile.
    volatile_count: usize,
    preludes: Vec<Arc<Modify>>,
    uses: Uses,
    /// Within a view or other stored text.
    is_in_view: bool,
    /// That text is a check or a part of an index, without which its table cannot be loaded.
    is_in_formula: bool,
    /// That of stored text.
    reading: conclave_value::Reading,
    /// Within a routine that release 0.5 may have stored.
    is_in_old_routine: bool,
    /// Its rows are those of the routine that it is part of.
    is_returned: bool,
    /// Its query gives the columns of a table.
    is_for_new_table: bool,
    /// Its query gives the columns of a view.
    is_for_new_view: bool,
    inserted: Option<xmax::Inserted>,
    lender: Lender,
    /// The rows of those tables that have privileges on columns.
    guarded_rows: Vec<needs::GuardedRow>,
    stored: StoredText,
    /// See `Template::read_at`.
    read_at: Option<&'a Moment>,
    /// Notes what the names and literals of stored text come to, if anyone asks.
    trace: Option<Box<Trace>>,
    /// Set until the outermost query of a loop is reached; and then see [`Plan::locked`].
    is_loop: bool,
    locked: Vec<Arc<Table>>,
    locks: Locks,
    size: Size,
    /// For the constants that it computes.
    ration: Ration,
}

/// What binding a stored text has found in it.
#[derive(Default)]
struct StoredText {
    /// The literals of stored text whose meaning could depend on the time or the time zone.
    pub moments: Vec<Expression>,
    /// The sequences that stored text names.
    pub sequences: Vec<String>,
    pub names_a_relation: bool,
}

/// Of the statement so far. Each has a limit.
#[derive(Default)]
struct Size {
    pub depth: usize,
    pub relation_count: usize,
    pub part_count: usize,
}

/// Binds a client's statement. `parameters` has one type for each, which may be unknown.
pub fn bind(
    catalog: &Catalog,
    statement: &Statement,
    parameters: &[Type],
    read_at: Option<&Moment>,
) -> Result<Plan> {
    if parameters.len() > PARAMETERS_MAX {
        fail!(PROGRAM_LIMIT_EXCEEDED, "a statement can have at most {PARAMETERS_MAX} parameters");
    }
    if let Statement::Declare { name, is_held, query } = statement {
        let inner =
            Arc::new(bind_cursor(catalog, &Statement::Query(query.clone()), parameters, read_at)?);
        let parameters = inner.parameters.clone();
        let mut plan =
            Plan::new(Body::Declare { name: name.clone(), is_held: *is_held, inner }, None);
        (plan.slot_count, plan.parameters) = (parameters.len(), parameters);
        return Ok(plan);
    }
    Binder { read_at, ..Binder::new(catalog, parameters.to_vec()) }.plan(statement)
}

/// Binds a query whose transaction may run other statements between its rows.
pub fn bind_cursor(
    catalog: &Catalog,
    statement: &Statement,
    parameters: &[Type],
    read_at: Option<&Moment>,
) -> Result<Plan> {
    Binder { read_at, ..Binder::new(catalog, parameters.to_vec()) }.plan_cursor(statement)
}

/// The insert of the rows of `query`, which is part of `plan`, into a table made for them.
pub fn bind_filling(
    catalog: &Catalog,
    (plan, query): (&Plan, &Query),
    table: Arc<Table>,
) -> Result<Plan> {
    let (slot_count, uses) = (plan.slot_count, plan.uses.clone());
    let mut binder = Binder { slot_count, uses, ..Binder::new(catalog, Vec::new()) };
    let (columns, Query { node, outputs }) =
        (Vec::from_iter(0..table.columns.len()), query.clone());
    let outputs = outputs.into_iter().map(|it| binder.checked_again(it)).collect::<Result<_>>()?;
    let mut modify = binder.insertion(table, &columns, (node, outputs))?;
    modify.is_single = modify.source.is_single();
    let mut filling = Plan::new(Body::Modify(Box::new(modify)), None);
    filling.parameters.clone_from(&plan.parameters);
    (filling.slot_count, filling.uses) = binder.finish();
    Ok(filling)
}

/// The columns of a query that is to define a view.
pub fn bind_view(catalog: &Catalog, query: &ast::Query) -> Result<Vec<Field>> {
    let mut binder = Binder { is_for_new_view: true, ..Binder::new(catalog, Vec::new()) };
    let (_, fields) = binder.result(query)?;
    if !binder.preludes.is_empty() {
        unsupported!("a data-modifying WITH in the definition of a view");
    }
    Ok(fields)
}

/// Fails unless the view can be kept as text.
pub fn bind_stored_view(catalog: &Catalog, view: &View, context: &Context) -> Result<()> {
    let mut binder = Binder::new(catalog, Vec::new());
    binder.view(view)?;
    binder.require_lasting(context)
}

/// The tables that a view reads, also through other views. Each view's owner must have one of the `sufficient` privileges on what that names.
pub fn tables_of_view(
    catalog: &Catalog,
    view: &View,
    sufficient: &[ast::Privilege],
) -> Result<Vec<Arc<Table>>> {
    let mut binder = Binder::new(catalog, Vec::new());
    binder.view(view)?;
    for (owner, Need { object, .. }) in &binder.uses.rights.lent {
        let rights = catalog.rights_of_owner(Some(owner));
        if matches!(object, Object::Table(_) | Object::View(_))
            && !sufficient.iter().any(|it| rights.cover(object, *it, Part::Whole))
        {
            return Err(permission_denied(object));
        }
    }
    Ok(binder.uses.tables)
}

impl<'a> Binder<'a> {
    pub fn new(catalog: &'a Catalog, parameters: Vec<Type>) -> Self {
        Self {
            catalog,
            variables: None,
            inlined: None,
            slot_count: parameters.len(),
            parameters,
            inferred: HashSet::default(),
            scopes: Vec::new(),
            common_tables: Vec::new(),
            references: Vec::new(),
            shapes: BTreeMap::new(),
            mixed_with_oids: BTreeSet::new(),
            identifier_slots: BTreeSet::new(),
            compared_row_count: 0.into(),
            domains: BTreeMap::new(),
            hidden_domains: BTreeSet::new(),
            whole_rows: BTreeMap::new(),
            volatile_count: 0,
            preludes: Vec::new(),
            uses: Uses::default(),
            is_in_view: false,
            is_in_formula: false,
            reading: catalog.reading(),
            is_in_old_routine: false,
            is_returned: false,
            is_for_new_table: false,
            is_for_new_view: false,
            inserted: None,
            lender: Lender::Nobody,
            guarded_rows: Vec::new(),
            stored: StoredText::default(),
            read_at: None,
            trace: None,
            is_loop: false,
            locked: Vec::new(),
            locks: Locks::default(),
            size: Size::default(),
            ration: Ration::new(effort::FOLDING_FUEL),
        }
    }

    fn of_formula(catalog: &'a Catalog, columns: &[Column], names: &[(String, usize)]) -> Self {
        let mut binder =
            Self { is_in_view: true, is_in_formula: true, ..Self::new(catalog, Vec::new()) };
        binder.allocate(columns.len() + 1);
        binder.scopes.push(Scope::new(Names::of_formula(columns, names)));
        binder
    }

    pub(crate) fn in_routine(catalog: &'a Catalog, variables: &'a Variables) -> Self {
        fuel::note(variables.types().len());
        Self {
            variables: Some(variables),
            is_in_old_routine: variables.are_of_old_routine,
            ..Self::new(catalog, variables.types().to_vec())
        }
    }

    /// The query of one that `is_cursor` may be overtaken by its turns.
    pub(crate) fn plan_loop(self, statement: &Statement, is_cursor: bool) -> Result<Plan> {
        let locks = if is_cursor { Locks::of_cursor() } else { Locks::default() };
        Self { is_loop: matches!(statement, Statement::Query(_)), locks, ..self }.plan(statement)
    }

    /// For the query of `RETURN QUERY`.
    pub(crate) fn returned(self) -> Self {
        Self { is_returned: true, ..self }
    }

    pub(crate) fn plan_cursor(self, statement: &Statement) -> Result<Plan> {
        Self { locks: Locks::of_cursor(), ..self }.plan(statement)
    }

    pub fn plan(mut self, statement: &Statement) -> Result<Plan> {
        if let Statement::Explain { analyze: true, statement, .. } = statement {
            return self.plan(statement).and_then(analyzed);
        }
        let (mut body, mut fields) = self.body(statement)?;
        // The result of a routine is given the type that it declares.
        if let Body::Query(query) = &mut body
            && !self.is_returned
            && self.variables.is_none_or(|it| !it.yield_to_columns)
        {
            let label = |it: Expression| match self.named_type(&it) {
                Some(_) if self.variables.is_none() => it,
                _ => self.label_oids_of_record(it),
            };
            query.outputs = std::mem::take(&mut query.outputs).into_iter().map(label).collect();
        }
        let memory_bytes = self.memory_bytes();
        let hidden: usize = self.locked.iter().map(|table| table.width()).sum();
        fields.iter_mut().for_each(|fields| fields.truncate(fields.len() - hidden));
        let mut plan = Plan::new(body, fields);
        plan.shows_identifier = self.shows_identifier(&plan.body);
        plan.locked = self.locked;
        let results = plan.fields.iter().flatten().map(|it| it.declared.base);
        plan.is_typed_anew =
            results.chain(self.parameters.iter().copied()).any(Type::is_of_level_6);
        plan.is_local = self.read_at.is_some_and(|it| it.date_order != Default::default());
        if let Some(position) = self.parameters.iter().position(|&base| base == Type::Unknown) {
            fail!(
                INDETERMINATE_DATATYPE,
                "could not determine data type of parameter ${}",
                position + 1
            );
        }
        let main = if let Body::Modify(modify) = &plan.body { Some(&**modify) } else { None };
        self.uses.rereads = self.preludes.iter().map(Arc::as_ref).chain(main).any(|modify| {
            let uses = self
                .uses
                .tables
                .iter()
                .filter(|table| table.storage_id() == modify.table.storage_id());
            uses.count() > 1
                || !self.uses.routines.is_empty()
                || modify.table.has_enabled_triggers()
        });
        plan.memory_bytes = memory_bytes + (self.slot_count - self.parameters.len()) * PART_BYTES;
        plan.parameters = self.parameters;
        (plan.slot_count, plan.preludes, plan.uses) = (self.slot_count, self.preludes, self.uses);
        Ok(plan)
    }

    /// Binds an expression that stands alone, converted for assignment to `target` if there is one.
    pub fn value(&mut self, expr: &ast::Expr, target: Option<DeclaredType>) -> Result<Expression> {
        let value =
            self.within(Scope::default(), "this place", |binder| binder.expression(expr))?;
        match target {
            Some(target) => self.convert(value, target, Coercion::Procedural),
            None => self.settle(value),
        }
    }

    /// For expressions of a table's row, which is in the first slots.
    fn of_row_as(catalog: &'a Catalog, table: &Table, alias: &str) -> Self {
        let mut binder = Self::new(catalog, Vec::new());
        let names = Names::of_columns(table, alias, binder.allocate(table.width()).start);
        binder.scopes.push(Scope::new(names));
        binder
    }

    pub fn value_of_row(&mut self, expr: &ast::Expr) -> Result<Expression> {
        self.row_by_row("this place", |binder| binder.expression(expr))
    }

    /// PostgreSQL reads a stored literal once, when it is defined. We keep the text and always read
    /// it in the default context, which is the same only if its definer's `context` agrees.
    pub fn require_lasting(&self, context: &Context) -> Result<()> {
        self.stored.sequences.iter().try_for_each(|name| self.catalog.sequence(name).map(drop))?;
        let context = &Context { reading: self.reading, ..context.clone() };
        let differs = |moment: &Expression| {
            moment.evaluate(&[], context) != moment.evaluate(&[], &self.reading.context())
        };
        if self.stored.moments.iter().any(differs) {
            return Err(SqlError::unsupported(
                "storing a literal that depends on the time or the time zone",
            )
            .with_hint("Use now() or current_date, or write the time zone into the literal."));
        }
        Ok(())
    }

    /// How many slots the expressions bound so far need, and what they use.
    pub fn finish(self) -> (usize, Uses) {
        (self.slot_count, self.uses)
    }

    fn body(&mut self, statement: &Statement) -> Result<(Body, Option<Vec<Field>>)> {
        Ok(match statement {
            Statement::Query(query) => {
                let (query, fields) = self.result(query)?;
                let fields = self.described(fields, &query.outputs);
                (Body::Query(query), Some(fields))
            }
            Statement::Insert(_) | Statement::Update(_) | Statement::Delete(_) => {
                let (modify, fields) = self.modification(statement)?;
                let fields = self.described(fields, &modify.returning);
                (Body::Modify(Box::new(modify)), Some(fields).filter(|fields| !fields.is_empty()))
            }
            Statement::Call(call) => {
                let (call, fields) = self.procedure_call(call)?;
                (Body::Call(call), Some(fields).filter(|fields| !fields.is_empty()))
            }
            Statement::Do(block) => (Body::Block(Arc::new(Source::anonymous(block))), None),
            Statement::Copy(copy) => match &copy.direction {
                CopyDirection::In { table, columns } => {
                    (Body::Modify(Box::new(self.copy_in(table, columns, &copy.options)?)), None)
                }
                CopyDirection::OutOfTable(query, name) => {
                    let (mut query, mut fields) = self.result(query)?;
                    if let Ok(table) = self.catalog.table(&self.catalog.resolve(name)) {
                        let columns = Vec::from_iter(table.live_columns().map(|(_, it)| it));
                        for at in
                            (0..columns.len()).rev().filter(|&at| columns[at].formula().is_some())
                        {
                            drop((query.outputs.remove(at), fields.remove(at)));
                        }
                    }
                    (Body::CopyOut(query, copy.options.clone()), Some(fields))
                }
                CopyDirection::Out(query) => {
                    let (query, fields) = self.result(query)?;
                    let fields = self.described(fields, &query.outputs);
                    (Body::CopyOut(query, copy.options.clone()), Some(fields))
                }
            },
            Statement::Explain { statement, verbose, .. } => {
                let mut explained = Plan::new(self.body(statement)?.0, None);
                explained.preludes = std::mem::take(&mut self.preludes);
                explained.parameters.clone_from(&self.parameters);
                let lines = explained.explain(None);
                (Body::Explain(lines, verbose.then(|| explained.into())), Some(plan_fields()))
            }
            Statement::CreateTableAs { table, query, .. } => {
                self.catalog.note_creation(&table.name);
                let source = self.source_of_table(query)?;
                (Body::Define(Box::new(statement.clone()), Some(source)), None)
            }
            definition => {
                match definition {
                    Statement::CreateTable(table) => self.catalog.note_creation(&table.name),
                    Statement::CreateSequence { name, .. }
                    | Statement::CreateType { name, .. }
                    | Statement::CreateView { name, .. } => self.catalog.note_creation(name),
                    _ => {}
                }
                if let Statement::Set { name, .. } | Statement::Reset(Some(name)) = definition {
                    self.uses.acts = true;
                    self.note_setting(Some(name));
                }
                (Body::Define(Box::new(definition.clone()), None), None)
            }
        })
    }

    fn source_of_table(&mut self, query: &ast::Query) -> Result<(Query, Vec<Field>)> {
        self.is_for_new_table = true;
        let source = self.result(query)?;
        if !self.preludes.is_empty() {
            unsupported!("a data-modifying WITH in the definition of a table");
        }
        if source.0.outputs.iter().any(|it| self.domain_of_elements(it).is_some()) {
            unsupported!("a column that is an array of a domain");
        }
        Ok(source)
    }

    /// A client is told the types of whole rows, and `RETURN QUERY` compares them.
    fn described(&mut self, mut fields: Vec<Field>, outputs: &[Expression]) -> Vec<Field> {
        let names_rows = self.variables.is_none() || self.is_returned;
        for (field, output) in fields.iter_mut().zip(outputs) {
            field.hides_domain =
                self.domain_of_elements(output).is_some() || self.hides_domain(output);
            if let Some(named) = names_rows.then(|| self.named_type(output)).flatten() {
                field.declared = named.into();
            }
        }
        fields
    }

    /// Binds a query whose rows leave the statement.
    fn result(&mut self, query: &ast::Query) -> Result<(Query, Vec<Field>)> {
        let (Query { node, outputs }, fields) = self.logical(query)?;
        Ok((Query { node: self.optimize(node, Some(&outputs), &[])?, outputs }, fields))
    }

    fn logical(&mut self, query: &ast::Query) -> Result<(Query, Vec<Field>)> {
        let (query, names, sources) = self.sourced_query(query)?;
        let mut outputs = self.settle_all(query.outputs)?;
        let mut node = self.compute_subqueries(query.node, &mut outputs);
        self.prune(&mut node);
        let fields = fields_of(names, &sources, &outputs);
        Ok((Query { node, outputs }, fields))
    }

    /// Has the node compute the values that have correlated subqueries, which a join may then take over.
    fn compute_subqueries<'e>(
        &mut self,
        node: Node,
        values: impl IntoIterator<Item = &'e mut Expression>,
    ) -> Node {
        let is_correlated =
            |part: &Expression| part.as_subquery().is_some_and(|it| it.is_correlated);
        let (row, mut assignments) = (node.slots(), Vec::new());
        for value in values {
            if value.any(&is_correlated) && value.reads_any(&row) && value.is_portable() {
                assignments.push(self.put_in_slot(value));
            }
        }
        node.projected(assignments, false)
    }

    /// Must come after everything that may read the node's slots has been bound.
    fn prune(&self, node: &mut Node) {
        let used: HashSet<Slot> = self.references.iter().copied().collect();
        prune(node, &|slot| used.contains(&slot));
    }

    /// Unless `outputs` are given, any of its slots may be read.
    fn optimize(
        &mut self,
        node: Node,
        outputs: Option<&[Expression]>,
        outer: &[Slot],
    ) -> Result<Node> {
        let needed = outputs.map(|outputs| {
            let mut slots = Vec::new();
            outputs.iter().for_each(|output| output.add_reads(&mut slots));
            slots
        });
        let node = optimize(node, needed, outer, self.variables.is_some());
        self.uses.scans |= node.has_range_scan();
        self.uses.needs_literals |= node.any_scan(&crate::plan::Scan::may_miss_an_index);
        Ok(node)
    }

    fn allocate(&mut self, count: usize) -> Range<Slot> {
        self.slot_count += count;
        self.slot_count - count..self.slot_count
    }

    /// Runs `bind` one level deeper.
    fn descend<T>(&mut self, cost: usize, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.size.depth += cost;
        self.count_parts(1)?;
        if self.size.depth > DEPTH_MAX {
            fail!(STATEMENT_TOO_COMPLEX, "the statement is nested too deeply");
        }
        self.uses.nesting = self.uses.nesting.max(self.size.depth + 2 * self.size.relation_count);
        let bound = bind(self)?;
        self.size.depth -= cost;
        Ok(bound)
    }

    /// Whatever makes more of a plan than its text spells out must call this, before it goes on.
    fn count_parts(&mut self, count: usize) -> Result<()> {
        self.size.part_count += count;
        fuel::burn(count * effort::BINDING_FUEL)?;
        if self.size.part_count > PARTS_MAX {
            fail!(STATEMENT_TOO_COMPLEX, "the statement has more than {PARTS_MAX} expressions");
        }
        Ok(())
    }

    fn copy(&mut self, expression: &Expression) -> Result<Expression> {
        self.count_parts(scalar::size_of(expression)).map(|()| expression.clone())
    }

    /// What has been bound so far, and what a plan keeps of the variables.
    pub fn memory_bytes(&self) -> usize {
        self.size.part_count * PART_BYTES + size_of_val(&self.parameters[..])
    }

    fn count_relation(&mut self) -> Result<()> {
        self.size.relation_count += 1;
        self.uses.nesting += 2;
        if self.size.relation_count > RELATIONS_MAX {
            fail!(STATEMENT_TOO_COMPLEX, "the statement has more than {RELATIONS_MAX} parts");
        }
        Ok(())
    }
}

fn plan_fields() -> Vec<Field> {
    vec![Field::new("QUERY PLAN", Type::Text)]
}

/// The plan that runs this one, and says what it did.
fn analyzed(inner: Plan) -> Result<Plan> {
    if !matches!(inner.body, Body::Query(_) | Body::Modify(_)) {
        unsupported!("EXPLAIN ANALYZE of this statement");
    }
    let (parameters, slot_count, memory_bytes) =
        (inner.parameters.clone(), inner.slot_count, inner.memory_bytes);
    let uses = inner.uses.clone();
    let mut plan = Plan::new(Body::Analyze(Box::new(inner)), Some(plan_fields()));
    (plan.parameters, plan.slot_count, plan.memory_bytes, plan.uses) =
        (parameters, slot_count, memory_bytes, uses);
    Ok(plan)
}

fn fields_of(names: Vec<String>, sources: &Sources, outputs: &[Expression]) -> Vec<Field> {
    let field = |(at, (name, output)): (_, (_, &Expression))| Field {
        hides_domain: false,
        is_spelt_out: output.is_spelt_out(),
        name,
        declared: output.kept_type(),
        source: sources.at(at),
    };
    names.into_iter().zip(outputs).enumerate().map(field).collect()
}
