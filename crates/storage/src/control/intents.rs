//! Taking turns at the blocks of plain files, and ending the turns of writers that have died.

use std::sync::Arc;

use super::{Control, persist};
use crate::metadata::catalog::{Catalog, Intent, Record, RequestId};
use crate::{Error, File};

impl Control {
    pub async fn begin_write(&self, intent: Intent) -> Result<(), Error> {
        if !self.catalog.read(|catalog| catalog.has_intent(intent.request)) {
            self.commit(Record::BeginWrite(intent.clone())).await?;
        }
        self.turn_of(&intent).await;
        Ok(())
    }

    pub async fn end_write(&self, request: RequestId) -> Result<(), Error> {
        self.commit(Record::EndWrite(request)).await
    }

    async fn turn_of(&self, intent: &Intent) {
        self.catalog.wait_for(|catalog| catalog.is_turn_of(intent).then_some(())).await;
    }

    /// The oldest intent of a member that has been fenced.
    pub(super) fn dead_intent(&self, catalog: &Catalog) -> Option<Intent> {
        // Every intent comes from a member of some view adopted by now, so absent means gone.
        let view = self.node.disks.view().ok()?;
        catalog
            .contents()
            .intents
            .iter()
            .find(|intent| !view.contains(intent.request.member))
            .cloned()
    }

    pub(super) async fn end_dead_turns(self: Arc<Self>) -> Result<(), Error> {
        let node = &self.node;
        loop {
            let epoch = node.disks.view()?.epoch;
            let intent = tokio::select! {
                biased;
                intent = self.catalog.wait_for(|catalog| self.dead_intent(catalog)) => intent,
                _ = node.disks.view_when(|view| view.epoch > epoch) => continue,
            };
            node.runtime.probe("storage: a dead writer's mirrors were made equal");
            self.turn_of(&intent).await;
            let file = File::from_id(node, intent.file).await?;
            persist(node, || file.make_equal(intent.bytes.clone())).await?;
            node.stamps.raise().await?;
            self.end_write(intent.request).await?;
        }
    }
}
