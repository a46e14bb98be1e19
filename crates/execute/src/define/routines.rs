//! Changes a routine's attributes, its name or its schema.

use std::sync::Arc;

use conclave_plan::catalog::{Object, Routine, Vintage, spell_fully, stored_key};
use conclave_plan::stop::{Flow, fail, unsupported};
use conclave_syntax::Referent;
use conclave_syntax::ast::{ObjectKind, ObjectName, RoutineAttribute, unqualified};

use super::Definer;
use super::drop::find_object;
use super::objects::require_no_former_twin;

impl Definer<'_, '_> {
    fn routine_named(&self, kind: ObjectKind, name: &ObjectName) -> Flow<Arc<Routine>> {
        match find_object(self.catalog(), kind, name)? {
            Object::Routine(routine) => Ok(routine),
            _ => unreachable!("it was sought as one"),
        }
    }

    pub(super) async fn alter_routine(
        &mut self,
        kind: ObjectKind,
        name: &ObjectName,
        attributes: &[RoutineAttribute],
    ) -> Flow<()> {
        use RoutineAttribute::*;
        let mut new = Routine::clone(&*self.routine_named(kind, name)?);
        if new.aggregate.is_some() {
            fail!(WRONG_OBJECT_TYPE, "\"{}\" is an aggregate function", new.name);
        } else if new.is_procedure && attributes.iter().any(RoutineAttribute::is_for_functions) {
            fail!(INVALID_FUNCTION_DEFINITION, "invalid attribute in procedure definition");
        }
        for attribute in attributes {
            match attribute {
                SecurityDefiner(is) => new.security_definer = *is,
                SearchPath(path) => new.search_path.clone_from(path),
                CurrentPath => {
                    let path = self.executor.work.attempt.configuration.search_path();
                    new.search_path = Some(path.to_owned())
                }
                &Volatility { volatile, immutable } => {
                    (new.volatile, new.immutable) = (volatile, immutable)
                }
                Strict(is) => new.strict = *is,
                Hint => {}
            }
        }
        if new.is_polymorphic() {
            new.only_query()?;
        }
        self.executor.put_object(Object::Routine(Arc::new(new))).await
    }

    /// Gives it the key `renamed`. Triggers and stored texts follow it.
    pub(super) async fn rename_routine(
        &mut self,
        (kind, name): (ObjectKind, &ObjectName),
        renamed: &str,
    ) -> Flow<()> {
        let old = self.routine_named(kind, name)?;
        let mut new = Routine { name: renamed.to_owned(), ..Routine::clone(&old) };
        let (from, object) = (&old.name, Object::Routine(old.clone()));
        let namesakes = self.catalog().overloads(renamed);
        if namesakes.iter().any(|it| it.input_types() == new.input_types()) {
            fail!(DUPLICATE_FUNCTION, "{} \"{renamed}\" already exists", old.kind());
        } else if namesakes.iter().any(|it| it.aggregate.is_some() != old.aggregate.is_some()) {
            unsupported!("an aggregate and a function of one name");
        } else if !self.catalog().aggregates_using(&object).is_empty() {
            unsupported!("renaming or moving a function that an aggregate uses");
        }
        require_no_former_twin(self.catalog(), &new)?;
        if unqualified(from) != unqualified(renamed) {
            new.vintage = Vintage::Seen(self.executor.work.transaction.level());
        }
        // If a text may mean another form it is left alone, and so the statement is refused if it means this one.
        let is_only_form = self.catalog().overloads(from).len() == 1 && namesakes.is_empty();
        let respell = |referent, name: &str| {
            let is_it = stored_key(referent, name).is_some_and(|it| it == *from);
            (is_only_form && referent == Referent::Function && is_it).then(|| spell_fully(renamed))
        };
        let users = Vec::from_iter(self.catalog().dependents(from).cloned());
        let keys = Vec::from_iter(users.iter().map(Object::key));
        self.executor.work.remove_object(&object).await?;
        self.executor.put_object(Object::Routine(Arc::new(new))).await?;
        for mut user in users.into_iter().filter(|it| it.key() != object.key()) {
            for text in user.texts_mut() {
                *text = conclave_syntax::rewrite(text, respell)?;
            }
            if let (Object::Table(table), []) = (&mut user, &old.parameters[..]) {
                let triggers = Arc::make_mut(table).triggers.iter_mut();
                triggers
                    .filter(|it| it.function == *from)
                    .for_each(|it| it.function = renamed.into());
            }
            self.put_user(user).await?;
        }
        self.list_uses_anew(&keys).await
    }
}
