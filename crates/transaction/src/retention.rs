//! Ages and horizons, by which rows expire without being deleted.
//!
//! Any bytes are a valid value, so a value cannot say whether it has an age. Its tree does. A tree is *aged* if the
//! commit that keeps it also writes its horizon, which is one row of the root tree. Every stored value
//! of an aged tree ends with its row's age, the pieces of long values too. Tombstones have none.
//!
//! A row below the horizon is absent for readers, and a tombstone for merges. All in between, from the leaves to
//! the before-images, take it for any other row. No reader misses a row that its own horizon keeps, because:
//!
//! 1. **Transactions under way notice a rise.** The layer above changes a row that they have all read, as for an ingested run.
//!    It also tells each of them the horizons that go with that row, so that none has to read its own.
//! 2. **A merge applies only a [`SettledHorizons`]:** committed, and seen by every snapshot that its member still
//!    keeps. A snapshot that this member has given up fails at its next read. Once the member has gone, its heir and its
//!    replica refuse that snapshot too. Its log cannot tell, so it is trusted only for trees whose horizons have not risen.

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_runtime::Bug;
use conclave_tree::TreeId;
use conclave_types::codec;
use serde::{Deserialize, Serialize};

use crate::snapshot::SnapshotId;
use crate::{
    Cursor, Database, Direction, Error, Intent, KeyRange, RESERVED, Result, Rows, Transaction,
};

/// How the keys of the horizons begin in the root tree.
pub(crate) const HORIZON_PREFIX: [u8; 2] = [RESERVED, b'h'];

/// A row's place in time, in whatever unit its table uses. The lesser is the older.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowAge(pub i64);

/// The value of a tree's horizon row.
#[derive(Serialize, Deserialize)]
enum HorizonRow {
    KeepsFrom(RowAge),
}

/// For each aged tree, the least age that it keeps. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Horizons(Option<Arc<BTreeMap<TreeId, RowAge>>>);

/// The horizons that one member's merges may apply.
#[derive(Default)]
pub struct SettledHorizons {
    settled: BTreeMap<TreeId, RowAge>,
    /// Each with the snapshots that may be older than it.
    waiting: BTreeMap<TreeId, (RowAge, Vec<SnapshotId>)>,
}

impl RowAge {
    pub const SIZE: usize = size_of::<i64>();
    /// As a horizon, it keeps every row.
    pub const OLDEST: Self = Self(i64::MIN);

    pub fn append_to(self, stored: &mut impl Extend<u8>) {
        stored.extend(self.0.to_le_bytes());
    }

    /// Parts an aged tree's stored value from its age. A tombstone is too short to have one.
    pub fn split(stored: &[u8]) -> Option<(&[u8], Self)> {
        stored.split_last_chunk().map(|(value, age)| (value, Self(i64::from_le_bytes(*age))))
    }

    /// Whether an aged tree's stored value lies before this horizon.
    pub fn retires(self, stored: &[u8]) -> bool {
        Self::split(stored).is_some_and(|(_, age)| age < self)
    }
}

/// A stored value without its age, unless it has expired. Only an aged tree has a `horizon`.
#[inline]
pub(crate) fn if_kept(stored: &[u8], horizon: Option<RowAge>) -> Result<Option<&[u8]>> {
    let Some(horizon) = horizon else { return Ok(Some(stored)) };
    let (value, age) = RowAge::split(stored).ok_or_else(lacks_its_age)?;
    Ok((age >= horizon).then_some(value))
}

#[cold]
fn lacks_its_age() -> Error {
    Error::Corrupt("a row of a table with a retention column is stored without its age".to_owned())
}

/// Gives `store` the stored form of a value, a header or a piece. Only in an aged tree has it an `age`.
#[inline]
pub(crate) fn with_age<R>(value: &[u8], age: Option<RowAge>, store: impl FnOnce(&[u8]) -> R) -> R {
    let Some(age) = age else { return store(value) };
    let mut stored = smallvec::SmallVec::<[u8; 256]>::from_slice(value);
    age.append_to(&mut stored);
    store(&stored)
}

impl Rows {
    /// [`if_kept`], for each.
    pub(crate) fn kept_from(self, horizon: Option<RowAge>) -> Result<Self> {
        if horizon.is_none() {
            return Ok(self);
        }
        let kept = |(key, stored)| Ok(if_kept(stored, horizon)?.map(|value| (key, value)));
        self.iter().map(kept).filter_map(Result::transpose).collect()
    }
}

pub(crate) fn horizon_key(tree: TreeId) -> Vec<u8> {
    codec::encode(&(HORIZON_PREFIX, tree))
}

pub(crate) fn decode_horizon(key: &[u8], value: &[u8]) -> Result<(TreeId, RowAge)> {
    match (codec::decode(key), codec::decode(value)) {
        (Ok((HORIZON_PREFIX, tree)), Ok(HorizonRow::KeepsFrom(age))) => Ok((tree, age)),
        _ => Err(Error::Corrupt("a horizon is malformed".to_owned())),
    }
}

impl Horizons {
    #[inline]
    pub fn of(&self, tree: TreeId) -> Option<RowAge> {
        self.0.as_ref()?.get(&tree).copied()
    }

    pub fn set(&mut self, tree: TreeId, horizon: Option<RowAge>) {
        let all = Arc::make_mut(self.0.get_or_insert_default());
        match horizon {
            Some(horizon) => all.insert(tree, horizon),
            None => all.remove(&tree),
        };
        self.0.take_if(|all| all.is_empty());
    }

    fn trees(&self) -> impl Iterator<Item = TreeId> {
        self.0.iter().flat_map(|all| all.keys().copied())
    }
}

impl Transaction {
    /// Must precede any use of an aged tree. It outlasts restarts.
    #[inline]
    pub fn heed_horizons(&mut self, horizons: &Horizons) {
        if self.horizons != *horizons {
            self.horizons.clone_from(horizons);
            self.attempt.read_ahead = Default::default();
        }
    }

    /// Writes those that differ from the ones that it heeds. A tree gets one only when it is attached, and
    /// loses it only when it is dropped. In between it can only rise.
    pub fn change_horizons(&mut self, horizons: &Horizons) -> Result<()> {
        let old = self.horizons.clone();
        for tree in old.trees().chain(horizons.trees()).filter(|&it| old.of(it) != horizons.of(it))
        {
            let new = horizons.of(tree);
            assert!(new.is_none() || old.of(tree) < new, "invariant 8: a horizon only rises");
            let row = new.map(|age| codec::encode(&HorizonRow::KeepsFrom(age)));
            self.write(TreeId::ROOT, &horizon_key(tree), row.as_deref())?;
        }
        self.heed_horizons(horizons);
        Ok(())
    }

    async fn read_horizons(&mut self) -> Result<BTreeMap<TreeId, RowAge>> {
        let range = KeyRange::new(&HORIZON_PREFIX, &[RESERVED, HORIZON_PREFIX[1] + 1]);
        let mut cursor = Cursor::over(TreeId::ROOT, range, Direction::Forward, Intent::Read);
        let mut all = BTreeMap::new();
        loop {
            let rows = self.scan(&mut cursor, usize::MAX).await?;
            if rows.is_empty() {
                return self.confirm().await.map(|()| all);
            }
            for (key, value) in rows.iter() {
                all.extend([decode_horizon(key, value)?]);
            }
        }
    }
}

impl SettledHorizons {
    pub fn iter(&self) -> impl Iterator<Item = (TreeId, RowAge)> {
        self.settled.iter().map(|(&tree, &age)| (tree, age))
    }

    /// Reads the committed horizons, and takes on those that no snapshot precedes.
    pub async fn advance(&mut self, database: &Database) -> Result<()> {
        let mut transaction = database.begin_for_system();
        // Or many rows would ask for a snapshot.
        transaction.expect_writes();
        let committed = transaction.read_horizons().await?;
        self.settled.retain(|tree, _| committed.contains_key(tree));
        self.waiting.retain(|tree, _| committed.contains_key(tree));
        for (tree, latest) in committed {
            if self.settled.get(&tree) == Some(&latest) {
                continue;
            }
            // One that comes later has its cut beyond this member's clock, and so beyond what was just read.
            let Some(open) = database.0.snapshots.covering(tree) else { break };
            let (age, older) = self.waiting.entry(tree).or_insert_with(|| (latest, open.clone()));
            older.retain(|snapshot| open.contains(snapshot));
            if older.is_empty() || database.0.runtime.planted(Bug("ExpiryIgnoresSnapshots")) {
                self.settled.insert(tree, *age);
                self.waiting.remove(&tree);
            } else {
                database.0.runtime.probe("retention: a horizon waited for a snapshot");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_ages_and_horizons() {
        let mut stored = b"row".to_vec();
        RowAge(258).append_to(&mut stored);
        assert_eq!(stored, b"row\x02\x01\0\0\0\0\0\0");
        assert_eq!(RowAge::split(&stored), Some((&b"row"[..], RowAge(258))));
        assert_eq!(RowAge::split(crate::cold::TOMBSTONE), None);
        let tree = codec::decode(b"\x09\x01").unwrap();
        assert_eq!(horizon_key(tree), b"\xffh\x09\x01");
        assert_eq!(codec::encode(&HorizonRow::KeepsFrom(RowAge(258))), b"\0\x84\x04");
        assert_eq!(decode_horizon(b"\xffh\x09\x01", b"\0\x84\x04"), Ok((tree, RowAge(258))));
    }

    #[test]
    fn fuzz_horizons() {
        conclave_simulator::fuzz_codec!(HorizonRow);
    }
}
