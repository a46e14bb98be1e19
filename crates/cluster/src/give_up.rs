//! What an operator gives up, so that a cold start can go on. Each word names one occasion, and so does
//! nothing at any other.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use conclave_types::{DiskId, Epoch};

/// Disks that the cold start from `epoch` need not wait for. With them goes the only proof that none
/// of the others was put back from a copy. As text it is `EPOCH:DISK,DISK`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingDisks {
    pub epoch: Epoch,
    pub disks: BTreeSet<DiskId>,
}

/// A place at which a log may end, although something may have been committed there. As text it is
/// `LOG:BLOCK`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogEnd {
    log: String,
    block: u64,
}

impl MissingDisks {
    /// What to give `conclave instance`.
    pub fn flag(&self) -> String {
        format!("--give-up-missing-disks {self}")
    }
}

impl LogEnd {
    const FLAG: &str = "--give-up-damaged-log-ends ";

    /// The two together must never name another place. `log` has only letters, digits, `.` and `-`.
    pub fn new(log: impl fmt::Display, block: u64) -> Self {
        let log = log.to_string();
        assert!(is_log_name(&log), "`{log}` could not be given as a flag");
        Self { log, block }
    }

    /// What to give `conclave instance`.
    pub fn flag(&self) -> String {
        format!("{}{self}", Self::FLAG)
    }

    /// The one whose [`Self::flag`] an error quotes.
    #[cfg(feature = "testing")]
    pub fn quoted_in(error: &str) -> Option<Self> {
        let value = error.split_once(Self::FLAG)?.1.split_whitespace().next()?;
        value.trim_end_matches(|it: char| !it.is_ascii_digit()).parse().ok()
    }
}

fn is_log_name(name: &str) -> bool {
    !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || ".-".contains(it))
}

impl fmt::Display for MissingDisks {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let disks = Vec::from_iter(self.disks.iter().map(DiskId::to_string));
        write!(formatter, "{}:{}", self.epoch, disks.join(","))
    }
}

impl fmt::Display for LogEnd {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.log, self.block)
    }
}

impl FromStr for MissingDisks {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(epoch, disks): (&str, &str)| {
            let disks = disks.split(',').map(|it| it.parse().ok().map(DiskId));
            Some(Self { epoch: Epoch(epoch.parse().ok()?), disks: disks.collect::<Option<_>>()? })
        };
        let mistake = "expected EPOCH:DISK,DISK as `conclave status` prints it";
        text.split_once(':').and_then(parse).ok_or(mistake)
    }
}

impl FromStr for LogEnd {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let named = text.split_once(':').filter(|(log, _)| is_log_name(log));
        let end = named.and_then(|(log, block)| Some(Self::new(log, block.parse().ok()?)));
        end.ok_or("expected LOG:BLOCK as the instance's error names it")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flag_reads_back_as_printed_and_must_name_something() {
        let missing = MissingDisks { epoch: Epoch(12), disks: [DiskId(2), DiskId(5)].into() };
        assert_eq!(missing.flag(), "--give-up-missing-disks 12:2,5");
        assert_eq!("12:2,5".parse(), Ok(missing));
        let end = LogEnd::new("2.5", 1234);
        assert_eq!(LogEnd::quoted_in(&format!("or use `{}`.", end.flag())), Some(end));
        for text in ["", "12", "12:", ":2", "12:x", "a b:1", "12:2,"] {
            assert!(text.parse::<MissingDisks>().is_err() && text.parse::<LogEnd>().is_err());
        }
    }
}
