//! What a copy that runs again with its names locked out does to others, and they to it.

use std::time::Duration;

use conclave_session::Engine;
use conclave_simulator::{World, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::{join, join_all};

use crate::connection::Connection;
use crate::{assert_sound, connect, pair};

const SETUP: &str = "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE s (n int);
    INSERT INTO t SELECT i, i FROM generate_series(1, 200) i; CREATE ROLE guest LOGIN";
const ROWS: &str = "SELECT t.* FROM t, generate_series(1, 20)";
const LISTING: &str = "SELECT FROM pg_type WHERE typname = 'int4'";
const SECOND: Duration = Duration::from_secs(1);

async fn guest(cluster: &Cluster<Engine>) -> Connection {
    Connection::new(cluster.next_life(2).await.layers, "guest", false)
}

/// Runs `work` while the source grows, whose writer must never wait, and a role with no rights keeps listing.
/// Returns the longest that a listing took.
async fn beside_listings(
    world: &World,
    cluster: &Cluster<Engine>,
    work: impl Future<Output = ()>,
) -> Duration {
    let (mut writer, mut guest) = (connect(cluster, 2).await, guest(cluster).await);
    let write = async {
        writer.run("SET lock_timeout = 100").await;
        for id in 1000.. {
            writer.run(&format!("INSERT INTO t VALUES ({id}, 0)")).await;
            world.sleep(SECOND / 4).await;
        }
    };
    let (mut longest, mut began) = (Duration::ZERO, world.elapsed());
    let list = async {
        loop {
            guest.run(LISTING).await;
            longest = longest.max(world.elapsed() - began);
            world.sleep(SECOND / 10).await;
            began = world.elapsed();
        }
    };
    tokio::select! {
        biased;
        () = work => {}
        _ = join(write, list) => {}
    }
    longest.max(world.elapsed().saturating_sub(began))
}

#[test]
fn copies_that_exclusive_lock_their_names_do_not_end_each_other() {
    for more in ["", "INSERT INTO s VALUES (1);", "PERFORM FROM s;", "PERFORM FROM pg_class;"] {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, _) = pair(&world).await;
            a.run(SETUP).await;
            let copy = async |number: u16| {
                let more = if number == 0 { "INSERT INTO s VALUES (0);" } else { more };
                let text = format!(
                    "DO $$ BEGIN CREATE TABLE u{number} AS {ROWS}; PERFORM pg_sleep(1); {more} END $$"
                );
                connect(&cluster, 1 + number % 2).await.run(&text).await;
            };
            beside_listings(&world, &cluster, async { _ = join_all([0, 1, 2].map(copy)).await })
                .await;
            assert_sound(&cluster, 2).await;
        });
    }
}

/// The guest takes its lock during the copy's second run, which needs it at its end.
#[test]
fn a_role_that_keeps_a_copy_waiting_does_not_keep_listings_waiting() {
    for (lock, need) in [
        ("SELECT pg_advisory_xact_lock(1)", "PERFORM pg_advisory_lock(1), pg_advisory_unlock(1)"),
        ("DELETE FROM s; INSERT INTO s SELECT 1 FROM t, generate_series(1, 20)", "PERFORM FROM s"),
    ] {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, _) = pair(&world).await;
            a.run(&format!("{SETUP}; GRANT ALL ON s, t TO guest")).await;
            let mut guest = guest(&cluster).await;
            let copy = format!(
                "DO $$ BEGIN CREATE TABLE u AS {ROWS}; PERFORM pg_sleep(2); {need}; END $$"
            );
            let hinder = async {
                world.sleep(3 * SECOND).await;
                guest.run(&format!("BEGIN; {lock}")).await;
                world.sleep(20 * SECOND).await;
                _ = guest.query("COMMIT").await;
            };
            let work = async { _ = join(a.run(&copy), hinder).await };
            let longest = beside_listings(&world, &cluster, work).await;
            assert!(longest < 5 * SECOND, "{lock}: {longest:?}");
        });
    }
}

/// Each waits for the other, which in PostgreSQL the listing would not.
#[test]
fn a_listing_under_a_lock_that_a_copy_needs_is_no_deadlock() {
    for lock in ["LOCK s", "SELECT pg_advisory_xact_lock(1)"] {
        simulate(0..2, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            let copy = format!(
                "DO $$ BEGIN CREATE TABLE u AS {ROWS}; PERFORM pg_sleep(2);
                PERFORM pg_advisory_lock(1), pg_advisory_unlock(1);
                IF (SELECT count(*) FROM u) > 4040 THEN INSERT INTO s VALUES (1); END IF; END $$"
            );
            let migrate = async {
                world.sleep(3 * SECOND).await;
                b.run(&format!("BEGIN; {lock}")).await;
                world.sleep(5 * SECOND).await;
                b.run(LISTING).await;
                b.run("COMMIT").await;
            };
            beside_listings(&world, &cluster, async { _ = join(a.run(&copy), migrate).await })
                .await;
        });
    }
}

#[test]
fn an_open_copy_that_has_run_again_may_take_further_names() {
    simulate(0..2, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(SETUP).await;
        let work = async {
            a.run("BEGIN").await;
            a.run(&format!("CREATE TABLE u AS {ROWS}; SELECT pg_sleep(1)")).await;
            a.run("CREATE INDEX ON u (id); SELECT pg_sleep(1)").await;
            a.run("ALTER TABLE u RENAME TO v").await;
            a.run("COMMIT").await;
        };
        beside_listings(&world, &cluster, work).await;
        assert_sound(&cluster, 2).await;
    });
}

#[test]
fn a_further_name_that_somebody_has_missed_lacks_no_earlier_commit() {
    for look in ["", "BEGIN READ ONLY;"] {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            let work = async {
                a.run(&format!("BEGIN; CREATE TABLE u AS {ROWS}; SELECT pg_sleep(1)")).await;
                b.run("DELETE FROM t WHERE id = 1").await;
                assert_eq!(b.run(&format!("{look} SELECT count(to_regclass('v'))")).await, "0");
                let outcome = a.query("ALTER TABLE u RENAME TO v; COMMIT").await;
                assert_eq!(outcome, Err("40001".into()), "no serial order");
            };
            beside_listings(&world, &cluster, work).await;
        });
    }
}

#[test]
fn a_copy_may_have_another_name_in_each_run() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(SETUP).await;
        let copy = format!(
            "DO $$ BEGIN EXECUTE format('CREATE TABLE upto_%s AS {ROWS}', (SELECT max(id) FROM t));
            PERFORM pg_sleep(1); END $$"
        );
        let longest = beside_listings(&world, &cluster, async { _ = a.run(&copy).await }).await;
        assert!(longest < 2 * SECOND, "{longest:?}");
    });
}

#[test]
fn a_copy_that_is_given_up_lets_go_of_its_names() {
    for end in ["pg_cancel_backend", "pg_terminate_backend"] {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            let pid = a.run("SELECT pg_backend_pid()").await;
            let copy = format!("CREATE TABLE u AS {ROWS}; SELECT pg_sleep(4)");
            let work = async {
                let give_up = async {
                    world.sleep(5 * SECOND).await;
                    b.run(&format!("SELECT {end}({pid})")).await;
                };
                assert!(join(a.query(&copy), give_up).await.0.is_err());
                world.sleep(3 * SECOND).await;
            };
            let longest = beside_listings(&world, &cluster, work).await;
            assert!((SECOND / 2..2 * SECOND).contains(&longest), "{longest:?}");
        });
    }
}

fn procedure(seconds: u32) -> String {
    format!(
        "CREATE PROCEDURE snap() LANGUAGE plpgsql SECURITY DEFINER
        AS $$ BEGIN CREATE TABLE u AS {ROWS}; PERFORM clock_timestamp(); PERFORM pg_sleep({seconds}); END $$"
    )
}

#[test]
fn a_role_cannot_keep_the_names_of_a_routines_copy_locked_out() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(&format!("{SETUP}; {}", procedure(1))).await;
        let mut guest = guest(&cluster).await;
        let work = async {
            _ = guest.query("BEGIN; CALL snap()").await;
            _ = guest.query("SELECT pg_sleep(20)").await;
        };
        let longest = beside_listings(&world, &cluster, work).await;
        assert!((SECOND..5 * SECOND).contains(&longest), "{longest:?}");
    });
}

fn call_beside_listings(seconds: u32) {
    simulate(0..1, move |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(&format!("{SETUP}; {}", procedure(seconds))).await;
        let mut guest = guest(&cluster).await;
        beside_listings(&world, &cluster, async { _ = guest.run("CALL snap()").await }).await;
    });
}

#[test]
fn a_roles_routine_may_copy_beside_listings() {
    call_beside_listings(4);
}

/// A role may keep others waiting only for so long.
#[test]
#[should_panic(expected = "57P01")]
fn known_issue_a_roles_routine_may_copy_for_long_beside_listings() {
    call_beside_listings(32);
}

/// Its client has been told how many rows it has, and now the rows since must be in it.
#[test]
#[should_panic(expected = "40001")]
fn known_issue_an_open_copy_outlives_a_listing_before_its_commit() {
    simulate(0..1, |world| async move {
        let (cluster, mut a, _) = pair(&world).await;
        a.run(SETUP).await;
        a.run(&format!("BEGIN; CREATE TABLE u AS {ROWS}")).await;
        beside_listings(&world, &cluster, world.sleep(SECOND)).await;
        a.run("COMMIT").await;
    });
}

/// The report comes after a writer that the copy has missed, and so after the copy.
#[test]
fn a_report_that_has_waited_to_list_goes_on_only_if_the_copy_has_not_committed() {
    for (end, outcome) in [
        ("ROLLBACK", Ok("0")),
        ("COMMIT", Err("40001")),
        ("COMMIT; DROP TABLE u", Err("40001")),
        ("CREATE INDEX ON u (id); COMMIT", Err("40001")),
    ] {
        simulate(0..1, move |world| async move {
            let (cluster, mut a, mut b) = pair(&world).await;
            a.run(SETUP).await;
            let work = async {
                a.run(&format!("BEGIN; CREATE TABLE u AS {ROWS}; SELECT pg_sleep(1)")).await;
                b.run("BEGIN READ ONLY; SELECT count(*) FROM t").await;
                let finish = async {
                    world.sleep(SECOND).await;
                    a.run(end).await
                };
                let look = b.query("SELECT count(*) FROM pg_class WHERE relname = 'u'");
                let answer = join(look, finish).await.0.map(|rows| rows.concat());
                assert_eq!(answer, outcome.map(String::from).map_err(String::from), "{end}");
            };
            beside_listings(&world, &cluster, work).await;
        });
    }
}

fn pause(world: &World) -> f64 {
    *world.choose(&[0.0, 0.01, 0.2, 0.7])
}

/// Only the first is sent whole.
async fn copy_and_rename(world: &World, mut client: Connection, number: u16) {
    'tries: for _ in 0..30 {
        let wait = format!("SELECT pg_sleep({}), pg_advisory_xact_lock_shared(1)", pause(world));
        let (create, rename) = (
            format!("BEGIN; CREATE TABLE w{number} AS {ROWS}; SELECT pg_sleep({})", pause(world)),
            format!("ALTER TABLE w{number} RENAME TO u{number}"),
        );
        let (steps, is_whole) = ([&*create, &rename, &wait, "COMMIT"], number == 0);
        world.sleep(Duration::from_secs_f64(pause(world))).await;
        for step in if is_whole { vec![steps.join("; ")] } else { steps.map(String::from).into() } {
            // An open one that has lost its place cannot have the rows that it has copied.
            if let Err(state) = client.query(&step).await {
                assert_eq!((&*state, is_whole), ("40001", false));
                client.run("ROLLBACK").await;
                continue 'tries;
            }
        }
        return;
    }
    panic!("no open copy commits");
}

/// Copies bar their names, give them up and take further ones, while others look in every way.
#[test]
fn no_copy_lacks_a_commit_that_was_seen_before_it_was_missed() {
    simulate(0..4, |world| async move {
        let (cluster, mut a, mut b) = pair(&world).await;
        a.run(&format!("{SETUP}; UPDATE t SET n = 0")).await;
        let copy = async |number: u16| {
            copy_and_rename(&world, connect(&cluster, 1 + number % 2).await, number).await
        };
        let missed = [0; 3].map(std::cell::Cell::new);
        let watch = async |node| {
            let mut client = connect(&cluster, node).await;
            loop {
                let number = *world.choose(&[0, 1, 2]);
                let listed = format!("SELECT count(*) FROM pg_class WHERE relname = 'u{number}'");
                let named = format!("SELECT count(to_regclass('u{number}'))");
                let look = world.choose(&[listed, named]).clone();
                let begin = world.choose(&[
                    "BEGIN",
                    "BEGIN READ ONLY",
                    "BEGIN; SELECT pg_advisory_xact_lock(1)",
                ]);
                client.run(begin).await;
                let seen = client.query("SELECT n FROM t WHERE id = 1").await;
                world.sleep(Duration::from_secs_f64(pause(&world))).await;
                if let (Ok(seen), Ok(count)) = (seen, client.query(&look).await)
                    && count == ["0"]
                {
                    missed[number].update(|it| seen[0].parse::<i64>().unwrap().max(it));
                }
                client.run("ROLLBACK").await;
            }
        };
        let write = async {
            loop {
                b.run("UPDATE t SET n = n + 1 WHERE id = 1").await;
                world.sleep(SECOND / 20).await;
            }
        };
        let copies = async {
            join_all([0, 1, 2].map(copy)).await;
            world.sleep(SECOND).await;
        };
        tokio::select! {
            biased;
            () = copies => {}
            _ = join(write, join_all([1, 2, 1].map(watch))) => {}
        }
        for (number, missed) in missed.iter().enumerate() {
            let copied = a.run(&format!("SELECT min(n) FROM u{number} WHERE id = 1")).await;
            assert!(missed.get() <= copied.parse().unwrap(), "no serial order for u{number}");
        }
    });
}
