//! Numbers of bytes, as people write them.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const BINARY_UNITS: [(&str, u64); 4] =
    [("TiB", 1 << 40), ("GiB", 1 << 30), ("MiB", 1 << 20), ("KiB", 1 << 10)];

/// A number of bytes, such as `4096`, `4GiB`, `1.5G` or `200GB`. `GB` is a power of ten, while
/// `GiB` and a bare `G` are powers of two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ByteSize(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a size; write a number of bytes, or one with a unit such as 512MiB or 4GiB")]
pub struct BadSize(String);

impl FromStr for ByteSize {
    type Err = BadSize;

    fn from_str(text: &str) -> Result<Self, BadSize> {
        parse(text.trim()).map(Self).ok_or_else(|| BadSize(text.to_owned()))
    }
}

fn parse(text: &str) -> Option<u64> {
    let number = text.trim_end_matches(|it: char| it.is_ascii_alphabetic() || it == ' ');
    let unit = text[number.len()..].trim().to_ascii_lowercase();
    let scale = match unit.as_bytes() {
        [] | b"b" => 1,
        [prefix, rest @ ..] => {
            let power = b"kmgtp".iter().position(|it| it == prefix)? as u32 + 1;
            match rest {
                [] | b"ib" => 1024_u128.pow(power),
                b"b" => 1000_u128.pow(power),
                _ => return None,
            }
        }
    };
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let digits: u128 = format!("{whole}{fraction}").parse().ok()?;
    let (scaled, divisor) =
        (digits.checked_mul(scale)?, 10_u128.checked_pow(fraction.len() as u32)?);
    scaled.is_multiple_of(divisor).then(|| (scaled / divisor).try_into().ok())?
}

/// Exact, in the largest unit that divides it. With `{:#}`, rounded for easy reading instead.
impl fmt::Display for ByteSize {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rounded = formatter.alternate();
        let fits = |scale: u64| self.0 >= scale && (rounded || self.0.is_multiple_of(scale));
        match BINARY_UNITS.into_iter().find(|&(_, scale)| fits(scale)) {
            Some((unit, scale)) if rounded => {
                write!(formatter, "{:.1} {unit}", self.0 as f64 / scale as f64)
            }
            Some((unit, scale)) => write!(formatter, "{}{unit}", self.0 / scale),
            None => write!(formatter, "{}B", self.0),
        }
    }
}

impl TryFrom<String> for ByteSize {
    type Error = BadSize;

    fn try_from(text: String) -> Result<Self, BadSize> {
        text.parse()
    }
}

impl From<ByteSize> for String {
    fn from(size: ByteSize) -> Self {
        size.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_read_exactly_or_refused() {
        for (text, bytes) in [
            ("0", 0),
            ("4097", 4097),
            ("4GiB", 4 << 30),
            ("1.5g", 3 << 29),
            ("200 GB", 200_000_000_000),
        ] {
            assert_eq!(text.parse(), Ok(ByteSize(bytes)));
            assert_eq!(ByteSize(bytes).to_string().parse(), Ok(ByteSize(bytes)));
        }
        for text in ["", "GiB", "-1", "0.5", "4 gigs", "1e3", "99999999PiB", "1.2.3K"] {
            assert!(text.parse::<ByteSize>().is_err(), "{text}");
        }
    }
}
