//! Attempts that read each other's writes, or only some columns. Each byte of a row is a column.

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_transaction::{Admission, Columns, Database, Error, Intent, Transaction, TreeId};

use crate::{committed, create_tree, read_all, start};

const KEY: &[u8] = b"account";

fn compare(one: &[u8], other: &[u8]) -> Columns {
    let places = (0..one.len().max(other.len())).filter(|&at| one.get(at) != other.get(at));
    places.fold(Columns::NONE, Columns::with)
}

struct Row {
    database: Database,
    tree: TreeId,
}

struct Call {
    transaction: Transaction,
    admission: Option<Admission>,
    seen: Vec<u8>,
}

impl Row {
    /// It is `[1, 0]`, and its first column is known to change.
    async fn hot(world: &World) -> Self {
        let database = start(world, 1).await.next_life(1).await.layers;
        let row = Self { tree: create_tree(&database).await, database };
        row.store(Some(&[0, 0])).await;
        let loser = row.increment().await;
        row.store(Some(&[1, 0])).await;
        assert_eq!(row.commit(loser).await, Err(Error::Conflict), "a column was misjudged");
        row
    }

    /// It passes the queue by.
    async fn store(&self, value: Option<&[u8]>) {
        let mut transaction = self.database.begin();
        committed!(transaction, {
            transaction.get(self.tree, KEY, Intent::Write).await?;
            match value {
                Some(value) => transaction.put(self.tree, KEY, value)?,
                None => transaction.delete(self.tree, KEY)?,
            }
        })
        .unwrap();
    }

    async fn read(&self, columns: Columns) -> Call {
        let mut transaction = self.database.begin();
        let admission = transaction.speculate(compare);
        let read = transaction.get_columns((self.tree, KEY), (Intent::Write, Some(columns)), None);
        let seen = read.await.unwrap().unwrap().to_vec();
        Call { transaction, admission, seen }
    }

    async fn increment(&self) -> Call {
        let mut call = self.read(Columns::ALL).await;
        call.transaction.put(self.tree, KEY, &[call.seen[0] + 1, call.seen[1]]).unwrap();
        call
    }

    async fn commit(&self, mut call: Call) -> Result<(), Error> {
        let outcome = call.transaction.commit().await;
        self.database.end_speculation(call.admission);
        outcome
    }

    async fn value(&self) -> Vec<u8> {
        read_all(&self.database, self.tree).await.unwrap().remove(0).1
    }
}

#[test]
fn calls_that_overlap_on_a_hot_row_all_commit() {
    simulate(0..4, |world| async move {
        let row = Row::hot(&world).await;
        let calls = [row.increment().await, row.increment().await, row.increment().await];
        assert_eq!(calls.each_ref().map(|it| it.seen[0]), [1, 2, 3]);
        for call in calls {
            assert_eq!(row.commit(call).await, Ok(()));
        }
        assert_eq!(row.value().await, [4, 0]);
    });
}

async fn a_write_is_read_and_never_committed(world: World) {
    let row = Row::hot(&world).await;
    for way in 0..4 {
        let mut first = row.read(Columns::ALL).await;
        let savepoint = first.transaction.savepoint();
        first.transaction.put(row.tree, KEY, &[99, 0]).unwrap();
        let second = if way == 0 { row.read(Columns::ALL).await } else { row.increment().await };
        assert_eq!(second.seen, [99, 0]);
        match way {
            // It stands still.
            0 | 1 => {}
            2 => first.transaction.rollback_to(savepoint),
            _ => first.transaction.rewind(),
        }
        assert_eq!(row.commit(second).await, Err(Error::Conflict), "a dirty read was confirmed");
        row.database.end_speculation(first.admission);
        let next = row.read(Columns::ALL).await;
        assert_eq!(next.seen, [1, 0], "it is still given to others");
        row.database.end_speculation(next.admission);
    }
}

#[test]
fn nothing_rests_on_a_write_that_was_not_committed() {
    let run = a_write_is_read_and_never_committed;
    simulate(0..4, run);
    catch_bug_by(Bug("SpeculativeReadIsTrusted"), &["a dirty read"], 0..4, run);
}

async fn effects_follow_reads_of_writes(world: World) {
    let row = Row::hot(&world).await;
    for commits in [true, false] {
        let (mut first, mut second) = (row.increment().await, row.increment().await);
        match commits {
            true => first.transaction.commit().await.unwrap(),
            false => first.transaction.rewind(),
        }
        let is_allowed = second.transaction.require_committed_reads().is_ok();
        assert_eq!(is_allowed, commits, "a guess was misjudged");
        assert_eq!(row.commit(second).await.is_ok(), commits);
        row.database.end_speculation(first.admission);
    }
}

#[test]
fn an_effect_outside_follows_only_what_was_committed() {
    let run = effects_follow_reads_of_writes;
    simulate(0..4, run);
    catch_bug_by(Bug("EffectsRestOnGuesses"), &["a guess"], 0..4, run);
}

#[test]
fn a_write_that_is_usually_replaced_is_not_given_to_others() {
    simulate(0..4, |world| async move {
        let row = Row::hot(&world).await;
        let mut first = row.increment().await;
        let misled = row.increment().await;
        first.transaction.put(row.tree, KEY, &[10, 0]).unwrap();
        first.transaction.commit().await.unwrap();
        row.database.end_speculation(first.admission);
        assert_eq!(row.commit(misled).await, Err(Error::Conflict));

        let transaction = &mut first.transaction;
        transaction.renew(None, row.database.forest().pages().age_now());
        let _admission = transaction.speculate(compare);
        let usage = (Intent::Write, Some(Columns::ALL));
        transaction.get_columns((row.tree, KEY), usage, None).await.unwrap();
        transaction.put(row.tree, KEY, &[11, 0]).unwrap();
        assert_eq!(row.read(Columns::ALL).await.seen, [10, 0]);
    });
}

async fn rows_change_under_readers_of_one_column(world: World) {
    let row = Row::hot(&world).await;
    let long = [0; 5000];
    for (value, stands) in [
        (Some(&[2, 0][..]), true),
        (Some(&[1, 0, 7]), true),
        (Some(&[1, 1]), false),
        (Some(&[1]), false),
        (Some(&long), false),
        (None, false),
    ] {
        row.store(Some(&[1, 0])).await;
        let reader = row.read(Columns::NONE.with(1)).await;
        row.store(value).await;
        assert_eq!(row.commit(reader).await.is_ok(), stands, "a column was misjudged");
    }
}

#[test]
fn only_the_columns_that_were_used_must_stand() {
    let run = rows_change_under_readers_of_one_column;
    simulate(0..4, run);
    catch_bug_by(Bug("UsedColumnsAreIgnored"), &["misjudged"], 0..4, run);
}
