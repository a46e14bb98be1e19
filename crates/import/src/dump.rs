//! The source's schema, as `pg_dump` writes it, cut into its objects.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use xxhash_rust::xxh3::xxh3_128;

use crate::Address;
use crate::catalog::IMPORT_NAME;
use crate::client::Failure;

const HEADING: &str = "--\n-- Name: ";
const SETTINGS: &str = "-c standard_conforming_strings=on -c quote_all_identifiers=off";

#[derive(Debug, PartialEq, Eq)]
pub struct Object {
    /// Its kind and name, for people.
    pub title: String,
    pub sql: String,
    /// It would act on copied rows or judge them, so it is made only at the switch.
    pub is_late: bool,
    /// A foreign key is made `NOT VALID`, which takes no time, and this validates it afterwards.
    pub validation: Option<String>,
}

/// It takes a round trip for each view and routine, so it is never run while the writers are stopped.
pub fn read(source: &Address) -> Result<Vec<Object>> {
    let mut command = Command::new("pg_dump");
    command.args(["--schema-only", "--no-password", "--encoding=UTF8"]);
    command.args(["--lock-wait-timeout=60s", "--no-table-access-method"]);
    command.args(["--no-publications", "--no-subscriptions", "--no-tablespaces"]);
    command.arg(format!("--exclude-schema={}", IMPORT_NAME.trim_matches(['^', '$'])));
    // Those of the environment may well be for the other side.
    for (name, _) in std::env::vars_os().filter(|it| it.0.as_encoded_bytes().starts_with(b"PG")) {
        command.env_remove(name);
    }
    command.envs(source.variables()).env("PGOPTIONS", SETTINGS).env("PGCONNECT_TIMEOUT", "10");
    let output = command
        .output()
        .context("cannot run pg_dump; install release 15, or the source's if that is later")?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(objects(&String::from_utf8(output.stdout)?))
}

/// The source's schema as it is now. It has been read before, so a failure is worth another try.
pub fn lines(source: &Address) -> Result<String> {
    let objects = read(source).map_err(|error| Failure::transient(format!("{error:#}")))?;
    Ok(lines_of(&objects))
}

/// In the form of `catalog::lines`.
pub fn lines_of(objects: &[Object]) -> String {
    let line = |Object { title, sql, validation, .. }: &Object| {
        let hash = xxh3_128(format!("{sql}{}", validation.is_some()).as_bytes());
        format!("{hash:032x}the {}\n", title.replace(['\n', '\r'], " "))
    };
    objects.iter().map(line).collect()
}

fn objects(dump: &str) -> Vec<Object> {
    let (skeleton, starts) = skeleton(dump);
    let object = |pair: &[usize]| {
        let (text, skeleton) = (&dump[pair[0]..pair[1]], &skeleton[pair[0]..pair[1]]);
        let span = skeleton.find(|it: char| !it.is_whitespace())?..skeleton.rfind(';')? + 1;
        let (mut sql, skeleton) = (text[span.clone()].to_owned(), &skeleton[span]);
        let (name, rest) = text[HEADING.len()..].split_once("; Type: ")?;
        let title = format!("{} {name}", rest.split(';').next()?.to_lowercase());
        let added = skeleton.find(" ADD CONSTRAINT ").filter(|_| skeleton.starts_with("ALTER "));
        let key = added.and(skeleton.find(" FOREIGN KEY ("));
        let is_unchecked = added.is_some() && skeleton.contains(" NOT VALID;");
        let mut validation = None;
        if let (Some(added), Some(key), false) = (added, key, is_unchecked) {
            let name = &sql[added + " ADD".len()..key];
            validation = Some(format!("{} VALIDATE{name}", &sql[..added]));
            sql.insert_str(skeleton.find(';')?, " NOT VALID");
        }
        // Conclave's feed cannot have it, and the way back must bring that index's columns.
        if let Some(at) = skeleton.find(" REPLICA IDENTITY USING INDEX ") {
            let end = at + skeleton[at..].find(';')?;
            sql.replace_range(at..end, " REPLICA IDENTITY FULL");
        }
        const LATE: [&str; 4] = [
            "CREATE TRIGGER ",
            "CREATE CONSTRAINT TRIGGER ",
            "COMMENT ON TRIGGER ",
            "COMMENT ON CONSTRAINT ",
        ];
        let is_late = key.is_some() || is_unchecked || LATE.iter().any(|it| sql.starts_with(it));
        const FENCE: [&str; 2] =
            ["CREATE TRIGGER conclave_import_", "CREATE EVENT TRIGGER conclave_import_"];
        let suffix = FENCE.iter().find_map(|it| sql.strip_prefix(it)?.split(' ').next());
        let is_digit = |it| matches!(it, b'0'..=b'9' | b'a'..=b'f');
        let is_fence = suffix.is_some_and(|it| it.len() == 16 && it.bytes().all(is_digit));
        (!is_fence).then_some(Object { title, sql, is_late, validation })
    };
    starts.windows(2).filter_map(object).collect()
}

/// The dump with comments, psql's commands and all that is quoted blanked, byte for byte, so that
/// no name or text is taken for a keyword. Also where each object's heading begins, and the end.
fn skeleton(dump: &str) -> (String, Vec<usize>) {
    let (mut skeleton, mut starts) = (String::with_capacity(dump.len()), Vec::new());
    while let Some(first) = dump[skeleton.len()..].chars().next() {
        let rest = &dump[skeleton.len()..];
        let through = |from: usize, end: &str| {
            rest[from..].find(end).map_or(rest.len(), |at| from + at + end.len())
        };
        if rest.starts_with(HEADING) {
            starts.push(skeleton.len());
        }
        let (filler, length) = match first {
            '-' if rest.starts_with("--") => (' ', through(2, "\n")),
            '\\' => (' ', through(1, "\n")),
            '\'' | '"' => ('_', through(1, &rest[..1])),
            '$' if !rest[1..].starts_with(|it: char| it.is_ascii_digit()) => {
                let tag = &rest[..through(1, "$")];
                ('_', through(tag.len(), tag))
            }
            _ if first.is_ascii() => (first, 1),
            _ => ('_', first.len_utf8()),
        };
        skeleton.extend(std::iter::repeat_n(filler, length));
    }
    starts.push(dump.len());
    (skeleton, starts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_and_bodies_are_not_taken_for_syntax() {
        let body = "CREATE FUNCTION f() AS $_$\n--\n-- Name: x; Type: TABLE;\n'$$;$_$;";
        let table = "ALTER TABLE ONLY \"é ADD CONSTRAINT ;\"\n   ";
        let key = format!("{table} ADD CONSTRAINT \" FOREIGN KEY (\" FOREIGN KEY (a) REFERENCES b");
        let dump = format!(
            "SET a = 1;\n--\n-- Name: f(); Type: FUNCTION; Schema: s\n--\n\n{body}\n\n\
             --\n-- Name: it's; Type: FK CONSTRAINT; Schema: s\n--\n\n{key};\n\n\\unrestrict x\n"
        );
        let [function, constraint] = objects(&dump).try_into().unwrap();
        assert_eq!((function.sql.as_str(), function.is_late), (body, false));
        assert_eq!((constraint.sql, constraint.is_late), (format!("{key} NOT VALID;"), true));
        let validation = format!("{table} VALIDATE CONSTRAINT \" FOREIGN KEY (\"");
        assert_eq!(constraint.validation, Some(validation));
    }
}
