//! Making trees, and the list of them.
//!
//! A row of the registry has a [`TreeId`] for its key. Its value is the tree's creator, and then any
//! number of [`Field`]s. Once a tree has been adopted, there is also a row under the registry's own id.

use conclave_pages::{Mode, PageId, WriteLatch};
use conclave_types::{Member, codec};
use serde::{Deserialize, Serialize};

use crate::latches::Changes;
use crate::space::plant;
use crate::{
    Allowance, Direction, Edit, Error, Forest, Needs, Result, Side, Supplies, TreeId, Want,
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
    /// In the registry's own row: no tree that was ever adopted has so great a birth.
    BirthFloor(u64),
}

impl TreeEntry {
    fn decode(key: &[u8], value: &[u8]) -> Result<(Self, Option<Field>)> {
        let malformed = |error| Error::Damaged(format!("the registry of trees has a {error}"));
        let id = codec::decode(key).map_err(malformed)?;
        let (creator, fields) = codec::decode_prefix(value).map_err(malformed)?;
        let field = (!fields.is_empty()).then(|| codec::decode(fields)).transpose();
        let unknown = |_| Error::Damaged(format!("tree {id} needs a later release"));
        Ok((Self { id, creator }, field.map_err(unknown)?))
    }
}

impl Forest {
    /// Makes an empty tree, durably.
    pub async fn create_tree(&self) -> Result<TreeId> {
        self.create_tree_within(Allowance::Ordinary).await
    }

    /// The same, with a root page that `allowance` permits.
    pub async fn create_tree_within(&self, allowance: Allowance) -> Result<TreeId> {
        self.plant_tree(allowance, None).await
    }

    /// Makes an empty tree with the number and the creator that it has in another cluster, durably.
    /// It must not exist here, and only one is adopted at a time. Another member must call [`Forest::trees`]
    /// before it uses the tree.
    pub async fn adopt_tree(&self, tree: TreeEntry) -> Result<()> {
        self.reserve_number(tree.id).await?;
        self.plant_tree(Allowance::Ordinary, Some(tree)).await.map(drop)
    }

    /// Sees that no tree which is made here gets this number of another cluster's. The conditions are the same.
    pub async fn reserve_number(&self, tree: TreeId) -> Result<()> {
        let roots = &self.0.inner_cache.roots;
        if tree.birth >= roots.birth_floor() && !tree.is_local() {
            let row = codec::encode(&(self.0.me, Field::BirthFloor(tree.birth + 1)));
            self.write(TreeId::REGISTRY, &[(&codec::encode(&TreeId::REGISTRY), Some(&row))])
                .await?;
            roots.raise_birth_floor(tree.birth + 1);
        }
        Ok(())
    }

    pub(crate) async fn find_adopted_trees(&self) -> Result<()> {
        let membership = self.pages().membership();
        if membership.is_restore() || membership.view().timeline.parent.is_some() {
            self.trees().await?;
        }
        Ok(())
    }

    async fn plant_tree(&self, allowance: Allowance, adopted: Option<TreeEntry>) -> Result<TreeId> {
        let (mut claim, mut supplies) = (self.claim(), Supplies::default());
        let mut root = Supplies::default();
        root.spares.allowance = allowance;
        loop {
            self.provide(Needs { spare_pages: 1, log_bytes: 0 }, &mut root).await?;
            let Some(own) = self.latch_root(&mut root).map(|(tree, _)| tree) else { continue };
            let (tree, row) = match adopted {
                Some(it) => (it.id, codec::encode(&(it.creator, Field::Root(own.root)))),
                None => (own, codec::encode(&self.0.me)),
            };
            let key = codec::encode(&tree);
            let mut wants = [Want::new(TreeId::REGISTRY, &key, Side::At, Mode::Exclusive)];
            self.acquire(&mut claim, &mut wants).await?;
            let outcome = self.latch(&wants).and_then(|mut latched| {
                let (_, latch) = self.latch_root(&mut root).filter(|(now, _)| *now == own)?;
                let mut changes = Changes::default();
                plant(tree, own.root, &mut changes);
                let mut writes = [Edit::new(0, &key, Some(&row), None)];
                let commit = latched.plain_commit();
                Some(latched.apply_with(
                    (changes, Some(latch)),
                    &mut writes,
                    Some(&commit),
                    &mut supplies,
                    drop,
                ))
            });
            claim.release();
            match outcome {
                Some(Ok(position)) => {
                    root.spares.spend(1);
                    adopted.inspect(|_| self.0.inner_cache.roots.add(&[(tree, own.root)]));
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
        let is_shared = self.pages().membership().is_primary()
            || self.0.runtime.planted(conclave_runtime::Bug("StandbySharesTreeNumbers"));
        let floor =
            if is_shared { self.0.inner_cache.roots.birth_floor() } else { TreeId::LOCAL_BIRTH };
        let birth = latch.version().0 + floor;
        Some((TreeId { root: latch.page(), birth }, latch))
    }

    /// Every tree that existed throughout the call, except the fixed ones.
    pub async fn trees(&self) -> Result<Vec<TreeEntry>> {
        let (rows, roots) = (self.registry_rows().await?, &self.0.inner_cache.roots);
        let mut adopted = Vec::new();
        for (tree, field) in &rows {
            match *field {
                Some(Field::Root(page)) if roots.of(tree.id) != page => {
                    adopted.push((tree.id, page))
                }
                Some(Field::BirthFloor(floor)) => roots.raise_birth_floor(floor),
                _ => {}
            }
        }
        if !adopted.is_empty() {
            roots.add(&adopted);
        }
        Ok(rows
            .into_iter()
            .map(|(tree, _)| tree)
            .filter(|tree| tree.id != TreeId::REGISTRY)
            .collect())
    }

    async fn registry_rows(&self) -> Result<Vec<(TreeEntry, Option<Field>)>> {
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
        let TreeEntry { id, creator } = TreeEntry::decode(key, value).unwrap().0;
        assert_eq!(
            (id, creator.to_string()),
            (TreeId { root: PageId(300), birth: 7 }, "2.9".into())
        );
        assert_eq!(id.registration().1, key);
        let with_root = codec::encode(&(creator, Field::Root(PageId(70))));
        assert_eq!(with_root, b"\x02\x09\x00\x46");
        let field_of = |value| TreeEntry::decode(key, value).map(|(_, field)| field);
        assert_eq!(field_of(&with_root), Ok(Some(Field::Root(PageId(70)))));
        assert_eq!(field_of(b"\x02\x09\x01\x46"), Ok(Some(Field::BirthFloor(70))));
        let refusal = field_of(b"\x02\x09\x02\x46").unwrap_err().to_string();
        assert!(refusal.contains("needs a later release"), "{refusal}");
    }
}
