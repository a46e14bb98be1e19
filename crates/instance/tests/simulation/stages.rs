//! The stages of a failover, each within a budget of simulated time. That counts round trips, timers and
//! the bytes on each link, and no processor time. The budgets may only tighten; journal/decisions/891 has
//! the figures behind them.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_cluster::{Rule, Stage};
use conclave_instance::failover::Failover;
use conclave_instance::testing::SimulatedCluster;
use conclave_routing::WarmSparePolicy;
use conclave_runtime::{Bug, Watched};
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_types::Level;
use futures::future::join_all;

use crate::drains::{self, ask, connect, increment, start_with};
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::stalls::hub_of;

/// Of 1,500 bytes each, so that the load changes thousands of pages.
const ROWS: u64 = 6000;
const CLIENTS: u16 = 32;

/// Bytes a second, each way, for each instance and each disk server.
const WIDE: u64 = 1_250_000_000;
const NARROW: u64 = 40_000_000;

/// Milliseconds from the kill until the last survivor has reached each stage, in the four [`CASES`].
const BUDGETS: [(Stage, [u32; 4]); 11] = [
    (Stage::Suspected, [20, 20, 20, 20]),
    (Stage::Decided, [40, 40, 40, 40]),
    (Stage::Fenced, [48, 48, 48, 48]),
    (Stage::Routed, [48, 48, 48, 48]),
    (Stage::LocksRebuilt, [52, 52, 52, 52]),
    (Stage::Sealed, [80, 180, 80, 180]),
    (Stage::OutcomesKnown, [100, 210, 100, 210]),
    (Stage::PagesOpen, [110, 225, 160, 690]),
    (Stage::FirstCommit, [115, 230, 165, 700]),
    (Stage::MastersServe, [70, 70, 70, 70]),
    (Stage::PagesRebuilt, [125, 240, 180, 940]),
];

/// And for the longest wait of a survivor's client.
const WAIT_BUDGETS: [u32; 4] = [125, 245, 175, 780];

/// Whether the hub has a warm spare, and the speed of the links. The seeds take them in turn.
const CASES: [(bool, u64); 4] = [(true, WIDE), (true, NARROW), (false, WIDE), (false, NARROW)];

/// Four instances with the timings of production, and a table of many pages that are all on the disks.
async fn start(world: &World, has_spare: bool) -> SimulatedCluster {
    world.heal();
    let cluster = start_with(world, 4, |settings| {
        (settings.cluster, settings.storage, settings.pages) = Default::default();
        (settings.transaction, settings.routing) = Default::default();
        settings.pages.cache_bytes = 256 << 20;
        settings.pages.redo.capacity_bytes = 64 << 20;
        settings.routing.standby =
            if has_spare { WarmSparePolicy::Always } else { WarmSparePolicy::Never };
    })
    .await;
    let mut client = connect(&cluster, 4).await.unwrap();
    for last in (drains::ROWS..ROWS).step_by(100) {
        let rows = format!(
            "INSERT INTO counts SELECT {last} + i, 0, repeat('x', 1500) FROM generate_series(1, 100) i"
        );
        assert_eq!(ask(&mut client, &rows).await.error, None);
    }
    let checkpoint =
        |stack: conclave_instance::Stack| async move { stack.pages.checkpoint().await };
    crate::files::inside(cluster.stack(4).unwrap(), checkpoint).await.unwrap().unwrap();
    cluster
}

/// Updates rows through instances 1 and 2 while `event` lasts. Returns when each update began, and its wait.
async fn under_load(
    cluster: &SimulatedCluster,
    event: impl Future<Output = ()>,
) -> Vec<(Duration, Duration)> {
    let (world, is_over) = (&cluster.world, Watched::new(false));
    let client = async |number: u16| {
        let (mut connection, mut waits) = (connect(cluster, 1 + number % 2).await.unwrap(), vec![]);
        while !is_over.get() {
            let sent = world.elapsed();
            let reply = ask(&mut connection, &increment(world.random_in(2..ROWS))).await;
            assert_eq!(reply.error, None, "a survivor's client was refused");
            waits.push((sent, world.elapsed() - sent));
            world.sleep(10 * MILLISECOND).await;
        }
        waits
    };
    // Its row locks make the hub a master. An open transaction may fail with the hub.
    let locker = async {
        let mut connection = connect(cluster, 1).await.unwrap();
        while !is_over.get() {
            for sql in ["BEGIN", "SELECT FROM counts WHERE id = 1 FOR UPDATE", "ROLLBACK"] {
                ask(&mut connection, sql).await;
                world.sleep(20 * MILLISECOND).await;
            }
        }
    };
    let event = async {
        event.await;
        is_over.set(true);
    };
    let (waits, (), ()) = tokio::join!(biased; join_all((0..CLIENTS).map(client)), locker, event);
    waits.concat()
}

/// For each stage, the time from `killed_at` until the last survivor had reached it. Of the commits, the
/// heir's counts.
fn stages_since(cluster: &SimulatedCluster, killed_at: Duration) -> BTreeMap<Stage, Duration> {
    let mut latest = BTreeMap::new();
    for survivor in 1..=3 {
        let takeover = cluster.stack(survivor).unwrap().membership.last_takeover().unwrap();
        let began = cluster.world.elapsed() - takeover.age - killed_at;
        for (&stage, &at) in &takeover.stages {
            for earlier in stage.prerequisites() {
                let is_in_order = takeover.stages.get(earlier).is_some_and(|&it| it <= at);
                assert!(is_in_order, "{stage} came before {earlier}: {takeover:?}");
            }
            if stage != Stage::FirstCommit || survivor == hub_of(cluster) {
                let time: &mut Duration = latest.entry(stage).or_default();
                *time = (began + at).max(*time);
            }
        }
    }
    latest
}

async fn the_hub_is_killed(world: World) {
    let case = world.seed() as usize % CASES.len();
    let (has_spare, speed) = CASES[case];
    let cluster = start(&world, has_spare).await;
    world.configure(|settings| settings.link.delay = MILLISECOND..MILLISECOND);
    for machine in [cluster.nodes(), cluster.disks()].concat() {
        world.limit_link_speed(&machine, speed);
    }
    let mut killed_at = Duration::ZERO;
    let kill = async {
        world.sleep(4 * SECOND + world.random_duration(Duration::ZERO..SECOND / 4)).await;
        let ready_spare = || cluster.stack(1).unwrap().router.statistics().standby;
        world.until(20 * SECOND, || ready_spare().is_some() == has_spare).await;
        assert_eq!(hub_of(&cluster), 4);
        killed_at = world.elapsed();
        cluster.node(4).kill();
        world.sleep(2 * SECOND).await;
    };
    let waits = under_load(&cluster, kill).await;
    let felt = waits.iter().filter(|&&(sent, wait)| sent + wait > killed_at);
    let longest_wait = felt.clone().map(|&(_, wait)| wait).max().unwrap();
    let late = felt.filter(|&&(_, wait)| wait > 25 * MILLISECOND);
    let late_until = late.map(|&(sent, wait)| sent + wait - killed_at).max().unwrap_or_default();
    let stages = stages_since(&cluster, killed_at);
    println!("case {case}: {stages:?}, Wait: {longest_wait:?}, LateUntil: {late_until:?}");
    for (stage, budgets) in BUDGETS {
        let time = *stages.get(&stage).unwrap_or_else(|| panic!("nobody reached {stage}"));
        assert!(time <= budgets[case] * MILLISECOND, "{stage} is over its budget: {time:?}");
    }
    assert!(longest_wait <= WAIT_BUDGETS[case] * MILLISECOND, "a client waited {longest_wait:?}");
}

#[test]
fn each_stage_of_the_hubs_failover_comes_in_order_and_within_its_budget() {
    simulate(0..2 * CASES.len() as u64, the_hub_is_killed);
}

#[test]
fn rebuilding_one_page_at_a_time_is_caught() {
    let symptoms = ["pages rebuilt is over its budget"];
    catch_bug_by(Bug("RebuildPagesInTurn"), &symptoms, 0..CASES.len() as u64, the_hub_is_killed);
}

#[test]
fn status_shows_the_last_failover_once_the_upgrade_is_final() {
    simulate(0..2, |world| async move {
        world.heal();
        let level = [Level::V0_5, Level::V0_6][world.seed() as usize % 2];
        let cluster = start_with(&world, 3, |it| it.cluster.first_level = level).await;
        let last_failover = async || {
            Failover::collect(&world.runtime(), &cluster.deployment, &cluster.status().await).await
        };
        assert!(last_failover().await.is_none());
        cluster.node(2).kill();
        world.sleep(SECOND).await;
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        cluster.node(3).pause();
        world.sleep(5 * SECOND).await;
        let failover = last_failover().await;
        assert_eq!(failover.is_some(), level == Level::V0_6);
        let Some(Failover { evicted, instances, .. }) = failover else { return };
        let evicted = Vec::from_iter(evicted.iter().map(|it| (it.id.0, it.rule)));
        // Its links and its heartbeats on disk time out within a beat of each other.
        assert!(matches!(evicted[..], [(3, Some(Rule::Silent | Rule::Split))]), "{evicted:?}");
        let rebuilt = instances.iter().filter(|it| it.stages_ms.contains_key(&Stage::PagesRebuilt));
        assert_eq!(Vec::from_iter(rebuilt.map(|it| it.id.0)), [1, 2]);
    });
}
