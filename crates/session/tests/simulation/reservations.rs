//! A transaction that has lost a block of a sequence to others' draws has them wait.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use conclave_session::Engine;
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::{join, join_all};

use crate::connection::Connection;
use crate::{assert_sound, connect, pair, start};

const SETUP: &str = "CREATE SEQUENCE s; CREATE TABLE t (id bigint DEFAULT nextval('s'));
    CREATE TABLE account (id int PRIMARY KEY, n int); INSERT INTO account VALUES (1, 0)";
const RESERVE: &str = "SELECT setval('s', nextval('s') + 99)";
const INSERT: &str = "INSERT INTO t DEFAULT VALUES RETURNING id";
const PAUSED: &str = "sequences: paused for a reservation";
const SLOWLY: &str = "DO $$ DECLARE first bigint := nextval('s');
    BEGIN PERFORM pg_sleep(1); PERFORM setval('s', first + 9); END $$";
const SECOND: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Given(RefCell<BTreeSet<i64>>);

impl Given {
    /// Runs the steps, whose numbers each end a block of this length.
    async fn take(&self, client: &mut Connection, steps: &[&str], length: i64) {
        for step in steps {
            for end in client.run(step).await.split(' ').flat_map(str::parse::<i64>) {
                let is_new = (end + 1 - length..=end).all(|it| self.0.borrow_mut().insert(it));
                assert!(is_new, "given twice: {end}");
            }
        }
    }

    /// Does the `work` while both instances keep drawing, with no error. Returns their longest wait.
    async fn beside_draws(
        &self,
        (world, cluster): (&World, &Cluster<Engine>),
        (steps, pause): (&[&str], Duration),
        work: impl Future<Output = ()>,
    ) -> Duration {
        let (is_done, longest) = (Cell::new(false), Cell::new(Duration::ZERO));
        let draw = async |node| {
            let mut client = connect(cluster, node).await;
            while !is_done.get() {
                let began = world.elapsed();
                self.take(&mut client, steps, 1).await;
                longest.update(|it| it.max(world.elapsed() - began));
                world.sleep(pause).await;
            }
        };
        let work = async {
            world.sleep(pause * 10).await;
            work.await;
            is_done.set(true);
        };
        join(work, join_all([1, 2].map(draw))).await;
        longest.get()
    }
}

#[test]
fn blocks_are_reserved_beside_draws_that_never_pause() {
    for draw in ["SELECT nextval('s')", INSERT] {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, _) = pair(&world).await;
            a.run(SETUP).await;
            let given = Given::default();
            let reserve = async |(node, steps): (u16, &[&str])| {
                let mut client = connect(&cluster, node).await;
                for _ in 0..3 {
                    given.take(&mut client, steps, 100).await;
                }
            };
            let reservers: [(_, &[_]); _] =
                [(1, &[RESERVE]), (2, &[RESERVE]), (2, &["BEGIN", RESERVE, "COMMIT"])];
            let work = async { _ = join_all(reservers.map(reserve)).await };
            let pause = Duration::from_micros(100);
            let longest = given.beside_draws((&world, &cluster), (&[draw], pause), work).await;
            assert!(longest < 2 * SECOND, "{longest:?}");
            assert_sound(&cluster, 2).await;
        });
    }
}

#[test]
fn a_block_is_reserved_even_if_its_first_value_is_stored_before_the_setval() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        let function = "CREATE TABLE batches (first bigint); CREATE FUNCTION reserve() RETURNS bigint LANGUAGE plpgsql AS $$
            DECLARE first bigint := nextval('s'); BEGIN INSERT INTO batches VALUES (first); RETURN setval('s', first + 99); END $$";
        a.run(&format!("{SETUP}; {function}")).await;
        let given = Given::default();
        let work = async {
            for _ in 0..10 {
                given.take(&mut a, &["SELECT reserve()"], 100).await;
            }
        };
        given.beside_draws((&world, &cluster), (&[INSERT], Duration::from_micros(100)), work).await;
    })
    .assert_reached(&["sql: others drew what a setval was to reserve"]);
}

#[test]
fn slow_and_large_transactions_reserve_their_blocks_in_the_end() {
    let fill = "CREATE TEMP TABLE u AS SELECT generate_series(1, 4000) n";
    for more in ["SELECT pg_sleep(3)", "LOCK account; SELECT pg_sleep(1)", fill] {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            let (given, text) =
                (Given::default(), format!("{RESERVE}; {more}; SELECT pg_sleep(1)"));
            let steps = [&*text];
            let both = join(given.take(&mut a, &steps, 100), given.take(&mut b, &steps, 100));
            let work = async { _ = both.await };
            given.beside_draws((&world, &cluster), (&[INSERT], SECOND / 4), work).await;
            assert_sound(&cluster, 2).await;
        });
    }
}

/// In PostgreSQL no draw waits, so there is no cycle. Only the run in the pause asks for the lock.
#[test]
fn a_draw_under_a_lock_that_the_reserver_needs_is_no_deadlock() {
    for lock in ["SELECT pg_advisory_xact_lock(1) FROM", "DELETE FROM"] {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            let (given, lock) = (Given::default(), format!("{lock} account WHERE id = 2"));
            let text = format!(
                "BEGIN; DO $$ DECLARE first bigint := nextval('s'); BEGIN PERFORM pg_sleep(1);
                EXECUTE '{lock}'; PERFORM setval('s', first + 9); END $$"
            );
            let work = async {
                let hinder = async {
                    world.until(10 * SECOND, || world.probe_count(PAUSED) > 0).await;
                    world.sleep(SECOND / 2).await;
                    b.run("INSERT INTO account VALUES (2, 0)").await;
                    given.take(&mut b, &["BEGIN", &lock, INSERT, "COMMIT"], 1).await;
                };
                join(given.take(&mut a, &[&text, "COMMIT"], 1), hinder).await;
            };
            given.beside_draws((&world, &cluster), (&[INSERT], SECOND / 4), work).await;
        });
    }
}

/// Its run in the pause does not come to the `setval`, and its client then falls silent.
#[test]
fn a_sequence_is_not_paused_while_its_transaction_is_idle() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        let text = "BEGIN; DO $$ DECLARE first bigint := nextval('s'); BEGIN PERFORM pg_sleep(1);
            IF (SELECT n FROM account) = 0 THEN PERFORM setval('s', first + 9); END IF; END $$";
        let work = async {
            let dissuade = async {
                world.until(10 * SECOND, || world.probe_count(PAUSED) > 0).await;
                b.run("UPDATE account SET n = 1").await;
            };
            join(a.run(text), dissuade).await;
            world.sleep(5 * SECOND).await;
            a.run("COMMIT").await;
        };
        let (given, draws) = (Given::default(), (&[INSERT][..], SECOND / 4));
        let longest = given.beside_draws((&world, &cluster), draws, work).await;
        assert!(longest < 3 * SECOND, "{longest:?}");
    });
}

#[test]
fn draws_go_on_when_the_reserver_dies() {
    simulate(0..1, |world| async move {
        let cluster = start(&world, 3).await;
        let mut a = connect(&cluster, 3).await;
        a.run(SETUP).await;
        let work = async {
            let kill = async {
                world.until(10 * SECOND, || world.probe_count(PAUSED) > 0).await;
                world.sleep(SECOND / 2).await;
                cluster.node(3).kill();
            };
            tokio::select! {
                biased;
                () = kill => {}
                _ = a.run(SLOWLY) => panic!("it has paused nothing"),
            }
        };
        Given::default().beside_draws((&world, &cluster), (&[INSERT], SECOND / 4), work).await;
    });
}

#[test]
fn any_role_can_reserve_a_block_beside_steady_draws() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(&format!("{SETUP}; CREATE ROLE guest LOGIN; GRANT ALL ON s TO guest")).await;
        let mut guest = Connection::new(cluster.next_life(2).await.layers, "guest", false);
        let text = format!("SET statement_timeout = 6000; {RESERVE}; SELECT pg_sleep(1)");
        let (given, steps) = (Given::default(), [&*text]);
        let work = given.take(&mut guest, &steps, 100);
        let longest = given.beside_draws((&world, &cluster), (&[INSERT], SECOND / 200), work).await;
        assert!(longest < SECOND / 4, "{longest:?}");
    });
}

#[test]
fn large_work_holds_no_sequence_of_a_table_that_it_only_reads() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(SETUP).await;
        a.run("SET statement_timeout = 6000").await;
        let text = format!("LOCK account; {RESERVE}; SELECT count(*) FROM t; SELECT pg_sleep(1)");
        let (given, work) = (Given::default(), async { _ = a.query(&text).await });
        let longest = given.beside_draws((&world, &cluster), (&[INSERT], SECOND / 4), work).await;
        assert!(longest < SECOND / 4, "{longest:?}");
    });
}

/// Each reads so much that it soon takes a turn, which has the catalog's leaf.
#[test]
fn a_draw_does_not_wait_for_the_turn_of_its_own_transaction() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let (cluster, mut a, _) = pair(&world).await;
        a.run(SETUP).await;
        let text = format!(
            "DO $$ BEGIN FOR i IN 1..150 LOOP PERFORM FROM account WHERE id = i; END LOOP; END $$;
            UPDATE account SET n = n + 1 WHERE id = 1; {RESERVE}"
        );
        let (given, is_done) = (Given::default(), Cell::new(false));
        let reserve = async |_| {
            let mut client = connect(&cluster, 1).await;
            given.take(&mut client, &[&*text; 4], 100).await;
        };
        let work = async {
            join_all((0..2).map(reserve)).await;
            is_done.set(true);
        };
        let pay = async |node| {
            let mut client = connect(&cluster, node).await;
            while !is_done.get() {
                let began = world.elapsed();
                client.run("UPDATE account SET n = n + 1 WHERE id = 1").await;
                assert!(world.elapsed() - began < SECOND / 2, "a payment has waited");
                world.sleep(SECOND / 500).await;
            }
        };
        join(work, join_all([1, 2].map(pay))).await;
    });
}

#[test]
fn a_defaults_draw_does_not_make_a_later_setval_a_reservation() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        a.run("BEGIN; INSERT INTO t DEFAULT VALUES").await;
        b.run("SELECT nextval('s')").await;
        assert_eq!(a.run("SELECT setval('s', 5000000); COMMIT").await, "5000000");
    });
}

#[test]
fn a_block_is_nobody_elses_whatever_is_stored_between_the_two_calls() {
    for draw in [
        "first := nextval('s'); INSERT INTO t VALUES (first)",
        "first := nextval('s'); PERFORM last_value FROM s",
        "first := nextval('s'); INSERT INTO u SELECT -n FROM generate_series(1, 4000) n",
    ] {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, _) = pair(&world).await;
            a.run(&format!(
                "{SETUP}; CREATE TABLE u (n int); CREATE FUNCTION reserve() RETURNS bigint LANGUAGE plpgsql AS $$
                DECLARE first bigint; BEGIN {draw}; PERFORM pg_sleep(0.6); RETURN setval('s', first + 99); END $$"
            ))
            .await;
            let given = Given::default();
            let work = given.take(&mut a, &["SELECT reserve()"; 2], 100);
            let draws = (&["SELECT nextval('s')"][..], SECOND / 4);
            given.beside_draws((&world, &cluster), draws, work).await;
        });
    }
}

#[test]
fn a_block_of_one_does_not_set_the_sequence_back() {
    for draw in ["first := nextval('s'); INSERT INTO t VALUES (first)", "first := nextval('s')"] {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, _) = pair(&world).await;
            a.run(&format!(
                "{SETUP}; CREATE FUNCTION reserve() RETURNS bigint LANGUAGE plpgsql AS $$
                DECLARE first bigint; BEGIN {draw}; PERFORM pg_sleep(0.6); RETURN setval('s', first); END $$"
            ))
            .await;
            let given = Given::default();
            let work = given.take(&mut a, &["SELECT reserve()"; 2], 1);
            let draws = (&["SELECT nextval('s')"][..], SECOND / 4);
            given.beside_draws((&world, &cluster), draws, work).await;
        });
    }
}

#[test]
fn a_stored_draw_under_an_advisory_lock_reserves_no_value_of_another() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        a.run("SELECT pg_advisory_lock(1)").await;
        let first = a.run("INSERT INTO t VALUES (nextval('s')) RETURNING id").await;
        b.run("SELECT nextval('s')").await;
        assert_eq!(a.refusal(&format!("SELECT setval('s', {first} + 99)")).await, "40001");
    });
}

/// Each step is the reserver's own, or else another session's draw. Then it reserves a hundred values from its first.
#[test]
fn only_the_draw_of_another_fails_a_reservation_whatever_lies_between_the_two_calls() {
    const OTHER: &str = "SELECT nextval('s')";
    const LOAD: &str = "INSERT INTO t SELECT FROM generate_series(1, 20)";
    const LOOK: &str = "SELECT last_value FROM s";
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        let brackets =
            [("BEGIN", "COMMIT"), ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)")];
        let steps = ["", INSERT, LOAD, LOOK, OTHER];
        for (begin, end) in brackets {
            for between in steps.iter().flat_map(|&first| steps.map(|second| [first, second])) {
                a.run(begin).await;
                let first = a.run("SELECT nextval('s')").await;
                for step in between.into_iter().filter(|it| !it.is_empty()) {
                    if step == OTHER { &mut b } else { &mut a }.run(step).await;
                }
                let error = a.query(&format!("SELECT setval('s', {first} + 99)")).await.err();
                let expected = between.contains(&OTHER).then_some("40001");
                assert_eq!(error.as_deref(), expected, "{begin}: {between:?}");
                a.run(end).await;
            }
        }
    });
}

#[test]
fn a_setval_that_is_written_to_go_on_from_a_look_reserves_nothing_of_an_earlier_draw() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        for (call, error) in [
            ("setval('s', (SELECT last_value FROM s) + 100)", None),
            ("setval('s', 100 + last_value) FROM s", None),
            ("setval('s', pg_sequence_last_value('s')::bigint + 100)", None),
            ("setval('s', greatest(@ + 99, last_value)) FROM s", Some("40001")),
            ("setval('s', @ + 99) FROM s WHERE last_value > 0", Some("40001")),
        ] {
            let first = a.run("BEGIN; SELECT nextval('s')").await;
            b.run("SELECT nextval('s')").await;
            let outcome = a.query(&format!("SELECT {}", call.replace('@', &first))).await;
            assert_eq!(outcome.err().as_deref(), error, "{call}");
            a.run("COMMIT").await;
        }
    });
}

#[test]
fn a_large_load_with_serial_keys_may_lie_between_a_nextval_and_a_setval() {
    simulate(0..2, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        a.run("BEGIN; SELECT nextval('s'); INSERT INTO t SELECT FROM generate_series(1, 20000)")
            .await;
        // It runs again, and keeps its load.
        b.run("CREATE TABLE other (n int); SELECT last_value FROM s").await;
        assert_eq!(a.run("SELECT setval('s', max(id) + 10) FROM t; COMMIT").await, "20011");
    });
}

#[test]
fn a_migration_sets_a_sequence_by_its_rows_whoever_has_drawn_since_its_call() {
    simulate(0..1, |world| async move {
        let (_cluster, mut a, mut b) = pair(&world).await;
        a.run(SETUP).await;
        let brackets =
            [("BEGIN", "COMMIT"), ("SELECT pg_advisory_lock(1)", "SELECT pg_advisory_unlock(1)")];
        for (begin, end) in brackets {
            for call in [
                "setval('s', (SELECT max(id) FROM t))",
                "setval('s', coalesce(max(id), 1), max(id) IS NOT NULL) FROM t",
                "setval('s', coalesce((SELECT max(id) + 1 FROM t), 1), false)",
            ] {
                a.run(&format!("{begin}; INSERT INTO t VALUES (nextval('s'))")).await;
                b.run(INSERT).await;
                a.run(INSERT).await;
                a.run("INSERT INTO t VALUES (currval('s') + 100)").await;
                a.run(&format!("SELECT {call}; {end}")).await;
            }
        }
    });
}
