//! From format 2 of the SQL catalog to format 6, which gave objects their oids and many more fields.
//!
//! The structs are format 2. Format 6 is written as tuples, which have the same encoding as structs.

use std::collections::BTreeMap;

use conclave_backup::Result;
use conclave_transaction::RowMap;
use conclave_types::codec;
use conclave_value::Value;
use serde::{Deserialize, Serialize};

use super::{CATALOG_OF_4FAEE0D, OBJECT_PREFIX, VERSION_KEY, damaged};

const FORMAT: u8 = 2;
const LAST_SYSTEM_OID: u32 = 1 << 14;
const OID_STRIDE: u32 = 4;

/// Encodes as an empty list or map, `None`, `false`, or the first variant of an enum.
const NOTHING: u8 = 0;

type Tree = [u64; 2];
type Grants = BTreeMap<String, u16>;
type DeclaredType = (Type, Option<Modifier>);

#[derive(Deserialize)]
enum Object {
    Table(Table),
    View {
        name: String,
        text: String,
        columns: Vec<(String, String, DeclaredType)>,
        grants: Grants,
    },
    Sequence(Sequence),
    Routine(Routine),
    /// Its name, whether it can log in and is a superuser, its verifier and its limit of connections.
    Role((String, bool, bool, Option<String>, Option<u32>)),
    Hold {
        _tree: Tree,
        _member: (u16, u64),
        _token: u64,
    },
}

#[derive(Deserialize)]
struct Table {
    name: String,
    tree: Tree,
    columns: Vec<Column>,
    key: Vec<usize>,
    key_name: String,
    stored: Vec<usize>,
    indexes: Vec<Index>,
    checks: Vec<Check>,
    foreign_keys: Vec<ForeignKey>,
    grants: Grants,
}

#[derive(Serialize, Deserialize)]
struct Column {
    name: String,
    declared: DeclaredType,
    not_null: bool,
    default: Option<ColumnDefault>,
    missing: Value,
    is_dropped: bool,
}

#[derive(Serialize, Deserialize)]
enum ColumnDefault {
    Text(String),
    Serial { sequence: String },
    Identity { sequence: String, always: bool },
}

#[derive(Deserialize)]
struct Index {
    name: String,
    tree: Tree,
    columns: Vec<usize>,
    is_unique: bool,
    is_constraint: bool,
}

#[derive(Serialize, Deserialize)]
struct Check {
    name: String,
    text: String,
    columns: Vec<(String, usize)>,
}

#[derive(Serialize, Deserialize)]
struct ForeignKey {
    name: String,
    columns: Vec<usize>,
    parent: String,
    parent_columns: Vec<usize>,
    on_delete: u8,
    on_update: u8,
}

#[derive(Deserialize)]
struct Sequence {
    /// Its id, its name and its tree.
    head: (u64, String, Tree),
    numbers: Numbers,
    owner: Option<(String, usize)>,
    grants: Grants,
}

#[derive(Serialize, Deserialize)]
struct Numbers {
    start: i64,
    first: i128,
    increment: i64,
    minimum: i64,
    maximum: i64,
    cache: i64,
    cycle: bool,
}

#[derive(Deserialize)]
struct Routine {
    /// Its id, its name, and whether it is a procedure.
    head: (u64, String, bool),
    parameters: Vec<Parameter>,
    returns: Option<Type>,
    returns_set: bool,
    /// Whether it is plain SQL, its body, and whether it is strict and volatile.
    code: (bool, String, bool, bool),
    security_definer: bool,
    grants: Grants,
}

#[derive(Deserialize)]
struct Parameter {
    name: Option<String>,
    base: Type,
    is_input: bool,
    is_output: bool,
    default: Option<String>,
}

#[derive(Serialize, Deserialize)]
enum Modifier {
    Length(u32),
    Numeric { precision: u16, scale: i16 },
    Fraction(u8),
}

/// It is read as its place in the old list, and written as today.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "u8")]
struct Type(conclave_value::Type);

impl TryFrom<u8> for Type {
    type Error = &'static str;

    fn try_from(place: u8) -> Result<Self, Self::Error> {
        use conclave_value::Type::*;
        let scalars = [
            Unknown,
            Void,
            Bool,
            Int2,
            Int4,
            Int8,
            Numeric,
            Float8,
            Text,
            Varchar,
            Char,
            Bytea,
            Uuid,
            Date,
            Timestamp,
            TimestampTz,
            Interval,
        ];
        let arrays = [Int2, Int4, Int8, Numeric, Text, Varchar, Uuid, Date].map(|it| it.array());
        let mut all = scalars.into_iter().map(Some).chain(arrays);
        all.nth(place.into()).flatten().map(Self).ok_or("no such type")
    }
}

/// The keys stay as they are.
pub fn convert(rows: &mut RowMap) -> Result<()> {
    let version = match rows.get(VERSION_KEY).map(Vec::as_slice) {
        None => return Ok(()),
        Some([FORMAT, version @ ..]) => version.to_vec(),
        Some(_) => return Err(damaged("its catalog is older than the first release")),
    };
    let mut oids = Oids(LAST_SYSTEM_OID);
    for (key, value) in Vec::from_iter(rows.extract_if(.., |key, _| key[0] == OBJECT_PREFIX)) {
        let object = oids.encode(codec::decode(&value).map_err(damaged)?);
        rows.extend(object.map(|object| (key, object)));
    }
    let head = [&[CATALOG_OF_4FAEE0D][..], &version, &oids.0.to_le_bytes()];
    rows.insert(VERSION_KEY.into(), head.concat());
    Ok(())
}

/// Has the last that was given.
struct Oids(u32);

impl Oids {
    fn next(&mut self) -> u32 {
        self.next_if(true)
    }

    fn next_if(&mut self, is_needed: bool) -> u32 {
        self.0 += if is_needed { OID_STRIDE } else { 0 };
        if is_needed { self.0 } else { 0 }
    }

    /// Each begins with the number of its variant. A hold has ended with its instance.
    fn encode(&mut self, object: Object) -> Option<Vec<u8>> {
        let oid = self.next();
        Some(match object {
            Object::Table(table) => codec::encode(&(0_u8, oid, self.table(table))),
            Object::View { name, text, columns, grants } => {
                let uses = NOTHING;
                codec::encode(&(1_u8, oid, name, text, columns, uses, grants))
            }
            Object::Sequence(sequence) => codec::encode(&(2_u8, oid, sequence.convert())),
            Object::Routine(routine) => codec::encode(&(3_u8, oid, routine.convert())),
            Object::Role(role) => codec::encode(&(4_u8, oid, role)),
            Object::Hold { .. } => return None,
        })
    }

    fn table(&mut self, old: Table) -> impl Serialize + use<> {
        let [expressions, predicate, is_unproven, triggers, on_commit] = [NOTHING; 5];
        let (key_oid, deferral) = (self.next_if(!old.key.is_empty()), [NOTHING; 2]);
        let column = |it: Column| (self.next_if(it.default.is_some()), it);
        let columns = Vec::from_iter(old.columns.into_iter().map(column));
        let index = |Index { name, tree, columns, is_unique, is_constraint }| {
            let parts = (expressions, predicate, vec![""; columns.len()]);
            (self.next(), name, tree, columns, parts, is_unique, is_constraint)
        };
        let indexes = Vec::from_iter(old.indexes.into_iter().map(index));
        let checks =
            Vec::from_iter(old.checks.into_iter().map(|it| (self.next(), it, is_unproven)));
        let foreign_key = |it| (self.next(), it, deferral, is_unproven);
        let foreign_keys = Vec::from_iter(old.foreign_keys.into_iter().map(foreign_key));
        let rows = (old.name, old.tree, columns, old.key, old.key_name, key_oid, old.stored);
        (rows, indexes, checks, foreign_keys, triggers, old.grants, on_commit)
    }
}

impl Sequence {
    fn convert(self) -> impl Serialize {
        use conclave_value::Type::{Int2, Int4, Int8};
        // Only its limit shows which type it was made with.
        let Numbers { minimum, maximum, .. } = self.numbers;
        let has_limit = |limit: i64| maximum == limit && minimum >= -limit - 1;
        let narrow = [(i16::MAX.into(), Int2), (i32::MAX.into(), Int4)];
        let base = narrow.into_iter().find(|it| has_limit(it.0)).map_or(Int8, |it| it.1);
        (self.head, base, self.numbers, self.owner, self.grants)
    }
}

impl Routine {
    fn convert(self) -> impl Serialize {
        let Self { head, parameters, returns, returns_set, code, security_definer, grants } = self;
        let [is_variadic, immutable, search_path, domains] = [NOTHING; 4];
        let parameter = |Parameter { name, base, is_input, is_output, default }| {
            let is_column = returns_set && !is_input;
            (name, base, is_input, is_output, is_variadic, is_column, default)
        };
        let parameters = Vec::from_iter(parameters.into_iter().map(parameter));
        let rights = (security_definer, search_path, grants);
        (head, parameters, returns, returns_set, code, immutable, rights, domains)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fuzz_objects() {
        crate::fuzz_decoder::<Object>();
    }
}
