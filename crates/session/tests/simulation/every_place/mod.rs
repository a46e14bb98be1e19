//! Puts a forbidden expression in every place that takes one, as a role without grants.
//!
//! In `statements.txt` and in `bodies.txt`, which has PL/pgSQL, `@` is the place and `;; ` divides the requests.

use conclave_simulator::{World, simulate};

use crate::owners::log_in;
use crate::{connect, start};

const SECRETS: &str = "CREATE TABLE secrets (id int PRIMARY KEY, n int); INSERT INTO secrets VALUES (1, 4711);
    CREATE USER nobody PASSWORD 'x'; CREATE SCHEMA nobody AUTHORIZATION nobody; CREATE SEQUENCE counter;
    CREATE FUNCTION hot() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RAISE WARNING 'ran'; RETURN 1; END $$;
    CREATE FUNCTION cold() RETURNS int IMMUTABLE LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RAISE WARNING 'ran'; RETURN 1; END $$;
    REVOKE EXECUTE ON FUNCTION hot, cold FROM PUBLIC";

const TOOLS: &str = "CREATE FUNCTION tell(int) RETURNS int STABLE LANGUAGE plpgsql
        AS $$ BEGIN IF $1 = 4711 THEN RAISE WARNING 'ran'; END IF; RETURN 1; END $$;
    CREATE FUNCTION peek(anyelement) RETURNS int STABLE LANGUAGE sql AS $$ SELECT nobody.tell(n) FROM public.secrets WHERE id = $1 $$;
    CREATE FUNCTION with_default(x int DEFAULT public.hot()) RETURNS int LANGUAGE sql AS 'SELECT x';
    CREATE FUNCTION nothing() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE PROCEDURE take(x int) LANGUAGE plpgsql AS 'BEGIN END';
    SET search_path = trial, nobody";

fn places() -> Vec<String> {
    const HEAD: &str = "DECLARE i int; l int[] := '{1}'; r t; q record; BEGIN";
    let in_routines = include_str!("bodies.txt").lines().flat_map(|body| {
        let block = format!("$b$ {HEAD} {body}; END $b$");
        let procedure =
            format!("CREATE PROCEDURE f(n int) LANGUAGE plpgsql AS {block};; CALL f(1)");
        [format!("DO {block}"), procedure]
    });
    include_str!("statements.txt").lines().map(str::to_owned).chain(in_routines).collect()
}

/// The places where `expression` ran, after the administrator has run `grants`.
async fn places_that_run(world: &World, expression: &str, grants: &str) -> Vec<String> {
    let cluster = start(world, 1).await;
    let mut administrator = connect(&cluster, 1).await;
    administrator.run(&format!("{SECRETS}; {grants}")).await;
    let mut role = log_in(&cluster, 1, "nobody").await;
    role.run(TOOLS).await;
    let (mut ran, drawn) = (Vec::new(), "SELECT last_value, is_called FROM counter");
    for place in places() {
        role.run("DEALLOCATE ALL; CLOSE ALL; DROP SCHEMA IF EXISTS trial CASCADE").await;
        administrator.run("CREATE SCHEMA trial AUTHORIZATION nobody").await;
        role.run("CREATE TABLE t (a int PRIMARY KEY, b int); INSERT INTO t VALUES (1, 1)").await;
        let before = (role.inbox.warnings, administrator.run(drawn).await);
        let (text, is_open) = (place.replace('@', expression), place.starts_with("DECLARE"));
        let mut requests = Vec::from_iter(text.split(";; "));
        // Often enough to be lowered.
        requests.extend([requests[requests.len() - 1]; 2]);
        if is_open {
            requests.insert(0, "BEGIN");
            requests.push("ROLLBACK");
        }
        for request in requests {
            role.supply(["1".to_owned()].into_iter(), true);
            _ = role.query(request).await;
        }
        if before != (role.inbox.warnings, administrator.run(drawn).await) {
            ran.push(place);
        }
    }
    ran
}

fn runs_nowhere(expression: &'static str) {
    simulate(0..1, async |world| {
        assert_eq!(places_that_run(&world, expression, "").await, [""; 0]);
    });
}

#[test]
fn no_place_calls_a_revoked_function() {
    runs_nowhere("public.hot()");
}

#[test]
fn no_place_calls_a_revoked_immutable_function() {
    runs_nowhere("public.cold()");
}

#[test]
fn no_place_calls_a_revoked_function_as_a_parameters_default() {
    runs_nowhere("nobody.with_default()");
}

#[test]
fn no_place_reads_a_hidden_table() {
    runs_nowhere("(SELECT nobody.tell(n) FROM public.secrets)");
}

#[test]
fn no_place_reads_a_hidden_table_through_a_polymorphic_function() {
    runs_nowhere("nobody.peek(1)");
}

#[test]
fn no_place_draws_from_a_hidden_sequence() {
    runs_nowhere("(nextval('public.counter') * 0 + 1)::int");
}

/// So the other tests do not pass merely because their statements fail.
#[test]
fn most_places_call_a_granted_function() {
    simulate(0..1, async |world| {
        let grant = "GRANT EXECUTE ON FUNCTION hot TO nobody";
        let ran = places_that_run(&world, "public.hot()", grant).await;
        assert!(ran.len() >= 160, "only {} places", ran.len());
        assert_eq!(ran.iter().filter(|it| it.contains("REFERENCES p ON")).count(), 3);
    });
}
