//! What one client can do to the instances and to their logs.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_testbed::{Options, Process, Testbed};

use crate::peer::*;
use crate::security::{log_in_as_bank, peak_mebibytes};
use crate::start_cluster;

#[test]
fn a_request_that_panics_stops_one_instance() {
    stops_one_instance("panic", "as requested");
}

#[test]
fn a_request_that_aborts_stops_one_instance() {
    stops_one_instance("abort", "memory allocation of");
}

#[test]
fn a_request_that_overflows_the_stack_stops_one_instance() {
    stops_one_instance("overflow", "has overflowed its stack");
}

fn stops_one_instance(note: &str, complaint: &str) {
    let options = Options { disks: 3, bugs: vec![Bug("PanicOnRequest")], ..Options::default() };
    let cluster = Testbed::start(env!("CARGO_BIN_EXE_conclave"), options);
    let mut peers = [1, 2, 3].map(|instance| Peer::log_in(&cluster, instance));
    peers[0].query(
        "CREATE TABLE t (id int PRIMARY KEY, n int, note text); INSERT INTO t VALUES (1, 0)",
    );
    let update = "UPDATE t SET n = n + 1 WHERE id = 1";
    let forwarded =
        |at: usize| Some(cluster.status().instances[at].activity.as_ref()?.transactions.forwarded);
    // Two origins that both forward have a third for their hub, and the table is hot for them.
    let origin = cluster.await_until("two instances forward", || {
        let before = [0, 1, 2].map(forwarded);
        (0..150).for_each(|turn| drop(peers[turn % 3].query(update)));
        let forwards = |&at: &usize| forwarded(at) >= before[at].map(|count| count + 50);
        (0..3).filter(forwards).nth(1)
    });
    (0..30).for_each(|turn| drop(peers[turn % 3].query(update)));

    let answer = peers[origin].query(&format!("UPDATE t SET note = '{note}' WHERE id = 1"));
    let has_panicked = |process: &Process| cluster.log(*process).contains(complaint);
    assert_eq!(cluster.instances().into_iter().filter(has_panicked).count(), 1, "{answer}");
    assert!(answer.has("ERROR XX000"), "{answer}");
    assert!(peers[origin].query("SELECT count(note) FROM t").has("row '0'"));
}

#[test]
fn a_role_makes_the_instance_keep_and_log_little() {
    let cluster = start_cluster(false);
    let mut administrator = Peer::log_in(&cluster, 1);
    administrator.query("CREATE USER bank PASSWORD 'secret'");
    administrator.query(&format!("ALTER DATABASE conclave RENAME TO {}", "d".repeat(63)));
    let mut bank = connect(&cluster, 1);
    assert!(bank.start("bank", &"d".repeat(9000), "secret").has("ready I"));
    let long = "x".repeat(100_000);
    let raise = "DO 'BEGIN RAISE USING ERRCODE = ''42501'', MESSAGE = ''a secret row''; END'";
    for text in [raise, &format!("SELECT set_config('role', '{long}', false)")].repeat(10) {
        assert!(bank.query(text).has("ERROR 42501"));
    }
    (0..5000).for_each(|_| drop(bank.query("CREATE TABLE t ()")));
    let longest = administrator.query("SELECT max(length(datname)) FROM pg_stat_activity");
    administrator.query("CREATE TABLE the_end ()");
    let log = cluster.await_until("all is logged", || {
        Some(cluster.log(Process::Instance(1))).filter(|log| log.contains("the_end"))
    });
    let denials = Vec::from_iter(log.lines().filter(|line| line.contains("denied")));
    assert!((20..4000).contains(&denials.len()), "{} lines", denials.len());
    assert!(denials.iter().all(|line| line.len() < 1000 && !line.contains("secret row")));
    assert!(longest.has("row '63'"), "{longest}");
}

#[test]
#[expect(clippy::disallowed_methods, reason = "the quota of a real process goes by the real clock")]
fn a_loop_of_changes_writes_few_audit_lines_and_hides_no_other_change() {
    let cluster = start_cluster(false);
    let mut administrator = Peer::log_in(&cluster, 1);
    administrator.query(
        "CREATE USER bank PASSWORD 'secret'; CREATE TABLE own (); GRANT TRUNCATE ON own TO bank",
    );
    let (mut bank, began) = (log_in_as_bank(&cluster, 1), std::time::Instant::now());
    // Lines that follow each other in one transaction are written once anyway.
    let changes = "ALTER ROLE bank PASSWORD NULL; TRUNCATE own;".repeat(50);
    let truncations = "BEGIN; TRUNCATE own; COMMIT;".repeat(300);
    for text in [truncations, changes] {
        assert!(!bank.query(&text).has("ERROR"));
    }
    let allowed = 21 + began.elapsed().as_millis() as usize / 100;
    administrator.query("CREATE TABLE the_end ()");
    let log = cluster.await_until("all is logged", || {
        Some(cluster.log(Process::Instance(1))).filter(|log| log.contains("the_end"))
    });
    let of_bank =
        |what| log.lines().filter(|it| it.contains("user=\"bank\"") && it.contains(what)).count();
    let lines = of_bank("changed table");
    assert!((20..=allowed).contains(&lines), "{lines} lines");
    assert!((1..=allowed).contains(&of_bank("changed role")));
}

/// What a stranger is shown after the first message of SCRAM.
fn salt(cluster: &Testbed, instance: u16, user: &str) -> String {
    let mut stream = TcpStream::connect(cluster.sql_address(instance).to_string()).unwrap();
    let mut ask = |message: &[u8]| {
        stream.write_all(message).unwrap();
        let mut header = [0; 5];
        stream.read_exact(&mut header).unwrap();
        let mut body = vec![0; u32::from_be_bytes(*header.last_chunk().unwrap()) as usize - 4];
        stream.read_exact(&mut body).unwrap();
        String::from_utf8(body).unwrap()
    };
    ask(&untagged(format!("\0\x03\0\0user\0{user}\0database\0conclave\0\0").as_bytes()));
    let first = untagged(b"SCRAM-SHA-256\0\0\0\0\x09n,,n=,r=x");
    ask(&[b"p", &first[..]].concat()).split_once(",s=").unwrap().1.to_owned()
}

#[test]
fn a_salt_tells_nothing_of_the_password_or_of_who_exists() {
    let cluster = start_cluster(false);
    let users = [&*variable(&cluster, "PGUSER"), "absent", "missing"].map(str::to_owned);
    let salts = |instance| users.each_ref().map(|user| salt(&cluster, instance, user));
    let before = salts(1);
    assert!(salts(2) == before && before[1] != before[2]);

    assert!(cluster.run(["secrets", "password", "--stdin"], b"another\n").status.success());
    let has_noticed = || cluster.log(Process::Instance(1)).contains("took up new secrets");
    cluster.await_until("the password is taken up", || has_noticed().then_some(()));
    assert_eq!(salts(1), before);
}

/// Each of these once took over a gigabyte. A role's share is 192 MiB.
#[test]
fn no_small_request_takes_much_memory() {
    let nest = |inner: String, _| format!("(CASE WHEN {inner} THEN NULL::t END) IS NULL");
    let (records, list) =
        (String::from_iter((0..1200).map(|n| format!("v{n} record;"))), |it, count| {
            vec![it; count].join(",")
        });
    let large = (0..5).fold("true".to_owned(), nest);
    let catch = "BEGIN RAISE USING DETAIL = repeat('x', 16000000), HINT = repeat('y', 16000000);
        EXCEPTION WHEN OTHERS THEN";
    let names = Vec::from_iter((0..120).map(|n| format!("v{n}")));
    let padded = names.join(" char(10485760);") + " char(10485760);";
    let setting = format!("SET a.b = '{}';", "x".repeat(60_000));
    let cases = [
        format!("ALTER ROLE bank PASSWORD 'secret'; {}", format!("SELECT {large};").repeat(400)),
        format!("DO 'BEGIN {} END'", format!("PERFORM {large};").repeat(400)),
        format!("DO $$ BEGIN {} NULL; {} END $$", [catch; 40].join(" "), "END;".repeat(40)),
        format!(
            "DO $$ DECLARE {padded} BEGIN SELECT {} INTO {}; END $$",
            list("''", 120),
            names.join(",")
        ),
        "SELECT array_agg(0e-16000)::text IS NULL FROM generate_series(1, 70000)".to_owned(),
        "SELECT string_to_array(repeat('a,', 120), ',')::char(10485760)[] IS NULL".to_owned(),
        format!("SELECT {}", list("''::char(10485760) IS NULL", 120)),
        format!("SELECT {}", (0..9).fold("true".to_owned(), nest)),
        format!(
            "SELECT concat({}) FROM generate_series(1, 2) g GROUP BY {}",
            list("g", 4000),
            list("1", 5000)
        ),
        format!("SELECT concat({}) FROM (SELECT {}) x", list("x", 15_000), list("true", 1600)),
        format!("DO 'DECLARE {records} BEGIN {} END'", "PERFORM 1;".repeat(1200)),
        format!("{setting} BEGIN; {}", "SET a.c = 1; SAVEPOINT s;".repeat(10_000)),
    ];
    let options = Options { instances: 1, disks: 3, ..Options::default() };
    let (cluster, instance) =
        (Testbed::start(env!("CARGO_BIN_EXE_conclave"), options), Process::Instance(1));
    let schema = "CREATE USER bank PASSWORD 'secret'; CREATE TABLE t (a int, b int, c int, d int, e int, f int)";
    Peer::log_in(&cluster, 1).query(schema);
    let mut greedy = Vec::new();
    for text in &cases {
        let mut bank = log_in_as_bank(&cluster, 1);
        assert!(bank.query(text).has("ready I") || bank.query("ROLLBACK").has("ready I"));
        let peak = peak_mebibytes(&cluster, instance);
        eprintln!("{peak} MiB after {text:.40}");
        if peak > 900 {
            greedy.push(format!("{text:.40}"));
            cluster.restart(instance);
            cluster.await_all_serving();
        }
    }
    assert_eq!(greedy, [""; 0]);
}

/// Unlike the time on the clock, it does not grow with the machine's load.
fn processor_time(cluster: &Testbed) -> Duration {
    let path = format!("/proc/{}/stat", cluster.pid(Process::Instance(1)).unwrap());
    let stat = std::fs::read_to_string(path).unwrap();
    let ticks = stat.rsplit_once(')').unwrap().1.split_whitespace().skip(11).take(2);
    Duration::from_millis(10) * ticks.map(|it| it.parse::<u32>().unwrap()).sum::<u32>()
}

/// Each would keep its thread for between seconds and days.
fn long_statements() -> Vec<String> {
    let repeated = |item: &str, count| vec![item; count].join(",");
    let slow_length = "length(translate(repeat('x', 16000000), 'x', 'y'))";
    vec![
        "SELECT a @> a FROM (SELECT to_jsonb(many) a FROM wide) list".into(),
        format!(
            "SELECT FROM {} WHERE {}",
            Vec::from_iter((0..32).map(|n| format!("pg_class t{n}"))).join(","),
            Vec::from_iter((0..16000).map(|n| format!("t{}.oid = t31.relam", n % 31))).join(" AND ")
        ),
        "SELECT array_replace(many, long, '1') FROM wide".into(),
        "SELECT array_position(many::text[]::char[], 'b'::char(10000000)) FROM wide".into(),
        "SELECT max(ARRAY[CASE g WHEN 1 THEN long ELSE '1' END]) FROM wide, generate_series(1, 9999) g".into(),
        format!("SELECT count(*) FROM wide WHERE long IN ({})", repeated("'1'", 3000)),
        "SELECT jsonb_strip_nulls((repeat('[', 63) || repeat('1,', 5000000) || 1 || repeat(']', 63))::jsonb)".into(),
        format!("SELECT concat({})", repeated("coalesce(g, '9e131071'::text::numeric(5))", 2000))
            + " FROM generate_series(1, 1000000) g",
        format!(
            "DO $$ DECLARE {} BEGIN {} END $$",
            String::from_iter((0..60000).map(|n| format!("v{n} int;"))),
            "v0 := v0;".repeat(20000)
        ),
        format!(
            "SELECT 1 IN ({}) FROM generate_series(1, 1) g GROUP BY {}",
            repeated("g + 1599", 40000),
            Vec::from_iter((0..1600).map(|n| format!("g + {n}"))).join(",")
        ),
        format!("CALL touch({slow_length});").repeat(100),
        (0..24).fold("SELECT g FROM generate_series(1, 2) g".into(), |inner, level| {
            format!("SELECT g FROM ({inner}) t GROUP BY g ORDER BY g {}", ["ASC", "DESC"][level % 2])
        }),
        "INSERT INTO made VALUES (repeat('a,', 1000))".into(),
        "INSERT INTO indexed VALUES (repeat('a,', 1000))".into(),
        format!("PREPARE p({}) AS SELECT 1; EXECUTE p({})", repeated("int", 100), repeated(slow_length, 100)),
    ]
}

#[test]
fn no_work_on_values_outlasts_a_timeout_or_a_cancellation_by_a_second() {
    let options = Options { disks: 3, instances: 1, threads: Some(2), ..Options::default() };
    let cluster = Testbed::start(env!("CARGO_BIN_EXE_conclave"), options);
    let mut administrator = Peer::log_in(&cluster, 1);
    let setup = administrator.query(
        "CREATE USER bank PASSWORD 'secret'; CREATE TABLE t (id int PRIMARY KEY);
         CREATE PROCEDURE touch(n int) LANGUAGE sql SECURITY DEFINER AS 'DELETE FROM t WHERE id = n';
         CREATE TABLE wide AS SELECT ('[' || repeat('1,', 50000) || '1]')::jsonb AS long,
             array_agg(g::text::jsonb) AS many FROM generate_series(1, 20000) g;
         GRANT SELECT ON wide TO bank",
    );
    assert!(!setup.is_error(), "{setup}");
    let slow = "array_position(string_to_array(list, ',')::char[], 'b'::char(10000000))";
    let setup = administrator.query(&format!(
        "CREATE TABLE made (list text, n int GENERATED ALWAYS AS ({slow}) STORED);
         CREATE TABLE indexed (list text); CREATE INDEX ON indexed ({slow});
         GRANT INSERT ON made, indexed TO bank"
    ));
    assert!(!setup.is_error(), "{setup}");
    let allowed = Duration::from_millis(100);
    for (position, statement) in long_statements().into_iter().enumerate() {
        // The first two end after a second or so, which a cancellation might not be in time for.
        for is_cancelled in [false, true].into_iter().take(position.max(1)) {
            let mut bank = log_in_as_bank(&cluster, 1);
            if !is_cancelled {
                bank.query(&format!("SET statement_timeout = {}", allowed.as_millis()));
            }
            let before = processor_time(&cluster);
            bank.send(&query(&statement));
            let mut stopped_at = before + allowed;
            if is_cancelled {
                cluster.await_until("it computes", || {
                    Some(processor_time(&cluster)).filter(|&now| now >= before + allowed)
                });
                let all =
                    "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE usename = 'bank'";
                administrator.query(all);
                stopped_at = processor_time(&cluster);
            }
            let answer = bank.until(b'Z', &[]);
            let overrun = processor_time(&cluster).saturating_sub(stopped_at);
            assert!(answer.has("ERROR 57014"), "{statement:.60}: {}", answer.is_error());
            assert!(overrun < Duration::from_secs(1), "{statement:.60}: {overrun:?}");
        }
    }
}

/// Each took over a gigabyte before anybody was asked to pay.
#[test]
fn no_text_takes_much_memory_to_parse() {
    let nest = |inner, level| format!("DO $a{level}$ BEGIN {inner}; END $a{level}$");
    let prepare =
        format!("PREPARE p(public./*{}*/t) AS SELECT {}1;", " ".repeat(1000), "$1,".repeat(900));
    let cases = [
        (0..40).fold(format!("PERFORM '{}'", "x".repeat(30_000_000)), nest),
        prepare.repeat(1000),
        format!("DO $$ BEGIN RAISE '{}'; END $$", "%a".repeat(19_000_000)),
        "SELECT;".repeat(500_000),
    ];
    let options = Options { instances: 1, disks: 3, ..Options::default() };
    let cluster = Testbed::start(env!("CARGO_BIN_EXE_conclave"), options);
    Peer::log_in(&cluster, 1).query("CREATE USER bank PASSWORD 'secret'");
    for text in cases {
        let answer = log_in_as_bank(&cluster, 1).query(&text);
        let peak = peak_mebibytes(&cluster, Process::Instance(1));
        assert!(answer.has("ERROR 54001") && peak < 700, "{text:.40}: {peak} MiB");
    }
}

/// Each with a timeout in milliseconds.
fn long_texts(numbers: &str) -> Vec<(u64, String)> {
    let endless =
        |step: String| format!("DO $$ DECLARE v int = 0; BEGIN LOOP {step}; END LOOP; END $$");
    vec![
        (100, numbers.into()),
        (100, format!("{} {numbers}", "SELECT 1 INTO t;".repeat(100_000))),
        (100, "DO $$ BEGIN EXECUTE repeat('SELECT 1 INTO t;', 100000); END $$".into()),
        (100, "CALL slow()".into()),
        (100, "SELECT pg_get_expr(repeat('(', 99) || 'a IN (' || repeat('1,', 400000) || '1)' || repeat(')', 99), 0, true)".into()),
        (
            300,
            format!(
                "DO $$ DECLARE v jsonb; t text = '[' || repeat('1,', 4000000) || '1]';
                 BEGIN SELECT {}t INTO {}v; END $$",
                "t,".repeat(9),
                "v,".repeat(9)
            ),
        ),
        // These must be running when their time is up.
        (
            1000,
            format!(
                "SELECT count(*) FROM generate_series(1, 100000) g WHERE -g IN ({}0)",
                "g,".repeat(100_000)
            ),
        ),
        (1000, endless(format!("v = (v IN ({}1))::int * 0", "1,".repeat(100_000)))),
        (1000, endless(format!("SELECT 1 INTO {}v", "v,".repeat(100_000)))),
        (
            500,
            "DO $$ BEGIN RAISE '%', repeat('x', 15000000); EXCEPTION WHEN OTHERS THEN
             LOOP BEGIN RAISE; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$".into(),
        ),
        (
            1000,
            "SELECT count(*) FROM generate_series(1, 100000) g
             WHERE EXISTS (SELECT FROM t WHERE n IN (SELECT generate_series(1, 200000)) AND n <> -g)".into(),
        ),
    ]
}

#[test]
fn no_text_or_routine_outlasts_a_timeout_by_a_second() {
    let options = Options { disks: 3, instances: 1, threads: Some(2), ..Options::default() };
    let cluster = Testbed::start(env!("CARGO_BIN_EXE_conclave"), options);
    let mut administrator = Peer::log_in(&cluster, 1);
    let variables = String::from_iter((0..60_000).map(|n| format!("v{n} int;")));
    let setup = administrator.query(&format!(
        "CREATE USER bank PASSWORD 'secret'; CREATE TABLE t (n int PRIMARY KEY);
         INSERT INTO t SELECT generate_series(1, 20000); GRANT SELECT ON t TO bank;
         CREATE PROCEDURE slow() LANGUAGE plpgsql AS $$ DECLARE {variables} BEGIN PERFORM {} FROM later; END $$;
         CREATE TABLE later ()",
        format_args!("1 IN ({}1)", "v0,".repeat(50_000))
    ));
    assert!(!setup.is_error(), "{setup}");
    let numbers = format!("SELECT 1 IN ({}1)", format!("{},", "9".repeat(130_000)).repeat(250));
    let mut late = Vec::new();
    for (millis, statement) in long_texts(&numbers) {
        let mut bank = log_in_as_bank(&cluster, 1);
        bank.query(&format!("SET statement_timeout = {millis}"));
        let before = processor_time(&cluster);
        // A quick machine may get far enough to refuse it.
        let is_error = bank.query(&statement).is_error();
        let spent = processor_time(&cluster) - before;
        eprintln!("{spent:?} for {statement:.60}");
        if !is_error || spent > Duration::from_millis(1000 + millis) {
            late.push(format!("{statement:.60}: {spent:?}"));
        }
    }
    assert_eq!(late, [""; 0]);

    let columns = Vec::from_iter((0..1500).map(|n| format!("c{n} numeric")));
    administrator
        .query(&format!("CREATE TABLE wide ({}); SET statement_timeout = 200", columns.join(",")));
    let (row, before) = (["9e131071"; 1500].join("\t") + "\n", processor_time(&cluster));
    let data = [&b"d"[..], &untagged(row.as_bytes())].concat();
    administrator.send(&[query("COPY wide FROM STDIN"), data].concat());
    assert!(administrator.until(b'Z', &[]).has("ERROR 57014"));
    assert!(processor_time(&cluster) - before < Duration::from_millis(1200));

    let mut bank = log_in_as_bank(&cluster, 1);
    bank.query("SET statement_timeout = 10");
    let answer = bank.query(&format!("BEGIN; {numbers}"));
    assert!(answer.has("ERROR 57014") && answer.has("ready E"), "{answer}");
}
