//! How far a standby has come. It is a row of the root tree: [`FORMAT`], and then a [`Bookmark`] in the common encoding.
//! With [`FORMAT_WITH_PLACE`], the place of its batch follows.

use conclave_storage::DiskGroup;
use conclave_stream::{Cursors, Link, Time};
use conclave_transaction::{
    Database, Error, Intent, RESERVED, TreeId, UNFINISHED_KEY, UNFINISHED_ROOT_KEY,
};
use conclave_types::codec;
use serde::{Deserialize, Serialize};

use super::RootChanges;
use super::inbox::{Inbox, Place};
use crate::{Result, for_now, refused};

pub(crate) const BOOKMARK_KEY: &[u8] = &[RESERVED, b'b'];
const FORMAT: u8 = 1;
const FORMAT_WITH_PLACE: u8 = 2;

/// The smallest cache holds the leaves of so many.
const ROWS_PER_PART: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    /// The primary's timeline. The row outlives a promotion, and is void for whoever follows another.
    pub followed: u64,
    /// All up to this segment has been applied, and so many `commits` of the next.
    pub(crate) applied: Link,
    pub(crate) commits: usize,
    /// Rows of the segments up to this number may have been written.
    pub(crate) begun: u64,
    pub(crate) through: Time,
    /// What the backup had already, and a segment from after it. Absent once that has been applied.
    pub(crate) base: Option<(Cursors, Link)>,
    /// Present once all commits of a demoted primary are here: where this cluster's own stream is kept from.
    pub(crate) handover: Option<Link>,
    /// Where the segments up to `begun` are in the inbox, until they have been applied.
    #[serde(skip)]
    pub(crate) batch: Place,
}

impl Bookmark {
    pub(crate) fn after(followed: u64, applied: Link, through: Time) -> Self {
        let (begun, batch) = (applied.number, Place::default());
        Self { followed, applied, commits: 0, begun, through, base: None, handover: None, batch }
    }

    pub(crate) fn is_whole(&self) -> bool {
        self.applied.number >= self.begun
    }

    pub(crate) fn unfinished(&self) -> Option<Place> {
        (!self.is_whole()).then_some(self.batch)
    }

    /// For a restore, which does not open the trees.
    pub async fn leave_in(&self, group: &DiskGroup) -> Result<()> {
        Inbox::of(group).leave_bookmark(&self.encode()).await
    }

    fn encode(&self) -> Vec<u8> {
        match self.batch == Place::default() {
            true => codec::encode(&(FORMAT, self)),
            false => codec::encode(&(FORMAT_WITH_PLACE, self, self.batch)),
        }
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        match (codec::decode(bytes), codec::decode::<(u8, Self, Place)>(bytes)) {
            (Ok((FORMAT, bookmark)), _) => Ok(bookmark),
            (_, Ok((FORMAT_WITH_PLACE, bookmark, batch))) => Ok(Self { batch, ..bookmark }),
            _ => Err(refused("the standby's bookmark is damaged, or of a later release")),
        }
    }

    /// That for the timeline before the cluster's own.
    pub(crate) async fn read(database: &Database) -> Result<Option<Self>> {
        let row = read_root_row(database, BOOKMARK_KEY).await?;
        let found = row.map(|it| Self::decode(&it)).transpose()?;
        let followed = database.membership().view().timeline.parent;
        Ok(found.filter(|it| Some(it.followed) == followed))
    }

    /// Commits it together with `changes`. On return all earlier commits of this member are durable too.
    pub(crate) async fn commit(&self, database: &Database, changes: &RootChanges) -> Result<()> {
        write_root(database, changes, Some(self)).await.map_err(for_now)
    }

    /// The same for any number of `changes`, while a batch keeps readers out. If one transaction cannot hold them,
    /// the readers of the root tree are kept out too. The least key, which has the catalog's version, comes last.
    pub(crate) async fn commit_in_parts(
        &self,
        database: &Database,
        mut changes: RootChanges,
    ) -> Result<()> {
        match write_root(database, &changes, Some(self)).await {
            Err(Error::TooLarge) => {}
            outcome => return outcome.map_err(for_now),
        }
        database.runtime().probe("standby: the root tree was written in parts");
        let mut last = RootChanges::from_iter(changes.remove_entry(UNFINISHED_KEY));
        last.extend(changes.pop_first());
        let notice = [(UNFINISHED_ROOT_KEY.to_vec(), Some(Vec::new()))].into();
        write_root(database, &notice, None).await.map_err(for_now)?;
        while !changes.is_empty() {
            let part = std::iter::from_fn(|| changes.pop_last()).take(ROWS_PER_PART).collect();
            write_root(database, &part, None).await.map_err(for_now)?;
        }
        self.commit(database, &last).await
    }
}

async fn write_root(
    database: &Database,
    changes: &RootChanges,
    bookmark: Option<&Bookmark>,
) -> Result<(), Error> {
    let mut transaction = database.begin_for_system();
    for (key, value) in changes {
        transaction.replay(TreeId::ROOT, key, value.as_deref())?;
    }
    if let Some(bookmark) = bookmark {
        transaction.replay(TreeId::ROOT, BOOKMARK_KEY, Some(&bookmark.encode()))?;
    }
    transaction.commit().await
}

pub(super) async fn read_root_row(database: &Database, key: &[u8]) -> Result<Option<Vec<u8>>> {
    let mut transaction = database.begin_for_system();
    transaction.expect_writes();
    loop {
        let attempt = async {
            let row = transaction.get(TreeId::ROOT, key, Intent::Read).await?.map(Vec::from);
            transaction.confirm().await.map(|()| row)
        };
        match attempt.await {
            Err(Error::Conflict) => transaction.restart().await.map_err(for_now)?,
            row => return row.map_err(for_now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden_bytes_of_a_bookmark() {
        let bookmark = Bookmark {
            commits: 2,
            begun: 3,
            base: Some((Cursors::default(), Link::start_of(8))),
            handover: Some(Link::start_of(9)),
            ..Bookmark::after(5, Link::start_of(7), Time(4))
        };
        let bytes = b"\x01\x05\x07\0\0\x02\x03\x04\x01\0\x08\0\0\x01\x09\0\0";
        assert_eq!(bookmark.encode(), bytes);
        assert_eq!(Bookmark::decode(bytes), Ok(bookmark.clone()));
        let placed = Bookmark { batch: codec::decode(&[6, 7, 8]).unwrap(), ..bookmark };
        assert_eq!(placed.encode(), [&[2], &bytes[1..], &[6, 7, 8]].concat());
        assert_eq!(Bookmark::decode(&placed.encode()), Ok(placed));
    }

    #[test]
    fn fuzz_bookmarks() {
        conclave_simulator::fuzz_codec!(Bookmark);
    }
}
