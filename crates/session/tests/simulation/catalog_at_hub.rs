//! Changes of the catalog that the hub commits for their origin.

use std::pin::pin;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_session::Engine;
use conclave_simulator::{NetworkPath, World, catch_bug, catch_bug_by, simulate};
use conclave_transaction::testing::Cluster;
use futures::future::select;

use crate::connection::Connection;
use crate::{assert_sound, connect, start};

const SENT: &str = "routing: a change of the catalog was left to the hub";
const SECOND: Duration = Duration::from_secs(1);

struct Rig {
    cluster: Cluster<Engine>,
    /// The hub's, and another.
    nodes: [u16; 2],
    at_hub: Connection,
}

impl Rig {
    async fn start(world: &World) -> (Self, Connection) {
        world.configure(|it| it.buggify = false);
        let cluster = start(world, 2).await;
        let router = cluster.next_life(1).await.layers.router().clone();
        world.until(5 * SECOND, || router.statistics().hub.is_some()).await;
        world.sleep(SECOND).await;
        let hub = router.statistics().hub.unwrap().node.0;
        let (mut at_hub, mut changer) =
            (connect(&cluster, hub).await, connect(&cluster, 3 - hub).await);
        at_hub.run("CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)").await;
        // Or the first that it sends would be its reservation of identifiers.
        changer.run("CREATE TABLE earlier ()").await;
        world.sleep(SECOND).await;
        (Self { cluster, nodes: [hub, 3 - hub], at_hub }, changer)
    }

    /// The session ends while the hub has yet to get the change.
    async fn abandon(&self, world: &World, mut changer: Connection, text: &str) {
        changer.run("TABLE t").await;
        let ([hub, origin], before) =
            (self.nodes.map(|it| self.cluster.node(it)), world.probe_count(SENT));
        world.delay_path(&hub, &origin, NetworkPath::Mesh, SECOND / 5..SECOND / 4);
        let is_sent = world.until(20 * SECOND, || world.probe_count(SENT) > before);
        select(pin!(changer.run(text)), pin!(is_sent)).await;
        drop(changer);
        world.sleep(2 * SECOND).await;
        world.repair_network();
    }
}

async fn a_bad_row_comes_before_the_commit(world: World) {
    let (mut rig, mut changer) = Rig::start(&world).await;
    changer.run("BEGIN; ALTER TABLE t ADD CHECK (n > 0)").await;
    rig.at_hub.run("INSERT INTO t VALUES (2, 0)").await;
    assert!(changer.query("COMMIT").await.is_err(), "a row breaks its table's check");
}

#[test]
fn the_hub_checks_the_scans_of_a_change() {
    simulate(0..4, a_bad_row_comes_before_the_commit)
        .assert_reached(&["transaction: an exported scan was refuted"]);
    let bug = Bug("ImportIgnoresScans");
    catch_bug_by(bug, &["breaks its table's check"], 0..2, a_bad_row_comes_before_the_commit);
}

async fn a_new_table_is_left_in_doubt(world: World) {
    let (mut rig, changer) = Rig::start(&world).await;
    rig.abandon(&world, changer, "CREATE TABLE late (id int PRIMARY KEY)").await;
    assert_eq!(world.probe_count("transaction: a tree was reclaimed"), 0);
    assert_eq!(rig.at_hub.run("INSERT INTO late VALUES (7); TABLE late").await, "7");
    assert_sound(&rig.cluster, 1).await;
}

#[test]
fn a_table_that_the_hub_creates_late_has_its_tree() {
    simulate(0..4, a_new_table_is_left_in_doubt)
        .assert_reached(&["transaction: trees were left in doubt"]);
    catch_bug(Bug("TreesInDoubtAreReclaimed"), 0..2, a_new_table_is_left_in_doubt);
}

async fn a_table_that_was_in_doubt_is_dropped(world: World) {
    let (mut rig, changer) = Rig::start(&world).await;
    rig.abandon(&world, changer, "CREATE TABLE late (id int PRIMARY KEY)").await;
    rig.at_hub.run("DROP TABLE late").await;
    world.until(5 * SECOND, || world.probe_count("transaction: a tree was reclaimed") > 0).await;
    assert_sound(&rig.cluster, 1).await;
}

#[test]
fn a_table_that_the_hub_has_created_late_gives_its_space_back() {
    simulate(0..4, a_table_that_was_in_doubt_is_dropped)
        .assert_reached(&["transaction: trees were left in doubt"]);
    let bug = Bug("TreesStayInDoubt");
    catch_bug_by(bug, &["did not happen within"], 0..2, a_table_that_was_in_doubt_is_dropped);
}

async fn a_table_lock_is_left_in_doubt(world: World) {
    let (mut rig, changer) = Rig::start(&world).await;
    rig.abandon(&world, changer, "BEGIN; LOCK t IN EXCLUSIVE MODE").await;
    world.within(5 * SECOND, rig.at_hub.run("UPDATE t SET n = 2")).await;
}

#[test]
fn a_table_lock_that_the_hub_commits_late_is_released() {
    simulate(0..4, a_table_lock_is_left_in_doubt)
        .assert_reached(&["sql: a change of table locks in doubt was shut out"]);
    let bug = Bug("LateTableLockStays");
    catch_bug_by(bug, &["did not happen within"], 0..2, a_table_lock_is_left_in_doubt);
}

#[test]
fn a_change_is_made_once_or_not_at_all_if_the_hub_dies_with_it() {
    simulate(0..24, |world| async move {
        let (rig, mut changer) = Rig::start(&world).await;
        let before = world.probe_count(SENT);
        let kill = async {
            world.until(SECOND, || world.probe_count(SENT) > before).await;
            world.sleep(Duration::from_micros(world.random_in(0..4000))).await;
            rig.cluster.node(rig.nodes[0]).kill();
        };
        let create = changer.run("CREATE TABLE once AS SELECT 7; UPDATE t SET n = n + 1");
        futures::future::join(create, kill).await;
        assert_eq!(changer.run("SELECT * FROM once, t").await, "7|1|2");
        assert_sound(&rig.cluster, rig.nodes[1]).await;
    });
}
