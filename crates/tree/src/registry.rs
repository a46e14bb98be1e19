//! Making trees, and the list of them.
//!
//! A row of the registry has a [`TreeId`] for its key. Its value is the tree's creator, and then any
//! number of [`Field`]s.

use conclave_pages::{Mode, PageId, WriteLatch};
use conclave_types::{Member, codec};
use serde::{Deserialize, Serialize};

use crate::latches::Changes;
use crate::space::plant;
use crate::{
    Allowance, Direction, Error, Forest, Needs, Result, Side, Supplies, TreeId, Want, Write,
};

/// A tree that has been created, and not yet wholly destroyed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TreeEntry {
    pub id: TreeId,
    /// Once this member is gone, a tree that nothing refers to will never be referred to.
    pub creator: Member,
}

/// What else a row of the registry can say. A release that cannot honour a field refuses the row.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Field {
    /// The tree got its number in another cluster, and here its root is this page.
    Root(PageId),
}

impl TreeEntry {
    fn decode(key: &[u8], value: &[u8]) -> Result<Self> {
        let malformed = |error| Error::Damaged(format!("the registry of trees has a {error}"));
        let id = codec::decode(key).map_err(malformed)?;
        let (creator, fields) = codec::decode_prefix(value).map_err(malformed)?;
        if fields.is_empty() {
            return Ok(Self { id, creator });
        }
        let (field, _) = codec::decode_prefix::<Field>(fields).map_err(malformed)?;
        Err(Error::Damaged(format!("tree {id} needs a later release, as it has {field:?}")))
    }
}

impl Forest {
    /// Makes an empty tree, durably.
    pub async fn create_tree(&self) -> Result<TreeId> {
        self.create_tree_within(Allowance::Ordinary).await
    }

    /// The same, with a root page that `allowance` permits.
    pub async fn create_tree_within(&self, allowance: Allowance) -> Result<TreeId> {
        let (mut claim, mut supplies) = (self.claim(), Supplies::default());
        let mut root = Supplies::default();
        root.spares.allowance = allowance;
        let creator = codec::encode(&self.0.me);
        loop {
            self.provide(Needs { spare_pages: 1, log_bytes: 0 }, &mut root).await?;
            let Some(tree) = self.latch_root(&mut root).map(|(tree, _)| tree) else { continue };
            let key = codec::encode(&tree);
            let mut wants = [Want::new(TreeId::REGISTRY, &key, Side::At, Mode::Exclusive)];
            self.acquire(&mut claim, &mut wants).await?;
            let outcome = self.latch(&wants).and_then(|mut latched| {
                let (_, latch) = self.latch_root(&mut root).filter(|(now, _)| *now == tree)?;
                latched.latches.extend([latch]);
                let mut changes = Changes::default();
                plant(tree, &mut changes);
                let writes = [Write { want: 0, key: &key, value: Some(&creator) }];
                let commit = latched.plain_commit();
                Some(latched.apply_with(changes, &writes, Some(&commit), &mut supplies, drop))
            });
            claim.release();
            match outcome {
                Some(Ok(position)) => {
                    root.spares.spend(1);
                    self.pages().durable(position).await?;
                    return Ok(tree);
                }
                Some(Err(needs)) => self.provide(needs, &mut supplies).await?,
                None => {}
            }
        }
    }

    /// Latches a spare page, and names the tree whose root it would be.
    fn latch_root(&self, root: &mut Supplies) -> Option<(TreeId, WriteLatch<'_>)> {
        let latch = self.latch_spares(&mut root.spares, 1)?.pop()?;
        Some((TreeId { root: latch.page(), birth: latch.version().0 }, latch))
    }

    /// Every tree that existed throughout the call, except the fixed ones.
    pub async fn trees(&self) -> Result<Vec<TreeEntry>> {
        let (mut trees, mut from) = (Vec::new(), Vec::new());
        loop {
            let count = self.0.settings.batch_pages;
            let copies =
                self.borrow_leaves(TreeId::REGISTRY, &from, None, Direction::Forward, count);
            for copy in copies.await? {
                let leaf = copy.leaf();
                for (key, value) in leaf.range(&from, None) {
                    trees.push(TreeEntry::decode(&key.to_vec(), value)?);
                }
                let Some(high) = leaf.high() else { return Ok(trees) };
                from = high.to_vec();
            }
        }
    }

    pub(crate) async fn unregister(&self, tree: TreeId) -> Result<()> {
        let position = self.write(TreeId::REGISTRY, &[(&codec::encode(&tree), None)]).await?;
        Ok(self.pages().durable(position).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_the_registry() {
        let (key, value) = (b"\xac\x02\x07", b"\x02\x09");
        let TreeEntry { id, creator } = TreeEntry::decode(key, value).unwrap();
        assert_eq!(
            (id, creator.to_string()),
            (TreeId { root: PageId(300), birth: 7 }, "2.9".into())
        );
        assert_eq!(id.registration().1, key);
        let with_root = codec::encode(&(creator, Field::Root(PageId(70))));
        assert_eq!(with_root, b"\x02\x09\x00\x46");
        let refusal = TreeEntry::decode(key, &with_root).unwrap_err().to_string();
        assert!(refusal.contains("needs a later release"), "{refusal}");
    }
}
