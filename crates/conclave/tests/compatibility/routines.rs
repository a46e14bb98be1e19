//! Drawn routines, triggers and constraints must do what they do in PostgreSQL: lowered, interpreted, and in batches.
//!
//! Nothing is drawn whose order PostgreSQL leaves open. So no expression has an effect or can fail, and a
//! statement changes one row at most of a table that has triggers.

use crate::Comparison;
use crate::peer::{Transcript, query};
use crate::pipelines::pipeline;
use crate::random::{Random, rounds};

const SCHEMA: &str = "
    create table a (id int primary key, name varchar(3) unique, n int not null check (n > -4), d numeric(3, 1));
    create table b (a int references a, k int, n int not null default 1, primary key (a, k));
    create table c (id int primary key, a int references a initially deferred, n int);
    create table d (id int primary key, a int references a on delete cascade on update set null);
    create unique index on c (a) where n = 1; create table log (what text);
    insert into a select g, 'n' || g, g, g from generate_series(0, 4) g;
    create function f0(p int, q int) returns int language sql as 'select p + q';
    create procedure p0(p int, inout q int) language sql as 'select p'";

const CONTENTS: &str = "select (select array_agg(t order by id)::text from a t), (select array_agg(t order by a, k)::text from b t),
    (select array_agg(t order by id)::text from c t), (select array_agg(t order by id)::text from d t),
    (select array_agg(what order by what) from log); delete from log";

/// In these, `#` stands for a value, `?` for a condition, `@` for a statement with two columns, `~` for steps, and `^` for
/// the number of a routine that has been made before.
const VALUES: &str = "# + #|# - #|nullif(#, 1)|coalesce(#, #)|least(#, #)|case when ? then # else # end\
    |select n from a where id = #|select count(*)::int from b where a = #";

const CONDITIONS: &str = "# < #|# = #|# is null|not ?|exists (select from b where a = # and k = #)";

const STATEMENTS: &str = "select #, #\
    |select id, # from a where id = # and n > #\
    |select id, n from a where id in (#, #) order by id desc\
    |select k, a.n from b join a on id = b.a where b.a = # and k = #\
    |update a set n = n - # where id = # and n >= # returning n, #\
    |update a set n = n + #, d = d * 1.55 where id = # returning id, n\
    |update a set name = concat('n', #) where id = # returning id, #\
    |update a set id = # + 2 where id = # returning id, n\
    |update b set a = #, n = # where a = # and k = # returning a, k\
    |insert into a values (#, null, #, 1) on conflict do nothing returning id, n\
    |insert into a values (#, null, #) on conflict (id) do update set n = a.n + excluded.n where ? returning id, n\
    |insert into b values (#, #, #) returning k, #\
    |insert into b select id, #, n from a where id = # returning a, k\
    |insert into c values (#, # + 1, #) on conflict (id) do update set n = # returning id, n\
    |insert into d values (#, #) returning id, a\
    |delete from a where id = # + 2 returning id, n\
    |delete from b where a = # and k = # returning a, #\
    |delete from c where id = # returning id, n";

const STEPS: &str = "x := #;|p := #;|select y, x into x, y;|@ into x, y;|@ into strict y, x;\
    |@ into x, y; if not found then ~ end if;\
    |@ into whole.id, whole.n; get diagnostics y = row_count;\
    |select * into whole from a where id = #; x := whole.n;\
    |select found as hit, # as n into r; x := r.hit::int; y := r.n;\
    |x := f^(#, #);|perform f^(#, #);|call p^(x, y);\
    |insert into log values (concat_ws('/', x, y, found, whole.n));\
    |if ? then raise 'stop % %', y, found; end if;\
    |if ? then ~ else ~ end if;\
    |for i in 1..2 loop x := i; ~ exit when ?; end loop;\
    |for x, y in @ loop ~ end loop;\
    |begin ~ exception when others then insert into log values (sqlstate); end;\
    |begin ~ exception when unique_violation or check_violation then ~ end;\
    |declare z int := #; begin ~ q := z; end;";

const TRIGGER_ENDS: &str = "return coalesce(new, old);\
    |if tg_op = 'DELETE' then return old; end if; new.n := #; return new;\
    |if ? then return null; end if; return coalesce(new, old);\
    |insert into log values (concat(tg_op, old, new, #)); return coalesce(new, old);\
    |if ? then raise 'refused %', #; end if; return coalesce(new, old);\
    |perform from a where id = #; select found::int, # into x, y; insert into log values (concat(x, y)); return new;";

struct Writer {
    random: Random,
    routine_count: usize,
    is_in_routine: bool,
}

impl Writer {
    fn any_of(&mut self, choices: &str, depth: u32) -> String {
        let pattern = self.random.pick(choices);
        let part = |symbol| match symbol {
            '#' if depth < 6 && self.random.one_in(5) => {
                format!("({})", self.any_of(VALUES, depth + 1))
            }
            '#' if self.is_in_routine && self.random.one_in(2) => {
                self.any_of("p|q|x|y|found::int", depth)
            }
            '#' => self.random.below(6).to_string(),
            '?' => format!("({})", self.any_of(CONDITIONS, depth + 1)),
            '@' => self.any_of(STATEMENTS, depth + 1),
            '~' if depth > 2 => String::new(),
            '~' => {
                (0..=self.random.below(3)).map(|_| self.any_of(STEPS, depth + 1) + " ").collect()
            }
            '^' => self.random.below(self.routine_count).to_string(),
            other => other.to_string(),
        };
        pattern.chars().map(part).collect()
    }

    fn routine(&mut self, head: &str, declarations: &str, body: &str) -> String {
        let (variables, body) =
            ("x int := 1; y int := 2; whole a; r record;", self.any_of(body, 0));
        format!(
            "create {head} language plpgsql as $$ declare {declarations} {variables} begin {body} end $$"
        )
    }

    fn definitions(&mut self) -> String {
        (self.routine_count, self.is_in_routine) = (1, true);
        let mut all = vec![SCHEMA.to_owned()];
        for number in 0..self.random.below(4) {
            let head = format!("function t{number}() returns trigger");
            all.push(self.routine(&head, "p int := new.n; q int := old.n;", TRIGGER_ENDS));
            let (kind, time, deferral) = match self.random.pick("before|before|after|") {
                "" => ("constraint", "after", "initially deferred"),
                time => ("", time, ""),
            };
            let events = self.random.pick("insert|update of n|insert or update or delete");
            let table = self.random.pick("a|b|c");
            all.push(format!(
                "create {kind} trigger t{number} {time} {events} on {table} {deferral} for each row execute function t{number}()"
            ));
        }
        for number in 1..8 {
            all.push(self.routine(
                &format!("function f{number}(p int, q int) returns int"),
                "",
                "~ return #;",
            ));
            all.push(self.routine(
                &format!("procedure p{number}(p int, inout q int)"),
                "",
                "~ q := x - y;",
            ));
            self.routine_count += 1;
        }
        self.is_in_routine = false;
        all.join(";\n")
    }

    fn request(&mut self) -> String {
        let arguments = format!("({}, {})", self.random.below(6), self.random.below(6));
        self.any_of(&format!("@|call p^{arguments}|select f^{arguments}"), 0)
    }
}

/// PostgreSQL sends a statement's rows before it tries the commit, and clients drop them if that fails.
fn without_failed_rows(mut transcript: Transcript) -> Transcript {
    for line in std::mem::take(&mut transcript.lines) {
        let is_moot = |it: &mut String| it.starts_with("row") || it.starts_with("columns");
        while line.starts_with("ERROR") && transcript.lines.pop_if(is_moot).is_some() {}
        transcript.lines.push(line);
    }
    transcript
}

#[test]
fn drawn_routines_triggers_and_constraints() {
    let mut both = Comparison::start();
    let mut writer = Writer { random: Random::seeded(), routine_count: 1, is_in_routine: true };
    for round in 0..8 * rounds() {
        let definitions = writer.definitions();
        let requests = Vec::from_iter((0..60).map(|_| writer.request()));
        let in_block = |it: &String| ["begin", it, "commit"].map(|it| vec![it.to_owned()]);
        // Each has the messages that are sent at once. Nothing is lowered in a block that its client keeps open.
        let ways: [Vec<Vec<String>>; 4] = [
            requests.iter().map(|it| vec![it.clone()]).collect(),
            requests.iter().flat_map(in_block).collect(),
            requests.chunks(3).map(|it| vec![it.join("; ")]).collect(),
            vec![requests.clone(); 3],
        ];
        for (way, batches) in ways.iter().enumerate() {
            let schema = format!("drawn_{round}_{way}");
            let made = both.statement(&format!(
                "create schema {schema}; set search_path = {schema}; {definitions}"
            ));
            assert!(!made.is_error(), "{definitions}: {made}");
            for batch in batches {
                let messages = Vec::from_iter(batch.iter().map(|it| query(it)));
                both.exactly(&batch.join("\n"), |peer| {
                    without_failed_rows(pipeline(peer, &messages))
                });
                assert!(both.differences.is_empty(), "in {schema}, of {definitions}");
            }
            assert!(!both.statement(CONTENTS).is_error());
        }
    }
    both.cluster.succeed(["check"]);
}
