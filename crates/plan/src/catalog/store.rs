//! How the catalog lies in the root tree.
//!
//! | key | value |
//! |---|---|
//! | `0` | the format, one byte; the schema version, 8 bytes; the last oid that has been reserved, 4. Absent in a new database |
//! | `1`, an [`ObjectKey`] | an [`Object`], and any [`Extension`]s |
//! | `2`, a schema version, big-endian | the [`ObjectKey`] that changed in it. The latest [`LOGGED_CHANGES`] are kept |
//! | `3`, … | an advisory lock, which is no part of the catalog |
//! | `4`, an [`ObjectKey`] | a table lock or an announcement |
//! | `9`, … | when a table was last locked, which is none either |
//! | `10`, … | when a bulk transaction that came before its commit last changed what a name means, which is none either |
//! | `15`, … | the queue of `NOTIFY`, which is none either |
//! | `12`, … and `13`, … | a replication slot, which is none either |
//!
//! Any other format is refused. The encoding is positional, so an object can never gain a field: add a
//! variant, a row of another kind, or an [`Extension`].

use std::collections::BTreeSet;
use std::sync::Arc;

use conclave_transaction::{Cursor, Direction, Intent, RowMap, Transaction, TreeId};
use conclave_types::{Level, codec};
use conclave_value::Reading;

use super::vintage::reading_at;
use super::{
    Catalog, Contents, Edit, Object, ObjectKey, Oid, Retention, SchemaVersion, TableLock, Topic,
    Versions, Vintage,
};
use crate::stop::{Flow, Stop, error, fail};

/// In 7, stored text gave a built-in function the schema of a user's function of the same name.
const FORMAT: u8 = 8;
pub const VERSION_KEY: &[u8] = &[0];
const OBJECT_PREFIX: u8 = 1;
const CHANGE_PREFIX: u8 = 2;
const TRANSIENT_PREFIX: u8 = 4;
/// Where release 0.1 has left the table locks of instances that died. They are void, and are never decoded.
const VOID_TABLE_LOCKS: &[u8] = &[OBJECT_PREFIX, 3];
/// An instance that is further behind reads the whole catalog.
const LOGGED_CHANGES: u64 = 1 << 14;
const BATCH_ROWS: usize = 256;
/// Of one that is written. Any that is stored can be read.
const OBJECT_BYTES_MAX: usize = 32 << 20;

pub fn object_key(key: &ObjectKey) -> Vec<u8> {
    let mut stored = vec![if key.is_transient() { TRANSIENT_PREFIX } else { OBJECT_PREFIX }];
    codec::encode_into(key, &mut stored);
    stored
}

/// The token of the table lock on the feed that has this key in the root tree, if it is the key of one.
pub fn feed_hold_with_key(key: &[u8]) -> Option<u64> {
    match codec::decode(key.strip_prefix(&[TRANSIENT_PREFIX])?) {
        Ok(ObjectKey::TableLock(super::TableLockTarget::Feed(token))) => Some(token),
        _ => None,
    }
}

fn change_key(version: u64) -> Vec<u8> {
    [&[CHANGE_PREFIX][..], &version.to_be_bytes()].concat()
}

fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Flow<T> {
    codec::decode(bytes).map_err(bad_entry)
}

fn bad_entry(cause: impl std::fmt::Display) -> Stop {
    error!(DATA_CORRUPTED, "bad catalog entry: {cause}").into()
}

/// What only some objects have.
#[derive(serde::Serialize, serde::Deserialize)]
enum Extension {
    Retention(Retention),
    Publishing(super::Publishing),
    CanReplicate,
    RowSecurity,
    Aggregate(super::AggregateDefinition),
    /// For each index.
    Included(Vec<Vec<usize>>),
    Vintage(Level),
    /// For each index, from level 6 on.
    EqualNulls(Vec<bool>),
    /// From level 6 on, like the next two.
    RoleDetails(super::RoleDetails),
    ColumnGrants(std::collections::BTreeMap<usize, super::Grants>),
    Author(String),
}

fn encode_object(object: &Object) -> Vec<u8> {
    let extensions = match object {
        Object::Table(table) => {
            let publishing = Some(table.publishing.clone()).filter(|it| *it != Default::default());
            let included = Vec::from_iter(table.indexes.iter().map(|it| it.included.clone()));
            let equal_nulls = Vec::from_iter(table.indexes.iter().map(|it| it.has_equal_nulls));
            vec![
                table.retention.map(Extension::Retention),
                publishing.map(Extension::Publishing),
                table.has_row_security.then_some(Extension::RowSecurity),
                included.iter().any(|it| !it.is_empty()).then_some(Extension::Included(included)),
                equal_nulls.contains(&true).then_some(Extension::EqualNulls(equal_nulls)),
                table
                    .grants
                    .has_columns()
                    .then(|| Extension::ColumnGrants(table.grants.columns.clone())),
            ]
        }
        Object::Role(role) => {
            let details = Some(role.details.clone()).filter(|it| *it != Default::default());
            vec![
                role.can_replicate.then_some(Extension::CanReplicate),
                details.map(Extension::RoleDetails),
            ]
        }
        Object::Comment(comment) => vec![comment.author.clone().map(Extension::Author)],
        Object::Routine(routine) => {
            let level = if let Vintage::Stored(it) = routine.vintage { Some(it) } else { None };
            vec![routine.aggregate.clone().map(Extension::Aggregate), level.map(Extension::Vintage)]
        }
        _ => Vec::new(),
    };
    let mut bytes = codec::encode(object);
    extensions.iter().flatten().for_each(|it| codec::encode_into(it, &mut bytes));
    bytes
}

fn decode_object(bytes: &[u8], reading: Reading) -> Flow<Object> {
    let (mut object, mut rest) = codec::decode_prefix(bytes).map_err(bad_entry)?;
    while !rest.is_empty() {
        let extension;
        (extension, rest) = codec::decode_prefix(rest).map_err(bad_entry)?;
        match (&mut object, extension) {
            (Object::Table(table), Extension::Retention(retention)) => {
                Arc::make_mut(table).retention = Some(retention);
                table.validate_retention()?;
            }
            (Object::Table(table), Extension::Publishing(it)) => {
                Arc::make_mut(table).publishing = it
            }
            (Object::Role(role), Extension::CanReplicate) => {
                Arc::make_mut(role).can_replicate = true
            }
            (Object::Table(table), Extension::Included(all)) => Arc::make_mut(table)
                .indexes
                .iter_mut()
                .zip(all)
                .for_each(|(index, it)| index.included = it),
            (Object::Table(table), Extension::EqualNulls(all)) => {
                let indexes = Arc::make_mut(table).indexes.iter_mut();
                indexes.zip(all).for_each(|(index, it)| index.has_equal_nulls = it)
            }
            (Object::Table(table), Extension::RowSecurity) => {
                Arc::make_mut(table).has_row_security = true
            }
            (Object::Routine(routine), Extension::Aggregate(it)) => {
                Arc::make_mut(routine).aggregate = Some(it)
            }
            (Object::Routine(routine), Extension::Vintage(it)) => {
                Arc::make_mut(routine).vintage = Vintage::Stored(it)
            }
            (Object::Role(role), Extension::RoleDetails(it)) => Arc::make_mut(role).details = it,
            (Object::Table(table), Extension::ColumnGrants(it)) => {
                Arc::make_mut(table).grants.columns = it
            }
            (Object::Comment(comment), Extension::Author(it)) => {
                Arc::make_mut(comment).author = Some(it)
            }
            _ => return Err(bad_entry("it is too long")),
        }
    }
    object.assume_reading(reading);
    prepare(&mut object).map(|()| object)
}

/// What the meaning of an object depends on, besides its bytes.
#[derive(Clone, Copy)]
struct Levels {
    present: Level,
    upgraded_from: Option<Level>,
}

impl Levels {
    fn of(transaction: &Transaction) -> Self {
        Self { present: transaction.level(), upgraded_from: transaction.upgraded_from() }
    }
}

fn load_object(bytes: &[u8], levels: Levels) -> Flow<Object> {
    let mut object = decode_object(bytes, reading_at(levels.present))?;
    object.assume_vintage(levels.upgraded_from);
    Ok(object)
}

pub async fn read_version(transaction: &mut Transaction) -> Flow<SchemaVersion> {
    decode_version(transaction.get(TreeId::ROOT, VERSION_KEY, Intent::Read).await?)
}

fn decode_last_oid(row: Option<&[u8]>) -> Oid {
    row.and_then(<[u8]>::last_chunk).map_or(0, |it| Oid::from_le_bytes(*it))
}

#[inline]
pub fn decode_version(row: Option<&[u8]>) -> Flow<SchemaVersion> {
    match row {
        None => Ok(SchemaVersion::default()),
        Some([FORMAT, rest @ ..])
            if let Some((version, [_, _, _, _])) = rest.split_first_chunk() =>
        {
            Ok(SchemaVersion(u64::from_le_bytes(*version)))
        }
        Some([format, ..]) if *format != FORMAT => fail!(
            DATA_CORRUPTED,
            "the catalog has format {format}, and this program knows only format {FORMAT}"
        ),
        Some(_) => fail!(DATA_CORRUPTED, "the catalog's version is damaged"),
    }
}

/// The table lock on the table whose rows are in `tree`, as the transaction sees it.
pub async fn read_table_lock(
    transaction: &mut Transaction,
    tree: TreeId,
) -> Flow<Option<TableLock>> {
    let key = object_key(&ObjectKey::TableLock(tree.into()));
    match transaction.get(TreeId::ROOT, &key, Intent::Read).await?.map(decode).transpose()? {
        Some(Object::TableLock(table_lock)) => Ok(Some(table_lock)),
        _ => Ok(None),
    }
}

impl Catalog {
    /// What an instance would load from a root tree with these `rows`.
    pub fn of_rows(rows: &RowMap) -> Flow<Self> {
        let (head, mut catalog) = (rows.get(VERSION_KEY).map(Vec::as_slice), Self::default());
        catalog.version = decode_version(head)?;
        let contents = Arc::make_mut(&mut catalog.contents);
        let levels = Levels { present: Level::OLDEST, upgraded_from: None };
        contents.reading = reading_at(levels.present);
        for prefix in [OBJECT_PREFIX, TRANSIENT_PREFIX] {
            let mut objects = rows.range(vec![prefix]..vec![prefix + 1]);
            objects.try_for_each(|(key, value)| add_row(contents, key, value, levels))?;
        }
        contents.spread_all_enums()?;
        contents.last_oid = decode_last_oid(head);
        Ok(catalog)
    }

    /// From this committed catalog, makes that of `version`, which the transaction has just read.
    /// What is read is known to belong together only once it has been confirmed, so that is done here.
    pub async fn catch_up(
        &self,
        transaction: &mut Transaction,
        version: SchemaVersion,
    ) -> Flow<Self> {
        let is_logged = self.version > SchemaVersion::default()
            && !self.is_private
            && version.0.checked_sub(self.version.0).is_some_and(|gap| gap <= LOGGED_CHANGES);
        let mut contents = match is_logged {
            true => self.read_changes(transaction, version).await?,
            false => {
                Contents { versions: Versions::all_at(version), ..read_all(transaction).await? }
            }
        };
        let head = transaction.get(TreeId::ROOT, VERSION_KEY, Intent::Read).await?;
        contents.last_oid = decode_last_oid(head);
        contents.reading = reading_at(transaction.level());
        transaction.confirm().await?;
        Ok(Self {
            version,
            is_private: false,
            path: None,
            changes: Default::default(),
            changed_names: Default::default(),
            contents: Arc::new(contents),
            topics: None,
            witness: None,
            lookups: None,
            uncommitted: None,
            absences: None,
        })
    }

    async fn read_changes(
        &self,
        transaction: &mut Transaction,
        version: SchemaVersion,
    ) -> Flow<Contents> {
        let [low, high] = [self.version, version].map(|version| change_key(version.next().0));
        let cursor = Cursor::new(TreeId::ROOT, &low, Some(&high), Direction::Forward, Intent::Read);
        let (mut changed, mut contents) = (BTreeSet::new(), Contents::clone(&self.contents));
        scan(transaction, cursor, |_, value| decode(value).map(|key| _ = changed.insert(key)))
            .await?;
        let (mut changes, levels) = (Vec::new(), Levels::of(transaction));
        for key in changed {
            let value = transaction.get(TreeId::ROOT, &object_key(&key), Intent::Read).await?;
            changes.push((key, value.map(|it| load_object(it, levels)).transpose()?));
        }
        let outcome = contents.advance(version, changes, reading_at(levels.present));
        unless_torn(transaction, outcome).await.map(|()| contents)
    }
}

async fn read_all(transaction: &mut Transaction) -> Flow<Contents> {
    let (mut contents, levels) = (Contents::default(), Levels::of(transaction));
    for prefix in [OBJECT_PREFIX, TRANSIENT_PREFIX] {
        let cursor = Cursor::prefix(TreeId::ROOT, &[prefix], Direction::Forward, Intent::Read);
        scan(transaction, cursor, |key, value| add_row(&mut contents, key, value, levels)).await?;
    }
    let outcome = contents.spread_all_enums();
    unless_torn(transaction, outcome).await.map(|()| contents)
}

/// Objects that were read at different instants may not fit together, which is only a conflict.
async fn unless_torn(transaction: &mut Transaction, outcome: Flow<()>) -> Flow<()> {
    if outcome.is_err() {
        transaction.confirm().await?;
    }
    outcome
}

fn add_row(contents: &mut Contents, key: &[u8], value: &[u8], levels: Levels) -> Flow<()> {
    match key.starts_with(VOID_TABLE_LOCKS) {
        true => Ok(()),
        false => load_object(value, levels).map(|it| contents.set(it.key(), Some(it))),
    }
}

async fn scan(
    transaction: &mut Transaction,
    mut cursor: Cursor,
    mut take: impl FnMut(&[u8], &[u8]) -> Flow<()>,
) -> Flow<()> {
    loop {
        let rows = transaction.scan(&mut cursor, BATCH_ROWS).await?;
        if rows.is_empty() {
            return Ok(());
        }
        rows.iter().try_for_each(|(key, value)| take(key, value))?;
    }
}

/// Makes one change, numbers it after those of `catalog`, and returns the catalog that results. That must be the latest
/// that the transaction has read or made.
pub async fn write_change(
    transaction: &mut Transaction,
    catalog: &Catalog,
    edit: Edit,
) -> Flow<Catalog> {
    // Nothing may come between: not even a table lock.
    catalog.note_any_change();
    let key = edit.key();
    let changed = write_object(transaction, catalog, edit, &[]).await?;
    write_numbering(transaction, (catalog.version, changed.contents.last_oid), &[key])?;
    Ok(changed)
}

/// The same without numbering it, so [`number_changes`] must precede the commit. What the object lacks of identifiers
/// it gets from those that are `free`.
pub async fn write_object(
    transaction: &mut Transaction,
    catalog: &Catalog,
    mut edit: Edit,
    free: &[Oid],
) -> Flow<Catalog> {
    if let Edit::Put(object) = &mut edit {
        // A type is encoded whole at each use, so a short text can stand for gigabytes.
        if codec::length_within(object, OBJECT_BYTES_MAX).is_none() {
            fail!(PROGRAM_LIMIT_EXCEEDED, "the definition of {} is too large", object.title());
        }
        if let Object::Table(table) = object {
            catalog.settle_publishing(Arc::make_mut(table))?;
        }
        object.give_oids(free);
        object.store_vintage();
        if transaction.level() < Level::V0_6 && object.grants().is_some_and(|it| !it.is_dormant()) {
            object.grants_mut().into_iter().for_each(super::Grants::make_dormant);
        }
        prepare(object)?;
        catalog.note_footing(object);
        catalog.admit_at(transaction.level(), object)?;
    }
    catalog.admit(&edit)?;
    if let Edit::Put(Object::Table(table)) = &edit {
        catalog.admit_retention(table)?;
    }
    let key = edit.key();
    let object = match edit {
        Edit::Put(object) => Some(object),
        Edit::Remove(_) => None,
        Edit::Reserve(count) => return Ok(catalog.reserving(count)?),
    };
    if let Some(old) = catalog.object(&key) {
        catalog.note_topic(|| Topic::name(old.name()));
        catalog.note_own_oids(&old.oids());
    }
    let stored_key = object_key(&key);
    transaction.get(TreeId::ROOT, &stored_key, Intent::Write).await?;
    match &object {
        Some(object) => transaction.put(TreeId::ROOT, &stored_key, &encode_object(object))?,
        None => transaction.delete(TreeId::ROOT, &stored_key)?,
    }
    let mut changed = catalog.changed(key.clone(), object);
    if transaction.level() >= Level::V0_7 {
        changed.spread_enum(&key)?;
    }
    Ok(changed)
}

/// Numbers the changes of the objects with these `keys` after the version that the transaction rests on by now.
pub fn number_changes(transaction: &mut Transaction, keys: &[ObjectKey]) -> Flow<()> {
    let head = transaction.value_read(TreeId::ROOT, VERSION_KEY);
    let head = head.expect("invariant 3: every transaction reads the schema version");
    let (version, last_oid) = (decode_version(head)?, decode_last_oid(head));
    write_numbering(transaction, (version, last_oid), keys)
}

pub fn is_key_of_object(key: &[u8]) -> bool {
    key.first() == Some(&OBJECT_PREFIX)
}

/// Whether [`number_changes`] may have written this key of the root tree.
pub fn is_key_of_numbering(key: &[u8]) -> bool {
    key == VERSION_KEY || key.first() == Some(&CHANGE_PREFIX)
}

fn write_numbering(
    transaction: &mut Transaction,
    (SchemaVersion(mut number), last_oid): (SchemaVersion, Oid),
    keys: &[ObjectKey],
) -> Flow<()> {
    for key in keys {
        number += 1;
        transaction.put(TreeId::ROOT, &change_key(number), &codec::encode(key))?;
        if number > LOGGED_CHANGES {
            transaction.delete(TreeId::ROOT, &change_key(number - LOGGED_CHANGES))?;
        }
    }
    let head = [&[FORMAT][..], &number.to_le_bytes(), &last_oid.to_le_bytes()].concat();
    Ok(transaction.put(TreeId::ROOT, VERSION_KEY, &head)?)
}

pub(super) fn prepare(object: &mut Object) -> Flow<()> {
    match object {
        Object::Table(table) => {
            let table = Arc::make_mut(table);
            table.forget_dropped_parts();
            table.bind_formulas()?
        }
        Object::Domain(domain) => Arc::make_mut(domain).bind_formulas()?,
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use conclave_value::{Context, Type};

    use super::*;
    use crate::catalog::{
        Absence, Check, Column, Domain, Exclusion, Grants, Holder, Schema, Table, TableLockTarget,
    };

    fn schema() -> Vec<u8> {
        let schema =
            Schema { oid: 4, name: "ledger".into(), grants: Grants::default(), host: None };
        codec::encode(&Object::Schema(Arc::new(schema)))
    }

    fn aged_table() -> Object {
        let mut table = Table::new("paid".into(), Default::default());
        let (name, declared) = ("day".into(), Type::Date.into());
        let missing = conclave_value::Value::Null;
        table.columns.push(Column {
            oid: 0,
            name,
            declared,
            not_null: true,
            default: None,
            missing,
            is_dropped: false,
        });
        table.retention = Some(Retention { column: 0, horizon: conclave_transaction::RowAge(258) });
        Object::Table(Arc::new(table))
    }

    #[test]
    fn golden_bytes_of_a_retention() {
        let stored = [&codec::encode(&aged_table())[..], b"\0\0\x84\x04"].concat();
        assert_eq!(encode_object(&aged_table()), stored);
        let Ok(Object::Table(table)) = decode_object(&stored, Reading::Current) else {
            panic!("it is no table")
        };
        assert_eq!(table.horizon(), Some(conclave_transaction::RowAge(258)));
    }

    fn objects_of_the_feed() -> [Object; 3] {
        use crate::catalog::{Publication, Publishing, Role};
        let (name, actions) = ("p".to_owned(), vec![crate::replication::Action::Delete]);
        let publication = Arc::new(Publication { oid: 8, name, is_for_all_tables: true, actions });
        let mut table = Table::new("t".into(), Default::default());
        table.publishing = Publishing {
            has_full_identity: true,
            publications: vec![publication.clone()],
            retires_silently: false,
        };
        let role = Role { can_replicate: true, ..codec::decode(b"\x04\x01r\x01\0\0\0").unwrap() };
        [Object::Publication(publication), Object::Table(table.into()), Object::Role(role.into())]
    }

    #[test]
    fn golden_bytes_of_row_security_and_aggregates() {
        let (step, state, initial) =
            ("f".to_owned(), conclave_value::Type::Bool, Some("t".to_owned()));
        let aggregate = Extension::Aggregate(crate::catalog::AggregateDefinition {
            step,
            finish: None,
            state,
            initial,
        });
        assert_eq!(codec::encode(&Extension::RowSecurity), b"\x03");
        assert_eq!(
            codec::encode(&aggregate),
            [b"\x04\x01f\0", &codec::encode(&state)[..], b"\x01\x01t"].concat()
        );
    }

    #[test]
    fn golden_bytes_of_a_vintage() {
        assert_eq!(codec::encode(&Extension::Vintage(Level::V0_3)), b"\x06\x03");
    }

    #[test]
    fn golden_bytes_of_equal_nulls() {
        assert_eq!(codec::encode(&Extension::EqualNulls(vec![false, true])), b"\x07\x02\0\x01");
    }

    #[test]
    fn golden_bytes_of_owners_groups_and_columns() {
        use conclave_syntax::ast::Privilege;

        use crate::catalog::{Acl, Class, RoleDetails, Securable};
        let on = Securable::Future { owner: 8, schema: None, class: Class::Schema };
        let acl = Object::Acl(Acl::initial(on, Some("r")).into());
        assert_eq!(object_key(&acl.key()), b"\x01\x0a\x03\x08\0\x03");
        assert_eq!(encode_object(&acl), b"\x0f\0\x03\x08\0\x03\x01\x01r\xc0\xd4\x03");
        let (groups, names) = ([("g".to_owned(), true)].into(), BTreeSet::from(["g".to_owned()]));
        let details = RoleDetails {
            is_recent: true,
            valid_until: Some(1),
            inherits_nothing: false,
            groups,
            all_groups: names.clone(),
            inherited: names,
        };
        let stored = b"\x08\x01\x01\x02\0\x01\x01g\x01\x01\x01g\x01\x01g";
        assert_eq!(codec::encode(&Extension::RoleDetails(details)), stored);
        let mut grants = Grants::default();
        grants.set_on_column(2, "r", Privilege::Update, true);
        assert_eq!(codec::encode(&grants), b"\0");
        assert_eq!(
            codec::encode(&Extension::ColumnGrants(grants.columns)),
            b"\x09\x01\x02\x01\x01r\x04"
        );
        assert_eq!(codec::encode(&Extension::Author("r".into())), b"\x0a\x01r");
    }

    #[test]
    fn golden_bytes_of_a_created_extension() {
        let created = crate::catalog::CreatedExtension { name: "e".into(), schema: "s".into() };
        let object = Object::Extension(created.into());
        assert_eq!(object_key(&object.key()), b"\x01\x09\x01e");
        assert_eq!(encode_object(&object), b"\x0e\x01e\x01s");
    }

    #[test]
    fn golden_bytes_of_publishing() {
        let [publication, table, role] = &objects_of_the_feed();
        assert_eq!(object_key(&publication.key()), b"\x01\x08\x01p");
        assert_eq!(encode_object(publication), b"\x0d\x08\x01p\x01\x01\x02");
        assert_eq!(
            encode_object(table),
            [&codec::encode(table)[..], b"\x01\x01\x01\x08\x01p\x01\x01\x02\0"].concat()
        );
        assert_eq!(encode_object(role), b"\x04\x04\x01r\x01\0\0\0\x02");
        for stored in [publication, table, role].map(encode_object) {
            assert_eq!(
                decode_object(&stored, Reading::Current).ok().map(|it| encode_object(&it)),
                Some(stored)
            );
        }
    }

    #[test]
    fn holds_have_their_stored_bytes() {
        let holder = Holder { member: codec::decode(&[1, 2]).unwrap(), token: 9, is_role: true };
        let targets = [
            (TableLockTarget::Table(TreeId::ROOT), &[0, 3, 0][..]),
            (TableLockTarget::Name(Absence(7)), &[1, 7]),
            (TableLockTarget::Backup, &[2]),
            (TableLockTarget::Feed(9), &[4, 9]),
        ];
        for (target, bytes) in targets {
            let table_lock =
                Object::TableLock(TableLock { target, holder, excludes: Exclusion::Readers });
            assert_eq!(object_key(&table_lock.key()), [&[4, 3], bytes].concat());
            assert_eq!(codec::encode(&table_lock), [&[5], bytes, &[1, 2, 9, 1, 2]].concat());
        }
    }

    #[test]
    fn locked_rows_have_their_stored_bytes() {
        let holder = Holder { member: codec::decode(&[1, 2]).unwrap(), token: 9, is_role: true };
        let (table, key) = (TreeId::ROOT, b"k"[..].into());
        let keys =
            conclave_transaction::LockedKeys { named: [(table, key)].into(), gaps: [table].into() };
        let rows =
            Object::LockedRows(crate::catalog::LockedRows { table, holder, keys: keys.into() });
        assert_eq!(object_key(&rows.key()), [4, 11, 3, 0]);
        assert_eq!(codec::encode(&rows), [16, 3, 0, 1, 2, 9, 1, 1, 3, 0, 1, b'k', 1, 3, 0]);
    }

    #[test]
    fn fuzz_objects() {
        let (name, over) = ("amount".to_owned(), Type::Numeric.into());
        let mut domain =
            Domain { oid: 8, name, over, not_null: true, default: None, checks: Vec::new() };
        let condition = domain.formula("value >= 0", &Context::default()).unwrap();
        domain.checks.push(Check { oid: 12, name: "sign".into(), condition, is_unproven: false });
        let domain = codec::encode(&Object::Domain(Arc::new(domain)));
        let [publication, table, role] = objects_of_the_feed().map(|it| encode_object(&it));
        conclave_simulator::fuzz(
            "objects of the catalog",
            &[&schema(), &domain, &encode_object(&aged_table()), &publication, &table, &role],
            |input| {
                decode_object(input, Reading::Current).ok().map(|object| encode_object(&object))
            },
        );
    }
}
