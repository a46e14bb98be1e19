-- A search passes over the schemas that the running code has no right to use.
create role bank; create role clerk; create schema closed; create schema clerks; grant usage on schema clerks to clerk
create table closed.fee as select 1 n; create table clerks.fee as select 2 n; create table public.fee as select 3 n; create table closed.secret as select 4 n
grant select, update on closed.fee, clerks.fee, public.fee, closed.secret to public
create sequence closed.s start 10; create sequence public.s start 30; grant usage on sequence closed.s, public.s to public
create function closed.which() returns int language sql as 'select 1'; create function public.which() returns int language sql as 'select 3'
create function plain() returns text language plpgsql as 'begin return (select concat(n, which(), current_schemas(false)) from fee); end'
create function pinned() returns text language plpgsql set search_path = closed, clerks, public as 'begin return (select n || plain() from fee); end'
create function lent() returns text language plpgsql security definer as 'begin return (select n || plain() || pinned() from fee); end'
create function of_clerk() returns text language plpgsql security definer as 'begin return (select n || plain() || pinned() || lent() || plain() from fee); end'
create function pinned_of_clerk() returns text language plpgsql security definer set search_path = closed, clerks, public as 'begin return (select n || plain() from fee); end'
create function failing() returns int language plpgsql security definer as 'begin return (select n / 0 from secret); end'
create procedure charge() language plpgsql set search_path = closed, public as 'begin update fee set n = n + 10; end'
alter function of_clerk() owner to clerk; alter function pinned_of_clerk() owner to clerk
create table parent (id int primary key); create table child (id int references parent on delete cascade); create table log (what text); grant all on parent, log to public
create function note() returns trigger language plpgsql as 'begin insert into log values (plain()); return old; end'
create trigger note before delete on child for each row execute function note(); insert into parent values (1); insert into child values (1)
set search_path = closed, clerks, public; prepare fee as table fee; execute fee; select plain(), pinned(), nextval('s'); call charge()
set role bank
select current_schema(), current_schemas(true), to_regclass('secret'), 'public.fee'::regclass, nextval('s'), which()
execute fee
table secret
table closed.secret
do $$ begin perform from absent; exception when others then assert sqlerrm not like '%closed%'; end $$
select plain(), pinned(), lent(), of_clerk(), pinned_of_clerk(), plain()
select pinned()
select lent()
select pinned_of_clerk()
call charge()
do $$ begin perform failing(); exception when division_by_zero then insert into log values (plain()); end $$
delete from parent; insert into log values (plain()); table log
set role clerk; execute fee; select plain(), pinned(), lent()
reset role; grant usage on schema closed to clerk; set role bank; select of_clerk(), pinned_of_clerk()
begin; reset role; grant usage on schema closed to bank; set role bank; execute fee; rollback; execute fee
reset role; revoke usage on schema closed, clerks from clerk
select of_clerk(), pinned_of_clerk(), (table closed.fee), (table public.fee)
reset search_path; set role bank; select plain(), pinned(), lent(), pinned_of_clerk()
