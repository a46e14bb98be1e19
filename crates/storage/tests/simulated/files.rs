//! Files while nothing fails, and requests that are wrong.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use conclave_simulator::simulate;
use conclave_storage::{Error, Options, Priority, Purpose, SearchedSpace};
use futures::future::join_all;

use crate::*;

#[test]
fn a_plain_file_behaves_like_a_vector_of_bytes_through_every_node() {
    simulate(0..8, |world| async move {
        let cluster = Cluster::small(&world, 3, 4).await;
        let options = Options { copies: 2 + world.seed() as u8 % 2, ..Options::plain() };
        cluster.group(1).await.create("file", 0, options).await.unwrap();
        let files = join_all((1..=3).map(|node| cluster.file(node, "file"))).await;
        let mut model = Vec::new();
        for step in 1..=80 {
            let group = cluster.group(world.random_in(1..4) as u16).await;
            let size = world.random_in(0..100_000) as usize;
            if world.chance(0.4) {
                match size < model.len() {
                    true => group.truncate("file", size as u64).await.unwrap(),
                    false => group.extend("file", size as u64).await.unwrap(),
                }
                model.resize(size, 0);
            }
            let [start, end] = ordered([0; 2].map(|_| world.random_in(0..model.len() as u64 + 1)));
            model[start..end].fill(step);
            let data = Bytes::copy_from_slice(&model[start..end]);
            world.choose(&files).write(start as u64, data, Priority::Read).await.unwrap();

            let [start, end] = ordered([0; 2].map(|_| world.random_in(0..model.len() as u64 + 1)));
            let read = world.choose(&files).read(start as u64, end - start, Priority::Read).await;
            assert!(read.unwrap() == model[start..end]);
            assert!(read_all(world.choose(&files)).await == model);
        }
        assert_sound(&cluster).await;
    });
}

fn ordered([one, other]: [u64; 2]) -> [usize; 2] {
    [one.min(other) as usize, one.max(other) as usize]
}

#[test]
fn writers_that_share_a_block_lose_none_of_each_others_bytes() {
    simulate(0..8, |world| async move {
        let cluster = Cluster::small(&world, 3, 4).await;
        let file = cluster.group(1).await.create("file", 9000, Options::plain()).await.unwrap();
        let write = async |record: u8| {
            let file = cluster.file(1 + u16::from(record) % 3, "file").await;
            file.write(u64::from(record) * 100, vec![record; 100].into(), Priority::Read).await
        };
        assert!(join_all((0..90).map(write)).await.iter().all(Result::is_ok));
        assert!(read_all(&file).await == Vec::from_iter((0..90).flat_map(|record| [record; 100])));
        assert_sound(&cluster).await;
    });
}

#[test]
fn copies_are_in_different_failure_groups_and_reads_reach_every_disk() {
    simulate(0..1, |world| async move {
        let cluster = Cluster::small(&world, 1, 6).await;
        let group = cluster.group(1).await;
        for copies in [2, 3] {
            let name = format!("with-{copies}");
            let options = Options { copies, ..Options::plain() };
            group.create(&name, 60 * group.extent_size(), options).await.unwrap();
            let map = map_of(&group, &name).await.unwrap();
            for mirrors in map.extents() {
                let disks = BTreeSet::from_iter(mirrors.iter().map(|copy| copy.disk));
                assert_eq!(disks.len(), usize::from(copies));
            }
            assert_eq!(BTreeSet::from_iter(map.extents().map(|mirrors| mirrors[0].disk)).len(), 6);
        }
    });
}

#[test]
fn wrong_requests_get_a_clear_error_and_change_nothing() {
    simulate(0..2, |world| async move {
        let cluster = Cluster::small(&world, 2, 4).await;
        let group = cluster.group(2).await;
        let plain = group.create("plain", 5000, Options::plain()).await.unwrap();
        let pages = group.create("db/pages", 2 * BLOCK, Options::database()).await.unwrap();
        let before = (group.list().await, group.status().await);

        for name in ["", "..", "a b", "db/mine", "é", &"x".repeat(256)] {
            let created = group.create(name, 0, Options::plain()).await;
            assert_eq!(created.unwrap_err(), Error::BadName(name.to_owned()));
        }
        let create =
            async |name, size, options| group.create(name, size, options).await.unwrap_err();
        assert!(matches!(create("plain", 0, Options::plain()).await, Error::AlreadyExists(_)));
        assert!(matches!(create("huge", u64::MAX, Options::plain()).await, Error::NoSpace { .. }));
        assert!(matches!(create("odd", 1, Options::database()).await, Error::Unaligned(_)));
        assert_eq!(
            create("lone", 1, Options { copies: 1, ..Options::plain() }).await,
            Error::BadCopies(1)
        );
        assert!(matches!(group.extend("plain", 1 << 40).await, Err(Error::NoSpace { .. })));
        assert!(matches!(group.extend("plain", 4999).await, Err(Error::WouldShrink { .. })));
        assert!(matches!(group.truncate("plain", 5001).await, Err(Error::WouldGrow { .. })));
        assert!(matches!(group.delete("missing").await, Err(Error::NotFound(_))));
        assert!(matches!(group.open_file("missing").await, Err(Error::NotFound(_))));
        for offset in [4999, 5000, u64::MAX] {
            let read = plain.read(offset, 2, Priority::Read).await;
            assert!(matches!(read, Err(Error::PastEnd { size: 5000, .. })));
            let written = plain.write(offset, Bytes::from_static(b"ab"), Priority::Read).await;
            assert!(matches!(written, Err(Error::PastEnd { size: 5000, .. })));
        }
        assert!(matches!(
            pages.write(1, block_of(1), Priority::Read).await,
            Err(Error::Unaligned(_))
        ));

        assert_eq!((group.list().await, group.status().await), before);
        assert!(read_all(&plain).await == vec![0; 5000]);
    });
}

#[test]
fn a_handle_to_a_deleted_file_never_reaches_its_successor() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::small(&world, 2, 4).await;
        let group = cluster.group(1).await;
        group.create("file", BLOCK, Options::database()).await.unwrap();
        let old = cluster.file(2, "file").await;
        write_block(&old, 0, 1).await;
        group.delete("file").await.unwrap();
        let new = group.create("file", BLOCK, Options::database()).await.unwrap();
        assert!(matches!(old.write(0, block_of(2), Priority::Read).await, Err(Error::NotFound(_))));
        assert_eq!(read_block(&new, 0).await, 0);
    });
}

#[test]
fn a_full_disk_group_can_restart_and_delete() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::start(
            &world,
            Shape { disk_capacity: 1 << 20, ..Shape::new(2, 4) },
            testing::settings(),
        )
        .await;
        let group = cluster.group(1).await;
        let empty = used_bytes(&group).await;
        let mut names = Vec::new();
        // First the disks are filled, and then the catalog, with empty files.
        for size in [group.extent_size(), 0] {
            let refusal = loop {
                let name = format!("{:x<200}", names.len());
                match group.create(&name, size, Options::plain()).await {
                    Ok(_) => names.push(name),
                    Err(error) => break error,
                }
            };
            assert!(matches!(refusal, Error::NoSpace { .. }), "{refusal}");
        }
        cluster.stop_everything();
        world.heal_and_demand(PATIENCE, cluster.whole()).await;
        let group = cluster.group(2).await;
        assert!(
            join_all(names.iter().map(|name| group.delete(name))).await.iter().all(Result::is_ok)
        );
        // The metadata doubles as it grows, and never shrinks.
        assert_eq!(
            used_bytes(&group).await,
            empty << world.probe_count("storage: step metadata grown")
        );
        assert_sound(&cluster).await;
    });
}

#[test]
fn database_io_goes_on_while_the_control_node_is_paused_and_replaced() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::small(&world, 3, 4).await;
        let control = cluster.control().await;
        let (writer, grower) = (control % 3 + 1, (control + 1) % 3 + 1);
        let file = cluster
            .group(writer)
            .await
            .create("db/pages", BLOCK, Options::database())
            .await
            .unwrap();
        cluster.group(grower).await.extend("db/pages", 100 * BLOCK).await.unwrap();
        world.until(Duration::from_secs(1), || file.size() == 100 * BLOCK).await;

        cluster.node(control).pause();
        let end = world.elapsed() + Duration::from_secs(4);
        while world.elapsed() < end {
            let (block, value) = (world.random_in(0..100), world.random_in(0..1000));
            world.within(Duration::from_millis(50), write_block(&file, block, value)).await;
            assert_eq!(
                world.within(Duration::from_millis(50), read_block(&file, block)).await,
                value
            );
        }
        assert!(cluster.next_life(writer).await.membership.view().control.node.0 != control);
    });
}

#[test]
fn an_evicted_member_gets_errors_instead_of_waiting() {
    simulate(0..4, |world| async move {
        let cluster = Cluster::small(&world, 3, 4).await;
        let group = cluster.group(3).await;
        let file = group.create("file", BLOCK, Options::database()).await.unwrap();
        cluster.node(3).pause();
        world.sleep(Duration::from_secs(5)).await;
        cluster.node(3).resume();
        let refusals = async {
            assert_eq!(file.write(0, block_of(1), Priority::Read).await, Err(Error::Evicted));
            assert_eq!(group.list().await, Err(Error::Evicted));
            assert_eq!(group.raise_stamp().await, Err(Error::Evicted));
        };
        world.within(Duration::from_secs(2), refusals).await;
        assert_eq!(read_block(&cluster.file(1, "file").await, 0).await, 0);
    });
}

async fn extents_go_to_whole_pairs(world: World) {
    let shape = Shape { disk_capacity: 4 << 20, ..Shape::new(1, 4) };
    let cluster = Cluster::start(&world, shape, testing::settings()).await;
    let group = cluster.group(1).await;
    let create = async |name, size, purpose| {
        group.for_purpose(purpose).create(name, size, Options::database()).await.map(drop)
    };
    crate::rot::while_away(&cluster, 4, async {
        create("first", 3 << 20, Purpose::Growth).await.unwrap();
        let map = map_of(&group, "first").await.unwrap();
        assert!(map.extents().flatten().all(|copy| copy.disk.0 != 4), "an extent has one copy");
        for purpose in [Purpose::Merging, Purpose::Compacting] {
            let refusal = create("merged", 1 << 20, purpose).await;
            assert!(matches!(
                refusal,
                Err(Error::NoSpace { place: SearchedSpace::WholePairs, .. })
            ));
        }
        create("flushed", 1 << 20, Purpose::Growth).await.unwrap();
        group.delete("flushed").await.unwrap();
    })
    .await;
    create("merged", 1 << 20, Purpose::Merging).await.unwrap();
}

#[test]
fn new_extents_go_to_whole_pairs_and_compactions_to_no_others() {
    simulate(0..2, extents_go_to_whole_pairs);
    let failure = conclave_simulator::catch_bug(
        conclave_runtime::Bug("AllocateOnHalfAPair"),
        0..1,
        extents_go_to_whole_pairs,
    );
    assert!(failure.contains("one copy"), "{failure}");
}

#[test]
fn old_rows_keep_two_copies_on_full_disks_while_a_site_is_lost() {
    simulate(0..1, |world| async move {
        let (cluster, mut zones) =
            (Cluster::with_five_votes(&world).await, conclave_cluster::Zones::default());
        for (id, disk) in &cluster.whole().await.disks {
            zones.put_group(disk.failure_group, [1, 1, 2, 2, 3, 1, 2][usize::from(id.0) - 1]);
        }
        let life = cluster.next_life(1).await;
        life.membership.propose(conclave_cluster::Change::SetZones(zones)).await.unwrap();
        cluster.disk(7).kill();
        world.sleep(Duration::from_secs(70)).await;
        let group = life.layers.for_purpose(conclave_storage::Purpose::Compacting);
        let run = group.create("run", BLOCK, Options::database()).await;
        assert!(run.is_err(), "old rows may be rewritten with one copy");
    });
}
