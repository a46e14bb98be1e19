//! The time between a draft's place in history and its commit, in which a backup must not take its instant.
//!
//! A backup waits for such a *gap* to end. But any role could keep one open, so a backup that has waited long takes
//! their places from roles' drafts: it removes their announcements and barred names, and lets readers into the tables
//! that they hold. Writers stay out, since a run may be reading those tables as still. **A draft commits only with all
//! that has kept its place,** so those catch up or run again. The same change leaves a *stay*, under which no gap begins.

use conclave_plan::catalog::{Catalog, Exclusion, Hold};
use conclave_plan::stop::Flow;
use conclave_transaction::TreeId;

use crate::Engine;
use crate::executor::Executor;
use crate::locks::hold::{Holds, change_holds};

const STAY: TreeId = TreeId::imaginary(1);

fn gaps<'a>(engine: &Engine, catalog: &'a Catalog) -> impl Iterator<Item = &'a Hold> {
    let holds = catalog.holds().filter(|hold| super::newcomers::may_precede_commits(hold));
    holds.filter(|hold| !engine.database().has_evicted(hold.member))
}

pub(crate) fn stay_in(engine: &Engine, catalog: &Catalog) -> Option<Hold> {
    catalog.hold_on(STAY).filter(|stay| !engine.database().has_evicted(stay.member))
}

impl Engine {
    /// Whether, at some instant during the call, the commits so far may have been no prefix of the serial order,
    /// because a draft that comes before some of them had yet to commit.
    pub async fn has_gap(&self) -> Option<bool> {
        let catalog = self.current_catalog().await.ok()?;
        Some(gaps(self, &catalog).next().is_some())
    }

    /// Ends all gaps, and lets none begin until the result is dropped. It does nothing if an administrator has one.
    pub async fn close_gaps(&self) -> impl Send + use<> {
        let own = Holds::new(self, None);
        let (member, token) = (self.database().me(), own.token);
        let stay = Hold { tree: STAY, member, token, excludes: Exclusion::Drafts };
        let close = |catalog: &Catalog| {
            if !gaps(self, catalog).all(Hold::is_of_role) {
                return Vec::new();
            }
            let lowered = |hold: &Hold| Hold { excludes: Exclusion::Writers, ..*hold };
            let rest =
                |hold: &Hold| (hold.tree, (!hold.tree.is_imaginary()).then(|| lowered(hold)));
            gaps(self, catalog).map(rest).chain([(STAY, Some(stay))]).collect()
        };
        // After a failure the gaps are still there to be found.
        _ = change_holds(self, close).await;
        own
    }
}

impl Executor<'_> {
    /// Must precede a draft's snapshot, and never follow it. Without these holds it would race the writers again.
    pub async fn bar_readers_again(&mut self) -> Flow<()> {
        let holds = self.work.tape.holds.as_ref();
        let mut trees = holds.map_or(Vec::new(), |holds| holds.revocable.clone());
        if !trees.is_empty() {
            let catalog = self.engine.current_catalog().await?;
            let is_lowered = |it: Hold| self.is_mine(it) && it.excludes == Exclusion::Writers;
            trees.retain(|&tree| catalog.hold_on(tree).is_some_and(is_lowered));
        }
        self.hold_before_run(&trees, Exclusion::Readers).await
    }
}
