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
/// They are like [`COLUMN_NAMES`] in PostgreSQL, and nothing special here.
const OF_XML: &str = "xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi \
    xmlroot xmlserialize xmltable";
const UNRESERVED: &str = "abort absolute access action add admin after aggregate also alter always asensitive assertion assignment at \
    atomic attach attribute backward before begin breadth by cache call called cascade cascaded catalog chain \
    characteristics checkpoint class close cluster columns comment comments commit committed compression \
    configuration conflict connection constraints content continue conversion copy cost csv cube current cursor \
    cycle data database day deallocate declare defaults deferred definer delete delimiter delimiters depends \
    depth detach dictionary disable discard document domain double drop each enable encoding encrypted enum \
    escape event exclude excluding exclusive execute explain expression extension external family filter \
    finalize first following force forward function functions generated global granted groups handler header \
    hold hour identity if immediate immutable implicit import include including increment index indexes inherit \
    inherits inline input insensitive insert instead invoker isolation key label language large last leakproof \
    level listen load local location lock locked logged mapping match matched materialized maxvalue merge method \
    minute minvalue mode month move name names new next nfc nfd nfkc nfkd no normalized nothing notify nowait \
    nulls object of off oids old operator option options ordinality others over overriding owned owner parallel \
    parameter parser partial partition passing password plans policy preceding prepare prepared preserve prior \
    privileges procedural procedure procedures program publication quote range read reassign recheck recursive \
    ref referencing refresh reindex relative release rename repeatable replace replica reset restart restrict \
    return returns revoke role rollback rollup routine routines rows rule savepoint schema schemas scroll search \
    second security sequence sequences serializable server session set sets share show simple skip snapshot sql \
    stable standalone start statement statistics stdin stdout storage stored strict strip subscription support \
    sysid system tables tablespace temp template temporary text ties transaction transform trigger truncate \
    trusted type types uescape unbounded uncommitted unencrypted unknown unlisten unlogged until update vacuum \
    valid validate validator value varying version view views volatile whitespace within without work wrapper \
    write xml year yes zone";

/// Every keyword of PostgreSQL, in order.
pub fn all() -> Vec<(&'static str, Reservation)> {
    use Reservation::*;
    let lists = [
        (RESERVED, Reserved),
        (FUNCTION_NAMES, FunctionName),
        (COLUMN_NAMES, ColumnName),
        (OF_XML, ColumnName),
        (UNRESERVED, Free),
    ];
    let words =
        lists.into_iter().flat_map(|(list, kind)| list.split(' ').map(move |it| (it, kind)));
    let mut all = Vec::from_iter(words);
    all.sort_by_key(|it| it.0);
    all
}

pub fn reservation(word: &str) -> Reservation {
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
