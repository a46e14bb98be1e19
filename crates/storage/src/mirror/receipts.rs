//! Writes to a disk whose mirror is away end with a receipt, so that its restart need not end every incarnation.
//! See [`conclave_cluster::Membership::take_receipt`].

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use conclave_cluster::{BootId, View};
use conclave_disk::DataClient;
use conclave_runtime::Instant;
use conclave_types::Epoch;
use futures::FutureExt;
use futures::future::try_join_all;
use tokio::sync::Mutex;

use super::Disks;
use crate::Error;

/// Lets one receipt of a disk serve all who asked before it was begun.
#[derive(Default)]
pub(super) struct Receipts {
    asked: AtomicU64,
    /// When the disk last answered a write of this member, in nanoseconds.
    written_at: AtomicU64,
    /// The last request that was served, and by which boot and view.
    served: Mutex<(u64, BootId, Epoch)>,
}

impl Disks {
    /// Whether the writes that `client` has had answered may end. If not, they must be made again.
    pub(super) async fn acknowledge(&self, client: &DataClient) -> Result<bool, Error> {
        if let Some(link) = self.routes()?.links.get(&client.disk()) {
            link.receipts.written_at.fetch_max(self.runtime.now().as_nanos(), SeqCst);
        }
        self.take_receipt(client).await
    }

    async fn take_receipt(&self, client: &DataClient) -> Result<bool, Error> {
        let (disk, boot) = (client.disk(), client.boot());
        loop {
            let routes = self.routes()?;
            let view = &routes.view;
            // An earlier boot has been judged without these writes.
            if view.is_online(disk) && view.disks[&disk].boot != boot {
                return Ok(false);
            } else if view.irreplaceable_since(disk).is_none() {
                return Ok(true);
            }
            let receipts = &routes.links[&disk].receipts;
            let request = receipts.asked.fetch_add(1, SeqCst) + 1;
            let mut served = receipts.served.lock().await;
            if served.0 >= request && served.1 == boot && served.2 >= view.epoch {
                return Ok(true);
            }
            let asked = receipts.asked.load(SeqCst);
            let written_at = Instant::from_nanos(receipts.written_at.load(SeqCst));
            if self.membership.take_receipt(disk, view, written_at).boxed().await? {
                self.runtime.probe("storage: a disk without a mirror gave a receipt");
                *served = (asked, boot, view.epoch);
                return Ok(true);
            }
            drop(served);
            self.view_when(|later| later.epoch > view.epoch).await?;
        }
    }

    /// Has each view begin with receipts for the writes that needed none when they ended.
    pub async fn renew_receipts(&self) -> Result<(), Error> {
        let mut epoch = Epoch(0);
        loop {
            epoch = self.view_when(|view: &View| view.epoch > epoch).await?.epoch;
            let routes = self.routes()?;
            let clients = routes.links.values().filter_map(|link| link.client.as_ref());
            try_join_all(clients.map(|client| self.take_receipt(client))).await?;
        }
    }
}
