create domain pos as numeric(6,2) check (value > 0); create domain small as pos check (value < 100); create domain nn as int not null; create domain two as varchar(2)
create table d (id int, p pos, n nn, s small, w two); insert into d values (1, 1, 1, 1, 'a'); create table z (p pos); insert into z values (1)
-- What is joined to, or compared with, an array of a domain is rounded and checked.
select (array[p] || '{-1}')::text from d
select (array[p] || '{1.005}')::text from d
select (array[n] || '{NULL}')::text from d
select (array[n] || null)::text from d
select (array[s] || '{100}')::text from d
select (array[s] || '{0.001}')::text from d
select (array[w] || '{abc}')::text from d
select (array_append('{-1}', p))::text from d
select (array_prepend(p, '{-1}'))::text from d
select (array_position('{-1}', p))::text from d
select (array_agg(p) || '{-1}')::text from d
select (array(select p from z) || '{-1}')::text from d
select ((array[p])[1:1] || '{-1}')::text from d
select (array[p] || p || '{1}' || '{-1}')::text from d
select (array_remove(array[p], '2') || '{-1}')::text from d
select (array[p] = '{-1}')::text from d
select (array[p] @> '{-1}')::text from d
select (array[p] in ('{-1}', '{1}'))::text from d
select (array[p] in ('{1.001}', '{2}'))::text from d
select (array[p] is distinct from '{1.001}')::text from d
select (nullif(array[p], '{1.001}'))::text from d
select (case array[p] when '{1.001}' then 1 end)::text from d
select (coalesce(null, '{-1}', array[p]))::text from d
select (coalesce('{1.005}', array[p]))::text from d
select (coalesce(array_agg(p) filter (where false), '{}'))::text from d
select (coalesce(array_agg(n) filter (where false), null))::text from d
select (case when id = 2 then array[p] else '{-1}' end)::text from d
select (greatest(array[p], '{1.005}'))::text from d
select (lag(array[p], 1, '{-1}') over ())::text from d
select (lag(array[n]) over ())::text from d
select a::text from (select array[p] a from d union all select '{1.005}') u order by 1
select a::text from (select array[p] a from d union select '{-1}') u
select a::text from (values (array[1::pos]), ('{1.005}')) u (a) order by 1
create view v as select array[p] a, (array[p])[1] e from d
select (a || '{-1}')::text from v
prepare joined as select (array[p] || $1)::text from z
execute joined('{-1}')
execute joined('{1.005}')
do $$ declare x pos := 1; a numeric[]; begin a := array[x] || '{-1}'; end $$
-- These have no domain.
select (array[p]::numeric[] || '{-1.005}')::text from d
select (array_agg(p)::numeric[] || '{-1.005}')::text from d
select (array(select p from z)::numeric[] || '{-1.005}')::text from d
select (array[p] || 2.5 || '{-1.005}')::text from d
select (array[p] || array[2.5] || '{-1.005}')::text from d
select (array[p] || s || '{-1.005}')::text from d
select (array[p, s] || '{-1.005}')::text from d
select (array[p, '1'] || '{-1.005}')::text from d
select (coalesce(array[-1.005], array[p]) || '{-1.005}')::text from d
select (case when id = 2 then array[p] else array[-1.005] end || '{-1.005}')::text from d
select (coalesce(nullif(array[n], array[n]), array[null, 1.5]))::text from d
select (p = any ('{-1, 1.001}'))::text from d
select (a || '{-1.005}')::text from (select array_agg(p)::numeric[] a from d) u
select (a || '{-1.005}')::text from (select array[1.5] a union all select array[p] from d) u order by 1
do $$ declare x pos := 1; a numeric[] := array[x]; begin a := a || x || '{-1.005}'; assert a[3] = -1.005; end $$
-- A polymorphic function takes and gives the domain.
create function second(anyarray, anyarray) returns anyarray language sql immutable as 'select $2'; create function third(anyelement) returns anyelement language sql immutable as 'select $1 / 3'
create function listed(anyelement) returns anyarray language sql immutable strict as 'select array[$1]'; create function same(anyelement) returns anyelement language sql immutable as 'select $1'
create function plain(anyelement) returns numeric[] language sql immutable as 'select array[$1]'; create function minus(anyelement) returns anyelement language sql immutable as 'select -$1'
select (second(array[p], '{-1}'))::text from d
select (second(array[p], '{1.005}') || '{2.005}')::text from d
select (third(p))::text from d
select (third(p::numeric))::text from d
select (minus(p))::text from d
select (listed(p) || '{-1}')::text from d
select (plain(p) || '{-1.005}')::text from d
select same(n) from z left join d on false
-- The literal of a row.
select '(1.005)'::z::text, '{(1.005),NULL}'::z[]::text, null::z is null, '(1,1.005,1,2.005,a)'::d::text
select sum((r).p) from (values ('(1.005)'::z), ('(1.005)')) u (r)
select ('(' || id || '.005)')::z::text from d
select '(0.001)'::z
select '(1,1,1,0.001,a)'::d
select '(1,1,1,1,abc)'::d
select '(1,1,,1,a)'::d
do $$ declare r z := '(1.005)'::z; begin assert r.p = 1.01, r.p; end $$
prepare of_row(z) as select ($1).p::text
execute of_row('(1.005)')
execute of_row('(-1)')
-- A new table's columns.
create table e as select (array[p])[1] a, lag(p) over () b, first_value(s) over () c, lag(n) over () f, lag(p, 1, 0) over () g, lag(p, 1, '2') over () h, (lag(p) over ())::numeric i, sum(p) over () j, third(p) k, e l from d, v
select attname, format_type(atttypid, null) from pg_attribute where attrelid = 'e'::regclass and attnum > 0 order by attnum
select e::text from e
update e set b = -1
create table f as select unnest(array[p]) a, u from d, unnest(array[s]) u
insert into f (a) values (-1)
insert into f (u) values (100)
refused: create table g as select array_agg(p) from d
refused: create table g as select a from v
create table g as select array_agg(p)::numeric[] a, array[max(p)] b from d; insert into g values ('{-1.005}', '{-1.005}'); table g
-- A domain over an array holds where that is not taken apart.
create domain short as int[] check (cardinality(value) < 3); create table l (a short); insert into l values ('{1}')
create function thrice(anyelement) returns anyelement language sql immutable as 'select $1 || $1 || $1'; create function other(anyelement, anyelement) returns int language sql immutable as 'select cardinality($2)'
select lag(a, 1, '{1,2,3}') over ()::text from l
select thrice(a)::text from l
select other(a, '{1,2,3}') from l
select lag(a, 1, '{1,2}') over ()::text, same(a)::text, thrice(a::int[])::text, second(a, '{1,2,3}')::text, (a || '{1,2,3}')::text, a = '{1,2,3}', coalesce('{1,2,3}', a)::text from l
-- NULLIF gives the base type, and what has the domain already may be null.
select a[1]::text from (select array[nullif(p, 0)] a from d union all select array[1.005]) q order by 1
select (case when p = 1 then array[-1.5] else array[nullif(p, 0)] end)::text, (array[nullif(p, 0)] || '{-1.005}')::text from d
select coalesce(array_agg(x) filter (where false), '{0}')::text from (select nullif(p, 0) x from d) q
refused: select count(*) from (select array[n] from d union all select array_agg(l) from (select lag(n) over () l from d) x) q
create table k as select nullif(p, 0) x from d; insert into k values (-1)
create function head(anyarray) returns anyelement language sql immutable as 'select $1[1]'; create function heads(anyarray) returns anyarray language sql immutable as 'select array[$1[2]]'
create function large(anyelement) returns anyelement language sql immutable as 'select $1 + 1 where $1 > 5'
select head(array_agg(n)) from d where id = 2
select head(array[e.n]), heads(array[d.n])::text, large(d.n) from d left join d e on false
-- So may the fields of a record or a row, if no row is found.
do $$ declare x record; begin select * into x from d where id = 2; assert x.n is null; select e.n into x from d left join d e on false; end $$
do $$ declare x d%rowtype; begin select * into x from d where id = 2; assert not found; select * into x from d; assert x.p = 1 and x.w = 'a'; end $$
do $$ declare x d; begin update d set n = 1 where id = 2 returning * into x; end $$
do $$ declare x record; begin for x in select * from d where id = 2 loop null; end loop; end $$
do $$ declare x record; c cursor for select * from d; begin open c; loop fetch c into x; exit when not found; end loop; end $$
do $$ declare x nn := 1; begin select n into x from d where id = 2; end $$
do $$ declare x d; begin select id, p, nullif(n, 1) into x from d; end $$
do $$ declare x d; begin select id, p, n, p + 100 into x from d; end $$
do $$ declare x d; begin select id, p into x from d; end $$
-- PostgreSQL gives another array the domain of the first, and rounds and checks its elements.
refused: select (coalesce(nullif(array[p], array[p]), array[1.005]))::text from d
refused: select (coalesce(nullif(array[p], array[p]), array[-1]))::text from d
refused: select (coalesce(array[-1], array[p]))::text from d
refused: select (case when id = 1 then array[1.005] else array[p] end)::text from d
refused: select greatest(array[p], array[1.005])::text from d
refused: select a::text from (select array[p] a from d union all select array[1.005]) q
refused: select a::text from (values (array[1::pos]), (array[1.005])) q (a)
refused: with recursive r (a, n) as (select array[1::pos], 1 union all select array[1.005], 2 from r where n = 1) select a::text from r
refused: select lag(array[p], 1, array[1.005]) over ()::text from d
refused: select (array[lag(p, 0) over ()] || '{1.005}')::text from d
select (lead(array[p], 0) over () || '{1.005}')::text from d
refused: create table forbidden as select (coalesce(case when p > 500 then array[p] end, array[-1.234]))[1] from d
select coalesce(array[1.005], array[p])::text, coalesce(array[p], '{}'::numeric[])::text, coalesce(array[p], array[p])::text from d
select coalesce(array[p]::numeric[], array[1.005])::text from d
create view arrays as select array[p] as a, 1 as n from d
refused: select '({-1},1)'::arrays::text
refused: select row(array[1.005], 1)::arrays::text
do 'declare r arrays; begin select * into r from arrays; r.n := 2; end'
refused: do 'declare x arrays.a%type := array[1.005]; begin end'
-- The domain is not followed through these, so a string that would take it is refused.
create function in_record(how int) returns text language plpgsql as $$ declare r record; begin select array[p] a, array[1.5] b into r from d where id = 1; if how = 1 then return r.a || '{1.005}'; elsif how = 2 then return coalesce(r.a[2:1] || '{-1}'); elsif how = 3 then return case when how = 3 then array[1.005] else r.a end; end if; return (r.b || '{1.005}')::text || (r.a || '{1.005}'::numeric[])::text || coalesce(r.a, '{}')::text; end $$
refused: select in_record(1)
refused: select in_record(2)
refused: select in_record(3)
select in_record(4)
refused: do $$ declare r record; begin for r in select array_agg(p) a from z loop assert r.a = '{1.001}'; end loop; end $$
refused: do $$ declare r record; begin execute 'select array[1::pos] a' into r; assert r.a = '{1.001}'; end $$
refused: do $$ declare r arrays; begin select * into r from arrays; assert r.a in ('{1.001}'); end $$
refused: select (array[(array[p])[1]] || '{1.005}')::text from d
refused: select (array[a[1]] || '{1.005}')::text from v
refused: select (array[e] || '{1.005}')::text from v
refused: select array_append('{1.005}', a[1])::text from v
refused: select (array[u] || '{1.005}')::text from v, unnest(a) u
refused: select (array[u] || '{1.005}')::text from (select unnest(a) u from v) s
refused: select (array_agg(a[1]) || '{1.005}')::text from v
refused: select lag(a[1], 1, '1.005') over ()::text from v
select (array[a[1]] || '{1.005}'::numeric[])::text, a[1] = '1.001', a[1] in ('1.001', '2'), coalesce(a[1], '1.005') from v
create function pass() returns trigger language plpgsql as 'begin return new; end'
refused: create trigger mixed before insert on z for each row when (coalesce(array[new.p], array[1.005]) = array[1.0]) execute function pass()
