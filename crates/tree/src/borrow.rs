//! Reading runs of nodes without taking their locks.

use conclave_pages::{Mode, PageCopy, PageId};
use conclave_types::{HashMap, HashSet};
use futures::future::{join_all, try_join, try_join_all};

use crate::announce::Boundary;
use crate::find::{Descent, Search};
use crate::key::Place;
use crate::node::{Bearing, Node};
use crate::space::require_written;
use crate::{Direction, Forest, LeafCopy, Result, Side, TreeId, Want};

/// A scan that fetches fewer leaves at a time is still short, and follows the links.
const PURSUED_BATCH_MIN: usize = 16;

/// A longer row of missing nodes, if it is the only one, is left to a pursuit or a newer parent.
const LINKS_INTO_ONE_HOLE: usize = 6;

/// A row with so many holes is of a tree that has grown faster than its parents.
const HOLES_BEFORE_GUESSING: usize = 4;
/// So many pages after the one that a link names are guessed to follow it.
const GUESSES_PER_LINK: u64 = 32;

/// How a reader that needs only copies gets leaves that are elsewhere.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fetch {
    Borrow,
    /// With shared locks. Their next writer will have to recall them.
    Keep,
}

/// A range of keys on one level of a tree, and the end to start from.
#[derive(Clone, Copy)]
pub(crate) struct Stretch<'a> {
    pub tree: TreeId,
    pub level: u8,
    pub low: &'a [u8],
    pub high: Option<&'a [u8]>,
    pub direction: Direction,
}

/// The lowest of the nodes that a row lacks at `index`, and the link that leads to it.
struct Hole {
    index: usize,
    left: PageId,
    boundary: Boundary,
    page: PageId,
}

impl<'a> Stretch<'a> {
    fn first(&self) -> Want<'a> {
        let (key, side) = match (self.direction, self.high) {
            (Direction::Forward, _) => (self.low, Side::At),
            (Direction::Backward, Some(high)) => (high, Side::Below),
            (Direction::Backward, None) => (self.low, Side::Last),
        };
        Want::new(self.tree, key, side, Mode::Shared).on_level(self.level)
    }

    /// What is left after `node`, which covers the start.
    fn after(self, node: Node<'a>) -> Option<Self> {
        let rest = match self.direction {
            Direction::Forward => Self { low: node.high()?, ..self },
            Direction::Backward => Self { high: Some(node.low()), ..self },
        };
        rest.high.is_none_or(|high| rest.low < high).then_some(rest)
    }

    /// Where nodes are missing beside those of a `row`, which goes in the stretch's direction.
    fn holes(&self, row: &[PageCopy]) -> Vec<Hole> {
        let Self { tree, level, .. } = *self;
        let node = |at: usize| Node::of(row[at].body(), tree).filter(|it| it.level() == level);
        let hole_above = |left: usize, has_others: bool| {
            let (index, right) = match self.direction {
                Direction::Forward => (left + 1, Some(left + 1).filter(|&at| at < row.len())),
                Direction::Backward => (left, left.checked_sub(1)),
            };
            let (fence, page) = node(left)?.next()?;
            let is_one = match right {
                Some(right) => fence < node(right)?.low(),
                // Whether the parent lacks what follows the row is not worth a wave of its own.
                None if has_others => self.high.is_none_or(|high| fence < high),
                None => self.first().place().reaches(fence),
            };
            is_one.then(|| {
                let boundary = Boundary { tree, level, fence: fence.to_vec() };
                Hole { index, left: row[left].page(), boundary, page }
            })
        };
        let mut holes = Vec::new();
        for left in 0..row.len() {
            holes.extend(hole_above(left, !holes.is_empty()));
        }
        holes
    }

    /// The children of `parent` that the stretch reaches, in its direction.
    fn children(&self, parent: Node, count: usize) -> Vec<PageId> {
        let index_of = |place: Place| match parent.covers(place) {
            true => parent.child_index(place),
            false if place.reaches(parent.low()) => parent.count() - 1,
            false => 0,
        };
        let end =
            self.high.map_or(Place::new(&[], Side::Last), |high| Place::new(high, Side::Below));
        let children = (index_of(Place::at(self.low))..=index_of(end)).map(|at| parent.child(at));
        match self.direction {
            Direction::Forward => children.take(count).collect(),
            Direction::Backward => children.rev().take(count).collect(),
        }
    }
}

impl Forest {
    /// Copies of the leaves for the keys from `low` up to but not including `high`, beginning at the
    /// end that `direction` starts from: at least one and at most `count`, fetched in parallel.
    ///
    /// Each was current at some instant during the call, and covers the place where the one before
    /// it ends. After a merge it also covers keys before that place, which the caller must skip.
    pub async fn borrow_leaves(
        &self,
        tree: TreeId,
        low: &[u8],
        high: Option<&[u8]>,
        direction: Direction,
        count: usize,
    ) -> Result<Vec<LeafCopy>> {
        let copies = self.borrow_nodes(Stretch { tree, level: 0, low, high, direction }, count);
        Ok(copies.await?.into_iter().map(LeafCopy).collect())
    }

    /// The same, and perhaps leaving them in the cache for the next time.
    pub async fn copy_leaves(
        &self,
        (tree, fetch): (TreeId, Fetch),
        low: &[u8],
        high: Option<&[u8]>,
        direction: Direction,
        count: usize,
    ) -> Result<Vec<LeafCopy>> {
        if fetch == Fetch::Keep {
            self.keep(Stretch { tree, level: 0, low, high, direction }, count).await;
        }
        self.borrow_leaves(tree, low, high, direction, count).await
    }

    /// Whatever it fails to bring is borrowed.
    async fn keep(&self, stretch: Stretch<'_>, count: usize) {
        self.0.runtime.probe("tree: a reader kept its leaves");
        let pages = self.likely_pages(stretch, count).into_iter().flatten();
        _ = self.claim().acquire(&Vec::from_iter(pages.map(|it| (it, Mode::Shared)))).await;
    }

    pub(crate) async fn borrow_page(&self, page: PageId) -> Result<PageCopy> {
        let copy = self.pages().borrow(page).await?;
        require_written(page, copy.version())?;
        Ok(copy)
    }

    pub(crate) async fn borrow_nodes(
        &self,
        stretch: Stretch<'_>,
        count: usize,
    ) -> Result<Vec<PageCopy>> {
        let mut likely = self.likely_pages(stretch, count);
        if likely.is_none() {
            self.descend(stretch.first(), Descent::Cached).await?;
            likely = self.likely_pages(stretch, count);
        }
        let likely = likely.unwrap_or_default();
        let mut fetched = Vec::with_capacity(likely.len());
        for &page in &likely {
            let Some(copy) = self.pages().copy_at_hand(page) else { break };
            require_written(page, copy.version())?;
            fetched.push(copy);
        }
        let borrows = likely[fetched.len()..].iter().map(|&page| self.borrow_page(page));
        fetched.extend(try_join_all(borrows.collect::<Vec<_>>()).await?);
        if count >= PURSUED_BATCH_MIN {
            Box::pin(self.fill_holes(stretch, &mut fetched, count)).await?;
        }
        fetched.reverse();
        self.put_in_order(stretch, fetched, count).await
    }

    /// Adds the nodes that their parent lacks between those of a `row`, at all such places together. One after
    /// another, each batch would take so long that a writer could add more than a batch meanwhile. Even so the longest
    /// hole would take a wave for each link. So a wave also brings the pages that the links probably lead to.
    async fn fill_holes(
        &self,
        stretch: Stretch<'_>,
        row: &mut Vec<PageCopy>,
        count: usize,
    ) -> Result<()> {
        let (mut at_hand, mut waves) = (HashMap::<PageId, PageCopy>::default(), 0);
        let (mut asked, mut has_guessed_well) = (HashSet::default(), true);
        for _ in 0..count {
            let mut holes = stretch.holes(row);
            if holes.iter().any(|hole| at_hand.contains_key(&hole.page)) {
                holes.retain(|hole| at_hand.contains_key(&hole.page));
                has_guessed_well = true;
            } else {
                let inner_holes = holes.iter().filter(|hole| hole.index < row.len()).count();
                if holes.is_empty() || (waves >= LINKS_INTO_ONE_HOLE && inner_holes <= 1) {
                    break;
                }
                self.0.runtime.probe("tree: unlisted nodes were borrowed together");
                let mut guesses = Vec::new();
                if has_guessed_well && (waves > 0 || holes.len() >= HOLES_BEFORE_GUESSING) {
                    asked.extend(
                        row.iter().map(PageCopy::page).chain(holes.iter().map(|it| it.page)),
                    );
                    for hole in &holes {
                        let new = self.pages_after(hole.page).take_while(|&it| asked.insert(it));
                        guesses.extend(new.take((2 * count).saturating_sub(guesses.len())));
                    }
                    has_guessed_well = guesses.is_empty();
                }
                let borrows = Vec::from_iter(holes.iter().map(|hole| self.borrow_page(hole.page)));
                // A guess that cannot be read is left to the reader that turns out to need it.
                let guesses =
                    Vec::from_iter(guesses.into_iter().map(|page| self.borrow_page(page)));
                let guessing = async { Ok(join_all(guesses).await) };
                let (linked, guessed) = try_join(try_join_all(borrows), guessing).await?;
                let copies = linked.into_iter().chain(guessed.into_iter().flatten());
                at_hand.extend(copies.map(|copy| (copy.page(), copy)));
                waves += 1;
            }
            for hole in holes.into_iter().rev() {
                let Some(copy) = at_hand.remove(&hole.page) else { continue };
                self.crossed(hole.boundary, hole.left, hole.page);
                row.insert(hole.index, copy);
            }
            row.truncate(count);
        }
        Ok(())
    }

    /// A tree that grows fast is given its pages in order, so these may be the nodes that follow `page`.
    pub(crate) fn pages_after(&self, page: PageId) -> impl Iterator<Item = PageId> + use<> {
        (page.0 + 1..self.pages().capacity().min(page.0 + 1 + GUESSES_PER_LINK)).map(PageId)
    }

    /// Takes the nodes of `stretch` from the end of `fetched`, and borrows those that are missing between.
    async fn put_in_order(
        &self,
        stretch: Stretch<'_>,
        mut fetched: Vec<PageCopy>,
        count: usize,
    ) -> Result<Vec<PageCopy>> {
        let may_pursue = stretch.direction == Direction::Forward && count >= PURSUED_BATCH_MIN;
        let (mut copies, mut misses) = (Vec::<PageCopy>::with_capacity(fetched.len()), 0_u32);
        while copies.len() < count.max(1) {
            let last = copies.last().map(|copy| (copy.page(), Node::new(copy.body())));
            let rest = last.map_or(Some(stretch), |(_, node)| stretch.after(node));
            let Some(want) = rest.map(|rest| rest.first()) else { break };
            let find = |fetched: &[PageCopy]| {
                fetched.iter().rposition(|copy| want.found_in(copy.body()).is_some())
            };
            let mut found = find(&fetched);
            if let Some((page, node)) = last.filter(|_| found.is_none() && may_pursue) {
                // One split that the cached nodes have missed is not worth asking about.
                let is_outrun = match fetched.is_empty() {
                    true => self.guess(want) == Some(page),
                    false => misses.is_power_of_two(),
                };
                if is_outrun {
                    fetched.extend(Box::pin(self.pursue(page, node)).await.into_iter().rev());
                    found = find(&fetched);
                }
            }
            if found.is_none()
                && count >= PURSUED_BATCH_MIN
                && misses > 1
                && misses.is_power_of_two()
            {
                // The cached parent may lack a long row of nodes that the next batch could fetch together.
                let named = Box::pin(self.descend(want, Descent::Fresh)).await?;
                if copies.iter().chain(&fetched).all(|copy| copy.page() != named) {
                    self.0.runtime.probe("tree: a batch ended for a newer parent");
                    break;
                }
            }
            misses = if found.is_some() { 0 } else { misses + 1 };
            let copy = match found {
                Some(index) => fetched.drain(index..).next().expect("the copy was just seen"),
                None if fetched.is_empty() && last.is_some() => break,
                None => self.borrow_node(want).await?,
            };
            copies.push(copy);
        }
        Ok(copies)
    }

    pub(crate) fn likely_pages(&self, stretch: Stretch, count: usize) -> Option<Vec<PageId>> {
        let Stretch { tree, level, .. } = stretch;
        self.0.inner_cache.with_parent(tree, level, stretch.first().place(), |_, parent| {
            let is_root = parent.node().level() <= level;
            if is_root { vec![self.root_of(tree)] } else { stretch.children(parent.node(), count) }
        })
    }

    pub(crate) async fn borrow_node(&self, want: Want<'_>) -> Result<PageCopy> {
        let mut search = Search::default();
        // A descent that meets a link begins again at the root, and walks along all that the root lacks.
        let mut page = match self.guess(want) {
            Some(page) => page,
            None => self.descend(want, Descent::Cached).await?,
        };
        loop {
            if search.should_ask_by_key()
                && let Some(copy) = Box::pin(self.ask_for_node(want)).await
            {
                return Ok(copy);
            }
            let mut copy = self.borrow_page(page).await?;
            if search.is_outrun() && matches!(want.bearing(copy.body()), Bearing::Right(..)) {
                let mut row = Box::pin(self.pursue(page, Node::new(copy.body()))).await;
                let found = row.iter().position(|it| want.found_in(it.body()).is_some());
                row.truncate(found.map_or(usize::MAX, |index| index + 1));
                copy = row.pop().unwrap_or(copy);
                page = copy.page();
            }
            page = match want.bearing(copy.body()) {
                Bearing::Here(_) => return Ok(copy),
                Bearing::Right(fence, right) if search.should_follow_link() => {
                    let (tree, level, fence) = (want.tree, want.level(), fence.to_vec());
                    self.crossed(Boundary { tree, level, fence }, page, right);
                    right
                }
                Bearing::Right(..) | Bearing::Stray => {
                    search.went_astray(want.tree)?;
                    self.descend(want, Descent::Fresh).await?
                }
            };
        }
    }
}
