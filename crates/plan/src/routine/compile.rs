//! Compiles a routine's declarations, assignments and SQL statements.

use std::sync::Arc;

use conclave_syntax::ast;
use conclave_syntax::ast::{ExprKind, Statement, Variable, VariableType};
use conclave_value::{Cast, Coercion, DeclaredType, Result, SqlError, Type, Value, fuel};

use super::control::Enclosure;
use super::fill::{
    converted, fill, fill_each, fill_record, fill_result, is_whole, wrong_structure,
};
use super::variables::{Kind, Scalar};
use super::{
    Body, Dynamic, DynamicMode, Findings, Instruction, Program, Source, Target, Targets, Variables,
};
use crate::bind::Binder;
use crate::catalog::{Catalog, Routine};
use crate::plan::{Expression, Operation, Plan, Uses};
use crate::protocol::Field;
use crate::stop::{error, fail, unsupported};
use crate::{bind, plan};

/// Each statement is bounded by the binder, but a routine may have any number of them.
const PROGRAM_BYTES_MAX: usize = 256 << 20;

pub(super) struct Compiler<'a> {
    pub catalog: &'a Catalog,
    pub routine: &'a Routine,
    pub variables: Variables,
    pub program: Program,
    findings: &'a Findings,
    /// What the expressions of the next instruction use.
    uses: Uses,
    /// The blocks and loops around this point, the routine itself first.
    pub enclosures: Vec<Enclosure>,
    /// The `SQLSTATE` slots of the handlers around this point.
    pub handlers: Vec<plan::Slot>,
    pub outputs: Vec<Scalar>,
    /// The columns of each cursor, as the text has last opened it.
    pub opened: std::collections::BTreeMap<plan::Slot, Vec<Field>>,
    /// The first mistake that PostgreSQL would find when the routine is created.
    mistake: Result<()>,
}

/// Returns also the first mistake that does not depend on the catalog.
pub(super) fn compile(
    catalog: &Catalog,
    source: Arc<Source>,
    findings: &Findings,
) -> (Program, Result<()>) {
    let routine = &*source.routine;
    let mut variables = Variables::default();
    variables.yield_to_columns = routine.is_sql;
    variables.are_of_condition = source.is_condition;
    variables.are_of_old_routine = routine.predates(conclave_types::Level::V0_6);
    let mut outputs = Vec::new();
    for (parameter, declared) in routine.declared_parameters() {
        let scalar = variables.allocate(declared);
        outputs.extend(parameter.is_output.then_some(scalar));
        // In SQL, one that is only an output has neither a name nor a number.
        if routine.is_sql && !parameter.is_input {
            continue;
        }
        variables.numbered.push(scalar.slot);
        if let Some(name) = &parameter.name {
            variables.declare(name, Some(ast::unqualified(&routine.name)), Kind::Scalar(scalar));
        }
    }
    let (found, _row_count) = (variables.allocate(Type::Bool), variables.allocate(Type::Int8));
    let program = Program {
        source: source.clone(),
        basis: Default::default(),
        path: catalog.path.clone(),
        instructions: Vec::new(),
        uses: Vec::new(),
        records: Vec::new(),
        is_bare: Vec::new(),
        involves_session: false,
        minds_order: false,
        reads_clock: false,
        variable_counts: Vec::new(),
        moments: Default::default(),
        acts: false,
        heeds_others: false,
        slot_count: variables.types().len(),
        borrowed_types: Vec::new(),
        memory_bytes: 0,
        allowance: Default::default(),
        found: found.slot,
        writes: false,
        is_dynamic: false,
        callees: Vec::new(),
        tables: Vec::new(),
    };
    let (enclosures, handlers, uses) = (Vec::new(), Vec::new(), Uses::default());
    let mut compiler = Compiler {
        catalog,
        routine,
        variables,
        program,
        findings,
        uses,
        enclosures,
        handlers,
        outputs,
        opened: Default::default(),
        mistake: Ok(()),
    };
    match &source.body {
        Ok(Body::Procedural(block)) => {
            compiler.variables.declare("found", Some(&routine.name), Kind::Scalar(found));
            compiler.procedural_body(block);
        }
        Ok(Body::Sql(statements)) => compiler.sql_body(statements),
        Err(error) => compiler.reject(error.clone()),
    }
    (compiler.program, compiler.mistake)
}

/// What takes a statement's rows.
#[derive(Clone, Copy)]
pub(crate) enum Reader {
    Statement,
    /// The routine's caller.
    Caller,
    Loop,
    Cursor,
}

impl Compiler<'_> {
    pub fn position(&self) -> usize {
        self.program.instructions.len()
    }

    /// Adds an instruction, and returns its position.
    pub fn push(&mut self, instruction: Instruction) -> usize {
        let (program, mut uses) = (&mut self.program, std::mem::take(&mut self.uses));
        let mut moments = std::mem::take(&mut uses.moments);
        program.slot_count = program.slot_count.max(self.variables.types().len());
        program.callees.extend(&uses.routines);
        program.tables.extend(uses.tables.iter().cloned());
        program.is_dynamic |= uses.may_set_path;
        program.involves_session |= uses.involves_session();
        program.minds_order |= uses.minds_order();
        program.acts |= uses.acts;
        program.reads_clock |= uses.reads_clock;
        program.heeds_others |= uses.heeds_others();
        if let Instruction::Run { plan, .. } | Instruction::Open { plan, .. } = &instruction {
            program.slot_count = program.slot_count.max(plan.slot_count);
            program.callees.extend(&plan.uses.routines);
            program.tables.extend(plan.uses.tables.iter().cloned());
            program.is_dynamic |= plan.uses.may_set_path;
            program.involves_session |= plan.uses.involves_session();
            program.minds_order |= plan.uses.minds_order();
            program.acts |= plan.uses.acts;
            program.reads_clock |= plan.uses.reads_clock;
            moments.extend(plan.uses.moments.iter().cloned());
            program.heeds_others |= plan.uses.heeds_others();
            program.writes |= plan.writes();
            program.memory_bytes += plan.memory_bytes;
            program.is_dynamic |= plan.modifications().any(|it| it.table.has_enabled_triggers());
        }
        let reads_records = !self.variables.reads.get_mut().is_empty();
        program.variable_counts.push(self.variables.types().len());
        program.is_bare.push(moments.is_empty() && uses.is_empty() && !reads_records);
        if !moments.is_empty() {
            program.moments.insert(program.instructions.len(), moments);
        }
        // By another path, it may come to call a routine that writes.
        program.writes |= program.is_dynamic && self.routine.volatile;
        program.uses.push((!uses.is_empty()).then(|| Box::new(uses)));
        program.records.push(std::mem::take(self.variables.reads.get_mut()));
        program.instructions.push(instruction);
        let found = self.findings.get(&program.instructions.len());
        self.variables.found = found.cloned().unwrap_or_default();
        program.instructions.len() - 1
    }

    pub(crate) fn push_or_fail(&mut self, instruction: Result<Instruction>) -> usize {
        self.push(instruction.unwrap_or_else(|error| Instruction::Fail(unplaced(error))))
    }

    /// Notes a mistake in the source itself.
    pub fn blame(&mut self, error: SqlError) -> SqlError {
        if self.mistake.is_ok() {
            self.mistake = Err(unplaced(error.clone()));
        }
        error
    }

    pub(crate) fn reject(&mut self, error: SqlError) {
        let error = self.blame(error);
        self.push_or_fail(Err(error));
    }

    fn require_room(&self) -> Result<()> {
        if self.program.memory_bytes > PROGRAM_BYTES_MAX {
            fail!(STATEMENT_TOO_COMPLEX, "the routine has too many statements and variables");
        }
        Ok(())
    }

    /// Binds an expression of the next instruction. If that fails, so will its evaluation.
    pub fn bind(&mut self, bind: impl FnOnce(&mut Binder) -> Result<Expression>) -> Expression {
        if let Err(error) = self.require_room() {
            return Expression::failure(error, Type::Text);
        }
        let mut binder = Binder::in_routine(self.catalog, &self.variables);
        let bound = bind(&mut binder);
        self.program.memory_bytes += binder.memory_bytes();
        let (slot_count, uses) = binder.finish();
        self.program.slot_count = self.program.slot_count.max(slot_count);
        self.uses.add(Uses { variables: self.variables.take_named(), ..uses });
        bound.unwrap_or_else(|error| Expression::failure(unplaced(error), Type::Text))
    }

    pub fn value(&mut self, expr: &ast::Expr, target: impl Into<DeclaredType>) -> Expression {
        self.bind(|binder| binder.value(expr, Some(target.into())))
    }

    /// For an initial value or a result. If that is a bare literal, PostgreSQL too reads it at each run.
    pub(crate) fn converting_late(
        &mut self,
        expr: Option<&ast::Expr>,
        compile: impl FnOnce(&mut Self),
    ) {
        let start = self.position();
        compile(self);
        if expr.is_some_and(|it| matches!(it.kind, ExprKind::Literal(_, Type::Unknown))) {
            self.program.moments.split_off(&start);
        }
    }

    pub fn set(&mut self, scalar: Scalar, value: Value) {
        self.push(Instruction::Assign(scalar.slot, Expression::constant(value, scalar.declared)));
    }

    pub(crate) fn assign(&mut self, scalar: Scalar, expr: &ast::Expr) {
        let value = match self.fields_for(scalar, expr) {
            Some(values) => self.bind(|binder| {
                binder.convert_row(values, scalar.declared.base, Coercion::Procedural)
            }),
            None => self.value(expr, scalar.declared),
        };
        self.push(Instruction::Assign(scalar.slot, checked(scalar, value)));
    }

    /// If a record is assigned to a row variable, its fields are, one by one. Any that it lacks are null.
    fn fields_for(&self, row: Scalar, expr: &ast::Expr) -> Option<Vec<Expression>> {
        let ExprKind::Column { table: None, name } = &expr.kind else { return None };
        let width = row.declared.base.fields()?.len();
        let Kind::Record(_) = self.variables.find(None, name)? else { return None };
        // One that holds a whole row may be null.
        if self.variables.read(None, name)?.ok()?.base().fields().is_some() {
            return None;
        }
        let mut values = Vec::from_iter(self.variables.fields(name)?.into_iter().map(|it| it.0));
        (!values.is_empty()).then(|| {
            values.resize_with(width, Expression::default);
            values
        })
    }

    pub fn found(&self) -> Scalar {
        Scalar::plain(self.program.found, Type::Bool)
    }

    pub fn declare(&mut self, declaration: &ast::Declaration, label: Option<&str>) {
        let name = &declaration.name;
        let declared = match &declaration.declared {
            VariableType::Named(name) => self.catalog.declared(name),
            VariableType::TypeOf(other) => self.type_of(other),
            VariableType::Record => return self.declare_record(declaration, label),
            VariableType::Cursor(bound) => {
                return self.declare_cursor(name, bound.as_deref(), label);
            }
            VariableType::OtherName(position) => return self.declare_alias(name, *position, label),
        };
        let scalar = self.variables.allocate(declared.clone().unwrap_or(Type::Text.into()));
        let scalar =
            Scalar { is_constant: declaration.constant, not_null: declaration.not_null, ..scalar };
        if !matches!(declaration.declared, VariableType::Named(ast::TypeName::BuiltIn(_))) {
            self.program.borrowed_types.push((self.position(), scalar.declared));
        }
        match (declared, &declaration.initial) {
            (Err(error), _) => drop(self.push_or_fail(Err(error))),
            (Ok(_), Some(initial)) => {
                self.converting_late(Some(initial), |this| this.assign(scalar, initial))
            }
            (Ok(_), None) if scalar.not_null => {
                self.reject(error!(
                    NULL_VALUE_NOT_ALLOWED,
                    "variable \"{name}\" must have a default value"
                ));
            }
            (Ok(declared), None) if declared.domain().is_some() => {
                let null = ExprKind::Literal(Value::Null, Type::Unknown);
                self.assign(scalar, &ast::Expr { kind: null, position: 0 });
            }
            (Ok(_), None) => self.set(scalar, Value::Null),
        }
        self.variables.declare(name, label, Kind::Scalar(scalar));
    }

    fn declare_alias(&mut self, name: &str, position: usize, label: Option<&str>) {
        match self.routine.declared_parameters().zip(&self.variables.numbered).nth(position) {
            Some(((_, declared), &slot)) => {
                self.variables.declare(name, label, Kind::Scalar(Scalar::plain(slot, declared)))
            }
            None => self.reject(error!(
                UNDEFINED_OBJECT,
                "variable \"${}\" does not exist",
                position + 1
            )),
        }
    }

    fn type_of(&self, Variable { qualifier, name }: &Variable) -> Result<DeclaredType> {
        match (self.variables.read(qualifier.as_deref(), name), qualifier) {
            (Some(value), _) => Ok(value?.declared),
            (None, Some(table)) => {
                let row = self.catalog.relation(&self.catalog.resolve(table))?.own_type();
                let row = row.unwrap_or(Type::Void);
                let is_meant = |at: usize| row.fields().is_some_and(|it| it[at].0 == **name);
                Binder::new(self.catalog, Vec::new()).refuse_arrays_of_domains(row, is_meant)?;
                Ok(bind::field(Expression::null(row), name)?.kept_type())
            }
            (None, None) => fail!(SYNTAX_ERROR, "\"{name}\" is not a known variable"),
        }
    }

    fn declare_record(&mut self, declaration: &ast::Declaration, label: Option<&str>) {
        let record = self.variables.allocate_record();
        self.push(Instruction::Assign(record.slot, record.shape()));
        let record = match &declaration.initial {
            Some(_) if declaration.constant || declaration.not_null => {
                self.push_or_fail(Err(SqlError::unsupported(
                    "a record that is CONSTANT or NOT NULL",
                )));
                record
            }
            Some(initial) => self.assign_record(record, initial),
            None => record,
        };
        self.variables.declare(&declaration.name, label, Kind::Record(record));
    }

    /// The row variable that `target` is a field of, if it is one, and the field's position.
    fn row_with(&mut self, target: &Variable) -> Option<Result<(Scalar, usize)>> {
        let name = target.qualifier.as_deref()?;
        let &Kind::Scalar(row) = self.variables.find(None, name)? else { return None };
        if row.is_constant {
            return Some(Err(self.blame_constant(name)));
        }
        let position =
            row.declared.base.fields()?.iter().position(|(name, _)| *name == *target.name);
        let missing = || error!(UNDEFINED_COLUMN, "the record has no field \"{}\"", target.name);
        Some(position.map(|position| (row, position)).ok_or_else(missing))
    }

    /// `target := value`, where the target may be a field of a row.
    pub(crate) fn assign_to(&mut self, target: &Variable, expr: &ast::Expr) -> Result<()> {
        let Some((row, position)) = self.row_with(target).transpose()? else {
            return match self.target(target)? {
                Kind::Record(record) => {
                    self.assign_record(record, expr);
                    Ok(())
                }
                _ => self.scalar_target(target).map(|scalar| self.assign(scalar, expr)),
            };
        };
        let fields = bind::fields(&row.value()).unwrap_or_default();
        let mut values: Vec<_> = fields.into_iter().map(|(_, value)| value).collect();
        values[position] = self.value(expr, values[position].declared);
        let value =
            self.bind(|binder| binder.convert_row(values, row.declared.base, Coercion::Procedural));
        self.push(Instruction::Assign(row.slot, value));
        Ok(())
    }

    /// What an assignment to `target` writes, and the record that it is a field of, if any.
    pub fn target(&mut self, target: &Variable) -> Result<Kind> {
        let Variable { qualifier, name } = target;
        // A row whose type is not there yet looks like any other variable.
        if qualifier.as_ref().is_some_and(|it| self.variables.find(None, it).is_some()) {
            unsupported!("assigning to one field of a record here");
        }
        match self.variables.find(qualifier.as_deref(), name).cloned() {
            Some(Kind::Scalar(Scalar { is_constant: true, .. })) => Err(self.blame_constant(name)),
            Some(kind) => Ok(kind),
            None => Err(self.blame(error!(SYNTAX_ERROR, "\"{name}\" is not a known variable"))),
        }
    }

    fn blame_constant(&mut self, name: &str) -> SqlError {
        let state = conclave_value::SqlState::parse("22005").expect("it is a code");
        self.blame(SqlError::new(state, format!("variable \"{name}\" is declared CONSTANT")))
    }

    pub(crate) fn scalar_target(&mut self, target: &Variable) -> Result<Scalar> {
        match self.target(target)? {
            Kind::Scalar(scalar) => Ok(scalar),
            Kind::Record(_) => unsupported!("assigning to a whole record here"),
            Kind::Cursor(_) => unsupported!("assigning to a cursor"),
        }
    }

    pub fn targets(&mut self, targets: &[Variable], fields: &[Field]) -> Result<Targets> {
        if let [only] = targets
            && self.row_with(only).is_none()
            && let Kind::Record(mut record) = self.target(only)?
        {
            record.shape = self.program.source.shapes.number(fields);
            record.fields = fields.to_vec();
            self.variables.reshape(record.clone());
            return fill_record(self.catalog, record);
        }
        let mut filled = Targets::new();
        for (position, target) in targets.iter().enumerate() {
            let Some((row, field)) = self.row_with(target).transpose()? else {
                let scalar = self.scalar_target(target)?;
                if targets.len() == 1 {
                    return self.fill(&[scalar], fields);
                }
                filled.push(Target::whole(
                    scalar.slot,
                    checked(scalar, converted(self.catalog, fields, position, scalar.declared)?),
                ));
                continue;
            };
            let declared = row.declared.base.fields().unwrap_or_default()[field].1;
            let value = converted(self.catalog, fields, position, declared)?;
            filled.push(Target { slot: row.slot, field: Some((row.declared.base, field)), value });
        }
        Ok(filled)
    }

    /// Where the elements of `FOREACH` go. A row variable takes one whole.
    pub(crate) fn element_targets(
        &mut self,
        targets: &[Variable],
        fields: &[Field],
    ) -> Result<Targets> {
        match targets {
            [only] if let Kind::Scalar(scalar) = self.target(only)? => {
                fill_each(self.catalog, &[scalar], fields)
            }
            _ => self.targets(targets, fields),
        }
    }

    pub fn fill(&self, scalars: &[Scalar], fields: &[Field]) -> Result<Targets> {
        fill(self.catalog, scalars, fields)
    }

    pub(crate) fn dynamic(
        &mut self,
        command: &ast::Dynamic,
        into: super::Destination,
        mode: DynamicMode,
    ) -> Instruction {
        let text = self.value(&command.text, Type::Text);
        let using =
            command.using.iter().map(|it| self.bind(|binder| binder.value(it, None))).collect();
        (self.program.writes, self.program.is_dynamic) =
            (self.routine.volatile || self.program.writes, true);
        Instruction::Execute(Box::new(Dynamic { text, using, into, mode }))
    }

    pub fn plan(&self, statement: &Statement) -> Result<Arc<Plan>> {
        self.plan_for(statement, Reader::Statement)
    }

    pub(crate) fn plan_for(&self, statement: &Statement, reader: Reader) -> Result<Arc<Plan>> {
        if let Statement::Transaction(_) = statement {
            unsupported!("transaction control in a routine");
        }
        self.require_room()?;
        let binder = || match (reader, Binder::in_routine(self.catalog, &self.variables)) {
            (Reader::Caller, binder) if !self.routine.is_sql => binder.returned(),
            (_, binder) => binder,
        };
        let mut plan = match reader {
            Reader::Cursor => binder().plan_loop(statement, true)?,
            Reader::Loop => match binder().plan_loop(statement, false)? {
                plan if Self::needs_locks_of_cursor(&plan) => {
                    binder().plan_loop(statement, true)?
                }
                plan => plan,
            },
            Reader::Statement | Reader::Caller => match binder().plan(statement)? {
                plan if self.routine.may_pause() && Self::needs_locks_of_cursor(&plan) => {
                    binder().plan_cursor(statement)?
                }
                plan => plan,
            },
        };
        if plan.writes() && !self.routine.volatile {
            fail!(FEATURE_NOT_SUPPORTED, "changes are not allowed in a non-volatile function");
        }
        plan.uses.variables = self.variables.take_named();
        Ok(Arc::new(plan))
    }

    /// Whether a loop's query may have to be read turn by turn, which its locks do not allow for.
    fn needs_locks_of_cursor(plan @ Plan { uses, body, .. }: &Plan) -> bool {
        matches!(body, plan::Body::Query(_))
            && uses.locks_rows
            && (plan.locks_a_range()
                || uses.minds_order()
                || uses.reads_session
                || uses.reads_clock
                || !uses.routines.is_empty())
    }

    pub fn statement(
        &mut self,
        statement: &Statement,
        into: Option<&ast::IntoClause>,
    ) -> Result<Instruction> {
        // A mistake in the targets is one in the source, whether the statement can be bound or not.
        into.iter().flat_map(|into| &into.targets).for_each(|target| drop(self.target(target)));
        let plan = self.plan(statement)?;
        let targets = match (statement, into, &plan.fields) {
            (Statement::Call(call), None, Some(fields)) => Some(self.call_targets(call, fields)?),
            (_, Some(into), Some(fields)) => Some(self.targets(&into.targets, fields)?),
            (_, Some(_), None) => {
                fail!(SYNTAX_ERROR, "INTO used with a command that cannot return data")
            }
            (_, None, Some(_)) => fail!(SYNTAX_ERROR, "query has no destination for result data"),
            (_, None, None) => None,
        };
        Ok(Instruction::Run { plan, into: targets, strict: into.is_some_and(|into| into.strict) })
    }

    fn call_targets(&mut self, call: &ast::FunctionCall, fields: &[Field]) -> Result<Targets> {
        let given: Vec<_> = call
            .arguments
            .iter()
            .chain(call.named_arguments.iter().map(|(_, value)| value))
            .collect();
        let mut scalars = Vec::new();
        for position in Binder::in_routine(self.catalog, &self.variables).output_arguments(call)? {
            let Some(ExprKind::Column { table, name }) =
                position.map(|position| &given[position].kind)
            else {
                fail!(SYNTAX_ERROR, "the argument for an output parameter is not writable");
            };
            scalars.push(
                self.scalar_target(&Variable { qualifier: table.clone(), name: name.clone() })?,
            );
        }
        fill_each(self.catalog, &scalars, fields)
    }

    /// Variables for one row of the routine's result.
    pub(crate) fn result_row(&mut self) -> Vec<Scalar> {
        let Routine { is_procedure, .. } = self.routine;
        // A function's caller sees to the domains of its results.
        let allocate = |it: DeclaredType| {
            self.variables.allocate(if *is_procedure { it } else { it.base.into() })
        };
        self.routine.result_declarations().into_iter().map(allocate).collect()
    }

    /// For a statement whose rows are the routine's.
    pub fn fill_result(&self, row: &[Scalar], fields: Option<&[Field]>) -> Result<Targets> {
        match fields {
            Some(fields) => fill_result(self.catalog, self.routine, row, fields),
            None => Err(wrong_structure()),
        }
    }

    fn sql_body(&mut self, statements: &[Statement]) {
        let is_void = self.routine.results().iter().all(|(_, base)| *base == Type::Void);
        let (last, others) = match statements.split_last() {
            Some((last, others)) if !is_void || (others.is_empty() && self.gives_void(last)) => {
                (Some(last), others)
            }
            _ => (None, statements),
        };
        for statement in fuel::paced(others, plan::effort::BINDING_FUEL) {
            let run = self.plan(statement).map(|plan| Instruction::Run {
                plan,
                into: None,
                strict: false,
            });
            self.push_or_fail(run);
        }
        match last {
            None if self.routine.is_procedure && is_void => {}
            None if is_void && self.routine.returns_set => {}
            None if is_void => _ = self.push(Instruction::Emit(vec![Expression::null(Type::Void)])),
            None => self.reject(error!(
                INVALID_FUNCTION_DEFINITION,
                "the function's body must end with a query"
            )),
            Some(last) if self.is_mistyped(last) && self.routine.results()[0].1 == Type::Record => {
                self.reject(conclave_value::SqlError::unsupported(
                    "a result whose columns are not declared",
                ))
            }
            Some(last) if self.is_mistyped(last) && self.gives_outputs_as_row(last) => {
                self.reject(SqlError::unsupported("one row in place of the columns of a result"))
            }
            Some(last) if self.is_mistyped(last) => self.reject(error!(
                INVALID_FUNCTION_DEFINITION,
                "return type mismatch in {} {}",
                self.routine.kind(),
                self.routine.name
            )),
            Some(last) if self.routine.returns_set => self.return_rows(last),
            Some(last) => {
                let row = self.result_row();
                let run = self.plan(last).and_then(|plan| {
                    let into = Some(self.fill_result(&row, plan.fields.as_deref())?);
                    Ok(Instruction::Run { plan, into, strict: false })
                });
                self.push_or_fail(run);
                use Statement::{Delete, Insert, Query, Update};
                let sets_found = matches!(last, Query(_) | Insert(_) | Update(_) | Delete(_));
                if sets_found && !self.routine.is_procedure {
                    self.push(Instruction::JumpUnless(self.found().value(), self.position() + 2));
                }
                self.push(Instruction::Emit(row.into_iter().map(Scalar::value).collect()));
            }
        }
    }

    fn gives_outputs_as_row(&self, last: &Statement) -> bool {
        let is_row = |plan: Arc<Plan>| matches!(plan.fields.as_deref(), Some([only]) if only.declared.base.is_row());
        self.routine.results().len() > 1 && self.plan(last).is_ok_and(is_row)
    }

    /// SQL, unlike PL/pgSQL, converts a result only as an assignment to a column would.
    fn is_mistyped(&self, last: &Statement) -> bool {
        let Ok(plan) = self.plan(last) else { return false };
        let (fields, mut results) =
            (plan.fields.as_deref().unwrap_or_default(), self.routine.results());
        if let [(_, only)] = results[..]
            && let Some(own) = only.fields()
            && !is_whole(own, fields)
        {
            results = own.iter().map(|(name, it)| (name.to_string(), it.base)).collect();
        }
        let fits = |(field, (_, base)): (&Field, &(String, Type))| {
            Cast::find(field.declared.base, *base, Coercion::Assignment).is_some()
        };
        fields.len() != results.len() || !fields.iter().zip(&results).all(fits)
    }

    /// A function that returns void runs all its statements to their ends, and returns null or no rows. But
    /// PostgreSQL puts a lone expression in place of the call, and that may give a void.
    fn gives_void(&self, last: &Statement) -> bool {
        let is_void =
            |fields: &[Field]| matches!(fields, [only] if only.declared.base == Type::Void);
        let is_expression = |plan: &Plan| matches!(&plan.body, plan::Body::Query(query) if matches!(query.node, plan::Node::Once));
        let Routine { is_procedure, returns_set, security_definer, search_path, .. } = self.routine;
        !(*is_procedure || *returns_set || *security_definer || search_path.is_some())
            && self.plan(last).is_ok_and(|plan| {
                is_expression(&plan)
                    && !plan.uses.has_subqueries
                    && plan.fields.as_deref().is_some_and(is_void)
            })
    }

    /// The result of a routine whose `RETURN` has no value.
    pub(crate) fn emit_implicit_result(&mut self) {
        if let ([only], true) = (&self.outputs[..], self.routine.returns_set) {
            self.push(Instruction::Emit(vec![as_next_row(only.value())]));
        } else if !self.outputs.is_empty() {
            self.push(Instruction::Emit(
                self.outputs.iter().map(|output| output.value()).collect(),
            ));
        } else if self.routine.returns == Some(Type::Void) {
            self.push(Instruction::Emit(vec![Expression::constant(Value::text(""), Type::Void)]));
        }
    }
}

/// A position in a routine's body means nothing to the client that called it.
fn unplaced(mut error: SqlError) -> SqlError {
    error.position = None;
    error
}

pub(crate) fn or_fail(value: Expression, error: SqlError) -> Expression {
    let declared = value.declared;
    Expression::new(
        Operation::Coalesce,
        vec![value, Expression::failure(error, declared)],
        declared,
    )
}

/// In a set of rows, a null stands for a row of nulls.
pub(super) fn as_next_row(value: Expression) -> Expression {
    let (declared, Some(fields)) = (value.declared, value.base().fields()) else { return value };
    let names = fields.iter().map(|(name, _)| name.clone()).collect();
    let nulls = match Value::record(names, vec![Value::Null; fields.len()]) {
        Ok(nulls) => Expression::constant(nulls, declared),
        Err(error) => Expression::failure(error, declared),
    };
    Expression::new(Operation::Coalesce, vec![value, nulls], declared)
}

pub(super) fn checked(scalar: Scalar, value: Expression) -> Expression {
    match scalar.not_null {
        true => or_fail(
            value,
            error!(
                NULL_VALUE_NOT_ALLOWED,
                "null value cannot be assigned to a variable declared NOT NULL"
            ),
        ),
        false => value,
    }
}
