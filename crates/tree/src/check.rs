//! Verifies trees and the allocation of pages, while they are in use.
//!
//! Copies from different instants need not agree. So a disagreement counts only if the page that
//! made the claim had the same version before and after the other was read.
//!
//! A walk meets every key that is in its tree throughout. It leaves out nodes that hold only keys which
//! were appended after it had come to them, since a writer may add those faster than it can read them.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use conclave_pages::{Mode, PageCopy, PageId, Version};
use conclave_types::HashSet;
use futures::future::{BoxFuture, try_join_all};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::borrow::Stretch;
use crate::destroy::Condemned;
use crate::node::Node;
use crate::space::{Batch, FIRST_ALLOCATED_PAGE, Ledger, SPACE_PAGE, Space, Stored, Trunk};
use crate::{Direction, Error, Forest, Marks, Result, Side, TreeId, Want};

/// More problems than this tell nothing new.
const PROBLEMS_MAX: usize = 100;

/// Leaks are looked for among so many pages at a time, which takes 64 MiB. So the trees are walked once
/// for each 2 TiB.
pub(crate) const LEAK_SEARCH_PAGES: u64 = 1 << 29;

/// The counts are exact if nobody changed the tree during the check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeReport {
    pub levels: u8,
    pub leaves: u64,
    pub inner_nodes: u64,
    pub entries: u64,
    /// The bytes in use in leaves.
    pub leaf_bytes: u64,
    /// The greatest on any leaf.
    pub marks: Marks,
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForestReport {
    pub trees: u64,
    pub entries: u64,
    /// The pages that have ever been handed out.
    pub pages: u64,
    pub pages_in_trees: u64,
    pub marks: Vec<(TreeId, Marks)>,
    pub problems: Vec<String>,
}

/// A bit for each page of a range. Those outside it count as present.
pub(crate) struct PageSet {
    pages: Range<u64>,
    words: Vec<AtomicU64>,
}

impl PageSet {
    pub fn new(pages: Range<u64>) -> Self {
        let words = (0..(pages.end - pages.start).div_ceil(64)).map(|_| AtomicU64::new(0));
        Self { words: words.collect(), pages }
    }

    fn bit(&self, page: PageId) -> Option<(&AtomicU64, u64)> {
        let index = self.pages.contains(&page.0).then(|| page.0 - self.pages.start)?;
        Some((&self.words[(index / 64) as usize], 1 << (index % 64)))
    }

    fn insert(&self, page: PageId) {
        self.bit(page).map(|(word, bit)| word.fetch_or(bit, Ordering::Relaxed));
    }

    pub fn contains(&self, page: PageId) -> bool {
        self.bit(page).is_none_or(|(word, bit)| word.load(Ordering::Relaxed) & bit != 0)
    }
}

impl TreeReport {
    fn absorb(&mut self, part: Self) {
        self.leaves += part.leaves;
        self.inner_nodes += part.inner_nodes;
        self.entries += part.entries;
        self.leaf_bytes += part.leaf_bytes;
        self.marks = self.marks.merged(part.marks);
        self.problems.extend(part.problems);
        self.problems.truncate(PROBLEMS_MAX);
    }
}

impl Forest {
    /// Checks every node of `tree`, its link to its sibling and its entries for its children.
    pub async fn check(&self, tree: TreeId) -> Result<TreeReport> {
        self.check_tree(tree, &Arc::new(PageSet::new(0..0))).await
    }

    /// Checks every tree, and that every page is either in one or listed as free.
    pub async fn check_all(&self) -> Result<ForestReport> {
        self.check_in_stretches(LEAK_SEARCH_PAGES).await
    }

    async fn check_in_stretches(&self, stretch_pages: u64) -> Result<ForestReport> {
        let pages = Space::of(self.borrow_page(SPACE_PAGE).await?.body()).frontier;
        let mut first = FIRST_ALLOCATED_PAGE;
        loop {
            let end = pages.min(first + stretch_pages);
            let report = ForestReport { pages, ..self.check_stretch(first..end).await? };
            if end == pages || !report.problems.is_empty() {
                return Ok(report);
            }
            first = end;
        }
    }

    pub(crate) async fn check_trees(&self, seen: &Arc<PageSet>) -> Result<ForestReport> {
        let mut total = ForestReport::default();
        let registered = self.trees().await?.into_iter().map(|entry| entry.id);
        for tree in TreeId::FIXED.into_iter().chain(registered) {
            let report = match self.check_tree(tree, seen).await {
                Err(Error::Destroyed(_)) if tree.root.0 >= FIRST_ALLOCATED_PAGE => continue,
                report => report?,
            };
            total.trees += 1;
            total.marks.push((tree, report.marks));
            total.entries += report.entries;
            total.pages_in_trees += report.leaves + report.inner_nodes;
            total.problems.extend(report.problems);
        }
        Ok(total)
    }

    /// Checks every tree, and looks for leaks among the `searched` pages.
    async fn check_stretch(&self, searched: Range<u64>) -> Result<ForestReport> {
        let seen = Arc::new(PageSet::new(searched.clone()));
        let mut total = self.check_trees(&seen).await?;
        if !total.problems.is_empty() {
            // Whatever lies beyond the damage would seem to have leaked.
            return Ok(total);
        }
        self.mark_listed(&seen).await?;
        let mut unseen = searched.map(PageId).filter(|&page| !seen.contains(page));
        while total.problems.len() < PROBLEMS_MAX {
            let suspects: Vec<_> = unseen.by_ref().take(self.0.settings.batch_pages).collect();
            if suspects.is_empty() {
                break;
            }
            let leaked = self.leaked_among(&suspects).await?.into_iter().map(|it| it.page());
            total
                .problems
                .extend(leaked.map(|page| format!("page {page} is neither used nor free")));
        }
        Ok(total)
    }

    /// How many tasks a check uses. Each has up to a few MiB of pages on their way.
    pub fn check_tasks(&self) -> usize {
        self.0.runtime.parallelism().clamp(2, 8)
    }

    /// At most `count` ascending keys that divide `tree` into parts of roughly equal size.
    pub async fn dividers(&self, tree: TreeId, count: usize) -> Result<Vec<Vec<u8>>> {
        let (mut keys, mut pages) = (Vec::new(), vec![self.root_of(tree)]);
        while (1..count).contains(&pages.len()) {
            let borrows: Vec<_> = pages.drain(..).map(|page| self.pages().borrow(page)).collect();
            for copy in try_join_all(borrows).await? {
                let inner = Node::of(copy.body(), tree).filter(|node| node.level() > 0);
                let Some(node) = inner else { continue };
                keys.extend((1..node.count()).map(|index| node.entry(index).0.to_vec()));
                pages.extend(
                    (0..node.count()).filter(|_| node.level() > 1).map(|index| node.child(index)),
                );
            }
        }
        keys.sort_unstable();
        keys.dedup();
        let step = keys.len().div_ceil(count).max(1);
        Ok(keys.into_iter().step_by(step).collect())
    }

    async fn check_tree(&self, tree: TreeId, seen: &Arc<PageSet>) -> Result<TreeReport> {
        let describe = |lost: Error| format!("tree {tree} is damaged: {lost}");
        let root = match self.borrow_page(self.root_of(tree)).await {
            Err(lost @ Error::Pages(conclave_pages::Error::Corrupt(_))) => {
                return Ok(TreeReport { problems: vec![describe(lost)], ..TreeReport::default() });
            }
            root => root?,
        };
        let level = Node::of(root.body(), tree).ok_or(Error::Destroyed(tree))?.level();
        let report = TreeReport { levels: level + 1, ..TreeReport::default() };
        let mut walk = Walk { forest: self.clone(), tree, seen: seen.clone(), report };
        match walk.check_range(level, None).await {
            Err(Error::Damaged(problem)) => walk.report.problems.push(problem),
            Err(lost @ Error::Pages(conclave_pages::Error::Corrupt(_))) => {
                walk.report.problems.push(describe(lost));
            }
            outcome => drop(outcome?),
        }
        Ok(walk.report)
    }

    /// Marks every page that stays on some list of free pages throughout the call. Pages move only
    /// from the space page to the stack to a ledger, so the lists are read in that order.
    pub(crate) async fn mark_listed(&self, listed: &PageSet) -> Result<()> {
        while !self.mark_stack(listed).await? {}
        for node in Space::of(self.borrow_page(SPACE_PAGE).await?.body()).ledgers {
            for batch in Ledger::of(self.borrow_page(Ledger::page(node)).await?.body()).batches {
                let pages = self.pages_of(batch).await?.unwrap_or_default();
                pages.into_iter().for_each(|page| listed.insert(page));
                if let Batch::Trunk(page) = batch {
                    listed.insert(page);
                }
            }
        }
        Ok(())
    }

    /// Returns false if a trunk was taken and used up before the walk down the stack came to it.
    async fn mark_stack(&self, listed: &PageSet) -> Result<bool> {
        let copy = self.borrow_page(SPACE_PAGE).await?;
        let space = Space::of(copy.body());
        space.freed.iter().for_each(|&page| listed.insert(page));
        let mut next = space.top_trunk;
        while let Some(page) = next {
            let Some(trunk) = Trunk::read(self.borrow_page(page).await?.body()) else {
                if self.version_of(SPACE_PAGE).await? == copy.version() {
                    return Err(Error::Damaged(format!(
                        "page {page} is not the trunk it should be"
                    )));
                }
                return Ok(false);
            };
            trunk.pages.iter().chain([&page]).for_each(|&page| listed.insert(page));
            next = trunk.below;
        }
        Ok(true)
    }

    /// Those of `suspects` that nothing led to over a time in which they did not change.
    pub(crate) async fn leaked_among(&self, suspects: &[PageId]) -> Result<Vec<PageCopy>> {
        let borrows: Vec<_> = suspects.iter().map(|&page| self.pages().borrow(page)).collect();
        let copies = try_join_all(borrows).await?;
        let mut trees: HashSet<_> = self.trees().await?.iter().map(|entry| entry.id).collect();
        trees.extend(TreeId::FIXED);
        let (mut listed, mut leaked) = (None, Vec::new());
        for copy in &copies {
            let is_accounted_for = if let Some(condemned) = Condemned::read(copy.body()) {
                trees.contains(&condemned.tree())
            } else if let Some(node) = Node::any(copy.body()) {
                trees.contains(&node.tree()) && self.is_reachable(copy.page(), node).await?
            } else if let Some(listed) = &listed {
                PageSet::contains(listed, copy.page())
            } else {
                let among = suspects[0].0..suspects[suspects.len() - 1].0 + 1;
                let listed = listed.insert(PageSet::new(among));
                self.mark_listed(listed).await?;
                listed.contains(copy.page())
            };
            if !is_accounted_for
                && self.pages().borrow(copy.page()).await?.version() == copy.version()
            {
                leaked.push(copy.clone());
            }
        }
        Ok(leaked)
    }

    /// A node of a tree that is being destroyed is given the benefit of the doubt.
    async fn is_reachable(&self, page: PageId, node: Node<'_>) -> Result<bool> {
        let want = Want::new(node.tree(), node.low(), Side::At, Mode::Shared);
        match self.borrow_node(want.on_level(node.level())).await {
            Ok(copy) => Ok(copy.page() == page),
            Err(Error::Destroyed(_)) => Ok(true),
            Err(Error::Damaged(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    async fn version_of(&self, page: PageId) -> Result<Version> {
        Ok(self.borrow_page(page).await?.version())
    }
}

/// The low fence and the page of each node that was met, in key order.
type Met = Vec<(Vec<u8>, PageId)>;

/// The keys between two of a parent's entries, where a walk has found nodes that the parent does not list.
struct Gap {
    /// The next key that the parent has, as an entry or as its high fence.
    end: Option<Vec<u8>>,
    /// Its last few leaves, from its end backwards.
    last_leaves: Vec<Extent>,
}

/// One leaf at one instant of the walk. All between its `last_key` and its `end` is newer.
struct Extent {
    low: Vec<u8>,
    /// Or else its low fence.
    last_key: Vec<u8>,
    end: Option<Vec<u8>>,
}

/// The check of one tree, depth first. Each parent of leaves gets a task of its own.
struct Walk {
    forest: Forest,
    tree: TreeId,
    seen: Arc<PageSet>,
    report: TreeReport,
}

impl Walk {
    /// Checks the nodes of `level` in the range of `parent`, or all if there is none, and all below them.
    fn check_range<'w>(
        &'w mut self,
        level: u8,
        parent: Option<Node<'w>>,
    ) -> BoxFuture<'w, Result<Met>> {
        Box::pin(async move {
            let (low, high) = (parent.map_or(&[][..], Node::low), parent.and_then(Node::high));
            let (mut met, mut from, mut gap) = (Met::new(), low.to_vec(), None);
            let (tree, direction) = (self.tree, Direction::Forward);
            while high.is_none_or(|high| &from[..] < high) {
                let stretch = Stretch { tree, level, low: &from, high, direction };
                let count = self.forest.0.settings.batch_pages;
                let copies = self.forest.borrow_nodes(stretch, count).await?;
                let copies = Arc::new(copies);
                self.check_nodes(level, &copies).await?;
                for copy in copies.iter() {
                    let node = Node::new(copy.body());
                    met.push((node.low().to_vec(), copy.page()));
                    let Some(end) = node.high() else { return Ok(met) };
                    from = end.to_vec();
                }
                let Some(next) = self.pass_growth(parent, &mut gap, from).await? else { break };
                from = next;
            }
            Ok(met)
        })
    }

    /// Where a walk that has come to `from` goes on, if anywhere. If two batches end in one gap it may be
    /// growing, at its end or at that of a leaf whose split was never posted. So with each batch the walk notes one
    /// more leaf from the end, and skips whatever has since been added after one of those.
    async fn pass_growth(
        &self,
        parent: Option<Node<'_>>,
        gap: &mut Option<Gap>,
        from: Vec<u8>,
    ) -> Result<Option<Vec<u8>>> {
        let end = parent.and_then(|parent| {
            let mut keys = parent.entries().skip(1).map(|(key, _)| key);
            let listed = keys.find(|key| key.compare(&from).is_ge());
            listed.map(|key| key.to_vec()).or(parent.high().map(<[u8]>::to_vec))
        });
        let is_inside = end.as_ref().is_none_or(|end| from < *end);
        let Some(known) = gap.as_mut().filter(|gap| is_inside && gap.end == end) else {
            *gap = Some(Gap { end, last_leaves: Vec::new() });
            return Ok(Some(from));
        };
        let unnoted = known.last_leaves.last().map_or(end, |leaf| Some(leaf.low.clone()));
        if unnoted.as_ref().is_none_or(|end| from < *end) {
            known.last_leaves.push(self.leaf_below(unnoted).await?);
        }
        let is_passed = |leaf: &&Extent| {
            leaf.last_key < from && leaf.end.as_ref().is_none_or(|end| from < *end)
        };
        let Some(passed) = known.last_leaves.iter().find(is_passed) else { return Ok(Some(from)) };
        self.forest.0.runtime.probe("tree: a check left out nodes that are newer than it");
        Ok(passed.end.clone())
    }

    async fn leaf_below(&self, end: Option<Vec<u8>>) -> Result<Extent> {
        let (key, side) = end.as_deref().map_or((&[][..], Side::Last), |end| (end, Side::Below));
        let copy = self.forest.borrow_node(Want::new(self.tree, key, side, Mode::Shared)).await?;
        let (leaf, page, tree) = (Node::new(copy.body()), copy.page(), self.tree);
        leaf.verify().map_err(|it| Error::Damaged(format!("page {page} of tree {tree}: {it}")))?;
        let keys = leaf.entries().map(|(key, _)| key);
        let below = keys.take_while(|key| end.as_ref().is_none_or(|end| key.compare(end).is_lt()));
        let last_key = below.last().map_or_else(|| leaf.low().to_vec(), |key| key.to_vec());
        Ok(Extent { low: leaf.low().to_vec(), last_key, end })
    }

    async fn check_nodes(&mut self, level: u8, copies: &Arc<Vec<PageCopy>>) -> Result<()> {
        if level != 1 {
            for (index, copy) in copies.iter().enumerate() {
                self.check_node(copy, copies.get(index + 1)).await?;
            }
            return Ok(());
        }
        let (forest, tree, seen) = (self.forest.clone(), self.tree, self.seen.clone());
        let start = |index: usize| {
            let (report, copies) = (TreeReport::default(), copies.clone());
            let mut part = Walk { forest: forest.clone(), tree, seen: seen.clone(), report };
            forest.0.runtime.spawn_owned(async move {
                part.check_node(&copies[index], copies.get(index + 1)).await.map(|()| part.report)
            })
        };
        let mut parts = stream::iter(0..copies.len()).map(start).buffered(forest.check_tasks());
        while let Some(part) = parts.next().await {
            self.report.absorb(part.map_err(|_| conclave_pages::Error::Evicted)??);
        }
        Ok(())
    }

    async fn check_node(&mut self, copy: &PageCopy, following: Option<&PageCopy>) -> Result<()> {
        let (node, page, tree) = (Node::new(copy.body()), copy.page(), self.tree);
        let damaged = |problem| Error::Damaged(format!("page {page} of tree {tree}: {problem}"));
        node.verify().map_err(damaged)?;
        self.seen.insert(page);
        if let Some((high, right)) = node.next() {
            let is_right =
                |next: &PageCopy| (Node::new(next.body()).low(), next.page()) == (high, right);
            if !following.is_some_and(is_right) {
                self.check_pointer(copy, node.level(), high, right).await?;
            }
        }
        let Some(below) = node.level().checked_sub(1) else {
            self.report.leaves += 1;
            self.report.marks = self.report.marks.merged(node.marks());
            self.report.entries += node.count() as u64;
            self.report.leaf_bytes += node.size() as u64;
            return Ok(());
        };
        self.report.inner_nodes += 1;
        let met = self.check_range(below, Some(node)).await?;
        for index in 0..node.count() {
            let entry = (node.entry(index).0.to_vec(), node.child(index));
            if met.binary_search(&entry).is_err() {
                self.check_pointer(copy, below, &entry.0, entry.1).await?;
            }
        }
        Ok(())
    }

    /// Checks what `from` claims: that `target` is the node of `level` that begins at `low`.
    async fn check_pointer(
        &mut self,
        from: &PageCopy,
        level: u8,
        low: &[u8],
        target: PageId,
    ) -> Result<()> {
        let (forest, tree, page) = (&self.forest, self.tree, from.page());
        let copy = forest.borrow_page(target).await?;
        let node = Node::of(copy.body(), tree);
        if node.is_some_and(|node| (node.level(), node.low()) == (level, low))
            || forest.version_of(page).await? != from.version()
        {
            return Ok(());
        }
        // While a tree is destroyed, parents outlive their children.
        let root = forest.borrow_page(forest.root_of(tree)).await?;
        Node::of(root.body(), tree).ok_or(Error::Destroyed(tree))?;
        if self.report.problems.len() < PROBLEMS_MAX {
            self.report
                .problems
                .push(format!("page {page} of tree {tree} points wrongly at {target}"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use conclave_pages::Pages;
    use conclave_pages::testing::{self, Setup, Shape};

    use super::*;
    use crate::Settings;

    #[test]
    fn a_page_that_is_both_in_a_tree_and_free_is_found() {
        conclave_simulator::simulate(0..1, |world| async move {
            let open = |pages: Pages| Forest::open(pages, Settings::small());
            let (shape, setup) = (Shape::new(1, 3), Setup::small(100));
            let cluster = testing::start_with(&world, shape, setup, crate::apply, open).await;
            let forest = cluster.next_life(1).await.layers;
            let tree = forest.create_tree().await.unwrap();
            for key in 0..12 {
                forest.write(tree, &[(&[key], Some(&[0; 900]))]).await.unwrap();
            }
            // Splits reach their parents a little later.
            world.sleep(std::time::Duration::from_secs(1)).await;
            assert_eq!(forest.check_all().await.unwrap().problems, Vec::<String>::new());
            let leaf = Node::new(forest.borrow_page(tree.root).await.unwrap().body()).child(0);
            let (mut claim, pages) = (forest.claim(), [SPACE_PAGE, leaf]);
            let freeing = forest.rewrite(&mut claim, &pages, |latches, changes| {
                let mut space = Space::of(latches.body(SPACE_PAGE));
                space.free(leaf, forest.0.settings.batch_pages, changes);
                space.write(SPACE_PAGE, changes);
            });
            freeing.await.unwrap();
            drop(claim);
            assert!(!forest.check_all().await.unwrap().problems.is_empty());
        });
    }

    #[test]
    fn a_leak_is_found_in_any_stretch() {
        conclave_simulator::simulate(0..4, |world| async move {
            let open = |pages: Pages| Forest::open(pages, Settings::small());
            let (shape, setup) = (Shape::new(1, 3), Setup::small(100));
            let cluster = testing::start_with(&world, shape, setup, crate::apply, open).await;
            let forest = cluster.next_life(1).await.layers;
            let tree = forest.create_tree().await.unwrap();
            for key in 0..80 {
                forest.write(tree, &[(&[key], Some(&[0; 900]))]).await.unwrap();
            }
            world.sleep(std::time::Duration::from_secs(1)).await;
            assert_eq!(forest.check_in_stretches(4).await.unwrap().problems, Vec::<String>::new());
            let capacity = Space::of(forest.borrow_page(SPACE_PAGE).await.unwrap().body()).frontier;
            let (mut claim, leaked) = (forest.claim(), PageId(capacity));
            forest.pages().ensure_capacity(capacity + 1).await.unwrap();
            let pages = [SPACE_PAGE, leaked];
            let leaking = forest.rewrite_unchecked(&mut claim, &pages, |latches, changes| {
                let mut space = Space::of(latches.body(SPACE_PAGE));
                space.frontier += 1;
                space.write(SPACE_PAGE, changes);
                changes.add(leaked, |output| crate::change::store(&[], output));
            });
            leaking.await.unwrap();
            drop(claim);
            let problems = forest.check_in_stretches(4).await.unwrap().problems;
            assert_eq!(problems, [format!("page {leaked} is neither used nor free")]);
        });
    }
}
