//! Each rule of a standby cluster by itself, with the bug that breaks it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use conclave_backup::{Refusal, Source};
use conclave_cluster::Role;
use conclave_instance::Settings;
use conclave_instance::admin::Session;
use conclave_instance::config::Layout;
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Bug, Task, Watched};
use conclave_simulator::{Probe, Process, World, catch_bug, catch_bug_by, simulate};
use conclave_standby::{Error, Order, Pair, Peer, promote};
use conclave_stream::{Break, Delivery, Kind, Request, Segment};
use conclave_types::{Level, codec};
use futures::future::{BoxFuture, join_all};
use parking_lot::Mutex;

use crate::archive_rules::run;
use crate::drains::{self, ask, code, connect};
use crate::run::{MILLISECOND, PATIENCE, SECOND};
use crate::standbys::{create, demand_equality, keep_relaying, pair_of, switch_over};

const LATE_RANGES: &str = "applier: a range is written late";

/// The notes have no key of their own, and so are stored under their writers' names.
const SCHEMA: &str = "CREATE SEQUENCE tickets; CREATE TABLE notes (ticket bigint);
    CREATE TABLE totals (id int PRIMARY KEY, n bigint); INSERT INTO totals VALUES (1, 0)";
const WRITE: &str =
    "UPDATE counts SET n = n + 1 WHERE id = 1; UPDATE totals SET n = n + 1 WHERE id = 1;
    INSERT INTO notes VALUES (nextval('tickets')) RETURNING ticket";
const READ: &str =
    "SELECT counts.n - totals.n FROM counts, totals WHERE counts.id = 1 AND totals.id = 1";

/// The first begins as the primary.
#[derive(Clone)]
pub struct Sites {
    world: World,
    pub first: SimulatedCluster,
    pub second: SimulatedCluster,
}

impl Sites {
    pub async fn start(world: &World) -> Self {
        Self::start_at(world, Level::CURRENT).await
    }

    pub async fn start_at(world: &World, level: Level) -> Self {
        Self::start_with(world, |it| {
            it.cluster.first_level = level;
            // With a late range for every commit, no standby could keep up.
            it.stream.batch_bytes = it.stream.batch_bytes.max(8 << 10);
        })
        .await
    }

    async fn start_with(world: &World, change: impl Fn(&mut Settings)) -> Self {
        Self::start_as(world, Layout { instances: 3, disks: 3, ..Layout::default() }, change).await
    }

    /// The `layout` is that of the second.
    pub async fn start_as(world: &World, layout: Layout, change: impl Fn(&mut Settings)) -> Self {
        let first = drains::start_with(world, 2, &change).await;
        world.heal();
        run(&first, 1, SCHEMA).await;
        let mut settings = Settings::varied(world, 2048);
        change(&mut settings);
        let second = SimulatedCluster::second(world, layout, settings.clone());
        create(&first, &second, settings).await;
        Self { world: world.clone(), first, second }
    }

    pub fn pair(&self) -> Pair {
        pair_of(&self.world.runtime(), &self.first, &self.second)
    }

    pub fn relay(&self) -> Task<()> {
        keep_relaying(&self.first, &self.second, false)
    }

    /// Does `work` until some process comes to `probe`, and returns that process, paused.
    pub async fn until(&self, probe: &'static str, work: impl Future) -> Process {
        let caught = Watched::new(None);
        let noted = caught.clone();
        self.world.observe(move |origin, Probe(name)| {
            if *name == probe && noted.read(Option::is_none) {
                origin.process.pause();
                noted.set(Some(origin.process.clone()));
            }
        });
        tokio::select! {
            biased;
            process = self.world.within(PATIENCE, caught.wait_for(Option::clone)) => process,
            _ = work => panic!("nobody came to {probe:?}"),
        }
    }

    pub async fn promote(&self, peer: &dyn Peer) {
        let (runtime, settings) = (self.world.runtime(), Default::default());
        self.world.within(2 * PATIENCE, promote(&runtime, peer, &settings)).await.unwrap();
    }
}

pub async fn query(cluster: &SimulatedCluster, instance: u16, sql: &str) -> Vec<i64> {
    let reply = ask(&mut connect(cluster, instance).await.unwrap(), sql).await;
    assert_eq!(reply.error, None, "a query failed: {sql}");
    reply.results.concat().concat()
}

/// Clients that write and read through every instance of both clusters.
pub struct Clients {
    is_stopped: Watched<bool>,
    /// When each was acknowledged.
    tickets: Arc<Mutex<Vec<(Duration, i64)>>>,
    tasks: Vec<Task<()>>,
}

impl Clients {
    pub fn start(Sites { world, first, second }: &Sites) -> Self {
        let mut clients =
            Self { is_stopped: Watched::new(false), tickets: Arc::default(), tasks: Vec::new() };
        for (cluster, instance) in [(first, 1), (first, 2), (second, 1), (second, 2), (second, 3)] {
            let working = work(
                cluster.clone(),
                instance,
                clients.tickets.clone(),
                clients.is_stopped.clone(),
            );
            clients.tasks.push(world.runtime().spawn_owned(working));
        }
        clients
    }

    async fn stop(self) -> Vec<(Duration, i64)> {
        self.is_stopped.set(true);
        join_all(self.tasks).await;
        self.tickets.lock().clone()
    }

    /// Demands that `primary` has all that was acknowledged. Returns the longest time without a commit.
    pub async fn finish(self, primary: &SimulatedCluster) -> Duration {
        let tickets = self.stop().await;
        let stored = query(primary, 1, "SELECT ticket FROM notes ORDER BY 1").await;
        assert!(stored.is_sorted_by(|a, b| a < b), "a ticket was given twice");
        assert!(
            tickets.iter().all(|(_, it)| stored.binary_search(it).is_ok()),
            "a commit was lost"
        );
        assert_eq!(
            query(primary, 1, "SELECT n FROM totals").await,
            [stored.len() as i64],
            "a row was lost"
        );
        tickets.windows(2).map(|pair| pair[1].0 - pair[0].0).max().expect("there were commits")
    }
}

async fn work(
    cluster: SimulatedCluster,
    instance: u16,
    tickets: Arc<Mutex<Vec<(Duration, i64)>>>,
    stop: Watched<bool>,
) {
    let (world, runtime) = (&cluster.world, cluster.world.runtime());
    let report = format!("{READ}; COMMIT");
    while !stop.get() {
        world.sleep(100 * MILLISECOND).await;
        let Ok(Ok(mut connection)) = runtime.timeout(SECOND, connect(&cluster, instance)).await
        else {
            continue;
        };
        let mut send = async |sql: &str| {
            let reply = runtime
                .timeout(12 * SECOND, connection.query(&[sql.to_owned().into()]))
                .await
                .ok()?
                .ok()?;
            match code(&reply) {
                None => Some(reply.results.concat().concat()),
                Some("25006") if sql == WRITE => Some(Vec::new()),
                Some("57P03" | "08007" | "40001") => None,
                Some(_) => panic!("{sql} failed: {:?}", reply.error),
            }
        };
        let mut round = async || {
            let written = send(WRITE).await?;
            tickets.lock().extend(written.first().map(|&it| (world.elapsed(), it)));
            let is_report = world.chance(0.3) && send("BEGIN READ ONLY").await?.is_empty();
            assert_eq!(
                send(if is_report { &report } else { READ }).await?,
                [0],
                "a reader saw half a commit"
            );
            Some(())
        };
        while !stop.get() && round().await.is_some() {
            world.sleep(world.random_duration(Duration::ZERO..80 * MILLISECOND)).await;
        }
    }
}

async fn there_and_back(world: World) {
    let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
    world.force_buggify(LATE_RANGES, 0.5);
    let (clients, _relay) = (Clients::start(sites), (world.seed() % 4 != 3).then(|| sites.relay()));
    for (old, new) in [(first, second), (second, first), (first, second)] {
        world.sleep(2 * SECOND).await;
        switch_over(old, new).await;
        demand_equality(new, old).await;
    }
    let stopped = clients.finish(second).await;
    assert!(stopped < 2 * SECOND, "writes were stopped for {stopped:?}");
}

#[test]
fn switchovers_lose_nothing_and_stop_writes_only_briefly() {
    simulate(0..4, there_and_back)
        .assert_reached(&["standby: a row was compared while it changed"]);
    catch_bug_by(Bug("SwitchoverSkipsTheEnd"), &["was lost", "differs"], 0..4, there_and_back);
}

async fn check_beside_batches(world: World) {
    let Sites { first, second, .. } = &Sites::start(&world).await;
    run(first, 1, "CREATE INDEX ON counts (n)").await;
    let update = async {
        loop {
            run(first, 1, "UPDATE counts SET n = n + 1").await;
        }
    };
    let check = async {
        let runtime = world.runtime();
        let mut session = Session::attach(&runtime, &second.deployment, None).await.unwrap();
        for _ in 0..12 {
            let report = session.check(false).await.unwrap();
            assert!(report.sound, "a sound standby has {:?}", report.problems);
        }
    };
    let _relay = keep_relaying(first, second, false);
    tokio::select! { biased; () = check => {}, () = update => {} }
}

#[test]
fn a_check_of_a_standby_sees_no_batch_that_is_half_applied() {
    simulate(0..3, check_beside_batches);
    let bug = Bug("SnapshotOpensWithinBatch");
    catch_bug_by(bug, &["a sound standby has"], 0..12, check_beside_batches);
}

#[test]
fn no_reader_sees_a_batch_that_is_half_applied() {
    for bug in [Bug("SnapshotOpensWithinBatch"), Bug("ReadsPassWithinBatch")] {
        catch_bug_by(bug, &["half a commit"], 0..4, there_and_back);
    }
}

const STEPS: [&str; 7] = [
    "switchover: step demoted",
    "switchover: step sealed",
    "switchover: step subscribed",
    "switchover: step noted",
    "switchover: step promoted",
    "switchover: step ended the stream",
    "switchover: step followed",
];

#[test]
fn a_switchover_goes_on_after_any_fault_at_any_step() {
    simulate(0..3 * STEPS.len() as u64, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        let (clients, _relay) = (Clients::start(sites), sites.relay());
        world.sleep(SECOND).await;
        let victim = sites
            .until(STEPS[world.seed() as usize % STEPS.len()], sites.pair().switch_over())
            .await;
        match world.seed() as usize / STEPS.len() % 3 {
            0 => victim.kill(),
            1 => [first.nodes(), first.disks(), second.nodes(), second.disks()]
                .concat()
                .iter()
                .for_each(Process::cut_power),
            _ => {}
        }
        let healing = async {
            world.sleep(world.random_duration(SECOND..10 * SECOND)).await;
            world.heal();
        };
        tokio::join!(biased; switch_over(first, second), healing);
        world.sleep(SECOND).await;
        switch_over(second, first).await;
        clients.finish(first).await;
        demand_equality(first, second).await;
    });
}

#[test]
fn a_backlog_gets_through_a_link_that_takes_long_over_each_delivery() {
    simulate(0..2, async |world: World| {
        let Sites { first, second, .. } = &Sites::start_with(&world, |_| {}).await;
        let noise = "SELECT sha512(i::text::bytea) FROM generate_series(1, 300) i";
        run(first, 1, "CREATE TABLE noise (body bytea)").await;
        for _ in 0..20 {
            run(first, 1, &format!("INSERT INTO noise {noise}")).await;
        }
        let relay = world.process("relay");
        world.limit_link_speed(&relay, 16 << 10);
        let (runtime, state) = (relay.boot(), Watched::new(Err(Error::ForNow(String::new()))));
        let pair = pair_of(&runtime, first, second);
        let _relaying =
            runtime.spawn_owned(async move { conclave_standby::follow(pair, &state).await });
        world.sleep(240 * SECOND).await;
        assert_eq!(query(second, 1, "SELECT count(*) FROM noise").await, [6000]);
    })
    .assert_reached(&["standby: a delivery got more time"]);
}

/// As for `standby promote` without its flag, which only asks a primary how it became one.
#[test]
fn a_cluster_that_was_seen_as_the_primary_is_not_promoted_once_it_has_changed_places() {
    simulate(0..3, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        switch_over(first, second).await;
        let (pair, runtime) = (sites.pair().reversed(), world.runtime());
        let seen = conclave_standby::look(&*pair.primary, &pair.settings).await.unwrap();
        let ask = async || {
            let cluster = (&*pair.primary, &seen);
            let told = conclave_standby::promote_as_seen(&runtime, cluster, &pair.settings).await;
            assert_eq!(told, Ok(None));
        };
        let keep_asking = async {
            loop {
                ask().await;
            }
        };
        tokio::select! { biased; () = switch_over(second, first) => {}, () = keep_asking => {} }
        ask().await;
        let roles = [first.status().await.role, second.status().await.role];
        assert_eq!(roles, [Role::Primary, Role::Standby].map(Some));
    });
}

#[test]
fn creating_a_stopped_standby_again_is_refused_before_the_primary_forgets_it() {
    simulate(0..2, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        let relay = sites.relay();
        demand_equality(first, second).await;
        drop(relay);
        second.nodes().iter().chain(&second.disks()).for_each(Process::kill);
        run(first, 1, WRITE).await;
        let (runtime, settings) = (world.runtime(), Settings::varied(&world, 128));
        let primary =
            Arc::new(conclave_instance::backup::Cluster::new(&runtime, &first.deployment));
        let source = (primary, Arc::new(conclave_backup::MemoryStore::default()) as _);
        let (own, progress) = ((&second.deployment, &settings), Watched::default());
        let creating = conclave_instance::standby::create(&runtime, own, source, &progress);
        let start_disks = async {
            world.sleep([2, 30][world.seed() as usize % 2] * SECOND).await;
            second.disks().iter().for_each(Process::revive);
        };
        assert!(tokio::join!(biased; creating, start_disks).0.is_err());
        second.nodes().iter().for_each(Process::revive);
        world.sleep(SECOND).await;
        world.within(PATIENCE, second.whole()).await;
        let _relay = sites.relay();
        demand_equality(first, second).await;
    });
}

#[test]
fn a_relay_that_can_deliver_nothing_keeps_saying_so() {
    simulate(0..1, async |world: World| {
        let sites @ Sites { first, .. } = &Sites::start_at(&world, Level::OLDEST).await;
        let mut session = Session::attach(&world.runtime(), &first.deployment, None).await.unwrap();
        session.finalize(&first.deployment).await.unwrap();
        run(first, 1, WRITE).await;
        let state = Watched::new(Err(Error::ForNow(String::new())));
        let watch = async {
            world.sleep(10 * SECOND).await;
            let relays = state.wait_for(|it| it.is_ok().then_some(()));
            assert!(
                world.runtime().timeout(30 * SECOND, relays).await.is_err(),
                "it seems to relay"
            );
            assert!(state.get().unwrap_err().to_string().contains("upgrade finalize"));
        };
        let relay = conclave_standby::follow(sites.pair(), &state);
        tokio::select! { biased; () = watch => {}, Err(error) = relay => panic!("{error}") }
    });
}

#[test]
fn a_fault_amid_the_trial_of_the_standbys_room_leaves_no_file_and_blocks_no_switchover() {
    simulate(0..3, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        let victim = sites.until("switchover: room was found", sites.pair().switch_over()).await;
        match world.seed() % 3 {
            0 => victim.kill(),
            1 => [second.nodes(), second.disks()].concat().iter().for_each(Process::cut_power),
            _ => {}
        }
        world.sleep(5 * SECOND).await;
        world.heal();
        switch_over(first, second).await;
        let list = |it: conclave_instance::Stack| async move { it.group.names("db/").await };
        let names = crate::files::inside(second.stack(1).unwrap(), list).await.unwrap().unwrap();
        assert!(names.iter().all(|it| !it.contains("trial")), "{names:?}");
        switch_over(second, first).await;
    });
}

#[test]
fn a_command_that_is_far_from_either_cluster_or_both_switches_them_over() {
    simulate(0..6, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        let (command, case) = (world.process("command"), world.seed() as usize % 6);
        let delay = [300, 1000][case % 2] * MILLISECOND;
        let far = [first.nodes(), second.nodes(), [first.nodes(), second.nodes()].concat()];
        for node in &far[case / 2] {
            let delay = delay..delay + MILLISECOND;
            let quality = conclave_simulator::LinkQuality { delay, loss: 0.0 };
            world.set_link_quality(&command, node, quality.clone());
            world.set_link_quality(node, &command, quality);
        }
        let (clients, pair) = (Clients::start(sites), pair_of(&command.boot(), first, second));
        let switching = command.runtime().spawn_owned(async move { pair.switch_over().await });
        world.within(10 * PATIENCE, switching).await.unwrap().unwrap();
        world.sleep(SECOND).await;
        world.within(PATIENCE, first.whole()).await;
        clients.finish(second).await;
        demand_equality(second, first).await;
    });
}

async fn commit_after_the_demotion(world: World) {
    let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
    let mut late = connect(first, 2).await.unwrap();
    assert_eq!(ask(&mut late, "BEGIN; INSERT INTO totals VALUES (2, 2)").await.error, None);
    sites.until("switchover: step promoted", sites.pair().switch_over()).await.resume();
    assert_eq!(
        code(&ask(&mut late, "COMMIT").await),
        Some("57P03"),
        "a demoted cluster has committed"
    );
    assert_eq!(code(&ask(&mut late, "INSERT INTO totals VALUES (2, 2)").await), Some("25006"));
    switch_over(first, second).await;
    demand_equality(second, first).await;
}

#[test]
fn a_transaction_that_was_open_cannot_commit_after_the_demotion() {
    simulate(0..2, commit_after_the_demotion);
    catch_bug_by(Bug("DemotedClusterCommits"), &["has committed"], 0..1, commit_after_the_demotion);
}

async fn lose_the_primary_within_a_batch(world: World) {
    let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
    let (clients, relay) = (Clients::start(sites), sites.relay());
    world.sleep(2 * SECOND).await;
    let mut holder = connect(first, 2).await.unwrap();
    let hold = "CREATE TEMP TABLE scratch (n int); CREATE TABLE held (n int); SELECT count(pg_advisory_lock(7));";
    assert_eq!(ask(&mut holder, hold).await.error, None);
    assert_eq!(ask(&mut holder, "BEGIN; LOCK held").await.error, None);
    world.sleep(SECOND).await;
    world.force_buggify(LATE_RANGES, 0.5);
    let follower = sites.until("standby: a batch was begun", relay).await;
    follower.resume();
    world.sleep(20 * MILLISECOND).await;
    [first.nodes(), first.disks(), vec![follower.clone()]]
        .concat()
        .iter()
        .for_each(Process::cut_power);
    let lost_at = world.elapsed();
    follower.revive();
    sites.promote(&*sites.pair().standby).await;
    world.within(PATIENCE, second.whole()).await;
    assert_eq!(query(second, 2, READ).await, [0], "half a commit was promoted");
    world.sleep(2 * SECOND).await;
    clients
        .tickets
        .lock()
        .retain(|&(time, _)| time < lost_at - SECOND || time > lost_at + SECOND / 10);
    clients.finish(second).await;
    let void = "INSERT INTO held VALUES (1); SELECT pg_try_advisory_lock(7)::int;
        SELECT count(*) FROM pg_class WHERE relname = 'scratch'";
    assert_eq!(query(second, 3, void).await, [1, 0]);
}

#[test]
fn a_promotion_finishes_the_batch_and_voids_what_the_old_members_held() {
    simulate(0..6, lose_the_primary_within_a_batch)
        .assert_reached(&["standby: a batch was finished from the inbox"]);
    catch_bug_by(
        Bug("PromotionLeavesBatch"),
        &["half a commit", "a row was lost"],
        0..6,
        lose_the_primary_within_a_batch,
    );
}

async fn promote_within_a_switchover(world: World) {
    let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
    let (clients, pair) = (Clients::start(sites), sites.pair());
    world.sleep(SECOND).await;
    sites.until("switchover: step sealed", pair.switch_over()).await.resume();
    let is_called_off = world.seed() % 2 == 1;
    sites.promote(if is_called_off { &*pair.primary } else { &*pair.standby }).await;
    assert!(
        matches!(pair.switch_over().await, Err(Error::Refused(_))),
        "the two histories were joined"
    );
    assert!(matches!(pair.reversed().switch_over().await, Err(Error::Refused(_))));
    world.sleep(SECOND).await;
    world.within(PATIENCE, first.whole()).await;
    let other = if is_called_off { second } else { first };
    assert_eq!(code(&ask(&mut connect(other, 1).await.unwrap(), WRITE).await), Some("25006"));
    if is_called_off {
        clients.finish(first).await;
    }
}

#[test]
fn either_cluster_can_be_promoted_within_a_switchover_and_the_other_then_stays_out() {
    simulate(0..4, promote_within_a_switchover);
    catch_bug_by(Bug("FollowsAfterLoss"), &["were joined"], 0..1, promote_within_a_switchover);
}

async fn write_through_a_new_instance(world: World) {
    let Sites { mut first, second, .. } = Sites::start(&world).await;
    first.add_instance(3);
    world.within(PATIENCE, first.whole()).await;
    run(&first, 3, "INSERT INTO notes VALUES (1)").await;
    switch_over(&first, &second).await;
    run(&second, 3, "INSERT INTO notes VALUES (2)").await;
    assert_eq!(query(&second, 1, "SELECT ticket FROM notes ORDER BY 1").await, [1, 2]);
}

#[test]
fn no_member_of_a_standby_has_a_name_that_the_primary_gave_out() {
    simulate(0..2, write_through_a_new_instance);
    catch_bug(Bug("StandbyRepeatsMembers"), 0..1, write_through_a_new_instance);
}

async fn make_trees_on_both_sides(world: World) {
    let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
    let (_relay, stack) = (sites.relay(), second.stack(1).unwrap());
    let making = stack
        .runtime
        .spawn_owned(async move { join_all((0..60).map(|_| stack.database.create_tree())).await });
    let scratch = making.await.unwrap();
    let mut slow = connect(first, 1).await.unwrap();
    assert_eq!(ask(&mut slow, "BEGIN; CREATE TABLE slow (n int PRIMARY KEY)").await.error, None);
    world.sleep(22 * SECOND).await;
    assert_eq!(ask(&mut slow, "INSERT INTO slow VALUES (5); COMMIT").await.error, None);
    for number in 0..30 {
        run(first, 1, &format!("CREATE TABLE t{number} AS SELECT {number} AS n")).await;
        run(first, 1, &format!("TABLE t{number}")).await;
        // At once, since each member comes to list the trees by itself, and not by SQL, which may be forwarded.
        let names = first.stack(1).unwrap().engine.names_of_trees();
        let (tree, _) = names.into_iter().find(|it| it.1 == format!("t{number}")).unwrap();
        let stack = second.stack(1 + number % 3).unwrap();
        let reading = stack.runtime.clone().spawn_owned(async move {
            while !stack.database.is_kept(tree).await.unwrap() {
                stack.runtime.sleep(SECOND / 100).await;
            }
            let forward = conclave_types::Direction::Forward;
            stack.forest.borrow_leaves(tree, &[], None, forward, 1).await.is_ok()
        });
        assert!(world.within(3 * SECOND, reading).await.unwrap(), "a tree was not found");
    }
    let theirs = BTreeSet::from_iter(first.stack(1).unwrap().engine.names_of_trees().into_keys());
    assert!(
        scratch.into_iter().all(|it| !theirs.contains(&it.unwrap().id())),
        "two trees have one number"
    );
    world.sleep(SECOND).await;
    for instance in 1..=3 {
        assert_eq!(query(second, instance, "TABLE slow; TABLE t29").await, [5, 29]);
    }
    demand_equality(first, second).await;
}

#[test]
fn the_trees_of_the_primary_and_those_of_the_standby_keep_out_of_each_other_s_way() {
    simulate(0..2, make_trees_on_both_sides);
    for bug in
        [Bug("StandbySharesTreeNumbers"), Bug("StandbyReclaimsTrees"), Bug("AdoptedTreesAreUntold")]
    {
        catch_bug(bug, 0..2, make_trees_on_both_sides);
    }
}

#[test]
fn large_work_schema_changes_roles_and_horizons_carry_over_through_kills() {
    simulate(0..8, async |world: World| {
        let with_runs = |it: &mut Settings| it.compaction = conclave_compaction::Settings::small();
        let sites @ Sites { first, second, .. } = &Sites::start_with(&world, with_runs).await;
        world.force_buggify("bulk load: small runs", 1.0);
        for sql in [
            "CREATE TABLE days (n int PRIMARY KEY, day int NOT NULL, filler text) WITH (retention_column = day)",
            "INSERT INTO days SELECT n, n / 100, repeat('x', 300) FROM generate_series(1, 2000) n",
            "CREATE INDEX by_day ON days (day)",
            "UPDATE days SET filler = repeat('y', 301)",
            "ALTER TABLE days SET (retain_from = '10')",
            "ALTER TABLE counts ALTER n TYPE int",
            "CREATE ROLE clerk; GRANT SELECT ON days TO clerk; SELECT setval('tickets', 70)",
        ] {
            run(first, 1 + world.random_in(0..2) as u16, sql).await;
        }
        let moments = ["standby: a slice was staged", "standby: rows were written", "standby: a batch had several steps", "standby: a batch was begun"];
        sites.until(moments[world.seed() as usize / 2 % 4], sites.relay()).await.restart();
        demand_equality(first, second).await;
        world.within(PATIENCE, second.whole()).await;
        let look = "SELECT last_value FROM tickets; SET ROLE clerk; SELECT count(*), sum(length(filler)) FROM days WHERE day < 12";
        assert_eq!(query(second, 3, look).await, [70, 200, 200 * 301]);
        for write in ["SELECT nextval('tickets')", "DROP TABLE days", "SELECT n FROM days FOR UPDATE", WRITE] {
            assert_eq!(code(&ask(&mut connect(second, 2).await.unwrap(), write).await), Some("25006"), "{write}");
        }
        switch_over(first, second).await;
        assert_eq!(query(second, 2, "SELECT nextval('tickets'); DELETE FROM days WHERE n > 1100").await, [71]);
        demand_equality(second, first).await;
    })
    .assert_reached(&["standby: new trees were filled beside the readers", "standby: a batch was finished from the inbox"]);
}

#[test]
fn a_comparison_under_load_finds_a_changed_a_missing_and_an_added_row() {
    simulate(0..3, async |world: World| {
        let sites @ Sites { second, .. } = &Sites::start(&world).await;
        let (_clients, stack) = (Clients::start(sites), second.stack(1).unwrap());
        world.sleep(SECOND).await;
        let names = stack.engine.names_of_trees();
        let tree = *names.iter().find(|(_, name)| *name == "counts").unwrap().0;
        let tampering = stack.runtime.spawn_owned(async move {
            let mut transaction = stack.database.begin_for_system();
            let (forward, write) =
                (conclave_types::Direction::Forward, conclave_transaction::Intent::Write);
            let mut cursor = conclave_transaction::Cursor::prefix(tree, &[], forward, write);
            let rows = stack.database.scan_still(&mut cursor, None).await?;
            transaction.replay(tree, rows.row(1).0, None)?;
            transaction.replay(tree, rows.row(2).0, Some(b"\0changed"))?;
            transaction.replay(tree, &[rows.row(3).0, b"\0"].concat(), Some(rows.row(3).1))?;
            transaction.commit().await
        });
        tampering.await.unwrap().unwrap();
        let comparison = sites.pair().compare(|_| ()).await.unwrap();
        assert_eq!(Vec::from_iter(comparison.examples.iter().map(|it| &it.object)), ["counts"; 3]);
    });
}

/// Changes each delivery of several segments. It is given the first of them, and the rest.
struct Tampering(Arc<dyn Peer>, fn(Vec<u8>, Bytes) -> Bytes);

impl Source for Tampering {
    fn ask(
        &self,
        request: conclave_backup::Request,
        patience: Duration,
    ) -> BoxFuture<'_, Result<Bytes, Refusal>> {
        let is_read = matches!(request, conclave_backup::Request::Stream(Request::Read { .. }));
        Box::pin(async move {
            let answer = self.0.ask(request, patience).await?;
            if !is_read {
                return Ok(answer);
            }
            let mut delivery: Delivery = codec::decode(&answer).unwrap();
            let mut rest = delivery.segments.clone();
            if Segment::take(&mut rest).is_ok() && !rest.is_empty() {
                let first = &delivery.segments[..delivery.segments.len() - rest.len()];
                delivery.segments = self.1(first.to_vec(), rest);
            }
            Ok(codec::encode(&delivery).into())
        })
    }
}

impl Peer for Tampering {
    fn name(&self) -> String {
        self.0.name()
    }

    fn order(&self, order: Order, patience: Duration) -> BoxFuture<'_, Result<Bytes, Error>> {
        self.0.order(order, patience)
    }
}

async fn tamper_with_segments(world: World) {
    let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
    let (clients, leaves_out) = (Clients::start(sites), world.seed().is_multiple_of(2));
    world.sleep(2 * SECOND).await;
    let damage = |mut first: Vec<u8>, rest: Bytes| {
        first[20] ^= 1;
        [first, rest.into()].concat().into()
    };
    let change = if leaves_out { |_, rest| rest } else { damage };
    let pair = Pair { primary: Arc::new(Tampering(sites.pair().primary, change)), ..sites.pair() };
    let error = pair.switch_over().await.expect_err("a gap has passed").to_string();
    assert!(
        error.contains(if leaves_out { "does not follow segment" } else { "fails its checksum" }),
        "{error}"
    );
    switch_over(first, second).await;
    clients.finish(second).await;
}

#[test]
fn a_gap_or_a_damaged_segment_is_an_error_that_names_it() {
    simulate(0..2, tamper_with_segments);
    catch_bug_by(Bug("StandbyIgnoresLinks"), &["a gap has passed"], 0..1, tamper_with_segments);
}

/// The second try has only the first segment, as when the disks have become too full for more.
#[test]
fn a_batch_that_was_given_up_beside_the_readers_binds_no_shorter_one() {
    simulate(0..4, async |world: World| {
        let small = |it: &mut Settings| it.stream.batch_bytes = 64 << 10;
        let sites @ Sites { first, second, .. } = &Sites::start_with(&world, small).await;
        let (create, is_old) =
            ("CREATE TABLE big (n int PRIMARY KEY, pad text);", world.seed() % 2 == 1);
        run(first, 1, if is_old { create } else { READ }).await;
        demand_equality(first, second).await;
        run(first, 1, &format!("{} {WRITE}", if is_old { "" } else { create })).await;
        let load = "INSERT INTO big SELECT n, repeat('x', 300) FROM generate_series(1, 3000) n";
        for sql in [if is_old { READ } else { "INSERT INTO big VALUES (0)" }, load] {
            world.sleep(3 * SECOND).await;
            run(first, 1, sql).await;
        }
        world.sleep(3 * SECOND).await;
        sites.until("standby: rows were written", sites.relay()).await.restart();
        world.sleep(3 * SECOND).await;
        world.within(PATIENCE, second.whole()).await;
        let short = Arc::new(Tampering(sites.pair().primary, |first, _| first.into()));
        let (state, pair) = (
            Watched::new(Err(Error::ForNow(String::new()))),
            Pair { primary: short, ..sites.pair() },
        );
        while query(second, 1, "SELECT n FROM totals").await == [0] {
            let relaying = conclave_standby::follow(pair.clone(), &state);
            sites.until("standby: a batch was applied", relaying).await.resume();
        }
        sites.promote(&*sites.pair().standby).await;
        let found = query(second, 1, "SELECT count(*) FROM big WHERE n > 0").await;
        assert!(found == [0] || found == [3000], "it has a part of a load: {found:?}");
    })
    .assert_reached(&["standby: new trees were filled beside the readers"]);
}

/// Meanwhile the primary commits several times what it could keep.
#[test]
fn a_standby_is_created_however_long_its_runs_take() {
    simulate(0..4, async |world: World| {
        let small = |it: &mut Settings| {
            (it.stream.spool_bytes, it.storage.extent_size) = (256 << 10, 64 << 10)
        };
        let first = drains::start_with(&world, 2, small).await;
        world.heal();
        run(
            &first,
            1,
            "CREATE TABLE wide (id int PRIMARY KEY, body text); INSERT INTO wide VALUES (1)",
        )
        .await;
        let mut settings = Settings::varied(&world, 2048);
        small(&mut settings);
        let layout = Layout { instances: 3, disks: 3, ..Layout::default() };
        let second = SimulatedCluster::second(&world, layout, settings.clone());
        let sites = Sites { world: world.clone(), first, second };
        let mut creating = std::pin::pin!(create(&sites.first, &sites.second, settings));
        let command = sites.until("backup: runs are copied ahead", &mut creating).await;
        for turn in 0..100 {
            run(&sites.first, 1, &format!("UPDATE wide SET body = repeat('{turn}', 10000)")).await;
            world.sleep(100 * MILLISECOND).await;
        }
        command.resume();
        creating.await;
        let status = sites.first.status().await.stream.unwrap();
        assert_eq!(status.of_kind(Kind::Standby).next().unwrap().1.last_break, None);
        let _relay = sites.relay();
        demand_equality(&sites.first, &sites.second).await;
    });
}

#[test]
fn a_standby_that_falls_too_far_behind_is_broken_and_stops_no_commit() {
    simulate(0..2, async |world: World| {
        let small = |it: &mut Settings| {
            (it.stream.spool_bytes, it.storage.extent_size) = (256 << 10, 64 << 10)
        };
        let sites @ Sites { first, .. } = &Sites::start_with(&world, small).await;
        let clients = Clients::start(sites);
        let last_break = || {
            let status = (1..=2).find_map(|id| first.stack(id)?.stream.status())?;
            Some(status.of_kind(Kind::Standby).next()?.1.last_break?.1)
        };
        world.until(PATIENCE, || last_break() == Some(Break::TooFarBehind)).await;
        let error = sites.pair().switch_over().await.unwrap_err().to_string();
        assert!(
            error.contains("cannot go on with segment")
                && error.ends_with("it fell too far behind"),
            "{error}"
        );
        world.sleep(SECOND).await;
        assert!(clients.finish(first).await < SECOND);
    });
}
