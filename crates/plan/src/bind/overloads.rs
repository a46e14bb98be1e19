//! Chooses among the user's routines of one name.

use std::sync::Arc;

use conclave_syntax::ast::{FunctionCall, schema_of};
use conclave_value::{NoChoice, Result, Type, choose_overload};

use super::Binder;
use super::call::no_routine;
use super::scalar::types_of;
use crate::catalog::Routine;
use crate::plan::Expression;

/// A routine that a call might mean, and the parameter that each of its arguments would go to.
pub(super) struct Candidate {
    /// What `anyelement` stands for.
    pub element: Type,
    pub routine: Arc<Routine>,
    pub positions: Vec<usize>,
    /// The variadic parameter, if the call gives its elements one by one.
    pub spread: Option<usize>,
}

impl Binder<'_> {
    /// With the type of its parameter.
    pub(super) fn choose_aggregate(
        &self,
        call: &FunctionCall,
        given: Type,
    ) -> Result<Option<(Arc<Routine>, Type)>> {
        let chosen =
            self.choose_routine(call, &[given])?.filter(|it| it.routine.aggregate.is_some());
        Ok(chosen.map(|it| (it.routine.clone(), it.types()[0])))
    }

    /// A whole row counts as of its table's type, but goes to a polymorphic function as it is.
    pub(super) fn choose_routine_for(
        &self,
        call: &FunctionCall,
        arguments: &[Expression],
    ) -> Result<Option<Candidate>> {
        let types =
            Vec::from_iter(arguments.iter().map(|it| self.named_type(it).unwrap_or(it.base())));
        let mut chosen = self.choose_routine(call, &types)?;
        // Another argument may be of the same table, and have forgotten that.
        if chosen.is_none() && types != types_of(arguments) {
            let unnamed = self.choose_routine(call, &types_of(arguments)).ok().flatten();
            return Ok(unnamed.filter(|it| it.routine.is_polymorphic()));
        }
        if let Some(Candidate { element, .. }) = &mut chosen
            && element.is_row()
            && arguments.iter().all(|it| it.base().user() != element.user())
        {
            *element = Type::Record;
        }
        Ok(chosen)
    }

    pub(super) fn choose_routine(
        &self,
        call: &FunctionCall,
        types: &[Type],
    ) -> Result<Option<Candidate>> {
        // Stored text has the schema of each of the user's functions that it meant written in.
        if self.is_in_view && schema_of(&call.name).is_none() {
            return Ok(None);
        }
        let named = self.catalog.visible_routines(&call.name).into_iter();
        let named = named.filter(|it| !call.is_built_in && !self.catalog.is_hidden(it, &call.name));
        let mut candidates: Vec<_> =
            named.filter_map(|routine| Candidate::of(routine, call, types)).collect();
        // Stored text may have been accepted with such a one.
        if !(self.is_lenient() && candidates.len() == 1) {
            candidates.retain(|it| it.has_one_element(types));
        }
        // Of two that take the same types, the one in the earlier schema is meant.
        let homes =
            Vec::from_iter(candidates.iter().map(|it| (it.declared_types(), it.routine.clone())));
        candidates.retain(|it| {
            let types = it.declared_types();
            let first = homes.iter().find(|(other, _)| *other == types);
            first.is_some_and(|(_, first)| first.name == it.routine.name)
        });
        // Within one schema, it is the one that needs no expanding.
        let plain: Vec<_> = candidates
            .iter()
            .filter(|it| it.spread.is_none())
            .map(Candidate::declared_types)
            .collect();
        candidates.retain(|it| it.spread.is_none() || !plain.contains(&it.declared_types()));
        let fits = |signature: &[Type]| choose_overload(&[signature], types).is_ok();
        if !candidates.iter().any(|it| fits(&it.types())) {
            // Stored text, and a column from before release 0.6, have `bigint` for `xid8`.
            candidates.retain(|it| {
                fits(&Vec::from_iter(it.types().into_iter().map(Type::with_bigint_for_xid8)))
            });
            return Ok(candidates.pop().filter(|_| candidates.is_empty()));
        }
        if candidates.iter().any(|it| it.types().into_iter().any(Type::has_xid8)) {
            self.admit_bigint_for_xid8(types)?;
        }
        candidates.retain(|it| fits(&it.types()));
        let choose = |signature: fn(&Candidate) -> Vec<Type>| {
            let signatures = Vec::from_iter(candidates.iter().map(signature));
            choose_overload(&Vec::from_iter(signatures.iter().map(Vec::as_slice)), types)
        };
        let chosen = match choose(Candidate::declared_types) {
            // Text has been stored while a polymorphic parameter counted as a match.
            Err(NoChoice::Ambiguous) if self.is_lenient() => choose(Candidate::types),
            chosen => chosen,
        };
        match chosen {
            Ok(chosen) => Ok(Some(candidates.swap_remove(chosen))),
            Err(NoChoice::NoneFits) => Ok(None),
            Err(why) => Err(no_routine(candidates[0].routine.kind(), &call.name, types, why)),
        }
    }
}

impl Candidate {
    /// `types` are those of all the arguments, the named ones included.
    fn of(routine: &Arc<Routine>, call: &FunctionCall, types: &[Type]) -> Option<Self> {
        let unnamed = types.len().checked_sub(call.named_arguments.len())?;
        let leading = routine.arguments().take(unnamed);
        let mut positions: Vec<_> = leading.map(|(position, _)| position).collect();
        let variadic = routine.parameters.iter().position(|parameter| parameter.is_variadic);
        let spread = variadic.filter(|it| !call.variadic && positions.last() == Some(it));
        if let Some(spread) = spread {
            positions.resize(unnamed, spread);
        }
        if positions.len() < unnamed
            || (variadic.is_some() && !call.variadic && !call.named_arguments.is_empty())
        {
            return None;
        }
        for (name, _) in &call.named_arguments {
            let mut free =
                routine.arguments().filter(|(position, _)| !positions.contains(position));
            let (position, _) =
                free.find(|(_, parameter)| parameter.name.as_ref() == Some(name))?;
            positions.push(position);
        }
        let element_of = |(&at, &given): (&usize, &Type)| match routine.parameters[at].base {
            Type::AnyElement => Some(given).filter(|it| *it != Type::Unknown),
            Type::AnyArray => given.element(),
            _ => None,
        };
        let element = if routine.is_polymorphic() {
            positions.iter().zip(types).find_map(element_of)?
        } else {
            Type::Unknown
        };
        let mut parameters = routine.arguments();
        parameters
            .all(|(position, parameter)| {
                positions.contains(&position) || parameter.default.is_some()
            })
            .then(|| Self {
                routine: routine.clone(),
                positions: positions.clone(),
                spread,
                element,
            })
    }

    /// No argument is converted to what another has made of `anyelement`.
    fn has_one_element(&self, given: &[Type]) -> bool {
        !self.routine.is_polymorphic()
            || self.positions.iter().zip(self.types()).zip(given).all(|((&at, own), given)| {
                !self.routine.parameters[at].base.is_polymorphic()
                    || [own, Type::Unknown].contains(given)
            })
    }

    pub fn types(&self) -> Vec<Type> {
        self.declared_types().into_iter().map(|it| it.instantiated(self.element)).collect()
    }

    /// A choice goes by these, so no argument counts as a match for a polymorphic parameter.
    pub fn declared_types(&self) -> Vec<Type> {
        let base = |&position: &usize| match self.routine.parameters[position].base {
            array if self.spread == Some(position) => array.element().unwrap_or(array),
            base => base,
        };
        self.positions.iter().map(base).collect()
    }
}
