//! What a client asked for, in a form that can be run again.

mod prepared;

use std::sync::Arc;

use bytes::Bytes;
use conclave_execute::Engine;
use conclave_execute::executor::Running;
use conclave_execute::executor::{Interrupts, Portal};
use conclave_execute::statement::Statement;
use conclave_plan::bind::bind_arguments;
use conclave_plan::catalog::Catalog;
use conclave_plan::memory::Reservation;
use conclave_plan::plan::{Body, Expression, Plan};
use conclave_plan::protocol::{Client, Field, Format, Formats, Response};
use conclave_plan::stop::{Flow, Stop, error, fail};
use conclave_syntax::ast;
use conclave_syntax::ast::{CopyDirection, TransactionControl};
use conclave_value::{
    Cast, Coercion, Context, Encoding, Result, SqlError, TimeZone, Type, Value, client_text, fuel,
};
use serde::{Deserialize, Serialize};

pub(super) use self::prepared::Prepared;
use self::prepared::Reading;

/// A short text can stand for a large value, so the length of a message does not bound its arguments.
const ARGUMENT_BYTES_MAX: usize = 256 << 20;
/// So much is not charged for. A batch may have thousands of statements, so it is less than a grain.
const ARGUMENT_BYTES_FREE: usize = 512;

pub(super) enum Step {
    /// Checks that a statement can be bound.
    Parse(Arc<Prepared>),
    /// Acknowledges a `Bind`.
    Bind(Arc<Prepared>),
    Close,
    /// Lets go of a portal that has lost its name. It has no answer, and a replay needs it only if that `was_open`.
    Drop {
        portal: u64,
        was_open: bool,
    },
    /// Fails unless this is still the client's, in which the next text has been read. It has no answer.
    Require(Encoding),
    /// Describes a portal with these result formats, or else the statement itself.
    Describe(Arc<Prepared>, Option<Formats>),
    Execute(Execute),
    /// Takes more rows from a portal.
    Resume {
        portal: u64,
        limit: u32,
        prepared: Arc<Prepared>,
    },
    /// Goes on with a statement whose routine has ended its last transaction.
    /// The number is that of the routine's commits so far.
    Continue(Box<Execute>, Arc<conclave_execute::routine::Continuation>, u64),
    Fail(SqlError),
    /// A `COMMIT` that has been interrupted. It rolls back.
    FailToCommit(SqlError),
}

pub(super) struct Execute {
    pub prepared: Arc<Prepared>,
    pub arguments: Arguments,
    pub formats: Formats,
    pub sent: Sent,
    /// The whole text of its simple query, at its origin.
    pub query: Option<Arc<Bytes>>,
    /// The portal that keeps the rest, if only so many rows are wanted now. That may be none.
    pub limit: Option<(u64, u32)>,
    /// The portal that it is executed through.
    pub portal: Option<u64>,
    /// That was bound before other statements, and so outlives any `ROLLBACK TO`.
    pub is_overtaken: bool,
    /// The plan last used, and the arguments as it wants them.
    pub bound: Option<(Arc<Plan>, Vec<Value>)>,
    /// The time zone in which those arguments were read, unless dates or texts had another form than the default.
    pub zone: Option<TimeZone>,
    /// A role's, for those arguments.
    pub payment: Option<Box<Reservation>>,
}

/// What a statement's arguments are read with.
#[derive(Clone, Copy)]
pub(super) struct Surroundings<'a> {
    pub engine: &'a Engine,
    pub catalog: &'a Catalog,
    pub context: &'a Context,
    pub interrupts: Interrupts<'a>,
}

/// How the client asked for a statement to be run.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Sent {
    AsPortal,
    AsQuery,
    /// In a simple query with other statements, which makes them an implicit transaction block.
    InBlock,
}

impl Sent {
    /// Whether the columns are described before the rows.
    pub fn describes(self) -> bool {
        self != Self::AsPortal
    }
}

pub(super) enum Arguments {
    Wire(Vec<Option<Bytes>>, Formats),
    /// Literals taken out of the statement that is at this position in the text.
    Lifted {
        literals: Vec<Value>,
        text: Bytes,
        position: usize,
    },
    /// Those of an `EXECUTE` statement.
    Expressions(Vec<ast::Expr>),
    /// A `PREPARE` has none, but this is the statement that it names.
    Naming(Arc<Prepared>),
    /// They are of the right types already. Once they are bound, they need not be here too.
    Values(Vec<Value>),
}

impl Step {
    #[inline]
    pub fn running(&self) -> Running {
        match self {
            Self::Execute(run) if run.sent == Sent::AsPortal => {
                Running::Prepared(run.prepared.clone())
            }
            Self::Execute(Execute { query: Some(text), .. }) => Running::Query(text.clone()),
            Self::Continue(..) => Running::Continued,
            _ => Running::Unknown,
        }
    }

    /// Whether it is an `Execute`. The statements of a simple query all have the time at which that came.
    #[inline]
    pub fn has_own_time(&self) -> bool {
        match self {
            Self::Execute(run) => run.sent == Sent::AsPortal && self.control().is_none(),
            _ => matches!(self, Self::Resume { .. }),
        }
    }

    fn tree(&self) -> Option<&ast::Statement> {
        match self {
            Self::Parse(prepared) | Self::Bind(prepared) | Self::Describe(prepared, _) => {
                prepared.statement.tree.as_ref()
            }
            Self::Execute(run) => run.prepared.statement.tree.as_ref(),
            Self::Close
            | Self::Drop { .. }
            | Self::Require(_)
            | Self::Resume { .. }
            | Self::Continue(..)
            | Self::Fail(_)
            | Self::FailToCommit(_) => None,
        }
    }

    /// The first statement of a batch that does more than control the transaction, or else the last.
    pub fn main_text(steps: &[Self]) -> Option<&[u8]> {
        let mut run = steps.iter().filter_map(|step| match step {
            Self::Execute(run) => Some(&run.prepared.statement),
            _ => None,
        });
        let main = run.clone().find(|it| it.planned().is_some()).or_else(|| run.next_back());
        main.map(|statement| statement.template.text.as_bytes())
    }

    /// The transaction control that this runs, or prepares to.
    pub fn control(&self) -> Option<&TransactionControl> {
        if let ast::Statement::Transaction(control) = self.tree()? { Some(control) } else { None }
    }

    /// The name and the value, if it is a `SET`.
    pub fn setting(&self) -> Option<(&str, &str)> {
        let ast::Statement::Set { name, value, .. } = self.tree()? else { return None };
        Some((name, value.as_deref()?))
    }

    /// Whether it is a `SET` that a hub can carry out.
    pub fn sets_label(&self) -> bool {
        matches!(self, Self::Execute(run) if run.prepared.statement.sets_label())
    }

    pub fn runs(&self, is_meant: impl Fn(&TransactionControl) -> bool) -> bool {
        matches!(self, Self::Execute(_)) && self.control().is_some_and(is_meant)
    }

    pub fn begins_transaction(&self) -> bool {
        self.runs(|control| {
            matches!(control, TransactionControl::Begin(_) | TransactionControl::Start(_))
        })
    }

    pub fn ends_transaction(&self) -> bool {
        matches!(self, Self::FailToCommit(_))
            || self.runs(|control| {
                matches!(control, TransactionControl::Commit | TransactionControl::Rollback)
            })
    }

    /// Whether an implicit transaction commits after it, whatever follows.
    pub fn commits_at_once(&self) -> bool {
        matches!((self, self.tree()), (Self::Execute(_), Some(ast::Statement::DiscardAll)))
    }

    /// Whether the client means to be in a block after these. It may prepare a `BEGIN` before it runs it.
    pub fn leave_block_open(steps: &[Self]) -> bool {
        use TransactionControl::{Begin, Start};
        let mut last = steps.iter().rev().take_while(|step| !step.ends_transaction());
        last.any(|step| matches!(step.control(), Some(Begin(_) | Start(_))))
    }

    pub fn is_copy_in(&self) -> bool {
        matches!((self, self.tree()), (Self::Execute(_), Some(ast::Statement::Copy(copy))) if matches!(copy.direction, CopyDirection::In { .. }))
    }

    /// Whether it only prepares for or describes a statement, and so need not be run again.
    pub fn is_framing(&self) -> bool {
        matches!(
            self,
            Self::Parse(_)
                | Self::Bind(_)
                | Self::Close
                | Self::Drop { .. }
                | Self::Require(_)
                | Self::Describe(..)
        )
    }

    /// Whether it leaves nothing in its transaction.
    pub fn only_prepares(&self) -> bool {
        self.is_framing() && !matches!(self, Self::Bind(_))
    }

    /// Whether PostgreSQL takes a snapshot for it.
    pub fn is_query(&self) -> bool {
        let Self::Execute(run) = self else { return false };
        run.prepared.statement.planned().is_some_and(|it| {
            use ast::Statement::{Listen, Lock, Notify, SetConstraints, Unlisten};
            !matches!(
                it,
                Lock { .. } | SetConstraints { .. } | Listen(_) | Unlisten(_) | Notify { .. }
            )
        })
    }

    /// Whether it binds a statement.
    pub fn uses_catalog(&self) -> bool {
        self.to_be_planned().is_some()
            || matches!(self, Self::Execute(run) if run.prepared.statement.planned().is_some())
            || matches!(self.tree(), Some(ast::Statement::Prepare { .. }))
    }

    pub fn fetches_from(&self, portal: &Portal) -> bool {
        match (self, self.tree()) {
            (Self::Resume { portal: id, .. }, _) => portal.id == *id,
            (Self::Execute(_), Some(ast::Statement::Fetch { name, .. })) => {
                portal.name.as_ref() == Some(name)
            }
            _ => false,
        }
    }

    pub fn is_empty_query(&self) -> bool {
        matches!(self, Self::Execute(run) if run.sent == Sent::AsQuery) && self.tree().is_none()
    }

    pub fn concerns_savepoint(&self) -> bool {
        use TransactionControl::{Release, RollbackTo, Savepoint};
        matches!(self.control(), Some(Savepoint(_) | Release(_) | RollbackTo(_)))
    }

    pub fn stops_listening(&self) -> bool {
        matches!(self.tree(), Some(ast::Statement::Unlisten(_) | ast::Statement::DiscardAll))
    }

    /// Whether it is known to change nothing.
    pub fn only_reads(&self) -> bool {
        let Self::Execute(run) = self else { return !matches!(self, Self::Continue(..)) };
        run.prepared.statement.planned().is_none() || run.prepared.statement.is_unchanging_query()
    }

    /// Whether going back to a savepoint before it leaves no trace of it.
    pub fn can_be_undone(&self) -> bool {
        use TransactionControl::{Commit, Savepoint};
        match self {
            Self::Execute(run) if run.prepared.statement.planned().is_some() => !self.is_copy_in(),
            _ => self.is_framing() || self.runs(|control| matches!(control, Commit | Savepoint(_))),
        }
    }

    pub fn is_fetch(&self) -> bool {
        matches!(self.tree(), Some(ast::Statement::Fetch { .. }))
    }

    /// Whether a transaction that has failed accepts it.
    pub fn is_way_out(&self) -> bool {
        use TransactionControl::{Commit, Rollback, RollbackTo};
        matches!(self, Self::Close | Self::Drop { .. } | Self::Require(_) | Self::Fail(_))
            || self.ends_transaction()
            || self.is_empty_query()
            || matches!(self.control(), Some(Commit | Rollback | RollbackTo(_)))
    }

    /// The cursor whose columns this asks for.
    pub fn described_cursor(&self) -> Option<&str> {
        match (self, self.tree()?) {
            (Self::Describe(..), ast::Statement::Fetch { name, gives_rows: true, .. }) => {
                Some(name)
            }
            _ => None,
        }
    }

    /// The statement whose plan a framing step needs.
    pub fn to_be_planned(&self) -> Option<&Prepared> {
        match self {
            Self::Parse(prepared) | Self::Describe(prepared, _) => {
                prepared.statement.planned().map(|_| &**prepared)
            }
            _ => None,
        }
    }

    /// The answers to a framing step.
    pub fn frame(
        &self,
        catalog: &Catalog,
        context: &Context,
    ) -> Result<impl Iterator<Item = Response<'static>> + use<>> {
        let plan = self.to_be_planned().map(|prepared| prepared.plan(catalog)).transpose()?;
        if let (Self::Parse(prepared) | Self::Describe(prepared, _), Some(plan)) = (self, &plan)
            && (prepared.is_named || matches!(self, Self::Describe(_, None)))
        {
            prepared.announced.get_or_init(|| plan.clone());
        }
        if let (Self::Parse(prepared), Some(plan)) = (self, &plan) {
            *prepared.reading.lock() = Reading::of(plan, catalog, context);
            prepared.keep_spellings(plan);
        }
        let answers = match self {
            Self::Parse(_) => [Some(Response::ParseComplete), None],
            Self::Bind(_) => [Some(Response::BindComplete), None],
            Self::Describe(prepared, formats) => {
                let statement = &prepared.statement;
                let types =
                    plan.as_ref().map_or(&statement.template.types, |plan| &plan.parameters);
                let fields = plan.as_ref().map_or_else(
                    || super::command::fields_of(statement),
                    |plan| result_fields(plan),
                );
                let columns =
                    |fields| Response::RowDescription(fields, formats.clone().unwrap_or_default());
                let parameters =
                    formats.is_none().then(|| Response::ParameterDescription(types.clone()));
                [parameters, Some(fields.map_or(Response::NoData, columns))]
            }
            Self::Drop { .. } | Self::Require(_) => [None, None],
            _ => [Some(Response::CloseComplete), None],
        };
        Ok(answers.into_iter().flatten())
    }

    /// For steps whose answers leave. A portal that is described and not yet run must keep its columns.
    pub fn announce(steps: &[Self], catalog: &Catalog) {
        let mut run: Option<&Arc<Prepared>> = None;
        for step in steps.iter().rev() {
            match step {
                Self::Execute(later) => run = Some(&later.prepared),
                Self::Describe(prepared, Some(_))
                    if run.is_none_or(|run| !Arc::ptr_eq(run, prepared))
                        && let Some(Ok(plan)) = step.to_be_planned().map(|it| it.plan(catalog)) =>
                {
                    prepared.announced.get_or_init(|| plan);
                }
                _ => {}
            }
        }
    }

    /// Answers a way out of a transaction that is already gone.
    pub fn answer_without_transaction(&self, client: &mut dyn Client) {
        match self {
            _ if self.is_empty_query() => client.send(Response::EmptyQuery),
            Self::Execute(_) => client.send(Response::Complete("ROLLBACK")),
            _ => self
                .frame(&Catalog::default(), &Context::default())
                .into_iter()
                .flatten()
                .for_each(|response| client.send(response)),
        }
    }

    /// The statement that this uses or names, if nobody has paid for it.
    pub fn unpaid_statement(&self) -> Option<&Statement> {
        match self {
            Self::Parse(prepared)
            | Self::Execute(
                Execute { arguments: Arguments::Naming(prepared), .. } | Execute { prepared, .. },
            ) => Some(&*prepared.statement).filter(|it| !it.is_paid()),
            _ => None,
        }
    }

    /// Roughly the memory that keeping it takes.
    pub fn size(&self) -> usize {
        let Self::Execute(run) = self else { return size_of::<Self>() };
        let is_shared =
            Arc::strong_count(&run.prepared.statement) > 1 || Arc::strong_count(&run.prepared) > 1;
        let statement = if is_shared { 0 } else { 64 * run.prepared.statement.template.text.len() };
        let arguments = run.bound.iter().flat_map(|(_, values)| values).map(Value::memory_size);
        size_of::<Self>() + statement + 3 * arguments.sum::<usize>()
    }
}

/// The columns of the rows that a statement answers with. Those of a `COPY` come another way.
pub(super) fn result_fields(plan: &Plan) -> Option<Vec<Field>> {
    plan.fields.clone().filter(|_| !matches!(plan.body, Body::CopyOut(..)))
}

impl Execute {
    /// Its statement, if that has been bound, and neither locks nor changes anything.
    #[inline]
    pub fn unlocked_query(&self) -> Option<&Statement> {
        let (plan, _) = self.bound.as_ref()?;
        let is_one = plan.is_plain_query() && plan.uses.locked_tables.is_empty();
        is_one.then_some(&self.prepared.statement)
    }

    pub fn simple(prepared: Arc<Prepared>, arguments: Arguments) -> Self {
        Self {
            prepared,
            arguments,
            formats: Formats::default(),
            sent: Sent::AsQuery,
            query: None,
            limit: None,
            portal: None,
            is_overtaken: false,
            bound: None,
            zone: Some(TimeZone::UTC),
            payment: None,
        }
    }

    /// Gives it other arguments, and returns a spare list in their place. They are just what the `plan` takes, if
    /// there is one.
    #[inline]
    pub fn exchange_values(&mut self, values: &mut Vec<Value>, plan: Option<&Arc<Plan>>) {
        self.arguments =
            Arguments::Values(if plan.is_none() { std::mem::take(values) } else { Vec::new() });
        match (&mut self.bound, plan) {
            (Some((last, bound)), Some(plan)) if Arc::ptr_eq(last, plan) => {
                std::mem::swap(bound, values)
            }
            (bound, _) => *bound = plan.map(|plan| (plan.clone(), std::mem::take(values))),
        }
    }

    /// Makes `bound` fit this catalog and context.
    pub fn bind(&mut self, around: Surroundings) -> Flow<(&Arc<Plan>, &[Value])> {
        let Surroundings { catalog, context, interrupts, .. } = around;
        let is_usual = (context.date_order, context.encoding) == Default::default();
        // A stand-in's plan outlives a change of schema that has its literals read again.
        let may_keep = is_usual
            && self.zone.as_ref().is_some_and(|it| it.name() == context.zone.name())
            && self.prepared.statement.template.read_at.is_none();
        let is_current = |(plan, _): &(Arc<Plan>, _)| may_keep && plan.is_for(catalog);
        if !self.bound.as_ref().is_some_and(is_current) {
            if let (Arguments::Values(values), Some((_, bound))) =
                (&mut self.arguments, &self.bound)
            {
                values.clone_from(bound);
            }
            if let Some(fixed) = interrupts.run(|| self.prepared.as_read(catalog, context))? {
                self.prepared = fixed;
            }
            if let Some(pinned) = interrupts.run(|| self.prepared.stand_in(catalog).cloned())? {
                self.prepared = pinned;
            }
            self.bound = Some(match self.bind_afresh(around) {
                Err(Stop::Error(_)) if matches!(self.arguments, Arguments::Lifted { .. }) => {
                    self.bind_unlifted(around)?
                }
                Ok((plan, _))
                    if plan.uses.needs_literals
                        && matches!(self.arguments, Arguments::Lifted { .. }) =>
                {
                    self.bind_unlifted(around)?
                }
                bound => bound?,
            });
            self.zone = is_usual.then(|| context.zone.clone());
        }
        let (plan, arguments) = self.bound.as_ref().expect("it was just bound");
        Ok((plan, arguments))
    }

    /// The statement as it was written is always right, and its errors have their true positions.
    fn bind_unlifted(&mut self, around: Surroundings) -> Flow<(Arc<Plan>, Vec<Value>)> {
        if let Arguments::Lifted { text, position, .. } = &self.arguments {
            let text = client_text(text)?;
            let mut parsed = around.interrupts.run(|| conclave_syntax::parse_paced(text))??;
            let parsed = parsed.swap_remove(*position);
            self.bound = None;
            (self.prepared, self.arguments) =
                (Prepared::new(Statement::of(parsed, Vec::new())), Arguments::Values(Vec::new()));
        }
        self.bind_afresh(around)
    }

    fn bind_afresh(&mut self, around: Surroundings) -> Flow<(Arc<Plan>, Vec<Value>)> {
        let Surroundings { catalog, interrupts, .. } = around;
        let (plan, count) = interrupts.run(|| match &self.arguments {
            Arguments::Wire(values, _) => (self.prepared.plan(catalog), values.len()),
            Arguments::Expressions(exprs) => (self.prepared.plan(catalog), exprs.len()),
            Arguments::Lifted { literals: values, .. } | Arguments::Values(values) => {
                (self.prepared.statement.plan(catalog), values.len())
            }
            Arguments::Naming(_) => unreachable!("PREPARE has no plan"),
        })?;
        let plan = plan?;
        let required = plan.parameters.len();
        match &self.arguments {
            _ if count == required => {}
            Arguments::Wire(..) => {
                fail!(
                    PROTOCOL_VIOLATION,
                    "bind message supplies {count} parameters, but prepared statement requires {required}"
                )
            }
            Arguments::Expressions(_) => {
                fail!(SYNTAX_ERROR, "wrong number of parameters for prepared statement")
            }
            _ => fail!(UNDEFINED_PARAMETER, "there is no parameter ${required}"),
        }
        if !self.formats.fits(plan.fields.as_ref().map_or(self.formats.0.len(), Vec::len)) {
            fail!(PROTOCOL_VIOLATION, "bind message has a wrong number of result formats");
        }
        let mut expressions = Vec::new();
        if let Arguments::Expressions(exprs) = &self.arguments {
            expressions = interrupts.run(|| bind_arguments(catalog, exprs))??;
        }
        self.payment = None;
        let read = || self.read_arguments(&plan.parameters, &expressions, around);
        let (values, payment) = interrupts.run(read)??;
        self.payment = payment;
        Ok((plan, values))
    }

    /// Each is paid for before the next is made.
    fn read_arguments(
        &self,
        types: &[Type],
        expressions: &[Expression],
        Surroundings { engine, context, .. }: Surroundings,
    ) -> Result<(Vec<Value>, Option<Box<Reservation>>)> {
        let (mut values, mut bytes, mut payment) = (Vec::with_capacity(types.len()), 0, None);
        for (position, &base) in types.iter().enumerate() {
            let value = self.argument(position, base, expressions, context)?;
            fuel::burn(value.memory_size())?;
            bytes += value.memory_size();
            if bytes > ARGUMENT_BYTES_MAX {
                fail!(
                    PROGRAM_LIMIT_EXCEEDED,
                    "the arguments of a statement take more than {ARGUMENT_BYTES_MAX} bytes"
                );
            } else if bytes > ARGUMENT_BYTES_FREE && engine.role().is_some() {
                let payment = payment.get_or_insert_with(|| Box::new(Reservation::new(engine)));
                payment.resize_for_statement(bytes)?;
            }
            values.push(value);
        }
        Ok((values, payment))
    }

    fn argument(
        &self,
        position: usize,
        base: Type,
        expressions: &[Expression],
        context: &Context,
    ) -> Result<Value> {
        match &self.arguments {
            Arguments::Wire(values, formats) => {
                wire_argument(values[position].as_deref(), formats.of(position), base, context)
            }
            Arguments::Lifted { literals, .. } => {
                lifted_argument(&literals[position], base, context)
            }
            Arguments::Expressions(exprs) => {
                let value = &expressions[position];
                let is_literal =
                    matches!(exprs[position].kind, ast::ExprKind::Literal(_, Type::Unknown));
                let found = if is_literal { Type::Unknown } else { value.base() };
                let mismatch = || {
                    error!(
                        DATATYPE_MISMATCH,
                        "parameter ${} of type {found} cannot be coerced to {base}",
                        position + 1
                    )
                };
                Cast::find(found, base, Coercion::Assignment)
                    .ok_or_else(mismatch)?
                    .apply(value.evaluate(&[], context)?, context)
            }
            Arguments::Values(values) => Ok(values[position].clone()),
            Arguments::Naming(_) => unreachable!("PREPARE has no plan"),
        }
    }
}

#[inline]
pub(super) fn wire_argument(
    bytes: Option<&[u8]>,
    format: Format,
    base: Type,
    context: &Context,
) -> Result<Value> {
    match (bytes, format) {
        (None, _) => Ok(Value::Null),
        (Some(bytes), Format::Text) => {
            Value::from_text(base, &context.encoding.decode(bytes)?, context)
        }
        (Some(bytes), Format::Binary) => match context.encoding.of_binary(base)? {
            Encoding::Utf8 => Value::from_binary(base, bytes),
            other => Value::from_binary(base, other.decode(bytes)?.as_bytes()),
        },
    }
}

#[inline]
pub(super) fn lifted_argument(literal: &Value, base: Type, context: &Context) -> Result<Value> {
    match literal {
        Value::Text(text) => Value::from_text(base, text, context),
        other => Ok(other.clone()),
    }
}
