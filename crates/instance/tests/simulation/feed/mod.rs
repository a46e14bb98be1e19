//! The feed: a slot that is read through a whole run of faults, and each of its rules where it matters most.

mod changes;
mod copies;
pub mod histories;
mod large_work;
mod order;
mod paths;
mod slots;

use conclave_bench::{Dialer, Target};
use conclave_follower::{Error, Follower};
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::{Task, Watched};
use conclave_simulator::{World, simulate};

use crate::archives::Inquest;
use crate::backups::with_runs;
use crate::client::Client;
use crate::connection::Statement;
use crate::faults::Faults;
use crate::run::{PATIENCE, Run, SECOND, Trouble, scenario_of, scenario_with};
use crate::shape::Shape;

fn dialer_as(cluster: &SimulatedCluster, user: &str) -> Dialer {
    let hosts = cluster.deployment.config.instances.iter().map(|it| it.sql.to_string()).collect();
    let target = Target {
        hosts,
        user: user.into(),
        password: "password".into(),
        database: "conclave".into(),
        authority: None,
    };
    Dialer::new(target).unwrap()
}

/// Its slot and its publication are called `f`.
fn follower_as(cluster: &SimulatedCluster, user: &str) -> Follower {
    Follower::new(&cluster.world.runtime(), dialer_as(cluster, user).into(), "f")
}

fn follower_named(cluster: &SimulatedCluster, name: &'static str) -> Follower {
    let dialer = dialer_as(cluster, &cluster.deployment.config.user);
    Follower::new(&cluster.world.runtime(), dialer.into(), name)
}

pub fn follower(cluster: &SimulatedCluster) -> Follower {
    follower_as(cluster, &cluster.deployment.config.user)
}

/// Follows all the tables of a run, through any instance, and is killed at any moment.
pub struct Reader {
    run: Run,
    is_over: Watched<bool>,
    reading: Task<()>,
    _watching: Task<()>,
}

impl Reader {
    pub async fn start(run: &Run) -> Self {
        Client::new(run, None, &[])
            .patient()
            .insist(&[Statement::new(
                "DROP PUBLICATION IF EXISTS f; CREATE PUBLICATION f FOR ALL TABLES",
                &[],
            )])
            .await;
        let is_over = Watched::new(false);
        let reading = run.runtime.spawn_owned(read(run.clone(), is_over.clone()));
        Self {
            run: run.clone(),
            is_over,
            reading,
            _watching: run.runtime.spawn_owned(Inquest::default().watch(run.clone())),
        }
    }

    pub async fn verify(self) {
        self.is_over.set(true);
        self.run.world.within(2 * PATIENCE, self.reading).await.unwrap();
    }
}

async fn read(run: Run, is_over: Watched<bool>) {
    let (mut follower, mut was_lost) = (follower(&run.cluster), false);
    loop {
        let (instance, is_last) = (run.any_instance(), is_over.get());
        let step = async {
            if follower.replica.is_none() {
                follower.begin(instance, run.any_instance()).await.map(|()| false)
            } else if is_last || run.world.chance(0.3) {
                follower.compare(instance).await.map(|()| true)
            } else {
                follower.follow(instance, u64::MAX).await.map(|()| false)
            }
        };
        let life =
            if is_last { 20 * SECOND } else { run.world.random_duration(SECOND / 10..5 * SECOND) };
        match run.runtime.timeout(life, step).await {
            Ok(Ok(true)) if is_last => break,
            Ok(Ok(true)) => run.runtime.probe("feed: it was compared under load"),
            // The inquest demands a cause.
            Ok(Err(error)) if error.is("55000") => (follower.replica, was_lost) = (None, true),
            Ok(Err(error)) => {
                assert!(is_excused(&run, &error), "{error}");
                run.sleep_up_to(SECOND / 2).await;
            }
            _ => {}
        }
    }
    if !was_lost {
        run.runtime.probe("feed: a slot led through a whole run");
    }
}

fn is_excused(run: &Run, error: &Error) -> bool {
    tracing::debug!(%error, "the follower is refused");
    error.may_pass()
        || (error.is("53100") && run.expects(Trouble::FullGroup))
        || (error.is("XX001") && run.may_meet_damage())
}

#[test]
fn a_slot_gives_the_tables_whatever_fails() {
    simulate(0..12, async |world: World| {
        let shape =
            Shape { has_feed: true, archives: world.seed() % 6 == 5, ..Shape::draw(&world) };
        let shape = if world.chance(0.5) { with_runs(shape) } else { shape };
        scenario_of(world, shape).await;
    })
    .assert_reached(&[
        "feed: a slot led through a whole run",
        "feed: it was compared under load",
        "feed: a spilled change log was read",
        "feed: a slot has moved",
        "stream: a collector took over",
    ]);
}

#[test]
fn a_slot_gives_the_tables_while_they_move_among_homes() {
    simulate(0..6, async |world: World| {
        let shape = Shape { has_feed: true, ..crate::homes::with_homes(&world) };
        scenario_with(world, shape, Faults::strike_homes).await;
    })
    .assert_reached(&["feed: a slot led through a whole run", "placement: a group was moved"]);
}

#[test]
fn a_slot_gives_the_tables_while_they_are_divided_into_ranges() {
    simulate(0..6, async |world: World| {
        let shape = Shape { has_feed: true, ..Shape::draw(&world).with_ranges(&world) };
        scenario_with(world, shape, Faults::strike_homes).await;
    })
    .assert_reached(&[
        "feed: a slot led through a whole run",
        "tree: a leaf was split at a border",
    ]);
}
