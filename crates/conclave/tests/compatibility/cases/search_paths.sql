-- A routine's search path holds for all that runs inside it, and for nothing after it.
create schema own
create table entries (n int); create table audit (n int); create sequence numbers start 500
create table own.entries (n int); create table own.audit (n int); create sequence own.numbers
insert into entries values (1), (2), (3)
create function note() returns trigger language plpgsql as 'begin insert into audit values (new.n); return null; end'
create trigger note after insert on own.entries for each row execute function note()
create procedure post(n int) language plpgsql as 'begin insert into entries values (n); end'
create view counts as select (select count(*) from public.entries) a, (select count(*) from public.audit) b, (select count(*) from own.entries) c, (select count(*) from own.audit) d
create procedure run(command text) language plpgsql set search_path = own as $$ begin execute command; end $$
create procedure fixed() language plpgsql security definer set search_path = own as $$ begin
  call public.post(nextval('numbers')::int); raise notice '% % %', current_schema(), current_setting('search_path'), currval('numbers');
  create table more (n int); insert into more values (1); drop table more; truncate audit;
end $$
call fixed()
table counts
call run('insert into entries values (7)')
table counts
call run('truncate entries')
table counts
call run('create table made (n int)')
select 'own.made'::regclass, to_regclass('made')
show search_path

-- After an error too.
do $$ begin begin call run('select 1 / 0'); exception when division_by_zero then null; end; raise notice '%', current_schema(); call post(4); end $$
table counts
begin; savepoint s
call run('select 1 / 0')
rollback to s; select current_schema(), current_setting('search_path'); commit

-- What it sets stays, but for a path that it sets locally.
begin; call run('select set_config(''a.b'', ''kept'', false), set_config(''search_path'', ''nowhere'', true)'); select current_setting('a.b'), current_setting('search_path'); commit
select current_setting('a.b'), current_setting('search_path')
begin; set local search_path = own, public; call run('select set_config(''a.b'', ''again'', true)'); show search_path; commit
select current_setting('a.b'), current_setting('search_path')
call run('select set_config(''search_path'', ''public, own'', false)')
show search_path
reset search_path
call run('create temp table scratch as select 1 n')
select * from scratch, counts

-- A callee that watches the statement's table is found by the same path.
create function so_far() returns int language plpgsql as 'begin return (select count(*) from audit); end'
create function own_so_far() returns int language plpgsql set search_path = own as 'begin return public.so_far(); end'
insert into own.audit select own_so_far() from generate_series(1, 3) returning *
