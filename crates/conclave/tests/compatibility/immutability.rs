//! An index takes only what PostgreSQL's does, so that PostgreSQL can load every dump.

use crate::Comparison;

const TYPES: &str = "bool int4 int8 numeric float8 text varchar bpchar name bytea date time timestamp timestamptz \
    interval uuid json jsonb inet oid _int4 _text _date mood pair";

/// Each call on those columns of a function that PostgreSQL does not take for immutable.
const CALLS: &str = "select distinct format('%I(%s)', proname, string_agg('of_' || name, ', ' order by n)) as call
    from pg_proc p, unnest(array['int4', 'date', 'mood']) filler, unnest(proargtypes) with ordinality u(id, n),
    lateral (select case when typname like 'any%array' and typname <> 'anynonarray' then '_' || filler
        when typname like 'any%' then filler else typname::text end as name from pg_type where oid = id) t
    where provolatile <> 'i' and prokind = 'f' group by p.oid, proname, filler
    having bool_and('of_' || name in (select attname from pg_attribute where attrelid = 'everything'::regclass))";

#[test]
fn no_index_is_made_that_postgresql_would_refuse() {
    let (mut comparison, types) = (Comparison::start(), Vec::from_iter(TYPES.split(' ')));
    let columns = Vec::from_iter(types.iter().map(|it| format!("of_{it} {it}"))).join(", ");
    comparison.statement("create type mood as enum ('calm'); create type pair as (a int)");
    assert!(!comparison.statement(&format!("create table everything ({columns})")).is_error());
    let calls = comparison.theirs.query(&format!("select '<' || call || '>' from ({CALLS}) c"));
    let calls = calls
        .lines
        .iter()
        .filter_map(|it| Some(it.split_once('<')?.1.split_once('>')?.0.to_owned()));
    let mut values = Vec::from_iter(calls);
    assert!(values.len() > 200, "{values:?}");
    for (a, b) in types.iter().flat_map(|a| types.iter().map(move |b| (a, b))) {
        values.extend([format!("of_{a}::{b}"), format!("of_{a} || of_{b}")]);
    }
    for value in values {
        let sql = format!("begin; create index on everything ((({value}) is null))");
        let [ours, theirs] = [&mut comparison.ours, &mut comparison.theirs]
            .map(|peer| (peer.query(&sql), peer.query("rollback")).0);
        let is_mutable = |it: &crate::Transcript| it.has("ERROR 42P17");
        if (is_mutable(&theirs) && !ours.is_error()) || (is_mutable(&ours) && !theirs.is_error()) {
            comparison.judge(&sql, ours, theirs);
        }
    }
    comparison.statement(
        "alter table everything add label text generated always as (of_date::text) stored",
    );
    comparison.statement(
        "alter table everything add label text generated always as (of_int4::text) stored",
    );
    comparison.statement(
        "create index on everything (of_int4) where of_mood = 'calm' and of_date > '2020-01-01'",
    );
}
