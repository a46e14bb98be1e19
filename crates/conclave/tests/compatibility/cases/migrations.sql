-- A name is never taken from what has it.
create table numbers as select 1 n
create table invoices (n int generated always as identity (sequence name numbers))
create table invoices (n int generated always as identity (sequence name invoices))
create table invoices (n int generated always as identity (sequence name invoice_ids), m int)
insert into invoices (m) values (1), (2)
alter table numbers add id int generated always as identity (sequence name invoice_ids)
create table twice (a int generated always as identity (sequence name s), b int generated always as identity (sequence name s))
create table twice (a int generated always as identity (sequence name invoices_key), b int constraint invoices_key unique)
insert into invoices (m) values (3) returning n
table numbers

-- An index and a constraint may share a name.
create table accounts (id int primary key); insert into accounts values (1), (2)
create table entries (account int constraint fk references accounts, amount int constraint positive check (amount > 0), day date)
create index fk on entries (account); create index positive on entries (amount); drop index fk, positive
insert into entries values (99, 1)
insert into entries values (1, -1)
create index fk on entries (account, day); alter table entries drop day
insert into entries values (99, 1)
create unique index fk on entries (account); alter table entries rename constraint fk to fk_old
select conname from pg_constraint where conrelid = 'entries'::regclass order by 1
alter table entries rename constraint fk to other
alter table entries rename constraint fk_old to positive
alter index fk rename to fk_old
alter table entries drop constraint fk_old
insert into entries values (99, 1), (99, 2)
alter table entries add constraint entries_amount_key check (true); alter table entries add unique (amount)
select conname, contype from pg_constraint where conrelid = 'entries'::regclass order by 1
drop table entries

-- A change of type keeps foreign keys.
create table entries (account int references accounts); insert into entries values (1), (2), (null)
create function renumbered(int) returns bigint language sql immutable as 'select $1 + 1000'
alter table accounts alter id type bigint using renumbered(id)
alter table entries alter account type bigint using coalesce(account, 0)
alter table entries alter account type bigint using case when account = 2 then 9 else account end
alter table accounts alter id type bigint using 3 - id
alter table entries alter account type smallint
create table banks (code text primary key); create table branches (bank text references banks initially deferred)
insert into banks values ('DEUTDEFF   '); insert into branches table banks
alter table banks alter code type varchar(8)
alter table branches alter bank type varchar(4) using bank::varchar(4)
truncate banks, branches
insert into branches values ('DEUTDEFF   '); alter table branches alter bank type varchar(8)
create table tree (id int primary key, parent int references tree); insert into tree values (1, null), (2, 1)
alter table tree alter id type bigint using id + 10
alter table tree alter id type bigint using id + 10, alter parent type bigint using parent + 10
select * from tree order by 1

-- Each USING reads the old row, and drops come first.
create table days (debit int, credit int, net int, check (net = credit - debit)); insert into days values (1000, 3000, 2000)
alter table days alter debit type numeric(12,2) using debit / 100.0, alter credit type numeric(12,2) using credit / 100.0, alter net type numeric(12,2) using (credit - debit) / 100.0
alter table days alter debit type int using credit, alter credit type int using debit, alter net type int using -net
table days
alter table days drop credit, alter debit type text using credit
alter table days alter net type bigint, alter net type int
alter table days add constraint small check (net < 0), drop constraint if exists small
insert into days values ('', 1)
alter table days alter fee set default 2, alter fee set not null, add fee int default 1
insert into days values ('', -1); select * from days order by net

-- Literals keep the types that they had.
create table kept (day date default '2020-01-01 10:00', code int default '010', pad char(3) default 'ab', n int check (n > '10'))
alter table kept alter day type timestamp, alter code type text, alter pad type text
insert into kept default values returning *
alter table kept alter n type text
alter table kept alter n type numeric
insert into kept (n) values (9.5)
create table twins (a int, b numeric, check (a > ('1') and b > '1'), unique (a), constraint twins_a_key check (true))
alter table twins alter a type text
alter table twins alter a type real; insert into twins values (1.5, 1.5)
create table fees (at timestamp); create unique index on fees ((at::date))
alter table fees alter at type timestamptz

-- A dropped column has no more say.
create sequence tickets; create domain ticket as bigint not null default nextval('tickets')
create table quotes (id int, ticket ticket); alter table quotes drop ticket
insert into quotes values (1); select nextval('tickets')
alter domain ticket drop default
insert into quotes values (2)
create type state as enum ('open', 'done'); create table jobs (now text, was state); alter table jobs drop was; drop type state
create type state as enum ('new', 'open', 'done'); alter table jobs alter now type state using now::state
alter table jobs add check (now <> 'done'::state)
insert into jobs values ('new') returning *

-- A prepared statement keeps the types of its parameters.
create table widened (n int); prepare widen as insert into widened values ($1)
execute widen(1)
alter table widened alter n type bigint
execute widen(2)
execute widen(5000000000)
select sum(n) from widened

-- A sequence goes on from where it stands.
create sequence steps; select setval('steps', 100)
alter sequence steps maxvalue 50 cycle
alter sequence steps minvalue 101 start 101
alter sequence steps increment 10 maxvalue 200; select nextval('steps')
-- Equal keys are made once, so none is left behind to pass over rows.
CREATE TABLE twice (id int UNIQUE PRIMARY KEY, part int, a int UNIQUE, CONSTRAINT once UNIQUE (a), UNIQUE (a, part), UNIQUE (part, a))
SELECT conname, contype FROM pg_constraint WHERE conrelid = 'twice'::regclass ORDER BY 1
ALTER TABLE twice DROP CONSTRAINT twice_pkey, ADD PRIMARY KEY (id, part)
INSERT INTO twice VALUES (1, 1), (1, 2) ON CONFLICT DO NOTHING
DROP TABLE twice

-- Checks and indexes go on computing in the types that they had.
create table capped (amount bigint, fee numeric(12), check (fee / amount <= 0.05), check (fee between 0 and 1e6))
alter table capped alter fee type bigint
insert into capped values (10000, 9000)
insert into capped values (10000, 500) returning *
create table lots (reference text, cents numeric(12) check(cents/100>(0)and(true)), used float8, cap int, check (used / cap <= 1))
create unique index lots_hundreds on lots (reference, (cents / 100)); create unique index lots_small on lots (cap) where cents / 100 < 0.6
alter table lots alter cents type bigint, alter used type int
insert into lots values ('a', 101), ('a', 102), ('a', 50) on conflict do nothing returning cents
insert into lots values ('b', 70, 1, 1), ('c', 70, 1, 1) returning cents
insert into lots values ('d', 50, 1, 1), ('e', 50, 1, 1)
insert into lots values ('f', 100, 199, 100)
create type stage_of_quota as enum ('a', 'b', 'c')
create table quotas (used int, quota numeric, stage varchar(5) check (stage in ('a', 'b')), check (used between 0 and quota / 2), check (used not between symmetric quota / 3 and 4))
alter table quotas alter quota type bigint, alter stage type stage_of_quota using stage::stage_of_quota
insert into quotas values (3, 10, 'a') returning used
insert into quotas values (4, 10, 'a')
insert into quotas values (6, 10, 'a')
insert into quotas values (3, 10, 'c')
create table spans (low varchar(5), high varchar(5), check (low < high))
alter table spans alter low type int using low::int, alter high type int using high::int
insert into spans values (10, 9) returning *
insert into spans values (9, 10)

-- Tools take a default apart, and must not take a NULL for a value.
create domain short_code as text
create table blanks (a text default null, b varchar(4) default null, c char(3) default (null), d bool default null, e jsonb default null::jsonb, f interval default null, g numeric(5, 2) default null, h text default cast(null as text), i text default cast('EUR' as text), j varchar(3) default 'EUR'::text, k date default date '2020-01-01', l short_code default null, m bigint default null::int, n bigint default cast(1 as bigint), o text default ('x'), p varchar default null::text, q int default cast('7' as int), r char(3) default cast('EUR' as char(3)), s text default 'first')
alter table blanks alter s set default null
select attname, atthasdef, pg_get_expr(adbin, adrelid) from pg_attribute left join pg_attrdef on (adrelid, adnum) = (attrelid, attnum) where attrelid = 'blanks'::regclass and attnum > 0 order by attnum
select column_name, column_default::text from information_schema.columns where table_name = 'blanks' order by ordinal_position

-- Every copy of a type follows its changes.
create type running as (unused int, amount int, fee int); create type verdict as enum ('paid')
create function run_on(s running, v int) returns running language plpgsql as $$ begin s.amount := coalesce(s.amount, 0) + v; s.fee := coalesce(s.fee, 0) + 1; return s; end $$
create aggregate run_up(int) (sfunc = run_on, stype = running)
alter type running drop attribute unused
select (run_up(100 * g)).amount from generate_series(1, 3) g
create table judged (old verdict, new text check (new::verdict is not null)); alter table judged drop old
alter type verdict add value 'returned'
insert into judged values ('returned')
