//! Keeping ready to take another member's place.
//!
//! When one member has all the pages in use, its death or its drain would move them all, and its
//! whole log, through one network link or a few. Its *understudy* does that beforehand. It follows
//! the *principal's* log on the disks, and keeps a *shadow* of each page in it, in memory that its
//! own cache has no use for. The principal waits for none of this, and shadows hold no lock.
//!
//! - When the understudy asks for a page, it names its shadow's version. A holder with that very
//!   version sends the lock without the page. Durable versions are never reused, so this is exact.
//! - When the principal has died, the shadows stand for the part of its log that was followed. Only
//!   the rest is read, and the understudy inherits all lost pages instead of their directors.
//!
//! # When a shadow can replace the disk's copy
//!
//! Rebuilding needs every version after the one that it starts from. A page may have left the
//! principal, been changed and written elsewhere, and come back, and those changes may have been
//! cut. But a round cuts only what was logged before all members had begun it. So after they have,
//! the understudy asks where the principal's log ends, and before it lets the round finish, it stops
//! trusting the shadows that have no entry beyond that. Whatever follows such an entry, in any log,
//! is still there. The other shadows are merely compared with the disk's copy.

mod follow;
mod shadow;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use conclave_redo::{LogPosition, LogSpan};
use conclave_runtime::{Bug, Instant, Watched};
use conclave_types::{HashMap, HashSet, Member};
use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};

#[cfg(test)]
pub(crate) use self::follow::Cue;
pub(crate) use self::shadow::Shadow;
use self::shadow::{Shadows, Size};
use crate::page::PageId;
use crate::peers::message::{Holding, Selection};
use crate::peers::roster::{Roster, Share};
use crate::queue::Queue;
use crate::recovery::lost::LostRedo;
use crate::{Instance, Pages};

/// An understudy is ready while at most one shadow in so many lacks its page.
const UNSEEDED_PART: usize = 16;

/// This member as an understudy, and as a principal.
#[derive(Default)]
pub(crate) struct Understudy {
    study: Watched<Option<Arc<Study>>>,
    is_leaving: AtomicBool,
}

/// All that has been learnt of one principal.
pub(crate) struct Study {
    principal: Member,
    shares: Box<[Mutex<Shadows>]>,
    unseeded: Queue<PageId>,
    /// How far the log has been followed, or nothing once it is no longer to be. Held while
    /// records are absorbed.
    followed_to: tokio::sync::Mutex<Option<LogPosition>>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A shadow whose last entry ends after this can replace the disk's copy.
    trusted_after: LogPosition,
    /// What that becomes at the end of the present round.
    next_trusted_after: LogPosition,
    /// Whether some entries that may yet be needed are in no shadow.
    has_holes: bool,
    /// Since when the log has been followed without a jump.
    watching_since: Instant,
    is_ready: bool,
    is_hurried: bool,
    /// How far the log had been followed when a recovery first asked.
    frozen_at: Option<LogPosition>,
}

/// An understudy's word that its shadows stand for a dead member's log up to a position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cover {
    member: Member,
    until: LogPosition,
}

impl Cover {
    /// Where the covered log begins.
    pub fn start_among(self, logs: &[LogSpan]) -> LogPosition {
        logs.iter().find(|log| log.member == self.member).expect("it was offered for these").start
    }

    /// What is left to be read of `log`.
    pub fn rest_of(self, log: LogSpan) -> LogSpan {
        let is_covered = log.member == self.member;
        LogSpan { start: if is_covered { log.start.max(self.until) } else { log.start }, ..log }
    }
}

impl Pages {
    /// Follows `principal` from now on, or nobody. Returns whether this member is ready to take its
    /// place. A principal that has died or is draining is kept until its pages have been passed on.
    pub fn understudy(&self, principal: Option<Member>) -> bool {
        let (view, current) = (self.0.membership.view(), self.0.study());
        let principal = principal.filter(|&it| it != self.0.me && view.is_on_duty(it));
        match current {
            Some(study) if Some(study.principal) == principal => {
                return study.state.lock().is_ready;
            }
            Some(study) if !view.is_on_duty(study.principal) => {}
            None if principal.is_none() => {}
            _ => self.0.set_study(principal.map(Study::new)),
        }
        false
    }

    /// Asks this member's understudy, if it has one, to get ready as fast as it can.
    pub fn hurry_understudy(&self) {
        self.0.understudy.is_leaving.store(true, Ordering::Relaxed);
    }
}

impl Study {
    fn new(principal: Member) -> Arc<Self> {
        Arc::new(Self {
            principal,
            shares: Share::all().map(|_| Mutex::default()).collect(),
            unseeded: Queue::default(),
            followed_to: tokio::sync::Mutex::new(Some(LogPosition::default())),
            state: Mutex::default(),
        })
    }

    fn share(&self, share: Share) -> MutexGuard<'_, Shadows> {
        self.shares[share.index()].lock()
    }

    fn size(&self) -> Size {
        Share::all().map(|share| self.share(share).size()).sum()
    }

    /// The lost pages of `share` that the logs mention, with their redo. `found` is what the rest of
    /// the logs holds, and the principal's begins at `start`.
    ///
    /// A page that any member `claimed` to own in the census is not lost, even if it has no owner by now.
    /// It may have been changed since the logs were measured, and only the disk would show that.
    pub fn lost_pages(
        &self,
        (share, suspects, claimed): (Share, Selection, Vec<Holding>),
        found: Vec<(PageId, LostRedo)>,
        start: LogPosition,
    ) -> Vec<(PageId, LostRedo)> {
        let trusted_after = self.state.lock().trusted_after;
        let shadows = self.share(share);
        let mut found = HashMap::from_iter(found);
        let held = HashSet::from_iter(claimed.iter().map(|it| it.page));
        let owned = HashSet::from_iter(claimed.iter().filter(|it| it.is_owner).map(|it| it.page));
        let suspects = match suspects {
            Selection::Pages(pages) => pages,
            Selection::Everything => {
                let unshadowed = found.keys().filter(|page| !shadows.all.contains_key(page));
                shadows.all.keys().chain(unshadowed).copied().collect()
            }
        };
        let nothing = LostRedo::default();
        let redo_of = |page| {
            let (found, shadow) = (found.remove(&page), shadows.all.get(&page));
            let is_mentioned = shadow.is_some_and(|shadow| shadow.seen_at > start);
            let redo = found.or_else(|| is_mentioned.then(|| nothing.clone()))?;
            let is_trusted = shadow.is_some_and(|shadow| shadow.seen_at > trusted_after);
            let mut redo = redo.with_shadow(shadow.cloned(), is_trusted);
            // Otherwise each page would have to be asked for again before it could be changed.
            redo.is_unshared = !held.contains(&page);
            Some((page, redo))
        };
        suspects.into_iter().filter(|page| !owned.contains(page)).filter_map(redo_of).collect()
    }
}

impl Instance {
    fn study(&self) -> Option<Arc<Study>> {
        self.understudy.study.get()
    }

    fn set_study(&self, study: Option<Arc<Study>>) {
        // The last one may hold a whole cache, which is not to be freed under the lock.
        let last = self.understudy.study.update(|current| std::mem::replace(current, study));
        self.runtime.spawn(async move { drop(last) });
    }

    /// The shadow that a request for `page` can name.
    pub(crate) fn shadow_of(&self, page: PageId) -> Option<Arc<Shadow>> {
        let study = self.study()?;
        let mut shadows = study.share(Share::of(page));
        let shadow = shadows.all.get(&page).filter(|it| it.copy.is_some()).cloned()?;
        // The pages of a draining principal are coming to stay, and must not be kept twice.
        if self.membership.view().draining.contains(&study.principal) {
            let mut state = study.state.lock();
            if state.frozen_at.is_none() {
                state.has_holes = true;
                shadows.remove(page);
            }
        }
        Some(shadow)
    }

    /// To be called in each round, once all members are known to have begun it.
    pub(crate) async fn note_round_begun(&self) {
        let Some(study) = self.study() else { return };
        // Without an answer the principal has gone, and this round is about to be cancelled.
        let end =
            self.ask_for_cue(study.principal).await.map_or(LogPosition(u64::MAX), |it| it.end);
        study.state.lock().next_trusted_after = end;
    }

    /// To be called before this member lets a round cut the logs.
    pub(crate) fn note_round_ending(&self) {
        if let Some(study) = self.study().filter(|_| !self.runtime.planted(Bug::TrustOldShadows)) {
            let mut state = study.state.lock();
            state.trusted_after = state.trusted_after.max(state.next_trusted_after);
        }
    }

    /// Offers to recover all lost pages here, if that saves time and what is left of `logs` fits.
    pub(crate) async fn offer_cover(
        &self,
        roster: &Roster,
        logs: &[LogSpan],
    ) -> Option<(Arc<Study>, Cover)> {
        // A principal that has joined since this generation began is no business of its recovery.
        let is_dead = |it: &Arc<Study>| logs.iter().any(|log| log.member == it.principal);
        let study = self.study().filter(|it| !roster.contains(it.principal)).filter(is_dead)?;
        let followed_to = study.followed_to.lock().await.take();
        let mut state = study.state.lock();
        state.frozen_at = state.frozen_at.or(followed_to);
        let cover = Cover { member: study.principal, until: state.frozen_at? };
        let is_whole = !state.has_holes;
        let left: u64 = logs.iter().map(|&log| cover.rest_of(log).bytes()).sum();
        let saves_time = state.is_ready && left <= self.settings.recovery_bytes / 2;
        drop(state);
        let is_offered =
            saves_time || self.runtime.buggify("pages: an unready understudy recovers");
        (is_whole && is_offered).then_some((study, cover))
    }

    /// Frees the shadows of a principal whose pages have been recovered.
    pub(crate) fn end_study_of_departed(&self, roster: &Roster) {
        let view = self.membership.view();
        let has_departed =
            |it: &Arc<Study>| !roster.contains(it.principal) && view.has_evicted(it.principal);
        if self.study().filter(has_departed).is_some() {
            self.set_study(None);
        }
    }
}
