//! The rows in a sequence's tree. All numbers have 8 bytes, little-endian.
//!
//! | key | value |
//! |---|---|
//! | `0` | the ceiling: the last value, and a zero byte if that is yet to be given. Absent before the first |
//! | `1` | is ignored |
//! | `2`, a node | the number of that node's last setting |
//! | `3` | the [`Version`], from a master that has stopped exactly at the ceiling. The next one deletes it |
//!
//! The [identifiers](Definition::of_identifiers) have only a ceiling, under the root tree's key `13`, `0`, `i`.

use conclave_transaction::{Database, Error, Intent, Result, Transaction, TreeId};
use conclave_types::NodeId;

use crate::{Definition, Place, Version};

const CEILING_KEY: &[u8] = &[0];
const IDENTIFIERS_KEY: &[u8] = &[13, 0, b'i'];
const SETTING_PREFIX: u8 = 2;
const VERSION_KEY: &[u8] = &[3];
const NOT_CALLED: u8 = 0;

fn damaged() -> Error {
    Error::Corrupt("the place of a sequence is damaged".into())
}

fn ceiling_key(tree: TreeId) -> &'static [u8] {
    if tree == TreeId::ROOT { IDENTIFIERS_KEY } else { CEILING_KEY }
}

impl Place {
    /// Makes this the ceiling in `tree`. Only the master may, unless the transaction has made the tree.
    pub fn write(self, transaction: &mut Transaction, tree: TreeId) -> Result<()> {
        transaction.put(tree, ceiling_key(tree), &self.encode())
    }

    pub(crate) async fn read(
        transaction: &mut Transaction,
        definition: &Definition,
    ) -> Result<Self> {
        let tree = definition.tree;
        Self::decode(definition, transaction.get(tree, ceiling_key(tree), Intent::Write).await?)
    }

    /// A cluster that is not the primary has no masters of sequences, and knows only their ceilings.
    pub(crate) async fn in_copy(
        database: &Database,
        definition: &Definition,
    ) -> crate::Result<Self> {
        let mut transaction = database.begin_for_system();
        transaction.expect_writes();
        loop {
            let attempt = async {
                let place = match transaction.keeps_tree(definition.tree).await? {
                    true => Some(Self::read(&mut transaction, definition).await?),
                    false => None,
                };
                transaction.confirm().await.map(|()| place)
            };
            match attempt.await {
                Err(Error::Conflict) => transaction.restart().await?,
                place => return place?.ok_or(crate::Error::Dropped),
            }
        }
    }

    fn encode(self) -> Vec<u8> {
        self.last.to_le_bytes().into_iter().chain((!self.is_called).then_some(NOT_CALLED)).collect()
    }

    fn decode(definition: &Definition, row: Option<&[u8]>) -> Result<Self> {
        let due = |value| definition.admit(value).map(|last| Self { last, is_called: false });
        match row.map(<[u8]>::split_first_chunk) {
            None => {
                let before = definition.first - i128::from(definition.increment);
                Ok(due(definition.first).unwrap_or(Self::after(before as i64)))
            }
            Some(Some((&last, []))) => {
                // The row may stand one step before the limits.
                let place = Self::after(i64::from_le_bytes(last));
                let is_outside = definition.admit(place.last.into()).is_none();
                Ok(due(place.next(definition)).filter(|_| is_outside).unwrap_or(place))
            }
            Some(Some((&last, [NOT_CALLED]))) => {
                Ok(Self { last: i64::from_le_bytes(last), is_called: false })
            }
            Some(_) => Err(damaged()),
        }
    }
}

async fn read_number(
    transaction: &mut Transaction,
    tree: TreeId,
    key: &[u8],
) -> Result<Option<u64>> {
    let row = transaction.get(tree, key, Intent::Write).await?;
    row.map(|row| row.try_into().map(u64::from_le_bytes).map_err(|_| damaged())).transpose()
}

impl Version {
    pub(crate) fn write(self, transaction: &mut Transaction, tree: TreeId) -> Result<()> {
        transaction.put(tree, VERSION_KEY, &self.0.to_le_bytes())
    }

    pub(crate) async fn take(transaction: &mut Transaction, tree: TreeId) -> Result<Option<Self>> {
        let version = read_number(transaction, tree, VERSION_KEY).await?;
        version.map(|it| transaction.delete(tree, VERSION_KEY).map(|()| Self(it))).transpose()
    }
}

fn setting_key(node: NodeId) -> [u8; 3] {
    let [high, low] = node.0.to_be_bytes();
    [SETTING_PREFIX, high, low]
}

pub(crate) async fn last_setting(
    transaction: &mut Transaction,
    tree: TreeId,
    node: NodeId,
) -> Result<Option<u64>> {
    read_number(transaction, tree, &setting_key(node)).await
}

pub(crate) fn note_setting(
    transaction: &mut Transaction,
    tree: TreeId,
    (node, number): (NodeId, u64),
) -> Result<()> {
    transaction.put(tree, &setting_key(node), &number.to_le_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::place::tests::counting;

    #[test]
    fn golden_bytes() {
        let decode = |row| Place::decode(&counting(1, 1, 999), row);
        let due = |last| Place { last, is_called: false };
        let rows: [(_, &[u8]); _] = [
            (Place::after(258), &[2, 1, 0, 0, 0, 0, 0, 0]),
            (due(7), &[7, 0, 0, 0, 0, 0, 0, 0, 0]),
        ];
        for (place, row) in rows {
            assert_eq!((place.encode(), decode(Some(row))), (row.to_vec(), Ok(place)));
        }
        assert_eq!([decode(None), decode(Some(&[0; 8]))], [Ok(due(1)), Ok(due(1))]);
        assert_eq!(decode(Some(&[1, 2, 3])), Err(damaged()));
        assert_eq!(setting_key(NodeId(258)), [2, 1, 2]);
    }

    #[test]
    fn fuzz_places() {
        conclave_simulator::fuzz(
            "places of sequences",
            &[&[0; 8], &[0; 9], &i64::MAX.to_le_bytes()],
            |input| {
                _ = Place::decode(&counting(i64::MAX, i64::MIN, i64::MAX), Some(input));
                Place::decode(&counting(1, 1, 999), Some(input)).ok().map(Place::encode)
            },
        );
    }
}
