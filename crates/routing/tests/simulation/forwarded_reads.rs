//! The hub's reply to a transaction that only reads, which waits for the vote disks on its own.

use std::time::Duration;

use conclave_routing::Router;
use conclave_simulator::{World, simulate};
use conclave_transaction::{Error, Intent, Result, Settings, TreeId, testing};
use conclave_types::Member;
use futures::FutureExt;

async fn start(world: &World, nodes: u16) -> testing::Cluster<Router> {
    testing::start(world, nodes, Settings::small(), async |_, database| Router::small(&database))
        .await
}

fn serve_reads(router: &Router) {
    let handle = router.clone();
    router.serve_forwarded(move |work| {
        let (router, mut transaction) = (handle.clone(), handle.begin_forwarded(work.id));
        let reading = async move {
            transaction.get(TreeId::ROOT, b"key", Intent::Read).await?;
            router.commit_forwarded(&mut transaction, work.id, b"seen").await
        };
        reading.map(|outcome| outcome.err().map(|_| b"failed".to_vec())).boxed()
    });
}

async fn read(origin: &Router, hub: Member) -> Result<Vec<u8>> {
    Ok(origin.forward(&mut origin.database().begin(), hub, &[]).await?.to_vec())
}

async fn origin_and_hub(cluster: &testing::Cluster<Router>) -> (Router, Member) {
    cluster.whole().await;
    let (origin, hub) = (cluster.next_life(1).await.layers, cluster.next_life(2).await.layers);
    [&origin, &hub].into_iter().for_each(serve_reads);
    assert_eq!(read(&origin, hub.database().me()).await, Ok(b"seen".to_vec()));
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
