//! Disks die for good under a whole database, and no operator acts.

use conclave_cluster::View;
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{Process, World, catch_bug, simulate};
use conclave_types::{BLOCK_SIZE, DiskId};

use crate::drains::{Clients, ask, connect, start_as};
use crate::files::inside;
use crate::one_bad_disk::{blocks_of, is_page};
use crate::run::{PATIENCE, SECOND};

async fn start(world: &World, disks: u16) -> SimulatedCluster {
    world.heal();
    let layout = Layout { disks, ..Layout::default() };
    start_as(world, layout, |settings| settings.storage.copy_patience = Some(12 * SECOND)).await
}

fn view(cluster: &SimulatedCluster) -> View {
    View::clone(&cluster.stack(1).unwrap().membership.view())
}

#[test]
fn a_majority_of_the_first_vote_disks_die_one_by_one_and_then_a_mirror_of_one() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 10).await;
        let (clients, first) = (Clients::start(&cluster), view(&cluster));
        let mut victims = Vec::from_iter(first.vote_disks().take(3));
        let pair = first.mirror_sets.iter().find(|pair| pair.contains(&victims[0])).unwrap();
        victims.extend(pair);
        for disk in &victims {
            cluster.disk(disk.0).kill();
            let is_repaired =
                |it: View| !it.disks[disk].vote && !it.mirror_sets.concat().contains(disk);
            world.until(PATIENCE, || is_repaired(view(&cluster))).await;
            cluster.drive(disk.0).wipe();
        }
        assert_eq!(view(&cluster).members, first.members);
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        clients.finish(&cluster).await;
    });
}

/// Zeros pass for pages that were never written, so only the marks show what the disk that is left has lost.
async fn lose_writes_beside_an_absent_disk(world: World) {
    let cluster = start(&world, 6).await;
    inside(cluster.stack(1).unwrap(), |it| async move { it.pages.checkpoint().await }).await;
    let holds_rows = |(_, block): &(u64, bytes::Bytes)| {
        is_page(block) && block.windows(6).any(|it| it == b"counts")
    };
    let pages_on =
        |disk: DiskId| Vec::from_iter(blocks_of(cluster.drive(disk.0)).filter(holds_rows));
    let pair =
        view(&cluster).mirror_sets.into_iter().find(|it| !pages_on(it[0]).is_empty()).unwrap();
    cluster.disk(pair[1].0).kill();
    pages_on(pair[0])
        .iter()
        .for_each(|(at, _)| cluster.drive(pair[0].0).poke(*at, &[0; BLOCK_SIZE]));
    world.sleep(30 * SECOND).await;
    assert!(world.probe_count("storage: an absent disk may have the last sound copy") > 0);
    world.heal_and_demand(PATIENCE, cluster.whole()).await;
    let check = inside(cluster.stack(1).unwrap(), |it| async move { it.pages.check(false).await });
    let is_lost = |it: &conclave_pages::Problem| it.flaw == conclave_pages::Flaw::Outdated;
    assert!(
        !check.await.unwrap().unwrap().problems.iter().any(is_lost),
        "the last copy was given up"
    );
    cluster.nodes().iter().for_each(Process::kill);
    // They start at once. The wait is only for their old lives to be gone.
    world.heal_and_demand(PATIENCE, world.sleep(SECOND)).await;
    world.within(PATIENCE, cluster.whole()).await;
    let mut connection = connect(&cluster, 1).await.unwrap();
    assert_eq!(ask(&mut connection, "SELECT sum(n) FROM counts").await.error, None);
}

#[test]
fn a_disk_keeps_the_pages_that_its_mirror_has_lost_however_long_it_is_away() {
    simulate(0..3, lose_writes_beside_an_absent_disk);
    let failure = catch_bug(Bug("TimerGivesUpLastCopy"), 0..3, lose_writes_beside_an_absent_disk);
    assert!(failure.contains("the last copy was given up"), "{failure}");
}

#[test]
#[should_panic(expected = "the repair waits for the load")]
fn known_issue_a_repair_does_not_wait_for_an_open_load() {
    simulate(0..1, async |world| {
        let cluster = start(&world, 6).await;
        let mut loader = connect(&cluster, 1).await.unwrap();
        let load = |range| {
            format!(
                "INSERT INTO loaded SELECT n, sha512(n::text::bytea) FROM generate_series({range}) n"
            )
        };
        let runs = async || {
            let list = inside(cluster.stack(1).unwrap(), |it| async move { it.group.list().await });
            let mut files = list.await.unwrap().unwrap();
            files.retain(|it| it.name.starts_with(conclave_storage::RUN_FILE_PREFIX));
            files
        };
        let create = "CREATE TABLE loaded (id int PRIMARY KEY, noise bytea)";
        assert_eq!(ask(&mut loader, &format!("{create}; {}", load("1, 40000"))).await.error, None);
        world.sleep(5 * SECOND).await;
        let before = runs().await;
        assert_eq!(ask(&mut loader, &format!("BEGIN; {}", load("40001, 70000"))).await.error, None);
        let new = runs().await.into_iter().find(|it| before.iter().all(|old| old.name != it.name));
        let disk = new.unwrap().extents().next().unwrap()[0].disk;
        cluster.disk(disk.0).kill();
        world.sleep(60 * SECOND).await;
        let waits = world.probe_count("storage: an absent disk may have the last sound copy");
        assert_eq!(waits, 0, "the repair waits for the load");
    });
}
