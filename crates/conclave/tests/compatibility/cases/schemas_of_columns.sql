-- A column's schema tells two tables of one name apart.
create schema archive; create table public.t (id int); create table archive.t (id int); create temp table t (id int)
insert into public.t values (1), (2); insert into archive.t values (1); insert into pg_temp.t values (1), (7)
delete from pg_temp.t where exists (select from archive.t where archive.t.id = pg_temp.t.id) returning *
select id, (select count(*) from public.t t where public.t.id > t.id) from public.t order by id
delete from public.t where exists (select from archive.t where archive.t.id = other.t.id)
select archive.t.id from public.t
select pg_catalog.pg_class.relname from pg_class where relname = 't'
create sequence archive.s; select archive.s.last_value from archive.s
table public.t
