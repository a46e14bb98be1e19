-- Only a superuser chooses what is logged.
create role clerk; create role chief superuser; create table till (id int primary key)
create function quiet() returns text language sql security definer as $$select set_config('log_statement', 'ddl', true)$$
select current_setting('log_statement'), current_setting('log_min_duration_statement')
set log_statement = 'lots'
set log_min_duration_statement = 'soon'
set log_min_duration_statement = 2000; set log_statement = DDL; show log_min_duration_statement; show log_statement
set role clerk
set log_statement = 'ddl'
reset log_statement
set log_min_duration_statement = -1
select set_config('log_statement', 'none', false)
do $$begin set log_statement = 'none'; end$$
select quiet()
reset role; set role chief; set log_statement = 'none'; reset log_min_duration_statement; reset role

-- Settings that would have no effect.
refused: set log_min_messages = notice
refused: set pgaudit.log = 'all'
refused: alter role clerk set auto_explain.log_min_duration = 0
set pgaudit.log = none; set enable_seqscan = off
set enable_audit = on

-- A client that asks gets the messages of RAISE LOG and RAISE DEBUG.
create function talk() returns int language plpgsql as $$begin raise debug 'said a'; raise log 'said b'; raise notice 'said c'; return 1; end$$
select talk()
set client_min_messages = log
select talk()
set client_min_messages = debug1
select talk()
reset client_min_messages

-- The privilege that no ordinary role can use.
create schema books
refused: grant trigger on till to clerk
refused: grant trigger on all tables in schema public to chief, clerk
select has_schema_privilege('clerk', 'books', 'usage, create'), has_table_privilege('clerk', 'till', 'trigger')
grant create on schema books to chief; grant all on till to clerk; revoke trigger on till from clerk
revoke create on schema public from public

-- A view's tables are locked with it.
create view seen as table till; create view outer_seen as table seen; create sequence numbers
begin; lock outer_seen in row exclusive mode; select mode from pg_locks where relation = 'till'::regclass; commit
begin; lock numbers in access share mode
rollback

-- Extensions.
create extension pgcrypto with schema books
create extension pgcrypto
create extension if not exists pgcrypto; create extension if not exists plpgsql
create extension "uuid-ossp" schema nowhere
create extension "uuid-ossp" cascade
select extname, extversion, extrelocatable, extnamespace::regnamespace, obj_description(oid, 'pg_extension') from pg_extension order by 1
comment on extension pgcrypto is 'cryptographic functions'
refused: comment on extension pgcrypto is 'ours'
refused: create extension pgcrypto version '1.2'
create table advice (body bytea check (books.digest(body, 'md5') <> ''))
drop extension pgcrypto
drop table advice
drop schema books
drop extension if exists hstore
drop extension hstore
drop extension "uuid-ossp"; set client_min_messages = warning; drop schema books cascade
select extname from pg_extension
