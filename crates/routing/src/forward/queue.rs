//! The order in which a hub takes what waits for it, and what it refuses (invariant 6).
//!
//! Each role has a line, and the line that has had the fewest calls goes next. A call that has taken long counts as
//! several. A line saves nothing up while it is empty. This is start-time fair queueing. While the throttle is shut, only transactions that have begun go on.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use conclave_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::throttle::Throttle;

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
    pub standing: Standing,
    /// What is left of its `statement_timeout`.
    pub timeout: Option<Duration>,
}

/// How far a request's transaction has come. A role has a line for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// Others may be waiting for it, so it passes the throttle, and is never refused.
    #[default]
    Begun,
    Whole,
    /// It holds nothing yet, and will stay open. It is let in when a whole one would be refused.
    Opening,
}

impl Standing {
    fn is_new(self) -> bool {
        self != Self::Begun
    }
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

/// A request's calls, or why it is refused.
type Verdict = Result<u32, Refusal>;
type LineName = (u32, Standing);

pub(super) struct FairQueue<T> {
    lines: BTreeMap<LineName, Line<T>>,
    /// The lines that are not empty, by their counts of calls: those of work that has begun, and those of new work.
    order: [BinaryHeap<Reverse<(u64, LineName)>>; 2],
    pub throttle: Throttle,
    /// The count at which the last was taken.
    calls: u64,
    /// These go first.
    overdue: VecDeque<(T, Verdict)>,
    length: usize,
    /// Of those that are not overdue.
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
    deadline: Option<(Instant, Verdict)>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (lines, order, throttle, calls, overdue, length, waiting_calls, bytes, next_search) =
            Default::default();
        Self { lines, order, throttle, calls, overdue, length, waiting_calls, bytes, next_search }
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
        !self.overdue.is_empty() || self.order[..self.open_orders()].iter().any(|it| !it.is_empty())
    }

    fn open_orders(&self) -> usize {
        1 + usize::from(self.throttle.is_open())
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
        let (name, bytes) = ((terms.role, terms.standing), bytes + size_of::<Entry<T>>());
        let empty = || Line { entries: VecDeque::new(), calls: 0, bytes: 0 };
        let line = self.lines.entry(name).or_insert_with(empty);
        self.length += 1;
        if line.entries.is_empty() {
            line.calls = line.calls.max(self.calls);
            self.order[usize::from(terms.standing.is_new())].push(Reverse((line.calls, name)));
        } else if terms.standing == Standing::Whole
            && line.bytes + self.bytes + 2 * bytes > BYTES_MAX
        {
            return self.overdue.push_back((item, Err(Refusal::Overloaded)));
        }
        let (due, refusal) = match terms.timeout {
            Some(timeout) if timeout <= LONGEST_WAIT => (now + timeout, Refusal::TimedOut),
            _ => (now + LONGEST_WAIT, Refusal::Overloaded),
        };
        let deadline = match terms.standing {
            Standing::Begun => None,
            Standing::Whole => Some((due, Err(refusal))),
            Standing::Opening => Some((due, Ok(terms.calls.max(1)))),
        };
        self.next_search = deadline.map_or(self.next_search, |it| it.0.min(self.next_search));
        line.entries.push_back(Entry { item, calls: terms.calls.max(1), bytes, deadline });
        line.bytes += bytes;
        self.bytes += bytes;
        self.waiting_calls += terms.calls.max(1) as usize;
    }

    pub fn pop(&mut self) -> Option<(T, Verdict)> {
        self.length -= self.has_next().then_some(1)?;
        if let next @ Some(_) = self.overdue.pop_front() {
            return next;
        }
        let open_orders = self.open_orders();
        let firsts = self.order[..open_orders].iter_mut().filter_map(BinaryHeap::peek_mut);
        let mut first = firsts.max_by_key(|it| **it).expect("something is queued");
        let Reverse((_, name)) = *first;
        let line = self.lines.get_mut(&name).expect("only empty lines are dropped");
        let Entry { item, calls, bytes, .. } = line.entries.pop_front().expect("it is not empty");
        // Nor has it saved anything up behind the throttle.
        self.calls = self.calls.max(line.calls);
        line.calls = self.calls + u64::from(calls);
        self.throttle.let_in(if name.1.is_new() { calls } else { 0 });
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
        let name = (terms.role, terms.standing);
        let Some(line) = self.lines.get_mut(&name) else { return };
        line.calls += calls;
        if !line.entries.is_empty() {
            let order = &mut self.order[usize::from(terms.standing.is_new())];
            order.retain(|it| it.0.1 != name);
            order.push(Reverse((line.calls, name)));
        }
    }

    /// Ends the wait of those whose deadlines have passed, wherever they stand.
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
                self.overdue.extend(deadline.map(|(_, verdict)| (item, verdict)));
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
        Terms { role, calls, standing: Standing::Whole, timeout: None }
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
    fn a_narrow_throttle_holds_back_only_new_work_and_no_refusal() {
        let mut queue = FairQueue::default();
        queue.throttle.limit(Some(100.0), at(0));
        (0..6).for_each(|number| queue.push(number, of(1, 1), 0, at(0)));
        assert_eq!(drain(&mut queue), [(0, None), (1, None)]);
        queue.push(6, Terms { standing: Standing::Begun, ..of(1, 50) }, 0, at(0));
        assert_eq!(drain(&mut queue), [(6, None)]);
        queue.throttle.pass_time(at(15));
        assert_eq!(drain(&mut queue), [(2, None), (3, None)]);
        queue.expire(at(0) + LONGEST_WAIT);
        assert_eq!(drain(&mut queue), [4, 5].map(|it| (it, Some(Refusal::Overloaded))));
    }

    #[test]
    fn a_full_line_refuses_only_its_own_new_work() {
        let (mut queue, eighth) = (FairQueue::default(), BYTES_MAX / 8);
        (0..4).for_each(|number| queue.push(number, of(1, 1), eighth, at(0)));
        (4..6).for_each(|number| queue.push(number, of(2, 1), eighth, at(0)));
        (6..20).for_each(|it| {
            queue.push(it, Terms { standing: Standing::Begun, ..of(1, 1) }, eighth, at(0))
        });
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
        assert!(queue.overdue.is_empty());
        queue.expire(at(27));
        assert_eq!(queue.overdue, [2, 4].map(|it| (it, Err(Refusal::TimedOut))));
        queue.expire(at(0) + LONGEST_WAIT);
        let late = Some(Refusal::Overloaded);
        assert_eq!(drain(&mut queue)[2..], [(0, late), (1, late), (3, late), (5, None)]);
    }

    #[test]
    fn an_open_transaction_waits_at_the_throttle_and_is_let_in_when_a_whole_one_is_refused() {
        let mut queue = FairQueue::default();
        queue.throttle.limit(Some(0.0), at(0));
        queue.push(1, of(1, 1), 0, at(0));
        queue.push(2, Terms { standing: Standing::Opening, ..of(1, 1) }, 0, at(0));
        assert_eq!(queue.pop(), None);
        queue.expire(at(0) + LONGEST_WAIT);
        let verdicts = [Some((1, Err(Refusal::Overloaded))), Some((2, Ok(1))), None];
        assert_eq!([queue.pop(), queue.pop(), queue.pop()], verdicts);
    }

    /// Earlier releases have a boolean in place of the first two.
    #[test]
    fn standings_keep_their_bytes() {
        let all = [Standing::Begun, Standing::Whole, Standing::Opening];
        assert_eq!(conclave_types::codec::encode(&all), [0, 1, 2]);
    }
}
