//! Formatting and parsing by template: `to_char`, `to_date`, `to_timestamp` and `format`.
//!
//! Only the common patterns are known. Any other letter in a template is refused, since
//! PostgreSQL may have a meaning for it.

use super::*;
use crate::numeric::Rounding;
use crate::time::{self, Civil, HOUR, MINUTE, MONTH_NAMES, SECOND, WEEKDAY_NAMES};
use crate::{Numeric, TimeZone};

pub(super) static TABLES: &[&[Function]] = &[TEMPLATES, OTHERS];

static TEMPLATES: &[Function] = overloads! {
    "to_char"(at: Timestamp, template: Text) -> Text = or_null!(write_moment(at, &TimeZone::UTC, template)?);
    "to_char"(at: TimestampTz, template: Text) [context] -> Text = or_null!(write_moment(at, &context.zone, template)?);
    "to_char"(integer: Int4, template: Text) -> Text = write_number(&integer.into(), template)?;
    "to_char"(integer: Int8, template: Text) -> Text = write_number(&integer.into(), template)?;
    "to_char"(number: Numeric, template: Text) -> Text = write_number(number, template)?;
    "to_date"(text: Text, template: Text) -> Date = time::checked_date(read_moment(text, template)?.days())?;
    "to_timestamp"(text: Text, template: Text) [context] -> TimestampTz = context.zone.to_universal(read_moment(text, template)?.microseconds())?;
    "to_number"(text: Text, template: Text) -> Numeric = read_number(text, template)?;
    "quote_literal"(text: Text) -> Text = quote_literal(text);
};

static OTHERS: &[Function] = &[
    Function::new(
        &["quote_nullable"],
        &[Type::Text],
        Type::Text,
        Body::Lenient(|it, _| {
            Ok(Value::text(it[0].as_str().map_or("NULL".to_owned(), quote_literal)))
        }),
    ),
    Function::variadic(&["format"], &[Type::Text], Type::Text, format),
    Function::missing(&["to_char"], &[Type::Float8, Type::Text]),
    Function::missing(&["to_char"], &[Type::Interval, Type::Text]),
];

/// Where one begins another, the longer comes first. Those without a meaning here are listed too,
/// so that they are not taken for two shorter ones.
const PATTERNS: &[&str] = &[
    "YYYY", "YYY", "YY", "IYYY", "IW", "IDDD", "ID", "MONTH", "MON", "MM", "MI", "MS", "DAY", "DY",
    "DDD", "DD", "D", "HH24", "HH12", "HH", "SSSS", "SS", "US", "AM", "PM", "Q", "OF", "FM",
];

enum Piece<'a> {
    Literal(&'a str),
    /// The pattern, and how it was spelled.
    Pattern(&'static str, &'a str),
}

fn unsupported_template(template: &str) -> SqlError {
    SqlError::unsupported(format_args!("the template \"{template}\""))
}

fn pieces(template: &str) -> Result<Vec<Piece<'_>>> {
    let mut pieces = Vec::new();
    let mut rest = template;
    while let Some(first) = rest.chars().next() {
        let spelling = |pattern: &'static str| {
            let spelled = rest.get(..pattern.len())?;
            let is_name = ["Month", "Mon", "Day", "Dy"].contains(&spelled)
                && spelled.eq_ignore_ascii_case(pattern);
            (is_name || spelled == pattern || spelled == pattern.to_ascii_lowercase())
                .then_some((Piece::Pattern(pattern, spelled), pattern.len()))
        };
        let (piece, length) = match first {
            '"' => rest[1..]
                .split_once('"')
                .filter(|(quoted, _)| !quoted.contains('\\'))
                .map(|(quoted, _)| (Piece::Literal(quoted), quoted.len() + 2)),
            _ if first.is_ascii_alphabetic() || first == '\\' => {
                PATTERNS.iter().copied().find_map(spelling)
            }
            _ => Some((Piece::Literal(&rest[..first.len_utf8()]), first.len_utf8())),
        }
        .ok_or_else(|| unsupported_template(template))?;
        pieces.push(piece);
        checked_size(size_of_val(&pieces[..]))?;
        fuel::burn(fuel::ITEM)?;
        rest = &rest[length..];
    }
    Ok(pieces)
}

fn write_moment(at: i64, zone: &TimeZone, template: &str) -> Result<Option<String>> {
    if !time::is_finite(at) || template.is_empty() {
        return Ok(None);
    }
    let civil = Civil::of_timestamp(zone.to_local(at));
    let mut text = String::new();
    let mut padded = true;
    for piece in pieces(template)? {
        match piece {
            Piece::Literal(_) if !padded => return Err(unsupported_template(template)),
            Piece::Literal(literal) => text += literal,
            Piece::Pattern("FM", _) => padded = false,
            Piece::Pattern("OF", _) if padded => {
                let mut offset = Vec::new();
                time::write_offset(zone.offset_at(at) / MINUTE * MINUTE, &mut offset);
                text += &String::from_utf8_lossy(&offset);
            }
            Piece::Pattern(pattern, spelled) => {
                text += &write_field(&civil, pattern, spelled, padded)
                    .ok_or_else(|| unsupported_template(template))?;
                padded = true;
            }
        }
    }
    Ok(Some(text))
}

fn write_field(civil: &Civil, pattern: &str, spelled: &str, padded: bool) -> Option<String> {
    let number = |value: i64, width: usize| {
        format!("{value:0width$}", width = if padded { width } else { 0 })
    };
    let name = |name: &str, width: usize| {
        let name = format!("{name:width$}", width = if padded { width } else { 0 });
        match spelled {
            _ if spelled == pattern => name.to_ascii_uppercase(),
            _ if spelled.starts_with(char::is_lowercase) => name.to_ascii_lowercase(),
            _ => name,
        }
    };
    let (month, weekday) =
        (MONTH_NAMES[civil.month as usize - 1], WEEKDAY_NAMES[civil.weekday() as usize]);
    Some(match pattern {
        "YYYY" => number(civil.common_year().abs(), 4),
        "YY" => number(civil.common_year().abs() % 100, 2),
        "IYYY" => number(civil.thursday().common_year().abs(), 4),
        "IW" => number(civil.iso_week(), 2),
        "ID" => number(civil.iso_weekday(), 1),
        "Q" => number((civil.month + 2) / 3, 1),
        "MM" => number(civil.month, 2),
        "DDD" => number(civil.day_of_year(), 3),
        "DD" => number(civil.day, 2),
        "D" => number(civil.weekday() + 1, 1),
        "HH24" => number(civil.hour(), 2),
        "HH12" | "HH" => number((civil.hour() + 11) % 12 + 1, 2),
        "MI" => number(civil.minute(), 2),
        "SS" => number(civil.time / SECOND % 60, 2),
        "MS" => format!("{:03}", civil.time % SECOND / 1000),
        "US" => format!("{:06}", civil.time % SECOND),
        "MONTH" => name(month, 9),
        "MON" => name(&month[..3], 3),
        "DAY" => name(weekday, 9),
        "DY" => name(&weekday[..3], 3),
        "AM" | "PM" => name(if civil.hour() < 12 { "AM" } else { "PM" }, 2),
        _ => return None,
    })
}

/// Reads text that follows its template exactly, but for leading zeros before a separator.
fn read_moment(text: &str, template: &str) -> Result<Civil> {
    let inexact =
        || SqlError::unsupported(format_args!("reading \"{text}\" by the template \"{template}\""));
    const FIELDS: [(&str, usize); 7] =
        [("YYYY", 4), ("MM", 2), ("DD", 2), ("HH24", 2), ("MI", 2), ("SS", 2), ("YY", 2)];
    let mut values = [None; FIELDS.len()];
    let mut rest = text;
    for piece in pieces(template)? {
        match piece {
            Piece::Literal(literal) if !literal.contains(|next: char| next.is_ascii_digit()) => {
                rest = rest.strip_prefix(literal).ok_or_else(inexact)?
            }
            Piece::Literal(_) => return Err(inexact()),
            Piece::Pattern("MON", _) if values[1].is_none() => {
                let name;
                (name, rest) = rest.split_at_checked(3).ok_or_else(inexact)?;
                let month = MONTH_NAMES.iter().position(|it| it[..3].eq_ignore_ascii_case(name));
                values[1] = Some(month.ok_or_else(inexact)? as i64 + 1);
            }
            Piece::Pattern(pattern, _) => {
                let index = FIELDS
                    .iter()
                    .position(|(name, _)| *name == pattern)
                    .filter(|&index| values[index].is_none())
                    .ok_or_else(inexact)?;
                let digits;
                (digits, rest) = rest.split_at(
                    rest.bytes().take(FIELDS[index].1).take_while(u8::is_ascii_digit).count(),
                );
                values[index] = Some(digits.parse::<i64>().map_err(|_| inexact())?);
            }
        }
    }
    let short_year = values[6].map(|it| it + if it < 70 { 2000 } else { 1900 });
    let (Some(year @ 1..), month @ 1.., day @ 1.., "") =
        (values[0].xor(short_year), values[1].unwrap_or(1), values[2].unwrap_or(1), rest)
    else {
        return Err(inexact());
    };
    let [hour, minute, second] = [values[3], values[4], values[5]].map(Option::unwrap_or_default);
    let civil = Civil { year, month, day, time: hour * HOUR + minute * MINUTE + second * SECOND };
    if civil.is_valid() && hour < 24 && minute < 60 && second < 60 {
        Ok(civil)
    } else {
        Err(time::overflow("date/time field value"))
    }
}

/// Reads a number that its template has room for. PostgreSQL would make something of any other text too.
fn read_number(text: &str, template: &str) -> Result<Numeric> {
    let inexact =
        || SqlError::unsupported(format_args!("reading \"{text}\" by the template \"{template}\""));
    let upper = template.to_ascii_uppercase().replace('G', ",").replace('D', ".");
    let picture = upper.strip_prefix("FM").unwrap_or(&upper);
    let (picture, digits, sign) = match picture.strip_suffix("MI").or(picture.strip_suffix('S')) {
        Some(picture) if text.ends_with(['-', '+']) => {
            (picture, &text[..text.len() - 1], &text[text.len() - 1..])
        }
        unsigned => (unsigned.or(picture.strip_prefix('S')).unwrap_or(picture), text, ""),
    };
    // Each place takes one character, after a space and a sign. A comma takes only its like.
    let mut rest = digits;
    for place in fuel::paced(picture.chars(), fuel::ITEM) {
        let unpadded = rest.strip_prefix(' ').unwrap_or(rest);
        rest = match place {
            ',' => rest.strip_prefix(',').unwrap_or(rest),
            '9' | '0' | '.' => {
                unpadded.strip_prefix(['-', '+']).unwrap_or(unpadded).get(1..).unwrap_or("")
            }
            _ => return Err(inexact()),
        };
    }
    let is_plain =
        rest.is_empty() && digits.bytes().all(|it| it.is_ascii_digit() || b" ,.+-".contains(&it));
    let number = Numeric::parse(&[sign, digits.trim_start()].concat().replace(',', ""))
        .ok()
        .filter(|_| is_plain)
        .ok_or_else(inexact)?;
    let (whole, fraction) = picture.split_once('.').unwrap_or((picture, ""));
    let [whole, fraction] = [whole, fraction].map(|it| it.matches(['9', '0']).count() as i64);
    if number.scientific().exponent > whole || i64::from(number.scale()) > fraction {
        Err(inexact())
    } else {
        Ok(number)
    }
}

/// Knows `9`, `0`, the group and decimal separators, a leading `FM`, `S` at either end, and `MI` or `PR` at the last.
fn write_number(number: &Numeric, template: &str) -> Result<String> {
    const PICTURE_LENGTH_MAX: usize = 1000;
    let upper = template.to_ascii_uppercase().replace('G', ",").replace('D', ".");
    let (compact, picture) =
        upper.strip_prefix("FM").map_or((false, &upper[..]), |rest| (true, rest));
    let blank = if compact { "" } else { " " };
    // What stands before and after a number, if it is negative and if not.
    let (picture, signs) = match picture {
        _ if let Some(rest) = picture.strip_suffix("MI") => (rest, [("", "-"), ("", blank)]),
        _ if let Some(rest) = picture.strip_suffix("PR") => (rest, [("<", ">"), (blank, blank)]),
        _ if let Some(rest) = picture.strip_suffix('S') => (rest, [("", "-"), ("", "+")]),
        _ if let Some(rest) = picture.strip_prefix('S') => (rest, [("-", ""), ("+", "")]),
        _ => (picture, [("-", ""), (blank, "")]),
    };
    let (whole, fraction) = picture.split_once('.').unwrap_or((picture, ""));
    let is_digit = |place: char| place == '9' || place == '0';
    let is_known = whole.starts_with(is_digit)
        && whole.chars().all(|place| is_digit(place) || place == ',')
        && fraction.chars().all(is_digit);
    if !is_known
        || template.len() > PICTURE_LENGTH_MAX
        || !number.is_finite()
        || !picture.ends_with(is_digit)
    {
        return Err(unsupported_template(template));
    }
    let rounded = number.round(fraction.len() as i64, Rounding::HalfAwayFromZero)?;
    let digits = rounded.abs()?.to_string();
    let (whole_digits, fraction_digits) = digits.split_once('.').unwrap_or((&digits, ""));
    let places = whole.matches(is_digit).count();
    let (sign, closing) = signs[usize::from(!rounded.is_negative())];
    if whole_digits.len() > places {
        return Ok(format!("{sign}{}{closing}", picture.replace(is_digit, "#")));
    }

    // Digits are shown from the first that counts, or from the first `0` of the picture.
    let shown_fraction = if compact {
        fraction_digits
            .trim_end_matches('0')
            .len()
            .max(fraction.rfind('0').map_or(0, |last| last + 1))
    } else {
        fraction.len()
    };
    let counted = if whole_digits == "0" && shown_fraction > 0 { 0 } else { whole_digits.len() };
    let first_shown = (places - counted).min(whole.replace(',', "").find('0').unwrap_or(places));
    let all_digits = format!("{whole_digits:0>places$}");
    let mut next_digits = all_digits.chars().enumerate();
    let mut shown = String::new();
    for place in whole.chars() {
        match place {
            ',' => shown.extend((!shown.is_empty()).then_some(',')),
            _ => shown.extend(
                next_digits
                    .next()
                    .filter(|(index, _)| *index >= first_shown)
                    .map(|(_, digit)| digit),
            ),
        }
    }
    let padding = " ".repeat(if compact { 0 } else { whole.len() - shown.len() });
    let point = if fraction.is_empty() { "" } else { "." };
    Ok(format!(
        "{padding}{sign}{shown}{point}{}{closing}",
        fraction_digits.get(..shown_fraction).unwrap_or(fraction_digits)
    ))
}

fn quote_literal(text: &str) -> String {
    let prefix = if text.contains('\\') { "E" } else { "" };
    format!("{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))
}

fn format(values: &[Value], context: &Context) -> Result<Value> {
    let [Value::Text(template), arguments @ ..] = values else { return Ok(Value::Null) };
    let take_number = |rest: &mut &str| {
        let digits;
        (digits, *rest) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count().min(9));
        digits.parse::<usize>().ok()
    };
    let (mut text, mut taken) = (String::new(), 0);
    let mut rest = template.as_str();
    while let Some((literal, whole)) = rest.split_once('%') {
        text += literal;
        let mut specifier = whole;
        let position = take_number(&mut specifier).filter(|_| specifier.starts_with('$'));
        let flags = if position.is_some() { &specifier[1..] } else { whole };
        specifier = flags.trim_start_matches('-');
        let width = checked_size(take_number(&mut specifier).unwrap_or(0))?;
        let mut next_argument = || {
            taken = position.unwrap_or(taken + 1);
            arguments
                .get(taken.wrapping_sub(1))
                .ok_or_else(|| SqlError::invalid_parameter("too few arguments for format()"))
        };
        let piece = match specifier.chars().next() {
            Some('%') if specifier.len() == whole.len() => "%".into(),
            Some(style @ ('s' | 'L')) => match (style, next_argument()?) {
                ('s', Value::Null) => String::new(),
                ('s', value) => value.to_text(context),
                (_, Value::Null) => "NULL".into(),
                (_, value) => quote_literal(&value.to_text(context)),
            },
            Some('I') => match next_argument()? {
                Value::Null => {
                    return Err(SqlError::new(
                        crate::SqlState::NULL_VALUE_NOT_ALLOWED,
                        "null values cannot be formatted as an SQL identifier",
                    ));
                }
                value => crate::keywords::quote_identifier(&value.to_text(context)),
            },
            Some('*' | '0'..='9') => return Err(unsupported_template(template)),
            _ => return Err(SqlError::invalid_parameter("unrecognized format() type specifier")),
        };
        let padding = " ".repeat(width.saturating_sub(piece.chars().count()));
        text.extend(if flags.starts_with('-') { [piece, padding] } else { [padding, piece] });
        checked_size(text.len())?;
        fuel::burn(fuel::ITEM)?;
        rest = &specifier[1..];
    }
    kind::Text::pack(text + rest)
}
