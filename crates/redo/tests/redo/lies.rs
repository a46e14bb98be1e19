//! One failure group drops writes, beside faults that show. Each shortcut loses a commit in one of these scenes.

use conclave_cluster::{DiskWait, Need};
use conclave_runtime::Bug;
use conclave_simulator::{NetworkPath, Outcome, World, catch_bug_by, simulate};
use conclave_types::DiskId;

use crate::scene::{CUT_MARK, DIRECTORY, GARBAGE, Scene, ZEROS};
use crate::{SECOND, commit, restart};

fn holds_unless<F: Future<Output = ()>>(bugs: &[Bug], scene: impl Fn(World) -> F + Sync) {
    simulate(0..4, &scene);
    bugs.iter().for_each(|&bug| drop(catch_bug_by(bug, &["the outcome is"], 0..4, &scene)));
}

#[test]
fn a_dropped_commit_is_recovered_beside_a_rotten_copy_while_a_third_is_away() {
    simulate(0..8, |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        scene.stop(&[3]).await;
        let last = scene.commit(b"a payment").await;
        scene.drop_write(1, last);
        scene.cluster.drive(2).corrupt(scene.offset(2, last));
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn so_it_is_in_two_failure_groups_while_none_is_away() {
    simulate(0..8, |world| async move {
        let mut scene = Scene::with(&world, [3, 5][world.seed() as usize % 2], 2, 1 << 20).await;
        let last = scene.commit(b"a payment").await;
        scene.drop_write(1, last);
        scene.cluster.drive(2).corrupt(scene.offset(2, last));
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn on_three_vote_slots_it_waits_for_a_third_that_is_away_and_is_then_an_error_until_it_is_given_up()
{
    holds_unless(&[Bug("SealerTrustsEveryDisk"), Bug("DamageDenies")], |world| async move {
        let mut scene = Scene::set(&world, 3).await;
        scene.stop(&[3]).await;
        let last = scene.commit(b"a payment").await;
        scene.drop_write(1, last);
        scene.cluster.drive(2).corrupt(scene.offset(2, last));
        scene.kill_writer().await;
        scene.expect(Outcome::Stops).await;
        let waits = scene.cluster.next_life(1).await.membership.disk_waits();
        assert_eq!(waits, [DiskWait { need: Need::SoundLog, disks: vec![DiskId(3)] }]);

        scene.bring_back(&[3]).await;
        scene.expect(Outcome::Stops).await;
        scene.restart_everything().await;
        scene.expect(Outcome::Stops).await;
        scene.give_up().await;
        assert_eq!(scene.recover().await, Some(Ok(scene.written[..1].to_vec())));
    });
}

/// Nothing is lost, but the disks say just what they do in the test above.
#[test]
#[should_panic(expected = "the outcome is Stops")]
fn known_issue_a_log_on_three_vote_slots_outlasts_a_dropped_filler_while_one_is_away() {
    simulate(0..1, |world| async move {
        let mut scene = Scene::set(&world, 3).await;
        scene.stop(&[3]).await;
        let last = scene.commit(b"a payment").await;
        scene.poke(2, scene.after(last), &ZEROS);
        scene.kill_writer().await;
        scene.bring_back(&[3]).await;
        scene.expect(Outcome::Whole).await;
    });
}

/// So no rule can serve in the one history without losing a commit in the other.
#[test]
fn a_dropped_filler_and_a_lost_commit_leave_the_same_bytes_on_all_three_vote_slots() {
    simulate(0..2, |world| async move {
        let mut scene = Scene::set(&world, 3).await;
        scene.stop(&[3]).await;
        let last = scene.commit(b"a payment").await;
        let (next, images) =
            (scene.after(last), |scene: &Scene| [1, 2, 3].map(|disk| scene.image(disk)));
        scene.poke(2, next, &ZEROS);
        let without_the_filler = images(&scene);

        assert_eq!(scene.commit(b"another").await, next);
        scene.drop_write(1, next);
        scene.poke(2, next, &ZEROS);
        assert!(images(&scene) == without_the_filler);
        scene.kill_writer().await;
        scene.expect(Outcome::Stops).await;
    });
}

#[test]
fn a_dropped_commit_is_not_missed_after_a_restart_beside_blank_disks() {
    simulate(0..8, |world| async move {
        let (vote_slots, blank, outcome) = [
            (3, &[2][..], Outcome::Whole),
            (3, &[2, 3], Outcome::Stops),
            (5, &[2, 3], Outcome::Whole),
            (5, &[2, 3, 4, 5], Outcome::Stops),
        ][world.seed() as usize % 4];
        let mut scene = Scene::set(&world, vote_slots).await;
        let last = scene.commit(b"a payment").await;
        scene.kill_writer().await;
        scene.drop_write(1, last);
        for &disk in blank {
            (0..scene.blocks).for_each(|block| scene.poke(disk, block, &ZEROS));
        }
        scene.restart_everything().await;
        scene.expect(outcome).await;
    });
}

#[test]
fn three_of_five_disks_that_are_online_are_no_quorum() {
    holds_unless(&[Bug("AnyThreeMakeAQuorum")], |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        let (cluster, redo) = (scene.cluster.clone(), scene.writer().await);
        (4..=5).for_each(|disk| {
            world.cut_path(&cluster.node(2), &cluster.disk(disk), NetworkPath::DiskData)
        });
        let told = world.runtime().timeout(SECOND / 10, commit(&redo, b"a payment")).await;
        scene.written.extend(told.map(|position| (position.unwrap(), b"a payment".to_vec())));
        cluster.node(2).cut_power();
        scene.kill_writer().await;
        let last = scene.last_block();
        scene.drop_write(1, last);
        (2..=3).for_each(|disk| scene.poke(disk, last, &GARBAGE));
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn disks_that_were_away_for_a_commit_cannot_outvote_it() {
    holds_unless(&[Bug("SealerForgetsAbsences")], |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        scene.stop(&[4, 5]).await;
        let last = scene.commit(b"a payment").await;
        scene.kill_writer().await;
        scene.bring_back(&[4, 5]).await;
        scene.drop_write(1, last);
        (2..=3).for_each(|disk| scene.poke(disk, last, &GARBAGE));
        scene.expect(Outcome::Stops).await;
    });
}

/// Disk 3 has missed the fillers at the log's end, and no vote slot is as it was.
#[test]
fn disks_that_only_come_and_go_never_need_the_operator() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::with(&world, 3, u16::MAX, 256 << 10).await;
        scene.stop(&[3]).await;
        while scene.peek(3, scene.last_block() + 1)[..] != ZEROS {
            scene.commit(b"a payment").await;
        }
        scene.kill_writer().await;
        scene.bring_back(&[3]).await;
        scene.stop(&[2]).await;
        scene.bring_back(&[2]).await;
        scene.expect(Outcome::Whole).await;
    });
}

/// Disk 5 stands still while the log passes its fillers, or it does not. Either way it must be able to deny.
#[test]
fn a_log_waits_for_no_late_fillers_and_is_sealed_by_any_three_disks() {
    holds_unless(&[Bug("FillersAtFour")], |world| async move {
        world.configure(|settings| settings.buggify = false);
        let mut scene = Scene::with(&world, 5, u16::MAX, 40 << 20).await;
        if world.seed() % 2 == 1 {
            let redo = scene.writer().await;
            let record =
                Vec::from_iter((0..6 << 17).flat_map(|_| world.runtime().random().to_le_bytes()));
            scene.cluster.disk(5).pause();
            let end = world.within(SECOND / 5, commit(&redo, &record)).await.unwrap();
            scene.written.push((end, record));
            scene.cluster.node(2).cut_power();
            scene.cluster.disk(5).resume();
        }
        scene.kill_writer().await;
        let is_unfilled = scene.peek(5, scene.last_block() + 1)[..] == ZEROS;
        assert!(is_unfilled || world.seed() % 2 == 0, "the log has not passed the fillers");
        scene.stop(&[1, 2]).await;
        scene.expect(Outcome::Whole).await;
    });
}

/// Without the empty block, all five would have to be tried as absent.
#[test]
fn an_idle_log_outlasts_two_faults_after_every_disk_has_been_restarted() {
    simulate(0..4, |world| async move {
        let scene = Scene::set(&world, 5).await;
        for disk in 1..=5 {
            scene.stop(&[disk]).await;
            scene.bring_back(&[disk]).await;
        }
        world.sleep(SECOND).await;
        scene.kill_writer().await;
        scene.stop(&[1, 2]).await;
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn a_log_outlives_all_the_disks_that_it_was_written_to() {
    holds_unless(&[Bug("RefillWritesFillers")], |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        scene.commit(b"a payment").await;
        for disk in 1..=5 {
            if world.chance(0.5) {
                scene.move_vote_slot(disk, 10 + disk).await;
            } else {
                scene.writer().await.wait_until_whole().await.unwrap();
                scene.make_blank(disk).await;
            }
        }
        scene.kill_writer().await;
        scene.cluster.node(1).restart();
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn a_vote_slot_that_moves_does_not_take_the_last_copy_of_a_commit_along() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world, 3).await;
        let last = scene.commit(b"a payment").await;
        scene.commit(b"another").await;
        scene.drop_write(1, last);
        scene.poke(3, last, &GARBAGE);
        scene.move_vote_slot(2, 12).await;
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn a_disk_that_stays_away_keeps_its_vote_slot_while_it_has_the_last_copy_of_a_commit() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::set(&world, 3).await;
        let last = scene.commit(b"a payment").await;
        scene.commit(b"another").await;
        scene.stop(&[3]).await;
        scene.drop_write(1, last);
        scene.poke(2, last, &GARBAGE);
        world.sleep(20 * SECOND).await;
        assert!(world.probe_count("redo: a seat that is away may have a block's last copy") > 0);
        scene.bring_back(&[3]).await;
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn a_dropped_write_that_was_never_acknowledged_stops_no_recovery() {
    simulate(0..4, |world| async move {
        let scene = Scene::set(&world, [3, 5][world.seed() as usize % 2]).await;
        let last = write_only_to(&scene, 1).await;
        scene.drop_write(1, last);
        scene.make_blank(2).await;
        assert_eq!(scene.recover().await, Some(Ok(scene.written)));
    });
}

/// The writer dies with a last block that only `disk` has. Returns where that is.
async fn write_only_to(scene: &Scene, disk: u16) -> u64 {
    let (cluster, redo, before) = (&scene.cluster, scene.writer().await, scene.last_block());
    for other in scene.disks().into_iter().filter(|&other| other != disk) {
        cluster.world.cut_path(&cluster.node(2), &cluster.disk(other), NetworkPath::DiskData);
    }
    redo.append(redo.try_reserve(5).unwrap(), b"doubt");
    cluster.world.until(SECOND, || scene.last_block() != before).await;
    cluster.node(2).cut_power();
    scene.kill_writer().await;
    scene.last_block()
}

#[test]
fn a_dropped_filler_stops_no_recovery() {
    simulate(0..8, |world| async move {
        let vote_slots = [3, 5][world.seed() as usize % 2];
        let mut scene = Scene::with(&world, vote_slots, u16::MAX, 128 << 10).await;
        let mut last = scene.last_block();
        // In the second lap it is an earlier block that has turned to zeros.
        for _ in 0..[0, 40][world.seed() as usize / 2 % 2] {
            scene.cut().await;
            last = scene.commit(b"a payment").await;
        }
        scene.kill_writer().await;
        scene.poke(1, scene.after(last), &ZEROS);
        match (vote_slots, world.seed() / 4 % 2) {
            (5, 0) => scene.stop(&[2]).await,
            (5, _) => scene.make_blank(2).await,
            _ => {}
        }
        scene.expect(Outcome::Whole).await;
    });
}

#[test]
fn a_block_that_a_sealer_has_found_on_one_disk_outlives_that_disk() {
    holds_unless(&[Bug("SealerLeavesLoneBlocks")], |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        write_only_to(&scene, 1).await;
        scene.written = scene.recover().await.unwrap().unwrap();
        assert_eq!(scene.written.len(), 2);
        scene.make_blank(1).await;
        scene.expect(Outcome::Whole).await;
    });
}

/// The first sealer cannot read the last block, and dies when only disk 2 has its directory. The second tells
/// what it finds there. Disk 2 then drops that write, and the third sealer can read the block.
#[test]
fn three_sealers_in_turn_tell_one_end() {
    holds_unless(&[Bug("SealerTellsWhatItOnlyRead")], |world| async move {
        let scene = Scene::set(&world, 5).await;
        let last = write_only_to(&scene, 1).await;
        let images = Vec::from_iter((1..=5).map(|disk| scene.image(disk)));
        let put_back = |disk: u16| scene.put_back(disk, &images[usize::from(disk) - 1]);
        scene.poke(1, last, &GARBAGE);
        scene.expect(Outcome::Whole).await;
        scene.cluster.node(1).kill();
        [1, 3, 4, 5].into_iter().for_each(put_back);
        scene.poke(1, last, &GARBAGE);

        scene.cluster.node(1).restart();
        let told = scene.recover().await;
        scene.cluster.node(1).kill();
        scene.poke(1, last, &images[0][last as usize]);
        put_back(2);
        scene.cluster.node(1).restart();
        assert!(scene.recover().await == told, "the outcome is another end");
        assert_eq!(told, Some(Ok(scene.written.clone())));
    });
}

#[test]
fn a_directory_that_has_dropped_a_whole_log_is_not_believed_alone() {
    holds_unless(&[Bug("DirectoryFromOneDisk")], |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        scene.kill_writer().await;
        scene.expect(Outcome::Whole).await;
        let image = scene.image(1);
        scene.cluster.node(2).restart();
        scene.commit(b"a payment").await;
        scene.cluster.nodes().iter().for_each(|node| node.kill());
        scene.put_back(1, &image);
        let (rotten, outcome) =
            [(2..=5, Outcome::Stops), (2..=4, Outcome::Whole)][world.seed() as usize % 2].clone();
        rotten.for_each(|disk| DIRECTORY.for_each(|block| scene.poke(disk, block, &GARBAGE)));
        scene.cluster.node(1).restart();
        scene.expect(outcome).await;
        if outcome == Outcome::Stops {
            scene.give_up().await;
            assert_eq!(scene.recover().await, Some(Ok(scene.written[..1].to_vec())));
        }
    });
}

#[test]
fn a_full_ring_that_has_dropped_its_cut_and_all_since_is_not_taken_for_whole() {
    simulate(0..4, |world| async move {
        let mut scene = Scene::with(&world, 3, u16::MAX, 128 << 10).await;
        while scene.writer().await.try_reserve(9).is_some() {
            scene.commit(b"earlier").await;
        }
        let image = scene.image(1);
        scene.cut().await;
        let last = scene.commit(b"a payment").await;
        scene.kill_writer().await;
        scene.put_back(1, &image);
        let (rotten, outcome) =
            [(2..=3, Outcome::Stops), (2..=2, Outcome::Whole)][world.seed() as usize % 2].clone();
        for disk in rotten {
            CUT_MARK.chain([last]).for_each(|block| scene.poke(disk, block, &GARBAGE));
        }
        scene.expect(outcome).await;
    });
}

#[test]
fn a_disk_that_goes_back_in_a_cold_start_loses_nothing_although_two_others_then_fail() {
    simulate(0..8, |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        let image = scene.image(1);
        // The disk may not even know of the log.
        if world.seed() % 2 == 1 {
            restart(&scene.cluster, 2).await;
        }
        scene.commit(b"a payment").await;
        scene.cut_all_power();
        scene.put_back(1, &image);
        let mut failing = vec![scene.cluster.disk(2), scene.cluster.disk(3)];
        world.observe(move |_, conclave_cluster::Published { .. }| {
            failing.drain(..).for_each(|disk| disk.kill());
        });
        world.heal();
        scene.expect(Outcome::Whole).await;
    });
}

/// It is of a later place or of an earlier one, and lies in the log or just beyond its end.
#[test]
fn a_misplaced_block_is_damage_like_any_other() {
    for (from, to) in [(1, 0), (2, 1), (0, 1), (1, 2), (2, 3)] {
        simulate(0..6, |world| async move {
            let mut scene = Scene::set(&world, [3, 5][world.seed() as usize % 2]).await;
            let first = scene.commit(b"a payment").await;
            for _ in 0..2 {
                scene.commit(b"another").await;
            }
            let disk = 1 + world.seed() as u16 % 3;
            scene.poke(disk, first + to, &scene.peek(disk, first + from));
            scene.kill_writer().await;
            scene.expect(Outcome::Whole).await;
        });
    }
}

/// The two that deny the next block would do, if the sealer knew that the liar is another.
#[test]
#[should_panic(expected = "the outcome is Stops")]
fn known_issue_five_vote_slots_outlast_one_that_has_gone_back_beside_a_blank_and_a_rotten_one() {
    simulate(0..1, |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        let earlier = scene.cluster.drive(3).snapshot();
        scene.commit(b"a payment").await;
        scene.kill_writer().await;
        scene.stop(&[3]).await;
        scene.cluster.drive(3).restore(earlier);
        scene.bring_back(&[3]).await;
        scene.make_blank(2).await;
        (0..scene.blocks).for_each(|block| scene.poke(1, block, &GARBAGE));
        scene.expect(Outcome::Whole).await;
    });
}

/// To believe those two would lose this commit. One of them was late for it, and the other has dropped it.
#[test]
fn five_vote_slots_in_that_state_have_the_bytes_of_five_that_have_lost_a_commit() {
    simulate(0..2, |world| async move {
        let mut scene = Scene::set(&world, 5).await;
        let earlier = scene.cluster.drive(3).snapshot();
        scene.commit(b"a payment").await;
        world.sleep(std::time::Duration::from_secs(1)).await;
        let without_it = [4, 5].map(|disk| scene.image(disk));
        let last = scene.commit(b"another").await;
        world.sleep(std::time::Duration::from_secs(1)).await;
        [4, 5].into_iter().for_each(|disk| scene.drop_write(disk, last));
        assert!([4, 5].map(|disk| scene.image(disk)) == without_it);
        scene.kill_writer().await;
        scene.stop(&[3]).await;
        scene.cluster.drive(3).restore(earlier);
        scene.bring_back(&[3]).await;
        scene.make_blank(2).await;
        (0..scene.blocks).for_each(|block| scene.poke(1, block, &GARBAGE));
        scene.expect(Outcome::Stops).await;
    });
}

/// The vote slots do not say that the third was away only after the writer had died.
#[test]
#[should_panic(expected = "the outcome is Stops")]
fn known_issue_three_hosts_outlast_two_blank_vote_slots_and_a_third_that_is_late() {
    simulate(0..1, |world| async move {
        let scene = Scene::with(&world, 5, 3, 1 << 20).await;
        scene.kill_writer().await;
        scene.stop(&[3]).await;
        scene.bring_back(&[3]).await;
        scene.make_blank(1).await;
        scene.make_blank(2).await;
        scene.expect(Outcome::Whole).await;
    });
}
