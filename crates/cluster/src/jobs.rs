//! Telling slow work from stuck work, whatever the cause.
//!
//! A long job counts the work that it has finished itself, and names what it waits for. The watchdog looks at
//! all of them in each beat. It logs those whose count stands still, and keeps them for `status`.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use conclave_types::NodeId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// An eviction alone can stop a job for nearly so long.
const NOTABLE: Duration = Duration::from_secs(3);

/// The kinds of long job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum JobKind {
    Recovery,
    Checkpoint,
    Flush,
    Move,
    Request,
}

impl JobKind {
    fn holds_up_all_members(self) -> bool {
        matches!(self, Self::Recovery | Self::Checkpoint)
    }
}

impl fmt::Display for JobKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// What a job waits for outside itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Awaited {
    /// A wait that is meant to last, as for its pace or for another session. It is no standstill.
    Turn,
    Members(Vec<NodeId>),
    /// The data disks, and the marks that precede a write to them.
    Disks,
    /// The vote disks.
    Logs,
    Pages,
    /// By its name in `conclave top`.
    Named(&'static str),
}

impl fmt::Display for Awaited {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Turn => "its turn",
            Self::Members(nodes) => {
                let names = Vec::from_iter(nodes.iter().map(|node| format!("instance {node}")));
                return formatter.write_str(&names.join(", "));
            }
            Self::Disks => "the disks",
            Self::Logs => "the logs",
            Self::Pages => "pages",
            Self::Named(name) => name,
        })
    }
}

/// The jobs of one kind on one member that have finished nothing for seconds, and wait for the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standstill {
    pub job: JobKind,
    pub waits_for: String,
    pub count: u32,
    /// Of the one that has stood still for longest.
    pub length_ms: u64,
}

impl fmt::Display for Standstill {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { job, waits_for, count, length_ms } = self;
        let seconds = length_ms / 1000;
        write!(formatter, "a {job} has stood still for {seconds} s, and waits for {waits_for}")?;
        if *count > 1 { write!(formatter, ", like {} more", count - 1) } else { Ok(()) }
    }
}

/// Where a job says how it fares. Its tasks share clones.
#[derive(Clone, Default)]
pub struct Job(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    done: u64,
    /// By their numbers, so that the first has lasted longest.
    waits: BTreeMap<u64, Awaited>,
}

impl Job {
    /// Counts finished work, in any unit. An attempt that must be made again is none.
    pub fn advance(&self, amount: usize) {
        self.0.lock().done += amount as u64;
    }

    pub fn done(&self) -> u64 {
        self.0.lock().done
    }

    /// Names a wait, until the result is dropped. Waits may overlap.
    pub fn wait(&self, awaited: Awaited) -> impl Drop + Send + Sync + use<> {
        let number = append(&mut self.0.lock().waits, awaited);
        scopeguard::guard(self.clone(), move |job| drop(job.0.lock().waits.remove(&number)))
    }

    pub async fn during<T>(&self, awaited: Awaited, wait: impl Future<Output = T>) -> T {
        let _waiting = self.wait(awaited);
        wait.await
    }
}

fn append<T>(list: &mut BTreeMap<u64, T>, item: T) -> u64 {
    let number = list.last_key_value().map_or(0, |(last, _)| last + 1);
    list.insert(number, item);
    number
}

/// The jobs of one incarnation that are under way.
#[derive(Clone, Default)]
pub(crate) struct Jobs(Arc<Mutex<Board>>);

#[derive(Default)]
struct Board {
    running: BTreeMap<u64, Running>,
    standstills: Vec<Standstill>,
    /// For each kind that stands still, how long it had when that was last logged.
    logged_ms: BTreeMap<JobKind, u64>,
}

struct Running {
    kind: JobKind,
    job: Job,
    done: u64,
    still_for: Duration,
    /// The end of that time, in which it has waited for nothing outside an idle member.
    stuck_for: Duration,
}

impl Jobs {
    pub fn watch(&self, kind: JobKind, job: &Job) -> impl Drop + Send + Sync + use<> {
        let (still_for, stuck_for) = Default::default();
        let running = Running { kind, job: job.clone(), done: job.done(), still_for, stuck_for };
        let number = append(&mut self.0.lock().running, running);
        scopeguard::guard(self.clone(), move |jobs| drop(jobs.0.lock().running.remove(&number)))
    }

    pub fn standstills(&self) -> Vec<Standstill> {
        self.0.lock().standstills.clone()
    }

    /// Takes one `step` of the watchdog. Returns for how long a job that holds up all members has been stuck here.
    pub fn review(&self, step: Duration, is_idle: bool) -> Duration {
        let board = &mut *self.0.lock();
        let mut groups = BTreeMap::<_, (u32, u64)>::new();
        for running in board.running.values_mut() {
            if let Some(waits_for) = running.review(step, is_idle) {
                let (count, longest) = groups.entry((running.kind, waits_for)).or_default();
                *count += 1;
                *longest = (running.still_for.as_millis() as u64).max(*longest);
            }
        }
        let standstill = |((job, waits_for), (count, length_ms))| Standstill {
            job,
            waits_for,
            count,
            length_ms,
        };
        board.standstills = groups.into_iter().map(standstill).collect();
        board.log();
        let vital = board.running.values().filter(|it| it.kind.holds_up_all_members());
        vital.map(|it| it.stuck_for).max().unwrap_or_default()
    }
}

impl Running {
    /// Returns what it waits for, if it has stood still for long.
    fn review(&mut self, step: Duration, is_idle: bool) -> Option<String> {
        let State { done, waits } = &*self.job.0.lock();
        let stands_still = std::mem::replace(&mut self.done, *done) == *done
            && !waits.values().any(|it| *it == Awaited::Turn);
        let is_stuck = stands_still && waits.is_empty() && is_idle;
        self.still_for = if stands_still { self.still_for + step } else { Duration::ZERO };
        self.stuck_for = if is_stuck { self.stuck_for + step } else { Duration::ZERO };
        let name = || waits.values().next().map_or("its own tasks".into(), Awaited::to_string);
        (self.still_for >= NOTABLE).then(name)
    }
}

impl Board {
    /// Tells of a kind again whenever its standstill has doubled, and once when that ends.
    fn log(&mut self) {
        self.logged_ms.retain(|&job, _| {
            let lasts = self.standstills.iter().any(|it| it.job == job);
            if !lasts {
                tracing::info!("no {job} stands still any more");
            }
            lasts
        });
        for of_one_kind in self.standstills.chunk_by(|a, b| a.job == b.job) {
            let longest = of_one_kind.iter().map(|it| it.length_ms).max().unwrap_or_default();
            let logged = self.logged_ms.entry(of_one_kind[0].job).or_default();
            if longest >= 2 * *logged {
                *logged = longest;
                of_one_kind.iter().for_each(|standstill| tracing::warn!("{standstill}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::codec;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn after(jobs: &Jobs, seconds: u32, is_idle: bool) -> (Vec<String>, Duration) {
        let stuck_for = (0..seconds).fold(Duration::ZERO, |_, _| jobs.review(SECOND, is_idle));
        (jobs.standstills().iter().map(Standstill::to_string).collect(), stuck_for)
    }

    #[test]
    fn only_its_own_progress_or_a_wait_for_its_turn_excuses_a_job() {
        let (jobs, [flush, other]) = (Jobs::default(), [Job::default(), Job::default()]);
        let _watches = [&flush, &other].map(|job| jobs.watch(JobKind::Flush, job));
        let _waits = [flush.wait(Awaited::Disks), flush.wait(Awaited::Pages)];
        for _ in 0..4 {
            other.advance(1);
            jobs.review(SECOND, true);
        }
        let told = vec!["a flush has stood still for 5 s, and waits for the disks".to_owned()];
        assert_eq!(after(&jobs, 1, true), (told, Duration::ZERO));
        let _rests = [&flush, &other].map(|job| job.wait(Awaited::Turn));
        assert_eq!(after(&jobs, 9, true), Default::default());
    }

    #[test]
    fn a_job_is_stuck_only_if_it_names_no_wait_and_its_member_is_idle() {
        let (jobs, checkpoint) = (Jobs::default(), Job::default());
        let watch = jobs.watch(JobKind::Checkpoint, &checkpoint);
        let waiting = checkpoint.wait(Awaited::Members(vec![NodeId(2)]));
        assert_eq!(after(&jobs, 20, true).1, Duration::ZERO);
        drop(waiting);
        assert_eq!(after(&jobs, 20, false).1, Duration::ZERO);
        assert_eq!(after(&jobs, 20, true).1, 20 * SECOND);
        drop(watch);
        assert_eq!(after(&jobs, 1, true), Default::default());
    }

    #[test]
    fn a_standstill_keeps_its_bytes() {
        let standstill =
            Standstill { job: JobKind::Request, waits_for: "x".into(), count: 2, length_ms: 3000 };
        assert_eq!(codec::encode(&standstill), [4, 1, b'x', 2, 0xB8, 0x17]);
    }
}
