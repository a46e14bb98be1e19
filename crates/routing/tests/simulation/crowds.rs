//! Requests that have all begun while a row was held do not all go on at once.

use std::sync::Arc;
use std::time::Duration;

use conclave_routing::{Chain, Forwarded, Pauses, Router, Worker};
use conclave_runtime::{Bug, Runtime};
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_transaction::testing::{self, create_tree};
use conclave_transaction::{Error, Intent, Result, Settings, TreeId};
use conclave_types::codec;
use futures::future::join_all;
use tokio::sync::Notify;

const CLIENTS: u64 = 200;
const CALLS: u64 = 8;
const ROWS: u64 = 4;
/// The rows are released at this interval, and all their waiters wake together.
const HOLD: Duration = Duration::from_millis(50);

/// Waits for a row's holder, and then adds one to the row.
struct Adder {
    router: Router,
    release: Arc<Notify>,
}

impl Worker for Adder {
    fn prepare<'a>(&mut self, _: impl Iterator<Item = &'a Forwarded>) {}

    async fn run(&mut self, request: &Forwarded, pauses: &Pauses) -> Option<Chain> {
        let (tree, row): (TreeId, u8) = codec::decode(&request.request).unwrap();
        let (router, runtime) = (&self.router, self.router.database().runtime());
        self.release.notified().await;
        let mut transaction = router.begin_forwarded(request.id);
        loop {
            let attempt: Result<()> = async {
                let sum = transaction.get(tree, &[row], Intent::Write).await?.map_or(0, number);
                // Other threads run while it computes.
                pauses.take_one(runtime).await;
                transaction.put(tree, &[row], &(sum + 1).to_le_bytes())?;
                router.commit_forwarded(&mut transaction, request.id, &[]).await
            }
            .await;
            match attempt {
                Err(Error::Conflict) => transaction.restart().await.unwrap(),
                outcome => return outcome.map(|()| None).unwrap(),
            }
        }
    }

    fn rest(&mut self) {}
}

fn number(value: &[u8]) -> u64 {
    u64::from_le_bytes(value.try_into().unwrap())
}

async fn wake_together(world: World) {
    world.configure(|settings| (settings.buggify, settings.parallelism) = (false, 32));
    let open = async |runtime: Runtime, database| {
        let router = Router::small(&database);
        let (handle, release) = (router.clone(), Arc::new(Notify::new()));
        let holder = release.clone();
        router.start_workers(move || Adder { router: handle.clone(), release: release.clone() });
        runtime.clone().spawn(async move {
            loop {
                runtime.sleep(HOLD).await;
                holder.notify_waiters();
            }
        });
        router
    };
    let cluster = testing::start(&world, 2, Settings::small(), open).await;
    let (origin, hub) = (cluster.next_life(1).await, cluster.next_life(2).await);
    let database = hub.layers.database().clone();
    let tree = create_tree(&database).await;
    let lost_in_a_round = async || {
        let (router, hub, before) = (origin.layers.clone(), database.me(), database.counts());
        let clients = origin.run(async move {
            let client = async |client: u64| {
                let request = codec::encode(&(tree, (client % ROWS) as u8));
                for _ in 0..CALLS {
                    let mut transaction = router.database().begin();
                    let sent = router.forward(&mut transaction, hub, &request, Default::default());
                    sent.await.unwrap();
                }
            };
            join_all((0..CLIENTS).map(client)).await;
        });
        clients.await.unwrap();
        database.counts().conflicts - before.conflicts
    };
    let (first, second) = (lost_in_a_round().await, lost_in_a_round().await);
    assert!(second < CLIENTS * CALLS, "the crowd stays: it has lost {first} runs, then {second}");
    let mut transaction = database.begin();
    for row in 0..ROWS as u8 {
        let sum = transaction.get(tree, &[row], Intent::Read).await.unwrap().map(number);
        assert_eq!(sum, Some(2 * CLIENTS * CALLS / ROWS));
    }
}

#[test]
fn a_crowd_on_few_rows_soon_loses_less_than_a_run_for_each_call() {
    simulate(0..3, wake_together).assert_reached(&["forward: a woken worker asked for a permit"]);
    catch_bug_by(Bug("CrowdNeedsNoPermits"), &["the crowd stays"], 0..1, wake_together);
}
