//! Splitting a leaf that is not full, because two instances each write a part of it.

use conclave_pages::Mode;

use crate::{Forest, Latched, Leaf, Result, Side, Supplies, TreeId, Want, Write};

impl Forest {
    /// Splits the leaf of `border` there, if it has entries on both sides.
    pub async fn split_at(&self, tree: TreeId, border: &[u8]) -> Result<()> {
        let cut_in = |leaf: &Leaf| {
            let (Ok(index) | Err(index)) = leaf.node.search(border);
            (1..leaf.node.count()).contains(&index).then_some(index)
        };
        // A copy shows that without taking the leaf from its writer. Nor is it worth a wait for space.
        let copies = self.borrow_leaves(tree, border, None, crate::Direction::Forward, 1).await?;
        if copies.first().and_then(|copy| cut_in(&copy.leaf())).is_none()
            || !self.0.pool.has_ready()
        {
            return Ok(());
        }
        let split = |mut latched: Latched, supplies: &mut Supplies| {
            let Some(index) = cut_in(&latched.leaf(0)) else { return Ok(()) };
            // Splits come with a write, so the first entry above the border is written again.
            let (key, value) = latched.leaf(0).node.entry(index);
            let (key, value) = (key.to_vec(), value.to_vec());
            latched.cut = Some(index);
            latched
                .apply_quietly(&[Write { want: 0, key: &key, value: Some(&value) }], supplies)?;
            self.0.runtime.probe("tree: a leaf was split at a border");
            Ok(())
        };
        self.commit(&mut [Want::new(tree, border, Side::At, Mode::Exclusive)], split).await
    }
}
