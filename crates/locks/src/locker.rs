//! One owner's handle: asking for locks, giving them up, and handing them to its origin.

use std::sync::Arc;
use std::time::Duration;

use conclave_masters::{Service, Term};
use conclave_runtime::{Bug, BusyMutex, Instant};
use conclave_transaction::{Lock, LockKind, LockMode, Note, SessionId, Tenure, TreeId};
use conclave_types::{HashMap, HashSet, Member};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tokio::sync::{Notify, oneshot};

use crate::Locks;
use crate::claim::{Claim, Domain, Manner, Modes, Owner};
use crate::ledger::{Ledger, Request, first_request, repeat};
use crate::message::{Message, Terms};
use crate::service::{Shared, State};
use crate::table::Verdict;

/// In one request.
const CLAIMS_MAX: usize = 1024;

/// The locks of one transaction on one member, or those of a session. Dropping it releases them.
pub struct Locker {
    shared: Arc<Shared>,
    owner: Owner,
    answered: Arc<Notify>,
}

/// How claims came to be held, from the least eventful.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Taken {
    /// They were held already, or are passes that nobody needs.
    Before,
    AtOnce,
    /// After a message or a wait, so what was read before may well have changed.
    Later,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// To one that only tries.
    Taken,
    Deadlock,
    /// A failure has blocked the holder.
    Dismissed,
    /// No master could be found.
    Unavailable,
}

/// Locks that a hub has handed to their origin, with the terms in which it did.
#[derive(Default, Serialize, Deserialize)]
pub struct Grants(Vec<(Domain, Term, Vec<Claim>)>);

/// Locks that are on their way back. They arrive whether or not this is awaited.
#[derive(Default)]
pub struct Release(SmallVec<[oneshot::Receiver<()>; 2]>);

enum Next {
    Done,
    Wait,
    /// A request has been made, and may have been answered already.
    Look,
    FindMaster(Domain),
    Refused(Refusal),
}

impl Grants {
    pub fn has_rows(&self) -> bool {
        self.0.iter().flat_map(|it| &it.2).any(|claim| claim.lock.is_of_row_or_key())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Release {
    pub fn is_done(&self) -> bool {
        self.0.is_empty()
    }

    pub fn and(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }

    /// Returns once others can have the locks: their master has said so, or is master no more.
    pub async fn done(self) {
        for receipt in self.0 {
            _ = receipt.await;
        }
    }
}

impl Locks {
    /// For a transaction of that session, which may be another member's.
    pub fn for_transaction(&self, session: SessionId) -> Locker {
        self.locker(session, false)
    }

    pub fn for_session(&self, session: SessionId) -> Locker {
        self.locker(session, true)
    }

    fn locker(&self, session: SessionId, is_of_session: bool) -> Locker {
        let (state, answered) = (&mut *self.0.state.lock_busy(), Arc::new(Notify::new()));
        let owner = Owner { number: state.new_number(), keeper: self.0.me, session, is_of_session };
        state.ledgers.insert(owner.number, Ledger::new(owner, answered.clone()));
        Locker { shared: self.0.clone(), owner, answered }
    }

    /// For a hub on which that locker's transaction has committed durably. What is mastered here passes on at
    /// once, and need not wait for the origin's word.
    pub fn release_committed(&self, session: SessionId, locker: u64) {
        if !self.0.runtime.planted(Bug("HubKeepsCommittedLocks")) {
            self.0.change(|state| state.table.release_all(principal(session, locker), None));
        }
    }
}

fn principal(session: SessionId, number: u64) -> Owner {
    Owner { number, keeper: session.origin, session, is_of_session: false }
}

/// In the order of the domains.
fn by_domain(claims: impl IntoIterator<Item = Claim>) -> SmallVec<[(Domain, Vec<Claim>); 2]> {
    let mut groups = SmallVec::<[(_, Vec<_>); 2]>::new();
    for claim in claims {
        match groups.binary_search_by_key(&claim.domain(), |it| it.0) {
            Ok(at) => groups[at].1.push(claim),
            Err(at) => groups.insert(at, (claim.domain(), vec![claim])),
        }
    }
    groups
}

/// When the intents of one locker end.
pub(crate) struct Expiry {
    lifetime: Duration,
    ends: HashMap<Lock, Instant>,
}

impl Shared {
    /// Those that have [expired](Locker::expire_after). Their lockers stay in any queue.
    pub(crate) fn end_intents(&self, state: &mut State, now: Instant) {
        if self.runtime.planted(Bug("IntentsNeverEnd")) {
            return;
        }
        let mut ended = Vec::new();
        for (number, Expiry { lifetime, ends }) in &mut state.expiries {
            let ledger = state.ledgers.get_mut(number).expect("an expiry ends with its ledger");
            let is_due =
                |it: &Claim| *ends.entry(it.lock.clone()).or_insert(now + *lifetime) <= now;
            let due = Vec::from_iter(ledger.claims().filter(is_due));
            due.iter().for_each(|claim| ledger.remove(claim));
            ledger.untold.clear();
            ended.extend(by_domain(due).into_iter().map(|it| (ledger.owner, it)));
        }
        for (owner, (domain, claims)) in ended {
            self.release_in(state, domain, owner, Some(claims));
        }
    }
}

impl Locker {
    /// For one that takes only intents or turns, each once: each is released so long after its grant, and nobody is blamed for them.
    pub fn expire_after(&self, lifetime: Duration) {
        let expiry = Expiry { lifetime, ends: HashMap::default() };
        self.shared.state.lock_busy().expiries.insert(self.owner.number, expiry);
    }

    /// Names it to other members, together with this one.
    pub fn number(&self) -> u64 {
        self.owner.number
    }

    fn ledger<'a>(&self, state: &'a mut State) -> &'a mut Ledger {
        state.ledgers.get_mut(&self.owner.number).expect("a ledger lasts as long as its locker")
    }

    /// Whether it has gained any since it last settled.
    pub fn has_untold(&self) -> bool {
        !self.ledger(&mut self.shared.state.lock_busy()).untold.is_empty()
    }

    /// Whether it has had to wait for a holder, so that others are probably waiting for it in turn.
    pub fn has_waited(&self) -> bool {
        self.waits() > 0
    }

    /// How often it has.
    pub fn waits(&self) -> u32 {
        self.ledger(&mut self.shared.state.lock_busy()).waits
    }

    /// [`Self::take`], if that ends without a wait or a message's return. Otherwise that goes on from here.
    pub fn take_at_once(
        &self,
        mut claims: &[Claim],
        manner: Manner,
    ) -> Option<Result<Taken, Refusal>> {
        let mut taken = self.shared.masters.is_loaded().then_some(Taken::Before)?;
        let state = &mut *self.shared.state.lock_busy();
        loop {
            let next = self.step(state, &mut claims, manner);
            self.shared.carry_out(state);
            match next {
                Next::Done => return Some(Ok(taken)),
                Next::Refused(refusal) => return Some(Err(refusal)),
                Next::Look => taken = Taken::AtOnce,
                Next::Wait | Next::FindMaster(_) => return None,
            }
        }
    }

    /// Takes the claims, in order. After a refusal it keeps those before. If the future is dropped, the locker stays
    /// in its queue until it [withdraws](Self::withdraw), and the next call goes on from that place.
    pub async fn take(&self, mut claims: &[Claim], manner: Manner) -> Result<Taken, Refusal> {
        let (shared, mut taken) = (&*self.shared, Taken::Before);
        shared.masters.loaded().await.map_err(|_| Refusal::Unavailable)?;
        loop {
            match shared.change(|state| self.step(state, &mut claims, manner)) {
                Next::Done => return Ok(taken),
                Next::Refused(refusal) => return Err(refusal),
                Next::Look => taken = taken.max(Taken::AtOnce),
                Next::Wait => {
                    self.answered.notified().await;
                    taken = Taken::Later;
                }
                Next::FindMaster(domain) => {
                    let found = shared.masters.find(domain, shared.heir(domain)).await;
                    taken = found.map(|_| Taken::Later).map_err(|_| Refusal::Unavailable)?;
                }
            }
        }
    }

    /// Leaves the claims that are still wanted, and asks for them unless it has.
    fn step(&self, state: &mut State, claims: &mut &[Claim], manner: Manner) -> Next {
        let ledger = &state.ledgers[&self.owner.number];
        let is_wanted = |it: &Claim| {
            !ledger.has(it) && (!it.modes.has_passes() || state.masters.contains_key(&it.domain()))
        };
        *claims = &claims[claims.iter().take_while(|it| !is_wanted(it)).count()..];
        let Some(first) = claims.first() else { return Next::Done };
        let is_same = |it: &&Request| it.claims[0] == *first && it.manner == manner;
        let refusal = match ledger.request.as_ref().filter(is_same).map(|it| &it.verdict) {
            Some(None) => return Next::Wait,
            Some(Some(Verdict::Taken)) => Some(Refusal::Taken),
            Some(Some(Verdict::Deadlock)) => Some(Refusal::Deadlock),
            Some(Some(Verdict::Dismissed)) => Some(Refusal::Dismissed),
            _ => None,
        };
        if let Some(refusal) = refusal {
            self.ledger(state).request = None;
            return Next::Refused(refusal);
        }
        let Some(&master) = state.masters.get(&first.domain()) else {
            return Next::FindMaster(first.domain());
        };
        let mut terms = Terms::new();
        let shares_master = |claim: &&Claim| {
            let own = state.masters.get(&claim.domain()).filter(|it| it.member == master.member);
            let term = own.map(|own| (claim.domain(), own.term));
            terms.extend(term.filter(|term| !terms.contains(term)));
            own.is_some()
        };
        let wanted = claims.iter().filter(|it| is_wanted(it)).take(CLAIMS_MAX);
        let claims = Vec::from_iter(wanted.take_while(shares_master).cloned());
        let now = self.shared.runtime.now();
        let earlier = ledger.request.as_ref().filter(|it| it.claims[0] == *first);
        let since = earlier.map_or(now, |it| it.since);
        let waited = now - since;
        let repeated = earlier
            .filter(|it| it.verdict == Some(Verdict::AskAgain))
            .and_then(|it| repeat(it.number));
        self.withdraw_in(state);
        let (owner, number) =
            (self.owner, repeated.unwrap_or_else(|| first_request(state.new_number())));
        if master.member == self.shared.me {
            self.shared.acquire(state, (owner, number), (&claims, &terms), (manner, waited));
        } else {
            let (claims, terms) = (claims.clone(), terms.clone());
            let message =
                Message::Acquire { owner, request: number, claims, terms, manner, waited };
            self.shared.send(master.member, first.domain(), master.term, message);
        }
        let ledger = self.ledger(state);
        terms.iter().for_each(|it| ledger.note_domain(it.0));
        ledger.request = Some(Request { number, claims, terms, manner, since, verdict: None });
        Next::Look
    }

    /// Waits for the verdict on what it has last asked for, if there is none yet. Returns whether it has waited.
    pub async fn verdict(&self) -> bool {
        let is_waiting = || {
            let state = &mut *self.shared.state.lock_busy();
            self.ledger(state).request.as_ref().is_some_and(|request| request.verdict.is_none())
        };
        let mut has_waited = false;
        while is_waiting() {
            self.answered.notified().await;
            has_waited = true;
        }
        has_waited
    }

    pub fn has(&self, claim: &Claim) -> bool {
        self.ledger(&mut self.shared.state.lock_busy()).has(claim)
    }

    /// Those of the notes for which it has neither the lock nor a pass.
    pub fn lacking<'a>(&self, notes: impl Iterator<Item = &'a Note>) -> Vec<Note> {
        let state = &mut *self.shared.state.lock_busy();
        let ledger = self.ledger(state);
        notes.filter(|note| !ledger.covers(note)).cloned().collect()
    }

    /// Closes a tree's gate, and returns the locks that other sessions have behind it.
    pub async fn close_gate(&self, tree: TreeId) -> Result<Vec<Claim>, Refusal> {
        let gate = Claim::pass(Lock::gate(tree), LockMode::Exclusive);
        self.release(vec![gate.clone()]);
        self.take(&[gate], Manner::default()).await?;
        let state = &mut *self.shared.state.lock_busy();
        Ok(match self.ledger(state).request.take().and_then(|request| request.verdict) {
            Some(Verdict::Behind(claims)) => claims,
            _ => Vec::new(),
        })
    }

    pub fn open_gates(&self) {
        self.release_chosen(|ledger| {
            ledger.untold.retain(|claim| claim.lock.kind != LockKind::Gate);
            ledger.claims().filter(|claim| claim.lock.kind == LockKind::Gate).collect()
        });
    }

    /// Leaves the queue that it is in.
    pub fn withdraw(&self) -> Release {
        self.shared.change(|state| self.withdraw_in(state))
    }

    /// A grant may be on its way, or have been ignored, so all that was asked for is released.
    fn withdraw_in(&self, state: &mut State) -> Release {
        let ledger = self.ledger(state);
        match ledger.request.take() {
            Some(Request { mut claims, verdict: None | Some(Verdict::AskAgain), .. }) => {
                claims.retain(|claim| !ledger.has(claim));
                self.tell_masters(state, claims)
            }
            _ => Release::default(),
        }
    }

    fn tell_masters(&self, state: &mut State, claims: Vec<Claim>) -> Release {
        let tell =
            |(domain, claims)| self.shared.release_in(state, domain, self.owner, Some(claims));
        Release(by_domain(claims).into_iter().filter_map(tell).collect())
    }

    fn release_chosen(&self, choose: impl FnOnce(&mut Ledger) -> Vec<Claim>) -> Release {
        self.shared.change(|state| {
            let withdrawn = self.withdraw_in(state);
            let ledger = self.ledger(state);
            let claims = choose(ledger);
            claims.iter().for_each(|claim| ledger.remove(claim));
            withdrawn.and(self.tell_masters(state, claims))
        })
    }

    /// Like all that release, it also withdraws.
    pub fn release(&self, claims: Vec<Claim>) -> Release {
        self.release_chosen(|ledger| {
            // Both may have thousands, and the whole instance's locks wait meanwhile.
            if !ledger.untold.is_empty() {
                let released = HashSet::from_iter(&claims);
                ledger.untold.retain(|claim| !released.contains(claim));
            }
            claims
        })
    }

    /// Releases all that it has gained since it last settled.
    pub fn release_untold(&self) -> Release {
        self.release_chosen(|ledger| std::mem::take(&mut ledger.untold))
    }

    /// The same, but for the locks of these notes.
    pub fn release_unnoted(&self, notes: &[Note]) -> Release {
        let noted = HashSet::from_iter(notes.iter().map(|note| (&note.lock, note.mode)));
        let is_unnoted =
            |it: &mut Claim| !it.modes.iter().any(|mode| noted.contains(&(&it.lock, mode)));
        self.release_chosen(|ledger| ledger.untold.extract_if(.., is_unnoted).collect())
    }

    /// For when answers leave: keeps only what lasting notes ask for. Unless these `are_all` the notes, they
    /// are those since it last settled, and what it had then stays.
    pub fn settle(&self, notes: &[Note], are_all: bool) -> Release {
        let mut noted = SmallVec::<[_; 4]>::from_iter(
            notes.iter().filter(|note| note.tenure == Tenure::Lasting),
        );
        noted.sort_unstable_by_key(|note| &note.lock);
        let modes_of = |lock: &Lock| {
            let same = noted[noted.partition_point(|it| it.lock < *lock)..]
                .iter()
                .take_while(|it| it.lock == *lock);
            same.fold(Modes::default(), |all, it| all.with(Modes::real(it.mode)))
        };
        self.release_chosen(|ledger| {
            let untold = std::mem::take(&mut ledger.untold);
            let mut surplus = if are_all { ledger.claims().collect() } else { untold };
            surplus.retain_mut(|it| {
                it.modes = it.modes.without(modes_of(&it.lock));
                !it.modes.is_empty()
            });
            surplus
        })
    }

    /// For a transaction that `hub` has committed and [released](Locks::release_committed): that need not be told again.
    pub fn forget_released(&self, hub: Member) {
        let State { masters, ledgers, .. } = &mut *self.shared.state.lock_busy();
        let ledger =
            ledgers.get_mut(&self.owner.number).expect("a ledger lasts as long as its locker");
        // What it has asked for itself may reach the hub after the commit.
        if ledger.has_met_roll_call || ledger.request.is_some() {
            return;
        }
        let is_elsewhere = |domain| masters.get(&domain).is_none_or(|it| it.member != hub);
        ledger.domains.retain(|domain| is_elsewhere(*domain));
        let Ledger { held, untold, domains, .. } = ledger;
        held.retain(|lock, _| domains.contains(&Domain::of(lock)));
        untold.retain(|claim| domains.contains(&claim.domain()));
    }

    pub fn release_all(&self) -> Release {
        self.shared.change(|state| self.release_all_in(state))
    }

    fn release_all_in(&self, state: &mut State) -> Release {
        let empty = Ledger::new(self.owner, self.answered.clone());
        let domains = std::mem::replace(self.ledger(state), empty).domains.into_iter();
        Release(
            domains.filter_map(|it| self.shared.release_in(state, it, self.owner, None)).collect(),
        )
    }

    /// For a transaction that a failure has blocked: fails those that wait for its rows, which would
    /// otherwise be blocked for as long each, one after another.
    pub fn dismiss_waiters(&self) {
        self.shared.change(|state| {
            state.table.dismiss(self.owner.session);
            for domain in self.ledger(state).domains.clone() {
                if let Some(it) =
                    state.masters.get(&domain).filter(|it| it.member != self.shared.me)
                {
                    let message = Message::Dismiss(self.owner.session);
                    self.shared.send(it.member, domain, it.term, message);
                }
            }
        });
    }

    /// For a hub that has settled: gives all its locks to that locker of the session's origin, so that they outlast
    /// the hub. Returns nothing if a master has changed meanwhile. The locks must then be taken again.
    pub async fn hand_over(&self, locker: u64) -> Option<Grants> {
        let (from, to) = (self.owner, principal(self.owner.session, locker));
        let (mut grants, mut receipts, mut is_whole) = (Vec::new(), Vec::new(), true);
        self.shared.change(|state| {
            let ledger = self.ledger(state);
            let groups = by_domain(ledger.claims());
            ledger.held.clear();
            for (domain, claims) in groups {
                // Only an evicted member can have a lock in a domain that is vacant.
                let Some(&master) = state.masters.get(&domain) else { return is_whole = false };
                if master.member == self.shared.me {
                    is_whole &= master.serves_here && state.transfer(from, to, &claims);
                } else {
                    let message =
                        |receipt| Message::Transfer { from, to, claims: claims.clone(), receipt };
                    receipts.push(self.shared.send_for_receipt(state, (domain, master), message));
                }
                grants.push((domain, master.term, claims));
            }
        });
        for receipt in receipts {
            is_whole &= receipt.await.is_ok();
        }
        is_whole.then_some(Grants(grants))
    }

    /// Enters what a hub has handed over. Returns false if some came too late for a roll call, and are lost.
    pub fn accept(&self, Grants(grants): Grants) -> bool {
        let state = &mut *self.shared.state.lock_busy();
        grants.into_iter().fold(true, |is_whole, (domain, term, claims)| {
            let is_current = state.masters.get(&domain).is_some_and(|it| it.term == term);
            let ledger = self.ledger(state);
            claims.iter().filter(|_| is_current).for_each(|claim| _ = ledger.add(claim));
            is_whole && is_current
        })
    }
}

impl Drop for Locker {
    fn drop(&mut self) {
        self.shared.change(|state| {
            self.release_all_in(state);
            state.ledgers.remove(&self.owner.number);
            state.expiries.remove(&self.owner.number);
        });
    }
}
