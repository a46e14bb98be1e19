//! What a standby's sessions and its operator are told, as it follows and as it takes over.

use conclave_instance::Settings;
use conclave_instance::config::{ByteSize, Layout};
use conclave_instance::testing::SimulatedCluster;
use conclave_runtime::Watched;
use conclave_simulator::{DeviceSpeed, Probe, Process, World, simulate};
use conclave_standby::promote;
use conclave_stream::Time;

use crate::archive_rules::run;
use crate::drains::{ask, code, connect};
use crate::run::{PATIENCE, SECOND};
use crate::sites::stretched;
use crate::standbys::{create, demand_equality, keep_relaying, pair_of, switch_over};
use crate::switchovers::{Clients, Sites, query};

#[test]
fn an_old_primary_that_follows_late_claims_no_commit_that_it_lacks() {
    simulate(0..2, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        let pair = sites.pair();
        sites.until("switchover: step promoted", pair.switch_over()).await.resume();
        world.sleep(SECOND).await;
        run(second, 1, "INSERT INTO notes VALUES (1)").await;
        let committed = Time::from(first.stack(1).unwrap().runtime.wall_clock());
        world.sleep(30 * SECOND).await;
        switch_over(first, second).await;
        [second.nodes(), second.disks()].concat().iter().for_each(Process::cut_power);
        let promoted = promote(&pair.runtime, &*pair.primary, &pair.settings).await;
        let through = promoted.unwrap().unwrap().through;
        assert_eq!(query(first, 1, "SELECT count(*) FROM notes").await, [0]);
        assert!(through < committed, "it claims all up to {through}, and lacks one of {committed}");
        assert!(committed.since(through) < 5 * SECOND);
    });
}

/// The first command is killed, but the control node goes on with its order.
#[test]
fn a_command_that_is_run_again_at_once_does_not_call_a_promotion_refused() {
    simulate(0..8, async |world: World| {
        let sites @ Sites { second, .. } = &Sites::start(&world).await;
        let pair = sites.pair();
        let control = sites.until("switchover: step subscribed", pair.switch_over()).await;
        let slow = DeviceSpeed { service: SECOND / 50, ..Default::default() };
        (1..=3).for_each(|disk| second.drive(disk).set_speed(slow.clone()));
        control.resume();
        match world.seed() % 2 {
            0 => drop(pair.switch_over().await.unwrap()),
            _ => sites.promote(&*pair.standby).await,
        }
    })
    .assert_reached(&["switchover: an earlier call had come further"]);
}

#[test]
fn the_last_commits_of_an_instance_that_dies_at_the_demotion_are_handed_over() {
    simulate(0..6, async |world: World| {
        let rare_ticks = |it: &mut conclave_instance::Settings| {
            (it.stream.tick_period, it.stream.batch_bytes) = (2 * SECOND, 8 << 10)
        };
        let sites @ Sites { first, second, .. } =
            &Sites::start_as(&world, stretched(3, 4), rare_ticks).await;
        let (clients, nodes, has_died) =
            (Clients::start(sites), first.nodes(), Watched::new(false));
        let step = ["switchover: step demoted", "switchover: step sealed"];
        let (step, noted) = (step[world.seed() as usize % 2], has_died.clone());
        world.observe(move |origin, Probe(name)| {
            if *name == step && !noted.get() {
                nodes.iter().filter(|it| **it != origin.process).for_each(|it| drop(it.restart()));
                noted.set(true);
            }
        });
        world.sleep(SECOND).await;
        switch_over(first, second).await;
        assert!(has_died.get());
        clients.finish(second).await;
        demand_equality(second, first).await;
        assert_eq!(second.status().await.sites.len(), 3);
    });
}

#[test]
fn a_long_reader_of_a_standby_sees_all_its_rows_or_fails_whatever_the_primary_does_to_them() {
    const CHANGES: [&str; 6] = [
        "TRUNCATE days",
        "DROP TABLE days",
        "UPDATE days SET filler = repeat('y', 301)",
        "DELETE FROM days WHERE n % 2 = 0",
        "ALTER TABLE days SET (retain_from = '10')",
        "ALTER TABLE days ALTER filler TYPE varchar(2) USING 'z'",
    ];
    simulate(0..2 * CHANGES.len() as u64, async |world: World| {
        let with_runs = |it: &mut conclave_instance::Settings| {
            (it.compaction, it.stream.batch_bytes) =
                (conclave_compaction::Settings::small(), 8 << 10)
        };
        let sites @ Sites { first, second, .. } =
            &Sites::start_as(&world, Default::default(), with_runs).await;
        run(first, 1, "CREATE TABLE days (n int PRIMARY KEY, day int NOT NULL, filler text) WITH (retention_column = day)").await;
        run(
            first,
            1,
            "INSERT INTO days SELECT n, n / 100, repeat('x', 300) FROM generate_series(1, 2000) n",
        )
        .await;
        demand_equality(first, second).await;
        let mut reader = connect(second, 2).await.unwrap();
        assert_eq!(ask(&mut reader, "BEGIN").await.error, None);
        assert_eq!(ask(&mut reader, "SELECT n FROM totals").await.results.concat(), [[0]]);
        run(first, 1, "UPDATE totals SET n = 1").await;
        run(first, 1, CHANGES[world.seed() as usize % CHANGES.len()]).await;
        let _relay = sites.relay();
        world.sleep(if world.seed() < CHANGES.len() as u64 { SECOND } else { 25 * SECOND }).await;
        let reply = ask(&mut reader, "SELECT count(*), sum(length(filler)) FROM days").await;
        match code(&reply) {
            None => assert_eq!(reply.results.concat(), [[2000, 600_000]]),
            Some(code) => assert!(["40001", "72000"].contains(&code), "{:?}", reply.error),
        }
    });
}

/// Its table would be one of those that each cluster keeps to itself.
#[test]
fn no_transaction_that_began_on_a_standby_can_write_after_the_promotion() {
    simulate(0..1, async |world: World| {
        let sites @ Sites { second, .. } = &Sites::start(&world).await;
        let mut sessions = Vec::new();
        for trick in [
            "BEGIN READ WRITE",
            "SET TRANSACTION READ WRITE",
            "SET transaction_read_only = off",
            "SET LOCAL default_transaction_read_only = off",
            "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
            "SELECT length(set_config('transaction_read_only', 'off', false))",
            "RESET transaction_read_only",
            "RESET default_transaction_read_only",
            "RESET ALL",
            "DISCARD ALL",
        ] {
            for statements in [[trick, "BEGIN"], ["BEGIN", trick]] {
                let mut session = connect(second, 2).await.unwrap();
                for sql in statements {
                    ask(&mut session, sql).await;
                }
                if session.in_transaction {
                    sessions.push((statements, session));
                }
            }
        }
        sites.promote(&*sites.pair().standby).await;
        for (statements, mut session) in sessions {
            let reply = ask(&mut session, "CREATE TABLE late (n int)").await;
            assert!(
                matches!(code(&reply), Some("25006" | "25P02")),
                "{statements:?}: {:?}",
                reply.error
            );
            ask(&mut session, "ROLLBACK").await;
            let reply = ask(&mut session, "INSERT INTO notes VALUES (1)").await;
            assert_eq!(reply.error, None, "{statements:?}");
        }
    });
}

#[test]
fn every_member_takes_writes_once_a_promotion_has_returned_and_a_second_tells_the_same_time() {
    simulate(0..4, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        demand_equality(first, second).await;
        world.within(PATIENCE, second.whole()).await;
        let (pair, view) = (sites.pair(), second.stack(1).unwrap().membership.view());
        let slow = view.control.node.0 % 3 + 1;
        let promoting = async {
            let told = promote(&pair.runtime, &*pair.standby, &pair.settings).await.unwrap();
            assert!(second.stack(slow).unwrap().database.is_primary(), "it would refuse a write");
            told.unwrap().through
        };
        conclave_standby::look(&*pair.standby, &pair.settings).await.unwrap();
        second.node(slow).pause();
        let waking = async {
            world.sleep(SECOND / 3).await;
            second.node(slow).resume();
        };
        let (through, ()) = tokio::join!(biased; promoting, waking);
        let again = promote(&pair.runtime, &*pair.standby, &pair.settings).await.unwrap();
        assert_eq!(again.map(|it| it.through), Some(through));
    });
}

#[test]
fn a_comparison_sees_an_ingested_run_that_another_instance_has_just_listed() {
    simulate(0..4, async |world: World| {
        let Sites { first, second, .. } = &Sites::start(&world).await;
        run(
            first,
            1,
            "INSERT INTO counts SELECT -i, 0, repeat('x', 200) FROM generate_series(1, 9000) i",
        )
        .await;
        for instance in [1, 2] {
            demand_equality(first, second).await;
            run(first, instance, "UPDATE counts SET n = n + 1 WHERE id % 3 = 0").await;
        }
        demand_equality(first, second).await;
    });
}

#[test]
fn a_demoted_clusters_stream_has_all_its_commits_and_claims_none_of_its_successors_time() {
    simulate(0..4, async |world: World| {
        let sites @ Sites { first, .. } = &Sites::start(&world).await;
        let pair = sites.pair();
        run(first, 1, "INSERT INTO notes VALUES (1)").await;
        let last = Time::from(world.runtime().wall_clock());
        sites.until("switchover: step promoted", pair.switch_over()).await.resume();
        let promoted = Time::from(world.runtime().wall_clock());
        first.nodes().iter().take(world.seed() as usize % 3).for_each(|it| drop(it.restart()));
        world.sleep(10 * SECOND).await;
        let ask = async |it: conclave_instance::Stack| {
            it.stream.order(conclave_stream::Order::Closed).await
        };
        let answer = crate::files::inside(first.stack(1).unwrap(), ask).await.unwrap().unwrap();
        let closed: Option<Time> = conclave_types::codec::decode(&answer).unwrap();
        assert!((last..promoted).contains(&closed.unwrap()));
        assert!(
            crate::backups::take_into(first, &Default::default(), &Watched::default())
                .await
                .is_err()
        );
    });
}

/// A primary, and a standby with so much `room`.
async fn start_tight(world: &World, room: u64, change: fn(&mut Settings)) -> [SimulatedCluster; 2] {
    let first =
        &crate::archive_rules::start(world, 1, |it| *it = Settings::varied(world, 4096)).await;
    run(first, 1, "CREATE TABLE old (turn int, filler bytea)").await;
    let mut settings = Settings::varied(world, 1024);
    (settings.storage.extent_size, settings.pages.redo.capacity_bytes) = (64 << 10, 1 << 20);
    change(&mut settings);
    let layout =
        Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
    let second = &SimulatedCluster::second(world, layout, settings.clone());
    create(first, second, settings).await;
    demand_equality(first, second).await;
    let fill = move |it: conclave_instance::Stack| async move {
        let size = it.group.status().await?.free_bytes() / 2 - room;
        it.group.create("db/stream/ballast", size, it.group.options_for_records()).await.map(drop)
    };
    crate::files::inside(second.stack(1).unwrap(), fill).await.unwrap().unwrap();
    [first, second].map(Clone::clone)
}

#[test]
fn ordinary_commits_that_fill_a_standby_leave_it_readable_and_fit_for_promotion() {
    simulate(0..3, async |world: World| {
        let [first, second] = &start_tight(&world, 2 << 20, |_| {}).await;
        let _relay = keep_relaying(first, second, false);
        for turn in 1..=300 {
            let sql = format!(
                "INSERT INTO old SELECT {turn}, sha512((i + 1000 * {turn})::text::bytea) FROM generate_series(1, 200) i;
                UPDATE counts SET n = {turn} WHERE id = 1"
            );
            run(first, 1, &sql).await;
            world.sleep(SECOND / 5).await;
        }
        first.node(1).kill();
        let look = "SELECT n FROM counts WHERE id = 1; SELECT count(*) / 200 FROM old";
        let found = query(second, 1, look).await;
        assert!(found[0] == found[1] && (5..290).contains(&found[0]), "{found:?}");
        let pair = pair_of(&world.runtime(), first, second);
        world
            .within(20 * SECOND, promote(&pair.runtime, &*pair.standby, &pair.settings))
            .await
            .unwrap();
    });
}

#[test]
fn new_tables_that_do_not_fit_leave_a_standby_readable_and_fit_for_promotion() {
    simulate(0..2, async |world: World| {
        let [first, second] = &start_tight(&world, 2 << 20, |_| {}).await;
        let _relay = keep_relaying(first, second, false);
        let table =
            |n| format!("CREATE TABLE t{n} (a serial PRIMARY KEY, b int UNIQUE, c int UNIQUE);");
        run(first, 1, &String::from_iter((0..200).map(table))).await;
        world.sleep(30 * SECOND).await;
        first.node(1).kill();
        assert_eq!(query(second, 1, "SELECT count(*) FROM old").await, [0]);
        let pair = pair_of(&world.runtime(), first, second);
        let promoting = promote(&pair.runtime, &*pair.standby, &pair.settings);
        world.within(20 * SECOND, promoting).await.unwrap();
    });
}

/// One delivery has a delete, which needs no room, some inserts, and a load. It is tried with ever more room.
#[test]
fn no_later_try_at_a_load_that_does_not_fit_keeps_readers_out() {
    simulate(0..4, async |world: World| {
        let [first, second] =
            &start_tight(&world, 4 << 20, |it| it.stream.batch_bytes = 64 << 10).await;
        let rows =
            |count| format!("SELECT i, sha512(i::text::bytea) FROM generate_series(1, {count}) i");
        run(first, 1, "CREATE TABLE new (i int PRIMARY KEY, filler bytea)").await;
        demand_equality(first, second).await;
        for sql in [
            "DELETE FROM counts WHERE id = 1",
            &format!("INSERT INTO old {}", rows(100)),
            &format!("INSERT INTO new {}", rows(10_000 + 5000 * (world.seed() % 4))),
        ] {
            run(first, 1, sql).await;
            world.sleep(3 * SECOND).await;
        }
        let _relay = keep_relaying(first, second, false);
        for _ in 0..12 {
            world.sleep(3 * SECOND).await;
            query(second, 1, "SELECT count(*) FROM old").await;
            let free = async |it: conclave_instance::Stack| {
                let size = it.group.open_file("db/stream/ballast").await?.size();
                it.group.truncate("db/stream/ballast", size - (256 << 10)).await.map(drop)
            };
            crate::files::inside(second.stack(1).unwrap(), free).await.unwrap().unwrap();
        }
    })
    .assert_reached(&["standby: new trees were filled beside the readers"]);
}

async fn relay_a_load_that_does_not_fit(world: World) {
    let [first, second] = &start_tight(&world, 6 << 20, |_| {}).await;
    let rows =
        |count| format!("SELECT i, sha512(i::text::bytea) FROM generate_series(1, {count}) i");
    run(first, 1, "CREATE TABLE new (i int PRIMARY KEY, filler bytea)").await;
    run(first, 1, "INSERT INTO new SELECT -i FROM generate_series(1, 8000) i").await;
    demand_equality(first, second).await;
    run(first, 1, &format!("INSERT INTO new {}", rows(30_000 + 10_000 * world.seed()))).await;
    let state = Watched::new(Err(conclave_standby::Error::ForNow(String::new())));
    let watch = async {
        world.sleep(15 * SECOND).await;
        let relays = state.wait_for(|it| it.is_ok().then_some(()));
        assert!(world.runtime().timeout(15 * SECOND, relays).await.is_err(), "it seems to relay");
        assert_ne!(state.get().unwrap_err().to_string(), "");
    };
    let relay = conclave_standby::follow(pair_of(&world.runtime(), first, second), &state);
    tokio::select! { biased; () = watch => {}, Err(error) = relay => panic!("{error}") }
}

#[test]
fn a_relay_keeps_saying_that_a_load_does_not_fit() {
    simulate(0..3, relay_a_load_that_does_not_fit);
    let bug = conclave_runtime::Bug("StagingPassesForRecovery");
    conclave_simulator::catch_bug_by(
        bug,
        &["seems to relay"],
        0..3,
        relay_a_load_that_does_not_fit,
    );
}

#[test]
fn a_switchover_to_a_standby_without_room_for_its_stream_changes_nothing() {
    simulate(0..2, async |world: World| {
        let [first, second] = &start_tight(&world, 2 << 20, |_| {}).await;
        let pair = pair_of(&world.runtime(), first, second);
        let error = world.within(20 * SECOND, pair.switch_over()).await.unwrap_err();
        assert!(error.to_string().contains("nothing was changed"), "{error}");
        run(first, 1, "INSERT INTO old VALUES (1)").await;
        let free = async |it: conclave_instance::Stack| it.group.delete("db/stream/ballast").await;
        crate::files::inside(second.stack(1).unwrap(), free).await.unwrap().unwrap();
        world.sleep(10 * SECOND).await;
        switch_over(first, second).await;
        demand_equality(second, first).await;
    });
}

/// Its disks lack room for a load into an old table or a new one, or its cache for a change of the catalog.
#[test]
fn a_commit_that_does_not_fit_leaves_a_standby_that_can_be_read_and_promoted() {
    simulate(0..3, async |world: World| {
        let first =
            &crate::archive_rules::start(&world, 1, |it| *it = Settings::varied(&world, 4096))
                .await;
        run(
            first,
            1,
            "CREATE TABLE old AS SELECT i, sha512(i::text::bytea) FROM generate_series(1, 3000) i",
        )
        .await;
        let mut settings = Settings::varied(&world, 128);
        (settings.storage.extent_size, settings.pages.redo.capacity_bytes) = (64 << 10, 1 << 20);
        let layout =
            Layout { instances: 1, disks: 3, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let second = &SimulatedCluster::second(&world, layout, settings.clone());
        create(first, second, settings).await;
        demand_equality(first, second).await;
        let free = second.stack(1).unwrap().group.status().await.unwrap().free_bytes();
        let rows = format!(
            "SELECT i, sha512(i::text::bytea) FROM generate_series(1, {}) i",
            free / 2 / 160
        );
        let table = |n| format!("CREATE TABLE t{n} (a text DEFAULT '{}');", "x".repeat(3000));
        let works = [
            format!("INSERT INTO old {rows};"),
            format!("CREATE TABLE new AS {rows};"),
            (0..100).map(table).collect(),
        ];
        let (case, _relay) = (world.seed() as usize % 3, keep_relaying(first, second, false));
        run(first, 1, &format!("{} UPDATE counts SET n = 1 WHERE id = 1", works[case])).await;
        world.sleep(60 * SECOND).await;
        first.node(1).kill();
        let (pair, look) =
            (pair_of(&world.runtime(), first, second), "SELECT n FROM counts WHERE id = 1");
        assert_eq!(query(second, 1, look).await, [i64::from(case == 2)]);
        world
            .within(20 * SECOND, promote(&pair.runtime, &*pair.standby, &pair.settings))
            .await
            .unwrap();
        assert_eq!(query(second, 1, "SELECT count(*) FROM old").await, [3000]);
    });
}

#[test]
fn a_large_commit_beside_a_switchover_is_never_applied_while_writes_are_stopped() {
    simulate(0..3, async |world: World| {
        let sites @ Sites { first, second, .. } = &Sites::start(&world).await;
        let mut writer = connect(first, 1).await.unwrap();
        let load = "BEGIN; INSERT INTO notes SELECT generate_series(1, 100000)";
        assert_eq!(ask(&mut writer, load).await.error, None);
        demand_equality(first, second).await;
        let slices = || world.probe_count("standby: a slice was staged");
        let (batches, pair) = (world.probe_count("standby: segments were staged"), sites.pair());
        let commit = async {
            while world.probe_count("standby: segments were staged") <= batches + world.seed() % 2 {
                world.sleep(SECOND / 20_000).await;
            }
            second.nodes().iter().for_each(Process::pause);
            let resume = async {
                world.sleep(SECOND / 3).await;
                second.nodes().iter().for_each(Process::resume);
            };
            tokio::join!(biased; ask(&mut writer, "COMMIT"), resume).0
        };
        let at_demotion = async {
            while world.probe_count("switchover: step demoted") == 0 {
                world.sleep(SECOND / 20_000).await;
            }
            slices()
        };
        let (outcome, reply, before) =
            tokio::join!(biased; pair.switch_over(), commit, at_demotion);
        outcome.unwrap();
        assert_eq!(slices(), before, "the load was applied while nobody could write");
        assert_eq!(before > 0, reply.error.is_none(), "{:?}", reply.error);
    });
}

#[test]
fn a_standby_has_its_primarys_level_and_takes_no_rows_of_a_later_one() {
    simulate(0..2, async |world: World| {
        let level = conclave_types::Level::OLDEST;
        let first =
            &crate::archive_rules::start(&world, 1, |it| it.cluster.first_level = level).await;
        let (layout, settings) = (
            Layout { instances: 1, disks: 3, ..Layout::default() },
            Settings::varied(&world, 1024),
        );
        let second = &SimulatedCluster::second(&world, layout, settings.clone());
        create(first, second, settings).await;
        assert_eq!(second.stack(1).unwrap().membership.view().level, level);
        let (runtime, _relay) = (world.runtime(), keep_relaying(first, second, false));
        let finalize = async |it: &SimulatedCluster| {
            let session = conclave_instance::admin::Session::attach(&runtime, &it.deployment, None);
            session.await.unwrap().finalize(&it.deployment).await.unwrap();
        };
        demand_equality(first, second).await;
        if world.seed().is_multiple_of(2) {
            finalize(second).await;
            let refusal = pair_of(&runtime, first, second).switch_over().await.unwrap_err();
            assert!(refusal.to_string().contains("upgrade finalize"), "{refusal}");
            finalize(first).await;
        } else {
            finalize(first).await;
            run(first, 1, "UPDATE counts SET n = 1 WHERE id = 1").await;
            world.sleep(10 * SECOND).await;
            assert_eq!(query(second, 1, "SELECT n FROM counts WHERE id = 1").await, [0]);
            finalize(second).await;
        }
        demand_equality(first, second).await;
        switch_over(first, second).await;
    });
}

/// The disk without a vote has no logs, and so much space that no other can mirror.
#[test]
fn no_space_counts_as_free_once_the_disks_take_no_more() {
    simulate(0..2, async |world: World| {
        let mut settings = Settings::varied(&world, 1024);
        (settings.storage.extent_size, settings.pages.redo.capacity_bytes) = (64 << 10, 26 << 20);
        let layout =
            Layout { instances: 1, disks: 4, disk_size: ByteSize(32 << 20), ..Layout::default() };
        let cluster = SimulatedCluster::start_with(&world, layout, settings).await;
        let fill = async |conclave_instance::Stack { group, .. }| {
            group.create("db/stream/ballast", 0, group.options_for_records()).await?;
            for extents in 1.. {
                if group.extend("db/stream/ballast", extents << 16).await.is_err() {
                    break;
                }
            }
            group.status().await.map(|it| it.free_bytes())
        };
        let free = crate::files::inside(cluster.stack(1).unwrap(), fill).await.unwrap().unwrap();
        assert!(free < 1 << 20, "{free} bytes pass for free");
    });
}

#[test]
fn deletes_that_do_not_fit_leave_a_standby_readable() {
    simulate(0..4, async |world: World| {
        let with_runs = |it: &mut Settings| it.compaction = conclave_compaction::Settings::small();
        let [first, second] = &start_tight(&world, 30 << 20, with_runs).await;
        run(first, 1, "CREATE TABLE t (k text PRIMARY KEY)").await;
        let key = |number| format!("lpad(({number})::text, 7, '0') || repeat('k', 700)");
        run(
            first,
            1,
            &format!("INSERT INTO t SELECT {} FROM generate_series(1, 6000) i", key("i")),
        )
        .await;
        demand_equality(first, second).await;
        world.sleep(20 * SECOND).await;
        let fill = async |conclave_instance::Stack { group, .. }| {
            let status = group.status().await?;
            let size = (status.free_bytes() - status.headroom_bytes()) / 2 - (512 << 10);
            group.create("db/stream/more", size, group.options_for_records()).await.map(drop)
        };
        crate::files::inside(second.stack(1).unwrap(), fill).await.unwrap().unwrap();
        // As a backlog they arrive faster than any flush can make room.
        let relay = (world.seed() < 2).then(|| keep_relaying(first, second, false));
        for from in (0..6000).step_by(100) {
            run(
                first,
                1,
                &format!("DELETE FROM t WHERE k BETWEEN '{from:07}' AND '{:07}'", from + 95),
            )
            .await;
        }
        let _relay = relay.unwrap_or_else(|| keep_relaying(first, second, false));
        world.sleep(30 * SECOND).await;
        assert_eq!(query(second, 1, "SELECT count(*) FROM old").await, [0]);
    })
    .assert_reached(&["standby: a segment lacked room"]);
}
