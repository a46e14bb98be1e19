//! Many real threads append to one log on real files, which the simulator cannot show.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use conclave_cluster::testing::Shape;
use conclave_disk::DiskServer;
use conclave_redo::{Error, Redo};
use conclave_runtime::Runtime;
use conclave_storage::DiskGroup;
use conclave_types::NodeId;
use futures::future::join_all;
use parking_lot::Mutex;

use crate::{SECOND, commit, read_all, ring_of};

const WRITERS: u32 = 64;
const RECORDS_EACH: u32 = 100;

async fn open(runtime: &Runtime, directory: &Path) -> (Redo, Vec<DiskServer>) {
    let mut config = Shape::new(1, 3).config();
    let mut servers = Vec::new();
    for (&disk, entry) in &mut config.disks {
        let path = directory.join(disk.to_string());
        let own =
            conclave_disk::Config { disk, listen: "127.0.0.1:0".into(), path, capacity: 256 << 20 };
        let server = DiskServer::start(runtime, &config.credentials, own, &config.settings.disk)
            .await
            .unwrap();
        entry.address = server.address().to_owned();
        servers.push(server);
    }
    for addresses in config.nodes.values_mut() {
        (addresses.mesh, addresses.heartbeat) = ("127.0.0.1:0".into(), "127.0.0.1:0".into());
    }
    let formatter = conclave_cluster::format(runtime, &config).await.unwrap();
    conclave_storage::format(runtime, &formatter, Default::default()).await.unwrap();
    formatter.finish_format().await.unwrap();
    let membership = conclave_cluster::join(runtime, &config, NodeId(1)).await.unwrap();
    let group = DiskGroup::open(runtime, &membership, Default::default()).await.unwrap();
    (Redo::open(runtime.clone(), membership, group, ring_of(512 << 10)).await.unwrap(), servers)
}

#[test]
fn records_from_many_threads_are_read_back_where_they_were_put() {
    let directory = tempfile::tempdir().unwrap();
    let test = async |runtime: Runtime| {
        let (redo, _servers) = open(&runtime, directory.path()).await;
        let written = Arc::new(Mutex::new(Vec::new()));
        let writers = (0..WRITERS).map(|writer| {
            let (redo, written) = (redo.clone(), written.clone());
            runtime.spawn_owned(async move {
                for number in 0..RECORDS_EACH {
                    let record = format!("{writer}:{number},").repeat(number as usize).into_bytes();
                    let position = commit(&redo, &record).await.unwrap();
                    assert!(position <= redo.durable_position());
                    written.lock().push((position, record));
                }
            })
        });
        let writers = join_all(writers);
        let mut read = Vec::new();
        let read_and_cut = async {
            while read.len() < (WRITERS * RECORDS_EACH) as usize {
                let _ =
                    runtime.timeout(Duration::from_millis(50), redo.wait_for_pressure(0.5)).await;
                let span = redo.span();
                read.extend(read_all(&redo, span, 32 << 10).await?);
                redo.cut(span.end).await?;
            }
            Ok::<_, Error>(())
        };
        let finished = runtime
            .timeout(300 * SECOND, async { tokio::join!(biased; writers, read_and_cut) })
            .await;
        finished.unwrap().1.unwrap();
        written.lock().sort();
        assert!(*written.lock() == read);
    };
    Runtime::run(4, test).unwrap();
}
