//! The settlement workload: banks that pay, watchers that read accounts, and reports.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::client::{Client, Form, Outcome};
use crate::connection::{Row, Statement};
use crate::history::{Books, History, Key, OPENING_BALANCE, Sighting, Transfer};
use crate::run::{MILLISECOND, Run, SECOND};

pub const SCHEMA: &str = include_str!("../../../../workload/schema.sql");

const DUPLICATE_KEY: &str = "23505";
const INSUFFICIENT_FUNDS: &str = "23514";

/// Accounts from here on are opened in bulk during the run, and never used.
pub const UNUSED_ACCOUNTS: i64 = 1_000_000;

const BANK_OF_GIFTS: i64 = -1000;
const BANK_OF_RACES: i64 = -1001;

const BOOK: &str =
    "INSERT INTO transfers (bank, reference, payer, payee, amount) VALUES ($1, $2, $3, $4, $5)";
const UPDATE: &str =
    "UPDATE accounts SET balance = balance + $2, entries = entries + 1 WHERE id = $1";

/// Ways to ask what an account is at. Each answers with its id, its entries and its balance.
const LOOKS: &[&str] = &[
    "SELECT id, entries, balance FROM accounts WHERE id = $1",
    "SELECT id, entries, balance FROM accounts WHERE id = $1",
    "SELECT id, entries, balance FROM accounts WHERE id BETWEEN $1 AND $1",
    "SELECT $1, count(*), 1000 + coalesce(sum(amount), 0) FROM entries WHERE account = $1",
    "SELECT $1, coalesce(max(number), 0), coalesce(max(balance), 1000) FROM
        (SELECT number, balance FROM entries WHERE account = $1 ORDER BY number DESC LIMIT 1) last",
];

#[derive(Clone)]
pub struct Ledger {
    pub run: Run,
    pub history: Arc<Mutex<History>>,
}

impl Ledger {
    pub async fn open(run: &Run) -> Self {
        let accounts = Statement::new(
            "INSERT INTO accounts SELECT n, repeat('x', $2), $3 FROM generate_series(1, $1) n",
            &[run.shape.accounts, run.shape.holder_bytes, OPENING_BALANCE],
        );
        let mut client = Client::new(run, None, &[]).patient();
        client.insist(&[SCHEMA.to_owned().into()]).await;
        client.insist(&[accounts]).await;
        Self { run: run.clone(), history: Arc::default() }
    }

    /// The hot accounts are spread over the pages. The last is read often, and seldom written.
    fn any_account(&self) -> i64 {
        let (run, shape) = (&self.run, &self.run.shape);
        if run.world.chance(0.03) {
            shape.accounts
        } else if run.world.chance(shape.hot_share) {
            1 + run.below(shape.hot_accounts) * (shape.accounts / shape.hot_accounts)
        } else {
            1 + run.below(shape.accounts)
        }
    }

    fn any_transfer(&self, key: Key) -> Transfer {
        let (payer, payee) = (self.any_account(), self.any_account());
        let payee = if payee == payer { 1 + payer % self.run.shape.accounts } else { payee };
        Transfer { key, payer, payee, amount: 1 + self.run.below(OPENING_BALANCE / 4) }
    }

    fn look_at(&self, account: i64) -> Statement {
        Statement::new(self.run.world.choose::<&str>(LOOKS), &[account])
    }

    /// Pays until the run stops. A payment whose fate is unknown is usually sent again.
    pub async fn pay(self, bank: i64) {
        let (run, world) = (&self.run, &self.run.world);
        let mut client = Client::new(run, None, &[DUPLICATE_KEY, INSUFFICIENT_FUNDS]);
        let mut transfer = self.any_transfer((bank, 0));
        while run.think(400 * MILLISECOND).await {
            let outcome = self.attempt(&mut client, transfer).await;
            if world.chance(if outcome == Outcome::Unknown { 0.8 } else { 0.03 }) {
                // The amount tells the attempts apart.
                transfer.amount += 1;
            } else {
                let reference = transfer.key.1 + 1 + run.below(1000);
                transfer = self.any_transfer((bank, reference));
            }
        }
    }

    pub async fn pay_through_every_instance(&self) {
        for instance in self.run.instances() {
            let mut client =
                Client::new(&self.run, Some(instance), &[INSUFFICIENT_FUNDS]).patient();
            for reference in 0.. {
                let transfer = self.any_transfer((-i64::from(instance), reference));
                if self.attempt(&mut client, transfer).await == Outcome::Committed {
                    break;
                }
                self.run.sleep_up_to(200 * MILLISECOND).await;
            }
        }
    }

    async fn attempt(&self, client: &mut Client, transfer: Transfer) -> Outcome {
        let world = &self.run.world;
        // Reading an account that it does not write lays a transfer open to write skew.
        let witness = Some(self.any_account()).filter(|&account| {
            world.chance(0.2) && account != transfer.payer && account != transfer.payee
        });
        let mut statements = Vec::from_iter(witness.map(|account| self.look_at(account)));
        client.connect().await;
        let (operation, mut saw) = (self.history.lock().begin(Some(transfer)), Vec::new());
        let outcome = if world.chance(0.2) {
            let so_far = converse(client, (transfer, Duration::ZERO), &statements, &mut saw).await;
            client.end(so_far).await
        } else {
            statements.extend(if world.chance(0.6) { call(transfer) } else { spell_out(transfer) });
            client.transact(*world.choose(Form::ALL), &statements).await
        };
        let looks = client.results.iter().take(usize::from(witness.is_some()));
        saw.extend(looks.map(|rows| sighting_of(only_row(rows))));
        self.conclude(operation, transfer, outcome, saw)
    }

    fn conclude(
        &self,
        operation: usize,
        transfer: Transfer,
        outcome: Outcome,
        mut saw: Vec<Sighting>,
    ) -> Outcome {
        if outcome.is(DUPLICATE_KEY) {
            saw.push(Sighting::Taken(transfer.key));
        } else if outcome.is(INSUFFICIENT_FUNDS) {
            saw.push(Sighting::Short { account: transfer.payer, of: transfer.amount });
        }
        self.history.lock().end(operation, outcome.clone(), saw);
        outcome
    }

    /// Sends each key twice at once. One sender finds it free, and then waits for long enough that the
    /// other's row may have come and gone to a run.
    pub async fn race(self) {
        let run = &self.run;
        let [mut slow, mut quick] =
            [(); 2].map(|()| Client::new(run, None, &[DUPLICATE_KEY, INSUFFICIENT_FUNDS]));
        let mut key = (BANK_OF_RACES, 0);
        while run.think(2 * SECOND).await {
            key.1 += 1;
            let (first, second) = (self.any_transfer(key), self.any_transfer(key));
            let dawdle = async {
                slow.connect().await;
                let (operation, mut saw) = (self.history.lock().begin(Some(first)), Vec::new());
                let dwell = run.world.random_duration(Duration::ZERO..SECOND);
                let so_far = converse(&mut slow, (first, dwell), &[], &mut saw).await;
                self.conclude(operation, first, slow.end(so_far).await, saw);
            };
            let overtake = async {
                run.sleep_up_to(50 * MILLISECOND).await;
                self.attempt(&mut quick, Transfer { amount: first.amount + 1, ..second }).await;
            };
            tokio::join!(biased; dawdle, overtake);
        }
    }

    /// Resends and reads payments of any age, which lie in runs of every level.
    pub async fn revisit(self) {
        let run = &self.run;
        let mut client = Client::new(run, None, &[DUPLICATE_KEY]);
        while run.think(SECOND).await {
            let any = |all: &[Transfer]| (!all.is_empty()).then(|| *run.world.choose(all));
            let Some(old) = any(self.history.lock().acknowledged()) else { continue };
            match run.below(3) {
                // No other attempt at this key has so large an amount.
                0 => drop(self.attempt(&mut client, Transfer { amount: 500, ..old }).await),
                1 => self.look(&mut client, &[old.payer], Some(old.key)).await,
                _ => self.read_statement(&mut client, old.payee).await,
            }
        }
    }

    /// An account's last few entries and its first, which must have no gaps.
    async fn read_statement(&self, client: &mut Client, account: i64) {
        let limit = *self.run.world.choose(&[1, 10, 1000]);
        let statements = ["DESC", ""].map(|order| {
            let text = "SELECT account, number, balance FROM entries WHERE account = $1";
            Statement::new(&format!("{text} ORDER BY number {order} LIMIT {limit}"), &[account])
        });
        let operation = self.history.lock().begin(None);
        let outcome = client.transact(*self.run.world.choose(Form::ALL), &statements).await;
        let mut saw = Vec::new();
        if let [last, first] = &client.results[..] {
            let newest = last.first().expect("an account's entries are lost");
            let numbers = |rows: &[Row]| Vec::from_iter(rows.iter().map(|row| row[1]));
            let all = 1..=newest[1];
            let expected =
                [all.clone().rev().take(limit).collect(), Vec::from_iter(all.take(limit))];
            assert_eq!([numbers(last), numbers(first)], expected, "an account's entries have gaps");
            saw.push(sighting_of(newest));
        }
        self.history.lock().end(operation, outcome, saw);
    }

    /// Reads through one instance, above all what was written last, and what it may have cached.
    pub async fn watch(self, instance: u16) {
        let (run, world) = (&self.run, &self.run.world);
        let mut client = Client::new(run, Some(instance), &[]);
        while run.think(400 * MILLISECOND).await {
            client.connect().await;
            // A stale answer is wrong only if it was asked for after the others had moved on.
            if !run.cluster.node(instance).is_running() {
                run.sleep_up_to(6 * SECOND).await;
            }
            let last = self.history.lock().last_transfer(world.chance(0.5));
            let key = last.map(|transfer| transfer.key).filter(|_| world.chance(0.3));
            let accounts = match (last, run.below(3)) {
                (Some(transfer), 0) => vec![transfer.payer, transfer.payee],
                (_, 1) => vec![self.any_account(), self.any_account()],
                _ => vec![run.shape.accounts],
            };
            self.look(&mut client, &accounts, key).await;
        }
    }

    /// Asks what some accounts are at, and perhaps whether a key is taken.
    pub async fn look(&self, client: &mut Client, accounts: &[i64], key: Option<Key>) {
        let world = &self.run.world;
        let mut statements = Vec::from_iter(accounts.iter().map(|&id| self.look_at(id)));
        statements.extend(key.map(|(bank, reference)| {
            let text = "SELECT amount FROM transfers WHERE bank = $1 AND reference = $2";
            Statement::new(text, &[bank, reference])
        }));

        let operation = self.history.lock().begin(None);
        let outcome = client.transact(*world.choose(Form::ALL), &statements).await;
        let looks = client.results.iter().take(accounts.len());
        let mut saw = Vec::from_iter(looks.map(|rows| sighting_of(only_row(rows))));
        if let (Some(key), true) = (key, outcome == Outcome::Committed) {
            let is_free = client.results[accounts.len()].is_empty();
            saw.push(if is_free { Sighting::Free(key) } else { Sighting::Taken(key) });
        }
        self.history.lock().end(operation, outcome, saw);
    }

    /// Makes one payment to `payee`, through whichever instance will have it.
    pub async fn pay_to(&self, payee: i64) {
        let mut client = Client::new(&self.run, None, &[INSUFFICIENT_FUNDS]);
        loop {
            let key = (BANK_OF_GIFTS, self.run.below(i64::MAX));
            let payer = 1 + payee % self.run.shape.accounts;
            if self.attempt(&mut client, Transfer { key, payer, payee, amount: 1 }).await
                == Outcome::Committed
            {
                return;
            }
            self.run.sleep_up_to(100 * MILLISECOND).await;
        }
    }

    /// Reads all three tables at once. The books must balance each time.
    pub async fn report(self) {
        let (run, accounts) = (&self.run, self.run.shape.accounts);
        let mut client = Client::new(run, None, &[]);
        while run.think(run.shape.report_pause).await {
            let order = run.world.choose(&["", "DESC"]);
            let statements = [
                format!(
                    "SELECT id, entries, balance FROM accounts WHERE id < $1 ORDER BY id {order}"
                ),
                "SELECT 2 * count(*), 0 FROM transfers WHERE bank < $1".to_owned(),
                "SELECT count(*), coalesce(sum(amount), 0) FROM entries WHERE bank < $1".to_owned(),
            ]
            .map(|text| Statement::new(&text, &[UNUSED_ACCOUNTS]));
            client.connect().await;
            let operation = self.history.lock().begin(None);
            let outcome = client.transact(*run.world.choose(Form::ALL), &statements).await;
            let rows = client.results.first().filter(|rows| !rows.is_empty());
            if let Some(rows) = rows {
                let total = |column: usize| rows.iter().map(|row| row[column]).sum::<i64>();
                assert_eq!(
                    (rows.len() as i64, total(2)),
                    (accounts, accounts * OPENING_BALANCE),
                    "a report's accounts do not balance"
                );
                for totals in client.results.iter().take(3).skip(1).flatten() {
                    assert_eq!(totals, &[total(1), 0], "a report's tables disagree");
                }
            }
            let saw = rows.into_iter().flatten().map(sighting_of).collect();
            self.history.lock().end(operation, outcome, saw);
        }
    }

    /// Holds all that clients were told against what the tables now contain.
    pub async fn verify(&self) {
        let tables = [
            "SELECT id, entries, balance FROM accounts ORDER BY id",
            "SELECT bank, reference, payer, payee, amount FROM transfers",
            "SELECT account, number, bank, reference, amount, balance FROM entries ORDER BY 1, 2",
        ];
        let mut client = Client::new(&self.run, None, &[]).patient();
        let results = client.insist(&tables.map(|text| Statement::new(text, &[]))).await;
        let [accounts, transfers, entries] = results.try_into().expect("three results");
        let books = Books { accounts, transfers, entries };
        self.history.lock().verify(&books, self.run.shape.accounts);
    }
}

fn only_row(rows: &[Row]) -> &Row {
    let [row] = rows else { panic!("an account was found as {rows:?}") };
    row
}

fn sighting_of(row: &Row) -> Sighting {
    Sighting::Account { account: row[0], entries: row[1], balance: row[2] }
}

fn values_of(Transfer { key, payer, payee, amount }: Transfer) -> [i64; 5] {
    [key.0, key.1, payer, payee, amount]
}

fn call(transfer: Transfer) -> Vec<Statement> {
    vec![Statement::new("CALL settle($1::int, $2, $3, $4, $5)", &values_of(transfer))]
}

fn spell_out(transfer: Transfer) -> Vec<Statement> {
    let (bank, reference) = transfer.key;
    let enter =
        "INSERT INTO entries SELECT id, entries, $2, $3, $4, balance FROM accounts WHERE id = $1";
    let mut statements = vec![Statement::new(BOOK, &values_of(transfer))];
    for (account, amount) in transfer.postings() {
        statements.push(Statement::new(UPDATE, &[account, amount]));
        statements.push(Statement::new(enter, &[account, bank, reference, amount]));
    }
    statements
}

/// A transfer whose client works out the entries from what its updates return. The payer comes
/// first, whatever its number, so two of these can deadlock. It may `dwell` after taking its key.
async fn converse(
    client: &mut Client,
    (transfer, dwell): (Transfer, Duration),
    first: &[Statement],
    saw: &mut Vec<Sighting>,
) -> Result<(), Outcome> {
    let (bank, reference) = transfer.key;
    let update = format!("{UPDATE} RETURNING id, entries, balance");
    client.begin().await?;
    for statement in first.iter().chain([&Statement::new(BOOK, &values_of(transfer))]) {
        client.step(statement).await?;
    }
    saw.push(Sighting::Free(transfer.key));
    if !dwell.is_zero() {
        client.run.runtime.sleep(dwell).await;
    }
    for (account, amount) in transfer.postings() {
        let row = only_row(client.step(&Statement::new(&update, &[account, amount])).await?);
        let (entries, balance) = (row[1], row[2]);
        saw.push(Sighting::Account { account, entries: entries - 1, balance: balance - amount });
        let values = [account, entries, bank, reference, amount, balance];
        let enter = "INSERT INTO entries VALUES ($1, $2, $3, $4, $5, $6)";
        client.step(&Statement::new(enter, &values)).await?;
    }
    Ok(())
}
