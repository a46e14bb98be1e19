-- PostgreSQL stores no cast to the type that its operand has, so none is left after a change of that type.
create table t (n numeric check (n::numeric / 2::numeric > 0), m int check (m::int < 2))
alter table t alter n type int, alter m type numeric
insert into t values (1, 1.5)
insert into t values (1, 2)
create table u (q int check (cast(q as int) < 2 and (q + 1)::int::int < 3 and not(q::int = 2)), v varchar(2) check (v::varchar(2) <> 'ab'), w int8 check (w::int < 2), x int check (x::int between 0 and 1))
create unique index on u ((q::int)); create unique index on u (abs(x::int)) where x::int > 0
alter table u alter q type numeric, alter v type text, alter w type numeric, alter x type numeric
insert into u (q, v) values (1.5, 'abc'), (1.6, 'abd')
insert into u (q) values (1.6)
insert into u (w) values (1.5)
insert into u (x) values (1.2)
insert into u (x) values (0.2), (0.2)
create table s (n numeric(4, 1) check (n::numeric(4, 1) > 0)); alter table s alter n type numeric(6, 3); insert into s values (0.01)
-- Nor is one that an earlier change has brought.
create table r (a numeric, b numeric, check (a / b > 0))
alter table r alter a type int, alter b type int; insert into r values (1, 2); delete from r
alter table r alter a type numeric, alter b type numeric
alter table r alter a type int, alter b type int; insert into r values (1, 2)
-- A subscript or a field stays, on either side of the cast.
create type pair as (a int, b int); create table m (mail varchar(9) check ((string_to_array(mail, '@')::text[])[2] is not null), n int, p pair, l int[], check (n > 0 and (p::pair).a::int > 0 and (cast(l as int[]))[1]::int > 0))
create unique index on m (((string_to_array(mail, '@')::text[])[1])); alter table m alter mail type varchar(20), alter n type int8
insert into m values ('x@a', 1, (1, null), '{1}')
insert into m (mail) values ('x@b')
insert into m (mail) values ('y')
insert into m values ('z@a', 1, (0, 1), '{1}')
insert into m values ('z@a', 1, (1, 1), '{0, 1}')
