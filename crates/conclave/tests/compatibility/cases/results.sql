-- PL/pgSQL converts no field of a row that it returns. A single value, and any result of SQL, is converted.
create domain pos as numeric(6, 2) check (value > 0)
create table t (id int, amount numeric(6, 2)); insert into t values (1, 1.5)
create table wide (id int, amount numeric); insert into wide values (1, 1.005)
create table twin (k int, v numeric(6, 2)); insert into twin values (1, 2.5)
create table d (p pos, s varchar(3)); insert into d values (1, 'a')
create type floats as (r real, f float8)
create function pair(out a numeric, out b bigint) language sql as 'select 1234567.89, 9007199254740993'
begin; create function f() returns setof real language plpgsql as $$ begin return query select 1234567.89::numeric; end $$; select * from f()
rollback
begin; create function f() returns table (f float8) language plpgsql as $$ begin return query select 9007199254740993; end $$; select * from f()
rollback
begin; create function f() returns table (n bigint) language plpgsql as $$ begin return query select 1; end $$; select * from f()
rollback
begin; create function f() returns table (n numeric(6, 2)) language plpgsql as $$ begin return query select 1.005; end $$; select * from f()
rollback
begin; create function f() returns setof text language plpgsql as $$ begin return query select s from d; end $$; select * from f()
rollback
begin; create function f() returns setof varchar language plpgsql as $$ begin return query select s from d; end $$; select * from f()
rollback
begin; create function f() returns setof text language plpgsql as $$ begin return query select 1; end $$; select * from f()
rollback
begin; create function f() returns setof int language plpgsql as $$ begin return query select '1'; end $$; select * from f()
rollback
begin; create function f() returns setof timestamptz language plpgsql as $$ begin return query select date '2020-01-01'; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return query table wide; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return query table twin; end $$; select * from f()
rollback
begin; create function f() returns setof wide language plpgsql as $$ begin return query table t; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return query select t from t; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return query update t set id = 2 returning *; end $$; select * from f()
rollback
begin; create function f() returns table (n int, r t) language plpgsql as $$ begin return query select 1, t from t; end $$; select * from f()
rollback
begin; create function f() returns table (n int, r t) language plpgsql as $$ begin return query select 1, wide from wide; end $$; select * from f()
rollback
begin; create function f() returns table (n int, r t) language plpgsql as $$ begin return query select 1, row(1, 1.005); end $$; select * from f()
rollback
begin; create function f() returns table (n int, r t[]) language plpgsql as $$ begin return query select 1, array_agg(t) from t; end $$; select * from f()
rollback
begin; create function f() returns setof pos language plpgsql as $$ begin return query select p from d; end $$; select * from f()
rollback
begin; create function f() returns setof pos language plpgsql as $$ begin return query select 1.005; end $$; select * from f()
rollback
begin; create function f() returns setof numeric language plpgsql as $$ begin return query select p from d; end $$; select * from f()
rollback
begin; create function f() returns setof d language plpgsql as $$ begin return query table d; end $$; select * from f()
rollback
begin; create function f() returns setof real[] language plpgsql as $$ begin return query select array[1234567.89]; end $$; select * from f()
rollback
begin; create function f() returns setof floats language plpgsql as $$ begin return query select * from pair(); end $$; select * from f()
rollback
begin; create function f() returns setof real language plpgsql as $$ begin return query execute 'select 1234567.89'; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return query execute 'table wide'; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return query execute 'table twin'; end $$; select * from f()
rollback
begin; create function f() returns table (n int, r t) language plpgsql as $$ begin return query execute 'select 1, t from t'; end $$; select * from f()
rollback
begin; create function f() returns setof real language plpgsql as $$ begin return query select 1.5 where false; end $$; select * from f()
rollback
begin; create function f() returns setof real language plpgsql as $$ begin return query select 1.5; exception when datatype_mismatch then return next 2; end $$; select * from f()
rollback
begin; create function f() returns setof real language plpgsql as $$ begin return next 1234567.89; end $$; select * from f()
rollback
begin; create function f() returns real language plpgsql as $$ begin return 1234567.89; end $$; select * from f()
rollback
begin; create function f() returns floats language plpgsql as $$ begin return row(1234567.89, 9007199254740993); end $$; select * from f()
rollback
begin; create function f() returns floats language plpgsql as $$ begin return row(1.5::real, 2::float8); end $$; select * from f()
rollback
begin; create function f() returns floats language plpgsql as $$ begin return row(1234567.89, 1)::floats; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return row(1, 1.005); end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return row(1); end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return null; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return null::wide; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return '(1,1.005)'; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ declare r record; begin select * into r from wide; return r; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ declare r record; begin select * into r from twin; return r; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ declare r record; begin execute 'table wide' into r; return r; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ declare r record; begin execute 'table twin' into r; return r; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ declare r wide; begin select * into r from wide; return r; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ declare r twin; begin select * into r from twin; return r; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return (select t from t); end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return (select wide from wide); end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return case when true then row(1, 1.005) end; end $$; select * from f()
rollback
begin; create function f() returns d language plpgsql as $$ declare r record; begin select * into r from d; return r; end $$; select * from f()
rollback
begin; create function f() returns setof floats language plpgsql as $$ begin return next row(1234567.89, 9007199254740993); end $$; select * from f()
rollback
begin; create function f() returns setof floats language plpgsql as $$ begin return next row(1.5::real, 2::float8); end $$; select * from f()
rollback
begin; create function f() returns setof floats language plpgsql as $$ begin return next row(1234567.89, 1)::floats; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return next row(1, 1.005); end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return next row(1); end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return next null; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return next null::wide; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return next '(1,1.005)'; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ declare r record; begin select * into r from wide; return next r; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ declare r record; begin select * into r from twin; return next r; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ declare r record; begin execute 'table wide' into r; return next r; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ declare r record; begin execute 'table twin' into r; return next r; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ declare r wide; begin select * into r from wide; return next r; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ declare r twin; begin select * into r from twin; return next r; end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return next (select t from t); end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return next (select wide from wide); end $$; select * from f()
rollback
begin; create function f() returns setof t language plpgsql as $$ begin return next case when true then row(1, 1.005) end; end $$; select * from f()
rollback
begin; create function f() returns setof d language plpgsql as $$ declare r record; begin select * into r from d; return next r; end $$; select * from f()
rollback
begin; create function f() returns t language plpgsql as $$ begin return row(1, 1.005); exception when others then return null; end $$; select * from f()
rollback
begin; create function f() returns trigger language plpgsql as $$ declare r record; begin return row(2, 1.005); end $$; create trigger g before insert on t for each row execute function f(); insert into t values (5, 5) returning *
rollback
begin; create function f() returns trigger language plpgsql as $$ declare r record; begin select * into r from wide; return r; end $$; create trigger g before insert on t for each row execute function f(); insert into t values (5, 5) returning *
rollback
begin; create function f() returns trigger language plpgsql as $$ declare r record; begin select * into r from twin; return r; end $$; create trigger g before insert on t for each row execute function f(); insert into t values (5, 5) returning *
rollback
begin; create function f() returns setof floats language sql as 'select 1234567.89, 9007199254740993'; select * from f()
rollback
begin; create function f() returns t language sql as 'table wide'; select * from f()
rollback
create function unknown_fields() returns t language plpgsql as 'begin return (array[row(1, 1.005)])[1]; end'
refused: select * from unknown_fields()
create function two_kinds() returns t language plpgsql as 'begin return case when true then row(1, 1::numeric(6, 2)) else row(1, 1.005) end; end'
refused: select * from two_kinds()
-- A value keeps its domain through these, and a function's whole row its type.
create function same(anyelement) returns anyelement language sql as 'select $1'; create function all_t() returns setof t language sql as 'table t'
create function kept() returns table (a pos, b pos, c pos, e pos, g pos) language plpgsql as 'begin return query select lag(p) over (), first_value(p) over (), (array[p])[1], same(p), u from d, unnest(array[p]) u; end'
select * from kept()
create function named() returns table (a t, b t) language plpgsql as 'begin return query select f, u from all_t() f, unnest(array(select t from t)) u; end'
select a::text, b::text from named()
-- Where it may have been lost, no handler catches an error that PostgreSQL does not have.
create function given(x pos) returns setof pos language plpgsql as $$ begin return query execute 'select $1' using x; exception when others then return; end $$
refused: select given(1)
create function held() returns table (n int, w t) language plpgsql as 'declare r record; begin select t into r from t; return query select 1, r.t; exception when others then return; end'
refused: select n from held()
create function lagged() returns setof d language plpgsql as 'declare r record; begin select lag(p) over (), s into r from d; return next r; exception when others then return; end'
refused: select * from lagged()
create function undeclared() returns setof record language plpgsql as 'begin return query table t; exception when others then return; end'
refused: select * from undeclared() as u (id int, amount numeric(6, 2))
-- A literal has lost no type.
create function spelt() returns setof pos language plpgsql as 'begin return query select 1.005; exception when datatype_mismatch then return next 7; end'
select * from spelt()
