//! Masters on simulated clusters.

mod mutexes;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use conclave_masters::{Masters, Mastership};
use conclave_runtime::{Bug, Runtime};
use conclave_simulator::{Mayhem, NetworkPath, Probe, World, catch_bug_by, simulate};
use conclave_transaction::testing::{self, Cluster};
use conclave_transaction::{Database, Settings};
use conclave_types::Member;
use parking_lot::Mutex;

use self::mutexes::Mutexes;

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const DOMAINS: [u16; 6] = [0, 0, 0, 0, 1, 2];
const NODES: u16 = 3;

/// What clients have relied on, and then proved their membership.
#[derive(Clone, Default)]
struct History(Arc<Mutex<Vec<Tenure>>>);

#[derive(Debug)]
struct Tenure {
    member: Member,
    domain: u16,
    /// It is empty if the mutex was only seen to be free.
    time: Range<Duration>,
}

impl History {
    fn add(&self, new: Tenure) {
        let mut all = self.0.lock();
        for old in all.iter().filter(|old| old.domain == new.domain) {
            let overlaps = old.time.start < new.time.end && new.time.start < old.time.end;
            assert!(!overlaps, "a holder was not alone: {old:?}, {new:?}");
        }
        all.push(new);
    }

    fn has_all_nodes_since(&self, since: Duration) -> bool {
        let is_late = |it: &&Tenure| it.time.start > since && !it.time.is_empty();
        let all = self.0.lock();
        (1..=NODES).all(|node| all.iter().filter(is_late).any(|it| it.member.node.0 == node))
    }
}

async fn run_client(world: World, database: Database, mutexes: Arc<Mutexes>, history: History) {
    let (runtime, membership, member) = (database.runtime(), database.membership(), database.me());
    let pause = |most: u32| runtime.sleep(world.random_duration(MILLISECOND..most * MILLISECOND));
    loop {
        pause(30).await;
        let domain = *world.choose(&DOMAINS);
        let anybody = *world.choose(&membership.view().members);
        let mastership = mutexes.masters.of(domain);
        let record = async |start| {
            let time = start..world.elapsed();
            if membership.confirm().await.is_ok() {
                history.add(Tenure { member, domain, time });
            }
        };
        match world.random_in(0..8) {
            0 if mastership.master == Some(member) => {
                mutexes.masters.hand_over(domain, mastership.term, anybody);
            }
            1 if let Some(term) = mutexes.close(domain) => {
                if world.chance(0.5) {
                    mutexes.masters.hand_over(domain, term, anybody);
                    pause(100).await;
                }
                mutexes.masters.vacate(domain, term);
            }
            2..5 if mutexes.is_surely_free(domain) => record(world.elapsed()).await,
            5.. if mutexes.lock(domain, anybody).await.is_ok() => {
                let start = world.elapsed();
                pause(if world.chance(0.1) { 1000 } else { 60 }).await;
                record(start).await;
                mutexes.release(domain);
                // The grant to the next in line is then on its way.
                let Mastership { term, master } = mutexes.masters.of(domain);
                if master == Some(member) && world.chance(0.5) {
                    mutexes.masters.hand_over(domain, term, anybody);
                }
            }
            _ => {}
        }
    }
}

fn start_service(database: &Database) -> Arc<Mutexes> {
    Masters::start(database, |masters| Mutexes::new(masters, database.membership()))
}

/// Runs clients on all nodes through `faults`, after which each must get a mutex again.
async fn under(world: World, faults: impl AsyncFnOnce(&Cluster<()>)) {
    let history = History::default();
    let (its_world, its_history) = (world.clone(), history.clone());
    let open = move |runtime: Runtime, database: Database| {
        let mutexes = start_service(&database);
        runtime.spawn(run_client(its_world.clone(), database, mutexes, its_history.clone()));
        async {}
    };
    let cluster = testing::start(&world, NODES, Settings::small(), open).await;
    faults(&cluster).await;
    let healed_at = world.elapsed();
    world.heal();
    world.until(90 * SECOND, || history.has_all_nodes_since(healed_at)).await;
}

async fn moves_and_joins(world: World) {
    under(world.clone(), async |cluster| {
        for node in 1..=NODES {
            // A new master's call may then overtake its predecessor's last answers.
            let (one, other) = (cluster.node(node), cluster.node(node % NODES + 1));
            world.delay_path(&one, &other, NetworkPath::Mesh, Duration::ZERO..80 * MILLISECOND);
            world.sleep(3 * SECOND).await;
            world.repair_network();
            let life = cluster.next_life(node).await;
            let (membership, runtime) = (life.membership.clone(), life.runtime.clone());
            let leaving = life.run(async move {
                _ = membership.drain().await;
                runtime.sleep(200 * MILLISECOND).await;
                membership.leave().await;
            });
            leaving.await;
        }
        world.sleep(3 * SECOND).await;
    })
    .await;
}

#[test]
fn a_holder_is_alone_through_moves_drains_and_joins() {
    simulate(0..24, moves_and_joins).assert_reached(&[
        "masters: a draining master handed over",
        "masters: dropped a message of an old term",
        "masters: heard of its own term from another",
        "masters: move on a whim",
    ]);
}

#[test]
fn a_holder_is_alone_through_any_faults() {
    simulate(0..32, |world| {
        under(world.clone(), async move |cluster| {
            Mayhem::new(&cluster.nodes()).run(&world, 25 * SECOND).await;
        })
    })
    .assert_reached(&["masters: replaced a dead master"]);
}

#[test]
fn a_holder_is_alone_if_members_fail_in_the_middle_of_a_change_of_master() {
    simulate(0..32, |world| {
        under(world.clone(), async move |cluster| {
            for _ in 0..3 {
                let moment =
                    *world.choose(&["masters: committed a term", "masters: called the roll"]);
                let (victim, kills) = (world.choose(&cluster.nodes()).clone(), world.chance(0.5));
                let (mut due, end) = (Some(victim.clone()), world.elapsed() + 2 * SECOND);
                world.observe(move |origin, &Probe(name)| {
                    match due.take_if(|_| name == moment && origin.time < end) {
                        Some(victim) if kills => victim.kill(),
                        Some(victim) => victim.pause(),
                        None => {}
                    }
                });
                world.sleep(6 * SECOND).await;
                victim.revive();
                world.sleep(world.random_duration(MILLISECOND..SECOND)).await;
            }
        })
    })
    .assert_reached(&[
        "masters: a roll call outlasted a member",
        "masters: replaced a dead master",
    ]);
}

#[test]
fn a_dead_masters_domains_pass_in_one_commit_and_a_cold_start_vacates_all() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let open = async |_, database| start_service(&database);
        let cluster = testing::start(&world, NODES, Settings::small(), open).await;
        let (first, doomed) =
            (cluster.next_life(1).await, cluster.next_life(3).await.membership.me());
        let all_have = |mutexes: &Mutexes, master| {
            mutexes.masters.is_loaded()
                && (0..1000).all(|it| mutexes.masters.of(it).master == master)
        };
        (0..1000).for_each(|domain| first.layers.masters.seek(domain, doomed));
        world.until(10 * SECOND, || all_have(&first.layers, Some(doomed))).await;

        let commits = world.probe_count("masters: committed a term");
        cluster.node(3).kill();
        world.until(10 * SECOND, || all_have(&first.layers, Some(first.membership.me()))).await;
        assert_eq!(world.probe_count("masters: committed a term"), commits + 1);

        cluster.nodes().iter().for_each(|node| node.kill());
        world.heal();
        cluster.whole().await;
        let reborn = cluster.next_life(1).await;
        world.until(10 * SECOND, || all_have(&reborn.layers, None)).await;
    });
}

#[test]
fn planted_bugs_are_caught() {
    for bug in [
        Bug("AcceptAnOldTerm"),
        Bug("ServeBeforeAllAnswer"),
        Bug("VacateAnothersTerm"),
        Bug("JoinerIgnoresMasterships"),
    ] {
        catch_bug_by(bug, &["a holder was not alone"], 0..64, moves_and_joins);
    }
}

/// Otherwise a hub could hand it locks for that member, which nobody would ever release.
#[test]
fn a_joiner_forgets_those_that_were_evicted_before_it_came() {
    simulate(0..4, |world| async move {
        let open = |_, database: Database| async move { (database.me(), start_service(&database)) };
        let cluster = testing::start(&world, NODES, Settings::small(), open).await;
        let (dead, _) = cluster.next_life(3).await.layers.clone();
        cluster.node(3).kill();
        cluster.members([1, 2]).await;
        cluster.node(3).restart();
        cluster.whole().await;
        let (me, mutexes) = cluster.next_life(3).await.layers.clone();
        world.until(5 * SECOND, || mutexes.masters.is_loaded()).await;
        assert!(mutexes.has_forgotten(dead) && !mutexes.has_forgotten(me));
    });
}
