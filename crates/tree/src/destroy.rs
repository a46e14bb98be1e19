//! Freeing all pages of a tree, in steps that anyone can resume.
//!
//! First the root is replaced with a list of the first node of each level. From then on a descent
//! finds the tree destroyed. Then each level is freed from the left along its links, leaves first,
//! and each record moves that level's start past what it frees. Someone with old cached nodes may still
//! split or merge nodes further right, but those stay linked, and are reached in their turn.

use conclave_pages::{Body, Error::Corrupt, PageId};
use serde::{Deserialize, Serialize};

use crate::key::Place;
use crate::latches::{Changes, Latches};
use crate::node::{Kind, Node};
use crate::space::{SPACE_PAGE, Space, Stored};
use crate::{Error, Forest, Result, TreeId};

/// What the root page holds while its tree is being freed.
#[derive(Serialize, Deserialize)]
pub(crate) struct Condemned {
    tree: TreeId,
    /// For each level below the root, the first node that is left.
    starts: Vec<Option<PageId>>,
}

impl Stored for Condemned {
    const KIND: Kind = Kind::Condemned;
}

impl Condemned {
    pub fn tree(&self) -> TreeId {
        self.tree
    }

    fn of(body: &Body, tree: TreeId) -> Option<Self> {
        Self::read(body).filter(|condemned| condemned.tree == tree)
    }

    /// The lowest level that is left, and its first node.
    fn next(&self) -> Option<(usize, PageId)> {
        self.starts.iter().enumerate().find_map(|(level, start)| Some((level, (*start)?)))
    }
}

fn unless_lost<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::Pages(Corrupt(_))) => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Forest {
    /// Frees every page of `tree`, and then takes it off [`Forest::trees`]. It may be called again
    /// after a failure, and by several instances at once. Whoever still uses the tree sees its last
    /// contents, or gets [`Error::Destroyed`](crate::Error::Destroyed).
    pub async fn destroy(&self, tree: TreeId) -> Result<()> {
        assert!(!TreeId::FIXED.contains(&tree), "a fixed tree is never destroyed");
        // The level that is being freed, and a node above it whose children come next.
        let mut guide = (usize::MAX, None);
        loop {
            let Some(root) = unless_lost(self.borrow_page(self.root_of(tree)).await)? else {
                break;
            };
            if let Some(root) = Node::of(root.body(), tree) {
                self.condemn(root).await?;
                continue;
            }
            let Some(condemned) = Condemned::of(root.body(), tree) else { break };
            let mut pages = vec![SPACE_PAGE, self.root_of(tree)];
            if let Some((level, start)) = condemned.next() {
                if guide.0 != level {
                    guide = (level, condemned.starts.get(level + 1).copied().flatten());
                }
                pages.push(start);
                let after = self.nodes_after(tree, start, &mut guide.1).await;
                pages.extend(unless_lost(after)?.unwrap_or_default());
            }
            let mut lost = None;
            loop {
                let free = |latches: &Latches, changes: &mut Changes| {
                    self.free(tree, lost, latches, changes)
                };
                match self.rewrite(&mut self.claim(), &pages, free).await {
                    Err(Error::Pages(Corrupt(page))) if pages[2..].contains(&page) => {
                        pages.truncate(pages.iter().take_while(|it| **it != page).count());
                        lost = Some(page);
                    }
                    outcome => break outcome?,
                }
            }
        }
        self.0.inner_cache.forget(self.root_of(tree));
        self.unregister(tree).await
    }

    /// Condemns the tree, unless it has changed in height since `root` was copied.
    async fn condemn(&self, root: Node<'_>) -> Result<()> {
        let (tree, height) = (root.tree(), root.level());
        let mut starts = vec![None; height.into()];
        let mut start = (height > 0).then(|| root.child(0));
        for level in (0..starts.len()).rev() {
            let Some(page) = start else { return Ok(()) };
            starts[level] = Some(page);
            if level > 0 {
                let Some(copy) = unless_lost(self.borrow_page(page).await)? else { break };
                start = Node::of(copy.body(), tree).map(|node| node.child(0));
            }
        }
        let condemned = Condemned { tree, starts };
        self.rewrite(&mut self.claim(), &[self.root_of(tree)], |latches, changes| {
            if Node::of(latches.body(self.root_of(tree)), tree)
                .is_some_and(|root| root.level() == height)
            {
                condemned.write(self.root_of(tree), changes);
            }
        })
        .await
    }

    /// The pages that probably follow `start`, so that they can be fetched together. `guide` moves
    /// along the level above.
    async fn nodes_after(
        &self,
        tree: TreeId,
        start: PageId,
        guide: &mut Option<PageId>,
    ) -> Result<Vec<PageId>> {
        let start = self.borrow_page(start).await?;
        let Some(high) = Node::of(start.body(), tree).and_then(Node::high) else {
            return Ok(Vec::new());
        };
        while let Some(page) = *guide {
            let copy = self.borrow_page(page).await?;
            let parent = Node::of(copy.body(), tree).filter(|parent| parent.level() > 0);
            match parent {
                Some(parent) if parent.covers(Place::at(high)) => {
                    let indexes = parent.child_index(Place::at(high))..parent.count();
                    let indexes = indexes.take(self.0.settings.batch_pages);
                    return Ok(indexes.map(|index| parent.child(index)).collect());
                }
                Some(parent) if parent.low() > high => break,
                _ => *guide = parent.and_then(Node::next).map(|(_, right)| right),
            }
        }
        Ok(Vec::new())
    }

    /// Frees nodes from the start of the lowest level for as long as they are latched, or the root
    /// if no node is left. A level ends at a `lost` node, and a repair frees the rest.
    fn free(&self, tree: TreeId, lost: Option<PageId>, latches: &Latches, changes: &mut Changes) {
        let Some(mut condemned) = Condemned::of(latches.body(self.root_of(tree)), tree) else {
            return;
        };
        let (mut space, batch) = (Space::of(latches.body(SPACE_PAGE)), self.0.settings.batch_pages);
        if let Some((level, _)) = condemned.next() {
            while let Some(page) = condemned.starts[level].filter(|&page| latches.holds(page)) {
                let node = Node::of(latches.body(page), tree);
                condemned.starts[level] = node.and_then(Node::next).map(|(_, right)| right);
                // Otherwise it was lost, and has been replaced.
                if node.is_some() {
                    space.free(page, batch, changes);
                }
            }
            condemned.starts[level].take_if(|start| Some(*start) == lost);
            condemned.write(self.root_of(tree), changes);
        } else {
            space.free(self.root_of(tree), batch, changes);
        }
        space.write(SPACE_PAGE, changes);
    }
}
