//! Forwarded work whose origin, or hub, dies before the hub has come to it.

use std::time::Duration;

use conclave_routing::Router;
use conclave_simulator::simulate;
use conclave_transaction::{Error, Intent, Settings, TreeId, committed, testing};
use futures::FutureExt;

const SECOND: Duration = Duration::from_secs(1);

/// Each request waits, as for a row, and then writes.
fn serve_slow_writes(router: &Router) {
    let handle = router.clone();
    router.serve_forwarded(move |work| {
        let (router, mut transaction) = (handle.clone(), handle.begin_forwarded(work.id));
        let writing = async move {
            router.database().runtime().sleep(5 * SECOND).await;
            transaction.put(TreeId::ROOT, b"key", b"late")?;
            router.commit_forwarded(&mut transaction, work.id, b"done").await
        };
        writing.map(|outcome| outcome.err().map(|_| b"failed".to_vec())).boxed()
    });
}

#[test]
fn nothing_of_a_dead_instance_commits_after_its_recovery() {
    simulate(0..6, |world| async move {
        let open = async |_, database| Router::small(&database);
        let cluster = testing::start(&world, 2, Settings::small(), open).await;
        cluster.whole().await;
        let (origin, hub) = (cluster.next_life(1).await.layers, cluster.next_life(2).await.layers);
        [&origin, &hub].into_iter().for_each(serve_slow_writes);
        let mut transaction = origin.database().begin();
        let sending =
            origin.forward(&mut transaction, hub.database().me(), &[], Default::default());
        assert!(world.runtime().timeout(SECOND, sending).await.is_err());
        cluster.node(1).kill();
        cluster.members([2]).await;
        world.sleep(10 * SECOND).await;
        let mut transaction = hub.database().begin();
        let found = committed!(transaction, {
            transaction.get(TreeId::ROOT, b"key", Intent::Read).await?.is_some()
        });
        assert_eq!(found, Ok(false));
    })
    .assert_reached(&["transaction: its origin had been evicted"]);
}

#[test]
fn a_request_in_flight_at_a_checkpoint_has_a_known_outcome_if_the_hub_dies() {
    simulate(0..6, |world| async move {
        let open = async |_, database| Router::small(&database);
        let cluster = testing::start(&world, 2, Settings::small(), open).await;
        cluster.whole().await;
        let (origin, hub) = (cluster.next_life(1).await.layers, cluster.next_life(2).await.layers);
        [&origin, &hub].into_iter().for_each(serve_slow_writes);
        let cut_and_die = async {
            let mut transaction = hub.database().begin();
            committed!(transaction, { transaction.put(TreeId::ROOT, b"other", b"row")? }).unwrap();
            hub.database().forest().pages().checkpoint().await.unwrap();
            cluster.node(2).kill();
        };
        let mut transaction = origin.database().begin();
        let sending =
            origin.forward(&mut transaction, hub.database().me(), &[], Default::default());
        let (outcome, ()) = futures::future::join(sending, cut_and_die).await;
        assert_eq!(outcome, Err(Error::Conflict));
    });
}
