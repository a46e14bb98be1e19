//! Carrying the records that were not cut into new rings, as sealed logs for the first start to recover.
//!
//! Even a clean stop can leave some: background work may commit after the last checkpoint. The records
//! keep their bytes.

use std::sync::Arc;

use bytes::BytesMut;
use conclave_cluster::View;
use conclave_redo::{Lsn, RingImport, RingWrite};
use conclave_storage::{FileMap, Import};
use conclave_types::{BLOCK_SIZE, Incarnation, NodeId};

use super::Result;
use super::io::Disks;
use super::logs::{self, Log, take_record};

pub struct Ring<'a> {
    pub old: logs::Ring<'a>,
    pub logs: Vec<Log>,
    pub new: Arc<FileMap>,
}

impl Ring<'_> {
    pub async fn carry(&self, disks: &Disks, import: &Import, view: &View) -> Result<()> {
        // Beyond every old position of these lives, so that a backup which has one sees that it is void.
        let start = Lsn(1 + self.logs.iter().map(Log::end_position).max().unwrap_or_default());
        let identity = import.identity(&self.new);
        let mut ring = RingImport::new(NodeId(self.old.node), identity, view, start);
        for log in &self.logs {
            let (life, mut payloads) = (Incarnation(log.life), BytesMut::new());
            for step in log.steps() {
                payloads.extend(self.old.payloads(log, step).await?);
                let records = std::iter::from_fn(|| take_record(&mut payloads));
                let writes = records.flat_map(|record| ring.append(life, &record)).collect();
                self.write(disks, import, writes).await?;
            }
            self.write(disks, import, ring.seal(life)).await?;
        }
        self.write(disks, import, vec![ring.finish()]).await
    }

    async fn write(&self, disks: &Disks, import: &Import, writes: Vec<RingWrite>) -> Result<()> {
        let mut all = Vec::new();
        for (first, blocks) in writes {
            for (number, block) in (first..).zip(blocks.chunks(BLOCK_SIZE)) {
                all.extend(import.write_block(&self.new, number, &blocks.slice_ref(block)));
            }
        }
        disks.write(all).await
    }
}
