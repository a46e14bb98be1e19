//! The hub's reply to a transaction that only reads, which waits for the vote disks and the log on
//! its own.

use std::time::Duration;

use conclave_routing::Router;
use conclave_runtime::Bug;
use conclave_simulator::{DeviceSpeed, World, catch_bug, simulate};
use conclave_transaction::{Error, Intent, Result, Settings, TreeId, committed, testing};
use conclave_types::Member;
use futures::FutureExt;
use futures::future::{join, join_all};

const ABSENT: &[u8] = b"absent";

async fn start(world: &World, nodes: u16) -> testing::Cluster<Router> {
    testing::start(world, nodes, Settings::small(), async |_, database| Router::small(&database))
        .await
}

fn serve_reads(router: &Router) {
    let handle = router.clone();
    router.serve_forwarded(move |work| {
        let (router, mut transaction) = (handle.clone(), handle.begin_forwarded(work.id));
        let reading = async move {
            let seen = transaction
                .get(TreeId::ROOT, b"key", Intent::Read)
                .await?
                .unwrap_or(ABSENT)
                .to_vec();
            router.commit_forwarded(&mut transaction, work.id, &seen).await
        };
        reading.map(|outcome| outcome.err().map(|_| b"failed".to_vec())).boxed()
    });
}

async fn read(origin: &Router, hub: Member) -> Result<Vec<u8>> {
    Ok(origin.forward(&mut origin.database().begin(), hub, &[], Default::default()).await?.to_vec())
}

async fn origin_and_hub(cluster: &testing::Cluster<Router>) -> (Router, Member) {
    cluster.whole().await;
    let (origin, hub) = (cluster.next_life(1).await.layers, cluster.next_life(2).await.layers);
    [&origin, &hub].into_iter().for_each(serve_reads);
    assert_eq!(read(&origin, hub.database().me()).await, Ok(ABSENT.to_vec()));
    (origin, hub.database().me())
}

#[test]
fn a_hub_that_cannot_confirm_its_membership_gives_no_answer() {
    simulate(0..10, |world| async move {
        let cluster = start(&world, 2).await;
        let (origin, hub) = origin_and_hub(&cluster).await;
        cluster.disks().iter().for_each(conclave_simulator::Process::kill);
        let outcome = world.within(Duration::from_secs(60), read(&origin, hub)).await;
        assert_eq!(outcome, Err(Error::Unavailable));
        assert_eq!(world.probe_count("forward: readers were blocked on the hub"), 1);
    });
}

async fn write(router: Router, value: u8) -> Result<()> {
    let mut transaction = router.database().begin();
    committed!(transaction, { transaction.put(TreeId::ROOT, b"key", &[value])? })
}

/// The hub's log is slow, so readers there meet commits that are still only in its memory. It dies
/// the moment that one of them has been answered.
async fn a_hub_dies_after_answering_a_read(world: World) {
    const MILLISECOND: Duration = Duration::from_millis(1);
    let cluster = start(&world, 2).await;
    let (origin, hub) = origin_and_hub(&cluster).await;
    let life = cluster.next_life(2).await;
    assert_eq!(life.run(write(life.layers.clone(), 0)).await, Some(Ok(())));
    let slow = DeviceSpeed { service: MILLISECOND, latency: 100 * MILLISECOND..200 * MILLISECOND };
    (1..=3).for_each(|disk| cluster.drive(disk).set_speed(slow.clone()));
    let writes = join_all((1..=40).map(async |value| {
        world.sleep(u32::from(value) * 5 * MILLISECOND).await;
        life.run(write(life.layers.clone(), value)).await
    }));
    let read_and_kill = async {
        world.sleep(world.random_duration(20 * MILLISECOND..150 * MILLISECOND)).await;
        let seen = read(&origin, hub).await.unwrap();
        cluster.node(2).kill();
        seen
    };
    let (_, seen) = join(writes, read_and_kill).await;
    (1..=3).for_each(|disk| cluster.drive(disk).repair());
    let mut transaction = origin.database().begin();
    let kept = committed!(transaction, {
        transaction.get(TreeId::ROOT, b"key", Intent::Read).await?.map(<[u8]>::to_vec)
    });
    assert!(kept.unwrap() >= Some(seen), "a reader saw a commit that was then lost");
}

#[test]
fn what_a_forwarded_read_saw_outlives_the_hub() {
    simulate(0..20, a_hub_dies_after_answering_a_read);
}

#[test]
fn replying_to_reads_before_the_log_is_durable_is_caught() {
    let message = catch_bug(Bug("ReplyToReadsEarly"), 0..20, a_hub_dies_after_answering_a_read);
    assert!(message.contains("was then lost"), "{message}");
}
