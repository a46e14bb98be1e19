//! Reading on after a member's death.
//!
//! A report undoes the dead member's commits by its replica. A bulk transaction, whose commit rests on what it is told, goes on
//! only where that member has written nothing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use conclave_runtime::{Bug, Instant, Runtime};
use conclave_tree::TreeId;
use conclave_types::{Level, Member};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::inquest::{Inquest, Inquests};
use super::{Answer, Images, Question, QuietTrees, Snapshot, Source};
use crate::retention::horizon_key;
use crate::rows::{KeyRange, key_after};
use crate::{Error, Result};

/// A younger report that could begin again does so, and leaves the dead log to the recovery.
const INQUESTS_AFTER: Duration = Duration::from_secs(5);

/// A snapshot's part in this.
pub(super) struct Survival {
    inquests: Inquests,
    opened_at: Instant,
    /// Of an original: the inquests that its readers have needed, and the trees that they have found quiet.
    verdicts: Mutex<Vec<Arc<Inquest>>>,
    quiet_trees: Arc<QuietTrees>,
    /// Likewise, the trees whose horizons had not risen when these members were evicted.
    unretired: Mutex<BTreeSet<(Member, TreeId)>>,
    wants_replicas: AtomicBool,
    /// Of a reader's: no later snapshot would do for it.
    is_irreplaceable: AtomicBool,
    is_for_commit: bool,
    has_met_lost_rows: AtomicBool,
}

impl Survival {
    pub fn new(runtime: &Runtime, inquests: &Inquests) -> Self {
        Self {
            inquests: inquests.clone(),
            opened_at: runtime.now(),
            verdicts: Mutex::default(),
            quiet_trees: Arc::default(),
            unretired: Mutex::default(),
            wants_replicas: false.into(),
            is_irreplaceable: false.into(),
            is_for_commit: false,
            has_met_lost_rows: false.into(),
        }
    }
}

impl Snapshot {
    /// The same, for one reader that goes on after deaths wherever the dead's before-images can be known.
    pub fn for_report(self: &Arc<Self>) -> Arc<Self> {
        match &self.original {
            Some(original) if self.survival.is_for_commit => original.for_reader(false),
            Some(_) => self.clone(),
            None => self.for_reader(false),
        }
    }

    /// The same, for a bulk transaction.
    pub fn for_commit(self: &Arc<Self>) -> Arc<Self> {
        self.original.as_ref().unwrap_or(self).for_reader(true)
    }

    /// One on whose answers a commit may rest.
    pub(super) fn strict(&self) -> &Self {
        self.original.as_deref().filter(|_| !self.survival.is_for_commit).unwrap_or(self)
    }

    fn for_reader(self: &Arc<Self>, is_for_commit: bool) -> Arc<Self> {
        self.want_replicas();
        let survival = Survival::new(&self.runtime, &self.survival.inquests);
        Arc::new(Self {
            runtime: self.runtime.clone(),
            membership: self.membership.clone(),
            view: self.view.clone(),
            coverage: self.coverage.clone(),
            quiet_trees: self.survival.quiet_trees.clone(),
            is_too_old: false.into(),
            original: Some(self.clone()),
            survival: Survival { is_for_commit, ..survival },
            ..**self
        })
    }

    /// The same, for such a reader that no later snapshot would do for.
    pub fn outlasting_deaths(self: &Arc<Self>) -> Arc<Self> {
        let own = self.for_report();
        own.survival.is_irreplaceable.store(true, SeqCst);
        own
    }

    /// For a borrowed one, its exporter has done this.
    pub(super) fn want_replicas(&self) {
        if self.loan.is_none() && !self.survival.wants_replicas.swap(true, SeqCst) {
            self.survival.inquests.keeping.want_replicas_for(self.id);
        }
    }

    pub(super) fn note_meeting_with_lost_rows(&self) {
        self.survival.has_met_lost_rows.store(true, SeqCst);
    }

    /// Whether a read has failed, since the last call, for before-images that have died. It would fail again.
    /// Only one that outlasts deaths can tell, since any other is shared among readers.
    pub fn take_meeting_with_lost_rows(&self) -> bool {
        self.original.is_some() && self.survival.has_met_lost_rows.swap(false, SeqCst)
    }

    /// Adds what these evicted members would have answered. Returns false if that cannot be known.
    pub(super) async fn do_without(
        &self,
        dead: &[Member],
        question: Question<'_>,
        answers: &mut Vec<Answer>,
    ) -> Result<bool> {
        let Some(original) = self.original.as_ref().filter(|_| !self.is_too_old()) else {
            return Ok(false);
        };
        let Survival { inquests, verdicts, opened_at, .. } = &original.survival;
        for &member in dead {
            if self.membership.view().level >= Level::V0_6 {
                match self.before_images_of(Source::ReplicaOf(member), question).await {
                    Err(Error::Conflict) => {}
                    Ok(answer) if self.survival.is_for_commit && !answer.rows.is_empty() => {
                        return Ok(false);
                    }
                    answer => {
                        self.runtime.probe("snapshot: a replica answered for a dead member");
                        answers.push(answer?);
                        continue;
                    }
                }
            }
            let known = verdicts.lock().iter().find(|it| it.dead == member).cloned();
            let is_worth_inquest = self.survival.is_irreplaceable.load(SeqCst)
                || self.runtime.now() - *opened_at >= INQUESTS_AFTER;
            let inquest = match known {
                Some(known) => known,
                None if !is_worth_inquest => return Ok(false),
                None => {
                    let inquest = inquests.hold(member, self).boxed().await;
                    verdicts.lock().push(inquest.clone());
                    inquest
                }
            };
            if inquest.may_touch(question, self.cut)
                || self.may_have_retired(member, question.tree).await?
            {
                return Ok(false);
            }
            self.runtime.probe("snapshot: a dead member had written none of the rows");
        }
        Ok(true)
    }

    /// A round within a round.
    fn ask_again<'a>(&'a self, question: Question<'a>) -> BoxFuture<'a, Result<Images>> {
        async move { Ok(self.earliest_before_images(question).await?.0) }.boxed()
    }

    /// Whether `dead` can have dropped rows of `tree` that the snapshot keeps. It may have given the snapshot up
    /// unheard, and no log tells of that, or of the rows that flushes and merges have dropped since.
    async fn may_have_retired(&self, dead: Member, tree: TreeId) -> Result<bool> {
        let unretired = &self.original.as_deref().unwrap_or(self).survival.unretired;
        if tree == TreeId::ROOT
            || unretired.lock().contains(&(dead, tree))
            || self.runtime.planted(Bug("InquestIgnoresHorizons"))
        {
            return Ok(false);
        }
        let key = horizon_key(tree);
        let range = &KeyRange::new(&key, &key_after(&key));
        let question = Question { tree: TreeId::ROOT, range, keys: &[], is_paged: true };
        match self.ask_again(question).await {
            Ok(rises) if rises.is_empty() => {
                unretired.lock().insert((dead, tree));
                Ok(false)
            }
            Ok(_) | Err(Error::Conflict) => {
                self.runtime.probe("snapshot: a dead member may have retired rows");
                Ok(true)
            }
            Err(error) => Err(error),
        }
    }
}
