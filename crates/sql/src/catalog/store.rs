//! How the catalog lies in the root tree.
//!
//! | key | value |
//! |---|---|
//! | `0` | the format, one byte; the schema version, 8 bytes. Absent in a new database |
//! | `1`, an [`ObjectKey`] | an [`Object`] |

use std::collections::BTreeMap;
use std::sync::Arc;

use conclave_transaction::{Cursor, Direction, Intent, Transaction, TreeId};
use conclave_types::codec;

use super::{Catalog, Object, ObjectKey, SchemaVersion};
use crate::stop::{Flow, error, fail};

const FORMAT: u8 = 2;
const VERSION_KEY: &[u8] = &[0];
const OBJECT_PREFIX: u8 = 1;

pub(crate) async fn read_version(transaction: &mut Transaction) -> Flow<SchemaVersion> {
    match transaction.get(TreeId::ROOT, VERSION_KEY, Intent::Read).await? {
        None => Ok(SchemaVersion::default()),
        Some([FORMAT, version @ ..]) if version.len() == size_of::<u64>() => {
            Ok(SchemaVersion(u64::from_le_bytes(version.try_into().expect("8 bytes"))))
        }
        Some([format, ..]) if *format != FORMAT => fail!(
            DATA_CORRUPTED,
            "the catalog has format {format}, and this program knows only format {FORMAT}"
        ),
        Some(_) => fail!(DATA_CORRUPTED, "the catalog's version is damaged"),
    }
}

impl Catalog {
    /// Reads the catalog of `version`, which the transaction has just read. The two are known to
    /// belong together only once it has been confirmed, so that is done here.
    pub async fn load(transaction: &mut Transaction, version: SchemaVersion) -> Flow<Self> {
        let mut objects = BTreeMap::new();
        let mut cursor =
            Cursor::prefix(TreeId::ROOT, &[OBJECT_PREFIX], Direction::Forward, Intent::Read);
        loop {
            let rows = transaction.scan(&mut cursor, 256).await?;
            if rows.is_empty() {
                break;
            }
            for (_, value) in rows.iter() {
                let mut object: Object = codec::decode(value)
                    .map_err(|cause| error!(DATA_CORRUPTED, "bad catalog entry: {cause}"))?;
                prepare(&mut object)?;
                objects.insert(object.key(), object);
            }
        }
        transaction.confirm().await?;
        Ok(Self::new(version, false, objects))
    }
}

/// Replaces, adds or removes one object, and returns the catalog that results.
pub(crate) async fn write_change(
    transaction: &mut Transaction,
    catalog: &Catalog,
    key: ObjectKey,
    mut object: Option<Object>,
) -> Flow<Catalog> {
    let mut stored_key = vec![OBJECT_PREFIX];
    codec::encode_into(&key, &mut stored_key);
    transaction.get(TreeId::ROOT, &stored_key, Intent::Write).await?;
    match &mut object {
        Some(object) => {
            prepare(object)?;
            transaction.put(TreeId::ROOT, &stored_key, &codec::encode(object))?;
        }
        None => transaction.delete(TreeId::ROOT, &stored_key)?,
    }
    let changed = catalog.changed(key, object);
    let version = [&[FORMAT][..], &changed.version.0.to_le_bytes()].concat();
    transaction.put(TreeId::ROOT, VERSION_KEY, &version)?;
    Ok(changed)
}

fn prepare(object: &mut Object) -> Flow<()> {
    if let Object::Table(table) = object {
        Arc::make_mut(table).bind_checks()?;
    }
    Ok(())
}
