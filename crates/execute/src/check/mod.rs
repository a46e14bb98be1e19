//! Checks rows against their tables, indexes against rows, and foreign keys against their parents.
//!
//! A table is cut into [`Part`]s, which any members check beside traffic (`rows`). Each part is read, with the parents of
//! its rows, on one snapshot. An index is compared by a sum of hashes over the entries that it has and over those that the
//! rows call for, which takes one pass over each tree and no memory. Sums of different snapshots are never compared. So all
//! parts of a table with indexes share one snapshot, while any other goes on with the next from wherever it was.

mod rows;

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use conclave_plan::catalog::{Catalog, Object, Oid, Path, SchemaVersion, Table};
use conclave_plan::stop::{Flow, Stop};
use conclave_runtime::{Bug, Runtime};
use conclave_transaction::{ExportedSnapshot, TreeId};
use conclave_value::SqlState;
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::Engine;

/// A snapshot is given up when a member dies. So many may be in a row, with nothing gained.
const ATTEMPTS_MAX: usize = 10;

const PART_BYTES: u64 = 256 << 20;
/// Writers keep before-images for as long as a snapshot lasts.
const PARTS_PER_SNAPSHOT: usize = 1024;
const PARTS_AT_ONCE: usize = 512;

/// Why some step of a check has not ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Failure {
    /// On another snapshot it may.
    SnapshotLost(String),
    Unreadable(String),
    Other(String),
}

type Outcome<T> = Result<T, Failure>;

/// A table that is to be checked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listed {
    pub oid: Oid,
    pub name: String,
    /// Of the runs of all its trees.
    pub bytes: u64,
}

/// Asks for a snapshot on which to check a table.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opening {
    table: Oid,
    /// The fewest parts into which to cut a tree, if it can be.
    least_parts: usize,
    /// The tree of rows that has been cut already.
    divided: Option<TreeId>,
}

/// A table on one snapshot. It may have another name by now.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opened {
    scope: Scope,
    name: String,
    rows: TreeId,
    indexes: Vec<(String, TreeId)>,
    unsound_formulas: Vec<String>,
    /// Absent if those from before will do.
    stretches: Option<Vec<Stretch>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Scope {
    snapshot: String,
    /// Those of the table and of its parents. Writers of the others keep no before-images for the check.
    trees: Vec<TreeId>,
    schema_version: SchemaVersion,
    table: Oid,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Stretch {
    tree: TreeId,
    low: Vec<u8>,
    high: Option<Vec<u8>>,
}

/// Some keys of one tree of a table, on one snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part(Scope, Stretch);

/// Describes a set of entries, whatever their order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Tally {
    count: u64,
    sum: u64,
}

impl Tally {
    fn add(&mut self, key: &[u8], value: &[u8]) {
        let mut hasher = DefaultHasher::new();
        (key, value).hash(&mut hasher);
        self.merge(Self { count: 1, sum: hasher.finish() });
    }

    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

/// What some parts of one table have shown.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Findings {
    bad_rows: u64,
    first_problem: Option<String>,
    /// By the name of each foreign key that has any, and that of its parent.
    orphans: BTreeMap<(String, String), u64>,
    has_wrong_ages: bool,
    /// For each index, the entries that the rows call for, and those that it has.
    entries: BTreeMap<TreeId, [Tally; 2]>,
}

impl Findings {
    fn add(&mut self, later: Self) {
        self.bad_rows += later.bad_rows;
        self.first_problem = self.first_problem.take().or(later.first_problem);
        self.has_wrong_ages |= later.has_wrong_ages;
        for (key, count) in later.orphans {
            *self.orphans.entry(key).or_default() += count;
        }
        for (index, tallies) in later.entries {
            let sums = self.entries.entry(index).or_default();
            sums.iter_mut().zip(tallies).for_each(|(sum, tally)| sum.merge(tally));
        }
    }

    fn are_rows_sound(&self) -> bool {
        self.bad_rows == 0 && self.orphans.is_empty() && !self.has_wrong_ages
    }

    fn describe(self, Opened { name, indexes, unsound_formulas, .. }: Opened) -> Vec<String> {
        let Self { bad_rows, first_problem, orphans, has_wrong_ages, entries } = self;
        let mut problems = Vec::from_iter(first_problem.into_iter().chain(unsound_formulas));
        problems.extend((bad_rows > 1).then(|| format!("table {name} has {bad_rows} bad rows")));
        for ((key, parent), count) in orphans {
            problems.push(format!(
                "table {name} has {count} rows whose foreign key {key} finds no row of {parent}"
            ));
        }
        for (index, tree) in indexes {
            let [expected, found] = entries.get(&tree).copied().unwrap_or_default();
            if found != expected {
                let (entries, rows) = (found.count, expected.count);
                problems.push(format!(
                    "index {index} does not match table {name}: {entries} entries for {rows} rows"
                ));
            }
        }
        if has_wrong_ages {
            problems.push(format!(
                "table {name} has rows that would not expire by its retention column"
            ));
        }
        problems
    }
}

/// What has been found sound of a table, and need not be checked again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sound {
    /// It holds only while the table and its parents have these.
    trees: Vec<TreeId>,
    /// Absent if it is all of the table, with its indexes.
    below: Option<Vec<u8>>,
}

/// The members that check, each through its [`Engine`].
pub trait Checkers: Sync {
    /// Keeps a snapshot open.
    type Held: Send;

    /// About how many parts they take at a time.
    fn width(&self) -> usize;
    /// See [`Engine::open_check`].
    fn open(
        &self,
        opening: Opening,
    ) -> impl Future<Output = Outcome<Option<(Self::Held, Opened)>>> + Send;
    /// Waits until one of them is free. See [`Engine::check_part`].
    fn check(&self, part: Part) -> impl Future<Output = Outcome<Findings>> + Send;
}

/// The check of one table, as far as it has come.
pub struct TableCheck<'a, C> {
    pub runtime: &'a Runtime,
    pub checkers: &'a C,
    pub table: &'a Listed,
    /// From an earlier check.
    pub sound: Option<Sound>,
    /// Is told which share of the table is done, and what is sound.
    pub report: &'a (dyn Fn(f64, Option<Sound>) + Sync),
}

/// The parts of a table that are left, and what the others have shown.
#[derive(Default)]
struct Course {
    divided: Option<TreeId>,
    left: VecDeque<Stretch>,
    all: usize,
    findings: Findings,
}

impl<C: Checkers> TableCheck<'_, C> {
    /// Returns what is wrong.
    pub async fn run(self) -> Result<Vec<String>, String> {
        let (mut course, mut attempts) = (Course::default(), 0);
        loop {
            let left_before = course.left.len();
            match self.go_on(&mut course).await {
                Ok(Some(problems)) => return Ok(problems),
                Ok(None) => attempts = 0,
                Err(Failure::SnapshotLost(_)) if attempts < ATTEMPTS_MAX => {
                    self.runtime.probe("check: a snapshot was lost");
                    let has_gained = course.divided.is_some() && course.left.len() != left_before;
                    attempts = if has_gained { 0 } else { attempts + 1 };
                }
                Err(Failure::Unreadable(why)) => {
                    let name = &self.table.name;
                    return Ok(vec![format!("table {name} cannot be read in full: {why}")]);
                }
                Err(Failure::SnapshotLost(why) | Failure::Other(why)) => return Err(why),
            }
        }
    }

    /// Does what one snapshot is for. Returns what is wrong, if that was all.
    async fn go_on(&self, course: &mut Course) -> Outcome<Option<Vec<String>>> {
        let (table, least_parts) = (self.table.oid, 8 * self.checkers.width());
        let opening = Opening { table, least_parts, divided: course.divided };
        let Some((_held, mut opened)) = self.checkers.open(opening).await? else {
            return Ok(Some(Vec::new()));
        };
        let (rows, has_indexes) = (opened.rows, !opened.indexes.is_empty());
        let trees = &opened.scope.trees.clone();
        let sound_below = |below| Sound { trees: trees.clone(), below };
        if let Some(all) = opened.stretches.take() {
            let is_careless = self.runtime.planted(Bug("CheckMixesSnapshots"));
            let earlier = Some(std::mem::take(&mut course.findings)).filter(|_| is_careless);
            *course = Course {
                divided: Some(rows).filter(|_| !has_indexes),
                all: all.len(),
                left: all.into(),
                findings: earlier.unwrap_or_default(),
            };
            match self.sound.as_ref().filter(|sound| sound.trees == *trees).map(|it| &it.below) {
                Some(None) => course.left.clear(),
                Some(Some(below)) if !has_indexes => {
                    course.left.retain(|it| it.high.as_ref().is_none_or(|high| high > below));
                }
                _ => {}
            }
        }
        let count = if has_indexes { usize::MAX } else { PARTS_PER_SNAPSHOT };
        let parts = course.left.iter().take(count).map(|it| Part(opened.scope.clone(), it.clone()));
        let checks = Vec::from_iter(parts.map(|part| self.checkers.check(part)));
        let mut checks = stream::iter(checks).buffered(PARTS_AT_ONCE);
        while let Some(findings) = checks.next().await {
            course.findings.add(findings?);
            let below = course.left.pop_front().and_then(|done| done.high);
            let is_sound = course.findings.are_rows_sound()
                || self.runtime.planted(Bug("CheckSkipsWhatWasUnsound"));
            let sound = below.filter(|_| is_sound && !has_indexes);
            let done = 1.0 - course.left.len() as f64 / course.all as f64;
            (self.report)(done, sound.map(|below| sound_below(Some(below))));
        }
        if !course.left.is_empty() {
            return Ok(None);
        }
        let problems = std::mem::take(&mut course.findings).describe(opened);
        (self.report)(1.0, problems.is_empty().then(|| sound_below(None)));
        Ok(Some(problems))
    }
}

impl Engine {
    pub async fn tables_to_check(&self) -> Outcome<Vec<Listed>> {
        self.checking(async {
            let catalog = self.current_catalog().await?;
            let manifests = self.database().read_manifests().await?;
            let bytes_of = |tree| manifests.get(&tree).map_or(0, |it| it.levels.bytes());
            let list = |table: &Table| {
                let bytes = table.trees().map(bytes_of).sum();
                Listed { oid: table.oid, name: table.name.clone(), bytes }
            };
            Ok(catalog.tables().map(|table| list(table)).collect())
        })
        .await
    }

    /// Opens a snapshot that any member can read while the first result lasts, unless the table has been dropped.
    pub async fn open_check(
        &self,
        opening: Opening,
    ) -> Outcome<Option<(ExportedSnapshot, Opened)>> {
        self.checking(self.open_table(opening)).await
    }

    pub async fn check_part(&self, part: Part) -> Outcome<Findings> {
        self.checking(rows::check(self, part)).await
    }

    async fn checking<T>(&self, work: impl Future<Output = Flow<T>>) -> Outcome<T> {
        let judge = |stop: Stop| match (stop.is_conflict(), stop.into_error()) {
            (true, error) => Failure::SnapshotLost(error.to_string()),
            (_, error) if error.state == SqlState::DATA_CORRUPTED => {
                Failure::Unreadable(error.message.clone())
            }
            (_, error) => Failure::Other(error.to_string()),
        };
        let outcome = self.serving(async { Ok(work.await.map_err(judge)) }).await;
        outcome.map_err(|error| Failure::Other(error.to_string()))?
    }

    async fn open_table(&self, opening: Opening) -> Flow<Option<(ExportedSnapshot, Opened)>> {
        let (database, oid) = (self.database(), opening.table);
        let trees = trees_to_check(&*self.current_catalog().await?, oid);
        let held = database.export_snapshot_of(&trees).await?;
        self.runtime().probe("check: a table is opened");
        let mut transaction = database.begin_on(&held.name(), &trees).await?;
        let catalog = self.read_catalog(&mut transaction).await?;
        let Some(Object::Table(table)) = catalog.owner_of(oid) else { return Ok(None) };
        if trees_to_check(&catalog, oid).iter().any(|tree| !trees.contains(tree)) {
            return Err(conclave_transaction::Error::Conflict.into());
        }
        let table = table.as_proven();
        let (rows, mut stretches) = (table.tree_of(Path::Primary), None);
        let indexes = Vec::from_iter(table.indexes.iter().map(|it| (it.name.clone(), it.tree)));
        if opening.divided != Some(rows) || !indexes.is_empty() {
            let stretches = stretches.insert(Vec::new());
            for tree in [rows].into_iter().chain(indexes.iter().map(|it| it.1)) {
                let bytes = database.read_manifest(tree).await?.levels.bytes();
                let count = opening.least_parts.max((bytes / PART_BYTES) as usize);
                let keys = database.dividers_of_rows(tree, count).await?;
                let lows = [Vec::new()].into_iter().chain(keys.clone());
                let highs = keys.into_iter().map(Some).chain([None]);
                stretches.extend(lows.zip(highs).map(|(low, high)| Stretch { tree, low, high }));
            }
        }
        let scope =
            Scope { snapshot: held.name(), trees, schema_version: catalog.version, table: oid };
        let (name, unsound_formulas) = (table.name.clone(), unsound_formulas(&table).collect());
        Ok(Some((held, Opened { scope, name, rows, indexes, unsound_formulas, stretches })))
    }
}

fn trees_to_check(catalog: &Catalog, oid: Oid) -> Vec<TreeId> {
    let Some(Object::Table(table)) = catalog.owner_of(oid) else { return Vec::new() };
    let parents = table.foreign_keys.iter().filter_map(|key| catalog.table(&key.parent).ok());
    parents.chain([table]).flat_map(|it| it.trees()).collect()
}

/// Those that only an earlier release accepted, and that do not mean what they say.
fn unsound_formulas(table: &Table) -> impl Iterator<Item = String> {
    table.formulas().filter_map(|(_, it)| {
        let error = conclave_plan::bind::trace_formula(&table.columns, it).err()?;
        Some(format!("table {} has {}, but {}", table.name, it.text, error.message))
    })
}
