//! Measures round trips between one hub and seven other members over loopback, all in one process.
//!
//! ```text
//! cargo run --release -p conclave-mesh --example throughput -- THREADS CALLERS REPLY_BYTES
//! ```
//!
//! Each member has THREADS threads. Each of the seven has CALLERS tasks, which call the hub over and
//! over with 100 bytes.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use conclave_mesh::{Channel, Mesh, Peer, Settings};
use conclave_runtime::{Runtime, Watched};
use conclave_transport::Credentials;
use conclave_types::{ClusterId, Incarnation, Member, NodeId};

const MEMBERS: u16 = 8;
const WARM_UP: Duration = Duration::from_secs(1);
const MEASURED: Duration = Duration::from_secs(3);

struct Trial {
    callers: usize,
    reply_bytes: usize,
    peers: Watched<Vec<Peer>>,
    calls: Vec<Counter>,
    outcome: OnceLock<(u64, Duration)>,
}

/// On a cache line of its own.
#[derive(Default)]
#[repr(align(128))]
struct Counter(AtomicU64);

fn member(node: u16) -> Member {
    Member { node: NodeId(node), incarnation: Incarnation(1) }
}

fn processor_time() -> Duration {
    let threads = std::fs::read_dir("/proc/self/task").unwrap();
    let statistics = threads
        .map(|thread| std::fs::read_to_string(thread.unwrap().path().join("schedstat")).unwrap());
    Duration::from_nanos(
        statistics.map(|line| line.split(' ').next().unwrap().parse::<u64>().unwrap()).sum(),
    )
}

async fn run_member(runtime: Runtime, node: u16, trial: Arc<Trial>) {
    let listener = runtime.listen("127.0.0.1:0").unwrap();
    let peer = Peer { member: member(node), address: listener.address().to_owned(), present: true };
    let mesh = Mesh::new(
        runtime.clone(),
        Credentials::new(ClusterId(1), [7; 32]),
        peer.member,
        Settings::default(),
    );
    mesh.listen(listener);
    trial.peers.update(|peers| peers.push(peer));
    mesh.set_members(&trial.peers.wait_until(|peers| peers.len() == usize::from(MEMBERS)).await);
    if node == 0 {
        let reply_bytes = trial.reply_bytes;
        mesh.serve_calls(Channel::Forward, move |_, _| async move { vec![1; reply_bytes] });
        let sample = || {
            (trial.calls.iter().map(|count| count.0.load(Relaxed)).sum::<u64>(), processor_time())
        };
        runtime.sleep(WARM_UP).await;
        let before = sample();
        runtime.sleep(MEASURED).await;
        let after = sample();
        trial.outcome.get_or_init(|| (after.0 - before.0, after.1 - before.1));
        return trial.peers.set(Vec::new());
    }
    for _ in 0..trial.callers {
        let (mesh, trial) = (mesh.clone(), trial.clone());
        runtime.spawn(async move {
            while mesh.call(member(0), Channel::Forward, &[0; 100]).await.is_ok() {
                trial.calls[usize::from(node)].0.fetch_add(1, Relaxed);
            }
        });
    }
    trial.peers.wait_until(Vec::is_empty).await;
}

fn main() {
    let numbers: Result<Vec<usize>, _> =
        std::env::args().skip(1).map(|text| text.parse()).collect();
    let Ok([threads, callers, reply_bytes]) = numbers.as_deref() else {
        return eprintln!("usage: throughput THREADS CALLERS REPLY_BYTES");
    };
    let trial = Arc::new(Trial {
        callers: *callers,
        reply_bytes: *reply_bytes,
        peers: Watched::default(),
        calls: (0..MEMBERS).map(|_| Counter::default()).collect(),
        outcome: OnceLock::new(),
    });
    std::thread::scope(|scope| {
        for node in 0..MEMBERS {
            let trial = trial.clone();
            scope.spawn(move || {
                Runtime::run(*threads, |runtime| run_member(runtime, node, trial)).unwrap()
            });
        }
    });
    let &(calls, used) = trial.outcome.get().expect("the hub has measured");
    let (rate, each) =
        (calls as f64 / MEASURED.as_secs_f64(), used.as_secs_f64() * 1e6 / calls as f64);
    let round_trip = 1e6 * (usize::from(MEMBERS - 1) * callers) as f64 / rate;
    println!(
        "{rate:.0} calls/s, {each:.1} µs of CPU each at both ends together, {round_trip:.0} µs a round trip"
    );
}
