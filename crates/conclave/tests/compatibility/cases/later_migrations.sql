create schema archive; create function fee(int) returns int language sql as 'select $1 / 100'; create procedure sweep() language sql as ''
alter function fee(int) set search_path = pg_catalog, pg_temp
alter function fee immutable strict security definer cost 5 restrict
select proconfig, provolatile, proisstrict, prosecdef, fee(500) from pg_proc where proname = 'fee'
alter routine fee reset all stable; select proconfig, provolatile from pg_proc where proname = 'fee'
alter procedure sweep() security definer
alter procedure sweep() strict
alter procedure fee(int) security definer
alter function missing() strict
refused: alter function fee(int) set work_mem = '1MB'
-- What uses a function follows it.
create function stamp() returns trigger language plpgsql as 'begin new.n := 7; return new; end'; comment on function fee is 'kept'
create table slip (id serial primary key, n int, charged int default fee(300)); create trigger stamped before insert on slip for each row execute function stamp()
create view fees as select fee(id * 100) as due from slip
alter function fee(int) rename to charge; alter function stamp rename to mark; alter function charge(int) set schema archive
insert into slip default values returning *; table fees
select fee(1)
select obj_description('archive.charge'::regproc), tgfoid::regproc from pg_trigger where tgname = 'stamped'
drop function archive.charge
create function charge(int) returns int language sql as 'select 0'; alter function charge(int) set schema archive
-- So does what uses a table.
create view slips as select slip.id, slip as whole from slip where exists (select from slip s where s.id = slip.id); create view ids as select id from slips
create table part (slip int references slip)
alter table slip rename to credit; create table slip (id int)
table ids; table fees
alter table credit set schema archive
insert into archive.credit default values returning *; select * from ids order by 1
select relnamespace::regnamespace, relname from pg_class where relname in ('credit', 'slip_pkey', 'slip_id_seq') order by 2
insert into part values (9)
drop table slip
drop table archive.credit
alter view slips rename to credits; alter view credits set schema archive; select * from ids order by 1
drop view archive.credits
alter table part set schema nowhere
alter table if exists nothing set schema archive
alter sequence archive.slip_id_seq set schema public
create table archive.part (); alter table part set schema archive
create sequence counter; create table counted (n int default nextval('counter')); alter sequence counter set schema archive; insert into counted default values returning *
-- A label is renamed in rows, keys and texts.
create type state as enum ('new', 'sent', 'void'); create domain live as state default 'sent' check (value <> 'void')
create table giro (id int, state state default 'sent', past state[], note text default 'sent', d live, primary key (id, state), check (state <> 'sent' or id > 0))
create index on giro (id) where state = 'sent'; create view sent as select id, 'sent' as word from giro where state in ('sent', 'void')
create function is_at(s state default 'sent') returns text language sql as 'select s::text'
insert into giro (id, state, past) values (1, 'sent', '{new,sent,NULL}'), (2, 'new', null); alter table giro add later state default 'sent'
alter type state rename value 'sent' to 'settled'
insert into giro (id) values (3); select * from giro order by id; select * from sent order by id; select is_at()
select id from giro where state = 'settled' order by id
insert into giro (id) values (-1)
select 'sent'::state
begin; alter type state rename value 'new' to 'it''s'; select state from giro where id = 2; rollback; select state from giro where id = 2
alter type state set schema archive; select id, state, pg_typeof(state) from giro order by id; select * from sent order by id
create type leg as (s archive.state); create table legs (l leg)
insert into legs values (row('new')); alter type archive.state rename value 'new' to 'fresh'; table legs
-- A type's name is a cast.
create type "Outcome" as enum ('paid'); create table receipt (id int); insert into receipt values (1); create domain code as text check (value <> '')
alter table receipt add outcome "Outcome" not null default "Outcome"('paid'); table receipt
set search_path = ''; insert into public.receipt values (2) returning *; reset search_path
drop type "Outcome"
select uuid('00000000-0000-0000-0000-000000000001'::varchar), int4(1.6), int8('12'), text(5), float8(1), bool(1), jsonb('{"a":  1}'), code('x'), date('2020-01-02'::text), name(1)
select code('')
select receipt(1)
create view casts as select text(id), int8(id) from receipt; select * from casts order by 1
refused: grant execute on function gen_random_uuid() to public
refused: comment on function md5(text) is 'a digest'
drop function if exists md5(date)
create type stage as enum ('new', 'held')
create table staged (stage stage check (stage::text in ('new', 'held')))
insert into staged values ('held')
refused: alter type stage rename value 'held' to 'paused'
create type nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn as enum ('a')
select typname from pg_type where typname = '_nnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnnn'
