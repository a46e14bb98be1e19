//! Comparing every row of two clusters, while the primary goes on committing.
//!
//! No snapshot could last for so long. So each range of keys is read on both sides as it is, and most are found equal.
//! For the others the standby *watches* the range: it notes the keys that it writes, from before both sides are read again
//! until it has all that the primary had committed by then. A row that differs and was not written must have differed
//! all along. One that was written is now the primary's, whatever it was before.

use std::collections::BTreeSet;

use conclave_transaction::{KeyRange, TreeId};
use conclave_types::KeyBuffer;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;

use crate::digest::{Digest, Question, Tree, Trees};
use crate::pair::{Peer, ask};
use crate::service::{Command, Errand};
use crate::{Pair, Result, for_now};

const TREES_AT_ONCE: usize = 4;
const EXAMPLES_MAX: usize = 20;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Comparison {
    pub trees: usize,
    pub rows: usize,
    /// The rows that were being changed just as they were compared.
    pub rows_in_flight: usize,
    pub differences: usize,
    /// The first few of those.
    pub examples: Vec<Difference>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Difference {
    pub object: String,
    /// As it is stored. Absent if the standby lacks the whole object.
    pub key: Option<Vec<u8>>,
}

/// Of the keys up to `end`.
struct Finding {
    end: KeyBuffer,
    rows: usize,
    in_flight: usize,
    differing: Vec<Option<Vec<u8>>>,
}

impl Pair {
    /// It relays the stream as far as it needs to. `report` hears of the progress.
    pub async fn compare(&self, report: impl Fn(&Comparison) + Sync) -> Result<Comparison> {
        let followed = self.insist(|| self.followed()).await?;
        let (primary, standby) =
            (self.trees_of(&*self.primary).await?, self.trees_of(&*self.standby).await?);
        self.catch_up(followed).await?;
        let ignored = Vec::from_iter(primary.masters.into_iter().chain(standby.masters));
        let comparison = Mutex::new(Comparison::default());
        let note = |name: &str, finding: Finding| {
            let all = &mut *comparison.lock();
            all.trees += usize::from(finding.end[..] == *KeyRange::END);
            all.rows += finding.rows;
            all.rows_in_flight += finding.in_flight;
            all.differences += finding.differing.len();
            let named =
                finding.differing.into_iter().map(|key| Difference { object: name.into(), key });
            all.examples.extend(named.take(EXAMPLES_MAX - all.examples.len()));
            report(all);
        };
        let mut work = Vec::new();
        for (tree, name) in primary.kept.into_iter().filter(|(tree, _)| !ignored.contains(&tree.id))
        {
            work.push(
                self.compare_tree(followed, tree, &ignored, move |finding| note(&name, finding)),
            );
        }
        stream::iter(work).buffer_unordered(TREES_AT_ONCE).try_collect::<()>().await?;
        Ok(comparison.into_inner())
    }

    async fn trees_of(&self, peer: &dyn Peer) -> Result<Trees> {
        self.insist(|| ask(peer, Command::Trees, self.settings.request_patience)).await
    }

    async fn compare_tree(
        &self,
        followed: u64,
        tree: Tree,
        ignored: &[TreeId],
        note: impl Fn(Finding),
    ) -> Result<()> {
        let (range, rows) = (KeyRange::all(), self.settings.compared_rows);
        let mut question = Question { tree, range, rows, lists: false, ignored: ignored.to_vec() };
        while !question.range.is_empty() {
            let finding = self.insist(|| self.compare_range(followed, &question)).await?;
            if !finding.differing.is_empty() {
                // Rows also go without being written: with their tree, or when its horizon rises.
                let kept = self.trees_of(&*self.primary).await?.kept;
                match kept.into_iter().find(|(it, _)| it.id == question.tree.id) {
                    None => break,
                    Some((now, _)) if now != question.tree => {
                        question.tree = now;
                        continue;
                    }
                    Some(_) => {}
                }
            }
            question.range.low.clone_from(&finding.end);
            note(finding);
        }
        Ok(())
    }

    async fn compare_range(&self, followed: u64, question: &Question) -> Result<Finding> {
        let lacking = || Finding {
            end: question.range.high.clone(),
            rows: 0,
            in_flight: 0,
            differing: vec![None],
        };
        let Some([ours, theirs]) = self.digests(question.clone()).await? else {
            return Ok(lacking());
        };
        if (ours.count, ours.sum) == (theirs.count, theirs.sum) {
            return Ok(Finding {
                end: ours.end,
                rows: ours.count,
                in_flight: 0,
                differing: Vec::new(),
            });
        }
        let range = KeyRange::new(&question.range.low, &ours.end);
        let token: u64 =
            self.errand(followed, Errand::Watch(question.tree.id, range.clone())).await?;
        let question = Question { range, lists: true, ..question.clone() };
        let Some([ours, theirs]) = self.digests(question).await? else { return Ok(lacking()) };
        let [our_rows, their_rows] = [ours.rows, theirs.rows].map(BTreeSet::from_iter);
        let mut suspects =
            Vec::from_iter(our_rows.symmetric_difference(&their_rows).map(|it| it.0.clone()));
        suspects.dedup();
        self.catch_up(followed).await?;
        let count = suspects.len();
        let unwritten: Option<Vec<Vec<u8>>> =
            self.errand(followed, Errand::Unwritten(token, suspects)).await?;
        let unwritten =
            unwritten.ok_or_else(|| for_now("the standby lost track of the rows that it wrote"))?;
        let in_flight = count - unwritten.len();
        if in_flight > 0 {
            self.runtime.probe("standby: a row was compared while it changed");
        }
        Ok(Finding {
            end: ours.end,
            rows: ours.count,
            in_flight,
            differing: unwritten.into_iter().map(Some).collect(),
        })
    }

    /// The primary's and the standby's, of the same start of the range. Absent if either lacks the tree.
    async fn digests(&self, mut question: Question) -> Result<Option<[Digest; 2]>> {
        let patience = self.settings.patience / 2;
        loop {
            let ours: Option<Digest> =
                ask(&*self.primary, Command::Digest(question.clone()), patience).await?;
            let Some(ours) = ours else { return Ok(None) };
            question.range.high.clone_from(&ours.end);
            let wider = Question { rows: 2 * question.rows, ..question.clone() };
            let theirs: Option<Digest> =
                ask(&*self.standby, Command::Digest(wider), patience).await?;
            match theirs {
                Some(theirs) if theirs.end < ours.end => question.range.high = theirs.end,
                theirs => return Ok(theirs.map(|theirs| [ours, theirs])),
            }
        }
    }
}
