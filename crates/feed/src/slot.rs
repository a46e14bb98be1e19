//! How slots lie in the root tree.
//!
//! | key | value |
//! |---|---|
//! | `12`, its name | the format, one byte, and a [`Slot`] |
//! | `13`, its name | the format, and its [`Relations`] |
//! | `13`, `0`, `s`, its name | the format, and its [`Starts`], from level 6 on |
//! | `13`, `0`, `p` | the format, and the mark of the feed's positions |
//! | `13`, `0`, `t` | the format, and the ceiling of transactions' identifiers below level 5 |
//! | `13`, `0`, `n` | the format, and their counter |

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_plan::catalog::Oid;
use conclave_plan::replication::Relation;
use conclave_plan::stop::{Flow, error};
use conclave_transaction::{Cursor, Direction, Intent, Transaction, TreeId};
use conclave_types::{Member, codec};
use conclave_value::{Lsn, Result};
use futures::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Feed;
use crate::positions::Mark;
use crate::source::Boundary;
use crate::starts::Starts;

const FORMAT: u8 = 1;
const SLOT_PREFIX: u8 = 12;
const RELATIONS_PREFIX: u8 = 13;
pub(crate) const MARK_KEY: &[u8] = &[RELATIONS_PREFIX, 0, b'p'];
pub(crate) const CEILING_KEY: &[u8] = &[RELATIONS_PREFIX, 0, b't'];
pub(crate) const COUNTER_KEY: &[u8] = &[RELATIONS_PREFIX, 0, b'n'];

/// All published tables, at some position.
pub(crate) type Relations = Arc<BTreeMap<Oid, Arc<Relation>>>;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Slot {
    pub user: Option<User>,
    /// Otherwise it ends with its user: it is temporary, or is being made or dropped.
    pub is_lasting: bool,
    /// Absent while it is made or dropped.
    pub progress: Option<Progress>,
    /// The one on which it was made. On any other, its client may have commits that the cluster lacks.
    pub timeline: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct User {
    /// Members' names repeat in a copy of the cluster.
    pub founding_id: u64,
    pub member: Member,
    pub pid: i32,
    /// Drawn at random for each use.
    pub token: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Progress {
    /// The last before `restart`.
    pub boundary: Boundary,
    /// Its relations are those at this position.
    pub restart: Lsn,
    pub confirmed: Lsn,
}

fn key(prefix: u8, name: &str) -> Vec<u8> {
    [&[prefix], name.as_bytes()].concat()
}

pub(crate) fn slot_key(name: &str) -> Vec<u8> {
    key(SLOT_PREFIX, name)
}

pub(crate) fn starts_key(name: &str) -> Vec<u8> {
    [&[RELATIONS_PREFIX, 0, b's'], name.as_bytes()].concat()
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    codec::encode(&(FORMAT, value))
}

fn decode<T: DeserializeOwned>(name: &str, bytes: &[u8]) -> Result<T> {
    match codec::decode(bytes) {
        Ok((FORMAT, value)) => Ok(value),
        _ => Err(error!(
            DATA_CORRUPTED,
            "replication slot \"{name}\" is stored in a form that this program does not know"
        )),
    }
}

impl Feed {
    /// Commits what `attempt` does, which is run again after a conflict.
    pub(crate) async fn transact<T>(
        &self,
        attempt: impl for<'t> Fn(&'t mut Transaction) -> BoxFuture<'t, Flow<T>>,
    ) -> Result<T> {
        conclave_plan::replication::transact(&self.database, attempt).await
    }

    pub(crate) async fn all_slots(&self) -> Result<Vec<(String, Slot)>> {
        self.transact(|transaction| Box::pin(scan(transaction))).await
    }

    /// Those in which the cluster keeps the masters of its locks, and the outcomes of transactions.
    pub(crate) async fn system_trees(&self) -> Result<Vec<TreeId>> {
        self.transact(|transaction| {
            Box::pin(async move {
                let mut trees = Vec::new();
                for key in [conclave_masters::TREE_KEY, conclave_plan::replication::OUTCOMES_KEY] {
                    let row = transaction.get(TreeId::ROOT, key, Intent::Read).await?;
                    trees.extend(row.and_then(|it| codec::decode::<TreeId>(it).ok()));
                }
                Ok(trees)
            })
        })
        .await
    }

    pub(crate) async fn relations_of(&self, name: &str) -> Result<Relations> {
        let stored = self.transact(|transaction| {
            let key = key(RELATIONS_PREFIX, name);
            Box::pin(async move {
                Ok(transaction.get(TreeId::ROOT, &key, Intent::Read).await?.map(Vec::from))
            })
        });
        decode(name, &stored.await?.unwrap_or_default())
    }

    /// Replaces a slot's row by what `change` makes of it, and returns that. If it stays, any `relations` are stored too.
    pub(crate) async fn change_slot(
        &self,
        name: &str,
        relations: Option<&Relations>,
        change: impl Fn(&Self, &str, Option<Slot>) -> Result<Option<Slot>>
        + Copy
        + Send
        + Sync
        + 'static,
    ) -> Result<Option<Slot>> {
        self.transact(|transaction| {
            let (feed, name, relations) = (self.clone(), name.to_owned(), relations.map(encode));
            Box::pin(async move {
                let [own, theirs] =
                    [SLOT_PREFIX, RELATIONS_PREFIX].map(|prefix| key(prefix, &name));
                transaction.expect_writes();
                let old = transaction
                    .get(TreeId::ROOT, &own, Intent::Read)
                    .await?
                    .map(|it| decode(&name, it))
                    .transpose()?;
                let new = change(&feed, &name, old)?;
                if let Some(slot) = new.filter(|it| it.progress.is_some()).or(old)
                    && new != old
                {
                    Mark::keep_up_with(transaction, &slot).await?;
                }
                if new != old {
                    write(transaction, &own, new.as_ref().map(encode)).await?;
                }
                let [had, has] = [old, new].map(|it| Some(it?.progress?.confirmed));
                if had.is_some() != has.is_some() {
                    Starts::reset(transaction, &name, has).await?;
                }
                if (old.is_some() && new.is_none()) || relations.is_some() {
                    write(transaction, &theirs, new.and(relations)).await?;
                }
                Ok(new)
            })
        })
        .await
    }
}

/// A row that is no slot's.
pub(crate) async fn read<T: DeserializeOwned>(
    transaction: &mut Transaction,
    key: &[u8],
) -> Flow<Option<T>> {
    let stored = transaction.get(TreeId::ROOT, key, Intent::Read).await?;
    Ok(stored.map(|it| decode("", it)).transpose()?)
}

pub(crate) async fn write(
    transaction: &mut Transaction,
    key: &[u8],
    value: Option<Vec<u8>>,
) -> Flow<()> {
    // The pieces of a long value are found by reading it.
    transaction.get(TreeId::ROOT, key, Intent::Write).await?;
    Ok(match value {
        Some(value) => transaction.put(TreeId::ROOT, key, &value),
        None => transaction.delete(TreeId::ROOT, key),
    }?)
}

pub(crate) async fn scan(transaction: &mut Transaction) -> Flow<Vec<(String, Slot)>> {
    let (mut cursor, mut slots) = (
        Cursor::prefix(TreeId::ROOT, &[SLOT_PREFIX], Direction::Forward, Intent::Read),
        Vec::new(),
    );
    loop {
        let rows = transaction.scan(&mut cursor, usize::MAX).await?;
        if rows.is_empty() {
            return Ok(slots);
        }
        for (key, value) in rows.iter() {
            let name = String::from_utf8_lossy(&key[1..]);
            slots.push((name.to_string(), decode(&name, value)?));
        }
    }
}

#[cfg(test)]
mod tests {
    use conclave_stream::Link;

    use super::*;

    #[test]
    fn golden_bytes_of_a_slot() {
        let user =
            User { founding_id: 9, member: codec::decode(&[1, 2]).unwrap(), pid: 3, token: 4 };
        let boundary = Boundary { link: Link::start_of(77), position: Lsn(5) };
        let progress = Progress { boundary, restart: Lsn(6), confirmed: Lsn(7) };
        let slot =
            Slot { user: Some(user), is_lasting: true, progress: Some(progress), timeline: 8 };
        let stored = [1, 1, 9, 1, 2, 6, 4, 1, 1, 77, 0, 0, 5, 6, 7, 8];
        assert_eq!((key(SLOT_PREFIX, "s"), encode(&slot)), (b"\x0cs".into(), stored.into()));
        assert_eq!(decode("s", &stored).ok(), Some(slot));
    }

    #[test]
    fn fuzz_slots() {
        conclave_simulator::fuzz_codec!(Slot, Relations);
    }
}
