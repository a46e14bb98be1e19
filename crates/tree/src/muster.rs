//! Noticing that a page is missing from a copy of the database, which leaves out the blank ones.

use std::collections::BTreeSet;
use std::ops::Range;

use conclave_pages::{PageCopy, PageId};

use crate::TreeId;
use crate::space::{FIRST_ALLOCATED_PAGE, Ledger, SPACE_PAGE, Space, Stored};

/// Is shown all pages of one instant that are not blank, in order. The first of them say which the
/// others must be.
#[derive(Default)]
pub struct Muster {
    /// The pages before this one are accounted for.
    next: u64,
    frontier: u64,
    ledgers: BTreeSet<PageId>,
    blank: Vec<Range<u64>>,
}

impl Muster {
    /// The pages before this one must be shown, even if only later ones are of interest.
    pub const FIRST_SKIPPABLE: PageId = PageId(FIRST_ALLOCATED_PAGE);

    /// Fails with a page that should have come before this one.
    pub fn count(&mut self, copy: &PageCopy) -> Result<(), PageId> {
        let page = copy.page();
        self.reach(page)?;
        self.next = page.0 + 1;
        if page == SPACE_PAGE {
            let space = Space::read(copy.body()).ok_or(page)?;
            self.frontier = space.frontier;
            self.ledgers = space.ledgers.into_iter().map(Ledger::page).collect();
        } else if self.ledgers.contains(&page) {
            self.blank.push(Ledger::read(copy.body()).ok_or(page)?.blank);
        }
        Ok(())
    }

    /// Takes the pages before `page` as accounted for.
    pub fn skip_to(&mut self, page: PageId) {
        self.next = self.next.max(page.0);
    }

    /// Fails with a page that should have come by now.
    pub fn finish(&mut self) -> Result<(), PageId> {
        self.reach(PageId(self.frontier.max(FIRST_ALLOCATED_PAGE)))
    }

    /// Fails with a page that should have come before `end`.
    pub fn reach(&mut self, end: PageId) -> Result<(), PageId> {
        let mut absent = (self.next..end.0).map(PageId);
        self.skip_to(end);
        absent.find(|&page| self.has_been_written(page)).map_or(Ok(()), Err)
    }

    fn has_been_written(&self, page: PageId) -> bool {
        if page < Self::FIRST_SKIPPABLE {
            return page <= TreeId::ROOT.root || self.ledgers.contains(&page);
        }
        page.0 < self.frontier && !self.blank.iter().any(|blank| blank.contains(&page.0))
    }
}
