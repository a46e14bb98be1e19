//! The hub's reply to a transaction that only reads, which waits for the vote disks on its own.

use std::time::Duration;

use conclave_simulator::simulate;
use conclave_transaction::{Database, Error, Intent, Result, TreeId, testing};
use conclave_types::Member;
use futures::FutureExt;

use crate::start;

fn serve_reads(database: &Database) {
    let handle = database.clone();
    database.serve_forwarded(move |work| {
        let mut transaction = handle.begin_forwarded(work.ticket);
        let reading = async move {
            transaction.get(TreeId::ROOT, b"key", Intent::Read).await?;
            transaction.commit_forwarded(work.ticket, b"seen").await
        };
        reading.map(|outcome| outcome.err().map(|_| b"failed".to_vec())).boxed()
    });
}

async fn read(origin: &Database, hub: Member) -> Result<Vec<u8>> {
    Ok(origin.begin().forward(hub, &[]).await?.to_vec())
}

async fn origin_and_hub(cluster: &testing::Cluster<Database>) -> (Database, Member) {
    cluster.whole().await;
    let (origin, hub) = (cluster.next_life(1).await.layers, cluster.next_life(2).await.layers);
    [&origin, &hub].into_iter().for_each(serve_reads);
    assert_eq!(read(&origin, hub.me()).await, Ok(b"seen".to_vec()));
    (origin, hub.me())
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
