//! How quick a link is, and how a node's own threads fare.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use conclave_runtime::{Instant, ThreadUsage};

use crate::evidence::Loss;
use crate::report::{Losses, Vigour};

/// How far back a measure of pace looks.
const WINDOW: Duration = Duration::from_millis(1500);

/// Samples that are kept however old, so that a very slow link has some.
const SAMPLES_MIN: usize = 3;

/// Samples that come closer than this, as they do while an epoch is expected, count as one.
const SAMPLE_SPACING: Duration = Duration::from_millis(30);

/// A link that has been quick for this long is quick, whatever came before.
const RECENT: Duration = Duration::from_millis(600);

/// What an exchange takes when a packet of it has to be sent again.
const RETRANSMISSION: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(1);

const LOSS_MEMORY: Duration = Duration::from_secs(6);
const HEAVY_LOSS_MEMORY: Duration = Duration::from_secs(10);

/// With fewer, a node's own link is not what makes the disks late.
const LOSSES_TO_PEERS_MIN: u32 = 2;

/// A machine has room only if it has had it for this long. A full one is idle for moments too.
const SPARE_MEMORY: Duration = Duration::from_secs(5);

/// Ordinary tasks are brisk if one that asks to run in each beat period has waited less than this, in
/// all, in the last [`BRISK_MEMORY`].
const BRISK_LAG_MAX: Duration = Duration::from_millis(500);
const BRISK_MEMORY: Duration = Duration::from_secs(3);

/// Threads that ask for less than this in each second are not at work on anything long.
const IDLE_DEMAND: Duration = Duration::from_millis(500);

/// A thread that has slept in the middle of a task for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Delays {
    /// The latest round trips of one link, each with the time of its end.
    samples: VecDeque<(Instant, Duration)>,
    /// When those ended that look like losses: very slow, on a link that is otherwise quick.
    losses: VecDeque<Instant>,
    /// The last round trip, and the recent ones that are quicker than all since. None that this node
    /// may itself have held up.
    quickest: VecDeque<(Instant, Duration)>,
    exchanges: u64,
    /// The quickest exchange of all.
    distance: Option<Duration>,
    /// Of the last [`HEAVY_LOSS_MEMORY`].
    setbacks: VecDeque<Setback>,
}

/// An exchange that was very slow.
#[derive(Clone, Copy, Debug)]
struct Setback {
    ended: Instant,
    number: u64,
    delay: Duration,
    /// The one before it was quick. In a queue that is seldom so.
    is_sudden: bool,
}

impl Delays {
    /// Takes an exchange during which this node itself kept running.
    pub fn look_for_loss(&mut self, now: Instant, delay: Duration) {
        let is_quick = || self.samples.iter().any(|&(_, it)| it < RETRANSMISSION.start / 5);
        self.losses.extend((RETRANSMISSION.contains(&delay) && is_quick()).then_some(now));
        self.losses.retain(|&ended| now - ended < LOSS_MEMORY);
        self.exchanges += 1;
        let least = self.samples.iter().map(|it| it.1).min().unwrap_or(delay);
        let distance = *self.distance.insert(self.distance.map_or(delay, |it| it.min(delay)));
        let margin = RETRANSMISSION.start / 2;
        let limit = RETRANSMISSION.start.min(least + margin).max(distance + margin);
        if delay >= limit {
            let is_sudden = self.samples.back().is_some_and(|it| it.1 < limit);
            let (number, delay) = (self.exchanges, delay.min(HEAVY_LOSS_MEMORY / 8));
            self.setbacks.push_back(Setback { ended: now, number, delay, is_sudden });
        }
        self.setbacks.retain(|it| now - it.ended < HEAVY_LOSS_MEMORY);
    }

    pub fn loss(&self, now: Instant) -> Loss {
        let recent = self.setbacks.iter().filter(|it| now - it.ended < HEAVY_LOSS_MEMORY);
        let time: Duration = recent.clone().map(|it| it.delay).sum();
        // A link that is polled seldom loses less time by the same share of its packets.
        let (count, first) = (recent.clone().count() as u64, recent.clone().next());
        let is_frequent =
            first.is_some_and(|it| count >= 6 && 3 * count > self.exchanges - it.number);
        match recent.filter(|it| it.is_sudden).count() {
            3.. if time >= HEAVY_LOSS_MEMORY / 4 || is_frequent => Loss::Heavy,
            2.. if time >= HEAVY_LOSS_MEMORY / 12 => Loss::Lingering,
            _ if time >= HEAVY_LOSS_MEMORY / 32 => Loss::Unclear,
            _ => Loss::Slight,
        }
    }

    pub fn add(&mut self, now: Instant, delay: Duration) {
        match self.samples.back_mut() {
            Some((ended, last)) if now - *ended < SAMPLE_SPACING => *last = delay.max(*last),
            _ => self.samples.push_back((now, delay)),
        }
        while self.samples.len() > SAMPLES_MIN && now - self.samples[0].0 > WINDOW {
            self.samples.pop_front();
        }
    }

    /// Takes every exchange, as no time at all if this node was held up during it.
    pub fn look_for_least(&mut self, now: Instant, delay: Duration) {
        self.quickest.retain(|&(ended, earlier)| earlier < delay && now - ended < RECENT);
        self.quickest.push_back((now, delay));
    }

    pub fn least(&self) -> Duration {
        self.quickest.front().map(|&(_, delay)| delay).unwrap_or_default()
    }

    pub fn is_lossy(&self, now: Instant) -> bool {
        self.losses.iter().nth_back(1).is_some_and(|&ended| now - ended < LOSS_MEMORY)
    }

    pub fn has_lost_at(&self, now: Instant) -> bool {
        self.losses.back() == Some(&now)
    }

    /// The mean of all but the worst, so that one pause of any length shows nothing. A request that has
    /// been `unanswered` for a while counts as well.
    pub fn typical(&self, now: Instant, unanswered: Duration) -> Duration {
        let open = (!unanswered.is_zero()).then_some((now, unanswered));
        let outdated = self.samples.iter().take_while(|&&(ended, _)| now - ended > WINDOW).count();
        let first = outdated.min(self.samples.len().saturating_sub(SAMPLES_MIN));
        let (mut count, mut sum, mut worst, mut worst_recent) = (0_u64, 0, 0, 0);
        for (ended, delay) in self.samples.range(first..).copied().chain(open) {
            let nanos = delay.as_nanos() as u64;
            (count, sum, worst) = (count + 1, sum + nanos, nanos.max(worst));
            if nanos > worst_recent && now - ended < RECENT {
                worst_recent = nanos;
            }
        }
        Duration::from_nanos(worst_recent.min((sum - worst) / (count.max(2) - 1)))
    }
}

/// How many packets a node seems to have lost. Its links to a few peers show too few, so those to the
/// disks count too. But a queue before the disks looks just the same, so they only add to what the
/// peers' links show.
pub(super) fn count_losses<'a>(
    to_peers: &[&'a Delays],
    to_disks: impl Iterator<Item = &'a Delays>,
    now: Instant,
) -> Losses {
    let all = losses_of(to_peers.iter().copied().chain(to_disks), now);
    if losses_of(to_peers.iter().copied(), now).lately < LOSSES_TO_PEERS_MIN {
        Losses { now: 0, ..all }
    } else {
        all
    }
}

/// The worst link counts for no more than the next, as its far end may be at fault; and exchanges that
/// ended together count once, as this node may have been paused.
fn losses_of<'a>(links: impl Iterator<Item = &'a Delays>, now: Instant) -> Losses {
    let mut by_link = Vec::from_iter(links.map(|delays| &delays.losses));
    by_link.sort_by_key(|losses| losses.len());
    let most = by_link.iter().nth_back(1).or(by_link.last()).map_or(0, |losses| losses.len());
    let moments = by_link.into_iter().flat_map(|losses| losses.iter().rev().take(most));
    let mut ages = Vec::from_iter(moments.map(|&ended| now - ended));
    ages.sort_unstable();
    ages.dedup_by(|older, newer| *older - *newer < SAMPLE_SPACING);
    let within = |window| ages.iter().filter(|&&age| age < window).count() as u32;
    Losses { now: if within(RECENT) > 0 { within(WINDOW) } else { 0 }, lately: within(LOSS_MEMORY) }
}

/// What a node's watchdog has lately seen of its own process.
#[derive(Default)]
pub(super) struct Threads {
    /// By how much the watchdog overslept.
    lateness: Delays,
    readings: VecDeque<(Instant, ThreadUsage)>,
    /// The processor time that the machine has left unused in each second.
    spare: VecDeque<(Instant, Duration)>,
    /// See [`ThreadUsage::stolen`].
    stolen: VecDeque<(Instant, f64)>,
    /// Counted in the watchdog's own steps, so that a pause of the whole process is no deadlock.
    blocked_for: Duration,
    /// When an ordinary task last ran, and for how long it had waited each time lately.
    lags: VecDeque<(Instant, Duration)>,
}

impl Threads {
    pub fn note(&mut self, now: Instant, usage: ThreadUsage, step: Duration) {
        if let Some(&(last, _)) = self.readings.back() {
            self.lateness.add(now, (now - last).saturating_sub(step));
        }
        self.readings.push_back((now, usage));
        while self.readings.len() > 2 && now - self.readings[0].0 > WINDOW / 2 {
            self.readings.pop_front();
        }
        let (from, old) = self.readings[0];
        if now > from {
            self.spare
                .push_back((now, each_second(usage.idle.saturating_sub(old.idle), now - from)));
            self.spare.retain(|&(at, _)| now - at < SPARE_MEMORY);
        }
        self.stolen.push_back((now, usage.stolen));
        self.stolen.retain(|&(at, _)| now - at < SPARE_MEMORY);
        self.blocked_for = if usage.is_blocked { self.blocked_for + step } else { Duration::ZERO };
    }

    /// An ordinary task has run, which asks to at least once in each `step`.
    pub fn note_turn(&mut self, now: Instant, step: Duration) {
        let lag = self.lags.back().map(|&(last, _)| (now - last).saturating_sub(step));
        self.lags.retain(|&(at, _)| now - at < BRISK_MEMORY);
        self.lags.push_back((now, lag.unwrap_or_default()));
    }

    pub fn are_brisk(&self, now: Instant, step: Duration) -> bool {
        self.lags.back().is_some_and(|&(last, _)| {
            let lags = self.lags.iter().map(|&(_, lag)| lag);
            lags.sum::<Duration>() + (now - last).saturating_sub(step) < BRISK_LAG_MAX
        })
    }

    pub fn are_idle(&self, now: Instant, step: Duration) -> bool {
        let Vigour { running, waiting, .. } = self.vigour(now, Duration::ZERO, Losses::default());
        running + waiting < IDLE_DEMAND && self.are_brisk(now, step)
    }

    /// The time that a virtual machine's host has kept from it for each second that it ran, in all of the last few seconds.
    pub fn stolen(&self) -> f64 {
        self.stolen.iter().map(|it| it.1).reduce(f64::min).unwrap_or_default()
    }

    pub fn vigour(&self, now: Instant, vote_delay: Duration, losses: Losses) -> Vigour {
        let lateness = self.lateness.typical(now, Duration::ZERO);
        let mut vigour = Vigour {
            delay: lateness.max(vote_delay),
            lateness,
            losses,
            spare: self.spare.iter().map(|&(_, spare)| spare).min().unwrap_or_default(),
            is_stuck: self.blocked_for >= STUCK_AFTER,
            ..Vigour::default()
        };
        if let (Some((from, old)), Some((to, new))) = (self.readings.front(), self.readings.back())
        {
            vigour.running = each_second(new.running - old.running, *to - *from);
            vigour.waiting = each_second(new.waiting - old.waiting, *to - *from);
        }
        vigour
    }
}

fn each_second(time: Duration, span: Duration) -> Duration {
    time.div_f64(span.as_secs_f64().max(0.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loss_of(millis: [u64; 2]) -> Loss {
        let (mut delays, mut now) = (Delays::default(), Instant::default());
        for delay in millis.repeat(40).into_iter().map(Duration::from_millis) {
            now += delay;
            delays.look_for_loss(now, delay);
            delays.add(now, delay);
        }
        delays.loss(now)
    }

    #[test]
    fn a_distant_link_loses_packets_only_if_it_is_far_slower_than_its_best() {
        assert_eq!([[90, 104], [140, 150]].map(loss_of), [Loss::Slight; 2]);
        assert_eq!(loss_of([140, 350]), Loss::Heavy);
    }

    #[test]
    fn a_full_machine_that_is_idle_for_a_moment_has_no_room() {
        let (mut threads, mut usage) = (Threads::default(), ThreadUsage::default());
        let step = Duration::from_millis(100);
        let mut spare_after = |steps: std::ops::Range<u32>, idle_cores: u32| {
            for number in steps.clone() {
                usage.idle += step * idle_cores;
                threads.note(Instant::default() + step * number, usage, step);
            }
            threads.vigour(Instant::default() + step * steps.end, step, Losses::default()).spare
        };
        assert_eq!(spare_after(0..100, 0), Duration::ZERO);
        assert_eq!(spare_after(100..120, 4), Duration::ZERO);
        assert!(spare_after(120..200, 4) >= Duration::from_secs(3));
    }
}
