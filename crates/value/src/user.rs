//! The types that users define: enums, composite types, and the row types of tables.
//!
//! A definition is interned for the life of the process, so that [`Type`] stays a small `Copy`
//! value and this crate needs no catalog. Only a change of schema makes a new one.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock};

use serde::{Deserialize, Serialize};

use crate::{DeclaredType, Result, SqlError, SqlState, Text, Type, Value};

/// Two are equal if they are versions of one type.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UserType {
    /// That of its array is the next.
    pub oid: u32,
    pub name: String,
    pub shape: Shape,
    /// Gives [`Type::Array`] something to point to.
    #[serde(skip)]
    itself: OnceLock<Type>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Shape {
    /// In their order.
    Enum(Vec<Arc<Labeled>>),
    Row(Vec<(Text, DeclaredType)>),
}

/// A number that is shown as a name: an enum's value with its rank, or an object's identifier.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Labeled {
    pub number: i64,
    pub label: Text,
}

impl Labeled {
    /// The number that sorts among signed ones as `unsigned` does among its own kind.
    pub(crate) fn rank_of(unsigned: u64) -> i64 {
        unsigned.cast_signed() ^ i64::MIN
    }

    pub(crate) fn unsigned_of(rank: i64) -> u64 {
        (rank ^ i64::MIN).cast_unsigned()
    }
}

static INTERNED: Mutex<BTreeMap<(u32, String), Vec<&'static UserType>>> =
    Mutex::new(BTreeMap::new());
static INTERNED_BYTES: AtomicUsize = AtomicUsize::new(0);

impl UserType {
    /// Roughly what all the definitions take that this process has met. It is never given back.
    pub fn interned_bytes() -> usize {
        INTERNED_BYTES.load(Relaxed)
    }

    /// Roughly.
    pub fn memory_bytes(&self) -> usize {
        const PART_BYTES: usize = 128;
        let parts = match &self.shape {
            Shape::Enum(labels) => labels.len(),
            Shape::Row(fields) => fields.len(),
        };
        (parts + 3) * PART_BYTES
    }

    pub fn new(oid: u32, name: impl Into<String>, shape: Shape) -> Self {
        Self { oid, name: name.into(), shape, itself: OnceLock::new() }
    }

    pub fn intern(self) -> Type {
        self.intern_at_cost(|_| {})
    }

    /// `pay` is given its bytes, if it is new.
    pub fn intern_at_cost(self, pay: impl FnOnce(usize)) -> Type {
        let mut interned = INTERNED.lock().expect("nothing panics under this lock");
        let versions = interned.entry((self.oid, self.name.clone())).or_default();
        let known = versions.iter().copied().find(|known| known.shape.is_same(&self.shape));
        Type::User(known.unwrap_or_else(|| {
            let new = &*Box::leak(Box::new(Self { itself: OnceLock::new(), ..self }));
            INTERNED_BYTES.fetch_add(new.memory_bytes(), Relaxed);
            pay(new.memory_bytes());
            versions.push(new);
            new
        }))
    }

    /// The row types of built-in functions all have the identifier of `record`, so only their fields
    /// tell them apart.
    fn identity(&self) -> (u32, impl Iterator<Item = (&Text, Type)>) {
        let fields = match &self.shape {
            Shape::Row(fields) if self.oid == Type::Record.oid() => &fields[..],
            _ => &[],
        };
        (self.oid, fields.iter().map(|(name, declared)| (name, declared.base)))
    }

    pub fn array_oid(&self) -> u32 {
        self.oid.wrapping_add(1)
    }

    pub(crate) fn array(&'static self) -> Type {
        Type::Array(self.itself.get_or_init(|| Type::User(self)))
    }
}

impl Shape {
    /// Unlike equality, this tells the versions of a field's type apart.
    fn is_same(&self, other: &Self) -> bool {
        let (Self::Row(own), Self::Row(others)) = (self, other) else { return self == other };
        own == others && own.iter().zip(others).all(|(a, b)| a.1.base.is_same_version(b.1.base))
    }
}

impl Type {
    /// The user's type that this is, or is an array of.
    pub fn user(self) -> Option<&'static UserType> {
        if let Self::User(user) = self.element().unwrap_or(self) { Some(user) } else { None }
    }

    pub fn is_same_version(self, other: Self) -> bool {
        self == other && self.user().map(std::ptr::from_ref) == other.user().map(std::ptr::from_ref)
    }

    pub fn labels(self) -> Option<&'static [Arc<Labeled>]> {
        match self {
            Self::User(UserType { shape: Shape::Enum(labels), .. }) => Some(labels),
            _ => None,
        }
    }

    pub fn fields(self) -> Option<&'static [(Text, DeclaredType)]> {
        match self {
            Self::User(UserType { shape: Shape::Row(fields), .. }) => Some(fields),
            _ => None,
        }
    }
}

pub(crate) fn enum_value(target: Type, text: &str) -> Result<Value> {
    let found = target.labels().unwrap_or_default().iter().find(|it| it.label == text);
    found.cloned().map(Value::Labeled).ok_or_else(|| {
        let message = format!("invalid input value for enum {target}: \"{text}\"");
        SqlError::new(SqlState::INVALID_TEXT_REPRESENTATION, message)
    })
}

impl PartialEq for UserType {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for UserType {}

impl Ord for UserType {
    fn cmp(&self, other: &Self) -> Ordering {
        let ((oid, fields), (other_oid, other_fields)) = (self.identity(), other.identity());
        oid.cmp(&other_oid).then_with(|| fields.cmp(other_fields))
    }
}

impl PartialOrd for UserType {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for UserType {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.oid.hash(hasher);
    }
}
