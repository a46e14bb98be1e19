//! From level 7 on, a change of an enum's labels writes nothing but the enum.
//!
//! Other objects have copies of their types, and rows have a label beside its rank. Both may be stored as they were before
//! the change. The copies are renewed as the catalog is read, and the labels as a row is.

use std::sync::Arc;

use conclave_value::{Result, Type, Value};

use super::store::prepare;
use super::{Catalog, Contents, Object, ObjectKey};
use crate::plan::has_enum;
use crate::stop::Flow;

/// Gives the values of enums, at any depth, the labels that their ranks have in `base`.
#[inline(never)]
pub fn renew_labels(value: &mut Value, base: Type) -> Result<()> {
    if let (Value::Labeled(own), Some(labels)) = (&mut *value, base.labels()) {
        if let Ok(at) = labels.binary_search_by_key(&own.number, |it| it.number)
            && labels[at].label != own.label
        {
            *own = labels[at].clone();
        }
    } else if value.items().is_some() && has_enum(base, &|_| true) {
        *value = value.map_items(|at, item| {
            let inner = base.element().or_else(|| Some(base.fields()?.get(at)?.1.base));
            let mut item = item.clone();
            inner.map_or(Ok(()), |inner| renew_labels(&mut item, inner)).map(|()| item)
        })?;
    }
    Ok(())
}

impl Contents {
    /// Renews all copies of the object with this key, if it is an enum. Returns the names whose dependents it has gone through.
    pub(super) fn spread_enum(&mut self, key: &ObjectKey) -> Flow<Vec<String>> {
        let mut names = Vec::new();
        if matches!(self.objects.get(key), Some(Object::Type(it)) if it.labels().is_some()) {
            self.spread_type(key, &mut names)?;
        }
        Ok(names)
    }

    pub(super) fn spread_all_enums(&mut self) -> Flow<()> {
        self.objects.clone().keys().try_for_each(|key| self.spread_enum(key).map(drop))
    }

    fn spread_type(&mut self, key: &ObjectKey, names: &mut Vec<String>) -> Flow<()> {
        let (ObjectKey::Relation(name), Some(source)) = (key, self.objects.get(key).cloned())
        else {
            return Ok(());
        };
        names.push(name.clone());
        let (all, first) =
            (self.dependents.clone(), (name.clone(), ObjectKey::Relation(String::new())));
        for (_, key) in all.range(first..).take_while(|(used, _)| used == name) {
            let Some(user) = self.objects.get(key) else { continue };
            let mut copies = user.copied_types();
            copies.retain(|it| it.user().is_some_and(|it| it.oid == source.oid() + 1));
            let Some(new) = copies.first().and_then(|_| source.own_type()) else { continue };
            if copies.iter().any(|it| !it.element().unwrap_or(*it).is_same_version(new)) {
                let mut renewed = user.retyped(new);
                prepare(&mut renewed)?;
                self.set(key.clone(), Some(renewed));
            }
            self.spread_type(key, names)?;
        }
        Ok(())
    }
}

impl Catalog {
    /// For a private one, in which the object with this key has just been put.
    pub(super) fn spread_enum(&mut self, key: &ObjectKey) -> Flow<()> {
        for name in Arc::make_mut(&mut self.contents).spread_enum(key)? {
            self.dependents(&name).for_each(drop);
        }
        Ok(())
    }
}
