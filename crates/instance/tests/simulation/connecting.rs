//! Where a client connects changes only speed.

use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_types::Level;
use futures::future::join;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::connection::Connection;
use crate::drains::{ask, code, connect, increment, start_with};
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::switchovers::query;

fn hub_address(cluster: &SimulatedCluster, instance: u16) -> String {
    let config = &cluster.deployment.config.instances[usize::from(instance) - 1];
    config.hub_sql.as_ref().unwrap().to_string()
}

/// Demands that just one of these instances takes a login at the hub's port, and that it is the hub.
async fn connect_to_hub(cluster: &SimulatedCluster, instances: &[u16]) -> (u16, Connection) {
    cluster.world.sleep(2 * SECOND).await;
    let (runtime, mut opened) = (cluster.world.runtime(), Vec::new());
    for &instance in instances {
        let address = hub_address(cluster, instance);
        let connection = Connection::open_at(&runtime, &cluster.deployment, &address, 0).await;
        opened.extend(connection.map(|it| (instance, it)));
    }
    let hub = cluster.stack(instances[0]).unwrap().router.statistics().hub.unwrap().node.0;
    assert_eq!(Vec::from_iter(opened.iter().map(|it| it.0)), [hub]);
    opened.remove(0)
}

async fn pay_in_steps(connection: &mut Connection) {
    for sql in ["BEGIN", &increment(1), &increment(2), "COMMIT"] {
        assert_eq!(ask(connection, sql).await.error, None);
    }
}

/// The code with which a sleep of a second ends, if `key` is sent to `address` meanwhile.
async fn cancel_sleep(
    world: &World,
    connection: &mut Connection,
    address: &str,
    key: &[u8],
) -> Option<String> {
    let cancel = async {
        world.sleep(200 * MILLISECOND).await;
        let mut stream = world.runtime().connect(address).await.unwrap();
        stream.write_all(&[&[0, 0, 0, 16, 4, 210, 22, 46], key].concat()).await.unwrap();
        assert!(stream.read_u8().await.is_err(), "a cancel request has no answer");
    };
    code(&join(ask(connection, "SELECT FROM pg_sleep(1)"), cancel).await.0).map(String::from)
}

#[test]
fn the_hubs_port_follows_the_hub_and_old_connections_go_on() {
    // In the last, the hub hands its role on just before a login.
    simulate([0, 1, 2, 3, 4, 5, 509], async |world: World| {
        let cluster = &start_with(&world, 3, |it| it.routing.forwarding = true).await;
        let (first, mut old) = connect_to_hub(cluster, &[1, 2, 3]).await;
        pay_in_steps(&mut old).await;
        cluster.node(first).pause();
        world.sleep(5 * SECOND).await;
        let others = Vec::from_iter((1..=3).filter(|&it| it != first));
        let (_, mut new) = connect_to_hub(cluster, &others).await;
        pay_in_steps(&mut new).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_ne!(connect_to_hub(cluster, &[1, 2, 3]).await.0, first);

        pay_in_steps(&mut old).await;
        let (address, key) = (hub_address(cluster, first), old.cancel_key.clone());
        assert_eq!(cancel_sleep(&world, &mut old, &address, &key).await.unwrap(), "57014");
        assert_eq!(query(cluster, first, "SELECT sum(n)::bigint FROM counts").await, [6]);
    });
}

async fn cancel_elsewhere(world: World) {
    let level = [Level::V0_6, Level::V0_5][world.seed() as usize % 2];
    let cluster = &start_with(&world, 3, |it| it.cluster.first_level = level).await;
    let address = &cluster.deployment.config.instances[0].sql.to_string();
    let connection = &mut connect(cluster, 2).await.unwrap();
    let mut key = connection.cancel_key.clone();
    let ending = cancel_sleep(&world, connection, address, &key).await;
    assert_eq!(ending.as_deref(), (level == Level::V0_6).then_some("57014"));
    key[7] ^= 1;
    assert_eq!(
        cancel_sleep(&world, connection, address, &key).await,
        None,
        "a stranger has cancelled it"
    );
    assert_eq!(cancel_sleep(&world, connection, address, &[0xff; 8]).await, None);
}

#[test]
fn a_cancel_request_works_at_any_instance_but_only_with_its_secret() {
    simulate(0..4, cancel_elsewhere);
    catch_bug_by(Bug("CancelNeedsNoSecret"), &["a stranger"], 0..1, cancel_elsewhere);
}
