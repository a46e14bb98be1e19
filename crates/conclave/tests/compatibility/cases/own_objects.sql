-- A role makes, changes and drops its own objects, and no others.
set client_min_messages = warning
create table house (id int primary key, n int); insert into house values (1, 7); create role billing; create role clerk; create schema vault; create table vault.t (n int); create function vault.f() returns int language sql as 'select 1'
set role billing
create table fee (id int)
create schema own
reset role; grant create on schema public to billing; set role billing
select has_schema_privilege('public', 'create'), has_schema_privilege('clerk', 'public', 'create'), has_database_privilege(current_database(), 'temp'), has_database_privilege(current_database(), 'create')
create type kind as enum ('a', 'b'); create domain cents as int check (value >= 0); create type pair as (a int, b int)
create table fee (id serial primary key, kind kind, cents cents, made int generated always as identity); create index on fee (kind); create sequence numbers
create view fees as table fee; create function total() returns bigint language sql security definer as 'select sum(cents) from fee'
insert into fee (kind, cents) values ('a', 30) returning *
alter table fee add note text default 'x', add later serial; alter type kind add value 'c'; alter domain cents set not null; comment on table fee is 'fees'; comment on column fee.note is 'n'
alter index fee_kind_idx rename to by_kind; alter sequence numbers restart 5; alter view fees rename to all_fees; alter function total() stable; reindex table fee
create function stamp() returns trigger language plpgsql as 'begin new.note = current_user; return new; end'; create trigger stamp before insert on fee for each row execute function stamp()
begin; lock fee; commit
create table copy as table fee; create table twin (like fee including defaults); truncate copy
select relname, pg_get_userbyid(relowner), relacl::text from pg_class where relnamespace = 'public'::regnamespace and relname !~ '^house' order by 1
select typname, pg_get_userbyid(typowner) from pg_type where typnamespace = 'public'::regnamespace and typname !~ 'house|_cents' order by 1
select proname, pg_get_userbyid(proowner), proacl::text from pg_proc where pronamespace = 'public'::regnamespace order by 1

-- What is another's.
drop table house
alter table house add x int
alter table house rename to mine
alter table house owner to billing
alter index house_pkey rename to mine
drop index house_pkey
create index on house (n)
comment on table house is 'x'
comment on column house.n is 'x'
create trigger stamp before insert on house for each row execute function stamp()
create table spy (like house)
create table spy as table house
create table spy (id int references house)
alter table fee add foreign key (id) references house
create sequence spy owned by house.n
alter sequence numbers owned by house.n
reindex table house
begin; lock house
rollback
create table vault.spy ()
alter table copy set schema vault
create view spy as table vault.t
create table spy (n int default vault.f())
alter function vault.f() rename to g
drop schema vault cascade
drop schema public cascade
alter schema public owner to billing
create role spy
drop role clerk
alter role billing superuser
alter role billing valid until 'infinity'
grant clerk to billing
alter table fee owner to clerk
reassign owned by billing to clerk
drop owned by clerk
create publication p for all tables
alter default privileges for role clerk grant all on tables to billing

-- A view, a default or a routine lends no right that its owner lacks.
create view spy as table house
table spy
create function peek() returns int language sql security definer as 'select n from house'
select peek()
refused: create function lent(x int default (select n from house)) returns int language sql as 'select x'
refused: create domain lent as int default (select n from house)
limited: alter table twin alter id type int using (select n from house)
reset role; create function secret() returns int language sql as 'select 1'; revoke all on function secret from public; create function hidden() returns trigger language plpgsql as 'begin return new; end'; revoke all on function hidden from public; set role billing
alter table fee add x int default secret()
alter table fee alter later type bigint using secret()
create trigger hidden before insert on fee for each row execute function hidden()
create or replace function secret() returns int language sql as 'select 2'
drop function secret

-- An owner grants, and its triggers run as whoever changes the table.
grant select, insert on fee to clerk; grant usage on all sequences in schema public to clerk; grant select on all_fees to clerk; set role clerk
insert into fee (kind, cents) values ('b', 5) returning note
select total(), (select count(*) from all_fees)
drop view all_fees
drop type kind cascade
alter domain cents drop not null
create or replace view all_fees as table fee
reset role; grant references on house to billing; set role billing
create table room (id int references house); insert into room values (1)
insert into room values (2)
refused: create table cellar (id int references house on delete cascade)

-- Temporary objects.
set role clerk
create temp table draft (id serial, n int); insert into draft (n) values (1); create index on draft (n); create temp view drafts as table draft; table drafts
begin; create temp table gone (n int) on commit drop; create temp table emptied (n int) on commit delete rows; insert into emptied values (1); commit
table emptied
discard temp
reset role; do $$ begin execute format('revoke temp on database %I from public', current_database()); end $$; set role clerk
create temp table draft ()
reset role; do $$ begin execute format('grant temp, create on database %I to clerk', current_database()); end $$; set role clerk
create temp table draft (); drop table draft; create schema authorization clerk; create table mine (); select current_schema()
create schema theirs authorization billing

-- The owner of a schema may drop what is in it, and may not change it.
grant create, usage on schema clerk to billing; set role billing; create table clerk.lodger (); create type clerk.mood as enum (); set role clerk
alter table lodger add n int
drop table lodger; drop type mood
reset role; create schema books authorization billing
select nspname, pg_get_userbyid(nspowner), nspacl::text from pg_namespace where nspname in ('books', 'clerk') order by 1
select a from pg_namespace, unnest(nspacl::text[]) a where nspname = 'public' order by 1

-- Before a role goes.
drop role billing
alter type pair owner to clerk; reassign owned by billing to clerk
select relname, pg_get_userbyid(relowner), coalesce(relacl, acldefault(case relkind when 'S' then 's' else 'r' end::"char", relowner))::text from pg_class where relnamespace = 'public'::regnamespace and relname !~ '^house' order by 1
select typname, pg_get_userbyid(typowner) from pg_type where typname in ('kind', 'cents', 'pair') order by 1
drop role billing
drop owned by billing; drop role billing
create view outside as table fee
drop owned by clerk
drop owned by clerk cascade; drop role clerk
select relname from pg_class where relnamespace = 'public'::regnamespace order by 1
select count(*) from pg_namespace where nspname in ('books', 'clerk')

-- The owner of the database has the schema public.
create role app; do $$ begin execute format('alter database %I owner to app', current_database()); end $$; set role app
create table ledger (id int); create schema more; create extension pgcrypto
select pg_get_userbyid(datdba), has_schema_privilege('public', 'create'), pg_has_role('pg_database_owner', 'usage') from pg_database where datname = current_database()
alter table house add x int
reset role
drop role app
