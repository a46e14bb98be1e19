//! How far an import has come. It is stored in the cluster, in the schema `conclave_import`.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{BuildHasher, RandomState};

use anyhow::{Context, Result, ensure};

use crate::client::{Client, literal};
use crate::dump::Object;
use crate::guard::PASS;

/// A position in the source's WAL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lsn(pub u64);

impl Lsn {
    pub fn parse(text: &str) -> Result<Self> {
        let (high, low) = text.split_once('/').with_context(|| format!("{text:?} is no LSN"))?;
        Ok(Self(u64::from_str_radix(high, 16)? << 32 | u64::from_str_radix(low, 16)?))
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Position {
    /// Every transaction that committed before this is applied. It is zero until there is a slot.
    pub lsn: Lsn,
    /// So are this many changes of the transaction that commits here.
    pub part: (Lsn, u64),
}

/// The kinds of rows in `conclave_import.definitions`.
#[derive(Clone, Copy, Debug)]
pub enum Note {
    /// The source's schema at the start, as its catalog has it, and as `pg_dump` writes it.
    Fingerprint,
    Dump,
    /// See [`State::settings`].
    Settings,
    /// A difference that the user has been told of.
    Listed,
    /// A statement for the switch, and one for afterwards.
    Late,
    Validation,
    /// The fence as the switch has closed it.
    Proof,
    /// The source's sequences, each time that they were carried over.
    Sequences,
}

impl Note {
    fn kind(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

pub struct State {
    /// Of the slot, the publication, the schema and the triggers that the import has in the source.
    pub name: String,
    /// `moving`, `switched`, `done` or `abandoned`.
    pub phase: String,
    pub fingerprint: String,
    pub dump: String,
    /// The statements with which each transaction that writes rows begins.
    pub settings: String,
    pub position: Position,
    /// The tables that are copied, with the positions of their snapshots.
    pub copied: BTreeMap<u32, Lsn>,
    /// Counts the claims.
    pub attempt: u64,
}

pub fn random_name() -> String {
    format!("conclave_import_{:016x}", RandomState::new().hash_one(std::process::id()))
}

/// The database that this cluster imports, if any.
pub fn source(target: &mut Client) -> Result<Option<String>> {
    if target.row("SELECT to_regclass('conclave_import.state') IS NULL")? == ["t"] {
        return Ok(None);
    }
    Ok(target.texts("SELECT source FROM conclave_import.state")?.pop().map(|[it]| it))
}

/// Makes the schema, but for its late objects, and the state, in one transaction.
pub fn create(
    target: &mut Client,
    source: &str,
    mut notes: Vec<(Note, String)>,
    all: &[Object],
) -> Result<()> {
    target.query(
        "BEGIN; CREATE SCHEMA conclave_import;
        CREATE TABLE conclave_import.state (id int PRIMARY KEY, name text, source text, phase text,
            owner text, attempt bigint, lsn text, part_lsn text, part_changes bigint);
        CREATE TABLE conclave_import.definitions (id int PRIMARY KEY, kind text, definition text);
        CREATE TABLE conclave_import.tables (id bigint PRIMARY KEY, lsn text);
        CREATE TABLE conclave_import.ranges (attempt bigint, id int, is_done boolean,
            PRIMARY KEY (attempt, id))",
    )?;
    for object in all {
        if object.is_late {
            notes.push((Note::Late, object.sql.clone()));
        } else {
            target.query(&object.sql).with_context(|| format!("cannot make {}", object.title))?;
        }
        notes.extend(object.validation.clone().map(|it| (Note::Validation, it)));
    }
    let row = |(id, (note, text)): (usize, (Note, String))| {
        vec![Some(id.to_string()), Some(note.kind()), Some(text)]
    };
    let rows = Vec::from_iter(notes.into_iter().enumerate().map(row));
    let insert = "INSERT INTO conclave_import.definitions VALUES ($1, $2, $3)";
    target.execute_each(insert, &Vec::from_iter(&rows))?;
    let (name, source) = (random_name(), literal(source));
    target.query(&format!(
        "INSERT INTO conclave_import.state VALUES (1, '{name}', {source}, 'moving', '', 0, '0/0', '0/0', 0);
        COMMIT"
    ))?;
    Ok(())
}

/// The oldest first.
pub fn notes(target: &mut Client, note: Note) -> Result<Vec<String>> {
    let kind = note.kind();
    let query = format!(
        "SELECT definition FROM conclave_import.definitions WHERE kind = '{kind}' ORDER BY id"
    );
    Ok(target.texts::<1>(&query)?.into_flattened())
}

pub fn note(target: &mut Client, note: Note, text: &str) -> Result<()> {
    let insert = "INSERT INTO conclave_import.definitions
        SELECT max(id) + 1, $1::text, $2::text FROM conclave_import.definitions";
    target.execute_each(insert, &[&vec![Some(note.kind()), Some(text.into())]]).map(drop)
}

pub fn note_lines(
    target: &mut Client,
    kind: Note,
    lines: impl Iterator<Item = String>,
) -> Result<()> {
    note(target, kind, &Vec::from_iter(lines).join("\n"))
}

/// Makes this command the owner. The one that was ends at its next write.
pub fn take_over(target: &mut Client, owner: &str) -> Result<()> {
    let update = "UPDATE conclave_import.state SET attempt = attempt + 1, owner =";
    target.query(&format!("{update} '{owner}' WHERE id = 1")).map(drop)
}

impl State {
    /// Begins an attempt. No commit of an earlier one can land from now on, so what this reads is final.
    pub fn claim(target: &mut Client, owner: &str) -> Result<Self> {
        let row = target.texts(&format!(
            "UPDATE conclave_import.state SET attempt = attempt + 1 WHERE id = 1 AND owner = '{owner}'
                RETURNING name, phase, attempt, lsn, part_lsn, part_changes;
            DELETE FROM conclave_import.ranges
                WHERE (SELECT owner FROM conclave_import.state WHERE id = 1) = '{owner}'"
        ))?;
        let [name, phase, attempt, lsn, part_lsn, part_changes] =
            row.into_iter().next().context("another `conclave import` has taken over")?;
        let part = (Lsn::parse(&part_lsn)?, part_changes.parse()?);
        let copied = target.texts("SELECT id, lsn FROM conclave_import.tables")?;
        let copied = copied.iter().map(|[id, lsn]| Ok((id.parse()?, Lsn::parse(lsn)?)));
        Ok(Self {
            name,
            phase,
            fingerprint: notes(target, Note::Fingerprint)?.concat(),
            dump: notes(target, Note::Dump)?.concat(),
            settings: notes(target, Note::Settings)?.concat(),
            position: Position { lsn: Lsn::parse(&lsn)?, part },
            copied: copied.collect::<Result<_>>()?,
            attempt: attempt.parse()?,
        })
    }

    /// True of the state's row until the next claim.
    pub fn is_current(&self) -> String {
        format!("id = 1 AND attempt = {}", self.attempt)
    }

    /// Begins a transaction that makes these assignments, and that a later claim keeps from committing.
    pub fn begin(&self, target: &mut Client, assignments: &str) -> Result<()> {
        let (guard, settings) = (self.is_current(), &self.settings);
        let update = format!(
            "BEGIN; UPDATE conclave_import.state SET {assignments} WHERE {guard}; {PASS}; {settings}"
        );
        let is_current = target.query(&update)?.counts[1] == 1;
        ensure!(is_current, crate::client::Failure::transient("the import was claimed anew"));
        Ok(())
    }

    pub fn begin_at(&self, target: &mut Client, position: Position) -> Result<()> {
        let Position { lsn, part: (part, changes) } = position;
        self.begin(target, &format!("lsn = '{lsn}', part_lsn = '{part}', part_changes = {changes}"))
    }

    pub fn set_phase(&mut self, target: &mut Client, phase: &str) -> Result<()> {
        self.begin(target, &format!("phase = '{phase}'"))?;
        target.query("COMMIT")?;
        self.phase = phase.into();
        Ok(())
    }
}
