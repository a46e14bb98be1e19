//! The coordinator's part: beginning each round, pacing it, and having the logs cut at its end.

use std::time::Duration;

use conclave_cluster::Awaited;
use conclave_redo::LogSpan;
use conclave_runtime::Instant;

use crate::cache::Round;
use crate::checkpoint::Checkpointer;
use crate::error::Error;
use crate::event::Event;
use crate::peers::message::ToCheckpointer;
use crate::peers::report::{Progress, Stage, Usage};
use crate::peers::roster::Roster;
use crate::settings::{LONG_LOG_BYTES, Settings};

/// When rounds begin, and how fast they go. Every round writes every dirty page, so they should be
/// rare; but they bound the redo that a recovery reads, and must end before a log is full.
struct Policy {
    /// For all logs together.
    target_bytes: f64,
    /// For any one, unless rounds would then have to be shorter than their `duration`.
    log_target_bytes: f64,
    interval: Duration,
    duration: Duration,
    /// The dead logs, which a recovery has to read as well.
    dead_bytes: f64,
}

/// Redo in logs that have all but stopped growing, as after a load. No warm spare follows those, so a
/// failover would have to read them, and nothing else would begin a round for a long while.
struct Leftovers {
    limit: Option<u64>,
    /// When the logs were last measured, and what they then held.
    measured: (Instant, Vec<Usage>),
}

impl Leftovers {
    const PERIOD: Duration = Duration::from_secs(2);
    /// A log that grows by less than this part of the limit in a period has all but stopped.
    const TRICKLE: u64 = 32;

    /// The longest log is left out, since it is probably the one that is followed.
    fn are_large(&mut self, logs: &[Usage], now: Instant) -> bool {
        let Some(limit) = self.limit.filter(|_| now >= self.measured.0 + Self::PERIOD) else {
            return false;
        };
        let (_, earlier) = std::mem::replace(&mut self.measured, (now, logs.to_vec()));
        let mut logs = Vec::from_iter(earlier.iter().zip(logs));
        logs.sort_by_key(|(_, log)| log.used);
        logs.pop();
        logs.retain(|(before, log)| {
            log.has_news && log.used <= before.used + limit / Self::TRICKLE
        });
        logs.iter().map(|(_, log)| log.used).sum::<u64>() > limit
    }
}

impl Policy {
    /// A round begins at this part of the target, or of a log's capacity.
    const BEGIN_AT: f64 = 0.6;
    /// It is paced to end when this part of what was left has been used.
    const END_AT: f64 = 0.7;

    /// A round that is resumed gets at least this part of its duration.
    const RESUMED_PART: u32 = 5;

    /// Dead logs have no warm spare, and one failure is often followed by more. So they shorten the time,
    /// unless the writes of so many `pages` would then fill the link that the heir's redo needs.
    fn new(settings: &Settings, member_count: usize, dead_logs: &[LogSpan], pages: usize) -> Self {
        let dead_bytes: u64 = dead_logs.iter().map(LogSpan::bytes).sum();
        let usual = settings.checkpoint_duration;
        let duration = match settings.is_long_recovery(dead_logs) {
            true => settings.time_to_move(pages).clamp(usual / Self::RESUMED_PART, usual),
            false => usual / if dead_bytes > 0 { 2 } else { 1 },
        };
        Self {
            target_bytes: settings.redo_target(member_count) as f64,
            log_target_bytes: settings.redo_target_bytes.unwrap_or(LONG_LOG_BYTES) as f64,
            interval: settings.checkpoint_interval,
            duration,
            dead_bytes: dead_bytes as f64,
        }
    }

    fn resuming_after(self, spent: Duration) -> Self {
        let duration = self.duration.saturating_sub(spent).max(self.duration / Self::RESUMED_PART);
        Self { duration, ..self }
    }

    /// The last round ended so long ago as has been `waited`, and had taken so long.
    fn is_due(&self, logs: &[Usage], waited: Duration, last_round: Duration) -> bool {
        let most = match waited.saturating_add(last_round) >= self.duration {
            true => self.log_target_bytes,
            false => f64::INFINITY,
        };
        let is_pressing = |log: &Usage| {
            let is_filling = log.used as f64 >= Self::BEGIN_AT * most.min(log.capacity as f64);
            log.is_urgent || log.has_news && (is_filling || waited >= self.interval)
        };
        let is_large = total(logs) >= Self::BEGIN_AT * self.target_bytes;
        logs.iter().any(is_pressing) || is_large && logs.iter().any(|log| log.has_news)
    }

    fn progress(&self, at_start: &[Usage], logs: &[Usage], elapsed: Duration) -> Progress {
        let of_log = |(before, log): (&Usage, &Usage)| {
            let room = Self::END_AT * before.capacity.saturating_sub(before.used) as f64;
            // One that has begun late, to keep rounds apart, may grow in proportion.
            let target = self.log_target_bytes.max(before.used as f64 / Self::BEGIN_AT);
            let room = room.min((1.0 - Self::BEGIN_AT) * target);
            let growth = log.used.saturating_sub(before.used) as f64;
            if log.is_urgent { 1.0 } else { growth / room.max(1.0) }
        };
        let room = (1.0 - Self::BEGIN_AT) * self.target_bytes;
        let fractions = [
            elapsed.div_duration_f64(self.duration),
            (total(logs) - total(at_start)) / room,
            // Rounds that changes of membership keep cancelling must hurry in the end.
            (total(logs) + self.dead_bytes - self.target_bytes) / room,
        ];
        Progress::of(at_start.iter().zip(logs).map(of_log).chain(fractions).fold(0.0, f64::max))
    }
}

/// About the largest capacity at which a log that has `used` so much makes a round due.
pub(super) fn capacity_when_due(used: u64) -> u64 {
    (used.saturating_sub(1) as f64 / Policy::BEGIN_AT) as u64
}

/// The capacity at which rounds end while so many bytes of a log's `real` one are `free`.
pub(super) fn capacity_that_leaves(free: u64, real: u64) -> u64 {
    let used_at_end = Policy::BEGIN_AT + Policy::END_AT * (1.0 - Policy::BEGIN_AT);
    (real.saturating_sub(free) as f64 / used_at_end) as u64
}

fn total(logs: &[Usage]) -> f64 {
    logs.iter().map(|log| log.used as f64).sum()
}

impl Checkpointer {
    pub(super) async fn coordinate(
        &self,
        roster: &Roster,
        mut dead_logs: Vec<LogSpan>,
    ) -> Result<(), Error> {
        let usage = || self.inbox.read(|inbox| inbox.usage.values().copied().collect::<Vec<_>>());
        let (mut round, mut last_round) = (Round::start_of(roster.generation), Duration::ZERO);
        self.await_inbox(|inbox| inbox.usage.len() == roster.members.len()).await;
        loop {
            let (settings, pages) =
                (&self.context.settings, self.locks.pages_in_all_caches(roster));
            let mut policy = Policy::new(settings, roster.members.len(), &dead_logs, pages);
            let resumed =
                self.resumable(&dead_logs).filter(|_| round == Round::start_of(roster.generation));
            let idle_since = self.context.runtime.now();
            let limit = self.context.settings.leftover_redo_bytes;
            let mut leftovers = Leftovers { limit, measured: (idle_since, usage()) };
            while dead_logs.is_empty()
                && resumed.is_none()
                && !leftovers.are_large(&usage(), self.context.runtime.now())
                && !policy.is_due(&usage(), self.context.runtime.now() - idle_since, last_round)
            {
                self.context.runtime.sleep(self.context.settings.checkpoint_tick).await;
            }

            round = round.next();
            let mut horizon = round;
            if let Some((open, spent)) = resumed {
                self.context.runtime.probe("pages: a round was resumed");
                (horizon, policy) = (open, policy.resuming_after(spent));
            }
            let (started, at_start) = (self.context.runtime.now(), usage());
            let mut progress = Progress(0);
            while progress < Progress::ALL {
                let elapsed = self.context.runtime.now() - started;
                progress = progress.max(policy.progress(&at_start, &usage(), elapsed));
                self.tell_all(roster, ToCheckpointer::Pace { round, horizon, progress });
                if progress < Progress::ALL {
                    self.context.runtime.sleep(self.context.settings.checkpoint_tick).await;
                }
            }
            self.finish_round(roster, round, std::mem::take(&mut dead_logs)).await?;
            let (elapsed, bytes) = (self.context.runtime.now() - started, total(&at_start));
            tracing::info!(bytes, ?elapsed, "finished a checkpoint");
            last_round = elapsed;
        }
    }

    /// The round that was cut short, and its age. It must have begun after the recovery of every dead
    /// log that holds anything: finishing it retires them all, and warm spares rely on that.
    fn resumable(&self, dead_logs: &[LogSpan]) -> Option<(Round, Duration)> {
        let open = self.open_round.lock();
        let open = open.as_ref()?;
        let is_covered = |log: &LogSpan| log.bytes() == 0 || open.dead.contains(&log.member);
        let is_whole = dead_logs.iter().all(is_covered);
        is_whole.then(|| (open.round, self.context.runtime.now() - open.began))
    }

    async fn finish_round(
        &self,
        roster: &Roster,
        round: Round,
        dead_logs: Vec<LogSpan>,
    ) -> Result<(), Error> {
        self.await_inbox(|inbox| inbox.short_of(roster, round, Stage::Written).is_empty()).await;
        let watch = self.watch_ending(Awaited::Disks);
        // Once the redo is gone, a disk that comes back without these writes must be recognised.
        self.writer.file().raise_stamp().await?;
        // Before the cut, since a log that shares its ring with older ones frees nothing until then.
        for log in dead_logs {
            self.context.runtime.probe("pages: a dead log was retired");
            self.context.observe(|| Event::Cut { log: log.member, end: log.end });
            self.context.persist(|| self.redo.retire(log.member)).await?;
        }
        drop(watch);
        self.tell_all(roster, ToCheckpointer::Cut(round));
        self.await_inbox(|inbox| inbox.usage.values().all(|usage| usage.finished == round)).await;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn policy() -> Policy {
        Policy {
            target_bytes: 1000.0,
            log_target_bytes: 1000.0,
            interval: 100 * SECOND,
            duration: 10 * SECOND,
            dead_bytes: 0.0,
        }
    }

    fn log(used: u64, capacity: u64) -> Usage {
        Usage { used, capacity, has_news: used > 0, ..Usage::default() }
    }

    #[test]
    fn a_round_is_due_by_volume_by_a_filling_log_or_by_age() {
        assert!(!policy().is_due(&[log(290, 9000), log(290, 9000)], SECOND, Duration::ZERO));
        assert!(policy().is_due(&[log(310, 9000), log(310, 9000)], SECOND, Duration::ZERO));
        assert!(policy().is_due(&[log(0, 100), log(61, 100)], SECOND, Duration::ZERO));
        assert!(policy().is_due(&[log(1, 9000)], 100 * SECOND, Duration::ZERO));
        assert!(!policy().is_due(&[log(0, 9000)], 100 * SECOND, Duration::ZERO));
    }

    #[test]
    fn one_log_may_keep_as_much_as_several_but_only_to_keep_rounds_apart() {
        let policy = Policy { target_bytes: 3000.0, ..policy() };
        assert!(!policy.is_due(&[log(590, 9000); 3], SECOND, Duration::ZERO));
        assert!(policy.is_due(&[log(460, 9000); 4], SECOND, Duration::ZERO));
        assert!(!policy.is_due(&[log(1790, 9000)], SECOND, Duration::ZERO));
        assert!(policy.is_due(&[log(1810, 9000)], SECOND, Duration::ZERO));
        let is_due =
            |used, last_round| policy.is_due(&[log(used, 9000)], SECOND, last_round * SECOND);
        assert_eq!([is_due(610, 8), is_due(610, 9), is_due(590, 9)], [false, true, false]);
        let progress = |before, after| {
            policy.progress(&[log(before, 9000)], &[log(after, 9000)], Duration::ZERO)
        };
        assert_eq!([progress(600, 1000), progress(1800, 3001)], [Progress::ALL; 2]);
        assert!(progress(1800, 2900) < Progress::ALL);
    }

    #[test]
    fn a_round_is_due_for_what_lies_in_quiet_logs_but_the_longest() {
        let are_large = |before: [u64; 3], after: [u64; 3]| {
            let [before, after] = [before, after].map(|logs| logs.map(|used| log(used, 9000)));
            let measured = (Instant::default(), before.into());
            Leftovers { limit: Some(320), measured }
                .are_large(&after, Instant::default() + 2 * SECOND)
        };
        assert!(are_large([200, 200, 400], [200, 210, 900]));
        assert!(!are_large([200, 200, 400], [200, 250, 900]));
        assert!(!are_large([100, 100, 900], [100, 100, 900]));
    }

    #[test]
    fn a_round_ends_before_the_target_or_a_log_is_reached() {
        let progress = |before, after| policy().progress(&[before], &[after], Duration::ZERO);
        assert_eq!(progress(log(600, 9000), log(800, 9000)), Progress(5000));
        assert_eq!(progress(log(600, 9000), log(1000, 9000)), Progress::ALL);
        assert_eq!(progress(log(60, 100), log(90, 100)), Progress::ALL);
        assert_eq!(progress(log(1, 100), Usage { is_urgent: true, ..log(1, 100) }), Progress::ALL);
    }
}
