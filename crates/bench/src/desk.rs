//! One thread's requests: what is sent next, and what each answer means. It does no I/O.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use conclave_runtime::Instant;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::Exp1;

use crate::client::Failure;
use crate::journal::{Fate, Journal};
use crate::statements::Read;
use crate::tally::{Tally, Window};
use crate::workload::{OVERDRAFT, Serial, Transfer, Workload, mix};

/// The full mix, as shares of all requests.
pub(crate) const TRANSFERS: u32 = 100;
const READS: u32 = 100;
const OVERDRAFTS: u32 = 5;
const DUPLICATES: u32 = 2;
pub(crate) const ALL_REQUESTS: u32 = TRANSFERS + READS + OVERDRAFTS + DUPLICATES;

/// Arrivals beyond this many wait in the schedule, which takes no memory.
const LONGEST_QUEUE: usize = 1 << 16;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Request {
    /// With its sequence number.
    Transfer(Transfer, usize),
    /// Transfers in one transaction. It is only ever resent whole, with the keys of its first connection.
    Batch {
        first: Serial,
        count: usize,
        connection: usize,
    },
    Overdraft(Transfer),
    /// A transfer that another instance has acknowledged.
    Duplicate(Transfer),
    Read(Read),
}

impl Request {
    /// The sequence numbers of the transfers that it should settle.
    fn sequences(&self) -> Range<usize> {
        match *self {
            Self::Transfer(_, sequence) => sequence..sequence + 1,
            Self::Batch { first, count, .. } => {
                first.sequence as usize..first.sequence as usize + count
            }
            Self::Overdraft(_) | Self::Duplicate(_) | Self::Read(_) => 0..0,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Job {
    pub request: Request,
    /// When it should have been sent. Its latency counts from here, through every retry.
    scheduled: Instant,
    /// Whether some attempt's outcome is unknown.
    may_have_happened: bool,
    first_host: usize,
}

/// What came of one attempt.
#[derive(Debug)]
pub(crate) enum Answer {
    Done,
    /// A read that cannot be right.
    Impossible,
    DuplicateKey,
    CheckViolated,
    /// No effect; try again.
    Conflict,
    /// No effect; try another instance.
    Unavailable,
    Unknown,
    /// No effect.
    Error(Failure),
}

impl From<Failure> for Answer {
    fn from(failure: Failure) -> Self {
        match failure.code() {
            Some("23505") => Self::DuplicateKey,
            Some("23514") => Self::CheckViolated,
            Some("40001" | "40P01") => Self::Conflict,
            Some("57P01" | "57P03") => Self::Unavailable,
            Some("08007") | None => Self::Unknown,
            Some(_) => Self::Error(failure),
        }
    }
}

/// Arrivals of a Poisson process. They do not depend on how the server is doing.
struct Schedule {
    mean_gap_nanos: f64,
    start: Instant,
    bursts: u32,
    /// When the next would come if there were no bursts.
    next: Instant,
    due: VecDeque<Instant>,
}

impl Schedule {
    fn next_arrival(&self) -> Instant {
        let elapsed = self.next - self.start;
        let within_second = Duration::new(0, elapsed.subsec_nanos() / self.bursts);
        self.start + Duration::from_secs(elapsed.as_secs()) + within_second
    }
}

pub(crate) struct Desk {
    workload: Workload,
    history: (u64, u64),
    full_mix: bool,
    batch: usize,
    window: Window,
    random: SmallRng,
    /// `None` in a closed loop.
    schedule: Option<Schedule>,
    retries: VecDeque<Job>,
    /// The last transfer that each instance acknowledged.
    latest: Vec<Option<Transfer>>,
    /// The connection of each transfer, if a later read needs that to know its key.
    senders: Vec<u16>,
    /// The jobs that each connection has begun but not ended, in order.
    in_flight: Vec<VecDeque<Job>>,
    pub journal: Journal,
    pub tally: Tally,
}

/// What a [`Desk`] is to do.
#[derive(Clone, Copy)]
pub(crate) struct Brief {
    pub workload: Workload,
    /// Where the sequence numbers of the past transfers that stay begin and end.
    pub history: (u64, u64),
    pub full_mix: bool,
    /// Transfers in each request.
    pub batch: usize,
    /// Transfers a second.
    pub rate: Option<f64>,
    /// Each second's arrivals come so many times as fast, and then there are none.
    pub bursts: u32,
    pub hosts: usize,
    pub connections: usize,
}

impl Desk {
    pub fn new(brief: Brief, journal: Journal, window: Window) -> Self {
        let share =
            if brief.full_mix { f64::from(TRANSFERS) / f64::from(ALL_REQUESTS) } else { 1.0 };
        let schedule = brief.rate.map(|rate| Schedule {
            mean_gap_nanos: 1e9 * share * brief.batch as f64 / rate,
            start: window.start,
            bursts: brief.bursts,
            next: window.start,
            due: VecDeque::new(),
        });
        Self {
            workload: brief.workload,
            history: brief.history,
            full_mix: brief.full_mix,
            batch: brief.batch,
            window,
            random: SmallRng::seed_from_u64(mix(journal.series) ^ u64::from(journal.worker)),
            schedule,
            retries: VecDeque::new(),
            latest: vec![None; brief.hosts],
            senders: Vec::new(),
            in_flight: vec![VecDeque::new(); brief.connections],
            journal,
            tally: Tally::new(window, brief.hosts),
        }
    }

    /// Queues the arrivals up to `now`, and returns how many there were.
    pub fn admit(&mut self, now: Instant) -> usize {
        let Some(schedule) = &mut self.schedule else { return 0 };
        let before = schedule.due.len();
        while schedule.next_arrival() <= now.min(self.window.end)
            && schedule.due.len() < LONGEST_QUEUE
        {
            schedule.due.push_back(schedule.next_arrival());
            let gap = self.random.sample::<f64, _>(Exp1) * schedule.mean_gap_nanos;
            schedule.next += Duration::from_nanos(gap.round() as u64);
        }
        schedule.due.len() - before
    }

    /// Sends nothing new from `now` on.
    pub fn close(&mut self, now: Instant) {
        self.window.end = self.window.end.min(now);
        while let Some(scheduled) = self.next_due(now) {
            if self.is_transfer() {
                (0..self.batch).for_each(|_| self.tally.unfinished(scheduled, now, false));
            }
        }
    }

    /// Gives up on all that is unfinished. Each counts with the time that it has waited so far.
    pub fn abandon(&mut self, now: Instant) {
        let in_flight = self.in_flight.iter_mut().flat_map(std::mem::take);
        for job in self.retries.drain(..).chain(in_flight) {
            job.request.sequences().for_each(|_| self.tally.unfinished(job.scheduled, now, true));
        }
    }

    pub fn is_open_loop(&self) -> bool {
        self.schedule.is_some()
    }

    pub fn is_idle(&self) -> bool {
        let is_queue_empty = self.schedule.as_ref().is_none_or(|schedule| schedule.due.is_empty());
        is_queue_empty && self.retries.is_empty() && self.in_flight.iter().all(VecDeque::is_empty)
    }

    /// The next request for `connection`, which leads to `host`.
    pub fn begin(&mut self, connection: usize, host: usize, now: Instant) -> Option<Request> {
        let job = self.retries.pop_front().or_else(|| {
            let scheduled = match &mut self.schedule {
                Some(schedule) => schedule.due.pop_front()?,
                None => (now < self.window.end).then_some(now)?,
            };
            let request = self.make_up(connection, host);
            Some(Job { request, scheduled, may_have_happened: false, first_host: host })
        })?;
        self.in_flight[connection].push_back(job);
        Some(job.request)
    }

    /// The requests of `connection` that await their answers, from the oldest.
    pub fn in_flight(&self, connection: usize) -> impl ExactSizeIterator<Item = &Request> {
        self.in_flight[connection].iter().map(|job| &job.request)
    }

    /// Takes the answer to `connection`'s oldest request, if it has one. Returns whether that is
    /// now queued to be sent again.
    pub fn end(&mut self, connection: usize, host: usize, answer: Answer, now: Instant) -> bool {
        let Some(mut job) = self.in_flight[connection].pop_front() else { return false };
        let counts = &mut self.tally.counts;
        match (job.request, answer) {
            (_, answer @ (Answer::Conflict | Answer::Unavailable | Answer::Unknown)) => {
                let has_failed = !matches!(answer, Answer::Conflict);
                let is_unknown = matches!(answer, Answer::Unknown);
                job.may_have_happened |= is_unknown;
                *if is_unknown { &mut counts.resent } else { &mut counts.retried } += 1;
                self.tally.recent.failing.extend(has_failed.then_some(host));
                self.retries.push_back(job);
                return true;
            }
            (Request::Transfer(transfer, _), Answer::Done) => {
                self.latest[host] = Some(transfer);
                self.settled(&job, now);
            }
            (Request::Batch { .. }, Answer::Done) => self.settled(&job, now),
            (Request::Transfer(..) | Request::Batch { .. }, Answer::DuplicateKey)
                if job.may_have_happened =>
            {
                self.settled(&job, now);
            }
            (Request::Overdraft(_), Answer::CheckViolated) => counts.overdrafts += 1,
            (Request::Duplicate(_), Answer::DuplicateKey) => counts.duplicates += 1,
            (Request::Read(_), Answer::Done) => self.tally.read(job.scheduled, now),
            (request, answer) => {
                if !job.may_have_happened {
                    self.journal.fates[request.sequences()].fill(Fate::Refused);
                }
                self.tally.problem(match answer {
                    Answer::Error(failure) => format!("{request:?} failed: {failure}"),
                    answer => format!("{request:?} got the wrong answer: {answer:?}"),
                });
            }
        }
        false
    }

    fn settled(&mut self, job: &Job, now: Instant) {
        for sequence in job.request.sequences() {
            self.journal.fates[sequence] = Fate::Settled;
            self.tally.settled(job.scheduled, job.first_host, now);
        }
    }

    fn next_due(&mut self, now: Instant) -> Option<Instant> {
        self.admit(now);
        self.schedule.as_mut()?.due.pop_front()
    }

    fn is_transfer(&mut self) -> bool {
        !self.full_mix || self.random.random_ratio(TRANSFERS, ALL_REQUESTS)
    }

    fn make_up(&mut self, connection: usize, host: usize) -> Request {
        let next = self.journal.fates.len();
        if self.batch > 1 {
            self.journal.fates.resize(next + self.batch, Fate::Unknown);
            return Request::Batch {
                first: self.journal.serial(next),
                count: self.batch,
                connection,
            };
        }
        if self.is_transfer() {
            return Request::Transfer(self.fresh(Fate::Unknown, connection), next);
        }
        let pick = self.random.random_range(0..READS + OVERDRAFTS + DUPLICATES);
        if pick < OVERDRAFTS {
            return Request::Overdraft(Transfer {
                amount: OVERDRAFT,
                ..self.fresh(Fate::Refused, connection)
            });
        }
        let hosts = self.latest.len();
        let other = (host + self.random.random_range(1..hosts.max(2))) % hosts;
        if pick < OVERDRAFTS + DUPLICATES
            && let Some(transfer) = self.past().or(self.latest[other])
        {
            return Request::Duplicate(transfer);
        }
        let account = self.workload.account(next as u64, &mut self.random);
        Request::Read(match self.random.random_range(0..3) {
            0 => Read::LastEntries(account),
            1 => {
                let known = self.past().or_else(|| self.earlier()).or(self.latest[other]);
                known.map_or(Read::Balance(account), Read::Transfer)
            }
            _ => Read::Balance(account),
        })
    }

    fn fresh(&mut self, fate: Fate, connection: usize) -> Transfer {
        self.journal.fates.push(fate);
        if self.full_mix && self.journal.traffic.rising.is_some() {
            self.senders.push(connection as u16);
        }
        self.workload
            .transfer_through(self.journal.serial(self.journal.fates.len() - 1), connection)
    }

    /// Half of the time, any transfer of the history.
    fn past(&mut self) -> Option<Transfer> {
        let (first, end) = self.history;
        let sequence = first + self.random.random_range(0..(2 * (end - first)).max(1));
        (sequence < end).then(|| self.workload.transfer(Serial::of_history(sequence)))
    }

    /// Any transfer of this run, if it happens to have been acknowledged.
    fn earlier(&mut self) -> Option<Transfer> {
        let sequence = self.random.random_range(0..=self.journal.fates.len());
        let is_settled = self.journal.fates.get(sequence) == Some(&Fate::Settled);
        let connection = self.senders.get(sequence).map_or(0, |&it| it.into());
        is_settled
            .then(|| self.workload.transfer_through(self.journal.serial(sequence), connection))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Case;
    use crate::journal::{Senders, Traffic};

    fn at(millis: u64) -> Instant {
        Instant::from_nanos(millis * 1_000_000)
    }

    fn desk(rate: Option<f64>, batch: usize) -> Desk {
        let workload = Workload::new(Case::Banks, 1000);
        let brief = Brief {
            workload,
            history: (0, 0),
            full_mix: false,
            batch,
            rate,
            bursts: 1,
            hosts: 2,
            connections: 1,
        };
        let limit = Duration::from_millis(25);
        let window = Window { start: at(0), measure_from: at(0), end: at(1000), limit };
        Desk::new(brief, Journal::default(), window)
    }

    #[test]
    fn a_stall_counts_against_every_arrival_that_it_held_up() {
        let mut desk = desk(Some(1000.0), 1);
        desk.admit(at(500));
        while desk.begin(0, 0, at(500)).is_some() {
            desk.end(0, 0, Answer::Done, at(500));
        }
        desk.close(at(1000));
        let Tally { counts, latency, .. } = &desk.tally;
        assert!((400..600).contains(&counts.settled) && (400..600).contains(&counts.unsent));
        assert_eq!(latency.len(), counts.settled + counts.unsent);
        assert!((200_000..300_000).contains(&latency.value_at_quantile(0.5)));
    }

    #[test]
    fn answers_go_to_a_pipelines_batches_in_order_and_a_batch_is_resent_whole() {
        let mut desk = desk(None, 2);
        (0..3).for_each(|_| _ = desk.begin(0, 0, at(0)));
        desk.end(0, 0, Answer::Unknown, at(1));
        desk.end(0, 0, Answer::Done, at(1));
        assert_eq!(desk.begin(0, 0, at(2)).unwrap().sequences(), 0..2);
        desk.end(0, 0, Answer::Conflict, at(3));
        desk.end(0, 0, Answer::DuplicateKey, at(3));
        desk.abandon(at(4));
        assert_eq!(
            desk.journal.fates,
            [[Fate::Settled; 2], [Fate::Settled; 2], [Fate::Unknown; 2]].concat()
        );
        let counts = desk.tally.counts;
        assert_eq!((counts.settled, counts.unanswered, counts.problems), (4, 2, 0));
    }

    #[test]
    fn with_rising_keys_each_connection_is_a_bank_and_a_resend_keeps_its_key() {
        let mut desk = desk(None, 1);
        let rising = Some(Senders { first: 7, count: 2 });
        desk.workload = Traffic { rising, ..Traffic::default() }.on(desk.workload);
        desk.in_flight.push(VecDeque::new());
        let mut send = |connection, answer| {
            let Some(Request::Transfer(sent, _)) = desk.begin(connection, 0, at(0)) else {
                panic!("only transfers are sent");
            };
            desk.end(connection, 0, answer, at(0));
            (sent.bank, sent.reference)
        };
        let mut last = [(1 << 62) - 1; 2];
        for connection in [0, 1, 1, 0, 0, 1, 0] {
            let (bank, reference) = send(connection, Answer::Done);
            assert_eq!(bank, 7 + connection as i64);
            assert!(std::mem::replace(&mut last[connection], reference) < reference);
        }
        assert_eq!(send(0, Answer::Unknown), send(1, Answer::Done));
    }

    #[test]
    fn a_duplicate_key_settles_a_transfer_only_after_an_unknown_outcome() {
        for (first, fate) in
            [(Answer::Unknown, Fate::Settled), (Answer::Unavailable, Fate::Refused)]
        {
            let mut desk = desk(None, 1);
            desk.begin(0, 0, at(0));
            assert!(desk.end(0, 0, first, at(1)));
            desk.begin(0, 1, at(2));
            assert!(!desk.end(0, 1, Answer::DuplicateKey, at(3)));
            assert_eq!(desk.journal.fates, [fate]);
            assert_eq!(desk.tally.problems.is_empty(), fate == Fate::Settled);
        }
    }
}
