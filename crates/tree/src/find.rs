//! From a key to the node that covers it.

use std::sync::Arc;
use std::time::Duration;

use conclave_pages::{Claim, Mode, PageId, Peek, ReadLatch};
use conclave_types::HashMap;
use futures::future::try_join_all;
use parking_lot::Mutex;
use smallvec::SmallVec;

use crate::announce::{Boundary, News};
use crate::inner_cache::{CachedNode, GLIMPSED_AT_ONCE};
use crate::key::{Place, Side};
use crate::node::{Address, Bearing, Node};
use crate::{Error, Forest, Leaf, Result, Slot, Source, TreeId};

/// A search whose leaves keep being taken away is given up after so many waves and so long.
const WAVES_WITHOUT_LIMIT: usize = 16;
const ACQUIRING_LIMIT: Duration = Duration::from_secs(8);

/// Links followed without waiting, before a lookup counts as a miss.
const CACHED_LINKS_MAX: usize = 16;

/// So many times as many are followed for another member, whose only other way is a round trip for each.
const FAR_TRAILS_MAX: usize = 64;

/// After so many, a search that splits keep overtaking follows the links instead.
const GUESSES_MAX: u32 = 8;

const LINKS_BEFORE_DESCENDING: u32 = 8;

/// How long a lookup that the cached nodes cannot help gives the splits to be posted.
const POSTING_PAUSE: Duration = Duration::from_millis(1);

/// A descent over fresh copies goes astray only if a merge overtakes it. If that happens so many
/// times in a row, the tree is damaged.
const STRAYS_MAX: u32 = 100;

/// Each may have a page on its way here, and a link's queue is bounded.
const DESCENTS_AT_ONCE: usize = 256;

/// The cached nodes that one round of descents has fetched, and how many of them it keeps: about 5 MiB.
type FreshNodes = Mutex<HashMap<(TreeId, PageId), Arc<CachedNode>>>;
const FRESH_NODES_MAX: usize = 1024;

/// Asks for one leaf.
#[derive(Clone, Copy, Debug)]
pub struct Want<'a> {
    pub tree: TreeId,
    pub key: &'a [u8],
    pub side: Side,
    pub mode: Mode,
    /// Where the leaf was last seen. That saves the descent, and works even if cached nodes have been
    /// evicted since. A wrong page costs only time.
    pub near: Option<PageId>,
    level: u8,
}

impl<'a> Want<'a> {
    #[inline]
    pub fn new(tree: TreeId, key: &'a [u8], side: Side, mode: Mode) -> Self {
        Self { tree, key, side, mode, near: None, level: 0 }
    }

    #[must_use]
    #[inline]
    pub fn near(self, page: Option<PageId>) -> Self {
        Self { near: page, ..self }
    }

    pub(crate) fn on_level(self, level: u8) -> Self {
        Self { level, ..self }
    }

    pub(crate) fn level(&self) -> u8 {
        self.level
    }

    #[inline]
    pub(crate) fn place(&self) -> Place<'a> {
        Place::new(self.key, self.side)
    }

    #[inline]
    pub(crate) fn bearing<'b>(&self, body: &'b [u8]) -> Bearing<'b> {
        Bearing::of(body, self.tree, self.level, self.place())
    }

    /// The node in `body`, if it is the wanted one.
    #[inline]
    pub(crate) fn found_in<'b>(&self, body: &'b [u8]) -> Option<Node<'b>> {
        match self.bearing(body) {
            Bearing::Here(node) => Some(node),
            Bearing::Right(..) | Bearing::Stray => None,
        }
    }
}

/// What following cached pages came to.
enum Trail<'a> {
    Found(ReadLatch<'a>),
    /// This page is the next to look at.
    Uncached(PageId),
    /// So is this, after as many links as may be followed at a time.
    Far(PageId),
    Stray,
}

/// How a search that has to wait for pages is going.
#[derive(Clone, Copy, Default)]
pub(crate) struct Search {
    links: u32,
    strays: u32,
    was_far: bool,
    /// How often the cached nodes have been asked again.
    guesses: u32,
}

impl Search {
    /// Counts a link. A second one suggests a cached node so old that replacing it is the shorter way. A
    /// long row of splits may have been posted meanwhile, so that is tried again, ever more rarely.
    pub fn should_follow_link(&mut self) -> bool {
        self.links += 1;
        self.links == 1 || !self.links.is_power_of_two()
    }

    /// The same for a claim, which is more patient. It meets links mostly behind another instance's busy leaf. The parent lacks
    /// that one's last splits, so a descent would lead it back, and it would keep taking leaves from their writer.
    fn should_take_next(&mut self) -> bool {
        self.should_follow_link() || self.links < LINKS_BEFORE_DESCENDING
    }

    /// Whether it has met links even after a fresh descent, so that more splits than one are unposted.
    pub fn is_outrun(&self) -> bool {
        self.links > 2
    }

    /// Whether to ask the others for the node itself. That is tried ever more rarely too.
    pub fn should_ask_by_key(&self) -> bool {
        self.is_outrun() && (self.links + 1).is_power_of_two()
    }

    pub fn went_astray(&mut self, tree: TreeId) -> Result<()> {
        self.strays += 1;
        if self.strays > STRAYS_MAX {
            return Err(Error::Damaged(format!("tree {tree} leads to a page that is not its own")));
        }
        Ok(())
    }
}

/// Whether a descent may use the cached nodes that it has, or must replace them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Descent {
    Cached,
    Fresh,
}

#[inline]
fn show<R>(latch: &ReadLatch, look: impl FnOnce(&Leaf) -> R) -> R {
    look(&leaf_in(latch, Node::new(latch.body())))
}

#[inline]
fn leaf_in<'a>(latch: &ReadLatch, node: Node<'a>) -> Leaf<'a> {
    Leaf { node, page: latch.page(), version: latch.version(), logged_at: latch.logged_at() }
}

impl Forest {
    /// Shows `look` the wanted leaf under a shared latch, if it is cached here in either mode.
    pub fn read<R>(&self, want: Want, look: impl FnOnce(&Leaf) -> R) -> Option<R> {
        Some(show(&self.find_cached(&want)?, look))
    }

    /// The same, if the wanted leaf is this very page.
    #[inline]
    pub fn read_at<R>(&self, page: PageId, want: Want, look: impl FnOnce(&Leaf) -> R) -> Option<R> {
        let latch = self.pages().read(page)?;
        want.found_in(latch.body())?;
        Some(show(&latch, look))
    }

    /// Like [`Self::read`] for the leaf [at](Side::At) a key, and also shows the slot of that.
    #[inline]
    pub fn look_up<R>(&self, want: &Want, look: impl FnOnce(&Leaf, Slot) -> R) -> Option<R> {
        let (mut latch, mut tries) = (
            want.near.and_then(
                #[inline(always)]
                |page| self.pages().read(page),
            ),
            0,
        );
        loop {
            if let Some(latch) = &latch {
                // A busy leaf is in another processor's cache. Its lines come faster together than as the search asks for them.
                Address::of(latch.body()).prefetch_slots();
                if let Some(node) = Node::of(latch.body(), want.tree).filter(|it| it.level() == 0) {
                    let leaf = leaf_in(latch, node);
                    let slot = leaf.slot_of(want.key);
                    if node.covers_searched(want.key, slot.index()) {
                        return Some(look(&leaf, slot));
                    }
                }
            }
            drop(latch);
            tries += 1;
            latch = (tries <= 2).then(|| self.look_further(want, tries))?;
        }
    }

    #[inline(never)]
    fn look_further(&self, want: &Want, tries: u32) -> Option<ReadLatch<'_>> {
        if tries == 1 { self.pages().read(self.glimpse(want)?) } else { self.find_cached(want) }
    }

    /// Whether a leaf is surely here and as it was. For one that all threads ask about, that is cheaper than reading it.
    pub fn is_unchanged(&self, leaf: Source) -> bool {
        self.pages().try_keep(leaf.page, leaf.version).is_some()
    }

    /// The page that probably holds the wanted leaf, by the cached nodes alone.
    pub fn guess(&self, want: Want) -> Option<PageId> {
        self.0.inner_cache.guess(want.tree, want.level, want.place())
    }

    /// Notes in each want where the cached nodes say that its leaf is, and returns whether all those pages
    /// are here. It waits for no latch, and has the processor load what looking the keys up will read.
    pub fn warm(&self, wants: &mut [Want]) -> bool {
        let mut are_all_here = true;
        for wants in wants.chunks_mut(GLIMPSED_AT_ONCE) {
            wants.iter_mut().for_each(|want| want.near = Some(self.root_of(want.tree)));
            self.0.inner_cache.glimpse_all(wants);
            // Each step is taken for all before the next, which gives the memory its time.
            wants.iter().filter_map(|want| want.near).for_each(|page| self.pages().prefetch(page));
            let (mut peeks, mut addresses) = ([None; GLIMPSED_AT_ONCE], [None; GLIMPSED_AT_ONCE]);
            for ((want, peek), address) in wants.iter_mut().zip(&mut peeks).zip(&mut addresses) {
                *peek = self.peek(want);
                peek.inspect(|it| it.look(|body| *address = Some(Address::of(body))));
                are_all_here &= peek.is_some();
            }
            // Each page's first line needs a walk of the page tables. Those overlap only with no latch between them.
            let addresses = || addresses[..wants.len()].iter().flatten();
            addresses().for_each(|address| address.prefetch(0));
            addresses().for_each(|address| address.prefetch_slots());
            for (want, peek) in wants.iter().zip(&peeks) {
                let cells = |node: &Node| node.prefetch_cells(want.place());
                peek.inspect(|it| it.look(|body| _ = Node::any(body).inspect(cells)));
            }
        }
        are_all_here
    }

    /// Whether the wanted leaf seems to be here, in its mode.
    pub fn has_leaf(&self, want: Want) -> bool {
        self.peek(&mut want.near(self.glimpse(&want))).is_some()
    }

    /// Whether writers are probably queueing for the wanted leaf. It notes where that seems to be.
    #[inline]
    pub fn is_busy(&self, want: &mut Want) -> bool {
        want.near = want.near.or_else(|| self.glimpse(want));
        want.near.and_then(|page| self.pages().peek(page, want.mode)).is_some_and(Peek::is_busy)
    }

    fn glimpse(&self, want: &Want) -> Option<PageId> {
        self.0.inner_cache.glimpse(self.root_of(want.tree), want)
    }

    /// If the page that `want` is near is not here, it gets a better guess.
    #[inline(always)]
    fn peek(&self, want: &mut Want) -> Option<Peek<'_>> {
        let peek = |want: &Want| self.pages().peek(want.near?, want.mode);
        peek(want).or_else(|| {
            want.near = self.guess(*want);
            peek(want)
        })
    }

    /// Brings the wanted leaves here under `claim`, in one wave if the cached nodes are good, and notes in
    /// each want where its leaf is.
    pub async fn acquire(&self, claim: &mut Claim, wants: &mut [Want<'_>]) -> Result<()> {
        match self.acquire_within(ACQUIRING_LIMIT, claim, wants).await? {
            true => Ok(()),
            false => Err(conclave_pages::Error::Unavailable.into()),
        }
    }

    /// The same, but returns false if after `limit` and many waves the leaves are still getting away.
    pub async fn acquire_within(
        &self,
        limit: Duration,
        claim: &mut Claim,
        wants: &mut [Want<'_>],
    ) -> Result<bool> {
        let mut searches = SmallVec::<[_; 8]>::from_elem(Search::default(), wants.len());
        let mut lost = Vec::new();
        for (index, want) in wants.iter_mut().enumerate() {
            let near = want.near.filter(|&near| matches!(self.follow(want, near), Trail::Found(_)));
            want.near = near.or_else(|| self.guess(*want));
            if want.near.is_none() {
                lost.push((index, Descent::Cached));
            }
        }
        let (mut were_guesses_good, began) = (lost.is_empty(), self.0.runtime.now());
        for waves in 0.. {
            if waves > WAVES_WITHOUT_LIMIT && self.0.runtime.now() - began > limit {
                return Ok(false);
            }
            if !lost.is_empty() {
                self.descend_all(wants, &std::mem::take(&mut lost)).await?;
            }
            let wave = wants.iter().filter_map(|want| Some((want.near?, want.mode)));
            claim.acquire(&wave.collect::<SmallVec<[_; 8]>>()).await?;
            if self.inspect(wants, &mut searches, &mut lost)? {
                break;
            }
            self.0.runtime.probe("tree: a second wave");
            were_guesses_good = false;
        }
        if !were_guesses_good && wants.iter().any(|want| self.guess(*want) != want.near) {
            // The cached nodes could not hold the way. Until the parents know it, a lookup without `near`
            // will miss again, and must not spin.
            self.0.runtime.probe("tree: a long row of splits was not posted yet");
            self.0.chores.hurry();
            self.0.runtime.sleep(POSTING_PAUSE).await;
        }
        Ok(true)
    }

    /// Finds the way for the lost wants. A large commit may have tens of thousands, nearly all under
    /// the same few parents, so they go a few at a time and share the copies that they fetch.
    async fn descend_all(&self, wants: &mut [Want<'_>], lost: &[(usize, Descent)]) -> Result<()> {
        let shared = FreshNodes::default();
        for some in lost.chunks(DESCENTS_AT_ONCE) {
            let descend = |&(index, how)| self.descend_sharing(wants[index], how, Some(&shared));
            let pages = try_join_all(some.iter().map(descend)).await?;
            for (&(index, _), page) in some.iter().zip(pages) {
                wants[index].near = Some(page);
            }
            let mut shared = shared.lock();
            if shared.len() > FRESH_NODES_MAX {
                shared.clear();
            }
        }
        Ok(())
    }

    /// Whether every want is at its node. Those that are not move on, or are added to `lost`.
    fn inspect(
        &self,
        wants: &mut [Want],
        searches: &mut [Search],
        lost: &mut Vec<(usize, Descent)>,
    ) -> Result<bool> {
        let mut all_found = true;
        for (index, (want, search)) in wants.iter_mut().zip(searches).enumerate() {
            let acquired = want.near.expect("every want was part of the wave");
            if let Some(page) = self.guess_again(want, acquired, search) {
                (want.near, all_found) = (Some(page), false);
                continue;
            }
            match self.follow(want, acquired) {
                Trail::Found(latch) if latch.page() == acquired => continue,
                Trail::Found(latch) => want.near = Some(latch.page()),
                Trail::Uncached(page) if page == acquired || search.should_take_next() => {
                    want.near = Some(page);
                }
                Trail::Far(page) if std::mem::replace(&mut search.was_far, true) => {
                    want.near = Some(page);
                }
                Trail::Uncached(_) | Trail::Far(_) => {
                    // The cached nodes are about to forget the splits that are not posted.
                    self.0.chores.hurry();
                    lost.push((index, Descent::Fresh));
                }
                Trail::Stray => {
                    search.went_astray(want.tree)?;
                    lost.push((index, Descent::Fresh));
                }
            }
            all_found = false;
        }
        Ok(all_found)
    }

    /// A page may split many times while it is waited for, and the cached nodes hear of that. A descent
    /// would replace them with copies of parents that have yet to.
    fn guess_again(&self, want: &Want, acquired: PageId, search: &mut Search) -> Option<PageId> {
        let (fence, right) = match want.bearing(self.pages().read(acquired)?.body()) {
            Bearing::Right(fence, right) if search.guesses < GUESSES_MAX => (fence.to_vec(), right),
            _ => return None,
        };
        let page = self.guess(*want)?;
        let is_better = match self.pages().read(page) {
            Some(latch) => want.found_in(latch.body()).is_some(),
            // A link gains one page in a wave, and their writer may add more meanwhile.
            None => {
                self.0.inner_cache.guess(want.tree, want.level, Place::at(&fence)) == Some(right)
            }
        };
        search.guesses += u32::from(is_better);
        is_better.then_some(page)
    }

    pub(crate) fn find_cached(&self, want: &Want) -> Option<ReadLatch<'_>> {
        let from = |page| match self.follow(want, page) {
            Trail::Found(latch) => Some(latch),
            Trail::Uncached(_) | Trail::Far(_) | Trail::Stray => None,
        };
        want.near.and_then(from).or_else(|| self.guess(*want).and_then(from))
    }

    /// The page of the wanted node, if all the way to it is cached.
    pub(crate) fn find_far(&self, want: &Want) -> Option<PageId> {
        let mut page = self.guess(*want)?;
        for _ in 0..FAR_TRAILS_MAX {
            match self.follow(want, page) {
                Trail::Found(latch) => return Some(latch.page()),
                Trail::Far(next) => page = next,
                Trail::Uncached(_) | Trail::Stray => break,
            }
        }
        None
    }

    /// Follows links from `page` towards the wanted node, for as long as the pages are cached.
    fn follow(&self, want: &Want, mut page: PageId) -> Trail<'_> {
        for _ in 0..CACHED_LINKS_MAX {
            let Some(latch) = self.pages().read(page) else { return Trail::Uncached(page) };
            let (fence, right) = match want.bearing(latch.body()) {
                Bearing::Here(_) => return Trail::Found(latch),
                Bearing::Stray => return Trail::Stray,
                Bearing::Right(fence, right) => (fence.to_vec(), right),
            };
            drop(latch);
            self.crossed(Boundary { tree: want.tree, level: want.level, fence }, page, right);
            page = right;
        }
        Trail::Far(page)
    }

    /// Takes note of a link that had to be followed. Whoever split there may have died before
    /// telling the parent, so that is checked too.
    pub(crate) fn crossed(&self, boundary: Boundary, left: PageId, right: PageId) {
        let Boundary { tree, level, fence } = &boundary;
        if self.0.inner_cache.guess(*tree, *level, Place::at(fence)) != Some(right) {
            self.0.runtime.probe("tree: a cached node had missed a split");
            self.0.inner_cache.hear(&News::Split { boundary: boundary.clone(), left, right });
            self.0.chores.post(boundary, right);
        }
    }

    /// Walks down from the root over cached nodes, fetching what it lacks, to the page that they name.
    pub(crate) async fn descend(&self, want: Want<'_>, how: Descent) -> Result<PageId> {
        self.descend_sharing(want, how, None).await
    }

    async fn descend_sharing(
        &self,
        want: Want<'_>,
        mut how: Descent,
        mut shared: Option<&FreshNodes>,
    ) -> Result<PageId> {
        let (tree, place) = (want.tree, want.place());
        let (mut page, mut expected_level, mut search) =
            (self.root_of(tree), None, Search::default());
        loop {
            let fresh = shared.filter(|_| how == Descent::Fresh);
            let mut cached_node = fresh.and_then(|fresh| fresh.lock().get(&(tree, page)).cloned());
            if cached_node.is_none() {
                cached_node = self.cached_node(tree, page, how).await?;
                if let (Some(fresh), Some(cached_node)) = (fresh, &cached_node) {
                    fresh.lock().insert((tree, page), cached_node.clone());
                }
            }
            let node = cached_node.as_deref().map(CachedNode::node);
            let level = expected_level.or(node.map(Node::level)).unwrap_or_default();
            match node.map_or(Bearing::Stray, |node| Bearing::of(node.body(), tree, level, place)) {
                Bearing::Here(_) if level <= want.level => return Ok(page),
                Bearing::Here(node) => {
                    page = node.child(node.child_index(place));
                    if level == want.level + 1 {
                        return Ok(page);
                    }
                    expected_level = Some(level - 1);
                }
                Bearing::Right(fence, right) if how == Descent::Fresh => {
                    self.crossed(Boundary { tree, level, fence: fence.to_vec() }, page, right);
                    page = right;
                }
                Bearing::Stray if how == Descent::Fresh && page == self.root_of(tree) => {
                    return Err(Error::Destroyed(tree));
                }
                Bearing::Right(..) | Bearing::Stray => {
                    search.went_astray(tree)?;
                    // It may be a shared copy that a merge has overtaken.
                    shared = shared.filter(|_| how == Descent::Cached);
                    (page, expected_level, how) = (self.root_of(tree), None, Descent::Fresh);
                }
            }
        }
    }

    /// In a tree too large for the cached nodes, they soon lose this node again. So the cache gets it too,
    /// and keeps it for as long as it is of more use than a leaf.
    async fn cache_inner_node(&self, page: PageId) -> Result<()> {
        self.0.runtime.probe("tree: an inner node was cached");
        Ok(self.claim().acquire(&[(page, Mode::Shared)]).await?)
    }

    /// The cached node for `page`, unless that is no root or inner node of `tree`.
    async fn cached_node(
        &self,
        tree: TreeId,
        page: PageId,
        how: Descent,
    ) -> Result<Option<Arc<CachedNode>>> {
        let inner_cache = &self.0.inner_cache;
        let mut _turn = None;
        if how == Descent::Cached {
            if inner_cache.get(page).is_none() {
                _turn = Some(inner_cache.turn_to_fetch(page).await);
            }
            if let Some(cached_node) = inner_cache.get(page) {
                return Ok(Some(cached_node));
            }
        }
        if how == Descent::Cached && inner_cache.is_full_for(page) {
            self.cache_inner_node(page).await?;
        }
        let copy = self.borrow_page(page).await?;
        let node = Node::of(copy.body(), tree)
            .filter(|node| node.level() > 0 || page == self.root_of(tree));
        if node.is_none() {
            inner_cache.forget(page);
        }
        Ok(node.map(|node| inner_cache.install(page, node)))
    }
}
