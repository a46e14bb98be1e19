-- A whole row is of its table's type. It was taken for a row of any type with as many fields.
create table t (a int, b numeric); insert into t values (1, 2.5); create table u (b int, a int); insert into u values (7, 8); create view v as table t; create view rows_of_t as select t as r from t
create function kind(t) returns text language sql as 'select ''t'' || $1.a'; create function kind(anyelement) returns text language sql immutable as 'select ''any'''
create function shown(u) returns text language sql as 'select $1::text'
create function counted(t[]) returns int language sql as 'select cardinality($1)'; create function counted(u[]) returns int language sql as 'select -1'
select kind(t), kind(t.*), kind(u), kind(v), shown(u) from t, u, v
select kind(r), kind((select t from t)), kind(coalesce(r, r)) from rows_of_t
select kind(x), shown(u) from u left join t x (p, q) on false
select counted(array_agg(t)), counted(array_agg(u)) from t, u
with t as (table u) select shown(t), shown(q) from t, (select 1, 2) q
update t set a = a returning kind(t)
create view kinds as select kind(t) from t; table kinds
select shown(t) from t
select shown(r) from rows_of_t
select t::u from t
select array[t]::u[] from t
select t::t, row(t.a, t.b)::u, t::text::t from t
do $$ declare x u; begin x := (select t from t where false); select * into x from t; assert x.a = 3; end $$
-- A row of no type fits both equally well.
select kind(row(1, 2))
select kind(q) from (select 1, 2) q
-- It is described as that type too.
select t, u, v, q, (select t from t), row(t.a, t.b) from t, u, v, (table t) q
select array_agg(t), array_agg(r) from t, rows_of_t
select t from u left join t on false
update t set a = a returning t
begin; declare c cursor for select t from t; fetch c; commit
prepare p as select t from t; execute p
alter table t add c text default 'c'; execute p
do $$ declare r record; begin execute 'select t from t' into r; assert r.t::text = '(1,2.5,c)'; end $$
select is_nullable, data_type, is_generated, identity_cycle from information_schema.columns where table_name = 'u'
select is_deferrable, initially_deferred, enforced, constraint_type from information_schema.table_constraints where false
select cycle_option, start_value from information_schema.sequences
-- A polymorphic parameter is no better a match than any other.
create function pick(anyelement) returns text language sql immutable as 'select ''any'''; create function pick(text) returns text language sql as 'select ''text'''
create function pick(float8) returns text language sql as 'select ''float8'''; create function pick(timestamp) returns text language sql as 'select ''timestamp'''
select pick('a'::varchar), pick(1), pick(1.5), pick(true), pick('a')
select pick('a'::text), pick(1::float8)
select pick(current_date)
create function upper(anyelement) returns text language sql immutable as 'select ''own'''
select upper('a'::varchar), upper('a'), upper('a'::text), upper(1)
create schema later; create function later.pick(bool) returns text language sql as 'select ''bool'''; set search_path = public, later; select pick(true)
-- Beside a row that has forgotten its table, it still fits one polymorphic type.
create function former(anyelement, anyelement) returns anyelement language sql immutable strict as 'select $1'; create aggregate first(anyelement) (sfunc = former, stype = anyelement)
create function all_u() returns setof u language sql as 'table u'
select first(u)::text, first(former(u, x))::text from u, all_u() x
-- In FROM, a whole row that a function gives has its table's columns.
create table spread (gone int, id int, a numeric(4, 1), s text); alter table spread drop gone; insert into spread values (1, 2, 'x'); create function itself(anyelement) returns anyelement language sql immutable as 'select $1'
select * from unnest(array(select spread from spread))
select e.a, e::text, to_json(e)::text from (select array_agg(spread) g from spread) q, unnest(g) e
select x::text, n from unnest(array(select spread from spread)) with ordinality e (x, y, z, n)
select e.* from spread, itself(spread) e
select e.*, e is null from unnest(array(select b from spread left join spread b on false)) e
refused: create view unspread as select to_json(e)::text j from unnest(array(select spread from spread)) e; table unspread
