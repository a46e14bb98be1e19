//! Domains. A value of one is a value of its base type, and only a declaration knows of the domain.
//! Whatever is converted to that declaration is checked.

use std::sync::Arc;

use conclave_value::{Cast, Coercion, Context, DeclaredType, Modifier, Result, Value};
use serde::{Deserialize, Serialize};

use super::{Catalog, Check, Column, Formula, NEW_OID, Object, Oid};
use crate::bind::FormulaBinder;
use crate::stop::{error, fail};

#[derive(Clone, Serialize, Deserialize)]
pub struct Domain {
    pub oid: Oid,
    pub name: String,
    /// It may be another domain.
    pub over: DeclaredType,
    pub not_null: bool,
    pub default: Option<String>,
    /// In the order of their names. Each is over a row of one column, [`Domain::VALUE`].
    pub checks: Vec<Check>,
}

impl Domain {
    pub const VALUE: &str = "value";

    /// As for any type, the identifier is the one after the object's.
    pub fn declared(&self) -> DeclaredType {
        DeclaredType { base: self.over.base, modifier: Some(Modifier::Domain(self.oid + 1)) }
    }

    /// What its checks call `VALUE`.
    pub fn column(&self) -> Column {
        Column {
            oid: NEW_OID,
            name: Self::VALUE.to_owned(),
            declared: self.over.without_domain(),
            not_null: false,
            default: None,
            missing: Value::Null,
            is_dropped: false,
        }
    }

    pub fn weight_of_formulas(&self) -> usize {
        self.checks.iter().map(|it| it.condition.weight).sum()
    }

    /// For a check that is to be added.
    pub fn formula(&self, text: &str, context: &Context) -> Result<Formula> {
        let (columns, names) = ([self.column()], vec![(Self::VALUE.to_owned(), 0)]);
        let mut binder = FormulaBinder::beside(&columns, self.weight_of_formulas());
        Ok(binder.bind(text, names, true, context)?.0)
    }

    pub(super) fn bind_formulas(&mut self) -> Result<()> {
        let columns = [self.column()];
        let mut binder = FormulaBinder::of_stored(&columns);
        for Check { condition, .. } in &mut self.checks {
            let names = vec![(Self::VALUE.to_owned(), 0)];
            *condition = binder.bind(&condition.text, names, true, &condition.reading.context())?.0;
        }
        Ok(())
    }

    pub(crate) fn without_unproven(self: &Arc<Self>) -> Arc<Self> {
        if self.checks.iter().all(|check| !check.is_unproven) {
            return self.clone();
        }
        let mut proven = Self::clone(self);
        proven.checks.retain(|check| !check.is_unproven);
        Arc::new(proven)
    }

    /// Gives the value the length or scale of what the domain is over, and checks it.
    pub(crate) fn admit(&self, value: Value, context: &Context) -> Result<Value> {
        let cast = Cast::find(self.over.base, self.over.without_domain(), Coercion::Assignment);
        let value = cast.expect("a type converts to itself").apply(value, context)?;
        self.check(&value, context).map(|()| value)
    }

    /// Only its own constraints, not those of a domain that it is over.
    pub fn check(&self, value: &Value, context: &Context) -> Result<()> {
        let (name, row) = (&self.name, std::slice::from_ref(value));
        if self.not_null && value.is_null() {
            fail!(NOT_NULL_VIOLATION, "domain {name} does not allow null values");
        }
        for Check { name: check, condition, .. } in &self.checks {
            if condition.bound.evaluate(row, context)?.as_bool() == Some(false) {
                let mut error = error!(
                    CHECK_VIOLATION,
                    "value for domain {name} violates check constraint \"{check}\""
                );
                error.constraint = Some(check.clone());
                return Err(error);
            }
        }
        Ok(())
    }
}

impl Catalog {
    #[inline]
    pub(crate) fn domain_of(&self, declared: DeclaredType) -> Option<&Arc<Domain>> {
        if let Object::Domain(it) = self.owner_of(declared.domain()?)? { Some(it) } else { None }
    }

    /// That of the declaration, the one that that is over, and so on.
    pub fn domains_of(&self, declared: DeclaredType) -> impl Iterator<Item = &Arc<Domain>> {
        std::iter::successors(self.domain_of(declared), |domain| self.domain_of(domain.over))
    }

    pub fn underlying(&self, declared: DeclaredType) -> DeclaredType {
        self.domains_of(declared).last().map_or(declared, |domain| domain.over)
    }

    pub fn default_of(&self, declared: DeclaredType) -> Option<&str> {
        self.domain_of(declared)?.default.as_deref()
    }
}
