//! The holders of one lock, those who wait for it, and who gets it next.
//!
//! Tables and advisory keys are served in order of arrival. For rows that would be slow: a transaction that
//! holds a hot row may stand behind thousands for its second row, while everyone who wants the first stands
//! still. So a row goes to the waiter with the greatest *weight*: itself, and all who wait for it, directly
//! or not. Passes go before all others, since their holders are soon done.

use std::collections::VecDeque;

use conclave_runtime::Instant;
use conclave_transaction::SessionId;
use smallvec::SmallVec;

use crate::claim::{Manner, Modes, Owner};

/// The waiter that came first gets a row once it has been passed over this often.
const PASSED_OVER_MAX: u32 = 7;

#[derive(Default)]
pub(super) struct Queue {
    pub holders: SmallVec<[(Owner, Modes); 1]>,
    /// The modes of all holders together.
    held: Modes,
    pub waiters: VecDeque<Waiter>,
    passed_over: u32,
}

#[derive(Clone, Copy)]
pub(super) struct Waiter {
    pub owner: Owner,
    pub request: u64,
    pub modes: Modes,
    /// What it waits for: at least all that oppose those modes.
    pub opponents: Modes,
    pub manner: Manner,
    pub weight: u64,
    /// When it began to wait, here or at an earlier master.
    pub since: Instant,
}

/// When one that no holder opposes still waits behind an opposing waiter.
#[derive(Clone, Copy)]
struct Turns {
    for_real_locks: bool,
    /// While there are passes already, since an unbroken run of them would starve a real lock.
    for_passes: bool,
}

impl Queue {
    /// The holders of other sessions that have any of these modes.
    pub fn rivals(&self, session: SessionId, modes: Modes) -> impl Iterator<Item = Owner> {
        let holders = if self.held.and(modes).is_empty() { &[][..] } else { &self.holders };
        let is_rival =
            move |it: &&(Owner, Modes)| !it.1.and(modes).is_empty() && it.0.session != session;
        holders.iter().filter(is_rival).map(|it| it.0)
    }

    pub fn is_opposed(&self, waiter: &Waiter) -> bool {
        self.rivals(waiter.owner.session, waiter.opponents).next().is_some()
    }

    pub fn has_real_holder(&self) -> bool {
        !self.held.only_real().is_empty()
    }

    pub fn wanted(&self) -> Modes {
        self.waiters.iter().fold(Modes::default(), |all, waiter| all.with(waiter.modes))
    }

    pub fn weight(&self) -> u64 {
        self.waiters.iter().fold(0, |sum, waiter| sum.saturating_add(waiter.weight))
    }

    /// For one that would be the last in the queue.
    pub fn admits(&self, newcomer: &Waiter, is_in_order: bool) -> bool {
        self.may_go(newcomer, self.wanted(), self.turns(is_in_order))
    }

    fn turns(&self, is_in_order: bool) -> Turns {
        Turns { for_real_locks: is_in_order, for_passes: self.held.has_passes() }
    }

    fn may_go(&self, waiter: &Waiter, ahead: Modes, turns: Turns) -> bool {
        let takes_turns =
            if waiter.modes.has_passes() { turns.for_passes } else { turns.for_real_locks };
        // Those ahead may be waiting for what its session has already.
        let is_holder = || self.holders.iter().any(|it| it.0.session == waiter.owner.session);
        !self.is_opposed(waiter)
            && (!takes_turns
                || waiter.manner.jumps_queue
                || ahead.and(waiter.opponents).is_empty()
                || is_holder())
    }

    /// Returns the modes that are new.
    pub fn add(&mut self, owner: Owner, modes: Modes) -> Modes {
        let Some((_, own)) = self.holders.iter_mut().rfind(|it| it.0 == owner) else {
            return self.add_newcomer(owner, modes);
        };
        self.held = self.held.with(modes);
        modes.without(std::mem::replace(own, own.with(modes)))
    }

    /// The same for one that is known to be no holder. Every open writer of a table is one, so this spares a long search.
    pub fn add_newcomer(&mut self, owner: Owner, modes: Modes) -> Modes {
        self.held = self.held.with(modes);
        self.holders.push((owner, modes));
        modes
    }

    /// Gives all that `from` has to `to`, which is no holder. Returns false, and does nothing, unless it has just these modes.
    pub fn rename(&mut self, from: Owner, to: Owner, modes: Modes) -> bool {
        let holder = self.holders.iter_mut().rfind(|it| it.0 == from).filter(|it| it.1 == modes);
        holder.map(|it| it.0 = to).is_some()
    }

    /// Takes these modes from `owner`, or else all. Returns what it has lost, and what it keeps.
    pub fn remove(&mut self, owner: Owner, modes: Option<Modes>) -> (Modes, Modes) {
        let Some(position) = self.holders.iter().rposition(|it| it.0 == owner) else {
            return Default::default();
        };
        let own = &mut self.holders[position].1;
        let lost = modes.map_or(*own, |modes| own.and(modes));
        *own = own.without(lost);
        let kept = *own;
        if kept.is_empty() {
            self.holders.swap_remove(position);
        }
        // The first other holder usually has the same modes.
        let mut unheld = lost;
        for (_, modes) in &self.holders {
            unheld = unheld.without(*modes);
            if unheld.is_empty() {
                break;
            }
        }
        self.held = self.held.without(unheld);
        (lost, kept)
    }

    /// Makes holders of all who can be. Returns them, each with the modes that are new to it.
    pub fn advance(&mut self, is_in_order: bool) -> SmallVec<[(Waiter, Modes); 1]> {
        let (turns, mut granted) = (self.turns(is_in_order), SmallVec::new());
        if !is_in_order && let Some(next) = self.take_heaviest(turns) {
            granted.push((next, self.add(next.owner, next.modes)));
        }
        let (mut waiters, mut ahead) = (std::mem::take(&mut self.waiters), Modes::default());
        waiters.retain(|waiter| {
            let goes = self.may_go(waiter, ahead, turns);
            match goes {
                true => granted.push((*waiter, self.add(waiter.owner, waiter.modes))),
                false => ahead = ahead.with(waiter.modes),
            }
            !goes
        });
        self.waiters = waiters;
        granted
    }

    fn take_heaviest(&mut self, turns: Turns) -> Option<Waiter> {
        let is_ready = |(_, it): &(usize, &Waiter)| {
            !(self.is_opposed(it) || turns.for_passes && it.modes.has_passes())
        };
        let mut ready = self.waiters.iter().enumerate().filter(is_ready).peekable();
        let first = ready.peek()?.0;
        let heaviest = ready.rev().max_by_key(|(_, it)| (it.modes.has_passes(), it.weight))?.0;
        let position = if self.passed_over < PASSED_OVER_MAX { heaviest } else { first };
        self.passed_over = if position == first { 0 } else { self.passed_over + 1 };
        self.waiters.remove(position)
    }

    /// Those who are looked for have usually just come.
    pub fn position_of(&self, owner: Owner) -> usize {
        self.waiters.iter().rposition(|waiter| waiter.owner == owner).expect("it waits here")
    }
}
