//! What is harmless once, done again and again.

use conclave_instance::Stop;
use conclave_simulator::simulate;

use crate::drains::{ask, code, connect, start_with};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

/// No flush clears what a dropped table had grown by. A count that doubled would overflow in 64 turns.
#[test]
fn what_the_hub_hands_over_outlasts_seventy_drains() {
    simulate(0..1, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start_with(&world, 2, |it| it.compaction.delta_bytes = 64 << 20).await;
        let mut connection = connect(&cluster, 1).await.unwrap();
        let fill = "INSERT INTO staging SELECT i, 'grown' FROM generate_series(1, 500) i";
        for sql in
            ["CREATE TABLE staging (id int PRIMARY KEY, note text)", fill, "DROP TABLE staging"]
        {
            assert_eq!(code(&ask(&mut connection, sql).await), None);
            world.sleep(SECOND).await;
        }
        drop(connection);
        for _ in 0..70 {
            let hub = cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0;
            // It reports to its heir for as long as a client keeps it from leaving.
            let mut lingerer = connect(&cluster, hub).await.unwrap();
            ask(&mut lingerer, "BEGIN; SELECT 1").await;
            let linger = async {
                world.sleep(400 * MILLISECOND).await;
                drop(lingerer);
            };
            tokio::join!(biased; world.within(PATIENCE, cluster.stop(hub, Stop::Drain)), linger);
            cluster.node(hub).restart();
            world.within(PATIENCE, cluster.whole()).await;
            world.sleep(400 * MILLISECOND).await;
        }
        let count =
            ask(&mut connect(&cluster, 1).await.unwrap(), "SELECT count(*) FROM counts").await;
        assert_eq!(count.results, [[[300]]]);
    });
}
