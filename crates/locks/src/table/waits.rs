//! Who waits for whom: weights, deadlocks, and who is to blame for a long wait.

use std::time::Duration;

use conclave_runtime::Instant;
use conclave_transaction::{Lock, LockKind, SessionId};
use conclave_types::{HashMap, HashSet};
use serde::{Deserialize, Serialize};

use super::queue::Waiter;
use super::{Reply, Table, Verdict};
use crate::Wait;
use crate::claim::{Domain, Modes, Owner};

/// A new weight is passed along a chain of waits for so many steps.
const CHAIN_MAX: usize = 16;
/// So many of the first, once they have waited so long, get passes for an advisory key one after another.
const TURNS_MAX: usize = 64;
const TURNS_AFTER: Duration = Duration::from_millis(200);
/// So many of those in a waiter's way are named.
const RIVALS_MAX: usize = 256;
/// And so many of those who wait for a holder.
const WAITERS_NAMED: usize = 8;

#[derive(Clone)]
pub(super) struct Awaited {
    pub owner: Owner,
    pub request: u64,
    pub lock: Lock,
    pub modes: Modes,
    may_yield: bool,
}

/// What one transaction's rows and keys have cost others. Time that is spent behind a holder who waits for a
/// row itself counts against that row's holder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Blockade {
    /// One of its locks that is wanted.
    pub lock: Lock,
    /// How long requests have waited behind it, in sum.
    pub waited: Duration,
    /// For how long there have been any.
    pub lasted: Duration,
    /// How much of that is since the last report.
    pub latest: Duration,
    /// How many wait now, and the pids of some.
    pub waiter_count: usize,
    pub waiters: Vec<u32>,
}

impl Awaited {
    /// Whether the session has left the `holder` at a hub, so that its release is on its way. One who may yield
    /// waits such a cycle out by itself.
    fn disowns(&self, holder: Owner) -> bool {
        let origin = self.owner.session.origin;
        !self.may_yield && self.owner.keeper == origin && holder.keeper != origin
    }
}

impl Table {
    pub(super) fn wait_of(&self, owner: Owner) -> Option<&Awaited> {
        self.waits_of(owner.session).find(|wait| wait.owner == owner)
    }

    fn waits_of(&self, session: SessionId) -> impl Iterator<Item = &Awaited> {
        self.waits.get(&session).into_iter().flatten()
    }

    fn blockers(&self, wait: &Awaited) -> impl Iterator<Item = Owner> + use<'_> {
        self.rivals(&wait.lock, wait.owner.session, wait.modes.opponents())
    }

    pub(super) fn enqueue(&mut self, lock: Lock, mut waiter: Waiter) {
        let Waiter { owner, request, modes, manner, .. } = waiter;
        waiter.weight = waiter.weight.saturating_add(self.weight_behind(owner.session));
        let waiters = &mut self.queue(&lock).waiters;
        waiters.insert(waiters.partition_point(|it| it.since <= waiter.since), waiter);
        self.contended.insert(lock.clone());
        let wait = Awaited { owner, request, lock, modes, may_yield: manner.may_yield };
        self.waits.entry(owner.session).or_default().push(wait);
        while let Some(victim) = self.wait_of(owner).and_then(|wait| self.victim_of_cycle(wait)) {
            self.turn_away(victim, Verdict::Deadlock);
        }
        self.pass_weight_on(owner, waiter.weight);
    }

    fn weight_behind(&self, session: SessionId) -> u64 {
        let queues = self.contended.iter().map(|lock| &self.queues[lock]);
        let own = queues.filter(|queue| queue.holders.iter().any(|it| it.0.session == session));
        own.fold(0, |sum, queue| sum.saturating_add(queue.weight()))
    }

    /// A weight is never taken back: nobody behind a holder is served while that waits.
    fn pass_weight_on(&mut self, mut from: Owner, weight: u64) {
        for _ in 0..CHAIN_MAX {
            let holder = self.wait_of(from).and_then(|wait| self.blockers(wait).next());
            let Some(next) = holder.and_then(|it| self.waits_of(it.session).next()).cloned() else {
                return;
            };
            let queue = self.queue(&next.lock);
            let position = queue.position_of(next.owner);
            let own = &mut queue.waiters[position].weight;
            (*own, from) = (own.saturating_add(weight), next.owner);
        }
    }

    /// A cycle can only form as a wait begins. It is broken by one who can let go unseen, or else by the newcomer.
    /// But nobody fails for one that goes through an intent, since that soon ends.
    ///
    /// A session's own locks are left out: it may have unlocked them, in a run whose answers have yet to leave.
    /// Cycles through those, through what is left at a hub, through turns and through other masters are found by a survey.
    fn victim_of_cycle(&self, new: &Awaited) -> Option<Owner> {
        let yielder = |wait: &Awaited| wait.may_yield.then_some(wait.owner);
        let (mut next, mut seen) = (vec![(new, yielder(new), false)], HashSet::default());
        while let Some((wait, victim, will_end)) = next.pop() {
            for holder in self.blockers(wait).filter(|it| !it.is_of_session) {
                let will_end = will_end || self.has_only_intent(holder, &wait.lock);
                if holder.session == new.owner.session
                    && !new.disowns(holder)
                    && (victim.is_some() || !will_end)
                {
                    return victim.or(Some(new.owner));
                }
                let further = (self.waits_of(holder.session))
                    .filter(|it| !it.disowns(holder) && seen.insert((it.owner, will_end)));
                next.extend(further.map(|it| (it, victim.or(yielder(it)), will_end)));
            }
        }
        None
    }

    pub(super) fn forget_wait(&mut self, owner: Owner) -> Option<Awaited> {
        let waits = self.waits.get_mut(&owner.session)?;
        let wait = waits.swap_remove(waits.iter().position(|it| it.owner == owner)?);
        if waits.is_empty() {
            self.waits.remove(&owner.session);
        }
        Some(wait)
    }

    pub(super) fn stop_waiting(&mut self, owner: Owner) -> Option<Awaited> {
        let wait = self.forget_wait(owner)?;
        let queue = self.queue(&wait.lock);
        queue.waiters.remove(queue.position_of(owner));
        self.advance(&wait.lock);
        Some(wait)
    }

    pub(super) fn turn_away(&mut self, owner: Owner, verdict: Verdict) {
        if let Some(Awaited { request, lock, .. }) = self.stop_waiting(owner) {
            self.effects.replies.push(Reply { owner, request, domain: Domain::of(&lock), verdict });
        }
    }

    /// Sends away all who wait for the session's rows and keys.
    pub fn dismiss(&mut self, session: SessionId) {
        let is_behind = |wait: &&Awaited| {
            wait.lock.is_of_row_or_key() && self.blockers(wait).any(|it| it.session == session)
        };
        let behind = self.waits.values().flatten().filter(is_behind).map(|wait| wait.owner);
        Vec::from_iter(behind).into_iter().for_each(|it| self.turn_away(it, Verdict::Dismissed));
    }

    /// Ends the turns of those who wait for passes. They only make way for a moment, and so are in no deadlock.
    ///
    /// Those who have long waited for an advisory key can tell in which order they came, and are served in it.
    pub fn review_passes(&mut self, now: Instant) {
        for lock in Vec::from_iter(self.contended.iter().cloned()) {
            let passes = self.queue(&lock).waiters.iter_mut().filter(|it| it.modes.has_passes());
            for (position, waiter) in passes.enumerate() {
                waiter.manner.jumps_queue = true;
                let has_turn = position < TURNS_MAX && now >= waiter.since + TURNS_AFTER;
                if let Some(mode) =
                    waiter.modes.iter().find(|_| has_turn && lock.kind == LockKind::Advisory)
                {
                    waiter.opponents = Modes::real(mode).opponents();
                }
            }
            self.advance(&lock);
        }
    }

    /// What those whose rows and keys others wait for in the end have cost them in the last `span`.
    pub fn blame(&self, span: Duration) -> HashMap<Owner, Blockade> {
        let mut blockades = HashMap::<Owner, Blockade>::default();
        for lock in self.contended.iter().filter(|lock| lock.is_of_row_or_key()) {
            let waiters = &self.queues[lock].waiters;
            for (owner, lock) in self.culprits(lock) {
                let blockade = blockades.entry(owner).or_insert_with(|| {
                    let (lock, waited, waiters) = (lock.clone(), Duration::ZERO, Vec::new());
                    Blockade { lock, waited, lasted: span, latest: span, waiter_count: 0, waiters }
                });
                blockade.waited += span * waiters.len() as u32;
                blockade.waiter_count += waiters.len();
                let room = WAITERS_NAMED - blockade.waiters.len();
                blockade.waiters.extend(waiters.iter().take(room).map(|it| it.owner.session.pid));
            }
        }
        blockades
    }

    /// The holders at the ends of the chains of waits that begin at `lock`, each with the lock by which it is reached.
    fn culprits<'a>(&'a self, lock: &'a Lock) -> Vec<(Owner, &'a Lock)> {
        let queue = &self.queues[lock];
        let opponents = queue.wanted().opponents();
        let opposing = queue.holders.iter().filter(|it| !it.1.and(opponents).is_empty());
        let mut next = Vec::from_iter(opposing.map(|it| (it.0, lock)));
        let (mut culprits, mut seen) = (Vec::new(), HashSet::default());
        while let Some((holder, lock)) = next.pop() {
            match self.waits_of(holder.session).find(|wait| wait.lock.is_of_row_or_key()) {
                _ if !seen.insert(holder) => {}
                Some(wait) => next.extend(self.blockers(wait).map(|it| (it, &wait.lock))),
                None => culprits.push((holder, lock)),
            }
        }
        culprits
    }

    pub fn waits(&self) -> Vec<Wait> {
        let mut waits = Vec::new();
        for lock in self.contended.iter().filter(|it| !it.is_turn()) {
            let queue = &self.queues[lock];
            for (position, waiter) in queue.waiters.iter().enumerate() {
                let (session, is_for_turn) = (waiter.owner.session, !queue.is_opposed(waiter));
                let ahead = queue.waiters.iter().take(if is_for_turn { position } else { 0 });
                let ahead = ahead.filter(|it| !it.modes.and(waiter.opponents).is_empty());
                let rivals =
                    queue.rivals(session, waiter.opponents).chain(ahead.map(|it| it.owner));
                let owners = Vec::from_iter(rivals.take(RIVALS_MAX));
                let at_origins = owners.iter().filter(|it| it.keeper == it.session.origin);
                let at_origins = HashSet::from_iter(at_origins.map(|it| it.session.pid));
                let rivals = Vec::from_iter(owners.iter().map(|it| it.session.pid));
                waits.push(Wait {
                    pid: session.pid,
                    request: crate::ledger::wait_of(waiter.request),
                    kind: lock.kind,
                    is_at_origin: waiter.owner.keeper == session.origin,
                    rivals_at_hubs: rivals
                        .iter()
                        .copied()
                        .filter(|it| !at_origins.contains(it))
                        .collect(),
                    rivals,
                    is_for_turn,
                });
            }
        }
        waits
    }
}
