//! `ALTER TYPE … RENAME VALUE` beside the plans that outlast it.
//!
//! In PostgreSQL a prepared statement goes on meaning the values that it spelt, and a cursor shows them by their new labels. Here a
//! value carries its label, and a plan is made anew from its text. So both are refused from then on.

use std::sync::Arc;

use conclave_value::{Labeled, Result, SqlError, Type, Value};

use super::{Body, Plan, Uses};
use crate::catalog::{Catalog, Object};

/// A value of an enum, as a statement has spelt it.
#[derive(Clone)]
pub struct Spelling(Type, Arc<Labeled>);

impl Uses {
    /// For a literal, which may have them at any depth.
    pub(crate) fn note_spellings(&mut self, value: &Value, base: Type) {
        if base.user().is_none() {
            return;
        } else if let Value::Labeled(label) = value {
            return self.spellings.push(Spelling(base, label.clone()));
        }
        for (at, item) in value.items().unwrap_or_default().iter().enumerate() {
            let inner = base.element().or_else(|| Some(base.fields()?.get(at)?.1.base));
            inner.inspect(|&inner| self.note_spellings(item, inner));
        }
    }
}

fn is_renamed(base: Type, value: &Labeled, catalog: &Catalog) -> bool {
    let labels = catalog.present_version(base).labels().unwrap_or_default();
    labels.iter().any(|it| it.number == value.number && it.label != value.label)
}

/// Whether `is_meant` holds for an enum within the type.
pub fn has_enum(base: Type, is_meant: &dyn Fn(Type) -> bool) -> bool {
    let base = base.element().unwrap_or(base);
    base.labels().is_some() && is_meant(base)
        || base.fields().into_iter().flatten().any(|it| has_enum(it.1.base, is_meant))
}

impl Catalog {
    /// Those of the `earlier` catalog's values of enums that are meant, and have another label here. Even in the same
    /// version it looks their types up, so that the transaction cannot go on beyond a rename.
    pub fn labels_renamed_since(
        &self,
        earlier: &Self,
        is_meant: impl Fn(&Labeled) -> bool,
    ) -> Vec<Arc<Labeled>> {
        let mut former = Vec::new();
        for object in earlier.objects() {
            if let &Object::Type(base) = object {
                let labels = base.labels().unwrap_or_default().iter();
                former.extend(
                    labels.filter(|it| is_meant(it) && is_renamed(base, it, self)).cloned(),
                );
            }
        }
        former
    }
}

impl Plan {
    pub fn spellings(&self) -> &[Spelling] {
        match &self.body {
            Body::Declare { inner, .. } => inner.spellings(),
            _ => &self.uses.spellings,
        }
    }

    /// Fails unless its literals would be read as the same values of their enums.
    pub fn require_same_spellings(&self, catalog: &Catalog) -> Result<()> {
        match self.spellings().iter().find(|it| is_renamed(it.0, &it.1, catalog)) {
            Some(Spelling(base, old)) => Err(SqlError::unsupported(format_args!(
                "running a statement that was prepared before the label \"{}\" of {base} was renamed",
                old.label
            ))
            .with_hint("Prepare it again.")),
            None => Ok(()),
        }
    }

    /// Fails if its rows may show a label that has been renamed.
    pub fn require_same_labels(&self, catalog: &Catalog) -> Result<()> {
        let has_changed = |base: Type| {
            base.labels().unwrap_or_default().iter().any(|it| is_renamed(base, it, catalog))
        };
        let columns = self.uses.tables.iter().flat_map(|it| it.live_columns());
        let mut types = (columns.map(|it| it.1.declared.base))
            .chain(self.fields.iter().flatten().map(|it| it.declared.base))
            .chain(self.parameters.iter().copied())
            .chain(self.uses.spellings.iter().map(|it| it.0));
        match types.any(|it| has_enum(it, &has_changed)) {
            true => Err(SqlError::unsupported(
                "reading on in a cursor after a label of an enum that it uses was renamed",
            )
            .with_hint("Open it again.")),
            false => Ok(()),
        }
    }
}
