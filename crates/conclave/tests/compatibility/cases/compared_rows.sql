-- Rows whose fields have different types were unequal, whatever their values. PostgreSQL fails when it comes to those.
create table t (a int, b int, d date); insert into t values (1, 2, '2020-01-01'); create table u (a int, b numeric, d timestamp); insert into u table t
refused: select t = row(1, 2.0, date '2020-01-01') from t
refused: select t is distinct from row(1, 2, '2020-01-01') from t
refused: select t.* < u.* from t, u
refused: select t = row(1, 2) from t
refused: delete from t where t not in (select u from u)
refused: select t in (u, u) from t, u
refused: select t from t except select u from u
refused: select distinct r from (select t r from t union all select u from u) q
refused: select count(*) from (values ((1, 2)), ((1.0, 2))) v (r) group by r
refused: select x = (select u from u) from (select t x from t) q
refused: select (a, b) = any (array[(1.0, 2.0)]) from t
refused: select array_agg(t) = array_agg(u) from t, u
refused: select x = t from t, unnest(array(select u from u)) x
refused: select nullif((a, b), (1.0, 2)) from t
refused: select greatest((a, b), (0.5, 2)) from t
refused: do $$ declare x t := (1, 2, '2020-01-01'); r record; begin select * into r from u; assert x = r; end $$
select (a, b, d) = (1, 2.0, '2020-01-01'), (a, d) in ((1, '2020-01-01'), (2, null)), (a, b) in (select a, b from u) from t
select t = row(1, 2, date '2020-01-01'), t = o, t is distinct from o, t in (select t from t), t = any (array[o]) from t, t o
select t is distinct from o from t left join t o on false
select r::text from (select row(1, 2) r union all select row(1.5, 'a'::text, 3)) q order by 1
with recursive r (n, seen, is_cycle) as (select 1, array[row(1, 0)], false union all select n % 2 + 1, seen || row(n % 2 + 1, 0), row(n % 2 + 1, 0) = any (seen) from r where not is_cycle) table r
-- A row of a declared type can be compared with one of none.
select t = '(1,2,2020-01-01)'::t, '(1,3,2020-01-01)'::t > t, t.* in (values (t.*::t)) from t
do $$ declare x t := (1, 2, '2020-01-01'); r record; begin select * into r from t; assert x = r and x = row(1, 2, date '2020-01-01') and exists (select from t where t is not distinct from x); end $$
-- Nor is such a comparison stored, or made by a change of type.
refused: alter table t add check ((a, b) <> all (array[(1.0, 2.0)]))
refused: create table c (r t check (r <> row(1, 2, date '2020-01-01')))
create table same (like t); create view equal as select t = same from t, same
refused: alter table same alter b type numeric; table equal
-- A place in a file was simply equal to no ctid.
refused: delete from t where ctid in ('(0,1)', '(0,2)')
refused: delete from t where ctid = any ('{"(0,1)"}')
refused: delete from t where ctid <> all (array['(0,1)'])
refused: delete from t where ctid is distinct from '(0,1)'
select a from t where ctid = any (array(select ctid from t)) and ctid in (select ctid from t)
select length('a' || ctid) > 1, ctid::text like 'a', ctid::text like any ('{a}'), ctid::text = 'none' from t
-- Rows that are written out are told apart field by field.
select (a, b) is distinct from (1, 2), (a, d) is not distinct from (1.0, '2020-01-01'), (b, null) is distinct from (2, 1) from u
refused: alter table u add check ((a, b) is distinct from (0, 0))
refused: create domain amount as numeric check ((value, 1) is distinct from (0, 1))
create table kept (a int, n int, check ((a, n) is distinct from (0, 0)))
refused: alter table kept alter n type numeric
refused: delete from t where ctid not in (select '(0,1)')
-- The same holds however the ctid has been handed on.
create view places as select ctid as place, a from t
refused: select from (select ctid c from t) q where c = '(0,1)'
refused: select from places where place in ('(0,1)', '(0,2)')
refused: with q as materialized (select ctid c from t) select from q where '(0,1)' = c
refused: with q as (update t set a = a returning ctid c) select from q where c is distinct from '(0,1)'
refused: select from (select distinct ctid c from t order by 1) q where '(0,1)' is distinct from c
refused: select from (select ctid c from t group by ctid) q where '(0,1)' in (c, c)
refused: select from t having min(ctid) > '(0,1)'
refused: select (select ctid from t) = '(0,1)'
refused: select '(0,1)' in (select ctid from t)
refused: select '(0,1)' = any (array(select ctid from t))
refused: select array_agg(ctid) @> '{"(0,1)"}' from t
refused: select ctid from t except select '(0,1)'
refused: select from (select ctid c from t limit 1) q full join (select 1) o on true where c = '(0,1)'
select t.a from t join places on place = t.ctid where place in (select max(ctid) from t) and coalesce(place::text, '(none)') like '%'
select count(ctid) = 1, string_agg(ctid::text, ',') = '(' from t
-- Rows within rows are followed, and a row whose fields are not known is checked or refused.
create function any_row(n int) returns record language plpgsql as 'begin if n = 1 then return row(1); end if; return row(1.0); end'
refused: select array[row(row(1))] = array[row(row(1.0))]
refused: select row(array[t]) = r from t, (select row(array[u]) r from u) q
select any_row(1) = any_row(2)
select any_row(1) = any_row(1), any_row(2) is distinct from row(1.00), any_row(1) < row(2)
refused: select distinct any_row(n) from generate_series(1, 2) n
refused: with q as materialized (select u from u) select t = u from t, q
refused: with q as (update u set a = a returning u) select t = u from t, q
refused: select t = u from t, (select u from u order by u) q
refused: select t = u from t, (select u from u group by u) q
refused: select count(distinct r) from (values (row(1)), (row(1.0))) v (r)
refused: select array_agg(n order by r) from (values (1, row(2)), (2, row(1.0))) v (n, r)
refused: select count(*) over (partition by r) from (values (row(1)), (row(1.0))) v (r)
refused: select rank() over (order by r) from (values (row(2)), (row(1.0))) v (r)
refused: select max(array[r]) from (values (row(2)), (row(1.0))) v (r)
refused: select array_position(array[row(1)], row(1.0))
refused: select array_remove(array[row(1)], row(1.0))
refused: with recursive q (r) as (select row(1) union select row(1.0) from q) select count(*) from q
refused: with recursive q (n, r) as (select 1, row(1) union all select n + 1, row(1.0) from q where r = row(1) and n < 5) select count(*) from q
select any_row(1)::text, array[row(row(1))] = array[row(row(1))], (select count(distinct (t, (a, b))) from t)
with q as materialized (select t x from t), c as (update t set a = a returning t y) select x = y, x = z, (x, 1) in (select t, 1 from t group by t order by t) from q, c, (select distinct t z from t offset 0) d
select x = y from (select t x from t limit 1) p full join (select t y from t group by rollup (t)) q on true order by 1
select r = row(1, 2) from (select (a, b) r from t) p full join (select (a, b) r from t) q using (r)
select r = row(1, 2) from (select (select (o.a, t.b) from t o) r from t) q
create function is_same(x anyelement, y anyelement) returns bool language sql immutable as 'select x = y'; create function first_of(x anyelement, y anyelement) returns anyelement language sql immutable strict as 'select x'
select is_same(t, t), first_of(t, t) = t from t
refused: select is_same(row(1), row(1.0))
-- A null fits any row.
select t is distinct from lag(t) over (), (a, b) is distinct from lag((a, b)) over () from t order by case when a = 1 then (b, a) end
select count(distinct case when a = 1 then (a, b) end), array_remove(array_agg(t), null)::text from t
select count(*) from (select t from t union select null) q
with recursive q (n, seen) as (select 1, array[]::record[] union all select n % 2 + 1, seen || row(n) from q where row(n) <> all (seen)) select count(*) from q
refused: with recursive q (n, seen) as (select 1, array[]::record[] union all select n + 1, seen || row(n) from q where row(1.0) <> all (seen) and n < 4) select count(*) from q
do $$ declare x record; begin select t o, t n, u into x from t, u; assert x.o = x.n; assert x.o is distinct from x.u; end $$
-- A recursion that compares no rows may change their fields.
with recursive w (n, p) as (select 1, (0, 0) union all select n + 1, (n, n * 1.5) from w where n < 3) table w
-- IN goes by the fields of two rows that are spelt out, even if they are cast, unless several items share a named type.
create type couple as (a int, b int); create table halves (a int, b int); insert into halves values (1, null)
select (a, b) in (row(1, null::int)::couple), (a, b) not in (row(1, 2)::couple), row(a, b)::couple in ((1, 2), (3, 4)), row(a, b)::couple in (row(1, 2)::couple) from halves
select (a, b) in (row(1, 2)::couple, row(3, 4)::couple), (a, b) in ((2, 2), row(3, 4)::couple), (a, 2) in (row(1, '2')::couple), ('1', b) in (row(1, 2)::couple) from halves
select row(a, b)::couple in (row(1, 2)::couple, row(3, 4)::couple), row(a, b)::couple in (row(1, null)::couple, '(3,4)'), row(a, b)::couple in (row(a, 2)::couple, row(3, 4)::couple, row(5, 6)::couple) from halves
select row(a, b)::couple in (row(1, 2)::couple, (3, 4)), row(a, b)::couple in ((1.5, 2), (1.0, 2)), row(a, b)::couple in (row(1, 2)::couple, null) from halves
select (a, b) = row(1, null::int)::couple, (a, b) in (row(1, 2)::halves), h in (row(1, 2)::halves), row(a, b)::halves in (h), row(a, b)::text in (row(1, null)::text) from halves h
select count(*) from halves where (a, b) not in (row(1, 2)::couple)
select (a, b, 3) in (row(1, 2)::couple) from halves
