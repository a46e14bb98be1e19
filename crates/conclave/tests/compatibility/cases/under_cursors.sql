-- A table cannot be emptied, altered or dropped while a cursor is open on it.
create table t (n int); insert into t values (1), (2); create view v as table t; create table other (n int)
begin; declare c cursor for table v; fetch all c; savepoint s
truncate t
rollback to s; alter table t add m int
rollback to s; create index on t (n)
rollback to s; drop table t cascade
rollback to s; do $$ begin truncate t; end $$
rollback to s; truncate other; alter table t rename n to m; close c; truncate t; rollback

-- Not so if the cursor was rolled back, has failed, or has outlived its transaction.
begin; savepoint s; declare c cursor for table t; rollback to s; truncate t; rollback
begin; declare c cursor for select 1 / (n - 1) from t; savepoint s; fetch c
rollback to s; truncate t; rollback
declare held cursor with hold for table t
alter table t add m int; fetch all held
begin; create temp table brief (n int) on commit drop; declare c cursor for table brief; commit
