//! The protocol, message by message: against PostgreSQL where it can be, and else against our limits.

use conclave_testbed::Process;

use crate::peer::*;
use crate::random::{Random, rounds};
use crate::{Comparison, start_cluster};

fn compare(comparison: &mut Comparison, last: u8, messages: &[Vec<u8>]) {
    comparison
        .exactly(&messages.concat().escape_ascii().to_string(), |peer| peer.until(last, messages));
}

fn run(sql: &str, values: &[&str]) -> Vec<u8> {
    let values: Vec<_> = values.iter().map(|value| Some(value.as_bytes())).collect();
    [parse("", sql, &[]), bind("", "", &values, false), execute("", 0)].concat()
}

fn with_table() -> Comparison {
    let mut comparison = Comparison::start();
    comparison.statement(
        "create table t (k int primary key, n numeric(5,2), s varchar(9), at timestamptz)",
    );
    comparison.statement(
        "insert into t select g, g / 4.0, 's' || g, '2020-01-01' from generate_series(1, 5) g",
    );
    comparison
}

#[test]
fn the_unnamed_statement_is_not_run_in_place_of_one_that_failed() {
    let mut comparison = with_table();
    let again = [bind("", "", &[], false), execute("", 0), sync()];
    for next in [
        vec![parse("", "selec", &[]), sync()],
        vec![parse("", "table nothing", &[]), sync()],
        vec![query("table nothing")],
        vec![describe("Snone"), parse("", "select 1", &[]), sync()],
    ] {
        compare(&mut comparison, b'Z', &[run("update t set n = n + 1", &[]), sync()]);
        compare(&mut comparison, b'Z', &next);
        compare(&mut comparison, b'Z', &again);
    }
    comparison.statement("select sum(n) from t");
}

/// As asyncpg opens a cursor.
#[test]
fn a_query_reads_as_of_its_bind() {
    let mut comparison = with_table();
    let read = parse("s", "select k, n from t order by k", &[]);
    let open = |portal| bind(portal, "s", &[], false);
    for batch in [
        vec![query("begin")],
        vec![read, open("p"), open("q"), sync()],
        vec![query("update t set n = 0; prepare kept as select 1")],
        vec![open("r"), run("delete from t where k > 1", &[]), execute("r", 0), sync()],
        vec![execute("p", 2), describe("Pq"), execute("q", 0), open("u"), sync()],
        vec![query("savepoint s; delete from t; prepare too as select 2; table nothing")],
        vec![query("rollback to s; delete from t; execute too")],
        vec![execute("u", 0), execute("p", 0), open("v"), sync()],
        vec![query("commit")],
    ] {
        compare(&mut comparison, b'Z', &batch);
    }
}

#[test]
#[expect(clippy::too_many_lines, reason = "it is one list of cases")]
fn extended_queries() {
    let mut comparison = with_table();
    let insert = "insert into t (k) values ($1)";
    let one = Some(&[0, 0, 0, 1][..]);
    for batch in [
        vec![parse("s", "select * from t where k >= $1 order by k", &[]), describe("Ss")],
        vec![parse("s", "select 1", &[])],
        vec![
            bind("p", "s", &[one], true),
            describe("Pp"),
            execute("p", 2),
            execute("p", 3),
            execute("p", 1),
            execute("p", 0),
        ],
        vec![execute("p", 0)],
        vec![bind("p", "s", &[one], true), bind("p", "s", &[one], true)],
        vec![
            bind("p", "s", &[one], true),
            close("Pp"),
            close("Pnone"),
            close("Snone"),
            describe("Pp"),
        ],
        vec![bind("", "s", &[], false), execute("", 0)],
        vec![bind("", "s", &[None], false), execute("", 0)],
        vec![bind("", "s", &[Some(b"x")], false), execute("", 0)],
        vec![bind("", "s", &[Some(b"\xFF")], false), execute("", 0)],
        vec![bind("", "s", &[Some(&[0; 8])], true), execute("", 0)],
        vec![bind("", "none", &[], false)],
        vec![describe("Snone")],
        vec![
            parse("", "", &[]),
            describe("S"),
            bind("", "", &[], false),
            describe("P"),
            execute("", 0),
        ],
        vec![parse("", "select 1; select 2", &[])],
        vec![parse("", "select nothing", &[]), bind("", "", &[], false), execute("", 0)],
        vec![parse("", "select $2::int", &[]), describe("S")],
        vec![
            parse("", "select $1, $2 + 1, $3 || 'a', $4::date, coalesce($5, 1.5) limit $6", &[]),
            describe("S"),
        ],
        vec![parse("", "select $1, $2", &[20, 1043, 16]), describe("S")],
        vec![parse("", "insert into t values ($1, $2, $3, $4) returning n", &[]), describe("S")],
        vec![
            parse(
                "",
                "update t set s = $1 where k in ($2, $3) and at between $4 and $5 or s like $6",
                &[],
            ),
            describe("S"),
        ],
        vec![run(insert, &["6"]), run(insert, &["1"]), run(insert, &["7"])],
        vec![run(insert, &["6"]), run("commit", &[]), run(insert, &["7"]), run(insert, &["1"])],
        vec![
            run("begin", &[]),
            run(insert, &["8"]),
            bind("kept", "s", &[one], true),
            execute("kept", 1),
        ],
        vec![execute("kept", 1), run("update t set n = 0 where k = 3", &[]), execute("kept", 0)],
        vec![run(insert, &["8"])],
        vec![parse("", "select 1", &[])],
        vec![run("rollback", &[]), run("select * from t order by k", &[])],
        vec![
            parse("", "update t set n = 1 where k < 3 returning 1", &[]),
            bind("", "", &[], false),
            execute("", 1),
            execute("", 0),
        ],
        vec![
            parse("", "show timezone", &[]),
            describe("S"),
            run("set application_name = 'test'", &[]),
        ],
        vec![
            run("create table u (a int)", &[]),
            run("insert into u values ($1)", &["1"]),
            parse("u", "select * from u", &[]),
            bind("", "u", &[], false),
            describe("P"),
        ],
        vec![run("alter table u add b int", &[]), bind("", "u", &[], false), execute("", 0)],
        vec![run("deallocate s", &[]), describe("Ss")],
        vec![message(b'B', b"\0\0\0")],
        vec![message(b'D', b"X\0")],
        vec![message(b'd', b"stray"), message(b'c', b"")],
    ] {
        compare(&mut comparison, b'Z', &[batch, vec![sync()]].concat());
    }
    compare(&mut comparison, b'C', &[run(insert, &["9"]), message(b'H', b"")]);
    compare(&mut comparison, b'Z', &[run(insert, &["9"]), sync()]);
    compare(&mut comparison, b'Z', &[message(b'Q', b"no terminator")]);
    compare(&mut comparison, b'Z', &[message(b'Q', b"select '\xC3'\0")]);
    compare(&mut comparison, b'Z', &[query(" ; -- nothing")]);
    comparison.statement("select * from t");
    compare(&mut comparison, b'Z', &[message(b'?', b"")]);
}

#[test]
fn a_long_pipeline_is_one_transaction() {
    let mut comparison = with_table();
    let inserts = (10..3000)
        .map(|key| run("insert into t (k, s) values ($1, $2)", &[&key.to_string(), "filler"]))
        .collect::<Vec<_>>()
        .concat();
    for last in ["1", "9"] {
        compare(
            &mut comparison,
            b'Z',
            &[inserts.clone(), run("insert into t (k) values ($1)", &[last]), sync()],
        );
        comparison.statement("select count(*) from t");
    }
    comparison.statement("create table big (b text)");
    compare(
        &mut comparison,
        b'Z',
        &[run("insert into big values ($1)", &[&"é".repeat(2 << 20)]), sync()],
    );
    comparison.statement("select b, md5(b) from big");
}

#[test]
fn copies() {
    let mut comparison = with_table();
    let done = message(b'c', b"");
    let binary = b"PGCOPY\n\xFF\r\n\0\0\0\0\0\0\0\0\0\0\x01\0\0\0\x04\0\0\0\x63\xFF\xFF";
    for (arguments, data) in [
        ("from stdin", &b"10\t1.005\ta\\tb\\\\\\101\t2020-01-01\n11\t\\N\t\t\\N\n\\.\n"[..]),
        ("(k, s) from stdin (format csv, header)", b"k,s\r\n12,\"a\"\",\nb\"\r\n13,\r\n14,\"\""),
        ("(s, k) from stdin with delimiter '|' null 'nil'", b"nil|15\n"),
        ("(k) from stdin (format binary)", binary),
        ("(k) from stdin", b"20\n1\n"),
        ("(k) from stdin", b"21\nx\n22\n"),
        ("(k) from stdin", b"23\t1\n"),
        ("(k, s) from stdin", b"24\n"),
        ("(k, s) from stdin", b"25\tmuch too long\n"),
        ("(s) from stdin", b"no key\n"),
        ("(k, s) from stdin csv", b"26,\"open"),
    ] {
        compare(&mut comparison, b'G', &[query(&format!("copy t {arguments}"))]);
        let pieces = data.chunks(3).map(|piece| message(b'd', piece));
        compare(&mut comparison, b'Z', &pieces.chain([done.clone()]).collect::<Vec<_>>());
    }
    compare(&mut comparison, b'G', &[query("copy t (k) from stdin")]);
    compare(&mut comparison, b'Z', &[message(b'd', b"30\n"), message(b'f', b"never mind\0")]);
    compare(&mut comparison, b'G', &[run("copy t (k) from stdin", &[]), sync()]);
    compare(&mut comparison, b'Z', &[message(b'd', b"31\n"), done.clone(), sync()]);
    compare(&mut comparison, b'G', &[query("begin; copy t (k) from stdin; select 1")]);
    compare(&mut comparison, b'Z', &[message(b'd', b"32\n"), done]);
    for options in [
        "",
        "(format csv, header)",
        "(format csv, quote '''', escape '\\', null 'x')",
        "(format binary)",
    ] {
        let sql = format!("copy (select * from t order by k) to stdout {options}");
        comparison.exactly(&sql, |peer| {
            // Where the data is cut into messages is up to the server.
            let mut transcript = peer.query(&sql);
            transcript.lines = vec![transcript.lines.join("\n").replace("\nd ", "")];
            transcript
        });
    }
}

#[test]
fn a_copy_takes_all_the_rows_that_follow_its_execute() {
    let mut comparison = with_table();
    let rows = |keys: std::ops::Range<u32>| {
        Vec::from_iter(keys.flat_map(|key| message(b'd', format!("{key:90}\n").as_bytes())))
    };
    let (copy, done) = (run("copy t (k) from stdin", &[]), message(b'c', b""));
    for data in [
        vec![rows(100..20_000)],
        vec![rows(10..15), message(b'H', b""), rows(15..20)],
        vec![rows(20..25)],
        vec![rows(25..30), done.clone(), copy.clone(), rows(30..35)],
        vec![rows(1..3), done.clone(), copy.clone(), rows(35..40)],
    ] {
        let messages = [copy.clone(), data.concat(), done.clone(), sync()];
        comparison.exactly("a copy", |peer| peer.exchange(&messages));
        comparison.statement("select count(*), sum(k) from t");
    }
}

#[test]
fn a_copy_that_fails_at_its_commit_is_not_called_complete() {
    let mut comparison = with_table();
    comparison.statement("create table e (k int references t deferrable initially deferred)");
    let copy = [query("copy e from stdin"), message(b'd', b"9\n"), message(b'c', b"")];
    compare(&mut comparison, b'Z', &copy);
}

#[test]
fn a_call_that_ends_transactions_is_answered_once_under_a_row_limit() {
    let mut comparison = with_table();
    comparison.statement(
        "create procedure book(inout k int) language plpgsql as $$ begin
             update t set n = n + 1; commit; update t set n = 0; rollback; k := 10 / k;
         end $$",
    );
    for (limit, k) in [(0, 1), (1, 1), (2, 1), (1, 0)] {
        let call = parse("", &format!("call book({k})"), &[]);
        let call = [call, bind("", "", &[], false), describe("P"), execute("", limit), sync()];
        compare(&mut comparison, b'Z', &call);
    }
    comparison.statement("select sum(n) from t");
}

/// As JDBC's `setTime` sends it.
#[test]
fn a_time_may_have_an_offset() {
    let mut comparison = Comparison::start();
    for time in ["16:30:00+01", "16:30:00.5-03:30", "16:30 +00:19:32"] {
        compare(&mut comparison, b'Z', &[run("select $1::time", &[time]), sync()]);
    }
}

#[test]
fn discard_all_stands_whatever_follows_it() {
    let mut comparison = with_table();
    comparison.statement("set app.bank = 'first'");
    let batch = [run("discard all", &[]), run("select 1 / (k - 1) from t", &[]), sync()];
    compare(&mut comparison, b'Z', &batch);
    comparison.statement("show app.bank");
}

#[test]
fn a_cancel_request_needs_the_key_and_ends_only_the_statement() {
    let cluster = start_cluster(false);
    let mut peer = Peer::log_in(&cluster, 1);
    let key = peer.key.clone();
    let cancel =
        |key: &[u8]| connect(&cluster, 1).exchange(&[untagged(&[&[4, 210, 22, 46], key].concat())]);
    cancel(&key);
    peer.send(&query("select pg_sleep(0.3)"));
    cancel(&[&key[..7], &[!key[7]]].concat());
    assert!(!peer.exchange(&[]).is_error());
    for endless in [
        "select count(*) from generate_series(1, 1e15::int8)",
        "do $$ begin loop end loop; end $$",
        "select pg_sleep(1000)",
    ] {
        std::thread::scope(|scope| {
            let answer = scope.spawn(|| peer.query(endless));
            cluster.await_until("the statement ends", || {
                answer.is_finished().then_some(()).or_else(|| cancel(&key).is_error().then_some(()))
            });
            assert!(answer.join().unwrap().has("ERROR 57014"));
        });
    }
    assert!(peer.query("select 1").has("row '1'"));
}

#[test]
fn only_the_right_password_gets_in() {
    let cluster = start_cluster(false);
    let [administrator, database] = ["PGUSER", "PGDATABASE"].map(|name| variable(&cluster, name));
    assert!(
        !Peer::log_in(&cluster, 1)
            .query("create user bank password 'secret'; create role locked password 'secret'")
            .is_error()
    );
    let attempt =
        |user: &str, password: &str| connect(&cluster, 2).start(user, &database, password);
    assert!(attempt("bank", "secret").has("ready I"));
    for (user, password) in [
        ("bank", "guess"),
        ("bank", ""),
        ("locked", "secret"),
        ("nobody", "secret"),
        (&administrator, "secret"),
    ] {
        assert!(attempt(user, password).has("FATAL 28P01"), "{user}");
    }
    assert!(connect(&cluster, 1).exchange(&[query("select 1")]).has("closed"));
}

#[test]
fn an_instance_that_is_not_serving_says_so_and_keeps_its_connections() {
    let options =
        conclave_testbed::Options { instances: 2, disks: 3, cuttable: true, ..Default::default() };
    let cluster = conclave_testbed::Testbed::start(env!("CARGO_BIN_EXE_conclave"), options);
    let (mut idle, mut busy) = (Peer::log_in(&cluster, 2), Peer::log_in(&cluster, 2));
    assert!(!idle.query("create table t (k int)").is_error());
    assert!(!busy.query("begin; insert into t values (1)").is_error());
    cluster.isolate(Process::Instance(2));
    cluster.await_serving(&[1]);
    assert!(idle.query("select * from t").has("ERROR 57P03"));
    cluster.await_until("logins are refused", || {
        connect(&cluster, 2).start("anyone", "any", "").has("FATAL 57P03").then_some(())
    });
    cluster.heal();
    cluster.await_all_serving();
    assert!(busy.query("commit").has("ERROR 57P03"));
    assert!(idle.query("select count(*) from t").has("row '0'"));
}

#[test]
fn hostile_clients_harm_nobody() {
    let cluster = start_cluster(false);
    let mut peer = Peer::log_in(&cluster, 1);
    assert!(Peer::log_in(&cluster, 1).exchange(&[b"Q\x7F\xFF\xFF\xFF".into()]).has("FATAL 08P01"));

    // One that never reads its endless result, and some that never log in.
    let mut deaf = Peer::log_in(&cluster, 1);
    deaf.send(&query("select repeat('x', 1000) from generate_series(1, 1e15::int8)"));
    let _mute: Vec<Peer> = (0..200).map(|_| connect(&cluster, 1)).collect();

    // The deepest statements that the parser lets through must fit the stack.
    for (open, close) in [
        ("(", ")"),
        ("(select ", ")"),
        ("abs(", ")"),
        ("", " + 1"),
        ("", " union select 1"),
        ("* from (select ", ") x"),
        ("case when true then ", " end"),
    ] {
        let answers = (1..200).map(|depth| {
            peer.query(&format!("select {}1{}", open.repeat(depth), close.repeat(depth)))
        });
        assert!(answers.last().unwrap().has("ERROR 54001"));
    }
    peer.query("create function endless() returns int language plpgsql as $$ begin return 1 + endless(); end $$");
    assert!(peer.query("select endless()").has("ERROR 54001"));

    let mut random = Random::seeded();
    let sound = [
        parse("s", "select $1::numeric, $2::date", &[1700]),
        bind("p", "s", &[Some(&[0; 8]), Some(&[0; 4])], true),
        describe("Pp"),
        execute("p", 1),
        close("Ss"),
    ];
    for _ in 0..5000 * rounds() {
        let mut batch = sound.clone();
        let victim = &mut batch[random.below(sound.len())];
        let place = 5 + random.below(victim.len() - 5);
        victim[place] = [0, 1, 0x7F, 0xFF, random.below(256) as u8][random.below(5)];
        assert!(peer.exchange(&[batch.concat(), sync()]).has("ready I"));
        peer.query("deallocate all");
    }
    assert!(peer.query("set idle_in_transaction_session_timeout = 50; begin").has("ready T"));
    assert!(peer.exchange(&[]).has("FATAL 25P03"));
    assert!(Peer::log_in(&cluster, 1).query("select 1").has("row '1'"));
    cluster.assert_no_crash();
}
