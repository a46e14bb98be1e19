-- What PostgreSQL would do gets 0A000 or is done. WHEN OTHERS would catch any other error, and go on without it.
create table t (a int, b int); insert into t values (1, 2); create type pair as (x int, y int); create table nest (p pair)
refused: select '0/1'::pg_lsn + 1
refused: select max('0/1'::pg_lsn)
refused: select min(inet '10.0.0.1')
select inet('10.0.0.1'::text)
refused: select time '1:00' at time zone 'UTC'
refused: select interval '2 days - 12:34:56'
refused: set time zone 'CST7CDT,M4.1.0,M10.5.0'
set time zone 'Mars/Olympus'
refused: select a from t group by a having exists (select from t o where sum(t.b) = o.b)
refused: select (select grouping(a)) from t group by a
select from t where exists (select from t o where sum(t.b) = o.b)
select from t where sum(b) > 0
select sum(sum(b)) from t
refused: select 1 + (select a) from t group by (select a)
create unique index on t (a) where b > 0
refused: insert into t values (1, 2) on conflict (a) where b > 1 do nothing
insert into t values (1, 2) on conflict (a) where a > 1 do nothing
insert into t values (1, 2) on conflict (a) do nothing
create function total(t) returns int language sql as 'select $1.a + $1.b'
refused: select t.total from t
select t.absent from t
refused: select action_order from information_schema.triggers
select absent from information_schema.tables
refused: create aggregate tally (*) (sfunc = int8inc, stype = int8, initcond = '0')
refused: create aggregate tally (sfunc = int4pl, basetype = int4, stype = int4)
refused: create function first(variadic anyarray) returns anyelement language sql as 'select $1[1]'
refused: create function two(out int, out int) language sql as 'select (1, 2)'
refused: prepare p as select 1 into made
refused: update nest set p.x.z = 1
refused: do $$ declare a pair[]; begin a[1].x := 1; end $$
refused: do $$ declare r t; begin perform r.ctid; end $$
refused: create function field(r record) returns int language plpgsql as 'begin return r.f1; end'; select field(row(1))
create temp table scratch (id serial)
refused: set transaction read only; delete from scratch
refused: set transaction read only; select nextval('scratch_id_seq')
set transaction read only; delete from t
select '[]'::jsonb #- '{a}', jsonb_set('[]', '{a}', '1', false), jsonb_set('{}', '{a}', '1')
create function second(anyelement, anyelement) returns anyelement language sql immutable as 'select $2'
select second(a, b), (select a), count(*) from t group by second(a, b), (select a)
select (select o.b from t o where o.a = t.a and exists (select * from t)), count(*) from t group by (select o.b from t o where o.a = t.a and exists (select * from t))
-- A handler closes only the cursors that were opened since its block was last entered.
do $$ declare c cursor for select 1; x int; begin for i in 1..2 loop begin if i = 1 then open c; else raise 'no'; end if; exception when others then end; end loop; fetch c into x; assert x = 1; end $$
do $$ declare c cursor for select 1; x int; begin begin begin open c; exception when others then end; begin raise 'no'; exception when others then end; fetch c into x; raise 'no'; exception when raise_exception then end; assert x = 1; fetch c into x; end $$
-- These were accepted.
select second(1.5, 2)
create function second(float8, float8) returns text language sql as $$ select 'plain' $$; select second(1.5, 2)
do $$ declare p constant pair := (1, 2); begin p.x := 3; end $$
do $$ declare p constant pair := (1, 2); n int; begin select 3, 4 into p.x, n; end $$
create or replace function total(t) returns int language sql as 'select n from absent'
create or replace function total(t) returns int language sql as 'select $2'
select total(t) from t
create function down(n int) returns int language sql as 'select case when n > 0 then down(n - 1) else 0 end'; select down(2)
set check_function_bodies = off; create function early() returns int language sql as 'select n from later'; reset check_function_bodies
create function keep() returns trigger language plpgsql as 'begin return new; end'
create trigger twice before update or update of a on t for each row execute function keep()
select count(*) from pg_trigger where tgrelid = 'absent'::regclass
select count(*) from pg_trigger where tgrelid = 'absent'::regtype
do $$ begin if false then perform 'absent'::regclass; end if; create table fresh (); perform 'fresh'::regclass; end $$
select has_column_privilege('t', 'a', 'select'), has_column_privilege('t', 'ctid', 'select')
select has_column_privilege('t', 'absent', 'select')
create role boss superuser; set role boss; drop role boss
call random()
-- The catalog.
create index on t (a, a); create index on t ((a + 1), (b + 1)); select relname from pg_class where relname like 't\_%' order by 1
select collname, collprovider, collcollate, collctype from pg_collation where oid in (100, 950) order by 1
-- A handler may store the text of a violation.
create schema other; create table other.k (id int primary key check (id > 0), p int references other.k); insert into other.k values (1, 1), (2, 1)
create function outcome(sql text) returns text language plpgsql as 'begin execute sql; exception when others then return sqlerrm; end'
select outcome('delete from other.k where id = 1'), outcome('insert into other.k values ' || r) from unnest('{(null),(0),"(3, 9)"}'::text[]) r
-- A notification that is repeated is sent once, and counts once towards the limit.
select count(pg_notify('changed', repeat('x', 7000))) from generate_series(1, 1000)
-- A loop outlives the name that its query has looked up.
do $$ declare r record; begin for r in select relname from pg_class where oid = 'nest'::regclass loop drop table nest; assert r.relname = 'nest'; end loop; end $$
