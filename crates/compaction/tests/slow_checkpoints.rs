//! Work that outruns the checkpoints is slowed, and does not stop at a full log.

#![recursion_limit = "256"]

use std::sync::Arc;
use std::time::Duration;

use conclave_compaction::{Compactor, Gate, Prefixers, Settings, ThrottleLimit};
use conclave_routing::{Router, Standing, Terms};
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug, simulate};
use conclave_transaction::testing::{self, Setup, create_tree};
use conclave_transaction::{Database, committed};
use futures::future::join_all;
use parking_lot::Mutex;

const SECOND: Duration = Duration::from_secs(1);
const ROWS: u64 = 24_000;
const ROW_BYTES: usize = 200;

/// Pages are written one to a batch, so a checkpoint takes several times as long as the log has room for.
async fn more_is_offered_than_checkpoints_can_carry(world: World) {
    world.configure(|settings| settings.buggify = false);
    let open = |_, database: Database| {
        let gate: Gate = Arc::new(|_, _| Box::pin(async { Ok(true) }));
        let prefixers: Prefixers = Arc::new(|_| Box::pin(async { None }));
        let (router, settings) =
            (Router::small(&database), Settings { least_admitted: 10.0, ..Settings::off() });
        let compactor = Compactor::start(&router, prefixers, gate, settings);
        async { (router, compactor) }
    };
    let mut setup = Setup::small(8192);
    setup.pages = conclave_pages::Settings {
        cache_bytes: setup.pages.cache_bytes,
        write_batch_pages: 1,
        write_batches: 1,
        ..Default::default()
    };
    setup.pages.redo.capacity_bytes = 16 << 20;
    let cluster = testing::start_on(&world, (1, setup), Default::default(), open).await;
    let (router, compactor) = cluster.next_life(1).await.layers;
    router.serve_forwarded(|_| unreachable!("there is one instance"));
    let (database, tree) = (router.database(), create_tree(router.database()).await);
    let write = async |keys: &[u64]| {
        let mut writer = database.begin();
        let terms = Terms { calls: 1, standing: Standing::Whole, ..Terms::default() };
        while router.is_behind() && router.give_way(&mut writer, terms).await.is_err() {}
        let row = || [(); ROW_BYTES / 8].map(|()| world.random_in(0..u64::MAX).to_le_bytes());
        committed!(writer, {
            for key in keys {
                writer.put(tree, &key.to_be_bytes(), row().as_flattened())?;
            }
        })
        .unwrap();
    };
    for keys in Vec::from_iter(0..ROWS).chunks(20) {
        write(keys).await;
    }
    database.forest().pages().checkpoint().await.unwrap();
    world.configure(|settings| settings.device.service = Duration::from_micros(500));

    let (end, commits) = (world.elapsed() + 12 * SECOND, Mutex::new(vec![world.elapsed()]));
    let client = async |_| {
        while world.elapsed() < end {
            world.sleep(world.random_duration(Duration::ZERO..SECOND / 10)).await;
            write(&[(); 20].map(|()| world.random_in(0..ROWS))).await;
            commits.lock().push(world.elapsed());
        }
    };
    join_all((0..50).map(client)).await;
    let commits = commits.into_inner();
    let gap = commits.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    let (_, throttled) = compactor.throttled_time()[ThrottleLimit::CheckpointRate as usize];
    println!("{} commits, at most {gap:?} apart, and throttled for {throttled:?}", commits.len());
    assert!(gap < SECOND / 4, "nothing was committed for {gap:?}");
    assert!(throttled > SECOND && commits.len() > 3000);
}

#[test]
fn what_checkpoints_cannot_carry_waits_and_does_not_fill_the_log() {
    simulate(0..1, more_is_offered_than_checkpoints_can_carry);
    catch_bug(Bug("AdmissionIgnoresCheckpoints"), 0..1, more_is_offered_than_checkpoints_can_carry);
}
