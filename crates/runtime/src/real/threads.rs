//! What the kernel says of the threads that run ordinary tasks.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use crate::ThreadUsage;

static LEDGER: Mutex<Ledger> =
    Mutex::new(Ledger { threads: Vec::new(), running: Duration::ZERO, waiting: Duration::ZERO });

thread_local! {
    static OWN: Arc<Thread> = Thread::enrol();
}

/// On a cache line of its own, as it is written at every poll.
#[repr(align(128))]
struct Thread {
    /// Rises as each poll begins and ends, so it is odd during one.
    polls: AtomicU64,
    statistics: Option<File>,
}

#[derive(Clone, Copy, Default)]
struct Reading {
    polls: u64,
    running: Duration,
    waiting: Duration,
}

struct Ledger {
    threads: Vec<(Weak<Thread>, Reading)>,
    running: Duration,
    waiting: Duration,
}

impl Thread {
    fn enrol() -> Arc<Self> {
        let statistics = File::open("/proc/thread-self/schedstat").ok();
        let thread = Arc::new(Self { polls: AtomicU64::new(0), statistics });
        let reading = thread.read().unwrap_or_default();
        let threads = &mut LEDGER.lock().threads;
        threads.retain(|(other, _)| other.strong_count() > 0);
        threads.push((Arc::downgrade(&thread), reading));
        thread
    }

    fn step(&self) {
        self.polls.store(self.polls.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
    }

    /// Nothing, if the kernel keeps no such statistics.
    fn read(&self) -> Option<Reading> {
        let mut text = [0; 80];
        let length = self.statistics.as_ref()?.read_at(&mut text, 0).ok()?;
        let mut numbers = str::from_utf8(&text[..length]).ok()?.split(' ');
        let mut next = || numbers.next()?.parse().ok().map(Duration::from_nanos);
        let (running, waiting) = (next()?, next()?);
        let polls = self.polls.load(Ordering::Relaxed);
        (!running.is_zero()).then_some(Reading { polls, running, waiting })
    }
}

/// Runs one poll of an ordinary task.
pub(super) fn polling<R>(poll: impl FnOnce() -> R) -> R {
    OWN.with(|thread| {
        thread.step();
        let outcome = poll();
        thread.step();
        outcome
    })
}

/// Of all the machine's processors together, since it started. Zero if the kernel does not say.
pub(super) fn idle_time() -> Duration {
    let text = std::fs::read_to_string("/proc/uptime").unwrap_or_default();
    let seconds = text.split_whitespace().nth(1).and_then(|it| it.parse().ok());
    seconds.and_then(|it| Duration::try_from_secs_f64(it).ok()).unwrap_or_default()
}

/// The same of those that this process may run on. It takes ten times as long to read.
pub(super) fn own_idle_time() -> Duration {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    idle_time_in(&read("/proc/stat"), &read("/proc/self/status"))
}

fn idle_time_in(statistics: &str, status: &str) -> Duration {
    const TICK: Duration = Duration::from_millis(10);
    let allowed = status.lines().find_map(|it| it.strip_prefix("Cpus_allowed_list:"));
    let is_allowed = |number: u32| {
        allowed.unwrap_or_default().trim().split(',').any(|range| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            first.parse().is_ok_and(|it| number >= it) && last.parse().is_ok_and(|it| number <= it)
        })
    };
    let of_line = |line: &str| {
        let mut fields = line.strip_prefix("cpu")?.split(' ');
        fields.next()?.parse().ok().filter(|&number| is_allowed(number))?;
        fields.nth(3)?.parse::<u64>().ok()
    };
    Duration::from_millis(
        statistics.lines().filter_map(of_line).sum::<u64>() * TICK.as_millis() as u64,
    )
}

/// Measured once a second, since the kernel counts in hundredths of one.
fn stolen_lately() -> f64 {
    static LAST: Mutex<Option<(std::time::Instant, [u64; 2], f64)>> = Mutex::new(None);
    let mut last = LAST.lock();
    if last.is_none_or(|(at, ..)| at.elapsed() >= Duration::from_secs(1)) {
        let ticks = busy_and_stolen(&std::fs::read_to_string("/proc/stat").unwrap_or_default());
        let before = last.map_or(ticks, |it| it.1);
        let [busy, stolen] = [0, 1].map(|it| ticks[it].saturating_sub(before[it]) as f64);
        *last = Some((std::time::Instant::now(), ticks, stolen / busy.max(1.0)));
    }
    last.map_or(0.0, |it| it.2)
}

fn busy_and_stolen(statistics: &str) -> [u64; 2] {
    let fields = statistics.split_whitespace().skip(1).map_while(|it| it.parse::<u64>().ok());
    match Vec::from_iter(fields)[..] {
        [user, nice, system, _idle, _iowait, irq, softirq, steal, ..] => {
            [user + nice + system + irq + softirq, steal]
        }
        _ => [0, 0],
    }
}

pub(super) fn usage() -> ThreadUsage {
    let Ledger { threads, running, waiting } = &mut *LEDGER.lock();
    let (mut is_one_asleep, mut is_one_at_work) = (false, false);
    for (thread, last) in threads {
        let Some(now) = thread.upgrade().and_then(|thread| thread.read()) else { continue };
        *running += now.running.saturating_sub(last.running);
        *waiting += now.waiting.saturating_sub(last.waiting);
        if now.polls == last.polls && now.polls % 2 == 1 {
            *if now.running == last.running { &mut is_one_asleep } else { &mut is_one_at_work } =
                true;
        }
        *last = now;
    }
    // A thread that is at work on one long poll may have the lock that the other waits for.
    ThreadUsage {
        running: *running,
        waiting: *waiting,
        idle: idle_time(),
        stolen: stolen_lately(),
        is_blocked: is_one_asleep && !is_one_at_work,
    }
}

#[cfg(test)]
mod tests {
    use crate::Runtime;

    #[test]
    fn stolen_time_is_read_from_the_line_of_all_processors() {
        let statistics = "cpu  100 2 30 9000 400 5 6 77 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n";
        assert_eq!([statistics, ""].map(super::busy_and_stolen), [[143, 77], [0, 0]]);
    }

    use super::*;

    #[test]
    fn only_the_processors_that_it_may_use_count_as_idle() {
        let statistics =
            "cpu  1 0 1 1111\ncpu0 1 0 1 1\ncpu1 0 0 0 10\ncpu2 0 0 0 100\ncpu3 0 0 0 1000\nintr 5";
        let idle = idle_time_in(statistics, "Name:\tconclave\nCpus_allowed_list:\t0,2-3\n");
        assert_eq!(idle, Duration::from_millis(11_010));
    }

    #[test]
    fn a_task_that_blocks_its_thread_is_seen() {
        Runtime::run(2, |runtime| async move {
            let (release, blocked) = std::sync::mpsc::channel::<()>();
            let task = runtime.spawn_owned(async move { blocked.recv() });
            let until = async |is_blocked| {
                while runtime.thread_usage().is_blocked != is_blocked {
                    runtime.sleep(Duration::from_millis(5)).await;
                }
            };
            runtime.timeout(Duration::from_secs(30), until(true)).await.unwrap();
            drop(release);
            assert!(task.await.is_ok());
            runtime.timeout(Duration::from_secs(30), until(false)).await.unwrap();
        })
        .unwrap();
    }
}
