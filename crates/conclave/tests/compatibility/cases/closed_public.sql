-- The schema `public` can be closed like any other, also to what was planned while it was open.
create role bank; create role clerk; create role boss; create schema open; grant usage, create on schema open to public
create table fee (id int primary key, n int); insert into fee values (1, 3); create table open.fee as select 1 id, 2 n; create sequence s; create view v as table fee; create view open.v as table public.fee
grant select, insert, update, delete, truncate, references on fee, open.fee to public; grant select on v, open.v to public; grant usage on sequence s to public
create function which() returns int language sql as 'select 3'
create function open.plain() returns int language plpgsql as 'begin return (select n from fee); end'
create function open.named() returns int language plpgsql as 'begin return (select n from public.fee); end'
create function open.pinned() returns int language plpgsql set search_path = public as 'begin return (select n from fee); end'
create function open.lent() returns int language plpgsql security definer as 'begin return (select n + open.plain() from fee); end'
create function open.of_clerk() returns int language plpgsql security definer as 'begin return (select n from fee); end'
create procedure open.charge() language plpgsql set search_path = public as 'begin update fee set n = n + 1 where id = 1; end'
create procedure open.pay() language plpgsql as 'begin update fee set n = n + 1 where id = 1; end'
alter function open.of_clerk() owner to clerk
set role bank; prepare bare as table fee; prepare named as table public.fee; execute bare; execute named; call open.charge(); call open.pay()
select open.plain(), open.named(), open.pinned(), open.lent(), open.of_clerk(), which(), nextval('s')
reset role; revoke usage on schema public from public
select open.plain(), open.named(), open.pinned(), open.lent(), which(), nextval('s')
select open.of_clerk()
set role bank
select current_schema(), current_schemas(true), to_regclass('fee'), has_schema_privilege('public', 'usage')
execute bare
execute named
table fee
table public.fee
table public.v
table open.v
update fee set n = 0 where id = 1
update public.fee set n = 0 where id = 1
insert into public.fee values (2, 2)
truncate public.fee
begin; lock public.fee; commit
rollback
select which()
select public.which()
select nextval('public.s')
select open.plain()
select open.named()
select open.pinned()
select open.lent()
call open.charge()
call open.pay()
create table open.own (id serial primary key, n numeric default 1 check (abs(n) > 0)); insert into open.own default values returning *; create view open.mine as select id, upper(n::text) from open.own
alter table open.own add m numeric default abs(-1.5); table open.own
create table open.child (id int references public.fee)
create view open.stolen as table public.fee
create temp table scratch (n int); table scratch; drop table scratch
set search_path = public, open; execute bare; select open.plain(), open.lent(), open.of_clerk()
reset search_path; reset role; grant usage on schema public to clerk; set role bank; select open.of_clerk()
set role clerk; execute bare; execute named; select open.plain(), open.pinned(); call open.charge()
reset role; do $$ begin execute format('alter database %I owner to boss', current_database()); end $$
set role boss; execute bare; select has_schema_privilege('public', 'usage')
-- As a dump of PostgreSQL 14 ends.
reset role; revoke usage on schema public from public; grant all on schema public to public
set role bank; execute bare; execute named; select open.plain(), open.pinned(), which(); call open.pay(); table fee
