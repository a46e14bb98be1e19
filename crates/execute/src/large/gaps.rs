//! The time between a draft's place in history and its commit, in which a backup must not take its instant.
//!
//! A backup waits for such a *gap* to end. But any role could keep one open, so a backup that has waited long takes
//! their places from roles' drafts: it removes their announcements and barred names, and lets readers into the tables
//! that they hold. Writers stay out, since a run may be reading those tables as still. **A draft commits only with all
//! that has kept its place,** so those catch up or run again. The same change gives the backup a hold, under which no gap begins.

use conclave_plan::catalog::{Catalog, Edit, Exclusion, Hold, HoldTarget, Holder, Object};
use conclave_plan::stop::Flow;

use crate::Engine;
use crate::locks::hold::{Holding, Holds, change_holds};

/// What has given drafts their places in history already, ahead of transactions that have committed.
fn gaps(engine: &Engine, catalog: &Catalog) -> impl Iterator<Item = (Holder, Object)> {
    let holds = catalog.holds().filter(|hold| hold.excludes == Exclusion::Readers);
    let announced = catalog.announcements().map(|it| (it.holder, Object::Announcement(it.clone())));
    let all = holds.map(|&hold| (hold.holder, Object::Hold(hold))).chain(announced);
    all.filter(|(holder, _)| !engine.database().has_evicted(holder.member))
}

pub(crate) fn backup_in(engine: &Engine, catalog: &Catalog) -> Option<Hold> {
    catalog
        .hold_on(HoldTarget::Backup)
        .filter(|it| !engine.database().has_evicted(it.holder.member))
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
        let backup =
            Hold { target: HoldTarget::Backup, holder: own.holder, excludes: Exclusion::Drafts };
        let end = |(_, gap)| match gap {
            Object::Hold(hold) if !hold.is_on_a_name() => {
                Edit::Put(Object::Hold(Hold { excludes: Exclusion::Writers, ..hold }))
            }
            other => Edit::Remove(other),
        };
        let close = |catalog: &Catalog| {
            if !gaps(self, catalog).all(|(holder, _)| holder.is_role) {
                return Vec::new();
            }
            gaps(self, catalog).map(end).chain([Edit::Put(Object::Hold(backup))]).collect()
        };
        // After a failure the gaps are still there to be found.
        _ = change_holds(self, close).await;
        own
    }
}

impl Holding<'_, '_> {
    /// Must precede a draft's snapshot, and never follow it. Without these holds it would race the writers again.
    pub async fn bar_readers_again(&mut self) -> Flow<()> {
        let holds = self.executor.work.tape.holds.as_ref();
        let mut trees = holds.map_or(Vec::new(), |holds| holds.revocable.clone());
        if !trees.is_empty() {
            let catalog = self.executor.engine.current_catalog().await?;
            let is_lowered =
                |it: Hold| self.executor.is_mine(it) && it.excludes == Exclusion::Writers;
            trees.retain(|&tree| catalog.hold_on(tree).is_some_and(is_lowered));
        }
        self.hold_before_attempt(&trees, Exclusion::Readers).await
    }
}
