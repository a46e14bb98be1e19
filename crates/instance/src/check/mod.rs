//! Verifying every layer of a running cluster, from the bottom up, on all its instances.
//!
//! One instance checks the storage, the pages and the trees, which do not grow with a ledger's history, and lists the rest. Then
//! the runs, and after them the tables, are checked in parts by whichever instance is free (`crew`). The instances only answer
//! requests (`layers`). All state lies with whoever leads the check, and its [`Bookmark`] has only what was found sound.

mod crew;
mod layers;

use std::collections::BTreeSet;
use std::fmt::Display;
use std::time::Duration;

use conclave_plan::catalog::Oid;
use conclave_runs::{RunId, RunMeta};
use conclave_runtime::{Runtime, Watched};
use conclave_session::check::{Sound, TableCheck};
use conclave_tree::TreeId;
use conclave_types::{DiskId, Level, NodeId};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use self::crew::Crew;
use self::layers::Survey;
pub(crate) use self::layers::{Request, answer};
use crate::admin::{Error, Session};
use crate::{Deployment, Stack};

/// Runs are dealt out by about so many bytes, or fewer if some instance would get none.
const BATCH_BYTES: u64 = 256 << 20;
const BATCHES_AT_ONCE: usize = 512;

/// So that the log says where a long check spends its time.
const WORTH_LOGGING: Duration = Duration::from_millis(500);

/// What a check looked at, and what it found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    /// Whether nothing is wrong any more.
    pub sound: bool,
    pub files: u64,
    pub extents: u64,
    pub pages: u64,
    pub trees: u64,
    pub runs: u64,
    pub run_bytes: u64,
    /// Runs that no tree lists. Only those are checked that are kept for a reader of the change stream.
    pub unlisted_runs: u64,
    /// Rows and index entries, in leaves and in runs. Those that newer ones hide count too.
    pub entries: u64,
    /// Those that were not online throughout, so that some copies may not have been looked at.
    pub unchecked_disks: Vec<DiskId>,
    pub problems: Vec<Problem>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub layer: String,
    pub description: String,
    pub repaired: bool,
}

impl CheckReport {
    fn note(&mut self, layer: &str, description: String, repaired: bool) {
        self.sound &= repaired;
        self.problems.push(Problem { layer: layer.to_owned(), description, repaired });
    }

    fn leave_out(&mut self, disks: impl IntoIterator<Item = DiskId>) {
        self.unchecked_disks.extend(disks);
        self.unchecked_disks.sort_unstable();
        self.unchecked_disks.dedup();
    }

    /// Damage that has been found may keep a layer from being read. That is one more problem, and no reason to stop.
    fn unless_damaged<T, E: Display>(
        &mut self,
        (layer, repair): (&str, bool),
        outcome: Result<T, E>,
    ) -> Result<Option<T>, Error> {
        match outcome {
            Err(error) if !self.sound => {
                self.note(layer, format!("not all {layer} could be checked: {error}"), false);
                Ok(None)
            }
            outcome => outcome.map(Some).map_err(unfinished(layer, repair)),
        }
    }
}

/// What a check has found sound so far, and one that goes on from it leaves out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    /// That of the disk group.
    identity: Option<u32>,
    runs: BTreeSet<RunId>,
    tables: Vec<(Oid, Sound)>,
}

/// Each byte of a run counts twice: in that run, and in its table.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    pub done_bytes: u64,
    /// Zero until the layers beneath the runs have been checked.
    pub total_bytes: u64,
    /// Of those done, the ones that the bookmark has spared.
    pub skipped_bytes: u64,
    pub bookmark: Bookmark,
}

/// Has all instances that serve check the cluster, or `only` one. It goes on from the bookmark in `progress`.
pub async fn run(
    runtime: &Runtime,
    deployment: &Deployment,
    (repair, only): (bool, Option<NodeId>),
    progress: &Watched<Progress>,
) -> Result<CheckReport, Error> {
    let deployment = deployment.brought_up_to_date(runtime).await;
    let mut first = Session::attach(runtime, &deployment, only).await?;
    let config = deployment.cluster_config(&Default::default());
    let view = conclave_cluster::observe(runtime, &config).await.ok().and_then(|it| it.view);
    if view.is_none_or(|view| view.level < Level::V0_6) {
        return first.check(repair).await;
    }
    let crew = &Crew::of_cluster(runtime, &deployment, only).await;
    Lead { runtime, crew, repair, progress }.run().await
}

/// The same, by this instance alone.
pub(crate) async fn run_here(stack: &Stack, repair: bool) -> Result<CheckReport, Error> {
    let (runtime, crew, progress) = (&stack.runtime, &Crew::here(stack), &Watched::default());
    let outset = stack.group.outset().await?;
    let mut report = Lead { runtime, crew, repair, progress }.run().await?;
    report.leave_out(stack.group.disks_left_out_since(&outset).await?);
    Ok(report)
}

struct Lead<'a> {
    runtime: &'a Runtime,
    crew: &'a Crew,
    repair: bool,
    progress: &'a Watched<Progress>,
}

impl Lead<'_> {
    /// Every layer is checked, whatever those beneath it have lost.
    async fn run(&self) -> Result<CheckReport, Error> {
        let (repair, started) = (self.repair, self.runtime.now());
        let done =
            |layer| tracing::info!(layer, after = ?(self.runtime.now() - started), "checked");
        let Survey { mut report, identity, runs, tables } =
            self.crew.ask(Request::Survey { repair }).await?;
        if self.progress.read(|it| it.bookmark.identity.is_some_and(|own| own != identity)) {
            return Err(Error::Failed(
                "the bookmark is of other disks; check from the start".into(),
            ));
        }
        self.progress.update(|it| {
            it.total_bytes = report.run_bytes + tables.iter().map(|it| it.bytes).sum::<u64>();
            it.bookmark.identity = Some(identity);
        });
        done("trees");
        self.check_runs(runs, &mut report).await?;
        done("runs");
        for table in &tables {
            let began = self.runtime.now();
            let problems = self.check_table(table).await;
            let problems = report.unless_damaged(("tables", repair), problems)?;
            problems
                .into_iter()
                .flatten()
                .for_each(|problem| report.note("tables", problem, false));
            if self.runtime.now() - began >= WORTH_LOGGING {
                tracing::info!(table = %table.name, took = ?(self.runtime.now() - began), "checked");
            }
        }
        done("tables");
        self.crew.ask(Request::Conclude { repair, report }).await
    }

    async fn check_runs(
        &self,
        mut runs: Vec<(TreeId, RunMeta)>,
        report: &mut CheckReport,
    ) -> Result<(), Error> {
        let bytes_of = |runs: &[(TreeId, RunMeta)]| runs.iter().map(|it| it.1.bytes()).sum::<u64>();
        self.progress.update(|it| {
            runs.retain(|(_, run)| !it.bookmark.runs.contains(&run.id));
            it.skipped_bytes = report.run_bytes - bytes_of(&runs);
            it.done_bytes = it.skipped_bytes;
        });
        let most = BATCH_BYTES.min(bytes_of(&runs) / 8 / self.crew.width() as u64);
        let (mut batches, mut bytes) = (Vec::<Vec<_>>::new(), 0);
        for run in runs {
            bytes += run.1.bytes();
            match batches.last_mut().filter(|_| bytes <= most) {
                Some(batch) => batch.push(run),
                None => {
                    bytes = run.1.bytes();
                    batches.push(vec![run]);
                }
            }
        }
        let check = async |runs: Vec<(TreeId, RunMeta)>| {
            let request = Request::Runs { repair: self.repair, runs: runs.clone() };
            let found: CheckReport = self.crew.ask(request).await?;
            let is_sound = found.problems.is_empty() && found.unchecked_disks.is_empty();
            self.progress.update(|it| {
                it.done_bytes += bytes_of(&runs);
                it.bookmark.runs.extend(runs.iter().map(|it| it.1.id).filter(|_| is_sound));
            });
            Ok::<_, Error>(found)
        };
        let checks = Vec::from_iter(batches.into_iter().map(|runs| check(runs)));
        let mut checks = stream::iter(checks).buffered(BATCHES_AT_ONCE);
        while let Some(found) = checks.next().await {
            let Some(found) = report.unless_damaged(("runs", self.repair), found)? else { break };
            found
                .problems
                .into_iter()
                .for_each(|it| report.note("runs", it.description, it.repaired));
            report.leave_out(found.unchecked_disks);
        }
        Ok(())
    }

    async fn check_table(
        &self,
        table: &conclave_session::check::Listed,
    ) -> Result<Vec<String>, String> {
        let is_its = |it: &(Oid, Sound)| it.0 == table.oid;
        let (before, sound) = self.progress.read(|it| {
            (it.done_bytes, it.bookmark.tables.iter().find(|it| is_its(it)).map(|it| it.1.clone()))
        });
        let is_resumed = std::sync::atomic::AtomicBool::new(sound.is_some());
        let report = &|share: f64, sound: Option<Sound>| {
            self.progress.update(|it| {
                it.done_bytes = before + (share * table.bytes as f64) as u64;
                if is_resumed.swap(false, std::sync::atomic::Ordering::Relaxed) {
                    it.skipped_bytes += it.done_bytes - before;
                }
                if let Some(sound) = sound {
                    it.bookmark.tables.retain(|it| !is_its(it));
                    it.bookmark.tables.push((table.oid, sound));
                }
            });
        };
        TableCheck { runtime: self.runtime, checkers: self.crew, table, sound, report }.run().await
    }
}

fn unfinished<E: Display>(layer: &str, repair: bool) -> impl FnOnce(E) -> Error {
    let outcome = if repair { Error::Unknown } else { Error::Failed };
    move |error| outcome(format!("cannot finish checking the {layer}: {error}"))
}
