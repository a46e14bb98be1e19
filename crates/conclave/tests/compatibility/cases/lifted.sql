-- A string is read anew for each comparison that it is part of. As a parameter it had the type of the first.
create table q (id int primary key, d date, t timestamp, z timestamptz, n numeric, r real, c char(3), s text); insert into q values (1, '2024-03-28', '2024-03-28 12:00', '2024-03-28 12:00Z', 0.1, 5, 'x', 'a ')
select count(*) from q where id = 1 and '2024-03-28 15:00' between d and t
select count(*) from q where id = 1 and '2024-03-28 15:00' not between symmetric d and t
select count(*) from q where id = 1 and '2024-03-28 15:00+05' between t - interval '1 day' and z
select '2024-03-28 12:00' in (d - 1, t), '0.1' in (r, n), 'a ' in (c, s) from q
select '2024-03-28 12:00' in (date '2020-01-01', date '2020-01-02', t) from q
select ('2024-03-28 12:00', 1) in ((d, 2), (t, 1)) from q
select ('2024-03-28 15:00', 1) between (d, 1) and (t, 1) from q
select '2024-03-28' between d and d + 1, '1' in (id, id + 1::bigint), nullif('2024-03-28 12:00', d) from q
update q set n = 0 where id = 1 and '2024-03-28 15:00' between d and t
-- A parameter does have one type.
prepare one as select $1 between d and t from q; execute one('2024-03-28 15:00')
prepare two as select $1 in (d, t) from q
prepare two as insert into q (id, d, t) values (2, $1, $1)
prepare three as insert into q (id, d, t) values (2, $1, $1::timestamp)
prepare four as update q set r = $1, n = $1
prepare five as update q set t = $1, d = $1::timestamp where id = $2 returning d, t; execute five('2024-03-28 12:00', 1)
