//! An instance that was evicted while its machine slept answers nothing, although no time has passed by its clock.

use conclave_simulator::{World, simulate};
use futures::future::{join, join_all};

use crate::drains::{self, ask, connect};
use crate::run::SECOND;

const BLOCKS: [&str; 5] = [
    "SELECT 1",
    "BEGIN",
    "BEGIN READ ONLY",
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    "BEGIN ISOLATION LEVEL REPEATABLE READ",
];

/// Each kind of statement, after what gives it all that it needs. `@` is a number of the session's own.
const STATEMENTS: [(&str, &str); 17] = [
    ("SELECT n FROM counts WHERE id = @", ""),
    ("SELECT n FROM counts WHERE id = @ FOR UPDATE", ""),
    ("UPDATE counts SET n = n + 1 WHERE id = @", ""),
    ("SELECT pg_try_advisory_lock(@)::int", ""),
    ("SELECT 1 FROM pg_advisory_xact_lock(@)", ""),
    ("SELECT 1 FROM pg_advisory_lock(@)", "SELECT pg_advisory_unlock(@)::int"),
    ("SELECT nextval('numbers')", ""),
    ("SELECT extract(year FROM clock_timestamp())::int", ""),
    ("SELECT 1", ""),
    ("SELECT 1", "SELECT 1 / 0"),
    ("SELECT 1", "SELECT generate_series(1, 100000)"),
    ("SELECT 1", "BEGIN"),
    ("SELECT 1", "COMMIT"),
    ("SHOW server_version_num", ""),
    ("SET timezone = 'UTC'", ""),
    ("SAVEPOINT here", "ROLLBACK TO here"),
    ("DECLARE listing CURSOR FOR SELECT generate_series(1, 9); FETCH listing", "FETCH listing"),
];

async fn ask_everything(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, mut sessions) = (drains::start(&world, 2).await, Vec::new());
    let block = BLOCKS[world.seed() as usize % BLOCKS.len()];
    ask(&mut connect(&cluster, 1).await.unwrap(), "CREATE SEQUENCE numbers").await;
    for (number, (first, second)) in (1..).zip(STATEMENTS) {
        let own = |text: &str| text.replace('@', &format!("{number}"));
        let mut connection = connect(&cluster, 1).await.unwrap();
        assert_eq!(ask(&mut connection, block).await.error, None);
        // Some need a block, and some one that may write.
        if ask(&mut connection, &own(first)).await.error.is_none() {
            sessions.push((connection, own(if second.is_empty() { first } else { second })));
        }
    }
    assert!(sessions.len() + 3 >= STATEMENTS.len());

    cluster.node(1).suspend();
    world.partition(&[cluster.node(1)], &[vec![cluster.node(2)], cluster.disks()].concat());
    world.sleep(5 * SECOND).await;
    let mut rival = connect(&cluster, 2).await.unwrap();
    let take_all = "UPDATE counts SET n = n + 1; SELECT pg_try_advisory_lock(id)::int FROM counts";
    assert_eq!(ask(&mut rival, take_all).await.error, None);

    let questions = sessions.into_iter().map(|(mut connection, text)| async move {
        let reply = connection.query(&[text.clone().into()]).await.ok()?;
        let is_refused =
            matches!(drains::code(&reply), Some("57P01" | "57P03" | "08007" | "40001"));
        (!is_refused || reply.results.iter().any(|rows| !rows.is_empty()))
            .then_some((text, reply.error))
    });
    let wake = async {
        world.sleep(SECOND).await;
        cluster.node(1).resume()
    };
    let answered = Vec::from_iter(join(join_all(questions), wake).await.0.into_iter().flatten());
    assert!(answered.is_empty(), "after {block}, an evicted instance answered {answered:?}");
}

#[test]
fn no_kind_of_statement_is_answered() {
    simulate(0..2 * BLOCKS.len() as u64, ask_everything);
}
