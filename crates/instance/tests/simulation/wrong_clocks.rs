//! One wrong clock changes no answer, and restores and promotions claim no commit that they lack, however the clocks jump.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use conclave_backup::{Error, Goal, Refusal, Request, Route, Source, Time};
use conclave_instance::Settings;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Watched;
use conclave_simulator::{NetworkPath, Process, World, catch_bug_by, simulate};
use conclave_standby::{Order, Pair, Peer};
use conclave_stream::ClockOwner;
use conclave_types::{DiskId, Level, NodeId};
use futures::future::BoxFuture;

use crate::archive_events::answer_at;
use crate::archive_rules::{run, start};
use crate::archives::Archive;
use crate::drains::increment;
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::switchovers::{Sites, query};

const SUM: &str = "SELECT sum(n)::bigint FROM counts";

pub fn jump_all_clocks(cluster: &SimulatedCluster, seconds: i64) {
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(|it| it.jump_wall_clock(seconds));
}

fn vote_disks(cluster: &SimulatedCluster) -> Vec<DiskId> {
    cluster.deployment.config.disks.iter().filter(|it| it.vote).map(|it| it.id).collect()
}

/// Each of the first `count` hosts has an instance, while there are any, and a vote disk.
fn jump_hosts(cluster: &SimulatedCluster, count: usize, seconds: i64) {
    let disks = vote_disks(cluster).into_iter().map(|id| cluster.disk(id.0)).take(count);
    cluster.nodes().into_iter().take(count).chain(disks).for_each(|it| it.jump_wall_clock(seconds));
}

/// At level 5 the instances' clocks decide, and from level 6 on the vote disks'.
fn simulate_at_both_levels<F: Future<Output = ()>>(
    seeds: Range<u64>,
    test: impl Fn(World, Level) -> F + Sync,
) {
    for level in [Level::V0_5, Level::V0_6] {
        simulate(seeds.clone(), |world| test(world, level));
    }
}

async fn start_at(
    world: &World,
    level: Level,
    instances: u16,
    change: impl FnOnce(&mut Settings),
) -> SimulatedCluster {
    start(world, instances, |it| {
        it.cluster.first_level = level;
        change(it);
    })
    .await
}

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

/// Each of so many hosts' clocks jumps by so many seconds, and later back.
const JUMPS: [(usize, i64); 8] =
    [(3, 50), (3, 3600), (3, -3600), (3, 3), (3, -1), (1, 86_400), (1, -86_400), (2, 50)];

#[test]
fn a_restore_has_just_the_commits_up_to_its_goal_or_is_refused_however_the_clocks_jump() {
    simulate_at_both_levels(0..3 * JUMPS.len() as u64, async |world: World, level| {
        let (count, seconds) = JUMPS[world.seed() as usize % JUMPS.len()];
        let variant = world.seed() as usize / JUMPS.len() % 3;
        let cluster =
            &start_at(&world, level, 3, |it| it.stream.tick_period = 200 * MILLISECOND).await;
        let (archive, mut record) = (Archive::begin(cluster).await, Record::default());
        let keeping = archive.keep();
        for step in [seconds, -seconds] {
            record.extend(cluster).await;
            if variant == 1 {
                crate::backups::take_into(cluster, &archive.files, &Watched::default())
                    .await
                    .unwrap();
            }
            jump_hosts(cluster, count, step);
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
    simulate_at_both_levels(0..2 * JUMPS.len() as u64, async |world: World, level| {
        let (count, seconds) = JUMPS[world.seed() as usize % JUMPS.len()];
        let is_relayed_when_repaired = (world.seed() as usize / JUMPS.len()).is_multiple_of(2);
        let sites @ Sites { first, second, .. } = &Sites::start_at(&world, level).await;
        let jump = |step| jump_hosts(first, count, step);
        let (mut relay, mut record) = (Some(sites.relay()), Record::default());
        record.extend(first).await;
        jump(seconds);
        record.extend(first).await;
        relay.take_if(|_| !is_relayed_when_repaired);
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
        assert!(claimed > 40 || !is_relayed_when_repaired, "it claims only {claimed}");
    });
}

#[test]
fn an_archive_does_not_go_over_to_the_fast_clock_of_a_newcomer() {
    simulate_at_both_levels(0..2, async |world: World, level| {
        let cluster =
            &start_at(&world, level, 2, |it| it.stream.tick_period = 200 * MILLISECOND).await;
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
        jump_all_clocks(first, 1 + world.seed() as i64 % 2);
        let (_relay, mut record) = (sites.relay(), Record::default());
        for _ in 0..3 {
            record.extend(first).await;
        }
        let through = (1..=3).find_map(|id| second.stack(id)?.standby.progress()).unwrap().through;
        assert!((record.0[45]..record.0[59]).contains(&through), "{through}");
    });
}

#[test]
fn one_slow_clock_admits_no_expired_password() {
    simulate(0..2, async |world| {
        let cluster = &start_at(&world, Level::V0_6, 2, |_| {}).await;
        let expire = "DO $$ BEGIN EXECUTE format('CREATE USER app PASSWORD ''x'' VALID UNTIL %L', now() - interval '1 minute'); END $$";
        query(cluster, 1, expire).await;
        cluster.node(2).jump_wall_clock(-600);
        let engine = cluster.stack(2).unwrap().engine.clone();
        for _ in 0..3 {
            assert!(engine.login("app").await.unwrap().is_none());
            world.sleep(SECOND).await;
        }
        query(cluster, 1, "ALTER USER app VALID UNTIL 'infinity'").await;
        assert!(engine.login("app").await.unwrap().is_some());
    });
}

const CLOCK: &str = "(extract(epoch FROM clock_timestamp()) * 1e6)::bigint";

async fn stamp_in_turn(world: World, level: Level, skew: i64, restarts: usize) {
    let cluster =
        &start_at(&world, level, 2, |it| it.routing.forwarding = world.seed() % 2 == 1).await;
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
    simulate_at_both_levels(0..8, async |world: World, level| {
        let skew = [-1, 1][world.seed() as usize / 2 % 2];
        stamp_in_turn(world, level, skew, 0).await
    });
}

#[test]
fn the_clock_rises_under_a_lock_whatever_the_machines_say() {
    simulate_at_both_levels(0..8, async |world: World, level| {
        let case = world.seed() as usize / 2;
        stamp_in_turn(world, level, [-60, 60][case % 2], case / 2 % 2).await
    });
}

#[test]
fn the_clock_rises_under_a_lock_although_two_machines_have_never_agreed() {
    simulate(0..4, async |world: World| {
        let skew = [-60, 60][world.seed() as usize / 2 % 2];
        stamp_in_turn(world, Level::V0_6, skew, 2).await
    });
}

#[derive(Clone, Copy)]
enum Flaw {
    Off(i64),
    /// By 0.8 s.
    SlightlyAhead,
    Slewed(i64),
    StandsStill,
    KeepsJumping,
}

const FLAWS: [Flaw; 7] = [
    Flaw::Off(30),
    Flaw::Off(-30),
    Flaw::SlightlyAhead,
    Flaw::Slewed(83_333),
    Flaw::Slewed(-83_333),
    Flaw::StandsStill,
    Flaw::KeepsJumping,
];

/// A cluster in which the processes of one host share a wrong clock.
struct Inspection<'a> {
    cluster: &'a SimulatedCluster,
    host: Vec<Process>,
    flaw: Flaw,
    times: Vec<i64>,
}

impl Inspection<'_> {
    async fn spoil_the_clock(&self) {
        for process in &self.host {
            match self.flaw {
                Flaw::Off(seconds) => process.jump_wall_clock(seconds),
                Flaw::SlightlyAhead => process.slew_clocks(80_000),
                Flaw::Slewed(rate) => process.slew_clocks(rate),
                Flaw::StandsStill => process.stop_wall_clock(),
                Flaw::KeepsJumping => process.jump_wall_clock(1000),
            }
        }
        self.cluster.world.sleep(10 * SECOND).await;
        if matches!(self.flaw, Flaw::SlightlyAhead) {
            self.host.iter().for_each(|process| process.slew_clocks(0));
        }
    }

    /// Each of these instances in turn reads both clocks of SQL under one lock.
    async fn read_clocks(&mut self, instances: &[u16], stage: &str) {
        let (world, now) = (&self.cluster.world, CLOCK.replace("clock_timestamp", "now"));
        let truth = || Time::from(world.runtime().wall_clock()).0 as i64;
        let sql = format!("BEGIN; {}; SELECT {now} UNION ALL SELECT {CLOCK}; COMMIT", increment(1));
        for &instance in instances.iter().chain(instances) {
            if matches!(self.flaw, Flaw::KeepsJumping) {
                let step = *world.choose(&[-7, -1, 1, 7]);
                self.host.iter().for_each(|process| process.jump_wall_clock(step));
            }
            let (began, shown) = (truth(), query(self.cluster, instance, &sql).await);
            let right = began - 20_000..truth() + 20_000;
            assert!(shown.iter().all(|it| right.contains(it)), "{stage}: {shown:?} for {right:?}");
            self.times.push(shown[1]);
            assert!(self.times.is_sorted(), "{stage}: the clock has run back: {:?}", self.times);
        }
    }

    async fn await_whole(&self) {
        self.cluster.world.sleep(3 * SECOND).await;
        self.cluster.world.heal_and_demand(PATIENCE, self.cluster.whole()).await;
    }
}

async fn one_clock_is_wrong(world: World) {
    let (flaw, case) = (FLAWS[world.seed() as usize % 7], world.seed() / 7);
    let instances = Vec::from_iter(1..=1 + (case % 3) as u16);
    let forwards = world.chance(0.5);
    let cluster =
        &start(&world, instances.len() as u16, |it| it.routing.forwarding = forwards).await;
    let (disks, instance) = (vote_disks(cluster), *world.choose(&instances));
    let owners = [ClockOwner::Instance(NodeId(instance)), ClockOwner::Disk(disks[0])];
    let owners = &owners[[0..2, 0..1, 1..2][case as usize / 3 % 3].clone()];
    let process = |owner: &ClockOwner| match *owner {
        ClockOwner::Instance(id) => cluster.node(id.0),
        ClockOwner::Disk(id) => cluster.disk(id.0),
    };
    let host = owners.iter().map(process).collect();
    let mut inspection = Inspection { cluster, host, flaw, times: Vec::new() };
    assert_eq!(cluster.status().await.wrong_clocks, []);
    inspection.spoil_the_clock().await;
    inspection.read_clocks(&instances, "at first").await;
    assert!(cluster.status().await.wrong_clocks.iter().map(|it| &it.owner).eq(owners));

    cluster.disk(disks[1].0).kill();
    world.sleep(3 * SECOND).await;
    inspection.read_clocks(&instances, "without a right disk").await;
    if instances.len() > 1 {
        cluster.node(instance).restart();
        world.sleep(3 * SECOND).await;
        world.until(PATIENCE, || cluster.has_loaded_catalog(instance)).await;
        inspection.read_clocks(&instances, "beside a newcomer").await;
    }
    inspection.await_whole().await;

    instances.iter().filter(|&&it| it != instance).for_each(|&it| cluster.node(it).kill());
    world.sleep(70 * SECOND).await;
    inspection.read_clocks(&[instance], "alone").await;
    cluster.disks().iter().for_each(|disk| drop(disk.restart()));
    inspection.await_whole().await;
    inspection.read_clocks(&instances, "after the disks' restart").await;

    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::cut_power);
    inspection.await_whole().await;
    inspection.read_clocks(&instances, "after a cold start").await;
}

#[test]
fn the_time_is_right_and_rises_under_a_lock_with_any_one_wrong_clock() {
    simulate(0..63, one_clock_is_wrong);
}

/// This is beyond the fault model. The instance looks just the same if it is its own clock that has jumped.
#[test]
fn if_most_vote_disks_clocks_are_wrong_all_instances_go_by_those_and_status_tells() {
    simulate(0..2, async |world: World| {
        let (cluster, step) =
            (&start(&world, 2, |_| {}).await, [60, -60][world.seed() as usize % 2]);
        let disks = vote_disks(cluster);
        disks[1..].iter().for_each(|id| cluster.disk(id.0).jump_wall_clock(step));
        world.sleep(2 * SECOND).await;
        for instance in [1, 2] {
            let shown = query(cluster, instance, &format!("SELECT {CLOCK}")).await[0];
            let error = shown - Time::from(world.runtime().wall_clock()).0 as i64;
            assert_eq!((error as f64 / 1e6).round() as i64, step);
        }
        let named = Vec::from_iter(cluster.status().await.wrong_clocks.iter().map(|it| it.owner));
        let [one, two] = [1, 2].map(|id| ClockOwner::Instance(NodeId(id)));
        assert_eq!(named, [one, two, ClockOwner::Disk(disks[0])]);
    });
}

/// All clocks are right, and the oscillators are a little off.
#[test]
fn the_drift_of_the_raw_clocks_costs_no_moment_of_an_archive() {
    simulate(0..2, async |world: World| {
        let cluster = &start(&world, 2, |it| it.stream.tick_period = 200 * MILLISECOND).await;
        let (archive, rate) =
            (Archive::begin(cluster).await, [100, -100][world.seed() as usize % 2]);
        [cluster.nodes(), cluster.disks()].concat().iter().for_each(|it| it.slew_clocks(rate));
        world.sleep(200 * SECOND).await;
        run(cluster, 1, &increment(1)).await;
        cluster.nodes().iter().for_each(Process::kill);
        world.sleep(SECOND).await;
        let goal = Goal::At(cluster.disk(1).runtime().wall_clock().into());
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        run(cluster, 1, &increment(1)).await;
        archive.catch_up().await;
        assert_eq!(answer_at(&world, &archive, goal, SUM).await, [1]);
    });
}

#[test]
fn a_restore_has_just_the_commits_up_to_its_goal_or_is_refused_while_clocks_are_slewed() {
    simulate(0..8, async |world: World| {
        let cluster = &start(&world, 2, |it| it.stream.tick_period = 200 * MILLISECOND).await;
        let (archive, mut times) = (Archive::begin(cluster).await, Vec::new());
        let (rate, is_one_host) =
            ([83_333, -83_333][world.seed() as usize % 2], world.seed() % 4 < 2);
        let (all, disks) = ([cluster.nodes(), cluster.disks()].concat(), vote_disks(cluster));
        let host = [cluster.node(1), cluster.disk(disks[0].0)];
        if is_one_host { &host[..] } else { &all }.iter().for_each(|it| it.slew_clocks(rate));
        for turn in 0..30 {
            run(cluster, 1 + turn % 2, &increment(1)).await;
            world.sleep(50 * MILLISECOND).await;
            times.push(Time::from(cluster.disk(disks[1].0).runtime().wall_clock()));
            world.sleep(50 * MILLISECOND).await;
        }
        all.iter().for_each(|it| it.slew_clocks(0));
        world.sleep(2 * SECOND).await;
        archive.catch_up().await;
        for index in [3, 14, 25] {
            let goal = Goal::At(times[index]);
            match Route::plan(&*archive.files, None, goal).await {
                Ok(_) => {
                    assert_eq!(answer_at(&world, &archive, goal, SUM).await, [index as i64 + 1])
                }
                Err(refusal) => assert!(!is_one_host, "most clocks were right: {refusal}"),
            }
        }
        assert_eq!(answer_at(&world, &archive, Goal::Latest, SUM).await, [30]);
    });
}

/// As on one machine. The raw clock does not go along, so each instant of a tick has another lead.
#[test]
fn a_restore_has_just_the_commits_up_to_its_goal_while_all_clocks_are_slewed_alike() {
    simulate_at_both_levels(0..4, async |world: World, level| {
        let cluster =
            &start_at(&world, level, 2, |it| it.stream.tick_period = 200 * MILLISECOND).await;
        let (archive, mut times) = (Archive::begin(cluster).await, Vec::new());
        let rate = [40_000, -40_000, 83_333, -83_333][world.seed() as usize % 4];
        [cluster.nodes(), cluster.disks()].concat().iter().for_each(|it| it.slew_clocks(rate));
        // The tick in which a slew begins is dated less exactly.
        world.sleep(SECOND / 2).await;
        let mut client = crate::drains::connect(cluster, 1).await.unwrap();
        let (began, stamp) = (world.elapsed(), format!("{} RETURNING {CLOCK}", increment(1)));
        let clock = || Time::from(cluster.disk(1).runtime().wall_clock());
        while world.elapsed() < began + SECOND {
            let (asked, reply) = (clock(), crate::drains::ask(&mut client, &stamp).await);
            let shown = Time(reply.results[0][0][0] as u64);
            assert!((asked..=clock()).contains(&shown), "{shown} is not from {asked} on");
            world.sleep(MILLISECOND / 4).await;
            times.push(clock());
            world.sleep(MILLISECOND / 4).await;
        }
        archive.catch_up().await;
        for index in [1, 2, 3, 4].map(|seventh| times.len() * seventh / 7) {
            let count = answer_at(&world, &archive, Goal::At(times[index]), SUM).await;
            assert_eq!(count, [index as i64 + 1], "the restore has other commits");
        }
    });
}

/// Short and long slews, which begin and end anywhere in a tick.
#[test]
fn a_restore_is_exact_or_refused_where_a_slew_begins_or_ends() {
    simulate(0..4, async |world: World| {
        let cluster = &start(&world, 2, |it| it.stream.tick_period = 200 * MILLISECOND).await;
        let (archive, mut times) = (Archive::begin(cluster).await, Vec::new());
        let all = [cluster.nodes(), cluster.disks()].concat();
        let mut client = crate::drains::connect(cluster, 1).await.unwrap();
        let (mut edges, sign) = (Vec::new(), [1, -1][world.seed() as usize % 2]);
        for rate in [0, 40_000, 0, 83_333, 0] {
            all.iter().for_each(|it| it.slew_clocks(sign * rate));
            edges.push(times.len());
            let end = world.elapsed() + MILLISECOND * world.random_in(150..900) as u32;
            while world.elapsed() < end {
                assert_eq!(crate::drains::ask(&mut client, &increment(1)).await.error, None);
                world.sleep(MILLISECOND / 2).await;
                times.push(Time::from(cluster.disk(1).runtime().wall_clock()));
                world.sleep(MILLISECOND / 2).await;
            }
        }
        world.sleep(SECOND).await;
        let last = Goal::At(cluster.disk(1).runtime().wall_clock().into());
        world.sleep(SECOND).await;
        archive.catch_up().await;
        for &index in &edges[1..] {
            let goal = Goal::At(times[index]);
            if Route::plan(&*archive.files, None, goal).await.is_ok() {
                let count = answer_at(&world, &archive, goal, SUM).await;
                assert_eq!(count, [index as i64 + 1], "the restore has other commits");
            }
        }
        assert_eq!(answer_at(&world, &archive, last, SUM).await, [times.len() as i64]);
    });
}

/// Its clock keeps passing through the right time, and each comparison waits for one far disk.
#[test]
fn a_machine_that_is_slewed_alone_shows_the_right_time_between_slow_comparisons() {
    simulate(0..4, async |world: World| {
        let cluster = &start(&world, 1, |_| {}).await;
        let (node, far) = (cluster.node(1), cluster.disk(vote_disks(cluster)[0].0));
        let delay = 400 * MILLISECOND..401 * MILLISECOND;
        world.set_link_quality(&far, &node, conclave_simulator::LinkQuality { delay, loss: 0.0 });
        let mut client = crate::drains::connect(cluster, 1).await.unwrap();
        let truth = || Time::from(world.runtime().wall_clock()).0 as i64;
        let sql =
            format!("SELECT {} UNION ALL SELECT {CLOCK}", CLOCK.replace("clock_timestamp", "now"));
        for rate in [83_333, -83_333].repeat(4) {
            for (rate, length) in
                [(rate, 200), (0, 1000), (-rate, 200), (0, world.random_in(0..900))]
            {
                node.slew_clocks(rate);
                let end = world.elapsed() + MILLISECOND * length as u32;
                let reading = async {
                    while world.elapsed() < end {
                        let (asked, reply) = (truth(), crate::drains::ask(&mut client, &sql).await);
                        let (right, shown) =
                            (asked - 2000..truth() + 2000, reply.results[0].concat());
                        assert!(
                            shown.iter().all(|it| right.contains(it)),
                            "{shown:?} for {right:?}"
                        );
                        assert!(truth() - asked < 100_000, "it has waited for the far disk");
                        world.sleep(10 * MILLISECOND).await;
                    }
                };
                let ending = async {
                    world.sleep(MILLISECOND * length as u32).await;
                    node.slew_clocks(0);
                };
                tokio::join!(biased; reading, ending);
            }
        }
    });
}

#[test]
fn a_clock_that_is_a_day_ahead_dates_no_rows_but_its_own() {
    simulate_at_both_levels(0..2, async |world: World, level| {
        let cluster = &start_at(&world, level, 2, |it| it.routing.forwarding = false).await;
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
        // The other clocks must be right.
        jump_hosts(second, 1, -3600);
        second.nodes().iter().for_each(|node| drop(node.restart()));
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
    simulate_at_both_levels(0..4, async |world: World, level| {
        let cluster =
            &start_at(&world, level, 2, |it| it.stream.tick_period = 200 * MILLISECOND).await;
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
        jump_all_clocks(first, 1);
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
        jump_all_clocks(first, 1);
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
    simulate_at_both_levels(0..1, async |world: World, level| {
        let cluster = &start_at(&world, level, 2, |_| {}).await;
        cluster.node(2).jump_wall_clock(-3600);
        let began = world.runtime().wall_clock();
        let taken =
            crate::backups::take_into(cluster, &Default::default(), &Watched::default()).await;
        assert!(taken.unwrap().instant >= began, "it is dated by the slow clock");
    });
}

#[test]
fn a_right_clock_is_shown_beside_one_that_is_a_little_fast() {
    simulate_at_both_levels(0..1, async |world: World, level| {
        let cluster = &start_at(&world, level, 3, |it| it.routing.forwarding = false).await;
        let stamp = format!("{} RETURNING {CLOCK}", increment(1));
        cluster.node(2).jump_wall_clock(1);
        query(cluster, 2, &stamp).await;
        let shown = Time(query(cluster, 1, &stamp).await[0] as u64);
        assert!(shown <= world.runtime().wall_clock().into(), "it shows the fast clock's time");
    });
}

#[test]
fn a_request_that_waits_for_the_time_is_answered_when_its_instance_is_evicted() {
    simulate_at_both_levels(0..8, async |world: World, level| {
        let cluster = &start_at(&world, level, 3, |_| {}).await;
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
    simulate_at_both_levels(0..2, async |world: World, level| {
        let cluster = &start_at(&world, level, 2, |it| it.routing.forwarding = false).await;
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
    simulate_at_both_levels(0..6, async |world: World, level| {
        let count = 2 + world.seed() as u16 % 2;
        let cluster = &start_at(&world, level, count, |it| it.routing.forwarding = false).await;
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

#[test]
fn sessions_have_their_true_ages_on_an_instance_whose_clock_is_wrong() {
    simulate(0..2, async |world: World| {
        let cluster = start(&world, 2, |_| {}).await;
        cluster.node(1).jump_wall_clock([-600, 600][world.seed() as usize % 2]);
        let mut other = crate::drains::connect(&cluster, 2).await.unwrap();
        crate::drains::ask(&mut other, "BEGIN; SELECT 1").await;
        let ages =
            "SELECT abs(extract(epoch FROM now() - xact_start))::bigint FROM pg_stat_activity
            WHERE xact_start IS NOT NULL";
        let ages = query(&cluster, 1, ages).await;
        assert!(ages.len() == 2 && ages.iter().all(|&age| age < 5), "{ages:?}");
    });
}

/// Instance 1 commits early in the pause. Instance 2 is sent a commit late in it, and makes that before it hears any time.
/// Returns a moment between the two.
pub async fn commit_around_a_freeze(
    cluster: &SimulatedCluster,
    [first, second]: [&str; 2],
) -> Time {
    let (world, frozen) = (&cluster.world, cluster.node(2));
    let connect = async |id| crate::drains::connect(cluster, id).await.unwrap();
    let (mut one, mut two) = (connect(1).await, connect(2).await);
    let delay = SECOND * 7 / 10..SECOND * 8 / 10;
    world.delay_path(&cluster.node(1), &frozen, NetworkPath::Mesh, delay);
    let commit = async {
        world.sleep(20 * MILLISECOND).await;
        assert_eq!(crate::drains::ask(&mut one, first).await.error, None);
        world.sleep(100 * MILLISECOND).await;
        let moment = world.runtime().wall_clock().into();
        world.sleep(100 * MILLISECOND).await;
        assert_eq!(crate::drains::ask(&mut two, second).await.error, None);
        moment
    };
    let ((), moment) = tokio::join!(biased; frozen.freeze_for(300 * MILLISECOND), commit);
    world.repair_network();
    moment
}

async fn restore_to_a_moment_of_a_freeze(world: World) {
    restore_after_a_freeze(world, |_| {}).await;
}

#[test]
#[should_panic(expected = "not of that moment")]
fn known_issue_a_restore_is_right_or_refused_if_a_machine_stood_still_and_died() {
    simulate(0..6, |world| restore_after_a_freeze(world, Process::kill));
}

async fn restore_after_a_freeze(world: World, afterwards: fn(&Process)) {
    let cluster = &start(&world, 2, |it| {
        (it.routing.forwarding, it.stream.tick_period) = (false, 2 * SECOND);
    })
    .await;
    run(cluster, 2, "CREATE TABLE later (n int); INSERT INTO later VALUES (0)").await;
    let archive = Archive::begin(cluster).await;
    run(cluster, 2, "UPDATE later SET n = 0").await;
    run(cluster, 1, &increment(1)).await;
    let moment = commit_around_a_freeze(cluster, [&increment(1), "UPDATE later SET n = 1"]).await;
    afterwards(&cluster.node(2));
    archive.catch_up().await;
    if Route::plan(&*archive.files, None, Goal::At(moment)).await.is_ok() {
        let both = format!("{SUM} UNION ALL TABLE later");
        let restored = answer_at(&world, &archive, Goal::At(moment), &both).await;
        assert_eq!(restored, [2, 0], "the restore is not of that moment");
    }
    world.sleep(5 * SECOND).await;
    let later = Goal::At(world.runtime().wall_clock().into());
    archive.catch_up().await;
    assert_eq!(answer_at(&world, &archive, later, "TABLE later").await, [1]);
}

#[test]
fn a_restore_to_a_moment_at_which_a_machine_stood_still_is_right_or_refused() {
    simulate(0..6, restore_to_a_moment_of_a_freeze);
    let bug = conclave_runtime::Bug("StreamIgnoresLags");
    catch_bug_by(bug, &["not of that moment"], 0..6, restore_to_a_moment_of_a_freeze);
}

#[test]
fn instances_that_start_together_beside_two_disks_that_disagree_have_one_time() {
    simulate(0..6, async |world: World| {
        let cluster = &crate::drains::start_on(&world, (2, 3), |_| {}).await;
        world.heal();
        cluster.disk(3).kill();
        world.sleep(5 * SECOND).await;
        cluster.nodes().iter().for_each(Process::kill);
        let wrong = 1 + world.seed() as u16 % 2;
        [cluster.node(wrong), cluster.disk(wrong)].iter().for_each(|it| it.jump_wall_clock(3600));
        cluster.nodes().iter().for_each(Process::revive);
        while crate::drains::connect(cluster, 1).await.is_err()
            || crate::drains::connect(cluster, 2).await.is_err()
        {
            world.sleep(SECOND / 10).await;
        }
        let now = "SELECT extract(epoch FROM now())::bigint";
        let [one, other] = [query(cluster, 1, now).await[0], query(cluster, 2, now).await[0]];
        assert!(one.abs_diff(other) <= 2, "the instances are {} s apart", one.abs_diff(other));
    });
}
