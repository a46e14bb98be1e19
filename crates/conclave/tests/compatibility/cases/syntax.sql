-- Literals, names and precedence
select 1, -1, 2147483648, -2147483648, -2147483649, 9223372036854775808, -9223372036854775808, - - 1, 1.50, .5, 1e3, 1e-3, 1.
select -2147483648::int
select 'it''s', E'a\tb\\\'\x41\101\u00e9', $x$ $y$ ' $x$, '', null, true
select 1 as "Mixed Case", 2 Folded, 3 as select, 4 "a""b", 5 name, 6 value
select /* a /* nested */ comment */ 1 -- and another
select 2 + 3 * 4, 2 ^ 3 ^ 2, -2 ^ 2, 7 / 2, -7 % 3, 2*-3, 1 + 2 || 'x', not true = false, 1 < 2 is true, 5 # 1 << 2
select true or null, false and null, null is unknown, 1 isnull, 1 notnull, null is not distinct from null
select 1 between 0 and 2 and true, 3 not between 1 and 2, 1 in (1.0, 2), 1 not in (2, null), 1 = any (array[1, 2]), 1 <> all (array[2])
select (1, 2) < (1, 3), (1, null) = (2, 2), (1, null) < (1, 2), (1, 2) in ((1, 2), (3, 4)), row(1, 2) <> row(1, 2)
select case 2 when 1 then 'a' when 2 then 'b' end, case when false then 1 end, cast(1 as text), 1::int8::text, coalesce(null, 1)
select date '2020-01-02', timestamp with time zone '2020-01-02 03:04+05', interval '3' day, numeric(4,1) '1.25', double precision '1.5', char 'ab'
select 'abc'::character varying(2), 'abc'::char, 1.5::int, 2.5::int, 2.5::float8::int, 1::pg_catalog.int2, '1'::"int4"
select substring('abcdef' for 2), substring('abcdef', 3), trim(both 'x' from 'xax'), trim('  a '), trim(trailing from 'a '), position('c' in 'abc')
select (select 1 as a), exists (select 1), (select 2) + 1, ((select 1) union (select 1)), ((select 1) + 1), (values (1))
select current_date = now()::date, localtimestamp(0) is null, current_timestamp = now(), 'today'::date = current_date
select
select from generate_series(1, 2)
values (1, 'a'), (2.5, null) order by 1 desc
(select 1 order by 1 limit 1) union all (select 2) order by 1 offset 0 rows fetch first 5 rows only
select 1 union select 2 intersect select 3 except select 4
select 1;; select 2;

-- Mistakes
selec 1
select 1 +
select (1
select 1)
select 'open
select "open
select ""
select 1 /* open
select 12abc
select 1 < 2 < 3
select 1 from
select from from
select * from (select 1)
select 1 order by
select 1 limit 1 limit 2
select 1, 2 union select 1
values (1), (1, 2)
select (1, 2) = (1, 2, 3)
select $1
select default
select *
select nothing
select t.a
select * from nothing
select * from nowhere.nothing
select no_such_function(1)
select 1 +++ 1
select 1 !!! 1
select 1::nothing
select 1::int(3)
select 'a'::varchar(0)
select 1::numeric(1001)
select 1; selec 2
select 1; select 1 / 0; select 3
select 1 where 1
select 1 limit -1
select 1 offset -1
select 1 limit 'x'
select 1 order by 2
select 1 order by 'a'
select 1 group by 2

-- What PostgreSQL has and we lack
select array[1]
select '{}'::int[]
select '{}'::jsonb
select 1::real
select '1:00'::time
refused: select current_time
select B'01'
select 'a' similar to 'a'
select 'a' collate "C"
select 'Infinity'::numeric
refused: select 'aa' ~ '(a)\1'
refused: select sin(1)
select array_agg(1)
refused: select percentile_cont(0.5) within group (order by 1)
select 1 group by rollup (1)
refused: select 1 order by 1 fetch first 1 row with ties
refused: select * from generate_series(1, 2) with ordinality
refused: create table t (a int) partition by range (a)
refused: create table t (a int unique deferrable)
create schema s
refused: create extension e
create type e as enum ('a')
create trigger t before insert on t execute function f()
refused: create materialized view m as select 1
refused: merge into t using u on true when matched then delete
declare c cursor for select 1
listen channel
refused: prepare transaction 'a'
refused: copy t from '/etc/passwd'
