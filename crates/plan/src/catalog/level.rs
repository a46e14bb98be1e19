//! Keeps out of the database what the previous release could not load, for as long as that may still run.

use conclave_syntax::Referent;
use conclave_types::Level;
use conclave_value::{Result, Type, resolve_function};

use super::vintage::added_at;
use super::{Catalog, Formula, Object, stored_key};
use crate::plan::{Expression, Operation};
use crate::stop::error;

/// Refuses `what` unless the cluster has the `level` of this release.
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
        // A formula is bound as its table is loaded, so all that it has counts. Other texts are bound when they are used.
        let formulas = match object {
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
            Object::Table(table) => Vec::from_iter(table.formulas().map(|it| it.1)),
            Object::Domain(domain) => domain.checks.iter().map(|it| &it.condition).collect(),
            _ => Vec::new(),
        };
        for formula in formulas {
            if formula.bound.any(&is_of_level_6) || may_call_date_of_text(formula)? {
                return refuse("this check, index or generated column");
            }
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

fn is_of_level_6(part: &Expression) -> bool {
    let types = Vec::from_iter(part.operands.iter().map(Expression::base));
    matches!(part.operation, Operation::Function(it) if added_at(it.name(), &types) == Some(Level::V0_6))
}

/// `date` was a function before, but not of a text.
fn may_call_date_of_text(formula: &Formula) -> Result<bool> {
    let is_it = |part: &Expression| {
        matches!(part.operation, Operation::Cast(_))
            && part.base() == Type::Date
            && part.operands[0].base().is_string()
    };
    let is_call = |it: &(Referent, String)| {
        matches!(it.0, Referent::Function | Referent::BuiltIn) && it.1 == "date"
    };
    Ok(formula.bound.any(&is_it) && conclave_syntax::references(&formula.text)?.iter().any(is_call))
}
