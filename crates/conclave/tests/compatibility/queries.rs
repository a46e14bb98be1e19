//! Generated queries and changes over small tables, with many nulls, ties and usable indexes.
//!
//! Nothing generated can fail while it is evaluated, as PostgreSQL leaves open which expressions
//! are. Constraints can fail, and one statement breaks at most one kind of them.

use crate::Comparison;
use crate::random::{Random, rounds};

const SCHEMA: &str = "
    create table a (k int primary key, i int, j bigint, n numeric(6,2), t text);
    create index on a (i, j); create index on a (t desc); create index on a (n);
    create table b (k int, i smallint not null, j bigint, n numeric(6,2), t varchar(8), primary key (i, k));
    create index on b (j desc nulls last, t);
    create table c (k int, i int, j bigint, n numeric(6,2), t text);
    create index on c (k nulls first, i desc);
    create index on a ((i + j), k); create index on b (upper(t)); create index on c (t); create index on c (j) where j is not null;
    create index on c (n) where i in (1, 2, 3); create unique index on a ((k + 1));
    create view v as select a.k, b.i, a.j + b.k as j, a.n, b.t from a left join b on a.i = b.i and b.k < 3";

const COMPARISONS: &str = "=|=|=|<|<=|>|>=|<>";

struct Generator {
    random: Random,
    /// The aliases that an expression may refer to. Each has the columns k, i, j, n and t.
    scope: Vec<String>,
    aliases: usize,
}

impl Generator {
    fn column(&mut self, names: &str) -> String {
        let index = self.random.below(self.scope.len());
        format!("{}.{}", self.scope[index], self.random.pick(names))
    }

    /// Fills each slot of one of the forms, which are separated by `|`. At depth 0, only the forms
    /// before the `||` are taken.
    fn expand(&mut self, depth: usize, forms: &str) -> String {
        let forms = if depth == 0 {
            forms.split("||").next().unwrap().into()
        } else {
            forms.replace("||", "|")
        };
        let form = self.random.pick(&forms);
        let form = self.random.digits(form);
        let mut pieces = form.split('{');
        let mut sql = pieces.next().unwrap().to_owned();
        for (slot, rest) in pieces.map(|piece| piece.split_once('}').unwrap()) {
            sql += &self.slot(slot, depth.saturating_sub(1));
            sql += rest;
        }
        sql
    }

    fn slot(&mut self, slot: &str, depth: usize) -> String {
        match slot {
            "column" => self.column("k|i|j"),
            "n" | "t" => self.column(slot),
            "key" => format!("{} = {}", self.column("k"), self.random.below(10)),
            "compare" => self.random.pick(COMPARISONS).into(),
            "constant" => self.expand(0, "#|#|#|#|-1|1#|#.5|#.00|3000000000|null::int"),
            "integer" => self.expand(depth, "{column}|{column}|#||({integer} + {integer})|({integer} - #)|({integer} % 3)|coalesce({integer}, #)|\
                case when {condition} then {integer} else {integer} end|nullif({integer}, #)|length({text})|{scalar}"),
            "text" => self.expand(depth, "{t}|{t}|'a#'::text|'b'::text||concat({text}, {integer})|upper({text})|left({text}, 1)"),
            "condition" => self.expand(depth, "{column} {compare} {constant}|{column} {compare} {constant}|{constant} {compare} {column}|\
                {column} {compare} {column}|{n} {compare} {constant}|{t} {compare} 'a#'|{column} is null|{t} is not null|{t} like 'a%'|\
                {t} like 'a#%'|{t} like {t}|upper({t}) {compare} 'A#'|{column} + {column} {compare} #|{column} + 1 in (#, {constant})|\
                ({column} = {constant} or {column} = #)|({column} = # and {column} > # or {t} = 'a#' or {column} is null)|({constant} is null or {column} = #)|\
                ({column}, {column}) in ((#, #), ({constant}, #), (#, {constant}), (#, #))|\
                {column} between {constant} and {constant}|{column} in ({constant}, #, #)|({column}, {column}) {compare} (#, #)||\
                {condition} and {condition}|{condition} and {condition}|{condition} and {condition}|({condition} or {condition})|\
                not ({condition})|{integer} {compare} {integer}|{integer} is distinct from {integer}|{column} not in ({constant}, #)|\
                {exists}|not {exists}|{integer} in {set}|{integer} not in {set}|{integer} {compare} all {set}"),
            "aggregate" => self.expand(depth, "count(*)|count({integer})|count(distinct {integer})|sum({integer})|min({integer})|max({text})|\
                sum({n})|round(avg({integer}), 9)|round(avg({n}), 9)|bool_or({condition})|sum({integer}) filter (where {condition})|max({column})|min({column})"),
            "direction" => self.random.pick("||| desc| desc| nulls first| desc nulls last").into(),
            "window" => self.expand(0, "rank() over (order by {column}{direction})|dense_rank() over (partition by {column} order by {t})|\
                sum({column}) over (order by {column}{direction})|count(*) over (partition by {t})|max({n}) over ()|\
                round(avg({n}) over (partition by {column} order by {column} range between current row and unbounded following), 9)"),
            "scalar" => self.within(0, |it, from| format!("(select {}({}.j) from {from} where {})", it.random.pick("max|min|count"), it.scope.last().unwrap().clone(), it.tied(depth))),
            "exists" => self.within(0, |it, from| format!("exists (select from {from} where {})", it.tied(depth))),
            "set" => self.within(0, |it, from| format!("(select {} from {from} where {})", it.slot("integer", 0), it.tied(depth))),
            _ => unreachable!("{slot}"),
        }
    }

    /// A subquery's condition, which often ties its table to another by an equality.
    fn tied(&mut self, depth: usize) -> String {
        let condition = self.slot("condition", depth);
        if self.random.one_in(2) {
            return condition;
        }
        let (own, other) = (self.random.pick("k|i|j|n"), self.column("k|i|j"));
        format!("{}.{own} = {other} and {condition}", self.scope.last().unwrap())
    }

    fn alias(&mut self) -> String {
        self.aliases += 1;
        self.scope.push(format!("r{}", self.aliases));
        format!("r{}", self.aliases)
    }

    fn relation(&mut self) -> String {
        let source = match self.random.below(8) {
            0 => {
                let outer = std::mem::take(&mut self.scope);
                let query = self.five_columns();
                self.scope = outer;
                format!("({query})")
            }
            _ => self.random.pick("a|a|a|b|b|b|c|c|v").into(),
        };
        format!("{source} {}", self.alias())
    }

    /// Makes a `FROM` clause with that many joins, whose aliases are in scope while `query` runs.
    fn within(&mut self, joins: usize, query: impl FnOnce(&mut Self, String) -> String) -> String {
        let outside = self.scope.len();
        let mut from = self.relation();
        for _ in 0..joins {
            let (left, kind) = (
                self.column("k|i|j|n"),
                self.random.pick("join|join|left join|left join|right join|full join"),
            );
            let relation = self.relation();
            let right = format!("{}.{}", self.scope.last().unwrap(), self.random.pick("k|i|j"));
            from += &format!(
                " {kind} {relation} on {left} = {right}{}",
                self.expand(1, "| and {condition}")
            );
        }
        let query = query(self, from);
        self.scope.truncate(outside);
        query
    }

    fn five_columns(&mut self) -> String {
        let forms = "{integer} k, {column} i, {column} j, {n} n, {text} t from FROM where {condition}|\
            distinct {column} k, 1 i, {column} j, {n} n, {t} t from FROM|\
            {column} k, count(*) i, min({column}) j, sum({n}) n, max({t}) t from FROM group by 1|\
            {column} k, {column} i, {column} j, {n} n, {t} t from FROM order by 1, 2, 3, 4, 5 limit #";
        self.within(0, |it, from| format!("select {}", it.expand(1, forms).replace("FROM", &from)))
    }

    fn query(&mut self) -> String {
        let forms = "{column}, {column}, {t} from FROM where {condition}|{integer}, {text}, {n} from FROM where {condition}|\
            distinct {column}, {text}, {integer} from FROM where {condition}|{column}, {aggregate}, {aggregate} from FROM where {condition} group by 1|\
            {t}, {column}, {aggregate} from FROM group by 1, 2 having count({column}) > 1|{aggregate}, {aggregate}, {aggregate} from FROM where {condition}|\
            min({column}), max({column}), max({t}) from FROM where {condition}|{column}, {window}, {window} from FROM where {condition}";
        // A table read by its whole key gives one row, which a planner may make too much of.
        let forms = &forms.replace("where", self.random.pick("where|where|where {key} and"));
        let joins = self.random.pick("0|0|0|1|1|2").parse().unwrap();
        let depth = 1 + self.random.below(3);
        let query = self.within(joins, |it, from| {
            format!("select {}", it.expand(depth, forms).replace("FROM", &from))
        });
        match self.random.below(10) {
            0 => {
                let operator = self.random.pick("union|union all|intersect|intersect all|except|except all");
                format!("with w as ({}) select k, t from w {operator} select i, t from ({}) x order by 1, 2", self.five_columns(), self.five_columns())
            }
            // One column, so that ties cannot show, in an order that an index may give.
            1 | 2 => self.within(0, |it, from| it.expand(2, "select {column} from FROM where {condition} order by 1{direction} limit #").replace("FROM", &from)),
            _ => query + &self.expand(0, " order by 1{direction}, 2{direction}, 3| order by 2{direction}, 1, 3 limit # offset #| order by 1, 2, 3 limit 3"),
        }
    }

    fn change(&mut self) -> String {
        let table = self.random.pick("a|b|c");
        let row = "(#, #, nullif(#, 0), nullif(#, 0) / 2.0, nullif('a#', 'a0'))";
        let alias = self.alias();
        let forms = "insert into TABLE values ROW, ROW, ROW on conflict do nothing|insert into TABLE values ROW, ROW on conflict do nothing|\
            insert into TABLE values ROW returning *|insert into TABLE values ROW, ROW, ROW, ROW on conflict do nothing returning k|\
            insert into a values ROW on conflict (k) do update set j = excluded.j, i = a.k where a.i < 7 returning *|\
            update TABLE ALIAS set j = {integer} % 10, t = left({text}, 2) where {condition} returning *|update TABLE ALIAS set k = # where k = # and i = #|\
            update TABLE ALIAS set n = null, j = i where {condition}|delete from TABLE ALIAS where k = # and {condition} returning *";
        let sql = self
            .expand(2, &forms.replace("TABLE", table).replace("ROW", row).replace("ALIAS", &alias));
        self.scope.clear();
        sql
    }
}

#[test]
fn generated_queries_and_changes() {
    let mut comparison = Comparison::start();
    let mut generator = Generator { random: Random::seeded(), scope: Vec::new(), aliases: 0 };
    comparison.statement(SCHEMA);
    for step in 0..4000 * rounds() {
        generator.aliases = 0;
        if step % 1000 == 0 {
            comparison.statement("rollback; truncate c; delete from b where k > 2");
        }
        let sql = match step % 100 {
            // Every other fifty run in a transaction, over its own writes.
            50 => "begin".into(),
            99 => generator.random.pick("commit|commit|rollback").into(),
            _ if generator.random.one_in(6) => generator.change(),
            _ => generator.query(),
        };
        let converse =
            if generator.random.one_in(4) { crate::Peer::prepared } else { crate::Peer::query };
        if comparison.unless_refused(&sql, |peer| converse(peer, &sql)).is_error() {
            comparison.statement("rollback");
        }
    }
    comparison.statement("rollback; select * from a; select * from b; select * from c");
    comparison.cluster.succeed(["check"]);
}

/// On a snapshot, queries are planned by cost.
#[test]
fn generated_queries_on_a_snapshot() {
    let mut comparison = Comparison::start();
    let mut generator = Generator { random: Random::seeded(), scope: Vec::new(), aliases: 0 };
    comparison.statement(SCHEMA);
    for _ in 0..8 * rounds() {
        comparison.statement("truncate c; delete from b where k > 2");
        for _ in 0..60 {
            let sql = generator.change();
            comparison.unless_refused(&sql, |peer| peer.query(&sql));
        }
        comparison.statement("begin read only");
        for _ in 0..250 {
            generator.aliases = 0;
            let sql = generator.query();
            if comparison.unless_refused(&sql, |peer| peer.query(&sql)).is_error() {
                comparison.statement("rollback; begin read only");
            }
        }
        comparison.statement("commit");
    }
}
