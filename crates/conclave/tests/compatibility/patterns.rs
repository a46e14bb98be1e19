//! Generated regular expressions, whose matches and groups must be PostgreSQL's.

use crate::Comparison;
use crate::random::{Random, rounds};

fn pattern(random: &mut Random, depth: usize) -> String {
    let piece = |random: &mut Random| {
        let atom = match random.below(if depth < 3 { 9 } else { 5 }) {
            0 => return random.pick(r"^|$|\m|\M|\y|\Y|a|b|a|b|a|b").to_owned(),
            1..5 => random.pick(r"a|b|a|b|c|.|[ab]|[^a]|\w|\s|\D|B").to_owned(),
            5 => format!("(?:{})", pattern(random, depth + 1)),
            _ => format!("({})", pattern(random, depth + 1)),
        };
        atom + random
            .pick("||||||*|+|?|*|+|?|*?|+?|??|{2}|{1,2}|{0,2}|{1,}?|{0,2}?|{1,1}?|{1,1}|{2}?")
    };
    let branch =
        |random: &mut Random| String::from_iter((0..random.below(4)).map(|_| piece(random)));
    let count = [1, 1, 2, 3][random.below(4)];
    Vec::from_iter((0..count).map(|_| branch(random))).join("|")
}

/// Mostly not a pattern at all.
fn jumble(random: &mut Random) -> String {
    const PIECES: &str = r"a|b|(|)|[|]|^|$|-|{|}|1|,|*|+|?|\|.|:|[:alpha:]|\d|\w|(?:|(?i)|%|_| ";
    String::from_iter((0..1 + random.below(7)).map(|_| random.pick(PIECES)))
}

fn texts(random: &mut Random, letters: &str) -> String {
    let mut text = || String::from_iter((0..random.below(8)).map(|_| random.pick(letters)));
    format!("unnest(array['{}']) with ordinality t (s, n)", [(); 12].map(|()| text()).join("', '"))
}

#[test]
fn matches_and_their_groups_are_postgresqls() {
    let (mut comparison, random) = (Comparison::start(), &mut Random::seeded());
    for _ in 0..1500 * rounds() {
        let (pattern, flags) = (pattern(random, 0), random.pick("||||i|n|p|w"));
        let sql = format!(
            r"select s, regexp_like(s, '{pattern}', '{flags}'), regexp_match(s, '{pattern}', '{flags}'),
            regexp_replace(s, '{pattern}', '<\&>', 'g{flags}'), regexp_replace(s, '{pattern}', '<\1,\2>', 'g'),
            regexp_split_to_array(s, '{pattern}') from {} order by n",
            texts(random, "a|a|a|b|b|b|c|A| |\n")
        );
        // PostgreSQL has limits of its own, beyond which it is no judge.
        let compiled = comparison.theirs.query(&format!("select regexp_match('', '{pattern}')"));
        if !compiled.to_string().contains("too complex") {
            comparison.unless_refused(&sql, |peer| peer.query(&sql));
        }
    }
    assert!(comparison.refused * 50 < comparison.same);
}

#[test]
fn a_pattern_is_valid_just_if_it_is_in_postgresql() {
    let (mut comparison, random) = (Comparison::start(), &mut Random::seeded());
    for _ in 0..3000 * rounds() {
        let (operator, pattern) = (random.pick("~|~|~*|similar to"), jumble(random));
        let texts = texts(random, r"a|b|A|1|-|]|[|{|}|^|\|:| ");
        let sql = format!("select s, s {operator} '{pattern}' from {texts} order by n");
        comparison.unless_refused(&sql, |peer| peer.query(&sql));
    }
    assert!(comparison.refused * 10 < comparison.same);
}
