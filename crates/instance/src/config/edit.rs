//! Changing `cluster.toml` without losing what an operator has written in it.

use conclave_types::{DiskId, NodeId};
use serde::Serialize;
use toml_edit::{ArrayOfTables, DocumentMut, Item, Table};

use super::{Config, ConfigError, DiskConfig, InstanceConfig};

/// One change to the list of disks or of instances. Making it twice is the same as making it once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConfigEdit {
    /// Adds the disk, or changes the one with that id.
    PutDisk(DiskConfig),
    RemoveDisk(DiskId),
    /// Adds the instance, or changes the one with that id.
    PutInstance(InstanceConfig),
    RemoveInstance(NodeId),
}

impl Config {
    /// This configuration after `edits`, if that is a valid one.
    pub fn edited(&self, edits: &[ConfigEdit]) -> Result<Self, ConfigError> {
        Self::parse(&edit_text(&self.to_toml(), edits)?)
    }
}

/// `text` after `edits`, with its comments and the spelling of all that they do not change.
pub(crate) fn edit_text(text: &str, edits: &[ConfigEdit]) -> Result<String, ConfigError> {
    let before = Config::parse(text)?;
    let mut document: DocumentMut = text.parse().expect("it has just been parsed");
    for edit in edits {
        match edit {
            ConfigEdit::PutDisk(disk) => {
                put(tables(&mut document, "disk"), disk.id.0, before.disk(disk.id), disk);
            }
            ConfigEdit::PutInstance(it) => {
                put(tables(&mut document, "instance"), it.id.0, before.instance(it.id), it);
            }
            ConfigEdit::RemoveDisk(id) => {
                tables(&mut document, "disk").retain(|table| !has_id(table, id.0));
            }
            ConfigEdit::RemoveInstance(id) => {
                tables(&mut document, "instance").retain(|table| !has_id(table, id.0));
            }
        }
    }
    Ok(document.to_string())
}

fn tables<'a>(document: &'a mut DocumentMut, name: &str) -> &'a mut ArrayOfTables {
    let item = &mut document[name];
    // A list may also be written inline.
    let tables = std::mem::take(item).into_array_of_tables().unwrap_or_default();
    *item = Item::ArrayOfTables(tables);
    item.as_array_of_tables_mut().expect("it was just made one")
}

fn has_id(table: &Table, id: u16) -> bool {
    table.get("id").and_then(Item::as_integer) == Some(id.into())
}

fn put<T: Serialize>(tables: &mut ArrayOfTables, id: u16, old: Option<&T>, new: &T) {
    let (old, mut new) = (old.map(table_of).unwrap_or_default(), table_of(new));
    let Some(table) = tables.iter_mut().find(|table| has_id(table, id)) else {
        new.decor_mut().set_prefix("\n");
        new.set_position(None);
        return tables.push(new);
    };
    table.retain(|key, _| new.contains_key(key) || !old.contains_key(key));
    for (key, item) in &new {
        if old.get(key).is_some_and(|old| old.to_string() == item.to_string()) {
            continue;
        }
        let mut item = item.clone();
        if let (Some(value), Some(written)) =
            (item.as_value_mut(), table.get(key).and_then(Item::as_value))
        {
            *value.decor_mut() = written.decor().clone();
        }
        table[key] = item;
    }
}

fn table_of(value: &impl Serialize) -> Table {
    let text = toml::to_string(value).expect("a configuration can be written");
    text.parse::<DocumentMut>().expect("what was written can be read").into_table()
}

#[cfg(test)]
mod tests {
    use conclave_types::ClusterId;

    use super::*;
    use crate::config::Layout;

    #[test]
    fn edits_keep_comments_and_can_be_repeated() {
        let config = Layout::default().plan(ClusterId(7)).unwrap();
        let text = config.to_toml().replace("vote = false", "# rack 2\nvote = false # for now");
        let voter = DiskConfig { vote: true, ..config.disks[5].clone() };
        let added = DiskConfig { id: DiskId(7), vote: false, ..config.disks[0].clone() };
        let edits = [
            ConfigEdit::RemoveDisk(DiskId(1)),
            ConfigEdit::PutDisk(voter.clone()),
            ConfigEdit::PutDisk(added.clone()),
            ConfigEdit::RemoveInstance(NodeId(2)),
            ConfigEdit::PutInstance(InstanceConfig {
                id: NodeId(4),
                ..config.instances[1].clone()
            }),
        ];
        let edited = edit_text(&text, &edits).unwrap();
        assert!(edited.starts_with("# A Conclave cluster."), "{edited}");
        assert!(
            edited.contains("# rack 2\nvote = true # for now\n\n[[disk]]\nid = 7\n"),
            "{edited}"
        );
        assert_eq!(edit_text(&edited, &edits).unwrap(), edited);

        let after = Config::parse(&edited).unwrap();
        assert_eq!(after.disks, [&config.disks[1..5], &[voter, added]].concat());
        assert!(after.instances.iter().map(|it| it.id.0).eq([1, 3, 4]));
        let none = Vec::from_iter(config.disks.iter().map(|it| ConfigEdit::RemoveDisk(it.id)));
        assert!(config.edited(&none[1..]).unwrap_err().message.contains("two failure groups"));
    }
}
