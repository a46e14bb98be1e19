//! Keeps out of the database what the previous release could not load, for as long as that may still run.

use conclave_syntax::Referent;
use conclave_types::Level;
use conclave_value::{Result, Type, resolve_function};

use super::vintage::added_at;
use super::{Catalog, Object, stored_key};
use crate::stop::error;

/// Refuses `what` unless the cluster has at least level 6.
pub fn require_finalized(level: Level, what: &str) -> Result<()> {
    match level >= Level::V0_6 {
        true => Ok(()),
        false => Err(error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "{what} must wait until the upgrade is finalized"
        )
        .with_hint("Run `conclave upgrade finalize`.")),
    }
}

impl Catalog {
    /// For an object that is to be stored, whose formulas are bound.
    pub(super) fn admit_at(&self, level: Level, object: &Object) -> Result<()> {
        if level >= Level::V0_6 {
            return Ok(());
        }
        let refuse = |what: &str| require_finalized(level, &format!("storing {what}"));
        if let Some(new) = object.types().into_iter().find(|it| it.is_of_level_6()) {
            return refuse(&format!("the type {new}"));
        }
        match object {
            Object::Table(table) if table.indexes.iter().any(|it| it.has_equal_nulls) => {
                return refuse("NULLS NOT DISTINCT");
            }
            Object::Table(table) if table.grants.has_columns() => {
                return refuse("a privilege on a column");
            }
            Object::Role(role) if role.details != Default::default() => {
                return refuse("a membership, NOINHERIT or VALID UNTIL");
            }
            Object::Acl(acl) => return refuse(&format!("privileges for {}", acl.on.title())),
            // The previous release refuses each login that has a default which it does not know.
            Object::Defaults(it)
                if it.settings.iter().any(|it| it.0.eq_ignore_ascii_case("defer_inserts")) =>
            {
                return refuse("a default for defer_inserts");
            }
            _ => {}
        }
        // Release 0.6 has stored some at this level, which must not block other changes of their objects.
        let novelties = self.novelties_of(object);
        let earlier = || self.object(&object.key()).map_or(0, |it| self.novelties_of(it).len());
        if let Some(novelty) = novelties.last().filter(|_| novelties.len() > earlier()) {
            return refuse(novelty);
        }
        for text in object.clone().texts_mut() {
            let references = conclave_syntax::references(text)?;
            if let Some((_, name)) = references.iter().find(|it| self.means_news(it.0, &it.1)) {
                return refuse(&format!("a use of {name}"));
            }
        }
        Ok(())
    }

    /// Whether this name in a stored text stands for something that release 0.6 has brought.
    fn means_news(&self, referent: Referent, name: &str) -> bool {
        let is_cast = || match Type::from_internal_name(name) {
            Some(base) => {
                resolve_function(name, &[base]).is_err()
                    && !base.is_reference()
                    && base != Type::Date
            }
            None => stored_key(referent, name).is_some_and(|key| {
                name.contains('\0') && self.overloads(&key).is_empty() && self.is_name_taken(&key)
            }),
        };
        match referent {
            Referent::Feature => true,
            Referent::Function | Referent::BuiltIn => {
                added_at(name, &[]) == Some(Level::V0_6) || is_cast()
            }
            _ => false,
        }
    }
}
