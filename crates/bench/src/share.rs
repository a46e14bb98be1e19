//! Dividing a ledger among connections, and among machines.

use std::ops::Range;
use std::str::FromStr;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

/// Of the entries and of the banks, this one of so many equal parts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Share {
    /// From zero.
    pub(crate) number: i64,
    pub(crate) count: i64,
}

impl Share {
    pub(crate) const ALL: Self = Self { number: 0, count: 1 };

    pub(crate) fn is_first(self) -> bool {
        self.number == 0
    }

    pub(crate) fn is_last(self) -> bool {
        self.number + 1 == self.count
    }

    pub(crate) fn divided(self, count: i64) -> impl Iterator<Item = Self> {
        let part = move |it| Self { number: self.number * count + it, count: self.count * count };
        (0..count).map(part)
    }

    /// Where it begins and ends among `all`.
    pub(crate) fn of(self, all: Range<i64>) -> Range<i64> {
        let edge = |number| all.start + (all.end - all.start) * number / self.count;
        edge(self.number)..edge(self.number + 1)
    }

    /// The outer ends are open, so that no row is in none.
    pub(crate) fn edges(self, all: Range<i64>) -> [Option<i64>; 2] {
        let Range { start, end } = self.of(all);
        [(!self.is_first()).then_some(start), (!self.is_last()).then_some(end)]
    }
}

/// Selects the rows from one value of `column` up to another.
pub(crate) fn between(column: &str, edges: [Option<i64>; 2]) -> String {
    match edges {
        [None, None] => String::new(),
        [None, Some(end)] => format!("WHERE {column} < {end}"),
        [Some(start), None] => format!("WHERE {column} >= {start}"),
        [Some(start), Some(end)] => format!("WHERE {column} >= {start} AND {column} < {end}"),
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (number, count) = text.split_once('/').context("write it as in 2/4")?;
        let (number, count) = (number.parse::<u8>()?, count.parse::<u8>()?);
        ensure!(
            (1..=count).contains(&number),
            "the shares of {count} are numbered from 1 to {count}"
        );
        Ok(Self { number: i64::from(number) - 1, count: count.into() })
    }
}
