//! A master's table of locks. It takes requests and time, and leaves what follows in [`Table::effects`].

mod queue;
#[cfg(test)]
mod tests;
mod waits;

use conclave_runtime::Instant;
use conclave_transaction::{Lock, LockKind, LockMode, SessionId, TreeId};
use conclave_types::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::queue::{Queue, Waiter};
use self::waits::Awaited;
pub use self::waits::Blockade;
use crate::claim::{Claim, Domain, INTENT, Manner, Modes, Owner};
use crate::slots::{Change, slot_of};

/// A waiting commit counts for so many others when rows are handed on.
const WEIGHT_OF_PASS: u64 = 8;

/// Room for those of a payment, so that no map grows from one of its statements to the next.
pub(crate) const USUAL_LOCKS: usize = 14;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// So many of the first claims are granted.
    Granted(usize),
    /// The first is granted, after a wait.
    HandedOn,
    /// A gate is granted, and other sessions have these locks behind it.
    Behind(Vec<Claim>),
    /// To one that only tries.
    Taken,
    /// The gate that it waited at has opened.
    AskAgain,
    Deadlock,
    /// A failure has blocked the holder.
    Dismissed,
}

pub(crate) struct Reply {
    pub owner: Owner,
    pub request: u64,
    pub domain: Domain,
    pub verdict: Verdict,
}

/// The slots must have the changes before anybody hears the replies.
#[derive(Default)]
pub(crate) struct Effects {
    pub changes: Vec<Change>,
    pub replies: Vec<Reply>,
}

#[derive(Default)]
pub(crate) struct Table {
    queues: HashMap<Lock, Queue>,
    /// The locks that somebody waits for.
    contended: HashSet<Lock>,
    holdings: HashMap<Owner, HashSet<Lock>>,
    /// An owner waits for one lock at a time, and a session seldom has two owners that wait.
    waits: HashMap<SessionId, SmallVec<[Awaited; 1]>>,
    gates: usize,
    pub effects: Effects,
}

fn new_holding() -> HashSet<Lock> {
    HashSet::with_capacity_and_hasher(USUAL_LOCKS, Default::default())
}

impl Table {
    /// Grants the claims in order, as far as that takes no wait. The owner waits only for the first.
    pub fn acquire(
        &mut self,
        owner: Owner,
        request: u64,
        claims: &[Claim],
        manner: Manner,
        since: Instant,
    ) {
        if self.wait_of(owner).is_some_and(|wait| wait.request > request) {
            return;
        }
        self.stop_waiting(owner);
        let waiter = |modes: Modes| {
            let weight = if modes.has_passes() { WEIGHT_OF_PASS } else { 1 };
            Waiter { owner, request, modes, opponents: modes.opponents(), manner, weight, since }
        };
        let is_granted = |claim: &&Claim| {
            let mut asker = waiter(claim.modes);
            if self.passes_intents(claim, &asker) {
                asker.opponents = asker.opponents.without(Modes::real(INTENT));
            }
            self.try_grant(claim, &asker)
        };
        let count = claims.iter().take_while(is_granted).count();
        let first = &claims[0];
        let verdict = match count {
            1.. if first.lock.kind == LockKind::Gate => {
                Verdict::Behind(self.behind_gate(first.lock.tree, owner.session))
            }
            1.. => Verdict::Granted(count),
            // That is over in a moment, and says nothing of the row, so even one that only tries waits.
            0 if let Some(gate) = self.closed_gate(first, owner.session) => {
                return self.enqueue(gate, waiter(Modes::real(LockMode::Share)));
            }
            0 if manner.only_tries => Verdict::Taken,
            0 => return self.enqueue(first.lock.clone(), waiter(first.modes)),
        };
        self.effects.replies.push(Reply { owner, request, domain: first.domain(), verdict });
    }

    /// One who only tries must not find a row taken that would be free in PostgreSQL, nor have to wait to change it afterwards.
    fn passes_intents(&self, claim: &Claim, asker: &Waiter) -> bool {
        let intent = Modes::real(INTENT);
        let has_passed = |(holder, modes): &(Owner, Modes)| {
            holder.session == asker.owner.session
                && !modes.without(intent).and(intent.opponents()).is_empty()
        };
        claim.lock.kind == LockKind::Row
            && (asker.manner.only_tries
                || self.queues.get(&claim.lock).is_some_and(|it| it.holders.iter().any(has_passed)))
    }

    fn has_only_intent(&self, owner: Owner, lock: &Lock) -> bool {
        lock.kind == LockKind::Row
            && self.queues[lock].holders.contains(&(owner, Modes::real(INTENT)))
    }

    fn try_grant(&mut self, claim: &Claim, waiter: &Waiter) -> bool {
        let is_in_order = !claim.lock.is_of_row_or_key();
        let is_free = self.closed_gate(claim, waiter.owner.session).is_none()
            && self.queues.get(&claim.lock).is_none_or(|it| it.admits(waiter, is_in_order));
        if is_free {
            self.restore(waiter.owner, claim);
        }
        is_free
    }

    fn closed_gate(&self, claim: &Claim, session: SessionId) -> Option<Lock> {
        let is_behind =
            self.gates > 0 && claim.lock.is_of_row_or_key() && !claim.modes.has_passes();
        let gate = is_behind.then(|| Lock::gate(claim.lock.tree))?;
        let opponents = Modes::real(LockMode::Share).opponents();
        let is_closed = self.rivals(&gate, session, opponents).next().is_some();
        is_closed.then_some(gate)
    }

    fn behind_gate(&self, tree: TreeId, session: SessionId) -> Vec<Claim> {
        let behind = self.queues.iter().filter(|it| it.0.tree == tree && it.0.is_of_row_or_key());
        let of_others = |(lock, queue): (&Lock, &Queue)| {
            let others = queue.holders.iter().filter(|it| it.0.session != session);
            let modes = others.fold(Modes::default(), |all, it| all.with(it.1.only_real()));
            (!modes.is_empty()).then(|| Claim { lock: lock.clone(), modes })
        };
        behind.filter_map(of_others).collect()
    }

    /// Makes `owner` a holder, whoever else is. At a roll call there may be two: an origin lists its locks until
    /// it hears that its transaction has committed on a hub.
    pub fn restore(&mut self, owner: Owner, Claim { lock, modes }: &Claim) {
        let queue = self.queues.entry(lock.clone()).or_insert_with(|| {
            self.gates += usize::from(lock.kind == LockKind::Gate);
            Queue::default()
        });
        let gained = match self.holdings.entry(owner).or_default().insert(lock.clone()) {
            true => queue.add_newcomer(owner, *modes),
            false => queue.add(owner, *modes),
        };
        self.effects.changes.push(Change::Began(slot_of(lock), gained));
    }

    fn note_holder(&mut self, owner: Owner, lock: &Lock, gained: Modes) {
        self.holdings.entry(owner).or_default().insert(lock.clone());
        self.effects.changes.push(Change::Began(slot_of(lock), gained));
    }

    /// Also ends a wait for one of these.
    pub fn release(&mut self, owner: Owner, claims: &[Claim]) {
        let is_meant = |wait: &Awaited| {
            let is_behind = |it: &Claim| wait.lock == Lock::gate(it.lock.tree);
            let is_same = |it: &Claim| it.lock == wait.lock && it.modes.contains(wait.modes);
            claims.iter().any(|it| is_same(it) || is_behind(it))
        };
        if self.wait_of(owner).is_some_and(is_meant) {
            self.turn_away(owner, Verdict::AskAgain);
        }
        claims.iter().for_each(|claim| _ = self.remove(owner, &claim.lock, Some(claim.modes)));
    }

    /// All that `owner` holds or waits for in the domain, or else anywhere.
    pub fn release_all(&mut self, owner: Owner, domain: Option<Domain>) {
        let is_meant = |lock: &Lock| domain.is_none_or(|it| it == Domain::of(lock));
        if self.wait_of(owner).is_some_and(|wait| is_meant(&wait.lock)) {
            self.stop_waiting(owner);
        }
        let held = self.holdings.get(&owner).into_iter().flatten();
        for lock in Vec::from_iter(held.filter(|it| is_meant(it)).cloned()) {
            self.remove(owner, &lock, None);
        }
    }

    /// Gives the locks to another owner of the same session, with no moment in between.
    pub fn transfer(&mut self, from: Owner, to: Owner, claims: &[Claim]) {
        assert_eq!(from.session, to.session, "invariant 1: a lock stays with its session");
        for claim @ Claim { lock, modes } in claims {
            // Nothing changes for anybody else then, so commits need not be kept off the slots.
            let is_new = self.holdings.get(&to).is_none_or(|it| !it.contains(lock));
            if is_new && self.queues.get_mut(lock).is_some_and(|it| it.rename(from, to, *modes)) {
                self.forget_holding(from, lock);
                self.holdings.entry(to).or_insert_with(new_holding).insert(lock.clone());
                continue;
            }
            self.restore(to, claim);
            let lost = self.remove(from, &claim.lock, Some(claim.modes));
            assert_eq!(lost, claim.modes, "invariant 2: the master has what a ledger has");
        }
    }

    /// Returns the modes that it had.
    fn remove(&mut self, owner: Owner, lock: &Lock, modes: Option<Modes>) -> Modes {
        let Some(queue) = self.queues.get_mut(lock) else { return Modes::default() };
        let (lost, kept) = queue.remove(owner, modes);
        if lost.is_empty() {
            return lost;
        }
        self.effects.changes.push(Change::Ended(slot_of(lock), lost));
        if kept.is_empty() {
            self.forget_holding(owner, lock);
        }
        self.advance(lock);
        lost
    }

    fn forget_holding(&mut self, owner: Owner, lock: &Lock) {
        let locks = self.holdings.get_mut(&owner).expect("a holder is known");
        if locks.remove(lock) && locks.is_empty() {
            self.holdings.remove(&owner);
        }
    }

    /// Must follow whatever may let a waiter go on, or leave a queue empty.
    fn advance(&mut self, lock: &Lock) {
        let queue = self.queues.get_mut(lock).expect("it has just been changed");
        if !queue.waiters.is_empty() {
            for (Waiter { owner, request, .. }, gained) in queue.advance(!lock.is_of_row_or_key()) {
                self.forget_wait(owner);
                let verdict = if lock.kind == LockKind::Gate {
                    self.queue(lock).remove(owner, Some(gained));
                    Verdict::AskAgain
                } else {
                    self.note_holder(owner, lock, gained);
                    Verdict::HandedOn
                };
                let domain = Domain::of(lock);
                self.effects.replies.push(Reply { owner, request, domain, verdict });
            }
        }
        let queue = &self.queues[lock];
        if queue.waiters.is_empty() {
            self.contended.remove(lock);
            if queue.holders.is_empty() {
                self.gates -= usize::from(lock.kind == LockKind::Gate);
                self.queues.remove(lock);
            }
        }
    }

    /// Drops a domain that is no longer mastered here. Its waiters ask the next master by themselves.
    pub fn drop_domain(&mut self, domain: Domain) {
        for lock in
            Vec::from_iter(self.queues.keys().filter(|it| Domain::of(it) == domain).cloned())
        {
            let queue = self.queue(&lock);
            let (waiters, holders) = (std::mem::take(&mut queue.waiters), queue.holders.clone());
            waiters.iter().for_each(|waiter| _ = self.forget_wait(waiter.owner));
            holders.iter().for_each(|holder| _ = self.remove(holder.0, &lock, None));
        }
    }

    /// Drops all that these owners hold or wait for.
    pub fn drop_owners(&mut self, is_meant: impl Fn(&Owner) -> bool) {
        let waiting = self.waits.values().flatten().map(|wait| wait.owner);
        for owner in Vec::from_iter(waiting.filter(&is_meant)) {
            self.stop_waiting(owner);
        }
        for owner in Vec::from_iter(self.holdings.keys().copied().filter(&is_meant)) {
            self.release_all(owner, None);
        }
    }

    /// The holders of other sessions that have any of these modes.
    pub fn rivals(
        &self,
        lock: &Lock,
        session: SessionId,
        modes: Modes,
    ) -> impl Iterator<Item = Owner> + use<'_> {
        self.queues.get(lock).into_iter().flat_map(move |queue| queue.rivals(session, modes))
    }

    /// Those in which somebody waits, or holds more than a pass.
    pub fn domains_in_use(&self) -> HashSet<Domain> {
        let is_used = |queue: &Queue| queue.has_real_holder() || !queue.waiters.is_empty();
        self.queues.iter().filter(|it| is_used(it.1)).map(|it| Domain::of(it.0)).collect()
    }

    /// Each holder, with each domain in which it holds something.
    pub fn holders(&self) -> HashSet<(Owner, Domain)> {
        let all = self.holdings.iter();
        all.flat_map(|(&owner, it)| it.iter().map(move |it| (owner, Domain::of(it)))).collect()
    }

    fn queue(&mut self, lock: &Lock) -> &mut Queue {
        self.queues.get_mut(lock).expect("a lock that is held or awaited has a queue")
    }
}
