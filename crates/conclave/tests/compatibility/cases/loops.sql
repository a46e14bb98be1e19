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
