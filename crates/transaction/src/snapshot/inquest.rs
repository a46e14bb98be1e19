//! What a dead member has written since a cut, as its log tells.
//!
//! If no replica has them, its before-images have died with it. But of a row that it has not written it had none, so a reader of only such rows
//! can go on. Finding that out takes longer than a new snapshot, so it is done just for those that cannot use one.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::{Arc, Weak};
use std::time::Duration;

use conclave_pages::{Lsn, Pages};
use conclave_tree::TreeId;
use conclave_types::Member;

use super::{Era, Keeping, Question, Snapshot, Timestamp};
use crate::{Attachment, KeyBuffer, commits_of};

/// The log has a commit from before the cut after a later one only if its thread had its timestamp at the cut, and
/// had yet to append it. No process has so many threads, so nothing later precedes so many of them.
const EARLIER_COMMITS: usize = 4096;
const LOG_BYTES_MAX: usize = 128 << 20;
/// Beyond so many bytes of keys, only their trees are noted.
const KEY_BYTES_MAX: usize = 16 << 20;
const PATIENCE: Duration = Duration::from_secs(3);

/// Each member's log is read once for all the snapshots that need it.
#[derive(Clone)]
pub(super) struct Inquests {
    pages: Pages,
    pub keeping: Arc<Keeping>,
    held: Arc<tokio::sync::Mutex<Vec<Weak<Inquest>>>>,
}

pub(super) struct Inquest {
    pub dead: Member,
    since: Era,
    /// Absent if its log could not tell.
    writes: Option<Writes>,
}

impl Inquest {
    /// False only if its member can have had no before-image that the question asks for.
    pub fn may_touch(&self, question: Question, cut: Era) -> bool {
        self.writes.as_ref().is_none_or(|it| it.may_touch(question, cut))
    }
}

/// The era of the last write of each row, and of any that may have been anywhere in a tree.
#[derive(Default)]
struct Writes {
    rows: BTreeMap<(TreeId, KeyBuffer), Era>,
    trees: BTreeMap<TreeId, Era>,
    key_bytes: usize,
    log_bytes: usize,
    earlier_commits: usize,
}

impl Writes {
    fn add(&mut self, record: &[u8], since: Era) -> ControlFlow<()> {
        let Ok(commits) = commits_of(record) else { return ControlFlow::Break(()) };
        let mut is_earlier = false;
        for commit in commits {
            let era = Timestamp(commit.header.position.timestamp).era();
            let raise = |known: &mut Era| *known = era.max(*known);
            if era < since {
                is_earlier = true;
                continue;
            }
            for Attachment::Runs { tree, .. } in commit.attachments {
                raise(self.trees.entry(tree).or_default());
            }
            for row in commit.rows {
                self.key_bytes += 2 * size_of::<(TreeId, KeyBuffer, Era)>() + row.key.len();
                raise(match self.key_bytes > KEY_BYTES_MAX && row.tree != TreeId::ROOT {
                    true => self.trees.entry(row.tree).or_default(),
                    false => self.rows.entry((row.tree, row.key.into())).or_default(),
                });
            }
        }
        self.earlier_commits += usize::from(is_earlier);
        self.log_bytes += record.len();
        match self.earlier_commits < EARLIER_COMMITS && self.log_bytes < LOG_BYTES_MAX {
            true => ControlFlow::Continue(()),
            false => ControlFlow::Break(()),
        }
    }

    fn may_touch(&self, Question { tree, range, keys, .. }: Question, cut: Era) -> bool {
        let later = self.rows.range((tree, range.low.clone())..);
        let mut rows = later.take_while(|((own, key), _)| *own == tree && range.contains(key));
        let is_asked = |key: &[u8]| keys.is_empty() || keys.binary_search(&key).is_ok();
        // The log does not tell of manifests.
        tree == TreeId::MANIFESTS
            || self.trees.get(&tree).is_some_and(|&era| era >= cut)
            || rows.any(|((_, key), &era)| era >= cut && is_asked(key))
    }
}

impl Inquests {
    pub fn new(pages: &Pages, keeping: &Arc<Keeping>) -> Self {
        Self { pages: pages.clone(), keeping: keeping.clone(), held: Arc::default() }
    }

    pub async fn hold(&self, dead: Member, snapshot: &Snapshot) -> Arc<Inquest> {
        let mut held = self.held.lock().await;
        held.retain(|it| it.strong_count() > 0);
        let will_do = |it: &Arc<Inquest>| it.dead == dead && it.since <= snapshot.cut;
        if let Some(inquest) = held.iter().filter_map(Weak::upgrade).find(will_do) {
            return inquest;
        }
        let cuts = self.keeping.cuts_without_replica_of(dead).into_iter();
        let (since, mut writes) = (cuts.fold(snapshot.cut, Era::min), Writes::default());
        let reading = self.pages.read_back(dead, Lsn(0), |record| writes.add(record, since));
        let is_whole = matches!(snapshot.runtime.timeout(PATIENCE, reading).await, Ok(Ok(true)));
        let writes = (is_whole || writes.earlier_commits >= EARLIER_COMMITS).then_some(writes);
        let inquest = Arc::new(Inquest { dead, since, writes });
        held.push(Arc::downgrade(&inquest));
        inquest
    }
}
