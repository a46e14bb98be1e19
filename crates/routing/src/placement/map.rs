//! The rows whose home is not the hub.

use conclave_transaction::TreeId;
use conclave_types::Member;
use serde::{Deserialize, Serialize};

/// It is asked about rows, though all those of one tree have one home. In the order of the trees.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Map(Vec<(TreeId, Member)>);

impl Map {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn home_of(&self, tree: TreeId, _key: &[u8]) -> Option<Member> {
        self.place_of(tree).ok().map(|place| self.0[place].1)
    }

    /// In order.
    pub fn homes(&self) -> Vec<Member> {
        let mut homes = Vec::from_iter(self.0.iter().map(|&(_, home)| home));
        homes.sort_unstable();
        homes.dedup();
        homes
    }

    pub fn any_home_but(&self, member: Member) -> Option<Member> {
        self.0.iter().map(|&(_, home)| home).find(|&home| home != member)
    }

    pub fn assign(&mut self, trees: impl IntoIterator<Item = TreeId>, home: Member) {
        for tree in trees {
            match self.place_of(tree) {
                Ok(place) => self.0[place].1 = home,
                Err(place) => self.0.insert(place, (tree, home)),
            }
        }
    }

    pub fn replace(&mut self, home: Member, heir: Member) {
        self.0.iter_mut().filter(|it| it.1 == home).for_each(|it| it.1 = heir);
    }

    /// The others go to the hub.
    pub fn retain(&mut self, is_kept: impl Fn(TreeId, Member) -> bool) {
        self.0.retain(|&(tree, home)| is_kept(tree, home));
    }

    fn place_of(&self, tree: TreeId) -> Result<usize, usize> {
        self.0.binary_search_by_key(&tree, |&(tree, _)| tree)
    }
}
