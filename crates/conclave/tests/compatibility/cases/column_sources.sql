-- A result's column has the number that it has in its table or view.
create table token (gone int, id serial primary key, owner varchar(9), n int); alter table token drop gone
create table use (at date, id int); create view shown as select n, 1 one, id from token
insert into token (owner, n) values ('a', 1) returning n, id + 1, *
insert into token values (1) on conflict (id) do update set n = 2 returning owner
update token t set n = 3 from use u where u.id = t.id returning u.*, t.n
delete from use using token returning token.owner, at
select *, id + 0, owner as who, public.token.n, (token).n, (id) from token order by n
select id::int, id::bigint, owner::text, owner::varchar, owner::varchar(9), owner collate "C" from token
select coalesce(id), case when true then id end, (select id from token), nullif(id, null) from token
select * from shown
select * from (select n, id, 1 from (select * from token) a) b (x, y)
select distinct n, count(*), rank() over (order by id) from token group by n, id
select n, id from token group by rollup (n, id) order by 1, 2
with c as (select n, id from token) select * from c, c d
with c as materialized (select n, random() > 2 r, id from token) select * from c, c d
with recursive c as (select n from token) select * from c
with recursive c as (select n from token union select n from c) select * from c
with c as (update token set n = 4 returning n, 1, id) select * from c
select id from token union all select id from use
select * from (select id from token union select id from use) s
select * from token join use using (id)
select * from token right join use using (id)
select * from token full join use using (id)
select l.* from token t, lateral (select t.n, at from use) l
create function same(int) returns int language sql immutable as 'select $1'
create function tokens() returns setof token language sql stable as 'table token'
select same(id) from token
select * from tokens()
table token
begin; declare c cursor for select n from token; fetch c; commit

-- A prepared statement outlives its table, and names the new one's columns.
prepare p as select id from use
execute p
drop table use; create table use (id int)
execute p
