//! One promise at a time.

use std::sync::Arc;
use std::time::Duration;

use conclave_pages::testing::{PATIENCE, Setup, Shape, watch_memory};
use conclave_pages::{Error, Lsn, Mode, Notes, PageId, Pages, Version, record_size};
use conclave_simulator::{LinkQuality, World, simulate};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::common::Workload;
use crate::rig::{Rig, SECOND};

/// Three nodes whose clients are not running, and no forced rare paths.
pub async fn quiet(world: &World, setup: Setup) -> Rig {
    world.configure(|settings| settings.buggify = false);
    Rig::start(world, Shape::new(3, 4), setup, Workload::new(48, 4, 16, 0)).await
}

pub async fn change(rig: &Rig, node: u16, page: PageId) -> Result<(), Error> {
    rig.on(node, |pages, workload| async move {
        workload.transact(&pages, &[(page, Mode::Exclusive)]).await
    })
    .await
}

pub async fn change_all(rig: &Rig, node: u16) {
    for index in 0..rig.workload.page_count {
        change(rig, node, rig.workload.page(index)).await.unwrap();
    }
}

#[test]
fn dirty_pages_move_between_caches_without_the_disk() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        for node in [1, 2, 3, 1] {
            change(&rig, node, PageId(0)).await.unwrap();
        }
        let all = [1, 2, 3].map(|node| rig.life(node).layers.statistics());
        assert_eq!(all.map(|it| (it.transfers_in, it.pages_written)), [(1, 0); 3]);
        assert_eq!(all.map(|it| it.pages_read), [1, 0, 0]);
    });
}

#[test]
fn only_a_page_that_leaves_just_after_it_came_is_contended() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        let counts = || {
            let statistics = rig.life(2).layers.statistics();
            (statistics.transfers_in, statistics.transfers_out, statistics.contended_transfers_out)
        };
        for (node, page) in [(1, 0), (2, 0), (1, 1), (2, 2)] {
            change(&rig, node, PageId(page)).await.unwrap();
        }
        world.sleep(2 * SECOND).await;
        // Node 2 takes over some work, while its earlier work goes elsewhere.
        for (node, page) in [(2, 1), (3, 0), (3, 2)] {
            change(&rig, node, PageId(page)).await.unwrap();
        }
        assert_eq!(counts(), (2, 2, 0));
        for node in [1, 2, 1] {
            change(&rig, node, PageId(1)).await.unwrap();
        }
        assert_eq!(counts(), (3, 4, 2));
    });
}

#[test]
fn a_borrower_leaves_the_lock_with_the_writer() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        change(&rig, 1, PageId(0)).await.unwrap();
        let copy = rig.on(2, |pages, _| async move { pages.borrow(PageId(0)).await }).await;
        assert_eq!(copy.unwrap().version(), Version(1));
        assert!(rig.life(1).layers.write(PageId(0)).is_some());
        assert_eq!(rig.life(2).layers.statistics().cached_pages, 0);
    });
}

#[test]
fn blank_pages_cost_no_read_and_a_wave_must_fit_the_cache() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        rig.on(1, |pages, _| async move {
            let ids: Vec<_> = (0..60).map(PageId).collect();
            pages.acquire_blank(&ids).await.unwrap();
            assert!(ids.iter().all(|&page| pages.write(page).unwrap().version() == Version(0)));
            assert_eq!(pages.statistics().pages_read, 0);

            let wanted: Vec<_> = (60..111).map(|page| (PageId(page), Mode::Shared)).collect();
            assert_eq!(pages.claim(pages.age_now()).acquire(&wanted).await, Err(Error::TooLarge));
        })
        .await;
    });
}

#[test]
fn a_forgotten_claim_keeps_its_page_only_briefly() {
    simulate(0..2, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        let _claim = rig
            .on(1, |pages, _| async move {
                let mut claim = pages.claim(conclave_pages::Age::default());
                claim.acquire(&[(PageId(0), Mode::Exclusive)]).await.unwrap();
                claim
            })
            .await;
        world.within(SECOND / 4, change(&rig, 2, PageId(0))).await.unwrap();
    });
}

#[test]
fn a_join_reads_no_log() {
    simulate(0..4, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        rig.cluster.node(3).kill();
        rig.cluster.members([1, 2]).await;
        change_all(&rig, 1).await;
        let scanned = || [1, 2].map(|node| rig.life(node).layers.statistics().scanned_bytes);
        let before = scanned();
        rig.cluster.node(3).restart();
        rig.cluster.whole().await;
        change_all(&rig, 3).await;
        assert_eq!(scanned(), before);
        rig.verify_on(2).await;
    });
}

#[test]
fn dirty_pages_that_are_in_transit_at_a_join_arrive_and_are_not_recovered() {
    simulate(0..4, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        rig.cluster.node(3).kill();
        rig.cluster.members([1, 2]).await;
        change_all(&rig, 1).await;
        change(&rig, 2, PageId(1)).await.unwrap();
        let scanned = || [1, 2].map(|node| rig.life(node).layers.statistics().scanned_bytes);
        let before = scanned();

        let slow =
            LinkQuality { delay: SECOND / 2..SECOND / 2 + Duration::from_millis(1), loss: 0.0 };
        world.set_link_quality(&rig.cluster.node(1), &rig.cluster.node(2), slow);
        let pages = (0..rig.workload.page_count).map(|index| rig.workload.page(index));
        let join = async {
            world.sleep(Duration::from_millis(20)).await;
            rig.cluster.node(3).restart();
        };
        let (results, ()) =
            tokio::join!(biased; join_all(pages.map(|it| change(&rig, 2, it))), join);
        assert!(results.iter().all(Result::is_ok));
        assert!(world.probe_count("pages: a page arrived from an earlier generation") > 0);
        assert_eq!(scanned(), before);
        rig.verify_on(1).await;
    });
}

#[test]
fn dirty_pages_that_are_in_transit_survive_the_death_of_any_node() {
    simulate(0..6, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        change_all(&rig, 1).await;
        let slow =
            LinkQuality { delay: SECOND / 2..SECOND / 2 + Duration::from_millis(1), loss: 0.0 };
        world.set_link_quality(&rig.cluster.node(1), &rig.cluster.node(2), slow);
        let receiver = rig.life(2);
        for page in (0..rig.workload.page_count).map(|index| rig.workload.page(index)) {
            let pages = receiver.layers.clone();
            receiver.runtime.spawn(async move {
                drop(pages.claim(pages.age_now()).acquire(&[(page, Mode::Exclusive)]).await);
            });
        }
        world.sleep(Duration::from_millis(20)).await;
        // The sender, the receiver, or the node that directed some of the transfers.
        let victim = 1 + world.seed() as u16 % 3;
        rig.cluster.node(victim).kill();
        rig.verify_on(1 + victim % 3).await;
        if victim == 3 {
            assert!(world.probe_count("pages: a page arrived from an earlier generation") > 0);
        }
    });
}

/// Each page goes back and forth between nodes 1 and 2, while node 3 pauses, is evicted and rejoins.
#[test]
fn work_that_needs_nothing_of_a_paused_node_goes_on_throughout() {
    simulate(0..4, |world| async move {
        let rig = Arc::new(quiet(&world, Setup::small(100)).await);
        change_all(&rig, 1).await;
        rig.cluster.node(3).pause();
        let until = world.elapsed() + 8 * SECOND;
        let waits = Mutex::new(Vec::new());
        let shuttle = async |page: PageId| {
            let mut times = Vec::new();
            while world.elapsed() < until {
                let started = world.elapsed();
                change(&rig, 2 - times.len() as u16 % 2, page).await.unwrap();
                times.push(world.elapsed() - started);
                world.sleep(Duration::from_millis(50)).await;
            }
            waits.lock().push(times);
        };
        let shuttles = (0..rig.workload.page_count).map(|index| shuttle(rig.workload.page(index)));
        let resume = async {
            world.sleep(5 * SECOND).await;
            rig.cluster.node(3).resume();
        };
        tokio::join!(biased; join_all(shuttles), resume);

        let (free, blocked): (Vec<_>, Vec<_>) =
            waits.into_inner().into_iter().partition(|times| times[0] < SECOND / 2);
        assert!(free.len() >= 20 && blocked.len() >= 5, "a third of the directory was paused");
        assert!(free.iter().flatten().all(|&time| time < SECOND / 2));
        assert!(blocked.iter().all(|times| times[0] < 4 * SECOND));
        assert!(blocked.iter().flat_map(|times| &times[1..]).all(|&time| time < SECOND / 2));
        rig.verify_on(3).await;
    });
}

#[test]
fn a_blocked_request_gives_up() {
    simulate(0..2, |world| async move {
        let mut setup = Setup::small(100);
        setup.pages.blocked_limit = SECOND / 2;
        let rig = quiet(&world, setup).await;
        change(&rig, 3, PageId(0)).await.unwrap();
        rig.cluster.node(3).pause();
        assert_eq!(change(&rig, 1, PageId(0)).await, Err(Error::Unavailable));
        rig.cluster.members([1, 2]).await;
        change(&rig, 1, PageId(0)).await.unwrap();
    });
}

#[test]
fn an_evicted_instance_fails_its_waiters_and_is_freed() {
    simulate(0..4, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        change_all(&rig, 1).await;
        let pages = rig.life(3).layers;
        let is_freed = watch_memory(&pages);
        world.cut(&rig.cluster.node(3), &rig.cluster.node(1));
        world.cut(&rig.cluster.node(3), &rig.cluster.node(2));
        // Outside the incarnation's scope, as a client's session is.
        let waiters = rig.cluster.node(3).runtime().spawn_owned(async move {
            let mut claim = pages.claim(pages.age_now());
            let (locked, borrowed) = tokio::join!(
                biased;
                claim.acquire(&[(PageId(0), Mode::Shared)]),
                pages.borrow(PageId(16)),
            );
            (locked, borrowed.map(drop))
        });
        let results = world.within(6 * SECOND, waiters).await.unwrap();
        assert_eq!(results, (Err(Error::Evicted), Err(Error::Evicted)));
        world.until(SECOND, is_freed).await;
    });
}

#[test]
fn a_dead_members_notes_can_be_read_though_its_log_is_retired() {
    simulate(0..4, |world| async move {
        let rig = quiet(&world, Setup::small(100)).await;
        let dead = rig.life(3).membership.me();
        let since = rig
            .on(3, |pages, _| async move {
                let mut ends = Vec::new();
                for note in [b"a", b"b", b"c"] {
                    let mut record = pages.record(pages.reserve(record_size(1, 1)).await.unwrap());
                    record.tagged(conclave_pages::Tag::NOTE, note);
                    ends.push(record.commit([]));
                }
                pages.durable(ends[2]).await.unwrap();
                ends[0]
            })
            .await;
        rig.cluster.node(3).kill();
        let notes = || rig.on(1, |pages, _| async move { pages.notes_of(dead, since).await });
        let all = Ok(Some(Notes { found: vec![b"b".to_vec(), b"c".to_vec()], whole_from: since }));
        assert_eq!(notes().await, all);
        rig.on(1, |pages, _| async move { pages.checkpoint().await.unwrap() }).await;
        assert_eq!(notes().await, all);
    });
}

#[test]
fn a_search_for_notes_says_how_much_of_the_log_was_overwritten() {
    simulate(0..4, |world| async move {
        let mut setup = Setup::small(100);
        setup.pages.redo.capacity_bytes = 256 << 10;
        let rig = quiet(&world, setup).await;
        let dead = rig.life(3).membership.me();
        let write = |pages: Pages, _| async move {
            let mut written = Vec::new();
            for number in 0..200u8 {
                let mut record = pages.record(pages.reserve(record_size(1, 1)).await.unwrap());
                record.tagged(conclave_pages::Tag::NOTE, &[number]);
                written.push((pages.durable_position(), vec![number]));
                pages.durable(record.commit([])).await.unwrap();
            }
            written
        };
        let written = rig.on(3, write).await;
        rig.cluster.node(3).kill();
        let search = |pages: Pages, _| async move { pages.notes_of(dead, Lsn::default()).await };
        let Notes { found, whole_from } = rig.on(1, search).await.unwrap().unwrap();
        assert!((1..200).contains(&found.len()), "{} were found", found.len());
        for (after, note) in written {
            assert!(after < whole_from || found.contains(&note), "{note:?} passes for absent");
        }
    });
}

#[test]
fn a_full_disk_group_stops_growth_and_nothing_else() {
    simulate(0..4, |world| async move {
        let shape = Shape { disk_capacity: 24 << 20, ..Shape::new(3, 4) };
        let mut setup = Setup::small(40);
        setup.pages.redo.capacity_bytes = 256 << 10;
        let rig = Rig::start(&world, shape, setup, Workload::new(100, 4, 5, 1000)).await;
        rig.on(2, |pages, _| async move {
            while pages.ensure_capacity(pages.capacity() + 1).await.is_ok() {}
            assert_eq!(pages.ensure_capacity(pages.capacity() + 1).await, Err(Error::NoSpace));
        })
        .await;
        rig.run_clients();
        for node in [1, 2, 3] {
            world.sleep(2 * SECOND).await;
            rig.cluster.node(node).restart();
        }
        world.within(PATIENCE, rig.cluster.whole()).await;
        rig.heal_and_verify().await;
        assert_eq!(rig.unavailable(), 0);
    });
}

#[test]
fn a_checkpoint_ends_in_its_time_however_many_join_meanwhile() {
    let coverage = simulate(0..6, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let mut setup = Setup::small(1000);
        setup.pages.checkpoint_duration = 20 * SECOND;
        setup.pages.redo.capacity_bytes = 32 << 20;
        let rig = Rig::start(&world, Shape::new(5, 4), setup, Workload::new(60, 8, 5, 1500)).await;
        rig.run_clients();
        world.sleep(SECOND).await;
        let retired = world.probe_count("pages: a dead log was retired");
        (3..=5).for_each(|node| rig.cluster.node(node).kill());
        for node in 3..=5 {
            world.sleep(3 * SECOND).await;
            rig.cluster.node(node).restart();
        }
        world
            .until(4 * SECOND, || world.probe_count("pages: a dead log was retired") > retired)
            .await;
        rig.cluster.nodes().iter().for_each(|node| drop(node.restart()));
        rig.heal_and_verify().await;
    });
    coverage.assert_reached(&["pages: a round was resumed"]);
}
