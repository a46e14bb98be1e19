//! A few leaves that stand for a whole tree, for estimates.

use conclave_pages::PageId;
use conclave_types::KeyRange;
use futures::future::try_join_all;

use crate::node::Node;
use crate::{Forest, LeafCopy, Result, TreeId};

/// No tree is this tall, but pages that are reused meanwhile could lead in a circle.
const HEIGHT_MAX: usize = 16;
/// Of each level.
const NODES_COUNTED: usize = 48;

impl Forest {
    /// At most `count` leaves at even distances, in order, and roughly how many there are in all.
    /// A tree that changes meanwhile gives a worse sample.
    pub async fn sample_leaves(&self, tree: TreeId, count: usize) -> Result<(Vec<LeafCopy>, f64)> {
        let (mut pages, mut total, mut leaves) = (vec![self.root_of(tree)], 1.0, Vec::new());
        for _ in 0..HEIGHT_MAX {
            let borrows: Vec<_> = pages.iter().map(|&page| self.pages().borrow(page)).collect();
            let mut children = Vec::new();
            for copy in try_join_all(borrows).await? {
                match Node::of(copy.body(), tree) {
                    Some(node) if node.level() == 0 => leaves.push(LeafCopy(copy)),
                    Some(node) => children.extend((0..node.count()).map(|at| node.child(at))),
                    None => {}
                }
            }
            if children.is_empty() {
                break;
            }
            total *= children.len() as f64 / pages.len() as f64;
            pages = spread_over(&children, count);
        }
        Ok((leaves, total))
    }

    /// About how many leaves there are within `ranges`. It reads none of them, and so can afford to be closer.
    pub async fn count_leaves(&self, tree: TreeId, ranges: &[KeyRange]) -> Result<f64> {
        let (mut pages, mut total) = (vec![self.root_of(tree)], 1.0);
        for _ in 0..HEIGHT_MAX {
            let borrows: Vec<_> = pages.iter().map(|&page| self.pages().borrow(page)).collect();
            let (mut children, mut leaves) = (Vec::new(), 0);
            for copy in try_join_all(borrows).await? {
                let Some(node) = Node::of(copy.body(), tree) else { continue };
                if node.level() > 1 {
                    children.extend((0..node.count()).map(|at| node.child(at)));
                } else if ranges.iter().any(|range| range.contains(node.low())) {
                    leaves += if node.level() == 1 { node.count() } else { 1 };
                }
            }
            total *= (children.len() + leaves) as f64 / pages.len() as f64;
            if children.is_empty() {
                break;
            }
            pages = spread_over(&children, NODES_COUNTED);
        }
        Ok(total)
    }
}

fn spread_over(pages: &[PageId], count: usize) -> Vec<PageId> {
    let taken = pages.len().min(count);
    (0..taken).map(|at| pages[(2 * at + 1) * pages.len() / (2 * taken)]).collect()
}
