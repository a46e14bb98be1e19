-- A new check, index, generated column, default or view means what its text does in a query, or is refused.
create domain pos as numeric(6, 2) check (value > 0)
create type c as (a int, b int)
create table t (p pos, r real, f float8, n name, a int, b int, x c); insert into t (p, r, f, a) values (1, 1, 1, 1)
create table u as select 1 as id, 2 as a
refused: create table g (p pos, v numeric generated always as ((array[p] || '{1.005}')[2]) stored)
refused: create table g (r real, v float8 generated always as (nullif(r, 0::float8) / 3::real) stored)
refused: create table g (x c, a int, b int, check (row(a, b)::c in (row(1, 2)::c)))
refused: alter table t add check (array[p] <@ '{1.005}')
refused: alter table t add check (array[p] in ('{1.005}', '{2}')) not valid
refused: alter table t add check (array_position(array[p], '1.005') = 1)
refused: alter table t add check (coalesce(array[p], array[1.005]) = array[1.0])
refused: alter table t add check (row(a, b)::c not in (row(1, 2)::c))
refused: alter table t add v float8 generated always as (nullif(r, 0) / 3::real) stored
refused: create index on t ((nullif(r, f) / 3::real))
refused: create unique index on t (a) where array[p] <> '{1.005}'
refused: create domain third as real check (nullif(value, 0) / 3::real > 0)
refused: create view v as select * from unnest(array(select u from u))
refused: create view v as select id from unnest(array(select u from u)) x
refused: create view v as select (select count(a) from unnest(array(select u from u))) from t
refused: create view v as select coalesce(array[p], array[1.005]) from t
refused: alter table t add v numeric[] default coalesce(array[1::pos], array[1.005])
refused: create domain list as numeric[] default coalesce(array[1::pos], array[1.005])
refused: create function f(n numeric[] default coalesce(array[1::pos], array[1.005])) returns int language sql as 'select 1'
alter table t add check (trunc('1') = 1)
alter table t add v numeric default trunc('1')
-- What the hints advise.
alter table t add v1 numeric generated always as ((array[p] || '{1.005}'::numeric[])[2]) stored
alter table t add v2 numeric generated always as ((array[p]::numeric[] || '{1.005}')[2]) stored
alter table t add v3 float8 generated always as (nullif(r, 0::real) / 3::real) stored
alter table t add v4 float8 generated always as (nullif(r::float8, 0) / 3::real) stored
alter table t add v5 numeric generated always as (1 / nullif(p, 0)) stored
alter table t add check (row(a, b) in (row(1, 2))), add check (array[p] <> '{}')
select v1, v2, v3, v4, v5 from t
create view v as select * from unnest(array(select row(id, a)::u from u)); table v
create view w as select nullif(p, 2) as p from t; table w
create table from_w as table w; select domain_name::text from information_schema.columns where table_name in ('w', 'from_w')
-- A change of type must not give a formula such a meaning.
create table h (f float8, g float8, check (nullif(f, g) / 3::real > 0))
refused: alter table h alter f type real
alter table h alter g type real
