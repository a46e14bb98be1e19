//! The operators and functions of `bit` and `bit varying`.

use super::*;

pub(super) static TABLES: &[&[Function]] = &[BITS, MISSING];

static BITS: &[Function] = overloads! {
    "&"(a: Bit, b: Bit) -> Bit = combine("AND", [a, b], |a, b| a & b)?;
    "|"(a: Bit, b: Bit) -> Bit = combine("OR", [a, b], |a, b| a | b)?;
    "#"(a: Bit, b: Bit) -> Bit = combine("XOR", [a, b], |a, b| a ^ b)?;
    "~"(bits: Bit) -> Bit = combine("NOT", [bits, bits], |a, _| !a)?;
    "<<"(bits: Bit, by: Int4) -> Bit = shift(bits, by);
    ">>"(bits: Bit, by: Int4) -> Bit = shift(bits, -by);
    "||"(a: Bit, b: Bit) -> VarBit = [a, b].concat();
    "||"(a: VarBit, b: VarBit) -> VarBit = [a, b].concat();
    "length" | "bit_length"(bits: Bit) -> Int4 = bits.len();
    "octet_length"(bits: Bit) -> Int4 = bits.len().div_ceil(8);
    "get_bit"(bits: Bit, at: Int4) -> Int4 = bits.as_bytes()[place(bits, at)?] - b'0';
    "set_bit"(bits: Bit, at: Int4, new: Int4) -> Bit = match (place(bits, at)?, new) {
        (at, 0 | 1) => format!("{}{new}{}", &bits[..at], &bits[at + 1..]),
        _ => return Err(SqlError::new(SqlState::INVALID_PARAMETER_VALUE, "new bit must be 0 or 1")),
    };
};

static MISSING: &[Function] = {
    use Type::{Bit, Bytea, Int4, Int8};
    &[
        Function::missing(&["get_bit"], &[Bytea, Int8]),
        Function::missing(&["set_bit"], &[Bytea, Int8, Int4]),
        Function::missing(&["position"], &[Bit, Bit]),
        Function::missing(&["substring"], &[Bit, Int4]),
        Function::missing(&["substring"], &[Bit, Int4, Int4]),
        Function::missing(&["overlay"], &[Bit, Bit, Int4]),
        Function::missing(&["overlay"], &[Bit, Bit, Int4, Int4]),
    ]
};

fn combine(name: &str, [a, b]: [&str; 2], each: fn(bool, bool) -> bool) -> Result<String> {
    if a.len() != b.len() {
        let message = format!("cannot {name} bit strings of different sizes");
        return Err(SqlError::new(SqlState::STRING_DATA_LENGTH_MISMATCH, message));
    }
    let digit = |(a, b)| if each(a == b'1', b == b'1') { '1' } else { '0' };
    Ok(a.bytes().zip(b.bytes()).map(digit).collect())
}

/// To the left, unless it is negative.
fn shift(bits: &str, by: i64) -> String {
    let count = bits.len().min(by.unsigned_abs() as usize);
    let zeros = "0".repeat(count);
    if by < 0 { zeros + &bits[..bits.len() - count] } else { [&bits[count..], &zeros].concat() }
}

fn place(bits: &str, at: i64) -> Result<usize> {
    usize::try_from(at).ok().filter(|it| *it < bits.len()).ok_or_else(|| {
        let message = format!("bit index {at} out of valid range (0..{})", bits.len() as i64 - 1);
        SqlError::new(SqlState::ARRAY_SUBSCRIPT_ERROR, message)
    })
}
