-- A WITH query, and each side of a FULL JOIN, is run once, and only as far as it is read.
create table due (id int primary key, bank int)
create table done (id int)
create sequence s
insert into due values (1, 1), (2, 2), (3, 1), (4, null)
create function settle(int) returns boolean language sql as 'insert into done values ($1) returning true'
create function settled() returns text language sql as $$ with d as (delete from done returning id) select string_agg(id::text, ',' order by id) from d $$
with run as materialized (select id, bank, settle(id) ok from due) select id, ok from run where bank = 2
select settled()
with run as (select id, bank, settle(id) ok from due) select id from run where bank = 2
select settled()
with run as not materialized (select id, settle(id) ok from due) select count(*) from run a, run b
select settled()
with run as (select id, settle(id) ok from due order by id) select id from run limit 2
select settled()
with run as (select id, settle(id) ok from due order by id) select (select id from run limit 1), (select max(id) from (select id from run limit 3) r)
select settled()
with run as (select settle(id) from due) select 1
select settled()
with n as (select nextval('s') v) select a.v, b.v, (select v from n) from n a, n b
with n as (select nextval('s') v) select id, (select v + id from n) from due order by id
with recursive plan as (select nextval('s') id), part (n, plan) as (select 0, null::bigint union all select n + 1, plan.id from part, plan where n < 3) select * from part
with n as (select nextval('s') v), m as (select v from n) select * from m a, m b, n
with n as (select nextval('s') v), a as (insert into done select v from n) insert into done select v from n
select settled()
with recursive up (n) as (select 1 union all select n + 1 from up) select (select n from up limit 1), n from up limit 3
with recursive up (n) as materialized (select 1 union all select n + 1 from up) select n from up limit 3
with none as materialized (select from due) select count(*) from none a, none b
with d as (select * from due) select a.id, b.id from d a join d b using (bank) order by 1, 2
with d as (select * from due) select id from d a where not exists (select from d b where b.bank = a.bank and b.id > a.id) order by 1
with d as (select * from due) select a, b from d a left join d b on b.id = a.id + 3 order by a.id
with d as materialized (select * from due), u as (update due set bank = 9 where id = 4) select * from d order by id
with d as (select 1 x) select * from (with d as (select 2 x) select a.x + b.x from d a, d b) i, d

-- One that reads an outer row is run again for each.
select id, (with n as (select nextval('s') + 0 * coalesce(bank, 0) v) select a.v * 1000 + b.v from n a, n b) from (select * from due order by bank, id) d
select id, (with b as (select id from due i where i.bank = o.bank) select count(*) from b x, b y) from due o order by id
select id, (with b as (select id from due i where i.id < o.id) select (select max(id) from b) - (select min(id) from b)) from due o order by id
select o.id, l.* from due o, lateral (with b as materialized (select id from due i where i.id < o.id) select id from b order by id desc limit 2) l order by 1, 2
select id from due o where exists (with b as (select bank from due i where i.id > o.id), c as (select * from b) select from c x, c y where x.bank = o.bank) order by 1
do $$ declare n bigint; begin for i in 1..3 loop
  with d as (select id, nextval('s') v from due where id <= i) select count(*) into n from d a join d b using (v); raise notice '%', n;
  with d as (select id from due where id <= i) select count(*) into n from d a, d b; raise notice '%', n;
end loop; end $$

-- FULL JOIN
select a.id, b.id from (select id, settle(id) from due where id < 3) a full join (select id, settle(-id) from due where id > 1) b using (id) order by 1, 2
select settled()
select a, b, bank from (select bank, count(*) from due group by bank) a full join (select distinct id bank from due) b using (bank) order by bank
select * from due x full join (select max(id) m from due) y on m = id + 3 full join (select min(id) n from due) z on n = m order by 1, m, n
select x.id, x.bank, count(*) from (due x join (select max(id) m from due) y on true) full join due z on z.id = x.id + 2 group by x.id order by 1
select id, (select count(*) from (select id from due i where i.id < o.id limit 5) a full join (select id from due i where i.id >= o.id - 1 limit 2) b using (id)) from due o order by id
select id, (select count(*) from (with r as (select settle(o.id) ok) select * from r) a full join (select false ok) b using (ok)) from due o order by id
select settled()

-- The rows that OFFSET skips are worked out too.
CREATE SEQUENCE skipped
SELECT nextval('skipped') FROM generate_series(1, 9) g ORDER BY g DESC OFFSET 2 LIMIT 1
SELECT count(*) FROM (SELECT nextval('skipped') FROM generate_series(1, 4) OFFSET 3) s; SELECT nextval('skipped')
-- A function in FROM is called again only for other arguments, and rows that are skipped have their effects.
create table thrice (k int primary key, v int); insert into thrice values (1, 1), (2, 0), (3, 3); create table noted_calls (n int); create sequence per_term
create function note_call(n int) returns int language plpgsql as $$ begin insert into noted_calls values (n); return n; end $$
select (select count(*) from note_call(7) x where x > k) from thrice
select (select count(*) from note_call(k + 10) x) from thrice
select count(*) from thrice, lateral (select x + k from note_call(8) x) q
select (select note_call(k)) from thrice order by k offset 2
select * from noted_calls order by n
with recursive r (n, d) as (select 1, 0::bigint union all select n + 1, x from r, nextval('per_term') x where n < 4) select * from r order by n
select 'a'::char(3) = 'a '::name, 'a '::name > 'a'::char(3), 'a'::char(3) = 'a'::name, 'a'::char(3) like 'a'::name
