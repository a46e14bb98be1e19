//! A clearing house's day under faults: every kind of bulk transaction on the tables that payments write,
//! judged against a serial run.
//!
//! Each client changes only rows of its own, and adds to balances. So all serial orders end alike, and the
//! books can be kept here, a transaction at a time. A receipt tells whether one that went unanswered took effect.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use parking_lot::Mutex;

use crate::client::{Client, Form, Outcome};
use crate::connection::{Row, Statement};
use crate::disks;
use crate::faults::Faults;
use crate::ledger::Ledger;
use crate::run::{PATIENCE, Run, SECOND, Trouble};
use crate::shape::Shape;
use crate::shelves::TOO_LARGE;

const PURSES: i64 = 8;
const FILE_ROWS: i64 = 60;
const FILES_PER_CLERK: i64 = 2;
const STILL_REFERRED_TO: &str = "23503";
const HAS_A_KEY: &str = "42P16";
const EXPECTED: &[&str] = &[TOO_LARGE, "53200", "53400", STILL_REFERRED_TO, HAS_A_KEY];

const SCHEMA: &str = "
    CREATE TABLE purses AS SELECT g::bigint AS id, 0::bigint AS balance FROM generate_series(0, 7) g;
    ALTER TABLE purses ADD PRIMARY KEY (id);
    CREATE SEQUENCE tokens;
    CREATE TABLE moves (key bigint PRIMARY KEY, file bigint, purse bigint, amount bigint,
        pad text DEFAULT repeat('x', 120), token bigint DEFAULT nextval('tokens'));
    CREATE INDEX moves_by_purse ON moves (purse);
    CREATE TABLE archive (key bigint PRIMARY KEY, file bigint, purse bigint, amount bigint);
    CREATE TABLE disputes (key bigint PRIMARY KEY REFERENCES moves);
    CREATE TABLE slips (key bigint, pad text DEFAULT repeat('x', 120));
    CREATE TABLE receipts (id bigint PRIMARY KEY, is_void int);
    CREATE TABLE jobs (id bigint PRIMARY KEY, is_void int)";

/// None changes what the books say.
const ALTERATIONS: &[&str] = &[
    "DROP INDEX moves_by_purse; CREATE INDEX CONCURRENTLY moves_by_purse ON moves (purse)",
    "DROP INDEX IF EXISTS one, other; CREATE UNIQUE INDEX one ON moves ((-key)); CREATE INDEX other ON moves (amount)",
    "ALTER TABLE moves DROP CONSTRAINT IF EXISTS owned, ADD CONSTRAINT owned FOREIGN KEY (purse) REFERENCES purses",
    "ALTER TABLE moves DROP CONSTRAINT IF EXISTS sane, ADD CONSTRAINT sane CHECK (amount > 0)",
    "ALTER TABLE moves DROP COLUMN IF EXISTS memo, ADD COLUMN memo text NOT NULL DEFAULT 'none'",
    "ALTER TABLE moves DROP COLUMN token, ADD COLUMN token bigint DEFAULT nextval('tokens')",
    "ALTER TABLE moves ALTER COLUMN amount TYPE int USING amount + 0",
    "ALTER TABLE purses ALTER COLUMN balance TYPE bigint USING balance + 0",
    "ALTER TABLE slips ADD PRIMARY KEY (key)",
    "ALTER TABLE slips DROP CONSTRAINT IF EXISTS slips_pkey",
];

const SUMS: &str = "SELECT purse, sum(amount) AS total FROM moves WHERE file = 0 GROUP BY purse";

/// Each gives zero on any state that a serial run passes through.
fn reports() -> Vec<String> {
    let every = "(SELECT key, file FROM moves UNION ALL SELECT key, file FROM archive) every";
    vec![
        format!("SELECT count(*) FROM purses LEFT JOIN ({SUMS}) s ON purse = id WHERE balance <> coalesce(total, 0)"),
        format!("SELECT count(*) FROM (SELECT FROM {every} WHERE file > 0 GROUP BY file HAVING count(*) <> {FILE_ROWS}) f"),
        "SELECT count(*) FROM moves m WHERE file = 0 AND NOT EXISTS (SELECT FROM slips s WHERE s.key + 0 = m.key)".into(),
        "SELECT count(*) - (SELECT count(*) FROM moves) FROM moves a JOIN moves b ON a.pad || a.token = b.pad || b.token".into(),
        "SELECT count(*) - (SELECT count(*) FROM moves) FROM purses JOIN moves ON purse = id".into(),
        "SELECT count(*) - (SELECT count(*) FROM moves) FROM (SELECT DISTINCT pad, token FROM moves) d".into(),
        "SELECT count(*) FROM (SELECT key, pad, lag(key) OVER (ORDER BY pad || 'y', key) AS last FROM moves) w WHERE last >= key".into(),
    ]
}

/// A file, a purse and an amount, by key.
type Moves = BTreeMap<i64, [i64; 3]>;

#[derive(Default)]
struct Books {
    moves: Moves,
    archive: Moves,
    disputes: BTreeSet<i64>,
}

/// One client, whose transactions are numbered.
struct Teller {
    client: Client,
    books: Arc<Mutex<Books>>,
    receipts: &'static str,
    serial: i64,
}

/// Scatters the serials, so that files and payments lie among each other.
fn key_of(serial: i64) -> i64 {
    serial * 48_271 % 2_147_483_647
}

impl Teller {
    fn new(run: &Run, books: &Arc<Mutex<Books>>, receipts: &'static str, number: i64) -> Self {
        let (client, books) = (Client::new(run, None, EXPECTED), books.clone());
        Self { client, books, receipts, serial: number * 10_000_000 }
    }

    /// Returns whether the transaction took effect.
    async fn commit(&mut self, text: &str, data: Option<String>) -> bool {
        self.serial += 1;
        let (run, table, id) = (self.client.run.clone(), self.receipts, self.serial);
        let text = format!("INSERT INTO {table} VALUES ({id}, 0); {text}");
        let statements = Vec::from_iter(text.split(';').map(|it| Statement::from(it.to_owned())));
        let outcome = match data {
            None => {
                let form = *run.world.choose(&[Form::Message, Form::Message, Form::Interactive]);
                self.client.transact(form, &statements).await
            }
            Some(data) => {
                let attempt = async {
                    self.client.begin().await?;
                    self.client.supply(data);
                    for statement in &statements {
                        self.client.step(statement).await?;
                    }
                    Ok(())
                };
                let so_far = attempt.await;
                self.client.end(so_far).await
            }
        };
        let is_referred_to = text.contains("DELETE FROM moves WHERE file");
        assert!(!outcome.is(STILL_REFERRED_TO) || is_referred_to, "a key is missed in {text}");
        if outcome != Outcome::Unknown {
            return outcome == Outcome::Committed;
        }
        // The first attempt may still be under way, and must then find its receipt taken.
        let void = format!("INSERT INTO {table} VALUES ({id}, 1) ON CONFLICT DO NOTHING");
        let ask = format!("SELECT is_void FROM {table} WHERE id = {id}");
        let mut patient = Client::new(&run, None, &[]).patient();
        patient.insist(&[void.into(), ask.into()]).await[1] == [[0]]
    }

    async fn pay(mut self) {
        let (run, mut own) = (self.client.run.clone(), Vec::new());
        while run.think(SECOND / 20).await {
            let earlier = (!own.is_empty() && run.world.chance(0.4))
                .then(|| own.swap_remove(run.below(own.len() as i64) as usize));
            let key = earlier.unwrap_or(key_of(self.serial + 1));
            let old = self.books.lock().moves.get(&key).copied();
            let new = (old.is_none() || run.world.chance(0.4))
                .then(|| [0, run.below(PURSES), 1 + run.below(9)]);
            let is_done = self.commit(&payment(key, old, new), None).await;
            let books = &mut *self.books.lock();
            match if is_done { new } else { old } {
                Some(row) => {
                    books.moves.insert(key, row);
                    own.push(key);
                }
                None => _ = books.moves.remove(&key),
            }
        }
    }

    async fn clerk(mut self) {
        let (run, first_file) = (self.client.run.clone(), self.serial);
        while run.think(SECOND / 2).await {
            let file = first_file + 1 + run.below(FILES_PER_CLERK);
            let is_in = |moves: &Moves| moves.values().any(|row| row[0] == file);
            let (is_live, is_archived) = {
                let books = self.books.lock();
                (is_in(&books.moves), is_in(&books.archive))
            };
            match run.below(8) {
                0..3 => _ = self.commit(run.world.choose::<&str>(ALTERATIONS), None).await,
                3 => self.summarize().await,
                _ if is_archived => self.empty_archive(file).await,
                _ if !is_live => self.upload(file).await,
                4 => self.dispute(file).await,
                _ => self.purge(file).await,
            }
        }
    }

    async fn summarize(&mut self) {
        let name = format!("totals{}", self.serial / 10_000_000);
        let store = format!(
            "DROP TABLE IF EXISTS {name}; CREATE TABLE {name} AS
            SELECT balance, coalesce(total, 0) AS total FROM purses LEFT JOIN ({SUMS}) s ON purse = id"
        );
        if self.commit(&store, None).await {
            let ask = format!("SELECT count(*) FROM {name} WHERE balance = total");
            let mut patient = Client::new(&self.client.run, None, &[]).patient();
            assert_eq!(patient.insist(&[ask.into()]).await, [[[PURSES]]], "the books are wrong");
        }
    }

    async fn upload(&mut self, file: i64) {
        let (run, first) = (self.client.run.clone(), self.serial + 1);
        self.serial += FILE_ROWS;
        let row = |serial| (key_of(serial), [file, run.below(PURSES), 1 + run.below(9)]);
        let rows = Vec::from_iter((first..first + FILE_ROWS).map(row));
        let lines = |between: &str| {
            let line = |(key, row): &(i64, [i64; 3])| {
                [*key, row[0], row[1], row[2]].map(|it| it.to_string()).join(between)
            };
            Vec::from_iter(rows.iter().map(line))
        };
        let table = "moves (key, file, purse, amount)";
        let is_done = if run.world.chance(0.5) {
            let data = lines("\t").join("\n") + "\n";
            self.commit(&format!("COPY {table} FROM STDIN"), Some(data)).await
        } else {
            self.commit(&format!("INSERT INTO {table} VALUES ({})", lines(",").join("),(")), None)
                .await
        };
        self.books.lock().moves.extend(rows.into_iter().filter(|_| is_done));
    }

    /// Opens or closes the dispute about the file's last row.
    async fn dispute(&mut self, file: i64) {
        let (key, is_open) = {
            let books = self.books.lock();
            let (&key, _) = books.moves.iter().rfind(|(_, row)| row[0] == file).unwrap();
            (key, books.disputes.contains(&key))
        };
        let text = match is_open {
            true => format!("DELETE FROM disputes WHERE key = {key}"),
            false => format!("INSERT INTO disputes VALUES ({key})"),
        };
        if self.commit(&text, None).await {
            let disputes = &mut self.books.lock().disputes;
            _ = disputes.remove(&key) || disputes.insert(key);
        }
    }

    async fn purge(&mut self, file: i64) {
        let archives = self.client.run.world.chance(0.5);
        let mut text = format!("DELETE FROM moves WHERE file = {file}");
        if archives {
            text = format!(
                "WITH gone AS ({text} RETURNING key, file, purse, amount) INSERT INTO archive SELECT * FROM gone"
            );
        }
        if self.commit(&text, None).await {
            let Books { moves, archive, disputes } = &mut *self.books.lock();
            let gone = Vec::from_iter(moves.extract_if(.., |_, row| row[0] == file));
            assert!(gone.iter().all(|(key, _)| !disputes.contains(key)), "a dispute lost its row");
            archive.extend(gone.into_iter().filter(|_| archives));
        }
    }

    async fn empty_archive(&mut self, file: i64) {
        if self.commit(&format!("DELETE FROM archive WHERE file = {file}"), None).await {
            self.books.lock().archive.retain(|_, row| row[0] != file);
        }
    }
}

/// Books a new move, corrects one or reverses one.
fn payment(key: i64, old: Option<[i64; 3]>, new: Option<[i64; 3]>) -> String {
    let change = match (old, new) {
        (None, Some([_, purse, amount])) => format!(
            "INSERT INTO moves (key, file, purse, amount) VALUES ({key}, 0, {purse}, {amount});
            INSERT INTO slips VALUES ({key})"
        ),
        (_, Some([_, purse, amount])) => {
            format!("UPDATE moves SET purse = {purse}, amount = {amount} WHERE key = {key}")
        }
        (_, None) => {
            format!("DELETE FROM moves WHERE key = {key}; DELETE FROM slips WHERE key = {key}")
        }
    };
    let post = |(row, sign): (Option<[i64; 3]>, char)| {
        row.map(|[_, purse, amount]| {
            format!("; UPDATE purses SET balance = balance {sign} {amount} WHERE id = {purse}")
        })
    };
    change + &String::from_iter([(old, '-'), (new, '+')].into_iter().filter_map(post))
}

async fn report(run: Run) {
    let (mut client, reports) = (Client::new(&run, None, EXPECTED), reports());
    while run.think(SECOND / 2).await {
        let question = run.world.choose(&reports);
        if client.transact(Form::Message, &[question.clone().into()]).await == Outcome::Committed {
            assert_eq!(client.results.concat(), [[0]], "the books are wrong: {question}");
        }
    }
}

async fn verify(run: &Run, books: &Books) {
    let rows = |moves: &Moves| -> Vec<Row> {
        moves.iter().map(|(key, row)| [&[*key], &row[..]].concat()).collect()
    };
    let paid = || books.moves.iter().filter(|(_, row)| row[0] == 0);
    let balance = |id| vec![paid().filter(|(_, row)| row[1] == id).map(|(_, row)| row[2]).sum()];
    let columns = "SELECT key, file, purse, amount FROM";
    let expected = [
        (format!("{columns} moves ORDER BY key"), rows(&books.moves)),
        (format!("{columns} moves WHERE purse >= 0 ORDER BY key + 0"), rows(&books.moves)),
        (format!("{columns} archive ORDER BY key"), rows(&books.archive)),
        ("SELECT balance FROM purses ORDER BY id".into(), (0..PURSES).map(balance).collect()),
        ("SELECT key FROM slips ORDER BY key".into(), paid().map(|(key, _)| vec![*key]).collect()),
        ("SELECT count(*) - count(DISTINCT token) FROM moves".into(), vec![vec![0]]),
    ];
    let mut client = Client::new(run, None, &[]).patient();
    for (question, rows) in expected {
        let stored = client.insist(&[question.clone().into()]).await;
        assert_eq!(stored[0], rows, "the books are wrong: {question}");
    }
}

async fn the_day_is_struck(world: World) {
    let mut shape = Shape::draw(&world);
    shape.layout.instances = shape.layout.instances.min(3);
    shape.accounts = 12;
    shape.settings.transaction.long_read_leaves = 1;
    let sql = &mut shape.settings.sql;
    (sql.load_threshold_bytes, sql.busy_entries_max) =
        *world.choose(&[(4 << 10, 1 << 15), (1 << 20, 64)]);
    (sql.small_table_rows, sql.deadlock_timeout) = (*world.choose(&[1, 20]), SECOND);
    (sql.operator_memory_bytes, sql.parallel_rows) = (*world.choose(&[32 << 10, 1 << 20]), 50);
    let cluster =
        SimulatedCluster::start_with(&world, shape.layout.clone(), shape.settings.clone()).await;
    let (run, books) = (Run::new(cluster, shape), Arc::default());
    let ledger = world.within(PATIENCE, Ledger::open(&run)).await;
    let mut founder = Client::new(&run, None, &[]).patient();
    world.within(PATIENCE, founder.insist(&[SCHEMA.to_owned().into()])).await;

    let mut clients = vec![run.runtime.spawn_owned(report(run.clone()))];
    for number in 1..=2 {
        clients.push(run.runtime.spawn_owned(Teller::new(&run, &books, "jobs", number).clerk()));
        clients
            .push(run.runtime.spawn_owned(Teller::new(&run, &books, "receipts", 2 + number).pay()));
    }
    let _operator = disks::start_operator(&run);
    world.sleep(3 * SECOND).await;
    match world.chance(0.5) {
        true => Faults::new(&ledger).strike().await,
        false => world.sleep(10 * SECOND).await,
    }
    world.heal_and_demand(PATIENCE, run.settle_down()).await;
    run.stop();
    disks::await_all(&run, clients).await;
    let books = std::mem::take(&mut *books.lock());
    world.within(PATIENCE, verify(&run, &books)).await;
    if run.expects(Trouble::Corruption) {
        world.within(PATIENCE, run.check(true)).await;
    }
    world.within(PATIENCE, run.check(false)).await;
}

#[test]
fn every_kind_of_large_work_ends_as_a_serial_run_would() {
    simulate(0..16, the_day_is_struck).assert_reached(&[
        "sql: a table that is being written anew caught up",
        "sql: an index that is being built caught up",
        "sql: a draft waited for another before its run",
        "sql: looked for orphans in an index",
        "sql: partitioned a join",
        "transaction: a patch needed no flush",
    ]);
}

#[test]
fn trees_that_do_not_catch_up_are_caught() {
    catch_bug(Bug("RebuildIgnoresChanges"), 0..40, the_day_is_struck);
}
