select to_jsonb(12::oid), to_json(12::oid), to_json(null::oid), to_json(array[1, null]::oid[]), array_to_json('{3}'::oid[]), to_json('1 2'::oidvector)
select json_build_object('a', 1::oid, 2::oid, 3), jsonb_build_object('a', 1::oid), json_build_array(1::oid, 1), jsonb_build_array(row(1::oid, 1))
create type tagged as (id oid, n int); create domain object as oid
create table files (id int primary key, body oid, parts oid[], tag tagged, own object)
insert into files values (1, 9, '{1}', (2, 3), 4), (2, 10, null, null, null), (3, 9, '{}', (null, 1), 5)
select to_json(f), to_jsonb(f), row_to_json(f), to_json(f.tag), to_json(own), to_json(row(f, array[f.body], array[row(body, id)])) from files f order by id
select json_agg(body order by id), jsonb_agg(distinct body), json_agg(distinct body order by body desc), json_agg(f order by id), jsonb_object_agg(id, body), json_object_agg(body, id order by id) from files f
select json_agg(body) over (order by id), to_json(body) from files order by id
select to_json(body), count(*) from files group by body order by body
select to_jsonb(body), count(*) from files group by to_jsonb(body) order by 1
select to_json(q), to_json(q.r) from (select id, row(body, id) as r from files) q order by id
with each as materialized (select array_agg(row(body) order by id) as rows from files) select to_json(rows), to_json(rows[1]) from each
select to_json(r) from (select row(1::oid) union all select row(2::oid)) q (r)
select to_json((select row(body) from files where id = 1))
select to_jsonb(n) -> 'oid' from pg_namespace n where nspname = 'pg_catalog'
select row(body, id), row(body) = row(9::oid) from files order by 1
refused: select to_json(r) from (select row(1::oid) union all select row(1, 2)) q (r)
-- Rows without a type pass through routines.
create function made() returns record language plpgsql as 'begin return (1::oid, 2); end'
create function shown(r record) returns json language plpgsql as 'begin return to_json(r); end'
create function both_of(out a oid, out b int) language sql as 'select 1::oid, 2'
select to_json(made()), made(), shown((1::oid, 2)), shown(f), to_json(both_of()) from files f order by id
select *, a = 1::oid, a::bigint + 1 from made() as x (a oid, b int)
insert into files (id, body) select 4, a from made() as x (a oid, b int); select body, body = 1 from files where id = 4
create function pairs() returns setof tagged language plpgsql as 'begin return next (1::oid, 2); return query select 3::oid, 4; end'
select *, to_json(p) from pairs() p
create function held() returns setof text language plpgsql as $$
declare r record; f files; o oid := 7;
begin
  select * into r from files where id = 1; return next to_json(r); f := r; return next to_jsonb(f); return next to_json(o);
  select row(body, id) as inner_row into r from files where id = 1; return next to_json(r);
  select x as whole into r from files x where id = 1; return next to_json(r); return next r::text;
  execute 'select row(1::oid) as inner_row' into r; return next to_json(r);
  r := row(o, 1); return next to_json(r);
end $$
select held()
create table history (new jsonb); create function keep() returns trigger language plpgsql as 'begin insert into history values (to_jsonb(new)); return new; end'
create trigger keep after update on files for each row execute function keep(); update files set body = 11 where id = 1; table history
-- Stored text would show a number, as it did before release 0.6.
refused: create view listed as select to_json(body) from files
refused: create view listed as select json_agg(f) from files f
refused: alter table files add check (to_jsonb(body) <> '1')
refused: alter table files add shown jsonb default to_jsonb(1::oid)
refused: create trigger odd after update on files for each row when (to_jsonb(new) <> to_jsonb(old)) execute function keep()
create view listed as select to_json(body::text) as string, to_json(body::bigint) as number, body from files where id = 1; select *, to_json(body) from listed
