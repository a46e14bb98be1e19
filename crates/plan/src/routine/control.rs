//! Compiles PL/pgSQL's control structures into jumps.

use conclave_syntax::ast;
use conclave_syntax::ast::{Expr, LoopKind, RaiseLevel, Statement, Step};
use conclave_value::{Coercion, Result, SqlError, SqlState, Type, Value, fuel};

use super::compile::{Compiler, Reader, as_next_row, checked, or_fail};
use super::variables::{Kind, Scalar};
use super::{CursorAction, DynamicMode, Instruction, Protection, Raise, Targets};
use crate::plan::effort::BINDING_FUEL;
use crate::plan::{Expression, Operation, Slot};
use crate::protocol::Field;
use crate::stop::{error, fail};

/// The target of a jump that has yet to be set.
pub(super) const LATER: usize = usize::MAX;
/// The name of a variable that no routine can mention.
const ELEMENTS: &str = "the array of FOREACH";

/// What a loop over rows has been written as.
#[derive(Clone, Copy, PartialEq)]
enum RowLoop {
    For,
    Foreach,
    ReturnQuery,
}

/// A block or a loop, and the jumps out of it and to its next turn.
#[derive(Default)]
pub(super) struct Enclosure {
    label: Option<String>,
    is_loop: bool,
    /// It is a loop that sets `FOUND` when it is left, by whatever way.
    sets_found: bool,
    pub has_handlers: bool,
    /// That which the loop has opened, and must close.
    pub cursor: Option<Slot>,
    exits: Vec<usize>,
    continues: Vec<usize>,
}

impl Compiler<'_> {
    pub(crate) fn procedural_body(&mut self, block: &ast::Block) {
        self.set(self.found(), Value::Bool(false));
        self.enclosures.push(Enclosure::default());
        self.block(block);
        if self.returns_values() && !self.routine.returns_set {
            let error = error!(
                FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                "control reached end of function without RETURN"
            );
            self.push(Instruction::Fail(error));
        }
        self.close_enclosure();
        if !self.routine.returns_set {
            self.emit_implicit_result();
        }
    }

    /// Whether `RETURN` or `RETURN NEXT` must give the result.
    fn returns_values(&self) -> bool {
        self.outputs.is_empty() && self.routine.returns.is_some_and(|base| base != Type::Void)
    }

    /// Makes the jumps at these positions lead to the next instruction.
    fn land(&mut self, jumps: impl IntoIterator<Item = usize>) {
        let here = self.position();
        for jump in jumps {
            match &mut self.program.instructions[jump] {
                Instruction::Jump(target) | Instruction::JumpUnless(_, target) => *target = here,
                Instruction::Fetch { exit, .. } => *exit = here,
                _ => {}
            }
        }
    }

    fn close_enclosure(&mut self) {
        let enclosure = self.enclosures.pop().expect("it was opened");
        self.land(enclosure.exits);
    }

    fn block(&mut self, block: &ast::Block) {
        let level = self.variables.level();
        let (label, has_handlers) = (block.label.clone(), !block.handlers.is_empty());
        self.enclosures.push(Enclosure { label, has_handlers, ..Enclosure::default() });
        for declaration in fuel::paced(&block.declarations, BINDING_FUEL) {
            self.declare(declaration, block.label.as_deref());
        }
        if block.handlers.is_empty() {
            self.steps(&block.body)
        } else {
            self.protected(block)
        }
        self.close_enclosure();
        self.variables.release(level);
    }

    fn protected(&mut self, block: &ast::Block) {
        let [state, message] = [(); 2].map(|()| self.variables.allocate(Type::Text));
        let start = self.push(Instruction::Jump(LATER));
        self.steps(&block.body);
        let mut protection = Protection {
            body: start + 1..self.position(),
            handlers: Vec::new(),
            state: state.slot,
        };
        self.variables.declare("sqlstate", None, Kind::Scalar(state));
        self.variables.declare("sqlerrm", None, Kind::Scalar(message));
        self.handlers.push(state.slot);
        let mut ends = Vec::new();
        for handler in &block.handlers {
            ends.push(self.push(Instruction::Jump(LATER)));
            protection.handlers.push((handler.conditions.clone(), self.position()));
            self.steps(&handler.body);
        }
        self.handlers.pop();
        self.land(ends);
        self.program.instructions[start] = Instruction::Protect(protection.into());
    }

    pub(super) fn steps(&mut self, steps: &[Step]) {
        fuel::paced(steps, BINDING_FUEL).for_each(|step| self.step(step));
    }

    fn step(&mut self, step: &Step) {
        let level = self.variables.level();
        match step {
            Step::Block(block) => self.block(block),
            Step::Assign { target, value } => self.assignment(target, value),
            Step::AssignElement { target, subscript, value } => {
                self.assign_element(target, subscript, value)
            }
            Step::Execute { command, into } => self.execute(command, into.as_ref()),
            Step::If { branches, otherwise } => {
                self.branches(
                    branches,
                    |this, condition| this.value(condition, Type::Bool),
                    Some(otherwise),
                );
            }
            Step::Case { operand, branches, otherwise } => {
                self.case(operand.as_ref(), branches, otherwise.as_deref())
            }
            Step::Loop { label, kind, body } => self.repeat(label.as_deref(), kind, body),
            Step::Exit { label, when } => self.leave(label.as_deref(), when.as_ref(), true),
            Step::Continue { label, when } => self.leave(label.as_deref(), when.as_ref(), false),
            Step::Return(value) => {
                self.converting_late(value.as_ref(), |this| this.give(value.as_ref(), false));
                let jump = self.push(Instruction::Jump(LATER));
                self.enclosures[0].exits.push(jump);
            }
            Step::ReturnNext(_) | Step::ReturnQuery(_) | Step::ReturnExecute(_)
                if !self.routine.returns_set =>
            {
                self.reject(error!(
                    DATATYPE_MISMATCH,
                    "cannot return several rows from a non-SETOF function"
                ));
            }
            Step::ReturnNext(value) => {
                self.converting_late(value.as_ref(), |this| this.give(value.as_ref(), true))
            }
            Step::ReturnQuery(statement) => self.return_rows(statement),
            Step::ReturnExecute(command) => self.return_dynamic_rows(command),
            Step::Raise(raise) => self.raise(raise),
            Step::Open(..) | Step::Fetch(..) | Step::Close(_) => self.cursor_step(step),
            Step::EndTransaction { commits } => self.end_transaction(*commits),
            Step::Reraise => {
                let state = self.handler("RAISE without parameters");
                self.push_or_fail(state.map(Instruction::Reraise));
            }
            Step::GetErrorFields(items) => {
                for (target, field) in items {
                    let diagnose = self.diagnose(target, *field);
                    self.push_or_fail(diagnose);
                }
            }
            Step::Assert { condition, message } => self.assert(condition, message.as_ref()),
            Step::Perform(query) => {
                let plan = self.plan(&Statement::Query(query.clone()));
                self.push_or_fail(plan.map(|plan| Instruction::Run {
                    plan,
                    into: None,
                    strict: false,
                }));
            }
            Step::GetRowCount(target) => self.row_count(target),
            Step::Sql { statement, into } => {
                let run = self.statement(statement, into.as_ref());
                self.push_or_fail(run);
            }
        }
        self.variables.release(level);
    }

    /// Without `otherwise`, it is an error if no branch is taken.
    fn branches<T>(
        &mut self,
        branches: &[(T, Vec<Step>)],
        condition: impl Fn(&mut Self, &T) -> Expression,
        otherwise: Option<&[Step]>,
    ) {
        let mut ends = Vec::new();
        for (position, (test, body)) in branches.iter().enumerate() {
            let condition = condition(self, test);
            let skip = self.push(Instruction::JumpUnless(condition, LATER));
            self.steps(body);
            if position + 1 < branches.len() || otherwise.is_none_or(|steps| !steps.is_empty()) {
                ends.push(self.push(Instruction::Jump(LATER)));
            }
            self.land([skip]);
        }
        match otherwise {
            Some(steps) => self.steps(steps),
            None => drop(self.push(Instruction::Fail(error!(CASE_NOT_FOUND, "case not found")))),
        }
        self.land(ends);
    }

    fn case(
        &mut self,
        operand: Option<&Expr>,
        branches: &[(Vec<Expr>, Vec<Step>)],
        otherwise: Option<&[Step]>,
    ) {
        let Some(operand) = operand else {
            return self.branches(
                branches,
                |this, tests| this.value(&tests[0], Type::Bool),
                otherwise,
            );
        };
        const NAME: &str = "the operand of CASE";
        let value = self.bind(|binder| binder.value(operand, None));
        let scalar = self.variables.allocate(value.declared);
        self.variables.declare(NAME, None, Kind::Scalar(scalar));
        self.push(Instruction::Assign(scalar.slot, value));
        let expr = |kind| Expr { kind, position: 0 };
        let operand = Box::new(expr(ast::ExprKind::Column { table: None, name: NAME.to_owned() }));
        let test = |this: &mut Self, list: &Vec<_>| {
            this.value(&expr(ast::ExprKind::InList(operand.clone(), list.clone())), Type::Bool)
        };
        self.branches(branches, test, otherwise);
    }

    fn leave(&mut self, label: Option<&str>, when: Option<&Expr>, is_exit: bool) {
        let skip = when.map(|condition| {
            let condition = self.value(condition, Type::Bool);
            self.push(Instruction::JumpUnless(condition, LATER))
        });
        let is_meant = |enclosure: &Enclosure| {
            label.map_or(enclosure.is_loop, |_| enclosure.label.as_deref() == label)
        };
        let meant = self.enclosures.iter().rposition(is_meant).expect("the parser checks labels");
        if self.enclosures[meant + 1..].iter().any(|inner| inner.sets_found) {
            self.set(self.found(), Value::Bool(true));
        }
        for cursor in Vec::from_iter(self.enclosures[meant + 1..].iter().filter_map(|it| it.cursor))
        {
            self.act_on(cursor, CursorAction::Forget);
        }
        let jump = self.push(Instruction::Jump(LATER));
        self.land(skip);
        let Enclosure { exits, continues, .. } = &mut self.enclosures[meant];
        if is_exit { exits } else { continues }.push(jump);
    }

    fn repeat(&mut self, label: Option<&str>, kind: &LoopKind, body: &[Step]) {
        let run_body = |this: &mut Self| this.steps(body);
        match kind {
            LoopKind::Forever => self.turns(label, None, run_body, None),
            LoopKind::Cursor { targets, source } => self.each_fetched(label, targets, source, body),
            LoopKind::While(condition) => {
                let test = Instruction::JumpUnless(self.value(condition, Type::Bool), LATER);
                self.turns(label, Some(Ok(test)), run_body, None);
            }
            LoopKind::Range { variable, reverse, from, to, by } => {
                self.count(label, variable, *reverse, [Some(from), Some(to), by.as_ref()], body);
            }
            LoopKind::Elements { targets, array } => {
                let value = self.bind(|binder| binder.value(array, None));
                let written = array;
                let array = Expr {
                    kind: ast::ExprKind::Column { table: None, name: ELEMENTS.to_owned() },
                    position: 0,
                };
                let (scalar, array) = (self.variables.allocate(value.declared), &array);
                let error = error!(NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null");
                let is_spread = match &targets[..] {
                    [only] => matches!(self.target(only), Ok(Kind::Record(_))),
                    _ => true,
                };
                let element = value.base().element();
                let is_unnamed = is_spread && element == Some(Type::Record);
                self.variables.declare(ELEMENTS, None, Kind::Scalar(scalar));
                self.push(Instruction::Assign(scalar.slot, or_fail(value, error)));
                let into = |this: &mut Self, fields: Option<&[Field]>| {
                    if is_unnamed {
                        return this.targets_of_unnamed(targets, written);
                    } else if is_spread && element.is_some_and(|it| !it.is_row()) {
                        fail!(
                            DATATYPE_MISMATCH,
                            "cannot assign non-composite value to a row variable"
                        );
                    }
                    this.element_targets(targets, fields.unwrap_or_default())
                };
                self.each_row(
                    label,
                    &elements_of(array, is_spread && !is_unnamed),
                    RowLoop::Foreach,
                    into,
                    run_body,
                );
            }
            LoopKind::Rows { targets, statement } => {
                let into = |this: &mut Self, fields: Option<&[Field]>| {
                    this.targets(targets, fields.unwrap_or_default())
                };
                self.each_row(label, statement, RowLoop::For, into, run_body);
            }
        }
    }

    /// For `FOREACH` over rows without a named type. Their fields' types are those written in the `array`.
    fn targets_of_unnamed(&mut self, targets: &[ast::Variable], array: &Expr) -> Result<Targets> {
        let refusal =
            || SqlError::unsupported("FOREACH over these rows, which have no named type,");
        let types_of = |query: ast::Query| {
            let plan = self.plan(&Statement::Query(Box::new(query))).ok()?;
            Some(Vec::from_iter(plan.fields.iter().flatten().map(|it| it.declared)))
        };
        let rows = queries_of_rows(array).into_iter().map(|it| it.and_then(types_of));
        let types = match rows.collect::<Option<Vec<_>>>().as_deref() {
            Some([first, rest @ ..]) if rest.iter().all(|it| it == first) => first.clone(),
            _ => return Err(refusal()),
        };
        let field = |(number, declared)| Field::new(format!("f{number}"), declared);
        let targets = self.targets(targets, &Vec::from_iter((1..).zip(types).map(field)))?;
        targets.into_iter().map(|it| it.within_column().ok_or_else(refusal)).collect()
    }

    /// A loop that `test` leaves, and whose every turn ends with `step`.
    fn turns(
        &mut self,
        label: Option<&str>,
        test: Option<Result<Instruction>>,
        body: impl FnOnce(&mut Self),
        step: Option<Instruction>,
    ) {
        let start = self.position();
        let exits = test.map(|test| self.push_or_fail(test)).into_iter().collect();
        self.enclosures.push(Enclosure {
            label: label.map(str::to_owned),
            is_loop: true,
            exits,
            ..Enclosure::default()
        });
        body(self);
        let continues =
            std::mem::take(&mut self.enclosures.last_mut().expect("it was opened").continues);
        self.land(continues);
        if let Some(step) = step {
            self.push(step);
        }
        self.push(Instruction::Jump(start));
        self.close_enclosure();
    }

    /// The same, and afterwards `FOUND` says whether it turned at all.
    pub(super) fn noted_turns(
        &mut self,
        has_turned: Scalar,
        label: Option<&str>,
        test: Result<Instruction>,
        body: impl FnOnce(&mut Self),
        step: Option<Instruction>,
    ) {
        self.set(has_turned, Value::Bool(false));
        let noted_body = |this: &mut Self| {
            this.enclosures.last_mut().expect("it was opened").sets_found = true;
            this.set(has_turned, Value::Bool(true));
            body(this);
        };
        self.turns(label, Some(test), noted_body, step);
        self.push(Instruction::Assign(self.found().slot, has_turned.value()));
    }

    fn count(
        &mut self,
        label: Option<&str>,
        name: &str,
        reverse: bool,
        bounds: [Option<&Expr>; 3],
        body: &[Step],
    ) {
        // Wider than the variable, so that the last step cannot overflow.
        let [counter, end, stride] = bounds.map(|bound| {
            let one = Expression::constant(Value::Int(1), Type::Int4);
            let value = bound.map_or(one, |bound| self.value(bound, Type::Int4));
            let scalar = self.variables.allocate(Type::Int8);
            let error = error!(NULL_VALUE_NOT_ALLOWED, "a bound of a FOR loop cannot be null");
            self.push(Instruction::Assign(scalar.slot, or_fail(value, error)));
            scalar
        });
        let mut operator = |symbol, left: Scalar, right| {
            self.bind(|binder| binder.operator(symbol, Some(left.value()), right))
        };
        let is_stuck = operator("<", stride, Expression::constant(Value::Int(1), Type::Int8));
        let goes_on = operator(if reverse { ">=" } else { "<=" }, counter, end.value());
        let next = operator(if reverse { "-" } else { "+" }, counter, stride.value());
        let skip = self.push(Instruction::JumpUnless(is_stuck, LATER));
        self.push(Instruction::Fail(error!(
            INVALID_PARAMETER_VALUE,
            "BY value of FOR loop must be greater than zero"
        )));
        self.land([skip]);

        let (variable, has_turned) =
            (self.variables.allocate(Type::Int4), self.variables.allocate(Type::Bool));
        self.variables.declare(name, label, Kind::Scalar(variable));
        let run_body = |this: &mut Self| {
            this.push(Instruction::Assign(variable.slot, counter.value()));
            this.steps(body);
        };
        let (test, step) =
            (Instruction::JumpUnless(goes_on, LATER), Instruction::Assign(counter.slot, next));
        self.noted_turns(has_turned, label, Ok(test), run_body, Some(step));
    }

    fn each_row(
        &mut self,
        label: Option<&str>,
        statement: &Statement,
        kind: RowLoop,
        into: impl FnOnce(&mut Self, Option<&[Field]>) -> Result<Targets>,
        body: impl FnOnce(&mut Self),
    ) {
        let (is_returned, clears) = (kind == RowLoop::ReturnQuery, kind == RowLoop::For);
        let has_turned = self.variables.allocate(Type::Bool);
        let plan =
            self.plan_for(statement, if is_returned { Reader::Caller } else { Reader::Loop });
        let into =
            plan.as_ref().map_err(Clone::clone).and_then(|plan| into(self, plan.fields.as_deref()));
        let shape =
            plan.as_ref().map_or(Vec::new(), |plan| plan.fields.clone().unwrap_or_default());
        let returned = into.clone().ok().filter(|_| is_returned);
        self.push_or_fail(plan.map(|plan| Instruction::Open { plan, returned }));
        let fetch = into.map(|into| Instruction::Fetch { shape, into, clears, exit: LATER });
        self.noted_turns(has_turned, label, fetch, body, None);
    }

    pub(crate) fn return_rows(&mut self, statement: &Statement) {
        let row = self.result_row();
        let emit = Instruction::Emit(row.iter().map(|scalar| scalar.value()).collect());
        self.each_row(
            None,
            statement,
            RowLoop::ReturnQuery,
            |this, fields| this.fill_result(&row, fields),
            |this| _ = this.push(emit),
        );
    }

    /// The value of a `RETURN`, or of a `RETURN NEXT`.
    fn give(&mut self, value: Option<&Expr>, is_next: bool) {
        let needs_value = self.returns_values() && is_next == self.routine.returns_set;
        match (value, self.routine.returns) {
            (Some(value), Some(base)) if needs_value => {
                let null_record = is_next.then(|| self.error_if_null(value)).flatten();
                let value = match !is_next && self.enclosures.iter().any(|it| it.has_handlers) {
                    _ if is_next && let Some(error) = self.refusal_of_next(value, base) => {
                        Expression::failure(error, base)
                    }
                    _ if let Some(error) = self.mismatch_of_row(value, base) => {
                        self.null_or_failure(value, base, error)
                    }
                    true => self.result_beyond_handlers(value, base),
                    false => self.value(value, base),
                };
                let value = self.bind(|binder| Ok(binder.label_oids_of_record(value)));
                self.push(Instruction::Emit(vec![match null_record {
                    Some(error) => super::compile::or_fail(value, error),
                    None if is_next => as_next_row(value),
                    None => value,
                }]));
            }
            (Some(_), _) if self.routine.is_procedure => {
                self.reject(error!(SYNTAX_ERROR, "RETURN cannot have a parameter in a procedure"))
            }
            (Some(_), _) => self.reject(error!(
                DATATYPE_MISMATCH,
                "RETURN cannot have a parameter in this routine"
            )),
            (None, _) if needs_value => {
                self.reject(error!(SYNTAX_ERROR, "RETURN needs a value in this function"))
            }
            (None, _) if is_next => self.emit_implicit_result(),
            (None, _) => {}
        }
    }

    /// A result is worked out within its blocks, but converted once they have been left.
    fn result_beyond_handlers(&mut self, expr: &Expr, base: Type) -> Expression {
        let is_literal = matches!(expr.kind, ast::ExprKind::Literal(_, Type::Unknown));
        let target = (is_literal || base.element().unwrap_or(base).is_row()).then(|| base.into());
        let value = self.bind(|binder| binder.value(expr, target));
        let held = self.variables.allocate(value.declared);
        self.push(Instruction::Assign(held.slot, value));
        self.push(Instruction::Unprotect);
        self.bind(|binder| binder.convert(held.value(), base, Coercion::Procedural))
    }

    fn raise(&mut self, raise: &ast::Raise) {
        let mut message = Vec::new();
        for (position, piece) in raise.format.iter().enumerate() {
            message.push(Expression::constant(Value::text(piece.as_str()), Type::Text));
            message.extend(
                raise
                    .arguments
                    .get(position)
                    .map(|argument| self.bind(|binder| binder.value(argument, None))),
            );
        }
        let mut option = |expr: &Option<Expr>| {
            let error = error!(NULL_VALUE_NOT_ALLOWED, "RAISE statement option cannot be null");
            expr.as_ref().map(|expr| or_fail(self.value(expr, Type::Text), error))
        };
        message.extend(option(&raise.message));
        let (detail, hint, code) =
            (option(&raise.detail), option(&raise.hint), option(&raise.error_code));
        self.push(Instruction::Raise(Box::new(Raise {
            level: raise.level,
            state: raise.state,
            message,
            detail,
            hint,
            code,
        })));
    }

    /// Where the innermost handler has its `SQLSTATE`.
    fn handler(&self, what: &str) -> Result<Slot> {
        self.handlers.last().copied().ok_or_else(|| {
            error!(
                STACKED_DIAGNOSTICS_ACCESSED_WITHOUT_ACTIVE_HANDLER,
                "{what} cannot be used outside an exception handler"
            )
        })
    }

    fn diagnose(&mut self, target: &ast::Variable, field: ast::ErrorField) -> Result<Instruction> {
        let scalar = self.scalar_target(target)?;
        let row = [Field::new("", Type::Text)];
        let state = self.handler("GET STACKED DIAGNOSTICS")?;
        Ok(Instruction::Diagnose(state, field, self.fill(&[scalar], &row)?))
    }

    fn assert(&mut self, condition: &Expr, message: Option<&Expr>) {
        let holds = Expression::condition(
            Operation::IsTruth(Some(true)),
            vec![self.value(condition, Type::Bool)],
        );
        let skip = self.push(Instruction::JumpUnless(holds.negated(), LATER));
        let mut messages: Vec<_> =
            message.map(|message| self.value(message, Type::Text)).into_iter().collect();
        messages.push(Expression::constant(Value::text("assertion failed"), Type::Text));
        let message = vec![Expression::new(Operation::Coalesce, messages, Type::Text)];
        let (level, state) = (RaiseLevel::Exception, Some(SqlState::ASSERT_FAILURE));
        self.push(Instruction::Raise(Box::new(Raise {
            level,
            state,
            message,
            detail: None,
            hint: None,
            code: None,
        })));
        self.land([skip]);
    }
}

impl Compiler<'_> {
    fn assignment(&mut self, target: &ast::Variable, value: &Expr) {
        if let Err(error) = self.assign_to(target, value) {
            self.push_or_fail(Err(error));
        }
    }

    fn assign_element(&mut self, target: &ast::Variable, subscript: &Expr, value: &Expr) {
        let expr = |kind| Expr { kind, position: 0 };
        let cast = |value: &Expr, declared| {
            expr(ast::ExprKind::Cast(Box::new(value.clone()), ast::TypeName::BuiltIn(declared)))
        };
        let current =
            self.variables.read(target.qualifier.as_deref(), &target.name).and_then(Result::ok);
        let element = current.and_then(|array| array.base().element()).unwrap_or(Type::Text);
        let array = expr(ast::ExprKind::Column {
            table: target.qualifier.clone(),
            name: target.name.clone(),
        });
        let arguments =
            vec![array, cast(subscript, Type::Int4.into()), cast(value, element.into())];
        let call = ast::FunctionCall { name: "[]=".to_owned(), arguments, ..Default::default() };
        self.assignment(target, &expr(ast::ExprKind::Function(Box::new(call))));
    }

    fn end_transaction(&mut self, commits: bool) {
        self.program.involves_session = true;
        self.push(Instruction::EndTransaction { commits });
    }

    fn row_count(&mut self, target: &ast::Variable) {
        let counts = vec![
            Expression::slot(self.program.found + 1, Type::Int8),
            Expression::constant(Value::Int(0), Type::Int8),
        ];
        let count = Expression::new(Operation::Coalesce, counts, Type::Int8);
        let assign = self.scalar_target(target).map(|scalar| {
            let count =
                self.bind(|binder| binder.convert(count, scalar.declared, Coercion::Procedural));
            Instruction::Assign(scalar.slot, checked(scalar, count))
        });
        self.push_or_fail(assign);
    }

    fn execute(&mut self, command: &ast::Dynamic, into: Option<&ast::IntoClause>) {
        let targets = self.destination(into.map_or(&[], |into| &into.targets));
        let mode = DynamicMode::First { strict: into.is_some_and(|into| into.strict) };
        let execute = targets.map(|into| self.dynamic(command, into, mode));
        self.push_or_fail(execute);
    }

    fn return_dynamic_rows(&mut self, command: &ast::Dynamic) {
        let row = self.result_row();
        let execute = self.dynamic(command, super::Destination::Scalars(row), DynamicMode::Return);
        self.push(execute);
    }
}

/// For each element that is written in an array, a query with its fields as columns, if it is a row.
fn queries_of_rows(array: &Expr) -> Vec<Option<ast::Query>> {
    let spread = |row: &Expr, select: &ast::Select| {
        let ast::ExprKind::Row(fields) = &row.kind else { return None };
        let column = |it: &Expr| ast::SelectItem::Expr { expr: it.clone(), alias: None };
        let items = fields.iter().map(column).collect();
        Some(ast::QueryBody::Select(Box::new(ast::Select { items, ..select.clone() })))
    };
    match &array.kind {
        ast::ExprKind::Array(rows) => {
            rows.iter().map(|row| spread(row, &ast::Select::default()).map(Into::into)).collect()
        }
        ast::ExprKind::ArrayOf(query)
            if let ast::QueryBody::Select(select) = &query.body
                && let [ast::SelectItem::Expr { expr, .. }] = &select.items[..] =>
        {
            vec![spread(expr, select).map(|body| ast::Query { body, ..(**query).clone() })]
        }
        _ => Vec::new(),
    }
}

/// `FOREACH` is a loop over this query. For a record or several targets, each element is taken apart.
fn elements_of(array: &Expr, is_spread: bool) -> Statement {
    let call = Box::new(ast::FunctionCall {
        name: "unnest".to_owned(),
        is_built_in: true,
        arguments: vec![array.clone()],
        ..Default::default()
    });
    let (item, from) = match is_spread {
        true => (
            ast::SelectItem::Wildcard { table: None, position: ast::Position(0) },
            vec![ast::FromItem::Function { call, with_ordinality: false, alias: None }],
        ),
        false => (
            ast::SelectItem::Expr {
                expr: Expr { kind: ast::ExprKind::Function(call), position: 0 },
                alias: None,
            },
            Vec::new(),
        ),
    };
    let select = ast::Select { items: vec![item], from, ..Default::default() };
    Statement::Query(Box::new(ast::QueryBody::Select(Box::new(select)).into()))
}
