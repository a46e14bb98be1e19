//! How long the survivors' clients wait when instances die, come back or start, with the timings of production.
//! The simulator counts round trips and timers exactly, and processor time not at all.

use std::time::Duration;

use conclave_instance::Stop;
use conclave_instance::testing::SimulatedCluster;
use conclave_routing::WarmSparePolicy;
use conclave_simulator::{LinkQuality, Process, World, simulate};

use crate::drains::{ask, connect, start_with};
use crate::lasting::write_everywhere;
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::stalls::longest_wait;

const ALL: [u16; 5] = [1, 2, 3, 4, 5];

/// Every other seed has standbys.
async fn start(world: &World) -> SimulatedCluster {
    start_with_cache(world, 16 << 20).await
}

async fn start_with_cache(world: &World, cache_bytes: u64) -> SimulatedCluster {
    world.heal();
    let cluster = start_with(world, ALL.len() as u16, |settings| {
        (settings.cluster, settings.storage, settings.pages) = Default::default();
        (settings.transaction, settings.routing) = Default::default();
        settings.pages.cache_bytes = cache_bytes;
        settings.pages.redo.capacity_bytes = 16 << 20;
        settings.routing.standby =
            [WarmSparePolicy::Never, WarmSparePolicy::Always][world.seed() as usize % 2];
    })
    .await;
    longest_wait(&cluster, &ALL, world.sleep(7 * SECOND)).await;
    cluster
}

fn hub_of(cluster: &SimulatedCluster) -> u16 {
    cluster.stack(1).unwrap().router.statistics().hub.unwrap().node.0
}

fn assert_within(wait: Duration, millis: u32) {
    println!("the longest wait was {wait:?}");
    assert!(wait <= millis * MILLISECOND, "a client waited for {wait:?}");
}

#[test]
fn the_death_of_the_hub_and_then_of_its_heir_each_cost_half_a_second_and_a_rejoin_a_tenth() {
    const GAPS: [u32; 3] = [250, 1000, 4000];
    simulate(0..2 * GAPS.len() as u64, |world| async move {
        let (cluster, mut dead) = (start(&world).await, Vec::new());
        let deaths = async {
            for gap in [GAPS[world.seed() as usize / 2 % GAPS.len()], 2000] {
                world.until(SECOND, || !dead.contains(&hub_of(&cluster))).await;
                dead.push(hub_of(&cluster));
                cluster.node(hub_of(&cluster)).kill();
                world.sleep(gap * MILLISECOND).await;
            }
        };
        assert_within(longest_wait(&cluster, &[1, 2], deaths).await, 500);
        let rejoin = async {
            world.heal_and_demand(PATIENCE, cluster.whole()).await;
            world.sleep(SECOND).await;
        };
        assert_within(longest_wait(&cluster, &[1, 2], rejoin).await, 100);
    });
}

/// The spare is ready, and then its machine becomes late, though not enough to be evicted.
#[test]
fn a_member_that_is_well_succeeds_the_hub_before_one_that_ails() {
    simulate([1, 3], |world| async move {
        let cluster = start(&world).await;
        let spare = || cluster.stack(1).unwrap().router.statistics().standby.map(|it| it.node.0);
        assert_eq!((hub_of(&cluster), spare()), (5, Some(4)));
        for disk in cluster.disks() {
            let delay = 11 * MILLISECOND..12 * MILLISECOND;
            world.set_link_quality(&cluster.node(4), &disk, LinkQuality { delay, loss: 0.0 });
        }
        world.until(3 * SECOND, || spare() == Some(3)).await;
        let death = async {
            world.sleep(10 * MILLISECOND).await;
            cluster.node(5).kill();
            world.sleep(4 * SECOND).await;
        };
        assert_within(longest_wait(&cluster, &[1, 2], death).await, 500);
        assert_eq!((hub_of(&cluster), spare()), (3, Some(2)));
        assert!(cluster.stack(3).unwrap().pages.statistics().rebuilt_pages > 0);
        assert_eq!(cluster.stack(4).unwrap().pages.statistics().rebuilt_pages, 0);
    });
}

async fn the_hubs_machine_falls_silent(cluster: &SimulatedCluster) {
    let (world, view) = (&cluster.world, cluster.stack(1).unwrap().membership.view());
    // Half of the disks, with one of the three votes.
    let disks =
        view.mirror_sets.iter().filter_map(|pair| pair.iter().min_by_key(|it| view.disks[it].vote));
    let disks = disks.map(|disk| cluster.disk(disk.0));
    let silence = async {
        world.sleep(2 * SECOND).await;
        disks.chain([cluster.node(hub_of(cluster))]).for_each(|it| it.pause());
        world.sleep(3 * SECOND).await;
    };
    assert_within(longest_wait(cluster, &[1, 2].repeat(6), silence).await, 1000);
}

#[test]
fn a_busy_hub_that_falls_silent_together_with_some_disks_costs_a_second() {
    simulate(
        0..4,
        |world| async move { the_hubs_machine_falls_silent(&start(&world).await).await },
    );
}

#[test]
fn so_does_one_whose_rows_do_not_fit_its_cache() {
    simulate([0, 2], |world| async move {
        let cluster =
            start_with_cache(&world, conclave_pages::Settings::cache_bytes_for(128)).await;
        let swell = "UPDATE counts SET filler = repeat('x', 1500)";
        assert_eq!(ask(&mut connect(&cluster, 1).await.unwrap(), swell).await.error, None);
        longest_wait(&cluster, &[1, 2].repeat(6), world.sleep(8 * SECOND)).await;
        assert_eq!(cluster.stack(1).unwrap().router.statistics().standby, None, "the rows fit");
        the_hubs_machine_falls_silent(&cluster).await;
    });
}

#[test]
fn any_other_machine_that_falls_silent_costs_two_seconds_and_a_half() {
    simulate(0..6, |world| async move {
        let cluster = start(&world).await;
        let (hub, view) = (hub_of(&cluster), cluster.stack(1).unwrap().membership.view());
        let victim = [view.control.node.0, 3, 4][world.seed() as usize / 2 % 3];
        assert_ne!(victim, hub);
        let silence = async {
            world.sleep(2 * SECOND).await;
            cluster.node(victim).pause();
            cluster.disk(view.vote_disks().next().unwrap().0).pause();
            world.sleep(4 * SECOND).await;
        };
        assert_within(longest_wait(&cluster, &[2, hub].repeat(6), silence).await, 2500);
    });
}

#[test]
fn a_drain_of_the_hub_costs_a_tenth_of_a_second() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        let drain = async {
            world.within(PATIENCE, cluster.stop(hub_of(&cluster), Stop::Drain)).await;
            world.sleep(SECOND).await;
        };
        assert_within(longest_wait(&cluster, &[1, 2], drain).await, 100);
    });
}

#[test]
fn rows_are_written_within_three_seconds_of_the_start_after_a_power_cut() {
    simulate(0..2, |world| async move {
        let cluster = start(&world).await;
        [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::cut_power);
        world.sleep(SECOND).await;
        let started = world.elapsed();
        world.heal_and_demand(PATIENCE, write_everywhere(&cluster)).await;
        assert_within(world.elapsed() - started, 3000);
    });
}

/// The machines are 3 ms apart, and so busy that a task waits for up to `lag`. Without that, all targets are met.
async fn start_apart(world: &World, service: Duration, lag: Duration) -> SimulatedCluster {
    let cluster = start(world).await;
    world.configure(|settings| settings.link.delay = MILLISECOND..2 * MILLISECOND);
    let speed =
        conclave_simulator::DeviceSpeed { service, latency: MILLISECOND / 10..2 * MILLISECOND };
    (1..=4).for_each(|disk| cluster.drive(disk).set_speed(speed.clone()));
    cluster.nodes().iter().for_each(|node| node.overload(lag));
    cluster
}

/// Slow devices stand for many pages.
#[test]
#[should_panic(expected = "a client waited")]
fn known_issue_the_death_of_a_hub_with_many_changed_pages_and_no_standby_costs_half_a_second() {
    simulate([0, 2], |world| async move {
        let cluster = start_apart(&world, 2 * MILLISECOND, 5 * MILLISECOND).await;
        let mut client = connect(&cluster, hub_of(&cluster)).await.unwrap();
        for first in (1000..5000).step_by(100) {
            let rows = format!(
                "INSERT INTO counts SELECT {first} + i, 0, repeat('x', 1500) FROM generate_series(1, 100) i"
            );
            assert_eq!(ask(&mut client, &rows).await.error, None);
        }
        let death = async {
            cluster.node(hub_of(&cluster)).kill();
            world.sleep(3 * SECOND).await;
        };
        assert_within(longest_wait(&cluster, &[1, 2], death).await, 500);
    });
}

#[test]
#[should_panic(expected = "a client waited")]
fn known_issue_between_machines_a_busy_hub_that_falls_silent_costs_a_second() {
    simulate(0..2, |world| async move {
        let cluster = start_apart(&world, MILLISECOND / 100, 10 * MILLISECOND).await;
        // With fewer clients it would not count as busy.
        longest_wait(&cluster, &[1, 2].repeat(60), world.sleep(2 * SECOND)).await;
        the_hubs_machine_falls_silent(&cluster).await;
    });
}

#[test]
#[should_panic(expected = "a client waited")]
fn known_issue_between_machines_a_drain_of_a_busy_hub_costs_a_tenth_of_a_second() {
    simulate(0..2, |world| async move {
        let cluster = start_apart(&world, MILLISECOND / 100, 5 * MILLISECOND).await;
        let drain = async {
            world.sleep(2 * SECOND).await;
            world.within(PATIENCE, cluster.stop(hub_of(&cluster), Stop::Drain)).await;
            world.sleep(SECOND).await;
        };
        assert_within(longest_wait(&cluster, &[1, 2].repeat(6), drain).await, 100);
    });
}
