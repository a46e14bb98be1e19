//! Tables in memory, to which the messages of `pgoutput` are applied. Whatever does not fit them is an error.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use bytes::Buf;

pub type Row = BTreeMap<Arc<str>, Option<String>>;
type Key = Vec<Option<String>>;

#[derive(Default)]
pub struct Replica {
    /// It has all transactions before this.
    pub position: u64,
    tables: BTreeMap<u32, Table>,
    /// The messages of the open transaction, with their positions.
    open: Vec<(u64, Vec<u8>)>,
    /// A hash of each that it has applied, by its end.
    applied: BTreeMap<u64, u64>,
    /// The tag of each change that it has applied.
    pub tags: String,
    /// The rows that are inserted into the tables of these names are also listed, in their order.
    pub watched: Option<(&'static [&'static str], Vec<Row>)>,
}

#[derive(Default)]
struct Table {
    name: Arc<str>,
    /// As this connection has described them.
    columns: Option<Vec<Arc<str>>>,
    identity: Vec<Arc<str>>,
    is_unique: bool,
    rows: BTreeMap<Key, Vec<Row>>,
}

pub(crate) fn take_string(input: &mut &[u8]) -> Arc<str> {
    let text = std::ffi::CStr::from_bytes_until_nul(input).expect("a string");
    *input = &input[text.count_bytes() + 1..];
    text.to_string_lossy().into()
}

pub(crate) fn take_text(input: &mut &[u8]) -> Option<String> {
    let length = usize::try_from(input.get_i32()).ok()?;
    Some(String::from_utf8_lossy(input.split_off(..length).expect("a whole value")).into())
}

fn project(row: &Row, columns: &[Arc<str>]) -> Key {
    columns.iter().map(|name| row.get(name).cloned().flatten()).collect()
}

impl Table {
    fn describe(&mut self, mut body: &[u8]) {
        (_, self.name, self.is_unique) =
            (take_string(&mut body), take_string(&mut body), body.get_u8() == b'd');
        let columns = Vec::from_iter(
            (0..body.get_u16())
                .map(|_| (body.get_u8() == 1, take_string(&mut body), body.advance(8))),
        );
        let identity = Vec::from_iter(columns.iter().filter(|it| it.0).map(|it| it.1.clone()));
        self.columns = Some(columns.into_iter().map(|it| it.1).collect());
        if std::mem::replace(&mut self.identity, identity) != self.identity {
            for row in std::mem::take(&mut self.rows).into_values().flatten() {
                self.rows.entry(project(&row, &self.identity)).or_default().push(row);
            }
        }
    }

    fn change(
        &mut self,
        tag: u8,
        mut body: &[u8],
        inserted: Option<&mut Vec<Row>>,
    ) -> Result<(), String> {
        let (name, mut tuples) = (&self.name, Vec::new());
        let columns = self.columns.as_ref().ok_or("a table was not described")?;
        while let Ok(_kind) = body.try_get_u8() {
            assert_eq!(usize::from(body.get_u16()), columns.len());
            let value = |name: &Arc<str>| {
                (name.clone(), (body.get_u8() == b't').then(|| take_text(&mut body)).flatten())
            };
            tuples.push(Row::from_iter(columns.iter().map(value)));
        }
        let key = project(&tuples[0], &self.identity);
        if tag != b'I' && self.rows.get_mut(&key).and_then(Vec::pop).is_none() {
            return Err(format!("{name} has no row {key:.80?} to change"));
        }
        if let Some(new) = tuples.pop().filter(|_| tag != b'D') {
            let twins = self.rows.entry(project(&new, &self.identity)).or_default();
            if self.is_unique && !twins.is_empty() {
                return Err(format!("{name} has the row {key:.80?} already"));
            }
            if let (b'I', Some(inserted)) = (tag, inserted) {
                inserted.push(new.clone());
            }
            twins.push(new);
        }
        Ok(())
    }
}

impl Replica {
    pub fn at(position: u64) -> Self {
        Self { position, ..Self::default() }
    }

    pub fn load(&mut self, oid: u32, name: &str, rows: Vec<Row>) {
        self.tables.insert(
            oid,
            Table { name: name.into(), rows: [(Vec::new(), rows)].into(), ..Table::default() },
        );
    }

    /// A hash of each transaction that it has applied, by its end.
    pub fn applied(&self) -> &BTreeMap<u64, u64> {
        &self.applied
    }

    pub fn reconnect(&mut self) {
        self.open.clear();
        self.tables.values_mut().for_each(|table| table.columns = None);
    }

    /// A transaction that it has had before must be the same, down to the position of each message.
    pub fn take(&mut self, position: u64, message: &[u8]) -> Result<(), String> {
        if self.open.is_empty() != (message[0] == b'B') {
            return Err(format!("the message at {position:X} is out of place"));
        } else if message[0] != b'C' {
            self.open.push((position, message.into()));
            return Ok(());
        }
        let (messages, mut hasher) = (std::mem::take(&mut self.open), DefaultHasher::new());
        let changes = || messages.iter().filter(|(_, message)| !b"RY".contains(&message[0]));
        changes().for_each(|change| change.hash(&mut hasher));
        let is_new = position > self.position;
        if !changes().map(|it| it.0).chain([position]).is_sorted_by(|a, b| a < b) {
            return Err(format!("positions do not rise before {position:X}"));
        } else if !is_new && self.applied.get(&position) != Some(&hasher.finish()) {
            return Err(format!(
                "the transaction that ends at {position:X} is late, or not as it was"
            ));
        }
        self.applied.insert(position, hasher.finish());
        self.position = self.position.max(position);
        let mut due =
            messages.iter().map(|it| &it.1).filter(|message| is_new || message[0] == b'R');
        due.try_for_each(|message| self.apply(message[0], &message[1..]))
    }

    fn apply(&mut self, tag: u8, mut body: &[u8]) -> Result<(), String> {
        self.tags.extend(b"IUDTM".contains(&tag).then_some(char::from(tag)));
        match tag {
            b'R' => self.tables.entry(body.get_u32()).or_default().describe(body),
            b'I' | b'U' | b'D' => {
                let table = self.tables.entry(body.get_u32()).or_default();
                let watched = self.watched.as_mut().filter(|it| it.0.contains(&&*table.name));
                table.change(tag, body, watched.map(|it| &mut it.1))?
            }
            b'T' => body[5..]
                .chunks(4)
                .for_each(|mut oid| self.tables.entry(oid.get_u32()).or_default().rows.clear()),
            b'M' => self.retire(&body[9..]),
            _ => {}
        }
        Ok(())
    }

    /// For retention columns that are integers.
    fn retire(&mut self, mut body: &[u8]) {
        assert_eq!(&*take_string(&mut body), "conclave.retain_from");
        let content: BTreeMap<String, String> = serde_json::from_slice(&body[4..]).expect("JSON");
        let number = |text: &str| text.parse::<i64>().expect("an integer");
        let is_kept = |row: &Row| {
            row[&*content["column"]].as_deref().map(number) >= Some(number(&content["retain_from"]))
        };
        let tables = self.tables.values_mut().filter(|table| *table.name == content["table"]);
        tables.flat_map(|table| table.rows.values_mut()).for_each(|rows| rows.retain(is_kept));
    }

    /// Changes of schema are not sent, so only the tables of `truth` count, and the columns that all rows have here.
    pub fn agrees_with(&self, truth: &Self) -> Result<(), String> {
        for (oid, theirs) in &truth.tables {
            let [own, theirs] = [self.tables.get(oid), Some(theirs)]
                .map(|table| table.into_iter().flat_map(|it| it.rows.values().flatten()));
            let mut columns = Vec::from_iter(theirs.clone().take(1).flat_map(Row::keys).cloned());
            columns.retain(|name| own.clone().all(|row| row.contains_key(name)));
            let [own, theirs] = [own, theirs].map(|rows| {
                let mut rows = Vec::from_iter(rows.map(|row| project(row, &columns)));
                rows.sort();
                rows
            });
            if own != theirs {
                let [a, b] = [&own, &theirs].map(BTreeSet::from_iter);
                let (name, examples) = (
                    &truth.tables[oid].name,
                    format!("{:?}", [a.difference(&b).next(), b.difference(&a).next()]),
                );
                return Err(format!(
                    "the copy of {name} differs: it has {} rows for {}, and {examples:.400}",
                    own.len(),
                    theirs.len()
                ));
            }
        }
        Ok(())
    }
}
