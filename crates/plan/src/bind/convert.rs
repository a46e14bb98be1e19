//! Converts values to the types that their uses need.

use std::sync::Arc;

use conclave_value::{Cast, Coercion, DeclaredType, Result, Type, common_type};

use super::Binder;
use super::domains::{Sharing, is_empty};
use super::scalar::types_of;
use crate::catalog::Domain;
use crate::plan::{Expression, Moment, Operation, Task};
use crate::stop::{error, fail, unsupported};

impl Binder<'_> {
    /// Converts a value, and gives a parameter whose type is unknown that of its first use.
    pub(super) fn try_convert(
        &mut self,
        mut value: Expression,
        target: DeclaredType,
        coercion: Coercion,
    ) -> Result<Option<Expression>> {
        let target = target.without_collation();
        if value.base() == Type::Unknown
            && let Some(parameter) = value.as_slot().and_then(|slot| self.parameters.get_mut(slot))
        {
            // Only the catalog can read the name of an object.
            let wanted = if target.base.is_reference() { Type::Text } else { target.base };
            if *parameter == Type::Unknown {
                *parameter = wanted;
                self.inferred.extend(value.as_slot());
            } else if !are_read_alike([*parameter, wanted]) {
                fail!(AMBIGUOUS_PARAMETER, "a parameter is used as {parameter} and as {wanted}");
            }
            let collation = value.collation;
            value = Expression { declared: (*parameter).into(), ..value }.collated(collation);
        }
        if self.catalog.domain_of(target).is_some() {
            return self.convert_to_domain(value, target, coercion);
        }
        // A row that is made of its fields has had each converted.
        let is_checked = matches!(value.operation, Operation::Row(_))
            || (value.base() == target.base && !self.is_from_client(&value));
        let converted = self.convert_base(value, target, coercion)?;
        Ok(if is_checked { converted } else { converted.map(|it| self.check_fields(it)) })
    }

    pub(super) fn is_from_client(&self, value: &Expression) -> bool {
        self.variables.is_none() && value.as_slot().is_some_and(|it| it < self.parameters.len())
    }

    /// What has the domain already may break a constraint that is not valid, and is left to.
    fn convert_to_domain(
        &mut self,
        value: Expression,
        target: DeclaredType,
        coercion: Coercion,
    ) -> Result<Option<Expression>> {
        let (has_it, catalog) = (value.declared == target, self.catalog);
        let check = |value, domain: &Arc<Domain>| {
            let checked = if has_it { domain.without_unproven() } else { domain.clone() };
            Expression::new(Operation::Check(checked), vec![value], domain.declared())
        };
        let domains = Vec::from_iter(catalog.domains_of(target));
        let converted = self.try_convert(value, catalog.underlying(target), coercion)?;
        Ok(converted.map(|value| domains.into_iter().rev().fold(value, check)))
    }

    /// For a row of a table's type, or an array of them, that was read from text.
    fn check_fields(&self, value: Expression) -> Expression {
        let row = value.base().element().unwrap_or(value.base());
        let mut checks = Vec::new();
        for (position, (_, declared)) in row.fields().unwrap_or_default().iter().enumerate() {
            let domains = Vec::from_iter(self.catalog.domains_of(*declared));
            checks.extend(domains.into_iter().rev().map(|it| (position, it.clone())));
        }
        if checks.is_empty() {
            return value;
        }
        let declared = value.declared;
        Expression::new(Operation::CheckFields(checks), vec![value], declared)
    }

    fn convert_base(
        &mut self,
        value: Expression,
        target: DeclaredType,
        coercion: Coercion,
    ) -> Result<Option<Expression>> {
        if value.declared == target {
            return Ok(Some(value));
        }
        let is_to_row = target.base.element().unwrap_or(target.base).fields().is_some();
        if is_to_row
            && coercion != Coercion::Procedural
            && self.named_type(&value).is_some_and(|own| own != target.base)
        {
            return Ok(None);
        }
        self.trace(|trace| trace.note_conversion(&value, target.base));
        if is_to_row && !is_empty(&value) && self.named_type(&value) != Some(target.base) {
            self.trace(|trace| trace.note_fields(target.base, |_| true));
            // A row that is spelt out is judged by its fields.
            self.refuse_arrays_of_domains(target.base, |_| value.base() != Type::Record)?;
        }
        if target.base.is_reference() {
            return self.convert_to_reference(value, target.base, coercion);
        } else if let (Type::Array(Type::RegClass | Type::RegType), Type::Unknown) =
            (target.base, value.base())
            && let Some(function) = crate::system::function(&target.to_string(), &[Type::Unknown])?
        {
            let names = self.convert(value, function.parameters[0], coercion)?;
            return Ok(Some(self.task(Task::System(function), vec![names], target.base)));
        } else if let (Operation::Row(_), Type::Record, Some(_)) =
            (&value.operation, value.base(), target.base.fields())
        {
            return self.convert_row(value.operands, target.base, coercion).map(Some);
        }
        let Some(cast) = Cast::find(value.base(), target, coercion) else {
            if value.base() == Type::Record && target.base.fields().is_some() {
                unsupported!("converting this row, whose type is not declared, to {target}");
            }
            return Ok(None);
        };
        if cast.is_noop() {
            let collation = value.collation;
            return Ok(Some(Expression { declared: target, ..value }.collated(collation)));
        }
        self.uses.reads_context |= !cast.is_immutable();
        self.trace(|it| it.is_stable |= cast.is_stable_in_postgresql());
        let is_literal = value.base() == Type::Unknown;
        let converted = Expression::new(Operation::Cast(cast), vec![value], target);
        // A bad literal is an error now, even if its value has to wait for the session's time zone.
        let folded = self.fold(&converted);
        if folded.is_some() {
            self.admit_cast_of_constant(&converted)?;
        }
        // Stored text follows a new spelling.
        if let (Some(Ok(folded)), true) = (&folded, is_literal && !self.is_in_view) {
            folded.as_constant().inspect(|it| self.uses.note_spellings(it, target.base));
        }
        Ok(Some(match folded {
            Some(Ok(folded)) if cast.is_immutable() => folded,
            Some(Ok(folded)) if is_literal && self.is_in_view => {
                self.stored.moments.push(converted);
                folded
            }
            Some(Ok(_)) if is_literal => self.moment(converted),
            Some(Err(_))
                if is_literal
                    && !self.is_in_view
                    && !cast.is_immutable()
                    && conclave_value::DateOrder::others()
                        .iter()
                        .any(|it| converted.evaluate(&[], it).is_ok()) =>
            {
                self.moment(converted)
            }
            Some(Err(error)) if is_literal => return Err(error),
            _ => converted,
        }))
    }

    /// A literal is read as its statement runs, unless that has a moment of its own.
    fn moment(&mut self, literal: Expression) -> Expression {
        if !Moment::matters_to(&literal) {
            return literal;
        }
        if let Some(Ok(value)) = self.read_at.map(|it| literal.evaluate(&[], &it.context())) {
            return Expression::constant(value, literal.declared);
        }
        self.uses.moments.push(literal.clone());
        literal
    }

    pub fn convert(
        &mut self,
        value: Expression,
        target: impl Into<DeclaredType>,
        coercion: Coercion,
    ) -> Result<Expression> {
        let (found, target) = (value.base(), target.into());
        self.try_convert(value, target, coercion)?
            .ok_or_else(|| error!(CANNOT_COERCE, "cannot cast type {found} to {target}"))
    }

    pub(super) fn convert_all(
        &mut self,
        values: Vec<Expression>,
        targets: &[Type],
    ) -> Result<Vec<Expression>> {
        let pairs = values.into_iter().zip(targets);
        pairs.map(|(value, &target)| self.widen(value, target)).collect()
    }

    /// Converts to a type that a resolution has chosen. A modifier is kept if the type is.
    pub(super) fn widen(&mut self, value: Expression, target: Type) -> Result<Expression> {
        self.trace(|trace| trace.note_use(&value, target));
        if value.base() == target && self.is_from_client(&value) {
            Ok(self.check_fields(value))
        } else if value.base() == target {
            Ok(value)
        } else {
            self.convert(value, target, Coercion::Explicit)
        }
    }

    /// The same for one side of a comparison.
    pub(super) fn widen_compared(&mut self, value: Expression, target: Type) -> Result<Expression> {
        let is_converted = value.base() != target;
        let mut value = self.widen(value, target)?;
        if let (true, Operation::Cast(cast)) = (is_converted, &mut value.operation) {
            *cast = cast.for_comparison();
        }
        Ok(value)
    }

    pub(super) fn convert_compared(
        &mut self,
        sides: Vec<Expression>,
        targets: &[Type],
    ) -> Result<Vec<Expression>> {
        sides
            .into_iter()
            .zip(targets)
            .map(|(it, &target)| self.widen_compared(it, target))
            .collect()
    }

    /// What is still of unknown type is text.
    pub(super) fn settle(&mut self, mut value: Expression) -> Result<Expression> {
        if value.base() == Type::Unknown {
            let inferred = value.as_slot().and_then(|slot| self.parameters.get(slot).copied());
            let target = inferred.filter(|&base| base != Type::Unknown).unwrap_or(Type::Text);
            value = self.widen(value, target)?;
        }
        Ok(value)
    }

    pub(super) fn settle_all(&mut self, values: Vec<Expression>) -> Result<Vec<Expression>> {
        values.into_iter().map(|value| self.settle(value)).collect()
    }

    /// Converts the values to their common type.
    pub(super) fn unify(
        &mut self,
        mut values: Vec<Expression>,
        construct: &str,
    ) -> Result<(Vec<Expression>, DeclaredType)> {
        let base = common_type(&types_of(&values), construct)?;
        if base.element().is_some() {
            self.require_one_domain(base, &Vec::from_iter(&values), construct)?;
            let types = vec![base; values.len()];
            self.share_domain(&mut Vec::from_iter(&mut values), &types, Sharing::Elements)?;
        }
        let values: Vec<_> =
            values.into_iter().map(|v| self.widen(v, base)).collect::<Result<_>>()?;
        let agree = values.iter().all(|value| value.declared == values[0].declared);
        let declared = values.first().filter(|_| agree).map_or(base.into(), |first| first.declared);
        Ok((values, declared))
    }
}

/// Whether a text that both types accept is the same value in both.
fn are_read_alike(types: [Type; 2]) -> bool {
    types[0] == types[1]
        || types.iter().all(|it| it.is_integer())
        || types.iter().all(|it| matches!(it, Type::Text | Type::Varchar))
}
