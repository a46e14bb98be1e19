//! Compares ways for one instance to use its cores. See `journal/decisions/02-runtime.md`.
//!
//! ```text
//! cargo run --release -p conclave-runtime --example threading -- RATE SERVER...
//! ```
//!
//! RATE is in requests a second, with 0 for as many as possible. Each SERVER is `pool:N`, a pool
//! of N threads that share a queue, or `reactors:N`, N threads that each keep their own connections.
//! A request is shaped like a transfer: about 20 µs of work, some of it under shared latches, and
//! then a wait for a group commit. With `REPORTS` set in the environment, one request in 10,000 also
//! computes for 30 ms without yielding.

use std::hint::black_box;
use std::io::{self, BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use conclave_runtime::{Instant, Runtime, Stream};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, oneshot};

const CONNECTIONS: u32 = 3000;
const CLIENT_THREADS: usize = 8;
const MESSAGE_BYTES: usize = 128;
const PAGES: usize = 1024;
const WARM_UP: Duration = Duration::from_secs(1);
const MEASURED: Duration = Duration::from_secs(4);

fn main() -> io::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [serve, server] if serve == "serve" => run_server(server),
        [rate, servers @ ..] => {
            let rate = rate.parse().map_err(io::Error::other)?;
            servers.iter().try_for_each(|server| measure(rate, server))
        }
        [] => Err(io::Error::other("usage: threading RATE pool:N|reactors:N...")),
    }
}

struct Engine {
    pages: Vec<Mutex<u64>>,
    steps_per_microsecond: u64,
    reports: bool,
    committing: Mutex<Vec<oneshot::Sender<()>>>,
    commit_wanted: Notify,
}

fn compute(steps: u64, seed: u64) -> u64 {
    (0..steps).fold(seed, |value, step| black_box(value.rotate_left(5) ^ step).wrapping_mul(31))
}

/// Takes the best of several tries, as the machine may be busy.
fn calibrate(runtime: &Runtime) -> u64 {
    const STEPS: u64 = 200_000;
    let time = |seed| {
        let start = runtime.now();
        black_box(compute(STEPS, seed));
        runtime.now() - start
    };
    STEPS * 1000 / (0..100).map(time).min().expect("there were tries").as_nanos() as u64
}

impl Engine {
    /// Every request takes page 0, as every transfer of the busiest account would.
    async fn execute(&self, key: u64) {
        let microseconds = if self.reports && key.is_multiple_of(10_000) { 30_000 } else { 15 };
        let mut value = compute(microseconds * self.steps_per_microsecond, key);
        for (page, microseconds) in [(key as usize % PAGES, 4), (0, 1)] {
            let mut page = self.pages[page].lock();
            value = compute(microseconds * self.steps_per_microsecond, value ^ *page);
            *page = value;
        }
        let (sender, committed) = oneshot::channel();
        self.committing.lock().push(sender);
        self.commit_wanted.notify_one();
        committed.await.expect("the log goes on for ever");
    }

    async fn commit(&self, runtime: Runtime) {
        loop {
            self.commit_wanted.notified().await;
            let group = std::mem::take(&mut *self.committing.lock());
            runtime.sleep(Duration::from_micros(300)).await;
            for sender in group {
                let _ = sender.send(());
            }
        }
    }

    async fn serve(&self, mut stream: Stream) -> io::Result<()> {
        // With room to spare, so that a short read shows the socket to be empty.
        let mut buffer = [0; 2 * MESSAGE_BYTES];
        while stream.read(&mut buffer).await? == MESSAGE_BYTES {
            self.execute(u64::from_le_bytes(*buffer.first_chunk().expect("it is long enough")))
                .await;
            stream.write_all(&buffer[..MESSAGE_BYTES]).await?;
        }
        Ok(())
    }
}

fn run_server(server: &str) -> io::Result<()> {
    let (style, threads) = server.split_once(':').ok_or(io::ErrorKind::InvalidInput)?;
    let (is_pool, threads) = (style == "pool", threads.parse().map_err(io::Error::other)?);
    Runtime::run(if is_pool { threads } else { 1 }, async |runtime| {
        let homes: Vec<Runtime> = if is_pool {
            vec![runtime.clone()]
        } else {
            (0..threads).map(|_| runtime.dedicated("reactor")).collect()
        };
        let engine = Arc::new(Engine {
            pages: (0..PAGES).map(|_| Mutex::new(0)).collect(),
            steps_per_microsecond: calibrate(&runtime),
            reports: std::env::var_os("REPORTS").is_some(),
            committing: Mutex::default(),
            commit_wanted: Notify::new(),
        });
        let (log, home) = (engine.clone(), homes[0].clone());
        homes[0].spawn(async move { log.commit(home).await });
        let listener = runtime.listen("127.0.0.1:0")?;
        println!("{}", listener.address());
        for home in homes.iter().cycle() {
            let (engine, stream) = (engine.clone(), home.adopt(listener.accept().await?.0)?);
            home.spawn(async move { drop(engine.serve(stream).await) });
        }
        Ok(())
    })?
}

/// One connection's requests. Returns the latencies, from the intended times, of those measured.
async fn client(
    runtime: Runtime,
    mut stream: Stream,
    rate: u32,
    start: Instant,
) -> io::Result<Vec<Duration>> {
    let gap = (Duration::from_secs(1) * CONNECTIONS).checked_div(rate);
    let mut due =
        runtime.now() + gap.unwrap_or_default() / 10_000 * runtime.random_in(0..10_000) as u32;
    let (mut latencies, mut buffer) = (Vec::new(), [0; 2 * MESSAGE_BYTES]);
    loop {
        if gap.is_some() {
            runtime.sleep_until(due).await;
        }
        buffer[..8].copy_from_slice(&runtime.random().to_le_bytes());
        stream.write_all(&buffer[..MESSAGE_BYTES]).await?;
        assert_eq!(stream.read(&mut buffer).await?, MESSAGE_BYTES);
        let now = runtime.now();
        if now >= start + MEASURED {
            return Ok(latencies);
        }
        if now >= start {
            latencies.push(now - due);
        }
        due = gap.map_or(now, |gap| due + gap);
    }
}

/// The processor time that all of a process's threads have had.
fn processor_time(process: u32) -> io::Result<Duration> {
    let mut total = Duration::ZERO;
    for thread in std::fs::read_dir(format!("/proc/{process}/task"))? {
        let statistics = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        let nanos = statistics.split(' ').next().unwrap_or_default().parse();
        total += Duration::from_nanos(nanos.map_err(io::Error::other)?);
    }
    Ok(total)
}

async fn load(
    runtime: Runtime,
    address: &str,
    process: u32,
    rate: u32,
) -> io::Result<(Vec<Duration>, Duration)> {
    let mut streams = Vec::new();
    for _ in 0..CONNECTIONS {
        streams.push(runtime.connect(address).await?);
    }
    let start = runtime.now() + WARM_UP;
    let spawn = |stream| runtime.spawn_owned(client(runtime.clone(), stream, rate, start));
    let clients = join_all(streams.into_iter().map(spawn));
    runtime.sleep_until(start).await;
    let before = processor_time(process)?;
    runtime.sleep_until(start + MEASURED).await;
    let used = processor_time(process)? - before;
    let mut latencies = Vec::new();
    for outcome in clients.await {
        latencies.extend(outcome.map_err(io::Error::other)??);
    }
    Ok((latencies, used))
}

fn measure(rate: u32, server: &str) -> io::Result<()> {
    let mut child = Command::new(std::env::current_exe()?)
        .args(["serve", server])
        .stdout(Stdio::piped())
        .spawn()?;
    let mut address = String::new();
    BufReader::new(child.stdout.take().expect("it is piped")).read_line(&mut address)?;
    let outcome =
        Runtime::run(CLIENT_THREADS, |runtime| load(runtime, address.trim(), child.id(), rate));
    child.kill()?;
    child.wait()?;
    let (mut latencies, used) = outcome??;
    latencies.sort_unstable();
    let count = latencies.len();
    println!(
        "{server:<12} {:>7.0} requests/s  {:>5.1} µs of CPU each  p50 {:>6.1?}  p99 {:>6.1?}",
        count as f64 / MEASURED.as_secs_f64(),
        used.as_secs_f64() * 1e6 / count as f64,
        latencies[count / 2],
        latencies[count * 99 / 100],
    );
    Ok(())
}
