//! Real clients and drivers, unmodified. `make test-tools` installs them.

use std::path::Path;

use conclave_testbed::{Process, Testbed};

use crate::oracle::Oracle;
use crate::peer::{connect, variable};
use crate::start_cluster;

const PYTHON: &str = "/usr/bin/python3";
const PYTHON_WITH_FRAMEWORKS: &str = "target/python/bin/python";
const JDBC_DRIVER: &str = "--class-path=/usr/share/java/postgresql.jar";
const DRIVER_CHECKS: &str = "crates/conclave/tests/compatibility/drivers";

/// Runs a client from the root of the project, and returns what it printed.
fn run(cluster: &Testbed, instance: u16, program: &str, arguments: &[&str]) -> String {
    let mut client = cluster.client(program, instance);
    client
        .current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../.."))
        .env("NODE_PATH", "target/node/node_modules");
    let output = client
        .args(arguments)
        .output()
        .unwrap_or_else(|_| panic!("{program} is missing: run `make test-tools`"));
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(
        output.status.success(),
        "{program} {arguments:?}\n{stdout}{stderr}(Did `make test-tools` run?)"
    );
    stdout.trim_end().into()
}

fn psql(cluster: &Testbed, instance: u16, command: &str) -> String {
    run(cluster, instance, "psql", &["-XAt", "-c", command])
}

fn open_accounts(cluster: &Testbed) {
    run(cluster, 1, "psql", &["-X", "--set=ON_ERROR_STOP=1", "--file=workload/schema.sql"]);
    psql(
        cluster,
        2,
        "insert into accounts select id, 'holder', 1000000000000 from generate_series(1, 50) id",
    );
}

fn pgbench(cluster: &Testbed, instance: u16, arguments: &str) {
    let arguments = format!("--client=4 --transactions=25 --random-seed=rand {arguments}");
    let report = run(cluster, instance, "pgbench", &arguments.split(' ').collect::<Vec<_>>());
    assert!(report.contains("actually processed: 100/100"), "{report}");
}

#[test]
fn the_scripts_of_pgbench_work_in_every_mode() {
    let cluster = start_cluster(false);
    run(&cluster, 1, "pgbench", &["--initialize", "--foreign-keys"]);
    run(&cluster, 1, "pgbench", &["--initialize"]);
    for mode in ["simple", "extended", "prepared"] {
        pgbench(&cluster, 1, &format!("--protocol={mode} --no-vacuum --builtin=tpcb-like"));
        pgbench(
            &cluster,
            2,
            &format!("--protocol={mode} --no-vacuum --builtin=simple-update --builtin=select-only"),
        );
    }
    assert_eq!(
        psql(
            &cluster,
            2,
            "select sum(abalance) = (select sum(delta) from pgbench_history) from pgbench_accounts"
        ),
        "t"
    );
    pgbench(&cluster, 1, "--connect");
}

#[test]
fn the_workload_runs_unchanged_over_tls() {
    let cluster = start_cluster(true);
    open_accounts(&cluster);
    let mut runs = 0;
    for (script, modes) in
        [("settle", 0..3), ("settle-interactive", 0..3), ("settle-pipeline", 1..3)]
    {
        for mode in &["simple", "extended", "prepared"][modes] {
            runs += 1;
            pgbench(
                &cluster,
                1 + runs % 2,
                &format!(
                    "--no-vacuum --protocol={mode} --file=workload/{script}.pgbench --define=accounts=50 --define=skewed=1"
                ),
            );
        }
    }
    let books = "select sum(balance), sum(entries), (select count(*) from entries), (select count(*) from transfers) from accounts";
    assert_eq!(
        psql(&cluster, 1, books),
        format!("50000000000000|{0}|{0}|{1}", 200 * runs, 100 * runs)
    );
    assert!(psql(&cluster, 1, "\\conninfo").contains("TLSv1.3"));

    let [user, database, password] =
        ["PGUSER", "PGDATABASE", "PGPASSWORD"].map(|name| variable(&cluster, name));
    assert!(connect(&cluster, 1).start(&user, &database, &password).has("FATAL 28000"));
}

#[test]
fn a_drain_gives_every_busy_driver_its_code() {
    let cluster = start_cluster(false);
    psql(&cluster, 1, "create table paid (client int)");
    let script = format!("{DRIVER_CHECKS}/drain.py");
    let acknowledged = std::thread::scope(|scope| {
        let clients = scope.spawn(|| run(&cluster, 2, PYTHON_WITH_FRAMEWORKS, &[&script]));
        let have_all_begun = || psql(&cluster, 1, "select count(distinct client) from paid") == "8";
        while !clients.is_finished() && !have_all_begun() {}
        assert!(cluster.terminate(Process::Instance(2)).success());
        clients.join().unwrap()
    });
    assert_eq!(psql(&cluster, 1, "select count(*) from paid"), acknowledged);
}

#[test]
fn psql_describes_and_copies() {
    let cluster = start_cluster(false);
    open_accounts(&cluster);
    psql(
        &cluster,
        1,
        "create table cards (id serial primary key, account bigint references accounts); create user bank",
    );
    for (command, expected) in [
        ("\\dt", "public|accounts|table|conclave\npublic|cards|table"),
        ("\\dt public.*s?ers", "public|transfers|table"),
        ("\\di", "public|entries_pkey|index|conclave|entries"),
        ("\\d", "public|cards_id_seq|sequence"),
        ("\\d accounts", "entries|bigint||not null|0"),
        ("\\d cards_pkey", "id|integer|yes|id"),
        ("\\d cards_id_seq", "1|1|2147483647"),
        ("\\df set*", "public|settle||IN p_bank integer, IN p_reference bigint"),
        ("\\du", "bank||"),
        ("\\dn", "public"),
        ("\\l", "|UTF8|"),
        ("\\copy cards (account) from program 'seq 3'", ""),
        ("\\copy (select account from cards order by id) to stdout csv header", "account\n1\n2\n3"),
    ] {
        let printed = psql(&cluster, 2, command);
        assert!(printed.contains(expected), "{command}\n{printed}");
    }
    let footers = run(&cluster, 1, "psql", &["-X", "-c", "\\d accounts"]);
    for expected in [
        "\"accounts_pkey\" PRIMARY KEY, btree (id)",
        "CHECK (balance >= 0)",
        "FOREIGN KEY (account) REFERENCES accounts(id)",
    ] {
        assert!(footers.contains(expected), "{footers}");
    }
}

#[test]
fn sysbench_reads_and_writes() {
    let cluster = start_cluster(false);
    let settings = [
        ("host", "PGHOST"),
        ("port", "PGPORT"),
        ("user", "PGUSER"),
        ("password", "PGPASSWORD"),
        ("db", "PGDATABASE"),
    ];
    let settings = settings
        .map(|(option, name)| format!("--pgsql-{option}={}", variable(&cluster, name)))
        .join(" ");
    for step in ["prepare", "run", "cleanup"] {
        let arguments = format!(
            "oltp_read_write --db-driver=pgsql {settings} --table-size=10000 --threads=4 --events=200 --time=0 {step}"
        );
        run(&cluster, 1, "sysbench", &arguments.split(' ').collect::<Vec<_>>());
    }
}

#[test]
fn drivers_pass_their_checks() {
    let cluster = start_cluster(false);
    run(&cluster, 1, PYTHON, &[&format!("{DRIVER_CHECKS}/check.py")]);
    run(&cluster, 1, PYTHON, &[&format!("{DRIVER_CHECKS}/files.py")]);
    run(&cluster, 1, "node", &[&format!("{DRIVER_CHECKS}/check.js")]);
    run(
        &cluster,
        1,
        "java",
        &[
            "-ea",
            JDBC_DRIVER,
            &format!("{DRIVER_CHECKS}/Check.java"),
            &cluster.sql_address(2).to_string(),
        ],
    );
}

#[test]
fn the_examples_fail_over_and_pay_once() {
    let cluster = start_cluster(true);
    open_accounts(&cluster);
    let instances = format!("{},{}", cluster.sql_address(1), cluster.sql_address(2));
    cluster.kill(Process::Instance(1));
    for (bank, program, start) in [
        ("1", PYTHON, &["examples/pay.py"][..]),
        ("2", "java", &[JDBC_DRIVER, "examples/Pay.java"]),
    ] {
        let pay = |reference, cents| {
            run(
                &cluster,
                2,
                program,
                &[start, &[&instances, bank, reference, "1", "2", cents]].concat(),
            )
        };
        assert_eq!([pay("7", "100"), pay("7", "100")], ["settled", "settled"]);
        assert_eq!(pay("7", "101"), "refused: the reference is taken");
        assert!(pay("8", "2000000000000").contains("accounts_balance_check"));
    }
    assert_eq!(psql(&cluster, 2, "select count(*), sum(amount) from transfers"), "2|200");
}

#[test]
fn the_example_in_python_turns_from_an_instance_that_falls_silent() {
    let cluster = start_cluster(false);
    let slow = "create table paid (reference bigint primary key);
        create procedure settle(int, bigint, bigint, bigint, bigint) language sql as
            'select pg_sleep(5); insert into paid values ($2)'";
    psql(&cluster, 1, slow);
    let instances = format!("{},{}", cluster.sql_address(1), cluster.sql_address(2));
    let command = ["50", PYTHON, "examples/pay.py", &instances, "1", "7", "1", "2", "100"];
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| run(&cluster, 1, "timeout", &command));
        let called = "select instance from pg_stat_activity where query like 'CALL%'";
        let looks = (0..).take_while(|_| !payer.is_finished());
        let instance = looks.filter_map(|_| psql(&cluster, 1, called).parse().ok()).next();
        cluster.pause(Process::Instance(instance.expect("the call did not come")));
        assert_eq!(payer.join().unwrap(), "settled");
    });
}

#[test]
fn the_examples_never_call_a_booked_payment_refused() {
    let cluster = start_cluster(false);
    open_accounts(&cluster);
    let schema = include_str!("../../../../workload/schema.sql");
    let settle = schema.split_once("CREATE PROCEDURE settle").unwrap().1;
    let settle = settle.replace("LANGUAGE", "SECURITY DEFINER LANGUAGE");
    psql(&cluster, 1, &format!("create or replace procedure settle{settle}"));
    psql(&cluster, 1, "create user bank password 'secret'; call settle(1, 7, 1, 2, 100)");
    let answers = |cents| {
        [&[PYTHON, "examples/pay.py"][..], &["java", JDBC_DRIVER, "examples/Pay.java"]].map(
            |program| {
                let payment = [&cluster.sql_address(1).to_string(), "1", "7", "1", "2", cents];
                let said = run(
                    &cluster,
                    1,
                    "env",
                    &[&["PGUSER=bank", "PGPASSWORD=secret"], program, &payment].concat(),
                );
                said.split(':').next().unwrap().to_owned()
            },
        )
    };
    assert_eq!(answers("100"), ["unknown"; 2]);
    run(&cluster, 1, "psql", &["-X", "--set=ON_ERROR_STOP=1", "--file=examples/is_booked.sql"]);
    psql(&cluster, 1, "grant execute on function is_booked to bank");
    assert_eq!(answers("100"), ["settled"; 2]);
    assert_eq!(answers("101"), ["refused"; 2]);
    psql(&cluster, 1, "revoke execute on procedure settle from public");
    assert_eq!(answers("100"), ["unknown"; 2]);
}

fn start_bank() -> Testbed {
    let cluster = start_cluster(false);
    let script = format!("--file={DRIVER_CHECKS}/bank.sql");
    run(&cluster, 1, "psql", &["-X", "--set=ON_ERROR_STOP=1", &script]);
    cluster
}

#[test]
fn psql_describes_every_kind_of_object() {
    let cluster = start_bank();
    for (command, expected) in [
        ("\\d+ entries", "post AFTER INSERT OR UPDATE OF amount ON entries FOR EACH ROW"),
        ("\\d+ ledger.accounts", "\"accounts_open\" btree (balance DESC) WHERE balance > 0"),
        ("\\d+ totals", "sum(amount)"),
        ("\\d+", "it's the books"),
        ("\\dT+ ledger.*", "frozen"),
        ("\\dp entries", "=ar/"),
        ("\\sf spread", "RETURNS TABLE(low integer, high integer)"),
        ("\\l+", "UTF8"),
        ("explain select * from ledger.accounts", "on ledger.accounts"),
        ("select owned_by from conclave.relations", "ledger.accounts.id"),
    ] {
        let printed = run(&cluster, 2, "psql", &["-X", "-c", command]);
        assert!(printed.contains(expected), "{command}\n{printed}");
    }
}

#[test]
fn frameworks_reflect_and_migrate() {
    let cluster = start_bank();
    for framework in ["sqlalchemy", "asyncpg", "django", "completion"] {
        let script = format!("{DRIVER_CHECKS}/tools.py");
        run(&cluster, 2, "env", &[PYTHON_WITH_FRAMEWORKS, &script, framework]);
    }
}

#[test]
fn the_frameworks_of_node_and_ruby_migrate() {
    let cluster = start_cluster(false);
    for framework in ["knex", "sequelize", "typeorm"] {
        run(&cluster, 2, "node", &[&format!("{DRIVER_CHECKS}/tools.js"), framework]);
    }
    run(&cluster, 1, "ruby", &[&format!("{DRIVER_CHECKS}/tools.rb")]);
}

/// Two migrators race, from two instances. An advisory lock lets each migration run once.
#[tokio::test]
async fn sqlx_migrates_and_reverts() {
    let cluster = start_cluster(false);
    let pool = async |instance| {
        let [user, password] = ["PGUSER", "PGPASSWORD"].map(|name| variable(&cluster, name));
        let url =
            format!("postgres://{user}:{password}@{}/conclave", cluster.sql_address(instance));
        sqlx::PgPool::connect(&url).await.unwrap()
    };
    let (first, second) = (pool(1).await, pool(2).await);
    let directory =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/compatibility/drivers/migrations");
    let migrator = sqlx::migrate::Migrator::new(directory).await.unwrap();
    tokio::try_join!(migrator.run(&first), migrator.run(&second)).unwrap();
    let query = sqlx::query_as("insert into cards (limits) values ($1) returning id, kind::text");
    let row: (i64, String) = query.bind(&[1, 2][..]).fetch_one(&second).await.unwrap();
    assert_eq!(row, (1, "debit".to_owned()));
    migrator.undo(&first, 0).await.unwrap();
    assert_eq!(
        psql(&cluster, 2, "select to_regclass('cards'), count(*) from _sqlx_migrations"),
        "|0"
    );
}

#[test]
fn jdbc_finds_the_metadata_that_postgresql_gives() {
    let printed =
        run(&start_bank(), 2, "java", &[JDBC_DRIVER, &format!("{DRIVER_CHECKS}/Metadata.java")]);
    assert_eq!(printed, include_str!("drivers/metadata.txt").trim_end());
}

/// A dump that has been through Conclave restores to just what PostgreSQL had.
#[test]
fn dumps_go_in_and_out() {
    let (cluster, oracle) = (start_cluster(false), Oracle::start());
    let shell = |script: &str| {
        let script = format!(
            "set -eo pipefail; theirs='{}'; load='psql -Xq --set=ON_ERROR_STOP=1'; {script}",
            oracle.address()
        );
        run(&cluster, 1, "bash", &["-c", &script])
    };
    shell(&format!("$load --file={DRIVER_CHECKS}/bank.sql \"$theirs\""));
    shell(r#"$load -c 'create index on ledger.rates using gin (sources)' "$theirs""#);
    let their_dump = || shell(r#"pg_dump "$theirs" | grep -v 'restrict '"#);
    let before = their_dump();
    for script in [
        r#"pg_dump --no-owner "$theirs" | $load"#,
        r#"pg_dump -Fc "$theirs" | pg_restore --clean --no-owner --single-transaction -d "$PGDATABASE""#,
        r#"pg_dump -Fc | pg_restore --clean -d "$PGDATABASE""#,
    ] {
        shell(script);
        shell(r#"pg_dump --clean --no-owner | $load "$theirs""#);
        assert_eq!(their_dump(), before, "{script}");
    }
    cluster.succeed(["check"]);
}

#[test]
fn a_dump_has_the_extensions_that_it_needs() {
    const USES: &str = "create domain seal as bytea default digest('', 'md5') check (length(value) <= length(digest('', 'sha1')));
        create table advice (body bytea check (hmac(body, 'k', 'md5') <> ''), own seal, id uuid default uuid_generate_v4(),
            sum bytea generated always as (digest(body, 'sha256')) stored, other bytea default public.digest('a', 'md5'));
        create index on advice (digest(body, 'md5')) where digest(body, 'md5') <> '';
        create view sealed as select digest(body, 'md5') from advice;
        create function pass(bytea default digest('', 'md5')) returns bytea language sql as 'select $1';
        create function keep() returns trigger language plpgsql as 'begin return new; end';
        create trigger keep before insert on advice for each row when (digest(new.body, 'md5') <> '') execute function keep();
        insert into advice values ('x')";
    const BODIES: &str = "create schema ext; create function f() returns text language plpgsql
        as $$begin return ext.digest(uuid_generate_v4()::text, 'md5'); end$$";
    const OWN: &str = "create function digest(text, text) returns text language sql as 'select $1';
        create view own as select digest('a'::text, 'b'::text)";
    let (cluster, oracle) = (start_cluster(false), Oracle::start());
    let created = format!("create schema ext; create extension pgcrypto schema ext; {USES}");
    let list = "select string_agg(extname || '@' || extnamespace::regnamespace, ' ' order by extname) from pg_extension";
    for (schema, query, wanted) in [
        (USES, "table sealed", "pgcrypto@public plpgsql@pg_catalog"),
        (&created, "table sealed", "pgcrypto@ext plpgsql@pg_catalog"),
        (BODIES, "select f()", "pgcrypto@ext plpgsql@pg_catalog uuid-ossp@public"),
        (OWN, "table own", "plpgsql@pg_catalog"),
    ] {
        let clear = "drop schema if exists ext, public cascade; create schema public";
        psql(&cluster, 1, &format!("{clear}; {schema}"));
        let script = format!(
            "set -eo pipefail; theirs='{}'; load='psql -XqAt --set=ON_ERROR_STOP=1'; $load -c '{clear}' \"$theirs\"
            pg_dump --no-owner | $load -o /dev/null \"$theirs\"; $load -o /dev/null -c '{query}' \"$theirs\"
            dump=$(pg_dump --clean); $load -o /dev/null <<<\"$dump\"; $load -o /dev/null -c '{query}'
            pg_dump --clean --no-owner --no-acl \"$theirs\" | $load -o /dev/null
            $load -c \"{list}\" \"$theirs\"",
            oracle.address()
        );
        assert_eq!(run(&cluster, 1, "bash", &["-c", &script]), wanted, "{schema}");
        assert_eq!(psql(&cluster, 2, list), wanted, "{schema}");
    }
    cluster.succeed(["check"]);
}

#[test]
fn grants_that_a_dump_makes_along_with_others_warn_of_what_they_cannot_give() {
    let cluster = start_cluster(false);
    let mut peer = crate::peer::Peer::log_in(&cluster, 1);
    peer.query(
        "create role clerk; create schema books authorization clerk; create table books.till ()",
    );
    for grant in ["references, trigger on books.till", "select, trigger on books.till"] {
        let answer = peer.query(&format!("grant {grant} to clerk"));
        assert!(answer.has("WARNING 01007") && answer.has("done GRANT"), "{grant}: {answer}");
    }
    assert!(peer.query("set role clerk; table books.till").has("done SELECT 0"));
}

#[test]
fn a_dump_keeps_the_collation_of_a_column_that_was_made_from_a_name() {
    let cluster = start_cluster(false);
    psql(
        &cluster,
        1,
        "create domain word as text; create table t as select x, x::word y from concat('é'::name) x;
        alter table t alter x set default 'a', add z text default 'é', add b bool;
        alter table t alter z set default 'é' collate \"C\", alter b set default true and false",
    );
    let script =
        "set -eo pipefail; dump=$(pg_dump --clean); psql -Xq --set=ON_ERROR_STOP=1 <<<\"$dump\"";
    run(&cluster, 1, "bash", &["-c", script]);
    assert_eq!(psql(&cluster, 2, "select upper(x), upper(y), upper(z) from t"), "é|é|É");
}

/// A plain dump names no locale, so the manual's first step has the old database say which it has.
#[test]
fn a_database_of_another_locale_is_not_moved_unnoticed() {
    let (cluster, oracle) = (start_cluster(false), Oracle::start());
    let manual = include_str!("../../../../docs/migrating.md");
    let check = manual.split("```").find_map(|it| it.strip_prefix("sh")).unwrap();
    for (name, locale, is_ours) in [
        ("same", "LOCALE 'C.UTF-8'", true),
        ("ascii", "LOCALE 'C'", false),
        ("english", "LOCALE_PROVIDER icu ICU_LOCALE 'en-US' LOCALE 'C.UTF-8'", false),
    ] {
        let create = format!("CREATE DATABASE {name} TEMPLATE template0 {locale}");
        assert!(!oracle.connect().query(&create).is_error());
        let shell = |script: &str| {
            let mut bash = cluster.client("bash", 1);
            bash.env("OLD", format!("{} dbname={name}", oracle.address()));
            let output = bash.args(["-eo", "pipefail", "-c", script]).output().unwrap();
            (output.status.success(), String::from_utf8(output.stderr).unwrap())
        };
        let (has_passed, errors) = shell(check);
        assert_eq!(
            (has_passed, errors.contains("sorts by bytes")),
            (is_ours, !is_ours),
            "{errors}"
        );
        let (has_passed, errors) = shell(r#"pg_dump --create "$OLD" | psql --set=ON_ERROR_STOP=1"#);
        assert!(!has_passed && errors.contains("sorts by bytes"), "{errors}");
    }
}

/// Who owns what, and what each role may do with it, is the same after a restore, here and in PostgreSQL.
#[test]
fn a_dump_keeps_owners_and_their_privileges() {
    let (cluster, oracle) = (start_cluster(false), Oracle::start());
    let shell = |script: &str| {
        let script = format!(
            "set -eo pipefail; theirs='{}'; load='psql -Xq --set=ON_ERROR_STOP=1'; {script}",
            oracle.address()
        );
        run(&cluster, 1, "bash", &["-c", &script])
    };
    let rights =
        |target: &str| shell(&format!("$load -At --file={DRIVER_CHECKS}/rights.sql {target}"));
    shell(&format!(
        "$load --file={DRIVER_CHECKS}/owners.sql \"$theirs\"; $load --file={DRIVER_CHECKS}/owners.sql"
    ));
    let before = rights(r#""$theirs""#);
    assert_eq!(rights(""), before);
    shell(
        r#"dump=$(pg_dump --clean); $load <<<"$dump"; $load "$theirs" <<<"${dump//OWNER TO conclave/OWNER TO oracle}""#,
    );
    assert_eq!(rights(""), before);
    assert_eq!(rights(r#""$theirs""#), before);
    let cascade =
        "set role clerk; delete from ledger.accounts; reset role; select who from ledger.log";
    assert_eq!(shell(&format!("$load -Atc '{cascade}'")), "issuer");
}

#[test]
fn a_dump_has_each_object_after_what_it_needs() {
    let cluster = start_cluster(false);
    let load = "psql -Xq --set=ON_ERROR_STOP=1";
    let script = format!(
        "set -eo pipefail; {load} --file={DRIVER_CHECKS}/dependencies.sql; dump=$(pg_dump --no-owner)
        {load} -c 'drop schema public cascade' -c 'create schema public'; {load} <<<\"$dump\""
    );
    run(&cluster, 1, "bash", &["-c", &script]);
    assert_eq!(psql(&cluster, 2, "select *, book() from balances, padded"), "Ada|7|7|8|1|1|1");
}
