//! What tools and drivers ask of the catalog, and do with its answers.

use crate::peer::{Peer, bind, describe, execute, parse, sync};
use crate::{Comparison, start_cluster};

const KEYS: &str = "pg_attrdef.oid pg_attrdef.adrelid pg_attribute.attrelid pg_class.oid pg_class.relname \
    pg_constraint.oid pg_constraint.conrelid pg_constraint.contypid pg_constraint.confrelid pg_constraint.conname \
    pg_depend.objid pg_depend.refobjid pg_description.objoid pg_enum.enumtypid pg_index.indexrelid pg_index.indrelid \
    pg_namespace.oid pg_namespace.nspname pg_proc.oid pg_proc.proname pg_sequence.seqrelid pg_trigger.oid \
    pg_trigger.tgrelid pg_trigger.tgname pg_type.oid pg_type.typrelid pg_type.typname";

/// `OFFSET` keeps a condition from the table, so that is read whole.
#[test]
fn a_look_up_gives_the_rows_that_the_whole_table_has() {
    let scripts = [
        include_str!("cases/objects.sql"),
        include_str!("cases/meanings.sql"),
        include_str!("cases/named_objects.sql"),
        include_str!("cases/later_migrations.sql"),
        include_str!("cases/domains.sql"),
    ];
    let cluster = start_cluster(false);
    let mut peer = Peer::log_in(&cluster, 1);
    for script in scripts {
        for line in script.lines().filter(|it| !it.to_lowercase().starts_with("drop")) {
            peer.query(line);
        }
        peer.query("rollback; reset all; reset role");
        for (table, column) in KEYS.split(' ').filter_map(|it| it.split_once('.')) {
            let mut tests = vec!["= key", "in (key, key)"];
            tests.extend(
                column
                    .ends_with("name")
                    .then_some(["like key", "like left(key, 2) || '%'"])
                    .into_iter()
                    .flatten(),
            );
            for test in tests {
                let rows = |from: &str| {
                    format!(
                        "array(select t::text from {from} t where t.{column} {test} order by 1)"
                    )
                };
                let (by_key, whole) = (rows(table), rows(&format!("(table {table} offset 0)")));
                let sql = format!(
                    "select key from (select distinct {column} as key from {table}) k where {by_key} <> {whole}"
                );
                let answer = peer.query(&sql);
                assert!(answer.has("done SELECT 0"), "{sql}: {answer}");
            }
        }
    }
}

#[test]
fn a_parameter_may_be_declared_with_the_users_type() {
    let mut comparison = Comparison::start();
    comparison.statement(
        "create type state as enum ('new'); create type leg as (account int, cents numeric(6, 2), s state)",
    );
    let oid_of = |peer: &mut Peer, name: &str| {
        let answer = peer.query(&format!("select '{name}'::regtype::oid"));
        let row = answer.lines.iter().find(|it| it.starts_with("row")).unwrap();
        row.trim_matches(|it: char| !it.is_ascii_digit()).parse::<u32>().unwrap()
    };
    let statements = [
        ("leg", "select ($1).cents, ($1).s::text", "(1,5.005,LABEL)"),
        ("leg[]", "select sum(cents), min(s)::text from unnest($1)", r#"{"(1,2,LABEL)","(2,3,)"}"#),
        ("state", "select $1::text, $1 > 'new'", "LABEL"),
    ];
    for (name, sql, _) in statements {
        comparison.exactly(sql, |peer| {
            let oid = oid_of(peer, name);
            peer.exchange(&[parse(name, sql, &[oid]), sync()])
        });
    }
    // A prepared statement follows its type.
    for (change, label) in
        [("", "new"), ("", "paid"), ("alter type state add value 'paid'", "paid")]
    {
        comparison.statement(change);
        for (name, sql, value) in statements {
            let value = value.replace("LABEL", label);
            let run = [
                bind("", name, &[Some(value.as_bytes())], false),
                describe("P"),
                execute("", 0),
                sync(),
            ];
            comparison.exactly(&format!("{sql} of {value}"), |peer| {
                let mut answer = peer.exchange(&run);
                // Here a bad value is reported only once it is executed.
                if answer.is_error() {
                    answer.lines.retain(|it| it.starts_with("ERROR"));
                }
                answer
            });
        }
    }
}

#[test]
fn bits_and_the_text_of_a_statement_travel_in_binary() {
    let mut comparison = Comparison::start();
    let sql = "select B'101', X'1ff'::varbit, B'', array[B'1'], current_query()";
    comparison.exactly(sql, |peer| peer.prepared(sql));
    let (sql, value) = ("select $1::text", &b"\0\0\0\x0a\xa5\xff"[..]);
    let run = [parse("", sql, &[1562]), bind("", "", &[Some(value)], true), execute("", 0), sync()];
    comparison.exactly(sql, |peer| peer.exchange(&run));
}
