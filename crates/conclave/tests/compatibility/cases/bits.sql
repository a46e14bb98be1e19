select ('x' || left(md5('desk'), 16))::bit(64)::bigint, ('x' || left(md5('desk'), 8))::bit(32)::int, 'xff'::bit(8)::int, 'x1'::bit(64)::bigint
select B'0100', X'1f', get_bit(B'0100'::bit(4), 1), set_bit(B'0100', 3, 1), length(B'010'), octet_length(B'010'), bit '101', '101'::bit, '101'::varbit(2)
select 5::bit(4), (-2)::bit(40), 5::bigint::bit(2), 5::bit, B'101'::text, to_json(B'01'), B'1' || '0', B'1'::varbit || B'0', 'a'::text || B'1'
select B'110' & B'011', B'110' | B'011', B'110' # '011', ~B'110', B'110' << 1, B'110' >> 1, B'110' << -5, B'10' > B'1', B'01' < B'1'::varbit
select B'1' & B'11'
select B'12'
select X'1g'
select get_bit(B'1', 1)
select 1::bit(33)::int
select B'1'::smallint
create table job (id int primary key, states bit(8) default B'11110101', flags bit varying(4) default '10', one bit, many bit(2)[], unique (states))
insert into job (id, one, many) values (1, '1', '{01,10}') returning *
insert into job (id, states) values (2, '101')
insert into job (id, states, flags) values (2, 5::bit(8), '10101')
insert into job (id, states) values (2, 5)
insert into job (id) values (2)
insert into job (id, states) values (2, 5::bit(8)), (3, x'80')
select id, states, get_bit(states, 7) from job where states >= '00000101' order by states
select attname, format_type(atttypid, atttypmod), atttypmod from pg_attribute where attrelid = 'job'::regclass and attnum > 1 order by attnum
select pg_get_expr(adbin, adrelid) from pg_attrdef where adrelid = 'job'::regclass order by adnum
select column_name, data_type, character_maximum_length from information_schema.columns where table_name = 'job' order by 1
alter table job alter states type bit varying; select id, states from job order by 1
do $$ declare mask bit(4) := '0011'; begin mask := mask << 1; assert mask = B'0110'; mask := '1'; end $$
refused: select substring(B'101', 2)
refused: select get_bit('a'::bytea, 1)
