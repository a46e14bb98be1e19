//! Jobs that load, resend, delete and copy the rows of one table, by every shortcut that bulk transaction has.
//!
//! Only one job runs at a time, and at most one small rival beside it. So the hub is idle before a batch,
//! and a bulk transaction runs again only if it notices its rival by itself. One of the two orders must give a
//! model every answer that the clients had, and the rows that are there.

use std::collections::{BTreeMap, BTreeSet};

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Bug, Task};
use conclave_simulator::{World, catch_bug_by, simulate};

use crate::client::{Client, Form, Outcome};
use crate::connection::{Row, Statement};
use crate::disks;
use crate::faults::Faults;
use crate::ledger::Ledger;
use crate::run::{PATIENCE, Run, SECOND, Trouble};
use crate::shape::Shape;

const JOBS: i64 = 24;
const DUPLICATE: &str = "23505";
const ORPHAN: &str = "23503";
const NO_ORDER: &str = "no serial order";

/// The ids of a block begin after a multiple of this. The rows of the first are due from the start.
const STRIDE: i64 = 1000;
const BLOCKS: i64 = 6;
/// So many rows are an ingested run or a bulk load,
const BLOCK_ROWS: i64 = 120;
/// and so many a batch.
const BATCH_ROWS: i64 = 25;
const PAD_BYTES: usize = 150;
const ALL: Ids = Ids(-BLOCKS * STRIDE, BLOCKS * STRIDE);

const SCHEMA: &str = "
    CREATE TABLE items (id bigint PRIMARY KEY, due bigint, pad text);
    CREATE TABLE links (id bigint PRIMARY KEY REFERENCES items);
    CREATE TABLE days (n bigint);
    CREATE TABLE done (job bigint PRIMARY KEY, has_committed bigint)";

/// The first and the last.
#[derive(Clone, Copy, Debug)]
struct Ids(i64, i64);

#[derive(Clone, Copy, Debug)]
enum Step {
    Load(Ids),
    Copy(Ids),
    /// A load that answers with the number of rows that it has returned.
    LoadAndCount(Ids),
    Delete(Ids),
    DeleteAll,
    Link(Ids),
    Unlink(Ids),
    MakeDue(i64),
    /// Reads the whole table, and gives each row that is due a twin with the opposite id.
    Reverse,
    /// These two change no answer, and may have a transaction run again.
    Lock,
    Alter,
    /// Asks whether that job has committed, which fixes the order of the two.
    Peek(i64),
    Finish(i64),
}

impl Ids {
    fn block(block: i64) -> Self {
        Self(block * STRIDE + 1, block * STRIDE + BLOCK_ROWS)
    }

    fn some(self, run: &Run, count: i64) -> Self {
        let first = self.0 + run.below(self.1 - self.0 + 2 - count);
        Self(first, first + count - 1)
    }

    fn iter(self) -> std::ops::RangeInclusive<i64> {
        self.0..=self.1
    }
}

impl Step {
    fn sql(self) -> String {
        let load = |Ids(first, last)| {
            format!(
                "INSERT INTO items SELECT g, (g < {STRIDE})::int, repeat('x', {PAD_BYTES})
                FROM generate_series({first}, {last}) g"
            )
        };
        match self {
            Self::Load(ids) => load(ids),
            Self::Copy(_) => "COPY items FROM STDIN".into(),
            Self::LoadAndCount(ids) => {
                format!("WITH new AS ({} RETURNING id) SELECT count(*) FROM new", load(ids))
            }
            Self::Delete(Ids(a, b)) => format!("DELETE FROM items WHERE id BETWEEN {a} AND {b}"),
            Self::DeleteAll => "DELETE FROM items".into(),
            Self::Link(Ids(a, b)) => format!("INSERT INTO links SELECT generate_series({a}, {b})"),
            Self::Unlink(Ids(a, b)) => format!("DELETE FROM links WHERE id BETWEEN {a} AND {b}"),
            Self::MakeDue(id) => format!("UPDATE items SET due = 1 WHERE id = {id}"),
            Self::Reverse => "INSERT INTO items SELECT -id, 0, pad FROM items WHERE due = 1".into(),
            Self::Lock => "LOCK days".into(),
            Self::Alter => "ALTER TABLE items ALTER pad SET DEFAULT ''".into(),
            Self::Peek(job) => {
                format!("SELECT count(*) FROM done WHERE job = {job} AND has_committed = 1")
            }
            Self::Finish(job) => format!("INSERT INTO done VALUES ({job}, 1)"),
        }
    }

    fn data(self) -> String {
        let Self::Copy(ids) = self else { return String::new() };
        let line = |id| format!("{id}\t{}\t{}\n", i64::from(id < STRIDE), "x".repeat(PAD_BYTES));
        ids.iter().map(line).collect()
    }
}

/// The tables, as a serial run leaves them.
#[derive(Clone, Default, PartialEq)]
struct Model {
    /// Whether each is due.
    items: BTreeMap<i64, bool>,
    links: BTreeSet<i64>,
    done: BTreeSet<i64>,
}

impl Model {
    fn take(&mut self, step: Step) -> Result<Option<Row>, &'static str> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        match step {
            Step::Load(ids) | Step::Copy(ids) | Step::LoadAndCount(ids) => {
                require(self.items.range(ids.iter()).next().is_none(), DUPLICATE)?;
                self.items.extend(ids.iter().map(|id| (id, id < STRIDE)));
            }
            Step::Delete(ids) => {
                require(self.links.range(ids.iter()).next().is_none(), ORPHAN)?;
                self.items.retain(|id, _| !ids.iter().contains(id));
            }
            Step::DeleteAll => return self.take(Step::Delete(ALL)),
            Step::Link(ids) => {
                require(self.links.range(ids.iter()).next().is_none(), DUPLICATE)?;
                require(ids.iter().all(|id| self.items.contains_key(&id)), ORPHAN)?;
                self.links.extend(ids.iter());
            }
            Step::Unlink(ids) => self.links.retain(|id| !ids.iter().contains(id)),
            Step::MakeDue(id) => _ = self.items.entry(id).and_modify(|due| *due = true),
            Step::Reverse => {
                for (id, _) in self.items.clone().into_iter().filter(|(_, due)| *due) {
                    require(self.items.insert(-id, false).is_none(), DUPLICATE)?;
                }
            }
            Step::Finish(job) => _ = self.done.insert(job),
            Step::Lock | Step::Alter | Step::Peek(_) => {}
        }
        Ok(match step {
            Step::LoadAndCount(Ids(first, last)) => Some(vec![last - first + 1]),
            Step::Peek(job) => Some(vec![self.done.contains(&job).into()]),
            _ => None,
        })
    }

    /// What the job leaves, if it can have come at this point.
    fn after(self, job: &Job) -> Option<Self> {
        let mut next = self.clone();
        let answers: Result<Vec<_>, _> = job.steps.iter().map(|&step| next.take(step)).collect();
        match &job.outcome {
            Outcome::Committed => answers.ok()?.iter().flatten().eq(&job.seen).then_some(next),
            Outcome::Unknown => answers.ok().map(|_| next),
            Outcome::Refused(code) if [DUPLICATE, ORPHAN].contains(&&**code) => {
                (answers == Err(code)).then_some(self)
            }
            _ => Some(self),
        }
    }

    fn digest(&self) -> Vec<Row> {
        let items = self.items.iter().map(|(id, &due)| id * (id + 1 + i64::from(due))).sum();
        let links = self.links.iter().map(|id| id * id).sum();
        vec![vec![self.items.len() as i64, items], vec![self.links.len() as i64, links]]
    }
}

const DIGESTS: [&str; 2] = [
    "SELECT count(*), coalesce(sum(id * (id + 1 + due)), 0) FROM items",
    "SELECT count(*), coalesce(sum(id * id), 0) FROM links",
];

#[derive(Debug)]
struct Job {
    steps: Vec<Step>,
    /// Once it has been judged, `Unknown` means that it has committed unheard.
    outcome: Outcome,
    seen: Vec<Row>,
}

fn client(run: &Run) -> Client {
    Client::new(run, None, &[DUPLICATE, ORPHAN]).patient()
}

impl Job {
    /// Learns an unknown outcome by taking the job's key, so that it cannot commit later either.
    async fn conclude(client: &mut Client, steps: Vec<Step>, mut outcome: Outcome) -> Self {
        let seen = client.results.concat();
        if let (Outcome::Unknown, Some(&Step::Finish(job))) = (&outcome, steps.last()) {
            let bar = format!("INSERT INTO done VALUES ({job}, 0) ON CONFLICT DO NOTHING");
            let answers = client.insist(&[bar.into(), Step::Peek(job).sql().into()]).await;
            if answers.concat() == [[0]] {
                outcome = Outcome::Abandoned;
            }
        }
        Self { steps, outcome, seen }
    }

    async fn send_whole(client: &mut Client, steps: Vec<Step>) -> Self {
        let statements = Vec::from_iter(steps.iter().map(|it| Statement::from(it.sql())));
        let outcome = client.transact(Form::Message, &statements).await;
        Self::conclude(client, steps, outcome).await
    }
}

struct Driver {
    run: Run,
    client: Client,
    model: Model,
    /// Jobs tend to stay with one block.
    block: i64,
}

impl Driver {
    fn draw_job(&mut self) -> Vec<Step> {
        use Step::*;
        let (run, items) = (&self.run, &self.model.items);
        if run.world.chance(0.3) {
            self.block = 1 + run.below(BLOCKS - 1);
        }
        let block = Ids::block(self.block);
        let (batch, load) = (block.some(run, BATCH_ROWS), [Load, Copy, LoadAndCount]);
        let load = run.world.choose(&load)(block);
        let mut steps = match run.below(16) {
            0..3 => vec![Load(batch)],
            3..5 => vec![Link(batch)],
            5 if run.world.chance(0.3) => vec![Unlink(ALL), DeleteAll, Load(Ids::block(0)), load],
            5 | 6 => vec![Unlink(block), Delete(block), load],
            7..12 if items.range(..0).next().is_some() => vec![Delete(Ids(ALL.0, 0))],
            7..12 => vec![Reverse],
            _ if items.range(block.iter()).count() as i64 <= BATCH_ROWS => vec![load],
            12 => vec![Delete(block)],
            _ => vec![Unlink(block), Delete(block)],
        };
        steps.extend(run.world.chance(0.15).then_some(Lock));
        steps
    }

    fn draw_rival(&self, job: &[Step]) -> Option<Step> {
        let (run, one) = (&self.run, Ids::block(self.block).some(&self.run, 1));
        let any = Ids::block(1 + run.below(BLOCKS - 1)).some(run, 1).0;
        match run.below(12) {
            _ if matches!(job[0], Step::Reverse) => Some(Step::MakeDue(any)),
            0 => Some(Step::Load(one)),
            1 => Some(Step::Delete(one)),
            2 => Some(Step::Link(one)),
            3 => Some(Step::MakeDue(one.0)),
            4 => Some(Step::Alter),
            _ => None,
        }
    }

    /// If the job is interactive, its rival comes just before the commit.
    async fn send(&mut self, steps: Vec<Step>, rival: Option<Vec<Step>>) -> (Job, Option<Job>) {
        let run = self.run.clone();
        let start = |steps| -> Task<Job> {
            let mut client = client(&run);
            run.runtime.spawn_owned(async move { Job::send_whole(&mut client, steps).await })
        };
        let is_whole = !steps.iter().any(|it| matches!(it, Step::Copy(_))) && run.world.chance(0.4);
        let (job, rival) = if is_whole {
            let rival = rival.map(start);
            (Job::send_whole(&mut self.client, steps).await, rival)
        } else {
            let so_far = self.send_block(&steps).await;
            let rival = rival.map(start);
            if rival.is_some() {
                run.sleep_up_to(SECOND).await;
            }
            let outcome = self.client.end(so_far).await;
            (Job::conclude(&mut self.client, steps, outcome).await, rival)
        };
        match rival {
            Some(rival) => (job, Some(rival.await.expect("nothing ends it"))),
            None => (job, None),
        }
    }

    async fn send_block(&mut self, steps: &[Step]) -> Result<(), Outcome> {
        self.client.begin().await?;
        for step in steps {
            self.client.supply(step.data());
            self.client.step(&step.sql().into()).await?;
        }
        Ok(())
    }

    /// Reading the rows may wake the hub, so it is not always done.
    async fn judge(&mut self, job: &Job, rival: Option<&Job>, must_read: bool) {
        let orders = [[Some(job), rival], [rival, Some(job)]];
        let end_of = |jobs: [Option<&Job>; 2]| {
            jobs.into_iter().flatten().try_fold(self.model.clone(), Model::after)
        };
        let mut ends = Vec::from_iter(orders.into_iter().filter_map(end_of));
        if must_read || rival.is_some() {
            let stored = self.client.insist(&DIGESTS.map(|it| it.to_owned().into())).await.concat();
            ends.retain(|model| model.digest() == stored);
        }
        self.model = ends.pop().unwrap_or_else(|| panic!("{NO_ORDER} for {job:?} and {rival:?}"));
    }

    /// A batch that follows a job at once, and meets the rows that this has just loaded or deleted.
    fn draw_sequel(&self, job: &Job) -> Option<Vec<Step>> {
        let sequel = job.steps.iter().rev().find_map(|step| match *step {
            Step::Load(ids) | Step::Copy(ids) | Step::LoadAndCount(ids) => {
                Some(Step::Load(ids.some(&self.run, BATCH_ROWS)))
            }
            Step::Delete(ids) => Some(Step::Link(ids.some(&self.run, BATCH_ROWS))),
            _ => None,
        });
        let is_due = job.outcome == Outcome::Committed && self.run.world.chance(0.7);
        sequel.filter(|_| is_due).map(|step| vec![step])
    }

    /// Only a try that has committed unheard excuses a duplicate. The model expects all its rows.
    async fn load_first_rows(&mut self) {
        let first = Vec::from_iter((0..BLOCKS - 1).map(|it| Step::Load(Ids::block(it))));
        let statements = Vec::from_iter(first.iter().map(|it| Statement::from(it.sql())));
        let mut may_have_committed = false;
        loop {
            match self.client.transact(Form::Message, &statements).await {
                Outcome::Committed => break,
                Outcome::Refused(code) if code == DUPLICATE => {
                    assert!(may_have_committed, "a load that has failed left rows");
                    break;
                }
                outcome => may_have_committed |= outcome == Outcome::Unknown,
            }
            self.run.sleep_up_to(SECOND / 5).await;
        }
        first.into_iter().for_each(|step| _ = self.model.take(step));
    }

    async fn work(mut self) {
        self.load_first_rows().await;
        let mut sequel = None;
        for number in 1..=JOBS {
            if sequel.is_none() {
                self.run.think(SECOND / 4).await;
            }
            if sequel.is_none() && self.run.world.chance(0.3) {
                self.client = client(&self.run);
            }
            let mut steps = sequel.take().unwrap_or_else(|| self.draw_job());
            let rival = self.draw_rival(&steps);
            let rival = rival.map(|step| vec![step, Step::Peek(number), Step::Finish(-number)]);
            steps.push(Step::Finish(number));
            let (job, rival) = self.send(steps, rival).await;
            self.judge(&job, rival.as_ref(), number == JOBS || self.run.world.chance(0.2)).await;
            sequel = self.draw_sequel(&job);
        }
    }
}

async fn jobs_meet_rivals(world: World) {
    let mut shape = Shape::draw(&world);
    shape.layout.instances = shape.layout.instances.clamp(2, 3);
    shape.accounts = 12;
    // A sweep reads all manifests, and would hide a stale one.
    shape.settings.transaction.reclaim_interval = 10 * SECOND;
    let sql = &mut shape.settings.sql;
    (sql.load_threshold_bytes, sql.parallel_rows) = (16 << 10, 100);
    sql.small_table_rows = *world.choose(&[50, 200]);
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let run = Run::new(cluster, shape);
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    world.within(PATIENCE, client(&run).insist(&[SCHEMA.to_owned().into()])).await;

    let driver =
        Driver { run: run.clone(), client: client(&run), model: Model::default(), block: 1 };
    let work = run.runtime.spawn_owned(driver.work());
    let _operator = disks::start_operator(&run);
    if world.chance(0.4) {
        Faults::new(&ledger).strike().await;
    }
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    world.within(4 * PATIENCE, work).await.expect("nothing ends it");
    run.stop();
    disks::await_operator(&run).await;
    if run.expects(Trouble::Corruption) {
        world.within(PATIENCE, run.check(true)).await;
    }
    world.within(PATIENCE, run.check(false)).await;
}

/// `make simulate` runs this too.
#[test]
fn jobs_and_their_rivals_have_a_serial_order() {
    simulate(0..8, jobs_meet_rivals).assert_reached(&[
        "sql: the hub judged a batch",
        "sql: started a worker",
        "sql: a draft caught up",
        "transaction: patches were listed",
    ]);
}

#[test]
fn a_hub_that_judges_a_batch_by_old_manifests_is_caught() {
    catch_bug_by(Bug("ImportIgnoresPatches"), &[NO_ORDER], 0..200, jobs_meet_rivals);
}

#[test]
fn an_excuse_that_covers_workers_is_caught() {
    catch_bug_by(Bug("ExcuseCoversWorkers"), &[NO_ORDER], 0..200, jobs_meet_rivals);
}

#[test]
fn a_kept_load_that_returns_no_rows_is_caught() {
    catch_bug_by(Bug("KeptLoadForgetsReturning"), &[NO_ORDER], 0..200, jobs_meet_rivals);
}
