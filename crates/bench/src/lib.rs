//! `conclave bench`: loads, drives and verifies the settlement workload of `workload/README.md`,
//! on Conclave or on PostgreSQL. It is an ordinary client, and sends both the same SQL.
//!
//! # Invariants
//!
//! 1. In an open loop, arrivals do not depend on the server. A transfer's latency counts from when
//!    it was due, through any wait for a connection, every retry and every failover. One that is
//!    never sent or never answered counts with the time it had waited, and fails the run's limit.
//! 2. The rate counts only transfers that were acknowledged within the measured time, each once.
//! 3. A transfer whose outcome is unknown is sent again with the same key until it is known.
//! 4. Any wrong answer or unexpected error, and any fault in the books, makes the command fail.
//! 5. Tables are dropped only if an earlier bench made them.

mod calendar;
mod chart;
mod client;
mod desk;
mod history;
mod hosts;
mod journal;
mod ledger;
mod load;
mod options;
mod report;
mod run;
mod sample;
mod share;
mod statements;
mod tally;
mod target;
mod timeline;
mod verify;
mod worker;
mod workload;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use conclave_runtime::Runtime;

use chart::Chart;
pub use client::{Connection, Failure};
pub use journal::Journal;
pub use options::{Case, Form, Options, Step};
use report::grouped;
pub use report::{Latency, Report, Run};
pub use tally::Counts;
pub use target::{Dialer, Target};
use timeline::Phase;
pub use timeline::Point;
pub use verify::Books;
use workload::Workload;

/// How long to keep trying for a connection while no instance serves.
const CONNECT_LIMIT: Duration = Duration::from_secs(20);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Does what `options` ask, and prints the results. `cluster` is called if they name no server.
pub fn run(options: Options, cluster: impl FnOnce() -> Result<Target>) -> Result<()> {
    let report = if options.merge.is_empty() {
        measure(options.clone(), options.url.clone().map_or_else(cluster, Ok)?, || ())?
    } else {
        let mut reports = options.merge.iter().map(|path| read_report(path));
        let mut sum = reports.next().expect("there is a file to merge")?;
        reports.try_for_each(|report| sum.add(report?))?;
        sum
    };
    print!("{report}");
    if let Some(run) = report.run.as_ref().filter(|_| !options.phases.is_empty()) {
        Phase::all(&run.timeline, &options.phases).iter().for_each(|phase| println!("{phase}"));
    }
    report.save(&options)?;
    ensure!(report.problems().next().is_none(), "the figures are void: see the problems above");
    Ok(())
}

/// Takes the steps that `options` ask for. `on_start` is called as each run's warm-up begins. The
/// figures are void if the report has [problems](Report::problems).
pub fn measure(
    options: Options,
    target: Target,
    on_start: impl Fn() + Send + Sync + 'static,
) -> Result<Report> {
    Runtime::run(1, |runtime| Bench::all_steps(runtime, options, target, Arc::new(on_start)))?
}

impl Report {
    /// Writes the JSON and the chart, if `options` ask for them.
    pub fn save(&self, options: &Options) -> Result<()> {
        if let Some(path) = &options.json {
            write_file(path, &(serde_json::to_string(self)? + "\n"))?;
        }
        if let (Some(path), Some(run)) = (&options.chart, &self.run) {
            write_file(path, &Chart { title: &self.title(), run }.to_string())?;
        }
        Ok(())
    }
}

fn read_report(path: &Path) -> Result<Report> {
    let read = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    read().with_context(|| format!("cannot read results from {}", path.display()))
}

/// A thread's journal counts once, in however many of the files it is.
fn read_journals(paths: &[PathBuf]) -> Result<Vec<Journal>> {
    let mut journals = Vec::new();
    for path in paths {
        journals.extend(read_report(path)?.acknowledgements);
    }
    journals.sort_by_key(|it| (it.series, it.worker));
    journals.dedup_by_key(|it| (it.series, it.worker));
    Ok(journals)
}

fn write_file(path: &Path, text: &str) -> Result<()> {
    std::fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}

#[derive(Clone)]
struct Bench {
    runtime: Runtime,
    options: Options,
    dialer: Arc<Dialer>,
    workload: Workload,
    history: u64,
    /// Of every run so far.
    journals: Arc<Vec<Journal>>,
    on_start: Arc<dyn Fn() + Send + Sync>,
}

impl Bench {
    async fn all_steps(
        runtime: Runtime,
        options: Options,
        target: Target,
        on_start: Arc<dyn Fn() + Send + Sync>,
    ) -> Result<Report> {
        options.check()?;
        let Options { case, form, full_mix, connections, pipeline, batch, history, .. } = options;
        let workload = Workload::new(case, options.accounts.unwrap_or(case.accounts()));
        let (instances, dialer) = (target.hosts.len(), Arc::new(Dialer::new(target)?));
        let journals = Arc::new(read_journals(&options.acknowledged)?);
        let mut bench = Self { runtime, options, dialer, workload, history, journals, on_start };
        let (mut load_seconds, mut run, mut search, mut books) = (None, None, Vec::new(), None);
        if bench.options.steps.contains(&Step::Load) {
            let start = bench.runtime.now();
            bench.load().await?;
            load_seconds = Some((bench.runtime.now() - start).as_secs_f64());
        } else {
            bench.adopt_ledger().await?;
        }
        if bench.options.steps.contains(&Step::Run) && bench.options.search {
            search = bench.search().await?;
            run = search.iter().rfind(|run| run.kept_limit).cloned();
        } else if bench.options.steps.contains(&Step::Run) {
            run = Some(bench.run(bench.options.rate).await?);
        }
        if bench.options.steps.contains(&Step::Verify) {
            books = Some(bench.verify().await?);
        }
        let (accounts, history) = (bench.workload.accounts, bench.history);
        Ok(Report {
            case,
            accounts,
            history,
            form,
            full_mix,
            rising_keys: bench.options.rising_keys,
            instances,
            connections,
            pipeline,
            batch,
            load_seconds,
            run,
            search,
            books,
            acknowledgements: Arc::unwrap_or_clone(bench.journals),
        })
    }

    /// Takes the size of the ledger from the bench that loaded it, if one did.
    async fn adopt_ledger(&mut self) -> Result<()> {
        let case = self.options.case;
        let mark = match load::read_mark(&mut self.connect(0).await?, case).await? {
            Some(Some(mark)) => mark,
            Some(None) => bail!("the last bench did not finish loading its ledger"),
            None => return Ok(()),
        };
        ensure!(mark.is_of(case), "the ledger was loaded for another case: pass the same --case");
        (self.workload, self.history) = (Workload::new(case, mark.accounts), mark.history);
        Ok(())
    }

    /// The sequence numbers of the past transfers that are not to be retired.
    fn kept_history(&self) -> Range<u64> {
        calendar::booked_within(self.options.retired, self.history)..self.history
    }

    /// A connection to instance number `preferred`, or else to any that serves.
    async fn connect(&self, preferred: usize) -> Result<Connection> {
        let (hosts, deadline) = (&self.dialer.target.hosts, self.runtime.now() + CONNECT_LIMIT);
        loop {
            let mut failures = Vec::new();
            for host in (0..hosts.len()).map(|offset| (preferred + offset) % hosts.len()) {
                let connecting = async {
                    let mut connection = self.dialer.connect(&self.runtime, host).await?;
                    connection.run("SELECT 1", |_| ()).await.map(|()| connection)
                };
                match self.runtime.timeout(self.options.patience, connecting).await {
                    Ok(Ok(connection)) => return Ok(connection),
                    Ok(Err(failure)) => failures.push((host, failure)),
                    Err(elapsed) => failures.push((host, Failure::Lost(elapsed.into()))),
                }
            }
            let (host, failure) = &failures[0];
            let is_coming = failures.iter().any(|(_, failure)| failure.is_temporary());
            if !is_coming || self.runtime.now() >= deadline {
                bail!("cannot connect to {}: {failure}", hosts[*host]);
            }
            self.runtime.sleep(Duration::from_millis(200)).await;
        }
    }

    /// Starts `work` on a thread of its own.
    fn on_thread<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        work: impl FnOnce(Self) -> F,
    ) -> impl Future<Output = Result<T>> {
        let runtime = self.runtime.dedicated("ledger");
        let task = runtime.spawn_owned(work(Self { runtime: runtime.clone(), ..self.clone() }));
        async { task.await? }
    }

    /// Runs `work`, showing now and then how many `rows` it has got through.
    async fn with_progress<T>(
        &self,
        verb: &str,
        rows: &AtomicU64,
        total: Option<u64>,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = std::pin::pin!(work);
        let of = total.map_or(String::new(), |total| format!(" of {}", grouped(total)));
        self.options.say(format_args!("{verb} the ledger"));
        loop {
            if let Ok(result) = self.runtime.timeout(PROGRESS_INTERVAL, &mut work).await {
                return result;
            }
            self.options
                .say(format_args!("{verb}: {}{of} rows", grouped(rows.load(Ordering::Relaxed))));
        }
    }
}
