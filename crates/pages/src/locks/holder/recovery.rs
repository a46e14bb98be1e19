//! A holder's part in a change of membership: saying what it holds, and inheriting lost pages.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;

use super::{Held, Holder, Slot, Visit};
use crate::cache::Round;
use crate::locks::Locks;
use crate::page::PageId;
use crate::peers::message::{Holding, Selection};
use crate::peers::roster::Roster;
use crate::replay::LostRedo;

impl Holder {
    /// Enters a new generation. Recalls are forgotten, so no page leaves on an old one's behalf.
    pub fn adopt(&mut self, locks: &Locks, roster: Arc<Roster>) {
        self.roster = roster;
        for page in self.active_pages() {
            self.update(locks, page, |visit, activity| {
                if activity.recall.take().is_some() && visit.access().is_some() {
                    visit.set_access(&mut visit.frame().contents.write(), visit.held.lock);
                }
            });
        }
    }

    fn active_pages(&self) -> Vec<PageId> {
        let active = self.slots.iter().filter(|(_, slot)| slot.activity.is_some());
        active.map(|(&page, _)| page).collect()
    }

    /// Repeats the requests of earlier generations, once no answer to them can arrive.
    pub fn renew_requests(&mut self, locks: &Locks) {
        let generation = self.roster.generation;
        for page in self.active_pages() {
            self.update(locks, page, |_, activity| {
                if activity.request.take_if(|request| request.generation < generation).is_some() {
                    locks.context.runtime.probe("pages: a request was repeated");
                }
            });
        }
    }

    pub fn holdings(&self, selection: Selection) -> Vec<Holding> {
        let pages = match selection {
            Selection::Pages(pages) => pages,
            Selection::AllBut(others) => {
                let unslotted = self.backlog.keys().filter(|page| !self.slots.contains_key(page));
                self.slots
                    .keys()
                    .chain(unslotted)
                    .copied()
                    .filter(|page| others.binary_search(page).is_err())
                    .collect()
            }
        };
        let holding = |page| {
            if self.backlog.contains_key(&page) {
                return Some(Holding { page, is_owner: true });
            }
            let held = &self.slots.get(&page)?.held;
            held.lock.map(|_| Holding { page, is_owner: held.is_owner })
        };
        pages.into_iter().filter_map(holding).collect()
    }

    /// Becomes the owner of a lost page, whose entries in the logs are `redo`.
    pub fn inherit(&mut self, locks: &Locks, page: PageId, redo: LostRedo) {
        match self.slots.get_mut(&page).map(|slot| &mut slot.held) {
            // A shared copy is current. Only the duty to write it was lost.
            Some(held @ Held { lock: Some(_), .. }) => {
                assert!(
                    !std::mem::replace(&mut held.is_owner, true),
                    "pages invariant 4: page {page} was not lost"
                );
                let frame =
                    locks.cache.frames().get(held.frame.expect("a locked page has a frame"));
                let _latch = frame.contents.write();
                frame.mark_dirty(Round::BEFORE_ALL);
                locks.context.runtime.probe("pages: a lost page was still cached");
            }
            _ => {
                assert!(
                    self.backlog.insert(page, redo).is_none(),
                    "pages invariant 4: page {page} was not lost"
                );
                locks.context.runtime.probe("pages: a lost page was inherited");
                self.advance(locks, page);
            }
        }
    }

    pub fn backlog(&self) -> Vec<(PageId, usize)> {
        self.backlog.iter().map(|(&page, redo)| (page, redo.weight())).collect()
    }

    /// Whether `page` has been used here, if it is owned here.
    pub fn has_used(&self, locks: &Locks, page: PageId) -> Option<bool> {
        if self.backlog.contains_key(&page) {
            return Some(false);
        }
        let held = self.slots.get(&page).map(|slot| &slot.held).filter(|it| it.is_owner)?;
        Some(locks.cache.frames().get(held.frame?).is_referenced())
    }

    pub fn adopt_copy(&mut self, locks: &Locks, page: PageId) {
        // Anything that wants the page has begun to rebuild it.
        if self.backlog.contains_key(&page) && !self.slots.contains_key(&page) {
            let mut held = Held::default();
            let mut visit = Visit { locks, roster: &self.roster, page, held: &mut held };
            visit.held.frame = locks.cache.bind_free_frame(page);
            if visit.held.frame.is_some() && visit.adopt_copy(&mut self.backlog) {
                self.slots.insert(page, Slot { held, activity: None });
            } else {
                visit.free_frame();
            }
        }
    }

    /// Rebuilds the page if it still needs it, and drops `permit` when that is done.
    pub fn sweep(&mut self, locks: &Locks, page: PageId, permit: OwnedSemaphorePermit) {
        if self.backlog.contains_key(&page) {
            self.update(locks, page, |_, activity| activity.sweep = Some(permit));
        }
    }
}
