create table t (a int, b int)
insert into t values (1, 2), (3, 4)

-- What a session remembers of sequences
create sequence s; create sequence other
select nextval('s'), currval('s'), lastval()
drop sequence s
select lastval()
create sequence s
select currval('s')
select lastval()
select nextval('s'), setval('other', 50), lastval(), currval('other')
alter sequence s restart with 7; select currval('s'), lastval()
discard all
select currval('s')
select lastval()
begin; create sequence gone; select nextval('gone'); rollback
create sequence gone; select currval('gone')

-- No rollback undoes setval
begin
select nextval('s')
select setval('s', 100)
select nextval('s')
savepoint p; select setval('s', 200, false); select nextval('s'); rollback to p
select nextval('s')
rollback
select nextval('s')
select setval('s', 300); select 1 / 0
select nextval('s')
select setval('s', max(a)) from t; select nextval('s')
select setval('s', a * 10), nextval('s') from t
begin; create table more (id serial); select setval('more_id_seq', 5), setval('s', 9); insert into more default values returning id; commit
select nextval('s'), nextval('more_id_seq')
select nextval('s'), nextval('s') from t order by a
select nextval('s') from t order by nextval('s') desc
refused: select nextval('s'), nextval('s') from t order by 1
refused: select nextval('s') + 1 from t order by nextval('s')

-- Stored literals
create table d (id int, code varchar(2) default 'abc', n numeric(2) default '123', at timestamptz default '2020-01-01')
insert into d (id, n) values (1, 1)
insert into d (id, code) values (1, 'a')
create view recent as select id from d where at >= '2020-01-01'
set timezone = 'America/New_York'
insert into d (id, code, n) values (1, 'a', 1) returning at
insert into d values (2, 'b', 2, '2020-01-01 01:00+00'); select * from recent order by 1
refused: alter table d alter at set default '2020-01-01'
alter table d alter at set default '2020-01-01 00:00-05'
reset timezone
refused: create table never (at timestamp default 'now')
refused: create table never (day date check (day > 'today'))
refused: create view never as select 'now'::timestamp
refused: create function never(at timestamp default 'now') returns int language sql as 'select 1'

-- A prepared statement keeps its columns
prepare everything as select * from t
alter table t add c int
execute everything
alter table t drop c
execute everything
copy t (a, a) to stdout
copy t (a, a) from stdin

-- A savepoint survives a timeout
begin; insert into t values (5, 6); savepoint p; set local statement_timeout = 50
select pg_sleep(5)
select 1
rollback to p
select count(*) from t; commit
create role limited connection limit 3; alter role limited connection limit -1
alter role limited connection limit -2

-- Arrays, as far as they go
create table k (id bigint primary key, name varchar(9)); insert into k values (1, 'a'), (2, 'b c'), (3, null), (4, 'null'), (5, '"\')
select id from k where id = any('{1, 3,9 ,1}') order by id
select id, id = any('{1,NULL}'), id <> all('{}'), id > all('{1,2}'::int[]), id < any('{2.5}'::numeric[]) from k order by id
select id from k where name = any('{ b c , "null",null, "\"\\"}') order by id
select id from k where name like any('{b%,nu\ll}') order by id
select null::int = any('{}'), null::int = any('{1}'), 1 = any('{x}')
select 1 = any('{1,}')
select 1 = any('{1 2}')
select 'a' = any('{"a"b}')
select 1 = any('1')
refused: select 1 = any('{{1},{2}}')
prepare listed as select id from k where id = any($1) order by id
execute listed('{2,4}')
execute listed(null)
