select '1'::xid8, '010'::xid8, '0xff'::xid8, '-1'::xid8, '18446744073709551615'::xid8, '{1,010}'::xid8[], ' 7'::text::xid8
refused: select 'many'::xid8
select pg_typeof(pg_current_xact_id())::text, pg_typeof(txid_current())::text, pg_current_xact_id()::text = txid_current()::text
select pg_current_xact_id() limit 0
create table outbox (id xid8 primary key default pg_current_xact_id(), other xid8 check (other > '010'))
insert into outbox values ('9', '9'), ('10', '10'), ('18446744073709551615', null)
insert into outbox values ('1', '8')
insert into outbox values ('011', null)
create index on outbox (other)
select * from outbox where id > '9' order by id
select id from outbox where other = '012'
select min(id), max(id), count(distinct other), json_agg(id order by id)::text from outbox
select to_jsonb(outbox) from outbox order by id
begin; insert into outbox default values returning id = pg_current_xact_id(); rollback
create view newest as select pg_current_xact_id() as id, '5'::xid8 as five; select five, id > five from newest
select format_type(atttypid, null) from pg_attribute where attrelid in ('outbox'::regclass, 'newest'::regclass) and attnum > 0
create function later(x xid8) returns setof xid8 language plpgsql as 'begin return query select id from outbox where id > x order by 1; end'
select later('9')
refused: create view octal as select '010'::xid8
refused: create view shown as select to_json(pg_current_xact_id())
refused: create table texts (s text check (s::xid8 > '1'))
refused: create view built as select json_agg(q) from (select '5'::xid8) q
-- Stored text may show JSON beside an xid8, and may pass an xid8 to a routine.
create table events (id xid8, payload jsonb); insert into events values ('5', '{"a": 1}')
create view pending as select id, payload, payload -> 'a' as a from events where id < pg_current_xact_id(); table pending
create function is_late(x xid8, n numeric) returns boolean language sql as $$ select x > '9' $$
create view late as select is_late('5'::xid8, 1::bigint), is_late(pg_current_xact_id(), 1) as own; table late
create table stamped (is_late boolean default is_late(pg_current_xact_id(), 1)); insert into stamped default values returning *
-- Stored text would take the form for a bigint.
create function form(xid8) returns text language sql as $$ select 'xid8' $$; create function form(bigint) returns text language sql as $$ select 'bigint' $$
refused: create view formed as select form('5'::xid8)
refused: create table formed (s text default form(pg_current_xact_id()))
refused: create view typed as select pg_typeof('5'::xid8)::text
create view formed as select form(id), form(5::bigint) as other from events; table formed
