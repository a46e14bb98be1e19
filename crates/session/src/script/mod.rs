//! A transaction as the list of its steps, which is run again from its start after a conflict.
//!
//! One loop serves all three forms. A transaction that arrives whole has given no answers yet, so
//! running it again is invisible. An interactive one must give again the answers that its client
//! has seen (see [`conclave_execute::answers`]), and fails with 40001 if it does not.
//!
//! | module | idea |
//! |---|---|
//! | `route` | predicting the new steps, and choosing where they run |
//! | `retry` | that loop, and the session's part in choosing the next attempt |
//! | `attempt` | one attempt at the steps, up to its commit |
//! | `fetches` | letting the leaves that an attempt has fetched correct the prediction |

mod attempt;
mod fetches;
mod retry;
mod route;

use std::time::Duration;

use conclave_execute::Engine;
use conclave_execute::answers::Digest;
use conclave_execute::lifetimes::Request;
use conclave_execute::locks::access::Patience;
use conclave_execute::work::Work;
use conclave_plan::protocol::Client;
use conclave_plan::stop::{Abort, Stop};
use conclave_transaction::Error;
use conclave_value::SqlError;

use crate::command::Block;
use crate::failure::is_interruption;
use crate::forward::ForwardedRequest;
use crate::remote::RemoteSession;
use crate::respond::drop_portal;
use crate::step::Step;

/// An ordinary role's attempt that takes this long must back off before it gets priority, or it could stall payments.
const SLOW_ATTEMPT: Duration = Duration::from_millis(50);
/// A transaction with fewer gets through by chance soon enough, and needs no serial queue.
pub(crate) const WIDE_STATEMENTS: usize = 10;

pub(super) struct Script {
    pub work: Work,
    pub block: Block,
    pub steps: Vec<Step>,
    /// The steps before this one were run and answered earlier.
    pub first: usize,
    /// Whether an implicit transaction ends with the last step.
    closes: bool,
    /// How long the new steps may wait for a lock, which holds for a replay on their behalf too.
    patience: Patience,
    /// The answers that had left before the new steps, if there was a savepoint then.
    guarded: Option<Digest>,
    /// Its client may count on a savepoint to outlast a failure of the new steps.
    pub has_savepoints: bool,
    /// What a chain has spent in vain of the first new statement's timeout.
    pub time_in_chain: Duration,
    /// A hub has given the answers to the new steps.
    pub has_run_on_hub: bool,
    pub site: Site,
    pub phase: Phase,
}

/// Whose transaction it is, and where its statements run.
#[expect(clippy::large_enum_variant, reason = "a box would cost each call an allocation")]
pub(super) enum Site {
    /// Ours, and all of it has run here. A hub that has been asked to take it may still keep it.
    Local(Option<RemoteSession>),
    /// Ours, and some of it has run only on a hub.
    Remote(RemoteSession),
    /// Ours, and it moves no more before its commit.
    Pinned(Option<RemoteSession>),
    /// Another instance's.
    Forwarded(ForwardedRequest),
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    /// The answered steps have not been run here.
    Behind,
    Running,
    /// It is being committed with writes, or is with a hub that may commit it.
    InDoubt,
}

impl Site {
    pub fn is_remote(&self) -> bool {
        matches!(self, Self::Remote(_))
    }

    pub fn remote(&mut self) -> Option<&mut RemoteSession> {
        match self {
            Self::Local(remote) | Self::Pinned(remote) => remote.as_mut(),
            Self::Remote(remote) => Some(remote),
            Self::Forwarded(_) => None,
        }
    }

    pub fn set_remote(&mut self, new: RemoteSession) {
        match self {
            Self::Local(remote) | Self::Pinned(remote) => *remote = Some(new),
            Self::Remote(remote) => *remote = new,
            Self::Forwarded(_) => unreachable!("only its origin forwards a transaction"),
        }
    }

    /// Leaves it local, for the caller to give it its next site.
    pub fn take_remote(&mut self) -> Option<RemoteSession> {
        match std::mem::replace(self, Self::Local(None)) {
            Self::Local(remote) | Self::Pinned(remote) => remote,
            Self::Remote(remote) => Some(remote),
            Self::Forwarded(_) => unreachable!("only its origin moves a transaction"),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ending {
    Stays,
    Committed,
    RolledBack,
    /// It is rolled back, but its client has yet to end the block.
    Failed,
}

/// How the new steps left the transaction, and which of them failed.
pub(super) type Ended = (Ending, Option<usize>);

impl Script {
    pub fn new(work: Work) -> Self {
        let (block, steps) = Default::default();
        Self {
            work,
            block,
            steps,
            first: 0,
            closes: false,
            patience: Patience::default(),
            guarded: None,
            has_savepoints: false,
            time_in_chain: Duration::ZERO,
            has_run_on_hub: false,
            site: Site::Local(None),
            phase: Phase::Running,
        }
    }

    /// Another instance's transaction, of which that has answered `first` steps.
    pub fn forwarded(work: Work, steps: Vec<Step>, first: usize) -> Self {
        let closes = !work.request.is_interactive;
        Self {
            first: first.min(steps.len()),
            steps,
            closes,
            phase: Phase::Behind,
            ..Self::new(work)
        }
    }

    /// Begins a whole transaction of these steps, in exchange for its own. Its work must be renewed too.
    pub fn renew(&mut self, new: &mut Vec<Step>) {
        let Self {
            block,
            steps,
            first,
            closes,
            patience,
            guarded,
            has_savepoints,
            time_in_chain,
            phase,
            has_run_on_hub: _,
            work: _,
            site: _,
        } = self;
        std::mem::swap(steps, new);
        (*block, *first, *patience, *guarded, *has_savepoints, *time_in_chain) = Default::default();
        (*closes, *phase) = (true, Phase::Behind);
    }

    /// Only the last of the steps may end the transaction.
    pub fn extend(&mut self, steps: impl Iterator<Item = Step>, closes: bool) {
        (self.first, self.closes, self.has_run_on_hub) = (self.steps.len(), closes, false);
        self.steps.extend(steps);
        self.work.answers.forget_framing();
        self.has_savepoints =
            self.block.has_savepoints() || self.new_steps().iter().any(Step::concerns_savepoint);
        let is_one_statement = self.new_steps().iter().rev().skip(1).all(Step::is_framing);
        self.work.request = Request { is_one_statement, ..Request::default() };
        (self.work.tape.naps, self.work.tape.spending) = Default::default();
        self.patience = Patience::of(&self.work.attempt.configuration);
        self.guarded = self
            .work
            .answers
            .given()
            .filter(|_| self.block.has_savepoints() && !self.block.is_failed);
    }

    /// Between two batches, so that the next is judged without the portal.
    pub fn drop_portal(&mut self, portal: u64) {
        let was_open = drop_portal(&mut self.work, portal);
        if was_open && self.work.history.is_replayable {
            self.steps.push(Step::Drop { portal, was_open });
            self.work.step_bytes += size_of::<Step>();
        }
    }

    /// What follows the transaction, if a routine has ended it.
    pub fn take_continuation(&mut self) -> Option<Step> {
        let rest = self.work.attempt.continuation.take()?;
        let commits = u64::from(rest.commits);
        match self.steps.pop() {
            Some(Step::Execute(run)) => Some(Step::Continue(run.into(), rest, commits)),
            Some(Step::Continue(run, _, before)) => {
                Some(Step::Continue(run, rest, before + commits))
            }
            _ => unreachable!("only the last step can end it"),
        }
    }

    pub fn new_steps(&self) -> &[Step] {
        &self.steps[self.first..]
    }

    /// Whether the transaction is in a block once this many of the new steps have run.
    pub fn is_explicit_after(&self, count: usize) -> bool {
        self.block.is_explicit || self.new_steps().iter().take(count).any(Step::begins_transaction)
    }

    /// Whether the new steps end the transaction, if none of them fails.
    fn will_end(&self) -> bool {
        self.new_steps().last().is_some_and(Step::ends_transaction)
            || (self.closes && !self.is_explicit_after(usize::MAX))
    }

    /// Why [`Script::advance`] has no result, if it was dropped.
    pub fn stop_when_given_up(&self, interruption: Option<SqlError>) -> Stop {
        match interruption {
            _ if self.phase == Phase::InDoubt && !self.is_plain_reader() => Error::Unknown.into(),
            Some(error) => Stop::Abort(Abort::Lost(error)),
            None => Error::Unavailable.into(),
        }
    }

    /// Whether it is a whole transaction whose plans show that it has no effect, wherever it runs.
    pub fn is_plain_reader(&self) -> bool {
        self.first == 0
            && self.work.locks.locker().is_none()
            && self.work.shown_identifier().is_none()
            && !self.work.transaction.has_writes()
            && self.steps.iter().all(|step| match step {
                Step::Execute(run) => match &run.bound {
                    Some((plan, _)) => plan.has_no_effect(),
                    None => step.control().is_some(),
                },
                _ => step.is_framing(),
            })
    }

    /// For a transaction that cannot go on. Its client sees an error in place of all the answers
    /// that were held, and a block stays failed unless the `error` can pass for that of its end.
    pub fn ending_when_lost(&mut self, error: &SqlError) -> Ending {
        self.work.answers.abandon();
        self.work.attempt.drawn.forget_private_values();
        self.work.attempt.held_cursors.clone_from(&self.work.tape.cursors);
        let is_in_block = self.steps.iter().any(Step::begins_transaction) || self.block.is_explicit;
        let mut before_end = self.new_steps().iter().skip(self.unanswered()).rev().skip(1);
        let is_of_statement = is_interruption(error)
            && !self.work.attempt.effects.awaits_only_commit
            && self.may_have_begun_block();
        let is_ended = self.new_steps().last().is_some_and(Step::ends_transaction)
            && (before_end.all(Step::is_framing) || !(self.has_savepoints || is_of_statement));
        if is_in_block && !is_ended { Ending::Failed } else { Ending::RolledBack }
    }

    /// How far a hub has got is not known.
    fn may_have_begun_block(&self) -> bool {
        let later = self.new_steps().iter().skip(self.work.attempt.step);
        self.block.is_explicit
            || self.phase == Phase::InDoubt
            || !later.filter(|it| !it.is_framing()).skip(1).any(Step::begins_transaction)
    }

    /// The first of the new steps whose answer has not left.
    pub fn unanswered(&self) -> usize {
        self.work.request.answered_steps
    }

    /// Delivers the answers of a transaction that stays open, and keeps what a replay would need.
    pub fn keep_for_replay(
        &mut self,
        failed: Option<usize>,
        engine: &Engine,
        client: &mut dyn Client,
    ) {
        assert!(!self.work.answers.is_replaying(), "invariant 2: it goes on from other answers");
        self.work.deliver(client, true);
        self.work.keep_openings();
        self.block.undone.drain(..).for_each(|it| self.work.history.note_undone(it));
        let answered = &self.new_steps()[..failed.unwrap_or(self.new_steps().len())];
        Step::announce(answered, &self.work.attempt.catalog);
        failed.inspect(|_| self.work.tape.failures.note_failure(self.work.attempt.statement));
        let last = failed.and_then(|failed| self.steps.drain(self.first + failed..).next());
        let is_spent = |step: &mut Step| {
            step.is_framing() && !matches!(step, Step::Drop { was_open: true, .. })
        };
        self.steps.extract_if(self.first.., is_spent).for_each(drop);
        self.steps.extend(last);
        self.work.step_bytes += self.new_steps().iter().map(Step::size).sum::<usize>();
        if self.work.has_outgrown_replay(engine) && !self.work.has_given_up_tables() {
            (self.steps, self.work.history.is_replayable) = (Vec::new(), false);
            self.work.tape.forget_copies();
            self.work.step_bytes = 0;
        }
    }
}
