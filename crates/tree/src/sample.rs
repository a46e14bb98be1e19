//! A few leaves that stand for a whole tree, for estimates.

use futures::future::try_join_all;

use crate::node::Node;
use crate::{Forest, LeafCopy, Result, TreeId};

impl Forest {
    /// At most `count` leaves at even distances, in order, and roughly how many there are in all.
    /// A tree that changes meanwhile gives a worse sample.
    pub async fn sample_leaves(&self, tree: TreeId, count: usize) -> Result<(Vec<LeafCopy>, f64)> {
        let (mut pages, mut total, mut leaves) = (vec![self.root_of(tree)], 1.0, Vec::new());
        // No tree is this tall, but pages that are reused meanwhile could lead in a circle.
        for _ in 0..16 {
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
            let taken = children.len().min(count);
            pages = (0..taken)
                .map(|at| children[(2 * at + 1) * children.len() / (2 * taken)])
                .collect();
        }
        Ok((leaves, total))
    }
}
