//! Whether idle threads poll instead of sleeping, and how many (journal 242, 1040).
//!
//! That pays only while a processor is free for each. On a full machine it does harm, since the kernel
//! favours a thread that wakes over one that has been running. So one that polls also offers its processor
//! to others between two looks.

use std::time::{Duration, Instant};

const SPAN: Duration = Duration::from_millis(2);

/// How often the idle time of the process's own processors is looked at, and how many must have been idle.
const REVIEW_PERIOD: Duration = Duration::from_millis(100);
const IDLE_CORES_MIN: u32 = 2;

const CORES_PER_WORKER: usize = 4;

/// For how long a call of `Runtime::hurry` counts.
pub(super) const HURRY: Duration = Duration::from_millis(5);
/// In a hurry, a process's last thread polls for so long after its last work. A client nearby answers sooner.
pub(super) const POLL_SPAN: Duration = Duration::from_micros(500);

pub(super) struct Alert {
    workers_max: usize,
    workers: usize,
    until: Instant,
    /// When that idle time was last read, and what it was.
    reviewed: (Instant, Duration),
    has_room: bool,
}

impl Alert {
    pub fn new(cores: usize, now: Instant, idle: Duration) -> Self {
        let workers_max = cores / CORES_PER_WORKER;
        Self { workers_max, workers: 0, until: now, reviewed: (now, idle), has_room: false }
    }

    pub fn of_this_process(now: Instant) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Self::new(cores, now, super::threads::own_idle_time())
    }

    pub fn review(&mut self, now: Instant, idle: impl FnOnce() -> Duration) {
        if now >= self.reviewed.0 + REVIEW_PERIOD {
            let (then, idle_then) = std::mem::replace(&mut self.reviewed, (now, idle()));
            self.has_room = self.reviewed.1 >= idle_then + (now - then) * IDLE_CORES_MIN;
        }
    }

    /// As of the last review.
    pub fn may_poll(&self) -> bool {
        self.has_room && self.workers_max > 0
    }

    pub fn raise(&mut self, workers: usize, now: Instant, idle: impl FnOnce() -> Duration) {
        self.review(now, idle);
        if self.has_room {
            self.workers = workers.max(self.workers(now)).min(self.workers_max);
            self.until = now + SPAN;
        }
    }

    pub fn workers(&self, now: Instant) -> usize {
        if now < self.until { self.workers } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_poll_briefly_and_only_on_a_machine_with_room() {
        let start = Instant::now();
        let at = |millis| start + Duration::from_millis(millis);
        for (cores, idle_millis, workers) in [(32, 900, 3), (8, 500, 2), (3, 300, 0), (32, 150, 0)]
        {
            let mut alert = Alert::new(cores, start, Duration::ZERO);
            alert.raise(3, at(100), || Duration::from_millis(idle_millis));
            assert_eq!([alert.workers(at(101)), alert.workers(at(102))], [workers, 0]);
            assert_eq!(alert.may_poll(), workers > 0);
        }
    }
}
