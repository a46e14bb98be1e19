//! Measures `Membership::confirm` on one node, over loopback to three vote disks in this process.
//!
//! `cargo run --release -p conclave-cluster --example confirm`

use std::collections::BTreeMap;
use std::error::Error;
use std::time::Duration;

use conclave_cluster::{Config, DiskConfig, Membership, Settings};
use conclave_disk::DiskServer;
use conclave_runtime::Runtime;
use conclave_transport::Credentials;
use conclave_types::{ClusterId, DiskId};
use futures::future::try_join_all;

const THREADS: usize = 4;
const LENGTH: Duration = Duration::from_secs(3);

fn main() -> Result<(), Box<dyn Error>> {
    Runtime::run(THREADS, async |runtime| {
        let (directory, credentials) =
            (tempfile::tempdir()?, Credentials::new(ClusterId(1), [0; 32]));
        let (settings, mut servers, mut disks) = (Settings::default(), Vec::new(), BTreeMap::new());
        for disk in (1..=3).map(DiskId) {
            let (listen, path) = ("127.0.0.1:0".into(), directory.path().join(disk.to_string()));
            let config = conclave_disk::Config { disk, listen, path, capacity: 1 << 20 };
            let server = DiskServer::start(&runtime, &credentials, config, &settings.disk).await?;
            let address = server.address().to_owned();
            disks.insert(
                disk,
                DiskConfig { address, failure_group: disk.0, vote: true, holds_data: true },
            );
            servers.push(server);
        }
        let (nodes, remembered_disks, zones) = Default::default();
        let config = Config { credentials, nodes, disks, remembered_disks, zones, settings };
        let member = conclave_cluster::format(&runtime, &config).await?;
        for callers in [1, 16, 128, 1024] {
            let used = processor_time()?;
            let calls =
                (0..callers).map(|_| runtime.spawn_owned(call(runtime.clone(), member.clone())));
            let mut waits = try_join_all(calls).await?.concat();
            waits.sort();
            let [median, tail] = [50, 99].map(|percent| waits[waits.len() * percent / 100]);
            let rate = waits.len() as u64 / LENGTH.as_secs();
            let cost = (processor_time()? - used) / waits.len() as u32;
            println!(
                "{callers:>5} callers: {rate:>8} a second, median {median:.0?}, p99 {tail:.0?}, \
                 {cost:.1?} of processor time each, disks included"
            );
        }
        Ok(())
    })?
}

async fn call(runtime: Runtime, member: Membership) -> Vec<Duration> {
    let (end, mut waits) = (runtime.now() + LENGTH, Vec::new());
    while let began = runtime.now()
        && began < end
    {
        member.confirm().await.expect("nobody else is there to evict it");
        waits.push(runtime.now() - began);
    }
    waits
}

fn processor_time() -> Result<Duration, Box<dyn Error>> {
    let mut nanos = 0;
    for thread in std::fs::read_dir("/proc/self/task")? {
        let figures = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        nanos += figures.split(' ').next().unwrap_or_default().parse::<u64>()?;
    }
    Ok(Duration::from_nanos(nanos))
}
