//! Rules that matter only in races too narrow for the whole stack to meet. Each test fails without its rule.

use std::pin::pin;
use std::time::Duration;

use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_transaction::{Cursor, Database, Direction, Error, Intent, Transaction, TreeId};
use futures::future::select;

use crate::{committed, create_tree, read_all, start};

const MILLISECOND: Duration = Duration::from_millis(1);

async fn store(database: &Database, tree: TreeId, key: &[u8], value: &[u8]) {
    let mut transaction = database.begin();
    committed!(transaction, { transaction.put(tree, key, value)? }).unwrap();
}

async fn count_in(transaction: &mut Transaction, tree: TreeId) -> Result<u32, Error> {
    let value = transaction.get(tree, b"count", Intent::Read).await?;
    Ok(value.map_or(0, |it| u32::from_le_bytes(it.try_into().unwrap())))
}

/// The instance is cut off from the vote disks just after an answer, so it may have been evicted since.
async fn a_page_arrives_after_a_proof(world: World) {
    let cluster = start(&world, 2).await;
    let (here, there) = (cluster.next_life(1).await.layers, cluster.next_life(2).await.layers);
    let (own, other) = (create_tree(&here).await, create_tree(&there).await);
    store(&here, own, b"count", &[0; 4]).await;
    store(&there, other, b"count", &[0; 4]).await;
    let mut transaction = here.begin();
    count_in(&mut transaction, own).await.unwrap();
    transaction.confirm().await.unwrap();
    world.partition(&[cluster.node(1)], &cluster.disks());
    let answer = async {
        count_in(&mut transaction, other).await?;
        transaction.confirm().await
    };
    let outcome = world.runtime().timeout(100 * MILLISECOND, answer).await;
    assert!(!outcome.is_ok_and(|it| it.is_ok()), "it answered without a proof");
}

#[test]
fn a_proof_of_membership_does_not_cover_a_later_page() {
    simulate(0..4, a_page_arrives_after_a_proof);
    let symptoms = ["without a proof"];
    catch_bug_by(Bug("NoMembershipCheckOnReads"), &symptoms, 0..20, a_page_arrives_after_a_proof);
}

/// One client counts through two instances in turn, in these trees, while a third opens snapshots.
async fn count_beside_snapshots(
    world: &World,
    shares_a_tree: bool,
    check: impl AsyncFn(&mut Transaction, [TreeId; 2]) -> Result<(), Error>,
) {
    let cluster = start(world, 3).await;
    let writers = [cluster.next_life(1).await.layers, cluster.next_life(2).await.layers];
    let reader = cluster.next_life(3).await.layers;
    let first = create_tree(&writers[0]).await;
    let trees = [first, if shares_a_tree { first } else { create_tree(&writers[1]).await }];
    let write = async {
        for count in 1..=u32::MAX {
            let turn = count as usize % 2;
            store(&writers[turn], trees[turn], b"count", &count.to_le_bytes()).await;
            world.sleep(world.random_duration(Duration::ZERO..5 * MILLISECOND)).await;
        }
    };
    let read = async {
        for _ in 0..40 {
            let mut transaction = reader.begin();
            transaction.use_snapshot().await.unwrap();
            check(&mut transaction, trees).await.unwrap();
        }
    };
    select(pin!(write), pin!(read)).await;
}

/// The two commits have no page in common, so only the client knows their order.
async fn a_snapshot_opens_between_two_commits(world: World) {
    count_beside_snapshots(&world, false, async |snapshot, [even, odd]| {
        let (even, odd) = (count_in(snapshot, even).await?, count_in(snapshot, odd).await?);
        assert!(even.abs_diff(odd) <= 1, "it has a commit without the one before");
        Ok(())
    })
    .await;
}

#[test]
fn a_snapshot_has_all_that_was_answered_before_what_it_has() {
    simulate(0..4, a_snapshot_opens_between_two_commits);
    let (bug, symptoms) = (Bug("AnswersLeaveDuringOpening"), ["without the one before"]);
    catch_bug_by(bug, &symptoms, 0..100, a_snapshot_opens_between_two_commits);
}

async fn a_row_changes_twice_between_two_answers(world: World) {
    count_beside_snapshots(&world, true, async |snapshot, [tree, _]| {
        let (first, second) = (count_in(snapshot, tree).await?, count_in(snapshot, tree).await?);
        assert_eq!(first, second, "a snapshot has changed");
        Ok(())
    })
    .await;
}

#[test]
fn a_snapshot_does_not_take_a_later_before_image_for_the_first() {
    simulate(0..4, a_row_changes_twice_between_two_answers);
    let (bug, symptoms) = (Bug("BeforeImagesAskedOnce"), ["a snapshot has changed"]);
    catch_bug_by(bug, &symptoms, 0..100, a_row_changes_twice_between_two_answers);
}

#[test]
fn a_long_value_that_has_lost_a_piece_is_damage_and_no_conflict() {
    simulate(0..2, |world| async move {
        world.plant(Bug("LongValueLacksAPiece"));
        let cluster = start(&world, 1).await;
        let database = cluster.next_life(1).await.layers;
        let tree = create_tree(&database).await;
        store(&database, tree, b"long", &[7; 3000]).await;
        let cursor = || Cursor::prefix(tree, &[], Direction::Forward, Intent::Read);
        let (mut ordinary, mut snapshot) = (database.begin(), database.begin());
        snapshot.use_snapshot().await.unwrap();
        for error in [
            ordinary.get(tree, b"long", Intent::Write).await.err(),
            snapshot.get(tree, b"long", Intent::Read).await.err(),
            snapshot.scan(&mut cursor(), 1).await.err(),
            database.scan_still(&mut cursor(), None).await.err(),
            read_all(&database, tree).await.err(),
        ] {
            assert!(matches!(error, Some(Error::Corrupt(_))), "{error:?}");
        }
    });
}

/// One transaction is renewed again and again, and so remembers the row of the root tree with which it begins.
async fn the_first_row_changes(world: World) {
    let cluster = start(&world, 2).await;
    let members = [cluster.next_life(1).await.layers, cluster.next_life(2).await.layers];
    let (here, writer) = (&members[0], &members[world.seed() as usize % 2]);
    let mut reader = here.begin();
    for count in 1..=4_u32 {
        store(writer, TreeId::ROOT, b"count", &count.to_le_bytes()).await;
        for _ in 0..2 {
            reader.renew(None, here.forest().pages().age_now());
            let seen = committed!(reader, { count_in(&mut reader, TreeId::ROOT).await? });
            assert_eq!(seen, Ok(count), "an old row was confirmed");
        }
    }
}

#[test]
fn a_remembered_row_is_forgotten_when_its_leaf_changes_or_leaves() {
    simulate(0..4, the_first_row_changes);
    for writer in 0..2 {
        let seeds = writer..writer + 1;
        catch_bug_by(Bug("BiasIsNotRevoked"), &["an old row"], seeds, the_first_row_changes);
    }
}

async fn a_neighbour_comes_between_read_and_commit(world: World) {
    let database = start(&world, 1).await.next_life(1).await.layers;
    let (tree, mut slow) = (create_tree(&database).await, database.begin());
    store(&database, tree, b"count", &[0; 4]).await;
    count_in(&mut slow, tree).await.unwrap();
    slow.put(tree, b"count", &[1; 4]).unwrap();
    store(&database, tree, b"a", b"neighbour").await;
    slow.confirm().await.unwrap();
    slow.commit().await.unwrap();
    let rows = [(b"a".to_vec(), b"neighbour".to_vec()), (b"count".to_vec(), vec![1; 4])];
    assert_eq!(read_all(&database, tree).await.unwrap(), rows, "a write went astray");
}

#[test]
fn a_write_finds_its_slot_again_if_the_leaf_has_changed() {
    let run = a_neighbour_comes_between_read_and_commit;
    simulate(0..4, run);
    catch_bug_by(Bug("SlotOutlivesVersion"), &["went astray"], 0..4, run);
}
