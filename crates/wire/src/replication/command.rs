//! The commands that only a replication connection knows. They have a small grammar of their own.

use conclave_session::replication::{FeedOptions, require_plugin};
use conclave_value::{Encoding, Lsn, Result, SqlError, SqlState, parse_bool};

/// A longer text is left to SQL.
const BYTES_MAX: usize = 16 << 10;

pub(super) enum Command {
    IdentifySystem,
    CreateSlot { name: String, is_temporary: bool, snapshot: SnapshotUse },
    DropSlot { name: String, waits: bool },
    Start { name: String, options: FeedOptions },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SnapshotUse {
    Export,
    Use,
    Nothing,
}

impl Command {
    /// `None` for SQL.
    pub fn parse(text: &[u8], encoding: Encoding) -> Option<Result<Self>> {
        let text = encoding.decode(Some(text).filter(|it| it.len() <= BYTES_MAX)?).ok()?;
        let mut words = Words(&text);
        let command = match words.word().ok()?.as_str() {
            "identify_system" => Ok(Self::IdentifySystem),
            "create_replication_slot" => words.create_slot(),
            "drop_replication_slot" => {
                words.word().map(|name| Self::DropSlot { name, waits: words.eat("wait") })
            }
            "start_replication" => words.start(),
            "base_backup" | "timeline_history" | "read_replication_slot" => Err(physical()),
            _ => return None,
        };
        words.eat_sign(';');
        Some(command.and_then(|command| words.end().map(|()| command)))
    }
}

pub(crate) fn physical() -> SqlError {
    SqlError::unsupported("physical replication")
}

fn invalid(message: String) -> SqlError {
    SqlError::new(SqlState::INVALID_PARAMETER_VALUE, message)
}

/// What is left of a text.
#[derive(Clone, Copy)]
struct Words<'a>(&'a str);

impl Words<'_> {
    fn unexpected(self) -> SqlError {
        let place = self.0.split_whitespace().next();
        let place = place.map_or("end of input".to_owned(), |it| format!("or near \"{it}\""));
        SqlError::new(SqlState::SYNTAX_ERROR, format!("syntax error at {place}"))
    }

    fn end(self) -> Result<()> {
        if self.0.trim_start().is_empty() { Ok(()) } else { Err(self.unexpected()) }
    }

    fn eat_sign(&mut self, sign: char) -> bool {
        self.0.trim_start().strip_prefix(sign).map(|rest| self.0 = rest).is_some()
    }

    /// One in quotes of either kind, or else in lower case.
    fn word(&mut self) -> Result<String> {
        let Some(quote) = ['"', '\''].into_iter().find(|&quote| self.eat_sign(quote)) else {
            let text = self.0.trim_start();
            let word;
            (word, self.0) = text.split_at(
                text.find(|it: char| it.is_whitespace() || "(),;'\"".contains(it))
                    .unwrap_or(text.len()),
            );
            return if word.is_empty() {
                Err(self.unexpected())
            } else {
                Ok(word.to_ascii_lowercase())
            };
        };
        let mut word = String::new();
        loop {
            let (part, rest) = self.0.split_once(quote).ok_or_else(|| self.unexpected())?;
            word += part;
            self.0 = rest.strip_prefix(quote).unwrap_or(rest);
            if !rest.starts_with(quote) {
                return Ok(word);
            }
            word.push(quote);
        }
    }

    fn eat(&mut self, keyword: &str) -> bool {
        let mut rest = *self;
        rest.word().ok().filter(|word| word == keyword).map(|_| *self = rest).is_some()
    }

    fn list<T>(&mut self, item: impl Fn(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat_sign(',') {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// `(name 'value', name)`, or nothing.
    fn options(&mut self) -> Result<Vec<(String, String)>> {
        if !self.eat_sign('(') {
            return Ok(Vec::new());
        }
        let options = self.list(|it| Ok((it.word()?, it.word().unwrap_or("true".into()))))?;
        if self.eat_sign(')') { Ok(options) } else { Err(self.unexpected()) }
    }

    fn create_slot(&mut self) -> Result<Command> {
        let (name, is_temporary) = (self.word()?, self.eat("temporary"));
        if !self.eat("logical") {
            return Err(if self.eat("physical") { physical() } else { self.unexpected() });
        }
        require_plugin(&self.word()?)?;
        let uses = [
            ("export", "export_snapshot", SnapshotUse::Export),
            ("use", "use_snapshot", SnapshotUse::Use),
            ("nothing", "noexport_snapshot", SnapshotUse::Nothing),
        ];
        let mut snapshot =
            uses.iter().find(|it| self.eat(it.1)).map_or(SnapshotUse::Export, |it| it.2);
        // No transaction is ever prepared.
        self.eat("two_phase");
        for (option, value) in self.options()? {
            match (option.as_str(), uses.iter().find(|it| it.0 == value)) {
                ("snapshot", Some(found)) => snapshot = found.2,
                ("two_phase", _) => {}
                _ => {
                    return Err(invalid(format!(
                        "unrecognized option of CREATE_REPLICATION_SLOT: {option} '{value}'"
                    )));
                }
            }
        }
        Ok(Command::CreateSlot { name, is_temporary, snapshot })
    }

    fn start(&mut self) -> Result<Command> {
        let name = self.eat("slot").then(|| self.word()).transpose()?;
        let name = name.filter(|_| self.eat("logical")).ok_or_else(physical)?;
        let (mut options, mut has_version) =
            (FeedOptions { from: Lsn::parse(&self.word()?)?, ..FeedOptions::default() }, false);
        for (option, value) in self.options()? {
            match (option.as_str(), parse_bool(&value)) {
                ("proto_version", _) if ["1", "2", "3"].contains(&&*value) => has_version = true,
                ("publication_names", _) => {
                    let mut names = Words(&value);
                    options.publications = names.list(Words::word)?;
                    names.end()?;
                }
                ("binary", Some(flag)) => options.is_binary = flag,
                ("messages", Some(flag)) => options.wants_messages = flag,
                // Both only permit what is never done: sending a transaction before it has committed.
                ("streaming" | "two_phase", Some(_)) => {}
                _ => {
                    return Err(invalid(format!(
                        "unrecognized pgoutput option: {option} '{value}'"
                    )));
                }
            }
        }
        if !has_version || options.publications.is_empty() {
            return Err(invalid(
                "pgoutput needs the options proto_version and publication_names".into(),
            ));
        }
        Ok(Command::Start { name, options })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: &[u8] = br#"START_REPLICATION SLOT "s" LOGICAL A/1f ("proto_version" '1', publication_names '"it''s ""B""", C', binary);"#;

    #[test]
    fn names_are_folded_unless_quoted() {
        let Some(Ok(Command::Start { name, options })) = Command::parse(START, Encoding::Utf8)
        else {
            panic!("it is sound")
        };
        assert_eq!((&*name, options.from, options.is_binary), ("s", Lsn(0xA_0000_001F), true));
        assert_eq!(options.publications, ["it's \"B\"", "c"]);
        assert!(
            Command::parse(b"SELECT 1", Encoding::Utf8).is_none()
                && Command::parse(b"identify_system now", Encoding::Utf8).unwrap().is_err()
        );
    }

    #[test]
    fn fuzz_commands() {
        let create = b"CREATE_REPLICATION_SLOT s TEMPORARY LOGICAL pgoutput (SNAPSHOT 'use')";
        conclave_simulator::fuzz("replication commands", &[START, create], |input| {
            Command::parse(input, Encoding::Utf8)?.ok().map(|_| input.to_vec())
        });
    }
}
