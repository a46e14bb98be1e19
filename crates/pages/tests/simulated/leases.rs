//! Leases, with either end dying at any step.

use std::time::Duration;

use conclave_pages::testing::Setup;
use conclave_pages::{Event, Observation, PageId};
use conclave_runtime::Bug;
use conclave_simulator::{LinkQuality, Mayhem, World, catch_bug, simulate};

use crate::common::leasing::lease;
use crate::rig::{Rig, SECOND};
use crate::scenarios::{change, quiet};

#[test]
fn a_tenant_changes_a_page_without_locking_reading_or_writing_it() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        let tenant = rig.life(2).layers.membership().me();
        rig.on(1, |pages, _| async move {
            lease(&pages, tenant, &[PageId(0)]).await.unwrap();
            assert!(pages.read(PageId(0)).is_none());
            pages.checkpoint().await.unwrap();
        })
        .await;
        world.sleep(SECOND).await;
        rig.on(2, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
        let [lessor, tenant] = [1, 2].map(|node| rig.life(node).layers.statistics());
        assert_eq!((tenant.leases_in, tenant.cached_pages, tenant.lock_requests), (1, 0, 0));
        assert_eq!((tenant.pages_read, tenant.pages_written), (0, 0));
        assert!(lessor.pages_written > 0 && rig.workload.acknowledged() > 0);
        rig.verify_on(3).await;
    });
}

/// Whoever relies on having been a member since a page came must notice these too.
#[test]
fn a_page_arrives_at_both_ends_of_its_lease() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        let [lessor, tenant] = [1, 2].map(|node| rig.life(node).layers);
        let to = tenant.membership().me();
        change(&rig, 1, PageId(0)).await.unwrap();
        let before = [lessor.arrivals(), tenant.arrivals()];
        rig.on(1, |pages, _| async move { lease(&pages, to, &[PageId(0)]).await.unwrap() }).await;
        world.sleep(SECOND).await;
        assert!(lessor.arrivals() > before[0] && tenant.arrivals() > before[1]);
    });
}

async fn random_faults(world: World) {
    let rig = Rig::varied(&world).await;
    rig.start_leasing();
    let victims = [rig.cluster.nodes(), rig.cluster.disks()].concat();
    Mayhem::new(&victims).run(&world, 10 * SECOND).await;
    rig.heal_and_verify().await;
}

/// Kills a node, and at times a second, within moments of a change to any page, amid checkpoints.
async fn deaths_amid_leases(world: World) {
    let rig = Rig::varied(&world).await;
    rig.start_leasing();
    rig.set_storm(true);
    let (changed, mut changes) = tokio::sync::mpsc::channel(1);
    world.observe(move |_, observation: &Observation| {
        if matches!(observation.event, Event::Changed { .. }) {
            let _ = changed.try_send(());
        }
    });
    for _ in 0..6 {
        world.sleep(world.random_duration(Duration::ZERO..SECOND / 2)).await;
        if let Some(life) = rig.cluster.life(1).filter(|_| world.chance(0.5)) {
            life.runtime.clone().spawn(async move { drop(life.layers.checkpoint().await) });
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 20)).await;
        }
        let _ = changes.try_recv();
        let _ = world.runtime().timeout(SECOND, changes.recv()).await;
        for _ in 0..world.random_in(1..3) {
            let scale = Duration::from_micros(100 << world.random_in(0..9));
            world.sleep(world.random_duration(Duration::ZERO..scale)).await;
            drop(world.choose(&rig.cluster.nodes()).restart());
        }
    }
    rig.set_storm(false);
    rig.heal_and_verify().await;
}

/// The tenant's log is so slow that its changes are not durable when the lessor's pages are recovered.
async fn lessor_dies_before_a_slow_tenant(world: World) {
    let rig = quiet(&world, Setup::small(100)).await;
    let tenant = rig.life(2).layers.membership().me();
    let quality = LinkQuality { delay: SECOND / 3..SECOND / 2, loss: 0.0 };
    change(&rig, 2, PageId(48)).await.unwrap();
    let nodes = rig.cluster.nodes();
    world.set_link_quality(&nodes[1], world.choose(&rig.cluster.disks()), quality);
    rig.on(3, |pages, _| async move {
        lease(&pages, tenant, &[PageId(0), PageId(16), PageId(32)]).await.unwrap();
    })
    .await;
    world.sleep(world.random_duration(Duration::ZERO..SECOND / 20)).await;
    nodes[2].kill();
    world.sleep(5 * SECOND).await;
    rig.verify_on(1).await;
}

#[test]
fn leases_lose_nothing_when_nodes_and_disks_fail() {
    simulate(0..12, random_faults).assert_reached(&["pages: a lease was refused"]);
}

#[test]
fn either_end_of_a_lease_may_die_at_any_step() {
    simulate(0..12, deaths_amid_leases).assert_reached(&[
        "pages: a leased page's changes were found in a dead log",
        "pages: a new generation ended a lease",
        "pages: a lease ran out",
    ]);
    simulate(0..8, lessor_dies_before_a_slow_tenant);
}

#[test]
fn forgetting_a_dead_tenants_changes_is_caught() {
    catch_bug(Bug::ForgetTenantsChanges, 0..100, deaths_amid_leases);
}

#[test]
fn recovering_ahead_of_a_tenants_log_is_caught() {
    catch_bug(Bug::LeasePastCensus, 0..100, lessor_dies_before_a_slow_tenant);
}
