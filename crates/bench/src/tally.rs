//! What a run counts and times.

use std::collections::BTreeSet;
use std::time::Duration;

use conclave_runtime::Instant;
use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// More problems than this tell nothing new.
const PROBLEMS_MAX: usize = 10;

/// The times of one run.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Window {
    pub start: Instant,
    /// The end of the warm-up.
    pub measure_from: Instant,
    pub end: Instant,
    /// The latency that 99% of transfers should keep within.
    pub limit: Duration,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// Transfers that were acknowledged within the measured time.
    pub settled: u64,
    /// Of the transfers due in the measured time: those that waited longer than the limit,
    pub late: u64,
    /// those that the run ended without sending,
    pub unsent: u64,
    /// and those that it got no definite answer for.
    pub unanswered: u64,
    pub reads: u64,
    /// The rest count the warm-up too. Overdrafts and duplicates that were rightly refused:
    pub overdrafts: u64,
    pub duplicates: u64,
    pub reports: u64,
    /// Attempts that surely had no effect, and were made again.
    pub retried: u64,
    /// Attempts whose outcome was unknown, and were made again.
    pub resent: u64,
    /// Wrong answers and unexpected errors.
    pub problems: u64,
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.settled += other.settled;
        self.late += other.late;
        self.unsent += other.unsent;
        self.unanswered += other.unanswered;
        self.reads += other.reads;
        self.overdrafts += other.overdrafts;
        self.duplicates += other.duplicates;
        self.reports += other.reports;
        self.retried += other.retried;
        self.resent += other.resent;
        self.problems += other.problems;
    }
}

/// Microseconds, rounded up by less than 1%.
pub(crate) type Latencies = Histogram<u64>;

pub(crate) fn no_latencies() -> Latencies {
    Histogram::new(2).expect("two digits are allowed")
}

fn record(latencies: &mut Latencies, waited: Duration) {
    latencies.record(waited.as_micros() as u64).expect("the histogram grows as needed");
}

/// The transfers that were acknowledged lately.
pub(crate) struct Recent {
    pub latencies: Latencies,
    pub late: u64,
    /// By the instance to which each was first sent.
    pub longest: Vec<Duration>,
    /// The instances that dropped or refused a request, or fell silent.
    pub failing: BTreeSet<usize>,
}

impl Recent {
    pub fn new(hosts: usize) -> Self {
        let longest = vec![Duration::ZERO; hosts];
        Self { latencies: no_latencies(), late: 0, longest, failing: BTreeSet::new() }
    }

    /// Leaves `other` empty.
    pub fn take_from(&mut self, other: &mut Self) {
        self.latencies += &other.latencies;
        other.latencies.reset();
        self.late += std::mem::take(&mut other.late);
        let longest = self.longest.iter_mut().zip(&mut other.longest);
        longest.for_each(|(own, other)| *own = std::mem::take(other).max(*own));
        self.failing.append(&mut other.failing);
    }
}

pub(crate) struct Tally {
    window: Window,
    pub counts: Counts,
    /// Of the transfers that were due in the measured time, whenever they ended.
    pub latency: Latencies,
    pub read_latency: Latencies,
    pub recent: Recent,
    /// For each millisecond of the measured time, whether a transfer was acknowledged in it.
    alive: Vec<bool>,
    pub problems: Vec<String>,
}

impl Tally {
    pub fn new(window: Window, hosts: usize) -> Self {
        Self {
            window,
            counts: Counts::default(),
            latency: no_latencies(),
            read_latency: no_latencies(),
            recent: Recent::new(hosts),
            alive: vec![false; (window.end - window.measure_from).as_millis() as usize + 1],
            problems: Vec::new(),
        }
    }

    pub fn settled(&mut self, scheduled: Instant, first_host: usize, now: Instant) {
        let (waited, recent) = (now - scheduled, &mut self.recent);
        record(&mut recent.latencies, waited);
        recent.late += u64::from(waited > self.window.limit);
        recent.longest[first_host] = recent.longest[first_host].max(waited);
        self.waited(scheduled, now);
        // Counting by when it was due would credit an overloaded server with its backlog.
        if (self.window.measure_from..self.window.end).contains(&now) {
            self.counts.settled += 1;
            self.alive[(now - self.window.measure_from).as_millis() as usize] = true;
        }
    }

    pub fn unfinished(&mut self, scheduled: Instant, now: Instant, was_sent: bool) {
        if scheduled >= self.window.measure_from {
            *if was_sent { &mut self.counts.unanswered } else { &mut self.counts.unsent } += 1;
            self.waited(scheduled, now);
        }
    }

    pub fn read(&mut self, scheduled: Instant, now: Instant) {
        if scheduled >= self.window.measure_from {
            self.counts.reads += 1;
            record(&mut self.read_latency, now - scheduled);
        }
    }

    pub fn problem(&mut self, problem: String) {
        self.counts.problems += 1;
        if self.problems.len() < PROBLEMS_MAX {
            self.problems.push(problem);
        }
    }

    pub fn add(&mut self, other: &Self) {
        self.counts += other.counts;
        self.latency += &other.latency;
        self.read_latency += &other.read_latency;
        self.alive.iter_mut().zip(&other.alive).for_each(|(alive, other)| *alive |= other);
        self.problems.extend(other.problems.iter().cloned());
        self.problems.truncate(PROBLEMS_MAX);
    }

    /// The longest time, in the first `measured`, in which no transfer at all was acknowledged.
    pub fn longest_stall(&self, measured: Duration) -> Duration {
        let gaps = self.alive[..measured.as_millis() as usize].split(|&alive| alive);
        Duration::from_millis(gaps.map(<[bool]>::len).max().unwrap_or(0) as u64)
    }

    fn waited(&mut self, scheduled: Instant, now: Instant) {
        if scheduled >= self.window.measure_from {
            record(&mut self.latency, now - scheduled);
            self.counts.late += u64::from(now - scheduled > self.window.limit);
        }
    }
}
