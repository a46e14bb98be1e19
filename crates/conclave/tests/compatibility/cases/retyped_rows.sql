-- No change of a table alters what a stored text makes of its row type.
create table a (x numeric, y int); create table b (n int)
create function one() returns a language sql as 'select 7, 1'
create function many() returns setof a language sql as 'select 7, 1'
create function yes() returns trigger language plpgsql as 'begin return new; end'
begin; create view v as select (row(7, 1)::a).x / 2 > 3 as half
refused: alter table a alter x type int
rollback
begin; create view v as select row(7.5, 1)::a::text
refused: alter table a alter x type int
rollback
begin; create view v as select '(7,1)'::a::text
refused: alter table a alter x type int
rollback
begin; create view v as select '{"(7,1)"}'::a[]::text
refused: alter table a alter x type int
rollback
begin; create view v as select (one()).x / 2 > 3 as half
refused: alter table a alter x type int
rollback
begin; create view v as select x / 2 > 3 as half from many()
refused: alter table a alter x type int
rollback
begin; create view v as select (a).x / 2 > 3 as half from a
refused: alter table a alter x type int
rollback
begin; create view v as select one() as r; create view w as select (r).x / 2 > 3 as half from v
refused: alter table a alter x type int
rollback
begin; alter table b add half numeric default (row(7, 1)::a).x / 2
refused: alter table a alter x type int
rollback
begin; alter table b add half numeric default (one()).x / 2
refused: alter table a alter x type int
rollback
begin; create domain half as numeric default (row(7, 1)::a).x / 2
refused: alter table a alter x type int
rollback
begin; create function f(n numeric default (row(7, 1)::a).x / 2) returns numeric language sql as 'select n'
refused: alter table a alter x type int
rollback
begin; create function f(r a default row(7.5, 1)) returns text language sql as 'select r::text'
refused: alter table a alter x type int
rollback
begin; create trigger g before insert on b for each row when ((row(7, 1)::a).x / 2 > 3) execute function yes()
refused: alter table a alter x type int
rollback
create type c as (x numeric); create function own() returns c language sql as 'select 7'
create view of_type as select (own()).x / 2 > 3 as half
refused: alter type c alter attribute x type int
-- What no text depends on may change.
create view v as select (one()).y, null::a is null as absent
create function shown(r a) returns text language sql as 'select r::text'; create view whole as select shown(a) from a
create trigger g before update on a for each row when (old is distinct from new) execute function yes()
alter table a alter x type int
table v
refused: alter table a rename y to z
alter table a add z int
