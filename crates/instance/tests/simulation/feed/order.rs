//! What clients take to rise: the order of commits, transactions' identifiers, and positions.

use conclave_instance::Settings;
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_simulator::{World, simulate};
use conclave_stream::Kind;

use super::changes::compare;
use super::follower;
use super::paths::tags;
use crate::archive_rules::{run, start};
use crate::drains::{ask, code, connect, increment};
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::standbys::{create, switch_over};

#[test]
fn unrelated_commits_of_one_tick_come_in_the_order_of_their_times() {
    simulate(0..3, async |world: World| {
        let cluster = start(&world, 2, |it| {
            (it.routing.forwarding, it.stream.tick_period) = (false, 60 * SECOND);
            it.stream.segment_bytes = 1 << 20;
        })
        .await;
        run(&cluster, 1, "CREATE TABLE a (n int); CREATE PUBLICATION f FOR ALL TABLES").await;
        let mut follower = follower(&cluster);
        follower.begin(1, 2).await.unwrap();
        let (mut one, mut two) =
            (connect(&cluster, 1).await.unwrap(), connect(&cluster, 2).await.unwrap());
        for _ in 0..6 {
            for _ in 0..4 {
                ask(&mut one, "INSERT INTO a VALUES (1)").await;
            }
            world.sleep(MILLISECOND).await;
            ask(&mut two, &increment(1)).await;
            world.sleep(MILLISECOND).await;
        }
        assert_eq!(tags(&cluster, &mut follower).await, "IIIIU".repeat(6));
    });
}

#[test]
fn identifiers_of_transactions_rise_whatever_the_clocks_say() {
    simulate(0..3, async |world: World| {
        let (cluster, mut ids) = (start(&world, 3, |_| {}).await, Vec::new());
        let schema = "CREATE TABLE outbox (id xid8 PRIMARY KEY DEFAULT pg_current_xact_id());
            CREATE PROCEDURE twice() LANGUAGE plpgsql AS $$ BEGIN
                INSERT INTO outbox DEFAULT VALUES; COMMIT; INSERT INTO outbox DEFAULT VALUES;
            END $$";
        run(&cluster, 1, schema).await;
        let mut draw = async |instance| {
            let sql = "INSERT INTO outbox DEFAULT VALUES RETURNING id; SELECT txid_current()";
            let reply = ask(&mut connect(&cluster, instance).await.unwrap(), sql).await;
            assert_eq!(reply.error, None);
            assert_eq!(reply.results[0], reply.results[1]);
            ids.push(reply.results[0][0][0]);
        };
        let hasty = 1 + world.seed() as u16 % 3;
        cluster.node(hasty).jump_wall_clock(3600);
        for instance in [1, 2, 3, 1, hasty] {
            draw(instance).await;
        }
        cluster.node(hasty).cut_power();
        cluster.node(hasty).revive();
        cluster.node(hasty).jump_wall_clock(-3600);
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        for instance in [hasty, 3, 2, 1] {
            draw(instance).await;
        }
        assert!(ids.is_sorted_by(|a, b| a < b), "they do not rise: {ids:?}");
        run(&cluster, 2, "CALL twice()").await;
        // Nothing tells which of them are still open.
        for call in ["pg_current_snapshot()", "txid_current_snapshot()", "txid_status(1)"] {
            let reply =
                ask(&mut connect(&cluster, 1).await.unwrap(), &format!("SELECT {call}")).await;
            assert_eq!(code(&reply), Some("0A000"), "{call}");
        }
    });
}

/// Returns the first and the last position of a slot on each primary in turn. `check` follows each switchover.
async fn switch_back_and_forth(world: &World, check: impl AsyncFn(&SimulatedCluster)) -> Vec<u64> {
    let (first, settings) = (&start(world, 2, |_| {}).await, Settings::varied(world, 2048));
    run(first, 1, "CREATE PUBLICATION f FOR ALL TABLES").await;
    let layout = Layout { instances: 2, disks: 3, ..Layout::default() };
    let second = &SimulatedCluster::second(world, layout, settings.clone());
    create(first, second, settings).await;
    let mut positions = Vec::new();
    for (old, new) in [(first, second), (second, first), (first, second)] {
        let mut follower = follower(old);
        follower.begin(1, 2).await.unwrap();
        positions.push(follower.replica.as_ref().unwrap().position);
        run(old, 2, &increment(1)).await;
        compare(old, &mut follower).await;
        positions.push(follower.replica.as_ref().unwrap().position);
        world.sleep(10 * SECOND).await;
        switch_over(old, new).await;
        world.within(PATIENCE, new.whole()).await;
        check(new).await;
    }
    positions
}

#[test]
fn a_new_primary_counts_the_slots_of_the_old_one_as_lost() {
    simulate(0..2, async |world: World| {
        switch_back_and_forth(&world, async |primary| {
            world.sleep(5 * SECOND).await;
            let status = (1..=2).find_map(|id| primary.stack(id)?.stream.status()).unwrap();
            let slots = status.of_kind(Kind::Slot).map(|(name, it)| (name, it.is_broken));
            assert_eq!(Vec::from_iter(slots), [("f", true)]);
        })
        .await;
    });
}

/// Or a client that kept its position would pass over the new primary's first commits.
#[test]
fn a_new_primarys_positions_lie_above_those_of_the_old_one() {
    simulate(0..2, async |world: World| {
        let positions = switch_back_and_forth(&world, async |_| world.sleep(SECOND).await).await;
        assert!(positions.is_sorted_by(|a, b| a < b), "{positions:X?}");
    });
}
