//! Strict serializability of any SQL, with PostgreSQL as the judge.
//!
//! Clients race drawn transactions through several instances, while one is killed. Each transaction leaves a *mark* in a
//! published table, so the feed tells which have committed, and in which order. PostgreSQL then runs those one at a time
//! in that order. It must give every answer that the clients got, and end with the same tables. And the rows that an
//! answer was given for must not come from a transaction that began after that answer.
//!
//! The statements are in `workload.sql`. The seed fixes what each client draws, but not how the clients interleave.

mod client;
mod judge;
mod record;
mod workload;

use std::sync::atomic::AtomicUsize;

use conclave_instance::config::Tuning;
use conclave_runtime::Bug;
use conclave_testbed::{Options, Testbed};

use self::client::{Client, try_to_log_in};
use self::record::{Outcome, Transaction};
use self::workload::Workload;
use crate::oracle::Oracle;
use crate::peer::query;
use crate::random::{Random, rounds};

const CLIENTS: usize = 6;
const COMMITS_OF_A_CLIENT: usize = 120;

/// What is made to go wrong, to show that the judge notices.
#[derive(Clone, Copy)]
enum Flaw {
    ReadCommitted,
    Planted(Bug),
}

fn start_cluster(random: &mut Random, flaw: Option<Flaw>) -> Testbed {
    let tuning = match random.below(3) {
        0 => Tuning::default(),
        1 => Tuning { always_spread: Some(true), ..Tuning::default() },
        _ => Tuning { split_rate: Some(20), delta: "256KiB".parse().ok(), ..Tuning::default() },
    };
    let bugs = if let Some(Flaw::Planted(bug)) = flaw { vec![bug] } else { Vec::new() };
    let options = Options { disks: 3, disk_size: 1 << 30, tuning, bugs, ..Options::default() };
    Testbed::start(env!("CARGO_BIN_EXE_conclave"), options)
}

/// A busy machine may cost an instance its life at any time, so each step is sent until it is known to have been done.
fn set_up(cluster: &Testbed, sql: &str, error_if_done: &str) {
    cluster.await_until("the database is set up", || {
        let answer = try_to_log_in(cluster, 1, "")?.query(sql);
        let is_done = answer.has(error_if_done) || (!answer.is_error() && answer.has("ready I"));
        let may_pass = ["ERROR 57P03", "ERROR 40001", "ERROR 08007", "closed"];
        assert!(is_done || may_pass.iter().any(|it| answer.has(it)), "{answer}");
        is_done.then_some(())
    });
}

/// The feed's marks, up to the `last`.
fn read_marks(cluster: &Testbed, last: usize) -> Vec<usize> {
    cluster.await_until("the feed has been read", || {
        let mut reader = try_to_log_in(cluster, 1, "\0replication\0database")?;
        let options = "proto_version '1', publication_names 'marks'";
        reader.send(&query(&format!("START_REPLICATION SLOT marks LOGICAL 0/0 ({options})")));
        let mut marks = Vec::new();
        while marks.last() != Some(&last) {
            match reader.receive()? {
                // The data has three numbers before the message, and an insert 13 bytes before its first value.
                (b'd', data) if data[0] == b'w' && data[25] == b'I' => {
                    marks.push(str::from_utf8(&data[25 + 13..]).unwrap().parse().unwrap());
                }
                (b'E', fields) => {
                    eprintln!("the feed has ended with {}", fields.escape_ascii());
                    return None;
                }
                _ => {}
            }
        }
        Some(marks)
    })
}

/// Returns all transactions, and the mark of the last, which has read the tables.
fn race(cluster: &Testbed, workload: &Workload, random: &mut Random) -> (Vec<Transaction>, usize) {
    let marks = AtomicUsize::new(0);
    let mut clients = Vec::from_iter(
        (0..CLIENTS).map(|number| Client::new(cluster, workload, &marks, number, random.fork())),
    );
    let victim = cluster.instances()[random.below(cluster.instances().len())];
    let commits_before_kill = random.below(COMMITS_OF_A_CLIENT * 2 / 3);
    std::thread::scope(|scope| {
        let (killer, others) = clients.split_first_mut().expect("there are clients");
        others.iter_mut().for_each(|it| _ = scope.spawn(|| it.work(COMMITS_OF_A_CLIENT)));
        killer.work(commits_before_kill);
        cluster.restart(victim);
        killer.work(COMMITS_OF_A_CLIENT);
    });
    let last = clients[0].audit();
    (clients.into_iter().flat_map(|it| it.record).collect(), last)
}

fn play_round(random: &mut Random, has_all_kinds: bool, flaw: Option<Flaw>) -> Result<(), String> {
    let (cluster, workload) =
        (start_cluster(random, flaw), Workload::draw(random, CLIENTS, has_all_kinds));
    set_up(&cluster, &workload.schema, "ERROR 42P07");
    set_up(
        &cluster,
        "SELECT pg_create_logical_replication_slot('marks', 'pgoutput')",
        "ERROR 42710",
    );
    if let Some(Flaw::ReadCommitted) = flaw {
        let weaken = "ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'read committed'";
        set_up(&cluster, weaken, "");
    }
    let (record, last) = race(&cluster, &workload, random);
    let marks = read_marks(&cluster, last);
    cluster.assert_no_crash();
    let outcomes = [Outcome::Done, Outcome::Refused, Outcome::SetBack, Outcome::Unknown];
    let count = |outcome| (outcome, record.iter().filter(|it| it.outcome() == outcome).count());
    eprintln!("{} commits in the feed; {:?}", marks.len(), outcomes.map(count));

    let oracle = Oracle::start();
    let mut postgres = oracle.connect();
    for answer in [postgres.query(&workload.schema), postgres.exchange(&workload.preparations())] {
        assert!(!answer.is_error(), "{answer}");
    }
    judge::judge(&record, &marks, &mut postgres)
}

#[test]
fn racing_transactions_get_the_answers_of_the_feeds_order() {
    let mut random = Random::seeded();
    for round in 0..2 * rounds() {
        if let Err(fault) = play_round(&mut random, round % 2 == 0, None) {
            panic!("in round {round}, {fault}");
        }
    }
}

/// Nearly every round shows these flaws, but that is up to the race.
fn assert_caught(flaw: Flaw) {
    let mut random = Random::seeded();
    let fault = (0..10).find_map(|_| play_round(&mut random, true, Some(flaw)).err());
    let fault = fault.expect("the flaw has gone unnoticed");
    assert!(fault.contains("answers"), "{fault}");
}

#[test]
fn the_judge_notices_read_committed() {
    assert_caught(Flaw::ReadCommitted);
}

#[test]
fn the_judge_notices_large_work_that_the_feed_sends_late() {
    assert_caught(Flaw::Planted(Bug("DraftComesAtItsCommit")));
}

#[test]
fn the_judge_notices_other_rows_than_were_answered_for() {
    assert_caught(Flaw::Planted(Bug("BareSyncSkipsComparison")));
}
