//! The positions and identifiers of a history that was given up pass for none of the next.

use conclave_instance::standby::finalize_after_standbys;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Bug;
use conclave_simulator::{World, catch_bug_by, simulate};
use conclave_types::codec;

use super::changes::compare;
use super::follower;
use crate::archive_rules::{Reader, run, start};
use crate::drains::increment;
use crate::run::{PATIENCE, SECOND};
use crate::standbys::{demand_equality, switch_over};
use crate::switchovers::{Sites, query};
use crate::wrong_clocks::jump_all_clocks;

const IDENTIFIER: &str = "SELECT txid_current()";

pub async fn cold_start<T>(cluster: &SimulatedCluster, meanwhile: impl FnOnce() -> T) -> T {
    let processes = [cluster.nodes(), cluster.disks()].concat();
    processes.iter().for_each(|it| it.cut_power());
    let result = meanwhile();
    processes.iter().for_each(|it| it.revive());
    cluster.world.sleep(3 * SECOND).await;
    cluster.world.within(PATIENCE, cluster.whole()).await;
    result
}

/// Afterwards all disks are put back. They were copied while they ran, or else while they were stopped.
pub async fn in_a_lost_history<T>(cluster: &SimulatedCluster, work: impl Future<Output = T>) -> T {
    let copy = || [1, 2, 3, 4].map(|disk| (cluster.drive(disk), cluster.drive(disk).snapshot()));
    let world = &cluster.world;
    let past =
        if world.seed().is_multiple_of(2) { cold_start(cluster, copy).await } else { copy() };
    let result = work.await;
    cold_start(cluster, || {
        world.drop_observers();
        past.into_iter().for_each(|(drive, contents)| drive.restore(contents));
    })
    .await;
    result
}

async fn a_client_outlives_its_history(world: World) {
    let cluster = &start(&world, 1, |_| {}).await;
    run(cluster, 1, "CREATE PUBLICATION f FOR ALL TABLES").await;
    Reader::subscribe(cluster).await;
    let mut client = follower(cluster);
    client.begin(1, 1).await.unwrap();
    client.confirms = false;
    in_a_lost_history(cluster, async {
        run(cluster, 1, &increment(1)).await;
        compare(cluster, &mut client).await;
        jump_all_clocks(cluster, [0, -3600][world.seed() as usize / 2 % 2]);
    })
    .await;
    for row in 2..9 {
        run(cluster, 1, &increment(row)).await;
    }
    cluster.stack(1).unwrap().stream.catch_up().await;
    let kept = client.replica.as_ref().unwrap().position;
    // As in PostgreSQL, a slot is advanced only to the end.
    let end = query(cluster, 1, "SELECT (pg_current_wal_lsn() - '0/0')::bigint").await[0] as u64;
    let [kept, target] =
        [kept, kept.min(end - 9999)].map(|it| format!("{:X}/{:X}", it >> 32, it as u32));
    for sql in [
        format!(
            "START_REPLICATION SLOT f LOGICAL {kept} (proto_version '1', publication_names 'f')"
        ),
        format!("SELECT pg_replication_slot_advance('f', '{target}')"),
    ] {
        let mut connection = client.connect(1).await.unwrap();
        let asking = conclave_follower::query(&mut connection, &sql);
        let answer = world.runtime().timeout(10 * SECOND, asking).await;
        assert!(
            matches!(&answer, Ok(Err(it)) if it.is("22023")),
            "it passes for its own: {answer:?}"
        );
    }
}

#[test]
fn a_position_from_before_the_disks_were_put_back_is_refused() {
    simulate(0..4, a_client_outlives_its_history);
    catch_bug_by(
        Bug("CollectorCannotLeap"),
        &["passes for its own"],
        0..1,
        a_client_outlives_its_history,
    );
}

fn start_from(slot: &str, position: u64) -> String {
    let position = format!("{:X}/{:X}", position >> 32, position as u32);
    format!(
        "START_REPLICATION SLOT {slot} LOGICAL {position} (proto_version '1', publication_names 'f')"
    )
}

/// Whether the feed is served. Otherwise the position is refused.
pub async fn may_start(cluster: &SimulatedCluster, slot: &str, position: u64) -> bool {
    let (mut connection, sql) =
        (follower(cluster).connect(1).await.unwrap(), start_from(slot, position));
    let asking = conclave_follower::query(&mut connection, &sql);
    let answer = cluster.world.runtime().timeout(10 * SECOND, asking).await;
    assert!(!matches!(&answer, Ok(Err(it)) if !it.is("22023")), "{answer:?}");
    answer.is_err()
}

pub async fn present_position(cluster: &SimulatedCluster) -> u64 {
    query(cluster, 1, "SELECT (pg_current_wal_lsn() - '0/0')::bigint").await[0] as u64
}

/// A history that was given up may have leapt to the very place where this one is, and have paid otherwise. Its client then
/// has a position in this one's backlog. The slot's own client may have the same, but only once it has been sent that.
async fn a_position_lies_in_the_backlog_by_coincidence(world: World) {
    let (cluster, mut client) = super::changes::start(&world, 1).await;
    client.confirms = false;
    for has_leapt in [false, true, true] {
        if has_leapt {
            cold_start(&cluster, || ()).await;
        }
        run(&cluster, 1, &increment(1)).await;
        let position = present_position(&cluster).await;
        run(&cluster, 1, &increment(2)).await;
        for _ in 0..2 {
            let passes = may_start(&cluster, "f", position).await;
            assert!(!passes, "it passes over a payment that it never got");
        }
        compare(&cluster, &mut client).await;
        assert!(may_start(&cluster, "f", position).await, "the slot's own client is refused");
    }
}

#[test]
fn a_position_of_a_history_that_has_leapt_alike_is_refused() {
    simulate(0..2, a_position_lies_in_the_backlog_by_coincidence);
    catch_bug_by(
        Bug("SlotForgetsWhatItHasSent"),
        &["passes over a payment"],
        0..1,
        a_position_lies_in_the_backlog_by_coincidence,
    );
}

#[test]
fn a_client_may_start_where_its_slot_was_made_or_advanced_to() {
    simulate(0..1, async |world: World| {
        let (cluster, _) = super::changes::start(&world, 1).await;
        let create =
            "SELECT (lsn - '0/0')::bigint FROM pg_create_logical_replication_slot('s', 'pgoutput')";
        let start = query(&cluster, 1, create).await[0] as u64;
        run(&cluster, 1, &increment(1)).await;
        assert!(may_start(&cluster, "s", start).await);
        let present = present_position(&cluster).await;
        run(&cluster, 1, "SELECT FROM pg_replication_slot_advance('f', pg_current_wal_lsn())")
            .await;
        assert!(may_start(&cluster, "f", present).await);
        // A slot does not inherit what another of its name has sent.
        run(&cluster, 1, &format!("SELECT FROM pg_drop_replication_slot('s'); {create}")).await;
        run(&cluster, 1, &increment(1)).await;
        assert!(!may_start(&cluster, "s", present_position(&cluster).await).await);
    });
}

/// Nothing tells what such a slot has sent, so its client is believed until it has been read at level 6.
#[test]
fn a_slot_from_level_5_serves_its_client_and_is_guarded_after_that() {
    simulate(0..1, async |world: World| {
        let cluster =
            &start(&world, 1, |it| it.cluster.first_level = conclave_types::Level::V0_5).await;
        run(cluster, 1, "CREATE PUBLICATION f FOR ALL TABLES").await;
        let mut client = follower(cluster);
        client.begin(1, 1).await.unwrap();
        client.confirms = false;
        cold_start(cluster, || ()).await;
        run(cluster, 1, &increment(1)).await;
        compare(cluster, &mut client).await;
        finalize_after_standbys(&world.runtime(), &cluster.deployment).await.unwrap();
        for _ in 0..2 {
            assert!(may_start(cluster, "f", client.replica.as_ref().unwrap().position).await);
        }
        cold_start(cluster, || ()).await;
        run(cluster, 1, &increment(2)).await;
        assert!(!may_start(cluster, "f", present_position(cluster).await).await);
        compare(cluster, &mut client).await;
    });
}

#[test]
fn a_client_goes_on_through_cold_starts() {
    simulate(0..2, async |world: World| {
        let (cluster, mut client) = super::changes::start(&world, 2).await;
        for turn in 0..6 {
            run(&cluster, 1, &increment(1)).await;
            cold_start(&cluster, || ()).await;
            if turn % 3 > 0 {
                compare(&cluster, &mut client).await;
            }
        }
    });
}

#[test]
fn a_new_stream_that_is_ahead_of_the_clock_begins_elsewhere_in_each_history() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let begin = async || {
            let create = "SELECT (lsn - '0/0')::bigint FROM pg_create_logical_replication_slot('s', 'pgoutput')";
            let first = query(cluster, 1, create).await[0];
            run(cluster, 1, "SELECT FROM pg_drop_replication_slot('s')").await;
            first
        };
        let first = begin().await;
        jump_all_clocks(cluster, -3600);
        let (lost, next) = (in_a_lost_history(cluster, begin()).await, begin().await);
        assert!(first + (1 << 40) < lost.min(next) && lost != next, "{first:X} {lost:X} {next:X}");
    });
}

#[test]
fn a_slot_is_not_moved_beyond_the_end_of_the_feed() {
    simulate(0..1, async |world: World| {
        let (cluster, mut client) = super::changes::start(&world, 2).await;
        let mut connection = client.connect(1).await.unwrap();
        let start =
            "START_REPLICATION SLOT f LOGICAL 0/0 (proto_version '1', publication_names 'f')";
        connection.query(|body| body.extend(start.bytes()));
        connection.receive().await.unwrap();
        let foreign = (client.replica.as_ref().unwrap().position + 300).to_be_bytes();
        connection
            .send(Some(b'd'), |body| body.extend([b"r", &foreign.repeat(4)[..], &[0]].concat()));
        let listening = async { while connection.receive().await.is_ok() {} };
        _ = world.runtime().timeout(3 * SECOND, listening).await;
        drop(connection);
        for row in 1..9 {
            run(&cluster, 1, &increment(row)).await;
        }
        compare(&cluster, &mut client).await;
    });
}

#[test]
fn a_copy_whose_control_node_cannot_leap_makes_no_slot() {
    simulate(0..1, async |world: World| {
        let Sites { first, second, .. } = &Sites::start(&world).await;
        run(first, 1, "CREATE PUBLICATION f FOR ALL TABLES").await;
        switch_over(first, second).await;
        world.plant(Bug("CollectorCannotLeap"));
        assert!(follower(second).begin(1, 2).await.is_err_and(|it| it.is("55000")));
    });
}

#[test]
fn identifiers_rise_after_the_disks_were_put_back() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let lost = in_a_lost_history(cluster, query(cluster, 1, IDENTIFIER)).await;
        assert!(lost < query(cluster, 1, IDENTIFIER).await);
    });
}

#[test]
fn identifiers_rise_above_those_of_a_copy_whose_clocks_were_decades_ahead() {
    simulate(0..2, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        jump_all_clocks(second, 315_000_000);
        switch_over(first, second).await;
        let given = query(second, 1, IDENTIFIER).await;
        demand_equality(second, first).await;
        sites.promote(&*sites.pair().primary).await;
        world.within(PATIENCE, first.whole()).await;
        assert!(given < query(first, 1, IDENTIFIER).await, "the identifier has fallen");
    });
}

#[test]
fn an_archive_builds_on_no_backup_of_a_lost_history() {
    simulate(0..4, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let archive = crate::archives::Archive::begin(cluster).await;
        let lost = in_a_lost_history(cluster, async {
            run(cluster, 1, &increment(1)).await;
            crate::backups::take_into(cluster, &archive.files, &Default::default()).await.unwrap()
        });
        let (lost, count) = (lost.await, [0, 20][world.seed() as usize / 2 % 2]);
        for _ in 0..count {
            run(cluster, 1, &increment(2)).await;
            world.sleep(SECOND / 2).await;
        }
        let keeping = archive.keep();
        world.sleep(30 * SECOND).await;
        drop(keeping);
        archive.catch_up().await;
        assert!(archive.base().await > lost.number, "it builds on the lost backup");
        let (sum, goal) = ("SELECT sum(n)::bigint FROM counts", conclave_backup::Goal::Latest);
        assert_eq!(crate::archive_events::answer_at(&world, &archive, goal, sum).await, [count]);
    });
}

/// Or a restore of an earlier backup would begin below them.
#[test]
fn switchovers_do_not_put_identifiers_ahead_of_the_clock() {
    simulate(0..2, async |world: World| {
        let Sites { first, second, .. } = &Sites::start(&world).await;
        let (began, mut given) = (world.elapsed(), query(first, 1, IDENTIFIER).await);
        for (old, new) in [(first, second), (second, first)] {
            switch_over(old, new).await;
            given.extend(query(new, 1, IDENTIFIER).await);
        }
        let by_clock = (world.elapsed() - began).as_secs_f64() * f64::from(1 << 30);
        assert!(given.is_sorted_by(|a, b| a < b), "{given:?}");
        assert!(given[2] - given[0] <= by_clock as i64, "{given:?}");
    });
}

/// Each row is as that release stored it, after a clock had been far ahead.
#[test]
fn identifiers_rise_above_those_of_earlier_releases() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let last = 3_u64 << 61;
        let (key, row) = match world.seed() % 2 {
            0 => ([13, 0, b't'], codec::encode(&(1_u8, last >> 8, 7_u64, 1_u64))),
            _ => ([13, 0, b'n'], codec::encode(&(1_u8, 7_u64, 1_u64 << 60, last + 1))),
        };
        let store = async move |stack: conclave_instance::Stack| {
            let mut transaction = stack.database.begin();
            transaction.put(conclave_transaction::TreeId::ROOT, &key, &row).unwrap();
            transaction.commit().await.map(drop)
        };
        crate::files::inside(cluster.stack(1).unwrap(), store).await.unwrap().unwrap();
        assert!(query(cluster, 1, IDENTIFIER).await[0] > last as i64);
    });
}

#[test]
fn identifiers_rise_on_a_standby_whichever_cluster_is_told_to_finalize_first() {
    simulate(0..4, async |world: World| {
        let layout =
            conclave_instance::config::Layout { instances: 1, disks: 3, ..Default::default() };
        let sites = &Sites::start_as(&world, layout, |it| {
            it.cluster.first_level = conclave_types::Level::OLDEST
        })
        .await;
        let (Sites { first, second, .. }, runtime) = (sites, world.runtime());
        let mut relay = (world.seed() % 4 < 2).then(|| sites.relay());
        let refusal = finalize_after_standbys(&runtime, &first.deployment).await.unwrap_err();
        assert!(refusal.to_string().contains("not known to be finalized"), "{refusal}");
        if world.seed().is_multiple_of(2) {
            relay.get_or_insert_with(|| sites.relay());
            for cluster in [second, first] {
                finalize_after_standbys(&runtime, &cluster.deployment).await.unwrap();
            }
        }
        drop(relay);
        world.sleep(SECOND).await;
        let lost = query(first, 1, IDENTIFIER).await;
        sites.promote(&*sites.pair().standby).await;
        assert!(lost < query(second, 1, IDENTIFIER).await, "the identifier has fallen");
    });
}
