//! A definition is charged for what every instance builds of it, before that is built.

use conclave_session::{Engine, Settings};
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::{self, Cluster};

use crate::connect;
use crate::connection::Connection;
use crate::owners::{log_in, with_ledger};

/// One instance, whose clients share so much memory.
async fn start_with<const MIB: usize>(world: &World) -> Cluster<Engine> {
    let open = async |runtime, database| {
        let settings = Settings { client_memory_bytes: MIB << 20, ..Settings::default() };
        conclave_session::start(runtime, conclave_routing::Router::small(&database), settings)
    };
    let cluster = testing::start(world, 1, Default::default(), open).await;
    cluster.whole().await;
    cluster
}

fn list(count: usize, item: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..count).map(item)).join(", ")
}

/// Each level doubles what is bound of it.
fn nested(core: &str, depth: usize) -> String {
    (0..depth).fold(core.to_owned(), |inner, _| format!("({inner} BETWEEN false AND {core})"))
}

#[test]
fn a_short_formula_cannot_stand_for_much_memory() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        app.run("CREATE TABLE own.t (a bool)").await;
        let (of_column, of_value) = (nested("a", 13), nested("VALUE", 13));
        for text in [
            format!("CREATE TEMP TABLE u (a bool CHECK {of_column})"),
            format!("ALTER TABLE own.t ADD CHECK {of_column}"),
            format!("ALTER TABLE own.t ADD CHECK {}", nested("true", 13)),
            format!("ALTER TABLE own.t ADD b bool GENERATED ALWAYS AS ({of_column}) STORED"),
            format!("CREATE INDEX ON own.t (a) WHERE {of_column}"),
            format!("CREATE DOMAIN own.d AS bool CHECK {of_value}"),
        ] {
            assert_eq!(app.refusal(&text).await, "53400", "{text}");
        }
        // Nobody may have more than that built, in one formula or in many.
        let many = list(40, |_| format!("CHECK {}", nested("a", 10)));
        for checks in [format!("CHECK {}", nested("a", 16)), many] {
            let text = format!("CREATE TABLE u (a bool, {checks})");
            assert_eq!(administrator.refusal(&text).await, "54000");
        }
    });
}

#[test]
fn nothing_else_of_a_role_takes_long_to_load() {
    simulate(0..1, async |world| {
        let cluster = start_with::<384>(&world).await;
        connect(&cluster, 1).await.run("CREATE USER app").await;
        let mut app = log_in(&cluster, 1, "app").await;
        let fields = |count, base: &str| list(count, |n| format!("f{n} {base}"));
        app.run(&format!("CREATE TYPE pg_temp.wide AS ({})", fields(1600, "int"))).await;
        let long = format!("length('{}')", "x".repeat(1 << 20));
        let keys = list(5000, |n| format!("CONSTRAINT k{n} FOREIGN KEY (a) REFERENCES t"));
        for text in [
            format!("CREATE TEMP TABLE t ({})", fields(100, "wide")),
            format!("CREATE TEMP TABLE t (a int DEFAULT {long})"),
            format!("CREATE TEMP VIEW v AS SELECT {long}"),
            format!("CREATE TEMP TABLE t (a int PRIMARY KEY, {keys})"),
        ] {
            assert_eq!(app.refusal(&text).await, "53400", "{text:.50}");
        }
    });
}

#[test]
fn a_roles_quota_counts_its_columns_and_its_formulas() {
    let (columns, check) = (list(1600, |n| format!("c{n} int")), nested("VALUE", 11));
    let definitions =
        [format!("TABLE own.t# ({columns})"), format!("DOMAIN own.d# AS bool CHECK {check}")];
    for definition in &definitions {
        simulate(0..1, async |world| {
            let (_cluster, _administrator, mut app) = with_ledger(&world).await;
            let mut count = 0;
            let refusal = loop {
                let text = format!("CREATE {}", definition.replace('#', &count.to_string()));
                match app.query(&text).await {
                    Ok(_) if count < 100 => count += 1,
                    outcome => break outcome,
                }
            };
            assert_eq!((refusal, count > 10), (Err("53400".to_owned()), true), "{count}");
        });
    }
}

#[test]
fn the_limits_leave_room_for_real_schemas() {
    simulate(0..1, async |world| {
        let (_cluster, _administrator, mut app) = with_ledger(&world).await;
        let codes = list(2000, |n| format!("'C{n}'"));
        app.run(&format!("CREATE DOMAIN own.code AS varchar(8) CHECK (VALUE IN ({codes}))")).await;
        let checked = list(400, |n| {
            format!("c{n} int CHECK (c{n} BETWEEN 0 AND 100 OR c{n} IN (-1, -2, -3))")
        });
        app.run(&format!(
            "CREATE TABLE own.wide (code own.code CHECK (code IN ({codes})), {checked})"
        ))
        .await;
        app.run(&format!("CREATE TYPE own.wider AS ({})", list(1600, |n| format!("f{n} int"))))
            .await;
    });
}

#[test]
fn a_definition_that_repeats_a_large_type_is_refused_before_it_is_encoded() {
    simulate(0..1, async |world| {
        let (_cluster, mut administrator, mut app) = with_ledger(&world).await;
        let fields = |count, base: &str| list(count, |n| format!("f{n} {base}"));
        administrator.run(&format!("CREATE TYPE wide AS ({})", fields(1600, "int"))).await;
        let interned = conclave_value::UserType::interned_bytes;
        let (too_many, wider) = (fields(20_000, "wide"), fields(1600, "wide"));
        assert_eq!(app.refusal(&format!("CREATE TYPE own.t AS ({too_many})")).await, "54011");
        let routine = format!("CREATE PROCEDURE own.p({too_many}) LANGUAGE plpgsql AS 'BEGIN END'");
        assert_eq!(app.refusal(&routine).await, "54023");
        let before = interned();
        let labels = list(100_000, |n| format!("'{n}'"));
        assert_eq!(app.refusal(&format!("CREATE TYPE own.t AS ENUM ({labels})")).await, "53400");
        assert_eq!(app.refusal(&format!("CREATE TYPE own.t AS ({wider})")).await, "53400");
        // Other tests of this process may have defined some meanwhile.
        assert!(interned() - before < 8 << 20);
        administrator.run(&format!("CREATE TYPE wider AS ({})", fields(20, "wide"))).await;
        let table = format!("CREATE TABLE own.t ({})", fields(1600, "wider"));
        assert_eq!(app.refusal(&table).await, "54000");
        assert!(app.inbox.tags[0].contains("is too large"), "{:?}", app.inbox.tags);
    });
}

#[test]
fn a_listing_of_the_catalog_is_paid_for_as_long_as_it_is_kept() {
    simulate(0..1, async |world| {
        let cluster = start_with::<32>(&world).await;
        let mut administrator = connect(&cluster, 1).await;
        let columns = list(1600, |n| format!("c{n} int"));
        let make = |n| format!("CREATE TABLE t{n} ({columns});");
        administrator
            .run(&format!("CREATE USER app; {}", String::from_iter((0..4).map(make))))
            .await;
        let whole = "SELECT count(*) > 6400 FROM pg_attribute";
        let by_keys = "SELECT count(*) = 6400 FROM pg_attribute
            WHERE attrelid IN ('t0'::regclass, 't1'::regclass, 't2'::regclass, 't3'::regclass)";
        for listing in [whole, by_keys] {
            let (mut sessions, mut outcomes) = (Vec::new(), Vec::new());
            for _ in 0..8 {
                let mut app = log_in(&cluster, 1, "app").await;
                outcomes
                    .push(app.query(&format!("BEGIN; CREATE TEMP TABLE own (); {listing}")).await);
                sessions.push(app);
            }
            assert_eq!(outcomes[0], Ok(vec!["t".to_owned()]));
            assert_eq!(outcomes[7], Err("53200".to_owned()));
            for app in &mut sessions {
                app.run("ROLLBACK").await;
            }
        }
        // Those who share a catalog share its listings.
        for _ in 0..8 {
            assert_eq!(log_in(&cluster, 1, "app").await.run(whole).await, "t");
        }
    });
}

#[test]
fn compiled_routines_take_nothing_from_their_callers_statements() {
    simulate(0..1, async |world| {
        let cluster = start_with::<32>(&world).await;
        connect(&cluster, 1).await.run("CREATE USER app").await;
        let (mut app, body) = (log_in(&cluster, 1, "app").await, nested("a", 10));
        let large =
            "SELECT length(string_agg(repeat('x', 1000), '')) FROM generate_series(1, 6000)";
        app.run(large).await;
        for n in 0..8 {
            app.run(&format!("CREATE FUNCTION pg_temp.f{n}(a bool) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN {body}; END'")).await;
            app.run(&format!("SELECT pg_temp.f{n}(true)")).await;
        }
        app.run(large).await;
    });
}

#[test]
fn a_listing_of_columns_samples_no_table() {
    simulate(0..1, async |world| {
        world.configure(|settings| settings.buggify = false);
        let (_cluster, mut administrator, _) = with_ledger(&world).await;
        let table = format!("CREATE TABLE t ({})", list(1000, |n| format!("c{n} int")));
        administrator.run(&table).await;
        let began = world.elapsed();
        let listing =
            "SELECT count(*) FROM information_schema.columns WHERE table_schema = 'public'";
        assert_eq!(administrator.run(listing).await, "1002");
        let took = world.elapsed() - began;
        assert!(took < std::time::Duration::from_millis(100), "{took:?}");
        assert_eq!(
            administrator.run("SELECT reltuples FROM pg_class WHERE relname = 'accounts'").await,
            "1"
        );
    });
}

/// By how many bytes the types of the process grow while a role runs `query` on each of a hundred temporary tables.
fn growth_of_types(query: &'static str) -> usize {
    let before = conclave_value::UserType::interned_bytes();
    simulate(0..1, async |world| {
        let (_cluster, _administrator, mut app) = with_ledger(&world).await;
        let columns = list(1600, |n| format!("c{n} int"));
        for _ in 0..100 {
            app.run(&format!("CREATE TEMP TABLE t ({columns}); {query}; DROP TABLE t")).await;
        }
    });
    conclave_value::UserType::interned_bytes() - before
}

/// Other tests of this process may define some types meanwhile. These would take 20 MB.
const TYPES_GROWTH_MAX: usize = 8 << 20;

#[test]
fn a_listing_of_types_keeps_nothing_of_a_temporary_table() {
    assert!(growth_of_types("SELECT count(*) FROM pg_type") < TYPES_GROWTH_MAX);
}

#[test]
#[should_panic(expected = "types are kept")]
fn known_issue_the_row_type_of_a_dropped_table_is_freed() {
    assert!(growth_of_types("SELECT NULL::t") < TYPES_GROWTH_MAX, "types are kept");
}

#[test]
fn a_roles_columns_do_not_keep_an_enum_from_being_altered() {
    simulate(0..1, async |world| {
        let cluster = start_with::<384>(&world).await;
        let (mut administrator, labels) =
            (connect(&cluster, 1).await, list(20, |n| format!("'state_{n}'")));
        administrator.run(&format!("CREATE USER app; CREATE TYPE state AS ENUM ({labels})")).await;
        let (mut app, columns) =
            (log_in(&cluster, 1, "app").await, list(1000, |n| format!("c{n} state")));
        for n in 0..60 {
            _ = app.query(&format!("CREATE TEMP TABLE t{n} ({columns})")).await;
        }
        administrator.run("ALTER TYPE state ADD VALUE 'late'").await;
        administrator.run("ALTER TYPE state RENAME VALUE 'state_1' TO 'one'").await;
        assert_eq!(
            app.run("INSERT INTO t0 VALUES ('late', 'one') RETURNING c0, c1").await,
            "late|one"
        );
    });
}

#[test]
fn a_role_can_alter_a_table_that_was_over_its_limit_when_it_got_it() {
    simulate(0..1, async |world| {
        let cluster = start_with::<384>(&world).await;
        let (mut administrator, checks) =
            (connect(&cluster, 1).await, format!("CHECK {}", nested("a", 13)));
        administrator.run(&format!("CREATE USER app; CREATE TABLE t (a bool {checks})")).await;
        administrator.run("ALTER TABLE t OWNER TO app").await;
        let mut app = log_in(&cluster, 1, "app").await;
        app.run("GRANT SELECT ON t TO PUBLIC; ALTER TABLE t ADD b int").await;
        let more = format!("ALTER TABLE t ADD CHECK {}", nested("a", 11));
        assert_eq!(app.refusal(&more).await, "53400");
    });
}

/// Predictions compile them in the same way, without running them.
#[test]
fn an_instance_keeps_only_so_many_of_a_roles_compiled_routines() {
    use conclave_plan::catalog::Object;
    simulate(0..1, async |world| {
        let cluster = start_with::<384>(&world).await;
        connect(&cluster, 1).await.run("CREATE USER app").await;
        let (mut app, body) = (log_in(&cluster, 1, "app").await, nested("a", 10));
        for n in 0..80 {
            app.run(&format!("CREATE FUNCTION pg_temp.f{n}(a bool) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN {body}; END'")).await;
        }
        app.run("SELECT pg_temp.f79(true)").await;
        let (catalog, mut all) = (cluster.next_life(1).await.layers.latest_catalog(), Vec::new());
        for object in catalog.objects() {
            let Object::Routine(routine) = object else { continue };
            let [first, again] = [(); 2].map(|()| catalog.program(routine.id).unwrap().to_arc());
            assert!(std::sync::Arc::ptr_eq(&first, &again), "it is compiled for each use");
            all.push(std::sync::Arc::downgrade(&first));
            let kept = all.iter().filter_map(|it| Some(it.upgrade()?.memory_bytes));
            assert!(kept.sum::<usize>() <= 64 << 20, "after {} routines", all.len());
        }
        assert!((1..80).contains(&all.iter().filter_map(|it| it.upgrade()).count()));
    });
}

/// Makes `own.p0`, which ends with `rest`. Returns the instance, its owner, a maker of others as large, and their bytes.
async fn with_large_routine(
    world: &World,
    (options, rest): (&str, &str),
) -> (Cluster<Engine>, Connection, impl Fn(usize, &str, &str) -> String + use<>, usize) {
    let cluster = start_with::<256>(world).await;
    connect(&cluster, 1).await.run("CREATE USER app; CREATE SCHEMA own AUTHORIZATION app").await;
    let mut app = log_in(&cluster, 1, "app").await;
    let ballast = format!("a := {};", nested("a", 10)).repeat(4);
    let make = move |number: usize, options: &str, rest: &str| {
        format!(
            "CREATE PROCEDURE own.p{number}(n int) LANGUAGE plpgsql {options} AS $$ DECLARE a bool;
            BEGIN IF n < 0 THEN {ballast} END IF; {rest} END $$"
        )
    };
    app.run(&make(0, options, rest)).await;
    app.run("CALL own.p0(0)").await;
    let catalog = cluster.next_life(1).await.layers.latest_catalog();
    let bytes = catalog.program(catalog.routines().next().unwrap().id).unwrap().memory_bytes;
    assert!((3 << 20..12 << 20).contains(&bytes), "{bytes}");
    (cluster, app, make, bytes)
}

const RECURSE: &str = "IF n > 0 THEN CALL own.p0(n - 1); END IF;";

/// Routines that are running cannot be forgotten, so the last of a long chain do not fit.
#[test]
fn a_caller_pays_once_for_each_routine_that_no_catalog_keeps() {
    simulate(0..1, async |world| {
        let (_cluster, mut app, make, bytes) = with_large_routine(&world, ("", RECURSE)).await;
        let (kept, too_many) = ((64 << 20) / bytes, (330 << 20) / bytes);
        for number in 1..=too_many {
            app.run(&make(number, "", &format!("CALL own.p{}(n);", number - 1))).await;
        }
        app.run(&format!("CALL own.p{}(90)", kept + 1)).await;
        assert_eq!(app.refusal(&format!("CALL own.p{too_many}(0)")).await, "53200");
    });
}

#[test]
fn a_caller_pays_for_each_routine_that_is_compiled_for_its_call_alone() {
    simulate(0..1, async |world| {
        let moves = format!(
            "SET LOCAL search_path = public; CREATE TEMP TABLE t (n int); DROP TABLE t; {RECURSE}"
        );
        let (_cluster, mut app, ..) =
            with_large_routine(&world, ("SET search_path = own", &moves)).await;
        app.run("CALL own.p0(2)").await;
        assert_eq!(app.refusal("CALL own.p0(90)").await, "53200");
    });
}

#[test]
#[should_panic(expected = "identifiers are used up")]
fn known_issue_the_identifiers_of_temporary_tables_are_used_again() {
    simulate(0..1, async |world| {
        let (_cluster, _administrator, mut app) = with_ledger(&world).await;
        let mut oids = std::collections::BTreeSet::new();
        for _ in 0..100 {
            oids.insert(app.run("CREATE TEMP TABLE t (n int); SELECT 't'::regclass::oid").await);
            app.run("DROP TABLE t").await;
        }
        assert!(oids.len() < 100, "identifiers are used up");
    });
}

#[test]
#[should_panic(expected = "nothing bounds them")]
fn known_issue_a_roles_temporary_tables_take_no_more_than_it_may_spill() {
    simulate(0..1, async |world| {
        let open = async |runtime, database| {
            let settings = Settings { spill_bytes: 64 << 10, ..Settings::default() };
            conclave_session::start(runtime, conclave_routing::Router::small(&database), settings)
        };
        let cluster = testing::start(&world, 1, Default::default(), open).await;
        cluster.whole().await;
        connect(&cluster, 1).await.run("CREATE USER app").await;
        let fill =
            "CREATE TEMP TABLE t AS SELECT sha512(n::text::bytea) FROM generate_series(1, 10000) n";
        assert!(log_in(&cluster, 1, "app").await.query(fill).await.is_err(), "nothing bounds them");
    });
}
