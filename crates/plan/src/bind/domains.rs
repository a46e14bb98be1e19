//! A string that shares a polymorphic type with a domain's value is read as of that domain.
//!
//! An array's type has no domain, so that of its elements is followed through the slots.
//!
//! Where it is not followed, it is *hidden*: in an element, a result of `lag`, or a field of a record or of a view's row.
//! A string, or another array, that would have taken a hidden domain is refused.

use conclave_value::{Coercion, DeclaredType, Result, SqlError, Type, fuel};

use super::Binder;
use super::former::Construct;
use crate::catalog::{Object, Routine};
use crate::plan::{Expression, Operation, Slot, Task};

const ARRAY_HINT: &str = "Cast the array of the domain to an array of its base type.";

/// Whether it is a null, or an array without elements, on which no domain of elements has a say.
pub(super) fn is_empty(value: &Expression) -> bool {
    value.as_constant().is_some_and(|it| match value.base() {
        Type::Unknown => it.is_null() || it.as_str() == Some("{}"),
        _ => it.is_null() || it.items().is_some_and(<[_]>::is_empty),
    })
}

/// Whether the function's result is an array of the type that all its arguments share.
pub(super) fn makes_an_array(name: &str) -> bool {
    ["array_cat", "array_append", "array_prepend", "array_remove", "array_replace"].contains(&name)
}

/// What the values of a call have in common. An array that is taken apart loses a domain that is over it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Sharing {
    Whole,
    Elements,
}

impl Routine {
    pub(super) fn sharing(&self) -> Sharing {
        let takes_array = self.parameters.iter().any(|it| it.base == Type::AnyArray);
        if takes_array { Sharing::Elements } else { Sharing::Whole }
    }
}

impl Binder<'_> {
    /// The domain that all of them have, or their elements.
    pub(super) fn domain_within<'e>(
        &self,
        values: impl IntoIterator<Item = &'e Expression>,
    ) -> Option<DeclaredType> {
        let known = values.into_iter().filter(|it| it.base() != Type::Unknown);
        let mut domains = known.map(|it| self.own_domain(it));
        domains.next()?.filter(|first| domains.all(|it| it == Some(*first)))
    }

    fn own_domain(&self, value: &Expression) -> Option<DeclaredType> {
        let Some(element) = value.base().element() else {
            return value.declared.domain().map(|_| value.declared);
        };
        let operands = &value.operands;
        let domain = match &value.operation {
            _ if !fuel::note(1) => None,
            Operation::Slot(slot) => self.domains.get(slot).copied(),
            Operation::CheckElements(domains) => domains.first().map(|it| it.declared()),
            Operation::Array => self.domain_within(operands),
            Operation::Function(it) if it.name() == "[:]" => self.domain_within(operands.first()),
            Operation::Function(it) if makes_an_array(it.name()) => self.domain_within(operands),
            // This one decides their common type.
            Operation::Coalesce | Operation::Greatest | Operation::Least => {
                self.domain_within(operands.first())
            }
            Operation::Case => self.domain_within(operands.last()),
            Operation::Task(task) if matches!(**task, Task::Inlined { .. }) => {
                self.domain_within(operands.last())
            }
            Operation::Task(_) => self.domain_within(&value.as_subquery()?.query.outputs),
            _ => None,
        };
        domain.filter(|it| it.base == element)
    }

    /// Whether PostgreSQL may give the value, or its elements, a domain that is not followed here.
    pub(super) fn hides_domain(&self, value: &Expression) -> bool {
        let any = |values: &[Expression]| values.iter().any(|it| self.hides_domain(it));
        let operands = &value.operands[..];
        match &value.operation {
            _ if value.declared.domain().is_some() || !fuel::note(1) => false,
            Operation::Slot(slot) => {
                self.hidden_domains.contains(slot)
                    || self.variables.is_some_and(|it| it.hides_domain(*slot))
            }
            Operation::Field(position) if value.base().element().is_some() => {
                self.has_array_of_domain(operands[0].base(), &[*position]).unwrap_or(true)
            }
            Operation::Function(it) if it.name() == "[]" => {
                self.own_domain(&operands[0]).is_some() || any(&operands[..1])
            }
            Operation::Function(it) if ["[:]", "unnest"].contains(&it.name()) => {
                any(&operands[..1])
            }
            Operation::Function(it) if makes_an_array(it.name()) => any(operands),
            Operation::Array | Operation::Case | Operation::Coalesce => any(operands),
            Operation::Greatest | Operation::Least => any(operands),
            Operation::Task(task) if matches!(**task, Task::Inlined { .. }) => {
                operands.last().is_some_and(|it| self.hides_domain(it))
            }
            _ => value.as_subquery().is_some_and(|it| any(&it.query.outputs)),
        }
    }

    /// The slot has one of the values that were noted for it, or of their elements, but with this type.
    pub(super) fn note_one_of_them(&mut self, slot: Slot, declared: DeclaredType) {
        if self.domains.get(&slot).is_some_and(|it| it.base == declared.base && *it != declared) {
            self.hidden_domains.insert(slot);
        }
    }

    pub(super) fn refuse_string_beside_hidden_domain(&self, values: &[&Expression]) -> Result<()> {
        if self.refuses_mixed_domains()
            && values.iter().any(|it| it.base() == Type::Unknown && !is_empty(it))
            && values.iter().any(|it| self.hides_domain(it))
        {
            let what = "a string beside a domain's value that comes from a subscript, unnest, \
                        a window function or a row";
            return Err(SqlError::unsupported(what).with_hint("Cast the string."));
        }
        Ok(())
    }

    /// That of an array's elements. A formula has none, unless it is to be refused for it.
    pub(super) fn domain_of_elements(&self, array: &Expression) -> Option<DeclaredType> {
        let is_followed = !self.is_in_formula || self.is_strict();
        array.base().element().filter(|_| is_followed).and_then(|_| self.own_domain(array))
    }

    /// Whether the text is a client's or a routine's, or is to be stored from now on.
    fn refuses_mixed_domains(&self) -> bool {
        let is_stored = self.is_in_view || self.variables.is_some_and(|it| it.are_of_condition);
        self.is_strict() || !(is_stored || self.trace.is_some())
    }

    /// The first of the arrays that has their common type gives the others its domain in PostgreSQL.
    pub(super) fn require_one_domain(
        &self,
        common: Type,
        arrays: &[&Expression],
        construct: &str,
    ) -> Result<()> {
        let first = arrays.iter().find(|it| it.base() == common);
        let domain = first.and_then(|it| self.domain_of_elements(it));
        let mut others = arrays.iter().filter(|it| it.base() != Type::Unknown && !is_empty(it));
        let is_mixed = match domain {
            Some(_) => others.any(|it| self.domain_of_elements(it) != domain),
            None => {
                first.is_some_and(|it| self.hides_domain(it))
                    && others.any(|it| !self.hides_domain(it))
            }
        };
        if is_mixed && self.refuses_mixed_domains() {
            let what = format!("an array of a domain beside another array in {construct}");
            return Err(SqlError::unsupported(what).with_hint(ARRAY_HINT));
        }
        Ok(())
    }

    /// For a new value of a view's row type, whose fields know no domain of an array's elements. `is_given` says
    /// whether the field at a position gets a value from elsewhere.
    pub(crate) fn refuse_arrays_of_domains(
        &self,
        base: Type,
        is_given: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let row = base.element().unwrap_or(base);
        let fields = row.fields().unwrap_or_default().iter().enumerate();
        let arrays = Vec::from_iter(
            fields.filter(|(at, it)| it.1.base.element().is_some() && is_given(*at)).map(|it| it.0),
        );
        if !arrays.is_empty()
            && self.refuses_mixed_domains()
            && self.has_array_of_domain(row, &arrays)?
        {
            let what = format!("making a value for an array of a domain in a row of {row}");
            return Err(SqlError::unsupported(what).with_hint(ARRAY_HINT));
        }
        Ok(())
    }

    /// Whether one of the arrays at these positions in the row is of a domain, which only a view's can be.
    fn has_array_of_domain(&self, row: Type, positions: &[usize]) -> Result<bool> {
        let Ok(Object::View(view)) = self.catalog.relation(row.internal_name()) else {
            return Ok(false);
        };
        let mut binder = Binder::new(self.catalog, Vec::new());
        let columns = binder.view(view)?.1.columns;
        let mut slots = positions.iter().map(|&at| columns[at].slot);
        Ok(slots.any(|it| binder.domains.contains_key(&it) || binder.hidden_domains.contains(&it)))
    }

    /// Reads a string, or a parameter without a type, as of the domain.
    pub(super) fn fit_string(
        &mut self,
        value: &mut Expression,
        base: Type,
        domain: DeclaredType,
    ) -> Result<()> {
        if !self.is_in_formula {
            *value = self.give_domain(std::mem::take(value), base, domain)?;
        } else if !is_empty(value) {
            self.admit_former(Construct::StringBesideDomain)?;
        }
        Ok(())
    }

    /// Converts to the domain, or to an array of it if `base` is one.
    pub(super) fn give_domain(
        &mut self,
        value: Expression,
        base: Type,
        domain: DeclaredType,
    ) -> Result<Expression> {
        if value.base() == base
            && [self.own_domain(&value), Some(value.declared)].contains(&Some(domain))
        {
            return Ok(value);
        } else if base == domain.base {
            return self.convert(value, domain, Coercion::Assignment);
        }
        let target = DeclaredType { base, ..self.catalog.underlying(domain) };
        let array = self.convert(value, target, Coercion::Assignment)?;
        let domains = self.catalog.domains_of(domain).cloned().collect();
        Ok(Expression::new(Operation::CheckElements(domains), vec![array], base))
    }

    /// The same for a function's result, which is null if its query has no row.
    pub(super) fn give_domain_unless_null(
        &mut self,
        value: Expression,
        base: Type,
        domain: DeclaredType,
    ) -> Result<Expression> {
        if base != domain.base || value.declared == domain {
            return self.give_domain(value, base, domain);
        }
        self.convert_unless_null(value, domain)
    }

    /// For a new table's column. The domain of an array's element is only inferred, so no value is taken on its word.
    pub(super) fn checked_again(&mut self, value: Expression) -> Result<Expression> {
        let declared = value.declared;
        if declared.domain().is_some() {
            self.convert_unless_null(value, declared)
        } else {
            Ok(value)
        }
    }

    fn convert_unless_null(
        &mut self,
        value: Expression,
        domain: DeclaredType,
    ) -> Result<Expression> {
        let is_null = Expression::condition(Operation::IsNull, vec![self.copy(&value)?]);
        let converted = self.convert(value, domain, Coercion::Assignment)?;
        Ok(Expression::new(
            Operation::Case,
            vec![is_null, Expression::null(domain), converted],
            domain,
        ))
    }

    /// For what has been cast, which would otherwise pass for what it was.
    pub(super) fn without_domain_of_elements(&self, array: Expression) -> Expression {
        let declared = array.declared;
        match self.domain_of_elements(&array) {
            Some(_) => Expression::new(Operation::CheckElements(Vec::new()), vec![array], declared),
            None => array,
        }
    }

    /// The type of one of these values, or of their elements. It has their domain only for a new table,
    /// for `RETURN QUERY` and within a polymorphic function, since views have been stored without.
    pub(super) fn type_of_one<'e>(
        &self,
        plain: DeclaredType,
        values: impl IntoIterator<Item = &'e Expression>,
    ) -> DeclaredType {
        let is_returned = self.is_returned && !self.is_in_view;
        let domain = (self.is_for_new_table || is_returned || self.inlined.is_some())
            .then(|| self.domain_within(values))
            .flatten();
        domain.filter(|it| it.base == plain.base).unwrap_or(plain)
    }

    /// That which a polymorphic function's arguments give to its result, or to the elements of that.
    pub(super) fn domain_of_result(
        &self,
        routine: &Routine,
        arguments: &[Expression],
    ) -> Option<DeclaredType> {
        routine.returns.filter(|it| it.is_polymorphic())?;
        let shared =
            arguments.iter().zip(&routine.parameters).filter(|it| it.1.base.is_polymorphic());
        self.shared_domain(shared.map(|it| it.0), routine.sharing())
    }

    fn shared_domain<'e>(
        &self,
        values: impl Iterator<Item = &'e Expression> + Clone,
        sharing: Sharing,
    ) -> Option<DeclaredType> {
        let mut types = values.clone().map(|it| it.declared).filter(|it| it.base != Type::Unknown);
        let whole = types.next().filter(|first| {
            sharing == Sharing::Whole && first.domain().is_some() && types.all(|it| it == *first)
        });
        whole.or_else(|| self.domain_within(values))
    }

    /// `types` are those that the `values` are to have: one, or arrays of it.
    pub(super) fn share_domain(
        &mut self,
        values: &mut [&mut Expression],
        types: &[Type],
        sharing: Sharing,
    ) -> Result<()> {
        if values.iter().all(|it| it.base() != Type::Unknown) {
            return Ok(());
        }
        let Some(domain) = self.shared_domain(values.iter().map(|it| &**it), sharing) else {
            let values = Vec::from_iter(values.iter().map(|it| &**it));
            return self.refuse_string_beside_hidden_domain(&values);
        };
        for (value, &base) in values.iter_mut().zip(types).filter(|it| it.0.base() == Type::Unknown)
        {
            self.fit_string(value, base, domain)?;
        }
        Ok(())
    }
}
