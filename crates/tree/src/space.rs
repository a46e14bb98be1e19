//! The pages that account for all other pages.
//!
//! ```text
//! page 0        the space page: how far pages have been handed out, and what has been freed
//! pages 1..4    the roots of the fixed trees
//! pages 4..256  a ledger for each node: the batches of pages that it is using up
//! ```
//!
//! Freed pages are listed on the space page until they make a batch. The next page to be freed then
//! becomes a trunk, which lists them and joins a stack. Each of these pages holds its kind, then
//! one value in the common encoding.
//!
//! A page that has lost its copies can read as one that was never written. So the space page and the
//! ledgers say exactly which pages are blank, and any other page that looks so is an error.

use std::collections::BTreeSet;
use std::ops::Range;

use conclave_pages::{Body, PageId, Version};
use conclave_types::{NodeId, codec};
use futures::future::join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::latches::Changes;
use crate::node::{Kind, Shape};
use crate::{Error, Forest, Result, TreeId, change};

/// The version of every layout in this crate.
pub const FORMAT: u32 = 4;

pub(crate) const SPACE_PAGE: PageId = PageId(0);
pub(crate) const FIRST_ALLOCATED_PAGE: u64 = 256;

/// So many page numbers fit a page.
pub(crate) const BATCH_PAGES_MAX: usize = 512;

/// So many batches fit a ledger.
pub(crate) const LEDGER_BATCHES_MAX: usize = 256;

/// For a page that is not known to be blank.
pub(crate) fn require_written(page: PageId, version: Version) -> Result<()> {
    if version == Version(0) { Err(conclave_pages::Error::Corrupt(page).into()) } else { Ok(()) }
}

/// A value that has a page to itself.
pub(crate) trait Stored: Serialize + DeserializeOwned {
    const KIND: Kind;

    fn read(body: &Body) -> Option<Self> {
        let decode = || codec::decode_prefix(&body[1..]).expect("a page holds what it says");
        Self::KIND.is(body).then(|| decode().0)
    }

    fn write(&self, page: PageId, changes: &mut Changes) {
        let bytes = codec::encode(&(Self::KIND as u8, self));
        changes.add(page, |output| change::store(&bytes, output));
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Space {
    /// Comes first in every format.
    format: u32,
    /// No page from here on has ever been handed out.
    pub frontier: u64,
    /// The nodes whose ledgers are not blank.
    pub ledgers: BTreeSet<NodeId>,
    pub top_trunk: Option<PageId>,
    pub freed: Vec<PageId>,
}

impl Stored for Space {
    const KIND: Kind = Kind::Space;
}

impl Space {
    pub fn of(body: &Body) -> Self {
        Self::read(body).expect("the space page was seen when the forest was opened")
    }

    /// Frees `page`, which must be latched. This value must be written in the same record.
    pub fn free(&mut self, page: PageId, batch_pages: usize, changes: &mut Changes) {
        if self.freed.len() < batch_pages {
            self.freed.push(page);
            changes.add(page, |output| change::store(&[], output));
        } else {
            let below = self.top_trunk.replace(page);
            Trunk { below, pages: std::mem::take(&mut self.freed) }.write(page, changes);
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Trunk {
    pub below: Option<PageId>,
    pub pages: Vec<PageId>,
}

impl Stored for Trunk {
    const KIND: Kind = Kind::Trunk;
}

/// Pages that were handed to a node together. The ledger does not say which of them are still
/// free, so a split changes no page but its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Batch {
    Fresh { start: u64, count: u32 },
    Trunk(PageId),
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub batches: Vec<Batch>,
    /// The pages of the newest fresh batch that are still blank, and so cannot be used yet.
    pub blank: Range<u64>,
}

impl Stored for Ledger {
    const KIND: Kind = Kind::Ledger;
}

impl Ledger {
    /// A restore is node 0, and alone. It uses the ledger of node 1, which goes on with what is left.
    pub fn owner(node: NodeId) -> NodeId {
        node.max(NodeId(1))
    }

    pub fn page(node: NodeId) -> PageId {
        let page = TreeId::ROOT.root.0 + u64::from(node.0);
        assert!(node.0 > 0 && page < FIRST_ALLOCATED_PAGE, "there is no ledger for node {node}");
        PageId(page)
    }

    /// A node that has never had a batch has a blank ledger.
    pub fn of(body: &Body) -> Self {
        Self::read(body).unwrap_or_default()
    }
}

impl Forest {
    /// Checks the format, after laying out the first pages if that has never been done.
    pub(crate) async fn lay_out(&self) -> Result<()> {
        // Looked at first, since another instance may lay the pages out and use them at any moment.
        let is_new = !self.pages().has_grown_beyond(FIRST_ALLOCATED_PAGE);
        self.pages().ensure_capacity(FIRST_ALLOCATED_PAGE).await?;
        let is_blank = self.pages().borrow(SPACE_PAGE).await?.version() == Version(0);
        if is_blank && self.pages().may_be_elsewhere(SPACE_PAGE).await? {
            tracing::warn!(
                "the first page is blank on the disks that are online; waiting for the others"
            );
            self.0.runtime.sleep(std::time::Duration::from_secs(1)).await;
            return Err(conclave_pages::Error::Unavailable.into());
        }
        if is_new && is_blank {
            let trees = TreeId::FIXED;
            let pages = [SPACE_PAGE, trees[0].root, trees[1].root, trees[2].root];
            self.rewrite_unchecked(&mut self.claim(), &pages, |latches, changes| {
                if pages.iter().any(|&page| latches.state(page).1 != Version(0)) {
                    return;
                }
                let (frontier, ledgers) = (FIRST_ALLOCATED_PAGE, BTreeSet::new());
                Space { format: FORMAT, frontier, ledgers, top_trunk: None, freed: Vec::new() }
                    .write(SPACE_PAGE, changes);
                for tree in trees {
                    plant(tree, tree.root, changes);
                }
            })
            .await?;
        }
        let space = self.borrow_page(SPACE_PAGE).await?;
        match codec::decode_prefix::<(u8, u32)>(space.body()) {
            Ok(((kind, FORMAT), _)) if kind == Kind::Space as u8 => Ok(()),
            Ok(((kind, format), _)) if kind == Kind::Space as u8 => Err(Error::Damaged(format!(
                "the trees have format {format}, and this program knows only format {FORMAT}"
            ))),
            _ => Err(Error::Damaged(format!("the trees are not in format {FORMAT}"))),
        }
    }

    /// To how many pages their file must grow, if at all, so that `enough` can be had from it.
    pub async fn capacity_to_have(&self, enough: u64) -> Result<Option<u64>> {
        let space = Space::of(self.borrow_page(SPACE_PAGE).await?.body());
        // Fresh pages are taken several batches at a time.
        let end = space.frontier + 16 * self.0.settings.batch_pages as u64;
        let (mut count, mut next) = (self.pages().capacity().saturating_sub(end), space.top_trunk);
        while let Some(page) = next.filter(|_| count < enough)
            && let Some(trunk) = Trunk::read(self.borrow_page(page).await?.body())
        {
            (count, next) = (count + 1 + trunk.pages.len() as u64, trunk.below);
        }
        Ok((count < enough).then(|| end.max(self.pages().capacity()) + enough - count))
    }

    /// Those of `pages` that have had contents, and have lost them.
    pub async fn lost_among(&self, mut pages: Vec<PageId>) -> Result<Vec<PageId>> {
        if pages.is_empty() {
            return Ok(pages);
        }
        // In this order: below the frontier, pages only ever stop being blank.
        let space = Space::of(self.borrow_page(SPACE_PAGE).await?.body());
        let ledgers: Vec<PageId> = space.ledgers.iter().map(|&node| Ledger::page(node)).collect();
        pages.retain(|page| {
            let is_allocated = (FIRST_ALLOCATED_PAGE..space.frontier).contains(&page.0);
            is_allocated || *page <= TreeId::ROOT.root || ledgers.contains(page)
        });
        if pages.is_empty() {
            return Ok(pages);
        }
        for ledger in ledgers {
            let blank = Ledger::of(self.pages().borrow(ledger).await?.body()).blank;
            pages.retain(|page| !blank.contains(&page.0));
        }
        let mut lost = Vec::new();
        for some in pages.chunks(self.0.settings.batch_pages) {
            for (page, copy) in
                some.iter().zip(join_all(some.iter().map(|&it| self.borrow_page(it))).await)
            {
                match copy {
                    Err(Error::Pages(conclave_pages::Error::Corrupt(_))) => lost.push(*page),
                    copy => drop(copy?),
                }
            }
        }
        Ok(lost)
    }

    /// The pages of `batch`, or `None` if its trunk is gone.
    pub(crate) async fn pages_of(&self, batch: Batch) -> Result<Option<Vec<PageId>>> {
        Ok(match batch {
            Batch::Fresh { start, count } => {
                Some((start..start + u64::from(count)).map(PageId).collect())
            }
            Batch::Trunk(page) => {
                Trunk::read(self.borrow_page(page).await?.body()).map(|trunk| trunk.pages)
            }
        })
    }
}

/// Makes the root page of `tree` an empty leaf.
pub(crate) fn plant(tree: TreeId, root: PageId, changes: &mut Changes) {
    let shape = Shape::whole(tree, 0);
    changes.add(root, |output| change::image(shape, std::iter::empty(), output));
}
