-- NULLIF keeps the type of its first argument if an operator takes that as it is.
select nullif(0.1::real, 0.1), nullif(0.1::real, 1), nullif(0.1::real, 0.2::float8)
select nullif(0.1::float8, 0.2::real), nullif(1, 0.1::real), nullif(1.1, 0.1::real)
select nullif('a'::name, 'b'::text), nullif('a'::name, 'b')
-- A string beside a domain's value is of that domain if the two share a polymorphic type.
create domain m as numeric(6,2); create domain s as varchar(2) ; create domain pos as int check (value > 0); create table t (id int, a m, b s, p pos); insert into t values (1, 1.23, 'ab', 1)
select lag(a, 1, '1.234') over ()::text from t
select lag(a, 1, 1.234) over ()::text from t
select lag(b, 1, 'abc') over ()::text from t
select lag(p, 1, '0') over ()::text from t
select array_position(array[a], '1.234') from t
select array_append(array[a], '1.234')::text from t
select (array_agg(a) || '{1.234}')::text from t
select array[a] = '{1.234}', array[a] @> '{1.234}' from t
select coalesce(null::m, '1.234'), greatest(a, '1.234'), a in ('1.234', '2'), nullif(a, '1.234') from t
create function second(anyelement, anyelement) returns anyelement language sql immutable as 'select $2'
select second(a, '1.234')::text from t
do $$ declare c text := '22012'; begin raise using errcode = c; exception when others then assert sqlerrm = '22012', sqlerrm; end $$
select array_to_string(array[b, b], 'long'), array[a]::numeric(9, 3)[] = '{1.234}', a = any ('{1.234}'), array(select a from t) @> '{1.234}' from t
-- ON CONFLICT finds an index whose formula has kept an earlier meaning.
create type couple as (a int, b int); create table u (r real, n name, c couple, a int); create unique index on u (nullif(r, 0::real)); create unique index on u (a) where nullif(n::text, '') is not null
create unique index on u ((a + 1)) where row(a, a) in (row(1, 1)); insert into u values (3, 'n', null, 1)
insert into u (r) values (3) on conflict ((nullif(r, 0::real))) do nothing
insert into u (n, a) values ('m', 1) on conflict (a) where nullif(n::text, '') is not null do nothing
insert into u (a) values (1) on conflict ((a + 1)) where row(a, a) in (row(1, 1)) do nothing
create table dated (id int, d date, s text); create unique index on dated (id, coalesce(d, '9999-12-31')); create unique index on dated (id) where d > '2020-01-01' and s = any ('{a,b}'); insert into dated values (1, '2021-01-01', 'a')
insert into dated values (1, '2021-01-01') on conflict (id, coalesce(d, '9999-12-31')) do nothing
insert into dated values (1, '2021-01-02', 'b') on conflict (id) where d > '2020-01-01' and s = any ('{a,b}') do nothing
insert into dated values (1, '2021-01-01') on conflict (id, coalesce(d, '9999-12-30')) do nothing
