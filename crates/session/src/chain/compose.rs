//! Choosing the calls of a chain, and writing its message.
//!
//! Nothing here reports an error. A call that is amiss in any way ends the chain, and is run the long way.

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::Arc;

use conclave_execute::Engine;
use conclave_execute::executor::Interrupts;
use conclave_plan::catalog::{Catalog, SchemaVersion};
use conclave_plan::configuration::Configuration;
use conclave_plan::plan::Plan;
use conclave_plan::plan::effort::PREDICTING_FUEL;
use conclave_plan::protocol::Formats;
use conclave_runtime::Instant;
use conclave_transaction::AccessSet;
use conclave_types::{Member, codec};
use conclave_value::{Context, Value, fuel, timestamp_of};
use futures::future::join_all;
use smallvec::SmallVec;

use super::{CALLS_MAX, Call, CallForm};
use crate::forward::message::{Borrowed, ChainHead, Chained, Link, Message};
use crate::forward::{REQUEST_BYTES_MAX, hub_or_heir};
use crate::names::Reader;
use crate::step::{Prepared, Sent, lifted_argument, wire_argument};
use crate::{Session, State};

/// Of different statements in one chain.
const STATEMENTS_MAX: usize = 32;
/// With the findings. Those of one call may go beyond it.
const MESSAGE_BYTES_MAX: usize = 128 << 10;

/// With so many calls waiting, a pipeline would be slow if each went to another home.
const LONG_PIPELINE: usize = 6;

/// Calls that are ready to be sent.
pub struct Chain {
    pub(super) home: Member,
    pub(super) began: Instant,
    pub(super) version: SchemaVersion,
    now: i64,
    pub(super) statements: SmallVec<[Used; 2]>,
    pub(super) calls: SmallVec<[Pending; 2]>,
    /// The next call has another home. Its access set follows theirs.
    is_cut_short: bool,
    buffers: Option<Box<Buffers>>,
}

pub(super) struct Used {
    pub prepared: Arc<Prepared>,
    pub plan: Arc<Plan>,
    pub formats: Formats,
    pub sent: Sent,
}

#[derive(Clone, Copy)]
pub(super) struct Pending {
    /// Of its client's messages.
    pub bytes: u32,
    argument_bytes: u32,
    pub statement: u8,
    pub is_parsed: bool,
    pub is_described: bool,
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
    /// Its [`Borrowed`] part, encoded.
    settings: Vec<u8>,
}

impl Ground {
    fn new(of: &Arc<Configuration>, catalog: &Catalog) -> Self {
        let followed = of.following(catalog).map_or_else(|| of.clone(), Arc::new);
        let settings = codec::encode(&Borrowed::of(&followed));
        Self { version: catalog.version, of: of.clone(), followed, settings }
    }
}

/// What all the calls of a chain are read with.
struct Surroundings<'a> {
    engine: &'a Engine,
    catalog: Arc<Catalog>,
    context: Context,
}

impl Session {
    /// Whether it is between transactions, so that [`Self::begin_chain`] may take what comes next.
    pub fn is_idle(&self) -> bool {
        matches!(self.state, State::Idle) && !self.is_skipping
    }

    /// Makes a chain of as many of the next `calls` as can go together. If there is none, the next batch must be given
    /// to [`Self::run`].
    pub fn begin_chain<'a>(
        &mut self,
        engine: &Engine,
        mut calls: impl Iterator<Item = Call<'a>>,
    ) -> Option<Chain> {
        assert!(self.is_idle(), "a call is a whole transaction");
        let mut call = calls.next().filter(|_| !self.configuration.is_for_maintenance)?;
        let text = if let CallForm::Query(text) = call.form { Some(text) } else { None };
        let (mut around, mut buffers) =
            (self.surroundings(engine), SPARE_BUFFERS.take().unwrap_or_default());
        let (version, now) = (around.catalog.version, around.context.now);
        let (home, began, statements, pending) =
            (engine.database().me(), engine.runtime().now(), SmallVec::new(), SmallVec::new());
        let mut chain = Chain {
            home,
            began,
            version,
            now,
            statements,
            calls: pending,
            is_cut_short: false,
            buffers: None,
        };
        let limits = self.chaining.fatal_after.iter().copied();
        let (limit, mut burnt) =
            (limits.fold(self.chaining.calls_max.unwrap_or(CALLS_MAX), usize::min), 0);
        buffers.arguments.clear();
        fuel::take();
        // Nothing interrupts this.
        while chain.calls.len() < limit
            && burnt <= PREDICTING_FUEL
            && self.add_call(&mut chain, &call, &around, &mut buffers).is_some()
            && let Some(next) = calls.next()
        {
            (call, burnt) = (next, burnt + fuel::take());
            around.context.now += 1;
        }
        buffers.values.clear();
        let routed = chain.calls.len() + usize::from(chain.is_cut_short);
        if routed >= LONG_PIPELINE
            || chain.is_cut_short && calls.nth(LONG_PIPELINE - routed - 1).is_some()
        {
            engine.router().count_pipelined(&buffers.access_sets[..routed]);
        }
        let Some(first) = chain.calls.first() else {
            buffers.give_back();
            return None;
        };
        self.chaining.on_trial = None;
        let statement = &chain.statements[usize::from(first.statement)].prepared.statement;
        self.list_in(engine);
        self.identity.canceller.reset();
        self.identity.activity.begin(text.or(Some(statement.template.text.as_bytes())), began);
        chain.buffers = Some(buffers);
        Some(chain)
    }

    fn surroundings<'a>(&mut self, engine: &'a Engine) -> Surroundings<'a> {
        let (mut catalog, kept) = (engine.latest_catalog(), &mut self.chaining.ground);
        kept.take_if(|it| {
            it.version != catalog.version || !Arc::ptr_eq(&it.of, &self.configuration)
        });
        let Ground { followed, .. } =
            kept.get_or_insert_with(|| Ground::new(&self.configuration, &catalog));
        if catalog.path != followed.path {
            catalog = Arc::new(catalog.with_path(followed.path.clone()));
        }
        let context = followed.context_at(timestamp_of(engine.runtime().wall_clock()));
        Surroundings { engine, catalog, context }
    }

    fn add_call(
        &mut self,
        chain: &mut Chain,
        call: &Call,
        around @ Surroundings { engine, catalog, context }: &Surroundings,
        buffers: &mut Buffers,
    ) -> Option<()> {
        let statement = self.find_statement(chain, &call.form, around)?;
        let (plan, position) = (&chain.statements[statement].plan, chain.calls.len());
        let Buffers { access_sets, values, key, arguments, .. } = buffers;
        Interrupts::Nothing
            .run(|| self.read_arguments(&call.form, plan, context, values))
            .ok()??;
        let start = arguments.len();
        codec::encode_into(values, arguments);
        (arguments.len() <= REQUEST_BYTES_MAX).then_some(())?;

        if access_sets.len() == position {
            access_sets.push(AccessSet::default());
        }
        let (access_set, rights) =
            (&mut access_sets[position], catalog.rights_of(self.configuration.role.as_ref()));
        access_set.clear();
        plan.predict((catalog, rights), values, context, key, access_set).then_some(())?;
        let home = engine.router().route(access_set).unwrap_or(engine.database().me());
        if position == 0 {
            // A client's check that its connection is alive needs no row, and must not wait.
            (access_set.first_row().is_some() || !engine.router().is_behind()).then_some(())?;
            chain.home = home;
        } else if home != chain.home && access_set.first_row().is_some() {
            engine.runtime().probe("sql: another home ended a chain");
            chain.is_cut_short = true;
            return None;
        }
        let (is_parsed, is_described) = match &call.form {
            CallForm::Query(_) => (false, false),
            CallForm::Portal(portal) => (portal.parse.is_some(), portal.is_described),
        };
        let (bytes, argument_bytes) = (call.bytes as u32, (arguments.len() - start) as u32);
        chain.calls.push(Pending {
            bytes,
            argument_bytes,
            statement: statement as u8,
            is_parsed,
            is_described,
        });
        Some(())
    }

    /// Its place among the chain's.
    fn find_statement(
        &mut self,
        chain: &mut Chain,
        form: &CallForm,
        &Surroundings { engine, ref catalog, .. }: &Surroundings,
    ) -> Option<usize> {
        let (reader, text) =
            (Reader { engine: Some(engine), interrupts: Interrupts::Nothing }, Formats::default());
        let (prepared, formats, sent) = match form {
            CallForm::Query(query) => (self.names.lift_call(query)?, &text, Sent::AsQuery),
            CallForm::Portal(portal) => (
                self.names.statement_of_call(portal, reader)?,
                &portal.result_formats,
                Sent::AsPortal,
            ),
        };
        let is_same = |it: &Used| Arc::ptr_eq(&it.prepared, prepared) && it.formats == *formats;
        if let Some(position) = chain.statements.iter().position(is_same) {
            return Some(position);
        }
        if !prepared.trials.are_passed() {
            self.chaining.on_trial = Some(prepared.clone());
            return None;
        }
        let is_charged = engine.role().is_some() || self.configuration.role.is_some();
        let plan = Interrupts::Nothing.run(|| prepared.plain_plan(catalog)).ok()??;
        let may_go = plan.is_forwardable()
            && !(is_charged && plan.is_unpaid())
            && (engine.role().is_none() || prepared.statement.is_paid())
            && prepared.statement.can_be_cached()
            && plan.fields.as_ref().is_none_or(|fields| formats.fits(fields.len()))
            && chain.statements.len() < STATEMENTS_MAX;
        may_go.then(|| {
            chain.statements.push(Used {
                prepared: prepared.clone(),
                plan,
                formats: formats.clone(),
                sent,
            });
            chain.statements.len() - 1
        })
    }

    fn read_arguments(
        &self,
        form: &CallForm,
        plan: &Plan,
        context: &Context,
        values: &mut Vec<Value>,
    ) -> Option<()> {
        let (literals, mut bytes) = (self.names.lifted_literals(), 0);
        let fits = match form {
            CallForm::Query(_) => literals.len() == plan.parameters.len(),
            CallForm::Portal(it) => {
                it.parameters.len() == plan.parameters.len()
                    && it.parameter_formats.fits(it.parameters.len())
            }
        };
        fits.then(|| values.clear())?;
        for (at, &base) in plan.parameters.iter().enumerate() {
            let value = match form {
                CallForm::Query(_) => lifted_argument(&literals[at], base, context),
                CallForm::Portal(it) => {
                    wire_argument(it.parameters[at], it.parameter_formats.of(at), base, context)
                }
            };
            values.push(value.ok()?);
            bytes += values[at].memory_size();
            (bytes <= REQUEST_BYTES_MAX).then_some(())?;
        }
        Some(())
    }
}

impl Chain {
    /// Asks the runs about the rows of all the calls. Returns whether some must also be [read](Self::read_ahead).
    pub(super) fn look_ahead(&mut self, engine: &Engine) -> bool {
        let access_sets = self.access_sets();
        engine.database().look_ahead(access_sets.iter_mut());
        access_sets.iter().any(AccessSet::needs_reads)
    }

    pub(super) async fn read_ahead(&mut self, engine: &Engine) {
        let unsettled = self.access_sets().iter_mut().filter(|it| it.needs_reads());
        join_all(Vec::from_iter(unsettled.map(|it| engine.database().read_ahead(it)))).await;
    }

    fn access_sets(&mut self) -> &mut [AccessSet] {
        &mut self.buffers.as_mut().expect("it has not been sent").access_sets[..self.calls.len()]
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
                    session.chaining.sends_texts,
                ),
                formats: Cow::Borrowed(formats),
                sent: *sent,
            });
        let head = ChainHead {
            pid: session.identity.pid().0.cast_unsigned(),
            locker,
            time_left,
            version: self.version,
            now: self.now,
            settings: &session
                .chaining
                .ground
                .as_ref()
                .expect("the chain was begun on it")
                .settings,
            statements: statements.collect(),
        };
        message.clear();
        codec::encode_into(&Message::Chain(head), message);
        let (mut arguments, mut count) = (&arguments[..], 0);
        for (call, access_set) in self.calls.iter().zip(access_sets) {
            let arguments =
                arguments.split_off(..call.argument_bytes as usize).expect("they were encoded");
            codec::encode_into(
                &Link { statement: call.statement, arguments, findings: access_set.findings() },
                message,
            );
            count += 1;
            if message.len() > MESSAGE_BYTES_MAX {
                break;
            }
        }
        self.calls.truncate(count);
        buffers
    }
}
