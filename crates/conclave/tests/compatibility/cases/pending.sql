-- Foreign keys take their turn among the triggers by name.
create table parents (id int primary key); create table children (parent int references parents on delete cascade); create table log (name text, children bigint)
create function note() returns trigger language plpgsql as $$begin insert into log select tg_name || (tg_argv is null), count(*) from children; return null; end$$
create trigger "10_audit" after delete on parents for each row execute function note()
create trigger "Audit" after delete on parents for each row execute function note(1)
create trigger audit after delete on parents for each row execute function note()
insert into parents values (1), (2); insert into children values (1), (2), (2); delete from parents
delete from log returning *
create function adopt() returns trigger language plpgsql as $$begin insert into parents values (new.parent); return null; end$$
create trigger "Adopt" after insert on children for each row execute function adopt()
insert into children values (3)

-- No change of schema drops a check that the commit owes.
create table entries (account int constraint fk references parents deferrable initially deferred)
create function object() returns trigger language plpgsql as $$begin raise 'no'; end$$
insert into entries values (99); alter table entries drop constraint fk, add foreign key (account) references parents not valid
create constraint trigger guard after insert on entries deferrable initially deferred for each row execute function object()
insert into entries values (3); create or replace trigger guard after insert on entries for each row execute function object()
table entries

-- Old rows need not meet a check under a later time zone.
create domain day as timestamptz check (value::date >= '2020-01-01')
create table bookings (id int, at timestamptz check (at::date >= '2020-01-01'), due day)
set timezone = 'Asia/Tokyo'; insert into bookings values (1, '2020-01-01 03:00', '2020-01-01 03:00'); set timezone = 'UTC'
create index on bookings (id)
alter table bookings add check (id > 0), alter id set not null, add number serial
alter domain day add check (value is not null)
alter table bookings add check (at::date >= '2020-01-01')
alter table bookings alter at type timestamptz using at - interval '1 hour'

-- A foreign key's table is found by the search path.
create table nodes (id int primary key); create temp table nodes (id int primary key)
alter table public.nodes add parent int references nodes
create schema other; set search_path = public, other
create table other.trees (id int primary key, parent int references trees)

-- A column takes its comment along, and long names are cut as in PostgreSQL.
create table settlement_instruction_adjustments_history_2024 (counterparty_account_reference_id serial unique check (counterparty_account_reference_id > 0), b int unique)
comment on column settlement_instruction_adjustments_history_2024.b is 'gone'; alter table settlement_instruction_adjustments_history_2024 drop b
select count(*) from pg_description where description = 'gone'
select relname from pg_class where relname like 'settlement%' union all select conname from pg_constraint where conname like 'settlement%' order by 1

-- A statement's deferred triggers come before those that its other triggers cause.
create table events (id int primary key, step int, parent int references events deferrable initially deferred); create table chain (n serial, id int, step int)
create function advance() returns trigger language plpgsql as $$begin update events set step = 2 where id = new.id; return null; end$$
create function link() returns trigger language plpgsql as $$begin insert into chain (id, step) values (new.id, new.step); return null; end$$
create trigger advance after insert on events for each row execute function advance()
create constraint trigger link after insert or update on events deferrable initially deferred for each row execute function link()
insert into events values (1, 1, 2), (2, 1, 1)
select id, step from chain order by n
insert into events values (3, 1, 4)

-- A trigger that is replaced keeps its comment, and nothing else.
comment on trigger advance on events is 'kept'; create or replace trigger advance before insert on events for each row when (new.id = 6) execute function link(); insert into events values (6, 1), (7, 1)
insert into events values (6, 2), (8, 1)
select id, step from chain order by n
select description from pg_description where description = 'kept'

create table codes (code varchar(5) check (code in ('a ', 'b')))
refused: alter table codes alter code type char(3)
