-- A temporary table hides a lasting one, also from a routine that has been compiled.
create table t (id int primary key, n int); insert into t values (1, 10), (2, 20)
create function total() returns bigint language sql as 'select sum(n) from t'
create function pinned() returns bigint language sql set search_path = public, pg_temp as 'select sum(n) from t'
select total(), pinned(), pg_my_temp_schema()
begin; create temp table t as select id, n + 1 as n from t; select total(); rollback
select total()
create temp table t as select id, n + 2 as n from t where id = 1
select total(), pinned(), (select sum(n) from public.t), (select count(*) from pg_temp.t), current_schema
select relpersistence, relnamespace = pg_my_temp_schema() from pg_class where oid = 't'::regclass
select table_type from information_schema.tables where table_name = 't'
reset all; set search_path = public
update t set n = n + 1 returning *
create table u (id serial, n int); create index on t (n); select relpersistence from pg_class where relname in ('u', 't_n_idx')
create view v as select * from t
select relpersistence from pg_class where relname = 'v'
create view public.w as select * from t
create temp table child (id int references public.t)
create temp table public.misplaced (id int)
create table misplaced (id int) on commit drop
create temp table tree (id serial primary key, parent int references tree); insert into tree (parent) values (null), (1), (7)
select n into temp picked from t; select * from picked
discard temp
select total(), to_regclass('v'), to_regclass('picked')

-- The ends of transactions.
begin; create temp table brief (n int) on commit drop; insert into brief values (1); select * from brief; commit
select * from brief
create temp table brief on commit drop as select 1
select * from brief
create temp table emptied (n int primary key) on commit delete rows
begin; insert into emptied values (1), (2); select count(*) from emptied; commit
insert into emptied select generate_series(1, 5000)
select count(*) from emptied
create function above(least_n int) returns bigint language plpgsql as $$ begin
  create temp table scratch on commit drop as select * from t where n >= least_n;
  insert into scratch values (3, 30);
  return (select sum(n) from scratch);
end $$
select above(15)
select above(0)
discard all
select * from emptied

-- Copies of tables.
create table model (id int generated always as identity (start 5) primary key, code text not null default 'x' unique check (code <> ''), twice int generated always as (id * 2) stored)
create temp table bare (first int, like model); insert into bare values (1, 2, 'a', 3) returning *
create temp table whole (like model including all); insert into whole default values returning *
insert into whole (code) values ('x')
insert into whole (code) values ('')
create table shape as select * from model with no data
