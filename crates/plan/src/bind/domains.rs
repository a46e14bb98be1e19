//! A string that shares a polymorphic type with a domain's value is read as of that domain.
//!
//! An array's type has no domain, so that of its elements is followed through the slots.

use conclave_value::{Coercion, DeclaredType, Result, Type, fuel};

use super::Binder;
use crate::plan::{Expression, Operation};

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
        let domain = match &value.operation {
            _ if !fuel::note(1) => None,
            Operation::Slot(slot) => self.domains.get(slot).copied(),
            Operation::Array => self.domain_within(&value.operands),
            Operation::Task(_) => self.domain_within(&value.as_subquery()?.query.outputs),
            Operation::Cast(_) => None,
            _ => self.domain_within(value.operands.iter().find(|it| it.base() == value.base())),
        };
        domain.filter(|it| it.base == element)
    }

    /// `types` are those that the `values` are to have: one, or arrays of it.
    pub(super) fn share_domain(
        &mut self,
        values: &mut [&mut Expression],
        types: &[Type],
    ) -> Result<()> {
        // A formula must go on meaning what its table's rows were admitted and indexed by.
        if self.is_in_formula || values.iter().all(|it| it.base() != Type::Unknown) {
            return Ok(());
        }
        let Some(domain) = self.domain_within(values.iter().map(|it| &**it)) else { return Ok(()) };
        for (value, &base) in values.iter_mut().zip(types).filter(|it| it.0.base() == Type::Unknown)
        {
            let target = match base.element() {
                Some(_) => DeclaredType { base, ..self.catalog.underlying(domain) },
                None => domain,
            };
            **value = self.convert(std::mem::take(*value), target, Coercion::Assignment)?;
        }
        Ok(())
    }
}
