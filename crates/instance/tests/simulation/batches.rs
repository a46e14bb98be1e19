//! Transactions that mix large and small statements with sequences, settings, savepoints, views
//! and changes of schema, under faults and with thresholds so low that most of them load in bulk.
//!
//! Each ends by taking the next place in a list. That gives the serial order, and makes it run
//! again whenever another has committed meanwhile. A model then runs them one by one in that order,
//! and must give every answer that a client saw and every row that was stored.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use parking_lot::Mutex;

use crate::client::{Client, Form, Outcome};
use crate::connection::{Row, Statement};
use crate::disks;
use crate::faults::Faults;
use crate::ledger::Ledger;
use crate::run::{PATIENCE, Run, SECOND, Trouble};
use crate::shape::Shape;
use crate::shelves::TOO_LARGE;

const CLIENTS: usize = 3;
const OUT_OF_MEMORY: &str = "53200";
/// A sequence is restarted at a multiple of this, so each id tells after which restart it was drawn.
const ERA: i64 = 1_000_000_000;

const SCHEMA: &str = "
    CREATE TABLE rate AS SELECT 1::bigint AS n;
    CREATE VIEW shown AS SELECT 1::bigint AS n;
    CREATE FUNCTION given() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT 1::bigint';
    CREATE TABLE lots0 (key bigint PRIMARY KEY, id bigserial, n bigint DEFAULT 1);
    CREATE TABLE lots1 (key bigint, id bigint GENERATED ALWAYS AS IDENTITY, n bigint DEFAULT 1);
    CREATE TABLE notes (key bigint PRIMARY KEY, n bigint);
    CREATE TABLE places (place bigint PRIMARY KEY, batch bigint, digest0 bigint, digest1 bigint)";

/// Where a statement gets a number from.
#[derive(Clone, Copy, Debug)]
enum Source {
    Rate,
    View,
    Function,
    Setting,
    Count(usize),
}

#[derive(Clone, Copy, Debug)]
enum Step {
    ChangeRate(i64),
    ReplaceView(i64),
    ReplaceFunction(i64),
    Configure(Source),
    Note(Source),
    Look(Source),
    /// Each is followed by a note of how far `currval` is from the last row's id.
    Insert(usize, i64, Source),
    Copy(usize, i64),
    /// An insert that leaves its last number in the setting.
    InsertAndConfigure(usize, i64),
    Update(usize, Source),
    Delete(usize, i64),
    Truncate(usize),
    SetDefault(usize, i64),
    Restart(usize, i64),
    /// A change of schema that changes no answer.
    Alter(usize, &'static str),
    Savepoint,
    RollBack,
}

const ALTERATIONS: &[&str] = &[
    "CREATE INDEX IF NOT EXISTS @_by_n ON @ (n)",
    "CREATE UNIQUE INDEX IF NOT EXISTS @_by_key ON @ (key)",
    "DROP INDEX IF EXISTS @_by_n, @_by_key",
    "ALTER TABLE @ ADD COLUMN IF NOT EXISTS luck float8 DEFAULT random()",
    "ALTER TABLE @ DROP COLUMN IF EXISTS luck",
];

impl Source {
    fn sql(self) -> String {
        match self {
            Self::Rate => "(SELECT n FROM rate)".into(),
            Self::View => "(SELECT n FROM shown)".into(),
            Self::Function => "given()".into(),
            Self::Setting => "current_setting('app.n')::bigint".into(),
            Self::Count(table) => format!("(SELECT count(*) FROM lots{table})"),
        }
    }
}

impl Step {
    fn draw(run: &Run, form: Form, has_savepoint: bool) -> Self {
        use Source::*;
        let (world, table, n) = (&run.world, run.below(2) as usize, run.below(1000));
        let source =
            *world.choose(&[Rate, View, View, Function, Setting, Setting, Count(1 - table)]);
        let rows = *world.choose(&[1, 30, 100]);
        match run.below(24) {
            0 | 1 => Self::ChangeRate(n),
            2 | 3 => Self::ReplaceView(n),
            4 => Self::ReplaceFunction(n),
            5 | 6 => Self::Configure(source),
            7 => Self::Note(source),
            8 => Self::Look(source),
            9 | 10 if form == Form::Interactive => Self::Copy(table, rows),
            11 => Self::InsertAndConfigure(table, rows),
            12 | 13 => Self::Update(table, source),
            14 => Self::Delete(table, 2 + n % 3),
            15 => Self::Truncate(table),
            16 => Self::SetDefault(table, n),
            17 => Self::Restart(table, n + 1),
            18 => Self::Alter(table, world.choose::<&str>(ALTERATIONS)),
            19 | 20 if has_savepoint => Self::RollBack,
            19 | 20 if form == Form::Interactive => Self::Savepoint,
            _ => Self::Insert(table, rows, source),
        }
    }

    /// The keys of its rows follow `key`.
    fn sql(self, key: i64) -> Vec<String> {
        let insert = |table, rows, n: &str| {
            format!(
                "INSERT INTO lots{table} (key, n) SELECT {key} + g, {n} FROM generate_series(1, {rows}) g"
            )
        };
        let note = |n: &str| format!("INSERT INTO notes VALUES ({key}, {n})");
        let lag = |table, rows| {
            note(&format!(
                "currval('lots{table}_id_seq') - (SELECT id FROM lots{table} WHERE key = {key} + {rows})"
            ))
        };
        vec![match self {
            Self::ChangeRate(n) => format!("UPDATE rate SET n = (3 * n + {n}) % 1000"),
            Self::ReplaceView(n) => {
                format!("CREATE OR REPLACE VIEW shown AS SELECT {n}::bigint AS n")
            }
            Self::ReplaceFunction(n) => format!(
                "CREATE OR REPLACE FUNCTION given() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT {n}::bigint'"
            ),
            Self::Configure(source) => {
                format!(
                    "DO $$ BEGIN PERFORM set_config('app.n', ({} + 1)::text, true); END $$",
                    source.sql()
                )
            }
            Self::Note(source) => note(&source.sql()),
            Self::Look(source) => format!("SELECT {}", source.sql()),
            Self::Insert(table, rows, source) => {
                return vec![insert(table, rows, &source.sql()), lag(table, rows)];
            }
            Self::Copy(table, rows) => {
                return vec![format!("COPY lots{table} (key) FROM STDIN"), lag(table, rows)];
            }
            Self::InsertAndConfigure(table, rows) => {
                insert(table, rows, "set_config('app.n', g::text, true)::bigint")
            }
            Self::Update(table, source) => {
                format!(
                    "UPDATE lots{table} SET n = (n + {}) % 1000 WHERE key % 5 > 0",
                    source.sql()
                )
            }
            Self::Delete(table, kept) => format!("DELETE FROM lots{table} WHERE key % {kept} > 0"),
            Self::Truncate(table) => format!("TRUNCATE lots{table}"),
            Self::SetDefault(table, n) => {
                format!("ALTER TABLE lots{table} ALTER n SET DEFAULT {n}")
            }
            Self::Restart(table, era) => {
                format!("ALTER SEQUENCE lots{table}_id_seq RESTART {}", era * ERA)
            }
            Self::Alter(table, text) => text.replace('@', &format!("lots{table}")),
            Self::Savepoint => "SAVEPOINT s".into(),
            Self::RollBack => "ROLLBACK TO s".into(),
        }]
    }
}

struct Batch {
    steps: Vec<Step>,
    outcome: Outcome,
    /// The rows that its client saw.
    seen: Vec<Row>,
}

fn key_of(batch: usize, step: usize) -> i64 {
    (batch * 100 + step) as i64 * 1000
}

fn digest_sql(table: usize) -> String {
    format!("(SELECT coalesce(sum((key % 997 + 1) * (n + 1) + id / {ERA}), 0) FROM lots{table})")
}

async fn work(run: Run, batches: Arc<Mutex<Vec<Batch>>>) {
    let mut client = Client::new(&run, None, &[TOO_LARGE, OUT_OF_MEMORY]);
    while run.think(SECOND).await {
        let (form, mut steps) = (
            *run.world.choose(&[
                Form::Message,
                Form::Pipeline,
                Form::Interactive,
                Form::Interactive,
            ]),
            Vec::new(),
        );
        for _ in 0..=run.below(6) {
            let has_savepoint = steps.iter().any(|step| matches!(step, Step::Savepoint));
            steps.push(Step::draw(&run, form, has_savepoint));
        }
        let number = batches.lock().len();
        batches.lock().push(Batch {
            steps: steps.clone(),
            outcome: Outcome::Unknown,
            seen: Vec::new(),
        });
        let outcome = send(&mut client, form, number, &steps).await;
        let batch = &mut batches.lock()[number];
        (batch.outcome, batch.seen) = (outcome, client.results.concat());
    }
}

async fn send(client: &mut Client, form: Form, number: usize, steps: &[Step]) -> Outcome {
    let mut texts = vec![("SET LOCAL app.n = 0".to_owned(), String::new())];
    for (position, step) in steps.iter().enumerate() {
        let key = key_of(number, position);
        let rows = if let Step::Copy(_, rows) = step { *rows } else { 0 };
        let data: String = (1..=rows).map(|row| format!("{}\n", key + row)).collect();
        texts.extend(step.sql(key).into_iter().map(|text| (text, data.clone())));
    }
    let digests = [0, 1].map(digest_sql).join(", ");
    let last = format!("INSERT INTO places SELECT count(*), {number}, {digests} FROM places");
    texts.push((last, String::new()));
    if form != Form::Interactive {
        let statements: Vec<Statement> = texts.into_iter().map(|(text, _)| text.into()).collect();
        return client.transact(form, &statements).await;
    }
    let attempt = async {
        client.begin().await?;
        for (text, data) in texts {
            client.supply(data);
            client.step(&text.into()).await?;
        }
        Ok(())
    };
    let so_far = attempt.await;
    client.end(so_far).await
}

#[derive(Clone)]
struct Lots {
    /// The era of each row's id, and its number.
    rows: BTreeMap<i64, (i64, i64)>,
    era: i64,
    default: i64,
}

impl Lots {
    fn insert(&mut self, key: i64, rows: i64, n: impl Fn(i64) -> i64) {
        self.rows.extend((1..=rows).map(|row| (key + row, (self.era, n(row)))));
    }

    fn digest(&self) -> i64 {
        self.rows.iter().map(|(key, (era, n))| (key % 997 + 1) * (n + 1) + era).sum()
    }
}

/// The database, as a serial run leaves it.
#[derive(Clone)]
struct Model {
    rate: i64,
    view: i64,
    function: i64,
    setting: i64,
    lots: [Lots; 2],
    notes: BTreeMap<i64, i64>,
}

impl Model {
    fn new() -> Self {
        let lots = [(); 2].map(|()| Lots { rows: BTreeMap::new(), era: 0, default: 1 });
        Self { rate: 1, view: 1, function: 1, setting: 0, lots, notes: BTreeMap::new() }
    }

    fn read(&self, source: Source) -> i64 {
        match source {
            Source::Rate => self.rate,
            Source::View => self.view,
            Source::Function => self.function,
            Source::Setting => self.setting,
            Source::Count(table) => self.lots[table].rows.len() as i64,
        }
    }

    /// Returns the rows that its client sees.
    fn run(&mut self, number: usize, steps: &[Step]) -> Vec<Row> {
        self.setting = 0;
        let (mut seen, mut savepoint) = (Vec::new(), None);
        for (position, &step) in steps.iter().enumerate() {
            match step {
                Step::Look(source) => seen.push(vec![self.read(source)]),
                Step::Savepoint => savepoint = Some(self.clone()),
                Step::RollBack => *self = savepoint.clone().expect("there is a savepoint"),
                change => self.change(change, key_of(number, position)),
            }
        }
        seen
    }

    fn change(&mut self, step: Step, key: i64) {
        match step {
            Step::ChangeRate(n) => self.rate = (3 * self.rate + n) % 1000,
            Step::ReplaceView(n) => self.view = n,
            Step::ReplaceFunction(n) => self.function = n,
            Step::Configure(source) => self.setting = self.read(source) + 1,
            Step::Note(source) => _ = self.notes.insert(key, self.read(source)),
            Step::Insert(table, rows, source) => self.insert(table, key, rows, self.read(source)),
            Step::Copy(table, rows) => self.insert(table, key, rows, self.lots[table].default),
            Step::InsertAndConfigure(table, rows) => {
                self.lots[table].insert(key, rows, |row| row);
                self.setting = rows;
            }
            Step::Update(table, source) => {
                let added = self.read(source);
                let rows = self.lots[table].rows.iter_mut().filter(|(key, _)| *key % 5 > 0);
                rows.for_each(|(_, (_, n))| *n = (*n + added) % 1000);
            }
            Step::Delete(table, kept) => self.lots[table].rows.retain(|key, _| key % kept == 0),
            Step::Truncate(table) => self.lots[table].rows.clear(),
            Step::SetDefault(table, n) => self.lots[table].default = n,
            Step::Restart(table, era) => self.lots[table].era = era,
            Step::Look(_) | Step::Alter(..) | Step::Savepoint | Step::RollBack => {}
        }
    }

    fn insert(&mut self, table: usize, key: i64, rows: i64, n: i64) {
        self.lots[table].insert(key, rows, |_| n);
        self.notes.insert(key, 0);
    }
}

async fn verify(run: &Run, batches: &[Batch]) {
    let listings = [
        "SELECT batch, digest0, digest1 FROM places ORDER BY place".to_owned(),
        "SELECT key, n FROM notes ORDER BY key".to_owned(),
        format!("SELECT {}, {}", digest_sql(0), digest_sql(1)),
    ];
    let stored = Client::new(run, None, &[]).patient().insist(&listings.map(Into::into)).await;
    let (mut model, mut has_place) = (Model::new(), vec![false; batches.len()]);
    let digests = |model: &Model| model.lots.each_ref().map(Lots::digest);
    for place in &stored[0] {
        let number = place[0] as usize;
        let Batch { steps, outcome, seen } = &batches[number];
        assert!(!outcome.had_no_effect(), "batch {number} is there after {outcome:?}");
        assert!(!std::mem::replace(&mut has_place[number], true), "batch {number} ran twice");
        let (expected, wrong) = (model.run(number, steps), "differs from the serial run");
        assert!(
            *outcome != Outcome::Committed || *seen == expected,
            "what {number} saw {wrong}: {steps:?}"
        );
        assert_eq!(place[1..], digests(&model), "what {number} left {wrong}: {steps:?}");
    }
    for (number, batch) in batches.iter().enumerate() {
        assert!(has_place[number] || batch.outcome != Outcome::Committed, "batch {number} is lost");
    }
    let notes: Vec<_> = model.notes.iter().map(|(&key, &n)| vec![key, n]).collect();
    assert_eq!(stored[1], notes, "a note differs from the serial run");
    assert_eq!(stored[2][0], digests(&model), "a table differs from the serial run");
}

async fn batches_are_struck(world: World) {
    let shape = Shape::draw(&world);
    batches_are_struck_in(world, shape).await;
}

async fn batches_are_struck_in(world: World, mut shape: Shape) {
    shape.layout.instances = shape.layout.instances.min(3);
    shape.accounts = 12;
    let sql = &mut shape.settings.sql;
    sql.load_threshold_bytes = *world.choose(&[1, 1, 4]) << 10;
    sql.operator_memory_bytes = *world.choose(&[16, 32, 1024]) << 10;
    sql.small_table_rows = *world.choose(&[5, 50]);
    sql.deadlock_timeout = SECOND;
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let run = Run::new(cluster, shape);
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    let mut founder = Client::new(&run, None, &[]).patient();
    world.within(PATIENCE, founder.insist(&[SCHEMA.to_owned().into()])).await;

    let batches = Arc::default();
    let clients =
        [(); CLIENTS].map(|()| run.runtime.spawn_owned(work(run.clone(), Arc::clone(&batches))));
    let _operator = disks::start_operator(&run);
    match world.chance(0.5) {
        true => Faults::new(&ledger).strike().await,
        false => world.sleep(10 * SECOND).await,
    }
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    run.stop();
    disks::await_all(&run, clients).await;
    let batches = std::mem::take(&mut *batches.lock());
    world.within(PATIENCE, verify(&run, &batches)).await;
    if run.expects(Trouble::Corruption) {
        world.within(PATIENCE, run.check(true)).await;
    }
    world.within(PATIENCE, run.check(false)).await;
}

/// `make simulate` runs this too.
#[test]
fn batches_have_a_serial_order() {
    simulate(0..24, batches_are_struck).assert_reached(&[
        "sql: turned an insert into a bulk load",
        "sql: rewrote a table for an update or a delete",
        "sql: kept a bulk load for a later run",
        "sql: replayed an interactive transaction",
    ]);
}

#[test]
fn reusing_a_load_by_its_tables_alone_is_caught() {
    catch_bug_by(
        Bug("ReuseLoadByTables"),
        &["differs from the serial run"],
        0..100,
        batches_are_struck,
    );
}

/// Each ingested run is a few kilobytes, and there is room for fifty extents.
#[test]
fn ingested_runs_never_fill_a_small_group() {
    simulate(0..16, |world| async move {
        let mut shape = Shape::draw(&world).with_scarce_extents(3);
        shape.layout.disk_size.0 = 56 << 20;
        batches_are_struck_in(world, shape).await;
    });
}
