//! Disks are added, replaced and removed while every node writes, reads and changes files, and while
//! processes are struck at the steps of doing so.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::View;
use conclave_cluster::testing::disk_address;
use conclave_runtime::Bug;
use conclave_simulator::{LinkQuality, Probe, World, catch_bug, simulate};
use conclave_storage::{Mistake, NewDisk, Obstacle, Options, Rebalancing, Reshape};
use conclave_types::DiskId;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::mayhem::{NODES, start_workers, verify};
use crate::*;

pub const CAPACITY: u64 = 8 << 20;
const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

const STEPS: &[&str] = &[
    "storage: step disk added",
    "storage: step reshaped",
    "storage: step move begun",
    "storage: step move copied some",
    "storage: step move copied",
    "storage: step move switched",
    "storage: step move switched everywhere",
    "storage: step move ended",
    "storage: step file reseated",
    "storage: step seat filled",
    "storage: step seat moved",
    "storage: step metadata moved",
    "storage: step logged",
    "cluster: step decided",
];

pub fn add(number: u16) -> Reshape {
    let (id, address) = (DiskId(number), disk_address(number));
    let new =
        NewDisk { id, address, failure_group: number, capacity_bytes: CAPACITY, holds_data: true };
    Reshape { add: Some(new), ..Reshape::default() }
}

pub fn remove(number: u16) -> Reshape {
    Reshape { remove: Some(DiskId(number)), ..Reshape::default() }
}

pub fn replace(old: u16, new: u16) -> Reshape {
    Reshape { remove: Some(DiskId(old)), ..add(new) }
}

pub async fn start(world: &World, disks: u16, vote_disks: u16) -> Cluster {
    world.configure(|settings| settings.time_limit = Duration::from_secs(3600));
    let shape = Shape { disk_capacity: CAPACITY, vote_disks, ..Shape::new(NODES as u16, disks) };
    let mut settings = testing::settings();
    settings.extent_size = BLOCK << world.random_in(1..4);
    settings.checkpoint_after_bytes = BLOCK << world.random_in(0..5);
    settings.rebalance_bytes_per_second = 1 << world.random_in(18..26);
    Cluster::start(world, shape, settings).await
}

impl Cluster {
    /// Asks through one node after another until one answers.
    async fn ask<T: Send + 'static, F>(&self, question: impl Fn(DiskGroup) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        loop {
            if let Some(life) = self.life(self.world.random_in(0..NODES) as u16 + 1)
                && let Some(answer) = life.run(question(life.layers.clone())).await
                && !matches!(answer, Err(Error::Evicted))
            {
                return answer;
            }
            self.world.sleep(10 * MILLISECOND).await;
        }
    }

    async fn reshape(&self, request: &Reshape) -> Result<u64, Error> {
        self.ask(|group| {
            let request = request.clone();
            async move { group.reshape(request).await }
        })
        .await
    }

    pub async fn rebalancing(&self) -> Option<Rebalancing> {
        self.ask(|group| async move { group.status().await }).await.unwrap().rebalancing
    }

    /// A fault may make `request` wrong for a while.
    pub async fn begin(&self, request: &Reshape) {
        while let Err(error) = self.reshape(request).await {
            assert!(
                matches!(error, Error::Mistake(Mistake::LastCopy { .. } | Mistake::Votes)),
                "{error}"
            );
            self.world.sleep(100 * MILLISECOND).await;
        }
    }

    pub async fn carry_out(&self, request: &Reshape) {
        self.begin(request).await;
        while self.rebalancing().await.is_some() {
            self.world.sleep(100 * MILLISECOND).await;
        }
    }

    async fn view(&self) -> Arc<View> {
        self.world.within(PATIENCE, self.whole()).await
    }

    pub async fn mistake(&self, request: Reshape) -> Mistake {
        let epoch = self.next_life(1).await.membership.view().epoch;
        let Err(Error::Mistake(mistake)) = self.reshape(&request).await else {
            panic!("{request:?} was not refused")
        };
        assert_eq!(self.next_life(1).await.membership.view().epoch, epoch);
        mistake
    }
}

/// The steps that are waited for, and whom to tell of the process that has come to one.
type Trap = (Vec<&'static str>, oneshot::Sender<Process>);

/// Pauses the control node when it comes to one of the [`STEPS`].
#[derive(Clone, Default)]
struct Ambush(Arc<Mutex<Option<Trap>>>);

impl Ambush {
    fn new(world: &World) -> Self {
        let ambush = Self::default();
        let state = ambush.0.clone();
        world.observe(move |origin, Probe(name)| {
            if let Some((_, sender)) = state.lock().take_if(|(steps, _)| steps.contains(name)) {
                origin.process.pause();
                drop(sender.send(origin.process.clone()));
            }
        });
        ambush
    }

    /// Strikes that node, another, one of `disks` or everything, and later lets them all return.
    async fn strike(&self, cluster: &Cluster, disks: &[Process]) {
        let (world, (sender, receiver)) = (&cluster.world, oneshot::channel());
        *self.0.lock() = Some((vec![*world.choose(STEPS), *world.choose(STEPS)], sender));
        let control = receiver.await.unwrap();
        let victims = match world.random_in(0..8) {
            0..=2 => vec![control.clone()],
            3 => vec![world.choose(&cluster.nodes()).clone()],
            4..=6 => vec![world.choose(disks).clone()],
            _ => [&cluster.nodes(), disks].concat(),
        };
        control.resume();
        victims.iter().for_each(world.choose(&[Process::kill, Process::cut_power, Process::pause]));
        let longest = *world.choose(&[20, 1000, 4000]) * MILLISECOND;
        world.sleep(world.random_duration(Duration::ZERO..longest)).await;
        victims.iter().for_each(Process::revive);
    }
}

async fn scenario(world: World) {
    let count = world.random_in(3..7) as u16;
    let cluster = start(&world, count, if count >= 5 && world.chance(0.5) { 5 } else { 3 }).await;
    let (workers, histories) = start_workers(&cluster).await;
    let ambush = Ambush::new(&world);
    world.sleep(2 * SECOND).await;
    let processes = |view: &View| Vec::from_iter(view.disks.keys().map(|it| cluster.disk(it.0)));
    for new in [11, 12] {
        let before = cluster.view().await;
        let old = world.choose(&Vec::from_iter(before.disks.keys())).0;
        let request = match world.random_in(0..if before.disks.len() > 3 { 3 } else { 2 }) {
            0 => add(new),
            1 => replace(old, new),
            _ => remove(old),
        };
        let mut disks = processes(&before);
        if request.add.is_some() {
            cluster.start_disk(new);
            disks.push(cluster.disk(new));
        }
        let is_dead = request.remove.is_some() && world.chance(0.3);
        if is_dead {
            // Any further failure of a disk could be one too many.
            world.sleep(3 * SECOND).await;
            cluster.view().await;
            cluster.disk(old).kill();
            disks = vec![cluster.nodes().remove(0)];
        }
        let strikes = async {
            for _ in 0..4 {
                ambush.strike(&cluster, &disks).await;
            }
            std::future::pending().await
        };
        let course = async {
            tokio::select! { biased; () = strikes => {}, () = cluster.carry_out(&request) => {} }
        };
        world.within(5 * PATIENCE, course).await;
        ambush.0.lock().take();
        let after = world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(after.disks.contains_key(&DiskId(new)), request.add.is_some());
        assert_eq!(after.disks.contains_key(&DiskId(old)), request.remove.is_none());
        assert!([3, 5].contains(&after.vote_disks().count()));
    }
    drop(workers);
    // Nothing may depend on the disks that have gone, although every configuration still lists them.
    let view = cluster.view().await;
    let staying = [cluster.nodes(), processes(&view)].concat();
    view.removed_disks.iter().for_each(|disk| cluster.disk(disk.0).kill());
    staying.iter().for_each(Process::cut_power);
    staying.iter().for_each(Process::revive);
    cluster.view().await;
    verify(&cluster, &histories).await;
}

#[test]
fn no_write_is_lost_and_no_read_is_stale_whoever_fails_at_whichever_step() {
    let coverage = simulate(0..32, scenario);
    coverage.assert_reached(STEPS);
    coverage
        .assert_reached(&["storage: a move raced with a write", "storage: a move was given up"]);
}

#[test]
fn a_move_that_ignores_races_or_ends_early_is_caught() {
    for failure in [
        catch_bug(Bug("MoveIgnoresRaces"), 0..200, racing_writer),
        catch_bug(Bug("MoveEndsEarly"), 0..200, late_reader),
    ] {
        assert!(failure.contains("stale"), "{failure}");
    }
}

#[test]
fn a_move_loses_no_write_that_races_with_it() {
    simulate(0..16, racing_writer);
}

/// The writer stops after the first copy, so that no later write hides what that has lost.
async fn racing_writer(world: World) {
    const BLOCKS: u64 = 16;
    let cluster = start(&world, 3, 3).await;
    let group = cluster.group(2).await;
    let file = group.create("file", BLOCKS * BLOCK, Options::database()).await.unwrap();
    let write = async |block| {
        let mut value = 0;
        while world.probe_count("storage: step move copied some") == 0 {
            value += 1;
            write_block(&file, block, value).await;
        }
        value
    };
    cluster.start_disk(4);
    let (writes, request) = (futures::future::join_all((0..BLOCKS).map(write)), replace(1, 4));
    let (written, ()) = tokio::join!(biased; writes, cluster.carry_out(&request));
    for (block, value) in (0..).zip(written) {
        let copies = file.read_copies(block * BLOCK, BLOCK_SIZE, Priority::Read).await.unwrap();
        assert!(copies.current.iter().all(|copy| value_of(copy) == value), "a stale copy");
    }
}

#[test]
fn a_node_that_hears_late_of_each_step_reads_nothing_stale() {
    simulate(0..16, late_reader);
}

/// Node 2 writes all the time. Node 3 reads, and is slow to hear from the control node.
async fn late_reader(world: World) {
    const BLOCKS: u64 = 16;
    let cluster = start(&world, 3, 3).await;
    let control = cluster.control().await;
    let others = Vec::from_iter((1..=3).filter(|node| *node != control));
    cluster.group(control).await.create("file", BLOCKS * BLOCK, Options::database()).await.unwrap();
    let (writer, reader) =
        (cluster.file(others[0], "file").await, cluster.file(others[1], "file").await);
    let delay = 20 * MILLISECOND..60 * MILLISECOND;
    world.set_link_quality(
        &cluster.node(control),
        &cluster.node(others[1]),
        LinkQuality { delay, ..LinkQuality::default() },
    );
    let work = async {
        let mut written = [0; BLOCKS as usize];
        for value in 1.. {
            let block = world.random_in(0..BLOCKS);
            write_block(&writer, block, value).await;
            written[block as usize] = value;
            for block in [block, world.random_in(0..BLOCKS)] {
                assert_eq!(
                    read_block(&reader, block).await,
                    written[block as usize],
                    "a stale read"
                );
            }
        }
    };
    cluster.start_disk(4);
    let request = replace(1, 4);
    tokio::select! { biased; () = work => {}, () = cluster.carry_out(&request) => {} }
}

#[test]
fn a_new_disk_gets_its_share_at_the_rate_asked_for() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 4, 3).await;
        let group = cluster.group(1).await;
        let file = group.create("file", CAPACITY, Options::database()).await.unwrap();
        let data = Bytes::from_iter((0..CAPACITY).map(|_| world.random_in(1..256) as u8));
        file.write(0, data.clone(), Priority::Read).await.unwrap();
        cluster.start_disk(5);
        let (began, rate) = (world.elapsed(), 256 << 10);
        let request = Reshape { bytes_per_second: Some(rate), ..add(5) };
        let estimate = cluster.reshape(&request).await.unwrap();
        cluster.carry_out(&request).await;
        let least = Duration::from_secs_f64(0.9 * estimate as f64 / rate as f64);
        assert!((least..3 * least).contains(&(world.elapsed() - began)), "{least:?}");

        let used = group.status().await.unwrap().disks.into_iter().map(|disk| disk.used_bytes);
        let used = BTreeSet::from_iter(used);
        assert!(used.last().unwrap() - used.first().unwrap() < CAPACITY / 20, "{used:?}");
        assert!(read_all(&cluster.file(2, "file").await).await == data);
        for old in 1..=5 {
            let estimate =
                cluster.reshape(&Reshape { dry_run: true, ..replace(old, 6) }).await.unwrap();
            assert!(
                estimate < used.last().unwrap() * 11 / 10,
                "disk {old}: {estimate} of {used:?}"
            );
        }
        assert_sound(&cluster).await;
    });
}

/// Seed 124840 of the whole stack. Such a file takes a move for each extent, and the records of a
/// move take about as long as the rate allows for its copying.
#[test]
fn a_file_that_grew_in_small_steps_is_moved_at_the_rate_that_was_asked_for() {
    simulate(0..3, |world| async move {
        world.configure(|settings| settings.device.latency = 8 * MILLISECOND..9 * MILLISECOND);
        let cluster = start(&world, 4, 3).await;
        let group = cluster.group(1).await;
        let extent = group.extent_size();
        let file = group.create("file", 0, Options::database()).await.unwrap();
        for count in 1..=120 {
            group.extend("file", count * extent).await.unwrap();
        }
        file.refresh().await.unwrap();
        let data = vec![7; 120 * extent as usize];
        file.write(0, data.into(), Priority::Read).await.unwrap();
        cluster.start_disk(5);
        let (began, rate) = (world.elapsed(), 3 * extent);
        let request = Reshape { bytes_per_second: Some(rate), ..add(5) };
        let estimate = cluster.reshape(&request).await.unwrap();
        cluster.carry_out(&request).await;
        let share = (world.elapsed() - began).as_secs_f64() / (estimate as f64 / rate as f64);
        assert!((0.9..1.15).contains(&share), "it took {share} times as long as the rate asks");
    });
}

/// Flushes and compactions make and delete files all the time, and must not keep a disk from being emptied.
#[test]
fn a_move_does_not_queue_behind_all_who_wait_to_change_files() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.device.latency = 8 * MILLISECOND..9 * MILLISECOND);
        let cluster = start(&world, 4, 3).await;
        let life = cluster.next_life(1).await;
        let (group, extent) = (life.layers, cluster.group(1).await.extent_size());
        for number in 0..20 {
            group.create(&format!("still/{number}"), extent, Options::database()).await.unwrap();
        }
        for number in 0..40 {
            let (group, name) = (group.clone(), format!("passing/{number}"));
            life.runtime.spawn(async move {
                while group.create(&name, extent, Options::database()).await.is_ok() {
                    drop(group.delete(&name).await);
                }
            });
        }
        let (began, request) =
            (world.elapsed(), Reshape { bytes_per_second: Some(1 << 30), ..remove(4) });
        cluster.carry_out(&request).await;
        let took = world.elapsed() - began;
        assert!(took < 30 * SECOND, "it took {took:?}");
    });
}

#[test]
fn mistakes_are_refused_and_change_nothing() {
    simulate(0..2, |world| async move {
        let cluster = start(&world, 4, 3).await;
        let group = cluster.group(1).await;
        assert_eq!(cluster.mistake(remove(9)).await, Mistake::NoSuchDisk(DiskId(9)));
        let mut in_group_1 = add(2);
        in_group_1.add.as_mut().unwrap().failure_group = 1;
        assert!(matches!(cluster.mistake(in_group_1).await, Mistake::IdTaken(..)));

        group.create("big", CAPACITY * 7 / 4, Options::plain()).await.unwrap();
        assert!(matches!(cluster.mistake(remove(1)).await, Mistake::NoRoom { .. }));
        group.delete("big").await.unwrap();

        // Disk 4 is the only one that could take the vote of disk 1.
        cluster.disk(4).kill();
        world.sleep(3 * SECOND).await;
        assert_eq!(cluster.mistake(remove(1)).await, Mistake::Votes);
        cluster.disk(4).restart();

        let [one, mirror] = cluster.view().await.mirror_sets[0][..] else { panic!("a pair") };
        cluster.disk(mirror.0).kill();
        world.sleep(3 * SECOND).await;
        assert_eq!(cluster.mistake(remove(one.0)).await, Mistake::LastCopy { disk: one, mirror });

        cluster.carry_out(&remove(mirror.0)).await;
        assert_eq!(cluster.mistake(remove(one.0)).await, Mistake::TooFewDisks);
        assert_eq!(cluster.mistake(add(mirror.0)).await, Mistake::Removed(mirror));
        let mut crowded = replace(one.0, 7);
        let view = cluster.view().await;
        crowded.add.as_mut().unwrap().failure_group =
            view.disks.keys().find(|it| **it != one).unwrap().0;
        assert_eq!(
            cluster.mistake(crowded).await,
            Mistake::TooFewFailureGroups { needed: 3, left: 2 }
        );
    });
}

#[test]
fn a_replacement_that_never_answers_holds_nothing_up_and_can_be_called_off() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 4, 3).await;
        let before = cluster.view().await;
        cluster.reshape(&replace(1, 5)).await.unwrap();
        world.sleep(3 * SECOND).await;
        assert_eq!(cluster.rebalancing().await.unwrap().obstacle, Some(Obstacle::Away(DiskId(5))));
        cluster
            .group(1)
            .await
            .create("file", 1 << 20, Options { copies: 3, ..Options::plain() })
            .await
            .unwrap();

        cluster.carry_out(&Reshape { keep: Some(DiskId(1)), ..remove(5) }).await;
        let after = cluster.view().await;
        assert!(
            after.disks.keys().eq(before.disks.keys()) && after.mirror_sets == before.mirror_sets
        );
        assert_sound(&cluster).await;
    });
}
