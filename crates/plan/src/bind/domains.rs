//! A string that shares a polymorphic type with a domain's value is read as of that domain.
//!
//! An array's type has no domain, so that of its elements is followed through the slots.

use conclave_value::{Coercion, DeclaredType, Result, Type, fuel};

use super::Binder;
use crate::catalog::Routine;
use crate::plan::{Expression, Operation, Task};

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

    /// That of an array's elements. A formula must go on meaning what its table's rows were admitted and indexed by.
    pub(super) fn domain_of_elements(&self, array: &Expression) -> Option<DeclaredType> {
        array.base().element().filter(|_| !self.is_in_formula).and_then(|_| self.own_domain(array))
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
        let is_null = Expression::condition(Operation::IsNull, vec![self.copy(&value)?]);
        let choices =
            vec![is_null, Expression::null(domain), self.give_domain(value, base, domain)?];
        Ok(Expression::new(Operation::Case, choices, domain))
    }

    /// For what has been cast, which would otherwise pass for what it was.
    pub(super) fn without_domain_of_elements(&self, array: Expression) -> Expression {
        let declared = array.declared;
        match self.domain_of_elements(&array) {
            Some(_) => Expression::new(Operation::CheckElements(Vec::new()), vec![array], declared),
            None => array,
        }
    }

    /// The type of one of these values, or of their elements. It has their domain only for a new table
    /// and within a polymorphic function, since views have been stored without.
    pub(super) fn type_of_one<'e>(
        &self,
        plain: DeclaredType,
        values: impl IntoIterator<Item = &'e Expression>,
    ) -> DeclaredType {
        let domain = (self.is_for_new_table || self.inlined.is_some())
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
        // A formula must go on meaning what its table's rows were admitted and indexed by.
        if self.is_in_formula || values.iter().all(|it| it.base() != Type::Unknown) {
            return Ok(());
        }
        let Some(domain) = self.shared_domain(values.iter().map(|it| &**it), sharing) else {
            return Ok(());
        };
        for (value, &base) in values.iter_mut().zip(types).filter(|it| it.0.base() == Type::Unknown)
        {
            **value = self.give_domain(std::mem::take(*value), base, domain)?;
        }
        Ok(())
    }
}
