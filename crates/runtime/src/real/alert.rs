//! How many idle workers poll instead of sleeping (journal 242).
//!
//! That pays only while a processor is free for each. On a full machine it does harm, since the kernel
//! favours a thread that wakes over one that has been running. So a worker that finds that it lost its
//! processor ends the polling for much longer than it was away.

use std::time::{Duration, Instant};

const SPAN: Duration = Duration::from_millis(2);

/// A poll that finds nothing takes a few microseconds.
const LONGEST_POLL: Duration = Duration::from_micros(500);
const REST_PER_ABSENCE: u32 = 20;
const LONGEST_REST: Duration = Duration::from_millis(200);

const CORES_PER_WORKER: usize = 4;

pub(super) struct Alert {
    workers_max: usize,
    workers: usize,
    until: Instant,
    rests_until: Instant,
}

impl Alert {
    pub fn new(cores: usize, now: Instant) -> Self {
        Self { workers_max: cores / CORES_PER_WORKER, workers: 0, until: now, rests_until: now }
    }

    pub fn raise(&mut self, workers: usize, now: Instant) {
        if now >= self.rests_until {
            self.workers = workers.max(self.workers(now)).min(self.workers_max);
            self.until = now + SPAN;
        }
    }

    pub fn workers(&self, now: Instant) -> usize {
        if now < self.until { self.workers } else { 0 }
    }

    pub fn note_poll(&mut self, began: Instant, now: Instant) {
        if now - began > LONGEST_POLL {
            self.until = now;
            self.rests_until = now + ((now - began) * REST_PER_ABSENCE).min(LONGEST_REST);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_poll_briefly_and_only_on_a_machine_with_room() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        let (mut small, mut large) = (Alert::new(2, start), Alert::new(8, start));
        small.raise(3, at(0));
        large.raise(3, at(0));
        assert_eq!([small.workers(at(1)), large.workers(at(1)), large.workers(at(2))], [0, 2, 0]);
        large.note_poll(at(2), at(5));
        for (time, workers) in [(50, 0), (70, 1)] {
            large.raise(1, at(time));
            assert_eq!(large.workers(at(time)), workers);
        }
    }
}
