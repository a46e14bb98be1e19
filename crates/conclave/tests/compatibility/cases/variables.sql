-- A row variable takes a column for each of its fields, even a lone one that is a row.
create type amount as (value numeric(8,2), currency char(3)); create type pair as (one text, other text)
create table priced (price amount); insert into priced values ((1, 'a')); create table seen (what text)
do $$declare r priced; begin select * into r from priced; insert into seen values (r); for r in select * from priced loop insert into seen values (r); end loop; end$$
do $$declare p pair; q pair := (1, 2); begin select q into p; insert into seen values (p); execute 'select $1' into p using q; insert into seen values (p); end$$
do $$declare r priced; begin select priced into r from priced; end$$
delete from seen returning *
create function prices() returns setof priced language plpgsql as $$begin return query select * from priced; return query execute 'table priced'; end$$
create function first_price() returns priced language sql as 'select * from priced'; create function whole_price() returns priced language sql as 'select priced from priced'
select prices(), first_price(), whole_price()
create procedure doubled(inout a amount) language plpgsql as 'begin a.value := a.value * 2; end'
do $$declare a amount := (1, 'a'); begin call doubled(a); insert into seen values (a); end$$

-- FOREACH gives each element whole, and a record is assigned field by field.
do $$declare r record; a amount; begin foreach r in array array[(1, 'a')::amount] loop insert into seen values (r), (r.value); end loop; foreach a in array array[(2, 'b')::amount] loop insert into seen values (a); end loop; end$$
do $$declare r record; begin foreach r in array array[1] loop end loop; end$$
do $$declare r record; p pair; begin select true, 'a'::char(3) as b into r; p := r; insert into seen values (p); select 1 into r; p := r; insert into seen values (p); end$$
delete from seen returning *

-- In a set of rows, a null is a row of nulls.
create function gaps() returns setof pair language plpgsql as 'declare p pair; begin return next null; return next p; return next (1::text, null::text); end'
create function gap(out p pair) returns setof pair language plpgsql as 'begin return next; end'
select gaps()
select gap()

-- What a handler finds.
do $$declare n int := 1; begin execute 'delete from priced' into n; end$$
do $$declare n int; begin perform 1; select 1 into strict n where false; exception when no_data_found then get diagnostics n = row_count; insert into seen values (n); end$$
do $$begin raise using errcode = '00000'; exception when others then insert into seen values (sqlstate); end$$
delete from seen returning *

-- ROW_COUNT counts an expression that has a query, but not a DO.
do $$declare n int; begin perform generate_series(1, 3); if n is null and 1 = any('{1}') then do 'begin end'; end if; get diagnostics n = row_count; insert into seen values (n); end$$
do $$declare n int; begin perform generate_series(1, 3); if exists (select) then get diagnostics n = row_count; end if; insert into seen values (n); end$$
do $$declare n int; begin perform 1; execute ''; get diagnostics n = row_count; insert into seen values (n); end$$
delete from seen returning *

-- No column of a result is rounded.
create type whole as (n int, day date)
create function rounded(way int) returns setof whole language plpgsql as $$begin case way
  when 1 then return query select 1.6, current_date; when 2 then return query execute 'select 1, now()';
  else return next (1.6, current_date); end case; end$$
select rounded(1)
select rounded(2)
select rounded(3)
create function assigned() returns setof whole language sql as 'select 1.6, null::date'; select assigned()
do $$declare r record; begin foreach r in array array[(1, 2)] loop end loop; end$$
