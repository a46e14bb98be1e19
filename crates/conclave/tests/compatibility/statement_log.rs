//! `log_statement`, `log_min_duration_statement` and `RAISE LOG`.

use conclave_testbed::{Process, Testbed};

use crate::peer::{Peer, bind, connect, execute, parse, query, sync, variable};
use crate::start_cluster;

const SETUP: &str = "create user clerk password 'pw'; create user chief superuser password 'pw';
    create table till (id int primary key, note text); grant all on till to clerk";

fn log_in(cluster: &Testbed, user: &str) -> Peer {
    let mut peer = connect(cluster, 2);
    assert!(!peer.start(user, "conclave", "pw").is_error());
    peer
}

#[track_caller]
fn run(peer: &mut Peer, sql: &str) {
    let answer = peer.query(sql);
    assert!(!answer.is_error(), "{sql} gave {answer}");
}

/// All that instance 2 has logged of statements so far.
fn logged(cluster: &Testbed) -> Vec<String> {
    let (mut peer, mark) = (Peer::log_in(cluster, 2), "the end");
    let lines = || Vec::from_iter(cluster.log(Process::Instance(2)).lines().map(str::to_owned));
    let marks = |lines: &[String]| lines.iter().filter(|it| it.contains(mark)).count();
    let before = marks(&lines());
    // Its text does not have the mark.
    run(&mut peer, "do $$begin raise log 'the %', 'end'; end$$");
    let mut all = cluster.await_until("the log", || Some(lines()).filter(|it| marks(it) > before));
    all.retain(|it| it.contains(" statement: ") && !it.contains(mark));
    all
}

fn count(lines: &[String], parts: &[&str]) -> usize {
    lines.iter().filter(|line| parts.iter().all(|it| line.contains(it))).count()
}

/// Sends as many transactions at once, by each protocol in turn, and waits for all their answers.
fn pipeline(peer: &mut Peer, ids: std::ops::Range<u32>) {
    for id in ids.clone() {
        let text = id.to_string();
        peer.send(&match id % 2 {
            0 => query(&format!("insert into till values ({id}, 'simple')")),
            _ => [
                bind("", "pay", &[Some(text.as_bytes()), Some(b"it's")], false),
                execute("", 0),
                sync(),
            ]
            .concat(),
        });
    }
    ids.for_each(|_| assert!(peer.until(b'Z', &[]).has("done INSERT 0 1")));
}

#[test]
fn each_statement_of_a_pipeline_is_logged_once_by_either_setting() {
    let cluster = start_cluster(false);
    let own = &mut Peer::log_in(&cluster, 1);
    run(own, SETUP);
    for (first, setting, word) in [
        (0, "log_statement = 'mod'", "statement: statement"),
        (6000, "log_min_duration_statement = 0", "statement: slow statement"),
    ] {
        run(own, &format!("alter role clerk reset all; alter role clerk set {setting}"));
        let clerk = &mut log_in(&cluster, "clerk");
        clerk.exchange(&[parse("pay", "insert into till values ($1, $2)", &[]), sync()]);
        (first..first + 6000).step_by(500).for_each(|from| pipeline(clerk, from..from + 500));
        let mut lines = logged(&cluster);
        lines.retain(|it| it.contains(word) && it.contains("user=\"clerk\""));
        assert_eq!(lines.len(), 6000, "{setting}");
        for id in (first..first + 6000).step_by(37) {
            let wanted = match id % 2 {
                0 => format!("text=\"insert into till values ({id}, 'simple')\""),
                _ => format!("($1, $2)\" parameters=\"$1 = '{id}', $2 = 'it''s'\""),
            };
            assert_eq!(count(&lines, &[&wanted]), 1, "{setting}: {wanted}");
        }
    }
}

#[test]
fn each_value_logs_its_own_statements() {
    let cluster = start_cluster(false);
    run(&mut Peer::log_in(&cluster, 1), SETUP);
    let chief = &mut log_in(&cluster, "chief");
    run(chief, "prepare wipe as delete from till");
    let statements = [
        "comment on table till is 'x'",
        "execute wipe",
        "with gone as (delete from till returning id) table gone",
        "select from till",
    ];
    for (value, wanted) in [("none", 0), ("ddl", 1), ("mod", 3), ("all", 4)] {
        run(chief, &format!("set log_statement = '{value}'"));
        statements.iter().for_each(|it| run(chief, &format!("{it} /* at {value} */")));
        let lines = logged(&cluster);
        for (at, statement) in statements.iter().enumerate() {
            let found = count(&lines, &[statement, &format!("at {value}")]);
            assert_eq!(found, usize::from(at < wanted), "{statement} at {value}");
        }
    }
    run(chief, "reset log_statement; set log_min_duration_statement = '1h'");
    run(chief, "select 'quick'");
    run(chief, "set log_min_duration_statement = 20");
    run(chief, "select 'slow', pg_sleep(0.05)");
    run(chief, "reset all");
    let batch = ["set log_statement = 'all'", "select 'in one batch'"]
        .map(|sql| [parse("", sql, &[]), bind("", "", &[], false), execute("", 0)].concat());
    assert!(!chief.exchange(&[batch.concat(), sync()]).is_error());
    let lines = logged(&cluster);
    assert_eq!(count(&lines, &["execute wipe", "executes=\"delete from till"]), 2);
    assert_eq!(count(&lines, &["'quick'"]), 0);
    assert_eq!(count(&lines, &["'slow'", "duration_ms="]), 1);
    assert_eq!(count(&lines, &["in one batch"]), 1);
}

#[test]
fn a_line_has_no_password_and_no_second_line_and_is_bounded() {
    let cluster = start_cluster(false);
    let own = &mut Peer::log_in(&cluster, 1);
    run(own, SETUP);
    run(own, "alter database conclave set log_statement = 'all'");
    let clerk = &mut log_in(&cluster, "clerk");
    run(clerk, "select 'a\nforged \x1b[2J' -- \r\n");
    run(clerk, &format!("select 'long {}'", "x".repeat(100_000)));
    run(clerk, "alter role clerk password 'hush'");
    run(clerk, "do $$begin execute format('alter user clerk password %L', 'hush'); end$$");
    let built = parse("", "select format('alter role a password %L', $1::text)", &[]);
    assert!(
        !clerk
            .exchange(&[built, bind("", "", &[Some(b"hush")], false), execute("", 0), sync()])
            .is_error()
    );
    run(clerk, "select 'host=a user=b password=hush'");
    let (echo, change) = (parse("", "select $1::text", &[]), b"alter role a password 'hush'");
    let bound = bind("", "", &[Some(change)], false);
    assert!(!clerk.exchange(&[echo, bound, execute("", 0), sync()]).is_error());
    run(clerk, "do $$begin for n in 1..5000 loop raise log E'said\\nforged'; end loop; end$$");
    let (lines, all) = (logged(&cluster), cluster.log(Process::Instance(2)));
    assert!(!all.contains("hush") && !all.contains("\nforged") && !all.contains(['\r', '\x1b']));
    assert_eq!(count(&lines, &["alter role clerk password '********'"]), 1);
    assert_eq!(count(&lines, &["select 'long", "part=1"]), 1);
    assert!(lines.iter().all(|it| it.len() < 17_000));
    assert!((1000..4000).contains(&count(&lines, &["raised", "user=\"clerk\"", "said"])));
}

#[test]
fn no_padding_hides_a_value() {
    let cluster = start_cluster(false);
    let own = &mut Peer::log_in(&cluster, 1);
    run(own, SETUP);
    run(own, "alter role clerk set log_statement = 'mod'");
    let (clerk, padding) = (&mut log_in(&cluster, "clerk"), " ".repeat(40_000));
    run(clerk, &format!("/*{padding}*/ insert into till values (1, 'behind a comment')"));
    run(clerk, &format!("/* password */ insert into till values (2, 'beside a word'){padding}"));
    run(clerk, "insert into till values (3, 'the user has a new password')");
    let (insert, id) = (parse("", "insert into till values ($1)", &[]), format!("{padding}4711"));
    let bound = bind("", "", &[Some(id.as_bytes())], false);
    assert!(!clerk.exchange(&[insert, bound, execute("", 0), sync()]).is_error());
    let lines = logged(&cluster);
    for value in ["'behind a comment'", "'beside a word'", "new password'", " 4711'"] {
        assert_eq!(count(&lines, &[value]), 1, "{value}");
    }
    assert!(lines.iter().all(|it| it.len() < 17_000));
}

#[test]
fn only_a_superuser_chooses_at_start_up_what_is_logged() {
    let cluster = start_cluster(false);
    run(&mut Peer::log_in(&cluster, 1), SETUP);
    let password = variable(&cluster, "PGPASSWORD");
    for (user, password, may) in
        [("conclave", &*password, true), ("chief", "pw", true), ("clerk", "pw", false)]
    {
        let mut psql = cluster.client("psql", 2);
        psql.envs([
            ("PGUSER", user),
            ("PGPASSWORD", password),
            ("PGOPTIONS", "-c log_statement=all"),
        ]);
        let output = psql.args(["-Xc", &format!("select 'from {user}'")]).output().unwrap();
        let is_denied =
            String::from_utf8_lossy(&output.stderr).contains("permission denied to set");
        assert_eq!((output.status.success(), is_denied), (may, !may), "{user}");
        assert_eq!(count(&logged(&cluster), &[&format!("from {user}")]), usize::from(may));
    }
}
