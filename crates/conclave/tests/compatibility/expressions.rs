//! Every operator, function and cast, with every combination of types and many values.

use crate::Comparison;
use crate::random::{Random, rounds};

const TIMESTAMPS: &str = "20##-0#-1# 1#:3#:5#|19##-1#-2# 0#:00:0#.######|2024-02-29|2023-01-31 23:59:59.9999996|\
    2021-03-14 0#:30|2021-11-07 0#:30|2020-12-31T2#:00:00Z|2021-01-0# 12:00+0#|2020-06-01 12:00 -0#:30|00##-03-15 BC|\
    1###-01-01|12345-06-07|infinity|-infinity|epoch|20200#1#|1/#/20##|Jan #, 20## 1#:05 pm|# March 19##|\
    2020-07-01 12:00 Europe/Paris|2020-01-01 24:00|2020-01-01 1:2:60 PST|2020-13-01|2021-02-29|soon|2020-01|";

/// For each type, texts to make values from; each `#` becomes a digit. Some are not valid.
const VALUES: &[(&str, &str)] = &[
    ("int2", "0|1|-1|#|-#|###|32767|-32768|#####| 7 |+3|1.0|"),
    ("int4", "0|1|-1|2|#|#|-#|-#|##|-##|#####|2147483647|-2147483648|##########|x"),
    (
        "int8",
        "0|1|-1|#|-##|##########|9223372036854775807|-9223372036854775808|###################",
    ),
    (
        "numeric",
        "0|0.000|1|-1|#|#.5|-#.5|#.##|-####.##|0.000####|10000|9999.9999|####################.##########|-#e#|#.#e-1#|1e100|NaN|inf|-Infinity|.|1e",
    ),
    (
        "float8",
        "0|-0|1|-1|#|#.5|-#.5|0.1|#.##############|#e1#|#.##e-#|1e308|1e-308|1e999|NaN|Infinity|-inf|e",
    ),
    ("bool", "t|f|TRUE|no|on|of|1| 0 |o|maybe"),
    (
        "text",
        "|a|b|abc|ABC|abcabc|a,b,,c|,| a b  |héllo wörld|ÉßΣ|%|a%|_b_|%b%c|\\|a\\%|it''s|#|1.#",
    ),
    ("varchar", "|a|abc|ab |b|#"),
    ("char(4)", "|a|abc|ab |é|#"),
    ("bytea", "|abc|b|\\x00ff##|\\x 41 42|\\x4|\\000\\\\\\377|\\9"),
    (
        "uuid",
        "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1#|{A0EEBC999C0B4EF8BB6D6BB9BD380A11}|a0ee-bc99|#0000000-0000-0000-0000-000000000000",
    ),
    ("date", TIMESTAMPS),
    ("timestamp", TIMESTAMPS),
    ("timestamptz", TIMESTAMPS),
    (
        "interval",
        "0|1 day|-# days|# mon|-1# months|# years # mons|## hours|1#:3#|-0#:00:0#.###|#.# days|#.## months|#.# years|1 mon -# days +2#:00|\
        # weeks ago|#-#|# 1:00|P#Y#M#DT#H#M#S|###.### s|## ms|1 day 1 day|1 fortnight|3000000000 days|",
    ),
    ("unknown", "|a|1|2|1.5|t|2020-01-02|1 day"),
];

/// Strings that mean something to some function.
const WORDS: &[(&str, &str)] = &[
    (
        "unit",
        "microseconds|milliseconds|second|minute|hour|day|week|month|quarter|year|decade|century|millennium|epoch|dow|isodow|doy|isoyear|timezone|timezone_hour|timezone_minute|DAYS|never",
    ),
    (
        "zone",
        "UTC|America/New_York|europe/london|Asia/Kolkata|Australia/Lord_Howe|EST|CET|UTC+3|-02:30|Mars/Olympus",
    ),
    ("encoding", "hex|base64|escape|rot13"),
    (
        "clock",
        "YYYY-MM-DD|YYYY-MM-DD HH24:MI:SS.US|DD/MM/YY HH12:MI am|FMMonth FMDD, YYYY|Day DY mon MONTH|IYYY-IW-ID Q DDD D|YYYYMMDD\"T\"HH24MISS.MS OF|",
    ),
    (
        "picture",
        "999|9999.99|FM9999.99|FM999,999,990.00|9G999D99|0000|FM0000|90.9|9,999,999|FM999|0.000|99,099",
    ),
    ("written", "20##-0#-1#|2020-1-#|2021-02-3#|20##0#1#|2020-01-01 2#:00:5#"),
    (
        "regex",
        "b|^a.c$|[a-c]+|[^,]*|^\\d+(\\.\\d)?$|\\s+|\\w{2,3}|(a,?)+b|.$|l{2}|^|a**|[é-ü]|\\mb|^[A-Z]{3}$|",
    ),
    ("format", "%s and %s|%L%%%L|%s|%s %s %s|%|%d"),
];

const OPERATORS: &str = "+ - * / % ^ || = <> < >= & | # << >> like ilike";

const UNARY_FUNCTIONS: &str = "- + ~ @ not abs sign sqrt exp ln log round trunc ceil floor scale trim_scale to_hex \
    length char_length octet_length bit_length upper lower initcap btrim ltrim rtrim reverse ascii chr md5 sha256 sha224 hashtext hashint8 \
    quote_literal isfinite date justify_hours justify_days justify_interval to_timestamp count sum avg min max bool_and stddev_pop";

const BINARY_FUNCTIONS: &str = "mod div gcd lcm log power round trunc substr left right strpos btrim rtrim starts_with age concat \
    coalesce nullif greatest least string_agg hashtextextended";

const CAST_TARGETS: &str = "int2 int4 int8 numeric numeric(6,2) numeric(3,-2) float8 bool text varchar(2) char char(5) bytea \
    uuid date timestamp timestamp(1) timestamptz timestamptz(0) interval";

/// A slot is `{any}`, for each type in turn, or one of the names above.
const FORMS: &[&str] = &[
    "{any} is distinct from {any}",
    "{any} in ({any}, null)",
    "{any} is not true",
    "case when {bool} then {any} else {any} end",
    "{any} not between symmetric {int4} and {numeric}",
    "({int2}, {text}) <= ({int8}, {varchar})",
    "substring({any} from {int4} for {int2})",
    "position({any} in {any})",
    "overlay({text} placing {text} from {int2} for {int2})",
    "trim(leading {text} from {any})",
    "lpad({any}, {int2} % 20, {text}), rpad({text}, 7)",
    "repeat({any}, {int2} % 20)",
    "replace({text}, {text}, {any}), translate({text}, {text}, {text})",
    "split_part({text}, {text}, {int4} % 4), concat_ws({text}, {any}, null, 1)",
    "{text} like {text} escape {varchar}",
    "encode({bytea}, {encoding}), decode(encode({bytea}, 'base64'), {encoding})",
    "format({format}, {any}, {text})",
    "{any} ~ {regex}, {text} !~* {regex}",
    "substring({text} from {regex}), regexp_replace({text}, {regex}, '$0')",
    "regexp_replace({text}, {regex}, {varchar}, 'g')",
    "make_interval({int2}, days => {int2}, secs => {int2} / 7.0)",
    "extract(year from {any})",
    "pg_catalog.extract({unit}, {any})",
    "date_part({unit}, {any})",
    "date_trunc({unit}, {any})",
    "date_trunc({unit}, {timestamptz}, {zone})",
    "{any} at time zone {zone}",
    "make_date({int2}, {int4} % 14, {int4} % 33)",
    "make_timestamp(2020, 2, {int4} % 31, {int4} % 26, 0, {float8})",
    "to_char({any}, {clock})",
    "to_char({any}, {picture})",
    "to_date({written}, 'YYYY-MM-DD'), to_timestamp({written}, 'YYYY-MM-DD HH24:MI:SS')",
    "to_date({written}, 'YYYYMMDD')",
];

/// All the ways to fill the `{any}` slots.
fn specializations(form: &str) -> Vec<String> {
    if !form.contains("{any}") {
        return vec![form.into()];
    }
    VALUES
        .iter()
        .flat_map(|(name, _)| specializations(&form.replacen("{any}", &format!("{{{name}}}"), 1)))
        .collect()
}

fn fill(form: &str, mut operand: impl FnMut(&'static str, &'static str) -> String) -> String {
    let mut pieces = form.split('{');
    let mut sql = format!("select {}", pieces.next().unwrap());
    for (slot, rest) in pieces.map(|piece| piece.split_once('}').unwrap()) {
        let &(name, choices) = VALUES.iter().chain(WORDS).find(|(name, _)| *name == slot).unwrap();
        let is_typed = VALUES[..VALUES.len() - 1].iter().any(|(typed, _)| *typed == name);
        sql += &operand(name, choices);
        sql += &if is_typed { format!("::{name}{rest}") } else { rest.into() };
    }
    sql
}

/// Texts that PostgreSQL takes for values of the type. With two bad operands, which error comes
/// first would be a matter of chance.
fn valid_texts(
    comparison: &mut Comparison,
    random: &mut Random,
    name: &str,
    choices: &str,
) -> Vec<String> {
    let candidates = (0..10 * rounds())
        .flat_map(|_| choices.split('|'))
        .map(|choice| format!("'{}'", random.digits(choice)));
    let is_valid = |text: &String| {
        let sql = format!("select {text}::{name}");
        comparison.unless_refused(&sql, |peer| peer.prepared(&sql));
        !comparison.unless_refused(&sql, |peer| peer.query(&sql)).is_error()
    };
    candidates.filter(is_valid).chain(["null".into()]).collect()
}

fn compare(forms: impl Iterator<Item = String>) {
    let (mut comparison, mut random) = (Comparison::start(), Random::seeded());
    let typed = VALUES[..VALUES.len() - 1].iter();
    let pools: Vec<_> = typed
        .map(|(name, choices)| (*name, valid_texts(&mut comparison, &mut random, name, choices)))
        .collect();
    for form in forms.flat_map(|form| specializations(&form)) {
        let sql = fill(&form, |_, _| "null".into());
        if comparison.unless_refused(&sql, |peer| peer.query(&sql)).is_error() {
            continue;
        }
        let zone = random.pick("UTC|UTC|America/New_York|Asia/Kolkata");
        comparison.statement(&format!("set time zone '{zone}'"));
        let is_rich = WORDS.iter().any(|(name, _)| form.contains(&format!("{{{name}}}")));
        for _ in 0..rounds() * if is_rich { 100 } else { 10 } {
            let sql =
                fill(&form, |name, choices| match pools.iter().find(|(typed, _)| *typed == name) {
                    Some((_, pool)) => pool[random.below(pool.len())].clone(),
                    None => format!("'{}'", {
                        let choice = random.pick(choices);
                        random.digits(choice)
                    }),
                });
            comparison.unless_refused(&format!("{sql} -- in {zone}"), |peer| peer.query(&sql));
        }
    }
}

#[test]
fn operators_and_casts() {
    let operators = OPERATORS.split(' ').map(|symbol| format!("{{any}} {symbol} {{any}}"));
    compare(operators.chain(CAST_TARGETS.split(' ').map(|target| format!("{{any}}::{target}"))));
}

#[test]
fn functions() {
    let unary = UNARY_FUNCTIONS.split(' ').map(|name| format!("{name}({{any}})"));
    compare(
        unary.chain(BINARY_FUNCTIONS.split(' ').map(|name| format!("{name}({{any}}, {{any}})"))),
    );
}

#[test]
fn special_forms() {
    compare(FORMS.iter().map(|&form| form.into()));
}
