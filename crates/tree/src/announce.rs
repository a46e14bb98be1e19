//! Tells every instance's hints how the trees change shape.
//!
//! Without this, each split would send seven instances to the wrong leaf once, and they would take
//! it from its writer to learn so. News is only ever a hint, so it need not be durable or complete.

use conclave_pages::{Mode, PageId};
use serde::{Deserialize, Serialize};

use crate::node::Shape;
use crate::{Forest, Side, TreeId, Want};

/// The fence between two neighbouring nodes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Boundary {
    pub tree: TreeId,
    pub level: u8,
    pub fence: Vec<u8>,
}

impl Boundary {
    /// The boundaries on both sides of a node, where it has neighbours.
    pub fn around(shape: Shape) -> impl Iterator<Item = Self> {
        let Shape { tree, level, .. } = shape;
        let fences = [shape.low, shape.high()].into_iter().filter(|fence| !fence.is_empty());
        fences.map(move |fence| Self { tree, level, fence: fence.to_vec() })
    }

    /// Asks for the node on one side of the boundary.
    pub fn neighbour(&self, side: Side, mode: Mode) -> Want<'_> {
        Want::new(self.tree, &self.fence, side, mode).on_level(self.level)
    }

    /// Asks for the node that has, or is to get, an entry for the boundary.
    pub fn parent(&self) -> Want<'_> {
        Want::new(self.tree, &self.fence, Side::At, Mode::Exclusive).on_level(self.level + 1)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum News {
    /// The root pushed its contents down into `child`, a node of `level`.
    Grew {
        tree: TreeId,
        level: u8,
        child: PageId,
    },
    Split {
        boundary: Boundary,
        left: PageId,
        right: PageId,
    },
    /// `right` was merged into `left`, and is free.
    Joined {
        boundary: Boundary,
        left: PageId,
        right: PageId,
    },
}

impl Forest {
    pub(crate) fn announce(&self, news: News) {
        self.0.hints.hear(&news);
    }
}
