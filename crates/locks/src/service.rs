//! One member's part: its ledgers, its table as a master, and the messages between them.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use conclave_masters::{Gone, Kind, Masters, Mastership, Service, Term};
use conclave_pages::{Clock, Reading};
use conclave_runtime::{Bug, BusyMutex, Instant, Runtime};
use conclave_transaction::{Database, SessionId};
use conclave_types::{HashMap, HashSet, Level, Member};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::Blockade;
use crate::admission::Check;
use crate::claim::{Claim, Domain, Manner, Owner};
use crate::demand::Demand;
use crate::ledger::Ledger;
use crate::message::{Message, Terms};
use crate::slots::{Digest, Mastered};
use crate::table::{Reply, Table};

/// How often a master looks who keeps others waiting.
const TICK: Duration = Duration::from_millis(50);
/// After so many ticks it looks for holders that are gone, and for domains that it should not have.
const TICKS_PER_REVIEW: u32 = 20;
/// A domain that nobody has used for so long is vacated, which spares commits elsewhere their passes.
const IDLE_LIMIT: Duration = Duration::from_secs(60);
/// The same once other members have asked for so many passes since, as the homes of a table's ranges do.
const COSTLY_IDLE_LIMIT: Duration = Duration::from_millis(500);
const COSTLY_PASSES: u32 = 256;

type BlockadeHandler = Box<dyn Fn(SessionId, Blockade) + Send + Sync>;

/// A cheap handle on one incarnation's locks.
#[derive(Clone)]
pub struct Locks(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub runtime: Runtime,
    pub me: Member,
    database: Database,
    pub masters: Masters<Self>,
    /// Taken before the digest's slots.
    pub state: Mutex<State>,
    pub digest: Arc<Digest>,
    on_blockade: OnceLock<BlockadeHandler>,
}

#[derive(Default)]
pub(crate) struct State {
    pub table: Table,
    /// The domains that are not vacant.
    pub masters: HashMap<Domain, Master>,
    /// Of those that are served here.
    demands: HashMap<Domain, Demand>,
    pub ledgers: HashMap<u64, Ledger>,
    /// Each is dropped unsent if its domain gets a new term first.
    pub receipts: HashMap<u64, (Domain, oneshot::Sender<()>)>,
    /// Other members' lockers, for which nothing may commit here any more.
    pub abandoned: HashSet<(Member, u64)>,
    /// The lockers that have only intents, and when those end.
    pub expiries: HashMap<u64, crate::locker::Expiry>,
    /// The evicted members whose locks have been freed. A hub may still try to hand them more.
    forgotten: Gone,
    last_number: u64,
}

#[derive(Clone, Copy)]
pub(crate) struct Master {
    pub member: Member,
    pub term: Term,
    /// It is this member, which has called the roll and is not vacating the domain.
    pub serves_here: bool,
    used_at: Instant,
    /// How often other members have asked for passes since then.
    passes: u32,
}

impl State {
    /// Never the same twice.
    pub fn new_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }

    pub fn serves(&self, domain: Domain) -> bool {
        self.masters.get(&domain).is_some_and(|master| master.serves_here)
    }
}

impl Locks {
    /// Once for each database. Its tasks run in the database's scope.
    pub fn start(database: &Database) -> Self {
        let shared = Masters::start(database, |masters| Shared {
            runtime: database.runtime().clone(),
            me: database.me(),
            database: database.clone(),
            masters,
            state: Mutex::default(),
            digest: Arc::default(),
            on_blockade: OnceLock::new(),
        });
        database.set_lock_check(Box::new(Check::of(&shared)));
        database.runtime().spawn(shared.clone().tend());
        Self(shared)
    }

    /// Sets who is told, again and again, that others wait for a row or key of one of this member's sessions.
    pub fn on_blockade(&self, handler: impl Fn(SessionId, Blockade) + Send + Sync + 'static) {
        assert!(self.0.on_blockade.set(Box::new(handler)).is_ok(), "there is one handler");
    }

    /// From now on nothing commits here for that locker of `origin`, which may then release its locks.
    pub fn abandon(&self, origin: Member, locker: u64) {
        self.0.state.lock_busy().abandoned.insert((origin, locker));
    }
}

impl Shared {
    /// The clock goes along, so that a lock's next holder commits after its last in every snapshot.
    pub fn send(&self, to: Member, domain: Domain, term: Term, message: Message) {
        self.masters.send(to, domain, term, (self.clock().reading(), message));
    }

    fn clock(&self) -> &Clock {
        self.database.forest().pages().clock()
    }

    /// Changes the state, and then carries out what the table has left to do.
    pub fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let state = &mut *self.state.lock_busy();
        let outcome = change(state);
        self.carry_out(state);
        outcome
    }

    /// Must follow each change of the table, under the same lock.
    pub fn carry_out(&self, state: &mut State) {
        let effects = &mut state.table.effects;
        if !effects.changes.is_empty() {
            let slots = &mut *self.digest.slots_mut();
            effects.changes.drain(..).for_each(|change| slots.apply(change));
        }
        for Reply { owner, request, domain, verdict } in effects.replies.drain(..) {
            if owner.keeper != self.me {
                let message = Message::Verdict { locker: owner.number, request, verdict };
                self.send(owner.keeper, domain, state.masters[&domain].term, message);
            } else if let Some(ledger) = state.ledgers.get_mut(&owner.number) {
                ledger.hear(request, verdict);
            }
        }
    }

    /// As a master. A request whose first domain is not served gets no reply: its asker will hear of a new term.
    pub fn acquire(
        &self,
        state: &mut State,
        (owner, request): (Owner, u64),
        (claims, terms): (&[Claim], &Terms),
        (manner, waited): (Manner, Duration),
    ) {
        let now = self.runtime.now();
        let is_served = |claim: &&Claim| {
            let domain = claim.domain();
            let Some(master) = state.masters.get_mut(&domain) else { return false };
            if !claim.modes.has_passes() {
                (master.used_at, master.passes) = (now, 0);
            } else if owner.keeper != self.me {
                master.passes = master.passes.saturating_add(1);
            }
            master.serves_here && terms.contains(&(domain, master.term))
        };
        if let count @ 1.. = claims.iter().take_while(is_served).count() {
            for run in claims[..count].chunk_by(|one, next| one.domain() == next.domain()) {
                state.demands.entry(run[0].domain()).or_default().count(owner.keeper, 1);
            }
            let since =
                Instant::from_nanos(now.as_nanos().saturating_sub(waited.as_nanos() as u64));
            state.table.acquire(owner, request, &claims[..count], manner, since);
        }
    }

    fn hear_of_holding(&self, domain: Domain, owner: Owner, blockade: Option<Blockade>) {
        let total = self.change(|state| {
            let Some(ledger) = state.ledgers.get_mut(&owner.number) else {
                self.runtime.probe("locks: released what a locker that is gone was left with");
                self.release_in(state, domain, owner, None);
                return None;
            };
            let blockade = blockade.filter(|_| !state.expiries.contains_key(&owner.number));
            let (total, session) = (ledger.blame.add(blockade?, self.runtime.now()), owner.session);
            if session.origin == self.me {
                return Some(total);
            }
            let term = state.masters.get(&domain)?.term;
            self.send(session.origin, domain, term, Message::Blame(session, total));
            None
        });
        total.into_iter().for_each(|total| self.blame(owner.session, total));
    }

    fn blame(&self, session: SessionId, total: Blockade) {
        if let Some(tell) = self.on_blockade.get() {
            tell(session, total);
        }
    }

    /// Tells the domain's master. If that is another member, returns its receipt.
    pub fn release_in(
        &self,
        state: &mut State,
        domain: Domain,
        owner: Owner,
        claims: Option<Vec<Claim>>,
    ) -> Option<oneshot::Receiver<()>> {
        let master = *state.masters.get(&domain)?;
        if master.member != self.me {
            let message = |receipt| Message::Release { owner, claims, receipt };
            return Some(self.send_for_receipt(state, (domain, master), message));
        }
        match claims {
            Some(claims) => state.table.release(owner, &claims),
            None => state.table.release_all(owner, Some(domain)),
        }
        None
    }

    pub fn send_for_receipt(
        &self,
        state: &mut State,
        (domain, master): (Domain, Master),
        message: impl FnOnce(u64) -> Message,
    ) -> oneshot::Receiver<()> {
        let (number, (sender, receipt)) = (state.new_number(), oneshot::channel());
        state.receipts.insert(number, (domain, sender));
        self.send(master.member, domain, master.term, message(number));
        receipt
    }

    async fn tend(self: Arc<Self>) {
        let mut last = self.runtime.now();
        for tick in (0..TICKS_PER_REVIEW).cycle() {
            if self.runtime.timeout(TICK, self.database.evicted()).await.is_ok() {
                return;
            }
            // A failure is no holder's fault, nor is a pause of this process that makes a tick late.
            let now = self.runtime.now();
            let span = (now - std::mem::replace(&mut last, now)).min(2 * TICK);
            let is_excused = self.database.forest().pages().sees_a_failure();
            let blockades = self.change(|state| {
                self.end_intents(state, now);
                state.table.review_passes(now);
                state.table.blame(if is_excused { Duration::ZERO } else { span })
            });
            for (owner, blockade) in blockades {
                self.ask_keeper(Domain::of(&blockade.lock), owner, Some(blockade));
            }
            if tick == 0 {
                let holders = self.state.lock_busy().table.holders();
                holders
                    .into_iter()
                    .for_each(|(owner, domain)| self.ask_keeper(domain, owner, None));
                self.review_domains();
            }
        }
    }

    /// A hub may have handed locks to an origin that never heard of it, and so would never release them.
    fn ask_keeper(&self, domain: Domain, owner: Owner, blockade: Option<Blockade>) {
        if owner.keeper == self.me {
            self.hear_of_holding(domain, owner, blockade);
        } else if let Some(master) = self.state.lock_busy().masters.get(&domain) {
            self.send(owner.keeper, domain, master.term, Message::Holding(owner, blockade));
        }
    }

    /// Vacates the idle domains, and sends the others after their homes or their users.
    fn review_domains(&self) {
        let now = self.runtime.now();
        let is_hasty = self.runtime.buggify("locks: vacate a domain as soon as it is free");
        // An earlier release would send a domain straight back.
        let may_leave_home = self.database.membership().look_at_view(|view| view.level)
            >= Level::V0_6
            && !self.runtime.planted(Bug("LocksStayAtHome"));
        let state = &mut *self.state.lock_busy();
        let in_use = state.table.domains_in_use();
        for (&domain, master) in state.masters.iter_mut().filter(|it| it.1.serves_here) {
            let take = |it: &Mastered| (it.take_watch(), it.take_notes());
            let (is_watched, notes) =
                self.digest.slots().served(domain).map(take).unwrap_or_default();
            let (demand, home) = (state.demands.entry(domain).or_default(), self.heir(domain));
            demand.count(self.me, notes);
            let next =
                Some(demand.review(self.me, home)).filter(|_| may_leave_home).unwrap_or(home);
            let is_used = is_watched || in_use.contains(&domain);
            if is_used {
                master.used_at = now;
            }
            let limit = if master.passes < COSTLY_PASSES { IDLE_LIMIT } else { COSTLY_IDLE_LIMIT };
            if !is_used && (is_hasty || now - master.used_at >= limit) {
                self.runtime.probe("locks: vacated an idle domain");
                master.serves_here = false;
                self.masters.vacate(domain, master.term);
            } else if next != self.me {
                self.runtime.probe(match next == home {
                    true => "locks: a domain followed its home",
                    false => "locks: a domain went to its sole user",
                });
                self.masters.hand_over(domain, master.term, next);
            }
        }
    }
}

fn holdings_in(state: &State, domain: Domain) -> Vec<(Owner, Vec<Claim>)> {
    let ledgers = state.ledgers.values().filter(|ledger| ledger.domains.contains(&domain));
    ledgers.map(|it| (it.owner, it.claims().filter(|it| it.domain() == domain).collect())).collect()
}

impl Service for Shared {
    const KIND: Kind = Kind::Locks;
    type Domain = Domain;
    type Report = (Reading, Vec<(Owner, Vec<Claim>)>);
    type Message = (Reading, Message);

    fn adopt(&self, domain: Domain, Mastership { term, master }: Mastership) -> Self::Report {
        self.change(|state| {
            // Commits must stop trusting the slots before those lose their holders.
            let slots = &mut *self.digest.slots_mut();
            slots.adopt(domain, master.is_some());
            if let Some(member) = master {
                let new = Master {
                    member,
                    term,
                    serves_here: false,
                    used_at: self.runtime.now(),
                    passes: 0,
                };
                if state.masters.insert(domain, new).is_none() {
                    self.digest.taken.add(domain);
                }
            } else if state.masters.remove(&domain).is_some() {
                self.digest.taken.remove(domain);
            }
            state.table.drop_domain(domain);
            state.demands.remove(&domain);
            state.receipts.retain(|_, receipt| receipt.0 != domain);
            for ledger in state.ledgers.values_mut() {
                ledger.ask_again_in(domain);
            }
            (self.clock().reading(), holdings_in(state, domain))
        })
    }

    fn serve(&self, domain: Domain, term: Term, reports: Vec<(Member, Self::Report)>) {
        reports.iter().for_each(|(_, (reading, _))| self.clock().observe(*reading));
        self.change(|state| {
            let master = state.masters.get_mut(&domain).filter(|master| master.term == term);
            master.expect("invariant 2: a term is adopted before it is served").serves_here = true;
            let forgets = self.runtime.planted(Bug("NewMasterForgetsLocks"));
            let of_others = reports.into_iter().filter(|it| it.0 != self.me && !forgets);
            // This member sends itself no releases, so its own report may be out of date.
            let own = holdings_in(state, domain);
            for (owner, claims) in of_others.flat_map(|(_, (_, holdings))| holdings).chain(own) {
                for claim in &claims {
                    self.runtime.probe("locks: restored a lock from its holder");
                    state.table.restore(owner, claim);
                }
            }
            let slots = &mut *self.digest.slots_mut();
            slots.serve(domain);
            state.table.effects.changes.drain(..).for_each(|change| slots.apply(change));
            state.ledgers.values_mut().for_each(|ledger| ledger.ask_again_in(domain));
        });
    }

    fn receive(&self, from: Member, domain: Domain, term: Term, (reading, message): Self::Message) {
        self.clock().observe(reading);
        let acknowledge = |receipt| self.send(from, domain, term, Message::Receipt(receipt));
        match message {
            Message::Acquire { owner, request, claims, terms, manner, waited } => {
                self.change(|state| {
                    if !state.forgotten.contains(owner.keeper) {
                        self.acquire(state, (owner, request), (&claims, &terms), (manner, waited));
                    }
                })
            }
            Message::Verdict { locker, request, verdict } => {
                if let Some(ledger) = self.state.lock_busy().ledgers.get_mut(&locker) {
                    ledger.hear(request, verdict);
                }
            }
            Message::Release { owner, claims, receipt } => {
                self.change(|state| self.release_in(state, domain, owner, claims));
                acknowledge(receipt);
            }
            Message::Transfer { from, to, claims, receipt } => {
                if self.change(|state| state.transfer(from, to, &claims)) {
                    acknowledge(receipt);
                }
            }
            Message::Receipt(number) => {
                let receipt = self.state.lock_busy().receipts.remove(&number);
                receipt.into_iter().for_each(|(_, sender)| _ = sender.send(()));
            }
            Message::Blame(session, total) => self.blame(session, total),
            Message::Dismiss(session) => self.change(|state| state.table.dismiss(session)),
            Message::Holding(owner, blockade) => self.hear_of_holding(domain, owner, blockade),
        }
    }

    fn forget(&self, gone: &Gone) {
        self.change(|state| {
            state.forgotten = gone.clone();
            state.abandoned.retain(|it| !gone.contains(it.0));
            state.table.drop_owners(|owner| gone.contains(owner.keeper));
        });
    }

    fn heir(&self, domain: Domain) -> Member {
        match domain {
            Domain::Tree(tree) => self.database.home_to_be(tree),
            Domain::Advisory => self.database.hub_to_be(),
        }
    }
}

impl State {
    /// As a master. Returns false if the giver's locks have been freed meanwhile.
    pub fn transfer(&mut self, from: Owner, to: Owner, claims: &[Claim]) -> bool {
        let is_alive = !self.forgotten.contains(from.keeper);
        match is_alive && !self.forgotten.contains(to.keeper) {
            true => self.table.transfer(from, to, claims),
            false => self.table.release(from, claims),
        }
        is_alive
    }
}
