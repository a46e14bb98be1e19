//! Members that are well, but loading much or still cold.

use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::drains::{ask, connect, start_as};
use crate::run::{MILLISECOND, PATIENCE, SECOND};

/// What is over half of a cache is loaded into runs, and anything less into leaves.
async fn start(world: &World, cache_bytes: u64) -> SimulatedCluster {
    world.heal();
    let layout = Layout { instances: 3, disks: 6, ..Layout::default() };
    let cluster = start_as(world, layout, |settings| {
        (settings.cluster, settings.storage, settings.pages) = Default::default();
        settings.routing = Default::default();
        settings.transaction.runs = Default::default();
        settings.pages.cache_bytes = cache_bytes;
        settings.pages.redo.capacity_bytes = 4 << 20;
    })
    .await;
    let create = "CREATE TABLE past (id bigint PRIMARY KEY, filler text)";
    assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), create).await.error, None);
    cluster
}

/// Through instance 3.
async fn load(cluster: &SimulatedCluster, rows: u32) {
    let load = format!(
        "INSERT INTO past SELECT 2 * i, repeat(md5(i::text), 8) FROM generate_series(1, {rows}) i"
    );
    let mut client = connect(cluster, 3).await.unwrap();
    let loader = cluster.stack(3).unwrap().membership.me();
    let reply = cluster.world.within(PATIENCE, client.query(&[load.into()])).await;
    assert!(cluster.stack(1).unwrap().membership.view().contains(loader), "the loader was evicted");
    assert_eq!(reply.unwrap().error, None);
}

async fn a_load_fills_its_link(world: World) {
    let cluster = start(&world, [4 << 20, 32 << 20][world.seed() as usize % 2]).await;
    world.sleep(10 * SECOND).await;
    let epoch = cluster.stack(1).unwrap().membership.epoch();
    world.limit_link_speed(&cluster.node(3), [1_000_000, 3_000_000][world.seed() as usize % 2]);
    load(&cluster, 20_000).await;
    assert_eq!(cluster.stack(1).unwrap().membership.epoch(), epoch, "a disk was blamed");
}

#[test]
fn an_instance_whose_own_load_fills_its_link_is_not_evicted() {
    simulate(0..2, a_load_fills_its_link);
    catch_bug_by(Bug("LoadIsNoExcuse"), &["was evicted"], 0..1, a_load_fills_its_link);
}

#[test]
fn a_newcomer_is_cold_until_it_has_the_filters_that_nobody_has_asked_it_for() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 4 << 20).await;
        load(&cluster, 20_000).await;
        assert!(!cluster.stack(1).unwrap().compactor.is_cold());
        let old = cluster.stack(3).unwrap().membership.me();
        drop(cluster.node(3).restart());
        let newcomer = || cluster.stack(3).filter(|it| it.membership.me() != old);
        while newcomer().is_none() {
            world.sleep(MILLISECOND).await;
        }
        let stack = newcomer().unwrap();
        assert!(stack.compactor.is_cold());
        world.until(3 * SECOND, || !stack.compactor.is_cold()).await;
        let manifests = stack.database.known_manifests();
        assert!(
            !manifests.is_empty() && stack.database.runs().statistics().resident_bytes > 10_000
        );

        let mut client = connect(&cluster, 3).await.unwrap();
        let before = stack.database.runs().statistics().reads;
        for id in (1..2000).step_by(20) {
            let absent = format!("SELECT 1 FROM past WHERE id = {id}");
            assert_eq!(ask(&mut client, &absent).await.error, None);
        }
        assert!(stack.database.runs().statistics().reads < before + 10);
    });
}

const MONITOR: &str = "node3:9000";

/// The status and the text with which instance 3 answers `/ready`, if it listens.
async fn readiness(world: &World) -> Option<(String, String)> {
    let mut stream = world.runtime().connect(MONITOR).await.ok()?;
    let mut answer = String::new();
    stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n").await.ok()?;
    stream.read_to_string(&mut answer).await.ok()?;
    let (head, body) = answer.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.into(), body.trim().into()))
}

#[test]
fn a_newcomer_tells_a_load_balancer_that_it_is_warming_up_and_serves_meanwhile() {
    simulate(0..2, |world| async move {
        let mut cluster = start(&world, 4 << 20).await;
        load(&cluster, 20_000).await;
        let answer = |status: &str, text: &str| Some((status.to_owned(), text.to_owned()));
        let (ready, warming) = (answer("200", "ready"), answer("503", "warming up"));
        cluster.deployment.config.instances[2].monitor =
            Some(MONITOR.to_owned().try_into().unwrap());
        cluster.restart_with(3, |_| {});
        let deadline = world.elapsed() + 20 * SECOND;
        let next_other_than = async |passing: &[Option<(String, String)>]| loop {
            world.sleep(MILLISECOND).await;
            let now = readiness(&world).await;
            assert!(world.elapsed() < deadline, "it stays {now:?}");
            if !passing.contains(&now) {
                return now;
            }
        };
        assert_eq!(next_other_than(&[None, answer("503", "joining")]).await, warming);
        let mut client = connect(&cluster, 3).await.unwrap();
        assert_eq!(ask(&mut client, "SELECT 1 FROM past WHERE id = 2").await.error, None);
        assert_eq!(readiness(&world).await, warming);
        assert_eq!(next_other_than(std::slice::from_ref(&warming)).await, ready);
        assert!(cluster.stack(3).unwrap().database.runs().statistics().resident_bytes > 10_000);
    });
}
