//! Runs one test under many seeds, side by side.

use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicUsize, Ordering};

use conclave_runtime::Bug;
use parking_lot::Mutex;
use tracing::subscriber::DefaultGuard;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::{Simulation, World};

/// One seed in this many, starting with the first, is run twice to check that it replays.
const REPLAY_EVERY: usize = 64;

/// No further seeds are started once this many have failed.
const ENOUGH_FAILURES: usize = 10;

/// Several tests run at once, so by default each keeps to a few cores.
const DEFAULT_THREADS: usize = 8;

/// Room for the large futures of a whole cluster in an unoptimised build.
const STACK_BYTES: usize = 64 << 20;

/// Which rare paths a set of runs reached.
#[derive(Clone, Debug, Default)]
pub struct Coverage {
    pub runs: usize,
    /// For each probe or buggified site that was met, the number of runs in which it ran or fired.
    pub probes: BTreeMap<&'static str, usize>,
    /// Whether the seeds were the test's own, rather than chosen by `CONCLAVE_SEEDS`.
    own_seeds: bool,
}

impl Coverage {
    /// Panics unless each probe ran under some seed. Seeds chosen by hand are not held to this.
    #[track_caller]
    pub fn assert_reached(&self, names: &[&str]) {
        let missed: Vec<_> = names
            .iter()
            .filter(|&&name| self.probes.get(name).is_none_or(|&runs| runs == 0))
            .collect();
        assert!(missed.is_empty() || !self.own_seeds, "no seed reached {missed:?}\n{self}");
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "of {} runs:", self.runs)?;
        self.probes
            .iter()
            .try_for_each(|(name, runs)| writeln!(formatter, "{runs:>8} reached {name}"))
    }
}

/// Runs `test` in a new world for each seed, and panics, naming the seeds, if any run does.
#[track_caller]
pub fn simulate<F>(
    seeds: impl IntoIterator<Item = u64>,
    test: impl Fn(World) -> F + Sync,
) -> Coverage
where
    F: Future<Output = ()>,
{
    let chosen = std::env::var("CONCLAVE_SEEDS").ok().map(|text| parse_seeds(&text));
    let coverage = Mutex::new(Coverage { own_seeds: chosen.is_none(), ..Coverage::default() });
    let seeds = chosen.unwrap_or_else(|| seeds.into_iter().collect());
    let failures = find_failures(&seeds, ENOUGH_FAILURES, |index| {
        let first = run(seeds[index], &test, true);
        if index.is_multiple_of(REPLAY_EVERY) {
            let second = run(seeds[index], &test, false);
            assert!(
                first.fingerprint == second.fingerprint,
                "two runs differ: something bypasses the runtime"
            );
        }
        let mut coverage = coverage.lock();
        coverage.runs += 1;
        for (name, count) in first.probes {
            *coverage.probes.entry(name).or_default() += usize::from(count > 0);
        }
    });
    let coverage = coverage.into_inner();
    if let Some((first, _)) = failures.first_key_value() {
        let list: String =
            failures.iter().map(|(seed, message)| format!("seed {seed}: {message}\n")).collect();
        panic!(
            "{list}{} seeds passed; replay with CONCLAVE_SEEDS={first} CONCLAVE_LOG=debug",
            coverage.runs
        );
    }
    println!("{coverage}");
    coverage
}

/// Shows that a test can fail: plants `bug`, and returns the message of the first seed under which
/// `test` panics. Panics if there is none.
#[track_caller]
pub fn catch_bug<F>(
    bug: Bug,
    seeds: impl IntoIterator<Item = u64>,
    test: impl Fn(World) -> F + Sync,
) -> String
where
    F: Future<Output = ()>,
{
    catch_bug_by(bug, &[""], seeds, test)
}

/// The same, but it passes over failures whose message has none of the `symptoms`. Which of a bug's
/// consequences shows first in a seed changes with any change of the code.
#[track_caller]
pub fn catch_bug_by<F>(
    bug: Bug,
    symptoms: &[&str],
    seeds: impl IntoIterator<Item = u64>,
    test: impl Fn(World) -> F + Sync,
) -> String
where
    F: Future<Output = ()>,
{
    // Outside the runs, so that a build that cannot plant bugs does not seem to have caught one.
    Simulation::new(0).plant(bug);
    let mut seeds: Vec<u64> = seeds.into_iter().collect();
    let planted = |world: World| {
        world.plant(bug);
        test(world)
    };
    let count = seeds.len();
    loop {
        let attempt = |index| drop(run(seeds[index], &planted, true));
        let Some((seed, message)) = find_failures(&seeds, 1, attempt).pop_first() else {
            panic!("{bug:?} survived {count} seeds without any of {symptoms:?}")
        };
        // The failure is the bug's only if the same seed passes without it.
        let without_it = find_failures(&[seed], 1, |_| drop(run(seed, &test, true)));
        assert!(without_it.is_empty(), "it also fails without {bug:?}: {without_it:?}");
        println!("{bug:?} was caught by seed {seed}: {message}");
        if symptoms.iter().any(|symptom| message.contains(symptom)) {
            return message;
        }
        seeds.retain(|&other| other > seed);
    }
}

/// Calls `attempt` with the index of each seed, on several threads, and collects its panics.
fn find_failures(
    seeds: &[u64],
    enough: usize,
    attempt: impl Fn(usize) + Sync,
) -> BTreeMap<u64, String> {
    let (next, failures) = (AtomicUsize::new(0), Mutex::new(BTreeMap::new()));
    let work = || {
        while failures.lock().len() < enough {
            let index = next.fetch_add(1, Ordering::Relaxed);
            let Some(&seed) = seeds.get(index) else { return };
            if let Err(panic) = catch_unwind(AssertUnwindSafe(|| attempt(index))) {
                let message = panic
                    .downcast_ref::<String>()
                    .map(String::as_str)
                    .or(panic.downcast_ref().copied());
                failures
                    .lock()
                    .insert(seed, message.unwrap_or("a panic without a message").to_owned());
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..thread_count().min(seeds.len()) {
            let builder =
                std::thread::Builder::new().name("simulation".into()).stack_size(STACK_BYTES);
            builder.spawn_scoped(scope, work).expect("cannot start a thread");
        }
    });
    failures.into_inner()
}

fn thread_count() -> usize {
    match std::env::var("CONCLAVE_THREADS") {
        Ok(text) => text
            .parse::<NonZero<usize>>()
            .expect("CONCLAVE_THREADS must be a positive number")
            .get(),
        Err(_) => std::thread::available_parallelism().map_or(1, NonZero::get).min(DEFAULT_THREADS),
    }
}

/// Reads a list such as `3,17,100..200`.
fn parse_seeds(text: &str) -> Vec<u64> {
    let number =
        |text: &str| text.trim().parse::<u64>().expect("CONCLAVE_SEEDS looks like 3,17,100..200");
    let ranges = text.split(',').map(|part| match part.split_once("..") {
        Some((start, end)) => number(start)..number(end),
        None => number(part)..number(part) + 1,
    });
    ranges.flatten().collect()
}

struct Outcome {
    fingerprint: u64,
    probes: BTreeMap<&'static str, u64>,
}

fn run<F: Future<Output = ()>>(seed: u64, test: &impl Fn(World) -> F, log: bool) -> Outcome {
    let simulation = Simulation::new(seed);
    let _log = log.then(|| simulation.print_log());
    simulation.block_on(test(simulation.world()));
    let probes = std::mem::take(&mut simulation.lock().probes);
    Outcome { fingerprint: simulation.fingerprint(), probes }
}

impl Simulation {
    /// If `CONCLAVE_LOG` is set, prints this thread's log until the guard is dropped.
    pub fn print_log(&self) -> Option<DefaultGuard> {
        let filter = EnvFilter::new(std::env::var("CONCLAVE_LOG").ok()?);
        let format =
            tracing_subscriber::fmt().with_env_filter(filter).with_ansi(false).with_test_writer();
        Some(tracing::subscriber::set_default(format.with_timer(LogPrefix(self.world())).finish()))
    }
}

/// Begins each line of the log with the simulated time and the process that wrote it.
struct LogPrefix(World);

impl FormatTime for LogPrefix {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:>11.6} {:<8}", self.0.elapsed().as_secs_f64(), self.0.running().name())
    }
}
