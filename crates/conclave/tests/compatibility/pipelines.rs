//! Pipelines with a `Sync` for each statement, against PostgreSQL.

use conclave_runtime::Bug;
use conclave_testbed::{Options, Process, Testbed};

use crate::Comparison;
use crate::peer::*;

const SCHEMA: &str = "
    create table t (id serial primary key, k int unique, at timestamptz default now());
    create schema other; create table other.t (id serial, k int, at timestamptz);
    create function note(n int) returns int language plpgsql as $$ begin
        raise notice 'seen %', n;
        if n % 23 = 0 then perform set_config('app.last', n::text, false); end if;
        return 100 / (n % 7);
    end $$";

/// Sends all at once.
pub fn pipeline(peer: &mut Peer, requests: &[Vec<u8>]) -> Transcript {
    let mut all = peer.exchange(requests);
    (1..requests.len()).for_each(|_| all.lines.extend(peer.exchange(&[]).lines));
    // PostgreSQL describes the rows of a change only once it has made it.
    let is_moot = |pair: &[String]| pair[0].starts_with("columns") && pair[1].starts_with("ERROR");
    while let Some(position) = all.lines.windows(2).position(is_moot) {
        all.lines.remove(position);
    }
    all
}

fn compare(both: &mut Comparison, what: &str, requests: impl Iterator<Item = Vec<u8>>) {
    let requests = Vec::from_iter(requests);
    both.exactly(what, |peer| pipeline(peer, &requests));
}

fn call(statement: &str, value: &str, is_described: bool) -> Vec<u8> {
    let description = if is_described { describe("P") } else { Vec::new() };
    [bind("", statement, &[Some(value.as_bytes())], false), description, execute("", 0), sync()]
        .concat()
}

#[test]
fn every_form_of_call_is_answered_in_order() {
    let mut both = Comparison::start();
    both.statement(SCHEMA);
    let texts = [
        "insert into t (k) values ($1::int / 3) returning id",
        "select note($1)",
        "select id, currval('t_id_seq') from t where k = $1::int / 3",
        "update t set k = -k where k = $1::int / 30",
        "select $1::int + count(*), count(distinct at) = count(*) from t where id between 1 and 9",
    ];
    let names = ["a", "b", "c", "d", "e"];
    compare(
        &mut both,
        "prepare",
        names.iter().zip(texts).map(|(name, sql)| [parse(name, sql, &[]), sync()].concat()),
    );
    let request = |number: usize| {
        let (which, value) = ([0, 1, 0, 3, 0, 4, 0, 1, 1, 0, 2][number % 11], &number.to_string());
        match number / 50 % 3 {
            0 => call(names[which], value, number.is_multiple_of(2)),
            1 => [parse("", texts[which], &[]), call("", value, true)].concat(),
            _ => query(&texts[which].replace("$1", value)),
        }
    };
    compare(&mut both, "calls", (0..600).map(request));
    both.statement("select id, k, current_setting('app.last') from t order by id");
    // A simple query has dropped the unnamed statement, and a `Parse` leaves its own.
    compare(&mut both, "no statement", (100..110).map(request).chain([call("", "1", false)]));
    compare(&mut both, "the last statement", (50..57).map(request).chain([call("", "1", false)]));
}

#[test]
fn a_bind_finds_the_unnamed_statement_that_its_pipeline_has_left() {
    let mut both = Comparison::start();
    let prepare = |sql| [parse("", sql, &[]), call("", "1", false)].concat();
    for other in [prepare("select $1::int + 20"), query("select 300")] {
        compare(&mut both, "the other", std::iter::repeat_n(other.clone(), 6));
        let again = || std::iter::repeat_n(call("", "2", false), 6);
        let requests = [prepare("select $1::int + 10")].into_iter().chain(again());
        compare(&mut both, "both", requests.chain([other]).chain(again()));
    }
}

#[test]
fn the_statements_under_one_sync_are_one_transaction() {
    let mut both = Comparison::start();
    both.statement(SCHEMA);
    let request = |number: usize| {
        let (insert, note) = ("insert into t (k) values ($1::int) returning id", "select note($1)");
        let mut texts = vec![insert, note, "insert into t (k) values (-$1::int)"];
        if number / 20 % 2 == 1 {
            texts = [&["begin"], &texts[..], &["commit"]].concat();
        }
        let value = number.to_string();
        let extended = |sql: &&str| {
            let values = Vec::from_iter(sql.contains('$').then_some(Some(value.as_bytes())));
            [parse("", sql, &[]), bind("", "", &values, false), describe("P"), execute("", 0)]
                .concat()
        };
        match number / 40 % 2 {
            _ if number % 7 == 2 => query("rollback"),
            0 => texts.iter().flat_map(extended).chain(sync()).collect(),
            _ => query(&texts.join("; ").replace("$1", &value)),
        }
    };
    // A run that is declined half-way would leave a gap in the sequence.
    compare(&mut both, "calls", (1..165).filter(|number| number % 23 != 0).map(request));
    both.statement("select id, k from t order by id");
}

#[test]
fn each_call_goes_by_the_settings_and_the_schema_before_it() {
    let mut both = Comparison::start();
    both.statement(SCHEMA);
    both.statement("create role clerk; grant select on t to clerk");
    let sql = "insert into t (k, at) values (note($1), ('2020-01-0' || $1)::timestamptz) on conflict do nothing returning id, at";
    let changes = [
        "set timezone = 'Asia/Tokyo'; delete from t",
        "set client_min_messages = warning",
        "set search_path = other, public",
        "alter table t add check (k < 0) not valid",
        "reset all; set default_transaction_read_only = on",
        "reset all; set role clerk",
        "reset role; begin",
        "rollback; deallocate s",
    ];
    let calls = || (1..=6).map(|value| call("s", &value.to_string(), false));
    let requests =
        changes.into_iter().flat_map(|change| [query(change)].into_iter().chain(calls()));
    let prepare = [parse("s", sql, &[23]), sync()].concat();
    compare(&mut both, "settings", [prepare].into_iter().chain(calls()).chain(requests));
}

#[test]
fn only_the_call_that_stops_a_hub_is_blamed() {
    let options = Options { disks: 3, bugs: vec![Bug("PanicOnRequest")], ..Options::default() };
    let cluster = Testbed::start(env!("CARGO_BIN_EXE_conclave"), options);
    let mut peers = [1, 2, 3].map(|instance| Peer::log_in(&cluster, instance));
    peers[0].query("CREATE TABLE t (id int PRIMARY KEY, n int, note text); INSERT INTO t VALUES (1, 0), (2, 0)");
    let update =
        |id, note| format!("UPDATE t SET n = n + 1, note = '{note}' WHERE id = {id} RETURNING n");
    let forwarded =
        |at: usize| Some(cluster.status().instances[at].activity.as_ref()?.transactions.forwarded);
    let origin = cluster.await_until("two instances forward", || {
        let before = [0, 1, 2].map(forwarded);
        (0..150).for_each(|turn| drop(peers[turn % 3].query(&update(1, ""))));
        (0..3).filter(|&at| forwarded(at) >= before[at].map(|count| count + 50)).nth(1)
    });
    (0..30).for_each(|turn| drop(peers[turn % 3].query(&update(1, ""))));

    let answers =
        pipeline(&mut peers[origin], &["a", "b", "panic", "c"].map(|note| query(&update(2, note))));
    let outcomes =
        answers.lines.iter().filter(|it| it.starts_with("row ") || it.starts_with("ERROR"));
    assert_eq!(Vec::from_iter(outcomes), ["row '1'", "row '2'", "ERROR XX000", "row '3'"]);
    let has_panicked = |process: &Process| cluster.log(*process).contains("panicked");
    assert_eq!(cluster.instances().into_iter().filter(has_panicked).count(), 1);
}
