-- A select list asks a function in SQL for one row at a time.
create table accounts (id int primary key, balance int); insert into accounts select g, 10 from generate_series(1, 5) g; create sequence s
create function charge(who int) returns int language sql as 'update accounts set balance = balance - 1 where id = who returning id'
create function charge_all() returns setof int language sql as 'select charge(id) from (select id from accounts order by id offset 0) a'
create function draws(n int) returns table (g int, drawn bigint) language sql as $$select g, nextval('s') from generate_series(1, n) g$$
select charge_all() limit 2
select exists (select from (select charge_all() as id) c where id = 1)
do $$declare n int; begin select charge_all() into n; end$$
select draws(5) limit 1
select draws(2), currval('s') from generate_series(1, 2)
select draws(0)
begin; declare c cursor for select charge_all(); fetch c; select sum(balance) from accounts; insert into accounts values (6, 10); fetch all from c; commit
select * from accounts order by id

-- Not so in FROM, nor if the last statement is a change, nor in PL/pgSQL.
select * from charge_all() limit 1
create function raise_all() returns setof int language sql as 'update accounts set balance = balance + 100 returning 1'
create function slow() returns setof bigint language plpgsql as $$begin return query select nextval('s') from accounts; end$$
select raise_all() limit 1; select slow() limit 1; select nextval('s'), sum(balance) from accounts

-- Nor if it returns void: then it does all its work, and gives no rows.
create function settle(who int) returns void language sql as 'update accounts set balance = 0 where id = who'
create function settle_all() returns void language sql as 'select settle(id) from accounts'
create function settle_each() returns setof void language sql as 'select settle(id) from accounts'
create function nap() returns void language sql as 'select pg_sleep(0)'; create function naps() returns void language sql as 'select pg_sleep(0) from accounts'
begin; select settle_all(), nap(), naps(); select sum(balance) from accounts; rollback
begin; select settle_each() limit 1; select sum(balance) from accounts; rollback

-- Within another, with locks, and with its own rights and path only while it runs.
create function twice() returns setof int language sql as 'select charge(6); select charge_all()'
select twice() limit 2; select * from accounts order by id
create function claim() returns setof bigint language sql as $$select nextval('s') from accounts order by id for update$$
select claim() limit 2; select nextval('s')
create role clerk; create function lent() returns setof text language sql security definer set search_path = public as $$select nextval('s') || current_setting('search_path') from accounts$$
set role clerk; select lent(), current_user, current_setting('search_path') limit 2; reset role; select nextval('s')
begin; declare c cursor for select draws(3); fetch c; create or replace function draws(n int) returns table (g int, drawn bigint) language sql as 'select 0, 0'; fetch c; rollback
begin; declare c cursor for select charge_all(); savepoint a; select charge(1); fetch c; rollback to a
refused: fetch c
rollback

-- A loop reads the clock only as it comes to its rows.
create function tick() returns timestamptz language sql as 'select clock_timestamp()'
create function late_turns(by_call bool) returns int language plpgsql as $$declare t timestamptz; first timestamptz; n int := 0; begin
  if by_call then for t in select tick() from generate_series(1, 12) loop
    if first is null then perform pg_sleep(0.01); first := clock_timestamp(); end if; n := n + (t >= first)::int; end loop;
  else for t in select clock_timestamp() from accounts, generate_series(1, 2) for update of accounts loop
    if first is null then perform pg_sleep(0.01); first := clock_timestamp(); end if; n := n + (t >= first)::int; end loop;
  end if; return n; end$$
select late_turns(false), late_turns(true)

-- Its caller may change a setting between two rows. And PostgreSQL puts only a plain expression in place of a call.
create function shown() returns setof text language sql as $$select current_setting('app.turn') from generate_series(1, 3)$$
set app.turn = 'first'; select shown(), set_config('app.turn', 'later', false)
create function lent_nap() returns void language sql security definer as 'select pg_sleep(0)'; select lent_nap()
