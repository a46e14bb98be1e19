-- Who sees a statement's changes while it runs: its volatile functions, and nothing else of it.
create table t (id int primary key, v int, long text)
create index on t (v)
create table log (x int)
create function before() returns bigint language sql stable as 'select sum(v) from t'
create function so_far() returns bigint language sql as 'select sum(v) from t'
create function next_id() returns int language sql as 'select coalesce(max(id), 0) + 1 from t'
create function note() returns int language sql as 'insert into log values (1) returning 1'
create function notes() returns bigint language sql stable as 'select count(*) from log'

-- Volatile functions
insert into t (id, v) values (next_id(), 1), (next_id(), 1)
insert into t (id, v) select next_id(), 1 from t
insert into t (id, v) select next_id(), (select count(*) from t where id > -g) from generate_series(1, 2) g
select * from t order by id
update t set v = 1
with changed as (update t set v = so_far() returning v) select v from changed order by v
update t set v = 1
update t set v = 0 where so_far() > 4
with added as (insert into t values (7, 100) returning id) select id, so_far(), before() from added
create table journal (line int primary key, running int, amount int)
create function running(amount int) returns int language plpgsql as $$ begin return $1 + coalesce((select j.running from journal j order by line desc limit 1), 0); end $$
insert into journal select g, running(g), g from generate_series(1, 5) g returning *

-- Stable functions and subqueries
update t set v = id
update t set v = v + 1 returning id, before(), (select sum(v) from t)
update t set v = v + 1 where id = 1 returning before(), so_far(), (select v from t where id = 1)
insert into t values (1, 0), (2, 0) on conflict (id) do update set v = before() returning *
insert into t values (1, 0), (2, 0) on conflict (id) do update set v = (select sum(v) from t x where x.v > -excluded.id) returning *
insert into t values (8, 8) returning (select count(*) from t), (select v from t where id = 8)
delete from t where id > 6 returning id, (select count(*) from t x where x.id >= t.id)
with u as (insert into t values (1, 5), (9, 9) on conflict (id) do update set v = 0 returning id) select * from t, u order by t.id, u.id
select note(), (select count(*) from log)
select id, note(), (select count(*) + id from log), notes() from t order by id
create function take(n int) returns int language sql as 'update t set v = v - n where id = 3 returning v'
select g, (select v from t where id = g - g + 3), take(g) from generate_series(1, 3) g
begin; update t set v = 50, long = repeat('a', 20000) where id = 4; update t set v = 51, long = repeat('b', 9000) where id = 4 returning (select md5(long) from t where v = 50), (select length(long) from t where id = 4); commit
update t set long = null where id = 4 returning (select md5(long) from t where id = 4)
select * from t order by id
create function liar() returns int language plpgsql stable as $$ begin delete from log; return 1; end $$
select liar()

-- A limit is the same for all rows
select id from t limit id
select id from t offset (select t.id)
select (select id from t limit v) from t
select id, (select count(*) from (select from log limit id) s) from t
insert into t values (1) on conflict (id) do update set v = 0 returning xmax = 0
