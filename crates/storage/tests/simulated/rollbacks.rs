//! Disks that go back in time at the worst moment, and disks that need not be compared in full.

use std::time::Duration;

use conclave_cluster::{Change, DiskState};
use conclave_disk::Event;
use conclave_simulator::{Probe, simulate};
use conclave_storage::Options;
use conclave_types::DiskId;

use crate::mirrors::{assert_filled, cluster_with_file, fill, first_mirrors, until_state};
use crate::*;

const IN_FULL: &str = "storage: a disk was compared in full";

#[test]
fn a_plain_write_is_not_acknowledged_by_a_stamp_that_came_after_a_rollback() {
    simulate(0..8, |world| async move {
        let (cluster, _) = cluster_with_file(&world, Options::plain()).await;
        let pair = first_mirrors(&cluster).await;
        let (drive, disks) = (cluster.drive(pair[0]), pair.map(|disk| cluster.disk(disk)));
        let (mut old, mut copies_written) = (Some(drive.snapshot()), 0);
        world.observe(move |_, probe: &Probe| {
            copies_written += u32::from(probe.0 == "storage: step one copy written");
            if let Some(old) = old.take_if(|_| copies_written == 2) {
                disks.iter().for_each(Process::kill);
                drive.restore(old);
            }
        });
        let (writer, file) = (cluster.next_life(3).await, cluster.file(3, "file").await);
        let write = writer.run(async move { file.write(0, block_of(2), Priority::Read).await });
        let heal = async {
            world.sleep(Duration::from_millis(200)).await;
            world.heal();
        };
        let (outcome, ()) = world.within(PATIENCE, async { tokio::join!(write, heal) }).await;
        world.sleep(Duration::from_secs(5)).await;
        let value = read_block(&cluster.file(1, "file").await, 0).await;
        assert!(value == 2 || outcome != Some(Ok(())), "an acknowledged write was lost");
        assert_sound(&cluster).await;
    });
}

#[test]
fn a_disk_that_left_while_a_stamp_was_raised_must_still_return_with_that_stamp() {
    simulate(0..24, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let (disk, group) = (DiskId(4), cluster.group(1).await);
        let judge = cluster.next_life(2).await.membership;
        group.raise_stamp().await.unwrap();
        let old = cluster.drive(disk.0).snapshot();
        fill(&file, 2).await;

        let boot = judge.view().disks[&disk].boot;
        // The judge is paused once its verdict is fixed, so that it cannot know of the stamp.
        world.observe(|origin, probe: &Probe| {
            if probe.0 == "cluster: step decided" && origin.process.starts() == 1 {
                origin.process.pause();
            }
        });
        let stamp = async {
            world.until(PATIENCE, || !cluster.node(2).is_running()).await;
            group.raise_stamp().await.unwrap();
            cluster.node(2).resume();
        };
        let verdict = judge.propose(Change::DiskFailed { disk, boot });
        tokio::join!(verdict, stamp).0.unwrap();
        cluster.disk(disk.0).kill();
        cluster.drive(disk.0).restore(old);
        let keep_healing = async {
            loop {
                world.heal();
                world.sleep(Duration::from_millis(50)).await;
            }
        };
        tokio::select! {
            biased;
            () = assert_sound(&cluster) => {}
            () = keep_healing => {}
        }
        assert_filled(&file, 2).await;
    });
}

#[test]
fn a_disk_whose_contents_are_replaced_under_its_running_server_is_given_up() {
    simulate(0..8, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let disk = 1 + world.seed() as u16 % 4;
        let old = cluster.drive(disk).snapshot();
        fill(&file, 2).await;
        cluster.group(1).await.raise_stamp().await.unwrap();
        match world.seed() / 4 % 2 {
            0 => cluster.drive(disk).restore(old),
            _ => cluster.drive(disk).wipe(),
        }
        // The next stamp must not make the old contents pass for current ones.
        if world.chance(0.5) {
            cluster.group(1).await.raise_stamp().await.unwrap();
        } else {
            world.sleep(Duration::from_secs(1)).await;
        }
        assert!(read_all(&file).await.chunks(BLOCK_SIZE).all(|block| value_of(block) == 2));
        cluster.disk(disk).restart();
        world.sleep(Duration::from_secs(1)).await;
        assert_sound(&cluster).await;
        assert_filled(&file, 2).await;
    });
}

/// Three disks of four cannot show that they are current if the one that is late has a vote.
fn start_without(cluster: &Cluster, late: &Process) {
    if *late != cluster.disk(4) {
        cluster.give_up_missing_disks(1);
    }
}

#[test]
fn a_disk_that_is_late_at_a_cold_start_is_compared_only_where_it_was_written() {
    simulate(0..8, |world| async move {
        let (cluster, _) = cluster_with_file(&world, Options::database()).await;
        let late = cluster.disk(1 + world.seed() as u16 % 4);
        cluster.stop_everything();
        let others = [cluster.nodes(), cluster.disks()].concat();
        others.iter().filter(|process| **process != late).for_each(Process::revive);
        start_without(&cluster, &late);
        world.within(PATIENCE, cluster.members(1..=3)).await;
        let file = cluster.file(2, "file").await;
        fill(&file, 2).await;
        world.heal();
        assert_sound(&cluster).await;
        assert_filled(&file, 2).await;
        assert_eq!(world.probe_count(IN_FULL), 0);
    });
}

#[test]
fn a_disk_that_was_away_before_a_cold_start_gets_what_the_dead_members_wrote() {
    simulate(0..4, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let disk = 1 + world.seed() as u16 % 4;
        cluster.disk(disk).kill();
        fill(&file, 2).await;
        cluster.stop_everything();
        world.heal();
        assert_sound(&cluster).await;
        assert_filled(&cluster.file(1, "file").await, 2).await;
    });
}

#[test]
fn a_record_that_reached_only_a_late_disk_never_takes_effect_afterwards() {
    simulate(0..8, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = Cluster::small(&world, 2, 4).await;
        let drives: Vec<_> = (1..=4).map(|disk| cluster.drive(disk)).collect();
        let (everyone, copies) =
            ([cluster.nodes(), cluster.disks()].concat(), conclave_runtime::Watched::default());
        let found: conclave_runtime::Watched<Vec<(DiskId, u64)>> = copies.clone();
        world.observe(move |_, event: &Event| {
            if let Event::Written { disk, offset, data: Some(data), .. } = event
                && data.windows(5).any(|name| name == b"stray")
            {
                found.update(|found| found.push((*disk, RESERVED_BYTES + offset)));
                if found.read(Vec::len) == 3 {
                    everyone.iter().for_each(Process::kill);
                }
            }
        });
        let life = cluster.next_life(1).await;
        let group = life.layers.clone();
        life.run(async move { group.create("stray", BLOCK, Options::plain()).await }).await;
        let mut copies = copies.get();
        let (late, _) = copies.remove(world.seed() as usize % 3);
        for (disk, offset) in copies {
            // It gets back the filler that it held before, like the place after it.
            let drive = &drives[usize::from(disk.0) - 1];
            drive.poke(offset, &drive.peek(offset + BLOCK, BLOCK_SIZE));
        }

        let others = [cluster.nodes(), cluster.disks()].concat();
        others.iter().filter(|it| **it != cluster.disk(late.0)).for_each(Process::revive);
        start_without(&cluster, &cluster.disk(late.0));
        assert_eq!(world.within(PATIENCE, cluster.group(1)).await.list().await.unwrap(), []);
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.group(1).await.list().await.unwrap(), []);
    });
}

#[test]
fn a_disk_that_dies_just_after_a_member_is_compared_in_full_only_if_it_lacks_its_writes() {
    simulate(0..8, |world| async move {
        let (cluster, file) = cluster_with_file(&world, Options::database()).await;
        let (disk, is_old) = (1 + world.seed() as u16 % 4, world.seed() / 4 % 2 == 1);
        let old = cluster.drive(disk).snapshot();
        fill(&cluster.file(3, "file").await, 2).await;
        cluster.node(3).kill();
        let membership = cluster.next_life(1).await.membership;
        membership.view_after(membership.view().epoch).await.unwrap();
        cluster.disk(disk).kill();
        if is_old {
            cluster.drive(disk).restore(old);
        }
        until_state(&cluster, disk, DiskState::Offline, PATIENCE).await;
        world.heal();
        assert_sound(&cluster).await;
        assert_filled(&file, 2).await;
        assert_eq!(world.probe_count(IN_FULL) > 0, is_old);
    });
}

/// Every member in turn writes a block of its own and is restarted.
#[test]
fn a_disk_that_is_away_while_members_leave_or_die_is_not_compared_in_full() {
    simulate(0..24, |world| async move {
        let (cluster, _) = cluster_with_file(&world, Options::database()).await;
        let (away, dies) = (first_mirrors(&cluster).await[0], world.seed() as u16 % 6);
        world.sleep(Duration::from_secs(5)).await;
        cluster.disk(away).kill();
        for node in 1..=3 {
            let (life, file) = (cluster.next_life(node).await, cluster.file(node, "file").await);
            write_block(&file, node.into(), 2).await;
            if node != dies {
                life.layers.hand_over().await.unwrap();
                let (runtime, late) = (world.runtime(), write_block(&file, 0, 3));
                let late = runtime.timeout(Duration::from_millis(50), late).await;
                assert!(late.is_err(), "a write began that no bequest covers");
                life.membership.leave().await;
            }
            cluster.node(node).restart();
            world.sleep(Duration::from_secs(3)).await;
        }
        cluster.disk(away).restart();
        world.sleep(Duration::from_secs(1)).await;
        assert_sound(&cluster).await;
        let copies = cluster
            .file(1, "file")
            .await
            .read_copies(0, 4 * BLOCK_SIZE, Priority::Read)
            .await
            .unwrap();
        assert!(copies.agree());
        assert_eq!(
            Vec::from_iter(copies.current[0].chunks(BLOCK_SIZE).map(value_of)),
            [1, 2, 2, 2]
        );
        assert_eq!(world.probe_count(IN_FULL), 0);
    });
}

#[test]
fn a_handover_does_not_speak_for_a_member_that_died_after_it_was_made() {
    simulate(0..4, |world| async move {
        let (cluster, _) = cluster_with_file(&world, Options::database()).await;
        let (away, control) = (first_mirrors(&cluster).await[0], cluster.control().await);
        let [dies, heir] = [0, 1].map(|it| (control + it) % 3 + 1);
        world.sleep(Duration::from_secs(5)).await;
        cluster.disk(away).kill();
        write_block(&cluster.file(dies, "file").await, 0, 2).await;
        let life = cluster.next_life(control).await;
        life.layers.hand_over().await.unwrap();
        cluster.node(dies).kill();
        cluster.members([control.min(heir), control.max(heir)]).await;
        life.membership.leave().await;
        world.heal();
        assert_sound(&cluster).await;
        let file = cluster.file(heir, "file").await;
        assert!(file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap().agree());
    });
}

/// No mirror has kept running, so only the stamp can tell.
#[test]
fn a_plain_or_stamped_write_outlasts_a_power_cut_after_which_one_disk_has_gone_back_a_moment() {
    simulate(0..8, |world| async move {
        let is_plain = world.seed() % 2 == 0;
        let options = if is_plain { Options::plain() } else { Options::database() };
        let (cluster, file, copies) = crate::rot::prepare(&world, options).await;
        let drive = cluster.drive(copies[world.seed() as usize / 2 % 2].0);
        let old = drive.snapshot();
        write_block(&file, 0, 2).await;
        if !is_plain {
            cluster.group(1).await.raise_stamp().await.unwrap();
        }
        copies.iter().for_each(|(disk, _)| cluster.disk(*disk).cut_power());
        drive.restore(old);
        world.heal();
        world.sleep(Duration::from_secs(5)).await;
        world.within(PATIENCE, cluster.whole()).await;
        let file = cluster.group(2).await.open_file("file").await.unwrap();
        let found = file.read_copies(0, BLOCK_SIZE, Priority::Read).await.unwrap();
        assert!(found.agree() && found.current[0] == block_of(2));
    });
}

/// One of the last two online copies of the metadata loses all that came after its last stamp.
#[test]
fn a_growth_that_any_member_has_seen_is_never_undone() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::start(&world, one_pair(), testing::settings()).await;
        let group = cluster.group(1).await;
        group.create("file", 1 << 20, Options::database()).await.unwrap();
        let (file, drive) = (cluster.file(2, "file").await, cluster.drive(1));
        cluster.disk(2).kill();
        until_state(&cluster, 2, DiskState::Offline, PATIENCE).await;
        let founded = cluster.next_life(1).await.membership.view().founded;
        let (image, live) = (world.drive("an image"), drive.clone());
        let (old, mut is_taken) = (image.clone(), false);
        old.restore(live.snapshot());
        world.observe(move |_, Probe(name)| {
            if *name == "storage: step logged" && !std::mem::replace(&mut is_taken, true) {
                old.poke(0, &live.peek(0, RESERVED_BYTES as usize));
            }
        });
        world.runtime().spawn(async move { drop(group.extend("file", 2 << 20).await) });
        while file.size() < 2 << 20 {
            world.sleep(Duration::from_micros(10)).await;
        }
        cluster.disk(1).kill();
        let right = drive.snapshot();
        drive.restore(image.snapshot());
        cluster.disk(1).restart();
        world.sleep(Duration::from_secs(10)).await;
        let is_taken_back = |life: Life| life.membership.view().founded > founded;
        if !cluster.life(1).is_some_and(is_taken_back) {
            cluster.disk(1).kill();
            drive.restore(right);
        }
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        assert_eq!(cluster.file(2, "file").await.size(), 2 << 20, "the growth is lost");
    });
}
