create table accounts (id int primary key, holder text not null, branch text)
create table entries (account int, number int, amount numeric(10,2), booked timestamptz, primary key (account, number))
insert into accounts values (1, 'Ann', 'north'), (2, 'Bob', 'north'), (3, 'Cy', 'south'), (4, 'Di', null)
insert into entries select a, n, (a * 37 + n * 101) % 50 - 20.25, timestamptz '2024-01-30' + n * interval '19 hours' from generate_series(1, 3) a, generate_series(1, 5) n

-- Joins and subqueries
select holder, count(e.number), sum(amount), round(avg(amount), 1) from accounts a left join entries e on e.account = a.id group by a.id order by 1
select * from accounts a join (select account as id, max(amount) from entries group by 1) m using (id) order by id
select id, count(*) from accounts full join (select account + 2 id from entries) e using (id) group by id order by 1
select id from accounts full join (select 9 id) e using (id) group by holder
select * from accounts natural full join (values (4, 'x'), (5, 'y')) v (id, tag) order by id
select a.*, l.* from accounts a, lateral (select amount from entries where account = a.id order by number desc limit 2) l order by 1, 4
select id from accounts a left join lateral generate_series(2, id) g on true order by 1
select holder from accounts where id not in (select account from entries)
select holder from accounts a where (id, 1) in (select account, number from entries)
select (select amount from entries where account = id) from accounts
select (select 1, 2)
select id from accounts a, accounts b
select 1 from accounts, accounts
select accounts.id from accounts a
select * from accounts a, (select a.id) s
select * from accounts join entries using (nothing)
select * from (select 1) s (a, b)

-- One row's partners are in no order
select amount from accounts join entries on account = id where id = 1 order by amount
select amount from accounts left join entries on account = id where id = 2 order by amount desc limit 2
select number % 2, count(*) from accounts join entries on account = id where id = 1 group by 1
select max(amount) from accounts join entries on account = id where id = 1
select row_number() over () r from accounts, entries where id = 1 order by r desc limit 1

-- Grouping
select branch, string_agg(holder, ', ' order by holder desc), count(*) filter (where id > 1) from accounts group by branch order by branch nulls first
select date_trunc('day', booked) as day, sum(amount) from entries group by day having sum(amount) > 0 order by day
select account % 2 + 1, sum(amount) from entries group by account % 2 order by sum(amount)
select count(*), sum(amount), min(booked), variance(amount) from entries where false
select stddev(amount), var_pop(number), sum(distinct number), sum(number::int8), avg(number) from entries
select 1 from entries having count(*) > 1
select holder, count(*) from accounts group by branch
select 1 from accounts where count(*) > 1
select sum(count(*)) from accounts
select count(*) from accounts group by count(*)
select distinct branch from accounts order by 1
select distinct branch from accounts order by id
select distinct on (account) account, amount from entries order by account, amount desc, number
select distinct on (account) account from entries order by amount
select id as holder, holder as id from accounts order by id desc
select -id as id from accounts order by id + 0

-- Windows
select account, number, sum(amount) over (partition by account order by number) from entries order by 1, 2
select number, row_number() over w, lag(amount) over w, lead(amount, 2, 0) over w, first_value(amount) over w, last_value(amount) over w from entries where account = 1 window w as (order by number) order by 1
select number, avg(amount) over (order by number rows between 1 preceding and 1 following), count(*) over (order by number rows between 2 following and 3 following) from entries where account = 2 order by 1
select account, sum(sum(amount)) over (order by account), rank() over (order by sum(amount)) from entries group by account order by 1
refused: select id, ntile(3) over (order by id) from accounts order by 1
select row_number() from accounts
select 1 from accounts where rank() over () = 1
refused: select lower(holder) over () from accounts
select rank() over nothing from accounts

-- WITH, set operations and views
with totals as (select account, sum(amount) as total from entries group by 1), best as (select max(total) from totals) select account from totals, best where total = max
with recursive r (n) as (select 1 union select (n + id) % 7 from accounts join r on id < 3) select n from r order by n
with recursive r as (select 1 n, 'a' path union all select n + 1, path || holder from r left join accounts on id = n) select * from r limit 6
with recursive r as (select id, 0 depth from accounts union all select account, depth + 1 from entries e, r where e.number = r.id and depth < 2 and exists (select from accounts where id = depth + 1)) select id, depth, count(*) from r where id > 1 group by 1, 2 order by 1, 2
with recursive plain as (select 2 step), r (n) as (select 0 union all select n + step from r, plain where n < 5) select * from r a join r b on a.n = b.n + 2 order by 1
select id, (with recursive r (n) as (select id union all select n - 1 from r where n > 1) select sum(n) from r) from accounts order by 1
with recursive r (n) as (select 1 union all select n + 0.5 from r where n < 2) select * from r
refused: with recursive accounts (id) as (select 1 union all select max(id) from accounts) select * from accounts
refused: with recursive a as (select * from accounts), accounts as (select 1) select * from a
with recursive up (n) as (select 1 union all select n + 1 from up where n < 5) select sum(n) from up
with accounts as (select id from accounts where id = 1) select * from accounts
with w as (select 1), w as (select 2) select 1
select id from accounts union select amount from entries where number = 1 order by 1
select null union select 1 order by 1
select 'a' union select 'b' order by 1
select id from accounts union select holder from accounts
create view balances (who, total) as select holder, sum(amount) from accounts join entries on account = id group by holder
create view everything as select * from accounts
alter table accounts add extra int
select * from balances where total > 0 order by who; select * from everything order by id
create or replace view balances as select 1
drop table entries
alter table entries drop column amount
drop table balances
drop view balances, everything; drop table entries
select * from accounts where id = 1 for update; select id from accounts order by id limit 1 for share
select count(*) from accounts for update
select * from generate_series(10, 1, -4); select * from generate_series(timestamp '2020-01-31', '2020-04-01', '1 month')
select * from generate_series(1, 2, 0)
select generate_series(1, 3)
