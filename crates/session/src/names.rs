//! Turns a client's messages into steps, by way of its prepared statements and portals.

use std::sync::Arc;

use bytes::Bytes;
use conclave_execute::Engine;
use conclave_execute::executor::Interrupts;
use conclave_execute::statement::{Statement, Template};
use conclave_plan::memory::Charge;
use conclave_plan::plan::Plan;
use conclave_plan::protocol::{Bind, Formats, Request, Target};
use conclave_plan::stop::{Stop, error, fail, unsupported};
use conclave_syntax::{Lifter, ast};
use conclave_types::{HashMap, codec};
use conclave_value::{Result, SqlError, Type, Value, client_text};

use crate::chain::PortalCall;
use crate::step::{Arguments, Execute, Prepared, Sent, Step};

const STATEMENTS_MAX: usize = 10_000;
/// Of their texts together. Trees and plans take some dozens of times as much.
const STATEMENT_BYTES_MAX: usize = 2 << 20;
const PORTALS_MAX: usize = 1_000;
/// The shapes of simple queries, and the unnamed statements, that a session remembers, which spares it the shared cache's lock.
const SHAPES_MAX: usize = 32;
const SHAPE_LENGTH_MAX: usize = 2048;

/// So many statements of one text are given their names between two looks for a cancellation.
const STATEMENTS_PER_LOOK: usize = 256;

type Name = Box<[u8]>;

#[derive(Default)]
pub(super) struct Names {
    statements: HashMap<Name, Arc<Prepared>>,
    /// The changes that this batch has made to them: at which step, and what was there before.
    undo: Vec<(usize, Name, Option<Arc<Prepared>>)>,
    portals: Vec<(Bytes, Portal)>,
    portal_count: u64,
    savepoints: Vec<Savepoint>,
    /// What the transaction control of this batch, and its `Close`, have done to both.
    retreats: Vec<Retreat>,
    /// The portals that this batch has dropped before it runs anything.
    pub dropped: Vec<u64>,
    lifter: Lifter,
    shapes: HashMap<Name, Arc<Prepared>>,
    /// Kept only to be used again.
    shape: Vec<u8>,
    /// For the names. The statements are shared, and paid for once.
    charge: Charge,
}

/// Its name, and the last portal that was bound before it.
type Savepoint = (String, u64);

/// What to put back if the step at `position` does not succeed.
struct Retreat {
    position: usize,
    /// Those that followed the first `kept`.
    savepoints: Vec<Savepoint>,
    kept: usize,
    portals: Vec<(Bytes, Portal)>,
}

struct Portal {
    id: u64,
    prepared: Arc<Prepared>,
    formats: Formats,
    /// Absent once it has been executed.
    arguments: Option<Arguments>,
    /// It has been run with a row limit, so its transaction may keep the rest.
    is_limited: bool,
    /// Another statement has come between its `Bind` and its first run.
    is_overtaken: bool,
}

impl Portal {
    fn first_run(&mut self, limit: Option<u32>) -> Option<Execute> {
        let run = Execute::simple(self.prepared.clone(), self.arguments.take()?);
        self.is_limited = limit.is_some();
        Some(Execute {
            formats: self.formats.clone(),
            sent: Sent::AsPortal,
            portal: Some(self.id),
            is_overtaken: self.is_overtaken,
            limit: limit.map(|rows| (self.id, rows)),
            ..run
        })
    }
}

fn shown(name: &[u8]) -> std::borrow::Cow<'_, str> {
    String::from_utf8_lossy(name)
}

/// What parses the texts of a batch.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    /// Absent while the instance is not serving.
    pub engine: Option<&'a Engine>,
    pub interrupts: Interrupts<'a>,
}

fn watch<T>(reader: Reader, parse: impl FnMut() -> Result<T>) -> Result<T> {
    reader.interrupts.run(parse).map_err(Stop::into_error)?
}

/// Keys begin with the kind of message, so that a text is never taken for a shape.
fn look_up(
    reader: Reader,
    key: &[&[u8]],
    template: impl Fn() -> Template,
) -> Result<Arc<Prepared>> {
    let find = || match reader.engine {
        Some(engine) => engine.statements().get(&key.concat(), &template),
        None => Statement::parse(template()),
    };
    watch(reader, find).map(Prepared::new)
}

fn prepare(reader: Reader, text: &[u8], oids: &[u32]) -> Result<Arc<Prepared>> {
    let of_oid = |&oid| {
        let the_users = || reader.engine?.latest_catalog().type_with_oid(oid);
        Type::from_oid(oid).or_else(the_users).ok_or_else(|| {
            SqlError::unsupported(format_args!("a parameter of the type with OID {oid}"))
        })
    };
    let (types, source): (Vec<_>, _) =
        (oids.iter().map(of_oid).collect::<Result<_>>()?, client_text(text)?);
    let key = [b"P", &codec::encode(&types)[..], text];
    look_up(reader, &key, || Template::new(source.to_owned(), types.clone()))
}

fn remember(shapes: &mut HashMap<Name, Arc<Prepared>>, shape: &[u8], prepared: &Arc<Prepared>) {
    if shapes.len() == SHAPES_MAX {
        shapes.clear();
    }
    shapes.extend((shape.len() <= SHAPE_LENGTH_MAX).then(|| (shape.into(), prepared.clone())));
}

/// The `BEGIN` among the first statements of a text whose parsing was stopped.
fn leading_begin(source: &str) -> Option<Step> {
    const HEAD_BYTES: usize = 4096;
    let pieces = source[..source.floor_char_boundary(HEAD_BYTES)].split(';');
    let parsed = pieces.filter_map(|piece| conclave_syntax::parse(piece).ok()?.pop());
    let prepared = parsed.map(|one| Prepared::new(Statement::of(one, Vec::new())));
    let mut steps =
        prepared.map(|it| Step::Execute(Execute::simple(it, Arguments::Values(Vec::new()))));
    steps.find(Step::begins_transaction)
}

impl Names {
    /// Adds the steps for one message. If the last is a failure, no more may follow.
    pub fn resolve(&mut self, request: Request, reader: Reader, steps: &mut Vec<Step>) {
        match &request {
            Request::Close(Target::Portal(name)) => self.drop_portal(name, steps),
            Request::Bind(bind) if bind.portal.is_empty() => self.drop_portal(b"", steps),
            Request::Query(_) => self.drop_portal(b"", steps),
            _ => {}
        }
        let position = steps.len();
        self.add_steps(request, reader, steps);
        if steps.get(position).is_some_and(|it| !it.is_framing() && !it.is_way_out()) {
            self.open_bound_queries(steps, position);
        }
        for (position, step) in steps.iter().enumerate().skip(position) {
            if let (Step::Execute(_), Some(control)) = (step, step.control()) {
                self.follow_control(control, position);
            }
        }
    }

    /// A portal ends with its transaction, or with the savepoint that it was bound after.
    fn follow_control(&mut self, control: &ast::TransactionControl, position: usize) {
        use ast::TransactionControl::{Commit, Release, Rollback, RollbackTo, Savepoint};
        let find = |name: &String| self.savepoints.iter().rposition(|it| it.0 == *name);
        let (kept, last_portal) = match control {
            Savepoint(_) => (self.savepoints.len(), u64::MAX),
            Release(name) if let Some(at) = find(name) => (at, u64::MAX),
            RollbackTo(name) if let Some(at) = find(name) => (at + 1, self.savepoints[at].1),
            // After an error there would be no way back into its transaction.
            Commit | Rollback if self.savepoints.is_empty() => return self.portals.clear(),
            Commit | Rollback => (0, 0),
            // It will fail, so nothing after it counts.
            Release(_) | RollbackTo(_) => (0, 0),
            _ => return,
        };
        let savepoints = self.savepoints.drain(kept..).collect();
        let portals = self.portals.extract_if(.., |it| it.1.id > last_portal).collect();
        self.retreats.push(Retreat { position, savepoints, kept, portals });
        if let Savepoint(name) = control {
            self.savepoints.push((name.clone(), self.portal_count));
        }
    }

    fn drop_portal(&mut self, name: &[u8], steps: &mut Vec<Step>) {
        let Some(gone) = self.portals.extract_if(.., |(own, _)| own == name).next() else { return };
        // An error would have it skipped, and a savepoint lets the portal outlive that.
        let has_savepoints = !self.savepoints.is_empty() || !self.retreats.is_empty();
        let may_stay = !name.is_empty()
            && has_savepoints
            && !steps.iter().all(|it| matches!(it, Step::Close | Step::Drop { .. }));
        let (position, Portal { id, is_limited, .. }) = (steps.len(), &gone.1);
        if *is_limited && !may_stay && steps.iter().all(Step::is_framing) {
            self.dropped.push(*id);
        } else if *is_limited {
            steps.push(Step::Drop { portal: *id, was_open: false });
        }
        if may_stay {
            let (savepoints, kept) = (Vec::new(), self.savepoints.len());
            self.retreats.push(Retreat { position, savepoints, kept, portals: vec![gone] });
        }
    }

    /// A query reads as of its `Bind`, and so begins before any other statement that comes after that.
    fn open_bound_queries(&mut self, steps: &mut Vec<Step>, position: usize) {
        let mut openings = Vec::new();
        for (_, portal) in self.portals.iter_mut().filter(|(name, _)| !name.is_empty()) {
            if portal.arguments.is_some() && portal.prepared.statement.is_unchanging_query() {
                openings.extend(portal.first_run(Some(0)).map(Step::Execute));
            }
            portal.is_overtaken = true;
        }
        let later = self.undo.iter_mut().rev().take_while(|(at, ..)| *at >= position);
        later.for_each(|(at, ..)| *at += openings.len());
        if !openings.is_empty() {
            steps.splice(position..position, openings);
        }
    }

    fn add_steps(&mut self, request: Request, reader: Reader, steps: &mut Vec<Step>) {
        let position = steps.len();
        match &request {
            Request::Query(_) => self.drop_unnamed(position),
            Request::Parse { name, .. } if name.is_empty() => self.drop_unnamed(position),
            _ => {}
        }
        let step = match request {
            Request::Sync => return,
            Request::Query(text) => match self.query(&text, reader, steps) {
                Ok(()) => return,
                Err(error) => Err(error),
            },
            Request::Parse { name, text, parameter_types } => {
                self.parse(&name, &text, &parameter_types, reader, position)
            }
            Request::Bind(bind) => self.bind(bind),
            Request::Describe(Target::Statement(name)) => {
                self.statement(&name).map(|found| Step::Describe(found.clone(), None))
            }
            // It may be a cursor's, which is described as a fetch from it is.
            Request::Describe(Target::Portal(name))
                if !name.is_empty() && self.portal(&name).is_err() =>
            {
                let text = format!("FETCH {}", conclave_syntax::quote_identifier(&shown(&name)));
                let fetch = Statement::parse(Template::new(text, Vec::new()));
                fetch.map(|fetch| Step::Describe(Prepared::new(fetch), Some(Formats::default())))
            }
            Request::Describe(Target::Portal(name)) => self.portal(&name).map(|portal| {
                Step::Describe(portal.prepared.clone(), Some(portal.formats.clone()))
            }),
            Request::Execute { portal, row_limit } => self.execute(&portal, row_limit, position),
            Request::Close(Target::Statement(name)) => {
                self.replace(&name, None, position).map(|()| Step::Close)
            }
            Request::Close(Target::Portal(_)) => Ok(Step::Close),
            Request::Invalid(error) => Err(error),
        };
        steps.push(step.unwrap_or_else(Step::Fail));
    }

    /// It goes once the step at `position` is reached, even if that fails. A `Bind` must not run it again.
    fn drop_unnamed(&mut self, position: usize) {
        if let (Some((name, before)), Some(previous)) =
            (self.statements.remove_entry(&[][..]), position.checked_sub(1))
        {
            self.undo.push((previous, name, Some(before)));
        }
    }

    /// Ends a batch: takes back what the steps from the one that `failed` did to the names.
    pub fn settle(&mut self, failed: Option<usize>, has_transaction_ended: bool, is_limited: bool) {
        for (position, name, before) in self.undo.drain(..).rev() {
            match before {
                _ if failed.is_none_or(|failed| position < failed) => None,
                Some(before) => self.statements.insert(name, before),
                None => self.statements.remove(&name),
            };
        }
        let retreats = std::mem::take(&mut self.retreats).into_iter().rev();
        for retreat in retreats.take_while(|it| failed.is_some_and(|at| at <= it.position)) {
            self.savepoints.splice(retreat.kept.., retreat.savepoints);
            self.portals.retain(|later| retreat.portals.iter().all(|it| it.0 != later.0));
            self.portals.extend(retreat.portals);
        }
        if failed.is_some() && is_limited {
            self.shapes.retain(|_, prepared| prepared.statement.is_paid());
        }
        if has_transaction_ended {
            self.portals.clear();
            self.savepoints = Vec::new();
        }
    }

    /// Charges a role for the names that this batch has changed.
    pub fn weigh(&mut self, engine: &Engine) -> Result<()> {
        const OVERHEAD: usize = 256;
        if self.undo.iter().all(|(_, name, _)| name.is_empty()) {
            return Ok(());
        }
        self.charge.resize(self.statements.keys().map(|name| OVERHEAD + name.len()).sum(), engine)
    }

    /// The statement of a call. One that it prepares is remembered, but has no name until [`Self::set_unnamed`].
    pub fn statement_of_call(
        &mut self,
        call: &PortalCall,
        reader: Reader,
    ) -> Option<&Arc<Prepared>> {
        let Some((text, oids)) = &call.parse else { return self.statements.get(call.statement) };
        (text.len() + 4 * oids.len() < SHAPE_LENGTH_MAX).then(|| self.shape.clear())?;
        // No text has a zero in it.
        self.shape.extend_from_slice(text);
        self.shape.extend([0].into_iter().chain(oids.iter().flat_map(|oid| oid.to_le_bytes())));
        if !self.shapes.contains_key(&self.shape[..]) {
            remember(&mut self.shapes, &self.shape, &prepare(reader, text, oids).ok()?);
        }
        self.shapes.get(&self.shape[..])
    }

    /// Returns how many statements a simple query has, if it can be taken apart without being parsed.
    pub fn lift(&mut self, text: &[u8]) -> Option<usize> {
        self.lifter.lift(client_text(text).ok()?).then(|| self.lifter.statements().len())
    }

    /// One of those, if its shape has been run before, and its literals.
    pub fn lifted_statement(&self, position: usize) -> Option<(&Arc<Prepared>, &[Value])> {
        let lifted = self.lifter.statements().nth(position)?;
        Some((self.shapes.get(lifted.shape)?, lifted.literals))
    }

    pub fn set_unnamed(&mut self, statement: Option<&Arc<Statement>>, plan: Option<&Arc<Plan>>) {
        match statement {
            Some(statement) => {
                let prepared = Prepared::new(statement.clone());
                plan.inspect(|it| prepared.keep_spellings(it));
                self.statements.insert(Name::default(), prepared)
            }
            None => self.statements.remove(&[][..]),
        };
    }

    pub fn has_named_portals(&self) -> bool {
        self.portals.iter().any(|(name, _)| !name.is_empty())
    }

    fn statement(&self, name: &[u8]) -> Result<&Arc<Prepared>> {
        let missing = || {
            error!(
                INVALID_SQL_STATEMENT_NAME,
                "prepared statement \"{}\" does not exist",
                shown(name)
            )
        };
        self.statements.get(name).ok_or_else(missing)
    }

    fn portal(&mut self, name: &[u8]) -> Result<&mut Portal> {
        let found = self.portals.iter_mut().find(|(own, _)| own == name).map(|(_, portal)| portal);
        found
            .ok_or_else(|| error!(INVALID_CURSOR_NAME, "portal \"{}\" does not exist", shown(name)))
    }

    fn is_full(&self) -> bool {
        let named = self.statements.iter().filter(|(name, _)| !name.is_empty());
        let bytes: usize = named.map(|(_, prepared)| prepared.statement.template.text.len()).sum();
        self.statements.len() >= STATEMENTS_MAX || bytes > STATEMENT_BYTES_MAX
    }

    fn replace(
        &mut self,
        name: &[u8],
        prepared: Option<Arc<Prepared>>,
        position: usize,
    ) -> Result<()> {
        let before = match prepared {
            None => self.statements.remove(name),
            Some(_) if !name.is_empty() && self.statements.contains_key(name) => {
                fail!(
                    DUPLICATE_PREPARED_STATEMENT,
                    "prepared statement \"{}\" already exists",
                    shown(name)
                )
            }
            Some(_) if !name.is_empty() && self.is_full() => {
                fail!(
                    PROGRAM_LIMIT_EXCEEDED,
                    "the session's prepared statements are too many or too long"
                )
            }
            Some(prepared) => self.statements.insert(name.into(), prepared),
        };
        self.undo.push((position, name.into(), before));
        Ok(())
    }

    fn parse(
        &mut self,
        name: &[u8],
        text: &[u8],
        oids: &[u32],
        reader: Reader,
        position: usize,
    ) -> Result<Step> {
        let prepared = prepare(reader, text, oids)?;
        let prepared =
            if name.is_empty() { prepared } else { Prepared::named(prepared.statement.clone()) };
        if let Some(ast::Statement::Execute { .. }) = prepared.statement.tree {
            unsupported!("EXECUTE as a prepared statement");
        }
        self.replace(name, Some(prepared.clone()), position)?;
        Ok(Step::Parse(prepared))
    }

    fn bind(&mut self, bind: Bind) -> Result<Step> {
        let prepared = self.statement(&bind.statement)?.clone();
        if !bind.parameter_formats.fits(bind.parameters.len()) {
            fail!(PROTOCOL_VIOLATION, "bind message has a wrong number of parameter formats");
        }
        if self.portals.iter().any(|(name, _)| *name == bind.portal) {
            fail!(DUPLICATE_CURSOR, "portal \"{}\" already exists", shown(&bind.portal));
        }
        if self.portals.len() >= PORTALS_MAX {
            fail!(PROGRAM_LIMIT_EXCEEDED, "a transaction can have at most {PORTALS_MAX} portals");
        }
        self.portal_count += 1;
        let arguments = Some(Arguments::Wire(bind.parameters, bind.parameter_formats));
        let portal = Portal {
            id: self.portal_count,
            prepared: prepared.clone(),
            formats: bind.result_formats,
            arguments,
            is_limited: false,
            is_overtaken: false,
        };
        self.portals.push((bind.portal, portal));
        Ok(Step::Bind(prepared))
    }

    fn execute(&mut self, name: &[u8], limit: u32, position: usize) -> Result<Step> {
        let portal = self.portal(name)?;
        let Some(run) = portal.first_run((limit > 0).then_some(limit)) else {
            return Ok(Step::Resume {
                portal: portal.id,
                limit,
                prepared: portal.prepared.clone(),
            });
        };
        self.name_statements(run, position).map(Step::Execute)
    }

    fn query(&mut self, text: &Bytes, reader: Reader, steps: &mut Vec<Step>) -> Result<()> {
        let first = steps.len();
        self.statements(text, reader, steps)?;
        let text = Arc::new(text.clone());
        let sent = if steps.len() > first + 1 { Sent::InBlock } else { Sent::AsQuery };
        for step in &mut steps[first..] {
            let Step::Execute(run) = step else { unreachable!("a query only runs statements") };
            (run.sent, run.query) = (sent, Some(text.clone()));
        }
        Ok(())
    }

    fn statements(&mut self, text: &Bytes, reader: Reader, steps: &mut Vec<Step>) -> Result<()> {
        let (source, first) = (client_text(text)?, steps.len());
        if self.lifter.lift(source)
            && self.lifted(text, reader, steps).is_ok()
            && steps.len() > first
        {
            return Ok(());
        }
        steps.truncate(first);
        let parsed = watch(reader, || Ok(conclave_syntax::parse_paced(source)));
        // A client may go on after the error. What it meant for one block must not commit piece by piece.
        let mut statements: Vec<_> = parsed
            .inspect_err(|_| steps.extend(leading_begin(source)))??
            .into_iter()
            .map(|one| Statement::of(one, Vec::new()))
            .collect();
        if statements.is_empty() {
            statements.push(Statement::parse(Template::new(String::new(), Vec::new()))?);
        }
        for (count, statement) in (1_usize..).zip(statements) {
            if count.is_multiple_of(STATEMENTS_PER_LOOK) {
                reader.interrupts.check().map_err(Stop::into_error)?;
            }
            let run = Execute::simple(Prepared::new(statement), Arguments::Values(Vec::new()));
            let run = self.name_statements(run, steps.len())?;
            steps.push(Step::Execute(run));
        }
        Ok(())
    }

    fn lifted(&mut self, text: &Bytes, reader: Reader, steps: &mut Vec<Step>) -> Result<()> {
        for (position, lifted) in self.lifter.statements().enumerate() {
            let prepared = match self.shapes.get(lifted.shape) {
                Some(prepared) => prepared.clone(),
                None => {
                    let template = || {
                        let (text, types) = lifted.template();
                        Template::new(text, types)
                    };
                    let prepared = look_up(reader, &[b"Q", lifted.shape], template)?;
                    remember(&mut self.shapes, lifted.shape, &prepared);
                    prepared
                }
            };
            let arguments = Arguments::Lifted {
                literals: lifted.literals.to_vec(),
                text: text.clone(),
                position,
            };
            steps.push(Step::Execute(Execute::simple(prepared, arguments)));
        }
        Ok(())
    }

    /// Does what `PREPARE`, `EXECUTE`, `DEALLOCATE` and `DISCARD` have to do with names.
    fn name_statements(&mut self, run: Execute, position: usize) -> Result<Execute> {
        match &run.prepared.statement.tree {
            Some(ast::Statement::Prepare { name, parameters, statement }) => {
                let types = parameters.iter().map(|declared| declared.base).collect();
                let prepared = Prepared::named(Statement::of((**statement).clone(), types));
                self.replace(name.as_bytes(), Some(prepared.clone()), position)?;
                return Ok(Execute { arguments: Arguments::Naming(prepared), ..run });
            }
            Some(ast::Statement::Execute { name, arguments }) => {
                return Ok(Execute::simple(
                    self.statement(name.as_bytes())?.clone(),
                    Arguments::Expressions(arguments.clone()),
                ));
            }
            Some(ast::Statement::Deallocate(Some(name))) => {
                self.statement(name.as_bytes())?;
                self.replace(name.as_bytes(), None, position)?;
            }
            Some(ast::Statement::Deallocate(None) | ast::Statement::DiscardAll) => {
                let named = self.statements.extract_if(|name, _| !name.is_empty());
                self.undo.extend(named.map(|(name, before)| (position, name, Some(before))));
            }
            Some(ast::Statement::Close(None)) => {
                self.portals.retain(|it| Some(it.1.id) == run.portal)
            }
            Some(ast::Statement::DiscardPlans) => {
                for (name, prepared) in &mut self.statements {
                    if let Some(unread) = prepared.with_literals_unread() {
                        let before = std::mem::replace(prepared, unread);
                        self.undo.push((position, name.clone(), Some(before)));
                    }
                }
            }
            _ => {}
        }
        Ok(run)
    }
}
