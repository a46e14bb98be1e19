//! Keeps a view's answer when the columns of what it reads change, by saying more in its text.

use std::collections::BTreeMap;

use conclave_plan::bind::{Item, Origin, Trace, trace_view};
use conclave_plan::catalog::{Catalog, Object, View};
use conclave_syntax::{Referent, quote_identifier as quote};

/// Text for the stars or the aliases at these positions.
type Replacements = BTreeMap<u32, String>;

/// The view, with a text that means in `after` what its own meant in `before`. The least is tried first:
/// stars are written out, and then its tables' columns are given the names that it knew them by.
pub(super) fn restated(before: &Catalog, after: &Catalog, object: &Object) -> Option<View> {
    let (Object::View(view), Some(Object::View(old))) = (object, before.owner_of(object.oid()))
    else {
        return None;
    };
    let was = trace_view(before, old).ok().filter(|_| old.text == view.text)?;
    let (mut grown, none) = (was.stars.clone(), Replacements::new());
    let stars = trace_view(after, view).map(|it| it.stars).unwrap_or_default();
    grown.retain(|position, list| stars.get(position) != Some(list));
    let aliases = Replacements::from_iter(
        was.meaning
            .items
            .iter()
            .filter_map(|item| alias_list((before, after), &was, item, &view.text)),
    );
    [(&grown, &none), (&was.stars, &none), (&grown, &aliases), (&was.stars, &aliases)]
        .into_iter()
        .filter_map(|(stars, aliases)| with_replacements(view, stars, aliases))
        .find(|new| trace_view(after, new).is_ok_and(|it| was.meaning.is_same(&it.meaning)))
}

fn with_replacements(view: &View, stars: &Replacements, aliases: &Replacements) -> Option<View> {
    let replace = |referent, name: &str, position| match referent {
        Referent::Star if name == "table" => {
            Some(format!("SELECT {} FROM ", stars.get(&position)?))
        }
        Referent::Star => Some(format!(" {} ", stars.get(&position)?)),
        Referent::Alias => aliases.get(&position).cloned(),
        _ => None,
    };
    let text = conclave_syntax::rewrite_at(&view.text, replace).ok()?;
    (text != view.text).then(|| View { text, ..view.clone() })
}

fn columns_of(catalog: &Catalog, key: &str) -> Option<Vec<(String, Origin)>> {
    Some(match catalog.relation(key).ok()? {
        Object::Table(it) => {
            it.live_columns().map(|(at, it)| (it.name.clone(), Origin::Position(at))).collect()
        }
        Object::View(it) => {
            it.columns.iter().map(|it| (it.name.clone(), Origin::Name(it.name.clone()))).collect()
        }
        _ => return None,
    })
}

/// For an item whose columns have changed. A new one gets a name that nothing in `text` could mean.
fn alias_list(
    (before, after): (&Catalog, &Catalog),
    trace: &Trace,
    item: &Item,
    text: &str,
) -> Option<(u32, String)> {
    let (position, key) = item.relation.as_ref()?;
    let columns =
        columns_of(after, key).filter(|it| Some(it) != columns_of(before, key).as_ref())?;
    let all_columns = || trace.meaning.items.iter().flat_map(|item| &item.columns);
    let (text, mut names) = (text.to_lowercase(), Vec::new());
    for (own, origin) in &columns {
        let known = item.columns.iter().find(|it| it.1 == *origin).map(|it| it.0.clone());
        let is_taken = |name: &str| {
            text.contains(&name.to_lowercase())
                || names.iter().any(|it| it == name)
                || all_columns().any(|it| it.0 == name)
        };
        names.push(
            known.unwrap_or_else(|| super::invent_name(&[&item.alias, own], "new", is_taken)),
        );
    }
    let names = Vec::from_iter(names.iter().map(|name| quote(name)));
    Some((*position, format!(" {}({})", quote(&item.alias), names.join(", "))))
}
