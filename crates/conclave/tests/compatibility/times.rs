//! Dates, times and intervals as files spell them, and jumbles of the same parts.

use crate::Comparison;
use crate::random::{Random, rounds};

const DATES: &str = "2026-03-04|2026-10-25|03/04/2026|3/4/26|04.03.2026|2026/03/04|20260304|Mar 4 2026|March 4, 2026|\
    4 March 2026|04-Mar-26|04-MAR-2026|Wed Mar 04 2026|Wed, 4 Mar 2026|Wednesday, March 4, 2026";
const CLOCKS: &str = "2:30|02:30:00|12:10|12:00:00|0:05|11:45:07.123|9:15:59.9999999";
const HALVES: &str = "|||AM|PM|am|pm";
const ZONES: &str = "||Z|UTC|GMT|CET|EST|PDT|+01|+01:00|+0100|-05|-05:00|-0800|+05:30|+00:00|GMT+1|UTC-05:00|\
    GMT+0100|Europe/Berlin|America/New_York|EST5EDT";
const WORDS: &str = "AM|pm|BC|ad|at|on|T|Z|UTC|CEST|Wed|sat|Mar|sept|today|dst|4|26|2026|100507|10:05|24:00:00|\
    +01|-05|+01:00|+530|Europe/Berlin|EST5EDT|2026-03-04";
const QUANTITIES: &str = "1|2|30|100|1.5|0.3333|.5|36.6";
const UNITS: &str = "day|days|d|h|hr|hours|m|min|mon|months|y|year|w|week|s|sec|ms|us|decade";

fn spelled(random: &mut Random) -> String {
    let mut text = random.pick(DATES).to_owned();
    for (gaps, parts) in [(" | | |T|, ", CLOCKS), ("| ", HALVES), ("| ", ZONES)] {
        text.extend([random.pick(gaps), random.pick(parts)]);
    }
    text
}

fn jumbled(random: &mut Random) -> String {
    let mut text = random.pick(&format!("{DATES}|Mar 4|4 2026|2026 Mar|")).to_owned();
    for _ in 0..random.below(5) {
        let (gap, word) = (random.pick(" | | |||,|-|/"), random.pick(WORDS));
        text = if random.one_in(8) { [word, gap, &text] } else { [&text, gap, word] }.concat();
    }
    text
}

fn span(random: &mut Random) -> String {
    let part = |random: &mut Random| match random.one_in(4) {
        true => ["||-|+", "1:30|01:02:03|100:00|1-2|3", " | |"].map(|it| random.pick(it)).concat(),
        false => ["|||-|+", QUANTITIES, " |", UNITS, " | |, |"].map(|it| random.pick(it)).concat(),
    };
    String::from_iter((0..1 + random.below(3)).map(|_| part(random))) + random.pick("||| ago")
}

fn draw_settings(comparison: &mut Comparison, random: &mut Random) {
    let (order, zone) =
        (random.pick("mdy|dmy|ymd"), random.pick("UTC|Europe/Berlin|America/New_York"));
    for peer in [&mut comparison.ours, &mut comparison.theirs] {
        assert!(
            !peer
                .query(&format!("set datestyle = 'iso, {order}'; set timezone = '{zone}'"))
                .is_error()
        );
    }
}

/// Which error a bad text gets is not compared.
fn compare(count: usize, draw: fn(&mut Random) -> String) -> (usize, usize) {
    let (mut comparison, random) = (Comparison::start(), &mut Random::seeded());
    let mut valid = 0;
    for number in 0..count * rounds() {
        if number % 100 == 0 {
            draw_settings(&mut comparison, random);
        }
        let sql = format!("select {}", draw(random));
        let (ours, theirs) = (comparison.ours.query(&sql), comparison.theirs.query(&sql));
        valid += usize::from(!theirs.is_error());
        if !ours.is_error() {
            comparison.judge(&sql, ours, theirs);
        }
    }
    (comparison.same, valid)
}

#[test]
fn a_time_from_a_file_is_postgresqls_moment() {
    let (same, valid) = compare(6000, |random| {
        format!("'{}'::{}", spelled(random), random.pick("timestamptz|timestamptz|timestamp|date"))
    });
    assert!(same * 100 > valid * 98, "only {same} of {valid} were read");
}

#[test]
fn a_jumble_is_refused_unless_it_is_postgresqls_moment() {
    let (same, valid) = compare(8000, |random| format!("'{}'::timestamptz", jumbled(random)));
    assert!(same * 2 > valid, "only {same} of {valid} were read");
}

#[test]
fn an_interval_is_postgresqls_or_is_refused() {
    let (same, valid) = compare(6000, |random| format!("'{}'::interval", span(random)));
    assert!(same * 4 > valid * 3, "only {same} of {valid} were read");
}
