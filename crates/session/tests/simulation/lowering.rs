//! Drawn routines, triggers and statements must come to the same whether they are lowered, lowered in part, or not at all.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use conclave_routing::Router;
use conclave_runtime::Bug;
use conclave_session::Settings;
use conclave_simulator::{World, simulate};
use conclave_transaction::testing;

use crate::connection::{Connection, Inbox};
use crate::{assert_sound, connect, small_settings};

const SCHEMA: &str = "
    CREATE TABLE a (id int PRIMARY KEY, name varchar(6) UNIQUE, n bigint CHECK (n > -6), d numeric(4, 1));
    CREATE TABLE b (a int REFERENCES a, k int, n int NOT NULL DEFAULT 1, s serial, PRIMARY KEY (a, k));
    CREATE TABLE c (id int PRIMARY KEY, gone int, name varchar(6) REFERENCES a (name) INITIALLY DEFERRED, n int);
    ALTER TABLE c DROP COLUMN gone; CREATE INDEX ON c (n);
    CREATE UNIQUE INDEX ON a (upper(name)); CREATE UNIQUE INDEX ON b ((a + 1), k); CREATE UNIQUE INDEX ON c (name) WHERE n = 1;
    CREATE TABLE log (s serial, what text, twice int GENERATED ALWAYS AS (s * 2) STORED);
    INSERT INTO a SELECT g, 'n' || g, g, g FROM generate_series(0, 4) g;
    CREATE SEQUENCE turns; CREATE USER bank; GRANT ALL ON ALL SEQUENCES IN SCHEMA public TO bank;
    GRANT ALL ON a, b, log TO bank; GRANT INSERT ON c TO bank;
    CREATE FUNCTION seen(p int) RETURNS int STABLE LANGUAGE sql AS 'SELECT n::int FROM a WHERE id = p';
    CREATE FUNCTION total(p int) RETURNS int STABLE LANGUAGE sql AS 'SELECT sum(n)::int % 7 FROM a WHERE id <= p';
    CREATE FUNCTION bump(p int) RETURNS int STRICT LANGUAGE sql
        AS 'UPDATE a SET n = n + 1 WHERE id = p RETURNING n::int % 5';
    CREATE FUNCTION f0(p int, q int) RETURNS int LANGUAGE sql AS 'SELECT p + q';
    CREATE PROCEDURE p0(p int, INOUT q int) LANGUAGE sql AS 'SELECT p'";

const CONTENTS: &str = "SELECT (SELECT array_agg(a ORDER BY id) FROM a), (SELECT array_agg(b ORDER BY a, k) FROM b),
    (SELECT array_agg(c ORDER BY id) FROM c), (SELECT array_agg(log ORDER BY s) FROM log), setval('turns', 1);
    DELETE FROM log";

/// Those of tables, and the rows that are free in each mode.
const LOCKS: &str = "SELECT relation::regclass::text, mode FROM pg_locks ORDER BY 1, 2;
    SELECT 'u', id FROM a FOR UPDATE SKIP LOCKED; SELECT 's', id FROM a FOR SHARE SKIP LOCKED;
    SELECT 'k', id FROM a FOR KEY SHARE SKIP LOCKED; SELECT 'b', a, k FROM b FOR UPDATE SKIP LOCKED;
    SELECT 'c', id FROM c FOR UPDATE SKIP LOCKED";

/// In these, `#` stands for a value, `?` for a condition, `@` for a statement with two columns, `~` for steps, and `^` for
/// the number of a routine that has been made before.
const VALUES: &[&str] = &[
    "# + #",
    "# - #",
    "6 / #",
    "nullif(#, 1)",
    "coalesce(#, #)",
    "least(#, #)",
    "CASE WHEN ? THEN # ELSE # END",
    "CASE # WHEN 1 THEN 2 WHEN 2 THEN 1 END",
    "seen(#)",
    "total(#)",
    "bump(#)",
    "f^(#, #)",
    "SELECT n::int FROM a WHERE id = #",
    "SELECT id FROM a WHERE name = 'n' || #",
    "SELECT count(*)::int FROM b WHERE a = #",
    "nextval('b_s_seq')::int % 3",
    "length(current_user) + pg_trigger_depth() - 4",
];

const CONDITIONS: &[&str] = &[
    "# < #",
    "# = #",
    "# BETWEEN 1 AND 3",
    "# IS NULL",
    "NOT ?",
    "? AND ?",
    "EXISTS (SELECT FROM b WHERE a = # AND k = #)",
];

const STATEMENTS: &[&str] = &[
    "SELECT bump(2), (SELECT n::int FROM a WHERE id = 2)",
    "SELECT #, #",
    "SELECT id, n FROM a WHERE id = # AND n > #",
    "SELECT id, # FROM a WHERE name = 'n' || # LIMIT 1 FOR SHARE",
    "SELECT id, n FROM a WHERE id IN (#, #, #) ORDER BY id DESC FOR UPDATE",
    "SELECT id, n FROM a WHERE upper(name) = 'N' || #",
    "UPDATE a SET n = # WHERE upper(name) IN ('N1', 'N' || #) RETURNING id, n",
    "DELETE FROM b WHERE a + 1 = # AND k = # RETURNING a, k",
    "SELECT id, # FROM c WHERE name = 'n' || # AND n = 1",
    "SELECT a, n FROM b WHERE (a, k) IN ((#, #), (#, 1))",
    "SELECT id, n FROM a WHERE id = # OR name = 'n' || #",
    "SELECT id, # FROM a WHERE name IS NULL",
    "WITH RECURSIVE w (v) AS (SELECT # % 3 UNION SELECT v + 1 FROM w WHERE v < least(#, 4))
        SELECT v, (SELECT max(v) FROM w) FROM w EXCEPT SELECT #, 4 ORDER BY 1",
    "SELECT id, 6 / n FROM a WHERE id IN (#, #)",
    "SELECT k, a.n FROM b JOIN a ON id = b.n WHERE b.a = # AND k = #",
    "SELECT id, # FROM a WHERE id = # FOR NO KEY UPDATE NOWAIT",
    "SELECT max(k + #), count(*) FILTER (WHERE n > #) FROM b WHERE a = #",
    "SELECT id, # FROM a WHERE id >= # ORDER BY n * (# - 2), id LIMIT abs(#)",
    "SELECT g, b.n FROM generate_series(#, 3) g LEFT JOIN b ON b.a = g AND k = #",
    "SELECT u, sum(#) OVER () FROM unnest(ARRAY[#, #]) u WHERE u IN (SELECT id FROM a WHERE n > #)",
    "UPDATE b SET n = # WHERE a = # AND k > # RETURNING #, k",
    "INSERT INTO c SELECT id, name, # FROM a WHERE id > # + 2 ON CONFLICT (id) DO UPDATE SET n = # WHERE ? RETURNING id, n",
    "SELECT f, # FROM f^(#, #) f",
    "UPDATE a SET n = n + #, d = d * 1.55 WHERE id = # RETURNING id, n",
    "UPDATE a SET n = # WHERE id IN (#, #) RETURNING #, n",
    "UPDATE a SET n = (SELECT n + 1 FROM a other WHERE other.id = 1 + a.id * 0) WHERE id IN (1, 2) RETURNING id, n",
    "UPDATE a SET name = 'n' || # WHERE id = # RETURNING id, n",
    "UPDATE a SET n = b.n FROM b WHERE b.a = # AND k = # AND id = b.a RETURNING id, k",
    "UPDATE b SET a = #, n = # WHERE a = # AND k IN (0, 1, 2) RETURNING a, k",
    "INSERT INTO a VALUES (#, 'n' || #, #, 1) ON CONFLICT DO NOTHING RETURNING id, n",
    "INSERT INTO a VALUES (#, NULL, #), (#, NULL, 0) ON CONFLICT (id)
        DO UPDATE SET n = a.n + excluded.n WHERE ? RETURNING id, n",
    "INSERT INTO b VALUES (#, #, #) RETURNING k, s % 3",
    "INSERT INTO b VALUES (#, #), (#, #) RETURNING a, k",
    "INSERT INTO b SELECT id, #, n FROM a WHERE id = # RETURNING a, k",
    "INSERT INTO c VALUES (#, 'n' || #, #) ON CONFLICT (id) DO UPDATE SET n = # RETURNING id, n",
    "DELETE FROM b WHERE a = # AND k IN (0, 1, 2, 3, #) RETURNING a, k",
    "DELETE FROM c WHERE id = # RETURNING id, n",
    "DELETE FROM a WHERE id = # + 4 RETURNING id, n",
    "WITH u AS (UPDATE a SET n = # WHERE id IN (#, #) RETURNING id, n) INSERT INTO b SELECT id, # FROM u RETURNING a, k",
    "WITH u AS (UPDATE a SET n = n + 1 WHERE id = 2) SELECT id, n FROM a WHERE id = 2",
    "WITH u AS (UPDATE a SET n = n + 1 WHERE id = # RETURNING id) SELECT a.id, n FROM u JOIN a ON a.id = u.id",
    "WITH u AS (INSERT INTO log (what) VALUES (#)), v AS (INSERT INTO log (what) VALUES ('v')) SELECT #, #",
    "WITH u AS (UPDATE a SET n = # WHERE id = # RETURNING id), v AS (UPDATE a SET n = # WHERE id = # RETURNING id)
        INSERT INTO b SELECT id, # FROM v UNION ALL SELECT id, # FROM u RETURNING a, k",
    "WITH u AS (UPDATE a SET n = # WHERE id = # RETURNING id), v AS (UPDATE a SET n = # WHERE id = # RETURNING n)
        SELECT id, n FROM u, v",
];

const STEPS: &[&str] = &[
    "x := #;",
    "p := #;",
    "SELECT y, x INTO x, y;",
    "PERFORM FROM a WHERE id = # + 3; SELECT FOUND INTO was; x := was::int;",
    "SELECT FOUND AS hit, x AS n INTO r FROM a WHERE id = #; x := r.hit::int; y := r.n;",
    "UPDATE a SET n = # WHERE id = # RETURNING FOUND, was::int INTO was, y;",
    "SELECT was, FOUND INTO FOUND, was; y := was::int;",
    "@ INTO x, y;",
    "@ INTO x, y; IF NOT FOUND THEN ~ END IF;",
    "@ INTO STRICT y, x;",
    "@ INTO whole.id, whole.n; GET DIAGNOSTICS y = ROW_COUNT;",
    "SELECT * INTO whole FROM a WHERE id = #; x := whole.n;",
    "whole := ROW(whole.n, 'w', whole.id, #); whole.n := #;",
    "SELECT id, n INTO r FROM a WHERE id = #; y := r.n;",
    "IF ? THEN SELECT 1 AS n INTO r; ELSIF ? THEN SELECT 0 AS id, 2 AS n INTO r; END IF; x := r.n;",
    "PERFORM #;",
    "CALL p^(#, y);",
    "INSERT INTO log (what) VALUES (concat_ws('/', x, y, FOUND, to_json(whole)));",
    "RAISE NOTICE '% %', x, FOUND;",
    "IF ? THEN RAISE 'stop % % %', y, FOUND, whole; END IF;",
    "IF ? THEN ~ ELSE ~ END IF;",
    "FOR i IN 1..2 LOOP x := i; ~ EXIT WHEN ?; END LOOP;",
    "FOREACH x IN ARRAY ARRAY[#, #] LOOP ~ END LOOP;",
    "IF NOT ? THEN x := 0; y := 0; END IF; q := 1;",
    "FOR x, y IN @ LOOP ~ END LOOP;",
    "FOR r IN SELECT id, n FROM a WHERE id IN (p, q) FOR UPDATE LOOP x := r.id; ~ END LOOP;",
    "BEGIN ~ EXCEPTION WHEN OTHERS THEN INSERT INTO log (what) VALUES (SQLERRM); END;",
    "BEGIN ~ EXCEPTION WHEN OTHERS THEN y := 0; END;",
    "BEGIN ~ EXCEPTION WHEN unique_violation OR division_by_zero THEN ~ RAISE; END;",
    "DECLARE z int := #; BEGIN ~ q := z; END;",
];

struct Writer<'w> {
    world: &'w World,
    routine_count: u64,
    is_in_routine: bool,
}

impl Writer<'_> {
    fn fill(&self, pattern: &str, depth: u32) -> String {
        let pick = |patterns: &[&str]| self.fill(self.world.choose::<&str>(patterns), depth + 1);
        let part = |symbol| match symbol {
            '#' if self.world.chance(0.22) => format!("({})", pick(VALUES)),
            '#' if self.is_in_routine && self.world.chance(0.6) => {
                pick(&["p", "q", "x", "y", "FOUND::int"])
            }
            '#' => self.world.random_in(0..6).to_string(),
            '?' => format!("({})", pick(CONDITIONS)),
            '@' => pick(STATEMENTS),
            '~' if depth > 2 => String::new(),
            '~' => (0..self.world.random_in(1..3)).map(|_| pick(STEPS) + " ").collect(),
            '^' => self.world.random_in(0..self.routine_count).to_string(),
            other => other.to_string(),
        };
        pattern.chars().map(part).collect()
    }

    fn routine(&self, head: &str, declarations: &str, end: &str) -> String {
        let options = *self.world.choose(&[
            "",
            "",
            "SECURITY DEFINER",
            if head.starts_with("FUNCTION") { "STRICT" } else { "" },
            "SECURITY DEFINER SET search_path = public",
        ]);
        let variables = "x int := 1; y int := 2; was bool; whole a; r record;";
        let body = format!("DECLARE {declarations} {variables} BEGIN ~ {end} END");
        self.fill(&format!("CREATE {head} LANGUAGE plpgsql {options} AS $$ {body} $$"), 0)
    }

    fn trigger(&self, number: u64) -> [String; 2] {
        let end = self.world.choose(&[
            "RETURN NEW;",
            "NEW.n := #; RETURN NEW;",
            "IF ? THEN RETURN NULL; END IF; RETURN coalesce(NEW, OLD);",
            "INSERT INTO log (what) VALUES (concat(TG_OP, OLD, NEW)); RETURN OLD;",
            "SELECT #, # INTO NEW.n, x; IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW;",
        ]);
        let function = self.routine(
            &format!("FUNCTION t{number}() RETURNS trigger"),
            "p int := NEW.n; q int := OLD.n;",
            end,
        );
        let (kind, time, deferral) = self.world.choose(&[
            ("", "BEFORE", ""),
            ("", "BEFORE", ""),
            ("", "AFTER", ""),
            ("", "AFTER", ""),
            ("CONSTRAINT", "AFTER", "INITIALLY DEFERRED"),
        ]);
        // Deferred ones may fire each other for ever, at the same depth.
        let is_spent = if deferral.is_empty() { "false" } else { "nextval('turns') > 30" };
        let guard =
            format!("BEGIN IF pg_trigger_depth() > 1 OR {is_spent} THEN RETURN NEW; END IF;");
        let function = function.replacen("BEGIN", &guard, 1);
        let (events, condition) = self.world.choose(&[
            ("INSERT", ""),
            ("UPDATE OF n", ""),
            ("INSERT OR UPDATE OR DELETE", ""),
            ("INSERT OR UPDATE", "WHEN (NEW.n > seen(1))"),
        ]);
        let (name, table) = (self.world.choose(&["A", "z"]), self.world.choose(&["a", "b", "c"]));
        let trigger = format!(
            "CREATE {kind} TRIGGER \"{name}{number}\" {time} {events} ON {table} {deferral}
             FOR EACH ROW {condition} EXECUTE FUNCTION t{number}()"
        );
        [function, trigger]
    }
}

/// The definitions, and the statements to be compared.
fn draw(world: &World) -> (Vec<String>, Vec<String>) {
    let mut writer = Writer { world, routine_count: 1, is_in_routine: true };
    let mut definitions =
        Vec::from_iter((0..world.random_in(0..4)).flat_map(|it| writer.trigger(it)));
    for number in 1..12 {
        definitions.push(writer.routine(
            &format!("FUNCTION f{number}(p int, q int) RETURNS int"),
            "",
            "RETURN #;",
        ));
        definitions.push(writer.routine(
            &format!("PROCEDURE p{number}(p int, INOUT q int)"),
            "",
            "q := x - y;",
        ));
        writer.routine_count += 1;
    }
    writer.is_in_routine = false;
    let drawn = (0..100).map(|_| world.choose(&["@", "CALL p^(#, #)", "SELECT f^(#, #)"]));
    (definitions, STATEMENTS.iter().chain(drawn).map(|it| writer.fill(it, 0)).collect())
}

/// All that clients can tell of a statement: its answer, the rows that it locks, and what it writes.
async fn observe(
    world: &World,
    text: &str,
    client: &mut Connection,
    other: &mut Connection,
) -> String {
    // A sleep makes the locks real.
    let script = format!("{text}; SELECT pg_sleep(0.1)");
    let locks = async {
        world.sleep(Duration::from_millis(50)).await;
        other.run(LOCKS).await
    };
    let (answer, locks) = futures::future::join(client.query(&script), locks).await;
    let Inbox { tags, detail, context, rows_before_error, notices, .. } = &client.inbox;
    let rest = (tags, detail, context, rows_before_error, notices);
    format!("{text}\n{answer:?}\n{rest:?}\n{locks}\n{}", other.run(CONTENTS).await)
}

/// For each seed, the definitions and then what came of each statement.
fn transcripts(is_lowered: bool, bug: Option<Bug>) -> BTreeMap<u64, Vec<String>> {
    let all = Mutex::new(BTreeMap::new());
    simulate(0..12, |world| {
        let (all, (definitions, statements)) = (&all, draw(&world));
        let lowered_parts_max = match world.seed() % 3 {
            _ if !is_lowered => 0,
            2 => 100,
            _ => Settings::default().lowered_parts_max,
        };
        let open = move |runtime, database| async move {
            let settings = Settings { lowered_parts_max, ..small_settings() };
            conclave_session::start(runtime, Router::small(&database), settings)
        };
        async move {
            bug.into_iter().for_each(|bug| world.plant(bug));
            let cluster =
                testing::start(&world, 1, conclave_transaction::Settings::small(), open).await;
            let (mut owner, mut other) = (connect(&cluster, 1).await, connect(&cluster, 1).await);
            owner.run(SCHEMA).await;
            let mut lines = vec![definitions.join(";\n")];
            owner.run(&lines[0]).await;
            let mut bank = Connection::new(cluster.next_life(1).await.layers, "bank", false);
            for (number, text) in statements.iter().enumerate() {
                let client = if number % 4 == 0 { &mut bank } else { &mut owner };
                lines.push(observe(&world, text, client, &mut other).await);
            }
            assert_sound(&cluster, 1).await;
            assert_eq!(world.probe_count("sql: lowered a statement") > 0, is_lowered);
            all.lock().unwrap().insert(world.seed(), lines);
        }
    });
    all.into_inner().unwrap()
}

#[test]
fn a_lowered_statement_does_what_a_plain_one_does() {
    let plain = transcripts(false, None);
    for ((seed, plain), lowered) in plain.iter().zip(transcripts(true, None).values()) {
        for (expected, found) in plain.iter().zip(lowered) {
            assert!(
                expected == found,
                "{}\n\nseed {seed}, plain: {expected}\n\nlowered: {found}",
                plain[0]
            );
        }
    }
    for bug in [Bug("LoweringOverwritesSources"), Bug("LoweredStatementSeesItsChanges")] {
        assert!(transcripts(true, Some(bug)) != plain, "{bug} went unnoticed");
    }
}
