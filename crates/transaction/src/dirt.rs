//! How often the writes of this instance find their leaf clean. Each such write costs a checkpoint a page.

use conclave_tree::TreeId;
use conclave_types::HashMap;
use parking_lot::Mutex;

/// Estimated from a sample of the commits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Dirt {
    pub writes: u64,
    pub dirtied_leaves: u64,
}

#[derive(Default)]
pub struct DirtMeter(Mutex<HashMap<TreeId, Dirt>>);

impl DirtMeter {
    /// Each write stands for `weight` of them, and says whether it dirties a leaf.
    pub(crate) fn add(&self, writes: impl Iterator<Item = (TreeId, bool)>, weight: u64) {
        let mut trees = self.0.lock();
        for (tree, dirties) in writes.filter(|it| !TreeId::FIXED.contains(&it.0)) {
            let dirt = trees.entry(tree).or_default();
            dirt.writes += weight;
            dirt.dirtied_leaves += weight * u64::from(dirties);
        }
    }

    /// What has been counted since the last call.
    pub fn take(&self) -> HashMap<TreeId, Dirt> {
        std::mem::take(&mut self.0.lock())
    }
}
