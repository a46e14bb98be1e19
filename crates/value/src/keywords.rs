//! Which words may be used as names, and where.

/// Says whether a word is one of a list that is separated by spaces.
pub fn is_among(word: &str, list: &str) -> bool {
    list.match_indices(word).any(|(start, _)| {
        let is_boundary =
            |index: usize| list.as_bytes().get(index).is_none_or(|&byte| byte == b' ');
        is_boundary(start.wrapping_sub(1)) && is_boundary(start + word.len())
    })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reservation {
    Free,
    /// May name a column or a table, but not a function.
    ColumnName,
    /// May name a function, but not a column or a table.
    FunctionName,
    Reserved,
}

pub fn reservation(word: &str) -> Reservation {
    const RESERVED: &str = "all analyse analyze and any array as asc asymmetric both case cast check collate \
        column constraint create current_catalog current_date current_role current_time current_timestamp \
        current_user default deferrable desc distinct do else end except false fetch for foreign from grant \
        group having in initially intersect into lateral leading limit localtime localtimestamp not null \
        offset on only or order placing primary references returning select session_user some symmetric \
        table then to trailing true union unique user using variadic when where window with";
    const FUNCTION_NAMES: &str = "authorization binary collation concurrently cross current_schema freeze \
        full ilike inner is isnull join left like natural notnull outer overlaps right similar tablesample \
        verbose";
    const COLUMN_NAMES: &str = "between bigint bit boolean char character coalesce dec decimal exists \
        extract float greatest grouping inout int integer interval least national nchar none normalize \
        nullif numeric out overlay position precision real row setof smallint substring time timestamp treat \
        trim values varchar";
    match word {
        _ if is_among(word, RESERVED) => Reservation::Reserved,
        _ if is_among(word, FUNCTION_NAMES) => Reservation::FunctionName,
        _ if is_among(word, COLUMN_NAMES) => Reservation::ColumnName,
        _ => Reservation::Free,
    }
}

/// Whether a word names a result column only after `AS`.
pub fn needs_as(word: &str) -> bool {
    const WORDS: &str = "array as char character create day except fetch filter for from grant group having \
        hour intersect into isnull limit minute month notnull offset on order over overlaps precision \
        returning second to union varying where window with within without year";
    is_among(word, WORDS)
}

/// Whether a word, where the parser can make nothing of it, is likely to begin a feature that
/// PostgreSQL has, rather than to be a mistake.
pub fn names_missing_feature(word: &str) -> bool {
    const WORDS: &str = "array collate compression concurrently cube current_time deferrable deferred \
        document exclude granted grouping groups include inherits initially localtime normalized operator \
        ordinality overlaps partition rollup search similar support tablesample tablespace ties transform \
        variadic within";
    is_among(word, WORDS)
}

/// Quotes a name if it needs it.
pub fn quote_identifier(name: &str) -> String {
    let is_plain = name.starts_with(|first: char| first.is_ascii_lowercase() || first == '_')
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && reservation(name) == Reservation::Free;
    if is_plain { name.into() } else { format!("\"{}\"", name.replace('"', "\"\"")) }
}
