-- A table keeps its shape and its rows while the commit owes a check for a change of it.
create table p (id int primary key, n int); insert into p values (1, 1), (2, 2); create table c (p int references p initially deferred)
insert into c values (9); truncate c
insert into c values (1); create index on c (p)
insert into c values (1); alter table c add n int
insert into c values (1); drop table c
delete from p where id = 2; alter table p add m int
delete from p where id = 2; truncate p cascade
begin; insert into c values (1); alter table p add m int; create index on p (n); alter table c rename p to q; alter table c rename to d; rollback
begin; delete from p where id = 2; alter table c add n int; create index on c (p); truncate c; rollback
begin; insert into c values (1); set constraints all immediate; truncate c; rollback
begin; savepoint a; insert into c values (1); rollback to a; truncate c; rollback

-- A name in PL/pgSQL means one thing.
do $$declare p int; begin perform p from p; end$$
do $$declare x p; begin select x into x from p x; end$$
do $$declare id int; begin insert into p values (1) on conflict (id) do nothing; end$$
do $$declare p record; begin select 1 as n into p; perform p.* from p; end$$
do $$declare x p; begin perform count(x.*) from p x; end$$
create unique index on p (abs(id)) where n > 0
do $$declare n int; begin insert into p values (1, 1) on conflict (abs(id)) where n > 0 do nothing; end$$
do $$declare p int; begin insert into p values (1, 1) on conflict (abs(id)) where n > 0 do nothing; perform p.* from p; end$$
do $$declare p int := 3; id int; begin insert into p values (p) on conflict on constraint p_pkey do nothing; perform p.n from p; perform from p x, (select p) y; end$$
create function put(id int) returns void language sql as 'insert into p values (id) on conflict (id) do nothing'; select put(3)

-- If a trigger calls a change off, the next row of the join gets its turn.
create function positive() returns trigger language plpgsql as $$begin if new.n > 0 then return new; end if; return null; end$$
create trigger positive before update on p for each row execute function positive()
update p set n = v.n from (values (1, -1), (1, 10), (2, 20), (2, -2), (3, -3), (3, -4)) v(id, n) where p.id = v.id
with done as (update p set n = p.n * v.n from (values (-1), (2), (2), (-1)) v(n) returning p.*) select * from done order by id
with done as (update p set n = p.n * v.n from (values (-1), (2), (2), (-1)) v(n) returning 1) select * from done limit 1
select * from p order by id

-- A cursor that has failed keeps its name.
begin; declare k cursor for select 1 / (2 - g) from generate_series(1, 3) g; savepoint a; fetch k; fetch k
rollback to a; fetch k
rollback to a; declare k cursor for select 1
rollback to a; commit; fetch k
-- Unless it says which are inputs, a list of types may have a procedure's outputs too.
create procedure twin(out a int, b int) language sql as 'select 1'; create procedure twin(a int, b int) language sql as 'select 1'
drop procedure twin(int, int)
drop procedure if exists twin(int, int)
drop procedure twin(in int, int)
drop routine twin(a int, b int)
drop procedure twin(int)
create table filled (n int) with (fillfactor = 2)
create table filled (n int) with (fillfactor = '70'); create index on filled (n) with (fillfactor = 100)
create index on filled (n) with (fillfactor = 101)
alter table filled set (fillfactor)
alter table filled reset (fillfactor = 12)
refused: reindex (tablespace nowhere) table filled
select has_sequence_privilege('filled', 'select')
select to_regrole('a.b')
select 'a.b'::regnamespace
create role lister; set role lister; select sequence_name from information_schema.sequences; reset role
