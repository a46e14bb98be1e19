create domain currency as char(3) not null default 'EUR' check (value ~ '^[A-Z]+$')
create domain amount as numeric(12, 2) constraint not_negative check (value >= 0)
create domain fee as amount check (value < 100)
create table prices (id int primary key, price amount, unit currency, charge fee default 1)
insert into prices (id, price) values (1, 1.005), (2, null) returning *
insert into prices values (3, -1)
insert into prices values (3, 1, null)
insert into prices values (3, 1, 'eur')
insert into prices select 3, 1, 'USD', -1
update prices set charge = charge * 100
insert into prices values (1, 0) on conflict (id) do update set price = prices.price - 5
select 1.239::amount, 'USDX'::currency, pg_typeof(price), pg_typeof(price + 1) from prices
select (-1)::fee
create function halve(whole amount, out half fee) language plpgsql as $$ declare rest amount := whole - 1; begin half := whole / 2; end $$
select halve(3)
select halve(-3)
select halve(0.5)
select halve(300)
create function refund(numeric) returns amount language sql as 'select -$1'
select refund(-2.345)
select refund(1)
do $$ begin alter domain amount add constraint large check (value > 1); exception when check_violation then raise notice 'said no'; end $$
alter domain amount add constraint large check (value > 1) not valid
insert into prices values (3, 2)
alter domain amount drop constraint large
alter domain amount set not null
alter domain currency set default 'USD'; alter table prices add column other currency; select other from prices
select attname, format_type(atttypid, atttypmod) from pg_attribute where attrelid = 'prices'::regclass and attnum > 0
select typname, typtype, typnotnull, format_type(typbasetype, typtypmod) from pg_type where typname in ('fee', 'currency')
select column_name::text, data_type::text, domain_name::text, numeric_scale::int from information_schema.columns where table_name = 'prices' and column_name <> 'charge'
drop domain amount
set client_min_messages = warning; drop domain amount cascade; select * from prices
refused: create table several (units currency[])

-- Generated columns.
create table lines (total numeric(8, 2) generated always as (price * count) stored unique, id int primary key, price numeric, count int, check (total < 1000))
insert into lines (id, price, count) values (1, 1.111, 2), (2, 5, null) returning *
insert into lines values (default, 3, 1, 1)
insert into lines values (7, 4, 1, 1)
update lines set total = 1
update lines set count = 1000 where id = 1
update lines set price = 2.22 where id = 3
update lines set count = 3 returning *
insert into lines (id, price, count) values (1, 9, 9) on conflict (id) do update set price = excluded.total returning *
create function round_up() returns trigger language plpgsql as $$ begin new.price := ceil(new.price); return new; end $$
create trigger rounding before insert or update on lines for each row execute function round_up()
insert into lines (id, price, count) values (4, 9.5, 2) returning *
alter table lines add column label text generated always as ('#' || id::text) stored; select * from lines where total > 10
delete from lines where id > 1; copy lines to stdout
alter table lines drop column count
alter table lines alter column label drop expression; update lines set label = 'own' returning *
create table bad (a int, b int generated always as (a) stored, c int generated always as (b) stored)
create table many (n int primary key, square bigint generated always as (n::bigint * n) stored); insert into many select generate_series(1, 3000); select sum(square) from many

-- Locks.
select pg_advisory_lock(-5), pg_advisory_lock_shared(1, 2), pg_advisory_lock(-5)
select classid, objid, objsubid, mode, granted, pid = pg_backend_pid() from pg_locks where locktype = 'advisory'
