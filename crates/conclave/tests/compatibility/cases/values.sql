-- Arrays.
select array[1,2,null], array['a b','','null','x"y\'], '{1.50, NULL}'::numeric(4,1)[], array[]::int[], array[1,2.5]
select array[]
select (array[1,2,3])[2], (array[1,2,3])[9], (array[1,2,3])[2:], (array[1,2,3])[:0], ('{a,b}'::text[])[1:5]
select array[1] || 2, 0 || array[1], array[1] || array[2], null::int[] || 3, array['a'] || 'b'::text, array['a'] || '{c}'
select array_length('{}'::int[], 1), array_length(array[1], 1), cardinality(array[1,2]), array_upper(array[4,5], 1), array_dims(array[1]), array_ndims(array[1])
select array_to_string(array[1,null,3], ','), array_to_string(array[1,null], ',', '*'), string_to_array('a,,b', ',', ''), string_to_array('ab', null), string_to_array('', ',')
select array_position(array['a','b'], 'b'), array_remove(array[1,null,1,2], 1), array_replace(array[1,2], 2, 5), array_append(null, 1), array_cat('{}', array[1])
select array[1,2] @> array[2], array[1] <@ array[1,null], array[null::int] && array[null::int], array[1,2] < array[1,3], array[1] = '{1}'
select 1 = any('{}'::int[]), null::int = any('{}'::int[]), 1 = any(null::int[]), 1 <> all('{2,null}'), 3 > all(array[1,2]), 'ab' like any(array['x','a%'])
select 1 = any(array['1'])
select 'a '::char(2) = any(array['a '])
select * from unnest(array[3,1]) with ordinality as u(x, n) order by n
select * from unnest(array[1,2], array['a']) t(a, b)
select unnest(array[1,2]), generate_subscripts(array[5,6,7], 1)
select u from unnest(array[1,2]) u
select array(select generate_series(3,1,-1) order by 1), array(select 1 where false)
create table tagged (id int primary key, tags varchar(3)[] not null default '{}' check ('no' <> all (tags)), n int[])
insert into tagged values (1, '{a,b}', array[1]), (2, array['c'], null), (3, default, '{}')
insert into tagged values (4, '{long}')
insert into tagged values (4, '{no}')
select id, t from tagged, unnest(tags) t order by 1, 2
select id from tagged where 'c' = any(tags) or id = any('{1}'::bigint[]) order by tags desc
select array_agg(id order by id desc), array_agg(distinct cardinality(tags)), max(n), array_agg(id) filter (where false) from tagged
select id, array(select x from unnest(tags) x order by x desc) from tagged order by 1
select '{1,'::int[]
refused: select array[[1]]
refused: select '{{1}}'::int[]
create index on tagged (tags)
-- Rows.
select row(1, 'a b', null, ''), (1, '"'), row(array[1,2], row(1, 'x y'))
select (1, null) is null, (1, null) is not null, row(null::int) is null, (1, 2) is not null
select t::text from tagged t order by id
-- JSON.
select '{"b": 1.50, "a": [1, 2e2], "aa": "é\u0041\n", "b": null}'::jsonb, ' {"a" : 1} '::json, '"x"'::jsonb, 'true'::jsonb::bool, '1.5'::jsonb::int
select '{a}'::jsonb
select '"\u0000"'::jsonb
select '[1,]'::json
select j->'a', j->>'a', j->'a'->>1, j->'a'->-1, j->'c', j#>'{a,0}', j#>>'{b}', j->>'n' is null from (select '{"a": [1, "x"], "b": "y", "n": null}'::jsonb j) s
select j->'a', j->>'a', j#>>'{a,1}', json_typeof(j), json_array_length(j->'a') from (select '{"a": [1,  "x"]}'::json j) s
select '{"a": [1, 2], "b": {"c": 1}}'::jsonb @> '{"a": [2.0], "b": {}}', '[1]'::jsonb @> '1', '[[1]]'::jsonb @> '[1]', '{"a": 1}'::jsonb <@ '{}'
select '{"a": 1}'::jsonb ? 'a', '["a"]'::jsonb ?| array['b','a'], '{"a": 1}'::jsonb ?& '{a,b}'
select '{"a": 1}'::jsonb || '{"a": 2, "b": 3}', '[1]'::jsonb || '2', '{"a": 1, "b": 2}'::jsonb - 'a', '[1, 2]'::jsonb - 0, '{"a": {"b": 1}}'::jsonb #- '{a,b}'
select jsonb_set('{"a": [1]}', '{a,0}', '2'), jsonb_set('{"a": [1]}', '{a,5}', '2'), jsonb_set('{}', '{a}', '1', false), jsonb_set('{}', '{a,b}', '1'), jsonb_strip_nulls('{"a": null, "b": [null]}')
select jsonb_pretty('{"a": [1, {"b": 2}], "c": {}}')
select to_json(1.5), to_json('a"'::text), to_jsonb(array[1,null]), to_json('2027-01-04 10:00:00+00'::timestamptz), to_json('2027-01-04 10:00:00.5'::timestamp), to_json('2027-01-04'::date), to_json('nan'::float8)
select json_build_object('a', 1, 2, null), jsonb_build_object('a', array['x']), json_build_array(1, 'a', true), jsonb_build_array()
select row_to_json(t), to_jsonb(t) from tagged t order by id
select json_agg(t order by id), jsonb_agg(id order by id), json_object_agg(id, n order by id), jsonb_object_agg(id, tags) from tagged t
select * from jsonb_each('{"a": 1, "b": "x"}')
select * from json_each_text('{"a": 1, "b": "x"}')
select e, e->>'a' from jsonb_array_elements('[{"a": 1}, 2]') e
select jsonb_object_keys('{"b": 1, "a": 2}'), jsonb_array_elements_text('["x"]')
select j from (values ('{"a": 1}'::jsonb), ('[]'), ('null'), ('[1]'), ('true'), ('2'), ('"s"'), ('10'), ('{"b": 0}')) v(j) order by j
select '1.0'::jsonb = '1.00', jsonb_extract_path_text('{"a": {"b": 1}}', 'a', 'b')
create table documents (id int primary key, body jsonb, raw json)
insert into documents values (1, '{"k":  [1]}', '{"k":  [1]}')
select * from documents where body @> '{"k": [1]}'
-- Others.
select 0.1::real, 1e6::real, 123456::real, 0.1::real + 0.2::real, 0.1::real + 1, 0.1::real = 0.1, 0.1::real::numeric, 2.5::real::int, sum(1.5::real), avg(1.5::real)
select 1e39::real
select '10:30'::time, time '23:59:59.1234567', '10:00'::time + interval '15 hours', '10:00'::time - '09:30'::time, date '2027-01-04' + time '01:02:03', '2027-01-04 10:11:12.6'::timestamp::time(0), extract(minute from time '10:30')
select '25:00'::time
select 1::oid, (-1)::oid, '7'::oid = 7, 'abc'::"char", 'x'::name, 'x'::name = 'x'::text, '1 2'::int2vector, ('1 2'::int2vector)[0], pg_typeof(array[1.0])
select get_byte('\x0102', 1), set_byte('\x0102', 0, 255), int8send(1), convert_from(convert_to('é', 'UTF8'), 'UTF8'), quote_nullable(null), 'a' collate "C", 'a' operator(pg_catalog.~) 'a'
