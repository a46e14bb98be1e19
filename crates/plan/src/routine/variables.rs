//! The variables that are in scope at a point of a routine.

use std::collections::BTreeSet;

use conclave_types::HashMap;
use conclave_value::{Collation, DeclaredType, Result, SqlError, Type, Value, fuel};
use parking_lot::Mutex;

use crate::bind;
use crate::plan::{Expression, Operation, Slot};
use crate::protocol::Field;
use crate::stop::{error, unsupported};

/// Every record has room for this many fields, so that no slot depends on the catalog.
const RECORD_WIDTH: usize = 64;

#[derive(Default)]
pub struct Variables {
    /// From the outermost block inwards.
    entries: Vec<Entry>,
    /// One for each slot in use.
    types: Vec<Type>,
    /// Where `$1`, `$2` and so on are.
    pub(super) numbered: Vec<Slot>,
    /// A name that is also a column's means the column, as in a routine written in SQL.
    pub yield_to_columns: bool,
    /// They are those of a trigger's `WHEN`, which an earlier release may have stored.
    pub(crate) are_of_condition: bool,
    /// They are those of a routine that release 0.5 may have stored.
    pub(crate) are_of_old_routine: bool,
    /// The records that the next instruction has been found to get with other fields than the text gives.
    pub(super) found: Vec<Record>,
    /// The records that the next instruction reads: their slots, and the shapes that it expects.
    pub(super) reads: Mutex<Vec<(Slot, i64)>>,
    /// The slots in all that the binder has been given for its statement or expression.
    named: Mutex<BTreeSet<Slot>>,
}

pub(super) struct Entry {
    name: String,
    /// The label of its block, or the name of the routine.
    label: Option<String>,
    kind: Kind,
}

#[derive(Clone)]
pub enum Kind {
    Scalar(Scalar),
    Record(Record),
    Cursor(super::cursors::Cursor),
}

#[derive(Clone, Copy)]
pub struct Scalar {
    pub slot: Slot,
    pub declared: DeclaredType,
    pub is_constant: bool,
    pub not_null: bool,
}

/// Its fields are typed when it is compiled, by the last assignment in the text. Its first slot
/// says which fields it really has when it runs. If those are others, the routine is compiled again
/// for them (`routine::reshape`). Every read checks that they are the ones it expects.
#[derive(Clone)]
pub struct Record {
    pub slot: Slot,
    pub fields: Vec<Field>,
    /// The number of these fields: see [`Shapes`].
    pub shape: i64,
}

/// Numbers the lists of fields that the records of one source have, from 1. It outlives a program,
/// because a running routine keeps its records when it is compiled again.
#[derive(Default)]
pub struct Shapes(Mutex<HashMap<Vec<ShapeField>, Numbered>>);

type Numbered = (i64, Vec<Field>);

/// A name, a type, and last whether that hides a domain. A row's type has versions that differ in their fields, so also its address.
type ShapeField = (String, DeclaredType, Option<usize>, bool);

impl Shapes {
    pub fn number(&self, fields: &[Field]) -> i64 {
        let describe = |Field { name, declared, hides_domain, .. }: &Field| {
            let row = declared.base.user().filter(|user| Type::User(user).is_row());
            (
                name.clone(),
                *declared,
                row.map(|user| std::ptr::from_ref(user).addr()),
                *hides_domain,
            )
        };
        let mut numbers = self.0.lock();
        let next = numbers.len() as i64 + 1;
        let entry = numbers.entry(fields.iter().map(describe).collect());
        entry.or_insert_with(|| (next, fields.to_vec())).0
    }

    pub fn count(&self) -> usize {
        self.0.lock().len()
    }

    pub fn fields(&self, shape: i64) -> Vec<Field> {
        let numbers = self.0.lock();
        numbers.values().find(|it| it.0 == shape).expect("it was given its number here").1.clone()
    }
}

impl Scalar {
    pub fn plain(slot: Slot, declared: impl Into<DeclaredType>) -> Self {
        Self { slot, declared: declared.into(), is_constant: false, not_null: false }
    }

    pub fn value(self) -> Expression {
        Expression::slot(self.slot, self.declared)
    }
}

pub(super) fn unassigned(record: &str) -> SqlError {
    error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "record \"{record}\" is not assigned yet")
}

impl Record {
    /// The name of the first field of one that was assigned a row as one value, which may be null. Only that field has a slot.
    /// If the row's type has no name, the others describe its fields.
    pub(super) const WHOLE: &str = "\0whole";

    fn held_row(&self) -> Option<Expression> {
        let first = self.fields.first().filter(|it| it.name == Self::WHOLE)?;
        Some(Expression::slot(self.slot + 1, first.declared))
    }

    /// Each field's name and value.
    fn values(&self) -> Result<Vec<(String, Expression)>> {
        let names = self.fields.iter().map(|it| it.name.clone());
        let Some(row) = self.held_row() else {
            return Ok(names.zip(self.scalars()?.into_iter().map(Scalar::value)).collect());
        };
        let select = |(at, it): (usize, &Field)| {
            (it.name.clone(), Expression::new(Operation::Field(at), vec![row.clone()], it.declared))
        };
        Ok(bind::fields(&row)
            .unwrap_or_else(|| self.fields[1..].iter().enumerate().map(select).collect()))
    }

    /// The same, for reading them one by one. As in PostgreSQL, a record that was assigned a null row has none.
    fn single_values(&self, record: &str) -> Result<Vec<(String, Expression)>> {
        let values = self.values()?;
        let Some(row) = self.held_row().filter(|it| it.base() != Type::Record) else {
            return Ok(values);
        };
        let is_null = Expression::condition(Operation::IsNull, vec![row]);
        let unless_null = |(name, value): (String, Expression)| {
            let declared = value.declared;
            let failure = Expression::failure(unassigned(record), declared);
            (
                name,
                Expression::new(Operation::Case, vec![is_null.clone(), failure, value], declared),
            )
        };
        Ok(values.into_iter().map(unless_null).collect())
    }

    pub fn shape(&self) -> Expression {
        Expression::constant(Value::Int(self.shape), Type::Int8)
    }

    pub(crate) fn scalars(&self) -> Result<Vec<Scalar>> {
        if self.fields.len() > RECORD_WIDTH {
            unsupported!("a record of more than {RECORD_WIDTH} fields");
        }
        Ok((self.slot + 1..)
            .zip(&self.fields)
            .map(|(slot, field)| Scalar::plain(slot, field.declared))
            .collect())
    }

    /// Whether it lacks the field shows only when it is read: another assignment may give it one.
    fn field(&self, record: &str, name: &str) -> Result<Expression> {
        let value = match self.single_values(record)?.into_iter().find(|field| field.0 == name) {
            Some((_, value)) => value,
            None => Expression::failure(
                error!(UNDEFINED_COLUMN, "record \"{record}\" has no field \"{name}\""),
                Type::Unknown,
            ),
        };
        Ok(self.guarded(record, value))
    }

    fn whole(&self, record: &str) -> Result<Expression> {
        if let Some(row) = self.held_row().filter(|it| it.base() != Type::Record) {
            return Ok(self.guarded(record, row));
        }
        let (names, values) =
            self.values()?.into_iter().map(|(name, it)| (name.into(), it)).unzip();
        Ok(self.guarded(record, bind::row(values, names)))
    }

    /// `value`, provided that the record has the fields that it was compiled to have.
    pub fn guarded(&self, record: &str, value: Expression) -> Expression {
        let has = |shape| {
            Expression::condition(
                Operation::In,
                vec![Expression::slot(self.slot, Type::Int8), shape],
            )
        };
        // PostgreSQL would go on, so no handler may take this for a mistake of the routine's.
        let reshaped = SqlError::unsupported(format_args!(
            "reading record \"{record}\" with fields that make this routine use other tables or routines"
        ));
        let declared = value.declared;
        let failure = |error| Expression::failure(error, declared);
        let branches = vec![
            has(Expression::constant(Value::Int(0), Type::Int8)),
            failure(unassigned(record)),
            has(self.shape()),
            value,
            failure(reshaped),
        ];
        Expression::new(Operation::Case, branches, declared)
    }

    /// Undoes [`Self::guarded`], if the slot that it returns too is that of a record. No other expression reads those.
    pub fn unguarded(expression: &Expression) -> Option<(Slot, &Expression)> {
        match (&expression.operation, &expression.operands[..]) {
            (Operation::Case, [test, _, _, value, _]) => {
                Some((test.operands.first()?.as_slot()?, value))
            }
            _ => None,
        }
    }
}

impl Variables {
    pub fn types(&self) -> &[Type] {
        &self.types
    }

    pub(super) fn allocate(&mut self, declared: impl Into<DeclaredType>) -> Scalar {
        let scalar = Scalar::plain(self.types.len(), declared);
        self.types.push(scalar.declared.base);
        scalar
    }

    pub(super) fn allocate_record(&mut self) -> Record {
        let slot = self.types.len();
        self.types.resize(slot + 1 + RECORD_WIDTH, Type::Void);
        Record { slot, fields: Vec::new(), shape: 0 }
    }

    pub(super) fn declare(&mut self, name: &str, label: Option<&str>, kind: Kind) {
        self.entries.push(Entry { name: name.to_owned(), label: label.map(str::to_owned), kind });
    }

    /// For [`Variables::release`], at the end of a block.
    pub(super) fn level(&self) -> (usize, usize) {
        (self.entries.len(), self.types.len())
    }

    pub(super) fn release(&mut self, (entries, slots): (usize, usize)) {
        self.entries.truncate(entries);
        self.types.truncate(slots);
    }

    /// Puts all names but the first `count` out of sight, until [`Self::reveal`].
    pub(super) fn hide(&mut self, count: usize) -> Vec<Entry> {
        fuel::note(self.entries.len());
        self.entries.split_off(count)
    }

    pub(super) fn reveal(&mut self, hidden: Vec<Entry>) {
        self.entries.extend(hidden)
    }

    pub(super) fn find(&self, label: Option<&str>, name: &str) -> Option<&Kind> {
        fuel::note(self.entries.len());
        let mut entries = self.entries.iter().rev();
        let entry = entries.find(|entry| {
            entry.name == name && label.is_none_or(|_| entry.label.as_deref() == label)
        });
        entry.map(|entry| &entry.kind)
    }

    /// Whether the name means the same without its label. Absent if the label has no such name.
    pub(crate) fn is_innermost(&self, label: &str, name: &str) -> Option<bool> {
        Some(std::ptr::eq(self.find(Some(label), name)?, self.find(None, name)?))
    }

    pub(super) fn reshape(&mut self, record: Record) {
        fuel::note(self.entries.len());
        for entry in &mut self.entries {
            if matches!(&entry.kind, Kind::Record(own) if own.slot == record.slot) {
                entry.kind = Kind::Record(record.clone());
            }
        }
    }

    /// Whether it reads a record that was assigned a row as one value. If that is null, the record has no type.
    pub(crate) fn is_held_row(&self, value: &Expression) -> bool {
        let Some((slot, row)) = Record::unguarded(value) else { return false };
        row.as_slot() == Some(slot + 1)
            && self.record_with(slot + 1).is_some_and(|it| it.held_row().is_some())
    }

    /// The record that has a field in this slot.
    fn record_with(&self, slot: Slot) -> Option<&Record> {
        fuel::note(self.entries.len());
        let declared = self.entries.iter().filter_map(|entry| match &entry.kind {
            Kind::Record(record) => Some(record),
            _ => None,
        });
        let has_it = |it: &&Record| (it.slot + 1..=it.slot + RECORD_WIDTH).contains(&slot);
        self.found.iter().chain(declared).find(has_it)
    }

    /// Whether the slot is that of a record's field which may have a domain that its type lacks.
    pub(crate) fn hides_domain(&self, slot: Slot) -> bool {
        let record = self.record_with(slot);
        record.and_then(|it| it.fields.get(slot - it.slot - 1)).is_some_and(|it| it.hides_domain)
    }

    /// The record as the next instruction reads it.
    fn as_read<'v>(&'v self, record: &'v Record) -> &'v Record {
        let record = self.found.iter().find(|it| it.slot == record.slot).unwrap_or(record);
        let mut reads = self.reads.lock();
        if !reads.contains(&(record.slot, record.shape)) {
            reads.push((record.slot, record.shape));
        }
        record
    }

    /// Every value passes through here on its way to the binder.
    fn noted(&self, value: Expression) -> Expression {
        let mut named = self.named.lock();
        value.visit(&mut |part| named.extend(part.as_slot()));
        value
    }

    /// Must follow the binding of each statement or expression.
    pub(super) fn take_named(&self) -> Vec<Slot> {
        Vec::from_iter(std::mem::take(&mut *self.named.lock()))
    }

    /// The slot of `$1` for 0, and so on.
    pub(crate) fn read_numbered(&self, position: usize) -> Option<Slot> {
        self.numbered.get(position).copied().inspect(|&slot| _ = self.named.lock().insert(slot))
    }

    /// A field of the record or the row that has this name, in the block of this `label` if there is one.
    pub(crate) fn read_field(
        &self,
        label: Option<&str>,
        row: &str,
        name: &str,
    ) -> Option<Result<Expression>> {
        let value = match self.find(label, row)? {
            Kind::Record(record) => self.as_read(record).field(row, name),
            Kind::Cursor(_) => return None,
            Kind::Scalar(it) => it.declared.base.is_row().then(|| bind::field(it.value(), name))?,
        };
        Some(value.map(|it| self.noted(it)))
    }

    /// The value of a variable or of a record's field, if the name means one.
    pub fn read(&self, qualifier: Option<&str>, name: &str) -> Option<Result<Expression>> {
        if let Some(field) = qualifier.and_then(|row| self.read_field(None, row, name)) {
            return Some(field);
        }
        let value = match self.find(qualifier, name)? {
            Kind::Scalar(scalar) => {
                Ok(scalar.value().collated(scalar.declared.collation().max(Collation::OfCall)))
            }
            Kind::Record(record) => self.as_read(record).whole(name),
            Kind::Cursor(_) => Err(SqlError::unsupported("a cursor as a value")),
        };
        Some(value.map(|it| self.noted(it)))
    }

    /// For `record.*`.
    pub fn fields(&self, name: &str) -> Option<Vec<(Expression, String)>> {
        let record = match self.find(None, name)? {
            Kind::Record(record) => self.as_read(record),
            Kind::Cursor(_) => return None,
            Kind::Scalar(row) => {
                return Some(
                    bind::fields(&self.noted(row.value()))?
                        .into_iter()
                        .map(|(a, b)| (b, a))
                        .collect(),
                );
            }
        };
        let guard = |(field, value)| (self.noted(record.guarded(name, value)), field);
        Some(record.single_values(name).ok()?.into_iter().map(guard).collect())
    }
}
