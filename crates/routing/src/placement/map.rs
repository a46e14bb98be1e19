//! The rows whose home is not the hub.

use std::collections::BTreeMap;

use conclave_transaction::TreeId;
use conclave_tree::Side;
use conclave_types::{KeyBuffer, KeyRange, Member, compare_keys};
use serde::{Deserialize, Serialize};

/// Gives each key of a tree a value. Each range is listed by its lowest key, and the first begins with none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Ranges<T> {
    first: T,
    /// Ascending. Neighbours have different values.
    borders: Vec<(KeyBuffer, T)>,
}

impl<T: Copy + PartialEq> Ranges<T> {
    pub fn whole(first: T) -> Self {
        Self { first, borders: Vec::new() }
    }

    /// Gives `value` to all keys from `border` on, unless a range begins there or later already.
    pub fn push(&mut self, border: &[u8], value: T) {
        let (low, last) = self.borders.last().map_or((&[][..], self.first), |it| (&it.0, it.1));
        if low < border && border < KeyRange::END && last != value {
            self.borders.push((border.into(), value));
        }
    }

    #[inline]
    pub fn at(&self, key: &[u8], side: Side) -> T {
        let passed = self.borders.partition_point(|(border, _)| match side {
            Side::At => compare_keys(border, key).is_le(),
            Side::Below => compare_keys(border, key).is_lt(),
            Side::Last => true,
        });
        passed.checked_sub(1).map_or(self.first, |last| self.borders[last].1)
    }

    pub fn values(&self) -> impl Iterator<Item = T> {
        [self.first].into_iter().chain(self.borders.iter().map(|it| it.1))
    }

    pub fn iter(&self) -> impl Iterator<Item = (KeyRange, T)> {
        let borders = || self.borders.iter().map(|it| &it.0[..]);
        let edges = [&[][..]].into_iter().chain(borders()).zip(borders().chain([KeyRange::END]));
        edges.map(|(low, high)| KeyRange::new(low, high)).zip(self.values())
    }

    pub fn map<U: Copy + PartialEq>(&self, change: impl Fn(T) -> U) -> Ranges<U> {
        let mut changed = Ranges::whole(change(self.first));
        self.borders.iter().for_each(|(border, value)| changed.push(border, change(*value)));
        changed
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Map {
    /// The trees that have one home, in order.
    whole: Vec<(TreeId, Member)>,
    /// Those that have several, of which the hub may be one. They are announced beside the rest.
    #[serde(skip)]
    pub divided: DividedTrees,
}

pub(super) type DividedTrees = BTreeMap<TreeId, Ranges<Member>>;

impl Map {
    pub fn is_empty(&self) -> bool {
        self.whole.is_empty() && self.divided.is_empty()
    }

    #[inline]
    pub fn home_of(&self, tree: TreeId, key: &[u8], side: Side) -> Option<Member> {
        match self.divided.get(&tree) {
            Some(ranges) => Some(ranges.at(key, side)),
            None => self.place_of(tree).ok().map(|place| self.whole[place].1),
        }
    }

    pub fn ranges_of(&self, tree: TreeId, hub: Member) -> Ranges<Member> {
        let whole = || Ranges::whole(self.home_of(tree, &[], Side::At).unwrap_or(hub));
        self.divided.get(&tree).cloned().unwrap_or_else(whole)
    }

    /// With repeats.
    fn members(&self) -> impl Iterator<Item = Member> {
        self.whole.iter().map(|it| it.1).chain(self.divided.values().flat_map(Ranges::values))
    }

    /// In order.
    pub fn homes(&self) -> Vec<Member> {
        let mut homes = Vec::from_iter(self.members());
        homes.sort_unstable();
        homes.dedup();
        homes
    }

    pub fn any_home_but(&self, member: Member) -> Option<Member> {
        self.members().find(|&home| home != member)
    }

    pub fn assign(&mut self, trees: impl IntoIterator<Item = TreeId>, home: Member) {
        for tree in trees {
            self.divided.remove(&tree);
            match self.place_of(tree) {
                Ok(place) => self.whole[place].1 = home,
                Err(place) => self.whole.insert(place, (tree, home)),
            }
        }
    }

    pub fn assign_ranges(&mut self, tree: TreeId, homes: Ranges<Member>) {
        if homes.borders.is_empty() {
            return self.assign([tree], homes.first);
        }
        self.whole.retain(|it| it.0 != tree);
        self.divided.insert(tree, homes);
    }

    pub fn replace(&mut self, home: Member, heir: Member) {
        let inherit = |it| if it == home { heir } else { it };
        self.whole.iter_mut().for_each(|it| it.1 = inherit(it.1));
        for (tree, homes) in std::mem::take(&mut self.divided) {
            self.assign_ranges(tree, homes.map(inherit));
        }
    }

    /// The hub needs no entry for a whole tree.
    pub fn leave_out(&mut self, hub: Member) {
        self.whole.retain(|it| it.1 != hub);
    }

    /// The other trees go to the hub.
    pub fn retain(&mut self, is_kept: impl Fn(TreeId) -> bool) {
        self.whole.retain(|it| is_kept(it.0));
        self.divided.retain(|&tree, _| is_kept(tree));
    }

    /// Those of which it has any rows.
    pub fn trees_of(&self, home: Member) -> Vec<TreeId> {
        let divided = self.divided.iter().filter(|it| it.1.values().any(|it| it == home));
        let whole = self.whole.iter().filter(|it| it.1 == home).map(|it| it.0);
        whole.chain(divided.map(|it| *it.0)).collect()
    }

    fn place_of(&self, tree: TreeId) -> Result<usize, usize> {
        self.whole.binary_search_by_key(&tree, |&(tree, _)| tree)
    }
}
