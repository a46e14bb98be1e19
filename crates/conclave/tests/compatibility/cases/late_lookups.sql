set client_min_messages = warning
create table t (id int primary key); insert into t values (1), (2), (3)

-- A kept WITH query goes no further than its readers, where they may stop.
with recursive r(n) as (select 1 union all select n + 1 from r) select (select n from r limit 1), (select n from r offset 3 limit 1)
with recursive r(n) as materialized (select 1 union all select n + 1 from r) select exists (select from r where n = 5)
select * from (with recursive r(n) as materialized (select 1 union all select n + 1 from r) select * from r) x limit 3
with c as materialized (select 6 / (3 - n) from generate_series(1, 3) n) select * from c limit 1

-- A volatile cursor goes on after a change of schema that leaves its tables alone.
create sequence s
begin; declare c cursor for select id, random() < 1 from t order by id; fetch 1 from c; create temp table scratch (n int); insert into t values (4); fetch all from c; rollback
begin; declare c cursor for select id, nextval('s') from t order by id; fetch 1 from c; select setval('s', 100); fetch all from c; rollback

-- A routine with a path of its own may set another.
create schema other; create table other.t (id int); insert into other.t values (7)
create function switches() returns int language plpgsql set search_path = public as 'begin set local search_path = other; return (select max(id) from t); end'
select switches(), (select max(id) from t), switches()

-- With its owner's rights, $user is its owner.
create role teller; create schema teller; grant usage on schema teller to teller; create table teller.t (id int); insert into teller.t values (20); grant all on t, teller.t to teller
create function as_teller() returns int language plpgsql security definer as 'begin return (select max(id) from t); end'; alter function as_teller() owner to teller
create function as_caller() returns int language plpgsql set search_path = "$user", public as 'begin return (select max(id) from t); end'
create function nested() returns int language plpgsql security definer set search_path = public as 'begin return as_caller(); end'; alter function nested() owner to teller
create function next_id() returns int language plpgsql security definer as 'begin insert into t select max(id) + 1 from t; return (select max(id) from t); end'; alter function next_id() owner to teller
select as_teller(), as_caller(), nested(), (select max(id) from t)
insert into teller.t select next_id() * 10 from generate_series(1, 2) returning *
set role teller
select as_teller(), as_caller(), nested()
reset role; set search_path = public
select as_teller(), as_caller(), nested()

-- A stored call keeps the schema that its arguments chose.
set search_path = public, other
create function f(int) returns int language sql as 'select 1'; create function other.f(text) returns int language sql as 'select 2'
create function abs(int) returns int language sql as 'select 3'; create function abs(text) returns int language sql as 'select 4'
create view first_form as select f(1), abs(-5); create view second_form as select f('a'::text), abs('a'::text)
create table filled (a int default f(1), b int default f('a'::text) check (abs(b) > 0), c text)
create function halt() returns trigger language plpgsql as 'begin return null; end'
create trigger halt before insert on filled for each row when (f(new.c) = new.a) execute function halt()
create view both_forms as select f(1), f('a'::text) g
set search_path = public
select * from first_form, second_form
insert into filled (a) values (default), (2) returning *

-- A routine without a path of its own leaves the one that it has set, and $user follows the role in one with.
RESET search_path; CREATE ROLE north; CREATE ROLE south; CREATE SCHEMA north; CREATE SCHEMA south; CREATE TABLE north.side AS SELECT 1 AS n; CREATE TABLE south.side AS SELECT 2 AS n
GRANT USAGE ON SCHEMA north, south TO north, south; GRANT SELECT ON north.side, south.side TO north, south
CREATE FUNCTION turn() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN SET LOCAL search_path = south, "$user"; RETURN (SELECT n FROM side); END $$
CREATE FUNCTION become() RETURNS int LANGUAGE plpgsql SET search_path = "$user" AS $$ BEGIN SET LOCAL ROLE south; RETURN (SELECT n FROM side); END $$
ALTER FUNCTION turn OWNER TO south; GRANT EXECUTE ON FUNCTION turn, become TO north; SET ROLE north
BEGIN; SELECT turn(); SHOW search_path; TABLE side; SET LOCAL search_path = "$user"; TABLE side; COMMIT
BEGIN; SELECT become(); TABLE side; COMMIT; TABLE side
RESET ROLE

-- A stable function reads as of the cursor's start, when a later index was not there. This comes last.
create function total() returns bigint stable language sql as 'select count(*) from filled'
refused: begin; declare c cursor for select total(), random() < 1 from t; fetch 1 from c; create index on filled (a); fetch 1 from c
