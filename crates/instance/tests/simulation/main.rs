//! The whole stack, under SQL load and every kind of fault, from one seed.
//!
//! A run draws a cluster and its settings (`shape`), loads a ledger, and sets clients to work over
//! PostgreSQL's protocol (`ledger`, `shelves`, `pegs`, `lamps`, `schema`) and on plain files (`files`).
//! Rows are flushed and compacted all the while, also by rivals (`runs`).
//! In a third of the runs an operator changes the disks meanwhile (`disks`). It then goes
//! through a few episodes of faults (`faults`), heals everything, and demands progress, a history
//! that is strictly serializable (`history`) and a sound check. Underneath, each layer's own checker
//! watches every disk write, lock and extent.

mod age;
mod archive_events;
mod archive_races;
mod archive_rules;
mod archives;
mod backlog;
mod backup_damage;
mod backup_outages;
mod backups;
mod batches;
mod blockers;
mod bounds;
mod busy_members;
mod calm;
mod checks;
mod clearing;
mod client;
mod connecting;
mod connection;
mod coverage;
mod disk_waits;
mod disks;
mod drains;
mod early_answers;
mod every_file;
mod evicted;
mod failovers;
mod faults;
mod feed;
mod files;
mod full_disks;
mod history;
mod homes;
mod hubs;
mod intake;
mod lamps;
mod lasting;
mod ledger;
mod lent_sessions;
mod levels;
mod marks;
mod migrations;
mod minorities;
mod office;
mod one_bad_disk;
mod operator;
mod outcomes;
mod outlasting;
mod paths;
mod pegs;
mod pipelines;
mod renamed_labels;
mod repairs;
mod reports;
mod retention;
mod revocations;
mod rivals;
mod routines;
mod run;
mod runs;
mod schema;
mod second_copies;
mod shape;
mod shelves;
mod silent_changes;
mod sites;
mod speculation;
mod stages;
mod stalls;
mod standbys;
mod status;
mod switchovers;
mod takeovers;
mod tenants;
mod tickets;
mod unfinalized;
mod upkeep;
mod votes;
mod wrong_clocks;

use conclave_runtime::Bug;
use conclave_simulator::{Process, World, catch_bug, catch_bug_by, simulate};

use crate::drains::{ask, connect};
use crate::run::{PATIENCE, SECOND, scenario};

/// `make simulate` runs this with 20,000 seeds.
#[test]
fn every_promise_is_kept() {
    coverage::report_unreached(&simulate(0..32, scenario));
}

#[test]
fn every_promise_is_kept_in_more_seeds() {
    simulate(32..103, scenario);
}

#[test]
fn every_promise_is_kept_while_pairs_of_disks_crawl() {
    let scene = async |world: World| {
        let mut shape = shape::Shape::draw(&world);
        shape.layout.disks = 6;
        run::scenario_with(world, shape, faults::Faults::strike_pairs).await;
    };
    simulate(0..10, scene).assert_reached(&["pages: an off-load file has been written back"]);
}

/// Plants `bug`, and demands that the failure it causes is one of the `symptoms`.
fn assert_caught(bug: Bug, symptoms: &[&str]) {
    catch_bug_by(bug, symptoms, 0..400, scenario);
}

#[test]
fn a_missing_fence_is_caught() {
    assert_caught(Bug("SkipFence"), &["after its eviction"]);
}

#[test]
fn acknowledging_before_the_flush_is_caught() {
    // Whatever rested on the lost record may be the first thing to be missed.
    let symptoms = [
        "is lost",
        "never true",
        "no serial order",
        "stale",
        "page",
        "after change",
        "an account is wrong",
        "a lamp's count is",
    ];
    catch_bug_by(Bug("AcknowledgeBeforeDurable"), &symptoms, 0..400, scenario);
}

/// The instance is cut from the disks just before a commit, and then loses power.
async fn a_commit_cannot_reach_the_disks(world: World) {
    let cluster = drains::start(&world, 1).await;
    let (mut connection, increment) = (connect(&cluster, 1).await.unwrap(), drains::increment(1));
    assert_eq!(ask(&mut connection, &increment).await.error, None);
    world.sleep(SECOND).await;
    world.partition(&cluster.nodes(), &cluster.disks());
    let reply = world.runtime().timeout(SECOND / 2, ask(&mut connection, &increment)).await;
    let acknowledged = 1 + i64::from(reply.is_ok_and(|reply| reply.error.is_none()));
    [cluster.nodes(), cluster.disks()].concat().iter().for_each(Process::cut_power);
    world.heal_and_demand(PATIENCE, world.sleep(SECOND)).await;
    world.within(PATIENCE, cluster.whole()).await;
    let reply = ask(&mut connect(&cluster, 1).await.unwrap(), "SELECT sum(n) FROM counts").await;
    assert!(reply.results[0][0][0] >= acknowledged, "an acknowledged commit is lost");
}

#[test]
fn acknowledging_before_the_flush_loses_the_very_commit() {
    for seed in 0..4 {
        let test = a_commit_cannot_reach_the_disks;
        let failure = catch_bug(Bug("AcknowledgeBeforeDurable"), [seed], test);
        assert!(failure.contains("an acknowledged commit is lost"), "{failure}");
    }
}

#[test]
fn shipping_or_writing_a_page_before_its_redo_is_caught() {
    assert_caught(Bug("ShipBeforeRedo"), &["ahead of its redo"]);
    assert_caught(Bug("WriteBeforeRedo"), &["ahead of its redo"]);
}

/// It has the row, and wakes up without having heard of its eviction.
async fn an_evicted_instance_is_asked(world: World) {
    world.configure(|settings| settings.buggify = false);
    let (cluster, read) = (drains::start(&world, 2).await, "SELECT n FROM counts WHERE id = 1");
    let (mut first, increment) = (connect(&cluster, 1).await.unwrap(), drains::increment(1));
    for text in [&increment, read, read] {
        assert_eq!(ask(&mut first, text).await.error, None);
    }
    cluster.node(1).pause();
    world.partition(&[cluster.node(1)], &[vec![cluster.node(2)], cluster.disks()].concat());
    world.sleep(5 * SECOND).await;
    assert_eq!(ask(&mut connect(&cluster, 2).await.unwrap(), &increment).await.error, None);
    let wake = async {
        world.sleep(SECOND).await;
        cluster.node(1).resume()
    };
    let (reply, ()) = futures::future::join(first.query(&[read.to_owned().into()]), wake).await;
    assert!(reply.is_err() || reply.is_ok_and(|it| it.error.is_some()), "its answer is stale");
}

#[test]
fn reading_without_a_membership_check_is_caught() {
    simulate(0..8, an_evicted_instance_is_asked);
    catch_bug_by(Bug("NoMembershipCheckOnReads"), &["stale"], 0..400, an_evicted_instance_is_asked);
}

#[test]
fn drawn_faults_catch_that_too() {
    let scene = async |world: World| {
        let shape = shape::Shape::draw(&world);
        run::scenario_with(world, shape, faults::Faults::strike_sleepers).await;
    };
    simulate(0..8, scene);
    let symptoms = ["stale", "no serial order"];
    catch_bug_by(Bug("NoMembershipCheckOnReads"), &symptoms, 0..100, scene);
}

#[test]
fn a_missing_quarantine_is_caught() {
    // In some seeds a late read of the reused extent fails first, which says nothing of writes.
    catch_bug_by(Bug("NoQuarantine"), &["went astray: extent"], 0..400, scenario);
}

#[test]
fn cutting_the_log_early_is_caught() {
    assert_caught(Bug("CutLogEarly"), &["cut early"]);
}
