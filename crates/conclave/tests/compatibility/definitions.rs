//! A role without grants sends drawn DDL, with nesting and repetition, beside payments and under a cap on memory.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use conclave_testbed::{Options, Process, Testbed};

use crate::peer::Peer;
use crate::random::{Random, rounds};
use crate::security::{log_in_as_bank, peak_mebibytes, succeed};

const STATEMENTS: usize = 120;
const SESSIONS: usize = 4;
/// An instance that asks for more is refused it, and dies.
const DATA_LIMIT: &str = "--data=3221225472";
/// In MiB. The role's statements run on the second instance, and the first only follows the catalog.
const GROWTH_MAX: [u64; 2] = [200, 900];

/// Mostly small, and at times up to 2 to the power of `bits`.
fn size(random: &mut Random, bits: usize) -> usize {
    1 << random.below(bits + 1)
}

fn list(count: usize, item: impl FnMut(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}

/// Of the boolean `value`. Most of these forms copy what they enclose.
fn condition(random: &mut Random, value: &str) -> String {
    const FORMS: &str = "(@ BETWEEN false AND %)|(% BETWEEN SYMMETRIC @ AND %)|(@ IN (%, NOT %))|(@ OR %)|\
        (CASE @ WHEN true THEN % WHEN false THEN NOT % END)|nullif(@, NOT %)|((@, %) < (%, %))|\
        (@ AND %::text <> repeat('x', 1000000))";
    let (form, is_mixed) = (random.pick(FORMS), random.one_in(3));
    let core = format!("(%::int IN ({}))", list(size(random, 12), |n| n.to_string()));
    let core = if random.one_in(3) { core } else { "%".to_owned() };
    let nest = |inner: String, form: &str| form.replace('@', &inner);
    let forms = (0..random.below(18)).map(|_| if is_mixed { random.pick(FORMS) } else { form });
    forms.fold(core, nest).replace('%', value)
}

/// It makes the object with this `number`, and may use earlier ones.
fn definition(random: &mut Random, number: usize) -> String {
    let (name, earlier) =
        (format!("pg_temp.o{number}"), format!("pg_temp.o{}", random.below(number + 1)));
    let base = random.pick("int|int|pg_temp.wide|pg_temp.wide[]|pg_temp.mood");
    let fields =
        list(size(random, 15).min(if random.one_in(2) { 1599 } else { usize::MAX }), |n| {
            format!("f{n} {base}")
        });
    let test = condition(random, "a");
    let checks = format!(", CHECK ({test})").repeat(size(random, 5));
    match random.below(14) {
        0 => format!("CREATE TABLE {name} (a bool, {fields})"),
        1 => format!("CREATE TABLE {name} (a bool{checks})"),
        2 => format!("CREATE TABLE {name} (a bool, b bool GENERATED ALWAYS AS ({test}) STORED, c bool DEFAULT {})",
            condition(random, "true")),
        3 => String::from_iter((0..size(random, 6)).map(|n| format!("CREATE TABLE {name}_{n} (LIKE {earlier} INCLUDING ALL);"))),
        4 => format!("CREATE TYPE {name} AS ({fields})"),
        5 => format!("CREATE TYPE {name} AS ENUM ({})", list(size(random, 16), |n| format!("'{n}'"))),
        6 => format!("CREATE DOMAIN {name} AS bool CHECK ({})", condition(random, "VALUE")),
        7 => format!("CREATE PROCEDURE {name}({fields}) LANGUAGE plpgsql AS 'BEGIN END'"),
        8 => format!("CREATE FUNCTION {name}(a bool) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN {test}; END $$;
            COMMIT; SELECT {name}(true)"),
        9 => format!("CREATE VIEW {name} AS SELECT {test} AS a FROM pg_temp.plain"),
        10 => format!("CREATE INDEX ON pg_temp.plain (a) WHERE {test}"),
        11 => format!("ALTER TABLE pg_temp.plain ADD CHECK ({test}); GRANT SELECT ON pg_temp.plain TO PUBLIC"),
        12 => format!("ALTER TYPE pg_temp.mood ADD VALUE '{number}'"),
        _ => format!("BEGIN; CREATE TABLE {name} (); SELECT count(*) FROM {}",
            random.pick("pg_attribute|pg_type|pg_depend|pg_constraint|pg_proc")),
    }
}

fn define(cluster: &Testbed) -> usize {
    let (mut random, mut accepted) = (Random::seeded(), 0);
    let basics = format!(
        "CREATE TEMP TABLE plain (a bool); CREATE TYPE pg_temp.mood AS ENUM ('good'); CREATE TYPE pg_temp.wide AS ({})",
        list(1600, |n| format!("f{n} int"))
    );
    let mut sessions = [(); SESSIONS].map(|()| log_in_as_bank(cluster, 2));
    sessions.iter_mut().for_each(|it| succeed(it, &basics));
    for number in 0..STATEMENTS * rounds() {
        let (session, text) = (&mut sessions[number % SESSIONS], definition(&mut random, number));
        // A listing's transaction stays open until its session's next turn.
        session.query("ROLLBACK");
        let answer = session.query(&text);
        eprintln!("{text:.70}: {:.70}", answer.to_string().replace('\n', " "));
        assert!(answer.lines.iter().any(|it| it.starts_with("ready")), "{answer}");
        assert!(!answer.has("ERROR XX000"), "{answer}");
        accepted += usize::from(!answer.is_error());
    }
    accepted
}

/// Ends the payments even if the definitions panic.
struct Ending<'a>(&'a AtomicBool);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn drawn_definitions_of_a_role_fill_no_instance() {
    let options = Options { instances: 2, disks: 3, ..Options::default() };
    let cluster = Testbed::start(env!("CARGO_BIN_EXE_conclave"), options);
    let instances = [1, 2].map(Process::Instance);
    for pid in instances.map(|it| cluster.pid(it).unwrap().to_string()) {
        assert!(
            Command::new("prlimit").args([DATA_LIMIT, "--pid", &pid]).status().unwrap().success()
        );
    }
    let mut payer = Peer::log_in(&cluster, 1);
    succeed(
        &mut payer,
        "CREATE USER bank PASSWORD 'secret';
        CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0)",
    );
    let (before, is_over) =
        (instances.map(|it| peak_mebibytes(&cluster, it)), AtomicBool::new(false));
    let (accepted, paid) = std::thread::scope(|scope| {
        let payments = scope.spawn(|| {
            let goes_on = |_: &usize| !is_over.load(Ordering::Relaxed);
            let pay = |_| succeed(&mut payer, "UPDATE accounts SET n = n + 1 WHERE id = 1");
            (0..).take_while(goes_on).map(pay).count()
        });
        let ending = Ending(&is_over);
        let accepted = define(&cluster);
        drop(ending);
        (accepted, payments.join().unwrap())
    });
    cluster.assert_no_crash();
    assert!(payer.query("SELECT n FROM accounts").has(&format!("row '{paid}'")));
    assert!(accepted > STATEMENTS / 4 && paid > STATEMENTS, "{accepted} accepted, {paid} paid");
    let growth = [0, 1].map(|at| peak_mebibytes(&cluster, instances[at]) - before[at]);
    eprintln!("{accepted} accepted, {paid} paid; the instances grew by {growth:?} MiB");
    assert!(growth[0] < GROWTH_MAX[0] && growth[1] < GROWTH_MAX[1], "{growth:?} MiB");
}
