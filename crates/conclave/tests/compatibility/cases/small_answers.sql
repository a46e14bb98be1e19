-- Functions over one window break ties alike.
create table entries (id int primary key, day int, kind int, amount int); insert into entries values (1, 1, 3, 100), (2, 1, 2, 20), (3, 1, 1, 3)
select running = amount from (select amount, row_number() over w line, count(*) over (partition by kind), sum(amount) over (w rows unbounded preceding) running from entries window w as (order by day)) s where line = 1

-- An array that names no column may yet change from row to row.
create table t (k int); insert into t values (1), (2), (2), (3)
select k from t group by k having k = any (array[0] || count(*)::int) order by k
select k, k = any (array[0] || generate_series(1, 2)) from t order by 1, 2
select k, k = any (array[0] || (row_number() over (order by k))::int) from t order by 1, 2

-- IN compares as = does.
create table mixed (v varchar(4), c char(4), r real, n numeric, b bigint); insert into mixed values ('a ', 'a', 0.1, 0.1, 1)
select v in (c), v = c, v in (c, 'x'), v in (c, 'x', 'y'), r in (0.1), r = 0.1, r in (0.1, 0.2), r in (n), r in (n, r + 1), r not in (0.1), b in (1.0), b in (null, n) from mixed

-- A parameter has the type of its first use in PostgreSQL's order.
create table due (day date, booked timestamp); insert into due values ('2024-01-02', null)
prepare book as update due set booked = $1 where day = $1
execute book('2024-01-02 10:00')
prepare late as select booked = $1 from due where day = $1
execute late('2024-01-02 10:00')
table due

-- Each field of a compared row is evaluated once.
create sequence s
select (nextval('s'), 1) < (9, 9), currval('s')
select count(*) from t where (nextval('s'), nextval('s'), k) >= (4, 0, 0)
select currval('s'), (1, null) < (2, 0), (1, null) <= (1, 0), (1, 2, 3) > (1, 2, 2), (2, 1) between (1, 5) and (2, 1)

-- Collations in which only ASCII has a case
refused: create table named (name text collate "POSIX")
refused: select lower('É' collate "C")
refused: select 'É' collate "C" ilike 'é'
refused: select lower(name) from (select 'É' collate "C" as name) s
refused: with s as (values ('É' collate "C")) select lower(column1) from s
select * from (select * from (values ('b'), ('a')) v order by lower(column1) collate "C") s
select lower('É') collate "C", 'b' collate "C" > 'a', upper('é')

-- A built-in function comes before a user's with the same parameters, unless the path says otherwise.
create function round(numeric, int) returns numeric language sql as 'select trunc($1, $2)'
create function btrim(varchar) returns text language sql as $$ select 'mine' $$
create function random() returns float8 language sql as 'select 7::float8'
create view rounded as select round(2.345, 2) a, pg_catalog.round(2.345, 2) b, public.round(2.345, 2) c
select round(2.345, 2), pg_catalog.round(2.345, 2), public.round(2.345, 2), trim(' a '::varchar), btrim(' a '::varchar), random() < 1
table rounded
set search_path = public, pg_catalog
select round(2.345, 2), pg_catalog.round(2.345, 2), current_schema(), * from rounded
reset search_path

-- A cursor calls its functions only for the rows that are fetched, and sees no later change.
create table done (id int)
create function settle(int) returns boolean language sql as 'insert into done values ($1) returning true'
begin; declare c cursor for select settle(id) from entries order by id; fetch 1 from c; insert into t values (9); close c; commit
table done
begin; declare c cursor for select id, amount, settle(id) from entries order by id; fetch 1 from c; update entries set amount = 0; fetch 1 from c; delete from entries where id = 3; fetch all from c; rollback
begin; declare c cursor for select id, amount, nextval('s') from entries order by id; update entries set amount = 0; insert into entries values (4); select nextval('s'); fetch 2 from c; rollback
create table long as select g id, 0 n from generate_series(1, 1000) g; alter table long add primary key (id)
begin; declare c cursor for select id, n, random() < 1 from long order by id; fetch 1 from c; update long set n = 1; insert into long values (2000, 1); move 997 in c; fetch all from c; rollback
create function lengthen() returns int language sql as 'insert into long values (3000, 1) returning 1'
begin; declare a cursor for select id from long order by id; declare b cursor for select lengthen(); fetch 1 from a; fetch 1 from b; move all in a; rollback

-- A change in WITH that nothing reads comes after the main statement.
create table keyed (id int primary key, n int); insert into keyed values (1, 0), (2, 0)
with gone as (delete from keyed where id = 1) insert into keyed values (1, 5)
with gone as (delete from keyed where id = 1) insert into keyed values (1, 5) on conflict do nothing
with a as (insert into keyed values (10, nextval('s'))), b as (insert into keyed values (11, nextval('s'))) insert into keyed values (12, nextval('s'))
select * from keyed order by id
refused: with u as (update keyed set n = n + 1 where id = 2) insert into keyed values (2, 0) on conflict (id) do update set n = keyed.n + 10
refused: with u as (update keyed set n = n + 1 where id = 2 returning id) insert into keyed select id, 0 from u on conflict (id) do update set n = keyed.n + 10

-- SET DEFAULT
create table banks (id int primary key); insert into banks values (0), (1), (2), (3)
create table branches (id int primary key, bank int default 0 references banks on delete set default on update set default)
insert into branches values (1, 1), (2, 2), (3, 3)
delete from banks where id = 1
update banks set id = 20 where id = 2
delete from banks where id = 0
alter table branches alter bank set default 7
delete from banks where id = 3
select * from branches order by id

-- $user
create role clerk; grant all on keyed to clerk
create schema clerk; create table clerk.keyed (id int, n int); grant all on clerk.keyed to clerk
create function owners_count() returns bigint language plpgsql security definer as 'begin return (select count(*) from keyed); end'
set role clerk
select count(*), current_schema() from keyed
reset role; grant usage on schema clerk to clerk; set role clerk
insert into keyed values (1, 1)
select count(*), current_schema(), owners_count() from keyed
set search_path = public
select count(*) from keyed
reset search_path; reset role
select count(*), (select count(*) from clerk.keyed) from keyed

-- This leaves a transaction open, and so comes last.
begin; declare c cursor for select settle(id) from entries; fetch 1 from c; truncate entries; fetch 1 from c
