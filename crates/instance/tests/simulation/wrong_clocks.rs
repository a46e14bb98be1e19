//! Restores and promotions claim no commit that they lack, however the clocks jump.

use conclave_backup::{Error, Goal, Route, Time};
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Watched;
use conclave_simulator::{World, simulate};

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
