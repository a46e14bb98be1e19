//! Sequences and the clock in transactions that run more than once.

use std::time::Duration;

use conclave_simulator::{World, simulate};
use futures::future::{join, join_all};

use crate::connection::Connection;
use crate::{assert_sound, connect, pair, start, waits_for};

/// Each entry has the balance of the latest before it, plus one.
async fn ledger(a: &mut Connection, order: &str) {
    a.run(&format!(
        "CREATE TABLE accounts (id int PRIMARY KEY, entries int); INSERT INTO accounts VALUES (1, 0);
         CREATE TABLE entries (id bigserial, at timestamptz DEFAULT clock_timestamp(), balance int);
         INSERT INTO entries (balance) VALUES (0);
         CREATE VIEW latest AS SELECT balance FROM entries ORDER BY {order} DESC LIMIT 1"
    ))
    .await;
}

const PAY: &str = "UPDATE accounts SET entries = entries + 1 WHERE id = 1;
    INSERT INTO entries (balance) SELECT balance + 1 FROM latest";

async fn after_a_second(world: &World, connection: &mut Connection, text: &str) -> String {
    world.sleep(Duration::from_secs(1)).await;
    connection.run(text).await
}

#[test]
fn a_second_run_draws_after_the_rows_that_it_has_read() {
    for (order, node) in [("id", 1), ("id", 2), ("at", 1)] {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, _) = pair(&world).await;
            let mut b = connect(&cluster, node).await;
            ledger(&mut a, order).await;
            world.sleep(Duration::from_secs(1)).await;
            let slow = format!("{PAY}; SELECT pg_sleep(2)");
            join(a.run(&slow), after_a_second(&world, &mut b, PAY)).await;
            assert_eq!(a.run("SELECT * FROM latest").await, "2");

            // Without the account's lock, nothing makes the other wait.
            let (_, enter) = PAY.split_once(';').unwrap();
            for returning in [String::new(), format!("RETURNING {order}")] {
                a.run(&format!("BEGIN; {enter} {returning}")).await;
                b.run(PAY).await;
                assert_eq!(a.refusal("COMMIT").await, "40001");
            }
            assert_eq!(a.run("SELECT * FROM latest").await, "4");
        });
    }
}

#[test]
fn a_value_that_was_shown_survives_a_conflict_that_came_after_it() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        ledger(&mut a, "id").await;
        let id = a.run("BEGIN; INSERT INTO entries (balance) VALUES (-1) RETURNING id").await;
        a.run("SELECT FROM accounts WHERE clock_timestamp() > '2000-01-01'").await;
        b.run(PAY).await;
        a.run("COMMIT").await;
        assert_eq!(a.run("SELECT id FROM entries WHERE balance = -1").await, id);
    });
}

#[test]
fn a_lone_client_finds_no_gaps() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        const LOAD: &str = "INSERT INTO t (n) SELECT 1 FROM generate_series(1, 3000)";
        a.run("CREATE TABLE t (id serial, n int)").await;
        a.run(&format!("{LOAD}; CREATE INDEX ON t (n); LOCK t")).await;
        assert_eq!(a.run("SELECT min(id), max(id) FROM t").await, "1|3000");

        a.run("BEGIN; CREATE SEQUENCE s; SELECT nextval('s'); SELECT last_value FROM s").await;
        a.run("SELECT nextval('s')").await;
        a.run("LOCK t; COMMIT").await;
        assert_eq!(a.run("SELECT nextval('s')").await, "3");
    });
}

#[test]
fn no_row_comes_in_below_the_last_id_of_a_locked_table() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const LOOK: &str =
            "BEGIN; LOCK events; SELECT last_value, id FROM events_id_seq, events; ROLLBACK";
        a.run("CREATE TABLE events (id bigserial PRIMARY KEY)").await;
        a.run("BEGIN; INSERT INTO events DEFAULT VALUES").await;
        assert_eq!(waits_for(&world, b.run(LOOK), a.run("COMMIT")).await, "1|1");
    });
}

#[test]
fn the_draws_of_a_statement_that_timed_out_serve_no_other() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s; SET statement_timeout = 500").await;
        a.run("BEGIN; SAVEPOINT p").await;
        assert_eq!(a.refusal("SELECT nextval('s'), random(), pg_sleep(1)").await, "57014");
        a.run("ROLLBACK TO p; SELECT nextval('s'), random()").await;
        b.run("CREATE TABLE unrelated ()").await;
        a.run("CREATE TABLE t (); COMMIT").await;
    });
}

#[test]
fn only_the_run_that_counts_sets_a_sequence() {
    for (before, after) in [("SELECT", "SELECT"), ("BEGIN", "COMMIT")] {
        simulate(0..2, move |world| async move {
            let cluster = start(&world, 3).await;
            let mut a = connect(&cluster, 1).await;
            a.run(
                "CREATE TABLE today AS SELECT 0 AS day; CREATE SEQUENCE numbers;
                 CREATE TABLE invoices (day int, number bigint);
                 CREATE PROCEDURE invoice(now int) LANGUAGE plpgsql AS $$ BEGIN
                     UPDATE today SET day = now WHERE day < now;
                     IF FOUND THEN PERFORM setval('numbers', 1, false); END IF;
                     INSERT INTO invoices VALUES (now, nextval('numbers')); END $$",
            )
            .await;
            for day in 1..=8 {
                let invoice = async |node| {
                    let mut client = connect(&cluster, node).await;
                    for text in [before, &format!("CALL invoice({day})"), after] {
                        client.run(text).await;
                    }
                };
                join_all([1, 2, 3, 1, 2, 3].map(invoice)).await;
            }
            let distinct = "SELECT count(*) FROM (SELECT DISTINCT * FROM invoices) it";
            assert_eq!(a.run(distinct).await, "48");
        });
    }
}

#[test]
fn setval_is_applied_once() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        const SKIP: &str = "SELECT setval('s', last_value + 100) FROM s";
        a.run("CREATE SEQUENCE s; SELECT nextval('s')").await;
        assert_eq!(a.run(SKIP).await, "101");
        a.run("BEGIN; SELECT last_value FROM s").await;
        assert_eq!(a.run(SKIP).await, "201");
        assert_eq!(b.run("SELECT nextval('s')").await, "202");
        a.run("SELECT last_value FROM s; COMMIT").await;
        assert_eq!(a.refusal(&format!("{SKIP}; SELECT nextval('s'); SELECT 1 / 0")).await, "22012");
        assert_eq!(b.run("SELECT nextval('s')").await, "304");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_load_commits_with_many_setvals() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        let create = String::from_iter((0..20).map(|it| format!("CREATE SEQUENCE s{it};")));
        a.run(&format!("{create} CREATE TABLE t (id int PRIMARY KEY)")).await;
        a.run("BEGIN; LOCK t; INSERT INTO t SELECT generate_series(1, 3000)").await;
        for it in 0..20 {
            a.run(&format!("SELECT setval('s{it}', 100)")).await;
        }
        a.run("COMMIT").await;
        assert_eq!(a.run("SELECT nextval('s0'), nextval('s19')").await, "101|101");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_migration_does_not_set_a_sequence_back_behind_the_draws_of_others() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE SEQUENCE s; CREATE TABLE t (n bigint); CREATE TABLE other ()").await;
        a.run("BEGIN; LOCK other; SELECT setval('s', 10)").await;
        b.run("INSERT INTO t SELECT nextval('s') FROM generate_series(1, 20)").await;
        _ = a.query("COMMIT").await;
        assert_eq!(a.run("SELECT nextval('s') > max(n) FROM t").await, "t");
    });
}

#[test]
fn a_sequence_that_is_altered_goes_on_after_the_draws_of_others() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        const DRAW: &str = "INSERT INTO drawn SELECT nextval('s') FROM generate_series(1, 3)";
        a.run("CREATE SEQUENCE s AS int; CREATE TABLE drawn (n bigint UNIQUE); CREATE TABLE t ()")
            .await;
        a.run("BEGIN; LOCK t; ALTER SEQUENCE s AS bigint INCREMENT 2; SELECT nextval('s')").await;
        waits_for(&world, b.run(DRAW), a.run(&format!("{DRAW}; COMMIT"))).await;
        b.run(DRAW).await;
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_sequence_hands_over_its_latest_place() {
    let places = ["nextval('old')", "(SELECT last_value FROM old)"];
    let sizes = ["", "CREATE INDEX ON entries (n);"];
    for (place, size) in places.into_iter().flat_map(|place| sizes.map(|size| (place, size))) {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            const INSERT: &str = "INSERT INTO entries (n) SELECT generate_series(1, 70)";
            a.run(
                "CREATE SEQUENCE old; CREATE TABLE entries (id int DEFAULT nextval('old'), n int)",
            )
            .await;
            a.run(INSERT).await;
            b.run(INSERT).await;
            a.run(&format!(
                "BEGIN; {size} ALTER TABLE entries ALTER id DROP DEFAULT;
                 ALTER TABLE entries ALTER id SET NOT NULL, ALTER id ADD GENERATED ALWAYS AS IDENTITY;
                 DO $$ BEGIN PERFORM setval('entries_id_seq', {place}); END $$"
            ))
            .await;
            waits_for(&world, b.run(INSERT), a.run("DROP SEQUENCE old; COMMIT")).await;
            for _ in 0..4 {
                a.run(INSERT).await;
            }
            assert_eq!(a.run("SELECT count(*) - count(DISTINCT id) FROM entries").await, "0");
        });
    }
}

#[test]
fn a_new_serial_column_numbers_the_rows_that_come_in_meanwhile() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run("CREATE TABLE t (n int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 200)")
            .await;
        a.run("BEGIN; ALTER TABLE t ADD id serial").await;
        b.run("INSERT INTO t VALUES (0)").await;
        a.run("COMMIT; INSERT INTO t VALUES (-1)").await;
        assert_eq!(a.run("SELECT count(DISTINCT id), max(id) FROM t").await, "202|202");
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_value_that_was_shown_survives_a_writer_who_draws_none() {
    for draw in
        ["nextval('entries_id_seq')", "setval('entries_id_seq', nextval('entries_id_seq') + 9)"]
    {
        simulate(0..2, move |world| async move {
            let (_cluster, mut a, mut b) = pair(&world).await;
            ledger(&mut a, "id").await;
            a.run(&format!("BEGIN; SELECT {draw} FROM accounts")).await;
            b.run("UPDATE accounts SET entries = entries + 1").await;
            a.run("UPDATE accounts SET entries = entries + 1; COMMIT").await;
        });
    }
}

const BUSY: &str = "CREATE SEQUENCE s; CREATE TABLE t (id bigint DEFAULT nextval('s') UNIQUE)";
const LEAD: &str = "SELECT last_value - (SELECT max(id) FROM t) FROM s";

fn draws(count: u64) -> String {
    format!("INSERT INTO t SELECT FROM generate_series(1, {count})")
}

#[test]
fn last_value_is_the_last_draw_on_any_instance_and_looking_leaves_no_gap() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(BUSY).await;
        for count in [2, 1, 5, 50, 300] {
            a.run(&draws(count)).await;
            assert_eq!(a.run(LEAD).await, "0");
            a.run(&draws(count)).await;
            world.sleep(Duration::from_secs(1)).await;
            assert_eq!(b.run(LEAD).await, "0");
        }
        assert_eq!(a.run("SELECT max(id) - count(*) FROM t").await, "0");
    });
}

#[test]
fn looks_at_last_value_beside_draws_miss_no_value_and_have_none_given_twice() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(BUSY).await;
        let client = async |number: u64| {
            let mut own = connect(&cluster, 1 + number as u16 % 2).await;
            for turn in 0..25 {
                let text = format!("{} RETURNING id", draws(1 + (number + 7 * turn) % 40));
                let ids = own.query(&text).await.expect("no value is given twice");
                if (number + turn).is_multiple_of(3) {
                    let text = format!("SELECT last_value >= {} FROM s", ids[ids.len() - 1]);
                    assert_eq!(own.run(&text).await, "t");
                }
            }
        };
        join_all((0..4).map(client)).await;
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_read_only_transaction_sees_the_last_draw_of_a_busy_sequence() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, _) = pair(&world).await;
        a.run(BUSY).await;
        a.run(&draws(50)).await;
        a.run("BEGIN READ ONLY").await;
        assert_eq!(a.run(LEAD).await, "0", "it is ahead");
    });
}

#[test]
fn a_role_that_may_not_draw_sees_the_last_draw() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(&format!("{BUSY}; CREATE ROLE guest LOGIN; GRANT SELECT ON s, t TO guest")).await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        for _ in 0..11 {
            a.run(&draws(50)).await;
            assert_eq!(guest.run(LEAD).await, "0", "it is ahead");
        }
    });
}

#[test]
fn last_value_is_the_last_draw_of_instances_that_take_turns() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(BUSY).await;
        for (first, second) in [(33, 5), (70, 2), (130, 40)] {
            a.run(&draws(first)).await;
            b.run(&draws(second)).await;
            a.run(&draws(first / 3)).await;
            world.sleep(Duration::from_secs(1)).await;
            assert_eq!(b.run(LEAD).await, "0", "it is ahead");
        }
    });
}

#[test]
fn last_value_is_the_last_draw_of_a_sequence_that_cycles() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        const LAST: &str = "SELECT last_value FROM s";
        a.run("CREATE SEQUENCE s MAXVALUE 400 CYCLE; CREATE TABLE t (id int DEFAULT nextval('s'))")
            .await;
        a.run(&draws(4)).await;
        assert_eq!(b.run(LAST).await, "4", "it is ahead");
        a.run(&draws(2)).await;
        b.run(&draws(394)).await;
        for next in 1..=8 {
            world.sleep(Duration::from_millis(100)).await;
            assert_eq!(b.run("SELECT nextval('s')").await, next.to_string());
            assert_eq!(a.run(LAST).await, next.to_string());
        }
    });
}

#[test]
fn last_value_is_a_value_that_was_drawn_while_others_draw() {
    simulate(0..3, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{BUSY}; {}", draws(1))).await;
        for _ in 0..10 {
            let has_looked = std::cell::Cell::new(false);
            let draw = async |node| {
                let mut own = connect(&cluster, node).await;
                while !has_looked.get() {
                    own.run(&draws(world.random_in(1..20))).await;
                }
            };
            let look = async {
                world.sleep(Duration::from_millis(world.random_in(20..40))).await;
                let seen = b.run("SELECT last_value FROM s").await;
                has_looked.set(true);
                seen
            };
            let seen = futures::future::join(look, join_all([1, 2].map(draw))).await.0;
            let text = format!("SELECT count(*) FROM t WHERE id = {seen}");
            assert_eq!(a.run(&text).await, "1", "it is ahead");
        }
    });
}

/// Values are given back while blocks are reserved, the sequence is altered, and instances pause and die.
#[test]
fn no_value_is_given_twice_whoever_fails_while_values_are_given_back() {
    simulate(0..4, |world| async move {
        let cluster = crate::start(&world, 3).await;
        let mut a = connect(&cluster, 1).await;
        a.run("CREATE SEQUENCE s; CREATE TABLE t (id bigint DEFAULT nextval('s'))").await;
        let given = std::cell::RefCell::new(std::collections::BTreeSet::new());
        let note = |value: i64| assert!(given.borrow_mut().insert(value), "{value} came twice");
        let numbers = async |own: &mut Connection, text: &str| {
            let rows = own.query(text).await.unwrap_or_default();
            Vec::from_iter(rows.iter().flat_map(|it| it.parse::<i64>()))
        };
        let client = async |node| {
            let mut own = connect(&cluster, node).await;
            for turn in 0..40 {
                let most = given.borrow().last().copied();
                match world.random_in(0..12) {
                    0..3 => {
                        let look = "BEGIN READ ONLY; SELECT last_value FROM s; COMMIT";
                        let look = world.choose(&[look, "SELECT last_value FROM s"]).to_owned();
                        let seen = numbers(&mut own, look).await;
                        assert!(seen.iter().all(|&it| Some(it) >= most), "{seen:?} is behind");
                        _ = own.query("ROLLBACK").await;
                    }
                    3 => {
                        let ends = numbers(&mut own, "SELECT setval('s', nextval('s') + 9)").await;
                        ends.iter().flat_map(|&end| end - 9..=end).for_each(note);
                    }
                    4 if turn % 3 == 0 => {
                        let change = ["MAXVALUE 99999999", "NO MAXVALUE", "CYCLE", "CACHE 1"];
                        _ = own.query(&format!("ALTER SEQUENCE s {}", world.choose(&change))).await;
                    }
                    _ => {
                        let text = format!("{} RETURNING id", draws(world.random_in(1..60)));
                        numbers(&mut own, &text).await.into_iter().for_each(note);
                    }
                }
            }
        };
        let failing = async {
            let fail = async {
                for _ in 0..3 {
                    world.sleep(Duration::from_millis(world.random_in(1..60))).await;
                    cluster.node(3).pause();
                    world.sleep(Duration::from_millis(world.random_in(1..900))).await;
                    cluster.node(3).resume();
                }
                world.sleep(Duration::from_millis(world.random_in(1..60))).await;
                cluster.node(3).kill();
            };
            tokio::select! {
                biased;
                () = fail => {}
                _ = join_all([3, 3].map(client)) => {}
            }
        };
        futures::future::join(join_all([1, 1, 2].map(client)), failing).await;
        assert_sound(&cluster, 1).await;
    });
}

#[test]
fn the_last_draw_of_an_instance_is_seen_after_it_has_died() {
    // Only the memory of a master that is still busy knows how far it has come, as in PostgreSQL.
    for (is_master, is_busy) in [(false, true), (true, false), (true, true)] {
        simulate(0..4, move |world| async move {
            // On a whim, any instance may become the master.
            let has_whims = world.seed() / 2 % 2 == 1;
            world.configure(|settings| settings.buggify &= has_whims);
            let cluster = start(&world, 3).await;
            let (mut a, mut b) = (connect(&cluster, 1).await, connect(&cluster, 2).await);
            a.run(BUSY).await;
            if is_master { &mut a } else { &mut b }.run(&draws(1)).await;
            a.run(&draws(50)).await;
            world.sleep(Duration::from_secs((!is_busy).into())).await;
            let has_moved = world.probe_count("masters: move on a whim") > 0;
            cluster.node(1).kill();
            world.sleep(Duration::from_secs(8)).await;
            let (lead, most) =
                (b.run(LEAD).await, if (is_master || has_moved) && is_busy { 32 } else { 0 });
            assert!((0..=most).contains(&lead.parse().unwrap()), "it is ahead by {lead}");
        });
    }
}

#[test]
fn serial_keys_rise_whichever_instance_draws_them() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 3).await;
        let mut clients = join_all([1, 2, 3].map(|node| connect(&cluster, node))).await;
        clients[0].run(BUSY).await;
        let mut due = 1..;
        for _ in 0..40 {
            let client = &mut clients[world.random_in(0..3) as usize];
            for _ in 0..*world.choose(&[1, 2, 60]) {
                let text = format!("{} RETURNING id", draws(*world.choose(&[1, 1, 1, 30])));
                for id in client.query(&text).await.unwrap() {
                    assert_eq!(id.parse().ok(), due.next());
                }
            }
        }
    })
    .assert_reached(&["sequences: followed the traffic"]);
}

#[test]
fn a_statement_gives_back_the_values_that_it_has_not_needed() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        b.run("CREATE TABLE t (id serial, n int)").await;
        b.run("INSERT INTO t (n) VALUES (0)").await;
        a.supply((1..=5000).map(|it| it.to_string()), true);
        a.run("COPY t (n) FROM STDIN").await;
        a.run("INSERT INTO t (n) SELECT n FROM generate_series(1, 99) n WHERE n < 10").await;
        assert_eq!(b.run("INSERT INTO t (n) VALUES (0) RETURNING id").await, "5011");
    })
    .assert_reached(&["sql: gave back the rest of a block of values"]);
}

/// The loop has a block in hand when it learns of the other's row.
#[test]
fn a_statement_draws_anew_after_it_has_read() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(BUSY).await;
        let text =
            "DO $$ BEGIN FOR i IN 1..41 LOOP PERFORM nextval('s'); END LOOP; PERFORM pg_sleep(2);
            ASSERT (SELECT max(id) FROM t) < nextval('s'); END $$";
        join(a.run(text), after_a_second(&world, &mut b, &draws(1))).await;
    });
}

/// At each instance one session draws in a payment, which goes to the hub, and then the same or another draws alone.
async fn draw_on_the_hub_and_at_home(world: World, is_one_session: bool) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut a, _) = crate::remote_sessions::hot_table(&world).await;
    a.run("ALTER SEQUENCE s CACHE 20").await;
    for node in 1..=3 {
        let (mut sessions, mut values) =
            ([connect(&cluster, node).await, connect(&cluster, node).await], Vec::new());
        for _ in 0..10 {
            let payment = "UPDATE t SET n = n + 1 WHERE id = 9 RETURNING nextval('s')";
            values.push(sessions[0].run(payment).await);
            values.push(sessions[usize::from(!is_one_session)].run("SELECT nextval('s')").await);
        }
        assert!(
            values.is_sorted_by_key(|it| it.parse::<i64>().unwrap()),
            "they go back: {values:?}"
        );
    }
}

#[test]
fn a_sessions_cached_values_rise_wherever_it_runs() {
    simulate(0..2, |world| draw_on_the_hub_and_at_home(world, true));
}

#[test]
fn an_instances_cached_values_rise_wherever_its_sessions_run() {
    simulate(0..2, |world| draw_on_the_hub_and_at_home(world, false));
}
