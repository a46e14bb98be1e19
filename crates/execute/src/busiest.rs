//! Names for the trees and keys that the layer below finds busy.

use std::collections::BTreeMap;
use std::time::Duration;

use conclave_plan::catalog::{Catalog, Path, Table};
use conclave_profile::Rates;
use conclave_transaction::TreeId;
use conclave_value::{Context, key};
use serde::{Deserialize, Serialize};

use crate::Engine;

/// A table or an index, or one of its keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Busy {
    pub relation: String,
    /// As `(a, b)=(1, 2)`. It is row data, and so is for the administrator's eyes only.
    pub key: Option<String>,
    pub rates: Rates,
}

impl Engine {
    /// What the transactions that committed on this instance have touched most, within `window`.
    /// Nothing is read for this, so whatever the cached catalog does not know is left out.
    pub fn busiest(&self, window: Duration) -> Vec<Busy> {
        let (busiest, catalog) = (self.router().profiler().busiest(window), self.latest_catalog());
        let trees = busiest.trees.into_iter().filter_map(|(tree, rates)| {
            let (table, path) = owner(&catalog, tree)?;
            Some(Busy { relation: relation_name(table, path), key: None, rates })
        });
        let keys = busiest.keys.into_iter().filter_map(|(tree, key, rates)| {
            let (table, path) = owner(&catalog, tree)?;
            let key = Some(describe(table, path, &key)?);
            Some(Busy { relation: relation_name(table, path), key, rates })
        });
        trees.chain(keys).collect()
    }

    /// The names of the tables, indexes and sequences that the cached catalog knows.
    pub fn names_of_trees(&self) -> BTreeMap<TreeId, String> {
        let catalog = self.latest_catalog();
        let relations = catalog.tables().flat_map(|table| {
            table.paths().map(|path| (table.tree_of(path), relation_name(table, path)))
        });
        relations.chain(catalog.sequences().map(|it| (it.tree, dotted(&it.name)))).collect()
    }
}

fn owner(catalog: &Catalog, tree: TreeId) -> Option<(&Table, Path)> {
    catalog.tables().find_map(|table| {
        table.paths().find(|&path| table.tree_of(path) == tree).map(|path| (&**table, path))
    })
}

fn relation_name(table: &Table, path: Path) -> String {
    dotted(if path == Path::Primary { &table.name } else { table.name_of(path) })
}

/// Outside `public`, a catalog's key has a zero byte after its schema, which no client may be sent.
/// A name that could pass for another's schema and name is quoted.
fn dotted(key: &str) -> String {
    let spell = |name: &str| match name.contains(['.', '"']) {
        true => conclave_syntax::quote_identifier(name),
        false => name.to_owned(),
    };
    Vec::from_iter(key.split('\0').map(spell)).join(".")
}

/// The key at which a scan began may have only some of its columns, or none.
fn describe(table: &Table, path: Path, mut key: &[u8]) -> Option<String> {
    let columns = table.columns_of(path);
    let decode = |&column: &usize| key::decode(table.columns[column].declared.base, &mut key).ok();
    let values: Vec<_> = columns.iter().map_while(decode).collect();
    let columns = Some(&columns[..values.len()]).filter(|columns| !columns.is_empty())?;
    Some(table.describe_key(columns, &values, &Context::default()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn two_tables_never_share_a_name() {
        assert_eq!(["bank\0t", "bank.t", "T"].map(super::dotted), ["bank.t", "\"bank.t\"", "T"]);
    }
}
