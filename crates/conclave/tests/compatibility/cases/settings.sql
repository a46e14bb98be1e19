-- A null value resets a parameter.
set app.payer = 'ann'; set timezone = 'Asia/Tokyo'
select set_config('app.payer', null, false), set_config('app.payee', 'bob', null)
select current_setting('app.payer'), current_setting('app.payee')
select set_config(null, 'a', false)
do $$begin reset app.payee; end$$
select current_setting('app.payee')

-- The name of an application's parameter stays known.
begin; set local app.a = 1; commit
begin; set app.b = 1; rollback
begin; savepoint s; set app.c = 1; rollback to s; show app.c; commit
set app.d = 1; select 1 / 0
do $$begin set app.e = 1; raise 'no'; exception when others then null; end$$
set app.f = 1; reset all; show app.f
set app.g = 1
select 1; discard all
discard all
select name, current_setting('app.' || name, true) from unnest('{a,b,c,d,e,f,g,h}'::text[]) name order by name

-- A prepared statement's literals keep their time zone until a change of schema.
create table days (start timestamptz); set timezone = 'UTC'
prepare add_day(timestamptz) as insert into days values ('2020-01-01'), ($1), ('2020-01-03'::date)
set timezone = 'Asia/Tokyo'
execute add_day('2020-01-02')
delete from days returning start
alter table days add note text
execute add_day('2020-01-02')
set timezone = 'Europe/Paris'
execute add_day('2020-01-02')
delete from days returning start

-- A cursor's literals are not read again in another zone.
begin
refused: declare c cursor for select '2020-01-01'::timestamptz; set timezone = 'UTC'; fetch c
rollback
refused: do $$declare r record; begin for r in select '2020-01-01'::timestamptz from generate_series(1, 2) loop set timezone = 'UTC'; end loop; end$$
-- A notice goes by the level of its moment, not by the one that its request leaves.
reset all
set client_min_messages = warning; do $$ begin raise notice 'hidden'; end $$; reset client_min_messages
do $$ begin raise notice 'shown'; end $$; set local client_min_messages = error; do $$ begin raise warning 'hidden'; end $$
