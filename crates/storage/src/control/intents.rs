//! Taking turns at the blocks of plain files, and ending the turns of writers that have died.

use std::ops::Range;
use std::sync::Arc;

use conclave_types::Member;

use super::moves::SWITCH_TURN;
use super::{Control, persist};
use crate::metadata::attested::Attestation;
use crate::metadata::catalog::{Catalog, Intent, Record, RequestId};
use crate::metadata::map::{FileId, Sequence};
use crate::{Error, File};

impl Control {
    /// Returns how far the catalog had come by its turn.
    pub async fn begin_write(&self, intent: Intent) -> Result<Sequence, Error> {
        if !self.catalog.read(|catalog| catalog.has_intent(intent.request)) {
            self.commit(Record::BeginWrite(intent.clone())).await?;
        }
        let turn = |it: &Catalog| it.is_turn_of(&intent).then(|| it.contents().sequence);
        let sequence = self.catalog.wait_for(turn).await;
        let is_clear = |dead: &Option<Intent>| dead.as_ref().is_none_or(|it| !it.overlaps(&intent));
        self.dead_turn.wait_for(|dead| is_clear(dead).then_some(())).await;
        Ok(sequence)
    }

    pub async fn end_write(&self, request: RequestId) -> Result<(), Error> {
        self.commit(Record::EndWrite(request)).await
    }

    pub async fn attest(
        &self,
        writer: Member,
        file: FileId,
        mut news: Attestation,
    ) -> Result<(), Error> {
        self.catalog.read(|catalog| {
            news.retain(|&(block, new)| catalog.contents().attested.version_of(file, block) != new);
        });
        if news.is_empty() {
            return Ok(());
        }
        self.commit_for(writer, Record::Attest(file, news)).await
    }

    pub fn attested(&self, file: FileId, blocks: Range<u64>) -> Vec<Option<u64>> {
        self.catalog
            .read(|it| blocks.map(|block| it.contents().attested.version_of(file, block)).collect())
    }

    /// The intents of members that have been fenced, oldest first.
    fn dead_intents<'a>(&self, catalog: &'a Catalog) -> impl Iterator<Item = &'a Intent> {
        // Every intent comes from a member of some view adopted by now, so absent means gone.
        let view = self.node.disks.view().ok();
        let is_gone = move |member| view.as_ref().is_some_and(|view| !view.contains(member));
        let of_members = catalog.contents().intents.iter().filter(|it| it.request != SWITCH_TURN);
        of_members.filter(move |intent| is_gone(intent.request.member))
    }

    /// Waits until they have all ended, or until they are themselves waiting for a disk to come online.
    pub(super) async fn after_dead_turns(&self) {
        let have_ended = |it: &Catalog| self.dead_intents(it).next().is_none().then_some(());
        tokio::select! {
            biased;
            () = self.catalog.wait_for(have_ended) => {}
            () = self.dead_turn_lacks_a_copy.wait_for(|lacks| lacks.then_some(())) => {}
        }
    }

    pub(super) async fn end_dead_turns(self: Arc<Self>) -> Result<(), Error> {
        let node = &self.node;
        // Waiting for one intent's turn would not do: the writer ahead of it may die too.
        let due = |catalog: &Catalog| {
            self.dead_intents(catalog).find(|intent| catalog.is_turn_of(intent)).cloned()
        };
        loop {
            let epoch = node.disks.view()?.epoch;
            let intent = tokio::select! {
                biased;
                intent = self.catalog.wait_for(due) => intent,
                _ = node.disks.view_when(|view| view.epoch > epoch) => continue,
            };
            // The writer's own request to end it may still be on its way to the log, and would let the next in.
            self.dead_turn.set(Some(intent.clone()));
            if self.catalog.read(|catalog| catalog.has_intent(intent.request)) {
                self.end_dead_turn(&intent).await?;
            }
            self.dead_turn.set(None);
        }
    }

    async fn end_dead_turn(&self, intent: &Intent) -> Result<(), Error> {
        let node = &self.node;
        node.runtime.probe("storage: a dead writer's mirrors were made equal");
        let file = File::from_id(node, intent.file).await?;
        let turn = self.catalog.read(|catalog| catalog.contents().sequence);
        let make_equal = || async {
            let outcome = file.make_equal(intent.bytes.clone(), turn).await;
            let lacks_a_copy = matches!(outcome, Err(Error::Rotten { .. }));
            self.dead_turn_lacks_a_copy.set(lacks_a_copy);
            if lacks_a_copy { Err(Error::Unreadable) } else { outcome }
        };
        persist(node, make_equal).await?;
        node.stamps.raise().await?;
        self.end_write(intent.request).await
    }
}
