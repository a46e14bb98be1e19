//! One disk server and its clients, in the simulator.

mod blocks;
mod fencing;
mod paths;
mod refusals;
mod tears;
mod voting;

use std::time::Duration;

use bytes::Bytes;
use conclave_disk::{
    BootId, Config, ControlClient, DataClient, DiskServer, Endpoint, Error, FenceRecord, Header,
    Settings, StartError,
};
use conclave_runtime::Runtime;
use conclave_simulator::{Drive, Process, World};
use conclave_transport::Credentials;
use conclave_types::{BLOCK_SIZE, ClusterId, DiskId, Epoch, Incarnation, Member, NodeId};

const ADDRESS: &str = "disk:1";
const PATH: &str = "drive";
const CAPACITY: u64 = 1 << 30;
const BLOCK: u64 = BLOCK_SIZE as u64;
const SECOND: Duration = Duration::from_secs(1);

const ONE: Member = member(1, 1);
const TWO: Member = member(2, 1);

const fn member(node: u16, incarnation: u64) -> Member {
    Member { node: NodeId(node), incarnation: Incarnation(incarnation) }
}

fn record(epoch: u64, members: &[Member]) -> FenceRecord {
    FenceRecord { epoch: Epoch(epoch), members: members.to_vec(), payload: Bytes::new() }
}

/// A block that carries `number`.
fn block(number: u64) -> Bytes {
    number.to_le_bytes().repeat(BLOCK_SIZE / 8).into()
}

fn number_in(block: &[u8]) -> u64 {
    u64::from_le_bytes(*block.first_chunk().unwrap())
}

fn credentials() -> Credentials {
    Credentials::new(ClusterId(1), [1; 32])
}

fn endpoint() -> Endpoint {
    Endpoint { disk: DiskId(1), address: ADDRESS.into() }
}

async fn start_as(
    runtime: &Runtime,
    credentials: &Credentials,
    disk: DiskId,
) -> Result<DiskServer, StartError> {
    let config = Config { disk, listen: ADDRESS.into(), path: PATH.into(), capacity: CAPACITY };
    DiskServer::start(runtime, credentials, config, &Settings::default()).await
}

struct Rig {
    world: World,
    server: Process,
    drive: Drive,
    control: ControlClient,
}

impl Rig {
    /// A running, blank disk.
    async fn blank(world: &World) -> Self {
        let server = world.process("disk");
        server.start(|runtime| async move {
            let _server = start_as(&runtime, &credentials(), DiskId(1)).await.unwrap();
            std::future::pending().await
        });
        let control =
            ControlClient::new(&world.runtime(), &credentials(), endpoint(), &Settings::default());
        let rig = Self { world: world.clone(), server, drive: world.drive(PATH), control };
        rig.header().await;
        rig
    }

    /// A disk that is open for [`ONE`] and [`TWO`] in epoch 1.
    async fn open(world: &World) -> (Self, BootId) {
        let rig = Self::blank(world).await;
        let boot = rig.fence(1, &[ONE, TWO]).await.unwrap().boot;
        (rig, boot)
    }

    /// Waits until the server answers.
    async fn header(&self) -> Header {
        let asking = async {
            loop {
                match self.control.header().await {
                    Ok(header) => return header,
                    Err(_) => self.world.sleep(SECOND / 100).await,
                }
            }
        };
        self.world.within(60 * SECOND, asking).await
    }

    async fn fence(&self, epoch: u64, members: &[Member]) -> Result<Header, Error> {
        self.control.fence(self.header().await.boot, record(epoch, members), true).await
    }

    async fn power_cycle(&self) -> Header {
        self.server.cut_power();
        self.server.boot();
        self.header().await
    }

    fn client(&self, member: Member, boot: BootId) -> DataClient {
        client_on(&self.world.runtime(), member, boot)
    }
}

fn client_on(runtime: &Runtime, member: Member, boot: BootId) -> DataClient {
    DataClient::new(runtime, &credentials(), endpoint(), member, boot, &Settings::default())
}
