//! Fences racing with writes on real threads and a real file, which the simulator cannot imitate.

use bytes::Bytes;
use conclave_disk::{
    Config, ControlClient, DataClient, DiskServer, Durability, Endpoint, Error, FenceRecord,
    Priority, Settings,
};
use conclave_runtime::{Runtime, Watched};
use conclave_transport::Credentials;
use conclave_types::{BLOCK_SIZE, ClusterId, DiskId, Epoch, Incarnation, Member, NodeId};

const BLOCKS: usize = 24;
const READER: Member = Member { node: NodeId(1), incarnation: Incarnation(1) };

/// Writes ever different bytes to one block until it is refused.
async fn scribble(data: DataClient, block: usize, progress: Watched<usize>) -> Error {
    let (offset, priority) = ((block * BLOCK_SIZE) as u64, Priority::ALL[block % 3]);
    for count in 0_u64.. {
        let bytes = count.to_le_bytes().repeat(BLOCK_SIZE / 8).into();
        match data.write(offset, bytes, Durability::Volatile, priority).await {
            Ok(()) => progress.update(|written| *written += 1),
            Err(error) => return error,
        }
    }
    unreachable!("the count never runs out")
}

#[test]
fn nothing_changes_once_a_fence_is_acknowledged() {
    let directory = tempfile::tempdir().unwrap();
    let (credentials, settings) = (Credentials::new(ClusterId(1), [1; 32]), Settings::default());
    let (listen, path) = ("127.0.0.1:0".into(), directory.path().join("disk"));
    let config = Config { disk: DiskId(1), listen, path, capacity: 1 << 20 };
    Runtime::run(4, async |runtime| {
        let server = DiskServer::start(&runtime, &credentials, config, &settings).await.unwrap();
        let endpoint = Endpoint { disk: DiskId(1), address: server.address().into() };
        let control = ControlClient::new(&runtime, &credentials, endpoint.clone(), &settings);
        let boot = server.header().boot;
        let client = |member| {
            DataClient::new(&runtime, &credentials, endpoint.clone(), member, boot, &settings)
        };
        let fence = |epoch, members| {
            control.fence(
                boot,
                FenceRecord { epoch: Epoch(epoch), members, payload: Bytes::new() },
                true,
            )
        };
        let reader = client(READER);
        for round in 1..=40 {
            let member = Member { node: NodeId(2), incarnation: Incarnation(round) };
            fence(2 * round, vec![READER, member]).await.unwrap();
            let (writer, progress) = (client(member), Watched::new(0));
            let writers =
                (0..BLOCKS).map(|block| scribble(writer.clone(), block, progress.clone()));
            let writers: Vec<_> = writers.map(|writing| runtime.spawn_owned(writing)).collect();
            progress.wait_until(|&written| written > BLOCKS).await;

            let fenced = fence(2 * round + 1, vec![READER]).await.unwrap();
            let before = reader.read(0, BLOCKS * BLOCK_SIZE, Priority::Read).await.unwrap();
            for writing in writers {
                assert_eq!(writing.await, Ok(Error::Revoked(member)));
            }
            assert!(reader.read(0, BLOCKS * BLOCK_SIZE, Priority::Read).await.unwrap() == before);
            assert_eq!(server.header().counters.writes, fenced.counters.writes);
        }
    })
    .unwrap();
}
