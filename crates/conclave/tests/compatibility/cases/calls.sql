-- In SQL, outputs have no numbers.
create function first_out(out total int, tens int, ones int) language sql as 'select $1 * 10 + $2'
create function between_outs(out a int, b int, out d int, c int) language sql as 'select $1, $2'
create procedure called_out(out total int, tens int, ones int) language sql as 'select $1 * 10 + $2'
create function numbered_out(out total int, tens int, ones int) language plpgsql as 'begin total := $2 * 10 + $3; end'
select first_out(1, 2), between_outs(1, 2), numbered_out(1, 2)
call called_out(null, 1, 2)

-- A procedure's outputs have their domains.
create domain amount as numeric(5, 2) check (value > 0)
create procedure quote(given numeric, out fee amount) language sql as 'select given'
call quote(1.2345, null)
call quote(-1, null)

-- A function with several outputs is called only where its value is needed.
create table paid (id int)
create function pay(id int, out ok boolean, out fee amount) language sql as 'insert into paid values (id) returning true, id'
select case when g > 2 then pay(g) end from generate_series(1, 3) g
select coalesce(7, (pay(10)).fee)
select pay(g) from generate_series(21, 23) g order by -g limit 1
select pay(30), generate_series(1, 2) where false
select pay(40) is null, (pay(41)).fee, to_json(pay(42))
select * from paid order by id

-- A user's function competes with the built-in ones of its name.
create schema other
create function round(float8, int) returns numeric language sql as 'select 77'
create function other.lower(varchar) returns text language sql as $$select 'other'$$
select round(1, 2), round(1.5::real, 2), round(1.555, 2), public.round(1.555, 2), pg_catalog.round(1, 2)
select other.lower('A'), lower('A')
create view rounded as select round(1.555, 2) a, round(1, 2) b, round(1.555) c, public.round(1.555, 2) d
create table rounds (a numeric default round(1.555, 2), b numeric default round(1, 2)); insert into rounds default values
select * from rounded, rounds
create function now(unused int default 1) returns int language sql as 'select 1'
select pg_typeof(now()), now(1)
drop function public.now

-- The earlier schema wins, whatever had to be expanded.
create function chosen(a int) returns int language sql as 'select 1'
create function other.chosen(variadic a int[]) returns int language sql as 'select 2'
select chosen(1)
set search_path = other, public
select chosen(1)
reset search_path

-- A result is converted outside the handlers.
create function narrow() returns smallint language plpgsql as $$begin insert into paid values (50); return 100000 + 1; exception when others then return 2; end$$
create function wide(n int) returns bigint language plpgsql as $$begin return 10 / n; exception when others then return null; end$$
select narrow()
select wide(0), wide(2)

-- No handler for all errors hides one of our limits, but one that a routine raises is like any other.
create table keys (k text primary key)
create function depth(n int) returns int language plpgsql as $$begin return case n when 0 then 0 else depth(n - 1) + 1 end; exception when others then return -1000; end$$
limited: do $$begin insert into keys values (repeat('x', 1000)); exception when others then null; end$$
limited: select depth(200)
refused: do $$begin alter table keys add check (keys.k > ''); exception when others then null; end$$
do $$begin raise feature_not_supported; exception when others then null; end$$
do $$begin raise program_limit_exceeded; exception when others then null; end$$

-- A stable function does not see what a volatile one does for it.
create table counter (n int); insert into counter values (1)
create function bump() returns int language sql as 'update counter set n = n + 1 returning n'
create function steady() returns int language plpgsql stable as 'declare b int := bump(); begin return b * 10 + (select n from counter); end'
select steady()

-- Smaller things.
create function single() returns table (a int) language sql as 'select 1'
select single, a from single()
create function is_found() returns boolean language plpgsql as 'declare x int; begin perform 1; select 1 into strict x where false; exception when no_data_found then return found; end'
select is_found()

-- A routine is named by its whole signature, in all the schemas of the path.
create function kept(amount) returns int language sql as 'select 1'; create function other.kept(text) returns int language sql as 'select 2'
drop function if exists kept(numeric)
set search_path = public, other
drop function kept
drop function kept(text)
select kept(1)

-- Values are drawn in PostgreSQL's order.
create table tree (id serial, previous int, a int, b int); insert into tree default values
insert into tree (previous) select currval('tree_id_seq') from generate_series(1, 2)
insert into tree (previous) values (currval('tree_id_seq'))
insert into tree (b, a) select nextval('tree_id_seq'), nextval('tree_id_seq')
update tree set b = nextval('tree_id_seq'), a = nextval('tree_id_seq') where id = 1
select * from tree order by id

-- No row is a null, and in FROM a row of nulls.
create function pair(n int, out a int, out b int) strict language sql as 'select n, n where n > 0'
create function lone(n int) returns int strict language sql as 'select n where n > 0'
select pair(null), pair(0), pair(1), (pair(0)).a, pair(0) is null, to_json(pair(0)), to_json(pair(1)), pair(1) = (1, 1), lone(null), lone(0), lone(1)
select * from pair(null) x, pair(0) y, pair(1) z, lone(null) u, lone(0) v
