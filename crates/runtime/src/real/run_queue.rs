//! The tasks that are ready to run.
//!
//! A payment passes about ten tasks that each serve hundreds at once: the links, the log and the replies. If each
//! stood in line behind all the connections and workers, a payment would wait for that line ten times.

use std::collections::VecDeque;

/// After so many urgent tasks in a row, another has a turn.
const STREAK_MAX: u32 = 16;

pub(super) struct RunQueue<T> {
    urgent: VecDeque<T>,
    others: VecDeque<T>,
    streak: u32,
}

impl<T> RunQueue<T> {
    pub fn new() -> Self {
        Self { urgent: VecDeque::new(), others: VecDeque::new(), streak: 0 }
    }

    pub fn len(&self) -> usize {
        self.urgent.len() + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, task: T, is_urgent: bool) {
        if is_urgent { &mut self.urgent } else { &mut self.others }.push_back(task);
    }

    pub fn pop(&mut self) -> Option<T> {
        if self.streak < STREAK_MAX && !self.urgent.is_empty() {
            self.streak += 1;
            return self.urgent.pop_front();
        }
        self.streak = 0;
        self.others.pop_front().or_else(|| self.urgent.pop_front())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn urgent_tasks_go_first_and_starve_nobody() {
        let mut queue = RunQueue::new();
        queue.push(99, false);
        (0..40).for_each(|task| queue.push(task, true));
        assert!(std::iter::from_fn(|| queue.pop()).eq((0..16).chain([99]).chain(16..40)));
    }
}
