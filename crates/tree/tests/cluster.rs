//! Several instances on the same trees, while they fail.

mod common;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use common::{Batch, Rows, assert_sound, get, scan, start, write};
use conclave_pages::testing::{Cluster, Setup};
use conclave_simulator::{Mayhem, World, simulate};
use conclave_tree::{Direction, Error, Forest, Settings, TreeId};
use futures::future::join_all;

const NODES: u16 = 3;
const WRITERS: u8 = 4;

type Model = BTreeMap<Vec<u8>, Vec<u8>>;

struct Trial {
    world: World,
    cluster: Cluster<Forest>,
    is_over: AtomicBool,
    /// Long keys make tall trees of few rows.
    padding: usize,
}

impl Trial {
    fn goes_on(&self) -> bool {
        !self.is_over.load(Ordering::Relaxed)
    }

    /// Runs `work` on some node. `None` if a failure got in its way.
    async fn attempt<R: Send + 'static, Work>(&self, work: impl FnOnce(Forest) -> Work) -> Option<R>
    where
        Work: Future<Output = Result<R, Error>> + Send + 'static,
    {
        use conclave_pages::Error::{Evicted, Unavailable};
        self.world.sleep(Duration::from_millis(self.world.random_in(1..30))).await;
        let life = self.cluster.life(self.world.random_in(1..u64::from(NODES) + 1) as u16)?;
        match life.run(work(life.layers.clone())).await? {
            Err(Error::Pages(Evicted | Unavailable)) => None,
            outcome => Some(outcome.unwrap()),
        }
    }

    /// Each writer has keys of its own, in the same leaves as the others'.
    fn key(&self, writer: u8, number: u64) -> Vec<u8> {
        let [.., high, low] = number.to_be_bytes();
        [&[high][..], &vec![7; self.padding], &[low, writer]].concat()
    }

    /// Writes and deletes in a window that moves on, so that nodes are both split and merged.
    async fn keep_writing(&self, writer: u8) -> Model {
        let mut model = Model::new();
        while self.goes_on() {
            let window = self.world.elapsed().as_millis() as u64 / 40;
            let mut batch = Batch::new();
            for _ in 0..self.world.random_in(1..8) {
                let key = self.key(writer, window + self.world.random_in(0..60));
                let length = self.world.random_in(0..700) as usize;
                batch.push((key, Some(vec![self.world.random_in(0..256) as u8; length])));
            }
            let behind = model.range(..self.key(writer, window)).take(10);
            batch.extend(behind.map(|(key, _)| (key.clone(), None)));
            let writing =
                |batch: Batch| async move |forest| write(&forest, TreeId::ROOT, &batch).await;
            while self.attempt(writing(batch.clone())).await.is_none() {}
            for (key, value) in batch {
                drop(match value {
                    Some(value) => model.insert(key, value),
                    None => model.remove(&key),
                });
            }
            self.compare(writer, window, &model).await;
        }
        model
    }

    async fn compare(&self, writer: u8, window: u64, model: &Model) {
        let key = self.key(writer, window + self.world.random_in(0..60));
        let (expected, direction) = (model.get(&key).cloned(), *self.world.choose(DIRECTIONS));
        let is_scanning = self.world.chance(0.1);
        let reading = async move |forest: Forest| {
            let value = get(&forest, TreeId::ROOT, &key).await?;
            let rows = match is_scanning {
                true => Some(scan(&forest, TreeId::ROOT, &[], None, direction).await?),
                false => None,
            };
            forest.pages().confirm().await?;
            Ok((value, rows))
        };
        let Some((value, rows)) = self.attempt(reading).await else { return };
        assert_eq!(value, expected);
        if let Some(mut rows) = rows {
            if direction == Direction::Backward {
                rows.reverse();
            }
            rows.retain(|(key, _)| key.last() == Some(&writer));
            assert!(rows == Rows::from_iter(model.clone()), "a scan differs from the model");
        }
    }

    /// Builds trees, and destroys all that there are: also those that are still being built.
    async fn keep_building(&self) {
        while self.goes_on() {
            let (rows, padding) = (self.world.random_in(0..300) as u16, vec![7; self.padding]);
            self.attempt(async move |forest| {
                let building = async {
                    let mut builder = forest.builder(forest.create_tree().await?);
                    for number in 0..rows {
                        builder
                            .push(&[&padding[..], &number.to_be_bytes()].concat(), &[1; 500])
                            .await?;
                    }
                    builder.finish().await
                };
                match building.await {
                    Ok(_) | Err(Error::Destroyed(_)) => Ok(()),
                    Err(error) => Err(error),
                }
            })
            .await;
            self.world.sleep(Duration::from_millis(self.world.random_in(0..800))).await;
            self.attempt(destroy_all).await;
        }
    }

    async fn keep_checking(&self) {
        while self.goes_on() {
            let checking = async |forest: Forest| {
                let report = forest.check_all().await?;
                forest.pages().confirm().await?;
                Ok(report)
            };
            if let Some(report) = self.attempt(checking).await {
                assert_eq!(report.problems, Vec::<String>::new());
            }
            self.world.sleep(Duration::from_secs(1)).await;
        }
    }
}

const DIRECTIONS: &[Direction] = &[Direction::Forward, Direction::Backward];

async fn destroy_all(forest: Forest) -> Result<(), Error> {
    for tree in forest.trees().await? {
        forest.destroy(tree.id).await?;
    }
    Ok(())
}

#[test]
fn no_row_and_no_page_is_lost_while_instances_fail() {
    let coverage = simulate(0..12, |world| async move {
        let cluster = start(&world, NODES, Setup::varied(&world, 256), Settings::small()).await;
        let (mayhem, padding) = (Mayhem::new(&cluster.nodes()), *world.choose(&[0, 300, 900]));
        let trial = Trial { world: world.clone(), cluster, is_over: false.into(), padding };
        let faults = async {
            mayhem.run(&world, Duration::from_secs(20)).await;
            trial.is_over.store(true, Ordering::Relaxed);
        };
        let writers = join_all((0..WRITERS).map(|writer| trial.keep_writing(writer)));
        let builders = join_all([trial.keep_building(), trial.keep_building()]);
        let work = async { tokio::join!(biased; writers, builders, trial.keep_checking(), faults) };
        let (models, ..) = world.within(Duration::from_secs(120), work).await;

        let healed = async {
            trial.cluster.whole().await;
            let forest = trial.cluster.next_life(1).await.layers;
            let rows = scan(&forest, TreeId::ROOT, &[], None, Direction::Forward).await.unwrap();
            assert!(rows == Rows::from_iter(Model::from_iter(models.into_iter().flatten())));
            destroy_all(forest.clone()).await.unwrap();
            assert_sound(&forest).await;
            assert_eq!(forest.check_all().await.unwrap().trees, TreeId::FIXED.len() as u64);
        };
        world.heal_and_demand(Duration::from_secs(60), healed).await;
    });
    coverage.assert_reached(&[
        "tree: a batch of an earlier incarnation was adopted",
        "tree: a cached node had missed a split",
        "tree: a second wave",
        "tree: a split waited for spare pages",
        "tree: freed pages were taken for reuse",
        "tree: two nodes were merged",
    ]);
}

#[test]
fn announced_splits_cost_other_instances_no_second_wave() {
    simulate(0..2, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start(&world, 2, Setup::small(1024), Settings::small()).await;
        let [writer, reader] = [1, 2].map(|node| cluster.life(node).unwrap().layers);
        let key = |number: u32| number.wrapping_mul(0x9E37_79B9).to_be_bytes().to_vec();
        for round in 0..50 {
            let numbers = round * 20..(round + 1) * 20;
            let batch = numbers.clone().map(|number| (key(number), Some(vec![1; 200]))).collect();
            write(&writer, TreeId::ROOT, &batch).await.unwrap();
            world.sleep(Duration::from_millis(50)).await;
            for number in numbers {
                assert!(get(&reader, TreeId::ROOT, &key(number)).await.unwrap().is_some());
            }
        }
        assert!(reader.check(TreeId::ROOT).await.unwrap().leaves > 50);
        assert_eq!(world.probe_count("tree: a second wave"), 0);
    });
}

#[test]
fn insertions_go_on_while_another_lock_master_is_silent() {
    const PAUSE: Duration = Duration::from_millis(1500);
    simulate(0..3, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let settings = Settings { spare_pages_max: 512, batch_pages: 16, ..Settings::small() };
        let cluster = start(&world, 3, Setup::small(1 << 14), settings).await;
        let (writer, bystander) = (cluster.life(1).unwrap().layers, cluster.node(3));
        let mut keys = (0_u32..).map(|number| number.to_be_bytes().to_vec());
        let mut longest_insertion_in = async |span: Duration| {
            let (end, mut longest) = (world.elapsed() + span, Duration::ZERO);
            while world.elapsed() < end {
                let batch = keys.by_ref().take(3).map(|key| (key, Some(vec![1; 700]))).collect();
                let began = world.elapsed();
                write(&writer, TreeId::ROOT, &batch).await.unwrap();
                longest = longest.max(world.elapsed() - began);
                world.sleep(Duration::from_millis(5)).await;
            }
            longest
        };
        longest_insertion_in(Duration::from_secs(3)).await;
        bystander.pause();
        let resume = async {
            world.sleep(PAUSE).await;
            bystander.resume();
        };
        let (longest, ()) = tokio::join!(biased; longest_insertion_in(PAUSE), resume);
        assert!(longest < PAUSE / 10, "an insertion waited for {longest:?}");
        assert_sound(&writer).await;
    });
}

#[test]
fn a_leaf_that_is_out_of_reach_keeps_no_other_split_from_being_posted() {
    simulate(0..3, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let upkeep_delay = Duration::from_secs(1);
        let settings = Settings { upkeep_delay, spare_pages: 2048, ..Settings::default() };
        let mut setup = Setup::small(1 << 14);
        setup.pages.redo.capacity_bytes = 64 << 20;
        let cluster = start(&world, 3, setup, settings).await;
        let [writer, other] = [1, 3].map(|node| cluster.life(node).unwrap().layers);
        let tree = writer.create_tree().await.unwrap();
        let put = async |forest: &Forest, number: u32| {
            let row = (number.to_be_bytes().to_vec(), Some(vec![1; 1800]));
            write(forest, tree, &[row].into()).await.unwrap();
        };
        world.sleep(Duration::from_secs(5)).await;
        for number in 0..12 {
            put(&writer, number).await;
        }
        world.sleep(Duration::from_millis(100)).await;
        put(&other, 6).await;
        cluster.node(3).pause();
        // So many leaves outgrow a cached node twice.
        for number in 12..2000 {
            put(&writer, number).await;
            world.sleep(Duration::from_micros(300)).await;
        }
        assert_eq!(world.probe_count("tree: a long row of splits was not posted yet"), 0);
        cluster.node(3).resume();
        assert_sound(&writer).await;
    })
    .assert_reached(&["tree: a node was fetched to be posted"]);
}

/// Instance 1 reads four leaves in a round trip, and instance 2 fills more. They grow at the end of
/// the tree in even seeds, and before other keys in odd ones.
#[test]
fn a_check_that_is_slower_than_the_writer_ends_and_meets_all_older_keys() {
    simulate(0..4, |world| async move {
        let delay = Duration::from_millis(2);
        world.configure(|settings| settings.link.delay = delay..2 * delay);
        let open = |pages: conclave_pages::Pages| {
            let is_reader = pages.membership().me().node.0 == 1;
            Forest::open(pages, if is_reader { Settings::small() } else { Settings::default() })
        };
        let (shape, mut setup) = (conclave_pages::testing::Shape::new(2, 3), Setup::small(2000));
        setup.pages.redo.capacity_bytes = 64 << 20;
        let cluster =
            conclave_pages::testing::start_with(&world, shape, setup, conclave_tree::apply, open)
                .await;
        let (reader, writer) =
            (cluster.next_life(1).await.layers, cluster.next_life(2).await.layers);
        let (tree, written) = (writer.create_tree().await.unwrap(), std::cell::Cell::new(0));
        let append = async |prefix: u8, numbers: std::ops::Range<u32>| {
            let row = |it: u32| ([&[prefix][..], &it.to_be_bytes()].concat(), Some(vec![0; 1500]));
            common::write(&writer, tree, &numbers.map(row).collect()).await.unwrap();
            written.set(written.get() + 40);
        };
        append(2 * (world.seed() % 2) as u8, 0..40).await;
        append(1, 0..40).await;
        world.sleep(Duration::from_secs(1)).await;
        let grow = async {
            for turn in 1.. {
                append(1, 40 * turn..40 * (turn + 1)).await;
                world.sleep(10 * delay).await;
            }
        };
        let check = async {
            world.until(Duration::from_secs(10), || written.get() > 200).await;
            let older = written.get();
            let report = world.within(Duration::from_secs(10), reader.check_all()).await.unwrap();
            assert_eq!(report.problems, Vec::<String>::new());
            assert!(report.entries >= older);
        };
        tokio::select! {
            biased;
            () = check => {}
            () = grow => unreachable!("the keys never end"),
        }
    })
    .assert_reached(&["tree: a check left out nodes that are newer than it"]);
}

/// Each append splits the last leaf many times, and the reader asks before those splits are posted.
#[test]
fn the_last_leaf_is_borrowed_by_its_key_and_has_the_newest_row() {
    simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let mut setup = Setup::small(2000);
        setup.pages.redo.capacity_bytes = 64 << 20;
        let cluster = start(&world, 2, setup, Settings::default()).await;
        let [writer, reader] = [1, 2].map(|node| cluster.life(node).unwrap().layers);
        let tree = writer.create_tree().await.unwrap();
        let (written, key) = (std::cell::Cell::new(0), |it: u32| it.to_be_bytes().to_vec());
        let grow = async {
            for end in (1..=60).map(|turn| 40 * turn) {
                let rows = (end - 40..end).map(|it| (key(it), Some(vec![0; 1500])));
                write(&writer, tree, &rows.collect()).await.unwrap();
                written.set(end);
                world.sleep(Duration::from_millis(1)).await;
            }
        };
        let read = async {
            world.until(Duration::from_secs(10), || written.get() > 0).await;
            loop {
                let newest = key(written.get() - 1);
                let copies = reader.borrow_leaves(tree, &[], None, Direction::Backward, 1).await;
                let copies = copies.unwrap();
                let last = copies[0].leaf().entries().next_back().map(|(key, _)| key.to_vec());
                assert!(last >= Some(newest));
                world.sleep(Duration::from_millis(3)).await;
            }
        };
        tokio::select! {
            biased;
            () = grow => {}
            () = read => unreachable!("it reads for ever"),
        }
        assert!(world.probe_count("tree: a node was borrowed by its key") > 0);
    });
}
