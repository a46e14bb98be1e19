-- A loop's functions see what its earlier turns have done, as far as it has not read ahead.
create table accounts (id int primary key, balance int); create table seen (id int, total bigint)
insert into accounts select g, 1 from generate_series(1, 70) g
create function total() returns bigint language plpgsql as 'begin return (select sum(balance) from accounts); end'
create procedure pay_interest() language plpgsql as $$declare r record; n int := 70; begin
  for r in select id, balance, total() from accounts where id <= n order by id loop
    n := 0; update accounts set balance = balance + 1 where id in (r.id, r.id + 1); insert into seen values (r.id, r.total * 100 + r.balance);
  end loop; end$$
create function paying() returns void language plpgsql as 'begin call pay_interest(); end'
call pay_interest()
delete from seen returning *
begin; call pay_interest(); commit
delete from seen returning *
select paying()
delete from seen returning *
do 'begin call pay_interest(); end'
delete from seen returning *

-- One that is left early has not called them for the other rows.
create function book(id int) returns int language sql as 'insert into seen values (id) returning id'
do $$declare n int; begin for n in select book(id) from accounts order by id loop exit when n = 3; end loop; end$$
delete from seen returning *
create sequence numbers
do $$declare n int; begin for n in select nextval('numbers') from accounts where id < 4 loop insert into seen values (n, nextval('numbers')); end loop; end$$
delete from seen returning *

-- With locks, handlers, no rows, and changes of schema.
do $$declare r record; begin for r in select id, total() from accounts where id < 6 order by id for update loop update accounts set balance = 0 where id = r.id + 1; insert into seen values (r.id, r.total); end loop; end$$
delete from seen returning *
do $$declare r record; begin for r in select id, book(id) from accounts where id < 5 order by id loop begin delete from accounts where id = r.id + 1; perform 1 / (r.id % 2); exception when division_by_zero then null; end; end loop; end$$
delete from seen returning *
do $$declare n int := 1; begin for n in select book(id) from accounts where id < 0 loop end loop; insert into seen values (n, found::int); end$$
do $$declare n int; begin for n in select book(id) from accounts where id < 4 order by id loop execute format('create table part%s (a int)', n); end loop; end$$
delete from seen returning *
refused: do $$declare n int; begin for n in select book(id) from accounts loop truncate accounts; end loop; end$$
select * from accounts order by id

-- A large change leaves the trees that a loop reads.
insert into accounts select g, 1 from generate_series(100, 300000) g
do $$declare r record; begin for r in select id, balance, total() from accounts where id in (100, 200) order by id loop update accounts set balance = balance + 1; insert into seen values (r.balance, r.total); end loop; end$$
delete from seen returning *

-- So does one to a table that only a stable function of its query reads; and a loop that is left holds nothing back.
create function balance_of(who int) returns int language plpgsql stable as 'begin return (select balance from accounts where id = who); end'
do $$declare n int; begin for n in select balance_of(g) + 0 * nextval('numbers') from generate_series(100, 101) g loop update accounts set balance = balance + 1; insert into seen values (n); end loop; end$$
create index on accounts (balance)
do $$declare n int; begin for n in select book(id) from accounts order by id loop exit; end loop; update accounts set id = -id; end$$
delete from seen returning *

-- A procedure that is called in a guarded block, or by EXECUTE, reads ahead.
create procedure count_booked() language plpgsql as $$declare n int; begin for n in select book(g) from generate_series(1, 3) g loop insert into seen select 0, count(*) from seen; end loop; end$$
do $$begin call count_booked(); exception when others then null; end$$
delete from seen returning *
do $$begin execute 'call count_booked()'; end$$
delete from seen returning *

-- A row's error comes only once the loop has read so far.
create function reach(last int, bad int) returns int language plpgsql as $$declare r record; n int := 0; begin
  for r in select g, 1 / (bad - g) from generate_series(1, 100) g loop n := r.g; exit when n = last; end loop; return n;
  exception when division_by_zero then return -n; end$$
select reach(2, 5), reach(2, 11), reach(20, 30), reach(60, 61), reach(99, 70)
do $$declare n int; begin for n in select 6 / (3 - g) from generate_series(1, 5) g loop insert into seen values (n); exit when n = 6; end loop; end$$
delete from seen returning *

-- It may lock in one part and call in another.
do $$declare n int; begin for n in select book(id) from (select id from accounts where id > -5 order by id for update) locked loop insert into seen select 0, count(*) from seen; end loop; end$$
do $$declare n int; begin for n in select nextval('numbers') from accounts where id > -5 for update loop insert into seen values (n, nextval('numbers')); end loop; end$$
delete from seen returning *

-- It sees the settings of each turn, and the catalog of its start.
do $$declare n int; begin set app.turn = 0; for n in select current_setting('app.turn')::int + g from generate_series(1, 3) g loop perform set_config('app.turn', n::text, true); insert into seen values (n); end loop; end$$
delete from seen returning *
refused: do $$declare day date; begin for day in select (now() + g * interval '1 hour')::date from generate_series(1, 3) g loop execute 'set local timezone = ''Asia/Tokyo'''; end loop; end$$
do $$declare r record; begin for r in select g, book(g), (select count(*) from pg_class where relname in ('made1', 'made2', 'made' || g)) from generate_series(1, 3) g loop
  execute format('create table made%s ()', r.g); insert into seen select r.count, count(*) from seen; end loop; end$$
delete from seen returning *
create function turn() returns int language sql stable as $$select current_setting('app.turn')::int$$
do $$declare n int; begin set app.turn = 0; for n in select turn() + g from generate_series(1, 3) g loop perform set_config('app.turn', n::text, true); insert into seen values (n); end loop; end$$
delete from seen returning *
do $$declare n int; begin set app.turn = 0; for n in select turn() + 1 from accounts where id > -4 for update loop perform set_config('app.turn', n::text, true); insert into seen values (n); end loop; end$$
delete from seen returning *
