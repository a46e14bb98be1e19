//! A report goes on while other instances come and go.

use conclave_instance::Stop;
use conclave_instance::testing::SimulatedCluster;
use conclave_simulator::{World, simulate};

use crate::connection::Connection;
use crate::drains::{ask, code, connect, increment, start_with};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

const BEGIN: &str = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
const SUM: &str = "SELECT sum(n)::int FROM counts";

async fn start(world: &World) -> SimulatedCluster {
    let cluster = start_with(world, 3, |_| {}).await;
    world.heal();
    cluster
}

async fn begin_report(cluster: &SimulatedCluster, instance: u16) -> Connection {
    let mut report = connect(cluster, instance).await.unwrap();
    assert_eq!(ask(&mut report, &format!("{BEGIN}; {SUM}")).await.error, None);
    report
}

/// At this level the row is changed where the client is, and not on the hub.
async fn write_through(connection: &mut Connection) {
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM counts WHERE id = 0";
    for text in [begin, &increment(5), "COMMIT"] {
        assert_eq!(ask(connection, text).await.error, None);
    }
}

async fn assert_goes_on(report: &mut Connection) {
    let reply = ask(report, SUM).await;
    assert_eq!(code(&reply), None, "the report has ended");
    assert_eq!(reply.results.concat(), [[0]]);
}

#[test]
#[should_panic(expected = "the report has ended")]
fn known_issue_a_report_outlasts_the_heir_of_a_drained_instance() {
    simulate(0..8, async |world| {
        let cluster = start(&world).await;
        let mut writer = connect(&cluster, 3).await.unwrap();
        let (_first, mut second) =
            (begin_report(&cluster, 1).await, begin_report(&cluster, 2).await);
        write_through(&mut writer).await;
        drop(writer);
        world.within(PATIENCE, cluster.stop(3, Stop::Drain)).await;
        world.sleep(3 * SECOND).await;
        cluster.node(1).kill();
        assert_goes_on(&mut second).await;
    });
}

#[test]
#[should_panic(expected = "the report has ended")]
fn known_issue_a_report_outlasts_an_instance_that_dies_as_it_starts() {
    simulate(0..8, async |world| {
        let cluster = start(&world).await;
        world.within(PATIENCE, cluster.stop(3, Stop::Drain)).await;
        let mut report = begin_report(&cluster, 1).await;
        world.sleep(2 * SECOND).await;
        cluster.node(3).restart();
        let mut writer = loop {
            match connect(&cluster, 3).await {
                Ok(connection) => break connection,
                Err(_) => world.sleep(MILLISECOND).await,
            }
        };
        write_through(&mut writer).await;
        cluster.node(3).kill();
        assert_goes_on(&mut report).await;
    });
}
