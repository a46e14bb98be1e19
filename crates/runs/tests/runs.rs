//! Runs on simulated disks, against a map.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::Change;
use conclave_runs::{
    Compaction, Edit, Error, Excision, Expiry, Levels, Listed, Pace, Prefixer, Purpose, Rank,
    Remnants, Settings, Store,
};
use conclave_runtime::Bug;
use conclave_simulator::{LinkQuality, Probe, World, catch_bug, simulate};
use conclave_storage::testing::{self, Cluster, Shape};
use conclave_types::{Direction, KeyRange, Level, NodeId};

type Entries = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

/// One tree's runs, and what they should hold.
struct Tree {
    store: Store,
    levels: Arc<Levels>,
    model: Entries,
}

/// The first two bytes of a key are its account.
fn prefixer() -> Option<Prefixer> {
    Some(Arc::new(|_| 2))
}

async fn start(world: &World, settings: Settings) -> (Cluster, Tree) {
    start_at(world, Level::CURRENT, settings).await
}

async fn start_at(world: &World, level: Level, settings: Settings) -> (Cluster, Tree) {
    let mut shape = Shape::new(1, 4);
    shape.settings.first_level = level;
    let cluster = testing::start(world, shape, testing::settings()).await;
    let life = cluster.next_life(1).await;
    let store = Store::open(&life.runtime, &life.layers, &life.membership, settings);
    (cluster, Tree { levels: store.no_runs(), store, model: Entries::new() })
}

impl Tree {
    async fn flush(&mut self, entries: Entries) {
        self.flush_with(prefixer(), entries).await;
    }

    async fn flush_with(&mut self, prefixer: Option<Prefixer>, entries: Entries) {
        let mut writer = self.store.writer(prefixer, 0);
        for (key, value) in &entries {
            writer.push(key, value.as_deref());
            writer.drain().await.unwrap();
        }
        let meta = writer.finish().await.unwrap().unwrap().meta;
        let added = vec![Listed { rank: self.levels.next_rank(), meta }];
        self.apply(&Edit { added, ..Edit::default() }).await;
        self.model.extend(entries);
    }

    async fn apply(&mut self, edit: &Edit) {
        let edited = self.levels.edited(edit);
        edited.warm(&self.levels).await;
        edited.put_in_use();
        self.levels = edited;
    }

    async fn compact(&mut self) {
        while let Some(compaction) = self.levels.next_compaction(&BTreeSet::new()) {
            self.carry_out(compaction).await;
        }
        assert_eq!(self.levels.debt_bytes(), 0);
    }

    async fn carry_out(&mut self, compaction: Compaction) {
        let edit = match compaction.as_move() {
            Some(edit) => edit,
            None => compaction.edit(
                &compaction
                    .merge(prefixer(), Pace::new(1 << 20), Purpose::Compacting)
                    .await
                    .unwrap(),
            ),
        };
        assert!(self.levels.admits(&edit, compaction.target()));
        self.apply(&edit).await;
        assert!(!self.levels.admits(&edit, compaction.target()), "its inputs are gone");
        for id in compaction.input_ids().filter(|id| edit.added.iter().all(|it| it.meta.id != *id))
        {
            self.store.delete(id).await.unwrap();
        }
    }

    async fn scan(
        &self,
        range: KeyRange,
        direction: Direction,
        limit: usize,
    ) -> Vec<(Vec<u8>, Vec<u8>)> {
        let (mut scan, mut rows) = (self.levels.scan(range, direction), Vec::new());
        while !scan.rest().is_empty() && rows.len() < limit {
            scan.read().await.unwrap();
            scan.advance(|key, value| {
                rows.extend(value.map(|value| (key.to_vec(), value.to_vec())));
                rows.len() < limit
            });
        }
        rows
    }

    async fn compare(&self, world: &World) {
        let rows = |range: &KeyRange| {
            let entries = self.model.range::<[u8], _>(range.bounds());
            Vec::from_iter(entries.filter_map(|(key, value)| Some((key.clone(), value.clone()?))))
        };
        assert_eq!(
            self.scan(KeyRange::all(), Direction::Forward, usize::MAX).await,
            rows(&KeyRange::all())
        );
        let keys = BTreeSet::from_iter((0..world.random_in(1..400)).map(|_| random_key(world)));
        let values = self.levels.get_all(&Vec::from_iter(keys.iter().map(|key| &key[..]))).await;
        let expected = keys.iter().map(|key| self.model.get(key).cloned().flatten());
        assert_eq!(values.unwrap(), Vec::from_iter(expected));
        for _ in 0..30 {
            let (key, other) = (random_key(world), random_key(world));
            assert_eq!(
                self.levels.get(&key).await.unwrap(),
                self.model.get(&key).cloned().flatten()
            );
            let range = KeyRange::new((&key).min(&other), (&key).max(&other));
            let (expected, limit) = (rows(&range), world.random_in(1..40) as usize);
            let found = self.scan(range.clone(), Direction::Forward, limit).await;
            assert!(found.iter().eq(expected.iter().take(limit)));
            let found = self.scan(range.clone(), Direction::Backward, limit).await;
            assert!(found.iter().eq(expected.iter().rev().take(limit)));
            assert_eq!(rows(&self.levels.empty_tail(&range)), [], "a tail has rows");
            let group = KeyRange::new(&key, &[&key[..], &[u8::MAX]].concat());
            assert_eq!(rows(&self.levels.empty_tail(&group)), [], "a tail has rows");
        }
    }
}

fn random_key(world: &World) -> Vec<u8> {
    (0..world.random_in(0..6)).map(|_| *world.choose(&[0, 1, 2, 7, 128, 254])).collect()
}

async fn runs_hold_what_a_map_holds(world: World) {
    let memory_bytes = *world.choose(&[0, 2 << 10, 1 << 20]);
    let (_cluster, mut tree) = start(&world, Settings { memory_bytes, ..Settings::small() }).await;
    for _ in 0..12 {
        let value = |_| vec![world.random_in(0..256) as u8; *world.choose(&[0, 9, 9, 30, 300])];
        let entry = |_| (random_key(&world), world.chance(0.85).then_some(()).map(value));
        tree.flush((0..world.random_in(1..400)).map(entry).collect()).await;
        world.sleep(world.random_duration(Duration::ZERO..Duration::from_millis(500))).await;
        tree.compare(&world).await;
        if world.chance(0.6) {
            tree.compact().await;
        } else if let Some(purge) = tree.levels.clone().purges().last() {
            tree.carry_out(purge.within(tree.levels.bytes() / world.random_in(1..8))).await;
        }
    }
    tree.compare(&world).await;
    for (_, run) in tree.levels.runs() {
        let flaws = tree.store.check(run.meta().clone(), false).await.unwrap();
        assert_eq!((flaws.checked, flaws.damaged, flaws.lost), (run.meta().blocks, 0, vec![]));
    }
}

#[test]
fn runs_hold_what_a_map_holds_through_flushes_and_compactions() {
    simulate(0..12, runs_hold_what_a_map_holds);
}

#[test]
fn a_tombstone_that_is_dropped_early_is_noticed() {
    catch_bug(Bug("DropTombstonesEarly"), 0..12, runs_hold_what_a_map_holds);
}

#[test]
fn a_tail_that_has_rows_is_noticed() {
    let failure = catch_bug(Bug("TailIgnoresOpenGroup"), 0..12, runs_hold_what_a_map_holds);
    assert!(failure.contains("a tail has rows"), "{failure}");
}

fn entries_of(accounts: u16, numbers: std::ops::Range<u8>) -> Entries {
    let key = |account: u16, number| [&account.to_be_bytes()[..], &[number]].concat();
    let keys = (0..accounts).flat_map(|account| numbers.clone().map(move |it| key(account, it)));
    keys.map(|key| (key, Some(vec![7; 24]))).collect()
}

#[test]
fn a_next_entry_costs_no_read_and_the_last_ones_only_their_own_layer() {
    simulate(0..1, |world| async move {
        let (_cluster, mut tree) = start(&world, Settings::default()).await;
        for first in [0, 20, 40] {
            tree.flush(entries_of(200, first..first + 20)).await;
        }
        world.sleep(Duration::from_secs(1)).await;
        let (reads, account) = (tree.store.statistics().reads, KeyRange::new(&[0, 77], &[0, 78]));
        assert!(tree.levels.empty_tail(&account).contains(&[0, 77, 60]));
        assert!(tree.levels.excludes(&[0, 77, 60]));
        assert_eq!(tree.store.statistics().reads, reads);
        assert_eq!(tree.scan(account, Direction::Backward, 10).await.len(), 10);
        assert_eq!(tree.store.statistics().reads, reads + 2, "an index and a block");
    });
}

/// Segments have hundreds of ends here, so that searches meet their restarts.
#[test]
fn the_tail_of_every_account_begins_after_its_last_entry_in_any_layer() {
    simulate(0..8, |world| async move {
        let (_cluster, mut tree) = start(&world, Settings::default()).await;
        let start = vec![*world.choose(&[0, 7, 254]); *world.choose(&[0, 3, 9, 20])];
        let account = |number: u16| [&start[..], &number.to_be_bytes()].concat();
        // An account is one group, or many.
        let length = start.len() + 2 + world.seed() as usize % 2;
        for _ in 0..4 {
            let byte = || *world.choose(&[0, 1, 2, 7, 128, 254, 255]);
            let key = |_| [account(world.random_in(0..600) as u16), vec![byte(), byte()]].concat();
            let keys = (0..world.random_in(300..4000)).map(key);
            let entries = keys.map(|key| (key, Some(vec![7; 8]))).collect();
            tree.flush_with(Some(Arc::new(move |_| length)), entries).await;
        }
        world.sleep(Duration::from_secs(1)).await;
        for number in 0..600 {
            let range = KeyRange::new(&account(number), &account(number + 1));
            let mut expected = range.clone();
            if let Some((last, _)) = tree.model.range::<[u8], _>(range.bounds()).next_back() {
                expected.advance_past(last, Direction::Forward);
            }
            assert_eq!(tree.levels.empty_tail(&range), expected);
        }
        assert!(tree.model.keys().all(|key| !tree.levels.excludes(key)));
    });
}

/// Keys in no order, such as those of payments.
fn scattered(numbers: std::ops::Range<u32>) -> Entries {
    let key = |number: u32| (number.wrapping_mul(0x9E37_79B9) >> 1).to_be_bytes().to_vec();
    numbers.map(|number| (key(number), Some(vec![7; 8]))).collect()
}

#[test]
fn filters_that_do_not_fit_are_loaded_in_part_and_then_stay() {
    simulate(0..1, |world| async move {
        // All planes would take 250 KB.
        let memory = 128 << 10;
        let settings = Settings { memory_bytes: memory, segment_blocks: 64, ..Settings::default() };
        let (_cluster, mut tree) = start(&world, settings).await;
        for numbers in [0..180_000, 180_000..200_000] {
            let entries = Vec::from_iter(scattered(numbers));
            for part in entries.chunks(entries.len() / 10) {
                tree.flush_with(None, part.iter().cloned().collect()).await;
            }
        }
        let mut last = (0, 0);
        for round in 0..60 {
            tree.store.set_memory(memory + (round % 2) * memory / 16);
            let first = 1_000_000 + 500 * round as u32;
            for key in scattered(first..first + 500).keys() {
                assert_eq!(tree.levels.get(key).await, Ok(None));
            }
            let reads = tree.store.statistics().reads;
            world.sleep(Duration::from_millis(500)).await;
            let now = tree.store.statistics();
            assert!(now.resident_bytes + now.cached_bytes <= tree.store.memory());
            assert!(round < 40 || now.reads == reads, "filters were read again in round {round}");
            assert!(round < 40 || now.reads - last.0 < 100, "{} reads", now.reads - last.0);
            last = (now.reads, now.resident_bytes);
        }
        assert!(last.1 > memory / 2 && tree.store.is_short_of_memory());
    });
}

/// Look-ups without filters read every layer, and so many of them fill the link that the filters must come through.
#[test]
fn filters_are_soon_loaded_beside_readers_that_fill_the_link() {
    const ROWS: u32 = 48_000;
    const READERS: u32 = 250;
    simulate(0..1, |world| async move {
        world.heal();
        let cluster = testing::start(&world, Shape::new(1, 32), testing::settings()).await;
        let life = cluster.next_life(1).await;
        let settings = Settings { memory_bytes: 2 << 20, segment_blocks: 1, ..Settings::small() };
        let open = || Store::open(&life.runtime, &life.layers, &life.membership, settings.clone());
        let (maker, mut listed) = (open(), Vec::new());
        for layer in 0..4 {
            let entries = Vec::from_iter(scattered(layer * ROWS / 4..(layer + 1) * ROWS / 4));
            let rank = maker.no_runs().replaced_by(listed.clone()).next_rank();
            for part in entries.chunks(entries.len() / 24) {
                let mut writer = maker.writer(None, 0);
                for (key, value) in part {
                    writer.push(key, value.as_deref());
                    writer.drain().await.unwrap();
                }
                listed.push(Listed { rank, meta: writer.finish().await.unwrap().unwrap().meta });
            }
        }
        let (node, delay) =
            (cluster.node(1), Duration::from_millis(1)..Duration::from_micros(1500));
        for disk in cluster.disks() {
            world.set_link_quality(&node, &disk, LinkQuality { delay: delay.clone(), loss: 0.0 });
            world.set_link_quality(&disk, &node, LinkQuality { delay: delay.clone(), loss: 0.0 });
        }
        world.limit_link_speed(&node, 50 << 20);

        let (store, began) = (open(), world.elapsed());
        let levels = store.no_runs().replaced_by(listed);
        levels.put_in_use();
        let mut readers = Vec::new();
        for reader in 0..READERS {
            let (levels, runtime) = (levels.clone(), life.runtime.clone());
            readers.push(life.runtime.spawn_owned(async move {
                for number in (ROWS + reader..).step_by(READERS as usize) {
                    let (key, _) = scattered(number..number + 1).pop_first().unwrap();
                    assert_eq!(levels.get(&key).await, Ok(None));
                    runtime.sleep(Duration::from_millis(10)).await;
                }
            }));
        }
        let absent = scattered(100_000_000..100_001_000);
        while absent.keys().filter(|key| levels.excludes(key)).count() < 950 {
            world.sleep(Duration::from_millis(100)).await;
        }
        let (took, reads) = (world.elapsed() - began, store.statistics().reads);
        println!("{took:?}, with {reads} reads");
        assert!(took < Duration::from_secs(2), "{took:?}");
    });
}

/// Returns how many of 40,000 absent keys pass, once the filters have been in demand for a while.
async fn false_positives(world: &World, tree: &Tree) -> usize {
    let absent = scattered(1_000_000..1_040_000);
    let passing = || absent.keys().filter(|key| !tree.levels.excludes(key)).count();
    for _ in 0..10 {
        passing();
        world.sleep(Duration::from_secs(1)).await;
    }
    passing()
}

#[test]
fn runs_from_after_an_upgrade_have_sharper_filters_beside_the_older_ones() {
    simulate(0..1, |world| async move {
        let (cluster, mut tree) = start_at(&world, Level::OLDEST, Settings::default()).await;
        tree.flush_with(None, scattered(0..50_000)).await;
        let of_old = false_positives(&world, &tree).await;
        assert!((100..220).contains(&of_old), "{of_old} passed eight planes");
        let raise = Change::RaiseLevel { level: Level::V0_6, instances: [NodeId(1)].into() };
        cluster.next_life(1).await.membership.propose(raise).await.unwrap();
        tree.flush_with(None, scattered(50_000..100_000)).await;
        let of_new = false_positives(&world, &tree).await - of_old;
        assert!(of_new < 25, "{of_new} passed twelve planes");
        let reads = tree.store.statistics().reads;
        false_positives(&world, &tree).await;
        assert_eq!(tree.store.statistics().reads, reads, "a plane that no run has was read");
        for (_, run) in tree.levels.runs() {
            assert!(tree.store.check(run.meta().clone(), false).await.unwrap().lost.is_empty());
        }
        assert!(tree.model.keys().all(|key| !tree.levels.excludes(key)));
    });
}

/// Ten layers with eight planes each let one absent key in 26 pass, which must not count as a want of memory.
#[test]
fn further_planes_take_only_spare_memory() {
    simulate(0..1, |world| async move {
        let memory_bytes = 180 << 10;
        let (_cluster, mut tree) =
            start(&world, Settings { memory_bytes, ..Settings::default() }).await;
        for layer in 0..10 {
            tree.flush_with(None, scattered(layer * 10_000..(layer + 1) * 10_000)).await;
        }
        let passed = false_positives(&world, &tree).await;
        assert!((1200..2000).contains(&passed), "{passed} passed");
        assert!(!tree.store.is_short_of_memory());
    });
}

/// The filters want all the memory, and the ends, which few look-ups need, must not take turns with them.
#[test]
fn nothing_is_read_again_under_steady_demand_or_none() {
    simulate(0..1, |world| async move {
        let memory_bytes = 96 << 10;
        let settings = Settings { memory_bytes, segment_blocks: 64, ..Settings::default() };
        let (_cluster, mut tree) = start(&world, settings).await;
        for numbers in [0..100_000, 100_000..120_000] {
            tree.flush_with(Some(Arc::new(|_| 1)), scattered(numbers)).await;
        }
        let absent = scattered(1_000_000..1_000_200);
        for lookups in [0, 200, 2, 0] {
            let mut reads = Vec::new();
            for _ in 0..140 {
                absent.keys().take(lookups).for_each(|key| _ = tree.levels.excludes(key));
                world.sleep(Duration::from_secs(1)).await;
                reads.push(tree.store.statistics().reads);
            }
            assert_eq!(reads[110], reads[139], "with {lookups} look-ups a second");
        }
    });
}

async fn damage_is_repaired_or_reported(world: World) {
    let settings = Settings { memory_bytes: 0, ..Settings::default() };
    let (cluster, mut tree) = start(&world, settings).await;
    tree.flush(entries_of(1, 0..9)).await;
    let (key, run) = ([0, 0, 4], tree.levels.runs().next().unwrap().1.clone());
    let group = cluster.next_life(1).await.layers;
    let copies = group.list().await.unwrap().pop().unwrap().extents().next().unwrap();
    let rot = |copy: usize| {
        let offset = u64::from(copies[copy].extent) * group.extent_size();
        cluster.drive(copies[copy].disk.0).corrupt(conclave_disk::RESERVED_BYTES + offset);
    };
    for copy in [0, 1] {
        rot(copy);
        assert_eq!(tree.levels.get(&key).await, Ok(Some(vec![7; 24])));
        run.check_copies(0..u64::MAX, true).await.unwrap();
        assert_eq!(run.check_copies(0..u64::MAX, false).await.unwrap().damaged, 0);
    }
    (0..2).for_each(rot);
    assert!(matches!(tree.levels.get(&key).await, Err(Error::Damaged(..))));
    assert_eq!(run.check_copies(0..u64::MAX, true).await.unwrap().lost, [0]);
    tree.store.delete(run.meta().id).await.unwrap();
    assert_eq!(tree.levels.get(&key).await, Err(Error::Deleted(run.meta().id)));
}

#[test]
fn a_damaged_or_deleted_run_never_reads_as_absent() {
    simulate(0..4, damage_is_repaired_or_reported);
    catch_bug(Bug("DamagedRunReadsAsEmpty"), 0..4, damage_is_repaired_or_reported);
}

/// A block of the filter, which lies just before the directory, is garbled under a sound checksum.
#[test]
fn a_filter_that_is_not_the_one_that_was_built_hides_no_key() {
    simulate(0..1, |world| async move {
        let (cluster, mut tree) = start(&world, Settings::default()).await;
        let keys = Vec::from_iter((0..20_000_u32).map(|it| it.to_be_bytes().to_vec()));
        tree.flush_with(None, keys.iter().map(|key| (key.clone(), Some(vec![7]))).collect()).await;
        let (rank, meta) = tree.levels.runs().map(|it| (it.0, it.1.meta().clone())).next().unwrap();
        let (place, garbage) = (meta.blocks - 3, [0x5a; 4092]);
        let identity = [conclave_runs::FORMAT.into(), meta.id.number, place].map(u64::to_le_bytes);
        let sum = crc32c::crc32c(&[identity.as_flattened(), &garbage].concat());
        let block = [&garbage[..], &sum.to_le_bytes()].concat();
        assert!(conclave_runs::verify_block(meta.id, place, &block));
        let life = cluster.next_life(1).await;
        let file = life.layers.open_file(&meta.id.file_name()).await.unwrap();
        file.write(place * 4096, block.into(), conclave_storage::Priority::Read).await.unwrap();

        for memory_bytes in [0, 16 << 20] {
            let settings = Settings { memory_bytes, ..Settings::default() };
            let store = Store::open(&life.runtime, &life.layers, &life.membership, settings);
            let mut tree = Tree { levels: store.no_runs(), store, model: Entries::new() };
            let added = vec![Listed { rank, meta: meta.clone() }];
            tree.apply(&Edit { added, ..Edit::default() }).await;
            let found = tree.levels.get_all(&Vec::from_iter(keys.iter().map(|it| &it[..]))).await;
            assert_eq!(found.unwrap().iter().flatten().count(), keys.len());
        }
    });
}

#[test]
fn a_full_resync_keeps_the_only_good_copy_of_a_block() {
    simulate(0..4, |world| async move {
        let settings = Settings { memory_bytes: 0, ..Settings::default() };
        let (cluster, mut tree) = start(&world, settings).await;
        let group = cluster.next_life(1).await.layers;
        tree.flush(entries_of(1, 0..9)).await;
        let copies = group.list().await.unwrap().pop().unwrap().extents().next().unwrap();
        let [good, bad] = [0, 1].map(|index| copies[(index + world.seed() as usize) % 2]);
        // It comes back a stamp behind, so all of it is in doubt.
        let old = cluster.drive(good.disk.0).snapshot();
        group.raise_stamp().await.unwrap();
        cluster.disk(good.disk.0).kill();
        cluster.drive(good.disk.0).restore(old);
        let offset = conclave_disk::RESERVED_BYTES + u64::from(bad.extent) * group.extent_size();
        cluster.drive(bad.disk.0).poke(offset, &[[0, 0xa5][world.seed() as usize / 2 % 2]; 4096]);
        world.sleep(Duration::from_secs(5)).await;
        world.heal_and_demand(testing::PATIENCE, cluster.whole()).await;
        assert_eq!(tree.levels.get(&[0, 0, 4]).await, Ok(Some(vec![7; 24])));
    });
}

/// The disks are full of another file's blocks. In most seeds one of them misses a part of the run.
async fn a_run_takes_used_extents(world: World) {
    let settings = Settings { memory_bytes: 0, segment_blocks: 4, ..Settings::default() };
    let (cluster, mut tree) = start(&world, settings).await;
    let group = cluster.next_life(1).await.layers;
    let (extent, priority) = (group.extent_size(), conclave_storage::Priority::Read);
    let old =
        group.create("old", 12 * extent, conclave_storage::Options::database()).await.unwrap();
    for index in 0..12 {
        old.write(index * extent, vec![0xa5; extent as usize].into(), priority).await.unwrap();
    }
    group.delete("old").await.unwrap();

    let rows = world.random_in(extent..5 * extent) as u32 / 1000;
    let mut writer = tree.store.writer(None, 3 * extent).for_purpose(Purpose::Tidying);
    for row in 0..rows {
        writer.push(&row.to_be_bytes(), Some(&[7; 1000]));
        tree.model.insert(row.to_be_bytes().into(), Some(vec![7; 1000]));
        writer.drain().await.unwrap();
        if row == rows / 2 && !world.seed().is_multiple_of(5) {
            cluster.disk((world.seed() % 5) as u16).kill();
        }
    }
    let meta = writer.finish().await.unwrap().unwrap().meta;
    world.heal_and_demand(testing::PATIENCE, cluster.whole()).await;

    let file = group.list().await.unwrap().pop().unwrap();
    for (index, copies) in (0..).zip(file.extents()) {
        for copy in copies {
            let offset = conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * extent;
            let blocks = cluster.drive(copy.disk.0).peek(offset, extent as usize);
            for (place, block) in (index * extent / 4096..).zip(blocks.chunks(4096)) {
                let is_sound = conclave_runs::verify_block(meta.id, place, block);
                assert!(is_sound || block == [0; 4096], "block {place} would pass for damage");
            }
        }
    }
    let added = vec![Listed { rank: tree.levels.next_rank(), meta }];
    tree.apply(&Edit { added, ..Edit::default() }).await;
    let found = tree.scan(KeyRange::all(), Direction::Forward, usize::MAX).await;
    assert!(found.into_iter().map(|(key, value)| (key, Some(value))).eq(tree.model));
}

#[test]
fn a_run_that_is_spared_the_zeroing_leaves_nothing_of_an_earlier_file() {
    simulate(0..10, a_run_takes_used_extents)
        .assert_reached(&["storage: a run was given extents as they were"]);
    catch_bug(Bug("RunKeepsForeignTail"), 0..5, a_run_takes_used_extents);
}

/// Rows, a tombstone, the block index, prefix ends, the filter and the directory.
#[test]
fn golden_bytes_of_a_run() {
    assert_golden(Level::OLDEST, [1592026070, 4086411046]);
    assert_golden(Level::V0_6, [709802576, 2786916705]);
}

/// The rows are the same at every level. The last two blocks have the filter and the directory.
fn assert_golden(level: Level, [filter, directory]: [u32; 2]) {
    simulate(0..2, move |world| async move {
        let (cluster, mut tree) = start_at(&world, level, Settings::default()).await;
        let entry = |n: u16| {
            ([n / 8, n].map(u16::to_be_bytes).concat(), (n != 9).then(|| vec![n as u8; 20]))
        };
        tree.flush((0..400).map(entry).collect()).await;
        let meta = &tree.levels.runs().next().unwrap().1.meta().clone();
        let file = cluster.next_life(1).await.layers.open_file(&meta.id.file_name()).await.unwrap();
        let bytes =
            file.read(0, meta.bytes() as usize, conclave_storage::Priority::Read).await.unwrap();
        // A block's own checksum depends on the run's random name.
        let sums = Vec::from_iter(bytes.chunks(4096).map(|block| crc32c::crc32c(&block[..4092])));
        assert_eq!(bytes[..16], [174, 0, 0, 0, 0, 0, 0, 0, 213, 2, 0, 0, 190, 5, 0, 0]);
        assert_eq!(sums, [3041711684, 80031725, 2972674979, filter, directory]);
    });
}

#[test]
fn a_merge_gives_no_runs_that_have_lost_a_disk_while_they_were_written() {
    simulate(0..2, |world| async move {
        let (cluster, mut tree) = start(&world, Settings::default()).await;
        let compaction = loop {
            let row = |key: u16| (key.to_be_bytes().to_vec(), Some(vec![7; 100]));
            tree.flush((0..1000).map(row).collect()).await;
            let next = tree.levels.next_compaction(&BTreeSet::new());
            match next.as_ref().map(|it| it.as_move()) {
                Some(Some(edit)) => tree.apply(&edit).await,
                Some(None) => break next.unwrap(),
                None => {}
            }
        };
        let mut disk = Some(cluster.disk(4));
        world.observe(move |_, Probe(name)| {
            disk.take_if(|_| *name == "runs: a write began").inspect(|disk| disk.kill());
        });
        let merge = || compaction.merge(prefixer(), Pace::new(1 << 20), Purpose::Merging);
        assert!(merge().await.is_err(), "rows that had two copies have one");
        assert!(!cluster.disk(4).is_alive());
        tree.apply(&compaction.edit(&merge().await.unwrap())).await;
        tree.compare(&world).await;
    });
}

/// Each flush is followed by some of the merges that are due, in any order, as on members that lag.
#[test]
fn merges_stay_small_and_few_are_spoilt_by_those_that_overtake_it() {
    let scenario = |world: World| async move {
        let settings = Settings { run_bytes: 32 << 10, segment_blocks: 8, ..Settings::default() };
        let (_cluster, mut tree) = start(&world, settings).await;
        let (mut under_way, mut most_at_once) = (Vec::<Compaction>::new(), 0);
        let mut bytes = [0, 0];
        for first in (0..80_000).step_by(1000) {
            tree.flush_with(None, scattered(first..first + 1000)).await;
            for due in Vec::from_iter(tree.levels.due_compactions()) {
                assert!(due.input_bytes() <= 512 << 10);
                // As if each lot had a member, which knows only of its own work.
                let own = under_way.iter().filter(|it| it.lot() == due.lot());
                let busy = BTreeSet::from_iter(own.flat_map(Compaction::input_ids));
                under_way.extend(Some(due).filter(|it| it.avoids(&busy)));
            }
            most_at_once = most_at_once.max(under_way.len());
            for done in Vec::from_iter(under_way.extract_if(.., |_| world.chance(0.7))) {
                let is_spoilt = !tree.levels.admits(&done.edit(&[]), done.target());
                bytes[usize::from(is_spoilt)] += done.input_bytes();
                if !is_spoilt {
                    tree.carry_out(done).await;
                }
            }
        }
        assert!(bytes[1] * 10 < bytes[0], "{bytes:?} bytes were merged to some end, and in vain");
        tree.compact().await;
        assert!(most_at_once > 3 && tree.levels.depth() <= 6 && tree.levels.bytes() > 1 << 20);
        tree.compare(&world).await;
    };
    simulate(0..4, scenario).assert_reached(&["runs: a run ended where one beneath it does"]);
}

/// As a backfill does it. The flushed runs then lie side by side.
#[test]
fn rows_that_are_overwritten_in_order_add_at_most_half() {
    simulate(0..1, |world| async move {
        let settings = Settings { segment_blocks: 8, ..Settings::default() };
        let (_cluster, mut tree) = start(&world, settings).await;
        let rows = Vec::from_iter(scattered(0..64_000));
        for entries in [0, 1].map(|half| rows.iter().skip(half).step_by(2).cloned().collect()) {
            tree.flush_with(None, entries).await;
        }
        tree.compact().await;
        let before = tree.levels.bytes();
        for batch in rows.chunks(4000) {
            tree.flush_with(None, batch.iter().cloned().collect()).await;
            tree.compact().await;
            let after = tree.levels.bytes();
            assert!(2 * after <= 3 * before, "{before} bytes have become {after}");
        }
    });
}

const OVERTAKEN: &str = "test: a merge was listed after another had overtaken it";
const SPOILT: &str = "test: a merge was refused";
const CUT_OUT: &str = "test: a range was cut out while merges were under way";
const CUT_UP: &str = "test: a merge was too large for its room";

const EXPIRED: &[u8] = b"expired";

/// Written, and not yet listed.
enum Work {
    /// With the count of merges that had been listed when it began.
    Merge(Edit, Rank, usize),
    Excision(Excision),
}

fn random_range(world: &World) -> KeyRange {
    let (key, other) = (random_key(world), random_key(world));
    KeyRange::new((&key).min(&other), &conclave_types::key_after((&key).max(&other)))
}

/// Any merge that a member may choose, for any reason and with any room.
fn any_compaction(world: &World, levels: &Arc<Levels>) -> Option<Compaction> {
    let mut all = Vec::from_iter(levels.due_compactions());
    if world.chance(0.3) {
        all.extend(levels.runs().filter_map(|(_, run)| levels.rewriting(run.meta().id)));
    }
    let at = world.random_in(0..all.len().max(1) as u64) as usize;
    let whole = all.into_iter().nth(at)?;
    let bytes = whole.input_bytes();
    let part = whole.within(bytes / world.choose(&[1, 1, 2, 4]));
    if part.input_bytes() < bytes {
        world.runtime().probe(CUT_UP);
    }
    Some(part)
}

async fn sweep(tree: &Tree, under_way: &[Work]) {
    let unlisted = under_way.iter().flat_map(|work| match work {
        Work::Merge(edit, ..) | Work::Excision(Excision { edit, .. }) => &edit.added,
    });
    let mut needed = BTreeSet::from_iter(unlisted.map(|it| it.meta.id));
    needed.extend(tree.levels.runs().map(|(_, run)| run.meta().id));
    for id in tree.store.files().await.unwrap().into_iter().filter(|id| !needed.contains(id)) {
        tree.store.delete(id).await.unwrap();
    }
}

/// Nobody knows of another's work, and each is listed whenever the runs still admit it.
async fn merges_overtake_each_other(world: World) {
    let settings = Settings { run_bytes: 24 << 10, ..Settings::small() };
    let (_cluster, mut tree) = start(&world, settings).await;
    let expiry = (world.seed() % 2 == 1).then(|| -> Expiry { Arc::new(|it| it == EXPIRED) });
    let (pace, mut under_way, mut listed) = (Pace::new(Pace::UNLIMITED), Vec::new(), 0);
    for round in 0..80 {
        let range = if world.chance(0.3) { KeyRange::all() } else { random_range(&world) };
        let keys = (0..world.random_in(1..150)).map(|_| random_key(&world));
        let keys = keys.filter(|key| range.contains(key)).chain([range.low.to_vec()]);
        let value = || match world.random_in(0..8) {
            0 => None,
            1 if expiry.is_some() => Some(EXPIRED.to_vec()),
            _ => Some(vec![round; 20]),
        };
        tree.flush(keys.map(|key| (key, value())).collect()).await;
        for _ in 0..3 {
            if let Some(merge) = any_compaction(&world, &tree.levels) {
                let merge = merge.expiring(expiry.clone());
                let outputs = merge.merge(prefixer(), pace.clone(), Purpose::Merging);
                let edit = match merge.as_move() {
                    Some(edit) => edit,
                    None => merge.edit(&outputs.await.unwrap()),
                };
                assert!(tree.levels.admits(&edit, merge.target()), "it passes a run");
                under_way.push(Work::Merge(edit, merge.target(), listed));
            }
            if world.chance(0.1) {
                let low = [random_key(&world), vec![1, 1]].concat();
                let range = KeyRange::new(&low[..2], &[low[0], low[1] + 1]);
                let remnants =
                    Remnants { prefixer: prefixer(), pace: pace.clone(), first_bytes: 8 << 10 };
                under_way
                    .push(Work::Excision(tree.levels.excise(&range, &remnants).await.unwrap()));
            }
            for work in Vec::from_iter(under_way.extract_if(.., |_| world.chance(0.5))) {
                match work {
                    Work::Merge(edit, target, began) if tree.levels.admits(&edit, target) => {
                        if began < listed {
                            world.runtime().probe(OVERTAKEN);
                        }
                        listed += 1;
                        tree.apply(&edit).await;
                    }
                    Work::Excision(cut) if tree.levels.admits_excision(&cut) => {
                        if under_way.iter().any(|it| matches!(it, Work::Merge(..))) {
                            world.runtime().probe(CUT_OUT);
                        }
                        tree.model.retain(|key, _| !cut.range.contains(key));
                        tree.apply(&cut.edit).await;
                    }
                    Work::Merge(..) => world.runtime().probe(SPOILT),
                    Work::Excision(_) => {}
                }
            }
        }
        let found = tree.scan(KeyRange::all(), Direction::Forward, usize::MAX).await;
        let written = tree.model.iter().filter_map(|(key, it)| Some((key.clone(), it.clone()?)));
        let is_alive = |row: &(Vec<u8>, Vec<u8>)| row.1 != EXPIRED;
        assert!(found.into_iter().filter(is_alive).eq(written.filter(is_alive)), "other rows");
        sweep(&tree, &under_way).await;
        if expiry.is_none() && round % 20 == 19 {
            tree.compare(&world).await;
        }
    }
}

#[test]
fn merges_and_excisions_that_overtake_each_other_change_no_answer() {
    simulate(0..8, merges_overtake_each_other).assert_reached(&[
        OVERTAKEN,
        SPOILT,
        CUT_OUT,
        CUT_UP,
        "runs: a merge met an expired row",
        "runs: a run ended where one beneath it does",
    ]);
}

#[test]
fn mistakes_of_merges_that_overtake_each_other_are_caught() {
    for bug in
        [Bug("CompactionIgnoresRivals"), Bug("DropTombstonesEarly"), Bug("ExpiryLeavesNoTombstone")]
    {
        catch_bug(bug, 0..8, merges_overtake_each_other);
    }
}

#[test]
fn merges_that_are_cut_down_to_little_room_still_pay_off_the_debt() {
    simulate(0..24, |world| async move {
        let (_cluster, mut tree) =
            start(&world, Settings { run_bytes: 8 << 10, ..Settings::small() }).await;
        for _ in 0..16 {
            let entry = |_| (random_key(&world), world.chance(0.9).then(|| vec![7; 100]));
            tree.flush((0..world.random_in(1..600)).map(entry).collect()).await;
            let (room, mut steps) = (tree.levels.bytes() >> world.random_in(0..8), 0..2000);
            while let Some(compaction) = tree.levels.next_compaction(&BTreeSet::new()) {
                assert!(steps.next().is_some(), "it goes round in circles, within {room} bytes");
                tree.carry_out(compaction.within(room)).await;
            }
        }
        tree.compare(&world).await;
    });
}
