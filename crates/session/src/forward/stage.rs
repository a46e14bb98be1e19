//! What a hub's worker makes of chains before it runs their calls: their plans, their arguments and their leaves.
//!
//! It has copies of its own of all that is counted by reference, so a call writes nothing that another worker reads.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::executor::Interrupts;
use conclave_execute::work::Work;
use conclave_plan::catalog::{Catalog, SchemaVersion};
use conclave_plan::configuration::Configuration;
use conclave_plan::plan::Plan;
use conclave_plan::stop::Flow;
use conclave_profile::Wait;
use conclave_routing::{Forwarded, GROUP_CALLS};
use conclave_runtime::{Bug, Instant, Runtime};
use conclave_transaction::AccessSet;
use conclave_types::{HashMap, codec};
use conclave_value::{Context, Value};
use futures::FutureExt;
use smallvec::SmallVec;

use super::hub::{statement_of, until};
use super::message::{Borrowed, ChainHead, Chained, Link, Occasion, Reference, with_session};
use crate::step::{Arguments, Execute, Prepared, Step};

/// It forgets all its statements once it has so many, and so often. Their roles pay for them meanwhile.
const STATEMENTS_MAX: usize = 512;
const MEMORY_SPAN: Duration = Duration::from_secs(1);
const HEADS_MAX: usize = 8;
/// The same for the sessions that it has been lent.
const SESSION_BYTES_MAX: usize = 4 << 20;
/// So many calls of a chain are staged at once if their rows are read ahead here, since each such wave is a round trip.
const CALLS_READ_AHEAD: usize = 128;

#[derive(Default)]
pub(super) struct Stage {
    pub grounds: Vec<Ground>,
    by_settings: HashMap<Box<[u8]>, usize>,
    statement_count: usize,
    session_bytes: usize,
    /// The latest first.
    heads: Vec<KnownHead>,
    /// That of the grounds' catalogs.
    version: SchemaVersion,
    kept_until: Instant,
    /// The first so many of the calls, and of their access sets, are in use.
    length: usize,
    pub calls: Vec<StagedCall>,
    pub access_sets: Vec<AccessSet>,
    /// A spare buffer.
    key: Vec<u8>,
}

/// A chain's head but for its occasion, and what that came to.
struct KnownHead {
    bytes: Box<[u8]>,
    ground: usize,
    statements: SmallVec<[u32; 4]>,
}

/// What the chains with the same settings share.
pub(super) struct Ground {
    pub engine: Engine,
    configuration: Arc<Configuration>,
    /// The same with what has been lent, by the encoding of that. Most sessions of an application share one.
    sessions: HashMap<Box<[u8]>, Arc<Configuration>>,
    pub catalog: Arc<Catalog>,
    context: Context,
    pub statements: Vec<KnownStatement>,
}

pub(super) struct KnownStatement {
    /// By the ground's catalog.
    pub plan: Option<Arc<Plan>>,
    /// The one that runs it, ready to be lent to a script.
    pub steps: Vec<Step>,
}

#[derive(Default)]
pub(super) struct StagedCall {
    /// Its place among the ground's.
    pub statement: usize,
    pub arguments: Vec<Value>,
    /// The same for the statements before that, if it has several.
    pub earlier: Vec<(usize, Vec<Value>)>,
    /// Within the request.
    pub findings: Range<usize>,
    /// If so, its arguments are what the statement's plan takes.
    pub is_predicted: bool,
}

/// A chain whose head has been read.
pub(super) struct OpenChain {
    pub occasion: Occasion,
    pub ground: usize,
    /// Its session's, as the calls so far have left that.
    pub configuration: Arc<Configuration>,
    /// The places of its statements among the ground's.
    statements: SmallVec<[u32; 4]>,
    /// The places of the next calls on the stage.
    pub staged: Range<usize>,
    /// How many of its calls have been staged so far, and the length of the rest.
    staged_count: u32,
    pub bytes_left: usize,
    /// Its origin has sent its predictions along.
    has_wants: bool,
    /// Its origin has left the runs to this member.
    pub looks_ahead: bool,
}

impl OpenChain {
    /// How many of its calls are staged at once.
    fn width(&self) -> usize {
        if self.looks_ahead { CALLS_READ_AHEAD } else { GROUP_CALLS }
    }

    /// Gives its next call the labels that the `last` has left.
    #[inline]
    pub fn follow(&mut self, last: &Work, has_committed: bool, runtime: &Runtime) {
        if let Some(changed) = last.changed_configuration(has_committed)
            && !runtime.planted(Bug("ChainsForgetLabels"))
        {
            self.configuration = changed;
        }
    }
}

impl Stage {
    /// For a new group, which arrived about `now`.
    pub fn clear(&mut self, engine: &Engine, now: Instant) {
        self.length = 0;
        let version = engine.latest_version();
        let is_full =
            self.statement_count > STATEMENTS_MAX || self.session_bytes > SESSION_BYTES_MAX;
        if version != self.version || now > self.kept_until || is_full {
            self.grounds.clear();
            self.heads.clear();
            self.by_settings.clear();
            (self.version, self.kept_until) = (version, now + MEMORY_SPAN);
            (self.statement_count, self.session_bytes) = (0, 0);
        }
    }

    /// Stages the first calls of a chain's `message`. Returns nothing if one of its statements is not known here.
    pub fn open(
        &mut self,
        engine: &Engine,
        forwarded: &Forwarded,
        session: Option<&[u8]>,
        (message, has_wants): (&[u8], bool),
    ) -> Option<OpenChain> {
        let (occasion, rest): (Occasion, _) =
            codec::decode_prefix(message).expect("members encode them");
        // No encoding is the beginning of another.
        let known = self.heads.iter().position(|head| rest.starts_with(&head.bytes));
        let place = known.or_else(|| self.learn_head(engine, message, rest))?;
        let KnownHead { bytes, ground, statements } = &self.heads[place];
        let mut chain = OpenChain {
            occasion,
            ground: *ground,
            configuration: self.grounds[*ground].configuration_of(session, &mut self.session_bytes),
            statements: SmallVec::from_slice(statements),
            staged: self.length..self.length,
            staged_count: 0,
            has_wants,
            looks_ahead: !has_wants && engine.router().looks_ahead_itself(engine.database().me()),
            bytes_left: rest.len() - bytes.len(),
        };
        self.stage_calls(forwarded, &mut chain);
        self.length = chain.staged.end;
        Some(chain)
    }

    /// The `rest` of the message follows its occasion. Returns the head's place.
    fn learn_head(&mut self, engine: &Engine, message: &[u8], rest: &[u8]) -> Option<usize> {
        let (head, links): (ChainHead, _) =
            codec::decode_prefix(message).expect("members encode them");
        let (ground, mut statements) = (self.ground_for(engine, head.settings), SmallVec::new());
        for chained in &head.statements {
            let ground = &mut self.grounds[ground];
            let place = ground.statements.iter().position(|it| it.is(chained)).or_else(|| {
                self.statement_count += 1;
                ground.learn(chained)
            });
            statements.push(place? as u32);
        }
        self.heads.truncate(HEADS_MAX - 1);
        self.heads.insert(
            0,
            KnownHead { bytes: rest[..rest.len() - links.len()].into(), ground, statements },
        );
        Some(0)
    }

    fn ground_for(&mut self, engine: &Engine, settings: &[u8]) -> usize {
        let key = if engine.runtime().planted(Bug("WorkerKeepsSettings")) { &[] } else { settings };
        self.by_settings.get(key).copied().unwrap_or_else(|| {
            self.by_settings.insert(key.into(), self.grounds.len());
            self.grounds.push(Ground::new(engine, settings));
            self.grounds.len() - 1
        })
    }

    /// Finds the leaves of all the calls together.
    pub fn locate(&mut self, engine: &Engine) {
        engine.database().locate(&mut self.access_sets[..self.length]);
    }

    /// This instance's own calls may yet prove to have another home, and must not take that one's leaves.
    pub fn send_for_leaves(&self, forwarded: &Forwarded, chain: &OpenChain) {
        let database = self.grounds[chain.ground].engine.database();
        if forwarded.origin != database.me() {
            database.send_for_leaves(&self.access_sets[chain.staged.clone()]);
        }
    }

    /// Asks the runs about the rows of a chain's staged calls. Returns whether some must also be [read](Self::read_ahead).
    pub fn look_ahead(&mut self, chain: &OpenChain) -> bool {
        let sets = &mut self.access_sets[chain.staged.clone()];
        self.grounds[chain.ground].engine.database().look_ahead_at_home(sets);
        sets.iter().any(AccessSet::needs_reads)
    }

    pub async fn read_ahead(
        &mut self,
        forwarded: &Forwarded,
        chain: &OpenChain,
        deadline: Instant,
    ) -> Flow<()> {
        let engine = &self.grounds[chain.ground].engine;
        engine.runtime().probe("sql: a home read the runs ahead for a chain");
        let _waiting = forwarded.stopwatch.wait(Wait::DiskRead);
        let reads = engine.database().read_ahead(&mut self.access_sets[chain.staged.clone()]);
        until(engine, (forwarded, chain.occasion.pid, deadline), reads.map(Ok)).await
    }

    /// Puts a chain's next calls in the places of those that it has run.
    pub fn advance(&mut self, forwarded: &Forwarded, chain: &mut OpenChain) {
        assert_eq!(chain.staged.len(), chain.width(), "the later places may be another chain's");
        self.stage_calls(forwarded, chain);
        self.grounds[chain.ground]
            .engine
            .database()
            .locate(&mut self.access_sets[chain.staged.clone()]);
    }

    fn stage_calls(&mut self, Forwarded { id, request, .. }: &Forwarded, chain: &mut OpenChain) {
        let (ground, mut links) =
            (&mut self.grounds[chain.ground], &request[request.len() - chain.bytes_left..]);
        let Ground { configuration, catalog, context, statements, .. } = ground;
        let (role, catalog) = (configuration.role.as_ref(), &**catalog);
        let asker = (catalog, catalog.rights_of(role));
        chain.staged.end = chain.staged.start;
        while !links.is_empty() && chain.staged.len() < chain.width() {
            if self.calls.len() == chain.staged.end {
                self.calls.push(StagedCall::default());
                self.access_sets.push(AccessSet::default());
            }
            let (call, access_set) =
                (&mut self.calls[chain.staged.end], &mut self.access_sets[chain.staged.end]);
            context.now = chain.occasion.now + i64::from(chain.staged_count);
            access_set.clear();
            call.earlier.clear();
            call.is_predicted = chain.occasion.version == catalog.version;
            loop {
                let link: Link;
                (link, links) = codec::decode_prefix(links).expect("members encode them");
                call.statement = chain.statements[usize::from(link.statement)] as usize;
                call.is_predicted = id.of_call(chain.staged_count).blamed_for(|| {
                    decode_values(link.arguments, &mut call.arguments);
                    let KnownStatement { plan, steps, .. } = &statements[call.statement];
                    let predict = |plan: &Arc<Plan>| {
                        !(role.is_some() && plan.is_unpaid())
                            && (chain.has_wants
                                || plan.predict(
                                    asker,
                                    &call.arguments,
                                    context,
                                    &mut self.key,
                                    access_set,
                                ))
                    };
                    let needs_no_plan = || steps[0].control().is_some() || steps[0].sets_label();
                    call.is_predicted && plan.as_ref().map_or_else(needs_no_plan, predict)
                });
                if link.is_last {
                    let end = request.len() - links.len();
                    call.findings = end - link.findings.len()..end;
                    break;
                }
                call.earlier.push((call.statement, std::mem::take(&mut call.arguments)));
            }
            if chain.has_wants {
                access_set.take_wants(&mut links).expect("members encode them");
                if !call.is_predicted {
                    access_set.clear();
                }
            }
            chain.staged.end += 1;
            chain.staged_count += 1;
        }
        chain.bytes_left = links.len();
    }
}

fn decode_values(mut bytes: &[u8], values: &mut Vec<Value>) {
    values.clear();
    for _ in 0..codec::try_take_number(&mut bytes).expect("members encode them") {
        let value;
        (value, bytes) = codec::decode_prefix(bytes).expect("members encode them");
        values.push(value);
    }
}

impl Ground {
    #[cold]
    fn new(engine: &Engine, settings: &[u8]) -> Self {
        let settings: Borrowed = codec::decode(settings).expect("members encode them");
        let engine = engine.clone().for_role(settings.payer());
        let configuration = Arc::new(settings.into_configuration());
        let latest = engine.latest_catalog();
        let catalog = Arc::new(latest.with_path(configuration.path_in(&latest)));
        Self {
            engine,
            context: configuration.context_at(0),
            configuration,
            sessions: HashMap::default(),
            catalog,
            statements: Vec::new(),
        }
    }

    /// Adds to `bytes` what it keeps anew.
    fn configuration_of(
        &mut self,
        session: Option<&[u8]>,
        bytes: &mut usize,
    ) -> Arc<Configuration> {
        let Some(session) = session else { return self.configuration.clone() };
        let mixes_them_up = self.engine.runtime().planted(Bug("WorkerKeepsSession"));
        let key = if mixes_them_up { &[] } else { session };
        self.sessions.get(key).cloned().unwrap_or_else(|| {
            self.engine.runtime().probe("sql: a hub was lent a session");
            let configuration = Arc::new(with_session(&self.configuration, session));
            *bytes += key.len() + configuration.memory_bytes();
            self.sessions.insert(key.into(), configuration.clone());
            configuration
        })
    }

    #[cold]
    fn learn(&mut self, chained: &Chained) -> Option<usize> {
        let statement = statement_of(&self.engine, &chained.statement)?;
        let plan = || statement.planned().and_then(|_| statement.plan(&self.catalog).ok());
        let plan = Interrupts::Nothing.run(plan).ok().flatten();
        let run = Execute {
            formats: chained.formats.as_ref().clone(),
            sent: chained.sent,
            zone: Some(self.context.zone.clone()),
            ..Execute::simple(Prepared::new(statement), Arguments::Values(Vec::new()))
        };
        // A plan that a role has yet to pay for must not be kept for it.
        let plan = plan.filter(|plan| self.configuration.role.is_none() || !plan.is_unpaid());
        self.statements.push(KnownStatement { plan, steps: vec![Step::Execute(run)] });
        Some(self.statements.len() - 1)
    }
}

impl KnownStatement {
    fn is(&self, Chained { statement, formats, sent }: &Chained) -> bool {
        matches!((&self.steps[..], statement), ([Step::Execute(run)], Reference::Fingerprint(fingerprint))
            if run.prepared.statement.fingerprint == *fingerprint && run.sent == *sent && run.formats == **formats)
    }

    /// Lets go of a plan, and of arguments, that its step has come to by itself. A role pays for those.
    pub fn unbind(&mut self) {
        let [Step::Execute(run)] = &mut self.steps[..] else { unreachable!("it has one step") };
        let is_own = |(plan, _): &(Arc<Plan>, _)| {
            self.plan.as_ref().is_some_and(|own| Arc::ptr_eq(own, plan))
        };
        if run.payment.take().is_some() || !run.bound.as_ref().is_some_and(is_own) {
            run.exchange_values(&mut Vec::new(), None);
        }
        run.bound.iter_mut().for_each(|(_, values)| values.clear());
    }

    /// A further step, for a statement that is not the last of its call.
    pub fn step_with(&self, mut arguments: Vec<Value>, is_predicted: bool) -> Step {
        let [Step::Execute(own)] = &self.steps[..] else { unreachable!("it has one step") };
        let mut run = Execute::simple(own.prepared.clone(), Arguments::Values(Vec::new()));
        (run.formats, run.sent, run.zone) = (own.formats.clone(), own.sent, own.zone.clone());
        run.exchange_values(&mut arguments, self.plan.as_ref().filter(|_| is_predicted));
        Step::Execute(run)
    }

    /// Has its step run with the call's arguments.
    pub fn bind(&mut self, call: &mut StagedCall) {
        let [Step::Execute(run)] = &mut self.steps[..] else { unreachable!("it has one step") };
        run.exchange_values(&mut call.arguments, self.plan.as_ref().filter(|_| call.is_predicted));
    }
}
