set client_min_messages = warning

-- A view keeps its answer through changes of what it reads.
create table accounts (id int primary key, currency text); insert into accounts values (1, 'EUR'), (2, 'USD')
create table transfers (account int, amount numeric); insert into transfers values (1, 100), (1, 100), (2, 7)
create table blocked (currency text); insert into blocked values ('USD')
create view fees as select *, amount * 0.01 as fee from transfers
create view joined as select t.*, a.currency from transfers t join accounts a on a.id = t.account
create view once as select distinct*from transfers
create view short as table transfers
create view paired as select * from accounts natural join blocked
create view both_sides as select * from accounts full join blocked using (currency)
create view active as select id from accounts where exists (select from transfers where account = id)
create view parts as select account % 2 as part, sum(amount) from transfers where account = 1 group by part, account
create view united as with t as (select * from transfers) select * from t union select 3, 4
create view doubled as select a.* from blocked a natural join blocked b
create view above as select * from fees natural join once
create view whole as select *, to_json(b)::text as j from blocked b
create view barred as select id from accounts where currency in (select currency from blocked)
alter table transfers add fee numeric default 0, add currency text, add line serial
alter table transfers add id bigint; alter table transfers add part serial
alter table accounts add note text; alter table blocked add note text
select * from fees order by 1
select * from joined order by 1
select * from once order by 1
select * from short order by 1
table paired
table doubled
drop view doubled
select * from both_sides order by 1
select * from active order by 1
table parts
select * from united order by 1
select * from above order by 1
table whole
alter table blocked rename currency to code
table whole
drop view whole
alter table transfers rename amount to cents; alter table transfers rename fee to amount
table barred
table paired
select * from above order by 1
alter table blocked drop code
alter table blocked drop code, add code text
alter table blocked alter code type varchar(9)
alter table transfers alter cents type int
alter table transfers drop id, drop line; select * from active order by 1
alter table transfers drop cents cascade
select relname from pg_class where relkind = 'v' and relnamespace = 'public'::regnamespace order by 1
create table t (a int, b int, c int); insert into t values (1, 2, 3); create view slid as select y from t z(x, y)
alter table t drop a; table slid
create view narrow as select b from t; create view over_narrow as select narrow.*, 5 as c from narrow
create or replace view narrow as select b, c from t; table over_narrow
refused: create or replace view narrow as select b, c from over_narrow
create function all_of() returns setof t language sql as 'table t'; create view called as select distinct * from all_of()
alter table t add d serial; table called
create view grouped as select currency from accounts group by id
alter table accounts drop constraint accounts_pkey
create view absolute as select abs(-b::smallint) from t; create function abs(smallint) returns smallint language sql as 'select 9::smallint'
table absolute

-- A sequence goes only with what uses it, and is followed by it.
create table entries (id int not null); create sequence ids owned by entries.id; alter table entries alter id set default nextval('ids'::regclass)
create table entries_new (like entries including all); insert into entries default values
drop table entries
alter table entries drop id
create table lines (id serial); alter sequence lines_id_seq owned by none
drop sequence lines_id_seq
alter sequence lines_id_seq owned by entries_new.id
drop table entries_new
drop table entries_new cascade; insert into lines default values
create table charges (id int generated always as identity); create table refunds (id int default nextval('charges_id_seq'))
alter table charges alter id drop identity
drop sequence charges_id_seq cascade
create sequence numbers; create domain number as int default nextval('numbers')
create function next_number(n bigint default nextval('numbers')) returns bigint language sql as 'select n'
create view numbered as select nextval('numbers'), 'lines'::regclass as source
create table invoices (a number, b int default nextval(cast('numbers' as regclass)), c int default nextval('numbers'::pg_catalog.regclass), d int default nextval(regclass 'numbers'))
drop sequence numbers
alter sequence numbers rename to invoice_numbers; create sequence numbers start 100; alter table lines rename to rows_of_lines
create temp sequence invoice_numbers start 1000
insert into invoices default values returning *
select next_number(), * from numbered
drop table rows_of_lines
drop sequence numbers

-- A function that is replaced keeps its callers' meaning.
create function net(credit int, debit int default 0) returns int language sql as 'select credit - debit'
create or replace function net(debit int, credit int default 0) returns int language sql as 'select $1 - $2'
create or replace function net(credit int, debit int) returns int language sql as 'select $1 - $2'
create or replace function net(credit int default 1, debit int default 2) returns int language sql as 'select $1 - $2'
create function totals(out debit int, out credit int) language sql as 'select 1, 2'
create or replace function totals(out credit int, out debit int) language sql as 'select 2, 1'
create domain netted as int default net()
drop function net

-- So does a trigger's condition.
create table bookings (amount int, at timestamptz, note text)
create function is_large(numeric) returns boolean language sql as 'select $1 > 10'
create function refuse() returns trigger language plpgsql as $$ begin raise 'refused by %', tg_name; end $$
create trigger misspelt before insert on bookings for each row when (new.amuont > 10) execute function refuse()
create trigger early before insert on bookings for each row when (old.amount > 10) execute function refuse()
create trigger whole before insert on bookings when (new.amount > 10) execute function refuse()
create trigger nested before insert on bookings for each row when ((select true)) execute function refuse()
create trigger changed before update on bookings for each row when (old.* is distinct from new.*) execute function refuse()
create trigger large before insert on bookings for each row when (is_large(new.amount)) execute function refuse()
create trigger closed before insert on bookings for each row when (new.at < '2020-01-01' or new.at = timestamptz '2021-01-01' or current_date < '2020-01-01') execute function refuse()
create trigger noted before update of note on bookings execute function refuse()
refused: create function is_large(int) returns boolean language sql as 'select false'
drop function is_large
set timezone = 'Asia/Tokyo'
insert into bookings values (1, '2019-12-31 18:00+00')
insert into bookings values (1, '2021-01-01 00:00+00')
reset timezone
alter table bookings rename amount to cents
insert into bookings values (100)
alter table bookings alter cents type bigint
alter table bookings drop at
alter table bookings drop note
drop function is_large cascade; alter table bookings drop at cascade, drop note cascade
select tgname from pg_trigger where tgrelid = 'bookings'::regclass

-- A composite type loses only the field whose type goes.
create type rounding as enum ('up', 'down'); create type price as (amount numeric(12,2), rounding rounding)
create table trades (price price); insert into trades values ('(12.50,up)')
drop type rounding cascade; table trades
drop table trades
select '(12.50)'::price

-- Rows that wait for a trigger keep their table.
create table postings (amount int)
create constraint trigger balanced after insert on postings initially deferred for each row execute function refuse()
insert into postings values (10); drop table postings
create table waiting (a int, b int)
create function widen() returns trigger language plpgsql as $$ begin if new.a = 1 then alter table waiting add c int; end if; return null; end $$
create trigger widen after insert on waiting for each row execute function widen()
insert into waiting values (1), (2)
drop trigger widen on waiting; create constraint trigger widen after insert on waiting initially deferred for each row execute function widen()
begin; insert into waiting values (1), (2); set constraints all immediate
rollback
create table coded (id int primary key, code int unique); insert into coded values (1, 1)
create function narrowed() returns int language plpgsql as $$ begin alter table coded drop column if exists code; return 1; end $$
refused: alter table coded add b int default narrowed()
refused: alter table coded alter id type bigint using narrowed()
insert into coded values (2, 1)

-- A call is stored with the schema of the form that it means.
create schema near; create function near.form(numeric) returns int language sql as 'select 1'; create function form(int) returns int language sql as 'select 2'
set search_path = near, public
create view formed_bare as select form(1); table formed_bare; drop view formed_bare
create view formed as select public.form(1); table formed
