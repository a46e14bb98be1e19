//! Keeping the pages that merges free for this instance's own splits.
//!
//! The space page goes from instance to instance about a hundred times a second. When several homes flush, each frees and then
//! takes thousands of pages a second, and their splits would wait for that page (journal 1102). So a busy instance lists what it frees
//! in a trunk of its own ledger, and gives that to its pool once it is full. Its next incarnation adopts it like any other batch.

use conclave_pages::{Claim, Error as PagesError, PageId};
use conclave_runtime::Bug;

use crate::latches::{Changes, Latches};
use crate::space::{Batch, Ledger, SPACE_PAGE, Space, Stored, Trunk};
use crate::{Error, Forest, Result, change};

impl Forest {
    /// Like [`Forest::rewrite`]. If `plan` returns something, the same record frees the page `freed`, which is one of `pages`.
    pub(crate) async fn rewrite_and_free<R>(
        &self,
        claim: &mut Claim,
        (pages, freed): (&[PageId], PageId),
        mut plan: impl FnMut(&Latches, &mut Changes) -> Option<R>,
    ) -> Result<Option<R>> {
        let is_shared =
            self.is_bystander() && !self.0.runtime.planted(Bug("FreedPagesAreAlwaysShared"));
        let is_forced = self.0.runtime.buggify("tree: keep a freed page for no reason");
        if (is_shared || is_forced)
            && self.0.pool.wants_freed_pages(self.0.runtime.now(), is_forced)
        {
            return self.rewrite_and_keep(claim, (pages, freed), plan).await;
        }
        let free = |latches: &Latches, changes: &mut Changes| {
            let result = plan(latches, changes)?;
            let mut space = Space::of(latches.body(SPACE_PAGE));
            space.free(freed, self.0.settings.batch_pages, changes);
            space.write(SPACE_PAGE, changes);
            Some(result)
        };
        self.rewrite(claim, &[&[SPACE_PAGE], pages].concat(), free).await
    }

    async fn rewrite_and_keep<R>(
        &self,
        claim: &mut Claim,
        (pages, freed): (&[PageId], PageId),
        mut plan: impl FnMut(&Latches, &mut Changes) -> Option<R>,
    ) -> Result<Option<R>> {
        // The pool must not get a trunk while another merge adds to it.
        let mut open = self.0.pool.open_trunk.lock().await;
        let (ledger_page, last) = (Ledger::page(Ledger::owner(self.0.me.node)), *open);
        let keep = |latches: &Latches, changes: &mut Changes| {
            // A lost ledger is the pool's to write anew, and its trunk a repair's to free.
            let mut ledger = Ledger::read(latches.body(ledger_page))?;
            let result = plan(latches, changes)?;
            let listed = last.filter(|&page| ledger.batches.contains(&Batch::Trunk(page)));
            let (page, trunk) =
                match listed.and_then(|it| Some((it, Trunk::read(latches.body(it))?))) {
                    Some((page, mut trunk)) => {
                        trunk.pages.push(freed);
                        changes.add(freed, |output| change::store(&[], output));
                        (page, trunk)
                    }
                    None => {
                        ledger.batches.push(Batch::Trunk(freed));
                        ledger.write(ledger_page, changes);
                        (freed, Trunk { below: None, pages: Vec::new() })
                    }
                };
            let forgets = self.0.runtime.planted(Bug("KeptPagesAreNotListed"));
            if !(forgets && trunk.pages.len() == self.0.settings.batch_pages) {
                trunk.write(page, changes);
            }
            Some((result, page, trunk.pages))
        };
        let pages = [pages, &[ledger_page], last.as_slice()].concat();
        let kept = self.rewrite(claim, &pages, keep).await.inspect_err(|error| {
            open.take_if(
                |page| matches!(error, Error::Pages(PagesError::Corrupt(it)) if it == page),
            );
        });
        let Some((result, page, listed)) = kept? else { return Ok(None) };
        *open = (listed.len() < self.0.settings.batch_pages).then_some(page);
        if open.is_none() {
            self.0.runtime.probe("tree: freed pages went to their instance's own pool");
            self.0.pool.add_batch(Batch::Trunk(page), &listed, &(0..0));
        }
        Ok(Some(result))
    }
}
