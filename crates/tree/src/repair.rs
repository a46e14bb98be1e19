//! Doing without lost pages that hold no rows: free pages, their lists, and the nodes of trees that were dropped.
//!
//! Each gets a *stand-in*, an empty trunk, which every reader of such a page takes for "nothing here". What only the lost page
//! led to has then leaked, and a repair frees that.

use std::ops::Range;
use std::sync::Arc;

use conclave_pages::{BODY_SIZE, Body, Error as PagesError, PageCopy, PageId};
use conclave_types::{HashSet, codec};

use crate::check::{LEAK_SEARCH_PAGES, PageSet};
use crate::latches::{Changes, Latches};
use crate::node::Node;
use crate::space::{FIRST_ALLOCATED_PAGE, SPACE_PAGE, Space, Stored, Trunk};
use crate::{Error, Forest, Result, TreeId};

fn stand_in() -> Box<Body> {
    let mut body = codec::encode(&(Trunk::KIND as u8, Trunk { below: None, pages: Vec::new() }));
    body.resize(BODY_SIZE, 0);
    body.try_into().expect("it has that size")
}

impl Forest {
    /// For an error of something that reads only lists of free pages. It may be tried again if this succeeds.
    pub(crate) async fn do_without_list(&self, error: Error) -> Result<()> {
        match error {
            Error::Pages(PagesError::Corrupt(page)) if self.replace(page).await? => Ok(()),
            error => Err(error),
        }
    }

    async fn replace(&self, page: PageId) -> Result<bool> {
        Ok(page > TreeId::ROOT.root && self.pages().replace_lost(page, stand_in()).await?)
    }

    /// If every tree is whole, so that none needs them, it replaces the `lost` pages and frees those that have leaked.
    /// Returns how many pages it has changed.
    pub async fn repair_space(&self, lost: &[PageId]) -> Result<u64> {
        let (frontier, mut count) =
            (Space::of(self.borrow_page(SPACE_PAGE).await?.body()).frontier, 0);
        for first in (FIRST_ALLOCATED_PAGE..=frontier).step_by(LEAK_SEARCH_PAGES as usize) {
            let searched = first..frontier.min(first + LEAK_SEARCH_PAGES);
            let seen = Arc::new(PageSet::new(searched.clone()));
            if !self.check_trees(&seen).await?.problems.is_empty() {
                break;
            }
            for &page in lost.iter().filter(|_| first == FIRST_ALLOCATED_PAGE) {
                count += u64::from(self.replace(page).await?);
            }
            count += self.free_leaked(searched, &seen).await?;
        }
        Ok(count)
    }

    async fn free_leaked(&self, searched: Range<u64>, seen: &PageSet) -> Result<u64> {
        self.mark_listed(seen).await?;
        let mut unseen = searched.map(PageId).filter(|&page| !seen.contains(page)).peekable();
        let mut count = 0;
        while unseen.peek().is_some() {
            let suspects = Vec::from_iter(unseen.by_ref().take(self.0.settings.batch_pages));
            let leaked = self.leaked_among(&suspects).await?;
            let registered = self.trees().await?.into_iter().map(|entry| entry.id);
            let trees: HashSet<_> = registered.chain(TreeId::FIXED).collect();
            for copy in leaked {
                // A node that its own tree does not reach may have rows.
                if !Node::any(copy.body()).is_some_and(|node| trees.contains(&node.tree())) {
                    count += u64::from(self.free_unless_changed(&copy).await?);
                }
            }
        }
        Ok(count)
    }

    async fn free_unless_changed(&self, copy: &PageCopy) -> Result<bool> {
        let free = |latches: &Latches, changes: &mut Changes| {
            latches.require_written(SPACE_PAGE)?;
            let is_unchanged = latches.state(copy.page()).1 == copy.version();
            if is_unchanged {
                let mut space = Space::of(latches.body(SPACE_PAGE));
                space.free(copy.page(), self.0.settings.batch_pages, changes);
                space.write(SPACE_PAGE, changes);
            }
            Ok(is_unchanged)
        };
        self.rewrite_unchecked(&mut self.claim(), &[SPACE_PAGE, copy.page()], free).await?
    }
}
