create table pocket (id serial primary key, account int, label text, cents int, unique nulls not distinct (account, label), unique nulls distinct (account, label))
insert into pocket (account, label, cents) values (1, null, 5), (null, null, 1), (1, 'a', 2), (null, 'a', 3)
insert into pocket (account, label) values (1, null)
insert into pocket (account, label) values (2, null), (2, null)
update pocket set label = null where cents = 3
insert into pocket (account, label, cents) values (1, null, 6), (3, null, 1) on conflict (account, label) do update set cents = pocket.cents + 6 returning account, cents, xmax = 0, pocket.xmax <> '0', xmax::text::bigint > 0
insert into pocket (account, label) values (null, null) on conflict do nothing
select cents from pocket where account = 1 and label is null; select cents from pocket where account is null order by label
delete from pocket where account is null and label is null; insert into pocket (cents) values (9) returning cents, xmax = 0
select conname, pg_get_constraintdef(c.oid), pg_get_indexdef(conindid), indnullsnotdistinct from pg_constraint c join pg_index on indexrelid = conindid where conrelid = 'pocket'::regclass order by 1
create table twin (like pocket including indexes); insert into twin (id) values (1), (2)
create table loose (a int, b text); insert into loose values (null, null), (null, 'x')
create unique index on loose (a) nulls not distinct
create unique index named on loose (lower(b)) nulls not distinct where a is null; select pg_get_indexdef('named'::regclass) ~ 'NULLS NOT DISTINCT WHERE'
insert into loose values (null, null)
insert into loose values (null, null), (1, null) on conflict (lower(b)) where a is null do update set a = 5 returning *, xmax = 0
create table many (n int unique nulls not distinct); insert into many select nullif(g % 20000, 0) from generate_series(1, 20000) g
insert into many select case when g > 20001 then g end from generate_series(20001, 60000) g
create table child (n int references many (n) on delete cascade); insert into child values (null); delete from many where n is null; table child
-- An upsert tells its new rows from the others.
create table rate (pair text primary key, pips int)
create function quote(p text) returns boolean language plpgsql as 'declare is_new boolean; begin insert into rate values (p, 1) on conflict (pair) do update set pips = 2 returning xmax = 0 into is_new; return is_new; end'
select quote('a'), quote('a'), quote('b')
with put as (insert into rate values ('a', 3), ('c', 3), ('b', 3), ('d', 3) on conflict (pair) do update set pips = 3 returning pair, (xmax = 0) as is_new) select * from put order by 1
create function same() returns trigger language plpgsql as 'begin return new; end'; create trigger same before insert or update on rate for each row execute function same()
insert into rate values ('a', 4), ('e', 4), ('b', 4) on conflict (pair) do update set pips = length(quote_ident('x')) returning pair, case when xmax = 0 then 'new' else 'old' end
refused: insert into rate values ('z') returning xmax
refused: update rate set pips = 1 returning xmax = 0
refused: select xmax = 0 from rate
refused: insert into rate values ('z') returning 0 = xmax
refused: insert into rate values ('z') returning xmax::text = 0
insert into rate values ('z') returning '0' = xmax, 0 = xmax::text::int, xmax::text = '0'
