//! Where a client is told to read on from, if it copies the tables for a slot that exists already.

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};

use super::changes::{compare, start};
use super::histories::{may_start, present_position};
use crate::archive_rules::run;
use crate::drains::{ask, connect, increment};
use crate::run::{PATIENCE, SECOND};

const GRANT: &str = "ALTER ROLE CURRENT_USER SET default_transaction_isolation = 'read committed'";
const POSITION: &str = "SELECT (pg_current_wal_lsn() - '0/0')::bigint";
const IDENTIFIER: &str = "SELECT txid_current()";
/// As Debezium begins.
const COPY: [&str; 4] = ["BEGIN", POSITION, IDENTIFIER, POSITION];

/// The position that the last of the statements gives. Their connection is then lost.
async fn position_after(cluster: &SimulatedCluster, instance: u16, statements: &[&str]) -> u64 {
    let (mut connection, mut last) = (connect(cluster, instance).await.unwrap(), Vec::new());
    for sql in statements {
        let reply = ask(&mut connection, sql).await;
        assert_eq!(reply.error, None, "{sql}");
        last = reply.results.concat().concat();
    }
    *last.last().unwrap() as u64
}

async fn a_copy_is_begun_again(world: World) {
    let (cluster, mut client) = start(&world, 2).await;
    run(&cluster, 1, GRANT).await;
    // The second copy is for a slot that has been read, and has an earlier copy on record.
    for _ in 0..2 {
        run(&cluster, 1, &increment(1)).await;
        compare(&cluster, &mut client).await;
        assert!(world.runtime().timeout(3 * SECOND, client.follow(1, u64::MAX)).await.is_err());
        run(&cluster, 1, &increment(2)).await;
        let present = present_position(&cluster).await;
        let first = position_after(&cluster, 1, &COPY).await;
        assert!(first >= present, "a first attempt is sent back");
        run(&cluster, 1, &increment(3)).await;
        cluster.nodes().iter().for_each(|it| drop(it.restart()));
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        assert_eq!(position_after(&cluster, 2, &COPY).await, first, "it passes over a change");
    }
}

#[test]
fn a_copy_that_is_begun_again_reads_on_from_its_first_attempt() {
    simulate(0..2, a_copy_is_begun_again);
    catch_bug_by(
        Bug("CopyForgetsItsFirstAttempt"),
        &["passes over a change"],
        0..1,
        a_copy_is_begun_again,
    );
}

#[test]
fn only_a_copy_is_sent_back_and_its_slot_lets_it_start_there() {
    simulate(0..1, async |world: World| {
        let (cluster, mut client) = start(&world, 2).await;
        client.drop_slot(1).await.unwrap();
        let is_sent_back = async |statements: &[&str]| {
            run(&cluster, 1, &increment(1)).await;
            let present = present_position(&cluster).await;
            position_after(&cluster, 2, statements).await < present
        };
        // This slot has exported its snapshot, so its first attempt began at its start.
        client.begin(1, 2).await.unwrap();
        assert!(!is_sent_back(&COPY).await, "its role has not been set up");
        run(&cluster, 1, GRANT).await;
        assert!(is_sent_back(&COPY).await);
        let (pays, at_once) = (increment(2), COPY[1..].join("; "));
        for other in [
            &["SET application_name = 'Debezium General'", POSITION][..],
            &["BEGIN", POSITION, POSITION],
            &["BEGIN", IDENTIFIER, POSITION],
            &["BEGIN", POSITION, IDENTIFIER, &pays, POSITION],
            &[&at_once],
        ] {
            assert!(!is_sent_back(other).await, "{other:?}");
        }
        client.drop_slot(1).await.unwrap();
        run(&cluster, 1, "SELECT FROM pg_create_logical_replication_slot('f', 'pgoutput')").await;
        let bare = "CREATE_REPLICATION_SLOT bare LOGICAL pgoutput (SNAPSHOT 'nothing')";
        conclave_follower::query(&mut client.connect(1).await.unwrap(), bare).await.unwrap();
        assert!(!is_sent_back(&COPY).await);
        assert!(may_start(&cluster, "f", position_after(&cluster, 1, &COPY).await).await);
    });
}
