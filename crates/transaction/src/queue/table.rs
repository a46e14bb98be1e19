//! Who holds each row, who waits for it, and who gets it next.
//!
//! Served in order of arrival, a transaction that holds a hot row may stand behind thousands for
//! its second row, while everyone who wants the first stands still. So a row goes to the waiter
//! with the greatest *weight*: itself, and all who wait for it, directly or not. Keeping the weights
//! means following each chain of waits, which also finds every deadlock as it forms.
//! Those who only want to commit go before all others, since they are soon done. They cannot wait for
//! long, and would then spoil the holder's transaction, so their weight grows as they wait.

use std::collections::VecDeque;

use conclave_runtime::Instant;
use conclave_types::{HashMap, Member};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// The waiter that came first gets the row once it has been passed over this often.
const PASSES_MAX: u32 = 7;

/// How much a commit's own weight grows at each check of the queues, and how far.
const URGENCY_GROWTH: i64 = 8;
const URGENCY_MAX: i64 = 1 << 24;

pub(crate) type RowHash = u64;

/// Why a transaction wants a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// To show it to its client, after which nobody should change it.
    Show,
    /// The same, but it will not wait.
    ShowIfFree,
    /// To commit a change of it, which takes a moment. Other such commits need not keep off.
    Commit,
    /// The same, but it does not wait for a holder whose client is idle.
    HastyCommit,
}

impl Purpose {
    pub fn is_commit(self) -> bool {
        matches!(self, Self::Commit | Self::HastyCommit)
    }
}

/// Names a transaction wherever it runs: its origin, and a number that this gave it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Owner(pub Member, pub u64);

/// Where a verdict is to go: an instance, and its number for the wait.
pub(super) type Address = (Member, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    Granted,
    /// Granted, after a wait.
    HandedOn,
    /// Waiting would have been a deadlock, so go on without the row.
    Deadlock,
    /// To one who would not wait.
    Taken,
    /// A failure has blocked the holder.
    GiveUp,
    /// The queues have gone there.
    Elsewhere(Member),
}

pub(super) type Verdicts = SmallVec<[(Address, Verdict); 2]>;

#[derive(Default)]
pub(super) struct Table {
    rows: HashMap<RowHash, Queue>,
    parties: HashMap<Owner, Party>,
    /// Who has taken over from this master. Requests that were on their way are sent after it.
    pub heir: Option<Member>,
}

struct Queue {
    holder: Owner,
    /// The holder's client may have seen the row, and would get an error if it changed.
    is_shown: bool,
    /// It has changed all the same, so no commit need wait for this holder any more.
    is_overtaken: bool,
    /// Or since the end of the holder's last wait.
    held_since: Instant,
    waiters: VecDeque<Waiter>,
    /// The sum of the waiters'.
    weight: i64,
    /// How often the first waiter has been passed over.
    passes: u32,
}

struct Waiter {
    owner: Owner,
    purpose: Purpose,
    weight: i64,
    /// Its own part of that.
    urgency: i64,
    address: Address,
}

struct Party {
    runs_on: Member,
    held: SmallVec<[RowHash; 4]>,
    awaited: Option<RowHash>,
    /// When its client was last answered, or it last asked for a row or got one.
    active_at: Instant,
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.parties.is_empty()
    }

    /// Each waiter, with the holder of its row.
    pub fn waits(&self) -> impl Iterator<Item = (Owner, Owner)> {
        self.rows.values().flat_map(|it| it.waiters.iter().map(|waiter| (waiter.owner, it.holder)))
    }

    pub fn is_shown_to_another(&self, row: RowHash, owner: Option<Owner>) -> bool {
        self.rows.get(&row).is_some_and(|queue| {
            queue.is_shown && !queue.is_overtaken && Some(queue.holder) != owner
        })
    }

    /// For a row that `owner` changes under its holder.
    pub fn overtake(&mut self, row: RowHash, owner: Option<Owner>) {
        let queue = self.rows.get_mut(&row).filter(|queue| Some(queue.holder) != owner);
        queue.into_iter().for_each(|queue| queue.is_overtaken = true);
    }

    /// Returns nothing if `owner` must wait. A transaction waits for one row at a time.
    pub fn join(
        &mut self,
        owner: Owner,
        row: RowHash,
        address: Address,
        purpose: Purpose,
        now: Instant,
    ) -> Option<Verdict> {
        if let Some(heir) = self.heir {
            return Some(Verdict::Elsewhere(heir));
        }
        let runs_on = address.0;
        let party = Party { runs_on, held: SmallVec::new(), awaited: None, active_at: now };
        let party = self.parties.entry(owner).or_insert(party);
        (party.runs_on, party.active_at) = (runs_on, now);
        self.stop_waiting(owner);
        let is_shown = !purpose.is_commit();
        let Some(queue) = self.rows.get_mut(&row) else {
            let waiters = VecDeque::new();
            self.rows.insert(
                row,
                Queue {
                    holder: owner,
                    is_shown,
                    is_overtaken: false,
                    held_since: now,
                    waiters,
                    weight: 0,
                    passes: 0,
                },
            );
            self.party(owner).held.push(row);
            return Some(Verdict::Granted);
        };
        if queue.holder == owner {
            queue.is_shown |= is_shown;
            return Some(Verdict::Granted);
        } else if purpose.is_commit() && queue.is_overtaken {
            return Some(Verdict::Granted);
        } else if purpose == Purpose::ShowIfFree {
            return Some(Verdict::Taken);
        } else if self.end_of_chain(row).holder == owner {
            return Some(Verdict::Deadlock);
        }
        let behind = self.parties[&owner].held.iter().map(|held| self.rows[held].weight);
        let weight = 1 + behind.sum::<i64>();
        self.queue(row).waiters.push_back(Waiter { owner, purpose, weight, urgency: 1, address });
        self.party(owner).awaited = Some(row);
        self.add_weight(row, weight);
        None
    }

    pub fn note_activity(&mut self, owner: Owner, now: Instant) {
        self.parties.get_mut(&owner).into_iter().for_each(|party| party.active_at = now);
    }

    /// Hastens whoever keeps a commit waiting.
    pub fn urge_commits(&mut self) {
        let mut gains = Vec::new();
        for (&row, queue) in &mut self.rows {
            let is_urged = |it: &&mut Waiter| it.purpose.is_commit() && it.urgency < URGENCY_MAX;
            for waiter in queue.waiters.iter_mut().filter(is_urged) {
                let gain = waiter.urgency * (URGENCY_GROWTH - 1);
                (waiter.urgency, waiter.weight) = (waiter.urgency + gain, waiter.weight + gain);
                gains.push((row, gain));
            }
        }
        gains.into_iter().for_each(|(row, gain)| self.add_weight(row, gain));
    }

    pub fn leave(&mut self, owner: Owner, now: Instant, verdicts: &mut Verdicts) {
        if self.parties.contains_key(&owner) {
            self.stop_waiting(owner);
            for row in std::mem::take(&mut self.party(owner).held) {
                self.pass_on(row, now, verdicts);
            }
            self.parties.remove(&owner);
        }
    }

    /// Passes on the other rows of `owner` that are waited for.
    pub fn keep_only(
        &mut self,
        owner: Owner,
        kept: &[RowHash],
        now: Instant,
        verdicts: &mut Verdicts,
    ) {
        for row in self.parties.get(&owner).map(|party| party.held.clone()).unwrap_or_default() {
            if !kept.contains(&row) && !self.rows[&row].waiters.is_empty() {
                self.party(owner).held.retain(|held| *held != row);
                self.pass_on(row, now, verdicts);
            }
        }
    }

    /// Sends away all who wait for the rows that `owner` holds.
    pub fn dismiss(&mut self, owner: Owner, verdicts: &mut Verdicts) {
        for row in self.parties.get(&owner).map(|party| party.held.clone()).unwrap_or_default() {
            while let Some(&Waiter { owner, address, .. }) = self.rows[&row].waiters.front() {
                self.stop_waiting(owner);
                verdicts.push((address, Verdict::GiveUp));
            }
        }
    }

    pub fn forget_the_dead(
        &mut self,
        is_alive: impl Fn(Member) -> bool,
        now: Instant,
        verdicts: &mut Verdicts,
    ) {
        self.heir.take_if(|heir| !is_alive(*heir));
        let is_dead =
            |(owner, party): &(&Owner, &Party)| !is_alive(owner.0) || !is_alive(party.runs_on);
        let dead: Vec<Owner> =
            self.parties.iter().filter(is_dead).map(|(owner, _)| *owner).collect();
        dead.iter().for_each(|&owner| self.stop_waiting(owner));
        dead.into_iter().for_each(|owner| self.leave(owner, now, verdicts));
    }

    /// Takes the rows that others wait for from those who have held them since before `cutoff`.
    /// One who is waiting itself is not to blame. Returns whether there were any.
    pub fn expire(&mut self, cutoff: Instant, now: Instant, verdicts: &mut Verdicts) -> bool {
        let stale = self.rows.iter().filter(|(_, it)| it.held_since < cutoff && it.weight > 0);
        let stale = stale.filter(|(_, queue)| self.parties[&queue.holder].awaited.is_none());
        let stale: Vec<_> = stale.map(|(&row, queue)| (row, queue.holder)).collect();
        for &(row, holder) in &stale {
            self.party(holder).held.retain(|held| *held != row);
            self.pass_on(row, now, verdicts);
        }
        !stale.is_empty()
    }

    /// Lets commits pass where a hasty one waits, directly or not, for a holder that has been idle
    /// since before `cutoff`. Returns whether there were any.
    pub fn overtake_idle(&mut self, cutoff: Instant, verdicts: &mut Verdicts) -> bool {
        let is_hasty = |waiter: &Waiter| waiter.purpose == Purpose::HastyCommit;
        let wanted = self.rows.iter().filter(|(_, queue)| queue.waiters.iter().any(is_hasty));
        let is_idle =
            |&row: &RowHash| self.parties[&self.end_of_chain(row).holder].active_at < cutoff;
        let stale = Vec::from_iter(wanted.map(|(&row, _)| row).filter(is_idle));
        for &row in &stale {
            self.queue(row).is_overtaken = true;
            let commits = self.rows[&row].waiters.iter().filter(|it| it.purpose.is_commit());
            for (owner, address) in Vec::from_iter(commits.map(|it| (it.owner, it.address))) {
                self.stop_waiting(owner);
                verdicts.push((address, Verdict::Granted));
            }
        }
        !stale.is_empty()
    }

    fn pass_on(&mut self, row: RowHash, now: Instant, verdicts: &mut Verdicts) {
        let weight = self.rows[&row].weight;
        self.add_weight(row, -weight);
        let queue = self.queue(row);
        let Some(next) = queue.take_next() else { return drop(self.rows.remove(&row)) };
        (queue.holder, queue.weight) = (next.owner, weight - next.weight);
        (queue.is_shown, queue.is_overtaken) = (!next.purpose.is_commit(), false);
        let party = self.party(next.owner);
        (party.awaited, party.active_at) = (None, now);
        party.held.push(row);
        party.held.clone().into_iter().for_each(|held| self.queue(held).held_since = now);
        verdicts.push((next.address, Verdict::HandedOn));
    }

    fn stop_waiting(&mut self, owner: Owner) {
        if let Some(row) = self.party(owner).awaited.take() {
            let queue = self.queue(row);
            let waiter = queue.waiters.remove(queue.position_of(owner)).expect("it is there");
            self.add_weight(row, -waiter.weight);
        }
    }

    /// The queue whose holder is not waiting, and for which the waiters for `row` wait in the end.
    fn end_of_chain(&self, mut row: RowHash) -> &Queue {
        loop {
            let queue = &self.rows[&row];
            let Some(next) = self.parties[&queue.holder].awaited else { return queue };
            row = next;
        }
    }

    fn add_weight(&mut self, mut row: RowHash, weight: i64) {
        loop {
            let queue = self.queue(row);
            queue.weight += weight;
            let holder = queue.holder;
            let Some(next) = self.parties[&holder].awaited else { return };
            let queue = self.queue(next);
            let position = queue.position_of(holder);
            queue.waiters[position].weight += weight;
            row = next;
        }
    }

    fn queue(&mut self, row: RowHash) -> &mut Queue {
        self.rows.get_mut(&row).expect("a row that is held or awaited has a queue")
    }

    fn party(&mut self, owner: Owner) -> &mut Party {
        self.parties.get_mut(&owner).expect("whoever holds or awaits a row is known")
    }
}

impl Queue {
    /// Those whose weight changes have usually just come.
    fn position_of(&self, owner: Owner) -> usize {
        self.waiters.iter().rposition(|waiter| waiter.owner == owner).expect("it waits here")
    }

    fn take_next(&mut self) -> Option<Waiter> {
        let waiters = self.waiters.iter().enumerate().rev();
        let (heaviest, _) = waiters.max_by_key(|(_, it)| (it.purpose.is_commit(), it.weight))?;
        let position = if self.passes < PASSES_MAX { heaviest } else { 0 };
        self.passes = if position == 0 { 0 } else { self.passes + 1 };
        self.waiters.remove(position)
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::{Incarnation, NodeId};
    use proptest::prelude::*;

    use super::*;

    const MEMBER: Member = Member { node: NodeId(1), incarnation: Incarnation(1) };
    const NOW: Instant = Instant::from_nanos(1);

    fn join(table: &mut Table, number: u64, row: RowHash) -> Option<Verdict> {
        table.join(Owner(MEMBER, number), row, (MEMBER, number), Purpose::Show, NOW)
    }

    /// Returns who gets its rows.
    fn leave(table: &mut Table, number: u64) -> Vec<u64> {
        let mut verdicts = Verdicts::new();
        table.leave(Owner(MEMBER, number), NOW, &mut verdicts);
        verdicts.into_iter().map(|((_, number), _)| number).collect()
    }

    #[test]
    fn whoever_keeps_others_waiting_goes_first_but_not_for_ever() {
        let mut table = Table::default();
        join(&mut table, 0, 0);
        join(&mut table, 100, 0);
        for number in 1..10 {
            join(&mut table, number, number);
            join(&mut table, number, 0);
            join(&mut table, 200 + number, number);
        }
        let mut holder = 0;
        let order = [(); 10].map(|()| {
            holder = *leave(&mut table, holder).last().unwrap();
            holder
        });
        assert_eq!(order, [1, 2, 3, 4, 5, 6, 7, 100, 8, 9]);
    }

    #[test]
    fn whoever_has_long_kept_a_commit_waiting_goes_before_one_with_a_longer_queue() {
        let mut table = Table::default();
        for (number, row) in [(0, 0), (1, 1), (1, 0), (2, 2), (2, 0), (3, 1), (4, 1), (5, 1)] {
            join(&mut table, number, row);
        }
        table.join(Owner(MEMBER, 6), 2, (MEMBER, 6), Purpose::HastyCommit, NOW);
        table.urge_commits();
        assert_eq!(leave(&mut table, 0), [2]);
    }

    #[test]
    fn time_spent_waiting_does_not_count_against_a_holder() {
        let (mut table, mut verdicts) = (Table::default(), Verdicts::new());
        for (number, row) in [(0, 0), (1, 1), (1, 0), (2, 1)] {
            join(&mut table, number, row);
        }
        let (cutoff, later) = (Instant::from_nanos(2), Instant::from_nanos(3));
        assert!(table.expire(cutoff, later, &mut verdicts));
        assert!(!table.expire(cutoff, later, &mut verdicts));
        assert_eq!(verdicts[..], [((MEMBER, 1), Verdict::HandedOn)]);
    }

    proptest! {
        #[test]
        fn weights_are_exact_and_nobody_is_left_waiting(steps in prop::collection::vec((0..8_u8, 0..6_u64, 0..5_u64), 0..80)) {
            let mut table = Table::default();
            for (action, number, row) in steps {
                match action {
                    0 => drop(leave(&mut table, number)),
                    1 if row == 0 => table.dismiss(Owner(MEMBER, number), &mut Verdicts::new()),
                    1 if row == 1 => drop(table.expire(Instant::from_nanos(2), NOW, &mut Verdicts::new())),
                    1 if row == 2 => table.keep_only(Owner(MEMBER, number), &[0], NOW, &mut Verdicts::new()),
                    1 => table.urge_commits(),
                    2 => drop(table.join(Owner(MEMBER, number), row, (MEMBER, number), Purpose::Commit, NOW)),
                    _ => drop(join(&mut table, number, row)),
                }
                for queue in table.rows.values() {
                    prop_assert_eq!(queue.weight, queue.waiters.iter().map(|it| it.weight).sum::<i64>());
                    for waiter in &queue.waiters {
                        let behind = table.parties[&waiter.owner].held.iter().map(|row| table.rows[row].weight);
                        prop_assert_eq!(waiter.weight, waiter.urgency + behind.sum::<i64>());
                    }
                }
            }
            while let Some((owner, _)) = table.parties.iter().find(|(_, it)| it.awaited.is_none()) {
                let number = owner.1;
                leave(&mut table, number);
            }
            prop_assert!(table.is_empty() && table.rows.is_empty());
        }
    }
}
