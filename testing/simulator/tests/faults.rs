//! Each fault does what it says, and a seed replays.

use std::future::pending;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use conclave_runtime::{Bug, Device, Durability, Runtime, Stream};
use conclave_simulator::{
    BlocksWritten, DeviceFailure, Mayhem, Probe, Process, Simulation, World, catch_bug, simulate,
};
use conclave_types::BLOCK_SIZE;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const SECOND: Duration = Duration::from_secs(1);
const BLOCK: u64 = BLOCK_SIZE as u64;

async fn start_echo(world: &World) -> Process {
    let server = world.process("echo");
    server.start(|runtime| async move {
        let listener = runtime.listen("echo:7").unwrap();
        while let Ok((stream, _)) = listener.accept().await {
            let (mut reader, mut writer) = stream.into_split();
            runtime.spawn(async move { drop(tokio::io::copy(&mut reader, &mut writer).await) });
        }
    });
    world.sleep(SECOND).await;
    server
}

async fn ping(stream: &mut Stream, number: u64) -> std::io::Result<()> {
    stream.write_u64(number).await?;
    assert_eq!(stream.read_u64().await?, number);
    Ok(())
}

async fn is_silent(world: &World, stream: &mut Stream) -> bool {
    world.runtime().timeout(5 * SECOND, stream.read_u8()).await.is_err()
}

async fn open(runtime: &Runtime) -> Device {
    runtime.open_device(Path::new("device"), Some(64 * BLOCK)).await.unwrap()
}

fn blocks(count: usize, byte: u8) -> Bytes {
    vec![byte; count * BLOCK_SIZE].into()
}

#[test]
fn connections_share_a_link_of_limited_speed_and_a_short_message_passes_them() {
    simulate(0..8, |world| async move {
        let server = start_echo(&world).await;
        // The limit holds at either end.
        let limited = if world.seed() % 2 == 0 { server } else { world.processes()[0].clone() };
        world.limit_link_speed(&limited, 1_000_000);
        let echo_a_megabyte = async || {
            let stream = world.runtime().connect("echo:7").await.unwrap();
            let (mut reader, mut writer) = stream.into_split();
            let sent: Vec<u8> = (0..250_000_u32).flat_map(u32::to_le_bytes).collect();
            let mut received = vec![0; sent.len()];
            let (writing, reading) = (writer.write_all(&sent), reader.read_exact(&mut received));
            tokio::try_join!(biased; writing, reading).unwrap();
            assert!(received == sent);
        };
        let short_message = async {
            let mut stream = world.runtime().connect("echo:7").await.unwrap();
            world.sleep(SECOND).await;
            world.within(SECOND / 10, ping(&mut stream, 1)).await.unwrap();
        };
        let began = world.elapsed();
        tokio::join!(biased; echo_a_megabyte(), echo_a_megabyte(), short_message);
        let took = world.elapsed() - began;
        assert!((2 * SECOND..SECOND * 22 / 10).contains(&took), "{took:?}");
    });
}

#[test]
fn a_stream_keeps_its_order_through_a_full_window() {
    simulate(0..8, |world| async move {
        start_echo(&world).await;
        let (mut reader, mut writer) =
            world.runtime().connect("echo:7").await.unwrap().into_split();
        let sent: Vec<u8> = (0..1_000_000_u32).flat_map(u32::to_le_bytes).collect();
        let mut received = Vec::new();
        let send = async {
            writer.write_all(&sent).await.unwrap();
            drop(writer);
        };
        tokio::join!(send, async { reader.read_to_end(&mut received).await.unwrap() });
        assert!(sent == received);
    });
}

#[test]
fn a_pause_or_a_cut_delays_and_loses_nothing() {
    simulate(0..30, |world| async move {
        let (server, client) = (start_echo(&world).await, world.process("client"));
        let mut stream = client.boot().connect("echo:7").await.unwrap();
        match world.seed() % 3 {
            0 => server.pause(),
            1 => world.cut_one_way(&client, &server),
            _ => world.cut_one_way(&server, &client),
        }
        stream.write_u8(9).await.unwrap();
        assert!(is_silent(&world, &mut stream).await);
        assert_eq!(world.heal_and_demand(SECOND, stream.read_u8()).await.unwrap(), 9);
    });
}

#[test]
fn a_kill_is_heard_at_once_and_a_power_cut_is_not() {
    simulate(0..20, |world| async move {
        let (server, runtime) = (start_echo(&world).await, world.runtime());
        let mut stream = runtime.connect("echo:7").await.unwrap();
        server.kill();
        assert!(!is_silent(&world, &mut stream).await);
        assert_eq!(
            runtime.connect("echo:7").await.err().unwrap().kind(),
            ErrorKind::ConnectionRefused
        );

        server.restart();
        world.sleep(SECOND).await;
        let mut stream = runtime.connect("echo:7").await.unwrap();
        ping(&mut stream, 1).await.unwrap();
        server.cut_power();
        assert!(is_silent(&world, &mut stream).await);
        assert!(runtime.timeout(SECOND, runtime.connect("echo:7")).await.is_err());
        server.restart();
        assert_eq!(ping(&mut stream, 2).await.unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_hang_spares_dedicated_threads() {
    simulate(0..8, |world| async move {
        let process = world.process("node");
        let runtime = process.boot();
        process.hang();
        let mut worker = runtime.spawn_owned(async {});
        runtime.dedicated("beat").spawn_owned(async {}).await.unwrap();
        assert!(world.runtime().timeout(SECOND, &mut worker).await.is_err());
        process.resume();
        worker.await.unwrap();
    });
}

#[test]
fn a_jump_of_the_monotonic_clock_fires_timers_early() {
    simulate(0..8, |world| async move {
        let process = world.process("node");
        let runtime = process.boot();
        let sleeper = runtime.spawn_owned(runtime.sleep(100 * SECOND));
        world.sleep(SECOND).await;
        process.jump_monotonic_clock(98 * SECOND);
        world.within(2 * SECOND, sleeper).await.unwrap();
        assert!(world.elapsed() >= 2 * SECOND);
    });
}

#[test]
fn a_slew_moves_timers_and_the_time_of_day_but_not_the_raw_clock() {
    simulate(0..2, |world| async move {
        let (process, percent) = (world.process("node"), [8, -8][world.seed() as usize % 2]);
        let runtime = process.boot();
        let (raw, day) = (runtime.raw_now(), runtime.wall_clock());
        let sleeper = runtime.spawn_owned(runtime.sleep((100 + percent) as u32 * SECOND));
        process.slew_clocks(percent * 10_000);
        sleeper.await.unwrap();
        let by_day = runtime.wall_clock().duration_since(day).unwrap();
        let lengths = [world.elapsed(), runtime.raw_now() - raw, by_day];
        assert_eq!(lengths.map(|it| it.as_secs_f64().round() as i64), [100, 100, 100 + percent]);
    });
}

#[test]
fn a_power_cut_keeps_what_is_durable_and_tears_the_rest() {
    let coverage = simulate(0..40, |world| async move {
        let process = world.process("disk");
        let device = open(&process.boot()).await;
        device.write(0, blocks(1, 1), Durability::Volatile).await.unwrap();
        device.flush().await.unwrap();
        device.write(BLOCK, blocks(1, 2), Durability::Durable).await.unwrap();
        device.write(2 * BLOCK, blocks(8, 3), Durability::Volatile).await.unwrap();
        drop(device.write(10 * BLOCK, blocks(8, 4), Durability::Durable));
        process.cut_power();

        let contents = open(&process.boot()).await.read(0, 18 * BLOCK_SIZE).await.unwrap();
        let is_whole = |bytes: &[u8]| bytes.iter().all(|&byte| byte == bytes[0]);
        assert!(contents.chunks(512).chain(contents.chunks(BLOCK_SIZE).take(2)).all(is_whole));
        if !contents.chunks(BLOCK_SIZE).all(is_whole) {
            world.runtime().probe("block torn");
        }
        let firsts: Vec<u8> = contents.chunks(BLOCK_SIZE).map(|block| block[0]).collect();
        assert_eq!(firsts[..2], [1, 2]);
        for (name, part, byte) in [
            ("unflushed write torn", &firsts[2..10], 3),
            ("write in flight torn", &firsts[10..], 4),
        ] {
            if part.contains(&0) && part.contains(&byte) {
                world.runtime().probe(name);
            }
        }
    });
    coverage.assert_reached(&["block torn", "unflushed write torn", "write in flight torn"]);
}

#[test]
fn a_device_can_fail_freeze_rot_and_go_back_in_time() {
    simulate(0..8, |world| async move {
        let (device, drive) = (open(&world.runtime()).await, world.drive("device"));
        assert!(world.runtime().open_device(Path::new("device"), None).await.is_err());
        assert_eq!(device.read(1, BLOCK_SIZE).await.unwrap_err().kind(), ErrorKind::InvalidInput);
        device.write(0, blocks(1, 1), Durability::Durable).await.unwrap();
        let old = drive.snapshot();

        drive.fail(DeviceFailure::Full);
        let refused = device.write(BLOCK, blocks(1, 2), Durability::Durable).await;
        assert_eq!(refused.unwrap_err().kind(), ErrorKind::StorageFull);
        drive.fail(DeviceFailure::Frozen);
        let mut write = device.write(0, blocks(1, 3), Durability::Durable);
        assert!(world.runtime().timeout(SECOND, &mut write).await.is_err());
        world.heal_and_demand(SECOND, write).await.unwrap();

        drive.corrupt(0);
        assert_ne!(device.read(0, BLOCK_SIZE).await.unwrap(), blocks(1, 3));
        drive.restore(old);
        assert_eq!(device.read(0, BLOCK_SIZE).await.unwrap(), blocks(1, 1));
        drive.wipe();
        assert!(drive.used_blocks().is_empty());
    });
}

#[test]
fn a_checker_can_kill_a_process_at_a_probe() {
    simulate(0..8, |world| async move {
        let offsets = Arc::new(Mutex::new(Vec::new()));
        let seen = offsets.clone();
        world.observe(move |_, written: &BlocksWritten| seen.lock().push(written.offset));
        world.observe(|origin, _: &Probe| origin.process.kill());
        world.process("disk").start(|runtime| async move {
            let device = open(&runtime).await;
            device.write(0, blocks(1, 1), Durability::Durable).await.unwrap();
            runtime.probe("between the writes");
            let _ = device.write(BLOCK, blocks(1, 1), Durability::Durable).await;
        });
        world.sleep(SECOND).await;
        assert_eq!(*offsets.lock(), [0]);
    });
}

async fn echo_under_mayhem(world: World) {
    let (server, client) = (start_echo(&world).await, world.process("client"));
    let answers = Arc::new(AtomicU64::new(0));
    let counter = answers.clone();
    client.start(move |runtime| {
        let counter = counter.clone();
        async move {
            loop {
                let _ = runtime
                    .timeout(SECOND, async {
                        ping(&mut runtime.connect("echo:7").await?, runtime.random()).await?;
                        std::io::Result::Ok(counter.fetch_add(1, Relaxed))
                    })
                    .await;
                runtime.sleep(Duration::from_millis(10)).await;
            }
        }
    });
    Mayhem::new(&[server, client]).run(&world, 20 * SECOND).await;
    let before = answers.load(Relaxed);
    world
        .heal_and_demand(3 * SECOND, world.until(3 * SECOND, || answers.load(Relaxed) > before))
        .await;
}

#[test]
fn service_returns_after_mayhem() {
    simulate(0..100, echo_under_mayhem);
}

#[test]
fn a_seed_replays_and_another_differs() {
    let fingerprint = |seed| {
        let simulation = Simulation::new(seed);
        simulation.block_on(echo_under_mayhem(simulation.world()));
        simulation.fingerprint()
    };
    assert_eq!(fingerprint(1), fingerprint(1));
    assert_ne!(fingerprint(1), fingerprint(2));
}

#[test]
#[should_panic(expected = "two runs differ")]
fn state_that_outlives_a_run_is_noticed() {
    let runs = AtomicU64::new(0);
    simulate(0..1, |world| {
        let run = runs.fetch_add(1, Relaxed);
        async move {
            start_echo(&world).await;
            ping(&mut world.runtime().connect("echo:7").await.unwrap(), run).await.unwrap();
        }
    });
}

#[test]
#[should_panic(expected = "deadlock")]
fn a_deadlock_is_reported() {
    Simulation::new(0).block_on(pending::<()>());
}

#[test]
fn a_planted_bug_is_caught_and_is_otherwise_absent() {
    let test = |world: World| async move {
        let runtime = world.runtime();
        let unlucky = (0..20).any(|_| runtime.buggify("unlucky"));
        assert!(!(unlucky && runtime.planted(Bug("SkipFence"))), "the bug struck");
    };
    simulate(0..40, test).assert_reached(&["unlucky"]);
    assert_eq!(catch_bug(Bug("SkipFence"), 0..40, test), "the bug struck");
}

#[test]
fn a_finished_run_frees_its_tasks_and_programs() {
    let token = Arc::new(());
    let simulation = Simulation::new(0);
    let held = (token.clone(), simulation.world());
    simulation.process("node").start(move |_| {
        let held = held.clone();
        async move {
            let _held = held;
            pending().await
        }
    });
    simulation.run_for(SECOND);
    drop(simulation);
    assert_eq!(Arc::strong_count(&token), 1);
}
