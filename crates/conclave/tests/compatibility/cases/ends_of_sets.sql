-- A routine beside a set is called once more when the set ends.
create table calls (n int); insert into calls values (0); create table kept (a int, b int); create sequence s
create function count_up() returns int language sql as 'update calls set n = n + 1 returning n'
create function draws(n int) returns table (g int, drawn bigint) language sql as $$select g, nextval('s') from generate_series(1, n) g$$
select generate_series(1, 2), count_up()
select count_up() + 1, unnest('{}'::int[])
select g, count_up(), generate_series(1, g), nextval('s'), currval('s') from generate_series(0, 2) g
select unnest('{1,2}'::int[]), unnest('{1}'::int[]), count_up(), 'a'
select draws(2), count_up()
select draws(5), count_up() limit 1
select generate_series(1, 2), count_up() limit 2
select generate_series(1, 2), count_up() offset 1
select * from (select generate_series(1, 3) a, count_up() b) q where a <> 2
select count(*) from (select generate_series(1, 3), count_up()) q
insert into kept select generate_series(1, 2), count_up() returning *
select kept.*, generate_series(1, a), count_up() from kept
begin; declare c cursor for select generate_series(1, 2), count_up(); fetch 2 c; table calls; fetch c; table calls; commit

-- Not so if the set is only a part of its column.
select abs(generate_series(1, 2)), count_up()
select generate_series(1, 2) + count_up()
select (draws(2)).g, count_up()
select n, nextval('s') from calls

-- The same goes for any call that has an effect.
select g, generate_series(1, 2), nextval('s') from generate_series(1, 2) g
select g, generate_series(1, 2), (select count_up() + g) from generate_series(1, 2) g
select g, unnest('{1,2}'::int[])::int, count_up() from generate_series(1, 2) g
select g, unnest('{a,b}'::varchar[])::text, count_up() from generate_series(1, 2) g
insert into kept select generate_series(1, g), nextval('s') from generate_series(1, 3) g returning *

-- Rows are sorted before their sets are made, unless the order needs those.
select g, generate_series(1, g), count_up() from generate_series(0, 3) g order by g desc
select g, generate_series(1, g), count_up() from generate_series(0, 3) g order by -g limit 4
select g, generate_series(1, g), nextval('s') from generate_series(0, 3) g order by g offset 2
select generate_series(1, 2), nextval('s') v from generate_series(1, 2) order by v desc
select abs(generate_series(1, 2)), count_up() v, nextval('s') from generate_series(1, 2) order by v desc
select count(distinct r) from (select generate_series(1, 9), random() r order by r) q
select generate_series(1, 3) n, count_up() order by n desc
select generate_series(1, 2) n, count_up() v, nextval('s') from generate_series(1, 2) order by n desc, v
select distinct generate_series(1, 2) n, count_up() v from generate_series(1, 2) order by v
select n, nextval('s') from calls
