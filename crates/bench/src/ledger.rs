//! The names of a ledger's tables and procedures, where there are several ledgers.

use std::fmt;

/// The only ledger, or one of several, from 1. Displayed, it is what its names end with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ledger(pub(crate) Option<u8>);

impl Ledger {
    /// The workload's own `sql`, for this ledger.
    pub(crate) fn rename(self, sql: &str) -> String {
        // `entries` is also a column, so each name is known by the word before it.
        const BEFORE: [&str; 7] =
            ["TABLE", "PROCEDURE", "EXISTS", "CALL", "FROM", "INTO", "UPDATE"];
        const NAMES: [&str; 5] = ["accounts", "transfers", "entries", "settle", "post"];
        let (mut renamed, mut previous) = (String::new(), "");
        let is_break = |it: char| !it.is_alphanumeric() && it != '_';
        for piece in sql.split_inclusive(is_break) {
            let word = piece.trim_end_matches(is_break);
            renamed += word;
            if BEFORE.contains(&previous) && NAMES.contains(&word) {
                renamed += &self.to_string();
            }
            renamed += &piece[word.len()..];
            previous = word;
        }
        renamed
    }
}

impl fmt::Display for Ledger {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.map_or(Ok(()), |number| write!(out, "_{number}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tables_are_renamed_and_columns_are_not() {
        let sql = "INSERT INTO entries SELECT entries FROM accounts; CALL post(1)";
        let renamed = "INSERT INTO entries_3 SELECT entries FROM accounts_3; CALL post_3(1)";
        assert_eq!(Ledger(Some(3)).rename(sql), renamed);
        assert_eq!(Ledger(None).rename(sql), sql);
    }
}
