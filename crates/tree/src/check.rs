//! Verifies trees and the allocation of pages, while they are in use.
//!
//! Copies from different instants need not agree. So a disagreement counts only if the page that
//! made the claim had the same version before and after the other was read.

use conclave_pages::{Mode, PageCopy, PageId, Version};
use conclave_types::HashSet;
use futures::future::{BoxFuture, try_join_all};
use serde::{Deserialize, Serialize};

use crate::borrow::Stretch;
use crate::destroy::Condemned;
use crate::node::Node;
use crate::space::{Batch, FIRST_ALLOCATED_PAGE, Ledger, SPACE_PAGE, Space, Stored, Trunk};
use crate::{Direction, Error, Forest, Result, Side, TreeId, Want};

/// More problems than this tell nothing new.
const MAX_PROBLEMS: usize = 100;

/// The counts are exact if nobody changed the tree during the check.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreeReport {
    pub levels: u8,
    pub leaves: u64,
    pub inner_nodes: u64,
    pub entries: u64,
    /// The bytes in use in leaves.
    pub leaf_bytes: u64,
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForestReport {
    pub trees: u64,
    pub entries: u64,
    /// The pages that have ever been handed out.
    pub pages: u64,
    pub pages_in_trees: u64,
    pub problems: Vec<String>,
}

/// A bit for each page.
#[derive(Default)]
struct PageSet(Vec<u64>);

impl PageSet {
    fn insert(&mut self, page: PageId) {
        let word = (page.0 / 64) as usize;
        self.0.resize(self.0.len().max(word + 1), 0);
        self.0[word] |= 1 << (page.0 % 64);
    }

    fn contains(&self, page: PageId) -> bool {
        self.0.get((page.0 / 64) as usize).is_some_and(|word| word >> (page.0 % 64) & 1 == 1)
    }
}

impl Forest {
    /// Checks every node of `tree`, its link to its sibling and its entries for its children.
    pub async fn check(&self, tree: TreeId) -> Result<TreeReport> {
        self.check_tree(tree, &mut PageSet::default()).await
    }

    /// Checks every tree, and that every page is either in one or listed as free.
    pub async fn check_all(&self) -> Result<ForestReport> {
        let pages = Space::of(self.borrow_page(SPACE_PAGE).await?.body()).frontier;
        let (mut total, mut seen) =
            (ForestReport { pages, ..Default::default() }, PageSet::default());
        let registered = self.trees().await?.into_iter().map(|entry| entry.id);
        for tree in [TreeId::REGISTRY, TreeId::ROOT].into_iter().chain(registered) {
            let report = match self.check_tree(tree, &mut seen).await {
                Err(Error::Destroyed(_)) if tree.root.0 >= FIRST_ALLOCATED_PAGE => continue,
                report => report?,
            };
            total.trees += 1;
            total.entries += report.entries;
            total.pages_in_trees += report.leaves + report.inner_nodes;
            total.problems.extend(report.problems);
        }
        if !total.problems.is_empty() {
            // Whatever lies beyond the damage would seem to have leaked.
            return Ok(total);
        }
        self.mark_listed(&mut seen).await?;
        let mut unseen =
            (FIRST_ALLOCATED_PAGE..pages).map(PageId).filter(|&page| !seen.contains(page));
        while total.problems.len() < MAX_PROBLEMS {
            let suspects: Vec<_> = unseen.by_ref().take(self.0.settings.batch_pages).collect();
            if suspects.is_empty() {
                break;
            }
            let leaked = self.leaked_among(&suspects).await?.into_iter();
            total
                .problems
                .extend(leaked.map(|page| format!("page {page} is neither used nor free")));
        }
        Ok(total)
    }

    async fn check_tree(&self, tree: TreeId, seen: &mut PageSet) -> Result<TreeReport> {
        let root = self.borrow_page(tree.root).await?;
        let level = Node::of(root.body(), tree).ok_or(Error::Destroyed(tree))?.level();
        let report = TreeReport { levels: level + 1, ..TreeReport::default() };
        let mut walk = Walk { forest: self, tree, seen, report };
        match walk.check_range(level, &[], None).await {
            Err(Error::Damaged(problem)) => walk.report.problems.push(problem),
            Err(lost @ Error::Pages(conclave_pages::Error::Corrupt(_))) => {
                walk.report.problems.push(format!("tree {tree} is damaged: {lost}"));
            }
            outcome => drop(outcome?),
        }
        Ok(walk.report)
    }

    /// Marks every page that stays on some list of free pages throughout the call. Pages move only
    /// from the space page to the stack to a ledger, so the lists are read in that order.
    async fn mark_listed(&self, listed: &mut PageSet) -> Result<()> {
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
    async fn mark_stack(&self, listed: &mut PageSet) -> Result<bool> {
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
    async fn leaked_among(&self, suspects: &[PageId]) -> Result<Vec<PageId>> {
        let borrows: Vec<_> = suspects.iter().map(|&page| self.borrow_page(page)).collect();
        let copies = try_join_all(borrows).await?;
        let mut trees: HashSet<_> = self.trees().await?.iter().map(|entry| entry.id).collect();
        trees.extend([TreeId::REGISTRY, TreeId::ROOT]);
        let (mut listed, mut leaked) = (None, Vec::new());
        for copy in &copies {
            let is_accounted_for = if let Some(condemned) = Condemned::read(copy.body()) {
                trees.contains(&condemned.tree())
            } else if let Some(node) = Node::any(copy.body()) {
                trees.contains(&node.tree()) && self.is_reachable(copy.page(), node).await?
            } else if let Some(listed) = &listed {
                PageSet::contains(listed, copy.page())
            } else {
                let listed = listed.insert(PageSet::default());
                self.mark_listed(listed).await?;
                listed.contains(copy.page())
            };
            if !is_accounted_for && self.version_of(copy.page()).await? == copy.version() {
                leaked.push(copy.page());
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

/// The check of one tree, depth first.
struct Walk<'a> {
    forest: &'a Forest,
    tree: TreeId,
    seen: &'a mut PageSet,
    report: TreeReport,
}

impl Walk<'_> {
    /// Checks the nodes of `level` from `low` to `high`, and all below them.
    fn check_range<'w>(
        &'w mut self,
        level: u8,
        low: &'w [u8],
        high: Option<&'w [u8]>,
    ) -> BoxFuture<'w, Result<Met>> {
        Box::pin(async move {
            let (mut met, mut from) = (Met::new(), low.to_vec());
            let (tree, direction) = (self.tree, Direction::Forward);
            while high.is_none_or(|high| &from[..] < high) {
                let stretch = Stretch { tree, level, low: &from, high, direction };
                let count = self.forest.0.settings.batch_pages;
                let copies = self.forest.borrow_nodes(stretch, count).await?;
                for (index, copy) in copies.iter().enumerate() {
                    let node = Node::new(copy.body());
                    met.push((node.low().to_vec(), copy.page()));
                    self.check_node(copy, copies.get(index + 1)).await?;
                    let Some(end) = node.high() else { return Ok(met) };
                    from = end.to_vec();
                }
            }
            Ok(met)
        })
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
            self.report.entries += node.count() as u64;
            self.report.leaf_bytes += node.size() as u64;
            return Ok(());
        };
        self.report.inner_nodes += 1;
        let met = self.check_range(below, node.low(), node.high()).await?;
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
        let (forest, tree, page) = (self.forest, self.tree, from.page());
        let copy = forest.borrow_page(target).await?;
        let node = Node::of(copy.body(), tree);
        if node.is_some_and(|node| (node.level(), node.low()) == (level, low))
            || forest.version_of(page).await? != from.version()
        {
            return Ok(());
        }
        // While a tree is destroyed, parents outlive their children.
        let root = forest.borrow_page(tree.root).await?;
        Node::of(root.body(), tree).ok_or(Error::Destroyed(tree))?;
        if self.report.problems.len() < MAX_PROBLEMS {
            self.report
                .problems
                .push(format!("page {page} of tree {tree} points wrongly at {target}"));
        }
        Ok(())
    }
}
