//! The order in which a hub takes what waits for it, and what it refuses (invariant 6).
//!
//! Each role has a line, and the line that has had the fewest calls goes next. A line saves nothing up while
//! it is empty. This is start-time fair queueing.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::time::Duration;

use conclave_runtime::Instant;
use serde::{Deserialize, Serialize};

/// A line may hold no more of this than it leaves free.
const BYTES_MAX: usize = 64 << 20;
/// Well before an origin would take the silence for a failure.
pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// A search for those that are overdue looks at all, so it is made only this often.
const SEARCH_INTERVAL: Duration = Duration::from_millis(2);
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
    /// The lines that are not empty, by their counts of calls.
    order: BinaryHeap<Reverse<(u64, LineName)>>,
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
        let (lines, order, refused, next_search) = Default::default();
        Self { lines, order, calls: 0, refused, length: 0, waiting_calls: 0, bytes: 0, next_search }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.length
    }

    pub fn waiting_calls(&self) -> usize {
        self.waiting_calls
    }

    pub fn has_other_role_than(&self, role: u32) -> bool {
        self.order.iter().any(|&Reverse((_, (waiting, _)))| waiting != role)
    }

    /// `bytes` is the memory that the item keeps.
    pub fn push(&mut self, item: T, terms: Terms, bytes: usize, now: Instant) {
        if self.lines.len() > self.order.len() + IDLE_LINES_MAX {
            self.lines.retain(|_, line| !line.entries.is_empty());
        }
        let (name, bytes) = ((terms.role, terms.is_new), bytes + size_of::<Entry<T>>());
        let empty = || Line { entries: VecDeque::new(), calls: 0, bytes: 0 };
        let line = self.lines.entry(name).or_insert_with(empty);
        self.length += 1;
        if line.entries.is_empty() {
            line.calls = line.calls.max(self.calls);
            self.order.push(Reverse((line.calls, name)));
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
        self.length = self.length.checked_sub(1)?;
        if let Some((item, refusal)) = self.refused.pop_front() {
            return Some((item, Err(refusal)));
        }
        let mut first = self.order.peek_mut().expect("something is queued");
        let Reverse((_, name)) = *first;
        let line = self.lines.get_mut(&name).expect("only empty lines are dropped");
        let Entry { item, calls, bytes, .. } = line.entries.pop_front().expect("it is not empty");
        self.calls = line.calls;
        line.calls += u64::from(calls);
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
        self.order.retain(|Reverse((_, name))| !self.lines[name].entries.is_empty());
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
