//! Refuses comparisons that the types of their operands allow, but whose values are of different kinds.
//!
//! Rows without a declared type all have the type `record`, and a `ctid` is a text.
//! Every slot that is filled from an expression has that one's [`Shape`] noted. A row whose fields are not
//! known is checked as it is compared, or refused. So a slot that is forgotten means no wrong answer.

use std::cell::RefCell;
use std::rc::Rc;

use conclave_value::{Function, Resolved, Result, Type, fuel, resolve_function, resolve_operator};

use super::Binder;
use crate::catalog::Object;
use crate::plan::{Expression, Operation, Slot, Task};
use crate::stop::unsupported;

/// Rows within rows can grow exponentially with their text. Inner fields count more, which bounds the depth.
const FIELDS_MAX: usize = 1 << 14;

const ROW_LIKE: &str = "row like";

/// What is known of a value, or of the elements of an array.
#[derive(Clone)]
pub(super) enum Shape {
    /// A null that can stand for anything.
    Null,
    /// A null that a recursive query begins with. All that it meets must be alike, and is merged into this.
    Open(Rc<RefCell<Shape>>),
    /// One type stands for all whose values are alike.
    Plain(Type),
    /// A `ctid`.
    Identity,
    /// With their number at all depths, and the table or view whose whole row it is.
    Fields(Rc<[Shape]>, usize, Option<Object>),
    /// Rows that may differ in the types or the number of their fields.
    Mixed,
}

impl Shape {
    fn of_type(base: Type) -> Self {
        Self::Plain(kind_of(base))
    }

    fn of_fields(fields: impl Iterator<Item = Self>, origin: Option<Object>) -> Self {
        let (mut all, mut count) = (Vec::new(), 0);
        for field in fields {
            count += if let Self::Fields(_, inner, _) = field { inner + inner / 8 + 1 } else { 1 };
            if matches!(field, Self::Mixed) || count > FIELDS_MAX || !fuel::note(1) {
                return Self::Mixed;
            }
            all.push(field);
        }
        Self::Fields(all.into(), count, origin)
    }

    fn merged(self, other: Self) -> Self {
        match (self, other) {
            (Self::Null, known) | (known, Self::Null) => known,
            (Self::Open(met), other) | (other, Self::Open(met)) => {
                let all = met.borrow().clone().merged(other.with_nulls(&|| Self::Null));
                met.replace(all.clone());
                if matches!(all, Self::Mixed) { all } else { Self::Open(met) }
            }
            (Self::Identity, Self::Identity | Self::Plain(Type::Text))
            | (Self::Plain(Type::Text), Self::Identity) => Self::Identity,
            (Self::Plain(own), Self::Plain(other)) if own == other => Self::Plain(own),
            (Self::Plain(base), other) | (other, Self::Plain(base))
                if let Some(fields) = base.fields() =>
            {
                let field = |base: Type| Self::of_type(base).as_field(base);
                Self::of_fields(fields.iter().map(|it| field(it.1.base)), None).merged(other)
            }
            (Self::Fields(own, _, origin), Self::Fields(other, _, its))
                if own.len() == other.len() =>
            {
                let fields = own.iter().zip(&*other).map(|(a, b)| a.clone().merged(b.clone()));
                Self::of_fields(
                    fields,
                    origin.filter(|it| its.is_some_and(|its| its.oid() == it.oid())),
                )
            }
            _ => Self::Mixed,
        }
    }

    /// Within a row, no type tells an array from one of its elements.
    fn as_field(&self, base: Type) -> Self {
        match base.element() {
            Some(_) => {
                Self::of_fields([Self::Plain(Type::AnyArray), self.clone()].into_iter(), None)
            }
            None => self.clone(),
        }
    }

    /// What is known so far, with `null` in place of what is not.
    fn with_nulls(&self, null: &dyn Fn() -> Self) -> Self {
        match self {
            Self::Null => null(),
            Self::Open(met) => met.borrow().with_nulls(null),
            Self::Fields(fields, _, origin) => {
                Self::of_fields(fields.iter().map(|it| it.with_nulls(null)), origin.clone())
            }
            known => known.clone(),
        }
    }
}

fn kind_of(base: Type) -> Type {
    match base.element().unwrap_or(base) {
        base if base.is_integer() => Type::Int8,
        Type::Unknown | Type::Varchar | Type::Name => Type::Text,
        base => base,
    }
}

/// Whether it looks for the elements of one argument among those of another.
pub(super) fn searches_an_array(resolved: &Resolved<&'static Function>) -> bool {
    let names = ["@>", "<@", "&&", "array_position", "array_remove", "array_replace"];
    names.contains(&resolved.function.name()) && resolved.arguments[0].element().is_some()
}

impl Binder<'_> {
    fn shape_of<'e>(&self, values: impl IntoIterator<Item = &'e Expression>) -> Shape {
        values.into_iter().fold(Shape::Null, |all, it| all.merged(self.own_shape(it)))
    }

    pub(super) fn own_shape(&self, value: &Expression) -> Shape {
        // Formulas have been stored with nulls of other types.
        let fits_any = value.base() == Type::Unknown || self.is_in_formula && self.is_lenient();
        let is_row = |it: &&Expression| kind_of(it.base()).is_row();
        match &value.operation {
            Operation::Constant(it) if it.is_null() && fits_any => Shape::Null,
            _ if self.is_row_identity(value) => Shape::Identity,
            _ if kind_of(value.base()) != Type::Record => Shape::of_type(value.base()),
            Operation::Constant(it) if it.items().is_none_or(<[_]>::is_empty) => Shape::Null,
            Operation::Row(names) => Shape::of_fields(
                value.operands.iter().map(|it| self.own_shape(it).as_field(it.base())),
                self.whole_rows.get(&names.as_ptr().addr()).map(|it| it.1.clone()),
            ),
            Operation::Slot(slot) => self.shapes.get(slot).cloned().unwrap_or(Shape::Mixed),
            Operation::Task(task) => match &**task {
                Task::Subquery(subquery) => self.shape_of(&subquery.query.outputs),
                Task::Inlined { .. } => self.shape_of(value.operands.last()),
                _ => Shape::Mixed,
            },
            Operation::Fail(_) => Shape::Null,
            Operation::Function(it) if it.name() == ROW_LIKE => Shape::Null,
            Operation::Field(_) => Shape::Mixed,
            Operation::Function(_) if !value.operands.iter().any(|it| is_row(&it)) => Shape::Mixed,
            // No text can be cast to such a row, so a cast of anything but a row gives a null.
            _ => self.shape_of(value.operands.iter().filter(is_row)),
        }
    }

    /// The type that a whole row, or an array of them, has in PostgreSQL.
    pub(crate) fn named_type(&self, value: &Expression) -> Option<Type> {
        let shape = (kind_of(value.base()) == Type::Record).then(|| self.own_shape(value));
        let Some(Shape::Fields(_, _, Some(origin))) = shape else { return None };
        let row = origin.own_type()?;
        if value.base() == Type::Record { Some(row) } else { row.array() }
    }

    /// Whether it may be a `ctid`, or an array of them.
    fn is_row_identity(&self, value: &Expression) -> bool {
        let any = |values: &[Expression]| values.iter().any(|it| self.is_row_identity(it));
        match &value.operation {
            _ if kind_of(value.base()) != Type::Text || !fuel::note(1) => false,
            Operation::Function(it) if it.name() == "text of key" => true,
            Operation::Function(it) if it.name() == "[]" || value.base().element().is_some() => {
                any(&value.operands)
            }
            Operation::Slot(slot) => matches!(self.shapes.get(slot), Some(Shape::Identity)),
            Operation::Case | Operation::Coalesce | Operation::Array => any(&value.operands),
            Operation::Greatest | Operation::Least => any(&value.operands),
            _ => value.as_subquery().is_some_and(|it| any(&it.query.outputs)),
        }
    }

    /// The slot will hold such values, their elements, or an array of them.
    pub(super) fn note_shape<'e>(
        &mut self,
        slot: Slot,
        values: impl IntoIterator<Item = &'e Expression> + Clone,
    ) {
        self.domains.extend(self.domain_within(values.clone()).map(|it| (slot, it)));
        if values.clone().into_iter().any(|it| self.hides_domain(it)) {
            self.hidden_domains.insert(slot);
        }
        self.note_identifier(slot, values.clone());
        let shape = self.shape_of(values.clone());
        if matches!(shape, Shape::Mixed) && values.into_iter().any(|it| self.has_row_with_oid(it)) {
            self.mixed_with_oids.insert(slot);
        }
        match shape {
            Shape::Plain(base) if !base.is_row() => {}
            shape => _ = self.shapes.insert(slot, shape),
        }
    }

    /// The slots from `first` on will hold one of these each.
    pub(super) fn note_shapes<'e>(
        &mut self,
        first: Slot,
        values: impl IntoIterator<Item = &'e Expression>,
    ) {
        (first..).zip(values).for_each(|(slot, value)| self.note_shape(slot, [value]));
    }

    /// Makes `value` read a new slot, and returns what must be put there.
    pub(super) fn put_in_slot(&mut self, value: &mut Expression) -> (Slot, Expression) {
        let slot = self.allocate(1).start;
        self.note_shape(slot, [&*value]);
        (slot, std::mem::replace(value, value.kept_in(slot)))
    }

    /// For the slot that a recursive term reads. What is null at first may be anything later.
    pub(super) fn note_seed(&mut self, slot: Slot, seed: &Expression) {
        self.note_shape(slot, [seed]);
        if let Some(shape) = self.shapes.get_mut(&slot) {
            *shape = shape.with_nulls(&|| Shape::Open(Rc::new(RefCell::new(Shape::Null))));
        }
    }

    /// The recursive term has been bound on the word of [`Self::note_seed`].
    pub(super) fn require_like_seed(&self, slot: Slot, terms: [&Expression; 2]) -> Result<()> {
        match self.shapes.get(&slot) {
            None | Some(Shape::Mixed) => Ok(()),
            Some(_) => self.require_comparable(terms),
        }
    }

    /// PostgreSQL fails once it comes to two fields of different types. A formula is traced as it is defined.
    pub(super) fn require_comparable<'e>(
        &self,
        values: impl IntoIterator<Item = &'e Expression>,
    ) -> Result<()> {
        let is_loading = self.is_in_formula && self.trace.is_none();
        let rows = values.into_iter().filter(|it| kind_of(it.base()).is_row());
        let rows = rows.inspect(|_| self.compared_row_count.update(|count| count + 1));
        if !is_loading && matches!(self.shape_of(rows), Shape::Mixed) {
            unsupported!("comparing rows whose fields may differ in type or number");
        }
        Ok(())
    }

    pub(super) fn operator_between(
        &self,
        symbol: &str,
        [left, right]: [&Expression; 2],
        right_type: Type,
    ) -> Result<Resolved<&'static Function>> {
        let resolved = resolve_operator(symbol, Some(left.base()), right_type)?;
        if resolved.result == Type::Bool {
            // Earlier releases could not load it.
            let types = [left.base(), right_type];
            if self.is_in_formula
                && types.contains(&Type::Record)
                && types.iter().any(|it| it.fields().is_some())
            {
                unsupported!(
                    "comparing a composite value with a row of no type, in a constraint or an index,"
                );
            }
            self.require_comparable([left, right])?;
        }
        Ok(resolved)
    }

    /// Rows whose fields are not known now are checked as they are compared. They must not be used otherwise.
    pub(super) fn checked_alike(&mut self, sides: [Expression; 2]) -> Result<[Expression; 2]> {
        if self.is_in_formula
            || !sides.iter().all(|it| kind_of(it.base()).is_row())
            || !sides.iter().any(|it| matches!(self.own_shape(it), Shape::Mixed))
        {
            return Ok(sides);
        }
        let check = resolve_function(ROW_LIKE, &[])?.function;
        let swapped = [self.copy(&sides[1])?, self.copy(&sides[0])?];
        Ok([sides, swapped].map(|pair| {
            let declared = pair[0].declared;
            Expression::new(Operation::Function(check), pair.into(), declared)
        }))
    }

    /// Each, for a comparison with the other.
    pub(super) fn compared(&mut self, [left, right]: [Expression; 2]) -> Result<[Expression; 2]> {
        let left = self.compared_with(&right, left)?;
        let right = self.compared_with(&left, right)?;
        Ok([left, right])
    }

    /// `value`, for a comparison with `other`. A tool that finds rows by their places in PostgreSQL's files
    /// must get an error, rather than no rows.
    pub(super) fn compared_with(
        &mut self,
        other: &Expression,
        value: Expression,
    ) -> Result<Expression> {
        const CHECK: &str = "given text of key";
        let base = match value.base() {
            _ if matches!(value.operation, Operation::Function(it) if it.name() == CHECK) => {
                return Ok(value);
            }
            _ if !self.is_row_identity(other) || self.is_row_identity(&value) => return Ok(value),
            Type::Unknown | Type::Text | Type::Varchar => Type::Text,
            Type::Array(Type::Text | Type::Varchar) => Type::Array(&Type::Text),
            _ => return Ok(value),
        };
        self.apply(resolve_function(CHECK, &[base])?, vec![value])
    }
}
