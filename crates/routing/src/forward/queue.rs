//! The order in which a hub takes what waits for it, and what it refuses (invariant 6).
//!
//! Each role has a line, and the line that has had the fewest calls goes next. A call that has taken long counts as
//! several. A line saves nothing up while it is empty. This is start-time fair queueing. While the door is shut, only transactions that have begun go on.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use conclave_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::door::Door;

/// A line may hold no more of this than it leaves free.
const BYTES_MAX: usize = 64 << 20;
/// Well before an origin would take the silence for a failure.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// A search for those that are overdue looks at all, so it is made only this often.
const SEARCH_INTERVAL: Duration = Duration::from_millis(2);
/// What a call is taken to cost, and by how much a request may exceed that for nothing.
const CALL_TIME: Duration = Duration::from_micros(25);
const FREE_TIME: Duration = Duration::from_micros(100);
/// So many empty lines are kept, each with room for so many.
const IDLE_LINES_MAX: usize = 16;
const IDLE_ROOM: usize = 1024;

/// How a request is to be queued.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// 0 for the administrator.
    pub role: u32,
    /// How many statements it has.
    pub calls: u32,
    /// It begins its transaction. Others may be waiting for one that does not, so that has a line of its own, and is
    /// never refused.
    pub is_new: bool,
    /// What is left of its `statement_timeout`.
    pub timeout: Option<Duration>,
}

impl Terms {
    /// How many further calls it counts as, once it has computed for so long.
    pub(super) fn surcharge(self, time: Duration) -> u64 {
        let excess = time.saturating_sub(CALL_TIME * self.calls + FREE_TIME);
        excess.div_duration_f64(CALL_TIME) as u64
    }
}

/// Why a request must not be run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    TimedOut,
    /// The queue is full, or has kept it for as long as it keeps any.
    Overloaded,
}

type LineName = (u32, bool);

pub(super) struct FairQueue<T> {
    lines: BTreeMap<LineName, Line<T>>,
    /// The lines that are not empty, by their counts of calls: those of work that has begun, and those of new work.
    order: [BinaryHeap<Reverse<(u64, LineName)>>; 2],
    pub door: Door,
    /// The count at which the last was taken.
    calls: u64,
    /// These go first.
    refused: VecDeque<(T, Refusal)>,
    length: usize,
    /// Of those that are not refused.
    waiting_calls: usize,
    bytes: usize,
    next_search: Instant,
}

struct Line<T> {
    entries: VecDeque<Entry<T>>,
    calls: u64,
    bytes: usize,
}

struct Entry<T> {
    item: T,
    calls: u32,
    bytes: usize,
    deadline: Option<(Instant, Refusal)>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (lines, order, door, calls, refused, length, waiting_calls, bytes, next_search) =
            Default::default();
        Self { lines, order, door, calls, refused, length, waiting_calls, bytes, next_search }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn waiting_calls(&self) -> usize {
        self.waiting_calls
    }

    /// Whether [`Self::pop`] would give anything.
    pub fn has_next(&self) -> bool {
        !self.refused.is_empty() || self.order[..self.open_orders()].iter().any(|it| !it.is_empty())
    }

    fn open_orders(&self) -> usize {
        1 + usize::from(self.door.is_open())
    }

    pub fn has_other_role_than(&self, role: u32) -> bool {
        let mut lines = self.order[..self.open_orders()].iter().flatten();
        lines.any(|&Reverse((_, (waiting, _)))| waiting != role)
    }

    /// `bytes` is the memory that the item keeps.
    pub fn push(&mut self, item: T, terms: Terms, bytes: usize, now: Instant) {
        if self.lines.len() > self.order.iter().map(BinaryHeap::len).sum::<usize>() + IDLE_LINES_MAX
        {
            self.lines.retain(|_, line| !line.entries.is_empty());
        }
        let (name, bytes) = ((terms.role, terms.is_new), bytes + size_of::<Entry<T>>());
        let empty = || Line { entries: VecDeque::new(), calls: 0, bytes: 0 };
        let line = self.lines.entry(name).or_insert_with(empty);
        self.length += 1;
        if line.entries.is_empty() {
            line.calls = line.calls.max(self.calls);
            self.order[usize::from(terms.is_new)].push(Reverse((line.calls, name)));
        } else if terms.is_new && line.bytes + self.bytes + 2 * bytes > BYTES_MAX {
            return self.refused.push_back((item, Refusal::Overloaded));
        }
        let deadline = terms.is_new.then(|| match terms.timeout {
            Some(timeout) if timeout <= LONGEST_WAIT => (now + timeout, Refusal::TimedOut),
            _ => (now + LONGEST_WAIT, Refusal::Overloaded),
        });
        self.next_search = deadline.map_or(self.next_search, |it| it.0.min(self.next_search));
        line.entries.push_back(Entry { item, calls: terms.calls.max(1), bytes, deadline });
        line.bytes += bytes;
        self.bytes += bytes;
        self.waiting_calls += terms.calls.max(1) as usize;
    }

    /// The next item, with its calls or with why it is refused.
    pub fn pop(&mut self) -> Option<(T, Result<u32, Refusal>)> {
        self.length -= self.has_next().then_some(1)?;
        if let Some((item, refusal)) = self.refused.pop_front() {
            return Some((item, Err(refusal)));
        }
        let open_orders = self.open_orders();
        let firsts = self.order[..open_orders].iter_mut().filter_map(BinaryHeap::peek_mut);
        let mut first = firsts.max_by_key(|it| **it).expect("something is queued");
        let Reverse((_, name)) = *first;
        let line = self.lines.get_mut(&name).expect("only empty lines are dropped");
        let Entry { item, calls, bytes, .. } = line.entries.pop_front().expect("it is not empty");
        // Nor has it saved anything up behind the door.
        self.calls = self.calls.max(line.calls);
        line.calls = self.calls + u64::from(calls);
        self.door.let_in(if name.1 { calls } else { 0 });
        line.bytes -= bytes;
        self.bytes -= bytes;
        self.waiting_calls -= calls as usize;
        if line.entries.is_empty() {
            line.entries.shrink_to(IDLE_ROOM);
            PeekMut::pop(first);
        } else {
            *first = Reverse((line.calls, name));
        }
        Some((item, Ok(calls)))
    }

    /// Counts so many more calls for a request that has been taken.
    pub fn charge(&mut self, terms: Terms, calls: u64) {
        let name = (terms.role, terms.is_new);
        let Some(line) = self.lines.get_mut(&name) else { return };
        line.calls += calls;
        if !line.entries.is_empty() {
            let order = &mut self.order[usize::from(terms.is_new)];
            order.retain(|it| it.0.1 != name);
            order.push(Reverse((line.calls, name)));
        }
    }

    /// Refuses those whose deadlines have passed, wherever they stand.
    pub fn expire(&mut self, now: Instant) {
        if now < self.next_search {
            return;
        }
        let mut earliest = now + LONGEST_WAIT;
        for line in self.lines.values_mut() {
            let is_due = |entry: &Entry<T>| entry.deadline.is_some_and(|it| it.0 <= now);
            // They are mostly the first, and those behind the last of them need not move.
            let end = line.entries.iter().rposition(is_due).map_or(0, |last| last + 1);
            let (due, kept): (Vec<_>, Vec<_>) = line.entries.drain(..end).partition(is_due);
            kept.into_iter().rev().for_each(|entry| line.entries.push_front(entry));
            for Entry { item, calls, bytes, deadline } in due {
                self.waiting_calls -= calls as usize;
                (line.bytes, self.bytes) = (line.bytes - bytes, self.bytes - bytes);
                self.refused.extend(deadline.map(|(_, refusal)| (item, refusal)));
            }
            let deadlines = line.entries.iter().filter_map(|entry| Some(entry.deadline?.0));
            earliest = deadlines.fold(earliest, Instant::min);
        }
        for order in &mut self.order {
            order.retain(|Reverse((_, name))| !self.lines[name].entries.is_empty());
        }
        self.next_search = earliest.max(now + SEARCH_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn of(role: u32, calls: u32) -> Terms {
        Terms { role, calls, is_new: true, timeout: None }
    }

    fn at(millis: u64) -> Instant {
        Instant::default() + Duration::from_millis(millis)
    }

    fn drain<T>(queue: &mut FairQueue<T>) -> Vec<(T, Option<Refusal>)> {
        std::iter::from_fn(|| queue.pop().map(|(item, calls)| (item, calls.err()))).collect()
    }

    #[test]
    fn roles_get_equal_numbers_of_calls_and_save_none_up() {
        let mut queue = FairQueue::default();
        (0..100).for_each(|_| queue.push('a', of(1, 1), 0, at(0)));
        (0..91).for_each(|_| _ = queue.pop());
        (0..3).for_each(|_| queue.push('b', of(2, 3), 0, at(0)));
        assert_eq!(String::from_iter(drain(&mut queue).iter().map(|it| it.0)), "baaabaaabaaa");
    }

    #[test]
    fn dear_calls_get_no_more_of_the_time_than_cheap_ones() {
        let (mut queue, mut times) = (FairQueue::default(), [Duration::ZERO; 2]);
        (0..20).for_each(|it| queue.push(it % 2, of(it % 2, 1), 0, at(0)));
        for _ in 0..10_000 {
            let role = queue.pop().unwrap().0;
            let (terms, time) = (of(role, 1), CALL_TIME * (1 + 100 * role));
            queue.charge(terms, terms.surcharge(time));
            times[role as usize] += time;
            queue.push(role, terms, 0, at(0));
        }
        assert!((0.9..1.1).contains(&times[0].div_duration_f64(times[1])), "{times:?}");
    }

    #[test]
    fn a_narrow_door_holds_back_only_new_work_and_no_refusal() {
        let mut queue = FairQueue::default();
        queue.door.limit(Some(100.0), at(0));
        (0..6).for_each(|number| queue.push(number, of(1, 1), 0, at(0)));
        assert_eq!(drain(&mut queue), [(0, None), (1, None)]);
        queue.push(6, Terms { is_new: false, ..of(1, 50) }, 0, at(0));
        assert_eq!(drain(&mut queue), [(6, None)]);
        queue.door.pass_time(at(15));
        assert_eq!(drain(&mut queue), [(2, None), (3, None)]);
        queue.expire(at(0) + LONGEST_WAIT);
        assert_eq!(drain(&mut queue), [4, 5].map(|it| (it, Some(Refusal::Overloaded))));
    }

    #[test]
    fn a_full_line_refuses_only_its_own_new_work() {
        let (mut queue, eighth) = (FairQueue::default(), BYTES_MAX / 8);
        (0..4).for_each(|number| queue.push(number, of(1, 1), eighth, at(0)));
        (4..6).for_each(|number| queue.push(number, of(2, 1), eighth, at(0)));
        (6..20).for_each(|it| queue.push(it, Terms { is_new: false, ..of(1, 1) }, eighth, at(0)));
        let all = drain(&mut queue);
        assert_eq!((all.len(), all[0], queue.bytes), (20, (3, Some(Refusal::Overloaded)), 0));
        assert!(all[1..].iter().all(|it| it.1.is_none()));
    }

    #[test]
    fn a_deadline_counts_anywhere_in_a_line() {
        let mut queue = FairQueue::default();
        let hasty = |role| Terms { timeout: Some(Duration::from_millis(25)), ..of(role, 1) };
        let all = [of(1, 1), of(1, 1), hasty(1), of(1, 1), hasty(2), Terms::default()];
        all.into_iter().zip(0..).for_each(|(terms, number)| queue.push(number, terms, 0, at(0)));
        queue.expire(at(24));
        assert!(queue.refused.is_empty());
        queue.expire(at(27));
        assert_eq!(queue.refused, [(2, Refusal::TimedOut), (4, Refusal::TimedOut)]);
        queue.expire(at(0) + LONGEST_WAIT);
        let late = Some(Refusal::Overloaded);
        assert_eq!(drain(&mut queue)[2..], [(0, late), (1, late), (3, late), (5, None)]);
    }
}
