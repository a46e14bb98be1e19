-- A prepared statement keeps what its literals were when it was read, until it is planned again.
set timezone = 'UTC'; prepare is_now as select 'now' = now(); prepare start as select '2020-01-01'::timestamptz; execute is_now
execute is_now
set timezone = 'Asia/Tokyo'; execute start
create table unrelated (); execute start; execute is_now
create schema other
execute start; execute is_now
set timezone = 'UTC'; execute start; execute is_now

-- A routine is refused where PostgreSQL's answer would rest on when it had last planned.
create function start() returns timestamptz language plpgsql as $$begin return '2020-01-01'::timestamptz; end$$
create function stamp() returns bool language plpgsql as $$declare t timestamptz; begin t := 'now'; return t = now(); end$$
create table log (at timestamptz); create procedure note() language plpgsql as $$begin insert into log values ('now'); end$$
select start(), stamp(), stamp(); call note()
select start()
refused: select stamp()
refused: call note()
set timezone = 'Asia/Tokyo'
refused: select start()
discard plans; select start(), stamp()
create or replace function start() returns timestamptz language plpgsql as $$begin return '2021-01-01'::timestamptz; end$$; set timezone = 'UTC'; select start()
refused: do $$begin for i in 1..2 loop insert into log values ('2020-01-01'); set local timezone = 'Asia/Tokyo'; end loop; end$$
select count(*) from log

-- These are read at each run there too, or are always the same.
create function fresh() returns setof timestamptz language plpgsql as $$declare t timestamptz := 'now'; begin
  return next t; return next 'now'; select 'now' into t; return next t; execute 'select ''now''::timestamptz' into t; return next t;
  return next now() + interval '1 hour' + ('2020-01-01 00:00+00'::timestamptz - '2020-01-01 01:00+00'::timestamptz); end$$
create function plain() returns timestamptz language sql as $$select 'now'::timestamptz$$
select t = now(), plain() = now() from fresh() t; do $$begin insert into log values ('now'); end$$
set timezone = 'Asia/Tokyo'
select t = now(), plain() = now() from fresh() t; do $$begin insert into log values ('now'); end$$
begin; declare c cursor for select 1 from log where at > '2000-01-01 00:00+00'; fetch c; set local timezone = 'UTC'; fetch c; commit

-- A statement that changes the time zone has read its literals before.
create function travel() returns int language plpgsql as $$begin set local timezone = 'Asia/Tokyo'; return 1; end$$
set timezone = 'UTC'; select '2020-01-01'::timestamptz, set_config('timezone', 'Asia/Tokyo', true) from generate_series(1, 2)
truncate log; insert into log select '2020-01-01' from generate_series(1, 2) g where travel() <= g; reset timezone; table log
create function days() returns setof timestamptz language sql as $$select '2020-01-01'::timestamptz from generate_series(1, 2) g where travel() <= g$$
refused: select * from days()
refused: do $$begin insert into log select '2020-01-01' from generate_series(1, 2) g where travel() <= g; end$$
do $$begin execute 'insert into log select ''2020-01-01'' from generate_series(1, 2) g where travel() <= g'; end$$; reset timezone; table log
-- A routine's date is not read again in another order.
create function due_date() returns date language plpgsql as $$ begin return '01/02/2020'::date; end $$
select due_date()
set datestyle = 'ISO, DMY'
refused: select due_date()
