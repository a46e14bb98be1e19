//! Choosing the calls of a chain, and writing its message.
//!
//! Nothing here reports an error. A call that is amiss in any way ends the chain, and is run the long way.

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::Arc;

use conclave_execute::executor::Interrupts;
use conclave_execute::statistics::Unchained;
use conclave_execute::{Engine, Identity};
use conclave_plan::catalog::{Catalog, SchemaVersion};
use conclave_plan::configuration::Configuration;
use conclave_plan::log::StatementClass;
use conclave_plan::plan::Plan;
use conclave_plan::plan::effort::PREDICTING_FUEL;
use conclave_plan::protocol::Formats;
use conclave_profile::{Stopwatch, Wait};
use conclave_runtime::Instant;
use conclave_syntax::ast::Statement::Transaction;
use conclave_syntax::ast::TransactionControl::{self, Begin, Commit, Start};
use conclave_transaction::{AccessSet, Intent};
use conclave_types::{Level, Member, codec};
use conclave_value::{Context, Type, Value, fuel, timestamp_of};
use smallvec::SmallVec;

use super::{CALLS_MAX, CallForm, CallPart, PortalCall};
use crate::forward::message::{Borrowed, ChainHead, Chained, Link, Message, Occasion};
use crate::forward::{REQUEST_BYTES_MAX, hub_or_heir};
use crate::names::Reader;
use crate::step::{Prepared, Sent, lifted_argument, wire_argument};
use crate::{Session, State};

/// Of different statements in one chain.
const STATEMENTS_MAX: usize = 32;
/// Of one call.
const STEPS_MAX: usize = 16;
/// With the findings. Those of one call may go beyond it.
const MESSAGE_BYTES_MAX: usize = 128 << 10;
/// The hub bounds its answers, but these are described here, and wait in memory as long.
const DESCRIBED_COLUMNS_MAX: usize = 8192;

/// Beyond this, keys take longer to compute than to send. It is a few operations on values other than integers.
const FUEL_OF_CHEAP_KEYS: usize = 16;

/// With so many calls waiting, a pipeline would be slow if each went to another home.
const LONG_PIPELINE: usize = 6;

/// Calls that are ready to be sent.
pub struct Chain {
    pub(super) home: Member,
    pub(super) began: Instant,
    pub(super) version: SchemaVersion,
    now: i64,
    pub(super) statements: SmallVec<[Used; 2]>,
    /// The statements of all its calls, in order.
    pub(super) steps: SmallVec<[Pending; 2]>,
    pub(super) call_count: usize,
    described_columns: usize,
    /// One of them replaces the unnamed statement, or drops it.
    changes_unnamed: bool,
    /// The next call has another home. Its access set follows theirs.
    is_cut_short: bool,
    /// The fuel that its arguments have taken, and its keys.
    burnt: (usize, usize),
    /// What keeps the call that is being added out, if it gets no further.
    obstacle: Unchained,
    buffers: Option<Box<Buffers>>,
}

pub(super) struct Used {
    pub prepared: Arc<Prepared>,
    /// Absent for `BEGIN`, `COMMIT` and `SET`.
    pub plan: Option<Arc<Plan>>,
    pub formats: Formats,
    pub sent: Sent,
}

impl Used {
    pub fn control(&self) -> Option<&TransactionControl> {
        if let Some(Transaction(control)) = &self.prepared.statement.tree {
            Some(control)
        } else {
            None
        }
    }
}

/// Where a statement and its arguments come from.
#[derive(Clone, Copy)]
enum Source<'a, 'm> {
    Portal(&'a PortalCall<'m>),
    /// Its place in the simple query that was last lifted.
    Lifted(usize, Sent),
}

#[derive(Clone, Copy)]
pub(super) struct Pending {
    /// Of its client's messages.
    pub bytes: u32,
    argument_bytes: u32,
    pub statement: u8,
    pub is_parsed: bool,
    pub is_described: bool,
    /// Of its call.
    pub is_last: bool,
}

/// They are the thread's, since those of each of thousands of connections would be cold.
#[derive(Default)]
pub(super) struct Buffers {
    /// One for each call, and spare ones.
    access_sets: Vec<AccessSet>,
    values: Vec<Value>,
    key: Vec<u8>,
    arguments: Vec<u8>,
    pub message: Vec<u8>,
}

thread_local! {
    static SPARE_BUFFERS: Cell<Option<Box<Buffers>>> = const { Cell::new(None) };
}

impl Buffers {
    pub fn give_back(self: Box<Self>) {
        SPARE_BUFFERS.set(Some(self));
    }
}

/// What follows from a session's configuration under one version of the schema.
pub(super) struct Ground {
    version: SchemaVersion,
    of: Arc<Configuration>,
    /// With what `$user` means in its path.
    followed: Arc<Configuration>,
    /// As its role searches it.
    path: conclave_plan::catalog::SearchPath,
    /// Its [`Borrowed`] part, encoded.
    settings: Vec<u8>,
    level: Level,
    /// What precedes its chains. It is empty if the session cannot be lent.
    introduction: Vec<u8>,
}

impl Ground {
    fn new(identity: &Identity, of: &Arc<Configuration>, catalog: &Catalog, level: Level) -> Self {
        let followed = of.following(catalog).map_or_else(|| of.clone(), Arc::new);
        let settings = codec::encode(&Borrowed::of(&followed));
        let path = followed.path_in(catalog);
        let introduction = Message::introducing(identity, &followed, level);
        let (version, of) = (catalog.version, of.clone());
        Self { version, of, followed, path, settings, level, introduction }
    }
}

/// What all the calls of a chain are read with.
struct Surroundings<'a> {
    engine: &'a Engine,
    catalog: Arc<Catalog>,
    context: Context,
    level: Level,
    lends_session: bool,
}

impl Session {
    /// Whether it is between transactions, so that [`Self::begin_chain`] may take what comes next.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle) && !self.is_skipping
    }

    /// Makes a chain of as many of the next calls as can go together. If there is none, the next batch must be given
    /// to [`Self::run`].
    pub fn begin_chain<'a>(
        &mut self,
        engine: &Engine,
        mut parts: impl Iterator<Item = CallPart<'a>>,
    ) -> Option<Chain> {
        assert!(self.is_idle(), "a call is a whole transaction");
        let mut part = parts.next()?;
        if !self.may_chain(engine) {
            self.chaining.obstacle = Unchained::Session;
            return None;
        }
        let text = if let CallForm::Query(text) = part.form { Some(text) } else { None };
        let (mut around, mut buffers) =
            (self.surroundings(engine), SPARE_BUFFERS.take().unwrap_or_default());
        let mut chain = Chain {
            home: engine.database().me(),
            began: engine.runtime().now(),
            version: around.catalog.version,
            now: around.context.now,
            statements: SmallVec::new(),
            steps: SmallVec::new(),
            call_count: 0,
            described_columns: 0,
            changes_unnamed: false,
            is_cut_short: false,
            burnt: (0, 0),
            obstacle: Unchained::Form,
            buffers: None,
        };
        let limits = self.chaining.fatal_after.iter().copied();
        let limit = limits.fold(self.chaining.calls_max.unwrap_or(CALLS_MAX), usize::min);
        buffers.arguments.clear();
        fuel::take();
        // Nothing interrupts this.
        while chain.call_count < limit
            && chain.burnt.0 + chain.burnt.1 <= PREDICTING_FUEL
            && chain.described_columns <= DESCRIBED_COLUMNS_MAX
            && self.add_part(&mut chain, &part, &around, &mut buffers).is_some()
            && let Some(next) = parts.next()
        {
            part = next;
            chain.burnt.0 += fuel::take();
            around.context.now = chain.now + chain.call_count as i64;
        }
        buffers.values.clear();
        let (routed, mut rest) =
            (chain.call_count + usize::from(chain.is_cut_short), parts.filter(|it| it.is_last));
        if routed >= LONG_PIPELINE
            || chain.is_cut_short && rest.nth(LONG_PIPELINE - routed - 1).is_some()
        {
            let connection = self.identity.pid().0.cast_unsigned();
            engine.router().count_pipelined(connection, &buffers.access_sets[..routed]);
        }
        if chain.call_count == 0 {
            let is_on_trial = !self.chaining.on_trial.is_empty();
            self.chaining.obstacle = if is_on_trial { Unchained::OnTrial } else { chain.obstacle };
            buffers.give_back();
            return None;
        }
        chain.steps.truncate(chain.steps.len() - chain.open_steps().len());
        // Those of a call that was not taken may have been neither planned nor paid for.
        chain.statements.truncate(
            chain.steps.iter().map(|it| usize::from(it.statement) + 1).fold(0, usize::max),
        );
        self.chaining.on_trial.clear();
        self.list_in(engine);
        self.identity.canceller.reset();
        let main = chain.statements.iter().find(|it| it.plan.is_some());
        let text = text.or(main.map(|it| it.prepared.statement.template.text.as_bytes()));
        self.identity.activity.begin(text, chain.began);
        chain.buffers = Some(buffers);
        Some(chain)
    }

    #[inline]
    fn may_chain(&self, engine: &Engine) -> bool {
        let level = || engine.database().membership().look_at_view(|view| view.level);
        self.configuration.can_be_borrowed(|| self.configuration.can_be_lent(level()))
            && self.configuration.is_plain_on_wire()
            && !self.has_lapsed_role(engine)
            // Statements are logged before they run, and a chain may leave any of its calls to be read again.
            && self.configuration.logging.statements < StatementClass::Change
            && self.configuration.channels.is_empty()
            && !engine.database().clock().day().is_in_doubt()
    }

    #[inline]
    fn has_lapsed_role(&self, engine: &Engine) -> bool {
        let (login, current) = (engine.role(), self.configuration.role.as_ref());
        login.is_some()
            && login != current.and_then(|it| it.oid)
            && engine.latest_catalog().has_lapsed(login, current)
    }

    fn surroundings<'a>(&mut self, engine: &'a Engine) -> Surroundings<'a> {
        self.follow_role(engine);
        let (mut catalog, kept) = (engine.latest_catalog(), &mut self.chaining.ground);
        let level = engine.database().membership().look_at_view(|view| view.level);
        kept.take_if(|it| {
            (it.version, it.level) != (catalog.version, level)
                || !Arc::ptr_eq(&it.of, &self.configuration)
        });
        let Ground { followed, path, introduction, .. } = kept.get_or_insert_with(|| {
            Ground::new(&self.identity, &self.configuration, &catalog, level)
        });
        if catalog.path != *path {
            catalog = Arc::new(catalog.with_path(path.clone()));
        }
        let context = followed.context_at(timestamp_of(engine.database().clock().shown_time()));
        Surroundings { engine, catalog, context, level, lends_session: !introduction.is_empty() }
    }

    fn add_part(
        &mut self,
        chain: &mut Chain,
        part: &CallPart,
        around: &Surroundings,
        buffers: &mut Buffers,
    ) -> Option<()> {
        match &part.form {
            CallForm::Portal(portal) => {
                // The session's unnamed statement changes only once the chain has been answered.
                let is_stale =
                    chain.changes_unnamed && portal.statement.is_empty() && portal.parse.is_none();
                chain.changes_unnamed |= portal.parse.is_some();
                (!is_stale).then_some(())?;
                self.add_step(chain, Source::Portal(portal), around, buffers)?;
            }
            CallForm::Query(text) => {
                // After an error of a portal, all up to the next `Sync` must be passed over, queries included.
                chain.open_steps().is_empty().then_some(())?;
                let count = self.names.lift(text)?;
                let sent = if count == 1 { Sent::AsQuery } else { Sent::InBlock };
                chain.changes_unnamed = true;
                (0..count).try_for_each(|at| {
                    // A shape that the session has not run yet is not found.
                    chain.obstacle = Unchained::OnTrial;
                    self.add_step(chain, Source::Lifted(at, sent), around, buffers)
                })?;
            }
        }
        chain.obstacle = Unchained::Form;
        chain.steps.last_mut()?.bytes = part.bytes as u32;
        if !part.is_last {
            return Some(());
        }
        (self.chaining.on_trial.is_empty() && chain.is_one_transaction(chain.open_steps()))
            .then_some(())?;
        chain.end_call(around.engine, &buffers.access_sets[chain.call_count])
    }

    fn add_step(
        &mut self,
        chain: &mut Chain,
        source: Source,
        around @ Surroundings { engine, catalog, context, level, .. }: &Surroundings,
        Buffers { access_sets, values, key, arguments, .. }: &mut Buffers,
    ) -> Option<()> {
        let (reader, text) =
            (Reader { engine: Some(engine), interrupts: Interrupts::Nothing }, Formats::default());
        let ((prepared, literals), formats, sent) = match source {
            Source::Lifted(position, sent) => (self.names.lifted_statement(position)?, &text, sent),
            Source::Portal(it) => (
                (self.names.statement_of_call(it, reader)?, &[][..]),
                &it.result_formats,
                Sent::AsPortal,
            ),
        };
        let (role, earlier) = (self.configuration.role.as_ref(), chain.open_steps().len());
        let is_same = |it: &Used| {
            Arc::ptr_eq(&it.prepared, prepared) && it.sent == sent && it.formats == *formats
        };
        chain.obstacle = Unchained::Statement;
        let statement = chain.statements.iter().position(is_same).or_else(|| {
            let on_trial = &mut self.chaining.on_trial;
            if !prepared.trials.are_passed() && !on_trial.iter().any(|it| Arc::ptr_eq(it, prepared))
            {
                on_trial.push(prepared.clone());
            }
            let used =
                Used { prepared: prepared.clone(), plan: None, formats: formats.clone(), sent };
            chain.add_statement(used, around, (!on_trial.is_empty(), role.is_some(), *level))
        })?;
        (earlier < STEPS_MAX).then_some(())?;
        chain.obstacle = Unchained::Unpredicted;
        if access_sets.len() == chain.call_count {
            access_sets.push(AccessSet::default());
        } else if earlier == 0 {
            access_sets[chain.call_count].clear();
        }
        let (plan, start) = (chain.statements[statement].plan.as_deref(), arguments.len());
        // Otherwise the rest of the call is only looked at for further trials.
        if self.chaining.on_trial.is_empty() {
            let types = plan.map_or(&[][..], |plan| &plan.parameters);
            Interrupts::Nothing
                .run(|| read_arguments((source, literals), types, context, values))
                .ok()??;
            // Only the first call is sure to begin at the time with which its arguments are read.
            (chain.call_count == 0 || !spells_now((source, literals), types)).then_some(())?;
            codec::encode_into(values, arguments);
            let (asker, access_set) =
                ((&**catalog, catalog.rights_of(role)), &mut access_sets[chain.call_count]);
            let is_predicted = |plan: &Plan| plan.predict(asker, values, context, key, access_set);
            chain.burnt.0 += fuel::take();
            (arguments.len() <= REQUEST_BYTES_MAX && plan.is_none_or(is_predicted)).then_some(())?;
            chain.burnt.1 += fuel::take();
        }
        let portal = if let Source::Portal(portal) = source { Some(portal) } else { None };
        let is_described = portal.is_some_and(|it| it.is_described);
        if is_described {
            chain.described_columns += plan.and_then(|it| it.fields.as_ref()).map_or(0, Vec::len);
        }
        chain.steps.push(Pending {
            bytes: 0,
            argument_bytes: (arguments.len() - start) as u32,
            statement: statement as u8,
            is_parsed: portal.is_some_and(|it| it.parse.is_some()),
            is_described,
            is_last: false,
        });
        Some(())
    }
}

/// Any instance can keep copies of cold rows. A chain that ended at each read of those would wait for a log each time.
fn may_run_anywhere(engine: &Engine, access_set: &AccessSet) -> bool {
    access_set.uses().all(|it| it.1 == Intent::Read) && engine.router().is_cold(access_set)
}

#[inline]
fn spells_now((source, literals): (Source, &[Value]), types: &[Type]) -> bool {
    let text = |at: usize| match source {
        Source::Lifted(..) => literals[at].as_str().map(str::as_bytes),
        Source::Portal(it) => it.parameters[at],
    };
    types.iter().enumerate().any(|(at, base)| {
        matches!(base.element().unwrap_or(*base), Type::Timestamp | Type::TimestampTz)
            && text(at).is_some_and(|it| it.windows(3).any(|it| it.eq_ignore_ascii_case(b"now")))
    })
}

#[inline]
fn read_arguments(
    (source, literals): (Source, &[Value]),
    types: &[Type],
    context: &Context,
    values: &mut Vec<Value>,
) -> Option<()> {
    let fits = match source {
        Source::Lifted(..) => literals.len() == types.len(),
        Source::Portal(it) => {
            it.parameters.len() == types.len() && it.parameter_formats.fits(types.len())
        }
    };
    fits.then(|| values.clear())?;
    let mut bytes = 0;
    for (at, &base) in types.iter().enumerate() {
        let value = match source {
            Source::Lifted(..) => lifted_argument(&literals[at], base, context),
            Source::Portal(it) => {
                wire_argument(it.parameters[at], it.parameter_formats.of(at), base, context)
            }
        };
        values.push(value.ok().inspect(|value| bytes += value.memory_size())?);
        (bytes <= REQUEST_BYTES_MAX).then_some(())?;
    }
    Some(())
}

impl Chain {
    pub(super) fn statement_of(&self, step: &Pending) -> &Used {
        &self.statements[usize::from(step.statement)]
    }

    pub(super) fn calls(&self) -> impl Iterator<Item = &[Pending]> {
        self.steps.split_inclusive(|step| step.is_last)
    }

    /// Those of the call that is being added.
    fn open_steps(&self) -> &[Pending] {
        &self.steps[self.steps.iter().rposition(|step| step.is_last).map_or(0, |last| last + 1)..]
    }

    fn is_one_transaction(&self, steps: &[Pending]) -> bool {
        let control = |step| self.statement_of(step).control();
        let inner = match steps {
            [first, inner @ .., last]
                if matches!(
                    (control(first), control(last)),
                    (Some(Begin(_) | Start(_)), Some(Commit))
                ) =>
            {
                inner
            }
            _ => steps,
        };
        // A `SET` alone is quicker where it is, unless it would cut a chain in two.
        let runs_plan = |step| self.statement_of(step).plan.is_some();
        inner.iter().all(|step| control(step).is_none())
            && (inner.is_empty() || self.call_count > 0 || inner.iter().any(runs_plan))
    }

    /// Gives it its plan, unless its call is on trial: the long way has a role pay before anything is planned.
    fn add_statement(
        &mut self,
        mut used: Used,
        Surroundings { engine, catalog, lends_session, .. }: &Surroundings,
        (is_on_trial, has_role, level): (bool, bool, Level),
    ) -> Option<usize> {
        let statement = &used.prepared.statement;
        if statement.sets_label() {
            (*lends_session && (is_on_trial || engine.role().is_none() || statement.is_paid()))
                .then_some(())?;
        } else if !is_on_trial && used.control().is_none() {
            let plan = Interrupts::Nothing.run(|| used.prepared.plain_plan(catalog)).ok()??;
            let may_go = plan.is_forwardable()
                && !plan.may_be_misread_at(level)
                // A simple query's literals have been lifted, and the hub could not put them back.
                && (used.sent == Sent::AsPortal || !plan.uses.needs_literals)
                && !((has_role || engine.role().is_some()) && plan.is_unpaid())
                && (engine.role().is_none() || statement.is_paid())
                && plan.fields.as_ref().is_none_or(|fields| used.formats.fits(fields.len()));
            used.plan = Some(may_go.then_some(plan)?);
        }
        (statement.can_be_cached() && self.statements.len() < STATEMENTS_MAX).then_some(())?;
        self.statements.push(used);
        Some(self.statements.len() - 1)
    }

    /// Takes the call that is being added, if it has the chain's home.
    fn end_call(&mut self, engine: &Engine, access_set: &AccessSet) -> Option<()> {
        let home = engine.router().route(access_set).unwrap_or(engine.database().me());
        if self.call_count == 0 {
            self.obstacle = Unchained::Overload;
            // A client's check that its connection is alive needs no row, and must not wait.
            (!access_set.is_empty() || !engine.router().is_behind()).then_some(())?;
            self.home = home;
        } else if home != self.home && !may_run_anywhere(engine, access_set) {
            engine.runtime().probe("sql: another home ended a chain");
            self.is_cut_short = true;
            return None;
        }
        self.steps.last_mut()?.is_last = true;
        self.call_count += 1;
        Some(())
    }

    /// Asks the runs about the rows of all the calls. Returns whether some must also be [read](Self::read_ahead).
    pub(super) fn look_ahead(&mut self, engine: &Engine) -> bool {
        if !self.takes_predictions_along() && engine.router().looks_ahead_itself(self.home) {
            return false;
        }
        let access_sets = self.access_sets();
        engine.database().look_ahead(access_sets.iter_mut());
        access_sets.iter().any(AccessSet::needs_reads)
    }

    pub(super) async fn read_ahead(&mut self, engine: &Engine, stopwatch: &Stopwatch) {
        engine.database().yield_to_congestion().await;
        engine.runtime().probe("sql: an origin read the runs ahead for a chain");
        let _waiting = stopwatch.wait(Wait::DiskRead);
        engine.database().read_ahead(self.access_sets()).await;
    }

    fn takes_predictions_along(&self) -> bool {
        self.burnt.1 > FUEL_OF_CHEAP_KEYS * self.call_count
    }

    fn access_sets(&mut self) -> &mut [AccessSet] {
        &mut self.buffers.as_mut().expect("it has not been sent").access_sets[..self.call_count]
    }

    /// Chooses its hub, and drops the calls for which the message has no room.
    pub(super) fn write_message(
        &mut self,
        (session, engine): (&Session, &Engine),
        locker: Option<u64>,
        time_left: u16,
    ) -> Box<Buffers> {
        let me = engine.database().me();
        if self.home != me {
            self.home = hub_or_heir(engine, self.home).unwrap_or(me);
        }
        let mut buffers = self.buffers.take().expect("it has not been sent");
        let Buffers { access_sets, arguments, message, .. } = &mut *buffers;
        let statements =
            self.statements.iter().map(|Used { prepared, formats, sent, .. }| Chained {
                statement: crate::forward::message::Reference::to(
                    &prepared.statement,
                    session.chaining.forwarding.sends_texts,
                ),
                formats: Cow::Borrowed(formats),
                sent: *sent,
            });
        let ground = session.chaining.ground.as_ref().expect("the chain was begun on it");
        let head = ChainHead {
            occasion: Occasion {
                pid: session.identity.pid().0.cast_unsigned(),
                locker,
                time_left,
                version: self.version,
                now: self.now,
            },
            settings: &ground.settings,
            statements: statements.collect(),
        };
        message.clone_from(&ground.introduction);
        let has_wants = self.takes_predictions_along();
        if has_wants {
            engine.runtime().probe("sql: a chain took its predictions along");
        }
        let kind = if has_wants { Message::PredictedChain } else { Message::Chain };
        codec::encode_into(&kind(head), message);
        let (mut arguments, mut count) = (&arguments[..], 0);
        for (position, &Pending { statement, argument_bytes, is_last, .. }) in
            self.steps.iter().enumerate()
        {
            let arguments =
                arguments.split_off(..argument_bytes as usize).expect("they were encoded");
            let findings = if is_last { access_sets[count].findings() } else { &[] };
            codec::encode_into(&Link { statement, is_last, arguments, findings }, message);
            if is_last && has_wants {
                access_sets[count].append_wants(message);
            }
            count += usize::from(is_last);
            if is_last && message.len() > MESSAGE_BYTES_MAX {
                self.steps.truncate(position + 1);
                break;
            }
        }
        self.call_count = count;
        buffers
    }
}
