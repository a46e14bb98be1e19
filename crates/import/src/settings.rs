//! The settings with which a new session begins on each side.

use std::collections::BTreeMap;

use anyhow::Result;

use crate::client::{Client, Failure, literal};

/// Those that change what a statement means or does, with the values that Conclave acts on if it lacks one.
const SETTINGS: [(&str, &str); 21] = [
    ("TimeZone", "UTC"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("timezone_abbreviations", "Default"),
    ("server_encoding", "UTF8"),
    ("search_path", "\"$user\", public"),
    ("standard_conforming_strings", "on"),
    ("backslash_quote", "safe_encoding"),
    ("array_nulls", "on"),
    ("transform_null_equals", "off"),
    ("bytea_output", "hex"),
    ("extra_float_digits", "1"),
    ("lc_monetary", "C"),
    ("lc_numeric", "C"),
    ("lc_time", "C"),
    ("statement_timeout", "0"),
    ("lock_timeout", "0"),
    ("idle_in_transaction_session_timeout", "0"),
    ("transaction_timeout", "0"),
    ("default_transaction_read_only", "off"),
    ("session_replication_role", "origin"),
];

fn read(client: &mut Client) -> Result<BTreeMap<&'static str, String>> {
    let calls = SETTINGS.map(|(name, _)| format!("current_setting('{name}', true)")).join(", ");
    let values =
        client.query(&format!("BEGIN; RESET ALL; SELECT {calls}; ROLLBACK"))?.rows.concat();
    let value = |((name, usual), value): ((_, &str), Option<String>)| match value.as_deref() {
        Some("C.UTF-8" | "C.utf8" | "POSIX" | "Etc/UTC" | "GMT") | None => (name, usual.to_owned()),
        Some(value) => (name, value.to_owned()),
    };
    Ok(SETTINGS.into_iter().zip(values).map(value).collect())
}

pub fn differences(source: &mut Client, target: &mut Client) -> Result<Vec<String>> {
    let (there, here) = (read(source)?, read(target)?);
    let differing = there.iter().filter(|(name, value)| here[*name] != **value);
    let line = |(name, value)| format!("{name} is {value} there, and {} here", here[name]);
    Ok(differing.map(line).collect())
}

/// The statements that let a transaction of the cluster judge a check as the source has. Values
/// come with their zones and in ISO's order, and so are read alike.
pub fn for_writing(source: &mut Client, target: &mut Client) -> Result<String> {
    let there = read(source)?;
    let order = there["DateStyle"].rsplit(' ').next().unwrap_or_default();
    let mut statements = String::new();
    for (name, value) in [("TimeZone", there["TimeZone"].as_str()), ("DateStyle", order)] {
        let set = format!("SET LOCAL {name} = {};", literal(value));
        target.query("BEGIN")?;
        match target.query(&set) {
            Ok(_) => statements += &set,
            Err(error) if Failure::is_transient(&error) => return Err(error),
            // The check lists it as a difference.
            Err(_) => {}
        }
        target.query("ROLLBACK")?;
    }
    Ok(statements)
}
