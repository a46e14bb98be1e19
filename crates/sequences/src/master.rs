//! One term as the master of one sequence.
//!
//! A request is answered at once if it can be. Otherwise it joins a queue, which one task works off. Only
//! that task commits, so the stored ceiling changes in the order of its decisions.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use conclave_masters::{Masters, Term};
use conclave_runtime::{Bug, Instant, Runtime, Watched};
use conclave_transaction::{Database, Error as TransactionError, Transaction, TreeId};
use conclave_types::{Member, NodeId};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::counter::{Counter, Need};
use crate::handle::Local;
use crate::protocol::{Action, Answer, Message, Request, Setting};
use crate::{Definition, Error, Place, Result, Version, store};

const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
/// After so many reviews without a request, the sequence is left without a master.
const IDLE_REVIEWS_MAX: u32 = 240;
/// With fewer requests between two reviews, a move would cost more than it saves.
const REQUESTS_TO_MOVE: u64 = 50;
/// The same if they all come from its home, which would otherwise stop whenever the master does.
const REQUESTS_TO_GO_HOME: u64 = 8;

pub(crate) struct Master {
    database: Database,
    masters: Masters<Local>,
    tree: TreeId,
    pub term: Term,
    state: Mutex<State>,
    wake: Notify,
    pub stage: Watched<Stage>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    #[default]
    Serving,
    /// It is storing its exact place.
    Resigning,
    Resigned,
    /// A later term has been adopted.
    Deposed,
}

#[derive(Default)]
struct State {
    /// Absent until the ceiling has been read, and while the sequence is being set.
    counter: Option<Counter>,
    /// Whether some instance may have cached values of this term.
    has_filled_a_cache: bool,
    /// It answers no more. Whoever waits will ask again in the next term.
    has_stopped: bool,
    /// Each asker waits for its answer, which bounds this.
    queue: VecDeque<Waiter>,
    /// The pause that is in force, and its end.
    pause: Option<(u64, Instant)>,
    /// That of a request which found the ceiling near.
    to_raise_ahead: Option<Definition>,
    /// Since the last review. This member's own are counted apart, which spares its draws a cache line.
    requests: BTreeMap<Member, u64>,
    own_requests: u64,
}

#[derive(Clone, Copy)]
struct Waiter {
    member: Member,
    number: u64,
    request: Request,
}

enum Chore {
    Load(Definition),
    Raise(Place),
    Cycle(Counter, Place),
    Set(Counter, Box<Waiter>, Setting),
}

/// What a commit does, given that the term and the tree are current.
#[derive(Clone, Copy)]
enum Change {
    Load(Definition),
    Ceiling(Place),
    Resign(Place, Version),
    /// Without a place it only asks whether the setting has been made.
    Set((NodeId, u64), Option<Place>),
}

enum Outcome {
    Loaded(Place, Option<Version>),
    Done,
    SetEarlier,
}

impl State {
    fn take_requests(&mut self, me: Member) -> BTreeMap<Member, u64> {
        self.requests.insert(me, std::mem::take(&mut self.own_requests));
        std::mem::take(&mut self.requests)
    }

    /// A setting does not wait, since that of the pause's owner may be behind it at their instance.
    fn is_paused_for(&self, request: &Request) -> bool {
        self.pause.is_some_and(|(name, _)| !request.owns_pause(name))
            && !matches!(request.action, Action::Set(_))
    }
}

impl Master {
    pub fn start(local: &Local, tree: TreeId, term: Term) -> Arc<Self> {
        let (state, wake, stage) = Default::default();
        let (database, masters) = (local.database.clone(), local.masters.clone());
        let master = Arc::new(Self { database, masters, tree, term, state, wake, stage });
        master.runtime().spawn(master.clone().run());
        master
    }

    fn runtime(&self) -> &Runtime {
        self.database.runtime()
    }

    /// Answers, unless the request would have to wait.
    pub fn try_answer(&self, from: Member, request: &Request) -> Option<Result<Answer>> {
        let state = &mut *self.state.lock();
        let is_next = state.queue.is_empty() || state.pause.is_some();
        if state.has_stopped || !is_next || state.is_paused_for(request) {
            return None;
        }
        self.answer(state, from, request)?.ok()
    }

    pub fn receive(&self, member: Member, number: u64, request: Request) {
        let waiter = Waiter { member, number, request };
        match self.try_answer(member, &request) {
            Some(answer) => self.reply(&waiter, answer),
            None => {
                self.state.lock().queue.push_back(waiter);
                self.wake.notify_one();
            }
        }
    }

    /// Absent without a counter.
    fn answer(
        &self,
        state: &mut State,
        from: Member,
        request: &Request,
    ) -> Option<Result<Result<Answer>, Need>> {
        let counter = state.counter.as_mut()?;
        let answer = counter.answer(request);
        if answer.is_err() {
            return Some(answer);
        }
        state.has_filled_a_cache |=
            request.definition.cache > 1 && matches!(request.action, Action::Draw { .. });
        match from == self.database.me() {
            true => state.own_requests += 1,
            false => {
                let requests = state.requests.entry(from).or_default();
                *requests += 1;
                if requests.is_multiple_of(REQUESTS_TO_MOVE) {
                    self.wake.notify_one();
                }
            }
        }
        match (request.action, request.pause) {
            (Action::Draw { .. } | Action::Look, Some((pause, length)))
                if state.pause.is_none() =>
            {
                self.runtime().probe("sequences: paused for a reservation");
                state.pause = Some((pause, self.runtime().now() + length));
            }
            (Action::Draw { .. }, _)
                if state.to_raise_ahead.is_none() && counter.is_low(&request.definition) =>
            {
                state.to_raise_ahead = Some(request.definition);
            }
            (Action::Resume, _) => state.pause = None,
            _ => return Some(answer),
        }
        self.wake.notify_one();
        Some(answer)
    }

    fn reply(&self, to: &Waiter, answer: Result<Answer>) {
        let message =
            Message::Answer(to.number, answer, self.database.forest().pages().clock().reading());
        self.masters.send(to.member, self.tree, self.term, message);
    }

    /// From now on it answers nothing.
    pub fn stop(&self, stage: Stage) {
        self.state.lock().has_stopped = true;
        self.stage.update(|own| *own = stage.max(*own));
        self.wake.notify_one();
    }

    /// Whether a successor would skip values, if this one died now.
    pub fn has_headroom(&self) -> bool {
        let state = self.state.lock();
        state.to_raise_ahead.is_some()
            || state.counter.as_ref().is_some_and(|it| it.place != it.ceiling)
    }

    async fn run(self: Arc<Self>) {
        let (mut review_at, mut idle_reviews) = (self.runtime().now() + REVIEW_INTERVAL, 0);
        while self.stage.get() == Stage::Serving {
            if self.runtime().now() >= review_at || self.is_wanted_at_home() {
                idle_reviews = if self.review().await { 0 } else { idle_reviews + 1 };
                if idle_reviews >= IDLE_REVIEWS_MAX {
                    self.masters.vacate(self.tree, self.term);
                }
                review_at = self.runtime().now() + REVIEW_INTERVAL;
            }
            if let Some(chore) = self.work_off_queue() {
                self.carry_out(chore).await.unwrap_or_else(|error| self.fail_all(&error));
            } else {
                let until = self.state.lock().pause.map_or(review_at, |it| it.1.min(review_at));
                _ = self.runtime().timeout_at(until, self.wake.notified()).await;
            }
        }
        let counter = self.state.lock().counter.take();
        if let Some(counter) = counter.filter(|_| self.stage.get() == Stage::Resigning) {
            self.runtime().probe("sequences: a master stored where it stopped");
            // If this fails, the headroom is skipped.
            drop(self.commit(Change::Resign(counter.place, counter.version)).await);
        }
        self.stop(Stage::Resigned);
    }

    /// Answers those that wait, until something has to be committed.
    fn work_off_queue(&self) -> Option<Chore> {
        let (state, now) = (&mut *self.state.lock(), self.runtime().now());
        if state.has_stopped {
            return None;
        }
        state.pause.take_if(|(_, until)| *until <= now);
        while let Some(at) = state.queue.iter().position(|it| !state.is_paused_for(&it.request)) {
            let waiter @ Waiter { member, request, .. } = state.queue[at];
            let need = match self.answer(state, member, &request) {
                None => return Some(Chore::Load(request.definition)),
                Some(Err(need)) => need,
                Some(Ok(answer)) => {
                    state.queue.remove(at);
                    self.reply(&waiter, answer);
                    continue;
                }
            };
            return Some(match need {
                Need::Ceiling(needed) => {
                    let demand = (needed, state.queue.len() as u64 - 1);
                    Chore::Raise(state.counter.as_mut()?.plan_raise(
                        &request.definition,
                        demand,
                        now,
                    ))
                }
                Need::Cycle(start) => Chore::Cycle(state.counter.take()?, start),
                Need::Setting(setting) => {
                    Chore::Set(state.counter.take()?, Box::new(state.queue.remove(at)?), setting)
                }
            });
        }
        let counter = state.counter.as_mut()?;
        state.to_raise_ahead.take_if(|definition| !counter.is_low(definition));
        let definition = state.to_raise_ahead?;
        self.runtime().probe("sequences: raised a ceiling ahead of need");
        Some(Chore::Raise(counter.plan_raise(&definition, (counter.place.last, 0), now)))
    }

    /// After an error, a counter that the chore has taken is read anew.
    async fn carry_out(&self, chore: Chore) -> Result<()> {
        let counter = match chore {
            Chore::Load(definition) => match self.commit(Change::Load(definition)).await? {
                Outcome::Loaded(ceiling, version) => {
                    Counter::new(ceiling, version.unwrap_or(Version(self.runtime().random())))
                }
                _ => unreachable!("a load has no other outcome"),
            },
            Chore::Raise(ceiling) => {
                let raise = || self.state.lock().counter.as_mut().map(|it| it.ceiling = ceiling);
                if self.runtime().planted(Bug("CeilingUsedBeforeDurable")) {
                    raise();
                }
                self.commit(Change::Ceiling(ceiling)).await?;
                raise();
                return Ok(());
            }
            Chore::Cycle(mut counter, start) => {
                self.commit(Change::Ceiling(start)).await?;
                counter.move_to(start);
                counter
            }
            Chore::Set(mut counter, waiter, setting) => {
                let outcome = self.set(&mut counter, &waiter, setting).await;
                outcome.inspect_err(|error| self.reply(&waiter, Err(error.clone())))?;
                counter
            }
        };
        self.state.lock().counter = Some(counter);
        Ok(())
    }

    async fn set(&self, counter: &mut Counter, waiter: &Waiter, setting: Setting) -> Result<()> {
        let is_given = |value| counter.place.has_given(&waiter.request.definition, value);
        let place = Some(setting.place).filter(|_| !setting.unless_given.is_some_and(is_given));
        let outcome = self.commit(Change::Set((waiter.member.node, setting.number), place)).await?;
        self.state.lock().pause.take_if(|&mut (name, _)| waiter.request.owns_pause(name));
        match (outcome, place) {
            (Outcome::SetEarlier, _) => {
                self.runtime().probe("sequences: a setting had been made in an earlier term");
                self.reply(waiter, Ok(Answer::Done(counter.version)));
            }
            (_, None) => self.reply(waiter, Ok(Answer::Refused)),
            (_, Some(place)) => {
                self.runtime().probe("sequences: committed a setting");
                counter.move_to(place);
                if self.state.lock().has_filled_a_cache
                    && !self.runtime().planted(Bug("CachesOutliveSetval"))
                {
                    // Invariant 4: the next roll call empties all caches.
                    self.stop(Stage::Resigned);
                    self.masters.vacate(self.tree, self.term);
                } else {
                    self.reply(waiter, Ok(Answer::Done(counter.version)));
                }
            }
        }
        Ok(())
    }

    fn fail_all(&self, error: &Error) {
        // Whatever became of the commit, these requests have had no effect.
        let error = if *error == Error::Unknown { &Error::Unavailable } else { error };
        let mut state = self.state.lock();
        state.to_raise_ahead = None;
        state.queue.drain(..).for_each(|waiter| self.reply(&waiter, Err(error.clone())));
    }

    /// Whoever draws first becomes the master, and that is seldom the home to which the work is about to be sent. There each
    /// draw would wait with a busy row, so the next review is too late.
    fn is_wanted_at_home(&self) -> bool {
        let (home, state) = (self.database.home_to_be(self.tree), self.state.lock());
        let total = state.own_requests + state.requests.values().sum::<u64>();
        state.requests.get(&home).is_some_and(|&it| it >= REQUESTS_TO_MOVE && 2 * it >= total)
            && !self.runtime().planted(Bug("SequenceAwaitsReview"))
    }

    /// Follows the traffic, or else stores the exact place. Returns whether there was any traffic.
    async fn review(&self) -> bool {
        let requests = self.state.lock().take_requests(self.database.me());
        let total: u64 = requests.values().sum();
        let home = requests.get_key_value(&self.database.home_to_be(self.tree));
        let is_only_used_at_home = home.is_some_and(|it| *it.1 == total);
        if total == 0 {
            let exact = {
                let state = &mut *self.state.lock();
                let may_trim = state.queue.is_empty() && self.tree != TreeId::ROOT;
                state.counter.as_mut().filter(|_| may_trim).and_then(Counter::trim)
            };
            if let Some(place) = exact {
                drop(self.commit(Change::Ceiling(place)).await);
            }
        } else if total >= if is_only_used_at_home { REQUESTS_TO_GO_HOME } else { REQUESTS_TO_MOVE }
        {
            // Its home's transactions keep hot rows while they wait, so its requests weigh more.
            let home = home.filter(|it| 4 * it.1 >= total);
            let heir = home.or(requests.iter().find(|it| 4 * it.1 > 3 * total));
            if let Some((&heir, _)) = heir.filter(|it| *it.0 != self.database.me()) {
                self.runtime().probe("sequences: followed the traffic");
                self.masters.hand_over(self.tree, self.term, heir);
            }
        }
        total > 0
    }

    async fn commit(&self, change: Change) -> Result<Outcome> {
        let mut transaction = self.database.begin_for_system();
        transaction.expect_writes();
        loop {
            match self.try_commit(&mut transaction, change).await {
                Err(TransactionError::Conflict) => transaction.restart().await?,
                outcome => return outcome?,
            }
        }
    }

    async fn try_commit(
        &self,
        transaction: &mut Transaction,
        change: Change,
    ) -> Result<Result<Outcome>, TransactionError> {
        let is_current = self.masters.is_current(transaction, self.tree, self.term).await?;
        let outcome = if !is_current {
            Err(Error::Unavailable)
        } else if self.tree == TreeId::ROOT || transaction.keeps_tree(self.tree).await? {
            Ok(self.apply(transaction, change).await?)
        } else {
            Err(Error::Dropped)
        };
        transaction.commit().await?;
        if !is_current {
            self.stop(Stage::Resigned);
        }
        Ok(outcome)
    }

    async fn apply(
        &self,
        transaction: &mut Transaction,
        change: Change,
    ) -> Result<Outcome, TransactionError> {
        let tree = self.tree;
        match change {
            Change::Load(definition) if tree == TreeId::ROOT => {
                let (stored, least) =
                    (Place::read(transaction, &definition).await?, definition.first as i64);
                let is_behind =
                    stored.last < least || self.runtime().planted(Bug("IdentifiersIgnoreCeiling"));
                let place = if is_behind { Place::after(least - 1) } else { stored };
                return Ok(Outcome::Loaded(place, None));
            }
            Change::Resign(..) if tree == TreeId::ROOT => {}
            Change::Load(definition) => {
                let ceiling = Place::read(transaction, &definition).await?;
                return Ok(Outcome::Loaded(ceiling, Version::take(transaction, tree).await?));
            }
            Change::Ceiling(place) => place.write(transaction, tree)?,
            Change::Resign(place, version) => {
                place.write(transaction, tree)?;
                version.write(transaction, tree)?;
            }
            Change::Set(name @ (node, number), place) => {
                if store::last_setting(transaction, tree, node).await? == Some(number)
                    && !self.runtime().planted(Bug("SetvalRepeatsInANewTerm"))
                {
                    return Ok(Outcome::SetEarlier);
                }
                if let Some(place) = place {
                    place.write(transaction, tree)?;
                    store::note_setting(transaction, tree, name)?;
                }
            }
        }
        Ok(Outcome::Done)
    }
}
