//! The stored masterships.
//!
//! They have a tree of their own, since every transaction reads the root tree. It is made on first use, and
//! the root tree's row `11` names it.
//!
//! | key | value |
//! |---|---|
//! | `0` | the last [`Term`] of any domain |
//! | a [`crate::Kind`], a domain | a [`Row`]. A vacant domain has none |

use std::marker::PhantomData;

use conclave_transaction::{
    Allowance, Cursor, Database, Direction, Error, Intent, Result, Transaction, TreeId,
};
use conclave_types::{Member, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Mastership, Service, Term};

/// The row of the root tree that names their tree. Each cluster has its own, even if it follows another.
pub const TREE_KEY: &[u8] = &[11];
const LAST_TERM_KEY: &[u8] = &[0];
const BATCH_ROWS: usize = 256;

#[derive(Serialize, Deserialize)]
struct Row {
    term: Term,
    master: Member,
    /// A row from before the last cold start is void: no holder is left, and after a restore even the
    /// members' names repeat.
    founding_id: u64,
}

/// One service's rows, as one run of a transaction sees them.
pub(crate) struct Store<S> {
    tree: TreeId,
    founding_id: u64,
    service: PhantomData<S>,
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    codec::decode(bytes).map_err(|cause| Error::Corrupt(format!("bad mastership: {cause}")))
}

impl<S: Service> Store<S> {
    /// Absent if no domain has ever had a master.
    pub async fn open(transaction: &mut Transaction, founding_id: u64) -> Result<Option<Self>> {
        let tree = transaction.get(TreeId::ROOT, TREE_KEY, Intent::Read).await?.map(decode);
        Ok(tree.transpose()?.map(|tree| Self { tree, founding_id, service: PhantomData }))
    }

    pub async fn create(database: &Database, transaction: &mut Transaction) -> Result<Self> {
        // Deleting rows from full disks takes locks too.
        let fresh = database.create_tree_within(Allowance::Reserve).await?;
        transaction.attach_tree(&fresh)?;
        transaction.put(TreeId::ROOT, TREE_KEY, &codec::encode(&fresh.id()))?;
        let founding_id = database.membership().view().founding_id;
        Ok(Self { tree: fresh.id(), founding_id, service: PhantomData })
    }

    fn key(domain: S::Domain) -> Vec<u8> {
        codec::encode(&(S::KIND as u8, domain))
    }

    fn unless_void(&self, value: &[u8]) -> Result<Option<Mastership>> {
        let Row { term, master, founding_id } = decode(value)?;
        Ok((founding_id == self.founding_id).then_some(Mastership { term, master: Some(master) }))
    }

    pub async fn last_term(&self, transaction: &mut Transaction) -> Result<Term> {
        let value = transaction.get(self.tree, LAST_TERM_KEY, Intent::Read).await?;
        value.map_or(Ok(Term::default()), decode)
    }

    /// Absent if the domain is vacant.
    pub async fn read(
        &self,
        transaction: &mut Transaction,
        domain: S::Domain,
    ) -> Result<Option<Mastership>> {
        let value = transaction.get(self.tree, &Self::key(domain), Intent::Read).await?;
        value.map_or(Ok(None), |value| self.unless_void(value))
    }

    /// Every domain that has a row, with its mastership unless that is void.
    pub async fn read_all(
        &self,
        transaction: &mut Transaction,
    ) -> Result<Vec<(S::Domain, Option<Mastership>)>> {
        let prefix = [S::KIND as u8];
        let mut cursor = Cursor::prefix(self.tree, &prefix, Direction::Forward, Intent::Read);
        let mut all = Vec::new();
        loop {
            let rows = transaction.scan(&mut cursor, BATCH_ROWS).await?;
            if rows.is_empty() {
                return Ok(all);
            }
            for (key, value) in rows.iter() {
                all.push((decode(&key[prefix.len()..])?, self.unless_void(value)?));
            }
        }
    }

    /// The term must be the one after [`Self::last_term`].
    pub fn write(
        &self,
        transaction: &mut Transaction,
        domain: S::Domain,
        Mastership { term, master }: Mastership,
    ) -> Result<()> {
        transaction.put(self.tree, LAST_TERM_KEY, &codec::encode(&term))?;
        let Some(master) = master else { return transaction.delete(self.tree, &Self::key(domain)) };
        let row = Row { term, master, founding_id: self.founding_id };
        transaction.put(self.tree, &Self::key(domain), &codec::encode(&row))
    }
}

#[cfg(test)]
mod tests {
    use conclave_types::{Incarnation, NodeId};

    use super::*;
    use crate::Kind;

    #[test]
    fn golden_bytes() {
        let master = Member { node: NodeId(2), incarnation: Incarnation(7) };
        let row = Row { term: Term(300), master, founding_id: 5 };
        assert_eq!(codec::encode(&row), [0xAC, 2, 2, 7, 5]);
        assert_eq!([Kind::Locks as u8, Kind::Sequences as u8], [1, 2]);
    }

    #[test]
    fn fuzz_masterships() {
        conclave_simulator::fuzz_codec!(Row);
    }
}
