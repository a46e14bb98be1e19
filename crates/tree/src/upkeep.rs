//! Work on inner nodes that no commit waits for: posting splits to parents, and merging.
//!
//! None of it is needed for a right answer, so it is kept in memory and given up on any error.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use conclave_pages::{BODY_SIZE, Claim, Mode, PageId};
use futures::FutureExt;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::announce::{Boundary, News};
use crate::latches::{Changes, Latches};
use crate::node::{Node, Shape, child_value};
use crate::{Error, Forest, Latched, Needs, Result, Side, Supplies, Want, Write, change};

/// A node that shrinks below this is offered to its neighbours.
pub(crate) const UNDERFULL_SIZE: usize = BODY_SIZE / 4;

/// A merge must leave room, or the next few insertions would undo it.
const MERGED_SIZE: usize = BODY_SIZE * 3 / 4;

/// A boundary that its parent may lack, and the node that was seen to begin there.
type Post = (Boundary, PageId);

/// Why a boundary is offered for a merge.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Cause {
    /// A node beside it is small. That does not count for a leaf that is refilling.
    Idleness,
    /// Deletes have shrunk a node beside it, and scans would have to cross it for nothing.
    Deletes,
}

pub(crate) struct Chores {
    limit: usize,
    /// In the order of their arrival, so that no commit waits for a search.
    posts: Mutex<Vec<Post>>,
    merges: Mutex<BTreeMap<Boundary, Cause>>,
    added: Notify,
    urgent: Notify,
    is_bystander: AtomicBool,
}

impl Chores {
    pub fn new(limit: usize) -> Self {
        let (posts, merges, added, urgent, is_bystander) = Default::default();
        Self { limit, posts, merges, added, urgent, is_bystander }
    }

    /// Cuts the delay short, because someone is held up by splits that are not posted.
    pub fn hurry(&self) {
        self.urgent.notify_one();
    }

    pub fn post(&self, boundary: Boundary, right: PageId) {
        let mut posts = self.posts.lock();
        if posts.len() < self.limit {
            posts.push((boundary, right));
        }
        if posts.len() == 1 {
            self.added.notify_one();
        }
    }

    pub fn merge(&self, boundary: Boundary, cause: Cause) {
        let mut merges = self.merges.lock();
        if merges.len() < self.limit {
            merges.entry(boundary).and_modify(|it| *it = cause.max(*it)).or_insert(cause);
            self.added.notify_one();
        }
    }
}

impl Forest {
    /// Says whether another instance is doing this one's writing. If so, splits of pages that have
    /// gone are left to whoever next follows their links. Posting them would take hot leaves from
    /// their writer, and the links followed on the way would call for more posts, without end.
    pub fn set_bystander(&self, is_bystander: bool) {
        self.0.chores.is_bystander.store(is_bystander, Ordering::Relaxed);
    }

    pub(crate) fn is_bystander(&self) -> bool {
        self.0.chores.is_bystander.load(Ordering::Relaxed)
    }

    pub(crate) async fn do_chores(self) {
        loop {
            self.0.chores.added.notified().await;
            let urgent = self.0.chores.urgent.notified();
            _ = self.0.runtime.timeout(self.0.settings.upkeep_delay, urgent).await;
            self.tidy().await;
        }
    }

    /// Does now what would soon be done in the background: posts splits, and merges underfull nodes.
    pub async fn tidy(&self) {
        loop {
            let mut has_more_to_post = self.post_splits().await;
            let merges = Vec::from_iter(std::mem::take(&mut *self.0.chores.merges.lock()));
            for same_tree in merges.chunk_by(|a, b| a.0.tree == b.0.tree) {
                for wave in same_tree.chunks(self.0.settings.batch_pages.div_ceil(4)) {
                    give_up_on(self.merge_all(wave).await);
                    self.0.runtime.yield_now().await;
                    // A flush leaves seconds of merging.
                    if self.0.chores.urgent.notified().now_or_never().is_some() {
                        has_more_to_post = self.post_splits().await;
                    }
                }
            }
            // New splits of leaves are left for the next round, so that they collect into batches.
            if merges.is_empty() && !has_more_to_post {
                return;
            }
        }
    }

    /// Posts the splits known so far. Returns whether that has left some that should not wait.
    pub(crate) async fn post_splits(&self) -> bool {
        let mut posts = std::mem::take(&mut *self.0.chores.posts.lock());
        // Of those for one boundary, the last counts.
        posts.reverse();
        posts.sort_by(|one, other| one.0.cmp(&other.0));
        posts.dedup_by(|one, other| one.0 == other.0);
        if self.is_bystander() {
            posts.retain(|&(_, right)| self.pages().read(right).is_some());
        }
        posts.retain(|_| !self.0.runtime.buggify("tree: a split is not posted"));
        let distant = self.post_all(&posts).await;
        let mut is_interrupted = false;
        for wave in distant.chunks(self.0.settings.batch_pages) {
            let mut left = wave.to_vec();
            if !is_interrupted {
                tokio::select! {
                    biased;
                    lost_again = self.fetch_and_post(wave) => left = lost_again,
                    () = self.0.chores.urgent.notified() => is_interrupted = true,
                }
            }
            left.into_iter().for_each(|(boundary, right)| self.0.chores.post(boundary, right));
        }
        is_interrupted || self.0.chores.posts.lock().iter().any(|(boundary, _)| boundary.level > 0)
    }

    /// Like [`Self::post_all`], for nodes that are elsewhere.
    async fn fetch_and_post(&self, posts: &[Post]) -> Vec<Post> {
        self.0.runtime.probe("tree: a node was fetched to be posted");
        let (mut claim, nodes) =
            (self.claim(), Vec::from_iter(posts.iter().map(|it| (it.1, Mode::Shared))));
        match claim.acquire(&nodes).await {
            Ok(()) => self.post_all(posts).await,
            Err(error) => give_up_on(Err(error.into())),
        }
    }

    /// Posts those whose nodes are here, and returns the others.
    async fn post_all(&self, posts: &[Post]) -> Vec<Post> {
        let parent = |(boundary, _): &Post| (boundary.tree, self.guess(boundary.parent()));
        let mut distant = Vec::new();
        for wave in posts.chunks(self.0.settings.batch_pages) {
            let families: Vec<_> = wave.chunk_by(|a, b| parent(a) == parent(b)).collect();
            let outcomes = join_all(families.into_iter().map(|family| self.post(family))).await;
            distant.extend(outcomes.into_iter().flat_map(give_up_on));
        }
        distant
    }

    /// Gives each boundary its entry in its parent, if it still exists and has none. Returns those whose nodes are not here.
    ///
    /// It waits for none of those. Several instances fight over the leaves of a young tree, and hundreds are seldom all
    /// here at once. Meanwhile the rows of links would grow, and every search would follow them page by page.
    async fn post(&self, posts: &[Post]) -> Result<Vec<Post>> {
        // Parents come first: if another instance has posted, its hot leaves are left with it.
        let mut parents: Vec<Want> = posts.iter().map(|(boundary, _)| boundary.parent()).collect();
        let (mut claim, mut supplies) = (self.claim(), Supplies::default());
        loop {
            self.acquire(&mut claim, &mut parents).await?;
            let (mut wants, mut distant) = (Vec::new(), Vec::new());
            for (&parent, post @ (boundary, right)) in parents.iter().zip(posts) {
                if self.read(parent, |parent| has_entry(parent.node, &boundary.fence)) == Some(true)
                {
                    continue;
                }
                let child = boundary.neighbour(Side::At, Mode::Shared).near(Some(*right));
                match self.pages().read(*right).map(|it| child.found_in(it.body()).is_some()) {
                    Some(true) => wants.extend([parent, child]),
                    // It has been merged away.
                    Some(false) => {}
                    None => distant.push(post.clone()),
                }
            }
            let fences: Vec<&[u8]> = wants.iter().step_by(2).map(|parent| parent.key).collect();
            let outcome = self.latch(&wants).map(|it| add_entries(it, &fences, &mut supplies));
            match outcome {
                Some(Ok(())) => return Ok(distant),
                Some(Err(needs)) => {
                    claim.release();
                    self.provide(needs, &mut supplies).await?;
                }
                None => self.0.runtime.yield_now().await,
            }
        }
    }

    async fn merge_all(&self, boundaries: &[(Boundary, Cause)]) -> Result<()> {
        let mut claim = self.claim();
        let mut wants: Vec<Want> = boundaries.iter().flat_map(|it| merge_wants(&it.0)).collect();
        self.acquire(&mut claim, &mut wants).await?;
        for (boundary, cause) in boundaries {
            self.merge(&mut claim, boundary, *cause).await?;
        }
        Ok(())
    }

    /// Joins the nodes on both sides of `boundary`, if that is worth it.
    async fn merge(&self, claim: &mut Claim, boundary: &Boundary, cause: Cause) -> Result<()> {
        let mut wants = merge_wants(boundary);
        self.acquire(claim, &mut wants).await?;
        let pages = wants.map(|want| want.near.expect("acquire finds every want's page"));
        let [left, right, _] = pages;
        // The space page is wanted by every instance, so it is fetched only for a real merge.
        let is_due =
            |latches: &Latches, _: &mut Changes| Merge::plan(latches, &wants, cause).is_some();
        if !self.rewrite(claim, &pages, is_due).await? {
            return Ok(());
        }
        let merge = |latches: &Latches, changes: &mut Changes| {
            Some(Merge::plan(latches, &wants, cause)?.write(pages, changes))
        };
        if let Some(more) = self.rewrite_and_free(claim, (&pages, right), merge).await? {
            self.0.runtime.probe("tree: two nodes were merged");
            self.announce(News::Joined { boundary: boundary.clone(), left, right });
            more.into_iter().for_each(|boundary| self.0.chores.merge(boundary, Cause::Idleness));
        }
        Ok(())
    }
}

fn give_up_on<T: Default>(outcome: Result<T>) -> T {
    match &outcome {
        Err(Error::Damaged(problem)) => tracing::warn!(problem, "a tree could not be tidied"),
        Err(error) => tracing::debug!(%error, "a tree was left untidy"),
        Ok(_) => {}
    }
    outcome.unwrap_or_default()
}

fn has_entry(parent: Node, fence: &[u8]) -> bool {
    parent.low() == fence || parent.search(fence).is_ok()
}

/// `latched` holds a parent and a child for each of `fences`.
fn add_entries(latched: Latched, fences: &[&[u8]], supplies: &mut Supplies) -> Result<(), Needs> {
    let mut entries = Vec::new();
    for (index, &fence) in fences.iter().enumerate() {
        let (parent, child) = (latched.leaf(2 * index), latched.leaf(2 * index + 1));
        if child.low() == fence && !has_entry(parent.node, fence) {
            entries.push((2 * index, fence, child_value(child.page())));
        }
    }
    if entries.is_empty() {
        return Ok(());
    }
    let writes =
        entries.iter().map(|(want, key, child)| Write { want: *want, key, value: Some(child) });
    latched.apply_quietly(&writes.collect::<Vec<_>>(), supplies).map(drop)
}

fn merge_wants(boundary: &Boundary) -> [Want<'_>; 3] {
    let neighbour = |side| boundary.neighbour(side, Mode::Exclusive);
    [neighbour(Side::Below), neighbour(Side::At), boundary.parent()]
}

struct Merge<'a> {
    left: Node<'a>,
    right: Node<'a>,
    parent: Node<'a>,
    shape: Shape<'a>,
    size: usize,
}

impl<'a> Merge<'a> {
    /// The merge across a boundary, if the pages of its [`merge_wants`] allow a useful one.
    fn plan(latches: &'a Latches, wants: &[Want; 3], cause: Cause) -> Option<Self> {
        let [left, right, parent] = wants.map(|want| want.found_in(latches.body(want.near?)));
        let (left, right, parent, fence) = (left?, right?, parent?, wants[0].key);
        let marks = left.marks().merged(right.marks());
        let shape = Shape { next: right.next(), marks, ..left.shape() };
        let size = (right.low() == fence && parent.low() != fence)
            .then(|| shape.size(left.entries().chain(right.entries())))?;
        let counts = |node: &Node| cause == Cause::Deletes || !node.marks().is_refilling();
        let idle = || [left, right].into_iter().filter(counts);
        let has_empty = idle().any(|node| node.count() == 0);
        let has_underfull = idle().any(|node| node.size() < UNDERFULL_SIZE);
        let is_useful = (has_empty && size <= BODY_SIZE) || (has_underfull && size <= MERGED_SIZE);
        is_useful.then_some(Self { left, right, parent, shape, size })
    }

    /// Changes the left node and the parent. Returns the boundaries that may be worth a merge next.
    fn write(&self, [left, _, parent]: [PageId; 3], changes: &mut Changes) -> Vec<Boundary> {
        let entries: Vec<_> = self.left.entries().chain(self.right.entries()).collect();
        let mut next = Vec::new();
        if self.size < UNDERFULL_SIZE || entries.is_empty() {
            next.extend(Boundary::around(self.shape));
        }
        changes.add(left, |output| match self.shape.next {
            // A flush leaves thousands of empty leaves, and an image for each would hold up commits.
            Some((high, right)) if self.right.count() == 0 => {
                change::truncate(entries.len(), high, right, output);
                change::mark(self.shape.marks, output);
            }
            _ => change::image(self.shape, entries.into_iter(), output),
        });
        if let Ok(index) = self.parent.search(self.right.low()) {
            changes.add(parent, |output| change::remove(index, output));
            if self.parent.size() < UNDERFULL_SIZE || self.parent.count() == 2 {
                next.extend(Boundary::around(self.parent.shape()));
            }
        }
        if let Some(level) = self.shape.level.checked_sub(1) {
            // Two children have become siblings.
            next.push(Boundary { tree: self.shape.tree, level, fence: self.right.low().to_vec() });
        }
        next
    }
}
