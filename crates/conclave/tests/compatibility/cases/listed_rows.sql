-- `(a, b) IN (subquery)` gives a scan its keys.
create table t (a int, b bigint, c text, v int default 0, primary key (a, b, c)); insert into t select a, b, c from generate_series(1, 4) a, generate_series(1, 4) b, unnest(array['x', 'y']) c
create table p (a smallint, b int, c varchar); insert into p values (1, 2, 'x'), (1, 2, 'x'), (1, 2, 'y'), (2, 1, 'y'), (3, null, 'x'), (null, 3, 'x'), (4, 4, null), (9, 9, 'z'), (3, 1, 'x')
select * from t where (a, b, c) in (table p) order by a, b, c
select * from t where (c, a, b) in (select c, a, b from p) order by a desc, b desc, c desc limit 3
select * from t where (b, a) in (select a, b from p) order by a, b, c
select * from t where (a, c) in (select a, c from p) and b = 2 order by a, b, c
select * from t where (a, c) in (select a, c from p) order by a, b, c
select * from t where (a, b) in (select a, b from p) and b = 1 and c > 'x' order by a, b, c
select * from t where (a, b) in (select a, b from p) and a = 1 order by a, b, c
select * from t where (a, a) in (select a, b from p) order by a, b, c
select * from t where (a, b, a) in (select a, b, b from p) order by a, b, c
select * from t where (a, 2) in (select a, b from p) order by a, b, c
select * from t where (a, v + 1) in (select a, b from p) order by a, b, c
select * from t where (a, b) in (select a, b + 0.5 from p union all select 2, 2.0) order by a, b, c
select * from t where (a, b) in (select a, b from p) and (a, c) in (select b, c from p) order by a, b, c
select * from t where (a, b) in (select a, b from p where false)
select count(*) from t where (a, b) not in (select a, b from p where a + b > 0)
select * from t where (a, b) in (select a, b from p where p.c = t.c) order by a, b, c
update t set v = v + 1 where (a, b) in (select a, b from p)
update t set a = a + 10 where (a, b, c) in (select a, b, c from t where v > 0 order by a, b, c limit 3 for update skip locked)
-- The subquery runs once, even if the condition is checked again.
create sequence s
update t set v = v + 5 where (a, c) in (select nextval('s'), 'x' from generate_series(1, 2))
select nextval('s')
create index on t (v, c); create index on t (lower(c), b)
update t set v = v + 1 where (c, v) in (select c, 5 from p)
update t set v = v + 1 where (lower(c), b) in (select c, b from p)
delete from t where (a, b, c) in (select a, b, c from t order by a desc, b, c limit 5)
create function purge(n int) returns bigint language plpgsql as $$ declare done bigint; begin delete from t where (a, b) in (select a, b from t order by a, b limit n); get diagnostics done = row_count; return done; end $$
select purge(n) from generate_series(1, 3) n
select * from t order by a, b, c
