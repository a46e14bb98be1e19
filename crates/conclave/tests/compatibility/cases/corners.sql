create table t (id int primary key, a int, s text, n numeric, at timestamptz default '2020-01-01')
insert into t (id, a, s, n) select g, nullif(g % 3, 0), 's' || g % 4, g / 2.0 from generate_series(1, 9) g
create table u (id int, t int, note varchar(4))
insert into u values (1, 1, 'x'), (1, 1, 'x'), (2, null, null), (3, 7, 'y')

-- Literals that are lifted must mean what they did
select 1, 'a', 1.0, 'a' is null, 'a' = 'a', -1, - -2, 1 - -1, '1' + 1, 2147483647 + 0
select 2147483647 + 1
select 'a' < 'b', '1' in (1, 2), 'x' in ('x', 'y'), coalesce('1', 2), case when 't' then '1' else 2.5 end
select case when a = 0 then 1 / a when false then 1 / (a - a) else 0 end from t where id = 1
select id from t where id = '3' and s = 's3' and n = '1.5' and at = '2020-01-01'
select id from t where id = '3.5'
select id from t where id = 'x' and false
select id from t where id in ('1', 2.0, null) and not a between '2' and 3
select sum(1), count('a'), max('b'), string_agg('a', ',') from t
select a + 1 from t where id > 0 group by a + 1 order by a + 1
select distinct a + 1 from t where id > 0 order by a + 1
select (select a + 1 from t where id = 1 group by a + 1), 5 from t where id = 2
select a, 1 from t where id < 3 union select 2, 1 order by 1
select * from (select 'a' x, null y) s where x = 'a'
select 'a' union select 1
insert into u select '5', '6', 7 returning *
insert into u values ('6', 1.5, 12345)
insert into u values (6, '1', true), (7, 2.5, 'z') returning *
insert into u (values ('8', 1))
update u set note = 1.5, t = '4' where id = 5 returning *
update u set t = s from t where t.id = u.id
select id from t order by id limit '2' offset 1.6
select id from t order by id limit null offset null
select id from t order by id limit (select 1)

-- Scopes
select t.id from t join u on t = t.id where u.id = 1
select id from t join u on true
select x from (select 1 x, 2 x) s
select * from (select 1 x, 2 x) s
select t.* from t as other
select (select max(id) from u where u.t < t.id), (select t.id + u.id from u order by id desc limit 1) from t order by id
select id from t where exists (select 1 from u where u.t = t.id having count(*) > 1)
select a, (select count(*) from u where u.id = a) from t group by a order by 1
select a, (select count(*) from u where u.id = t.id) from t group by a
select a from t group by a having a in (select id from u) order by 1
select s as a, count(*) from t group by a
select id, s from t group by id order by id limit 2
select s from t group by s order by count(*) desc, s
select a from t union select id from u order by a + 1
select * from t join u using (id) join t v using (id) where id = 3
select id, u.id from t right join u using (id) order by 1
select * from u left join (select 1 one, id, coalesce(a, 0) c from t) s on s.id = u.t where one is null
select * from u left join t on false order by 1
select count(*) from t a, t b left join u on u.id = b.id where a.id = b.a
select count(*) from t a left join (u join t b on b.id = u.t) on a.id = u.id
select 1 from t a, t b join u on a.id = u.id
select count(*) from (select from t) s, (select distinct from t) d
select count(*) from (select * from t order by id limit 3) s where id > 2
select * from (select id, row_number() over (order by id) r from t) s where id > 7
select * from (select distinct on (a) a, id from t order by a, id) s where id > 3
select * from (select count(*) c from t where false) s where c = 0
select * from (select max(id) m from t) s where m > 100
select min(id), max(id), max(a) from t where id > 100
select max(id) from t having false
select count(*) from t group by a limit 0
select id from t where (select null::bool)
select null in (select 1 where false), null = all (select 1 where false), 1 in (select null::int), 1 > any (select a from t)
select count(distinct n), count(distinct a), sum(distinct n) from (select n, a from t union all select 1.00, null) s where n <> 1
select string_agg(distinct s, ',' order by s desc) from t
select string_agg(distinct s, ',' order by id) from t
select sum(a) over (), sum(a) over (order by id rows 1 preceding), count(a) over (partition by a) from t order by id
select lag(id, -1) over (order by id), lag(id, null) over (order by id), lag(s, 1, 'none') over (order by id) from t order by id limit 2
select sum(id) over (order by id rows between -1 preceding and current row) from t
select sum(id) over (order by id rows between null preceding and current row) from t
select distinct sum(id) over (partition by a) from t order by 1
select id from t order by rank() over (order by a desc nulls last), id limit 3
with w as (select id from t) select * from w a, w b where a.id = b.id + 8
with w (x) as (values (1)), v as (select x + 1 y from w) select (select y from v) from w
select (with w as (select t.id) select * from w) x from t order by 1 limit 2

-- A statement does not see its own changes
insert into u select * from u where id = 1; select count(*) from u
update t set a = (select count(*) from t where a is not null) where a is null returning a
update t set id = id + 100 where id > 7; update t set id = id - 100 where id > 7
update t set a = id, id = a + 20 where id = 1 returning *
delete from u where id = (select min(id) from u)
with moved as (delete from u where id = 2 returning *) insert into u select id + 10, t, note from moved returning *
with added as (insert into u values (20) returning id) select count(*), (select id from added) from u
with changed as (update t set a = 0 where id = 2) select a from t where id = 2
select a from t where id = 2
insert into t (id) select 50 where not exists (select from t where id = 50); insert into t (id) select 50 where not exists (select from t where id = 50)
insert into t (id, a) values (50, 1) on conflict (id) do update set a = (select max(id) from t), s = excluded.at returning *
insert into t (id) values (51) returning count(*)
update t set s = default, at = default where id = 50 returning s, at
insert into t (id) values (60), (default)
select * from t order by id
select * from u

-- Names
create table "Mixed Case" ("A" int, a int, "select" text, "é" int, value int, name text, type text, key int, position int, time int, timestamp int, year int, "user" text)
insert into "Mixed Case" ("A", a, "select", position, time, timestamp, year, "user") values (1, 2, 's', 3, 4, 5, 6, 'u')
select "A", A, m.select, position, time, timestamp, year, m.user, value name, key as "K" from public."Mixed Case" m
create table "Q" (id serial); insert into "Q" default values; select currval('"Q_id_seq"'), pg_get_serial_sequence('"Q"', 'id'), lastval(), nextval('public."Q_id_seq"')
select nextval('Q_id_seq')
select nextval('"Q_id_seq"'::regclass)
select current_schema::text, current_schema()::text, version() like 'PostgreSQL 15%', length(gen_random_uuid()::text), random() < 1
select current_setting('timezone'), set_config('my.key', 'v', false), current_setting('my.other', true)
select 'abc' ~ '^a.c$', 'abc' !~* 'B', regexp_replace('a1b22', '[0-9]+', '#', 'g'), substring('ab12' from '[0-9]+')
select power(1.05, 2.5), ln(2.0), exp(1.0), log(100.0)
comment on table t is 'a comment'
create index concurrently t_at_leisure on t (a)
drop index concurrently if exists t_at_leisure
alter sequence "Q_id_seq" restart with 10; select nextval('"Q_id_seq"')
alter sequence "Q_id_seq" restart; select nextval('"Q_id_seq"')
alter sequence "Q_id_seq" restart -1
alter sequence "Q_id_seq" restart increment by 2
select (select * from (select 1 as x) s), (select * from (values (2)) s) as y
explain (costs off) select 1 / 0 from nothing

-- Large changes take another path
create table big (id int primary key, code int unique, parent int references big, pad text check (pad <> 'no'))
insert into big select g, -g, null, repeat('x', 400) from generate_series(100000, 1, -1) g
insert into big select g, -g, null, repeat('x', 400) from generate_series(200000, 100000, -1) g
insert into big select g, g % 99999, null, repeat('x', 400) from generate_series(100001, 200000) g
insert into big select g, -g, g + 1, repeat('x', 400) from generate_series(100001, 200000) g
select count(*), sum(id), min(code) from big
select id from big where code between -3 and -1 order by code
select count(*) from (select pad, id % 1000 from big group by 1, 2) s

-- Roles
create role clerk; create role bank
create role clerk
create procedure deposit() language plpgsql security definer as $$ begin update t set a = a + 1 where id = 2; end $$
create procedure own_rights() language plpgsql as $$ begin update t set a = 0; end $$
create view names as select s from t
grant select on names to clerk; grant insert, update on u to clerk; grant insert on "Q" to clerk; revoke execute on procedure deposit from public; grant execute on procedure deposit to bank
grant select on t to nobody
grant execute on t to clerk
grant usage on schema public to bank
set role clerk
select count(*) from names; insert into u values (30); update u set note = 'n'
select * from t
select * from u
insert into u values (31) returning id
update u set note = 'n' where id = 1
update u set id = id
delete from u
insert into u select id from t
insert into "Q" default values
truncate u
drop table u
alter table u add b int
create index on u (id)
create table mine (a int)
create role other
grant select on t to clerk
call deposit()
call own_rights()
copy t to stdout
set role bank; call deposit(); select current_user::text
reset role; select a from t where id = 2
set role nobody
drop role clerk
revoke all on names, u, "Q" from clerk; drop role clerk

-- What defaults and views depend on
create sequence counted; create function given() returns int language sql as 'select 7'
create table depending (a int default nextval('counted') + 1, b int default given(), c serial)
create table borrowing (a int default nextval('depending_c_seq'))
create view counting as select nextval('counted')
create table misled (a int default nextval('no_such_sequence'))
drop sequence counted
drop function given
drop table depending
alter table depending drop column c
drop view counting; drop sequence counted
set client_min_messages = warning
drop sequence counted cascade; drop function given cascade; insert into depending default values returning *
drop table depending cascade; insert into borrowing default values returning *
select * from counting
reset client_min_messages

select justify_interval('2147483647 months 30 days')
select justify_interval('2147483647 months 30 days -1 hour')
select justify_interval('2147483647 days 24 hours'), justify_interval('2147483647 months 29 days')
select 'a' = any(array['a']::text[]), 1 <> all(array['2', '3']::int[]), 2 = any(array[1.5, null]::int[]), 'a' = any(array['ab']::varchar(1)[])
select 1 = any(array[]::int[]), null::int <> all(array[]::int[])
select 1 = any(array['1']::text[])
select 1 = any(array[1] || array[2])
refused: select 1 = any(array[[1], [2]])

-- What stored text calls stays the same
create sequence spare; create function one() returns int language sql as 'select 1'
create function defaulted(a bigint default nextval('spare'), b int default one()) returns int language sql as 'select b'
drop sequence spare
drop function one
create function form(int) returns int language sql as 'select 1'; create function form(numeric) returns int language sql as 'select 2'
create table formed (a int default form(1))
drop function form(int)
drop table formed; create view formed as select form(1), form(1::bigint) as other
drop function form(int)
refused: create function form(bigint) returns int language sql as 'select 3'
create function form(text) returns int language sql as 'select 4'; drop function form(text); select * from formed
drop view formed; drop function form(int); create table formed (a int default form(1))
refused: create function form(int) returns int language sql as 'select 1'

create function mistyped() returns int language sql as 'select ''1''::text'
create function too_wide() returns int language sql as 'select 1, 2'
create function rowless() returns setof int language sql as 'delete from formed'
create function bare_null() returns int language sql as 'select null'
create function bare_text() returns date language sql as 'select ''2020-01-01'''
create function rounded() returns int language sql as 'select 1.5'; select rounded()
begin read only; select * from formed for update
rollback; begin read only; select * from formed for share
rollback
select date_part('second', '-05:00:06.597'::interval), date_part('milliseconds', '00:00:06.597001'::interval), date_part('second', '2020-01-01 05:00:06.597'::timestamp)
select date_part('epoch', '3 years 7 mons 5 days 00:00:06.597001'::interval), date_part('epoch', '-1 day 23:59:59.7'::interval), date_part('epoch', '1492-10-12 05:00:06.597001'::timestamp)
select b, e, power(b, e) from (values (10000), (100), (10), (0.01), (1000000), (0.1), (1000)) x(b), (values (-5.5), (5.5), (-0.5), (0.5), (-1.5), (-4.5), (2.25)) y(e)
