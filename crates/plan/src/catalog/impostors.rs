//! Keeps a role from slipping its own objects to code that has another's rights.
//!
//! A `SECURITY DEFINER` routine finds names by its caller's search path unless it has its own, and in either case looks
//! among its caller's temporary objects first. PostgreSQL leaves it at that. Here the routine is refused if it finds what
//! a role is in charge of that lacks the routine's rights, and that is temporary or may be standing in for something else:
//! for another owner's object, or for one that the routine would make itself.

use conclave_syntax::ast::{schema_of, unqualified};
use conclave_value::Result;

use super::{
    Basis, Catalog, Grants, Named, Object, Routine, RoutineId, is_temporary, key_in, schema_name,
    schemas_of,
};
use crate::stop::error;

/// A type's name is a cast too.
fn is_built_in(function: &str) -> bool {
    conclave_value::is_built_in(function)
        || conclave_value::Type::from_internal_name(function).is_some()
        || super::KnownExtension::with_function(function).is_some()
}

impl Named {
    /// Who is in charge of a type takes another lookup, so each is listed.
    pub(super) fn of_roles(&self) -> impl Iterator<Item = Object> {
        self.objects().filter(|it| {
            !matches!(it, Object::Schema(_))
                && it.grants().is_none_or(|it| it.owner_in_charge().is_some())
        })
    }
}

impl Basis {
    #[inline]
    pub fn may_have_impostors(&self) -> bool {
        !self.of_roles.is_empty()
    }
}

impl Catalog {
    /// For a statement that makes a relation or a type. Whatever has that name already was not made by its code.
    pub(crate) fn note_creation(&self, name: &str) {
        if let Some(witness) = self.witness.as_ref().filter(|_| schema_of(name).is_none()) {
            witness.lock().created.insert(name.to_owned());
            schemas_of(&self.path).for_each(|schema| _ = self.named(&key_in(schema, name)));
        }
    }

    /// For code that has this `basis`, calls those `callees`, and runs with the rights of `lender`. Its `routine` is
    /// absent if its names are found only as it runs.
    pub fn refuse_impostors(
        &self,
        (routine, basis, callees): (Option<&Routine>, &Basis, &[RoutineId]),
        lender: Option<&str>,
    ) -> Result<()> {
        basis.of_roles.iter().try_for_each(|it| {
            let is_created =
                !matches!(it, Object::Routine(_)) && basis.created.contains(unqualified(it.name()));
            self.refuse_impostor(it, (routine, callees, is_created), lender)
        })
    }

    /// The same for one object that such code has found. If its name `is_created`, the code would make one like it.
    pub fn refuse_impostor(
        &self,
        object: &Object,
        (routine, callees, is_created): (Option<&Routine>, &[RoutineId], bool),
        lender: Option<&str>,
    ) -> Result<()> {
        let (schema, name) = (schema_name(object.name()), unqualified(object.name()));
        let is_chosen =
            routine.is_some_and(|it| it.search_path.is_some() || schema == schema_name(&it.name));
        let may_be_planted = match (object, routine) {
            _ if is_temporary(schema) => true,
            _ if !schemas_of(&self.path).any(|it| it == schema) => false,
            (Object::Routine(it), Some(own)) => {
                it.id != own.id
                    && (callees.contains(&it.id) || it.is_polymorphic() || it.aggregate.is_some())
            }
            _ => !is_chosen,
        };
        if !may_be_planted {
            return Ok(());
        }
        let guard = self.guard_of(object);
        let owner = guard.grants().and_then(Grants::owner_in_charge);
        let is_trusted =
            |owner: Option<&str>| owner == lender || self.rights_of_owner(owner).include(lender);
        if is_trusted(owner) {
            return Ok(());
        }
        let is_routine = matches!(object, Object::Routine(_));
        let is_rival = |other: &&Object| {
            let guard = self.guard_of(other);
            unqualified(other.name()) == name
                && (is_routine || !matches!(other, Object::Routine(_)))
                && !matches!(
                    other,
                    Object::Schema(_)
                        | Object::Role(_)
                        | Object::Database(_)
                        | Object::Publication(_)
                        | Object::Extension(_)
                )
                && !is_temporary(schema_name(other.name()))
                && if routine.is_some() {
                    guard.owner() != owner
                } else {
                    is_trusted(guard.owner())
                }
        };
        // Where the routine's author has chosen the schema, no third role's namesake may stop it.
        let stands_in = || match is_chosen {
            true => self.visible_routines(name).iter().any(|it| is_trusted(it.grants.owner())),
            false => is_created || self.namesakes(name, false, |_| true).iter().any(is_rival),
        };
        if !(is_temporary(schema) || (is_routine && is_built_in(name)) || stands_in()) {
            return Ok(());
        }
        let (title, owner) = (object.title(), owner.unwrap_or_default());
        Err(error!(
            INSUFFICIENT_PRIVILEGE,
            "{title} belongs to role \"{owner}\", and may not be used with another role's rights here"
        )
        .with_detail("It is temporary, or has the name of something else that may have been meant.")
        .with_hint("Give the SECURITY DEFINER routine a search_path that ends with pg_temp."))
    }
}
