//! A recovery finds no copy of a page to apply its redo to, and one turns up later.

use conclave_pages::Error;
use conclave_pages::testing::PATIENCE;
use conclave_simulator::simulate;
use conclave_types::BLOCK_SIZE;

use crate::damage::{PAGE, check, checkpoint, prepare, restart_all};
use crate::last_copy::{resync_in_full, roles, stop};
use crate::rig::Rig;
use crate::scenarios::change;

async fn files(rig: &Rig) -> usize {
    rig.on(1, |pages, _| async move { pages.group().names("db/stranded").await.unwrap().len() })
        .await
}

/// Of the stranded redo, with a repair after each.
async fn rot_each_copy_in_turn(rig: &Rig) {
    let list = |pages: conclave_pages::Pages, _| async move {
        (pages.group().list().await.unwrap(), pages.group().extent_size())
    };
    let (files, extent_size) = rig.on(1, list).await;
    let file = files.iter().find(|it| it.name.starts_with("db/stranded")).unwrap();
    for copy in file.extents().next().unwrap() {
        let offset = conclave_disk::RESERVED_BYTES + u64::from(copy.extent) * extent_size;
        rig.cluster.drive(copy.disk.0).corrupt(offset);
        let name = file.name.clone();
        let repairing =
            rig.on(1, |pages, _| async move { pages.check_stranded_redo(&name, true).await });
        assert_eq!(repairing.await.unwrap().damaged, 1);
    }
}

/// The other copy is unreadable too, or older than the logs.
#[test]
fn a_page_is_back_with_its_last_changes_once_its_sector_heals() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [healing, other] = roles(&rig, &mirrors);
        let good = healing.block();
        change(&rig, 3, PAGE).await.unwrap();
        healing.drive.spoil_sector(healing.offset);
        let spoilt = healing.block();
        match world.seed() / 2 % 2 {
            0 => other.drive.spoil_sector(other.offset),
            _ => other.drive.poke(other.offset, &other.old),
        }
        rig.cluster.node(3).restart();
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        rig.cluster.whole().await;
        checkpoint(&rig).await;
        restart_all(&rig).await;
        assert!(!check(&rig, true).await.is_sound());
        rot_each_copy_in_turn(&rig).await;
        assert!(healing.block() == spoilt, "the last good copy is overwritten");

        healing.drive.poke(healing.offset, &good);
        rig.verify_on(1).await;
        checkpoint(&rig).await;
        assert_eq!(files(&rig).await, 1);
        assert!(check(&rig, true).await.is_sound());
        assert_eq!(files(&rig).await, 0);
        restart_all(&rig).await;
        rig.verify_on(1).await;
    });
}

#[test]
fn checkpoints_go_on_while_the_only_good_copy_of_a_lost_page_is_away() {
    simulate(0..4, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let [good, bad] = roles(&rig, &mirrors);
        change(&rig, 3, PAGE).await.unwrap();
        stop(&rig, good.disk).await;
        match world.seed() / 2 % 2 {
            0 => bad.drive.spoil_sector(bad.offset),
            _ => bad.drive.poke(bad.offset, &[0; BLOCK_SIZE]),
        }
        rig.cluster.node(3).kill();
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Unavailable));
        checkpoint(&rig).await;
        resync_in_full(&rig, good.disk).await;
        rig.verify_on(1).await;
    });
}

/// The second recovery has the page's next change in a log, and the one before only in the file.
#[test]
fn a_page_that_is_lost_again_before_it_is_written_needs_both_kinds_of_redo() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let good = mirrors[0].block();
        change(&rig, 3, PAGE).await.unwrap();
        mirrors.iter().for_each(|mirror| mirror.drive.spoil_sector(mirror.offset));
        rig.cluster.node(3).restart();
        assert_eq!(change(&rig, 1, PAGE).await, Err(Error::Corrupt(PAGE)));
        world.within(PATIENCE, rig.cluster.whole()).await;
        checkpoint(&rig).await;
        mirrors[0].drive.poke(mirrors[0].offset, &good);
        change(&rig, 3, PAGE).await.unwrap();
        rig.cluster.nodes().iter().for_each(|node| node.kill());
        world.sleep(crate::rig::SECOND).await;
        mirrors.iter().for_each(|mirror| mirror.drive.poke(mirror.offset, &good));
        restart_all(&rig).await;
        rig.verify_on(1).await;
    });
}

#[test]
fn a_page_that_was_never_written_needs_no_copy() {
    simulate(0..2, |world| async move {
        let (rig, mirrors) = prepare(&world).await;
        let ([away, bad], page) = (roles(&rig, &mirrors), PAGE.next());
        change(&rig, 3, page).await.unwrap();
        stop(&rig, away.disk).await;
        bad.drive.spoil_sector(bad.offset + BLOCK_SIZE as u64);
        rig.cluster.node(3).kill();
        change(&rig, 1, page).await.unwrap();
    });
}
