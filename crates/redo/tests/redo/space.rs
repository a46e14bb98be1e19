//! Room in the ring, and the bounds of records and chunks.

use conclave_redo::{Error, LogSpan, Settings};
use conclave_simulator::simulate;
use conclave_types::BLOCK_SIZE;

use crate::{SECOND, commit, read_all, restart, ring_of, start};

#[test]
fn each_record_is_in_one_chunk_wherever_its_ends_fall() {
    simulate(0..4, |world| async move {
        // What a block holds. With the smaller writes, that is where frames end too.
        const PAYLOAD: usize = 3870;
        let write_bytes = [BLOCK_SIZE, 256 << 10][world.seed() as usize % 2];
        let cluster = start(&world, 1, 3, Settings { write_bytes, ..ring_of(8 << 20) }).await;
        let redo = cluster.next_life(1).await.layers.redo;
        let mut written = Vec::new();
        // After a commit a record starts a block, so these end at every offset near a block's end.
        for length in (PAYLOAD - 16..PAYLOAD + 8).chain(3 * PAYLOAD - 16..3 * PAYLOAD + 8) {
            for record in [vec![length as u8; length], vec![], vec![1; 5]] {
                written
                    .push((redo.append(redo.try_reserve(record.len()).unwrap(), &record), record));
            }
            redo.durable(redo.end()).await.unwrap();
        }
        for chunk_bytes in [1, 2 * BLOCK_SIZE, 7 * BLOCK_SIZE, usize::MAX] {
            assert!(read_all(&redo, redo.span(), chunk_bytes).await.unwrap() == written);
        }
        for first in 0..written.len() {
            let last = (first + world.random_in(0..5) as usize).min(written.len() - 1);
            let span = LogSpan { start: written[first].0, end: written[last].0, ..redo.span() };
            assert!(read_all(&redo, span, BLOCK_SIZE).await.unwrap() == written[first + 1..=last]);
        }
    });
}

#[test]
fn a_full_ring_waits_for_a_cut_and_an_overtaken_reader_is_told() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 1, 3, ring_of(256 << 10)).await;
        let redo = cluster.next_life(1).await.layers.redo;
        let limit = redo.record_limit();
        assert_eq!(
            redo.reserve(limit + 1).await.unwrap_err(),
            Error::TooLarge { bytes: limit + 1, limit }
        );
        while redo.try_reserve(1).is_some() {
            commit(&redo, b"a").await.unwrap();
        }
        let (old, usage) = (redo.span(), redo.usage());
        assert!(usage.used == usage.capacity && !usage.waiting);

        let make_room = async {
            redo.wait_for_pressure(2.0).await.unwrap();
            redo.cut(redo.end()).await.unwrap();
        };
        let record = vec![9; limit];
        let ((), committed) = world
            .within(SECOND, async { tokio::join!(biased; make_room, commit(&redo, &record)) })
            .await;
        assert!(
            read_all(&redo, redo.span(), BLOCK_SIZE).await.unwrap()
                == [(committed.unwrap(), record)]
        );
        assert_eq!(read_all(&redo, old, BLOCK_SIZE).await, Err(Error::Cut));
    });
}

#[test]
fn a_new_life_gets_a_full_ring_back_when_the_old_log_is_retired() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2, 3, ring_of(256 << 10)).await;
        let old = cluster.next_life(2).await.layers.redo;
        while old.try_reserve(1).is_some() {
            commit(&old, b"old").await.unwrap();
        }
        let new = restart(&cluster, 2).await.layers.redo;
        assert!(world.runtime().timeout(5 * SECOND, commit(&new, b"new")).await.is_err());

        let survivor = cluster.next_life(1).await.layers.redo;
        let [sealed] = survivor.sealed_logs().await.unwrap()[..] else {
            panic!("one life has ended")
        };
        assert_eq!(read_all(&survivor, sealed, BLOCK_SIZE).await.unwrap().len(), 58);
        survivor.retire(sealed.member).await.unwrap();
        survivor.retire(sealed.member).await.unwrap();
        assert!(world.within(SECOND, commit(&new, b"new")).await.unwrap() > sealed.end);
        assert_eq!(new.sealed_logs().await.unwrap(), []);
    });
}

#[test]
fn a_node_may_restart_any_number_of_times_before_recovery() {
    let coverage = simulate(0..1, |world| async move {
        let cluster = start(&world, 1, 3, ring_of(2 << 20)).await;
        let mut redo = cluster.next_life(1).await.layers.redo;
        let mut committed = 0;
        for _ in 0..70 {
            if redo.try_reserve(4).is_some() {
                commit(&redo, b"kept").await.unwrap();
                committed += 1;
            }
            redo = restart(&cluster, 1).await.layers.redo;
        }
        for span in redo.sealed_logs().await.unwrap() {
            committed -= read_all(&redo, span, BLOCK_SIZE).await.unwrap().len();
            redo.retire(span.member).await.unwrap();
        }
        assert_eq!(committed, 0);
        world.within(SECOND, commit(&redo, b"at last")).await.unwrap();
    });
    coverage.assert_reached(&["redo: an empty log is forgotten"]);
}

#[test]
fn eviction_fails_whoever_waits() {
    simulate(0..4, |world| async move {
        let cluster = start(&world, 2, 3, ring_of(256 << 10)).await;
        let redo = cluster.next_life(2).await.layers.redo;
        world.isolate(&cluster.node(2));
        let position = redo.append(redo.try_reserve(4).unwrap(), b"lost");
        let _all: Vec<_> = std::iter::from_fn(|| redo.try_reserve(1)).collect();
        let heal_after_eviction = async {
            cluster.members([1]).await;
            world.heal();
        };
        let waits = async {
            tokio::join!(biased; redo.durable(position), redo.reserve(1), heal_after_eviction)
        };
        let (durable, reserved, ()) = world.within(60 * SECOND, waits).await;
        assert!(durable.is_err() && reserved.unwrap_err() == Error::Evicted);
        assert!(redo.wait_for_pressure(2.0).await.is_err());
    });
}

#[test]
fn a_reader_finds_any_position_in_a_few_reads_however_unevenly_the_log_packs() {
    let coverage = simulate(0..4, |world| async move {
        world.configure(|settings| settings.buggify = false);
        let cluster = start(&world, 2, 3, ring_of(8 << 20)).await;
        let (redo, mut written) = (cluster.next_life(2).await.layers.redo, Vec::new());
        for phase in 0..14 {
            if phase % 5 == 0 {
                redo.cut(redo.end()).await.unwrap();
                written.clear();
            }
            let (count, length, mask) =
                *world.choose(&[(300, 1, 0), (10, 12_000, 0), (30, 4000, u64::MAX)]);
            for _ in 0..count {
                let word = |_| (world.random_in(0..u64::MAX) & mask).to_le_bytes();
                let record = Vec::from_iter((0..length).flat_map(word));
                written.push((commit(&redo, &record).await.unwrap(), record));
            }
        }
        let (member, reader) = (redo.span().member, cluster.next_life(1).await.layers);
        for round in 0..40 {
            // The reader is not told that the log has ended, and that another follows it.
            if round == 1 && world.seed() % 2 == 1 {
                let next = restart(&cluster, 2).await.layers.redo;
                while next.try_reserve(1).is_some() {
                    commit(&next, b"a").await.unwrap();
                }
            }
            let (pair, before) = (
                &written[world.random_in(1..written.len() as u64) as usize - 1..],
                reader.group.ios(),
            );
            let span = LogSpan { member, start: pair[0].0, end: pair[1].0 };
            assert!(read_all(&reader.redo, span, 1 << 20).await.unwrap() == pair[1..2]);
            assert!(reader.group.ios() - before < 100, "{} reads", reader.group.ios() - before);
        }
    });
    coverage.assert_reached(&["redo: a reader searches for a position"]);
}

#[test]
fn a_ring_takes_as_much_redo_as_fits_when_packed_up_to_twice_its_size() {
    simulate(0..6, |world| async move {
        const RING_BYTES: usize = 2 << 20;
        let cluster = start(&world, 1, 3, ring_of(RING_BYTES as u64)).await;
        let redo = cluster.next_life(1).await.layers.redo;
        let (random_bytes, percent) = [(64_000, 85..100), (40_000, 130..160), (0, 180..200)]
            [world.seed() as usize % 3]
            .clone();
        for _lap in 0..3 {
            let (mut written, mut expected) = (Vec::new(), Vec::new());
            while redo.try_reserve(64_000).is_some() {
                let mut record =
                    Vec::from_iter((0..random_bytes).map(|_| world.random_in(0..256) as u8));
                record.resize(64_000, 0);
                written.push((commit(&redo, &record).await.unwrap(), record));
                expected.push(redo.usage().capacity);
            }
            let held = written.len() * 64_000 * 100 / RING_BYTES;
            assert!(percent.contains(&held), "it holds {held}% of its size");
            let (early, used) = (expected[expected.len() / 2], redo.usage().used);
            assert!(early.abs_diff(used) < used / 10, "{early} were expected, and {used} fitted");
            assert!(read_all(&redo, redo.span(), 1 << 20).await.unwrap() == written);
            redo.cut(redo.end()).await.unwrap();
        }
    });
}
