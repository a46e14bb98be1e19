//! Restores and promotions claim no commit that they lack, however the clocks jump.

use std::time::Duration;

use bytes::Bytes;
use conclave_backup::{Error, Goal, Refusal, Request, Route, Source, Time};
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Watched;
use conclave_simulator::{World, simulate};
use conclave_standby::{Order, Pair, Peer};
use futures::future::BoxFuture;

use crate::archive_events::answer_at;
use crate::archive_rules::{run, start};
use crate::archives::Archive;
use crate::drains::increment;
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::switchovers::{Sites, query};

const SUM: &str = "SELECT sum(n)::bigint FROM counts";

/// The goals that a refusal names in place of the one that was asked for.
pub fn offered_by(refusal: Error) -> Vec<Goal> {
    match refusal {
        Error::Undated(times) => times.into_iter().map(Goal::At).chain([Goal::Latest]).collect(),
        Error::BeyondArchive { reach: time, .. } | Error::BeforeBackups(time) => {
            vec![Goal::At(time)]
        }
        other => panic!("{other}"),
    }
}

/// The true time just after each commit, and before the next.
#[derive(Default)]
struct Record(Vec<Time>);

impl Record {
    /// Takes about two seconds.
    async fn extend(&mut self, cluster: &SimulatedCluster) {
        let (world, count) = (&cluster.world, cluster.nodes().len());
        for turn in 0..20 {
            run(cluster, 1 + (turn % count) as u16, &increment(1)).await;
            self.0.push(world.runtime().wall_clock().into());
            world.sleep(100 * MILLISECOND).await;
        }
    }
}

/// Each of so many clocks jumps by so many seconds, and later back.
const JUMPS: [(usize, i64); 8] =
    [(3, 50), (3, 3600), (3, -3600), (3, 3), (3, -1), (1, 86_400), (1, -86_400), (2, 50)];

#[test]
fn a_restore_has_just_the_commits_up_to_its_goal_or_is_refused_however_the_clocks_jump() {
    simulate(0..3 * JUMPS.len() as u64, async |world: World| {
        let (count, seconds) = JUMPS[world.seed() as usize % JUMPS.len()];
        let variant = world.seed() as usize / JUMPS.len() % 3;
        let cluster = &start(&world, 3, |it| it.stream.tick_period = 200 * MILLISECOND).await;
        let (archive, mut record) = (Archive::begin(cluster).await, Record::default());
        let keeping = archive.keep();
        for step in [seconds, -seconds] {
            record.extend(cluster).await;
            if variant == 1 {
                crate::backups::take_into(cluster, &archive.files, &Watched::default())
                    .await
                    .unwrap();
            }
            cluster.nodes()[..count].iter().for_each(|node| node.jump_wall_clock(step));
        }
        if variant == 2 {
            cluster.nodes().iter().for_each(|node| drop(node.restart()));
            world.sleep(3 * SECOND).await;
            world.within(PATIENCE, cluster.whole()).await;
        }
        for _ in 0..3 {
            record.extend(cluster).await;
        }
        drop(keeping);
        archive.catch_up().await;
        assert_eq!(archive.last_break(), None);
        for index in (0..10).map(|tenth| 10 * tenth + world.random_in(0..10) as usize) {
            let goal = Goal::At(record.0[index]);
            if let Err(refusal) = Route::plan(&*archive.files, None, goal).await {
                assert!(count > 1 && index < 80, "the clocks were right by then: {refusal}");
                for offer in offered_by(refusal) {
                    Route::plan(&*archive.files, None, offer).await.unwrap();
                }
            } else {
                assert_eq!(answer_at(&world, &archive, goal, SUM).await, [index as i64 + 1]);
            }
        }
        assert_eq!(answer_at(&world, &archive, Goal::Latest, SUM).await, [100]);
    });
}

#[test]
fn a_promotion_claims_no_commit_that_it_lacks_however_the_primarys_clocks_jump() {
    simulate(0..2 * JUMPS.len() as u64, async |world: World| {
        let (count, seconds) = JUMPS[world.seed() as usize % JUMPS.len()];
        let is_relayed_when_mended = (world.seed() as usize / JUMPS.len()).is_multiple_of(2);
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        let jump = |step| first.nodes().iter().take(count).for_each(|it| it.jump_wall_clock(step));
        let (mut relay, mut record) = (Some(sites.relay()), Record::default());
        record.extend(first).await;
        jump(seconds);
        record.extend(first).await;
        relay.take_if(|_| !is_relayed_when_mended);
        jump(-seconds);
        record.extend(first).await;
        drop(relay);
        record.extend(first).await;
        let (runtime, pair) = (world.runtime(), sites.pair());
        let promoted = conclave_standby::promote(&runtime, &*pair.standby, &pair.settings).await;
        let through = promoted.unwrap().unwrap().through;
        world.within(PATIENCE, second.whole()).await;
        let claimed = record.0.partition_point(|&time| time <= through) as i64;
        assert!(query(second, 1, SUM).await[0] >= claimed, "it claims commits that it lacks");
        assert!(claimed > 40 || !is_relayed_when_mended, "it claims only {claimed}");
    });
}

#[test]
fn an_archive_does_not_go_over_to_the_fast_clock_of_a_newcomer() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 2, |it| it.stream.tick_period = 200 * MILLISECOND).await;
        let (archive, mut record) = (Archive::begin(cluster).await, Record::default());
        let newcomer = cluster.node(1 + world.seed() as u16 % 2);
        newcomer.kill();
        world.sleep(SECOND).await;
        newcomer.jump_wall_clock(3);
        newcomer.revive();
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        record.extend(cluster).await;
        archive.catch_up().await;
        let goal = Goal::At(record.0[15]);
        if Route::plan(&*archive.files, None, goal).await.is_ok() {
            assert_eq!(answer_at(&world, &archive, goal, SUM).await, [16]);
        }
        assert_eq!(answer_at(&world, &archive, Goal::Latest, SUM).await, [20]);
    });
}

#[test]
fn a_standby_takes_the_lead_of_the_primarys_clocks_off_its_time() {
    simulate(0..2, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        first.nodes().iter().for_each(|node| node.jump_wall_clock(1 + world.seed() as i64 % 2));
        let (_relay, mut record) = (sites.relay(), Record::default());
        for _ in 0..3 {
            record.extend(first).await;
        }
        let through = (1..=3).find_map(|id| second.stack(id)?.standby.progress()).unwrap().through;
        assert!((record.0[45]..record.0[59]).contains(&through), "{through}");
    });
}

const CLOCK: &str = "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint";

async fn stamp_in_turn(world: World, skew: i64, restarts: usize) {
    let cluster = &start(&world, 2, |it| it.routing.forwarding = world.seed() % 2 == 1).await;
    cluster.node(2).jump_wall_clock(skew);
    if restarts > 0 {
        cluster.nodes().iter().rev().take(restarts).for_each(|node| drop(node.restart()));
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
    }
    let (mut times, row) = (Vec::new(), increment(1));
    for lock in [&row, "SELECT FROM counts WHERE id = 1 FOR UPDATE", "LOCK counts"] {
        for instance in [1, 2, 2, 1, 1, 2] {
            let sql = format!("BEGIN; {lock}; SELECT {CLOCK}; {row}; COMMIT");
            times.extend(query(cluster, instance, &sql).await);
            let now = format!("SELECT {}", CLOCK.replace("clock_timestamp", "now"));
            assert!(
                query(cluster, instance, &now).await.last() >= times.last(),
                "the clock has run back"
            );
        }
    }
    assert!(times.is_sorted_by(|a, b| a < b), "the clock has run back: {times:?}");
}

#[test]
fn the_clock_rises_under_a_lock_although_the_machines_differ() {
    simulate(0..8, async |world: World| {
        let skew = [-1, 1][world.seed() as usize / 2 % 2];
        stamp_in_turn(world, skew, 0).await
    });
}

#[test]
fn the_clock_rises_under_a_lock_whatever_the_machines_say() {
    simulate(0..8, async |world: World| {
        let case = world.seed() as usize / 2;
        stamp_in_turn(world, [-60, 60][case % 2], case / 2 % 2).await
    });
}

/// They look the same if it is the other's clock that is a minute ahead.
#[test]
#[should_panic(expected = "the clock has run back")]
fn known_issue_the_clock_rises_under_a_lock_although_two_machines_have_never_agreed() {
    simulate(0..1, |world| stamp_in_turn(world, -60, 2));
}

#[test]
fn a_clock_that_is_a_day_ahead_dates_no_rows_but_its_own() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 2, |it| it.routing.forwarding = false).await;
        let stamp = format!("{} RETURNING {CLOCK}", increment(1));
        cluster.node(2).jump_wall_clock(86_400);
        query(cluster, 2, &stamp).await;
        let beside = query(cluster, 1, &stamp).await[0];
        cluster.node(2).jump_wall_clock(-86_400);
        let latest = beside.max(query(cluster, 2, &stamp).await[0]);
        assert!(Time(latest as u64) <= world.runtime().wall_clock().into());
    });
}

#[test]
fn identifiers_rise_above_those_that_a_promotion_has_left_out() {
    simulate(0..1, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        crate::standbys::demand_equality(first, second).await;
        let lost = query(first, 1, "SELECT txid_current()").await;
        for node in second.nodes() {
            node.jump_wall_clock(-3600);
            node.restart();
        }
        sites.promote(&*sites.pair().standby).await;
        world.within(PATIENCE, second.whole()).await;
        assert!(
            lost < query(second, 1, "SELECT txid_current()").await,
            "the identifier has fallen"
        );
    });
}

#[test]
fn of_two_clocks_a_backup_goes_by_the_one_that_its_archive_goes_by() {
    simulate(0..4, async |world: World| {
        let cluster = &start(&world, 2, |it| it.stream.tick_period = 200 * MILLISECOND).await;
        let archive = Archive::begin(cluster).await;
        cluster
            .node(1 + world.seed() as u16 % 2)
            .jump_wall_clock([3600, -3600][world.seed() as usize / 2 % 2]);
        let taken = crate::backups::take_into(cluster, &archive.files, &Watched::default()).await;
        let now = Time::from(world.runtime().wall_clock());
        assert!(Time::from(taken.unwrap().instant).0.abs_diff(now.0) < 60_000_000);
    });
}

#[test]
fn a_slow_link_hides_no_lead_of_the_primarys_clocks() {
    simulate(0..2, async |world: World| {
        let Sites { first, second, .. } = &Sites::start(&world).await;
        let relay = world.process("relay");
        for node in first.nodes() {
            node.jump_wall_clock(1);
        }
        let pair = crate::standbys::pair_of(&relay.boot(), first, second);
        relay.runtime().spawn(async move {
            let state = Watched::new(Err(conclave_standby::Error::ForNow(String::new())));
            let slow = std::sync::Arc::new(Far(pair.primary.clone(), pair.runtime.clone()));
            drop(conclave_standby::follow(Pair { primary: slow, ..pair }, &state).await);
        });
        let mut record = Record::default();
        for _ in 0..5 {
            record.extend(first).await;
        }
        relay.kill();
        let through = (1..=3).find_map(|id| second.stack(id)?.standby.progress()).unwrap().through;
        let claimed = record.0.partition_point(|&time| time <= through) as i64;
        assert!((20..=query(second, 1, SUM).await[0]).contains(&claimed), "it claims {claimed}");
    });
}

#[test]
fn a_standby_follows_over_a_round_trip_of_seconds_and_claims_only_what_it_has() {
    simulate(0..4, async |world: World| {
        let Sites { first, second, .. } = &Sites::start(&world).await;
        let (relay, delay) =
            (world.process("relay"), SECOND / 2 * (2 + world.seed() as u32 / 2 % 2));
        first.nodes().iter().for_each(|node| node.jump_wall_clock(1));
        for node in [first, second][world.seed() as usize % 2].nodes() {
            let delay = delay..delay + MILLISECOND;
            let quality = conclave_simulator::LinkQuality { delay, loss: 0.0 };
            world.set_link_quality(&relay, &node, quality.clone());
            world.set_link_quality(&node, &relay, quality);
        }
        let pair = crate::standbys::pair_of(&relay.boot(), first, second);
        relay.runtime().spawn(async move {
            let state = Watched::new(Err(conclave_standby::Error::ForNow(String::new())));
            drop(conclave_standby::follow(pair, &state).await);
        });
        let mut record = Record::default();
        for _ in 0..60 {
            record.extend(first).await;
        }
        relay.kill();
        world.sleep(5 * SECOND).await;
        let through = (1..=3).find_map(|id| second.stack(id)?.standby.progress()).unwrap().through;
        let claimed = record.0.partition_point(|&time| time <= through) as i64;
        assert!((600..=query(second, 1, SUM).await[0]).contains(&claimed), "it claims {claimed}");
    });
}

/// What it reads of the stream takes a second to arrive.
struct Far(std::sync::Arc<dyn Peer>, conclave_runtime::Runtime);

impl Source for Far {
    fn ask(&self, request: Request, patience: Duration) -> BoxFuture<'_, Result<Bytes, Refusal>> {
        let is_read = matches!(request, Request::Stream(conclave_stream::Request::Read { .. }));
        Box::pin(async move {
            let answer = self.0.ask(request, patience).await;
            self.1.sleep(u32::from(is_read) * SECOND).await;
            answer
        })
    }
}

impl Peer for Far {
    fn name(&self) -> String {
        self.0.name()
    }

    fn order(
        &self,
        order: Order,
        patience: Duration,
    ) -> BoxFuture<'_, conclave_standby::Result<Bytes>> {
        self.0.order(order, patience)
    }
}

#[test]
fn a_backup_without_an_archive_is_dated_by_the_right_one_of_two_clocks() {
    simulate(0..1, async |world: World| {
        let cluster = &start(&world, 2, |_| {}).await;
        cluster.node(2).jump_wall_clock(-3600);
        let began = world.runtime().wall_clock();
        let taken =
            crate::backups::take_into(cluster, &Default::default(), &Watched::default()).await;
        assert!(taken.unwrap().instant >= began, "it is dated by the slow clock");
    });
}

#[test]
fn a_right_clock_is_shown_beside_one_that_is_a_little_fast() {
    simulate(0..1, async |world: World| {
        let cluster = &start(&world, 3, |it| it.routing.forwarding = false).await;
        let stamp = format!("{} RETURNING {CLOCK}", increment(1));
        cluster.node(2).jump_wall_clock(1);
        query(cluster, 2, &stamp).await;
        let shown = Time(query(cluster, 1, &stamp).await[0] as u64);
        assert!(shown <= world.runtime().wall_clock().into(), "it shows the fast clock's time");
    });
}

#[test]
fn a_request_that_waits_for_the_time_is_answered_when_its_instance_is_evicted() {
    simulate(0..8, async |world: World| {
        let cluster = &start(&world, 3, |_| {}).await;
        let mut client = crate::drains::connect(cluster, 3).await.unwrap();
        cluster.node(3).suspend();
        let wake = async {
            world.sleep(5 * SECOND).await;
            cluster.node(3).resume();
        };
        let asking = world.within(7 * SECOND, crate::drains::ask(&mut client, "BEGIN"));
        tokio::join!(biased; asking, wake);
    });
}

#[test]
fn a_wrong_clock_stays_overruled_while_the_right_one_restarts() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 2, |it| it.routing.forwarding = false).await;
        let stamp = format!("{} RETURNING {CLOCK}", increment(1));
        cluster.node(2).jump_wall_clock(-3600);
        let mut times = query(cluster, 2, &stamp).await;
        cluster.node(1).restart();
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, cluster.whole()).await;
        for instance in [2, 1, 2, 1, 2] {
            times.extend(query(cluster, instance, &stamp).await);
            world.sleep(40 * SECOND).await;
        }
        assert!(times.is_sorted(), "the clock has run back: {times:?}");
    });
}

#[test]
fn a_wrong_clock_stays_overruled_while_its_instance_is_alone() {
    simulate(0..6, async |world: World| {
        let count = 2 + world.seed() as u16 % 2;
        let cluster = &start(&world, count, |it| it.routing.forwarding = false).await;
        let (stamp, step) = (format!("{} RETURNING {CLOCK}", increment(1)), [-3600, 3600, -1]);
        let archive = Archive::begin(cluster).await;
        cluster.node(1).jump_wall_clock(step[world.seed() as usize / 2 % 3]);
        let mut times = query(cluster, 1, &stamp).await;
        cluster.nodes()[1..].iter().for_each(|node| node.kill());
        for _ in 0..10 {
            world.sleep(5 * SECOND).await;
            times.extend(query(cluster, 1, &stamp).await);
            let now = Time::from(world.runtime().wall_clock());
            assert!(now.0.abs_diff(times[times.len() - 1] as u64) < 1_500_000, "it is wrong");
        }
        let goal = Goal::At(world.runtime().wall_clock().into());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        world.sleep(2 * SECOND).await;
        times.extend(query(cluster, 1, &stamp).await);
        assert!(times.is_sorted(), "the clock has run back: {times:?}");
        archive.catch_up().await;
        if Route::plan(&*archive.files, None, goal).await.is_ok() {
            assert_eq!(answer_at(&world, &archive, goal, SUM).await, [11]);
        }
    });
}
