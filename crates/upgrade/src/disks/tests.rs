//! Upgrades of the fixtures' disks in the simulator.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::{Bytes, BytesMut};
use conclave_disk::RESERVED_BYTES;
use conclave_fixtures::{Fixture, blocks_of};
use conclave_instance::admin::Session;
use conclave_instance::config::Config;
use conclave_instance::testing::{PATIENCE, SimulatedCluster};
use conclave_instance::{Directory, Settings};
use conclave_pages::{DATA_FILE, SHEET_PAGES, WITNESS_FILE, export::changes, sheet_of_marks};
use conclave_runtime::Bug;
use conclave_simulator::{BlocksWritten, World, catch_bug_by, simulate};
use conclave_storage::Priority;
use conclave_types::{BLOCK_SIZE, codec};
use parking_lot::Mutex;

use super::extents::ExtentMap;
use super::io::{BLOCK, Disks, number_at};
use super::metadata::{self, OldGroup};
use super::notes::Notes;
use super::{Error, Outcome, Result, logs, upgrade};

/// A disk, and an offset on its drive.
type Place = (u16, u64);

struct Image {
    config: Config,
    /// Those that are not zeros.
    blocks: BTreeMap<Place, Vec<u8>>,
}

static IMAGES: LazyLock<[Image; 4]> =
    LazyLock::new(|| ["clean", "recovered", "moved", "three-disks"].map(Image::of));

/// Its logs hold hundreds of payments which its pages lack.
static KILLED: LazyLock<Image> = LazyLock::new(|| Image::of("killed"));

/// Its last commits, and its last change of the storage metadata, had a single copy at first.
static LONE_COPY: LazyLock<Image> = LazyLock::new(|| Image::of("lone-copy"));

static KILLED_0_2: LazyLock<Image> = LazyLock::new(|| Image::of_release("0.2.0", "killed"));

impl Image {
    fn by_seed(world: &World) -> &'static Self {
        &IMAGES[world.seed() as usize % IMAGES.len()]
    }

    fn of(name: &str) -> Self {
        Self::of_release("20d960c", name)
    }

    fn of_release(release: &'static str, name: &str) -> Self {
        let fixture = Fixture::unpack(release, name);
        let config = Directory::new(fixture.path("cluster")).read_config().unwrap();
        let blocks = config.disks.iter().map(|disk| disk.id.0).flat_map(|disk| {
            let blocks = blocks_of(&fixture.path(&format!("cluster/disks/{disk}")));
            blocks.into_iter().map(move |(offset, block)| ((disk, offset), block))
        });
        Self { blocks: blocks.collect(), config }
    }
}

struct Rig {
    cluster: SimulatedCluster,
    settings: Settings,
    image: &'static Image,
    /// Each page that the old logs change, and the version that they give it.
    logged: Vec<(usize, u64)>,
}

impl Rig {
    /// Also returns where the old files are.
    async fn start(world: &World) -> (Self, OldGroup) {
        Self::start_from(world, Image::by_seed(world)).await
    }

    fn new(world: &World, image: &'static Image) -> Self {
        let settings = Settings::of(&image.config, &image.config.instances[0]);
        let cluster = SimulatedCluster::with_config(world, image.config.clone(), settings.clone());
        let rig = Self { cluster, settings, image, logged: Vec::new() };
        rig.reset();
        rig
    }

    async fn start_from(world: &World, image: &'static Image) -> (Self, OldGroup) {
        let mut rig = Self::new(world, image);
        let scope = world.runtime().scope();
        let config = rig.cluster.deployment.cluster_config(&rig.settings.cluster);
        let member = conclave_cluster::join_to_upgrade(&scope.runtime(), &config).await.unwrap();
        let disks = Disks::new(&scope.runtime(), &member, &rig.settings.storage.disk);
        let notes = Notes::read(&disks, &member, &rig.settings.storage.disk).await.unwrap();
        let old = metadata::read(&disks, &member.view().storage_root, notes).await.unwrap();
        for (ring, logs) in logs::find(&disks, &old).await.unwrap() {
            for log in logs {
                let mut payloads = BytesMut::new();
                for step in log.steps() {
                    payloads.extend(ring.payloads(&log, step).await.unwrap());
                }
                while let Some(record) = logs::take_record(&mut payloads) {
                    rig.logged
                        .extend(changes(&record).map(|it| (it.page.0 as usize, it.version.0)));
                }
            }
        }
        drop(scope);
        rig.reset();
        (rig, old)
    }

    /// Puts the disks back as the old release left them.
    fn reset(&self) {
        let cluster = &self.cluster;
        cluster.world.drop_observers();
        cluster.disks().iter().for_each(|disk| disk.cut_power());
        self.image.config.disks.iter().for_each(|disk| cluster.drive(disk.id.0).wipe());
        for (&(disk, offset), block) in &self.image.blocks {
            cluster.drive(disk).poke(offset, block);
        }
        conclave_cluster::testing::install_checkers(&cluster.world);
        cluster.disks().iter().for_each(|disk| disk.revive());
    }

    /// `None` if it was killed.
    async fn upgrade(&self) -> Option<Result<Outcome>> {
        let runtime = self.cluster.world.process("upgrade").restart();
        let own = (runtime.clone(), self.cluster.deployment.clone(), self.settings.clone());
        let task = runtime.spawn_owned(async move { upgrade(&own.0, &own.1, &own.2).await });
        self.cluster.world.within(PATIENCE, task).await.ok()
    }

    fn peek(&self, (disk, offset): Place) -> Bytes {
        self.cluster.drive(disk).peek(offset, BLOCK_SIZE)
    }

    fn poke(&self, (disk, offset): Place, block: &[u8]) {
        self.cluster.drive(disk).poke(offset, block);
    }

    /// Changes a block that begins with its checksum, and leaves it sound.
    fn forge(&self, place: Place, change: impl FnOnce(&mut [u8])) {
        let mut block = self.peek(place).to_vec();
        change(&mut block);
        let checksum = crc32c::crc32c(&block[4..]);
        block[..4].copy_from_slice(&checksum.to_le_bytes());
        self.poke(place, &block);
    }

    /// Invariant 1.
    fn assert_old_files_are_untouched(&self, old: &OldGroup) {
        let maps = old.catalog.files().map(|file| &file.extents).chain([&old.metadata]);
        let runs = Vec::from_iter(maps.flat_map(ExtentMap::runs));
        let used = self.image.config.disks.iter().map(|disk| disk.id.0).flat_map(|disk| {
            self.cluster.drive(disk).used_blocks().into_iter().map(move |offset| (disk, offset))
        });
        for place @ (disk, offset) in used.chain(self.image.blocks.keys().copied()) {
            let Some(offset) = offset.checked_sub(RESERVED_BYTES) else { continue };
            let extent = (offset / old.extent_size) as u32;
            if runs.iter().any(|(id, extents)| id.0 == disk && extents.contains(&extent)) {
                let before = self.image.blocks.get(&place).map_or(&[0; BLOCK_SIZE][..], |it| it);
                assert!(self.peek(place) == before, "{place:?} was the old release's");
            }
        }
    }

    /// Instances serve, find all sound, and have each page's own mark and the plain files' contents.
    async fn assert_whole(&self) {
        let cluster = &self.cluster;
        cluster.start_instances().await;
        let runtime = cluster.world.runtime();
        let mut session = Session::attach(&runtime, &cluster.deployment, None).await.unwrap();
        for (name, contents) in conclave_fixtures::plain_files() {
            assert_eq!(session.open(name.into()).await.unwrap(), contents.len() as u64);
            for (offset, piece) in (0..).step_by(1 << 20).zip(contents.chunks(1 << 20)) {
                assert!(session.read(offset, piece.len()).await.unwrap() == piece, "{name}");
            }
        }
        self.assert_marks().await;
        let report = session.check(false).await.unwrap();
        assert!(report.sound, "{report:?}");
    }

    async fn assert_marks(&self) {
        let stack = self.cluster.stack(1).unwrap();
        stack.pages.checkpoint().await.unwrap();
        let pages = stack.group.open_file(DATA_FILE).await.unwrap();
        let witness = stack.group.open_file(WITNESS_FILE).await.unwrap();
        let bytes = pages.read(0, pages.size() as usize, Priority::Read).await.unwrap();
        let mark = |page: &[u8]| [&page[16..24], &page[..4]].concat().try_into().unwrap();
        let marks: Vec<[u8; 12]> = bytes.chunks(BLOCK_SIZE).map(mark).collect();
        let has = |&(page, version): &(usize, u64)| number_at(&marks[page], 0) >= version;
        assert!(self.logged.iter().all(has), "a page lacks what was logged");
        assert!(marks[339..].iter().any(|mark| *mark != [0; 12]), "one old sheet has all marks");
        for (number, marks) in (0..).zip(marks.chunks(SHEET_PAGES as usize)) {
            let heard = witness.read_editions(number..number + 1, Priority::Read).await.unwrap();
            assert!(heard[0].newest.parts == sheet_of_marks(marks).parts, "a mark is wrong");
        }
    }
}

/// Of each copy of a block.
fn places(old: &OldGroup, extents: &ExtentMap, block: u64) -> Vec<Place> {
    let (index, within) = (block * BLOCK / old.extent_size, block * BLOCK % old.extent_size);
    let offset = |extent| RESERVED_BYTES + u64::from(extent) * old.extent_size + within;
    extents.copies(index).iter().map(|copy| (copy.disk.0, offset(copy.extent))).collect()
}

fn places_in(old: &OldGroup, file: &str, block: u64) -> Vec<Place> {
    places(old, &old.catalog.named(file).unwrap().extents, block)
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Kill,
    PowerCut,
    PowerCutOfOneDisk,
}

/// Has `fault` follow the so manyth write from now, and returns how many are left until then.
fn arm(cluster: &SimulatedCluster, writes: u64, fault: Fault) -> Arc<Mutex<u64>> {
    let (left, disks) = (Arc::new(Mutex::new(writes)), cluster.disks());
    let (counter, command) = (left.clone(), cluster.world.process("upgrade"));
    let one = cluster.world.choose(&disks).clone();
    cluster.world.observe(move |_, write: &BlocksWritten| {
        // A server keeps a pulse there, whatever else goes on.
        if (RESERVED_BYTES / 2..RESERVED_BYTES).contains(&write.offset) {
            return;
        }
        let mut left = counter.lock();
        let is_due = *left == 1;
        *left = left.saturating_sub(1);
        drop(left);
        match fault {
            _ if !is_due => {}
            Fault::Kill => command.kill(),
            Fault::PowerCut => disks.iter().chain([&command]).for_each(|it| it.cut_power()),
            Fault::PowerCutOfOneDisk => one.cut_power(),
        }
    });
    left
}

/// Each seed fails at one write to one of the `images`. Together they take every pair of the two, since their
/// numbers have no common factor.
fn fail_at_every_write(fault: Fault, images: &'static [Image]) {
    const WRITES_MAX: u64 = 201;
    simulate(0..WRITES_MAX * images.len() as u64, |world| async move {
        let (image, write) =
            (&images[world.seed() as usize % images.len()], 1 + world.seed() % WRITES_MAX);
        let (rig, old) = Rig::start_from(&world, image).await;
        let left = arm(&rig.cluster, write, fault);
        let first = rig.upgrade().await;
        if std::mem::take(&mut *left.lock()) > 0 {
            return assert_eq!(first.unwrap().unwrap(), Outcome::Upgraded);
        }
        assert!(write < WRITES_MAX, "the upgrade has writes that no seed fails at");
        rig.cluster.disks().iter().for_each(|disk| disk.revive());
        let second = rig.upgrade().await.unwrap();
        rig.assert_old_files_are_untouched(&old);
        match second {
            // Only the old release can show that the disk has lost nothing.
            Err(Error::DiskBehind(_)) if fault == Fault::PowerCutOfOneDisk => {
                assert!(!matches!(first, Some(Ok(_))));
            }
            Err(error) => panic!("{error}"),
            Ok(_) => rig.assert_whole().await,
        }
    });
}

#[test]
fn an_upgrade_can_be_killed_at_every_write() {
    fail_at_every_write(Fault::Kill, &*IMAGES);
}

#[test]
fn the_power_can_be_cut_at_every_write_of_an_upgrade() {
    fail_at_every_write(Fault::PowerCut, &*IMAGES);
}

#[test]
fn a_disk_can_fail_at_every_write_of_an_upgrade() {
    fail_at_every_write(Fault::PowerCutOfOneDisk, &*IMAGES);
}

#[test]
fn an_upgrade_that_carries_logs_can_be_killed_at_every_write() {
    fail_at_every_write(Fault::Kill, std::slice::from_ref(&KILLED));
}

#[test]
fn the_power_can_be_cut_at_every_write_of_an_upgrade_that_carries_logs() {
    fail_at_every_write(Fault::PowerCut, std::slice::from_ref(&KILLED));
}

#[test]
fn a_disk_can_fail_at_every_write_of_an_upgrade_that_carries_logs() {
    fail_at_every_write(Fault::PowerCutOfOneDisk, std::slice::from_ref(&KILLED));
}

/// The power fails at once, and then one vote disk loses all that it has.
async fn upgrade_with_logs_to_carry(world: World) {
    let (rig, _) = Rig::start_from(&world, &KILLED).await;
    assert_eq!(rig.upgrade().await.unwrap().unwrap(), Outcome::Upgraded);
    rig.cluster.disks().iter().for_each(|disk| disk.cut_power());
    rig.cluster.drive(1 + world.seed() as u16 % 5).wipe();
    rig.cluster.disks().iter().for_each(|disk| disk.revive());
    rig.assert_whole().await;
}

#[test]
fn logs_that_were_carried_are_recovered_without_any_one_disk() {
    simulate(0..5, upgrade_with_logs_to_carry);
    catch_bug_by(
        Bug("UpgradeDropsLogs"),
        &["lacks what was logged"],
        0..5,
        upgrade_with_logs_to_carry,
    );
}

/// Returns the place of one copy of a log's last block.
async fn start_after_kills(world: &World) -> (Rig, Place) {
    let (rig, old) = Rig::start_from(world, &KILLED).await;
    let ring = old.catalog.named("db/redo-1").unwrap();
    let copy = |block| places(&old, &ring.extents, block)[world.seed() as usize % 2];
    let logged = (0..ring.size / BLOCK).map(copy).filter(|&it| rig.peek(it)[4] == b'L');
    let last = logged.max_by_key(|&it| number_at(&rig.peek(it), 16)).unwrap();
    (rig, last)
}

#[test]
fn a_last_write_that_has_missed_one_copy_is_carried() {
    simulate(0..2, async |world| {
        let (rig, last) = start_after_kills(&world).await;
        rig.forge(last, |block| block[4] = b'F');
        assert_eq!(rig.upgrade().await.unwrap().unwrap(), Outcome::Upgraded);
        rig.assert_whole().await;
    });
}

#[test]
fn a_log_whose_last_block_has_rotted_on_one_copy_is_left_to_the_old_release() {
    simulate(2..4, async |world| {
        let (rig, last) = start_after_kills(&world).await;
        rig.cluster.drive(last.0).corrupt(last.1);
        assert!(matches!(rig.upgrade().await, Some(Err(Error::NotClean(_)))));
    });
}

/// One disk has dropped every write of marks and checksums, and its other small files have rotted.
async fn upgrade_beside_a_bad_disk(world: World) {
    let (rig, old) = Rig::start(&world).await;
    let (bad, _) = *world.choose(&places_in(&old, "db/witness", 0));
    let on_bad = |places: Vec<Place>| places.into_iter().find(|(disk, _)| *disk == bad);
    for file in old.catalog.files().filter(|it| it.options.vouches && it.extents.len() > 0) {
        let all = (0..8).filter_map(|block| on_bad(places(&old, &file.extents, block)));
        for place in all.filter(|&place| number_at(&rig.peek(place), 16) > 0) {
            rig.forge(place, |block| block[16..].fill(0));
        }
    }
    let half = old.metadata.len() * old.extent_size / BLOCK / 2;
    let metadata = [0, 1, half, half + 1].map(|block| places(&old, &old.metadata, block));
    let rings = [0, 1].map(|block| places_in(&old, "db/redo-1", block));
    for (_, offset) in metadata.into_iter().chain(rings).filter_map(on_bad) {
        let drive = rig.cluster.drive(bad);
        if world.chance(0.5) { drive.corrupt(offset) } else { drive.spoil_sector(offset) }
    }
    assert_eq!(rig.upgrade().await.unwrap().unwrap(), Outcome::Upgraded);
    rig.assert_whole().await;
}

#[test]
fn one_bad_disk_changes_nothing() {
    simulate(0..16, upgrade_beside_a_bad_disk);
    catch_bug_by(
        Bug("UpgradeBelievesOneCopy"),
        &["page 0 has no sound copy"],
        0..32,
        upgrade_beside_a_bad_disk,
    );
}

/// Each instance seems to have stopped cleanly, but one more block of its log lies in a hedge log.
async fn upgrade_with_a_commit_in_a_hedge_log(world: World) {
    let (rig, old) = Rig::start(&world).await;
    for node in [1, 2] {
        let (ring, hedge_logs) = (format!("db/redo-{node}"), format!("db/sidings-{node}"));
        let [directory, cut] = [0, 1].map(|block| rig.peek(places_in(&old, &ring, block)[0]));
        let (directory, _) = codec::decode_prefix::<logs::Directory>(&directory[24..]).unwrap();
        let cut = (number_at(&cut, 8), number_at(&cut, 16));
        let Some((life, start)) = directory.open_log(cut) else { continue };
        let next = start.div_ceil(BLOCK);
        let length = old.catalog.named(&hedge_logs).unwrap().size / BLOCK / 2;
        let copies = places_in(&old, &hedge_logs, world.random_in(0..2) * length + next % length);
        rig.forge(*world.choose(&copies), |block| {
            let header = [&[b'L', 5, node, 0][..], &life.to_le_bytes(), &next.to_le_bytes()];
            block[4..24].copy_from_slice(&header.concat());
        });
    }
    assert!(matches!(rig.upgrade().await, Some(Err(Error::NotClean(_)))));
}

#[test]
fn a_commit_that_is_only_in_a_hedge_log_is_not_dropped() {
    simulate(0..8, upgrade_with_a_commit_in_a_hedge_log);
    catch_bug_by(
        Bug("UpgradeIgnoresHedgeLogs"),
        &["NotClean"],
        0..8,
        upgrade_with_a_commit_in_a_hedge_log,
    );
}

#[test]
fn what_has_one_sound_copy_is_left_for_the_old_release_to_repair() {
    simulate(0..4, async |world| {
        let (rig, old) = Rig::start(&world).await;
        let sums = old.catalog.sums_of(old.catalog.named("sparse").unwrap()).unwrap();
        for (file, block) in
            [("db/witness", 1), (&sums.name, 0), ("db/redo-1", 0), ("db/redo-2", 1)]
        {
            rig.reset();
            for (disk, offset) in places_in(&old, file, block).into_iter().skip(1) {
                rig.cluster.drive(disk).corrupt(offset);
            }
            assert!(matches!(rig.upgrade().await, Some(Err(Error::Damaged(_)))), "{file}");
        }
    });
}

/// The lone copy has dropped its last write, and the others have caught up from it.
async fn upgrade_after_a_lone_copy_dropped_a_write(world: World) {
    let (rig, old) = Rig::start_from(&world, &LONE_COPY).await;
    let ring = old.catalog.named(&format!("db/redo-{}", 1 + world.seed() / 3 % 2)).unwrap();
    let first_copy = |extents, block| rig.peek(places(&old, extents, block)[0]);
    let overwrite = |extents, block, with: &[u8]| {
        places(&old, extents, block).into_iter().for_each(|place| rig.poke(place, with));
    };
    match world.seed() % 3 {
        0 => {
            let mut blocks = 0..ring.size / BLOCK;
            let last = blocks.rfind(|&it| first_copy(&ring.extents, it)[4] == b'L').unwrap();
            overwrite(&ring.extents, last, &first_copy(&ring.extents, last + 1));
        }
        1 => {
            for place in places(&old, &ring.extents, 0) {
                // As it was made: of an earlier order, and with no log.
                rig.forge(place, |directory| directory[8..].fill(0));
            }
        }
        _ => {
            let header = |block| first_copy(&old.metadata, block);
            let is_frame = |&block: &u64| {
                let header = header(block);
                let checksum = crc32c::crc32c_append(old.salt, &header[4..20]);
                number_at(&header, 0) as u32 == checksum && number_at(&header, 12) as u32 > 0
            };
            let frames = (0..old.metadata.len() * old.extent_size / BLOCK).filter(is_frame);
            let last = frames.max_by_key(|&block| number_at(&header(block), 4)).unwrap();
            // That is a checkpoint, which now passes for the first.
            let mut frame = header(last).to_vec();
            frame[4..12].fill(0);
            let checksum = crc32c::crc32c_append(old.salt, &frame[4..20]);
            frame[..4].copy_from_slice(&checksum.to_le_bytes());
            overwrite(&old.metadata, last, &frame);
        }
    }
    let outcome = rig.upgrade().await;
    assert!(matches!(outcome, Some(Err(Error::NotClean(_)))), "a loss went unnoticed: {outcome:?}");
}

#[test]
fn a_write_that_a_lone_copy_dropped_is_noticed() {
    let run = upgrade_after_a_lone_copy_dropped_a_write;
    simulate(0..6, run);
    for seed in 0..6 {
        catch_bug_by(Bug("UpgradeIgnoresNotes"), &["unnoticed: Some(Ok("], seed..seed + 1, run);
    }
}

#[test]
fn a_lone_copy_that_dropped_nothing_is_upgraded() {
    simulate(0..1, async |world| {
        assert_eq!(
            Rig::new(&world, &LONE_COPY).upgrade().await.unwrap().unwrap(),
            Outcome::Upgraded
        );
    });
}

#[test]
fn a_commit_that_may_be_set_aside_or_rotten_is_left_to_the_old_release() {
    simulate(0..2, async |world| {
        let (rig, old) = Rig::start_from(&world, &LONE_COPY).await;
        let block = |number: u64| places_in(&old, "db/redo-1", 2 + number)[0];
        let end = (0..).find(|&number| rig.peek(block(number))[4] != b'L').unwrap();
        if world.seed() % 2 == 0 {
            rig.poke(block(end), &rig.peek(block(end - 1)));
            rig.forge(block(end), |it| it[16..24].copy_from_slice(&end.to_le_bytes()));
            let mut set_aside = rig.peek(block(end)).to_vec();
            set_aside[..4].iter_mut().for_each(|byte| *byte = !*byte);
            rig.poke(block(end), &set_aside);
        } else {
            let length = old.catalog.named("db/sidings-1").unwrap().size / BLOCK / 2;
            for (disk, offset) in places_in(&old, "db/sidings-1", end % length) {
                rig.cluster.drive(disk).corrupt(offset);
            }
        }
        assert!(matches!(rig.upgrade().await, Some(Err(Error::NotClean(_)))));
    });
}

#[test]
fn an_upgrade_from_0_2_survives_each_fault_at_every_write() {
    const WRITES_MAX: u64 = 64;
    const UNHARMED: &str = "test: the upgrade ended before its fault";
    let coverage = simulate(0..3 * WRITES_MAX, async |world| {
        let faults = [Fault::Kill, Fault::PowerCut, Fault::PowerCutOfOneDisk];
        let (rig, fault) = (Rig::new(&world, &KILLED_0_2), faults[world.seed() as usize % 3]);
        let left = arm(&rig.cluster, 1 + world.seed() / 3 % WRITES_MAX, fault);
        let first = rig.upgrade().await;
        if std::mem::take(&mut *left.lock()) > 0 {
            assert_eq!(first.unwrap().unwrap(), Outcome::Upgraded);
            return world.runtime().probe(UNHARMED);
        }
        rig.cluster.disks().iter().for_each(|disk| disk.revive());
        rig.upgrade().await.unwrap().unwrap();
        rig.assert_whole().await;
    });
    coverage.assert_reached(&[UNHARMED]);
}
